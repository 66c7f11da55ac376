//! The *horizon*: the latest deadline that this node's downlink has room for.
//!
//! A sender can order only what it sends itself. While it has nothing of an early block for a peer, it
//! would fill the gap with a later one, and a slow downlink never makes up for that. Only the receiver
//! sees its whole link. So when a block has no more time to lose, the receiver names it to all its senders, and they
//! keep back what is due later. The horizon moves on when the rest of that block is on its way.
//!
//! A horizon delays nobody but the peer that named it. A block that does not fill the link keeps later ones back only while
//! those can still be on time, so a liar gains little by sending its own slowly.

use std::collections::BTreeMap;

use super::Env;
use super::memory::{LIVE_FOR, Memory};
use super::scheduler::{self, DEADLINE, Order, pace, time_at};
use super::transfer::Transfer;
use crate::cx::Cx;
use crate::repair::Repair;
use crate::signal::Alias;
use crate::tunable::{millis, tunable};
use crate::wire::Message;
use crate::{BlockId, PeerId, scaled};

tunable! {
    /// A block has no time to lose once it could not be in this long after its header, if it had the downlink alone.
    /// The rest of its time is for the header's way here, the horizon's round trip and decoding.
    pressed_ms = 1400.0;
    /// The horizon moves on when its block will be in after this share of the sender's round trip.
    lead = 0.7;
    /// Blocks that take this share of the downlink keep later ones back for as long as they need.
    full_share = 0.7;
}

/// Seeds take this many times their bare bytes on the wire, with their proofs.
const SEED_OVERHEAD: f64 = 1.08;

/// What each sender has been told. There is one entry for each link at most.
#[derive(Default)]
pub(super) struct Horizon(BTreeMap<PeerId, BlockId>);

impl Horizon {
    pub fn is_named(&self) -> bool {
        !self.0.is_empty()
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.0.remove(&peer);
    }

    /// Tells each sender its horizon, if that has changed. It moves on sooner for a far sender.
    /// Gives the blocks that are kept back.
    pub fn review(
        &mut self,
        cx: &mut Cx,
        memory: &Memory,
        order: Order,
        tunings: (Tuning, scheduler::Tuning),
        env: &Env,
    ) -> Vec<Alias> {
        let queue = match cx.repair.allows(cx.now, Repair::Horizon) {
            true => pressed(memory, order, tunings, env),
            false => Vec::new(),
        };
        let mut named = BTreeMap::new();
        for peer in queue.last().map_or(Vec::new(), |last| senders(last, memory, env)) {
            if let Some(rtt) = env.peers.links.get(peer).and_then(|link| link.recent_rtt()) {
                let lead = scaled(rtt, tunings.0.lead);
                let last = queue.iter().find(|it| it.is_own() || !it.inflow().ends_within(lead));
                named.extend(last.map(|it| (peer, it.id())));
            }
        }
        for (&peer, &block) in self.0.iter().filter(|(peer, _)| !named.contains_key(peer)) {
            cx.send(peer, Message::Reserve(block, false));
        }
        for (&peer, &block) in named.iter().filter(|&(peer, it)| self.0.get(peer) != Some(it)) {
            // Its end takes a second message.
            cx.repair.spend(cx.now, Repair::Horizon, 2);
            cx.send(peer, Message::Reserve(block, true));
        }
        self.0 = named;
        let Some(first) = queue.first().map(|it| order.deadline(it)) else { return Vec::new() };
        let awaited = memory.iter().filter(|it| it.is_live() && it.fetcher().is_some());
        awaited.filter(|it| order.deadline(it).is_after(first)).map(Transfer::alias).collect()
    }
}

/// The blocks that are coming in, and can still be on time or take most of the downlink. They are in order,
/// as far as the last that has no time to lose. There are none unless blocks follow each other closely.
fn pressed<'a>(
    memory: &'a Memory,
    order: Order,
    (tuning, scheduler): (Tuning, scheduler::Tuning),
    env: &Env,
) -> Vec<&'a Transfer> {
    let rates = env.peers.capacity.rates();
    let age = |transfer: &Transfer| transfer.age(order.now);
    let live = || memory.iter().filter(|it| it.is_live() && age(it) < LIVE_FOR);
    // Overdue old blocks take their share whatever is live. A late block that lost its place for being
    // slow beside them would be passed by every later one, and end up in their backlog.
    // One that will end up there anyway, as a liar's may, would only hold up the next.
    // An equivocator's blocks also fill any gap, and would take the link from an honest block that is nearly in.
    let is_shared = memory.iter().any(|it| !it.is_live() && it.is_overdue())
        || live().any(|it| it.is_contested() && it.fetcher().is_some());
    let is_coming = |it: &Transfer| {
        let inflow = it.inflow();
        let will_end = inflow.missing <= inflow.rate * (LIVE_FOR - age(it)).as_secs_f64();
        let keeps_place =
            age(it) < DEADLINE || (is_shared && will_end) || inflow.rate > rates.down / 2.0;
        keeps_place && inflow.is_coming(rates.down)
    };
    // Acknowledging later blocks takes 2% of an uplink that an own block needs all of.
    let is_going = |it: &Transfer| {
        let takes =
            millis(1e3 * SEED_OVERHEAD * it.held().layout().block_bytes() as f64 / rates.up);
        it.is_seeding() && takes > millis(tuning.pressed_ms) && age(it) < takes.min(DEADLINE)
    };
    // Senders stop at a quota by themselves, and a horizon would come too late for a short block.
    let is_long = |it: &Transfer| time_at(it, rates.down) > millis(scheduler.long_block_ms);
    let is_pressed = |it: &&Transfer| {
        let ends_after = age(it) + millis(1e3 * it.inflow().missing / rates.down);
        it.is_own()
            || ((is_long(it) || !it.awaits_quota()) && ends_after > millis(tuning.pressed_ms))
    };
    let has_company = |it: &Transfer| live().any(|other| other.id().slot != it.id().slot);
    let may_lead = |it: &&Transfer| it.label().is_block() && !it.is_contested() && !it.has_recipe();
    let mut queue =
        Vec::from_iter(live().filter(may_lead).filter(|it| is_coming(it) || is_going(it)));
    queue.sort_by_key(|it| order.deadline(it));
    queue.truncate(queue.iter().rposition(is_pressed).map_or(0, |last| last + 1));
    queue.retain(|it| is_pressed(it) || is_long(it));
    let Some(&first) = queue.first().filter(|it| has_company(it)) else { return Vec::new() };
    let cannot_wait = |it: &Transfer| {
        it.fetcher().is_some()
            && !it.is_contested()
            && order.deadline(it).is_after(order.deadline(first))
            && age(it) > scheduler.patience(time_at(it, pace(env)))
    };
    if first.inflow().rate < tuning.full_share * rates.down && live().any(cannot_wait) {
        return Vec::new();
    }
    queue
}

/// The peers that send live pieces to this node, or will when another block of this one's epoch comes.
fn senders(transfer: &Transfer, memory: &Memory, env: &Env) -> Vec<PeerId> {
    let Some(overlay) = transfer.epoch().map(|it| env.overlays.of(it)) else { return Vec::new() };
    let contacts = overlay.contacts();
    let mates = contacts.my_lane().into_iter().flat_map(|lane| contacts.of_lane(lane));
    let providers = (0..contacts.lane_count()).filter_map(|lane| overlay.provider(lane));
    let fetchers = memory.iter().filter(|t| t.is_live()).filter_map(Transfer::fetcher);
    mates.chain(providers).chain(fetchers.flat_map(|fetcher| fetcher.sources())).collect()
}

#[cfg(test)]
mod tests;

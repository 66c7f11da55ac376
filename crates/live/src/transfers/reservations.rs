//! A downlink that is reserved for one live block.
//!
//! A sender can order only what it sends itself. While it has nothing of an early block for a peer, it
//! would fill the gap with a later one, and a slow downlink never makes up for that. Only the receiver
//! sees its whole link. So when a block has no more time to lose, it tells all its senders, and they
//! keep later blocks back. A reservation delays nobody but the peer that made it, and only until the
//! later blocks are overdue. Blocks that come by [quotas](super::quota) need none, since their senders stop by themselves.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::Env;
use super::memory::{LIVE_FOR, Memory};
use super::scheduler::{DEADLINE, Order, Tier, Tuning};
use super::transfer::Transfer;
use crate::cx::Cx;
use crate::signal::Alias;
use crate::tunable::millis;
use crate::wire::Message;
use crate::{BlockId, LinkRates, PeerId, Time, scaled};

/// A block that lacks no more than this share goes first, whatever its turn.
const LAST_PART: f64 = 0.125;
/// Seeds take this many times their bare bytes on the wire, with their proofs.
const SEED_OVERHEAD: f64 = 1.08;

/// Each map has one entry for each link at most.
#[derive(Default)]
pub(super) struct Reservations {
    /// The block for which each peer has reserved its downlink.
    theirs: FxHashMap<PeerId, BlockId>,
    /// The block for which this node has reserved its own, at each peer that it has told.
    ours: BTreeMap<PeerId, BlockId>,
}

impl Reservations {
    /// The block for which a peer has reserved its downlink.
    pub fn of(&self, peer: PeerId) -> Option<BlockId> {
        self.theirs.get(&peer).copied()
    }

    pub fn has_made_any(&self) -> bool {
        !self.ours.is_empty()
    }

    pub fn on_reserve(&mut self, peer: PeerId, block: Option<BlockId>) {
        match block {
            Some(block) => self.theirs.insert(peer, block),
            None => self.theirs.remove(&peer),
        };
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.theirs.remove(&peer);
        self.ours.remove(&peer);
    }

    /// Tells each sender which block has the downlink, if that has changed. It moves on to the next block
    /// when the rest of one is on its way, which comes sooner for a far sender.
    /// Gives the blocks that are queued behind the first.
    pub fn review(
        &mut self,
        cx: &mut Cx,
        memory: &Memory,
        order: Order,
        tuning: Tuning,
        env: &Env,
    ) -> Vec<Alias> {
        let queue = queue(cx.now, memory, order, tuning, env.peers.capacity.rates());
        let mut ours = BTreeMap::new();
        if let Some(&last) = queue.last() {
            for peer in senders(last, memory, env) {
                if let Some(rtt) = env.peers.links.get(peer).and_then(|link| link.recent_rtt()) {
                    let lead = scaled(rtt, tuning.lead);
                    let next = queue.iter().find(|t| t.is_own() || !t.inflow().ends_within(lead));
                    ours.insert(peer, next.unwrap_or(&last).id());
                }
            }
        }
        for (&peer, &block) in self.ours.iter().filter(|(peer, _)| !ours.contains_key(peer)) {
            cx.send(peer, Message::Reserve(block, false));
        }
        for (&peer, &block) in &ours {
            if self.ours.get(&peer).is_none_or(|old| old.slot != block.slot) {
                cx.send(peer, Message::Reserve(block, true));
            }
        }
        self.ours = ours;
        queue.iter().filter(|t| t.id().slot != queue[0].id().slot).map(|t| t.alias()).collect()
    }
}

/// The blocks that are coming in, and can still be on time, take most of the downlink or must share it. They are in order,
/// as far as the last that has no time to lose. There are none unless blocks follow each other closely.
fn queue(
    now: Time,
    memory: &Memory,
    order: Order,
    tuning: Tuning,
    rates: LinkRates,
) -> Vec<&Transfer> {
    let downlink = rates.down;
    let age = |transfer: &Transfer| transfer.age(now);
    // A block in excess would hold back those of proposers that keep to their shares.
    let may_reserve =
        |t: &Transfer| t.tier() == Tier::Live && !t.ticket().is_some_and(|it| it.is_excess());
    let live = || memory.iter().filter(|t| may_reserve(t) && age(t) < LIVE_FOR);
    // Overdue old blocks take their share whatever is live. A late block that lost its place for being
    // slow beside them would be passed by every later one, and end up in their backlog.
    // One that will end up there anyway, as a liar's may, would only hold up the next.
    let is_shared = memory.iter().any(|t| !t.is_live() && t.is_overdue());
    let is_coming = |t: &&Transfer| {
        let inflow = t.inflow();
        let will_end = inflow.missing <= inflow.rate * (LIVE_FOR - age(t)).as_secs_f64();
        let keeps_place =
            age(t) < DEADLINE || (is_shared && will_end) || inflow.rate > downlink / 2.0;
        keeps_place && inflow.is_coming(downlink)
    };
    // Acknowledging later blocks takes 2% of an uplink that an own block needs all of.
    let is_going = |t: &Transfer| {
        let takes = millis(1e3 * SEED_OVERHEAD * t.held().layout().block_bytes() as f64 / rates.up);
        t.is_seeding() && takes > millis(tuning.pressed_ms) && age(t) < takes.min(DEADLINE)
    };
    let has_company = |t: &&Transfer| live().any(|other| other.id().slot != t.id().slot);
    let has_far_to_go =
        |t: &Transfer| t.inflow().missing > LAST_PART * t.held().layout().block_bytes() as f64;
    let is_pressed = |t: &&Transfer| {
        age(t) + millis(1e3 * t.inflow().missing / downlink) > millis(tuning.pressed_ms)
    };
    let mut queue: Vec<_> =
        live().filter(|t| is_coming(t) || is_going(t)).filter(has_company).collect();
    queue.sort_by_key(|transfer| (has_far_to_go(transfer), order.standing(transfer)));
    if queue.first().is_some_and(|first| first.awaits_quota()) {
        return Vec::new();
    }
    if !queue.iter().any(|t| t.is_own()) {
        queue.truncate(queue.iter().rposition(is_pressed).map_or(0, |last| last + 1));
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

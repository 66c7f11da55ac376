//! A downlink that is slower than the lasting load leaves out whole blocks.
//!
//! Its queue would otherwise grow until the senders gave up the oldest blocks. It would stay full of blocks that never
//! finish. So this node finishes what it has begun, and of the rest keeps the newest for which it has room. Those that
//! it leaves out become old, and are fetched when there is room or a client asks.
//!
//! Peers send live blocks first, so old ones come only while none is queued. The node therefore leaves out some more
//! while a client waits for an old block, which has its least share of the link in those pauses.
//!
//! A burst is no reason to do that, since a queue then brings every block soonest. Nor is an overload of the whole network,
//! which proposers end by refusing blocks.

use std::time::Duration;

use tracing::{info, warn};

use super::downlink::wire_cost;
use super::scheduler::DEADLINE;
use super::transfer::Transfer;
use super::{Env, Transfers};
use crate::cx::Cx;
use crate::timing::HOUSEKEEPING;
use crate::{Incident, Time, scaled, seconds};

/// The load is averaged over about this long.
const AVERAGING: Duration = Duration::from_secs(15);
/// Blocks are first left out when the queue is this long, and the oldest block that gains has waited as long.
/// The last block of a queue twice as long would miss the promised 12 s.
const LONGEST_QUEUE: Duration = Duration::from_secs(5);
/// That ends when the load has fallen to this share of the downlink.
const BEARABLE_LOAD: f64 = 0.9;
/// A block has been begun once one part in so many is in. Less may have come as seeds.
const BEGUN_PART: u32 = 4;
/// While clients wait for old blocks, live ones pause for this share of the time. Round trips take a part of each pause.
const PAUSE_SHARE: f64 = 0.12;
/// A pause begins once this much of one is owed.
const LEAST_PAUSE: Duration = Duration::from_secs(1);

/// The pauses in which an overloaded downlink fetches old blocks.
#[derive(Default)]
struct Pauses {
    owed: Duration,
    is_due: bool,
    reviewed_at: Time,
}

impl Pauses {
    /// Says whether live blocks must make a pause. Only time pays for one, so a block that never comes cannot prolong it.
    fn review(&mut self, now: Time, are_wanted: bool, is_link_free: bool) -> bool {
        let elapsed = (now - std::mem::replace(&mut self.reviewed_at, now)).min(HOUSEKEEPING);
        let owed = self.owed + scaled(elapsed, if are_wanted { PAUSE_SHARE } else { 0.0 });
        self.owed = if is_link_free { owed.saturating_sub(elapsed) } else { owed };
        self.is_due =
            are_wanted && self.owed > if self.is_due { Duration::ZERO } else { LEAST_PAUSE };
        self.is_due
    }
}

#[derive(Default)]
pub(super) struct Overflow {
    /// The wire bytes a second of the live blocks that this node is to receive, and when that was last worked out.
    offered: (f64, Time),
    is_leaving_out: bool,
    pauses: Pauses,
}

impl Overflow {
    /// Counts a block that has gone live.
    pub fn count(&mut self, now: Time, block: &Transfer) {
        let layout = block.held().layout();
        let bytes = wire_cost(layout) * layout.block_bytes() as f64;
        self.offered = (self.offered_at(now) + bytes / AVERAGING.as_secs_f64(), now);
    }

    fn offered_at(&self, now: Time) -> f64 {
        self.offered.0 * (-(now - self.offered.1).div_duration_f64(AVERAGING)).exp()
    }
}

fn is_awaited(transfer: &Transfer) -> bool {
    transfer.is_live() && transfer.label().is_block() && transfer.fetcher().is_some()
}

impl Transfers {
    /// The share of this node's downlink that live blocks have lately needed. It is over 1 if the link is too slow.
    pub fn downlink_load(&self, now: Time, env: &Env) -> f64 {
        self.overflow.offered_at(now) / env.peers.capacity.downlink()
    }

    /// True while this node leaves out blocks.
    pub fn is_leaving_out(&self) -> bool {
        self.overflow.is_leaving_out
    }

    /// Leaves out the blocks for which a downlink that is too slow has no room.
    pub(super) fn leave_out(&mut self, cx: &mut Cx, env: &Env) {
        let (now, load) = (cx.now, self.downlink_load(cx.now, env));
        if load < BEARABLE_LOAD {
            if std::mem::take(&mut self.overflow.is_leaving_out) {
                info!("the downlink carries the blocks again");
            }
            return;
        }
        let needs = |it: &Transfer| {
            let bytes = wire_cost(it.held().layout()) * it.inflow().missing;
            seconds(bytes / env.peers.capacity.downlink())
        };
        let awaited = || self.memory.iter().filter(|it| is_awaited(it));
        // Headers cost a liar nothing, so real blocks must have filled the link and have waited.
        let is_too_slow = || {
            load > 1.0
                && self.budget.is_busy()
                && self.lag(env) + super::backlog::usual_delay(env) > LONGEST_QUEUE
                && awaited().map(needs).sum::<Duration>() > LONGEST_QUEUE
        };
        if env.overlays.is_overloaded(now) || !(self.overflow.is_leaving_out || is_too_slow()) {
            return;
        }
        let order = self.order(now, env);
        let mut queue = Vec::from_iter(awaited().filter(|it| it.inflow().missing > 0.0));
        let is_begun = |it: &Transfer| BEGUN_PART * it.held().count() >= it.held().layout().k();
        queue.sort_by_key(|it| {
            (!is_begun(it), it.is_contested() || order.is_postponed(it), it.age(now))
        });
        let are_wanted = self.line.has_client(&self.memory) || self.line.has_next();
        let mut room = match self.overflow.pauses.review(now, are_wanted, queue.is_empty()) {
            true => Duration::ZERO,
            false => DEADLINE.max(2 * env.peers.members.slot_duration()),
        };
        queue.retain(|it| {
            let is_kept = is_begun(it) || !room.is_zero();
            room = room.saturating_sub(needs(it));
            !is_kept
        });
        let left_out = Vec::from_iter(queue.into_iter().map(Transfer::alias));
        if !std::mem::replace(&mut self.overflow.is_leaving_out, true) {
            warn!(
                load,
                "the downlink is too slow for the blocks; some are left out, and fetched later"
            );
        }
        for alias in left_out {
            let transfer = self.memory.by_alias_mut(alias).expect("it has just been listed");
            transfer.retire_as_missed(cx, env);
            transfer.stop_fetching(cx, env);
            cx.count(Incident::LeftOut);
        }
    }
}

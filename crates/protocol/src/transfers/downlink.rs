//! How the blocks that this node is receiving share its downlink.
//!
//! Live blocks take what they can, one after the other. Old blocks get what the live ones leave, as
//! measured: a fast node that waits for a slow proposer has most of its downlink to spare, and a slow
//! node has none. That share scales both the window of requests and the holders' grants.

use std::collections::BTreeMap;
use std::time::Duration;

use super::FLOWING;
use super::env::Env;
use super::memory::{LIVE_FOR, Memory};
use super::transfer::Transfer;
use crate::cx::Cx;
use crate::signal::{Demand, Signal};
use crate::{PeerId, Slot, Time};

/// Live blocks are left this many times what they use, so that they can speed up, and meet no queue.
const HEADROOM: f64 = 1.5;
/// Their rate is averaged over about this long, which is the time that a grant takes to act.
const AVERAGING: Duration = Duration::from_millis(200);
/// Old blocks get at least this share once live ones have left no pause for too long.
const LEAST_SHARE: f64 = 0.25;

/// The share of the downlink that live blocks use.
#[derive(Default)]
pub(super) struct LiveLoad {
    share: f64,
    measured_at: Time,
    /// What has come since.
    bytes: usize,
}

impl LiveLoad {
    /// A new block is taken to need the whole downlink, until it is seen not to.
    pub fn on_block_begins(&mut self, now: Time) {
        *self = Self { share: 1.0, measured_at: now, bytes: 0 };
    }

    pub fn on_piece(&mut self, bytes: usize) {
        self.bytes += bytes;
    }

    /// Brings the measure up to date, and gives the share that old blocks may have.
    pub fn spare_share(&mut self, now: Time, is_receiving: bool, env: &Env) -> f64 {
        let elapsed = now - std::mem::replace(&mut self.measured_at, now);
        let busy_s = std::mem::take(&mut self.bytes) as f64 / env.peers.capacity.downlink();
        let averaging_s = AVERAGING.as_secs_f64();
        self.share = (self.share * averaging_s + busy_s) / (averaging_s + elapsed.as_secs_f64());
        let least = if env.is_quiet { LEAST_SHARE } else { 0.0 };
        if is_receiving { (1.0 - HEADROOM * self.share).max(least) } else { 1.0 }
    }
}

/// Whether a live block is coming in.
pub(super) fn is_arriving(now: Time, transfer: &Transfer) -> bool {
    transfer.is_live() && transfer.fetcher().is_some() && now - transfer.gained_at() < FLOWING
}

/// Whether a live block is coming in through its lanes, so that it could hold up another.
pub(super) fn is_on_lanes(now: Time, transfer: &Transfer) -> bool {
    is_arriving(now, transfer)
        && transfer.fetcher().is_some_and(|fetcher| fetcher.follows_lanes())
        && !transfer.is_contested()
        && !transfer.label().is_items()
        && transfer.age(now) < LIVE_FOR
}

/// The place of the block that the providers are sending first, by the [`order`](super::order).
pub(super) fn first_to_arrive(now: Time, memory: &Memory, slot: Slot) -> Option<usize> {
    let left = |transfer: &Transfer| {
        transfer.held().layout().block_bytes().saturating_sub(transfer.bytes())
    };
    let current =
        memory.iter().find(|transfer| transfer.id().slot == slot && is_on_lanes(now, transfer));
    let most = current.map_or(u64::MAX, left);
    memory.iter().position(|transfer| is_on_lanes(now, transfer) && left(transfer) <= most)
}

/// Divides the downlink among the holders that were asked by name, by how much each owes. Those of
/// old blocks divide only the `spare` share of it.
pub(super) fn grant_requests(cx: &mut Cx, memory: &Memory, spare: f64) {
    let mut shares: BTreeMap<PeerId, f64> = BTreeMap::new();
    let mut total = 0.0;
    for transfer in memory.iter() {
        for (peer, chunks) in transfer.fetcher().into_iter().flat_map(|fetcher| fetcher.requests())
        {
            let bytes = f64::from(chunks) * transfer.held().layout().chunk_bytes() as f64;
            *shares.entry(peer).or_default() +=
                if transfer.is_live() { bytes } else { spare * bytes };
            total += bytes;
        }
    }
    for (peer, bytes) in shares {
        cx.raise(Signal::Grant(peer, Demand::Request(bytes / total, cx.now + FLOWING)));
    }
}

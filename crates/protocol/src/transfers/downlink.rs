//! How the transfers that this node is receiving share its downlink.
//!
//! Their senders serve them in the [`scheduler`](super::scheduler)'s order. This module measures what
//! each brings, and draws two conclusions. A live transfer that is slow because others go first is
//! nobody's fault. And old blocks may have what the live ones leave: a fast node that waits for a slow
//! proposer has most of its downlink to spare, and a slow node has none.

use std::collections::BTreeMap;

use super::FLOWING;
use super::memory::Memory;
use super::scheduler::Order;
use super::transfer::Transfer;
use super::verified::Verified;
use crate::cx::Cx;
use crate::signal::{Demand, Signal};
use crate::{PeerId, Time};

/// Live transfers are left this many times what they use, so that they can speed up, and meet no queue.
const HEADROOM: f64 = 1.5;
/// Their rate is averaged over about this long, which is the time that a grant takes to act.
const AVERAGING_S: f64 = 0.2;
/// A block needs the rate that brings it in this long.
const DEADLINE_S: f64 = 2.0;
/// Traffic of less than this share of that rate is too thin to hold it up.
const TRICKLE: f64 = 0.25;

/// How fast a live transfer is coming in.
pub(super) struct Inflow {
    /// Bytes a second.
    rate: f64,
    measured_at: Time,
    /// The chunks that were held then.
    count: u32,
    gained_at: Time,
}

impl Inflow {
    /// A new transfer is taken to come as fast as it can, until it is seen not to.
    pub fn new(now: Time, held: &Verified, downlink: f64) -> Self {
        let rate = downlink.min(held.layout().block_bytes() as f64 / AVERAGING_S);
        Self { rate, measured_at: now, count: held.count(), gained_at: now }
    }

    pub fn measure(&mut self, now: Time, held: &Verified) {
        let elapsed = now - std::mem::replace(&mut self.measured_at, now);
        let chunks = held.count().saturating_sub(std::mem::replace(&mut self.count, held.count()));
        let bytes = f64::from(chunks) * held.layout().chunk_bytes() as f64;
        self.rate = (self.rate * AVERAGING_S + bytes) / (AVERAGING_S + elapsed.as_secs_f64());
        if chunks > 0 {
            self.gained_at = now;
        } else if now - self.gained_at >= FLOWING {
            self.rate = 0.0;
        }
    }

    pub fn rate(&self) -> f64 {
        self.rate
    }
}

/// Whether those that go before a live transfer bring enough to matter, to it or to the `downlink`.
/// It must then seek no other sources, which would not know to wait.
pub(super) fn is_held_up(
    transfer: &Transfer,
    memory: &Memory,
    order: Order,
    downlink: f64,
) -> bool {
    let before = memory.iter().filter(|other| order.standing(other) < order.standing(transfer));
    let own_rate = transfer.held().layout().block_bytes() as f64 / DEADLINE_S;
    before.map(Transfer::inflow).sum::<f64>() > TRICKLE * own_rate.min(downlink)
}

/// The share of a `downlink` of this rate that old blocks may have.
pub(super) fn spare_share(memory: &Memory, downlink: f64) -> f64 {
    let used: f64 = memory.iter().map(Transfer::inflow).sum();
    (1.0 - HEADROOM * used / downlink).max(0.0)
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

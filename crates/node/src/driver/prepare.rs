//! Getting a block's memory ready before the coding needs it.
//!
//! The first touch of each page is a fault, which would otherwise delay the encoding or the rebuild.
//! Nothing depends on this but time.

use std::time::{Duration, Instant};

use swell_codec::Layout;
use swell_protocol::{BYTES_PER_MBIT, Header, Slot};

use super::Driver;

/// A block that takes the proposer longer than this to send once cannot arrive in 2 s.
const TIME_ON_UPLINK_S: f64 = 1.6;

pub struct Preparation {
    max_block_bytes: u64,
    /// The last of this node's turns for which memory was got ready.
    turn: Slot,
    /// When to get memory ready for the block that is arriving.
    arrival: Option<(Instant, Layout)>,
}

impl Preparation {
    pub fn new(max_block_bytes: u64) -> Self {
        Self { max_block_bytes, turn: 0, arrival: None }
    }
}

impl Driver {
    /// Arranges to get memory ready for another's block that has begun to arrive. Not now, when its
    /// first chunks are awaited downstream, and not at the same moment as other nodes on this host.
    pub(super) fn expect(&mut self, header: &Header) {
        let (swarm, layout) = (self.swarm(), header.commitment.layout());
        if header.slot < swarm.calendar().before(swarm.slot(), 1) || swarm.is_proposer(header.slot)
        {
            return;
        }
        let least_s = layout.block_bytes() as f64 / swarm.downlink();
        let part = 0.2 + 0.6 * f64::from(crate::config::random_bytes()[0]) / 255.0;
        let wait = Duration::from_secs_f64(least_s * part);
        let at = self.now.real + self.clock.real(wait);
        self.preparation.arrival = Some((at, layout));
        self.next_chores = self.next_chores.min(at);
    }

    /// Does what is due, and brings the next chores forward for what is not.
    pub(super) fn prepare(&mut self) {
        let arrival = &mut self.preparation.arrival;
        if let Some((_, layout)) = arrival.take_if(|(at, _)| *at <= self.now.real) {
            self.workers.prepare(layout);
        } else if let Some((at, _)) = arrival {
            self.next_chores = self.next_chores.min(*at);
        }
        self.prepare_for_turn();
    }

    /// Before this node's turn, gets memory ready for a block like the last, or else for the largest
    /// that it could send on time.
    fn prepare_for_turn(&mut self) {
        let next = self.swarm().calendar().after(self.swarm().slot(), 1);
        if self.preparation.turn < next && self.swarm().may_publish(next, 0, None).is_ok() {
            self.preparation.turn = next;
            let status = self.swarm().status();
            let on_time = (status.up_mbps * BYTES_PER_MBIT * TIME_ON_UPLINK_S) as u64;
            let bytes = status.blocks.last().map_or(on_time, |block| block.block_bytes);
            if let Ok(layout) = Layout::of(bytes.min(self.preparation.max_block_bytes)) {
                self.workers.prepare(layout);
            }
        }
    }
}

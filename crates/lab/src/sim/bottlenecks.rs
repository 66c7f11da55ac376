//! The bottlenecks that several machines share.
//!
//! Machines run on any thread in any order, so none of them touches a bottleneck's queue. They post
//! their datagrams to its mailbox. At the start of a tick, one thread takes each bottleneck's
//! arrivals in order of time and sender. A datagram only goes on to a later bottleneck or to a
//! machine, so each has all its arrivals for the tick before its own turn comes.

use super::Stage;
use crate::links::{Cap, Packet};
use crate::plan::Plan;

pub(super) struct Bottlenecks(Vec<Cap>);

impl Bottlenecks {
    pub fn new(plan: &Plan) -> Self {
        let network = &plan.network;
        Self(network.bottlenecks.iter().map(|shared| Cap::new(shared.bps, network.queue)).collect())
    }

    /// Passes on, or drops, all that has reached a bottleneck by this tick.
    pub fn step(&mut self, stage: &Stage, tick: u64) {
        for (index, cap) in self.0.iter_mut().enumerate() {
            for mut flight in stage.bottleneck_mailboxes[index].take(tick) {
                let Some(departs) = cap.offer(flight.arrives, flight.wire_bytes()) else {
                    continue;
                };
                let to = usize::from(flight.to);
                let (next, delay) = stage.leg(flight.from as usize, to, Some(index));
                flight.arrives = departs + delay;
                stage.mailbox(next, to).post(std::iter::once(flight));
            }
        }
    }
}

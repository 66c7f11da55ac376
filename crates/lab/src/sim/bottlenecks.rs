//! The bottlenecks that several machines share.
//!
//! Machines run on any thread in any order, so none of them touches a bottleneck's queue. They post
//! their datagrams to it. At the start of a tick, one thread takes each bottleneck's
//! arrivals in order of time and sender. A datagram only goes on to a later bottleneck or to a
//! machine, so each has all its arrivals for the tick before its own turn comes.

use super::Stage;
use super::post::{Bag, Post};
use crate::links::{Cap, Packet};
use crate::plan::Plan;

pub(super) struct Bottlenecks(Vec<Cap>);

impl Bottlenecks {
    pub fn new(plan: &Plan) -> Self {
        let network = &plan.network;
        Self(network.bottlenecks.iter().map(|shared| Cap::new(shared.bps, network.queue)).collect())
    }

    /// Passes on, or drops, one tick's arrivals at a bottleneck.
    pub fn pass(&mut self, stage: &Stage, index: usize, arrivals: Bag, post: &mut Post) {
        for mut flight in arrivals {
            if let Some(departs) = self.0[index].offer(flight.arrives, flight.wire_bytes()) {
                let (next, delay) = stage.leg(flight.from.into(), flight.to.into(), Some(index));
                flight.arrives = departs + delay;
                post.send(next, flight);
            }
        }
    }
}

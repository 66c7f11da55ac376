//! The state machine's outline; its behaviour follows.
#![allow(dead_code)]

use std::sync::Arc;

use swell_codec::Root;

use crate::wire::Packet;
use crate::*;

/// One validator's part in the swarm.
pub struct Swarm {
    epoch: Arc<Epoch>,
    slot: Slot,
    config: Config,
    counters: Counters,
}

impl Swarm {
    /// A node that starts at `now`, during `slot`. It need not be in the roster until a later epoch.
    pub fn new(config: Config, epoch: Arc<Epoch>, slot: Slot, _now: Time) -> Self {
        Self { epoch, slot, config, counters: Counters::default() }
    }

    /// Whether this node would publish a block of this length, and with this root if it is known.
    pub fn may_publish(
        &self,
        _slot: Slot,
        _bytes: u64,
        _root: Option<Root>,
    ) -> Result<(), PublishError> {
        Ok(())
    }

    /// The first slot from the current one on, within the next 100,000, in which it may still publish.
    pub fn next_turn(&self) -> Option<Slot> {
        None
    }

    /// The header of the latest retained block with this root.
    pub fn header(&self, _root: Root) -> Option<Header> {
        None
    }

    /// The current slot.
    pub fn slot(&self) -> Slot {
        self.slot
    }

    /// Totals since the start.
    pub fn counters(&self) -> &Counters {
        &self.counters
    }

    /// A snapshot for the operator.
    pub fn status(&self) -> Status {
        Status {
            key: self.config.key.public(),
            slot: self.slot,
            epoch: 0,
            validators: 0,
            lane: None,
            ready: true,
            subscribers: 0,
            up_mbps: 0.0,
            down_mbps: 0.0,
            lanes: vec![],
            peers: vec![],
            blocks: vec![],
        }
    }
}

impl Engine for Swarm {
    fn handle(&mut self, _now: Time, _input: Input) {}

    fn poll_transmit(&mut self, _now: Time) -> Option<(PeerId, Packet)> {
        None
    }

    fn poll_output(&mut self) -> Option<Output> {
        None
    }

    fn deadline(&self) -> Time {
        Time::NEVER
    }

    fn swarm(&self) -> &Swarm {
        self
    }
}

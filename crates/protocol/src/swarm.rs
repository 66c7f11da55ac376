//! One node's protocol.

use std::ops::Range;
use std::sync::Arc;

use swell_codec::{Commitment, Root};
use swell_types::*;

use crate::explain::Explanation;
use crate::{Engine, Input, Output, Tuning, custody, live};

/// A validator, or a follower if `Config::upstreams` has any.
pub struct Swarm {}

#[allow(unused_variables)]
impl Engine for Swarm {
    fn handle(&mut self, now: Time, input: Input) {
        todo!()
    }
    fn poll_transmit(&mut self, now: Time) -> Option<(PeerId, wire::Packet)> {
        todo!()
    }
    fn poll_output(&mut self) -> Option<Output> {
        todo!()
    }
    fn deadline(&self) -> Time {
        todo!()
    }
    fn swarm(&self) -> &Swarm {
        self
    }
}

/// These mean what they did in `swarm/report.rs` and `swarm/absence.rs`.
#[allow(unused_variables)]
impl Swarm {
    pub fn new(config: Config, tuning: Tuning, epoch: Arc<Epoch>, slot: Slot, now: Time) -> Self {
        todo!()
    }
    /// For `downlink`, `slow_downlink`, `idle_uplink`, `affordable_handshakes`, `recipe_layout` and `is_rebuilding`.
    pub fn live(&self) -> &live::Live {
        todo!()
    }
    pub fn slot(&self) -> Slot {
        todo!()
    }
    pub fn calendar(&self) -> Calendar {
        todo!()
    }
    pub fn key(&self) -> PublicKey {
        todo!()
    }
    pub fn counters(&self) -> &Counters {
        todo!()
    }
    pub fn status(&self) -> Status {
        todo!()
    }
    pub fn is_follower(&self) -> bool {
        todo!()
    }
    pub fn is_proposer(&self, slot: Slot) -> bool {
        todo!()
    }
    pub fn next_turn(&self) -> Option<Slot> {
        todo!()
    }
    pub fn may_name_proposer(&self, slot: Slot, key: PublicKey) -> Result<(), ProposerError> {
        todo!()
    }
    /// `now` must be the present, since the process may have been paused.
    pub fn may_publish(
        &self,
        now: Time,
        slot: Slot,
        bytes: u64,
        root: Option<Root>,
    ) -> Result<(), PublishError> {
        todo!()
    }
    pub fn may_send_ahead(&self, slot: Slot, item_bytes: u64) -> Result<(), AheadError> {
        todo!()
    }
    pub fn is_ready(&self) -> bool {
        todo!()
    }
    pub fn is_caught_up(&self) -> bool {
        todo!()
    }
    pub fn is_behind(&self) -> bool {
        todo!()
    }
    pub fn is_outvoted(&self) -> bool {
        todo!()
    }
    pub fn is_outvoted_on_settings(&self) -> bool {
        todo!()
    }
    pub fn epochs_of_peers(&self) -> Vec<Slot> {
        todo!()
    }
    pub fn is_standby(&self) -> bool {
        todo!()
    }
    pub fn is_refilling(&self) -> bool {
        todo!()
    }
    pub fn is_draining(&self) -> bool {
        todo!()
    }
    pub fn is_safe_to_wipe(&self) -> bool {
        todo!()
    }
    pub fn to_hand_over(&self) -> Vec<Root> {
        todo!()
    }
    pub fn unobtainable(&self) -> Vec<Root> {
        todo!()
    }
    pub fn is_disk_slow(&self) -> bool {
        todo!()
    }
    pub fn is_disk_failing(&self) -> bool {
        todo!()
    }
    pub fn saving_bytes(&self) -> u64 {
        todo!()
    }
    pub fn is_needed(&self) -> bool {
        todo!()
    }
    pub fn commitment(&self, root: Root) -> Option<Commitment> {
        todo!()
    }
    /// An error is `Held` or `CatchingUp`.
    pub fn header(&self, now: Time, root: Root) -> Result<Option<Header>, Absence> {
        todo!()
    }
    pub fn absence(&self, root: Root, slot: Option<Slot>, wait: Range<Time>) -> Absence {
        todo!()
    }
    /// `None` means "ask again".
    pub fn listing(&self, root: Root) -> Option<custody::Listing> {
        todo!()
    }
    pub fn has_verdict(&self, root: Root) -> bool {
        todo!()
    }
    pub fn is_invalid(&self, root: Root) -> bool {
        todo!()
    }
    pub fn explain_root(&self, root: Root) -> Vec<Explanation> {
        todo!()
    }
    pub fn explain_slot(&self, slot: Slot) -> Vec<Explanation> {
        todo!()
    }
    pub fn check_invariants(&self) {
        todo!()
    }
}

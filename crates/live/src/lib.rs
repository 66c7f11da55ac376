//! The live path.

mod io;
pub use io::{Input, Output};

use std::sync::Arc;
use swell_codec::{Layout, Root};
use swell_types::seam::{Command, Report};
use swell_types::*;

/// Placeholder for the real `explain` module, whose public types stay as they are.
pub mod explain { pub struct Explanation; }
/// Placeholder for the real one, whose API stays as it is.
#[derive(Clone, Debug, Default)]
pub struct Tuning;
#[derive(Debug)]
pub struct TuningError;

/// A validator's live path, or a follower's if `Config::upstreams` has any.
pub struct Live {}

#[allow(unused_variables)]
impl Live {
    pub const MAX_UPSTREAMS: usize = 16;
    pub fn new(config: Config, tuning: Tuning, epoch: Arc<Epoch>, slot: Slot, now: Time) -> Self { todo!() }
    pub fn handle(&mut self, now: Time, input: Input) { todo!() }
    pub fn obey(&mut self, now: Time, command: Command) { todo!() }
    /// These three say whether anything changed.
    pub fn begin_slot(&mut self, now: Time, slot: Slot) -> bool { todo!() }
    pub fn name_proposer(&mut self, now: Time, slot: Slot, key: PublicKey) -> bool { todo!() }
    pub fn add_epoch(&mut self, now: Time, epoch: Arc<Epoch>) -> bool { todo!() }
    /// Prunes the membership as custody's `Output::Sets` says, and closes the links of those no longer admitted.
    pub fn keep_sets(&mut self, now: Time, held: Slot, outrun: Option<Slot>) { todo!() }
    /// Called after each tick and each `Input::Waiting`: lets waiting items go for the slots that may be signed.
    pub fn release_items(&mut self, now: Time, may_sign: impl Fn(&Membership, Slot) -> bool) { todo!() }
    /// Runs the timers that are due. Reports should be passed on before `poll_transmit`.
    pub fn run_timers(&mut self, now: Time) { todo!() }
    pub fn poll_transmit(&mut self, now: Time) -> Option<(PeerId, wire::Packet)> { todo!() }
    pub fn poll_output(&mut self) -> Option<Output> { todo!() }
    pub fn poll_report(&mut self) -> Option<Report> { todo!() }
    /// `Dispersed` and `Banned`.
    pub fn poll_event(&mut self) -> Option<Event> { todo!() }
    pub fn deadline(&self) -> Time { todo!() }

    pub fn members(&self) -> &Membership { todo!() }
    pub fn counters(&self) -> &Counters { todo!() }
    /// Leaves `ready`, `custody`, `peer_rosters`, `blocks`, `safe_to_wipe` and `standby` at their defaults.
    pub fn status(&self) -> Status { todo!() }
    /// Fills in `sent_bytes`, and the state `Receiving`.
    pub fn complete(&self, block: &mut BlockStatus) { todo!() }
    pub fn explain(&self, header: Option<&Header>, block: BlockStatus) -> explain::Explanation { todo!() }
    /// True if half of the lanes have a source, or an upstream answers.
    pub fn has_sources(&self) -> bool { todo!() }
    /// True if k chunks of the root are in memory, so that its verdict is near.
    pub fn has_gathered(&self, root: Root) -> bool { todo!() }
    /// True if a block of this node's own still needs it: for dispersal, or for its followers.
    pub fn is_needed(&self) -> bool { todo!() }
    pub fn may_send_ahead(&self, slot: Slot, item_bytes: u64) -> Result<(), AheadError> { todo!() }
    pub fn is_rebuilding(&self, block: BlockId) -> bool { todo!() }
    pub fn recipe_layout(&self, slot: Slot) -> Option<Layout> { todo!() }
    pub fn downlink(&self) -> f64 { todo!() }
    pub fn slow_downlink(&self) -> f64 { todo!() }
    pub fn idle_uplink(&self) -> f64 { todo!() }
    pub fn affordable_handshakes(&self) -> Option<usize> { todo!() }
    pub fn check_invariants(&self) { todo!() }
}

//! What a node owes, its repair, and its answers.

mod cx;
mod disk;
mod keeper;
mod view;

use std::sync::Arc;

pub use disk::{DiskJob, DiskNews};
pub use keeper::{Listing, SupplyError};
use swell_codec::{Encoded, Root};
use swell_types::seam::{Command, Report};
use swell_types::*;

/// Something that a client or the disk has done.
#[derive(Clone, Debug)]
pub enum Input {
    /// A client waits for this root until then. The driver keeps the timeout itself.
    Fetch(Root, Time),
    /// After its first [`Fetch`](Self::Fetch): a get has begun, and may know its block's slot.
    Asked(Root, Option<Slot>),
    /// The chain hands over a block. [`Output::Supplied`] follows.
    Supply(Arc<Encoded>),
    /// Begin or cancel a drain.
    Drain(bool),
    /// News from the disk.
    Disk(DiskNews),
}

/// Something for the live path or the driver to do.
#[derive(Clone, Debug)]
pub enum Output {
    /// For the live path.
    Live(Command),
    /// For the disk.
    Disk(DiskJob),
    /// Keep the validator sets from slot `held` on in memory. Those from `outrun` on still admit their validators, though their slots have expired.
    Sets { held: Slot, outrun: Option<Slot> },
    /// The outcome of [`Input::Supply`].
    Supplied(Root, Result<(), SupplyError>),
    /// The verdict on a root, for whichever clients wait. It also comes unasked.
    Answer(Root, Answer),
    /// News for the chain.
    Event(Event),
}

/// One node's custody.
pub struct Custody {}

#[allow(unused_variables)]
impl Custody {
    pub fn new(config: Config, members: &Membership, now: Time) -> Self {
        todo!()
    }
    pub fn handle(&mut self, now: Time, members: &Membership, input: Input) {
        todo!()
    }
    pub fn on_report(&mut self, now: Time, members: &Membership, report: &Report) {
        todo!()
    }
    /// The slot, a proposer or a set has changed.
    pub fn on_chain(&mut self, now: Time, members: &Membership) {
        todo!()
    }
    pub fn poll_output(&mut self) -> Option<Output> {
        todo!()
    }
}

//! What the honest nodes have promised, as an observer sees it, and the ways to break that.

use std::collections::BTreeSet;

use swell_codec::Root;
use swell_types::{RETAINED_SLOTS, Slot, Time};

/// Each names the node at fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Breach {
    /// A block that the node has confirmed has left its disk before its term.
    DeletedEarly(usize),
    /// The node is safe to wipe, and no honest node has taken over one of its blocks.
    UnsafeDrain(usize),
    /// The node is ready without a block that it had confirmed, although an honest holder has been up.
    ReadyWithoutCustody(usize),
    WronglyExpired(usize),
    WronglyMissing(usize),
    /// Long after the faults have ended, the node still waits for custody or for its drain.
    Stuck(usize),
    /// Long after every term, the node's disk is not empty.
    KeptForEver(usize),
}

/// A term lasts while the chain retains its slot, and until its time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Term {
    pub slot: Slot,
    pub until: Time,
}

impl Term {
    pub fn last_slot(self) -> Slot {
        self.slot + RETAINED_SLOTS
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum State {
    Kept,
    /// The disk has gone. These honest nodes have had the block, and these its record, ever since the node's start.
    Lost {
        holders: BTreeSet<usize>,
        keepers: BTreeSet<usize>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Promise {
    pub node: usize,
    pub root: Root,
    pub term: Term,
    pub state: State,
    /// For a block with no header: the honest nodes that have had the time to get its record, and have not lost it.
    pub recorded_at: Option<BTreeSet<usize>>,
    /// True once an honest node has confirmed it to this node's drain.
    pub is_handed_over: bool,
}

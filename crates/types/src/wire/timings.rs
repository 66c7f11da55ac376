//! Timings: how long a block took at a linked validator, for an operator who asks. No decision depends on them.

use swell_codec::Root;

use super::{Control, wire_enum, wire_struct};
use crate::Slot;

wire_struct! {
    /// One block's time at the sender.
    #[derive(Copy)]
    pub struct Timed {
        /// True once it has its verdict, or at its proposer its certificate.
        pub is_done: bool,
        /// From the first sight of its header until then, or until now.
        pub ms: u32,
        /// The number of what bounded that time. A receiver takes one that it does not know for "unknown".
        pub bound: u8,
    }
}

wire_enum! {
    /// A message about a block's time.
    pub enum Timings {
        /// How long did the block with this root take, in this slot or else in its newest?
        0 => Ask { root: Root, slot: Option<Slot> },
        /// The answer to `Ask`. A block can be known and not timed, if it came before the sender's start.
        1 => Answer { root: Root, slot: Option<Slot>, is_known: bool, timed: Option<Timed> },
    }
}

impl Timings {
    /// See [`Control::price`].
    pub fn price(&self) -> usize {
        match self {
            Self::Ask { .. } => 4,
            Self::Answer { .. } => 1,
        }
    }
}

impl From<Timings> for Control {
    fn from(message: Timings) -> Self {
        Self::Timings { message }
    }
}

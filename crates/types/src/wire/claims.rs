//! What validators say and store about *marks*, by which a key's voters give each slot to one process.

use bytes::Bytes;

use super::grants::{MAX_ANCESTORS, MAX_GRANTS, MAX_RELEASED, Place, ProcessId};
use super::{Field, List, Malformed, Sink, wire_struct};
use crate::{PublicKey, Slot};

/// A voter keeps at most so many marks of one key, and merges those whose gap is smallest for its distance from the present.
pub const MAX_MARKS: usize = 8;
/// A claim inherits the marks of at most so many processes.
pub const MAX_INHERITED: usize = MAX_ANCESTORS + MAX_RELEASED;

wire_struct! {
    /// One process's claim to a run of slots.
    #[derive(Copy)]
    pub struct Mark {
        /// The process that may sign them.
        pub process: ProcessId,
        /// The second guard file in which that process records its signatures, if it has one.
        pub second_guard: Option<Place>,
        /// The first of the slots.
        pub first: Slot,
        /// The run ends with the last slot that can be signed while the chain is in this one.
        pub early_in: Slot,
    }
}

impl Mark {
    /// The owner of a rival that stands for marks which the voter may have lost.
    pub const FORGOTTEN: ProcessId = [0xFF; 8];

    /// The rival that stands for all marks that were made up to this slot.
    pub fn forgotten(early_in: Slot) -> Self {
        Self { process: Self::FORGOTTEN, second_guard: None, first: 0, early_in }
    }
}

/// What a voter's disk was at its start, while peers have yet to say whether another disk of its key has voted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unchecked {
    /// It had never voted.
    NewDisk,
    /// It had voted.
    UsedDisk,
}

/// What a disk stores of the marks that it may lack. The latest end comes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum GapRecord {
    /// Those that were made up to this slot.
    Until(Slot),
    /// The disk is new, and lacks none if it is its key's first.
    Undecided,
    /// Any so far.
    Open,
    /// Any, for as long as another host of its key may be voting.
    Contested,
}

impl GapRecord {
    /// The record is the entry of this key in a [`MarkTable`]. No validator has it, since it is a point of small order.
    pub const KEY: PublicKey = PublicKey([0; 32]);

    /// The record as an entry's only mark, whose `first` is the kind.
    pub fn to_mark(self) -> Mark {
        match self {
            Self::Until(slot) => Mark::forgotten(slot),
            Self::Undecided => Mark { first: 1, ..Mark::forgotten(0) },
            Self::Open => Mark { first: 2, ..Mark::forgotten(0) },
            Self::Contested => Mark { first: 3, ..Mark::forgotten(0) },
        }
    }

    /// The record that a table has. It may have two, if a disk's two files differ.
    pub fn of(table: &MarkTable) -> Option<Self> {
        let marks = table.0.iter().filter(|it| it.0 == Self::KEY).flat_map(|it| &it.1.0);
        let record = |mark: &Mark| match mark.first {
            0 => Self::Until(mark.early_in),
            1 => Self::Undecided,
            2 => Self::Open,
            _ => Self::Contested,
        };
        marks.map(record).max()
    }
}

/// The marks that a voter has of each key.
pub type MarkTable = List<(PublicKey, List<Mark, MAX_MARKS>), MAX_GRANTS>;

/// A field that takes no bytes in its struct's encoding, since the disk gives it a frame of its own.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Apart<T>(pub T);

impl<T: Default> Field for Apart<T> {
    fn write(&self, _: &mut impl Sink) {}

    fn read(_: &mut Bytes) -> Result<Self, Malformed> {
        Ok(Self::default())
    }
}

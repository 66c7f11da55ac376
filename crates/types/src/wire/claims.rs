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

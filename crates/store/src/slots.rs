//! The last slot that the chain has told, and the highest that it is known to have reached.
//!
//! They are in two copies of a frame, which are overwritten in place and never synced. The next process takes the first
//! for its guess of the slot, and nothing expires by a guess.

use std::io;

use swell_protocol::Slot;

use crate::disk::Disk;
use crate::format3;
use crate::frame::{Note, Seal};

pub(crate) const NOTE: Note = Note { name: "slots", label: "slots.4", copies: 2 };

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Slots {
    pub told: Option<Slot>,
    pub reached: Slot,
    /// The slot after that of the latest published block that has been deleted.
    pub deleted_before: Slot,
}

impl Slots {
    pub fn read(disk: &dyn Disk, seal: &Seal) -> io::Result<Self> {
        if let Some(((told, reached), deleted_before)) =
            NOTE.read::<((Option<Slot>, _), _)>(disk, seal)?
        {
            return Ok(Self { told, reached: told.unwrap_or(0).max(reached), deleted_before });
        }
        // Earlier formats have only the first two, or the first.
        let (told, reached) = match NOTE.read(disk, seal)? {
            Some(slots) => slots,
            None => (format3::read_words(disk, seal, NOTE.name)?.first().copied(), 0),
        };
        Ok(Self { told, reached: told.unwrap_or(0).max(reached), deleted_before: 0 })
    }

    pub fn write(self, disk: &dyn Disk, seal: &Seal) -> io::Result<()> {
        NOTE.write(disk, seal, &((self.told, self.reached), self.deleted_before))
    }
}

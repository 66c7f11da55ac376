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
    /// The slot in which the directory began empty, until the node has recovered. Only then is the file this long.
    pub emptied_in: Option<Slot>,
}

impl Slots {
    pub fn read(disk: &dyn Disk, seal: &Seal) -> io::Result<Self> {
        let found = match NOTE.read::<(((Option<Slot>, Slot), Slot), Slot)>(disk, seal)? {
            Some((slots, emptied_in)) => Some((slots, Some(emptied_in))),
            None => NOTE.read(disk, seal)?.map(|slots| (slots, None)),
        };
        if let Some((((told, reached), deleted_before), emptied_in)) = found {
            return Ok(Self {
                told,
                reached: told.unwrap_or(0).max(reached),
                deleted_before,
                emptied_in,
            });
        }
        // Earlier formats have only the first two, or the first.
        let (told, reached) = match NOTE.read(disk, seal)? {
            Some(slots) => slots,
            None => (format3::read_words(disk, seal, NOTE.name)?.first().copied(), 0),
        };
        Ok(Self { told, reached: told.unwrap_or(0).max(reached), ..Self::default() })
    }

    pub fn write(self, disk: &dyn Disk, seal: &Seal) -> io::Result<()> {
        let slots = ((self.told, self.reached), self.deleted_before);
        match self.emptied_in {
            Some(slot) => NOTE.write(disk, seal, &(slots, slot)),
            None => NOTE.write(disk, seal, &slots),
        }
    }
}

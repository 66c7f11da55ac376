//! The last slot that the chain has told, and the highest that it is known to have reached.
//!
//! They are in one frame, which is overwritten in place and never synced. The next process takes the first
//! for its guess of the slot, and nothing expires by a guess.

use std::io;

use swell_protocol::Slot;

use crate::disk::Disk;
use crate::frame::{Note, Seal};

pub(crate) const NOTE: Note = Note { name: "slots", label: "slots.4" };

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Slots {
    pub told: Option<Slot>,
    pub reached: Slot,
}

impl Slots {
    pub fn read(disk: &dyn Disk, seal: &Seal) -> Self {
        NOTE.read(disk, seal).map(|(told, reached)| Self { told, reached }).unwrap_or_default()
    }

    pub fn write(self, disk: &dyn Disk, seal: &Seal) -> io::Result<()> {
        NOTE.write(disk, seal, &(self.told, self.reached))
    }
}

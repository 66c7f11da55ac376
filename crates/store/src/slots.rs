//! The last slot that the chain has told, and the highest that it is known to have reached.
//!
//! They are in two copies of a frame, which are overwritten in place and never synced. The next process takes the first
//! for its guess of the slot, and nothing expires by a guess.

use std::io;

use swell_protocol::Slot;
use swell_protocol::custody::Admitting;
use swell_protocol::wire::repair;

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
    /// The slot in which the directory began empty, until the node has recovered.
    pub emptied_in: Option<Slot>,
    pub admitting: Admitting,
}

/// The first three fields, with which the frame of format 5 begins too.
type Head = ((Option<Slot>, Slot), Slot);
/// The other two.
type Tail = (Option<Slot>, (u64, repair::Slots));

impl Slots {
    pub fn read(disk: &dyn Disk, seal: &Seal) -> io::Result<Self> {
        let found = match NOTE.read::<(Head, Tail)>(disk, seal)? {
            // Format 5 ends after the head, or with the bare slot in which the directory began empty.
            None => match NOTE.read::<(Head, Slot)>(disk, seal)? {
                Some((head, emptied_in)) => Some((head, (Some(emptied_in), Default::default()))),
                None => NOTE.read(disk, seal)?.map(|head| (head, Tail::default())),
            },
            found => found,
        };
        if let Some((((told, reached), deleted_before), (emptied_in, (heights, prolonged)))) = found
        {
            let (reached, admitting) =
                (told.unwrap_or(0).max(reached), Admitting { heights, prolonged });
            return Ok(Self { told, reached, deleted_before, emptied_in, admitting });
        }
        // Earlier formats have only the first two, or the first.
        let (told, reached) = match NOTE.read(disk, seal)? {
            Some(slots) => slots,
            None => (format3::read_words(disk, seal, NOTE.name)?.first().copied(), 0),
        };
        Ok(Self { told, reached: told.unwrap_or(0).max(reached), ..Self::default() })
    }

    pub fn write(self, disk: &dyn Disk, seal: &Seal) -> io::Result<()> {
        let head = ((self.told, self.reached), self.deleted_before);
        let tail = (self.emptied_in, (self.admitting.heights, self.admitting.prolonged));
        NOTE.write::<(Head, Tail)>(disk, seal, &(head, tail))
    }
}

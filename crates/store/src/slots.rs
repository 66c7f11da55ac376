//! The last slot that the chain has told, and the highest that it is known to have reached.
//!
//! They are in two copies of a frame, which are overwritten in place and never synced. The next process takes the first
//! for its guess of the slot, and nothing expires by a guess.

use std::io;

use swell_protocol::Slot;
use swell_protocol::custody::{Admitting, Leap};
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
    /// The frame ends with this, if there has been one.
    pub leap: Option<Leap>,
}

/// The first three fields, with which the frame of format 5 begins too.
type Head = ((Option<Slot>, Slot), Slot);
/// The other two.
type Tail = (Option<Slot>, (u64, repair::Slots));

impl Slots {
    /// The blocks of the slots before this one have been deleted.
    pub fn on_deleted(&mut self, before: Slot) {
        self.deleted_before = self.deleted_before.max(before);
        if let Some(leap) = self.leap.as_mut().filter(|it| before <= it.to) {
            leap.deleted_before = leap.deleted_before.max(before);
        }
    }

    pub fn read(disk: &dyn Disk, seal: &Seal) -> io::Result<Self> {
        if let Some(((head, tail), (to, deleted_before))) = NOTE.read(disk, seal)? {
            return Ok(Self { leap: Some(Leap { to, deleted_before }), ..Self::of(head, tail) });
        }
        let found = match NOTE.read::<(Head, Tail)>(disk, seal)? {
            // Format 5 ends after the head, or with the bare slot in which the directory began empty.
            None => match NOTE.read::<(Head, Slot)>(disk, seal)? {
                Some((head, emptied_in)) => Some((head, (Some(emptied_in), Default::default()))),
                None => NOTE.read(disk, seal)?.map(|head| (head, Tail::default())),
            },
            found => found,
        };
        if let Some((head, tail)) = found {
            return Ok(Self::of(head, tail));
        }
        // Earlier formats have only the first two, or the first.
        let (told, reached) = match NOTE.read(disk, seal)? {
            Some(slots) => slots,
            None => (format3::read_words(disk, seal, NOTE.name)?.first().copied(), 0),
        };
        Ok(Self { told, reached: told.unwrap_or(0).max(reached), ..Self::default() })
    }

    fn of(
        ((told, reached), deleted_before): Head,
        (emptied_in, (heights, prolonged)): Tail,
    ) -> Self {
        let (reached, admitting) =
            (told.unwrap_or(0).max(reached), Admitting { heights, prolonged });
        Self { told, reached, deleted_before, emptied_in, admitting, leap: None }
    }

    pub fn write(self, disk: &dyn Disk, seal: &Seal) -> io::Result<()> {
        let head = ((self.told, self.reached), self.deleted_before);
        let tail = (self.emptied_in, (self.admitting.heights, self.admitting.prolonged));
        match self.leap {
            Some(leap) => NOTE.write(disk, seal, &((head, tail), (leap.to, leap.deleted_before))),
            None => NOTE.write::<(Head, Tail)>(disk, seal, &(head, tail)),
        }
    }
}

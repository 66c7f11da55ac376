//! The proposers that the chain has named last, so that the next process can check the headers of their slots.
//!
//! The file is one frame, overwritten in place and never synced, so no round waits for it. It is only a hint: if it
//! is missing or torn, the chain must name those proposers again.

use std::collections::VecDeque;
use std::io;

use swell_protocol::wire::List;
use swell_protocol::{PublicKey, Slot};

use crate::disk::Disk;
use crate::frame::{Note, Seal};

const NOTE: Note = Note { name: "proposers", label: "proposers.6", copies: 1 };

/// Two slots of the most proposers that a set can count, in 20 kB.
const MAX_NAMES: usize = 512;

/// The latest names, oldest first.
#[derive(Default)]
pub(crate) struct Names {
    names: VecDeque<(Slot, PublicKey)>,
    is_written: bool,
}

impl Names {
    pub fn add(&mut self, slot: Slot, key: PublicKey) {
        if !self.names.contains(&(slot, key)) {
            self.names.drain(..self.names.len().saturating_sub(MAX_NAMES - 1));
            self.names.push_back((slot, key));
            self.is_written = false;
        }
    }

    /// Gives all the names, if one has been added since the last call.
    pub fn take_unwritten(&mut self) -> Option<Vec<(Slot, PublicKey)>> {
        let is_due = !std::mem::replace(&mut self.is_written, true) && !self.names.is_empty();
        is_due.then(|| self.names.iter().copied().collect())
    }
}

pub(crate) fn read(disk: &dyn Disk, seal: &Seal) -> Vec<(Slot, PublicKey)> {
    NOTE.read::<List<_, MAX_NAMES>>(disk, seal).ok().flatten().unwrap_or_default().0
}

pub(crate) fn write(disk: &dyn Disk, seal: &Seal, names: Vec<(Slot, PublicKey)>) -> io::Result<()> {
    NOTE.write(disk, seal, &List::<_, MAX_NAMES>(names))
}

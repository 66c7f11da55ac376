//! The first slot that this directory has signed through its key's shared guard.
//!
//! That guard must have every later slot that the key has signed, so a node can notice that it was restored from an
//! earlier backup. The note is never synced. Without it, only a backup from before the guard's first slot goes unnoticed.

use std::io;

use swell_protocol::{GuardId, Slot};

use crate::disk::Disk;
use crate::frame::{Note, Seal};

const NOTE: Note = Note { name: "shared-guard", label: "shared-guard.6", copies: 1 };

pub(crate) fn read(disk: &dyn Disk, seal: &Seal) -> Option<(GuardId, Slot)> {
    NOTE.read(disk, seal).ok()?
}

pub(crate) fn write(disk: &dyn Disk, seal: &Seal, first: (GuardId, Slot)) -> io::Result<()> {
    NOTE.write(disk, seal, &first)
}

//! The note of which former validators the next process must admit.
//!
//! On a disk that has replaced another, nothing else shows that a leaver may owe a supply. So the note is synced, which
//! costs little, since it changes only with the retention. The file of [slots](crate::slots) has an unsynced copy.

use std::io;

use swell_protocol::Config;
use swell_protocol::custody::Admitting;
use swell_protocol::wire::repair::Slots;

use crate::disk::Disk;
use crate::frame::{Note, Seal};

const NOTE: Note = Note { name: "admitting", label: "admitting", copies: 1 };

/// Stands for the note of a directory of format 3 or 4, which may have had any retention.
pub(crate) const UNKNOWN: Admitting =
    Admitting { heights: *Config::RETENTIONS.end(), prolonged: Slots::NONE };

/// The note that admits whomever either of these does.
pub(crate) fn join(one: Admitting, other: Admitting) -> Admitting {
    Admitting {
        heights: one.heights.max(other.heights),
        prolonged: one.prolonged.join(other.prolonged),
    }
}

/// Gives the default if the file is missing or damaged.
pub(crate) fn read(disk: &dyn Disk, seal: &Seal) -> io::Result<Admitting> {
    let (heights, prolonged) = NOTE.read(disk, seal)?.unwrap_or_default();
    Ok(Admitting { heights, prolonged })
}

pub(crate) fn write(disk: &dyn Disk, seal: &Seal, note: Admitting) -> io::Result<()> {
    NOTE.write(disk, seal, &(note.heights, note.prolonged))?;
    disk.open(NOTE.name)?.sync()?;
    disk.sync_names()
}

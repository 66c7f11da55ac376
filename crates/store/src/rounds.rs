//! The last *late round* that may have been signed: a slot that is not its height's first.
//!
//! A lost guard doubts whole heights, and a chain with rounds cannot wait those out. This second record shows
//! which of their rounds are free. It is synced before each late round is signed, so it is either right or absent.

use std::io;

use swell_protocol::Slot;

use crate::disk::Disk;
use crate::frame::Seal;

pub(crate) const NAME: &str = "rounds";

pub(crate) fn read(disk: &dyn Disk, seal: &Seal) -> Option<Slot> {
    let payload = seal.read(&*disk.open(NAME).ok()?, NAME, 0).ok()??;
    Some(Slot::from_le_bytes(payload.try_into().ok()?))
}

/// If it cannot be written it is deleted, which costs no turn.
pub(crate) fn write(disk: &dyn Disk, seal: &Seal, slot: Slot) -> io::Result<()> {
    let write = || {
        let file = disk.create(NAME)?;
        file.write_at(0, &seal.frame(NAME, 0, &slot.to_le_bytes()))?;
        file.sync()
    };
    write().or_else(|_| delete(disk))
}

fn delete(disk: &dyn Disk) -> io::Result<()> {
    match disk.remove(NAME) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => disk.sync_names(),
    }
}

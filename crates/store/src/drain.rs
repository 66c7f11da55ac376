//! The drain mark: an empty file that exists while the node is draining. A name cannot be torn or damaged.

use std::io;

use crate::disk::Disk;

pub(crate) const NAME: &str = "draining";

/// Makes or deletes the mark, durably.
pub(crate) fn write(disk: &dyn Disk, is_draining: bool) -> io::Result<()> {
    if is_draining {
        disk.create(NAME)?;
    } else {
        crate::disk::remove_if_there(disk, NAME)?;
    }
    disk.sync_names()
}

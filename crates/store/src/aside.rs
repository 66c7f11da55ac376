//! The signed headers of blocks that are kept under stand-ins, so that their signers can be reminded of them.
//!
//! The file is one frame, overwritten in place and synced before the next save. If it is intact it has
//! all of them, so it is deleted if it cannot be written. Without it the node cannot tell whose blocks
//! its stand-ins are, and says so.

use std::io;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use swell_protocol::Header;

use crate::disk::Disk;
use crate::frame::Seal;
use crate::locked;

const NAME: &str = "aside";

#[derive(Default)]
pub(crate) struct Aside {
    /// What has yet to be written.
    due: Mutex<Option<Option<Vec<Header>>>>,
    /// It is held across a sync, which the other must not be.
    writing: Mutex<()>,
    /// Whether the last flush could neither write nor delete the file.
    has_failed: AtomicBool,
}

impl Aside {
    pub fn read(disk: &dyn Disk, seal: &Seal) -> Option<Vec<Header>> {
        let payload = seal.read(&*disk.open(NAME).ok()?, NAME, 0).ok()??;
        let (mut rest, mut headers) = (&payload[..], Vec::new());
        while let Some((&bytes, after)) = rest.split_first() {
            let (header, after) = after.split_at_checked(bytes.into())?;
            headers.push(Header::from_bytes(header).ok()?);
            rest = after;
        }
        Some(headers)
    }

    pub fn set(&self, headers: Option<Vec<Header>>) {
        *locked(&self.due) = Some(headers);
    }

    /// Whether a restart may find a list that could be neither written again nor deleted. No read can
    /// rule that out: it may fail, or show what is not synced.
    pub fn may_be_stale(&self) -> bool {
        self.has_failed.load(Ordering::Relaxed)
    }

    /// Writes what is due. If that fails it stays due.
    pub fn flush(&self, disk: &dyn Disk, seal: &Seal) {
        let _writing = locked(&self.writing);
        let Some(headers) = locked(&self.due).take() else { return };
        if headers.as_ref().is_some_and(|headers| write(disk, seal, headers).is_ok()) {
            return self.has_failed.store(false, Ordering::Relaxed);
        }
        let has_failed = match disk.remove(NAME).map_err(|error| error.kind()) {
            // The last flush may have deleted it, with no sync.
            Err(io::ErrorKind::NotFound) => self.may_be_stale() && disk.sync_names().is_err(),
            removed => removed.is_err() || disk.sync_names().is_err(),
        };
        self.has_failed.store(has_failed, Ordering::Relaxed);
        if headers.is_some() || has_failed {
            locked(&self.due).get_or_insert(headers);
        }
    }
}

fn write(disk: &dyn Disk, seal: &Seal, headers: &[Header]) -> io::Result<()> {
    let mut payload = Vec::new();
    for header in headers.iter().map(Header::to_bytes) {
        payload.push(header.len() as u8);
        payload.extend(header);
    }
    let file = disk.create(NAME)?;
    file.write_at(0, &seal.frame(NAME, 0, &payload))?;
    file.sync()?;
    disk.sync_names()
}

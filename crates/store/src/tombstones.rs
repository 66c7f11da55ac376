//! The roots of the last blocks that were deleted, so that the next process does not take them back from peers.
//!
//! The file is a ring of entries, and is never synced. It needs no seal: a damaged entry is a root that
//! nobody asks for, and a lost one only lets a deleted block return for a while.

use std::collections::VecDeque;
use std::io;

use swell_codec::Root;

use crate::disk::Disk;

const NAME: &str = "deleted";
/// The length of the ring.
const ENTRIES: usize = 1 << 15;
/// A serial number from 1, and a root.
const ENTRY_BYTES: usize = 40;

#[derive(Default)]
pub(crate) struct Tombstones {
    /// The serial number of the last entry, once the file has been read.
    serial: Option<u64>,
    /// The roots that have yet to be written, oldest first.
    due: VecDeque<Root>,
}

impl Tombstones {
    /// Oldest first.
    pub fn read(&mut self, disk: &dyn Disk) -> io::Result<Vec<Root>> {
        self.serial = None;
        let bytes = read_ring(disk)?;
        let entries = bytes.as_chunks::<ENTRY_BYTES>().0.iter().enumerate();
        let mut entries = Vec::from_iter(entries.filter_map(|(at, entry)| parse(at, entry)));
        entries.sort_unstable();
        self.serial = Some(entries.last().map_or(0, |&(serial, _)| serial));
        Ok(entries.into_iter().map(|(_, root)| root).collect())
    }

    pub fn add(&mut self, roots: &[Root]) {
        self.due.extend(roots);
        self.due.drain(..self.due.len().saturating_sub(ENTRIES));
    }

    /// Writes what was added. After a failure it is still due, and so it is while the file is unread.
    pub fn flush(&mut self, disk: &dyn Disk) -> io::Result<()> {
        let Some(serial) = self.serial.as_mut().filter(|_| !self.due.is_empty()) else {
            return Ok(());
        };
        let file = disk.create(NAME)?;
        while let Some(root) = self.due.front() {
            let next = serial.wrapping_add(1);
            let entry = [&next.to_le_bytes()[..], root.as_bytes()].concat();
            file.write_at((place(next) * ENTRY_BYTES) as u64, &entry)?;
            *serial = next;
            self.due.pop_front();
        }
        Ok(())
    }
}

fn parse(at: usize, entry: &[u8; ENTRY_BYTES]) -> Option<(u64, Root)> {
    let serial = u64::from_le_bytes(*entry.first_chunk()?);
    let root = Root::from_bytes(*entry.last_chunk()?);
    (serial > 0 && place(serial) == at).then_some((serial, root))
}

fn place(serial: u64) -> usize {
    (serial.wrapping_sub(1) % ENTRIES as u64) as usize
}

fn read_ring(disk: &dyn Disk) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    match disk.open(NAME) {
        Ok(file) => {
            bytes.resize(file.bytes()?.min((ENTRIES * ENTRY_BYTES) as u64) as usize, 0);
            file.read_at(0, &mut bytes)?;
        }
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        Err(error) => return Err(error),
    }
    Ok(bytes)
}

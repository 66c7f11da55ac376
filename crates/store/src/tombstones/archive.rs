//! The deleted roots that the ring has no room for, in a hash table on disk that grows by 32 bytes for each.
//!
//! The file is a row of *levels*, each with twice the buckets of the last. A root's serial number picks the level, so
//! that none gets more than half full, and nothing is ever moved. The root's own bytes pick the bucket.

use std::io;

use swell_codec::Root;

use crate::disk::File;

pub(super) const NAME: &str = "deleted.old";
/// An entry is the start of a root, or zeros.
const ENTRY_BYTES: usize = 16;
const BUCKET_ENTRIES: usize = 32;
const FIRST_BUCKETS: u64 = 256;
/// This bounds the file, whatever a damaged serial number says. It is enough for a year at 1,000 blocks a second.
const LEVELS: u32 = 24;

type Bucket = [[u8; ENTRY_BYTES]; BUCKET_ENTRIES];

fn entry(root: Root) -> [u8; ENTRY_BYTES] {
    *root.as_bytes().first_chunk().expect("a root has 32 bytes")
}

fn offset(level: u32, root: Root) -> u64 {
    let hash = u64::from_le_bytes(*root.as_bytes().last_chunk().expect("a root has 32 bytes"));
    let buckets = FIRST_BUCKETS << level;
    (buckets - FIRST_BUCKETS + hash % buckets) * size_of::<Bucket>() as u64
}

fn read(file: &dyn File, length: u64, at: u64) -> io::Result<Bucket> {
    let mut bucket = Bucket::default();
    let there = length.saturating_sub(at).min(size_of::<Bucket>() as u64) as usize;
    if there > 0 {
        file.read_at(at, &mut bucket.as_flattened_mut()[..there])?;
    }
    Ok(bucket)
}

/// A root whose bucket is full or unreadable goes to the next level. If that fails too, it is forgotten.
pub(super) fn insert(file: &dyn File, serial: u64, root: Root) -> io::Result<()> {
    let (length, first_room) = (file.bytes()?, FIRST_BUCKETS * BUCKET_ENTRIES as u64 / 2);
    let level = (serial / first_room + 1).ilog2().min(LEVELS - 2);
    for at in [level, level + 1].map(|level| offset(level, root)) {
        let Ok(bucket) = read(file, length, at) else { continue };
        if let Some(nth) = bucket.iter().position(|&it| it == entry(root) || it == [0; ENTRY_BYTES])
        {
            return file.write_at(at + (nth * ENTRY_BYTES) as u64, &entry(root));
        }
    }
    Ok(())
}

pub(super) fn contains(file: &dyn File, root: Root) -> io::Result<bool> {
    let length = file.bytes()?;
    for level in (0..LEVELS).filter(|_| entry(root) != [0; ENTRY_BYTES]) {
        if read(file, length, offset(level, root))?.contains(&entry(root)) {
            return Ok(true);
        }
    }
    Ok(false)
}

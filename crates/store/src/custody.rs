//! The chunks that this node has promised to keep: a log of [`Batch`]es, cut into segments.
//!
//! A save is one append and one `fdatasync`. Nothing is rewritten: pruning deletes whole segments,
//! and the index in memory is rebuilt from the manifests at each start. A segment is appended to
//! only by the process that made it, and only until its first error, so nothing acknowledged ever
//! lies behind a torn batch or depends on a file whose sync has failed.
//!
//! The writer's lock is held across a sync. The index's lock is never held across any I/O, so
//! readers do not wait for the writer.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Mutex};

use swell_codec::{Chunk, Pieces, Root};
use swell_protocol::{BlockId, Header, IndexSet, RETAINED_SLOTS, Slot};

use crate::batch::Batch;
use crate::disk::{Disk, File};
use crate::frame::Seal;
use crate::{Held, Usage, locked};

/// A new segment costs a second sync, for its name. This many slots share that cost, and are also
/// about how long data can outstay its retention.
const SEGMENT_SLOTS: u64 = 16;
/// No restored block is this much older than its segment. The clock has gone back, and a block of the
/// false future must not keep today's on the disk until its own slot is over.
const WENT_BACK_SLOTS: u64 = 2 * RETAINED_SLOTS;
/// A node that restores its custody writes a hundred slots at once; they should not go as one.
const SEGMENT_BYTES: u64 = 256 << 20;
/// So much of the newest custody is checked at the start, so that the node neither signs for damage
/// nor waits for a reader to find it. That is all of it at 1,000 validators, in under a second.
const CHECKED_AT_OPEN_BYTES: u64 = 128 << 20;
/// Bounds the index, at 16 KiB or so for each. It allows 160 saves for each retained slot.
const MAX_BATCHES: usize = 16_384;

pub(crate) struct Custody {
    disk: Arc<dyn Disk>,
    seal: Seal,
    writer: Mutex<Writer>,
    index: Mutex<Index>,
}

struct Writer {
    next_segment: u64,
    tail: Option<Tail>,
}

/// The segment that is being appended to.
struct Tail {
    number: u64,
    file: Box<dyn File>,
    bytes: u64,
    first_slot: Slot,
}

#[derive(Default)]
struct Index {
    blocks: BTreeMap<BlockId, Vec<Entry>>,
    segments: BTreeMap<u64, Segment>,
    /// Earlier slots are not found by root.
    oldest: Slot,
    damaged_chunks: u64,
    /// The chunks that have been found damaged or gone, and not yet been reported.
    lost: BTreeMap<BlockId, IndexSet>,
}

#[derive(Clone)]
struct Entry {
    segment: u64,
    batch: Arc<Batch>,
    /// The batch's chunks, less those found to be damaged.
    intact: IndexSet,
}

#[derive(Default)]
struct Segment {
    bytes: u64,
    last_slot: Option<Slot>,
}

impl Custody {
    pub fn open(disk: Arc<dyn Disk>, seal: Seal, names: &[String]) -> io::Result<Self> {
        let mut numbers: Vec<u64> = names.iter().filter_map(|name| segment_number(name)).collect();
        numbers.sort_unstable();
        let mut index = Index::default();
        let mut checked_bytes = 0;
        for &number in numbers.iter().rev() {
            let name = segment_name(number);
            let file = disk.open(&name)?;
            let bytes = file.bytes()?;
            index.segments.insert(number, Segment { bytes, last_slot: None });
            // Only a segment's last batch can be torn, or have been left in the page cache by a
            // process that died before its sync. We may be about to sign for it.
            if let Err(error) = file.sync() {
                tracing::warn!(name, %error, "cannot sync a segment; check the disk");
            }
            let batches = Batch::scan(&seal, &*file, &name, bytes);
            for (from_end, batch) in batches.into_iter().rev().enumerate() {
                let mut intact = batch.chunks.clone();
                if from_end == 0 || checked_bytes < CHECKED_AT_OPEN_BYTES {
                    checked_bytes += batch.bytes();
                    intact = batch.read_all(&*file).iter().map(Chunk::index).collect();
                }
                index.damaged_chunks += u64::from(batch.chunks.len() - intact.len());
                index.add(number, intact, batch);
            }
        }
        if index.damaged_chunks > 0 {
            tracing::warn!(chunks = index.damaged_chunks, "some custody is torn or damaged");
        }
        let writer = Writer { next_segment: numbers.last().map_or(0, |last| last + 1), tail: None };
        Ok(Self { disk, seal, writer: Mutex::new(writer), index: Mutex::new(index) })
    }

    /// Appends and syncs. After an error the next save starts a new segment.
    pub fn save(&self, header: &Header, pieces: &Pieces) -> io::Result<()> {
        let mut writer = locked(&self.writer);
        if locked(&self.index).blocks.values().map(Vec::len).sum::<usize>() >= MAX_BATCHES {
            return Err(io::Error::other("too many saves are retained"));
        }
        let has_room = |tail: &Tail| {
            tail.bytes < SEGMENT_BYTES
                && header.slot.saturating_sub(tail.first_slot) < SEGMENT_SLOTS
                && tail.first_slot.saturating_sub(header.slot) < WENT_BACK_SLOTS
        };
        let mut tail = match writer.tail.take().filter(has_room) {
            Some(tail) => tail,
            None => {
                let number = writer.next_segment;
                writer.next_segment += 1;
                let file = self.disk.create(&segment_name(number))?;
                Tail { number, file, bytes: 0, first_slot: header.slot }
            }
        };
        let name = segment_name(tail.number);
        let (batch, bytes) = Batch::encode(&self.seal, &name, tail.bytes, header, pieces);
        if let Err(error) = self.append(&tail, &bytes) {
            // The page cache may go on showing bytes that will never reach the disk. Take them
            // away, so that a restart does not mistake them for custody.
            let undone = match tail.bytes {
                0 => self.disk.remove(&name),
                bytes => tail.file.truncate(bytes),
            };
            if let Err(error) = undone {
                tracing::warn!(name, %error, "cannot undo a failed save; reboot before restarting");
            }
            return Err(error);
        }
        tail.bytes = batch.end();
        locked(&self.index).add(tail.number, batch.chunks.clone(), batch);
        writer.tail = Some(tail);
        Ok(())
    }

    fn append(&self, tail: &Tail, bytes: &[u8]) -> io::Result<()> {
        tail.file.write_at(tail.bytes, bytes)?;
        tail.file.sync()?;
        if tail.bytes == 0 { self.disk.sync_names() } else { Ok(()) }
    }

    pub fn load(&self, block: BlockId) -> Pieces {
        let entries = locked(&self.index).blocks.get(&block).cloned().unwrap_or_default();
        let mut chunks = Vec::new();
        for entry in entries {
            let Some(file) = self.file_of(&entry) else { continue };
            let read = entry.batch.read_all(&*file);
            self.forget(&entry, &entry.intact.without(&read.iter().map(Chunk::index).collect()));
            chunks.extend(read);
        }
        chunks.into_iter().collect()
    }

    pub fn chunk(&self, root: Root, index: u32) -> Option<Chunk> {
        let holders: Vec<Entry> = (locked(&self.index).entries_of(root))
            .filter(|entry| entry.intact.contains(index))
            .cloned()
            .collect();
        holders.iter().find_map(|entry| {
            let chunk = entry.batch.read_one(&*self.file_of(entry)?, index);
            if chunk.is_none() {
                self.forget(entry, &IndexSet::from(index..index + 1));
            }
            chunk
        })
    }

    pub fn header(&self, root: Root) -> Option<Header> {
        locked(&self.index).entries_of(root).map(|entry| entry.batch.header).max_by_key(|h| h.slot)
    }

    pub fn indexes(&self, root: Root) -> IndexSet {
        union(locked(&self.index).entries_of(root))
    }

    pub fn inventory(&self) -> BTreeMap<BlockId, Held> {
        let held = |entries: &[Entry]| {
            Some(Held {
                header: entries.first()?.batch.header,
                chunks: union(entries),
                archived: false,
            })
        };
        let index = locked(&self.index);
        index.blocks.iter().filter_map(|(&block, entries)| Some((block, held(entries)?))).collect()
    }

    pub fn expire(&self, before: Slot) {
        locked(&self.index).oldest = before;
    }

    pub fn prune(&self, before: Slot) {
        let mut writer = locked(&self.writer);
        let expired: Vec<u64> = {
            let mut index = locked(&self.index);
            index.blocks.retain(|block, _| block.slot >= before);
            index.lost.retain(|block, _| block.slot >= before);
            let expired = index.segments.iter().filter(|(_, of)| of.last_slot < Some(before));
            expired.map(|(&number, _)| number).collect()
        };
        for number in expired {
            writer.tail.take_if(|tail| tail.number == number);
            match self.disk.remove(&segment_name(number)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => {
                    tracing::warn!(number, %error, "cannot delete an old segment; check the disk");
                }
                _ => drop(locked(&self.index).segments.remove(&number)),
            }
        }
    }

    /// Stops claiming whatever was in segments that have been deleted behind our back.
    pub fn forget_deleted(&self) -> io::Result<()> {
        let mut writer = locked(&self.writer);
        let names = match self.disk.list() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            names => names?,
        };
        let present: BTreeSet<u64> = names.iter().filter_map(|name| segment_number(name)).collect();
        writer.tail.take_if(|tail| !present.contains(&tail.number));
        writer.next_segment = writer.next_segment.max(present.last().map_or(0, |last| last + 1));
        let Index { blocks, segments, damaged_chunks, lost, .. } = &mut *locked(&self.index);
        segments.retain(|number, _| present.contains(number));
        blocks.retain(|&block, entries| {
            for entry in entries.extract_if(.., |entry| !present.contains(&entry.segment)) {
                *damaged_chunks += u64::from(entry.intact.len());
                lost.entry(block).or_default().add_all(&entry.intact);
            }
            !entries.is_empty()
        });
        Ok(())
    }

    pub fn take_lost(&self) -> Vec<(BlockId, IndexSet)> {
        let mut index = locked(&self.index);
        let lost = std::mem::take(&mut index.lost).into_iter();
        let held = |block| union(index.blocks.get(&block).into_iter().flatten());
        lost.map(|(block, chunks)| (block, chunks.without(&held(block)))).collect()
    }

    pub fn usage(&self) -> Usage {
        let index = locked(&self.index);
        Usage {
            custody_blocks: index.blocks.len() as u64,
            custody_bytes: index.segments.values().map(|segment| segment.bytes).sum(),
            damaged_chunks: index.damaged_chunks,
            ..Usage::default()
        }
    }

    /// Files are opened for each read, so the store keeps no descriptors for old segments. Failing
    /// to open one proves no damage: it may just have been pruned, or descriptors may be short.
    fn file_of(&self, entry: &Entry) -> Option<Box<dyn File>> {
        self.disk.open(&segment_name(entry.segment)).ok()
    }

    /// Stops claiming chunks that failed their check.
    fn forget(&self, entry: &Entry, damaged: &IndexSet) {
        if damaged.is_empty() {
            return;
        }
        let block = entry.batch.header.id();
        tracing::warn!(block.slot, %block.root, chunks = damaged.len(), "damaged custody; check the disk");
        let mut index = locked(&self.index);
        index.damaged_chunks += u64::from(damaged.len());
        let mut entries = index.blocks.get_mut(&block).into_iter().flatten();
        if let Some(listed) = entries.find(|listed| Arc::ptr_eq(&listed.batch, &entry.batch)) {
            listed.intact = listed.intact.without(damaged);
            index.lost.entry(block).or_default().add_all(damaged);
        }
    }
}

impl Index {
    fn add(&mut self, number: u64, intact: IndexSet, batch: Batch) {
        let segment = self.segments.entry(number).or_default();
        segment.bytes = segment.bytes.max(batch.end());
        segment.last_slot = segment.last_slot.max(Some(batch.header.slot));
        let entries = self.blocks.entry(batch.header.id()).or_default();
        entries.push(Entry { segment: number, batch: Arc::new(batch), intact });
    }

    /// The batches of every slot that has this root, and has not expired.
    fn entries_of(&self, root: Root) -> impl Iterator<Item = &Entry> {
        let listed = self.blocks.iter().filter(|(block, _)| block.slot >= self.oldest);
        listed.filter(move |(block, _)| block.root == root).flat_map(|(_, all)| all)
    }
}

fn union<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> IndexSet {
    let mut all = IndexSet::default();
    entries.into_iter().for_each(|entry| all.add_all(&entry.intact));
    all
}

fn segment_name(number: u64) -> String {
    format!("{number:012}.custody")
}

fn segment_number(name: &str) -> Option<u64> {
    let number = name.strip_suffix(".custody").filter(|digits| digits.len() == 12)?.parse().ok()?;
    (segment_name(number) == name).then_some(number)
}

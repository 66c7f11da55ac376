//! What custody holds and where, in memory. Nothing here touches the disk.
//!
//! Each save has an entry, of at most one bit for each chunk of its block. The bound on entries is
//! for each block, so a proposer that makes a node save often can use up only its own block's room.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use swell_codec::{Chunk, Root};
use swell_protocol::{BlockId, Header, IndexSet, Slot};

use crate::batch::{Batch, Reading};
use crate::disk::File;
use crate::{Held, Usage};

/// A node saves a block once, or a few times if it comes slowly or the node restarts. After this
/// many saves, one is taken only if it is the one that makes the block whole.
const MAX_PARTS: usize = 16;
/// So many segments stay open, and can be read when the process has no descriptor to spare. The
/// retained slots fill about 8, or 16 with blocks of 32 MB, and each restart adds one.
const MAX_OPEN_SEGMENTS: usize = 32;

#[derive(Default)]
pub(crate) struct Index {
    blocks: BTreeMap<BlockId, Vec<Entry>>,
    /// Their keys, by root. There may be thousands, and the network thread asks by root.
    roots: BTreeSet<(Root, Slot)>,
    segments: BTreeMap<u64, Segment>,
    /// Earlier slots are not found by root.
    oldest: Slot,
    damaged_chunks: u64,
    failed_reads: u64,
    /// The chunks that have been found damaged, unreadable or gone, and not yet been reported.
    lost: BTreeMap<BlockId, IndexSet>,
}

/// One batch, and what reading it has shown. The two sets are usually empty.
#[derive(Clone)]
pub(crate) struct Entry {
    pub segment: u64,
    pub batch: Arc<Batch>,
    /// These failed their check, and are no longer claimed.
    damaged: IndexSet,
    /// The last read of these failed. They are still claimed, but are worth saving again.
    unreadable: IndexSet,
}

struct Segment {
    bytes: u64,
    last_slot: Option<Slot>,
    file: Option<Arc<dyn File>>,
}

impl Entry {
    /// The chunks that a read should try.
    pub fn claimed(&self) -> IndexSet {
        self.batch.chunks.difference(&self.damaged)
    }

    /// The chunks with which nothing is known to be wrong.
    fn sound(&self) -> IndexSet {
        self.claimed().difference(&self.unreadable)
    }
}

impl Index {
    pub fn add_segment(&mut self, number: u64, bytes: u64, file: &Arc<dyn File>) {
        let open = self.segments.values().filter(|segment| segment.file.is_some()).count();
        let file = (open < MAX_OPEN_SEGMENTS).then(|| file.clone());
        self.segments.insert(number, Segment { bytes, last_slot: None, file });
    }

    /// The segment's file, if it is kept open.
    pub fn file(&self, segment: u64) -> Option<Arc<dyn File>> {
        self.segments.get(&segment)?.file.clone()
    }

    /// Whether a save of these chunks may have an entry.
    pub fn has_room(&self, header: &Header, chunks: &IndexSet) -> bool {
        let entries = self.of_block(header.id());
        let k = header.commitment.layout().k();
        let held = union(entries.iter().map(Entry::sound));
        let makes_whole = held.len() < k && held.len() + chunks.difference(&held).len() >= k;
        entries.len() < MAX_PARTS || makes_whole
    }

    /// Lists a batch of a segment that has been added.
    pub fn add(&mut self, number: u64, batch: Batch) -> Entry {
        let segment = self.segments.get_mut(&number).expect("a batch lies in a known segment");
        segment.bytes = segment.bytes.max(batch.end());
        segment.last_slot = segment.last_slot.max(Some(batch.header.slot));
        let entry = Entry {
            segment: number,
            batch: Arc::new(batch),
            damaged: IndexSet::default(),
            unreadable: IndexSet::default(),
        };
        let block = entry.batch.header.id();
        self.roots.insert((block.root, block.slot));
        self.blocks.entry(block).or_default().push(entry.clone());
        entry
    }

    /// Takes note of what came of reading `wanted` from a batch. Says how many are newly damaged.
    pub fn note(&mut self, entry: &Entry, wanted: &IndexSet, reading: &Reading) -> u32 {
        let block = entry.batch.header.id();
        let mut entries = self.blocks.get_mut(&block).into_iter().flatten();
        let Some(listed) = entries.find(|listed| Arc::ptr_eq(&listed.batch, &entry.batch)) else {
            return 0;
        };
        let intact: IndexSet = reading.intact.iter().map(Chunk::index).collect();
        listed.unreadable = listed.unreadable.difference(&intact);
        let failed = wanted.difference(&intact).difference(&listed.damaged);
        if failed.is_empty() {
            return 0;
        }
        let damaged = failed.difference(&reading.unreadable);
        listed.damaged.add_all(&damaged);
        listed.unreadable.add_all(&failed.difference(&damaged));
        self.lost.entry(block).or_default().add_all(&failed);
        self.damaged_chunks += u64::from(damaged.len());
        damaged.len()
    }

    pub fn count_failed_read(&mut self) {
        self.failed_reads += 1;
    }

    pub fn of_block(&self, block: BlockId) -> &[Entry] {
        self.blocks.get(&block).map_or(&[], Vec::as_slice)
    }

    /// The batches of every slot that has this root, and has not expired.
    pub fn of_root(&self, root: Root) -> impl Iterator<Item = &Entry> {
        let slots = self.roots.range((root, self.oldest)..=(root, Slot::MAX));
        slots.flat_map(|&(root, slot)| self.of_block(BlockId { slot, root }))
    }

    pub fn header(&self, root: Root) -> Option<Header> {
        self.of_root(root).map(|entry| entry.batch.header).max_by_key(|header| header.slot)
    }

    pub fn indexes(&self, root: Root) -> IndexSet {
        union(self.of_root(root).map(Entry::claimed))
    }

    pub fn inventory(&self) -> Vec<Held> {
        let held = |entries: &Vec<Entry>| {
            let chunks = union(entries.iter().map(Entry::sound));
            Some(Held { header: entries.first()?.batch.header, chunks })
        };
        self.blocks.values().filter_map(held).collect()
    }

    pub fn expire(&mut self, before: Slot) {
        self.oldest = before;
    }

    /// Forgets the slots before this one, and gives the segments that hold no other.
    pub fn prune(&mut self, before: Slot) -> Vec<u64> {
        self.blocks.retain(|block, _| block.slot >= before);
        self.roots.retain(|&(_, slot)| slot >= before);
        self.lost.retain(|block, _| block.slot >= before);
        let expired = self.segments.iter().filter(|(_, of)| of.last_slot < Some(before));
        expired.map(|(&number, _)| number).collect()
    }

    /// Forgets a segment that has been pruned. Closing its file frees its blocks, which is slow, so
    /// the caller does that without the lock.
    #[must_use]
    pub fn remove_segment(&mut self, number: u64) -> Option<Arc<dyn File>> {
        self.segments.remove(&number)?.file
    }

    /// Stops claiming whatever was in other segments than these.
    pub fn keep_segments(&mut self, present: &BTreeSet<u64>) {
        self.segments.retain(|number, _| present.contains(number));
        self.blocks.retain(|&block, entries| {
            for entry in entries.extract_if(.., |entry| !present.contains(&entry.segment)) {
                self.damaged_chunks += u64::from(entry.claimed().len());
                self.lost.entry(block).or_default().add_all(&entry.claimed());
            }
            !entries.is_empty()
        });
    }

    pub fn take_lost(&mut self) -> Vec<(BlockId, IndexSet)> {
        let lost = std::mem::take(&mut self.lost).into_iter();
        let held = |block| union(self.of_block(block).iter().map(Entry::sound));
        lost.map(|(block, chunks)| (block, chunks.difference(&held(block)))).collect()
    }

    pub fn usage(&self) -> Usage {
        let is_whole = |held: &&Held| held.chunks.len() >= held.header.commitment.layout().k();
        Usage {
            custody_blocks: self.blocks.len() as u64,
            custody_bytes: self.segments.values().map(|segment| segment.bytes).sum(),
            whole_blocks: self.inventory().iter().filter(is_whole).count() as u64,
            damaged_chunks: self.damaged_chunks,
            failed_reads: self.failed_reads,
            ..Usage::default()
        }
    }
}

fn union(sets: impl Iterator<Item = IndexSet>) -> IndexSet {
    let mut all = IndexSet::default();
    sets.for_each(|set| all.add_all(&set));
    all
}

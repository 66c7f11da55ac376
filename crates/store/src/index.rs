//! What custody holds and where, in memory. Nothing here touches the disk.
//!
//! Each save has an entry, of at most one bit for each chunk of its block. The bound on entries is
//! for each block, so a proposer that makes a node save often can use up only its own block's room.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use swell_codec::{Chunk, Root};
use swell_protocol::{Age, BlockId, ChainId, Header, IndexSet, Input, Slot};

use crate::ages::Contents;
use crate::batch::{Batch, Reading};
use crate::disk::{File, FileId};
use crate::{Held, Usage};

/// A node saves a block once, or a few times if it comes slowly or the node restarts. After this
/// many saves, one is taken only if it is the one that makes the block whole, or gives it its
/// proposer's header. A whole block has as many again, for chunks that it lacks.
const MAX_PARTS: usize = 16;
/// So many segments stay open, and can be read when the process has no descriptor to spare. The
/// retained slots fill about 15, stand-ins as many again, and each restart adds one or two.
const MAX_OPEN_SEGMENTS: usize = 64;

#[derive(Default)]
pub(crate) struct Index {
    blocks: BTreeMap<BlockId, Vec<Entry>>,
    /// Their keys, by root. There may be thousands, and the network thread asks by root.
    roots: BTreeSet<(Root, Slot)>,
    /// Those with k sound chunks, which the network thread counts for every status.
    whole: BTreeSet<BlockId>,
    segments: BTreeMap<u64, Segment>,
    /// Earlier slots are not found by root, but for the spared blocks, which are not pruned either.
    oldest: Slot,
    spared: BTreeSet<BlockId>,
    /// A segment that may have one of these slots stays, though its blocks are pruned.
    pub kept: Vec<RangeInclusive<Slot>>,
    damaged_chunks: u64,
    failed_reads: u64,
    /// The chunks that have been found damaged, unreadable or gone, and not yet been reported.
    lost: BTreeMap<BlockId, IndexSet>,
    /// The blocks of which more has been found or read than has been reported.
    found: BTreeSet<BlockId>,
    /// The blocks that may have unreadable chunks.
    doubted: BTreeSet<BlockId>,
    /// The segments of earlier processes that have yet to be synced and scanned.
    troubles: BTreeMap<u64, Trouble>,
    /// Those that no survey has begun with. One that is under way is still reading the file that they replaced.
    unsurveyed: BTreeSet<u64>,
}

/// One batch, and what reading it has shown. The sets are usually empty.
#[derive(Clone)]
pub(crate) struct Entry {
    pub segment: u64,
    pub batch: Arc<Batch>,
    /// These failed their check, and are no longer claimed.
    damaged: IndexSet,
    /// The last read of these failed. They are still claimed, but are worth saving again.
    unreadable: IndexSet,
    /// Those of them that have never been read, in a batch that may be torn. They are not acknowledged.
    unproven: IndexSet,
    /// If not, it may be only in the page cache. It is read, and nothing more.
    is_synced: bool,
}

/// What keeps a segment from being known and synced.
#[derive(Default)]
pub(crate) struct Trouble {
    /// Whether all its batches are in the index.
    pub is_scanned: bool,
    pub cause: String,
}

#[derive(Default)]
struct Segment {
    bytes: u64,
    /// The first and the last slot of its batches.
    slots: Option<(Slot, Slot)>,
    /// A sum over its batches, which tells it from what it was before its last save.
    print: u64,
    /// How many batches have been found in it, or saved.
    batches: u64,
    /// Whether this process has failed to scan it.
    was_unread: bool,
    /// Whether it has turned up or changed since the start, and so may have blocks of any age.
    is_late: bool,
    /// Which file it is, once that has been opened.
    id: Option<FileId>,
    /// The length of that file, unless a save is under way or has failed.
    file_bytes: Option<u64>,
    file: Option<Arc<dyn File>>,
}

/// What a segment's name should lead to.
pub(crate) struct Known {
    pub number: u64,
    pub id: Option<FileId>,
    pub bytes: RangeInclusive<u64>,
}

impl Segment {
    /// Under this print a start finds its age though it cannot read it. Each save changes its length, and no later
    /// process saves to it, so whatever it has is at least that old.
    fn unread_print(&self) -> u64 {
        u64::MAX - self.bytes
    }
}

impl Entry {
    /// The chunks that a read should try.
    pub fn claimed(&self) -> IndexSet {
        self.batch.chunks.difference(&self.damaged)
    }

    /// Those of them that may be acknowledged.
    fn synced(&self) -> IndexSet {
        if self.is_synced { self.claimed().difference(&self.unproven) } else { IndexSet::default() }
    }

    /// The chunks with which nothing is known to be wrong.
    fn sound(&self) -> IndexSet {
        self.synced().difference(&self.unreadable)
    }
}

impl Index {
    pub fn add_segment(&mut self, number: u64, file: &Arc<dyn File>) {
        let (id, file) = (file.id(), self.may_keep_open().then(|| file.clone()));
        self.segments.insert(number, Segment { id, file, ..Segment::default() });
    }

    fn may_keep_open(&self) -> bool {
        self.segments.values().filter(|segment| segment.file.is_some()).count() < MAX_OPEN_SEGMENTS
    }

    /// Adds segments of which nothing is known yet.
    pub fn expect_segments(&mut self, numbers: impl Iterator<Item = u64>) {
        for number in numbers {
            self.segments.insert(number, Segment::default());
            self.troubles.insert(number, Trouble::default());
            self.unsurveyed.insert(number);
        }
    }

    pub fn has_unsurveyed(&self) -> bool {
        !self.unsurveyed.is_empty()
    }

    pub fn take_unsurveyed(&mut self) -> BTreeSet<u64> {
        std::mem::take(&mut self.unsurveyed)
    }

    /// The segment that a survey is reading, unless it has gone or been replaced meanwhile.
    fn surveyed(&mut self, number: u64) -> Option<&mut Segment> {
        let is_surveyed = self.troubles.contains_key(&number) && !self.unsurveyed.contains(&number);
        self.segments.get_mut(&number).filter(|_| is_surveyed)
    }

    pub fn open_segment(&mut self, number: u64, bytes: u64, file: &Arc<dyn File>) {
        let kept = self.may_keep_open().then(|| file.clone());
        if let Some(segment) = self.surveyed(number) {
            (segment.bytes, segment.file_bytes) = (bytes, Some(bytes));
            (segment.id, segment.file) = (file.id(), kept);
        }
    }

    /// Keeps another descriptor of the same file. It gives the one that is not kept, for the caller to close.
    #[must_use]
    pub fn swap_file(&mut self, number: u64, file: Arc<dyn File>) -> Option<Arc<dyn File>> {
        match self.segments.get_mut(&number).filter(|it| it.file.is_some() && it.id == file.id()) {
            Some(segment) => segment.file.replace(file),
            None => Some(file),
        }
    }

    pub fn known(&self) -> Vec<Known> {
        let known = |(&number, segment): (&u64, &Segment)| {
            let bytes = segment.file_bytes.map_or(segment.bytes..=u64::MAX, |it| it..=it);
            Known { number, id: segment.id, bytes }
        };
        self.segments.iter().map(known).collect()
    }

    /// Says whether the segment is still there, and in trouble.
    pub fn set_trouble(&mut self, number: u64, trouble: Option<Trouble>) -> bool {
        let Some(segment) = self.surveyed(number) else { return false };
        segment.was_unread |= trouble.as_ref().is_some_and(|trouble| !trouble.is_scanned);
        self.troubles.remove(&number);
        self.troubles.extend(trouble.map(|trouble| (number, trouble)));
        self.troubles.contains_key(&number)
    }

    /// Whether a segment that has turned up since the start may hold blocks that are not listed.
    pub fn is_incomplete_since_start(&self) -> bool {
        self.troubles.iter().any(|(number, it)| !it.is_scanned && self.segments[number].is_late)
    }

    /// Whether some segment may hold blocks that are not listed.
    pub fn is_incomplete(&self) -> bool {
        self.troubles.values().any(|trouble| !trouble.is_scanned)
    }

    /// What is not synced or could not be read, for the operator.
    pub fn trouble(&self) -> Option<String> {
        let mut causes = self.troubles.values().map(|trouble| &trouble.cause);
        causes.find(|cause| !cause.is_empty()).cloned().or_else(|| {
            let block = self.doubted.iter().find(|&&id| self.unread_of(id).next().is_some())?;
            Some(format!("chunks of slot {}", block.slot))
        })
    }

    /// The chunks whose last read failed, and of which there is no sound copy.
    pub fn unread(&mut self) -> Vec<(Entry, IndexSet)> {
        let unread = Vec::from_iter(self.doubted.iter().flat_map(|&block| self.unread_of(block)));
        self.doubted = unread.iter().map(|(entry, _)| entry.batch.header.id()).collect();
        unread
    }

    fn unread_of(&self, block: BlockId) -> impl Iterator<Item = (Entry, IndexSet)> {
        let sound = union(self.of_block(block).iter().map(Entry::sound));
        self.of_block(block).iter().filter_map(move |entry| {
            let unread = entry.unreadable.difference(&entry.damaged).difference(&sound);
            (!unread.is_empty()).then(|| (entry.clone(), unread))
        })
    }

    /// Whether k chunks of `root` may be here, though fewer are sound.
    pub fn may_be_whole(&self, root: Root) -> bool {
        let count = |chunks: fn(&Entry) -> IndexSet| union(self.of_root(root).map(chunks)).len();
        let k = self.header(root).map(|header| header.commitment.layout().k());
        k.is_some_and(|k| count(Entry::sound) < k && count(Entry::claimed) >= k)
    }

    /// Forgets the batches of a segment that were found before it was synced, and gives their places.
    pub fn take_unsynced(&mut self, number: u64) -> Vec<Range<u64>> {
        let mut places = Vec::new();
        // At the start, which is the usual case, there is no cause yet and nothing to look for.
        if let Some(trouble) = self.troubles.get_mut(&number).filter(|it| !it.cause.is_empty()) {
            trouble.is_scanned = false;
            self.blocks.retain(|_, entries| {
                let unsynced = entries.extract_if(.., |it| it.segment == number && !it.is_synced);
                places.extend(unsynced.map(|entry| entry.batch.place()));
                !entries.is_empty()
            });
            self.roots.retain(|&(root, slot)| self.blocks.contains_key(&BlockId { slot, root }));
            self.segments.entry(number).and_modify(|it| it.batches -= places.len() as u64);
        }
        places
    }

    /// Lists a batch that a scan has found, with its damaged and its unread chunks. One that `is_last`
    /// may be torn.
    pub fn add_found(
        &mut self,
        segment: u64,
        batch: Batch,
        (is_last, is_synced): (bool, bool),
        (damaged, unreadable): (IndexSet, IndexSet),
    ) {
        if self.surveyed(segment).is_none() {
            return;
        }
        self.found.insert(batch.header.id());
        self.spared.insert(batch.header.id());
        self.doubted.extend((!unreadable.is_empty()).then(|| batch.header.id()));
        self.damaged_chunks += u64::from(damaged.len());
        let unproven = if is_last { unreadable.clone() } else { IndexSet::EMPTY };
        let (batch, is_synced) = (Arc::new(batch), is_synced || !is_last);
        self.list(Entry { segment, batch, damaged, unreadable, unproven, is_synced });
    }

    /// The segment's file, if it is kept open.
    pub fn file(&self, segment: u64) -> Option<Arc<dyn File>> {
        self.segments.get(&segment)?.file.clone()
    }

    /// Whether a save of these chunks may have an entry.
    pub fn has_room(&self, header: &Header, chunks: &IndexSet) -> bool {
        let entries = self.of_block(header.id());
        let k = header.commitment.layout().k();
        let held = self.sound(header.id());
        let makes_whole = held.len() < k && held.len() + chunks.difference(&held).len() >= k;
        let names_it = chunks.is_empty() && self.names(header.id()).next().is_none();
        let adds_to_whole = held.len() >= k && !chunks.is_subset(&held);
        // Renewals must not take the room of a lane, or of a repair.
        let counts = |entry: &&Entry| entry.batch.chunks != renewal() || *chunks == renewal();
        let parts = || entries.iter().filter(counts).count();
        entries.len() < MAX_PARTS
            || (adds_to_whole && parts() < 2 * MAX_PARTS)
            || makes_whole
            || names_it
    }

    /// The chunks of a block with which nothing is known to be wrong.
    pub fn sound(&self, block: BlockId) -> IndexSet {
        union(self.of_block(block).iter().map(Entry::sound))
    }

    /// The headers of a block that were saved with no chunks, and are synced.
    pub fn names(&self, block: BlockId) -> impl Iterator<Item = Header> {
        let is_name = |entry: &&Entry| entry.batch.chunks.is_empty() && entry.is_synced;
        self.of_block(block).iter().filter(is_name).map(|entry| entry.batch.header)
    }

    /// A save to this segment begins, so it may grow.
    pub fn on_append(&mut self, segment: u64) {
        self.segments.entry(segment).and_modify(|segment| segment.file_bytes = None);
    }

    /// Lists a batch that has been saved to a segment that has been added. It is about to be confirmed, so it is
    /// spared if its slot has expired: the caller could not name it while there was nothing to keep.
    pub fn add(&mut self, segment: u64, batch: Batch) {
        self.spared.extend(Some(batch.header.id()).filter(|block| block.slot < self.oldest));
        self.segments.entry(segment).and_modify(|segment| segment.file_bytes = Some(batch.end()));
        let ((damaged, unreadable, unproven), batch) = (Default::default(), Arc::new(batch));
        self.list(Entry { segment, batch, damaged, unreadable, unproven, is_synced: true });
    }

    fn list(&mut self, entry: Entry) {
        let block = entry.batch.header.id();
        let segment =
            self.segments.get_mut(&entry.segment).expect("a batch lies in a known segment");
        segment.bytes = segment.bytes.max(entry.batch.end());
        segment.batches += 1;
        let (first, last) = segment.slots.unwrap_or((block.slot, block.slot));
        segment.slots = Some((first.min(block.slot), last.max(block.slot)));
        let root = u64::from_le_bytes(block.root.as_bytes().as_chunks().0[0]);
        segment.print = segment.print.wrapping_add(root ^ block.slot ^ entry.batch.end());
        self.roots.insert((block.root, block.slot));
        self.blocks.entry(block).or_default().push(entry);
        self.recount(block);
    }

    /// It must follow any change to which of a block's chunks are sound.
    fn recount(&mut self, block: BlockId) {
        let entries = self.of_block(block);
        let sound = union(entries.iter().map(Entry::sound));
        match entries.first() {
            Some(it) if sound.len() >= it.batch.header.commitment.layout().k() => {
                self.whole.insert(block)
            }
            _ => self.whole.remove(&block),
        };
    }

    /// Takes note of what came of reading `wanted` from a batch. Says how many are newly damaged.
    pub fn note(&mut self, entry: &Entry, wanted: &IndexSet, reading: &Reading) -> u32 {
        let block = entry.batch.header.id();
        let mut entries = self.blocks.get_mut(&block).into_iter().flatten();
        let Some(listed) = entries.find(|listed| Arc::ptr_eq(&listed.batch, &entry.batch)) else {
            return 0;
        };
        let intact: IndexSet = reading.intact.iter().map(Chunk::index).collect();
        self.found.extend(listed.unreadable.first_common(&intact).map(|_| block));
        listed.unreadable = listed.unreadable.difference(&intact);
        listed.unproven = listed.unproven.difference(&intact);
        let failed = wanted.difference(&intact).difference(&listed.damaged);
        if failed.is_empty() {
            self.recount(block);
            return 0;
        }
        let damaged = failed.difference(&reading.unreadable);
        listed.damaged.add_all(&damaged);
        listed.unreadable.add_all(&failed.difference(&damaged));
        self.doubted.insert(block);
        self.recount(block);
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
        self.blocks_of(root).flat_map(|block| self.of_block(block))
    }

    fn blocks_of(&self, root: Root) -> impl Iterator<Item = BlockId> {
        let slots = self.roots.range((root, 0)..=(root, Slot::MAX));
        let blocks = slots.map(|&(root, slot)| BlockId { slot, root });
        blocks.filter(|block| block.slot >= self.oldest || self.spared.contains(block))
    }

    pub fn by_slot(&self, root: Root) -> Vec<(Slot, IndexSet)> {
        let synced = |block| union(self.of_block(block).iter().map(Entry::synced));
        self.blocks_of(root).map(|block| (block.slot, synced(block))).collect()
    }

    pub fn contents(&self) -> Vec<Contents> {
        let contents = |(&number, segment): (&u64, &Segment)| {
            // One that cannot even be opened seems empty, and must not have the age from when it was.
            let has_length = segment.was_unread || segment.bytes > 0;
            let unread = has_length.then_some((number, segment.unread_print()));
            unread.into_iter().chain([(number, segment.print)])
        };
        self.segments.iter().flat_map(contents).collect()
    }

    /// How many batches each segment has. There is no answer while a loss has yet to be [taken](Self::take_lost).
    pub fn batches(&self) -> Option<BTreeMap<u64, u64>> {
        let counts = self.segments.iter().map(|(&number, segment)| (number, segment.batches));
        self.lost.is_empty().then(|| counts.filter(|&(_, count)| count > 0).collect())
    }

    /// Each block is as old as the youngest segment that has some of it, which may be one that is unread.
    pub fn aged(&self, age_of: impl Fn(Contents) -> Age) -> Vec<Input> {
        let least =
            |a: Age, b: Age| Age { time: a.time.min(b.time), heights: a.heights.min(b.heights) };
        let unread = self.troubles.iter().filter(|(_, trouble)| !trouble.is_scanned);
        let unread = unread.map(|(&number, _)| (number, self.segments[&number].unread_print()));
        let unread = unread.map(&age_of).reduce(least);
        let aged = |(&block, entries): (&BlockId, &Vec<Entry>)| {
            // A save that a power cut may undo has no age, or a supply would rely on its lease.
            let ages = entries.iter().map(|it| match it.is_synced {
                true => age_of((it.segment, self.segments[&it.segment].print)),
                false => Age::default(),
            });
            let age = ages.reduce(least)?;
            let age = unread.map_or(age, |unread| least(age, unread));
            Some(Input::Aged { block, age, has_other_header: has_other_header(entries) })
        };
        self.blocks.iter().filter_map(aged).collect()
    }

    pub fn header(&self, root: Root) -> Option<Header> {
        self.of_root(root).map(|entry| entry.batch.header).max_by_key(|header| header.slot)
    }

    pub fn indexes(&self, root: Root) -> IndexSet {
        union(self.of_root(root).map(Entry::synced))
    }

    /// Whether some chunks of `root` are here that an earlier process may or may not have synced.
    pub fn has_unproven(&self, root: Root) -> bool {
        !union(self.of_root(root).map(Entry::claimed)).is_subset(&self.indexes(root))
    }

    pub fn inventory(&self, chain: &ChainId) -> Vec<Held> {
        self.blocks.values().filter_map(|entries| held(entries, chain)).collect()
    }

    pub fn take_found(&mut self, chain: &ChainId) -> Vec<Held> {
        let found = std::mem::take(&mut self.found).into_iter();
        found.filter_map(|block| held(self.of_block(block), chain)).collect()
    }

    /// The caller cannot have judged the blocks that it has yet to be told of, so those are spared too.
    pub fn expire(&mut self, before: Slot, mut spared: BTreeSet<BlockId>) {
        spared.extend(&self.found);
        (self.oldest, self.spared) = (before, spared);
    }

    /// Forgets these blocks, so that their slots keep no segment. Those that the caller has yet to be told of stay.
    pub fn discard(&mut self, blocks: impl Iterator<Item = BlockId>) {
        let mut numbers = BTreeSet::new();
        for block in blocks.filter(|block| !self.found.contains(block)) {
            numbers.extend(self.blocks.remove(&block).iter().flatten().map(|entry| entry.segment));
            self.roots.remove(&(block.root, block.slot));
            self.whole.remove(&block);
            self.lost.remove(&block);
        }
        let mut left = BTreeMap::new();
        for (block, entries) in &self.blocks {
            for entry in entries.iter().filter(|entry| numbers.contains(&entry.segment)) {
                left.entry(entry.segment).or_insert((block.slot, block.slot)).1 = block.slot;
            }
        }
        for number in numbers {
            self.segments.entry(number).and_modify(|segment| segment.slots = left.remove(&number));
        }
    }

    /// Forgets the blocks before this slot, or else those that have expired, unless they are spared.
    /// Gives the segments that are known to hold no other, and none of the `kept` slots.
    pub fn prune(&mut self, before: Option<Slot>) -> Vec<u64> {
        let (before, kept) = (before.unwrap_or(self.oldest), &self.kept);
        let is_kept = |block: &BlockId| block.slot >= before || self.spared.contains(block);
        let first = BlockId { slot: before, root: Root::from_bytes([0; 32]) };
        for (block, _) in self.blocks.extract_if(..first, |block, _| !is_kept(block)) {
            self.roots.remove(&(block.root, block.slot));
            self.whole.remove(&block);
        }
        self.lost.retain(|block, _| is_kept(block));
        let spared = self.spared.iter().flat_map(|&block| self.of_block(block));
        let needed = BTreeSet::from_iter(spared.map(|entry| entry.segment));
        let may_go = |(first, last)| {
            last < before && kept.iter().all(|slots| last < *slots.start() || first > *slots.end())
        };
        let expired = self.segments.iter().filter(|(_, of)| of.slots.is_none_or(may_go));
        let expired = expired.filter(|(number, _)| !needed.contains(number));
        let is_scanned = |number: &u64| self.troubles.get(number).is_none_or(|it| it.is_scanned);
        expired.map(|(&number, _)| number).filter(is_scanned).collect()
    }

    /// Forgets a segment that has been pruned. Closing its file frees its blocks, which is slow, so
    /// the caller does that without the lock.
    #[must_use]
    pub fn remove_segment(&mut self, number: u64) -> Option<Arc<dyn File>> {
        self.troubles.remove(&number);
        self.segments.remove(&number)?.file
    }

    /// Stops claiming whatever was in these segments. The `new` ones are then expected. The caller closes the old files.
    #[must_use]
    pub fn replace_segments(
        &mut self,
        deleted: &BTreeSet<u64>,
        new: &BTreeSet<u64>,
    ) -> Vec<Arc<dyn File>> {
        let goes = |number: &u64| deleted.contains(number) || new.contains(number);
        let gone = self.segments.extract_if(.., |number, _| goes(number));
        let files = Vec::from_iter(gone.map(|(_, segment)| segment.file));
        self.troubles.retain(|number, _| !goes(number));
        self.unsurveyed.retain(|number| !goes(number));
        self.expect_segments(new.iter().copied());
        new.iter().for_each(|&number| self.segments.entry(number).or_default().is_late = true);
        if files.is_empty() {
            return Vec::new();
        }
        self.blocks.retain(|&block, entries| {
            for entry in entries.extract_if(.., |entry| goes(&entry.segment)) {
                if deleted.contains(&entry.segment) {
                    self.damaged_chunks += u64::from(entry.claimed().len());
                }
                self.lost.entry(block).or_default().add_all(&entry.claimed());
            }
            !entries.is_empty()
        });
        self.roots.retain(|&(root, slot)| self.blocks.contains_key(&BlockId { slot, root }));
        Vec::from_iter(self.lost.keys().copied()).into_iter().for_each(|block| self.recount(block));
        files.into_iter().flatten().collect()
    }

    pub fn take_lost(&mut self) -> Vec<(BlockId, IndexSet)> {
        let lost = std::mem::take(&mut self.lost).into_iter();
        let held = |block| union(self.of_block(block).iter().map(Entry::sound));
        lost.map(|(block, chunks)| (block, chunks.difference(&held(block)))).collect()
    }

    pub fn usage(&self) -> Usage {
        Usage {
            custody_blocks: self.blocks.len() as u64,
            custody_bytes: self.segments.values().map(|segment| segment.bytes).sum(),
            whole_blocks: self.whole.len() as u64,
            damaged_chunks: self.damaged_chunks,
            failed_reads: self.failed_reads,
            ..Usage::default()
        }
    }
}

/// What is saved again only so that a block's age begins anew. A save of no chunks would name its proposer.
pub(crate) fn renewal() -> IndexSet {
    (0..1).into()
}

fn held(entries: &[Entry], chain: &ChainId) -> Option<Held> {
    let chunks = union(entries.iter().map(Entry::sound));
    let unsynced = union(entries.iter().filter(|entry| !entry.is_synced).map(Entry::claimed));
    let saved = union(entries.iter().map(|entry| entry.batch.chunks.clone()));
    let lost = saved.difference(&chunks).difference(&unsynced);
    let has_other_header = has_other_header(entries);
    // A batch with no chunks was saved to put the proposer's header in a stand-in's place. A crash may
    // have come first, and a receipt may rest on that header.
    let is_signed = |entry: &&Entry| has_other_header && !entry.batch.header.is_stand_in(chain);
    let named = entries.iter().rfind(|entry| entry.batch.chunks.is_empty());
    let named = named.or_else(|| entries.iter().find(is_signed)).or(entries.first())?;
    let header = named.batch.header;
    let mut synced = entries.iter().filter(|entry| entry.is_synced).map(|it| it.batch.header);
    let synced_under = synced.clone().next().filter(|_| synced.all(|other| other != header));
    Some(Held { header, chunks, lost, unsynced, has_other_header, synced_under })
}

fn has_other_header(entries: &[Entry]) -> bool {
    entries.iter().any(|entry| entry.batch.header != entries[0].batch.header)
}

fn union(sets: impl Iterator<Item = IndexSet>) -> IndexSet {
    let mut all = IndexSet::default();
    sets.for_each(|set| all.add_all(&set));
    all
}

//! Which chunks this node has synced to its disk, and the saves and reads that are under way.
//!
//! This part is the only one that talks to the disk. It signs a receipt after each save, and raises
//! [`Signal::KeptWhole`] and [`Signal::CustodyLost`]. It knows only blocks of the catalog. A block
//! is saved only a few times, however slowly its proposer sends it.
//!
//! A save keeps its chunks in memory until the disk has taken them, so only a few blocks' worth may
//! be under way. Other blocks wait in `blocks`, which has its own limit. One that must leave from
//! there unsaved is a gap in custody, and `recovery` fills it once the disk has time.
//!
//! Saves and receipts are for a block, which has a slot. Reads are for a root: its chunks are the
//! same under whichever slots they were saved.

mod blocks;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use swell_codec::{Pieces, Root};
use tracing::debug;

use self::blocks::Blocks;
use crate::cx::Cx;
use crate::signal::Signal;
use crate::{BlockId, Config, DiskError, Event, Header, Incident, IndexSet, Output, Receipt};
use crate::{Slot, Time, ToSave};

/// How many saves a block may have that leave some of this node's lane unsaved.
const MAX_PARTIAL_SAVES: u32 = 2;
/// A save that failed is tried again after this long, and twice as long each time, up to 8 s.
const FIRST_RETRY: Duration = Duration::from_millis(500);
const MAX_RETRY_DOUBLINGS: u32 = 4;
/// No save starts while those under way hold this many times the largest block. A block in memory
/// takes twice its length, so two of the largest can be queued, and the disk need not idle.
const BLOCKS_SAVING: u64 = 3;
/// A chain of small blocks still gets this much.
const MIN_SAVING_BYTES: u64 = 4 << 20;
/// A disk that has had no pause for this long gets no old blocks to save beside the live ones.
const BUSY_AFTER: Duration = Duration::from_secs(1);
/// A disk that has had no pause for this long is not keeping up. A certificate is due by then.
const SLOW_AFTER: Duration = Duration::from_secs(5);
/// A disk whose last save failed gets no old blocks for this long. Live ones show sooner if it has mended.
const FAILING_FOR: Duration = Duration::from_secs(30);
/// This is longer than a gap waits between its fetches.
const LATELY: Duration = Duration::from_secs(90);
/// A disk that has refused every save for this long has failed the first retry too.
const REFUSING_AFTER: Duration = Duration::from_secs(1);

static NOTHING: IndexSet = IndexSet::EMPTY;

/// What the disk has of one block, and what it is doing with it.
#[derive(Default)]
struct Stored {
    k: u32,
    held: IndexSet,
    /// Chunks that were held, and could not be read. A disk may recover, so a fetch tries them, and
    /// the driver restores those that it reads again.
    doubtful: IndexSet,
    /// Chunks that the disk has had, and that are damaged, unreadable or gone. They are owed until they are held again.
    lost: IndexSet,
    /// Chunks that may be only in the page cache. Reading them does not make them held.
    unsynced: IndexSet,
    saving: Option<IndexSet>,
    /// The header of the last save, if that had no chunks, and so was for the header alone.
    naming: Option<Box<Header>>,
    loading: Option<IndexSet>,
    saves: u32,
    /// How many saves in a row have failed.
    failures: u32,
    retry_at: Time,
}

pub(crate) struct Custody {
    /// By root first, since there may be thousands, and reads are for a root.
    blocks: Blocks,
    /// The saves under way, and the memory that each holds. Pruning a block does not end its save.
    queue: Vec<(BlockId, u64)>,
    max_queued_bytes: u64,
    /// When the queue was last empty.
    busy_since: Time,
    /// Since and until when the disk is taken to refuse saves.
    failing_since: Time,
    failing_until: Time,
    failed_at: Option<Time>,
    /// The proposers' headers of blocks that the disk may have only under others.
    headers_due: BTreeMap<BlockId, Header>,
    /// Whether the disk may have blocks that could not be read.
    is_unread: bool,
}

/// Questions that other parts ask.
impl Custody {
    /// The chunks that are synced to disk.
    pub fn held(&self, id: BlockId) -> &IndexSet {
        self.blocks.get(&key(id)).map_or(&NOTHING, |stored| &stored.held)
    }

    /// The chunks that have been lost from the disk. Some may be held again.
    pub fn lost(&self, id: BlockId) -> &IndexSet {
        self.blocks.get(&key(id)).map_or(&NOTHING, |stored| &stored.lost)
    }

    /// Whether the disk may have more than is known, so that no block can be called missing.
    pub fn is_unread(&self) -> bool {
        self.is_unread
    }

    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    /// Whether the disk has, has had or is being given any of a block.
    pub fn knows(&self, id: BlockId) -> bool {
        self.blocks.contains_key(&key(id))
    }

    /// The chunks of a root that the disk can give, under any slot. They need not all be synced.
    pub fn held_of(&self, root: Root) -> IndexSet {
        self.blocks.sum(root).held
    }

    /// The blocks of a root of which the disk has something, newest first.
    pub fn saved_as(&self, root: Root) -> impl Iterator<Item = BlockId> {
        self.blocks.range(slots_of(root)).rev().map(|(&(root, slot), _)| BlockId { slot, root })
    }

    /// The chunks of a root that are worth reading: those that are held, and those that may be.
    pub fn readable(&self, root: Root) -> IndexSet {
        let mut sum = self.blocks.sum(root);
        sum.held.add_all(&sum.doubtful);
        sum.held
    }

    /// Whether these chunks are too few to rebuild a root of which more may yet be read.
    pub fn may_add_to(&self, root: Root, chunks: &IndexSet) -> bool {
        let is_short = |(_, stored): (_, &Stored)| chunks.len() < stored.k;
        self.blocks.range(slots_of(root)).next().is_some_and(is_short)
            && !self.blocks.sum(root).doubtful.is_empty()
    }

    /// Whether enough is on disk to reach the block's verdict without peers.
    pub fn can_rebuild(&self, id: BlockId) -> bool {
        self.blocks.get(&key(id)).is_some_and(|stored| stored.held.len() >= stored.k)
    }

    /// Whether the first k chunks are on disk, which is what a certificate's receipt says.
    pub fn has_first_k(&self, id: BlockId) -> bool {
        let stored = self.blocks.get(&key(id));
        stored.is_some_and(|stored| IndexSet::from(0..stored.k).is_subset(&stored.held))
    }

    /// Whether a certificate may rest on this node. It must be able to show the header after a restart.
    pub fn is_kept_whole(&self, id: BlockId) -> bool {
        self.has_first_k(id) && !self.headers_due.contains_key(&id)
    }

    /// Whether a save may start now. One that `is_partial` leaves some of this node's lane unsaved.
    pub fn may_save(&self, now: Time, id: BlockId, is_partial: bool) -> bool {
        self.has_room()
            && self.blocks.get(&key(id)).is_none_or(|stored| {
                stored.saving.is_none()
                    && now >= stored.retry_at
                    && (!is_partial || stored.saves < MAX_PARTIAL_SAVES)
            })
    }

    /// The memory that the saves under way hold.
    pub fn queued_bytes(&self) -> u64 {
        self.queue.iter().map(|&(_, bytes)| bytes).sum()
    }

    fn has_room(&self) -> bool {
        self.queued_bytes() < self.max_queued_bytes
    }

    /// Whether the disk has no time to spare for old blocks.
    pub fn is_busy(&self, now: Time) -> bool {
        !self.queue.is_empty() && now - self.busy_since > BUSY_AFTER
    }

    /// Whether the last save failed, so that what is fetched for custody would be lost again.
    pub fn is_failing(&self, now: Time) -> bool {
        now < self.failing_until
    }

    /// Whether any has failed lately. A disk that is nearly full takes small blocks in between.
    pub fn has_failed_lately(&self, now: Time) -> bool {
        self.failed_at.is_some_and(|at| now - at < LATELY)
    }

    /// Whether it [refuses](Self::is_refusing) saves, or has just failed one. No other may follow to show that it works.
    pub fn is_in_doubt(&self, now: Time) -> bool {
        self.is_refusing(now)
            || (self.is_failing(now) && now - self.failing_since <= REFUSING_AFTER)
    }

    /// Whether saves have failed for longer than one mishap takes. A save that nothing has followed is one.
    pub fn is_refusing(&self, now: Time) -> bool {
        let has_failed_again = self.failing_until >= self.failing_since + FIRST_RETRY + FAILING_FOR;
        self.is_failing(now) && has_failed_again && now - self.failing_since > REFUSING_AFTER
    }

    /// Whether the disk is falling behind, or has stopped.
    pub fn is_slow(&self, now: Time) -> bool {
        !self.queue.is_empty() && now - self.busy_since > SLOW_AFTER
    }

    /// Whether no save and no read is under way.
    pub fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.blocks.values().all(|stored| stored.loading.is_none())
    }

    /// The blocks that have a save under way.
    pub fn saving(&self) -> impl Iterator<Item = BlockId> {
        self.queue.iter().map(|&(id, _)| id)
    }

    pub fn is_loading(&self, root: Root) -> bool {
        self.blocks.sum(root).is_loading
    }
}

impl Custody {
    pub fn new(max_block_bytes: u64) -> Self {
        Self {
            blocks: Blocks::default(),
            queue: Vec::new(),
            max_queued_bytes: max_block_bytes.saturating_mul(BLOCKS_SAVING).max(MIN_SAVING_BYTES),
            busy_since: Time::ZERO,
            failing_since: Time::ZERO,
            failing_until: Time::ZERO,
            failed_at: None,
            headers_due: BTreeMap::new(),
            is_unread: false,
        }
    }

    fn stored_mut(&mut self, header: &Header) -> &mut Stored {
        let k = header.commitment.layout().k();
        self.blocks.open(header.id(), k)
    }

    pub fn restore(&mut self, header: &Header, chunks: IndexSet) {
        let stored = self.stored_mut(header);
        stored.held.add_all(&chunks);
        stored.doubtful = stored.doubtful.difference(&chunks);
        stored.unsynced = stored.unsynced.difference(&chunks);
    }

    pub fn on_unread(&mut self, is_unread: bool) {
        self.is_unread = is_unread;
    }

    pub fn on_unsynced(&mut self, id: BlockId, chunks: IndexSet) {
        if let Some(stored) = self.blocks.get_mut(id) {
            stored.unsynced = chunks;
        }
    }

    /// Starts a save, unless the block has one under way or the queue is full. What is left unsaved
    /// is asked for again.
    pub fn save(&mut self, cx: &mut Cx, header: Box<Header>, chunks: ToSave) {
        if !self.has_room() || self.stored_mut(&header).saving.is_some() {
            return;
        }
        if self.queue.is_empty() {
            self.busy_since = cx.now;
        }
        self.queue.push((header.id(), memory_of(&header, &chunks)));
        let stored = self.stored_mut(&header);
        stored.naming = chunks.indexes().is_empty().then(|| header.clone());
        stored.saving = Some(chunks.indexes());
        cx.output(Output::Save(header, chunks));
    }

    /// A proposer's header has taken another's place, and must do so after a restart too.
    pub fn replace_header(&mut self, cx: &mut Cx, header: Header) {
        self.headers_due.insert(header.id(), header);
        self.save_headers(cx);
    }

    /// Housekeeping: saves each such header, with no chunks, until the disk has taken it.
    pub fn save_headers(&mut self, cx: &mut Cx) {
        for (id, header) in std::mem::take(&mut self.headers_due) {
            if self.knows(id) {
                self.headers_due.insert(id, header);
                if self.may_save(cx.now, id, false) {
                    self.save(cx, header.into(), ToSave::Pieces(Pieces::from_iter([])));
                }
            }
        }
    }

    /// The disk has taken or refused a save, or a block that the chain has supplied.
    pub fn on_write(&mut self, now: Time, result: Result<(), DiskError>) {
        if !self.is_failing(now) {
            self.failing_since = now;
        }
        self.failed_at = result.is_err().then_some(now).or(self.failed_at);
        self.failing_until = if result.is_err() { now + FAILING_FOR } else { Time::ZERO };
    }

    pub fn on_saved(
        &mut self,
        cx: &mut Cx,
        id: BlockId,
        result: Result<(), DiskError>,
        config: &Config,
    ) {
        if let Some(position) = self.queue.iter().position(|&(queued, _)| queued == id) {
            self.queue.remove(position);
        }
        self.on_write(cx.now, result);
        // The block may have been pruned meanwhile.
        let Some(stored) = self.blocks.get_mut(id) else { return };
        let Some(chunks) = stored.saving.take() else { return };
        if result.is_err() {
            debug!(block = ?id, "a save failed");
            cx.count(Incident::SaveFailed);
            stored.retry_at =
                cx.now + FIRST_RETRY * (1 << stored.failures.min(MAX_RETRY_DOUBLINGS));
            stored.failures += 1;
            return;
        }
        stored.failures = 0;
        stored.saves += 1;
        stored.held.add_all(&chunks);
        stored.doubtful = stored.doubtful.difference(&chunks);
        if !chunks.is_empty() {
            let receipt = Receipt::sign(&config.chain, &config.key, id, stored.held.clone());
            cx.report(Event::Custody(id, Box::new(receipt)));
        } else if self.headers_due.get(&id) == stored.naming.take().as_deref() {
            self.headers_due.remove(&id);
        }
        if self.is_kept_whole(id) {
            cx.raise(Signal::KeptWhole(id));
        } else if self.has_first_k(id) {
            self.save_headers(cx);
        }
    }

    /// Starts to read those of these chunks that are readable: from the block's own saves, and the
    /// rest from other slots'. A doubtful copy is tried only if there is no other. If a read of the root is under way, its answer stands for both.
    pub fn load(&mut self, cx: &mut Cx, id: BlockId, mut chunks: IndexSet) {
        if self.is_loading(id.root) {
            return;
        }
        chunks = chunks.intersection(&self.readable(id.root));
        let sound = self.held_of(id.root);
        let own = self.blocks.get_key_value(&key(id));
        let others = self.blocks.range(slots_of(id.root)).filter(|(source, _)| **source != key(id));
        let mut reads = Vec::new();
        for (&(root, slot), stored) in own.into_iter().chain(others) {
            let elsewhere = chunks.difference(&stored.held).difference(&stored.unsynced);
            let elsewhere = elsewhere.difference(&stored.doubtful.difference(&sound));
            let here = chunks.difference(&elsewhere);
            if !here.is_empty() {
                reads.push((BlockId { slot, root }, here));
            }
            chunks = elsewhere;
            if chunks.is_empty() {
                break;
            }
        }
        for (source, chunks) in reads {
            self.blocks.get_mut(source).expect("it has just been listed").loading =
                Some(chunks.clone());
            cx.output(Output::Load(source, chunks));
        }
    }

    /// What a successful read leaves out is damaged. A read that fails proves nothing.
    pub fn on_loaded(&mut self, cx: &mut Cx, id: BlockId, result: &Result<Pieces, DiskError>) {
        let Some(stored) = self.blocks.get_mut(id) else { return };
        let Some(asked) = stored.loading.take() else { return };
        let Ok(pieces) = result else { return cx.count(Incident::LoadFailed) };
        let intact = indexes_of(pieces).intersection(&asked);
        let damaged = asked.difference(&intact);
        let was_held = damaged.first_common(&stored.held).is_some();
        stored.lost.add_all(&damaged);
        stored.held = stored.held.difference(&damaged);
        stored.held.add_all(&intact.difference(&stored.unsynced));
        stored.unsynced = stored.unsynced.difference(&damaged);
        stored.doubtful = stored.doubtful.difference(&asked);
        if was_held {
            debug!(block = ?id, chunks = damaged.len(), "custody is damaged");
            cx.raise(Signal::CustodyLost(id));
        }
    }

    /// Stops claiming chunks that some reader of the disk has failed to get.
    pub fn on_lost(&mut self, cx: &mut Cx, id: BlockId, chunks: &IndexSet) {
        let Some(stored) = self.blocks.get_mut(id).filter(|_| !chunks.is_empty()) else {
            return;
        };
        debug!(block = ?id, chunks = chunks.len(), "custody is in doubt");
        stored.doubtful.add_all(&stored.held.intersection(chunks).difference(&stored.unsynced));
        // A read that is under way must not make those held that were never synced.
        let unsynced = stored.unsynced.intersection(chunks);
        stored.loading = stored.loading.take().map(|loading| loading.difference(&unsynced));
        stored.unsynced = stored.unsynced.difference(chunks);
        stored.held = stored.held.difference(chunks);
        stored.lost.add_all(chunks);
        // The news of the loss may have overtaken that of the save.
        stored.saving = stored.saving.take().map(|saving| saving.difference(chunks));
        cx.raise(Signal::CustodyLost(id));
    }

    /// Forgets the blocks before a slot that are not `spared`, which are in order, and has the disk
    /// delete them.
    pub fn prune(&mut self, cx: &mut Cx, before: Slot, spared: Vec<BlockId>) {
        self.blocks.prune(before, |id| spared.binary_search(id).is_ok());
        cx.output(Output::Delete { before, spared });
    }

    /// Forgets these blocks, whatever their slots, and has the disk do so too.
    pub fn discard(&mut self, cx: &mut Cx, mut blocks: Vec<BlockId>) {
        blocks.retain(|&id| self.blocks.discard(id));
        if !blocks.is_empty() {
            cx.output(Output::Discard(blocks));
        }
    }

    pub fn check_invariants(&self, is_known: impl Fn(BlockId) -> bool) {
        self.blocks.check_invariants();
        for (&(root, slot), stored) in self.blocks.iter() {
            assert!(
                is_known(BlockId { slot, root }),
                "custody of a block that is not in the catalog"
            );
            assert!(stored.held.end() <= 2 * stored.k);
        }
    }
}

fn key(id: BlockId) -> (Root, Slot) {
    (id.root, id.slot)
}

fn slots_of(root: Root) -> RangeInclusive<(Root, Slot)> {
    (root, 0)..=(root, Slot::MAX)
}

/// A save from a whole block keeps all of that in memory, however little of it is written.
fn memory_of(header: &Header, chunks: &ToSave) -> u64 {
    let layout = header.commitment.layout();
    let count = match chunks {
        ToSave::Pieces(pieces) => pieces.chunks.len() as u64,
        ToSave::FromBlock(..) => layout.n().into(),
    };
    count * layout.chunk_bytes() as u64
}

fn indexes_of(pieces: &Pieces) -> IndexSet {
    pieces.chunks.iter().map(|chunk| chunk.index()).collect()
}

#[cfg(test)]
mod tests;

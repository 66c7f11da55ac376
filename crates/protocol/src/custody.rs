//! Which chunks this node has synced to its disk, and the saves and reads that are under way.
//!
//! This part is the only one that talks to the disk. It signs a receipt after each save, and raises
//! [`Signal::KeptWhole`] and [`Signal::CustodyLost`]. It has one entry for each block of the catalog
//! at most. A block is saved only a few times, however its proposer drips it out.

use std::collections::BTreeMap;
use std::time::Duration;

use swell_codec::Pieces;
use tracing::debug;

use crate::cx::Cx;
use crate::signal::Signal;
use crate::{BlockId, Config, DiskError, Event, Header, Incident, IndexSet, Output, Receipt};
use crate::{Slot, Time, ToSave};

/// How many saves a block may have that leave this node's duty unfinished.
const MAX_PARTIAL_SAVES: u32 = 2;
/// A save that failed is tried again after this long, and twice as long each time, up to 8 s.
const FIRST_RETRY: Duration = Duration::from_millis(500);
const MAX_RETRY_DOUBLINGS: u32 = 4;

static NOTHING: IndexSet = IndexSet::EMPTY;

#[derive(Default)]
struct Entry {
    k: u32,
    held: IndexSet,
    /// Chunks that were held, and could not be read. A disk may recover, so they are tried again.
    doubtful: IndexSet,
    saving: Option<IndexSet>,
    loading: Option<IndexSet>,
    saves: u32,
    /// How many saves in a row have failed.
    failures: u32,
    retry_at: Time,
}

#[derive(Default)]
pub(crate) struct Custody {
    entries: BTreeMap<BlockId, Entry>,
}

/// Questions that other parts ask.
impl Custody {
    /// The chunks that are synced to disk.
    pub fn held(&self, id: BlockId) -> &IndexSet {
        self.entries.get(&id).map_or(&NOTHING, |entry| &entry.held)
    }

    /// The chunks that are worth reading: those that are held, and those that may be.
    pub fn readable(&self, id: BlockId) -> IndexSet {
        let mut readable = self.held(id).clone();
        readable.add_all(self.entries.get(&id).map_or(&NOTHING, |entry| &entry.doubtful));
        readable
    }

    /// Whether enough is on disk to reach the block's verdict without peers.
    pub fn can_rebuild(&self, id: BlockId) -> bool {
        self.entries.get(&id).is_some_and(|entry| entry.held.len() >= entry.k)
    }

    /// Whether the first k chunks are on disk, which is what a certificate's receipt says.
    pub fn has_first_k(&self, id: BlockId) -> bool {
        let entry = self.entries.get(&id);
        entry.is_some_and(|entry| IndexSet::from(0..entry.k).is_within(&entry.held))
    }

    /// Whether a save may start now. One that `is_partial` leaves this node's duty unfinished.
    pub fn may_save(&self, now: Time, id: BlockId, is_partial: bool) -> bool {
        self.entries.get(&id).is_none_or(|entry| {
            entry.saving.is_none()
                && now >= entry.retry_at
                && (!is_partial || entry.saves < MAX_PARTIAL_SAVES)
        })
    }

    pub fn is_loading(&self, id: BlockId) -> bool {
        self.entries.get(&id).is_some_and(|entry| entry.loading.is_some())
    }
}

impl Custody {
    fn entry(&mut self, header: &Header) -> &mut Entry {
        let k = header.commitment.layout().k();
        self.entries.entry(header.id()).or_insert_with(|| Entry { k, ..Entry::default() })
    }

    pub fn restore(&mut self, header: &Header, chunks: IndexSet) {
        self.entry(header).held = chunks;
    }

    /// Starts a save that [is allowed](Self::may_save).
    pub fn save(&mut self, cx: &mut Cx, header: Box<Header>, chunks: ToSave) {
        let earlier = self.entry(&header).saving.replace(chunks.indexes());
        assert!(earlier.is_none(), "two saves of one block at once");
        cx.output(Output::Save(header, chunks));
    }

    pub fn on_saved(
        &mut self,
        cx: &mut Cx,
        id: BlockId,
        result: Result<(), DiskError>,
        config: &Config,
    ) {
        // The block may have been pruned meanwhile.
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let Some(chunks) = entry.saving.take() else { return };
        if result.is_err() {
            debug!(block = ?id, "a save failed");
            cx.count(Incident::SaveFailed);
            entry.retry_at = cx.now + FIRST_RETRY * (1 << entry.failures.min(MAX_RETRY_DOUBLINGS));
            entry.failures += 1;
            return;
        }
        entry.failures = 0;
        entry.saves += 1;
        entry.held.add_all(&chunks);
        entry.doubtful = entry.doubtful.without(&chunks);
        if !chunks.is_empty() {
            let receipt = Receipt::sign(&config.chain, &config.key, id, entry.held.clone());
            cx.report(Event::Custody(id, Box::new(receipt)));
        }
        if self.has_first_k(id) {
            cx.raise(Signal::KeptWhole(id));
        }
    }

    /// Starts to read chunks that are readable, of a block that [is not being read](Self::is_loading).
    pub fn load(&mut self, cx: &mut Cx, id: BlockId, chunks: IndexSet) {
        assert!(!self.is_loading(id) && chunks.is_within(&self.readable(id)));
        let entry = self.entries.get_mut(&id).expect("only what was saved is read");
        entry.loading = Some(chunks.clone());
        cx.output(Output::Load(id, chunks));
    }

    /// What a successful read leaves out is damaged. A read that fails proves nothing.
    pub fn on_loaded(&mut self, cx: &mut Cx, id: BlockId, result: &Result<Pieces, DiskError>) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let Some(asked) = entry.loading.take() else { return };
        let Ok(pieces) = result else { return cx.count(Incident::LoadFailed) };
        let intact = indexes_of(pieces).shared_with(&asked);
        let damaged = asked.without(&intact);
        let was_held = damaged.first_shared_with(&entry.held).is_some();
        entry.held = entry.held.without(&damaged);
        entry.held.add_all(&intact);
        entry.doubtful = entry.doubtful.without(&asked);
        if was_held {
            debug!(block = ?id, chunks = damaged.len(), "custody is damaged");
            cx.raise(Signal::CustodyLost(id));
        }
    }

    /// Stops claiming chunks that some reader of the disk has failed to get.
    pub fn on_lost(&mut self, cx: &mut Cx, id: BlockId, chunks: &IndexSet) {
        let Some(entry) = self.entries.get_mut(&id).filter(|_| !chunks.is_empty()) else { return };
        debug!(block = ?id, chunks = chunks.len(), "custody is in doubt");
        entry.doubtful.add_all(&entry.held.shared_with(chunks));
        entry.held = entry.held.without(chunks);
        // The news of the loss may have overtaken that of the save.
        entry.saving = entry.saving.take().map(|saving| saving.without(chunks));
        cx.raise(Signal::CustodyLost(id));
    }

    /// Forgets the slots before `slot`, and has the disk delete them.
    pub fn prune(&mut self, cx: &mut Cx, slot: Slot) {
        self.entries.retain(|id, _| id.slot >= slot);
        if slot > 0 {
            cx.output(Output::Prune(slot));
        }
    }

    pub fn check_invariants(&self, is_known: impl Fn(BlockId) -> bool) {
        for (&id, entry) in &self.entries {
            assert!(is_known(id), "custody of a block that is not in the catalog");
            assert!(entry.held.end() <= 2 * entry.k);
        }
    }
}

fn indexes_of(pieces: &Pieces) -> IndexSet {
    pieces.chunks.iter().map(|chunk| chunk.index()).collect()
}

#[cfg(test)]
mod tests;

//! A bounded memory of deleted roots, by which a node keeps their verdicts, and takes no ended term back from a peer.

use std::collections::BTreeMap;

use swell_codec::Root;
use swell_types::{BlockId, Slot};

use super::{Entry, Ledger};

/// The store keeps as many.
const MAX_TOMBSTONES: usize = 32_768;

/// What this process knew of a root when it deleted it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tombstone {
    pub is_valid: Option<bool>,
    /// The latest slot of its headers, and that of all its claims.
    pub latest_slot: Option<Slot>,
    claimed_slot: Option<Slot>,
}

impl Tombstone {
    pub(super) fn of(entry: &Entry) -> Self {
        let claimed_slot = entry.latest().filter_map(|lease| lease.claim.slot()).max();
        Self { is_valid: entry.is_valid, latest_slot: entry.latest_slot(), claimed_slot }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Tombstones {
    by_root: BTreeMap<Root, (u64, Tombstone)>,
    by_age: BTreeMap<u64, Root>,
}

impl Ledger {
    /// True if this process has seen the term of this block end, or that of a later one with the same bytes.
    pub fn has_seen_end(&self, block: BlockId) -> bool {
        let has_ended = |it: &Entry| it.ended_slot >= Some(block.slot);
        self.tombstones.covers(block.root, block.slot)
            || self.get(block.root).is_some_and(has_ended)
    }

    /// The root's term has proved to be longer than the one that has ended.
    pub fn reopen(&mut self, root: Root) {
        self.tombstones.by_root.entry(root).and_modify(|(_, it)| it.claimed_slot = None);
        self.entries.entry(root).and_modify(|entry| entry.ended_slot = None);
    }
}

impl Tombstones {
    pub fn get(&self, root: Root) -> Option<Tombstone> {
        self.by_root.get(&root).map(|&(_, tombstone)| tombstone)
    }

    /// True if this process has seen a root's term for this slot end. The same bytes may have a later one, and a
    /// tombstone from the disk does not say which has ended.
    pub fn covers(&self, root: Root, slot: Slot) -> bool {
        self.get(root).is_some_and(|tombstone| tombstone.claimed_slot >= Some(slot))
    }

    pub fn insert(&mut self, root: Root, tombstone: Tombstone) {
        let serial = self.by_age.last_key_value().map_or(0, |(last, _)| last + 1);
        self.by_age.insert(serial, root);
        if let Some((replaced, _)) = self.by_root.insert(root, (serial, tombstone)) {
            self.by_age.remove(&replaced);
        }
        if self.by_age.len() > MAX_TOMBSTONES
            && let Some((_, oldest)) = self.by_age.pop_first()
        {
            self.by_root.remove(&oldest);
        }
    }
}

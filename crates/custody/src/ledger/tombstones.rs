//! A bounded memory of deleted roots, by which a node tells *expired* from *missing*.

use std::collections::BTreeMap;

use swell_codec::Root;
use swell_types::Slot;

/// The store keeps as many.
const MAX_TOMBSTONES: usize = 32_768;

/// What this process knew of a root when it deleted it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tombstone {
    pub is_valid: Option<bool>,
    pub latest_slot: Option<Slot>,
}

#[derive(Clone, Debug, Default)]
pub struct Tombstones {
    by_root: BTreeMap<Root, (u64, Tombstone)>,
    by_age: BTreeMap<u64, Root>,
}

impl Tombstones {
    pub fn get(&self, root: Root) -> Option<Tombstone> {
        self.by_root.get(&root).map(|&(_, tombstone)| tombstone)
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

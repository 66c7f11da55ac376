//! The table of what is on disk, and its sums for each root.
//!
//! A root may be saved under thousands of slots, as an empty block is, and any peer can ask about it
//! many times a second. So such a root has a tally, in which slots that have the same count together.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use rustc_hash::FxHashMap;
use swell_codec::Root;

use super::{Stored, key, slots_of};
use crate::{BlockId, IndexSet, Slot};

/// A root with fewer slots is added up afresh each time.
const MANY_SLOTS: usize = 16;

/// What all the slots of one root have between them.
#[derive(Default, PartialEq)]
pub(super) struct Sum {
    /// Synced or not.
    pub held: IndexSet,
    pub doubtful: IndexSet,
    pub is_loading: bool,
}

impl Sum {
    fn of(stored: &Stored) -> Self {
        let (mut held, doubtful) = (stored.held.clone(), stored.doubtful.clone());
        held.add_all(&stored.unsynced);
        Self { held, doubtful, is_loading: stored.loading.is_some() }
    }

    fn add(&mut self, other: &Self) {
        self.held.add_all(&other.held);
        self.doubtful.add_all(&other.doubtful);
        self.is_loading |= other.is_loading;
    }
}

/// What a root's slots have, and how many have just that.
#[derive(Default)]
struct Tally(Vec<(Sum, usize)>);

impl Tally {
    fn add(&mut self, stored: &Stored) {
        let sum = Sum::of(stored);
        match self.0.iter_mut().find(|(other, _)| *other == sum) {
            Some((_, count)) => *count += 1,
            None => self.0.push((sum, 1)),
        }
    }

    fn take(&mut self, stored: &Stored) {
        let sum = Sum::of(stored);
        self.0.iter_mut().filter(|(other, _)| *other == sum).for_each(|(_, count)| *count -= 1);
        self.0.retain(|&(_, count)| count > 0);
    }
}

#[derive(Default)]
pub(super) struct Blocks {
    table: BTreeMap<(Root, Slot), Stored>,
    /// Its keys, oldest first, so that pruning looks only at what has expired.
    by_slot: BTreeSet<BlockId>,
    tallies: FxHashMap<Root, Tally>,
    /// The entry that was last given out to be changed. It is in no tally.
    changed: Option<BlockId>,
}

impl Blocks {
    /// A block's entry, which is made if need be.
    pub fn open(&mut self, id: BlockId, k: u32) -> &mut Stored {
        self.change(id);
        self.by_slot.insert(id);
        self.table.entry(key(id)).or_insert_with(|| Stored { k, ..Stored::default() })
    }

    pub fn get_mut(&mut self, id: BlockId) -> Option<&mut Stored> {
        self.change(id);
        self.table.get_mut(&key(id))
    }

    /// Takes this entry out of its tally, and puts the last one back.
    fn change(&mut self, id: BlockId) {
        if let Some(last) = self.changed.replace(id)
            && let Some(tally) = self.tallies.get_mut(&last.root)
        {
            self.table.get(&key(last)).into_iter().for_each(|stored| tally.add(stored));
        }
        let slots = || self.table.range(slots_of(id.root)).map(|(_, stored)| stored);
        if slots().nth(MANY_SLOTS).is_none() {
            self.tallies.remove(&id.root);
            return;
        }
        let tally = self.tallies.entry(id.root).or_insert_with(|| {
            let mut tally = Tally::default();
            slots().for_each(|stored| tally.add(stored));
            tally
        });
        self.table.get(&key(id)).into_iter().for_each(|stored| tally.take(stored));
    }

    pub fn prune(&mut self, before: Slot, is_spared: impl Fn(&BlockId) -> bool) {
        let first = BlockId { slot: before, root: Root::from_bytes([0; 32]) };
        for id in Vec::from_iter(self.by_slot.extract_if(..first, |id| !is_spared(id))) {
            self.discard(id);
        }
    }

    /// Says whether the block had an entry.
    pub fn discard(&mut self, id: BlockId) -> bool {
        self.change(id);
        self.by_slot.remove(&id);
        self.table.remove(&key(id)).is_some()
    }

    pub fn sum(&self, root: Root) -> Sum {
        let Some(tally) = self.tallies.get(&root) else { return self.add_up(root) };
        let changed = self.changed.filter(|id| id.root == root);
        let mut sum =
            changed.and_then(|id| self.table.get(&key(id))).map(Sum::of).unwrap_or_default();
        tally.0.iter().for_each(|(other, _)| sum.add(other));
        sum
    }

    fn add_up(&self, root: Root) -> Sum {
        let mut sum = Sum::default();
        for (_, stored) in self.table.range(slots_of(root)) {
            sum.held.add_all(&stored.held);
            sum.held.add_all(&stored.unsynced);
            sum.doubtful.add_all(&stored.doubtful);
            sum.is_loading |= stored.loading.is_some();
        }
        sum
    }

    pub fn check_invariants(&self) {
        assert!(self.tallies.keys().all(|&root| self.sum(root) == self.add_up(root)));
    }
}

impl Deref for Blocks {
    type Target = BTreeMap<(Root, Slot), Stored>;

    fn deref(&self) -> &Self::Target {
        &self.table
    }
}

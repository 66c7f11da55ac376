//! The table of what is on disk, and its sums for each root.
//!
//! A root may be saved under thousands of slots, as an empty block is, and any peer can ask about it
//! many times a second. So the sums of such roots are remembered, until the table next changes.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, DerefMut};

use rustc_hash::FxHashMap;
use swell_codec::Root;

use super::{Stored, key, slots_of};
use crate::{BlockId, IndexSet, Slot};

/// A root with fewer slots is added up afresh each time.
const MANY_SLOTS: usize = 16;

/// What all the slots of one root have between them.
#[derive(Clone, Default)]
pub(super) struct Sum {
    /// Synced or not.
    pub held: IndexSet,
    pub doubtful: IndexSet,
    pub is_loading: bool,
}

#[derive(Default)]
pub(super) struct Blocks {
    table: BTreeMap<(Root, Slot), Stored>,
    /// Its keys, oldest first, so that pruning looks only at what has expired.
    by_slot: BTreeSet<BlockId>,
    sums: RefCell<FxHashMap<Root, Sum>>,
}

impl Blocks {
    /// A block's entry, which is made if need be.
    pub fn open(&mut self, id: BlockId, k: u32) -> &mut Stored {
        self.by_slot.insert(id);
        self.entry(key(id)).or_insert_with(|| Stored { k, ..Stored::default() })
    }

    pub fn prune(&mut self, before: Slot, is_spared: impl Fn(&BlockId) -> bool) {
        let first = BlockId { slot: before, root: Root::from_bytes([0; 32]) };
        for id in Vec::from_iter(self.by_slot.extract_if(..first, |id| !is_spared(id))) {
            self.remove(&key(id));
        }
    }

    /// Says whether the block had an entry.
    pub fn discard(&mut self, id: BlockId) -> bool {
        self.remove(&key(id));
        self.by_slot.remove(&id)
    }

    pub fn sum(&self, root: Root) -> Sum {
        if let Some(sum) = self.sums.borrow().get(&root) {
            return sum.clone();
        }
        let (mut sum, mut slots) = (Sum::default(), 0);
        for (_, stored) in self.table.range(slots_of(root)) {
            sum.held.add_all(&stored.held);
            sum.held.add_all(&stored.unsynced);
            sum.doubtful.add_all(&stored.doubtful);
            sum.is_loading |= stored.loading.is_some();
            slots += 1;
        }
        if slots >= MANY_SLOTS {
            self.sums.borrow_mut().insert(root, sum.clone());
        }
        sum
    }
}

impl Deref for Blocks {
    type Target = BTreeMap<(Root, Slot), Stored>;

    fn deref(&self) -> &Self::Target {
        &self.table
    }
}

impl DerefMut for Blocks {
    fn deref_mut(&mut self) -> &mut Self::Target {
        self.sums.get_mut().clear();
        &mut self.table
    }
}

//! Finds the blocks that the disk has had and lost, so that an archive does not deny them.
//!
//! The store's [`Inventory`] has them all. The feed's log is a second source: it is another file, and it also covers the
//! time before the directory had an inventory.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use swell_protocol::{BlockId, LostBlocks, Slot};
use swell_store::{FeedEntry, FeedLog, Inventory, Item, Store};

use super::Chain;

/// The network thread's end.
#[derive(Clone)]
pub struct ShownLosses(Arc<Mutex<LostBlocks>>);

impl ShownLosses {
    pub fn get(&self) -> LostBlocks {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }
}

/// The end of the feed's thread.
pub struct Losses {
    store: Arc<Store>,
    inventory: Inventory,
    /// What the inventory has and the disk lacks, with the slots of their terms. It is absent until that has been read.
    items: Option<BTreeMap<Item, Slot>>,
    /// What the feed's log names and the disk lacks.
    logged: Vec<BlockId>,
    shown: ShownLosses,
}

/// An unread file may have any block, and may as well lack it.
fn is_lacking(store: &Store, item: Item) -> bool {
    store.is_incomplete() || !store.holds(item)
}

impl Losses {
    pub fn new(store: Arc<Store>) -> Self {
        let (inventory, shown) =
            (Inventory::new(store.clone()), Arc::new(LostBlocks::Unread.into()));
        Self { store, inventory, items: None, logged: Vec::new(), shown: ShownLosses(shown) }
    }

    pub fn shown(&self) -> ShownLosses {
        self.shown.clone()
    }

    /// Takes the log of earlier processes. Custody itself knows of all that is lost while it runs.
    pub fn find(&mut self, log: Option<&FeedLog>, chain: &Chain) {
        let lost = |entry| match entry {
            FeedEntry::Block { block, .. } if is_lacking(&self.store, block.into()) => Some(block),
            _ => None,
        };
        self.logged = log.into_iter().flat_map(FeedLog::entries).filter_map(lost).collect();
        self.review(chain);
    }

    /// Writes the inventory, and forgets the blocks that have come back, and those whose terms have ended.
    pub fn review(&mut self, chain: &Chain) {
        let (store, deletable_before) = (&*self.store, chain.retained.deletable_before);
        // The store reports a file that cannot be read.
        let found = self.inventory.update(deletable_before).unwrap_or_default();
        let is_new = found.is_some();
        if let Some(found) = found {
            self.items = Some(found.into_iter().collect());
        }
        let Some(items) = &mut self.items else { return };
        let count = items.len() + self.logged.len();
        items.retain(|&item, &mut slot| slot >= deletable_before && is_lacking(store, item));
        // The log names a block for some seconds after its deletion, and the term may be raised just then. A deletion
        // under a false slot says nothing of the true ones.
        let deleted_before = Some(store.deleted_before()).filter(|&it| it <= chain.last_live);
        let first = deletable_before.max(deleted_before.unwrap_or(0));
        self.logged.retain(|&block| block.slot >= first && is_lacking(store, block.into()));
        if is_new || items.len() + self.logged.len() < count {
            let blocks =
                items.keys().filter_map(|it| it.block()).chain(self.logged.iter().copied());
            let lost = LostBlocks::new(blocks, items.keys().map(|it| it.root()));
            *self.shown.0.lock().unwrap_or_else(PoisonError::into_inner) = lost;
        }
    }
}

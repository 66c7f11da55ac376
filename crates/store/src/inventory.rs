//! What an archive has held, apart from its segments, so that it can tell a lost block from one that it never had.
//!
//! Damage can take a block together with its claims, and no peer lists it once the network's retention is over. The
//! inventory is a [log](crate::frame_log) of *items*. An item is added when a whole block has a synced claim, and is removed
//! when custody deletes that claim. So an item that the index lacks has been lost, until its term is over.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use swell_codec::Root;
use swell_protocol::{BlockId, ClaimKey, Slot};

use crate::Store;
use crate::disk::remove_if_there;
use crate::frame_log::{FrameLog, Record};
use crate::index::Entry;

/// So many changes may wait for the next [`Inventory::update`]. Further additions are made up from the index.
const MAX_CHANGES: usize = 1 << 18;
/// The log is replaced once it has had more changes than it has items, and at least so many.
const LEAST_CHANGES: usize = 4096;

/// A block under one header, or a root's bytes with no header, as after a supply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Item(BlockId);

impl Item {
    /// A certificate is no item, since its header has a claim of its own.
    pub(crate) fn of(root: Root, key: ClaimKey) -> Option<Self> {
        match key {
            ClaimKey::Published(slot, proposer) | ClaimKey::Copied(slot, proposer) => {
                Some(Self(BlockId { slot, proposer, root }))
            }
            ClaimKey::Pinned | ClaimKey::Fetched | ClaimKey::Adopted => {
                Some(Self(BlockId::of_root(root)))
            }
            ClaimKey::Certified => None,
        }
    }

    /// The root of its bytes.
    pub fn root(self) -> Root {
        self.0.root
    }

    /// Its block, if it has a header.
    pub fn block(self) -> Option<BlockId> {
        Some(self.0).filter(|it| *it != BlockId::of_root(it.root))
    }

    /// The slot from which its term counts, if this entry holds it. A claim with no slot yet gets `reached` or a later one.
    pub(crate) fn slot_in(self, entry: &Entry, reached: Slot) -> Option<Slot> {
        let keys = match self.block() {
            Some(it) => {
                &[ClaimKey::Published(it.slot, it.proposer), ClaimKey::Copied(it.slot, it.proposer)]
                    [..]
            }
            None => &[ClaimKey::Pinned, ClaimKey::Fetched, ClaimKey::Adopted],
        };
        let claims = keys.iter().filter_map(|key| entry.claims.get(key));
        let slots = claims.map(|it| it.claim.slot().unwrap_or(it.claim.least_slot().max(reached)));
        slots.max().filter(|_| entry.is_whole())
    }
}

impl From<BlockId> for Item {
    fn from(block: BlockId) -> Self {
        Self(block)
    }
}

/// An item with the slot of its term, or with none if it has been deleted.
type Change = (BlockId, Option<Slot>);

impl Record for Change {
    const SUFFIX: &str = ".inventory";
    /// This holds over ten million changes.
    const MAX_FILE_BYTES: u64 = 1 << 30;
}

/// The changes that the store has made since the last [`Inventory::update`].
#[derive(Default)]
pub(crate) struct Changes(Vec<Change>);

impl Changes {
    pub fn push(&mut self, item: Item, slot: Option<Slot>) {
        if self.0.len() < MAX_CHANGES {
            self.0.push((item.0, slot));
        }
    }
}

/// The inventory's files. Only one may be in use at a time.
pub struct Inventory {
    store: Arc<Store>,
    log: FrameLog<Change>,
    /// Absent until the files have been read.
    taken: Option<Stock>,
}

/// How things stood when the files were last compared with the index.
#[derive(Clone, Copy)]
struct Stock {
    is_archive: bool,
    is_incomplete: bool,
    /// After so many more changes the log is replaced.
    changes_left: usize,
}

impl Inventory {
    /// From now on the store notes its changes, if it is an archive's.
    pub fn new(store: Arc<Store>) -> Self {
        store.take_changes();
        Self { store, log: FrameLog::default(), taken: None }
    }

    /// The changes in the files that have yet to be read. One that cannot be is a fault of the store's.
    fn read(&mut self, store: &Store) -> io::Result<Vec<Change>> {
        let (disk, seal) = store.files();
        let (found, trouble) = self.log.read(disk, seal);
        store.set_unread_inventory(trouble.clone());
        trouble.map_or(Ok(found), |it| Err(io::Error::other(it)))
    }

    /// Syncs the store's changes, and blocks. Must be called about once a second. At the first call, and whenever it
    /// replaces the log, it gives the items that the store lacks, with their slots. Those before `deletable_before` are over.
    /// It fails if a file cannot be read. A write that fails stays due.
    pub fn update(&mut self, deletable_before: Slot) -> io::Result<Option<Vec<(Item, Slot)>>> {
        let (store, changes) = (self.store.clone(), self.store.take_changes().0);
        let (disk, seal) = store.files();
        let (is_archive, is_incomplete) = (store.is_archive(), store.is_incomplete());
        self.taken = self.taken.and_then(|it| {
            let changes_left = it.changes_left.checked_sub(changes.len())?;
            let stands = (it.is_archive, it.is_incomplete) == (is_archive, is_incomplete);
            (stands && changes.len() < MAX_CHANGES).then_some(Stock { changes_left, ..it })
        });
        self.log.add(changes, false);
        self.log.flush(disk, seal).ok();
        if self.taken.is_some() {
            return Ok(None);
        }
        let (mut items, mut lacking) = (BTreeMap::new(), Vec::new());
        if is_archive {
            if store.has_unread_inventory() {
                self.read(&store)?;
            }
            self.log.forget_files();
            let found = self.read(&store)?;
            for (block, slot) in found.into_iter().chain(self.log.due().iter().copied()) {
                match slot {
                    Some(slot) => items.insert(Item(block), slot),
                    None => items.remove(&Item(block)),
                };
            }
            let held = store.items();
            items.retain(|item, slot| *slot >= deletable_before && !held.contains_key(item));
            lacking.extend(items.clone());
            items.extend(held);
            self.log.add(items.iter().map(|(item, &slot)| (item.0, Some(slot))).collect(), true);
            self.log.flush(disk, seal).ok();
        } else if !is_incomplete {
            // Deletions are not noted now, so they would look like losses if the node became an archive again.
            let names = disk.list().unwrap_or_default();
            for name in names.iter().filter(|it| it.ends_with(Change::SUFFIX)) {
                remove_if_there(disk, name).ok();
            }
        }
        let changes_left = items.len().max(LEAST_CHANGES);
        self.taken = Some(Stock { is_archive, is_incomplete, changes_left });
        Ok(Some(lacking))
    }
}

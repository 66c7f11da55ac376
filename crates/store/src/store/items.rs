//! What the [inventory](crate::inventory) asks of custody, and hears from it. Nothing here touches the disk.

use std::collections::BTreeMap;

use swell_codec::Root;
use swell_protocol::{ClaimKey, Slot};

use super::Store;
use crate::disk::Disk;
use crate::frame::Seal;
use crate::inventory::{Changes, Item};
use crate::mutex::locked;

impl Store {
    /// True if custody has an item's claim, and enough synced chunks to rebuild its block.
    pub fn holds(&self, item: Item) -> bool {
        self.custody.index().get(item.root()).is_some_and(|it| item.slot_in(it, 0).is_some())
    }

    /// The slot after that of the latest published block that has been deleted.
    pub fn deleted_before(&self) -> Slot {
        locked(&self.hints).slots.deleted_before
    }

    pub(crate) fn is_archive(&self) -> bool {
        locked(&self.hints).archive.slots().is_some_and(|slots| slots > 0)
    }

    pub(crate) fn has_unread_inventory(&self) -> bool {
        locked(&self.health).unread_inventory.is_some()
    }

    pub(crate) fn set_unread_inventory(&self, cause: Option<String>) {
        locked(&self.health).unread_inventory = cause;
    }

    pub(crate) fn files(&self) -> (&dyn Disk, &Seal) {
        (&*self.disk, &self.seal)
    }

    /// All that it holds, with the slots of their terms.
    pub(crate) fn items(&self) -> BTreeMap<Item, Slot> {
        let reached = self.reached();
        let index = self.custody.index();
        let items = index.kept().flat_map(|entry| {
            let items = entry.claims.keys().filter_map(|&it| Item::of(entry.commitment.root(), it));
            items.filter_map(move |item| Some((item, item.slot_in(entry, reached)?)))
        });
        let items = Vec::from_iter(items);
        drop(index);
        items.into_iter().collect()
    }

    pub(crate) fn take_changes(&self) -> Changes {
        locked(&self.changes).replace(Changes::default()).unwrap_or_default()
    }

    /// Notes the items of these claims, or with `None` those of all the root's claims.
    pub(super) fn note_saved_items(&self, root: Root, keys: Option<&[ClaimKey]>) {
        let all =
            || self.custody.index().get(root).map(|it| Vec::from_iter(it.claims.keys().copied()));
        let held = match keys {
            _ if !self.notes_changes() => return,
            Some(keys) => self.held(root, keys),
            None => self.held(root, &all().unwrap_or_default()),
        };
        self.note(held.into_iter().map(|(item, slot)| (item, Some(slot))));
    }

    /// Does [`Index::delete`](crate::index::Index::delete), and notes the items that go. An item that had been lost stays
    /// in the inventory, since custody may drop the claim of a block that it lacks before the archive's term is over.
    pub(super) fn delete_claims(&self, root: Root, keys: &[ClaimKey], reports_seen: u64) -> bool {
        let mut held = if self.notes_changes() { self.held(root, keys) } else { Vec::new() };
        let is_gone = self.custody.index().delete(root, keys, reports_seen);
        held.retain(|it| !self.holds(it.0));
        self.note(held.into_iter().map(|it| (it.0, None)));
        is_gone
    }

    fn notes_changes(&self) -> bool {
        self.is_archive() && locked(&self.changes).is_some()
    }

    pub(super) fn reached(&self) -> Slot {
        let slots = locked(&self.hints).slots;
        slots.reached.max(slots.told.unwrap_or(0))
    }

    fn held(&self, root: Root, keys: &[ClaimKey]) -> Vec<(Item, Slot)> {
        let (reached, index) = (self.reached(), self.custody.index());
        let items = keys.iter().filter_map(|&key| Item::of(root, key));
        items.filter_map(|item| Some((item, item.slot_in(index.get(root)?, reached)?))).collect()
    }

    fn note(&self, items: impl Iterator<Item = (Item, Option<Slot>)>) {
        if let Some(changes) = &mut *locked(&self.changes) {
            items.for_each(|(item, slot)| changes.push(item, slot));
        }
    }
}

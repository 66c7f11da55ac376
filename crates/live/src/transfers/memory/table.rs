//! The transfers in memory, in the order of their coming, with indexes.
//!
//! The work for a packet must not grow with the number of blocks. So a transfer is found by its alias or its root
//! without a search, and the scheduler looks only at those that have been *changed* since it last looked.

use std::ops::Deref;

use rustc_hash::FxHashMap;
use swell_codec::Root;

use super::Entry;
use crate::signal::Alias;
use crate::transfers::transfer::Transfer;

#[derive(Default)]
pub(super) struct Table {
    entries: Vec<Entry>,
    index: Index,
}

#[derive(Default)]
struct Index {
    /// The serial number of each entry, which rise with their positions.
    serials: Vec<u64>,
    next_serial: u64,
    by_alias: FxHashMap<Alias, u64>,
    by_root: FxHashMap<Root, Vec<u64>>,
    /// The transfers that have been changed or removed, in no order.
    changed: Vec<Alias>,
}

impl Index {
    fn position(&self, serial: u64) -> usize {
        // Transfers mostly leave oldest first, so all the later ones are usually still there.
        let guess = self.serials.len().checked_sub((self.next_serial - serial) as usize + 1);
        guess
            .filter(|&at| self.serials[at] == serial)
            .or_else(|| self.serials.binary_search(&serial).ok())
            .expect("the indexes have only what is in the table")
    }

    fn of_root(&self, root: Root) -> impl Iterator<Item = usize> {
        self.by_root.get(&root).into_iter().flatten().map(|&serial| self.position(serial))
    }
}

impl Deref for Table {
    type Target = [Entry];

    fn deref(&self) -> &[Entry] {
        &self.entries
    }
}

impl Table {
    pub fn position(&self, alias: Alias) -> Option<usize> {
        Some(self.index.position(*self.index.by_alias.get(&alias)?))
    }

    /// The positions of the transfers that have this root, in order.
    pub fn of_root(&self, root: Root) -> impl Iterator<Item = usize> {
        self.index.of_root(root)
    }

    /// The entry at this position, which counts as changed.
    pub fn touch(&mut self, position: usize) -> &mut Entry {
        let entry = &mut self.entries[position];
        if !std::mem::replace(&mut entry.is_changed, true) {
            self.index.changed.push(entry.transfer.alias());
        }
        entry
    }

    pub fn touch_all(&mut self) -> &mut [Entry] {
        (0..self.entries.len()).for_each(|position| _ = self.touch(position));
        &mut self.entries
    }

    pub fn touch_root(&mut self, root: Root) -> impl Iterator<Item = &mut Entry> {
        let positions = Vec::from_iter(self.of_root(root));
        positions.iter().for_each(|&position| _ = self.touch(position));
        let (mut entries, mut next) = (self.entries.iter_mut(), 0);
        positions
            .into_iter()
            .filter_map(move |at| entries.nth(at - std::mem::replace(&mut next, at + 1)))
    }

    pub fn changed(&self) -> &[Alias] {
        &self.index.changed
    }

    /// Shows `visit` each changed transfer, if it is still there.
    pub fn take_changed(&mut self, mut visit: impl FnMut(Alias, Option<&mut Transfer>)) {
        while let Some(alias) = self.index.changed.pop() {
            let found = self.position(alias).map(|position| {
                let entry = &mut self.entries[position];
                entry.is_changed = false;
                &mut *entry.transfer
            });
            visit(alias, found);
        }
    }

    /// Adds an entry whose alias is not in the table.
    pub fn push(&mut self, entry: Entry) -> &mut Entry {
        let index = &mut self.index;
        index.next_serial += 1;
        index.serials.push(index.next_serial);
        index.by_alias.insert(entry.transfer.alias(), index.next_serial);
        index.by_root.entry(entry.transfer.id().root).or_default().push(index.next_serial);
        self.entries.push(entry);
        self.touch(self.entries.len() - 1)
    }

    pub fn remove(&mut self, position: usize) -> Entry {
        let (entry, index) = (self.entries.remove(position), &mut self.index);
        let (serial, root) = (index.serials.remove(position), entry.transfer.id().root);
        index.by_alias.remove(&entry.transfer.alias());
        let mut twins = index.by_root.remove(&root).unwrap_or_default();
        twins.retain(|&other| other != serial);
        index.by_root.extend((!twins.is_empty()).then_some((root, twins)));
        index.changed.extend((!entry.is_changed).then(|| entry.transfer.alias()));
        entry
    }

    pub fn remove_where(&mut self, must_go: impl Fn(&Transfer) -> bool) -> Vec<Entry> {
        let going = (0..self.entries.len()).rev().filter(|&at| must_go(&self.entries[at].transfer));
        Vec::from_iter(going).into_iter().map(|position| self.remove(position)).collect()
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.index.by_alias.len(), self.entries.len(), "a block is in memory twice");
        for (position, entry) in self.entries.iter().enumerate() {
            assert_eq!(self.position(entry.transfer.alias()), Some(position));
        }
    }
}

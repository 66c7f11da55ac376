//! The room for blocks that are kept on one key's word, so that liars cannot fill the disk.

use std::collections::BTreeMap;

use swell_codec::Root;
use swell_types::{PublicKey, Slot, Time};

#[derive(Clone, Debug, Default)]
struct Room {
    /// Each root, with the bytes that it counts for, and the time and slot at which it first took room.
    roots: BTreeMap<Root, (u64, (Time, Slot))>,
    bytes: u128,
}

#[derive(Clone, Debug, Default)]
pub struct OnTrust {
    rooms: BTreeMap<PublicKey, Room>,
}

impl OnTrust {
    /// True if a key may add this root. It has room for so many `blocks` of the `largest` size, and so many `more`.
    /// Once all keys together have filled two such rooms, each may have only a sixteenth of the first number.
    pub fn has_room(
        &self,
        key: PublicKey,
        root: Root,
        blocks: u64,
        more: u64,
        largest: u64,
    ) -> bool {
        let Some(own) = self.rooms.get(&key) else { return true };
        let room = u128::from(blocks.saturating_add(more)) * u128::from(largest);
        let total: u128 = self.rooms.values().map(|room| room.bytes).sum();
        own.roots.contains_key(&root)
            || (own.roots.len() as u64) < blocks / 16
            || (own.bytes < room && total / 2 < room)
    }

    pub fn insert(&mut self, key: PublicKey, root: Root, bytes: u64, now: (Time, Slot)) {
        let since = self.since(key, root).unwrap_or(now);
        let room = self.rooms.entry(key).or_default();
        room.remove(root);
        room.bytes += u128::from(bytes);
        room.roots.insert(root, (bytes, since));
    }

    /// The time and the slot since which a root has been kept on this key's word.
    pub fn since(&self, key: PublicKey, root: Root) -> Option<(Time, Slot)> {
        Some(self.rooms.get(&key)?.roots.get(&root)?.1)
    }

    /// The key has shown that it has the block, so its word counts afresh.
    pub fn renew(&mut self, key: PublicKey, root: Root, now: (Time, Slot)) {
        if let Some((_, since)) = self.rooms.get_mut(&key).and_then(|it| it.roots.get_mut(&root)) {
            *since = now;
        }
    }

    /// Takes a root out of one key's room.
    pub fn release(&mut self, key: PublicKey, root: Root) {
        self.rooms.entry(key).and_modify(|room| room.remove(root));
    }

    /// Takes a root out of every room.
    pub fn remove(&mut self, root: Root) {
        self.rooms.retain(|_, room| {
            room.remove(root);
            !room.roots.is_empty()
        });
    }
}

impl Room {
    fn remove(&mut self, root: Root) {
        self.bytes -= self.roots.remove(&root).map_or(0, |(bytes, _)| u128::from(bytes));
    }
}

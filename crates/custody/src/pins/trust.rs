//! The room for blocks that are kept on one key's word, so that liars cannot fill the disk.

use std::collections::BTreeMap;

use swell_codec::Root;
use swell_types::PublicKey;

#[derive(Clone, Debug, Default)]
struct Room {
    /// Each root, with the bytes that it counts for.
    roots: BTreeMap<Root, u64>,
    bytes: u128,
}

#[derive(Clone, Debug, Default)]
pub struct OnTrust {
    rooms: BTreeMap<PublicKey, Room>,
}

impl OnTrust {
    /// True if a key may add this root. It has room for so many `blocks` of the `largest` size. Once all keys
    /// together have filled two such rooms, each may have only a sixteenth of that number.
    pub fn has_room(&self, key: PublicKey, root: Root, blocks: u64, largest: u64) -> bool {
        let Some(own) = self.rooms.get(&key) else { return true };
        let room = u128::from(blocks) * u128::from(largest);
        let total: u128 = self.rooms.values().map(|room| room.bytes).sum();
        own.roots.contains_key(&root)
            || (own.roots.len() as u64) < blocks / 16
            || (own.bytes < room && total < 2 * room)
    }

    pub fn insert(&mut self, key: PublicKey, root: Root, bytes: u64) {
        let room = self.rooms.entry(key).or_default();
        room.bytes += u128::from(bytes);
        room.bytes -= u128::from(room.roots.insert(root, bytes).unwrap_or(0));
    }

    pub fn remove(&mut self, root: Root) {
        self.rooms.retain(|_, room| {
            room.bytes -= u128::from(room.roots.remove(&root).unwrap_or(0));
            !room.roots.is_empty()
        });
    }
}

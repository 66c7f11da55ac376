//! Items in the order of their coming, indexed so that the finder can spot them in a block.
//!
//! Each item is indexed under one *anchor*: a window of its bytes that no other item is indexed under.
//! That is its first window if it can be. Transactions often begin alike, and then it is a later one.
//! So there is one entry for an item, and the index is always up to date, at a small cost for each.

use std::collections::VecDeque;
use std::ops::Range;

use hashbrown::HashTable;

use crate::{Item, MIN_ITEM_BYTES};

pub(crate) const WINDOW_BYTES: usize = MIN_ITEM_BYTES;

pub(crate) type Window = [u8; WINDOW_BYTES];

/// The filter has two to four bytes for each item, and passes under 1% of other windows.
const ITEMS_IN_A_WORD: usize = 4;

/// A hash function for tables. Its key is secret, so that nobody can make items that collide.
#[derive(Clone, Copy)]
pub(crate) struct Hasher([u64; 2]);

impl Hasher {
    pub fn new(seed: &[u8; 32]) -> Self {
        let key = blake3::derive_key("swell 2 item tables", seed);
        let words = key.as_chunks().0;
        Self([words[0], words[1]].map(u64::from_le_bytes))
    }

    /// The finder calls this for each byte of a block, so it is one folded multiplication.
    #[inline(always)]
    pub fn hash(self, window: &Window) -> u64 {
        let window = u128::from_le_bytes(*window);
        let (low, high) = (window as u64 ^ self.0[0], (window >> 64) as u64 ^ self.0[1]);
        let product = u128::from(low) * u128::from(high);
        product as u64 ^ (product >> 64) as u64
    }
}

/// An item's number, which counts every item that the shelf has had, and wraps.
pub(crate) type Number = u32;

struct Anchor {
    hash: u64,
    number: Number,
    /// Where the window is in the item.
    offset: u32,
}

pub(crate) struct Shelf {
    hasher: Hasher,
    /// Oldest first, each with the hash of its anchor, if it has one.
    items: VecDeque<(Item, u64)>,
    first: Number,
    by_digest: HashTable<Number>,
    anchors: HashTable<Anchor>,
    /// A Bloom filter of the anchors, small enough for the processor's cache. Its length is a power of two.
    filter: Vec<u64>,
    /// How many anchors have been put in the filter, those that have gone since included.
    filtered: usize,
}

impl Shelf {
    pub fn new(hasher: Hasher) -> Self {
        Self {
            hasher,
            items: VecDeque::new(),
            first: 0,
            by_digest: HashTable::new(),
            anchors: HashTable::new(),
            filter: vec![0],
            filtered: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.items.len()
    }

    /// The item at this place, counted from the oldest.
    pub fn at(&self, place: usize) -> &Item {
        &self.items[place].0
    }

    fn numbered(&self, number: Number) -> &Item {
        self.at(number.wrapping_sub(self.first) as usize)
    }

    pub fn contains(&self, item: &Item) -> bool {
        let is_same = |&number: &Number| self.numbered(number).digest() == item.digest();
        self.by_digest.find(self.hasher.hash(item.digest()), is_same).is_some()
    }

    /// Adds an item that is usable, and is not here yet.
    pub fn push(&mut self, item: Item) {
        let (number, hasher) = (self.first.wrapping_add(self.len() as Number), self.hasher);
        let rehash = digest_hash(hasher, &self.items, self.first);
        self.by_digest.insert_unique(hasher.hash(item.digest()), number, rehash);
        let anchor = self.free_window(item.bytes());
        self.items.push_back((item, anchor.map_or(0, |(hash, _)| hash)));
        if let Some((hash, offset)) = anchor {
            let anchor = Anchor { hash, number, offset: offset as u32 };
            self.anchors.insert_unique(hash, anchor, |anchor| anchor.hash);
            self.add_to_filter(hash);
        }
    }

    /// The hash and offset of a window that can be an anchor. An item with none is never found.
    fn free_window(&self, bytes: &[u8]) -> Option<(u64, usize)> {
        let window = |offset: usize| bytes[offset..].first_chunk().expect("the window fits");
        // Padding turns up all over a block, so it would send the finder on many false leads.
        let is_padding = |&offset: &usize| window(offset)[..8] == window(offset)[8..];
        let last = bytes.len() - WINDOW_BYTES;
        // So does what it shares with the item that has its first window. And if that item is the
        // start of this one, the finder jumps over it.
        let rival = self.anchored(self.hasher.hash(window(0)));
        let rival = rival.map_or(&[][..], |(place, offset)| &self.at(place).bytes()[offset..]);
        let shared = bytes.iter().zip(rival).take_while(|(a, b)| a == b).count().min(last);
        let steps = |offsets: Range<usize>| offsets.step_by(WINDOW_BYTES / 2);
        let offsets = steps(shared..last).chain([last]).chain(steps(0..shared));
        let offsets = offsets.filter(|offset| !is_padding(offset)).chain([0]);
        offsets
            .map(|offset| (self.hasher.hash(window(offset)), offset))
            .find(|&(hash, _)| self.anchors.find(hash, |anchor| anchor.hash == hash).is_none())
    }

    /// Nothing can be taken out of the filter, so it is made afresh whenever it is full.
    fn add_to_filter(&mut self, hash: u64) {
        let set = |filter: &mut [u64], hash| filter[word_of(hash, filter.len())] |= bits_of(hash);
        set(&mut self.filter, hash);
        self.filtered += 1;
        if self.filtered > self.filter.len() * ITEMS_IN_A_WORD {
            self.filtered = self.anchors.len();
            let words = (self.filtered + self.filtered / 4).div_ceil(ITEMS_IN_A_WORD);
            self.filter = vec![0; words.next_power_of_two()];
            self.anchors.iter().for_each(|anchor| set(&mut self.filter, anchor.hash));
        }
    }

    pub fn pop_oldest(&mut self) -> Option<Item> {
        let ((item, anchor), number) = (self.items.pop_front()?, self.first);
        self.first = number.wrapping_add(1);
        let entry = self.by_digest.find_entry(self.hasher.hash(item.digest()), |&n| n == number);
        entry.expect("every item is listed by its digest").remove();
        if let Ok(entry) = self.anchors.find_entry(anchor, |anchor| anchor.number == number) {
            entry.remove();
        }
        if self.len() < self.items.capacity() / 4 {
            self.shrink();
        }
        Some(item)
    }

    /// Gives back the room that many small items took, when large ones have replaced them.
    fn shrink(&mut self) {
        self.items.shrink_to_fit();
        self.anchors.shrink_to_fit(|anchor| anchor.hash);
        self.by_digest.shrink_to_fit(digest_hash(self.hasher, &self.items, self.first));
    }

    pub fn filter(&self) -> &[u64] {
        &self.filter
    }

    /// A filter of only those items whose places are `sought`.
    pub fn filter_of(&self, sought: impl Fn(usize) -> bool) -> Vec<u64> {
        let mut filter = vec![0; self.filter.len()];
        for (_, &(_, hash)) in self.items.iter().enumerate().filter(|&(place, _)| sought(place)) {
            filter[word_of(hash, self.filter.len())] |= bits_of(hash);
        }
        filter
    }

    /// The place of the item with this anchor, and where in it the anchor is.
    pub fn anchored(&self, hash: u64) -> Option<(usize, usize)> {
        let anchor = self.anchors.find(hash, |anchor| anchor.hash == hash)?;
        Some((anchor.number.wrapping_sub(self.first) as usize, anchor.offset as usize))
    }
}

fn digest_hash(
    hasher: Hasher,
    items: &VecDeque<(Item, u64)>,
    first: Number,
) -> impl Fn(&Number) -> u64 {
    move |number| hasher.hash(items[number.wrapping_sub(first) as usize].0.digest())
}

/// A quick test of a window's hash, which is passed by every anchor in the filter and by few others.
#[inline(always)]
pub(crate) fn passes(filter: &[u64], hash: u64) -> bool {
    filter[word_of(hash, filter.len())] & bits_of(hash) == bits_of(hash)
}

#[inline(always)]
fn word_of(hash: u64, words: usize) -> usize {
    (hash >> 32) as usize & (words - 1)
}

#[inline(always)]
fn bits_of(hash: u64) -> u64 {
    PATTERNS[(hash >> 20) as usize % PATTERNS.len()]
}

/// Words with up to three bits set. Looking one up is faster than making it.
static PATTERNS: [u64; 2048] = {
    let (mut patterns, mut n) = ([0; 2048], 0);
    while n < patterns.len() {
        let mixed = (n as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        patterns[n] = 1 << (mixed >> 58) | 1 << (mixed >> 52 & 63) | 1 << (mixed >> 46 & 63);
        n += 1;
    }
    patterns
};

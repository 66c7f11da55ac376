//! The items that a node has, in spaces that cannot take from each other.
//!
//! | space | filled by | when it is full |
//! |---|---|---|
//! | known items | this node's chain | the oldest go |
//! | one for each of a few slots | that slot's proposer | more is refused |
//!
//! A slot's space is freed when its block has come, or its time is over. So no proposer can push out
//! another's items or the chain's, whatever it sends.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::batch::{self, space_for};
use crate::finder::Finder;
use crate::make::Maker;
use crate::shelf::{Hasher, Shelf};
use crate::{Assembly, Batch, BatchId, Item, Options, Outcome, Recipe, Slot};

/// The size of a node's cache, unless its operator gives another.
pub const DEFAULT_CACHE_BYTES: usize = 128_000_000;

/// The last slot, whose block may still be on its way, this one, and the next two.
const AHEAD_SLOTS: usize = 4;

/// The most batches of one slot. Its proposer sends about seven a second.
pub(crate) const MAX_BATCHES: usize = 1024;

/// A few bytes can unpack to a whole space and then prove malformed. After so many batches that could
/// not be used, no more of their slot are unpacked.
const MAX_FAILED_BATCHES: usize = 3;

/// What an item takes beside its bytes, when it is indexed: its allocation, and its part of the tables.
const INDEX_BYTES: usize = 128;

/// A proposer indexes what it sends ahead. It takes one item for so many bytes of the space, which
/// bounds that index.
const SPACE_PER_SENT_ITEM: usize = 64;

/// The share of known items that others lack is guessed from what this node lacked of so many
/// recipes. It is their median, so that a few hostile ones do not move it.
const RECENT_RECIPES: usize = 9;
/// The guess until then, and its bounds. A node that has just started lacks everything.
const FIRST_MISS_RATE: f64 = 0.02;
const MISS_RATES: (f64, f64) = (0.005, 0.15);

/// How a cache is divided.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// For known items, with their index.
    pub known_bytes: usize,
    /// For the items of one slot, with four bytes for each. Four slots may have so much at once.
    pub ahead_bytes: usize,
}

impl Limits {
    /// Divides `cache_bytes`. A slot gets room for the largest block, or a seventh if that is less.
    pub fn new(cache_bytes: usize, max_block_bytes: u64) -> Self {
        // A block that has no lengths between its items has fewer bytes than their space.
        let largest = max_block_bytes.saturating_add(max_block_bytes / 4);
        let ahead_bytes = (cache_bytes / 7).min(largest.try_into().unwrap_or(usize::MAX));
        Self { known_bytes: cache_bytes - AHEAD_SLOTS * ahead_bytes, ahead_bytes }
    }
}

/// What is in the cache, and what it has saved of the blocks that came from drafts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Usage {
    /// The size of the cache.
    pub cache_bytes: u64,
    /// Known items that it holds.
    pub known_items: u64,
    /// What they take of it.
    pub known_bytes: u64,
    /// What items that went ahead take of it, this node's own included.
    pub ahead_bytes: u64,
    /// Known items that made way for newer ones.
    pub evicted_items: u64,
    /// Blobs of items that were malformed or found no room, this node's own included.
    pub refused_blobs: u64,
    /// Items of blocks that the proposer took to be known, and that this node had.
    pub known_hits: u64,
    /// Those that it lacked.
    pub known_misses: u64,
    /// Items of blocks that went ahead, and that this node had.
    pub ahead_hits: u64,
    /// Those that it lacked.
    pub ahead_misses: u64,
    /// Bytes of blocks that did not travel, because they were known.
    pub known_saved_bytes: u64,
    /// Those that had come ahead.
    pub ahead_saved_bytes: u64,
    /// Those that compression took off.
    pub compression_saved_bytes: u64,
}

/// A slot's space has no room for the items. None of them was taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the cache has no room to send these ahead: a slot's items may take {max_bytes} bytes, and must \
     not be very small; put the rest in the block as usual, or give every node a larger cache"
)]
pub struct NoRoom {
    /// The size of a slot's space.
    pub max_bytes: usize,
}

/// A batch that is ready to send.
#[derive(Clone, Debug)]
pub struct Packed {
    /// What [`Batch::unpack`] reads.
    pub blob: Bytes,
    /// The sum of its items' lengths.
    pub item_bytes: u64,
    /// What recipes will call it.
    pub id: BatchId,
}

/// One slot's space. A node fills one half of it or the other, unless it restarts in its own slot.
struct Space {
    used_bytes: usize,
    received: Vec<Batch>,
    failed_batches: usize,
    /// This node's own items. The first `sent` are in `batches`, and the rest are queued.
    own: Shelf,
    sent: usize,
    batches: Vec<(BatchId, u32)>,
}

impl Space {
    fn new(hasher: Hasher) -> Self {
        Self {
            used_bytes: 0,
            received: Vec::new(),
            failed_batches: 0,
            own: Shelf::new(hasher),
            sent: 0,
            batches: Vec::new(),
        }
    }

    fn queued(&self) -> impl Iterator<Item = &Item> {
        (self.sent..self.own.len()).map(|place| self.own.at(place))
    }
}

/// A node's items. Its methods take time in proportion to their input, except for [`make`](Self::make)
/// and [`look_up`](Self::look_up). Those take milliseconds, and do not change it.
pub struct Cache {
    limits: Limits,
    hasher: Hasher,
    known: Shelf,
    known_bytes: usize,
    spaces: BTreeMap<Slot, Space>,
    miss_rates: VecDeque<f64>,
    usage: Usage,
}

/// Known items, and the cache as a whole.
impl Cache {
    /// An empty cache. `seed` keys its hash tables, and should be random and secret.
    pub fn new(limits: Limits, seed: [u8; 32]) -> Self {
        let hasher = Hasher::new(&seed);
        Self {
            limits,
            hasher,
            known: Shelf::new(hasher),
            known_bytes: 0,
            spaces: BTreeMap::new(),
            miss_rates: VecDeque::new(),
            usage: Usage::default(),
        }
    }

    /// How it is divided.
    pub fn limits(&self) -> Limits {
        self.limits
    }

    /// What it holds, and what it has saved.
    pub fn usage(&self) -> Usage {
        let spaces = (self.limits.ahead_bytes as u64).saturating_mul(AHEAD_SLOTS as u64);
        Usage {
            cache_bytes: (self.limits.known_bytes as u64).saturating_add(spaces),
            known_items: self.known.len() as u64,
            known_bytes: self.known_bytes as u64,
            ahead_bytes: self.spaces.values().map(|space| space.used_bytes as u64).sum(),
            ..self.usage
        }
    }

    /// Adds items that the chain has, and says how many were new. The oldest make way.
    pub fn add_known(&mut self, items: impl IntoIterator<Item = Item>) -> usize {
        let size = |item: &Item| item.bytes().len() + INDEX_BYTES;
        let mut added = 0;
        for item in items {
            if !item.is_usable()
                || size(&item) > self.limits.known_bytes
                || self.known.contains(&item)
            {
                continue;
            }
            self.known_bytes += size(&item);
            while self.known_bytes > self.limits.known_bytes {
                self.known_bytes -= size(&self.known.pop_oldest().expect("the item fits alone"));
                self.usage.evicted_items += 1;
            }
            self.known.push(item);
            added += 1;
        }
        added
    }

    /// Frees a slot's space, because its block has come or has been published.
    pub fn forget(&mut self, slot: Slot) {
        self.spaces.remove(&slot);
    }

    /// The slot's space. If too many slots have one, the earliest gives way.
    fn open(&mut self, slot: Slot) -> Option<&mut Space> {
        self.spaces.entry(slot).or_insert_with(|| Space::new(self.hasher));
        if self.spaces.len() > AHEAD_SLOTS
            && let Some((_, earliest)) = self.spaces.pop_first()
        {
            self.usage.refused_blobs += earliest.received.len() as u64;
        }
        self.spaces.get_mut(&slot)
    }
}

/// A proposer's calls.
impl Cache {
    /// The sum of the lengths of those items that [`queue_ahead`](Self::queue_ahead) would take.
    pub fn new_bytes(&self, slot: Slot, items: &[Item]) -> u64 {
        self.new_items(slot, items).iter().map(|item| item.bytes().len() as u64).sum()
    }

    fn new_items<'a>(&self, slot: Slot, items: &'a [Item]) -> Vec<&'a Item> {
        let (space, mut seen) = (self.spaces.get(&slot), BTreeSet::new());
        let is_new = |item: &&Item| space.is_none_or(|space| !space.own.contains(item));
        let items = items.iter().filter(|item| item.is_usable()).filter(is_new);
        items.filter(|item| seen.insert(item.digest())).collect()
    }

    /// Queues for sending those of the items that are new to this slot, and says how many they are.
    pub fn queue_ahead(&mut self, slot: Slot, items: &[Item]) -> Result<usize, NoRoom> {
        let (new, max_bytes) = (self.new_items(slot, items), self.limits.ahead_bytes);
        let bytes: usize = new.iter().map(|item| space_for(item.bytes().len())).sum();
        let has_room = |space: &&mut Space| {
            space.used_bytes + bytes <= max_bytes
                && space.own.len() + new.len() <= max_bytes / SPACE_PER_SENT_ITEM
                && space.batches.len() < MAX_BATCHES
        };
        let space = self.open(slot).filter(has_room).ok_or(NoRoom { max_bytes })?;
        space.used_bytes += bytes;
        new.iter().for_each(|&item| space.own.push(item.clone()));
        Ok(new.len())
    }

    /// The sum of the lengths of the items that are queued for this slot, and not packed yet.
    pub fn queued_bytes(&self, slot: Slot) -> u64 {
        let queued = self.spaces.get(&slot).into_iter().flat_map(Space::queued);
        queued.map(|item| item.bytes().len() as u64).sum()
    }

    /// Packs the oldest of the queued items, if there are any. From now on recipes may refer to them,
    /// so the blob must be sent. It is longer than `max_blob_bytes` only if its one item is.
    pub fn pack_ahead(&mut self, slot: Slot, max_blob_bytes: usize) -> Option<Packed> {
        let space = self.spaces.get_mut(&slot).filter(|space| space.batches.len() < MAX_BATCHES)?;
        let (mut items, mut bytes) = (Vec::new(), batch::FIXED_BYTES);
        for item in space.queued() {
            bytes += space_for(item.bytes().len());
            if bytes > max_blob_bytes && !items.is_empty() {
                break;
            }
            items.push(item);
        }
        if items.is_empty() {
            return None;
        }
        let (blob, count) = (batch::pack(&items), items.len());
        let item_bytes = items.iter().map(|item| item.bytes().len() as u64).sum();
        let id = BatchId::of(&blob);
        space.batches.push((id, count as u32));
        space.sent += count;
        Some(Packed { blob: blob.into(), item_bytes, id })
    }

    /// Makes a recipe for this slot's block, if one would make it faster, on the current rayon pool.
    pub fn make(&self, slot: Slot, block: &[u8], options: &Options) -> Outcome {
        let nothing = Space::new(self.hasher);
        let Space { own, sent, batches, .. } = self.spaces.get(&slot).unwrap_or(&nothing);
        let finder = Finder { hasher: self.hasher, ahead: own, sent: *sent, known: &self.known };
        let miss_rate = options.miss_rate.unwrap_or_else(|| self.miss_rate());
        Maker { finder, batches, options, miss_rate }.make(block)
    }

    fn miss_rate(&self) -> f64 {
        let mut rates = Vec::from_iter(self.miss_rates.iter().copied());
        // It takes two recipes to outvote the first guess.
        rates.resize(rates.len().max(3), FIRST_MISS_RATE);
        rates.sort_by(f64::total_cmp);
        rates[rates.len() / 2].clamp(MISS_RATES.0, MISS_RATES.1)
    }
}

/// A receiver's calls.
impl Cache {
    /// Takes a batch that this slot's proposer has signed, and says whether it was new and had room.
    pub fn add_batch(&mut self, slot: Slot, batch: Batch) -> bool {
        let max_bytes = self.limits.ahead_bytes;
        match self.open(slot) {
            Some(space) if space.received.iter().any(|held| held.id() == batch.id()) => false,
            Some(space)
                if space.used_bytes + batch.space() <= max_bytes
                    && space.received.len() < MAX_BATCHES =>
            {
                space.used_bytes += batch.space();
                space.received.push(batch);
                true
            }
            _ => {
                self.usage.refused_blobs += 1;
                false
            }
        }
    }

    /// The same for a batch that is still packed. All of a slot's blobs together, whatever they hold,
    /// take no longer than filling its space a few times.
    pub fn add_blob(&mut self, slot: Slot, blob: &[u8]) -> bool {
        let (id, max_bytes) = (BatchId::of(blob), self.limits.ahead_bytes);
        if let Some(space) = self.open(slot) {
            if space.received.iter().any(|held| held.id() == id) {
                return false;
            }
            if space.failed_batches < MAX_FAILED_BATCHES && space.received.len() < MAX_BATCHES {
                match Batch::unpack(blob, max_bytes.saturating_sub(space.used_bytes)) {
                    Ok(batch) => return self.add_batch(slot, batch),
                    Err(_) => space.failed_batches += 1,
                }
            }
        }
        self.usage.refused_blobs += 1;
        false
    }

    /// Finds the items that a recipe for this slot refers to, on the current rayon pool.
    pub fn look_up(&self, slot: Slot, recipe: &Recipe) -> Assembly {
        let received = self.spaces.get(&slot).map_or(&[][..], |space| &space.received);
        Assembly::new(recipe, &self.known, received)
    }

    /// Counts an assembly's hits and misses, and learns from them how much parity to predict. Call it
    /// once for a block, when its draft has given the root.
    pub fn record(&mut self, assembly: &Assembly) {
        let ([known, ahead], usage) = (assembly.tallies(), &mut self.usage);
        usage.known_hits += known.hits;
        usage.known_misses += known.misses;
        usage.known_saved_bytes += known.bytes;
        usage.ahead_hits += ahead.hits;
        usage.ahead_misses += ahead.misses;
        usage.ahead_saved_bytes += ahead.bytes;
        usage.compression_saved_bytes += assembly.compression_savings();
        if known.hits + known.misses > 0 {
            self.miss_rates.push_front(known.misses as f64 / (known.hits + known.misses) as f64);
            self.miss_rates.truncate(RECENT_RECIPES);
        }
    }
}

impl fmt::Debug for Cache {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Cache").field(&self.usage()).finish()
    }
}

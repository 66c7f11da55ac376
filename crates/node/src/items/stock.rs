//! The work itself: on the cache, on recipes and on drafts. It runs on the current rayon pool.

use std::sync::Arc;

use bytes::Bytes;
use swell_codec::{Encoded, Pieces, Root};
use swell_protocol::{Header, Input, Slot, live};
use swell_recipe::{
    Assembly, Cache, DEFAULT_CACHE_BYTES, Item, Limits, Options, Recipe, Salt, Usage,
};

use super::{Batch, Done, Work};

/// What an operator may choose.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// The size of the cache.
    pub cache_bytes: u64,
    /// Whether this node compresses its blocks.
    pub compress: bool,
}

impl Default for Settings {
    fn default() -> Self {
        Self { cache_bytes: DEFAULT_CACHE_BYTES as u64, compress: true }
    }
}

/// What a proposer knows of its block beside the bytes.
#[derive(Clone, Debug, Default)]
pub struct Hint {
    recipe: Option<swell_protocol::Recipe>,
    unused_bytes: u64,
}

impl Hint {
    pub(super) fn of(recipe: swell_protocol::Recipe) -> Self {
        Self { recipe: Some(recipe), unused_bytes: 0 }
    }

    /// What the engine must be told just before it publishes the block, if anything.
    pub fn into_input(self, slot: Slot, root: Root) -> Option<Input> {
        let Self { recipe, unused_bytes } = self;
        let is_news = recipe.is_some() || unused_bytes > 0;
        is_news.then_some(live::Input::Hint { slot, root, recipe, unused_bytes }.into())
    }
}

/// A block with holes, and what it was made from.
#[derive(Debug)]
pub struct Draft {
    recipe: Recipe,
    assembly: Assembly,
    block: swell_codec::Draft,
}

/// One node's cache, and all that is done with it.
#[derive(Debug)]
pub struct Stock {
    settings: Settings,
    cache: Cache,
    refused_blobs: u64,
}

impl Stock {
    /// An empty cache. `seed` keys its tables, and peers should not be able to guess it.
    pub fn new(settings: Settings, max_block_bytes: u64, seed: [u8; 32]) -> Self {
        let cache_bytes = settings.cache_bytes.try_into().unwrap_or(usize::MAX);
        let cache = Cache::new(Limits::new(cache_bytes, max_block_bytes), seed);
        Self { settings, cache, refused_blobs: 0 }
    }

    /// Whether this node compresses its blocks.
    pub fn compresses(&self) -> bool {
        self.settings.compress
    }

    /// The most that it takes for one slot, with the items' lengths.
    pub fn room_ahead(&self) -> u64 {
        self.cache.limits().ahead_bytes as u64
    }

    /// Its size, contents and totals.
    pub fn usage(&self) -> Usage {
        let usage = self.cache.usage();
        Usage { refused_blobs: usage.refused_blobs + self.refused_blobs, ..usage }
    }

    /// The slow half of taking in items, which needs no cache.
    pub fn hash(batch: &Batch) -> Vec<Item> {
        let usable = batch.items().filter(|item| item.len() >= swell_recipe::MIN_ITEM_BYTES);
        usable.map(Item::new).collect()
    }

    /// True if this item has been queued for `slot` before.
    pub fn has_queued(&self, slot: Slot, item: &[u8]) -> bool {
        item.len() >= swell_recipe::MIN_ITEM_BYTES
            && self.cache.new_bytes(slot, &[Item::new(item)]) == 0
    }

    /// Takes in items that the chain has.
    pub fn add_known(&mut self, items: Vec<Item>) {
        self.cache.add_known(items);
    }

    /// Makes and encodes the recipe of this node's own block, if one pays on links of this rate. `salt`
    /// must be fresh.
    pub fn hint(&self, slot: Slot, block: &[u8], salt: Salt, link_bytes_per_s: f64) -> Hint {
        let options =
            Options { compress: self.settings.compress, link_bytes_per_s, ..Options::new(salt) };
        let outcome = self.cache.make(slot, block, &options);
        let recipe = outcome
            .recipe
            .map(|made| swell_protocol::Recipe { blob: encode(made.bytes), parity: made.parity });
        Hint { recipe, unused_bytes: outcome.unused_bytes }
    }

    /// Does what the planner has asked for.
    pub fn work(&mut self, work: Work<Draft>) -> Done<Draft> {
        match work {
            Work::Stream(work) => Done::Stream(work.run()),
            Work::Queue(slot, batches) => Done::Queued(slot, self.queue(slot, &batches)),
            Work::Pack(slot, bytes) => {
                let packed = self.cache.pack_ahead(slot, bytes);
                Done::Packed(slot, packed.map(|packed| (encode(packed.blob), packed.item_bytes)))
            }
            Work::Unpack(slot, blob) => {
                if self.cache.add_blob(slot, &blob) {
                    Done::Stored
                } else {
                    Done::Refused
                }
            }
            Work::Forget(slot) => {
                self.cache.forget(slot);
                Done::Stored
            }
            Work::Draft(header, recipe) => {
                let recipe = Recipe::parse(recipe, header.commitment.layout()).ok();
                drafted(&header, recipe.and_then(|recipe| self.draft(header.slot, recipe)))
            }
            Work::Refill(header, draft) => drafted(&header, self.refill(header.slot, draft)),
            Work::Mend(header, draft, parity) => {
                let (done, used) = Self::mend(&header, draft, parity);
                used.inspect(|assembly| self.record(assembly));
                done
            }
        }
    }

    /// Does [`Work::Mend`] without the cache. If a block came of it, the second half of the result
    /// should be [recorded](Self::record).
    pub fn mend(header: &Header, draft: Draft, parity: Pieces) -> (Done<Draft>, Option<Assembly>) {
        let block = draft.block.finish(&header.commitment, parity);
        let used = block.is_some().then_some(draft.assembly);
        (Done::Mended(header.id(), block), used)
    }

    /// Counts what the cache gave to a block.
    pub fn record(&mut self, used: &Assembly) {
        self.cache.record(used);
    }

    /// Gives the length of the items that are new.
    fn queue(&mut self, slot: Slot, batches: &[Batch]) -> u64 {
        let items = Vec::from_iter(batches.iter().flat_map(Self::hash));
        let before = self.cache.queued_bytes(slot);
        self.refused_blobs += u64::from(self.cache.queue_ahead(slot, &items).is_err());
        self.cache.queued_bytes(slot) - before
    }

    fn draft(&self, slot: Slot, recipe: Recipe) -> Option<Draft> {
        let assembly = self.cache.look_up(slot, &recipe);
        Some(Draft { block: assembly.draft().ok()?, recipe, assembly })
    }

    fn refill(&self, slot: Slot, draft: Draft) -> Option<Draft> {
        let assembly = self.cache.look_up(slot, &draft.recipe);
        if assembly.need() >= draft.block.need() {
            return Some(draft);
        }
        drop(draft.block);
        Some(Draft { block: assembly.draft().ok()?, recipe: draft.recipe, assembly })
    }
}

fn drafted(header: &Header, draft: Option<Draft>) -> Done<Draft> {
    let need = draft.as_ref().map(|draft| draft.block.need());
    Done::Drafted(header.id(), draft.zip(need))
}

pub(super) fn encode(blob: Bytes) -> Arc<Encoded> {
    Arc::new(swell_codec::encode(blob).expect("a blob is shorter than the longest block"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slot_whose_blobs_keep_failing_has_no_more_unpacked() {
        let new = || Stock::new(Settings::default(), 1_000_000, [1; 32]);
        let (mut proposer, mut receiver) = (new(), new());
        proposer.cache.queue_ahead(7, &[Item::new(&[1; 100_000])]).unwrap();
        let blob = proposer.cache.pack_ahead(7, 1_000_000).unwrap().blob;
        for cut in 1..=10 {
            receiver.work(Work::Unpack(7, blob.slice(..blob.len() - cut)));
        }
        receiver.work(Work::Unpack(7, blob.clone()));
        assert_eq!((receiver.usage().refused_blobs, receiver.usage().ahead_bytes), (11, 0));
        receiver.work(Work::Unpack(8, blob));
        assert!(receiver.usage().ahead_bytes > 0);
    }
}

//! Items and blocks as the scenarios have them. The benchmark uses this too.

use rand::{Rng, RngCore, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use swell_recipe::{Batch, Cache, DEFAULT_CACHE_BYTES, Item, Limits, Slot};

pub const SLOT: Slot = 7;

pub fn rng(seed: u64) -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(seed)
}

pub fn cache(seed: u8) -> Cache {
    Cache::new(Limits::new(DEFAULT_CACHE_BYTES, 32_000_000), [seed; 32])
}

pub fn random_bytes(rng: &mut ChaCha8Rng, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    rng.fill_bytes(&mut bytes);
    bytes
}

/// Random items that fill `bytes`, with their lengths. Sizes are log-normal, with a median of 250.
pub fn items(seed: u64, mut bytes: usize) -> Vec<Item> {
    let rng = &mut rng(seed);
    Vec::from_iter(std::iter::from_fn(|| {
        let (radius, angle) = (1.0 - rng.random::<f64>(), rng.random::<f64>());
        let normal = (-2.0 * radius.ln()).sqrt() * (std::f64::consts::TAU * angle).cos();
        let len = (250.0 * normal.exp()).ceil() as usize;
        bytes = bytes.checked_sub(4 + len)?;
        Some(Item::new(&random_bytes(rng, len)))
    }))
}

/// The items, each after its length.
pub fn join_items(items: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Vec<u8> {
    let mut block = Vec::new();
    for item in items {
        block.extend((item.as_ref().len() as u32).to_be_bytes());
        block.extend_from_slice(item.as_ref());
    }
    block
}

/// Bytes of which zstd leaves a little over half.
pub fn compressible(seed: u64, len: usize) -> Vec<u8> {
    let mut bytes = random_bytes(&mut rng(seed), len);
    bytes.chunks_mut(128).for_each(|word| word.iter_mut().take(60).for_each(|byte| *byte = 0));
    bytes
}

pub fn shuffled(seed: u64, items: &[Item]) -> Vec<Item> {
    let mut items = items.to_vec();
    items.shuffle(&mut rng(seed));
    items
}

/// Each of the items, with this probability.
pub fn some(seed: u64, items: &[Item], share: f64) -> Vec<Item> {
    let mut rng = rng(seed);
    items.iter().filter(|_| rng.random_bool(share)).cloned().collect()
}

/// Has the proposer send the items, and gives the batches as they arrive.
pub fn send_ahead(proposer: &mut Cache, items: &[Item], max_blob_bytes: usize) -> Vec<Batch> {
    proposer.queue_ahead(SLOT, items).unwrap();
    let blobs = std::iter::from_fn(|| proposer.pack_ahead(SLOT, max_blob_bytes));
    blobs.map(|packed| Batch::unpack(&packed.blob, usize::MAX).unwrap()).collect()
}

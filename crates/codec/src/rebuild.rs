//! The verdict on a block.

use std::sync::Arc;

use crate::{Chunk, Commitment, Encoded, Evidence, Pieces, encode};

/// What any `k` chunks of a root show. Every choice of `k` chunks shows the same.
#[derive(Clone, Debug)]
pub enum Verdict {
    /// The root is that of this block.
    Available(Arc<Encoded>),
    /// The root is that of no block.
    Invalid(Arc<Evidence>),
}

/// Not enough chunks for a verdict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("only {have} distinct chunks of this block, and rebuilding it takes {need}")]
pub struct TooFew {
    /// The distinct chunks that belong to the commitment.
    pub have: u32,
    /// The block's `k`.
    pub need: u32,
}

/// Rebuilds a block from `k` of its chunks. Duplicates and other blocks' chunks are ignored.
pub fn rebuild(commitment: &Commitment, pieces: Pieces) -> Result<Verdict, TooFew> {
    let layout = commitment.layout();
    let k = layout.k() as usize;
    let mut chunks = pieces.chunks;
    chunks.retain(|chunk| chunk.proof().root() == commitment.root());
    chunks.sort_unstable_by_key(Chunk::index);
    chunks.dedup_by_key(|chunk| chunk.index());
    if chunks.len() < k {
        return Err(TooFew { have: chunks.len() as u32, need: layout.k() });
    }
    chunks.truncate(k);
    let all = || chunks.iter().map(|chunk| (chunk.index() as usize, chunk.bytes()));
    let parity = all().filter(|(i, _)| *i >= k).map(|(i, bytes)| (i - k, bytes));
    let mut originals = reed_solomon_simd::decode(k, k, all().filter(|(i, _)| *i < k), parity)
        .expect("k distinct chunks decode");
    originals.extend(all().filter(|(i, _)| *i < k).map(|(i, bytes)| (i, bytes.to_vec())));
    let mut block = (0..k).map(|i| &originals[&i][..]).collect::<Vec<_>>().concat();
    block.truncate(layout.block_bytes() as usize);
    let encoded = encode(block.into()).expect("the length has a layout");
    Ok(if encoded.commitment() == *commitment {
        Verdict::Available(Arc::new(encoded))
    } else {
        Verdict::Invalid(Arc::new(Evidence::new(*commitment, chunks.into_iter().collect())))
    })
}

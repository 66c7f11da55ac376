//! The verdict on a block.
//!
//! Any `k` chunks lie on exactly one codeword, so decoding never fails, and never notices a lie. The
//! lie shows afterwards. If the root commits to a codeword, every choice of `k` chunks decodes to
//! that codeword, and its tree matches. If it does not, no codeword's tree can match, whichever
//! chunks were chosen. So every node reaches the same verdict alone.

use std::sync::Arc;

use rayon::prelude::*;

use crate::{
    Chunk, Commitment, Encoded, Evidence, Layout, MIN_TASK_BYTES, Pieces,
    buffer::Buffer,
    code::{self, Row},
    encoded::Chunks,
};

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

/// Gets memory ready for rebuilding or encoding blocks of these layouts, one after another, on the
/// current rayon pool. Then none need wait for the system to find it.
pub fn prepare(layouts: &[Layout]) {
    crate::buffer::pass_over_spares();
    let Some(&largest) = layouts.iter().max_by_key(|layout| layout.block_bytes()) else { return };
    let half =
        |layout: &Layout| Buffer::for_overwriting((layout.k() as usize + 1) * layout.chunk_bytes());
    let halves = Vec::from_iter(layouts.iter().chain(layouts).map(half));
    drop((halves, code::work_areas(largest)));
}

/// Reaches the verdict on a block from `k` or more of its chunks, on the current rayon pool.
///
/// Duplicates, and chunks that were checked against another root, are ignored. Each chunk knows the
/// proof that checked it, so `pieces.proofs` may be left empty.
pub fn rebuild(commitment: &Commitment, mut pieces: Pieces) -> Result<Verdict, TooFew> {
    rebuild_from(commitment, &mut pieces.chunks)
}

/// [`rebuild()`], which leaves the chunks that it used in `checked`. Freeing those takes a tenth as long
/// as the rebuild, and the caller can do that once the verdict is on its way.
pub fn rebuild_from(commitment: &Commitment, checked: &mut Vec<Chunk>) -> Result<Verdict, TooFew> {
    let layout = commitment.layout();
    *checked = choose(commitment, std::mem::take(checked))?;
    if let Some(encoded) = Encoded::verify(commitment, decode(layout, checked), checked) {
        return Ok(Verdict::Available(Arc::new(encoded)));
    }
    Ok(Verdict::Invalid(Arc::new(Evidence::new(*commitment, checked.drain(..).collect()))))
}

/// Exactly `k` distinct chunks of this root, in order. Originals are preferred: with all of them,
/// there is nothing to decode.
fn choose(commitment: &Commitment, chunks: Vec<Chunk>) -> Result<Vec<Chunk>, TooFew> {
    let need = commitment.layout().k();
    let mut chunks = distinct(commitment, chunks);
    if chunks.len() < need as usize {
        return Err(TooFew { have: chunks.len() as u32, need });
    }
    chunks.truncate(need as usize);
    Ok(chunks)
}

/// The distinct chunks of this root, in order.
pub(crate) fn distinct(commitment: &Commitment, mut chunks: Vec<Chunk>) -> Vec<Chunk> {
    chunks.retain(|chunk| chunk.proof().root() == commitment.root());
    chunks.sort_by_cached_key(Chunk::index);
    chunks.dedup_by_key(|chunk| chunk.index());
    chunks
}

/// The codeword through the chosen chunks: the originals in `head`, and the parity in `tail`.
///
/// The chosen chunks are copied too, so that the result does not pin the packets they came in.
fn decode(layout: Layout, checked: &[Chunk]) -> Chunks {
    let chunk_bytes = layout.chunk_bytes();
    let mut given = vec![None; layout.n() as usize];
    for chunk in checked {
        given[chunk.index() as usize] = Some(&chunk.bytes()[..]);
    }

    let [mut head, mut tail] =
        [(); 2].map(|()| Buffer::for_overwriting(layout.k() as usize * chunk_bytes));
    let places = head.par_chunks_mut(chunk_bytes).chain(tail.par_chunks_mut(chunk_bytes));
    let rows =
        places.zip(given).with_min_len(MIN_TASK_BYTES / chunk_bytes).map(|(place, given)| {
            let Some(bytes) = given else { return Row::Missing(place) };
            place.copy_from_slice(bytes);
            Row::Known(place)
        });
    let mut originals: Vec<_> = rows.collect();
    let parity = originals.split_off(layout.k() as usize);
    code::complete(parity.len(), originals.into_iter(), parity.into_iter());
    Chunks { head: head.freeze(), tail: tail.freeze() }
}

//! The verdict on a block.
//!
//! Any `k` chunks lie on exactly one codeword, so decoding never fails, and never notices a lie. The
//! lie shows afterwards. If the root commits to a codeword, every choice of `k` chunks decodes to
//! that codeword, and its tree matches. If it does not, no codeword's tree can match, whichever
//! chunks were chosen. So every node reaches the same verdict alone.

use std::ops::Range;
use std::sync::Arc;

use rayon::ThreadPool;

use crate::{
    Chunk, Commitment, Encoded, Evidence, Layout, Pieces,
    buffer::{Buffer, MIN_KEPT_BYTES},
    code::bands::{Codeword, MAX_SERIAL_BYTES},
    commitment::distinct,
    early::FirstPass,
    encoded::{self, Chunks},
    hash::Hash,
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

/// False for a short block, whose memory comes from the heap. [`prepare`] does no work for it.
pub fn needs_preparing(layout: &Layout) -> bool {
    layout.block_bytes() >= MIN_KEPT_BYTES as u64
}

/// True for a block that is coded on the calling thread alone, which then need not be of a pool.
pub fn is_serial(layout: &Layout) -> bool {
    layout.k() as usize * layout.chunk_bytes() <= MAX_SERIAL_BYTES
}

/// Gets memory ready for rebuilding or encoding blocks of these layouts, one after another, on the
/// current rayon pool. Then none need wait for the system to find it.
pub fn prepare(layouts: &[Layout]) {
    drop(halves(layouts));
}

/// Does as [`prepare`], and adds the work areas for mending a [`Draft`](crate::Draft), which take 4 MB a thread.
pub fn prepare_for_draft(layouts: &[Layout]) {
    let largest = layouts.iter().copied().max_by_key(|layout| layout.block_bytes());
    drop((halves(layouts), largest.filter(needs_preparing).map(crate::draft::work_areas)));
}

fn halves(layouts: &[Layout]) -> Vec<Buffer> {
    crate::buffer::pass_over_spares();
    let layouts = layouts.iter().copied().filter(needs_preparing);
    layouts.clone().chain(layouts).map(Chunks::half).collect()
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
    Ok(judge(commitment, decode(layout, checked), checked))
}

/// The verdict that the codeword through `k` checked chunks gives.
fn judge(
    commitment: &Commitment,
    (chunks, leaves): (Chunks, Vec<Hash>),
    checked: &mut Vec<Chunk>,
) -> Verdict {
    match Encoded::verify(commitment, chunks, leaves) {
        Some(encoded) => Verdict::Available(Arc::new(encoded)),
        None => Verdict::Invalid(Arc::new(Evidence::new(*commitment, checked.drain(..).collect()))),
    }
}

/// A rebuild from a block's originals, which begins on a pool while they still arrive. It is of no use if any is lacking.
pub struct Rebuilder {
    commitment: Commitment,
    pass: FirstPass,
}

impl Rebuilder {
    /// It takes twice the block's memory at once.
    pub fn new(commitment: Commitment, pool: Arc<ThreadPool>) -> Self {
        Self { commitment, pass: FirstPass::new(commitment.layout(), pool) }
    }

    /// Goes on for as long as `held` can give all the chunks of the next range, in order. It never waits.
    pub fn advance(&mut self, mut held: impl FnMut(Range<u32>) -> Option<Vec<Chunk>>) {
        while let Range { start, end } = self.pass.next_task()
            && start < end
            && let Some(chunks) = held(start as u32..end as u32)
            && self.are_chunks(&chunks, start as u32..end as u32)
        {
            self.pass.start_task(chunks);
        }
    }

    fn are_chunks(&self, chunks: &[Chunk], indexes: Range<u32>) -> bool {
        chunks.iter().map(Chunk::index).eq(indexes)
            && chunks.iter().all(|chunk| chunk.proof().root() == self.commitment.root())
    }

    /// Has the pool give `then` what [`rebuild_from`] would, if `checked` are all the originals in order. Otherwise it
    /// gives them back. It never waits.
    pub fn finish(
        mut self,
        mut checked: Vec<Chunk>,
        then: impl FnOnce(Verdict, Vec<Chunk>) + Send + 'static,
    ) -> Result<(), Vec<Chunk>> {
        if !self.are_chunks(&checked, 0..self.commitment.layout().k()) {
            return Err(checked);
        }
        self.advance(|range| Some(checked[range.start as usize..range.end as usize].to_vec()));
        let (commitment, pool) = (self.commitment, self.pass.pool.clone());
        self.pass.end(move |written| {
            pool.spawn_fifo(move || {
                then(judge(&commitment, written.complete(), &mut checked), checked);
            });
        });
        Ok(())
    }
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

/// The codeword through the chosen chunks, and its leaves.
///
/// The chosen chunks are copied too, so that the result does not pin the packets they came in.
fn decode(layout: Layout, checked: &[Chunk]) -> (Chunks, Vec<Hash>) {
    let mut known = vec![None; layout.n() as usize];
    for chunk in checked {
        known[chunk.index() as usize] = Some(&chunk.bytes()[..]);
    }
    let [mut originals, mut parity] = [layout; 2].map(Chunks::half);
    let codeword = Codeword { known: &known, originals: Some(&mut originals), parity: &mut parity };
    let leaves = encoded::complete(codeword, checked);
    (Chunks::of_halves(layout, [originals, parity]), leaves)
}

//! A whole encoded block: the proposer's after encoding, and everyone else's after rebuilding.
//!
//! It holds the block once, the parity once and every proof, a little over twice the block in all.
//! Chunks and proofs are handed out as views of those buffers, so serving copies nothing.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use rayon::prelude::*;

use crate::{
    Chunk, Commitment, Layout, MIN_TASK_BYTES, Proof, TooLarge,
    buffer::Buffer,
    code::shape::{Shape, room},
    hash::{self, Hash},
    tree::Tree,
};

/// Chunks are hashed this many at a time: a multiple of any processor's SIMD lanes.
const BATCH_CHUNKS: usize = 64;

/// A block with all its chunks and proofs.
pub struct Encoded {
    pub(crate) commitment: Commitment,
    pub(crate) block: Bytes,
    pub(crate) chunks: Chunks,
    pub(crate) proofs: Vec<Proof>,
}

/// All `n` chunks, end to end, in two buffers so that the first can be the block itself.
pub(crate) struct Chunks {
    pub(crate) head: Bytes,
    pub(crate) tail: Bytes,
}

/// Encodes a block and commits to it, on the current rayon pool. The block is not copied.
pub fn encode(block: Bytes) -> Result<Encoded, TooLarge> {
    let layout = Layout::of(block.len() as u64)?;
    let chunk_bytes = layout.chunk_bytes();
    let head = block.slice(..block.len() / chunk_bytes * chunk_bytes);

    let k = layout.k() as usize;
    let padded_bytes = k * chunk_bytes - head.len();
    let mut tail = Buffer::for_overwriting(padded_bytes + room(k) * chunk_bytes);
    let (padded, parity) = tail.split_at_mut(padded_bytes);
    padded.fill(0);
    padded[..block.len() - head.len()].copy_from_slice(&block[head.len()..]);
    let originals = head.chunks(chunk_bytes).chain(padded.chunks(chunk_bytes));
    let leaves = add_parity(originals, parity, &[]);
    let tail = tail.freeze().slice(..padded_bytes + k * chunk_bytes);
    Ok(Encoded::commit(layout, block, Chunks { head, tail }, leaves))
}

/// Computes the parity of these originals, and gives the leaves of all chunks. Those in `checked`
/// (in order of index) are not hashed again.
pub(crate) fn add_parity<'a>(
    originals: impl Iterator<Item = &'a [u8]>,
    parity: &mut [u8],
    checked: &[Chunk],
) -> Vec<Hash> {
    let originals = Vec::from_iter(originals);
    let (k, shape) = (originals.len(), Shape::new(originals.len(), originals[0].len()));
    let mut leaves = vec![Hash::default(); 2 * k];
    shape.begin_encoding(0, &originals, parity, &mut leaves[..k], |first, run, leaves| {
        hash_run(first, run, leaves, checked);
    });
    shape.end_encoding(parity, &mut leaves[k..]);
    leaves
}

/// Fills in the leaves of a run of chunks, of which the first has the index `first`.
pub(crate) fn hash_run(first: usize, run: &[&[u8]], leaves: &mut [Hash], checked: &[Chunk]) {
    let earlier = checked.partition_point(|chunk| (chunk.index() as usize) < first);
    let mut checked = checked[earlier..].iter().peekable();
    let mut unhashed = Vec::with_capacity(run.len());
    for ((index, &bytes), leaf) in (first as u32..).zip(run).zip(leaves) {
        match checked.next_if(|chunk| chunk.index() == index) {
            Some(chunk) => *leaf = *chunk.leaf(),
            None => unhashed.push((bytes, leaf)),
        }
    }
    hash::fill_leaves(unhashed);
}

impl Encoded {
    /// Commits to any `n` chunks, whether or not they encode a block, as a lying proposer would.
    /// [`block`](Self::block) is then just the first `len` bytes of the chunks.
    ///
    /// # Panics
    /// If the number or length of the chunks is not that of `Layout::of(len)`.
    pub fn commit_unchecked(len: u64, chunks: Vec<Bytes>) -> Result<Self, TooLarge> {
        let layout = Layout::of(len)?;
        assert_eq!(chunks.len(), layout.n() as usize, "the number of chunks");
        assert!(chunks.iter().all(|chunk| chunk.len() == layout.chunk_bytes()), "a chunk's length");
        let head = Bytes::from(chunks.concat());
        let block = head.slice(..len as usize);
        let chunks = Chunks { head, tail: Bytes::new() };
        let leaves = chunks.leaves(layout, &[]);
        Ok(Self::commit(layout, block, chunks, leaves))
    }

    /// Builds the tree over the `leaves` of `chunks`.
    pub(crate) fn commit(layout: Layout, block: Bytes, chunks: Chunks, leaves: Vec<Hash>) -> Self {
        let tree = Tree::new(layout, leaves);
        let (commitment, proofs) = Commitment::with_proofs(layout, &tree);
        Self { commitment, block, chunks, proofs }
    }

    /// The block in `chunks`, which must be a codeword with these `leaves`, if `commitment` is to that block.
    pub(crate) fn verify(
        commitment: &Commitment,
        chunks: Chunks,
        leaves: Vec<Hash>,
    ) -> Option<Self> {
        let layout = commitment.layout();
        let block = chunks.head.slice(..layout.block_bytes() as usize);
        let is_padded = chunks.head[block.len()..].iter().all(|&padding| padding == 0);
        let encoded = is_padded.then(|| Self::commit(layout, block, chunks, leaves));
        encoded.filter(|encoded| encoded.commitment == *commitment)
    }

    /// The commitment to this block.
    pub fn commitment(&self) -> Commitment {
        self.commitment
    }

    /// The block's bytes.
    pub fn block(&self) -> Bytes {
        self.block.clone()
    }

    /// Chunk `index`, which must be below `n`.
    pub fn chunk(&self, index: u32) -> Chunk {
        let layout = self.commitment.layout();
        self.proofs[layout.group_of(index) as usize].trust(index, self.chunks.get(layout, index))
    }

    /// The bytes of a run of chunks, end to end, in two parts of which either may be empty. The run
    /// must end at or before `n`.
    pub fn run_bytes(&self, run: Range<u32>) -> [&[u8]; 2] {
        let chunk_bytes = self.commitment.layout().chunk_bytes();
        let start = run.start as usize * chunk_bytes;
        let end = run.end as usize * chunk_bytes;
        let Chunks { head, tail } = &self.chunks;
        [
            &head[start.min(head.len())..end.min(head.len())],
            &tail[start.saturating_sub(head.len())..end.saturating_sub(head.len())],
        ]
    }

    /// The bytes of chunk `index` alone, which is all that a relay needs. It panics likewise.
    pub fn chunk_bytes(&self, index: u32) -> Bytes {
        self.chunks.get(self.commitment.layout(), index)
    }

    /// The proof of `group`, which must be below `groups`.
    pub fn proof(&self, group: u32) -> Proof {
        self.proofs[group as usize].clone()
    }
}

impl fmt::Debug for Encoded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Encoded").field(&self.commitment).finish()
    }
}

impl Chunks {
    /// Memory in which to code the originals, or the parity.
    pub(crate) fn half(layout: Layout) -> Buffer {
        // One more chunk lets `encode` use the same memory, for its last original and the parity.
        Buffer::for_overwriting((room(layout.k() as usize) + 1) * layout.chunk_bytes())
    }

    /// The chunks in a [half](Self::half) for the originals, and one for the parity.
    pub(crate) fn of_halves(layout: Layout, halves: [Buffer; 2]) -> Self {
        let [head, tail] =
            halves.map(|it| it.freeze().slice(..layout.k() as usize * layout.chunk_bytes()));
        Self { head, tail }
    }

    fn get(&self, layout: Layout, index: u32) -> Bytes {
        let start = index as usize * layout.chunk_bytes();
        let (buffer, start) = match start.checked_sub(self.head.len()) {
            None => (&self.head, start),
            Some(start) => (&self.tail, start),
        };
        buffer.slice(start..start + layout.chunk_bytes())
    }

    /// Hashes all chunks but those in `checked`, which are in order of index.
    pub(crate) fn leaves(&self, layout: Layout, checked: &[Chunk]) -> Vec<Hash> {
        let mut leaves = vec![Hash::default(); layout.n() as usize];
        let chunks = [&self.head, &self.tail].map(|buffer| buffer.chunks(layout.chunk_bytes()));
        let chunks = Vec::from_iter(chunks.into_iter().flatten());
        let runs = chunks.par_chunks(BATCH_CHUNKS).zip(leaves.par_chunks_mut(BATCH_CHUNKS));
        runs.enumerate()
            .with_min_len(MIN_TASK_BYTES / layout.chunk_bytes() / BATCH_CHUNKS)
            .for_each(|(nth, (run, leaves))| hash_run(nth * BATCH_CHUNKS, run, leaves, checked));
        leaves
    }
}

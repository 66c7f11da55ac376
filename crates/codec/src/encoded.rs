//! A whole encoded block.

use std::fmt;

use bytes::Bytes;
use rayon::prelude::*;

use crate::{Chunk, Commitment, Layout, Proof, TooLarge, hash, tree::Tree};

/// A block with all its chunks and proofs.
pub struct Encoded {
    commitment: Commitment,
    block: Bytes,
    chunks: Vec<Bytes>,
    proofs: Vec<Proof>,
}

/// Encodes a block and commits to it.
pub fn encode(block: Bytes) -> Result<Encoded, TooLarge> {
    let layout = Layout::of(block.len() as u64)?;
    let k = layout.k() as usize;
    let mut padded = block.to_vec();
    padded.resize(k * layout.chunk_bytes(), 0);
    let originals = padded.chunks(layout.chunk_bytes());
    let parity = reed_solomon_simd::encode(k, k, originals.clone()).expect("layouts are valid");
    let chunks = originals.map(Bytes::copy_from_slice).chain(parity.into_iter().map(Bytes::from));
    Encoded::commit_unchecked(layout.block_bytes(), chunks.collect())
}

impl Encoded {
    /// Commits to any `n` chunks, whether or not they encode a block, as a lying proposer would.
    ///
    /// # Panics
    /// If the number or length of the chunks is not that of `Layout::of(len)`.
    pub fn commit_unchecked(len: u64, chunks: Vec<Bytes>) -> Result<Self, TooLarge> {
        let layout = Layout::of(len)?;
        assert_eq!(chunks.len(), layout.n() as usize);
        assert!(chunks.iter().all(|chunk| chunk.len() == layout.chunk_bytes()));
        let tree = Tree::new(layout, chunks.par_iter().map(|chunk| hash::leaf(chunk)).collect());
        let (commitment, proofs) = Commitment::with_proofs(layout, &tree);
        let block = Bytes::from(chunks[..layout.k() as usize].concat()).slice(..len as usize);
        Ok(Self { commitment, block, chunks, proofs })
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
        let group = self.commitment.layout().group_of(index);
        self.proofs[group as usize].trust(index, self.chunks[index as usize].clone())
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

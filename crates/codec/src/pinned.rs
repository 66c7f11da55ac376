//! Blocks that stay in memory for good, for a simulator in which a thousand nodes share one.
//!
//! A pinned block's memory is never written or freed. So bytes that lie at the address of one of its
//! pieces are that piece, which was hashed when the block was encoded, and need not be hashed again.
//! Bytes from anywhere else, be they a faithful copy or a corrupt one, are checked as ever. Nothing
//! that has come from a socket or a disk can be at such an address.

use std::collections::BTreeMap;
use std::sync::{PoisonError, RwLock};

use bytes::Bytes;

use crate::encoded::Chunks;
use crate::{Commitment, Encoded, Layout, Root};

static BLOCKS: RwLock<BTreeMap<Root, Pinned>> = RwLock::new(BTreeMap::new());

/// Where one block's pieces are.
#[derive(Clone, Copy)]
pub(crate) struct Pinned {
    /// All `n` chunks, end to end.
    chunks: &'static [u8],
    proofs: &'static [Vec<u8>],
}

impl Pinned {
    /// The pinned block of this root, if `bytes` are its own proof of `group`.
    pub(crate) fn with_proof(root: Root, group: u32, bytes: &[u8]) -> Option<Self> {
        let pinned = *BLOCKS.read().unwrap_or_else(PoisonError::into_inner).get(&root)?;
        std::ptr::eq(pinned.proofs[group as usize].as_slice(), bytes).then_some(pinned)
    }

    /// Whether `bytes` are its own chunk `index`.
    pub(crate) fn has_chunk(self, layout: Layout, index: u32, bytes: &[u8]) -> bool {
        let start = index as usize * layout.chunk_bytes();
        std::ptr::eq(&self.chunks[start..start + layout.chunk_bytes()], bytes)
    }

    fn copy_of(encoded: &Encoded) -> Self {
        let layout = encoded.commitment().layout();
        let proofs = (0..layout.groups()).map(|group| encoded.proof(group).bytes().to_vec());
        Self {
            chunks: encoded.run_bytes(0..layout.n()).concat().leak(),
            proofs: Vec::from_iter(proofs).leak(),
        }
    }

    fn to_encoded(self, commitment: Commitment) -> Encoded {
        let head = Bytes::from_static(self.chunks);
        let proofs = (0..).zip(self.proofs);
        Encoded {
            commitment,
            block: head.slice(..commitment.layout().block_bytes() as usize),
            chunks: Chunks { head, tail: Bytes::new() },
            proofs: proofs
                .map(|(group, bytes)| commitment.trust(group, Bytes::from_static(bytes)))
                .collect(),
        }
    }
}

impl Encoded {
    /// A copy whose pieces pass their checks without being hashed, and are shared without counting
    /// references. **Its memory is never freed**, though one root is copied only once.
    pub fn pinned(&self) -> Self {
        let mut blocks = BLOCKS.write().unwrap_or_else(PoisonError::into_inner);
        let pinned = blocks.entry(self.commitment.root()).or_insert_with(|| Pinned::copy_of(self));
        pinned.to_encoded(self.commitment)
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use crate::{Encoded, Rejected, encode};

    fn pinned(seed: u32) -> Encoded {
        let block = Vec::from_iter((seed..seed + 50_000).flat_map(u32::to_le_bytes));
        encode(block.into()).unwrap().pinned()
    }

    fn flipped(bytes: &Bytes) -> Bytes {
        let mut bytes = bytes.to_vec();
        bytes[5] ^= 1;
        bytes.into()
    }

    #[test]
    fn a_pinned_block_has_the_pieces_that_its_root_commits_to() {
        let block = pinned(0);
        let commitment = block.commitment();
        assert_eq!(encode(block.block()).unwrap().commitment(), commitment);
        for index in 0..commitment.layout().n() {
            let group = commitment.layout().group_of(index);
            let copy = Bytes::copy_from_slice(block.proof(group).bytes());
            let proof = commitment.check_proof(group, copy).unwrap();
            assert!(proof.check_chunk(index, block.chunk(index).bytes().clone()).is_ok());
        }
    }

    #[test]
    fn only_the_very_piece_passes_unhashed() {
        let (block, other) = (pinned(1), pinned(2));
        let check_proof = |bytes: &Bytes| block.commitment().check_proof(0, bytes.clone());
        assert_eq!(check_proof(&flipped(block.proof(0).bytes())), Err(Rejected::Hash));
        assert_eq!(check_proof(block.proof(1).bytes()), Err(Rejected::Hash));
        assert_eq!(check_proof(other.proof(0).bytes()), Err(Rejected::Hash));

        let proof = check_proof(block.proof(0).bytes()).unwrap();
        let check_chunk = |bytes: &Bytes| proof.check_chunk(0, bytes.clone()).map(drop);
        assert_eq!(check_chunk(block.chunk(0).bytes()), Ok(()));
        assert_eq!(check_chunk(&Bytes::copy_from_slice(block.chunk(0).bytes())), Ok(()));
        assert_eq!(check_chunk(&flipped(block.chunk(0).bytes())), Err(Rejected::Hash));
        assert_eq!(check_chunk(block.chunk(1).bytes()), Err(Rejected::Hash));
        assert_eq!(check_chunk(other.chunk(0).bytes()), Err(Rejected::Hash));
        assert_eq!(check_chunk(&block.chunk(0).bytes().slice(..9)), Err(Rejected::Length));
    }
}

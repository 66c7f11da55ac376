//! Hashing chunks and proofs before they are checked.
//!
//! Sixteen chunks are hashed side by side in twice the time of one. A node therefore hashes what has arrived
//! in batches, on any thread, before it knows which block each chunk is of.

use bytes::Bytes;

use crate::hash::{self, HASH_BYTES, Hash};
use crate::tree;

/// The leaves of a full group of a long block. Other proofs are few or short.
const GROUP_LEAVES: usize = 32;
/// No tree is deeper, since a group's number has 16 bits on the wire.
const MAX_PATH_LEN: usize = 16;

/// Unchecked bytes, with the hash that [`Proof::check_hashed`](crate::Proof::check_hashed) or
/// [`Commitment::check_hashed_proof`](crate::Commitment::check_hashed_proof) compares.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hashed {
    pub(crate) bytes: Bytes,
    digest: Digest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Digest {
    Leaf(Hash),
    /// The top of the tree, if the bytes are the proof of a full group with this number.
    Top(u16, Hash),
}

impl Hashed {
    /// Hashes the proof of a `group`, if it has the length that one of a long block would.
    pub fn proof(group: u16, bytes: Bytes) -> Option<Self> {
        let (leaves, path) = bytes.as_chunks::<HASH_BYTES>().0.split_at_checked(GROUP_LEAVES)?;
        let top = (path.len() <= MAX_PATH_LEN).then(|| tree::climb(group.into(), leaves, path))?;
        Some(Self { bytes, digest: Digest::Top(group, top) })
    }

    pub(crate) fn chunk(bytes: Bytes) -> Self {
        Self { digest: Digest::Leaf(hash::leaf(&bytes)), bytes }
    }

    /// The bytes that were hashed.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// True if the bytes were hashed as a chunk, and have this leaf.
    pub(crate) fn has_leaf(&self, leaf: &Hash) -> bool {
        matches!(&self.digest, Digest::Leaf(own) if own == leaf)
    }

    /// True if the bytes were hashed as the proof of this group with so many `leaves`, and lead to this `top`.
    pub(crate) fn leads_to(&self, group: u32, leaves: usize, top: Hash) -> bool {
        leaves == GROUP_LEAVES
            && group.try_into().is_ok_and(|it| self.digest == Digest::Top(it, top))
    }

    /// Moves the bytes to an allocation of their own, and gives them.
    pub fn unshare(&mut self) -> Bytes {
        self.bytes = Bytes::copy_from_slice(&self.bytes);
        self.bytes.clone()
    }

    /// Hashes each of `chunks`. Neighbours of equal length are hashed side by side.
    pub fn all(chunks: Vec<Bytes>) -> impl Iterator<Item = Self> {
        let leaves = hash::leaves(&Vec::from_iter(chunks.iter().map(|bytes| &bytes[..])));
        chunks
            .into_iter()
            .zip(leaves)
            .map(|(bytes, leaf)| Self { bytes, digest: Digest::Leaf(leaf) })
    }
}

//! Hashing chunks before they are checked.
//!
//! Sixteen chunks are hashed side by side in twice the time of one. A node therefore hashes what has arrived
//! in batches, on any thread, before it knows which block each chunk is of.

use bytes::Bytes;

use crate::hash::{self, Hash};

/// Unchecked bytes, with the hash that [`Proof::check_hashed`](crate::Proof::check_hashed) compares.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hashed {
    pub(crate) bytes: Bytes,
    pub(crate) leaf: Hash,
}

impl Hashed {
    /// Moves the bytes to an allocation of their own, and gives them.
    pub fn unshare(&mut self) -> Bytes {
        self.bytes = Bytes::copy_from_slice(&self.bytes);
        self.bytes.clone()
    }

    /// Hashes each of `chunks`. Neighbours of equal length are hashed side by side.
    pub fn all(chunks: Vec<Bytes>) -> impl Iterator<Item = Self> {
        let leaves = hash::leaves(&Vec::from_iter(chunks.iter().map(|bytes| &bytes[..])));
        chunks.into_iter().zip(leaves).map(|(bytes, leaf)| Self { bytes, leaf })
    }
}

//! How a block is cut into chunks and groups.
//!
//! Everything here follows from the block's length alone. A proposer has no parameter to choose, so
//! the same bytes always have the same root, and nobody can be handed an absurd shape to decode.

use std::ops::Range;

use crate::{code::shape::Shape, hash::HASH_BYTES};

/// The longest block. A node holds twice this for each block that it serves.
pub const MAX_BLOCK_BYTES: u64 = 256 << 20;

/// The longest chunk that fits, with its headers, in a 1,500-byte packet. No proof is longer.
pub const PACKET_CHUNK_BYTES: usize = 1408;

/// The code works on runs of 32 two-byte symbols, so every chunk is a whole number of them.
pub(crate) const COLUMN_BYTES: usize = 64;

/// Even an empty block has enough chunks for each of up to 32 lanes to hold two.
const MIN_K: usize = 32;

/// The field has 65,536 elements, and each of the 2k chunks needs its own.
const MAX_K: usize = 32_768;

pub(crate) const MAX_CHUNK_BYTES: usize = MAX_BLOCK_BYTES as usize / MAX_K;

/// Groups are dealt among up to 32 lanes, which should get at least two each.
const MIN_GROUPS: u32 = 2 * MIN_K as u32;

/// 32 leaf hashes and the longest path (11 hashes) just fit in one packet.
const MAX_GROUP_SIZE: u32 = 32;

/// A block longer than [`MAX_BLOCK_BYTES`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the block has {bytes} bytes, but the limit is {MAX_BLOCK_BYTES}: split it")]
pub struct TooLarge {
    /// The length that was refused.
    pub bytes: u64,
}

/// The shape of a block's encoding: `n` chunks of equal length, of which any `k` rebuild it.
///
/// Chunks `0..k` are the block itself, padded with zeros, and chunks `k..n` are parity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Layout {
    block_bytes: u32,
    chunk_bytes: u32,
    k: u32,
    group_size: u32,
}

impl Layout {
    /// The one layout of a block of `len` bytes.
    pub fn of(len: u64) -> Result<Self, TooLarge> {
        if len > MAX_BLOCK_BYTES {
            return Err(TooLarge { bytes: len });
        }
        let len = len as usize;
        let shortest_for = |k: usize| len.div_ceil(k).max(1).next_multiple_of(COLUMN_BYTES);
        let chunk_bytes = PACKET_CHUNK_BYTES.clamp(shortest_for(MAX_K), shortest_for(MIN_K));
        let k = len.div_ceil(chunk_bytes).max(MIN_K) as u32;
        let group_size = (1 << (2 * k / MIN_GROUPS).ilog2()).min(MAX_GROUP_SIZE);
        Ok(Self { block_bytes: len as u32, chunk_bytes: chunk_bytes as u32, k, group_size })
    }

    /// The block's length.
    pub fn block_bytes(&self) -> u64 {
        self.block_bytes.into()
    }

    /// How many chunks rebuild the block.
    pub fn k(&self) -> u32 {
        self.k
    }

    /// How many chunks there are.
    pub fn n(&self) -> u32 {
        2 * self.k
    }

    /// The length of every chunk.
    pub fn chunk_bytes(&self) -> usize {
        self.chunk_bytes as usize
    }

    /// How many consecutive chunks share a proof. The last group may have fewer.
    pub fn group_size(&self) -> u32 {
        self.group_size
    }

    /// How many groups there are: at least 64.
    pub fn groups(&self) -> u32 {
        self.n().div_ceil(self.group_size)
    }

    /// The length of a full group's proof. Only the last group's can be shorter.
    pub fn proof_bytes(&self) -> usize {
        (self.group_size as usize + self.path_len()) * HASH_BYTES
    }

    /// The length of this group's proof.
    pub fn proof_bytes_of(&self, group: u32) -> usize {
        (self.chunks_of(group).len() + self.path_len()) * HASH_BYTES
    }

    /// The group that holds chunk `index`.
    pub fn group_of(&self, index: u32) -> u32 {
        index / self.group_size
    }

    /// The chunks of `group`: none, if there is no such group.
    pub fn chunks_of(&self, group: u32) -> Range<u32> {
        let start = group.saturating_mul(self.group_size).min(self.n());
        start..(start + self.group_size).min(self.n())
    }

    /// How the block is cut for coding.
    pub(crate) fn shape(&self) -> Shape {
        Shape::new(self.k as usize, self.chunk_bytes())
    }

    /// The number of hashes on the way from any group to the top of the tree.
    pub(crate) fn path_len(&self) -> usize {
        self.groups().next_power_of_two().ilog2() as usize
    }
}

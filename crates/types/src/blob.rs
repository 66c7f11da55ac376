//! Blobs: what a proposer sends so that less of its block has to travel.
//!
//! A blob is signed and coded, and takes the lanes as a block does. It has no verdict and no
//! custody, and the swarm never looks inside it. It holds *items* that may go into the block of a
//! coming slot, a *slice* of a block that is still being written, or the *recipe* from which a receiver
//! can assemble a block out of either.

use std::ops::Range;
use std::sync::Arc;

use swell_codec::{Commitment, Encoded, Root};

use crate::{BlockId, ChainId, Header, PublicKey, SecretKey, Signature, Slot};

/// The most blobs of items for one slot.
pub const MAX_ITEM_BLOBS: usize = 160;
/// Items are taken for the current slot and for this many after it.
pub const AHEAD_SLOTS: Slot = 2;
/// The most slices of one stream.
pub const MAX_SLICES: usize = 512;
/// The longest slice, before it is compressed.
pub const MAX_SLICE_BYTES: u64 = 4 << 20;

const KIND: &[u8] = b"swell blob";

/// What a blob holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content {
    /// Items that the proposer may put in its block.
    Items,
    /// The recipe of a block.
    Recipe {
        /// The block, which has the blob's slot and proposer.
        block: Header,
        /// How many of its parity chunks most receivers will need beside the recipe.
        parity: u32,
    },
    /// A part of a block that is still being written.
    Slice(Slice),
}

/// The place of a slice in its block. A slice with no bytes says that the stream is abandoned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slice {
    /// The length of all that comes before it.
    pub offset: u32,
    /// Its own length. Its blob is shorter if it is compressed.
    pub bytes: u32,
}

impl Slice {
    /// The positions of its bytes in the block.
    pub fn range(self) -> Range<u64> {
        u64::from(self.offset)..u64::from(self.offset) + u64::from(self.bytes)
    }
}

impl Content {
    /// The place of the slice, if the blob is one.
    pub fn slice(&self) -> Option<Slice> {
        match *self {
            Self::Slice(slice) => Some(slice),
            _ => None,
        }
    }

    /// The header of the block, if the blob is its recipe.
    pub fn block(&self) -> Option<&Header> {
        match self {
            Self::Recipe { block, .. } => Some(block),
            _ => None,
        }
    }
}

/// A blob's commitment, with a signature that has yet to be checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlobHeader {
    id: BlockId,
    commitment: Commitment,
    content: Content,
    signature: Signature,
}

impl BlobHeader {
    /// Signs a header. Blobs have a signature domain of their own, so this is never equivocation.
    pub fn sign(
        chain: &ChainId,
        key: &SecretKey,
        slot: Slot,
        commitment: Commitment,
        content: Content,
    ) -> Self {
        let signature =
            key.sign(&chain.statement(KIND, name(slot, key.public(), commitment, &content)));
        Self::from_parts(slot, commitment, content, key.public(), signature)
    }

    /// A header with this signature, which is not checked.
    pub fn from_parts(
        slot: Slot,
        commitment: Commitment,
        content: Content,
        proposer: PublicKey,
        signature: Signature,
    ) -> Self {
        Self { id: name(slot, proposer, commitment, &content), commitment, content, signature }
    }

    /// Whether the key that it names signed it for `chain`. A recipe's block has its own signature.
    pub fn is_signed(&self, chain: &ChainId) -> bool {
        self.id.proposer.signed(&chain.statement(KIND, self.id), &self.signature)
    }

    /// The name by which messages refer to the blob. No block can have it.
    pub fn id(&self) -> BlockId {
        self.id
    }

    /// The commitment to the blob's own bytes.
    pub fn commitment(&self) -> Commitment {
        self.commitment
    }

    /// What it holds.
    pub fn content(&self) -> &Content {
        &self.content
    }

    /// The key that it names as its signer.
    pub fn proposer(&self) -> PublicKey {
        self.id.proposer
    }

    /// The proposer's signature over the blob's name.
    pub fn signature(&self) -> Signature {
        self.signature
    }
}

/// A hash of all that the signature must bind, in a domain that no block's root is in.
fn name(slot: Slot, proposer: PublicKey, commitment: Commitment, content: &Content) -> BlockId {
    let mut hasher = blake3::Hasher::new_derive_key("swell 1 blob");
    hasher.update(commitment.root().as_bytes());
    match content {
        Content::Items => &mut hasher,
        Content::Recipe { block, parity } => {
            hasher.update(block.commitment.root().as_bytes()).update(&parity.to_be_bytes())
        }
        Content::Slice(Slice { offset, bytes }) => {
            hasher.update(&offset.to_be_bytes()).update(&bytes.to_be_bytes())
        }
    };
    BlockId { slot, proposer, root: Root::from_bytes(*hasher.finalize().as_bytes()) }
}

/// A recipe, as its proposer's driver hands it over.
#[derive(Clone, Debug)]
pub struct Recipe {
    /// The recipe's bytes, encoded as any block's are.
    pub blob: Arc<Encoded>,
    /// How many of the block's parity chunks most receivers will need beside it.
    pub parity: u32,
}

//! What a node tells its chain and its clients.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use swell_codec::{Evidence, Root, Verdict};

use crate::{BlockId, Certificate, Header, Offence, PeerId, PublicKey, Receipt};

/// A verdict, as a client wants it.
#[derive(Clone, Debug)]
pub enum Answer {
    /// These bytes re-encode to the root.
    Available(Bytes),
    /// No bytes do. The evidence is absent if it has left memory and is not on disk.
    Invalid(Option<Arc<Evidence>>),
}

impl From<&Verdict> for Answer {
    fn from(verdict: &Verdict) -> Self {
        match verdict {
            Verdict::Available(encoded) => Self::Available(encoded.block()),
            Verdict::Invalid(evidence) => Self::Invalid(Some(evidence.clone())),
        }
    }
}

/// News for the chain.
#[derive(Clone, Debug)]
pub enum Event {
    /// A header, signed by its slot's proposer, was seen for the first time.
    Announced(Box<Header>, PublicKey),
    /// The block was rebuilt and checked, or published here.
    Available(BlockId, Timing),
    /// The block's encoding is inconsistent.
    Invalid(BlockId),
    /// A block has its verdict, and no proposer's header gives it a slot. It says whether it is valid.
    Verdict(Root, bool),
    /// Too few chunks have come in a slot's time. It may still become available.
    Missing(BlockId),
    /// Chunks are on disk. The receipt covers all that this node keeps of the block.
    Custody {
        /// The root, and the slot that the receipt is signed for.
        block: BlockId,
        /// False if no proposer's header gives the root a slot, so that the slot is this node's own.
        has_header: bool,
        /// The receipt.
        receipt: Box<Receipt>,
    },
    /// This node's own block no longer needs it.
    Dispersed(Arc<Certificate>),
    /// A proposer signed both of these for one slot.
    Equivocation(Box<[Header; 2]>),
    /// This block gets no verdict unless a client asks for it, since two others of its proposer and slot are kept.
    Skipped(BlockId),
    /// A peer looks for this root, of which this node knows nothing. The chain may have its block.
    Wanted(Root),
    /// A peer is dropped for a time.
    Banned(PeerId, Offence),
}

/// Where a block's time went at this node, counted from the first sight of its header.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Timing {
    /// Until the first checked chunk.
    pub first_chunk: Duration,
    /// Until the k-th.
    pub last_chunk: Duration,
    /// Until the verdict.
    pub verdict: Duration,
}

/// What a node can say of a block that it does not have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Absence {
    /// It has not come, and may yet.
    Missing,
    /// It is past retention.
    Expired,
    /// It has the block, or has given its verdict, or its disk may have it. Ask again.
    Held,
    /// It has not caught up with its peers, or lacks the evidence for another answer. Ask again.
    CatchingUp,
    /// The root is of a block with so many bytes, which is over this node's limit, and too few vouch for it.
    TooLarge(u64),
}

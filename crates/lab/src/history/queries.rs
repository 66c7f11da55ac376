//! A client's question, and its node's reply, as a history has them. Keys appear as the validators' numbers.

use serde::{Deserialize, Serialize};

use super::{Answer, Digest};

/// What a client asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant's comment explains its fields")]
pub enum Question {
    /// The verdict on a root, whose `slot` it may name.
    Block { root: Digest, slot: Option<u64> },
    /// A root's header in this `slot`, or its latest.
    Header { root: Digest, slot: Option<u64> },
    /// A slot's proposers and blocks.
    SlotBlocks { slot: u64 },
    /// How one proposer's stream of a slot ends.
    StreamEnd { slot: u64, proposer: usize },
    /// A certificate for a root's block in this `slot`, or for its latest, with a third of the stake or `two_thirds`.
    Certificate { root: Digest, slot: Option<u64>, two_thirds: bool },
}

impl Question {
    /// The root that it names.
    pub fn root(self) -> Option<Digest> {
        match self {
            Self::Block { root, .. }
            | Self::Header { root, .. }
            | Self::Certificate { root, .. } => Some(root),
            Self::SlotBlocks { .. } | Self::StreamEnd { .. } => None,
        }
    }

    /// The slot that it names.
    pub fn slot(self) -> Option<u64> {
        match self {
            Self::Block { slot, .. }
            | Self::Header { slot, .. }
            | Self::Certificate { slot, .. } => slot,
            Self::SlotBlocks { slot } | Self::StreamEnd { slot, .. } => Some(slot),
        }
    }

    /// True if it is about this block, among others perhaps. A get is about its root in any slot.
    pub fn covers(self, block: Signed) -> bool {
        self.root().is_none_or(|root| root == block.root)
            && (matches!(self, Self::Block { .. })
                || self.slot().is_none_or(|slot| slot == block.slot))
            && !matches!(self, Self::StreamEnd { proposer, .. } if proposer != block.proposer)
    }
}

/// A block as its header names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
pub struct Signed {
    /// Its slot.
    pub slot: u64,
    /// Its proposer. A key that no validator has is the number of nodes.
    pub proposer: usize,
    /// Its root.
    pub root: Digest,
}

/// What a node replied.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant's comment explains its fields")]
pub enum Reply {
    /// The `answer` for this root, which is available or invalid.
    Verdict { root: Digest, answer: Answer },
    /// A header, and whether the harness found that its signature `verifies`.
    Header { block: Signed, verifies: bool },
    /// A slot's list.
    SlotBlocks(List),
    /// A certificate. The harness found that it has `two_thirds` of the stake, or less, or refused it with `error`.
    Certificate { block: Signed, two_thirds: bool, error: Option<String> },
    /// The node has caught up, and it has not arrived there.
    Missing,
    /// The slot that was named is past retention.
    Expired,
    /// The proposer has withdrawn its stream.
    Withdrawn,
    /// The node gave none of those, for this `reason`: it said to ask again, or that it has no certificate.
    Declined { reason: String },
}

/// What a node says of a slot.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub struct List {
    /// Those who may publish in it.
    pub proposers: Vec<usize>,
    /// False if the node knows that there may be others.
    pub knows_all_proposers: bool,
    /// The blocks whose headers it has.
    pub blocks: Vec<Signed>,
    /// The proposers of whom it has none.
    pub unheard: Vec<usize>,
}

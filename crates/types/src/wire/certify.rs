//! The messages with which a certificate is gathered for a client.

use super::{Message, wire_enum};
use crate::{Aggregate, BlockId, Header, IndexSet, Threshold};

wire_enum! {
    /// A request for shares or for a certificate, or its answer.
    pub enum Certify {
        /// Send me your share when you have synced the block. With `lane`, also collect your lane-mates' shares.
        /// In a set without BLS keys, send your receipt with its set signed.
        0 => WantShare { block: BlockId, lane: bool },
        /// Shares of validators in one lane. From an upstream, those of a whole certificate.
        1 => Shares { block: BlockId, aggregate: Aggregate },
        /// From a follower: gather this block's certificate, and send me its `Shares` or its `Receipts`.
        2 => WantCertificate { header: Header, threshold: Threshold },
        /// Ask those of the validators at these positions that you are linked to, and send me each one's share or receipt.
        3 => WantSigners { header: Header, positions: IndexSet },
    }
}

impl Certify {
    /// The block that the message is about.
    pub fn block(&self) -> BlockId {
        match self {
            Self::WantShare { block, .. } | Self::Shares { block, .. } => *block,
            Self::WantCertificate { header, .. } | Self::WantSigners { header, .. } => header.id(),
        }
    }
}

impl From<Certify> for Message {
    fn from(message: Certify) -> Self {
        Self::Certify(Box::new(message))
    }
}

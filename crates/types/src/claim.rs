//! The reasons for which a node keeps a root. They are stored in the manifests of its segments.

use crate::wire::wire_enum;
use crate::{Header, PublicKey, Slot};

wire_enum! {
    /// One reason to keep a root. It ends when both its slots and its running time are over.
    pub enum Claim {
        /// A proposer has published the root under this header, which this node has accepted.
        0 => Published { header: Header },
        /// The chain has supplied the block. A pin with no slot cannot end.
        1 => Pinned { slot: Option<Slot> },
        /// The node has fetched the block by its root. It could not judge `header`, if it saw one.
        2 => Fetched { header: Option<Header> },
    }
}

/// Identifies a claim among those of one root. A newer claim replaces an older one with the same key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ClaimKey {
    /// A header's slot and signer.
    Published(Slot, PublicKey),
    /// The latest supply.
    Pinned,
    /// The latest fetch.
    Fetched,
}

impl Claim {
    /// The key under which this claim is stored.
    pub fn key(&self) -> ClaimKey {
        match self {
            Self::Published { header } => ClaimKey::Published(header.slot, header.proposer),
            Self::Pinned { .. } => ClaimKey::Pinned,
            Self::Fetched { .. } => ClaimKey::Fetched,
        }
    }

    /// The header that this node has accepted, if the claim has one.
    pub fn header(&self) -> Option<&Header> {
        match self {
            Self::Published { header } => Some(header),
            _ => None,
        }
    }
}

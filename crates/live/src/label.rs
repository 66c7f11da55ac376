//! What a transfer moves: a slot's block, a blob, or the chunks of a root.

use std::sync::Arc;

use swell_codec::Commitment;

use crate::wire::relay::MAX_SMALL_BYTES;
use crate::wire::{Alias, Message};
use crate::{BlobHeader, BlockId, Content, Header, PublicKey, Slot};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Label {
    Block(Arc<Header>),
    Blob(Arc<BlobHeader>),
    /// An old block. Its header, if custody gave one, only guides the choice of peers and is never sent.
    Root(Arc<(Commitment, Option<Header>)>),
}

impl Label {
    pub fn of_root(commitment: Commitment, header: Option<Header>) -> Self {
        Self::Root(Arc::new((commitment, header)))
    }

    /// Its name in messages.
    pub fn id(&self) -> BlockId {
        match self {
            Self::Block(header) => header.id(),
            Self::Blob(header) => header.id(),
            Self::Root(old) => BlockId::of_root(old.0.root()),
        }
    }

    pub fn commitment(&self) -> Commitment {
        match self {
            Self::Block(header) => header.commitment,
            Self::Blob(header) => header.commitment(),
            Self::Root(old) => old.0,
        }
    }

    /// The slot whose lanes keep its chunks. A root with no header counts as the oldest.
    pub fn slot(&self) -> Slot {
        match self {
            Self::Root(old) => old.1.map_or(0, |header| header.slot),
            _ => self.id().slot,
        }
    }

    pub fn proposer(&self) -> Option<PublicKey> {
        match self {
            Self::Block(header) => Some(header.proposer),
            Self::Blob(header) => Some(header.proposer()),
            Self::Root(old) => old.1.map(|header| header.proposer),
        }
    }

    /// The block's header, if it moves under one.
    pub fn header(&self) -> Option<&Header> {
        match self {
            Self::Block(header) => Some(header),
            _ => None,
        }
    }

    pub fn is_block(&self) -> bool {
        !matches!(self, Self::Blob(_))
    }

    /// What it holds, if it is a blob.
    pub fn content(&self) -> Option<&Content> {
        match self {
            Self::Blob(header) => Some(header.content()),
            _ => None,
        }
    }

    /// True for the blobs that go before their block: batches of items, and slices.
    pub fn is_items(&self) -> bool {
        self.content().is_some_and(|content| content.block().is_none())
    }

    /// True for a block that followers may take whole.
    pub fn is_small(&self) -> bool {
        self.header().is_some_and(|it| it.commitment.layout().block_bytes() <= MAX_SMALL_BYTES)
    }

    pub fn is_slice(&self) -> bool {
        self.content().is_some_and(|content| content.slice().is_some())
    }

    /// The message that tells a peer what our `alias` stands for.
    pub fn announcement(&self, alias: Alias) -> Message {
        match self {
            Self::Block(header) => Message::Announce(alias, Box::new(**header)),
            Self::Blob(header) => Message::AnnounceBlob(alias, header.clone()),
            Self::Root(old) => Message::AnnounceRoot(alias, old.0.root()),
        }
    }
}

impl From<Header> for Label {
    fn from(header: Header) -> Self {
        Self::Block(Arc::new(header))
    }
}

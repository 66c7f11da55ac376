//! What the feed gives, in the form that both the handle and the HTTP API give it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swell_codec::Root;
use swell_protocol::{PublicKey, Slot};
use swell_store::Cursor;

/// One item of the feed of blocks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FeedItem {
    /// A block.
    Block(FeedBlock),
    /// A header whose block cannot be given.
    Gap(FeedGap),
    /// Slots of which this node may have missed blocks.
    Outage(FeedOutage),
}

impl FeedItem {
    /// The place after this item. Store it in one transaction with what is made of the item.
    pub fn cursor(&self) -> Cursor {
        match self {
            Self::Block(FeedBlock { cursor, .. })
            | Self::Gap(FeedGap { cursor, .. })
            | Self::Outage(FeedOutage { cursor, .. }) => *cursor,
        }
    }
}

/// A block that has been checked against its root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "http", derive(utoipa::ToSchema))]
pub struct FeedBlock {
    /// Its slot.
    #[cfg_attr(feature = "http", schema(value_type = u64))]
    pub slot: Slot,
    /// Who signed it.
    #[cfg_attr(feature = "http", schema(value_type = String))]
    pub proposer: PublicKey,
    /// Its root.
    #[cfg_attr(feature = "http", schema(value_type = String))]
    pub root: Root,
    /// Its length.
    pub block_bytes: u64,
    /// True if it comes after a block of a higher slot, after its own gap, or after another of its proposer's in its slot.
    pub late: bool,
    /// The place after it.
    #[serde(with = "text")]
    #[cfg_attr(feature = "http", schema(value_type = String))]
    pub cursor: Cursor,
    /// The block. In JSON it is in hex, unless the request says otherwise.
    #[serde(skip)]
    pub bytes: Bytes,
}

/// A signed header, in place of its block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "http", derive(utoipa::ToSchema))]
pub struct FeedGap {
    /// The header's slot.
    #[cfg_attr(feature = "http", schema(value_type = u64))]
    pub slot: Slot,
    /// Who signed it.
    #[cfg_attr(feature = "http", schema(value_type = String))]
    pub proposer: PublicKey,
    /// Its root.
    #[cfg_attr(feature = "http", schema(value_type = String))]
    pub root: Root,
    /// Why there is no block.
    pub reason: GapReason,
    /// The place after it.
    #[serde(with = "text")]
    #[cfg_attr(feature = "http", schema(value_type = String))]
    pub cursor: Cursor,
}

/// Why the feed has a header without its block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "http", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum GapReason {
    /// The block has not arrived in time. If it does arrive, the feed gives it as a late one.
    Missing,
    /// The block is inconsistently encoded. That is final, and every honest node says it.
    Invalid,
    /// The block was deleted before this reader came to it.
    Expired,
    /// The disk has lost the block, and no peer in reach had it. The feed does not give it again, but a get may find it later.
    Lost,
}

/// Slots of which this node cannot say whether they had blocks. They expired before it had heard of them, or it
/// cannot judge their headers. In that case their blocks may still come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "http", derive(utoipa::ToSchema))]
pub struct FeedOutage {
    /// The first of them.
    #[cfg_attr(feature = "http", schema(value_type = u64))]
    pub first_slot: Slot,
    /// The last of them.
    #[cfg_attr(feature = "http", schema(value_type = u64))]
    pub last_slot: Slot,
    /// The place after this item.
    #[serde(with = "text")]
    #[cfg_attr(feature = "http", schema(value_type = String))]
    pub cursor: Cursor,
}

/// A cursor as a string.
pub(crate) mod text {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};
    use swell_store::Cursor;

    pub fn serialize<S: Serializer>(cursor: &Cursor, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(cursor)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Cursor, D::Error> {
        String::deserialize(from)?.parse().map_err(D::Error::custom)
    }
}

//! What a client can ask a node, and what the node replies.
//!
//! A negative reply is about this node alone. None says that a block does not exist, or that a slot had no block.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use swell_codec::Root;
use swell_types::{
    Answer, AnyCertificate, BlockState, ChainId, Epoch, Header, PublicKey, Reason, Slot, Threshold,
};

/// The driver's name for a query. It must differ from those of all pending ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct QueryId(pub u64);

/// A client's question. Any of them may get [`Reply::Retry`] or [`Reply::Busy`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Query {
    /// A root's verdict. The block is fetched if it is not on its way.
    /// The reply is `Verdict`, or at the deadline `Missing`, `Expired` or `TooLarge`.
    Block(BlockQuery),
    /// A header. The reply is `Header` or `Missing`. It waits for no block to be published.
    Header(BlockName),
    /// A slot's proposers and blocks. The reply is `SlotBlocks` or `Expired`. It waits for no block to be published.
    SlotBlocks(Slot),
    /// How a proposer's stream ends. The reply is its block's `Verdict`, or `Withdrawn`, `Missing`, `Expired` or
    /// `SeveralProposers`. A block that does not begin with the reader's slices contradicts the stream.
    StreamEnd(StreamQuery),
    /// A block's certificate. The reply is `Certificate`, `Uncertifiable` or `NoValidatorSet`, or at the deadline
    /// `Missing` or `NotCertified`.
    Certificate(BlockName, Threshold),
    /// The set by which another node's certificate of this slot can be judged. The reply is `ValidatorSet` or
    /// `NoValidatorSet`.
    ValidatorSet(Slot),
    /// A block's time at the linked validators, in this slot or in each one's newest. The reply is `Timings`. It takes up
    /// to two ticks and [`PATIENCE`](crate::timings::PATIENCE), so give it a later deadline.
    Timings(Root, Option<Slot>),
}

/// A get.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockQuery {
    /// The block's root.
    pub root: Root,
    /// Its slot, if the client names one. Only then can the reply be `Expired`.
    pub slot: Option<Slot>,
    /// True if the client is the chain, so that the block is to be kept for the slot that it names.
    pub is_trusted: bool,
    /// A root that is known to be invalid waits this long for the disk to give back its evidence. With `None`, a
    /// client that gets no evidence in time is told to ask again.
    pub evidence_patience: Option<Duration>,
    /// The reply may come this long after the deadline, if the node is reading the block or its peers' lists.
    pub grace: Duration,
}

impl BlockQuery {
    /// A get is promised to end within 0.5 s of its timeout. The rest of that is left to the driver.
    pub const GRACE: Duration = Duration::from_millis(280);

    /// The chain's get.
    pub fn new(root: Root, slot: Option<Slot>) -> Self {
        let evidence_patience = Some(Duration::from_secs(2));
        Self { root, slot, is_trusted: true, evidence_patience, grace: Self::GRACE }
    }
}

/// One of the blocks that have a root. The same bytes may be published in several slots, and by several proposers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockName {
    /// The latest that this node has.
    Latest(Root),
    /// The one in this slot, from this proposer or from any.
    InSlot(Root, Slot, Option<PublicKey>),
}

impl BlockName {
    /// The block's root.
    pub fn root(self) -> Root {
        match self {
            Self::Latest(root) | Self::InSlot(root, ..) => root,
        }
    }
}

/// A stream, and how far its reader has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StreamQuery {
    /// The stream's slot.
    pub slot: Slot,
    /// Its proposer, which may be left out if the slot has only one.
    pub proposer: Option<PublicKey>,
    /// True if the reader has had a slice. It then waits longer for a header that is late.
    pub has_slices: bool,
}

/// The one reply to a [`Query`].
#[derive(Clone, Debug)]
pub enum Reply {
    /// The verdict on this root.
    Verdict(Root, Answer),
    /// A header whose signer has its slot.
    Header(Box<Header>),
    /// What this node has of a slot.
    SlotBlocks(Box<SlotBlocks>),
    /// A certificate that meets the threshold.
    Certificate(AnyCertificate),
    /// The chain, and the slot's validator set, which peers have confirmed.
    ValidatorSet(ChainId, Arc<Epoch>),
    /// A block's time here and at the peers.
    Timings(Box<crate::timings::NetworkTimings>),
    /// This node has caught up, and what was asked for has not arrived here.
    Missing,
    /// The slot that was named is past its retention, in slots and in time, and the block is not arriving.
    Expired,
    /// The proposer has withdrawn the stream.
    Withdrawn,
    /// The block has so many bytes, which is over this node's limit, and too few validators vouch for it.
    TooLarge(u64),
    /// Too few validators have signed for the block so far.
    NotCertified,
    /// The validators that can sign for the block do not have the stake that was asked for.
    Uncertifiable,
    /// This node has no validator set for this slot, and expects none.
    NoValidatorSet(Slot),
    /// The slot may have several proposers, and the query names none.
    SeveralProposers,
    /// This node cannot say yet.
    Retry(Reason),
    /// Too many other queries are pending.
    Busy(QueryLimit),
}

/// What a query has found used up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum QueryLimit {
    /// The places for pending queries.
    Pending,
    /// The searches for roots of which the node knows nothing.
    Searches,
}

/// What a node knows of one slot. It never says that a proposer has no block: other nodes may have one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SlotBlocks {
    /// The slot.
    pub slot: u64,
    /// The keys that may publish in it: those of its schedule, or those that the chain has named so far.
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub proposers: Vec<PublicKey>,
    /// False if this node knows no proposer of the slot, or the chain may still name another.
    #[serde(default)]
    pub knows_all_proposers: bool,
    /// The blocks whose headers this node has accepted, sorted by proposer and root. More may arrive.
    pub blocks: Vec<SlotBlock>,
    /// Those of `proposers` whose header this node lacks. Each may still have a block, even a certified one.
    #[serde(default)]
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub unheard: Vec<PublicKey>,
}

/// One block of a slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SlotBlock {
    /// The key that has signed it.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub proposer: PublicKey,
    /// Its root.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub root: Root,
    /// Its length.
    pub block_bytes: u64,
    /// How far it has come at this node: `announced`, `receiving`, `archived`, `available` or `invalid`.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub state: BlockState,
    /// True if its proposer has signed another root for the slot. Nodes may then list different roots of that proposer.
    pub equivocated: bool,
}

//! Why a node refuses a call of its chain.

use swell_codec::Root;

use crate::{Hindrance, Slot};

/// Why this node will not publish a block.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PublishError {
    /// Somebody else's turn.
    #[error("slot {0} is not this validator's; publish at its proposer, or in a slot of our own")]
    OutOfTurn(Slot),
    /// Peers would not treat it as live.
    #[error("slot {slot} is too far from the current slot, {current}; publish during the slot")]
    WrongTime {
        /// The slot asked for.
        slot: Slot,
        /// The node's current slot.
        current: Slot,
    },
    /// Peers would not relay it.
    #[error("the block has {bytes} bytes, above the network's maximum of {max}; make it smaller")]
    TooLarge {
        /// The block's length.
        bytes: u64,
        /// The configured maximum.
        max: u64,
    },
    /// The block would wait so long behind earlier ones that it could miss the promised 12 s. Nothing has been signed.
    #[error(
        "the network is still carrying earlier blocks; try again later, with {advised} bytes or fewer"
    )]
    Backlogged {
        /// The length of the block that the network is advised to take in a slot.
        advised: u64,
    },
    /// Signing it would be equivocation.
    #[error("slot {0} already has the block {1}; use a later slot for other bytes")]
    AlreadySigned(Slot, Root),
    /// The slot has had a stream, whose slices others may have read.
    #[error(
        "slot {0} has a stream, which is open or was abandoned; use a later slot for other bytes"
    )]
    Streamed(Slot),
    /// Nothing was written to the slot's stream for too long.
    #[error(
        "the stream of slot {0} was left open and is abandoned; write or finish sooner, in a later slot"
    )]
    LeftOpen(Slot),
    /// It may have signed for this slot before it lost its disk, and too few peers have said; or they
    /// have shown that its slot or its validator set is out of date.
    #[error("this node has not yet caught up with enough peers; start more, or run `swell doctor`")]
    CatchingUp,
    /// Another process runs with this key, and signs in its place.
    #[error(
        "another node is running with this key, so this one signs nothing; publish there, or stop that node"
    )]
    Standby,
    /// The node has no right to sign at present, for a cause that a short wait is unlikely to end.
    #[error("{0}")]
    Hindered(Hindrance),
    /// The node is being drained, so it takes on nothing new.
    #[error(
        "this node is being drained, so it publishes nothing; run `swell drain --cancel` to end that"
    )]
    Draining,
}

/// Why this node will not take the chain's word on a slot's proposer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposerError {
    /// A stream is read without saying whose.
    #[error("slot {0} may have several proposers; name the one whose block is to be read")]
    Several(Slot),
    /// Its epoch has a schedule, which says otherwise.
    #[error("slot {0} has its proposer from a schedule; give a set whose proposers are told")]
    Scheduled(Slot),
    /// The key is not in its epoch's roster.
    #[error("that key is no validator in slot {0}; give the slot's validator set first")]
    Stranger(Slot),
    /// The chain has named as many others as the slot may have.
    #[error(
        "slot {0} already has another proposer, and no room for more; use a later slot for another round"
    )]
    Taken(Slot),
    /// The chain has named tens of thousands for slots that have yet to end.
    #[error("too many proposers are named; name only those of slots that are near")]
    TooMany,
}

/// Why this node will not send items ahead.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AheadError {
    /// Somebody else's turn.
    #[error("slot {0} is not this validator's; send items ahead only for a slot of our own")]
    OutOfTurn(Slot),
    /// Peers would not take them.
    #[error("slot {slot} is not the current slot, {current}, or one of the next two; wait for it")]
    WrongTime {
        /// The slot asked for.
        slot: Slot,
        /// The node's current slot.
        current: Slot,
    },
    /// Several proposers keep the links busy in every slot, so sending early would gain nothing.
    #[error("slot {0} has several proposers, so no items go ahead; put them in the block")]
    SeveralProposers(Slot),
    /// The slot's turn may be another's.
    #[error("this node lacks the validator set of slot {0}; give it that set")]
    LacksSet(Slot),
    /// They could not be in the block.
    #[error("slot {0} already has its block or a stream; send these items ahead for a later slot")]
    Published(Slot),
    /// Peers would not take so many.
    #[error("no more than {max} bytes can go ahead for one slot; leave the rest to the block")]
    TooMuch {
        /// The network's longest block.
        max: u64,
    },
}

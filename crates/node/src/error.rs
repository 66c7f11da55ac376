//! The errors of the handle.

use swell_codec::{Root, TooLarge};
use swell_guard::{GuardFault, GuardRefusal};
use swell_protocol::{AheadError, ProposerError, PublishError, Reason, Slot};
use swell_store::GuardError;

use crate::followers::BadFollowing;
use crate::items::BadItems;
use crate::validators::{BadEpoch, MAX_FUTURE_EPOCHS};

/// An error's text names so many roots at most.
const NAMED_ROOTS: usize = 8;

/// Why a call to a running node failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The protocol would not take the block.
    #[error(transparent)]
    Refused(#[from] PublishError),
    /// The protocol would not send the items ahead.
    #[error(transparent)]
    NotAhead(#[from] AheadError),
    /// The protocol would not take the chain's word on a proposer.
    #[error(transparent)]
    NotProposer(#[from] ProposerError),
    /// The chain has handed over too many blocks that are still retained. This one is not kept, but is
    /// served from memory to the peers that wanted it.
    #[error(
        "this node keeps no more supplied blocks, and serves this one only to the peers that want \
         it now; supply it again if it is wanted again"
    )]
    TooManySupplied,
    /// A block that the chain handed over is not on disk.
    #[error(transparent)]
    NotSaved(#[from] swell_store::Fault),
    /// The node is draining, so it does not keep a block that the chain hands over.
    #[error("this node is draining, and confirms nothing; use another node, or cancel the drain")]
    Draining,
    /// The node has left the validator set, so it does not keep a block that the chain hands over. Once its last set
    /// has expired it cannot fetch one either. It is transient, since the node may only lack a later set that has its key.
    #[error(
        "this node has left the validator set, and validators exchange no blocks with it once its last \
         set has expired; use a validator or a follower, or give this node a set that has its key"
    )]
    LeftSet,
    /// A drain has not ended in time, and still waits for these roots. The node goes on draining.
    #[error("{}", not_drained(.0))]
    NotDrained(Vec<Root>),
    /// A follower with [`keep_slots`](crate::Builder::keep_slots) has blocks that no peer would take over.
    #[error(
        "this node is an archive, and no peer takes over its old blocks; copy its data directory \
         while it is stopped, or start it with keep_slots = 0 to give them up"
    )]
    ArchiveNotDrained,
    /// A list of items is wrong in itself.
    #[error(transparent)]
    BadItems(#[from] BadItems),
    /// The disk could not rule out that another block was signed for the slot.
    #[error(transparent)]
    Guard(#[from] GuardError),
    /// The shared guard has not given the slot to the block.
    #[error(transparent)]
    SharedGuard(#[from] GuardRefusal),
    /// A spare was to be promoted, and the key's active process is still there.
    #[error(
        "another node with this key is still active, so this one stays a spare; stop that one first"
    )]
    NotPromoted,
    /// A follower has no key to take over.
    #[error("this node is a follower, and signs no block; promote a validator's spare")]
    FollowerNotPromoted,
    /// Too few receipts came in time. The node goes on sending.
    #[error(
        "validators other than this one with over a third of the stake must hold the block, and \
         too few have signed for it so far, so this node is still needed; keep it running, check \
         its peers, and publish the same block again to go on waiting"
    )]
    NotDispersed,
    /// No certificate can exist for this validator's blocks. The node goes on sending.
    #[error(
        "the block is being sent, but cannot be certified: the other validators hold {others} of \
         the {total} stake, and more than a third is needed; publish without waiting for dispersal"
    )]
    CannotDisperse {
        /// The stake of all other validators.
        others: u128,
        /// The epoch's stake.
        total: u128,
    },
    /// A certificate was asked for a block whose header this node does not have.
    #[error("no slot's proposer has announced this block here; check the root, or ask again later")]
    NoHeader,
    /// Too few validators signed in time.
    #[error(
        "too few validators have signed for the block so far; check this node's peers, and ask again"
    )]
    NotCertified,
    /// The validators that can sign for this block do not have the stake that was asked for.
    #[error("the block's proposer holds too much of the stake for such a certificate to exist")]
    Uncertifiable,
    /// A certificate is of a slot for which this node has no validator set.
    #[error(
        "this node has no validator set for slot {0}; give it that set, or use `swell verify` with an older roster"
    )]
    NoValidatorSet(Slot),
    /// A certificate proves nothing.
    #[error(transparent)]
    BadCertificate(#[from] swell_protocol::BadCertificate),
    /// The node's custody could not be read. What was asked for may well be there.
    #[error(
        "cannot read from the disk ({0}); try again, and check the disk and the descriptor limit"
    )]
    ReadFailed(std::io::Error),
    /// Slots were advanced by hand on a node that follows the clock.
    #[error("slots follow the clock here; remove the genesis time to let the chain advance them")]
    SlotsFollowClock,
    /// A validator set came out of order.
    #[error("another validator set already begins at slot {0}; give a later first slot")]
    EpochOrder(Slot),
    /// A validator set came too far ahead of its time, or the retained slots have too many.
    #[error(
        "a node takes {MAX_FUTURE_EPOCHS} future epochs at most, and 256 to 2,048 for the retained slots; \
         add more once some slots have passed"
    )]
    TooManyEpochs,
    /// The validator sets since the start have named tens of thousands of different keys.
    #[error("this node has been given too many different keys; restart it to forget the old ones")]
    TooManyKeys,
    /// A slot is above [`MAX_SLOT`](crate::MAX_SLOT).
    #[error("that slot is too large; give one below 2^63")]
    SlotTooLarge,
    /// A validator set is wrong in itself.
    #[error(transparent)]
    BadEpoch(#[from] BadEpoch),
    /// A validator set has this follower's key.
    #[error(transparent)]
    BadFollowing(#[from] BadFollowing),
    /// A validator set is in use, and is not on disk.
    #[error("a restart would lose this validator set ({0}); check the disk, and give it again")]
    EpochNotKept(std::io::Error),
    /// The node has not caught up with its peers, for this reason, so it cannot say yet.
    #[error(transparent)]
    CatchingUp(Reason),
    /// A get has named the root of a block that is over this node's limit, and too few validators vouch for it.
    /// Any proposer can make such a root. It is no verdict, and is transient, since more may vouch for it later.
    #[error(
        "the block has {bytes} bytes, over this node's max_block_bytes of {max}, and neither a \
         certificate nor over a third of the validators vouch for it; raise the limit to fetch it"
    )]
    OverLimit {
        /// The block's length, which its root proves.
        bytes: u64,
        /// This node's `max_block_bytes`.
        max: u64,
    },
    /// The feed of blocks cannot go on from a cursor.
    #[error(transparent)]
    Cursor(#[from] swell_store::CursorError),
    /// The disk has refused to read or to sync the feed's log.
    #[error("cannot read or write the feed's log ({0}); try again, and check the disk")]
    FeedUnavailable(std::io::Error),
    /// Too many calls are waiting.
    #[error("the node has too many requests waiting; try again in a moment")]
    Busy,
    /// The network thread did not answer in time, so nothing is known of the block.
    #[error("the node did not answer in time; try again, and check its CPU if this repeats")]
    Unresponsive,
    /// The disk should hold what was asked for, and was slow, or failed to take it or to give it back.
    #[error("the node has had this, but did not get it back in time; try again, or check its disk")]
    Unreadable,
    /// The disk has not ended a read or a write for 10 s, or 18 s for a supply. What it was asked to write may still be written.
    #[error("{}", Reason::DiskSlow)]
    DiskStalled,
    /// The node has been shut down.
    #[error("the node has stopped; start it again")]
    Stopped,
}

impl Error {
    /// True if the same call may succeed later, as when the node was only overloaded, slow or behind.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Busy | Self::Unresponsive | Self::Unreadable | Self::ReadFailed(_))
            || matches!(
                self,
                Self::CatchingUp(_)
                    | Self::DiskStalled
                    | Self::FeedUnavailable(_)
                    | Self::LeftSet
                    | Self::SharedGuard(GuardRefusal::Fault(GuardFault::Unreachable(_)))
                    | Self::OverLimit { .. }
                    | Self::Refused(
                        PublishError::CatchingUp
                            | PublishError::Standby
                            | PublishError::Hindered(_)
                            | PublishError::Backlogged { .. }
                    )
            )
    }
}

impl From<Reason> for Error {
    fn from(reason: Reason) -> Self {
        match reason {
            Reason::Unreadable => Self::Unreadable,
            Reason::DiskSlow => Self::DiskStalled,
            Reason::LeftSet => Self::LeftSet,
            reason => Self::CatchingUp(reason),
        }
    }
}

impl From<TooLarge> for Error {
    fn from(TooLarge { bytes }: TooLarge) -> Self {
        PublishError::TooLarge { bytes, max: swell_codec::MAX_BLOCK_BYTES }.into()
    }
}

fn not_drained(roots: &[Root]) -> String {
    let advice = "so do not wipe the disk; check this node and its peers with `swell doctor`, and drain again";
    if roots.is_empty() {
        return format!("this node cannot yet tell all that it has confirmed, {advice}");
    }
    let named = Vec::from_iter(roots.iter().take(NAMED_ROOTS).map(Root::to_string)).join(", ");
    let more = if roots.len() > NAMED_ROOTS { ", ..." } else { "" };
    format!(
        "too few validators have confirmed {} of this node's blocks ({named}{more}), {advice}",
        roots.len()
    )
}

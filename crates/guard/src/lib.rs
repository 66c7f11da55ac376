//! A record that all processes of one validator key share, and that gives each slot to one block.
//!
//! A process cannot know that no other has its key: it may be a clone, a restored snapshot, or a virtual machine that
//! was paused. So before it signs a header it [claims](SharedGuard::claim) the slot for the block's hash, in one atomic
//! step. No clock, election or peer enters the argument. It assumes only that the record keeps what it has confirmed.
//!
//! A slot is given to a block, and never to a process, since a clone has all that its original has.
//! A stream's slices leave before its hash is known. So it first claims its slot with a random mark, which keeps other
//! processes out, and at its end replaces the mark by the hash. Of two clones with one mark, only the first can do that.
//!
//! | term | meaning |
//! |---|---|
//! | *id* | a random number that names the record. A process signs nothing through a record with another id |
//! | *floor* | all lower slots are refused, so that their claims can be deleted |
//! | *lease* | chooses the process that has the key's links. No signature's safety rests on it |

#[cfg(feature = "etcd")]
pub mod etcd;
pub mod id_file;
mod setting;

pub use async_trait::async_trait;
pub use setting::{BadGuard, EtcdAccess, EtcdAddress, GuardSetting};
pub use swell_types::GuardId;
use swell_types::Slot;

/// A record of the block that each slot of one key was given to.
///
/// Only [`id`](Self::id) and [`claim`](Self::claim) are needed for safety. The node calls the methods on a Tokio runtime
/// of its own, and drops a call that takes too long.
#[async_trait]
pub trait SharedGuard: Send + Sync + 'static {
    /// Names this record. It is the same in all processes that share it.
    fn id(&self) -> GuardId;

    /// Gives the slot to the block, unless another block has it. The test and the write must be one atomic step, which
    /// is durable before this returns. A claim that is repeated must succeed again.
    async fn claim(&self, claim: SlotClaim) -> Result<(), GuardRefusal>;

    /// Reads the record's state, about four times a second. It takes or renews a lease of a few seconds, if that is asked.
    ///
    /// By default every process has the lease, and they choose one among themselves through their peers.
    async fn poll(&self, _request: GuardPoll) -> Result<GuardState, GuardFault> {
        Ok(GuardState { lease: Some(0), ..GuardState::default() })
    }

    /// Fails if a claim would, though polls succeed, as when the record is full or read-only. It claims nothing. The node calls
    /// it every two seconds, and is not ready from a failed claim or probe until one succeeds.
    async fn probe(&self) -> Result<(), GuardFault> {
        Ok(())
    }

    /// Stores a few bytes for [`GuardState::enrolment`], in place of any that it has. They show that no unguarded process
    /// can sign any more. Without them, each start waits for the other validators to grant the key.
    async fn enrol(&self, _enrolment: Vec<u8>) -> Result<(), GuardFault> {
        Ok(())
    }

    /// May raise the floor as far as this slot, and delete the claims below it in the same atomic step.
    async fn prune(&self, _floor: Slot) -> Result<(), GuardFault> {
        Ok(())
    }

    /// Gives up the lease, at a clean stop, or to a twin while this process cannot sign.
    async fn release(&self) {}
}

/// Asks that a slot be given to a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlotClaim {
    /// The slot.
    pub slot: Slot,
    /// A hash of the block's bytes. For a stream that is being opened it is a random mark.
    pub block: [u8; 32],
    /// The mark of this process's stream, if it has had one in this slot. A slot that has this value counts as free.
    pub replaces: Option<[u8; 32]>,
    /// Lets the record see that it has lost a claim.
    pub last_signed: Option<LastSigned>,
}

/// The newest slot that a key is known to have signed. A record that lacks it may have been restored from a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LastSigned {
    /// The slot.
    pub slot: Slot,
    /// True if this record is known to have confirmed that slot or an earlier one. Otherwise it may have been signed
    /// before the key's processes began to use the record.
    pub is_guarded: bool,
}

/// What a node asks when it polls its guard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GuardPoll {
    /// Whether to take the lease if it is free, and to renew it.
    pub wants_lease: bool,
    /// Lets the record see that it has lost a claim.
    pub last_signed: Option<LastSigned>,
}

/// What a record says of itself.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GuardState {
    /// Present if this process has the lease. A later holder has a higher number.
    pub lease: Option<u64>,
    /// All lower slots are refused.
    pub floor: Slot,
    /// The bytes of the last [`SharedGuard::enrol`].
    pub enrolment: Option<Vec<u8>>,
}

/// Why a slot was not given to a block.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GuardRefusal {
    /// Another block has the slot.
    #[error("the shared guard has given slot {0} to another block; use a later slot")]
    Taken(Slot),
    /// Another block was offered for the slot, and the record may yet give it to that one.
    #[error(
        "another block has been offered to the shared guard for slot {0}; publish that one again, or use a later slot"
    )]
    Offered(Slot),
    /// The record no longer knows which block has the slot.
    #[error("slot {slot} is below the shared guard's floor; use slot {floor} or a later one")]
    BelowFloor {
        /// The slot that was claimed.
        slot: Slot,
        /// The lowest slot that can be.
        floor: Slot,
    },
    /// No slot can be claimed at present.
    #[error(transparent)]
    Fault(#[from] GuardFault),
}

/// Why a record cannot be used. The node skips its turns, and does all else.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GuardFault {
    /// It did not answer, for this cause. A claim may have been written all the same.
    #[error(
        "the shared guard is out of reach ({0}), so this node skips its turns; check the guard and the path to it"
    )]
    Unreachable(String),
    /// It refused the node's credentials, in these words.
    #[error(
        "the shared guard refuses this node ({0}), so it skips its turns; check its user, password and role"
    )]
    Denied(String),
    /// etcd has reached its quota.
    #[error(
        "the shared guard is full, so this node skips its turns; compact and defragment etcd or raise its quota, and \
         then run `etcdctl alarm disarm`"
    )]
    Full,
    /// The floor refuses every slot that is on time.
    #[error(
        "the shared guard's floor is {0}, which is far ahead of the chain, so this node skips its turns until then; if \
         that floor is wrong, run `swell guard init --floor SLOT`"
    )]
    FloorAhead(Slot),
    /// The key has no id.
    #[error(
        "{0}, so this node signs nothing; copy that file from the key's other host, or run `swell guard init` if it has none"
    )]
    NoIdFile(String),
    /// The record has no id.
    #[error(
        "the shared guard has no id for this key, so this node signs nothing; check `guard`, or run `swell guard init`"
    )]
    NoId,
    /// The record's id is not the key's.
    #[error(
        "the shared guard has another id than the one beside this key, so this node signs nothing; check `guard`, or \
         copy the id file from where `swell guard init` last ran"
    )]
    OtherId,
    /// The record got its id in another cluster, so it is a copy.
    #[error(
        "the shared guard is in another cluster than the one that gave this key its id, so it has been restored and \
         this node signs nothing; check `guard`, or run `swell guard init` again"
    )]
    OtherCluster,
    /// The record lacks the claim of a slot that the key has signed.
    #[error(
        "the shared guard lacks slot {0}, which this key has signed, so it may have been restored and this node signs \
         nothing; run `swell guard init` again"
    )]
    Forgot(Slot),
}

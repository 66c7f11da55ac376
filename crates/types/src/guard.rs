//! Who allows a node's signatures, and why a node signs nothing.

use crate::Slot;
use crate::wire::grants::Taken;
use crate::wire::wire_struct;

/// What must allow a signature, besides the node's own synced record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum GuardMode {
    /// The other validators, which grant the key to one process at a time.
    #[default]
    Peers,
    /// A record that all processes of the key share. The driver asks it before each signature.
    Shared(GuardId),
    /// Nothing, since the chain's own signer allows one block for a slot.
    Local,
}

impl GuardMode {
    /// The shared guard, if there is one.
    pub fn id(self) -> Option<GuardId> {
        match self {
            Self::Shared(id) => Some(id),
            Self::Peers | Self::Local => None,
        }
    }
}

wire_struct! {
    /// The random number that names one key's shared guard.
    #[derive(Copy)]
    pub struct GuardId {
        /// The number.
        pub bytes: [u8; 16],
    }
}

/// What a driver knows of the shared guard's lease, which chooses the process that has the key's links.
/// No signature's safety rests on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum GuardLease {
    /// This process has the lease.
    Held {
        /// A later holder has a higher revision.
        revision: u64,
    },
    /// The guard answers, and this process does not have the lease.
    Elsewhere,
    /// The guard does not answer, or is not the one that was configured.
    #[default]
    Unreachable,
}

wire_struct! {
    /// Shows that peers have granted a key to its shared guard, so that no unguarded process can sign any more.
    /// The guard stores its [bytes](crate::wire::Field::encoded) for the key's later processes.
    #[derive(Copy)]
    pub struct Enrolment {
        /// The slots that unguarded processes may have signed.
        pub taken: Taken,
    }
}

/// Something that the shared guard, the operator or the driver has said.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GuardNews {
    /// The state of the lease. It may be repeated.
    Lease(GuardLease),
    /// The shared guard has this enrolment. It may be repeated, and should come before the lease.
    Enrolled(Enrolment),
    /// The operator says that no other process runs with this key. It has no effect with a shared guard.
    Promote,
    /// This process cannot sign, and should hand the key to a spare that stands by. With a shared guard, the lease does that.
    Yield {
        /// The last slot for which a block or a stream may have left this host. A later one was only tried, and stays free.
        last_sent: Option<Slot>,
    },
}

/// What a process is to its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SigningRole {
    /// It signs, or will when it has heard its peers.
    Active,
    /// It leaves the key to another process.
    Spare,
}

/// Why a validator does not sign its turns at present.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Hindrance {
    /// The process hears its twin, which has the links.
    #[error("another node is running with this key, and this one stands by")]
    Standby,
    /// It is a spare with no shared guard, and its twin is silent.
    #[error(
        "this node is a spare, and does not hear the active node; if that has ended for good, run `swell promote`"
    )]
    AwaitsPromotion,
    /// The shared guard has not given it the lease.
    #[error("another process has the shared guard's lease; this node signs once that has run out")]
    LeaseElsewhere,
    /// It cannot use its shared guard.
    #[error(
        "the shared guard is out of reach, takes no claims or is not this key's, so this node skips its turns; `swell status` says why"
    )]
    GuardUnreachable,
    /// Peers say that the key has a shared guard, and this process has none.
    #[error(
        "peers say that this key has a shared guard; start with `--guard etcd://…`, or run `swell promote` to leave that guard"
    )]
    KeyIsGuarded,
    /// Too few validators are linked.
    #[error("this node hears no quorum of validators; start more, or check the network")]
    NoQuorum,
    /// Peers are linked, and have yet to say what the key has signed or to grant it.
    #[error("this node is asking its peers what its key has signed")]
    Asking,
    /// Peers wait for the end of another process's grant.
    #[error("another process has had this key; peers pass it on 22 s after they last heard that")]
    KeyIsHeld,
    /// Peers have granted the key, but its last holder could have a quorum among the rest.
    #[error(
        "this key's last host could still sign with the validators that are absent; start those, or run `swell promote` if that host is off"
    )]
    KeyIsContested,
    /// The peers that are linked cannot grant the key.
    #[error(
        "too few peers grant this key, since their twins may be running or their disks fail; see their status"
    )]
    PeersInDoubt,
    /// An earlier process may have signed the coming turn.
    #[error(
        "an earlier process may have signed this node's next turn, so it waits for a later one"
    )]
    TurnIsTaken,
}

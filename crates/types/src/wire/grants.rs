//! What validators say and store about *grants*, by which each gives a key to one process at a time.

use super::{List, wire_enum, wire_struct};
use crate::{PublicKey, Slot};

/// A disk remembers so many of the processes that have run on it.
pub const MAX_ANCESTORS: usize = 16;
/// A disk has the grants of at most so many keys, which is more than all retained sets have.
pub const MAX_GRANTS: usize = 1 << 16;

/// The random number of one process.
pub type ProcessId = [u8; 8];
/// A hash of something that only one running process can have, such as a bound socket on a host since its boot.
pub type Place = [u8; 4];

wire_struct! {
    /// One process of a key.
    #[derive(Copy)]
    pub struct Holder {
        /// Which process it is.
        pub process: ProcessId,
        /// Its socket. A later process with the same socket shows that this one has ended.
        pub socket: Place,
    }
}

impl Holder {
    /// A question's nonce begins with the asker, so that a first process needs no [`Claim`].
    pub fn nonce(&self, mut random: [u8; 16]) -> [u8; 16] {
        random[..8].copy_from_slice(&self.process);
        random[8..12].copy_from_slice(&self.socket);
        random
    }

    /// The process that has made this [nonce](Self::nonce).
    pub fn of_nonce([process @ .., a, b, c, d, _, _, _, _]: [u8; 16]) -> Self {
        Self { process, socket: [a, b, c, d] }
    }
}

wire_enum! {
    /// What has become of a process's lease. It gives that up for good when it meets a twin, and then needs votes.
    #[derive(Copy)]
    pub enum Lease {
        /// It has not given it up.
        0 => Kept,
        /// It has, and it or an earlier process of its disk may have signed.
        1 => Used,
        /// It has, and nothing has been signed with its disk.
        2 => Unused,
    }
}

wire_struct! {
    /// What a process says of itself before it asks for its key.
    pub struct Claim {
        /// The process.
        pub holder: Holder,
        /// Its current slot.
        pub slot: Slot,
        /// The earlier processes of its disk. The flag is true if one has certainly ended.
        pub ancestors: List<(ProcessId, bool), MAX_ANCESTORS>,
        /// True if it will sign only slots for which it has votes.
        pub needs_votes: bool,
        /// The last slot that it or an ancestor has begun to sign.
        pub last_used: Option<Slot>,
        /// Another process of the key, and what that has said of its lease.
        pub twin: Option<(ProcessId, Lease)>,
        /// True if the last process of its disk had a twin.
        pub had_twin: bool,
        /// True if it has had so many grants that no other process can have gone on.
        pub has_won: bool,
    }
}

wire_struct! {
    /// The slots that a key's earlier holders may have signed.
    #[derive(Copy, Default)]
    pub struct Taken {
        /// This slot and all before it.
        pub until: Option<Slot>,
        /// All that could be signed while the chain was in this slot.
        pub early_in: Option<Slot>,
        /// The same, for a holder that was replaced on its own socket by a process with another disk.
        pub lost_in: Option<Slot>,
    }
}

wire_enum! {
    /// What a key's earlier holder may still have at other validators. The least comes first.
    #[derive(Copy, PartialOrd, Ord)]
    pub enum Rival {
        /// There is none, or the present holder is its heir.
        0 => None,
        /// Nothing, since the present holder has its socket. No other process can say that.
        4 => Replaced,
        /// Nothing, since it has given the key back.
        3 => Stopped,
        /// Votes, but no lease.
        2 => Votes,
        /// Leases.
        1 => Lease,
    }
}

wire_enum! {
    /// What an answer grants. An answer with no terms grants the key for every slot.
    #[derive(Copy)]
    pub enum Terms {
        /// Nothing, since this other process may still be signing.
        0 => Held { holder: Holder },
        /// Nothing, since the grant is not on the sender's disk.
        1 => Unsaved,
        /// The key, for all other slots. It has no rival once the asker [has won](Claim::has_won).
        2 => Granted { taken: Taken, rival: Rival },
        /// Nothing, since the sender has stood by, and has yet to take over its own key.
        3 => Spare,
        /// Nothing, since the sender's own twin may have taken over.
        4 => InDoubt,
    }
}

impl Default for Terms {
    fn default() -> Self {
        Self::Granted { taken: Taken::default(), rival: Rival::None }
    }
}

wire_struct! {
    /// One validator's grant of another's key.
    #[derive(Copy)]
    pub struct Grant {
        /// The process that has it.
        pub holder: Holder,
        /// What the holder may have signed without votes. Absent while it needs none.
        pub before_votes: Option<Taken>,
        /// What the holder said that it had signed, if it has stopped and given the key back.
        pub released: Option<Taken>,
        /// What the holder must not sign.
        pub taken: Taken,
        /// What earlier holders may still have at other validators.
        pub rival: Rival,
    }
}

wire_struct! {
    /// All that a disk has about grants.
    pub struct GrantFile {
        /// The directory in which this file was written. A copy of the files is in another.
        pub origin: Place,
        /// The last processes that have run on this disk, newest first, each with its data directory.
        pub processes: List<(ProcessId, Place), MAX_ANCESTORS>,
        /// So many of the newest have had no answer, and are the first to be forgotten.
        pub unheard: u8,
        /// True if another process may have been active since the last of those.
        pub has_twin: bool,
        /// True if the last of those wrote this file as it stopped, and knew of all that its key had signed.
        pub is_final: bool,
        /// The grants that this validator has given.
        pub grants: List<(PublicKey, Grant), MAX_GRANTS>,
    }
}

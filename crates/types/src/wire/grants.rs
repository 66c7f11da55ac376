//! What validators say and store about *grants*, by which each gives a key to one process at a time.

mod file;
mod format5;

use bytes::Bytes;

pub use self::file::*;
pub use self::format5::Format5GrantFile;
use super::signing::statement;
use super::{Field, List, Malformed, Sink, wire_enum, wire_struct};
use crate::{ChainId, GuardId, PublicKey, SecretKey, Signature, Slot};

/// A [`Past`] names at most so many processes.
pub const MAX_RELEASED: usize = 8;
/// A disk remembers so many of the processes that have run on it.
pub const MAX_ANCESTORS: usize = 16;

/// The random number of one process.
pub type ProcessId = [u8; 8];
/// The hash of an address, or of a name that a host gives to a socket or a directory.
pub type Place = [u8; 4];
/// The random number that a disk draws when it becomes a spare. A handover names it, and so cannot be replayed.
pub type Ticket = [u8; 8];

/// The two ends of a link, as this node sees them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Path {
    /// The address and port of this node's socket.
    pub local: Place,
    /// The address and port from which the peer's packets come.
    pub remote: Place,
}

wire_struct! {
    /// One process of a key.
    #[derive(Copy, Default)]
    pub struct Holder {
        /// Which process it is.
        pub process: ProcessId,
        /// Its host's name for its socket. Clones share names, so an equal one proves nothing.
        pub socket: Place,
    }
}

wire_struct! {
    /// What a process knows for certain of its key's earlier holders. It replaces a voter's [guess](Predecessor).
    #[derive(Default)]
    pub struct Past {
        /// Processes that have ended and have said what they signed, the latest first.
        pub released: List<ProcessId, MAX_RELEASED>,
        /// A told slot for which a quorum has granted the key. Every older grant was accounted for by then.
        pub held_in: Option<Slot>,
        /// What may have been signed by those processes, or with those grants.
        pub taken: Taken,
    }
}

wire_struct! {
    /// The last word of a process that stops. Any validator can pass it to the next.
    pub struct Release {
        /// Its past, which includes itself.
        pub past: Past,
        /// The spare to which it hands the key.
        pub successor: Option<Ticket>,
        /// The key's signature, which is unchecked.
        pub signature: Signature,
    }
}

impl Release {
    const KIND: &[u8] = b"swell key release";

    /// Signs a past, and the handover if there is one.
    pub fn sign(chain: &ChainId, key: &SecretKey, past: Past, successor: Option<Ticket>) -> Self {
        let signature = key.sign(&statement(Self::KIND, chain, &(past.clone(), successor)));
        Self { past, successor, signature }
    }

    /// True if `key` signed this release for `chain`.
    pub fn is_signed_by(&self, chain: &ChainId, key: &PublicKey) -> bool {
        let body = (self.past.clone(), self.successor);
        key.signed(&statement(Self::KIND, chain, &body), &self.signature)
            || (self.successor.is_none()
                && key.signed(&statement(format5::RELEASE, chain, &self.past), &self.signature))
    }
}

wire_enum! {
    /// On what ground a process asks for its key.
    #[derive(Copy)]
    pub enum Intent {
        /// It does not ask for the key, but only for evidence.
        0 => None,
        /// It has no shared guard.
        1 => Unguarded,
        /// It has none, and the operator has said that no other process runs.
        2 => Promoted,
        /// It has this shared guard.
        3 => Guarded { id: GuardId },
    }
}

impl Intent {
    /// The shared guard, if there is one.
    pub fn guard(self) -> Option<GuardId> {
        if let Self::Guarded { id } = self { Some(id) } else { None }
    }
}

wire_enum! {
    /// What a process knows of an earlier process of its disk.
    #[derive(Copy)]
    pub enum Fate {
        /// Nothing. The disk may be a snapshot of one on which that process still runs.
        0 => Unknown,
        /// The directory has the name that it had then, and its lock was free. A cloned host would find the same.
        1 => Unlocked,
        /// That process wrote to the disk that it had stopped.
        2 => Stopped,
    }
}

wire_struct! {
    /// What a process says of itself before it asks for its key.
    pub struct Claim {
        /// The process.
        pub holder: Holder,
        /// Its own end of this link. If the voter sees another address, NAT or a sentry is between them.
        pub address: Option<Place>,
        /// On what ground it asks.
        pub intent: Intent,
        /// Its current slot.
        pub slot: Slot,
        /// False while that is a guess.
        pub is_slot_known: bool,
        /// The earlier processes of its disk.
        pub ancestors: List<(ProcessId, Fate), MAX_ANCESTORS>,
        /// True if the disk is a copy that was made after they had stopped. The original may have gone on.
        pub is_copy: bool,
        /// What it knows of other disks' processes.
        pub past: Past,
        /// True if a twin may have the key. A voter with no record then takes itself to have lost one.
        pub has_twin: bool,
        /// True if it still has a lease that some process of the voter's key has given it.
        pub is_renewal: bool,
        /// True if it has had so many grants that no other process can have gone on. Its past has what they withheld.
        pub has_won: bool,
    }
}

/// The slots that a key's earlier holders may have signed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Taken {
    /// This slot and all before it.
    pub until: Option<Slot>,
    /// The first round of each height, as far as this slot.
    pub heights: Option<Slot>,
    /// All that could be signed while the chain was in this slot.
    pub early_in: Option<Slot>,
    /// The same, for a holder that was replaced on its own socket by a process with another disk.
    pub lost_in: Option<Slot>,
}

/// The first byte has a bit for `until` and one for `heights`.
impl Field for Taken {
    fn write(&self, sink: &mut impl Sink) {
        sink.put(&(u8::from(self.until.is_some()) | u8::from(self.heights.is_some()) << 1));
        self.until.iter().chain(&self.heights).for_each(|slot| slot.write(sink));
        sink.put(&self.early_in).put(&self.lost_in);
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        let bits = Some(u8::read(input)?).filter(|&bits| bits < 4).ok_or(Malformed)?;
        let mut slot = |bit| (bits & bit != 0u8).then(|| Slot::read(input)).transpose();
        let (until, heights) = (slot(1)?, slot(2)?);
        Ok(Self { until, heights, early_in: Field::read(input)?, lost_in: Field::read(input)? })
    }
}

wire_enum! {
    /// What a key's earlier holder may still have at other validators. The least comes first.
    #[derive(Copy, PartialOrd, Ord)]
    pub enum Rival {
        /// There is none, or the present holder is its heir.
        0 => None,
        /// Nothing, since the present holder answers at its address.
        1 => Replaced,
        /// Nothing, since it has given the key back, or shares the present holder's guard.
        2 => Stopped,
        /// Leases.
        3 => Lease,
    }
}

wire_struct! {
    /// A voter's last holder, if that has not said what it signed.
    #[derive(Copy)]
    pub struct Predecessor {
        /// Which process it is.
        pub process: ProcessId,
        /// The latest slot in which it can have had a link to the voter.
        pub left_in: Slot,
        /// All that it could have signed by the time that the voter gave the key to another.
        pub guess: Taken,
        /// True if the guess is only of what was signed without this voter's grant.
        pub is_elsewhere: bool,
        /// What it may still have at other validators.
        pub rival: Rival,
    }
}

wire_struct! {
    /// What a voter says of a key's earlier holders.
    #[derive(Copy)]
    pub struct Offer {
        /// The last of them.
        pub predecessor: Option<Predecessor>,
        /// What the others may have signed.
        pub taken: Taken,
        /// What the others may still have at other validators.
        pub rival: Rival,
    }
}

impl Default for Offer {
    fn default() -> Self {
        Self { predecessor: None, taken: Taken::default(), rival: Rival::None }
    }
}

wire_enum! {
    /// What an answer grants. An answer with no terms grants the key for every slot.
    #[derive(Copy)]
    pub enum Terms {
        /// Nothing, since this other process may still be signing. Its link has ended by the slot `left_in`.
        0 => Held { process: ProcessId, left_in: Slot, is_guarded: bool },
        /// Nothing, since the grant is not on the sender's disk.
        1 => Unsaved,
        /// The key, for all slots that earlier holders have left.
        2 => Granted { offer: Offer },
        /// Nothing, since the asker has not claimed the key.
        3 => Unclaimed,
        /// Nothing, since another process with the sender's own key may be granting keys.
        4 => InDoubt,
        /// Nothing, since the key has a shared guard and the asker has none.
        5 => Guarded,
    }
}

impl Default for Terms {
    fn default() -> Self {
        Self::Granted { offer: Offer::default() }
    }
}

//! What validators say and store about *grants*, by which each gives a key to one process at a time.

use bytes::Bytes;

use super::repair::Slots;
use super::signing::statement;
use super::{Field, List, Malformed, Sink, wire_enum, wire_struct};
use crate::{ChainId, PublicKey, SecretKey, Signature, Slot};

/// A [`Past`] names at most so many processes.
pub const MAX_RELEASED: usize = 8;
/// A disk has so many spans of slots that its key has passed.
pub const MAX_PASSED: usize = 8;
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
        /// It stops, and this is its last beacon.
        3 => Ended,
    }
}

wire_enum! {
    /// What a disk is to its key.
    #[derive(Copy, Default)]
    pub enum Role {
        /// It is new or a copy, so the key's holder need not know of it.
        #[default]
        0 => New,
        /// It has stood by, and has not taken over since.
        1 => Spare,
        /// It has had the key, and has not stood by since.
        2 => Active,
        /// It has had the key, and its spare has stopped.
        3 => Sole,
        /// It has left the key to its spare, or is a spare whose twin has stopped without leaving it the key.
        4 => Retired,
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

impl Past {
    /// Says that the latest process has left the key to a spare, which is named second with its bits inverted.
    pub fn leave_to(&mut self, spare: ProcessId) {
        let names = &mut self.released.0;
        names.insert(names.len().min(1), spare.map(|byte| !byte));
        names.truncate(MAX_RELEASED);
    }

    /// True if that process has [left the key](Self::leave_to) to that spare.
    pub fn is_left(&self, by: ProcessId, to: ProcessId) -> bool {
        self.released.0.starts_with(&[by, to.map(|byte| !byte)])
    }
}

wire_struct! {
    /// The last word of a process that stops. Any validator can pass it to the next.
    pub struct Release {
        /// Its past, which includes itself.
        pub past: Past,
        /// The key's signature, which is unchecked.
        pub signature: Signature,
    }
}

impl Release {
    const KIND: &[u8] = b"swell release";

    /// Signs a past.
    pub fn sign(chain: &ChainId, key: &SecretKey, past: Past) -> Self {
        Self { signature: key.sign(&statement(Self::KIND, chain, &past)), past }
    }

    /// True if `key` signed this release for `chain`.
    pub fn is_signed_by(&self, chain: &ChainId, key: &PublicKey) -> bool {
        key.signed(&statement(Self::KIND, chain, &self.past), &self.signature)
    }
}

wire_struct! {
    /// What a process says of itself before it asks for its key.
    pub struct Claim {
        /// The process.
        pub holder: Holder,
        /// Its current slot.
        pub slot: Slot,
        /// False while that is a guess.
        pub is_slot_known: bool,
        /// What its disk is to the key.
        pub role: Role,
        /// The earlier processes of its disk. The flag is true if one has certainly ended.
        pub ancestors: List<(ProcessId, bool), MAX_ANCESTORS>,
        /// True if the disk is a copy that was made after they had stopped. The original may have gone on.
        pub is_copy: bool,
        /// What it knows of other disks' processes.
        pub past: Past,
        /// True if it will sign only slots for which it has votes.
        pub needs_votes: bool,
        /// The last slot that it or an ancestor has begun to sign.
        pub last_used: Option<Slot>,
        /// Another process of the key, and what that has said of its lease.
        pub twin: Option<(ProcessId, Lease)>,
        /// True if the last process of its disk had a twin.
        pub had_twin: bool,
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
        0 => Held { holder: Holder, left_in: Slot },
        /// Nothing, since the grant is not on the sender's disk.
        1 => Unsaved,
        /// The key, for all slots that earlier holders have left. If the sender `has_twin`, that may be running too.
        /// It `is_renewal` if the asker needs votes, and the offer has all that the sender has given to a twin.
        2 => Granted { offer: Offer, has_twin: bool, is_renewal: bool },
        /// Nothing, since the sender has yet to take over its own key.
        3 => Spare,
        /// Nothing, since the sender's own twin may have taken over.
        4 => InDoubt,
    }
}

impl Default for Terms {
    fn default() -> Self {
        Self::Granted { offer: Offer::default(), has_twin: false, is_renewal: false }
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
        /// Unused.
        pub reserved: Option<Taken>,
        /// What the holder must not sign, apart from a [guess](Predecessor).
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
        /// The rest of the file.
        pub annex: Trailing<Annex>,
    }
}

wire_struct! {
    /// What a [`GrantFile`] has about the passing of keys from one disk to another.
    #[derive(Default)]
    pub struct Annex {
        /// The guard's file. A copy of it has another name.
        pub guard: Place,
        /// The machine, and its boot.
        pub host: Option<(Place, Place)>,
        /// What this disk is to its key.
        pub role: Role,
        /// What it knows of that key's other disks.
        pub past: Past,
        /// For each grant in turn, the slot of its holder's last claim, and the holder before.
        pub successions: List<(Slot, Option<Predecessor>), MAX_GRANTS>,
        /// Other keys' last releases.
        pub releases: List<(PublicKey, Release), MAX_GRANTS>,
        /// The slots for which this disk has said that its key has no block.
        pub passed: Trailing<List<Slots, MAX_PASSED>>,
    }
}

/// A last field, which takes no bytes if it is absent.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Trailing<T>(pub Option<T>);

impl<T: Field> Field for Trailing<T> {
    fn write(&self, sink: &mut impl Sink) {
        self.0.iter().for_each(|value| value.write(sink));
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        (!input.is_empty()).then(|| T::read(input)).transpose().map(Self)
    }
}

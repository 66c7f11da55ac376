//! What a disk stores about grants.

use super::{Holder, MAX_ANCESTORS, Offer, Past, Place, ProcessId, Release, Ticket};
use crate::wire::claims::{Apart, MarkTable};
use crate::wire::repair::Slots;
use crate::wire::{List, wire_enum, wire_struct};
use crate::{Config, GuardId, PublicKey, Slot};

/// A disk has so many spans of slots that its key has called unused.
pub const MAX_UNUSED: usize = 8;
/// A disk has the grants of at most so many keys, which is more than all retained sets have.
pub const MAX_GRANTS: usize = 1 << 16;

wire_enum! {
    /// What a disk is to its key.
    #[derive(Copy, Default)]
    pub enum Role {
        /// It is new or a copy, and has yet to get the key.
        #[default]
        0 => New,
        /// It asks for the key only after a handover to this `ticket`, or a promotion. If it has handed the key over
        /// itself, it tells that `successor` again whenever they meet.
        1 => Spare { ticket: Ticket, successor: Option<Ticket> },
        /// It has had the key, and has not been a spare since.
        2 => Active,
        /// The operator has promoted it, and it has yet to get the key.
        3 => Promoted,
        /// Its key has a shared guard. A process with none asks for the key only after a promotion.
        4 => Guarded,
        /// Its twin has handed it the key, and peers have yet to grant that.
        5 => Successor,
    }
}

wire_enum! {
    /// What a disk knows of other processes with its key.
    #[derive(Copy, Default)]
    pub enum TwinMark {
        /// It knows of none.
        #[default]
        0 => None,
        /// It has met one, which may be running.
        1 => Met,
        /// It has met one, which has handed the key over or has ended by the operator's word.
        2 => Ended,
    }
}

wire_enum! {
    /// Where a voter has seen a key's holder.
    #[derive(Copy, Default)]
    pub enum Seen {
        /// At this address, which is the holder's own.
        0 => At { address: Place },
        /// Behind NAT or a sentry, where any host could answer next.
        #[default]
        1 => Translated,
        /// The grant was stored by disk format 5, which has no address.
        2 => Unrecorded,
    }
}

wire_struct! {
    /// One validator's grant of another's key. The default is that of an unknown holder.
    #[derive(Copy, Default)]
    pub struct Grant {
        /// The process that has it.
        pub holder: Holder,
        /// Where the voter has seen that process.
        pub seen: Seen,
        /// The shared guard of that process.
        pub guard: Option<GuardId>,
        /// What the holder must not sign.
        pub offer: Offer,
        /// The latest slot in which the holder is known to have had a link, by its own count or the voter's.
        pub heard_in: Slot,
    }
}

wire_struct! {
    /// A process that has run on a disk.
    #[derive(Copy)]
    pub struct Ancestor {
        /// Which process it is.
        pub process: ProcessId,
        /// Its host's name for its data directory. Absent once the process has stopped.
        pub directory: Option<Place>,
    }
}

wire_struct! {
    /// All that a disk has about grants.
    #[derive(Default)]
    pub struct GrantFile {
        /// The directory in which this file was written. A copy of the files is in another.
        pub origin: Place,
        /// The guard's file, likewise. Absent if an early file of format 5 did not name it.
        pub guard: Option<Place>,
        /// The last processes that have run on this disk, newest first.
        pub processes: List<Ancestor, MAX_ANCESTORS>,
        /// So many of the newest have had no answer, and are the first to be forgotten.
        pub unheard: u8,
        /// True if the last of those wrote this file as it stopped, and knew of all that its key had signed.
        pub is_final: bool,
        /// What this disk is to its key.
        pub role: Role,
        /// What it knows of twins.
        pub twin: TwinMark,
        /// What it knows of the key's other disks.
        pub past: Past,
        /// Slots for which this key has told peers, under disk format 5, that it has no block.
        pub unused: List<Slots, MAX_UNUSED>,
        /// The grants that this validator has given.
        pub grants: List<(PublicKey, Grant), MAX_GRANTS>,
        /// Other keys' last releases.
        pub releases: List<(PublicKey, Release), MAX_GRANTS>,
        /// The slots that other keys' processes have claimed here.
        pub marks: Apart<MarkTable>,
    }
}

impl GrantFile {
    /// True if the file was written in another directory than this process's, or beside another guard's file.
    pub fn is_copy(&self, config: &Config) -> bool {
        self.origin != config.origin || self.guard.is_some_and(|it| it != config.guard)
    }

    /// True if the disk is a copy, or a twin may have had the key's links since its last process.
    pub fn is_outdated(&self, config: &Config) -> bool {
        self.is_copy(config) || self.twin != TwinMark::None
    }
}

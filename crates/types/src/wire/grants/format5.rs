//! Reads the file of grants of disk format 5.

use bytes::Bytes;

use super::*;
use crate::wire::repair::Slots;

/// The kind of statement that a release was. It had no successor.
pub(super) const RELEASE: &[u8] = b"swell release";

wire_enum! {
    /// What a disk was to its key.
    #[derive(Copy)]
    pub enum OldRole {
        /// Also a spare that had stopped cleanly.
        0 => New,
        /// A spare.
        1 => Spare,
        /// It had had the key.
        2 => Active,
        /// It had had the key, and its spare had stopped.
        3 => Sole,
        /// It had left the key to its spare, or was a spare whose twin had stopped.
        4 => Retired,
    }
}

wire_enum! {
    /// What an earlier holder might still have had.
    #[derive(Copy)]
    pub enum OldRival {
        /// There was none.
        0 => None,
        /// Leases.
        1 => Lease,
        /// Votes for single slots.
        2 => Votes,
        /// It had given the key back.
        3 => Stopped,
        /// It had been replaced on its socket.
        4 => Replaced,
    }
}

wire_struct! {
    /// A voter's last holder.
    #[derive(Copy)]
    pub struct OldPredecessor {
        /// The process, and the latest slot in which it had a link.
        pub left: (ProcessId, Slot),
        /// All that it could have signed.
        pub guess: Taken,
        /// As [`Predecessor::is_elsewhere`].
        pub is_elsewhere: bool,
        /// What it might still have had.
        pub rival: OldRival,
    }
}

wire_struct! {
    /// A grant.
    #[derive(Copy)]
    pub struct OldGrant {
        /// The process that had it.
        pub holder: Holder,
        /// Two bounds on what it had signed, which the next guess covers.
        pub bounds: (Option<Taken>, Option<Taken>),
        /// What it was not to sign.
        pub taken: Taken,
        /// What earlier holders might still have had.
        pub rival: OldRival,
    }
}

wire_struct! {
    /// The part that the first files lacked.
    pub struct Annex {
        /// The guard's file.
        pub guard: Place,
        /// The machine and its boot, which are no longer trusted.
        pub host: Option<(Place, Place)>,
        /// What the disk was to its key.
        pub role: OldRole,
        /// What it knew of the key's other disks.
        pub past: Past,
        /// For each grant in turn, the slot of its holder's last claim, and the holder before.
        pub successions: List<(Slot, Option<OldPredecessor>), MAX_GRANTS>,
        /// Other keys' last releases.
        pub releases: List<(PublicKey, (Past, Signature)), MAX_GRANTS>,
        /// The slots that the key had called unused.
        pub unused: Trailing<List<Slots, MAX_UNUSED>>,
    }
}

wire_struct! {
    /// A [`GrantFile`] as disk format 5 stored it.
    pub struct Format5GrantFile {
        /// The directory in which it was written.
        pub origin: Place,
        /// The disk's processes, newest first, each with its data directory.
        pub processes: List<(ProcessId, Place), MAX_ANCESTORS>,
        /// So many of the newest had had no answer.
        pub unheard: u8,
        /// True if the last of them had had a twin.
        pub has_twin: bool,
        /// True if it wrote the file as it stopped.
        pub is_final: bool,
        /// The grants that the validator had given.
        pub grants: List<(PublicKey, OldGrant), MAX_GRANTS>,
        /// The rest.
        pub annex: Trailing<Annex>,
    }
}

/// A last field, which takes no bytes if it is absent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trailing<T>(Option<T>);

impl<T: Field> Field for Trailing<T> {
    fn write(&self, sink: &mut impl Sink) {
        self.0.iter().for_each(|value| value.write(sink));
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        (!input.is_empty()).then(|| T::read(input)).transpose().map(Self)
    }
}

impl Release {
    /// The spare to which `key` has left itself, if it signed this release under format 5. That format named the spare's
    /// process second, with its bits inverted. A spare's ticket after the migration is the name of its last process.
    pub fn successor_in_format_5(&self, chain: &ChainId, key: &PublicKey) -> Option<Ticket> {
        let name = self.past.released.0.get(1)?.map(|byte| !byte);
        key.signed(&statement(RELEASE, chain, &self.past), &self.signature).then_some(name)
    }
}

impl From<OldRival> for Rival {
    fn from(rival: OldRival) -> Self {
        match rival {
            OldRival::None => Self::None,
            OldRival::Replaced => Self::Replaced,
            OldRival::Stopped => Self::Stopped,
            OldRival::Lease | OldRival::Votes => Self::Lease,
        }
    }
}

impl OldGrant {
    fn with(self, (heard_in, predecessor): (Slot, Option<OldPredecessor>)) -> Grant {
        let predecessor = predecessor.map(|it| Predecessor {
            process: it.left.0,
            left_in: it.left.1,
            guess: it.guess,
            is_elsewhere: it.is_elsewhere,
            rival: it.rival.into(),
        });
        let offer = Offer { predecessor, taken: self.taken, rival: self.rival.into() };
        Grant { holder: self.holder, seen: Seen::Unrecorded, guard: None, offer, heard_in }
    }
}

impl From<Format5GrantFile> for GrantFile {
    fn from(old: Format5GrantFile) -> Self {
        let annex = old.annex.0;
        let ticket = old.processes.0.first().map(|it| it.0).unwrap_or_default();
        let spare = Role::Spare { ticket, successor: None };
        let met = if old.has_twin { TwinMark::Met } else { TwinMark::None };
        let (role, twin) = match annex.as_ref().map_or(OldRole::Active, |it| it.role) {
            OldRole::New if !old.has_twin => (Role::New, TwinMark::None),
            OldRole::New | OldRole::Spare | OldRole::Retired => (spare, TwinMark::Met),
            OldRole::Active => (Role::Active, met),
            OldRole::Sole => (Role::Active, TwinMark::None),
        };
        let processes = old.processes.0.iter().enumerate().map(|(nth, &(process, directory))| {
            Ancestor { process, directory: (nth > 0 || !old.is_final).then_some(directory) }
        });
        let mut successions = annex.iter().flat_map(|it| &it.successions.0).copied();
        let grants = (old.grants.0.into_iter())
            .map(|(key, grant)| (key, grant.with(successions.next().unwrap_or_default())));
        let releases = (annex.iter().flat_map(|it| &it.releases.0).cloned())
            .map(|(key, (past, signature))| (key, Release { past, successor: None, signature }));
        Self {
            origin: old.origin,
            guard: annex.as_ref().map(|it| it.guard),
            processes: List(processes.collect()),
            unheard: old.unheard,
            is_final: old.is_final,
            role,
            twin,
            grants: List(grants.collect()),
            releases: List(releases.collect()),
            past: annex.as_ref().map(|it| it.past.clone()).unwrap_or_default(),
            unused: annex.and_then(|it| it.unused.0).unwrap_or_default(),
            marks: Default::default(),
        }
    }
}

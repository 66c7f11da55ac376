//! The data directory as a whole: it joins the parts, and is all that a driver calls.

mod blocks;
mod health;
mod items;
mod jobs;
mod migration;
mod news;
mod notes;
mod opening;
mod place;
mod signed;

use std::io;
use std::sync::{Arc, Mutex};

use swell_codec::{Chunk, Commitment, Pieces, Root};
use swell_protocol::{ChainId, IndexSet, PublicKey, SecretKey, Slot};

pub use self::jobs::Queue;
use self::place::Locked;
pub use self::signed::last_told;
use crate::custody::Custody;
use crate::disk::Disk;
use crate::epochs::{self, Epochs};
use crate::error::{Fault, OpenError};
use crate::format::segment_number;
use crate::frame::Seal;
use crate::gate::Gate;
use crate::guard::{self, Guard, GuardError};
use crate::index::{self, Part};
use crate::mutex::locked;
use crate::options::Options;
use crate::{ages, identity, inventory, pins, tombstones, witness};

/// Says whether [`Store::open`] would refuse the directory as another's, or as another release's,
/// or may not open its guard, custody or sets. It only reads, and takes no lock, so a node may be running.
pub fn check(disk: &dyn Disk, chain: &ChainId, key: &PublicKey) -> Result<(), OpenError> {
    let mut names = disk.list()?;
    if names.iter().any(|name| name == identity::NAME) {
        identity::check(disk, chain, key)?;
    }
    names.retain(|name| {
        name == guard::NAME || segment_number(name).is_some() || epochs::slot_of(name).is_some()
    });
    for name in names {
        if let Err(error) = disk.open(&name)
            && error.kind() == io::ErrorKind::PermissionDenied
        {
            return Err(io::Error::new(error.kind(), format!("{name}: {error}")).into());
        }
    }
    Ok(())
}

/// A directory's validator sets, only to be read. It takes no lock, so a node may be running.
pub fn epochs(disk: Arc<dyn Disk>, chain: &ChainId, key: &SecretKey) -> Epochs {
    Epochs::new(Arc::new(Gate::new(disk)), Seal::new(chain, key))
}

/// One node's data directory.
pub struct Store {
    custody: Custody,
    guard: Guard,
    epochs: Epochs,
    witness: witness::Witness,
    ages: Mutex<ages::Ages>,
    tombstones: Mutex<tombstones::Tombstones>,
    pins: Mutex<pins::PinLogs>,
    /// Absent unless an [`Inventory`](crate::Inventory) takes them.
    changes: Mutex<Option<inventory::Changes>>,
    hints: Mutex<notes::Hints>,
    jobs: Mutex<jobs::Jobs>,
    /// Held for a whole run of [`Queue::Write`].
    writing: Mutex<()>,
    outbox: Mutex<news::Outbox>,
    seal: Seal,
    health: Mutex<health::Health>,
    disk: Arc<Gate>,
    opening: Mutex<opening::Opening>,
    owner: (ChainId, PublicKey),
    /// Absent from when the directory is found to have gone until the one at its path has been locked.
    lock: Mutex<Option<Locked>>,
}

impl Store {
    /// Locks the directory and lists what it holds, in a time that barely grows with its size.
    /// `key` names the owner, and seals the store's own records. What the disk refuses is no error,
    /// but shows in [`health`](Self::health) until a [`retry`](Self::retry) has succeeded.
    pub fn open(
        disk: Arc<dyn Disk>,
        chain: &ChainId,
        key: &SecretKey,
        options: Options,
    ) -> Result<Self, OpenError> {
        let (disk, seal) = (Arc::new(Gate::new(disk)), Seal::new(chain, key));
        let owner = (*chain, key.public());
        let store = Self {
            custody: Custody::new(disk.clone(), seal.clone(), owner, options),
            guard: Guard::new(seal.clone(), options),
            epochs: Epochs::new(disk.clone(), seal.clone()),
            witness: Default::default(),
            ages: Mutex::new(ages::Ages::new(options.run)),
            tombstones: Mutex::default(),
            pins: Mutex::default(),
            changes: Mutex::default(),
            hints: Mutex::default(),
            jobs: Mutex::default(),
            writing: Mutex::default(),
            outbox: Mutex::default(),
            seal,
            health: Mutex::default(),
            disk,
            opening: Mutex::default(),
            owner,
            lock: Mutex::default(),
        };
        locked(&store.hints).archive.given = options.keep_slots;
        store.go_on_opening()?;
        store.migrate();
        store.custody.survey();
        store.read_notes();
        let chunks = store.usage().damaged_chunks;
        if chunks > 0 {
            tracing::warn!(chunks, "some custody is torn or damaged");
        }
        store.log_unread();
        Ok(store)
    }

    /// [`Guard::reserve`], in a new directory if the old one has been deleted.
    pub fn reserve(&self, slot: Slot) -> Result<(), GuardError> {
        if !self.guard.is_open() {
            self.try_opening();
        }
        if self.disk.is_open() && self.has_moved() {
            self.release_directory();
        }
        self.relock().map_err(io::Error::other)?;
        if locked(&self.health).unreserved.is_some() {
            self.guard.reopen(&*self.disk);
        }
        let outcome = match self.guard.reserve(slot) {
            Err(GuardError::Io(error)) if error.kind() == io::ErrorKind::NotFound => {
                self.release_directory();
                self.review_segments();
                self.relock().map_err(io::Error::other)?;
                self.guard.reserve(slot)
            }
            outcome => outcome,
        };
        let outcome = outcome.and_then(|()| Ok(self.guard.note_round(&*self.disk, slot)?));
        locked(&self.health).unreserved = match &outcome {
            Err(GuardError::Io(error)) if self.guard.is_open() => {
                Some(Fault::Unguarded(error.to_string()))
            }
            _ => None,
        };
        outcome
    }

    /// Reads these chunks of a root, and checks them. Those that are left out are not in custody,
    /// or are damaged. An error means that some could not be read, and may well be there.
    pub fn load(&self, root: Root, chunks: &IndexSet) -> io::Result<Pieces> {
        Ok(self.custody.read(root, chunks.clone())?.into_iter().collect())
    }

    /// One chunk of `root` from custody, with its proof. An error is as for [`load`](Self::load).
    pub fn chunk(&self, root: Root, index: u32) -> io::Result<Option<Chunk>> {
        if index >= IndexSet::LIMIT {
            return Ok(None);
        }
        loop {
            let was_incomplete = self.is_incomplete();
            if let Some(chunk) = self.custody.read(root, (index..index + 1).into())?.pop() {
                return Ok(Some(chunk));
            }
            // A scan may have begun during the read, or a scan or a save may have brought the chunk.
            let now = self.custody.index();
            if was_incomplete || now.segments.last_unscanned().is_some() {
                return Err(io::Error::other("part of the custody is still unread"));
            } else if !now.chunks(root, Part::present).contains(index) {
                return Ok(None);
            }
        }
    }

    /// The chunks of `root` that are in custody and synced. It does not touch the disk.
    pub fn indexes(&self, root: Root) -> IndexSet {
        self.custody.index().chunks(root, Part::synced)
    }

    /// True if more of `root` may have been acknowledged than [`indexes`](Self::indexes) gives after this
    /// call. It does not touch the disk.
    pub fn may_have_more(&self, root: Root) -> bool {
        let has_unproven = |it: &index::Index| {
            !it.chunks(root, Part::present).is_subset(&it.chunks(root, Part::synced))
        };
        self.is_incomplete() || has_unproven(&self.custody.index()) || self.is_incomplete()
    }

    /// The commitment of a root that is in custody. It does not touch the disk.
    pub fn commitment(&self, root: Root) -> Option<Commitment> {
        self.custody.index().get(root).map(|entry| entry.commitment)
    }

    /// Takes the slot of an [`Output::Missed`](swell_protocol::Output::Missed), for the next run of [`Queue::Write`].
    pub fn note_missed(&self, slot: Slot) {
        self.witness.set_missed(slot);
    }

    /// Takes the file of an [`Output::Grants`](swell_protocol::Output::Grants), for the next run of [`Queue::Write`].
    pub fn note_grants(&self, file: swell_protocol::wire::grants::GrantFile) {
        self.witness.grants.set(file);
    }

    /// Writes that file alone, and gives the answer. If that fails, the next run of [`Queue::Write`] tries again.
    pub fn write_grants(&self) -> Vec<swell_protocol::Input> {
        self.witness.grants.flush(&*self.disk, &self.seal).ok();
        self.witness.grants.take_news()
    }

    /// What to ask before signing a header.
    pub fn guard(&self) -> &Guard {
        &self.guard
    }

    /// The validator sets that the node has been given.
    pub fn epochs(&self) -> &Epochs {
        &self.epochs
    }
}

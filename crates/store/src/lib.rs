//! What a node keeps on disk.
//!
//! | part | holds | promise |
//! |---|---|---|
//! | `custody` | chunks by root, and the claims for which they are kept | synced before the save is answered |
//! | `guard` | the slots that this node has signed for | never two roots for one slot |
//! | `epochs` | the validator sets given to the running node | synced before they are confirmed |
//! | `witness` | where other validators have signed | synced before a segment is deleted |
//! | `drain` | whether the node is draining | synced before it is answered |
//! | `pins` | the records of other validators' pins | synced within about a second |
//! | `ages` | for how long each claim has been kept | never more than the truth |
//! | `tombstones`, `slots`, `rates` | deleted roots, the chain's slot, the link's rates | none: they are hints |
//!
//! A driver [submits](Store::submit) the protocol's jobs, [runs](Store::run) their queues, and
//! [takes](Store::take_news) the answers. Any method may be called from any thread, and reads never wait
//! for a write. The disk is as little trusted as a peer: chunks come back only through the codec's checks.
//! All access goes through [`Disk`]. `docs/storage.md` gives the format.
//!
//! What is read is intact, damaged or *unread*. Nothing unread is deleted, overwritten or called
//! missing: it shows in [`Store::health`], and [`Store::retry`] reads it again.

mod ages;
mod batch;
mod custody;
mod disk;
mod drain;
mod epochs;
mod error;
mod frame;
mod gate;
mod guard;
mod health;
mod identity;
mod index;
mod jobs;
mod manifest;
mod migration;
mod news;
mod notes;
mod opening;
mod pins;
mod place;
mod rates;
mod rounds;
mod slots;
mod tombstones;
mod volume;
mod witness;

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use swell_codec::{Chunk, Commitment, Pieces, Root};
use swell_protocol::{ChainId, IndexSet, PublicKey, SecretKey, Slot};

use custody::Custody;
pub use disk::{Directory, Disk, File, FileId, Lock, Stat};
pub use epochs::{Epochs, Kept, Marks};
pub use error::{Fault, OpenError};
use frame::Seal;
use gate::Gate;
pub use guard::{Guard, GuardError};
pub use identity::FORMAT_VERSION;
use index::Part;
pub use jobs::Queue;
use place::Locked;

/// The store's settings. There is no budget: custody takes what it needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Options {
    /// If the signing guard is lost, the next slot asked for and so many after it are refused. They
    /// must span all that the node may publish for at one moment.
    pub doubted_slots: u64,
    /// How many slot numbers the retention spans. It only sizes the files.
    pub retained_slots: u64,
    /// For how long those slots usually last. It only sizes the files too.
    pub retained_for: Duration,
    /// Tells this process from all others that use the directory. The default is random.
    pub run: u64,
    /// The slots of one height. With more than one, only [`Store::reserve`] may reserve a slot.
    pub rounds: u64,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            doubted_slots: 8,
            retained_slots: swell_protocol::RETAINED_SLOTS,
            retained_for: Duration::from_secs(600),
            run: RandomState::new().hash_one(()),
            rounds: 1,
        }
    }
}

/// Sizes and counts, for metrics.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// Blocks of which something is in custody.
    pub custody_blocks: u64,
    /// The length of custody's files.
    pub custody_bytes: u64,
    /// Blocks of which k chunks or more are in custody.
    pub whole_blocks: u64,
    /// Chunks in custody that have failed their check since the start.
    pub damaged_chunks: u64,
    /// Saves that have failed since the start.
    pub failed_saves: u64,
    /// Reads that have failed since the start.
    pub failed_reads: u64,
}

/// Says whether [`Store::open`] would refuse the directory as another's, or as another release's,
/// or may not open its guard, custody or sets. It only reads, and takes no lock, so a node may be running.
pub fn check(disk: &dyn Disk, chain: &ChainId, key: &PublicKey) -> Result<(), OpenError> {
    let mut names = disk.list()?;
    if names.iter().any(|name| name == identity::NAME) {
        identity::check(disk, chain, key)?;
    }
    names.retain(|name| {
        name == guard::NAME
            || custody::segment_number(name).is_some()
            || epochs::slot_of(name).is_some()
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
    pins: Mutex<pins::PinLog>,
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
        let lock = Mutex::new(Some(Locked::take(&*disk)?));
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
            hints: Mutex::default(),
            jobs: Mutex::default(),
            writing: Mutex::default(),
            outbox: Mutex::default(),
            seal,
            health: Mutex::default(),
            disk,
            opening: Mutex::default(),
            owner,
            lock,
        };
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

    /// What to ask before signing a header.
    pub fn guard(&self) -> &Guard {
        &self.guard
    }

    /// The validator sets that the node has been given.
    pub fn epochs(&self) -> &Epochs {
        &self.epochs
    }
}

/// State changes only after the disk has, so a panic under a lock leaves it true.
fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

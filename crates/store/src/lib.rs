//! What a validator keeps on disk: custody, the signing guard, the validator sets and its link's rates.
//!
//! | part | holds | promise |
//! |---|---|---|
//! | `custody` | the chunks that this node signs receipts for | synced before [`Store::save`] returns |
//! | `guard` | the slots that this node has signed for | never two roots for one slot |
//! | `epochs` | the validator sets given to the running node | synced before they are confirmed |
//! | `ages` | for how long custody has been kept | never more than the truth |
//! | `course` | the last slot that was told, and recent jumps | a loss only has more kept |
//! | `refilled` | that this very directory has had its custody | none: it is a hint |
//! | `rates` | what the link was last measured to carry | none: it is a hint |
//!
//! Every method blocks, and any may be called from any thread. The parts share no lock, and
//! reads never wait for a write, so a driver that gives them threads of their own is never held up
//! by a slow sync. The disk is as little trusted as a peer: chunks come back only through the
//! codec's checks. All access goes through [`Disk`]. `docs/storage.md` gives the format.
//!
//! What is read is intact, damaged or *unread*. Nothing unread is deleted, overwritten or called
//! missing: it shows in [`Store::health`], and [`Store::retry`] reads it again.

mod ages;
mod aside;
mod batch;
mod course;
mod custody;
mod deleted;
mod disk;
mod epochs;
mod frame;
mod gate;
mod guard;
mod identity;
mod index;
mod opening;
mod place;
mod rates;
mod refilled;
mod rounds;
mod traces;
mod volume;

use std::io;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use rustix::io::Errno;
use swell_codec::{Chunk, Encoded, Pieces, Root};
use swell_protocol::{
    Age, Aside, BlockId, ChainId, Header, IndexSet, Input, LinkRates, PublicKey, SecretKey, Slot,
    ToSave,
};

use ages::Ages;
use course::CourseFile;
pub use course::{Course, Jump};
use custody::Custody;
pub use disk::{Directory, Disk, File, FileId, Lock, Stat};
pub use epochs::{Epochs, Kept, Marks};
use frame::Seal;
use gate::Gate;
pub use guard::{Guard, GuardError};
pub use identity::FORMAT_VERSION;
use place::Claim;

/// The store's settings. There is no budget: custody takes what it needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Options {
    /// If the signing guard is lost, the next slot asked for and so many after it are refused. They
    /// must span all that the node may publish for at one moment.
    pub doubted_slots: u64,
    /// How many slot numbers the retention spans. It only sizes the files.
    pub retained_slots: u64,
    /// The slots of one height. With more than one, only [`Store::reserve`] may reserve a slot.
    pub rounds: u64,
}

impl Default for Options {
    fn default() -> Self {
        Self { doubted_slots: 8, retained_slots: swell_protocol::RETAINED_SLOTS, rounds: 1 }
    }
}

/// Why a data directory cannot be used. Damage is never a reason.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// It is locked.
    #[error("another node is using this data directory; stop it, or give each node its own")]
    InUse,
    /// Another release wrote it.
    #[error(
        "the data directory has format {found}, and this release reads format {FORMAT_VERSION}; \
         run the release that wrote it, or use an empty directory"
    )]
    Version {
        /// The directory's format.
        found: u32,
    },
    /// It was made for another chain.
    #[error("the data directory is another chain's; check the chain's name, or use an empty one")]
    OtherChain,
    /// It was made for another key.
    #[error("the data directory belongs to validator {0}; use that key, or an empty directory")]
    OtherKey(PublicKey),
    /// Its identity is lost or unread, and its guard or its custody was made for another key or chain.
    #[error(
        "the data directory's identity is lost or unread, and it was written for another key or \
         chain; use those, or an empty directory"
    )]
    OtherSeal,
    /// The file system refused.
    #[error("cannot use the data directory ({0}); check its permissions and free space")]
    Io(#[from] io::Error),
}

/// What is wrong with the disk. If a save gives one, nothing of that save may be acknowledged.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// There is no space.
    #[error("the disk is full, so this node takes no custody; free some space")]
    Full,
    /// Its files went away under the running node.
    #[error(
        "the data directory was deleted or moved, or its files were replaced; this node will use \
         what is at its path now, and fetch the custody that it lacks"
    )]
    Deleted,
    /// Its volume has been unmounted under the running node.
    #[error(
        "the data directory's volume is not mounted, so this node takes and serves no custody, and \
         signs nothing; mount it again"
    )]
    Away,
    /// A file could not be opened, through no fault of the disk.
    #[error(
        "the process has run out of file descriptors, so this node takes no custody; raise its \
         limit, or find what holds them"
    )]
    NoDescriptors,
    /// One block has been saved in too many small parts. Other blocks are not affected, and neither
    /// is [`Store::health`].
    #[error("this block has been saved in too many parts; save enough of it to rebuild it")]
    TooManyParts,
    /// A write or a sync failed.
    #[error("the disk failed ({0}), so this node takes no custody; check or replace it")]
    Failed(String),
    /// Part of the directory could not be read or synced. It is left as it is, and tried again.
    #[error(
        "the disk has failed to read or sync {0}; this node keeps trying, so check the disk, and \
         delete a file that will never be read again"
    )]
    Unread(String),
    /// The signing guard could not be written when it was last needed.
    #[error(
        "the disk failed ({0}), so this node could not sign its last block; check or replace it"
    )]
    Unguarded(String),
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        match (error.kind(), Errno::from_io_error(&error)) {
            (io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded, _) => Self::Full,
            (io::ErrorKind::NotFound, _) => Self::Deleted,
            (io::ErrorKind::NotConnected, _) => Self::Away,
            (_, Some(Errno::MFILE | Errno::NFILE)) => Self::NoDescriptors,
            _ => Self::Failed(error.to_string()),
        }
    }
}

/// What the disk holds of one block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Held {
    /// The block.
    pub header: Header,
    /// The chunks in custody. In a large store, damage to older ones is found when they are read.
    pub chunks: IndexSet,
    /// Chunks that were saved, and are damaged or unread.
    pub lost: IndexSet,
    /// Chunks in a file that could not be synced. They may be served, and must not be signed for.
    pub unsynced: IndexSet,
    /// Whether some were saved under another header, which was a stand-in if this one is not.
    pub has_other_header: bool,
    /// That other header, if it alone is synced. No receipt may rest on this one until it is saved again.
    pub synced_under: Option<Header>,
}

impl Held {
    /// What to tell the protocol.
    pub fn into_inputs(self) -> impl Iterator<Item = Input> {
        let unsynced = Some(self.unsynced.clone()).filter(|chunks| !chunks.is_empty());
        let unsynced = unsynced.map(|chunks| Input::Unsynced(self.header.id(), chunks));
        let lost = Some(self.lost.clone()).filter(|chunks| !chunks.is_empty());
        let lost = lost.map(|chunks| Input::Lost(self.header.id(), chunks));
        // A header that takes another's place is saved again.
        let earlier = self.synced_under.map(|header| Self { header, ..self.clone() }.into());
        earlier.into_iter().chain([self.into()]).chain(lost).chain(unsynced)
    }

    /// The same for what is [found](Store::take_found) after the start. That has no [age](Store::ages),
    /// and may be owed a stand-in's lease all the same.
    pub fn into_late_inputs(self) -> impl Iterator<Item = Input> {
        let (block, age, has_other_header) =
            (self.header.id(), Age::default(), self.has_other_header);
        self.into_inputs().chain(has_other_header.then_some(Input::Aged {
            block,
            age,
            has_other_header,
        }))
    }
}

impl From<Held> for Input {
    fn from(Held { header, chunks, .. }: Held) -> Self {
        Self::Restored { header: Box::new(header), chunks }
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
        [guard::NAME, aside::NAME].contains(&name.as_str())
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

/// One validator's data directory.
pub struct Store {
    custody: Custody,
    guard: Guard,
    epochs: Epochs,
    ages: Mutex<Ages>,
    deleted: Mutex<deleted::Deleted>,
    aside: aside::AsideFile,
    course: CourseFile,
    note: refilled::Note,
    traces: traces::TraceFiles,
    seal: Seal,
    health: Mutex<Health>,
    disk: Arc<Gate>,
    opening: Mutex<opening::Opening>,
    /// Whether all that unread segments can hold has expired.
    has_outlived_unread: AtomicBool,
    owner: (ChainId, PublicKey),
    /// Absent from when the directory is found to have gone until the one at its path has been claimed.
    claim: Mutex<Option<Claim>>,
}

#[derive(Default)]
struct Health {
    fault: Option<Fault>,
    /// Why the directory is not yet wholly open.
    unopened: Option<Fault>,
    /// Why it never will be, until that is taken.
    refusal: Option<OpenError>,
    /// Why the last reservation was not written.
    unreserved: Option<Fault>,
    is_listed: bool,
    /// Whether a directory in which a node had run has been claimed again, until that is taken.
    is_renewed: bool,
    /// Whether the log says that something is unread.
    has_complained: bool,
    failed_saves: u64,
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
        let claim = Mutex::new(Some(Claim::take(&*disk)?));
        let note = refilled::Note::new(&*disk);
        let (disk, seal) = (Arc::new(Gate::new(disk)), Seal::new(chain, key));
        let store = Self {
            custody: Custody::new(disk.clone(), seal.clone(), options.retained_slots),
            guard: Guard::new(seal.clone(), options),
            epochs: Epochs::new(disk.clone(), seal.clone()),
            ages: Mutex::default(),
            aside: Default::default(),
            course: CourseFile::default(),
            note,
            traces: Default::default(),
            seal,
            health: Mutex::default(),
            deleted: Mutex::default(),
            disk,
            opening: Mutex::default(),
            has_outlived_unread: false.into(),
            owner: (*chain, key.public()),
            claim,
        };
        store.go_on_opening()?;
        store.custody.survey();
        *locked(&store.ages) = Ages::read(&*store.disk, &store.seal);
        // A new segment must not be taken for a deleted one that had the same blocks, and their age.
        store.custody.number_from(locked(&store.ages).end());
        // The inventory has all that has been found so far.
        store.take_found();
        store.expire(0);
        let chunks = store.usage().damaged_chunks;
        if chunks > 0 {
            tracing::warn!(chunks, "some custody is torn or damaged");
        }
        store.log_unread();
        Ok(store)
    }

    /// Tries again whatever could not be opened, read or synced. It gives up early on a disk that
    /// still fails, and goes on from there when it is next called. See [`take_found`](Self::take_found).
    pub fn retry(&self) {
        self.try_opening();
        self.guard.retry();
        self.custody.survey();
        self.custody.reread();
        self.aside.retry(&*self.disk, &self.seal);
        if self.has_unread_traces() {
            self.traces.read_again(&*self.disk, &self.seal);
        }
        if self.traces.has_failed() {
            self.write_traces();
        }
        self.log_unread();
    }

    /// Whether a [`retry`](Self::retry) has anything to do. It does not touch the disk.
    pub fn has_unread(&self) -> bool {
        let has_complained = locked(&self.health).has_complained;
        has_complained
            || self.traces.has_failed()
            || self.guard.has_unread_roots()
            || self.unread().is_some()
            || self.custody.index().is_incomplete()
    }

    fn unread(&self) -> Option<Fault> {
        let unopened = locked(&self.health).unopened.clone();
        let trouble = self.custody.index().trouble();
        unopened.or_else(|| {
            trouble
                .or_else(|| self.aside.trouble().or_else(|| self.traces.trouble()))
                .map(Fault::Unread)
        })
    }

    fn log_unread(&self) {
        let unread = self.unread();
        let before = std::mem::replace(&mut locked(&self.health).has_complained, unread.is_some());
        match (before, unread) {
            (false, Some(fault)) => tracing::error!("{fault}"),
            (true, None) => tracing::info!("all that was unread has been read, or has gone"),
            _ => {}
        }
    }

    /// Whether the disk may have the block of `root`, and cannot say so now. It must not be called
    /// missing then. This does not touch the disk.
    pub fn may_hide(&self, root: Root) -> bool {
        self.is_incomplete() || self.custody.index().may_be_whole(root)
    }

    /// Whether there may be retained blocks that are not in the index.
    pub fn is_incomplete(&self) -> bool {
        self.look(|_| ()).1
    }

    /// Asks the index, and says whether it [was incomplete](Self::is_incomplete) at that moment.
    fn look<T>(&self, question: impl FnOnce(&index::Index) -> T) -> (T, bool) {
        let is_listed = locked(&self.health).is_listed;
        let index = self.custody.index();
        let has_outlived = self.has_outlived_unread.load(Ordering::Relaxed);
        let is_incomplete = !has_outlived && (!is_listed || index.is_incomplete());
        (question(&index), is_incomplete || index.is_incomplete_since_start())
    }

    /// Says that every block from before the start has expired, so that files which are still unread
    /// no longer hide any. They are kept all the same.
    pub fn outlive_unread(&self) {
        self.has_outlived_unread.store(true, Ordering::Relaxed);
    }

    /// The blocks of which more has been found or read again, since the last call or the start. It
    /// does not touch the disk.
    pub fn take_found(&self) -> Vec<Held> {
        self.custody.index().take_found(&self.owner.0)
    }

    /// Every block of which something is held, oldest first. Slots that were pruned may come back
    /// with a restart, until they are pruned again.
    pub fn inventory(&self) -> Vec<Held> {
        self.custody.index().inventory(&self.owner.0)
    }

    /// An [`Input::Aged`] for each block of the [inventory](Self::inventory).
    pub fn ages(&self) -> Vec<Input> {
        let ages = locked(&self.ages);
        self.custody.index().aged(|segment| ages.of(segment))
    }

    /// Adds to the age of all custody that was here at the last call, and has not been saved to since.
    /// It is written without a sync. A failure only has the next process keep it for longer.
    pub fn grow_older(&self, more: Age) {
        self.growing_older(more)(self);
    }

    /// The same, as a job that may wait in a queue: what is saved meanwhile gets none of that time.
    /// Only the job touches the disk. Jobs must run in order, and any may be dropped.
    pub fn growing_older(&self, more: Age) -> impl FnOnce(&Self) + Send + use<> {
        let segments = self.custody.index().contents();
        move |store: &Self| {
            let mut ages = locked(&store.ages);
            ages.add(more, segments);
            if store.is_claimed()
                && let Err(error) = ages.write(&*store.disk, &store.seal)
            {
                tracing::debug!(%error, "the ages of custody were not kept");
            }
            store.write_refilled();
        }
    }

    /// Adds the chunks of `header`'s block to custody, with their proofs. If it succeeds they are
    /// synced, and may be acknowledged.
    ///
    /// A failure ends the use of that file. Each later save tries a new one, which owes nothing to
    /// the failed sync, so custody resumes by itself when the disk does.
    pub fn save(&self, header: &Header, chunks: impl Into<ToSave>) -> Result<(), Fault> {
        let root = header.commitment.root();
        let chunks = match chunks.into() {
            ToSave::Pieces(Pieces { chunks, .. }) => {
                ToSave::Pieces(chunks.into_iter().filter(|c| c.proof().root() == root).collect())
            }
            ToSave::FromBlock(block, indexes) => {
                assert_eq!(block.commitment().root(), root, "a save names another block");
                ToSave::FromBlock(block, indexes)
            }
        };
        if !self.custody.index().has_room(header, &chunks.indexes()) {
            locked(&self.health).failed_saves += 1;
            return Err(Fault::TooManyParts);
        }
        self.append(header, &chunks)
    }

    /// Has the first k chunks of a block that the chain hands over in custody, and counts its age from now.
    /// If they have been supplied before, or it has used up its parts, one chunk is written again for that, and then only those that do not read back.
    pub fn supply(&self, header: &Header, block: &Arc<Encoded>) -> Result<(), Fault> {
        assert_eq!(block.commitment().root(), header.id().root, "a save names another block");
        self.check();
        let all = IndexSet::from(0..block.commitment().layout().k());
        let append = |chunks| self.append(header, &ToSave::FromBlock(block.clone(), chunks));
        let is_first = {
            let index = self.custody.index();
            let is_same = |it: &index::Entry| it.batch.header == *header && it.batch.chunks == all;
            index.has_room(header, &all) && !index.of_block(header.id()).iter().any(is_same)
        };
        if is_first {
            return append(all);
        }
        append(index::renewal())?;
        // Damage shows only in a read. What cannot be read is written again.
        let loaded = self.load(header.id(), &all).unwrap_or_default();
        let intact = loaded.chunks.iter().map(Chunk::index).collect();
        let lacked = all.difference(&self.custody.index().sound(header.id()).intersection(&intact));
        if lacked.is_empty() { Ok(()) } else { append(lacked) }
    }

    fn append(&self, header: &Header, chunks: &ToSave) -> Result<(), Fault> {
        let outcome = self.prepare_to_write().and_then(|()| {
            self.sync_aside();
            let is_stand_in = header.is_stand_in(&self.owner.0);
            if self.aside.may_be_stale() && is_stand_in {
                return Err(Fault::Failed("the file aside cannot be written or deleted".into()));
            }
            self.custody.save(header, is_stand_in, chunks)?;
            if is_stand_in {
                self.write_refilled();
            }
            Ok(())
        });
        if outcome == Err(Fault::Deleted) {
            self.give_up_claim();
            self.review_segments();
        }
        let mut health = locked(&self.health);
        health.failed_saves += u64::from(outcome.is_err());
        let before = std::mem::replace(&mut health.fault, outcome.clone().err());
        drop(health);
        match (before, &outcome) {
            (None, Err(fault)) => tracing::error!("{fault}"),
            (Some(_), Ok(())) => {
                tracing::info!("the disk works again, and custody has resumed");
                self.try_opening();
                self.custody.survey();
            }
            _ => {}
        }
        outcome
    }

    /// Does what [`Output::Save`](swell_protocol::Output::Save) asks. That is a [`save`](Self::save),
    /// except that a header which is here already, and has no room to be written again, counts as saved.
    pub fn keep(&self, header: &Header, chunks: ToSave) -> Result<(), Fault> {
        let is_here = chunks.indexes().is_empty() && {
            let index = self.custody.index();
            !index.has_room(header, &IndexSet::EMPTY)
                && index.names(header.id()).any(|name| name == *header)
        };
        if is_here { Ok(()) } else { self.save(header, chunks) }
    }

    /// The chunks that have been found damaged, unreadable or gone since the last call, and have not
    /// been saved again. It does not touch the disk.
    pub fn take_lost(&self) -> Vec<(BlockId, IndexSet)> {
        self.custody.index().take_lost()
    }

    /// [`Guard::reserve`], in a new directory if the old one has been deleted.
    pub fn reserve(&self, slot: Slot) -> Result<(), GuardError> {
        if !self.guard.is_open() {
            self.try_opening();
        }
        if self.disk.is_open() && self.has_moved() {
            self.give_up_claim();
        }
        self.reclaim().map_err(io::Error::other)?;
        if locked(&self.health).unreserved.is_some() {
            self.guard.reopen(&*self.disk);
        }
        let outcome = match self.guard.reserve(slot) {
            Err(GuardError::Io(error)) if error.kind() == io::ErrorKind::NotFound => {
                self.give_up_claim();
                self.review_segments();
                self.reclaim().map_err(io::Error::other)?;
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

    fn prepare_to_write(&self) -> Result<(), Fault> {
        if !self.disk.is_open() {
            self.try_opening();
        }
        // A receipt covers what was saved before, so its caller must first hear of what is lost.
        if self.notice_changes() && !self.is_claimed() {
            return Err(Fault::Deleted);
        }
        let unopened = locked(&self.health).unopened.clone();
        unopened.filter(|_| !self.disk.is_open()).map_or_else(|| self.reclaim(), Err)?;
        self.survey_new_segments();
        Ok(())
    }

    /// Reads these chunks of a block, and checks them. Those that are left out are not in custody,
    /// or are damaged. An error means that some could not be read, and may well be there.
    pub fn load(&self, block: BlockId, chunks: &IndexSet) -> io::Result<Pieces> {
        let entries = self.custody.index().of_block(block).to_vec();
        Ok(self.custody.read(&entries, chunks.clone())?.into_iter().collect())
    }

    /// The chunks of `root` that are in custody and synced, for any slot. It does not touch the disk.
    pub fn indexes(&self, root: Root) -> IndexSet {
        self.custody.index().indexes(root)
    }

    /// Whether more of `root` may have been acknowledged than [`indexes`](Self::indexes) gives after this
    /// call. It does not touch the disk.
    pub fn may_have_more(&self, root: Root) -> bool {
        let (has_unproven, is_incomplete) = self.look(|index| index.has_unproven(root));
        has_unproven || is_incomplete
    }

    /// The chunks in custody and synced, for each slot that they were saved under, oldest first.
    pub fn indexes_by_slot(&self, root: Root) -> Vec<(Slot, IndexSet)> {
        self.custody.index().by_slot(root)
    }

    /// The latest header with which chunks of `root` are in custody. It does not touch the disk.
    pub fn header(&self, root: Root) -> Option<Header> {
        self.custody.index().header(root)
    }

    /// One chunk of `root` from custody, with its proof. An error is as for [`load`](Self::load).
    pub fn chunk(&self, root: Root, index: u32) -> io::Result<Option<Chunk>> {
        if index >= IndexSet::LIMIT {
            return Ok(None);
        }
        let (entries, was_incomplete) = self.look(|it| Vec::from_iter(it.of_root(root).cloned()));
        match self.custody.read(&entries, (index..index + 1).into())?.pop() {
            None if was_incomplete => Err(io::Error::other("part of the custody is still unread")),
            chunk => Ok(chunk),
        }
    }

    /// Leaves the slots before this one out of reads by root, until it is called with an earlier one.
    /// It does not touch the disk.
    pub fn expire(&self, before: Slot) {
        self.expire_except(before, []);
    }

    /// The same, but for the `spared` blocks, which are not pruned either until the next call. Nor are those
    /// that are saved meanwhile.
    pub fn expire_except(&self, before: Slot, spared: impl IntoIterator<Item = BlockId>) {
        let spared = spared.into_iter().collect();
        self.custody.index().expire(before, spared);
    }

    /// Drops these blocks, whatever their slots. It does not touch the disk: their files go at a later
    /// pruning, once they hold nothing else that is kept.
    pub fn discard(&self, blocks: impl IntoIterator<Item = BlockId>) {
        self.custody.index().discard(blocks.into_iter());
    }

    /// Drops all that is not spared of the slots before this one. It waits for a save that is under way.
    pub fn prune(&self, before: Slot) {
        if self.disk.may_write() && self.custody.prune(Some(before), || ()) {
            self.write_refilled();
        }
    }

    /// Drops all that has expired by the time that no save is under way.
    pub fn prune_expired(&self) {
        self.prune_expired_after(|| ());
    }

    /// The same, and does `first` before any file goes. Nothing that expires after that goes this time.
    pub fn prune_expired_after(&self, first: impl FnOnce()) {
        if self.disk.may_write() && self.custody.prune(None, first) {
            self.write_refilled();
        }
    }

    /// Until the next call, a file that may have one of these slots stays for a restart to find. Call it
    /// before they expire, since a pruning may be waiting for a save. It does not touch the disk.
    pub fn keep_files(&self, slots: Vec<RangeInclusive<Slot>>) {
        self.custody.index().kept = slots;
    }

    /// What to ask before signing a header.
    pub fn guard(&self) -> &Guard {
        &self.guard
    }

    /// The validator sets that the node has been given.
    pub fn epochs(&self) -> &Epochs {
        &self.epochs
    }

    /// Takes the headers of [`Output::SetAside`](swell_protocol::Output::SetAside). It never waits: they
    /// are written by the next save, or by [`sync_aside`](Self::sync_aside).
    pub fn set_aside(&self, headers: Option<Aside>) {
        self.aside.set(headers);
    }

    /// Writes and syncs those headers, unless that has been done.
    pub fn sync_aside(&self) {
        self.aside.flush(&*self.disk, &self.seal);
    }

    /// The headers that were last [set aside](Self::set_aside), if they can be read. If the read fails,
    /// that is a fault until a [`retry`](Self::retry) succeeds.
    pub fn aside(&self) -> Option<Aside> {
        self.aside.read(&*self.disk, &self.seal)
    }

    /// The same for a node that starts, perhaps after a release that kept no list. If that has fetched a block
    /// under a stand-in, any list is out of date. If none was ever fetched, an empty one is begun, which the next save writes.
    pub fn resume_aside(&self) -> Option<Aside> {
        if self.custody.has_foreign_segment() && self.has_fetched_stand_in() {
            self.aside.disown(&*self.disk);
            return None;
        }
        self.aside().or_else(|| {
            let is_new = self.aside.is_absent(&*self.disk)
                && self.unread().is_none()
                && !self.has_fetched_stand_in();
            is_new.then(Aside::default).inspect(|empty| self.set_aside(Some(empty.clone())))
        })
    }

    /// Whether some stand-in has other chunks than the first k, which are what a supply leaves.
    fn has_fetched_stand_in(&self) -> bool {
        let (chain, key) = &self.owner;
        self.inventory().iter().any(|Held { header, chunks, lost, .. }| {
            let first_k = IndexSet::from(0..header.commitment.layout().k());
            let is_supplied = *chunks == first_k && lost.is_subset(&first_k);
            !is_supplied && header.proposer == *key && header.is_stand_in(chain)
        })
    }

    /// An [`Input::Aside`], once such a retry has succeeded. It does not touch the disk.
    pub fn take_aside(&self) -> Option<Input> {
        self.aside.take().map(Input::Aside)
    }

    /// All that the disk has of [`Output::Traces`](swell_protocol::Output::Traces). None are written before this.
    pub fn traces(&self) -> Vec<swell_protocol::Span> {
        self.traces.read(&*self.disk, &self.seal)
    }

    /// Whether some could not be read. That is a fault until a [`retry`](Self::retry) succeeds.
    pub fn has_unread_traces(&self) -> bool {
        self.traces.trouble().is_some()
    }

    /// An [`Input::Traces`], after such a retry or in another directory. It does not touch the disk.
    pub fn take_traces(&self) -> Option<Input> {
        self.traces.take()
    }

    /// Takes later ones. It never waits: they are written by [`write_traces`](Self::write_traces).
    pub fn set_traces(&self, spans: Vec<swell_protocol::Span>) {
        self.traces.set(spans);
    }

    /// Writes and syncs them, unless that has been done. After a failure, a [`retry`](Self::retry) does it.
    pub fn write_traces(&self) {
        if self.is_claimed()
            && let Err(error) = self.traces.flush(&*self.disk, &self.seal)
        {
            tracing::debug!(%error, "the validators' traces were not kept");
        }
    }

    /// What was last [noted](Self::note_course), or something earlier. There is none if it is lost or unread.
    pub fn course(&self) -> Option<Course> {
        self.course.read(&*self.disk, &self.seal)
    }

    /// Takes what the chain has told. It never waits: that is written by [`write_course`](Self::write_course).
    pub fn note_course(&self, course: Course) {
        self.course.set(course);
    }

    /// Writes it, unless that has been done. A failure only has the next process keep more.
    pub fn write_course(&self) {
        if self.is_claimed()
            && let Err(error) = self.course.flush(&*self.disk, &self.seal)
        {
            tracing::debug!(%error, "the told slots were not kept");
        }
    }

    /// Keeps the link's rates for the next process, without a sync. A failure costs only the hint.
    pub fn remember(&self, rates: LinkRates) {
        if let Err(error) = rates::write(&*self.disk, &self.seal, rates) {
            tracing::debug!(%error, "the link's rates were not kept");
        }
    }

    /// Does what [`Output::Deleted`](swell_protocol::Output::Deleted) asks. It is not synced.
    pub fn note_deleted(&self, roots: &[Root]) {
        if let Err(error) = locked(&self.deleted).add(&*self.disk, roots) {
            tracing::debug!(%error, "the roots of deleted blocks were not noted");
        }
    }

    /// The last of those, oldest first, as far as they can be read.
    pub fn deleted(&self) -> Vec<Root> {
        locked(&self.deleted).read(&*self.disk).unwrap_or_default()
    }

    /// The rates that were last [kept](Self::remember), unless they are damaged or implausible.
    pub fn remembered(&self) -> Option<LinkRates> {
        rates::read(&*self.disk, &self.seal)
    }

    /// The outcome of the last save, or else what is unread, or else the outcome of the last
    /// reservation. It does not touch the disk.
    pub fn health(&self) -> Result<(), Fault> {
        let unread = self.unread();
        let health = locked(&self.health);
        health.fault.clone().or(unread).or(health.unreserved.clone()).map_or(Ok(()), Err)
    }

    /// Sizes and counts. It does not touch the disk.
    pub fn usage(&self) -> Usage {
        let failed_saves = locked(&self.health).failed_saves;
        Usage { failed_saves, ..self.custody.index().usage() }
    }
}

/// State changes only after the disk has, so a panic under a lock leaves it true.
fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

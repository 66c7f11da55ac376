//! The validator sets that a node has taken, so that it knows them after a restart.
//!
//! Each is a file of its own, which is never overwritten while it is intact or unread: a description
//! that means nothing to the store, and then its tag. A set that is given again while its file cannot
//! be read goes to a spare one.
//!
//! What must be known of a set that has no file is in a *mark*: an empty file, whose name says it all. A
//! name cannot be torn, and takes no read but that of the directory.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use swell_protocol::Slot;

use crate::disk::{Disk, read_if_there};
use crate::frame::Seal;
use crate::mutex::locked;
use crate::named::NamedSlots;

/// The spare file comes first, since it was written later.
const SUFFIXES: [&str; 2] = [".spare.epoch", ".epoch"];

const MARK_SUFFIX: &str = ".deleted";
const GIVEN_SUFFIX: &str = ".given";
const TAKEN_SUFFIX: &str = ".taken";
const WITHDRAWN_SUFFIX: &str = ".withdrawn";
const MERGED: &str = "sets.merged";

/// Of the sets that have their files, only so many of the latest stay marked as taken.
const MAX_TAKEN: usize = 32;

/// Twice the longest description that a node takes. A longer file is damaged.
const MAX_FILE_BYTES: u64 = 16 << 20;

/// What the disk has of one set.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Kept<T = Vec<u8>> {
    /// Its description.
    Intact(T),
    /// It must be given again.
    Damaged,
    /// The disk refused, for this reason. It may well be intact.
    Unread(String),
}

/// What the marks say.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Marks {
    /// The first slots of the first and the last set that were deleted, if any was.
    pub deleted: Option<[Slot; 2]>,
    /// Sets begin here that cannot be withdrawn. One whose file has gone is lost.
    pub given: BTreeSet<Slot>,
    /// The sets that were taken, by first slot and fingerprint. One that has left no other trace is withdrawn.
    pub taken: BTreeSet<(Slot, u64)>,
    /// The sets that are known to be withdrawn. One that has a file has been given again since.
    pub withdrawn: BTreeSet<(Slot, u64)>,
    /// Whether the files have been merged with a roster. Earlier releases let that overrule them, so until
    /// then one may be stale.
    pub are_merged: bool,
}

impl Marks {
    /// Adds what those say.
    pub fn add(&mut self, other: Self) {
        self.deleted = span(self.deleted.into_iter().chain(other.deleted).flatten());
        self.given.extend(other.given);
        self.taken.extend(other.taken);
        self.withdrawn.extend(other.withdrawn);
        self.are_merged |= other.are_merged;
    }

    /// Whether the file of the set that begins here stands against a roster that has another.
    pub fn binds(&self, first_slot: Slot) -> bool {
        self.are_merged || self.given.contains(&first_slot)
    }
}

/// The validator sets on disk. It shares no lock and no file with custody.
pub struct Epochs {
    disk: Arc<dyn Disk>,
    seal: Seal,
    /// The first slots of the sets that this process knows to be synced, with their names.
    synced: Mutex<BTreeSet<Slot>>,
    writes: AtomicU64,
}

impl Epochs {
    pub(crate) fn new(disk: Arc<dyn Disk>, seal: Seal) -> Self {
        Self { disk, seal, synced: Mutex::default(), writes: AtomicU64::new(0) }
    }

    /// How many writes of sets this process has begun. They take turns, so the count stands still on a frozen disk.
    pub fn writes(&self) -> u64 {
        self.writes.load(Ordering::Relaxed)
    }

    /// Every set's description, oldest first, as far as the first that is damaged. It is an error if
    /// one of those is unread.
    pub fn list(&self) -> io::Result<Vec<Vec<u8>>> {
        let read = |slot| match self.read_either(slot) {
            Kept::Intact(description) => Some(Ok(description)),
            Kept::Damaged => None,
            Kept::Unread(cause) => Some(Err(io::Error::other(cause))),
        };
        let _writing = locked(&self.synced);
        self.first_slots()?.into_iter().map_while(read).collect()
    }

    /// The sets that begin after `slot`, oldest first.
    pub fn after(&self, slot: Slot) -> io::Result<Vec<(Slot, Kept)>> {
        let _writing = locked(&self.synced);
        let later = self.first_slots()?.into_iter().filter(|&first_slot| first_slot > slot);
        Ok(later.map(|first_slot| (first_slot, self.read_either(first_slot))).collect())
    }

    /// The set that begins at `first_slot`. One that has no file counts as damaged.
    pub fn get(&self, first_slot: Slot) -> Kept {
        let _writing = locked(&self.synced);
        self.read_either(first_slot)
    }

    /// Those of these sets that this process has not [kept](Self::keep), or whose files have gone.
    pub fn lacking(&self, first_slots: impl IntoIterator<Item = Slot>) -> io::Result<Vec<Slot>> {
        let mut synced = locked(&self.synced);
        *synced = &*synced & &self.first_slots()?;
        Ok(first_slots.into_iter().filter(|slot| !synced.contains(slot)).collect())
    }

    /// The directory is another, so the sets that are not intact in it are [lacking](Self::lacking).
    pub(crate) fn forget_damaged(&self) {
        locked(&self.synced).retain(|&slot| matches!(self.read_either(slot), Kept::Intact(_)));
    }

    /// What the marks say.
    pub fn marks(&self) -> io::Result<Marks> {
        let _writing = locked(&self.synced);
        let names = self.disk.list()?;
        let sets = |suffix| names.iter().filter_map(move |name| set_before(name, suffix));
        Ok(Marks {
            deleted: span(names.iter().filter_map(|name| marked_by(name)).flatten()),
            given: names.iter().filter_map(|name| slot_before(name, GIVEN_SUFFIX)).collect(),
            taken: sets(TAKEN_SUFFIX).collect(),
            withdrawn: sets(WITHDRAWN_SUFFIX).collect(),
            are_merged: names.iter().any(|name| name == MERGED),
        })
    }

    /// The slots whose sets peers have named to an archive.
    pub fn named(&self) -> io::Result<NamedSlots> {
        let _writing = locked(&self.synced);
        Ok(NamedSlots::of_marks(&self.disk.list()?))
    }

    /// Replaces that record. The sets of those slots must have been [kept](Self::keep).
    pub fn set_named(&self, named: &NamedSlots) -> io::Result<()> {
        let _writing = locked(&self.synced);
        named.write(&*self.disk)
    }

    /// Sees that the marks say this too, durably. A set is marked as taken only once it has a file, since a mark with no
    /// file says that the set was withdrawn.
    pub fn mark(&self, marks: &Marks) -> io::Result<()> {
        let had = self.marks()?;
        let given = marks.given.difference(&had.given);
        let mut names = Vec::from_iter(given.map(|slot| format!("{slot}{GIVEN_SUFFIX}")));
        let taken = Vec::from_iter(marks.taken.difference(&had.taken));
        let filed = if taken.is_empty() { BTreeSet::new() } else { self.first_slots()? };
        let taken = taken.into_iter().filter(|set| filed.contains(&set.0));
        names.extend(taken.map(|set| mark_of(set, TAKEN_SUFFIX)));
        let withdrawn = marks.withdrawn.difference(&had.withdrawn);
        names.extend(withdrawn.map(|set| mark_of(set, WITHDRAWN_SUFFIX)));
        if had.taken.len() > 2 * MAX_TAKEN {
            let filed = self.first_slots()?;
            for set in had.taken.iter().rev().filter(|it| filed.contains(&it.0)).skip(MAX_TAKEN) {
                self.disk.remove(&mark_of(set, TAKEN_SUFFIX)).ok();
            }
        }
        if let Some([first, last]) = marks.deleted
            && had.deleted.is_none_or(|[least, most]| first < least || most < last)
        {
            names.push(format!("{first}-{last}{MARK_SUFFIX}"));
        }
        if marks.are_merged && !had.are_merged {
            names.push(MERGED.into());
        }
        names.iter().try_for_each(|name| self.disk.create(name).map(drop))?;
        if names.is_empty() { Ok(()) } else { self.disk.sync_names() }
    }

    /// Syncs the set that begins at `first_slot`, and deletes those that began before `oldest`.
    pub fn keep(&self, first_slot: Slot, description: &[u8], oldest: Slot) -> io::Result<()> {
        let mut synced = locked(&self.synced);
        let (listed, mut names) = (self.disk.list()?, names(first_slot));
        let is_gap = listed.contains(&names[0])
            && !listed.contains(&names[1])
            && matches!(self.read(&names[0]), Ok(None));
        if is_gap || !listed.contains(&names[0]) {
            names.reverse();
        }
        let write = |name: &String| self.write(name, description, listed.contains(name));
        if write(&names[0])?.is_err() {
            write(&names[1])??;
        }
        self.delete(&listed, oldest)?;
        self.disk.sync_names()?;
        if is_gap {
            self.disk.remove(&names[1]).ok();
        }
        synced.insert(first_slot);
        Ok(())
    }

    /// Like [`keep`](Self::keep), for a set that has been read from here. A file that the disk refuses
    /// is left for another time, and gets no spare, which an operator would not know of.
    /// A set that has expired and been deleted since it was read stays deleted.
    pub fn refresh(&self, first_slot: Slot, description: &[u8]) -> io::Result<()> {
        let mut synced = locked(&self.synced);
        let (listed, [spare, usual]) = (self.disk.list()?, names(first_slot));
        let name = if listed.contains(&spare) { spare } else { usual };
        let mut deleted = listed.iter().filter_map(|name| marked_by(name));
        if !listed.contains(&name) && deleted.any(|[from, to]| (from..=to).contains(&first_slot)) {
            return Ok(());
        }
        if self.write(&name, description, listed.contains(&name))?.is_ok() {
            self.disk.sync_names()?;
            synced.insert(first_slot);
        }
        Ok(())
    }

    /// Deletes the files of the set that begins at `first_slot`, durably.
    pub fn withdraw(&self, first_slot: Slot) -> io::Result<()> {
        let mut synced = locked(&self.synced);
        synced.remove(&first_slot);
        let listed = self.disk.list()?;
        // Were the mark to outlast the file, the set would count as lost.
        let mark = listed.iter().filter(|name| slot_before(name, GIVEN_SUFFIX) == Some(first_slot));
        let files = listed.iter().filter(|name| slot_of(name) == Some(first_slot));
        mark.chain(files).try_for_each(|name| self.disk.remove(name))?;
        self.disk.sync_names()
    }

    /// Deletes the sets that began before `oldest`, and all earlier marks, once one mark for them all
    /// is durable.
    fn delete(&self, listed: &[String], oldest: Slot) -> io::Result<()> {
        let old = |name: &String| {
            let set = [TAKEN_SUFFIX, WITHDRAWN_SUFFIX].iter().find_map(|it| set_before(name, it));
            let marked = slot_before(name, GIVEN_SUFFIX).or(set.map(|it| it.0));
            slot_of(name).or(marked).filter(|&slot| slot < oldest)
        };
        let marked = listed.iter().filter_map(|name| marked_by(name)).flatten();
        let Some([first, last]) =
            span(listed.iter().filter_map(old)).and_then(|slots| span(marked.chain(slots)))
        else {
            return Ok(());
        };
        let mark = format!("{first}-{last}{MARK_SUFFIX}");
        if let Err(error) = self.disk.create(&mark) {
            tracing::warn!(mark, %error, "cannot delete old validator sets; check the disk");
            return Ok(());
        }
        self.disk.sync_names()?;
        let goes =
            |name: &&String| old(name).is_some() || (marked_by(name).is_some() && **name != mark);
        for name in listed.iter().filter(goes) {
            if let Err(error) = self.disk.remove(name) {
                tracing::warn!(name, %error, "cannot delete an old validator set; check the disk");
            }
        }
        Ok(())
    }

    /// Sees that a file has this description, synced. The inner error says that it was left alone,
    /// because it `exists` and what the disk has of it could not be learnt.
    fn write(&self, name: &str, description: &[u8], exists: bool) -> io::Result<io::Result<()>> {
        self.writes.fetch_add(1, Ordering::Relaxed);
        if exists {
            // After a sync that failed, what reads back right may be only in the page cache.
            let synced =
                self.disk.open(name).and_then(|file| file.sync().map(|()| file.forget_cache()));
            match synced.and_then(|()| self.read(name)) {
                Ok(Some(found)) if found == description => return Ok(Ok(())),
                Ok(_) => {}
                Err(error) => return Ok(Err(error)),
            }
        }
        let (file, tag) = (self.disk.create(name)?, self.seal.tag(name, 0, description));
        let bytes = [description, tag.as_bytes()].concat();
        let written = file.truncate(0).and_then(|()| file.write_at(0, &bytes));
        // The file stays, empty, so that a restart sees that a set is missing here.
        written.and_then(|()| file.sync()).inspect_err(|_| _ = file.truncate(0)).map(Ok)
    }

    fn read_either(&self, first_slot: Slot) -> Kept {
        let mut kept = Kept::Damaged;
        for name in names(first_slot) {
            match self.read(&name) {
                Ok(Some(description)) => return Kept::Intact(description),
                Ok(None) => {}
                Err(error) => kept = Kept::Unread(format!("{name}: {error}")),
            }
        }
        kept
    }

    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let file = match self.disk.open(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let bytes = file.bytes()?;
        if !(blake3::OUT_LEN as u64..=MAX_FILE_BYTES).contains(&bytes) {
            return Ok(None);
        }
        let mut description = vec![0; bytes as usize];
        let is_there = read_if_there(&*file, 0, &mut description)?;
        let tag = description.split_off(description.len() - blake3::OUT_LEN);
        Ok((is_there && self.seal.tag(name, 0, &description) == tag[..]).then_some(description))
    }

    /// Where the sets begin that have a file.
    pub fn first_slots(&self) -> io::Result<BTreeSet<Slot>> {
        Ok(self.disk.list()?.iter().filter_map(|name| slot_of(name)).collect())
    }
}

fn names(first_slot: Slot) -> [String; 2] {
    SUFFIXES.map(|suffix| format!("{first_slot}{suffix}"))
}

pub(crate) fn slot_of(name: &str) -> Option<Slot> {
    SUFFIXES.iter().find_map(|suffix| slot_before(name, suffix))
}

fn slot_before(name: &str, suffix: &str) -> Option<Slot> {
    name.strip_suffix(suffix)?.parse().ok()
}

fn mark_of((first_slot, fingerprint): &(Slot, u64), suffix: &str) -> String {
    format!("{first_slot}.{fingerprint:016x}{suffix}")
}

fn set_before(name: &str, suffix: &str) -> Option<(Slot, u64)> {
    let (first_slot, fingerprint) = name.strip_suffix(suffix)?.split_once('.')?;
    Some((first_slot.parse().ok()?, u64::from_str_radix(fingerprint, 16).ok()?))
}

fn marked_by(name: &str) -> Option<[Slot; 2]> {
    let (first, last) = name.strip_suffix(MARK_SUFFIX)?.split_once('-')?;
    Some([first.parse().ok()?, last.parse().ok()?])
}

/// The least and the greatest.
fn span(slots: impl Iterator<Item = Slot> + Clone) -> Option<[Slot; 2]> {
    Some([slots.clone().min()?, slots.max()?])
}

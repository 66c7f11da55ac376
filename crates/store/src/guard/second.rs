//! A second guard file, outside the data directory. Both must allow a signature.
//!
//! The first guard goes with its directory when that is emptied, replaced or restored, and the node then cannot know what
//! it has signed. This file stays with the key. It has the first one's format and steps, so the two can sync at once.
//!
//! It only adds refusals. If it is lost or damaged it is written again, and costs no turn, since the first guard stands.
//!
//! Processes on one host may share a key's folder. So each locks the file for a reservation, and first takes in what
//! the others have written.

use std::fs::{self, OpenOptions, TryLockError};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use swell_codec::Root;
use swell_protocol::wire::grants::Place;
use swell_protocol::{ChainId, SecretKey, Slot};

use super::stamp::Stamp;
use super::state::{Claim, State, merge};
use super::{Guard, GuardError, GuardHistory, NAME};
use crate::disk::{Directory, Disk, File, Lock, is_gone};
use crate::frame::Seal;
use crate::mutex::locked;
use crate::options::Options;

/// How long to wait for another process's reservation, and how often to look.
const LOCK_PATIENCE: (Duration, Duration) = (Duration::from_secs(3), Duration::from_millis(1));

/// The record of signed slots that stays with the key.
pub struct SecondGuard {
    guard: Guard,
    place: OneFile,
    /// The error of the last attempt to use the file, if that has failed.
    fault: Mutex<Option<String>>,
}

impl SecondGuard {
    /// Opens the file, or makes it. It fails if the file cannot be written there. A file that
    /// cannot be read is no error, and refuses all slots until it can.
    pub fn open(
        path: &Path,
        chain: &ChainId,
        key: &SecretKey,
        options: Options,
    ) -> io::Result<Self> {
        let options = Options { rounds: 1, ..options };
        let (guard, place) = (Guard::new(Seal::new(chain, key), options), OneFile::at(path)?);
        let second = Self { guard, place, fault: Mutex::default() };
        let is_new = second.place.create(NAME)?.bytes()? == 0;
        match second.locked(|_| Ok(())) {
            Err(GuardError::Io(error)) if is_new => Err(error),
            _ => Ok(second),
        }
    }

    /// Adds the slots that another guard file lists, so that this one refuses them once that one is lost.
    ///
    /// The other's floor and spans are left out. After damage they take whole heights, which would halt a chain with rounds.
    pub fn take_in(&self, other: &GuardHistory) -> Result<(), GuardError> {
        self.locked(|guard| Ok(take_in(guard, other, Vec::new())?))
    }

    /// Has the `first` guard refuse all that this one does. One that is damaged stays so, until its next reservation.
    pub fn share_with(&self, first: &Guard) -> io::Result<()> {
        let (own, theirs) = (self.guard.history(), first.history().state);
        if theirs.is_in_doubt || theirs.floor.is_none() {
            return Err(io::Error::other("the signing guard is damaged"));
        }
        let mut spans = own.state.spans.clone();
        spans.extend(own.state.floor.map(|floor| 0..floor));
        // The two files displace the same slots, unless the first is older.
        spans.retain(|it| !it.is_empty() && !first.history().is_used(it.end - 1));
        take_in(first, &own, spans)
    }

    /// Why nothing can be reserved, if the last attempt to use the file has failed. A [probe](Self::probe) tries again.
    pub fn fault(&self) -> Option<String> {
        locked(&self.fault).clone()
    }

    /// A name that the file loses once anything but a node has changed it. Voters pass marks on by it.
    pub fn name(&self) -> Option<Place> {
        self.place.stamp.name()
    }

    /// Has the file draw a new name. Every earlier snapshot of its volume then has an outdated one.
    pub fn forget_name(&self) {
        self.place.stamp.forget();
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.place.path
    }

    /// As [`Guard::reserve`]. For a stream it also refuses a slot that has a root, as [`Guard::begin_stream`] does.
    pub fn reserve(&self, slot: Slot, is_stream: bool) -> Result<(), GuardError> {
        let reserve = |guard: &Guard| {
            if is_stream {
                guard.lock().check_root(slot, None)?;
            }
            guard.reserve(slot)
        };
        self.locked(reserve).map_err(|error| match error {
            GuardError::MayHaveSigned(slot) => {
                GuardError::SignedElsewhere(slot, self.path().into())
            }
            error => error,
        })
    }

    /// As [`Guard::reserve_early`].
    pub fn reserve_early(&self, slot: Slot) -> Result<(), GuardError> {
        self.locked(|guard| guard.reserve_early(slot))
    }

    /// As [`Guard::release_early`].
    pub fn release_early(&self) -> Result<(), GuardError> {
        let has_early = self.guard.lock().slots.values().any(|it| matches!(it, Claim::Early));
        if has_early { self.locked(|guard| Ok(guard.release_early()?)) } else { Ok(()) }
    }

    /// As [`Guard::probe`]. It writes only roots, whose loss allows no signature, so it locks the file only after an error.
    pub fn probe(&self) -> Result<(), GuardError> {
        // A descriptor that is open already can outlast the right to open the file, which each reservation needs.
        let is_sound = self.fault().is_none()
            && self.place.open_to_lock().and_then(|_| self.guard.probe()).is_ok();
        if is_sound { Ok(()) } else { self.locked(|guard| Ok(guard.probe()?)) }
    }

    /// As [`Guard::is_used`].
    pub fn is_used(&self, slot: Slot) -> bool {
        self.guard.is_used(slot)
    }

    /// Binds a slot that both guards have reserved to `root`, in both or in neither.
    pub fn record_with(&self, first: &Guard, slot: Slot, root: Root) -> Result<(), GuardError> {
        self.guard.lock().check_root(slot, Some(root))?;
        first.record(slot, root).and_then(|()| self.guard.record(slot, root))
    }

    /// Does `work` while no other process can, on all that the file and this process know.
    fn locked(
        &self,
        work: impl FnOnce(&Guard) -> Result<(), GuardError>,
    ) -> Result<(), GuardError> {
        let outcome = self.place.lock().map_err(GuardError::Io).and_then(|_lock| {
            self.refresh()?;
            work(&self.guard)
        });
        let Err(GuardError::Io(error)) = outcome else {
            *locked(&self.fault) = None;
            return outcome;
        };
        let fault = format!("{}: {error}", self.path().display());
        *locked(&self.fault) = Some(fault.clone());
        Err(io::Error::new(error.kind(), fault).into())
    }

    fn refresh(&self) -> io::Result<()> {
        let (guard, file): (_, Arc<dyn File>) = (&self.guard, self.place.create(NAME)?.into());
        let is_first_read = !guard.is_open();
        if is_first_read {
            // The last process may have left a pair that is only in the page cache.
            file.sync()?;
            file.forget_cache();
        }
        let (found, mut state) = (guard.read(&*file)?, guard.lock());
        if !is_first_read && file.id() != guard.id() {
            // The earlier file may return, as with its volume. It will lack signatures that voters know by its name, so
            // it must no longer match its stamp. Until then nothing is signed; a new process goes by the new file's name.
            let spoil = |old: Arc<dyn File>| old.write_at(old.bytes()?, &[0]).and(old.sync());
            // A sync that has worked still says that the file is no longer at its path.
            if let Err(error) = guard.file().and_then(spoil)
                && !is_gone(&error)
            {
                let advice = "mount its volume again, or restart the node";
                let fault = format!("the file in use has gone ({error}); {advice}");
                return Err(io::Error::other(fault));
            }
        }
        if found.is_in_doubt {
            // A disk that loses sectors does not move the change time.
            self.place.stamp.forget();
        }
        if is_first_read {
            *state = State { floor: found.floor.or(Some(0)), is_in_doubt: false, ..found.clone() };
            *locked(&guard.file) = Some(file.clone());
        }
        if found.is_paired && found.serial == state.serial && file.id() == guard.id() {
            return Ok(());
        }
        // What the file has merged into its spans must not be listed again, or the list would outgrow its page.
        if found.floor.is_some() {
            state
                .slots
                .retain(|it, _| found.slots.contains_key(it) || guard.is_unused(&found, *it));
        }
        drop(state);
        guard.rewrite(&self.place)
    }
}

/// Adds the slots that another file lists, and these spans, and syncs if any is new.
fn take_in(guard: &Guard, other: &GuardHistory, mut spans: Vec<Range<Slot>>) -> io::Result<()> {
    let mut state = guard.lock();
    let is_new = |slot: &Slot| !state.slots.contains_key(slot) && !state.has_merged(*slot);
    let new = Vec::from_iter(other.reserved().filter(is_new));
    let Some(last) = new.last().copied().or(spans.first().map(|it| it.start)) else {
        return Ok(());
    };
    let claim = |slot| (slot, other.state.root(slot).map_or(Claim::Unknown, Claim::Signed));
    state.slots.extend(new.into_iter().map(claim));
    spans.extend(state.spans.clone());
    for displaced in state.displaced_by(last, guard.doubted_slots) {
        state.slots.remove(&displaced);
        spans.push(displaced..displaced + 1);
    }
    let (floor, spans) = merge(state.floor.unwrap_or(0), spans);
    (state.floor, state.spans) = (Some(floor), spans.clone());
    let (file, slots) = (guard.file()?, state.slots.keys().copied().collect());
    guard.write_roots(&*file, &state)?;
    guard.write_reservations(&*file, &mut state, floor, &spans, &slots)
}

/// A disk with one file, whatever name is asked for. Its folder is somebody else's.
#[derive(Debug)]
pub(super) struct OneFile {
    path: PathBuf,
    folder: Directory,
    name: String,
    stamp: Arc<Stamp>,
}

impl OneFile {
    pub fn at(path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let (folder, name) = path.parent().zip(path.file_name()).ok_or(io::ErrorKind::NotFound)?;
        let (folder, name) = (Directory::new(folder)?, name.to_string_lossy().into_owned());
        let stamp = Stamp::of(&path, &name).into();
        Ok(Self { path, folder, name, stamp })
    }

    fn open_to_lock(&self) -> io::Result<fs::File> {
        self.path.parent().map_or(Ok(()), fs::create_dir_all)?;
        OpenOptions::new().append(true).create(true).open(&self.path)
    }
}

impl Disk for OneFile {
    fn lock(&self) -> io::Result<Lock> {
        let (file, began) = (self.open_to_lock()?, Instant::now());
        loop {
            match file.try_lock() {
                Ok(()) => return Ok(Box::new(file)),
                Err(TryLockError::Error(error)) => return Err(error),
                Err(_) if began.elapsed() < LOCK_PATIENCE.0 => std::thread::sleep(LOCK_PATIENCE.1),
                Err(_) => return Err(io::Error::other("it stays locked by another reservation")),
            }
        }
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(vec![NAME.into()])
    }

    fn open(&self, _: &str) -> io::Result<Box<dyn File>> {
        Ok(self.stamp.watch(self.folder.open(&self.name)?))
    }

    fn create(&self, _: &str) -> io::Result<Box<dyn File>> {
        Ok(self.stamp.watch(self.folder.create(&self.name)?))
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        self.folder.remove(&self.name)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.folder.sync_names()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open(folder: &Path) -> SecondGuard {
        let (chain, key) = (ChainId::named("test"), SecretKey::from_bytes([1; 32]));
        SecondGuard::open(&folder.join("signed"), &chain, &key, Options::default()).unwrap()
    }

    /// Signs with a first guard that knows nothing, as that of an emptied directory does.
    fn sign(second: &SecondGuard, slot: Slot, block: u8) -> Result<(), GuardError> {
        let folder = tempfile::tempdir().unwrap();
        let first = Guard::new(Seal::public(), Options::default());
        first.open(&Directory::new(folder.path()).unwrap(), false)?;
        first.reserve(slot).and_then(|()| second.reserve(slot, false))?;
        second.record_with(&first, slot, Root::from_bytes([block; 32]))
    }

    #[test]
    fn a_later_process_may_sign_only_the_same_block() {
        let folder = tempfile::tempdir().unwrap();
        sign(&open(folder.path()), 5, 1).unwrap();
        open(folder.path()).reserve(6, false).unwrap();
        let later = open(folder.path());
        assert!(matches!(sign(&later, 5, 2), Err(GuardError::AlreadySigned(5, _))));
        assert!(matches!(sign(&later, 6, 2), Err(GuardError::SignedElsewhere(6, _))));
        assert!(sign(&later, 5, 1).is_ok() && sign(&later, 7, 1).is_ok());
    }

    #[test]
    fn a_stream_is_refused_in_a_slot_that_has_a_root() {
        let folder = tempfile::tempdir().unwrap();
        sign(&open(folder.path()), 5, 1).unwrap();
        let later = open(folder.path());
        assert!(matches!(later.reserve(5, true), Err(GuardError::AlreadySigned(5, _))));
        later.reserve(6, true).unwrap();
    }

    #[test]
    fn a_file_takes_in_the_slots_of_others_and_still_fits_its_pages() {
        let folder = tempfile::tempdir().unwrap();
        for first in [0, 100, 200] {
            let elsewhere = tempfile::tempdir().unwrap();
            let other = open(elsewhere.path());
            (first..first + 40).for_each(|slot| sign(&other, slot, 1).unwrap());
            open(folder.path()).take_in(&other.guard.history()).unwrap();
        }
        let later = open(folder.path());
        assert!([0, 39, 100, 139, 200, 239].into_iter().all(|slot| sign(&later, slot, 2).is_err()));
        assert!(sign(&later, 239, 1).is_ok() && sign(&later, 240, 2).is_ok());
    }

    #[test]
    fn a_file_that_cannot_be_opened_has_a_fault_until_a_probe_succeeds() {
        let folder = tempfile::tempdir().unwrap();
        let second = open(folder.path());
        fs::remove_file(second.path()).unwrap();
        fs::create_dir(second.path()).unwrap();
        assert!(second.probe().is_err() && second.fault().is_some());
        fs::remove_dir(second.path()).unwrap();
        assert!(second.probe().is_ok() && second.fault().is_none());
    }

    #[test]
    fn processes_that_share_the_file_lose_none_of_each_others_slots() {
        let folder = tempfile::tempdir().unwrap();
        let twins = [open(folder.path()), open(folder.path())];
        for slot in 0..150 {
            let (one, other) = (&twins[slot as usize / 3 % 2], &twins[1 - slot as usize / 3 % 2]);
            sign(one, slot, 1).unwrap();
            assert!(sign(other, slot, 2).is_err(), "{slot}");
        }
        let later = open(folder.path());
        assert!((0..150).all(|slot| later.is_used(slot)) && sign(&later, 150, 1).is_ok());
    }

    #[test]
    fn a_file_keeps_its_name_until_anything_but_a_node_changes_it() {
        let folder = tempfile::tempdir().unwrap();
        let first = open(folder.path());
        let (name, old) = (first.name().unwrap(), fs::read(first.path()).unwrap());
        sign(&first, 1, 1).unwrap();
        first.probe().unwrap();
        let mut names = vec![name];
        for (content, is_running) in [(&old[..], false), (&[], false), (&old[..], true)] {
            let second = open(folder.path());
            assert_eq!(second.name().as_ref(), names.last());
            // The kernel's time for files advances in steps of up to 10 ms.
            std::thread::sleep(Duration::from_millis(25));
            fs::write(second.path(), content).unwrap();
            if is_running {
                second.probe().unwrap();
            }
            let name = open(folder.path()).name().unwrap();
            assert!(!names.contains(&name));
            names.push(name);
        }
    }

    #[test]
    fn a_file_whose_sectors_are_lost_loses_its_name() {
        let folder = tempfile::tempdir().unwrap();
        let first = open(folder.path());
        sign(&first, 1, 1).unwrap();
        // The stamp follows this write, as if the change time had stayed.
        let (name, file) = (first.name(), first.place.open(NAME).unwrap());
        file.write_at(0, &vec![0; file.bytes().unwrap() as usize]).unwrap();
        assert_eq!(first.name(), name);
        assert_ne!(open(folder.path()).name(), name);
    }

    #[test]
    fn a_file_that_was_away_for_a_signature_loses_its_name_and_keeps_its_slots() {
        let host = tempfile::tempdir().unwrap();
        let [folder, away] = ["guard", "away"].map(|name| host.path().join(name));
        let first = open(&folder);
        sign(&first, 1, 1).unwrap();
        let name = first.name();
        fs::rename(&folder, &away).unwrap();
        sign(&first, 2, 1).unwrap();
        fs::remove_dir_all(&folder).unwrap();
        fs::rename(&away, &folder).unwrap();
        let later = open(&folder);
        assert!(later.name() != name && later.is_used(1) && sign(&later, 3, 1).is_ok());
    }

    #[test]
    fn a_file_that_is_deleted_ruined_or_put_back_is_written_again_and_costs_no_turn() {
        let harms: [fn(&Path, &[u8]); 3] = [
            |path, _| fs::remove_file(path).unwrap(),
            |path, old| fs::write(path, vec![7; old.len()]).unwrap(),
            |path, old| fs::write(path, old).unwrap(),
        ];
        for harm in harms {
            let folder = tempfile::tempdir().unwrap();
            let second = open(folder.path());
            let old = fs::read(second.path()).unwrap();
            sign(&second, 1, 1).unwrap();
            harm(second.path(), &old);
            sign(&second, 2, 1).unwrap();
            assert!(open(folder.path()).is_used(1));
            harm(second.path(), &old);
            sign(&open(folder.path()), 3, 1).unwrap();
        }
    }
}

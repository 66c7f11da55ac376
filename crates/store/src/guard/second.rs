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
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use swell_codec::Root;
use swell_protocol::{ChainId, SecretKey, Slot};

use super::state::{Claim, State};
use super::{Guard, GuardError, NAME};
use crate::disk::{Directory, Disk, File, Lock};
use crate::frame::Seal;
use crate::mutex::locked;
use crate::options::Options;

/// How long to wait for another process's reservation, and how often to look.
const LOCK_PATIENCE: (Duration, Duration) = (Duration::from_secs(3), Duration::from_millis(1));

/// The record of signed slots that stays with the key.
pub struct SecondGuard {
    guard: Guard,
    place: OneFile,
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
        let second =
            Self { guard: Guard::new(Seal::new(chain, key), options), place: OneFile::at(path)? };
        let is_new = second.place.create(NAME)?.bytes()? == 0;
        match second.locked(|_| Ok::<_, io::Error>(())) {
            Err(error) if is_new => Err(error),
            _ => Ok(second),
        }
    }

    /// The last slot whose root is in the file at this path. It takes no lock, so a node may be running.
    pub fn last_signed(path: &Path, chain: &ChainId, key: &SecretKey) -> io::Result<Option<Slot>> {
        let guard = Guard::new(Seal::new(chain, key), Options::default());
        if path.exists() { guard.peek_last_signed(&OneFile::at(path)?) } else { Ok(None) }
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.place.path
    }

    /// As [`Guard::reserve`].
    pub fn reserve(&self, slot: Slot) -> Result<(), GuardError> {
        self.locked(|guard| guard.reserve(slot)).map_err(|error| match error {
            GuardError::Io(error) => {
                io::Error::new(error.kind(), format!("{}: {error}", self.path().display())).into()
            }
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
    pub fn release_early(&self) -> io::Result<()> {
        let has_early = self.guard.lock().slots.values().any(|it| matches!(it, Claim::Early));
        if has_early { self.locked(Guard::release_early) } else { Ok(()) }
    }

    /// As [`Guard::probe`]. It writes only roots, whose loss allows no signature, so it takes no lock.
    pub fn probe(&self) -> io::Result<()> {
        self.guard.probe()
    }

    /// As [`Guard::is_used`].
    pub fn is_used(&self, slot: Slot) -> bool {
        self.guard.is_used(slot)
    }

    /// Binds a slot that both guards have reserved to `root`, in both or in neither.
    pub fn record_with(&self, first: &Guard, slot: Slot, root: Root) -> Result<(), GuardError> {
        if let Some(&Claim::Signed(other)) = self.guard.lock().slots.get(&slot)
            && other != root
        {
            return Err(GuardError::AlreadySigned(slot, other));
        }
        first.record(slot, root).and_then(|()| self.guard.record(slot, root))
    }

    /// Does `work` while no other process can, on all that the file and this process know.
    fn locked<T, E: From<io::Error>>(
        &self,
        work: impl FnOnce(&Guard) -> Result<T, E>,
    ) -> Result<T, E> {
        let _lock = self.place.lock()?;
        self.refresh()?;
        work(&self.guard)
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

/// A disk with one file, whatever name is asked for. Its folder is somebody else's.
#[derive(Debug)]
struct OneFile {
    path: PathBuf,
    folder: Directory,
    name: String,
}

impl OneFile {
    fn at(path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let (folder, name) = path.parent().zip(path.file_name()).ok_or(io::ErrorKind::NotFound)?;
        let (folder, name) = (Directory::new(folder)?, name.to_string_lossy().into());
        Ok(Self { path, folder, name })
    }
}

impl Disk for OneFile {
    fn lock(&self) -> io::Result<Lock> {
        self.path.parent().map_or(Ok(()), fs::create_dir_all)?;
        let file = OpenOptions::new().append(true).create(true).open(&self.path)?;
        let began = Instant::now();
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
        self.folder.open(&self.name)
    }

    fn create(&self, _: &str) -> io::Result<Box<dyn File>> {
        self.folder.create(&self.name)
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
        first.reserve(slot).and_then(|()| second.reserve(slot))?;
        second.record_with(&first, slot, Root::from_bytes([block; 32]))
    }

    #[test]
    fn a_later_process_may_sign_only_the_same_block() {
        let folder = tempfile::tempdir().unwrap();
        sign(&open(folder.path()), 5, 1).unwrap();
        open(folder.path()).reserve(6).unwrap();
        let later = open(folder.path());
        assert!(matches!(sign(&later, 5, 2), Err(GuardError::AlreadySigned(5, _))));
        assert!(matches!(sign(&later, 6, 2), Err(GuardError::SignedElsewhere(6, _))));
        assert!(sign(&later, 5, 1).is_ok() && sign(&later, 7, 1).is_ok());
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

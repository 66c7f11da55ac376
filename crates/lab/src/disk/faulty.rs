//! A page cache that can lose power, in front of another disk.
//!
//! `kill -9` does not test a sync, because the kernel keeps what the process wrote. Here unsynced
//! writes and names stay in this process's memory, so killing it *is* a power cut. A real cut also
//! leaves some unsynced pages behind, and a killed process cannot choose them afterwards; so they
//! are chosen as they are written, and let through at once.
//!
//! A failed sync does what Linux does: the pages still read back, until the cache is
//! forgotten, and are never written.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{fmt, io};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swell_store::{Disk, File, Lock};

use super::locked;
use crate::plan::DiskFault;

const PAGE_BYTES: u64 = 4096;

/// A file that is never synced is written back when the cache passes this, as a kernel would.
const MAX_CACHED_BYTES: u64 = 32 << 20;

/// What becomes of writes that were not synced, when a [`FaultyDisk`] is dropped or killed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unsynced {
    /// They go straight through, as after a crash with the power on. It costs no memory.
    Kept,
    /// All are lost.
    Lost,
    /// This seed chooses which names, pages and parts of pages are kept.
    Torn(u64),
}

/// One boot of a machine with a bad disk. Clones are the same, and serve to control it.
#[derive(Clone)]
pub struct FaultyDisk(Arc<Shared>);

struct Shared {
    below: Arc<dyn Disk>,
    unsynced: Unsynced,
    cache: Mutex<Cache>,
}

struct Cache {
    rng: ChaCha8Rng,
    fault: Option<DiskFault>,
    changes_left: Option<u64>,
    syncs_late: bool,
    /// The file whose sync has been reported and not yet done.
    owed_sync: Option<String>,
    files: BTreeMap<String, Cached>,
    /// Files that are deleted here, and still there below.
    removed: BTreeSet<String>,
}

/// How a file differs from the one below.
#[derive(Default)]
struct Cached {
    bytes: u64,
    /// Whether the disk below has a file of this name.
    named: bool,
    pages: BTreeMap<u64, (Page, Vec<u8>)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Page {
    Dirty,
    /// Synced, in a file whose name is not.
    Synced,
    /// Its sync failed.
    Dropped,
}

#[derive(Debug)]
struct Handle {
    disk: FaultyDisk,
    name: String,
}

impl FaultyDisk {
    /// A healthy disk, with an empty cache. To restart after a power cut, make another.
    pub fn new(below: Arc<dyn Disk>, unsynced: Unsynced) -> Self {
        let seed = if let Unsynced::Torn(seed) = unsynced { seed } else { 0 };
        let cache = Cache {
            rng: ChaCha8Rng::seed_from_u64(seed),
            fault: None,
            changes_left: None,
            syncs_late: false,
            owed_sync: None,
            files: BTreeMap::new(),
            removed: BTreeSet::new(),
        };
        Self(Arc::new(Shared { below, unsynced, cache: Mutex::new(cache) }))
    }

    /// Makes it misbehave, or behave again. A slow sync sleeps, in real time. A full disk still
    /// lets a file be overwritten.
    pub fn set_fault(&self, fault: Option<DiskFault>) {
        locked(&self.0.cache).fault = fault;
    }

    /// Lets so many more creations, writes, syncs and removals through, and then fails them all.
    pub fn cut_power_after(&self, changes: u64) {
        locked(&self.0.cache).changes_left = Some(changes);
    }

    /// Whether the power is still on.
    pub fn has_power(&self) -> bool {
        locked(&self.0.cache).changes_left != Some(0)
    }

    /// Plants the bug "acknowledge before sync": each sync reports success at once, and is done
    /// only when the next one is asked for.
    pub fn plant_late_syncs(&self) {
        locked(&self.0.cache).syncs_late = true;
    }

    /// Counts one change to the disk.
    fn change(&self) -> io::Result<MutexGuard<'_, Cache>> {
        let mut cache = locked(&self.0.cache);
        if let Some(left) = &mut cache.changes_left {
            *left = left.checked_sub(1).ok_or_else(|| io::Error::other("the power is off"))?;
        }
        Ok(cache)
    }

    /// Waits as long as a sync takes, without holding up anything else; and says if it will fail.
    fn await_sync(&self) -> io::Result<()> {
        let fault = locked(&self.0.cache).fault;
        match fault {
            Some(DiskFault::Slow(delay)) => std::thread::sleep(delay),
            Some(DiskFault::FailedSync) => return Err(io::Error::other("input/output error")),
            Some(DiskFault::Full) | None => {}
        }
        Ok(())
    }

    /// Whether an unsynced change to the names reaches the disk below at once.
    fn leaks(&self, cache: &mut Cache) -> bool {
        match self.0.unsynced {
            Unsynced::Kept => true,
            Unsynced::Lost => false,
            Unsynced::Torn(_) => cache.rng.random(),
        }
    }

    fn handle(&self, name: &str) -> Box<dyn File> {
        Box::new(Handle { disk: self.clone(), name: name.into() })
    }
}

impl fmt::Debug for FaultyDisk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("FaultyDisk").field(&self.0.below).finish()
    }
}

impl Cache {
    fn file(&mut self, below: &dyn Disk, name: &str) -> io::Result<&mut Cached> {
        if self.removed.contains(name) {
            return Err(io::ErrorKind::NotFound.into());
        }
        if !self.files.contains_key(name) {
            let bytes = below.open(name)?.bytes()?;
            self.files.insert(name.into(), Cached { bytes, named: true, ..Cached::default() });
        }
        self.files.get_mut(name).ok_or(io::ErrorKind::NotFound.into())
    }

    fn limit_size(&mut self, below: &dyn Disk) -> io::Result<()> {
        let pages: usize = self.files.values().map(|file| file.pages.len()).sum();
        let largest = self.files.iter_mut().max_by_key(|(_, file)| file.pages.len());
        if let Some((name, file)) = largest.filter(|_| pages as u64 * PAGE_BYTES > MAX_CACHED_BYTES)
        {
            file.mark(Page::Synced);
            file.write_back(below, name)?;
        }
        Ok(())
    }
}

impl Cached {
    fn read(&self, below: &dyn Disk, name: &str, offset: u64, out: &mut [u8]) -> io::Result<()> {
        out.fill(0);
        if self.named {
            let file = below.open(name)?;
            let there = file.bytes()?.saturating_sub(offset).min(out.len() as u64);
            file.read_at(offset, &mut out[..there as usize])?;
        }
        let end = offset + out.len() as u64;
        for (&at, (_, page)) in self.pages.range(offset - offset % PAGE_BYTES..end) {
            let (from, to) = (at.max(offset), end.min(at + PAGE_BYTES));
            out[(from - offset) as usize..(to - offset) as usize]
                .copy_from_slice(&page[(from - at) as usize..(to - at) as usize]);
        }
        Ok(())
    }

    fn write(&mut self, below: &dyn Disk, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let end = offset + bytes.len() as u64;
        for at in (offset - offset % PAGE_BYTES..end).step_by(PAGE_BYTES as usize) {
            let (from, to) = (at.max(offset), end.min(at + PAGE_BYTES));
            let mut page = vec![0; PAGE_BYTES as usize];
            if to - from < PAGE_BYTES {
                self.read(below, name, at, &mut page)?;
            }
            page[(from - at) as usize..(to - at) as usize]
                .copy_from_slice(&bytes[(from - offset) as usize..(to - offset) as usize]);
            self.pages.insert(at, (Page::Dirty, page));
        }
        Ok(())
    }

    fn mark(&mut self, outcome: Page) {
        for (state, _) in self.pages.values_mut().filter(|(state, _)| *state == Page::Dirty) {
            *state = outcome;
        }
    }

    /// Gives the file its name below, and its synced pages.
    fn write_back(&mut self, below: &dyn Disk, name: &str) -> io::Result<()> {
        let file = below.create(name)?;
        self.named = true;
        for (at, (_, page)) in self.pages.extract_if(.., |_, (state, _)| *state == Page::Synced) {
            file.write_at(at, &page[..(self.bytes - at).min(PAGE_BYTES) as usize])?;
        }
        Ok(())
    }
}

/// Writes nothing, a prefix, or some of the pages.
fn tear(rng: &mut ChaCha8Rng, file: &dyn File, offset: u64, bytes: &[u8]) -> io::Result<()> {
    match rng.random_range(0..3) {
        0 => Ok(()),
        1 => file.write_at(offset, &bytes[..rng.random_range(0..=bytes.len())]),
        _ => (bytes.chunks(PAGE_BYTES as usize).zip(0..))
            .filter(|_| rng.random())
            .try_for_each(|(page, nth)| file.write_at(offset + nth * PAGE_BYTES, page)),
    }
}

impl Disk for FaultyDisk {
    fn lock(&self) -> io::Result<Lock> {
        self.0.below.lock()
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let cache = locked(&self.0.cache);
        let mut names = BTreeSet::from_iter(self.0.below.list()?);
        names.extend(cache.files.keys().cloned());
        Ok(names.difference(&cache.removed).cloned().collect())
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        locked(&self.0.cache).file(&*self.0.below, name)?;
        Ok(self.handle(name))
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        let (mut cache, below) = (self.change()?, &*self.0.below);
        if cache.removed.remove(name) {
            below.remove(name)?;
        }
        if cache.file(below, name).is_err() {
            if cache.fault == Some(DiskFault::Full) {
                return Err(io::ErrorKind::StorageFull.into());
            }
            let named = self.leaks(&mut cache);
            if named {
                below.create(name)?;
            }
            cache.files.insert(name.into(), Cached { named, ..Cached::default() });
        }
        Ok(self.handle(name))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let (mut cache, below) = (self.change()?, &*self.0.below);
        let named = cache.file(below, name)?.named;
        cache.files.remove(name);
        if named && self.leaks(&mut cache) {
            below.remove(name)?;
        } else if named {
            cache.removed.insert(name.into());
        }
        Ok(())
    }

    fn sync_names(&self) -> io::Result<()> {
        self.await_sync()?;
        let (mut cache, below) = (self.change()?, &*self.0.below);
        std::mem::take(&mut cache.removed).iter().try_for_each(|name| below.remove(name))?;
        for (name, file) in cache.files.iter_mut().filter(|(_, file)| !file.named) {
            file.write_back(below, name)?;
        }
        drop(cache);
        below.sync_names()
    }
}

impl File for Handle {
    fn bytes(&self) -> io::Result<u64> {
        Ok(locked(&self.disk.0.cache).file(&*self.disk.0.below, &self.name)?.bytes)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (mut cache, below) = (locked(&self.disk.0.cache), &*self.disk.0.below);
        let file = cache.file(below, &self.name)?;
        if offset + buffer.len() as u64 > file.bytes {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        file.read(below, &self.name, offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (mut cache, below) = (self.disk.change()?, &*self.disk.0.below);
        let full = cache.fault == Some(DiskFault::Full);
        let file = cache.file(below, &self.name)?;
        let end = offset + bytes.len() as u64;
        if full && end > file.bytes {
            return Err(io::ErrorKind::StorageFull.into());
        }
        file.bytes = file.bytes.max(end);
        if self.disk.0.unsynced == Unsynced::Kept {
            drop(cache);
            return below.open(&self.name)?.write_at(offset, bytes);
        }
        file.write(below, &self.name, offset, bytes)?;
        if file.named && self.disk.0.unsynced != Unsynced::Lost {
            tear(&mut cache.rng, &*below.open(&self.name)?, offset, bytes)?;
        }
        cache.limit_size(below)
    }

    fn truncate(&self, bytes: u64) -> io::Result<()> {
        let (mut cache, below) = (self.disk.change()?, &*self.disk.0.below);
        let file = cache.file(below, &self.name)?;
        file.bytes = file.bytes.min(bytes);
        file.pages.retain(|&at, _| at < bytes);
        if file.named { below.open(&self.name)?.truncate(bytes) } else { Ok(()) }
    }

    fn sync(&self) -> io::Result<()> {
        let outcome = self.disk.await_sync();
        let (mut cache, below) = (self.disk.change()?, &*self.disk.0.below);
        if outcome.is_err() {
            cache.file(below, &self.name)?.mark(Page::Dropped);
            return outcome;
        }
        let mut name = Some(self.name.clone());
        if cache.syncs_late {
            std::mem::swap(&mut name, &mut cache.owed_sync);
        }
        let Some(name) = name.filter(|name| cache.files.contains_key(name)) else { return Ok(()) };
        let file = cache.file(below, &name)?;
        file.mark(Page::Synced);
        if !file.named {
            return Ok(());
        }
        file.write_back(below, &name)?;
        drop(cache);
        below.open(&name)?.sync()
    }

    fn forget_cache(&self) {
        if let Some(file) = locked(&self.disk.0.cache).files.get_mut(&self.name) {
            file.pages.retain(|_, (state, _)| *state != Page::Dropped);
        }
    }
}

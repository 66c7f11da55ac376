//! A perfect disk in memory: every write is durable at once.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};
use std::{fmt, io};

use swell_store::{Disk, File, Lock};

use super::locked;

/// A directory in memory. Clones are the same directory.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<Contents>>);

#[derive(Default)]
struct Contents {
    files: BTreeMap<String, Vec<u8>>,
    capacity_bytes: Option<u64>,
    lock: Weak<()>,
}

#[derive(Debug)]
struct Handle {
    disk: MemoryDisk,
    name: String,
}

impl MemoryDisk {
    /// From now on, a write that would take the files past this total fails, part written.
    pub fn set_capacity(&self, bytes: u64) {
        locked(&self.0).capacity_bytes = Some(bytes);
    }

    /// The total length of its files.
    pub fn used_bytes(&self) -> u64 {
        locked(&self.0).used_bytes()
    }
}

impl Contents {
    fn used_bytes(&self) -> u64 {
        self.files.values().map(|file| file.len() as u64).sum()
    }

    fn free_bytes(&self) -> u64 {
        self.capacity_bytes.map_or(u64::MAX, |capacity| capacity.saturating_sub(self.used_bytes()))
    }

    fn file(&mut self, name: &str) -> io::Result<&mut Vec<u8>> {
        self.files.get_mut(name).ok_or(io::ErrorKind::NotFound.into())
    }
}

impl fmt::Debug for MemoryDisk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let contents = locked(&self.0);
        f.debug_map().entries(contents.files.iter().map(|(name, file)| (name, file.len()))).finish()
    }
}

impl Disk for MemoryDisk {
    fn lock(&self) -> io::Result<Lock> {
        let mut contents = locked(&self.0);
        if contents.lock.strong_count() > 0 {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let lock = Arc::new(());
        contents.lock = Arc::downgrade(&lock);
        Ok(Box::new(lock))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(locked(&self.0).files.keys().cloned().collect())
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        locked(&self.0).file(name)?;
        Ok(Box::new(Handle { disk: self.clone(), name: name.into() }))
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        locked(&self.0).files.entry(name.into()).or_default();
        self.open(name)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        locked(&self.0).files.remove(name).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }

    fn sync_names(&self) -> io::Result<()> {
        Ok(())
    }
}

impl File for Handle {
    fn bytes(&self) -> io::Result<u64> {
        Ok(locked(&self.disk.0).file(&self.name)?.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut contents = locked(&self.disk.0);
        let rest = contents.file(&self.name)?.get(offset as usize..).unwrap_or_default();
        buffer.copy_from_slice(rest.get(..buffer.len()).ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut contents = locked(&self.disk.0);
        let free = contents.free_bytes() as usize;
        let file = contents.file(&self.name)?;
        let (start, end) = (offset as usize, offset as usize + bytes.len());
        let reached = end.min(file.len().saturating_add(free));
        if start < reached {
            file.resize(reached.max(file.len()), 0);
            file[start..reached].copy_from_slice(&bytes[..reached - start]);
        }
        if reached == end { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }

    fn truncate(&self, bytes: u64) -> io::Result<()> {
        locked(&self.disk.0).file(&self.name)?.truncate(bytes as usize);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

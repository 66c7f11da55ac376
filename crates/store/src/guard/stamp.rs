//! Names the second guard file for as long as only nodes have written it.
//!
//! Voters give an emptied data directory the marks of the processes that have used its second file, since that has their
//! signatures. A file that was emptied, or overwritten by a copy, does not. Its content cannot show that: a copy from
//! between a claim and its signature looks like the file of a process that never signed. Its *change time* can, since
//! every write moves that, and no tool can put it back.
//!
//! So a *stamp* beside the file has a name, and the change time after a node's last write. Whoever finds another time
//! draws a new name. The stamp is not synced: if it is lost or stale, a process only inherits no marks.

use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use swell_protocol::wire::grants::Place;

use crate::disk::{File, FileId};
use crate::mutex::locked;

#[derive(Debug)]
pub(super) struct Stamp {
    file: PathBuf,
    own: PathBuf,
    /// Without it, one thread would take another's write for a stranger's.
    writing: Mutex<()>,
}

impl Stamp {
    pub fn of(file: &Path, name: &str) -> Self {
        let own = file.with_file_name(format!(".{name}.stamp"));
        Self { file: file.into(), own, writing: Mutex::default() }
    }

    /// The file's name. It has none if the stamp cannot be written.
    pub fn name(&self) -> Option<Place> {
        let _alone = locked(&self.writing);
        self.find_name().and_then(|name| self.set(name).map(|()| name)).ok()
    }

    /// Takes the file's name away. A stamp that cannot be emptied cannot follow the next write either.
    pub fn forget(&self) {
        let _alone = locked(&self.writing);
        fs::write(&self.own, []).ok();
    }

    /// Has the writes to this open file keep the name.
    pub fn watch(self: &Arc<Self>, file: Box<dyn File>) -> Box<dyn File> {
        Box::new(Watched { file, stamp: self.clone() })
    }

    fn change(&self, write: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let _alone = locked(&self.writing);
        let name = self.find_name();
        write()?;
        name.and_then(|name| self.set(name)).ok();
        Ok(())
    }

    fn find_name(&self) -> io::Result<Place> {
        let (state, found) = (self.state()?, fs::read(&self.own).unwrap_or_default());
        let kept = found.split_first_chunk().filter(|it| it.1.starts_with(&state)).map(|it| *it.0);
        let drawn = || {
            let seed = format!("{state:?} {:?} {}", SystemTime::now(), std::process::id());
            *blake3::hash(seed.as_bytes()).as_bytes().first_chunk().expect("32 bytes")
        };
        Ok(kept.unwrap_or_else(drawn))
    }

    fn set(&self, name: Place) -> io::Result<()> {
        let bytes = [&name[..], &self.state()?].concat();
        let own = OpenOptions::new().write(true).create(true).truncate(false).open(&self.own)?;
        own.write_all_at(&bytes, 0)
    }

    fn state(&self) -> io::Result<Vec<u8>> {
        let it = self.file.metadata()?;
        let parts = [it.ino(), it.size(), it.ctime() as u64, it.ctime_nsec() as u64];
        Ok(parts.map(u64::to_le_bytes).concat())
    }
}

#[derive(Debug)]
struct Watched {
    file: Box<dyn File>,
    stamp: Arc<Stamp>,
}

impl File for Watched {
    fn bytes(&self) -> io::Result<u64> {
        self.file.bytes()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.stamp.change(|| self.file.write_at(offset, bytes))
    }

    fn truncate(&self, bytes: u64) -> io::Result<()> {
        self.stamp.change(|| self.file.truncate(bytes))
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    fn forget_cache(&self) {
        self.file.forget_cache();
    }

    fn id(&self) -> Option<FileId> {
        self.file.id()
    }
}

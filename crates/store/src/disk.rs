//! All that the store asks of a file system: one flat directory, and files read and written by
//! offset. The contract is the weakest that POSIX gives, so a store that is correct against it is
//! correct on a real disk.

mod labels;

use std::fmt::Debug;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};
use std::{fs, io};

use rustix::fd::{AsFd, BorrowedFd};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, openat, unlinkat};
use rustix::io::Errno;

use crate::mutex::locked;
use crate::volume::Volume;

/// The unit in which a disk writes, tears and goes bad.
pub(crate) const PAGE_BYTES: usize = 4096;

/// Holds a [`Disk::lock`] until it is dropped, or its process dies.
pub type Lock = Box<dyn Debug + Send + Sync>;

/// Tells a file from any other that exists at the same time: its device and its inode.
pub type FileId = (u64, u64);

/// What a name leads to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stat {
    /// Which file that is.
    pub id: FileId,
    /// Its length.
    pub bytes: u64,
}

/// One directory. While its volume is not mounted, its calls fail with [`io::ErrorKind::NotConnected`].
pub trait Disk: Debug + Send + Sync {
    /// Claims the directory, which is made again if it has been deleted. It fails with
    /// [`io::ErrorKind::WouldBlock`] if another has it.
    fn lock(&self) -> io::Result<Lock>;

    /// The names of its files.
    fn list(&self) -> io::Result<Vec<String>>;

    /// Opens a file that exists, for reading and writing, or for reading if the disk allows no more.
    fn open(&self, name: &str) -> io::Result<Box<dyn File>>;

    /// Opens a file, making it if need be. Until [`sync_names`](Self::sync_names), a power cut may
    /// lose a new file whole.
    fn create(&self, name: &str) -> io::Result<Box<dyn File>>;

    /// Deletes a file. Until [`sync_names`](Self::sync_names), a power cut may bring it back.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// Makes the list of files durable.
    fn sync_names(&self) -> io::Result<()>;

    /// What a name leads to now; `.` is the directory. A disk whose files cannot be replaced need not say,
    /// but one that wraps another should pass this on.
    fn stat(&self, _name: &str) -> io::Result<Option<Stat>> {
        Ok(None)
    }

    /// Replaces the directory's *label*: a number that stays if a backup is copied over its files. It needs no sync.
    /// A disk need have no labels, but one that wraps another should pass this on.
    fn set_label(&self, _label: Option<u64>) {}

    /// The directory's label, and any that a backup has brought.
    fn labels(&self) -> Vec<u64> {
        Vec::new()
    }
}

/// One open file.
pub trait File: Debug + Send + Sync {
    /// Its length.
    fn bytes(&self) -> io::Result<u64>;

    /// Fills `buffer` from `offset`, or fails.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Writes all of `bytes`. Until [`sync`](Self::sync), a power cut may lose any part of them.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Cuts the file down to this length.
    fn truncate(&self, bytes: u64) -> io::Result<()>;

    /// Makes earlier writes durable. If it fails, those writes may still be read back and yet never
    /// reach the disk, whatever later syncs say. It fails with [`io::ErrorKind::NotFound`] if the
    /// file has lost its name, since a restart would not find it.
    fn sync(&self) -> io::Result<()>;

    /// After a sync that succeeded, makes reads show what the disk has: the writes of an earlier
    /// sync that failed are forgotten. A file with no cache need do nothing, but one that wraps
    /// another must pass this on.
    fn forget_cache(&self) {}

    /// Which file it is, if its disk [says that](Disk::stat). This does not touch the disk.
    fn id(&self) -> Option<FileId> {
        None
    }
}

/// A directory of the real file system.
#[derive(Debug)]
pub struct Directory {
    path: PathBuf,
    /// Where it was when it was last locked.
    volume: Mutex<Option<Volume>>,
    /// The directory that is locked, for as long as it is.
    held: Mutex<Weak<fs::File>>,
}

impl Directory {
    /// The directory at `path`, which is made if it is missing. If the disk is full or fails, that is left
    /// to [`lock`](Disk::lock).
    pub fn new(path: impl Into<PathBuf>) -> io::Result<Self> {
        let path = std::path::absolute(path.into())?;
        make_directory(&path).or_else(|it| if is_disks_fault(&it) { Ok(()) } else { Err(it) })?;
        Ok(Self { path, volume: Mutex::default(), held: Mutex::default() })
    }

    /// Its path, unless that now leads beneath a mount point.
    fn path(&self) -> io::Result<&Path> {
        let volume = locked(&self.volume).clone();
        volume.map_or(Ok(()), |volume| volume.expect(&self.path)).map(|()| &*self.path)
    }

    /// Makes a call that changes a file. It goes to the directory that is locked, since another node's may
    /// have taken its path a moment ago.
    fn change<T>(
        &self,
        name: &str,
        call: impl FnOnce(BorrowedFd, &Path) -> Result<T, Errno>,
    ) -> io::Result<T> {
        let (path, held) = (self.path()?.join(name), locked(&self.held).upgrade());
        Ok(match held {
            Some(directory) => call(directory.as_fd(), Path::new(name)),
            None => call(CWD, &path),
        }?)
    }

    fn open_to_write(&self, name: &str, flags: OFlags) -> io::Result<fs::File> {
        let (flags, mode) = (flags | OFlags::CLOEXEC, Mode::from_raw_mode(0o666));
        self.change(name, |directory, path| openat(directory, path, flags, mode)).map(Into::into)
    }

    fn named(
        &self,
        name: &str,
        file: fs::File,
        direct: Option<fs::File>,
    ) -> io::Result<Box<dyn File>> {
        let id = id_of(&file.metadata()?);
        Ok(Box::new(Named { file, direct, path: self.path.join(name), id }))
    }
}

fn id_of(metadata: &fs::Metadata) -> FileId {
    (metadata.dev(), metadata.ino())
}

fn make_directory(path: &Path) -> io::Result<()> {
    let missing = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    fs::create_dir_all(path)?;
    // A synced file is only as durable as every name on the way to it.
    for parent in path.ancestors().skip(1).take(missing) {
        fs::File::open(parent)?.sync_all()?;
    }
    // Somebody else may have made it a moment ago. Its parent need not be ours to read.
    if let Some(parent) = path.parent().filter(|_| missing == 0) {
        fs::File::open(parent).and_then(|parent| parent.sync_all()).ok();
    }
    Ok(())
}

impl Disk for Directory {
    fn lock(&self) -> io::Result<Lock> {
        make_directory(self.path()?)?;
        // Locking the directory itself needs no space, and leaves no file for anyone to delete.
        let directory = Arc::new(fs::File::open(self.path()?)?);
        directory.try_lock()?;
        *locked(&self.held) = Arc::downgrade(&directory);
        *locked(&self.volume) = Volume::of(&self.path);
        Ok(Box::new(directory))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let name = |entry: fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
        fs::read_dir(self.path()?)?.map(|entry| entry.map(name)).collect()
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        let path = self.path()?.join(name);
        let file = match fs::File::options().read(true).write(true).open(&path) {
            // A file system that has met an error may turn read-only, and its custody is still owed.
            Err(error) if error.kind() == io::ErrorKind::ReadOnlyFilesystem => {
                fs::File::open(&path)
            }
            opened => opened,
        }?;
        self.named(name, file, None)
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        let file = self.open_to_write(name, OFlags::RDWR | OFlags::CREATE)?;
        // Not every file system has writes that bypass the page cache.
        #[cfg(target_os = "linux")]
        let direct = self.open_to_write(name, OFlags::WRONLY | OFlags::DIRECT).ok();
        #[cfg(not(target_os = "linux"))]
        let direct = None;
        self.named(name, file, direct)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.change(name, |directory, path| unlinkat(directory, path, AtFlags::empty()))
    }

    fn sync_names(&self) -> io::Result<()> {
        fs::File::open(self.path()?)?.sync_all()
    }

    fn stat(&self, name: &str) -> io::Result<Option<Stat>> {
        let metadata = fs::metadata(self.path()?.join(name))?;
        Ok(Some(Stat { id: id_of(&metadata), bytes: metadata.len() }))
    }

    fn set_label(&self, label: Option<u64>) {
        self.path().into_iter().for_each(|path| labels::replace(path, label));
    }

    fn labels(&self) -> Vec<u64> {
        self.path().map(labels::read).unwrap_or_default()
    }
}

/// An open file, and where a restart would look for it.
#[derive(Debug)]
struct Named {
    file: fs::File,
    /// The same file, for writing whole pages. Most blocks are never read again, so in the page cache
    /// they would only cost a copy and fresh memory, and push out what the chain has there.
    direct: Option<fs::File>,
    path: PathBuf,
    id: FileId,
}

impl File for Named {
    fn bytes(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let edges = [offset as usize, bytes.as_ptr().addr(), bytes.len()];
        if let Some(direct) = &self.direct
            && edges.iter().all(|edge| edge.is_multiple_of(PAGE_BYTES))
        {
            match direct.write_all_at(bytes, offset) {
                // The device's blocks are larger than a page, or a write stopped within one.
                Err(error) if error.kind() == io::ErrorKind::InvalidInput => {}
                outcome => return outcome,
            }
        }
        self.file.write_all_at(bytes, offset)
    }

    fn truncate(&self, bytes: u64) -> io::Result<()> {
        self.file.set_len(bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()?;
        // A file that has been deleted, moved or replaced syncs without complaint.
        let same = id_of(&fs::metadata(&self.path)?) == self.id;
        if same { Ok(()) } else { Err(io::ErrorKind::NotFound.into()) }
    }

    fn forget_cache(&self) {
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed).ok();
    }

    fn id(&self) -> Option<FileId> {
        Some(self.id)
    }
}

/// Deletes a file, unless it has gone already.
pub(crate) fn remove_if_there(disk: &dyn Disk, name: &str) -> io::Result<()> {
    match disk.remove(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}

/// Whether an error shows that a name leads nowhere.
pub(crate) fn is_gone(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory)
}

/// Whether an error shows that the disk is full or failing, and not that a path is wrong.
pub(crate) fn is_disks_fault(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::NOSPC | Errno::DQUOT | Errno::IO))
}

/// Whether it shows that the volume is not mounted. Its files may well come back.
pub(crate) fn is_away(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::NotConnected
}

/// Fills `buffer`, and says whether the file has those bytes. One that is cut short or deleted is
/// damaged. An error means that they are unread, and may well be there.
pub(crate) fn read_if_there(file: &dyn File, at: u64, buffer: &mut [u8]) -> io::Result<bool> {
    use io::ErrorKind::{NotFound, UnexpectedEof};
    match file.read_at(at, buffer) {
        Err(error) if matches!(error.kind(), NotFound | UnexpectedEof) => Ok(false),
        outcome => outcome.map(|()| true),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_made_beneath_a_volume_that_is_away() {
        let folder = tempfile::tempdir().unwrap();
        let point = folder.path().join("volume");
        for path in [point.clone(), point.join("data")] {
            let disk = Directory::new(&path).unwrap();
            *locked(&disk.volume) = Some(Volume::away_from(&point));
            fs::remove_dir(point.join("data")).ok();
            let errors = [disk.lock().err(), disk.create("file").err(), disk.list().err()];
            assert!(errors.iter().all(|error| error.as_ref().is_some_and(is_away)));
            assert_eq!(fs::read_dir(&point).unwrap().count(), 0);
        }
    }

    #[test]
    fn a_data_directory_that_was_only_covered_by_that_volume_is_used_again() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Directory::new(folder.path()).unwrap();
        disk.create(crate::format::IDENTITY).unwrap();
        *locked(&disk.volume) = Some(Volume::away_from(folder.path()));
        assert!(disk.lock().is_ok());
    }

    #[test]
    fn a_link_may_be_moved_from_such_a_volume_to_another_place() {
        let folder = tempfile::tempdir().unwrap();
        let [point, other, link] = ["volume", "other", "data"].map(|it| folder.path().join(it));
        [&point, &other].into_iter().for_each(|path| fs::create_dir(path).unwrap());
        std::os::unix::fs::symlink(&other, &link).unwrap();
        let disk = Directory::new(&link).unwrap();
        *locked(&disk.volume) = Some(Volume::away_from(&point));
        assert!(disk.lock().is_ok());
    }
}

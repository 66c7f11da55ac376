//! Reading an operator's files again, and writing them so that a power cut leaves each as it was, or whole.
//!
//! The bytes go to a new file beside the one that is named. That is synced and given the name, and
//! then the folder is synced.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{FileTypeExt, MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// How long a reload waits for a pipe's writer, and how often it looks.
const PIPE_PATIENCE: (Duration, Duration) = (Duration::from_secs(5), Duration::from_millis(2));

/// Makes or replaces a file. One that exists keeps its mode and, if that is allowed, its owner. A
/// symbolic link is followed.
pub fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let (path, old) = (fs::canonicalize(path).unwrap_or(path.into()), fs::metadata(path).ok());
    if old.as_ref().is_some_and(|old| !old.is_file()) {
        return fs::write(path, bytes);
    }
    write_beside(&path, bytes, if old.is_some() { 0o600 } else { 0o666 }, |file, draft| {
        if let Some(old) = old {
            fchown(file, Some(old.uid()), Some(old.gid())).ok();
            file.set_permissions(old.permissions())?;
            file.sync_all()?;
        }
        fs::rename(draft, &path)
    })
}

/// Makes a file that only its owner can read, and fails if the name is taken.
pub fn create_private(path: &Path, bytes: &[u8]) -> io::Result<()> {
    write_beside(path, bytes, 0o600, |_, draft| match fs::hard_link(draft, path) {
        // Some file systems have no links.
        Err(_) if path.symlink_metadata().is_err() => fs::rename(draft, path),
        Err(_) => Err(io::ErrorKind::AlreadyExists.into()),
        Ok(()) => Ok(()),
    })
}

/// Locks a file, if there is one. Whoever had the lock may have replaced it, and the new one is then locked.
pub fn lock(path: &Path) -> io::Result<Option<File>> {
    while path.is_file() {
        let file = File::open(path)?;
        file.lock()?;
        let (locked, named) = (file.metadata()?, fs::metadata(path)?);
        if (locked.dev(), locked.ino()) == (named.dev(), named.ino()) {
            return Ok(Some(file));
        }
    }
    Ok(None)
}

/// Syncs a file that somebody else has written, and its name. A pipe is left alone, since opening it would wait.
pub fn sync(path: &Path) -> io::Result<()> {
    if !fs::metadata(path)?.is_file() {
        return Ok(());
    }
    File::open(path)?.sync_all()?;
    sync_folder_of(&fs::canonicalize(path)?)
}

/// Reads a file while the node runs. A pipe may have given all that it had, so the wait for one ends.
pub fn read_again(path: &Path) -> io::Result<String> {
    if !fs::metadata(path)?.file_type().is_fifo() {
        return fs::read_to_string(path);
    }
    let flags = rustix::fs::OFlags::NONBLOCK.bits().cast_signed();
    let mut pipe = OpenOptions::new().read(true).custom_flags(flags).open(path)?;
    let (mut bytes, start) = (Vec::new(), Instant::now());
    while start.elapsed() < PIPE_PATIENCE.0 {
        match pipe.read_to_end(&mut bytes) {
            // A pipe also seems to end before its writer has come.
            Ok(_) if !bytes.is_empty() => return io::read_to_string(&bytes[..]),
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Err(error),
            _ => std::thread::sleep(PIPE_PATIENCE.1),
        }
    }
    Err(io::Error::new(io::ErrorKind::TimedOut, "nobody wrote it to this pipe again"))
}

fn write_beside(
    path: &Path,
    bytes: &[u8],
    mode: u32,
    name: impl FnOnce(&File, &Path) -> io::Result<()>,
) -> io::Result<()> {
    let mut draft = PathBuf::from(path);
    draft
        .as_mut_os_string()
        .push(format!(".{}.new", hex::encode(&crate::random::random_bytes()[..4])));
    let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(&draft)?;
    let named =
        file.write_all(bytes).and_then(|()| file.sync_all()).and_then(|()| name(&file, &draft));
    fs::remove_file(&draft).ok();
    named.and_then(|()| sync_folder_of(path))
}

fn sync_folder_of(path: &Path) -> io::Result<()> {
    std::path::absolute(path)?.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}

//! The files that commands write for their callers.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

/// Returns once the bytes and the name would outlast a power cut. A pipe or a device is only written to.
pub fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(bytes)?;
    if !file.metadata()?.is_file() {
        return Ok(());
    }
    file.sync_all()?;
    sync_name(path)
}

/// Like [`write`], for a file whose name decides its bytes. Whoever opens `path` finds all of them, even during a
/// second write or after a kill.
///
/// The bytes go to a hidden file first, which is then renamed. Its name is fixed, so a command that resumes takes
/// over the one that a kill has left. Two commands may share it, since both write the same bytes and neither empties it.
pub fn write_whole(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let name = path.file_name().ok_or(io::ErrorKind::InvalidInput)?;
    let part = path.with_file_name(format!(".{}.part", name.display()));
    let mut file = File::options().write(true).create(true).truncate(false).open(&part)?;
    file.write_all(bytes)?;
    file.set_len(bytes.len() as u64)?;
    file.sync_all()?;
    match fs::rename(&part, path) {
        // Another command has renamed it first.
        Err(error) if error.kind() == io::ErrorKind::NotFound && path.is_file() => {}
        renamed => renamed?,
    }
    sync_name(path)
}

fn sync_name(path: &Path) -> io::Result<()> {
    // `/dev/stdout` may lead to a file that has no name, and a folder may be closed to readers.
    let folder = fs::canonicalize(path).ok().and_then(|path| File::open(path.parent()?).ok());
    folder.map_or(Ok(()), |folder| folder.sync_all())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn a_whole_file_is_never_written_in_place_and_leaves_no_part_behind() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("7-root");
        fs::write(folder.path().join(".7-root.part"), "what a kill has left").unwrap();
        write_whole(&path, b"block").unwrap();
        let first = File::open(&path).unwrap();
        write_whole(&path, b"block").unwrap();
        assert_ne!(first.metadata().unwrap().ino(), fs::metadata(&path).unwrap().ino());
        assert_eq!(fs::read(&path).unwrap(), b"block");
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    }
}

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
    // `/dev/stdout` may lead to a file that has no name, and a folder may be closed to readers.
    let folder = fs::canonicalize(path).ok().and_then(|path| File::open(path.parent()?).ok());
    folder.map_or(Ok(()), |folder| folder.sync_all())
}

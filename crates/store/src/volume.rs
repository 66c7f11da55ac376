//! Telling a directory that has been deleted from one whose volume is not mounted.
//!
//! The first is made again. If the second were, the new one would lie beneath the mount point, and all that was
//! confirmed there would be hidden when the volume came back.

use std::path::{Path, PathBuf};
use std::{fs, io};

/// The mount point of a directory's file system.
#[derive(Clone, Debug)]
pub(crate) struct Volume(PathBuf);

impl Volume {
    /// There is none for the root, which is always there.
    pub fn of(directory: &Path) -> Option<Self> {
        let directory = fs::canonicalize(directory).ok()?;
        let point = directory.ancestors().find(|path| is_mount_point(path).unwrap_or(false))?;
        Some(Self(point.into()))
    }

    /// Fails with [`io::ErrorKind::NotConnected`] while nothing is mounted there, unless `directory` now leads elsewhere,
    /// or to one in which a node has run.
    pub fn expect(&self, directory: &Path) -> io::Result<()> {
        let is_mounted =
            is_mount_point(&self.0).unwrap_or_else(|error| error.kind() != io::ErrorKind::NotFound);
        let is_elsewhere = || fs::canonicalize(directory).is_ok_and(|it| !it.starts_with(&self.0));
        if is_mounted || is_elsewhere() || directory.join(crate::format::IDENTITY).exists() {
            return Ok(());
        }
        let cause = format!("the data directory's volume is not mounted at {}", self.0.display());
        Err(io::Error::new(io::ErrorKind::NotConnected, cause))
    }
}

fn is_mount_point(path: &Path) -> io::Result<bool> {
    let Some(parent) = path.parent() else { return Ok(false) };
    Ok(mount_of(path)? != mount_of(parent)?)
}

/// A bind mount may have its parent's device, so the mount's own number is better, where Linux gives it.
fn mount_of(path: &Path) -> io::Result<u64> {
    #[cfg(target_os = "linux")]
    {
        use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
        match statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::MNT_ID) {
            Ok(stat) if stat.stx_mask & StatxFlags::MNT_ID.bits() != 0 => {
                return Ok(stat.stx_mnt_id);
            }
            Ok(_) | Err(rustix::io::Errno::NOSYS) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(std::os::unix::fs::MetadataExt::dev(&fs::metadata(path)?))
}

#[cfg(test)]
impl Volume {
    /// One that was mounted at this ordinary directory.
    pub fn away_from(point: &Path) -> Self {
        Self(fs::canonicalize(point).unwrap())
    }
}

//! What can be wrong with a data directory or its disk.

use std::io;

use rustix::io::Errno;
use swell_protocol::PublicKey;

use crate::format::FORMAT_VERSION;

/// Why a data directory cannot be used. Damage is never a reason.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// It is locked.
    #[error("another node is using this data directory; stop it, or give each node its own")]
    InUse,
    /// Another release wrote it.
    #[error(
        "the data directory has format {found}, and this release reads format {FORMAT_VERSION}; \
         run the release that wrote it, or use an empty directory"
    )]
    Version {
        /// The directory's format.
        found: u32,
    },
    /// It was made for another chain.
    #[error("the data directory is another chain's; check the chain's name, or use an empty one")]
    OtherChain,
    /// It was made for another key.
    #[error("the data directory belongs to validator {0}; use that key, or an empty directory")]
    OtherKey(PublicKey),
    /// Its identity is lost or unread, and its guard or its custody was made for another key or chain.
    #[error(
        "the data directory's identity is lost or unread, and it was written for another key or \
         chain; use those, or an empty directory"
    )]
    OtherSeal,
    /// The file system refused.
    #[error("cannot use the data directory ({0}); check its permissions and free space")]
    Io(#[from] io::Error),
}

/// What is wrong with the disk. If a save gives one, nothing of that save may be acknowledged.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// There is no space.
    #[error("the disk is full, so this node takes no custody; free some space")]
    Full,
    /// Its files went away under the running node.
    #[error(
        "the data directory was deleted or moved, or its files were replaced; this node will use \
         what is at its path now, and fetch the custody that it lacks"
    )]
    Deleted,
    /// Its volume has been unmounted under the running node.
    #[error(
        "the data directory's volume is not mounted, so this node takes and serves no custody, and \
         signs nothing; mount it again"
    )]
    Away,
    /// A file could not be opened, through no fault of the disk.
    #[error(
        "the process has run out of file descriptors, so this node takes no custody; raise its \
         limit, or find what holds them"
    )]
    NoDescriptors,
    /// A write or a sync failed.
    #[error("the disk failed ({0}), so this node takes no custody; check or replace it")]
    Failed(String),
    /// Part of the directory could not be read or synced. It is left as it is, and tried again.
    #[error(
        "the disk has failed to read or sync {0}; this node keeps trying, so check the disk, and \
         delete a file that will never be read again"
    )]
    Unread(String),
    /// A small file could not be written. It is still due, and is tried again.
    #[error(
        "the disk has failed to write {0}; this node keeps trying, so make room or check the disk"
    )]
    Unwritten(String),
    /// The signing guard could not be written when it was last needed.
    #[error(
        "the disk failed ({0}), so this node could not sign its last block; check or replace it"
    )]
    Unguarded(String),
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        match (error.kind(), Errno::from_io_error(&error)) {
            (io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded, _) => Self::Full,
            (io::ErrorKind::NotFound, _) => Self::Deleted,
            (io::ErrorKind::NotConnected, _) => Self::Away,
            (_, Some(Errno::MFILE | Errno::NFILE)) => Self::NoDescriptors,
            _ => Self::Failed(error.to_string()),
        }
    }
}

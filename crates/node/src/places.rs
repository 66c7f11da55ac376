//! Names this process's socket and data directory. Only one running process can have either, so a later process
//! with the same name shows that this one has ended, and need not wait for its lease.
//!
//! A cloned host has the same addresses and inodes, so each name includes the kernel's boot id. Where
//! that cannot be read, a name is random.

use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

use swell_protocol::wire::grants::Place;

use crate::random::random_bytes;

/// The name of a socket that is bound to this address.
pub fn of_socket(address: SocketAddr) -> Place {
    name(Path::new("/proc/thread-self/ns/net"), &address.to_string())
}

/// The name of a directory that this process has locked.
pub fn of_directory(path: &Path) -> Place {
    name(path, "")
}

/// A name of that directory that outlasts a reboot or a move of its volume, and not a copy of its files.
pub fn origin(path: &Path) -> Place {
    let birth = path.metadata().ok().map(|it| {
        let age = it.created().ok().and_then(|at| at.duration_since(std::time::UNIX_EPOCH).ok());
        age.filter(|age| !age.is_zero()).map_or(u128::from(it.ino()), |age| age.as_nanos())
    });
    let [a, b, c, d, ..] = *blake3::hash(&birth.unwrap_or(0).to_le_bytes()).as_bytes();
    [a, b, c, d]
}

fn name(path: &Path, within: &str) -> Place {
    let hash = || -> io::Result<[u8; 32]> {
        let (boot, file) =
            (fs::read_to_string("/proc/sys/kernel/random/boot_id")?, path.metadata()?);
        let text = format!("{boot} {} {} {within}", file.dev(), file.ino());
        Ok(blake3::hash(text.as_bytes()).into())
    };
    let [a, b, c, d, ..] = hash().unwrap_or_else(|_| random_bytes());
    [a, b, c, d]
}

//! Names addresses, and this process's socket and data directory.
//!
//! A peer that sees a new process at the old one's address takes that one to have ended, unless the host's names have
//! changed too, as when the address has moved. Cloned hosts share these names, so they only ever lengthen a wait.

use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

use swell_protocol::wire::grants::Place;

use crate::random::random_bytes;

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// The name of a socket that is bound to this address.
pub fn of_socket(address: SocketAddr) -> Place {
    name(Path::new("/proc/thread-self/ns/net"), &address.to_string())
}

/// The name of a directory that this process has locked.
pub fn of_directory(path: &Path) -> Place {
    name(path, "")
}

/// A name of a file or directory that outlasts a reboot or a move of its volume, and that a copy lacks.
pub fn origin(path: &Path) -> Place {
    let birth = path.metadata().ok().map(|it| {
        let age = it.created().ok().and_then(|at| at.duration_since(std::time::UNIX_EPOCH).ok());
        age.filter(|age| !age.is_zero()).map_or(u128::from(it.ino()), |age| age.as_nanos())
    });
    place(&birth.unwrap_or(0).to_le_bytes())
}

/// The name by which both ends of a link know an address.
pub fn of_address(address: SocketAddr) -> Place {
    place(format!("{} {}", address.ip().to_canonical(), address.port()).as_bytes())
}

fn place(name: &[u8]) -> Place {
    let [a, b, c, d, ..] = *blake3::hash(name).as_bytes();
    [a, b, c, d]
}

/// Where the boot id cannot be read, a name is random.
fn name(path: &Path, within: &str) -> Place {
    let text = || -> io::Result<String> {
        let (boot, file) = (fs::read_to_string(BOOT_ID)?, path.metadata()?);
        Ok(format!("{boot} {} {} {within}", file.dev(), file.ino()))
    };
    text().map_or_else(|_| place(&random_bytes()), |it| place(it.as_bytes()))
}

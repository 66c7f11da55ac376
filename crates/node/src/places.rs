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

/// Names this machine and its boot. Another boot of the same machine shows that all its earlier processes have ended.
pub fn host() -> Option<(Place, Place)> {
    Some((machine(Path::new("/sys/class"))?, place(&fs::read(BOOT_ID).ok()?)))
}

/// A clone has the same files, so only hardware counts: the board's UUID, and the network cards' own addresses.
fn machine(classes: &Path) -> Option<Place> {
    let cards = fs::read_dir(classes.join("net")).into_iter().flatten().flatten();
    let cards = cards.map(|it| it.path()).filter(|card| {
        card.join("device").exists()
            && fs::read(card.join("addr_assign_type")).is_ok_and(|it| it.trim_ascii() == b"0")
    });
    let files = cards.map(|it| it.join("address")).chain([classes.join("dmi/id/product_uuid")]);
    let mut names = Vec::from_iter(files.filter_map(|it| fs::read(it).ok()));
    names.sort_unstable();
    (!names.is_empty()).then(|| place(&names.concat()))
}

fn place(name: &[u8]) -> Place {
    let [a, b, c, d, ..] = *blake3::hash(name).as_bytes();
    [a, b, c, d]
}

fn name(path: &Path, within: &str) -> Place {
    let hash = || -> io::Result<[u8; 32]> {
        let (boot, file) = (fs::read_to_string(BOOT_ID)?, path.metadata()?);
        let text = format!("{boot} {} {} {within}", file.dev(), file.ino());
        Ok(blake3::hash(text.as_bytes()).into())
    };
    let [a, b, c, d, ..] = hash().unwrap_or_else(|_| random_bytes());
    [a, b, c, d]
}

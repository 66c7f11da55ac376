//! Disks that misbehave, for the store to run on.
//!
//! A [`FaultyDisk`] stands between the store and any other disk: a real directory for a real
//! process, or a [`MemoryDisk`] for the simulator and for tests. It plays the page cache, so that
//! what was not synced goes when it goes. The functions here damage a disk while its node is down.

mod faulty;
mod memory;

use std::io;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swell_store::Disk;

pub use faulty::{FaultyDisk, Unsynced};
pub use memory::MemoryDisk;

/// Flips `count` random bits in every file, so that small files are hit as surely as large ones.
pub fn flip_bits(disk: &dyn Disk, seed: u64, count: usize) -> io::Result<()> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut names = disk.list()?;
    names.sort();
    for name in names {
        let bits = 8 * disk.open(&name)?.bytes()?;
        for _ in (0..count).take_while(|_| bits > 0) {
            flip_bit(disk, &name, rng.random_range(0..bits))?;
        }
    }
    Ok(())
}

/// Flips one bit of one file.
pub fn flip_bit(disk: &dyn Disk, name: &str, bit: u64) -> io::Result<()> {
    let file = disk.open(name)?;
    let mut byte = [0];
    file.read_at(bit / 8, &mut byte)?;
    file.write_at(bit / 8, &[byte[0] ^ 1 << (bit % 8)])
}

/// Deletes every file.
pub fn wipe(disk: &dyn Disk) -> io::Result<()> {
    disk.list()?.iter().try_for_each(|name| disk.remove(name))
}

/// A copy in memory, for [`copy`] to bring back later.
pub fn snapshot(disk: &dyn Disk) -> io::Result<MemoryDisk> {
    let snapshot = MemoryDisk::default();
    copy(disk, &snapshot)?;
    Ok(snapshot)
}

/// Makes `to` hold what `from` holds and nothing else: a snapshot one way, a rollback the other.
/// A node may be running on `from`; what it deletes meanwhile is left out.
pub fn copy(from: &dyn Disk, to: &dyn Disk) -> io::Result<()> {
    wipe(to)?;
    for name in from.list()? {
        let file = match from.open(&name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            file => file?,
        };
        let mut bytes = vec![0; file.bytes()? as usize];
        file.read_at(0, &mut bytes)?;
        to.create(&name)?.write_at(0, &bytes)?;
    }
    Ok(())
}

/// These locks guard plain data, and a panic under one is a failed test already.
fn locked<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}

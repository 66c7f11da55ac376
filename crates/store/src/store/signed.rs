//! What the directory tells a shared guard of its key's past.

use std::io;

use swell_protocol::{ChainId, GuardId, SecretKey, Slot};

use super::Store;
use crate::disk::Disk;
use crate::frame::Seal;
use crate::guard::{Guard, shared};
use crate::options::Options;
use crate::slots::Slots;

/// The last slot that a directory's node was told, or has reserved. It takes no lock, so a node may be running.
pub fn last_slot(disk: &dyn Disk, chain: &ChainId, key: &SecretKey) -> io::Result<Option<Slot>> {
    let seal = Seal::new(chain, key);
    let told = Slots::read(disk, &seal)?.told;
    Ok(told.max(Guard::new(seal, Options::default()).peek_last_slot(disk)?))
}

/// The last slot whose root that directory has on record as signed.
pub fn last_signed(disk: &dyn Disk, chain: &ChainId, key: &SecretKey) -> io::Result<Option<Slot>> {
    Guard::new(Seal::new(chain, key), Options::default()).peek_last_signed(disk)
}

impl Store {
    /// The shared guard through which this directory last signed, and the first slot that it did so for.
    pub fn first_guarded(&self) -> Option<(GuardId, Slot)> {
        shared::read(&*self.disk, &self.seal)
    }

    /// Replaces that. It does not sync.
    pub fn note_first_guarded(&self, id: GuardId, slot: Slot) -> io::Result<()> {
        shared::write(&*self.disk, &self.seal, (id, slot))
    }
}

//! What the directory tells a shared guard of its key's past.

use std::io;

use swell_protocol::{ChainId, GuardId, SecretKey, Slot};

use super::Store;
use crate::disk::Disk;
use crate::frame::Seal;
use crate::guard::shared;
use crate::slots::Slots;

/// The last slot that a directory's node was told. It takes no lock, so a node may be running.
pub fn last_told(disk: &dyn Disk, chain: &ChainId, key: &SecretKey) -> io::Result<Option<Slot>> {
    Ok(Slots::read(disk, &Seal::new(chain, key))?.told)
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

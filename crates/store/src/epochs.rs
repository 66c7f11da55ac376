//! The validator sets that a running node was given, so that it knows them after a restart.
//!
//! Each is a file of its own, which is never overwritten while it is intact: a description that
//! means nothing to the store, and then its tag. A set is of no use without those before it, so a
//! damaged one hides all that follow, and the chain gives them again.

use std::io;
use std::sync::{Arc, Mutex};

use swell_protocol::Slot;

use crate::disk::{Disk, salvage};
use crate::frame::Seal;
use crate::locked;

const SUFFIX: &str = ".epoch";

/// Twice the longest description that a node takes. A longer file is damaged.
const MAX_FILE_BYTES: u64 = 16 << 20;

/// The validator sets on disk. It shares no lock and no file with custody.
pub struct Epochs {
    disk: Mutex<Arc<dyn Disk>>,
    seal: Seal,
}

impl Epochs {
    pub(crate) fn new(disk: Arc<dyn Disk>, seal: Seal) -> Self {
        Self { disk: Mutex::new(disk), seal }
    }

    /// Every set's description, oldest first, as far as the first that is damaged.
    pub fn list(&self) -> io::Result<Vec<Vec<u8>>> {
        let disk = locked(&self.disk);
        let read = |slot| {
            let description = self.read(&**disk, slot);
            if description.is_none() {
                tracing::warn!(slot, "a validator set is damaged; give it and later ones again");
            }
            description
        };
        Ok(first_slots(&**disk)?.into_iter().map_while(read).collect())
    }

    /// Syncs the set that begins at `first_slot`, and deletes those that began before `oldest`.
    pub fn keep(&self, first_slot: Slot, description: &[u8], oldest: Slot) -> io::Result<()> {
        let (disk, name) = (locked(&self.disk), name(first_slot));
        let file = disk.create(&name)?;
        if self.read(&**disk, first_slot).as_deref() != Some(description) {
            let tag = self.seal.tag(&name, 0, description);
            file.truncate(0)?;
            file.write_at(0, &[description, tag.as_bytes()].concat())?;
        }
        file.sync()?;
        let over = first_slots(&**disk)?.into_iter().filter(|&slot| slot < oldest);
        over.map(self::name).try_for_each(|name| disk.remove(&name))?;
        disk.sync_names()
    }

    fn read(&self, disk: &dyn Disk, first_slot: Slot) -> Option<Vec<u8>> {
        let name = name(first_slot);
        let file = disk.open(&name).ok()?;
        let bytes = file.bytes().ok().filter(|&bytes| bytes <= MAX_FILE_BYTES)?;
        let mut description = salvage(&*file, 0, bytes as usize);
        let tag = description.split_off(description.len().checked_sub(blake3::OUT_LEN)?);
        (self.seal.tag(&name, 0, &description) == tag[..]).then_some(description)
    }
}

fn name(first_slot: Slot) -> String {
    format!("{first_slot}{SUFFIX}")
}

fn first_slots(disk: &dyn Disk) -> io::Result<Vec<Slot>> {
    let first_slot = |name: String| name.strip_suffix(SUFFIX)?.parse().ok();
    let mut slots: Vec<_> = disk.list()?.into_iter().filter_map(first_slot).collect();
    slots.sort_unstable();
    Ok(slots)
}

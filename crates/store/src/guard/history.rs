//! What a guard file showed when it was read, for whoever must know a key's past and does not write that file.

use std::io;
use std::path::{Path, PathBuf};

use swell_codec::Root;
use swell_protocol::{ChainId, SecretKey, Slot};

use super::second::OneFile;
use super::state::{Claim, State};
use super::{Guard, GuardError, NAME};
use crate::disk::Disk;
use crate::frame::Seal;
use crate::options::Options;

/// The slots that one guard file refuses.
#[derive(Clone, Default)]
pub struct GuardHistory {
    path: PathBuf,
    pub(super) state: State,
}

impl GuardHistory {
    /// Reads the second guard file at this path, which must exist. It takes no lock, so a node may be running.
    pub fn of_file(path: &Path, chain: &ChainId, key: &SecretKey) -> io::Result<Self> {
        let history = Self::of_directory(&OneFile::at(path)?, chain, key)?;
        Ok(Self { path: path.into(), ..history })
    }

    /// Reads a data directory's guard, if it has one. It takes no lock.
    pub fn of_directory(disk: &dyn Disk, chain: &ChainId, key: &SecretKey) -> io::Result<Self> {
        let guard = Guard::new(Seal::new(chain, key), Options::default());
        match disk.open(NAME) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::default()),
            file => Ok(Self { path: NAME.into(), state: guard.read(&*file?)? }),
        }
    }

    pub(super) fn of_state(state: State) -> Self {
        Self { path: NAME.into(), state }
    }

    /// Where the file is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The latest slots that may have been signed, in ascending order.
    pub fn reserved(&self) -> impl DoubleEndedIterator<Item = Slot> {
        self.state.slots.keys().copied()
    }

    /// The last slot that may have been signed, even if it is no longer listed.
    pub fn last_used(&self) -> Option<Slot> {
        let ends = self.state.spans.iter().map(|it| it.end).chain(self.state.floor);
        ends.filter_map(|end| end.checked_sub(1)).chain(self.reserved()).max()
    }

    /// Those of the [reserved](Self::reserved) slots whose roots are on record.
    pub fn recorded(&self) -> impl DoubleEndedIterator<Item = Slot> {
        self.reserved().filter(|&slot| self.state.root(slot).is_some())
    }

    /// True if no new block can be signed for `slot`.
    pub fn is_used(&self, slot: Slot) -> bool {
        self.state.slots.contains_key(&slot) || self.state.has_merged(slot)
    }

    /// Refuses a slot that may have been signed, unless its root is on record. That block may be published again.
    pub fn check_slot(&self, slot: Slot) -> Result<(), GuardError> {
        match self.state.slots.get(&slot) {
            Some(Claim::Signed(_)) => Ok(()),
            _ if self.is_used(slot) => Err(GuardError::SignedElsewhere(slot, self.path.clone())),
            _ => Ok(()),
        }
    }

    /// Refuses a slot that has another root. A stream has no `root` yet, and so is refused by any.
    pub fn check_root(&self, slot: Slot, root: Option<Root>) -> Result<(), GuardError> {
        self.state.check_root(slot, root)
    }
}

//! Reading and writing the validator sets that the disk keeps. None of it is done on the network thread.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use swell_protocol::Slot;
use swell_store::{Epochs, Kept, Marks, NamedSlots, Store};

use crate::validators::{EpochFile, ValidatorSet};

/// Stands on the disk for a set that cannot be written, so that a start knows of the gap.
const COMPUTED: &[u8] = b"computed";

/// What the disk has of one set. A file that only stands for one counts as damaged.
pub type Found = Kept<ValidatorSet>;

pub fn read(epochs: &Epochs, first_slot: Slot) -> Found {
    let parse = |json: &[u8]| serde_json::from_slice::<EpochFile>(json).ok()?.try_into().ok();
    match epochs.get(first_slot) {
        Kept::Intact(json) => parse(&json).map_or(Kept::Damaged, Kept::Intact),
        Kept::Damaged => Kept::Damaged,
        Kept::Unread(cause) => Kept::Unread(cause),
    }
}

/// True if the file of this set only stands for it.
pub fn is_gap(epochs: &Epochs, first_slot: Slot) -> bool {
    matches!(epochs.get(first_slot), Kept::Intact(bytes) if bytes == COMPUTED)
}

/// Where the disk's sets begin, and what it knows of those that it lacks.
#[derive(Default)]
pub struct Listing {
    pub first_slots: Vec<Slot>,
    pub marks: Marks,
    pub named: NamedSlots,
    /// Why that may not be all.
    pub trouble: Option<String>,
}

impl Listing {
    pub fn read(store: &Store) -> Self {
        let mut listing = Self::default();
        listing.trouble = listing.fill(store).err().map(|error| error.to_string());
        listing
    }

    fn fill(&mut self, store: &Store) -> io::Result<()> {
        self.first_slots = store.epochs().first_slots()?.into_iter().collect();
        self.marks = store.epochs().marks()?;
        self.named = store.epochs().named()?;
        Ok(())
    }
}

/// What the disk should have.
pub struct Save {
    /// One that is absent is written as a gap.
    pub sets: BTreeMap<Slot, Option<Arc<ValidatorSet>>>,
    /// Those of them whose files are looked at even if this process has written them before.
    pub unsaved: Vec<Slot>,
    /// Where the sets begin whose files must go.
    pub withdrawn: Vec<Slot>,
    pub marks: Marks,
    /// At an archive, the slots whose sets are all among these and the disk's.
    pub named: Option<NamedSlots>,
    /// Whether that completes the first merging of the directory with the builder's sets.
    pub merges: bool,
    /// Whether a call waits for it, which needs every set synced, in a spare file if need be.
    pub is_awaited: bool,
    /// The sets that begin before this slot may go.
    pub first_kept: Slot,
}

impl Save {
    /// Goes oldest first and stops at an error, so that no set is on the disk without those before it.
    pub fn write(&self, store: &Store) -> io::Result<()> {
        let epochs = store.epochs();
        epochs.mark(&self.marks)?;
        self.withdrawn.iter().try_for_each(|&slot| epochs.withdraw(slot))?;
        let lacking = epochs.lacking(self.sets.keys().copied())?;
        let is_due = |slot: &Slot| lacking.contains(slot) || self.unsaved.contains(slot);
        for (&slot, set) in self.sets.iter().filter(|(slot, _)| is_due(slot)) {
            let written = set.as_ref().and_then(|set| set.written());
            let json = written.map(|written| serde_json::to_vec(&written)).transpose()?;
            let description = json.as_deref().unwrap_or(COMPUTED);
            if self.is_awaited || self.unsaved.contains(&slot) {
                epochs.keep(slot, description, self.first_kept)?;
            } else {
                epochs.refresh(slot, description)?;
            }
        }
        self.named.iter().try_for_each(|named| epochs.set_named(named))?;
        // The sets that have just got their files can now be marked as taken.
        if self.merges || self.sets.keys().any(is_due) {
            let taken = self.marks.taken.clone();
            epochs.mark(&Marks { taken, are_merged: self.merges, ..Marks::default() })?;
        }
        Ok(())
    }
}

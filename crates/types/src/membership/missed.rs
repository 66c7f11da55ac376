//! The validator sets that the chain has said are in force, and that this node was not given.
//!
//! With each slot, a chain may name the first slot of the set in force. No other set can then have a slot from the
//! one to the other, so an earlier set has ended, whether or not it names its last slot.

use std::collections::BTreeMap;

use crate::Slot;

/// As many as the disk keeps. Beyond it the second oldest makes way, since the oldest ends the set in use.
const MAX_MISSED: usize = 4096;

#[derive(Clone, Debug, Default)]
pub(super) struct MissedSets {
    /// Each set's first slot, by the latest slot in which it was in force. These spans do not overlap.
    first_slots: BTreeMap<Slot, Slot>,
}

impl MissedSets {
    /// Takes the chain's word that the set of `first_slot` is in force in `slot`, in place of any that contradicts
    /// it. Says whether that changes which sets are missed.
    pub fn name(&mut self, slot: Slot, first_slot: Slot, is_held: bool) -> bool {
        let replaced = self.first_slots.split_off(&first_slot);
        if !is_held {
            self.first_slots.insert(slot, first_slot);
        }
        if self.first_slots.len() > MAX_MISSED
            && let Some(&second) = self.first_slots.keys().nth(1)
        {
            self.first_slots.remove(&second);
        }
        !replaced.into_values().eq((!is_held).then_some(first_slot))
    }

    /// The first slot of the missed set that follows the one which begins at `held`, or takes its place.
    pub fn after(&self, held: Slot) -> Option<Slot> {
        self.first_slots.range(held..).map(|(_, &first)| first).find(|&first| first != held)
    }

    /// Forgets the sets that were over before this slot.
    pub fn prune(&mut self, oldest: Slot) {
        self.first_slots.retain(|&slot, _| slot >= oldest);
    }
}

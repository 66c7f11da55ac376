//! Finds the past validator sets that this node has, and that the network did not go by.
//!
//! A node that has taken a draft of a set is outvoted while that set is current. Once a later, common set begins, only
//! the past shows the difference, and the node would judge the draft's slots by the draft.

use std::collections::{BTreeMap, BTreeSet};

use swell_types::{Membership, Slot};

/// Only so many of the latest past sets are compared, since every new set repeats that for every peer.
pub const MAX_COMPARED: usize = 256;

/// A set's first slot and its fingerprint.
pub type Print = (Slot, u64);

/// This node's retained sets that are over, oldest first.
pub fn own_prints(members: &Membership) -> Vec<Print> {
    let current = members.current_epoch().first_slot();
    let oldest = members.epoch_of(members.oldest_slot()).map_or(0, |it| it.first_slot());
    let past = members.epochs().iter().filter(|it| (oldest..current).contains(&it.first_slot()));
    let mut prints = Vec::from_iter(past.map(|it| (it.first_slot(), it.fingerprint())));
    prints.drain(..prints.len().saturating_sub(MAX_COMPARED));
    prints
}

/// Why a peer's history has no place for one of this node's sets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Objection {
    /// It has another set with the same first slot.
    Differs,
    /// It went by an earlier set in those slots. It may only have missed this one.
    Lacks,
}

/// What one peer has said of its sets, and what follows for this node's.
#[derive(Clone, Debug, Default)]
pub struct History {
    /// The first slot of its current set.
    pub current: Slot,
    prints: BTreeMap<Slot, u64>,
    /// By the first slot of this node's set.
    pub objections: Vec<(Slot, Objection)>,
}

impl History {
    pub fn add(&mut self, prints: &[Print]) {
        self.prints.extend(prints.iter().copied());
        while self.prints.len() > 2 * MAX_COMPARED {
            self.prints.pop_first();
        }
    }

    /// Compares this node's sets with the peer's, whose `past` ones begin in these slots. Says whether the result is new.
    pub fn compare(&mut self, own: &[Print], past: &BTreeSet<Slot>) -> bool {
        let objection = |&(slot, print): &Print| match self.prints.get(&slot) {
            Some(&theirs) => (theirs != print).then_some((slot, Objection::Differs)),
            None => {
                let is_spanned = past.first().is_some_and(|&it| it < slot) && slot < self.current;
                (is_spanned && !past.contains(&slot)).then_some((slot, Objection::Lacks))
            }
        };
        let objections = Vec::from_iter(own.iter().filter_map(objection));
        std::mem::replace(&mut self.objections, objections) != self.objections
    }
}

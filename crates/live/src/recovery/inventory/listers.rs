//! Who has listed a root that this node lacks, and how much of a set they are.

use std::collections::BTreeMap;

use crate::membership::Membership;
use crate::{Epoch, IndexSet, PeerId, Slot};

#[derive(Default)]
pub(super) struct Listers {
    pub all: IndexSet,
    pub whole: IndexSet,
    /// Those that have all of it under a stand-in, and for which part of a lease each owes that.
    pub supplied: BTreeMap<PeerId, f64>,
    /// The latest under which it was listed.
    pub last_slot: Option<Slot>,
}

impl Listers {
    /// Those of the last that owe it about as long as any does.
    pub fn lasting(&self) -> IndexSet {
        let least = self.supplied.values().copied().fold(0.0, f64::max) - 1.0 / 32.0;
        self.supplied.iter().filter(|(_, left)| **left >= least).map(|(peer, _)| peer.0).collect()
    }

    /// Those that have listed it under any header.
    pub fn any(&self) -> IndexSet {
        self.all.iter().chain(self.supplied.keys().map(|peer| peer.0)).collect()
    }
}

/// Liars are a third at most, by number and by stake, of the current set and of this slot's.
pub(crate) fn has_an_honest(peers: &IndexSet, slot: Slot, members: &Membership) -> bool {
    let mut sets = [Some(members.current_epoch()), members.epoch_of(slot)].into_iter().flatten();
    sets.any(|epoch| are_over(1, peers, epoch).contains(&true))
}

/// Whether these peers are over so many thirds of a set: by number, and by stake.
pub(super) fn are_over(thirds: u128, peers: &IndexSet, epoch: &Epoch) -> [bool; 2] {
    let members = || peers.iter().filter_map(|peer| epoch.validator(PeerId(peer)));
    let stake: u128 = members().map(|it| u128::from(it.stake)).sum();
    let all = epoch.roster().validators().len() as u128;
    [3 * members().count() as u128 > thirds * all, 3 * stake > thirds * epoch.total_stake()]
}

/// Whether over half of these peers are in a set.
pub(super) fn are_mostly_of(peers: &IndexSet, epoch: &Epoch) -> bool {
    let members = peers.iter().filter(|&peer| epoch.validator(PeerId(peer)).is_some());
    2 * members.count() > peers.len() as usize
}

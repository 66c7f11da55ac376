//! Whether this node's validator set for a slot is the network's.
//!
//! A node can miss a set, and then takes the one before it for that set's slots. Its chain can tell it so, by a
//! last slot or by naming the set in force. Otherwise only its peers can, and custody sums up their word as a [`Standing`].

use super::Membership;
use crate::seam::Standing;
use crate::{Epoch, Slot};

impl Membership {
    /// Takes the chain's word that the set which begins at `first_slot` is in force in `slot`. Says whether that
    /// changes for which slots this node has a set.
    pub fn name_set(&mut self, slot: Slot, first_slot: Slot) -> bool {
        let is_held = self.epoch_of(slot).is_some_and(|epoch| epoch.first_slot() == first_slot);
        let has_changed = first_slot <= slot && self.missed.name(slot, first_slot, is_held);
        if has_changed {
            self.far_turn.take();
        }
        has_changed
    }

    /// The first slot of the set that the chain has named for `slot` or an earlier one, if this node would use
    /// another there.
    pub fn missed_named_set(&self, slot: Slot) -> Option<Slot> {
        let held = self.epoch_of(slot).map_or(0, |epoch| epoch.first_slot());
        self.missed.after(held).filter(|&first| first <= slot)
    }

    /// The last slot for which `epoch` may be used: its own last, or the one before a set that this node has missed.
    pub(super) fn end_of_set(&self, epoch: &Epoch) -> Option<Slot> {
        let first = epoch.first_slot();
        let before_missed = self.missed.after(first).map(|missed| missed.max(first) - 1);
        epoch.last_slot().into_iter().chain(before_missed).min()
    }

    /// True if `epoch`, which has begun by `slot`, has not ended before it.
    pub(super) fn covers(&self, epoch: &Epoch, slot: Slot) -> bool {
        self.end_of_set(epoch).is_none_or(|last| slot <= last)
    }

    /// True if the set in use has ended before `slot`, and this node lacks the next.
    pub fn has_set_ended(&self, slot: Slot) -> bool {
        self.epoch_of(slot).is_some_and(|epoch| !self.covers(epoch, slot))
    }

    /// Takes what peers have shown of this node's slot and validator sets.
    pub fn set_standing(&mut self, standing: Standing) {
        // Peers name only their retained sets. Older ones stay known if this node has never lost track.
        let oldest = self.epoch_of(self.oldest_slot()).map_or(0, |epoch| epoch.first_slot());
        let oldest = oldest.min(standing.shared_from.unwrap_or(oldest));
        self.named = match self.named {
            // The step to the current slot may have been the pause that has ended the peers' word.
            Some([from, until]) if !standing.is_set_named => {
                Some([from, self.recent.iter().take(2).copied().fold(until, Slot::min)])
            }
            Some([from, until]) if until >= self.oldest_slot() && self.missed_sets().is_none() => {
                Some([from.min(oldest), Slot::MAX])
            }
            _ => standing.is_set_named.then_some([oldest, Slot::MAX]),
        };
        self.standing = standing;
    }

    /// True if peers have shown that the slot or the validator set here is not the network's.
    pub fn is_out_of_step(&self) -> bool {
        self.standing.is_behind || self.standing.is_outvoted
    }

    /// False if this node is out of step, and no quorum still uses this epoch.
    pub fn trusts_stakes(&self, epoch: &Epoch) -> bool {
        !self.is_out_of_step() || self.standing.confirmed_epoch == Some(epoch.first_slot())
    }

    /// Where the first and the last begin of the retained sets that are over, and that this node was never given.
    pub fn missed_sets(&self) -> Option<[Slot; 2]> {
        self.standing.missed_sets
    }

    /// The same for the sets that a fast chain has outrun.
    pub fn lacked_past(&self) -> Option<[Slot; 2]> {
        self.standing.lacked_past
    }

    /// The first slot of the oldest set that has begun at honest peers, and that this node lacks.
    pub fn first_unknown_set(&self) -> Option<Slot> {
        let current = self.standing.unknown_set_from.filter(|&first| first <= self.slot);
        self.missed_sets().map(|[first, _]| first).or(self.first_contested_set()).or(current)
    }

    /// The first slot of this node's oldest set that honest peers did not go by, while such a set has a retained slot.
    pub fn first_contested_set(&self) -> Option<Slot> {
        let [first, last] = self.standing.contested_sets?;
        self.epoch_of(self.oldest_slot()).is_none_or(|it| it.first_slot() <= last).then_some(first)
    }

    fn is_in_contested_set(&self, slot: Slot) -> bool {
        let sets = self.standing.contested_sets.zip(self.epoch_of(slot));
        sets.is_some_and(|([first, last], own)| (first..=last).contains(&own.first_slot()))
    }

    /// True if peers have shown that `slot` may belong to another set than this node has for it.
    pub fn is_in_unknown_set(&self, slot: Slot) -> bool {
        let coming = self.standing.unknown_set_from.map(|first| [first; 2]);
        let mut unknown = coming.into_iter().chain(self.standing.missed_sets);
        unknown.any(|sets| self.may_be_in(sets, slot)) || self.is_in_contested_set(slot)
    }

    /// The same for the sets of slots that are no longer retained. A chain need not give those again.
    pub fn is_in_lacked_past(&self, slot: Slot) -> bool {
        slot < self.standing.unnamed_before.min(self.oldest_slot())
            || self.standing.lacked_past.is_some_and(|sets| self.may_be_in(sets, slot))
    }

    /// The first slot of a set that this node lacks, and whose leavers may still owe blocks. It cannot ask those.
    pub fn lacked_leavers(&self) -> Option<Slot> {
        self.standing.lacked_leavers
    }

    fn may_be_in(&self, [first, last]: [Slot; 2], slot: Slot) -> bool {
        first <= slot && self.epoch_of(slot).is_none_or(|own| own.first_slot() < last)
    }

    /// True if a block of `slot` may be certified by the stakes of `epoch`, which is this node's set for it.
    /// Each signer names its own set, so it is enough that nothing is known against this one.
    pub fn may_certify(&self, epoch: &Epoch, slot: Slot) -> bool {
        self.trusts_stakes(epoch) && self.has_sole_set(slot)
    }

    /// True if this node has a set for `slot`, and knows of no other that may be that slot's.
    fn has_sole_set(&self, slot: Slot) -> bool {
        self.has_set(slot) && !self.is_in_unknown_set(slot) && !self.is_in_lacked_past(slot)
    }

    /// The validator set of `slot`, if peers have named it, or its last slot leaves room for no other.
    /// Only such a set can show that another node's certificate is true or forged.
    pub fn known_set(&self, slot: Slot) -> Option<&std::sync::Arc<Epoch>> {
        self.schedule_of(slot).filter(|epoch| match epoch.last_slot() {
            Some(_) => self.has_sole_set(slot) && !self.standing.is_outvoted,
            None => self.may_certify(epoch, slot) && self.have_peers_named_set(slot),
        })
    }

    /// True if peers have named the set that this process was given for `slot`, even if it has since left memory.
    pub fn have_peers_named_set(&self, slot: Slot) -> bool {
        // Peers name no expired set, so those before a set that this node has missed may be missing too.
        let may_be_missed = self.missed_sets().is_some() && slot < self.oldest_slot();
        !may_be_missed && self.named.is_some_and(|[from, until]| (from..=until).contains(&slot))
    }

    /// The slot from which this node has every set that peers have named, if they name its sets now.
    pub fn named_from(&self) -> Option<Slot> {
        let [from, until] = self.named?;
        let from = match self.standing.contested_sets {
            Some(_) => from.max(self.epoch_of(self.oldest_slot())?.first_slot()),
            None => from,
        };
        (until == Slot::MAX && self.first_unknown_set().is_none()).then_some(from)
    }

    /// True if `slot` had expired before peers named this node's sets, so that they never will name its own.
    pub fn is_before_named_sets(&self, slot: Slot) -> bool {
        self.named.is_some_and(|[from, _]| slot < from)
    }
}

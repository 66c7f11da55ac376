//! How far validators' answers support this node's own slot. Everything here is pure.
//!
//! A wrong clock or a false word of the chain can put one node far ahead. Its blocks must not expire by that slot.

use std::cmp::Reverse;

use swell_types::quorum::{self, Weight};
use swell_types::{PeerId, Slot};

use super::Local;
use super::tally::Tally;

impl Tally<'_> {
    /// Each validator that has answered, with the slot that it is likely to be in by now.
    fn slots(&self) -> impl Iterator<Item = (PeerId, Slot)> {
        self.records.iter().filter_map(|(&peer, record)| {
            Some((peer, record.answer?.likely_slot_now(self.now, self.members)))
        })
    }

    /// The same for live links only. Anybody can dial a member of a large set, so only contacts count there.
    fn linked_slots(&self) -> impl Iterator<Item = (PeerId, Slot)> {
        let is_large = quorum::is_large(self.members.current_epoch());
        self.slots().filter(move |&(peer, _)| {
            self.link(peer).is_some_and(|link| link.is_live && (link.is_contact || !is_large))
        })
    }

    /// The latest slot that this node may take for begun, if its own clock or chain says so too.
    ///
    /// Over a third of the stake must be there, or else most links, since a node behind NAT or in a large set
    /// hears less. A slot that has lasted also counts, as far as no honest validator is known to be before it.
    pub(super) fn supported_slot(&self, local: Local) -> Slot {
        let epoch = self.members.current_epoch();
        if self.members.count_others(epoch) == 0 || self.members.has_left() {
            // There is nobody to ask.
            return Slot::MAX;
        }
        let mut linked = Vec::from_iter(self.linked_slots().map(|(_, slot)| Reverse(slot)));
        linked.sort_unstable();
        let by_links = linked.get(linked.len() / 2).filter(|_| self.has_started).copied();
        let ceiling = quorum::honest_max(epoch, self.slots().map(|(peer, it)| (peer, Reverse(it))));
        let ceiling = if quorum::is_large(epoch) { by_links } else { ceiling };
        let lasting = ceiling.map_or(local.lasting, |Reverse(slot)| slot.min(local.lasting));
        let by_stake = quorum::honest_max(epoch, self.slots());
        by_stake.into_iter().chain(by_links.map(|it| it.0)).fold(lasting, Slot::max)
    }

    /// True if this node's clock is beyond its peers' live slots.
    pub(super) fn is_clock_ahead(&self) -> bool {
        self.members.follows_clock()
            && self.are_peers_behind(|&(_, slot)| super::is_before_live(self.members, slot))
    }

    /// True if this node was a jump beyond its peers when they last answered, and they can certify a block without it.
    pub(super) fn is_told_ahead(&self) -> bool {
        let is_behind = |(peer, _): &(PeerId, Slot)| {
            let answer = self.records[peer].answer;
            answer
                .is_some_and(|it| super::is_a_jump_behind(self.members, it.state.slot, it.own_slot))
        };
        !self.members.follows_clock()
            && !quorum::is_own(self.members)
            && self.are_peers_behind(is_behind)
    }

    /// True if an honest validator passes a test, and most that are linked do.
    fn are_peers_behind(&self, is_behind: impl Fn(&(PeerId, Slot)) -> bool) -> bool {
        let (members, epoch) = (self.members, self.members.current_epoch());
        let (behind, level): (Vec<_>, Vec<_>) = self.linked_slots().partition(is_behind);
        let weight = |peers: &[(PeerId, Slot)]| Weight::of(epoch, peers.iter().map(|it| it.0));
        let (against, others) = (weight(&behind), members.count_others(epoch));
        if quorum::is_large(epoch) {
            return Weight::by_count(behind.len(), self.contacts().count()).is_supermajority();
        }
        // This node's own stake says nothing of whether its clock is right.
        let are_most_others = against.without(epoch, members.me()).is_supermajority()
            && Weight::by_count(behind.len(), others).is_supermajority();
        // Behind NAT or outside the set, all links together may hold under a third.
        let are_most_links = (members.is_out_of_reach() || members.is_outside())
            && against.is_most_of(Weight::of(epoch, self.live_peers()))
            && Weight::by_count(behind.len(), self.live_peers().count()).is_majority();
        are_most_others
            || are_most_links
            || (against.includes_honest() && against.exceeds(weight(&level)))
    }
}

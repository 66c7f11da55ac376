//! What an archive knows of the validator sets of slots that the network no longer retains.
//!
//! Peers name the sets of the retained slots, so a node that is in step lacks none of those. An archive records the
//! slots for which that has held. In any other slot it may have missed a set, and it names no proposer there.
//!
//! Any other node records those slots only once their set has ended, so that it can verify their certificates after a restart.

use std::ops::RangeInclusive;

use swell_protocol::{Membership, Slot};
use swell_store::NamedSlots;

/// The record is written when it has grown by this part of a retention. A crash loses no more.
const STEPS_PER_RETENTION: u64 = 8;

#[derive(Default)]
pub struct Archived {
    /// The disk keeps every set from this slot on.
    pub first_slot: Option<Slot>,
    named: NamedSlots,
    /// The part of `named` that the disk should have.
    recorded: Option<NamedSlots>,
    /// The last result of [`last_unnamed`](Self::last_unnamed) that the protocol was told.
    pub asked: Option<Slot>,
}

impl Archived {
    /// Any follower may be an archive until its ledger has been read.
    pub fn new(is_follower: bool) -> Self {
        Self { first_slot: is_follower.then_some(0), ..Self::default() }
    }

    pub fn add(&mut self, slots: RangeInclusive<Slot>) {
        self.named.add(slots);
    }

    pub fn is_named(&self, slot: Slot) -> bool {
        self.named.contains(slot)
    }

    /// Takes in what peers name now.
    pub fn follow(&mut self, members: &Membership) {
        let Some(first) = members.named_from() else { return };
        // A later slot was false, or the chain replays.
        self.named.cut_after(*members.live_slots().end());
        // Peers may yet be given a set that begins in the current slot.
        let calendar = members.calendar();
        self.named.add(first..=calendar.before(members.slot(), 1));
        let starts = |it: &NamedSlots| Vec::from_iter(it.spans().iter().map(|it| *it.start()));
        let end = |it: &NamedSlots| it.spans().last().map_or(0, |it| *it.end());
        if self.recorded.as_ref().is_none_or(|recorded| {
            starts(recorded) != starts(&self.named)
                || calendar.distance(end(recorded), end(&self.named))
                    >= calendar.retained() / STEPS_PER_RETENTION
        }) {
            self.recorded = Some(self.named.clone());
        }
    }

    /// Takes in the sets that have ended, and that peers have named. Only those with a retained slot are sure to have files.
    pub fn follow_ended(&mut self, members: &Membership) {
        for pair in members.epochs().windows(2).filter(|it| it[0].last_slot().is_none()) {
            let (first, last) = (pair[0].first_slot(), pair[1].first_slot() - 1);
            if (members.oldest_slot()..members.slot()).contains(&last)
                && !(self.named.contains(first) && self.named.contains(last))
                && [first, last].into_iter().all(|slot| members.known_set(slot).is_some())
            {
                self.named.add(first..=last);
                self.recorded = Some(self.named.clone());
            }
        }
    }

    /// Another directory may lack the files of the recorded sets.
    pub fn forget(&mut self) {
        (self.named, self.recorded) = Default::default();
    }

    pub fn record(&self) -> Option<NamedSlots> {
        self.recorded.clone()
    }

    /// The slots before `oldest` whose sets peers have never named.
    pub fn unnamed(&self, oldest: Slot) -> impl Iterator<Item = RangeInclusive<Slot>> {
        self.named.gaps_before(oldest)
    }

    /// The last of those that the archive covers, from `least` on, if peers have named a later one.
    pub fn last_unnamed(&self, least: Slot) -> Option<Slot> {
        let last = self.named.spans().last()?.start().checked_sub(1)?;
        (last >= self.first_slot?.max(least)).then_some(last)
    }
}

//! The slots for which the feed is complete, and the outages for all others.
//!
//! A slot is *heard* if the node has told the order of each header that it has. A slot is *covered* if it is heard, or
//! an outage names it.
//!
//! **Invariant.** The covered slots are one range. Its end moves on only in [`Coverage::cover`], which takes the heard
//! slots, and makes an outage of every other slot that it passes. It does not ask why a slot was not heard, so no kind
//! of fault can leave a hole.

use std::collections::{BTreeSet, VecDeque};
use std::ops::{Range, RangeInclusive};

use swell_protocol::Slot;

#[derive(Default)]
pub struct Coverage {
    /// Absent in a new log, until it has an entry or a reader.
    covered: Option<Range<Slot>>,
    /// The uncovered slots whose only proposer's header the order has had. They need no outage.
    filled: BTreeSet<Slot>,
    /// The outages that the log has yet to take.
    outages: VecDeque<RangeInclusive<Slot>>,
}

impl Coverage {
    pub fn new(covered: Option<Range<Slot>>) -> Self {
        Self { covered, ..Self::default() }
    }

    /// The covered slots, once the log has taken every [outage](Self::take_outage).
    pub fn covered(&self) -> Option<Range<Slot>> {
        self.covered.clone()
    }

    /// A new log speaks of the slots from this one on.
    pub fn begin(&mut self, first: Slot) {
        self.covered.get_or_insert(first..first);
    }

    /// The order has had the header of a slot that has only one proposer.
    pub fn on_filled(&mut self, slot: Slot) {
        if self.covered.as_ref().is_none_or(|it| slot >= it.end) {
            self.filled.insert(slot);
        }
    }

    /// Covers all slots before the end of `heard`, which may be empty.
    pub fn cover(&mut self, heard: Range<Slot>) {
        assert!(heard.start <= heard.end, "{heard:?} would pass slots without an outage");
        let covered = self.covered.get_or_insert(heard.start..heard.start);
        let mut first = covered.end;
        if first < heard.start {
            for &filled in self.filled.range(first..heard.start).chain([&heard.start]) {
                self.outages.extend((first < filled).then(|| first..=filled - 1));
                first = filled.saturating_add(1);
            }
        }
        if heard.end >= covered.start {
            *covered = covered.start.min(heard.start)..covered.end.max(heard.end);
        }
        self.filled = self.filled.split_off(&covered.end);
    }

    /// Makes an outage of covered slots. It joins the next one, so that one absence has one line.
    pub fn doubt(&mut self, slots: RangeInclusive<Slot>) {
        let next = self.outages.pop_front().unwrap_or(slots.clone());
        self.outages.push_front(*slots.start().min(next.start())..=*slots.end().max(next.end()));
    }

    /// Takes back the slots from this one on, since they were covered under a false slot.
    pub fn retract(&mut self, first: Slot) {
        if let Some(covered) = &mut self.covered {
            *covered = covered.start.min(first)..covered.end.min(first);
        }
    }

    pub fn take_outage(&mut self) -> Option<RangeInclusive<Slot>> {
        self.outages.pop_front()
    }
}

//! Going through the retained heights that are older than the newest span, which every second question does.
//!
//! A *pass* goes from the newest of them to the oldest. Its place is kept as a slot, so it leaves none out
//! however fast the chain moves meanwhile.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use super::{SPAN, SYNC_GAP};
use crate::Slot;
use crate::membership::Membership;

const ALL: RangeInclusive<Slot> = 0..=Slot::MAX;

pub(crate) struct Passes {
    /// They keep to these slots, while the headers of a cut are awaited.
    pub focus: RangeInclusive<Slot>,
    /// This pass has asked about the slots from this one on.
    reached: Slot,
}

impl Passes {
    pub fn new() -> Self {
        Self { focus: ALL, reached: 0 }
    }

    pub fn focus_on(&mut self, slots: Option<RangeInclusive<Slot>>) {
        self.focus = slots.unwrap_or(ALL);
    }

    pub fn begin_again(&mut self) {
        self.reached = 0;
    }

    /// The first slot of the next span, unless the newest span has all.
    pub(super) fn next(&self, members: &Membership) -> Option<Slot> {
        let older = older_slots(&self.focus, members);
        let end = if self.reached > older.start { self.reached.min(older.end) } else { older.end };
        (!older.is_empty()).then(|| members.calendar().before(end, SPAN).max(members.oldest_slot()))
    }

    pub(super) fn on_asked(&mut self, first: Slot) {
        self.reached = first;
    }

    /// How many spans a pass has.
    pub(super) fn spans(&self, members: &Membership) -> u64 {
        count_spans(&self.focus, members)
    }

    /// Within this long every retained height of a `focus` is asked about twice, and so are its earlier rounds.
    pub fn time_of_two(focus: &RangeInclusive<Slot>, members: &Membership) -> Duration {
        let cycles = if members.calendar().span(1) > 1 { 3 } else { 1 };
        let questions = match count_spans(focus, members) {
            0 => 1,
            // What is now in the newest span may soon take one of its own.
            spans => 2 * (spans as u32 + 1),
        };
        SYNC_GAP * (2 * cycles * questions + 1)
    }
}

/// The first slot of the newest span.
pub(super) fn newest_span(members: &Membership) -> Slot {
    members.calendar().before(*members.live_slots().end(), SPAN - 1).max(members.oldest_slot())
}

/// The retained heights of a `focus` that are before that.
fn older_slots(focus: &RangeInclusive<Slot>, members: &Membership) -> Range<Slot> {
    let calendar = members.calendar();
    let end = newest_span(members).min(calendar.after(*focus.end(), 1));
    calendar.before(*focus.start(), 0).max(members.oldest_slot()).min(end)..end
}

fn count_spans(focus: &RangeInclusive<Slot>, members: &Membership) -> u64 {
    let older = older_slots(focus, members);
    members.calendar().distance(older.start, older.end).div_ceil(SPAN)
}

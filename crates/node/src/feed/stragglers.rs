//! The heard slots that may have got a block while the node was away.
//!
//! A header that was signed in time can leave its proposer at any time in the retention, as after a cut. If its slot
//! expires before this node is back, no peer lists it. So strictly, every slot without a line is in doubt if it expires
//! in an absence. But then each restart would report the empty slots of one retention ago. The node therefore doubts them
//! only if it has missed over two thirds of some slot's retention.

use std::ops::{Range, RangeInclusive};
use std::time::Instant;

use swell_protocol::Slot;
use swell_protocol::custody::Retained;

use super::order::HOLD;

#[derive(Clone, Copy)]
pub struct Stragglers {
    /// Earlier slots have been heard until they expired, or have been reported.
    first: Slot,
    /// When the node last heard of every header.
    heard_at: Option<Instant>,
    /// The retention at that time, in slots.
    heard_span: Slot,
}

impl Stragglers {
    /// The log has dropped its entries before `floor`.
    pub fn new(floor: Slot) -> Self {
        Self { first: floor, heard_at: None, heard_span: 0 }
    }

    pub fn on_heard(&mut self, now: Instant, retained: Retained) {
        (self.first, self.heard_at) = (retained.expired_before, Some(now));
        self.heard_span = retained.first_live.saturating_sub(retained.expired_before);
    }

    /// The retention, in slots. The first live slot stands still while no peer supports a later one.
    fn span(&self, retained: Retained) -> Slot {
        retained.first_live.saturating_sub(retained.expired_before).max(self.heard_span)
    }

    /// True if the node had heard the slots before `heard_end`, and has since missed over two thirds of some slot's retention.
    /// The slots before `unheard_end` have expired.
    pub fn was_long_away(
        &self,
        (now, retained): (Instant, Retained),
        heard_end: Slot,
        unheard_end: Slot,
    ) -> bool {
        // A leap of the chain is no absence.
        self.heard_at.is_none_or(|at| now - at >= HOLD)
            && unheard_end > heard_end.saturating_sub(self.span(retained) / 3).max(self.first)
    }

    /// The `covered` slots that need an outage, now that those before `unheard_end` have expired. The range begins and
    /// ends with a slot that is not `filled`.
    pub fn take(
        &mut self,
        (now, retained): (Instant, Retained),
        covered: Range<Slot>,
        unheard_end: Slot,
        is_filled: impl Fn(Slot) -> bool,
    ) -> Option<RangeInclusive<Slot>> {
        if !self.was_long_away((now, retained), covered.end, unheard_end) {
            return None;
        }
        let first =
            self.first.max(covered.start).max(covered.end.saturating_sub(self.span(retained)));
        self.first = unheard_end;
        let mut open = (first..unheard_end.min(covered.end)).filter(|&slot| !is_filled(slot));
        let first = open.next()?;
        Some(first..=open.next_back().unwrap_or(first))
    }
}

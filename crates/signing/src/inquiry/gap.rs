//! The slots of which a witness may have missed headers, as when its twin was active.

use swell_types::{Membership, Slot};

use crate::slots::could_sign;

#[derive(Clone, Copy, Debug)]
pub(super) struct Gap {
    /// The witness vouches only for later slots.
    pub last: Slot,
    /// What it has missed was signed by this slot. Absent while the gap's end is beyond the witness's live slots.
    pub reached_in: Option<Slot>,
}

impl Gap {
    /// The gap that a witness names in `slot`, after an `earlier` one.
    pub fn new(last: Slot, slot: Slot, earlier: Option<Self>, members: &Membership) -> Self {
        let known = earlier.filter(|it| it.last == last).and_then(|it| it.reached_in);
        let is_reached = last <= *members.calendar().live(slot).end();
        // The last live slot is signed only by a proposer that is a step ahead.
        let slot = slot.saturating_add(u64::from(!could_sign(slot, last, members)));
        Self { last, reached_in: known.or(is_reached.then_some(slot)) }
    }
}

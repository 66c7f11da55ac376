//! What an inquiry keeps of one witness's answers.

use std::ops::RangeInclusive;

use swell_types::wire::signing::Continuity;
use swell_types::{Membership, Slot, Time};

use super::gap::Gap;
use crate::slots::is_guessed;

#[derive(Clone, Debug)]
pub(super) struct Answer {
    /// The witness's slot in its first answer, and in its latest.
    pub slots: [Slot; 2],
    pub first_at: Time,
    pub is_complete: bool,
    pub gap: Option<Gap>,
    pub has_seen_blocks: bool,
    pub continuity: Continuity,
    pub spans: Vec<RangeInclusive<Slot>>,
}

impl Answer {
    /// True if the answer counts towards a quorum.
    pub fn counts(&self, members: &Membership) -> bool {
        self.is_sound(members) && self.open_gap(members).is_none()
    }

    /// The witness's gap, unless the chain is known to have passed it.
    pub fn open_gap(&self, members: &Membership) -> Option<Gap> {
        self.gap.filter(|_| self.is_in_gap(members.slot()) || is_guessed(members))
    }

    pub fn is_in_gap(&self, slot: Slot) -> bool {
        self.gap.is_some_and(|gap| slot <= gap.last)
    }

    /// A witness that is far ahead suggests that this node's slot is wrong.
    pub fn is_sound(&self, members: &Membership) -> bool {
        self.is_complete && self.slots[1] <= *members.live_slots().end()
    }
}

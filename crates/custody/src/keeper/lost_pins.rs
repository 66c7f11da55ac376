//! Keeps the blocks that a start finds, until the keepers have had their say.
//!
//! A disk that has lost its tail, or is an old copy, can have a block's chunks and lack its latest pin. It looks
//! like an intact one. So nothing that it had is deleted until most keepers have returned their records, or until
//! a pin from just before the start would have ended.

use std::collections::BTreeSet;

use swell_codec::Root;
use swell_types::{Slot, Time};

use super::Keeper;
use crate::cx::Cx;

#[derive(Clone, Debug, Default)]
pub(super) struct LostPins {
    roots: BTreeSet<Root>,
    /// The slot and the end in running time of the latest pin that can have been lost.
    latest: Option<(Slot, Time)>,
    is_over: bool,
}

impl LostPins {
    pub fn on_restored(&mut self, root: Root) {
        self.roots.extend((!self.is_over).then_some(root));
    }

    /// True if the root may have a pin that the ledger lacks.
    pub fn may_be_on(&self, root: Root) -> bool {
        self.roots.contains(&root)
    }
}

impl Keeper {
    pub(super) fn end_wait_for_lost_pins(&mut self, cx: &Cx) {
        if self.lost_pins.roots.is_empty() {
            return;
        }
        let (retention, highest) = (&self.ledger.retention, self.highest_slot());
        let highest = Self::slot_by_clock(cx).unwrap_or(highest);
        let (slot, until) =
            *self.lost_pins.latest.get_or_insert((highest, cx.now + retention.kept()));
        if self.has_heard_keepers(cx) || retention.has_ended(cx.now, slot.min(highest), until) {
            self.lost_pins = LostPins { is_over: true, ..LostPins::default() };
        }
    }

    fn has_heard_keepers(&self, cx: &Cx) -> bool {
        let (read, unread): (Vec<_>, Vec<_>) = (self.outbox.current_keepers())
            .partition(|keeper| self.repairing.pins.completed().contains_key(keeper));
        let has_none = cx.is_follower() || cx.quorum.candidates().is_empty() || cx.view.has_left;
        has_none
            || (read.len() >= unread.len().max(1)
                && self.repairing.round != super::repairing::Round::Listing)
    }
}

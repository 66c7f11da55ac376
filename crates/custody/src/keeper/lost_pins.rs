//! Keeps the blocks that a start finds, until the keepers have had their say.
//!
//! A disk that has lost its tail, or is an old copy, can have a block's chunks and lack its latest pin. It looks
//! like an intact one. So nothing that it had is deleted until most keepers have returned their records, or until
//! a pin from just before the start would have ended.
//!
//! A node with no keepers is its own: it records each supply in its log of records, which is another file.

use std::collections::BTreeSet;

use swell_codec::Root;
use swell_types::{Claim, ClaimKey, PinRecord, PublicKey, Slot, Time};

use super::Keeper;
use crate::cx::Cx;
use crate::pins;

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
    /// Records a saved supply on this node's own disk, unless keepers will return it. They stop admitting a leaver.
    pub(super) fn record_pin_at_home(&mut self, cx: &mut Cx, root: Root) {
        if (cx.is_follower() || cx.members.is_outside() || cx.quorum.candidates().is_empty())
            && let Some(entry) = self.ledger.get(root)
            && let Some(pin) = entry.lease(ClaimKey::Pinned)
        {
            self.keep_own_record(cx, pins::record(cx.config, entry.commitment, pin.term(cx.now)));
        }
    }

    /// The disk has read its log of records.
    pub(super) fn on_records_read(&mut self, cx: &mut Cx, records: &[(PublicKey, PinRecord)]) {
        self.keep_records(cx, records);
        let key = cx.members.key();
        for root in records.iter().filter(|it| it.0 == key).map(|it| it.1.commitment.root()) {
            self.restore_lost_pin(cx, root);
            self.review(cx, root);
        }
    }

    /// Gives a root its pin back, if this node's own record shows a later one than the ledger has.
    pub(super) fn restore_lost_pin(&mut self, cx: &Cx, root: Root) {
        let record = self.records.get(cx.now, cx.members.key(), root);
        let Some((entry, record)) = self.ledger.get(root).zip(record) else { return };
        let (slot, end) = (record.term.slot, |slot: Option<Slot>| slot.unwrap_or(Slot::MAX));
        if entry.lease(ClaimKey::Pinned).map(|pin| end(pin.claim.slot())) < Some(end(slot)) {
            let takes_room = self.supplied.contains_key(&root);
            let pin = Claim::Pinned { slot, floor: slot.unwrap_or(0), takes_room };
            self.ledger.claim(cx.now, record.commitment, pin);
            self.drain.add(cx.now, root);
        }
    }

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

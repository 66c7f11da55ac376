//! The order in which the parts hear of a new slot, and of the claims that it ends.

use swell_codec::Root;
use swell_types::Slot;

use super::Custodian;
use crate::DiskJob;
use crate::chain::is_slot_guessed;
use crate::cx::Cx;

impl Custodian {
    /// The slot, a proposer or a set has changed.
    pub(crate) fn on_chain(&mut self, cx: &mut Cx) {
        self.follow_slot(cx);
        self.follow_sets(cx);
        self.repairer.on_chain(cx, &mut self.holdings, &mut self.headers);
        self.end_round(cx);
        self.keep_sets(cx);
    }

    fn follow_slot(&mut self, cx: &mut Cx) {
        if is_slot_guessed(cx) {
            return;
        }
        let (holdings, attendance) = (&mut self.holdings, &mut self.repairer.attendance);
        let step = self.expiry.on_slot(cx, &mut holdings.ledger, holdings.reached.slot());
        if step.has_new_claims {
            self.headers.judge_copies(cx, holdings, attendance);
        }
        if cx.view.is_caught_up(cx.members) {
            attendance.in_step_from.get_or_insert(cx.members.slot());
        }
        holdings.reached.raise(cx, cx.members.slot());
        self.pins.dating.settle_disputes(cx, holdings);
        self.delete_ended(cx, None);
        // What a jump keeps on the disk may no longer be served.
        let oldest = self.holdings.ledger.retention.oldest();
        self.holdings.review_slots(cx, step.first_to_review..oldest);
    }

    pub(super) fn tick_expiry(&mut self, cx: &mut Cx) {
        self.follow_slot(cx);
        let Self { holdings, headers, pins, .. } = self;
        let by_refusals = self.handover.poll_by_refusals(cx, holdings);
        pins.dating.give_slots(cx, holdings, &mut pins.outbox, by_refusals);
        if cx.members.epochs().iter().any(|epoch| !epoch.answers_any_slot()) {
            // A chain's own schedule gives no notice when it has decided a slot.
            self.repairer.judge_candidates(cx, holdings, headers);
        }
        if self.expiry.begin_sweep(cx) {
            headers.candidates.forget_old(cx.now);
            pins.dating.end_doubts(cx, holdings);
            if !is_slot_guessed(cx) {
                self.sweep(cx);
            }
        }
        self.keep_sets(cx);
    }

    /// Ends what a false slot would keep for ever.
    fn sweep(&mut self, cx: &mut Cx) {
        let Self { holdings, pins, .. } = self;
        match holdings.ledger.retention.first_false_slot() {
            Some(_) if !cx.members.has_set(cx.members.slot()) => {}
            Some(first) => {
                holdings.ledger.look_at_slots(first..Slot::MAX);
                self.delete_ended(cx, Some(first));
            }
            None => pins.dating.new_blocks.forget_false_slot(cx, holdings, &mut pins.log.records),
        }
    }

    fn delete_ended(&mut self, cx: &mut Cx, first_false: Option<Slot>) {
        self.pins.review_lost(cx, &self.holdings, || self.repairer.has_heard_keepers(cx));
        let lost = &self.pins.lost;
        for deleted in self.holdings.delete_ended(cx.now, first_false, |root| lost.may_be_on(root))
        {
            let root = deleted.commitment.root();
            if !deleted.on_disk.is_empty() {
                cx.disk(DiskJob::Delete(root, deleted.on_disk));
            }
            self.free_rooms(root);
            self.holdings.review(cx, root);
        }
    }

    /// Gives back the room of a root's claims that have gone.
    pub(super) fn free_rooms(&mut self, root: Root) {
        self.pins.free_rooms(&mut self.holdings, root);
        if self.holdings.ledger.get(root).is_none() {
            self.takeovers.forget(root);
        }
    }

    pub(super) fn keep_sets(&mut self, cx: &mut Cx) {
        let (pins, retention) = (&mut self.pins, &self.holdings.ledger.retention);
        let prolonged = pins.admission.prolonged_pins(cx, &mut pins.log.records, retention);
        self.expiry.keep_sets(cx, &self.holdings, prolonged, self.is_refilling());
    }
}

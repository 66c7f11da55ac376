//! Signs receipts, and only for claims and chunks that are synced.

use swell_codec::Root;
use swell_types::seam::Command;
use swell_types::{BlockId, Claim, Event, Slot};

use super::Holdings;
use super::queues::AfterLook;
use crate::chain::{had_left_by, may_confirm};
use crate::cx::Cx;

impl Holdings {
    /// Gives the receipts that a save has made possible.
    pub fn acknowledge(&self, cx: &mut Cx, root: Root, saved: &[Claim], has_gained: bool) {
        let Some(entry) = self.ledger.get(root).filter(|_| may_confirm(cx)) else { return };
        let latest = entry.latest().filter(|_| has_gained).map(|lease| lease.claim.key());
        let mut keys = Vec::from_iter(saved.iter().map(Claim::key).chain(latest));
        keys.sort_unstable();
        keys.dedup();
        let synced = keys.into_iter().filter_map(|key| entry.synced(key));
        let (published, others): (Vec<_>, Vec<_>) =
            synced.partition(|synced| matches!(synced.lease.claim, Claim::Published { .. }));
        for (nth, synced) in published.iter().enumerate() {
            if let Some(slot) = synced.lease.claim.slot()
                && !had_left_by(cx, slot)
                && (saved.contains(&synced.lease.claim) || nth + 1 == published.len())
            {
                let (block, receipt) = synced.receipt(cx, slot);
                cx.report(Event::Custody { block, has_header: true, receipt: Box::new(receipt) });
            }
        }
        for synced in published.iter().chain(others.iter().filter(|it| it.lease.is_inherited())) {
            if let Some(receipt) = synced.whole_receipt(cx) {
                cx.command(Command::Receipt(Box::new(receipt)));
            }
        }
        // An event with no slot promises a retention from now. A save renews a claim's running time, which is
        // enough by the clock. With told slots, the claim must also have yet to get its slot.
        let fresh = others.iter().find(|it| {
            matches!(it.lease.claim, Claim::Pinned { .. } | Claim::Fetched { .. })
                && saved.contains(&it.lease.claim)
                && (matches!(it.lease.claim, Claim::Pinned { .. })
                    || !had_left_by(cx, cx.members.slot()))
                && (cx.config.slots_follow_clock || it.lease.claim.slot().is_none())
        });
        if let Some(synced) = fresh.filter(|_| has_gained && published.is_empty()) {
            let slot = synced.lease.claim.slot().unwrap_or(u64::MAX).min(cx.members.slot());
            let (block, receipt) = synced.receipt(cx, slot);
            cx.report(Event::Custody { block, has_header: false, receipt: Box::new(receipt) });
        }
    }

    /// A proposer wants a receipt. This process has run since the slot `first_attended`.
    pub fn on_receipt_wanted(
        &mut self,
        cx: &mut Cx,
        block: BlockId,
        is_overdue: bool,
        first_attended: Slot,
    ) {
        let (may_confirm, is_skipped) = (may_confirm(cx), self.is_skipped(block.root));
        let Some(entry) = self.ledger.get_mut(block.root).filter(|_| may_confirm) else { return };
        // Of a block that it has missed, a node has only its lane. Nothing else would bring the rest.
        let is_past = block.slot < first_attended
            && cx
                .members
                .epoch_of(block.slot)
                .is_some_and(|it| it.find(&cx.members.key()).is_some());
        if entry.is_block_among(entry.held()) {
            self.looks.add(cx, AfterLook::Receipt(block));
        } else if (is_overdue || is_past) && entry.accepted(block).is_some() && !is_skipped {
            entry.is_verdict_due = entry.is_valid != Some(false);
            self.review(cx, block.root);
        }
    }

    /// Gives the receipt that a proposer has wanted, now that the disk has seen its files.
    pub fn give_receipt(&self, cx: &mut Cx, block: BlockId) {
        let Some(entry) = self.ledger.get(block.root) else { return };
        let synced = entry.accepted(block).and_then(|key| entry.synced(key));
        if let Some(receipt) = synced.and_then(|synced| synced.whole_receipt(cx)) {
            cx.command(Command::Receipt(Box::new(receipt)));
        }
    }
}

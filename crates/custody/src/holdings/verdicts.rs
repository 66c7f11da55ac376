//! Gives verdicts to clients, and raises one verdict event for each accepted header.

use std::time::Duration;

use swell_codec::{Commitment, Root, Verdict};
use swell_types::seam::Command;
use swell_types::{ClaimKey, Dropped, Event, Header, Timing};

use super::Holdings;
use crate::Output;
use crate::cx::Cx;

impl Holdings {
    /// The root's verdict, if its block is in the buffer and is not withheld.
    pub fn given_verdict(&self, root: Root) -> Option<&Verdict> {
        self.buffer.verdict(root).filter(|_| !self.buffer.is_withheld(root))
    }

    /// Has a header that has just been claimed get its verdict event. With `is_due`, the block is fetched for that.
    pub fn await_verdict(&mut self, cx: &mut Cx, header: &Header, is_due: bool) {
        let root = header.commitment.root();
        let entry = self.ledger.get_mut(root).expect("it has just been claimed");
        while entry.unreported.first().is_some_and(|&block| entry.accepted(block).is_none()) {
            entry.unreported.pop_first();
        }
        entry.announce(header);
        entry.is_verdict_due |= is_due;
        // Only a block that was published here takes no time.
        let elapsed = Duration::from_micros((header.proposer != cx.members.key()).into());
        self.report_known_verdict(cx, root, Timing { verdict: elapsed, ..Timing::default() });
    }

    /// Raises the events that a root's headers lack, if it has a verdict that this node can still give.
    fn report_known_verdict(&mut self, cx: &mut Cx, root: Root, timing: Timing) {
        let is_buffered = self.given_verdict(root).is_some();
        let Some(entry) = self.ledger.get(root) else { return };
        if entry.is_valid == Some(false) || is_buffered || entry.readable().len() >= entry.k() {
            self.report_verdict(cx, root, timing);
        }
    }

    fn report_verdict(&mut self, cx: &mut Cx, root: Root, timing: Timing) {
        let Some(entry) = self.ledger.get_mut(root) else { return };
        let Some(is_valid) = entry.is_valid else { return };
        entry.is_verdict_due = false;
        for block in std::mem::take(&mut entry.unreported) {
            cx.report(if is_valid {
                Event::Available(block, timing)
            } else {
                Event::Invalid(block)
            });
        }
    }

    /// The live path has reached a verdict. It is given once the block is safe from eviction.
    pub fn on_verdict(
        &mut self,
        cx: &mut Cx,
        commitment: Commitment,
        verdict: &Verdict,
        timing: Timing,
    ) {
        let root = commitment.root();

        // With no claim on it, the block was fetched for a relay, or is no longer owed.
        let Some(entry) = self.ledger.get(root).filter(|_| !self.is_skipped(root)) else { return };
        let is_on_disk = entry.readable().len() >= entry.k();
        let is_safe = is_on_disk || self.given_verdict(root).is_some();
        self.jobs.on_gain(root);
        if is_safe || matches!(verdict, Verdict::Invalid(_)) {
            self.give_verdict(cx, root, verdict, timing);
        }
        self.buffer_verdict(cx, commitment, verdict, timing);
    }

    pub fn give_verdict(&mut self, cx: &mut Cx, root: Root, verdict: &Verdict, timing: Timing) {
        let Some(entry) = self.ledger.get_mut(root) else { return };
        let is_valid = matches!(verdict, Verdict::Available(_));
        if entry.is_valid.replace(is_valid).is_none() {
            entry.timing = timing;
            if entry.unreported.is_empty()
                && (self.requests.contains_key(&root) || entry.lease(ClaimKey::Pinned).is_none())
            {
                cx.report(Event::Verdict(root, is_valid));
            }
        }
        self.report_verdict(cx, root, timing);
        cx.outputs.push_back(Output::Answer(root, verdict.into()));
    }

    pub fn release_verdicts(&mut self, cx: &mut Cx) {
        let (released, dropped) = self.buffer.release(|root| self.writes.has(root));
        for (root, verdict, timing) in released {
            self.give_verdict(cx, root, &verdict, timing);
            self.review(cx, root);
        }
        for root in dropped {
            cx.command(Command::Dropped(Dropped::Unsaved));
            self.review(cx, root);
        }
    }
}

//! Decides which headers become claims, and raises a verdict event for each of those.

use std::sync::Arc;
use std::time::Duration;

use swell_codec::{Commitment, Root, Verdict};
use swell_types::seam::Command;
use swell_types::{
    Answer, Certificate, Checked, Claim, ClaimKey, Dropped, Event, Header, Incident, Slot, Timing,
};

use super::further_roots::ROOTS_PER_SLOT;
use super::{Keeper, Request};
use crate::Output;
use crate::cx::Cx;

/// With so many claims, and three for each block that a retention can have, the ledger takes only the headers of live slots.
const MAX_CLAIMS: usize = 1 << 18;

/// The number of claims at which the ledger is full.
pub(super) fn claim_room(cx: &Cx) -> usize {
    MAX_CLAIMS.max(3 * cx.members.max_proposers() * cx.members.calendar().kept() as usize)
}

impl Keeper {
    /// A peer's reply to a search has brought a header.
    pub(crate) fn on_header(&mut self, cx: &mut Cx, header: Checked<Header>) {
        let was_accepted = self.is_accepted(&header);
        self.on_seen(cx, header);
        if !was_accepted && self.is_accepted(&header) {
            cx.command(Command::Header { header: Box::new(header), age: None });
        }
        self.count_refusal(cx, &header);
    }

    /// Counts a header that a peer has shown in vain. The live path counts those that it brings itself.
    pub(super) fn count_refusal(&self, cx: &mut Cx, header: &Header) {
        if !self.is_accepted(header)
            && let Some(objection) = self.objection(cx, header)
        {
            cx.command(Command::Dropped(objection));
        }
    }

    /// Takes a verified certificate. It vouches for its header, whatever this node knows of the slot's proposer.
    pub(crate) fn on_certificate(&mut self, cx: &mut Cx, certificate: Arc<Certificate>) {
        let header = certificate.header;
        if !self.is_accepted(&header) && header.slot >= cx.members.oldest_slot() {
            self.accept(cx, header);
        }
        self.accept_copy(cx, &header);
        let Some(entry) = self.ledger.get(header.commitment.root()) else { return };
        let is_better = match entry.lease(ClaimKey::Certified).map(|lease| &lease.claim) {
            Some(Claim::Certified { certificate: stored }) if stored.header.slot == header.slot => {
                // A late validator set may have made the stored one void.
                *stored != certificate
                    && cx
                        .members
                        .schedule_of(header.slot)
                        .is_some_and(|epoch| stored.verify(&cx.config.chain, epoch).is_err())
            }
            stored => stored.and_then(Claim::slot) < Some(header.slot),
        };
        if self.is_accepted(&header) && is_better {
            self.ledger.claim(cx.now, header.commitment, Claim::Certified { certificate });
            self.review(cx, header.commitment.root());
        }
    }

    pub(super) fn on_seen(&mut self, cx: &mut Cx, header: Checked<Header>) {
        if self.is_accepted(&header) {
            return;
        }
        match self.objection(cx, &header) {
            None => self.accept(cx, *header),
            Some(_) => self.candidates.add(cx.now, header, None),
        }
    }

    pub(super) fn is_accepted(&self, header: &Header) -> bool {
        let key = ClaimKey::Published(header.slot, header.proposer);
        self.ledger.get(header.commitment.root()).is_some_and(|entry| entry.lease(key).is_some())
    }

    pub(super) fn is_full(&self, cx: &Cx) -> bool {
        self.ledger.claim_count() >= claim_room(cx)
    }

    /// The reason why a header cannot be accepted on its signature alone.
    pub(super) fn objection(&self, cx: &Cx, header: &Header) -> Option<Dropped> {
        let live = cx.members.live_slots();
        // Clocks that have leapt at many peers must not stop this node from keeping live blocks.
        let proven = if cx.config.slots_follow_clock { 0 } else { cx.view.proven };
        let frontier = cx.members.slot().max(proven);
        let is_asked_for = self.requests.contains_key(&header.commitment.root());
        if header.commitment.layout().block_bytes() > cx.config.max_block_bytes {
            Some(Dropped::OversizedHeader)
        } else if header.slot < cx.members.calendar().oldest(frontier) {
            Some(Dropped::StaleHeader)
        } else if header.slot > *live.end()
            || !cx.members.is_proposer(header.slot, &header.proposer)
        {
            Some(Dropped::FutureHeader)
        } else if self.is_full(cx) && !live.contains(&header.slot) {
            Some(Dropped::BareHeader)
        } else if !is_asked_for
            && self.ledger.headers_of(header.slot, header.proposer).len() >= ROOTS_PER_SLOT
        {
            Some(Dropped::ExtraRoot)
        } else {
            None
        }
    }

    pub(super) fn accept(&mut self, cx: &mut Cx, header: Header) {
        let (root, rivals) =
            (header.commitment.root(), self.ledger.headers_of(header.slot, header.proposer));
        self.candidates.remove(&header);
        let is_announced = self.ledger.get(root).is_some_and(|it| it.is_announced(&header));
        if !is_announced {
            cx.report(Event::Announced(Box::new(header), header.proposer));
        }
        if let [first] = rivals[..] {
            cx.command(Command::Incident(Incident::Equivocation));
            cx.report(Event::Equivocation(Box::new([first, header])));
        }
        self.ledger.claim(cx.now, header.commitment, Claim::Published { header });
        if header.proposer == cx.members.key() {
            self.drain.add(cx.now, root);
        }
        if !is_announced {
            self.await_verdict(cx, &header);
        }
        self.review(cx, root);
        if let [first] = rivals[..] {
            self.review(cx, first.commitment.root());
        }
    }

    /// True if this node must raise a verdict event for each block of a slot, even if nobody asks.
    pub(super) fn owes_verdicts(&self, cx: &Cx, slot: Slot) -> bool {
        let epoch = cx.members.epoch_of(slot);
        let takes_part =
            cx.is_follower() || epoch.is_some_and(|it| it.find(&cx.members.key()).is_some());
        // A node that has once been in step still owes the verdicts of the slots in which it lagged.
        let first_due = self.expiry.in_step_from.unwrap_or(Slot::MAX);
        takes_part && slot >= first_due.min(self.repairing.first_attended_slot)
    }

    /// Claims a copy of a block. If its header is accepted, and is only too old or too early for the live slots, it has its events.
    pub(super) fn claim_copy(
        &mut self,
        cx: &mut Cx,
        header: Header,
        left_ms: u64,
        is_accepted: bool,
    ) {
        let (block, claim) = (header.id(), Claim::Copied { header, left_ms, is_accepted });
        let is_new = self.ledger.get(block.root).is_none_or(|it| it.accepted(block).is_none());
        self.ledger.claim(cx.now, header.commitment, claim);
        if is_accepted
            && is_new
            && !cx.members.live_slots().contains(&header.slot)
            && cx.members.has_slot(header.slot, &header.proposer) != Some(false)
            && self.expiry.in_step_from.is_some()
            && self.owes_verdicts(cx, header.slot)
        {
            cx.report(Event::Announced(Box::new(header), header.proposer));
            self.await_verdict(cx, &header);
        }
        self.review(cx, block.root);
    }

    /// Has a header that has just been claimed get its verdict event.
    fn await_verdict(&mut self, cx: &mut Cx, header: &Header) {
        let (root, is_due) = (header.commitment.root(), self.owes_verdicts(cx, header.slot));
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
        let is_buffered = self.saving.given_verdict(root).is_some();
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
    pub(super) fn on_verdict(
        &mut self,
        cx: &mut Cx,
        commitment: Commitment,
        verdict: &Verdict,
        timing: Timing,
    ) {
        let root = commitment.root();
        self.claim_for_client(cx, commitment);
        // With no claim on it, the block was fetched for a relay, or is no longer owed.
        let Some(entry) = self.ledger.get(root).filter(|_| !self.is_skipped(root)) else { return };
        let is_on_disk = entry.readable().len() >= entry.k();
        let is_safe = is_on_disk || self.saving.given_verdict(root).is_some();
        self.jobs.on_gain(root);
        if is_safe || matches!(verdict, Verdict::Invalid(_)) {
            self.give_verdict(cx, root, verdict, timing);
        }
        self.buffer_verdict(cx, commitment, verdict, timing);
    }

    pub(super) fn give_verdict(
        &mut self,
        cx: &mut Cx,
        root: Root,
        verdict: &Verdict,
        timing: Timing,
    ) {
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

    /// A client waits for this root and may have named its slot, so it is owed once it has its verdict.
    /// Gives the answer if memory has it.
    pub(crate) fn on_request(
        &mut self,
        cx: &mut Cx,
        root: Root,
        slot: Option<Slot>,
    ) -> Option<Answer> {
        let request = self.requests.entry(root).or_insert(Request { since: cx.now, slot });
        request.slot = request.slot.max(slot);
        if let Some(header) = self.candidates.latest(root)
            && self.objection(cx, &header).is_none()
        {
            self.accept(cx, header);
        }
        let entry = self.ledger.get(root).filter(|entry| !self.ledger.is_hidden(entry))?;
        let answer = self.saving.given_verdict(root).map(Answer::from);
        // The live path may have given the verdict from memory before the slot was named.
        if answer.is_some()
            || (slot.is_some() && entry.is_valid.is_some() && entry.held().len() >= entry.k())
        {
            self.claim_for_client(cx, entry.commitment);
            self.review(cx, root);
        }
        answer
    }

    pub(crate) fn on_request_ended(&mut self, root: Root) {
        self.requests.remove(&root);
    }

    /// A client is about to get a verdict. Adds a claim, unless another covers what that promises.
    /// A get of a block that is still on disk does not renew it, or polling would keep it for ever.
    fn claim_for_client(&mut self, cx: &mut Cx, commitment: Commitment) {
        let Some(request) = self.requests.get(&commitment.root()) else { return };
        let (frontier, header) = (cx.frontier(), self.candidates.latest(commitment.root()));
        let unnamed =
            cx.view.is_behind(cx.members).then_some(frontier).or(header.map(|it| it.slot));
        let slot = request.slot.or(unnamed).map(|slot| slot.min(frontier));
        let slot = slot.filter(|&slot| slot >= self.ledger.retention.oldest());
        let is_covered = self.ledger.get(commitment.root()).is_some_and(|entry| {
            let is_kept = entry.is_owed(cx.now, &self.ledger.retention)
                || (entry.readable().len() >= entry.k() && !self.ledger.is_hidden(entry));
            // A copy that has yet to arrive has been promised to nobody, and its term may be about to end.
            let claims = entry.latest().filter(|it| !entry.is_bare() || !it.is_inherited());
            // A restored disk would skip a third root, so that needs a pin's record.
            let mut claims =
                claims.filter(|it| !it.claim.signed().is_some_and(|it| self.is_further_root(it)));
            is_kept && claims.any(|it| it.claim.slot().is_none_or(|own| Some(own) >= slot))
        });
        if !is_covered {
            let claim = Claim::Fetched { header, slot: Self::slot_by_clock(cx) };
            self.ledger.claim(cx.now, commitment, claim);
        }
    }
}

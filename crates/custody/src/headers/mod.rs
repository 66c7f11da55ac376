//! Decides which headers become claims.
//!
//! A header is *accepted* on its signature alone unless there is an [`objection`]. Otherwise it waits among the
//! [`Candidates`], until the chain names its proposer, a certificate shows it, or enough peers list it.

mod candidates;
mod judging;
mod prolonged;
mod stragglers;

use std::sync::Arc;

use swell_codec::{Commitment, Root};
use swell_types::seam::Command;
use swell_types::{
    Answer, Certificate, Checked, Claim, ClaimKey, Dropped, Event, Header, Incident, Slot,
};

pub use self::candidates::{Candidate, Candidates, Fate, Lister};
pub use self::judging::LEAST_LEFT;
use self::prolonged::StatedEnds;
use crate::catch_up::Attendance;
use crate::chain::slot_by_clock;
use crate::cx::Cx;
use crate::holdings::{Holdings, ROOTS_PER_SLOT, Request};

#[derive(Clone, Debug, Default)]
pub struct Headers {
    pub candidates: Candidates,
    stated_ends: StatedEnds,
}

/// The reason why a header cannot be accepted on its signature alone.
fn objection(cx: &Cx, holdings: &Holdings, header: &Header) -> Option<Dropped> {
    let live = cx.members.live_slots();
    // Clocks that have leapt at many peers must not stop this node from keeping live blocks.
    let proven = if cx.config.slots_follow_clock { 0 } else { cx.view.proven };
    let frontier = cx.members.slot().max(proven);
    let is_asked_for = holdings.requests.contains_key(&header.commitment.root());
    if header.commitment.layout().block_bytes() > cx.config.max_block_bytes {
        Some(Dropped::OversizedHeader)
    } else if header.slot < cx.members.calendar().oldest(frontier) {
        Some(Dropped::StaleHeader)
    } else if header.slot > *live.end() || !cx.members.is_proposer(header.slot, &header.proposer) {
        Some(Dropped::FutureHeader)
    } else if holdings.is_full(cx) && !live.contains(&header.slot) {
        Some(Dropped::BareHeader)
    } else if !is_asked_for
        && holdings.ledger.headers_of(header.slot, header.proposer).len() >= ROOTS_PER_SLOT
    {
        Some(Dropped::ExtraRoot)
    } else {
        None
    }
}

/// Counts a header that a peer has shown in vain. The live path counts those that it brings itself.
pub fn count_refusal(cx: &mut Cx, holdings: &Holdings, header: &Header) {
    if !holdings.is_accepted(header)
        && let Some(objection) = objection(cx, holdings, header)
    {
        cx.command(Command::Dropped(objection));
    }
}

impl Headers {
    /// A peer's reply to a search has brought a header.
    pub fn on_header(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        attendance: &Attendance,
        header: Checked<Header>,
    ) {
        let was_accepted = holdings.is_accepted(&header);
        self.on_seen(cx, holdings, attendance, header);
        if !was_accepted && holdings.is_accepted(&header) {
            cx.command(Command::Header { header: Box::new(header), age: None });
        }
        count_refusal(cx, holdings, &header);
    }

    /// A verified certificate vouches for its header, whatever this node knows of the slot's proposer.
    pub fn on_certified(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        attendance: &Attendance,
        header: Header,
    ) {
        if !holdings.is_accepted(&header) && header.slot >= cx.members.oldest_slot() {
            self.accept(cx, holdings, attendance, header);
        }
        self.accept_copy(cx, holdings, attendance, &header);
    }

    /// Takes a verified certificate, and keeps it.
    pub fn on_certificate(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        attendance: &Attendance,
        certificate: Arc<Certificate>,
    ) {
        let header = certificate.header;
        self.on_certified(cx, holdings, attendance, header);
        let Some(entry) = holdings.ledger.get(header.commitment.root()) else { return };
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
        if holdings.is_accepted(&header) && is_better {
            holdings.ledger.claim(cx.now, header.commitment, Claim::Certified { certificate });
            holdings.review(cx, header.commitment.root());
        }
    }

    pub fn on_seen(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        attendance: &Attendance,
        header: Checked<Header>,
    ) {
        if holdings.is_accepted(&header) {
            return;
        }
        match objection(cx, holdings, &header) {
            None => self.accept(cx, holdings, attendance, *header),
            Some(_) => self.candidates.add(cx.now, header, None),
        }
    }

    pub fn accept(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        attendance: &Attendance,
        header: Header,
    ) {
        let (root, rivals) =
            (header.commitment.root(), holdings.ledger.headers_of(header.slot, header.proposer));
        self.candidates.remove(&header);
        let is_announced = holdings.ledger.get(root).is_some_and(|it| it.is_announced(&header));
        if !is_announced {
            stragglers::pass_on(cx, attendance, header);
            cx.report(Event::Announced(Box::new(header), header.proposer));
        }
        if let [first] = rivals[..] {
            cx.command(Command::Incident(Incident::Equivocation));
            cx.report(Event::Equivocation(Box::new([first, header])));
        }
        holdings.ledger.claim(cx.now, header.commitment, Claim::Published { header });
        if header.proposer == cx.members.key() {
            holdings.note_confirmed(root);
        }
        if !is_announced {
            holdings.await_verdict(cx, &header, attendance.owes_verdicts(cx, header.slot));
        }
        holdings.review(cx, root);
        if let [first] = rivals[..] {
            holdings.review(cx, first.commitment.root());
        }
    }

    /// Claims a copy of a block. If its header is accepted, and is only too old or too early for the live slots, it has its events.
    pub fn claim_copy(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        attendance: &Attendance,
        header: Header,
        left_ms: u64,
        is_accepted: bool,
    ) {
        let (block, claim) = (header.id(), Claim::Copied { header, left_ms, is_accepted });
        let is_new = holdings.ledger.get(block.root).is_none_or(|it| it.accepted(block).is_none());
        holdings.ledger.claim(cx.now, header.commitment, claim);
        if is_accepted
            && is_new
            && !cx.members.live_slots().contains(&header.slot)
            && cx.members.has_slot(header.slot, &header.proposer) != Some(false)
            && attendance.in_step_from.is_some()
            && attendance.owes_verdicts(cx, header.slot)
        {
            cx.report(Event::Announced(Box::new(header), header.proposer));
            holdings.await_verdict(cx, &header, attendance.owes_verdicts(cx, header.slot));
        }
        holdings.review(cx, block.root);
    }

    /// A client waits for this root and may have named its slot, so it is owed once it has its verdict.
    /// Gives the answer if memory has it.
    pub fn on_request(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        attendance: &Attendance,
        root: Root,
        slot: Option<Slot>,
    ) -> Option<Answer> {
        let request = holdings.requests.entry(root).or_insert(Request { since: cx.now, slot });
        request.slot = request.slot.max(slot);
        if let Some(header) = self.candidates.latest(root)
            && objection(cx, holdings, &header).is_none()
        {
            self.accept(cx, holdings, attendance, header);
        }
        let entry = holdings.ledger.get(root).filter(|entry| !holdings.ledger.is_hidden(entry))?;
        let answer = holdings.given_verdict(root).map(Answer::from);
        // The live path may have given the verdict from memory before the slot was named.
        if answer.is_some()
            || (slot.is_some() && entry.is_valid.is_some() && entry.held().len() >= entry.k())
        {
            self.claim_for_client(cx, holdings, entry.commitment);
            holdings.review(cx, root);
        }
        answer
    }

    /// A client is about to get a verdict. Adds a claim, unless another covers what that promises.
    /// A get of a block that is still on disk does not renew it, or polling would keep it for ever.
    pub fn claim_for_client(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        commitment: Commitment,
    ) {
        let Some(request) = holdings.requests.get(&commitment.root()) else { return };
        let (frontier, header) = (cx.frontier(), self.candidates.latest(commitment.root()));
        let unnamed =
            cx.view.is_behind(cx.members).then_some(frontier).or(header.map(|it| it.slot));
        let slot = request.slot.or(unnamed).map(|slot| slot.min(frontier));
        let slot = slot.filter(|&slot| slot >= holdings.ledger.retention.oldest());
        let is_covered = holdings.ledger.get(commitment.root()).is_some_and(|entry| {
            let is_kept = entry.is_owed(cx.now, &holdings.ledger.retention)
                || (entry.readable().len() >= entry.k() && !holdings.ledger.is_hidden(entry));
            // A copy that has yet to arrive has been promised to nobody, and its term may be about to end.
            let claims = entry.latest().filter(|it| !entry.is_bare() || !it.is_inherited());
            // A restored disk would skip a third root, so that needs a pin's record.
            let mut claims = claims
                .filter(|it| !it.claim.signed().is_some_and(|it| holdings.is_further_root(it)));
            is_kept && claims.any(|it| it.claim.slot().is_none_or(|own| Some(own) >= slot))
        });
        if !is_covered {
            let claim = Claim::Fetched { header, slot: slot_by_clock(cx) };
            holdings.ledger.claim(cx.now, commitment, claim);
        }
    }
}

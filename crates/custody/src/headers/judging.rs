//! Decides which of the blocks that peers list this node keeps.
//!
//! Unasked, a node keeps only a block that its scheduled proposer has signed, or that over a third of the stake
//! lists. A block of an expired slot always needs that third, and its copy is listed only for as long as those
//! peers still owed it. Otherwise nodes would renew each other's copies for ever.
//!
//! Where the listers may all be liars and the node can hear no more, it keeps the block in a bounded room. It accepts
//! the header only if that is scheduled. Otherwise it does not give it or sign for it, and lists it as unvouched.
//! Such a listing helps a peer to keep the block, and never to accept the header.

use std::time::Duration;

use swell_types::seam::Command;
use swell_types::{Claim, ClaimKey, Event, Header};

use super::candidates::{Candidate, Fate};
use super::{Headers, objection};
use crate::authority::{Listers, Support};
use crate::catch_up::Attendance;
use crate::chain::{lacks_set_of, may_lack_past_set};
use crate::cx::Cx;
use crate::holdings::{Holdings, ROOTS_PER_SLOT, claim_room, weight};
use crate::ledger::{Blocks, Entry};
use crate::view::MAX_LEAD_RETENTIONS;

/// A block of an expired slot is not worth a fetch with less than this left.
pub const LEAST_LEFT: Duration = Duration::from_secs(1);

impl Headers {
    /// Judges the candidates again, since the slot, a proposer or a set has changed.
    /// While a round `is_listing`, readiness waits for each block that is taken.
    pub fn judge_candidates(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        attendance: &Attendance,
        is_listing: bool,
    ) {
        let slots = cx.members.oldest_slot()..=*cx.members.live_slots().end();
        let is_caught_up = cx.view.is_caught_up(cx.members);
        let is_due = |it: &&Candidate| {
            let slot = it.header.slot;
            (slots.contains(&slot) && cx.members.is_proposer(slot, &it.header.proposer))
                || (slot > *slots.end()
                    && is_caught_up
                    && holdings.ledger.get(it.header.id().root).is_none())
        };
        for candidate in Vec::from_iter(self.candidates.iter().filter(is_due).cloned()) {
            let header = candidate.header;
            if self.judge(cx, holdings, attendance, &header) {
                cx.command(Command::Header { header: Box::new(header), age: None });
                let is_old = header.slot < attendance.first_slot;
                let is_awaited = is_listing || is_old;
                for peer in candidate.listers() {
                    holdings.jobs.on_listed(cx.now, header.commitment.root(), peer, is_awaited);
                }
            }
        }
    }

    /// Makes a claim of a candidate if that is justified, and says whether it did.
    pub fn judge(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        attendance: &Attendance,
        header: &Header,
    ) -> bool {
        let Some(candidate) = self.candidates.get(header) else { return false };
        let (header, root) = (*candidate.header, header.commitment.root());
        if holdings.is_accepted(&header) {
            self.candidates.remove(&header);
            return false;
        }
        let is_expired = header.slot < cx.members.calendar().oldest_for_clients(cx.frontier());
        let objection = objection(cx, holdings, &header);
        let (left, authority) = (candidate.owed_until - cx.now, cx.authority());
        let listers =
            Listers { header: &header, all: &candidate.listers, vouchers: &candidate.vouchers };
        let support = match listers.all.is_empty() {
            true => Support::TooLittle,
            false => authority.support(cx, listers, attendance.has_watched(header.slot)),
        };
        let is_early = header.slot > *cx.members.live_slots().end();
        let has_slot = cx.members.has_slot(header.slot, &header.proposer);
        // Only an honest lister shows that the chain has been in a slot that this node has yet to reach.
        let is_accepted = support == Support::IncludesHonest
            || holdings.ledger.get(root).is_some_and(|entry| entry.accepted(header.id()).is_some())
            || (!is_early
                && has_slot.unwrap_or(
                    support == Support::ReliedOn || header.proposer == cx.members.key(),
                ));
        if !is_expired && objection.is_none() {
            self.accept(cx, holdings, attendance, header);
            return true;
        }
        let key = ClaimKey::Copied(header.slot, header.proposer);
        let copy = holdings.ledger.get(root).and_then(|entry| entry.lease(key));
        let was_deleted = holdings.ledger.has_seen_end(header.id());
        let is_over = is_expired && (left < LEAST_LEFT || was_deleted);
        let epoch = cx.members.schedule_of(header.slot);
        // A pin may become the last copy, and an emptied node hears of a block only by its header.
        let is_pinned = holdings.ledger.get(root).is_some_and(Entry::has_pin);
        let is_for_others = !authority.takes_part(cx, epoch)
            && !is_pinned
            && !may_lack_past_set(cx, header.slot, candidate.set_from, candidate.listers())
            && epoch.is_some_and(|epoch| epoch.may_propose(header.slot, &header.proposer));
        let is_skipped = self.may_skip(cx, holdings, attendance, &header);
        let is_copied = copy.is_some_and(|it| {
            (it.claim.header().is_some() || !is_accepted)
                && (is_for_others || is_skipped || !it.is_header_only)
        });
        // A node that is behind reads the lists again when it has caught up, and can judge more of them then.
        let may_be_behind =
            cx.view.is_behind(cx.members) || (is_early && !cx.view.is_caught_up(cx.members));
        if is_copied || is_over || may_be_behind || (is_for_others && !is_accepted) {
            if is_over && is_accepted && copy.is_some_and(|it| it.is_prolonged) {
                // The listers add no time to a term that is believed already, but they still vouch for its header.
                self.accept_copy(cx, holdings, attendance, &header);
            }
            self.candidates.set_fate(&header, Fate::Settled);
            return false;
        }
        if is_for_others {
            // This node owes no chunk of the block, but it gives the header. Liars must not renew an expired one.
            let is_kept = support > Support::TooLittle && !holdings.is_full(cx);
            self.candidates.set_fate(&header, Fate::Settled);
            if is_kept {
                let claim = Claim::Copied { header, left_ms: left.as_millis() as u64, is_accepted };
                holdings.ledger.claim_header(cx.now, header.commitment, claim);
                holdings.review(cx, root);
            }
            return is_kept;
        }
        // A chain that replays has been further. A header beyond that would keep its block for ever.
        let reached = authority.reached(cx);
        let is_far = is_early && header.slot > *cx.members.calendar().live(reached).end();
        let is_justified = match support {
            Support::IncludesHonest => true,
            Support::Likely | Support::ReliedOn => {
                !is_far
                    && objection.is_none_or(|it| authority.overrules(cx, listers, it))
                    && cx.members.held_keys().any(|&key| key == header.proposer)
            }
            Support::TooLittle => false,
        };
        if !is_justified {
            self.candidates.set_fate(&header, Fate::InDoubt);
            return false;
        }
        // Liars may have half of the ledger, so that it still takes what honest peers list.
        let has_room = match support {
            Support::IncludesHonest => !holdings.is_full(cx),
            _ if holdings.ledger.used_room() >= claim_room(cx) / 2 => false,
            _ if has_slot == Some(false) && !lacks_set_of(cx, header.slot) => {
                holdings.take_on_trust(cx, header.proposer, root, weight(cx, header.commitment))
            }
            _ => holdings.take_unjudged(cx, &header),
        };
        self.candidates.set_fate(&header, if has_room { Fate::Settled } else { Fate::NoRoom });
        let is_in_turn = has_slot != Some(false)
            && epoch.is_some_and(|epoch| epoch.may_propose(header.slot, &header.proposer));
        let is_ordinary = is_in_turn && !is_expired && !is_early;
        if has_room && is_accepted && is_skipped {
            self.skip(cx, holdings, attendance, header, left);
        } else if has_room && is_accepted && is_ordinary {
            self.accept(cx, holdings, attendance, header);
        } else if has_room {
            self.claim_copy(cx, holdings, attendance, header, left.as_millis() as u64, is_accepted);
        }
        has_room
    }

    /// Accepts the header of a copy that has rested on too few peers' word, if there is one.
    pub fn accept_copy(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        attendance: &Attendance,
        &header: &Header,
    ) {
        let (block, key) = (header.id(), ClaimKey::Copied(header.slot, header.proposer));
        let entry = holdings.ledger.get(block.root).filter(|entry| entry.accepted(block).is_none());
        if let Some(lease) = entry.and_then(|entry| entry.lease(key)) {
            self.claim_copy(
                cx,
                holdings,
                attendance,
                header,
                lease.whole_term(cx.now, &holdings.ledger.retention).left_ms,
                true,
            );
        }
    }

    /// Judges the disk's copies whose headers are not accepted. Format 4 has no others, and has them for any slot.
    pub fn judge_copies(&mut self, cx: &mut Cx, holdings: &mut Holdings, attendance: &Attendance) {
        let (calendar, reached) =
            (cx.members.calendar(), holdings.reached.slot().max(cx.frontier()));
        let first_far = calendar.after(reached, MAX_LEAD_RETENTIONS * calendar.retained());
        let claims = holdings.ledger.entries().flat_map(|entry| entry.claims());
        let doubted = claims.filter(|it| it.header().is_none()).filter_map(Claim::signed);
        for header in Vec::from_iter(doubted.copied()) {
            if header.slot >= first_far {
                let key = ClaimKey::Copied(header.slot, header.proposer);
                holdings.ledger.distrust_slot(header.commitment.root(), key);
            } else if header.slot <= *cx.members.live_slots().end()
                && cx.members.is_proposer(header.slot, &header.proposer)
            {
                self.accept_copy(cx, holdings, attendance, &header);
            }
        }
    }

    /// True if a header's block is a further one, which this key cannot have confirmed without a pin.
    /// A disk that lacks the slot's first two may be an old or emptied one, whose key took others.
    fn may_skip(
        &self,
        cx: &Cx,
        holdings: &Holdings,
        attendance: &Attendance,
        header: &Header,
    ) -> bool {
        let was_stored = |rival: &&Entry| rival.saves() == 0 && !rival.held().is_empty();
        let has_record = || {
            !attendance.recovery.is_on
                && holdings.rivals(header).filter(was_stored).count() >= ROOTS_PER_SLOT
        };
        !cx.is_follower()
            && holdings.ledger.get(header.id().root).is_none_or(Entry::is_header_only)
            && holdings.is_further_root(header)
            && !attendance.was_absent(header.slot)
            && (attendance.has_run_for(header.slot) || has_record())
    }

    /// Keeps a header for as long as its listers owe the block.
    pub fn skip(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        attendance: &Attendance,
        header: Header,
        left: Duration,
    ) {
        let (block, left_ms) = (header.id(), left.as_millis() as u64);
        let claim = Claim::Copied { header, left_ms, is_accepted: true };
        holdings.ledger.claim_header(cx.now, header.commitment, claim);
        // This node's list vouches for all the headers of the slot.
        holdings.ledger.set_listed(block.root, Blocks::Served, true);
        if attendance.owes_verdicts(cx, header.slot) {
            holdings
                .ledger
                .get_mut(block.root)
                .expect("it has just been claimed")
                .announce(&header);
            cx.report(Event::Announced(Box::new(header), header.proposer));
            cx.report(Event::Skipped(block));
        }
    }
}

//! Headers that this node has seen, and can neither accept nor rule out.
//!
//! It was not told that the signer had the slot, or the block is too old or too large to be taken on a signature alone.
//! Such a header may still have a certificate. So no answer may ignore it until enough peers list it, or a quorum does not.
//! While its slot is open it can be certified at any moment, and only lists that are newer than the question rule it out.

use std::time::Duration;

use swell_types::wire::repair::Slots;
use swell_types::{PublicKey, Slot, Time};

use super::Proof;
use crate::cx::Env;
use crate::keeper::Keeper;
use crate::keeper::judging::LEAST_LEFT;
use crate::repair::Candidate;
use crate::{Subject, links};

/// The chain has this long to name the signer of a header of the current slot, before followers are warned of it.
const NAMING_TIME: Duration = Duration::from_secs(1);
/// No question waits for longer than this.
const LONGEST_WAIT: Duration = Duration::from_secs(3);
/// So many headers are weighed for followers at once. The others stay in doubt until their turn.
const WEIGHED_AT_ONCE: usize = 64;

impl Keeper {
    /// The slot of a header that keeps a question of this time from its answer, and the time since which lists count.
    /// `is_closed` says of a slot that peers' lists have been read since it ended.
    pub(crate) fn dispute(
        &self,
        cx: &Env,
        subject: Subject,
        asked_at: Time,
        is_closed: impl Fn(Slot) -> bool,
    ) -> Option<(Slot, Time)> {
        let dispute = |it: &Candidate, proof| {
            let closed_at =
                self.repairing.knowledge.checked_at().filter(|_| is_closed(it.header.slot));
            // A liar can show a new header in each list, so none needs lists that are newer than the question.
            let asked_at = asked_at.max(it.seen_at.min(cx.now.before(LONGEST_WAIT)));
            let since = closed_at.map_or(asked_at, |at| at.min(asked_at));
            (!self.rules_out(cx, it, since, proof)).then_some((it.header.slot, since))
        };
        match subject {
            Subject::Slot(slot) | Subject::Block(slot, _) => {
                // A chain may need the current slot's list in order to go on, so a signer that it has not named must not withhold that.
                let is_needed = slot >= cx.members.slot() && !cx.members.proposers(slot).is_empty();
                let counts = |it: &Candidate| !is_needed || is_too_large(cx, it);
                let own = self.candidates.iter().filter(|it| it.header.slot == slot && counts(it));
                own.filter(|it| self.is_unjudged(cx, it)).find_map(|it| dispute(it, Proof::Denial))
            }
            Subject::Root(root) | Subject::Any(root) => {
                let given =
                    self.ledger.get(root).and_then(|it| it.header(cx.members)).map(|it| it.slot);
                let later = self.candidates.of(root).filter(|it| Some(it.header.slot) > given);
                // Otherwise one lying upstream could withhold every header.
                let counts = |it: &Candidate| given.is_none() || !self.is_omitted_upstream(cx, it);
                later
                    .filter(|it| self.is_unjudged(cx, it) && counts(it))
                    .find_map(|it| dispute(it, self.proof_against(cx, it)))
            }
        }
    }

    /// True if this node keeps the block of a header that it cannot judge, and every link vouches for that.
    /// One honest link that lacks the header makes it false, so that no liar can keep a reader waiting.
    pub(crate) fn holds_disputed(&self, cx: &Env, slot: Slot, proposer: Option<PublicKey>) -> bool {
        let is_its = |it: &&Candidate| {
            it.header.slot == slot && proposer.is_none_or(|key| key == it.header.proposer)
        };
        self.candidates.iter().filter(is_its).any(|it| {
            self.is_unjudged(cx, it)
                && self.ledger.get(it.header.id().root).is_some()
                && cx.live_peers().all(|peer| it.vouchers.contains(peer.0))
        })
    }

    /// True if a peer vouches for a header before this slot that this node has not accepted.
    pub(super) fn lacks_header_before(&self, cx: &Env, slot: Slot) -> bool {
        let mut earlier = self.candidates.iter().filter(|it| it.header.slot < slot);
        earlier.any(|it| !it.vouchers.is_empty() && self.is_unjudged(cx, it))
    }

    fn is_unjudged(&self, cx: &Env, candidate: &Candidate) -> bool {
        let (block, members) = (candidate.header.id(), cx.members);
        // A fast chain leaves a slot behind while its block is still owed.
        let is_outrun = || {
            block.slot < members.oldest_slot()
                && !candidate.vouchers.is_empty()
                && cx.now + LEAST_LEFT <= candidate.owed_until
                && !self.ledger.tombstones.covers(block.root, block.slot)
        };
        let is_too_large = is_too_large(cx, candidate);
        let (entry, retention) = (self.ledger.get(block.root), &self.ledger.retention);
        let is_early = block.slot > *members.live_slots().end();
        // A follower hears only from its polls that it is behind.
        let may_be_behind = is_early && cx.is_follower() && !candidate.vouchers.is_empty();
        (is_too_large || !is_early || may_be_behind)
            && members.schedule_of(block.slot).is_some()
            && members
                .has_slot(block.slot, &block.proposer)
                .is_none_or(|has| has && (is_too_large || may_be_behind || is_outrun()))
            && (retention.is_owed(cx.now, Some(block.slot), candidate.owed_until)
                || entry
                    .is_some_and(|it| it.leases_of(block).any(|it| it.is_owed(cx.now, retention))))
            && entry.and_then(|entry| entry.accepted(block)).is_none()
    }

    /// A header that repeats an accepted one's bytes must not withhold that from followers.
    fn proof_against(&self, cx: &Env, candidate: &Candidate) -> Proof {
        let entry = self.ledger.get(candidate.header.id().root);
        entry.and_then(|it| it.header(cx.members)).map_or(Proof::Denial, |_| Proof::Latest)
    }

    fn rules_out(&self, cx: &Env, candidate: &Candidate, since: Time, proof: Proof) -> bool {
        if !cx.is_follower() {
            // A block that is only too large for this node may be its slot's, so its proposer's word has weight.
            return self.is_ruled_out(cx, candidate, since, is_too_large(cx, candidate), proof);
        }
        // One honest upstream is enough, and it may be the one that lists the header.
        let mut lists = self.repairing.blocks.since(since);
        candidate.listers.is_empty()
            && lists.any(|it| !it.1.unproven.contains(candidate.header.slot))
    }

    /// True if one of a follower's upstreams has no doubt of a header's slot, and does not list it.
    fn is_omitted_upstream(&self, cx: &Env, candidate: &Candidate) -> bool {
        cx.is_follower()
            && self.repairing.blocks.since(candidate.seen_at).any(|(peer, list)| {
                !list.unproven.contains(candidate.header.slot)
                    && !candidate.listers.contains(peer.0)
            })
    }

    /// Begins to settle each header for this node's followers, and gives the slots of those that it cannot list.
    /// A block that is only too large is settled in any case, since its verdict event may be due.
    pub(super) fn dispute_for_followers(&mut self, cx: &Env) -> Slots {
        let has_followers = cx.links.all.iter().any(|link| links::is_follower(link.peer));
        let is_open = |it: &&Candidate| {
            let block = it.header.id();
            !it.is_ruled_out
                && (has_followers || is_too_large(cx, it))
                && (block.slot < cx.members.slot() || cx.now - it.seen_at >= NAMING_TIME)
                && self.is_unjudged(cx, it)
        };
        let (mut slots, mut ruled_out) = (Slots::NONE, Vec::new());
        for (nth, it) in
            Vec::from_iter(self.candidates.iter().filter(is_open)).into_iter().enumerate()
        {
            if nth < WEIGHED_AT_ONCE
                && self.rules_out(cx, it, it.seen_at, self.proof_against(cx, it))
            {
                ruled_out.push(it.header);
            } else {
                let block = it.header.id();
                if self.ledger.get(block.root).is_none_or(|it| it.leases_of(block).next().is_none())
                {
                    slots = slots.join(Slots::only(block.slot));
                }
                self.repairing.reading.dispute(cx.now, it.header.slot, it.seen_at);
            }
        }
        ruled_out.iter().for_each(|header| self.candidates.rule_out(header));
        slots
    }
}

fn is_too_large(cx: &Env, candidate: &Candidate) -> bool {
    candidate.header.commitment.layout().block_bytes() > cx.config.max_block_bytes
        && !candidate.vouchers.is_empty()
}

//! Decides which of the blocks that peers list this node keeps.
//!
//! Unasked, a node keeps only a block that its scheduled proposer has signed, or that over a third of the stake
//! lists. A block of an expired slot always needs that third, and its copy is listed only for as long as those
//! peers still owed it. Otherwise nodes would renew each other's copies for ever.
//!
//! Where the listers may all be liars and the node can hear no more, it keeps the block in a bounded room. It accepts
//! the header only if that is scheduled. Otherwise it does not give it or sign for it, and lists it as unvouched.
//! Such a listing helps a peer to keep the block, and never to accept the header.

mod prolonged;

use std::sync::Arc;
use std::time::Duration;

use swell_types::quorum::{self, Weight};
use swell_types::seam::Command;
use swell_types::{Claim, ClaimKey, Dropped, Epoch, Header, IndexSet, PeerId, Slot};

use super::Keeper;
use super::headers::claim_room;
use super::repairing::Round;
use super::supplies::weight;
use crate::cx::Cx;
use crate::ledger::Entry;
use crate::repair::{Candidate, Fate};
use crate::view::MAX_LEAD_RETENTIONS;

/// A block of an expired slot is not worth a fetch with less than this left.
pub(super) const LEAST_LEFT: Duration = Duration::from_secs(1);

/// How much the listers of a candidate can be trusted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Support {
    TooLittle,
    /// They may all lie, but this node can hear no more: it is a follower, or its own stake completes the third.
    Likely,
    /// They are those on whom this node must rely: all of a follower's upstreams, or over two thirds of the
    /// others beside a node that has most of the stake.
    ReliedOn,
    IncludesHonest,
}

/// True if a past slot may have had a validator set that this node was in, and was not given again after a wipe.
/// It then cannot know its lane, and keeps the whole block. That is needless if the set that it knows is no older than
/// the listers' set, which begins at `set_from`, and has all the listers, and over two thirds of today's stake.
pub(super) fn may_lack_set(
    cx: &Cx,
    slot: Slot,
    set_from: Slot,
    listers: impl IntoIterator<Item = PeerId>,
) -> bool {
    let current = cx.members.current_epoch();
    let explains_all = |epoch: &Arc<Epoch>| {
        epoch.first_slot() >= set_from
            && listers.into_iter().all(|peer| epoch.validator(peer).is_some())
            && Weight::of(current, quorum::validators(epoch)).is_supermajority()
    };
    slot < current.first_slot()
        && !cx.members.is_outside()
        && !cx.members.epoch_of(slot).is_some_and(explains_all)
}

impl Keeper {
    /// Judges the candidates again, since the slot, a proposer or a set has changed.
    pub(super) fn judge_candidates(&mut self, cx: &mut Cx) {
        let slots = cx.members.oldest_slot()..=*cx.members.live_slots().end();
        let is_caught_up = cx.view.is_caught_up(cx.members);
        let is_due = |it: &&Candidate| {
            let slot = it.header.slot;
            (slots.contains(&slot) && cx.members.is_proposer(slot, &it.header.proposer))
                || (slot > *slots.end()
                    && is_caught_up
                    && self.ledger.get(it.header.id().root).is_none())
        };
        for candidate in Vec::from_iter(self.candidates.iter().filter(is_due).cloned()) {
            let header = candidate.header;
            if self.judge(cx, &header) {
                cx.command(Command::Header { header: Box::new(header), age: None });
                let is_old = header.slot < self.repairing.first_attended_slot;
                let is_awaited = self.repairing.round == Round::Listing || is_old;
                for peer in candidate.listers() {
                    self.jobs.on_listed(cx.now, header.commitment.root(), peer, is_awaited);
                }
            }
        }
    }

    /// Makes a claim of a candidate if that is justified, and says whether it did.
    pub(super) fn judge(&mut self, cx: &mut Cx, header: &Header) -> bool {
        let Some(candidate) = self.candidates.get(header) else { return false };
        let (header, root) = (*candidate.header, header.commitment.root());
        if self.is_accepted(&header) {
            self.candidates.remove(&header);
            return false;
        }
        let is_expired = header.slot < cx.members.calendar().oldest_for_clients(cx.frontier());
        let objection = self.objection(cx, &header);
        let (left, support) = (candidate.owed_until - cx.now, self.support(cx, candidate));
        let is_early = header.slot > *cx.members.live_slots().end();
        let has_slot = cx.members.has_slot(header.slot, &header.proposer);
        // Only an honest lister shows that the chain has been in a slot that this node has yet to reach.
        let is_accepted = support == Support::IncludesHonest
            || self.ledger.get(root).is_some_and(|entry| entry.accepted(header.id()).is_some())
            || (!is_early
                && has_slot.unwrap_or(
                    support == Support::ReliedOn || header.proposer == cx.members.key(),
                ));
        if !is_expired && objection.is_none() {
            self.accept(cx, header);
            return true;
        }
        let key = ClaimKey::Copied(header.slot, header.proposer);
        let copy = self.ledger.get(root).and_then(|entry| entry.lease(key));
        let was_deleted = self.ledger.tombstones.covers(root, header.slot);
        let is_over = is_expired && (left < LEAST_LEFT || was_deleted);
        let epoch = cx.members.schedule_of(header.slot);
        // A pin may become the last copy, and an emptied node hears of a block only by its header.
        let is_pinned = self.ledger.get(root).is_some_and(Entry::has_pin);
        let is_for_others = !cx.is_follower()
            && !is_pinned
            && !may_lack_set(cx, header.slot, candidate.set_from, candidate.listers())
            && epoch.is_some_and(|epoch| {
                epoch.find(&cx.members.key()).is_none()
                    && epoch.may_propose(header.slot, &header.proposer)
            });
        let is_skipped = self.may_skip(cx, &header);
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
                self.accept_copy(cx, &header);
            }
            self.candidates.set_fate(&header, Fate::Settled);
            return false;
        }
        if is_for_others {
            // This node owes no chunk of the block, but it gives the header. Liars must not renew an expired one.
            let is_kept = support > Support::TooLittle && !self.is_full(cx);
            self.candidates.set_fate(&header, Fate::Settled);
            if is_kept {
                let claim = Claim::Copied { header, left_ms: left.as_millis() as u64, is_accepted };
                self.ledger.claim_header(cx.now, header.commitment, claim);
                self.review(cx, root);
            }
            return is_kept;
        }
        // A chain that replays has been further. A header beyond that would keep its block for ever.
        let reached = cx.view.poll.filter(|_| !cx.is_follower()).map_or(0, |poll| poll.reached);
        let is_far = is_early && header.slot > *cx.members.calendar().live(reached).end();
        let is_justified = match support {
            Support::IncludesHonest => true,
            Support::Likely | Support::ReliedOn => {
                // A proposer's own word adds no root to its slot.
                let is_seconded = || {
                    candidate.vouchers().any(|it| {
                        cx.is_follower() || cx.members.key_of(it) != Some(header.proposer)
                    })
                };
                !is_far
                    && (objection != Some(Dropped::ExtraRoot) || is_seconded())
                    && (objection != Some(Dropped::OversizedHeader)
                        || (cx.is_follower() && support == Support::ReliedOn))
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
            Support::IncludesHonest => !self.is_full(cx),
            _ => {
                self.ledger.claim_count() < claim_room(cx) / 2
                    && self.take_on_trust(cx, header.proposer, root, weight(cx, header.commitment))
            }
        };
        self.candidates.set_fate(&header, if has_room { Fate::Settled } else { Fate::NoRoom });
        let is_in_turn = has_slot != Some(false)
            && epoch.is_some_and(|epoch| epoch.may_propose(header.slot, &header.proposer));
        let is_ordinary = is_in_turn && !is_expired && !is_early;
        if has_room && is_accepted && is_skipped {
            self.skip(cx, header, left);
        } else if has_room && is_accepted && is_ordinary {
            self.accept(cx, header);
        } else if has_room {
            self.claim_copy(cx, header, left.as_millis() as u64, is_accepted);
        }
        has_room
    }

    /// Accepts the header of a copy that has rested on too few peers' word, if there is one.
    pub(super) fn accept_copy(&mut self, cx: &mut Cx, &header: &Header) {
        let (block, key) = (header.id(), ClaimKey::Copied(header.slot, header.proposer));
        let entry = self.ledger.get(block.root).filter(|entry| entry.accepted(block).is_none());
        if let Some(lease) = entry.and_then(|entry| entry.lease(key)) {
            self.claim_copy(
                cx,
                header,
                lease.whole_term(cx.now, &self.ledger.retention).left_ms,
                true,
            );
        }
    }

    /// Judges the disk's copies whose headers are not accepted. Format 4 has no others, and has them for any slot.
    pub(super) fn judge_copies(&mut self, cx: &mut Cx) {
        let (calendar, reached) = (cx.members.calendar(), self.expiry.reached.max(cx.frontier()));
        let first_far = calendar.after(reached, MAX_LEAD_RETENTIONS * calendar.retained());
        let claims = self.ledger.entries().flat_map(|entry| entry.claims());
        let doubted = claims.filter(|it| it.header().is_none()).filter_map(Claim::signed);
        for header in Vec::from_iter(doubted.copied()) {
            if header.slot >= first_far {
                let key = ClaimKey::Copied(header.slot, header.proposer);
                self.ledger.distrust_slot(header.commitment.root(), key);
            } else if header.slot <= *cx.members.live_slots().end()
                && cx.members.is_proposer(header.slot, &header.proposer)
            {
                self.accept_copy(cx, &header);
            }
        }
    }

    fn support(&self, cx: &Cx, candidate: &Candidate) -> Support {
        if candidate.listers.is_empty() {
            return Support::TooLittle;
        }
        if cx.is_follower() {
            // The one honest upstream may be the one that is down.
            let are_all = candidate.vouchers.len() as usize == cx.config.upstreams.len();
            return if are_all { Support::ReliedOn } else { Support::Likely };
        }
        let quorum = cx.quorum;
        let epochs =
            || std::iter::once(quorum.epoch()).chain(cx.members.epoch_of(candidate.header.slot));
        let includes_honest = |peers: &IndexSet, me: Option<PeerId>| {
            epochs().any(|it| Weight::of(it, peers.iter().map(PeerId).chain(me)).includes_honest())
        };
        let of_others = quorum.weight(&candidate.vouchers).without(quorum.epoch(), cx.members.me());
        let by_count =
            Weight::by_count(candidate.vouchers().count(), cx.members.count_others(quorum.epoch()));
        // Every certificate has the signature of a node that is a quorum by itself.
        let would_know = quorum::is_own(cx.members)
            && self.repairing.attendance.has_watched(candidate.header.slot);
        if includes_honest(&candidate.vouchers, None)
            || quorum.is_sample_carried(|it| candidate.vouchers.contains(it.0))
        {
            Support::IncludesHonest
        } else if of_others.is_supermajority() && by_count.is_supermajority() && !would_know {
            Support::ReliedOn
        } else if includes_honest(&candidate.listers, cx.members.me())
            || quorum.is_sample_carried(|it| candidate.listers.contains(it.0))
        {
            Support::Likely
        } else {
            Support::TooLittle
        }
    }
}

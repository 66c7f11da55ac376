//! Decides which of the blocks that peers list this node keeps.
//!
//! Unasked, a node keeps only a block that its scheduled proposer has signed, or that over a third of the stake
//! lists. A block of an expired slot always needs that third, and its copy is listed only for as long as those
//! peers still owed it. Otherwise nodes would renew each other's copies for ever.

use std::sync::Arc;
use std::time::Duration;

use swell_types::quorum::{self, Weight};
use swell_types::seam::Command;
use swell_types::{Claim, ClaimKey, Dropped, Epoch, Header, PeerId, Slot};

use super::Keeper;
use super::repairing::Round;
use super::supplies::weight;
use crate::cx::Cx;
use crate::repair::{Candidate, Fate};

/// A block of an expired slot is not worth a fetch with less than this left.
const LEAST_LEFT: Duration = Duration::from_secs(1);

/// How much the listers of a candidate can be trusted.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Support {
    TooLittle,
    /// They may all lie, but this node can hear no more: it is a follower, or its own stake completes the third.
    Likely,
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
                let is_awaited =
                    self.repairing.round == Round::Listing || (is_old && !cx.is_follower());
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
        let frontier = cx.frontier();
        let is_expired = header.slot < cx.members.calendar().oldest_for_clients(frontier);
        let objection = self.objection(cx, &header);
        let (left, support) = (candidate.owed_until - cx.now, self.support(cx, candidate));
        let is_vouched =
            objection == Some(Dropped::ExtraRoot) && support == Support::IncludesHonest;
        if !is_expired && (objection.is_none() || is_vouched) {
            self.accept(cx, header);
            return true;
        }
        let key = ClaimKey::Copied(header.slot, header.proposer);
        let is_copied = self.ledger.get(root).is_some_and(|entry| entry.lease(key).is_some());
        let was_deleted = self.ledger.tombstones.get(root).is_some_and(|tombstone| {
            tombstone.latest_slot.is_none_or(|latest| latest >= header.slot)
        });
        let is_over = is_expired && (left < LEAST_LEFT || was_deleted);
        let epoch = cx.members.epoch_of(header.slot);
        let is_for_others = !cx.is_follower()
            && !may_lack_set(cx, header.slot, candidate.set_from, candidate.listers())
            && epoch.is_some_and(|epoch| {
                epoch.find(&cx.members.key()).is_none()
                    && epoch.may_propose(header.slot, &header.proposer)
            });
        // A node that is behind reads the lists again when it has caught up, and can judge more of them then.
        let is_early = header.slot > *cx.members.live_slots().end();
        let may_be_behind =
            cx.view.is_behind(cx.members) || (is_early && !cx.view.is_caught_up(cx.members));
        if is_copied || is_over || may_be_behind || is_for_others {
            self.candidates.set_fate(&header, Fate::Settled);
            return false;
        }
        let is_justified = match support {
            Support::IncludesHonest => true,
            Support::Likely if objection != Some(Dropped::OversizedHeader) => {
                cx.members.held_keys().any(|&key| key == header.proposer)
            }
            _ => false,
        };
        if !is_justified {
            self.candidates.set_fate(&header, Fate::InDoubt);
            return false;
        }
        let has_room = !self.is_full(cx)
            && (support == Support::IncludesHonest
                || self.take_on_trust(cx, header.proposer, root, weight(cx, header.commitment)));
        self.candidates.set_fate(&header, if has_room { Fate::Settled } else { Fate::NoRoom });
        if has_room {
            let claim = Claim::Copied { header, left_ms: left.as_millis() as u64 };
            self.ledger.claim(cx.now, header.commitment, claim);
            self.review(cx, root);
        }
        has_room
    }

    fn support(&self, cx: &Cx, candidate: &Candidate) -> Support {
        if candidate.listers.is_empty() {
            return Support::TooLittle;
        }
        if cx.is_follower() {
            return Support::Likely;
        }
        let quorum = cx.quorum;
        let epochs =
            || std::iter::once(quorum.epoch()).chain(cx.members.epoch_of(candidate.header.slot));
        let includes_honest = |me: Option<PeerId>| {
            epochs().any(|epoch| Weight::of(epoch, candidate.listers().chain(me)).includes_honest())
        };
        if includes_honest(None) || quorum.is_sample_carried(|it| candidate.listers.contains(it.0))
        {
            Support::IncludesHonest
        } else if includes_honest(cx.members.me()) {
            Support::Likely
        } else {
            Support::TooLittle
        }
    }
}

//! When the signer claims slots. [`claims`](crate::claims) has the rules.

use swell_types::wire::grants::Intent;
use swell_types::{GuardLease, GuardMode, Hindrance, Membership, Slot, Time};

use super::{Signer, cx};
use crate::Cx;

impl Signer {
    /// False if the chain itself keeps the key's processes apart.
    pub(super) fn needs_claims(&self) -> bool {
        self.config.guard_mode != GuardMode::Local
    }

    /// True unless another process should have the key.
    pub(super) fn may_claim(&self, now: Time) -> bool {
        self.needs_claims()
            && self.inquiry(now).is_some()
            && self.claimant.intent() != Intent::None
            && self.claimant.shared.lease != GuardLease::Elsewhere
    }

    /// A mark costs other processes its slots, so only a slot that nothing else bars is claimed.
    fn wants(&self, now: Time, members: &Membership, slot: Slot) -> bool {
        self.signed(slot).is_none() && self.will_sign(now, members, slot)
    }

    /// True if a block waits only for more answers, and none so far has named another holder. Its votes then come with those
    /// answers, and not a round trip later, which behind a full queue takes seconds.
    fn may_soon_sign(&self, now: Time, members: &Membership, slot: Slot) -> bool {
        self.needs_grants()
            && self.inquiry(now).is_some_and(|it| it.has_answers())
            && self.grants.refusals.cause() == Hindrance::Asking
            && !self.grants.is_contested()
            && !self.is_used(members, slot)
    }

    /// Claims the turns that can be signed now, so that no block waits for the votes.
    pub(super) fn claim_turns(&mut self, now: Time, members: &Membership) {
        if !self.may_claim(now) {
            return;
        }
        let cx = cx!(self, now, members);
        self.claims.review(cx);
        let turns = self.claims.unclaimed_turns(cx);
        if let Some(slot) = turns.into_iter().find(|&it| self.wants(now, members, it)) {
            self.claims.claim(cx!(self, now, members), slot);
        }
    }

    /// Must come before anything is signed for `slot`: a block, or the slices of a stream.
    pub fn on_publishing(&mut self, now: Time, members: &Membership, slot: Slot) {
        if self.will_sign(now, members, slot) {
            self.claimant.last_used = self.claimant.last_used.max(Some(slot));
            let round = Some(slot).filter(|&it| it != members.calendar().before(it, 0));
            self.claimant.last_round = self.claimant.last_round.max(round);
        }
        let is_wanted = || self.wants(now, members, slot) || self.may_soon_sign(now, members, slot);
        if self.may_claim(now) && members.is_time_for(slot) && is_wanted() {
            self.claims.claim(cx!(self, now, members), slot);
        }
    }
}

//! The signing rule: what this process may sign and grant, and why not. Nothing here changes the signer.

use swell_codec::Root;
use swell_types::seam::Standing;
use swell_types::wire::grants::{Intent, Role, Taken, TwinMark};
use swell_types::{
    GuardLease, GuardMode, Hindrance, Membership, PublishError, SigningRole, Slot, Time,
};

use super::{Signer, State};
use crate::grants::grantor::Authority;
use crate::grants::taken;
use crate::grants::voters::Rivalry;
use crate::hearing::DIALLING_TIME;
use crate::inquiry::Inquiry;
use crate::slots::{coming_turns, could_sign, is_guessed};
use crate::twins::LONGEST_PAUSE;

/// What keeps this process's slots apart from those of other processes with its key.
#[derive(Clone, Copy)]
enum Arbiter {
    /// The peers' grants and evidence.
    Peers,
    /// A shared guard, which knows nothing of these slots from before its enrolment.
    Guard(Taken),
    /// The chain.
    Chain,
}

impl Signer {
    fn arbiter(&self) -> Arbiter {
        match (self.config.guard_mode, self.claimant.shared.enrolment()) {
            (GuardMode::Local, _) => Arbiter::Chain,
            (_, Some(taken)) => Arbiter::Guard(taken),
            _ => Arbiter::Peers,
        }
    }

    pub(super) fn needs_grants(&self) -> bool {
        matches!(self.arbiter(), Arbiter::Peers)
    }

    /// Checks everything but the guards, for a block or a stream, with its root if that is known.
    /// `now` must be the present, since the process may have been paused.
    pub fn may_sign(
        &self,
        now: Time,
        members: &Membership,
        slot: Slot,
        root: Option<Root>,
    ) -> Result<(), PublishError> {
        let signed = self.signed(slot);
        if let Some(other) = signed.filter(|&signed| root.is_some_and(|root| root != signed)) {
            return Err(PublishError::AlreadySigned(slot, other));
        }
        let has_won = || self.claims.has_won(slot, &self.claimant.past, members);
        let is_confirmed = || match self.arbiter() {
            _ if signed.is_some() => true,
            Arbiter::Peers => has_won() && self.grants.is_confirmed(slot, members),
            Arbiter::Guard(_) => has_won(),
            Arbiter::Chain => true,
        };
        self.check_role(now)?;
        if signed.is_none() && self.claims.has_lost(slot, &self.claimant.past, members) {
            return Err(PublishError::Hindered(Hindrance::TurnIsTaken));
        }
        let may_sign = self.will_sign(now, members, slot) && is_confirmed();
        may_sign.then_some(()).ok_or(PublishError::CatchingUp)
    }

    /// Refuses every slot if no wait would help.
    pub fn check_role(&self, now: Time) -> Result<(), PublishError> {
        match self.bar(now) {
            Some(Hindrance::Standby) => Err(PublishError::Standby),
            Some(hindrance) => Err(PublishError::Hindered(hindrance)),
            None => Ok(()),
        }
    }

    /// What keeps this process from signing anything until its twin or its operator acts.
    fn bar(&self, now: Time) -> Option<Hindrance> {
        match self.claimant.intent() {
            _ if self.is_standby(now) => Some(Hindrance::Standby),
            _ if self.claimant.ticket().is_some() => Some(Hindrance::AwaitsPromotion),
            Intent::None if self.config.guard_mode == GuardMode::Peers => {
                Some(Hindrance::KeyIsGuarded)
            }
            _ => None,
        }
    }

    /// True if this process [may sign](Self::may_sign) a slot, or will when its time has come.
    pub fn will_sign(&self, now: Time, members: &Membership, slot: Slot) -> bool {
        let (is_signed, inquiry) = (self.signed(slot).is_some(), self.inquiry(now));
        let is_allowed = match self.arbiter() {
            Arbiter::Peers if is_signed => inquiry.is_some_and(Inquiry::is_over),
            Arbiter::Peers => inquiry.is_some_and(|it| self.is_free(now, it, members, slot)),
            Arbiter::Guard(_) => self.has_asked(now) && (is_signed || !self.is_used(members, slot)),
            Arbiter::Chain => matches!(self.state, State::Inquiring(_)),
        };
        let Standing { is_behind, is_clock_ahead, is_outvoted, .. } = self.standing;
        is_allowed
            && self.claimant.intent() != Intent::None
            && self.claimant.shared.lease != GuardLease::Elsewhere
            && (is_signed || !self.is_barred(members, slot))
            && (is_signed || !self.claims.is_overdue(now, slot, members))
            && !(is_behind || is_clock_ahead || is_outvoted || members.is_in_unknown_set(slot))
            && members.has_set(slot)
    }

    /// True if this key has given `slot` up, or its voters have given that to another process.
    fn is_barred(&self, members: &Membership, slot: Slot) -> bool {
        self.claimant.has_given_up(slot) || self.claims.has_lost(slot, &self.claimant.past, members)
    }

    /// True if the grants and the evidence leave `slot` to this process.
    pub(super) fn is_free(
        &self,
        now: Time,
        inquiry: &Inquiry,
        members: &Membership,
        slot: Slot,
    ) -> bool {
        // A chain may tell no slot until it has its first block. The disk stays new, since the first slot told may be late.
        let seems_launch =
            || is_guessed(members) && inquiry.is_over() && inquiry.is_launch(members);
        self.grants.are_held(now, slot, members)
            && !self.withholds(inquiry, members, slot)
            && (!self.may_be_second_host(members) || seems_launch())
    }

    /// True if this disk has never had its key, and its first quorum need share no peer with that of another host. One peer
    /// of two is such a quorum, and may have lost its disk. Only a chain that tells its first slot goes ahead with it,
    /// since that may wait for this block for good.
    pub(super) fn may_be_second_host(&self, members: &Membership) -> bool {
        self.claimant.role == Role::New
            && (members.follows_clock() || self.start.is_launch() != Some(true))
            && self.grants.leave_room_for_twin(members)
    }

    /// True once a process with a shared guard has the evidence that it waits for. That only backs the guard up, as after
    /// a restore, so one answer will do. To dial a quorum would take longer than a takeover may.
    fn has_asked(&self, now: Time) -> bool {
        self.inquiry(now).is_some_and(|it| it.is_over() || it.has_answers())
    }

    /// True if a slot has a block, or another process may have signed one that no peer has shown.
    pub fn is_used(&self, members: &Membership, slot: Slot) -> bool {
        let is_lost = |inquiry: &Inquiry| match self.arbiter() {
            Arbiter::Peers if self.is_informed(inquiry, members, slot) => {
                self.withholds(inquiry, members, slot)
            }
            Arbiter::Peers => {
                could_sign(members.slot(), slot, members)
                    && self.start.withholds(slot, inquiry, members, &self.config)
            }
            Arbiter::Guard(taken) => {
                taken::covers(taken, slot, false, members) || inquiry.shows(slot, members)
            }
            Arbiter::Chain => false,
        };
        self.is_barred(members, slot)
            || self.signed(slot).is_some()
            || matches!(&self.state, State::Inquiring(it) if is_lost(it))
    }

    /// True if this process has the evidence and the grants by which to judge the slots of a set.
    fn is_informed(&self, inquiry: &Inquiry, members: &Membership, slot: Slot) -> bool {
        inquiry.has_verdict(slot, members) && self.grants.are_held(self.ran_at, slot, members)
    }

    /// True unless it is known that no other process has signed `slot`.
    fn withholds(&self, inquiry: &Inquiry, members: &Membership, slot: Slot) -> bool {
        let has_heard_all =
            || members.epoch_of(slot).is_some_and(|it| inquiry.has_heard_all(it, members));
        let is_free = self.grants.leave_free(slot, false, members)
            || (has_heard_all() && self.grants.leave_free(slot, true, members));
        let is_released = || self.claimant.follows_release() && self.grants.all_free(slot, members);
        !(is_free && inquiry.clears(slot, members))
            || (self.start.withholds(slot, inquiry, members, &self.config) && !is_released())
    }

    /// The inquiry, unless a pause has made its evidence stale.
    pub(super) fn inquiry(&self, now: Time) -> Option<&Inquiry> {
        let State::Inquiring(inquiry) = &self.state else { return None };
        (now - self.ran_at < LONGEST_PAUSE || inquiry.is_alone()).then_some(inquiry)
    }

    /// The root that this key is known to have signed for a slot.
    pub fn signed(&self, slot: Slot) -> Option<Root> {
        self.own.get(&slot).copied()
    }

    /// The latest slot that this key is known to have signed, apart from any that are too far ahead to be live.
    pub fn last_signed(&self, members: &Membership) -> Option<Slot> {
        self.own.range(..=members.live_slots().end()).next_back().map(|it| *it.0)
    }

    /// True once the wait for evidence is over, unless this process stands by.
    pub fn has_evidence(&self, now: Time) -> bool {
        self.inquiry(now).is_some_and(Inquiry::is_over)
    }

    /// True if this process claims its key, and has the grants that it needs at present.
    pub(super) fn has_key(&self, now: Time, members: &Membership) -> bool {
        self.bar(now).is_none() && self.grants.suffice(now, members)
    }

    /// True if this process signs its turns, or has none.
    pub fn is_ready(&self, now: Time, members: &Membership) -> bool {
        self.hindrance(now, members).is_none()
    }

    /// Why this validator does not sign its turns at present.
    pub fn hindrance(&self, now: Time, members: &Membership) -> Option<Hindrance> {
        if matches!(self.state, State::Follower) {
            return None;
        }
        let of_lease = self.config.guard_mode.id().and(match self.claimant.shared.lease {
            GuardLease::Held { .. } => None,
            GuardLease::Elsewhere => Some(Hindrance::LeaseElsewhere),
            GuardLease::Unreachable => Some(Hindrance::GuardUnreachable),
        });
        self.bar(now).or_else(|| {
            let cause = of_lease.or_else(|| match self.arbiter() {
                Arbiter::Peers => self.hindrance_by_peers(now, members),
                Arbiter::Guard(_) => (!self.has_asked(now)).then_some(Hindrance::Asking),
                Arbiter::Chain => None,
            });
            // An operator takes the next node down once this one is ready, and its marks are then needed.
            let voter = &self.witness.grantor.voter;
            let is_guarded = self.config.guard_mode.id().is_some();
            let is_refilling = voter.is_refilling(now)
                || (is_guarded && voter.has_live_gap(members) && !self.has_evidence(now));
            let cause = cause.or_else(|| self.hindrance_by_claims(now, members));
            let cause = cause.or(is_refilling.then_some(Hindrance::Asking))?;
            let is_clear = cause == Hindrance::GuardUnreachable || self.hears_quorum(now, members);
            Some(if is_clear { cause } else { Hindrance::NoQuorum })
        })
    }

    /// A process needs its evidence and its grants. By the clock it also waits until the turns that it withholds have
    /// passed. With told slots it does not, since the chain may be waiting for this node.
    fn hindrance_by_peers(&self, now: Time, members: &Membership) -> Option<Hindrance> {
        let (slot, inquiry) = (members.slot(), self.inquiry(now).filter(|it| it.is_over()));
        let Some(inquiry) = inquiry else { return Some(Hindrance::Asking) };
        let is_lost = |slot| self.signed(slot).is_none() && self.withholds(inquiry, members, slot);
        let is_outside = members.current_epoch().find(&members.key()).is_none();
        if !self.grants.suffice(now, members) {
            Some(match self.grants.refusals.cause() {
                Hindrance::Asking if self.grants.is_contested() => Hindrance::KeyIsContested,
                cause => cause,
            })
        } else if self.may_be_second_host(members) && !is_guessed(members) {
            Some(Hindrance::KeyIsContested)
        } else if !(is_outside || inquiry.has_verdict(slot, members) || is_guessed(members)) {
            Some(Hindrance::Asking)
        } else {
            let waits = members.follows_clock()
                && self.withholds(inquiry, members, slot)
                && coming_turns(members).any(is_lost);
            waits.then_some(Hindrance::TurnIsTaken)
        }
    }

    /// A process needs the votes for its next turn. By the clock it also waits until the turns that it has lost have passed.
    fn hindrance_by_claims(&self, now: Time, members: &Membership) -> Option<Hindrance> {
        let slot = coming_turns(members).find(|&it| self.signed(it).is_none())?;
        if self.claims.awaits_voters(now, slot, members) {
            return Some(Hindrance::Asking);
        }
        let is_lost = self.claims.has_lost(slot, &self.claimant.past, members);
        (is_lost && members.follows_clock()).then_some(Hindrance::TurnIsTaken)
    }

    fn hears_quorum(&self, now: Time, members: &Membership) -> bool {
        self.hearing.has_quorum(now) || members.count_others(members.current_epoch()) == 0
    }

    /// True if this process should take or renew its shared guard's lease. One that stands by hears peers too.
    pub fn wants_lease(&self, now: Time, members: &Membership) -> bool {
        match self.state {
            State::Inquiring(_)
                if self.claimant.twin == TwinMark::Met && self.claims.should_let_twin_try(now) =>
            {
                false
            }
            State::Inquiring(ref it) => {
                self.hears_quorum(now, members) || self.hearing.is_dialling(now, it.began_at())
            }
            State::Standby { .. } => true,
            State::Stopping { .. } | State::Follower => false,
        }
    }

    pub(super) fn rivalry(&self, now: Time) -> Rivalry {
        let has_yet_to_win = self.grants.rivalry == Rivalry::Promoted && self.grants.is_contested();
        if self.claimant.role == Role::Promoted || has_yet_to_win {
            Rivalry::Promoted
        } else if self.claimant.twin == TwinMark::Met && self.twins.has_lost_spare(now) {
            Rivalry::SilentTwin
        } else {
            Rivalry::None
        }
    }

    /// Which other validators' keys this process may grant.
    pub(super) fn authority(&self, now: Time, members: &Membership) -> Authority {
        let (shared, has_key) = (&self.claimant.shared, || self.has_key(now, members));
        let is_alone = self.twins.has_yielded(now);
        let is_allowed = match self.config.guard_mode {
            GuardMode::Shared(_) => shared.revision().is_some() || is_alone,
            _ if self.claimant.intent() == Intent::None => false,
            _ => self.claimant.twin != TwinMark::Met || is_alone || has_key(),
        };
        match is_allowed {
            true if shared.follows_other(now, has_key) => Authority::Renewals,
            true => Authority::Full,
            false => Authority::None,
        }
    }

    /// True if this process must dial more witnesses or voters than it could afford to under the proposer's cap.
    pub fn needs_many_dials(&self, now: Time, members: &Membership) -> bool {
        let Some(inquiry) = self.inquiry(now) else { return false };
        // With a shared guard a process waits for one witness only, and its voters are all that it has to dial.
        let is_taking_over =
            self.config.guard_mode.id().is_some() && now - inquiry.began_at() < DIALLING_TIME;
        inquiry.needs_many_dials(now)
            || (is_taking_over && self.claims.needs_many_dials(&self.linked, members))
    }

    /// Whether this process signs for its key, or leaves that to another. Peers cannot count on reaching a spare.
    pub fn role(&self, now: Time) -> SigningRole {
        let is_passed_over = self.claimant.shared.lease == GuardLease::Elsewhere
            && self.claimant.twin == TwinMark::Met
            && self.hearing.has_quorum(now);
        match self.is_standby(now) || self.claimant.ticket().is_some() || is_passed_over {
            true => SigningRole::Spare,
            false => SigningRole::Active,
        }
    }

    /// True while this process leaves the key's links to another.
    pub fn is_standby(&self, now: Time) -> bool {
        matches!(self.state, State::Standby { until } if now < until)
    }
}

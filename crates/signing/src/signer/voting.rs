//! What the signer tells its voter about this process. [`gap`](crate::claims::gap) has the rules.

use swell_types::wire::grants::{Intent, Role, Terms, TwinMark};
use swell_types::{GuardMode, Membership, PeerId, Time, quorum};

use super::{Signer, State, cx};
use crate::Cx;
use crate::claims::gap::Facts;
use crate::claims::last_claimed_in;
use crate::grants::lineage::Disk;
use crate::grants::voters::Voters;
use crate::slots::{is_false, is_guessed};

impl Signer {
    /// A peer has said who had this node's key last.
    pub(super) fn on_last_holder(&mut self, peer: PeerId, terms: Terms) {
        let claimant = &self.claimant;
        let is_copy = matches!(claimant.lineage.disk, Disk::Copy(_));
        self.witness.grantor.voter.gap.on_terms(peer, terms, is_copy, |it| claimant.is_own(it));
    }

    /// Opens, ends or corrects the gap in this node's marks of other keys.
    pub(super) fn review_gap(&mut self, now: Time, members: &Membership) {
        let State::Inquiring(inquiry) = &self.state else { return };
        let (claimant, standing) = (&self.claimant, &self.standing);
        let is_new = !self.config.has_run && claimant.lineage.disk == Disk::Empty;
        // In a large set that alone opens a gap, and one liar can say it. So there it counts only after the chain's first slot.
        let is_large = quorum::is_large(members.current_epoch());
        let is_late = is_new
            && self.start.is_disk_stale()
            && (!is_large || self.start.is_launch() == Some(false));
        let has_no_past = matches!(claimant.lineage.disk, Disk::Empty | Disk::Copy(_));
        let released = claimant.past.released.0.first().filter(|_| has_no_past);
        // A spare that is chosen knows of its gap already, and may reach too few peers to end its inquiry soon.
        let is_early = self.is_chosen()
            && self.witness.grantor.voter.gap.is_open()
            && inquiry.has_answers()
            && !is_guessed(members);
        let start = inquiry.start().or_else(|| is_early.then(|| inquiry.latest_start(members)));
        let start = start.filter(|_| !standing.is_behind && !standing.is_clock_ahead);
        let witnesses = Vec::from_iter(self.witness.grantor.voter.gap.witnesses_of_new_holder());
        let facts = Facts {
            has_key: self.is_chosen()
                || (claimant.intent() != Intent::None && self.grants.suffice(now, members)),
            has_evidence: inquiry.is_over() || is_early,
            // In a large set, the peers that have granted the key before are rarely among those that answer.
            is_other_disk_proven: released.is_some_and(|&it| !claimant.is_own(it))
                || (is_new && !self.own.is_empty())
                || (is_late && is_large),
            is_late,
            has_had_new_holder: !witnesses.is_empty()
                && quorum::Weight::of(members.current_epoch(), witnesses).includes_honest(),
            has_met_twin: claimant.twin == TwinMark::Met,
            last_claimed_in: start.map(|it| last_claimed_in(now, it, members)),
        };
        let mut gap = std::mem::take(&mut self.witness.grantor.voter.gap);
        gap.review(facts, || self.is_only_host(now, members));
        if gap.end().is_some_and(|it| is_false(it, members.slot(), members))
            && facts.last_claimed_in.is_some()
            && gap.is_closed()
            && inquiry.supports_slot(&self.config.seed, members)
        {
            gap.shorten(facts.last_claimed_in);
        }
        let voter = &mut self.witness.grantor.voter;
        voter.gap = gap;
        if let Some(start) = start {
            voter.presumed.on_slot_known(now, start, members);
        }
        voter.refill(cx!(self, now, members), self.claims.exempt());
    }

    /// True if the operator, a handover or a shared guard has given the key to this process. It then votes even if too many
    /// validators are down for it to get its grants.
    fn is_chosen(&self) -> bool {
        match self.config.guard_mode {
            GuardMode::Shared(_) => self.claimant.shared.revision().is_some(),
            _ => matches!(self.claimant.role, Role::Promoted | Role::Successor),
        }
    }

    /// True if no other host of this key can give votes that make up a quorum.
    fn is_only_host(&self, now: Time, members: &Membership) -> bool {
        let epoch = members.current_epoch();
        // Another host that reaches a peer which has granted the key to this process learns of that, and opens its own gap.
        let is_absent = |peer| !self.grants.is_granted_by(peer, now);
        // Only a key that reaches this process can use its vote. Another host must be what makes the absent a majority.
        let could_have_two_quorums = |key| {
            let voters = Voters::of_claims(&key, epoch);
            voters.is_majority(is_absent)
                && !voters.is_majority(|it| is_absent(it) && Some(it) != members.me())
        };
        let is_fenced = || {
            let others = || quorum::validators(epoch).filter(|&it| Some(it) != members.me());
            let present = others().filter(|&it| !is_absent(it));
            !others().any(is_absent)
                || !present.filter_map(|it| members.key_of(it)).any(could_have_two_quorums)
        };
        let has_key = || self.has_key(now, members);
        self.is_chosen()
            || self.config.guard_mode == GuardMode::Local
            || self.twins.has_yielded(now)
            || (has_key() && (quorum::is_large(epoch) || is_fenced()))
    }

    /// True while this node's votes count for no other key, since another host of its own key may be voting too.
    pub fn withholds_votes(&self) -> bool {
        self.witness.grantor.voter.gap.awaits_promotion()
    }
}

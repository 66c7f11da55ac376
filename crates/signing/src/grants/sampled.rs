//! What stands in for the voters' grants in a large set, where a process cannot afford a link to each voter.
//!
//! The process has a lease for as long as its contacts show it a quorum. If its disk is old, empty or a copy, and a witness
//! knows of an earlier holder, it revokes that holder's lease by waiting it out. With a partition or a twin in
//! sight, it turns to its voters after all.

use std::collections::BTreeMap;

use swell_types::wire::grants::{Past, Rival, Taken, Terms};
use swell_types::{Membership, PeerId, Slot, Time};

use super::{LEASE, REVOCATION, taken};
use crate::slots::is_false;

#[derive(Clone, Debug, Default)]
pub(crate) struct Sampled {
    /// True while this node's contacts show it no quorum.
    pub is_partitioned: bool,
    /// True if the disk is known to be old or new, or if many witnesses name another holder. No liar can hold up any other.
    is_heeded: bool,
    has_evidence: bool,
    lease_end: Option<Time>,
    /// What witnesses have said of earlier holders.
    said: BTreeMap<PeerId, Terms>,
    /// When a witness first said that another process has the key, and the last slot of the wait for its lease.
    revocation: Option<(Time, Slot)>,
    /// The slot in which a witness first withheld any. No liar can take a later one.
    first_in: Option<Slot>,
}

impl Sampled {
    /// The first inquiry that a quorum answers begins the lease.
    pub fn on_quorum(&mut self, now: Time) {
        self.lease_end.get_or_insert(now + LEASE);
    }

    pub fn on_terms(&mut self, now: Time, members: &Membership, peer: PeerId, terms: Terms) {
        let present = taken::present(members);
        match terms {
            Terms::Held { .. } => _ = self.revocation.get_or_insert((now, present)),
            Terms::Granted { offer, .. } if taken::rival(&offer) != Rival::None => {
                // The wait is over, but the slots that passed in it stay taken.
                if matches!(self.said.get(&peer), Some(Terms::Held { .. })) {
                    return;
                }
                self.first_in.get_or_insert(present);
            }
            _ => return,
        }
        self.said.insert(peer, terms);
    }

    /// Forgets what witnesses have guessed of the holders that are in the `past`.
    pub fn settle(&mut self, past: &Past, members: &Membership) {
        self.said.retain(|_, terms| match terms {
            Terms::Held { process, left_in, .. } => {
                !taken::is_known(past, *process, *left_in, members)
            }
            Terms::Granted { offer, .. } => {
                taken::settle(offer, past, members);
                true
            }
            _ => false,
        });
        self.revocation.take_if(|_| !self.said.values().any(|it| matches!(it, Terms::Held { .. })));
    }

    /// Many witnesses are those with over a third of the stake that has answered, which includes the `granters`.
    pub fn weigh(
        &mut self,
        is_disk_stale: bool,
        granters: impl Iterator<Item = PeerId>,
        members: &Membership,
    ) {
        let stake = |peer| u128::from(members.current_epoch().stake(peer));
        let contests = |peer: &PeerId| match self.said.get(peer) {
            Some(Terms::Granted { offer, .. }) => offer.predecessor.is_some(),
            terms => terms.is_some(),
        };
        let against: u128 = self.said.keys().copied().filter(contests).map(stake).sum();
        self.is_heeded = is_disk_stale
            || (against > 0 && 2 * against > granters.filter(|it| !contests(it)).map(stake).sum());
    }

    /// `has_evidence` is false after a pause, when the contacts show only what was before it.
    pub fn review(&mut self, now: Time, members: &Membership, has_evidence: bool) {
        self.has_evidence = has_evidence;
        if has_evidence && !self.is_partitioned {
            self.lease_end = Some(now + LEASE);
        }
        let present = taken::present(members);
        if let Some((at, last)) = &mut self.revocation {
            let is_due = now - *at < REVOCATION || is_false(*last, present, members);
            *last = if is_due { present } else { *last };
        }
        self.first_in = self.first_in.min(Some(present));
    }

    pub fn end_lease(&mut self, now: Time) {
        self.lease_end = self.lease_end.min(Some(now));
    }

    pub fn has_lease(&self, now: Time) -> bool {
        Some(now) < self.lease_end
    }

    /// True once half of the lease has passed with no quorum in sight.
    pub fn is_ending(&self, now: Time) -> bool {
        self.has_evidence && self.is_partitioned && !self.has_lease(now + LEASE / 2)
    }

    pub fn is_revoking(&self, now: Time) -> bool {
        self.is_heeded && self.revocation.is_some_and(|(at, _)| now - at < REVOCATION)
    }

    pub fn taken(&self) -> Taken {
        let said = self.said.values().filter(|_| self.is_heeded).map(|terms| match terms {
            Terms::Granted { offer, .. } => {
                taken::map(taken::of(offer, true), |it| it.min(self.first_in.unwrap_or(0)))
            }
            _ => Taken { early_in: self.revocation.map(|it| it.1), ..Taken::default() },
        });
        said.fold(Taken::default(), taken::union)
    }
}

//! What stands in for the voters' grants in a large set, where a process cannot afford a link to each voter.
//!
//! The process has a lease for as long as its contacts show it a quorum. If its disk is old or empty, and a witness
//! knows of an earlier holder, it revokes that holder's lease by waiting it out. With a partition or a twin in
//! sight, it turns to its voters after all.

use swell_types::wire::grants::{Rival, Taken, Terms};
use swell_types::{Membership, Slot, Time};

use super::{LEASE, REVOCATION, taken};
use crate::slots::is_guessed;

#[derive(Clone, Debug, Default)]
pub(crate) struct Sampled {
    /// True while this node's contacts show it no quorum.
    pub is_partitioned: bool,
    /// True if a witness has shown that the disk is old or emptied. Nobody's word alone can hold up any other disk.
    pub is_disk_stale: bool,
    has_evidence: bool,
    lease_end: Option<Time>,
    /// When a witness first said that another process has the key.
    held_at: Option<Time>,
    /// What witnesses have said of earlier holders.
    taken: Taken,
    /// The slot in which the first of them said so. No liar can take a later one.
    first_in: Option<Slot>,
}

impl Sampled {
    /// The first inquiry that a quorum answers begins the lease.
    pub fn on_quorum(&mut self, now: Time) {
        self.lease_end.get_or_insert(now + LEASE);
    }

    pub fn on_terms(&mut self, now: Time, members: &Membership, terms: Terms) {
        let present = taken::present(members);
        match terms {
            Terms::Held { .. } => self.held_at = self.held_at.or(Some(now)),
            Terms::Granted { taken: said, rival } if rival != Rival::None => {
                self.first_in.get_or_insert(present);
                let Taken { until, early_in, lost_in } = &mut self.taken;
                *until = (*until).max(said.until.min(self.first_in));
                *early_in = (*early_in).max(said.early_in.min(self.first_in));
                *lost_in = (*lost_in).max(said.lost_in.min(self.first_in));
            }
            _ => {}
        }
    }

    /// `has_evidence` is false after a pause, when the contacts show only what was before it.
    pub fn review(&mut self, now: Time, members: &Membership, has_evidence: bool) {
        self.has_evidence = has_evidence;
        if has_evidence && !self.is_partitioned {
            self.lease_end = Some(now + LEASE);
        }
        if self.held_at.is_some_and(|at| now - at < REVOCATION) {
            let present = taken::present(members);
            self.taken.early_in = self.taken.early_in.max(Some(present));
        }
        if !is_guessed(members) {
            self.first_in = self.first_in.min(Some(members.slot()));
        }
        self.taken = taken::corrected(self.taken, members);
    }

    pub fn has_lease(&self, now: Time) -> bool {
        Some(now) < self.lease_end
    }

    /// True once half of the lease has passed with no quorum in sight.
    pub fn is_ending(&self, now: Time) -> bool {
        self.has_evidence && self.is_partitioned && !self.has_lease(now + LEASE / 2)
    }

    pub fn is_revoking(&self, now: Time) -> bool {
        self.is_disk_stale && self.held_at.is_some_and(|at| now - at < REVOCATION)
    }

    pub fn taken(&self) -> Taken {
        if self.is_disk_stale { self.taken } else { Taken::default() }
    }
}

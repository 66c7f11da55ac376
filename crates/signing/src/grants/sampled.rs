//! What stands in for the voters' grants in a large set, where a process cannot afford a link to each voter.
//!
//! The process has a lease for as long as its contacts show it a quorum. If its disk is old or empty, and a witness
//! knows of an earlier holder, it revokes that holder's lease by waiting it out. With a partition or a twin in
//! sight, it turns to its voters after all.

use swell_types::wire::grants::{Taken, Terms};
use swell_types::{Membership, Slot, Time};

use super::{LEASE, REVOCATION, taken};
use crate::slots::is_guessed;

#[derive(Clone, Debug, Default)]
pub(crate) struct Sampled {
    /// True while this node's contacts show it no quorum.
    pub is_partitioned: bool,
    /// True if a witness has shown that the disk is old or emptied. Nobody's word alone can hold up any other disk.
    pub is_disk_stale: bool,
    lease_end: Time,
    /// When a witness first said that another process has the key, and the last slot in which that can have signed.
    held: Option<(Time, Slot)>,
    /// The slots in which a witness first named an earlier holder: on another socket, and on this one.
    replaced_in: Option<Slot>,
    lost_in: Option<Slot>,
}

impl Sampled {
    pub fn new(now: Time) -> Self {
        Self { lease_end: now + LEASE, ..Self::default() }
    }

    pub fn on_terms(&mut self, now: Time, members: &Membership, terms: Terms) {
        let present = if is_guessed(members) { Slot::MAX } else { members.slot() };
        match terms {
            Terms::Held => _ = self.held.get_or_insert((now, present)),
            Terms::Granted { taken, is_contested: true } => {
                let is_lost = taken.lost_in >= taken.early_in.max(taken.until);
                if is_lost { &mut self.lost_in } else { &mut self.replaced_in }
                    .get_or_insert(present);
            }
            _ => {}
        }
    }

    /// `has_evidence` is false after a pause, when the contacts show only what was before it.
    pub fn review(&mut self, now: Time, members: &Membership, has_evidence: bool) {
        if has_evidence && !self.is_partitioned {
            self.lease_end = now + LEASE;
        }
        let Taken { until, early_in, lost_in } = taken::corrected(
            Taken {
                until: self.held.map(|it| it.1),
                early_in: self.replaced_in,
                lost_in: self.lost_in,
            },
            members,
        );
        (self.replaced_in, self.lost_in) = (early_in, lost_in);
        if let Some(((at, slot), corrected)) = self.held.as_mut().zip(until) {
            *slot = if now - *at < REVOCATION { corrected.max(members.slot()) } else { corrected };
        }
    }

    pub fn has_lease(&self, now: Time) -> bool {
        now < self.lease_end
    }

    /// True once half of the lease has passed with no quorum in sight.
    pub fn is_ending(&self, now: Time) -> bool {
        self.is_partitioned && !self.has_lease(now + LEASE / 2)
    }

    pub fn is_revoking(&self, now: Time) -> bool {
        self.is_disk_stale && self.held.is_some_and(|(at, _)| now - at < REVOCATION)
    }

    pub fn taken(&self) -> Taken {
        let early_in = self.replaced_in.max(self.held.map(|it| it.1));
        let taken = Taken { until: None, early_in, lost_in: self.lost_in };
        if self.is_disk_stale { taken } else { Taken::default() }
    }
}

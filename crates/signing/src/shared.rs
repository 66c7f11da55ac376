//! What a process knows of its key's shared guard.
//!
//! The guard gives each slot to one block, so processes that share it need no grants to keep apart. It knows nothing of
//! processes without it. So the key is *enrolled* once: a process waits for a quorum's grants, as an unguarded one would.
//! That ends every unguarded lease, and the voters then refuse unguarded claims. The guard stores the slots that
//! those grants withheld.

use swell_types::wire::grants::Taken;
use swell_types::{Enrolment, GuardLease, Membership, Time};

use crate::REVOCATION;
use crate::grants::taken;
use crate::slots::is_guessed;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SharedGuard {
    pub lease: GuardLease,
    stage: Stage,
    /// When this process last got the lease.
    leased_at: Time,
    /// When a voter last said that another disk has had the key.
    contested_at: Option<Time>,
}

#[derive(Clone, Copy, Debug, Default)]
enum Stage {
    /// Neither the guard nor this process has an enrolment.
    #[default]
    New,
    Enrolled(Taken),
    /// Voters have given the key to an unguarded process since the guard's enrolment, which no longer counts.
    Overruled,
}

impl SharedGuard {
    pub fn on_lease(&mut self, now: Time, lease: GuardLease) {
        if std::mem::replace(&mut self.lease, lease) != lease {
            self.leased_at = now;
        }
    }

    /// The revision of the lease, if this process has it.
    pub fn revision(&self) -> Option<u64> {
        if let GuardLease::Held { revision } = self.lease { Some(revision) } else { None }
    }

    /// Takes the enrolment that the guard has stored.
    pub fn on_stored(&mut self, enrolment: Enrolment) {
        if !matches!(self.stage, Stage::Overruled) {
            let known = self.enrolment().unwrap_or_default();
            self.enrol(taken::union(known, enrolment.taken));
        }
    }

    pub fn enrol(&mut self, taken: Taken) {
        self.stage = Stage::Enrolled(taken);
    }

    /// Cuts back an enrolment that was made in a false slot, which would stop the key until then. Gives the one to store.
    pub fn correct(
        &mut self,
        members: &Membership,
        is_slot_true: impl FnOnce() -> bool,
    ) -> Option<Enrolment> {
        let known = self.enrolment().filter(|_| !is_guessed(members))?;
        let taken = taken::corrected(known, members.slot(), members);
        (taken != known && is_slot_true()).then(|| {
            self.enrol(taken);
            Enrolment { taken }
        })
    }

    pub fn overrule(&mut self) {
        self.stage = Stage::Overruled;
    }

    /// What unguarded processes may have signed, once the key is enrolled.
    pub fn enrolment(&self) -> Option<Taken> {
        if let Stage::Enrolled(taken) = self.stage { Some(taken) } else { None }
    }

    /// Only a guard that has answered may bind a key, or a wrong address in a config would lock the key.
    pub fn may_claim(&self) -> bool {
        self.enrolment().is_some() || self.revision().is_some()
    }

    pub fn on_contested(&mut self, now: Time) {
        self.contested_at = Some(now);
    }

    /// True while other keys may have leases from an earlier holder of the guard's lease. There is no such holder if
    /// this process `has_grants`, and none of them has named another disk.
    pub fn follows_other(&self, now: Time, has_grants: impl Fn() -> bool) -> bool {
        let is_contested = self.contested_at.is_some_and(|at| now - at < REVOCATION);
        self.enrolment().is_some()
            && now - self.leased_at < REVOCATION
            && (is_contested || !has_grants())
    }
}

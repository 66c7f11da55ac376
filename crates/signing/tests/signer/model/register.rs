//! The model's shared guard: a register of slots, an enrolment and a lease.

use std::collections::BTreeSet;
use std::time::Duration;

use swell_types::{Enrolment, GuardLease, GuardNews, Slot, Time};

const LEASE: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Default)]
pub struct Register {
    slots: BTreeSet<Slot>,
    pub enrolment: Option<Enrolment>,
    /// The host and the process that have the lease, and when it ends.
    holder: Option<((usize, u8), Time)>,
    revision: u64,
    /// The hosts that cannot reach the guard.
    unplugged: BTreeSet<usize>,
}

impl Register {
    pub fn toggle(&mut self, host: usize) {
        self.unplugged = &self.unplugged ^ &[host].into();
    }

    pub fn plug_all(&mut self) {
        self.unplugged.clear();
    }

    /// True if a host's transaction for a new block would succeed.
    pub fn is_free(&self, host: usize, slot: Slot) -> bool {
        !self.unplugged.contains(&host) && !self.slots.contains(&slot)
    }

    pub fn take(&mut self, slot: Slot) {
        self.slots.insert(slot);
    }

    /// What a process learns when it asks the guard, and takes or renews the lease if it `wants` that.
    pub fn poll(&mut self, now: Time, process: (usize, u8), wants: bool) -> Vec<GuardNews> {
        if self.unplugged.contains(&process.0) {
            return vec![GuardNews::Lease(GuardLease::Unreachable)];
        }
        self.holder.take_if(|it| it.1 <= now);
        if wants && self.holder.is_none_or(|it| it.0 == process) {
            self.revision += u64::from(self.holder.replace((process, now + LEASE)).is_none());
        }
        let lease = match self.holder {
            Some((holder, _)) if holder == process => GuardLease::Held { revision: self.revision },
            _ => GuardLease::Elsewhere,
        };
        self.enrolment
            .map(GuardNews::Enrolled)
            .into_iter()
            .chain([GuardNews::Lease(lease)])
            .collect()
    }
}

//! Claims that were saved under a longer retention than this process has. They keep that one.

use std::time::Duration;

use swell_codec::Root;
use swell_types::{ClaimKey, Time};

use super::{Ledger, PINS};
use crate::Promise;

impl Ledger {
    pub fn promise(&self) -> Promise {
        let calendar = self.retention.calendar();
        Promise {
            slots: calendar.span(calendar.kept()),
            time: self.retention.kept(),
            is_timed: !self.retention.promised().is_zero(),
        }
    }

    /// The disk has given the retention and the age of each of a root's claims.
    pub fn on_promised(
        &mut self,
        now: Time,
        root: Root,
        claims: Vec<(ClaimKey, Promise, Duration)>,
    ) {
        let own = self.promise();
        for (key, promise, age) in claims.into_iter().filter(|it| own.longer(it.1) != own) {
            let extra_slots = promise.slots.saturating_sub(own.slots);
            self.extra_slots.insert(extra_slots);
            let Some(entry) = self.get(root) else { return };
            let Some(mut lease) = entry.lease(key).cloned() else { continue };
            lease.extra_slots = extra_slots;
            lease.is_timed |= promise.is_timed;
            lease.kept_until = now + promise.time.saturating_sub(age);
            if PINS.contains(&key) && !self.retention.promised().is_zero() {
                lease.owed_until = lease.kept_until;
            }
            self.insert(entry.commitment, lease);
        }
    }
}

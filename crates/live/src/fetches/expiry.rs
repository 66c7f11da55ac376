//! A backlog that expires faster than it comes.
//!
//! The first root in line is also the first to expire. Once expiry has overtaken the line, each fetch would begin just
//! before its holders delete the block, and none would finish. So the roots that have less time left than a fetch takes go last.
//! That begins only when a client has lost a block in this way, since a chain may have no use for the later ones without it.

use std::ops::Range;
use std::time::Duration;

use crate::{Membership, Slot, Time};

#[derive(Default)]
pub(super) struct Expiry {
    /// How long clients' old blocks have lately taken, from the start of their fetches.
    fetch_time: Duration,
    /// The slots whose blocks would expire before they had come.
    doomed: Range<Slot>,
}

impl Expiry {
    pub fn on_fetched(&mut self, took: Duration) {
        self.fetch_time = (self.fetch_time + took) / 2;
    }

    /// Takes in the slots of the blocks that clients wait for. The newest is never doomed, so the link is not left idle.
    pub fn review(&mut self, now: Time, members: &Membership, wanted: &[Slot]) {
        let calendar = members.calendar();
        let heights = self.fetch_time.div_duration_f64(members.slot_duration()) as u64;
        let oldest = calendar.oldest_for_clients(members.slot());
        let expired = calendar.before(oldest, heights)..oldest;
        let is_overtaken =
            !members.stands_still(now) && wanted.iter().any(|slot| expired.contains(slot));
        let newest = wanted.iter().copied().max().filter(|_| is_overtaken);
        self.doomed = expired.start..calendar.after(oldest, heights).min(newest.unwrap_or(0));
    }

    pub fn is_doomed(&self, slot: Slot) -> bool {
        self.doomed.contains(&slot)
    }
}

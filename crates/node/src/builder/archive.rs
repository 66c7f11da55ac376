//! Recognises an archive's directory that has no mark of its term. Earlier releases wrote none.
//!
//! Such a directory has a block that any other follower would have deleted: it is past the retention under which it
//! was saved, both in slots and in running time. The term itself is unknown, so the node keeps all until it is told one.

use std::collections::BTreeSet;
use std::time::Duration;

use swell_protocol::custody::{self, DiskNews};
use swell_protocol::{Calendar, ClaimKey, Input, Slot};

/// A node deletes a claim within this long of its end.
const DELETION_TIME: Duration = Duration::from_millis(500);

/// How far the directory's last process had come.
pub struct LastRun<'a> {
    pub calendar: Calendar,
    /// The slot by which its blocks expired.
    pub slot: Slot,
    /// The slots of its blocks, if a chain told it the slots. A long gap may have been a jump, which delays deletion.
    pub told: Option<&'a BTreeSet<Slot>>,
}

impl LastRun<'_> {
    /// True if the store's first news shows a block that only an archive would still have.
    pub fn was_archive(&self, news: &[Input]) -> bool {
        let news = || {
            news.iter().filter_map(|input| match input {
                Input::Custody(custody::Input::Disk(news)) => Some(news),
                _ => None,
            })
        };
        // A deleted claim comes back with its segment, if the root has no tombstone.
        let deleted_before = news().fold(0, |first, news| match news {
            DiskNews::DeletedBefore(slot) => first.max(*slot),
            _ => first,
        });
        let mut claims = news().flat_map(|news| match news {
            DiskNews::Promised(_, claims) => &claims[..],
            _ => &[],
        });
        // The slot of a clock has moved on since that process ended.
        let reached = news().fold(self.slot, |last, news| match news {
            DiskNews::Reached(slot) => last.min(*slot),
            _ => last,
        });
        let last_gap = self.last_gap();
        claims.any(|&(key, promise, age)| {
            let ClaimKey::Published(slot, _) = key else { return false };
            let last_slot = self.calendar.after(slot.saturating_add(promise.slots), 2);
            let retentions = if last_gap > Some(slot) { 3 } else { 1 };
            !promise.may_be_longer
                && slot >= deleted_before
                && last_slot < reached
                && age > promise.time * retentions + DELETION_TIME
        })
    }

    /// The slot at the end of the latest gap that may have been a jump.
    fn last_gap(&self) -> Option<Slot> {
        let slots = Vec::from_iter(self.told?.range(..self.slot).copied().chain([self.slot]));
        let is_far = |pair: &&[Slot]| {
            self.calendar.distance(pair[0], pair[1]) > self.calendar.retained() / 4
        };
        slots.windows(2).rfind(is_far).map(|pair| pair[1])
    }
}

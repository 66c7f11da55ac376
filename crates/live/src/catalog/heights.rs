//! Counting the heights that run a lease down, where a chain tells the slots.
//!
//! A told height may be history: the node is behind, cut off, or replaying. So what is counted is the
//! *frontier*, the latest slot that this node or an honest peer has reached, and only while peers
//! [back it](super::sync).
//! A replay moves no frontier, and neither does a chain that stands still, however often the node restarts.
//! Whatever peers say, heights are counted no faster than time passes.
//!
//! A validator whose last set has expired has no peers. Heights beyond the last frontier that was backed are
//! still later than every lease that had begun by then. So it counts those, until it begins another lease.

use std::time::Duration;

use crate::{Calendar, Slot, Time};

/// A step counts for so many heights at most, and so many can be saved up by a chain that stalls.
/// A longer jump may only mean that this node has caught up.
const MAX_STEP: u32 = 2;

/// What is known of the chain at some moment.
#[derive(Clone, Copy)]
pub(crate) struct Footing {
    pub frontier: Slot,
    /// Whether peers have lately shown that the chain is no further.
    pub is_backed: bool,
    /// By how many heights this node's own slot is short of it.
    pub lag: u64,
}

impl Footing {
    /// Whether the frontier is the peers' alone. It then moves only as they answer, a leeway at a time.
    pub fn is_hearsay(self) -> bool {
        self.lag > MAX_STEP.into()
    }
}

pub(super) struct Heights {
    calendar: Calendar,
    /// The least time that a height counts for.
    pace: Duration,
    last: Footing,
    /// The last frontier that a set without this node has backed, unless a lease that counts heights has begun since.
    anchor: Option<Slot>,
    /// The heights so far in this process, and the time that they have used up.
    count: u64,
    counted_until: Time,
}

impl Heights {
    pub fn new(now: Time, slot: Slot, calendar: Calendar, pace: Duration) -> Self {
        let last = Footing { frontier: slot, is_backed: false, lag: 0 };
        Self { calendar, pace, last, anchor: None, count: 0, counted_until: now }
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn footing(&self) -> Footing {
        self.last
    }

    /// A lease that counts heights begins, or the frontier has only a set of this node's own behind it.
    pub fn drop_anchor(&mut self) {
        self.anchor = None;
    }

    /// Whether the heights from this slot on are known to have begun after every lease that counts them.
    pub fn is_after_leases(&self, slot: Slot) -> bool {
        self.anchor.is_some_and(|anchor| slot >= anchor)
    }

    /// Counts the step since the last call, if both of its ends are backed.
    pub fn observe(&mut self, now: Time, footing: Footing) {
        let (last, calendar) = (std::mem::replace(&mut self.last, footing), self.calendar);
        self.anchor = footing.is_backed.then_some(footing.frontier).or(self.anchor);
        if !(last.is_backed && footing.is_backed) {
            self.counted_until = now;
            return;
        }
        let step = calendar.distance(last.frontier, footing.frontier.max(last.frontier));
        let most = if last.is_hearsay() { calendar.leeway as u32 } else { MAX_STEP };
        self.counted_until = self.counted_until.max(now.before(self.pace * most));
        let due = (now - self.counted_until).div_duration_f64(self.pace) as u32;
        let counted = step.min(due.into());
        self.count += counted;
        self.counted_until += self.pace * counted as u32;
    }
}

//! Counting the heights that run a lease down, where a chain tells the slots.
//!
//! A told height may be history: the node is behind, cut off, or replaying. So what is counted is the
//! *frontier*, the latest slot that this node or an honest peer has reached, and only while peers back it.
//! A replay moves no frontier, and neither does a chain that stands still, however often the node restarts.
//! Whatever peers say, heights are counted no faster than time passes.

use std::time::Duration;

use crate::{Calendar, Slot, Time};

/// A step counts for so many heights at most, and so many can be saved up by a chain that stalls.
/// A longer jump may only mean that this node has caught up.
const MAX_STEP: u32 = 2;
/// All validators may replay together, and then only a block on the disk shows how far the chain had come.
/// One that is more than so many retentions ahead is taken for that of a false slot.
const LONGEST_REPLAY: u64 = 100;

/// What is known of the chain at some moment.
#[derive(Clone, Copy)]
pub(crate) struct Footing {
    pub frontier: Slot,
    /// Whether peers have lately shown that the chain is no further.
    pub is_backed: bool,
    /// Whether the frontier is the peers' alone. It then moves only as they answer, a leeway at a time.
    pub is_behind: bool,
}

pub(super) struct Heights {
    calendar: Calendar,
    /// The least time that a height counts for.
    pace: Duration,
    last: Footing,
    /// The heights so far in this process, and the time that they have used up.
    count: u64,
    counted_until: Time,
}

impl Heights {
    pub fn new(now: Time, slot: Slot, calendar: Calendar, pace: Duration) -> Self {
        let last = Footing { frontier: slot, is_backed: false, is_behind: false };
        Self { calendar, pace, last, count: 0, counted_until: now }
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn footing(&self) -> Footing {
        self.last
    }

    /// Counts the step since the last call, if both of its ends are backed. The `newest` block is of that slot.
    pub fn observe(&mut self, now: Time, footing: Footing, newest: Slot) {
        let (last, calendar) = (std::mem::replace(&mut self.last, footing), self.calendar);
        let is_replay = newest > *calendar.live(footing.frontier).end()
            && calendar.distance(newest, footing.frontier) / LONGEST_REPLAY < calendar.retained();
        if !(last.is_backed && footing.is_backed) || is_replay {
            self.counted_until = now;
            return;
        }
        let step = calendar.distance(last.frontier, footing.frontier.max(last.frontier));
        let most = if last.is_behind { calendar.leeway as u32 } else { MAX_STEP };
        self.counted_until = self.counted_until.max(now.before(self.pace * most));
        let due = (now - self.counted_until).div_duration_f64(self.pace) as u32;
        let counted = step.min(due.into());
        self.count += counted;
        self.counted_until += self.pace * counted as u32;
    }
}

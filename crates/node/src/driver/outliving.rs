//! When files that stay unread can no longer hide a block that is owed.
//!
//! That takes twice the retained heights, counted no faster than time passes, as a lease counts them.

use std::time::Duration;

use swell_protocol::Time;

/// It also takes this long, since the default retention is ten minutes at least.
const LEAST: Duration = Duration::from_mins(20);

pub struct Outliving {
    started_at: Time,
    /// How much of the time since then the heights have used up.
    counted: Duration,
    slot_duration: Duration,
    heights_left: u64,
}

impl Outliving {
    pub fn new(now: Time, slot_duration: Duration, retained: u64) -> Self {
        Self { started_at: now, counted: Duration::ZERO, slot_duration, heights_left: 2 * retained }
    }

    /// Notes that a height has begun, and says whether all from before the start has expired.
    pub fn on_height(&mut self, now: Time) -> bool {
        // A height that comes a little late leaves its time to the next, which may come early.
        let passed = now - self.started_at;
        self.counted = self.counted.max(passed.saturating_sub(2 * self.slot_duration));
        if passed >= self.counted + self.slot_duration {
            self.counted += self.slot_duration;
            self.heights_left = self.heights_left.saturating_sub(1);
        }
        self.heights_left == 0 && passed > LEAST
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chain_that_replays_its_heights_outlives_no_lease() {
        let (start, slot) = (Time::default(), Duration::from_secs(12));
        let mut outliving = Outliving::new(start, slot, 1_000);
        assert!(!(0..5_000).any(|_| outliving.on_height(start + LEAST + slot)));
        let heights = (2..).find(|&nth| outliving.on_height(start + LEAST + slot * nth));
        assert_eq!(heights, Some(1_999));
    }

    #[test]
    fn heights_that_come_a_little_early_or_late_are_all_counted() {
        let (start, slot) = (Time::default(), Duration::from_secs(6));
        let mut outliving = Outliving::new(start, slot, 200);
        let begins = |nth: u32| start + slot * nth + Duration::from_millis((nth % 2).into());
        assert_eq!((1..).find(|&nth| outliving.on_height(begins(nth))), Some(400));
    }
}

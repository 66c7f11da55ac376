//! When files that stay unread can no longer hide a block that is owed.
//!
//! That takes twice the retained heights, counted no faster than time passes, as a lease counts them.

use std::time::Duration;

use swell_protocol::Time;

/// It also takes this long, since the default retention is ten minutes at least.
const LEAST: Duration = Duration::from_mins(20);

pub struct Outliving {
    started_at: Time,
    counted_at: Time,
    slot_duration: Duration,
    heights_left: u64,
}

impl Outliving {
    pub fn new(now: Time, slot_duration: Duration, retained: u64) -> Self {
        Self { started_at: now, counted_at: now, slot_duration, heights_left: 2 * retained }
    }

    /// Notes that a height has begun, and says whether all from before the start has expired.
    pub fn on_height(&mut self, now: Time) -> bool {
        if now - self.counted_at >= self.slot_duration {
            (self.counted_at, self.heights_left) = (now, self.heights_left.saturating_sub(1));
        }
        self.heights_left == 0 && now - self.started_at > LEAST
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
        assert_eq!(heights, Some(2_000));
    }
}

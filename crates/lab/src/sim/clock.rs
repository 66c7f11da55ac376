//! A process's monotonic clock, which starts anywhere and need not keep true time.

use std::time::Duration;

use swell_protocol::Time;

const MILLION: u128 = 1_000_000;

#[derive(Clone, Copy, Debug)]
pub(super) struct Clock {
    /// What it reads at the start of the run.
    pub origin: Time,
    /// How fast it gains.
    pub drift_ppm: i32,
}

impl Clock {
    /// What it reads at a true time.
    pub fn read(self, now: Duration) -> Time {
        if self.drift_ppm == 0 {
            return self.origin + now;
        }
        self.origin + nanos(now.as_nanos() * self.speed_ppm() / MILLION)
    }

    /// The first true time at which it reads `time` or later.
    pub fn when(self, time: Time) -> Duration {
        let shown = time - self.origin;
        if self.drift_ppm == 0 {
            return shown;
        }
        nanos((shown.as_nanos() * MILLION).div_ceil(self.speed_ppm()))
    }

    fn speed_ppm(self) -> u128 {
        MILLION.saturating_add_signed(self.drift_ppm.into())
    }
}

fn nanos(count: u128) -> Duration {
    Duration::from_nanos(count.try_into().unwrap_or(u64::MAX))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_drifting_clock_has_reached_a_deadline_when_its_process_is_woken() {
        for (drift_ppm, after_1000_s) in [(100, 1_000_100), (-100, 999_900)] {
            let clock = Clock { origin: Time::from_nanos(5), drift_ppm };
            let shown = clock.read(Duration::from_secs(1000)) - clock.origin;
            assert_eq!(shown, Duration::from_millis(after_1000_s));
            let deadline = Time::from_nanos(123_456_789);
            assert!(clock.read(clock.when(deadline)) >= deadline);
            assert!(clock.read(clock.when(deadline) - Duration::from_nanos(1)) < deadline);
        }
    }
}

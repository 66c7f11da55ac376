//! How long this node's host stops it at a time, as a busy hypervisor does.
//!
//! The threads' load does not show that time, and only late timers do. The uplink idles in each stall unless its queue outlasts it.

use std::time::Duration;

use crate::Time;

/// A timer that is this late shows a stall. The pacer's usual queue outlasts a shorter one.
const LEAST: Duration = Duration::from_millis(12);
/// No queue is made for a longer stall. Routers that hold less are rare.
const LONGEST: Duration = Duration::from_millis(60);
/// Stalls recur if there were so many within this time. A single pause says nothing of the next moments.
const RECURRING: (usize, Duration) = (3, Duration::from_secs(3));
/// Once the uplink has dropped seeds, no longer queue is made for this long.
const AFTER_DROPS: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Stalls {
    /// When the last few ended, the newest first.
    ends: [Option<Time>; RECURRING.0],
    /// The longest of late. A timer is due at any point of a stall, so most are less late than their stall is long.
    peak: Duration,
    /// Until when the router is taken to hold too little for such a queue.
    shallow_until: Time,
}

impl Stalls {
    pub fn on_timer(&mut self, now: Time, lateness: Duration) {
        if lateness >= LEAST {
            self.ends.rotate_right(1);
            self.ends[0] = Some(now);
            self.peak = (self.peak * 15 / 16).max(lateness.min(LONGEST));
        }
    }

    /// The uplink has dropped seeds. If their longer queue may be why, an idle uplink costs less.
    pub fn on_drops(&mut self, now: Time) {
        if !self.expected(now).is_zero() {
            self.shallow_until = now + AFTER_DROPS;
        }
    }

    /// The length of the stalls to queue for, which is zero unless they recur and the router can hold that.
    pub fn expected(&self, now: Time) -> Duration {
        let recur = self.ends.iter().all(|end| end.is_some_and(|end| now - end < RECURRING.1));
        if recur && now >= self.shallow_until { self.peak } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{START, ms};

    #[test]
    fn stalls_are_expected_only_while_they_recur() {
        let mut stalls = Stalls::default();
        let expected = [(0, 5000), (100, 2), (200, 15), (300, 20), (3100, 0)].map(|(at, late)| {
            stalls.on_timer(START + ms(at), ms(late));
            stalls.expected(START + ms(at)).as_millis()
        });
        assert_eq!(expected, [0, 0, 0, 52, 0]);
    }
}

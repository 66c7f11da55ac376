//! The upkeep that leaves between a client's call to publish and the engine's news of it.
//!
//! No limit can stop those bytes, and nothing tells when the call began. So the block's credit pays for all that may be among them.

use std::time::Duration;

use super::credit::WINDOW;
use crate::Time;

/// A credit pays at most this share of the bytes that it would release, so that its proposer is never silenced.
const MOST_SHARE: f64 = 0.375;

#[derive(Default)]
pub(super) struct Lead {
    /// The longest that a call is taken to wait.
    delay: Duration,
    /// The upkeep of the present span of that length, and of the one before.
    spans: [usize; 2],
    began_at: Time,
    /// What those were when the cap last came into force.
    owed: usize,
}

impl Lead {
    pub fn new(delay: Duration) -> Self {
        Self { delay, ..Self::default() }
    }

    /// Upkeep has left while no cap was in force.
    pub fn on_upkeep(&mut self, now: Time, bytes: usize) {
        self.turn(now);
        self.spans[0] += bytes;
    }

    pub fn on_capped(&mut self, now: Time) {
        self.turn(now);
        self.owed = std::mem::take(&mut self.spans).iter().sum();
    }

    /// What a new credit, which releases so many bytes a second, pays for that upkeep.
    pub fn take(&mut self, release_rate: f64) -> f64 {
        (std::mem::take(&mut self.owed) as f64)
            .min(MOST_SHARE * release_rate * WINDOW.as_secs_f64())
    }

    fn turn(&mut self, now: Time) {
        let age = now - self.began_at;
        if age >= self.delay {
            let before = if age < 2 * self.delay { self.spans[0] } else { 0 };
            (self.spans, self.began_at) = ([0, before], now);
        }
    }
}

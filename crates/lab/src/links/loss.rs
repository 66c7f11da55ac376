//! Random loss on one link: independent, in runs of packets, or in outages that last for a time.

use std::time::Duration;

use rand::Rng;

use crate::plan::{Loss, LossPlace};

#[derive(Clone, Debug)]
pub(super) struct RandomLoss {
    loss: Loss,
    last_was_lost: bool,
    last_at: Duration,
}

impl RandomLoss {
    pub fn new(loss: Loss) -> Self {
        Self { loss, last_was_lost: false, last_at: Duration::ZERO }
    }

    /// Whether a packet that passes `place` at this time is lost there.
    pub fn strikes(&mut self, place: LossPlace, now: Duration, rng: &mut impl Rng) -> bool {
        if place != self.loss.place || self.loss.rate == 0.0 {
            return false;
        }
        let chance = match self.loss.burst_ms {
            Some(burst_ms) => self.chance_of_outage(now, burst_ms),
            None => self.loss.chance(self.last_was_lost),
        };
        self.last_was_lost = rng.random::<f64>() < chance;
        self.last_at = now;
        self.last_was_lost
    }

    /// The link goes down and comes up after exponential times. That is a Markov chain, which
    /// forgets its last known state at the sum of its two rates of change.
    fn chance_of_outage(&self, now: Duration, burst_ms: f64) -> f64 {
        let rate = self.loss.rate;
        let gap_ms = now.saturating_sub(self.last_at).as_secs_f64() * 1e3;
        let memory = (-gap_ms / (burst_ms * (1.0 - rate))).exp();
        rate + (f64::from(self.last_was_lost) - rate) * memory
    }
}

//! A token bucket, for pacing bytes and for limiting what a peer may ask.

use std::time::Duration;

use crate::{Time, scaled};

/// A token bucket that may go into debt. It is kept as the time at which it is next out of debt.
#[derive(Clone, Debug)]
pub struct Bucket {
    /// Units a second.
    rate: f64,
    /// How much unused time it saves up.
    depth: Duration,
    free_at: Time,
}

impl Bucket {
    /// A full bucket.
    pub fn new(rate: f64, depth: Duration) -> Self {
        Self { rate: usable(rate), depth, free_at: Time::ZERO }
    }

    /// Applies to what is spent from now on.
    pub fn set_rate(&mut self, rate: f64) {
        self.rate = usable(rate);
    }

    /// Applies to the debt too, which may have been run up at a rate that was only a guess.
    pub fn correct_rate(&mut self, now: Time, rate: f64) {
        if self.free_at > now {
            self.free_at = now + scaled(self.free_at - now, self.rate / rate);
        }
        self.set_rate(rate);
    }

    /// Forgives whatever debt would still be left at this time.
    pub fn forgive_after(&mut self, at: Time) {
        self.free_at = self.free_at.min(at);
    }

    /// When the bucket is next out of debt.
    #[inline]
    pub fn free_at(&self) -> Time {
        self.free_at
    }

    /// How many units can be spent now, if the bucket must be out of debt after `lead`.
    pub fn room(&self, now: Time, lead: Duration) -> usize {
        self.earned_in((now + lead) - self.free_at.max(now.before(self.depth)))
    }

    /// How many units it gains in this long.
    pub fn earned_in(&self, span: Duration) -> usize {
        (span.as_secs_f64() * self.rate) as usize
    }

    /// Takes `units`, even if that leaves a debt.
    pub fn spend(&mut self, now: Time, units: usize) {
        self.spend_at_rate(now, units, self.rate);
    }

    /// Takes the time that `units` need at another rate.
    pub fn spend_at_rate(&mut self, now: Time, units: usize, rate: f64) {
        let cost = Duration::from_nanos((units as f64 * 1e9 / rate) as u64);
        self.free_at = self.free_at.max(now.before(self.depth)) + cost;
    }

    /// Gives back `units` that were spent.
    pub fn refund(&mut self, units: usize) {
        self.free_at = self.free_at.before(Duration::from_secs_f64(units as f64 / self.rate));
    }

    /// Takes `units` unless the bucket is in debt, and says whether it did.
    pub fn try_spend(&mut self, now: Time, units: usize) -> bool {
        let is_free = self.free_at <= now;
        if is_free {
            self.spend(now, units);
        }
        is_free
    }
}

/// Rates are computed from what peers say, so a release build takes a wrong one for the least.
fn usable(rate: f64) -> f64 {
    debug_assert!(rate > 0.0, "a bucket that never fills");
    rate.max(f64::MIN_POSITIVE)
}

#[cfg(test)]
mod tests;

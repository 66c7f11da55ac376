//! A token bucket that can be asked when it will hold a given amount.

use crate::{Time, seconds};

/// Amounts are wire bytes, and rates are bytes a second. A negative amount is a debt.
#[derive(Clone, Copy)]
pub(super) struct Tokens {
    bytes: f64,
    counted_at: Time,
    rate: f64,
    depth: f64,
}

impl Tokens {
    pub fn new(now: Time, bytes: f64, rate: f64, depth: f64) -> Self {
        Self { bytes, counted_at: now, rate, depth }
    }

    pub fn at(&self, now: Time) -> f64 {
        (self.bytes + self.rate * (now - self.counted_at).as_secs_f64()).min(self.depth)
    }

    pub fn rate(&self) -> f64 {
        self.rate
    }

    /// When the bucket holds `level` bytes, if nothing is taken until then.
    pub fn reaches(&self, level: f64) -> Time {
        match level - self.bytes {
            ..=0.0 => Time::ZERO,
            lacking => self.counted_at + seconds(lacking / self.rate),
        }
    }

    pub fn add(&mut self, now: Time, bytes: f64) {
        (self.bytes, self.counted_at) = (self.at(now) + bytes, now);
    }

    pub fn take(&mut self, now: Time, bytes: usize) {
        self.add(now, -(bytes as f64));
    }

    pub fn set_rate(&mut self, now: Time, rate: f64) {
        self.add(now, 0.0);
        self.rate = rate;
    }

    /// A bucket that never holds more than either of two.
    pub fn min(self, other: Self, now: Time) -> Self {
        let bytes = self.at(now).min(other.at(now));
        Self::new(now, bytes, self.rate.min(other.rate), self.depth.min(other.depth))
    }
}

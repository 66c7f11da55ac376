//! The driver's clock, as the protocol sees it.

use std::ops::{Add, AddAssign, Sub};
use std::time::Duration;

/// An instant on a monotonic clock whose origin the driver chooses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(u64);

impl Time {
    /// The clock's origin.
    pub const ZERO: Self = Self(0);
    /// Later than every real instant.
    pub const NEVER: Self = Self(u64::MAX);

    /// The instant this many nanoseconds after the origin.
    #[inline]
    pub const fn from_nanos(nanos: u64) -> Self {
        Self(nanos)
    }

    /// Nanoseconds since the origin.
    #[inline]
    pub const fn as_nanos(self) -> u64 {
        self.0
    }

    /// The instant `span` earlier, or the origin.
    #[inline]
    pub fn before(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(span.as_nanos() as u64))
    }
}

/// A span from a computed number of seconds.
///
/// [`Duration::from_secs_f64`] panics on a negative, infinite or undefined number, and peers have a say in most rates
/// that such numbers come from. This gives zero for a negative or undefined one, and a year at most, which leaves
/// room for sums and products.
#[inline]
pub fn seconds(value: f64) -> Duration {
    const YEAR_S: f64 = 365.0 * 86_400.0;
    Duration::try_from_secs_f64(bounded(value, 0.0, YEAR_S)).unwrap_or_default()
}

/// A span times a computed factor, with the bounds of [`seconds`].
#[inline]
pub fn scaled(span: Duration, factor: f64) -> Duration {
    seconds(span.as_secs_f64() * factor)
}

/// A number within computed bounds. Unlike [`f64::clamp`] it never panics, and gives `least` for an undefined `value`.
#[inline]
pub fn bounded(value: f64, least: f64, most: f64) -> f64 {
    value.max(least).min(most)
}

impl Add<Duration> for Time {
    type Output = Self;

    #[inline]
    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(u64::try_from(span.as_nanos()).unwrap_or(u64::MAX)))
    }
}

impl AddAssign<Duration> for Time {
    fn add_assign(&mut self, span: Duration) {
        *self = *self + span;
    }
}

impl Sub for Time {
    type Output = Duration;

    /// The time since `earlier`, or zero if that is in fact later.
    #[inline]
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_number_makes_a_span_that_cannot_be_computed_with() {
        for odd in [f64::NAN, -1.0, f64::NEG_INFINITY] {
            assert_eq!(
                (seconds(odd), scaled(Duration::MAX, odd)),
                (Duration::ZERO, Duration::ZERO)
            );
        }
        assert!(seconds(f64::INFINITY).checked_mul(u32::MAX).is_some());
        assert_eq!(scaled(seconds(0.25), 3.0), Duration::from_millis(750));
        assert_eq!([bounded(f64::NAN, 1.0, 2.0), bounded(3.0, f64::NAN, 2.0)], [1.0, 2.0]);
    }
}

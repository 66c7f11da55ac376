//! The node's two clocks: a monotonic one for the protocol, and the wall clock for slots.
//!
//! The protocol's clock goes on while the host is suspended, which [`Instant`] does not. Every part that looks for
//! a pause of the process therefore sees a suspend too.
//!
//! Both can be made to run slow, and the wall clock can be set wrong, so that a network can be
//! rehearsed on a machine too small for it, or with validators that disagree about the time.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use rustix::time::{ClockId, clock_gettime};
use swell_protocol::{Slot, Time};

/// A longer timeout is cut to these ten years, so that no deadline overflows.
pub(crate) const MAX_TIMEOUT: Duration = Duration::from_secs(10 * 365 * 24 * 3600);

/// Where a node gets the time. Clones share their skew.
#[derive(Clone, Debug)]
pub struct Clock {
    origin: Instant,
    origin_since_boot: Duration,
    stretch: f64,
    skew_ms: Arc<AtomicI64>,
    skipped_ms: Arc<AtomicU64>,
}

impl Default for Clock {
    fn default() -> Self {
        Self::stretched(1.0)
    }
}

impl Clock {
    /// A clock on which timers and slots take `stretch` times as long. Genesis stays where it is on
    /// the wall clock, and clients' timeouts stay real.
    pub fn stretched(stretch: f64) -> Self {
        Self {
            origin: Instant::now(),
            origin_since_boot: since_boot(),
            stretch,
            skew_ms: Arc::default(),
            skipped_ms: Arc::default(),
        }
    }

    /// Puts the wall clock this far ahead, or behind. A running node notices within a second.
    pub fn set_skew_ms(&self, skew_ms: i64) {
        self.skew_ms.store(skew_ms, Ordering::Relaxed);
    }

    /// Lets this much real time pass at once, on both clocks. It is for tests of a node with no links.
    #[doc(hidden)]
    pub fn skip_ms(&self, ms: u64) {
        self.skipped_ms.fetch_add(ms, Ordering::Relaxed);
    }

    pub(crate) fn now(&self) -> Now {
        let real = Instant::now();
        Now { real, time: self.time_at(real, since_boot()) }
    }

    /// The protocol's time at these readings of the system's two monotonic clocks.
    fn time_at(&self, instant: Instant, since_boot: Duration) -> Time {
        let skipped = Duration::from_millis(self.skipped_ms.load(Ordering::Relaxed));
        let awake = instant.saturating_duration_since(self.origin);
        let real = awake.max(since_boot.saturating_sub(self.origin_since_boot)) + skipped;
        Time::from_nanos((real.as_nanos() as f64 / self.stretch) as u64)
    }

    /// How long a span of the protocol's time really lasts.
    pub(crate) fn real(&self, span: Duration) -> Duration {
        span.mul_f64(self.stretch)
    }

    /// How much of the protocol's time passes in a real span.
    pub(crate) fn protocol(&self, real: Duration) -> Duration {
        real.div_f64(self.stretch)
    }

    pub(crate) fn stretch(&self) -> f64 {
        self.stretch
    }

    fn unix_ms(&self) -> u64 {
        let now_ms = unix_ms() + self.skipped_ms.load(Ordering::Relaxed);
        now_ms.saturating_add_signed(self.skew_ms.load(Ordering::Relaxed))
    }
}

/// One moment, as the socket and as the protocol see it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Now {
    pub real: Instant,
    pub time: Time,
}

/// The time since the host started, including the time for which it was suspended.
fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
}

/// The system's wall clock.
pub fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}

/// Slots of equal length, counted from genesis. Slot 0 also covers the time before genesis.
#[derive(Clone, Debug)]
pub(crate) struct Timetable {
    clock: Clock,
    genesis_unix_ms: u64,
    slot_ms: u64,
}

impl Timetable {
    pub fn new(clock: Clock, genesis_unix_ms: u64, slot_duration: Duration) -> Self {
        let slot_ms = (clock.real(slot_duration).as_millis() as u64).max(1);
        Self { clock, genesis_unix_ms, slot_ms }
    }

    pub fn slot(&self) -> Slot {
        self.clock.unix_ms().saturating_sub(self.genesis_unix_ms) / self.slot_ms
    }

    /// The real time until `slot` begins, or zero if it has.
    pub fn until(&self, slot: Slot) -> Duration {
        let start_ms = self.genesis_unix_ms.saturating_add(slot.saturating_mul(self.slot_ms));
        Duration::from_millis(start_ms.saturating_sub(self.clock.unix_ms()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);
    const HOUR_MS: u64 = 3_600_000;

    #[test]
    fn stretch_and_skew_move_slots() {
        let genesis = unix_ms() - 9 * HOUR_MS - HOUR_MS / 2;
        assert_eq!(Timetable::new(Clock::default(), genesis, HOUR).slot(), 9);
        let clock = Clock::stretched(2.0);
        let timetable = Timetable::new(clock.clone(), genesis, HOUR);
        assert_eq!(timetable.slot(), 4);
        clock.set_skew_ms(-2 * HOUR_MS as i64);
        assert_eq!(timetable.slot(), 3);
        let time = clock.time_at(clock.origin + 2 * HOUR, clock.origin_since_boot + 2 * HOUR);
        assert_eq!(time, Time::ZERO + HOUR);
    }

    #[test]
    fn the_protocols_time_includes_a_suspend() {
        let clock = Clock::default();
        let time = clock.time_at(clock.origin + HOUR, clock.origin_since_boot + 3 * HOUR);
        assert_eq!(time, Time::ZERO + 3 * HOUR);
    }
}

//! A rate limit that keeps packets in order: a drop-tail queue, or a policer.
//!
//! Both are one number, the time at which all that was accepted will have been paid for at the
//! link's rate, and both drop a packet that would put that time too far ahead. They differ only
//! in when an accepted packet leaves. A queue holds it until it is paid for. A policer lets it go
//! at the speed of the port, so its sender sees no delay before it sees loss.

use std::time::Duration;

use super::{MIN_QUEUE_BYTES, transmission};

/// A policed link's port is this many times faster than its rate, as when 100 Mbps is sold on a
/// gigabit port.
const PORT_FACTOR: u64 = 10;

/// A rate limit behind a drop-tail queue, or a policer.
#[derive(Clone, Debug)]
pub struct Cap {
    bps: u64,
    /// The queue, or the policer's burst, as a time at the link's rate.
    depth: Duration,
    /// `depth`, or the time for [`MIN_QUEUE_BYTES`] if that is longer.
    limit: Duration,
    paid_at: Duration,
    /// For a policer, when its port will be idle.
    port_idle_at: Option<Duration>,
}

impl Cap {
    /// An idle link whose queue holds `depth` of its rate.
    pub fn new(bps: u64, depth: Duration) -> Self {
        let bps = bps.max(1);
        let limit = depth.max(transmission(MIN_QUEUE_BYTES, bps));
        Self { bps, depth, limit, paid_at: Duration::ZERO, port_idle_at: None }
    }

    /// A full token bucket that holds `burst` of its rate.
    pub fn policer(bps: u64, burst: Duration) -> Self {
        Self { port_idle_at: Some(Duration::ZERO), ..Self::new(bps, burst) }
    }

    /// Accepts a packet, and says when its last bit leaves; or drops it.
    pub fn offer(&mut self, now: Duration, wire_bytes: usize) -> Option<Duration> {
        self.paid_at = self.charge(self.paid_at, now, now, wire_bytes)?;
        let Some(port_idle_at) = self.port_idle_at else { return Some(self.paid_at) };
        self.port_idle_at = Some(port_idle_at.max(now) + self.time_for(wire_bytes));
        self.port_idle_at
    }

    /// The rule of a drop-tail queue, for a caller that keeps `paid_at` itself and may be late in
    /// offering a packet. It gives the new `paid_at`, which is when the packet leaves.
    pub fn charge(
        &self,
        paid_at: Duration,
        arrived: Duration,
        now: Duration,
        wire_bytes: usize,
    ) -> Option<Duration> {
        let paid_at = paid_at.max(arrived) + transmission(wire_bytes, self.bps);
        (paid_at <= now + self.limit).then_some(paid_at)
    }

    /// Changes the rate. Packets that are already queued leave when they were told that they would.
    pub fn set_rate(&mut self, bps: u64) {
        if bps != self.bps {
            let Self { paid_at, port_idle_at, depth, .. } = *self;
            *self = Self { paid_at, port_idle_at, ..Self::new(bps, depth) };
        }
    }

    /// How long a packet takes to leave an idle link.
    pub fn time_for(&self, wire_bytes: usize) -> Duration {
        let factor = if self.port_idle_at.is_some() { PORT_FACTOR } else { 1 };
        transmission(wire_bytes, self.bps.saturating_mul(factor))
    }
}

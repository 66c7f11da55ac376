//! The rate at which a live transfer is coming in.

use std::time::Duration;

use super::FLOWING;
use super::scheduler::DEADLINE;
use super::verified::Verified;
use crate::Time;
use crate::timing::TICK;

/// The rate is averaged over about this long, which is the time that a grant takes to act.
const AVERAGING_S: f64 = 0.2;
/// Traffic of less than this share of what brings a block by its deadline is too thin to matter.
const TRICKLE: f64 = 0.25;

/// How a live transfer is coming in. It is all zero for any other, and for one that is in.
#[derive(Clone, Copy, Default)]
pub(super) struct Inflow {
    /// Bytes a second, on average and since the measurement before.
    pub rate: f64,
    pub latest_rate: f64,
    /// The bytes that it still needs.
    pub missing: f64,
    /// When earlier blocks last filled the link ahead of it.
    pub queued_at: Time,
    measured_at: Time,
    gained_at: Time,
    excused_until: Time,
}

impl Inflow {
    /// A new transfer is taken to come as fast as it can, until it is seen not to.
    pub fn new(now: Time, held: &Verified, downlink: f64) -> Self {
        let rate = downlink.min(held.layout().block_bytes() as f64 / AVERAGING_S);
        Self { rate, missing: missing(held), measured_at: now, gained_at: now, ..Self::default() }
    }

    /// It is slow because others go first.
    pub fn excuse(&mut self, now: Time) {
        self.excused_until = now + FLOWING;
    }

    pub fn measure(&mut self, now: Time, held: &Verified) {
        let elapsed_s = (now - std::mem::replace(&mut self.measured_at, now)).as_secs_f64();
        let bytes = (std::mem::replace(&mut self.missing, missing(held)) - self.missing).max(0.0);
        self.rate = (self.rate * AVERAGING_S + bytes) / (AVERAGING_S + elapsed_s);
        self.latest_rate = bytes / elapsed_s.max(TICK.as_secs_f64());
        if bytes > 0.0 {
            self.gained_at = now;
        } else if now - self.gained_at >= FLOWING {
            self.rate = 0.0;
        }
    }

    /// How long it had gained nothing when it was last measured.
    pub fn idle(&self) -> Duration {
        self.measured_at - self.gained_at
    }

    /// Whether it will be in so soon, if it goes on as at this moment.
    pub fn ends_within(&self, span: Duration) -> bool {
        self.missing <= self.latest_rate * span.as_secs_f64()
    }

    /// Whether it brings more than a trickle, or has just been waiting its turn.
    pub fn is_coming(&self, downlink: f64) -> bool {
        self.rate > trickle(self.missing, downlink) || self.measured_at < self.excused_until
    }
}

/// The bytes that a block still needs.
pub(super) fn missing(held: &Verified) -> f64 {
    f64::from(held.layout().k().saturating_sub(held.count())) * held.layout().chunk_bytes() as f64
}

/// The rate that is too thin to matter to so many bytes, or to the `downlink`.
pub(super) fn trickle(bytes: f64, downlink: f64) -> f64 {
    TRICKLE * downlink.min(bytes / DEADLINE.as_secs_f64())
}

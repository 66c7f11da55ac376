//! How fast one upstream may send.
//!
//! Each upstream is a flow of its own, steered by the queue and the loss on its own path. So one that
//! lies in its stamps changes only its own grant. A grant grows only with valid pieces that were asked for.
//!
//! A queue stops its growth, and only loss lowers it. The queue may be at the upstream, and of a hostile
//! follower's making, who would get all that this one gave up.

use std::time::Duration;

use crate::capacity::Sample;
use crate::{Time, bounded};

/// The first grant and the least, in bytes a second.
const FIRST: f64 = 1e6;
const LEAST: f64 = 32e3;
/// The grant is reviewed after this long, if so many packets have come.
const PERIOD: Duration = Duration::from_millis(60);
const PERIOD_PACKETS: i64 = 8;
/// A pause of this length is the upstream's, and says nothing about the path.
const PAUSE: Duration = Duration::from_millis(250);
/// The grant grows while the queue is below this.
const QUEUE: Duration = Duration::from_millis(20);
/// It falls if more than one packet in this many is lost. That is well above a bad path's loss.
const LOSS_PART: i64 = 4;
/// It grows to this many times the rate of valid pieces.
const GAIN: f64 = 1.5;
/// It falls to this share of that, and by no more than the second factor at once.
const DRAIN: f64 = 0.9;
const MAX_FALL: f64 = 0.7;
/// A fall shows only after a round trip, so the next waits for this long: once round the world.
const FALL_GAP: Duration = Duration::from_millis(300);

#[derive(Default)]
struct Period {
    began_at: Time,
    valid_bytes: usize,
    arrived: i64,
    lost: i64,
    least_queue: Option<Duration>,
}

pub(super) struct Grant {
    rate: f64,
    ceiling: f64,
    period: Period,
    heard_at: Time,
    may_fall_at: Time,
}

impl Grant {
    pub fn new(ceiling: Option<f64>) -> Self {
        let ceiling = ceiling.unwrap_or(f64::INFINITY);
        let (period, heard_at, may_fall_at) = (Period::default(), Time::ZERO, Time::ZERO);
        Self { rate: FIRST.min(ceiling), ceiling, period, heard_at, may_fall_at }
    }

    pub fn set_ceiling(&mut self, ceiling: f64) {
        (self.ceiling, self.rate) = (ceiling, self.rate.max(LEAST).min(ceiling));
    }

    /// In bytes a second.
    pub fn rate(&self) -> f64 {
        self.rate
    }

    pub fn on_piece(&mut self, now: Time, sample: Sample, is_valid: bool) {
        let fresh = Period { began_at: now, ..Period::default() };
        if now - std::mem::replace(&mut self.heard_at, now) > PAUSE {
            return self.period = fresh;
        }
        let period = &mut self.period;
        period.valid_bytes += if is_valid { sample.bytes } else { 0 };
        period.arrived += 1;
        period.lost += i64::from(sample.lost);
        let queue = period.least_queue.map_or(sample.queue, |least| least.min(sample.queue));
        period.least_queue = Some(queue);
        if now - period.began_at < PERIOD || period.arrived < PERIOD_PACKETS {
            return;
        }
        let valid = period.valid_bytes as f64 / (now - period.began_at).as_secs_f64();
        let is_full = period.lost * LOSS_PART > period.arrived + period.lost;
        if is_full && now >= self.may_fall_at {
            self.rate = bounded(DRAIN * valid, MAX_FALL * self.rate, self.rate);
            self.may_fall_at = now + FALL_GAP;
        } else if !is_full && queue < QUEUE {
            self.rate = self.rate.max(GAIN * valid);
        }
        self.rate = self.rate.max(LEAST).min(self.ceiling);
        self.period = fresh;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{START, ms};

    /// The grant, in first grants, after half a second of pieces that come at the first one's rate.
    fn after(ceiling: Option<f64>, queue_ms: u64, lost: i32, is_valid: bool) -> f64 {
        let mut grant = Grant::new(ceiling);
        let sample = Sample { bytes: 1000, lost, queue: ms(queue_ms), ..Sample::default() };
        (0..500).for_each(|step| grant.on_piece(START + ms(step), sample, is_valid));
        (grant.rate() / FIRST * 100.0).round() / 100.0
    }

    #[test]
    fn it_grows_with_valid_chunks_on_a_clear_path_as_far_as_its_ceiling() {
        assert_eq!(after(None, 0, 0, true), GAIN);
        assert_eq!([after(None, 30, 0, true), after(None, 0, 0, false)], [1.0; 2]);
        assert_eq!(after(Some(1.2 * FIRST), 0, 0, true), 1.2);
    }

    #[test]
    fn it_falls_with_heavy_loss_alone_and_only_once_in_a_round_trip() {
        assert_eq!([after(None, 500, 0, true), after(None, 0, 1, true)], [1.0, DRAIN]);
        assert_eq!(after(None, 0, 1, false), 0.49);
    }
}

//! The share of a link that a scavenger takes, steered by the queue in front of that link.
//!
//! The idea is LEDBAT's (RFC 6817): back off while the delay is above a small target, and grow while
//! it is below. So a wrong estimate of the link costs a short queue, and not a standing one. The
//! share changes by factors, since an estimate is wrong by a factor.

use std::time::Duration;

use crate::Time;

/// A queue that is not ours does not stop the scavenger altogether, since a client may be waiting.
const MIN_SHARE: f64 = 0.1;
/// The share falls by a factor of e in this long at twice the target, and up to four times faster above.
const FALL_S: f64 = 1.0;
/// It grows by that factor in this long if there is no queue. That is slow, since readings lag.
const RISE_S: f64 = 2.5;
/// For a while after the share has been put in doubt, it grows by that factor in this long.
const DOUBT: Duration = Duration::from_secs(3);
const DOUBTED_RISE_S: f64 = 0.5;

pub(crate) struct Ledbat {
    /// The queueing delay that is aimed at.
    target: Duration,
    share: f64,
    updated_at: Time,
    doubted_until: Time,
}

impl Ledbat {
    pub fn new(target: Duration) -> Self {
        Self { target, share: 1.0, updated_at: Time::ZERO, doubted_until: Time::ZERO }
    }

    pub fn target(&self) -> Duration {
        self.target
    }

    pub fn share(&self) -> f64 {
        self.share
    }

    /// The delays that lowered the share may have been lies.
    pub fn doubt(&mut self, now: Time) {
        self.doubted_until = now + DOUBT;
    }

    /// Takes the `delay` that the scavenger has caused. That is none if it has not been using the link.
    pub fn update(&mut self, now: Time, delay: Duration) {
        let elapsed_s = (now - std::mem::replace(&mut self.updated_at, now)).as_secs_f64();
        let room = (1.0 - delay.div_duration_f64(self.target)).max(-4.0);
        let factor = if room < 0.0 {
            1.0 / (1.0 - room * elapsed_s / FALL_S)
        } else {
            1.0 + room * elapsed_s / if now < self.doubted_until { DOUBTED_RISE_S } else { RISE_S }
        };
        self.share = (self.share * factor).clamp(MIN_SHARE, 1.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{START, ms};

    /// The longest queue in seconds, and the link's use, from 4 s on. The delay is read every 200 ms,
    /// and is then 100 ms old.
    fn run(estimate: f64) -> (f64, f64) {
        let mut ledbat = Ledbat::new(ms(25));
        let (mut queues, mut reading, mut used) = (vec![0.0_f64; 5], 0.0, 0.0);
        for step in 0..800 {
            if step % 8 == 0 {
                reading = queues[queues.len() - 5];
            }
            ledbat.update(START + ms(25 * step), Duration::from_secs_f64(reading));
            let offered = queues[queues.len() - 1] + 0.025 * estimate * ledbat.share();
            used += if step >= 160 { offered.min(0.025) } else { 0.0 };
            queues.push((offered - 0.025).clamp(0.0, 1.0));
        }
        (queues[160..].iter().copied().fold(0.0, f64::max), used / 16.0)
    }

    #[test]
    fn it_keeps_a_short_queue_and_a_busy_link_although_the_estimate_is_too_high() {
        for estimate in [0.9, 1.2, 2.0, 4.0] {
            let (queue_s, used) = run(estimate);
            assert!(queue_s < 0.15 && used > 0.75, "{estimate}: {queue_s} s, {used}");
        }
    }

    #[test]
    fn a_queue_that_it_cannot_drain_leaves_it_a_little() {
        let mut ledbat = Ledbat::new(ms(25));
        (0..99).for_each(|step| ledbat.update(START + ms(25 * step), ms(500)));
        assert_eq!(ledbat.share(), MIN_SHARE);
    }
}

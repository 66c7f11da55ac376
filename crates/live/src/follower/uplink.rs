//! The guess at a follower's uplink, until trains to other followers have measured it.
//!
//! Its children could ask for far more than the uplink carries, and lie about what arrives. So it goes by its
//! sources, which it chose itself: while it serves it probes them, and most of them decide.

use std::time::Duration;

use crate::capacity::Sample;

/// The first rate and the least, in bytes a second: 100 Mbps, and 1.
const FIRST: f64 = 12.5e6;
const LEAST: f64 = 125e3;
/// A packet that waited longer shows that the uplink is full. This is above the queue at which
/// honest followers' grants stop growing.
const FULL: Duration = Duration::from_millis(50);
/// The rate grows to this many times what was sent, or falls by the second factor.
const GAIN: f64 = 1.5;
const FALL: f64 = 0.7;

/// Whether an upstream's acknowledgement shows the uplink to be clear.
pub(super) fn is_clear(sample: Sample) -> bool {
    sample.lost == 0 && sample.queue <= FULL
}

pub(super) struct Uplink {
    rate: f64,
    ceiling: f64,
}

impl Uplink {
    pub fn new(ceiling: Option<f64>) -> Self {
        let ceiling = ceiling.unwrap_or(f64::INFINITY);
        Self { rate: FIRST.min(ceiling), ceiling }
    }

    /// In bytes a second.
    pub fn rate(&self) -> f64 {
        self.rate
    }

    /// Takes the rate at which followers were `sent` pieces since the last call, and each upstream's
    /// word on whether the uplink was clear. A queue that they cannot have made changes nothing.
    pub fn review(&mut self, sent: f64, words: impl Iterator<Item = bool>) {
        let lead: i32 = words.map(|is_clear| if is_clear { 1 } else { -1 }).sum();
        if lead > 0 {
            self.rate = self.rate.max(GAIN * sent).min(self.ceiling);
        } else if lead < 0 && sent > self.rate / 2.0 {
            self.rate = (FALL * self.rate).max(LEAST);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loss_or_a_long_queue_shows_that_it_is_full() {
        let sample = |(lost, queue)| Sample { lost, queue, ..Sample::default() };
        let samples = [(0, FULL), (0, 2 * FULL), (1, Duration::ZERO)].map(sample);
        assert_eq!(samples.map(is_clear), [true, false, false]);
    }

    #[test]
    fn most_upstreams_decide_and_only_while_it_is_sending() {
        let after = |sent: f64, words: &[bool]| {
            let mut uplink = Uplink::new(Some(1.2 * FIRST));
            uplink.review(sent * FIRST, words.iter().copied());
            uplink.rate()
        };
        assert_eq!(after(1.0, &[true, true, false]), 1.2 * FIRST);
        assert_eq!(after(1.0, &[true, false, false]), FALL * FIRST);
        assert_eq!([after(1.0, &[true, false]), after(0.1, &[false])], [FIRST; 2]);
    }
}

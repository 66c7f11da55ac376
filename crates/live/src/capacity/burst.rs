//! Reading a *burst*: a train of a few megabytes that is sent all at once.
//!
//! A paced train must last for tens of milliseconds, which at 25 Gbps would be over 100 MB. So paced
//! trains stop at 100 Mbps for each helper, and a link that carries the fastest gets one burst. The
//! bytes that arrive, over the time that they took, are a lower bound on the link's rate.

use std::collections::BTreeMap;
use std::time::Duration;

use super::meter::median;
use super::trains::PADDED_BYTES;
use super::{Direction, Sample};
use crate::{PeerId, Time};

/// A burst's length. It fits in a receiver's socket buffer, and takes 29 ms at 1 Gbps.
pub(super) const BURST_BYTES: f64 = 3.6e6;
/// A train that is asked to last no longer than this is sent all at once.
pub(super) const BURST_SPAN: Duration = Duration::from_millis(2);
/// Fewer bytes than this say nothing. A ceiling at either end can make a burst so short.
const MIN_BYTES: usize = 100_000;
/// Acknowledgements give delays in whole milliseconds, rounded down.
const RESOLUTION: Duration = Duration::from_millis(1);

/// Real traffic is read over spans of this length.
const PEAK_SPAN: Duration = Duration::from_millis(16);

/// How short a span of real traffic may be.
#[derive(Clone, Copy)]
pub(super) struct Grain {
    /// A pause this long ends a span, and no span counts as shorter than `least_span`.
    pause: Duration,
    least_span: Duration,
    /// A span with fewer bytes says nothing.
    least_bytes: f64,
}

impl Grain {
    /// For a driver whose clock may move in steps of milliseconds, as the simulator's does.
    pub const COARSE: Self = Self {
        pause: Duration::MAX,
        least_span: Duration::from_millis(8),
        least_bytes: BURST_BYTES,
    };
    /// For one that times its turns. One short block can then show a rate, though a run has one time for 45 kB.
    pub const FINE: Self = Self {
        pause: Duration::from_millis(2),
        least_span: Duration::from_millis(2),
        least_bytes: 500e3,
    };
}

/// What has arrived of one burst.
pub(super) struct BurstMeter {
    /// The earliest time at which the burst can reach the link. Padding before that belongs to other probes.
    due_at: Time,
    /// When the first packet reached the link. A sender knows that from the start.
    began_at: Time,
    /// For each helper: when its last packet left the link, and its bytes.
    paths: BTreeMap<PeerId, (Time, usize)>,
}

impl BurstMeter {
    pub fn new(due_at: Time, direction: Direction, helpers: &[PeerId]) -> Self {
        let began_at = if direction == Direction::Up { due_at } else { Time::NEVER };
        Self {
            due_at,
            began_at,
            paths: helpers.iter().map(|&peer| (peer, (Time::ZERO, 0))).collect(),
        }
    }

    pub fn observe(&mut self, peer: PeerId, sample: Sample) {
        if let Some((ended_at, bytes)) = self.paths.get_mut(&peer)
            && 2 * sample.bytes > PADDED_BYTES
            && sample.sent_at + 2 * RESOLUTION >= self.due_at
        {
            self.began_at = self.began_at.min(sample.sent_at);
            *ended_at = (*ended_at).max(sample.sent_at + sample.queue);
            *bytes += sample.bytes;
        }
    }

    /// The least that the link carries, in bytes a second. It takes the word of most of the helpers, so
    /// a third cannot raise it, and a slow few do not lower it much.
    pub fn rate(&self) -> Option<f64> {
        let mut paths = Vec::from_iter(self.paths.values().filter(|(_, bytes)| *bytes > 0));
        paths.sort_unstable();
        let most = median(paths.iter().map(|&&(_, bytes)| bytes as f64))? as usize;
        let rates = paths.into_iter().scan(0, |sum, &(ended_at, bytes)| {
            *sum += bytes.min(most);
            Some((*sum, ended_at - self.began_at + RESOLUTION))
        });
        let rates = rates.skip(self.paths.len() / 2).filter(|&(bytes, _)| bytes >= MIN_BYTES);
        rates.map(|(bytes, span)| bytes as f64 / span.as_secs_f64()).reduce(f64::max)
    }
}

/// Reads real traffic as a burst. A block can cross a fast link in a tenth of a period, so the mean over a period
/// says little of that link.
#[derive(Default)]
pub(super) struct PeakMeter {
    /// When the earliest packet of this span reached the link, and when the span's first and last came.
    began_at: Time,
    first_at: Time,
    last_at: Time,
    bytes: usize,
}

impl PeakMeter {
    /// Counts a sample. If that ends a span with enough bytes, this gives the span's rate in bytes a second.
    pub fn observe(&mut self, sample: Sample, grain: Grain) -> Option<f64> {
        let (at, mut rate) = (sample.sent_at + sample.queue, None);
        if at - self.first_at > PEAK_SPAN || sample.sent_at - self.last_at > grain.pause {
            let span = (self.last_at - self.began_at + RESOLUTION).max(grain.least_span);
            let bytes = self.bytes as f64;
            rate = (bytes >= grain.least_bytes).then(|| bytes / span.as_secs_f64());
            *self = Self { began_at: sample.sent_at, first_at: at, last_at: at, bytes: 0 };
        }
        self.began_at = self.began_at.min(sample.sent_at);
        self.last_at = self.last_at.max(at);
        self.bytes += sample.bytes;
        rate
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{START, ms};

    /// The highest rate that is read from 40 MB, of which one leaves in each millisecond.
    fn peak(grain: Grain, queue_ms: impl Fn(u64) -> u64) -> f64 {
        let mut meter = PeakMeter::default();
        let sample = |at, queue| Sample {
            bytes: 1_000_000,
            arrived: 700,
            sent_at: START + ms(at),
            queue,
            ..Sample::default()
        };
        let samples = (0..40).map(|at| sample(at, ms(queue_ms(at)))).chain([sample(1000, ms(0))]);
        samples.filter_map(|it| meter.observe(it, grain)).fold(0.0, f64::max)
    }

    #[test]
    fn padding_from_before_a_burst_does_not_lengthen_it() {
        for direction in [Direction::Up, Direction::Down] {
            let mut meter = BurstMeter::new(START + ms(200), direction, &[PeerId(1)]);
            for (at, bytes) in [(0, PADDED_BYTES), (200, 1_000_000)] {
                let sample =
                    Sample { bytes, sent_at: START + ms(at), queue: ms(9), ..Sample::default() };
                meter.observe(PeerId(1), sample);
            }
            assert_eq!(meter.rate(), Some(1e8));
        }
    }

    #[test]
    fn blocks_of_a_megabyte_with_pauses_between_them_show_the_rate_at_which_they_came() {
        let mut meter = PeakMeter::default();
        let sample = |at| Sample { bytes: 250_000, sent_at: START + ms(at), ..Sample::default() };
        let times = (0..40).filter(|at| at % 10 < 4);
        let rates = Vec::from_iter(times.filter_map(|at| meter.observe(sample(at), Grain::FINE)));
        assert_eq!(rates, [250e6; 3]);
    }

    #[test]
    fn a_short_flow_shows_its_rate_and_a_stalled_reader_does_not_raise_that() {
        for grain in [Grain::COARSE, Grain::FINE] {
            assert!((0.9e9..=1.001e9).contains(&peak(grain, |_| 0)));
            assert!(peak(grain, |at| 40 - at) <= 1e9);
        }
    }
}

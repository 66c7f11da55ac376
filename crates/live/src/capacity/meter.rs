//! Turns what the paths through one direction of the access link show into a [`Reading`] of it.
//!
//! Every path samples the same link. Between two of its packets the link moved a known number of
//! bytes, and the two packets left the link as far apart as that took. So one path alone gives the
//! link's rate, however little it carries itself.
//!
//! A full link spares no path. So only the *reference paths*, which have fared best lately, can show
//! that it is full. A slow peer, a thin path or a peer that lies about loss is soon not among them.
//! Only peers that this node or the seed picked have a say. There is one entry for each link at most.

use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::Sample;
use crate::{PeerId, Time, seconds};

/// Two packets that were sent further apart than this belong to different flows.
const MAX_GAP: Duration = Duration::from_millis(500);
/// A path has a say once it spans this long. Delays are known to a millisecond or two.
const MIN_SPAN: Duration = Duration::from_millis(15);
/// The part of a path's score that outlives a reading. One bad reading counts for several.
const SCORE_KEPT: f64 = 0.85;
/// No reference path has a score this far below the second best. Luck seldom makes such a gap, and a path
/// that loses half of its packets makes it in one reading.
const REFERENCE_GAP: f64 = 0.4;
/// A path is judged on its own once it has had this many packets.
const MIN_PATH_PACKETS: u32 = 12;

/// What the link did in one period.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Reading {
    /// How fast the counted bytes passed the link by the word of the reference paths, in bytes a second.
    pub rate: f64,
    /// The same by the word of all the picked paths.
    pub median_rate: f64,
    /// The loss on the median of the picked paths.
    pub median_loss: f64,
    /// The queue that the median of them met last.
    pub median_queue: Duration,
    /// The same over their round trips.
    pub round_trip_queue: Duration,
    /// How many times further apart packets arrived than they were sent. Above 1, a queue grows.
    pub dispersion: f64,
    /// The queue that the reference paths met last.
    pub queue: Duration,
    /// The loss on the reference paths.
    pub reference: LossCounts,
    /// The same for all the picked paths.
    pub all: LossCounts,
    /// How many picked paths had a say.
    pub paths: usize,
}

impl Reading {
    /// The loss on all the paths, as far as it is believed. The reference paths understate it, since
    /// some were picked by chance, but by no more than a standard deviation.
    pub fn fair(&self) -> LossCounts {
        let loss = self.all.loss();
        let deviation = (loss * (1.0 - loss) * self.paths as f64 / self.all.sent.max(1.0)).sqrt();
        let fair = loss.min(self.reference.loss() + deviation);
        LossCounts { sent: self.all.sent, lost: fair * self.all.sent }
    }
}

/// What became of some packets. The counts are fractions once they have been aged.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LossCounts {
    pub sent: f64,
    pub lost: f64,
}

impl LossCounts {
    pub fn loss(&self) -> f64 {
        self.lost / self.sent.max(1.0)
    }

    pub fn add(&mut self, other: Self) {
        self.sent += other.sent;
        self.lost += other.lost;
    }
}

/// What one path did in one period.
#[derive(Clone, Copy, Default)]
pub(super) struct Tally {
    counts: LossCounts,
    /// Its own bytes that arrived.
    bytes: usize,
    /// What the whole link moved meanwhile.
    link_bytes: u64,
    sending_s: f64,
    arriving_s: f64,
}

impl Tally {
    fn dispersion(&self) -> f64 {
        self.arriving_s / self.sending_s
    }

    /// The share of the rate that it was offered which the path delivered.
    pub fn yielded(&self) -> f64 {
        (1.0 - self.counts.loss()) / self.dispersion().max(1.0)
    }

    /// The rate that it delivered, in bytes a second.
    pub fn rate(&self) -> f64 {
        self.bytes as f64 / self.arriving_s
    }

    fn link_rate(&self) -> f64 {
        self.link_bytes as f64 / self.arriving_s
    }

    fn has_say(&self) -> bool {
        self.sending_s.min(self.arriving_s) >= MIN_SPAN.as_secs_f64()
    }
}

#[derive(Default)]
struct Path {
    last: Option<Sample>,
    /// How many packets have come, and how many have been lost, in all.
    packets: (i64, i64),
    tally: Tally,
    /// How much better than the median path it has fared lately.
    score: f64,
}

pub(super) struct Meter {
    paths: FxHashMap<PeerId, Path>,
    /// Only packets that were sent in this span count.
    window: Range<Time>,
    /// Only this share of the picked paths is heard at all, those that have fared best in the period.
    pub heard_share: f64,
}

impl Meter {
    pub fn new() -> Self {
        Self { paths: FxHashMap::default(), window: Time::ZERO..Time::NEVER, heard_share: 1.0 }
    }

    /// Forgets what has been counted, and from now on counts only what is sent in `window`.
    pub fn restart(&mut self, window: Range<Time>) {
        self.window = window;
        for path in self.paths.values_mut() {
            path.last = None;
            path.tally = Tally::default();
        }
    }

    pub fn observe(&mut self, peer: PeerId, sample: Sample) {
        if sample.arrived == 0 || !self.window.contains(&sample.sent_at) {
            return;
        }
        let path = self.paths.entry(peer).or_default();
        path.packets.0 += i64::from(sample.arrived);
        path.packets.1 += i64::from(sample.lost);
        let last = path.last.replace(sample);
        let Some(last) = last.filter(|last| sample.sent_at - last.sent_at <= MAX_GAP) else {
            return;
        };
        let seconds = |time: Time| (time - Time::ZERO).as_secs_f64();
        let sending_s = seconds(sample.sent_at) - seconds(last.sent_at);
        let tally = &mut path.tally;
        let lost = f64::from(sample.lost).max(-tally.counts.lost);
        tally.counts.add(LossCounts { sent: f64::from(sample.arrived) + lost, lost });
        tally.bytes += sample.bytes;
        tally.link_bytes += sample.link_bytes.saturating_sub(last.link_bytes);
        tally.sending_s += sending_s;
        tally.arriving_s += sending_s + sample.queue.as_secs_f64() - last.queue.as_secs_f64();
    }

    pub fn forget(&mut self, peer: PeerId) {
        self.paths.remove(&peer);
    }

    /// The paths that have carried enough in this period to be judged on their own.
    pub fn busy_paths(&self) -> impl Iterator<Item = (PeerId, Tally)> {
        let tallies = self.paths.iter().map(|(&peer, path)| (peer, path.tally));
        tallies.filter(|(_, t)| t.has_say() && t.counts.sent >= f64::from(MIN_PATH_PACKETS))
    }

    /// Ends the period. `reference_share` is the most of the picked paths that can be references.
    pub fn read(
        &mut self,
        reference_share: f64,
        is_picked: impl Fn(PeerId) -> bool,
    ) -> Option<Reading> {
        let mut heard = Vec::new();
        let mut paths = Vec::from_iter(self.paths.iter_mut().filter(|it| it.1.tally.has_say()));
        paths.sort_unstable_by_key(|&(&peer, _)| peer);
        for (&peer, path) in paths {
            let tally = std::mem::take(&mut path.tally);
            if is_picked(peer) {
                heard.push((path, tally));
            }
        }
        let usual = median(heard.iter().map(|(_, tally)| tally.yielded()))?;
        let mut reading = Reading { paths: heard.len(), ..Reading::default() };
        for (path, tally) in &mut heard {
            path.score = SCORE_KEPT * path.score + tally.yielded() - usual;
        }
        // Scores say nothing here, since liars earn theirs among themselves.
        let mut yields = Vec::from_iter(heard.iter().map(|(_, tally)| -tally.yielded()));
        let last = (self.heard_share * heard.len() as f64).ceil() as usize - 1;
        let bar = -*yields.select_nth_unstable_by(last, f64::total_cmp).1;
        heard.retain(|(_, tally)| tally.yielded() >= bar);
        heard.iter().for_each(|(_, tally)| reading.all.add(tally.counts));
        reading.median_rate = median(heard.iter().map(|(_, tally)| tally.link_rate()))?;
        reading.median_loss = median(heard.iter().map(|(_, tally)| tally.counts.loss()))?;
        reading.median_queue = median_queue(heard.iter().map(|(path, _)| &**path))?;
        let delays = heard.iter().filter_map(|(path, _)| path.last);
        reading.round_trip_queue =
            seconds(median(delays.map(|it| it.round_trip_queue.as_secs_f64()))?);
        heard.sort_by(|(a, _), (b, _)| b.score.total_cmp(&a.score));
        heard.truncate((reference_share * heard.len() as f64).ceil() as usize);
        // Liars can attract the load and be most of the paths, but they cannot hide the honest few.
        let runner_up = heard.iter().take(2).next_back()?.0.score;
        heard.retain(|(path, _)| path.score > runner_up - REFERENCE_GAP);
        for (_, tally) in &heard {
            reading.reference.add(tally.counts);
        }
        reading.queue = median_queue(heard.iter().map(|(path, _)| &**path))?;
        reading.dispersion = median(heard.iter().map(|(_, tally)| tally.dispersion()))?;
        reading.rate = median(heard.iter().map(|(_, tally)| tally.link_rate()))?;
        Some(reading)
    }

    /// The queue that most paths have met of late, whoever is at their other end.
    pub fn recent_queue(&self, now: Time) -> Duration {
        median(self.recent(now).map(|(_, queue)| queue.as_secs_f64()))
            .map_or(Duration::ZERO, seconds)
    }

    /// The queue that each path has met of late.
    pub fn recent(&self, now: Time) -> impl Iterator<Item = (PeerId, Duration)> {
        let samples = self.paths.iter().filter_map(|(&peer, path)| Some((peer, path.last?)));
        let recent = samples.filter(move |(_, last)| now - last.sent_at < last.queue + MAX_GAP);
        recent.map(|(peer, last)| (peer, last.queue))
    }

    /// When a peer's latest packet was sent, and the queue that it met.
    pub fn latest(&self, peer: PeerId) -> Option<(Time, Duration)> {
        self.paths.get(&peer)?.last.map(|last| (last.sent_at, last.queue))
    }

    pub fn packets(&self, peer: PeerId) -> (i64, i64) {
        self.paths.get(&peer).map_or((0, 0), |path| path.packets)
    }

    pub fn peers(&self) -> impl Iterator<Item = PeerId> {
        self.paths.keys().copied()
    }
}

fn median_queue<'a>(paths: impl Iterator<Item = &'a Path>) -> Option<Duration> {
    median(paths.filter_map(|path| Some(path.last?.queue.as_secs_f64()))).map(seconds)
}

/// The middle value, or the lower of the two.
pub(super) fn median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values: Vec<f64> = values.collect();
    let middle = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable_by(middle, f64::total_cmp).1)
}

#[cfg(test)]
mod tests;

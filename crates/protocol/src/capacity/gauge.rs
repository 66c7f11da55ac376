//! How fast to send, and how fast to let others send.
//!
//! A node talks to dozens of peers at once, and each path carries only a trickle, so congestion is
//! judged for the access link as a whole: a delay that most paths show at the same moment is a queue
//! on the one hop that they share. Random loss means nothing here; a queue does.
//!
//! There are two responses. A queue alone lowers a *level*, which yields part of the link and is
//! forgotten with the block. A queue that overflows lowers the estimate of the link's *capacity*,
//! which is remembered. A stalled host shows the first and never the second.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Sample;
use crate::{Confidence, Time};

/// How often a link's rate is reconsidered while it is in use.
const PERIOD: Duration = Duration::from_millis(50);
/// A period that lasts this long was stretched by a stalled or paused host.
const STALL: Duration = Duration::from_millis(200);
/// Rates are measured over this many periods, which spans a couple of acknowledgements.
const HISTORY: usize = 6;
/// A shared delay above this is a standing queue. Senders' own pacing accounts for a quarter of it.
const STANDING_QUEUE: Duration = Duration::from_millis(50);
/// A standing queue overflows if it loses this much, or has grown this long instead.
const OVERFLOW_LOSS: f64 = 0.12;
const OVERFLOW_QUEUE: Duration = Duration::from_millis(200);
/// Loss above this, on most paths, is no bad line.
const SWAMPED: f64 = 0.4;
/// A path that loses less than this has not been through a link that is swamped.
const SPARED: f64 = 0.1;
/// Under unbroken traffic, losses are counted afresh after this many periods.
const MAX_SPELL: usize = 60;
/// The most delay samples that one period keeps.
const MAX_SAMPLES: usize = 64;
/// How far below its declared rate a link can be found to be.
const MIN_CAPACITY: f64 = 1.0 / 200.0;
/// A proposer starts at no less than this share of its declared rate.
const PROPOSER_CAPACITY: f64 = 0.25;
/// The share by which a lowered estimate creeps back each second, in case the cause has gone.
const RECOVERY_PER_S: f64 = 0.005;
/// While it is in use, it grows by this factor in each period.
const PROBING: f64 = 1.04;
/// If going slower does not drain a queue, it is another flow's, such as TCP's. We yield to this.
const MIN_LEVEL: f64 = 0.6;
/// The factor by which an uplink's estimate grows in a period, while the queue is another flow's.
const RECLAIMING: f64 = 1.3;
/// Below 1, a level falls by at most this much in a period.
const MAX_YIELD: f64 = 0.02;
/// Grants add up to this many times the downlink when a block starts.
const FIRST_LEVEL: f64 = 1.2;
/// While some lanes are dry, the others may flow this many times faster than their share.
const MAX_LEVEL: f64 = 3.0;
/// The downlink aims at this queue, which keeps it full, and closes a gap to it in this time.
const TARGET_QUEUE: Duration = Duration::from_millis(55);
const CLOSING_TIME: Duration = Duration::from_millis(500);
/// A new level takes about this many periods to reach the senders and come back as traffic.
const LAG: usize = 3;

/// Watches one direction of the access link, and estimates what it really carries.
pub(crate) struct Gauge {
    declared: f64,
    ceiling: f64,
    remembered: Option<f64>,
    is_measured: bool,
    capacity: f64,
    loss: f64,
    queue: Duration,
    /// The latest delay on each path, in the open period.
    samples: Vec<(u32, Duration)>,
    busy: BusyPeriod,
    /// The periods since traffic began, of which the last is still open.
    history: Vec<Period>,
}

#[derive(Clone, Copy, Default)]
struct Period {
    start: Time,
    queue_at_start: Duration,
    bytes: usize,
    arrived: u32,
    lost: u32,
}

/// All that has happened since the link was last idle, or last found to be slower.
#[derive(Default)]
struct BusyPeriod {
    /// The packets that arrived and that were lost, on each path. Bytes are not counted here.
    paths: BTreeMap<u32, Sample>,
    /// Until then, losses are news of what was sent at an older rate.
    ignore_loss_until: Time,
    longest_queue: Duration,
    best_rate: f64,
    periods: usize,
}

impl BusyPeriod {
    /// Whether the link carries only a fraction of what it is given. Such a sender is done long
    /// before a queue could be seen to stand, and hears of the queue first and of the loss later.
    /// A policer shows no queue at all, and is told from a burst of loss by lasting, and from slow
    /// peers by sparing no path.
    fn has_heavy_loss(&self) -> bool {
        let loss = |&Sample { arrived, lost, .. }: &Sample| {
            f64::from(lost) / f64::from(arrived + lost + 2)
        };
        let lossy = self.paths.values().filter(|path| loss(path) > SWAMPED).count();
        let lost: u32 = self.paths.values().map(|path| path.lost).sum();
        let spared = self.paths.values().filter(|path| path.arrived >= 8 && loss(path) < SPARED);
        let is_policed = self.periods > 2 * HISTORY && 8 * spared.count() < self.paths.len();
        2 * lossy > self.paths.len()
            && lost > 48
            && (self.longest_queue > STANDING_QUEUE || is_policed)
    }
}

/// One period's finding.
enum Reading {
    /// The link has gone idle, or its capacity has been found to be lower.
    Afresh,
    /// What was offered to the link lately, as a share of its capacity.
    Offered(f64),
}

impl Gauge {
    fn new(declared: f64) -> Self {
        let (samples, history) = Default::default();
        Self {
            declared,
            ceiling: f64::INFINITY,
            remembered: None,
            is_measured: false,
            capacity: declared,
            loss: 0.0,
            queue: Duration::ZERO,
            samples,
            busy: BusyPeriod::default(),
            history,
        }
    }

    /// Bytes a second.
    pub fn capacity(&self) -> f64 {
        self.capacity
    }

    /// The delay that most paths show.
    pub fn queue(&self) -> Duration {
        self.queue
    }

    /// How many paths have carried pieces since the link was last idle.
    pub fn paths(&self) -> usize {
        self.busy.paths.len()
    }

    pub fn declare(&mut self, declared: f64) {
        if declared.min(self.ceiling) != self.declared {
            self.restart(declared);
        }
    }

    pub fn configure(&mut self, ceiling: Option<f64>, remembered: Option<f64>) {
        self.ceiling = ceiling.unwrap_or(f64::INFINITY);
        self.remembered = remembered;
        self.restart(self.declared);
    }

    fn restart(&mut self, declared: f64) {
        let Self { ceiling, remembered, .. } = *self;
        *self = Self { ceiling, remembered, ..Self::new(declared.min(ceiling)) };
        self.capacity = self.capacity.min(remembered.unwrap_or(f64::INFINITY));
    }

    pub fn confidence(&self) -> Confidence {
        match self.remembered {
            _ if self.capacity >= self.ceiling => Confidence::Ceiling,
            _ if self.is_measured => Confidence::Measured,
            Some(_) => Confidence::Remembered,
            None => Confidence::Guess,
        }
    }

    /// Notes what crossed the link on one path. Each path has one vote on the delay in a period,
    /// and only so many losses, so that no peer can outshout the rest.
    pub fn observe(&mut self, now: Time, path: u32, crossed: Sample, queue: Duration) {
        if self.history.is_empty() {
            self.history.push(Period { start: now, ..Period::default() });
        }
        let open = self.history.len() - 1;
        let period = &mut self.history[open];
        period.bytes += crossed.bytes;
        period.arrived += crossed.arrived;
        let lost = if now < self.busy.ignore_loss_until { 0 } else { crossed.lost.min(64) };
        period.lost += lost.min(4 * crossed.arrived);
        let path_so_far = self.busy.paths.entry(path).or_default();
        path_so_far.arrived += crossed.arrived;
        path_so_far.lost += lost;
        if crossed.arrived == 0 {
            return;
        }
        match self.samples.iter().position(|&(sampled, _)| sampled == path) {
            Some(at) => self.samples[at] = (path, queue),
            None if self.samples.len() < MAX_SAMPLES => self.samples.push((path, queue)),
            None => {}
        }
    }

    /// Closes the period if it is over. The estimate falls only while a block `is_live`, when every
    /// path has a vote. Between blocks one slow or lying peer may be all that is heard.
    fn read(&mut self, now: Time, is_live: bool) -> Option<Reading> {
        let (&first, &open) = self.history.first().zip(self.history.last())?;
        if now - open.start < PERIOD {
            return None;
        }
        // While traffic flows we are called every period. If not, the host stalled, and the queues
        // and losses that this caused say nothing about the link.
        if now - open.start > STALL {
            (self.history, self.samples, self.queue, self.busy) = Default::default();
            return Some(Reading::Afresh);
        }
        self.samples.sort_unstable_by_key(|&(_, delay)| delay);
        if let Some(&(_, median)) = self.samples.get(self.samples.len().saturating_sub(1) / 2) {
            self.queue = median;
        }
        if self.samples.len() > 1 {
            self.busy.longest_queue = self.busy.longest_queue.max(self.queue);
        }
        self.samples.clear();
        let sum = |of: fn(&Period) -> f64| self.history.iter().map(of).sum::<f64>();
        let (arrived, lost) = (sum(|p| p.arrived.into()), sum(|p| p.lost.into()));
        let span = (now - first.start).as_secs_f64();
        let (rate, loss) = (sum(|p| p.bytes as f64) / span, lost / (arrived + lost + 16.0));
        self.busy.periods += 1;
        if self.busy.periods > MAX_SPELL {
            self.busy = BusyPeriod::default();
        }
        if self.history.len() > 2 {
            self.busy.best_rate = self.busy.best_rate.max(rate);
        }
        if is_live && self.history.len() > 2 && self.busy.has_heavy_loss() {
            return Some(self.lower(now, self.busy.best_rate.max(self.capacity / 16.0)));
        }
        if arrived == 0.0 {
            (self.history, self.queue, self.busy) = Default::default();
            return Some(Reading::Afresh);
        }

        let queues = self.history.iter().map(|period| period.queue_at_start);
        let standing = queues.fold(self.queue, Duration::min) > STANDING_QUEUE;
        // A flow that is ending leaves a queue and a low rate, and says nothing of the link.
        let latest = open.bytes as f64 / (now - open.start).as_secs_f64();
        let sustained = latest >= rate && rate < 0.85 * self.capacity;
        let overflowing = standing && (loss > OVERFLOW_LOSS || self.queue > OVERFLOW_QUEUE);
        self.loss += (loss - self.loss) / HISTORY as f64;
        if self.history.len() == HISTORY {
            self.history.remove(0);
            // Delay alone may be a stalled host, so it lowers the estimate only step by step.
            if is_live && sustained && overflowing {
                let floor = if loss > OVERFLOW_LOSS { 0.0 } else { self.capacity * 0.9 };
                return Some(self.lower(now, (rate * 1.05).max(floor)));
            }
            // A link that is well used and does not queue at all may well carry more.
            let has_room = rate > 0.7 * self.capacity && self.queue < STANDING_QUEUE / 2;
            self.capacity = self.capacity.max(rate) * if has_room { PROBING } else { 1.0 };
            self.capacity = self.capacity.min(self.declared);
        }
        self.history.push(Period { start: now, queue_at_start: self.queue, ..Period::default() });

        let growth = (self.queue.as_secs_f64() - first.queue_at_start.as_secs_f64()) / span;
        let spilled = if overflowing { loss } else { 0.0 };
        Some(Reading::Offered((rate / self.capacity + growth) / (1.0 - spilled)))
    }

    /// All that is on record happened at the old rate, and is forgotten.
    fn lower(&mut self, now: Time, capacity: f64) -> Reading {
        self.capacity = capacity.min(self.capacity).max(self.declared * MIN_CAPACITY);
        self.is_measured = true;
        self.history = vec![Period { start: now, ..Period::default() }];
        self.busy = BusyPeriod {
            ignore_loss_until: now + PERIOD * HISTORY as u32,
            ..BusyPeriod::default()
        };
        Reading::Afresh
    }

    /// Whether a queue stands, does not shrink, and does not overflow.
    fn has_steady_queue(&self) -> bool {
        let earlier = self.history.first().map_or(Duration::MAX, |period| period.queue_at_start);
        self.queue > STANDING_QUEUE && self.queue >= earlier && self.loss < OVERFLOW_LOSS
    }

    /// Lets a lowered estimate creep back.
    pub fn recover(&mut self, elapsed: Duration) {
        let grown = self.capacity * (1.0 + RECOVERY_PER_S * elapsed.as_secs_f64());
        self.capacity = grown.min(self.declared);
    }
}

/// The sending side. It mirrors the queue in front of the uplink and keeps that short, so that the
/// choice of what goes next is made here, by priority, and not by a router that drops.
pub(crate) struct Uplink {
    pub gauge: Gauge,
    level: f64,
}

impl Uplink {
    pub fn new(declared: f64) -> Self {
        Self { gauge: Gauge::new(declared), level: 1.0 }
    }

    pub fn rate(&self) -> f64 {
        self.gauge.capacity() * self.level
    }

    /// Everybody is about to wait for this link. An estimate that is too high is soon cut again, and
    /// one that is far too low would take seconds to grow back.
    pub fn give_benefit_of_doubt(&mut self) {
        self.gauge.capacity = self.gauge.capacity.max(self.gauge.declared * PROPOSER_CAPACITY);
    }

    /// Says whether the link has just been found to carry less than was thought.
    pub fn tick(&mut self, now: Time, is_live: bool) -> bool {
        let believed = self.gauge.capacity();
        self.level = match self.gauge.read(now, is_live) {
            None => self.level,
            Some(Reading::Afresh) => 1.0,
            // Yielding has not drained it, so it is another flow's. If the estimate was cut on its
            // account, that must be undone here: such a queue never empties to show room.
            Some(_) if self.level <= MIN_LEVEL && self.gauge.has_steady_queue() => {
                self.gauge.capacity = (self.gauge.capacity * RECLAIMING).min(self.gauge.declared);
                self.level
            }
            Some(_) if self.gauge.queue > STANDING_QUEUE => self.level - MAX_YIELD,
            Some(_) => self.level * 1.1,
        }
        .clamp(MIN_LEVEL, 1.0);
        self.gauge.capacity() < believed
    }
}

/// The receiving side. Every grant is a fixed share of one level, which rises while the link has
/// room and falls when it queues. That shifts the downlink to the lanes that flow.
pub(crate) struct Downlink {
    pub gauge: Gauge,
    /// The level in each of the last periods, the present one last.
    levels: [f64; HISTORY + LAG],
}

impl Downlink {
    pub fn new(declared: f64) -> Self {
        Self { gauge: Gauge::new(declared), levels: [FIRST_LEVEL; HISTORY + LAG] }
    }

    /// The grant, in bytes a second, for a peer that is to supply this share of the downlink.
    pub fn grant(&self, share: f64) -> f64 {
        let level = self.levels[HISTORY + LAG - 1];
        self.gauge.capacity() * (level * share).min(level.min(FIRST_LEVEL))
    }

    /// The delay that all paths share.
    pub fn queue(&self) -> Duration {
        self.gauge.queue
    }

    /// The traffic just measured answers to the levels of a while ago, so it is those that are
    /// corrected. Correcting the newest level would count the same error several times over.
    pub fn tick(&mut self, now: Time, is_live: bool) {
        match self.gauge.read(now, is_live) {
            None => {}
            Some(Reading::Afresh) => self.levels.fill(FIRST_LEVEL),
            Some(Reading::Offered(offered)) => {
                let (target, closing) = (TARGET_QUEUE.as_secs_f64(), CLOSING_TIME.as_secs_f64());
                let wanted = 1.0 + (target - self.queue().as_secs_f64()) / closing;
                let cause = self.levels[..HISTORY].iter().sum::<f64>() / HISTORY as f64;
                let correction = (wanted / offered.max(0.1)).clamp(0.5, 1.3);
                // An empty queue proves the link to be underused, whatever went before.
                let floor: f64 = if self.queue() < TARGET_QUEUE / 2 { FIRST_LEVEL } else { 0.0 };
                let floor = floor.max(self.levels[HISTORY + LAG - 1].min(1.0) - MAX_YIELD);
                self.levels.rotate_left(1);
                self.levels[HISTORY + LAG - 1] =
                    (cause * correction).max(floor).clamp(MIN_LEVEL, MAX_LEVEL);
            }
        }
    }
}

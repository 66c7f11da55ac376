//! How fast to send, and how fast to let others send.
//!
//! A node talks to dozens of peers at once, and each path carries only a trickle, so congestion is
//! judged for the access link as a whole: a delay that most paths show at the same moment is a queue
//! on the one hop that they share. Random loss means nothing here; a queue does.

use std::time::Duration;

use crate::Time;

/// How often a link's rate is reconsidered while it is in use.
const PERIOD: Duration = Duration::from_millis(50);
/// Rates are measured over this many periods, which spans a couple of acknowledgements.
const HISTORY: usize = 6;
/// A shared delay above this is a standing queue. Senders' own pacing accounts for a third of it.
const QUEUE_LIMIT: Duration = Duration::from_millis(35);
/// Loss above this is an overflowing queue or a policer, and not a bad line.
const HEAVY_LOSS: f64 = 0.25;
/// The most delay samples that one period keeps.
const MAX_SAMPLES: usize = 64;
/// How far below its declared rate a link can be found to be.
const MIN_CAPACITY: f64 = 1.0 / 20.0;
/// The share by which a lowered estimate creeps back each second, in case the cause has gone.
const RECOVERY_PER_S: f64 = 0.02;
/// Grants add up to this many times the downlink when a block starts. A short queue keeps the link
/// full, and there is a long one to absorb it.
const FIRST_LEVEL: f64 = 1.15;
/// While some lanes are dry, the others may flow this many times faster than their share.
const MAX_LEVEL: f64 = 4.0;
/// Grants add up to this while a queue drains.
const DRAIN_LEVEL: f64 = 0.97;

/// A token bucket, kept as the time at which it is next out of debt.
pub(crate) struct Bucket {
    /// Units a second.
    pub rate: f64,
    credit: Duration,
    free_at: Time,
}

impl Bucket {
    /// A full bucket, that saves up at most `credit` of unused time.
    pub fn new(rate: f64, credit: Duration) -> Self {
        Self { rate, credit, free_at: Time::ZERO }
    }

    pub fn free_at(&self) -> Time {
        self.free_at
    }

    pub fn spend(&mut self, now: Time, units: usize) {
        let cost = Duration::from_nanos((units as f64 * 1e9 / self.rate) as u64);
        self.free_at = self.free_at.max(now.before(self.credit)) + cost;
    }
}

/// Estimates what one direction of the access link really carries.
pub(crate) struct Gauge {
    declared: f64,
    capacity: f64,
    /// The estimate when the present queue was first seen.
    before_queue: f64,
    queued_periods: u32,
    queue: Duration,
    samples: Vec<(u32, Duration)>,
    /// The current period is the last.
    history: [Period; HISTORY],
}

#[derive(Clone, Copy, Default)]
struct Period {
    start: Time,
    bytes: usize,
    arrived: u32,
    lost: u32,
}

/// One period's finding.
#[derive(Clone, Copy, PartialEq)]
enum Reading {
    Idle,
    Full,
    /// The share of the capacity in use.
    Using(f64),
}

impl Gauge {
    pub fn new(declared: f64) -> Self {
        Self {
            declared,
            capacity: declared,
            before_queue: declared,
            queued_periods: 0,
            queue: Duration::ZERO,
            samples: Vec::new(),
            history: [Period::default(); HISTORY],
        }
    }

    /// Bytes a second.
    pub fn capacity(&self) -> f64 {
        self.capacity
    }

    pub fn declare(&mut self, declared: f64) {
        if declared != self.declared {
            *self = Self::new(declared);
        }
    }

    /// Notes pieces that crossed the link or were lost, and the delay that their path showed. Each
    /// path has one vote in a period, so that no peer can outshout the rest.
    pub fn observe(&mut self, path: u32, bytes: usize, arrived: u32, lost: u32, queue: Duration) {
        let period = &mut self.history[HISTORY - 1];
        period.bytes += bytes;
        period.arrived += arrived;
        period.lost += lost.min(4 * arrived.max(1));
        match self.samples.iter().position(|sample| sample.0 == path) {
            Some(at) => self.samples[at].1 = queue,
            None if self.samples.len() < MAX_SAMPLES => self.samples.push((path, queue)),
            None => {}
        }
    }

    /// Closes the period if it is over.
    fn read(&mut self, now: Time) -> Option<Reading> {
        let elapsed = now - self.history[HISTORY - 1].start;
        if elapsed < PERIOD {
            return None;
        }
        let sum = |of: fn(&Period) -> f64| self.history.iter().map(of).sum::<f64>();
        let rate = sum(|period| period.bytes as f64) / (now - self.history[0].start).as_secs_f64();
        let (arrived, lost) = (sum(|p| p.arrived.into()), sum(|p| p.lost.into()));
        let heavy_loss = lost > 16.0 && lost > HEAVY_LOSS * (arrived + lost);
        self.history.rotate_left(1);
        self.history[HISTORY - 1] = Period { start: now, ..Period::default() };
        self.capacity *= 1.0 + RECOVERY_PER_S * elapsed.as_secs_f64();

        self.samples.sort_unstable_by_key(|sample| sample.1);
        if let Some(&(_, median)) = self.samples.get(self.samples.len().saturating_sub(1) / 2) {
            self.queue = median;
        }
        self.samples.clear();
        let reading = if arrived == 0.0 {
            (self.queue, self.queued_periods) = (Duration::ZERO, 0);
            Reading::Idle
        } else if self.queue > QUEUE_LIMIT || heavy_loss {
            self.back_off(rate, heavy_loss);
            Reading::Full
        } else {
            self.queued_periods = 0;
            self.capacity = self.capacity.max(rate * 1.1);
            Reading::Using(rate / self.capacity.min(self.declared))
        };
        self.capacity = self.capacity.clamp(self.declared * MIN_CAPACITY, self.declared);
        Some(reading)
    }

    /// While a queue stands, what gets through is what the link has for us. If going slower does
    /// not drain it, the queue is another flow's, such as TCP's: we yield half and no more.
    fn back_off(&mut self, rate: f64, heavy_loss: bool) {
        if self.queued_periods == 0 {
            self.before_queue = self.capacity;
        }
        self.queued_periods += 1;
        if self.queued_periods as usize >= HISTORY {
            if heavy_loss {
                self.before_queue = rate;
            }
            self.capacity = (rate * 0.95).max(self.before_queue / 2.0);
        }
    }
}

/// The sending side. It mirrors the queue in front of the uplink and keeps that short, so that the
/// choice of what goes next is made here, by priority, and not by a router that drops.
pub(crate) struct Uplink {
    pub gauge: Gauge,
    mirror: Bucket,
}

impl Uplink {
    pub fn new(declared: f64) -> Self {
        Self { gauge: Gauge::new(declared), mirror: Bucket::new(declared, Duration::ZERO) }
    }

    pub fn declare(&mut self, declared: f64) {
        self.gauge.declare(declared);
        self.mirror.rate = self.gauge.capacity();
    }

    /// When all that has been sent will have left.
    pub fn drained_at(&self) -> Time {
        self.mirror.free_at()
    }

    pub fn spend(&mut self, now: Time, wire_bytes: usize) {
        self.mirror.spend(now, wire_bytes);
    }

    pub fn tick(&mut self, now: Time) {
        self.gauge.read(now);
        self.mirror.rate = self.gauge.capacity();
    }
}

/// The receiving side. Every grant is a fixed share of one *level*, which rises while the link has
/// room and falls when it queues. That shifts the downlink to the lanes that flow.
pub(crate) struct Downlink {
    pub gauge: Gauge,
    level: f64,
}

impl Downlink {
    pub fn new(declared: f64) -> Self {
        Self { gauge: Gauge::new(declared), level: FIRST_LEVEL }
    }

    /// The grant, in bytes a second, for a peer that is to supply this share of the downlink.
    pub fn grant(&self, share: f64) -> f64 {
        self.gauge.capacity() * (self.level * share).min(self.level.min(FIRST_LEVEL))
    }

    /// The delay that all paths share.
    pub fn queue(&self) -> Duration {
        self.gauge.queue
    }

    pub fn tick(&mut self, now: Time) {
        self.level = match self.gauge.read(now) {
            None => self.level,
            Some(Reading::Idle) => FIRST_LEVEL,
            Some(Reading::Full) => (self.level + DRAIN_LEVEL) / 2.0,
            Some(Reading::Using(_)) if self.queue() > QUEUE_LIMIT / 2 => self.level,
            Some(Reading::Using(share)) if share > 0.9 => self.level * 1.02,
            Some(Reading::Using(_)) => self.level * 1.1,
        }
        .min(MAX_LEVEL);
    }
}

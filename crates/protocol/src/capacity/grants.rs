//! Dividing the downlink among the peers that send to it.
//!
//! Every grant is a fixed share of one *level*, in units of the downlink's estimate. The level is
//! set so that the link is offered a little more than it carries. It rises while some lanes are dry,
//! which shifts the link to those that flow, and it is forgotten with the block.
//!
//! A path that delivers much less of what it is offered than the others has a bottleneck of its own.
//! Its grant is held to what it delivered. A peer of which nothing is wanted has a grant only since it
//! may propose, and loses it by sending what is of no use. There is one entry for each link at most.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::Tuning;
use super::meter::{Meter, median};
use crate::signal::Demand;
use crate::tunable::millis;
use crate::{PeerId, Time};

/// How often the level is reconsidered.
const STEP: Duration = Duration::from_millis(50);
/// Arrivals are measured over this many steps, which spans a couple of acknowledgements.
const HISTORY: usize = 6;
/// A new level takes about this many steps to reach the senders and come back as traffic.
const LAG: usize = 3;
/// The share of the downlink granted to a peer that is no provider or lane-mate, such as a proposer.
const DEFAULT_SHARE: f64 = 0.5;
/// If going slower does not drain a queue, it is another flow's, such as TCP's. We yield to this.
const MIN_LEVEL: f64 = 0.6;
/// While some lanes are dry, the others may flow this many times faster than their share.
const MAX_LEVEL: f64 = 3.0;
/// Below 1, the level falls by at most this much in a step.
const MAX_YIELD: f64 = 0.02;
/// A queue that is not of the length wanted is brought to it in this time.
const CLOSING_TIME: Duration = Duration::from_millis(500);
/// A path is held to this many times what it delivered, and the limit grows by that in each period.
const PATH_GAIN: f64 = 1.15;
/// One period cuts a grant to this share at most. A full downlink can drop a path's only burst, and
/// a path that was held to next to nothing would never carry enough to be judged again.
const MAX_CUT: f64 = 0.5;
/// A path's limit is forgotten after this long without a new reason, however long a slot is.
const PATH_MEMORY: Duration = Duration::from_secs(15);
/// What was asked for may still be on its way for this long.
const ASKED_FOR: Duration = Duration::from_secs(1);
/// A peer loses its grant for [`PATH_MEMORY`] with so many useless pieces that nobody asked for.
const MAX_UNASKED: u32 = 16;

#[derive(Default)]
struct Shares {
    standing: Option<f64>,
    request: f64,
    request_until: Time,
    /// The most that the path carries, in bytes a second, and until when that is believed.
    limit: f64,
    limit_until: Time,
    /// Until when its pieces may be ones that were asked for.
    asked_until: Time,
    /// The useless pieces that it has sent since, and until when they are held against it.
    unasked: u32,
    unasked_until: Time,
    paused_until: Time,
}

/// The state of the link as a step began.
#[derive(Clone, Copy)]
struct Mark {
    at: Time,
    link_bytes: u64,
    queue: Duration,
}

pub(super) struct Grants {
    tuning: Tuning,
    shares: FxHashMap<PeerId, Shares>,
    /// The level in each of the last steps, the present one last.
    levels: [f64; HISTORY + LAG],
    marks: VecDeque<Mark>,
    /// The latest delay on each path, in this step.
    delays: BTreeMap<PeerId, Duration>,
    queue: Duration,
    /// The downlink's rate at the last tick.
    rate: f64,
}

impl Grants {
    pub fn new(tuning: Tuning) -> Self {
        Self {
            tuning,
            shares: FxHashMap::default(),
            levels: [tuning.first_level; HISTORY + LAG],
            marks: VecDeque::new(),
            delays: BTreeMap::new(),
            queue: Duration::ZERO,
            rate: 0.0,
        }
    }

    /// A peer's grant, in bytes a second, from a downlink of this `rate`.
    pub fn grant(&self, now: Time, peer: PeerId, rate: f64) -> f64 {
        let shares = self.shares.get(&peer);
        let is_cut = |s: &Shares| s.unasked >= MAX_UNASKED && now < s.unasked_until;
        if shares.is_some_and(|s| is_cut(s) || now < s.paused_until) {
            return 0.0;
        }
        let request = shares.filter(|s| now < s.request_until).map(|shares| shares.request);
        let share = match (shares.and_then(|shares| shares.standing), request) {
            (Some(standing), Some(request)) => standing.max(request),
            (standing, request) => standing.or(request).unwrap_or(DEFAULT_SHARE),
        };
        let level = self.levels[HISTORY + LAG - 1];
        let limit = shares.filter(|s| now < s.limit_until).map_or(f64::INFINITY, |s| s.limit);
        (rate * (level * share).min(level.min(self.tuning.first_level))).min(limit)
    }

    /// The delay that most paths show.
    pub fn queue(&self) -> Duration {
        self.queue
    }

    pub fn on_demand(&mut self, now: Time, peer: PeerId, demand: Demand) {
        let shares = self.shares.entry(peer).or_default();
        match demand {
            Demand::Pause(until) => return shares.paused_until = until,
            Demand::Standing(share) => shares.standing = Some(share),
            Demand::Request(share, until) => {
                shares.request = share;
                shares.request_until = until;
            }
        }
        (shares.asked_until, shares.unasked) = (now + ASKED_FOR, 0);
    }

    /// A live block's proposer has sent a piece of it. Those that came before this node could accept
    /// the header were no fault of its own.
    pub fn on_proposers_piece(&mut self, peer: PeerId) {
        self.shares.entry(peer).and_modify(|shares| shares.unasked = 0);
    }

    /// A piece of no use has come, from a peer that is not its proposer.
    pub fn on_useless_piece(&mut self, now: Time, peer: PeerId) {
        let shares = self.shares.entry(peer).or_default();
        if now >= shares.asked_until.max(shares.request_until) {
            let earlier = if now < shares.unasked_until { shares.unasked } else { 0 };
            (shares.unasked, shares.unasked_until) = (earlier.saturating_add(1), now + PATH_MEMORY);
        }
    }

    pub fn on_piece(&mut self, peer: PeerId, delay: Duration) {
        self.delays.insert(peer, delay);
    }

    pub fn forget(&mut self, peer: PeerId) {
        self.shares.remove(&peer);
        self.delays.remove(&peer);
    }

    /// Limits the paths that fared much worse in this period than `usual`, and eases the others.
    pub fn review_paths(&mut self, now: Time, meter: &Meter) {
        let Some(usual) = median(meter.busy_paths().map(|(_, tally)| tally.yielded())) else {
            return;
        };
        for (peer, tally) in meter.busy_paths() {
            let least = MAX_CUT * self.grant(now, peer, self.rate);
            let shares = self.shares.entry(peer).or_default();
            if tally.yielded() < self.tuning.thin_path * usual {
                shares.limit = least.max(PATH_GAIN * tally.rate());
                shares.limit_until = now + PATH_MEMORY;
            } else if now < shares.limit_until {
                shares.limit = shares.limit.max(PATH_GAIN * PATH_GAIN * tally.rate());
            }
        }
    }

    /// Sets the level. `link_bytes` counts all that has arrived, the link carries `rate`, and
    /// `overflow` is the share of packets that it drops.
    pub fn tick(
        &mut self,
        now: Time,
        link_bytes: u64,
        rate: f64,
        overflow: f64,
        is_picked: impl Fn(PeerId) -> bool,
    ) {
        self.rate = rate;
        if self.marks.back().is_some_and(|mark| now - mark.at < STEP) {
            return;
        }
        let first_level = self.tuning.first_level;
        let is_stale = self.marks.back().is_some_and(|mark| now - mark.at > 4 * STEP);
        if is_stale || (self.delays.is_empty() && self.queue.is_zero()) {
            self.levels.fill(first_level);
            self.marks.clear();
        }
        let delays = std::mem::take(&mut self.delays).into_iter();
        let delays: Vec<_> = delays.filter(|&(peer, _)| is_picked(peer)).collect();
        let queue = median(delays.iter().map(|(_, delay)| delay.as_secs_f64()));
        self.queue = queue.map_or(Duration::ZERO, Duration::from_secs_f64);
        let first = self.marks.front().copied();
        self.marks.push_back(Mark { at: now, link_bytes, queue: self.queue });
        if self.marks.len() > HISTORY {
            self.marks.pop_front();
        }
        let Some(first) = first else { return };

        let span_s = (now - first.at).as_secs_f64();
        let growth = (self.queue.as_secs_f64() - first.queue.as_secs_f64()) / span_s;
        let arrived = (link_bytes - first.link_bytes) as f64 / span_s / rate;
        let offered = (arrived + growth) / (1.0 - overflow).max(0.1);
        let target = millis(self.tuning.down_queue_ms);
        let gap_s = target.as_secs_f64() - self.queue.as_secs_f64();
        let wanted = 1.0 + gap_s / CLOSING_TIME.as_secs_f64();
        // What has just arrived answers to the levels of a while ago, so it is those that are
        // corrected. Correcting the newest level would count the same error several times over.
        let cause = self.levels[..HISTORY].iter().sum::<f64>() / HISTORY as f64;
        let correction = (wanted / offered.max(0.1)).clamp(0.5, 1.3);
        let has_room = self.queue < target / 2 && overflow == 0.0;
        let yielded = self.levels[HISTORY + LAG - 1].min(1.0) - MAX_YIELD;
        let floor = if has_room { first_level } else { yielded };
        self.levels.rotate_left(1);
        self.levels[HISTORY + LAG - 1] =
            (cause * correction).max(floor).clamp(MIN_LEVEL, MAX_LEVEL);
    }
}

#[cfg(test)]
mod tests;

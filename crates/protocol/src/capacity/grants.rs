//! Dividing the downlink among the peers that send to it.
//!
//! Every grant is a fixed share of one *level*, in units of the downlink's estimate. The level is
//! set so that the link is offered a little more than it carries. It rises while some lanes are dry,
//! which shifts the link to those that flow, and it is forgotten with the block.
//!
//! A path that delivers much less of what it is offered than the others has a bottleneck of its own.
//! Its grant is held to what it delivered.
//!
//! A peer has a share only while something is wanted of it, and keeps it only by using it well. Each
//! piece puts its sender in *debt*, and one that proves new and true pays that back with a margin. So
//! it does not matter why a piece is useless. Debts outlast links, and there is one for each validator at most.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use swell_codec::PACKET_CHUNK_BYTES;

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
/// The share of the downlink granted to a proposer that is no provider or lane-mate.
const PROPOSER_SHARE: f64 = 0.5;
/// A share that is not renewed ends after this long. Housekeeping renews it several times meanwhile.
const STANDING_FOR: Duration = Duration::from_secs(1);
/// A peer counts as flowing for this long after a useful piece, which spans the gaps between bursts.
const FLOWS_FOR: Duration = Duration::from_millis(500);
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
/// A useful piece repays so many, so a peer whose pieces are over a third useless gets into debt.
const REPAID: f64 = 1.5;
/// A debt of this many pieces is always allowed: those that a slow link brings while a lost proof is resent.
const FREE_PIECES: f64 = 16.0;
/// A debt grows to this many times what is allowed, at most.
const MAX_DEBT: f64 = 2.0;
/// Beyond what is allowed, a grant falls with this power of the debt. It never ends, so a debt can be repaid.
const DEBT_POWER: i32 = 5;
/// A debt halves in this long, so that an attacker cannot run up a fresh one in each block.
const DEBT_HALF_LIFE: Duration = Duration::from_secs(15);

#[derive(Default)]
struct Shares {
    standing: f64,
    standing_until: Time,
    proposes_until: Time,
    /// Until when it counts as flowing, and so has the part of the level that dry lanes leave.
    flows_until: Time,
    request: f64,
    request_until: Time,
    /// The most that the path carries, in bytes a second, and until when that is believed.
    limit: f64,
    limit_until: Time,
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
    /// In pieces.
    debts: FxHashMap<PeerId, f64>,
    debts_at: Time,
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
            debts: FxHashMap::default(),
            debts_at: Time::ZERO,
            levels: [tuning.first_level; HISTORY + LAG],
            marks: VecDeque::new(),
            delays: BTreeMap::new(),
            queue: Duration::ZERO,
            rate: 0.0,
        }
    }

    /// A peer's grant, in bytes a second, from a downlink of this `rate`.
    pub fn grant(&self, now: Time, peer: PeerId, rate: f64) -> f64 {
        let Some(shares) = self.shares.get(&peer) else { return 0.0 };
        let until = |until: Time, share: f64| (now < until).then_some(share);
        let usual = until(shares.standing_until, shares.standing)
            .or(until(shares.proposes_until, PROPOSER_SHARE));
        let share =
            usual.unwrap_or(0.0).max(until(shares.request_until, shares.request).unwrap_or(0.0));
        let most = until(shares.flows_until, MAX_LEVEL).unwrap_or(self.tuning.first_level);
        let level = self.levels[HISTORY + LAG - 1].min(most);
        let limit = until(shares.limit_until, shares.limit).unwrap_or(f64::INFINITY);
        let excess = self.debts.get(&peer).map_or(0.0, |debt| debt / self.allowed_debt());
        (rate * (level * share).min(level.min(self.tuning.first_level))).min(limit)
            / excess.clamp(1.0, MAX_DEBT).powi(DEBT_POWER)
    }

    fn allowed_debt(&self) -> f64 {
        (self.rate * self.tuning.debt_ms / 1e3 / PACKET_CHUNK_BYTES as f64).max(FREE_PIECES)
    }

    /// The delay that most paths show.
    pub fn queue(&self) -> Duration {
        self.queue
    }

    pub fn on_demand(&mut self, now: Time, peer: PeerId, demand: Demand) {
        let shares = self.shares.entry(peer).or_default();
        match demand {
            Demand::Standing(share) => {
                (shares.standing, shares.standing_until) = (share, now + STANDING_FOR)
            }
            Demand::Request(share, until) => {
                (shares.request, shares.request_until) = (share, until)
            }
            Demand::Seeds => shares.proposes_until = now + STANDING_FOR,
        }
    }

    /// A piece has taken up the downlink.
    pub fn charge(&mut self, peer: PeerId) {
        let most = MAX_DEBT * self.allowed_debt();
        let debt = self.debts.entry(peer).or_default();
        *debt = (*debt + 1.0).min(most);
    }

    /// A piece has been checked, and was new.
    pub fn repay(&mut self, now: Time, peer: PeerId) {
        self.shares.entry(peer).and_modify(|shares| shares.flows_until = now + FLOWS_FOR);
        self.debts.entry(peer).and_modify(|debt| *debt = (*debt - REPAID).max(0.0));
    }

    pub fn forgive(&mut self, peer: PeerId) {
        self.debts.remove(&peer);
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
        let elapsed = now - std::mem::replace(&mut self.debts_at, now);
        let kept = 0.5f64.powf(elapsed.div_duration_f64(DEBT_HALF_LIFE));
        self.debts.values_mut().for_each(|debt| *debt *= kept);
        self.debts.retain(|_, debt| *debt > 0.1);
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

//! Dividing the downlink among the peers that send to it.
//!
//! Every grant is a fixed share of one *level*, in units of the downlink's estimate. The level is
//! above 1 while the queue is shorter than wanted, and below 1 while it is longer. It is boosted while
//! some lanes are dry, which shifts the link to those that flow.
//!
//! A burst of loss can pass for a full link, and leave the estimate far too low. So while a block flows
//! that would be late at that rate, the link is offered twice what it brings, unless it shows itself full.
//!
//! A path that delivers much less of what it is offered than the others has a bottleneck of its own.
//! Its grant is held to what it delivered.
//!
//! A peer has a share only while something is wanted of it, and keeps it only by using it well. Each
//! piece puts its sender in *debt*, and one that proves new and true pays that back with a margin. So
//! it does not matter why a piece is useless. Debts outlast links, and there is one for each validator at most.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use swell_codec::PACKET_CHUNK_BYTES;

use super::controller::STARTUP_GAIN;
use super::meter::{Meter, median};
use super::{PERIOD, STANDING_QUEUE, Tuning};
use crate::signal::Demand;
use crate::tunable::millis;
use crate::{PeerId, Time, scaled};

/// How often the level is reconsidered.
const STEP: Duration = Duration::from_millis(50);
/// A queue in front of the downlink spares no path. One that spares one path in this many is elsewhere.
const SPARED_PART: usize = 4;
/// The share of the downlink granted to a proposer that is no provider or lane-mate.
const PROPOSER_SHARE: f64 = 0.5;
/// A share that is not renewed ends after this long. Housekeeping renews it several times meanwhile.
const STANDING_FOR: Duration = Duration::from_secs(1);
/// A peer counts as flowing for this long after a useful piece, which spans the gaps between bursts.
const FLOWS_FOR: Duration = Duration::from_millis(500);
/// If going slower does not drain a queue, it is another flow's, such as TCP's. We yield to this.
const MIN_LEVEL: f64 = 0.6;
/// While some lanes are dry, the others may flow this many times faster.
const MAX_BOOST: f64 = 2.5;
/// What a step does to that boost while the link has room, and otherwise.
const BOOST_RISE: f64 = 1.25;
const BOOST_FALL: f64 = 0.9;
/// A link that brings this many times its rate has no room, though a policer may not yet have said so.
const MAX_LOAD: f64 = 1.08;
/// A link that brings this share of its rate through a standing queue is full.
const FULL_LOAD: f64 = 0.95;
/// A link that brings less than this share of its rate has not made the queue that its packets meet.
const BUSY_LOAD: f64 = 0.75;
/// A router that drops packets at under this many times the wanted queue cannot keep that queue and a boost's bursts.
/// Grants then aim at half of what it holds.
const AMPLE_FILL: f64 = 1.5;
/// A path is held to this many times what it delivered, and the limit grows by that in each period.
const PATH_GAIN: f64 = 1.15;
/// A path that delivers this share of what it is offered has room, so its limit doubles. One that is held
/// at its true rate delivers less, by the gain.
const CLEAR_PATH: f64 = 0.9;
/// One period cuts a grant to this share at most. A full downlink can drop a path's only burst.
const MAX_CUT: f64 = 0.5;
/// A path that was held to much less than 16 pieces in a period would never carry enough to be judged again.
/// With only so many contacts it may be the way of half of each block, so no limit is lower.
const FEW_CONTACTS: usize = 10;
const LEAST_LIMIT: f64 = (16 * PACKET_CHUNK_BYTES) as f64 / PERIOD.as_secs_f64();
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
    /// Neither the level nor the path's limit lowers this share.
    overdue: f64,
    overdue_until: Time,
    /// The most that the path carries, in bytes a second, and until when that is believed.
    limit: f64,
    limit_until: Time,
}

pub(super) struct Grants {
    tuning: Tuning,
    shares: FxHashMap<PeerId, Shares>,
    /// In pieces.
    debts: FxHashMap<PeerId, f64>,
    level: f64,
    /// How many times the level is raised for peers that flow, because others are dry.
    boost: f64,
    /// The longest queue that the router holds, if it has ever overflowed with a short one.
    depth: Option<Duration>,
    /// The longest queue of the present flow.
    longest_queue: Duration,
    /// When the step began, and all the bytes that had arrived by then.
    mark: (Time, u64),
    /// The latest delay on each path, in this step.
    delays: BTreeMap<PeerId, Duration>,
    queue: Duration,
    /// The part of that which is in front of this downlink.
    own_queue: Duration,
    /// The downlink's rate at the last tick.
    rate: f64,
    /// What the link may be offered whatever its estimate, from when a block would be late until none flows.
    reach: Option<f64>,
}

impl Grants {
    pub fn new(tuning: Tuning) -> Self {
        Self {
            tuning,
            shares: FxHashMap::default(),
            debts: FxHashMap::default(),
            level: tuning.first_level,
            boost: 1.0,
            depth: None,
            longest_queue: Duration::ZERO,
            mark: (Time::ZERO, 0),
            delays: BTreeMap::new(),
            queue: Duration::ZERO,
            own_queue: Duration::ZERO,
            rate: 0.0,
            reach: None,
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
        let least = rate * until(shares.overdue_until, shares.overdue).unwrap_or(0.0);
        let boost = until(shares.flows_until, self.boost).unwrap_or(1.0);
        let limit = until(shares.limit_until, shares.limit).unwrap_or(f64::INFINITY);
        let excess = self.debts.get(&peer).map_or(0.0, |debt| debt / self.allowed_debt());
        (rate * self.level * (boost * share).min(1.0)).min(limit).max(least)
            / excess.clamp(1.0, MAX_DEBT).powi(DEBT_POWER)
    }

    fn allowed_debt(&self) -> f64 {
        (self.rate * self.tuning.debt_ms / 1e3 / PACKET_CHUNK_BYTES as f64).max(FREE_PIECES)
    }

    /// What the link may be offered, however low its estimate is.
    pub fn reach(&self) -> f64 {
        self.reach.unwrap_or(0.0)
    }

    /// The largest live block that flows has so many bytes, or none does. The link is offered this `rate`.
    pub fn on_block(&mut self, bytes: u64, rate: f64) {
        if bytes == 0 {
            self.reach = None;
        } else if bytes as f64 > rate * self.tuning.late_block_ms / 1e3 {
            self.reach.get_or_insert(0.0);
        }
    }

    /// The delay that most paths show, unless several are spared. It is then in front of the others' uplinks,
    /// and their senders must hear of it.
    pub fn own_queue(&self) -> Duration {
        self.own_queue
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
            Demand::Overdue(share, until) => {
                (shares.overdue, shares.overdue_until) = (share, until)
            }
            Demand::Seeds => shares.proposes_until = now + STANDING_FOR,
        }
    }

    /// So many pieces have taken up the downlink.
    pub fn charge(&mut self, peer: PeerId, pieces: usize) {
        let most = MAX_DEBT * self.allowed_debt();
        let debt = self.debts.entry(peer).or_default();
        *debt = (*debt + pieces as f64).min(most);
    }

    /// So many pieces have been checked, and were new.
    pub fn repay(&mut self, now: Time, peer: PeerId, pieces: usize) {
        self.shares.entry(peer).and_modify(|shares| shares.flows_until = now + FLOWS_FOR);
        self.debts.entry(peer).and_modify(|debt| *debt = (*debt - REPAID * pieces as f64).max(0.0));
    }

    /// When a peer last sent a piece that was of use.
    pub fn useful_at(&self, peer: PeerId) -> Option<Time> {
        Some(self.shares.get(&peer)?.flows_until.before(FLOWS_FOR))
    }

    /// True if a whole piece from this peer has yet to be repaid.
    pub fn is_in_debt(&self, peer: PeerId) -> bool {
        self.debts.get(&peer).is_some_and(|&debt| debt >= 1.0)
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
    pub fn review_paths(&mut self, now: Time, meter: &Meter, contacts: usize) {
        let floor = if contacts <= FEW_CONTACTS { LEAST_LIMIT } else { 0.0 };
        let Some(usual) = median(meter.busy_paths().map(|(_, tally)| tally.yielded())) else {
            return;
        };
        for (peer, tally) in meter.busy_paths() {
            let least = floor.max(MAX_CUT * self.grant(now, peer, self.rate));
            let shares = self.shares.entry(peer).or_default();
            if tally.yielded() < self.tuning.thin_path * usual {
                shares.limit = least.max(PATH_GAIN * tally.rate());
                shares.limit_until = now + PATH_MEMORY;
            } else if now < shares.limit_until {
                let is_clear = tally.yielded() > CLEAR_PATH;
                let gain = if is_clear { STARTUP_GAIN } else { PATH_GAIN * PATH_GAIN };
                shares.limit = shares.limit.max(gain * tally.rate());
            }
        }
    }

    /// Sets the level. `link_bytes` counts all that has arrived, and the link carries `rate`.
    pub fn tick(
        &mut self,
        now: Time,
        link_bytes: u64,
        rate: f64,
        is_dropping: bool,
        is_picked: impl Fn(PeerId) -> bool,
    ) {
        self.rate = rate;
        if now - self.mark.0 < STEP {
            return;
        }
        let (began_at, bytes) = std::mem::replace(&mut self.mark, (now, link_bytes));
        let load = (link_bytes - bytes) as f64 / (now - began_at).as_secs_f64() / rate;
        let kept = 0.5f64.powf((now - began_at).div_duration_f64(DEBT_HALF_LIFE));
        self.debts.values_mut().for_each(|debt| *debt *= kept);
        self.debts.retain(|_, debt| *debt > 0.1);
        let delays = std::mem::take(&mut self.delays).into_iter();
        let mut delays = Vec::from_iter(delays.filter(|it| is_picked(it.0)).map(|it| it.1));
        delays.sort_unstable();
        let part = |part| Some(delays[delays.len().checked_sub(1)? / part]);
        let (queue, least) = (part(2), part(SPARED_PART).unwrap_or_default());
        self.queue = queue.unwrap_or_default();
        self.own_queue = if self.queue > least + STANDING_QUEUE { least } else { self.queue };

        if let Some(reach) = self.reach.as_mut().filter(|_| queue.is_some()) {
            let is_full = self.queue > STANDING_QUEUE || is_dropping;
            *reach = if is_full { 0.0 } else { STARTUP_GAIN * load * rate };
        }
        let wanted = millis(self.tuning.down_queue_ms);
        let has_queue = self.queue > STANDING_QUEUE;
        self.longest_queue = queue.map_or(Duration::ZERO, |it| it.max(self.longest_queue));
        if is_dropping && has_queue && self.longest_queue < scaled(wanted, AMPLE_FILL) {
            self.depth = self.depth.max(Some(self.longest_queue));
        }
        // A shallow router never shows the wanted queue, so the level and the boost would stay high while it drops packets.
        let depth = self.depth.filter(|_| load > BUSY_LOAD);
        let fill = self.queue.div_duration_f64(depth.map_or(wanted, |depth| depth / 2));
        let is_full = fill >= 1.0 || (self.depth.is_some() && has_queue && load > FULL_LOAD);
        let has_room = queue.is_some() && !is_full && !is_dropping && load < MAX_LOAD;
        let step = if has_room { BOOST_RISE } else { BOOST_FALL };
        self.boost = (self.boost * step).clamp(1.0, MAX_BOOST);
        // A router that drops packets is well filled, however short its queue.
        let fill = if is_dropping { fill.max(0.5) } else { fill };
        self.level = (1.0 + (self.tuning.first_level - 1.0) * (1.0 - fill)).max(MIN_LEVEL);
    }
}

#[cfg(test)]
mod tests;

//! The backstop: what a block is given once a client has waited too long for it.
//!
//! Hold-ups, the share that live blocks leave, the queue's feedback and the estimate of the downlink all
//! protect the live block, and each could starve a wanted one for ever. None has a say here. An *overdue*
//! block is asked for by name, at no less than a least rate, and keeps what it has gained. If it is still
//! starved, its fetcher begins a rescue.

use std::time::Duration;

use swell_codec::Root;

use super::Transfers;
use super::downlink::{Room, wire_cost};
use super::env::Env;
use super::fetcher::Fetcher;
use super::inflow::missing;
use super::line::is_old_fetch;
use super::quota::WIRE_COST;
use super::scheduler::{DEADLINE, pace, time_at};
use super::transfer::Transfer;
use crate::Time;
use crate::capacity::Capacity;
use crate::cx::Cx;
use crate::signal::Alias;
use crate::timing::OVERDUE;
use crate::tunable::millis;

/// Overdue blocks are asked for fast enough to be in after this long, if the downlink allows.
const TIME_LEFT_S: f64 = 3.0;
/// While nothing queues or is dropped in front of the downlink, they may have this many times what it is
/// believed to have to spare. What then arrives corrects an estimate that is too low.
pub(super) const PROBING_GAIN: f64 = 2.0;
const NO_QUEUE: Duration = Duration::from_millis(25);
/// A live block is not overdue for this long after earlier ones have stopped filling the link.
const QUEUE_MEMORY: Duration = Duration::from_millis(600);
/// In a backlog it then has this many times what it takes on the slowest links, too.
const TURN_TIMES: u32 = 3;
/// In bytes a second, whatever is believed. It brings one batch in each window.
const LEAST_RATE: f64 = 64e3;
/// Live and overdue blocks together may take this share of the downlink, if a slot's blocks then take no longer than this.
const FULL: f64 = 0.97;
const SLOT_TIME: Duration = Duration::from_millis(1500);
/// So many old blocks share the window in equal parts. If all did, a backlog on a slow link would be fetched all at once.
const MAX_SHARING: usize = 4;
/// A block takes turns of so many ticks with those ahead of it, if each of them lacks so many times as much.
const TURN_TICKS: usize = 8;
const MUCH_MORE: f64 = 2.0;

/// True if nothing queues or is dropped in front of the downlink.
pub(super) fn is_clear(capacity: &Capacity) -> bool {
    capacity.downlink_delay() < NO_QUEUE && !capacity.is_downlink_full()
}

impl Transfer {
    /// Whether it is overdue, and is not giving way.
    pub(super) fn has_backstop(&self) -> bool {
        self.fetcher().is_some_and(Fetcher::has_backstop)
    }

    pub(super) fn is_overdue(&self) -> bool {
        self.fetcher().is_some_and(Fetcher::is_overdue)
    }
}

impl Transfers {
    /// Notes which fetches are overdue, given the roots that are. A live one leaves its lanes, unless
    /// they will bring it in time or nothing could be much faster.
    pub fn review_overdue(&mut self, cx: &mut Cx, is_overdue: impl Fn(Root) -> bool, env: &Env) {
        let downlink = env.peers.capacity.downlink();
        let stranded = self.memory.iter().filter(|it| self.is_stranded(cx.now, it, env));
        let stranded = Vec::from_iter(stranded.map(Transfer::alias));
        for transfer in self.memory.iter_mut().filter(|t| t.label().is_block()) {
            let has_had_time =
                !transfer.is_live() || transfer.age(cx.now) >= OVERDUE + transfer.lag();
            // A block that is queued on its lanes would come no sooner by name.
            let turn =
                QUEUE_MEMORY + (TURN_TIMES * time_at(transfer, pace(env))).min(transfer.lag());
            let is_oversized = transfer.ticket().is_some_and(|it| it.is_oversized);
            let turn = if is_oversized {
                turn.max(2 * time_at(transfer, pace(env))).min(2 * OVERDUE)
            } else {
                turn
            };
            let has_had_time = has_had_time
                && (transfer.is_overdue() || cx.now - transfer.inflow_queued_at() > turn);
            let is_stranded = stranded.contains(&transfer.alias());
            let is_overdue = (has_had_time || is_stranded) && is_overdue(transfer.id().root);
            let inflow = transfer.inflow();
            let least = (inflow.missing / TIME_LEFT_S).min(LEAST_RATE.max(downlink / 2.0));
            transfer.set_overdue(cx, is_overdue, is_stranded || inflow.rate < least);
        }
    }

    /// True if a live block is very late on an idle downlink, while some uplinks are far faster than most. It then waits in
    /// the thin uplinks of its lanes, as the blocks before it do. Waiting for its turn would leave the fast ones unused.
    pub(super) fn is_stranded(&self, now: Time, transfer: &Transfer, env: &Env) -> bool {
        let is_lopsided = |epoch: &_| env.overlays.of(epoch).contacts().cost().is_lopsided;
        self.budget.is_idle()
            && transfer.is_live()
            && transfer.label().is_block()
            && transfer.fetcher().is_some()
            && transfer.age(now) >= millis(self.tuning.downlink.stranded_ms)
            && transfer.epoch().is_some_and(|it| is_lopsided(it))
    }

    /// Whether one more overdue block could be fetched without slowing those under way.
    pub fn has_window_for_overdue(&self) -> bool {
        self.room >= Room::ForOverdue
    }

    /// True if the link is busy, old blocks are owed more than their window of so many bytes, and one has only just started.
    ///
    /// A rescue's trials take none of the window, so that can seem free on a full link. If a whole backlog started then,
    /// each block would be starved by the others, and be rescued too. So they start no faster than the window carries them.
    pub(super) fn is_overbooked(&self, now: Time, window_bytes: usize, later: &[Alias]) -> bool {
        let old =
            || self.memory.iter().filter(|it| is_old_fetch(it) && !later.contains(&it.alias()));
        let owed_bytes = |it: &Transfer| {
            let requests = it.fetcher().into_iter().flat_map(Fetcher::requests);
            requests.map(|(_, chunks)| chunks as usize).sum::<usize>()
                * it.held().layout().chunk_bytes()
        };
        let is_new = |it: &Transfer| {
            let windows = it.held().layout().block_bytes() as f64 / window_bytes.max(1) as f64;
            it.age(now) < DEADLINE.min(millis(windows * self.tuning.fetcher.window_ms))
        };
        self.budget.is_busy()
            && old().any(is_new)
            && old().map(owed_bytes).sum::<usize>() > window_bytes
    }

    /// The old blocks that share the window in equal parts with the overdue live ones: the first in line that have had
    /// their time, or are ahead of one that has. The others take theirs in order, and a liar's decoy would use it up for long.
    pub(super) fn longest_overdue(&self, now: Time, last: &[Alias]) -> Vec<Alias> {
        let has_had_time = |transfer: &Transfer| {
            let since = transfer.fetcher().and_then(Fetcher::overdue_since);
            since.is_some_and(|since| (now - since).as_secs_f64() >= TIME_LEFT_S)
        };
        let front = || self.line.front(&self.memory);
        let old = || front().filter(|(_, t)| t.has_backstop() && !last.contains(&t.alias()));
        let latest = old().filter(|(_, t)| has_had_time(t)).map(|(rank, _)| rank).max();
        let due = old().filter(|&(rank, t)| Some(rank) < latest || has_had_time(t));
        due.take(MAX_SHARING).map(|(_, transfer)| transfer.alias()).collect()
    }

    /// Those of the `sharing` blocks that leave the least rate to a later one at this tick. That rate goes by the line, so
    /// the first block comes before it expires. But a long decoy must not keep a short block waiting, so those take turns.
    pub(super) fn kept_from_least_rate(&self, sharing: &[Alias]) -> Vec<Alias> {
        let mut least = f64::INFINITY;
        let is_much_shorter = |&at: &usize| {
            let lacks = self.memory.by_alias(sharing[at]).map_or(0.0, |it| missing(it.held()));
            let ahead = least;
            least = least.min(lacks);
            MUCH_MORE * lacks <= ahead
        };
        let takers = Vec::from_iter((0..sharing.len()).filter(is_much_shorter));
        let taker = takers.get(self.ticks / TURN_TICKS % takers.len().max(1));
        sharing[..taker.copied().unwrap_or(0)].to_vec()
    }

    /// The least rate of all overdue blocks together, where live ones leave the `spare` share of the downlink.
    pub(super) fn overdue_rate(&self, now: Time, spare: f64, env: &Env) -> f64 {
        let capacity = &env.peers.capacity;
        let overdue = self.memory.iter().filter(|transfer| transfer.has_backstop());
        let bytes: u64 = overdue.map(|transfer| transfer.held().layout().block_bytes()).sum();
        let gain = match is_clear(capacity) {
            true if self.is_flowing(now) => 1.0,
            true => PROBING_GAIN,
            false => 0.5,
        };
        let most = (gain * spare * capacity.downlink()).max(self.least_rate(now, env));
        // A queue that another flow fills serves each flow by what it offers.
        let least =
            if capacity.is_downlink_shared() { PROBING_GAIN * LEAST_RATE } else { LEAST_RATE };
        if bytes == 0 { 0.0 } else { (bytes as f64 / TIME_LEFT_S).min(most).max(least) }
    }

    /// The share of the downlink that live blocks with a verdict have lately taken.
    pub(super) fn delivered_load(&self, now: Time, env: &Env) -> f64 {
        self.delivered.load(now, env.peers.members.slot_duration(), self.tuning.quota)
    }

    /// True if a live block is past its deadline, and few others have arrived. Live blocks may then be a liar's decoys, so
    /// overdue blocks are bounded only by their grants, and not by the budget.
    pub(super) fn may_have_decoys(&self, now: Time, env: &Env) -> bool {
        let is_late =
            |it: &Transfer| it.is_live() && it.fetcher().is_some() && it.age(now) > DEADLINE;
        self.delivered_load(now, env) <= self.tuning.downlink.usual_share
            && self.memory.iter().any(is_late)
    }

    /// The rate that overdue blocks have whatever live ones take.
    pub(super) fn least_rate(&self, now: Time, env: &Env) -> f64 {
        let tuning = self.tuning.downlink;
        let load = self.delivered_load(now, env);
        let share =
            (tuning.fill - tuning.headroom * load).min(tuning.usual_share).max(tuning.least_share);
        // Live blocks that load the link also show that its estimate is not far too low.
        let least = if load > tuning.usual_share { self.left_rate(now, env) } else { LEAST_RATE };
        least.max(share * env.peers.capacity.downlink())
    }

    /// The rate that a lasting load leaves on average, as far as a slot's blocks are still on time beside it.
    /// The pauses between short slots are over before a request is answered, so they cannot be filled one by one.
    fn left_rate(&self, now: Time, env: &Env) -> f64 {
        let (slot, downlink) = (env.peers.members.slot_duration(), env.peers.capacity.downlink());
        let offered = self.load.load(now, slot, self.tuning.quota) * pace(env) / downlink;
        let mean = self.delivered.mean(now, slot, self.tuning.quota);
        let load = offered.max(mean).max(self.delivered_load(now, env));
        // Loads are counted at the wire cost of long blocks, and the proofs of short ones take more.
        let live = self.memory.iter().filter(|it| it.is_timed());
        let cost = live.map(|it| wire_cost(it.held().layout())).reduce(f64::min);
        let load = load * cost.map_or(1.0, |cost| (cost / WIRE_COST).max(1.0));
        let needed = load * slot.div_duration_f64(SLOT_TIME).max(1.0);
        if self.suspected_lag(env).is_zero() { (FULL - needed) * downlink } else { 0.0 }
    }
}

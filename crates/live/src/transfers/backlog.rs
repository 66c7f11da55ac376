//! This node's backlog: how long its downlink needs for the live blocks that are queued for it.
//!
//! Peers add these up to [advise](crate::overlay::Advice) their chains. A header costs a liar nothing, so the bytes that are
//! missing count only as far as real blocks have lately waited. As in CoDel that is the least delay of several, since a
//! liar can make its own block slow.
//!
//! That hides a backlog which one proposer has made for itself, and so does a proposer's slow uplink. So a proposer also
//! counts what its monitors lack of its own blocks.

use std::time::Duration;

use super::inflow::missing;
use super::quota::WIRE_COST;
use super::scheduler::DEADLINE;
use super::transfer::Transfer;
use super::{Env, Transfers};
use crate::timing::OVERDUE;
use crate::{Time, bounded, seconds};

/// A block that comes within this long, or within its slot, has met no backlog.
const USUAL_DELAY: Duration = Duration::from_millis(500);
/// A growing backlog is up to this many times the delay of the blocks that have just come.
const GROWTH: u32 = 2;
/// On full cores it may be this many times. Links that are far faster let blocks in at several times the rate that they finish.
const CPU_GROWTH: u32 = 4;
/// A proposer's own is up to this many times the age of its oldest block.
const OWN_GROWTH: u32 = 3;
/// A delay is believed once so many blocks in a row have had it.
const WITNESSES: usize = 3;
/// A backlog drains at the rate that blocks have gained in about this long, and at this share of the link's rate at least.
const GOODPUT_SPAN: Duration = Duration::from_secs(2);
const LEAST_GOODPUT: f64 = 0.6;

/// How long live blocks take from header to verdict.
#[derive(Default)]
pub(super) struct Delays {
    last: [Duration; WITNESSES],
    /// When the header came of the newest block that has its verdict.
    newest_at: Time,
    /// How long the blocks after that one have waited so far.
    waiting: Duration,
    /// The same, if young blocks count as witnesses too. It shows a backlog sooner, and moves no timer.
    suspected: Duration,
    /// The bytes a second that live blocks have lately gained, the same over a longer time, and when those were worked out.
    rate: f64,
    goodput: f64,
    measured_at: Time,
}

impl Delays {
    pub fn add(&mut self, now: Time, delay: Duration) {
        self.last.rotate_right(1);
        self.last[0] = delay;
        self.newest_at = self.newest_at.max(now.before(delay));
        self.waiting = self.waiting.min(delay);
        self.suspected = self.suspected.min(delay);
    }

    /// Takes in the `ages` of the blocks that have no verdict. Where each needs several slots, a queue grows
    /// long before any comes.
    fn review(&mut self, now: Time, usual: Duration, ages: impl Iterator<Item = Duration>) {
        let (mut count, mut late, mut oldest) = (0, 0, Duration::ZERO);
        for age in ages.filter(|&age| age < now - self.newest_at) {
            count += 1;
            late += usize::from(age > usual);
            oldest = oldest.max(age);
        }
        let came_late = self.last.iter().take_while(|&&delay| delay > usual).count();
        self.waiting = if late >= WITNESSES { oldest } else { Duration::ZERO };
        self.suspected = if count + came_late >= WITNESSES { oldest } else { Duration::ZERO };
    }

    /// Adds the `latest` rate of all live blocks to the exponential moving averages.
    fn measure(&mut self, now: Time, latest: f64) {
        let elapsed = now - std::mem::replace(&mut self.measured_at, now);
        self.rate += (latest - self.rate) * elapsed.div_duration_f64(elapsed + USUAL_DELAY);
        self.goodput += (latest - self.goodput) * elapsed.div_duration_f64(elapsed + GOODPUT_SPAN);
    }

    fn least(&self) -> Duration {
        self.last.into_iter().min().unwrap_or_default().max(self.waiting)
    }
}

impl Transfers {
    /// How much longer than usual live blocks take. Timers that look for faults wait for that as well.
    pub fn lag(&self, env: &Env) -> Duration {
        self.delays.least().saturating_sub(usual_delay(env))
    }

    /// True if live blocks come late here, or the network is overloaded.
    pub(super) fn is_backlogged(&self, now: Time, env: &Env) -> bool {
        env.overlays.is_overloaded(now) || !self.lag(env).is_zero()
    }

    /// The lag that the blocks under way suggest. It shows a backlog sooner, but a liar's blocks can feign it.
    pub(super) fn suspected_lag(&self, env: &Env) -> Duration {
        self.lag(env).max(self.delays.suspected.saturating_sub(usual_delay(env)))
    }

    /// Works out how long live blocks have been queued. A queue keeps the link busy, or its oldest block moving.
    /// Otherwise the blocks are starved, and the timers that repair them must not wait.
    pub(super) fn review_delays(&mut self, now: Time, env: &Env) {
        self.delays.measure(now, self.memory.iter().map(|it| it.inflow().latest_rate).sum());
        let is_awaited = |it: &&Transfer| it.is_timed() && it.fetcher().is_some();
        let awaited = || self.memory.iter().filter(is_awaited);
        let oldest = awaited().max_by_key(|it| it.age(now));
        if oldest.is_none() && env.peers.capacity.since_cpu_returned(now).is_some() {
            self.delays.last = Default::default();
        }
        let is_queue = self.delays.rate >= self.busy_rate(env)
            || (env.peers.capacity.is_cpu_short() && env.peers.capacity.is_behind_for_cpu(now))
            || oldest.is_some_and(|it| it.inflow().is_coming(env.peers.capacity.downlink()));
        let ages = awaited().filter(|_| is_queue).map(|it| it.age(now));
        self.delays.review(now, usual_delay(env), ages);
    }

    /// How long this node's own blocks need to reach most validators, at `rate` bytes a second. That rate may be
    /// far too low, so the result is also bounded by how long those blocks have taken so far.
    pub fn own_backlog(&self, now: Time, rate: f64, env: &Env) -> Duration {
        let (mut bytes, mut oldest) = (0, Duration::ZERO);
        // Blocks from an outage may never leave, and go last.
        let members = &env.peers.members;
        let is_awaited = |slot| {
            self.presence.covers(slot)
                && members.epoch_of(slot).is_some_and(|epoch| members.count_others(epoch) > 0)
        };
        for transfer in self.memory.iter().filter(|it| is_awaited(it.id().slot)) {
            if let Some(chunks @ 1..) = transfer.seeder().map(|it| it.undelivered_chunks()) {
                bytes += chunks as usize * transfer.held().layout().chunk_bytes();
                oldest = oldest.max(transfer.age(now));
            }
        }
        let needs = seconds(WIRE_COST * bytes as f64 / rate.max(1.0));
        if oldest > usual_delay(env) { needs.min(OWN_GROWTH * oldest) } else { Duration::ZERO }
    }

    /// True if clients wait for old or late blocks while live ones load the link. Peers then send this node no margins.
    /// Long pauses leave room for old blocks, and live ones then need margins to be on time.
    /// An equivocator can keep every node waiting, and must not take the margins of honest blocks.
    pub fn is_behind(&self, now: Time, env: &Env) -> bool {
        let live = || self.memory.iter().filter(|it| it.is_live() && it.has_quota());
        let late = OVERDUE.max(2 * env.peers.members.slot_duration());
        let pause = self.pause(now, env).unwrap_or(usual_delay(env));
        let has_old = self.line.has_client(&self.memory) && pause <= DEADLINE;
        live().any(|it| has_old || (it.fetcher().is_some() && it.age(now) > late))
            && self.memory.iter().all(|it| !it.is_contested())
    }

    pub fn backlog(&self, now: Time, env: &Env) -> Duration {
        let (capacity, lag) = (&env.peers.capacity, self.suspected_lag(env));
        let needs = self.time_on_link(env);
        if capacity.is_cpu_short() || capacity.is_behind_for_cpu(now) {
            // The newest headers are still in the socket, and the oldest have waited there.
            let unread = capacity.read_delay();
            let backlog =
                (needs.max(self.time_on_cores()) + unread).saturating_sub(usual_delay(env));
            return backlog.min(CPU_GROWTH * (lag + unread.min(lag)));
        }
        // Providers may be further behind than this link is, which shows in the delay.
        let backlog = needs.saturating_sub(usual_delay(env));
        backlog.max(lag.min(needs.max(GROWTH * backlog))).min(GROWTH * lag)
    }

    /// How long full cores need for all that is awaited. The link's rate says nothing of that, and every block waits
    /// for them, whether or not it is coming.
    fn time_on_cores(&self) -> Duration {
        let awaited = self.memory.iter().filter(|it| it.is_live() || it.is_overdue());
        let bytes = awaited.map(|it| match it.fetcher() {
            Some(_) => missing(it.held()),
            None if it.is_decoding() => it.held().layout().block_bytes() as f64,
            None => 0.0,
        });
        seconds(bytes.sum::<f64>() / self.delays.goodput.max(self.delays.rate).max(1.0))
    }

    /// How long the downlink needs for the blocks that are coming.
    fn time_on_link(&self, env: &Env) -> Duration {
        let downlink = env.peers.capacity.downlink();
        let coming = self.memory.iter().map(Transfer::inflow).filter(|it| it.is_coming(downlink));
        // A block that has been queued for too long is fetched as an old one.
        let old = self.memory.iter().filter(|it| !it.is_live() && it.is_overdue());
        let bytes = WIRE_COST
            * (coming.map(|it| it.missing).sum::<f64>()
                + old.map(|it| missing(it.held())).sum::<f64>());
        let rate = downlink
            .min(env.overlays.of(env.peers.members.current_epoch()).contacts().cost().mean_uplink);
        let rate = bounded(WIRE_COST * self.delays.goodput, LEAST_GOODPUT * rate, rate);
        seconds(bytes / rate.max(1.0))
    }
}

pub(super) fn usual_delay(env: &Env) -> Duration {
    USUAL_DELAY.max(env.peers.members.slot_duration())
}

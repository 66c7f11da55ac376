//! When to search for a link's rate, and with whose help.
//!
//! A node searches each direction twice as it starts, or once if that bears out what it remembers.
//! After that, searches are paid from a budget of
//! link time. A routine search waits until the budget is full, so something is left for when this
//! node is about to propose. One train is under way at a time, and none while a block flows.

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use rustc_hash::FxHashMap;
use tracing::debug;

use super::estimate::{Direction, Estimate};
use super::meter::median;
use super::search::Search;
use super::trains::{PADDED_BYTES, Trains};
use super::{Gauge, Tuning, View};
use crate::cx::Cx;
use crate::tunable::millis;
use crate::wire::Message;
use crate::{Confidence, LinkRates, PeerId, Time};

/// The first search begins at 3 Mbit/s or more, in bytes a second.
const FIRST_RATE: f64 = 375_000.0;
/// It begins at this share of a guess, which may be a port's speed and far too high.
const GUESS_SHARE: f64 = 1.0 / 16.0;
/// No helper is sent, or asked for, more than 100 Mbit/s. That bounds the work in a small network.
pub(super) const HELPER_RATE: f64 = 12.5e6;
/// A train has this many helpers at most, and this many packets for each at least.
pub(super) const MAX_HELPERS: usize = 32;
const PACKETS_PER_HELPER: f64 = 14.0;
/// The first search waits for links to be made, and then for a random time, since a whole network
/// may have started at once.
const FIRST_WAIT: Duration = Duration::from_secs(1);
/// The share of a link's time that its searches may take. Helping peers takes as much again.
const BUDGET_SHARE: f64 = 0.004;
/// With this much link time saved, a search needs no reason.
const FULL_BUDGET_S: f64 = 0.8;
/// A search that ended this recently need not be repeated for a turn.
const FRESH: Duration = Duration::from_secs(10);
/// A change by this factor, during blocks, is checked by a search.
const DOUBTFUL_CHANGE: f64 = 1.2;
/// The second search comes this long after the first, when its rivals have ended theirs.
const SECOND_WAIT: Duration = Duration::from_secs(3);
/// A routine search raises an estimate by this factor at most. A link that is shared with other
/// validators carries far more between blocks than during them.
const MAX_STEP: f64 = 2.0;
/// An estimate that has fallen by more than this factor is not explained by sharing.
const COLLAPSE: f64 = 6.0;
/// No train begins this close to a slot in which a block is expected.
const LAST_CALL: Duration = Duration::from_millis(700);
/// Allowed for a helper to wake up and to answer.
const SLACK: Duration = Duration::from_millis(30);

/// The searches of one direction.
struct Schedule {
    /// Seconds of the link that may be spent.
    budget_s: f64,
    searches: u32,
    /// When the last search ended, and the estimate then.
    ended_at: Time,
    found: f64,
    /// What the last two searches found that were free to go as fast as they could.
    peaks: [f64; 2],
    /// Whether the first search found a rate that nothing else bears out.
    is_unchecked: bool,
    /// Only a costly search gets past a policer's burst, so such a link is left to the blocks.
    is_policed: bool,
}

impl Schedule {
    fn peak(&self) -> f64 {
        self.peaks[0].max(self.peaks[1])
    }

    fn reason(&self, now: Time, estimate: &Estimate, is_turn: bool) -> Option<Reason> {
        let age = now - self.ended_at;
        let has_fallen = estimate.rate() < self.found / DOUBTFUL_CHANGE;
        let has_risen = estimate.rate() > self.found * DOUBTFUL_CHANGE;
        let has_saved = self.budget_s >= FULL_BUDGET_S;
        match self.searches {
            0 => Some(Reason::First),
            _ if self.is_policed => (has_saved && has_fallen).then_some(Reason::Routine),
            1 if self.is_unchecked => (age > SECOND_WAIT).then_some(Reason::Second),
            _ if self.budget_s <= 0.0 => None,
            _ if is_turn && (age > FRESH || has_fallen) => Some(Reason::Turn),
            _ if age > FRESH && estimate.rate() < self.peak() / COLLAPSE => Some(Reason::Collapse),
            _ => (has_saved || has_risen).then_some(Reason::Routine),
        }
    }
}

/// Why a search is made, the most pressing first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Reason {
    First,
    /// This node is about to propose.
    Turn,
    /// The first search is checked once, at another moment.
    Second,
    /// The link was far faster once, and may be so again.
    Collapse,
    Routine,
}

impl Reason {
    fn first_rate(self, estimate: &Estimate, tuning: &Tuning) -> f64 {
        match self {
            Self::First if estimate.basis() == Confidence::Guess => {
                FIRST_RATE.max(GUESS_SHARE * estimate.rate())
            }
            Self::First if estimate.basis() == Confidence::AtLeast => estimate.rate() / 2.0,
            _ => tuning.again_from * estimate.rate(),
        }
    }
}

/// A train that has been sent or asked for.
struct Trial {
    /// Only they have a say on it, so nobody gains one by sending unasked.
    helpers: Vec<PeerId>,
    limit: f64,
    read_at: Time,
}

pub(super) struct Prober {
    tuning: Tuning,
    /// By direction.
    schedules: [Schedule; 2],
    search: Option<(Direction, Reason, Search)>,
    trial: Option<Trial>,
    /// The peers that take only slow trains. There is one entry for each link at most.
    limits: FxHashMap<PeerId, f64>,
    was_next: bool,
    has_seen_block: bool,
    rest_until: Time,
    expects_blocks_until: Time,
    counted_at: Time,
}

impl Prober {
    pub fn new(cx: &mut Cx, tuning: Tuning) -> Self {
        let mut schedule = || Schedule {
            budget_s: FULL_BUDGET_S * cx.rng.random_range(0.0..0.5),
            searches: 0,
            ended_at: Time::ZERO,
            found: 0.0,
            peaks: [0.0; 2],
            is_unchecked: false,
            is_policed: false,
        };
        let schedules = [schedule(), schedule()];
        let wait = FIRST_WAIT + millis(tuning.start_spread_ms * cx.rng.random::<f64>());
        Self {
            tuning,
            schedules,
            search: None,
            trial: None,
            limits: FxHashMap::default(),
            was_next: false,
            has_seen_block: false,
            rest_until: cx.now + wait,
            expects_blocks_until: Time::ZERO,
            counted_at: cx.now,
        }
    }

    /// Whether a train is under way, which the meter of this direction is given over to.
    pub fn is_trying(&self, direction: Direction) -> bool {
        self.trial.is_some() && self.search.as_ref().is_some_and(|(of, ..)| *of == direction)
    }

    pub fn limit(&mut self, peer: PeerId, rate: f64) {
        self.limits.insert(peer, rate.clamp(*LinkRates::PLAUSIBLE.start(), HELPER_RATE));
    }

    pub fn forget(&mut self, peer: PeerId) {
        self.limits.remove(&peer);
    }

    /// When a train is to be read.
    pub fn deadline(&self) -> Time {
        self.trial.as_ref().map_or(Time::NEVER, |trial| trial.read_at)
    }

    /// Gives up the train that is under way. It will be sent again.
    pub fn interrupt(&mut self, now: Time, gauges: &mut [Gauge; 2]) {
        if let Some((direction, ..)) = &self.search
            && self.trial.take().is_some()
        {
            gauges[*direction as usize].meter.restart(now..Time::NEVER);
        }
    }

    pub fn tick(&mut self, cx: &mut Cx, view: &View, gauges: &mut [Gauge; 2], trains: &mut Trains) {
        let now = cx.now;
        let earned_s = BUDGET_SHARE * (now - self.counted_at).as_secs_f64();
        self.counted_at = now;
        for schedule in &mut self.schedules {
            schedule.budget_s = (schedule.budget_s + earned_s).min(FULL_BUDGET_S);
        }
        if view.is_next && !self.was_next {
            self.on_turn(&mut gauges[Direction::Up as usize].estimate);
        }
        self.was_next = view.is_next;
        if let Some(trial) = self.trial.take_if(|trial| now >= trial.read_at) {
            self.read(cx, trial, gauges);
        }
        if view.is_block_flowing {
            self.drop_second_searches();
        }
        if self.trial.is_some() || now < self.rest_until || !self.is_idle(now, view) {
            return;
        }
        if self.search.is_none() {
            let due = [Direction::Up, Direction::Down].into_iter().filter_map(|direction| {
                let estimate = &gauges[direction as usize].estimate;
                let is_turn = direction == Direction::Up && view.is_next;
                Some((
                    self.schedules[direction as usize].reason(now, estimate, is_turn)?,
                    direction,
                ))
            });
            self.search = due.min().map(|(reason, direction)| {
                let estimate = &gauges[direction as usize].estimate;
                debug!(?direction, ?reason, "a search begins");
                (
                    direction,
                    reason,
                    Search::new(self.tuning, reason.first_rate(estimate, &self.tuning))
                        .knowing(self.schedules[direction as usize].peak()),
                )
            });
        }
        self.launch(cx, view, gauges, trains);
    }

    /// Blocks check what a first search has found, and at no cost.
    fn drop_second_searches(&mut self) {
        self.has_seen_block = true;
        self.search.take_if(|(_, reason, _)| *reason == Reason::Second);
        for schedule in &mut self.schedules {
            schedule.is_unchecked = false;
        }
    }

    /// Everybody is about to wait for the uplink. An estimate that is too high is soon cut again, and
    /// one that fell while other validators filled a shared link would take seconds to grow back.
    fn on_turn(&self, estimate: &mut Estimate) {
        let peak = self.schedules[Direction::Up as usize].peak();
        if estimate.rate() < peak / DOUBTFUL_CHANGE {
            estimate.set(peak.min(estimate.ceiling()));
        }
    }

    /// Whether a train that began now would be over before the next block is expected.
    fn is_idle(&mut self, now: Time, view: &View) -> bool {
        if view.is_block_flowing || view.is_next {
            self.expects_blocks_until = now + 2 * view.members.slot_duration();
        }
        let is_in_time =
            now >= self.expects_blocks_until || view.members.is_between_blocks(now, LAST_CALL);
        is_in_time && !view.is_block_flowing && !view.is_fetching && !view.is_capped
    }

    fn launch(&mut self, cx: &mut Cx, view: &View, gauges: &mut [Gauge; 2], trains: &mut Trains) {
        let Some((direction, reason, search)) = &mut self.search else { return };
        let gauge = &mut gauges[*direction as usize];
        let round_trip = |peer| view.links.rtt(peer).filter(|_| view.links.answers(peer));
        let mut candidates: Vec<(PeerId, Duration)> = (view.contacts.all_live(view.links))
            .filter_map(|peer| Some((peer, round_trip(peer)?)))
            .collect();
        let limit_of = |peer| {
            let limit = self.limits.get(&peer).filter(|_| *direction == Direction::Up);
            limit.copied().unwrap_or(HELPER_RATE)
        };
        // Those that take less than most others are left out, so a third cannot hold a train back.
        let Some(each) = median(candidates.iter().map(|&(peer, _)| -limit_of(peer))) else {
            return;
        };
        let each = -each;
        candidates.retain(|&(peer, _)| limit_of(peer) >= each);
        let most = candidates.len().min(MAX_HELPERS);
        let limit = (each * most as f64).min(gauge.estimate.ceiling());
        let step = if *reason == Reason::Routine { MAX_STEP } else { f64::INFINITY };
        let limit = limit.min(step * gauge.estimate.rate());
        let (rate, span) = search.train(limit);
        let packets = rate * span.as_secs_f64() / PADDED_BYTES as f64;
        let count = ((packets / PACKETS_PER_HELPER).max((rate / each).ceil()) as usize).min(most);
        let helpers = candidates.into_iter().choose_multiple(&mut cx.rng, count);
        let farthest = helpers.iter().map(|&(_, rtt)| rtt).max().unwrap_or_default();

        let start = match direction {
            Direction::Up => {
                trains.start_own(cx.now, helpers.iter().map(|h| h.0).collect(), rate, span);
                cx.now
            }
            Direction::Down => {
                // The nearer helpers wait, so that all the trains arrive together.
                for &(peer, rtt) in &helpers {
                    let kb_per_s = (rate / count as f64 / 1e3).ceil() as u32;
                    let wait_ms = (farthest - rtt).as_millis() as u16;
                    let span_ms = span.as_millis() as u16;
                    cx.send(peer, Message::WantTrain { kb_per_s, wait_ms, span_ms });
                }
                cx.now + farthest
            }
        };
        let window: Range<Time> = start + span.mul_f64(self.tuning.unread)..start + span;
        gauge.meter.restart(window);
        // A train at twice the link's rate leaves a queue as long as itself.
        self.trial = Some(Trial {
            helpers: helpers.into_iter().map(|(peer, _)| peer).collect(),
            limit,
            read_at: cx.now + farthest + 2 * span + SLACK,
        });
        let schedule = &mut self.schedules[*direction as usize];
        if !matches!(reason, Reason::First | Reason::Second) {
            schedule.budget_s -=
                span.as_secs_f64() * rate / gauge.estimate.rate().max(schedule.peak());
        }
    }

    fn read(&mut self, cx: &mut Cx, trial: Trial, gauges: &mut [Gauge; 2]) {
        let (direction, reason, search) =
            self.search.as_mut().expect("a train belongs to a search");
        let Gauge { meter, estimate, .. } = &mut gauges[*direction as usize];
        let reading = meter.read(self.tuning.witness_share, |peer| trial.helpers.contains(&peer));
        meter.restart(cx.now..Time::NEVER);
        debug!(?direction, offered = search.rate(), ?reading, "a train was read");
        if !search.step(reading, trial.limit, estimate) {
            return;
        }
        let schedule = &mut self.schedules[*direction as usize];
        // Another node's train may have shared a bottleneck with one of the two.
        if *reason == Reason::Second && estimate.rate() < schedule.found / DOUBTFUL_CHANGE {
            estimate.set(schedule.found);
        }
        let rate = estimate.rate();
        debug!(?direction, rate, confidence = ?estimate.confidence(), "a search ended");
        schedule.searches += 1;
        schedule.ended_at = cx.now;
        schedule.found = rate;
        if *reason != Reason::Routine {
            schedule.peaks = [schedule.peaks[1], rate];
        }
        schedule.is_unchecked =
            estimate.is_measured() && search.has_confirmed() && !self.has_seen_block;
        schedule.is_policed = search.is_policed();
        self.search = None;
    }
}

#[cfg(test)]
mod tests;

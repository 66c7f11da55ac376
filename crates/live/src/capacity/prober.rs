//! When to probe the link with trains, and with whose help.
//!
//! A node probes each direction as it starts. Each later probe is paid for by waiting, so that probes
//! take a fixed share of the link's time. One train is under way at a time.
//! It runs beside whatever else is sent, and the meter counts both.

use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use rustc_hash::FxHashMap;
use tracing::debug;

use super::burst::{BURST_BYTES, BURST_SPAN, BurstMeter};
use super::controller::agree;
use super::meter::median;
use super::trains::{LONGEST_TRAIN, PADDED_BYTES, Trains};
use super::{Contact, Direction, Gauge, Tuning};
use crate::cx::Cx;
use crate::tunable::millis;
use crate::wire::Message;
use crate::{Confidence, LinkRates, PeerId, Time, scaled, seconds};

/// In a paced train no helper is sent, or asked for, more than 100 Mbit/s. That bounds the work in a small network.
pub(super) const HELPER_RATE: f64 = 12.5e6;
/// A train has this many helpers at most, and this many packets for each at least.
pub(super) const MAX_HELPERS: usize = 32;
const PACKETS_PER_HELPER: f64 = 14.0;
/// A train has at least this many bytes, so that its loss can be told from chance.
const MIN_TRAIN_BYTES: f64 = 140_000.0;
/// Above 500 Mbit/s a train is shorter, which bounds the work, but spans a few of a host's wake-ups.
const FAST_TRAIN: f64 = 62.5e6;
/// The first part of a train, which fills queues and empties policers, is not read.
pub(super) const UNREAD: f64 = 0.35;
/// The first probe waits for links to be made, and then for a random time, since a whole network
/// may have started at once.
const FIRST_WAIT: Duration = Duration::from_secs(1);
/// If it finds a new rate, the second comes this long after it, when the probes of nodes that started with it have ended.
const SECOND_WAIT: Duration = Duration::from_secs(3);
/// The share of a link's time that its later probes may take. Helping peers takes as much again.
const BUDGET_SHARE: f64 = 0.004;
/// While the estimate holds, the next probe waits this long after the last is paid for.
const ROUTINE_WAIT: Duration = Duration::from_secs(150);
/// Liars may have moved an uplink's estimate, so its check may run this long before it can be paid for.
const CREDIT: Duration = Duration::from_secs(60);
/// A backlog has the uplink probed this long after its last train, which takes 4% of a fast link. A policer
/// earns no longer wait, since heavy loss that has just ended looks the same.
const BACKLOG_WAIT: Duration = Duration::from_secs(4);
/// A train of which fewer packets were read says nothing. They may be control packets that a queue has bunched.
const MIN_READ_PACKETS: f64 = 4.0;
/// Allowed for a helper to wake up and to answer.
const SLACK: Duration = Duration::from_millis(30);

/// The probes of one direction.
#[derive(Clone, Copy)]
struct Schedule {
    probes: u32,
    /// When the trains so far are paid for.
    paid_at: Time,
    /// How long after that a routine probe is due.
    wait: Duration,
    /// The estimate before the last probe, and after it.
    expected: f64,
    found: f64,
    /// The share of the helpers that took part in the last train. The others' part is asked for on top,
    /// or a third that send nothing would keep every train from growing.
    turnout: f64,
    /// Whether the last probe was for a backlog. Peers can cause one, so it must put off no other.
    is_for_backlog: bool,
    /// True if the fastest paced train has passed, so that a burst is next.
    is_burst_due: bool,
}

/// A train that has been sent or asked for.
struct Trial {
    direction: Direction,
    /// Only they have a say on it, so nobody gains one by sending unasked.
    helpers: Vec<PeerId>,
    bytes: f64,
    span: Duration,
    is_fastest: bool,
    /// Its rate, if the ceilings of its helpers have held it to that.
    held_to: Option<f64>,
    read_at: Time,
}

pub(super) struct Prober {
    tuning: Tuning,
    /// True if this node has run before, and so has blocks to fetch.
    is_returning: bool,
    /// By direction.
    schedules: [Schedule; 2],
    trial: Option<Trial>,
    /// When a backlog may next start a probe.
    backlog_at: Time,
    /// The peers that take only slow trains. There is one entry for each link at most.
    limits: FxHashMap<PeerId, f64>,
}

impl Prober {
    pub fn new(cx: &mut Cx, tuning: Tuning, is_returning: bool) -> Self {
        let lot = cx.rng.random::<f64>();
        let paid_at = cx.now + FIRST_WAIT + millis(tuning.start_spread_ms * lot);
        // Nodes that started together would otherwise all ask a slow peer for help in the same minute.
        let wait = scaled(ROUTINE_WAIT, 0.1 + 1.3 * lot);
        let schedule = Schedule {
            probes: 0,
            paid_at,
            wait,
            expected: 0.0,
            found: 0.0,
            turnout: 1.0,
            is_for_backlog: false,
            is_burst_due: false,
        };
        Self {
            tuning,
            is_returning,
            schedules: [schedule; 2],
            trial: None,
            backlog_at: Time::ZERO,
            limits: FxHashMap::default(),
        }
    }

    /// Whether a train is under way, which the meter of this direction is given over to.
    pub fn is_trying(&self, direction: Direction) -> bool {
        self.trial.as_ref().is_some_and(|trial| trial.direction == direction)
    }

    pub fn limit(&mut self, peer: PeerId, rate: f64) {
        self.limits.insert(peer, rate.max(*LinkRates::PLAUSIBLE.start()));
    }

    pub fn forget(&mut self, peer: PeerId) {
        self.limits.remove(&peer);
    }

    /// When a train is to be read.
    pub fn deadline(&self) -> Time {
        self.trial.as_ref().map_or(Time::NEVER, |trial| trial.read_at)
    }

    /// Gives up the train that is under way. It will be sent again.
    pub fn interrupt(&mut self, now: Time, gauges: &mut [Gauge; 2], trains: &mut Trains) {
        trains.stop();
        let Some(trial) = self.trial.take() else { return };
        let gauge = &mut gauges[trial.direction as usize];
        gauge.restart(now);
        if trial.direction == Direction::Up {
            trains.on_wasted(now, trial.bytes / gauge.controller.rate());
        }
    }

    /// Old blocks wait for the `uplink`, and meet no queue. They keep below its estimate, and so could
    /// never show that to be too low. Their askers' word is not taken for it either, so a probe begins.
    pub fn on_backlog(&mut self, now: Time, uplink: &mut Gauge) {
        let schedule = &mut self.schedules[Direction::Up as usize];
        if now >= self.backlog_at && uplink.controller.begin_search() {
            self.backlog_at = now + BACKLOG_WAIT;
            schedule.is_for_backlog = true;
        }
    }

    /// Whether the `uplink`'s first probe is over.
    pub fn has_probed(&self, uplink: &Gauge) -> bool {
        self.schedules[Direction::Up as usize].probes > 0 && uplink.controller.train().is_none()
    }

    /// Whether a probe for a backlog is under way.
    pub fn is_searching(&self, uplink: &Gauge) -> bool {
        self.schedules[Direction::Up as usize].is_for_backlog && uplink.controller.train().is_some()
    }

    /// Reads the train that has ended, and starts the next that is due.
    pub fn tick(
        &mut self,
        cx: &mut Cx,
        contacts: &[Contact],
        gauges: &mut [Gauge; 2],
        trains: &mut Trains,
    ) {
        if let Some(trial) = self.trial.take_if(|trial| cx.now >= trial.read_at) {
            self.read(cx, &trial, &mut gauges[trial.direction as usize]);
        }
        // Doubling up to a link's rate costs twice the padding. A downlink is seldom slower than its uplink.
        let [up, down] = gauges.each_mut().map(|gauge| &mut gauge.controller);
        if self.is_returning && up.confidence() == Confidence::Measured {
            down.skip_to(up.rate());
        }
        for direction in [Direction::Up, Direction::Down] {
            let gauge = &mut gauges[direction as usize];
            let schedule = &mut self.schedules[direction as usize];
            // Other nodes' probes can only have lowered a reading, and a returning node has blocks to fetch.
            let has_risen = self.is_returning && schedule.found > schedule.expected;
            let is_unsure = (!agree(schedule.expected, schedule.found) && !has_risen)
                || gauge.controller.confidence() == Confidence::Guess;
            // Only a costly probe gets past a policer's burst, so such a link is left to its traffic.
            let is_routine = !gauge.controller.is_policed()
                && (is_unsure || cx.now >= schedule.paid_at + schedule.wait);
            let credit = if direction == Direction::Up { CREDIT } else { Duration::ZERO };
            let is_due = (is_routine && cx.now >= schedule.paid_at)
                || (gauge.controller.dispute().is_some() && cx.now + credit >= schedule.paid_at);
            if is_due && !schedule.is_burst_due && gauge.controller.train().is_none() {
                schedule.probes += 1;
                schedule.is_for_backlog = false;
                if schedule.probes > 2 {
                    schedule.wait = ROUTINE_WAIT;
                }
                schedule.paid_at = schedule.paid_at.max(cx.now);
                schedule.expected = gauge.controller.rate();
                gauge.controller.begin_probe();
            }
            if gauge.controller.begin_recheck(cx.now) {
                schedule.is_for_backlog = false;
            }
            if self.trial.is_none() {
                self.trial = self.launch(cx, direction, contacts, gauge, trains);
            }
        }
    }

    fn launch(
        &self,
        cx: &mut Cx,
        direction: Direction,
        contacts: &[Contact],
        gauge: &mut Gauge,
        trains: &mut Trains,
    ) -> Option<Trial> {
        let is_burst = self.schedules[direction as usize].is_burst_due;
        let burst = (BURST_BYTES / BURST_SPAN.as_secs_f64(), BURST_SPAN);
        let (wanted, span) = if is_burst { burst } else { gauge.controller.train()? };
        let most_each = if is_burst { wanted } else { HELPER_RATE };
        let limit_of = |peer| {
            let limit = self.limits.get(&peer).filter(|_| direction == Direction::Up);
            limit.map_or(most_each, |limit| limit.min(most_each))
        };
        let mut candidates: Vec<_> =
            contacts.iter().filter_map(|c| Some((c.peer, c.rtt?))).collect();
        // Those that take less than most others are left out, so a third cannot hold a train back.
        let each = -median(candidates.iter().map(|&(peer, _)| -limit_of(peer)))?;
        candidates.retain(|&(peer, _)| limit_of(peer) >= each);
        let most = candidates.len().min(MAX_HELPERS);
        let rate = wanted.min(each * most as f64).min(gauge.controller.ceiling());
        let rate = rate.max(*LinkRates::PLAUSIBLE.start());
        let span = if is_burst { span } else { paced_span(span, rate) };
        let bytes = rate * span.as_secs_f64();
        let count = (bytes / PADDED_BYTES as f64 / PACKETS_PER_HELPER).max((rate / each).ceil());
        let helpers = candidates.into_iter().choose_multiple(&mut cx.rng, most.min(count as usize));
        let farthest = helpers.iter().map(|&(_, rtt)| rtt).max()?;
        let peers: Vec<_> = helpers.iter().map(|&(peer, _)| peer).collect();

        let start = match direction {
            Direction::Up => {
                trains.start_own(cx.now, peers.clone(), rate, span);
                cx.now
            }
            Direction::Down => {
                // The nearer helpers wait, so that all the trains arrive together.
                for &(peer, rtt) in &helpers {
                    let senders = self.schedules[direction as usize].turnout * helpers.len() as f64;
                    let kb_per_s = ((rate / senders).min(each) / 1e3).ceil() as u32;
                    let wait_ms = (farthest - rtt).as_millis() as u16;
                    let span_ms = span.as_millis() as u16;
                    cx.send(peer, Message::WantTrain { kb_per_s, wait_ms, span_ms });
                }
                cx.now + farthest
            }
        };
        gauge.meter.restart(start + scaled(span, UNREAD)..start + span);
        gauge.burst = is_burst.then(|| BurstMeter::new(start, direction, &peers));
        // A train at twice the link's rate leaves a queue as long as itself.
        let read_at = cx.now + farthest + 2 * span + SLACK;
        let is_fastest = rate < wanted;
        let held_to = (is_fastest && each < most_each).then_some(rate);
        Some(Trial { direction, helpers: peers, bytes, span, is_fastest, held_to, read_at })
    }

    fn read(&mut self, cx: &mut Cx, trial: &Trial, gauge: &mut Gauge) {
        let schedule = &mut self.schedules[trial.direction as usize];
        if std::mem::take(&mut schedule.is_burst_due) {
            let rate = gauge.burst.take().and_then(|burst| burst.rate());
            debug!(direction = ?trial.direction, rate, "a burst was read");
            gauge.controller.on_burst(rate.unwrap_or(0.0));
        } else {
            self.read_paced(trial, gauge);
        }
        gauge.restart(cx.now);
        let schedule = &mut self.schedules[trial.direction as usize];
        if schedule.is_for_backlog {
            self.backlog_at = cx.now + BACKLOG_WAIT;
            return;
        }
        schedule.found = gauge.controller.rate();
        // Such trains leave a guess as it is, so they would never end. It is their helpers' links that they fill.
        let is_in_vain = schedule.probes > 2 && gauge.controller.confidence() == Confidence::Guess;
        let rate = trial.held_to.filter(|_| is_in_vain).unwrap_or(schedule.found);
        let cost = seconds(trial.bytes / rate);
        schedule.paid_at = match schedule.probes {
            1 => cx.now + SECOND_WAIT,
            _ => schedule.paid_at + seconds(cost.as_secs_f64() / BUDGET_SHARE),
        };
    }

    fn read_paced(&mut self, trial: &Trial, gauge: &mut Gauge) {
        let is_helper = |peer| trial.helpers.contains(&peer);
        let reading = gauge.meter.read(self.tuning.reference_share, is_helper);
        debug!(direction = ?trial.direction, bytes = trial.bytes, ?reading, "a train was read");
        // Helpers refuse when they are busy, and the few that are left may be liars.
        let reading = reading.filter(|reading| 2 * reading.paths >= trial.helpers.len());
        let reading = reading.filter(|reading| reading.all.sent >= MIN_READ_PACKETS);
        let has_room = gauge.controller.on_train(reading, trial.span, trial.is_fastest);
        let schedule = &mut self.schedules[trial.direction as usize];
        schedule.turnout = reading.map_or(1.0, |it| it.paths as f64 / trial.helpers.len() as f64);
        schedule.is_burst_due = has_room && !schedule.is_for_backlog;
    }
}

/// How long a paced train of this `rate` lasts, if `usual` is the span that its state asks for.
fn paced_span(usual: Duration, rate: f64) -> Duration {
    let span = scaled(usual, (FAST_TRAIN / rate).clamp(0.4, 1.0));
    span.max(seconds(MIN_TRAIN_BYTES / rate)).min(LONGEST_TRAIN)
}

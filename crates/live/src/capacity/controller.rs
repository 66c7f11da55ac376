//! The pace of one direction of the link, as a state machine. It is the estimate of what the link carries now.
//!
//! A state says what the link is offered, by real traffic and by trains. A reading of either is an
//! event, and [`Controller::step`] has the transitions.
//! Real traffic never takes the estimate below what peers have just acknowledged. But peers choose
//! whom a relay sends to, so all who report on it may be liars. A train's helpers are drawn by lot.
//! So trains check what real traffic *claims*, and once they have refuted a claim, they alone decide.

mod probe;
mod recovery;
mod starvation;

use std::time::Duration;

use tracing::debug;

use self::probe::Probe;
use self::recovery::Regrowth;
use self::starvation::Starvation;
use super::cut::{Cut, Ground};
use super::judge::{Finding, Judge};
use super::loss::{LossTest, Lossy};
use super::meter::Reading;
use super::plateau::FAIR_OVERLOAD;
use super::sharing::Sharing;
use super::{Direction, PERIOD, Tuning};
use crate::{BYTES_PER_MBIT, Confidence, LinkRates, bounded};

/// A link that has not been full is offered this many times what it has carried, as in slow start.
pub(super) const STARTUP_GAIN: f64 = 2.0;
/// A train that only checks an estimate is this many times faster, which bounds what helpers pay.
pub(super) const ROUTINE_GAIN: f64 = 1.5;
/// A train that delivers this many times the best so far has found more room, as in BBR.
const GROWTH: f64 = 1.25;
/// Two rates within this factor of each other agree.
const AGREEMENT: f64 = 1.1;
/// A proposer that knows nothing of its receivers takes this long over a block, however fast it is.
const COLD_BLOCK_S: f64 = 0.4;
/// On a local network, a guess that rests on nothing is this many times higher.
const LOCAL_GAIN: f64 = 4.0;
/// A train that must empty a policer is confirmed from this share of the fastest that passed.
const DRAINING_SHARE: f64 = 0.65;
/// A link that is offered less than this share of its rate is lightly loaded.
const LIGHT_LOAD: f64 = 0.6;
/// A link that carries this share of its estimate for this many readings, with no queue, may have
/// more room. By then the pacer's own gain would have shown a queue.
const WELL_USED: f64 = 0.9;
const CALM_READINGS: u32 = 3;
/// A link that carries this many times the rate at which it was last full is not known at all.
const OUTGROWN: f64 = 1.5;
/// An estimate does not fall below what the link has delivered within this many periods. As a block
/// ends, only the paths to busy receivers are left, and they all seem to be full.
const RECENT_PERIODS: usize = 5;
/// If a third of the peers acknowledge nothing, the link delivers this many times what is acknowledged.
const MAX_HIDDEN: f64 = 1.5;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum State {
    /// The link's rate is not known. It has carried `best`, and is offered twice that.
    Startup { best: f64 },
    /// A short train has filled the link. A long one, at this rate, is to check what it found.
    Confirm { train: f64 },
    /// The link is offered its estimate. Once it has carried that with no queue for enough `calm`
    /// readings, it is offered more.
    Steady { calm: u32 },
    /// A block shares the link's queue with other flows, and does not yield to them.
    Compete,
}

const STEADY: State = State::Steady { calm: 0 };

/// What moves the state. Rates are what the link delivered, in bytes a second.
#[derive(Clone, Copy, Debug)]
enum Event {
    /// A train did not fill the link.
    TrainPassed(f64),
    /// A train filled it. If it dropped packets with no queue, it may have a policer.
    TrainFilled { rate: f64, is_policer: bool },
    /// Real traffic passed with no queue.
    Carried(f64),
    /// Real traffic met a queue or loss, and the link kept up with it.
    Queued(f64),
    /// Real traffic was clearly more than the link carried.
    Overloaded(f64),
}

/// Who picked the paths of a reading of real traffic, which says how far it is believed.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Flow {
    /// This node did, as a proposer or a receiver.
    Own,
    /// Peers did.
    Relayed,
    /// Peers did, between blocks and around this node's turn. Honest subscribers have left by then,
    /// and no train may run to check a claim.
    AtTurn,
}

pub(super) struct Controller {
    tuning: Tuning,
    direction: Direction,
    state: State,
    rate: f64,
    confidence: Confidence,
    /// Whether a guess is still the first, which rests on nothing.
    is_bare: bool,
    /// Whether a live block has flowed. Until then, only trains for peers run beside this node's own.
    has_met_block: bool,
    /// The highest rate that the roster, an earlier process or a measurement has given.
    best: f64,
    /// The operator's limit.
    ceiling: f64,
    judge: Judge,
    cut: Cut,
    regrowth: Regrowth,
    starvation: Starvation,
    loss_test: LossTest,
    sharing: Sharing,
    /// Whether a short train has shown far more than a long one, as behind a policer.
    is_policed: bool,
    /// The pace when the link was last found full.
    full_at: f64,
    probe: Option<Probe>,
    /// The most that the link had carried by the end of its last burst.
    peak: Option<f64>,
    /// True on a local network. A burst shows the speed of a CPU there, and not that of the link.
    is_local: bool,
    /// The estimate after the last train.
    proven: Option<f64>,
    /// Whether trains refuted the last claim that they checked.
    is_misled: bool,
    /// A fall that has been claimed since the last probe began, and was not believed.
    unheeded: Option<f64>,
    /// The reading of real traffic before this one.
    last: Option<Finding>,
    /// How many readings in a row there have been.
    readings: u32,
    /// What the link delivered in each of the last periods.
    recent: [f64; RECENT_PERIODS],
}

/// What is believed, and what the link is offered. Rates are in bytes a second.
impl Controller {
    pub fn state(&self) -> State {
        self.state
    }

    /// The pace.
    pub fn rate(&self) -> f64 {
        self.rate.min(self.ceiling)
    }

    /// The rate that peers are told.
    pub fn capacity(&self) -> f64 {
        self.cut.capacity(self.rate).min(self.ceiling)
    }

    pub fn best(&self) -> f64 {
        self.best.min(self.ceiling)
    }

    pub fn judge(&self) -> &Judge {
        &self.judge
    }

    pub fn ceiling(&self) -> f64 {
        self.ceiling
    }

    pub fn confidence(&self) -> Confidence {
        if self.rate >= self.ceiling { Confidence::Ceiling } else { self.confidence }
    }

    /// The most that real traffic has had of the link in the last second.
    pub fn load(&self) -> f64 {
        self.recent.into_iter().fold(0.0, f64::max)
    }

    pub fn is_shared(&self) -> bool {
        self.sharing.is_shared()
    }

    pub fn is_policed(&self) -> bool {
        self.is_policed
    }

    /// What real traffic claims and what trains found, if they are far apart.
    pub fn dispute(&self) -> Option<(f64, f64)> {
        let (claim, proven) = (self.unheeded.unwrap_or(self.rate), self.proven?);
        (claim.max(proven) > GROWTH * claim.min(proven)).then_some((claim, proven))
    }

    /// Whether a claim would have a measured rate to be checked against.
    fn can_check(&self) -> bool {
        self.proven.is_some() && self.confidence == Confidence::Measured
    }

    /// What real traffic may offer the link.
    pub fn offer(&self) -> f64 {
        let offer = match self.state {
            // A guess may well be right.
            State::Startup { .. } if self.confidence == Confidence::Guess => {
                self.rate * self.tuning.probe_gain
            }
            State::Startup { .. } => (self.rate * STARTUP_GAIN).min(self.startup_limit()),
            State::Steady { calm: CALM_READINGS } => self.rate * self.tuning.probe_gain,
            State::Confirm { .. } | State::Steady { .. } => self.rate,
            State::Compete => self.rate * self.compete_gain(),
        };
        offer.min(self.ceiling)
    }

    /// The pace of a link that is known to be shared is only this node's part of it.
    fn compete_gain(&self) -> f64 {
        if self.is_shared() { FAIR_OVERLOAD } else { self.tuning.compete_gain }
    }

    /// A burst fills any link, so little more than its rate is offered until real traffic has exceeded that. At twice
    /// the rate, a short block would overflow the router and be over before any reading.
    fn startup_limit(&self) -> f64 {
        let peak = self.peak.filter(|&peak| !self.is_local && self.rate < AGREEMENT * peak);
        peak.map_or(f64::INFINITY, |peak| self.tuning.probe_gain * peak.max(self.rate))
    }
}

impl Controller {
    pub fn new(
        tuning: Tuning,
        direction: Direction,
        remembered: Option<f64>,
        ceiling: Option<f64>,
    ) -> Self {
        Self {
            tuning,
            direction,
            state: remembered.map_or(State::Startup { best: 0.0 }, |_| STEADY),
            rate: remembered.unwrap_or(tuning.first_guess_mbps * BYTES_PER_MBIT),
            confidence: remembered.map_or(Confidence::Guess, |_| Confidence::Remembered),
            is_bare: true,
            has_met_block: false,
            best: remembered.unwrap_or(0.0),
            ceiling: ceiling.unwrap_or(f64::INFINITY),
            judge: Judge::new(direction),
            cut: Cut::new(remembered.unwrap_or(0.0)),
            regrowth: remembered.map_or(Regrowth::Unmeasured, |_| Regrowth::Measured),
            starvation: Starvation::default(),
            loss_test: LossTest::default(),
            sharing: Sharing::default(),
            is_policed: false,
            full_at: remembered.unwrap_or(0.0),
            probe: None,
            peak: None,
            is_local: false,
            proven: None,
            is_misled: false,
            unheeded: None,
            last: None,
            readings: 0,
            recent: [0.0; RECENT_PERIODS],
        }
    }

    /// Takes the roster's word, if there is nothing better.
    pub fn guess(&mut self, rate: f64) {
        self.best = self.best.max(rate);
        self.assume(rate);
    }

    fn assume(&mut self, rate: f64) {
        if self.confidence == Confidence::Guess {
            (self.rate, self.is_bare) = (rate, false);
        }
    }

    /// Without that word, a guess is no faster than a live block of this length needs. One that is
    /// shorter than a train overloads no link for long.
    pub fn on_block(&mut self, bytes: u64, is_local: bool) {
        self.is_local = is_local;
        self.has_met_block |= bytes > 0;
        if self.is_bare && bytes as f64 > self.rate * self.tuning.train_ms / 1e3 {
            let gain = if is_local { LOCAL_GAIN } else { 1.0 };
            self.assume(gain * self.rate.min(bytes as f64 / COLD_BLOCK_S));
        }
    }

    /// This node's own block begins a startup that offers this rate, if the estimate is lower. A startup that
    /// offers more already is not slowed.
    pub fn open_at(&mut self, rate: f64) {
        self.sharing.on_proposing();
        if self.rate < rate.min(self.ceiling) {
            let is_growing = matches!(self.state, State::Startup { .. })
                && self.confidence == Confidence::AtLeast;
            self.rate = (rate / STARTUP_GAIN).max(if is_growing { self.rate } else { 0.0 });
            (self.state, self.confidence) = (State::Startup { best: 0.0 }, Confidence::AtLeast);
        }
    }

    /// The next reading is the first of a new flow. Says whether another was being read.
    pub fn end_flow(&mut self) -> bool {
        self.readings = 0;
        self.last.take().is_some()
    }

    /// Makes the estimate wrong, as if the link had been measured so.
    pub fn falsify(&mut self, factor: f64) {
        self.rate = plausible(factor * self.rate());
        (self.state, self.confidence) = (STEADY, Confidence::Measured);
        self.cut = Cut::new(self.rate);
        self.full_at = self.rate;
        self.end_probe();
    }

    /// A block has met another flow's queue.
    pub fn begin_competing(&mut self) {
        self.rate = self.rate.max(self.offer() / self.compete_gain());
        (self.state, self.probe) = (State::Compete, None);
    }

    /// Takes in the queue that most paths have met in a period, and whether blocks or trains could have made it.
    pub fn on_queue(&mut self, queue: Duration, is_busy: bool) {
        let was_shared = self.sharing.is_shared();
        self.sharing.end_period(queue, is_busy);
        if was_shared && !self.sharing.is_shared() {
            self.end_competing();
        }
    }

    /// A live block of this length flows. On a shared link it competes, if yielding would keep it waiting.
    pub fn claim_share(&mut self, block_bytes: u64) {
        if self.sharing.is_shared() && block_bytes as f64 > self.rate * PERIOD.as_secs_f64() / 2.0 {
            self.begin_competing();
        }
    }

    pub fn end_competing(&mut self) {
        if self.state == State::Compete {
            let is_guess = self.confidence == Confidence::Guess;
            self.state = if is_guess { State::Startup { best: 0.0 } } else { STEADY };
        }
    }

    /// Takes in the least that a burst has shown the link to carry. That is rough, so it counts only if it is
    /// more than the link would be offered anyway.
    pub fn on_burst(&mut self, rate: f64) {
        // A burst that was much slower than the paced trains was held up by something other than the link.
        if ROUTINE_GAIN * rate > self.rate {
            self.peak = Some(rate.max(self.rate).max(self.peak.unwrap_or(0.0)));
        }
        if rate > self.offer().max(GROWTH * self.rate) {
            self.step(Event::TrainPassed(rate));
            self.proven = Some(self.rate);
        }
    }

    /// Real traffic has reached this rate for a moment. That counts while the link has never been full.
    pub fn on_peak(&mut self, rate: f64) {
        if matches!(self.state, State::Startup { .. }) && rate > self.rate {
            self.step(Event::Carried(rate));
        }
    }

    fn end_probe(&mut self) {
        (self.probe, self.proven) = (None, Some(self.rate));
        if matches!(self.state, State::Confirm { .. }) {
            self.state = STEADY;
        }
    }

    /// Takes in a period of real traffic, in which all peers together were `delivered` this rate.
    /// It takes two readings in a row to move the estimate, so that one burst of loss does not. But a
    /// link that is offered more than its estimate rises on one.
    pub fn on_traffic(
        &mut self,
        reading: Option<Reading>,
        delivered: f64,
        flow: Flow,
    ) -> Option<Finding> {
        let last = self.last.take();
        self.recent.rotate_right(1);
        self.recent[0] = delivered / AGREEMENT;
        self.readings = reading.map_or(0, |_| self.readings.saturating_add(1));
        let reading = reading?;
        self.review_loss(&reading);
        let finding = self.judge.judge(&reading);
        let is_near = |rate: f64| rate > LIGHT_LOAD * self.rate;
        if !finding.is_full && !is_near(reading.rate) {
            self.judge.learn_loss(reading.fair());
        }
        self.recent[0] = self.recent[0].max(finding.least);
        self.last = Some(finding);
        // The first reading of a flow covers some time before it began.
        let is_probing = self.readings > 1
            && matches!(self.state, State::Startup { .. } | State::Steady { calm: CALM_READINGS });
        let last = last.unwrap_or_default();
        let least = if is_probing { finding.least } else { finding.least.min(last.least) };
        // Heavy loss comes in bursts, which spare some paths. What a third can hide bounds that error.
        let is_inferred = self.direction == Direction::Up && finding.dropped > 0.0;
        let bound = if is_inferred { MAX_HIDDEN * delivered } else { f64::INFINITY };
        let most = finding.most.max(last.most).min(bound).max(self.load());
        // A slow link has too few packets for a good reading. If a faster offer has brought no more
        // acknowledgements than trains did, their rate stands.
        let is_raised = is_inferred && matches!(self.state, State::Startup { .. });
        let proven = self.proven.filter(|proven| is_raised && delivered < GROWTH * proven);
        let most = proven.map_or(most, |proven| most.min(proven.max(delivered)));
        // A link that seems to be just full, far below its rate, more likely has busy peers.
        let needed = if is_near(most) { AGREEMENT } else { GROWTH };
        let needed = if self.sharing.is_shared() { FAIR_OVERLOAD } else { needed };
        let is_overloaded = |finding: Finding| finding.is_full && finding.overload > needed;
        // Both readings of a short flow cover some idle time, and understate the rate a little.
        let is_short = self.readings <= 2
            && is_near(most)
            && self.direction == Direction::Down
            && matches!(self.state, State::Steady { .. });
        let event = if is_overloaded(finding) && is_overloaded(last) && !is_short {
            Event::Overloaded(most.max(self.starved_floor(finding.dropped + last.dropped)))
        } else if finding.has_queue || finding.is_full {
            Event::Queued(least)
        } else {
            Event::Carried(least)
        };
        let is_fall = matches!(event, Event::Overloaded(_));
        let is_believed = match flow {
            Flow::Own => true,
            Flow::AtTurn if is_fall && self.can_check() => false,
            Flow::Relayed | Flow::AtTurn => !self.is_misled,
        };
        if is_believed {
            self.step(event);
        } else if let Event::Overloaded(rate) = event {
            self.unheeded = Some(rate.min(self.rate));
        }
        Some(finding)
    }

    /// Learns a loss that has begun or ended. A pace that random loss has cut is restored. A flow's first reading
    /// does not count, since a policer's burst hides a part of its loss.
    fn review_loss(&mut self, reading: &Reading) {
        let (finding, counts) = (self.judge.judge(reading), reading.fair());
        if self.judge.has_loss_ended(reading.all) {
            self.judge.relearn_loss(counts);
        }
        let passed = if self.direction == Direction::Up { 1.0 } else { 1.0 - reading.all.loss() };
        let lossy = Lossy { pace: self.rate, offered: reading.median_rate / passed, counts };
        if finding.is_congested || !self.judge.is_excessive(reading.all.loss()) {
            self.loss_test = LossTest::default();
        } else if self.readings > 1
            && let Some((counts, pace)) = self.loss_test.observe(lossy)
        {
            debug!(direction = ?self.direction, loss = counts.loss(), pace, "loss is random");
            self.judge.relearn_loss(counts);
            self.rate = self.rate.max(pace);
        }
    }

    /// Pieces came in that period, on too few paths for a reading. A downlink needs nobody's word for
    /// what has arrived, so two periods that brought clearly more than its estimate still count.
    /// So do those that entries have acknowledged to a proposer in startup. Its bursts may be too few for a
    /// reading until it is faster, and it would stay as slow as liars had talked it down to.
    pub fn on_unread_arrivals(&mut self) {
        let least = self.recent[0].min(self.recent[1]);
        let counts =
            self.direction == Direction::Down || matches!(self.state, State::Startup { .. });
        if counts && least > self.rate {
            self.step(Event::Carried(AGREEMENT * least));
        }
    }

    /// The table of states, events and actions. It alone moves an estimate on evidence.
    fn step(&mut self, event: Event) {
        use {Event::*, State::*};
        let old = self.rate;
        let floor = self.probe.as_ref().map_or(0.0, |probe| probe.floor);
        let is_routine = floor > 0.0 && self.probe.as_ref().is_some_and(|it| it.dispute.is_none());
        let disputed =
            self.probe.as_ref().and_then(|probe| probe.dispute).map(|(_, proven)| proven);
        // Each train takes a slow link half a second, which a backlog cannot spare for a second opinion.
        let slow_link = self.probe.as_ref().map_or(0.0, |probe| STARTUP_GAIN * probe.least_train);
        let confirm_gain = self.tuning.confirm_gain;
        let confirm = |rate: f64| Confirm { train: confirm_gain * rate };
        let (state, rate) = match (self.state, event) {
            (Startup { .. }, Overloaded(rate)) => (STEADY, rate.min(self.offer())),
            // If no other flow is known, the queue was the uplink's own, and competing only loses packets.
            (Compete, Overloaded(rate))
                if self.is_shared() || self.direction == Direction::Down =>
            {
                (Compete, rate.min(old))
            }
            (_, Overloaded(rate)) => (STEADY, rate.min(old)),

            (Startup { best }, TrainPassed(rate) | Carried(rate) | Queued(rate)) => {
                (Startup { best: best.max(rate) }, old.max(rate))
            }
            // A policer's burst has let the faster trains pass, and must be used up again.
            (Startup { best }, TrainFilled { rate, is_policer: true }) => {
                (confirm(rate.max(DRAINING_SHARE * best)), rate.max(floor))
            }

            // Behind a queue, two trains differ so much only if another flow has taken a part of the link.
            (Confirm { .. }, TrainFilled { rate, is_policer: false })
                if ROUTINE_GAIN * rate < old =>
            {
                (Startup { best: old }, old)
            }
            (Confirm { train }, TrainFilled { rate, is_policer }) => {
                self.is_policed = is_policer && train > GROWTH * confirm_gain * rate;
                // Blocks beside the train can overfill the queue so far that the helpers' loss understates the link's.
                let most = if rate > GROWTH * train { train } else { rate };
                (STEADY, most.max(floor))
            }
            (_, TrainFilled { rate, .. }) if self.sharing.is_shared() => (STEADY, rate.max(floor)),
            (_, TrainFilled { rate, .. }) if rate < AGREEMENT * floor => (STEADY, floor),
            (_, TrainFilled { rate, is_policer: false }) if rate < slow_link => (STEADY, rate),
            (Startup { .. }, TrainFilled { rate, .. }) if agree(rate, old) => (STEADY, rate),
            (Steady { .. }, TrainFilled { rate, .. }) if is_routine && rate < GROWTH * old => {
                (STEADY, rate.min(old))
            }
            (Steady { .. }, TrainFilled { rate, is_policer: false })
                if self.confidence == Confidence::Remembered && agree(rate, old) =>
            {
                (STEADY, rate)
            }
            // Two probes agree already, and a third train would pass the budget for padding.
            (Steady { .. }, TrainFilled { rate, is_policer: false })
                if disputed.is_some_and(|proven| agree(rate, proven)) =>
            {
                (STEADY, rate.min(disputed.unwrap_or(rate)))
            }
            (_, TrainFilled { rate, .. }) => (confirm(rate), rate),
            (_, TrainPassed(rate)) if rate > AGREEMENT * old => (Startup { best: rate }, rate),
            (_, TrainPassed(_)) => (STEADY, old),

            (Steady { calm: CALM_READINGS }, Carried(rate))
                if rate > old.max(OUTGROWN * self.full_at) && !self.cut.is_in_force() =>
            {
                (Startup { best: rate }, rate)
            }
            (Steady { calm }, Carried(rate)) if rate > WELL_USED * old => {
                (Steady { calm: CALM_READINGS.min(calm + 1) }, old.max(rate))
            }
            (Compete | Confirm { .. }, Carried(rate) | Queued(rate)) => (self.state, old.max(rate)),
            // Grants keep a queue on purpose. One in front of the uplink is a sign of excess.
            (_, Queued(rate)) if self.direction == Direction::Down => (STEADY, old.max(rate)),
            (_, Carried(_) | Queued(_)) => (STEADY, old),
        };
        self.confidence = match (state, event) {
            (_, Overloaded(_) | TrainFilled { .. }) => Confidence::Measured,
            (Startup { .. }, TrainPassed(r) | Carried(r)) if r > WELL_USED * old => {
                Confidence::AtLeast
            }
            (Startup { .. }, _) if rate > AGREEMENT * old => Confidence::AtLeast,
            _ => self.confidence,
        };
        match event {
            Overloaded(delivered) => {
                self.probe = None;
                self.cut.on_delivered(delivered.min(rate));
                let is_queued =
                    self.direction == Direction::Up && self.last.is_some_and(|it| it.is_congested);
                let is_loss_alone = self.last.is_some_and(|it| !(it.has_queue && it.is_congested));
                self.regrowth.on_overload(is_loss_alone, rate, self.cut.shown());
                if GROWTH * rate < self.cut.shown() {
                    let ground = if is_queued { Ground::Queue } else { Ground::Weak };
                    self.cut.on_overload(self.starvation.ground(ground), rate);
                }
            }
            TrainPassed(delivered) | Carried(delivered) | Queued(delivered) => {
                self.cut.on_delivered(delivered.min(rate));
            }
            TrainFilled { .. } => self.regrowth = Regrowth::Measured,
        }
        if matches!(event, Overloaded(_) | TrainFilled { .. }) {
            self.starvation.on_full(rate);
        }
        if matches!(event, Overloaded(_) | TrainFilled { .. } | Queued(_)) {
            self.full_at = rate;
        }
        self.state = state;
        self.rate = plausible(rate);
        if self.confidence != Confidence::Guess {
            self.best = self.best.max(self.rate);
        }
        if self.rate != old {
            debug!(direction = ?self.direction, ?event, ?state, old, rate, "an estimate moves");
        }
    }
}

pub(super) fn agree(a: f64, b: f64) -> bool {
    a.max(b) < AGREEMENT * a.min(b)
}

fn plausible(rate: f64) -> f64 {
    bounded(rate, *LinkRates::PLAUSIBLE.start(), *LinkRates::PLAUSIBLE.end())
}

#[cfg(test)]
mod tests;

//! What one direction of the access link is believed to carry.
//!
//! The model of a link is a rate and a usual share of random loss. A link that is offered more than
//! its rate is *full*: its queue grows, or it loses more than usual. What it delivers then is its
//! rate. What it delivers at any other time is a lower bound.

use std::time::Duration;

use tracing::debug;

use super::Tuning;
use super::meter::{Fates, Reading};
use crate::{Confidence, LinkRates};

/// The first guess, in bytes a second, where there is no other.
const FIRST_GUESS: f64 = 1e6;
/// The usual loss is taken over about this many packets, which gives 5% to within a seventh.
const LOSS_PACKETS: f64 = 1000.0;
/// Beyond this share, loss is never taken to be usual.
const MAX_USUAL_LOSS: f64 = 0.35;
/// Excess loss of this share is far beyond any error in the usual loss.
const HEAVY_LOSS: f64 = 0.13;
/// A link that is offered less than this share of its rate shows its usual loss.
const LIGHT_LOAD: f64 = 0.6;
/// A queue that is shorter than this may be the senders' own bursts.
const MIN_QUEUE: Duration = Duration::from_millis(10);
/// A queue this long is no accident of timing.
pub(super) const STANDING_QUEUE: Duration = Duration::from_millis(25);
/// A link that carries this share of its estimate for this many periods, with no strain, is tried
/// at a higher rate. By then the standing gain would have shown a queue.
const WELL_USED: f64 = 0.9;
const CALM_PERIODS: u32 = 3;
/// A reading of this many packets can stand alone. In one of four, a single loss looks like overload.
const AMPLE_PACKETS: f64 = 100.0;
/// A link that has never been full is offered this many times what it has carried.
const MAX_GAIN: f64 = 2.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Direction {
    Up,
    Down,
}

/// What a reading says about the link's rate, in bytes a second.
#[derive(Clone, Copy, Debug)]
pub(super) struct Finding {
    /// What the link delivered, by the word of all the paths.
    pub least: f64,
    /// What it delivered by the word of those that fared best.
    pub most: f64,
    /// How many times more it was offered than it delivered, by their word.
    pub overload: f64,
    pub is_queueing: bool,
    pub is_dropping: bool,
    pub has_no_queue: bool,
}

impl Finding {
    pub fn is_full(&self) -> bool {
        self.is_queueing || self.is_dropping
    }
}

pub(super) struct Estimate {
    tuning: Tuning,
    direction: Direction,
    rate: f64,
    /// The rate at which the link was last full, or is said to be.
    full_at: Option<f64>,
    confidence: Confidence,
    /// The roster's rate, once it has been taken.
    hint: Option<f64>,
    /// The most that the link has been seen to carry, which may be less than a guess.
    carried: f64,
    ceiling: f64,
    usual: Fates,
    /// What the period before this one showed, while a block flows.
    last: Option<Finding>,
    /// For how many periods in a row it has been offered its estimate, and shown no strain.
    calm: u32,
}

impl Estimate {
    pub fn new(
        tuning: Tuning,
        direction: Direction,
        remembered: Option<f64>,
        ceiling: Option<f64>,
    ) -> Self {
        Self {
            tuning,
            direction,
            rate: remembered.unwrap_or(FIRST_GUESS),
            full_at: remembered,
            confidence: remembered.map_or(Confidence::Guess, |_| Confidence::Remembered),
            hint: None,
            carried: 0.0,
            ceiling: ceiling.unwrap_or(f64::INFINITY),
            usual: Fates::default(),
            last: None,
            calm: 0,
        }
    }

    /// Bytes a second.
    pub fn rate(&self) -> f64 {
        self.rate.min(self.ceiling)
    }

    pub fn ceiling(&self) -> f64 {
        self.ceiling
    }

    pub fn confidence(&self) -> Confidence {
        if self.rate >= self.ceiling { Confidence::Ceiling } else { self.confidence }
    }

    /// What the estimate rests on, whatever the ceiling.
    pub fn basis(&self) -> Confidence {
        self.confidence
    }

    pub fn is_measured(&self) -> bool {
        self.confidence == Confidence::Measured
    }

    /// How many times the estimate the link should be offered, beyond the standing gain. The further
    /// the link has gone past the rate at which it was last full, the bolder is the next step.
    pub fn boldness(&self) -> f64 {
        let step = if self.calm >= CALM_PERIODS { self.tuning.calm_gain } else { 1.0 };
        self.full_at.map_or(MAX_GAIN, |full_at| (self.rate / full_at).max(step).min(MAX_GAIN))
    }

    /// Whether enough packets have shown what the usual loss is.
    pub fn knows_loss(&self) -> bool {
        self.usual.sent >= LOSS_PACKETS / 10.0
    }

    fn usual_loss(&self) -> f64 {
        self.usual.loss().min(MAX_USUAL_LOSS)
    }

    /// Takes the roster's word, if there is nothing better.
    pub fn guess(&mut self, rate: f64) {
        if self.confidence == Confidence::Guess && self.hint.replace(rate) != Some(rate) {
            self.rate = rate;
            self.full_at = Some(rate);
        }
    }

    /// Holds a mere guess to a slow start that opens at this rate, or from what the link has carried.
    pub fn doubt(&mut self, opening: f64) {
        let rate = self.carried.max(opening / MAX_GAIN);
        if self.confidence == Confidence::Guess && MAX_GAIN * rate < self.rate {
            self.rate = rate;
            self.full_at = None;
        }
    }

    /// Begins a slow start at this rate, if the estimate is lower.
    pub fn open_at(&mut self, rate: f64) {
        if self.rate < rate.min(self.ceiling) {
            (self.rate, self.carried) = (rate / MAX_GAIN, 0.0);
            (self.full_at, self.confidence) = (None, Confidence::AtLeast);
        }
    }

    /// The rate at which the link was full, or else the roster's. One train can bear it out.
    pub fn expected(&self) -> Option<f64> {
        if self.was_full() { Some(self.rate()) } else { self.hint }
    }

    /// Whether the link has ever been seen full, by this process or an earlier one.
    pub fn was_full(&self) -> bool {
        matches!(self.confidence, Confidence::Measured | Confidence::Remembered)
    }

    /// Takes in the fates of packets that passed while the link was not full.
    pub fn learn_loss(&mut self, fates: Fates) {
        self.usual.add(fates);
        let kept = (LOSS_PACKETS / self.usual.sent).min(1.0);
        self.usual = Fates { sent: self.usual.sent * kept, lost: self.usual.lost * kept };
    }

    /// The share of packets that random loss does not account for.
    fn excess(&self, loss: f64) -> f64 {
        ((loss - self.usual_loss()) / (1.0 - self.usual_loss())).max(0.0)
    }

    /// The most excess loss that chance explains among these packets.
    fn chance(&self, fates: Fates) -> f64 {
        let deviation = (self.usual_loss().max(0.02) / fates.sent.max(1.0)).sqrt();
        self.tuning.full_loss + 2.0 * deviation
    }

    /// The share of packets that the link itself dropped, or zero if chance could explain them.
    pub fn overflow(&self, reading: &Reading) -> f64 {
        // If the witnesses met a standing queue, they bear out heavy loss on the other paths.
        let is_heavy = self.excess(reading.fair().loss()) > HEAVY_LOSS;
        let fates = if is_heavy && reading.queue > STANDING_QUEUE {
            reading.fair()
        } else {
            reading.witnessed
        };
        let excess = self.excess(fates.loss());
        if excess > self.chance(fates) { excess } else { 0.0 }
    }

    pub fn judge(&self, reading: &Reading) -> Finding {
        let overflow = self.overflow(reading);
        // A sender counts bytes before the link drops any, and a receiver counts them after.
        let delivered = |rate: f64, dropped: f64| match self.direction {
            Direction::Up => rate * (1.0 - dropped),
            Direction::Down => rate,
        };
        let is_queueing = reading.stretch > self.tuning.full_stretch && reading.queue > MIN_QUEUE;
        let is_dropping = overflow > 0.0;
        // Witnesses are partly just lucky. Once they have shown the link to be full, the others are
        // believed as far as luck explains the difference.
        let witnessed =
            if is_queueing || is_dropping { self.excess(reading.fair().loss()) } else { 0.0 };
        let dropped = if witnessed > self.chance(reading.all) { witnessed } else { overflow };
        Finding {
            least: delivered(
                reading.plain_rate.min(reading.rate),
                self.excess(reading.all.loss().max(reading.plain_loss)).max(dropped),
            ),
            most: delivered(reading.rate, dropped),
            overload: reading.stretch / (1.0 - overflow),
            is_queueing,
            is_dropping,
            has_no_queue: reading.queue <= MIN_QUEUE,
        }
    }

    /// The link was full at this rate.
    pub fn set(&mut self, rate: f64) {
        self.rate = rate.clamp(*LinkRates::PLAUSIBLE.start(), *LinkRates::PLAUSIBLE.end());
        self.full_at = Some(self.rate);
        self.confidence = Confidence::Measured;
    }

    /// The link carried this rate, and nothing that was tried could fill it.
    pub fn set_at_least(&mut self, rate: f64) {
        self.raise(rate);
        self.full_at = None;
        self.confidence = Confidence::AtLeast;
    }

    /// The link has carried this rate.
    pub fn raise(&mut self, rate: f64) {
        self.carried = self.carried.max(rate);
        if rate > self.rate {
            self.rate = rate.min(*LinkRates::PLAUSIBLE.end());
            if self.confidence != Confidence::Measured || self.boldness() >= MAX_GAIN {
                self.confidence = Confidence::AtLeast;
            }
        }
    }

    /// Takes in a period of real traffic. It takes two in a row to move the estimate, so that one
    /// stall or one burst of loss does not. If the link was never full, one ample period
    /// will do, unless it shows far less than the link has carried.
    pub fn follow(&mut self, reading: Option<Reading>, is_pressing: bool) {
        let finding = reading.map(|reading| self.judge(&reading));
        let last = std::mem::replace(&mut self.last, finding);
        let is_ample = reading.is_some_and(|reading| reading.all.sent >= AMPLE_PACKETS);
        let is_credible = finding.is_some_and(|finding| finding.most > LIGHT_LOAD * self.carried);
        let last = if is_ample && is_credible && !self.was_full() { finding } else { last };
        let is_calm =
            |f: Finding| f.has_no_queue && !f.is_full() && f.least > WELL_USED * self.rate;
        self.calm = if finding.is_some_and(is_calm) { self.calm.saturating_add(1) } else { 0 };
        let (Some(reading), Some(finding), Some(last)) = (reading, finding, last) else { return };
        let before = self.rate;
        let most = finding.most.max(last.most);
        if finding.is_full() && last.is_full() {
            // A link that seems to be just full, far below its rate, more likely has busy peers.
            let is_near = most > LIGHT_LOAD * self.rate;
            let needed = if is_near { self.tuning.near_overload } else { self.tuning.far_overload };
            if finding.overload.min(last.overload) > needed && most < MAX_GAIN * self.rate {
                self.set(most);
            }
        } else if !finding.is_full() && reading.rate < LIGHT_LOAD * self.rate {
            self.learn_loss(reading.all);
        }
        // Grants and a pressing proposer keep a queue on purpose, so theirs is no sign of excess.
        let wants_queue = self.direction == Direction::Down || is_pressing;
        if finding.has_no_queue || wants_queue || !self.is_measured() {
            self.raise(finding.least.min(last.least));
        }
        if self.rate != before {
            debug!(direction = ?self.direction, before, after = self.rate, ?reading, "a block moved an estimate");
        }
    }
}

#[cfg(test)]
pub(super) mod tests;

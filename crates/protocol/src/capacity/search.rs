//! The series of trains that finds the rate of one direction of the link.
//!
//! Each train is twice as fast as the last until the link is full. A queue that grows shows that at
//! once. Loss might be random, so it counts only when a faster train has delivered no more. Then a
//! longer train, a little above the rate found, confirms it. Only the later part of each train is
//! read, so the earlier part has used up a policer's burst.

use std::time::Duration;

use super::Tuning;
use super::estimate::{Estimate, STANDING_QUEUE};
use super::meter::{Fates, Reading};
use crate::tunable::millis;
use crate::{Confidence, LinkRates};

/// A train that delivers this many times the best so far has found more room, as in BBR.
const GROWTH: f64 = 1.25;
/// A train that shows the link to deliver this many times less than it is offered leaves no doubt.
const CLEAR_OVERLOAD: f64 = 1.15;
/// Two rates within this factor of each other agree.
const AGREEMENT: f64 = 1.12;
/// A confirming train that delivers this many times the rate in question has refuted it.
const PASSED: f64 = 1.09;
/// The most confirming trains. Beside a flow of TCP, each wins a little more of the link.
const MAX_CONFIRMING: u32 = 4;
/// A search ends after this many trains in a row that showed nothing new.
const MAX_FRUITLESS: u32 = 2;
/// A train has at least this many bytes, so that its loss can be told from chance.
const MIN_TRAIN_BYTES: f64 = 140_000.0;
/// On a fast link a train is cut to this many bytes, which bounds the work.
const MAX_TRAIN_BYTES: f64 = 4e6;
/// One that must empty a policer may have more: enough for 500 ms of burst at 100 Mbit/s.
const MAX_DRAINING_BYTES: f64 = 32e6;
/// It is at least this share as fast as the fastest train that passed, and four times as long.
const DRAINING_SHARE: f64 = 0.75;
/// A link has a policer if a short train flattered it by this factor.
const FLATTERY: f64 = 1.4;
/// No train is shorter than a few of a busy host's wake-ups, or longer than a block would wait.
pub(super) const SHORTEST_TRAIN: Duration = Duration::from_millis(40);
pub(super) const LONGEST_TRAIN: Duration = Duration::from_millis(500);

pub(super) struct Search {
    tuning: Tuning,
    /// The next train's rate, in bytes a second.
    rate: f64,
    /// The most that a train has delivered by the word of most paths, or the rate that is being confirmed.
    best: f64,
    /// The last train's rate and the fates of its packets. If the link carries more than that rate,
    /// they show its usual loss.
    last: Option<(f64, Fates)>,
    is_confirming: bool,
    confirmations: u32,
    fruitless: u32,
    /// Whether the link has dropped packets with no queue, as a policer does.
    may_be_policed: bool,
    is_policed: bool,
    /// Whether another flow keeps the link's queue full.
    has_rival: bool,
    /// A rate that an earlier search confirmed, and that needs no confirming again.
    known: f64,
}

impl Search {
    pub fn new(tuning: Tuning, rate: f64) -> Self {
        Self {
            tuning,
            rate,
            best: 0.0,
            last: None,
            is_confirming: false,
            confirmations: 0,
            fruitless: 0,
            may_be_policed: false,
            is_policed: false,
            has_rival: false,
            known: 0.0,
        }
    }

    pub fn knowing(self, known: f64) -> Self {
        Self { known, ..self }
    }

    /// Whether it found something new, which a confirming train had to test.
    pub fn has_confirmed(&self) -> bool {
        self.confirmations > 0
    }

    /// Whether the link has been found to let bursts pass.
    pub fn is_policed(&self) -> bool {
        self.is_policed
    }

    pub fn rate(&self) -> f64 {
        self.rate
    }

    /// The next train's rate and length. Its rate is no more than `limit`.
    pub fn train(&mut self, limit: f64) -> (f64, Duration) {
        self.rate = self.rate.min(limit).max(*LinkRates::PLAUSIBLE.start());
        let usual = if self.is_confirming { self.tuning.confirm_ms } else { self.tuning.train_ms };
        let most = if self.may_be_policed { MAX_DRAINING_BYTES } else { MAX_TRAIN_BYTES };
        let bytes = (self.rate * millis(usual).as_secs_f64()).clamp(MIN_TRAIN_BYTES, most);
        let span = Duration::from_secs_f64(bytes / self.rate);
        (self.rate, span.clamp(SHORTEST_TRAIN, LONGEST_TRAIN))
    }

    /// Takes in what a train showed, and says whether the search is over.
    pub fn step(&mut self, reading: Option<Reading>, limit: f64, estimate: &mut Estimate) -> bool {
        let Some(reading) = reading else {
            self.fruitless += 1;
            return self.fruitless >= MAX_FRUITLESS;
        };
        // A queue that a train meets and does not add to was there before it.
        let first = estimate.judge(&reading);
        let is_whole = !first.is_full() && agree(first.least, reading.rate);
        self.has_rival |= reading.queue > STANDING_QUEUE && is_whole;
        if self.is_confirming {
            return self.confirm(&reading, estimate);
        }
        let least = first.least;
        let has_grown = least > GROWTH * self.best;
        let this = first.has_no_queue.then_some((reading.rate, reading.all));
        if let Some((rate, fates)) = std::mem::replace(&mut self.last, this)
            && least > rate
        {
            estimate.learn_loss(fates);
        }
        let finding = estimate.judge(&reading);
        let is_at_limit = self.rate >= limit;
        // Until slower trains have shown the usual loss, only a queue is clear.
        let overload = if estimate.knows_loss() { finding.overload } else { reading.stretch };
        let is_clear = finding.is_full() && overload > CLEAR_OVERLOAD;
        self.best = self.best.max(finding.least);
        let was_full = estimate.was_full();
        if is_clear || (finding.is_full() && (!has_grown || is_at_limit)) {
            let expected = estimate.expected().filter(|&rate| agree(finding.most, rate));
            if let Some(expected) = expected.filter(|_| self.confirmations == 0) {
                estimate.set(finding.most.midpoint(expected));
                return true;
            }
            if self.confirmations == 0 && agree(finding.most, self.known) {
                estimate.set(self.known);
                return true;
            }
            self.may_be_policed = finding.is_dropping && finding.has_no_queue;
            if !was_full {
                // A block may come before the confirming train does.
                estimate.set(finding.most);
            }
            let peak = self.best;
            self.start_confirming(finding.most);
            if self.may_be_policed {
                // The burst that let the fastest train through must be used up again.
                self.best = self.best.max(peak);
                self.rate = self.rate.max(DRAINING_SHARE * peak);
            }
            return false;
        }
        self.fruitless = if has_grown { 0 } else { self.fruitless + 1 };
        let is_disputed = finding.most > GROWTH * GROWTH * finding.least;
        self.rate = 2.0
            * match (finding.is_full(), is_disputed) {
                (true, _) => finding.most,
                (false, true) => self.best.max(self.rate / 4.0),
                (false, false) => self.best.max(self.rate),
            };
        let is_over = is_at_limit || self.fruitless >= MAX_FRUITLESS;
        if is_over && is_at_limit && 2.0 * self.best > limit && !estimate.is_measured() {
            estimate.set_at_least(self.best);
        } else if is_over && (self.best >= estimate.rate() || estimate.basis() == Confidence::Guess)
        {
            estimate.set(self.best);
        } else if !estimate.is_measured() {
            estimate.raise(self.best);
        }
        is_over
    }

    fn settle(&self, rate: f64, estimate: &mut Estimate) {
        if self.has_rival {
            estimate.set((self.tuning.rival_gain * rate).max(estimate.rate()));
        } else {
            estimate.set(rate);
        }
    }

    fn start_confirming(&mut self, rate: f64) {
        self.is_confirming = true;
        self.confirmations += 1;
        self.best = rate;
        self.rate = self.tuning.confirm_gain * rate;
    }

    fn confirm(&mut self, reading: &Reading, estimate: &mut Estimate) -> bool {
        let finding = estimate.judge(reading);
        let is_last = self.confirmations >= MAX_CONFIRMING;
        if !finding.is_full() && self.is_policed {
            return true;
        }
        if finding.least > PASSED * self.best {
            // What filled the link was another flow, which has yielded or ended.
            // That is only a lower bound, and a block may come before the search has gone on.
            let is_over = is_last || self.may_be_policed;
            let floor = if is_over || !estimate.is_measured() { 0.0 } else { estimate.rate() };
            self.settle(finding.least, estimate);
            estimate.set(estimate.rate().max(floor));
            self.is_confirming = false;
            self.best = finding.least;
            self.rate = self.tuning.again_from * finding.least;
            return is_over;
        }
        let rate = if finding.is_full() { finding.most } else { self.best.min(self.rate) };
        self.is_policed |= self.may_be_policed && self.best > FLATTERY * rate;
        let is_over = is_last || agree(rate, self.best);
        self.settle(rate, estimate);
        self.start_confirming(rate);
        is_over
    }
}

fn agree(a: f64, b: f64) -> bool {
    a.max(b) < AGREEMENT * a.min(b)
}

#[cfg(test)]
mod tests;

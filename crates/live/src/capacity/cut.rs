//! What keeps a cut of the pace from lasting.
//!
//! An overload is evidence of one moment: the link may have slowed for good, or had an outage, or a busy neighbour.
//! So it lowers only the *pace*, and the *cut* expires. The pace then doubles, step by step, back to the rate that
//! the link had shown. A cut that returns, during those steps or to the same rate, holds longer each time.
//!
//! The *capacity*, which peers are told, is the highest pace of the last seconds that rested on evidence. A
//! cut reaches it only by lasting, and a step only once the whole cut has been undone and has not returned.

use super::PERIOD;
use super::controller::agree;

/// A first cut holds for this many periods, and one that keeps returning for up to the second.
const FIRST_HOLD: f64 = 5.0;
const LONGEST_HOLD: f64 = 80.0;
/// The longest hold of a cut that a starved node has made.
const LONGEST_STARVED_HOLD: f64 = 20.0;
/// A cut that returns holds this many times longer. Each step that meets no overload halves that again.
const BACKOFF: f64 = 4.0;
/// An overload takes this many periods to show, so steps are no closer.
const SHORTEST_STEP: f64 = 3.0;
const STEP_GAIN: f64 = 2.0;
/// A period that does not speak against a cut counts this much, so a cut outlasts the pause between two blocks.
const UNTESTED: f64 = 0.125;
/// The capacity is a maximum over this many periods.
const WINDOW_PERIODS: usize = (3000 / PERIOD.as_millis()) as usize;

/// What a cut rests on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Ground {
    /// A queue in front of the uplink. It may be a rack's, which fills only at the peak of a block. So traffic
    /// that passes freely does not speak against the cut.
    Queue,
    /// Loss, which may be an outage. Or a queue on the way here, which may be in front of the senders.
    Weak,
    /// A reading that was taken while this node was starved of CPU. It expires as soon on an idle link as under traffic.
    Starved,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Phase {
    /// No cut is in force.
    Whole,
    /// The pace rests on the last overload.
    Held(Ground),
    /// The pace has been raised on no evidence, from this rate.
    Raised { from: f64, ground: Ground },
}

/// Rates are in bytes a second.
pub(super) struct Cut {
    phase: Phase,
    /// The rate to which the pace returns, or zero if the link has shown none.
    shown: f64,
    /// The pace to which it was last cut.
    level: f64,
    /// How many periods the present pace holds for, and how many it has.
    hold: f64,
    age: f64,
    /// The pace that rested on evidence in each of the last periods.
    window: [f64; WINDOW_PERIODS],
}

impl Cut {
    pub fn new(shown: f64) -> Self {
        Self {
            phase: Phase::Whole,
            shown,
            level: 0.0,
            hold: FIRST_HOLD,
            age: 0.0,
            window: [0.0; _],
        }
    }

    pub fn shown(&self) -> f64 {
        self.shown
    }

    pub fn is_in_force(&self) -> bool {
        self.phase != Phase::Whole
    }

    /// True if an idle period speaks against the cut in force.
    pub fn expires_when_idle(&self) -> bool {
        matches!(self.phase, Phase::Held(ground) | Phase::Raised { ground, .. } if ground == Ground::Starved)
    }

    /// The capacity of a link with this `pace`.
    pub fn capacity(&self, pace: f64) -> f64 {
        self.window.into_iter().fold(self.grounded(pace), f64::max)
    }

    fn grounded(&self, pace: f64) -> f64 {
        match self.phase {
            Phase::Raised { from, .. } => from.min(pace),
            _ => pace,
        }
    }

    /// The link has delivered this rate.
    pub fn on_delivered(&mut self, rate: f64) {
        self.shown = self.shown.max(rate);
        if let Phase::Raised { from, .. } = &mut self.phase {
            *from = from.max(rate);
        }
    }

    /// The link has been found full at this `pace`, well below what it had shown. Only a deeper cut than the
    /// one in force starts its time again, or lasting loss would keep the pace from ever being tested.
    pub fn on_overload(&mut self, ground: Ground, pace: f64) {
        let is_same = agree(pace, std::mem::replace(&mut self.level, pace));
        match self.phase {
            Phase::Held(_) if is_same => {}
            Phase::Held(_) => self.age = 0.0,
            Phase::Whole if !is_same => self.age = 0.0,
            Phase::Whole | Phase::Raised { .. } => {
                (self.hold, self.age) = ((BACKOFF * self.hold).min(LONGEST_HOLD), 0.0);
            }
        }
        if ground == Ground::Starved {
            self.hold = self.hold.min(LONGEST_STARVED_HOLD);
        }
        self.phase = Phase::Held(ground);
    }

    /// A queue has shown the uplink to be full at its pace.
    pub fn renew(&mut self) {
        self.age = 0.0;
    }

    /// Ends a period, in which pieces passed freely or did not. Returns the new pace.
    pub fn end_period(&mut self, pace: f64, has_passed: bool) -> f64 {
        self.window.rotate_right(1);
        self.window[0] = self.grounded(pace).min(self.shown);
        let (from, ground, hold) = match self.phase {
            Phase::Whole => return pace,
            Phase::Held(ground) => (pace, ground, self.hold),
            Phase::Raised { from, ground } => (from, ground, (self.hold / 2.0).max(SHORTEST_STEP)),
        };
        self.age += if has_passed && ground != Ground::Queue { 1.0 } else { UNTESTED };
        if self.age < hold {
            return pace;
        }
        (self.hold, self.age) = (hold.max(FIRST_HOLD), 0.0);
        self.phase = if pace < self.shown { Phase::Raised { from, ground } } else { Phase::Whole };
        (STEP_GAIN * pace).min(self.shown).max(pace)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: f64 = 8e6;

    /// How many periods it takes until the `pace` has doubled.
    fn periods_to_step(cut: &mut Cut, pace: f64, has_passed: bool) -> f64 {
        (1..).find(|_| cut.end_period(pace, has_passed) > pace).unwrap() as f64
    }

    #[test]
    fn every_cut_expires_and_a_weak_one_soonest_under_traffic() {
        for (ground, has_passed, periods) in [
            (Ground::Weak, true, FIRST_HOLD),
            (Ground::Weak, false, FIRST_HOLD / UNTESTED),
            (Ground::Queue, true, FIRST_HOLD / UNTESTED),
        ] {
            let mut cut = Cut::new(RATE);
            cut.on_overload(ground, RATE / 8.0);
            assert_eq!(periods_to_step(&mut cut, RATE / 8.0, has_passed), periods);
            assert_eq!((0..200).fold(RATE / 4.0, |it, _| cut.end_period(it, has_passed)), RATE);
            assert!(!cut.is_in_force());
        }
    }

    #[test]
    fn a_cut_that_returns_holds_longer_each_time_up_to_a_limit() {
        let mut cut = Cut::new(RATE);
        for hold in [FIRST_HOLD, BACKOFF * FIRST_HOLD, LONGEST_HOLD, LONGEST_HOLD] {
            cut.on_overload(Ground::Weak, RATE / 8.0);
            assert_eq!(periods_to_step(&mut cut, RATE / 8.0, true), hold);
        }
    }

    #[test]
    fn the_capacity_follows_only_a_cut_that_lasts_and_no_step_that_is_untested() {
        let mut cut = Cut::new(RATE);
        cut.end_period(RATE, true);
        cut.on_overload(Ground::Queue, RATE / 8.0);
        for _ in 0..WINDOW_PERIODS {
            assert_eq!(cut.capacity(RATE / 8.0), RATE);
            cut.end_period(RATE / 8.0, true);
        }
        periods_to_step(&mut cut, RATE / 8.0, true);
        assert_eq!(cut.capacity(RATE / 4.0), RATE / 8.0);
    }
}

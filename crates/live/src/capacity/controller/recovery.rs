//! How a pace that has been cut rises again, where no reading raises it.
//!
//! A [cut](crate::capacity::cut) expires, and backs off far if it returns. That is too slow for an uplink that loss has
//! cut to a few packets in a period: no reading shows that loss to be random, and a frequent proposer can run no
//! train. Live blocks would fill the low pace, and leave old blocks nothing. An uplink that no train has measured has
//! no rate to return to at all. Both have a *regrowth*: the pace soon returns to a modest rate that the link has shown,
//! and then doubles while it holds traffic back. Light traffic does not raise it further.

use tracing::debug;

use super::{Controller, Direction, STARTUP_GAIN, plausible};
use crate::BYTES_PER_MBIT;

/// Below this pace, in bytes a second, a period has too few packets to tell random loss from a policer.
const SPARSE: f64 = 4.0 * BYTES_PER_MBIT;
/// A measured uplink regrows only after a fall by this factor, so a policer that has always been slow is left alone.
const DEEP_CUT: f64 = 4.0;
/// A step of regrowth comes after this many periods without strain.
const FIRST_WAIT: u32 = 3;
/// An overload doubles the wait up to this, since the link may have a policer. Each step halves it.
const LONGEST_WAIT: u32 = 12;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Regrowth {
    /// No train has filled the link, and loss has not cut its pace.
    Unmeasured,
    /// The next step is due once `calm` has reached `wait`. Both count periods.
    Active { calm: u32, wait: u32 },
    /// The link's rate has been measured, and loss has not cut its pace deeply since.
    Measured,
}

impl Regrowth {
    /// An overload has cut the link to this `pace`, from a rate that it had `shown`. It `is_loss_alone` if it met no queue.
    pub fn on_overload(&mut self, is_loss_alone: bool, pace: f64, shown: f64) {
        let (begun, is_deep) =
            (Self::Active { calm: 0, wait: FIRST_WAIT }, pace < SPARSE.min(shown / DEEP_CUT));
        *self = match *self {
            Self::Unmeasured if is_loss_alone => begun,
            Self::Measured if is_loss_alone && is_deep => begun,
            Self::Active { wait, .. } => Self::Active { calm: 0, wait: LONGEST_WAIT.min(2 * wait) },
            other => other,
        };
    }

    /// Counts a period in which the link showed no strain. True if a step is due.
    fn on_calm_period(&mut self) -> bool {
        let Self::Active { calm, wait } = self else { return false };
        *calm += 1;
        let is_due = calm >= wait;
        if is_due {
            (*calm, *wait) = (0, FIRST_WAIT.max(*wait / 2));
        }
        is_due
    }
}

impl Controller {
    /// Lets a cut of the pace grow older by a period, which `had_pieces` or was idle.
    pub fn age_cut(&mut self, had_pieces: bool) {
        let (last, is_up) = (self.last.unwrap_or_default(), self.direction == Direction::Up);
        if is_up && last.is_full && last.is_congested {
            self.cut.renew();
        }
        // Grants add up to more than the pace, so loss on the way here does not show that it is right.
        let is_full = last.has_queue || (is_up && last.is_full);
        let has_passed = (had_pieces || self.cut.expires_when_idle()) && !is_full;
        let pace = self.cut.end_period(self.rate, has_passed);
        if pace != self.rate {
            debug!(direction = ?self.direction, pace, "a cut expires");
            (self.rate, self.full_at) = (pace, pace);
        }
        if is_up {
            self.regrow();
        }
    }

    /// Lets an uplink regrow for a period.
    fn regrow(&mut self) {
        let last = self.last.unwrap_or_default();
        let is_held_back = STARTUP_GAIN * self.load() > self.rate && !last.has_queue;
        let gain = if is_held_back { STARTUP_GAIN } else { 1.0 };
        let pace =
            plausible((gain * self.rate).max(self.cut.shown().min(SPARSE))).min(self.ceiling);
        if pace > self.rate && !last.is_full && self.regrowth.on_calm_period() {
            debug!(pace, "an uplink regrows");
            self.rate = pace;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn periods_to_step(regrowth: &mut Regrowth) -> Option<u32> {
        (1..100).find(|_| regrowth.on_calm_period())
    }

    #[test]
    fn only_loss_starts_it_and_on_a_measured_link_only_a_deep_cut_to_a_sparse_pace() {
        let (low, deep) = (SPARSE / 2.0, DEEP_CUT * SPARSE);
        for (mut regrowth, is_loss_alone, pace, shown, periods) in [
            (Regrowth::Unmeasured, true, deep, deep, Some(FIRST_WAIT)),
            (Regrowth::Unmeasured, false, low, deep, None),
            (Regrowth::Measured, true, low, deep, Some(FIRST_WAIT)),
            (Regrowth::Measured, false, low, deep, None),
            (Regrowth::Measured, true, low, SPARSE, None),
            (Regrowth::Measured, true, SPARSE, 100.0 * deep, None),
        ] {
            regrowth.on_overload(is_loss_alone, pace, shown);
            assert_eq!(periods_to_step(&mut regrowth), periods);
        }
    }

    #[test]
    fn overloads_slow_it_up_to_a_limit_and_steps_speed_it_up() {
        let mut regrowth = Regrowth::Unmeasured;
        (0..10).for_each(|_| regrowth.on_overload(true, SPARSE, SPARSE));
        for periods in [LONGEST_WAIT, LONGEST_WAIT / 2, FIRST_WAIT, FIRST_WAIT] {
            assert_eq!(periods_to_step(&mut regrowth), Some(periods));
        }
    }
}

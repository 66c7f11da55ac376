//! The order and pace in which a validator reaches those that it has no link to.
//!
//! A *pass* goes once through all validators, in the quorum's order. Passes repeat for as long as there
//! is a reason for them.

use std::time::Duration;

use swell_types::{PeerId, Time};

/// The last validators of a pass have this long to answer, before the next pass begins.
const PASS_GAP: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
pub enum Pace {
    /// One validator a second.
    Slow,
    /// One a tick.
    Steady,
    /// Eight a tick, which reaches a third of 1,000 in 11 s.
    Fast,
}

#[derive(Clone, Debug, Default)]
pub struct Survey {
    /// The position of the next validator.
    cursor: usize,
    resume_at: Time,
    /// When the last three passes ended, oldest first.
    ended_at: [Time; 3],
    is_complete: bool,
}

impl Survey {
    /// True if a whole pass has ended since the last restart.
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// A validator that was last heard before this time has missed two passes.
    pub fn stale_before(&self) -> Time {
        self.ended_at[0]
    }

    pub fn rewind(&mut self) {
        self.cursor = 0;
    }

    /// Earlier answers no longer count.
    pub fn restart(&mut self) {
        self.rewind();
        self.is_complete = false;
    }

    /// The validators to ask at this tick, `most` at most.
    pub fn next(
        &mut self,
        now: Time,
        pace: Pace,
        most: usize,
        order: &[PeerId],
        is_due: impl Fn(PeerId) -> bool,
    ) -> Vec<PeerId> {
        if now < self.resume_at {
            return Vec::new();
        }
        if self.cursor >= order.len() {
            self.ended_at = [self.ended_at[1], self.ended_at[2], now];
            (self.cursor, self.is_complete) = (0, true);
        }
        let (count, pause) = match pace {
            Pace::Slow => (1, Duration::from_secs(1)),
            Pace::Steady => (1, Duration::ZERO),
            Pace::Fast => (most.min(8), Duration::ZERO),
        };
        let rest = order[self.cursor..].iter().copied().inspect(|_| self.cursor += 1);
        let due = rest.filter(|&peer| is_due(peer)).take(count).collect();
        self.resume_at = now + if self.cursor < order.len() { pause } else { PASS_GAP };
        due
    }
}

//! Whether another flow, such as a TCP transfer, keeps a queue in front of the link.
//!
//! Such a queue serves each flow by what it offers. The link then looks full at any rate, and yet delivers more
//! when it is offered more. Validators in one rack do that to each other as well, and must not compete. But their
//! queue drains between blocks, and a transfer's does not.

use std::time::Duration;

use super::STANDING_QUEUE;
use super::judge::MIN_QUEUE;

/// The verdict changes after this many periods in a row speak against it.
const PERIODS: u32 = 8;
/// Delays are counted from their lowest, so TCP's queue seems empty for seconds after each of its losses.
/// It is back within this many periods.
const LULL_PERIODS: u32 = 40;

#[derive(Default)]
pub(super) struct Sharing {
    is_shared: bool,
    periods_against: u32,
    /// For how many more periods the flow that seems to have gone may only be in a lull.
    lull_periods: u32,
}

impl Sharing {
    pub fn is_shared(&self) -> bool {
        self.is_shared
    }

    /// A train has found the link full, and a faster one has delivered more.
    pub fn on_elastic(&mut self) {
        *self = Self { is_shared: true, ..Self::default() };
    }

    /// This node's own block begins. Everybody waits for it, so a flow that may be in a lull counts as present.
    pub fn on_proposing(&mut self) {
        if self.lull_periods > 0 {
            self.on_elastic();
        }
    }

    /// Takes in the queue of a period, and whether blocks or trains could have made it.
    pub fn end_period(&mut self, queue: Duration, is_busy: bool) {
        self.lull_periods = self.lull_periods.saturating_sub(1);
        let is_against = match self.is_shared {
            true => queue < MIN_QUEUE,
            false if is_busy && queue > STANDING_QUEUE => return,
            false => queue > STANDING_QUEUE,
        };
        self.periods_against = if is_against { self.periods_against + 1 } else { 0 };
        if self.periods_against >= PERIODS {
            let lull_periods = if self.is_shared { LULL_PERIODS } else { 0 };
            *self = Self { is_shared: !self.is_shared, periods_against: 0, lull_periods };
            tracing::debug!(self.is_shared, "another flow has come or gone");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proposer_takes_only_a_short_absence_for_a_lull() {
        for (periods, is_shared) in [(LULL_PERIODS - 1, true), (LULL_PERIODS, false)] {
            let mut sharing = Sharing::default();
            sharing.on_elastic();
            (0..PERIODS + periods).for_each(|_| sharing.end_period(Duration::ZERO, false));
            assert!(!sharing.is_shared());
            sharing.on_proposing();
            assert_eq!(sharing.is_shared(), is_shared);
        }
    }

    #[test]
    fn only_a_queue_that_stands_between_blocks_is_another_flows_and_only_until_it_drains() {
        let mut sharing = Sharing::default();
        let long = 2 * STANDING_QUEUE;
        for (queue, is_busy, is_shared) in [
            (long, true, false),
            (long, false, true),
            (long, true, true),
            (Duration::ZERO, true, false),
        ] {
            (0..PERIODS).for_each(|_| sharing.end_period(queue, is_busy));
            assert_eq!(sharing.is_shared(), is_shared);
        }
    }
}

//! How much of its allowance a proposer may put at risk.
//!
//! There is one rule: never risk what is needed to finish. Spreading seeds evenly over entries of
//! which a third lie takes 1.5 times the chunks that a receiver needs, and the allowance is 2.1 times
//! those. The difference is the *stake*, and it bounds both places in which seeds can be wasted.
//!
//! - **The uplink**, if its estimate is too high. The stake goes out unacknowledged, and each seed
//!   that is delivered frees what it would have cost by the safest route.
//! - **The entries**, which may lose or withhold seeds. No third of them may have more than the stake
//!   at risk. So a proposer that is fast, or in doubt, spreads its seeds evenly and need not wait.
//!
//! Time frees the rest, evenly over the allowance's window, so a proposer slows down and never stops.
//! Amounts are in chunks, and rates in chunks a second.

use std::time::Duration;

use super::Tuning;
use crate::Time;
use crate::egress::WINDOW;
use crate::tunable::millis;

/// The allowance of a 2 MB block, which has the least, as a multiple of the need.
const ALLOWANCE: f64 = 2.1;
/// One entry in this many may lie.
pub(super) const ONE_LIAR_IN: f64 = 3.0;
/// What the safest route costs, as a multiple of the need.
const SAFEST: f64 = ONE_LIAR_IN / (ONE_LIAR_IN - 1.0);
/// With this many times the need placed, stragglers on the way hold nobody up.
const ENOUGH: f64 = 1.2;
/// By this time the first acknowledgements have come from anywhere in the world.
const ROUND_TRIP: Duration = Duration::from_millis(300);
/// The stake may leave this many times faster than the slowest receivers take it.
const MAX_LEAD: f64 = 2.0;
/// The first seeds may fill the pacer's queue at once.
const HEAD_START: Duration = Duration::from_millis(24);

pub(super) struct Budget {
    tuning: Tuning,
    started_at: Time,
    need: f64,
    pace: f64,
    stake: f64,
}

impl Budget {
    /// For receivers that `need` so many chunks, of which the slowest say that they take `pace`.
    pub fn new(now: Time, need: u32, pace: f64, tuning: Tuning) -> Self {
        let need = f64::from(need);
        // A healthy block must not wait for news. If it is so short that it would, more is at stake.
        let before_news = pace * millis(tuning.witness_ms).as_secs_f64();
        let stake = before_news.clamp((ALLOWANCE - SAFEST) * need, ENOUGH * need);
        Self { tuning, started_at: now, need, pace, stake }
    }

    /// The rate at which the stake lasts until the first acknowledgements.
    fn affordable_rate(&self) -> f64 {
        self.stake / ROUND_TRIP.as_secs_f64()
    }

    /// The least rate at which to try the uplink. A slower proposer would hold up every receiver.
    /// Liars can lower the pace, so it is never less than would use the allowance within its window.
    pub fn least_rate(&self) -> f64 {
        let slowest = ALLOWANCE * self.need / WINDOW.as_secs_f64();
        (self.tuning.least_pace * self.pace).clamp(slowest, self.affordable_rate())
    }

    /// The seeds that have been given since this time are too young for any complaint.
    pub fn at_risk_since(&self, now: Time) -> Time {
        now.before(millis(self.tuning.witness_ms))
    }

    fn windows(&self, now: Time) -> f64 {
        (now - self.started_at).div_duration_f64(WINDOW)
    }

    /// How many chunks may have been sent by now, if so many can be counted on as `delivered`.
    pub fn limit(&self, now: Time, delivered: f64) -> f64 {
        // A stake that left in one burst would overflow the router, and leave the link idle after it.
        let rate = self.affordable_rate().max(MAX_LEAD * self.pace);
        let staked = self.stake.min(rate * (now - self.started_at + HEAD_START).as_secs_f64());
        let reserve = ALLOWANCE * self.need - self.stake;
        staked + reserve * (delivered / self.need + self.windows(now))
    }

    /// How many chunks may be at risk at one of so many `entries`, in a lane with this `share`.
    pub fn entry_limit(&self, now: Time, share: f64, entries: usize) -> f64 {
        let part = (ONE_LIAR_IN * share / entries.max(1) as f64).min(1.0);
        part * self.stake * (1.0 + self.windows(now))
    }
}

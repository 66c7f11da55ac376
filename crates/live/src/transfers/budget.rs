//! The downlink's token bucket, from which old blocks get what live ones leave.
//!
//! It fills a little slower than the downlink. A live block pays at its header, and old chunks when they are asked
//! for. So the sum of all requests is bounded, however many fetches there are.
//!
//! Neither a header nor a request need be followed by chunks, and liars must not empty the bucket for nothing. So it never owes
//! more than the live blocks that are really coming still need, and it fills faster while the link is seen to be idle.

use std::time::Duration;

use super::scheduler::DEADLINE;
use crate::Time;

/// The bucket saves up for this long, in seconds. More would arrive as a burst in front of the next live block.
const SAVED_S: f64 = 0.1;
/// Arrivals are averaged over about this long.
const AVERAGING_S: f64 = 0.2;
/// The bucket fills so many times faster while arrivals take less than this share of the link.
const IDLE_GAIN: f64 = 4.0;
const IDLE_SHARE: f64 = 0.4;
/// Overdue blocks save up their least rate for this long.
const LEAST_SAVED_S: f64 = 0.6;

/// Amounts are bytes of blocks, and rates are bytes a second.
#[derive(Default)]
pub(super) struct Budget {
    tokens: f64,
    /// The debt that requests for old chunks have made, and that time has not paid off.
    asked: f64,
    /// What overdue blocks may ask for although the bucket is empty.
    least: f64,
    /// For how long they have had that in advance.
    advance: Duration,
    is_drawn_on: bool,
    /// The rate of all arrivals; when that was last counted, and all the bytes that had arrived by then.
    arriving: f64,
    counted: (Time, u64),
}

impl Budget {
    pub fn on_live_block(&mut self, bytes: f64) {
        self.tokens -= bytes;
    }

    /// Brings the bucket up to date. So many bytes have `arrived` in all, and live blocks still `need` so many.
    pub fn refill(&mut self, now: Time, [rate, least_rate]: [f64; 2], arrived: u64, need: f64) {
        let (then, before) = std::mem::replace(&mut self.counted, (now, arrived));
        let elapsed_s = (now - then).as_secs_f64();
        self.arriving =
            (self.arriving * AVERAGING_S + (arrived - before) as f64) / (AVERAGING_S + elapsed_s);
        let is_idle = need == 0.0 && self.arriving < IDLE_SHARE * rate;
        let gained = rate * elapsed_s * if is_idle { IDLE_GAIN } else { 1.0 };
        self.asked = (self.asked - gained).max(0.0);
        let most_debt = need + self.asked + SAVED_S * rate;
        self.tokens = (self.tokens + gained).clamp(-most_debt, SAVED_S * rate);
        self.least = (self.least + least_rate * elapsed_s).min(LEAST_SAVED_S * least_rate);
    }

    /// Old blocks have had the whole link in a pause, which stands in for their least rate for this `span`.
    pub fn earn_advance(&mut self, span: Duration) {
        self.advance = (self.advance + span).min(DEADLINE);
    }

    pub fn spend_advance(&mut self, span: Duration) {
        self.advance = self.advance.saturating_sub(span);
    }

    /// True if old blocks are to call off their requests, since a live one `is_needy`. That is not worth it for a moment.
    pub fn draw_on_advance(&mut self, is_needy: bool) -> bool {
        let least = if self.is_drawn_on { Duration::ZERO } else { DEADLINE * 3 / 4 };
        self.is_drawn_on = is_needy && self.advance > least;
        self.is_drawn_on
    }

    pub fn has_advance(&self) -> bool {
        !self.advance.is_zero()
    }

    /// What an old block may ask for now.
    pub fn tokens(&self, is_overdue: bool) -> f64 {
        if is_overdue && !self.has_advance() { self.tokens.max(self.least) } else { self.tokens }
    }

    pub fn on_asked(&mut self, bytes: f64) {
        self.tokens -= bytes;
        self.asked += bytes;
        if self.least > 0.0 {
            self.least -= bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{START, ms};

    const RATES: [f64; 2] = [1e6, 1e5];

    /// The bytes that an old block is let ask for in 10 s, beside a live block of this length in each 100 ms.
    fn asked_for(live_bytes: f64, is_overdue: bool) -> f64 {
        let (mut budget, mut asked) = (Budget::default(), 0.0);
        for step in 0..100 {
            budget.on_live_block(live_bytes);
            budget.refill(START + ms(100 * step), RATES, 100_000 * step, live_bytes);
            let bytes = budget.tokens(is_overdue).max(0.0);
            budget.on_asked(bytes);
            asked += bytes;
        }
        asked
    }

    #[test]
    fn old_blocks_get_what_live_ones_leave() {
        assert!((2.9e6..3.2e6).contains(&asked_for(70e3, false)));
    }

    #[test]
    fn an_overdue_block_has_its_least_rate_though_live_ones_leave_nothing() {
        assert!(asked_for(100e3, false) < 0.2e6);
        assert!((0.9e6..1.3e6).contains(&asked_for(100e3, true)));
    }

    #[test]
    fn a_header_whose_block_does_not_come_leaves_little_debt() {
        let mut budget = Budget::default();
        budget.refill(START, RATES, 0, 0.0);
        budget.on_live_block(1e9);
        for step in 1..=3 {
            budget.refill(START + ms(25 * step), RATES, 0, 0.0);
        }
        assert!(budget.tokens(false) > 0.0);
    }
}

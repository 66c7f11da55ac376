//! The downlink's one budget: a token bucket that paces all requests for old blocks.
//!
//! It fills at the rate that live blocks leave at this moment, and saves next to nothing, since a link's idle time cannot be used
//! later. So the sum of all requests is bounded however many fetches there are, and a live block meets no queue.
//!
//! Two things keep it from starving old blocks. Overdue ones have a *least rate*, on average over a live block's deadline.
//! And while the link has room and no live block needs protecting, the rate doubles as in slow start, so that neither a low estimate nor
//! holders that send nothing can leave the link idle.

use std::time::Duration;

use super::FLOWING;
use super::scheduler::DEADLINE;
use crate::{Time, bounded};

/// The bucket saves up for this long, in seconds: the two ticks in which the next fetch starts, and one more.
const SAVED_S: f64 = 0.075;
/// Arrivals are averaged over about this long.
const AVERAGING_S: f64 = 0.2;
/// The link is idle while less than this share of it is taken.
const IDLE_SHARE: f64 = 0.4;
/// It is busy from this share on.
const BUSY_SHARE: f64 = 0.7;
/// The rate doubles so often at most. The bucket then holds more than any window.
const MAX_DOUBLINGS: u32 = 6;
/// Old blocks call off their requests for a live one once they are this far ahead of their least rate.
const WORTH_CALLING_OFF: Duration = Duration::from_millis(1500);

/// How the downlink is shared at one moment. Rates are wire bytes a second.
#[derive(Clone, Copy, Default)]
pub(super) struct Rates {
    /// What all blocks together may take.
    pub link: f64,
    /// What live blocks are about to take, if any is on the wire.
    pub live: Option<f64>,
    /// What overdue blocks have in any case.
    pub least: f64,
    /// True if packets queue or are dropped in front of the downlink.
    pub has_queue: bool,
}

/// Amounts are wire bytes.
#[derive(Default)]
pub(super) struct Budget {
    rates: Rates,
    tokens: f64,
    /// How far all requests are behind the least rate. It is negative while they are ahead.
    arrears: f64,
    is_calling_off: bool,
    /// The rate of all arrivals; when that was last counted, and all the bytes that had arrived by then.
    arriving: f64,
    counted: (Time, u64),
    /// When the link was last full, or a live block flowed on one that was not idle.
    contended_at: Time,
}

impl Budget {
    /// Brings the bucket up to date. So many bytes have `arrived` in all.
    pub fn refill(&mut self, now: Time, rates: Rates, arrived: u64) {
        let (then, before) = std::mem::replace(&mut self.counted, (now, arrived));
        let elapsed_s = (now - then).as_secs_f64();
        self.rates = rates;
        self.arriving =
            (self.arriving * AVERAGING_S + (arrived - before) as f64) / (AVERAGING_S + elapsed_s);
        let is_contended = |live: f64| live.max(self.arriving) > IDLE_SHARE * rates.link;
        if self.is_full() || rates.live.is_some_and(is_contended) {
            self.contended_at = now;
        }
        let doublings = (now - self.contended_at).div_duration_f64(FLOWING) as u32;
        let left = (rates.link - rates.live.unwrap_or(0.0)).max(0.0);
        let rate = match doublings.min(MAX_DOUBLINGS) {
            0 => left,
            doublings => left.max(rates.least) * f64::from(1 << doublings),
        };
        // What is asked for at the least rate is no debt for later.
        let most_debt = rates.link.max(rates.least) * FLOWING.as_secs_f64();
        self.tokens = bounded(self.tokens + rate * elapsed_s, -most_debt, SAVED_S * rate);
        self.arrears = bounded(
            self.arrears + rates.least * elapsed_s,
            -DEADLINE.as_secs_f64() * rates.least,
            SAVED_S * rates.least,
        );
    }

    /// True if old blocks have had their least rate for over this `span` in advance.
    fn is_ahead_by(&self, span: Duration) -> bool {
        -self.arrears > self.rates.least * span.as_secs_f64()
    }

    /// True if even overdue blocks are to call off their requests, since a live one `is_needy`.
    pub fn calls_off(&mut self, is_needy: bool) -> bool {
        let least = if self.is_calling_off { Duration::ZERO } else { WORTH_CALLING_OFF };
        self.is_calling_off = is_needy && self.is_ahead_by(least);
        self.is_calling_off
    }

    /// True if arrivals of any kind take most of the link.
    pub fn is_busy(&self) -> bool {
        self.arriving > BUSY_SHARE * self.rates.link
    }

    /// True if they take little of it, and meet no queue.
    pub fn is_idle(&self) -> bool {
        !self.rates.has_queue && self.arriving < IDLE_SHARE * self.rates.link
    }

    /// True if they take most of it, and also queue in front of it. More requests could then only wait, and hold up the next live block.
    pub fn is_full(&self) -> bool {
        self.rates.has_queue && self.is_busy()
    }

    /// What an old block may ask for now.
    pub fn tokens(&self, is_overdue: bool) -> f64 {
        if is_overdue { self.tokens.max(self.arrears) } else { self.tokens }
    }

    pub fn on_asked(&mut self, bytes: f64) {
        self.tokens -= bytes;
        self.arrears -= bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{START, ms};

    /// The bytes that an old block is let ask for at each tick of 10 s, on a full link of 1 MB a second.
    fn asked_for(live: impl Fn(u64) -> Option<f64>, is_overdue: bool) -> Vec<f64> {
        let mut budget = Budget { counted: (START, 0), contended_at: START, ..Budget::default() };
        Vec::from_iter((1..=400).map(|tick| {
            let rates = Rates { link: 1e6, live: live(tick), least: 1e5, has_queue: false };
            budget.refill(START + ms(25 * tick), rates, 25_000 * tick);
            let bytes = budget.tokens(is_overdue).max(0.0);
            budget.on_asked(bytes);
            bytes
        }))
    }

    fn total(live: f64, is_overdue: bool) -> f64 {
        asked_for(|_| Some(live), is_overdue).iter().sum()
    }

    #[test]
    fn old_blocks_get_what_live_ones_leave_and_no_more_for_being_overdue() {
        assert!([false, true].iter().all(|&it| (2.9e6..3.1e6).contains(&total(7e5, it))));
    }

    #[test]
    fn an_overdue_block_has_its_least_rate_though_live_ones_leave_nothing() {
        assert_eq!(total(1e6, false), 0.0);
        assert!((0.9e6..1.1e6).contains(&total(1e6, true)));
    }

    #[test]
    fn pauses_pay_for_the_least_rate_so_that_live_blocks_have_the_whole_link() {
        let is_pause = |tick| tick % 40 < 12;
        let asked = asked_for(|tick| Some(if is_pause(tick) { 0.0 } else { 1e6 }), true);
        assert!((1..).zip(asked).all(|(tick, bytes)| (bytes > 0.0) == is_pause(tick)));
    }

    #[test]
    fn a_header_whose_block_does_not_come_leaves_no_debt() {
        let asked = asked_for(|tick| Some(if tick == 1 { 1e9 } else { 0.0 }), false);
        assert!(asked[0] == 0.0 && asked[1] > 0.0);
    }

    #[test]
    fn the_rate_grows_in_a_long_pause_and_falls_back_with_the_next_block() {
        let asked = asked_for(|tick| (tick > 100).then_some(5e5), false);
        assert!(asked[99] > 1e6 && asked[101] < 13e3);
    }

    #[test]
    fn the_rate_does_not_grow_on_a_link_that_is_full() {
        let mut budget = Budget { counted: (START, 0), contended_at: START, ..Budget::default() };
        for tick in 1..=400 {
            let rates = Rates { link: 1e6, live: None, least: 1e5, has_queue: true };
            budget.refill(START + ms(25 * tick), rates, 25_000 * tick);
        }
        assert_eq!(budget.tokens(false), SAVED_S * 1e6);
    }
}

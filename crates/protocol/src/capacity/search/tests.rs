use super::*;
use crate::capacity::estimate::tests::*;
use crate::fixture::*;

/// A search, and the estimate that it moves.
struct Rig {
    search: Search,
    estimate: Estimate,
    limit: f64,
}

impl Rig {
    fn new(estimate: Estimate, first_rate: f64) -> Self {
        Self { search: Search::new(tuning(), first_rate), estimate, limit: f64::INFINITY }
    }

    /// A search whose first train has filled a queue at [`RATE`].
    fn confirming(estimate: Estimate) -> Self {
        let mut rig = Self::new(estimate, 2.0 * RATE);
        assert!(!rig.ends_on(full(RATE)));
        rig
    }

    /// A search in which a burst passed at `peak`, and then half was dropped at twice [`RATE`].
    fn draining(peak: f64) -> Self {
        let mut rig = Self::new(guessed(), peak);
        assert!(!rig.ends_on(clean(peak)));
        assert!(!rig.ends_on(policed(RATE)));
        rig
    }

    fn ends_on(&mut self, reading: impl Into<Option<Reading>>) -> bool {
        self.search.train(self.limit);
        self.search.step(reading.into(), self.limit, &mut self.estimate)
    }

    #[track_caller]
    fn assert_next(&mut self, rate: f64, span_ms: f64) {
        let (next, span) = self.search.train(self.limit);
        assert_near(next, rate);
        assert_near(self.search.rate(), rate);
        assert_near(span.as_secs_f64() * 1e3, span_ms);
    }
}

fn full(rate: f64) -> Reading {
    queued(rate, 2.0)
}

fn policed(rate: f64) -> Reading {
    lossy(2.0 * rate, 0.5)
}

#[test]
fn a_train_has_enough_bytes_to_be_read_and_is_never_too_long_or_too_short() {
    let train = |rate| Search::new(tuning(), rate).train(f64::INFINITY);
    assert_eq!(train(RATE), (RATE, millis(tuning().train_ms)));
    assert_eq!(train(4.0 * MIN_TRAIN_BYTES).1, ms(250));
    assert_eq!(train(20.0 * MAX_TRAIN_BYTES).1, ms(50));
    assert_eq!(train(1e10).1, SHORTEST_TRAIN);
    assert_eq!(train(0.0), (*LinkRates::PLAUSIBLE.start(), LONGEST_TRAIN));
    assert_near(Search::new(tuning(), RATE).train(1e6).0, 1e6);
}

#[test]
fn trains_double_and_the_estimate_rises_with_each() {
    let mut rig = Rig::new(guessed(), 2e6);
    for rate in [2e6, 4e6, 8e6, 16e6] {
        rig.assert_next(rate, tuning().train_ms);
        assert!(!rig.ends_on(clean(rate)));
        assert_is(&rig.estimate, rate, Confidence::AtLeast);
    }
    assert!(!rig.search.has_confirmed());
}

#[test]
fn a_measured_estimate_waits_for_the_end_of_the_search() {
    let mut rig = Rig::new(measured(RATE / 2.0), RATE);
    assert!(!rig.ends_on(clean(RATE)));
    assert!(!rig.ends_on(full(RATE)));
    assert_is(&rig.estimate, RATE / 2.0, Confidence::Measured);
    assert!(rig.ends_on(full(RATE)));
    assert_is(&rig.estimate, RATE, Confidence::Measured);
}

#[test]
fn two_trains_in_a_row_with_no_reading_end_the_search() {
    let mut rig = Rig::new(guessed(), RATE);
    assert!(!rig.ends_on(None));
    assert!(!rig.ends_on(clean(RATE)));
    assert!(!rig.ends_on(None));
    assert!(rig.ends_on(None));
    assert_is(&rig.estimate, RATE, Confidence::AtLeast);
}

#[test]
fn a_search_that_stops_growing_ends_and_lowers_only_a_guess() {
    let best = GROWTH * RATE;
    let high = 4.0 * RATE;
    for (estimate, rate) in [(measured(RATE), best), (hinted(high), best), (measured(high), high)] {
        let mut rig = Rig::new(estimate, RATE);
        assert!(!rig.ends_on(clean(RATE)));
        assert!(!rig.ends_on(clean(best)));
        assert_near(rig.search.rate(), 4.0 * RATE);
        assert!(rig.ends_on(clean(RATE)));
        assert_is(&rig.estimate, rate, Confidence::Measured);
    }
}

#[test]
fn a_train_that_passes_at_the_limit_is_a_lower_bound_unless_half_went_missing() {
    let end = |estimate, rate| {
        let mut rig = Rig { limit: RATE, ..Rig::new(estimate, 2.0 * RATE) };
        assert!(rig.ends_on(clean(rate)));
        rig.estimate
    };
    assert_is(&end(guessed(), 0.6 * RATE), 0.6 * RATE, Confidence::AtLeast);
    assert_is(&end(guessed(), 0.5 * RATE), 0.5 * RATE, Confidence::Measured);
    assert_is(&end(measured(RATE / 2.0), RATE), RATE, Confidence::Measured);
}

#[test]
fn a_clear_queue_sets_the_estimate_and_a_longer_train_confirms_it() {
    let mut rig = Rig::new(guessed(), 4e6);
    assert!(!rig.ends_on(queued(2e6, CLEAR_OVERLOAD + 0.01)));
    assert_is(&rig.estimate, 2e6, Confidence::Measured);
    assert!(rig.search.has_confirmed());
    rig.assert_next(tuning().confirm_gain * 2e6, tuning().confirm_ms);
    assert!(rig.ends_on(full(1.9e6)));
    assert_is(&rig.estimate, 1.9e6, Confidence::Measured);
    assert!(!rig.search.is_policed());
}

#[test]
fn slight_overload_counts_once_a_faster_train_delivers_no_more_or_none_can_be_sent() {
    let slight = queued(RATE, CLEAR_OVERLOAD);
    let mut rig = Rig::new(guessed(), 1.5 * RATE);
    assert!(!rig.ends_on(slight));
    rig.assert_next(2.0 * RATE, tuning().train_ms);
    assert!(!rig.ends_on(slight));
    assert!(rig.search.has_confirmed());
    let mut rig = Rig { limit: RATE, ..Rig::new(guessed(), RATE) };
    assert!(!rig.ends_on(slight));
    assert!(rig.search.has_confirmed());
}

#[test]
fn loss_is_clear_only_when_the_usual_loss_is_known() {
    for packets in [0.0, 1000.0] {
        let mut rig = Rig::new(guessed(), 2.0 * RATE);
        rig.estimate.learn_loss(fates(packets, 0.0));
        assert!(!rig.ends_on(policed(RATE)));
        assert_eq!(rig.search.has_confirmed(), packets > 0.0);
    }
}

#[test]
fn a_trains_loss_is_usual_if_it_met_no_queue_and_the_next_delivers_more() {
    let learns = |queue, next| {
        let mut rig = Rig::new(guessed(), RATE);
        rig.ends_on(Reading { queue, ..lossy(RATE, 0.1) });
        rig.ends_on(clean(next));
        rig.estimate.knows_loss()
    };
    assert!(learns(Duration::ZERO, 1.01 * RATE));
    assert!(!learns(Duration::ZERO, RATE));
    assert!(!learns(STANDING_QUEUE, 2.0 * RATE));
}

#[test]
fn trains_do_not_double_on_the_word_of_a_few_paths() {
    let next = |most: f64, least: f64| {
        let mut rig = Rig::new(guessed(), 2.0 * RATE);
        assert!(!rig.ends_on(Reading { plain_rate: least, ..clean(most) }));
        rig.search.rate()
    };
    assert_near(next(GROWTH * GROWTH * RATE, RATE), 4.0 * RATE);
    assert_near(next(1.6 * RATE, RATE), 2.0 * RATE);
    assert_near(next(2.0 * RATE, RATE / 10.0), RATE);
}

#[test]
fn one_train_that_bears_out_the_expected_rate_ends_the_search_halfway_between() {
    for estimate in [measured(RATE), hinted(RATE)] {
        let mut rig = Rig::new(estimate, 2.0 * RATE);
        assert!(rig.ends_on(full(1.1 * RATE)));
        assert_is(&rig.estimate, 1.05 * RATE, Confidence::Measured);
        assert!(!rig.search.has_confirmed());
    }
    assert!(!Rig::new(measured(RATE), 2.0 * RATE).ends_on(full(AGREEMENT * RATE)));
}

#[test]
fn a_rate_that_an_earlier_search_confirmed_is_taken_at_once() {
    let mut rig = Rig::new(measured(RATE / 2.0), 2.0 * RATE);
    rig.search = rig.search.knowing(RATE);
    assert!(rig.ends_on(full(0.95 * RATE)));
    assert_is(&rig.estimate, RATE, Confidence::Measured);
}

#[test]
fn a_confirming_train_that_delivers_clearly_more_lets_the_doubling_go_on() {
    let rate = (PASSED + 0.01) * RATE;
    let mut rig = Rig::confirming(guessed());
    assert!(!rig.ends_on(clean(rate)));
    assert_near(rig.estimate.rate(), rate);
    rig.assert_next(tuning().again_from * rate, tuning().train_ms);
    // After a surprise, even the expected rate is confirmed.
    rig.search = rig.search.knowing(rate);
    assert!(!rig.ends_on(full(rate)));
}

#[test]
fn a_confirming_train_that_delivers_little_more_leaves_the_rate() {
    let mut rig = Rig::confirming(guessed());
    assert!(rig.ends_on(clean(PASSED * RATE)));
    assert_near(rig.estimate.rate(), RATE);
}

#[test]
fn a_lower_bound_lowers_a_measured_estimate_only_when_the_search_ends() {
    let mut rig = Rig::confirming(measured(4.0 * RATE));
    for _ in 1..MAX_CONFIRMING {
        assert!(!rig.ends_on(clean(1.2 * RATE)));
        assert_near(rig.estimate.rate(), 4.0 * RATE);
        assert!(!rig.ends_on(full(RATE)));
    }
    assert!(rig.ends_on(clean(1.2 * RATE)));
    assert_near(rig.estimate.rate(), 1.2 * RATE);
}

#[test]
fn confirming_trains_that_disagree_are_repeated_a_few_times() {
    let mut rig = Rig::confirming(guessed());
    let mut rate = RATE;
    for count in 1..=MAX_CONFIRMING {
        rate /= 2.0;
        assert_eq!(rig.ends_on(full(rate)), count == MAX_CONFIRMING);
        assert_near(rig.estimate.rate(), rate);
    }
    assert!(!rig.search.is_policed());
}

#[test]
fn a_standing_queue_that_a_train_does_not_add_to_is_a_rivals_and_raises_the_result() {
    let result = |first: Reading| {
        let mut rig = Rig::confirming(guessed());
        assert!(rig.ends_on(first));
        rig.estimate.rate()
    };
    let standing = Reading { queue: STANDING_QUEUE + NANO, ..clean(RATE) };
    assert_near(result(standing), tuning().rival_gain * RATE);
    assert_near(result(Reading { queue: STANDING_QUEUE, ..standing }), RATE);
    assert_near(result(Reading { stretch: 2.0, ..standing }), RATE);
    assert_near(result(Reading { plain_rate: RATE / 2.0, ..standing }), RATE);
}

#[test]
fn loss_with_no_queue_is_confirmed_by_a_train_that_can_use_up_a_burst() {
    let mut rig = Rig::draining(4.0 * RATE);
    rig.assert_next(DRAINING_SHARE * 4.0 * RATE, tuning().confirm_ms);
    let mut rig = Rig::new(guessed(), 4.0 * RATE);
    rig.ends_on(clean(4.0 * RATE));
    rig.ends_on(Reading { queue: STANDING_QUEUE, ..policed(RATE) });
    assert_near(rig.search.rate(), tuning().confirm_gain * RATE);
}

#[test]
fn a_link_is_policed_if_a_short_train_flattered_it() {
    for (peak, is_policed) in [(FLATTERY * RATE, false), ((FLATTERY + 0.1) * RATE, true)] {
        let mut rig = Rig::draining(peak);
        assert!(!rig.ends_on(policed(RATE)));
        assert_eq!(rig.search.is_policed(), is_policed);
        assert_near(rig.estimate.rate(), RATE);
    }
}

#[test]
fn a_burst_that_passes_a_known_policer_proves_nothing() {
    let mut rig = Rig::draining(4.0 * RATE);
    rig.ends_on(policed(RATE));
    assert!(rig.ends_on(clean(1.2 * RATE)));
    assert_near(rig.estimate.rate(), RATE);
}

#[test]
fn the_doubling_does_not_go_on_where_there_may_be_a_policer() {
    let mut rig = Rig::draining(RATE);
    assert!(rig.ends_on(clean(1.2 * RATE)));
    assert_near(rig.estimate.rate(), 1.2 * RATE);
}

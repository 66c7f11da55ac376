use super::*;
use crate::fixture::*;

/// 80 Mbit/s, in bytes a second.
pub const RATE: f64 = 10e6;

pub fn tuning() -> Tuning {
    Tuning::default()
}

pub fn guessed() -> Estimate {
    Estimate::new(tuning(), Direction::Up, None, None)
}

pub fn hinted(rate: f64) -> Estimate {
    let mut estimate = guessed();
    estimate.guess(rate);
    estimate
}

pub fn measured(rate: f64) -> Estimate {
    let mut estimate = guessed();
    estimate.set(rate);
    estimate
}

fn downlink() -> Estimate {
    let mut estimate = Estimate::new(tuning(), Direction::Down, None, None);
    estimate.set(RATE);
    estimate
}

pub fn fates(sent: f64, loss: f64) -> Fates {
    Fates { sent, lost: loss * sent }
}

/// Every path lost this share, and met no queue.
pub fn lossy(rate: f64, loss: f64) -> Reading {
    Reading {
        rate,
        plain_rate: rate,
        plain_loss: loss,
        stretch: 1.0,
        queue: Duration::ZERO,
        witnessed: fates(200.0, loss),
        all: fates(800.0, loss),
        paths: 8,
    }
}

pub fn clean(rate: f64) -> Reading {
    lossy(rate, 0.0)
}

/// The link delivered `rate`, and was offered `stretch` times that.
pub fn queued(rate: f64, stretch: f64) -> Reading {
    Reading { stretch, queue: STANDING_QUEUE, ..clean(rate) }
}

#[track_caller]
pub fn assert_is(estimate: &Estimate, rate: f64, confidence: Confidence) {
    assert_near(estimate.rate(), rate);
    assert_eq!(estimate.confidence(), confidence);
}

fn after(mut estimate: Estimate, periods: &[Reading]) -> Estimate {
    for &reading in periods {
        estimate.follow(Some(reading), false);
    }
    estimate
}

#[test]
fn a_link_starts_from_what_is_remembered_or_else_from_a_guess() {
    let new = guessed();
    assert_is(&new, FIRST_GUESS, Confidence::Guess);
    assert_eq!((new.was_full(), new.is_measured(), new.expected()), (false, false, None));
    let old = Estimate::new(tuning(), Direction::Up, Some(RATE), None);
    assert_is(&old, RATE, Confidence::Remembered);
    assert_eq!((old.was_full(), old.is_measured(), old.expected()), (true, false, Some(RATE)));
}

#[test]
fn a_ceiling_caps_the_rate_and_hides_its_basis() {
    let mut estimate = Estimate::new(tuning(), Direction::Up, None, Some(RATE));
    assert_near(estimate.ceiling(), RATE);
    for rate in [RATE, 2.0 * RATE] {
        estimate.set(rate);
        assert_is(&estimate, RATE, Confidence::Ceiling);
        assert_eq!(estimate.basis(), Confidence::Measured);
    }
    estimate.set(RATE / 2.0);
    assert_is(&estimate, RATE / 2.0, Confidence::Measured);
}

#[test]
fn an_estimate_stays_plausible() {
    assert_near(measured(0.0).rate(), *LinkRates::PLAUSIBLE.start());
    assert_near(measured(f64::MAX).rate(), *LinkRates::PLAUSIBLE.end());
    let mut estimate = guessed();
    estimate.raise(f64::MAX);
    assert_near(estimate.rate(), *LinkRates::PLAUSIBLE.end());
}

#[test]
fn the_rosters_rate_replaces_only_a_guess_and_only_when_it_is_news() {
    let mut estimate = hinted(RATE);
    assert_is(&estimate, RATE, Confidence::Guess);
    assert_eq!(estimate.expected(), Some(RATE));
    estimate.doubt(RATE / 2.0);
    estimate.guess(RATE);
    assert_near(estimate.rate(), RATE / 2.0 / MAX_GAIN);
    estimate.guess(2.0 * RATE);
    assert_near(estimate.rate(), 2.0 * RATE);
    estimate.set(RATE);
    estimate.guess(3.0 * RATE);
    assert_eq!(estimate.expected(), Some(RATE));
}

#[test]
fn a_doubted_guess_opens_a_slow_start_below_the_rosters_rate() {
    let offered = |mut estimate: Estimate, carried, opening| {
        estimate.raise(carried);
        estimate.doubt(opening);
        (estimate.rate(), estimate.boldness())
    };
    assert_eq!(offered(hinted(RATE), 0.0, 3e6), (3e6 / MAX_GAIN, MAX_GAIN));
    assert_eq!(offered(hinted(RATE), 4e6, 3e6), (4e6, MAX_GAIN));
    assert_eq!(offered(hinted(RATE), 0.0, RATE), (RATE, 1.0));
    assert_eq!(offered(hinted(RATE), 6e6, 3e6), (RATE, 1.0));
    assert_eq!(offered(measured(RATE), 0.0, 3e6), (RATE, 1.0));
}

#[test]
fn a_link_that_passes_its_full_rate_is_offered_more_by_the_same_factor_up_to_a_limit() {
    let mut estimate = measured(RATE);
    estimate.raise(1.5 * RATE);
    assert_is(&estimate, 1.5 * RATE, Confidence::Measured);
    assert_near(estimate.boldness(), 1.5);
    estimate.raise(3.0 * RATE);
    assert_is(&estimate, 3.0 * RATE, Confidence::AtLeast);
    assert_near(estimate.boldness(), MAX_GAIN);
}

#[test]
fn a_lower_bound_counts_only_above_the_estimate() {
    let mut estimate = hinted(RATE);
    estimate.raise(RATE);
    assert_is(&estimate, RATE, Confidence::Guess);
    estimate.raise(1.1 * RATE);
    assert_is(&estimate, 1.1 * RATE, Confidence::AtLeast);
}

#[test]
fn a_link_that_nothing_could_fill_is_in_slow_start_again() {
    let mut estimate = measured(RATE);
    estimate.set_at_least(1.1 * RATE);
    assert_is(&estimate, 1.1 * RATE, Confidence::AtLeast);
    assert_near(estimate.boldness(), MAX_GAIN);
}

#[test]
fn a_link_is_queueing_if_it_stretches_packets_and_has_a_queue() {
    let full = tuning().full_stretch;
    let judge = |stretch, queue| {
        let finding = guessed().judge(&Reading { stretch, queue, ..clean(RATE) });
        assert_eq!(finding.is_full(), finding.is_queueing);
        (finding.is_queueing, finding.has_no_queue)
    };
    assert_eq!(judge(full + 0.001, MIN_QUEUE + NANO), (true, false));
    assert_eq!(judge(full, MIN_QUEUE + NANO), (false, false));
    assert_eq!(judge(2.0, MIN_QUEUE), (false, true));
}

#[test]
fn a_link_is_dropping_if_it_loses_more_than_usual_and_than_chance_explains() {
    // Among 200 packets, the deviation is 1% at the least, and 2% at a usual loss of 8%.
    for (usual, deviation) in [(0.0, 0.01), (0.08, 0.02)] {
        let mut estimate = guessed();
        estimate.learn_loss(fates(1000.0, usual));
        let reading = |excess: f64| lossy(RATE, usual + excess * (1.0 - usual));
        let chance = tuning().full_loss + 2.0 * deviation;
        assert!(!estimate.judge(&reading(chance - 0.001)).is_full());
        assert!(estimate.judge(&reading(chance + 0.001)).is_full());
        assert_near(estimate.overflow(&reading(0.25)), 0.25);
    }
}

#[test]
fn usual_loss_is_known_after_enough_packets_fades_and_has_a_limit() {
    let mut estimate = guessed();
    estimate.learn_loss(fates(LOSS_PACKETS / 10.0 - 1.0, 0.2));
    assert!(!estimate.knows_loss());
    estimate.learn_loss(fates(1.0, 0.2));
    assert!(estimate.knows_loss());
    estimate.learn_loss(fates(10.0 * LOSS_PACKETS, 0.2));
    estimate.learn_loss(fates(LOSS_PACKETS, 0.0));
    assert_near(estimate.usual_loss(), 0.1);
    estimate.learn_loss(fates(10.0 * LOSS_PACKETS, 0.9));
    assert_near(estimate.usual_loss(), MAX_USUAL_LOSS);
}

#[test]
fn only_a_sender_takes_the_dropped_packets_off_what_it_counted() {
    let reading = Reading { stretch: 1.5, ..lossy(RATE, 0.25) };
    for (estimate, delivered) in [(guessed(), 0.75 * RATE), (downlink(), RATE)] {
        let finding = estimate.judge(&reading);
        assert_near(finding.least, delivered);
        assert_near(finding.most, delivered);
        assert_near(finding.overload, 2.0);
    }
}

#[test]
fn other_paths_lower_the_lower_bound_but_cannot_show_the_link_to_be_full() {
    let slow = Reading { plain_rate: RATE / 2.0, ..clean(RATE) };
    let median_loses = Reading { plain_loss: 0.5, ..clean(RATE) };
    let all_lose = Reading { all: fates(800.0, 0.5), ..clean(RATE) };
    for reading in [slow, median_loses, all_lose] {
        let finding = guessed().judge(&reading);
        assert!(!finding.is_full());
        assert_near(finding.least, RATE / 2.0);
        assert_near(finding.most, RATE);
    }
}

#[test]
fn once_the_link_is_full_other_paths_are_believed_as_far_as_luck_explains() {
    let most =
        |reading, loss| guessed().judge(&Reading { all: fates(800.0, loss), ..reading }).most;
    // Luck explains 5% where the paths lose a half.
    assert_near(most(queued(RATE, 1.5), 0.5), 0.95 * RATE);
    assert_near(most(lossy(RATE, 0.2), 0.5), 0.75 * RATE);
    assert_near(most(queued(RATE, 1.5), 0.01), RATE);
}

#[test]
fn a_standing_queue_bears_out_heavy_loss_on_the_other_paths() {
    let overflow = |queue, loss| {
        guessed().overflow(&Reading { queue, all: fates(800.0, 0.5), ..lossy(RATE, loss) })
    };
    assert_near(overflow(STANDING_QUEUE + NANO, 0.1), 0.15);
    assert_near(overflow(STANDING_QUEUE, 0.1), 0.1);
    assert_near(overflow(STANDING_QUEUE + NANO, 0.07), 0.07);
}

#[test]
fn two_periods_in_a_row_raise_the_estimate_to_the_lesser() {
    let mut estimate = after(measured(RATE), &[clean(1.5 * RATE)]);
    estimate.follow(None, false);
    let estimate = after(estimate, &[clean(1.3 * RATE)]);
    assert_near(estimate.rate(), RATE);
    assert_near(after(estimate, &[clean(1.4 * RATE)]).rate(), 1.3 * RATE);
}

#[test]
fn two_full_periods_in_a_row_lower_the_estimate_to_the_greater() {
    let full = |share| queued(share * RATE, 2.0);
    assert_near(after(measured(RATE), &[full(0.8), full(0.7)]).rate(), 0.8 * RATE);
    let broken = [full(0.8), Reading { stretch: 2.0, ..clean(0.8 * RATE) }, full(0.7)];
    assert_near(after(measured(RATE), &broken).rate(), RATE);
}

#[test]
fn a_deep_fall_needs_more_overload_than_a_small_one() {
    let near = (LIGHT_LOAD + 0.01, tuning().near_overload);
    for (share, needed) in [near, (LIGHT_LOAD, tuning().far_overload)] {
        let rate = |overload| {
            let periods = [queued(share * RATE, 2.0), queued(share * RATE, overload)];
            after(measured(RATE), &periods).rate()
        };
        assert_near(rate(needed), RATE);
        assert_near(rate(needed + 0.001), share * RATE);
    }
}

#[test]
fn full_periods_far_above_the_estimate_are_not_believed() {
    let rate = |gain: f64| after(measured(RATE), &[queued(gain * RATE, 2.0); 2]).rate();
    assert_near(rate(MAX_GAIN - 0.1), (MAX_GAIN - 0.1) * RATE);
    assert_near(rate(MAX_GAIN), RATE);
}

#[test]
fn one_ample_and_credible_period_moves_a_link_that_was_never_full() {
    let rate = |packets, rate| {
        let mut estimate = guessed();
        estimate.raise(RATE);
        after(estimate, &[Reading { all: fates(packets, 0.0), ..queued(rate, 2.0) }]).rate()
    };
    assert_near(rate(AMPLE_PACKETS, 0.7 * RATE), 0.7 * RATE);
    assert_near(rate(AMPLE_PACKETS - 1.0, 0.7 * RATE), RATE);
    assert_near(rate(AMPLE_PACKETS, LIGHT_LOAD * RATE), RATE);
}

#[test]
fn a_queue_stops_only_a_measured_uplink_that_is_not_pressing_from_rising() {
    let rate = |mut estimate: Estimate, is_pressing| {
        for _ in 0..2 {
            estimate.follow(Some(queued(1.5 * RATE, 1.0)), is_pressing);
        }
        estimate.rate()
    };
    assert_near(rate(measured(RATE), false), RATE);
    assert_near(rate(measured(RATE), true), 1.5 * RATE);
    assert_near(rate(downlink(), false), 1.5 * RATE);
    assert_near(rate(hinted(RATE), false), 1.5 * RATE);
}

#[test]
fn only_a_lightly_loaded_link_shows_its_usual_loss() {
    let learns = |periods: [Reading; 2]| after(measured(RATE), &periods).knows_loss();
    assert!(learns([clean(RATE / 2.0); 2]));
    assert!(!learns([clean(LIGHT_LOAD * RATE); 2]));
    assert!(!learns([clean(RATE / 2.0), lossy(RATE / 2.0, 0.3)]));
}

#[test]
fn a_link_that_carries_its_estimate_with_no_strain_for_a_while_is_offered_more() {
    let calm = [clean(0.95 * RATE); CALM_PERIODS as usize];
    assert_near(after(measured(RATE), &calm[1..]).boldness(), 1.0);
    assert_near(after(measured(RATE), &calm).boldness(), tuning().calm_gain);
    for end in [clean(WELL_USED * RATE), queued(RATE, 1.0), lossy(RATE, 0.08)] {
        assert_near(after(after(measured(RATE), &calm), &[end]).boldness(), 1.0);
    }
}

//! What a path's packets show, and which paths are believed.

use super::*;
use crate::fixture::{NANO, START, assert_near, ms};

const PEER: PeerId = PeerId(0);

/// A sample of 20 packets that were sent this long after the start.
fn sample(after: Duration) -> Sample {
    Sample { bytes: 1000, arrived: 20, sent_at: START + after, ..Sample::default() }
}

fn meter_of(samples: impl IntoIterator<Item = Sample>) -> Meter {
    let mut meter = Meter::new();
    for sample in samples {
        meter.observe(PEER, sample);
    }
    meter
}

fn is_busy(samples: impl IntoIterator<Item = Sample>) -> bool {
    meter_of(samples).busy_paths().count() == 1
}

/// Begins a period in which each path is sent 100 packets in 100 ms, and loses so many.
fn lose(meter: &mut Meter, losses: &[u32]) {
    meter.restart(Time::ZERO..Time::NEVER);
    for (peer, &lost) in (0..).map(PeerId).zip(losses) {
        meter.observe(peer, sample(ms(0)));
        meter.observe(peer, Sample { arrived: 100 - lost, lost: lost as i32, ..sample(ms(100)) });
    }
}

fn read(meter: &mut Meter, reference_share: f64, losses: &[u32]) -> Reading {
    lose(meter, losses);
    meter.read(reference_share, |_| true).unwrap()
}

#[track_caller]
fn assert_counts(counts: LossCounts, sent: f64, lost: f64) {
    assert_near(counts.sent, sent);
    assert_near(counts.lost, lost);
}

#[test]
fn the_median_is_the_middle_value_or_the_lower_of_two() {
    let of = |values: &[f64]| median(values.iter().copied());
    assert_eq!(of(&[]), None);
    assert_eq!(of(&[7.0]), Some(7.0));
    assert_eq!(of(&[9.0, 2.0, 7.0, 3.0]), Some(3.0));
    assert_eq!(of(&[9.0, 2.0, 7.0, 3.0, 8.0]), Some(7.0));
}

#[test]
fn counts_add_up_and_no_packets_are_no_loss() {
    assert_near(LossCounts::default().loss(), 0.0);
    let mut counts = LossCounts { sent: 30.0, lost: 3.0 };
    counts.add(LossCounts { sent: 10.0, lost: 7.0 });
    assert_counts(counts, 40.0, 10.0);
    assert_near(counts.loss(), 0.25);
}

#[test]
fn loss_is_believed_only_as_far_as_the_chance_explains_it() {
    // A path of 100 packets that loses a fifth has a standard deviation of 4%.
    let all = LossCounts { sent: 400.0, lost: 80.0 };
    for (seen, believed) in [(5.0, 36.0), (19.0, 80.0)] {
        let reference = LossCounts { sent: 100.0, lost: seen };
        let reading = Reading { all, reference, paths: 4, ..Reading::default() };
        assert_counts(reading.fair(), 400.0, believed);
    }
}

#[test]
fn one_path_shows_the_rate_of_the_whole_link() {
    let mut meter = meter_of([
        Sample { queue: ms(10), link_bytes: 5_000, ..sample(ms(0)) },
        Sample { queue: ms(20), link_bytes: 25_000, lost: 3, ..sample(ms(100)) },
        Sample { queue: ms(60), link_bytes: 105_000, lost: 7, ..sample(ms(200)) },
    ]);
    let (_, tally) = meter.busy_paths().next().unwrap();
    assert_near(tally.rate(), 2000.0 / 0.25);
    assert_near(tally.yielded(), 0.8 / 1.25);
    let reading = meter.read(0.5, |_| true).unwrap();
    assert_near(reading.rate, 100_000.0 / 0.25);
    assert_near(reading.dispersion, 1.25);
    assert_eq!(reading.queue, ms(60));
    assert_counts(reading.all, 50.0, 10.0);
}

#[test]
fn a_queue_that_drains_does_not_make_a_path_yield_more_than_it_was_offered() {
    let meter = meter_of([Sample { queue: ms(50), ..sample(ms(0)) }, sample(ms(100))]);
    assert_near(meter.busy_paths().next().unwrap().1.yielded(), 1.0);
}

#[test]
fn packets_that_are_far_apart_belong_to_different_flows() {
    assert!(is_busy([sample(ms(0)), sample(MAX_GAP)]));
    assert!(!is_busy([sample(ms(0)), sample(MAX_GAP + NANO)]));
}

#[test]
fn a_path_needs_a_long_enough_span_both_as_sent_and_as_it_arrived() {
    let short = MIN_SPAN - ms(1);
    let long = MIN_SPAN + ms(1);
    assert!(is_busy([sample(ms(0)), sample(long)]));
    assert!(!is_busy([sample(ms(0)), Sample { queue: ms(2), ..sample(short) }]));
    assert!(!is_busy([Sample { queue: ms(2), ..sample(ms(0)) }, sample(long)]));
}

#[test]
fn a_path_is_judged_on_its_own_once_it_has_had_enough_packets() {
    let with = |arrived| [sample(ms(0)), Sample { arrived, lost: 1, ..sample(ms(100)) }];
    assert!(is_busy(with(MIN_PATH_PACKETS - 1)));
    assert!(!is_busy(with(MIN_PATH_PACKETS - 2)));
}

#[test]
fn after_a_restart_only_what_is_sent_in_the_window_counts() {
    let mut meter = meter_of([sample(ms(0)), sample(ms(50))]);
    meter.restart(START + ms(100)..START + ms(200));
    for after_ms in [99, 100, 199, 200] {
        meter.observe(PEER, sample(ms(after_ms)));
    }
    assert_counts(meter.read(1.0, |_| true).unwrap().all, 20.0, 0.0);
}

#[test]
fn a_reading_uses_up_what_was_counted_but_for_a_path_that_had_no_say_yet() {
    let mut meter = meter_of([sample(ms(0)), sample(MIN_SPAN * 2 / 3)]);
    assert!(meter.read(1.0, |_| true).is_none());
    meter.observe(PEER, sample(MIN_SPAN * 4 / 3));
    assert_counts(meter.read(1.0, |_| true).unwrap().all, 40.0, 0.0);
    assert!(meter.read(1.0, |_| true).is_none());
}

#[test]
fn a_path_that_was_not_picked_has_no_say_then_or_later() {
    let mut meter = Meter::new();
    lose(&mut meter, &[50, 10]);
    assert_counts(meter.read(1.0, |peer| peer != PEER).unwrap().all, 100.0, 10.0);
    assert!(meter.read(1.0, |_| true).is_none());
}

#[test]
fn a_forgotten_path_is_gone() {
    let mut meter = Meter::new();
    lose(&mut meter, &[0, 0]);
    meter.forget(PEER);
    assert_eq!(Vec::from_iter(meter.peers()), [PeerId(1)]);
}

#[test]
fn the_reference_paths_are_the_better_share_of_the_paths_rounded_up() {
    let reading = read(&mut Meter::new(), 0.5, &[16, 1, 8, 2, 4]);
    assert_eq!(reading.paths, 5);
    assert_counts(reading.all, 500.0, 31.0);
    assert_counts(reading.reference, 300.0, 7.0);
    assert_near(reading.median_loss, 0.04);
}

#[test]
fn the_rate_the_dispersion_and_the_queue_are_the_reference_paths_medians() {
    let mut meter = Meter::new();
    for (peer, queue_ms) in (0..).map(PeerId).zip([50, 10, 40, 20, 30]) {
        meter.observe(peer, sample(ms(0)));
        meter.observe(peer, Sample { queue: ms(queue_ms), link_bytes: 60_000, ..sample(ms(100)) });
    }
    let reading = meter.read(0.5, |_| true).unwrap();
    assert_eq!(reading.queue, ms(20));
    assert_near(reading.dispersion, 1.2);
    assert_near(reading.rate, 60_000.0 / 0.12);
    assert_near(reading.median_rate, 60_000.0 / 0.13);
}

#[test]
fn two_honest_paths_outvote_any_number_that_claim_heavy_loss() {
    let gap = (100.0 * REFERENCE_GAP) as u32;
    for (lost, reference_paths) in [(gap - 1, 5.0), (gap + 1, 2.0)] {
        let mut losses = [lost; 10];
        losses[..2].fill(0);
        assert_near(read(&mut Meter::new(), 0.5, &losses).reference.sent, 100.0 * reference_paths);
    }
}

#[test]
fn one_path_that_claims_no_loss_outvotes_nobody() {
    let reading = read(&mut Meter::new(), 0.5, &[0, 60, 60, 60, 60, 60]);
    assert_counts(reading.reference, 300.0, 120.0);
}

#[test]
fn a_bad_reading_counts_against_a_path_in_the_next_but_for_less() {
    let remembered = (20.0 * SCORE_KEPT).round() as u32;
    for (rivals_loss, reference) in [(remembered + 1, 0), (remembered - 1, remembered - 1)] {
        let mut meter = Meter::new();
        read(&mut meter, 0.5, &[20, 0]);
        let reading = read(&mut meter, 0.5, &[0, rivals_loss]);
        assert_counts(reading.reference, 100.0, reference.into());
    }
}

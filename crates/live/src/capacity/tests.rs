//! The whole part in a closed loop, on a model of one direction of a link with 32 paths behind it.

mod methods;
mod model;
mod starved;

use std::time::Duration;

use self::model::{Kind, Model, Third};
use super::Direction::{Down, Up};
use crate::Confidence;
use crate::fixture::ms;

const QUEUE: Kind = Kind::Queue(0.1);
/// Long enough for the first two probes of both directions.
const WARM_UP: Duration = Duration::from_secs(20);

#[track_caller]
fn assert_close(model: &Model, bounds: std::ops::Range<f64>) {
    assert!(bounds.contains(&model.error()), "{:?}: {}", model.link, model.error());
}

fn measured(mut model: Model) -> Model {
    model.idle(WARM_UP);
    model
}

#[test]
fn trains_find_the_rate_behind_every_kind_of_queue_whatever_the_random_loss() {
    let cases = [
        (QUEUE, 0.93..1.12),
        (Kind::Queue(1.0), 0.95..1.05),
        (Kind::Queue(0.005), 0.8..1.25),
        (Kind::Policer(0.01), 0.8..1.25),
        (Kind::Policer(0.5), 0.75..1.6),
    ];
    for (kind, bounds) in cases {
        for (mbps, seed) in [10.0, 12.5, 37.0, 100.0].into_iter().zip(0..) {
            for (direction, loss) in [(Up, 0.0), (Up, 0.05), (Down, 0.0), (Down, 0.05)] {
                let mut model = Model::new(direction, mbps, kind, seed);
                model.link.loss = loss;
                model.idle(WARM_UP);
                assert_close(&model, bounds.clone());
                assert_eq!(model.controller().confidence(), Confidence::Measured);
            }
        }
    }
}

#[test]
fn a_burst_gives_a_lower_bound_for_a_link_that_no_paced_train_fills() {
    let kinds = [QUEUE, Kind::Queue(0.002)];
    for (mbps, kind) in
        [1000.0, 10_000.0, 25_000.0].into_iter().flat_map(|it| kinds.map(|k| (it, k)))
    {
        for (direction, third) in [(Up, Third::Truth), (Up, Third::Better), (Down, Third::Truth)] {
            let mut model = Model::new(direction, mbps, kind, 0);
            model.link.third = third;
            model.contacts.truncate(3);
            model.idle(WARM_UP);
            assert_eq!(model.controller().confidence(), Confidence::AtLeast);
            assert_close(&model, 0.4..1.0);
            assert!(model.padding_bytes < 20e6, "{}", model.padding_bytes);
        }
    }
}

#[test]
fn a_third_of_the_paths_cannot_talk_an_estimate_down_or_up() {
    for (direction, third) in [(Up, Third::Worse), (Up, Third::Better), (Down, Third::Worse)] {
        for seed in 0..8 {
            let mut model = Model::new(direction, 25.0, QUEUE, seed);
            model.link.third = third;
            model.idle(WARM_UP);
            for _ in 0..5 {
                assert_close(&model, 0.8..1.25);
                model.block();
            }
        }
    }
}

#[test]
fn liars_that_are_most_of_the_busy_paths_cannot_talk_an_estimate_down() {
    for seed in 0..8 {
        let mut model = measured(Model::new(Up, 25.0, QUEUE, seed));
        model.link.third = Third::WorseAndBusy;
        for _ in 0..5 {
            model.block();
            assert_close(&model, 0.8..1.25);
        }
    }
}

#[test]
fn liars_that_are_all_of_the_busy_paths_mislead_a_relay_only_until_its_next_train() {
    for third in [Third::Worse, Third::Better] {
        for seed in 0..8 {
            let mut model = measured(Model::new(Up, 25.0, QUEUE, seed));
            (model.link.third, model.is_captured) = (third, true);
            (0..2).for_each(|_| model.block());
            model.padding_bytes = 0.0;
            for _ in 0..40 {
                model.block();
                assert_close(&model, 0.8..1.25);
            }
            assert!(model.padding_bytes < 0.01 * 240.0 * model.link.rate);
        }
    }
}

/// Honest subscribers leave a node whose turn is next, and no train may run then. It is so whether
/// this is the liars' first try or a train has refuted them, and whenever the next reading is due.
#[test]
fn liars_that_have_a_relay_to_themselves_before_its_turn_do_not_slow_its_own_block() {
    for earlier_blocks in [0, 2] {
        for seed in 0..8 {
            let mut model = measured(Model::new(Up, 25.0, QUEUE, seed));
            (model.link.third, model.is_captured) = (Third::Worse, true);
            (0..earlier_blocks).for_each(|_| model.block());
            model.view.is_proposing = true;
            model.send(ms(2000 + 25 * u64::from(seed)), |_| 0.2);
            model.propose(model.link.rate / 2.0);
            for _ in 0..5 {
                assert_close(&model, 0.8..1.25);
                model.send(ms(200), |_| 1.0);
            }
        }
    }
}

/// It is always capped. Its estimate falls while the link is a tenth as fast, and there may be a backlog afterwards.
fn after_a_spell(has_backlog: bool, has_ended: bool) -> Model {
    let mut model = measured(Model::new(Up, 100.0, QUEUE, 1));
    (model.view.is_capped, model.view.is_proposing, model.view.is_seeding) = (true, true, true);
    model.link.rate /= 10.0;
    model.send(ms(4000), |_| 1.0);
    model.link.rate *= if has_ended { 10.0 } else { 1.0 };
    (model.view.has_backlog, model.view.is_held_back) = (has_backlog, has_backlog);
    model.send(ms(20_000), |_| 0.8);
    model
}

#[test]
fn a_node_that_is_always_capped_recovers_from_a_spell_with_or_without_a_backlog() {
    assert_close(&after_a_spell(false, true), 0.8..1.25);
    assert_close(&after_a_spell(true, true), 0.8..1.25);
    assert_close(&after_a_spell(true, false), 0.8..1.25);
}

#[test]
fn a_spell_of_random_loss_leaves_its_pace_whole_however_many_came_before() {
    for loss in [0.3, 0.55] {
        let mut model = measured(Model::new(Up, 20.0, QUEUE, 1));
        (model.view.is_capped, model.view.is_proposing, model.view.is_seeding) = (true, true, true);
        for _ in 0..3 {
            model.link.loss = loss;
            model.send(ms(4000), |_| 0.8);
            assert_close(&model, 0.8..1.25);
            model.link.loss = 0.0;
            model.send(ms(5000), |_| 0.8);
            assert_close(&model, 0.8..1.25);
        }
    }
}

#[test]
fn a_policer_that_has_slowed_passes_for_such_a_spell_once_at_most() {
    let mut model = measured(Model::new(Up, 100.0, Kind::Policer(0.05), 1));
    (model.view.is_capped, model.view.is_proposing, model.view.is_seeding) = (true, true, true);
    model.link.rate /= 10.0;
    let mut confidences = Vec::from_iter((0..300).map(|_| {
        model.send(ms(100), |_| 1.0);
        model.controller().confidence()
    }));
    confidences.dedup();
    assert!(confidences.len() <= 3, "{confidences:?}");
    assert_close(&model, 0.8..1.25);
}

#[test]
fn so_it_finds_a_link_that_is_faster_than_its_guess() {
    let mut model = Model::new(Up, 300.0, QUEUE, 1);
    (model.view.is_capped, model.view.is_proposing, model.view.has_backlog) = (true, true, true);
    model.view.is_held_back = true;
    model.scavenge(ms(20_000));
    assert_close(&model, 0.8..1.25);
}

#[test]
fn a_real_fall_between_blocks_is_believed_at_once() {
    for seed in 0..8 {
        let mut model = measured(Model::new(Up, 25.0, QUEUE, seed));
        model.link.rate /= 3.0;
        model.send(ms(5000), |_| 1.0);
        assert_close(&model, 0.8..1.25);
    }
}

/// With these seeds, most of the few helpers of a checking train are liars.
#[test]
fn a_fall_is_borne_out_only_by_the_reference_paths() {
    for seed in [40, 85, 141, 196] {
        let mut model = measured(Model::new(Up, 25.0, QUEUE, seed));
        (model.link.third, model.is_captured) = (Third::Worse, true);
        (0..14).for_each(|_| model.block());
        assert_close(&model, 0.8..1.25);
    }
}

/// With these seeds the checking trains overstate the link too, though by less than the liars.
#[test]
fn a_rise_is_borne_out_only_by_a_train_that_finds_all_of_it() {
    for seed in [85, 89, 97] {
        let mut model = measured(Model::new(Up, 25.0, QUEUE, seed));
        (model.link.third, model.is_captured) = (Third::Better, true);
        (0..4).for_each(|_| model.block());
        assert_close(&model, 0.8..1.25);
    }
}

#[test]
fn a_relay_that_has_been_misled_still_learns_of_a_real_fall() {
    let mut model = measured(Model::new(Up, 25.0, QUEUE, 0));
    (model.link.third, model.is_captured) = (Third::Worse, true);
    model.block();
    model.idle(Duration::from_secs(200));
    (model.link.third, model.is_captured) = (Third::Truth, false);
    model.link.rate /= 3.0;
    (0..15).for_each(|_| model.block());
    assert_close(&model, 0.8..1.25);
}

#[test]
fn no_vote_takes_an_estimate_below_what_other_peers_have_just_acknowledged() {
    let mut model = measured(Model::new(Up, 25.0, QUEUE, 0));
    model.link.third = Third::Worse;
    model.contacts.retain(|contact| contact.peer.0 % 3 == 0);
    model.send(ms(1600), |_| 1.0);
    assert_close(&model, 0.3..1.25);
}

#[test]
fn random_loss_does_not_wear_an_estimate_down() {
    for loss in [0.05, 0.15] {
        let mut model = Model::new(Up, 12.5, QUEUE, 0);
        model.link.loss = loss;
        model.idle(WARM_UP);
        for _ in 0..20 {
            model.block();
            assert_close(&model, 0.85..1.25);
        }
    }
}

#[test]
fn blocks_follow_a_link_that_halves_and_doubles() {
    for direction in [Up, Down] {
        for kind in [QUEUE, Kind::Queue(0.005), Kind::Policer(0.05)] {
            let mut model = measured(Model::new(direction, 25.0, kind, 0));
            model.link.rate /= 2.0;
            model.view.live_block_bytes = u64::MAX;
            model.send(ms(1200), |_| 1.0);
            assert_close(&model, 0.8..1.25);
            // Loss alone may have been an outage, so that cut expires. It holds once it has returned.
            model.send(ms(400), |_| 1.0);
            model.view.live_block_bytes = 0;
            model.idle(ms(4400));
            if matches!(kind, Kind::Queue(0.1)) {
                assert_close(&model, 0.8..1.25);
            }
            model.block();
            assert_close(&model, 0.8..1.25);
            model.link.rate *= 2.0;
            model.block();
            model.block();
            assert_close(&model, 0.8..1.25);
        }
    }
}

#[test]
fn a_first_block_alone_finds_a_link_far_above_or_below_the_guess() {
    for (direction, mbps) in [(Up, 10.0), (Up, 300.0), (Down, 10.0), (Down, 300.0)] {
        let mut model = Model::new(direction, mbps, QUEUE, 0);
        model.view.live_block_bytes = u64::MAX;
        model.send(ms(1600), |_| 1.0);
        assert_eq!(model.padding_bytes, 0.0);
        assert_close(&model, 0.8..1.25);
    }
}

/// Small blocks every 250 ms, each of which takes the link for 50 ms.
#[test]
fn a_link_that_is_never_idle_is_measured_all_the_same() {
    for direction in [Up, Down] {
        for seed in 0..8 {
            let mut model = Model::new(direction, 40.0, QUEUE, seed);
            model.view.live_block_bytes = 250_000;
            model.steady = 0.2;
            model.idle(WARM_UP);
            assert_close(&model, 0.85..1.15);
        }
    }
}

#[test]
fn trains_on_a_link_that_old_blocks_keep_full_neither_raise_nor_cut_its_estimate() {
    for seed in 0..4 {
        let mut model = measured(Model::new(Up, 25.0, Kind::Queue(0.9), seed));
        model.padding_bytes = 0.0;
        for _ in 0..270 {
            model.send(ms(1000), |_| 1.0);
            assert_close(&model, 0.9..1.1);
        }
        assert!(model.padding_bytes > 0.0);
    }
}

#[test]
fn later_probes_take_under_half_a_percent_of_any_minute_and_find_a_link_that_has_grown() {
    let minute = Duration::from_secs(60);
    for direction in [Up, Down] {
        let mut model = measured(Model::new(direction, 25.0, QUEUE, 0));
        for _ in 0..5 {
            model.padding_bytes = 0.0;
            model.idle(minute);
            assert!(model.padding_bytes < 0.005 * 60.0 * model.link.rate);
        }
        model.link.rate *= 10.0;
        model.idle(4 * minute);
        assert_close(&model, 0.9..1.1);
    }
}

#[test]
fn an_estimate_that_has_collapsed_is_probed_again_as_soon_as_the_last_probe_is_paid_for() {
    let mut model = measured(Model::new(Down, 25.0, QUEUE, 0));
    model.link.rate /= 5.0;
    model.block();
    assert_close(&model, 0.8..1.25);
    model.link.rate *= 5.0;
    model.idle(Duration::from_secs(45));
    assert_close(&model, 0.9..1.1);
}

#[test]
fn a_link_behind_a_policer_is_probed_only_once() {
    let mut model = measured(Model::new(Up, 25.0, Kind::Policer(0.3), 0));
    model.padding_bytes = 0.0;
    model.idle(Duration::from_secs(3000));
    assert_eq!(model.padding_bytes, 0.0);
}

/// Old blocks may take 0.9 of the estimate. The loss is over when the 12 s begin.
#[test]
fn an_uplink_carries_16_mb_in_12_s_after_heavy_loss() {
    let carried_mb = |loss| {
        let mut model = measured(Model::new(Up, 100.0, QUEUE, 0));
        model.link.loss = loss;
        model.block();
        model.view.has_backlog = true;
        model.send(ms(1500), |_| 0.9);
        model.link.loss = 0.0;
        let step = |_| {
            model.send(ms(100), |_| 0.9);
            0.1 * (0.9 * model.error()).min(1.0) * model.link.rate / 1e6
        };
        (0..120).map(step).sum::<f64>()
    };
    assert!(carried_mb(0.0) >= 16.0);
    let mb = carried_mb(0.7);
    assert!(mb >= 16.0, "the estimate lets only {mb:.1} MB leave");
}

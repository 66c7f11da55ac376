//! The rows of the table, one by one. `capacity/tests.rs` runs them together.

use super::Event::*;
use super::State::*;
use super::probe::MAX_TRIES;
use super::*;
use crate::capacity::meter::LossCounts;
use crate::fixture::assert_near;

const RATE: f64 = 1e6;
const SPAN: Duration = Duration::from_millis(200);

/// A measured link in this state, with a probe under way.
fn controller(direction: Direction, state: State) -> Controller {
    let mut controller = Controller::new(Tuning::default(), direction, Some(RATE), None);
    controller.begin_probe();
    Controller { state, confidence: Confidence::Measured, ..controller }
}

fn filled(share: f64) -> Event {
    TrainFilled { rate: share * RATE, is_policer: false }
}

fn reading(rate: f64, packets: f64, loss: f64) -> Option<Reading> {
    let all = LossCounts { sent: packets, lost: packets * loss };
    let reading = Reading { rate, median_rate: rate, dispersion: 1.0, ..Reading::default() };
    Some(Reading { reference: all, all, paths: 8, ..reading })
}

#[test]
fn lucky_reference_paths_do_not_overturn_a_measured_rate() {
    let mut controller = controller(Direction::Up, STEADY);
    controller.begin_probe();
    let full = Reading { dispersion: 1.5, queue: Duration::from_millis(90), ..Reading::default() };
    let lucky = Reading { rate: 1.4 * RATE, median_rate: 1.01 * RATE, paths: 8, ..full };
    controller.on_train(Some(lucky), SPAN, false);
    assert_eq!(controller.rate(), RATE);
}

#[test]
fn queues_in_front_of_the_helpers_do_not_end_a_downlinks_startup() {
    let mut controller = Controller::new(Tuning::default(), Direction::Down, None, None);
    controller.begin_probe();
    for _ in 0..3 {
        let offered = controller.train().unwrap().0;
        let passed = reading(offered, 100.0, 0.0).map(|it| Reading { median_queue: SPAN, ..it });
        controller.on_train(passed, SPAN, false);
        assert_eq!(controller.state(), Startup { best: offered });
    }
}

#[test]
fn an_unmeasured_uplink_that_loss_has_cut_regrows_but_not_to_its_guess() {
    let mut controller = Controller::new(Tuning::default(), Direction::Up, None, None);
    for offered in [RATE; 3].into_iter().chain([RATE / 8.0; 7]) {
        controller.on_traffic(reading(offered, 10.0, 0.6), 0.4 * offered, Flow::Own);
    }
    let shown = controller.cut.shown();
    assert!(controller.rate() < shown && shown < RATE / 2.0, "{} of {shown}", controller.rate());
    let mut pace_after_3_s = |demand: f64| {
        for _ in 0..15 {
            controller.on_traffic(None, demand.min(controller.rate()), Flow::Relayed);
            controller.age_cut(true);
        }
        controller.rate()
    };
    assert_eq!([pace_after_3_s(0.0), pace_after_3_s(0.0)], [shown; 2]);
    assert!((2.0 * RATE..4.0 * RATE).contains(&pace_after_3_s(RATE)));
}

#[test]
fn after_a_burst_a_startup_doubles_only_if_traffic_exceeds_it_or_the_network_is_local() {
    let gain = |burst: f64, carried: f64, is_local| {
        let mut controller = controller(Direction::Up, Startup { best: RATE });
        controller.on_block(0, is_local);
        controller.on_burst(burst * RATE);
        controller.step(Carried(carried * RATE));
        controller.offer() / controller.rate()
    };
    assert_near(gain(0.9, 1.0, false), Tuning::default().probe_gain);
    for (burst, carried, is_local) in [(0.9, 1.12, false), (0.9, 1.0, true), (0.2, 1.0, false)] {
        assert_near(gain(burst, carried, is_local), STARTUP_GAIN);
    }
}

#[test]
fn a_check_that_finds_the_proven_rate_again_takes_one_train() {
    for (share, takes_more) in [(1.01, false), (0.85, true), (1.2, true)] {
        let mut controller = controller(Direction::Up, STEADY);
        controller.end_probe();
        controller.step(Overloaded(0.75 * RATE));
        controller.begin_probe();
        controller.step(filled(share));
        assert_eq!(controller.state != STEADY, takes_more, "{share}");
        assert_near(controller.rate(), if takes_more { share * RATE } else { RATE });
    }
}

#[test]
fn each_event_leads_to_the_state_and_the_rate_of_the_specification() {
    let startup = |share| Startup { best: share * RATE };
    let confirm = |share| Confirm { train: Tuning::default().confirm_gain * (share * RATE) };
    let probe_up = Steady { calm: CALM_READINGS };
    let rows = [
        (startup(0.1), TrainPassed(0.2 * RATE), startup(0.2), 1.0),
        (startup(1.0), Carried(2.0 * RATE), startup(2.0), 2.0),
        (startup(0.4), filled(0.5), confirm(0.5), 0.5),
        (startup(0.8), filled(1.04), STEADY, 1.04),
        (startup(0.4), Overloaded(0.5 * RATE), STEADY, 0.5),
        (startup(1.0), Overloaded(1.5 * RATE), STEADY, 1.5),
        (confirm(1.0), filled(0.7), STEADY, 0.7),
        (confirm(1.0), filled(1.5), STEADY, Tuning::default().confirm_gain),
        (confirm(1.0), TrainPassed(1.15 * RATE), startup(1.15), 1.15),
        (confirm(1.0), TrainPassed(0.9 * RATE), STEADY, 1.0),
        (STEADY, TrainPassed(1.4 * RATE), startup(1.4), 1.4),
        (STEADY, filled(1.25), confirm(1.25), 1.25),
        (STEADY, Carried(0.5 * RATE), STEADY, 1.0),
        (STEADY, Carried(1.01 * RATE), Steady { calm: 1 }, 1.01),
        (Steady { calm: CALM_READINGS - 1 }, Carried(RATE), probe_up, 1.0),
        (STEADY, Queued(1.05 * RATE), STEADY, 1.0),
        (STEADY, Overloaded(0.5 * RATE), STEADY, 0.5),
        (STEADY, Overloaded(1.5 * RATE), STEADY, 1.0),
        (probe_up, Carried(1.5 * RATE), probe_up, 1.5),
        (probe_up, Carried(0.5 * RATE), STEADY, 1.0),
        (probe_up, Queued(RATE), STEADY, 1.0),
    ];
    for (state, event, next, share) in rows {
        let mut controller = controller(Direction::Up, state);
        controller.step(event);
        assert_eq!(controller.state, next, "{state:?} on {event:?}");
        assert_near(controller.rate(), share * RATE);
    }
}

#[test]
fn a_guess_that_has_been_carried_with_no_queue_is_a_lower_bound() {
    for (event, offer) in
        [(Carried(RATE), STARTUP_GAIN), (Queued(RATE), Tuning::default().probe_gain)]
    {
        let mut controller = Controller::new(Tuning::default(), Direction::Up, None, None);
        controller.guess(RATE);
        controller.step(event);
        assert_near(controller.offer(), offer * RATE);
    }
}

#[test]
fn a_guess_is_still_probed_from_below_after_competing() {
    let mut controller = Controller::new(Tuning::default(), Direction::Up, None, None);
    controller.begin_competing();
    controller.end_competing();
    assert_eq!(controller.state(), Startup { best: 0.0 });
}

#[test]
fn a_queue_does_not_stop_a_downlinks_estimate_from_rising() {
    let mut controller = controller(Direction::Down, STEADY);
    controller.step(Queued(1.05 * RATE));
    assert_near(controller.rate(), 1.05 * RATE);
}

#[test]
fn no_train_lowers_a_rate_that_this_process_has_measured() {
    for state in [STEADY, Startup { best: RATE }, Confirm { train: RATE }] {
        for is_policer in [false, true] {
            let mut controller = controller(Direction::Up, state);
            controller.begin_probe();
            controller.step(TrainFilled { rate: RATE / 10.0, is_policer });
            assert_near(controller.rate(), RATE);
        }
    }
}

#[test]
fn a_routine_probe_costs_one_train_unless_it_finds_far_more_room() {
    for (share, is_over) in [(1.2, true), (1.3, false)] {
        let mut controller = controller(Direction::Up, STEADY);
        controller.begin_probe();
        controller.step(filled(share));
        assert_eq!(controller.state() == STEADY, is_over);
        assert_eq!(controller.rate() == RATE, is_over);
    }
}

#[test]
fn a_probe_ends_if_its_trains_show_nothing() {
    for reading in [None, reading(0.0, 100.0, 1.0), reading(1e4, 100.0, 0.0)] {
        let mut controller = Controller::new(Tuning::default(), Direction::Up, None, None);
        controller.begin_probe();
        (0..=MAX_TRIES).for_each(|_| _ = controller.on_train(reading, SPAN, false));
        assert_eq!(controller.train(), None);
    }
}

#[test]
fn helpers_that_send_little_do_not_show_a_downlink_to_be_full() {
    let mut controller = Controller::new(Tuning::default(), Direction::Down, None, None);
    controller.guess(RATE);
    controller.begin_probe();
    (0..MAX_TRIES)
        .for_each(|_| _ = controller.on_train(reading(RATE / 50.0, 100.0, 0.0), SPAN, false));
    assert_near(controller.rate(), RATE);
}

#[test]
fn it_takes_two_readings_in_a_row_to_move_an_estimate() {
    for (reading, rate) in
        [(reading(RATE, 200.0, 0.5), 0.5), (reading(2.0 * RATE, 200.0, 0.0), 2.0)]
    {
        let mut controller = controller(Direction::Up, STEADY);
        for reading in [reading, None, reading] {
            controller.on_traffic(reading, 0.0, Flow::Own);
            assert_near(controller.rate(), RATE);
        }
        controller.on_traffic(reading, 0.0, Flow::Own);
        assert_near(controller.rate(), rate * RATE);
    }
}

#[test]
fn a_link_that_is_offered_more_than_its_estimate_rises_on_any_reading_but_a_flows_first() {
    for state in [Startup { best: 0.0 }, Steady { calm: CALM_READINGS }] {
        let mut controller = controller(Direction::Up, state);
        controller.on_traffic(reading(1.05 * RATE, 200.0, 0.0), 0.0, Flow::Own);
        assert_near(controller.rate(), RATE);
        controller.state = state;
        controller.on_traffic(reading(1.1 * RATE, 200.0, 0.0), 0.0, Flow::Own);
        assert_near(controller.rate(), 1.1 * RATE);
    }
}

#[test]
fn a_short_burst_that_overloads_a_downlink_shows_its_rate_though_the_period_brought_little() {
    let mut controller = controller(Direction::Down, STEADY);
    for _ in 0..2 {
        controller.on_traffic(reading(RATE / 2.0, 200.0, 0.5), RATE / 8.0, Flow::Own);
    }
    assert_near(controller.rate(), RATE / 2.0);
}

#[test]
fn a_slight_fall_of_a_downlink_takes_a_flow_of_three_readings() {
    let mut controller = controller(Direction::Down, STEADY);
    for rate in [RATE, RATE, 0.8 * RATE] {
        controller.on_traffic(reading(0.8 * RATE, 200.0, 0.5), 0.0, Flow::Own);
        assert_near(controller.rate(), rate);
    }
}

#[test]
fn an_estimate_does_not_fall_below_what_the_link_has_just_delivered() {
    let mut controller = controller(Direction::Up, STEADY);
    controller.on_traffic(reading(0.9 * RATE, 200.0, 0.0), 0.0, Flow::Own);
    for _ in 1..RECENT_PERIODS {
        controller.on_traffic(reading(0.2 * RATE, 200.0, 0.5), 0.0, Flow::Own);
    }
    assert_near(controller.rate(), 0.9 * RATE);
    controller.on_traffic(reading(0.2 * RATE, 200.0, 0.5), AGREEMENT * 0.6 * RATE, Flow::Own);
    assert_near(controller.rate(), 0.6 * RATE);
}

#[test]
fn with_too_few_paths_for_a_reading_only_an_uplink_in_startup_rises_by_what_is_acknowledged() {
    for (state, rate) in [(Startup { best: 0.0 }, 1.5 * RATE), (STEADY, RATE)] {
        let mut controller = controller(Direction::Up, state);
        for _ in 0..2 {
            controller.on_traffic(None, 1.5 * RATE, Flow::Own);
            controller.on_unread_arrivals();
        }
        assert_near(controller.rate(), rate);
    }
}

#[test]
fn a_blocks_opening_does_not_slow_a_startup_that_offers_more() {
    for (state, offered) in [(Startup { best: RATE }, STARTUP_GAIN * RATE), (STEADY, 1.2 * RATE)] {
        let mut controller = controller(Direction::Up, state);
        controller.confidence = Confidence::AtLeast;
        controller.open_at(1.2 * RATE);
        assert_near(controller.offer(), offered);
    }
}

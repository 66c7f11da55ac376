//! A node that is starved of CPU reads its packets slowly, which looks like a slow link with a deep queue.

use super::model::{Kind, Model};
use super::{Down, Up, assert_close, measured};
use crate::BYTES_PER_MBIT;
use crate::capacity::cpu::LEAST_LIMIT;
use crate::fixture::ms;

const LINK_MBPS: f64 = 200.0;

/// Lets something happen while the node handles only this many Mbps.
fn starve(model: &mut Model, mbps: f64, meanwhile: impl FnOnce(&mut Model)) {
    let rate = std::mem::replace(&mut model.link.rate, mbps * BYTES_PER_MBIT);
    model.cpu_load = Some(1.0);
    meanwhile(model);
    (model.link.rate, model.cpu_load) = (rate, Some(0.1));
}

#[test]
fn an_estimate_returns_within_seconds_of_a_starvation() {
    for direction in [Up, Down] {
        let mut model = measured(Model::new(direction, LINK_MBPS, Kind::Queue(0.3), 0));
        starve(&mut model, 5.0, |model| (0..20).for_each(|_| model.block()));
        model.idle(ms(15_000));
        assert_close(&model, 0.7..1.25);
    }
}

#[test]
fn a_link_that_was_first_measured_in_a_starvation_is_measured_again() {
    for direction in [Up, Down] {
        let mut model = Model::new(direction, LINK_MBPS, Kind::Queue(0.3), 0);
        starve(&mut model, 2.0, |model| model.idle(ms(30_000)));
        model.idle(ms(15_000));
        assert_close(&model, 0.7..1.25);
    }
}

#[test]
fn a_starved_nodes_own_queue_leaves_it_a_modest_pace() {
    let mut model = measured(Model::new(Down, LINK_MBPS, Kind::Queue(60.0), 0));
    starve(&mut model, 15.0, |model| model.send(ms(4000), |_| 0.5));
    assert!(model.controller().rate() >= LEAST_LIMIT, "{}", model.controller().rate());
}

#[test]
fn a_starved_node_still_finds_a_link_that_has_slowed() {
    for direction in [Up, Down] {
        let mut model = measured(Model::new(direction, LINK_MBPS, Kind::Queue(0.1), 0));
        (model.link.rate, model.cpu_load) = (10.0 * BYTES_PER_MBIT, Some(1.0));
        model.send(ms(3000), |_| 1.0);
        assert_close(&model, 0.7..2.2);
    }
}

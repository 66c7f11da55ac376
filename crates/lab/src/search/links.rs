//! Draws links as real ones are: all kinds of queue, shared bottlenecks, rates that change, and a
//! roster that says nothing of them, or something wrong.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::parts::{SLOT_S, event, some};
use crate::plan::{Overrides, Plan};
use crate::scenario::{
    Amount, Class, Declared, Direction, Effect, Event, Group, Loss, QueueKind, Regions, Scenario,
    Sites, ThinPath,
};

/// Varies the links of a scenario that has been drawn. One that `is_calm` is held to 2 s, so it
/// gets no bulk transfer, which can put a second of queue on every hop.
pub(super) fn vary(scenario: &mut Scenario, is_calm: bool) {
    // A stream of its own leaves the rest of the seed's scenario as it would have been.
    let rng = &mut ChaCha8Rng::seed_from_u64(scenario.seed);
    rng.set_stream(1);
    draw_paths(scenario, rng);
    let declared = match rng.random_range(0..4) {
        0 => None,
        1 => Some(Declared::Times(Amount::Between([0.1, 20.0]))),
        _ => Some(Declared::Truly(false)),
    };
    for class in &mut scenario.validators.classes {
        class.declared = declared.or(class.declared);
        draw_class(class, rng);
    }
    if !is_calm && rng.random_bool(0.1) {
        let classes = &mut scenario.validators.classes;
        let directions = [Direction::Inbound, Direction::Outbound, Direction::Both];
        let (name, bulk) = ("busy".into(), directions.choose(rng).copied());
        // A transfer never rests, so its class is small, and on the slowest link.
        let usual = classes.last().expect("there is a class");
        let mbps = usual.mbps.map(|mbps| Amount::Fixed(mbps.at(0.0)));
        classes.push(Class { name, share: Some(0.1), mbps, bulk, ..usual.clone() });
    }
    if rng.random_bool(0.3) {
        let who = some(scenario.validators.count.div_ceil(10));
        let shift = event(Effect::ShiftLink(2.0), who, rng.random_range(0.0..SLOT_S));
        let every_s = Some(rng.random_range(SLOT_S..3.0 * SLOT_S));
        scenario.events.push(Event { every_s, ..shift });
    }
}

/// Makes proposers wrong about their uplinks, with blocks that are large enough for that to matter.
/// Unless the scenario `is_calm`, other nodes are wrong about their links too.
pub(super) fn mislead(scenario: &mut Scenario, is_calm: bool) {
    let rng = &mut ChaCha8Rng::seed_from_u64(scenario.seed);
    rng.set_stream(2);
    let Ok(plan) = Plan::resolve(scenario, Overrides::default()) else { return };
    let rates = plan.validators.iter().map(|it| it.link.up_bps.min(it.link.down_bps));
    let slowest_mb_per_s = rates.min().unwrap_or(0) as f64 / 8e6;
    for block in &mut scenario.blocks.list {
        // A fault may leave a link a fifth of its rate, and custody is due within 5 s.
        let size_mb = slowest_mb_per_s * rng.random_range(0.0..0.4);
        block.size_mb = block.size_mb.map(|drawn| drawn.max(size_mb));
    }
    let wrong = Amount::Between([1.0 / 30.0, 30.0]);
    let before_turn = |effect, jitter_s: f64, rng: &mut ChaCha8Rng| Event {
        every_proposer: Some(rng.random_range(1..=2)),
        jitter_s,
        ..event(effect, Group::default(), -jitter_s)
    };
    if rng.random_bool(0.7) {
        scenario.events.push(before_turn(Effect::FalsifyUplink(wrong), 0.0, rng));
    }
    if rng.random() {
        scenario.events.push(before_turn(Effect::RedrawLink(10.0), SLOT_S, rng));
    }
    for effect in [Effect::FalsifyUplink(wrong), Effect::FalsifyDownlink(wrong)] {
        if !is_calm && rng.random_bool(0.3) {
            let who = some(rng.random_range(1..=scenario.validators.count.div_ceil(3)));
            scenario.events.push(event(effect, who, rng.random_range(-SLOT_S..SLOT_S)));
        }
    }
}

fn draw_paths(scenario: &mut Scenario, rng: &mut impl Rng) {
    let network = &mut scenario.network;
    let kinds = [
        QueueKind::DropTailMs(Amount::Between([5.0, 1000.0])),
        QueueKind::PolicerMs(Amount::Between([10.0, 500.0])),
        QueueKind::FqCodel,
    ];
    let how_many = rng.random_range(1..=kinds.len());
    network.queues = kinds.choose_multiple(rng, how_many).copied().collect();
    network.queue_per_direction = rng.random();
    if rng.random_bool(0.3) {
        network.loss.burst = 1.0;
        network.loss.burst_ms = Some(rng.random_range(1.0..100.0));
    }
    if rng.random_bool(0.3) {
        let size = rng.random_range(2..=scenario.validators.count.div_ceil(3).clamp(2, 20));
        let uplink = Some(rng.random_range(0.25..1.0));
        let downlink = rng.random_bool(0.3).then(|| rng.random_range(0.25..1.0));
        network.sites.push(Sites { share: 0.333, size, uplink, downlink });
    }
    if network.regions == Regions::World && rng.random_bool(0.4) {
        let between = ["frankfurt".into(), "virginia".into()];
        network.thin_paths.push(ThinPath { between, mbps: rng.random_range(10.0..150.0) });
    }
}

fn draw_class(class: &mut Class, rng: &mut impl Rng) {
    if rng.random_bool(0.3) {
        class.asymmetry = Some(Amount::Between([0.5, 4.0]));
    }
    if rng.random_bool(0.3) {
        class.access_ms = Some(Amount::Between([0.0, 30.0]));
    }
    if rng.random_bool(0.1) {
        class.loss = Some(Loss { rate: rng.random_range(0.0..0.05), ..Loss::default() });
    }
    // The most that Linux lets NTP slew a clock by. A crystal alone is within about 100.
    class.clock_drift_ppm = if rng.random() { 500 } else { 0 };
}

//! Searches and blocks on a model of one uplink, with 32 paths behind it.

mod methods;

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::estimate::{Direction, Estimate};
use super::meter::{Fates, Meter, Reading};
use super::search::Search;
use super::trains::Trains;
use super::{PADDED_BYTES, Sample, Tuning};
use crate::cx::Cx;
use crate::{BYTES_PER_MBIT, Confidence, PeerId, Time};

const PATHS: u32 = 32;
const PERIOD: Duration = Duration::from_millis(200);
const LIMIT: f64 = 400e6;

#[derive(Clone, Copy, Debug)]
enum Kind {
    Queue(f64),
    Policer(f64),
}

/// What a third of the paths report.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Third {
    Truth,
    /// That most packets are lost, and the rest ever later.
    Worse,
    /// The same, and they have attracted so much of the load that they are all the busy paths but four.
    WorseAndBusy,
    /// That every packet came at once.
    Better,
}

struct Model {
    rate: f64,
    kind: Kind,
    loss: f64,
    third: Third,
    rng: ChaCha8Rng,
    now_s: f64,
    /// When all that the link has accepted will have been paid for.
    paid_at_s: f64,
    sent_bytes: u64,
    meter: Meter,
    estimate: Estimate,
}

fn time(seconds: f64) -> Time {
    Time::ZERO + Duration::from_secs_f64(seconds)
}

impl Model {
    fn new(mbps: f64, kind: Kind, loss: f64, third: Third, seed: u64) -> Self {
        Self {
            rate: mbps * BYTES_PER_MBIT,
            kind,
            loss,
            third,
            rng: ChaCha8Rng::seed_from_u64(seed),
            now_s: 0.0,
            paid_at_s: 0.0,
            sent_bytes: 0,
            meter: Meter::new(),
            estimate: Estimate::new(Tuning::default(), Direction::Up, None, None),
        }
    }

    /// The delay that the link gives a packet, unless it is lost.
    fn pass(&mut self) -> Option<f64> {
        let (Kind::Queue(depth_s) | Kind::Policer(depth_s)) = self.kind;
        let waiting_s = (self.paid_at_s - self.now_s).max(0.0);
        if waiting_s > depth_s {
            return None;
        }
        self.paid_at_s = self.now_s + waiting_s + PADDED_BYTES as f64 / self.rate;
        let delay_s = if matches!(self.kind, Kind::Queue(_)) { waiting_s } else { 0.0 };
        (!self.rng.random_bool(self.loss)).then_some(delay_s)
    }

    fn send(&mut self, rate: f64, span: Duration) -> Option<Reading> {
        let start_s = self.now_s;
        let mut lost = [0; PATHS as usize];
        while self.now_s < start_s + span.as_secs_f64() {
            self.now_s += PADDED_BYTES as f64 / rate;
            self.sent_bytes += PADDED_BYTES as u64;
            let path = self.rng.random_range(0..PATHS);
            let truth = self.pass();
            let mut worse = || self.rng.random_bool(0.3).then_some(self.now_s - start_s);
            let told = match self.third {
                Third::Worse if path % 3 == 0 => worse(),
                Third::WorseAndBusy if path >= 4 => worse(),
                Third::Better if path % 3 == 0 => Some(0.0),
                _ => truth,
            };
            let Some(delay_s) = told else {
                lost[path as usize] += 1;
                continue;
            };
            let sample = Sample {
                bytes: PADDED_BYTES,
                arrived: 1,
                lost: std::mem::take(&mut lost[path as usize]),
                sent_at: time(self.now_s),
                queue: Duration::from_secs_f64(delay_s),
                link_bytes: self.sent_bytes,
            };
            self.meter.observe(PeerId(path), sample);
        }
        self.meter.read(Tuning::default().witness_share, |_| true)
    }

    /// Runs a whole search, and gives the estimate over the truth.
    fn search(&mut self) -> f64 {
        let tuning = Tuning::default();
        let mut search = Search::new(tuning, 375_000.0);
        for _ in 0..20 {
            let (rate, span) = search.train(LIMIT);
            let start = time(self.now_s);
            self.meter.restart(start + span.mul_f64(tuning.unread)..Time::NEVER);
            let reading = self.send(rate, span);
            self.now_s += 1.0;
            if search.step(reading, LIMIT, &mut self.estimate) {
                return self.estimate.rate() / self.rate;
            }
        }
        panic!("the search does not end");
    }

    /// Sends a block for 1.6 s at a little over the estimate, and gives the estimate over the truth.
    fn block(&mut self) -> f64 {
        self.meter.restart(time(self.now_s)..Time::NEVER);
        self.estimate.follow(None, false);
        for _ in 0..8 {
            let reading = self.send(1.02 * self.estimate.boldness() * self.estimate.rate(), PERIOD);
            self.estimate.follow(reading, false);
        }
        self.now_s += 4.0;
        self.estimate.rate() / self.rate
    }
}

#[test]
fn a_search_finds_the_rate_behind_every_kind_of_queue_whatever_the_random_loss() {
    let cases = [
        (Kind::Queue(0.1), 0.93..1.12),
        (Kind::Queue(1.0), 0.95..1.05),
        (Kind::Queue(0.005), 0.8..1.25),
        (Kind::Policer(0.01), 0.8..1.25),
        (Kind::Policer(0.5), 0.75..1.6),
    ];
    for (kind, bounds) in cases {
        for (mbps, seed) in [10.0, 12.5, 37.0, 100.0].into_iter().zip(0..) {
            for loss in [0.0, 0.05] {
                let mut model = Model::new(mbps, kind, loss, Third::Truth, seed);
                let found = model.search();
                assert!(bounds.contains(&found), "{kind:?} at {mbps}, loss {loss}: {found}");
                assert_eq!(model.estimate.confidence(), Confidence::Measured);
            }
        }
    }
}

#[test]
fn a_link_that_no_train_fills_carries_at_least_the_fastest() {
    let mut model = Model::new(10_000.0, Kind::Queue(0.1), 0.0, Third::Truth, 0);
    model.search();
    assert_eq!(model.estimate.confidence(), Confidence::AtLeast);
    assert!(model.estimate.rate() > 0.99 * LIMIT);
    assert!(model.sent_bytes < 64_000_000);
}

#[test]
fn a_third_of_the_paths_cannot_talk_an_estimate_down_or_up() {
    for third in [Third::Worse, Third::Better] {
        for seed in 0..8 {
            let mut model = Model::new(25.0, Kind::Queue(0.1), 0.0, third, seed);
            let found = model.search();
            assert!((0.8..1.25).contains(&found), "{third:?}, seed {seed}: {found}");
            for _ in 0..5 {
                let kept = model.block();
                assert!((0.8..1.25).contains(&kept), "{third:?}, seed {seed}: {kept}");
            }
        }
    }
}

#[test]
fn liars_that_are_most_of_the_busy_paths_cannot_talk_an_estimate_down() {
    for seed in 0..8 {
        let mut model = Model::new(25.0, Kind::Queue(0.1), 0.0, Third::Truth, seed);
        model.search();
        model.third = Third::WorseAndBusy;
        for _ in 0..5 {
            let kept = model.block();
            assert!((0.8..1.25).contains(&kept), "seed {seed}: {kept}");
        }
    }
}

#[test]
fn random_loss_does_not_wear_an_estimate_down() {
    for loss in [0.05, 0.15] {
        let mut model = Model::new(12.5, Kind::Queue(0.1), loss, Third::Truth, 0);
        model.search();
        for _ in 0..20 {
            assert!(model.block() > 0.85, "at a loss of {loss}");
        }
    }
}

#[test]
fn blocks_follow_a_link_that_halves_and_doubles() {
    for kind in [Kind::Queue(0.1), Kind::Queue(0.005), Kind::Policer(0.05)] {
        let mut model = Model::new(25.0, kind, 0.0, Third::Truth, 0);
        model.search();
        model.rate /= 2.0;
        let halved = model.block();
        assert!((0.8..1.25).contains(&halved), "{kind:?}: {halved}");
        model.rate *= 2.0;
        model.block();
        let doubled = model.block();
        assert!((0.8..1.25).contains(&doubled), "{kind:?}: {doubled}");
    }
}

#[test]
fn a_search_survives_readings_in_which_nothing_arrived() {
    let mut estimate = Estimate::new(Tuning::default(), Direction::Up, None, None);
    let mut search = Search::new(Tuning::default(), 375_000.0);
    let fates = Fates { sent: 100.0, lost: 100.0 };
    let reading =
        Reading { stretch: 1.0, witnessed: fates, all: fates, paths: 8, ..Reading::default() };
    let mut steps = (0..10).map(|_| {
        assert!(search.train(LIMIT).0 > 0.0);
        search.step(Some(reading), LIMIT, &mut estimate)
    });
    assert!(steps.any(|is_over| is_over));
}

#[test]
fn one_lost_packet_does_not_overturn_a_hint() {
    let mut estimate = Estimate::new(Tuning::default(), Direction::Up, None, None);
    estimate.guess(1e6);
    let fates = Fates { sent: 4.0, lost: 1.0 };
    let reading = Reading { rate: 1e4, stretch: 1.0, paths: 1, ..Reading::default() };
    estimate.follow(Some(Reading { witnessed: fates, all: fates, ..reading }), false);
    assert_eq!(estimate.rate(), 1e6);
}

#[test]
fn a_peer_that_keeps_asking_for_trains_uses_up_only_its_own_allowance() {
    let uplink = 1e6;
    let mut cx = Cx::new(Time::ZERO, [0; 32]);
    let mut trains = Trains::new();
    let mut ask = |peer| {
        trains.start_asked(&mut cx, peer, (1e12, Duration::ZERO, Duration::MAX), uplink, 1.0);
        let mut bytes = 0;
        for _ in 0..1000 {
            cx.now += Duration::from_millis(1);
            bytes += std::iter::from_fn(|| trains.next(&mut cx)).count() * PADDED_BYTES;
        }
        bytes as f64
    };
    let greedy: f64 = (0..60).map(|_| ask(PeerId(0))).sum();
    assert!(greedy < 1.1 * uplink, "{greedy} bytes");
    assert!(ask(PeerId(1)) > 0.4 * uplink);
}

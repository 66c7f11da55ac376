//! Repair on full cores: it must not keep a set down, and must still get round liars.

use std::time::Duration;

use swell_lab::check::check;
use swell_lab::plan::{Overrides, Plan};
use swell_lab::scenario::Scenario;
use swell_lab::sim::Simulation;
use swell_lab::summary::Summary;
use swell_protocol::{Engine, Incident, Input, Time, live};

use crate::harness::{Meddler, run_meddled};

fn resolve(text: &str) -> Plan {
    Plan::resolve(&Scenario::parse(text).unwrap(), Overrides::default()).unwrap()
}

#[test]
fn a_set_is_on_time_three_seconds_after_a_shortage_and_loses_no_block() {
    let plan = resolve(
        "seed = 1
         warm_up_s = 6
         tail_s = 4
         validators = { count = 28, classes = [{ name = 'all', mbps = [10, 20] }] }
         network = { regions = 'world' }
         node = { slot_s = 0.333, cpu = { cores = 0.045 } }
         blocks = { count = 39, size_mb = 0.1 }
         events = [{ at_s = 1, for_s = 6, do = { cores = 0.2 } }]",
    );
    let history = Simulation::new(plan).exact(false).run();
    let summary = Summary::of(&history, &check(&history));
    let p99_s = |block: usize| summary.per_block[block].p99_s.unwrap_or(f64::INFINITY);
    assert!((3..21).any(|block| p99_s(block) > 2.0), "the cores were never short");
    let later = Vec::from_iter((30..39).map(p99_s));
    assert!(later.iter().all(|&it| it < 2.0), "{later:?}");
    assert_eq!(summary.undelivered, 0);
}

/// A host on which other programs keep every core full.
#[derive(Default)]
struct BusyHost {
    reports_at: Time,
}

impl Meddler for BusyHost {
    fn input(&mut self, now: Time, input: Input, swarm: &mut dyn Engine) {
        if now >= self.reports_at {
            self.reports_at = now + Duration::from_millis(100);
            swarm.handle(now, live::Input::CpuLoad(1.0).into());
        }
        swarm.handle(now, input);
    }
}

#[test]
fn hosts_that_are_always_busy_get_round_a_third_that_claims_all_and_sends_nothing() {
    let plan = resolve(
        "seed = 1
         warm_up_s = 8
         tail_s = 12
         network = { regions = 'world' }
         node = { slot_s = 1 }
         blocks = { count = 8, size_mb = 0.2 }
         validators.count = 24
         validators.classes = [{ name = 'bad', share = 0.333, mbps = 50 }, { name = 'rest', mbps = [10, 20] }]
         [[adversaries]]
         who.class = 'bad'
         tactics = [{ do = 'withhold' }, { do = 'false-load' }, { do = 'false-holdings' }]",
    );
    let outcome = run_meddled(plan, |_| BusyHost::default()).delivers_everything();
    assert!(outcome.remains.values().all(|it| it.status.cpu_load > 0.9));
    assert!(outcome.total(|it| it.incidents.get(Incident::ProviderChanged)) > 0);
    outcome.holds(&["P2a"]);
}

//! Repair on full cores: it must not keep a set down, and must still get round liars.

use swell_lab::check::check;
use swell_lab::history::{Event, History};
use swell_lab::plan::{Overrides, Plan};
use swell_lab::scenario::Scenario;
use swell_lab::sim::Simulation;
use swell_lab::summary::Summary;

fn resolve(text: &str) -> Plan {
    Plan::resolve(&Scenario::parse(text).unwrap(), Overrides::default()).unwrap()
}

fn simulate(plan: Plan) -> (History, Summary) {
    let history = Simulation::new(plan).exact(false).run();
    let summary = Summary::of(&history, &check(&history));
    (history, summary)
}

#[test]
fn a_set_is_on_time_three_seconds_after_a_shortage_and_loses_no_accepted_block() {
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
    let (history, summary) = simulate(plan);
    let p99_s = |block: usize| summary.per_block[block].p99_s.unwrap_or(f64::INFINITY);
    assert!((3..21).any(|block| p99_s(block) > 2.0), "the cores were never short");
    let later = Vec::from_iter((30..39).map(p99_s));
    assert!(later.iter().all(|&it| it < 2.0), "{later:?}");
    let refused = history.records.iter().filter(|record| {
        matches!(&record.event, Event::PubDone { error: Some(it), .. } if it.contains("earlier blocks"))
    });
    assert_eq!(summary.undelivered, 27 * refused.count(), "an accepted block is lost");
}

/// Without the budget the starved validators spend their CPU on questions, and most blocks never reach them.
#[test]
fn starved_validators_get_every_block_beside_a_third_that_claims_all_and_sends_nothing() {
    let (_, summary) = simulate(resolve(
        "seed = 1
         warm_up_s = 8
         tail_s = 14
         network = { regions = 'world' }
         node = { slot_s = 1, cpu = { cores = 1 } }
         blocks = { count = 12, size_mb = 0.2 }
         events = [{ at_s = 0, for_s = 60, who.class = 'busy', do = { cores = 0.012 } }]
         validators.count = 24
         validators.classes = [
             { name = 'bad', share = 0.333, mbps = 50 },
             { name = 'busy', share = 0.125, mbps = 20 },
             { name = 'rest', mbps = [10, 20] },
         ]
         [[adversaries]]
         who.class = 'bad'
         tactics = [{ do = 'withhold' }, { do = 'false-load' }, { do = 'false-holdings' }]",
    ));
    let times = Vec::from_iter(summary.per_block.iter().map(|it| it.p99_s));
    assert!(times.iter().all(|it| it.is_some_and(|it| it < 12.0)), "{times:?}");
    assert_eq!(summary.undelivered, 0);
}

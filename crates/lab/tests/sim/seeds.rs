//! The search over seeds, as far as every test run can afford it.

use std::path::Path;

use rayon::prelude::*;
use swell_lab::check::check;
use swell_lab::plan::{Overrides, Plan};
use swell_lab::scenario::Scenario;
use swell_lab::search::{scenario, search};
use swell_lab::sim::Simulation;

use crate::harness::run_on_lanes_only;

#[test]
#[ignore = "long: .ci/run runs it"]
fn three_hundred_seeds_break_no_promise_and_test_them_all() {
    let report = |seed, verdicts: &_| eprintln!("seed {seed}:\n{verdicts}");
    let findings = search(0..300, rayon::current_num_threads().min(8), report);
    assert_eq!(findings.failed, [0; 0]);
    assert!(findings.ran >= 280, "only {} seeds could be run", findings.ran);
    // None of these seeds has a client that publishes out of turn.
    for (predicate, seeds) in findings.exercised.into_iter().filter(|(id, _)| *id != "Sign") {
        assert!(seeds > 0, "no seed put {predicate} to the test");
    }
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn five_hundred_wide_seeds_break_no_promise_and_test_them_all() {
    let report = |seed, verdicts: &_| eprintln!("seed {seed}:\n{verdicts}");
    let findings = search(2_000_000..2_000_500, rayon::current_num_threads().min(8), report);
    assert_eq!(findings.failed, [0; 0]);
    assert!(findings.ran >= 470, "only {} seeds could be run", findings.ran);
    for (predicate, seeds) in findings.exercised {
        assert!(seeds > 0, "no seed put {predicate} to the test");
    }
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn a_hundred_seeds_with_false_estimates_break_no_promise() {
    let report = |seed, verdicts: &_| eprintln!("seed {seed}:\n{verdicts}");
    let findings = search(6_000_000..6_000_100, rayon::current_num_threads().min(8), report);
    assert_eq!(findings.failed, [0; 0]);
    assert!(findings.ran >= 90, "only {} seeds could be run", findings.ran);
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn a_hundred_seeds_with_followers_break_no_promise() {
    let report = |seed, verdicts: &_| eprintln!("seed {seed}:\n{verdicts}");
    let findings = search(7_000_450..7_000_550, rayon::current_num_threads().min(8), report);
    assert_eq!(findings.failed, [0; 0]);
    assert!(["F1", "F2", "F3"].iter().all(|id| findings.exercised[id] >= 70));
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn a_hundred_seeds_that_leave_nothing_but_custody_break_no_promise() {
    let report = |seed, verdicts: &_| eprintln!("seed {seed}:\n{verdicts}");
    let findings = search(500_000..500_100, rayon::current_num_threads().min(8), report);
    assert_eq!(findings.failed, [0; 0]);
    assert!(findings.ran >= 90, "only {} seeds could be run", findings.ran);
    assert!(findings.exercised.iter().any(|(id, seeds)| *id == "P2c" && *seeds >= 90));
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn a_hundred_seeds_with_supplies_drains_and_new_disks_break_no_promise() {
    let report = |seed, verdicts: &_| eprintln!("seed {seed}:\n{verdicts}");
    let findings = search(10_000_000..10_000_100, rayon::current_num_threads().min(8), report);
    assert_eq!(findings.failed, [0; 0]);
    assert!(["P5d", "P5e", "P5f"].iter().all(|id| findings.exercised[id] >= 15));
    // Only a get that names its slot can end with "expired". So the seeds with short slots whose gets name none run with names too.
    let unnamed = (10_000_000..10_000_100).map(scenario).filter(|it| !it.node.gets_name_slots);
    let short = Vec::from_iter(unnamed.filter(|it| it.node.slot_s < 1.0));
    let named = short.into_par_iter().filter_map(|mut scenario| {
        scenario.node.gets_name_slots = true;
        let plan = Plan::resolve(&scenario, Overrides::default()).ok()?;
        let verdicts = check(&Simulation::new(plan).run());
        assert!(!verdicts.broken(), "{}:\n{verdicts}", scenario.name);
        (verdicts.get("P5g").unwrap().cases > 0).then_some(())
    });
    assert!(findings.exercised["P5g"] as usize + named.count() >= 15);
}

/// The seeds from 500,000 on, where no node has a whole block on its disk.
#[test]
#[ignore = "long: .ci/run runs it"]
fn a_hundred_seeds_that_leave_nothing_but_lanes_break_no_promise() {
    let plans = (500_000..500_100).map(|seed| Plan::resolve(&scenario(seed), Overrides::default()));
    let plans: Vec<_> = plans.flatten().collect();
    let outcomes = plans.into_iter().map(|plan| run_on_lanes_only(plan).holds(&[]));
    assert!(outcomes.filter(|run| run.verdicts.get("P2c").unwrap().cases > 0).count() >= 90);
}

/// A node that is told that its disk has a block lets go of it, and must then do without.
#[test]
#[ignore = "long: .ci/run runs it"]
fn seeds_on_lanes_only_hold_even_if_nothing_stays_in_memory() {
    let all = (0..300).map(scenario).chain(regressions("unarchived-block-leaves-memory-10472"));
    let bare = all.filter(|s| s.node.archive_mb == Some(0));
    let plans: Vec<_> = bare.filter_map(|s| Plan::resolve(&s, Overrides::default()).ok()).collect();
    assert!(plans.len() >= 50);
    plans.into_iter().for_each(|plan| _ = run_on_lanes_only(plan).holds(&[]));
}

/// The scenarios in `tests/regressions` whose names begin with this. Each once broke a promise. They
/// are files, because a seed's number means another scenario whenever the draw changes.
fn regressions(prefix: &str) -> Vec<Scenario> {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/regressions");
    let files = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let mut scenarios: Vec<_> = files.map(|path| Scenario::load(&path).unwrap()).collect();
    scenarios.retain(|scenario| scenario.name.starts_with(prefix));
    assert!(!scenarios.is_empty(), "no regression is named {prefix}");
    scenarios
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn scenarios_that_once_failed_pass() {
    regressions("").par_iter().for_each(|scenario| {
        let plan = Plan::resolve(scenario, Overrides::default()).unwrap();
        let verdicts = check(&Simulation::new(plan).run());
        assert!(!verdicts.broken(), "{}: {}\n{verdicts}", scenario.name, scenario.description);
    });
}

#[test]
fn a_dumped_seed_is_the_same_scenario() {
    for seed in (0..200)
        .chain(2_000_000..2_000_200)
        .chain(4_000_000..4_000_200)
        .chain(5_000_000..5_000_200)
        .chain(6_000_000..6_000_100)
        .chain(7_000_000..7_000_100)
        .chain(8_000_000..8_000_100)
        .chain(10_000_000..10_000_100)
    {
        let dumped = toml::to_string(&scenario(seed)).unwrap();
        assert_eq!(Scenario::parse(&dumped).unwrap(), scenario(seed), "seed {seed}");
    }
}

/// N-audit9 is open, and makes a few pairs late on most seeds. So no single seed can guard the rest.
#[test]
#[ignore = "long: .ci/run runs it"]
fn slow_links_among_eight_make_no_more_pairs_late_than_they_did() {
    const LATE_PAIRS_AT_1192605: u64 = 136;
    let path = "../../scenarios/links/slow-links-among-eight.toml";
    let scenario = Scenario::load(&Path::new(env!("CARGO_MANIFEST_DIR")).join(path)).unwrap();
    let late_pairs = |seed| {
        let plan = Plan::resolve(&scenario, Overrides { seed: Some(seed), blocks: None });
        let verdicts = check(&Simulation::new(plan.unwrap()).run());
        let late = verdicts.get("P2a").unwrap().violations;
        assert_eq!(verdicts.violations(), late, "seed {seed}:\n{verdicts}");
        late
    };
    let late: u64 = (0..60u64).into_par_iter().map(late_pairs).sum();
    assert!(late <= LATE_PAIRS_AT_1192605, "{late} pairs were late");
}

//! More load than links carry, and catching up under load. The links are thin, so that the runs are short.

use std::sync::LazyLock;

use swell_lab::check::{Status, check};
use swell_lab::history::Event;
use swell_lab::plan::{Overrides, Plan};
use swell_lab::scenario::Scenario;
use swell_lab::sim::Simulation;
use swell_lab::summary::Summary;

use crate::harness::{Outcome, run};

/// Runs slots of 1 s among `count` validators, whose links carry 250 kB in each.
fn on_thin_links(count: usize, rest: &str) -> Outcome {
    let text = format!(
        "seed = 1
         warm_up_s = 12
         tail_s = 16
         validators = {{ count = {count}, classes = [{{ name = 'all', mbps = 2 }}] }}
         network = {{ regions = 'world' }}
         node = {{ slot_s = 1 }}
         {rest}"
    );
    run(Plan::resolve(&Scenario::parse(&text).unwrap(), Overrides::default()).unwrap())
}

/// The blocks that were refused for the backlog.
fn refused(outcome: &Outcome) -> Vec<usize> {
    Vec::from_iter(outcome.history.records.iter().filter_map(|record| match &record.event {
        Event::PubDone { block, error: Some(error) } if error.contains("earlier blocks") => {
            Some(*block)
        }
        _ => None,
    }))
}

/// The worst time of the blocks that are `chosen`.
fn slowest_s(outcome: &Outcome, chosen: impl Fn(usize) -> bool) -> f64 {
    let blocks = outcome.summary.per_block.iter().enumerate().filter(|&(at, _)| chosen(at));
    blocks.map(|(_, block)| block.p99_s.unwrap_or(f64::INFINITY)).fold(0.0, f64::max)
}

/// One proposer has so many slots, and each of its blocks needs over three.
fn one_proposer(slots: usize, more: &str) -> Outcome {
    let list = Vec::from_iter((0..slots).map(|slot| format!("{{ slot = {slot}, proposer = 0 }}")));
    on_thin_links(4, &format!("blocks = {{ size_mb = 0.8, list = [{}]{more} }}", list.join(", ")))
}

#[test]
fn a_proposer_that_outruns_the_links_is_refused_and_its_other_blocks_come_in_time() {
    for more in ["", ", stream = { over_s = 0.5 }"] {
        let outcome = one_proposer(30, more);
        let refused = refused(&outcome);
        assert!((15..25).contains(&refused.len()), "{refused:?}{more}");
        let slowest_s = slowest_s(&outcome, |block| !refused.contains(&block));
        assert!(slowest_s < 12.0, "{slowest_s} s{more}");
    }
}

#[test]
fn memory_does_not_grow_while_an_overload_lasts() {
    let [short, long] = [20, 80].map(|slots| one_proposer(slots, "").most_heap_bytes());
    assert!(long < short + 2_000_000, "{short} bytes, and then {long}");
}

#[test]
fn every_accepted_block_arrives_under_lasting_overload() {
    let outcome = on_thin_links(16, "blocks = { count = 40, size_mb = 0.4 }");
    let refused = refused(&outcome);
    assert!((10..30).contains(&refused.len()), "{refused:?}");
    let slowest_s = slowest_s(&outcome, |block| !refused.contains(&block));
    assert!(slowest_s < 12.0, "{slowest_s} s");
}

#[test]
fn blocks_that_slowly_outrun_the_links_are_refused_before_any_is_too_late() {
    let outcome = on_thin_links(16, "blocks = { count = 30, size_mb = 0.275 }");
    let refused = refused(&outcome);
    assert!((3..12).contains(&refused.len()), "{refused:?}");
    let slowest_s = slowest_s(&outcome, |block| !refused.contains(&block));
    assert!(slowest_s < 12.0, "{slowest_s} s");
}

#[test]
fn several_proposers_that_outrun_the_links_together_are_refused_in_time() {
    let outcome =
        on_thin_links(7, "blocks = { count = 25, size_mb = 0.2, proposers_per_slot = 4 }");
    let refused = refused(&outcome);
    assert!((60..85).contains(&refused.len()), "{refused:?}");
    let slowest_s = slowest_s(&outcome, |block| !refused.contains(&block));
    assert!(slowest_s < 16.0, "{slowest_s} s");
}

/// Runs short slots that take over half of the slowest links.
fn under_load(rest: &str) -> Outcome {
    let text = format!("seed = 1\nwarm_up_s = 15\nnetwork.regions = 'world'\n{rest}");
    run(Plan::resolve(&Scenario::parse(&text).unwrap(), Overrides::default()).unwrap())
}

fn behind_withholders(seed: u64) -> Outcome {
    let rest = "tail_s = 12
         node.slot_s = 0.15
         blocks = { count = 45, size_mb = 0.125 }
         adversaries = [{ who.class = 'bad', tactics = [{ do = 'withhold' }, { do = 'false-load' }] }]
         validators.count = 36
         validators.classes = [
             { name = 'bad', share = 0.333, mbps = 100 },
             { name = 'slow', share = 0.25, mbps = 10 },
             { name = 'rest', mbps = [10, 50] },
         ]";
    let text = format!("seed = {seed}\nwarm_up_s = 15\nnetwork.regions = 'world'\n{rest}");
    run(Plan::resolve(&Scenario::parse(&text).unwrap(), Overrides::default()).unwrap())
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn a_node_whose_providers_mostly_withhold_does_not_take_that_for_a_backlog() {
    let outcome = behind_withholders(2);
    let slowest_s = slowest_s(&outcome.holds(&["P2a"]), |block| block >= 15);
    assert!(slowest_s < 2.0, "{slowest_s} s");
}

#[test]
#[ignore = "long: .ci/run runs it"]
#[should_panic(expected = "a slow validator is late")]
fn known_issue_a_slow_validator_behind_withholders_is_late() {
    let outcome = behind_withholders(1);
    let broken = outcome.verdicts.predicates.iter().filter(|it| it.status() == Status::Broken);
    assert_eq!(broken.filter(|it| it.id != "P2a").count(), 0, "{}", outcome.verdicts);
    assert_eq!(outcome.summary.undelivered, 0);
    assert!(!outcome.verdicts.broken(), "a slow validator is late");
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn emptied_nodes_measure_their_uplinks_though_blocks_never_pause() {
    let outcome = under_load(
        "tail_s = 0.5
         node.slot_s = 0.4
         blocks = { count = 40, size_mb = 0.275 }
         events = [{ at_s = 1, for_s = 2, do = 'kill', disk = 'emptied', who.share = 0.2 }]
         validators = { count = 20, classes = [{ mbps = [10, 20], declared = false }] }",
    );
    for (&node, remains) in &outcome.remains {
        let true_mbps = outcome.history.run.plan.validators[node].link.up_bps as f64 / 1e6;
        let believed_mbps = remains.status.up_mbps;
        assert!(believed_mbps < 1.5 * true_mbps, "{believed_mbps} Mbps for {true_mbps}");
    }
}

#[test]
fn a_chain_that_heeds_the_advice_builds_no_backlog() {
    let outcome = on_thin_links(16, "blocks = { count = 25, size_mb = 0.5, heed_advice = true }");
    let sizes = outcome.history.run.plan.blocks.iter().map(|block| block.size_bytes);
    assert!((150_000..200_000).contains(&(sizes.sum::<usize>() / 25)));
    let slowest_s = slowest_s(&outcome, |_| true);
    assert!(slowest_s < 3.0, "{slowest_s} s");
}

#[test]
fn live_blocks_are_on_time_while_a_healed_partition_catches_up() {
    let outcome = on_thin_links(
        16,
        "blocks = { count = 45, size_mb = 0.125 }
         events = [{ at_s = 3, do = 'partition', who = { share = 0.25 }, for_s = 20 }]",
    );
    let slowest_s = slowest_s(&outcome, |block| block >= 28);
    assert!(slowest_s < 2.0, "a live block took {slowest_s} s");
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn a_colluding_third_neither_builds_a_backlog_nor_lowers_the_advice() {
    let text = include_str!("../../../../scenarios/overload/a-third-colludes-at-half-load.toml");
    let plan = Plan::resolve(&Scenario::parse(text).unwrap(), Overrides::default()).unwrap();
    let history = Simulation::new(plan.clone()).exact(false).run();
    let verdicts = check(&history);
    assert!(!verdicts.broken(), "{verdicts}");
    assert!(history.run.plan.blocks == plan.blocks, "a block was cut");
}

/// The figures of a run in which validators share work, whatever promises it breaks.
fn summary_of(text: &str) -> Summary {
    let plan = Plan::resolve(&Scenario::parse(text).unwrap(), Overrides::default()).unwrap();
    let history = Simulation::new(plan).exact(false).run();
    Summary::of(&history, &check(&history))
}

#[test]
fn nodes_that_are_short_of_cpu_fall_behind_unless_the_chain_heeds_their_advice() {
    let last_third_s = |cpu: &str, heeds: bool| {
        let text = format!(
            "warm_up_s = 7
             validators = {{ count = 4, classes = [{{ name = 'all', mbps = 400 }}] }}
             network = {{ regions = 'world' }}
             node = {{ slot_s = 0.4{cpu} }}
             blocks = {{ count = 15, size_mb = 2, proposers_per_slot = 3, heed_advice = {heeds} }}"
        );
        summary_of(&text).p99_by_third_s[2].unwrap_or(f64::INFINITY)
    };
    let short = ", cpu = { cores = 0.15 }";
    let [free, heedless, heeding] =
        [("", false), (short, false), (short, true)].map(|(cpu, heeds)| last_third_s(cpu, heeds));
    assert!(free < 0.7 && heedless > 2.0 && heeding < 1.2, "{free}, {heedless}, {heeding} s");
}

#[test]
#[should_panic(expected = "the advice is too low")]
fn known_issue_the_advice_on_full_cores_is_three_fifths_of_what_they_carry() {
    const CARRIED_MB: f64 = 0.9;
    let [carried, advised] = [(CARRIED_MB, false), (2.0, true)].map(|(size_mb, heeds)| {
        summary_of(&format!(
            "warm_up_s = 7
             tail_s = 4
             validators = {{ count = 6, classes = [{{ name = 'all', mbps = 400 }}] }}
             network = {{ regions = 'world' }}
             node = {{ slot_s = 0.4, cpu = {{ cores = 0.15 }} }}
             blocks = {{ count = 20, size_mb = {size_mb}, proposers_per_slot = 3, heed_advice = {heeds} }}"
        ))
    });
    assert!(carried.p99_by_third_s[2].is_some_and(|it| it < 1.0), "the cores carry less");
    let advised_mb = advised.per_block.last().unwrap().size_bytes as f64 / 1e6;
    assert!(advised_mb >= 0.6 * CARRIED_MB, "the advice is too low: {advised_mb} MB");
}

/// The longest wait for a block, in seconds, where a few data centres have nearly all upload, and a fifth of all
/// validators claim a hundred times their uplinks and send nothing. Two tests share this run.
static SLOWEST_AMONG_BOASTERS_S: LazyLock<f64> = LazyLock::new(|| {
    let honest = include_str!("../../../../scenarios/links/uplinks-that-must-be-earned.toml");
    let honest = honest.replace("tail_s = 8", "tail_s = 14");
    let summary = summary_of(&format!(
        "seed = 2
         adversaries = [{{ who.share = 0.2, tactics = [
             {{ do = 'withhold' }},
             {{ do.lie = {{ field = 'uplink-kb-per-s', times = 100 }} }},
             {{ do.lie = {{ field = 'lane-kb-per-s', times = 100 }} }},
         ] }}]
         {honest}"
    ));
    summary.per_block.iter().map(|it| it.p99_s.unwrap_or(f64::INFINITY)).fold(0.0, f64::max)
});

#[test]
#[ignore = "long: .ci/run runs it"]
fn blocks_do_not_wait_in_thin_uplinks_beside_idle_fast_ones() {
    assert!(*SLOWEST_AMONG_BOASTERS_S < 14.0, "{} s", *SLOWEST_AMONG_BOASTERS_S);
}

#[test]
#[ignore = "long: .ci/run runs it"]
#[should_panic(expected = "the thin uplinks hold blocks up")]
fn known_issue_boasters_among_thin_uplinks_add_no_delay() {
    assert!(*SLOWEST_AMONG_BOASTERS_S < 8.0, "the thin uplinks hold blocks up");
}

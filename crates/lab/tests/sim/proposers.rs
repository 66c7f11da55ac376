//! Several proposers in each slot.

use swell_lab::plan::{Overrides, Plan};
use swell_lab::scenario::Scenario;

use crate::harness::{Outcome, plan, run};

/// Blocks of the first length travel whole, and those of the second in chunks.
const SIZES_MB: [f64; 2] = [0.02, 0.067];

/// Ten validators, of which `per_slot` publish 20 kB in each of 12 slots of half a second.
fn several(per_slot: usize, blocks: &str, rest: &str) -> Outcome {
    let blocks = format!("count = 12\nsize_mb = 0.02\nproposers_per_slot = {per_slot}\n{blocks}");
    run(plan(10, &format!("[blocks]\n{blocks}\n[node]\nslot_s = 0.5\n{rest}")))
}

/// The same for each way in which blocks travel, among so many `validators`.
fn both_ways(validators: usize, per_slot: usize, blocks: &str, rest: &str) -> [Outcome; 2] {
    SIZES_MB.map(|mb| {
        let blocks =
            format!("count = 12\nsize_mb = {mb}\nproposers_per_slot = {per_slot}\n{blocks}");
        run(plan(validators, &format!("[blocks]\n{blocks}\n[node]\nslot_s = 0.5\n{rest}")))
    })
}

#[test]
fn every_proposers_block_arrives_and_is_certified() {
    for (per_slot, slots) in [(4, "clock"), (10, "clock"), (3, "rounds"), (10, "rounds")] {
        let outcome = several(per_slot, "", &format!("slots = '{slots}'"));
        let summary = outcome.holds(&["P2a", "P2e"]).summary;
        assert_eq!((summary.pairs, summary.undelivered), (12 * per_slot * 9, 0));
        let proposers = summary.proposers.unwrap();
        assert!(proposers.slot_p50_s >= summary.p50_s);
        assert_eq!(proposers.by_proposer.iter().map(|it| it.pairs).sum::<usize>(), summary.pairs);
    }
}

#[test]
fn each_of_many_tiny_blocks_is_charged_only_its_own_upload() {
    let blocks = "count = 20\nsize_mb = 0.002\nproposers_per_slot = 6";
    let outcome =
        run(plan(6, &format!("[blocks]\n{blocks}\n[node]\nslot_s = 0.05"))).holds(&["P4"]);
    assert_eq!(outcome.verdicts.get("P4").unwrap().unjudged, 0);
    let uploads =
        Vec::from_iter(outcome.summary.per_block.iter().map(|it| it.proposer_upload.unwrap()));
    // Each of the five others needs one copy, a header and a request for its receipt.
    assert!(uploads.iter().all(|times| (1.0..10.0).contains(times)), "{uploads:?}");
}

#[test]
fn proposers_that_publish_the_same_bytes_each_get_their_own_certificate() {
    for outcome in both_ways(10, 4, "content = 'zeros'", "") {
        outcome.holds(&["P2a", "P2e"]).delivers_everything();
    }
}

#[test]
fn a_proposer_that_equivocates_harms_only_its_own_blocks() {
    let attackers = "by_attackers = { per_slot = 2, conduct = { equivocate = 3 } }";
    let liars = "[[adversaries]]\nwho = { count = 3 }\ndo = ['honest']";
    for outcome in both_ways(10, 6, attackers, liars) {
        let summary = outcome.holds(&["P2a", "P2e"]).summary;
        assert_eq!((summary.pairs, summary.late), (12 * 4 * 6, 0));
    }
}

#[test]
fn validators_that_lose_their_disks_get_every_proposers_blocks_back() {
    let wipe =
        "[[events]]\nat_s = 2\ndo = 'kill'\nwho = { count = 2 }\nfor_s = 2\ndisk = 'emptied'";
    for outcome in both_ways(10, 4, "", wipe) {
        outcome.holds(&["P2a", "P2e"]).delivers_everything();
    }
}

#[test]
fn small_blocks_cost_little_more_than_their_bytes() {
    for (mb, slot_s, most) in [(0.002, 0.05, 2.5), (0.02, 0.5, 1.4)] {
        let blocks = format!("count = 20\nsize_mb = {mb}\nproposers_per_slot = 10");
        let outcome = run(plan(10, &format!("[blocks]\n{blocks}\n[node]\nslot_s = {slot_s}")));
        let download = outcome.holds(&["P2a", "P2e"]).summary.download_mean.unwrap();
        assert!(download < most, "{download} times {mb} MB");
    }
}

#[test]
fn whole_blocks_get_round_liars() {
    for lie in ["'withhold'", "'corrupt-chunk'", "{ drip = 0.1 }"] {
        let blocks = "count = 6\nsize_mb = 0.01\nproposers_per_slot = 6";
        let liars = format!("[[adversaries]]\nwho = {{ count = 5 }}\ndo = [{lie}]");
        let outcome = run(plan(16, &format!("[blocks]\n{blocks}\n[node]\nslot_s = 0.5\n{liars}")));
        outcome.holds(&["P2a", "P2e"]).delivers_everything();
    }
}

#[test]
fn an_inconsistent_block_is_invalid_everywhere_however_it_travels() {
    let attackers = "by_attackers = { per_slot = 1, conduct = { inconsistent = 'bad-parity' } }";
    let liars = "[[adversaries]]\nwho = { count = 2 }\ndo = ['honest']";
    for outcome in both_ways(10, 3, attackers, liars) {
        outcome.holds(&["P2a", "P3a", "P3b"]);
    }
}

#[test]
fn several_proposers_stream_their_blocks_in_slices() {
    let blocks = "count = 3\nsize_mb = 0.4\nproposers_per_slot = 3";
    let [plain_s, streamed_s] = ["", "stream = { over_s = 1.8 }"].map(|stream| {
        let outcome = run(plan(12, &format!("[blocks]\n{blocks}\n{stream}\n[node]\nslot_s = 2")));
        outcome.holds(&["P2a", "P2e", "P4"]).summary.p99_s.unwrap()
    });
    assert!(streamed_s < 0.6 * plain_s, "{streamed_s} s against {plain_s} s");
}

/// The p99 of honest blocks of this size, without a flood and beside one.
fn calm_and_flooded_s(honest_mb: f64, warm_up_s: f64) -> [f64; 2] {
    let blocks = format!("count = 8\nsize_mb = {honest_mb}\nproposers_per_slot = 6");
    let rest = "[node]\nslot_s = 0.5\n[[adversaries]]\nwho = { count = 4 }\ndo = ['honest']";
    [honest_mb, 0.4].map(|mb| {
        let scenario = Scenario::parse(&format!(
            "warm_up_s = {warm_up_s}
             validators = {{ count = 16, classes = [{{ name = 'all', mbps = [10, 40] }}] }}
             network = {{ regions = 'world' }}
             [blocks]\n{blocks}\nby_attackers = {{ per_slot = 2, size_mb = {mb} }}\n{rest}"
        ));
        let outcome = run(Plan::resolve(&scenario.unwrap(), Overrides::default()).unwrap());
        outcome.holds(&["P2a", "P2e"]).summary.p99_s.unwrap()
    })
}

#[test]
fn a_third_that_floods_makes_honest_blocks_half_as_slow_again_at_most() {
    for honest_mb in [0.05, SIZES_MB[0], SIZES_MB[1]] {
        let [calm_s, flooded_s] = calm_and_flooded_s(honest_mb, 12.0);
        assert!(flooded_s <= 1.5 * calm_s, "{flooded_s} s against {calm_s} s");
    }
}

/// The deadlines must hold there too, or the test fails with another message.
#[test]
#[should_panic(expected = "the early flood gets through")]
fn known_issue_an_early_flood_is_held_back_too() {
    let times = [0.05, SIZES_MB[0], SIZES_MB[1]].map(|mb| calm_and_flooded_s(mb, 6.0));
    let is_held_back = times.iter().all(|[calm_s, flooded_s]| *flooded_s <= 1.5 * calm_s);
    assert!(is_held_back, "the early flood gets through: {times:?}");
}

/// Before links have been measured, such blocks all count as in excess of their shares.
#[test]
fn long_blocks_from_everybody_are_not_held_back_like_a_flood() {
    let scenario = Scenario::parse(
        "warm_up_s = 1
         validators = { count = 4, classes = [{ name = 'all', mbps = 1000, declared = false }] }
         node = { slot_s = 0.1 }
         blocks = { count = 10, size_mb = 0.5, proposers_per_slot = 4 }",
    );
    let plan = Plan::resolve(&scenario.unwrap(), Overrides::default()).unwrap();
    let p99_s = run(plan).holds(&["P2a"]).summary.p99_s.unwrap();
    assert!(p99_s <= 0.6, "{p99_s} s");
}

/// The blocks take two thirds of the slowest links, and the longest have several shares.
#[test]
fn uneven_blocks_that_the_links_can_carry_are_not_held_back_like_a_flood() {
    let scenario = Scenario::parse(
        "seed = 1
         warm_up_s = 15
         tail_s = 4
         network.regions = 'world'
         node.slot_s = 0.4
         validators.count = 16
         validators.classes = [{ share = 0.25, mbps = 100 }, { mbps = [100, 500] }]
         blocks.count = 12
         blocks.proposers_per_slot = 16
         blocks.size_mb = 0.085
         blocks.heavy_tail = { shape = 1.5, max_mb = 1 }",
    );
    let plan = Plan::resolve(&scenario.unwrap(), Overrides::default()).unwrap();
    let max_s = run(plan).holds(&["P2a", "P2e"]).summary.max_s.unwrap();
    assert!(max_s < 2.0, "{max_s} s");
}

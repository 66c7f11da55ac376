//! Blocks that wait behind others under lasting load, on links that can carry them all.

use std::collections::BTreeSet;

use swell_lab::history::{Answer, Event};
use swell_lab::plan::{Overrides, Plan};
use swell_lab::scenario::Scenario;
use swell_protocol::Incident;

use crate::harness::{Outcome, run};

fn run_scenario(text: &str) -> Outcome {
    run(Plan::resolve(&Scenario::parse(text).unwrap(), Overrides::default()).unwrap())
}

/// Runs twelve validators, of which three have 5 Mbps and the others 20.
fn beside_fast_links(seed: u64, rest: &str) -> Outcome {
    let text = format!(
        "seed = {seed}
         warm_up_s = 12
         tail_s = 16
         network = {{ regions = 'world' }}
         {rest}
         [validators]
         count = 12
         classes = [{{ name = 'slow', share = 0.25, mbps = 5 }}, {{ name = 'fast', mbps = 20 }}]"
    );
    run_scenario(&text)
}

/// Two proposers fill about 70% of the slow links, with blocks of 0.1 to 0.8 MB.
fn check_uneven_proposers(seed: u64) {
    let text = "node = { slot_s = 1 }
        [blocks]
        count = 40
        proposers_per_slot = 2
        size_mb = 0.1
        heavy_tail = { shape = 1.5, max_mb = 0.8 }";
    let slowest_s = beside_fast_links(seed, text).summary.max_s.unwrap();
    assert!(slowest_s < 12.0, "a long block is late: {slowest_s} s");
}

#[test]
fn later_blocks_do_not_pass_a_long_one_for_ever() {
    check_uneven_proposers(4);
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn long_blocks_that_come_together_reach_a_slow_minority_in_time() {
    check_uneven_proposers(3);
}

#[test]
fn margins_do_not_take_the_link_of_a_node_that_catches_up() {
    let text = "node = { slot_s = 0.5 }
        blocks = { count = 56, size_mb = 0.14 }
        events = [{ at_s = 4, for_s = 7, do = 'kill', who = { class = 'slow', count = 1 } }]";
    beside_fast_links(2, text).holds(&["P2a", "P2c"]);
}

/// A block may take 12 s, and what 8% of the link needs for it and for those before it.
#[test]
fn a_backlog_at_two_thirds_load_comes_in_order() {
    let text = "node = { slot_s = 0.5 }
        blocks = { count = 56, size_mb = 0.21 }
        events = [{ at_s = 4, for_s = 4, do = 'kill', who = { list = [4] } }]";
    let outcome = beside_fast_links(2, text).breaks_at_most(&["P2c"]);
    let waits = Vec::from_iter((8..16).map(|block| outcome.held_at(4, block).unwrap() - 8.0));
    assert!(waits[7] > 12.0, "the link had room: {waits:?}");
    let block_s = 0.21 * 8.0 / (0.08 * 5.0);
    let is_in_time = |(wait, place): (&f64, u8)| *wait < 12.0 + f64::from(place) * block_s;
    assert!(waits.iter().zip(1..).all(is_in_time), "{waits:?}");
}

#[test]
fn a_flood_that_just_fills_the_slow_links_stays_behind_honest_blocks() {
    let text = "node = { slot_s = 1 }
        adversaries = [{ who = { class = 'fast', count = 3 }, tactics = [{ do = 'honest' }] }]
        [blocks]
        count = 30
        proposers_per_slot = 3
        size_mb = 0.07
        by_attackers = { per_slot = 1, size_mb = 0.44 }";
    let slowest_s = beside_fast_links(1, text).summary.max_s.unwrap();
    assert!(slowest_s < 2.0, "an honest block took {slowest_s} s");
}

#[test]
fn a_long_backlog_does_not_start_all_at_once_and_starve_live_blocks() {
    let text = "seed = 1
        warm_up_s = 12
        tail_s = 16
        network = { regions = 'world' }
        blocks = { count = 34, size_mb = 0.6 }
        events = [{ at_s = 10, for_s = 120, do = 'black-hole', who = { share = 0.25 } }]
        [validators]
        count = 16
        classes = [{ name = 'slow', share = 0.34, mbps = 4 }, { name = 'fast', mbps = 12 }]";
    let slowest_s = run_scenario(text).holds(&["P2a", "P2c", "P4"]).summary.max_s.unwrap();
    assert!(slowest_s < 3.5, "a live block took {slowest_s} s");
}

#[test]
fn subscribers_stay_with_a_proposer_if_blocks_leave_them_no_time_to_move() {
    let text = "seed = 2
        warm_up_s = 14
        node = { slot_s = 2 }
        blocks = { count = 8, size_mb = 1.7 }
        validators = { count = 10, classes = [{ name = 'all', mbps = 10, declared = false }] }";
    run_scenario(text).holds(&["P2a"]);
}

/// How long a client waits for each of six missed blocks, on a downlink that carries four fifths of the load. At 8% of
/// that link, each block takes 14 s.
fn waits_on_an_overloaded_downlink() -> Vec<f64> {
    let outcome = run_scenario(
        "seed = 1
         warm_up_s = 10
         tail_s = 0.5
         network = { regions = 'world' }
         node = { slot_s = 1 }
         blocks = { size_mb = 0.25, count = 100 }
         events = [
             { at_s = 0, do = { scale-downlink = 0.23 }, who = { list = [4] } },
             { at_s = 3, for_s = 6, do = 'kill', who = { list = [4] } },
         ]
         validators = { count = 5, classes = [{ mbps = 8, declared = false }] }",
    );
    (1..7).map(|block| outcome.held_at(4, block).unwrap_or(f64::INFINITY) - 9.0).collect()
}

#[test]
fn a_downlink_that_leaves_out_blocks_makes_room_for_old_ones() {
    let waits = waits_on_an_overloaded_downlink();
    assert!(waits.iter().filter(|it| it.is_finite()).count() >= 3, "{waits:?}");
}

#[test]
#[ignore = "long: .ci/run runs it"]
#[should_panic(expected = "the first old block is late")]
fn known_issue_m445_old_blocks_wait_while_the_queue_of_live_ones_grows() {
    let first_s = waits_on_an_overloaded_downlink().into_iter().fold(f64::INFINITY, f64::min);
    assert!(first_s < 12.0 + 14.0, "the first old block is late");
}

#[test]
fn a_downlink_that_carries_four_fifths_of_the_load_completes_most_blocks_and_says_so() {
    let list = (0..100).map(|slot| format!("{{ slot = {slot}, proposer = {} }}", slot % 4));
    let outcome = run_scenario(&format!(
        "seed = 1
         warm_up_s = 10
         tail_s = 0.5
         network = {{ regions = 'world' }}
         node = {{ slot_s = 1 }}
         blocks = {{ size_mb = 0.25, list = [{}] }}
         events = [{{ at_s = 0, do = {{ scale-downlink = 0.23 }}, who = {{ list = [4] }} }}]
         validators = {{ count = 5, classes = [{{ mbps = 8, declared = false }}] }}",
        Vec::from_iter(list).join(", ")
    ));
    let plan = &outcome.history.run.plan;
    let end_s = plan.slot_start(plan.first_slot + 100).as_secs_f64();
    let of_slow = outcome.history.records.iter().filter(|it| it.node == 4 && it.t_s < end_s);
    let roots = of_slow.filter_map(|it| match it.event {
        Event::GetEnd { root, answer: Answer::Available { .. } } => Some(root),
        _ => None,
    });
    let completed = BTreeSet::from_iter(roots).len();
    assert!(completed >= 60, "{completed} blocks, of the 80 that fit");
    for (&node, remains) in &outcome.remains {
        assert_eq!(remains.counters.incidents.get(Incident::LeftOut) > 0, node == 4);
    }
}

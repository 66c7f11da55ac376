//! Cores that carry less than the load: that costs time and refusals, and ends with the shortage.

use swell_lab::history::Event;
use swell_lab::plan::{Overrides, Plan};
use swell_lab::scenario::Scenario;
use swell_protocol::Dropped;

use crate::harness::{Outcome, run};

/// Runs validators whose links are far faster than their cores.
fn on_fast_links(count: usize, mbps: u32, rest: &str) -> Outcome {
    let text = format!(
        "seed = 1
         warm_up_s = 8
         validators = {{ count = {count}, classes = [{{ name = 'all', mbps = {mbps} }}] }}
         network = {{ regions = 'world' }}
         {rest}"
    );
    run(Plan::resolve(&Scenario::parse(&text).unwrap(), Overrides::default()).unwrap())
}

/// When each block was published, in seconds from the first, and when its last receiver had rebuilt it. The second time
/// is absent if the block was refused, and infinite if it never came.
fn blocks(outcome: &Outcome) -> Vec<(f64, Option<f64>)> {
    let (plan, records) = (&outcome.history.run.plan, &outcome.history.records);
    let first_s = plan.slot_start(plan.first_slot).as_secs_f64();
    let root_of = |wanted| {
        records.iter().find_map(|it| match it.event {
            Event::PubRoot { block, root, .. } if block == wanted => Some((it.node, root)),
            _ => None,
        })
    };
    let through_s = |(proposer, wanted)| {
        let rebuilt_s = |validator| {
            let mut own = records.iter().filter(|it| it.node == validator);
            let timing =
                own.find(|it| matches!(it.event, Event::Timing { root, .. } if root == wanted));
            timing.map_or(f64::INFINITY, |it| it.t_s - first_s)
        };
        (0..plan.validators.len()).filter(|&it| it != proposer).map(rebuilt_s).fold(0.0, f64::max)
    };
    let published_s =
        |block: usize| plan.slot_start(plan.blocks[block].slot).as_secs_f64() - first_s;
    Vec::from_iter((0..plan.blocks.len()).map(|it| (published_s(it), root_of(it).map(through_s))))
}

/// The longest time of the accepted blocks that were published from this second on.
fn slowest_s(blocks: &[(f64, Option<f64>)], from_s: f64) -> f64 {
    let later = blocks.iter().filter(|it| it.0 >= from_s);
    later.filter_map(|&(at_s, through_s)| Some(through_s? - at_s)).fold(0.0, f64::max)
}

#[test]
fn blocks_are_accepted_and_on_time_again_soon_after_a_shortage_at_all_nodes() {
    let outcome = on_fast_links(
        8,
        100,
        "tail_s = 2
         node = { slot_s = 0.2, cpu = { cores = 0.1 } }
         blocks = { count = 60, size_mb = 0.16, proposers_per_slot = 4 }
         events = [{ at_s = 1, for_s = 5, do = { cores = 0.25 } }]",
    );
    // Blocks 60 to 159 are those from 2 s into the shortage until 2 s after it.
    let outcome = outcome.breaks_at_most(&["P2a", "P2e"]).refuses_at_most(66, 60..160);
    let blocks = blocks(&outcome);
    let [all_s, later_s] = [0.0, 8.0].map(|from_s| slowest_s(&blocks, from_s));
    assert!(all_s > 2.0, "the cores were never short");
    assert!(all_s < 6.5 && later_s < 2.0, "{all_s} s, and later {later_s} s");
    let unchecked = outcome.total(|it| it.dropped.get(Dropped::UncheckablePiece));
    assert!(unchecked < 200, "{unchecked} pieces were dropped unchecked");
}

#[test]
fn every_accepted_block_comes_though_the_load_is_three_times_what_the_cores_carry() {
    let outcome = on_fast_links(
        20,
        100,
        "tail_s = 10
         node = { slot_s = 0.1, cpu = { cores = 0.015 } }
         blocks = { count = 90, size_mb = 0.1 }",
    );
    let outcome = outcome.breaks_at_most(&["P2a", "P2e"]).refuses_at_most(55, 20..90);
    let slowest_s = slowest_s(&blocks(&outcome), 0.0);
    assert!(slowest_s > 2.0, "the cores were never short");
    assert!(slowest_s < 11.0, "{slowest_s} s");
}

#[test]
fn a_starved_node_has_all_blocks_soon_after_its_cores_return() {
    let outcome = on_fast_links(
        8,
        1000,
        "tail_s = 4
         node = { slot_s = 0.2, cpu = { cores = 1 } }
         blocks = { count = 30, size_mb = 0.3, proposers_per_slot = 4 }
         events = [{ at_s = 0, for_s = 6, do = { cores = 0.03 }, who.list = [5] }]",
    );
    let outcome = outcome.breaks_at_most(&["P2a"]).delivers_everything();
    for &validator in outcome.remains.keys() {
        let slowest_s = outcome.slowest_at(validator);
        let expected = if validator == 5 { 4.0..7.0 } else { 0.0..2.0 };
        assert!(expected.contains(&slowest_s), "validator {validator} took {slowest_s} s");
    }
    let later_s = blocks(&outcome).iter().flat_map(|it| it.1).fold(0.0, f64::max) - 6.0;
    assert!(later_s > 0.0 && later_s < 2.0, "{later_s} s");
}

#[test]
#[should_panic(expected = "over 12 s")]
fn known_issue_blocks_that_are_accepted_at_three_times_the_links_are_late() {
    let rest = "tail_s = 25\nnode = { slot_s = 2 }\nblocks = { count = 4, size_mb = 3 }";
    let slowest_s = slowest_s(&blocks(&on_fast_links(8, 4, rest)), 0.0);
    assert!(slowest_s <= 12.0, "{slowest_s} s is over 12 s");
}

#[test]
#[should_panic(expected = "over 12 s")]
fn known_issue_blocks_that_are_accepted_far_beyond_the_cores_are_late() {
    let rest = "tail_s = 13
         node = { slot_s = 0.2, cpu = { cores = 0.02 } }
         blocks = { count = 15, size_mb = 0.15, proposers_per_slot = 8 }";
    let slowest_s = slowest_s(&blocks(&on_fast_links(8, 100, rest)), 0.0);
    assert!(slowest_s <= 12.0, "{slowest_s} s is over 12 s");
}

#[test]
#[should_panic(expected = "without a block")]
fn known_issue_just_beyond_the_cores_blocks_come_in_waves() {
    let rest = "tail_s = 6
         node = { slot_s = 0.2, cpu = { cores = 0.05 } }
         blocks = { count = 60, size_mb = 0.16, proposers_per_slot = 4 }";
    let blocks = blocks(&on_fast_links(8, 100, rest));
    let refused = blocks.split(|it| it.1.is_some()).filter(|it| !it.is_empty());
    let longest_s = refused.map(|it| it[it.len() - 1].0 - it[0].0).fold(0.0, f64::max);
    assert!(longest_s < 0.5, "{longest_s} s without a block");
}

#[test]
#[should_panic(expected = "still late")]
fn known_issue_nearly_full_cores_recover_slowly_from_a_long_shortage() {
    let rest = "tail_s = 5
         node = { slot_s = 0.1, cpu = { cores = 0.045 } }
         blocks = { count = 220, size_mb = 0.08 }
         events = [{ at_s = 1, for_s = 15, do = { cores = 0.4 } }]";
    let later_s = slowest_s(&blocks(&on_fast_links(24, 100, rest)), 20.0);
    assert!(later_s < 2.0, "blocks are still late 4 s after it: {later_s} s");
}

//! What a chain does that the standard scenarios do not show: short rounds, and changes of the set.

use std::time::Duration;

use swell_lab::history::Event;
use swell_lab::plan::{Action, Overrides, Plan, Step};
use swell_lab::scenario::Scenario;
use swell_protocol::Purpose;

use crate::harness::{plan, run};

fn shipped(text: &str) -> Plan {
    Plan::resolve(&Scenario::parse(text).unwrap(), Overrides::default()).unwrap()
}

#[test]
fn a_validator_catches_up_though_the_rounds_never_pause() {
    let plan = shipped(include_str!("../../../../scenarios/faults/short-rounds.toml"));
    run(plan).holds(&["P2a", "P2c"]).delivers_everything();
}

/// Each proposer was charged for the control traffic of all 48 blocks in its window.
#[test]
#[ignore = "long: .ci/run runs it"]
fn proposers_do_not_fall_silent_where_slots_are_very_short() {
    let rest =
        "loss = { rate = 0.01 }\n[node]\nslot_s = 0.125\n[blocks]\ncount = 300\nsize_mb = 0.03";
    let summary = run(plan(40, rest)).holds(&["P4"]).summary;
    assert_eq!((summary.pairs, summary.late, summary.undelivered), (300 * 39, 0, 0));
}

#[test]
fn a_fifth_of_the_set_is_replaced_and_no_block_is_late() {
    let blocks = "[blocks]\ncount = 4\nsize_mb = 1\nlist = [{ slot = 2, proposer = 23 }]";
    let change = "[[epochs]]\nslot = 2\njoin = 4\nleave = { count = 4 }";
    let fetch = "[[events]]\nat_s = 21\ndo = { fetch = { blocks = 3 } }\nwho = { list = [20] }";
    let outcome = run(plan(24, &[blocks, change, fetch].join("\n"))).holds(&["P2a", "P2c", "P5"]);
    assert_eq!((outcome.summary.pairs, outcome.summary.late), (4 * 19, 0));
    assert!(outcome.held_at(20, 0).is_some(), "a newcomer finds the old epoch's block");
}

#[test]
fn validators_outside_the_set_take_no_bandwidth() {
    let rest = "[blocks]\ncount = 2\nsize_mb = 0.5\n[[epochs]]\nslot = 2\njoin = 2";
    let outcome = run(plan(10, rest)).holds(&["P2a"]);
    for waiting in 8..10 {
        assert_eq!(outcome.remains[&waiting].counters.received_bytes.get(Purpose::Relay), 0);
    }
}

#[test]
fn odd_clients_break_nothing() {
    let plan = shipped(include_str!("../../../../scenarios/faults/odd-clients.toml"));
    let outcome = run(plan).holds(&["P2a", "P2b", "P2c", "P4", "P5b", "Sign"]);
    assert_eq!(outcome.root(0), outcome.root(3));
    assert_ne!(outcome.root(0), outcome.root(2));
}

#[test]
fn a_block_that_is_published_again_is_counted_once() {
    // The probe learns a block's alias from an Announce, so one peer is made to need it again.
    let text = "[blocks]\nsize_mb = 1\nlist = [{ slot = 0, proposer = 0 }]
        [[events]]\ndo = 'black-hole'\nwho = { list = [1] }\nfor_s = 0.2
        [[events]]\nat_s = 0.05\ndo = { publish = { slot = 0 } }";
    let outcome = run(plan(8, text)).holds(&["P4", "Sign"]);
    let events = || outcome.history.records.iter().filter(|r| r.node == 0).map(|r| &r.event);
    let counted = events().find_map(|event| match *event {
        Event::ProposerBytes { root_bytes, .. } => Some(root_bytes),
        _ => None,
    });
    let sent = events().find_map(|event| match *event {
        Event::Traffic { egress_bytes, .. } => Some(egress_bytes),
        _ => None,
    });
    let (counted, sent) = (counted.unwrap(), sent.unwrap());
    assert!(counted <= sent + sent / 50, "{counted} bytes were counted, of {sent}");
}

#[test]
fn an_epoch_may_take_the_slot_of_an_early_block() {
    let plan = shipped(include_str!("../../../../scenarios/faults/epoch-after-early-block.toml"));
    let outcome = run(plan).holds(&["P2a", "P2c"]);
    // The node that lost its disk fetches the superseded block as well as the rightful one.
    assert!(outcome.held_at(0, 1).unwrap() > 22.0 && outcome.held_at(0, 2).unwrap() > 22.0);
}

#[test]
fn an_epoch_may_have_fewer_lanes_than_a_block_that_is_on_its_way() {
    let plan = shipped(include_str!("../../../../scenarios/faults/epoch-with-fewer-lanes.toml"));
    run(plan).holds(&["P2a", "P2c"]);
}

#[test]
fn an_epoch_may_be_announced_after_it_has_begun() {
    let plan = shipped(include_str!("../../../../scenarios/faults/epoch-announced-late.toml"));
    run(plan).holds(&["P2a", "P2c"]);
}

#[test]
fn a_member_that_lags_holds_nobody_up_and_catches_up() {
    let plan = shipped(include_str!("../../../../scenarios/faults/lagging-member.toml"));
    run(plan).holds(&["P2a", "P2c", "P5c"]).delivers_everything();
}

#[test]
fn rounds_whose_proposers_are_named_as_they_begin_are_on_time() {
    let plan = shipped(include_str!("../../../../scenarios/faults/rounds.toml"));
    let outcome = run(plan).holds(&["P2a", "P2c", "P4"]).delivers_everything();
    assert_eq!(outcome.summary.late, 0);
}

/// The mean over a few seeds of when a block is held, by the first `late` receivers and by the rest.
fn held_when_told(late: usize, node: &str, lag_s: f64) -> [f64; 2] {
    const SEEDS: u64 = 6;
    let mut sums = [0.0; 2];
    for seed in 0..SEEDS {
        // In one region, the first chunks come long before a late node is told.
        let mut plan = shipped(&format!(
            "seed = {seed}
             validators = {{ count = 24, classes = [{{ mbps = [10, 40] }}] }}
             blocks = {{ size_mb = 1, list = [{{ slot = 0, proposer = 0 }}] }}
             node = {{ {node} }}"
        ));
        let start = plan.slot_start(plan.first_slot);
        let is_late = |step: &&mut Step| step.at == start && (1..=late).contains(&step.validator);
        for step in plan.steps.iter_mut().filter(is_late) {
            assert!(matches!(step.action, Action::BeginSlot(_)));
            step.at += Duration::from_secs_f64(lag_s);
        }
        plan.steps.sort_by_key(|step| step.at);
        let outcome = run(plan).holds(&["P2a"]);
        for (sum, group) in sums.iter_mut().zip([1..late + 1, late + 1..24]) {
            let count = group.len() as f64;
            *sum += group.map(|node| outcome.held_at(node, 0).unwrap()).sum::<f64>() / count;
        }
    }
    sums.map(|sum| sum / SEEDS as f64)
}

#[test]
fn a_proposer_that_is_named_late_costs_little_and_only_where_it_is_late() {
    let scheduled = held_when_told(6, "slots = 'chain'", 0.0);
    let on_time = held_when_told(6, "slots = 'rounds'", 0.0);
    let late = held_when_told(6, "slots = 'rounds'", 0.05);
    assert!(on_time[1] < scheduled[1] + 0.02);
    assert!(late[0] < on_time[0] + 0.1 && late[1] < on_time[1] + 0.02);
}

/// It has refused the block by then, so its providers have stopped.
#[test]
fn a_node_that_is_told_much_later_loses_no_more_than_that() {
    let [on_time, late] = [0.0, 0.4].map(|lag_s| held_when_told(6, "slots = 'rounds'", lag_s)[0]);
    assert!(late < on_time + 0.4, "{late} s against {on_time} s");
}

/// When the last has a block, if all but its proposer are told of the round between `lag_s` and half as much again late.
fn last_held_when_all_are_late(count: usize, mbps: u32, size_mb: f64, lag_s: f64) -> f64 {
    let mut plan = shipped(&format!(
        "validators = {{ count = {count}, classes = [{{ mbps = {mbps} }}] }}
         blocks = {{ size_mb = {size_mb}, list = [{{ slot = 0, proposer = 0 }}] }}
         node = {{ slots = 'rounds' }}"
    ));
    let start = plan.slot_start(plan.first_slot);
    for step in plan.steps.iter_mut().filter(|step| step.at == start && step.validator > 0) {
        let share = step.validator as f64 / (count - 1) as f64;
        step.at += Duration::from_secs_f64(lag_s * (1.0 + share / 2.0));
    }
    plan.steps.sort_by_key(|step| step.at);
    let outcome = run(plan);
    (1..count).map(|node| outcome.held_at(node, 0).unwrap_or(f64::MAX)).fold(0.0, f64::max)
}

/// They have all refused the block by then, and its proposer may have spent its allowance on them.
#[test]
fn a_block_that_all_are_told_of_late_is_later_by_no_more_than_that() {
    for (count, mbps, size_mb, lag_s) in
        [(5, 100, 0.5, 0.2), (7, 1000, 4.0, 1.0), (16, 100, 0.5, 0.2)]
    {
        let held = last_held_when_all_are_late(count, mbps, size_mb, lag_s);
        assert!(held < 1.5 * lag_s + 0.4, "{held} s among {count}");
    }
}

/// Their clients ask for it by its root meanwhile, which must not use up the proposer's cap.
#[test]
fn so_is_one_that_they_are_told_of_seconds_late() {
    assert!(last_held_when_all_are_late(16, 100, 4.0, 2.4) < 5.0, "it waits for the cap to end");
}

/// One question to a peer covers 256 slots, and no client asks for a block that is over 100 old.
#[test]
fn a_validator_that_was_away_takes_custody_of_all_that_a_long_retention_has() {
    let blocks = [0, 200, 400, 600, 800].map(|slot| format!("{{ slot = {slot}, proposer = 0 }}"));
    let mut plan = plan(
        6,
        &format!(
            "[node]\nslot_s = 0.1\nretained_slots = 2000\n[blocks]\nsize_mb = 0.05\nlist = [{}]
             [[events]]\nat_s = -1\ndo = 'kill'\nwho = {{ list = [5] }}\nfor_s = 96",
            blocks.join(", ")
        ),
    );
    plan.end += Duration::from_secs(20);
    let outcome = run(plan).holds(&["P2a"]);
    for block in 0..blocks.len() {
        let mut own = outcome.history.records.iter().filter(|record| record.node == 5);
        let wanted = outcome.root(block);
        let is_kept =
            own.any(|r| matches!(r.event, Event::CustodyAck { root, .. } if root == wanted));
        assert!(is_kept && outcome.held_at(5, block).is_none(), "block {block}");
    }
}

//! Missing is not final: blocks are pieced together from whatever survives.

use std::collections::BTreeSet;

use swell_codec::Layout;
use swell_lab::chain::Chain;
use swell_lab::check::{Status, check};
use swell_lab::history::{Answer, Event};
use swell_lab::plan::{Action, DiskFault, DiskState, Plan};
use swell_protocol::IndexSet;

use crate::harness::{Outcome, add_step, plan, run, run_on_lanes_only};

/// Four lanes, and a block of 64 chunks of which each lane keeps 16.
fn four_lanes() -> (Plan, Vec<Vec<usize>>) {
    let plan = plan(16, "[blocks]\ncount = 1\nsize_mb = 0.04");
    let epoch = Chain::of(&plan).epochs.remove(0);
    let members = |lane| {
        let members = epoch.lanes().members(lane).iter().map(|peer| peer.index());
        members.filter(|&member| member != plan.blocks[0].proposer).collect()
    };
    let lanes: Vec<Vec<usize>> = (0..epoch.lanes().count()).map(members).collect();
    assert_eq!(lanes.len(), 4);
    (plan, lanes)
}

/// Cuts everyone's power, and brings back the keepers with their disks and the asker with none.
fn leave_only(plan: &mut Plan, keepers: &[usize], asker: usize) {
    (0..16).for_each(|validator| add_step(plan, 5.0, validator, Action::PowerLoss));
    keepers.iter().for_each(|&v| add_step(plan, 6.0, v, Action::Restart(DiskState::Kept)));
    add_step(plan, 6.0, asker, Action::Restart(DiskState::Emptied));
    add_step(plan, 6.0, asker, Action::Fetch { block: 0 });
}

/// How many distinct chunks these validators had acknowledged when the power went.
fn chunks_kept(outcome: &Outcome, keepers: &[usize]) -> usize {
    let records = outcome.history.records.iter();
    let before = records.take_while(|record| !matches!(record.event, Event::Applied { .. }));
    let mut chunks = BTreeSet::new();
    for record in before.filter(|record| keepers.contains(&record.node)) {
        if let Event::CustodyAck { indexes, .. } = &record.event {
            chunks.extend(indexes.iter().cloned().flatten());
        }
    }
    chunks.len()
}

#[test]
fn exactly_k_chunks_on_two_validators_are_enough() {
    let (mut plan, lanes) = four_lanes();
    let (keepers, asker) = ([lanes[1][0], lanes[3][0]], lanes[0][0]);
    leave_only(&mut plan, &keepers, asker);
    let outcome = run_on_lanes_only(plan).holds(&["P2c"]);
    assert_eq!(chunks_kept(&outcome, &keepers), 32);
    assert!(outcome.held_at(asker, 0).unwrap() > 6.0);
}

/// The run, its asker, and what that was told while there were fewer than k chunks.
fn with_fewer_than_k() -> (Outcome, usize, Vec<Answer>) {
    let (mut plan, lanes) = four_lanes();
    let asker = lanes[0][0];
    leave_only(&mut plan, &lanes[1], asker);
    add_step(&mut plan, 30.0, lanes[2][0], Action::Restart(DiskState::Kept));
    let outcome = run_on_lanes_only(plan).holds(&["P2b", "P2c"]);
    let meanwhile = outcome.answers(asker, 0).into_iter().filter(|a| (6.0..30.0).contains(&a.0));
    let meanwhile = meanwhile.map(|(_, answer)| answer).collect();
    (outcome, asker, meanwhile)
}

/// P2b as it is promised, for which `catching_up` is a refusal like any other.
#[test]
#[should_panic(expected = "P2b holds only by its excuse")]
fn known_issue_w5_p2b_holds_with_no_excuse_for_catching_up() {
    let mut history = with_fewer_than_k().0.history;
    for record in &mut history.records {
        if let Event::GetRefused { is_catching_up, .. } = &mut record.event {
            *is_catching_up = false;
        }
    }
    let status = check(&history).get("P2b").unwrap().status();
    assert_eq!(status, Status::Held, "P2b holds only by its excuse");
}

#[test]
fn an_emptied_node_with_no_quorum_says_ask_again_until_another_keeper_returns() {
    let (outcome, asker, meanwhile) = with_fewer_than_k();
    // It cannot know what its earlier disk has confirmed, so no call may say "missing". Each ends at its timeout.
    let own = outcome.history.records.iter().filter(|record| record.node == asker);
    let refusals = own.filter_map(|record| match record.event {
        Event::GetRefused { is_catching_up, .. } => Some((record.t_s, is_catching_up)),
        _ => None,
    });
    let plan = &outcome.history.run.plan;
    let first_ends_s = plan.slot_start(plan.first_slot).as_secs_f64() + 6.0 + 4.0;
    let refusals = Vec::from_iter(refusals);
    assert_eq!(refusals.len(), 6, "{refusals:?}");
    for (&(t_s, is_catching_up), nth) in refusals.iter().zip(0..) {
        let due_s = first_ends_s + 4.0 * f64::from(nth);
        assert!(is_catching_up && (t_s - due_s).abs() < 0.1, "{refusals:?}");
    }
    assert_eq!(meanwhile, []);
    assert!(outcome.held_at(asker, 0).unwrap() > 30.0);
}

/// Everybody but the keeper loses power, long after the block. The asker comes back with no disk.
fn outlive_the_rest(plan: &mut Plan, keeper: usize, asker: usize) {
    (0..16).filter(|&v| v != keeper).for_each(|v| add_step(plan, 30.0, v, Action::PowerLoss));
    add_step(plan, 31.0, asker, Action::Restart(DiskState::Emptied));
    add_step(plan, 31.0, asker, Action::Fetch { block: 0 });
}

#[test]
fn the_last_node_to_have_a_block_supplies_it_even_if_its_disk_is_full() {
    for fault in [None, Some(DiskFault::Full)] {
        let (mut plan, lanes) = four_lanes();
        let (keeper, asker) = (lanes[1][0], lanes[0][0]);
        add_step(&mut plan, 0.0, keeper, Action::SetDiskFault(fault));
        outlive_the_rest(&mut plan, keeper, asker);
        assert!(run(plan).holds(&["P2c"]).held_at(asker, 0).unwrap() > 31.0);
    }
}

#[test]
fn a_root_that_has_a_rival_is_kept_whole() {
    let blocks =
        "list = [{ slot = 0, proposer = 0, size_mb = 0.04, conduct = { equivocate = 2 } }]";
    let mut plan = plan(16, &format!("[blocks]\n{blocks}"));
    add_step(&mut plan, 7.0, 1, Action::Fetch { block: 0 });
    // Only its disk is left to tell.
    add_step(&mut plan, 28.0, 1, Action::PowerLoss);
    add_step(&mut plan, 29.0, 1, Action::Restart(DiskState::Kept));
    outlive_the_rest(&mut plan, 1, 2);
    assert!(run(plan).holds(&["P2c"]).held_at(2, 0).unwrap() > 31.0);
}

/// Search seed 1000150, cut down: the last few chunks were asked of one liar after another.
#[test]
fn holders_that_drip_are_not_waited_out_one_by_one() {
    let rest = "[blocks]\ncount = 1\nsize_mb = 0.002
        [expect]\ndeadline_s = 2.8
        [[adversaries]]\nwho = { count = 13 }\ndo = [{ drip = 0.33 }]
        [[events]]\nat_s = 13\ndo = { fetch = { blocks = 1, skew = 1.0 } }\nwho = {}";
    let outcome = run_on_lanes_only(plan(40, rest)).holds(&["P2c"]);
    for &validator in outcome.remains.keys() {
        let answers = outcome.answers(validator, 0);
        assert!(answers.iter().all(|(_, answer)| *answer != Answer::Missing), "{answers:?}");
    }
}

#[test]
fn a_block_is_on_time_with_a_whole_lane_dead() {
    let (mut plan, lanes) = four_lanes();
    lanes[2].iter().for_each(|&member| add_step(&mut plan, 0.0, member, Action::Kill));
    run(plan).holds(&["P2a", "P5c"]);
}

#[test]
fn a_block_arrives_with_three_lanes_of_four_dead() {
    let (mut plan, lanes) = four_lanes();
    for &member in lanes[1..].iter().flatten() {
        add_step(&mut plan, 0.0, member, Action::Kill);
    }
    let outcome = run(plan).holds(&["P2c"]);
    assert!(lanes[0].iter().all(|&member| outcome.held_at(member, 0).is_some()));
}

#[test]
fn every_kind_of_partition_heals() {
    for cut in ["'partition'", "'black-hole'", "'pause'", "{ one-way-partition = 'inbound' }"] {
        let rest = format!(
            "[blocks]\ncount = 4\nsize_mb = 0.1
             [[events]]\nat_s = 0.05\ndo = {cut}\nwho = {{ share = 0.3 }}\nfor_s = 16"
        );
        run(plan(20, &rest)).holds(&["P2a", "P2c"]).delivers_everything();
    }
}

#[test]
fn a_dispersed_block_needs_no_proposer() {
    let rest = "loss = { rate = 0.05 }
        [blocks]\nlist = [{ slot = 0, size_mb = 1, conduct = 'dies-when-dispersed' }]";
    run(plan(20, rest)).holds(&["P2a", "P2d"]);
}

#[test]
fn a_node_with_an_empty_disk_restores_its_custody_unasked() {
    let (mut plan, lanes) = four_lanes();
    let forgetful = lanes[0][0];
    add_step(&mut plan, 7.0, forgetful, Action::Kill);
    add_step(&mut plan, 20.0, forgetful, Action::Restart(DiskState::Emptied));
    let layout = Layout::of(plan.blocks[0].size_bytes as u64).unwrap();
    let lane = Chain::of(&plan).epochs[0].lanes().custody(0, layout);
    let restored = |outcome: Outcome| -> IndexSet {
        let own = outcome.history.records.iter().filter(|record| record.node == forgetful);
        let since = own.rev().take_while(|record| !matches!(record.event, Event::Applied { .. }));
        let acknowledged = since.filter_map(|record| match &record.event {
            Event::CustodyAck { indexes, .. } => Some(indexes.iter().cloned().flatten()),
            _ => None,
        });
        acknowledged.flatten().collect()
    };
    assert_eq!(restored(run_on_lanes_only(plan.clone()).holds(&[])), lane);
    assert_eq!(restored(run(plan).holds(&[])), lane);
}

#[test]
fn custody_survives_power_loss_at_any_instant_of_a_block() {
    let rest = "[blocks]\ncount = 1\nsize_mb = 0.3
        [[events]]\nat_s = 0.2\ndo = 'power-loss'\nstagger_s = 0.04\nfor_s = 1";
    run(plan(24, rest)).holds(&["P5a"]);
}

#[test]
fn either_of_two_lanes_keeps_enough_even_when_groups_do_not_divide_evenly() {
    // 150 chunks in 75 groups, so one lane carries only 74 of the 75 that are needed.
    let blocks = "[blocks]\nlist = [{ slot = 0, proposer = 0, size_mb = 0.105 }]";
    let outcome = run(plan(4, blocks)).holds(&["P5c"]);
    for (validator, node) in &outcome.remains {
        assert!(node.status.blocks[0].custody_chunks >= 75, "validator {validator}");
    }
}

#[test]
fn the_checker_holds_catching_up_to_its_bound() {
    let with = |floors: f64| {
        let blocks = "[blocks]\ncount = 6\nsize_mb = 2";
        let away = "[[events]]\nat_s = 1\ndo = 'kill'\nfor_s = 26\nwho = { count = 1 }";
        run(plan(16, &format!("{blocks}\n{away}\n[expect]\ncatch_up_floors = {floors:?}")))
    };
    let catch_up = with(1.5).holds(&["Lag"]).summary.catch_up.unwrap();
    assert_eq!(catch_up.backlogs, 1);
    with(0.9 * catch_up.floors_max).breaks("Lag");
}

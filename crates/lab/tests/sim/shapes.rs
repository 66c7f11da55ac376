//! The smallest rosters, the oddest blocks, and the longest memory.

use swell_lab::history::{Event, Found};
use swell_lab::plan::{Action, DiskState};

use crate::harness::{Outcome, add_step, plan, run};

#[test]
fn one_two_three_and_four_validators_deliver() {
    for count in 1..=4 {
        let plan = plan(count, "[blocks]\ncount = 3\nsize_mb = 0.2");
        run(plan).holds(&["P1a", "P4"]).delivers_everything();
    }
}

#[test]
fn blocks_of_no_bytes_and_of_one_are_blocks_like_any_other() {
    let blocks = "[blocks]\nlist = [{ slot = 0, size_mb = 0 }, { slot = 1, size_mb = 0.000001 }]";
    run(plan(9, blocks)).holds(&["P1a", "P2a", "P5", "P5c"]).delivers_everything();
}

#[test]
fn blocks_of_neighbouring_slots_fly_together() {
    let blocks = "[blocks]\nsize_mb = 0.5\nlist = [{ slot = 0, offset_s = 5.9 }, { slot = 1 }]";
    run(plan(16, blocks)).holds(&["P2a"]).delivers_everything();
}

/// What audits that began in this span of seconds after the first block found of a block.
fn audited(outcome: &Outcome, block: usize, span_s: std::ops::Range<f64>) -> Vec<Found> {
    let start_s = outcome.history.run.plan.blocks[0].at.as_secs_f64();
    let wanted = outcome.root(block);
    let reads = outcome.history.records.iter().filter_map(|record| match record.event {
        Event::ChunkRead { root, found, .. } if root == wanted => Some((record.t_s, found)),
        _ => None,
    });
    reads.filter(|(t_s, _)| span_s.contains(&(t_s - start_s))).map(|(_, found)| found).collect()
}

const AUDIT: Action = Action::Audit { chunks_per_root: 64 };
const SHORT_SLOTS: &str = "[node]\nslot_s = 1\n[blocks]\nsize_mb = 0.02\n";

#[test]
fn a_block_is_kept_for_a_hundred_slots_across_a_restart_and_then_pruned() {
    // The one that lost its disk has a whole lease from when it fetched the block again.
    is_kept_and_then_pruned(Action::Kill, 107.0, 97.0 + 107.0);
    // Ages are not synced, so a power cut may have the lease begin again at the restart.
    is_kept_and_then_pruned(Action::PowerLoss, 51.0 + 104.0, 97.0 + 107.0);
}

#[test]
#[should_panic(expected = "it is still there")]
fn known_issue_l11_a_block_is_pruned_with_its_slot_after_a_power_cut_or_a_late_fetch() {
    is_kept_and_then_pruned(Action::PowerLoss, 107.0, 107.0);
}

/// All stop for a second, and one of them loses its disk. The block must be gone from the others by
/// `gone_s`, and from that one by `fetched_gone_s`.
fn is_kept_and_then_pruned(stop: Action, gone_s: f64, fetched_gone_s: f64) {
    let mut plan = plan(6, &format!("{SHORT_SLOTS}list = [{{ slot = 0, proposer = 0 }}]"));
    for validator in 0..6 {
        add_step(&mut plan, 50.0, validator, stop);
        let disk = if validator == 5 { DiskState::Emptied } else { DiskState::Kept };
        add_step(&mut plan, 51.0, validator, Action::Restart(disk));
        add_step(&mut plan, if validator == 5 { fetched_gone_s } else { gone_s }, validator, AUDIT);
    }
    add_step(&mut plan, 97.0, 5, Action::Fetch { block: 0 });
    (1..5).for_each(|validator| add_step(&mut plan, 99.9, validator, AUDIT));

    let outcome = run(plan).holds(&["P5a"]);
    assert!(outcome.held_at(5, 0).unwrap() > 97.0);
    let (before, after) = (audited(&outcome, 0, 99.0..100.0), audited(&outcome, 0, 106.0..205.0));
    assert!(!before.is_empty() && before.iter().all(|found| *found == Found::Valid));
    assert!(!after.is_empty());
    assert!(after.iter().all(|found| *found == Found::Nothing), "it is still there");
    assert!(outcome.remains.values().all(|node| node.status.blocks.is_empty()));
}

#[test]
fn the_same_bytes_in_two_slots_are_kept_for_the_later_one() {
    let blocks = "list = [{ slot = 0, proposer = 0 }, { slot = 30, proposer = 1 }]";
    let mut plan = plan(6, &format!("{SHORT_SLOTS}{blocks}"));
    plan.blocks[1].seed = plan.blocks[0].seed;
    add_step(&mut plan, 110.0, 5, Action::Kill);
    add_step(&mut plan, 111.0, 5, Action::Restart(DiskState::Emptied));
    add_step(&mut plan, 120.0, 5, Action::Fetch { block: 1 });
    (2..5).for_each(|validator| add_step(&mut plan, 125.0, validator, AUDIT));

    let outcome = run(plan).holds(&["P5"]);
    assert_eq!(outcome.root(0), outcome.root(1));
    assert!(outcome.summary.per_block.iter().all(|block| block.dispersed_s.is_some()));
    assert!(outcome.held_at(5, 1).unwrap() > 120.0);
    let late = audited(&outcome, 1, 124.0..126.0);
    assert!(!late.is_empty() && late.iter().all(|found| *found == Found::Valid));
}

//! Wall clocks that leap, and absences that look the same.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use swell_codec::Root;
use swell_lab::history::{Event, Found};
use swell_lab::plan::{Action, DiskState, Overrides, Plan};
use swell_lab::scenario::Scenario;
use swell_protocol::custody::{self, DiskJob, DiskNews};
use swell_protocol::{Claim, ClaimKey, Engine, Input, Output, Slot, Time};

use crate::harness::{Meddler, Outcome, add_step, plan, run, run_meddled};

const LEAP: Action = Action::SetClockSkew { ahead_ms: 3_600_000 };
const PUT_RIGHT: Action = Action::SetClockSkew { ahead_ms: 0 };
const RESTART: Action = Action::Restart(DiskState::Kept);
const AUDIT: Action = Action::Audit { chunks_per_root: 64 };

/// Six validators and slots of 1 s. All of them take these steps, so that none can help another.
fn together(blocks: usize, steps: &[(f64, Action)]) -> Plan {
    let mut plan =
        plan(6, &format!("[node]\nslot_s = 1\n[blocks]\nsize_mb = 0.02\ncount = {blocks}"));
    for &(after_s, action) in steps {
        (0..6).for_each(|validator| add_step(&mut plan, after_s, validator, action));
    }
    plan
}

fn chunks_found(outcome: &Outcome) -> usize {
    let found = |event: &Event| matches!(event, Event::ChunkRead { found: Found::Valid, .. });
    outcome.history.records.iter().filter(|record| found(&record.event)).count()
}

#[test]
fn custody_outlasts_a_leap_of_every_clock() {
    // In the second the nodes have run for long enough to go by their monotonic clocks.
    for blocks in [5, 110] {
        let at_s = blocks as f64 + 10.0;
        let steps = [(at_s, LEAP), (at_s + 20.0, PUT_RIGHT), (at_s + 21.0, AUDIT)];
        let mut plan = together(blocks, &steps);
        add_step(&mut plan, at_s + 22.0, 0, Action::Kill);
        add_step(&mut plan, at_s + 23.0, 0, Action::Restart(DiskState::Emptied));
        add_step(&mut plan, at_s + 30.0, 0, Action::Fetch { block: blocks - 1 });
        let outcome = run(plan).holds(&["P2c", "P5"]);
        assert!(outcome.held_at(0, blocks - 1).unwrap() > at_s + 30.0);
    }
}

#[test]
fn custody_outlasts_booting_with_a_clock_that_is_ahead() {
    let down = [(15.0, Action::PowerLoss), (15.5, LEAP), (16.0, RESTART)];
    let again = [(25.0, Action::Kill), (26.0, RESTART)];
    let steps = [&down[..], &again, &[(36.0, PUT_RIGHT), (37.0, AUDIT)]].concat();
    assert!(chunks_found(&run(together(5, &steps)).holds(&["P5a"])) > 0);
}

#[test]
fn a_leap_past_the_next_epoch_does_not_end_this_one() {
    let scenario = Scenario::parse(include_str!("../../../../scenarios/faults/clock-leap.toml"));
    let plan = Plan::resolve(&scenario.unwrap(), Overrides::default()).unwrap();
    let outcome = run(plan).holds(&["P2a", "P5", "P5a"]);
    assert_eq!(outcome.summary.late, 0);
}

/// As each slot ends: that slot, and the slots of all claims on the disk.
type Seen = Vec<(Slot, Vec<Slot>)>;

/// A block is deleted once it is over this many slots old.
const KEPT_SLOTS: Slot = 104;

struct Deletions {
    seen: Option<Arc<Mutex<Seen>>>,
    claims: BTreeMap<(Root, ClaimKey), Slot>,
}

impl Deletions {
    fn add<'a>(&mut self, root: Root, claims: impl Iterator<Item = &'a Claim>) {
        self.claims.extend(claims.filter_map(|claim| Some(((root, claim.key()), claim.slot()?))));
    }
}

impl Meddler for Deletions {
    fn input(&mut self, now: Time, input: Input, swarm: &mut dyn Engine) {
        match (&input, &self.seen) {
            (Input::Custody(custody::Input::Disk(DiskNews::Restored(entry))), _) => {
                self.add(entry.commitment.root(), entry.claims.iter().map(|(claim, _)| claim));
            }
            (Input::Slot(_), Some(seen)) => {
                seen.lock()
                    .unwrap()
                    .push((swarm.swarm().slot(), self.claims.values().copied().collect()));
            }
            _ => {}
        }
        swarm.handle(now, input);
    }

    fn output(&mut self, _: Time, output: Output, swarm: &mut dyn Engine) -> Option<Output> {
        match &output {
            Output::Disk(DiskJob::Save(save)) => {
                self.add(save.commitment.root(), save.claims.iter())
            }
            Output::Disk(DiskJob::Delete(root, ended)) => {
                let now = swarm.swarm().slot();
                for slot in ended.iter().filter_map(|&key| self.claims.remove(&(*root, key))) {
                    assert!(slot + KEPT_SLOTS < now, "slot {slot} is deleted in slot {now}");
                }
            }
            _ => {}
        }
        Some(output)
    }
}

/// The expired slots that the disk still had at the end of `slot`. If the node has had time to fetch what
/// it missed, the disk `is_complete`, and must have had every later one.
fn spared_in(slot: Slot, seen: &Seen, is_complete: bool) -> Vec<Slot> {
    let (_, stored) = seen.iter().find(|of| of.0 == slot).unwrap();
    let lacks = Vec::from_iter((slot - KEPT_SLOTS..slot).filter(|it| !stored.contains(it)));
    assert!(!is_complete || lacks.is_empty(), "in slot {slot} the disk lacks {lacks:?}");
    stored.iter().copied().filter(|&it| it < slot - KEPT_SLOTS).collect()
}

const AWAY: [(f64, Action); 2] = [(20.0, Action::Kill), (150.0, RESTART)];
const PAUSED: [(f64, Action); 2] = [(20.0, Action::Pause), (150.0, Action::Resume)];

fn restarts() -> Vec<(f64, Action)> {
    [40.0, 80.0, 120.0, 149.0].map(|t_s| [(t_s, Action::Kill), (t_s + 1.0, RESTART)]).concat()
}

/// The first slot, and the deletions of a validator that takes these steps.
fn deletions(blocks: usize, steps: &[(f64, Action)]) -> (Slot, Seen) {
    let mut plan = together(blocks, &[]);
    plan.blocks.iter_mut().for_each(|block| block.proposer = 1);
    plan.schedule.fill(1);
    steps.iter().for_each(|&(after_s, action)| add_step(&mut plan, after_s, 0, action));
    let (first, seen) = (plan.first_slot, Arc::new(Mutex::new(Vec::new())));
    let shared = seen.clone();
    run_meddled(plan, move |validator| Deletions {
        seen: (validator == 0).then(|| shared.clone()),
        claims: BTreeMap::new(),
    });
    let seen = seen.lock().unwrap().clone();
    (first, seen)
}

/// From five slots after the last step, the disk has 104 slots and nothing older.
fn spares_nothing(steps: &[(f64, Action)]) {
    let (first, seen) = deletions(170, steps);
    for slot in first + 155..first + 165 {
        let spared = spared_in(slot, &seen, steps.is_empty());
        assert!(spared.is_empty(), "old blocks are spared in slot {slot}: {spared:?}");
    }
}

#[test]
fn a_node_that_runs_on_deletes_each_slot_as_it_expires() {
    spares_nothing(&[]);
}

#[test]
#[should_panic(expected = "old blocks are spared")]
fn known_issue_l11_so_does_one_that_was_away() {
    spares_nothing(&AWAY);
}

#[test]
#[should_panic(expected = "old blocks are spared")]
fn known_issue_l11_so_does_one_that_was_paused() {
    spares_nothing(&PAUSED);
}

#[test]
#[should_panic(expected = "old blocks are spared")]
fn known_issue_l11_so_does_one_that_restarts_often() {
    spares_nothing(&restarts());
}

/// A node cannot tell an absence from a clock that has leapt, so it spares what it has not yet kept
/// for the retention in running time. After a restart it counts that from each file's last save.
#[test]
fn deleting_is_prompt_after_an_absence_a_pause_or_many_restarts() {
    // With each, the slots that may be spared just after it: a file has 16, and a restart costs 3.
    let cases = [
        (Vec::new(), 0..0),
        (AWAY.to_vec(), 0..61),
        (PAUSED.to_vec(), 46..61),
        (restarts(), 155 - 104 - 16 - 4 * 3..61),
    ];
    for (steps, may_be_spared) in cases {
        let (first, seen) = deletions(280, &steps);
        for (from, may_be_spared) in [(155, may_be_spared), (268, 0..0)] {
            for slot in first + from..first + from + 10 {
                let spared =
                    spared_in(slot, &seen, from > 155 || (steps != AWAY && steps != PAUSED));
                let is_owed = |spared: &Slot| may_be_spared.contains(&(spared - first));
                assert!(spared.iter().all(is_owed), "{steps:?} {slot}: {spared:?}");
            }
        }
    }
}

//! Neither a refusal nor a wrong clock excuses more than the promises allow.

use super::*;
use crate::plan::{Adversary, Behaviour};

impl Script {
    fn refuse(&mut self, t_s: f64, node: usize) -> &mut Self {
        self.refuse_as(t_s, node, false)
    }

    fn refuse_as(&mut self, t_s: f64, node: usize, is_catching_up: bool) -> &mut Self {
        let root = self.root;
        self.add(t_s, node, Event::GetStart { root, timeout_s: 4.0 });
        let took_s = if is_catching_up { 4.0 } else { 0.1 };
        self.add(t_s + took_s, node, Event::GetRefused { root, is_catching_up })
    }

    fn seek_absent(&mut self, t_s: f64, node: usize, roots: u16) -> &mut Self {
        for number in 0..roots {
            let mut root = Digest([9; 32]);
            root.0[..2].copy_from_slice(&number.to_be_bytes());
            self.add(t_s, node, Event::GetStart { root, timeout_s: 4.0 });
            self.add(t_s + 4.0, node, Event::GetEnd { root, answer: Answer::Missing });
        }
        self
    }
}

#[test]
fn a_refusal_breaks_p2b_unless_the_harness_gave_cause() {
    assert_eq!(Script::calm().refuse(30.0, 3).broken(), ["P2b"]);
    assert_eq!(Script::calm().refuse_as(30.0, 3, true).broken(), ["P2b"]);
    assert_eq!(Script::calm().seek_absent(29.0, 3, 255).refuse(30.0, 3).broken(), ["P2b"]);
    assert_eq!(Script::calm().seek_absent(20.0, 3, 256).refuse(30.0, 3).broken(), ["P2b"]);
    assert_eq!(Script::calm().seek_absent(29.0, 3, 256).refuse(30.0, 3).broken(), NONE);
    let fault = Action::SetDiskFault(Some(crate::plan::DiskFault::Full));
    assert_eq!(Script::calm().apply(25.0, 3, fault).refuse(30.0, 3).broken(), NONE);
}

#[test]
fn a_restart_excuses_catching_up_and_no_other_refusal() {
    for (is_catching_up, broken) in [(true, &[][..]), (false, &["P2b"])] {
        let mut script = Script::calm();
        script.bounce(25.0, 3, DiskState::Kept).refuse_as(30.0, 3, is_catching_up);
        assert_eq!(script.broken(), broken);
    }
}

#[test]
fn a_refill_excuses_nothing_a_minute_after_a_calm_spell() {
    for (t_s, is_broken) in [(50.0, false), (110.0, true)] {
        let mut script = Script::calm();
        let (root, answer) = (script.root, script.available);
        script.bounce(25.0, 3, DiskState::Kept).refuse_as(t_s, 3, true);
        script.add(t_s + 5.0, 3, Event::GetStart { root, timeout_s: 4.0 });
        script.add(t_s + 5.1, 3, Event::GetEnd { root, answer });
        assert_eq!(script.broken().contains(&"P2b"), is_broken, "{t_s}");
    }
}

#[test]
fn catching_up_is_no_excuse_for_giving_up_before_the_timeout() {
    let mut script = Script::calm();
    let root = script.root;
    script.bounce(25.0, 3, DiskState::Kept).add(30.0, 3, Event::GetStart { root, timeout_s: 4.0 });
    script.add(33.0, 3, Event::GetRefused { root, is_catching_up: true });
    assert_eq!(script.broken(), ["P2b"]);
}

#[test]
fn a_follower_is_excused_only_if_it_has_no_sound_upstream() {
    let follower = NODES - 1;
    for (upstreams, broken) in [(&[3][..], &[][..]), (&[4], &["P2b"]), (&[3, 4], &["P2b"])] {
        let mut script = Script::calm();
        script.run.plan.validators[follower].upstreams = upstreams.to_vec();
        script.bounce(25.0, 3, DiskState::Kept).refuse_as(30.0, follower, true);
        assert_eq!(script.broken(), broken, "{upstreams:?}");
    }
}

#[test]
fn liars_excuse_a_follower_only_if_it_hears_nobody_else_and_only_for_catching_up() {
    let follower = NODES - 1;
    let cases = [
        ("false-roster", &[3][..], true, false),
        ("false-roster", &[3], false, true),
        ("false-roster", &[3, 4], true, true),
        ("withhold", &[3], true, true),
    ];
    for (lie, upstreams, is_catching_up, is_broken) in cases {
        let mut script = Script::calm();
        let liar = format!(r#"{{ "behaviour": "{lie}", "targets": null, "tactics": [] }}"#);
        script.run.plan.validators[3].adversary = serde_json::from_str(&liar).unwrap();
        script.run.plan.validators[follower].upstreams = upstreams.to_vec();
        let broken = script.refuse_as(30.0, follower, is_catching_up).broken();
        assert_eq!(broken.contains(&"P2b"), is_broken, "{upstreams:?}");
    }
}

#[test]
fn an_upstream_outside_the_set_excuses_no_follower() {
    let (mut script, follower) = (Script::calm(), NODES - 1);
    script.run.plan.validators[follower].upstreams = vec![3];
    script.run.plan.epochs[0].members.retain(|&member| member != 3);
    assert!(script.refuse_as(30.0, follower, true).broken().contains(&"P2b"));
}

#[test]
fn being_outside_the_set_excuses_a_refusal_only_at_that_time() {
    for (first_slot, broken) in [(4, &[][..]), (8, &["P2b"])] {
        let mut script = Script::calm();
        let mut without = script.run.plan.epochs[0].clone();
        without.first_slot = first_slot;
        without.members.retain(|&member| member != 3);
        script.run.plan.epochs.push(without);
        assert_eq!(script.refuse_as(30.0, 3, true).broken(), broken, "{first_slot}");
    }
}

#[test]
fn a_node_that_only_refuses_breaks_p2a_and_p2c_whatever_its_cause() {
    let mut script = Script::calm();
    let fault = Action::SetDiskFault(Some(crate::plan::DiskFault::Full));
    script.forget(3).apply(0.0, 3, fault);
    (0..15).for_each(|second| _ = script.refuse(T0 + f64::from(second), 3));
    assert_eq!(script.broken(), ["P2a", "P2c"]);
}

#[test]
fn a_wrong_clock_excuses_a_fetch_only_if_the_block_seems_to_be_outside_retention() {
    // A node in a far slot has not caught up either, so it must not say "missing" (Q7).
    for (ahead_s, broken) in
        [(60, &["P2c", "Q7"][..]), (-7, &["P2c"]), (1000, &["Q7"]), (-1000, &["Q7"])]
    {
        let mut script = Script::calm();
        script.apply(25.0, 3, Action::SetClockSkew { ahead_ms: ahead_s * 1000 });
        assert_eq!(script.ask(3, 30.0, 50.0, Answer::Missing).broken(), broken, "{ahead_s} s");
    }
}

impl Script {
    /// The proposer of slot 2, from 12 s to 18 s, has restarted. It signs nothing, and last says `catching_up` at `refused_s`.
    fn unsigned(restart_s: f64, disk: DiskState, refused_s: Option<f64>) -> Self {
        let mut script = Self::published("");
        script.records.retain(|record| matches!(record.event, Event::End));
        let block = &mut script.run.plan.blocks[0];
        (block.slot, block.at) = (2, Duration::from_secs(12));
        script.bounce(restart_s - 1.0, 0, disk).add(12.0, 0, Event::PubStart { block: 0 });
        if let Some(t_s) = refused_s {
            script.add(t_s, 0, Event::PubRefused { block: 0 });
        }
        script
    }

    fn is_excused(&self) -> bool {
        crate::facts::Facts::of(&self.history()).deliveries[0].excuse.is_some()
    }
}

#[test]
fn a_lost_turn_is_excused_only_if_it_is_refused_just_after_a_start_on_another_disk() {
    assert!(Script::unsigned(6.0, DiskState::Emptied, Some(14.0)).is_excused());
    assert!(!Script::unsigned(5.9, DiskState::Emptied, Some(14.0)).is_excused());
    assert!(!Script::unsigned(6.0, DiskState::Kept, Some(14.0)).is_excused());
    for refused_s in [None, Some(13.9)] {
        let mut script = Script::unsigned(6.0, DiskState::Emptied, refused_s);
        assert!(script.broken().contains(&"P2a"), "it hangs");
        script.add(14.0, 0, Event::PubDone { block: 0, error: Some("disk".into()) });
        assert!(!script.is_excused(), "it fails in another way");
    }
    let mut later = Script::unsigned(6.0, DiskState::Emptied, Some(14.0));
    later.run.plan.blocks[0].slot = 3;
    assert!(!later.is_excused());
    let mut told = Script::unsigned(6.0, DiskState::Emptied, Some(14.0));
    told.run.plan.node.slots = crate::scenario::Slots::Chain;
    assert!(!told.is_excused());
}

#[test]
fn a_told_turn_is_lost_on_another_disk_only_beside_a_validator_that_has_had_no_time_to_answer() {
    for (killed_s, is_excused) in [(4.0, true), (6.9, true), (7.1, false), (11.9, false)] {
        let mut script = Script::unsigned(6.0, DiskState::Emptied, Some(14.0));
        script.run.plan.node.slots = crate::scenario::Slots::Chain;
        script.add(killed_s, 1, Event::Applied { action: Action::Kill });
        assert_eq!(script.is_excused(), is_excused, "killed at {killed_s} s");
    }
}

#[test]
fn no_turn_is_lost_by_a_start_in_slot_0_or_by_a_validator_that_has_never_had_peers() {
    for (restart_s, is_excused) in [(5.9, false), (6.0, true)] {
        let mut script = Script::unsigned(restart_s, DiskState::Emptied, Some(14.0));
        script.run.plan.blocks[0].slot = 1;
        assert_eq!(script.is_excused(), is_excused, "{restart_s} s");
    }
    for has_had_peers in [false, true] {
        let mut script = Script::unsigned(6.0, DiskState::Emptied, Some(14.0));
        let epochs = &mut script.run.plan.epochs;
        if has_had_peers {
            epochs.push(Epoch { first_slot: 1, ..epochs[0].clone() });
        }
        epochs.last_mut().unwrap().members = vec![0];
        assert_eq!(script.is_excused(), has_had_peers);
    }
}

#[test]
fn a_turn_that_is_lost_on_a_kept_disk_is_excused_only_beside_a_silent_minority() {
    for (stopped, is_excused) in [(0, false), (1, true), (2, false)] {
        let mut script = Script::unsigned(6.0, DiskState::Kept, Some(14.0));
        for (v, validator) in script.run.plan.validators.iter_mut().enumerate() {
            validator.stake = if v == 2 { 1000 } else { 1 };
        }
        for v in 1..=stopped {
            script.add(4.0, v, Event::Applied { action: Action::Kill });
        }
        assert_eq!(script.is_excused(), is_excused, "{stopped} stopped");
    }
    let mut back = Script::unsigned(6.0, DiskState::Kept, Some(14.0));
    back.bounce(5.5, 1, DiskState::Kept);
    assert!(!back.is_excused(), "a peer is back in time");
    for (behaviour, targets, is_excused) in [
        (Behaviour::Replay, None, false),
        (Behaviour::FalseEvidence, None, true),
        (Behaviour::StaleSlots, None, false),
        (Behaviour::FalseEvidence, Some(vec![2]), false),
    ] {
        let mut script = Script::unsigned(6.0, DiskState::Kept, Some(14.0));
        script.run.plan.validators[1].adversary =
            Some(Adversary { behaviour, targets, tactics: Vec::new() });
        assert_eq!(script.is_excused(), is_excused, "{behaviour:?}");
    }
}

#[test]
fn p5_demands_the_acknowledged_chunks_of_a_lying_proposers_block() {
    for conduct in ["inconsistent = \"bad-parity\"", "equivocate = 9"] {
        let mut script = Script::published(&format!("conduct = {{ {conduct} }}"));
        script.ack(T0 + 1.0, 1, 0..script.k).read(20.0, 1, Found::Nothing);
        assert_eq!(script.status("P5"), Status::Broken, "{conduct}");
    }
}

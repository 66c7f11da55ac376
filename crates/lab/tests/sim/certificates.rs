//! A certificate comes when over a third of the stake holds the block, and only then.

use swell_lab::check::check;
use swell_lab::history::{Event, History};
use swell_lab::plan::{Action, Plan, Step};
use swell_lab::sim::Simulation;

use crate::harness::{add_step, plan};

const CERTIFICATE_S: f64 = 5.0;

#[derive(Clone, Copy, Debug)]
enum Stakes {
    Equal,
    Zipf,
    /// Three validators in four have none.
    MostlyZero,
}

#[derive(Clone, Copy, Debug)]
enum Conditions {
    Calm,
    /// 30% of the validators are dead, and 5% of packets are lost.
    Storm,
    /// A third of the stake, and every entry with none, signs for a block that it does not keep.
    FalseReceipts,
}

/// One block, whose proposer dies as soon as it has a certificate. Its rank by stake is second.
fn network(count: usize, stakes: Stakes, conditions: Conditions) -> Plan {
    let size_mb = if count > 100 { 0.05 } else { 0.5 };
    let block = format!("slot = 0, proposer = 0, size_mb = {size_mb}");
    let loss = if matches!(conditions, Conditions::Storm) { 0.05 } else { 0.0 };
    let mut plan = plan(
        count,
        &format!(
            "loss = {{ rate = {loss} }}
             [blocks]\nlist = [{{ {block}, conduct = 'dies-when-dispersed' }}]
             [[adversaries]]\nwho = {{ count = 1 }}\ndo = ['false-receipts']"
        ),
    );
    let liar = plan.validators.iter_mut().find_map(|validator| validator.adversary.take());
    for (index, validator) in plan.validators.iter_mut().enumerate() {
        let rank = if index < 2 { 1 - index } else { index };
        validator.stake = match stakes {
            Stakes::Equal => 1,
            Stakes::Zipf => 1_000_000 / (rank as u64 + 1),
            Stakes::MostlyZero => u64::from(index < 3 || index % 4 == 3),
        };
    }
    match conditions {
        Conditions::Calm => {}
        Conditions::Storm => {
            let dead = (2..count).step_by(3).take(count * 3 / 10);
            let at = plan.slot_start(plan.first_slot - 1);
            let kill = |validator| Step { at, validator, action: Action::Kill };
            plan.steps.splice(..0, dead.map(kill));
        }
        Conditions::FalseReceipts => {
            // The poorest go first, so that the liars are as many as their stake allows.
            let mut stake_left = plan.validators.iter().map(|v| v.stake).sum::<u64>() / 3;
            for validator in plan.validators[1..].iter_mut().rev() {
                if validator.stake <= stake_left {
                    stake_left -= validator.stake;
                    validator.adversary.clone_from(&liar);
                }
            }
        }
    }
    plan
}

/// How long the publish call took, and its error.
fn publish_call(history: &History) -> (f64, Option<&str>) {
    let start = history.records.iter().find(|r| matches!(r.event, Event::PubStart { .. }));
    let start_s = start.expect("the block is published").t_s;
    let end = history.records.iter().find_map(|record| match &record.event {
        Event::PubDone { error, .. } => Some((record.t_s - start_s, error.as_deref())),
        _ => None,
    });
    end.expect("the call returns")
}

/// The stake of the other honest validators that had k chunks on disk when the call returned.
fn honest_stake_that_holds_it(history: &History) -> u64 {
    let (plan, honest) = (&history.run.plan, history.run.plan.honest());
    let k = swell_codec::Layout::of(plan.blocks[0].size_bytes as u64).unwrap().k() as usize;
    let mut holds = vec![false; honest.len()];
    for record in history.records.iter().take_while(|r| !matches!(r.event, Event::PubDone { .. })) {
        if let Event::CustodyAck { indexes, .. } = &record.event {
            holds[record.node] |= indexes.iter().map(|run| run.len()).sum::<usize>() >= k;
        }
    }
    (1..honest.len()).filter(|&v| honest[v] && holds[v]).map(|v| plan.validators[v].stake).sum()
}

fn certifies(count: usize, stakes: Stakes, conditions: Conditions) {
    let case = format!("{count} validators, {stakes:?}, {conditions:?}");
    let plan = network(count, stakes, conditions);
    let stake = |liars: bool| -> u64 {
        let chosen = plan.validators.iter().filter(|v| v.adversary.is_some() == liars);
        chosen.map(|validator| validator.stake).sum()
    };
    let (lying, total) = (stake(true), stake(true) + stake(false));
    let history = Simulation::new(plan).run();
    let verdicts = check(&history);
    assert!(!verdicts.broken(), "{case}:\n{verdicts}");
    assert!(verdicts.get("P2d").unwrap().cases > 0, "{case}:\n{verdicts}");
    let (took_s, error) = publish_call(&history);
    assert!(error.is_none() && took_s <= CERTIFICATE_S, "{case}: {error:?} after {took_s} s");
    let holding = honest_stake_that_holds_it(&history);
    assert!(holding > 0 && 3 * (holding + lying) > total, "{case}: {holding} of {total} holds it");
}

fn certifies_in_all_conditions(count: usize, stakes: Stakes) {
    for conditions in [Conditions::Calm, Conditions::Storm, Conditions::FalseReceipts] {
        certifies(count, stakes, conditions);
    }
}

#[test]
fn small_networks_certify_their_blocks() {
    for count in 4..=16 {
        certifies_in_all_conditions(count, Stakes::Equal);
        certifies_in_all_conditions(count, Stakes::Zipf);
    }
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn a_hundred_validators_certify_their_blocks() {
    certifies_in_all_conditions(100, Stakes::Equal);
    certifies_in_all_conditions(100, Stakes::Zipf);
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn a_thousand_validators_with_equal_stakes_certify_their_blocks() {
    certifies_in_all_conditions(1_000, Stakes::Equal);
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn a_thousand_validators_with_zipf_stakes_certify_their_blocks() {
    certifies_in_all_conditions(1_000, Stakes::Zipf);
}

#[test]
fn entries_with_no_stake_neither_make_a_certificate_nor_hold_one_up() {
    certifies_in_all_conditions(16, Stakes::MostlyZero);

    let mut plan = network(16, Stakes::MostlyZero, Conditions::Calm);
    let staked: Vec<_> = (1..16).filter(|&v| plan.validators[v].stake > 0).collect();
    staked.into_iter().for_each(|validator| add_step(&mut plan, 0.0, validator, Action::Kill));
    let history = Simulation::new(plan).run();
    assert_eq!(publish_call(&history).1, Some("too few receipts came in time"));
}

#[test]
fn exactly_a_third_of_the_stake_gives_no_certificate_and_one_more_validator_does() {
    for (live, is_certified) in [(4, false), (5, true)] {
        let mut plan = network(12, Stakes::Equal, Conditions::Calm);
        (live + 1..12).for_each(|validator| add_step(&mut plan, 0.0, validator, Action::Kill));
        let history = Simulation::new(plan).run();
        assert_eq!(publish_call(&history).1.is_none(), is_certified, "{live} others are live");
    }
}

#[test]
fn a_proposer_with_two_thirds_of_the_stake_is_told_at_once() {
    let mut plan = network(5, Stakes::Equal, Conditions::Calm);
    plan.validators[0].stake = 8;
    let history = Simulation::new(plan).run();
    let (took_s, error) = publish_call(&history);
    assert_eq!(error, Some("the other validators have too little stake"));
    assert!(took_s < 0.1);
    let verdicts = check(&history);
    assert!(!verdicts.broken() && verdicts.get("P2a").unwrap().cases == 4, "{verdicts}");
}

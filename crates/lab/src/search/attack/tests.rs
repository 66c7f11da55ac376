//! The search itself, with a formula in place of the simulator. `tests/sim` has it attack a network.

use std::hash::{DefaultHasher, Hash, Hasher};

use rand::Rng;

use super::log::Log;
use super::mutate::Mutator;
use super::strategy::name_of;
use super::*;
use crate::plan::{Overrides, Plan};

fn scenario(text: &str) -> Scenario {
    Scenario::parse(text).unwrap()
}

fn arena(keys: f64, stake: f64) -> Arena {
    let scaled = scenario(include_str!("../../../../../scenarios/scaled.toml"));
    Arena::new(&scaled, 4, keys, stake).unwrap()
}

/// A long line of descent, with no selection.
fn lineage(arena: &Arena, length: usize) -> Vec<Strategy> {
    let mut mutator = Mutator { arena, rng: &mut ChaCha8Rng::seed_from_u64(0) };
    let mut line = vec![mutator.fresh()];
    while line.len() < length {
        let other = mutator.fresh();
        line.push(mutator.child(line.last().unwrap(), &other));
    }
    line
}

/// Each of three tactics adds 0.4 s, and luck adds up to 1 s.
fn formula(scenario: &Scenario) -> Outcome {
    let tactics = scenario.adversaries.iter().flat_map(|adversary| &adversary.tactics);
    let names: BTreeSet<_> = tactics.map(|tactic| name_of(tactic.behaviour)).collect();
    let harmful = HARMFUL.iter().filter(|&&name| names.contains(name)).count();
    let mut hasher = DefaultHasher::new();
    format!("{scenario:?}").hash(&mut hasher);
    let luck_s: f64 = ChaCha8Rng::seed_from_u64(hasher.finish()).random();
    Outcome { blocks_s: vec![1.5 + 0.4 * harmful as f64 + luck_s], ..Outcome::default() }
}

const HARMFUL: [&str; 3] = ["lie:queue-ms", "mute:stops", "play-dead"];

#[test]
fn attackers_keep_their_shares_and_each_strategy_can_be_written_out() {
    for (keys, stake) in [(1.0 / 3.0, 1.0 / 3.0), (0.5, 0.1)] {
        let arena = arena(keys, stake);
        let line = lineage(&arena, 600);
        for strategy in line.iter().step_by(5) {
            let written = arena.scenario(strategy, 1);
            assert_eq!(scenario(&written.to_toml()), written);
            let Ok(plan) = Plan::resolve(&written, Overrides::default()) else { continue };
            let all = &plan.validators;
            let bad: Vec<_> = all.iter().filter(|v| v.adversary.is_some()).collect();
            assert!(bad.len() == strategy.keys() && bad.len() as f64 <= keys * all.len() as f64);
            let [theirs, total] =
                [bad.iter().map(|v| v.stake).sum::<u64>(), all.iter().map(|v| v.stake).sum()];
            assert!((0.9 * strategy.stake..=stake).contains(&(theirs as f64 / total as f64)));
            assert!(bad.iter().all(|v| v.link.up_bps <= 125_000_000));
        }
        assert!(line.iter().any(|s| s.keys() < 20 && s.stake == stake), "a few rich keys");
        assert!(line.iter().any(|s| s.keys() > 40 && s.stake < stake / 5.0), "many poor ones");
        assert!(line.iter().any(|s| s.teams.len() > 1));
        let names: BTreeSet<_> = line.iter().flat_map(Strategy::names).collect();
        assert!(["turns", "fills-lanes", "declared"].iter().all(|&name| names.contains(name)));
    }
}

#[test]
fn what_is_barred_is_never_drawn() {
    let arena = arena(0.1, 0.1).without(vec!["lie".into(), "fills-lanes".into()]);
    let names: BTreeSet<_> = lineage(&arena, 600).iter().flat_map(Strategy::names).collect();
    assert!(names.iter().all(|name| !name.starts_with("lie") && name != "fills-lanes"));
    assert!(names.contains("flood:old-block"));
}

#[test]
fn a_known_attack_is_fitted_to_the_attackers_share() {
    let third = scenario(include_str!("../../../../../scenarios/attack-third.toml"));
    let strategy = arena(0.1, 0.1).adapt(&third).unwrap();
    assert_eq!(Vec::from_iter(strategy.teams.iter().map(|team| team.keys)), [19, 6]);
    assert_eq!(strategy.teams[1].tactics, third.adversaries[1].tactics);
}

#[test]
fn three_tactics_that_each_add_less_than_luck_does_are_brought_together() {
    for seed in 0..3 {
        let search = Search::new(arena(0.1, 0.1), seed);
        (0..2500).for_each(|_| _ = search.step(formula));
        let leader = search.leaders(1).remove(0);
        assert!(HARMFUL.iter().all(|&name| leader.names().contains(name)), "{leader:?}");
    }
}

#[test]
fn a_find_is_judged_only_on_seeds_that_did_not_choose_it() {
    let search = Search::new(arena(0.1, 0.1), 0);
    let raced: BTreeSet<_> = (0..200).map(|_| search.step(formula).seed).collect();
    let leader = search.leaders(1).remove(0);
    assert!(search.find(&leader).runs.is_empty());
    for seed in search.untried(&leader, 3) {
        assert!(!raced.contains(&seed));
        search.try_out(leader.clone(), seed, formula);
    }
    assert_eq!((search.find(&leader).runs.len(), search.untried(&leader, 4).len()), (3, 1));
}

#[test]
fn a_search_goes_on_from_its_log_and_repeats_no_run() {
    let folder = tempfile::tempdir().unwrap();
    let open = |process| Log::open(folder.path(), "tag".into(), process).unwrap();
    let (first, mut log) = (Search::new(arena(0.1, 0.1), 0), open(0));
    let trials: Vec<_> = (0..100).map(|_| first.step(formula)).collect();
    trials.iter().for_each(|trial| log.append(trial).unwrap());
    std::fs::write(folder.path().join("tag-killed.jsonl"), "{\"strategy\":").unwrap();

    let (second, mut resumed) = (Search::new(arena(0.1, 0.1), 1), open(1));
    resumed.news().unwrap().into_iter().for_each(|(_, trial)| second.record(trial));
    assert_eq!(second.leaders(3), first.leaders(3));
    for new in (0..100).map(|_| second.step(formula)) {
        assert!(!trials.iter().any(|old| (&old.strategy, old.seed) == (&new.strategy, new.seed)));
    }
    log.append(&trials[0]).unwrap();
    assert_eq!([resumed.news().unwrap().len(), resumed.news().unwrap().len()], [1, 0]);
}

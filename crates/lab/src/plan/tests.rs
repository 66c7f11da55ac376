//! Plans keep the scenario's word, and mistakes in a scenario are named.

use std::path::{Path, PathBuf};

use super::*;

const NETWORK: &str = r#"
[validators]
count = 40
classes = [{ name = "slow", share = 0.25, mbps = 10 }, { name = "fast", mbps = [20, 50] }]
"#;

fn resolve(more: &str) -> Result<Plan, Error> {
    Plan::resolve(&Scenario::parse(&format!("{NETWORK}{more}"))?, Overrides::default())
}

fn scenarios() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")
}

fn shipped(name: &str, seed: u64) -> Plan {
    let scenario = Scenario::load(&scenarios().join(name)).unwrap();
    Plan::resolve(&scenario, Overrides { seed: Some(seed), blocks: None }).unwrap()
}

fn taking(plan: &Plan, action: Action) -> Vec<&Step> {
    plan.steps.iter().filter(|step| step.action == action).collect()
}

#[test]
fn every_shipped_scenario_resolves_with_live_proposers() {
    let dirs = [
        "",
        "attacks",
        "faults",
        "few",
        "followers",
        "items",
        "links",
        "load",
        "overload",
        "proposers",
    ]
    .map(|dir| scenarios().join(dir).read_dir().unwrap());
    let paths = dirs.into_iter().flatten().map(|entry| entry.unwrap().path());
    let files = paths.filter(|path| path.extension().is_some_and(|ending| ending == "toml"));
    let loaded =
        files.map(|path| Scenario::load(&path).unwrap_or_else(|e| panic!("{path:?}: {e}")));
    for scenario in loaded.chain([Scenario::demonstration(2)]) {
        let plan = Plan::resolve(&scenario, Overrides::default()).unwrap();
        assert!(plan.steps.is_sorted_by_key(|step| step.at), "{}", plan.name);
        for block in &plan.blocks {
            let proposer = &plan.validators[block.proposer];
            let mut condition = Condition::new(proposer.link);
            let earlier = plan.steps.iter().filter(|step| step.at <= block.at);
            earlier
                .filter(|s| s.validator == block.proposer)
                .for_each(|s| condition.apply(s.action));
            let mut listed = scenario.blocks.list.iter();
            let by_attacker =
                scenario.blocks.by_attackers.is_some_and(|it| {
                    block.seat + it.per_slot >= scenario.blocks.proposers_per_slot
                }) || listed.any(|b| b.by_attacker && b.slot + plan.first_slot == block.slot);
            assert!(condition.is_live(), "{}", plan.name);
            assert_eq!(proposer.adversary.is_some(), by_attacker, "{}", plan.name);
            assert_eq!(
                plan.proposer_under(plan.epoch_of(block), plan.turn_of(block)),
                block.proposer
            );
            assert_eq!(plan.schedule[plan.turn_of(block)] != block.proposer, block.superseded);
        }
    }
}

#[test]
fn the_seed_settles_everything() {
    let plan = shipped("scaled-storm.toml", 1);
    assert_eq!(plan, shipped("scaled-storm.toml", 1));
    assert_ne!(plan.validators, shipped("scaled-storm.toml", 2).validators);
    assert_eq!(plan.validators, shipped("scaled.toml", 1).validators);
    assert_ne!(plan.blocks[0].bytes(0), plan.blocks[1].bytes(0));
    assert_eq!(plan, serde_json::from_str(&serde_json::to_string(&plan).unwrap()).unwrap());
}

#[test]
fn a_storm_is_as_the_standard_defines_it() {
    for seed in 0..5 {
        let plan = shipped("tidewater-storm.toml", seed);
        let slowest = |v: usize| plan.validators[v].link.up_bps == 100_000_000;
        assert_eq!((0..1_000).filter(|&v| slowest(v)).count(), 250);
        assert!(plan.blocks.iter().filter(|block| slowest(block.proposer)).count() >= 5);
        let kills = taking(&plan, Action::Kill);
        assert_eq!((kills.len(), plan.blocks.len()), (300, 20));
        assert!(kills.iter().all(|kill| kill.at + plan.slot_length() == plan.blocks[0].at));
        // Frankfurt to Sydney, one way.
        assert_eq!(plan.network.one_way[0][7], Duration::from_micros(125_500));
    }
}

#[test]
fn an_event_can_strike_every_other_proposer_shortly_before_its_block() {
    let event = "every_proposer = 2\nat_s = -3\njitter_s = 2\ndo = { falsify-uplink = [2, 3] }";
    let plan = resolve(&format!("[blocks]\ncount = 4\n[[events]]\n{event}")).unwrap();
    let steps = plan.steps.iter().filter(|step| matches!(step.action, Action::Falsify { .. }));
    assert_eq!(steps.clone().count(), 2);
    for (step, block) in steps.zip([&plan.blocks[1], &plan.blocks[3]]) {
        assert_eq!(step.validator, block.proposer);
        assert!((1.0..=3.0).contains(&(block.at - step.at).as_secs_f64()));
        assert!(matches!(step.action, Action::Falsify { up: 2.0..=3.0, down: 1.0 }));
    }
}

#[test]
fn a_repeated_event_draws_afresh_for_every_block() {
    let plan = shipped("tidewater-crash.toml", 0);
    let silent = |block: &Block| -> Vec<_> {
        let steps = taking(&plan, Action::BlackHole).into_iter();
        steps.filter(|step| step.at == block.at).map(|step| step.validator).collect()
    };
    assert!(plan.blocks.iter().all(|block| silent(block).len() == 300));
    assert_ne!(silent(&plan.blocks[0]), silent(&plan.blocks[1]));
    assert_eq!(taking(&plan, Action::Heal).len(), 20 * 300);
}

#[test]
fn a_rollback_has_its_snapshot_from_before_the_outage() {
    let event = "do = 'kill'\nwho = { list = [3] }\nat_s = 20\nfor_s = 5\ndisk = 'rolled-back'";
    let plan = resolve(&format!("[[events]]\n{event}")).unwrap();
    let steps = plan.steps.iter().take(3).map(|step| (step.at.as_secs(), step.action));
    let restart = Action::Restart(DiskState::RolledBack);
    assert!(steps.eq([(14, Action::SnapshotDisk), (26, Action::Kill), (31, restart)]));
}

#[test]
fn explicit_lists_are_taken_as_written() {
    let text = r#"
        validators.list = [
            { up_mbps = 5, down_mbps = 50, declared_up_mbps = 20, region = "b", access_ms = 3 },
            { up_mbps = 9, down_mbps = 9, region = "a", stake = 7 },
        ]
        network.regions = [
            { name = "a", share = 1, rtt_ms = [2, 100] },
            { name = "b", share = 1, rtt_ms = [100, 2] },
        ]
        blocks.list = [{ slot = 2, proposer = 1, size_mb = 0.000123, offset_s = 0.5 }]
    "#;
    let plan = Plan::resolve(&Scenario::parse(text).unwrap(), Overrides::default()).unwrap();
    assert_eq!(plan.validators[0].declared, Some(Link::from_mbps(20.0, 50.0)));
    assert_eq!(plan.delay(0, 1), Duration::from_millis(53));
    let [block] = &plan.blocks[..] else { panic!("{:?}", plan.blocks) };
    assert_eq!((block.proposer, block.size_bytes, block.at.as_secs_f64()), (1, 123, 18.5));
}

#[test]
fn partitions_lose_what_they_say() {
    let main = Condition::new(Link::from_mbps(1.0, 1.0));
    for (direction, hears, is_heard) in [
        (Direction::Both, false, false),
        (Direction::Inbound, false, true),
        (Direction::Outbound, true, false),
    ] {
        let mut cut = main;
        cut.apply(Action::Partition { side: 1, direction });
        assert_eq!((main.reaches(&cut), cut.reaches(&main)), (hears, is_heard));
        assert!(cut.reaches(&cut) && !cut.is_live());
    }
}

#[test]
fn loss_in_bursts_keeps_its_rate() {
    let loss = Loss { rate: 0.05, burst: 20.0, ..Loss::default() };
    let (enter, leave) = (loss.chance(false), 1.0 - loss.chance(true));
    assert!((enter / (enter + leave) - 0.05).abs() < 1e-12 && (leave - 0.05).abs() < 1e-12);
}

#[test]
fn real_links_are_of_every_kind_and_otherwise_those_of_scaled() {
    let plan = shipped("real-links.toml", 1);
    let mut kinds = [0; 3];
    for (validator, usual) in plan.validators.iter().zip(shipped("scaled.toml", 1).validators) {
        assert_eq!((validator.link, validator.declared), (usual.link, None));
        match validator.queues.unwrap().up {
            Queue::DropTail(depth) if (5..=1000).contains(&depth.as_millis()) => kinds[0] += 1,
            Queue::Policer(burst) if (10..=500).contains(&burst.as_millis()) => kinds[1] += 1,
            Queue::FqCodel { .. } => kinds[2] += 1,
            other => panic!("{other:?} is out of range"),
        }
    }
    assert!(kinds.iter().all(|&count| count > 60), "{kinds:?}");
    assert_eq!(plan, serde_json::from_str(&serde_json::to_string(&plan).unwrap()).unwrap());
}

#[test]
fn wrong_hints_are_as_often_below_their_geometric_mean_as_above() {
    let validators = shipped("wrong-hints.toml", 1).validators;
    let factors =
        validators.iter().map(|v| v.declared.unwrap().up_bps as f64 / v.link.up_bps as f64);
    assert!(factors.clone().all(|factor| (0.1..=20.0).contains(&factor)));
    assert!(factors.filter(|factor| factor * factor < 2.0).count().abs_diff(125) < 25);
}

#[test]
fn a_declared_rate_that_no_roster_takes_becomes_the_nearest_that_one_does() {
    let text =
        "[validators]\ncount = 4\nclasses = [{ up_mbps = 0.5, down_mbps = 5, declared = 0.1 }]";
    let plan = Plan::resolve(&Scenario::parse(text).unwrap(), Overrides::default()).unwrap();
    crate::chain::Chain::of(&plan);
    let line = crate::chain::Chain::validator(&plan, 0, "simulated:1".into());
    assert_eq!((line.up_mbps, line.down_mbps), (Some(0.1), Some(0.5)));
}

#[test]
fn a_site_is_neighbours_behind_a_share_of_their_sum() {
    let plan = shipped("shared-links.toml", 1);
    let (sites, paths) = plan.network.bottlenecks.split_at(4);
    let mut sharing = std::collections::BTreeSet::<usize>::new();
    for site in sites {
        let Carries::From(members) = &site.carries else { panic!("{site:?} is no uplink") };
        let validators = || members.iter().map(|&v| &plan.validators[v]);
        assert!(site.bps.abs_diff(validators().map(|v| v.link.up_bps).sum::<u64>() / 4) <= 1);
        assert!(validators().all(|v| v.region == plan.validators[members[0]].region));
        sharing.extend(members);
    }
    assert_eq!(sharing.len(), 80);
    let path = |from, to| Bottleneck { bps: 150_000_000, carries: Carries::Between { from, to } };
    assert_eq!(paths, [path(0, 3), path(3, 0)]);
}

#[test]
fn shifts_recur_until_the_last_block_in_one_direction_each_and_reach_proposers() {
    let plan = shipped("shifting-links.toml", 0);
    let shifts = [(2.0, 1.0), (0.5, 1.0), (1.0, 2.0), (1.0, 0.5)];
    let steps = shifts.map(|(up, down)| taking(&plan, Action::ScaleLink { up, down }));
    assert!(steps.iter().all(|steps| steps.len() > 10));
    for (at_s, count) in [(30, 26), (60, 26), (90, 25), (120, 25), (150, 0)] {
        assert_eq!(steps.iter().flatten().filter(|step| step.at.as_secs() == at_s).count(), count);
    }
    let proposes_later =
        |step: &&Step| plan.blocks.iter().any(|b| b.proposer == step.validator && b.at >= step.at);
    assert!(steps[1].iter().any(proposes_later), "no proposer's uplink is halved");
}

#[test]
fn for_s_undoes_a_change_in_one_direction() {
    let plan = resolve("[[events]]\ndo.scale-uplink = 0.25\nwho.list = [3]\nfor_s = 1").unwrap();
    let before = plan.validators[3].link;
    let mut condition = Condition::new(before);
    let mut steps = plan.steps.iter().filter(|step| step.validator == 3);
    condition.apply(steps.next().unwrap().action);
    assert!(condition.link.up_bps.abs_diff(before.up_bps / 4) <= 1);
    condition.apply(steps.next().unwrap().action);
    assert!(condition.link.up_bps.abs_diff(before.up_bps) <= 2);
    assert_eq!(condition.link.down_bps, before.down_bps);
}

#[test]
fn mistakes_are_named() {
    for (more, expected) in [
        ("[network]\njiter_ms = 1", "unknown field `jiter_ms`"),
        ("[network]\nregions = 'earth'", "\"none\", \"world\" or a list"),
        ("[network]\nregions = [{ name = 'a', share = 1 }]", "missing field `rtt_ms`"),
        ("[network]\nloss.rate = 5", "`network.loss.rate` is 5; it must be between 0 and 0.5"),
        ("[network]\nqueues = [{ policer-ms = [50, 10] }]", "`network.queues` is 10"),
        ("[network]\nsites = [{ share = 1, size = 2 }]", "`network.sites[0].uplink` is missing"),
        ("[network]\nthin_paths = [{ between = ['a', 'b'], mbps = 1 }]", "between` is \"a\""),
        ("[blocks]\nsize_mb = nan", "`blocks.size_mb` is NaN"),
        ("[blocks]\nlist = [{ slot = 0, proposer = 40 }]", "`blocks.list[0].proposer` is 40"),
        ("[[events]]\ndo = 'kil'", "unknown variant `kil`"),
        ("[[events]]\ndo = 'kill'\nwho.class = 'home'", "must be one of [\"fast\", \"slow\"]"),
        ("[[events]]\ndo = 'kill'\nwho.share = 0.001", "`events[0].who` chooses no validator"),
        ("[[events]]\ndo = 'pause'\ndisk = 'emptied'", "`events[0].disk` needs a node to come"),
        ("[[events]]\ndo = 'kill'", "no live, honest validator to propose in slot 0"),
    ] {
        let error = resolve(more).unwrap_err().to_string();
        assert!(error.contains(expected), "{more}: {error}");
    }
}

#[test]
fn the_example_in_the_guide_resolves() {
    let guide = std::fs::read_to_string(scenarios().join("../docs/scenarios.md")).unwrap();
    let example = guide.split("```").find_map(|part| part.strip_prefix("toml")).unwrap();
    Plan::resolve(&Scenario::parse(example).unwrap(), Overrides::default()).unwrap();
}

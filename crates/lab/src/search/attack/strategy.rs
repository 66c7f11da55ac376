//! All that the attackers choose, and the scenario that it makes of an honest network.

use std::collections::BTreeSet;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use swell_protocol::{BYTES_PER_MBIT, LinkRates};

use crate::scenario::{
    Adversary, Amount, Behaviour, Block, Class, Declared, Group, Scenario, Stake, Tactic,
};

/// The class of the attackers' validators.
const CLASS: &str = "bad";
/// Attackers' links are at most this many times faster than the slowest honest one.
pub(super) const MAX_SPEED: f64 = 10.0;
/// A run goes on for this long after its last block.
pub(super) const TAIL_S: f64 = 10.0;

/// The network that is attacked, and the limits that the attackers must keep.
#[derive(Clone, Debug, Serialize)]
pub struct Arena {
    /// It has no attackers.
    pub(super) honest: Scenario,
    pub(super) max_keys: usize,
    pub(super) max_stake: f64,
    /// The [names](Strategy::names) of what they may not do.
    pub(super) barred: Vec<String>,
    slowest_mbps: f64,
}

/// One way to attack an [`Arena`].
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
pub struct Strategy {
    /// The attackers' share of all stake, which they split evenly over their keys.
    pub stake: f64,
    /// Their links, as a multiple of the slowest honest one.
    pub speed: f64,
    /// What the roster says of those links, as a multiple of the truth.
    pub declared: Option<f64>,
    /// See [`Class::fills_lanes`].
    pub fills_lanes: Option<f64>,
    /// Their keys, by what those do.
    pub teams: Vec<Team>,
    /// The slots in which one of them proposes.
    pub turns: Vec<Block>,
}

/// Attackers that follow the same tactics.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
pub struct Team {
    /// How many validators it has.
    pub keys: usize,
    /// What each of them does.
    pub tactics: Vec<Tactic>,
}

impl Arena {
    /// The network of a scenario, with `blocks` blocks and without its attackers. New ones may have
    /// these shares of the keys and of the stake.
    pub fn new(scenario: &Scenario, blocks: usize, keys: f64, stake: f64) -> anyhow::Result<Self> {
        let mut honest = scenario.clone();
        honest.adversaries.clear();
        honest.blocks.list.retain(|block| !block.by_attacker);
        honest.blocks.count = Some(blocks);
        honest.tail_s = Some(TAIL_S);
        let validators = &mut honest.validators;
        validators.classes.retain(|class| class.name != CLASS);
        let classes = &validators.classes;
        ensure!(
            classes.iter().any(|class| class.share.is_none()),
            "the attackers need room; give the scenario a class of validators with no `share`"
        );
        let is_equal =
            validators.stake == Stake::Equal && classes.iter().all(|c| c.stake.is_none());
        ensure!(is_equal, "honest validators need equal stakes; remove `stake` from the scenario");
        let taken: f64 = classes.iter().filter_map(|class| class.share).sum();
        ensure!(taken + keys <= 1.0, "the scenario's classes leave no room for so many attackers");
        ensure!(0.0 < stake && stake < 1.0, "give a share of the stake between 0 and 1");
        let max_keys = (keys * validators.count as f64 + 1e-9) as usize;
        ensure!(max_keys > 0, "that share of the keys is not one validator; raise it");
        let uplinks = classes.iter().filter_map(|class| class.up_mbps.or(class.mbps));
        let slowest_mbps = uplinks.map(|mbps| mbps.bounds()[0]).reduce(f64::min);
        let slowest_mbps = slowest_mbps.context("the scenario's classes have no rates")?;
        Ok(Self { honest, max_keys, max_stake: stake, barred: Vec::new(), slowest_mbps })
    }

    /// Bars all whose [name](Strategy::names) begins with one of these.
    pub fn without(self, barred: Vec<String>) -> Self {
        Self { barred, ..self }
    }

    pub(super) fn blocks(&self) -> usize {
        self.honest.blocks.count.unwrap_or_default()
    }

    /// Whether a strategy keeps every limit.
    pub fn allows(&self, strategy: &Strategy) -> bool {
        let is_barred = |name: &String| self.barred.iter().any(|barred| name.starts_with(barred));
        let slots: BTreeSet<_> = strategy.turns.iter().map(|turn| turn.slot as usize).collect();
        let own_turns = (strategy.stake * self.blocks() as f64).ceil() as usize;
        let declared_mbps = strategy.declared.unwrap_or(1.0) * strategy.speed * self.slowest_mbps;
        (1..=self.max_keys).contains(&strategy.keys())
            && LinkRates::PLAUSIBLE.contains(&(declared_mbps * BYTES_PER_MBIT))
            && strategy.stake <= self.max_stake
            && strategy.speed <= MAX_SPEED
            && strategy.teams.iter().all(|team| team.keys > 0 && !team.tactics.is_empty())
            && slots.len() == strategy.turns.len()
            && slots.len() <= own_turns.min(self.blocks() - 1)
            && slots.iter().all(|&slot| slot < self.blocks())
            && !strategy.names().iter().any(is_barred)
            && self.scenario(strategy, 0).validate().is_ok()
    }

    /// The network under this attack.
    pub fn scenario(&self, strategy: &Strategy, seed: u64) -> Scenario {
        let mut scenario = Scenario { seed, ..self.honest.clone() };
        let (keys, all) = (strategy.keys() as f64, scenario.validators.count as f64);
        let weight = strategy.stake / (1.0 - strategy.stake) * (all - keys) / keys;
        let class = Class {
            name: CLASS.into(),
            share: Some(keys / all),
            mbps: Some(Amount::Fixed(strategy.speed * self.slowest_mbps)),
            declared: Some(match strategy.declared {
                Some(times) => Declared::Times(Amount::Fixed(times)),
                None => Declared::Truly(false),
            }),
            stake: Some((weight * 1e4).floor() / 1e4),
            fills_lanes: strategy.fills_lanes,
            ..Class::default()
        };
        scenario.validators.classes.insert(0, class);
        scenario.adversaries.extend(strategy.teams.iter().map(|team| Adversary {
            who: Group { class: Some(CLASS.into()), count: Some(team.keys), ..Group::default() },
            behaviours: Vec::new(),
            tactics: team.tactics.clone(),
            against: None,
        }));
        scenario.blocks.list.extend(strategy.turns.iter().cloned());
        scenario
    }

    /// What a scenario's attackers do, made to fit here, if it can be. They share all the keys allowed.
    pub fn adapt(&self, scenario: &Scenario) -> Option<Strategy> {
        let class = scenario.validators.classes.iter().find(|class| class.name == CLASS);
        let all =
            class.and_then(|class| class.share).unwrap_or(1.0) * scenario.validators.total() as f64;
        let mut left = self.max_keys;
        let teams = scenario.adversaries.iter().map(|adversary| {
            let share = adversary.who.count.map(|count| count as f64 / all).or(adversary.who.share);
            let keys = left.min((share.unwrap_or(1.0) * self.max_keys as f64).round() as usize);
            left -= keys;
            let dealt = adversary.behaviours.iter().take(1);
            let dealt = dealt.map(|&behaviour| Tactic { behaviour, ..Tactic::default() });
            Team { keys, tactics: dealt.chain(adversary.tactics.iter().cloned()).collect() }
        });
        let turns = scenario.blocks.list.iter().filter(|block| block.by_attacker);
        let turns = turns.filter(|block| (block.slot as usize) < self.blocks());
        let own_turns = (self.max_stake * self.blocks() as f64).ceil() as usize;
        let strategy = Strategy {
            stake: self.max_stake,
            speed: MAX_SPEED,
            declared: None,
            fills_lanes: class.and_then(|class| class.fills_lanes),
            teams: teams.filter(|team| team.keys > 0).collect(),
            turns: turns.take(own_turns).cloned().collect(),
        };
        self.allows(&strategy).then_some(strategy)
    }
}

impl Strategy {
    /// How many validators attack.
    pub fn keys(&self) -> usize {
        self.teams.iter().map(|team| team.keys).sum()
    }

    /// Every team's tactics.
    pub fn tactics(&self) -> impl Iterator<Item = &Tactic> {
        self.teams.iter().flat_map(|team| &team.tactics)
    }

    /// What it does, without the numbers: `withhold`, `lie:queue-ms`, `fills-lanes`, `turns` and so on.
    pub fn names(&self) -> BTreeSet<String> {
        let others = [
            self.fills_lanes.map(|_| "fills-lanes"),
            self.declared.map(|_| "declared"),
            self.turns.first().map(|_| "turns"),
        ];
        let tactics = self.tactics().map(|tactic| name_of(tactic.behaviour));
        tactics.chain(others.into_iter().flatten().map(String::from)).collect()
    }

    /// How many choices it takes to describe.
    pub(super) fn size(&self) -> usize {
        let parts = |t: &Tactic| 1 + usize::from(t.from_s.or(t.until_s).is_some());
        self.tactics().map(parts).sum::<usize>()
            + self.turns.len()
            + self.declared.iter().chain(&self.fills_lanes).count()
    }
}

/// A behaviour's words in a scenario file, without its numbers.
pub(super) fn name_of(behaviour: Behaviour) -> String {
    let word = |value: &Value| value.as_str().map(|word| format!(":{word}"));
    match serde_json::to_value(behaviour).expect("a behaviour is plain data") {
        Value::Object(one) => (one.into_iter())
            .map(|(name, rest)| {
                let mut inner = rest.as_object().into_iter().flat_map(|fields| fields.values());
                name + &word(&rest).or_else(|| inner.find_map(word)).unwrap_or_default()
            })
            .collect(),
        plain => plain.as_str().unwrap_or_default().to_owned(),
    }
}

//! The search for attacks: it changes the attackers' whole strategy, to make honest blocks later.
//!
//! | module | what it does |
//! |---|---|
//! | `strategy` | what attackers choose, their limits, and the scenario that results |
//! | `mutate` | draws a strategy, and changes one |
//! | `race` | decides which strategies get more seeds, and which become parents |
//! | `log` | keeps every run, so that a search can be resumed, and shared among machines |
//! | `command` | `swell attack` |
//!
//! The figures that it reports are from seeds that played no part in choosing the strategy.

mod command;
mod log;
mod mutate;
mod race;
mod strategy;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::sync::Mutex;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use serde_json::Value;

pub use self::command::{Args, run};
use self::race::Race;
use self::strategy::TAIL_S;
pub use self::strategy::{Arena, Strategy, Team};
use crate::scenario::Scenario;

/// Finds are tested on seeds from here on, which the race never uses.
const FRESH_SEEDS: u64 = 1000;
/// Two strategies are one find if they have more than this share of their names in common.
const ALIKE: f64 = 0.6;

/// What one run came to.
#[derive(Clone, Debug, Default, PartialEq, Deserialize, Serialize)]
pub struct Outcome {
    /// The p99 of each honest block, in seconds. One that never came, or took longer, counts as 10 s.
    pub blocks_s: Vec<f64>,
    /// How many blocks some validator never got.
    pub lost: u64,
    /// The promises that were broken.
    pub broken: Vec<String>,
}

impl Outcome {
    /// From a [`Summary`](crate::summary::Summary) in JSON.
    pub fn of(summary: &Value) -> Self {
        let blocks = summary["per_block"].as_array().into_iter().flatten();
        let timed = blocks.filter(|block| !block["floor_s"].is_null());
        let promises = summary["promises"].as_object().into_iter().flatten();
        let broken = promises.filter(|(_, status)| *status == "broken");
        Self {
            blocks_s: timed.map(|b| b["p99_s"].as_f64().unwrap_or(TAIL_S).min(TAIL_S)).collect(),
            lost: summary["lost_blocks"].as_u64().unwrap_or(0),
            broken: broken.map(|(id, _)| id.clone()).collect(),
        }
    }

    /// The time of the slowest block.
    pub fn worst_s(&self) -> f64 {
        self.blocks_s.iter().copied().fold(0.0, f64::max)
    }

    /// What the attackers try to raise: halfway between the mean block and the worst. The worst
    /// sets the p99 of a chain, and the mean shows a small gain sooner.
    pub fn harm_s(&self) -> f64 {
        let mean_s = self.blocks_s.iter().sum::<f64>() / self.blocks_s.len().max(1) as f64;
        (mean_s + self.worst_s()) / 2.0
    }
}

/// One run of one strategy.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Trial {
    /// What the attackers did.
    pub strategy: Strategy,
    /// The scenario's seed.
    pub seed: u64,
    /// What came of it.
    pub outcome: Outcome,
}

/// A harmful strategy, with its runs on fresh seeds.
#[derive(Debug)]
pub struct Find {
    /// What the attackers do.
    pub strategy: Strategy,
    /// Each seed, with its outcome.
    pub runs: Vec<(u64, Outcome)>,
}

impl Find {
    /// The mean harm of those runs.
    pub fn harm_s(&self) -> f64 {
        self.runs.iter().map(|(_, run)| run.harm_s()).sum::<f64>() / self.runs.len() as f64
    }
}

/// A search that is under way. Any number of threads may take its steps.
pub struct Search {
    arena: Arena,
    state: Mutex<(Race, ChaCha8Rng)>,
}

impl Search {
    /// A search that knows nothing yet. On one thread, its `seed` settles all that it does.
    pub fn new(arena: Arena, seed: u64) -> Self {
        Self { arena, state: Mutex::new((Race::default(), ChaCha8Rng::seed_from_u64(seed))) }
    }

    fn with_race<T>(&self, call: impl FnOnce(&mut Race, &mut ChaCha8Rng) -> T) -> T {
        let (race, rng) = &mut *self.state.lock().expect("nothing panics under this lock");
        call(race, rng)
    }

    /// Has a strategy tried before any that is drawn, if the arena allows it.
    pub fn suggest(&self, strategy: &Strategy) {
        if self.arena.allows(strategy) {
            self.with_race(|race, _| race.enter(strategy));
        }
    }

    /// Takes in a run that was made earlier, or elsewhere.
    pub fn record(&self, trial: Trial) {
        self.with_race(|race, _| race.record(trial));
    }

    /// Makes the run that is most worth making now.
    pub fn step(&self, simulate: impl Fn(&Scenario) -> Outcome) -> Trial {
        let (strategy, seed) = self.with_race(|race, rng| race.next(&self.arena, rng));
        self.try_out(strategy, seed, simulate)
    }

    /// Makes one run.
    pub fn try_out(
        &self,
        strategy: Strategy,
        seed: u64,
        simulate: impl Fn(&Scenario) -> Outcome,
    ) -> Trial {
        let outcome = simulate(&self.arena.scenario(&strategy, seed));
        let trial = Trial { strategy, seed, outcome };
        self.record(trial.clone());
        trial
    }

    /// The most harmful strategies so far that are not alike.
    pub fn leaders(&self, count: usize) -> Vec<Strategy> {
        let is_alike = |a: &BTreeSet<String>, b: &BTreeSet<String>| {
            a.intersection(b).count() as f64 > ALIKE * a.union(b).count() as f64
        };
        let mut leaders: Vec<Strategy> = Vec::new();
        self.with_race(|race, _| {
            for strategy in race.leaders().map(|entrant| &entrant.strategy) {
                if leaders.len() < count
                    && !leaders.iter().any(|other| is_alike(&other.names(), &strategy.names()))
                {
                    leaders.push(strategy.clone());
                }
            }
        });
        leaders
    }

    /// The first `count` fresh seeds on which a strategy has yet to be [tried](Self::try_out).
    pub fn untried(&self, strategy: &Strategy, count: u64) -> Vec<u64> {
        let runs = self.find(strategy).runs;
        let seeds = FRESH_SEEDS..FRESH_SEEDS + count;
        seeds.filter(|seed| runs.iter().all(|(tried, _)| tried != seed)).collect()
    }

    /// What a strategy has done on fresh seeds.
    pub fn find(&self, strategy: &Strategy) -> Find {
        let runs = self.with_race(|race, _| {
            let place = race.enter(strategy);
            let fresh = race.entrants[place].outcomes.range(FRESH_SEEDS..);
            fresh.map(|(&seed, outcome)| (seed, outcome.clone())).collect()
        });
        Find { strategy: strategy.clone(), runs }
    }
}

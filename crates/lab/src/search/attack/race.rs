//! Which strategy to run next, and on which seed.
//!
//! One run is mostly noise, and the worst of many single runs is only the luckiest. So strategies
//! climb a ladder, by asynchronous successive halving (Li and others, 2020): all run on the same
//! seeds, and only the most harmful third of each rung gets the seeds of the next. Parents come
//! mostly from the high rungs.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::mutate::Mutator;
use super::strategy::{Arena, Strategy};
use super::{Outcome, Trial};

/// How many seeds a strategy has on each rung.
const RUNGS: [u64; 4] = [1, 2, 4, 8];
/// One in this many goes on to the next rung.
const PROMOTED: usize = 3;
/// No more than this many of a rung do. Otherwise a long search would spend its time on the middling.
const MAX_PROMOTED: usize = 24;
/// So many strategies are drawn afresh before any is a parent, and this share of the later ones.
const FIRST_FRESH: usize = 24;
const LATER_FRESH: f64 = 0.25;
/// What each further choice must add to the harm, in seconds, so that useless tactics drop out.
const PRICE_S: f64 = 0.005;

pub(super) struct Entrant {
    pub strategy: Strategy,
    pub outcomes: BTreeMap<u64, Outcome>,
    /// The seeds that have been run, or are running.
    started: BTreeSet<u64>,
    /// Its score on each rung that it has completed.
    scores: Vec<f64>,
    /// Another process drew it, and is left to promote it. Otherwise all would make the same runs.
    is_foreign: bool,
}

#[derive(Default)]
pub(super) struct Race {
    pub entrants: Vec<Entrant>,
    places: HashMap<String, usize>,
}

impl Race {
    /// A strategy's place in the list, to which it is added if it is new.
    pub fn enter(&mut self, strategy: &Strategy) -> usize {
        let key = serde_json::to_string(strategy).expect("a strategy is plain data");
        *self.places.entry(key).or_insert_with(|| {
            let (outcomes, started, scores, is_foreign) = Default::default();
            self.entrants.push(Entrant {
                strategy: strategy.clone(),
                outcomes,
                started,
                scores,
                is_foreign,
            });
            self.entrants.len() - 1
        })
    }

    /// Takes in a run of another process that is searching now.
    pub fn hear(&mut self, trial: Trial) {
        let known = self.entrants.len();
        self.record(trial);
        self.entrants[known..].iter_mut().for_each(|new| new.is_foreign = true);
    }

    pub fn record(&mut self, Trial { strategy, seed, outcome }: Trial) {
        let place = self.enter(&strategy);
        let entrant = &mut self.entrants[place];
        entrant.started.insert(seed);
        entrant.outcomes.insert(seed, outcome);
        let score = |seeds: u64| {
            let harms = (0..seeds).map(|seed| entrant.outcomes.get(&seed).map(Outcome::harm_s));
            Some(harms.sum::<Option<f64>>()? / seeds as f64 - PRICE_S * strategy.size() as f64)
        };
        entrant.scores = RUNGS.into_iter().map_while(score).collect();
    }

    /// Those that have completed a rung, the most harmful first.
    fn ranking(&self, rung: usize) -> Vec<usize> {
        let score = |place: usize| self.entrants[place].scores.get(rung).copied();
        let mut scored: Vec<_> =
            (0..self.entrants.len()).filter_map(|place| Some((score(place)?, place))).collect();
        scored.sort_by(|a, b| b.0.total_cmp(&a.0));
        scored.into_iter().map(|(_, place)| place).collect()
    }

    /// All that have been run: those of the highest rung first, and in each rung the most harmful.
    pub fn leaders(&self) -> impl Iterator<Item = &Entrant> {
        (0..RUNGS.len()).rev().flat_map(move |rung| {
            let ranked = self.ranking(rung).into_iter().map(|place| &self.entrants[place]);
            ranked.filter(move |entrant| entrant.scores.len() == rung + 1)
        })
    }

    /// The next run to make: of one that has been entered by hand, has earned a rung, or is new.
    pub fn next(&mut self, arena: &Arena, rng: &mut ChaCha8Rng) -> (Strategy, u64) {
        loop {
            let unrun = self.entrants.iter().position(|entrant| entrant.started.is_empty());
            if let Some((place, seed)) = unrun.map(|place| (place, 0)).or_else(|| self.promotion())
            {
                self.entrants[place].started.insert(seed);
                return (self.entrants[place].strategy.clone(), seed);
            }
            let is_fresh = self.entrants.len() < FIRST_FRESH || rng.random_bool(LATER_FRESH);
            let strategy = match (self.parent(rng), self.parent(rng)) {
                (Some(one), Some(other)) if !is_fresh => Mutator { arena, rng }.child(one, other),
                _ => Mutator { arena, rng }.fresh(),
            };
            self.enter(&strategy);
        }
    }

    fn promotion(&self) -> Option<(usize, u64)> {
        (1..RUNGS.len()).rev().find_map(|rung| {
            let below = self.ranking(rung - 1);
            below.iter().take(MAX_PROMOTED.min(below.len() / PROMOTED)).find_map(|&place| {
                let Entrant { started, is_foreign, .. } = &self.entrants[place];
                Some((place, (0..RUNGS[rung]).find(|seed| !is_foreign && !started.contains(seed))?))
            })
        })
    }

    /// One of the best of any rung. The higher rungs are surer, and the lower have more variety.
    fn parent(&self, rng: &mut ChaCha8Rng) -> Option<&Strategy> {
        let rungs = (0..=rng.random_range(0..RUNGS.len())).rev();
        let ranked = rungs.map(|rung| self.ranking(rung)).find(|ranked| !ranked.is_empty())?;
        let rank = (0..ranked.len() - 1).take_while(|_| rng.random_bool(0.7)).count();
        Some(&self.entrants[ranked[rank]].strategy)
    }
}

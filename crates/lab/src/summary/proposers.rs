//! The figures of a run whose slots have several proposers.

use std::collections::BTreeMap;

use serde::Serialize;

use super::{Sorted, pairs};
use crate::facts::Facts;

/// The times for whole slots, and for each proposer.
#[derive(Clone, Debug, Serialize)]
pub struct Proposers {
    /// How many proposers a slot has.
    pub per_slot: usize,
    /// The median time until a validator had all the timed blocks of a slot.
    pub slot_p50_s: Option<f64>,
    /// The 99th percentile.
    pub slot_p99_s: Option<f64>,
    /// The times of each proposer's blocks, in the order of validators.
    pub by_proposer: Vec<Proposer>,
}

/// The times of one validator's blocks.
#[derive(Clone, Debug, Serialize)]
pub struct Proposer {
    /// The validator.
    pub validator: usize,
    /// How many pairs its blocks have.
    pub pairs: usize,
    /// Their median time.
    pub p50_s: Option<f64>,
    /// Their 99th percentile.
    pub p99_s: Option<f64>,
}

impl Proposers {
    /// `None` if each slot has one proposer.
    pub(super) fn of(facts: &Facts) -> Option<Self> {
        let per_slot = Some(facts.plan.proposers_per_slot).filter(|&count| count > 1)?;
        let (mut slots, mut proposers) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for (block, pair) in pairs(facts) {
            let block = &facts.plan.blocks[block];
            let slot_s: &mut f64 = slots.entry((block.slot, pair.validator)).or_default();
            *slot_s = slot_s.max(pair.latency_s);
            proposers.entry(block.proposer).or_default().push(pair.latency_s);
        }
        let slots = Sorted::from_iter(slots.into_values());
        let proposer = |(validator, times): (usize, Vec<f64>)| {
            let (pairs, times) = (times.len(), Sorted::from_iter(times));
            Proposer { validator, pairs, p50_s: times.percentile(50), p99_s: times.percentile(99) }
        };
        Some(Self {
            per_slot,
            slot_p50_s: slots.percentile(50),
            slot_p99_s: slots.percentile(99),
            by_proposer: proposers.into_iter().map(proposer).collect(),
        })
    }

    /// The rows of the summary's table.
    pub(super) fn rows(&self) -> Vec<(&'static str, String)> {
        let [p50, p99] = [self.slot_p50_s, self.slot_p99_s].map(super::seconds);
        let whole = format!("p50 {p50}, p99 {p99}, for {} blocks each", self.per_slot);
        let p99s = Sorted::from_iter(self.by_proposer.iter().filter_map(|it| it.p99_s));
        let [best, median, worst] = [0, 50, 100].map(|percent| p99s.percentile(percent));
        let slowest = self.by_proposer.iter().find(|it| it.p99_s == worst).map(|it| {
            let [best, median, worst] = [best, median, worst].map(super::seconds);
            format!(
                "p99 {best} at best, {median} for the median, {worst} for validator {}",
                it.validator
            )
        });
        [("whole slots", whole)]
            .into_iter()
            .chain(slowest.map(|it| ("each proposer", it)))
            .collect()
    }
}

//! The times of blocks that are made of items, apart from those of plain ones.

use std::collections::BTreeMap;

use serde::Serialize;

use super::{Sorted, pairs};
use crate::facts::Facts;

/// The pairs of one kind.
#[derive(Clone, Debug, Serialize)]
pub struct Kind {
    /// "plain", "with items", or "with an empty cache" where the receiver lacks all public items.
    pub kind: &'static str,
    /// How many there are.
    pub pairs: usize,
    /// Their median time.
    pub p50_s: Option<f64>,
    /// Their 99th percentile.
    pub p99_s: Option<f64>,
}

pub(super) fn kinds(facts: &Facts) -> Vec<Kind> {
    let plan = facts.plan;
    if plan.blocks.iter().all(|block| block.items.is_none()) {
        return Vec::new();
    }
    let mut kinds: BTreeMap<_, Vec<f64>> = BTreeMap::new();
    for (block, pair) in pairs(facts) {
        let block = &plan.blocks[block];
        let kind = match block.items {
            None => "plain",
            Some(_) if plan.has_empty_cache(pair.validator, block) => "with an empty cache",
            Some(_) => "with items",
        };
        kinds.entry(kind).or_default().push(pair.latency_s);
    }
    let figures = |(kind, latencies)| {
        let latencies = Sorted::from_iter(latencies);
        let (p50_s, p99_s) = (latencies.percentile(50), latencies.percentile(99));
        Kind { kind, pairs: latencies.0.len(), p50_s, p99_s }
    };
    kinds.into_iter().map(figures).collect()
}

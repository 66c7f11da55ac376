//! A steady load builds no backlog, and wastes few bytes.

use super::Verdict;
use crate::facts::Facts;
use crate::summary::{Sorted, mean_traffic, p99_by_third_s, p99_s, pairs};

/// Under any limits every pair must be delivered, and within this long.
const MAX_S: f64 = 60.0;

/// `None` if the scenario sets no limits.
pub(super) fn within_limits(facts: &Facts) -> Option<Verdict> {
    let (plan, limits) = (facts.plan, facts.plan.expect.load?);
    let mut verdict = Verdict::new("Load", "the load keeps within the scenario's limits");
    let mut check = |name: &str, figure: Option<f64>, limit: Option<f64>| {
        if let Some(limit) = limit {
            let figure = figure.unwrap_or(f64::INFINITY);
            verdict.case(figure <= limit, || format!("{name} is {figure:.3}, not {limit}"));
        }
    };
    for p99_s in p99_by_third_s(facts).into_iter().flatten() {
        check("the p99 of a third of the run", Some(p99_s), limits.window_s);
    }
    if let Some(later) = limits.later {
        let is_later = |block: usize| plan.blocks[block].slot - plan.first_slot >= later.from_slot;
        check("the p99 of the later blocks", p99_s(facts, is_later), Some(later.deadline_s));
    }
    let times: Sorted = pairs(facts).map(|(_, pair)| pair.latency_s).collect();
    check("the median time", times.percentile(50), limits.p50_s);
    check("the slowest pair's time", times.percentile(100), Some(limits.max_s.unwrap_or(MAX_S)));
    check("the mean download", mean_traffic(facts).1, limits.download);
    Some(verdict)
}

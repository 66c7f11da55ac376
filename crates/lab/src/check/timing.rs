//! Blocks come on time (P2a), and calls return (P2b).

use super::Verdict;
use crate::facts::Facts;
use crate::plan::Condition;

/// How long after its timeout a `get` may return.
pub(super) const GRACE_S: f64 = 0.5;

pub(super) fn on_time(facts: &Facts) -> Verdict {
    let mut verdict = Verdict::new("P2a", "99% of (validator, block) pairs meet the deadline");
    let deliveries = facts.deliveries.iter().enumerate();
    let mut pairs: Vec<_> =
        deliveries.flat_map(|(block, d)| d.pairs.iter().map(move |pair| (block, pair))).collect();
    pairs.sort_by(|(_, a), (_, b)| b.latency_s.total_cmp(&a.latency_s));
    // By nearest rank, the p99 is on time exactly when no more than this many pairs are late.
    let allowed = pairs.len() / 100;
    let broken = pairs.iter().filter(|(_, pair)| pair.is_late()).count() > allowed;
    let max_late_s = facts.plan.expect.max_late_s.unwrap_or(f64::INFINITY);
    for (block, pair) in pairs {
        let is_far_too_late = pair.latency_s > pair.deadline_s + max_late_s;
        verdict.case(!(is_far_too_late || (broken && pair.is_late())), || {
            let (validator, deadline_s) = (pair.validator, pair.deadline_s);
            match pair.latency_s {
                f64::INFINITY => format!("validator {validator} never had block {block}"),
                s => format!(
                    "validator {validator} had block {block} after {s:.3} s, not {deadline_s:.2} s"
                ),
            }
        });
    }
    verdict
}

pub(super) fn answers(facts: &Facts) -> Verdict {
    let mut verdict = Verdict::new("P2b", "every get returns within its timeout");
    for (&root, said) in &facts.roots {
        for (&node, dialogue) in &said.dialogues {
            for get in &dialogue.gets {
                let due_s = get.start_s + get.timeout_s + GRACE_S;
                let answered = get.end.is_some_and(|(end_s, _)| end_s <= due_s);
                let stayed_up = facts.lives[node].during(get.start_s, due_s).all(Condition::is_up);
                if answered || (stayed_up && due_s <= facts.end_s) {
                    verdict.case(answered, || {
                        let name = facts.name(root);
                        format!("validator {node} had not answered for {name} by {due_s:.2} s")
                    });
                }
            }
        }
    }
    verdict
}

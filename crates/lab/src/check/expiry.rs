//! No get ends with "expired" within its block's term, or without having named its slot (P5g).

use super::Verdict;
use crate::facts::Facts;

pub(super) fn never_early(facts: &Facts) -> Verdict {
    let mut verdict = Verdict::new("P5g", "no block is called expired within its term");
    for (&root, said) in &facts.roots {
        // Clients name no slot for a supply, and for bytes that are published again they may name the first.
        let first = facts.publishes.iter().position(|it| it.root == Some(root));
        let first = first.or(said.origin.map(|origin| origin.block));
        let named = first.and_then(|block| facts.plan.slot_to_name(&facts.plan.blocks[block]));
        for (&node, dialogue) in &said.dialogues {
            for call in &dialogue.expired {
                verdict.case(named.is_some_and(|slot| has_expired(facts, slot, call.end)), || {
                    let (name, t_s) = (facts.name(root), call.end);
                    format!("validator {node} called {name} expired at {t_s:.2} s")
                });
            }
        }
    }
    verdict
}

/// True if a slot's term is over by this time. A node goes by its own clock and by its peers', so any clock counts.
pub(super) fn has_expired(facts: &Facts, slot: u64, t_s: f64) -> bool {
    let node = &facts.plan.node;
    let rounds = node.rounds_per_height.map_or(1, |rounds| rounds.get());
    let end = (slot / rounds + facts.retained_slots()) * rounds;
    let left_s = facts.plan.slot_start(end).as_secs_f64() - t_s;
    let is_past = |ahead_ms: i64| ahead_ms as f64 / 1e3 >= left_s;
    is_past(0)
        || facts
            .lives
            .iter()
            .flat_map(|life| life.during(0.0, t_s))
            .any(|it| is_past(it.clock_ahead_ms))
}

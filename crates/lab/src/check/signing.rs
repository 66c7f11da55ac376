//! A node signs only in its own turn, and only one block for it, whatever its client asks.

use super::Verdict;
use crate::facts::Facts;
use crate::history::Event;

pub(super) fn only_in_turn(facts: &Facts) -> Verdict {
    let mut verdict = Verdict::new("Sign", "a node signs only in its turn, and one block for it");
    for record in facts.honest_records() {
        let Event::ExtraPublish { block, other_bytes, accepted } = record.event else { continue };
        let is_repeat = record.node == facts.plan.blocks[block].proposer && !other_bytes;
        if !is_repeat {
            verdict.case(!accepted, || {
                let (node, t_s) = (record.node, record.t_s);
                format!("validator {node} signed for the slot of block {block} at {t_s:.2} s")
            });
        }
    }
    verdict
}

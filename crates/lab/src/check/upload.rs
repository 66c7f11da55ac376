//! The proposer's upload is bounded (P4).

use super::Verdict;
use crate::facts::Facts;
use crate::history::TRAFFIC_WINDOW_S;

/// The bound, as a multiple of the coded block.
const MARGIN: f64 = 1.2;
/// Blocks under this size get [`FIXED_COSTS_BYTES`] more.
const SMALL_BLOCK_BYTES: usize = 2_000_000;
const FIXED_COSTS_BYTES: f64 = 256_000.0;
/// How far the proposer's own counters may be from the shaper's.
const COUNTER_TOLERANCE: f64 = 0.02;
/// The next block is due just as the window closes, and may start a little early by comparison.
const WINDOW_EDGE_S: f64 = 0.05;

pub(super) fn within_bound(facts: &Facts) -> Verdict {
    let mut verdict = Verdict::new("P4", "the proposer sends at most 1.2 x n/k x the block");
    let has_liars = facts.plan.validators.iter().any(|validator| validator.adversary.is_some());
    for (index, block) in facts.plan.blocks.iter().enumerate() {
        let publish = &facts.publishes[index];
        let origin = facts.root_of(index).and_then(|root| root.origin);
        let Some(origin) = origin.filter(|_| facts.is_honest_block(index)) else { continue };
        let Some(&(egress, _)) = publish.traffic.get(&block.proposer) else {
            verdict.unjudged += 1;
            continue;
        };
        let coded = f64::from(origin.n) / f64::from(origin.k) * block.size_bytes as f64;
        let small = block.size_bytes < SMALL_BLOCK_BYTES;
        let bound = (MARGIN * coded + if small { FIXED_COSTS_BYTES } else { 0.0 }) as u64;
        let over = |sent| format!("the proposer of block {index} sent {sent} bytes, not {bound}");
        if egress <= bound {
            verdict.cases += 1;
            continue;
        }
        // Liars ask for old roots too, but leave no calls in the history.
        match (publish.counters, shares_window(facts, index)) {
            (Some((own, other)), shared) if shared || has_liars => {
                let counted = own + other;
                let agree = counted.abs_diff(egress) as f64 <= COUNTER_TOLERANCE * egress as f64;
                verdict.case(agree && own <= bound, || match agree {
                    true => over(own),
                    false => format!(
                        "the proposer of block {index} counted {counted} bytes, its shaper {egress}"
                    ),
                });
            }
            (None, true) => verdict.unjudged += 1,
            _ => verdict.case(false, || over(egress)),
        }
    }
    verdict
}

/// Whether a live node was asked for another root during a block's window.
fn shares_window(facts: &Facts, block: usize) -> bool {
    let publish = &facts.publishes[block];
    let (from_s, to_s) = (publish.start_s, publish.start_s + TRAFFIC_WINDOW_S - WINDOW_EDGE_S);
    let others = facts.roots.iter().filter(|&(&root, _)| Some(root) != publish.root);
    others.flat_map(|(_, said)| &said.dialogues).any(|(&node, dialogue)| {
        dialogue.gets.iter().any(|get| {
            let end_s = get.end.map_or(get.start_s + get.timeout_s, |(end_s, _)| end_s);
            let (start_s, end_s) = (get.start_s.max(from_s), end_s.min(to_s));
            start_s < end_s && facts.lives[node].during(start_s, end_s).any(|c| c.is_live())
        })
    })
}

//! No node says "expired" of a block within its term (P5g).

use super::Verdict;
use crate::facts::{Facts, RootFacts};
use crate::history::Digest;

pub(super) fn never_early(facts: &Facts) -> Verdict {
    let mut verdict = Verdict::new("P5g", "no block is called expired within its term");
    for (&root, said) in &facts.roots {
        for (&node, dialogue) in &said.dialogues {
            for call in &dialogue.expired {
                // A node goes by its own clock, and by its peers' clocks.
                let conditions = facts.lives.iter().flat_map(|life| life.during(0.0, call.end));
                let ahead_ms = conditions.map(|it| it.clock_ahead_ms).fold(0, i64::max);
                let expiry_s = expiry_s(facts, root, said, call.start);
                verdict.case(call.end + ahead_ms as f64 / 1e3 >= expiry_s, || {
                    format!(
                        "validator {node} called {} expired at {:.2} s",
                        facts.name(root),
                        call.end
                    )
                });
            }
        }
    }
    verdict
}

/// The end of the term that a get which began at `asked_s` must respect. Publishing the same bytes
/// again extends the term once they have a certificate, since other nodes may not know of it before.
fn expiry_s(facts: &Facts, root: Digest, said: &RootFacts, asked_s: f64) -> f64 {
    let Some(origin) = said.origin else {
        return said.supplied.as_ref().map_or(f64::INFINITY, |supplied| supplied.expiry_s);
    };
    let mut blocks =
        (0..facts.publishes.len()).filter(|&it| facts.publishes[it].root == Some(root));
    let first = blocks.next().unwrap_or(origin.block);
    let certified =
        blocks.filter(|&it| facts.publishes[it].dispersed_s.is_some_and(|t_s| t_s <= asked_s));
    certified.map(|block| facts.expiry_s(block)).fold(facts.expiry_s(first), f64::max)
}

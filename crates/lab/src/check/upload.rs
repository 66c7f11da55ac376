//! The proposer's upload is bounded (P4).

use super::Verdict;
use crate::facts::{Attribution, Facts};

/// The bound, as a multiple of the coded block.
const MARGIN: f64 = 1.2;
/// An empty block gets [`FIXED_COSTS_BYTES`] more, which fades to nothing at this size.
const SMALL_BLOCK_BYTES: f64 = 1_000_000.0;
const FIXED_COSTS_BYTES: f64 = 256_000.0;

pub(super) fn within_bound(facts: &Facts) -> Verdict {
    let mut verdict = Verdict::new("P4", "the proposer sends at most 1.2 x n/k x the block");
    for index in 0..facts.plan.blocks.len() {
        let origin = facts.root_of(index).and_then(|root| root.origin);
        let Some(origin) = origin.filter(|_| facts.is_honest_block(index)) else { continue };
        let Some((sent, attribution)) = facts.proposer_upload(index) else {
            verdict.unjudged += 1;
            continue;
        };
        let offered_bytes = facts.offered_bytes(index);
        let coded = f64::from(origin.n) / f64::from(origin.k) * offered_bytes as f64;
        let smallness = (1.0 - offered_bytes as f64 / SMALL_BLOCK_BYTES).max(0.0);
        let bound = (MARGIN * coded + FIXED_COSTS_BYTES * smallness) as u64;
        if sent > bound && attribution == Attribution::Unknown {
            verdict.unjudged += 1;
            continue;
        }
        verdict.case(sent <= bound, || {
            let example = format!("the proposer of block {index} sent {sent} bytes, not {bound}");
            match attribution {
                Attribution::Miscounted => example + ", and its counters do not add up to that",
                _ => example,
            }
        });
    }
    verdict
}

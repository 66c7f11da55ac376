//! The proposer's upload is bounded (P4).

use super::Verdict;
use crate::facts::{Attribution, Facts};

/// The bound, as a multiple of the coded block.
const MARGIN: f64 = 1.2;
/// Blocks under this size get [`FIXED_COSTS_BYTES`] more.
const SMALL_BLOCK_BYTES: u64 = 2_000_000;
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
        let small = offered_bytes < SMALL_BLOCK_BYTES;
        let bound = (MARGIN * coded + if small { FIXED_COSTS_BYTES } else { 0.0 }) as u64;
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

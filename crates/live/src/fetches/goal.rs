//! What one attempt at an order can bring, given what is stored and what the holders claim.

use crate::IndexSet;
use crate::holders::HolderLookup;
use crate::seam::{Fetch, Goal};
use crate::transfers::Env;

/// True if the stored chunks and the holders' claims come to k chunks.
pub(super) fn is_block_reachable(fetch: &Fetch, env: &Env) -> bool {
    let root = fetch.commitment.root();
    let mut chunks = env.stock.chunks(root).clone();
    env.holders.get(root).into_iter().for_each(|lookup| chunks.add_all(lookup.offered()));
    chunks.len() >= fetch.commitment.layout().k()
}

/// The goal of an attempt that could finish. For an order of chunks, that is those that are not stored. If no link
/// has all of them it is the whole block, from which they follow, or else the chunks that are on offer.
pub(super) fn reachable_goal(fetch: &Fetch, env: &Env) -> Option<Goal> {
    let (root, has_block) = (fetch.commitment.root(), is_block_reachable(fetch, env));
    let missing = match &fetch.goal {
        Goal::Chunks(chunks) if chunks.is_subset(env.stock.chunks(root)) => {
            return Some(fetch.goal.clone());
        }
        Goal::Chunks(chunks) if !env.stock.can_rebuild(root) => {
            chunks.difference(env.stock.chunks(root))
        }
        _ => return has_block.then_some(Goal::Block),
    };
    let lookup = env.holders.get(root)?;
    let mut offered = missing.intersection(lookup.offered());
    // A proposer refuses an asker that other holders reach, though they may lack its lane.
    let k = fetch.commitment.layout().k();
    if let Some(others) = offered_by_others(fetch, lookup, env).filter(|it| it.len() >= k) {
        offered = offered.intersection(&others);
    }
    if offered != missing && !lookup.is_exhausted() {
        None
    } else if offered != missing && has_block {
        Some(Goal::Block)
    } else {
        (!offered.is_empty()).then_some(Goal::Chunks(offered))
    }
}

/// What peers other than the block's proposer claim, if the proposer has made a claim.
fn offered_by_others(fetch: &Fetch, lookup: &HolderLookup, env: &Env) -> Option<IndexSet> {
    let header = fetch.header.as_ref()?;
    let proposer = env.peers.members.epoch_of(header.slot)?.find(&header.proposer)?;
    lookup.claims().find(|&(peer, _)| peer == proposer)?;
    let mut offered = IndexSet::EMPTY;
    lookup.claims().filter(|&(peer, _)| peer != proposer).for_each(|(_, it)| offered.add_all(it));
    Some(offered)
}

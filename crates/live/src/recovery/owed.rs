//! What a node owes to custody for one block, and what a fetch could bring of that.
//!
//! It owes its lane of every scheduled block, every chunk that it has had on disk, and k chunks of a root
//! that has had its verdict, whose proposer waits for a receipt, or that it has inherited with no lanes that it can trust.
//! For an invalid root those are the evidence.

use swell_codec::Root;

use super::k_of;
use crate::catalog::Record;
use crate::holders::HolderLookup;
use crate::signal::Goal;
use crate::transfers::Env;
use crate::{Header, IndexSet};

/// Whether anything is owed that is not on disk.
pub(super) fn is_open(record: &Record, env: &Env) -> bool {
    !record.lacks_room && (!missing(record, env).is_empty() || owes_block(record, env))
}

/// Whether the block is safe with this node all the same, since other slots have what it lacks.
pub(super) fn is_covered(record: &Record, env: &Env) -> bool {
    let held = env.custody.held_of(record.header.id().root);
    // A stray is taken because those would go too soon.
    (held.len() >= k_of(record) && !record.is_stray())
        || (missing(record, env).is_subset(&held) && !owes_block(record, env))
}

/// The chunks that are owed by name, and are not on disk.
fn missing(record: &Record, env: &Env) -> IndexSet {
    let (header, id) = (&record.header, record.header.id());
    // No chunk follows from evidence, and nobody needs one beside it.
    if env.catalog.is_condemned(id.root) && env.custody.can_rebuild(id) {
        return IndexSet::EMPTY;
    }
    let mut owed = env.custody.lost(id).clone();
    if record.is_for_all() {
        owed.add_all(&env.peers.members.duty(id.slot, header.commitment.layout()));
    }
    owed.difference(env.custody.held(id))
}

/// Whether a lane is not enough.
fn owes_block(record: &Record, env: &Env) -> bool {
    let id = record.header.id();
    let owes_receipt = record.is_receipt_overdue
        && record.is_for_all()
        && !env.catalog.is_condemned(id.root)
        && !env.custody.has_first_k(id);
    let is_inherited = record.inherited.is_some() && !has_lanes(record, env);
    owes_receipt
        || (is_inherited && !env.custody.can_rebuild(id))
        || ((record.outcome.is_some() || record.is_owed_whole) && !has_whole(&record.header, env))
}

/// Whether it is known who keeps which part of a block. A node outside that set keeps none.
fn has_lanes(record: &Record, env: &Env) -> bool {
    record.is_for_all() && env.peers.members.epoch_of(record.header.slot).is_some()
}

/// Whether the disk has k chunks of this header's root.
pub(super) fn has_whole(header: &Header, env: &Env) -> bool {
    env.custody.held_of(header.id().root).len() >= header.commitment.layout().k()
}

/// Whether this node has its part of a root, or seeks it, under a slot that `lasts`. Outside that slot's set it has no part.
pub(crate) fn is_seen_to(root: Root, lasts: impl Fn(&Record) -> bool, env: &Env) -> bool {
    env.catalog.with_root(root).take(super::TWINS_IN_VIEW).any(|it| {
        let duty = env.peers.members.duty(it.header.slot, it.header.commitment.layout());
        let has_part = if has_lanes(it, env) { !duty.is_empty() } else { it.inherited.is_some() };
        (has_part || env.custody.can_rebuild(it.header.id())) && lasts(it)
    })
}

/// Whether the disk and the holders' claims have k chunks between them.
fn has_block(record: &Record, env: &Env) -> bool {
    let root = record.header.id().root;
    let mut chunks = env.custody.held_of(root);
    env.holders.get(root).into_iter().for_each(|lookup| chunks.add_all(lookup.offered()));
    is_local(record, env) || chunks.len() >= k_of(record)
}

fn is_local(record: &Record, env: &Env) -> bool {
    env.custody.readable(record.header.id().root).len() >= k_of(record)
}

/// Whether a fetch could bring all that is owed, by the holders' claims.
pub(super) fn can_be_filled(record: &Record, env: &Env) -> bool {
    let lookup = env.holders.get(record.header.id().root);
    let is_offered = lookup.is_some_and(|it| missing(record, env).is_subset(it.offered()));
    (is_offered && !owes_block(record, env)) || has_block(record, env)
}

/// What is claimed by peers other than the block's proposer, if that has made a claim.
fn offered_by_others(record: &Record, lookup: &HolderLookup, env: &Env) -> Option<IndexSet> {
    let proposer = env.peers.members.epoch_of(record.header.slot)?.find(&record.header.proposer)?;
    lookup.claims().find(|&(peer, _)| peer == proposer)?;
    let mut offered = IndexSet::EMPTY;
    lookup.claims().filter(|&(peer, _)| peer != proposer).for_each(|(_, it)| offered.add_all(it));
    Some(offered)
}

/// What a fetch could bring, by the holders' claims. For custody that is the missing chunks; or, if
/// no link has all of those, the whole block, from which they follow; or else what there is.
pub(super) fn reachable_goal(record: &Record, is_urgent: bool, env: &Env) -> Option<Goal> {
    let has_block = has_block(record, env);
    if is_urgent || is_local(record, env) || (has_block && owes_block(record, env)) {
        return has_block.then_some(Goal::Block);
    }
    let lookup = env.holders.get(record.header.id().root)?;
    let missing = missing(record, env);
    let mut offered = missing.intersection(lookup.offered());
    // A proposer refuses an asker that other holders reach, though they may lack its lane.
    if let Some(others) =
        offered_by_others(record, lookup, env).filter(|it| it.len() >= k_of(record))
    {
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

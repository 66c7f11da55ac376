//! What a node notes of its validator sets, for peers that may not have them all.
//!
//! A chain need give a new node only the sets of the retained slots, though a fast chain owes older blocks too.
//! That does no harm unless such a set has a *leaver*, a validator who is in no later set: nobody else may hold its blocks.
//!
//! A node also notes the sets that its operator has withdrawn, since a peer's backup may bring one back.

use std::collections::BTreeSet;

use swell_types::wire::List;
use swell_types::wire::lookup::{MAX_NOTED_SETS, SetNotes};
use swell_types::{IndexSet, Slot, quorum};

use crate::cx::Env;

/// The terms of the slots before this one are over, by slots and by time.
pub fn first_owed(cx: &Env) -> Slot {
    cx.members.oldest_slot().min(cx.view.aged)
}

/// This node's notes, which replace the `earlier` ones. It holds none of the `withdrawn` sets.
pub fn of(cx: &Env, earlier: &SetNotes, withdrawn: &BTreeSet<(Slot, u64)>) -> SetNotes {
    let members = cx.members;
    let held = members.expired_since(0).iter().chain(members.epochs());
    let (mut later, mut end, mut with_leavers) = (IndexSet::EMPTY, Slot::MAX, Vec::new());
    if members.has_epoch_before(members.oldest_slot()) {
        for epoch in held.rev() {
            let leavers = quorum::validators(epoch).filter(|peer| later.insert(peer.0)).count();
            if leavers > 0 && end <= members.oldest_slot() {
                with_leavers.push((epoch.first_slot(), end));
            }
            end = epoch.first_slot();
        }
    }
    // Of the sets that have lost their room, the last is owed for longest.
    with_leavers.extend(earlier.with_leavers.0.iter().rfind(|it| !members.has_epoch(it.0)));
    with_leavers.retain(|&(_, end)| first_owed(cx) < end);
    with_leavers.reverse();
    // Whoever lacks some is likeliest to lack the oldest.
    with_leavers.truncate(MAX_NOTED_SETS);
    SetNotes {
        unheld_before: members.first_with_room(),
        with_leavers: List(with_leavers),
        withdrawn: List(withdrawn.iter().rev().copied().take(MAX_NOTED_SETS).collect()),
    }
}

/// The first slot of the oldest noted set that this node lacks, while its leavers may owe blocks.
pub fn lacked_leavers(cx: &Env, notes: &SetNotes) -> Option<Slot> {
    let mut sets = notes.with_leavers.0.iter();
    let lacked = sets.find(|&&(first, end)| first_owed(cx) < end && !cx.members.has_epoch(first));
    // A follower's upstreams search for it.
    lacked.filter(|_| !cx.is_follower()).map(|it| it.0)
}

//! Questions about the chain's slots and validator sets that several parts ask. None needs any state.

use std::sync::Arc;

use swell_types::quorum::Weight;
use swell_types::{Epoch, PeerId, PublicKey, Slot, Time, quorum};

use crate::cx::{Cx, Env};

/// A peer's key, if both ends of its link are validators.
pub fn validator_key(cx: &Cx, peer: PeerId) -> Option<PublicKey> {
    cx.members.key_of(peer).filter(|_| !cx.is_follower())
}

/// True until the chain has told this process a slot, unless a clock or the caller gave the first.
pub fn is_slot_guessed(cx: &Env) -> bool {
    cx.config.earliest_slot.is_some() && cx.members.time_into_slot(cx.now).is_none()
}

/// True if the set in force may be one that this node was not given.
pub fn may_lack_set(cx: &Cx) -> bool {
    cx.view.rosters.outvoted || lacks_set_of(cx, cx.frontier())
}

/// True if this node has no set for a slot, or peers have a later one for it.
pub fn lacks_set_of(cx: &Cx, slot: Slot) -> bool {
    !cx.members.has_set(slot)
        || cx.members.is_in_unknown_set(slot)
        || cx.view.unknown_set_from.is_some_and(|first| first <= slot)
}

/// The last slot in which this node's retention promises a block of `slot`.
pub fn last_slot_kept(cx: &Cx, slot: Slot) -> Slot {
    let calendar = cx.members.calendar();
    *calendar.until(slot, calendar.retained()).end()
}

/// The earliest slot whose set outlasts the promise for a block of `slot`.
pub fn lasting_from(cx: &Cx, slot: Slot) -> Slot {
    let calendar = cx.members.calendar();
    calendar.before(slot, calendar.kept() - calendar.retained())
}

/// True if this node's own sets admit it for as long as a block of `slot` is retained.
pub fn is_admitted_for(cx: &Cx, slot: Slot) -> bool {
    let first = cx.members.epoch_of(lasting_from(cx, slot)).map_or(0, |epoch| epoch.first_slot());
    let mut lasting = cx.members.epochs().iter().rev().take_while(|it| it.first_slot() >= first);
    lasting.any(|epoch| epoch.find(&cx.members.key()).is_some())
}

/// A slot that over a third of the stake has reached, and by which blocks may expire.
pub fn proven_slot(cx: &Env) -> Slot {
    let is_set_known_to_peers = cx.view.unknown_set_from.is_some();
    if is_set_known_to_peers { cx.view.proven } else { cx.members.expiry_slot(cx.view.proven) }
}

/// True if a promise with this slot and this end in running time has ended, whatever this node's own slot is.
pub fn is_term_over(cx: &Env, slot: Slot, until: Time) -> bool {
    cx.now >= until && slot < cx.members.calendar().oldest(proven_slot(cx))
}

/// The slot of a new claim that has none from a signature. By the clock it needs no poll, since its
/// running time alone covers the retention.
pub fn slot_by_clock(cx: &Cx) -> Option<Slot> {
    cx.config.slots_follow_clock.then(|| cx.frontier())
}

/// True if this node signs receipts, and takes blocks over from validators that drain.
pub fn may_confirm(cx: &Cx) -> bool {
    !cx.is_follower() && !cx.is_draining
}

/// True if this node had left the validator set by a slot, so that validators stop admitting it before a block of that
/// slot expires. It confirms no such block that it has only fetched.
pub fn had_left_by(cx: &Cx, slot: Slot) -> bool {
    let from = lasting_from(cx, slot);
    !cx.is_follower()
        && !lacks_set_of(cx, from)
        && !lacks_set_of(cx, slot)
        && cx.members.epoch_of(from).is_some()
        && !is_admitted_for(cx, slot)
}

/// True if this node is in a slot's validator set. An emptied disk fetches the listed blocks of such slots only, so
/// it needs a keeper's record of any other block that it has confirmed.
pub fn has_share(cx: &Cx, slot: Slot) -> bool {
    cx.authority().takes_part(cx, cx.members.epoch_of(slot))
}

/// True if a past slot may have had a validator set that this node was in, and was not given again after a wipe.
/// It then cannot know its lane, and keeps the whole block. That is needless if the set that it knows is no older than
/// the listers' set, which begins at `set_from`, and has all the listers, and over two thirds of today's stake.
pub fn may_lack_past_set(
    cx: &Cx,
    slot: Slot,
    set_from: Slot,
    listers: impl IntoIterator<Item = PeerId>,
) -> bool {
    let current = cx.members.current_epoch();
    let explains_all = |epoch: &Arc<Epoch>| {
        epoch.first_slot() >= set_from
            && listers.into_iter().all(|peer| epoch.validator(peer).is_some())
            && Weight::of(current, quorum::validators(epoch)).is_supermajority()
    };
    slot < current.first_slot()
        && !cx.members.is_outside()
        && !cx.members.epoch_of(slot).is_some_and(explains_all)
}

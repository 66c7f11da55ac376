//! The slots that a key's earlier holders may have signed.
//!
//! **The rule.** A voter that has not been told what its last holder signed withholds all that it could have signed.
//! Only the key's own word, a [`Past`], replaces that guess. Voter and claimant both [apply](settle) it.

use swell_types::wire::grants::{Offer, Past, ProcessId, Rival, Taken};
use swell_types::{Membership, Slot};

use crate::slots::{could_sign, is_false, is_guessed};

/// A voter's guess of its slot may be too low, so this stands in until its chain has told one.
pub(crate) const UNTOLD: Slot = Slot::MAX;

/// True if an earlier holder may have signed `slot`. If `are_all_heard`, every witness has shown what it saw of
/// a holder that ended with its disk, and that must do: the chain may be waiting for this very slot.
pub(crate) fn covers(taken: Taken, slot: Slot, are_all_heard: bool, members: &Membership) -> bool {
    let latest = taken.early_in.max(taken.lost_in.filter(|_| !are_all_heard));
    Some(slot) <= taken.until
        || (Some(slot) <= taken.heights && slot == members.calendar().before(slot, 0))
        || latest.is_some_and(|it| could_sign(it, slot, members))
}

pub(crate) fn union(one: Taken, other: Taken) -> Taken {
    Taken {
        until: one.until.max(other.until),
        heights: one.heights.max(other.heights),
        early_in: one.early_in.max(other.early_in),
        lost_in: one.lost_in.max(other.lost_in),
    }
}

/// The latest slot that is named, but for heights that were signed early.
pub(crate) fn latest(taken: Taken) -> Option<Slot> {
    taken.until.max(taken.early_in).max(taken.lost_in)
}

pub(crate) fn map(taken: Taken, change: impl Fn(Slot) -> Slot) -> Taken {
    let [until, heights, early_in, lost_in] =
        [taken.until, taken.heights, taken.early_in, taken.lost_in].map(|slot| slot.map(&change));
    Taken { until, heights, early_in, lost_in }
}

/// The slot until which a holder may have signed.
pub(crate) fn present(members: &Membership) -> Slot {
    if is_guessed(members) { UNTOLD } else { members.slot() }
}

/// The slots up to the `last` that was signed, unless that is false. A block for a later height leaves the rounds before it free.
pub(crate) fn signed(last: Option<Slot>, members: &Membership) -> Taken {
    let present = present(members);
    let has_rounds = |slot| members.calendar().height(slot) != slot;
    let (heights, early_in) = match last.filter(|&last| last > present) {
        Some(last) if has_rounds(last) && could_sign(present, last, members) => (Some(last), None),
        Some(last) if is_false(last, present, members) => (None, Some(present)),
        _ => return Taken { until: last, ..Taken::default() },
    };
    let [round, _] = members.calendar().following(present, members.leeway() - 1);
    let is_near = |&it: &Slot| members.calendar().height(it) == members.calendar().height(present);
    Taken { until: last.filter(is_near).or(Some(round)), heights, early_in, lost_in: None }
}

/// Puts the `current` slot in the place of false ones, which would keep the key from signing for good.
pub(crate) fn corrected(taken: Taken, current: Slot, members: &Membership) -> Taken {
    map(taken, |slot| if is_false(slot, current, members) { current } else { slot })
}

/// True if a past has all that a process signed with a grant whose link ended by the slot `left_in`.
pub(crate) fn is_known(past: &Past, id: ProcessId, left_in: Slot, members: &Membership) -> bool {
    let held_in = past.held_in.filter(|it| it <= members.live_slots().end());
    past.released.0.contains(&id) || held_in.is_some_and(|it| !could_sign(left_in, it, members))
}

/// Replaces an offer's guess, if the past knows better.
pub(crate) fn settle(offer: &mut Offer, past: &Past, members: &Membership) {
    let known = offer.predecessor.take_if(|it| is_known(past, it.process, it.left_in, members));
    if let Some(last) = known {
        offer.taken = union(offer.taken, past.taken);
        offer.rival = offer.rival.max(last.rival.min(Rival::Stopped));
    }
}

/// What an offer withholds. It `is_sealed` if it is one of so many that no quorum is left without them.
pub(crate) fn of(offer: &Offer, is_sealed: bool) -> Taken {
    let last = offer.predecessor.filter(|it| !(is_sealed && it.is_elsewhere));
    last.map_or(offer.taken, |it| union(offer.taken, it.guess))
}

/// The most that any earlier holder may still have.
pub(crate) fn rival(offer: &Offer) -> Rival {
    offer.predecessor.map_or(offer.rival, |it| offer.rival.max(it.rival))
}

//! Which slots a process can sign while the chain is in a given one.

use swell_types::{Membership, Slot, Time};

/// Of the rounds that can be signed on each side of the current one, so many are searched for a turn.
const MAX_ROUNDS: usize = 256;

/// True until a chain that tells its slots has told this process one.
pub(crate) fn is_guessed(members: &Membership) -> bool {
    !members.follows_clock() && members.time_into_slot(Time::NEVER).is_none()
}

/// True if a slot that the chain is said to have reached must have been false. A chain that tells its slots may be replaying.
pub(crate) fn is_false(slot: Slot, current: Slot, members: &Membership) -> bool {
    let earliest = if members.follows_clock() { slot } else { members.calendar().oldest(slot) };
    earliest > *members.calendar().live(current).end()
}

/// True if a node in the slot `start`, or an earlier one, may have signed `slot`. A block can be signed
/// early: for one of the next rounds, or for the first round of one of the next heights.
pub(crate) fn could_sign(start: Slot, slot: Slot, members: &Membership) -> bool {
    let [round, first] = members.calendar().following(start, members.leeway() - 1);
    slot <= round || (slot <= first && slot == members.calendar().before(slot, 0))
}

/// This node's turns that it could sign now, from the current slot on. One may come twice.
pub(crate) fn coming_turns(members: &Membership) -> impl Iterator<Item = Slot> + '_ {
    let following = |steps| members.calendar().following(members.slot(), steps);
    (0..members.leeway()).flat_map(following).filter(|&slot| members.is_my_slot(slot))
}

/// The [coming turns](coming_turns), and those that have just passed and can still be signed.
pub(crate) fn near_turns(members: &Membership) -> impl Iterator<Item = Slot> + '_ {
    let past = members.slot().saturating_sub(members.leeway() - 1)..members.slot();
    coming_turns(members).chain(past.filter(|&slot| members.is_my_slot(slot)))
}

/// The slots that can be signed now.
pub(crate) fn signable(members: &Membership) -> impl Iterator<Item = Slot> + '_ {
    let (calendar, slot, steps) = (members.calendar(), members.slot(), members.leeway() - 1);
    let late = (calendar.before(slot, steps)..slot).rev().take(MAX_ROUNDS);
    let early = calendar.until(slot, steps).take(MAX_ROUNDS);
    (0..=steps).flat_map(move |it| calendar.following(slot, it)).chain(late).chain(early)
}

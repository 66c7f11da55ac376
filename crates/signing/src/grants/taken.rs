//! The slots that a key's earlier holders may have signed.

use swell_types::wire::grants::Taken;
use swell_types::{Membership, Slot};

use crate::slots::{could_sign, is_false, is_guessed};

/// True if an earlier holder may have signed `slot`. If `are_all_heard`, every witness has shown what it saw of
/// a holder that ended with its disk, and that must do: the chain may be waiting for this very slot.
pub(crate) fn covers(taken: Taken, slot: Slot, are_all_heard: bool, members: &Membership) -> bool {
    let latest = taken.early_in.max(taken.lost_in.filter(|_| !are_all_heard));
    Some(slot) <= taken.until || latest.is_some_and(|it| could_sign(it, slot, members))
}

pub(crate) fn union(one: Taken, other: Taken) -> Taken {
    Taken {
        until: one.until.max(other.until),
        early_in: one.early_in.max(other.early_in),
        lost_in: one.lost_in.max(other.lost_in),
    }
}

/// The slot until which a holder may have signed. A guess may be too low, so the highest slot stands in until it is [`corrected`].
pub(crate) fn present(members: &Membership) -> Slot {
    if is_guessed(members) { Slot::MAX } else { members.slot() }
}

/// Puts the current slot in the place of false ones, which would keep the key from signing for good.
pub(crate) fn corrected(taken: Taken, members: &Membership) -> Taken {
    let [until, early_in, lost_in] = [taken.until, taken.early_in, taken.lost_in].map(|slot| {
        let is_wrong = is_false(slot?, members) && !is_guessed(members);
        if is_wrong { Some(members.slot()) } else { slot }
    });
    Taken { until, early_in, lost_in }
}

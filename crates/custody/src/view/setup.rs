//! Comparing two nodes' validator sets and settings.

use swell_types::wire::List;
use swell_types::wire::lookup::{MAX_LISTED_SETS, Setup};
use swell_types::{Config, Membership, RosterStatus, Slot};

/// This node's own setup.
pub fn of(config: &Config, members: &Membership) -> Setup {
    let current = members.current_epoch().first_slot();
    let epochs = members.epochs().iter().filter(|epoch| epoch.first_slot() >= current);
    let epochs = epochs.take(MAX_LISTED_SETS);
    let slot_ms = config.slot_duration.as_millis() as u64;
    let timing = [slot_ms, config.rounds_per_height.get(), members.calendar().retained()];
    let hash = blake3::derive_key("swell 1 timing", timing.map(u64::to_be_bytes).as_flattened());
    Setup {
        sets: List(epochs.clone().map(|it| (it.first_slot(), it.fingerprint())).collect()),
        told: epochs.enumerate().map(|(at, epoch)| u32::from(epoch.is_told()) << at).sum(),
        timing: u64::from_be_bytes(*hash.first_chunk().expect("it has 32")),
        max_block_bytes: config.max_block_bytes,
    }
}

/// The first slot of the current set.
pub fn first_slot(setup: &Setup) -> Slot {
    setup.sets.0.first().map_or(0, |set| set.0)
}

/// True if both would use one set when the later of their current sets begins. It therefore does not
/// matter that one of them gets there a moment sooner.
pub fn has_same_set(own: &Setup, other: &Setup) -> bool {
    let slot = first_slot(own).max(first_slot(other));
    let set_then = |setup: &Setup| {
        let at = setup.sets.0.iter().rposition(|set| set.0 <= slot)?;
        Some((setup.sets.0[at], setup.told >> at & 1))
    };
    set_then(own) == set_then(other)
}

/// True if this node's settings let it take every block of the other. A higher limit on blocks does no
/// harm, so operators can raise it one node at a time.
pub fn accepts(own: &Setup, other: &Setup) -> bool {
    own.timing == other.timing && own.max_block_bytes >= other.max_block_bytes
}

pub fn is_compatible(own: &Setup, other: &Setup) -> bool {
    has_same_set(own, other) && accepts(own, other)
}

/// Counts how the others compare with this node. The caller adds what depends on stake.
pub fn count<'a>(own: &Setup, others: impl Iterator<Item = &'a Setup>) -> RosterStatus {
    let mut status = RosterStatus::default();
    for other in others {
        let is_same = has_same_set(own, other);
        let slot = first_slot(own).max(first_slot(other));
        let is_coming = |set: &&(Slot, u64)| set.0 > slot;
        let [ours, theirs] = [own, other].map(|setup| setup.sets.0.iter().filter(is_coming));
        status.heard += 1;
        status.differing += usize::from(!is_same);
        status.other_next_epoch += usize::from(is_same && ours.ne(theirs));
        status.other_settings += usize::from(!accepts(own, other) || !accepts(other, own));
    }
    status
}

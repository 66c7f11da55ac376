//! Which expired claims may be deleted.
//!
//! A claim can go only once the floor is above it, and the floor refuses the free slots below it too. If a chain jumps to a false
//! slot and comes back, it needs those free slots. So the floor rises only to just above a deleted claim, and passes a long
//! run of free slots only once the key has signed many blocks beyond it.

use swell_types::Slot;

/// A floor may pass so many free slots at once. If it should not have, the chain soon passes them.
const SHORT_GAP: u64 = 8;

/// So many expired claims show that a longer gap before them was no false jump. They take about 200 kB.
pub const CONVINCING: usize = 1024;

/// The last of these expired claims, which ascend, that may be deleted with all before it.
pub fn last_deletable(floor: Slot, expired: &[Slot]) -> Option<Slot> {
    let mut last = None;
    for (nth, &slot) in expired.iter().enumerate() {
        let first_free = last.map_or(floor, |last: Slot| floor.max(last + 1));
        if slot.saturating_sub(first_free) > SHORT_GAP && expired.len() - nth < CONVINCING {
            break;
        }
        last = Some(slot);
    }
    last
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_floor_does_not_follow_a_jump_until_many_claims_beyond_it_have_expired() {
        let after_jump = |count| Vec::from_iter([1, 5].into_iter().chain((100_000..).take(count)));
        assert_eq!(last_deletable(0, &after_jump(CONVINCING - 1)), Some(5));
        assert_eq!(last_deletable(0, &after_jump(CONVINCING)), after_jump(CONVINCING).pop());
    }

    #[test]
    fn a_key_with_rare_turns_keeps_a_bounded_number_of_claims() {
        let claims = Vec::from_iter((1..=CONVINCING as u64 + 2).map(|turn| turn * 1000));
        assert_eq!(last_deletable(0, &claims), Some(3000));
        assert_eq!(last_deletable(0, &claims[..3]), None);
        assert_eq!(last_deletable(2500, &claims[..3]), Some(2000), "those below the floor go");
    }
}

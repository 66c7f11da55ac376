use super::*;

const AGED: Slot = 10;
const OUTRUN: Slot = 20;
const RETAINED: Slot = 30;

/// Every combination of the inputs, with one slot of each kind.
fn all() -> impl Iterator<Item = Evidence> {
    (0..1u32 << 11).map(|bits| {
        let flag = |at: u32| bits >> at & 1 == 1;
        let slot =
            |at: u32| [None, Some(AGED), Some(OUTRUN), Some(RETAINED)][(bits >> at & 3) as usize];
        Evidence {
            ledger: Ledger {
                holds_part: false,
                may_have_lost: false,
                may_hold: flag(0),
                has_verdict: flag(1),
                is_deleted: flag(2),
                latest_slot: slot(3),
            },
            is_caught_up: flag(5),
            horizon: Horizon { retained_from: RETAINED, aged: OUTRUN },
            replies: Replies { is_coming: flag(6), latest_slot: slot(7), refused_bytes: None },
            named_slot: slot(9),
        }
    })
}

#[test]
fn expired_needs_a_named_slot_and_every_known_slot_to_be_past_its_slots_and_its_time() {
    let expired = Vec::from_iter(all().filter(|it| it.absence() == Absence::Expired));
    assert!(!expired.is_empty());
    for it in expired {
        let latest = it.named_slot.max(it.ledger.latest_slot).max(it.replies.latest_slot);
        assert!(latest < Some(RETAINED) && !it.ledger.may_hold && !it.replies.is_coming, "{it:?}");
        assert_eq!((it.named_slot, latest), (Some(AGED), Some(AGED)), "{it:?}");
    }
}

#[test]
fn missing_is_never_said_of_a_retained_verdict_or_by_a_node_that_cannot_know() {
    for it in all().filter(|it| it.absence() == Absence::Missing) {
        assert!(it.is_caught_up && !it.ledger.may_hold, "{it:?}");
        let slots = [it.named_slot, it.ledger.latest_slot];
        let has_ended = match it.ledger.is_deleted {
            true => it.ledger.latest_slot != Some(RETAINED),
            false => slots != [None; 2] && !slots.contains(&Some(RETAINED)),
        };
        assert!(!it.ledger.has_verdict || has_ended, "{it:?}");
    }
}

#[test]
fn a_named_slot_that_is_past_is_expired_unless_the_block_is_here_coming_or_published_again() {
    for it in all().filter(|it| it.named_slot == Some(AGED)) {
        let later = it.ledger.latest_slot.max(it.replies.latest_slot) > Some(AGED);
        let is_expired = !(it.ledger.may_hold || it.replies.is_coming || later);
        assert_eq!(it.absence() == Absence::Expired, is_expired, "{it:?}");
    }
}

#[test]
fn a_current_node_calls_a_retained_block_missing_whatever_peers_say() {
    let is_plain = |it: &Evidence| it.is_caught_up && !it.ledger.has_verdict && !it.ledger.may_hold;
    for it in all()
        .filter(is_plain)
        .filter(|it| it.named_slot.max(it.ledger.latest_slot) == Some(RETAINED))
    {
        assert_eq!(it.absence(), Absence::Missing, "{it:?}");
    }
}

#[test]
fn a_refusal_for_length_replaces_only_missing() {
    for it in all() {
        let refused = Evidence { replies: Replies { refused_bytes: Some(9), ..it.replies }, ..it };
        let expected = match it.absence() {
            Absence::Missing => Absence::TooLarge(9),
            other => other,
        };
        assert_eq!(refused.absence(), expected, "{it:?}");
    }
}

#[test]
fn a_node_that_may_have_lost_a_block_says_ask_again_in_place_of_missing() {
    for it in all() {
        let refilling = Evidence { ledger: Ledger { may_have_lost: true, ..it.ledger }, ..it };
        let expected = match it.absence() {
            Absence::Missing => Absence::CatchingUp,
            other => other,
        };
        assert_eq!(refilling.absence(), expected, "{it:?}");
    }
}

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
                may_hold: flag(0),
                has_verdict: flag(1),
                is_deleted: flag(2),
                latest_slot: slot(3),
            },
            network: Network { is_current: flag(5), retained_from: RETAINED, aged: OUTRUN },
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
fn missing_is_never_said_after_a_verdict_or_by_a_node_that_cannot_know() {
    for it in all().filter(|it| it.absence() == Absence::Missing) {
        assert!(it.network.is_current && !it.ledger.has_verdict && !it.ledger.may_hold, "{it:?}");
    }
}

#[test]
fn a_current_node_calls_a_retained_block_missing_whatever_peers_say() {
    let is_plain =
        |it: &Evidence| it.network.is_current && !it.ledger.has_verdict && !it.ledger.may_hold;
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

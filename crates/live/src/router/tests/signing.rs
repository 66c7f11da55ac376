//! What keeps a node that has lost its disk from signing a slot again, and leaves it its other turns.

use super::readiness::{
    CATCHING_UP, FAR, answer, may_sign, named, remind, started, take_turn, told,
};
use super::rosters::word_of;
use super::scripted::{ALIAS, Scripted};
use super::*;
use crate::catalog::{RIVALS, SPANS};
use crate::{Absence, Span, spans_to_bytes};

const HOLDER: PeerId = PeerId(1);
const LIAR: PeerId = PeerId(3);

fn own(slot: Slot) -> Header {
    header_by(ME, slot, 9 + slot % 1000, 0)
}

/// An honest peer of the node's, whose disk has these traces.
fn holder(slot: Slot, traces: Vec<Span>) -> Scripted {
    let config = Config { slots_follow_clock: false, traces, ..config(HOLDER) };
    let mut peer = Scripted::with(config, named(4), slot);
    [ME, PeerId(2), LIAR].into_iter().for_each(|it| peer.connect(it));
    peer.run(ms(8000));
    peer
}

/// The same peer after a restart in this slot, with nothing in custody.
fn restarted(mut peer: Scripted, slot: Slot) -> Scripted {
    peer.run(ms(2500));
    let traces = pick!(peer.seen.outputs, Output::Traces(it) => it.clone()).pop();
    holder(slot, traces.unwrap_or_default())
}

/// What it tells the node of its headers.
fn reminder(peer: &mut Scripted) -> Vec<Message> {
    peer.connect(ME);
    let sync = Message::Sync { first: 0, known: set(0..256), own: true };
    peer.seen.packets.clear();
    peer.say(ME, sync);
    peer.run(ms(2000));
    let mut said = peer.seen.messages(ME);
    said.retain(|it| matches!(it, Message::Headers(_) | Message::Optional(129 | SPANS, _)));
    said
}

/// The node, with an empty disk. The holder answers it, and two others that know nothing.
fn wiped(said: &[Message], slot: Slot) -> Scripted {
    let mut node = started(Scripted::with(told(), named(4), slot), 1..4);
    remind(&mut node, 6, &[(1, slot, said), (2, slot, &[]), (3, slot, &[])]);
    node
}

/// Such a node signs just those of these slots that are free, also if the holder has restarted.
fn assert_signs(mut peer: Scripted, slots: std::ops::Range<Slot>, is_free: impl Fn(Slot) -> bool) {
    let before = reminder(&mut peer);
    for said in [before, reminder(&mut restarted(peer, MY_SLOT))] {
        let mut node = wiped(&said, MY_SLOT);
        for slot in slots.clone() {
            assert_eq!(take_turn(&mut node, slot).is_ok(), is_free(slot), "slot {slot}");
        }
    }
}

#[test]
fn a_wiped_node_signs_none_of_many_slots_that_it_signed_in_a_false_future() {
    let mut peer = holder(MY_SLOT, Vec::new());
    let signed = MY_SLOT + 50..MY_SLOT + 90;
    for slot in (MY_SLOT - 30..MY_SLOT).chain(signed.clone()) {
        peer.handle(Input::Restored { header: own(slot).into(), chunks: set(0..32) });
    }
    peer.handle(Input::Slot(MY_SLOT + 90));
    peer.run(ms(1500));
    peer.handle(Input::Slot(MY_SLOT));
    assert_signs(peer, MY_SLOT..MY_SLOT + 100, |slot| !signed.contains(&slot));
}

#[test]
fn nor_any_that_its_peers_have_pruned_there() {
    let mut peer = holder(MY_SLOT, Vec::new());
    let signed = MY_SLOT + 130..MY_SLOT + 160;
    for slot in signed.clone() {
        peer.handle(Input::Slot(slot));
        peer.handle(Input::Proposer(slot, key(ME).public()));
        peer.say(ME, Message::Headers(vec![own(slot)]));
        peer.run(ms(100));
    }
    peer.handle(Input::Slot(MY_SLOT + 1000));
    peer.run(ms(700_000));
    assert!(peer.swarm().catalog.in_slots(0..=Slot::MAX).next().is_none());
    peer.handle(Input::Slot(MY_SLOT));
    assert_signs(peer, MY_SLOT..MY_SLOT + 170, |slot| !signed.contains(&slot));
}

#[test]
fn nor_any_of_more_than_its_peers_keep_aside() {
    let mut peer = holder(MY_SLOT, Vec::new());
    let signed = MY_SLOT + 50..MY_SLOT + 80;
    for header in signed.clone().map(own) {
        peer.handle(Input::Fetch(header.id().root, peer.now + ms(100)));
        peer.say(ME, Message::Headers(vec![header]));
        peer.run(ms(100));
    }
    assert_signs(peer, MY_SLOT..MY_SLOT + 90, |slot| !signed.contains(&slot));
}

#[test]
fn a_liars_twin_does_not_make_a_holder_forget_who_signed() {
    let (mut peer, signed) = (holder(MY_SLOT, Vec::new()), own(MY_SLOT));
    let twin = Header::sign(&told().chain, &key(LIAR), MY_SLOT - 2, signed.commitment);
    peer.handle(Input::Proposer(twin.slot, twin.proposer));
    peer.say(LIAR, Message::Headers(vec![twin]));
    peer.handle(Input::Fetch(signed.id().root, peer.now + ms(1000)));
    peer.say(PeerId(2), Message::Announce(ALIAS, signed.into()));
    assert_signs(peer, MY_SLOT..MY_SLOT + 2, |slot| slot != MY_SLOT);
}

#[test]
fn nor_does_a_flood_of_stand_ins() {
    let mut peer = holder(MY_SLOT, Vec::new());
    let signed = Vec::from_iter((0..9).map(|nth| own(MY_SLOT + nth)));
    signed.iter().for_each(|it| peer.handle(Input::Fetch(it.id().root, peer.now + ms(9000))));
    peer.run(ms(2000));
    let hear = |peer: &mut Scripted, from, header| {
        peer.swarm_mut().one_by_one(from, [header], |swarm, it| swarm.on_header(from, it));
    };
    for (slot, header) in (MY_SLOT..).zip(signed.iter().cycle().take(300)) {
        hear(&mut peer, LIAR, Header::stand_in(&told().chain, &key(LIAR), slot, header.commitment));
    }
    signed.iter().for_each(|&header| hear(&mut peer, PeerId(2), header));
    assert_signs(peer, MY_SLOT..MY_SLOT + 10, |slot| slot == MY_SLOT + 9);
}

#[test]
fn a_header_behind_a_stand_in_is_in_the_traces_on_disk_before_its_block_comes() {
    let (mut peer, signed) = (holder(MY_SLOT, Vec::new()), own(MY_SLOT + 20));
    let seen = peer.during(ms(0), |peer| {
        peer.handle(Input::Fetch(signed.id().root, peer.now + ms(1000)));
        peer.say(ME, Message::Headers(vec![signed]));
    });
    let traces = pick!(seen.outputs, Output::Traces(it) => it.clone()).concat();
    let said = reminder(&mut holder(signed.slot, traces));
    let refusal = PublishError::AlreadySigned(signed.slot, signed.id().root);
    assert_eq!(take_turn(&mut wiped(&said, signed.slot), signed.slot), Err(refusal));
}

#[test]
fn a_wiped_node_does_not_refuse_its_own_retained_block_before_its_peers_have_shown_it() {
    let mut node = started(Scripted::with(told(), epoch(validators(0..4)), MY_SLOT + 9), 1..4);
    let signed = header(MY_SLOT);
    let again = |node: &Scripted, slot| node.swarm().may_publish(slot, 1, Some(signed.id().root));
    assert_eq!(again(&node, MY_SLOT), CATCHING_UP);
    let shown = [Message::Headers(vec![signed])];
    remind(&mut node, 1, &[1, 2, 3].map(|peer| (peer, MY_SLOT + 9, &shown[..])));
    assert_eq!(again(&node, MY_SLOT), Ok(()));
    assert!(matches!(again(&node, MY_SLOT - 100), Err(PublishError::WrongTime { .. })));
}

fn with_unread_traces() -> Scripted {
    let config = Config { slots_follow_clock: false, has_unread_traces: true, ..config(HOLDER) };
    let mut peer = Scripted::with(config, named(4), MY_SLOT);
    peer.run(ms(8000));
    peer
}

/// The node, with an empty disk, if all its peers have said this.
fn wiped_among(said: &[Message]) -> Scripted {
    let mut node = started(Scripted::with(told(), named(4), MY_SLOT - 1), 1..4);
    node.handle(Input::Slot(MY_SLOT));
    remind(&mut node, 6, &[1, 2, 3].map(|peer| (peer, MY_SLOT, said)));
    node
}

#[test]
fn a_peer_whose_traces_are_unread_does_not_vouch_and_shows_them_once_they_are_read() {
    let (mut peer, signed) = (with_unread_traces(), own(MY_SLOT));
    assert_eq!(take_turn(&mut wiped_among(&reminder(&mut peer)), MY_SLOT), CATCHING_UP);
    peer.handle(Input::Traces { spans: vec![[signed; 2]], is_unread: false });
    let mut node = wiped_among(&reminder(&mut peer));
    let refusal = PublishError::AlreadySigned(MY_SLOT, signed.id().root);
    assert_eq!([0, 1].map(|it| take_turn(&mut node, MY_SLOT + it)), [Err(refusal), Ok(())]);
}

/// The node has signed slot `MY_SLOT + 50` in a false future, and only the unread files show that.
#[test]
fn peers_whose_traces_stay_unread_keep_a_wiped_node_from_a_later_slot() {
    let mut node = wiped_among(&reminder(&mut with_unread_traces()));
    assert!(take_turn(&mut node, MY_SLOT + 50).is_err(), "it would sign again");
    remind(&mut node, 3, &[1, 2, 3].map(|peer| (peer, MY_SLOT + 50, &[][..])));
    assert_eq!(take_turn(&mut node, MY_SLOT + 51), Ok(()), "they have been read");
}

/// Whether a node may sign a later slot if peer 1 has this stake of 12 and an unread disk. Peer 3 is away.
/// Its directory has been used, though perhaps only since it was emptied.
fn signs_beside_an_unread_disk(stake: u64, has_signed: bool) -> bool {
    let mut list = validators(0..4);
    let stakes = [1, stake, 10 - stake, 1];
    list.iter_mut().zip(stakes).for_each(|(validator, stake)| validator.stake = stake);
    let roster = crate::Roster::new(list).unwrap();
    let epoch = Epoch::first(0, roster, [1; 32], Arc::new(crate::Told));
    let last_signed = has_signed.then_some(MY_SLOT - 20);
    let node =
        Scripted::with(Config { has_run: true, last_signed, ..told() }, epoch.into(), MY_SLOT - 1);
    let (mut node, said) = (started(node, 1..3), reminder(&mut with_unread_traces()));
    node.handle(Input::Slot(MY_SLOT));
    remind(&mut node, 6, &[(1, MY_SLOT, &said), (2, MY_SLOT, &[])]);
    take_turn(&mut node, MY_SLOT + 50).is_ok()
}

#[test]
fn a_directory_that_has_never_signed_counts_as_kept_once_it_is_refilled_but_not_in_the_dark() {
    let said = reminder(&mut with_unread_traces());
    for (has_kept_disk, unread) in [(false, 2), (true, 2), (true, 3)] {
        let config = Config { has_run: true, has_kept_disk, ..told() };
        let mut node = started(Scripted::with(config, named(4), MY_SLOT - 1), 1..4);
        node.handle(Input::Slot(MY_SLOT));
        let mut is_refilled = false;
        for _ in 0..200 {
            let seen = node.watch(ms(100));
            is_refilled |= seen.outputs.iter().any(|it| matches!(it, Output::Refilled));
            for peer in seen.told(|it| matches!(it, Message::Sync { .. })) {
                said.iter().filter(|_| peer.0 <= unread).for_each(|it| node.say(peer, it.clone()));
                node.say(peer, Message::Synced { slot: MY_SLOT, has_blocks: true });
            }
        }
        let goes_on = has_kept_disk && unread < 3;
        assert_eq!(
            [is_refilled, take_turn(&mut node, MY_SLOT + 50).is_ok()],
            [goes_on; 2],
            "{has_kept_disk} {unread}"
        );
    }
}

/// Peers 1 and 2 have unread disks, and only one of the two sets has them. That one alone is in the dark.
#[test]
fn another_set_that_is_vouched_for_does_not_end_the_dark() {
    let said = reminder(&mut with_unread_traces());
    let roster = |has_unread: bool| {
        let mut list = validators(0..4);
        list[1..3].iter_mut().for_each(|it| it.stake *= u64::from(has_unread));
        crate::Roster::new(list).unwrap()
    };
    for is_first_dark in [true, false] {
        let first = Epoch::first(0, roster(is_first_dark), [1; 32], Arc::new(crate::Told));
        let next = first.next(MY_SLOT + 60, roster(!is_first_dark), [1; 32], Arc::new(crate::Told));
        let mut node = started(Scripted::with(told(), first.into(), MY_SLOT - 1), 1..4);
        node.handle(Input::Epoch(next.into()));
        node.handle(Input::Slot(MY_SLOT));
        remind(&mut node, 6, &[(1, MY_SLOT, &said), (2, MY_SLOT, &said), (3, MY_SLOT, &[])]);
        let signs = [50, 70].map(|it| take_turn(&mut node, MY_SLOT + it).is_ok());
        assert_eq!(signs, [!is_first_dark, is_first_dark]);
    }
}

/// Peer 1 has an unread disk, and over a third of the stake only in the second set.
#[test]
#[should_panic(expected = "it loses its turn")]
fn known_issue_n_oath7_a_wiped_node_that_has_been_vouched_for_keeps_its_turns_in_a_new_set() {
    let said = reminder(&mut with_unread_traces());
    let answers = |slot| [(1, slot, &said[..]), (2, slot, &[]), (3, slot, &[])];
    let mut node = started(Scripted::with(told(), named(4), MY_SLOT), 1..4);
    remind(&mut node, 6, &answers(MY_SLOT));
    assert_eq!(take_turn(&mut node, MY_SLOT + 1), Ok(()));
    let mut list = validators(0..4);
    list[1].stake *= 2;
    let roster = crate::Roster::new(list).unwrap();
    let next = node.epoch.next(MY_SLOT + 50, roster, [1; 32], Arc::new(crate::Told));
    node.handle(Input::Epoch(next.into()));
    remind(&mut node, 6, &answers(MY_SLOT + 1));
    assert_eq!(take_turn(&mut node, MY_SLOT + 50), Ok(()), "it loses its turn");
}

#[test]
fn a_third_cannot_do_that_and_more_do_not_stop_a_node_with_a_disk_while_as_many_vouch() {
    assert_eq!(
        [4, 5, 6].map(|stake| signs_beside_an_unread_disk(stake, false)),
        [true, false, false]
    );
    assert_eq!(
        [4, 5, 6, 7].map(|stake| signs_beside_an_unread_disk(stake, true)),
        [true, true, true, false]
    );
}

#[test]
#[should_panic(expected = "it loses its turn")]
fn known_issue_n_seal7_one_rich_validators_unread_disk_takes_no_turn_from_a_wiped_node() {
    assert!(signs_beside_an_unread_disk(5, false), "it loses its turn");
}

/// Only that peer saw the block of the false future. A liar can say just the same.
#[test]
#[should_panic(expected = "it would sign again")]
fn known_issue_n_sets9_one_peer_whose_traces_are_unread_keeps_a_wiped_node_from_a_later_slot() {
    assert!(!signs_beside_an_unread_disk(4, false), "it would sign again");
}

/// The node signed every fourth slot of a false future, and all its peers vouch.
#[test]
#[should_panic(expected = "it loses a turn")]
fn known_issue_n_sign1_a_slot_between_two_that_were_signed_in_a_false_future_may_be_signed() {
    let signed = (0..8).map(|nth| [own(MY_SLOT + 200 + 4 * nth); 2]);
    let mut node = wiped(&reminder(&mut holder(MY_SLOT, signed.collect())), MY_SLOT);
    let mut free = (0..7).map(|nth| MY_SLOT + 202 + 4 * nth);
    assert!(free.all(|slot| take_turn(&mut node, slot).is_ok()), "it loses a turn");
}

/// So it is with peers that fetched a block under `702784d` just before the chain stopped.
#[test]
#[should_panic(expected = "the chain waits for good")]
fn known_issue_n_ops12_peers_with_a_fetched_block_and_no_list_let_the_waiting_slot_be_signed() {
    let mut peer = holder(MY_SLOT, Vec::new());
    let stand_in = Header::stand_in(&told().chain, &key(HOLDER), MY_SLOT, own(1).commitment);
    peer.handle(Input::Restored { header: stand_in.into(), chunks: set(0..64) });
    peer.run(ms(60_000));
    let turn = take_turn(&mut wiped_among(&reminder(&mut peer)), MY_SLOT);
    assert_eq!(turn, Ok(()), "the chain waits for good");
}

fn warning(span: Span) -> [Message; 1] {
    [Message::Optional(SPANS, spans_to_bytes(&[span]).into())]
}

#[test]
fn a_warning_that_the_node_has_not_signed_takes_no_turn() {
    let (old, next) = (own(MY_SLOT - 5), MY_SLOT + 5);
    let stand_in = Header::stand_in(&told().chain, &key(ME), next, old.commitment);
    for last in [header_by(LIAR, next, 9, 0), stand_in] {
        assert_eq!(take_turn(&mut wiped(&warning([old, last]), MY_SLOT), MY_SLOT), Ok(()));
    }
    assert_eq!(take_turn(&mut wiped(&warning([old, own(next)]), MY_SLOT), MY_SLOT), CATCHING_UP);
}

#[test]
fn one_header_of_a_far_future_gives_a_liar_no_turn_until_it_is_near() {
    let span = warning([own(MY_SLOT - 5), own(FAR)]);
    let mut node = wiped(&span, MY_SLOT);
    assert_eq!([MY_SLOT, FAR - 50].map(|slot| take_turn(&mut node, slot)), [Ok(()), CATCHING_UP]);

    let mut node = started(Scripted::with(told(), named(4), MY_SLOT), 1..4);
    remind(&mut node, 6, &[(1, MY_SLOT, &span), (2, MY_SLOT, &span), (3, MY_SLOT, &[])]);
    assert_eq!(take_turn(&mut node, MY_SLOT), CATCHING_UP, "one of the two is honest");
}

#[test]
fn a_liar_and_the_node_itself_do_not_outweigh_an_honest_peer_that_is_ahead() {
    let mut node = started(Scripted::with(told(), named(4), MY_SLOT), 1..3);
    answer(&mut node, 6, |peer| Some(if peer == 1 { FAR } else { MY_SLOT }));
    assert!((MY_SLOT..MY_SLOT + 20).all(|slot| take_turn(&mut node, slot) == CATCHING_UP));
    assert!(!node.swarm().is_caught_up());
}

/// It is one of seven, and can reach only three.
#[test]
fn one_peer_with_a_false_slot_does_not_stop_a_node_behind_nat() {
    let span = warning([own(MY_SLOT - 50), own(MY_SLOT - 9)]);
    // The last may have pruned any header before it was upgraded, and the one before it up to that span.
    let cases = [
        (&[][..], true, true),
        (&span, false, true),
        (&warning([own(FAR - 9); 2]), false, false),
        (&[], false, false),
    ];
    for (shown, was_right, goes_on) in cases {
        let mut node = started(Scripted::with(told(), named(7), MY_SLOT - 1), 1..4);
        node.handle(Input::Slot(MY_SLOT));
        node.say(LIAR, crate::links::recent());
        let slot = if was_right { MY_SLOT } else { FAR };
        remind(&mut node, 6, &[(1, MY_SLOT, &[]), (2, MY_SLOT, &[]), (3, slot, shown)]);
        answer(&mut node, 30, |peer| Some(if peer == 3 { FAR } else { MY_SLOT }));
        assert_eq!(take_turn(&mut node, MY_SLOT + 5).is_ok(), goes_on);
        assert_eq!(node.swarm().is_caught_up(), goes_on);
    }
}

#[test]
fn but_two_liars_do_not_outweigh_what_such_a_peer_shows() {
    let mut node = started(Scripted::with(told(), named(7), MY_SLOT - 1), 1..4);
    node.handle(Input::Slot(MY_SLOT));
    node.say(HOLDER, crate::links::recent());
    let span = warning([own(MY_SLOT - 50), own(FAR - 1)]);
    remind(&mut node, 6, &[(1, FAR, &span), (2, MY_SLOT, &[]), (3, MY_SLOT, &[])]);
    assert!((MY_SLOT..MY_SLOT + 20).all(|slot| take_turn(&mut node, slot) == CATCHING_UP));
}

#[test]
fn a_block_that_is_served_from_a_false_future_makes_no_node_behind() {
    let mut node = Scripted::ready(4, MY_SLOT);
    for _ in 0..50 {
        (1..4).for_each(|it| node.say(PeerId(it), Message::Announce(ALIAS, header(FAR).into())));
        assert!(node.swarm().is_ready() && !node.swarm().is_behind());
        node.run(ms(100));
    }
}

#[test]
fn a_node_whose_clock_is_slow_stays_behind_as_each_slot_begins_and_not_once_that_is_put_right() {
    let mut node = started(Scripted::new(4, MY_SLOT), 1..4);
    for slot in MY_SLOT..MY_SLOT + 3 {
        answer(&mut node, 6, |_| Some(slot + 3));
        node.handle(Input::Slot(slot + 1));
        assert!(node.swarm().is_behind() && !node.swarm().is_ready());
    }
    node.handle(Input::Slot(MY_SLOT + 6));
    assert!(!node.swarm().is_behind());
}

#[test]
fn words_from_before_its_clock_stepped_back_make_nothing_expired_or_missing() {
    let mut node = started(Scripted::new(4, FAR), 1..4);
    answer(&mut node, 6, |_| Some(FAR));
    node.handle(Input::Slot(MY_SLOT));
    assert_eq!(node.swarm().absence(root(1), Some(MY_SLOT), MY_SLOT), Absence::CatchingUp);
    answer(&mut node, 4, |_| Some(MY_SLOT));
    assert!(node.swarm().is_ready() && may_sign(&node, MY_SLOT) == Ok(()));
}

#[test]
fn a_clock_is_no_second_opinion_on_the_set() {
    let mut other = Scripted::new(9, MY_SLOT);
    other.add_epoch(MY_SLOT, 9, PROPOSER);
    let (word, mut node) = (word_of(other), started(Scripted::new(9, MY_SLOT), 1..3));
    (1..3).for_each(|peer| node.say(PeerId(peer), word.clone()));
    answer(&mut node, 10, |_| Some(MY_SLOT));
    assert!(!node.swarm().is_outvoted() && !node.swarm().is_caught_up());
}

#[test]
fn a_node_whose_clock_is_in_an_old_set_learns_from_the_present_one_that_it_is_behind() {
    for first in [validators(0..1), [validators(0..1), validators(10..20)].concat()] {
        let mut node = Scripted::with(config(ME), epoch(first), MY_SLOT);
        node.add_epoch(FAR - 100, 4, PROPOSER);
        let peers = Vec::from_iter((1..4).map(|it| node.epoch.find(&key(PeerId(it)).public())));
        node.answers_sync = false;
        node.run(ms(500));
        peers.into_iter().flatten().for_each(|peer| node.connect(peer));
        for _ in 0..8 {
            assert!(!node.swarm().is_caught_up() && may_sign(&node, MY_SLOT) != Ok(()));
            answer(&mut node, 1, |_| Some(FAR));
        }
        assert!(node.swarm().is_behind());
    }
}

#[test]
fn joiners_that_are_in_their_own_set_already_do_not_halt_the_one_before() {
    for (config, size) in [(config(ME), 4), (told(), 4), (told(), 1)] {
        let mut node = Scripted::with(config, epoch(validators(0..size)), MY_SLOT);
        node.add_epoch(FAR, 14, PROPOSER);
        let mut node = started(node, 4..14);
        answer(&mut node, 1, |_| Some(FAR));
        assert!(!node.swarm().is_behind());
        let mut node = started(node, 1..size);
        for _ in 0..10 {
            answer(&mut node, 1, |peer| Some(if peer < 4 { MY_SLOT } else { FAR }));
            assert!(!node.swarm().is_behind());
        }
        assert_eq!(may_sign(&node, MY_SLOT), Ok(()));
    }
}

#[test]
fn a_founder_whose_slots_are_told_hears_the_later_set_before_it_signs() {
    for is_heard in [true, false] {
        let mut node = Scripted::with(told(), epoch(validators(0..1)), MY_SLOT);
        node.add_epoch(FAR, 4, PROPOSER);
        let mut node = started(node, 1..4);
        node.run(ms(1500));
        assert_eq!(may_sign(&node, MY_SLOT), CATCHING_UP);
        if is_heard {
            node.say(HOLDER, Message::Headers(vec![own(MY_SLOT)]));
            for peer in (1..4).map(PeerId) {
                node.say(peer, Message::Synced { slot: FAR, has_blocks: true });
            }
        }
        node.run(ms(2000));
        let refusal = PublishError::AlreadySigned(MY_SLOT, own(MY_SLOT).id().root);
        assert_eq!(may_sign(&node, MY_SLOT), if is_heard { Err(refusal) } else { Ok(()) });
    }
}

#[test]
fn a_founder_that_replays_learns_from_the_later_set_that_it_is_behind() {
    let mut node = Scripted::with(told(), epoch(validators(0..1)), MY_SLOT);
    node.add_epoch(MY_SLOT + 10, 4, PROPOSER);
    let mut node = started(node, 1..4);
    answer(&mut node, 5, |_| Some(FAR));
    assert!(!node.swarm().is_ready(), "it is ready");
}

#[test]
fn a_restarted_node_may_publish_its_block_again_though_the_rest_of_that_set_has_left() {
    let signed = header(MY_SLOT);
    let first = epoch([validators(0..1), validators(10..13)].concat());
    let mut node = Scripted::with(told(), first, MY_SLOT + 6);
    node.add_epoch(MY_SLOT + 1, 4, PROPOSER);
    node.handle(Input::Restored { header: signed.into(), chunks: set(0..32) });
    let peers = Vec::from_iter((1..4).map(|it| node.epoch.find(&key(PeerId(it)).public())));
    peers.into_iter().flatten().for_each(|peer| node.connect(peer));
    node.run(ms(5000));
    assert_eq!(node.swarm().may_publish(MY_SLOT, 1, Some(signed.id().root)), Ok(()));
}

#[test]
fn items_wait_until_their_slot_may_be_signed_and_hold_back_no_link_meanwhile() {
    let mut node = started(Scripted::with(told(), epoch(validators(0..4)), MY_SLOT), 1..4);
    answer(&mut node, 8, |_| Some(FAR));
    let packs = |node: &mut Scripted| {
        pick!(node.watch(ms(1000)).outputs, Output::Pack(slot, _) => *slot).len()
    };
    node.handle(Input::Waiting { slot: MY_SLOT, item_bytes: 1 << 20 });
    assert_eq!(packs(&mut node), 0);
    assert_eq!(node.swarm().affordable_handshakes(), None);
    let blob = Sample::new(7, 32).encoded;
    let seen =
        node.during(ms(100), |it| it.handle(Input::Ahead { slot: MY_SLOT, blob, item_bytes: 9 }));
    assert_eq!(seen.told(|it| matches!(it, Message::AnnounceBlob(..))), []);
    node.answers_sync = true;
    (1..4).for_each(|peer| node.connect(PeerId(peer)));
    assert!((0..5).map(|_| packs(&mut node)).sum::<usize>() > 0);
}

/// For so long, the node's questions to the holder reach it, and the headers that answer them come back.
fn compare(node: &mut Scripted, peer: &mut Scripted, seconds: u32) {
    for _ in 0..2 * seconds {
        let mut said = node.watch(ms(500)).messages(HOLDER);
        said.retain(|it| matches!(it, Message::Sync { .. } | Message::Optional(RIVALS, _)));
        let seen = peer.during(ms(500), |peer| said.into_iter().for_each(|it| peer.say(ME, it)));
        let headers = seen.messages(ME).into_iter().filter(|it| matches!(it, Message::Headers(_)));
        headers.for_each(|it| node.say(HOLDER, it));
    }
}

#[test]
fn sync_brings_both_headers_of_a_slot_whether_the_node_had_one_or_none() {
    for (rounds, has_one) in [(1, false), (1, true), (1000, true)] {
        let start = |me| {
            let rounds_per_height = rounds.try_into().unwrap();
            let config = Config { rounds_per_height, slots_follow_clock: false, ..config(me) };
            Scripted::with(config, named(4), 200 * rounds)
        };
        let (mut node, mut peer) = (start(ME), start(HOLDER));
        let is_last = |slot: &Slot| rounds == 1 || slot % rounds == 3;
        let slots =
            (110..200).flat_map(|height| (0..rounds.min(4)).map(move |it| height * rounds + it));
        let mut pairs = Vec::new();
        for slot in slots {
            let pair = [0, 1].map(|tag| header_by(LIAR, slot, 9 + slot, tag));
            let counts = [usize::from(has_one), 1 + usize::from(is_last(&slot))];
            for (it, count) in [&mut node, &mut peer].into_iter().zip(counts) {
                it.handle(Input::Proposer(slot, key(LIAR).public()));
                for header in &pair[..count] {
                    it.handle(Input::Restored { header: Box::new(*header), chunks: set(0..32) });
                }
            }
            pairs.extend(is_last(&slot).then_some(pair));
        }
        peer.connect(ME);
        peer.run(ms(7000));
        node.connect(HOLDER);
        compare(&mut node, &mut peer, if has_one { 30 } else { 10 });
        let lacked =
            pairs.concat().into_iter().filter(|it| node.swarm().catalog.get(it.id()).is_none());
        assert_eq!(lacked.count(), 0, "{rounds} rounds");
    }
}

//! What a node signs, certifies and says while it is new, behind or outvoted, and what liars can do
//! about that.

use super::rosters::word_of;
use super::scripted::{Scripted, Seen};
use super::*;
use crate::{Absence, Receipt, Roster, Told};

pub const CATCHING_UP: Result<(), PublishError> = Err(PublishError::CatchingUp);
pub const FAR: Slot = MY_SLOT + 500;

pub fn told() -> Config {
    Config { slots_follow_clock: false, ..config(ME) }
}

pub fn named(size: u32) -> Arc<Epoch> {
    Arc::new(Epoch::first(0, Roster::new(validators(0..size)).unwrap(), [1; 32], Arc::new(Told)))
}

/// A node that has just started, with links to these peers.
pub fn started(mut node: Scripted, peers: std::ops::Range<u32>) -> Scripted {
    node.answers_sync = false;
    peers.for_each(|peer| node.connect(PeerId(peer)));
    node
}

fn asked(seen: &Seen) -> Vec<PeerId> {
    seen.told(|message| matches!(message, Message::Sync { .. }))
}

/// For so many seconds, each peer that is asked says that it is in this slot, or nothing.
pub fn answer(node: &mut Scripted, seconds: u32, slot_of: impl Fn(u32) -> Option<Slot>) {
    answer_with(node, seconds, true, slot_of)
}

fn answer_with(
    node: &mut Scripted,
    seconds: u32,
    has_blocks: bool,
    slot_of: impl Fn(u32) -> Option<Slot>,
) {
    for _ in 0..10 * seconds {
        let seen = node.watch(ms(100));
        for peer in asked(&seen).into_iter().filter(|peer| !seen.closed().contains(peer)) {
            if let Some(slot) = slot_of(peer.0) {
                node.say(peer, Message::Synced { slot, has_blocks });
            }
        }
    }
}

pub fn may_sign(node: &Scripted, slot: Slot) -> Result<(), PublishError> {
    node.swarm().may_publish(slot, 1, Some(root(1)))
}

pub fn take_turn(node: &mut Scripted, slot: Slot) -> Result<(), PublishError> {
    node.handle(Input::Slot(slot));
    node.handle(Input::Proposer(slot, key(ME).public()));
    may_sign(node, slot)
}

fn calls_expired(node: &Scripted, slot: Slot) -> bool {
    node.swarm().has_expired(root(1), Some(slot))
}

#[test]
fn a_node_that_is_in_no_current_set_is_ready_while_it_is_linked_to_half_of_the_lanes() {
    let mut node = Scripted::with(config(ME), epoch(validators(1..31)), SLOT);
    let peers = || (0..30).map(PeerId);
    peers().for_each(|peer| node.connect(peer));
    node.run(ms(3000));
    assert!(node.status().lanes.len() > 2 && node.swarm().is_ready());
    let kept = node.members(0);
    peers().filter(|peer| !kept.contains(peer)).for_each(|peer| node.disconnect(peer));
    assert!(!node.swarm().is_ready());
}

#[test]
fn one_peer_cannot_make_a_block_expired() {
    let mut node = started(Scripted::new(4, MY_SLOT), 1..2);
    answer(&mut node, 5, |_| Some(FAR));
    assert!(!calls_expired(&node, MY_SLOT));
}

/// The clocks of two in five leap, and then a third's.
#[test]
fn nor_can_over_a_third_while_as_many_others_have_this_nodes_time() {
    let mut node = started(Scripted::new(5, MY_SLOT), 1..5);
    answer(&mut node, 5, |_| Some(MY_SLOT));
    answer(&mut node, 10, |peer| Some(if peer <= 2 { FAR } else { MY_SLOT }));
    assert_eq!(node.swarm().absence(root(1), Some(MY_SLOT), MY_SLOT), crate::Absence::CatchingUp);
    assert!(node.swarm().standing().proven <= MY_SLOT, "its followers would call it expired");
    answer(&mut node, 10, |peer| Some(if peer <= 3 { FAR } else { MY_SLOT }));
    assert!(calls_expired(&node, MY_SLOT));
}

#[test]
fn nor_do_they_by_answering_first_or_while_one_of_the_others_restarts() {
    let mut node = started(Scripted::new(5, MY_SLOT), 1..5);
    answer(&mut node, 2, |peer| (peer <= 2).then_some(FAR));
    assert!(!calls_expired(&node, MY_SLOT));
    (3..5).for_each(|peer| node.connect(PeerId(peer)));
    answer(&mut node, 10, |peer| Some(if peer <= 2 { FAR } else { MY_SLOT }));
    node.disconnect(PeerId(4));
    answer(&mut node, 5, |peer| Some(if peer <= 2 { FAR } else { MY_SLOT }));
    assert!(!calls_expired(&node, MY_SLOT));

    let mut node = started(Scripted::new(5, MY_SLOT), 1..3);
    answer(&mut node, 4, |_| Some(FAR));
    assert!(calls_expired(&node, MY_SLOT), "those that stay away are not waited for");
}

#[test]
fn nor_can_a_header_that_was_old_when_it_came() {
    let (mut node, old) = (Scripted::ready(4, SLOT), header(SLOT - 101));
    node.say(PROPOSER, Message::Headers(vec![old]));
    assert!(node.swarm().commitment(old.id().root).is_some());
    assert!(!node.swarm().has_expired(old.id().root, None));
}

#[test]
fn a_third_that_answers_all_together_takes_no_turn_and_makes_nothing_expired() {
    let mut node = started(Scripted::new(30, MY_SLOT), 1..30);
    answer(&mut node, 90, |peer| (peer > 10).then_some(MY_SLOT));
    (1..=10)
        .for_each(|liar| node.say(PeerId(liar), Message::Synced { slot: FAR, has_blocks: true }));
    for _ in 0..20 {
        assert!(node.swarm().is_ready() && !calls_expired(&node, MY_SLOT));
        assert_eq!(may_sign(&node, MY_SLOT), Ok(()));
        answer(&mut node, 1, |peer| Some(if peer > 10 { MY_SLOT } else { FAR }));
    }
}

#[test]
fn a_third_that_is_silent_or_lies_does_not_keep_a_node_from_beginning() {
    for lie in [None, Some(FAR)] {
        let mut node = started(Scripted::new(30, MY_SLOT), 1..30);
        answer(&mut node, 1, |peer| if peer > 10 { Some(MY_SLOT) } else { lie });
        assert_eq!(may_sign(&node, MY_SLOT), Ok(()));
    }
}

/// A node that has just started, and dials its own contacts.
fn dialling(validators: Vec<crate::Validator>) -> Scripted {
    let mut node = Scripted::with(config(ME), epoch(validators), MY_SLOT);
    node.answers_dials = true;
    started(node, 0..0)
}

#[test]
fn one_rich_contact_takes_no_turn_in_a_large_network() {
    let mut validators = validators(0..400);
    let rich = asked(&dialling(validators.clone()).watch(ms(1000)))[0].0;
    validators[rich as usize].stake *= 190;
    let mut node = dialling(validators);
    answer(&mut node, 5, |peer| Some(if peer == rich { FAR } else { MY_SLOT }));
    assert_eq!(may_sign(&node, MY_SLOT), Ok(()));
}

#[test]
fn liars_that_are_most_of_its_contacts_hold_a_node_up_only_until_it_has_heard_others() {
    let mut other = Scripted::new(4, MY_SLOT);
    other.add_epoch(MY_SLOT, 4, PROPOSER);
    let (word, mut node) = (word_of(other), dialling(validators(0..400)));
    // Half of its lane-mates are honest, so that it has no other cause to dial.
    let (epoch, all) = (node.epoch.clone(), asked(&node.watch(ms(20_000))));
    let is_chosen = |peer: &PeerId| node.swarm().overlays.is_chosen(*peer, &epoch);
    let (contacts, jurors): (Vec<_>, Vec<_>) = all.into_iter().partition(is_chosen);
    let is_mate = |peer: &PeerId| epoch.lanes().lane_of(*peer) == epoch.lanes().lane_of(ME);
    let (mates, others): (Vec<_>, Vec<_>) = contacts.iter().copied().partition(is_mate);
    let liars = mates.into_iter().skip(1).step_by(2).chain(others.into_iter().take(100));
    let liars = Vec::from_iter(liars);
    let agreed = word_of(Scripted::new(400, MY_SLOT));
    for &peer in liars.iter().chain(contacts.iter().filter(|peer| !liars.contains(peer))) {
        node.say(peer, if liars.contains(&peer) { word.clone() } else { agreed.clone() });
        node.say(peer, Message::Synced { slot: MY_SLOT, has_blocks: true });
    }
    assert_eq!(may_sign(&node, MY_SLOT), CATCHING_UP);
    for peer in jurors {
        node.say(peer, Message::Synced { slot: MY_SLOT, has_blocks: true });
    }
    answer(&mut node, 30, |_| Some(MY_SLOT));
    assert_eq!(may_sign(&node, MY_SLOT), Ok(()));
}

#[test]
fn liars_that_answer_one_by_one_do_not_take_a_new_networks_first_turn() {
    let mut node = started(Scripted::new(13, MY_SLOT), 1..13);
    answer_with(&mut node, 1, false, |peer| (peer > 4).then_some(MY_SLOT));
    node.run(ms(1500));
    node.say(PeerId(1), Message::Synced { slot: MY_SLOT, has_blocks: false });
    node.run(ms(1500));
    assert_eq!(may_sign(&node, MY_SLOT), Ok(()));
}

#[test]
fn liars_that_answer_first_do_not_clear_a_node_to_sign() {
    let mut node = started(Scripted::new(30, MY_SLOT), 1..11);
    answer(&mut node, 10, |_| Some(MY_SLOT));
    assert_eq!(may_sign(&node, MY_SLOT), CATCHING_UP);
}

#[test]
fn a_node_with_an_old_disk_signs_nothing_until_its_slot_is_its_peers() {
    // The first peer has an old disk too, or lies.
    let mut node = started(Scripted::with(told(), epoch(validators(0..4)), MY_SLOT), 1..4);
    for _ in 0..10 {
        answer(&mut node, 1, |peer| Some(if peer == 1 { MY_SLOT } else { FAR }));
        assert!(may_sign(&node, MY_SLOT) == CATCHING_UP && !node.swarm().is_ready());
    }
    node.handle(Input::Slot(FAR));
    assert!(may_sign(&node, FAR) == Ok(()) && node.swarm().is_caught_up());
    assert!(!node.swarm().is_ready(), "it has yet to ask what blocks these slots have");
    answer(&mut node, 3, |_| Some(FAR));
    assert!(node.swarm().is_ready());
}

#[test]
fn a_node_that_falls_behind_learns_so_in_a_network_of_any_size_and_when_it_no_longer_is() {
    for (size, seconds) in [(4, 4), (100, 5), (1000, 20)] {
        let mut node = Scripted::new(size, MY_SLOT);
        node.answers_dials = true;
        let linked = if size < 1000 { 1..size } else { 0..0 };
        let mut node = started(node, linked);
        answer(&mut node, 8, |_| Some(MY_SLOT));
        assert_eq!(may_sign(&node, MY_SLOT), Ok(()), "{size}");
        answer(&mut node, seconds, |_| Some(FAR));
        assert!(may_sign(&node, MY_SLOT) == CATCHING_UP && calls_expired(&node, MY_SLOT), "{size}");
        let absence = node.swarm().absence(root(1), Some(MY_SLOT), MY_SLOT);
        assert_eq!(absence, crate::Absence::Expired, "{size}");
        // It was their clocks that had leapt.
        answer(&mut node, 2 * seconds, |_| Some(MY_SLOT));
        assert_eq!(may_sign(&node, MY_SLOT), Ok(()), "{size}");
    }
}

#[test]
fn with_too_few_answers_it_withholds_only_what_it_could_have_signed_before_it_started() {
    let mut node = started(Scripted::with(config(ME), named(4), MY_SLOT), 1..2);
    answer(&mut node, 5, |_| Some(MY_SLOT));
    let turns = [0, 1, 2].map(|later| take_turn(&mut node, MY_SLOT + later));
    assert_eq!(turns, [CATCHING_UP, CATCHING_UP, Ok(())]);

    // Where the chain tells the slots, it started in the first that is told.
    let rounds = Config { rounds_per_height: 10.try_into().unwrap(), ..told() };
    let mut node = started(Scripted::with(rounds, named(4), 0), 1..2);
    answer(&mut node, 5, |_| Some(503));
    let turns = [503, 504, 505, 510, 511, 520].map(|slot| take_turn(&mut node, slot));
    assert_eq!(turns, [CATCHING_UP, CATCHING_UP, Ok(()), CATCHING_UP, Ok(()), Ok(())]);
}

/// Two of four are down. The node is told one slot as it starts, and its own turn 5 s later.
#[test]
#[should_panic(expected = "the turn is lost")]
fn known_issue_n_audit11_a_slow_first_link_costs_a_turn_that_is_told_5_s_after_the_start() {
    let turn = MY_SLOT + 2;
    let linked_after = |seconds: u32| {
        let mut node = started(Scripted::with(told(), named(4), 0), 0..0);
        node.handle(Input::Slot(MY_SLOT));
        node.run(ms(1000) * seconds);
        node.connect(PeerId(1));
        answer(&mut node, 5 - seconds, |_| Some(MY_SLOT));
        let _ = take_turn(&mut node, turn);
        // That is longer than `publish` waits.
        answer(&mut node, 10, |_| Some(turn));
        let outcome = may_sign(&node, turn);
        assert_eq!(take_turn(&mut node, turn + 2), Ok(()));
        outcome
    };
    assert_eq!(linked_after(1), Ok(()));
    assert_eq!(linked_after(2), Ok(()), "the turn is lost");
}

#[test]
fn a_chain_that_tells_old_slots_again_does_not_lead_it_past_that() {
    let mut node = started(Scripted::with(told(), named(4), 0), 1..2);
    node.handle(Input::Slot(490));
    answer(&mut node, 5, |_| Some(500));
    let turns = [495, 500, 501, 502].map(|slot| take_turn(&mut node, slot));
    assert_eq!(turns, [CATCHING_UP, CATCHING_UP, CATCHING_UP, Ok(())]);
}

#[test]
fn a_new_network_begins_with_its_first_slot_though_a_rich_three_in_ten_are_offline() {
    let mut validators = validators(0..10);
    validators[7..].iter_mut().for_each(|validator| validator.stake = 5);
    let mut node = started(Scripted::with(config(ME), epoch(validators), MY_SLOT), 1..7);
    answer_with(&mut node, 4, false, |_| Some(MY_SLOT));
    assert!(may_sign(&node, MY_SLOT) == Ok(()) && node.swarm().is_ready());
}

#[test]
fn a_node_that_was_alone_in_the_first_set_asks_the_later_one_what_it_signed() {
    let mut node = Scripted::with(told(), epoch(validators(0..1)), MY_SLOT);
    node.run(ms(5000));
    assert_eq!(may_sign(&node, MY_SLOT), Ok(()));
    node.add_epoch(MY_SLOT - 5, 5, ME);
    let mut node = started(node, 1..5);
    assert_eq!(may_sign(&node, MY_SLOT), CATCHING_UP);
    let seen = node.watch(ms(300));
    assert_eq!(seen.told(|message| matches!(message, Message::Sync { own: true, .. })).len(), 4);
}

#[test]
fn a_stand_in_of_its_own_does_not_hide_what_a_node_has_signed() {
    let mut node = Scripted::with(told(), named(4), MY_SLOT).settled();
    let signed = header(MY_SLOT);
    let stand_in = node.swarm().stand_in(signed.commitment).unwrap();
    node.handle(Input::Supplied(Box::new(stand_in), IndexSet::EMPTY));
    node.say(PROPOSER, Message::Headers(vec![signed]));
    let refusal = PublishError::AlreadySigned(MY_SLOT, signed.id().root);
    assert_eq!(take_turn(&mut node, MY_SLOT), Err(refusal));
}

#[test]
fn it_notes_what_it_has_signed_though_the_peers_checks_are_spent() {
    let mut node = Scripted::with(told(), named(4), MY_SLOT).settled();
    let stand_in = |tag| {
        let commitment = header_by(ME, 0, 9, tag).commitment;
        Header::stand_in(&told().chain, &key(ME), MY_SLOT - 50, commitment)
    };
    for _ in 0..40 {
        node.say(PROPOSER, Message::Headers(Vec::from_iter((0..7).map(stand_in))));
        node.run(ms(10));
    }
    let signed = header(FAR);
    node.say(PROPOSER, Message::Headers(Vec::from_iter((0..6).map(stand_in).chain([signed]))));
    node.run(ms(1000));
    assert_eq!(take_turn(&mut node, FAR), Err(PublishError::AlreadySigned(FAR, signed.id().root)));
}

/// The headers with which the node answers the proposer, when that has lost its disk.
fn reminds_of(node: &mut Scripted) -> Vec<Header> {
    let sync = Message::Sync { first: 0, known: set(0..256), own: true };
    let seen = node.during(ms(2000), |node| {
        node.connect(PROPOSER);
        node.say(PROPOSER, sync);
    });
    pick!(seen.messages(PROPOSER), Message::Headers(batch) => batch.clone()).concat()
}

#[test]
fn a_peer_that_has_a_block_under_a_stand_in_still_tells_its_proposer_of_it() {
    let signed = header(SLOT);
    let liars = Header::sign(&told().chain, &key(PeerId(2)), SLOT, signed.commitment);
    for headers in [vec![signed], vec![liars, signed]] {
        let mut node = Scripted::with(told(), named(4), SLOT).settled();
        node.handle(Input::Fetch(signed.id().root, node.now + ms(1000)));
        node.say(PeerId(2), Message::Headers(headers));
        node.run(ms(2000));
        assert_eq!(reminds_of(&mut node), [signed]);
    }
}

#[test]
fn a_peer_that_has_restarted_with_only_a_stand_in_does_not_clear_a_node_to_sign() {
    let mut peer = Scripted::with(told(), named(4), MY_SLOT).settled();
    let stand_in = peer.swarm().stand_in(header(MY_SLOT).commitment).unwrap();
    peer.handle(Input::Restored { header: Box::new(stand_in), chunks: set(0..32) });
    let sync = Message::Sync { first: 0, known: set(0..256), own: true };
    let said = peer.during(ms(100), |peer| peer.say(PROPOSER, sync)).messages(PROPOSER);
    let is_answer = |it: &&Message| matches!(it, Message::Synced { .. } | Message::Optional(..));

    let mut node = started(Scripted::with(told(), named(4), MY_SLOT - 1), 1..4);
    node.handle(Input::Slot(MY_SLOT));
    for peer in asked(&node.watch(ms(300))) {
        said.iter().filter(is_answer).for_each(|message| node.say(peer, message.clone()));
    }
    node.run(ms(4000));
    let turns = [0, 2].map(|later| take_turn(&mut node, MY_SLOT + later));
    assert_eq!(turns, [CATCHING_UP, Ok(())]);
}

/// The next turn of a node that has restarted, if all its peers answer as this one does.
fn turn_among(peer: &mut Scripted) -> Result<(), PublishError> {
    let sync = Message::Sync { first: 0, known: set(0..256), own: true };
    let said = peer.during(ms(2000), |peer| peer.say(PROPOSER, sync)).messages(PROPOSER);
    let is_answer = |it: &&Message| matches!(it, Message::Synced { .. } | Message::Optional(..));

    let mut node = started(Scripted::with(told(), named(4), MY_SLOT - 1), 1..4);
    node.handle(Input::Slot(MY_SLOT));
    for peer in asked(&node.watch(ms(300))) {
        said.iter().filter(is_answer).for_each(|message| node.say(peer, message.clone()));
    }
    node.run(ms(4000));
    take_turn(&mut node, MY_SLOT + 1)
}

/// A peer that has fetched a block for which it was shown these headers, and the same after a restart.
fn with_stand_in(headers: Vec<Header>) -> [Scripted; 2] {
    let mut peer = Scripted::with(told(), named(4), MY_SLOT).settled();
    let commitment = headers[0].commitment;
    let seen = peer.during(ms(500), |peer| {
        peer.handle(Input::Fetch(commitment.root(), peer.now + ms(1000)));
        peer.say(PeerId(2), Message::Headers(headers));
    });
    let set_aside = pick!(seen.outputs, Output::SetAside(it) => it.clone()).pop().flatten();
    let mut again = Scripted::with(Config { set_aside, ..told() }, named(4), MY_SLOT);
    let stand_in = Header::stand_in(&told().chain, &key(ME), MY_SLOT, commitment);
    again.handle(Input::Restored { header: Box::new(stand_in), chunks: set(0..32) });
    [peer, again.settled()]
}

fn stand_in_of(peer: u32, header: Header) -> Header {
    Header::stand_in(&told().chain, &key(PeerId(peer)), MY_SLOT, header.commitment)
}

#[test]
fn peers_that_have_just_fetched_a_supplied_block_or_restarted_with_it_cost_a_node_no_turn() {
    for mut peer in with_stand_in(vec![stand_in_of(2, header(MY_SLOT - 500))]) {
        assert_eq!(turn_among(&mut peer), Ok(()));
    }
}

#[test]
fn a_header_that_was_set_aside_outlasts_a_restart_and_keeps_nobody_else_from_signing() {
    let signed = header_by(PROPOSER, MY_SLOT, 9, 0);
    for headers in [vec![signed], vec![stand_in_of(2, signed), signed]] {
        for mut peer in with_stand_in(headers) {
            assert_eq!(reminds_of(&mut peer), [signed]);
        }
    }
    for mut peer in with_stand_in(vec![header_by(PeerId(3), MY_SLOT, 9, 0)]) {
        assert_eq!(turn_among(&mut peer), Ok(()));
    }
}

#[test]
fn a_header_that_was_set_aside_outlasts_a_false_jump_and_the_restart_that_undoes_it() {
    let signed = header_by(PROPOSER, MY_SLOT, 9, 0);
    for jump in [50, 1_000_000] {
        let [mut peer, _] = with_stand_in(vec![signed]);
        let seen = peer.during(ms(2000), |peer| peer.handle(Input::Slot(MY_SLOT + jump)));
        let written = pick!(seen.outputs, Output::SetAside(it) => it.clone()).pop();
        let set_aside = written.unwrap_or(Some(vec![signed].into()));
        let mut again = Scripted::with(Config { set_aside, ..told() }, named(4), MY_SLOT);
        let header = Box::new(stand_in_of(ME.0, signed));
        again.handle(Input::Restored { header, chunks: set(0..32) });
        assert_eq!(reminds_of(&mut again.settled()), [signed]);
    }
}

/// Whether a proposer's header is on the disk after a false jump, if so many liars have each signed 15 later ones.
fn outlasts_a_jump(size: u32, liars: u32) -> bool {
    let signed = header_by(PROPOSER, MY_SLOT, 9, 0);
    let mut peer = Scripted::with(told(), named(size), MY_SLOT).settled();
    peer.handle(Input::Fetch(signed.id().root, peer.now + ms(1000)));
    peer.say(PeerId(2), Message::Headers(vec![signed]));
    for liar in (2..2 + liars).map(PeerId) {
        for slot in MY_SLOT + 1..MY_SLOT + 16 {
            let header = Header::sign(&told().chain, &key(liar), slot, signed.commitment);
            peer.say(liar, Message::Headers(vec![header]));
            peer.run(ms(100));
        }
    }
    peer.handle(Input::Slot(MY_SLOT + 50));
    peer.run(ms(100));
    let written = pick!(peer.seen.outputs, Output::SetAside(it) => it.clone()).pop().flatten();
    // With no list at all, the next start is unsure.
    written.is_none_or(|it| it.headers.contains(&signed))
}

#[test]
fn headers_of_liars_push_no_other_off_the_disk_in_a_false_jump() {
    let signed = header_by(PROPOSER, MY_SLOT, 9, 0);
    let mut peer = Scripted::with(told(), named(16), MY_SLOT).settled();
    peer.handle(Input::Fetch(signed.id().root, peer.now + ms(1000)));
    peer.say(PeerId(2), Message::Headers(vec![signed]));
    for liar in (2..7).map(PeerId) {
        for slot in MY_SLOT + 1..MY_SLOT + 16 {
            let header = Header::sign(&told().chain, &key(liar), slot, signed.commitment);
            peer.say(liar, Message::Headers(vec![header]));
            peer.run(ms(100));
        }
    }
    peer.handle(Input::Slot(MY_SLOT + 50));
    peer.run(ms(100));
    let written = pick!(peer.seen.outputs, Output::SetAside(it) => it.clone()).pop().flatten();
    assert!(written.unwrap().headers.contains(&signed));
}

#[test]
fn a_full_list_loses_no_header_in_a_false_jump() {
    assert!(outlasts_a_jump(250, 80), "the list passes for whole");
}

/// The same peer after a restart in the right slot, with a stand-in for this header's block.
fn restarted(peer: &Scripted, size: u32, signed: Header) -> Scripted {
    let set_aside = pick!(peer.seen.outputs, Output::SetAside(it) => it.clone()).pop().flatten();
    let mut again = Scripted::with(Config { set_aside, ..told() }, named(size), MY_SLOT);
    let header = Box::new(stand_in_of(ME.0, signed));
    again.handle(Input::Restored { header, chunks: set(0..32) });
    again.settled()
}

fn is_unsure_of(peer: &mut Scripted, asker: PeerId) -> bool {
    let sync = Message::Sync { first: 0, known: set(0..256), own: true };
    let said = peer.during(ms(2000), |peer| peer.say(asker, sync)).messages(asker);
    said.iter().any(|it| matches!(it, Message::Optional(crate::catalog::UNSURE, _)))
}

/// A peer among 250 that has seen so many headers of the proposer's. In `slot`, 80 liars then each show it 15.
fn crowded(own: u64, slot: Slot) -> (Scripted, Header) {
    let signed = header_by(PROPOSER, MY_SLOT, 9, 0);
    let mut peer = Scripted::with(told(), named(250), MY_SLOT).settled();
    let show = |peer: &mut Scripted, signer, slots: std::ops::Range<Slot>| {
        for slot in slots {
            let header = Header::sign(&told().chain, &key(signer), slot, signed.commitment);
            peer.say(signer, Message::Headers(vec![header]));
            peer.run(ms(100));
        }
    };
    peer.handle(Input::Fetch(signed.id().root, peer.now + ms(1000)));
    show(&mut peer, PROPOSER, MY_SLOT..MY_SLOT + own);
    peer.handle(Input::Slot(slot));
    (2..82).for_each(|liar| show(&mut peer, PeerId(liar), slot + 1..slot + 16));
    (peer, signed)
}

#[test]
fn a_peer_whose_list_has_had_no_room_for_a_header_is_unsure_of_its_signer_alone() {
    for (own, slot) in [(15, MY_SLOT), (1, MY_SLOT + 50)] {
        let (peer, signed) = crowded(own, slot);
        let mut again = restarted(&peer, 250, signed);
        assert!(is_unsure_of(&mut again, PROPOSER), "it vouches");
        assert!(!is_unsure_of(&mut again, PeerId(100)));
        again.handle(Input::Slot(MY_SLOT + 8));
        assert!(!is_unsure_of(&mut again, PROPOSER));
    }
}

#[test]
fn liars_that_fill_a_peers_list_put_no_honest_node_in_doubt() {
    let (peer, signed) = crowded(1, MY_SLOT);
    let mut again = restarted(&peer, 250, signed);
    assert_eq!(reminds_of(&mut again), [signed]);
    assert!(![PROPOSER, PeerId(100)].iter().any(|&asker| is_unsure_of(&mut again, asker)));
}

#[test]
fn a_header_that_comes_in_a_false_slot_or_just_before_it_outlasts_the_restart() {
    let signed = header_by(PROPOSER, MY_SLOT, 9, 0);
    for (before, after) in [(1_000_000, 1_000_000), (50, 50), (0, 50)] {
        let mut peer = Scripted::with(told(), named(4), MY_SLOT).settled();
        peer.handle(Input::Slot(MY_SLOT + before));
        peer.handle(Input::Fetch(signed.id().root, peer.now + ms(1000)));
        let first = (before == 0).then(|| stand_in_of(2, signed));
        peer.say(PeerId(2), Message::Headers(first.into_iter().chain([signed]).collect()));
        peer.handle(Input::Slot(MY_SLOT + after));
        peer.run(ms(500));
        assert_eq!(reminds_of(&mut restarted(&peer, 4, signed)), [signed], "{before}");
    }
}

#[test]
fn a_liars_header_for_the_same_bytes_does_not_end_the_doubt_of_a_peer_that_has_lost_its_list() {
    let signed = header_by(PROPOSER, MY_SLOT, 9, 0);
    let mut peer = restarted(&Scripted::with(told(), named(4), MY_SLOT), 4, signed);
    let liars = Header::sign(&told().chain, &key(PeerId(2)), MY_SLOT, signed.commitment);
    peer.say(PeerId(2), Message::Headers(vec![liars]));
    peer.run(ms(500));
    assert!(is_unsure_of(&mut restarted(&peer, 4, signed), PROPOSER), "its disk has forgotten");
    assert!(is_unsure_of(&mut peer, PROPOSER));
}

#[test]
fn a_stand_in_that_is_read_late_may_hide_a_header_though_the_same_has_been_made_again() {
    let stand_in = stand_in_of(ME.0, header_by(PROPOSER, MY_SLOT, 9, 0));
    for (set_aside, is_lost) in [(Some(vec![].into()), false), (None, true)] {
        let mut peer = Scripted::with(Config { set_aside, ..told() }, named(4), MY_SLOT).settled();
        peer.handle(Input::Unread(true));
        peer.handle(Input::Supplied(stand_in.into(), set(0..32)));
        let seen = peer.during(ms(2000), |peer| {
            peer.handle(Input::Restored { header: stand_in.into(), chunks: set(0..32) });
            peer.handle(Input::Unread(false));
        });
        assert_eq!(is_unsure_of(&mut peer, PROPOSER), is_lost);
        let written = pick!(seen.outputs, Output::SetAside(it) => it.clone()).pop().flatten();
        assert_eq!(written, None, "the next process would take that list for whole");
    }
}

#[test]
fn a_false_jump_does_not_make_a_peer_forget_that_it_has_lost_headers() {
    let signed = header_by(PROPOSER, MY_SLOT, 9, 0);
    let start = |set_aside| {
        let mut peer = Scripted::with(Config { set_aside, ..told() }, named(4), MY_SLOT);
        let header = Box::new(stand_in_of(ME.0, signed));
        peer.handle(Input::Restored { header, chunks: set(0..32) });
        peer.settled()
    };
    let mut peer = start(None);
    assert_eq!(turn_among(&mut peer), CATCHING_UP);
    let seen = peer.during(ms(2000), |peer| peer.handle(Input::Slot(MY_SLOT + 50)));
    let written = pick!(seen.outputs, Output::SetAside(it) => it.clone()).pop().flatten();
    assert_eq!(turn_among(&mut start(written)), CATCHING_UP, "it vouches");
}

#[test]
fn a_peer_that_has_dropped_some_of_a_nodes_headers_does_not_clear_it_to_sign() {
    let signed = |round| header_by(PROPOSER, MY_SLOT + round, 9, 0);
    let again = |round| Header::sign(&told().chain, &key(PROPOSER), round, signed(0).commitment);
    let [mut peer, _] = with_stand_in(vec![signed(0)]);
    for round in MY_SLOT + 1..MY_SLOT + 20 {
        peer.say(PeerId(2), Message::Headers(vec![again(round)]));
    }
    assert_eq!(turn_among(&mut peer), CATCHING_UP);
}

/// Its clock is behind, or it has yet to be told the slot.
#[test]
fn a_peer_that_has_more_of_a_nodes_headers_ahead_than_it_tells_does_not_clear_it_to_sign() {
    for (count, is_unsure) in [(7, false), (8, true)] {
        let mut peer = Scripted::with(told(), named(4), MY_SLOT);
        for slot in (1..=count).map(|nth| MY_SLOT + 1000 + 4 * nth) {
            let header = Box::new(header_by(PROPOSER, slot, 9, 0));
            peer.handle(Input::Restored { header, chunks: set(0..32) });
        }
        let mut peer = peer.settled();
        assert_eq!(reminds_of(&mut peer).len(), 7);
        assert_eq!(is_unsure_of(&mut peer, PROPOSER), is_unsure);
    }
}

#[test]
fn a_peer_that_cannot_read_its_disk_clears_nobody_to_sign_and_tells_what_it_finds_there_later() {
    let (mut peer, signed) = (Scripted::with(told(), named(4), MY_SLOT).settled(), header(SLOT));
    peer.handle(Input::Unread(true));
    assert_eq!([(); 2].map(|()| turn_among(&mut peer)), [CATCHING_UP; 2]);
    peer.handle(Input::Restored { header: Box::new(signed), chunks: set(0..32) });
    peer.handle(Input::Unread(false));
    let sync = Message::Sync { first: 0, known: set(0..256), own: true };
    let said = peer.during(ms(2000), |peer| peer.say(PROPOSER, sync)).messages(PROPOSER);
    assert!(said.contains(&Message::Headers(vec![signed])));
    assert_eq!(turn_among(&mut peer), Ok(()));
}

#[test]
fn a_peer_that_was_unsure_is_asked_again() {
    let mut node = started(Scripted::with(told(), named(4), MY_SLOT), 1..4);
    for peer in asked(&node.watch(ms(300))) {
        node.say(peer, Message::Optional(crate::catalog::UNSURE, Default::default()));
        node.say(peer, Message::Synced { slot: MY_SLOT, has_blocks: true });
    }
    assert_eq!(take_turn(&mut node, MY_SLOT), CATCHING_UP);
    answer(&mut node, 2, |_| Some(MY_SLOT));
    assert_eq!(take_turn(&mut node, MY_SLOT), Ok(()));
}

/// For so many seconds these peers answer from this slot, with `own` if they are asked for the node's
/// headers. Gives how often they were.
pub fn remind(node: &mut Scripted, seconds: u32, peers: &[(u32, Slot, &[Message])]) -> usize {
    let mut count = 0;
    for _ in 0..10 * seconds {
        node.run(ms(100));
        let seen = std::mem::take(&mut node.seen);
        for &(peer, slot, own) in peers {
            for is_own in pick!(seen.messages(PeerId(peer)), Message::Sync { own, .. } => *own) {
                own.iter().filter(|_| is_own).for_each(|it| node.say(PeerId(peer), it.clone()));
                node.say(PeerId(peer), Message::Synced { slot, has_blocks: true });
                count += usize::from(is_own);
            }
        }
    }
    count
}

#[test]
fn a_peer_that_was_ahead_when_it_told_a_nodes_headers_is_asked_again_before_it_vouches() {
    let signed = header(MY_SLOT);
    let shown = [Message::Headers(vec![signed])];
    // With a new link or without, and whether or not the node had been told its own slot.
    for (restarts, first) in [(true, MY_SLOT), (false, MY_SLOT), (true, 0)] {
        let mut node = started(Scripted::with(told(), named(4), first), 1..3);
        remind(&mut node, 5, &[(1, FAR, &[]), (2, MY_SLOT, &[])]);
        if restarts {
            node.disconnect(PeerId(1));
            node.connect(PeerId(1));
        }
        remind(&mut node, 30, &[(1, MY_SLOT, &shown), (2, MY_SLOT, &[])]);
        assert!(take_turn(&mut node, MY_SLOT).is_err(), "it signs twice");
        remind(&mut node, 1, &[(1, MY_SLOT, &shown), (2, MY_SLOT, &[])]);
        assert_eq!(
            may_sign(&node, MY_SLOT),
            Err(PublishError::AlreadySigned(MY_SLOT, signed.id().root))
        );
        assert!(node.swarm().sync.is_vouched_for(&node.swarm().peers.members));
    }
}

#[test]
fn peers_that_seemed_ahead_of_a_node_that_was_behind_need_not_be_asked_again() {
    let mut node = started(Scripted::with(told(), named(4), 0), 1..4);
    assert_eq!(remind(&mut node, 5, &[1, 2, 3].map(|peer| (peer, MY_SLOT, &[][..]))), 3);
    assert_eq!(take_turn(&mut node, MY_SLOT), Ok(()));
}

#[test]
fn liars_that_go_ahead_and_come_back_cause_few_questions_and_take_no_turn() {
    let (mut node, mut count) = (started(Scripted::with(told(), named(30), MY_SLOT), 1..30), 0);
    for _ in 0..300 {
        node.run(ms(100));
        let seen = std::mem::take(&mut node.seen);
        for liar in (1..=10).map(PeerId) {
            for is_own in pick!(seen.messages(liar), Message::Sync { own, .. } => *own) {
                let slot = if is_own { FAR } else { MY_SLOT };
                node.say(liar, Message::Synced { slot, has_blocks: true });
                count += usize::from(is_own);
            }
        }
    }
    assert!(count <= 10 * 21, "{count} questions in 30 s");
    (11..30)
        .for_each(|it| node.say(PeerId(it), Message::Synced { slot: MY_SLOT, has_blocks: true }));
    answer(&mut node, 1, |peer| Some(if peer > 10 { MY_SLOT } else { FAR }));
    assert_eq!(take_turn(&mut node, MY_SLOT), Ok(()));
}

/// The headers that the proposer gets if it asks for its own on the link that it has.
fn reminds_again(peer: &mut Scripted) -> Vec<Header> {
    let sync = Message::Sync { first: 0, known: set(0..256), own: true };
    let said = peer.during(ms(2000), |peer| peer.say(PROPOSER, sync)).messages(PROPOSER);
    pick!(said, Message::Headers(batch) => batch.clone()).concat()
}

#[test]
fn a_peer_whose_clock_is_put_right_tells_a_nodes_headers_once_more() {
    let (mut peer, signed) = (Scripted::ready(4, SLOT), header(SLOT));
    peer.handle(Input::Restored { header: Box::new(signed), chunks: set(0..32) });
    peer.handle(Input::Slot(FAR));
    reminds_again(&mut peer);
    peer.handle(Input::Slot(SLOT));
    assert_eq!([(); 2].map(|()| reminds_again(&mut peer)), [vec![signed], vec![]]);
}

#[test]
fn a_peer_that_was_behind_tells_the_headers_that_it_left_out_before_it_vouches() {
    let mut peer = Scripted::with(told(), named(4), MY_SLOT);
    let signed = Vec::from_iter((0..8).map(|nth| header_by(PROPOSER, FAR + nth, 9, 0)));
    for &header in &signed {
        peer.handle(Input::Restored { header: Box::new(header), chunks: set(0..32) });
    }
    let mut peer = peer.settled();
    assert_eq!([(); 2].map(|()| reminds_again(&mut peer).len()), [7, 0]);
    peer.handle(Input::Slot(FAR + 7));
    assert_eq!([(); 2].map(|()| reminds_again(&mut peer)), [signed, vec![]]);
    assert!(!is_unsure_of(&mut peer, PROPOSER));
}

#[test]
fn a_node_that_was_vouched_for_in_a_false_slot_asks_again_when_its_clock_is_put_right() {
    let signed = header(MY_SLOT);
    let shown = [Message::Headers(vec![signed])];
    let mut node = started(Scripted::new(4, FAR), 1..3);
    remind(&mut node, 5, &[(1, FAR, &[]), (2, MY_SLOT, &[])]);
    node.handle(Input::Slot(MY_SLOT));
    assert_eq!(may_sign(&node, MY_SLOT), CATCHING_UP, "it signs twice");
    remind(&mut node, 30, &[(1, MY_SLOT, &shown), (2, MY_SLOT, &[])]);
    assert_eq!(
        may_sign(&node, MY_SLOT),
        Err(PublishError::AlreadySigned(MY_SLOT, signed.id().root))
    );
    assert!(node.swarm().sync.is_vouched_for(&node.swarm().peers.members));
}

#[test]
fn notes_of_strangers_headers_in_a_far_future_put_no_honest_node_in_doubt() {
    let headers = vec![header_by(PeerId(77), MY_SLOT - 50, 9, 0)];
    let set_aside = Some(crate::Aside {
        headers,
        dropped: (1..=4096).map(|it| (it, FAR)).collect(),
        ..Default::default()
    });
    let mut peer = Scripted::with(Config { set_aside, ..told() }, named(4), MY_SLOT).settled();
    peer.handle(Input::Slot(MY_SLOT + 1));
    assert!(!is_unsure_of(&mut peer, PROPOSER));
}

#[test]
fn a_peer_signs_no_receipt_for_a_block_of_which_it_could_not_remind_the_proposer() {
    let signed = header_by(PROPOSER, MY_SLOT, 9, 0);
    // Until the proposer is named, it cannot tell a liar's header for the same bytes from the true one.
    let liars = Header::sign(&told().chain, &key(PeerId(2)), MY_SLOT, signed.commitment);
    for shown in [stand_in_of(2, signed), liars, signed] {
        let [_, mut peer] = with_stand_in(vec![shown]);
        assert!(!gives_receipt(&mut peer, signed));
        peer.handle(Input::Proposer(MY_SLOT, key(PROPOSER).public()));
        peer.say(PROPOSER, Message::Headers(vec![signed]));
        assert!(gives_receipt(&mut peer, signed));
    }
}

fn gives_receipt(peer: &mut Scripted, header: Header) -> bool {
    let want = Message::WantReceipts { block: header.id(), lane: false };
    let said = peer.during(ms(1000), |peer| peer.say(PROPOSER, want)).messages(PROPOSER);
    said.iter().any(|message| matches!(message, Message::Receipts(..)))
}

#[test]
fn nor_until_its_disk_has_the_header_that_took_a_stand_ins_place() {
    let signed = header_by(PROPOSER, MY_SLOT, 9, 0);
    let [_, mut peer] = with_stand_in(vec![stand_in_of(2, signed)]);
    peer.is_disk_full = true;
    peer.handle(Input::Proposer(MY_SLOT, key(PROPOSER).public()));
    peer.say(PROPOSER, Message::Headers(vec![signed]));
    assert!(!gives_receipt(&mut peer, signed));
    peer.is_disk_full = false;
    assert_eq!(peer.watch(ms(3000)).told(|it| matches!(it, Message::Receipts(..))), [PROPOSER]);
}

#[test]
fn nor_if_chunks_under_a_stand_in_are_supplied_or_read_after_the_header_has_come() {
    let signed = header_by(PROPOSER, MY_SLOT, 9, 0);
    let (header, chunks) = (Box::new(stand_in_of(0, signed)), set(0..32));
    let supplied = Input::Supplied(header.clone(), chunks.clone());
    for input in [supplied, Input::Restored { header, chunks }] {
        let mut peer = Scripted::with(told(), named(4), MY_SLOT).settled();
        peer.is_disk_full = true;
        peer.handle(Input::Proposer(MY_SLOT, key(PROPOSER).public()));
        peer.say(PROPOSER, Message::Headers(vec![signed]));
        peer.handle(input);
        assert!(!gives_receipt(&mut peer, signed));
        peer.is_disk_full = false;
        assert!(gives_receipt(&mut peer, signed));
    }
}

#[test]
fn a_list_of_headers_that_could_not_be_read_is_not_left_to_pass_for_whole() {
    let mut peer = Scripted::with(told(), named(4), MY_SLOT).settled();
    let old = peer.swarm().stand_in(header(MY_SLOT - 500).commitment).unwrap();
    let signed = header_by(PROPOSER, MY_SLOT, 9, 7);
    let restore = Input::Restored { header: Box::new(old), chunks: set(0..32) };
    let seen = peer.during(ms(1000), |peer| peer.handle(restore));
    assert_eq!(pick!(seen.outputs, Output::SetAside(it) => it.clone()), []);
    let seen = peer.during(ms(1000), |peer| {
        peer.handle(Input::Fetch(signed.id().root, peer.now + ms(1000)));
        peer.say(PeerId(2), Message::Headers(vec![signed]));
    });
    assert_eq!(pick!(seen.outputs, Output::SetAside(it) => it.clone()), [None]);
}

/// Two of four validators are down, the third has lost its disk too or missed every block, and the
/// chain tells its slots from the first, or from where it was.
#[test]
fn with_one_ignorant_peer_a_wiped_node_does_not_take_a_told_chain_for_new() {
    for first in [1, 500] {
        let mut node = started(Scripted::with(told(), named(4), 0), 1..2);
        answer_with(&mut node, 5, false, |_| Some(0));
        assert!((first..first + 20).all(|slot| take_turn(&mut node, slot) == CATCHING_UP));
        let mut node = started(node, 2..3);
        answer_with(&mut node, 1, false, |_| Some(0));
        assert_eq!(take_turn(&mut node, first + 20), Ok(()), "it is new, and three of four are up");
    }
}

#[test]
fn with_a_clock_and_one_ignorant_peer_it_withholds_what_it_could_have_signed_early() {
    let mut node = started(Scripted::with(config(ME), named(4), MY_SLOT), 1..2);
    answer_with(&mut node, 5, false, |_| Some(MY_SLOT));
    let turns = [0, 1, 2].map(|later| take_turn(&mut node, MY_SLOT + later));
    assert_eq!(turns, [CATCHING_UP, CATCHING_UP, Ok(())]);
}

#[test]
fn with_a_key_that_has_never_run_half_of_a_new_network_begins_after_the_slot_of_its_start() {
    for (config, has_run) in
        [config(ME), told()].into_iter().flat_map(|it| [(it.clone(), false), (it, true)])
    {
        let config = Config { is_key_new: true, has_run, ..config };
        let mut node = started(Scripted::with(config, named(4), MY_SLOT), 1..2);
        answer_with(&mut node, 5, false, |_| Some(MY_SLOT));
        let turns = [0, 1].map(|later| take_turn(&mut node, MY_SLOT + later).is_ok());
        assert_eq!(turns, [false, !has_run]);
    }
}

/// The one validator that has the block is away, and the other two have lost their disks too, or lie.
/// The node sees just what it would in a new network with one of four offline, which must begin.
#[test]
#[should_panic(expected = "it would sign again")]
fn known_issue_w2_a_wiped_node_signs_again_if_two_thirds_know_nothing_of_its_block() {
    let mut node = started(Scripted::with(told(), named(4), 0), 1..3);
    answer_with(&mut node, 5, false, |_| Some(0));
    assert!(take_turn(&mut node, 1).is_err(), "it would sign again");
}

#[test]
fn a_peer_that_comes_after_hundreds_of_its_rounds_is_not_asked_for_all_their_receipts_at_once() {
    let rounds = Config { rounds_per_height: 10_000.try_into().unwrap(), ..told() };
    let mut node = Scripted::with(rounds, named(2), 10_000).settled();
    node.disconnect(PROPOSER);
    for slot in 10_000..10_600 {
        take_turn(&mut node, slot).unwrap();
        let block = swell_codec::encode(slot.to_be_bytes().to_vec().into()).unwrap();
        node.handle(Input::Publish(slot, Arc::new(block)));
    }
    node.run(ms(15_000));
    assert_eq!(node.during(ms(3000), |node| node.connect(PROPOSER)).closed(), []);
}

#[test]
fn a_slot_with_more_signed_after_it_than_peers_tell_is_not_signed() {
    let rounds = Config { rounds_per_height: 1000.try_into().unwrap(), ..told() };
    let mut node = Scripted::with(rounds, named(4), 5000).settled();
    for slot in 5001..=5256 {
        node.say(PROPOSER, Message::Headers(vec![header_by(ME, slot, 9, 0)]));
        node.run(ms(10));
    }
    assert!(take_turn(&mut node, 5000).is_err());
    assert_eq!(take_turn(&mut node, 5257), Ok(()));
}

#[test]
fn an_outvoted_node_neither_signs_nor_certifies() {
    let (mut node, block) = (Scripted::ready(4, MY_SLOT), Sample::new(MY_SLOT, 32));
    node.during(ms(100), |node| node.publish(&block));
    let is_certified = |seen: Seen| {
        seen.outputs.iter().any(|output| matches!(output, Output::Event(Event::Dispersed(_))))
    };
    let mut other = Scripted::new(4, MY_SLOT);
    other.add_epoch(MY_SLOT, 4, PROPOSER);
    let word = word_of(other);
    (1..4).for_each(|peer| node.say(PeerId(peer), word.clone()));
    node.run(ms(300));
    assert_eq!(node.swarm().may_publish(MY_SLOT, 1, None), CATCHING_UP);
    assert!(!is_certified(node.during(ms(4000), |node| {
        for peer in (1..4).map(PeerId) {
            let receipt = Receipt::sign(&told().chain, &key(peer), block.id(), set(0..32));
            node.say(
                peer,
                Message::Receipts(block.id(), vec![(receipt.signer, receipt.signature)]),
            );
        }
    })));
    let word = word_of(Scripted::new(4, MY_SLOT));
    // It is no longer outvoted. But half of the stake still has a later set, and cannot all be lying.
    assert!(!is_certified(node.during(ms(600), |node| node.say(PeerId(2), word.clone()))));
    assert!(!node.swarm().is_outvoted());
    assert!(is_certified(node.during(ms(600), |node| node.say(PeerId(1), word))));
}

#[test]
fn an_answer_to_sync_leaves_a_link_clear_after_thousands_of_rounds() {
    let rounds = Config { rounds_per_height: 10_000.try_into().unwrap(), ..told() };
    let mut node = Scripted::with(rounds, epoch(validators(0..4)), 10_000).settled();
    for slot in 10_000..13_700 {
        node.handle(Input::Restored { header: Box::new(header(slot)), chunks: IndexSet::EMPTY });
    }
    let sync = Message::Sync { first: 0, known: IndexSet::EMPTY, own: false };
    let seen = node.during(ms(200), |node| node.say(PeerId(2), sync));
    let batches = pick!(seen.messages(PeerId(2)), Message::Headers(batch) => batch.clone());
    assert!(seen.closed().is_empty() && (1..=4).contains(&batches.len()));
}

#[test]
fn evidence_of_a_live_equivocation_goes_to_all_at_once_and_that_of_old_ones_drips() {
    let mut node = Scripted::ready(4, SLOT);
    let pair = |slot| Message::Headers([0, 1].map(|tag| header_by(PROPOSER, slot, 9, tag)).into());
    let told = |seen: &Seen, slot| seen.told(|message| *message == pair(slot)).len();
    assert_eq!(told(&node.during(ms(20), |node| node.say(PROPOSER, pair(SLOT))), SLOT), 3);
    let old = SLOT - 40..SLOT - 10;
    let seen =
        node.during(ms(1000), |node| old.clone().for_each(|it| node.say(PROPOSER, pair(it))));
    let at_first: usize = old.clone().map(|slot| told(&seen, slot)).sum();
    assert!(at_first <= 5, "{at_first}");
    let seen = node.watch(ms(40_000));
    assert_eq!(at_first + old.map(|slot| told(&seen, slot)).sum::<usize>(), 3 * 30);
}

#[test]
fn a_node_that_is_behind_certifies_only_if_over_two_thirds_are_still_in_its_epoch() {
    let (mut node, block) = (Scripted::ready(4, MY_SLOT), Sample::new(MY_SLOT, 32));
    node.answers_sync = false;
    node.publish(&block);
    answer(&mut node, 8, |_| Some(MY_SLOT + 9));
    assert!(node.swarm().is_behind());
    let word = word_of(Scripted::new(4, MY_SLOT));
    for (peer, is_certified) in [(PeerId(1), false), (PeerId(2), true)] {
        let seen = node.during(ms(600), |node| {
            node.say(peer, word.clone());
            for peer in (1..4).map(PeerId) {
                let receipt = Receipt::sign(&told().chain, &key(peer), block.id(), set(0..32));
                let receipts = vec![(receipt.signer, receipt.signature)];
                node.say(peer, Message::Receipts(block.id(), receipts));
            }
        });
        let certificates = pick!(seen.outputs, Output::Event(Event::Dispersed(_)) => ());
        assert_eq!(certificates.len(), usize::from(is_certified));
    }
    assert!(node.swarm().is_behind());
}

#[test]
fn a_node_with_most_of_an_old_sets_stake_does_not_certify_on_one_liars_word() {
    let mut list = validators(0..5);
    list[0].stake = 6;
    let start = || Scripted::with(config(ME), epoch(list.clone()), MY_SLOT);
    let mut later = start();
    later.add_epoch(MY_SLOT, 5, ME);
    let (stale, true_word) = (word_of(start()), word_of(later));
    let (mut node, block) = (start().settled(), Sample::new(MY_SLOT, 32));
    node.answers_sync = false;
    node.publish(&block);
    answer(&mut node, 8, |peer| (peer > 1).then_some(FAR));
    assert!(node.swarm().is_behind());
    let seen = node.during(ms(1000), |node| {
        for peer in (1..5).map(PeerId) {
            node.say(peer, if peer == PeerId(1) { stale.clone() } else { true_word.clone() });
            let receipt = Receipt::sign(&told().chain, &key(peer), block.id(), set(0..32));
            let receipts = vec![(receipt.signer, receipt.signature)];
            node.say(peer, Message::Receipts(block.id(), receipts));
        }
    });
    assert_eq!(pick!(seen.outputs, Output::Event(Event::Dispersed(_)) => ()), []);
}

#[test]
fn lying_contacts_that_answer_first_do_not_vouch_for_a_wiped_node() {
    let mut node = dialling(validators(0..400));
    let contacts = asked(&node.watch(ms(20_000)));
    assert!(contacts.len() > 100 && may_sign(&node, MY_SLOT) == CATCHING_UP);
    for &liar in &contacts[..40] {
        node.say(liar, Message::Synced { slot: MY_SLOT, has_blocks: true });
    }
    node.run(ms(300));
    assert_eq!(may_sign(&node, MY_SLOT), CATCHING_UP);
}

/// Such a node, with its own draw of a jury.
fn drawing(size: u32, seed: u8, config: Config) -> Scripted {
    let mut node = Scripted::with(Config { seed: [seed; 32], ..config }, named(size), MY_SLOT);
    node.answers_dials = true;
    started(node, 0..0)
}

#[test]
fn nor_does_a_whole_third_that_has_filled_its_lane_and_alone_can_be_heard() {
    for (seed, has_blocks) in [(1, true), (2, false)] {
        let mut node = drawing(400, seed, config(ME));
        let mates = node.members(node.my_lane());
        let others = (1..400).map(PeerId).filter(|peer| !mates.contains(peer));
        let liars = Vec::from_iter(mates.iter().copied().chain(others).take(133));
        let slot_of = |peer| liars.contains(&PeerId(peer)).then_some(MY_SLOT);
        answer_with(&mut node, 12, has_blocks, slot_of);
        assert_eq!(take_turn(&mut node, MY_SLOT), CATCHING_UP);
    }
}

#[test]
fn a_thousand_begin_in_seconds_whether_they_are_new_or_all_restart_though_a_third_is_silent() {
    for (seed, has_blocks) in [(1, true), (2, false)] {
        for (seconds, silent, is_named) in [(3, 0, false), (8, 333, false), (4, 333, true)] {
            let mut node = drawing(1000, seed, told());
            if is_named {
                assert_eq!(take_turn(&mut node, MY_SLOT), CATCHING_UP);
            }
            answer_with(&mut node, seconds, has_blocks, |peer| (peer > silent).then_some(MY_SLOT));
            assert_eq!(take_turn(&mut node, MY_SLOT), Ok(()), "{silent} are silent");
        }
    }
}

#[test]
fn a_large_new_network_begins_after_its_first_slots_though_no_jury_can_be_heard() {
    let mut node = drawing(400, 1, told());
    answer_with(&mut node, 8, false, |peer| (peer > 240).then_some(MY_SLOT));
    let turns = [1, 2, 3].map(|later| take_turn(&mut node, MY_SLOT + later));
    assert_eq!(turns, [CATCHING_UP, CATCHING_UP, Ok(())]);
}

/// They start together, and a publish that comes at once waits for 4 s.
#[test]
fn with_some_offline_the_first_publish_goes_out_once_the_last_link_that_it_needs_is_up() {
    for (size, last) in [(4, 2), (10, 6)] {
        for last_link_s in 1..4 {
            let mut node = started(Scripted::new(size, MY_SLOT), 0..0);
            node.run(ms(1000));
            let mut node = started(node, 1..last);
            for second in 1..4 {
                if second == last_link_s {
                    node.connect(PeerId(last));
                }
                answer_with(&mut node, 1, false, |_| Some(MY_SLOT));
            }
            assert_eq!(may_sign(&node, MY_SLOT), Ok(()), "{size}, {last_link_s} s");
        }
    }
}

#[test]
fn the_last_third_has_its_time_to_answer_though_the_node_started_long_before() {
    let mut node = started(Scripted::new(4, MY_SLOT), 0..0);
    node.run(ms(10_000));
    let mut node = started(node, 1..3);
    answer_with(&mut node, 2, false, |_| Some(MY_SLOT));
    assert_eq!(may_sign(&node, MY_SLOT), CATCHING_UP);
}

#[test]
fn a_publish_that_waits_for_answers_does_not_hold_back_the_dials_that_bring_them() {
    let dials = |is_publishing: bool| {
        let mut node = started(Scripted::with(told(), named(10), MY_SLOT), 0..0);
        let seen = (0..150).map(|_| {
            if is_publishing {
                node.handle(Input::Publishing { block_bytes: 1000 });
            }
            node.watch(ms(10)).dials().len()
        });
        seen.sum::<usize>()
    };
    assert!(dials(false) > 0 && dials(true) == dials(false));
}

/// Whether a node with this much of the stake of 1,000 may sign in its first slot, if so much is silent.
fn rich_node_signs(own_percent: u32, silent_percent: u32, seed: u8) -> bool {
    let mut list = validators(0..1000);
    list[0].stake *= u64::from(999 * own_percent / (100 - own_percent));
    let silent = 999 * silent_percent / (100 - own_percent);
    let epoch = Epoch::first(0, Roster::new(list).unwrap(), [1; 32], Arc::new(Told));
    let mut node = Scripted::with(Config { seed: [seed; 32], ..told() }, Arc::new(epoch), MY_SLOT);
    node.answers_dials = true;
    let mut node = started(node, 0..0);
    assert_eq!(take_turn(&mut node, MY_SLOT), CATCHING_UP);
    answer(&mut node, 4, |peer| (peer > silent).then_some(MY_SLOT));
    may_sign(&node, MY_SLOT).is_ok()
}

#[test]
fn a_large_stake_of_its_own_costs_a_node_of_a_large_network_no_turn() {
    for (own, silent) in [(25, 15), (45, 0), (55, 0)] {
        assert!(
            (0..4).all(|seed| rich_node_signs(own, silent, seed)),
            "it has {own}%, and {silent}% are silent"
        );
    }
}

#[test]
#[should_panic(expected = "it loses its turn")]
fn known_issue_n_ready1_a_node_with_a_quarter_of_the_stake_loses_a_turn_to_a_silent_third() {
    assert!(rich_node_signs(25, 33, 0), "it loses its turn");
}

/// One liar has the block, and the other two missed it. Withholding the slot would mend this, and take
/// the turn of every node that starts just before it.
#[test]
#[should_panic(expected = "it would sign again")]
fn known_issue_w2_with_a_clock_a_wiped_node_signs_again_if_nobody_tells_it_of_its_block() {
    let mut node = started(Scripted::new(4, MY_SLOT), 1..4);
    answer(&mut node, 1, |_| Some(MY_SLOT));
    assert!(may_sign(&node, MY_SLOT).is_err(), "it would sign again");
}

#[test]
fn a_list_of_headers_that_is_read_late_ends_the_doubt_and_reminds_their_signers() {
    let signed = header_by(PROPOSER, MY_SLOT, 9, 0);
    let mut peer = Scripted::with(told(), named(4), MY_SLOT);
    peer.handle(Input::Restored { header: stand_in_of(0, signed).into(), chunks: set(0..32) });
    let mut peer = peer.settled();
    assert_eq!(turn_among(&mut peer), CATCHING_UP);
    peer.handle(Input::Aside(Some(vec![signed].into())));
    assert_eq!(reminds_of(&mut peer), [signed]);
    assert_eq!(turn_among(&mut peer), Ok(()));
}

#[test]
#[should_panic(expected = "the get ends with neither the bytes nor missing")]
fn known_issue_w5_a_get_at_a_node_that_has_heard_from_nobody_is_answered() {
    let mut node = Scripted::new(4, SLOT);
    node.run(ms(60_000));
    let absence = node.swarm().absence(root(1), None, SLOT);
    assert_eq!(absence, Absence::Missing, "the get ends with neither the bytes nor missing");
}

#[test]
#[should_panic(expected = "the get ends with neither the bytes nor missing")]
fn known_issue_w5_a_get_at_a_node_that_is_behind_is_answered() {
    let mut node = Scripted::ready(4, MY_SLOT);
    assert_eq!(node.swarm().absence(root(1), None, MY_SLOT), Absence::Missing);
    node.answers_sync = false;
    answer(&mut node, 60, |_| Some(FAR));
    let absence = node.swarm().absence(root(1), None, MY_SLOT);
    assert_eq!(absence, Absence::Missing, "the get ends with neither the bytes nor missing");
}

/// Five of nine are live besides the proposer, go by its set, and sign at once.
#[test]
#[should_panic(expected = "there is no certificate within 5 s")]
fn known_issue_w1_a_node_that_is_behind_certifies_with_over_half_of_the_stake() {
    for their_slot in [MY_SLOT, MY_SLOT + 9] {
        let (mut node, block) = (Scripted::ready(9, MY_SLOT), Sample::new(MY_SLOT, 32));
        (6..9).for_each(|peer| node.disconnect(PeerId(peer)));
        node.answers_sync = false;
        answer(&mut node, 30, |_| Some(their_slot));
        let word = word_of(Scripted::new(9, MY_SLOT));
        let seen = node.during(ms(5000), |node| {
            node.publish(&block);
            for peer in (1..6).map(PeerId) {
                node.say(peer, word.clone());
                let receipt = Receipt::sign(&told().chain, &key(peer), block.id(), set(0..32));
                let receipts = vec![(receipt.signer, receipt.signature)];
                node.say(peer, Message::Receipts(block.id(), receipts));
            }
        });
        let certificates = pick!(seen.outputs, Output::Event(Event::Dispersed(_)) => ());
        assert!(node.swarm().is_behind() || certificates.len() == 1);
        assert_eq!(certificates.len(), 1, "there is no certificate within 5 s");
    }
}

/// The chain has a later set, which gives nearly all the stake to peers 6 to 8. This node has lost it,
/// as have peers 1 and 2, and peers 3 to 5 lie. The rich are out of reach, or else tell the truth.
/// Gives what the chain says of each certificate.
fn certifying_without_the_later_set(rich_answer: bool) -> Vec<Result<(), crate::BadCertificate>> {
    let mut list = validators(0..9);
    list[6..].iter_mut().for_each(|rich| rich.stake *= 100);
    let (mut informed, schedule) =
        (Scripted::new(9, MY_SLOT), Arc::new(crate::Listed(vec![ME.index()])));
    let later = informed.epoch.next(MY_SLOT, Roster::new(list).unwrap(), [1; 32], schedule);
    let later = Arc::new(later);
    informed.handle(Input::Epoch(later.clone()));
    let (stale, true_word) = (word_of(Scripted::new(9, MY_SLOT)), word_of(informed));

    let linked = if rich_answer { 1..9 } else { 1..6 };
    let mut node = started(Scripted::new(9, MY_SLOT), linked.clone());
    for peer in linked {
        node.say(PeerId(peer), if peer < 6 { stale.clone() } else { true_word.clone() });
    }
    answer(&mut node, 5, |_| Some(MY_SLOT));
    assert_eq!(may_sign(&node, MY_SLOT), Ok(()));
    let block = Sample::new(MY_SLOT, 32);
    let seen = node.during(ms(5000), |node| {
        node.publish(&block);
        for peer in (1..6).map(PeerId) {
            let receipt = Receipt::sign(&told().chain, &key(peer), block.id(), set(0..32));
            let receipts = vec![(receipt.signer, receipt.signature)];
            node.say(peer, Message::Receipts(block.id(), receipts));
        }
    });
    pick!(seen.outputs, Output::Event(Event::Dispersed(it)) => it.verify(&told().chain, &later))
}

#[test]
#[should_panic(expected = "the chain's set refuses both certificates")]
fn known_issue_w1_a_node_that_nobody_outvotes_certifies_by_an_old_set() {
    let [away, heard] = [false, true].map(certifying_without_the_later_set);
    let is_false = |checks: &[Result<_, _>]| checks.iter().any(Result::is_err);
    assert_eq!(is_false(&away), is_false(&heard), "{away:?} and {heard:?}");
    assert!(!is_false(&away), "the chain's set refuses both certificates: {away:?} and {heard:?}");
}

/// Nobody lies, and only this node lacks the later set. Its own old stake keeps it from being outvoted.
#[test]
fn the_receipts_of_those_who_have_a_later_set_for_the_slot_make_no_certificate() {
    let with_stakes = |stakes: [u64; 5]| {
        let mut list = validators(0..5);
        list.iter_mut().zip(stakes).for_each(|(validator, stake)| validator.stake = stake);
        list
    };
    let start = || Scripted::with(config(ME), epoch(with_stakes([9, 4, 4, 2, 1])), MY_SLOT);
    let block = Sample::new(MY_SLOT, 32);
    for first_slot in [MY_SLOT, MY_SLOT + 1] {
        let (mut informed, mut node) = (start(), start().settled());
        let roster = Roster::new(with_stakes([1, 1, 1, 9, 9])).unwrap();
        let schedule = Arc::new(crate::Listed(vec![ME.index()]));
        let later = Arc::new(informed.epoch.next(first_slot, roster, [1; 32], schedule));
        informed.handle(Input::Epoch(later.clone()));
        let word = word_of(informed);
        (3..5).for_each(|peer| node.disconnect(PeerId(peer)));
        (1..3).for_each(|peer| node.say(PeerId(peer), word.clone()));
        node.run(ms(300));
        let certificates = |node: &mut Scripted, signers: std::ops::Range<u32>| {
            let seen = node.during(ms(4000), |node| {
                node.publish(&block);
                for peer in signers.map(PeerId) {
                    let receipt = Receipt::sign(&told().chain, &key(peer), block.id(), set(0..32));
                    let receipts = vec![(receipt.signer, receipt.signature)];
                    node.say(PeerId(1), Message::Receipts(block.id(), receipts));
                }
            });
            pick!(seen.outputs, Output::Event(Event::Dispersed(it)) => it.clone())
        };
        // A set that begins after the block's slot changes nothing.
        assert_eq!(certificates(&mut node, 1..3).len(), usize::from(first_slot > MY_SLOT));
        if first_slot == MY_SLOT {
            // The receipts are kept, and count once the node has the set.
            node.handle(Input::Epoch(later.clone()));
            let made = certificates(&mut node, 3..4);
            assert_eq!(made[0].verify(&told().chain, &later), Ok(()));
            assert_eq!(made[0].signed_stake(&later), 11);
        }
    }
}

/// The same stakes, but the chain's set begins in the same slot as the node's last. Both signers say so.
#[test]
fn a_word_of_a_set_that_replaces_the_last_counts_too() {
    let with_stakes = |stakes: [u64; 5]| {
        let mut list = validators(0..5);
        list.iter_mut().zip(stakes).for_each(|(validator, stake)| validator.stake = stake);
        Scripted::with(config(ME), epoch(list), MY_SLOT)
    };
    let (mut node, informed) =
        (with_stakes([9, 4, 4, 2, 1]).settled(), with_stakes([1, 1, 1, 9, 9]));
    let (chains, word) = (informed.epoch.clone(), word_of(informed));
    (3..5).for_each(|peer| node.disconnect(PeerId(peer)));
    (1..3).for_each(|peer| node.say(PeerId(peer), word.clone()));
    node.run(ms(300));
    assert_eq!(node.status().peer_rosters.differing, 2);
    assert!(!node.swarm().is_outvoted());
    let block = Sample::new(MY_SLOT, 32);
    node.during(ms(300), |node| node.publish(&block));
    let made = certificates_in(node.during(ms(4700), |node| bring(node, 1, &block, 1..3)));
    assert!(made.iter().all(|it| it.verify(&told().chain, &node.epoch).is_ok()));
    let is_true = made.iter().all(|it| it.verify(&told().chain, &chains).is_ok());
    assert!(is_true, "the chain's set refuses the certificate");
}

/// A proposer of nine, with links to peers 1 to 4 only, and its word and that of a node with a later set.
/// That set gives nearly all the stake to peer 4.
pub fn lacking_a_set() -> (Scripted, Arc<crate::Epoch>, [Message; 2]) {
    let mut list = validators(0..9);
    list[4].stake *= 100;
    let (mut informed, mut node) = (Scripted::new(9, MY_SLOT), Scripted::ready(9, MY_SLOT));
    let schedule = Arc::new(crate::Listed(vec![ME.index()]));
    let later = informed.epoch.next(MY_SLOT, Roster::new(list).unwrap(), [1; 32], schedule);
    let later = Arc::new(later);
    informed.handle(Input::Epoch(later.clone()));
    (5..9).for_each(|peer| node.disconnect(PeerId(peer)));
    (node, later, [word_of(Scripted::new(9, MY_SLOT)), word_of(informed)])
}

pub fn bring(node: &mut Scripted, collector: u32, block: &Sample, signers: std::ops::Range<u32>) {
    let sign = |peer| Receipt::sign(&told().chain, &key(PeerId(peer)), block.id(), set(0..32));
    let receipts = signers.map(sign).map(|receipt| (receipt.signer, receipt.signature));
    node.say(PeerId(collector), Message::Receipts(block.id(), receipts.collect()));
}

pub fn certificates_in(seen: Seen) -> Vec<Arc<crate::Certificate>> {
    pick!(seen.outputs, Output::Event(Event::Dispersed(it)) => it.clone())
}

/// The signers have the later set, but the collector lacks it too, or lies. It and the other contacts are
/// of a release that names no sets.
#[test]
#[should_panic(expected = "the chain's set refuses the certificate")]
fn known_issue_w1_a_collector_hides_that_its_signers_have_a_later_set() {
    let ((mut node, later, [old, _]), block) = (lacking_a_set(), Sample::new(MY_SLOT, 32));
    node.say(PeerId(1), old);
    node.during(ms(300), |node| node.publish(&block));
    let made = certificates_in(node.during(ms(4700), |node| bring(node, 1, &block, 5..9)));
    let is_true = made.iter().all(|it| it.verify(&told().chain, &later).is_ok());
    assert!(is_true, "the chain's set refuses the certificate");
}

#[test]
fn what_a_collector_with_a_later_set_brings_counts_once_the_proposer_has_that_set() {
    let ((mut node, later, [_, new]), block) = (lacking_a_set(), Sample::new(MY_SLOT, 32));
    node.say(PeerId(1), new);
    node.during(ms(300), |node| node.publish(&block));
    assert!(certificates_in(node.during(ms(4700), |node| bring(node, 1, &block, 4..9))).is_empty());
    let seen = node.during(ms(600), |node| node.handle(Input::Epoch(later.clone())));
    assert_eq!(certificates_in(seen)[0].verify(&told().chain, &later), Ok(()));
}

#[test]
fn so_does_a_word_of_a_set_that_lies_before_one_that_the_proposer_has() {
    let ((mut node, later, _), block) = (lacking_a_set(), Sample::new(MY_SLOT, 32));
    let mut informed = Scripted::new(9, MY_SLOT);
    informed.handle(Input::Epoch(later));
    [&mut node, &mut informed].into_iter().for_each(|it| it.add_epoch(FAR, 9, ME));
    let word = word_of(informed);
    (1..4).for_each(|peer| node.say(PeerId(peer), word.clone()));
    node.during(ms(300), |node| node.publish(&block));
    assert!(certificates_in(node.during(ms(4700), |node| bring(node, 4, &block, 1..5))).is_empty());
}

#[test]
fn a_word_of_a_later_set_holds_for_the_receipts_that_come_right_behind_it() {
    let ((mut node, _, [_, new]), block) = (lacking_a_set(), Sample::new(MY_SLOT, 32));
    node.during(ms(3300), |node| node.publish(&block));
    bring(&mut node, 4, &block, 5..8);
    let seen = node.during(ms(1000), |node| {
        node.say(PeerId(1), new);
        bring(node, 1, &block, 1..2);
    });
    assert!(certificates_in(seen).is_empty());
}

/// A third claim a later set, and are the first to bring everybody's receipts.
#[test]
fn liars_who_claim_a_later_set_keep_no_certificate_from_being_made() {
    let ((mut node, _, [_, new]), block) = (lacking_a_set(), Sample::new(MY_SLOT, 32));
    (1..4).for_each(|liar| node.say(PeerId(liar), new.clone()));
    node.during(ms(300), |node| node.publish(&block));
    node.during(ms(300), |node| (1..4).for_each(|liar| bring(node, liar, &block, 1..9)));
    let seen = node.during(ms(100), |node| bring(node, 4, &block, 4..9));
    assert_eq!(certificates_in(seen)[0].verify(&told().chain, &node.epoch), Ok(()));
}

#[test]
fn a_word_of_a_later_set_outlasts_its_link_and_ends_with_the_next_word() {
    for has_gone in [false, true] {
        let ((mut node, _, [old, new]), block) = (lacking_a_set(), Sample::new(MY_SLOT, 32));
        (1..4).for_each(|peer| node.say(PeerId(peer), new.clone()));
        node.during(ms(300), |node| node.publish(&block));
        let seen = node.during(ms(3300), |node| bring(node, 4, &block, 1..6));
        assert!(certificates_in(seen).is_empty());
        let seen = node.during(ms(600), |node| match has_gone {
            true => (1..4).for_each(|peer| node.disconnect(PeerId(peer))),
            false => (1..4).for_each(|peer| node.say(PeerId(peer), old.clone())),
        });
        assert_eq!(certificates_in(seen).len(), usize::from(!has_gone));
    }
}

/// A node that has lost its disk, and whose clock is far ahead. Peer 1 is about to answer it.
fn asking_from_ahead() -> Scripted {
    let mut node = started(Scripted::new(4, FAR), 1..3);
    assert_eq!(asked(&node.watch(ms(300))).len(), 2);
    node
}

/// Peer 1 shows the node its header, once. What it may sign when its clock has gone through these slots.
fn after_reminder(mut node: Scripted, slots: &[Slot]) -> Result<(), PublishError> {
    node.say(PeerId(1), Message::Headers(vec![header(MY_SLOT)]));
    for peer in [1, 2].map(PeerId) {
        node.say(peer, Message::Synced { slot: MY_SLOT, has_blocks: true });
    }
    for &slot in slots {
        node.handle(Input::Slot(slot));
        remind(&mut node, 6, &[(1, MY_SLOT, &[]), (2, MY_SLOT, &[])]);
    }
    may_sign(&node, MY_SLOT)
}

fn already_signed() -> Result<(), PublishError> {
    Err(PublishError::AlreadySigned(MY_SLOT, header(MY_SLOT).id().root))
}

#[test]
fn a_node_that_is_ahead_checks_its_own_old_header_though_the_checks_are_spent() {
    let mut node = asking_from_ahead();
    let now = node.now;
    // Liars spend the common part, and an honest answer from another slot can spend the peer's own.
    while node.swarm_mut().catalog.checks.may_sign(now, PeerId(1)) {}
    assert_eq!(after_reminder(node, &[MY_SLOT]), already_signed());
}

#[test]
fn a_node_does_not_forget_in_a_false_slot_what_it_was_reminded_of() {
    assert_eq!(after_reminder(asking_from_ahead(), &[MY_SLOT]), already_signed());
    assert_eq!(after_reminder(asking_from_ahead(), &[FAR + 1, MY_SLOT]), already_signed());
}

/// A peer with too many notes for a far slot, of which one is about `signer`. Its slot has been beyond that one.
fn after_notes_and_a_false_jump(signer: PeerId) -> Scripted {
    let (headers, dropped) = (vec![header_by(signer, FAR, 9, 0)], (1..=4096).map(|it| (it, FAR)));
    let set_aside = Some(crate::Aside { dropped: dropped.collect(), ..headers.into() });
    let config = Config { set_aside, ..config(ME) };
    let mut peer = Scripted::with(config, named(4), FAR + 100).settled();
    peer.handle(Input::Slot(FAR + 101));
    peer.handle(Input::Slot(MY_SLOT));
    peer
}

#[test]
fn strangers_notes_and_a_false_jump_put_no_validator_in_doubt() {
    let mut peer = after_notes_and_a_false_jump(PeerId(77));
    assert!(!is_unsure_of(&mut peer, PROPOSER), "it is unsure of everybody");
}

/// Whether such a peer is unsure of validator 4, which joins after that.
fn is_unsure_of_newcomer(signer: PeerId) -> bool {
    let mut peer = after_notes_and_a_false_jump(signer);
    let roster = Roster::new(validators(0..5)).unwrap();
    let next = named(4).next(MY_SLOT + 10, roster, [1; 32], Arc::new(Told));
    peer.handle(Input::Epoch(Arc::new(next)));
    peer.handle(Input::Slot(MY_SLOT + 10));
    peer.connect(PeerId(4));
    assert!(!is_unsure_of(&mut peer, PROPOSER));
    is_unsure_of(&mut peer, PeerId(4))
}

#[test]
fn a_stranger_whose_note_was_merged_is_in_doubt_once_it_is_a_validator() {
    assert!(is_unsure_of_newcomer(PeerId(4)));
}

#[test]
#[should_panic(expected = "it has signed nothing")]
fn known_issue_n_ready12_strangers_notes_and_a_false_jump_put_a_later_validator_in_doubt() {
    assert!(!is_unsure_of_newcomer(PeerId(77)), "it has signed nothing");
}

#[test]
fn the_validators_that_are_cleared_of_a_merged_note_stay_so_after_a_restart() {
    let name = |peer| u64::from_le_bytes(key(peer).public().0.as_chunks().0[0]);
    let dropped = (1..=4096).chain([name(PeerId(2))]).map(|it| (it, FAR)).collect();
    let set_aside = Some(crate::Aside { dropped, ..Default::default() });
    let mut peer = Scripted::with(Config { set_aside, ..told() }, named(4), FAR + 100);
    let seen = peer.during(ms(2000), |peer| {
        let stand_in = peer.swarm().stand_in(header(1).commitment).unwrap();
        peer.handle(Input::Supplied(stand_in.into(), set(0..32)));
    });
    let set_aside = pick!(seen.outputs, Output::SetAside(it) => it.clone()).pop().flatten();
    assert_eq!(set_aside.as_ref().unwrap().dropped, [(0, FAR)].into());
    let mut peer = Scripted::with(Config { set_aside, ..told() }, named(4), MY_SLOT).settled();
    assert!(!is_unsure_of(&mut peer, PROPOSER));
    assert!(is_unsure_of(&mut peer, PeerId(2)), "its own note is forgotten");
}

/// Peer 1 has the node's header on its disk, peer 2 agrees with whatever the node says, and peer 3 is down.
#[test]
fn no_order_of_leaps_restarts_and_late_reads_lets_a_node_sign_twice() {
    let signed = Box::new(header(MY_SLOT));
    let restore = || Input::Restored { header: signed.clone(), chunks: set(0..32) };
    // It starts in the right slot, in a false one, or with a disk that it cannot read.
    let start = |how| {
        let config = Config { slots_follow_clock: false, ..config(PeerId(1)) };
        let mut peer = Scripted::with(config, named(4), if how == 1 { FAR } else { MY_SLOT });
        match how {
            0 => peer.handle(restore()),
            1 => {}
            _ => peer.handle(Input::Unread(true)),
        }
        peer.connect(ME);
        (peer, how)
    };
    for order in 0..2 * 3 * 5 * 5 {
        let mut slot = [MY_SLOT, FAR][order % 2];
        let mut node = started(Scripted::new(4, slot), 1..3);
        let (mut peer, mut how) = start(order / 2 % 3);
        // Between a wait and the right slot: the peer starts again, or reads its disk, or the node's clock leaps.
        for step in [5, order / 6 % 5, order / 30].into_iter().chain([6; 8]) {
            match step {
                0..3 => {
                    (peer, how) = start(step);
                    node.disconnect(PeerId(1));
                    node.connect(PeerId(1));
                }
                3 if how == 2 => {
                    peer.handle(restore());
                    peer.handle(Input::Unread(false));
                }
                4 if slot == MY_SLOT => slot = FAR,
                4 | 6 => slot = MY_SLOT,
                _ => {}
            }
            node.handle(Input::Slot(slot));
            for _ in 0..16 {
                assert!(may_sign(&node, MY_SLOT).is_err(), "it signs twice in order {order}");
                node.run(ms(250));
                let seen = std::mem::take(&mut node.seen);
                let is_sync = |it: &Message| matches!(it, Message::Sync { .. });
                seen.messages(PeerId(1))
                    .into_iter()
                    .filter(is_sync)
                    .for_each(|it| peer.say(ME, it));
                peer.run(ms(250));
                for message in std::mem::take(&mut peer.seen).messages(ME) {
                    if let Message::Optional(crate::catalog::UNSURE, _)
                    | Message::Headers(_)
                    | Message::Synced { .. } = message
                    {
                        node.say(PeerId(1), message);
                    }
                }
                if asked(&seen).contains(&PeerId(2)) {
                    node.say(PeerId(2), Message::Synced { slot, has_blocks: true });
                }
            }
        }
        if how == 0 {
            assert_eq!(may_sign(&node, MY_SLOT), already_signed(), "order {order}");
        }
    }
}

#[test]
fn liars_take_no_turn_from_a_node_whose_clock_is_put_right_with_everybodys() {
    let unsure = [Message::Optional(crate::catalog::UNSURE, Default::default())];
    for (slot, lie) in [(FAR, &[][..]), (MY_SLOT, &unsure[..])] {
        let mut node = started(Scripted::new(30, FAR), 1..30);
        remind(&mut node, 5, &Vec::from_iter((1..30).map(|peer| (peer, FAR, &[][..]))));
        node.handle(Input::Slot(MY_SLOT));
        let says = |peer| if peer > 10 { (peer, MY_SLOT, &[][..]) } else { (peer, slot, lie) };
        let peers = Vec::from_iter((1..30).map(says));
        remind(&mut node, 5, &peers);
        assert_eq!(may_sign(&node, MY_SLOT), Ok(()));
        assert_eq!(remind(&mut node, 30, &peers), 0);
    }
}

/// The file and the process have each merged notes. Either may have had one about validator 2.
#[test]
fn a_list_that_is_read_late_clears_only_those_whom_neither_side_has_noted() {
    let name = |peer| u64::from_le_bytes(key(peer).public().0.as_chunks().0[0]);
    let cleared = |of_two| [(name(PROPOSER), 0)].into_iter().chain(of_two).collect();
    for (noted_here, noted_there, is_unsure) in [
        (77, Some(0), false),
        (2, Some(0), true),
        (77, Some(FAR), true),
        (77, None, true),
        (2, None, true),
    ] {
        let dropped = (1..=4096).chain([name(PeerId(noted_here))]).map(|it| (it, FAR)).collect();
        let set_aside = Some(crate::Aside { dropped, ..Default::default() });
        let mut peer =
            Scripted::with(Config { set_aside, ..config(ME) }, named(4), FAR + 100).settled();
        peer.handle(Input::Slot(FAR + 101));
        peer.handle(Input::Slot(MY_SLOT));
        let cleared = cleared(noted_there.map(|slot| (name(PeerId(2)), slot)));
        let dropped = [(0, FAR + 5)].into();
        peer.handle(Input::Aside(Some(crate::Aside { headers: Vec::new(), dropped, cleared })));
        assert!(!is_unsure_of(&mut peer, PROPOSER));
        assert_eq!(is_unsure_of(&mut peer, PeerId(2)), is_unsure, "{noted_here}, {noted_there:?}");
    }
}

/// The disk has marked the file as out of date, and only a write takes the mark away.
#[test]
fn a_list_that_is_read_after_the_disk_was_given_another_is_written_again() {
    let mut peer = Scripted::with(Config { set_aside: None, ..told() }, named(4), MY_SLOT);
    let lists = |seen: Seen| pick!(seen.outputs, Output::SetAside(it) => it.clone());
    let seen = peer.during(ms(2000), |peer| {
        let stand_in = peer.swarm().stand_in(header(1).commitment).unwrap();
        peer.handle(Input::Supplied(stand_in.into(), set(0..32)));
    });
    assert_eq!(lists(seen), [Some(Default::default())]);
    let old = Some(vec![header_by(PROPOSER, MY_SLOT, 9, 0)].into());
    let seen = peer.during(ms(5000), |peer| peer.handle(Input::Aside(old.clone())));
    assert!(lists(seen) == [old], "the next process will take it for lost");
}

/// In every order of these steps, a file that is not marked has each header that the node can show.
#[test]
fn a_list_that_takes_the_mark_away_lacks_no_header() {
    let old = header_by(PROPOSER, MY_SLOT, 9, 0);
    let mut unmarked = 0;
    for order in 0..4u32.pow(4) {
        let mut peer = Scripted::with(Config { set_aside: None, ..told() }, named(4), MY_SLOT);
        peer.connect(PeerId(2));
        let (mut file, mut is_read, mut is_marked) = (Some(vec![old].into()), false, false);
        let mut shown = vec![old];
        for step in 0..4u8 {
            let signed = header_by(PROPOSER, MY_SLOT + 1 + u64::from(step), 20, step);
            let seen = peer.during(ms(300), |peer| match order >> (2 * step) & 3 {
                0 if !std::mem::replace(&mut is_read, true) => {
                    peer.handle(Input::Aside(file.clone()));
                }
                1 => {
                    let stand_in = peer.swarm().stand_in(signed.commitment).unwrap();
                    peer.handle(Input::Supplied(stand_in.into(), set(0..32)));
                }
                2 => {
                    peer.handle(Input::Fetch(signed.id().root, peer.now + ms(1000)));
                    peer.say(PeerId(2), Message::Headers(vec![signed]));
                    shown.push(signed);
                }
                _ => {}
            });
            for list in pick!(seen.outputs, Output::SetAside(it) => it.clone()) {
                is_marked = !is_read;
                file = if is_read { list } else { file };
            }
            assert!(!(is_read && is_marked), "order {order}, step {step}: the mark stays");
            if !is_marked {
                let crate::Aside { headers, .. } = file.as_ref().unwrap();
                assert!(shown.iter().all(|it| headers.contains(it)), "order {order}, step {step}");
                unmarked += usize::from(shown.len() > 1);
            }
        }
    }
    assert!(unmarked > 0);
}

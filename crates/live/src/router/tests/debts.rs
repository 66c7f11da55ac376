//! What a node has confirmed of a root stays true, however often its bytes are used and however far
//! behind the node is.

use super::leases::{fetch, go_on, is_served, receive, start, supply};
use super::scripted::*;
use crate::catalog::Tip;
use crate::fixture::*;
use crate::recovery::CONFIRM;
use crate::wire::{Hop, Message};
use crate::{Absence, Age, BlockState, Config, Event, Header, Input, Output, PeerId, Slot};

const PEER: PeerId = PeerId(2);
const SLOT_MS: u64 = 1000;
const PEERS: [PeerId; 3] = [PeerId(1), PeerId(2), PeerId(3)];

fn told() -> Scripted {
    start(false, Some(100), SLOT).settled()
}

fn absence(node: &Scripted, block: &Sample, slot: Option<Slot>) -> Absence {
    node.swarm().absence(block.id().root, slot, node.swarm().slot())
}

/// What a get says that has waited for so long.
fn after_get(node: &mut Scripted, block: &Sample, slot: Option<Slot>, wait_ms: u64) -> Absence {
    node.handle(Input::Fetch(block.id().root, node.now + ms(wait_ms)));
    node.handle(Input::Asked(block.id().root, slot));
    node.run(ms(wait_ms));
    absence(node, block, slot)
}

/// The peers have gone on by so many slots, and the node finds that out.
fn fall_behind(node: &mut Scripted, slots: u64) -> Slot {
    let tip = node.swarm().slot() + slots;
    node.peers_slot = tip;
    node.run(ms(6000));
    assert!(node.swarm().is_behind());
    tip
}

/// The node has just come to the slot in which the block was confirmed.
fn lasts_a_retention(node: &mut Scripted, block: &Sample) {
    go_on(node, 100, SLOT_MS);
    assert!(is_served(node, block), "it is deleted early");
    go_on(node, 12, SLOT_MS);
    assert!(!is_served(node, block), "it is never deleted");
}

#[test]
fn a_block_of_its_own_slot_that_a_node_is_supplied_while_behind_lasts_from_the_chains_slot() {
    for (retained_slots, retained) in [(Some(100), 100), (None, 600)] {
        let (mut node, block) =
            (start(false, retained_slots, SLOT).settled(), Sample::new(SLOT, 32));
        receive(&mut node, &block);
        let tip = fall_behind(&mut node, 85);
        supply(&mut node, &block);
        node.handle(Input::Slot(tip));
        go_on(&mut node, retained, 2 * SLOT_MS);
        assert!(is_served(&mut node, &block));
    }
}

#[test]
fn a_replay_does_not_run_down_a_lease() {
    let (mut node, supplied) = (told(), Sample::new(3, 32));
    let fetched = Sample::new(fall_behind(&mut node, 160), 33);
    supply(&mut node, &supplied);
    fetch(&mut node, &fetched);
    go_on(&mut node, 160, SLOT_MS);
    assert!(is_served(&mut node, &fetched));
    lasts_a_retention(&mut node, &supplied);
}

#[test]
fn nor_does_one_while_the_node_is_cut_off_from_all_or_from_those_that_are_ahead() {
    for cut in [&PEERS[..], &PEERS[1..]] {
        let (mut node, block) = (told(), Sample::new(3, 32));
        node.unreachable = cut.to_vec();
        node.run(ms(6000));
        supply(&mut node, &block);
        go_on(&mut node, 160, SLOT_MS);
        node.unreachable.clear();
        cut.iter().for_each(|&peer| node.connect(peer));
        lasts_a_retention(&mut node, &block);
    }
}

#[test]
fn the_disk_is_told_of_no_height_of_a_replay_however_often_the_node_restarts() {
    for first in (0..5).map(|start| SLOT + 10 * start) {
        let mut node = start(false, Some(100), first);
        node.peers_slot = SLOT + 160;
        node.handle(Input::Restored { header: header(SLOT).into(), chunks: set(0..1) });
        PEERS.into_iter().for_each(|peer| node.connect(peer));
        go_on(&mut node, 10, SLOT_MS);
        let ages = pick!(node.seen.outputs, Output::Age(it) => *it);
        assert!(!ages.is_empty() && ages.iter().all(|it: &Age| it.heights == 0), "{ages:?}");
    }
}

#[test]
fn validators_that_all_replay_count_no_height_before_their_newest_block() {
    let (mut node, block) = (told(), Sample::new(3, 32));
    node.handle(Input::Restored { header: header(SLOT + 160).into(), chunks: set(0..1) });
    supply(&mut node, &block);
    go_on(&mut node, 160, SLOT_MS);
    lasts_a_retention(&mut node, &block);
}

/// What the disk has of a block that was supplied in this slot.
fn supplied_in(slot: Slot) -> Header {
    Header::stand_in(&config(ME).chain, &key(ME), slot, header(slot).commitment)
}

/// A node whose disk has this header, and that has then been shown new blocks in so many slots.
fn after_blocks(on_disk: Header, peers_tip: Option<Slot>, blocks: usize) -> Scripted {
    let mut node = told();
    node.peers_tip = peers_tip.map(|newest| Tip { newest, ..Tip::default() });
    node.handle(Input::Restored { header: on_disk.into(), chunks: set(0..1) });
    for _ in 0..blocks {
        go_on(&mut node, 1, SLOT_MS);
        node.say(PROPOSER, Message::Headers(vec![header(node.swarm().slot())]));
    }
    node
}

#[test]
fn blocks_that_are_signed_in_a_replay_of_all_do_not_make_it_count() {
    let tip = SLOT + 270;
    for (newest, peers_tip, blocks) in [
        (header(tip), None, 110),
        (supplied_in(SLOT + 170), None, 10),
        (supplied_in(SLOT + 170), Some(SLOT), 10),
        (supplied_in(tip), Some(tip), 110),
        (header(SLOT), Some(tip), 5),
    ] {
        let (mut node, block) = (after_blocks(newest, peers_tip, blocks), Sample::new(3, 32));
        supply(&mut node, &block);
        go_on(&mut node, 160, SLOT_MS);
        assert!(is_served(&mut node, &block));
    }
}

#[test]
fn a_block_of_a_false_slot_does_not_stop_the_leases_of_a_chain_that_publishes() {
    for on_disk in [supplied_in(SLOT + 5000), header(SLOT + 5000)] {
        let (mut node, block) = (after_blocks(on_disk, Some(SLOT), 105), Sample::new(3, 32));
        supply(&mut node, &block);
        lasts_a_retention(&mut node, &block);
    }
}

#[test]
fn nor_does_a_supply_in_a_false_slot_that_all_were_told() {
    let (mut node, block) = (after_blocks(supplied_in(SLOT + 5000), None, 405), Sample::new(3, 32));
    supply(&mut node, &block);
    lasts_a_retention(&mut node, &block);
}

#[test]
fn a_node_that_always_lags_counts_the_heights_of_its_peers() {
    let (mut node, block) = (told(), Sample::new(3, 32));
    fall_behind(&mut node, 20);
    supply(&mut node, &block);
    for (heights, is_kept) in [(100, true), (100, false)] {
        for _ in 0..heights {
            node.peers_slot += 1;
            go_on(&mut node, 1, 2 * SLOT_MS);
        }
        assert_eq!(is_served(&mut node, &block), is_kept);
    }
}

#[test]
fn an_old_header_of_a_liar_does_not_shorten_what_a_client_was_given() {
    let (mut node, block) = (told(), Sample::new(SLOT, 32));
    go_on(&mut node, 102, SLOT_MS);
    assert!(fetch(&mut node, &block).has(&block));
    lasts_a_retention(&mut node, &block);
}

#[test]
fn an_older_copy_that_answers_for_a_later_slot_stays_for_that() {
    for clock in [false, true] {
        let (mut node, block) = (start(clock, Some(100), SLOT).settled(), Sample::new(SLOT, 32));
        receive(&mut node, &block);
        go_on(&mut node, 90, SLOT_MS);
        node.handle(Input::Asked(block.id().root, Some(SLOT + 90)));
        go_on(&mut node, 50, SLOT_MS);
        assert!(node.swarm().is_promised(block.id()));
        go_on(&mut node, 50, SLOT_MS);
        assert!(is_served(&mut node, &block));
        go_on(&mut node, 6, SLOT_MS);
        assert!(!is_served(&mut node, &block));
    }
}

#[test]
fn so_does_one_that_a_client_is_given_after_a_header_that_could_not_be_judged() {
    let (mut node, block) = (told(), Sample::new(SLOT, 32));
    receive(&mut node, &block);
    go_on(&mut node, 90, SLOT_MS);
    let unjudged = Header::sign(&config(ME).chain, &key(PEER), SLOT + 90, block.header.commitment);
    node.say(PEER, Message::Headers(vec![unjudged]));
    node.handle(Input::Asked(block.id().root, None));
    lasts_a_retention(&mut node, &block);
}

#[test]
fn reading_a_block_of_its_own_slot_again_does_not_keep_it() {
    for slot in [None, Some(SLOT)] {
        let (mut node, block) = (told(), Sample::new(SLOT, 32));
        receive(&mut node, &block);
        go_on(&mut node, 90, SLOT_MS);
        node.handle(Input::Asked(block.id().root, slot));
        go_on(&mut node, 16, SLOT_MS);
        assert!(!is_served(&mut node, &block));
    }
}

#[test]
fn a_slot_that_inherits_a_verdict_is_owed_and_explained_though_nothing_is_saved_for_it() {
    let (mut node, block) = (told(), Sample::new(3, 32));
    fetch(&mut node, &block);
    go_on(&mut node, 90, SLOT_MS);
    node.is_disk_full = true;
    let later = Sample::new(3, 32).signed_for(SLOT + 89);
    let seen = node.during(ms(10), |node| node.say(PEER, Message::Headers(vec![later.header])));
    assert!(seen.has(&later));
    assert_eq!(node.swarm().explain_slot(SLOT + 89)[0].block.state, BlockState::Available);
    go_on(&mut node, 99, SLOT_MS);
    assert!(is_served(&mut node, &block));
    assert_eq!(absence(&node, &block, None), Absence::Held);
}

#[test]
fn older_copies_go_when_a_later_one_is_whole() {
    let (mut node, first) = (told(), Sample::new(SLOT, 32));
    receive(&mut node, &first);
    go_on(&mut node, 50, SLOT_MS);
    let later = Sample::new(SLOT, 32).signed_for(SLOT + 50);
    node.handle(Input::Restored { header: later.header.into(), chunks: set(0..32) });
    node.handle(Input::Asked(first.id().root, Some(SLOT + 50)));
    go_on(&mut node, 56, SLOT_MS);
    assert!(node.swarm().catalog.get(first.id()).is_none() && is_served(&mut node, &later));
}

/// A node that has had a block, and deleted it.
fn after_deletion() -> (Scripted, Sample) {
    let (mut node, block) = (told(), Sample::new(SLOT, 32));
    receive(&mut node, &block);
    go_on(&mut node, 110, 10);
    (node, block)
}

#[test]
fn a_block_that_was_deleted_before_the_retention_was_raised_is_missing() {
    let block = Sample::new(SLOT - 300, 32);
    let config =
        Config { deleted: vec![block.id().root], retained_slots: Some(1000), ..config(ME) };
    let mut node = Scripted::with(config, epoch(validators(0..4)), SLOT).settled();
    assert_eq!(after_get(&mut node, &block, Some(SLOT - 300), 12_000), Absence::Missing);
    node.say(PEER, Message::Headers(vec![block.header]));
    assert_eq!(after_get(&mut node, &block, None, 12_000), Absence::Missing);
}

#[test]
fn a_root_that_was_deleted_is_expired_only_once_peers_have_not_known_it() {
    let (mut node, block) = after_deletion();
    assert_eq!(after_get(&mut node, &block, None, 0), Absence::CatchingUp);
    assert_eq!(after_get(&mut node, &block, None, 220), Absence::Expired);

    let (mut node, block) = after_deletion();
    node.unreachable = PEERS[1..].to_vec();
    assert_eq!(after_get(&mut node, &block, None, 2000), Absence::CatchingUp);
}

#[test]
fn a_root_that_was_deleted_and_is_published_again_is_neither_expired_nor_missing() {
    let (mut node, block) = after_deletion();
    let chain = config(ME).chain;
    let unjudged = Header::sign(&chain, &key(PEER), SLOT + 110, block.header.commitment);
    node.handle(Input::Fetch(block.id().root, node.now + ms(1000)));
    node.say(PEER, Message::Headers(vec![unjudged]));
    assert_eq!(after_get(&mut node, &block, None, 4000), Absence::CatchingUp);

    let later = Sample::new(SLOT, 32).signed_for(SLOT + 109);
    node.say(PEER, Message::Headers(vec![later.header]));
    for slot in [None, Some(SLOT), Some(SLOT + 109)] {
        assert_eq!(after_get(&mut node, &block, slot, 2000), Absence::CatchingUp);
    }
}

#[test]
fn a_block_is_not_expired_in_its_last_retained_slot_or_while_it_is_offered() {
    let (mut node, block) = (told(), Sample::new(SLOT, 32));
    go_on(&mut node, 100, 10);
    assert_eq!(after_get(&mut node, &block, Some(SLOT), 0), Absence::Missing);
    go_on(&mut node, 1, 10);
    assert_eq!(after_get(&mut node, &block, Some(SLOT), 0), Absence::Expired);
    node.say(PEER, Message::Headers(vec![block.header]));
    node.run(ms(50));
    node.say(PEER, Message::Holding(block.id(), set(0..32)));
    assert_eq!(after_get(&mut node, &block, Some(SLOT), 100), Absence::CatchingUp);
}

#[test]
fn by_default_a_fast_chains_slot_is_expired_after_ten_minutes_or_if_no_peer_has_its_block() {
    let (mut node, block) = (start(false, None, SLOT).settled(), Sample::new(SLOT, 32));
    go_on(&mut node, 700, 1);
    assert_eq!(after_get(&mut node, &block, Some(SLOT), 0), Absence::CatchingUp);
    assert_eq!(after_get(&mut node, &block, Some(SLOT), 2000), Absence::Expired);
    node.run(ms(590_000));
    assert_eq!(after_get(&mut node, &block, Some(SLOT), 0), Absence::CatchingUp);
    node.run(ms(12_000));
    assert_eq!(after_get(&mut node, &block, Some(SLOT), 0), Absence::Expired);
}

#[test]
fn a_node_that_is_behind_does_not_raise_missing() {
    for is_behind in [false, true] {
        let (mut node, block) = (told(), Sample::new(SLOT, 32));
        if is_behind {
            fall_behind(&mut node, 50);
        }
        let seen = node.during(ms(15_000), |node| {
            node.announce(PROPOSER, &block);
            node.send_chunks(PROPOSER, &block, &set(0..4), Hop::Seed);
        });
        let missing = pick!(seen.outputs, Output::Event(Event::Missing(_)) => ());
        assert_eq!(missing.is_empty(), is_behind);
    }
}

#[test]
fn no_receipt_is_given_for_a_header_that_has_replaced_another_until_the_disk_has_it() {
    let (mut node, block) = (told(), Sample::new(SLOT, 32));
    receive(&mut node, &block);
    node.add_epoch(SLOT - 1, 4, PEER);
    node.is_disk_stalled = true;
    let is_receipt = |message: &Message| matches!(message, Message::Receipts(..));
    let second = Header::sign(&config(ME).chain, &key(PEER), SLOT, block.header.commitment);
    let want = Message::WantReceipts { block: block.id(), lane: false };
    let seen = node.during(ms(500), |node| {
        node.say(PEER, want.clone());
        node.say(PEER, Message::Headers(vec![second]));
        node.say(PEER, want.clone());
    });
    assert_eq!(seen.told(is_receipt), []);
    assert_eq!(pick!(seen.outputs, Output::Save(header, _) => **header), [second]);
    let seen = node.during(ms(100), |node| node.handle(Input::Saved(block.id(), Ok(()))));
    assert_eq!(seen.told(is_receipt), [PEER]);
}

#[test]
fn a_block_under_a_stand_in_has_neither_a_slot_nor_a_proposer() {
    let (mut node, block) = (told(), Sample::new(3, 32));
    fetch(&mut node, &block);
    let [it] = &node.swarm().explain_root(block.id().root)[..] else { panic!() };
    assert_eq!((it.block.slot, it.proposer, it.into_slot_ms), (None, None, None));
    assert!(it.block.state == BlockState::Available && node.status().blocks[0].slot.is_none());
}

#[test]
fn with_slots_of_a_few_milliseconds_custody_is_listed_for_ten_minutes() {
    let config = Config { slot_duration: ms(10), ..config(ME) };
    let mut node = Scripted::with(config, epoch(validators(0..4)), SLOT).settled();
    let block = Sample::new(SLOT, 32);
    receive(&mut node, &block);
    for slot in (SLOT..=SLOT + 59_900).step_by(100).skip(1) {
        node.run(ms(1000));
        node.handle(Input::Slot(slot));
    }
    assert!(node.swarm().is_promised(block.id()));
}

#[test]
fn no_header_is_missing_until_all_the_retained_slots_have_been_compared() {
    let mut node = start(true, Some(6000), SLOT + 6000);
    PEERS.into_iter().for_each(|peer| node.connect(peer));
    node.run(ms(600));
    assert!(node.swarm().is_caught_up() && !node.swarm().knows_headers());
    node.run(ms(30_000));
    assert!(node.swarm().knows_headers());
}

#[test]
fn a_block_of_which_too_little_is_on_offer_expires_though_clients_keep_asking() {
    for slot in [None, Some(SLOT)] {
        let (mut node, block) = (told(), Sample::new(SLOT, 32));
        node.announce(PROPOSER, &block);
        node.send_chunks(PROPOSER, &block, &set(0..10), Hop::Seed);
        for _ in 0..120 {
            after_get(&mut node, &block, slot, SLOT_MS);
            node.say(PEER, Message::Holding(block.id(), set(0..12)));
            go_on(&mut node, 1, 0);
        }
        assert_eq!(after_get(&mut node, &block, slot, 2000), Absence::Expired);
    }
}

#[test]
fn a_node_that_has_yet_to_join_counts_no_height() {
    let (slots_follow_clock, retained_slots) = (false, Some(100));
    let config = Config {
        slots_follow_clock,
        retained_slots,
        slot_duration: ms(SLOT_MS),
        ..config(PeerId(9))
    };
    let (mut node, block) =
        (Scripted::with(config.clone(), epoch(validators(0..4)), SLOT), Sample::new(3, 32));
    let header = Header::stand_in(&config.chain, &config.key, SLOT, block.header.commitment);
    node.handle(Input::Supplied(header.into(), set(0..32)));
    go_on(&mut node, 160, SLOT_MS);
    assert!(node.swarm().is_promised(header.id()));
}

#[test]
fn with_short_slots_a_node_that_lags_deletes_in_time() {
    assert!(is_kept_by_a_node_that_lags(100) && !is_kept_by_a_node_that_lags(300));
}

/// With slots of 20 ms, so many after the block was supplied.
fn is_kept_by_a_node_that_lags(heights: u64) -> bool {
    let (slots_follow_clock, retained_slots) = (false, Some(100));
    let config = Config { slots_follow_clock, retained_slots, slot_duration: ms(20), ..config(ME) };
    let mut node = Scripted::with(config, epoch(validators(0..4)), SLOT).settled();
    let block = Sample::new(3, 32);
    fall_behind(&mut node, 200);
    supply(&mut node, &block);
    for _ in 0..heights {
        node.peers_slot += 1;
        go_on(&mut node, 1, 20);
    }
    is_served(&mut node, &block)
}

#[test]
fn the_silence_of_a_new_set_does_not_make_a_block_of_the_old_one_expired() {
    let (mut node, block) = (start(false, None, SLOT).settled(), Sample::new(SLOT, 32));
    node.add_epoch(SLOT + 1, 2, PROPOSER);
    go_on(&mut node, 700, 1);
    node.unreachable = PEERS[1..].to_vec();
    assert_eq!(after_get(&mut node, &block, Some(SLOT), 3000), Absence::CatchingUp);
}

#[test]
#[should_panic(expected = "it says to ask again")]
fn known_issue_n_keep8_a_node_with_no_peers_left_calls_a_block_that_it_has_deleted_expired() {
    let (mut node, block) = after_deletion();
    PEERS.into_iter().for_each(|peer| node.disconnect(peer));
    let answer = after_get(&mut node, &block, None, 30_000);
    assert!(answer == Absence::Expired, "it says to ask again");
}

#[test]
#[should_panic(expected = "it says to ask again")]
fn known_issue_n_keep8_a_get_that_does_not_wait_calls_a_deleted_block_expired() {
    let (mut node, block) = after_deletion();
    assert!(after_get(&mut node, &block, None, 0) == Absence::Expired, "it says to ask again");
}

#[test]
fn peers_have_had_the_time_of_a_short_get_though_the_node_has_slept_through_it() {
    let (mut node, block) = after_deletion();
    let since = node.now;
    after_get(&mut node, &block, None, 100);
    let (swarm, root) = (node.swarm(), block.id().root);
    let after = |wait| swarm.absence_after(root, None, swarm.slot(), since..since + ms(wait));
    assert_eq!([100, 220].map(after), [Absence::CatchingUp, Absence::Expired]);
}

#[test]
fn peers_that_come_back_from_a_cut_count_only_once_they_have_been_asked() {
    let (mut node, block) = after_deletion();
    node.unreachable = PEERS[1..].to_vec();
    node.run(ms(4000));
    assert_eq!(after_get(&mut node, &block, None, 4500), Absence::CatchingUp);
    node.unreachable.clear();
    let mut asked = Vec::new();
    for _ in 0..100 {
        let seen = node.during(ms(100), |node| _ = after_get(node, &block, None, 0));
        asked.extend(seen.told(|it| matches!(it, Message::Find(_))));
        if absence(&node, &block, None) == Absence::Expired {
            return assert!(asked.iter().any(|it| PEERS[1..].contains(it)), "it has asked none");
        }
    }
    panic!("it never says expired");
}

#[test]
fn a_peer_that_never_got_the_question_does_not_count() {
    let (mut node, block) = after_deletion();
    node.unreachable = PEERS.to_vec();
    after_get(&mut node, &block, None, 220);
    node.unreachable.clear();
    PEERS.into_iter().for_each(|peer| node.say(peer, Message::Find(block.id().root)));
    assert_eq!(absence(&node, &block, None), Absence::CatchingUp);
    assert_eq!(after_get(&mut node, &block, None, 3000), Absence::Expired);
}

#[test]
fn a_validator_that_is_cut_off_backs_its_followers_no_longer() {
    let mut node = told();
    assert!(node.swarm().backs_followers());
    node.unreachable = PEERS.to_vec();
    node.run(ms(6000));
    assert!(!node.swarm().is_at_frontier());
    assert!(!node.swarm().backs_followers(), "its followers count their heights");
}

#[test]
fn a_joiner_that_reaches_half_of_the_validators_or_fewer_counts_no_height() {
    for (size, reached) in [(4, 1), (4, 2), (200, 12)] {
        let config = Config { slots_follow_clock: false, ..config(PeerId(209)) };
        let mut node = Scripted::with(config, epoch(validators(0..size)), SLOT);
        node.add_epoch(SLOT + 1000, 210, PROPOSER);
        node.answers_dials = true;
        node.run(ms(12_000));
        assert!(node.swarm().is_at_frontier(), "it hears too few of {size}");
        node.answers_dials = false;
        let linked = node.swarm().peers.links.linked().to_vec();
        node.unreachable = sorted(linked).split_off(reached);
        node.unreachable.clone().into_iter().for_each(|peer| node.disconnect(peer));
        for _ in 0..20 {
            go_on(&mut node, 1, SLOT_MS);
            assert!(!node.swarm().is_at_frontier(), "{reached} links are most of {size}");
        }
    }
}

#[test]
fn a_joiner_that_has_just_started_learns_from_its_peers_that_a_slot_has_had_its_time() {
    let answer = |first_slot, aged| {
        let roster = crate::Roster::new(validators(0..4)).unwrap();
        let schedule = std::sync::Arc::new(crate::Listed(vec![1]));
        let epoch = crate::Epoch::first(first_slot, roster, [1; 32], schedule);
        let config = Config { slots_follow_clock: false, ..config(ME) };
        let mut node = Scripted::with(config, epoch.into(), 5000);
        node.peers_tip = Some(Tip { aged, ..Tip::default() });
        after_get(&mut node.settled(), &Sample::new(3, 32), Some(3), 30_000)
    };
    assert_eq!(answer(0, 0), Absence::Expired);
    assert_eq!(answer(4000, 4), Absence::Expired);
    assert_eq!(answer(4000, 3), Absence::CatchingUp, "those who have left may still owe it");
}

#[test]
fn a_validator_behind_nat_counts_heights_while_those_with_addresses_are_backed() {
    for (has_address, is_backed) in [(false, true), (false, false), (true, true)] {
        let mut list = validators(0..4);
        list[usize::from(has_address)..3].iter_mut().for_each(|it| it.address = None);
        let config = Config { slots_follow_clock: false, ..config(ME) };
        let mut node = Scripted::with(config, epoch(list), SLOT);
        node.peers_tip = Some(Tip { is_backed, ..Tip::default() });
        node.connect(PeerId(3));
        node.run(ms(8000));
        assert_eq!(node.swarm().is_at_frontier(), is_backed && !has_address);
    }
}

#[test]
fn a_fast_chains_block_is_not_expired_while_a_peer_that_has_shown_it_is_slow() {
    for has_offered in [false, true] {
        let (mut node, block) = (start(false, None, SLOT).settled(), Sample::new(SLOT, 32));
        go_on(&mut node, 700, 1);
        node.handle(Input::Fetch(block.id().root, node.now + ms(1000)));
        node.say(PEER, Message::Headers(vec![block.header]));
        node.run(ms(50));
        if has_offered {
            node.say(PEER, Message::Holding(block.id(), set(0..32)));
        }
        for _ in 0..if has_offered { 12 } else { 2 } {
            assert_eq!(after_get(&mut node, &block, Some(SLOT), 500), Absence::CatchingUp);
        }
        node.say(PEER, Message::Holding(block.id(), set(0..0)));
        assert_eq!(after_get(&mut node, &block, Some(SLOT), 500), Absence::Expired);
    }
}

/// A client waits for a block that a fast chain has outrun, and a peer has shown its header.
fn shown_an_outrun_block(declines_watches: bool) -> (Scripted, Sample) {
    let (mut node, block) = (start(false, None, SLOT).settled(), Sample::new(SLOT, 32));
    PEERS.into_iter().for_each(|peer| node.say(peer, crate::links::recent()));
    go_on(&mut node, 700, 1);
    after_get(&mut node, &block, Some(SLOT), 500);
    node.declines_watches = declines_watches;
    node.say(PEER, Message::Headers(vec![block.header]));
    node.run(ms(50));
    (node, block)
}

#[test]
fn that_peers_time_to_answer_begins_when_it_has_had_the_question() {
    let (mut node, block) = shown_an_outrun_block(true);
    for (declines_watches, gets) in [(true, 16), (false, 3)] {
        node.declines_watches = declines_watches;
        for _ in 0..gets {
            assert_eq!(after_get(&mut node, &block, Some(SLOT), 500), Absence::CatchingUp);
        }
    }
    assert_eq!(after_get(&mut node, &block, Some(SLOT), 2000), Absence::Expired);
}

#[test]
fn nor_is_it_taken_for_silent_while_its_answer_may_be_held_up() {
    let (mut node, block) = shown_an_outrun_block(false);
    node.run(ms(300));
    node.unreachable = vec![PeerId(3)];
    node.garbled = vec![PEER];
    assert_eq!(after_get(&mut node, &block, Some(SLOT), 3000), Absence::CatchingUp);
    node.garbled.clear();
    assert_eq!(after_get(&mut node, &block, Some(SLOT), 3000), Absence::Expired);
}

#[test]
fn gets_ask_no_peer_anew_whether_a_block_has_expired_while_it_may_be_coming() {
    for has_offered in [false, true] {
        let (mut node, block) = shown_an_outrun_block(false);
        if has_offered {
            node.say(PEER, Message::Holding(block.id(), set(0..32)));
        }
        let seen = node.during(ms(0), |node| {
            (0..10).for_each(|_| _ = after_get(node, &block, Some(SLOT), 100));
        });
        assert_eq!(seen.told(|it| matches!(it, Message::Optional(CONFIRM, _))), []);
    }
}

#[test]
fn a_header_that_loses_its_slot_between_two_late_sets_is_in_doubt() {
    let (mut node, block) = (told(), Sample::new(SLOT, 32));
    receive(&mut node, &block);
    let state = |node: &Scripted| {
        let root = block.id().root;
        (node.swarm().header(root).is_some(), node.swarm().is_header_in_doubt(root))
    };
    node.add_epoch(SLOT - 2, 4, PEER);
    assert_eq!(state(&node), (false, true));
    node.run(ms(3000));
    assert_eq!(state(&node), (false, false));
    node.add_epoch(SLOT - 1, 4, PROPOSER);
    assert_eq!(state(&node), (true, false));
}

#[test]
fn what_peers_said_before_a_get_began_does_not_make_its_root_expired() {
    for is_recent in [false, true] {
        let (mut node, block) = after_deletion();
        for peer in PEERS.into_iter().filter(|_| is_recent) {
            node.say(peer, crate::links::recent());
        }
        assert_eq!(after_get(&mut node, &block, None, 2000), Absence::Expired);
        for answer in [Absence::Expired, Absence::CatchingUp] {
            let since = node.now;
            after_get(&mut node, &block, None, 100);
            let swarm = node.swarm();
            assert_eq!(swarm.absence_since(block.id().root, None, swarm.slot(), since), answer);
            node.unreachable = PEERS.to_vec();
        }
    }
}

#[test]
#[should_panic(expected = "on its own word")]
fn known_issue_n_hub7_a_node_that_lacks_the_set_after_its_own_does_not_say_expired() {
    let config = Config { deleted: vec![Sample::new(3, 32).id().root], ..config(ME) };
    let mut node = Scripted::with(config, epoch(validators(0..1)), SLOT).settled();
    let answer = after_get(&mut node, &Sample::new(3, 32), None, 2000);
    assert!(answer != Absence::Expired, "on its own word");
}

#[test]
fn a_node_with_most_of_the_stake_must_hear_somebody_before_it_says_expired() {
    let mut list = validators(0..4);
    list[0].stake = 70;
    let config = Config { deleted: vec![Sample::new(3, 32).id().root], ..config(ME) };
    let mut node = Scripted::with(config, epoch(list), SLOT).settled();
    assert_eq!(after_get(&mut node, &Sample::new(3, 32), None, 2000), Absence::Expired);
    node.unreachable = PEERS.to_vec();
    node.run(ms(6000));
    assert_eq!(after_get(&mut node, &Sample::new(3, 32), None, 2000), Absence::CatchingUp);
}

#[test]
fn custody_is_listed_through_a_leap_of_a_clock_that_was_wrong_at_the_start_too() {
    let (mut node, block) = (start(true, Some(100), SLOT + 5000).settled(), Sample::new(SLOT, 32));
    node.handle(Input::Slot(SLOT));
    receive(&mut node, &block);
    go_on(&mut node, 60, SLOT_MS);
    node.handle(Input::Slot(SLOT + 120));
    node.run(ms(25_000));
    assert!(node.swarm().is_promised(block.id()));
}

/// A validator whose last set has expired.
/// A validator that is not in the next slot's set.
fn about_to_leave() -> Scripted {
    let mut node = told();
    let roster = crate::Roster::new(validators(1..5)).unwrap();
    let schedule = std::sync::Arc::new(crate::Listed(vec![1]));
    node.handle(Input::Epoch(node.epoch.next(SLOT + 1, roster, [1; 32], schedule).into()));
    node
}

fn leaver() -> Scripted {
    let mut node = about_to_leave();
    go_on(&mut node, 110, 50);
    node.run(ms(500));
    node
}

#[test]
fn a_validator_that_has_left_does_not_tell_its_followers_that_it_has_caught_up() {
    assert!(told().swarm().reassures_followers() && !leaver().swarm().reassures_followers());
    assert_eq!(after_get(&mut leaver(), &Sample::new(3, 32), None, 2000), Absence::CatchingUp);
}

#[test]
fn a_validator_that_lags_does_not_give_its_own_slot_as_backed() {
    let mut node = told();
    let frontier = fall_behind(&mut node, 400);
    let question = Message::Sync { first: SLOT, known: set(0..256), own: false };
    let seen = node.during(ms(50), |node| node.say(PEER, question));
    assert!(
        seen.messages(PEER)
            .contains(&Tip { newest: frontier, aged: 0, is_backed: false }.message())
    );
}

#[test]
#[should_panic(expected = "it counts no height")]
fn known_issue_n_age6_a_validator_behind_nat_counts_heights_among_peers_of_an_earlier_release() {
    let mut list = validators(0..4);
    list[..3].iter_mut().for_each(|it| it.address = None);
    let mut node =
        Scripted::with(Config { slots_follow_clock: false, ..config(ME) }, epoch(list), SLOT);
    node.connect(PeerId(3));
    node.run(ms(8000));
    assert!(node.swarm().is_at_frontier(), "it counts no height");
}

/// Whether a block that is supplied now outlasts so many slots.
fn outlasts(node: &mut Scripted, slots: u64) -> bool {
    let block = Sample::new(3, 32);
    supply(node, &block);
    go_on(node, slots, SLOT_MS);
    assert!(node.swarm().has_left());
    node.swarm().commitment(block.id().root).is_some()
}

#[test]
fn a_replay_does_not_run_down_a_lease_at_a_validator_that_has_left() {
    assert!(outlasts(&mut leaver(), 120), "it is deleted early");
    assert!(!leaver().swarm().backs_followers());
}

#[test]
fn nor_does_one_in_which_its_last_set_expires() {
    let mut node = about_to_leave();
    node.unreachable = PEERS.to_vec();
    node.run(ms(6000));
    assert!(outlasts(&mut node, 300), "it is deleted early");
}

#[test]
fn nor_does_a_founders_own_stake_make_its_replay_count() {
    for (first_slot, is_told_at_once) in [(SLOT + 150, true), (SLOT + 20, false)] {
        let config = Config { slots_follow_clock: false, retained_slots: Some(100), ..config(ME) };
        let config = Config { slot_duration: ms(SLOT_MS), ..config };
        let mut node = Scripted::with(config, epoch(validators(0..1)), SLOT).settled();
        node.unreachable = (1..5).map(PeerId).collect();
        let block = Sample::new(3, 32);
        supply(&mut node, &block);
        go_on(&mut node, if is_told_at_once { 0 } else { 10 }, SLOT_MS);
        let roster = crate::Roster::new(validators(1..5)).unwrap();
        let schedule = std::sync::Arc::new(crate::Listed(vec![1]));
        node.handle(Input::Epoch(node.epoch.next(first_slot, roster, [1; 32], schedule).into()));
        go_on(&mut node, 280, SLOT_MS);
        assert!(node.swarm().commitment(block.id().root).is_some(), "it is deleted early");
    }
}

#[test]
fn nor_do_founders_that_replay_together() {
    for (first_slot, told_after) in [(SLOT + 150, 0), (SLOT + 20, 10)] {
        let config = Config { slots_follow_clock: false, retained_slots: Some(100), ..config(ME) };
        let config = Config { slot_duration: ms(SLOT_MS), ..config };
        let mut node = Scripted::with(config, epoch(validators(0..2)), SLOT).settled();
        node.unreachable = (2..5).map(PeerId).collect();
        let block = Sample::new(3, 32);
        supply(&mut node, &block);
        go_on(&mut node, told_after, SLOT_MS);
        let roster = crate::Roster::new(validators(2..5)).unwrap();
        let schedule = std::sync::Arc::new(crate::Listed(vec![1]));
        node.handle(Input::Epoch(node.epoch.next(first_slot, roster, [1; 32], schedule).into()));
        go_on(&mut node, 280, SLOT_MS);
        assert!(node.swarm().commitment(block.id().root).is_some(), "it is deleted early");
    }
}

/// One of so many validators, with a set planned that needs none of them and has not started.
fn before_a_new_set(size: u32, is_key_new: bool, ahead: u64) -> Scripted {
    let config = Config { slots_follow_clock: false, retained_slots: Some(100), ..config(ME) };
    let config = Config { slot_duration: ms(SLOT_MS), is_key_new, ..config };
    let mut node = Scripted::with(config, epoch(validators(0..size)), SLOT).settled();
    node.unreachable = (4..8).map(PeerId).collect();
    let roster = crate::Roster::new(validators(4..8)).unwrap();
    let schedule = std::sync::Arc::new(crate::Listed(vec![1]));
    node.handle(Input::Epoch(node.epoch.next(SLOT + ahead, roster, [1; 32], schedule).into()));
    go_on(&mut node, 5, SLOT_MS);
    node
}

#[test]
fn neither_a_key_that_passes_for_new_nor_old_blocks_that_are_published_again_make_a_replay_count() {
    for ahead in [9000, 11_000] {
        assert!(!before_a_new_set(1, true, ahead).swarm().is_at_frontier());
        let mut node = before_a_new_set(4, false, ahead);
        for _ in 0..410 {
            go_on(&mut node, 1, 100);
            node.say(PROPOSER, Message::Headers(vec![header(node.swarm().slot())]));
        }
        assert!(!node.swarm().is_at_frontier());
    }
}

#[test]
#[should_panic(expected = "it counts no height")]
fn known_issue_n_oath5_a_validator_counts_heights_before_the_set_that_replaces_its_own_has_started()
{
    assert!(before_a_new_set(4, false, 5000).swarm().is_at_frontier(), "it counts no height");
}

#[test]
#[should_panic(expected = "it counts no height")]
fn known_issue_n_oath5_a_chains_only_validator_counts_heights_while_a_larger_set_is_planned() {
    let config = Config { slots_follow_clock: false, ..config(ME) };
    let mut node = Scripted::with(config, epoch(validators(0..1)), SLOT).settled();
    node.unreachable = PEERS.to_vec();
    assert!(node.swarm().is_at_frontier());
    node.add_epoch(SLOT + 1_000_000, 4, PROPOSER);
    go_on(&mut node, 5, SLOT_MS);
    assert!(node.swarm().is_at_frontier(), "it counts no height");
}

#[test]
fn a_validator_that_has_left_deletes_what_it_was_supplied_while_its_peers_backed_it() {
    let mut node = about_to_leave();
    go_on(&mut node, 60, SLOT_MS);
    assert!(!outlasts(&mut node, 112), "it is never deleted");
}

#[test]
#[should_panic(expected = "it is never deleted")]
fn known_issue_n_keep9_a_validator_deletes_what_it_is_supplied_after_it_has_left() {
    assert!(!outlasts(&mut leaver(), 300), "it is never deleted");
}

#[test]
fn it_also_deletes_what_its_client_reads_while_it_is_cut_off() {
    let (mut node, block) = (about_to_leave(), Sample::new(3, 32));
    supply(&mut node, &block);
    go_on(&mut node, 20, SLOT_MS);
    node.unreachable = PEERS.to_vec();
    go_on(&mut node, 60, SLOT_MS);
    let seen = node.during(ms(50), |it| it.handle(Input::Fetch(block.id().root, it.now + ms(900))));
    for (id, chunks) in pick!(seen.outputs, Output::Load(id, chunks) => (*id, chunks.clone())) {
        node.handle(Input::Loaded(id, Ok(block.pieces(&chunks))));
    }
    go_on(&mut node, 100, SLOT_MS);
    assert!(node.swarm().commitment(block.id().root).is_some(), "it is deleted early");
    go_on(&mut node, 200, SLOT_MS);
    assert!(node.swarm().commitment(block.id().root).is_none(), "it is never deleted");
}

#[test]
#[should_panic(expected = "it is missing again")]
fn known_issue_n_keep10_a_root_that_was_deleted_long_ago_is_not_missing() {
    let root = |it: usize| swell_codec::Root::from_bytes(blake3::hash(&it.to_le_bytes()).into());
    let deleted = (0..=crate::REMEMBERED_ROOTS).map(root).collect();
    let mut node =
        Scripted::with(Config { deleted, ..config(ME) }, epoch(validators(0..4)), SLOT).settled();
    assert_eq!(node.answer_to_get(root(1), None), Absence::Expired);
    assert!(node.answer_to_get(root(0), None) != Absence::Missing, "it is missing again");
}

#[test]
fn a_nodes_own_stake_does_not_deny_its_own_later_block() {
    let mut node = told();
    node.peers_tip = Some(Tip::default());
    node.unreachable = vec![PeerId(3)];
    node.handle(Input::Restored { header: header(SLOT + 400).into(), chunks: set(0..1) });
    for _ in 0..110 {
        go_on(&mut node, 1, 100);
        node.say(PROPOSER, Message::Headers(vec![header(node.swarm().slot())]));
    }
    node.run(ms(1000));
    assert!(!node.swarm().is_at_frontier());
}

#[test]
fn a_node_that_replays_an_old_set_goes_by_the_one_in_force() {
    let config = Config { slots_follow_clock: false, ..config(ME) };
    let mut node = Scripted::with(config, epoch(validators(0..5)), SLOT).settled();
    node.add_epoch(SLOT + 200, 3, PROPOSER);
    node.unreachable = vec![PeerId(3), PeerId(4)];
    node.peers_slot = SLOT + 400;
    node.run(ms(15_000));
    assert!(node.swarm().is_behind() && node.swarm().backs_followers());
}

#[test]
fn a_block_is_expired_once_a_peer_that_offered_it_has_fallen_silent() {
    let (mut node, block) = (told(), Sample::new(SLOT, 32));
    go_on(&mut node, 110, 10);
    node.handle(Input::Fetch(block.id().root, node.now + ms(1000)));
    node.say(PEER, Message::Headers(vec![block.header]));
    node.run(ms(50));
    node.say(PEER, Message::Holding(block.id(), set(0..32)));
    assert_eq!(after_get(&mut node, &block, Some(SLOT), 500), Absence::CatchingUp);
    assert_eq!(after_get(&mut node, &block, Some(SLOT), 15_000), Absence::Expired);
}

#[test]
fn a_validator_does_not_echo_which_slots_its_peers_call_aged() {
    let mut node = start(false, None, SLOT);
    node.peers_tip = Some(Tip { aged: SLOT + 5000, ..Tip::default() });
    let question = Message::Sync { first: SLOT, known: set(0..256), own: false };
    let seen = node.settled().during(ms(50), |node| node.say(PEER, question));
    assert!(
        seen.messages(PEER).contains(&Tip { newest: SLOT, aged: 0, is_backed: true }.message())
    );
}

#[test]
fn a_validator_calls_no_header_missing_until_those_of_a_cut_have_stopped_coming() {
    let mut node = told();
    node.unreachable = PEERS.to_vec();
    go_on(&mut node, 30, SLOT_MS);
    assert!(!node.swarm().knows_headers());
    node.unreachable.clear();
    PEERS.into_iter().for_each(|peer| node.connect(peer));
    for slot in SLOT + 1..SLOT + 6 {
        node.say(PEER, Message::Headers(vec![header(slot)]));
        node.run(ms(3000));
        assert!(!node.swarm().knows_headers());
    }
    for _ in 0..10 {
        go_on(&mut node, 1, SLOT_MS);
        node.say(PROPOSER, Message::Headers(vec![header(node.swarm().slot())]));
    }
    assert!(node.swarm().knows_headers(), "it says to ask again for good");
}

#[test]
fn an_upstream_that_is_cut_off_does_not_say_that_it_has_listed_all() {
    let mut node = told();
    assert!(node.swarm().has_all_headers(SLOT));
    node.unreachable = PEERS.to_vec();
    node.run(ms(6000));
    assert!(!node.swarm().has_all_headers(SLOT));
}

#[test]
fn nor_does_one_that_is_cut_off_together_with_others() {
    for (size, hidden, reached, is_cut_off) in [
        (7, 0, 1, true),
        (4, 0, 1, true),
        (10, 0, 6, false),
        (3, 0, 1, false),
        (7, 5, 2, false),
        (7, 4, 1, true),
        (7, 4, 2, false),
        (200, 0, 3, true),
        (200, 0, 20, false),
    ] {
        let mut list = validators(0..size);
        list[..hidden].iter_mut().for_each(|it| it.address = None);
        let config = Config { slots_follow_clock: false, ..config(ME) };
        let mut node = Scripted::with(config, epoch(list), SLOT);
        node.answers_dials = true;
        node.run(ms(20_000));
        assert!(node.swarm().has_all_headers(SLOT), "among {size}");
        node.answers_dials = false;
        node.unreachable = node.swarm().peers.links.linked()[reached..].to_vec();
        node.run(ms(6000));
        assert_eq!(node.swarm().knows_headers(), !is_cut_off, "with {reached} of {size}");
        assert_eq!(node.swarm().has_all_headers(SLOT), !is_cut_off);
    }
}

/// Three of seven have no address. One of those stays with two or three of the others, and the rest can certify blocks.
#[test]
fn nor_does_one_behind_nat_whose_links_are_cut_off() {
    for (is_told, far, is_cut_off) in [
        (true, vec![3, 4, 5, 6], true),
        (true, vec![4, 5, 6], true),
        (true, vec![3, 4], false),
        (false, vec![4, 5, 6], true),
        (false, vec![3, 4], false),
    ] {
        let mut network = super::errands::settled(7, &[0, 5, 6]);
        if is_told {
            network.set_rounds(1.try_into().unwrap(), SLOT);
            network.run(ms(12_000));
        }
        assert!(network.swarm(0).has_all_headers(SLOT));
        network.down.extend(&far);
        network.run(ms(15_000));
        assert_eq!(network.swarm(0).knows_headers(), !is_cut_off, "{is_told}, {far:?}");
        assert_eq!(network.swarm(0).has_all_headers(SLOT), !is_cut_off);
        network.down.clear();
        network.run(ms(30_000));
        assert!(network.swarm(0).has_all_headers(SLOT), "it never ends: {is_told}, {far:?}");
    }
}

#[test]
#[should_panic(expected = "it says to ask again")]
fn known_issue_n_lock8_it_takes_no_links_that_lag_for_a_cut() {
    let mut network = super::errands::settled(7, &[0, 5, 6]);
    network.set_rounds(1.try_into().unwrap(), SLOT);
    network.run(ms(12_000));
    network.down.insert(4);
    [0, 3, 5, 6].into_iter().for_each(|node| network.handle(node, Input::Slot(SLOT + 15)));
    network.run(ms(15_000));
    for _ in 0..30 {
        network.run(ms(1000));
        assert!(network.swarm(3).knows_headers());
        assert!(network.swarm(0).knows_headers(), "it says to ask again");
    }
}

#[test]
fn a_short_absence_of_some_peers_costs_only_two_passes_over_its_own_slots() {
    let config = Config { slots_follow_clock: false, retained_slots: Some(6000), ..config(ME) };
    let mut node = Scripted::with(config, epoch(validators(0..4)), SLOT + 6000);
    PEERS.into_iter().for_each(|peer| node.connect(peer));
    node.run(ms(30_000));
    assert!(node.swarm().knows_headers());
    node.unreachable = PEERS[1..].to_vec();
    node.run(ms(6000));
    assert!(!node.swarm().knows_headers());
    node.unreachable.clear();
    PEERS[1..].iter().for_each(|&peer| node.connect(peer));
    let mut earliest_asked = |span| {
        let seen = node.during(ms(span), |_| {});
        let messages = Vec::from_iter(PEERS.into_iter().flat_map(|peer| seen.messages(peer)));
        let firsts = pick!(messages, Message::Sync { first, .. } => *first);
        (firsts.into_iter().min().unwrap(), node.swarm().knows_headers())
    };
    earliest_asked(300);
    assert!(matches!(earliest_asked(3500), (first, false) if first > SLOT + 5700));
    assert!(matches!(earliest_asked(6000), (first, true) if first < SLOT + 5700));
}

#[test]
fn a_pause_of_its_own_is_a_cut_from_the_slot_in_which_it_began() {
    let mut node = start(true, Some(6000), SLOT + 6000);
    PEERS.into_iter().for_each(|peer| node.connect(peer));
    node.run(ms(30_000));
    assert!(node.swarm().knows_headers());
    node.now += ms(600_000);
    node.handle(Input::Slot(SLOT + 6600));
    PEERS.into_iter().for_each(|peer| node.connect(peer));
    node.run(ms(500));
    assert!(!node.swarm().knows_headers(), "it has not noticed");
    assert!(
        *node.swarm().sync.passes.focus.start() < SLOT + 6000,
        "it asks only for the last slots"
    );
    node.run(ms(160_000));
    assert!(node.swarm().knows_headers());
}

#[test]
fn a_pause_is_a_cut_also_if_the_slot_is_told_a_moment_later() {
    let doubts = |told_after| {
        let mut node = start(true, Some(6000), SLOT + 6000);
        PEERS.into_iter().for_each(|peer| node.connect(peer));
        node.run(ms(30_000));
        node.now += ms(35_000);
        if told_after > 0 {
            PEERS.into_iter().for_each(|peer| node.connect(peer));
            node.run(ms(told_after));
        }
        node.handle(Input::Slot(SLOT + 7500));
        PEERS.into_iter().for_each(|peer| node.connect(peer));
        node.run(ms(8000));
        !node.swarm().knows_headers()
    };
    assert!(doubts(0));
    assert!(doubts(500), "it does not doubt the slots of its pause");
}

#[test]
#[should_panic(expected = "it does not doubt the slots of its pause")]
fn known_issue_n_weir3_a_short_pause_over_many_heights_is_a_cut_too() {
    let doubts = |pause_ms| {
        let mut node = start(false, Some(6000), SLOT + 6000);
        PEERS.into_iter().for_each(|peer| node.connect(peer));
        go_on(&mut node, 30, SLOT_MS);
        assert!(node.swarm().knows_headers());
        node.now += ms(pause_ms);
        node.handle(Input::Slot(SLOT + 6700));
        node.run(ms(3000));
        !node.swarm().knows_headers()
    };
    assert!(doubts(6000));
    assert!(doubts(3000), "it does not doubt the slots of its pause");
}

#[test]
fn the_doubt_ends_though_the_slot_goes_on_leaping_or_goes_back() {
    for is_put_right in [false, true] {
        let mut node = start(is_put_right, Some(100), SLOT).settled();
        node.now += ms(6000);
        PEERS.into_iter().for_each(|peer| node.connect(peer));
        node.run(ms(500));
        for step in 1..40 {
            let leaps = if is_put_right { 5000 * u64::from(step == 1) } else { 50 * step };
            node.handle(Input::Slot(SLOT + step + leaps));
            node.say(PROPOSER, Message::Headers(vec![header(node.swarm().slot())]));
            node.run(ms(SLOT_MS));
            assert!(step > 1 || !node.swarm().knows_headers());
        }
        assert!(node.swarm().knows_headers(), "it says to ask again for good");
    }
}

#[test]
fn a_doubt_lasts_until_the_slots_of_a_pause_have_been_asked_for() {
    // Whether it asks for all of the 750 slots that it has missed, before its doubt ends.
    let asks_for_all = |slots_a_step: u64, steps_before| {
        let config = Config { slot_duration: ms(20), retained_slots: Some(6000), ..config(ME) };
        let (mut node, mut slot) = (Scripted::with(config, epoch(validators(0..4)), 0), 0);
        PEERS.into_iter().for_each(|peer| node.connect(peer));
        for _ in 0..steps_before {
            slot += 5;
            node.handle(Input::Slot(slot));
            node.run(ms(100));
        }
        let mut missed = Vec::from_iter(slot + 1..slot + 750);
        (node.now, slot) = (node.now + ms(15_000), slot + 750);
        node.handle(Input::Slot(slot));
        PEERS.into_iter().for_each(|peer| node.connect(peer));
        for step in 0..3000 {
            let seen = node.during(ms(100), |_| {});
            let messages = Vec::from_iter(PEERS.into_iter().flat_map(|peer| seen.messages(peer)));
            for first in pick!(messages, Message::Sync { first, .. } => *first) {
                missed.retain(|it| !(first..first + 256).contains(it));
            }
            if step > 10 && node.swarm().knows_headers() {
                break;
            }
            slot += slots_a_step;
            node.handle(Input::Slot(slot));
        }
        missed.is_empty()
    };
    assert!([50, 80, 110].into_iter().all(|before| asks_for_all(0, before)));
    let is_whole = [50, 80, 110].into_iter().all(|before| asks_for_all(5, before));
    assert!(is_whole, "its passes leave slots out");
}

#[test]
#[should_panic(expected = "it counts no height")]
fn known_issue_n_keep3_a_block_that_over_a_third_have_of_a_false_slot_does_not_stop_the_leases() {
    let node = after_blocks(header(SLOT + 5000), Some(SLOT + 5000), 105);
    assert!(node.swarm().is_at_frontier(), "it counts no height");
}

#[test]
#[should_panic(expected = "it is never deleted")]
fn known_issue_n_keep3_a_supply_in_a_false_slot_stops_the_leases_for_one_retention_at_most() {
    let (mut node, block) = (after_blocks(supplied_in(SLOT + 5000), None, 105), Sample::new(3, 32));
    supply(&mut node, &block);
    lasts_a_retention(&mut node, &block);
}

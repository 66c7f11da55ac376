//! What a chain tells its node: rounds, proposers, the retention, and blocks of its own history.

use crate::router::tests::node::{Job, News};
use std::num::NonZeroU64;

use super::network::Network;
use super::scripted::{Scripted, at_any_time};
use super::*;
use crate::{ProposerError, Roster, Told};

pub(super) const ROUNDS: Slot = 1000;
/// Round 0 of height 500.
pub(super) const HEIGHT: Slot = 500 * ROUNDS;
pub(super) const PEER: PeerId = PeerId(2);

/// A node among four, on a chain that has rounds, names its proposers, and retains 100 heights.
pub(super) fn with_rounds() -> Scripted {
    with_rounds_among(4, Some(100))
}

/// The same with the default retention, which is also ten minutes.
fn by_default() -> Scripted {
    by_default_among(4)
}

fn by_default_among(size: u32) -> Scripted {
    with_rounds_among(size, None)
}

fn with_rounds_among(size: u32, retained_slots: Option<u64>) -> Scripted {
    let rounds_per_height = NonZeroU64::new(ROUNDS).unwrap();
    let config =
        Config { rounds_per_height, slots_follow_clock: false, retained_slots, ..config(ME) };
    let roster = Roster::new(validators(0..size)).unwrap();
    Scripted::with(config, Arc::new(Epoch::first(0, roster, [1; 32], Arc::new(Told))), HEIGHT)
        .settled()
}

pub(super) fn begin(node: &mut Scripted, slot: Slot, proposer: PeerId) {
    node.handle(News::Slot(slot));
    node.handle(News::Proposer(slot, key(proposer).public()));
}

pub(super) fn seed(node: &mut Scripted, block: &Sample) {
    node.announce(PROPOSER, block);
    node.send_chunks(PROPOSER, block, &set(0..block.layout().k()), Hop::Seed);
}

#[test]
fn seeds_outlast_a_refusal_while_their_header_is_held_and_its_alias_is_no_other_blocks() {
    let [block, other] = [1, 2].map(|round| Sample::new(HEIGHT + round, 31 + round as usize));
    for (late_ms, is_replaced) in [(3000, false), (4500, false), (500, true)] {
        let mut node = with_rounds();
        let refused = node.during(ms(late_ms), |node| seed(node, &block));
        assert_eq!(refused.told(|it| matches!(it, Message::Refuse(_))), [PROPOSER]);
        let seen = node.during(ms(300), |node| {
            if is_replaced {
                node.announce(PROPOSER, &other);
            }
            [&block, &other].into_iter().for_each(|it| begin(node, it.header.slot, PROPOSER));
        });
        assert_eq!(seen.has(&block), late_ms < 4000 && !is_replaced);
        assert_eq!(seen.closed(), []);
    }
}

#[test]
fn deferred_chunks_that_lack_their_proofs_do_not_overfill_the_waiting_room() {
    let (mut node, block) = (with_rounds(), Sample::new(HEIGHT + 1, 32));
    node.announce(PROPOSER, &block);
    (0..2000).for_each(|_| node.send_piece(PROPOSER, block.piece(PieceId::Chunk(0), Hop::Seed)));
    let dropped =
        |node: &Scripted| node.swarm().counters().dropped.get(crate::Dropped::UncheckablePiece);
    assert_eq!(dropped(&node), 0);
    begin(&mut node, HEIGHT + 1, PROPOSER);
    assert!(dropped(&node) > 1500);
}

pub(super) fn ask_for(node: &mut Scripted, block: &Sample) {
    node.handle(News::Fetch(block.id().root, node.now + ms(10_000)));
}

/// A peer has all of the block under `header`, and serves it. Says whether the client then gets it.
pub(super) fn fetches_under(node: &mut Scripted, header: Header, block: &Sample) -> bool {
    let (id, chunks) = (header.id(), set(0..block.layout().k()));
    ask_for(node, block);
    node.say(PEER, Message::Headers(vec![header]));
    node.run(ms(50));
    node.say(PEER, Message::Holding(id, chunks.clone()));
    node.run(ms(50));
    let seen = node.during(ms(50), |node| {
        node.say(PEER, Message::Announce(scripted::ALIAS, Box::new(header)));
        node.send_chunks(PEER, block, &chunks, Hop::Relay);
    });
    assert!(!seen.has(block) && seen.closed().is_empty(), "it is no slot's block, and no forgery");
    pick!(seen.outputs, Job::Answer(root, Answer::Available(_)) => *root) == [id.root]
}

#[test]
fn a_block_that_comes_before_its_proposer_is_named_is_complete_at_that_moment() {
    at_any_time(|wait| {
        let (mut node, block) = (by_default(), Sample::new(HEIGHT + ROUNDS + 1, 32));
        node.run(wait);
        let seen = node.during(ms(50), |node| {
            ask_for(node, &block);
            seed(node, &block);
        });
        assert!(!seen.has(&block) && seen.told(|m| matches!(m, Message::Refuse(_))).is_empty());
        assert!(node.during(ms(0), |node| begin(node, block.header.slot, PROPOSER)).has(&block));
    });
}

#[test]
fn a_node_that_has_refused_a_block_asks_for_it_as_soon_as_its_proposer_is_named() {
    let block = Sample::new(HEIGHT + 1, 256);
    let refuse_and_learn = |node: &mut Scripted, sender| {
        let seen = node.during(ms(400), |node| node.announce(sender, &block));
        assert_eq!(seen.told(|message| matches!(message, Message::Refuse(_))), [sender]);
        node.during(ms(60), |node| begin(node, HEIGHT + 1, PROPOSER))
    };
    let mut node = by_default_among(16);
    let lane = node.far_lane();
    let (provider, chunks) = (node.provider(lane).unwrap(), node.lane_chunks(lane, &block));
    let asked = refuse_and_learn(&mut node, provider).messages(provider);
    assert_eq!(pick!(asked, Message::Want { chunks, .. } => chunks.clone()), [chunks]);

    let seen = refuse_and_learn(&mut by_default(), PEER);
    assert!(
        seen.told(|message| matches!(message, Message::Watch(_) | Message::WatchRoot(_)))
            .contains(&PEER)
    );
}

#[test]
fn a_node_a_few_heights_behind_does_not_wait_for_lanes_that_have_moved_on() {
    let [block, newer] = [1, 3 * ROUNDS + 1].map(|slot| Sample::new(HEIGHT + slot, 32));
    for (size, overtakers, asks_by_name) in [(16, 1, false), (16, 3, true), (4, 2, true)] {
        let mut node = by_default_among(size);
        begin(&mut node, HEIGHT + 1, PROPOSER);
        let senders = if size == 4 { vec![PROPOSER, PEER] } else { node.providers() };
        let seen = node.during(ms(60), |node| {
            senders[..overtakers].iter().for_each(|&peer| node.announce(peer, &newer));
            ask_for(node, &block);
            node.say(PEER, Message::Headers(vec![block.header]));
        });
        let asked = seen.told(|message| {
            matches!(message, Message::Want { .. } | Message::Watch(_) | Message::WatchRoot(_))
        });
        assert_eq!(asked.len() > 1, asks_by_name, "{overtakers} among {size}");
    }
}

#[test]
fn no_train_fills_the_uplink_just_as_a_height_is_due_unless_its_proposer_is_another() {
    let slot = config(ME).slot_duration;
    let serves = |elapsed, is_named| {
        let mut node = by_default();
        node.run(ms(30_000));
        node.during(elapsed, |node| {
            begin(node, HEIGHT + ROUNDS, PROPOSER);
            if is_named {
                node.handle(News::Proposer(HEIGHT + 2 * ROUNDS, key(PEER).public()));
            }
        });
        let ask = Message::WantTrain { kb_per_s: 1000, wait_ms: 0, span_ms: 200 };
        node.during(ms(20), |node| node.say(PROPOSER, ask)).padding_bytes(PROPOSER) > 0
    };
    assert!(!serves(slot, false) && serves(slot, true));
    assert!(serves(slot / 2, false) && serves(slot * 3 / 2, false));
}

#[test]
fn any_round_of_a_near_height_is_live_and_only_its_named_proposer_has_it() {
    let mut node = by_default();
    for (slot, k) in [(HEIGHT + 7, 32), (HEIGHT + ROUNDS + 40, 33), (HEIGHT - ROUNDS + 3, 34)] {
        let block = Sample::new(slot, k);
        node.handle(News::Proposer(slot, key(PROPOSER).public()));
        assert!(node.during(ms(20), |node| seed(node, &block)).has(&block));
    }
    for (slot, named) in [(HEIGHT + 8, PEER), (HEIGHT + 3 * ROUNDS, PROPOSER)] {
        let block = Sample::new(slot, 35);
        node.handle(News::Proposer(slot, key(named).public()));
        assert!(!node.during(ms(500), |node| seed(node, &block)).has(&block));
    }
}

#[test]
fn a_node_may_send_ahead_once_it_is_named_and_a_name_stands() {
    let (mut node, slot) = (by_default(), HEIGHT + ROUNDS);
    assert_eq!(node.swarm().may_send_ahead(slot, 1), Err(crate::AheadError::OutOfTurn(slot)));
    node.handle(News::Proposer(slot, key(ME).public()));
    node.handle(News::Proposer(slot, key(PEER).public()));
    let swarm = node.swarm();
    assert_eq!(swarm.may_send_ahead(slot, 1), Ok(()));
    assert_eq!(swarm.members().next_turn(|_| false), Some(slot));
    let may_name = |slot, peer| swarm.members().may_name(slot, key(peer).public());
    assert_eq!(may_name(slot, ME), Ok(()));
    assert_eq!(may_name(slot, PEER), Err(ProposerError::Taken(slot)));
    assert_eq!(may_name(HEIGHT, PeerId(9)), Err(ProposerError::Stranger(HEIGHT)));
    let scheduled = Scripted::new(4, SLOT).swarm().members().may_name(SLOT, key(PEER).public());
    assert_eq!(scheduled, Err(ProposerError::Scheduled(SLOT)));
}

#[test]
fn a_client_gets_a_block_whose_proposer_was_never_named_however_far_behind_the_node_is() {
    for slot in [HEIGHT - 9 * ROUNDS, HEIGHT + 70 * ROUNDS] {
        let block = Sample::new(slot, 32);
        assert!(fetches_under(&mut by_default(), block.header, &block));
    }
}

#[test]
fn items_are_taken_for_no_more_coming_rounds_than_a_cache_has_room_for() {
    let block = Sample::new(HEIGHT, 32);
    let is_taken = |slot: Slot| {
        let (mut node, signer) = (by_default(), config(PEER));
        node.handle(News::Proposer(slot, signer.key.public()));
        let (commitment, items) = (block.header.commitment, crate::Content::Items);
        let header = crate::BlobHeader::sign(&signer.chain, &signer.key, slot, commitment, items);
        let id = header.id();
        node.say(PEER, Message::AnnounceBlob(scripted::ALIAS, Arc::new(header)));
        node.swarm().catalog.blob(id).is_some()
    };
    assert!([0, 1, ROUNDS, 2 * ROUNDS].iter().all(|later| is_taken(HEIGHT + later)));
    assert!(![2, ROUNDS + 1, 2 * ROUNDS + 3].iter().any(|later| is_taken(HEIGHT + later)));
}

#[test]
fn a_node_that_has_twice_refused_a_header_gets_its_block_by_name_from_the_same_holder() {
    for wait in [0, 1000, 5000] {
        let roster = Roster::new(validators(0..4)).unwrap();
        let mut net = Network::with(4, Arc::new(Epoch::first(0, roster, [1; 32], Arc::new(Told))));
        net.set_rounds(NonZeroU64::new(ROUNDS).unwrap(), HEIGHT);
        net.run(ms(5000));
        let (proposer, block) = (PROPOSER.0 as usize, Sample::new(HEIGHT, 64));
        net.handle(proposer, News::Proposer(HEIGHT, key(PROPOSER).public()));
        net.publish(proposer, &block);
        net.run(ms(1000));
        // The second announcement is held as the first was, and its sender is not told again.
        let asker = PEER.0 as usize;
        let want = Message::Want { block: block.id(), proofs: set(0..1), chunks: IndexSet::EMPTY };
        net.say(asker, proposer, want);
        net.run(ms(wait));
        let answer = (0..6).find_map(|_| net.fetch(asker, &block));
        assert!(matches!(answer, Some(crate::Answer::Available(_))), "{wait}");
    }
}

#[test]
fn a_block_comes_under_an_alias_that_was_announced_before_its_record_expired() {
    let (mut node, block) = (with_rounds(), Sample::new(HEIGHT + 1, 32));
    begin(&mut node, HEIGHT + 1, PROPOSER);
    node.during(ms(1000), |node| node.announce(PEER, &block));
    for height in (10..=300).step_by(10) {
        node.during(ms(500), |node| node.handle(News::Slot(HEIGHT + height * ROUNDS)));
    }
    node.run(ms(15_000));
    assert!(node.swarm().catalog.get(block.id()).is_none());
    let chunks = set(0..block.layout().k());
    ask_for(&mut node, &block);
    node.during(ms(50), |node| node.say(PEER, Message::Headers(vec![block.header])));
    node.during(ms(50), |node| node.say(PEER, Message::Holding(block.id(), chunks.clone())));
    let seen = node.during(ms(50), |node| node.send_chunks(PEER, &block, &chunks, Hop::Relay));
    let answered = pick!(seen.outputs, Job::Answer(root, crate::Answer::Available(_)) => *root);
    assert_eq!(answered, [block.id().root], "its pieces were dropped");
}

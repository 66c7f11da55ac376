//! This node's own block: its seeds, and the receipts for it.

use crate::router::tests::node::{Job, News};
use std::ops::Range;
use std::sync::Arc;

use super::scripted::*;
use crate::egress::Reach;
use crate::fixture::*;
use crate::wire::relay::{Portion, Stripes};
use crate::wire::{Hop, Message, Packet, PieceId};
use crate::{Dropped, Event, FollowerId, Incident, IndexSet, Input, PeerId};

fn is_request_for_receipts(message: &Message) -> bool {
    matches!(message, Message::WantReceipts { .. })
}

#[test]
fn seeds_stop_once_the_contacts_have_signed_for_the_block() {
    let mut node = Scripted::ready(4, MY_SLOT);
    let block = Sample::new(MY_SLOT, 1024);
    node.publish(&block);
    assert!(node.watch(ms(100)).piece_bytes() > 0);
    let seen = node.during(ms(500), |node| (1..4).for_each(|p| node.sign(PeerId(p), &block)));
    assert_eq!(seen.piece_bytes(), 0);
}

/// A set's only validator, which has just published this block.
fn alone(block: &Sample, prepare: fn(&mut Scripted)) -> Scripted {
    let epoch = epoch(validators(0..1));
    let mut node = Scripted::with(config(ME), epoch, block.id().slot);
    node.run(ms(5000));
    prepare(&mut node);
    node.during(ms(250), |node| node.publish(block));
    node
}

#[test]
fn and_while_a_follower_draws_it() {
    let (block, follower) = (Sample::new(MY_SLOT, 1024), FollowerId(0).connection());
    let mut node = alone(&block, |node| node.connect(FollowerId(0).connection()));
    node.say(follower, Message::Follow(block.id(), Portion::all()));
    assert!(node.swarm().is_needed());
    node.say(follower, Message::Stop(block.id()));
    assert!(!node.swarm().is_needed());
}

#[test]
fn a_block_that_has_spread_is_not_seeded_when_it_is_published_again() {
    let mut node = Scripted::ready(4, MY_SLOT);
    let block = Sample::new(MY_SLOT, 1024);
    node.during(ms(100), |node| node.publish(&block));
    node.during(ms(6000), |node| (1..4).for_each(|p| node.sign(PeerId(p), &block)));
    node.during(ms(3000), |node| node.handle(News::Slot(MY_SLOT + 1)));
    let seen = node.during(ms(500), |node| node.publish(&block));
    assert_eq!(seen.piece_bytes(), 0);
}

#[test]
fn an_entry_that_refused_the_block_gets_seeds_again_when_it_looks_for_it() {
    let mut node = Scripted::ready(4, MY_SLOT);
    let (block, entry) = (Sample::new(MY_SLOT, 1024), PeerId(2));
    node.during(ms(50), |node| node.publish(&block));
    let seen = node.during(ms(100), |node| node.say(entry, Message::Refuse(block.id())));
    assert_eq!(seen.pieces(entry), []);
    let seen = node.during(ms(200), |node| {
        [1, 3].map(PeerId).into_iter().for_each(|other| node.disconnect(other));
        node.say(entry, Message::Watch(Box::new(block.header)));
    });
    assert_ne!(seen.pieces(entry), []);
}

#[test]
fn reports_need_no_acknowledgement_and_show_which_seeds_are_overdue() {
    let mut node = Scripted::ready(4, MY_SLOT);
    let block = Sample::new(MY_SLOT, 1024);
    let seen = node.during(ms(300), |node| node.publish(&block));
    let mut held = IndexSet::default();
    [2, 3].map(PeerId).into_iter().for_each(|entry| held.add_all(&seen.chunks(entry)));
    let report =
        Packet { messages: vec![(0, Message::Holding(block.id(), held))], ..Packet::default() };
    for peer in [2, 3].repeat(500) {
        node.handle(Input::Packet(PeerId(peer), report.clone()));
    }
    node.run(ms(700));
    let counters = node.swarm().counters();
    assert!(counters.incidents.get(Incident::EntryAbandoned) > 0);
    assert!(counters.dropped.get(Dropped::FloodMessage) > 0, "they have their price too");
}

#[test]
fn receipts_that_are_overdue_are_asked_for_and_again_of_a_peer_that_has_reconnected() {
    let mut node = Scripted::ready(4, MY_SLOT);
    let seen = node.during(ms(5000), |node| node.publish(&Sample::new(MY_SLOT, 32)));
    assert_eq!(seen.told(is_request_for_receipts), [1, 2, 3].map(PeerId));
    node.sign(PeerId(3), &Sample::new(MY_SLOT, 32));
    node.disconnect(PROPOSER);
    let seen = node.during(ms(1000), |node| node.connect(PROPOSER));
    assert_eq!(seen.told(is_request_for_receipts), [PROPOSER, PeerId(2)]);
}

#[test]
fn the_same_block_may_be_published_again_for_its_certificate() {
    let (mut node, block) = (Scripted::ready(4, MY_SLOT), Sample::new(MY_SLOT, 32));
    node.during(ms(40_000), |node| node.publish(&block));
    node.handle(News::Slot(MY_SLOT + 7));
    let seen = node.during(ms(4000), |node| node.publish(&block));
    assert_eq!(seen.told(is_request_for_receipts), [1, 2, 3].map(PeerId));
    assert_eq!(seen.piece_bytes(), 0, "the lanes have moved on");
    let seen = node.during(ms(50), |node| (1..4).for_each(|p| node.sign(PeerId(p), &block)));
    assert_eq!(pick!(seen.outputs, Job::Event(Event::Dispersed(it)) => it.header), [block.header]);
    node.handle(News::Slot(MY_SLOT + 100));
    node.handle(News::Slot(MY_SLOT + 101));
}

#[test]
fn a_collector_asks_again_the_lane_mates_that_did_not_know_the_block() {
    let (mut node, block) = (Scripted::ready(16, SLOT), Sample::new(SLOT, 32));
    let mates = sorted(node.members(node.my_lane()));
    node.announce(PROPOSER, &block);
    let request = Message::WantReceipts { block: block.id(), lane: true };
    for (span, asked) in [(750, &mates[..]), (1500, &[]), (50, &mates[..])] {
        let seen = node.during(ms(span), |node| node.say(PROPOSER, request.clone()));
        assert_eq!(seen.told(is_request_for_receipts), asked);
    }
}

#[test]
fn a_proposer_whose_contacts_do_not_sign_dials_more_validators() {
    let mut node = Scripted::new(200, MY_SLOT);
    node.answers_dials = true;
    node.run(ms(15_000));
    node.during(ms(2000), |node| node.publish(&Sample::new(MY_SLOT, 32)));
    let seen = node.watch(ms(6000));
    assert!(seen.dials().len() >= node.epoch.lanes().count(), "{:?}", seen.dials());
}

#[test]
fn an_entry_that_has_just_died_gets_no_seeds() {
    let mut node = Scripted::ready(16, MY_SLOT);
    let block = Sample::new(MY_SLOT, 512);
    let dead = node.members(node.far_lane())[..2].to_vec();
    node.unreachable = dead.clone();
    let block_bytes = block.layout().block_bytes();
    node.during(ms(30), |node| node.handle(Input::Publishing { slot: MY_SLOT, block_bytes }));
    let seen = node.during(ms(300), |node| node.publish(&block));
    assert!(seen.piece_bytes() > 0);
    assert!(dead.iter().all(|&peer| seen.pieces(peer).is_empty()));
}

#[test]
fn receipts_are_sought_for_as_long_as_a_client_waits_and_no_longer() {
    let (mut node, block) = (Scripted::ready(4, MY_SLOT), Sample::new(MY_SLOT, 32));
    node.publish(&block);
    for _ in 0..4 {
        node.during(ms(20_000), |node| node.handle(Input::Awaited(block.id())));
        assert_eq!(node.watch(ms(1000)).told(is_request_for_receipts), [1, 2, 3].map(PeerId));
    }
    node.run(ms(10_000));
    assert_eq!(node.watch(ms(1000)).told(is_request_for_receipts), []);
}

/// What a peer draws in so many seconds by asking for all of a block, on a new link each second.
fn draw(node: &mut Scripted, peer: PeerId, block: &Sample, seconds: u32) -> f64 {
    let layout = block.layout();
    let (proofs, chunks) = (set(0..layout.groups()), set(0..layout.n()));
    let mut pieces = 0;
    for _ in 0..seconds {
        node.disconnect(peer);
        let mut seen = node.during(ms(100), |node| {
            node.connect(peer);
            let (proofs, chunks) = (proofs.clone(), chunks.clone());
            let ask = match FollowerId::of(peer) {
                Some(_) => Message::Follow(block.id(), Portion::all()),
                None => Message::Want { block: block.id(), proofs, chunks },
            };
            node.say(peer, ask);
        });
        for _ in 0..9 {
            pieces += seen.pieces(peer).len();
            seen = node.during(ms(100), |node| {
                for output in &seen.outputs {
                    if let Job::Load(id, chunks) = output {
                        node.handle(News::Loaded(*id, Ok(block.pieces(chunks))));
                    }
                }
            });
        }
        pieces += seen.pieces(peer).len();
    }
    pieces as f64 / f64::from(layout.k())
}

/// The same in wire bytes, as a multiple of the block.
fn draw_bytes(node: &mut Scripted, peer: PeerId, block: &Sample, seconds: u32) -> f64 {
    let piece_bytes = |node: &Scripted| {
        let control = node.swarm().counters().sent_bytes.get(crate::Purpose::Control);
        node.swarm().block_status(block.id()).sent_bytes as f64 - control as f64
    };
    let before = piece_bytes(node);
    draw(node, peer, block, seconds);
    (piece_bytes(node) - before) / block.layout().block_bytes() as f64
}

fn is_refused(node: &mut Scripted, peer: PeerId, block: &Sample) -> bool {
    let before = node.swarm().counters().dropped.get(Dropped::Request);
    draw(node, peer, block, 1);
    node.swarm().counters().dropped.get(Dropped::Request) > before
}

#[test]
fn signing_a_root_again_draws_nothing_beside_its_cap() {
    let mut node = Scripted::ready(4, MY_SLOT);
    let (block, twin) =
        (Sample::new(MY_SLOT, 256), Sample::new(MY_SLOT, 256).signed_for(MY_SLOT + 1));
    node.publish(&block);
    node.announce(PROPOSER, &twin);
    node.send_chunks(PROPOSER, &twin, &set(0..256), Hop::Seed);
    draw(&mut node, PROPOSER, &twin, 5);
    let bytes = &node.swarm().counters().sent_bytes;
    let sent = bytes.total() - bytes.get(crate::Purpose::Train);
    assert!(sent < block.layout().block_bytes() * 12 / 5 + 256_000, "{sent}");
    assert!(draw(&mut node, PROPOSER, &twin, 4) >= 1.0, "it is served when the cap has ended");
}

/// These peers sign for a block, and are linked to those that they have `reached`.
fn hold(node: &mut Scripted, holders: Range<u32>, reached: Range<u32>, block: &Sample) {
    holders.clone().for_each(|peer| node.sign(PeerId(peer), block));
    node.holders = (holders.map(PeerId).collect(), reached.map(PeerId).collect());
}

#[test]
fn an_asker_cannot_draw_a_block_without_end_unless_its_proposer_may_be_the_last_holder() {
    let mut node = Scripted::ready(7, MY_SLOT);
    let (block, leech) = (Sample::new(MY_SLOT, 256), PeerId(1));
    node.publish(&block);
    hold(&mut node, 2..6, 0..6, &block);
    draw(&mut node, leech, &block, 7);
    assert_eq!(draw(&mut node, leech, &block, 6), 0.0);
    assert!(draw(&mut node, PeerId(6), &block, 5) >= 1.0, "one that they do not reach is served");
    (2..4).for_each(|peer| node.disconnect(PeerId(peer)));
    assert!(draw(&mut node, leech, &block, 2) >= 1.0, "those that are left may both lie");
}

#[test]
fn askers_that_holders_reach_draw_nothing_beyond_the_cap() {
    let mut node = Scripted::ready(7, MY_SLOT);
    let block = Sample::new(MY_SLOT, 256);
    node.publish(&block);
    hold(&mut node, 3..7, 0..7, &block);
    for leech in [1, 2].repeat(6) {
        draw(&mut node, PeerId(leech), &block, 1);
    }
    for pause_s in 0..8 {
        node.run(ms(1000 * pause_s));
        assert_eq!(draw(&mut node, PeerId(1), &block, 1), 0.0, "nor after a pause");
    }
    let (sent, bytes) =
        (node.swarm().block_status(block.id()).sent_bytes, block.layout().block_bytes());
    assert!(sent < bytes * 12 / 5 + 164_000, "{sent} bytes for {bytes}");
}

#[test]
fn an_asker_draws_nothing_while_the_holders_make_their_links_to_it() {
    let mut node = Scripted::ready(7, MY_SLOT);
    let block = Sample::new(MY_SLOT, 256);
    node.publish(&block);
    hold(&mut node, 3..7, 2..7, &block);
    draw(&mut node, PeerId(2), &block, 10);
    assert_eq!(draw(&mut node, PeerId(1), &block, 1), 0.0);
    node.holders.1.push(PeerId(1));
    assert_eq!(draw(&mut node, PeerId(1), &block, 10), 0.0);
}

/// It cannot be told from the honest one of the next test.
#[test]
#[should_panic(expected = "times the block")]
fn known_issue_t5_an_asker_that_shuns_the_holders_draws_a_block_beyond_the_cap() {
    let mut node = Scripted::ready(7, MY_SLOT);
    let block = Sample::new(MY_SLOT, 256);
    node.publish(&block);
    hold(&mut node, 3..7, 3..7, &block);
    for leech in [1, 2].repeat(6) {
        draw(&mut node, PeerId(leech), &block, 1);
    }
    let (sent, bytes) =
        (node.swarm().block_status(block.id()).sent_bytes, block.layout().block_bytes());
    assert!(sent < bytes * 12 / 5 + 256_000, "{} times the block", sent / bytes);
}

#[test]
fn a_validator_that_keeps_losing_a_block_and_reaches_only_its_proposer_has_it_in_time() {
    let mut node = Scripted::ready(7, MY_SLOT);
    let (block, asker) = (Sample::new(MY_SLOT, 256), PeerId(1));
    node.publish(&block);
    hold(&mut node, 2..7, 2..7, &block);
    draw(&mut node, asker, &block, 13);
    for _ in 0..4 {
        let drawn = draw_bytes(&mut node, asker, &block, 10);
        assert!((1.4..1.7).contains(&drawn), "{drawn} times the block");
    }
}

#[test]
fn an_asker_is_served_soon_after_the_holders_have_lost_it_or_no_longer_answer() {
    let mut node = Scripted::ready(7, MY_SLOT);
    let block = Sample::new(MY_SLOT, 256);
    node.publish(&block);
    hold(&mut node, 3..7, 0..7, &block);
    draw(&mut node, PeerId(1), &block, 10);
    node.holders.1 = vec![PeerId(2)];
    assert!(draw(&mut node, PeerId(1), &block, 4) >= 1.0);
    assert!(is_refused(&mut node, PeerId(2), &block));
    node.unreachable = node.holders.0.clone();
    assert!(draw(&mut node, PeerId(2), &block, 6) >= 1.0);
}

#[test]
fn a_holder_tells_a_proposer_whom_it_reaches_and_finds_out_the_dead() {
    let (mut node, block) = (Scripted::ready(7, SLOT), Sample::new(SLOT, 32));
    let root = block.id().root;
    let reached = |node: &mut Scripted| {
        let question = Message::Whom(Reach { root, peers: set(5..6) }.write(&node.epoch));
        let said = node.during(ms(2000), |node| node.say(PROPOSER, question)).messages(PROPOSER);
        let answer = pick!(said, Message::Reached(reach) => reach.clone()).remove(0);
        Reach::read(&answer, &node.swarm().peers).unwrap().0.peers
    };
    node.announce(PROPOSER, &block);
    assert_eq!(reached(&mut node), IndexSet::EMPTY, "it lacks the block");
    node.send_chunks(PROPOSER, &block, &set(0..32), Hop::Seed);
    node.run(ms(8000));
    node.disconnect(PeerId(6));
    node.unreachable = vec![PeerId(5)];
    assert_eq!(reached(&mut node), set(1..6));
    assert!(node.swarm().peers.links.get(PeerId(5)).is_some());
    assert_eq!(reached(&mut node), set(1..5));
    assert!(node.swarm().peers.links.get(PeerId(5)).is_none(), "it makes way for a new link");
}

#[test]
fn a_holder_does_not_say_that_it_reaches_one_whom_it_has_been_serving_for_seconds() {
    let (mut node, block) = (Scripted::ready(7, SLOT), Sample::new(SLOT, 32));
    let reached = |node: &mut Scripted| {
        let question =
            Message::Whom(Reach { root: block.id().root, peers: set(5..6) }.write(&node.epoch));
        let said = node.during(ms(500), |node| node.say(PROPOSER, question)).messages(PROPOSER);
        let answer = pick!(said, Message::Reached(reach) => reach.clone()).remove(0);
        Reach::read(&answer, &node.swarm().peers).unwrap().0.peers
    };
    node.announce(PROPOSER, &block);
    node.send_chunks(PROPOSER, &block, &set(0..32), Hop::Seed);
    node.run(ms(8000));
    draw(&mut node, PeerId(6), &block, 2);
    assert_eq!(reached(&mut node), set(1..7));
    draw(&mut node, PeerId(6), &block, 2);
    assert_eq!(reached(&mut node), set(1..6));
    node.run(ms(4000));
    assert_eq!(reached(&mut node), set(1..7), "that fetch has ended");
}

/// They are all of its contacts, since nobody else is left, but have under a third of the stake.
#[test]
fn signers_that_may_all_be_liars_do_not_strand_a_block_at_its_proposer() {
    let mut node = Scripted::new(400, MY_SLOT);
    let (block, asker) = (Sample::new(MY_SLOT, 256), PeerId(399));
    let liars = || (1..130).map(PeerId);
    node.unreachable = (130..399).map(PeerId).collect();
    liars().for_each(|liar| node.connect(liar));
    node.run(ms(8000));
    node.publish(&block);
    liars().for_each(|liar| node.sign(liar, &block));
    assert!(draw(&mut node, asker, &block, 10) >= 1.4);
    let drawn = draw_bytes(&mut node, asker, &block, 10);
    assert!((1.4..1.7).contains(&drawn), "it is bounded all the same: {drawn}");
}

#[test]
fn a_root_that_its_proposer_repeats_is_capped_under_the_earlier_slot_too() {
    [PeerId(2), FollowerId(0).connection()].into_iter().for_each(draw_a_repeated_root);
}

fn draw_a_repeated_root(asker: PeerId) {
    let mut node = Scripted::ready(4, MY_SLOT);
    node.add_epoch(MY_SLOT + 1, 4, ME);
    let block = Sample::new(MY_SLOT, 256);
    node.publish(&block);
    node.run(ms(5000));
    let sent = |node: &Scripted| {
        let bytes = &node.swarm().counters().sent_bytes;
        bytes.total() - bytes.get(crate::Purpose::Train)
    };
    let before = sent(&node);
    node.handle(News::Slot(MY_SLOT + 1));
    node.publish(&Sample::new(MY_SLOT, 256).signed_for(MY_SLOT + 1));
    draw(&mut node, asker, &block, 6);
    let sent = sent(&node) - before;
    assert_eq!(node.swarm().catalog.with_root(block.id().root).count(), 2);
    assert!(sent < block.layout().block_bytes() * 12 / 5 + 164_000, "{sent}");
    assert!(draw(&mut node, asker, &block, 4) >= 1.0, "it is served when the cap has ended");
}

#[test]
fn a_follower_that_asks_under_the_earlier_slot_of_a_repeated_root_draws_on_the_later_allowance() {
    let mut node = Scripted::ready(4, MY_SLOT);
    node.add_epoch(MY_SLOT + 1, 4, ME);
    let block = Sample::new(MY_SLOT, 256);
    node.publish(&block);
    (1..4).for_each(|peer| node.sign(PeerId(peer), &block));
    node.run(ms(6500));
    let sent = |node: &Scripted| {
        let bytes = &node.swarm().counters().sent_bytes;
        bytes.total() - bytes.get(crate::Purpose::Train)
    };
    let (before, again) = (sent(&node), Sample::new(MY_SLOT, 256).mine_in(MY_SLOT + 1));
    node.handle(News::Slot(MY_SLOT + 1));
    node.publish(&again);
    (1..4).for_each(|peer| node.sign(PeerId(peer), &again));
    let drawn = draw(&mut node, FollowerId(0).connection(), &block, 3)
        + draw(&mut node, FollowerId(1).connection(), &block, 3);
    assert!(drawn >= 1.0, "{drawn} times the block");
    let sent = sent(&node) - before;
    assert!(sent < block.layout().block_bytes() * 12 / 5 + 164_000, "{sent}");
}

#[test]
fn a_follower_waits_for_a_blocks_certificate_and_not_for_that_of_the_next() {
    let mut node = Scripted::ready(4, MY_SLOT);
    node.add_epoch(MY_SLOT + 1, 4, ME);
    let (block, next) =
        (Sample::new(MY_SLOT, 32), Sample::new(MY_SLOT, 33).signed_for(MY_SLOT + 1));
    node.publish(&block);
    node.handle(News::Slot(MY_SLOT + 1));
    node.publish(&next);
    (1..4).for_each(|peer| node.sign(PeerId(peer), &block));
    assert!(draw(&mut node, FollowerId(0).connection(), &block, 2) >= 1.0, "it waits for the cap");
    assert_eq!(draw(&mut node, FollowerId(1).connection(), &next, 2), 0.0);
}

/// Publishes one root in four slots, and returns the blocks, and the bytes sent before the last.
fn repeat_a_root(gap_ms: u64, is_signed: bool) -> (Scripted, Vec<Sample>, u64) {
    let mut node = Scripted::ready(4, MY_SLOT);
    let (mut blocks, mut before) = (Vec::new(), 0);
    for slot in (0..4).map(|turn| MY_SLOT + turn) {
        node.add_epoch(slot + 1, 4, ME);
        node.run(ms(gap_ms));
        let block = Sample::new(MY_SLOT, 256).mine_in(slot);
        before = capped_bytes(&node);
        node.handle(News::Slot(slot));
        node.publish(&block);
        (1..4).filter(|_| is_signed).for_each(|peer| node.sign(PeerId(peer), &block));
        blocks.push(block);
    }
    (node, blocks, before)
}

/// Two of its three peers sign each round. The third is behind, and asks by name after 4 s.
#[test]
fn bytes_that_are_proposed_again_leave_allowance_for_a_validator_that_is_behind() {
    let roster = crate::Roster::new(validators(0..4)).unwrap();
    let epoch = crate::Epoch::first(0, roster, [0; 32], Arc::new(crate::Listed(vec![0])));
    let mut node = Scripted::with(config(ME), Arc::new(epoch), MY_SLOT).settled();
    let (mut block, mut got) = (Sample::new(MY_SLOT, 720), IndexSet::EMPTY);
    for round in 0..8 {
        let slot = MY_SLOT + round;
        block.header =
            crate::Header::sign(&config(ME).chain, &key(ME), slot, block.header.commitment);
        node.handle(News::Slot(slot));
        let before = capped_bytes(&node);
        node.publish(&block);
        node.run(ms(1000));
        (1..3).for_each(|peer| node.sign(PeerId(peer), &block));
        let (proofs, chunks) = (set(0..block.layout().groups()), set(0..720).difference(&got));
        let seen = node.during(ms(1000), |node| {
            (round >= 2)
                .then(|| node.say(PeerId(3), Message::Want { block: block.id(), proofs, chunks }));
        });
        let pieces =
            seen.packets.iter().filter_map(|(to, it)| it.piece.as_ref().filter(|_| to.0 == 3));
        for piece in pieces.filter(|piece| piece.hop == Hop::Relay) {
            if let PieceId::Chunk(index) = piece.id {
                got.insert(index.into());
            }
        }
        assert!(capped_bytes(&node) - before < block.layout().block_bytes() * 12 / 5);
    }
    assert_eq!(got.len(), 720, "it does not have the block after 12 s");
}

/// Its peers were not told whose round it is until the block had stopped flowing, and its slot is still live.
#[test]
fn peers_that_have_not_signed_are_sent_the_header_again_and_again() {
    let mut node = Scripted::ready(4, MY_SLOT);
    let block = Sample::new(MY_SLOT, 32);
    node.publish(&block);
    node.run(ms(4000));
    for _ in 0..8 {
        let told = node.watch(ms(2000)).told(|it| *it == Message::Headers(vec![block.header]));
        assert_eq!(told.len(), 3, "a peer that has dropped the header would never sign");
    }
}

/// Two peers of three are behind, and refuse every round. After 4 s one of them asks for whatever it is offered.
#[test]
fn so_do_bytes_that_nobody_signs_for() {
    let roster = crate::Roster::new(validators(0..4)).unwrap();
    let epoch = crate::Epoch::first(0, roster, [0; 32], Arc::new(crate::Listed(vec![0])));
    let mut node = Scripted::with(config(ME), Arc::new(epoch), MY_SLOT).settled();
    let (mut block, mut got) = (Sample::new(MY_SLOT, 720), IndexSet::EMPTY);
    for round in 0..24 {
        block.header = crate::Header::sign(
            &config(ME).chain,
            &key(ME),
            MY_SLOT + round,
            block.header.commitment,
        );
        node.handle(News::Slot(MY_SLOT + round));
        node.publish(&block);
        let refuse = |node: &mut Scripted| {
            (2..4).for_each(|peer| node.say(PeerId(peer), Message::Refuse(block.id())));
        };
        node.during(ms(50), refuse);
        for _ in 0..if round >= 8 { 3 } else { 0 } {
            let watch = Message::Watch(block.header.into());
            let told = node.during(ms(50), |node| {
                node.say(PeerId(3), watch);
                refuse(node);
            });
            let told = told.messages(PeerId(3));
            let offers =
                pick!(told, Message::Holding(id, chunks) => (*id, chunks.difference(&got)));
            let seen = node.during(ms(100), |node| {
                for (id, chunks) in offers {
                    let proofs = set(0..block.layout().groups());
                    node.say(PeerId(3), Message::Want { block: id, proofs, chunks });
                }
            });
            got.add_all(&seen.chunks(PeerId(3)));
        }
        node.run(ms(if round >= 8 { 0 } else { 450 }));
    }
    assert!(got.len() >= 720, "it has {} chunks after 8 s", got.len());
}

/// All three peers are behind, and refuse every round. One of them looks for the block after 4 s.
#[test]
fn so_do_bytes_that_every_peer_refuses() {
    let roster = crate::Roster::new(validators(0..4)).unwrap();
    let epoch = crate::Epoch::first(0, roster, [0; 32], Arc::new(crate::Listed(vec![0])));
    let mut node = Scripted::with(config(ME), Arc::new(epoch), MY_SLOT).settled();
    let (mut block, mut got) = (Sample::new(MY_SLOT, 720), IndexSet::EMPTY);
    for round in 0..24 {
        block.header = crate::Header::sign(
            &config(ME).chain,
            &key(ME),
            MY_SLOT + round,
            block.header.commitment,
        );
        node.handle(News::Slot(MY_SLOT + round));
        node.publish(&block);
        (1..4).for_each(|peer| node.say(PeerId(peer), Message::Refuse(block.id())));
        let (proofs, chunks) = (set(0..block.layout().groups()), set(0..720).difference(&got));
        let want = (round >= 8).then_some(Message::Want { block: block.id(), proofs, chunks });
        let seen =
            node.during(ms(500), |node| want.into_iter().for_each(|it| node.say(PeerId(3), it)));
        got.add_all(&seen.chunks(PeerId(3)));
    }
    assert_eq!(got.len(), 720, "it does not have the block after 8 s");
}

fn capped_bytes(node: &Scripted) -> u64 {
    let bytes = &node.swarm().counters().sent_bytes;
    bytes.total() - bytes.get(crate::Purpose::Train)
}

/// Three followers stop and ask again under another slot every 100 ms, for 6 s.
fn hop_between_slots(gap_ms: u64, is_signed: bool) -> (usize, u64) {
    let (mut node, blocks, before) = repeat_a_root(gap_ms, is_signed);
    let followers = [0, 1, 2].map(|id| FollowerId(id).connection());
    followers.iter().for_each(|&peer| node.connect(peer));
    let mut pieces = 0;
    for turn in 0..60 {
        let seen = node.during(ms(100), |node| {
            for (offset, &peer) in followers.iter().enumerate() {
                let (id, stripes) =
                    (blocks[(turn + offset) % 4].id(), Stripes::ALL.deal(0, 1 + offset));
                node.say(peer, Message::Stop(id));
                node.say(
                    peer,
                    Message::Follow(id, Box::new(Portion { stripes, ..*Portion::all() })),
                );
            }
        });
        pieces += followers.iter().map(|&peer| seen.pieces(peer).len()).sum::<usize>();
    }
    (pieces, capped_bytes(&node) - before)
}

#[test]
fn followers_that_hop_between_the_shut_slots_of_a_root_stay_within_its_cap() {
    let cap = Sample::new(MY_SLOT, 256).layout().block_bytes() * 12 / 5 + 164_000;
    let (pieces, sent) = hop_between_slots(6500, true);
    assert!(pieces >= 256 && sent < cap, "{pieces} pieces, and {sent} bytes");
}

#[test]
fn a_validator_goes_before_followers_that_ask_under_shut_slots() {
    let (mut node, blocks, _) = repeat_a_root(6500, true);
    let layout = blocks[3].layout();
    let seen = node.during(ms(3000), |node| {
        for (id, block) in (0..3).zip(&blocks) {
            let follower = FollowerId(id).connection();
            node.connect(follower);
            node.say(follower, Message::Follow(block.id(), Portion::all()));
        }
        let (proofs, chunks) = (set(0..layout.groups()), set(0..layout.k()));
        node.say(PeerId(2), Message::Want { block: blocks[3].id(), proofs, chunks });
    });
    assert_eq!(seen.chunks(PeerId(2)).len(), layout.k());
}

#[test]
fn followers_under_a_shut_slot_get_nothing_until_the_capped_one_is_certified() {
    assert_eq!(hop_between_slots(6500, false).0, 0);
}

#[test]
fn followers_of_a_repeated_root_stay_within_its_newest_credit() {
    let cap = Sample::new(MY_SLOT, 256).layout().block_bytes() * 12 / 5 + 164_000;
    let sent = [5000, 3000, 1000, 200].map(|gap_ms| hop_between_slots(gap_ms, true).1);
    assert!(sent.iter().all(|&sent| sent < cap), "over the cap of {cap}: {sent:?}");
}

#[test]
fn validators_that_ask_for_a_repeated_root_stay_within_its_newest_credit() {
    let (mut node, blocks, before) = repeat_a_root(200, true);
    for (peer, block) in (1..4).zip(&blocks) {
        draw(&mut node, PeerId(peer), block, 2);
    }
    let sent = capped_bytes(&node) - before;
    assert!(sent < blocks[0].layout().block_bytes() * 12 / 5 + 164_000, "over the cap: {sent}");
}

#[test]
fn a_restarted_proposer_refers_or_paces_its_askers() {
    let mut node = Scripted::ready(7, MY_SLOT);
    let block = Sample::new(MY_SLOT, 256);
    node.announce(PeerId(2), &block);
    node.send_chunks(PeerId(2), &block, &set(0..256), Hop::Seed);
    hold(&mut node, 3..7, 1..2, &block);
    let drawn = draw(&mut node, PeerId(1), &block, 10);
    assert!(drawn < 0.5, "{drawn} times the block");
    let drawn = draw_bytes(&mut node, PeerId(2), &block, 10);
    assert!((1.4..3.2).contains(&drawn), "one that they do not reach has two portions: {drawn}");
}

#[test]
fn a_follower_draws_a_block_only_in_portions() {
    let mut node = Scripted::ready(7, MY_SLOT);
    let block = Sample::new(MY_SLOT, 256);
    node.publish(&block);
    (1..7).for_each(|peer| node.sign(PeerId(peer), &block));
    let drawn = draw(&mut node, FollowerId(0).connection(), &block, 14);
    assert!(drawn < 4.4, "{drawn} times the block");
    assert!(draw(&mut node, FollowerId(0).connection(), &block, 10) >= 1.0, "it may have lost it");
    assert!(draw(&mut node, FollowerId(1).connection(), &block, 1) >= 1.0, "nor do others wait");
}

#[test]
#[should_panic(expected = "it draws four blocks")]
fn known_issue_t5_a_follower_draws_under_four_times_the_block_in_14_s() {
    let mut node = Scripted::ready(7, MY_SLOT);
    let block = Sample::new(MY_SLOT, 256);
    node.publish(&block);
    (1..7).for_each(|peer| node.sign(PeerId(peer), &block));
    let drawn = draw(&mut node, FollowerId(0).connection(), &block, 14);
    assert!(drawn < 4.0, "it draws four blocks or more: {drawn}");
}

#[test]
fn a_block_that_is_published_again_after_a_restart_brings_askers_no_new_allowance() {
    let (mut node, block) = (Scripted::new(7, MY_SLOT), Sample::new(MY_SLOT, 256));
    node.handle(News::Restored { header: Box::new(block.header), chunks: set(0..256) });
    let mut node = node.settled();
    node.run(ms(7000));
    node.publish(&block);
    hold(&mut node, 2..7, 1..7, &block);
    node.run(ms(1000));
    assert_eq!(draw(&mut node, PeerId(1), &block, 3), 0.0);
}

/// What a node of a hundred sends in 4 s of a block's cap, if a peer does this ten times in each.
fn beside_a_cap(mut node: Scripted, provoke: impl Fn(&mut Scripted)) -> Seen {
    let block = Sample::new(MY_SLOT + 2, 32);
    node.add_epoch(MY_SLOT + 2, 100, ME);
    node.handle(News::Slot(MY_SLOT + 2));
    node.publish(&block);
    (1..100).for_each(|peer| node.sign(PeerId(peer), &block));
    node.run(ms(1000));
    assert!(node.swarm().affordable_handshakes().is_some());
    node.during(ms(0), |node| {
        for _ in 0..40 {
            provoke(node);
            node.run(ms(100));
        }
    })
}

#[test]
fn an_asker_cannot_spend_a_capped_proposers_overhead_on_questions_to_others() {
    let old = Vec::from_iter((1..5).map(|tag| header_by(ME, MY_SLOT, 9, tag)));
    let mut node = Scripted::ready(100, MY_SLOT);
    (1..100).for_each(|peer| node.connect(PeerId(peer)));
    old.iter().for_each(|&it| node.say(PeerId(2), Message::Headers(vec![it])));
    node.run(ms(1000));
    let seen = beside_a_cap(node, |node| {
        old.iter().for_each(|it| node.say(PeerId(1), Message::NeedProof(it.id(), 0)));
    });
    let is_question = |it: &&Message| matches!(it, Message::Whom(_));
    let asked = (1..100).map(|it| seen.messages(PeerId(it)).iter().filter(is_question).count());
    let questions: usize = asked.sum();
    assert!((1..200).contains(&questions), "{questions}");
}

#[test]
fn a_question_cannot_spend_a_capped_proposers_overhead_on_probes() {
    let packets = |askers: Range<u32>| {
        let (mut node, old) = (Scripted::ready(100, SLOT), Sample::new(SLOT, 32));
        (1..100).for_each(|peer| node.connect(PeerId(peer)));
        node.announce(PROPOSER, &old);
        node.send_chunks(PROPOSER, &old, &set(0..32), Hop::Seed);
        node.run(ms(8000));
        let question =
            Message::Whom(Reach { root: old.id().root, peers: set(askers) }.write(&node.epoch));
        beside_a_cap(node, |node| node.say(PROPOSER, question.clone())).packets.len()
    };
    let (calm, asked) = (packets(0..0), packets(0..100));
    assert!(asked < calm + 50, "{calm} and {asked} packets");
}

/// The entries acknowledge their seeds, and nobody reports or signs.
#[test]
#[should_panic(expected = "times the block in all")]
fn known_issue_t5_a_block_that_has_not_spread_is_seeded_beyond_the_cap() {
    let (mut node, block) = (Scripted::ready(7, MY_SLOT), Sample::new(MY_SLOT, 768));
    node.publish(&block);
    let [in_6_s, in_all] = [6000, 24_000].map(|span_ms| {
        node.run(ms(span_ms));
        node.swarm().block_status(block.id()).sent_bytes as f64
            / block.layout().block_bytes() as f64
    });
    assert!(in_6_s <= 2.4, "{in_6_s}");
    assert!(in_all <= 2.4, "{in_all} times the block in all, and {in_6_s} in 6 s");
}

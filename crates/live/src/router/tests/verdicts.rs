//! A verdict stands, even if the disk takes nothing.

use std::num::NonZeroU64;

use super::chains::seed;
use super::scripted::Scripted;
use super::*;

/// A node whose disk is full, and whose memory holds six blocks of k = 512.
fn with_full_disk() -> Scripted {
    let max_memory_bytes = NonZeroU64::new(6 * 1024 * swell_codec::PACKET_CHUNK_BYTES as u64);
    let config = Config { max_memory_bytes, ..config(ME) };
    let mut node = Scripted::with(config, epoch(validators(0..4)), SLOT).settled();
    node.is_disk_full = true;
    node
}

/// A block comes in the next slot. These peers have saved it, and say so if they are asked. Also says
/// whether it is called available within 500 ms.
fn offer(node: &mut Scripted, holders: &[u32]) -> (Sample, bool) {
    let block = Sample::new(node.swarm().slot() + 1, 512);
    node.handle(Input::Slot(block.header.slot));
    let early = node.during(ms(400), |node| seed(node, &block));
    let asked = early.told(|it| matches!(it, Message::WantReceipts { .. }));
    let seen = node.during(ms(100), |node| {
        let keepers = asked.iter().filter(|peer| holders.contains(&peer.0));
        keepers.for_each(|&peer| sign_for(node, peer, &block));
    });
    node.run(ms(5500));
    for &peer in holders {
        node.say(PeerId(peer), Message::Holding(block.id(), set(0..512)));
    }
    let is_available = early.has(&block) || seen.has(&block);
    (block, is_available)
}

fn sign_for(node: &mut Scripted, peer: PeerId, block: &Sample) {
    let receipt = crate::Receipt::sign(&config(peer).chain, &key(peer), block.id(), set(0..512));
    node.say(peer, Message::Receipts(block.id(), vec![(receipt.signer, receipt.signature)]));
}

fn receive(node: &mut Scripted, holders: &[u32]) -> Sample {
    let (block, is_available) = offer(node, holders);
    assert!(is_available);
    block
}

fn answer_at_once(node: &mut Scripted, block: &Sample) -> Option<Answer> {
    node.run(ms(300));
    node.handle(Input::Fetch(block.id().root, node.now));
    node.take_answer()
}

#[test]
fn an_invalid_root_is_answered_at_once_without_its_evidence_and_after_its_retention() {
    let (mut node, block) = (with_full_disk(), Sample::invalid(SLOT));
    node.during(ms(50), |node| seed(node, &block));
    (0..12).for_each(|_| _ = receive(&mut node, &[2]));
    assert!(matches!(answer_at_once(&mut node, &block), Some(Answer::Invalid(_))));
    node.now += config(ME).slot_duration * 200;
    node.handle(Input::Slot(SLOT + 200));
    assert!(matches!(answer_at_once(&mut node, &block), Some(Answer::Invalid(None))));
}

#[test]
fn an_unsaved_block_that_no_peer_has_outlasts_those_that_peers_have() {
    let mut node = with_full_disk();
    (0..4).for_each(|_| _ = receive(&mut node, &[2, 3]));
    let rare = receive(&mut node, &[]);
    (0..12).for_each(|_| _ = receive(&mut node, &[2, 3]));
    assert!(matches!(answer_at_once(&mut node, &rare), Some(Answer::Available(_))));
    let seen = node.during(ms(10_000), |node| node.is_disk_full = false);
    assert!(pick!(seen.outputs, Output::Event(Event::Custody(id, _)) => *id).contains(&rare.id()));
}

#[test]
fn one_that_has_left_memory_is_fetched_again_for_a_follower_that_waits_for_it() {
    let (mut node, follower) = (with_full_disk(), crate::FollowerId(0).connection());
    let blocks = Vec::from_iter((0..13).map(|_| receive(&mut node, &[2, 3])));
    let block = blocks.iter().find(|it| node.swarm().lacks(it.id().root)).expect("one has left");
    node.connect(follower);
    node.say(follower, Message::Follow(block.id(), crate::wire::Stripe::NONE));
    node.run(ms(1000));
    assert!(node.swarm().recovery.is_requested(block.id().root), "the follower waits in vain");
}

#[test]
fn a_block_that_neither_the_disk_nor_a_peer_keeps_is_called_available_only_if_it_will_stay() {
    let mut node = with_full_disk();
    let blocks = Vec::from_iter((0..12).map(|_| offer(&mut node, &[])));
    assert!(blocks[..3].iter().all(|(_, is_available)| *is_available));
    for (block, is_available) in &blocks {
        let is_answered = answer_at_once(&mut node, block).is_some();
        assert_eq!(is_answered, *is_available, "a last copy was dropped");
    }
    let (last, _) = &blocks[11];
    assert!(node.swarm().has_verdict(last.id().root), "it is not missing either");
    receive(&mut node, &[3]);
    assert!(node.during(ms(10_000), |node| node.is_disk_full = false).has(last));
}

#[test]
fn a_claim_or_a_receipt_from_before_a_new_link_does_not_cost_a_block_its_place() {
    let mut node = with_full_disk();
    let blocks = Vec::from_iter((0..3).map(|_| receive(&mut node, &[2])));
    node.connect(PeerId(2));
    for _ in 0..12 {
        for block in &blocks {
            node.say(PeerId(3), Message::Holding(block.id(), set(0..1024)));
        }
        offer(&mut node, &[]);
    }
    assert!(blocks.iter().all(|block| answer_at_once(&mut node, block).is_some()));
}

#[test]
fn a_withheld_verdict_reaches_a_waiting_client_with_the_first_receipt() {
    let mut node = with_full_disk();
    let (block, is_available) = (0..5).map(|_| offer(&mut node, &[])).last().unwrap();
    assert!(!is_available && answer_at_once(&mut node, &block).is_none());
    sign_for(&mut node, PeerId(3), &block);
    assert!(matches!(node.take_answer(), Some(Answer::Available(_))));
}

#[test]
fn a_block_that_lost_its_memory_while_it_was_with_the_codec_is_kept_once_it_is_available() {
    let (mut node, block) = (Scripted::ready(4, SLOT), Sample::new(SLOT - 10, 32));
    node.say(PROPOSER, Message::Headers(vec![block.header]));
    let verdict = swell_codec::Verdict::Available(block.encoded.clone());
    let seen = node.during(ms(100), |node| node.handle(Input::Rebuilt(block.id(), verdict)));
    assert!(seen.has(&block));
    assert_eq!(pick!(seen.outputs, Output::Event(Event::Custody(id, _)) => *id), [block.id()]);
}

#[test]
#[should_panic(expected = "its keepers have gone")]
fn known_issue_w9_memory_holds_only_so_many_blocks_whose_keepers_go_later() {
    let mut node = with_full_disk();
    let blocks = Vec::from_iter((0..12).map(|_| receive(&mut node, &[2])));
    node.disconnect(PeerId(2));
    for block in blocks {
        assert!(answer_at_once(&mut node, &block).is_some(), "its keepers have gone");
    }
}

#[test]
fn an_invalid_root_that_is_signed_again_and_not_sent_is_reported_invalid_and_never_missing() {
    let (mut node, block) = (with_full_disk(), Sample::invalid(SLOT));
    node.during(ms(50), |node| seed(node, &block));
    let signer = config(PROPOSER);
    let again = Header::sign(&signer.chain, &signer.key, SLOT + 1, block.header.commitment);
    let seen = node.during(ms(20_000), |node| node.say(PROPOSER, Message::Headers(vec![again])));
    assert_eq!(pick!(seen.outputs, Output::Event(Event::Missing(id)) => *id), []);
    assert_eq!(pick!(seen.outputs, Output::Event(Event::Invalid(id)) => *id), [again.id()]);
}

#[test]
fn a_block_is_not_called_missing_while_the_disk_that_may_have_it_is_unread() {
    for is_on_disk in [true, false] {
        let (mut node, block) = (with_full_disk(), Sample::new(SLOT, 32));
        node.handle(Input::Unread(true));
        let seen = node.during(ms(7000), |node| node.announce(PROPOSER, &block));
        assert_eq!(pick!(seen.outputs, Output::Event(Event::Missing(id)) => *id), []);
        let seen = node.during(ms(1000), |node| {
            if is_on_disk {
                node.handle(Input::Restored { header: block.header.into(), chunks: set(0..32) });
            }
            node.handle(Input::Unread(false));
        });
        let missing = pick!(seen.outputs, Output::Event(Event::Missing(id)) => *id);
        assert_eq!(missing.is_empty(), is_on_disk);
    }
}

#[test]
fn a_node_whose_saves_keep_failing_is_not_ready_until_one_succeeds() {
    let (mut node, block) = (with_full_disk(), Sample::new(SLOT, 32));
    node.during(ms(300), |node| seed(node, &block));
    assert!(node.swarm().is_ready(), "one failure may be nothing");
    for _ in 0..20 {
        node.run(ms(3000));
        assert!(!node.swarm().is_ready());
    }
    node.during(ms(9000), |node| node.is_disk_full = false);
    assert!(node.swarm().is_ready());
}

#[test]
#[should_panic(expected = "a full disk makes it unready")]
fn known_issue_w9_a_full_disk_leaves_a_node_ready() {
    let mut node = with_full_disk();
    assert!(node.swarm().is_ready());
    node.during(ms(3000), |node| seed(node, &Sample::new(SLOT, 32)));
    assert!(node.swarm().is_ready(), "a full disk makes it unready");
}

#[test]
fn an_unsaved_block_that_is_signed_again_and_not_sent_is_reported_available_and_never_missing() {
    let mut node = with_full_disk();
    let again = receive(&mut node, &[]).signed_for(SLOT + 2);
    let seen = node.during(ms(20_000), |node| node.announce(PROPOSER, &again));
    assert_eq!(pick!(seen.outputs, Output::Event(Event::Missing(id)) => *id), []);
    assert!(seen.has(&again));
}

#[test]
fn a_withheld_block_that_has_two_slots_is_not_answered_when_one_of_them_leaves_memory() {
    for is_first_sent in [false, true] {
        let mut node = with_full_disk();
        (0..4).for_each(|_| _ = offer(&mut node, &[]));
        let first = Sample::new(node.swarm().slot() + 1, 512);
        let second = first.clone().signed_for(first.header.slot + 1);
        node.handle(Input::Slot(second.header.slot));
        let (sent, other) = if is_first_sent { (&first, &second) } else { (&second, &first) };
        node.announce(PROPOSER, sent);
        node.say(PROPOSER, Message::Announce(9, Box::new(other.header)));
        assert!(!node.during(ms(2000), |node| seed(node, sent)).has(sent));
        let want = Message::Want { block: other.id(), proofs: set(0..0), chunks: set(0..1) };
        node.during(ms(4000), |node| node.say(PeerId(2), want));
        for _ in 0..12 {
            assert!(answer_at_once(&mut node, sent).is_none(), "it has no place and no keeper");
            offer(&mut node, &[]);
        }
    }
}

#[test]
#[should_panic(expected = "no disk takes it, so it is not delivered")]
fn known_issue_w9_blocks_are_delivered_though_every_disk_is_full() {
    let mut node = with_full_disk();
    assert!((0..12).all(|_| offer(&mut node, &[]).1), "no disk takes it, so it is not delivered");
}

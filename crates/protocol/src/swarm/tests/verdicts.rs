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

/// A block comes in the next slot, and these peers say that they have it too if they are asked.
fn receive(node: &mut Scripted, holders: &[u32]) -> Sample {
    let block = Sample::new(node.swarm().slot() + 1, 512);
    node.handle(Input::Slot(block.header.slot));
    let seen = node.during(ms(6000), |node| seed(node, &block));
    assert!(seen.has(&block));
    for &peer in holders {
        node.say(PeerId(peer), Message::Holding(block.id(), set(0..512)));
    }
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
    (0..12).for_each(|_| _ = receive(&mut node, &[]));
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
#[should_panic(expected = "a last copy was dropped")]
fn known_issue_w9_memory_holds_only_so_many_blocks_that_neither_the_disk_nor_a_peer_has() {
    let mut node = with_full_disk();
    for block in Vec::from_iter((0..12).map(|_| receive(&mut node, &[]))) {
        assert!(answer_at_once(&mut node, &block).is_some(), "a last copy was dropped");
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
fn an_unsaved_block_that_is_signed_again_and_not_sent_is_reported_available_and_never_missing() {
    let mut node = with_full_disk();
    let again = receive(&mut node, &[]).signed_for(SLOT + 2);
    let seen = node.during(ms(20_000), |node| node.announce(PROPOSER, &again));
    assert_eq!(pick!(seen.outputs, Output::Event(Event::Missing(id)) => *id), []);
    assert!(seen.has(&again));
}

//! Inputs that come together: the headers of one message, and announcements that are tried again.

use super::*;
use crate::router::tests::node::{Job, News};

/// A node whose memory one chunk has filled. It has some of `stored` on its disk, and that block is
/// the next to leave memory.
fn short_of_memory(stored: &Sample) -> Lone {
    let mut lone = Lone::with(Config { max_memory_bytes: 1.try_into().ok(), ..config(ME) });
    let restored = News::Restored { header: Box::new(stored.header), chunks: set(0..4) };
    lone.swarm.handle(START, restored);
    let want = Message::Want { block: stored.id(), proofs: set(0..0), chunks: set(0..0) };
    let filler = Sample::new(SLOT + 1, 32);
    lone.send(vec![want, Message::Announce(7, Box::new(filler.header))], None);
    for id in [PieceId::Proof(0), PieceId::Chunk(0)] {
        lone.send(vec![], Some(filler.piece(id, Hop::Relay)));
    }
    lone
}

fn outputs(lone: &mut Lone) -> Vec<Job> {
    std::iter::from_fn(|| lone.swarm.poll_output()).collect()
}

#[test]
fn a_block_that_leaves_memory_and_comes_back_within_one_message_is_read_once() {
    let stored = Sample::new(SLOT, 32);
    let mut lone = short_of_memory(&stored);
    lone.send(vec![Message::Headers(vec![stored.header, header(SLOT + 2), stored.header])], None);
    assert_eq!(pick!(outputs(&mut lone), Job::Load(id, _) => *id), [stored.id()]);
    assert!(lone.swarm.transfers.live_alias(stored.id()).is_some());
}

#[test]
fn a_ban_ends_a_list_of_headers() {
    let mut lone = Lone::new();
    let forged = Header { signature: header(1).signature, ..header(SLOT) };
    lone.send(vec![Message::Headers(vec![forged, header(SLOT)])], None);
    assert!(lone.swarm.status().blocks.is_empty());
}

#[test]
fn a_ban_ends_the_announcements_that_were_held_for_their_slot() {
    let mut lone = Lone::new();
    let early = header(SLOT + 5);
    let forged = Header { signature: header(1).signature, ..header(SLOT + 4) };
    let announce = |alias, header| Message::Announce(alias, Box::new(header));
    lone.send(vec![announce(1, forged), announce(2, early)], None);
    lone.swarm.handle(START, News::Slot(SLOT + 5));
    lone.swarm.check_invariants();
    assert_eq!(lone.swarm.counters().offences.get(Offence::BadHeader), 1);
    assert!(lone.swarm.status().blocks.is_empty());
}

#[test]
fn no_signal_takes_for_granted_what_its_part_saw() {
    let block = Sample::new(SLOT, 32);
    let mut lone = short_of_memory(&block);
    let unknown = header(SLOT + 2).id();
    let seek = crate::signal::Seek { is_urgent: true, is_short: true };
    for _ in 0..2 {
        lone.swarm.cx.raise(Signal::Load(block.id().root, set(0..4)));
    }
    lone.swarm.cx.raise(Signal::Load(unknown.root, set(0..4)));
    lone.swarm.cx.raise(Signal::Seek(unknown, seek));
    lone.swarm.cx.raise(Signal::Fetch(unknown.root, crate::signal::Goal::Block));
    lone.swarm.route();
    lone.swarm.check_invariants();
    let outputs = outputs(&mut lone);
    assert_eq!(pick!(outputs, Job::Load(id, _) => *id), [block.id()]);
}

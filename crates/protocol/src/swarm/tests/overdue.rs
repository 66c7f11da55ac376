//! The backstop: a block that a client waits for, and that a linked peer holds, comes whatever else goes on.

use std::time::Duration;

use super::scripted::*;
use crate::fixture::*;
use crate::wire::{Hop, Message, Piece, PieceId};
use crate::{IndexSet, Input, Output, PeerId};

const OLD_SLOT: u64 = SLOT - 9;
const HOLDER: PeerId = PeerId(2);
const STEP: Duration = ms(20);
/// The promise is 12 s, and these blocks take a link next to no time.
const LIMIT: Duration = ms(7000);

/// Whether a client gets the block in time from a holder that keeps to its grant. `meddle` runs at each step,
/// and sees what the node did in the one before.
fn comes(
    node: &mut Scripted,
    block: &Sample,
    mut meddle: impl FnMut(&mut Scripted, &Seen),
) -> bool {
    let end = node.now + LIMIT;
    let (mut owed, mut proofs) = (IndexSet::EMPTY, IndexSet::EMPTY);
    let (mut grant, mut saved) = (0.0, 0.0_f64);
    node.handle(Input::Fetch(block.id().root, end));
    node.say(HOLDER, Message::Headers(vec![block.header]));
    while node.now < end {
        node.run(STEP);
        let seen = std::mem::take(&mut node.seen);
        if seen.outputs.iter().any(|output| matches!(output, Output::Answer(..))) {
            return true;
        }
        for message in seen.messages(HOLDER) {
            match message {
                Message::Watch(header) if *header == block.header => {
                    node.say(HOLDER, Message::Holding(block.id(), set(0..block.layout().k())))
                }
                Message::Want { block: id, chunks, .. } if id == block.id() => {
                    node.announce(HOLDER, block);
                    owed.add_all(&chunks)
                }
                Message::Stop(id) if id == block.id() => owed = IndexSet::EMPTY,
                _ => {}
            }
        }
        grant = seen.grant(HOLDER).unwrap_or(grant);
        saved += grant * STEP.as_secs_f64() / PACKET_BYTES as f64;
        while let Some(index) = owed.first_common(&owed).filter(|_| saved >= 1.0) {
            let group = block.layout().group_of(index);
            let id = if proofs.insert(group) {
                PieceId::Proof(group as u16)
            } else {
                owed.remove(index);
                PieceId::Chunk(index as u16)
            };
            node.send_piece(HOLDER, block.piece(id, Hop::Relay));
            saved -= 1.0;
        }
        saved = saved.min(1.0);
        meddle(node, &seen);
    }
    false
}

fn drip(node: &mut Scripted, block: &Sample, alias: u16, index: u32) {
    let group = block.layout().group_of(index) as u16;
    for id in [PieceId::Proof(group), PieceId::Chunk(index as u16)] {
        node.send_piece(PROPOSER, Piece { alias, ..block.piece(id, Hop::Seed) });
    }
}

#[test]
fn a_decoy_does_not_hold_up_a_live_block_for_ever() {
    let mut node = Scripted::ready(4, SLOT + 1);
    let (block, decoy) = (Sample::new(SLOT, 64), Sample::new(SLOT + 1, 1024));
    node.say(PROPOSER, Message::Announce(ALIAS + 1, Box::new(decoy.header)));
    node.announce(PROPOSER, &block);
    let mut indexes = 0..;
    for index in indexes.by_ref().take(125) {
        drip(&mut node, &decoy, ALIAS + 1, index);
        node.run(STEP);
    }
    node.seen = Seen::default();
    assert!(comes(&mut node, &block, |node, _| {
        drip(node, &decoy, ALIAS + 1, indexes.next().unwrap())
    }));
}

#[test]
fn a_live_block_that_is_dripped_is_asked_of_its_holders() {
    let mut node = Scripted::ready(4, SLOT);
    let block = Sample::new(SLOT, 47);
    node.announce(PROPOSER, &block);
    let mut steps = 0..;
    assert!(comes(&mut node, &block, |node, _| {
        drip(node, &block, ALIAS, steps.next().unwrap() / 14)
    }));
}

#[test]
fn liars_that_take_turns_and_new_links_are_not_waited_out() {
    let mut node = Scripted::ready(100, SLOT);
    let block = Sample::new(OLD_SLOT, 512);
    let liars = Vec::from_iter((10..43).map(PeerId));
    let mut asked = std::collections::BTreeMap::new();
    // The holder has been late with some other block, as anybody can be made to be.
    node.handle(Input::Fetch(block.id().root, node.now + ms(100)));
    node.say(HOLDER, Message::Headers(vec![block.header]));
    node.say(HOLDER, Message::Holding(block.id(), set(0..512)));
    node.run(ms(900));
    assert!(comes(&mut node, &block, |node, seen| {
        for &liar in &liars {
            for message in seen.messages(liar) {
                match message {
                    Message::Watch(_) => node.say(liar, Message::Holding(block.id(), set(0..1024))),
                    Message::Want { .. } => _ = asked.entry(liar).or_insert(node.now),
                    _ => {}
                }
            }
            if asked.get(&liar).is_some_and(|&at| node.now - at > ms(330)) {
                asked.remove(&liar);
                node.disconnect(liar);
                node.connect(liar);
                node.say(liar, Message::Headers(vec![block.header]));
            }
        }
    }));
}

#[test]
fn an_estimate_of_the_downlink_that_is_far_too_low_is_corrected_by_what_comes() {
    let mut node = Scripted::ready(16, SLOT);
    node.handle(Input::Falsify { up: 1.0, down: 0.02 / node.status().down_mbps });
    assert!(comes(&mut node, &Sample::new(OLD_SLOT, 1024), |_, _| ()));
    assert!(node.status().down_mbps > 1.0);
}

#[test]
fn old_blocks_that_wait_for_a_clear_uplink_have_its_estimate_checked() {
    let mut node = Scripted::ready(16, SLOT);
    node.run(ms(6000));
    node.handle(Input::Falsify { up: 0.5 / node.status().up_mbps, down: 1.0 });
    let block = Sample::new(OLD_SLOT, 4096);
    node.handle(Input::Restored { header: Box::new(block.header), chunks: set(0..4096) });
    node.say(HOLDER, Message::Want { block: block.id(), proofs: set(0..0), chunks: set(0..4096) });
    node.run(ms(50));
    node.handle(Input::Loaded(block.id(), Ok(block.pieces(&set(0..4096)))));
    assert_eq!(node.watch(LIMIT).chunks(HOLDER).len() / 4000, 1);
}

#[test]
fn validators_that_keep_the_disk_and_the_uplink_busy_do_not_starve_a_follower() {
    let mut node = Scripted::ready(4, SLOT);
    let follower = crate::FollowerId(0).connection();
    let [large, unread, small] =
        [(0, 4096), (1, 32), (2, 64)].map(|(age, k)| Sample::new(OLD_SLOT - age, k));
    node.connect(follower);
    for block in [&large, &unread, &small] {
        let chunks = set(0..block.layout().n());
        node.handle(Input::Restored { header: Box::new(block.header), chunks });
    }
    for block in [&large, &unread] {
        let chunks = set(0..block.layout().k());
        node.say(HOLDER, Message::Want { block: block.id(), proofs: set(0..0), chunks });
    }
    node.run(ms(50));
    node.handle(Input::Loaded(large.id(), Ok(large.pieces(&set(0..4096)))));
    let stripe = crate::wire::Stripe { index: 0, count: 1 };
    let seen = node.during(ms(300), |node| node.say(follower, Message::Follow(small.id(), stripe)));
    let read = pick!(seen.outputs, Output::Load(id, chunks) if *id == small.id() => chunks.clone());
    assert_eq!(read.len(), 1);
    let loaded = Input::Loaded(small.id(), Ok(small.pieces(&read[0])));
    let seen = node.during(ms(500), |node| node.handle(loaded));
    assert_eq!(seen.chunks(follower).len(), 64);
    assert!(seen.chunks(HOLDER).len() > 3 * 64);
}

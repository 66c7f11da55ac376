//! A client gets any root whose chunks honest nodes hold, whatever proposers have signed.

use crate::router::tests::node::News;
use std::ops::Range;

use super::network::Network;
use crate::fixture::*;
use crate::wire::Message;
use crate::{Answer, Header, Slot};

const CLIENT: usize = 0;
const LIAR: usize = PROPOSER.0 as usize;
const OLD: Slot = SLOT - 40;

/// The same bytes, signed by the proposer of another slot.
fn signed_for(slot: Slot, block: &Sample) -> Sample {
    let config = config(PROPOSER);
    let header = Header::sign(&config.chain, &config.key, slot, block.header.commitment);
    Sample { header, ..block.clone() }
}

/// Puts chunks into a node's custody.
fn give(network: &mut Network, node: usize, block: &Sample, chunks: Range<u32>) {
    let saved = chunks.clone().map(|index| (index, block.encoded.chunk(index))).collect();
    network.disks[node].insert(block.id(), (block.header, saved));
    network.handle(node, News::Restored { header: Box::new(block.header), chunks: set(chunks) });
}

fn tell(network: &mut Network, node: usize, headers: impl IntoIterator<Item = Header>) {
    for header in headers {
        network.say(LIAR, node, Message::Headers(vec![header]));
    }
    network.run(ms(30));
}

/// Two roots that have no bytes behind them, and that fill a slot at every node.
fn crowd(network: &mut Network, slot: Slot) {
    for node in (0..network.disks.len()).filter(|&node| node != LIAR) {
        tell(network, node, [1, 2].map(|tag| header_by(PROPOSER, slot, 9, tag)));
    }
}

fn ask(network: &mut Network, block: &Sample) {
    network.handle(CLIENT, News::Fetch(block.id().root, network.now + ms(2000)));
}

#[track_caller]
fn assert_gets(network: &mut Network, block: &Sample) {
    let answer = network.fetch(CLIENT, block);
    assert!(matches!(answer, Some(Answer::Available(bytes)) if bytes == block.encoded.block()));
}

#[test]
fn a_proposer_cannot_shut_out_its_block_by_signing_other_requested_roots_for_its_slot() {
    let mut network = Network::ready(8);
    crowd(&mut network, OLD);
    for other in (1..40).map(|slot| Sample::new(slot, 32)) {
        ask(&mut network, &other);
        tell(&mut network, CLIENT, [signed_for(OLD, &other).header]);
    }
    let block = Sample::new(OLD, 32);
    give(&mut network, 2, &block, 0..32);
    assert_gets(&mut network, &block);
}

#[test]
fn false_claims_under_other_slots_do_not_hold_up_a_root() {
    let mut network = Network::ready(8);
    let block = Sample::new(OLD, 32);
    network.withholders.insert(LIAR);
    let copies = Vec::from_iter((OLD + 1..OLD + 20).map(|slot| signed_for(slot, &block)));
    for copy in &copies {
        give(&mut network, LIAR, copy, 0..64);
    }
    ask(&mut network, &block);
    tell(&mut network, CLIENT, copies.iter().map(|copy| copy.header));
    give(&mut network, 2, &block, 0..32);
    assert_gets(&mut network, &block);
}

#[test]
fn chunks_that_were_saved_under_different_slots_add_up() {
    for holders in [[2, 3, 4], [2, 2, 2], [CLIENT; 3], [CLIENT, 2, 2]] {
        let mut network = Network::ready(8);
        let block = Sample::new(OLD, 32);
        for ((node, slot), chunks) in holders.into_iter().zip(OLD..).zip([0..9, 20..41, 50..52]) {
            give(&mut network, node, &signed_for(slot, &block), chunks);
        }
        assert_gets(&mut network, &block);
    }
}

#[test]
fn a_holder_serves_a_root_when_neither_end_takes_the_others_header() {
    let mut network = Network::ready(8);
    let block = Sample::new(OLD, 32);
    crowd(&mut network, OLD);
    crowd(&mut network, OLD + 1);
    give(&mut network, 2, &block, 0..32);
    ask(&mut network, &block);
    tell(&mut network, CLIENT, [signed_for(OLD + 1, &block).header]);
    assert_gets(&mut network, &block);
    assert_eq!(network.swarm(2).catalog.with_root(block.id().root).count(), 1);
}

#[test]
fn a_root_that_is_signed_for_a_slot_about_to_expire_is_fetched_again_under_a_later_one() {
    let mut network = Network::ready(8);
    let block = Sample::new(OLD, 32);
    let oldest = network.swarm(CLIENT).peers.members.oldest_slot();
    crowd(&mut network, OLD);
    give(&mut network, 2, &block, 0..32);
    ask(&mut network, &block);
    tell(&mut network, CLIENT, [signed_for(oldest, &block).header]);
    network.begin_slot(SLOT + 1);
    // The fetch is cut short, and the one holder sends a block only once in 4 s.
    assert!((0..3).any(|_| network.fetch(CLIENT, &block).is_some()));
    network.run(ms(100));
    assert!(network.swarm(CLIENT).stock.chunks(block.id().root).len() >= 32);
}

#[test]
fn a_root_that_is_signed_again_for_the_current_slot_is_still_fetched() {
    let mut network = Network::ready(8);
    let block = Sample::new(OLD, 32);
    give(&mut network, 2, &block, 0..32);
    tell(&mut network, CLIENT, [signed_for(SLOT, &block).header]);
    assert_gets(&mut network, &block);
}

#[test]
fn a_live_block_loses_nothing_when_its_root_is_signed_for_the_slots_around_it() {
    let mut network = Network::ready(8);
    let slot = MY_SLOT + 100;
    let block = Sample::new(slot, 128);
    network.begin_slot(slot);
    network.run(ms(1000));
    for node in 2..8 {
        network.handle(node, News::Fetch(block.id().root, network.now + ms(2000)));
        let other = [slot - 1, slot + 1, OLD][node % 3];
        tell(&mut network, node, [signed_for(other, &block).header]);
    }
    network.publish(0, &block);
    network.run(ms(1000));
    assert!((2..8).all(|node| network.has(node, &block)));
}

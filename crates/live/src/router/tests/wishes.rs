//! What a validator does for followers that want certificates.

use super::scripted::*;
use crate::capacity::Intake;
use crate::fixture::*;
use crate::links::Link;
use crate::wire::{Certify, Message};
use crate::{BlockId, FollowerId, Header, Input, PeerId, Threshold};

const PEER: PeerId = PeerId(2);

/// A follower connects afresh, and asks for each block's certificate.
fn wish(node: &mut Scripted, follower: u16, headers: &[Header]) {
    let (peer, mut link) = (FollowerId(follower).connection(), Link::new(node.now, PACKET_BYTES));
    node.handle(Input::Connected { peer, packet_bytes: PACKET_BYTES, version: 2 });
    for &header in headers {
        link.send(Certify::WantCertificate { header, threshold: Threshold::OneThird }.into());
    }
    let intake = Intake { grant: 0.0, own_queue: ms(0) };
    while let Some(packet) = link.poll(node.now, intake, &mut Vec::new()) {
        node.handle(Input::Packet(peer, packet));
    }
}

fn asked(node: &Scripted) -> Vec<BlockId> {
    pick!(node.seen.messages(PEER), Message::WantReceipts { block, .. } => *block)
}

#[test]
fn wishes_that_never_end_leave_a_link_half_of_its_messages_and_another_follower_its_turn() {
    let mut node = Scripted::ready(4, SLOT);
    let expired = Vec::from_iter((0..400).map(|bytes| header_by(PROPOSER, 1, bytes, 0)));
    for (step, some) in expired.chunks(16).cycle().take(200).enumerate() {
        match step {
            100 => node.seen = Default::default(),
            194 => wish(&mut node, 1, &[header(2)]),
            _ => {}
        }
        wish(&mut node, 0, some);
        node.run(ms(100));
    }
    let count = node.seen.messages(PEER).len();
    assert!(count < 1200, "{count} messages in 10 s, of the 2,000 that a peer takes");
    assert!(asked(&node).contains(&header(2).id()));
}

#[test]
fn every_fresh_block_of_a_fast_chain_is_certified_for_a_follower() {
    let mut node = Scripted::ready(4, SLOT);
    let slots = (SLOT + 1..SLOT + 500).filter(|&slot| proposer_of(slot) != ME);
    for header in slots.map(header) {
        node.handle(super::node::News::Slot(header.slot));
        node.say(PROPOSER, Message::Headers(vec![header]));
        node.run(ms(6));
        wish(&mut node, 0, &[header]);
        node.run(ms(6));
        assert!(asked(&node).contains(&header.id()), "slot {}", header.slot);
        node.seen = Default::default();
    }
}

#[test]
fn a_search_that_has_begun_gets_its_next_attempts_however_many_others_wait() {
    let mut node = Scripted::ready(4, SLOT);
    let headers = Vec::from_iter((0..600).map(|bytes| header_by(PROPOSER, 1, bytes, 0)));
    for (step, some) in headers.chunks(6).enumerate() {
        if step == 60 {
            node.seen = Default::default();
        }
        wish(&mut node, 0, some);
        node.run(ms(100));
    }
    let asked = sorted(asked(&node));
    let repeated = asked.chunk_by(|a, b| a == b).filter(|it| it.len() > 1).count();
    assert!(repeated >= 10, "{repeated}");
}

/// The signers that a node names in its first so many attempts, if it is linked only to five of eight.
fn named(has_bls_keys: bool, attempts: usize) -> Vec<crate::IndexSet> {
    let roster = super::certifying::behind_nat(8, |it| !(2..7).contains(&it), has_bls_keys);
    let schedule = std::sync::Arc::new(crate::Listed(vec![PROPOSER.index()]));
    let epoch = crate::Epoch::first(0, roster, [0; 32], schedule);
    let mut node = Scripted::with(config(ME), epoch.into(), SLOT);
    (2..7).for_each(|peer| node.connect(PeerId(peer)));
    node.run(ms(2000));
    for _ in 0..attempts {
        node.handle(Input::WantCertificate(header(SLOT - 9).into(), Threshold::TwoThirds));
        node.run(ms(700));
    }
    let messages = Vec::from_iter((2..7).flat_map(|peer| node.seen.messages(PeerId(peer))));
    let requests = pick!(messages, Message::Certify(it) => (**it).clone());
    pick!(requests, Certify::WantSigners { positions, .. } => positions.clone())
}

#[test]
fn forwarders_are_asked_for_the_proposers_share_too() {
    assert!(named(true, 5)[0].contains(PROPOSER.0));
}

#[test]
fn one_forwarder_is_tried_first_for_a_few_receipts() {
    assert_eq!(named(false, 2), [set(7..8)]);
}

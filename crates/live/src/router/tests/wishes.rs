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

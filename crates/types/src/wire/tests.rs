use super::*;
use crate::fixture::{START, header, set};

#[test]
fn a_block_pays_for_the_messages_that_move_it_and_never_for_answers_that_a_peer_can_cause() {
    let header = header(5);
    let block = header.id();
    let own = [
        Message::Announce(1, Box::new(header)),
        Message::Watch(Box::new(header)),
        Message::Stop(block),
        Message::Query(block),
    ];
    assert!(own.iter().all(|message| message.block() == Some(block)));
    let answers = [
        Message::Holding(block, set(0..9)),
        Message::Refuse(block),
        Message::Headers(vec![header]),
    ];
    assert!(answers.iter().all(|message| message.block().is_none()));
}

#[test]
fn a_message_costs_its_sender_more_the_more_work_it_causes_and_never_nothing() {
    let block = header(5).id();
    let Header { proposer: signer, signature, .. } = header(5);
    let receipt = SignedReceipt {
        signer,
        signature,
        set: (0, 0),
        binding: crate::Binding::Slot,
        set_signature: None,
    };
    let receipts = |count| Message::Receipts(block, List(vec![receipt.clone(); count]));
    assert_eq!([receipts(0), receipts(7), Message::Headers(vec![])].map(|m| m.price()), [1, 7, 1]);
    let prices =
        [Message::Stop(block), Message::Query(block), Message::Refuse(block)].map(|m| m.price());
    assert!(prices.is_sorted_by(|a, b| a < b));
}

#[test]
fn a_messages_stated_cost_covers_a_packet_of_its_own_with_a_usual_acknowledgement() {
    let message = Message::Announce(1, Box::new(header(5)));
    let packet = Packet {
        stamp: Some(Stamp { number: 0, ticks: 0, urgent: true }),
        ack: Some(Box::default()),
        messages: vec![(0, message.clone())],
        ..Packet::default()
    };
    assert_eq!(packet.wire_bytes(), packet.encoded_len() + FRAMING_BYTES);
    assert!(message.wire_bytes() - packet.wire_bytes() < Ack::MAX_EARLIER_BYTES);
    assert_eq!(ticks(START + TICK * 70_000).wrapping_sub(ticks(START)), (70_000 - 65_536) as u16);
}

//! Any datagram is refused, or is a packet that survives being written and read again. A run's decoder agrees.
//! Any bytes in a message's place change nothing else in the packet.
#![no_main]

use bytes::Bytes;
use swell_protocol::wire::{
    BuildName, MAX_PACKET_BYTES, Message, Packet, PieceId, RunDecoder, Stamp,
};

fn check_as_message(body: &[u8]) {
    let stamp = Some(Stamp { number: 0, ticks: 0, urgent: false });
    let (unknown, last) = (Message::Unknown(body.into()), (1, Message::Keep(true)));
    let mut bytes = Vec::new();
    Packet { stamp, messages: vec![(0, unknown.clone()), last.clone()], ..Packet::default() }
        .encode(&mut bytes);
    let Ok(Packet { messages, .. }) = Packet::decode(bytes.into()) else { return };
    assert_eq!(messages[1..], [last]);
    match &messages[0].1 {
        Message::Unknown(_) => assert_eq!(messages[0].1, unknown),
        Message::Hello(hello) => {
            let name = hello.build.as_str();
            assert!(name.len() <= BuildName::MAX_BYTES && name.is_ascii());
            assert!(!name.contains(char::is_control));
        }
        _ => {}
    }
}

libfuzzer_sys::fuzz_target!(|datagram: &[u8]| {
    check_as_message(datagram);
    let mut decoder = RunDecoder::new(2);
    let begins_run = decoder.try_push(datagram);
    let Ok(packet) = Packet::decode(Bytes::copy_from_slice(datagram)) else {
        return assert!(!begins_run);
    };
    let (mut next, mut bytes) = (packet.clone(), Vec::new());
    if let (Some(stamp), Some(piece)) = (&mut next.stamp, &mut next.piece)
        && let PieceId::Chunk(index) = &mut piece.id
    {
        (stamp.number, *index) = (stamp.number.wrapping_add(1), index.wrapping_add(1));
    }
    next.encode(&mut bytes);
    if begins_run && decoder.try_push(&bytes) {
        let mut packets = Vec::from_iter(decoder.finish().unwrap().hash().into_packets());
        for piece in packets.iter_mut().flat_map(|it| &mut it.piece) {
            assert_eq!(piece.hashed.take().unwrap().bytes(), &piece.bytes);
        }
        assert_eq!(packets, [packet.clone(), next]);
    }
    let mut again = Vec::new();
    packet.encode(&mut again);
    assert_eq!(again.len(), packet.encoded_len());
    if again.len() <= MAX_PACKET_BYTES {
        assert_eq!(Packet::decode(again.into()), Ok(packet));
    }
});

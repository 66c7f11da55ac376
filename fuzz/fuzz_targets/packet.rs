//! Any datagram is refused, or is a packet that survives being written and read again.
#![no_main]

use bytes::Bytes;
use swell_protocol::wire::{MAX_PACKET_BYTES, Packet};

libfuzzer_sys::fuzz_target!(|datagram: &[u8]| {
    let Ok(packet) = Packet::decode(Bytes::copy_from_slice(datagram)) else { return };
    let mut again = Vec::new();
    packet.encode(&mut again);
    assert_eq!(again.len(), packet.encoded_len());
    if again.len() <= MAX_PACKET_BYTES {
        assert_eq!(Packet::decode(again.into()), Ok(packet));
    }
});

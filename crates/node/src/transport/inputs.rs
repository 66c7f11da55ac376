//! What the transport has to tell the protocol, in order.
//!
//! Packets wait as they came, and are decoded one at a time. A packet of under 1 kB can name sets
//! that take 256 kB, and one turn may read thousands.

use std::collections::VecDeque;

use bytes::Bytes;
use swell_protocol::PeerId;
use swell_protocol::live::Input;
use swell_protocol::wire::Packet;

use super::endpoint::MAX_DATAGRAM_BYTES;

/// A piece is copied if it would keep more than this much else in memory. A full chunk never does.
const MAX_PINNED_BYTES: usize = 128;

enum Entry {
    Ready(Input),
    Packet(PeerId, Bytes),
}

#[derive(Default)]
pub struct Inputs(VecDeque<Entry>);

impl Inputs {
    pub fn push_back(&mut self, input: Input) {
        self.0.push_back(Entry::Ready(input));
    }

    pub fn push_packet(&mut self, peer: PeerId, bytes: Bytes) {
        self.0.push_back(Entry::Packet(peer, bytes));
    }

    /// All but the packets.
    pub fn iter(&self) -> impl Iterator<Item = &Input> {
        self.0.iter().filter_map(|entry| match entry {
            Entry::Ready(input) => Some(input),
            Entry::Packet(..) => None,
        })
    }

    pub fn pop_front(&mut self) -> Option<Input> {
        let (peer, bytes) = match self.0.pop_front()? {
            Entry::Ready(input) => return Some(input),
            Entry::Packet(peer, bytes) => (peer, bytes),
        };
        let buffer_bytes = bytes.len().max(MAX_DATAGRAM_BYTES);
        let Ok(mut packet) = Packet::decode(bytes) else { return Some(Input::Malformed(peer)) };
        // A piece is a slice of the buffer that brought it, and the limits on memory count only the piece.
        if let Some(piece) = &mut packet.piece
            && piece.bytes.len() + MAX_PINNED_BYTES < buffer_bytes
        {
            piece.bytes = Bytes::copy_from_slice(&piece.bytes);
        }
        Some(Input::Packet(peer, packet))
    }
}

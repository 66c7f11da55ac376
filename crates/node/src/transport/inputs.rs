//! What the transport has to tell the protocol, in order.
//!
//! Packets with messages wait as they came, and are decoded one at a time. One of under 1 kB can name sets
//! that take 256 kB, and one turn may read thousands. Other packets are decoded at once, so that their
//! chunks can be hashed side by side.

use std::collections::VecDeque;

use bytes::Bytes;
use swell_codec::Hashed;
use swell_protocol::PeerId;
use swell_protocol::live::Input;
use swell_protocol::wire::{Packet, Piece, PieceId};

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
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn push_back(&mut self, input: Input) {
        self.0.push_back(Entry::Ready(input));
    }

    pub fn push_packet(&mut self, peer: PeerId, bytes: Bytes) {
        self.0.push_back(match Packet::has_messages(&bytes) {
            true => Entry::Packet(peer, bytes),
            false => Entry::Ready(decode(peer, bytes)),
        });
    }

    /// Moves all of `other` to the back.
    pub fn append(&mut self, other: &mut Self) {
        match self.0.is_empty() {
            true => std::mem::swap(self, other),
            false => self.0.append(&mut other.0),
        }
    }

    /// Hashes the chunks of the packets that are decoded.
    pub fn hash_chunks(&mut self) {
        let pieces = self.0.iter_mut().filter_map(|entry| match entry {
            Entry::Ready(Input::Packet(_, packet)) => packet.piece.as_mut(),
            _ => None,
        });
        let chunks: Vec<&mut Piece> =
            pieces.filter(|piece| matches!(piece.id, PieceId::Chunk(_))).collect();
        let hashes = Hashed::all(chunks.iter().map(|piece| piece.bytes.clone()).collect());
        chunks.into_iter().zip(hashes).for_each(|(piece, hashed)| piece.hashed = Some(hashed));
    }

    pub fn are_packets(&self) -> bool {
        self.0.iter().all(|it| matches!(it, Entry::Packet(..) | Entry::Ready(Input::Packet(..))))
    }

    /// True if the protocol has yet to hear that this peer has connected.
    pub fn has_connected(&self, peer: PeerId) -> bool {
        let is_news =
            |it: &_| matches!(it, Entry::Ready(Input::Connected { peer: p, .. }) if *p == peer);
        self.0.iter().any(is_news)
    }

    pub fn pop_front(&mut self) -> Option<Input> {
        Some(match self.0.pop_front()? {
            Entry::Ready(input) => input,
            Entry::Packet(peer, bytes) => decode(peer, bytes),
        })
    }
}

fn decode(peer: PeerId, bytes: Bytes) -> Input {
    let buffer_bytes = bytes.len().max(MAX_DATAGRAM_BYTES);
    let Ok(mut packet) = Packet::decode(bytes) else { return Input::Malformed(peer) };
    // A piece is a slice of the buffer that brought it, and the limits on memory count only the piece.
    if let Some(piece) = &mut packet.piece
        && piece.bytes.len() + MAX_PINNED_BYTES < buffer_bytes
    {
        piece.bytes = Bytes::copy_from_slice(&piece.bytes);
    }
    Input::Packet(peer, packet)
}

//! What the transport has to tell the protocol, in order.
//!
//! Packets with messages wait as they came, and are decoded one at a time. One of under 1 kB can name sets
//! that take 256 kB, and one turn may read thousands. Other packets are decoded at once, so that their
//! chunks can be joined into runs and hashed side by side.

use std::collections::VecDeque;

use bytes::Bytes;
use swell_codec::Hashed;
use swell_protocol::PeerId;
use swell_protocol::live::{Coalescing, Input};
use swell_protocol::wire::{Packet, Run};

use super::endpoint::MAX_DATAGRAM_BYTES;

/// A piece is copied if it would keep more than this much else in memory. A full chunk never does.
const MAX_PINNED_BYTES: usize = 128;

/// A decoded input, or a packet that is yet to be decoded.
enum Entry<T> {
    Ready(T),
    Packet(PeerId, Bytes),
}

#[derive(Default)]
pub struct Inputs {
    entries: VecDeque<Entry<Input>>,
    /// The latest packets, which have yet to be [hashed](Self::hash_fresh), and how many they are.
    fresh: Vec<Entry<Coalescing>>,
    fresh_packets: usize,
}

impl Inputs {
    pub fn push_back(&mut self, input: Input) {
        self.fresh.push(Entry::Ready(Coalescing::Input(input)));
        self.fresh_packets += 1;
    }

    pub fn push_packet(&mut self, peer: PeerId, bytes: Bytes) {
        let entry = if Packet::has_messages(&bytes) {
            Some(Entry::Packet(peer, bytes))
        } else if let Some(Entry::Ready(last)) = self.fresh.last_mut() {
            last.join(decode(peer, bytes)).map(Entry::Ready)
        } else {
            Some(Entry::Ready(Coalescing::Input(decode(peer, bytes))))
        };
        // The chunks are still in the processor's cache.
        if entry.is_some() && self.fresh_packets >= Run::MAX_CHUNKS {
            self.hash_fresh();
        }
        self.fresh.extend(entry);
        self.fresh_packets += 1;
    }

    /// Hashes the chunks of the latest packets.
    fn hash_fresh(&mut self) {
        if self.fresh.is_empty() {
            return;
        }
        let mut chunks = Vec::with_capacity(self.fresh_packets);
        for entry in &self.fresh {
            if let Entry::Ready(input) = entry {
                chunks.extend_from_slice(input.unhashed());
            }
        }
        let batch = &mut Hashed::all(chunks);
        self.entries.extend(self.fresh.drain(..).map(|entry| match entry {
            Entry::Ready(input) => Entry::Ready(input.close_with(batch)),
            Entry::Packet(peer, bytes) => Entry::Packet(peer, bytes),
        }));
        self.fresh_packets = 0;
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.fresh.is_empty()
    }

    /// True if the protocol has yet to hear that this peer has connected.
    pub fn has_connected(&self, peer: PeerId) -> bool {
        let is_news = |it: &Input| matches!(it, Input::Connected { peer: p, .. } if *p == peer);
        self.entries.iter().any(|it| matches!(it, Entry::Ready(input) if is_news(input)))
            || self
                .fresh
                .iter()
                .any(|it| matches!(it, Entry::Ready(Coalescing::Input(input)) if is_news(input)))
    }

    pub fn pop_front(&mut self) -> Option<Input> {
        self.hash_fresh();
        Some(match self.entries.pop_front()? {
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

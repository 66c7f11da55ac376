//! Fragmentation and reassembly of packets that do not fit in one datagram.
//!
//! Fragments are not retransmitted. If one is lost, the protocol sees the loss of the whole packet.

use std::collections::VecDeque;

use bytes::{BufMut, Bytes, BytesMut};
use swell_protocol::wire::{MAX_PACKET_BYTES, Malformed};

use super::frame::{FRAGMENT_HEADER_BYTES, Fragment};

/// A frame of this length fits every path. At an MTU of 1,280 on IPv6 it leaves room for QUIC's
/// header and for an ACK frame of 200 bytes, which quinn may add to any datagram.
pub const BASE_FRAME_BYTES: usize = 1000;

const MAX_FRAGMENTS: usize = MAX_PACKET_BYTES.div_ceil(BASE_FRAME_BYTES - FRAGMENT_HEADER_BYTES);

/// How many fragments a connection may hold. On a narrow path each chunk has two, so this many chunks can wait
/// for a reordered fragment. Only four of the longest packets can.
const MAX_HELD_FRAGMENTS: usize = 4 * (MAX_FRAGMENTS - 1);

/// An incomplete packet is dropped once ids have moved on by this much, long before they wrap. A packet that was
/// joined from two others would get an honest peer banned.
const MAX_ID_DISTANCE: u32 = 1 << 20;

/// The result of adding a fragment.
#[derive(Debug, PartialEq, Eq)]
pub enum Joined {
    Packet(Bytes),
    /// The packet is incomplete, and so many older incomplete packets were dropped to make room for it.
    Incomplete {
        evicted: u64,
    },
}

/// The fragmentation state of one connection, for both directions.
#[derive(Default)]
pub struct Fragments {
    last_id: u32,
    incomplete: VecDeque<(u32, Vec<Option<Bytes>>)>,
}

impl Fragments {
    /// Splits a packet into fragments whose frames have at most `frame_bytes`.
    pub fn split(&mut self, packet: &Bytes, frame_bytes: usize) -> Vec<Fragment> {
        self.last_id = self.last_id.wrapping_add(1);
        let parts = packet.chunks(frame_bytes - FRAGMENT_HEADER_BYTES);
        let (id, count) = (self.last_id, parts.len() as u8);
        let fragment = |(index, part)| Fragment { id, index, count, bytes: packet.slice_ref(part) };
        (0..count).zip(parts).map(fragment).collect()
    }

    pub fn join(&mut self, fragment: Fragment) -> Result<Joined, Malformed> {
        let (index, count) = (usize::from(fragment.index), usize::from(fragment.count));
        if index >= count || count > MAX_FRAGMENTS {
            return Err(Malformed);
        }
        let distance = |id: u32| id.wrapping_sub(fragment.id).cast_signed().unsigned_abs();
        self.incomplete.retain(|(id, _)| distance(*id) < MAX_ID_DISTANCE);
        let found = (self.incomplete.iter())
            .position(|(id, parts)| *id == fragment.id && parts.len() == count);
        let mut parts = match found.and_then(|at| self.incomplete.remove(at)) {
            Some((_, parts)) => parts,
            None => vec![None; count],
        };
        // A slice would keep its whole datagram in memory for as long as the peer likes.
        parts[index] = Some(Bytes::copy_from_slice(&fragment.bytes));
        if parts.iter().all(Option::is_some) {
            let length = parts.iter().flatten().map(Bytes::len).sum();
            let mut packet = BytesMut::with_capacity(length);
            parts.into_iter().flatten().for_each(|part| packet.put(part));
            return Ok(Joined::Packet(packet.freeze()));
        }
        self.incomplete.push_back((fragment.id, parts));
        let mut evicted = 0;
        while self.reserved_fragments() > MAX_HELD_FRAGMENTS {
            self.incomplete.pop_front();
            evicted += 1;
        }
        Ok(Joined::Incomplete { evicted })
    }

    /// An incomplete packet can come to hold all its fragments but one.
    fn reserved_fragments(&self) -> usize {
        self.incomplete.iter().map(|(_, parts)| parts.len() - 1).sum()
    }
}

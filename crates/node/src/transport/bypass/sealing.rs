//! Writes a batch of packets as sealed datagrams, and sends them in as few system calls as their lengths allow.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use quinn_proto::Transmit;
use swell_codec::prefetch;
use swell_protocol::wire::{FRAMING_BYTES, Packet, Piece, PieceId};

use super::cipher::{HEADER_BYTES, Header, Key, SendKeys, TAG_BYTES};
use crate::socket::{Route, is_too_long};
use crate::transport::frame::{FRAGMENT_HEADER_BYTES, Fragment};
use crate::transport::wire::{self, Wire};

/// Packets change places only among so many, so that an acknowledgement still covers all since the last.
const MAX_REORDERED: usize = 96;

/// What a session shares with its batches.
#[derive(Default)]
pub struct Outbox {
    is_refused: AtomicBool,
}

impl Outbox {
    /// True while a batch has yet to be sent.
    pub fn is_busy(self: &Arc<Self>) -> bool {
        Arc::strong_count(self) > 1
    }

    /// True if the kernel has refused a datagram as too long since the last call.
    pub fn take_refusal(&self) -> bool {
        self.is_refused.load(Relaxed) && self.is_refused.swap(false, Relaxed)
    }
}

/// Packets for one peer, with all that any thread needs to send them.
pub struct Batch {
    packets: Vec<Packet>,
    route: Route,
    first_number: u64,
    /// The peer's count of seconds.
    second: u32,
    /// True if packets may overtake each other, which on a slow path would look like loss.
    pub may_reorder: bool,
    key: Arc<Key>,
    /// A longer packet is split.
    frame_bytes: usize,
    /// A packet of this length or more asks for a confirmation.
    asking_bytes: usize,
    outbox: Arc<Outbox>,
    pub split_packets: u32,
    /// The wire bytes that the protocol has counted for the packets.
    pub counted_bytes: usize,
    /// The wire bytes that they take beyond that.
    pub overhead_bytes: usize,
}

/// How many frames a packet takes, and their length with any padding.
fn frames(packet_bytes: usize, frame_bytes: usize) -> (usize, usize) {
    if packet_bytes <= frame_bytes {
        return (1, packet_bytes);
    }
    let count = packet_bytes.div_ceil(frame_bytes - FRAGMENT_HEADER_BYTES);
    (count, FRAGMENT_HEADER_BYTES + packet_bytes.div_ceil(count))
}

impl Batch {
    pub(super) fn new(
        outbox: &Arc<Outbox>,
        keys: &mut SendKeys,
        second: u32,
        route: Route,
        mut packets: Vec<Packet>,
        frame_bytes: usize,
        asking_bytes: usize,
    ) -> Self {
        // An acknowledgement has no place in the link's order. As the short end of a burst, it needs no system call.
        if packets.first().is_some_and(|packet| packet.stamp.is_none())
            && packets[1..].iter().all(|packet| packet.ack.is_none())
        {
            packets.rotate_left(1);
        }
        let framing_bytes = wire::framing_bytes(route.remote) + HEADER_BYTES + TAG_BYTES;
        let (mut datagrams, mut counted_bytes, mut wire_bytes, mut split_packets) = (0, 0, 0, 0);
        for packet_bytes in packets.iter().map(Packet::encoded_len) {
            let (count, each) = frames(packet_bytes, frame_bytes);
            datagrams += count;
            split_packets += u32::from(count > 1);
            counted_bytes += packet_bytes + FRAMING_BYTES;
            wire_bytes += count * (each + framing_bytes);
        }
        let (numbers, key) = keys.reserve(datagrams);
        Self {
            packets,
            route,
            first_number: numbers.start,
            second,
            may_reorder: false,
            key,
            frame_bytes,
            asking_bytes,
            outbox: outbox.clone(),
            split_packets,
            counted_bytes,
            overhead_bytes: wire_bytes - counted_bytes,
        }
    }

    pub fn len(&self) -> usize {
        self.packets.len()
    }

    /// Each packet's first number and length, in the order of sending.
    ///
    /// A short block has a proof after every few chunks, and each would end a burst. Its proofs then go first.
    /// A receiver that reads them together with the chunks puts them back in order.
    fn plan(&self) -> Vec<(&Packet, u64, usize)> {
        let mut next = self.first_number;
        let mut plan = Vec::from_iter(self.packets.iter().map(|packet| {
            let (number, packet_bytes) = (next, packet.encoded_len());
            next += frames(packet_bytes, self.frame_bytes).0 as u64;
            (packet, number, packet_bytes)
        }));
        let goes_first = |it: &Packet| {
            it.stamp.is_some() && !matches!(it.piece, Some(Piece { id: PieceId::Chunk(_), .. }))
        };
        for part in plan.chunks_mut(MAX_REORDERED).filter(|_| self.may_reorder) {
            if part.iter().filter(|it| goes_first(it.0)).count() > MAX_REORDERED / 16 {
                part.sort_by_key(|it| !goes_first(it.0));
            }
        }
        plan
    }

    pub fn send(self, now: Instant, wire: &mut Wire) {
        let mut whole = Vec::new();
        wire.buffer.clear();
        let mut writer = Writer { batch: &self, now, wire, segment_bytes: 0 };
        let mut plan = self.plan().into_iter().peekable();
        while let Some((packet, number, packet_bytes)) = plan.next() {
            // The next piece comes from memory while this one is sealed.
            if let Some((Packet { piece: Some(next), .. }, ..)) = plan.peek() {
                prefetch(&next.bytes);
            }
            let asks = packet_bytes >= self.asking_bytes;
            let header = Header { asks, padding: 0, second: self.second as u8, number };
            let (count, each) = frames(packet_bytes, self.frame_bytes);
            if count == 1 {
                writer.write(header, each, |buffer| packet.encode(buffer));
                continue;
            }
            whole.clear();
            packet.encode(&mut whole);
            let (id, room) = (number as u32, each - FRAGMENT_HEADER_BYTES);
            for (index, part) in (0..).zip(whole.chunks(room)) {
                let (padding, number) = ((room - part.len()) as u8, number + u64::from(index));
                writer.write(Header { padding, number, ..header }, each, |buffer| {
                    buffer.extend_from_slice(&Fragment::header(id, index, count as u8));
                    buffer.extend_from_slice(part);
                });
            }
        }
        writer.flush();
    }
}

/// Fills the wire's buffer with one burst at a time.
struct Writer<'a> {
    batch: &'a Batch,
    now: Instant,
    wire: &'a mut Wire,
    /// The length of the burst's first datagram. Only its last may be shorter.
    segment_bytes: usize,
}

impl Writer<'_> {
    /// Adds a datagram whose `frame` and padding together have so many `bytes`.
    fn write(&mut self, header: Header, bytes: usize, frame: impl Fn(&mut Vec<u8>)) {
        let datagram_bytes = HEADER_BYTES + bytes + TAG_BYTES;
        if datagram_bytes > self.segment_bytes {
            self.flush();
            self.segment_bytes = datagram_bytes;
        }
        let buffer = &mut self.wire.buffer;
        let end = buffer.len() + datagram_bytes;
        buffer.extend_from_slice(&header.to_bytes());
        frame(buffer);
        buffer.resize(end, 0);
        self.batch.key.seal(&mut buffer[end - datagram_bytes..], self.batch.second);
        if datagram_bytes < self.segment_bytes
            || end >= self.wire.burst_datagrams() * datagram_bytes
        {
            self.flush();
        }
    }

    fn flush(&mut self) {
        let segment_bytes = std::mem::take(&mut self.segment_bytes);
        if segment_bytes == 0 {
            return;
        }
        let transmit = Transmit {
            destination: self.batch.route.remote,
            ecn: None,
            size: self.wire.buffer.len(),
            segment_size: Some(segment_bytes),
            src_ip: self.batch.route.local_ip,
        };
        if self.wire.send(self.now, &transmit).is_err_and(|error| is_too_long(&error)) {
            self.batch.outbox.is_refused.store(true, Relaxed);
        }
        self.wire.buffer.clear();
    }
}

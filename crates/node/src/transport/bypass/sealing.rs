//! Writes a batch of packets as sealed datagrams, and sends them in as few system calls as their lengths allow.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use quinn_proto::Transmit;
use swell_protocol::wire::{FRAMING_BYTES, Packet};

use super::cipher::{HEADER_BYTES, Header, Key, SendKeys, TAG_BYTES};
use crate::socket::{Route, is_too_long};
use crate::transport::frame::{FRAGMENT_HEADER_BYTES, Fragment};
use crate::transport::wire::{self, Wire};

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
    numbers: Range<u64>,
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
            numbers,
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

    pub fn send(mut self, now: Instant, wire: &mut Wire) {
        let (packets, mut whole) = (std::mem::take(&mut self.packets), Vec::new());
        wire.buffer.clear();
        let mut writer = Writer { batch: &mut self, now, wire, segment_bytes: 0 };
        for packet in &packets {
            let packet_bytes = packet.encoded_len();
            let asks = packet_bytes >= writer.batch.asking_bytes;
            let (count, each) = frames(packet_bytes, writer.batch.frame_bytes);
            if count == 1 {
                writer.write(asks, each, 0, |buffer| packet.encode(buffer));
                continue;
            }
            whole.clear();
            packet.encode(&mut whole);
            let (id, room) = (writer.batch.numbers.start as u32, each - FRAGMENT_HEADER_BYTES);
            for (index, part) in (0..).zip(whole.chunks(room)) {
                writer.write(asks, each, room - part.len(), |buffer| {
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
    batch: &'a mut Batch,
    now: Instant,
    wire: &'a mut Wire,
    /// The length of the burst's first datagram. Only its last may be shorter.
    segment_bytes: usize,
}

impl Writer<'_> {
    /// Adds a datagram whose `frame` and `padding` together have so many `bytes`.
    fn write(&mut self, asks: bool, bytes: usize, padding: usize, frame: impl Fn(&mut Vec<u8>)) {
        let datagram_bytes = HEADER_BYTES + bytes + TAG_BYTES;
        if datagram_bytes > self.segment_bytes {
            self.flush();
            self.segment_bytes = datagram_bytes;
        }
        let number = self.batch.numbers.next().expect("every datagram has a number reserved");
        let (buffer, header) =
            (&mut self.wire.buffer, Header { asks, padding: padding as u8, number });
        let end = buffer.len() + datagram_bytes;
        buffer.extend_from_slice(&header.to_bytes());
        frame(buffer);
        buffer.resize(end, 0);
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
        self.wire.buffer.chunks_mut(segment_bytes).for_each(|it| self.batch.key.seal(it));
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

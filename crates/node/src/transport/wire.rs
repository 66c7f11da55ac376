//! The socket, with a count of everything that crosses it or fails to.

use std::os::fd::BorrowedFd;
use std::time::Instant;

use bytes::BytesMut;
use quinn_proto::{Connection, Transmit};
use serde::{Deserialize, Serialize};
use swell_protocol::Input;

use super::quic;
use crate::{Burst, Route, Socket};

const ETHERNET_BYTES: usize = 14;

/// So many full datagrams make the largest burst that the kernel takes.
pub const MAX_SEGMENTS: usize = 44;

/// The transport's totals since the start. Bytes include Ethernet, IP and UDP headers.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, utoipa::ToSchema)]
pub struct TransportCounters {
    /// Wire bytes sent.
    pub sent_bytes: u64,
    /// Wire bytes received, from anyone.
    pub received_bytes: u64,
    /// UDP datagrams sent.
    pub sent_datagrams: u64,
    /// UDP datagrams received.
    pub received_datagrams: u64,
    /// The system calls that sent them.
    pub sent_bursts: u64,
    /// Packets that had to be split.
    pub split_packets: u64,
    /// Handshakes that ended in a connection.
    pub handshakes: u64,
    /// Dials that did not.
    pub failed_dials: u64,
    /// Diallers that were made to prove their address first.
    pub retries: u64,
    /// What was dropped.
    pub dropped: TransportDrops,
}

/// What the transport has dropped, by cause.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, utoipa::ToSchema)]
pub struct TransportDrops {
    /// Datagrams that the socket would not take: its buffer was full, or there was no route.
    pub send_error: u64,
    /// Packets for a peer with no connection, or one that had stopped acknowledging.
    pub unsendable: u64,
    /// Datagrams that belong to no connection.
    pub stray: u64,
    /// Split packets of which a fragment never came.
    pub incomplete: u64,
    /// Handshakes for which there was no room or budget.
    pub handshake_flood: u64,
    /// Handshakes with a key that is not in the roster, or is not the one dialled.
    pub stranger: u64,
    /// Handshakes with a node of another chain or protocol version.
    pub mismatch: u64,
}

pub struct Wire {
    socket: Box<dyn Socket>,
    /// Where QUIC writes what is to be sent.
    pub buffer: Vec<u8>,
    pub counters: TransportCounters,
    /// Bytes sent, less those that the protocol has counted.
    unreported_bytes: i64,
}

impl Wire {
    pub fn new(socket: Box<dyn Socket>) -> Self {
        Self { socket, buffer: Vec::new(), counters: Default::default(), unreported_bytes: 0 }
    }

    pub fn socket(&mut self) -> &mut dyn Socket {
        &mut *self.socket
    }

    pub fn fd(&self) -> BorrowedFd<'_> {
        self.socket.fd()
    }

    pub fn receive(&mut self, now: Instant, batch: &mut Vec<(Route, BytesMut)>) -> bool {
        self.socket.receive(now, &mut |route, datagram| {
            self.counters.received_datagrams += 1;
            self.counters.received_bytes += (framing_bytes(route) + datagram.len()) as u64;
            batch.push((route, datagram));
        })
    }

    /// Sends all that a connection has ready.
    pub fn drain(&mut self, now: Instant, quic_now: Instant, connection: &mut Connection) {
        let segments = self.socket.max_segments().clamp(1, MAX_SEGMENTS);
        self.buffer.clear();
        while let Some(transmit) = connection.poll_transmit(quic_now, segments, &mut self.buffer) {
            self.send(now, &transmit);
        }
    }

    /// Sends what QUIC has just written to the buffer.
    pub fn send(&mut self, now: Instant, transmit: &Transmit) {
        let route = Route { remote: transmit.destination, local_ip: transmit.src_ip };
        let segment_bytes = transmit.segment_size.unwrap_or(transmit.size);
        let datagrams = transmit.size.div_ceil(segment_bytes);
        let burst = Burst { route, bytes: &self.buffer[..transmit.size], segment_bytes };
        if self.socket.send(now, burst).is_ok() {
            let bytes = transmit.size + datagrams * framing_bytes(route);
            self.counters.sent_bursts += 1;
            self.counters.sent_datagrams += datagrams as u64;
            self.counters.sent_bytes += bytes as u64;
            self.unreported_bytes += bytes as i64;
        } else {
            self.counters.dropped.send_error += datagrams as u64;
        }
        self.buffer.clear();
    }

    /// Notes bytes that the protocol has counted for itself.
    pub fn charged(&mut self, bytes: usize) {
        self.unreported_bytes -= bytes as i64;
    }

    /// What brings the protocol's count level with what has really been sent.
    pub fn take_correction(&mut self) -> Option<Input> {
        (self.unreported_bytes > 0).then(|| {
            let wire_bytes = std::mem::take(&mut self.unreported_bytes) as usize;
            Input::Overhead { peer: None, wire_bytes }
        })
    }
}

fn framing_bytes(route: Route) -> usize {
    ETHERNET_BYTES + usize::from(quic::header_bytes(route.remote))
}

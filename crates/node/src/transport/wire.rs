//! The socket, with a count of everything that crosses it or fails to.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::time::Instant;

use bytes::BytesMut;
use quinn_proto::{Connection, Transmit};
use serde::{Deserialize, Serialize};
use swell_protocol::PeerId;
use swell_protocol::live::Input;

use super::budget::{Cap, Priority};
use super::quic;
use crate::{Burst, Route, Socket};

const ETHERNET_BYTES: usize = 14;

/// So many full datagrams make the largest burst that the kernel takes.
pub const MAX_SEGMENTS: usize = 44;

/// The transport's totals since the start. Bytes include Ethernet, IP and UDP headers.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[cfg_attr(feature = "http", derive(utoipa::ToSchema))]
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
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[cfg_attr(feature = "http", derive(utoipa::ToSchema))]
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
    /// Handshakes with a node of another chain.
    pub mismatch: u64,
    /// Handshakes with a node that speaks none of our wire versions.
    #[serde(default)]
    pub no_common_version: u64,
    /// Datagrams that neither a peer's allowance nor this node's capped upload could pay for.
    #[serde(default)]
    pub unaffordable: u64,
    /// Connections that were closed because their key had sent too many frames or dialled too often.
    #[serde(default)]
    pub cut_off: u64,
}

pub struct Wire {
    socket: Box<dyn Socket>,
    /// Where QUIC writes what is to be sent.
    pub buffer: Vec<u8>,
    pub counters: TransportCounters,
    pub cap: Cap,
    /// The overhead that the protocol has yet to hear of, by peer.
    unreported_bytes: BTreeMap<Option<PeerId>, usize>,
}

impl Wire {
    pub fn new(socket: Box<dyn Socket>) -> Self {
        Self {
            socket,
            buffer: Vec::new(),
            counters: Default::default(),
            cap: Cap::default(),
            unreported_bytes: BTreeMap::new(),
        }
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
            self.counters.received_bytes += (framing_bytes(route.remote) + datagram.len()) as u64;
            batch.push((route, datagram));
        })
    }

    /// Has a connection write its next burst to the buffer.
    pub fn poll(&mut self, quic_now: Instant, connection: &mut Connection) -> Option<Transmit> {
        let segments = self.socket.max_segments().clamp(1, MAX_SEGMENTS);
        self.buffer.clear();
        connection.poll_transmit(quic_now, segments, &mut self.buffer)
    }

    /// Sends what QUIC has just written to the buffer, and gives the wire bytes that left.
    pub fn send(&mut self, now: Instant, transmit: &Transmit) -> io::Result<usize> {
        let route = Route { remote: transmit.destination, local_ip: transmit.src_ip };
        let segment_bytes = segment_bytes(transmit);
        let burst = Burst { route, bytes: &self.buffer[..transmit.size], segment_bytes };
        self.socket.send(now, burst).inspect_err(|_| {
            self.counters.dropped.send_error += datagrams(transmit) as u64;
        })?;
        self.counters.sent_bursts += 1;
        self.counters.sent_datagrams += datagrams(transmit) as u64;
        self.counters.sent_bytes += bytes(transmit) as u64;
        Ok(bytes(transmit))
    }

    /// Sends a reply to someone with no connection if the cap allows it, and says whether it did.
    pub fn reply(&mut self, now: Instant, reply: &Transmit, priority: Priority) -> bool {
        let affordable = self.cap.spend(bytes(reply), priority);
        if affordable {
            let sent_bytes = self.send(now, reply).unwrap_or(0);
            self.report(None, sent_bytes);
        } else {
            self.counters.dropped.unaffordable += 1;
        }
        affordable
    }

    /// Sets the cap to what the protocol can afford now.
    pub fn limit(&mut self, handshakes: Option<usize>) {
        self.cap = Cap::new(handshakes, self.unreported_bytes.values().sum());
    }

    /// Notes bytes that were sent beyond those that the protocol has counted.
    pub fn report(&mut self, peer: Option<PeerId>, wire_bytes: usize) {
        if wire_bytes > 0 {
            *self.unreported_bytes.entry(peer).or_default() += wire_bytes;
        }
    }

    pub fn poll_overhead(&mut self) -> Option<Input> {
        let (peer, wire_bytes) = self.unreported_bytes.pop_first()?;
        Some(Input::Overhead { peer, wire_bytes })
    }
}

/// How many UDP datagrams a burst has.
pub fn datagrams(transmit: &Transmit) -> usize {
    transmit.segment_size.map_or(1, |segment_bytes| transmit.size.div_ceil(segment_bytes))
}

/// The UDP payload of a burst's longest datagram.
pub fn segment_bytes(transmit: &Transmit) -> usize {
    transmit.segment_size.unwrap_or(transmit.size)
}

/// What a burst takes on a link.
pub fn bytes(transmit: &Transmit) -> usize {
    transmit.size + datagrams(transmit) * framing_bytes(transmit.destination)
}

fn framing_bytes(remote: SocketAddr) -> usize {
    ETHERNET_BYTES + usize::from(quic::header_bytes(remote))
}

//! The socket, with a count of everything that crosses it or fails to.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use bytes::{Bytes, BytesMut};
use quinn_proto::{Connection, Transmit};
use serde::{Deserialize, Serialize};
use swell_protocol::PeerId;
use swell_protocol::live::Input;
use swell_protocol::wire::{MAX_PACKET_BYTES, Packet};

use super::budget::{Cap, Priority};
use super::multipath::PathEvents;
use super::path::AccessLink;
use super::quic;
use crate::sentry::Exit;
use crate::socket::{Burst, Received, Route, Socket};

const ETHERNET_BYTES: usize = 14;

/// Packets are written into blocks of this size, which are used again once they have left.
pub const SCRATCH_BYTES: usize = 64 << 10;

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
    /// What has happened to the paths of links that have several.
    #[serde(default)]
    pub paths: PathEvents,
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
    /// Frames of a kind that only a later release knows.
    #[serde(default)]
    pub unknown_frame: u64,
}

/// One thread's way to the socket. Each has buffers of its own, and all share the counts.
pub struct Wire {
    socket: Mutex<Box<dyn Socket>>,
    /// The socket's limit, as it was after the last burst.
    max_segments: usize,
    /// Where QUIC writes what is to be sent.
    pub buffer: Vec<u8>,
    /// Where packets are written before QUIC gets them.
    pub scratch: BytesMut,
    shared: Arc<Shared>,
}

/// No lock is taken while another is held.
#[derive(Default)]
struct Shared {
    counters: Mutex<TransportCounters>,
    cap: Mutex<Cap>,
    /// The overhead that the protocol has yet to hear of, by peer.
    unreported_bytes: Mutex<BTreeMap<Option<PeerId>, usize>>,
    access_link: AccessLink,
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Wire {
    pub fn new(socket: Box<dyn Socket>) -> Self {
        Self {
            max_segments: socket.max_segments(),
            socket: Mutex::new(socket),
            buffer: Vec::new(),
            scratch: BytesMut::new(),
            shared: Arc::default(),
        }
    }

    /// Another thread's way to the socket, if the socket allows that.
    pub fn with_own_socket(&self) -> Option<Self> {
        Some(Self { shared: self.shared.clone(), ..Self::new(self.socket().try_clone()?) })
    }

    pub fn socket(&self) -> MutexGuard<'_, Box<dyn Socket>> {
        lock(&self.socket)
    }

    pub fn counters(&self) -> MutexGuard<'_, TransportCounters> {
        lock(&self.shared.counters)
    }

    pub fn cap(&self) -> MutexGuard<'_, Cap> {
        lock(&self.shared.cap)
    }

    pub fn access_link(&self) -> &AccessLink {
        &self.shared.access_link
    }

    /// Lends `take` what the socket has, and says whether more may be waiting.
    pub fn receive(&mut self, now: Instant, mut take: impl FnMut(&mut [Received<'_>])) -> bool {
        let (mut datagrams, mut bytes) = (0, 0);
        let more = self.socket().receive_in_place(now, &mut |bursts| {
            for burst in bursts.iter() {
                datagrams += burst.datagrams();
                bytes += burst.bytes.len() + burst.datagrams() * framing_bytes(burst.route.remote);
            }
            take(bursts);
        });
        let mut counters = self.counters();
        counters.received_datagrams += datagrams as u64;
        counters.received_bytes += bytes as u64;
        more
    }

    /// The most datagrams that one burst may have.
    pub fn burst_datagrams(&self) -> usize {
        self.max_segments.clamp(1, MAX_SEGMENTS)
    }

    pub fn encode(&mut self, packet: &Packet) -> Bytes {
        if self.scratch.capacity() < MAX_PACKET_BYTES {
            self.scratch.reserve(SCRATCH_BYTES);
        }
        packet.encode(&mut self.scratch);
        self.scratch.split().freeze()
    }

    /// Has a connection write its next burst to the buffer.
    pub fn poll(&mut self, quic_now: Instant, connection: &mut Connection) -> Option<Transmit> {
        self.buffer.clear();
        connection.poll_transmit(quic_now, self.burst_datagrams(), &mut self.buffer)
    }

    /// Sends what has just been written to the buffer, and gives the wire bytes that left.
    pub fn send(&mut self, now: Instant, transmit: &Transmit) -> io::Result<usize> {
        let route = Route { remote: transmit.destination, local_ip: transmit.src_ip };
        let segment_bytes = segment_bytes(transmit);
        let burst = Burst { route, bytes: &self.buffer[..transmit.size], segment_bytes };
        let mut socket = lock(&self.socket);
        let outcome = socket.send(now, burst);
        self.max_segments = socket.max_segments();
        drop(socket);
        let mut counters = self.counters();
        outcome.inspect_err(|_| counters.dropped.send_error += datagrams(transmit) as u64)?;
        counters.sent_bursts += 1;
        counters.sent_datagrams += datagrams(transmit) as u64;
        counters.sent_bytes += bytes(transmit) as u64;
        Ok(bytes(transmit))
    }

    /// Sends one datagram that is neither QUIC's nor the protocol's, and reports it as overhead.
    pub fn send_own(&mut self, now: Instant, route: Route, datagram: &[u8]) {
        self.buffer.clear();
        self.buffer.extend_from_slice(datagram);
        let (destination, src_ip, size) = (route.remote, route.local_ip, datagram.len());
        let transmit = Transmit { destination, ecn: None, size, segment_size: None, src_ip };
        let sent_bytes = self.send(now, &transmit).unwrap_or(0);
        self.report(None, sent_bytes);
    }

    /// Sends a reply to someone with no connection if the cap allows it, and says whether it did.
    pub fn reply(&mut self, now: Instant, reply: &Transmit, priority: Priority) -> bool {
        let affordable = self.cap().spend(bytes(reply), priority);
        if affordable {
            let reply = Transmit { src_ip: Exit::to_stranger(reply.src_ip), ..*reply };
            let sent_bytes = self.send(now, &reply).unwrap_or(0);
            self.report(None, sent_bytes);
        } else {
            self.counters().dropped.unaffordable += 1;
        }
        affordable
    }

    /// Sets the cap to what the protocol can afford now.
    pub fn limit(&mut self, handshakes: Option<usize>) {
        let unreported_bytes = lock(&self.shared.unreported_bytes).values().sum();
        *self.cap() = Cap::new(handshakes, unreported_bytes);
    }

    /// Notes bytes that were sent beyond those that the protocol has counted.
    pub fn report(&mut self, peer: Option<PeerId>, wire_bytes: usize) {
        if wire_bytes > 0 {
            *lock(&self.shared.unreported_bytes).entry(peer).or_default() += wire_bytes;
        }
    }

    pub fn poll_overhead(&mut self) -> Option<Input> {
        let (peer, wire_bytes) = lock(&self.shared.unreported_bytes).pop_first()?;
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

/// The Ethernet, IP and UDP headers on the way to `remote`.
pub fn framing_bytes(remote: SocketAddr) -> usize {
    ETHERNET_BYTES + usize::from(quic::header_bytes(remote))
}

//! Authenticated, unreliable datagrams between validators, and nothing more.
//!
//! The driver says `dial`, `close` and `send`, and gets back the protocol's own [`Input`]s. All that
//! knows of QUIC is in this module. Only sessions that have work are ever touched.
//!
//! | module | what it decides |
//! |---|---|
//! | `quic` | how peers prove their keys, and how QUIC is kept quiet |
//! | `handshake` | when to dial, and which connections to keep |
//! | `gate` | whose handshakes get our time |
//! | `session` | one connection's stages and timers |
//! | `path` | what to do with packets that a path cannot carry |
//! | `probe` | how to ask who is at an address |
//! | `wire` | the count of bytes and drops |

mod gate;
mod handshake;
mod path;
mod probe;
mod quic;
mod session;
#[cfg(test)]
mod tests;
mod wire;

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use quinn_proto::{Connection, ConnectionHandle, DatagramEvent, Endpoint, EndpointEvent, Event};
use swell_protocol::wire::{FRAMING_BYTES, MAX_PACKET_BYTES, Packet};
use swell_protocol::{ChainId, Epoch, Input, PeerId, PublicKey, SecretKey, Time};

use crate::clock::Now;
use crate::{Route, Socket};
use gate::{Budget, Gate};
use handshake::Dial;
use path::{Received, WIDE_TO_TRUST};
pub use probe::{Probed, probe};
pub use quic::QuicSettings;
use quic::SlowClock;
use session::{Session, Stage};
use wire::Wire;
pub use wire::{TransportCounters, TransportDrops};

/// The reasons that go with a close.
const DONE: u32 = 0;
const REPLACED: u32 = 1;
const STRANGER: u32 = 2;

/// Anybody can cause a warning, so they are rationed.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// While datagrams wait unread, a peer's silence proves nothing and new dials are untimely. So
/// timers and dials wait too, but no longer than this, or a flood could stop them.
const BACKLOG_PATIENCE: Duration = Duration::from_millis(250);

/// Packets are written into blocks of this size, which are used again once they have left.
const SCRATCH_BYTES: usize = 64 << 10;

pub struct Transport {
    key: PublicKey,
    /// Their validators may connect.
    epochs: Vec<Arc<Epoch>>,
    settings: QuicSettings,
    endpoint: Endpoint,
    clock: SlowClock,
    wire: Wire,
    gate: Gate,
    /// By [`ConnectionHandle`], which quinn keeps small.
    sessions: Vec<Option<Box<Session>>>,
    /// Each peer's connection, or our dial to it.
    by_peer: BTreeMap<PeerId, ConnectionHandle>,
    /// One for each peer at most.
    dials: VecDeque<Dial>,
    next_dials: Time,
    /// Since when the socket has had more than we have read.
    backlog_since: Option<Time>,
    /// Sessions that may have something to send.
    active: Vec<ConnectionHandle>,
    /// No session's deadline is earlier.
    deadline: Time,
    /// The driver empties it after every batch.
    inputs: VecDeque<Input>,
    batch: Vec<(Route, BytesMut)>,
    scratch: BytesMut,
    /// How many long datagrams in a row peers have said arrived.
    wide_in_a_row: u8,
    warnings: Budget,
}

impl Transport {
    pub fn new(chain: &ChainId, key: &SecretKey, socket: Box<dyn Socket>) -> Self {
        let settings = QuicSettings::new(chain, key);
        Self {
            key: key.public(),
            epochs: Vec::new(),
            endpoint: settings.endpoint(),
            settings,
            clock: SlowClock::new(Instant::now()),
            wire: Wire::new(socket),
            gate: Gate::default(),
            sessions: Vec::new(),
            by_peer: BTreeMap::new(),
            dials: VecDeque::new(),
            next_dials: Time::ZERO,
            backlog_since: None,
            active: Vec::new(),
            deadline: Time::NEVER,
            inputs: VecDeque::new(),
            batch: Vec::new(),
            scratch: BytesMut::new(),
            wide_in_a_row: 0,
            warnings: Budget::every(WARNING_INTERVAL, 3),
        }
    }

    /// Says whose keys are welcome, and which addresses come first in a flood.
    pub fn admit(&mut self, epochs: Vec<Arc<Epoch>>, addresses: HashSet<SocketAddr>) {
        self.epochs = epochs;
        self.gate.set_listed(addresses);
    }

    /// Limits the handshakes of others that may be under way. At zero, no stranger gets any answer.
    pub fn limit_handshakes(&mut self, affordable: Option<usize>) {
        self.gate.set_affordable(affordable);
    }

    pub fn fd(&self) -> BorrowedFd<'_> {
        self.wire.fd()
    }

    pub fn socket(&mut self) -> &mut dyn Socket {
        self.wire.socket()
    }

    pub fn counters(&self) -> TransportCounters {
        self.wire.counters
    }

    /// How many connections are up, and how many of those have narrow paths.
    pub fn connections(&self) -> (usize, usize) {
        let open = self.sessions.iter().flatten().filter(|s| !s.connection.is_handshaking());
        (open.clone().count(), open.filter(|session| session.path.is_narrow()).count())
    }

    /// When [`flush`](Self::flush) must be called at the latest.
    pub fn deadline(&self) -> Time {
        if self.dials.is_empty() { self.deadline } else { self.deadline.min(self.next_dials) }
    }

    pub fn poll_input(&mut self) -> Option<Input> {
        self.inputs.pop_front()
    }

    /// Closes the connection that the protocol knows of, but not a newer one.
    pub fn close(&mut self, now: Now, peer: PeerId) {
        self.dials.retain(|dial| dial.peer != peer);
        let is_news = |input: &_| matches!(input, Input::Connected { peer: p, .. } if *p == peer);
        if let Some(&handle) = self.by_peer.get(&peer)
            && !self.inputs.iter().any(is_news)
        {
            self.remove(now, handle, DONE);
        }
    }

    /// Tells every peer that we are gone.
    pub fn close_all(&mut self, now: Now) {
        for handle in 0..self.sessions.len() {
            self.remove(now, ConnectionHandle(handle), DONE);
        }
        self.wire.socket().flush(now.real);
    }

    /// Queues a packet. It leaves with the next [`flush`](Self::flush), or sooner.
    pub fn send(&mut self, now: Now, peer: PeerId, packet: &Packet) {
        let open = self.by_peer.get(&peer).and_then(|&handle| {
            let session = self.sessions[handle.0].as_mut()?;
            (!session.connection.is_handshaking()).then_some((handle, session))
        });
        let Some((handle, session)) = open else {
            self.wire.counters.dropped.unsendable += 1;
            return self.wire.charged(packet.wire_bytes());
        };
        if self.scratch.capacity() < MAX_PACKET_BYTES {
            self.scratch.reserve(SCRATCH_BYTES);
        }
        packet.encode(&mut self.scratch);
        self.wire.charged(self.scratch.len() + FRAMING_BYTES);
        session.send(now, &mut self.wire, self.scratch.split().freeze());
        session.try_path(now, &mut self.wire, self.wide_in_a_row < WIDE_TO_TRUST);
        self.activate(handle);
    }

    /// Runs the timers that are due, and sends all that is ready.
    pub fn flush(&mut self, now: Now) {
        if self.backlog_since.is_none_or(|since| now.time - since > BACKLOG_PATIENCE) {
            if now.time >= self.deadline {
                self.expire(now);
            }
            self.start_dials(now);
        }
        for handle in self.active.drain(..) {
            let Some(session) = &mut self.sessions[handle.0] else { continue };
            session.listed = false;
            session.flush(now, &mut self.wire);
            self.deadline = self.deadline.min(session.deadline());
        }
    }

    /// How the bytes sent differ from the protocol's count. It must hear this after each
    /// [`flush`](Self::flush), before it gives more packets.
    pub fn take_correction(&mut self) -> Option<Input> {
        self.wire.take_correction()
    }

    /// Takes in one batch from the socket, and says whether more may be waiting.
    pub fn receive(&mut self, now: Now) -> bool {
        let mut batch = std::mem::take(&mut self.batch);
        let more = self.wire.receive(now.real, &mut batch);
        let quic_now = self.clock.instant(now.time);
        for (Route { remote, local_ip }, datagram) in batch.drain(..) {
            self.wire.buffer.clear();
            let buffer = &mut self.wire.buffer;
            match self.endpoint.handle(quic_now, remote, local_ip, None, datagram, buffer) {
                Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                    if let Some(session) = &mut self.sessions[handle.0] {
                        session.connection.handle_event(event);
                        self.service(now, handle);
                    }
                }
                Some(DatagramEvent::NewConnection(incoming)) => self.accept(now, incoming),
                Some(DatagramEvent::Response(reply)) => {
                    self.wire.counters.dropped.stray += 1;
                    if self.gate.may_reply(now.time, remote) {
                        self.wire.send(now.real, &reply);
                    }
                }
                None => self.wire.counters.dropped.stray += 1,
            }
        }
        self.batch = batch;
        self.backlog_since = more.then(|| self.backlog_since.unwrap_or(now.time));
        more
    }

    /// Acts on what a datagram has done to its session.
    fn service(&mut self, now: Now, handle: ConnectionHandle) {
        while let Some(session) = &mut self.sessions[handle.0] {
            match session.connection.poll() {
                Some(Event::HandshakeDataReady) => session.heard(now.time),
                Some(Event::Connected) => self.connected(now, handle),
                Some(Event::ConnectionLost { reason }) => {
                    let remote = session.remote();
                    self.explain(now, remote, &reason);
                    self.lose(now, handle);
                }
                Some(_) => {}
                None => break,
            }
        }
        let Some(session) = &mut self.sessions[handle.0] else { return };
        while let Some(event) = session.connection.poll_endpoint_events() {
            if let Some(event) = self.endpoint.handle_event(handle, event) {
                session.connection.handle_event(event);
            }
        }
        if let Stage::Unconfirmed(peer) | Stage::Settled(peer) = session.stage {
            while let Some(datagram) = session.connection.datagrams().recv() {
                session.stage = Stage::Settled(peer);
                session.heard(now.time);
                let packet = match session.path.receive(now.time, datagram) {
                    Ok(Received::Packet(bytes)) => Packet::decode(bytes),
                    Ok(Received::Reply(reply)) => {
                        session.queue(now, &mut self.wire, reply);
                        session.try_path(now, &mut self.wire, false);
                        continue;
                    }
                    Ok(Received::Displaced) => {
                        self.wire.counters.dropped.incomplete += 1;
                        continue;
                    }
                    Ok(Received::Answer { arrived }) => {
                        self.wide_in_a_row =
                            if arrived { self.wide_in_a_row.saturating_add(1) } else { 0 };
                        session.try_path(now, &mut self.wire, false);
                        continue;
                    }
                    Ok(Received::Noted) => continue,
                    Err(malformed) => Err(malformed),
                };
                let input = packet.map_or(Input::Malformed(peer), |p| Input::Packet(peer, p));
                self.inputs.push_back(input);
            }
            if session.stage != Stage::Settled(peer)
                && session.connection.stats().frame_rx.handshake_done > 0
            {
                session.stage = Stage::Settled(peer);
            }
        }
        self.activate(handle);
    }

    fn expire(&mut self, now: Now) {
        self.deadline = Time::NEVER;
        for handle in (0..self.sessions.len()).map(ConnectionHandle) {
            let Some(session) = &mut self.sessions[handle.0] else { continue };
            if let Stage::Unconfirmed(peer) = session.stage
                && session.expiry() <= now.time
            {
                // Most likely the confirmation was lost. If not, our next packet brings a reset.
                session.stage = Stage::Settled(peer);
            }
            if session.expiry() <= now.time {
                self.lose(now, handle);
            } else if session.deadline() <= now.time {
                self.activate(handle);
            } else {
                self.deadline = self.deadline.min(session.deadline());
            }
        }
    }

    fn insert(&mut self, now: Now, handle: ConnectionHandle, connection: Connection, stage: Stage) {
        if self.sessions.len() <= handle.0 {
            self.sessions.resize_with(handle.0 + 1, || None);
        }
        let session = Session::new(now.time, self.clock, connection, stage);
        self.sessions[handle.0] = Some(Box::new(session));
        self.activate(handle);
    }

    fn activate(&mut self, handle: ConnectionHandle) {
        if let Some(session) = &mut self.sessions[handle.0]
            && !std::mem::replace(&mut session.listed, true)
        {
            self.active.push(handle);
        }
    }

    /// Removes a session that the protocol did not ask to be rid of, and tells it so.
    fn lose(&mut self, now: Now, handle: ConnectionHandle) {
        let stage = self.sessions[handle.0].as_ref().map(|session| session.stage);
        self.remove(now, handle, DONE);
        match stage {
            Some(Stage::Dialling(peer, _)) => self.fail_dial(peer),
            Some(Stage::Unconfirmed(peer) | Stage::Settled(peer)) => {
                self.inputs.push_back(Input::Disconnected(peer));
            }
            Some(Stage::Accepting(_)) | None => {}
        }
    }

    /// Says goodbye once and forgets the session. If that is lost, the peer's next packet is
    /// answered with a stateless reset.
    fn remove(&mut self, now: Now, handle: ConnectionHandle, reason: u32) {
        let Some(mut session) = self.sessions[handle.0].take() else { return };
        if let Stage::Accepting(remote) = session.stage {
            self.gate.finished(remote);
        }
        if let Some(peer) = session.peer() {
            self.by_peer.remove(&peer);
        }
        session.close(now, &mut self.wire, reason);
        self.endpoint.handle_event(handle, EndpointEvent::drained());
    }
}

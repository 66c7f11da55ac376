//! Authenticated, unreliable datagrams between validators, and nothing more.
//!
//! The driver says `dial`, `close` and `send`, and gets back the protocol's own [`Input`]s. All that
//! knows of QUIC is in this module. Only sessions that have work are ever touched.
//!
//! | module | what it decides |
//! |---|---|
//! | `quic` | how peers prove their keys, and how QUIC is kept quiet |
//! | `endpoint` | connection identifiers, and resets that only the node itself can send |
//! | `version` | how peers agree on the chain, the wire version and the kind of link |
//! | `handshake` | when to dial, and which connections to keep |
//! | `twins` | what to do with a key's second connection |
//! | `gate` | whose handshakes get our time |
//! | `pass` | how a dial shows whose it is, wherever it comes from |
//! | `allowance` | what one key may make us send and do |
//! | `budget` | token buckets, and what may be sent while the upload is capped |
//! | `session` | one connection's stages and timers |
//! | `bypass` | when bursts travel beside QUIC, and how they are sealed |
//! | `traffic` | the order in which packets are read and sent |
//! | `helpers` | which thread does the work for each packet |
//! | `window` | how many packets may be unacknowledged |
//! | `frame` | what a DATAGRAM frame holds |
//! | `path` | whether a path's MTU is too small for whole packets |
//! | `multipath` | which pair of addresses carries a link |
//! | `fragments` | how packets are split and joined |
//! | `inputs` | when packets are decoded, and what they keep in memory |
//! | `gauge` | when the socket's receive buffer is too full |
//! | `probe` | how to ask who is at an address |
//! | `knock` | how to ask cheaply whether a key has come back to an address |
//! | `lookup` | how a stranger asks for an address record |
//! | `wire` | the count of bytes and drops |

mod allowance;
mod budget;
mod bypass;
mod endpoint;
mod fragments;
mod frame;
mod gate;
mod gauge;
mod handshake;
mod helpers;
mod inputs;
mod knock;
mod lookup;
mod multipath;
mod pass;
mod path;
mod probe;
mod quic;
mod session;
#[cfg(test)]
mod tests;
mod traffic;
mod twins;
mod version;
mod window;
mod wire;

use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};
use std::net::SocketAddr;
use std::sync::{Arc, MutexGuard};
use std::time::{Duration, Instant};

use bytes::BytesMut;
use quinn_proto::{Connection, ConnectionHandle, DatagramEvent, Event};
use swell_protocol::live::Input;
use swell_protocol::wire::Packet;
use swell_protocol::{ChainId, Epoch, PeerId, PublicKey, SecretKey, Slot, Time};

use crate::clock::Now;
use crate::followers::Places;
use crate::socket::{Route, Socket};
use allowance::Allowance;
use budget::Priority;
pub use budget::{Budget, Rate};
use bypass::{Arrival, Openers};
use endpoint::Endpoint;
use gate::Gate;
pub use gate::{could_be_a_strangers, host};
use gauge::BufferGauge;
use handshake::Dial;
use helpers::Helpers;
use inputs::Inputs;
use knock::Knocks;
use multipath::Multipath;
pub use multipath::{PathEvents, PathStatus};
use pass::Passes;
pub use probe::{Probed, Prober, probe};
use quic::QuicClock;
pub use quic::QuicSettings;
use session::{Session, Stage};
use twins::Twins;
pub use version::Kind;
use wire::Wire;
pub use wire::{TransportCounters, TransportDrops};

/// The reasons that go with a close.
const DONE: u32 = 0;
const REPLACED: u32 = 1;
const STRANGER: u32 = 2;
const NO_COMMON_VERSION: u32 = 3;
const OVER_ALLOWANCE: u32 = 4;
/// The process stands by, so the dialler must look for its key elsewhere.
const STANDBY: u32 = 6;

/// Anybody can cause a warning, so they are rationed.
const WARNINGS: Rate = Rate::every(Duration::from_secs(10), 3);

/// While datagrams wait unread, a peer's silence proves nothing and new dials are untimely. So
/// timers and dials wait too, but no longer than this, or a flood could stop them.
const BACKLOG_PATIENCE: Duration = Duration::from_millis(250);

pub struct Transport {
    key: PublicKey,
    /// Their validators may connect.
    epochs: Vec<Arc<Epoch>>,
    /// So may these followers.
    pub places: Places,
    /// The slot that this node names when it refuses a key. A leaver learns from it that its blocks have expired.
    pub slot: Slot,
    /// The slots that peers have named when they refused this node's key, until the driver takes them.
    pub refusals: BTreeMap<PeerId, Slot>,
    /// When a key that no set has last dialled as a validator.
    pub unknown_validator_at: Option<Instant>,
    /// True once a validator has dialled this process.
    pub has_been_dialled: bool,
    /// The address records that strangers may ask for.
    pub records: lookup::Records,
    settings: QuicSettings,
    endpoint: Endpoint,
    clock: QuicClock,
    wire: Wire,
    gate: Gate,
    gauge: BufferGauge,
    passes: Passes,
    /// By [`ConnectionHandle`], which quinn keeps small.
    sessions: Vec<Option<Box<Session>>>,
    /// Each peer's connection, or our dial to it.
    by_peer: BTreeMap<PeerId, ConnectionHandle>,
    twins: Twins,
    multipath: Multipath,
    knocks: Knocks,
    /// The allowances that are partly spent, of validators that have no connection now.
    allowances: BTreeMap<PeerId, Allowance>,
    /// One for each peer at most.
    dials: VecDeque<Dial>,
    next_dials: Time,
    /// The peers whose last dial ended without a connection.
    unreached: BTreeSet<PeerId>,
    /// Since when the socket has had more than we have read.
    backlog_since: Option<Time>,
    /// Sessions that may have something to send.
    active: Vec<ConnectionHandle>,
    /// No session's deadline is earlier.
    deadline: Time,
    /// The driver empties it after every batch.
    inputs: Inputs,
    /// It is empty between reads, and is kept for its memory.
    arrivals: Vec<Arrival>,
    has_received: bool,
    openers: Openers,
    pub helpers: Helpers,
    /// True if every contact is near and the link is fast.
    pub is_fast_and_local: bool,
    warnings: Budget,
}

impl Transport {
    pub fn new(chain: &ChainId, key: &SecretKey, kind: Kind, socket: Box<dyn Socket>) -> Self {
        let settings = QuicSettings::speaking(chain, key, version::VERSION, kind);
        Self::with_settings(key.public(), settings, socket)
    }

    fn with_settings(key: PublicKey, settings: QuicSettings, socket: Box<dyn Socket>) -> Self {
        let wire = Wire::new(socket);
        Self {
            key,
            epochs: Vec::new(),
            slot: 0,
            refusals: BTreeMap::new(),
            unknown_validator_at: None,
            has_been_dialled: false,
            records: lookup::Records::default(),
            places: Places::default(),
            endpoint: settings.endpoint(),
            passes: settings.passes(),
            settings,
            clock: QuicClock::new(Instant::now()),
            wire,
            gate: Gate::default(),
            gauge: BufferGauge::default(),
            sessions: Vec::new(),
            by_peer: BTreeMap::new(),
            twins: Twins::default(),
            multipath: Multipath::default(),
            knocks: Knocks::new(key),
            allowances: BTreeMap::new(),
            dials: VecDeque::new(),
            next_dials: Time::ZERO,
            unreached: BTreeSet::new(),
            backlog_since: None,
            active: Vec::new(),
            deadline: Time::NEVER,
            inputs: Inputs::default(),
            arrivals: Vec::new(),
            has_received: false,
            openers: Openers::default(),
            helpers: Helpers::default(),
            is_fast_and_local: false,
            warnings: Budget::default(),
        }
    }

    /// Says whose keys are welcome, and which addresses come first in a flood.
    pub fn admit(&mut self, epochs: Vec<Arc<Epoch>>, addresses: HashSet<SocketAddr>) {
        let validators = epochs.iter().flat_map(|epoch| epoch.roster().validators());
        let validators = validators.map(|it| (it.key, it.address.is_some()));
        let keys = || self.places.listed().map(|key| (key, false)).chain(validators.clone());
        self.passes.welcome(keys().map(|(key, _)| key));
        self.gate.set_keys(keys());
        self.epochs = epochs;
        self.gate.set_listed(addresses);
    }

    /// Says who may follow this node, and ends the connections of those who no longer may.
    pub fn set_followers(&mut self, now: Now, listed: &[PublicKey], others: Option<usize>) {
        let unseated = self.places.assign(listed, others, |seat| self.by_peer.contains_key(&seat));
        self.inputs.push_back(Input::ServesStrangers(self.places.are_open()));
        for handle in (0..self.sessions.len()).map(ConnectionHandle) {
            if let Some(session) = &self.sessions[handle.0]
                && let Stage::Settled(seat) | Stage::Aside(seat) = session.stage
                && unseated.contains(&seat)
            {
                self.lose(now, handle, STRANGER);
            }
        }
    }

    /// Changes only which addresses come first.
    pub fn list(&mut self, addresses: HashSet<SocketAddr>) {
        self.gate.set_listed(addresses);
    }

    /// Limits all that is sent beyond the protocol's packets to the bytes of so many handshakes.
    pub fn limit_handshakes(&mut self, affordable: Option<usize>) {
        self.wire.limit(affordable);
    }

    /// Says how much of the uplink no block needs at present, in bytes a second.
    pub fn set_idle_uplink(&mut self, rate: impl FnOnce() -> f64) {
        if self.places.are_open() {
            self.gate.set_idle_uplink(rate());
        }
    }

    pub fn socket(&self) -> MutexGuard<'_, Box<dyn Socket>> {
        self.wire.socket()
    }

    /// True if what arrives in a tick may not fit in the socket's buffer.
    pub fn is_buffer_tight(&self, now: Time) -> bool {
        self.gauge.is_tight(now)
    }

    pub fn counters(&self) -> TransportCounters {
        *self.wire.counters()
    }

    /// How many connections are up, and how many of those have narrow paths.
    pub fn connections(&self) -> (usize, usize) {
        let open = self.sessions.iter().flatten().filter(|s| !s.connection.is_handshaking());
        let paths = open.map(|it| it.path.is_narrow());
        (paths.clone().count(), paths.filter(|&is_narrow| is_narrow).count())
    }

    /// Where the packets of a peer's connection come from.
    pub fn address_of(&self, peer: PeerId) -> Option<SocketAddr> {
        let session = self.sessions[self.by_peer.get(&peer)?.0].as_ref()?;
        (!matches!(session.stage, Stage::Dialling(..)))
            .then(|| session.route_to(session.remote()).remote)
    }

    /// When [`flush`](Self::flush) must be called at the latest.
    pub fn deadline(&self) -> Time {
        let deadline = self.deadline.min(self.twins.deadline()).min(self.multipath.deadline());
        if self.may_dial() { deadline.min(self.next_dials) } else { deadline }
    }

    pub fn poll_input(&mut self) -> Option<Input> {
        let input = self.inputs.pop_front();
        if let Some(Input::Connected { peer, .. }) = input
            && let Some(handle) = self.by_peer.get(&peer)
            && let Some(session) = &mut self.sessions[handle.0]
        {
            let is_open = matches!(session.stage, Stage::Unconfirmed(_) | Stage::Settled(_));
            session.is_announced = is_open && !self.inputs.has_connected(peer);
        }
        input
    }

    /// Closes the connection that the protocol knows of, but not a newer one.
    pub fn close(&mut self, now: Now, peer: PeerId) {
        self.dials.retain(|dial| dial.peer != peer);
        if let Some(&handle) = self.by_peer.get(&peer)
            && !self.inputs.has_connected(peer)
        {
            self.remove(now, handle, DONE);
        }
    }

    /// Tells every peer that we are gone, even if the upload is capped.
    pub fn close_all(&mut self, now: Now) {
        self.wire.limit(None);
        for handle in 0..self.sessions.len() {
            self.remove(now, ConnectionHandle(handle), DONE);
        }
        self.wire.socket().flush(now.real);
    }

    /// Queues a packet. It leaves with the next [`flush`](Self::flush), or sooner.
    pub fn send(&mut self, peer: PeerId, packet: Packet) {
        let open = self.by_peer.get(&peer).and_then(|&handle| {
            Some((handle, self.sessions[handle.0].as_mut().filter(|it| it.is_announced)?))
        });
        let Some((handle, session)) = open else {
            self.wire.counters().dropped.unsendable += 1;
            return;
        };
        if session.outgoing.len() == session.outgoing.capacity() {
            // Doubling would move a long batch several times.
            session.outgoing.reserve(7 * session.outgoing.len());
        }
        session.outgoing.push(packet);
        self.activate(handle);
    }

    /// Runs the timers that are due, and sends all that is ready.
    pub fn flush(&mut self, now: Now) {
        self.send_outgoing(now);
        if self.backlog_since.is_none_or(|since| now.time - since > BACKLOG_PATIENCE) {
            if now.time >= self.deadline {
                self.expire(now);
            }
            self.tend_sentries(now);
            self.tend_twins(now);
            self.start_dials(now);
        }
        let mut active = std::mem::take(&mut self.active);
        for handle in active.drain(..) {
            self.check_limits(now, handle);
            let Some(session) = &mut self.sessions[handle.0] else { continue };
            session.listed = false;
            session.flush(now, &mut self.wire);
            if session.is_runaway() {
                self.cut_off(now, handle);
                continue;
            }
            self.deadline = self.deadline.min(session.deadline());
        }
        self.active = active;
    }

    /// Ends a session whose peer has passed a limit.
    fn check_limits(&mut self, now: Now, handle: ConnectionHandle) {
        let Some(session) = &mut self.sessions[handle.0] else { return };
        if session.charge_quic_frames(now.time).is_err() {
            self.cut_off(now, handle);
        } else if session.check_acknowledgements(now.time).is_err() {
            // It may only be cut off from the network, which is nothing to warn of.
            self.lose(now, handle, OVER_ALLOWANCE);
        }
    }

    /// What has been sent beyond the protocol's count. It must hear all of this after each
    /// [`flush`](Self::flush), before it gives more packets.
    pub fn poll_overhead(&mut self) -> Option<Input> {
        self.wire.poll_overhead()
    }

    fn route(&mut self, now: Now, route: Route, datagram: BytesMut) {
        if let Some(link) = multipath::link_of(&datagram) {
            return self.on_check(now, route, link, &datagram);
        }
        // A handshake at an address that has joined a link begins another connection.
        let route = if endpoint::has_long_header(&datagram) { route } else { self.unalias(route) };
        self.wire.buffer.clear();
        let (quic_now, is_retry) = (self.clock.instant(now.time), endpoint::is_retry(&datagram));
        let is_refused = endpoint::initial_id(&datagram).is_some_and(|id| {
            let is_proven = self.endpoint.has_issued(route.remote, id);
            !self.gate.may_read(now.time, route.remote, self.passes.holder(id), is_proven)
        });
        let handle = if is_refused { Endpoint::handle_known } else { Endpoint::handle };
        match handle(&mut self.endpoint, quic_now, route, datagram, &mut self.wire.buffer) {
            Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                let Some(session) = &mut self.sessions[handle.0] else { return };
                match session.stage {
                    Stage::Settled(_) if !is_retry => {
                        session.arrivals.push(event);
                        self.activate(handle);
                    }
                    stage if !is_retry || matches!(stage, Stage::Dialling(..)) => {
                        session.connection.handle_event(event);
                        self.service(now, handle);
                    }
                    _ => {}
                }
            }
            Some(DatagramEvent::NewConnection(incoming)) => self.accept(now, incoming),
            Some(DatagramEvent::Response(reply)) => {
                self.wire.counters().dropped.stray += 1;
                if let Some(priority) = self.gate.may_reply(now.time, route.remote) {
                    self.wire.reply(now.real, &reply, priority);
                }
            }
            None if is_refused => self.wire.counters().dropped.handshake_flood += 1,
            None => self.wire.counters().dropped.stray += 1,
        }
    }

    /// Acts on what datagrams have done to their session.
    fn service(&mut self, now: Now, handle: ConnectionHandle) {
        let mut has_progressed = false;
        while let Some(session) = &mut self.sessions[handle.0] {
            match session.connection.poll() {
                Some(Event::HandshakeDataReady) => {
                    session.heard(now.time);
                    has_progressed = true;
                }
                Some(Event::Connected) => {
                    self.connected(now, handle);
                    has_progressed = true;
                }
                Some(Event::ConnectionLost { reason }) => {
                    let remote = session.remote();
                    if let Stage::Unconfirmed(peer) | Stage::Settled(peer) = session.stage {
                        self.refusals
                            .extend(handshake::refused_in(&reason).map(|slot| (peer, slot)));
                    }
                    self.unreached
                        .extend(session.peer().filter(|_| handshake::is_standby(&reason)));
                    self.explain(now, remote, &reason);
                    // A process that stops sends its last beacon and the close together.
                    self.pass_on_twin_frames(now, handle);
                    self.lose(now, handle, DONE);
                }
                Some(_) => {}
                None => break,
            }
        }
        let Some(session) = &mut self.sessions[handle.0] else { return };
        self.endpoint.serve(handle, &mut session.connection, session.origin);
        if has_progressed {
            // A handshake's flight is paid for before the next one is admitted, and shares no
            // datagram with the protocol's first packet.
            session.flush(now, &mut self.wire);
        }
        match session.is_overdrawn
            || session.receive(now, &mut self.wire, &mut self.inputs).is_err()
        {
            true => self.cut_off(now, handle),
            false => self.activate(handle),
        }
        self.pass_on_twin_frames(now, handle);
    }

    fn expire(&mut self, now: Now) {
        self.deadline = Time::NEVER;
        for handle in (0..self.sessions.len()).map(ConnectionHandle) {
            if self.sessions[handle.0].as_ref().is_some_and(|it| it.paths_deadline() <= now.time) {
                self.tend_paths(now, handle);
            }
            let Some(session) = &mut self.sessions[handle.0] else { continue };
            if let Stage::Unconfirmed(peer) = session.stage
                && session.expiry() <= now.time
            {
                // Most likely the confirmation was lost. If not, our next packet brings a reset.
                session.settle(peer);
            }
            if session.expiry() <= now.time {
                self.lose(now, handle, DONE);
            } else if session.deadline() <= now.time {
                self.activate(handle);
            } else {
                self.deadline = self.deadline.min(session.deadline());
            }
        }
    }

    fn insert(
        &mut self,
        now: Now,
        handle: ConnectionHandle,
        connection: Connection,
        stage: Stage,
        priority: Priority,
    ) {
        if self.sessions.len() <= handle.0 {
            self.sessions.resize_with(handle.0 + 1, || None);
        }
        let session = Session::new(now.time, self.clock, connection, stage, priority);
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
    fn lose(&mut self, now: Now, handle: ConnectionHandle, reason: u32) {
        let stage = self.sessions[handle.0].as_ref().map(|session| session.stage);
        self.remove(now, handle, reason);
        match stage {
            Some(Stage::Dialling(peer, _)) => self.fail_dial(peer),
            Some(Stage::Unconfirmed(peer) | Stage::Settled(peer)) => {
                self.inputs.push_back(Input::Disconnected(peer));
            }
            Some(Stage::Accepting | Stage::Aside(_)) | None => {}
        }
    }

    /// Says goodbye once and forgets the session. If that is lost, the peer's next packet is
    /// answered with a stateless reset.
    fn remove(&mut self, now: Now, handle: ConnectionHandle, reason: u32) {
        let Some(mut session) = self.sessions[handle.0].take() else { return };
        if session.stage == Stage::Accepting {
            self.gate.finished(session.origin);
        }
        if let Some(bypass) = &session.bypass {
            self.openers.remove(session.origin, &bypass.opener);
            if bypass.outbox.is_busy() {
                self.helpers.finish_sending(handle);
            }
        }
        self.close_paths(&session);
        let phrase = if reason == STRANGER { self.slot.to_string() } else { String::new() };
        session.close(now, &mut self.wire, reason, phrase.into());
        self.endpoint.forget(handle);
        self.twins.forget(handle);
        let Some(peer) = session.peer() else { return };
        self.by_peer.remove(&peer);
        if let Some(&mut allowance) = session.allowance() {
            self.allowances.retain(|_, allowance| !allowance.is_full(now.time));
            self.allowances.insert(peer, allowance);
        }
    }
}

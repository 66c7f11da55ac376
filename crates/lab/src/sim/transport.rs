//! A stand-in for QUIC: what it costs and how it fails, without its cryptography.
//!
//! A handshake is three flights of real size, each of which can be lost and is then repeated. A
//! connection carries unreliable packets, split if they are too long for the path. It ends when
//! either side closes it, when a newer one replaces it, or after a long silence. A process that
//! dies tells nobody.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroUsize;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use swell_protocol::PeerId;
use swell_protocol::live::{Coalescing, Input};
use swell_protocol::wire::signing::TwinFrame;
use swell_protocol::wire::{FRAMING_BYTES, Packet, VERSIONS};

use crate::naming::{SECOND, node_of};

/// The longest packet that one datagram carries at an MTU of 1,500.
pub(super) const PACKET_BYTES: usize = 1438;
/// What each fragment of a longer packet adds.
const FRAGMENT_HEADER_BYTES: usize = 7;
/// How many packets one connection may have half joined.
const MAX_PARTIAL: usize = 4;

/// The wire bytes of the handshake's flights, and of the frames that carry no packet.
const HELLO_BYTES: usize = 1242;
const WELCOME_BYTES: usize = 1484;
const FINISH_BYTES: usize = 1484;
const BARE_BYTES: usize = 76;
/// The wire bytes of each datagram of an attacker's noise.
pub(super) const NOISE_BYTES: usize = HELLO_BYTES;

/// The wait before a handshake's flight is repeated. It doubles each time.
const FIRST_RETRY: Duration = Duration::from_millis(330);
/// A handshake that has taken this long has failed.
const DIAL_TIMEOUT: Duration = Duration::from_secs(2);
/// A connection that has heard nothing for this long is over.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// While the upload is capped, the last few handshakes are not for strangers.
const KEPT_FOR_VALIDATORS: usize = 4;
/// How often silent connections are looked for.
const SWEEP: Duration = Duration::from_secs(1);
/// QUIC acknowledges this many datagrams with one of its own. The protocol makes no use of it.
const DATAGRAMS_PER_ACK: u32 = 64;

/// Names a connection by when it was dialled, and by which end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ConnectionId {
    dialled_ms: u32,
    dialler: u32,
}

/// A datagram to send.
pub(super) struct Datagram {
    pub to: usize,
    pub wire_bytes: usize,
    pub frame: Frame,
}

/// The content of one datagram.
pub(super) struct Frame {
    connection: ConnectionId,
    /// Whether it is of the [second](SECOND) connection between its ends.
    is_second: bool,
    kind: Kind,
}

impl Frame {
    /// Reads its packet, which has left the processor's cache on its way. Many such reads in a row wait side by side.
    pub fn prefetch(&self) {
        if let Kind::Whole(Some(packet)) = &self.kind {
            std::hint::black_box((packet.padding, packet.messages.len(), packet.piece.is_some()));
        }
    }
}

enum Kind {
    /// The handshake: from the dialler, back, from the dialler, and back.
    Hello,
    Welcome,
    Finish,
    Done,
    /// A whole packet; `None` if its bytes do not parse.
    Whole(Option<Box<Packet>>),
    /// One of `count` parts. The packet rides with the first.
    Fragment {
        number: u32,
        count: u8,
        packet: Option<Box<Packet>>,
    },
    Twin(Box<TwinFrame>),
    Ack,
    Close,
    /// A `Hello` from a key that is not in the roster, which shows only after the `Welcome`.
    Stranger,
    Junk,
}

struct Handshake {
    id: ConnectionId,
    next_retry: Duration,
    wait: Duration,
    gives_up: Duration,
}

impl Handshake {
    fn new(id: ConnectionId, now: Duration) -> Self {
        Self { id, next_retry: now + FIRST_RETRY, wait: FIRST_RETRY, gives_up: now + DIAL_TIMEOUT }
    }
}

struct Connection {
    id: ConnectionId,
    heard: Duration,
    received: u32,
    partial: VecDeque<Partial>,
}

struct Partial {
    number: u32,
    missing: u8,
    packet: Option<Box<Packet>>,
}

/// Which flight of a handshake an end is repeating.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    Hello,
    Welcome,
    Finish,
}

/// One process's connections.
pub(super) struct Transport {
    me: u32,
    /// Whether every packet is turned into bytes and parsed again.
    through_bytes: bool,
    connections: FxHashMap<u32, Connection>,
    handshakes: BTreeMap<(u32, Phase), Handshake>,
    packets_split: u32,
    next_sweep: Duration,
    pub outgoing: Vec<Datagram>,
    /// What the engine must be told, in order.
    pub inputs: VecDeque<Input>,
    /// The frames about twins that have arrived.
    pub twin_frames: Vec<(PeerId, TwinFrame)>,
    /// Wire bytes that the engine has not been told of, by the peer whose connection needed them.
    pub overhead_bytes: BTreeMap<Option<PeerId>, usize>,
    /// How many of others' handshakes may be under way. At zero, no stranger gets any answer.
    pub affordable_handshakes: Option<usize>,
    pub is_behind_nat: bool,
}

impl Transport {
    pub fn new(me: usize, through_bytes: bool, now: Duration) -> Self {
        Self {
            me: me as u32,
            through_bytes,
            connections: FxHashMap::default(),
            handshakes: BTreeMap::new(),
            packets_split: 0,
            next_sweep: now + SWEEP,
            outgoing: Vec::new(),
            inputs: VecDeque::new(),
            twin_frames: Vec::new(),
            overhead_bytes: BTreeMap::new(),
            affordable_handshakes: None,
            is_behind_nat: false,
        }
    }

    pub fn connections(&self) -> usize {
        self.connections.len()
    }

    pub fn dial(&mut self, now: Duration, PeerId(peer): PeerId) {
        if !self.handshakes.contains_key(&(peer, Phase::Hello))
            && !self.connections.contains_key(&peer)
        {
            let id = ConnectionId { dialled_ms: now.as_millis() as u32, dialler: self.me };
            self.begin(now, peer, Phase::Hello, id);
        }
    }

    pub fn close(&mut self, PeerId(peer): PeerId) {
        self.handshakes.remove(&(peer, Phase::Hello));
        self.handshakes.remove(&(peer, Phase::Finish));
        if let Some(connection) = self.connections.remove(&peer) {
            self.signal(peer, connection.id, Kind::Close);
        }
    }

    /// A clean stop.
    pub fn close_all(&mut self) {
        let peers: Vec<_> = self.connections.keys().copied().collect();
        peers.into_iter().for_each(|peer| self.close(PeerId(peer)));
    }

    /// Sends a packet whose encoding has this length.
    pub fn send(&mut self, PeerId(peer): PeerId, packet: Packet, length: usize) {
        let Some(connection) = self.connections.get(&peer).map(|c| c.id) else { return };
        let packet = if self.through_bytes { reparsed(&packet, length) } else { Some(packet) };
        let mut packet = packet.map(Box::new);
        if length <= PACKET_BYTES {
            return self.emit(peer, length + FRAMING_BYTES, connection, Kind::Whole(packet));
        }
        let room = PACKET_BYTES - FRAGMENT_HEADER_BYTES;
        let count = length.div_ceil(room);
        self.packets_split += 1;
        *self.overhead_bytes.entry(Some(PeerId(peer))).or_default() +=
            count * (FRAMING_BYTES + FRAGMENT_HEADER_BYTES) - FRAMING_BYTES;
        for start in (0..length).step_by(room) {
            let bytes = room.min(length - start) + FRAGMENT_HEADER_BYTES + FRAMING_BYTES;
            let (number, packet) = (self.packets_split, packet.take());
            let kind = Kind::Fragment { number, count: count as u8, packet };
            self.emit(peer, bytes, connection, kind);
        }
    }

    pub fn send_twin(&mut self, peer: PeerId, frame: TwinFrame) {
        let Some(connection) = self.connections.get(&peer.0).map(|c| c.id) else { return };
        if self.affordable_handshakes != Some(0) {
            let wire_bytes = frame.encode().len() + FRAMING_BYTES;
            *self.overhead_bytes.entry(Some(peer)).or_default() += wire_bytes;
            self.emit(peer.0, wire_bytes, connection, Kind::Twin(Box::new(frame)));
        }
    }

    pub fn receive(
        &mut self,
        now: Duration,
        from: u32,
        Frame { connection: id, is_second, kind }: Frame,
    ) {
        let peer = if is_second { from | SECOND } else { from };
        let Some(connection) = self.connections.get_mut(&peer).filter(|known| known.id == id)
        else {
            return self.receive_unconnected(now, peer, id, kind);
        };
        connection.heard = now;
        match kind {
            Kind::Whole(_) | Kind::Fragment { .. } => {
                self.inputs.extend(connection.join(kind).map(|packet| match packet {
                    Some(packet) => Input::Packet(PeerId(peer), *packet),
                    None => Input::Malformed(PeerId(peer)),
                }));
                connection.received += 1;
                // Like the real transport, this one sends no extras that the cap cannot pay for.
                if connection.received.is_multiple_of(DATAGRAMS_PER_ACK)
                    && self.affordable_handshakes != Some(0)
                {
                    self.signal(peer, id, Kind::Ack);
                }
            }
            Kind::Twin(frame) => self.twin_frames.push((PeerId(peer), *frame)),
            Kind::Finish => self.signal(peer, id, Kind::Done),
            Kind::Done => _ = self.conclude(peer, Phase::Finish, id),
            Kind::Close => self.lose(peer),
            _ => {}
        }
    }

    /// Joins each peer's waiting packets into runs and hashes those, as a node does after each read of its socket.
    pub fn coalesce(&mut self, read_datagrams: Option<NonZeroUsize>) {
        let (mut inputs, most) =
            (std::mem::take(&mut self.inputs), read_datagrams.map_or(usize::MAX, usize::from));
        let reads = std::iter::from_fn(|| {
            (!inputs.is_empty()).then(|| Vec::from_iter(inputs.drain(..most.min(inputs.len()))))
        });
        self.inputs = Coalescing::of_reads(reads).into();
    }

    fn receive_unconnected(&mut self, now: Duration, peer: u32, id: ConnectionId, kind: Kind) {
        let is_welcomed = self.is_shaking(peer, Phase::Welcome, id);
        match kind {
            Kind::Hello if !self.may_welcome(0) || self.is_hidden_from(peer) => {}
            Kind::Stranger if !self.may_welcome(KEPT_FOR_VALIDATORS) => {}
            Kind::Whole(_) if self.affordable_handshakes == Some(0) => {}
            Kind::Hello if !is_welcomed => self.begin(now, peer, Phase::Welcome, id),
            Kind::Welcome if self.conclude(peer, Phase::Hello, id) => {
                self.establish(now, peer, id);
                self.begin(now, peer, Phase::Finish, id);
            }
            Kind::Finish if self.conclude(peer, Phase::Welcome, id) => {
                self.establish(now, peer, id);
                self.signal(peer, id, Kind::Done);
            }
            Kind::Close => _ = self.conclude(peer, Phase::Welcome, id),
            // A stateless reset: this end has closed the connection, or has restarted.
            Kind::Whole(_) if !is_welcomed => self.signal(peer, id, Kind::Close),
            Kind::Stranger => self.signal(peer, id, Kind::Welcome),
            _ => {}
        }
    }

    /// A NAT lets in only the nodes that this one is talking to.
    fn is_hidden_from(&self, peer: u32) -> bool {
        let other = peer ^ SECOND;
        self.is_behind_nat
            && !self.connections.contains_key(&other)
            && !self.handshakes.contains_key(&(other, Phase::Hello))
    }

    fn may_welcome(&self, kept: usize) -> bool {
        let pending = self.handshakes.keys().filter(|(_, phase)| *phase == Phase::Welcome);
        self.affordable_handshakes.is_none_or(|affordable| pending.count() + kept < affordable)
    }

    /// Sends a datagram that belongs to no connection: a stranger's first flight, or plain junk.
    pub fn make_noise(&mut self, peer: usize, is_handshake: bool) {
        let connection = ConnectionId { dialled_ms: u32::MAX, dialler: self.me };
        let kind = if is_handshake { Kind::Stranger } else { Kind::Junk };
        self.emit(peer as u32, NOISE_BYTES, connection, kind);
    }

    pub fn deadline(&self) -> Duration {
        let timers = self.handshakes.values().map(|shake| shake.next_retry.min(shake.gives_up));
        timers.fold(self.next_sweep, Duration::min)
    }

    pub fn run_timers(&mut self, now: Duration) {
        if now < self.deadline() {
            return;
        }
        let is_due = |_: &_, shake: &mut Handshake| shake.next_retry.min(shake.gives_up) <= now;
        let due: Vec<_> = self.handshakes.extract_if(.., is_due).collect();
        for ((peer, phase), mut shake) in due {
            if now < shake.gives_up {
                shake.wait *= 2;
                shake.next_retry = now + shake.wait;
                self.signal(peer, shake.id, phase.kind());
                self.handshakes.insert((peer, phase), shake);
            } else if phase == Phase::Hello {
                self.inputs.push_back(Input::Disconnected(PeerId(peer)));
            }
        }
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP;
            let idle = self.connections.extract_if(|_, link| now >= link.heard + IDLE_TIMEOUT);
            self.inputs.extend(idle.map(|(peer, _)| Input::Disconnected(PeerId(peer))));
        }
    }

    fn begin(&mut self, now: Duration, peer: u32, phase: Phase, id: ConnectionId) {
        self.handshakes.insert((peer, phase), Handshake::new(id, now));
        self.signal(peer, id, phase.kind());
    }

    fn is_shaking(&self, peer: u32, phase: Phase, id: ConnectionId) -> bool {
        self.handshakes.get(&(peer, phase)).is_some_and(|shake| shake.id == id)
    }

    fn conclude(&mut self, peer: u32, phase: Phase, id: ConnectionId) -> bool {
        self.is_shaking(peer, phase, id) && self.handshakes.remove(&(peer, phase)).is_some()
    }

    fn establish(&mut self, now: Duration, peer: u32, id: ConnectionId) {
        if let Some(old) = self.connections.get(&peer).map(|old| old.id) {
            // Of two dials that crossed, both ends keep the lower validator's.
            if self.me < peer && self.is_shaking(peer, Phase::Finish, old) {
                return self.signal(peer, id, Kind::Close);
            }
        }
        self.close(PeerId(peer));
        let connection = Connection { id, heard: now, received: 0, partial: VecDeque::new() };
        self.connections.insert(peer, connection);
        self.inputs.push_back(Input::Connected {
            peer: PeerId(peer),
            packet_bytes: PACKET_BYTES,
            version: *VERSIONS.end(),
        });
    }

    fn lose(&mut self, peer: u32) {
        self.handshakes.remove(&(peer, Phase::Finish));
        self.connections.remove(&peer);
        self.inputs.push_back(Input::Disconnected(PeerId(peer)));
    }

    fn signal(&mut self, peer: u32, connection: ConnectionId, kind: Kind) {
        let bytes = match kind {
            Kind::Hello => HELLO_BYTES,
            Kind::Welcome => WELCOME_BYTES,
            Kind::Finish => FINISH_BYTES,
            _ => BARE_BYTES,
        };
        let carrier = matches!(kind, Kind::Ack).then_some(PeerId(peer));
        *self.overhead_bytes.entry(carrier).or_default() += bytes;
        self.emit(peer, bytes, connection, kind);
    }

    fn emit(&mut self, peer: u32, wire_bytes: usize, connection: ConnectionId, kind: Kind) {
        let frame = Frame { connection, is_second: peer & SECOND != 0, kind };
        self.outgoing.push(Datagram { to: node_of(PeerId(peer)), wire_bytes, frame });
    }
}

impl Phase {
    fn kind(self) -> Kind {
        match self {
            Self::Hello => Kind::Hello,
            Self::Welcome => Kind::Welcome,
            Self::Finish => Kind::Finish,
        }
    }
}

impl Connection {
    /// What a datagram completes, if anything: a packet, or bytes that are not one.
    fn join(&mut self, kind: Kind) -> Option<Option<Box<Packet>>> {
        let (number, count, packet) = match kind {
            Kind::Whole(packet) => return Some(packet),
            Kind::Fragment { number, count, packet } => (number, count, packet),
            _ => return None,
        };
        let known = self.partial.iter().position(|partial| partial.number == number);
        let mut partial = known.and_then(|place| self.partial.remove(place)).unwrap_or(Partial {
            number,
            missing: count,
            packet: None,
        });
        partial.missing -= 1;
        partial.packet = partial.packet.or(packet);
        if partial.missing == 0 {
            return Some(partial.packet);
        }
        self.partial.truncate(MAX_PARTIAL - 1);
        self.partial.push_front(partial);
        None
    }
}

fn reparsed(packet: &Packet, length: usize) -> Option<Packet> {
    let mut bytes = Vec::with_capacity(length);
    packet.encode(&mut bytes);
    assert_eq!(bytes.len(), length, "a packet is charged for other than its length");
    Packet::decode(Bytes::from(bytes)).ok()
}

//! What each attack on the transport sends, and what it makes of the replies.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use quinn_proto::{Connection, ConnectionHandle, DatagramEvent, Endpoint, EndpointEvent};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use swell_node::QuicSettings;
use swell_protocol::{ChainId, SecretKey};

use crate::chain::Chain;
use crate::links::MAX_DATAGRAM_BYTES;

/// The oldest connection is abandoned when there are this many.
const MAX_CONNECTIONS: usize = 512;
/// The start of a QUIC version 1 Initial packet, up to the length of its connection id.
const INITIAL: [u8; 6] = [0xc0, 0, 0, 0, 1, 8];
/// The first byte of a packet after the handshake, and of a stateless reset.
const SHORT_HEADER: u8 = 0x40;
/// A probe of this length is answered with a reset that is a byte or two shorter.
const PROBE_BYTES: usize = 43;
/// A reset ends with a token of this length.
const TOKEN_BYTES: usize = 16;
/// As many tokens as one node has connection ids.
const MAX_TOKENS: usize = 1 << 16;
/// The path frames "has a datagram of one byte arrived?" and "none of 1,424 bytes has".
const QUESTION: &[u8] = &[0x81, 0, 1];
const NO: &[u8] = &[0x82, 5, 0x90];
/// So many questions fill one UDP datagram.
const QUESTIONS_PER_DATAGRAM: usize = 220;
/// How long the asker of questions waits before it dials a target again.
const REDIAL: Duration = Duration::from_millis(500);

type Datagrams = Vec<Vec<u8>>;

pub(super) trait Attack: Send {
    /// What to send to this target next.
    fn strike(&mut self, now: Instant, target: SocketAddr, rng: &mut ChaCha8Rng) -> Datagrams;

    /// The answers to a datagram, or `None` if the datagram is for the liar's own node.
    fn hear(&mut self, _now: Instant, _from: SocketAddr, _datagram: &[u8]) -> Option<Datagrams> {
        None
    }
}

/// Random bytes. Half of it looks enough like a handshake for the target to try to decrypt it.
pub(super) struct Junk;

impl Attack for Junk {
    fn strike(&mut self, _now: Instant, _target: SocketAddr, rng: &mut ChaCha8Rng) -> Datagrams {
        let mut bytes = vec![0; rng.random_range(1..=MAX_DATAGRAM_BYTES)];
        rng.fill(&mut bytes[..]);
        if let Some(start) = bytes.first_chunk_mut().filter(|_| rng.random()) {
            *start = INITIAL;
        }
        vec![bytes]
    }
}

/// Asks for a stateless reset for one connection id after another, and collects the tokens. Each
/// probe ends with a collected token, so that it is a forged reset if its id is in use.
#[derive(Default)]
pub(super) struct ResetTokens {
    next_ids: BTreeMap<SocketAddr, u16>,
    tokens: Vec<[u8; TOKEN_BYTES]>,
}

impl Attack for ResetTokens {
    fn strike(&mut self, _now: Instant, target: SocketAddr, rng: &mut ChaCha8Rng) -> Datagrams {
        let id = self.next_ids.entry(target).or_default();
        *id = id.wrapping_add(1);
        let mut probe = [&[SHORT_HEADER][..], &id.to_be_bytes()].concat();
        probe.resize(PROBE_BYTES - TOKEN_BYTES, 0);
        probe.extend(self.tokens.choose(rng).unwrap_or(&[0; TOKEN_BYTES]));
        vec![probe]
    }

    fn hear(&mut self, _now: Instant, _from: SocketAddr, datagram: &[u8]) -> Option<Datagrams> {
        if (PROBE_BYTES - 2..PROBE_BYTES).contains(&datagram.len())
            && self.tokens.len() < MAX_TOKENS
        {
            self.tokens.extend(datagram.last_chunk::<TOKEN_BYTES>());
        }
        None
    }
}

/// Handshakes without end. Half of them are seen through, and the rest leave the target waiting.
pub(super) struct Handshakes {
    /// With none, each handshake has a fresh key, which is not in the roster.
    key: Option<SecretKey>,
    client: Client,
}

impl Handshakes {
    pub fn new(key: Option<SecretKey>) -> Self {
        Self { key, client: Client::new() }
    }
}

impl Attack for Handshakes {
    fn strike(&mut self, now: Instant, target: SocketAddr, rng: &mut ChaCha8Rng) -> Datagrams {
        let key = self.key.clone().unwrap_or_else(|| SecretKey::from_bytes(rng.random()));
        let datagrams = self.client.dial(now, &key, target);
        if rng.random() {
            self.client.abandon(self.client.connections.len() - 1);
        }
        datagrams
    }

    fn hear(&mut self, now: Instant, from: SocketAddr, datagram: &[u8]) -> Option<Datagrams> {
        self.client.hear(now, from, datagram)
    }
}

/// Connects with a validator's key, claims a narrow path, and asks about the path without end.
pub(super) struct PathQuestions {
    key: SecretKey,
    client: Client,
    next_dials: BTreeMap<SocketAddr, Instant>,
}

impl PathQuestions {
    pub fn new(key: SecretKey) -> Self {
        Self { key, client: Client::new(), next_dials: BTreeMap::new() }
    }
}

impl Attack for PathQuestions {
    fn strike(&mut self, now: Instant, target: SocketAddr, _rng: &mut ChaCha8Rng) -> Datagrams {
        let Some(connection) = self.client.connection_to(target) else {
            let next_dial = self.next_dials.entry(target).or_insert(now);
            if now < *next_dial {
                return Vec::new();
            }
            *next_dial = now + REDIAL;
            return self.client.dial(now, &self.key, target);
        };
        for frame in [NO; 3].into_iter().chain([QUESTION; QUESTIONS_PER_DATAGRAM]) {
            // A question that does not fit is of no account.
            let _ = connection.datagrams().send(Bytes::from_static(frame), false);
        }
        transmit(now, connection)
    }

    /// The liar's node hears nothing, or its connections would replace the attack's.
    fn hear(&mut self, now: Instant, from: SocketAddr, datagram: &[u8]) -> Option<Datagrams> {
        let answers = self.client.hear(now, from, datagram);
        answers.or_else(|| self.next_dials.contains_key(&from).then(Vec::new))
    }
}

/// A QUIC client beside the liar's node. Their connection ids differ in length.
struct Client {
    endpoint: Endpoint,
    /// The oldest is first.
    connections: VecDeque<(ConnectionHandle, Connection)>,
}

impl Client {
    fn new() -> Self {
        let endpoint = Endpoint::new(Arc::default(), None, false, None);
        Self { endpoint, connections: VecDeque::new() }
    }

    fn dial(&mut self, now: Instant, key: &SecretKey, target: SocketAddr) -> Datagrams {
        if self.connections.len() == MAX_CONNECTIONS {
            self.abandon(0);
        }
        let config = QuicSettings::new(&ChainId::named(Chain::NAME), key).client(target);
        let (handle, mut connection) =
            self.endpoint.connect(now, config, target, "swell").expect("the address is valid");
        let datagrams = transmit(now, &mut connection);
        self.connections.push_back((handle, connection));
        datagrams
    }

    fn abandon(&mut self, place: usize) {
        if let Some((handle, _)) = self.connections.remove(place) {
            self.endpoint.handle_event(handle, EndpointEvent::drained());
        }
    }

    /// The newest connection to this target, if it is up.
    fn connection_to(&mut self, target: SocketAddr) -> Option<&mut Connection> {
        let mut newest_first = self.connections.iter_mut().rev().map(|(_, connection)| connection);
        let newest = newest_first.find(|connection| connection.remote_address() == target)?;
        (!newest.is_handshaking() && !newest.is_closed()).then_some(newest)
    }

    /// Carries on the connection that a datagram belongs to, if there is one.
    fn hear(&mut self, now: Instant, from: SocketAddr, datagram: &[u8]) -> Option<Datagrams> {
        let datagram = BytesMut::from(datagram);
        let event = self.endpoint.handle(now, from, None, None, datagram, &mut Vec::new());
        let DatagramEvent::ConnectionEvent(handle, event) = event? else { return None };
        let (_, connection) = self.connections.iter_mut().find(|(known, _)| *known == handle)?;
        connection.handle_event(event);
        while connection.poll().is_some() || connection.datagrams().recv().is_some() {}
        Some(transmit(now, connection))
    }
}

fn transmit(now: Instant, connection: &mut Connection) -> Datagrams {
    let next = || {
        let mut datagram = Vec::new();
        connection.poll_transmit(now, 1, &mut datagram).map(|_| datagram)
    };
    std::iter::from_fn(next).collect()
}

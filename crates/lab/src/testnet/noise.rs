//! Attacks on the transport: junk datagrams, and handshakes by strangers.
//!
//! They are made in a liar's socket, so they spend its uplink and its targets' downlinks. They also
//! come from an address that is in the roster, which is the harder case for the target.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use quinn_proto::{Connection, ConnectionHandle, DatagramEvent, Endpoint, EndpointEvent};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swell_node::{Burst, QuicSettings, Route, Socket};
use swell_protocol::{ChainId, SecretKey};

use super::setup::Setup;
use crate::chain::Chain;
use crate::links::{HEADER_BYTES, MAX_DATAGRAM_BYTES};
use crate::plan::Behaviour;

/// The share of its uplink that a liar spends on noise, as in the simulator.
const UPLINK_SHARE: f64 = 0.25;
/// A liar that was frozen does not make up for more than this.
const MAX_ARREARS: Duration = Duration::from_millis(20);
/// The oldest handshake is abandoned when this many are under way.
const MAX_HANDSHAKES: usize = 512;
/// The first byte of a QUIC packet has this bit during the handshake.
const LONG_HEADER: u8 = 0x80;
/// The start of a QUIC version 1 Initial packet, up to the length of its connection id.
const INITIAL: [u8; 6] = [0xc0, 0, 0, 0, 1, 8];

/// A socket that also makes noise.
struct Noisy {
    socket: Box<dyn Socket>,
    targets: Vec<SocketAddr>,
    bytes_per_s: f64,
    next: Instant,
    rng: ChaCha8Rng,
    strangers: Option<Strangers>,
}

/// Adds noise to a validator's socket, if the plan says that it makes any.
pub fn wrap(socket: Box<dyn Socket>, setup: &Setup, index: usize) -> Box<dyn Socket> {
    let validator = &setup.plan.validators[index];
    let Some(adversary) = &validator.adversary else { return socket };
    let strangers = match adversary.behaviour {
        Behaviour::JunkUdp => None,
        Behaviour::StrangerHandshakes => Some(Strangers {
            endpoint: Endpoint::new(Arc::default(), None, false, None),
            handshakes: VecDeque::new(),
        }),
        _ => return socket,
    };
    let targets = (0..setup.plan.validators.len()).filter(|&v| v != index && adversary.attacks(v));
    let targets: Vec<_> = targets.map(|target| setup.address(target)).collect();
    if targets.is_empty() {
        return socket;
    }
    let bytes_per_s = UPLINK_SHARE * validator.link.up_bps as f64 / 8.0 / setup.stretch;
    let rng = ChaCha8Rng::from_seed(blake3::derive_key("swell lab noise", &validator.key_seed));
    Box::new(Noisy { socket, targets, bytes_per_s, next: Instant::now(), rng, strangers })
}

/// Random bytes. Half of it looks enough like a handshake for the target to try to decrypt it.
fn junk(rng: &mut impl Rng) -> Vec<u8> {
    let mut bytes = vec![0; rng.random_range(1..=MAX_DATAGRAM_BYTES)];
    rng.fill(&mut bytes[..]);
    if let Some(start) = bytes.first_chunk_mut().filter(|_| rng.random()) {
        *start = INITIAL;
    }
    bytes
}

struct Strangers {
    endpoint: Endpoint,
    handshakes: VecDeque<(ConnectionHandle, Connection)>,
}

impl Strangers {
    /// Begins a handshake under a fresh key, and gives its first datagram. Half of the strangers
    /// see theirs through, and the rest leave the target waiting.
    fn knock(&mut self, now: Instant, target: SocketAddr, rng: &mut impl Rng) -> Vec<u8> {
        let key = SecretKey::from_bytes(rng.random());
        let config = QuicSettings::new(&ChainId::named(Chain::NAME), &key).client(target);
        let (handle, mut connection) =
            self.endpoint.connect(now, config, target, "swell").expect("the address is valid");
        let mut datagram = Vec::new();
        let _ = connection.poll_transmit(now, 1, &mut datagram);
        self.handshakes.push_back((handle, connection));
        let abandoned = match rng.random() {
            true => self.handshakes.pop_back(),
            false if self.handshakes.len() > MAX_HANDSHAKES => self.handshakes.pop_front(),
            false => None,
        };
        if let Some((handle, _)) = abandoned {
            self.endpoint.handle_event(handle, EndpointEvent::drained());
        }
        datagram
    }

    /// Carries on the handshake that a datagram belongs to, if there is one.
    fn hear(&mut self, now: Instant, route: Route, datagram: BytesMut) -> Option<Vec<Vec<u8>>> {
        let event = self.endpoint.handle(now, route.remote, None, None, datagram, &mut Vec::new());
        let DatagramEvent::ConnectionEvent(handle, event) = event? else { return None };
        let (_, connection) = self.handshakes.iter_mut().find(|(known, _)| *known == handle)?;
        connection.handle_event(event);
        let reply = || {
            let mut datagram = Vec::new();
            connection.poll_transmit(now, 1, &mut datagram).map(|_| datagram)
        };
        Some(std::iter::from_fn(reply).collect())
    }
}

impl Noisy {
    /// Sends a datagram, and puts off the next by its share of the rate.
    fn emit(&mut self, now: Instant, remote: SocketAddr, bytes: &[u8]) {
        let route = Route { remote, local_ip: None };
        // Noise that is lost is of no account.
        let _ = self.socket.send(now, Burst { route, bytes, segment_bytes: bytes.len().max(1) });
        self.next +=
            Duration::from_secs_f64((bytes.len() + HEADER_BYTES) as f64 / self.bytes_per_s);
    }
}

impl Socket for Noisy {
    fn fd(&self) -> BorrowedFd<'_> {
        self.socket.fd()
    }

    fn local_addr(&self) -> SocketAddr {
        self.socket.local_addr()
    }

    fn max_segments(&self) -> usize {
        self.socket.max_segments()
    }

    fn send(&mut self, now: Instant, burst: Burst<'_>) -> io::Result<()> {
        self.socket.send(now, burst)
    }

    fn receive(&mut self, now: Instant, deliver: &mut dyn FnMut(Route, BytesMut)) -> bool {
        let mut replies = Vec::new();
        let more = self.socket.receive(now, &mut |route, datagram| {
            let is_handshake = datagram.first().is_some_and(|first| first & LONG_HEADER != 0);
            let strangers = self.strangers.as_mut().filter(|_| is_handshake);
            match strangers.and_then(|strangers| strangers.hear(now, route, datagram.clone())) {
                Some(datagrams) => replies.extend(datagrams.into_iter().map(|d| (route.remote, d))),
                None => deliver(route, datagram),
            }
        });
        replies.iter().for_each(|(remote, datagram)| self.emit(now, *remote, datagram));
        more
    }

    fn flush(&mut self, now: Instant) {
        self.next = self.next.max(now - MAX_ARREARS);
        while self.next <= now {
            let target = self.targets[self.rng.random_range(0..self.targets.len())];
            let datagram = match &mut self.strangers {
                Some(strangers) => strangers.knock(now, target, &mut self.rng),
                None => junk(&mut self.rng),
            };
            self.emit(now, target, &datagram);
        }
        self.socket.flush(now);
    }

    fn next_due(&self) -> Option<Instant> {
        Some(self.socket.next_due().map_or(self.next, |due| due.min(self.next)))
    }
}

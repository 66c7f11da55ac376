//! Attacks on the transport: junk, handshakes, path questions and forged resets.
//!
//! They are made in a liar's socket, so they spend its uplink and its targets' downlinks. They also
//! come from an address that is in the roster, which is the harder case for the target.

mod attacks;

use std::io;
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swell_node::{Burst, Route, Socket};
use swell_protocol::SecretKey;

use self::attacks::{Attack, Handshakes, Junk, PathQuestions, ResetTokens};
use super::setup::Setup;
use crate::links::HEADER_BYTES;
use crate::plan::Behaviour;

/// The share of its uplink that a liar spends on noise, as in the simulator.
const UPLINK_SHARE: f64 = 0.25;
/// A liar that was frozen does not make up for more than this.
const MAX_ARREARS: Duration = Duration::from_millis(20);
/// How long it waits when an attack has nothing to send to a target.
const PAUSE: Duration = Duration::from_micros(200);

/// A socket that also makes noise.
struct Noisy {
    socket: Box<dyn Socket>,
    targets: Vec<SocketAddr>,
    bytes_per_s: f64,
    next: Instant,
    rng: ChaCha8Rng,
    attack: Box<dyn Attack>,
}

/// Adds noise to a validator's socket, if the plan says that it makes any.
pub fn wrap(socket: Box<dyn Socket>, setup: &Setup, index: usize) -> Box<dyn Socket> {
    let validator = &setup.plan.validators[index];
    let Some(adversary) = &validator.adversary else { return socket };
    let key = SecretKey::from_bytes(validator.key_seed);
    let attack: Box<dyn Attack> = match adversary.behaviour {
        Behaviour::JunkUdp => Box::new(Junk),
        Behaviour::StrangerHandshakes => Box::new(Handshakes::new(None)),
        Behaviour::HandshakeChurn => Box::new(Handshakes::new(Some(key))),
        Behaviour::PathQuestions => Box::new(PathQuestions::new(key)),
        Behaviour::ResetTokens => Box::<ResetTokens>::default(),
        _ => return socket,
    };
    let targets = (0..setup.plan.validators.len()).filter(|&v| v != index && adversary.attacks(v));
    let targets: Vec<_> = targets.map(|target| setup.address(target)).collect();
    if targets.is_empty() {
        return socket;
    }
    let bytes_per_s = UPLINK_SHARE * validator.link.up_bps as f64 / 8.0 / setup.stretch;
    let rng = ChaCha8Rng::from_seed(blake3::derive_key("swell lab noise", &validator.key_seed));
    Box::new(Noisy { socket, targets, bytes_per_s, next: Instant::now(), rng, attack })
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
        let more = self.socket.receive(now, &mut |route, datagram| match self.attack.hear(
            now,
            route.remote,
            &datagram,
        ) {
            Some(datagrams) => replies.extend(datagrams.into_iter().map(|d| (route.remote, d))),
            None => deliver(route, datagram),
        });
        replies.iter().for_each(|(remote, datagram)| self.emit(now, *remote, datagram));
        more
    }

    fn flush(&mut self, now: Instant) {
        self.next = self.next.max(now - MAX_ARREARS);
        while self.next <= now {
            let target = self.targets[self.rng.random_range(0..self.targets.len())];
            let datagrams = self.attack.strike(now, target, &mut self.rng);
            if datagrams.is_empty() {
                self.next += PAUSE;
            }
            datagrams.iter().for_each(|datagram| self.emit(now, target, datagram));
        }
        self.socket.flush(now);
    }

    fn next_due(&self) -> Option<Instant> {
        Some(self.socket.next_due().map_or(self.next, |due| due.min(self.next)))
    }

    fn sleep_until(&mut self, until: Instant) -> Instant {
        self.socket.sleep_until(until.min(self.next))
    }
}

//! A real sentry on the loopback, with plain sockets as its tenants and their peers.

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use swell_protocol::SecretKey;
use swell_protocol::wire::Field;

use super::Sentry;
use super::format::{Cookie, Header, Message, statement};

/// It has the form of a short packet of QUIC's, which a stranger may send.
const SHORT: &[u8] = &[0x40; 30];
/// A sealed datagram, which only an admitted peer may send.
const SEALED: &[u8] = &[0; 1464];

fn key(nth: u8) -> SecretKey {
    SecretKey::from_bytes([nth; 32])
}

struct Running(SocketAddr, Arc<AtomicBool>);

impl Running {
    fn new() -> Self {
        let sentry = Sentry::bind(([127, 0, 0, 1], 0).into(), key(1).public()).unwrap();
        let (address, stop) = (sentry.local_addr(), Arc::new(AtomicBool::new(false)));
        let running = Self(address, stop.clone());
        std::thread::spawn(move || sentry.run(&stop));
        running
    }

    fn host(&self) -> Host {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        Host { socket, sentry: self.0, cookie: Cookie::default() }
    }

    fn tenant(&self) -> Host {
        let mut host = self.host();
        host.prove(1, self.0);
        assert!(matches!(host.ping(false), Message::Pong { .. }));
        host
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.1.store(true, Relaxed);
    }
}

struct Host {
    socket: UdpSocket,
    sentry: SocketAddr,
    cookie: Cookie,
}

impl Host {
    fn address(&self) -> SocketAddr {
        self.socket.local_addr().unwrap()
    }

    fn send(&self, datagram: &[u8]) {
        self.socket.send_to(datagram, self.sentry).unwrap();
    }

    fn send_to(&self, peer: &Self, is_side: bool, datagram: &[u8]) {
        let mut wrapped = Vec::new();
        Header { peer: peer.address(), is_side, is_stranger: false }.write(&mut wrapped);
        self.send(&[&wrapped, datagram].concat());
    }

    fn receive(&self) -> (SocketAddr, Vec<u8>) {
        let mut buffer = [0; 2000];
        let (length, from) = self.socket.recv_from(&mut buffer).unwrap();
        (from, buffer[..length].into())
    }

    fn message(&self) -> Message {
        Message::parse(&self.receive().1).unwrap()
    }

    fn ping(&self, is_standby: bool) -> Message {
        self.send(&Message::Ping { nonce: [1; 8], cookie: self.cookie, is_standby }.encoded());
        self.message()
    }

    fn prove(&mut self, with_key: u8, sentry: SocketAddr) -> Message {
        let Message::Challenge { cookie, .. } = self.ping(false) else { panic!("no challenge") };
        let signature = key(with_key).sign(&statement(&cookie, sentry));
        let proof = Message::Proof { cookie, sentry, signature };
        self.cookie = cookie;
        self.send(&proof.encoded());
        proof
    }
}

#[test]
fn a_sentry_obeys_only_a_host_that_proves_the_key_for_this_sentry_from_its_own_address() {
    let sentry = Running::new();
    let (peer, mut host, mut tenant) = (sentry.host(), sentry.host(), sentry.host());
    host.prove(2, sentry.0);
    assert!(matches!(host.message(), Message::Refusal { has_key: false, .. }));
    host.prove(1, ([127, 0, 0, 2], sentry.0.port()).into());
    assert!(matches!(host.message(), Message::Refusal { has_key: true, .. }));
    host.send(&tenant.prove(1, sentry.0).encoded());
    host.cookie = tenant.cookie;
    assert!(matches!(host.ping(false), Message::Challenge { .. }), "a replayed proof counts");
    host.send_to(&peer, false, b"from another");
    host.ping(false);
    tenant.send_to(&peer, false, b"from the tenant");
    assert_eq!(peer.receive(), (sentry.0, b"from the tenant".into()));
}

#[test]
fn a_stranger_gets_no_more_than_a_handshake_through_until_the_tenant_has_admitted_it() {
    let sentry = Running::new();
    let (tenant, peer) = (sentry.tenant(), sentry.host());
    let header = Header { peer: peer.address(), is_side: false, is_stranger: false };
    [SEALED, SHORT].into_iter().for_each(|datagram| peer.send(datagram));
    assert_eq!(Header::split(&tenant.receive().1), Some((header, SHORT)));
    tenant.send_to(&peer, false, SHORT);
    peer.receive();
    peer.send(SEALED);
    let wrapped = tenant.receive().1;
    assert_eq!(Header::split(&wrapped), Some((header, SEALED)));
    assert!(wrapped.len() + 28 <= 1500);
}

#[test]
fn peers_see_two_processes_of_the_key_at_two_addresses() {
    let sentry = Running::new();
    let (first, second, peer) = (sentry.tenant(), sentry.tenant(), sentry.host());
    second.send_to(&peer, false, b"by the sentry's port");
    second.send_to(&peer, true, b"by its own");
    let (side, datagram) = peer.receive();
    assert!(side != sentry.0 && datagram == b"by its own");
    peer.socket.send_to(SEALED, side).unwrap();
    assert!(Header::split(&second.receive().1).is_some_and(|it| it.0.is_side));
    assert!(matches!(first.ping(true), Message::Pong { has_port: true, .. }));
    assert!(matches!(second.ping(false), Message::Pong { has_port: true, .. }));
    assert!(matches!(first.ping(true), Message::Pong { has_port: false, .. }));
}

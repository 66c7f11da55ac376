//! The network that the transport's tests run on: a delay, random loss and an MTU.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use bytes::BytesMut;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swell_protocol::live::Input;
use swell_protocol::wire::Packet;
use swell_protocol::{ChainId, Epoch, PeerId, Roster, SecretKey, Time, Validator};

use crate::clock::Now;
use crate::transport::quic::{QuicSettings, header_bytes};
use crate::transport::version::VERSION;
use crate::transport::{Kind, Transport, TransportCounters};
use crate::{Burst, Route, Socket, ValidatorSet};

const STEP: Duration = Duration::from_millis(1);

#[derive(Debug, PartialEq, Eq)]
pub enum Heard {
    Connected(usize),
    Disconnected(usize),
    Packet(usize, Packet),
}

pub struct Conditions {
    pub delay: Duration,
    pub loss: f64,
    /// The share of sealed datagrams that is lost, in place of `loss`.
    pub sealed_loss: Option<f64>,
    /// Longer IP packets are dropped silently.
    pub mtu: usize,
    /// If set, `mtu` applies only to what this address sends.
    pub mtu_only_from: Option<SocketAddr>,
    /// If set, the sender's kernel knows `mtu` and refuses a whole burst that exceeds it.
    pub mtu_is_known: bool,
    /// The most datagrams in a burst.
    pub segments: usize,
    /// An address, and the one under which a NAT shows it.
    pub moved: Option<(SocketAddr, SocketAddr)>,
    random: ChaCha8Rng,
    /// When each is due, from where, to where.
    flying: VecDeque<(Instant, SocketAddr, SocketAddr, Vec<u8>)>,
}

pub struct Network {
    conditions: Arc<Mutex<Conditions>>,
    epoch: Arc<Epoch>,
    nodes: Vec<(Transport, Vec<Heard>)>,
    pub now: Now,
    /// How far node 1's clock is ahead of that.
    pub lead: Duration,
    ipv6: bool,
    /// What the protocol would believe that all nodes have sent.
    pub accounted_bytes: u64,
    /// The part of that which was reported as overhead.
    pub overhead_bytes: u64,
    /// What has arrived at addresses where no node runs.
    arrived: HashMap<SocketAddr, Vec<Vec<u8>>>,
    cap: Option<Cap>,
    /// The overhead that was reported with a peer.
    pub peer_overhead_bytes: u64,
}

/// The bucket from which a proposer's protocol pays for overhead, in bytes.
struct Cap {
    balance: i64,
    lowest: i64,
}

impl Cap {
    const BURST: i64 = 50_000;
    const PER_STEP: i64 = 25;

    /// Lets a step pass, and gives the handshakes that are then affordable.
    fn refill(&mut self) -> usize {
        self.lowest = self.lowest.min(self.balance);
        self.balance = (self.balance + Self::PER_STEP).min(Self::BURST);
        self.balance.max(0) as usize / 6500
    }
}

pub fn address(node: usize, ipv6: bool) -> SocketAddr {
    match ipv6 {
        true => (Ipv6Addr::from(0xfd << 120 | node as u128), 7400).into(),
        false => (Ipv4Addr::from(127 << 24 | (node as u32 + 1)), 7400).into(),
    }
}

pub fn key(node: usize) -> SecretKey {
    let mut seed = [node as u8; 32];
    seed[0] ^= (node >> 8) as u8;
    SecretKey::from_bytes(seed)
}

impl Network {
    pub fn new(nodes: usize) -> Self {
        Self::with_family(nodes, false)
    }

    pub fn with_family(nodes: usize, ipv6: bool) -> Self {
        Self::build(nodes, nodes, ipv6)
    }

    /// A network in which only the first `nodes` of the roster's validators run.
    pub fn with_roster(nodes: usize, validators: usize) -> Self {
        Self::build(nodes, validators, false)
    }

    fn build(nodes: usize, validators: usize, ipv6: bool) -> Self {
        let validator = |node| Validator {
            key: key(node).public(),
            address: None,
            stake: 1,
            up_mbps: Some(10.0),
            down_mbps: Some(10.0),
            region: None,
        };
        let roster = Roster::new((0..validators).map(validator).collect()).unwrap();
        let conditions = Conditions {
            delay: Duration::from_millis(20),
            loss: 0.0,
            sealed_loss: None,
            mtu: 1500,
            mtu_only_from: None,
            mtu_is_known: false,
            segments: 64,
            moved: None,
            random: ChaCha8Rng::seed_from_u64(0),
            flying: VecDeque::new(),
        };
        let mut network = Self {
            conditions: Arc::new(Mutex::new(conditions)),
            epoch: Arc::new(ValidatorSet::new(0, roster, [0; 32]).into_epoch(None)),
            nodes: Vec::new(),
            now: Now { real: Instant::now(), time: Time::ZERO },
            lead: Duration::ZERO,
            ipv6,
            accounted_bytes: 0,
            overhead_bytes: 0,
            arrived: HashMap::new(),
            cap: None,
            peer_overhead_bytes: 0,
        };
        network.nodes = (0..nodes).map(|n| (network.start(n, "test", n), Vec::new())).collect();
        network
    }

    fn start(&self, node: usize, chain: &str, with_key: usize) -> Transport {
        self.start_with(node, with_key, QuicSettings::new(&ChainId::named(chain), &key(with_key)))
    }

    fn start_with(&self, node: usize, with_key: usize, settings: QuicSettings) -> Transport {
        let port = Port(address(node, self.ipv6), self.conditions.clone(), io::stdin());
        let mut transport =
            Transport::with_settings(key(with_key).public(), settings, Box::new(port));
        let nodes = 0..self.epoch.roster().validators().len();
        transport.admit(vec![self.epoch.clone()], nodes.map(|n| address(n, self.ipv6)).collect());
        transport
    }

    /// Replaces a node by one on a real socket, and gives its address.
    pub fn bind(&mut self, node: usize) -> SocketAddr {
        let socket = Box::new(crate::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap());
        let mut transport =
            Transport::new(&ChainId::named("test"), &key(node), Kind::Validator, socket);
        transport.admit(vec![self.epoch.clone()], Default::default());
        self.nodes[node].0 = transport;
        self.transport(node).socket().local_addr()
    }

    /// Replaces a node, without a goodbye, by one on this chain and with that node's key.
    pub fn restart(&mut self, node: usize, chain: &str, with_key: usize) {
        self.nodes[node].0 = self.start(node, chain, with_key);
    }

    /// Replaces a node by one of this wire version and kind.
    pub fn replace(&mut self, node: usize, version: u8, kind: Kind) {
        let settings = QuicSettings::speaking(&ChainId::named("test"), &key(node), version, kind);
        self.nodes[node].0 = self.start_with(node, node, settings);
    }

    /// From now on the node takes every address for one that is not in the roster.
    pub fn unlist_addresses(&mut self, node: usize) {
        let epochs = vec![self.epoch.clone()];
        self.transport(node).admit(epochs, Default::default());
    }

    /// From now on the node's roster has only the first `validators`, and it takes one follower. The
    /// other nodes restart as followers.
    pub fn shorten_roster(&mut self, node: usize, validators: usize) {
        (validators..self.nodes.len()).for_each(|n| self.replace(n, VERSION, Kind::Follower));
        let roster = Roster::new(self.epoch.roster().validators()[..validators].to_vec()).unwrap();
        let epoch = Arc::new(ValidatorSet::new(0, roster, [0; 32]).into_epoch(None));
        self.transport(node).places = crate::Places::new(&[], Some(1), false);
        self.transport(node).admit(vec![epoch], Default::default());
    }

    /// From now on the node's roster has only its first validator, and it names this follower.
    pub fn name_follower(&mut self, node: usize, follower: usize) {
        self.shorten_roster(node, 1);
        let followers = vec![key(follower).public()];
        let transport = self.transport(node);
        transport.places = crate::Places::new(&followers, None, false);
        transport.admit(transport.epochs.clone(), Default::default());
    }

    /// The most handshakes that the real protocol affords while its upload is capped.
    pub fn affordable_while_publishing(&self) -> usize {
        use swell_protocol::{Config, Engine, Swarm};
        let config = Config::new(ChainId::named("test"), key(999), [0; 32]);
        let mut swarm = Swarm::new(config, Default::default(), self.epoch.clone(), 0, Time::ZERO);
        swarm.handle(Time::ZERO, Input::Publishing { slot: 0, block_bytes: 1 }.into());
        swarm.live().affordable_handshakes().unwrap()
    }

    pub fn conditions(&self) -> MutexGuard<'_, Conditions> {
        self.conditions.lock().unwrap()
    }

    pub fn reseed(&self, seed: u64) {
        self.conditions().random = ChaCha8Rng::seed_from_u64(seed);
    }

    pub fn now(&self) -> Now {
        self.now
    }

    pub fn transport(&mut self, node: usize) -> &mut Transport {
        &mut self.nodes[node].0
    }

    pub fn counters(&self, node: usize) -> TransportCounters {
        self.nodes[node].0.counters()
    }

    pub fn take_heard(&mut self, node: usize) -> Vec<Heard> {
        std::mem::take(&mut self.nodes[node].1)
    }

    pub fn dial(&mut self, from: usize, to: usize) {
        let address = address(to, self.ipv6);
        self.nodes[from].0.dial(PeerId(to as u32), key(to).public(), address);
    }

    pub fn send(&mut self, from: usize, to: usize, packet: &Packet) {
        self.accounted_bytes += packet.wire_bytes() as u64;
        self.nodes[from].0.send(PeerId(to as u32), packet.clone());
    }

    /// A well-formed start of a handshake, which its sender will never finish.
    pub fn first_packet(&self) -> Vec<u8> {
        let settings = QuicSettings::new(&ChainId::named("test"), &key(2000));
        let (now, to) = (self.now.real, address(0, false));
        let (_, mut dial) = settings.endpoint().connect(now, settings.client(to), to).unwrap();
        let mut packet = Vec::new();
        assert!(dial.poll_transmit(now, 1, &mut packet).is_some());
        packet
    }

    pub fn inject(&self, from: SocketAddr, to: usize, bytes: Vec<u8>) {
        let mut conditions = self.conditions();
        let due = self.now.real + conditions.delay;
        conditions.flying.push_back((due, from, address(to, self.ipv6), bytes));
    }

    /// The datagrams that are on their way to this address.
    pub fn flying_to(&self, address: SocketAddr) -> Vec<Vec<u8>> {
        let conditions = self.conditions();
        let theirs = conditions.flying.iter().filter(|(_, _, to, _)| *to == address);
        theirs.map(|(.., bytes)| bytes.clone()).collect()
    }

    /// Loses every datagram that is on its way.
    pub fn lose_flying(&self) {
        self.conditions().flying.clear();
    }

    /// The datagrams that have reached an address where no node runs.
    pub fn take_arrived(&mut self, address: SocketAddr) -> Vec<Vec<u8>> {
        self.arrived.remove(&address).unwrap_or_default()
    }

    /// From now on, node 0 pays for its overhead as a proposer does.
    pub fn cap_upload(&mut self) {
        self.cap = Some(Cap { balance: Cap::BURST, lowest: Cap::BURST });
    }

    /// The least that node 0 has had left since its upload was capped.
    pub fn lowest_balance(&self) -> i64 {
        self.cap.as_ref().unwrap().lowest
    }

    pub fn run(&mut self, span: Duration) {
        for _ in 0..span.as_millis() {
            for (node, (transport, heard)) in self.nodes.iter_mut().enumerate() {
                let mut cap = self.cap.as_mut().filter(|_| node == 0);
                if let Some(cap) = &mut cap {
                    transport.limit_handshakes(Some(cap.refill()));
                }
                let now =
                    Now { time: self.now.time + self.lead * u32::from(node == 1), ..self.now };
                transport.receive(now, usize::MAX);
                transport.flush(now);
                // Virtual time stands still while helpers work.
                while transport.helpers.is_active() {
                    std::thread::yield_now();
                    if transport.helpers.is_reading() {
                        transport.receive(now, usize::MAX);
                    }
                    transport.flush(now);
                }
                while let Some(input) = transport.poll_overhead().or_else(|| transport.poll_input())
                {
                    match input {
                        Input::Connected { peer, version, .. } => {
                            heard.push(Heard::Connected(peer.index()));
                            assert_eq!(version, VERSION);
                        }
                        Input::Disconnected(peer) => heard.push(Heard::Disconnected(peer.index())),
                        Input::Packet(peer, mut packet) => {
                            packet.piece.iter_mut().for_each(|piece| piece.hashed = None);
                            heard.push(Heard::Packet(peer.index(), packet))
                        }
                        Input::Run(peer, run) => {
                            heard.extend(run.into_packets().map(|mut packet| {
                                packet.piece.iter_mut().for_each(|piece| piece.hashed = None);
                                Heard::Packet(peer.index(), packet)
                            }));
                        }
                        Input::Overhead { peer, wire_bytes } => {
                            self.peer_overhead_bytes += peer.map_or(0, |_| wire_bytes as u64);
                            self.accounted_bytes += wire_bytes as u64;
                            self.overhead_bytes += wire_bytes as u64;
                            if let Some(cap) = &mut cap {
                                cap.balance -= wire_bytes as i64;
                            }
                        }
                        Input::Newcomer(..) | Input::ServesStrangers(_) => {}
                        other => panic!("unexpected {other:?}"),
                    }
                }
            }
            let now = self.now.real;
            self.conditions.lock().unwrap().flying.retain_mut(|(due, _, to, bytes)| {
                if *due <= now && (0..self.nodes.len()).all(|n| address(n, self.ipv6) != *to) {
                    self.arrived.entry(*to).or_default().push(std::mem::take(bytes));
                }
                *due > now
            });
            self.now = Now { real: now + STEP, time: self.now.time + STEP };
        }
    }
}

/// One node's place on the network. Nothing here sleeps, so any descriptor will do.
struct Port(SocketAddr, Arc<Mutex<Conditions>>, io::Stdin);

impl Socket for Port {
    fn fd(&self) -> BorrowedFd<'_> {
        self.2.as_fd()
    }

    fn local_addr(&self) -> SocketAddr {
        self.0
    }

    fn try_clone(&self) -> Option<Box<dyn Socket>> {
        Some(Box::new(Self(self.0, self.1.clone(), io::stdin())))
    }

    fn max_segments(&self) -> usize {
        self.1.lock().unwrap().segments
    }

    fn send(&mut self, now: Instant, burst: Burst<'_>) -> io::Result<()> {
        let conditions = &mut *self.1.lock().unwrap();
        let is_limited = conditions.mtu_only_from.is_none_or(|from| from == self.0);
        let mtu = if is_limited { conditions.mtu } else { 1500 };
        let fits = |bytes| bytes + usize::from(header_bytes(self.0)) <= mtu;
        if conditions.mtu_is_known && !fits(burst.segment_bytes) {
            return Err(io::Error::from_raw_os_error(libc::EMSGSIZE));
        }
        for datagram in burst.bytes.chunks(burst.segment_bytes) {
            let loss =
                conditions.sealed_loss.filter(|_| datagram[0] < 0x40).unwrap_or(conditions.loss);
            if fits(datagram.len()) && !conditions.random.random_bool(loss) {
                let due = now + conditions.delay;
                let (from, to) = match conditions.moved {
                    Some((inner, outer)) if self.0 == inner => (outer, burst.route.remote),
                    Some((inner, outer)) if burst.route.remote == outer => (self.0, inner),
                    Some((inner, _)) if burst.route.remote == inner => continue,
                    _ => (self.0, burst.route.remote),
                };
                conditions.flying.push_back((due, from, to, datagram.into()));
            }
        }
        Ok(())
    }

    fn receive(&mut self, now: Instant, deliver: &mut dyn FnMut(Route, BytesMut)) -> bool {
        for (due, from, to, bytes) in &self.1.lock().unwrap().flying {
            if *due <= now && *to == self.0 {
                deliver(Route { remote: *from, local_ip: None }, bytes[..].into());
            }
        }
        false
    }
}

//! A lying validator, or follower, that speaks real QUIC to stock nodes, on loopback only, for a bounded time.
//!
//! The scripts beside it take it from $LIAR.
//!
//!   liar ROSTER KEY[,KEY..] SECONDS MODE ARGS..
//!
//! Each key listens on its roster address, and dials the validators in $VICTIMS (default: all others that have an address).
//! A key that is in no roster dials as a follower, from a port of its own. KEY may also be `strangers:N`, for N such keys.
#![allow(dead_code, missing_docs)]
use bytes::{Bytes, BytesMut};
use quinn_proto::*;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::{net::*, sync::Arc, time::*};
use swell_codec::{Commitment, Encoded, Root};
use swell_node::{QuicSettings, RosterFile, config, unix_ms};
use swell_protocol::wire::{
    Ack, Certify, Control, Deputy, Hop, List, Load, Message, Packet, Piece, PieceId, Stamp,
    grants::{self, *},
    lookup::*,
    repair::*,
    signing::*,
};
use swell_protocol::{
    BlobHeader, BlockId, ChainId, Content, Epoch, Header, IndexSet, PeerId, PinRecord, PublicKey,
    SecretKey, Term,
};

/// The peer number of a connection whose key is in no roster.
const FOLLOWER: usize = usize::MAX - 1;
const UNKNOWN: usize = usize::MAX;
fn ms(n: u64) -> Duration {
    Duration::from_millis(n)
}

/// One connection. Messages are sent again until acknowledged, and pieces are not.
struct Link {
    c: Connection,
    peer: usize,
    up: bool,
    t0: Instant,
    pn: u16,
    oldest: u16,
    queue: VecDeque<(Message, Option<(u16, Instant)>, bool)>,
    expected: u16,
    early: BTreeMap<u16, Message>,
    got: BTreeSet<u64>,
    unacked: bool,
    ack_at: Instant,
    seeded: bool,
    parts: Vec<u8>,
    out: Vec<Bytes>,
    window: usize,
    patience: Duration,
}
impl Link {
    fn new(c: Connection, peer: usize) -> Self {
        let now = Instant::now();
        Link {
            c,
            peer,
            up: false,
            t0: now,
            pn: 0,
            oldest: 0,
            queue: VecDeque::new(),
            expected: 0,
            early: BTreeMap::new(),
            got: BTreeSet::new(),
            unacked: false,
            ack_at: now,
            seeded: false,
            parts: Vec::new(),
            out: Vec::new(),
            window: 32,
            patience: ms(40),
        }
    }
    fn packet(&mut self, p: Packet) {
        let mut b = Vec::new();
        p.encode(&mut b);
        if b.len() <= 1420 {
            return self.out.push(b.into());
        }
        let ([x, y], count) = (self.pn.to_be_bytes(), b.len().div_ceil(1400) as u8);
        for (part, index) in b.chunks(1400).zip(0..) {
            self.out.push([&[0x80, 0, 0, x, y, index, count], part].concat().into())
        }
    }
    fn stamped(&mut self, messages: Vec<(u16, Message)>, piece: Option<Piece>) {
        let stamp = Some(Stamp {
            number: self.pn,
            ticks: (self.t0.elapsed().as_nanos() >> 18) as u16,
            urgent: !messages.is_empty(),
        });
        self.pn = self.pn.wrapping_add(1);
        self.packet(Packet { stamp, messages, piece, ..Packet::default() });
    }
    fn ack(&mut self, newest: u16, earlier: Vec<u8>) {
        self.packet(Packet {
            ack: Some(Box::new(Ack {
                newest,
                grant_kb_per_s: 1_000_000,
                earlier,
                ..Ack::default()
            })),
            ..Packet::default()
        })
    }
    fn say(&mut self, m: Message) {
        self.queue.push_back((m, None, false))
    }
    fn flush(&mut self, now: Instant) {
        loop {
            let (mut messages, mut room) = (Vec::new(), 1300usize);
            for ((m, sent, is_done), at) in self.queue.iter_mut().take(self.window).zip(0u16..) {
                if *is_done || sent.is_some_and(|(_, t)| now - t < self.patience) {
                    continue;
                }
                if messages.len() == 16 || (m.encoded_len() > room && !messages.is_empty()) {
                    break;
                }
                room = room.saturating_sub(m.encoded_len());
                *sent = Some((self.pn, now));
                messages.push((self.oldest.wrapping_add(at), m.clone()));
            }
            if messages.is_empty() {
                return;
            }
            self.stamped(messages, None);
        }
    }
    fn on_ack(&mut self, ack: &Ack) {
        let arrived = |pn: u16| match usize::from(ack.newest.wrapping_sub(pn)) {
            0 => true,
            back => ack.earlier.get((back - 1) / 8).is_some_and(|b| b >> ((back - 1) % 8) & 1 == 1),
        };
        for (_, sent, is_done) in self.queue.iter_mut().take(self.window) {
            *is_done |= sent.is_some_and(|(pn, _)| arrived(pn))
        }
        while self.queue.pop_front_if(|it| it.2).is_some() {
            self.oldest = self.oldest.wrapping_add(1)
        }
    }
}

/// One key, with its socket and its connections.
struct Peer {
    me: usize,
    key: SecretKey,
    sock: UdpSocket,
    ep: Endpoint,
    settings: QuicSettings,
    as_follower: ClientConfig,
    epoch: Arc<Epoch>,
    links: BTreeMap<usize, Link>,
    victims: Vec<usize>,
    next_dial: Instant,
    load: Load,
    heard: Vec<(usize, Message)>,
    seeds: usize,
    pieces: usize,
    sent: usize,
    dials: usize,
    /// lose: acknowledges one packet at a time, so that all before it count as lost.
    /// eager: acknowledges a connection's first packet before it can have come, so that it seems near.
    /// deaf: acknowledges nothing.
    lose: bool,
    eager: bool,
    deaf: bool,
}
impl Peer {
    fn link(&mut self, peer: usize) -> Option<&mut Link> {
        self.links.values_mut().filter(|l| l.peer == peer && l.up).max_by_key(|l| l.t0)
    }
    fn say(&mut self, peer: usize, m: Message) {
        if let Some(l) = self.link(peer) {
            l.say(m)
        }
    }
    fn backlog(&mut self, peer: usize) -> usize {
        self.link(peer).map_or(usize::MAX, |l| l.queue.len())
    }
    fn dial(&mut self, peer: usize) {
        let to: SocketAddr =
            self.epoch.roster().validators()[peer].address.as_ref().unwrap().parse().unwrap();
        assert!(to.ip().is_loopback());
        let (h, c) = self
            .ep
            .connect(
                Instant::now(),
                if self.me < 1 << 20 { self.settings.client(to) } else { self.as_follower.clone() },
                to,
                "swell",
            )
            .unwrap();
        self.links.insert(h.0, Link::new(c, peer));
        self.dials += 1;
    }
    fn pump(&mut self) {
        let now = Instant::now();
        if now >= self.next_dial {
            self.next_dial = now + ms(1100);
            for peer in self.victims.clone() {
                if !self.links.values().any(|l| l.peer == peer) {
                    self.dial(peer)
                }
            }
        }
        let mut buf = [0; 2048];
        for _ in 0..2000 {
            let Ok((n, from)) = self.sock.recv_from(&mut buf) else { break };
            match self.ep.handle(now, from, None, None, BytesMut::from(&buf[..n]), &mut Vec::new())
            {
                Some(DatagramEvent::ConnectionEvent(h, e)) => {
                    if let Some(l) = self.links.get_mut(&h.0) {
                        l.c.handle_event(e)
                    }
                }
                Some(DatagramEvent::NewConnection(i)) => {
                    if let Ok((h, c)) = self.ep.accept(i, now, &mut Vec::new(), None) {
                        self.links.insert(h.0, Link::new(c, UNKNOWN));
                    }
                }
                _ => {}
            }
        }
        let Self {
            links,
            ep,
            sock,
            load,
            lose,
            eager,
            deaf,
            heard,
            seeds,
            pieces,
            sent,
            epoch,
            ..
        } = self;
        links.retain(|&h, l| {
            if l.c.poll_timeout().is_some_and(|t| t <= now) {
                l.c.handle_timeout(now)
            }
            while let Some(e) = l.c.poll_endpoint_events() {
                if let Some(e) = ep.handle_event(ConnectionHandle(h), e) {
                    l.c.handle_event(e)
                }
            }
            let mut is_lost = !l.up && now - l.t0 > ms(1000);
            while let Some(e) = l.c.poll() {
                match e {
                    Event::Connected => {
                        let shown =
                            l.c.crypto_session()
                                .peer_identity()
                                .unwrap()
                                .downcast::<Vec<rustls::pki_types::CertificateDer>>()
                                .unwrap();
                        l.peer = epoch
                            .find(&PublicKey(*shown[0].last_chunk().unwrap()))
                            .map_or(FOLLOWER, PeerId::index);
                        (l.up, l.t0) = (true, now);
                        l.say(Message::Load(*load));
                    }
                    Event::ConnectionLost { reason } => {
                        is_lost = true;
                        if std::env::var("VERBOSE").is_ok() {
                            eprintln!("lost {}: {reason}", l.peer)
                        }
                    }
                    _ => {}
                }
            }
            if is_lost {
                ep.handle_event(ConnectionHandle(h), EndpointEvent::drained());
                return false;
            }
            if *eager && l.up && l.got.is_empty() && now >= l.ack_at {
                l.ack_at = now + ms(1);
                l.ack(0, vec![])
            }
            while let Some(mut d) = l.c.datagrams().recv() {
                if d.first() == Some(&0x80) {
                    if d[5] == 0 {
                        l.parts.clear()
                    }
                    l.parts.extend(&d[7..]);
                    if d[5] + 1 < d[6] {
                        continue;
                    }
                    d = std::mem::take(&mut l.parts).into();
                }
                if d.first() == Some(&0x81) {
                    l.c.datagrams().send(vec![0x83, d[1], d[2]].into(), true).ok();
                }
                let Some(Packet { stamp, ack, messages, piece, .. }) =
                    d.first().filter(|&&b| b < 0x80).and_then(|_| Packet::decode(d.clone()).ok())
                else {
                    continue;
                };
                if let Some(ack) = ack {
                    l.on_ack(&ack)
                }
                let Some(s) = stamp else { continue };
                let is_seed = piece.as_ref().is_some_and(|p| p.hop == Hop::Seed);
                *seeds += usize::from(is_seed);
                *pieces += usize::from(piece.is_some());
                l.seeded |= is_seed;
                let last = l.got.last().copied().unwrap_or(1 << 16);
                l.got.insert(
                    last.saturating_add_signed((s.number.wrapping_sub(last as u16) as i16).into()),
                );
                while l.got.len() > 300 {
                    l.got.pop_first();
                }
                if *deaf {
                } else if *lose && !messages.is_empty() {
                    l.ack(s.number, vec![])
                } else {
                    l.unacked = true
                }
                l.early
                    .extend(messages.into_iter().filter(|(n, _)| n.wrapping_sub(l.expected) < 32));
                while let Some(m) = l.early.remove(&l.expected) {
                    l.expected = l.expected.wrapping_add(1);
                    heard.push((l.peer, m))
                }
            }
            if (!*lose || now >= l.ack_at) && std::mem::take(&mut l.unacked) {
                l.ack_at = now + ms(20);
                let (newest, mut earlier) =
                    (*l.got.last().unwrap(), vec![0u8; if *lose { 0 } else { 32 }]);
                for back in l.got.iter().rev().skip(1).map(|n| (newest - n - 1) as usize) {
                    if let Some(b) = earlier.get_mut(back / 8) {
                        *b |= 1 << (back % 8)
                    }
                }
                l.ack(newest as u16, earlier);
            }
            if l.up {
                l.flush(now)
            }
            let mut out = Vec::new();
            // Each frame has a datagram of its own, as an honest peer's does.
            for frame in std::mem::take(&mut l.out).into_iter().map(Some).chain([None]) {
                if let Some(frame) = frame {
                    l.c.datagrams().send(frame, true).ok();
                }
                while let Some(t) = l.c.poll_transmit(now, 1, &mut out) {
                    sock.send_to(&out[..t.size], t.destination).ok();
                    *sent += t.size + 42;
                    out.clear()
                }
            }
            true
        });
    }
}

fn control(m: impl Into<Control>) -> Message {
    Message::Control(Box::new(m.into()))
}
fn lines() -> std::sync::mpsc::Receiver<String> {
    let (tell, lines) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        std::io::stdin().lines().for_each(|line| _ = tell.send(line.unwrap()))
    });
    lines
}
fn root_of(text: &str) -> Root {
    Root::from_bytes(hex::decode(text).unwrap().try_into().unwrap())
}

/// All the keys together. The first answers every question as an empty, honest node would, but for what `listed` and `claims` hold.
struct Gang {
    p: Vec<Peer>,
    roster: RosterFile,
    chain: ChainId,
    epoch: Arc<Epoch>,
    t0: Instant,
    secs: f64,
    lines: std::sync::mpsc::Receiver<String>,
    /// The slot that it says it is in.
    told: Option<u64>,
    /// The headers that its list of blocks shows. Each peer is shown each once.
    listed: BTreeMap<BlockId, Commitment>,
    sent_upto: BTreeMap<usize, BlockId>,
    lists_to: Option<Vec<usize>>,
    parts: u64,
    /// The roots that it says it has, with the header that it shows.
    claims: BTreeMap<Root, (Reply, Commitment, Option<Header>)>,
    /// The first record of a pin that each peer has sent, and whether it gives that back again and again.
    records: BTreeMap<usize, PinRecord>,
    replays: bool,
    /// The certificate that it offers, and to whom.
    certificate: Option<(usize, swell_protocol::Certificate)>,
}
impl Gang {
    fn slot(&self) -> u64 {
        self.told.unwrap_or_else(|| {
            self.roster
                .genesis_unix_ms
                .map_or(0, |it| unix_ms().saturating_sub(it) / self.roster.slot_ms)
        })
    }
    fn is_over(&self) -> bool {
        self.t0.elapsed().as_secs_f64() >= self.secs
    }
    fn pump(&mut self) {
        let seen = self.p[0].heard.len();
        self.p.iter_mut().for_each(Peer::pump);
        for (v, m) in self.p[0].heard[seen..].to_vec() {
            if let Message::Control(m) = m {
                self.answer(v, *m)
            }
        }
    }
    fn answer(&mut self, v: usize, m: Control) {
        let slot = self.slot();
        let answer = match m {
            Control::Lookup { message: Lookup::Setup { setup } } => {
                self.p[0].say(v, Message::Keep(true));
                control(Lookup::Setup { setup })
            }
            Control::Lookup { message: Lookup::Poll { nonce, .. } } if v == FOLLOWER => {
                control(Lookup::Summary {
                    nonce: Some(nonce),
                    summary: Summary {
                        slot,
                        is_caught_up: true,
                        proven: slot,
                        poll: Some((0, slot)),
                        lead: slot,
                        ..Summary::default()
                    },
                })
            }
            Control::Lookup { message: Lookup::Poll { nonce, .. } } => control(Lookup::Status {
                nonce: Some(nonce),
                state: PeerState { slot, reached: slot, ..PeerState::default() },
            }),
            Control::Lookup { message: Lookup::Find { find: Find { root, stamp, .. } } } => {
                let claim = self.claims.get(&root);
                control(Lookup::Found {
                    found: Box::new(Found {
                        root,
                        stamp,
                        reply: claim.map_or(Reply::NotFound, |it| it.0),
                        commitment: claim.map(|it| it.1),
                        header: claim.and_then(|it| it.2),
                        has_certificate: self.certificate.as_ref().is_some_and(|it| it.0 == v),
                    }),
                })
            }
            Control::Signing { message: Signing::Ask { nonce } } => control(Signing::Answer {
                testimony: Testimony {
                    subject: self.epoch.roster().validators()[v].key,
                    nonce,
                    slot,
                    is_complete: true,
                    has_seen_blocks: true,
                    has_restarted: false,
                    continuity: Continuity::Linked,
                    spans: List(vec![]),
                },
            }),
            Control::Repair { message: Repair::Pins { session, upto, records, .. } } => {
                if let Some(&first) = records.0.first() {
                    self.records.entry(v).or_insert(first);
                }
                control(Repair::PinsKept { session, upto })
            }
            Control::Repair { message: Repair::Compare { id, topic: Topic::Pins, .. } }
                if self.replays && self.records.contains_key(&v) =>
            {
                let record = PinRecord {
                    term: Term { left_ms: 1, ..self.records[&v].term },
                    ..self.records[&v]
                };
                control(Repair::Page {
                    id,
                    number: 0,
                    items: Items::Pins { records: List(vec![record]) },
                    sequel: Sequel::Unread,
                })
            }
            Control::Lookup { message: Lookup::WantCertificate { first, .. } }
                if self.certificate.is_some() =>
            {
                let c = &self.certificate.as_ref().unwrap().1;
                control(Lookup::Certificate {
                    header: Box::new(c.header),
                    first,
                    receipts: List(
                        c.receipts.iter().skip(first as usize).take(1).cloned().collect(),
                    ),
                })
            }
            Control::Repair { message: Repair::Locate { id, .. } } => {
                control(Repair::Located { id, positions: List(vec![]) })
            }
            Control::Repair { message: Repair::Compare { id, topic: Topic::Pins, .. } } => {
                control(Repair::Page {
                    id,
                    number: 0,
                    items: Items::Pins { records: List(vec![]) },
                    sequel: Sequel::End,
                })
            }
            Control::Repair { message: Repair::Compare { id, pages, ranges, .. } } => {
                let is_shown = self.lists_to.as_ref().is_none_or(|it| it.contains(&v));
                for number in 0..pages {
                    let after = self
                        .sent_upto
                        .get(&v)
                        .copied()
                        .max(ranges.after)
                        .map_or(std::ops::Bound::Unbounded, std::ops::Bound::Excluded);
                    let next = Vec::from_iter(
                        self.listed
                            .range((after, std::ops::Bound::Unbounded))
                            .filter(|it| it.0.slot % self.parts == v as u64 % self.parts)
                            .take(8 * usize::from(is_shown)),
                    );
                    let headers =
                        Vec::from_iter(next.iter().take(7).map(|(id, c)| {
                            Header::sign(&self.chain, &self.p[0].key, id.slot, **c)
                        }));
                    let sequel = if next.len() < 8 {
                        Sequel::End
                    } else if number + 1 < pages {
                        Sequel::Page
                    } else {
                        Sequel::More
                    };
                    if let Some(last) = headers.last() {
                        self.sent_upto.insert(v, last.id());
                    }
                    self.p[0].say(
                        v,
                        control(Repair::Page {
                            id,
                            number,
                            items: Items::Blocks {
                                headers: List(
                                    headers.into_iter().map(|it| (it, 600_000)).collect(),
                                ),
                                sets: List(vec![0]),
                            },
                            sequel,
                        }),
                    );
                    if sequel == Sequel::End {
                        break;
                    }
                }
                return;
            }
            _ => return,
        };
        self.p[0].say(v, answer);
    }
    fn wait(&mut self, millis: u64) {
        let t = Instant::now();
        while t.elapsed() < ms(millis) {
            self.pump();
            std::thread::sleep(Duration::from_micros(500))
        }
    }
    fn until(&mut self, slot: u64) {
        while self.slot() < slot && !self.is_over() {
            self.wait(5)
        }
    }
    fn say(&mut self, peer: usize, m: Message) {
        self.p[0].say(peer, m);
        self.pump()
    }
    /// Says it once the link has taken most of what was said before.
    fn say_paced(&mut self, peer: usize, m: Message) {
        while self.p[0].backlog(peer) >= 32 && !self.is_over() {
            self.wait(2);
            self.heard();
        }
        self.p[0].say(peer, m)
    }
    fn heard(&mut self) -> Vec<(usize, Message)> {
        std::mem::take(&mut self.p[0].heard)
    }
    fn owner(&self, slot: u64) -> Option<&SecretKey> {
        self.p.iter().find(|p| self.epoch.may_propose(slot, &p.key.public())).map(|p| &p.key)
    }
    fn sign(&self, slot: u64, c: Commitment) -> Header {
        Header::sign(&self.chain, &self.p[0].key, slot, c)
    }
    fn crooked(&self, slot: u64, bytes: Vec<u8>, alias: u16) -> Crooked {
        let encoded = swell_codec::encode(bytes.into()).unwrap();
        Crooked {
            header: self.sign(slot, encoded.commitment()),
            encoded,
            alias,
            next: 0,
            hop: Hop::Relay,
        }
    }
    /// Asks every link for the commitment of a root.
    fn find(&mut self, root: &str) -> Commitment {
        let root = root_of(root);
        for _ in 0..100 {
            for v in self.p[0].victims.clone() {
                self.say(
                    v,
                    control(Lookup::Find { find: Find { root, stamp: 0, scope: Scope::Local } }),
                )
            }
            self.wait(50);
            for (_, m) in self.heard() {
                if let Message::Control(m) = m
                    && let Control::Lookup { message: Lookup::Found { found } } = *m
                    && found.root == root
                    && let Some(c) = found.commitment.or(found.header.map(|it| it.commitment))
                {
                    return c;
                }
            }
        }
        panic!("nobody knows that root")
    }
}

struct Crooked {
    header: Header,
    encoded: Encoded,
    alias: u16,
    next: u32,
    hop: Hop,
}
impl Crooked {
    fn k(&self) -> u32 {
        self.encoded.commitment().layout().k()
    }
    /// Sends its next `count` chunks, each group's proof first, at about 400 Mbit/s.
    fn feed(&mut self, p: &mut Peer, victim: usize, count: u32) {
        let (layout, t) = (self.encoded.commitment().layout(), Instant::now());
        for (n, index) in (self.next..layout.n().min(self.next + count)).enumerate() {
            let piece = |id, bytes: &Bytes| {
                Some(Piece {
                    alias: self.alias,
                    id,
                    hop: self.hop,
                    bytes: bytes.clone(),
                    hashed: None,
                })
            };
            let (g, Some(l)) = (layout.group_of(index), p.link(victim)) else { return };
            if n == 0 || index % layout.group_size() == 0 {
                l.stamped(vec![], piece(PieceId::Proof(g as u16), self.encoded.proof(g).bytes()))
            }
            l.stamped(
                vec![],
                piece(PieceId::Chunk(index as u16), self.encoded.chunk(index).bytes()),
            );
            if n % 16 == 15 {
                p.pump();
                while t.elapsed() < Duration::from_micros(30 * n as u64) {
                    std::thread::sleep(Duration::from_micros(100))
                }
            }
        }
        self.next += count;
        p.pump();
    }
    fn announce(&self) -> Message {
        Message::Announce(self.alias, Box::new(self.header))
    }
}
/// A commitment that no chunks are known for.
fn junk(bytes: u64, seed: u64) -> Commitment {
    Commitment::new(bytes, *blake3::hash(&seed.to_be_bytes()).as_bytes()).unwrap()
}
fn everything(h: &Header) -> IndexSet {
    (0..h.commitment.layout().n()).into()
}

fn main() {
    let a: Vec<String> = std::env::args().collect();
    let roster = RosterFile::load(a[1].as_ref()).unwrap();
    let keys_of = |path: &str| match path.strip_prefix("strangers:") {
        Some(count) => Vec::from_iter(
            (0..count.parse::<u32>().unwrap())
                .map(|n| SecretKey::from_bytes(*blake3::hash(&n.to_be_bytes()).as_bytes())),
        ),
        None => vec![config::read_key(path.as_ref()).unwrap()],
    };
    let keys: Vec<_> = a[2].split(',').flat_map(keys_of).collect();
    let (chain, epoch, mode, t0) = (
        ChainId::named(&roster.chain),
        Arc::<Epoch>::from(roster.epoch_at(0).unwrap()),
        a[4].as_str(),
        Instant::now(),
    );
    let ours: Vec<_> = keys
        .iter()
        .zip(0..)
        .map(|(key, n)| epoch.find(&key.public()).map_or(1 << 20 | n, PeerId::index))
        .collect();
    let victims: Vec<usize> = match std::env::var("VICTIMS") {
        Ok(list) => list.split(',').filter_map(|v| v.parse().ok()).collect(),
        Err(_) => {
            let all = epoch.roster().validators();
            (0..all.len()).filter(|v| !ours.contains(v) && all[*v].address.is_some()).collect()
        }
    };
    let uplink_kb_per_s = if mode == "tamper" { 125_000 } else { 0 };
    let load = Load {
        uplink_kb_per_s,
        downlink_kb_per_s: uplink_kb_per_s,
        lane_kb_per_s: 4 * uplink_kb_per_s,
        ..Load::default()
    };
    let peer = |(key, &me): (SecretKey, &usize)| {
        let stranger = || SocketAddr::from(([127, 1, (me >> 7) as u8, 1 + me as u8 % 128], 0));
        let address: SocketAddr = epoch
            .roster()
            .validators()
            .get(me)
            .map_or_else(stranger, |it| it.address.as_ref().unwrap().parse().unwrap());
        assert!(address.ip().is_loopback());
        let sock = UdpSocket::bind(address).unwrap();
        sock.set_nonblocking(true).unwrap();
        socket2::SockRef::from(&sock).set_recv_buffer_size(8 << 20).ok();
        let ep = Endpoint::new(
            Arc::new(EndpointConfig::default()),
            Some(server(&chain, &key)),
            false,
            None,
        );
        Peer {
            me,
            settings: QuicSettings::new(&chain, &key),
            as_follower: follower(&chain, &key),
            key,
            sock,
            ep,
            epoch: epoch.clone(),
            links: BTreeMap::new(),
            victims: victims.clone(),
            next_dial: t0 + ms(7 * me as u64 % 1000),
            load,
            heard: Vec::new(),
            seeds: 0,
            pieces: 0,
            sent: 0,
            dials: 0,
            lose: false,
            eager: false,
            deaf: false,
        }
    };
    let mut g = Gang {
        p: keys.into_iter().zip(&ours).map(peer).collect(),
        roster,
        chain,
        epoch: epoch.clone(),
        t0,
        secs: a[3].parse().unwrap(),
        lines: lines(),
        told: None,
        listed: BTreeMap::new(),
        sent_upto: BTreeMap::new(),
        lists_to: None,
        claims: BTreeMap::new(),
        records: BTreeMap::new(),
        replays: false,
        parts: 1,
        certificate: None,
    };
    let (g, a) = (&mut g, &a[5..]);
    match mode {
        "frame" => frame(g, a),
        "brief" => brief(g, a),
        "tamper" => tamper(g, a),
        "aside" => aside(g, a),
        "obey" => obey(g),
        "fuzz" => fuzz(g, a),
        _ => panic!("no such mode"),
    }
}

/// frame attack|control SLOT:VICTIM.. In each of these slots of ours, gives the victim a true header, 200 headers of far slots, and then a recipe
/// in which the block's signature is false. control: the same, with the true signature.
fn frame(g: &mut Gang, a: &[String]) {
    for (n, step) in a[1..].iter().enumerate() {
        let [s, v] = step.split(':').map(|n| n.parse().unwrap()).collect::<Vec<u64>>()[..] else {
            panic!()
        };
        let (v, alias) = (v as usize, 2 * n as u16);
        let x = g.crooked(s, vec![s as u8; 100_000], alias);
        let mut recipe = g.crooked(s, vec![7; 1000], alias + 1);
        let mut block = x.header;
        if a[0] == "attack" {
            block.signature.0[0] ^= 1
        }
        let blob = BlobHeader::sign(
            &g.chain,
            g.owner(s).unwrap(),
            s,
            recipe.encoded.commitment(),
            Content::Recipe { block, parity: 0 },
        );
        let twin = |n: u64| g.sign(s + 1000 + n, x.header.commitment);
        let others = Vec::from_iter((0..203).map(twin));
        g.until(s);
        g.wait(100);
        g.say(v, Message::Headers(vec![x.header]));
        g.wait(50);
        for batch in others.chunks(7) {
            g.p[0].say(v, Message::Headers(batch.to_vec()))
        }
        g.p[0].say(v, Message::AnnounceBlob(alias + 1, Arc::new(blob)));
        g.wait(100);
        recipe.hop = Hop::Seed;
        recipe.feed(&mut g.p[0], v, recipe.k());
        g.wait(200);
        println!("slot {s}: the recipe has gone to validator {v}");
    }
    while !g.is_over() {
        g.wait(20);
        g.heard();
    }
}

/// brief ROOT VICTIM attack|control. Learns a block's commitment, and keeps giving the victim a header for it, each for the slot of ours that is the next to expire.
/// control: those headers are for another root.
fn brief(g: &mut Gang, a: &[String]) {
    let (found, v) = (g.find(&a[0]), a[1].parse().unwrap());
    let kept = g.roster.retained_slots.unwrap_or(600_000 / g.roster.slot_ms).max(100) + 4;
    let commitment = if a[2] == "attack" { found } else { junk(found.layout().block_bytes(), 0) };
    let (mut last, mut count) = (0, 0);
    while !g.is_over() {
        g.wait(5);
        g.heard();
        let oldest = g.slot() - kept;
        // The last one goes when the next slot begins.
        if last > oldest || g.p[0].link(v).is_none() {
            continue;
        }
        last = (oldest + 1..).find(|&s| g.owner(s).is_some()).unwrap();
        g.say(v, Message::Headers(vec![g.sign(last, commitment)]));
        count += 1;
        if count == 1 {
            println!("ready")
        }
    }
}

/// tamper attack|control. Passes the first recipe that it hears to the victims of its input's last line, after 200 headers
/// that use up their checks. attack: a bit of the block's signature in that recipe is flipped.
fn tamper(g: &mut Gang, a: &[String]) {
    let (mut is_done, mut victims) = (false, String::new());
    while !g.is_over() {
        g.wait(1);
        victims = g.lines.try_recv().unwrap_or(victims);
        for (_, m) in g.heard() {
            let Message::AnnounceBlob(_, blob) = &m else { continue };
            let Content::Recipe { block, .. } = *blob.content() else { continue };
            if std::mem::replace(&mut is_done, true) {
                continue;
            }
            let mut bytes = Vec::new();
            let stamp = Some(Stamp { number: 0, ticks: 0, urgent: true });
            Packet { stamp, messages: vec![(0, m.clone())], ..Packet::default() }
                .encode(&mut bytes);
            let at = bytes.windows(64).position(|it| it == block.signature.0).unwrap();
            bytes[at] ^= u8::from(a[0] == "attack");
            let changed = Packet::decode(bytes.into()).unwrap().messages.remove(0).1;
            let twin = |n: u64| g.sign(block.slot + 1000 + n, block.commitment);
            let others = Vec::from_iter((0..203).map(twin));
            for v in victims.split_whitespace().map(|v| v.parse().unwrap()) {
                g.p[0].say(v, Message::Headers(vec![block]));
                for batch in others.chunks(7) {
                    g.p[0].say(v, Message::Headers(batch.to_vec()))
                }
                g.p[0].say(v, changed.clone());
            }
            println!("the recipe of slot {} has been passed on", block.slot);
        }
    }
}

/// aside SLOT VICTIM RATE. Says that it is in that slot, and gives the victim so many headers a second, all for a far slot.
/// Each line of its input adds a root.
fn aside(g: &mut Gang, a: &[String]) {
    g.told = a[0].parse().ok();
    let v = a[1].parse().unwrap();
    let gap = Duration::from_secs_f64(1.0 / a[2].parse::<f64>().unwrap());
    let (mut headers, mut due, mut count) = (Vec::new(), Instant::now(), 0);
    while !g.is_over() {
        g.wait(1);
        g.heard();
        if let Ok(root) = g.lines.try_recv() {
            let commitment = g.find(&root);
            headers.push(g.sign(1_000_000, commitment));
            println!("sent")
        }
        while !headers.is_empty() && Instant::now() >= due {
            (due, count) = (due.max(Instant::now() - ms(500)) + gap, count + 1);
            let header = headers[if count % 8 == 0 { headers.len() - 1 } else { 0 }];
            if g.p[0].backlog(v) < 32 {
                g.say(v, Message::Headers(vec![header]))
            }
        }
    }
}

/// obey. Carries out each line of its input, and answers it with one line.
fn obey(g: &mut Gang) {
    // What it says again and again: to whom, how often, and when next.
    let (mut hurried, mut learnt, mut wishing) =
        (None, Vec::<Header>::new(), None::<(usize, Instant, usize)>);
    let mut standing = Vec::<(usize, Vec<Message>, Duration, Instant)>::new();
    while !g.is_over() {
        g.wait(2);
        g.heard();
        while let Some((v, began, count)) = &mut wishing
            && (*count as f64) < began.elapsed().as_secs_f64() * 190.0
        {
            let each = learnt.len() / g.p.len();
            for (p, part) in g.p.iter_mut().zip(learnt.chunks(each)) {
                p.heard.clear();
                if p.backlog(*v) < 64 {
                    p.say(
                        *v,
                        Certify::WantCertificate {
                            header: part[*count % each],
                            threshold: swell_protocol::Threshold::TwoThirds,
                        }
                        .into(),
                    )
                }
            }
            *count += 1;
        }
        if let Some(link) = hurried.and_then(|v| g.p[0].link(v)) {
            (link.window, link.patience) = (240, ms(400))
        }
        for (v, messages, gap, due) in &mut standing {
            if Instant::now() >= *due
                && (*v == FOLLOWER || g.p[0].backlog(*v) < 32 + messages.len())
            {
                *due = Instant::now() + *gap;
                for m in messages.iter() {
                    g.p[0].say(*v, m.clone())
                }
            }
        }
        let Ok(line) = g.lines.try_recv() else { continue };
        let w = Vec::from_iter(line.split(' '));
        let n = |at: usize| w[at].parse::<u64>().unwrap();
        match w[0] {
            // slot SLOT: says from now on that it is in this slot.
            "slot" => g.told = Some(n(1)),
            // linked: gives the peers to which it has links.
            "linked" => {
                println!(
                    "{:?}",
                    Vec::from_iter(g.p[0].links.values().filter(|l| l.up).map(|l| l.peer as i64))
                );
                continue;
            }
            // header ROOT SLOT VICTIM: signs that root for that slot, and gives the victim the header.
            "header" => {
                let c = g.find(w[1]);
                g.say(n(3) as usize, Message::Headers(vec![g.sign(n(2), c)]));
                g.wait(200)
            }
            // list ROOT|junk FIRST COUNT: its list of blocks shows its own headers of that root, for so many slots.
            "list" => {
                let c = if w[1] == "junk" { junk(1000, n(2)) } else { g.find(w[1]) };
                let proposer = g.p[0].key.public();
                g.listed.extend(
                    (n(2)..=n(2) + (n(3) - 1))
                        .map(|slot| (BlockId { slot, proposer, root: c.root() }, c)),
                )
            }
            // lists_to VICTIM..: only these see its list.
            "lists_to" => {
                g.lists_to =
                    Some((1..w.len()).map(|at| w[at].parse().unwrap_or(FOLLOWER)).collect())
            }
            // unlisted VICTIM: gives the number of those headers that the victim has yet to ask for.
            "unlisted" => {
                let after = g.sent_upto.get(&(n(1) as usize)).copied();
                println!(
                    "{}",
                    g.listed
                        .keys()
                        .filter(|&&id| Some(id) > after && id.slot % g.parts == n(1) % g.parts)
                        .count()
                );
                continue;
            }
            // claim ROOT have|lack [SLOT]: answers each Find for that root so, with its own header for that slot.
            "claim" => {
                let c = g.find(w[1]);
                let header = (w.len() > 3).then(|| g.sign(n(3), c));
                g.claims.insert(
                    c.root(),
                    (if w[2] == "have" { Reply::Have } else { Reply::NotFound }, c, header),
                );
            }
            // pins VICTIM,.. COUNT: has each victim keep so many records of its pins.
            "pins" => {
                for first in (0..n(2)).step_by(14) {
                    let records = Vec::from_iter((first..first + 14).map(|n| PinRecord {
                        commitment: junk(1000, n),
                        tag: [0; 16],
                        term: Term { slot: Some(g.slot()), left_ms: 600_000 },
                    }));
                    for v in w[1].split(',') {
                        g.say_paced(
                            v.parse().unwrap(),
                            control(Repair::Pins {
                                session: 1,
                                after: first,
                                upto: first + 14,
                                records: List(records.clone()),
                            }),
                        )
                    }
                }
            }
            // compare VICTIM with|without BURST: keeps asking for the list of its pins, with or without an empty Pins before each question.
            "compare" => {
                let first = if w[2] == "with" {
                    Repair::Pins { session: 1, after: 0, upto: 0, records: List(vec![]) }
                } else {
                    Repair::Check { root: junk(1, 0).root() }
                };
                let pair = [
                    control(first),
                    control(Repair::Compare {
                        id: 1,
                        topic: Topic::Pins,
                        ranges: Ranges { after: None, digests: List(vec![]) },
                        pages: 1,
                    }),
                ];
                hurried = Some(n(1) as usize);
                standing.push((
                    n(1) as usize,
                    pair.iter().cycle().take(n(3) as usize).cloned().collect(),
                    ms(n(3) * 11 / 2),
                    Instant::now(),
                ))
            }
            // offer VICTIM ROOT..: says every 3 s that it is draining, and that these blocks are owed from the current slot.
            "offer" => {
                let blocks = Vec::from_iter(
                    w[2..].iter().map(|root| (g.find(root), Term { slot: None, left_ms: 600_000 })),
                );
                standing.push((
                    n(1) as usize,
                    blocks
                        .chunks(14)
                        .map(|it| {
                            control(Repair::Offer { nonce: [1; 16], blocks: List(it.to_vec()) })
                        })
                        .collect(),
                    ms(3000),
                    Instant::now(),
                ))
            }
            // admit VICTIM KEY: keeps asking the victim to be the deputy for this key.
            "admit" => standing.push((
                n(1) as usize,
                vec![Deputy::Admit { guest: w[2].parse().unwrap() }.into()],
                ms(200),
                Instant::now(),
            )),
            // replay: answers each request for a peer's pins with the first record that this peer gave it, and says that its disk may have more.
            "replay" => g.replays = true,
            // certificate VICTIM scattered|plain JSON: offers the victim that certificate, with a receipt of each of its own keys first. Those are for every
            // second chunk, or for the first k.
            "certificate" => {
                let mut c: swell_protocol::Certificate = serde_json::from_str(w[3]).unwrap();
                let chunks = IndexSet::from_iter(
                    (0..c.header.commitment.layout().k())
                        .map(|it| if w[2] == "plain" { it } else { 2 * it }),
                );
                for p in &g.p {
                    c.receipts.insert(
                        0,
                        swell_protocol::Receipt::sign(
                            &g.chain,
                            &p.key,
                            c.header.id(),
                            chunks.clone(),
                        ),
                    )
                }
                g.claims
                    .insert(c.header.id().root, (Reply::Have, c.header.commitment, Some(c.header)));
                g.certificate = Some((n(1) as usize, c));
            }
            // learn VICTIM COUNT: learns so many headers from the victim's list.
            "learn" => {
                let v = n(1) as usize;
                while learnt.len() < n(2) as usize && !g.is_over() {
                    g.say(
                        v,
                        control(Repair::Compare {
                            id: 1,
                            topic: Topic::Blocks,
                            pages: 4,
                            ranges: Ranges {
                                after: learnt.last().map(Header::id),
                                digests: List(vec![(0, [0; 8])]),
                            },
                        }),
                    );
                    g.wait(100);
                    for (_, m) in g.heard() {
                        if let Message::Control(m) = m
                            && let Control::Repair {
                                message: Repair::Page { items: Items::Blocks { headers, .. }, .. },
                            } = *m
                        {
                            let last = learnt.last().map(Header::id);
                            learnt.extend(
                                headers.0.iter().map(|it| it.0).filter(|it| Some(it.id()) > last),
                            )
                        }
                    }
                }
            }
            // wish VICTIM: each of its keys keeps asking for the certificates of its share of those headers, at 190 a second.
            "wish" => wishing = Some((n(1) as usize, Instant::now(), 0)),
            // announce FIRST MS: tells its follower this often that it is about to send the junk that it lists from slot FIRST on, and never does.
            "announce" => standing.push((
                FOLLOWER,
                vec![Message::AnnounceRoot(n(1) as u16, junk(1000, n(1)).root())],
                ms(n(2)),
                Instant::now(),
            )),
            // split N: validator v sees only the headers whose slots are v modulo N.
            "split" => g.parts = n(1),
            // stop: ends all that it says again and again.
            "stop" => standing.clear(),
            _ => panic!("no such command"),
        }
        println!("done");
    }
}

/// fuzz SEED [words]. Says random things that are well formed and truly signed, to every link.
/// With `words` it keeps to grants, turns, sets and letters, so that it is seldom banned.
fn fuzz(g: &mut Gang, a: &[String]) {
    use rand::{Rng, SeedableRng};
    use swell_protocol::{
        Aggregate, Binding, Slice, Threshold,
        wire::relay::{Portion, Stripes},
        wire::{Reach, SignedReceipt},
    };
    let r = &std::cell::RefCell::new(rand_chacha::ChaCha8Rng::seed_from_u64(a[0].parse().unwrap()));
    let below = |n: u64| r.borrow_mut().random_range(0..n.max(1));
    let flip = || below(2) == 0;
    macro_rules! any { ($($x:expr),*) => {{ let all = [$($x),*]; all[below(all.len() as u64) as usize].clone() }} }
    let num = || {
        any![
            0,
            1,
            2,
            below(8),
            below(300),
            below(70_000),
            32767,
            32768,
            65535,
            1 << 31,
            u32::MAX as u64,
            1 << 32,
            1 << 63,
            u64::MAX - below(3),
            below(u64::MAX)
        ]
    };
    let (mut headers, mut ids, mut own, mut blobs) = (
        Vec::<Header>::new(),
        Vec::<BlockId>::new(),
        Vec::<(Crooked, Message)>::new(),
        Vec::<Arc<BlobHeader>>::new(),
    );
    let (mut setup, mut numbers, mut nonces, mut alias, mut count) =
        (None::<Setup>, vec![0u64], vec![[0u8; 16]], 0u16, 0u64);
    let mut announced = BTreeMap::<(usize, u16), Instant>::new();
    let (key, chain, epoch) = (g.p[0].key.clone(), g.chain, g.epoch.clone());
    let keys = Vec::from_iter(epoch.roster().validators().iter().map(|it| it.key).chain([
        key.public(),
        PublicKey([0; 32]),
        PublicKey([255; 32]),
    ]));
    let kinds = if a.len() > 1 { u64::MAX << 56 } else { u64::MAX };
    let mut mask = u64::MAX;
    let mut processes = vec![Holder { process: [0; 8], socket: [0; 4] }];
    headers.push(g.sign(0, junk(5, 5)));
    ids.push(headers[0].id());
    while !g.is_over() {
        if let Ok(line) = g.lines.try_recv() {
            g.told = line.parse().ok()
        }
        let is_polite = mask & 1 << 63 == 0 || flip();
        if is_polite {
            g.pump()
        } else {
            g.p[0].pump()
        }
        std::thread::sleep(ms(2));
        if below(1500) == 0 {
            mask = below(u64::MAX) & any![below(u64::MAX), u64::MAX]
        }
        let now = g.slot();
        let mut questions = Vec::new();
        for (v, m) in g.heard() {
            ids.extend(m.block());
            match m {
                Message::Announce(_, h) | Message::Watch(h) => headers.push(*h),
                Message::AnnounceBlob(_, b) => blobs.push(b),
                Message::Want { block, .. } | Message::Follow(block, _) | Message::Query(block) => {
                    questions.push((v, Err(block.root)))
                }
                Message::WatchRoot(root) => questions.push((v, Err(root))),
                Message::Control(c) => {
                    match &*c {
                        Control::Lookup { message: Lookup::Setup { setup: s } } => {
                            setup = Some(s.clone())
                        }
                        Control::Lookup { message: Lookup::Poll { nonce, .. } } => {
                            numbers.push(*nonce)
                        }
                        Control::Repair { message: Repair::Pins { session, .. } } => {
                            numbers.push(*session as u64)
                        }
                        Control::Repair {
                            message: Repair::Page { items: Items::Blocks { headers: h, .. }, .. },
                        } => headers.extend(h.0.iter().map(|it| it.0)),
                        Control::Repair { message: Repair::Offer { nonce, .. } }
                        | Control::Signing { message: Signing::Ask { nonce } } => nonces.push(*nonce),
                        Control::Signing { message: Signing::Claim { claim } } => {
                            processes.push(claim.holder)
                        }
                        _ => {}
                    }
                    if !is_polite {
                        questions.push((v, Ok(*c)))
                    }
                }
                _ => {}
            }
        }
        macro_rules! recent {
            ($x:expr) => {
                $x[$x.len() - 1 - below(any![2, 6, 30, 1000u64].min($x.len() as u64)) as usize]
            };
        }
        let slot = || {
            any![
                now,
                now,
                now + 1,
                now + below(5),
                now.saturating_sub(below(5)),
                now.saturating_sub(95 + below(15)),
                now + below(200),
                below(now + 1),
                num()
            ]
        };
        let mine = |s: u64| {
            (0..20)
                .map(|n| s.saturating_add(n))
                .find(|&s| epoch.may_propose(s, &key.public()))
                .unwrap_or(s)
        };
        if below(60) == 0 || own.is_empty() {
            alias += 1;
            let len = any![0, 1, 24, below(3000), below(100_000), below(300_000)];
            let mut bytes = vec![below(3) as u8; len as usize];
            let s = mine(any![now, now, now.saturating_sub(1), slot()]);
            let block = own
                .iter()
                .rev()
                .find(|it| matches!(it.1, Message::Announce(..)))
                .map(|it| it.0.header)
                .filter(|_| below(3) == 0);
            if let Some(b) = block
                && below(4) > 0
            {
                bytes = [
                    &b"swell stream end"[..],
                    &any![num(), b.commitment.layout().block_bytes()].to_be_bytes(),
                ]
                .concat()
            }
            let x = g.crooked(block.map_or(s, |it| it.slot), bytes, alias);
            let content = match block {
                Some(block) => Some(Content::Recipe { block, parity: num() as u32 }),
                None => any![
                    None,
                    None,
                    Some(Content::Items),
                    Some(Content::Slice(Slice {
                        offset: any![0, below(100_000), num()] as u32,
                        bytes: any![len, len, len + below(100), num()] as u32
                    }))
                ],
            };
            let m = match content {
                Some(content) => {
                    let b = Arc::new(BlobHeader::sign(
                        &chain,
                        &key,
                        x.header.slot,
                        x.header.commitment,
                        content,
                    ));
                    ids.push(b.id());
                    Message::AnnounceBlob(alias, b)
                }
                None => {
                    ids.push(x.header.id());
                    x.announce()
                }
            };
            headers.push(x.header);
            own.push((x, m));
            if own.len() > 200 {
                own.remove(0);
            }
        }
        let commitment = || {
            if below(6) > 0 {
                recent!(headers).commitment
            } else {
                junk(
                    any![
                        0,
                        1,
                        below(100_000),
                        32_000_000,
                        32_000_001,
                        swell_codec::MAX_BLOCK_BYTES
                    ],
                    below(20),
                )
            }
        };
        let header = || match below(8) {
            0..3 => recent!(headers),
            3 => Header::sign(
                &chain,
                &SecretKey::from_bytes([below(256) as u8; 32]),
                slot(),
                commitment(),
            ),
            4 => Header::sign(&chain, &key, slot(), commitment()),
            _ => Header::sign(&chain, &key, mine(slot()), commitment()),
        };
        let some_key = || keys[below(keys.len() as u64) as usize];
        let root = || if flip() { commitment().root() } else { recent!(ids).root };
        let id = || match below(8) {
            0..4 => recent!(ids),
            4 | 5 => recent!(headers).id(),
            6 => BlockId::of_root(root()),
            _ => BlockId { slot: slot(), proposer: some_key(), root: root() },
        };
        let set = || {
            let top = any![4, 40, 300, 3000, 65536u64];
            let (a, b) = (below(top) as u32, below(top + 1) as u32);
            any![
                IndexSet::from(0..b),
                IndexSet::from(a.min(b)..a.max(b)),
                IndexSet::from_iter((0..b.min(2000)).filter(|_| flip())),
                IndexSet::from(0..recent!(headers).commitment.layout().n())
            ]
        };
        let term =
            || Term { slot: any![None, Some(slot()), Some(slot())], left_ms: any![num(), 5000] };
        let state = || PeerState {
            slot: slot(),
            reached: slot(),
            aged: slot(),
            is_outvoted: flip(),
            is_partitioned: flip(),
        };
        let some_setup = || {
            let mut s = setup.clone().unwrap_or(Setup {
                sets: List(vec![]),
                told: 0,
                timing: 0,
                max_block_bytes: 0,
            });
            match below(8) {
                0 => s.sets.0.clear(),
                1 => s.sets.0.extend((0..below(14)).map(|_| (slot(), num()))),
                2 => s.sets.0.insert(0, (slot(), num())),
                3 => s.told = num() as u32,
                4 => s.max_block_bytes = num(),
                _ => {}
            }
            // The last setup that was heard may be another liar's, which has grown already.
            s.sets.0.truncate(MAX_LISTED_SETS);
            s
        };
        let testimony = |subject, nonce| {
            let of = || {
                ShortHeader::from(
                    (0..20)
                        .map(|_| recent!(headers))
                        .find(|it| it.proposer == subject)
                        .unwrap_or(headers[0]),
                )
            };
            Testimony {
                subject,
                nonce,
                slot: slot(),
                is_complete: flip(),
                has_seen_blocks: flip(),
                has_restarted: flip(),
                continuity: any![Continuity::None, Continuity::Linked],
                spans: List((0..below(4)).map(|_| (of(), of())).collect()),
            }
        };
        let found = |root: Root, stamp| {
            let c = headers.iter().rev().map(|it| it.commitment).find(|it| it.root() == root);
            control(Lookup::Found {
                found: Box::new(Found {
                    root,
                    stamp,
                    reply: any![
                        Reply::Have,
                        Reply::Part { chunks: num() as u32 },
                        Reply::Fetching,
                        Reply::NotFound,
                        Reply::Unsure
                    ],
                    commitment: c,
                    header: c
                        .filter(|_| flip())
                        .map(|c| Header::sign(&chain, &key, any![slot(), mine(slot())], c)),
                    has_certificate: flip(),
                }),
            })
        };
        let records = || {
            List(
                (0..below(15))
                    .map(|_| PinRecord { commitment: commitment(), tag: [0; 16], term: term() })
                    .collect(),
            )
        };
        let summary = || Summary {
            slot: slot(),
            is_caught_up: flip(),
            lacks_headers: flip(),
            proven: slot(),
            aged: slot(),
            poll: any![None, Some((any![0, num()], slot()))],
            lead: slot(),
            path: List(vec![[1; 8]; any![0, 1, 62, 63, 64]]),
        };
        let some_slot = || any![None, Some(slot())];
        let slots = || any![Slots::NONE, Slots::ALL, Slots { start: slot(), end: slot() }];
        let holder = || recent!(processes);
        let taken = || Taken {
            until: some_slot(),
            heights: some_slot(),
            early_in: some_slot(),
            lost_in: some_slot(),
        };
        let rival =
            || any![Rival::None, Rival::Replaced, Rival::Stopped, Rival::Lease];
        let past = || Past {
            released: List((0..below(9)).map(|_| holder().process).collect()),
            held_in: some_slot(),
            taken: taken(),
        };
        let terms = || {
            let predecessor = flip().then(|| Predecessor {
                process: holder().process,
                left_in: slot(),
                guess: taken(),
                is_elsewhere: flip(),
                rival: rival(),
            });
            let offer = grants::Offer { predecessor, taken: taken(), rival: rival() };
            let granted = Terms::Granted { offer };
            let held = Terms::Held { process: holder().process, left_in: slot(), is_guarded: flip() };
            let terms = any![granted, granted, held, Terms::Unsaved, Terms::Unclaimed, Terms::Guarded, Terms::InDoubt];
            control(Signing::Terms { terms })
        };
        let claim = || Claim {
            holder: holder(),
            slot: slot(),
            is_slot_known: flip(),
            address: flip().then_some([0; 4]),
            intent: any![Intent::None, Intent::Unguarded, Intent::Promoted],
            ancestors: List((0..below(17)).map(|_| (holder().process, any![Fate::Unknown, Fate::Unlocked, Fate::Stopped])).collect()),
            is_copy: flip(),
            past: past(),
            has_twin: flip(),
            is_renewal: flip(),
            has_won: flip(),
        };
        let coverage =
            || Coverage { is_caught_up: flip(), deleted_before: slot(), is_outside: flip() };
        let mut out = Vec::new();
        let mut feeds = Vec::new();
        for (v, q) in questions {
            if matches!(q, Ok(Control::Signing { message: Signing::Ask { .. } })) && flip() {
                out.push((v, terms()))
            }
            out.push((
                v,
                match q {
                    Err(root) => {
                        let Some(at) = own.iter().position(|it| {
                            it.1.block().unwrap().root == root || it.0.header.id().root == root
                        }) else {
                            continue;
                        };
                        feeds.push((v, at));
                        Message::Holding(
                            any![BlockId::of_root(root), own[at].1.block().unwrap()],
                            everything(&own[at].0.header),
                        )
                    }
                    Ok(Control::Lookup { message: Lookup::Poll { nonce, .. } })
                        if v == FOLLOWER =>
                    {
                        control(Lookup::Summary { nonce: Some(nonce), summary: summary() })
                    }
                    Ok(Control::Lookup { message: Lookup::Poll { nonce, .. } }) => {
                        control(Lookup::Status { nonce: Some(nonce), state: state() })
                    }
                    Ok(Control::Lookup { message: Lookup::Find { find } }) => {
                        found(find.root, find.stamp)
                    }
                    Ok(Control::Signing { message: Signing::Ask { nonce } }) => {
                        let testimony = testimony(keys[v], nonce);
                        control(match some_slot() {
                            None => Signing::Answer { testimony },
                            Some(missed) => Signing::GapAnswer { testimony, missed },
                        })
                    }
                    Ok(Control::Repair { message: Repair::AskMember }) => {
                        control(Repair::Member { slot: slot() })
                    }
                    Ok(Control::Repair { message: Repair::Challenge { root, .. } }) => {
                        control(Repair::Shown { root, digest: [0; 32] })
                    }
                    Ok(Control::Repair { message: Repair::Locate { id, .. } }) => {
                        control(Repair::Located {
                            id,
                            positions: List((0..below(20)).map(|_| num() as u8).collect()),
                        })
                    }
                    Ok(Control::Repair { message: Repair::Pins { session, .. } }) => {
                        control(Repair::PinsKept { session, upto: num() })
                    }
                    Ok(Control::Repair { message: Repair::Offer { nonce, blocks } }) => {
                        let blocks = Vec::from_iter(
                            blocks.0.iter().map(|it| (it.0.root(), any![it.1, term()])),
                        );
                        control(Repair::Confirm {
                            nonce,
                            signature: key.sign(&confirmation(&chain, keys[v], nonce, &blocks)),
                            blocks: List(blocks),
                        })
                    }
                    Ok(Control::Repair { message: Repair::Compare { id, topic, .. } }) => {
                        control(Repair::Page {
                            id,
                            number: 0,
                            sequel: any![
                                Sequel::Page,
                                Sequel::More,
                                Sequel::End,
                                Sequel::End,
                                Sequel::Unread,
                                Sequel::Soon,
                                Sequel::Limited { coverage: coverage() },
                                Sequel::Limited { coverage: coverage() }
                            ],
                            items: if topic == Topic::Pins {
                                Items::Pins { records: records() }
                            } else {
                                Items::Blocks {
                                    headers: List(
                                        (0..below(8)).map(|_| (header(), num())).collect(),
                                    ),
                                    sets: List((0..below(3)).map(|_| slot()).collect()),
                                }
                            },
                        })
                    }
                    _ => continue,
                },
            ));
        }
        let peers = Vec::from_iter(
            g.p[0].links.values().filter(|l| l.up && l.queue.len() < 8).map(|l| l.peer),
        );
        for v in peers {
            let (kind, e) = (below(63), any![0, 0, 0, slot()]);
            if (mask & kinds) >> kind & 1 == 0 {
                continue;
            }
            let reach = || {
                Box::new(Reach {
                    root: root(),
                    fingerprint: any![epoch.fingerprint(), epoch.fingerprint(), 0],
                    positions: any![set(), IndexSet::from(0..below(keys.len() as u64) as u32)],
                })
            };
            out.push((
                v,
                match kind {
                    0 => Message::Keep(below(8) > 0),
                    1 => Message::Load(Load {
                        epoch: e,
                        subscribers: num() as u16,
                        uplink_kb_per_s: num() as u32,
                        lane_kb_per_s: num() as u32,
                        downlink_kb_per_s: num() as u32,
                        backlog_ms: num() as u16,
                    }),
                    2 => Message::Subscribe { epoch: e, limit: num() as u16 },
                    3 => Message::Subscribed { epoch: e, accepted: below(4) > 0 },
                    4 => Message::Unsubscribe(e),
                    5 => Message::Announce(60_000 + below(9) as u16, Box::new(header())),
                    6 if !blobs.is_empty() => {
                        Message::AnnounceBlob(60_000 + below(9) as u16, recent!(blobs).clone())
                    }
                    7 => Message::AnnounceRoot(60_000 + below(9) as u16, root()),
                    8 => Message::More(id()),
                    9 => Message::Stop(id()),
                    10 | 11 => {
                        let h = recent!(headers);
                        let (block, l) = match below(4) {
                            0 if !blobs.is_empty() => {
                                let b = &recent!(blobs);
                                (b.id(), b.commitment().layout())
                            }
                            _ => {
                                (any![h.id(), BlockId::of_root(h.id().root)], h.commitment.layout())
                            }
                        };
                        Message::Want {
                            block,
                            proofs: set().intersection(&(0..l.groups()).into()),
                            chunks: set().intersection(&(0..l.n()).into()),
                        }
                    }
                    12 => Message::NeedProof(id(), num() as u16),
                    13 => Message::Refuse(id()),
                    14 => Message::Query(id()),
                    15 => Message::Watch(Box::new(header())),
                    16 => Message::WatchRoot(root()),
                    17 => Message::Holding(id(), set()),
                    18 => Message::Headers((0..below(4)).map(|_| header()).collect()),
                    19 => Message::WantReceipts { block: id(), lane: flip() },
                    20 => {
                        let h = recent!(headers);
                        let binding = any![Binding::Slot, Binding::Proposer];
                        let mut s = SignedReceipt {
                            binding,
                            set: any![(0, epoch.fingerprint()), (slot(), num())],
                            ..SignedReceipt::new(
                                &binding.sign(
                                    &chain,
                                    &key,
                                    h.id(),
                                    (0..h.commitment.layout().k()).into(),
                                ),
                                &epoch,
                            )
                        };
                        s.sign_set(&chain, &key, h.id());
                        Message::Receipts(h.id(), List(vec![s; below(3) as usize]))
                    }
                    21 => Message::Whom(reach()),
                    22 => Message::Reached(reach()),
                    23 => Message::Relaying(root()),
                    24 => Message::WantTrain {
                        kb_per_s: num() as u32,
                        wait_ms: num() as u16,
                        span_ms: num() as u16,
                    },
                    25 => Message::LimitTrains(num() as u32),
                    26 => Message::Window(num() as u16),
                    27 => Message::Follow(id(), Box::new(Portion { count: num() as u32, stripes: Stripes(num() as u16), ..*Portion::all() })),
                    28 => Message::Reserve(id(), flip()),
                    29 => Message::Extra(id(), num() as i16),
                    30 => Message::WantSlices(slot(), some_key(), num() as u32),
                    31 => Certify::WantShare { block: id(), lane: flip() }.into(),
                    32 => {
                        let block = id();
                        let Some(aggregate) = epoch
                            .find(&key.public())
                            .and_then(|me| Aggregate::sign(&chain, &epoch, block, me, &key.bls()))
                        else {
                            continue;
                        };
                        Certify::Shares { block, aggregate }.into()
                    }
                    33 => Certify::WantCertificate {
                        header: header(),
                        threshold: any![Threshold::OneThird, Threshold::TwoThirds],
                    }
                    .into(),
                    34 => {
                        let guest = some_key();
                        any![
                            Deputy::Wanted { guest },
                            Deputy::Admit { guest },
                            Deputy::Admitted { guest },
                            Deputy::Found { deputy: guest },
                            Deputy::Dismiss { guest }
                        ]
                        .into()
                    }
                    35 => control(Lookup::Setup { setup: some_setup() }),
                    36 => control(any![
                        Lookup::Poll { nonce: num(), is_urgent: flip() },
                        Lookup::PollVia { target: some_key(), nonce: num() },
                        Lookup::PollFor { asker: some_key(), nonce: num() }
                    ]),
                    37 => control(any![
                        Lookup::Status {
                            nonce: any![None, Some(recent!(numbers))],
                            state: state()
                        },
                        Lookup::Summary {
                            nonce: any![None, Some(recent!(numbers))],
                            summary: summary()
                        }
                    ]),
                    38 => {
                        let statement = Box::new(Statement {
                            signer: key.public(),
                            asker: some_key(),
                            nonce: recent!(numbers),
                            state: state(),
                            setup: some_setup(),
                        });
                        control(Lookup::Signed {
                            signature: key.sign(&statement.signed_bytes(&chain)),
                            statement,
                        })
                    }
                    39 | 40 => control(Lookup::Find {
                        find: Find {
                            root: root(),
                            stamp: num(),
                            scope: any![
                                Scope::Local,
                                Scope::BehindNat,
                                Scope::Links,
                                Scope::Network { hops: num() as u8 }
                            ],
                        },
                    }),
                    41 => found(root(), 0),
                    42 => control(any![
                        Lookup::WantCertificate { root: root(), first: num() as u32 },
                        Lookup::Certificate {
                            header: Box::new(header()),
                            first: 0,
                            receipts: List(vec![])
                        }
                    ]),
                    43 => control(Repair::Compare {
                        id: 1,
                        topic: any![Topic::Blocks, Topic::Pins],
                        pages: num() as u8,
                        ranges: Ranges {
                            after: any![None, Some(id())],
                            digests: List((0..below(5)).map(|_| (num(), [0; 8])).collect()),
                        },
                    }),
                    44 => control(Repair::Pins {
                        session: below(2) as u32,
                        after: num(),
                        upto: num(),
                        records: records(),
                    }),
                    45 => control(any![
                        Repair::PinsKept { session: recent!(numbers) as u32, upto: num() },
                        Repair::Check { root: root() },
                        Repair::Holds { root: root(), seen_in: Some(slot()) },
                        Repair::Locate {
                            id: 0,
                            prefixes: List((0..below(129)).map(|_| prefix(root())).collect())
                        }
                    ]),
                    46 => control(Repair::Offer {
                        nonce: [below(2) as u8; 16],
                        blocks: List((0..below(5)).map(|_| (commitment(), term())).collect()),
                    }),
                    47 => control(any![
                        Signing::Ask { nonce: [0; 16] },
                        Signing::Relay { nonce: [0; 16], witnesses: List(keys[..keys.len().min(MAX_RELAYED)].to_vec()) },
                        Signing::AskFor { nonce: [0; 16], subject: some_key() }
                    ]),
                    48 => {
                        let testimony = testimony(some_key(), recent!(nonces));
                        control(Signing::SignedAnswer {
                            witness: key.public(),
                            signature: key.sign(&testimony.statement(&chain)),
                            testimony,
                        })
                    }
                    49 => {
                        let l = g.p[0].link(v).unwrap();
                        let newest = l.got.last().map_or(0, |&it| it as u16).wrapping_add(any![
                            0,
                            0,
                            0,
                            num() as u16
                        ]);
                        l.packet(Packet {
                            ack: Some(Box::new(Ack {
                                newest,
                                held_ticks: num() as u16,
                                queue_ms: num() as u16,
                                grant_kb_per_s: num() as u32,
                                earlier: vec![num() as u8; below(33) as usize],
                            })),
                            messages: any![vec![], vec![(0, Message::Holding(id(), set()))]],
                            ..Packet::default()
                        });
                        continue;
                    }
                    50 if below(20) == 0 => {
                        let l = g.p[0].link(v).unwrap();
                        for _ in 0..below(12) {
                            let stamp =
                                Some(Stamp { number: l.pn, ticks: num() as u16, urgent: flip() });
                            l.pn = l.pn.wrapping_add(any![1, 1, 1, below(30) as u16 + 1]);
                            l.packet(Packet {
                                stamp,
                                padding: below(1300) as u16,
                                ..Packet::default()
                            })
                        }
                        continue;
                    }
                    56 => control(Signing::Claim { claim: claim() }),
                    57 => control(Signing::Ask { nonce: [below(256) as u8; 16] }),
                    58 => {
                        let release = Release::sign(&chain, &key, past(), None);
                        any![
                            control(Signing::Release { release: release.clone() }),
                            control(Signing::Recall),
                            control(Signing::Kept),
                            control(Signing::Withdraw),
                            control(Signing::Confirm { slot: slot() }),
                            control(Signing::Confirmed { slot: slot(), millis: num() }),
                            terms()
                        ]
                    }
                    59 | 60 => control(any![
                        Lookup::PastSets {
                            first_slots: List((0..below(40)).map(|_| slot()).collect())
                        },
                        Lookup::Linked {
                            set: any![epoch.fingerprint(), num()],
                            positions: List((0..below(20)).map(|_| num() as u16).collect())
                        },
                        Lookup::SetNotes {
                            notes: SetNotes {
                                unheld_before: slot(),
                                with_leavers: List(
                                    (0..below(17)).map(|_| (slot(), slot())).collect()
                                ),
                                withdrawn: List(
                                    (0..below(17))
                                        .map(|_| (slot(), any![epoch.fingerprint(), num()]))
                                        .collect()
                                ),
                            }
                        }
                    ]),
                    61 => control(any![
                        Repair::AskMember,
                        Repair::Member { slot: slot() },
                        Repair::Prolonged { slots: slots() },
                        Repair::Part { nonce: recent!(nonces), root: root(), chunks: set() },
                        Repair::Challenge { root: root(), chunks: set() },
                        Repair::Shown { root: root(), digest: [0; 32] },
                        Repair::CompareVia {
                            route: Box::new(Route {
                                asker: key.public(),
                                lister: some_key(),
                                id: num() as u32
                            }),
                            ranges: Ranges { after: None, digests: List(vec![]) }
                        }
                    ]),
                    62 => {
                        let body = any![
                            Body::Offer { blocks: List(vec![(commitment(), term())]) },
                            Body::Confirm { life: num(), blocks: List(vec![(root(), term())]) },
                            Body::Challenge { root: root(), chunks: set() },
                            Body::Shown { root: root(), digest: [0; 32] }
                        ];
                        let (from, to, nonce) = (key.public(), some_key(), recent!(nonces));
                        let letter = Box::new(Letter { from, to, nonce, stamp: num(), body });
                        let signature = key.sign(&letter.signed_bytes(&chain));
                        control(Repair::Relayed { letter, signature })
                    }
                    51..56 => {
                        feeds.push((
                            v,
                            own.len() - 1 - below(any![2, 5, 20].min(own.len() as u64)) as usize,
                        ));
                        continue;
                    }
                    _ => continue,
                },
            ));
        }
        for (v, m) in out {
            count += 1;
            g.p[0].say(v, m)
        }
        for (v, at) in feeds {
            let (x, m) = &mut own[at];
            let Some(since) = g.p[0].link(v).map(|l| l.t0) else { continue };
            match announced.get(&(v, x.alias)).filter(|&&it| it > since && below(20) > 0) {
                None => {
                    announced.insert((v, x.alias), Instant::now());
                    g.p[0].say(
                        v,
                        if below(6) == 0 {
                            Message::AnnounceRoot(x.alias, x.header.id().root)
                        } else {
                            m.clone()
                        },
                    )
                }
                Some(it) if it.elapsed() > ms(80) => {
                    x.hop = any![Hop::Seed, Hop::Copy, Hop::Relay];
                    x.next = any![0, x.k(), below(2 * x.k() as u64) as u32];
                    let n = any![1, 8, x.k()];
                    x.feed(&mut g.p[0], v, n)
                }
                _ => {}
            }
        }
        for excess in [headers.len().saturating_sub(3000)] {
            headers.drain(..excess);
        }
        ids.drain(..ids.len().saturating_sub(3000));
        blobs.drain(..blobs.len().saturating_sub(100));
    }
    println!("said {count} things over {} dials", g.p[0].dials);
}

/// The listening side of a node's TLS, which takes any key and does not check that the dialler holds it.
#[allow(deprecated)]
fn server(chain: &ChainId, key: &SecretKey) -> Arc<ServerConfig> {
    use rustls::{
        DigitallySignedStruct as Signed, SignatureScheme,
        client::danger::HandshakeSignatureValid as Valid, crypto::ring, pki_types::*,
        server::danger::*,
    };
    #[derive(Debug)]
    struct Any;
    impl ClientCertVerifier for Any {
        fn root_hint_subjects(&self) -> &[rustls::DistinguishedName] {
            &[]
        }
        fn verify_client_cert(
            &self,
            _: &CertificateDer,
            _: &[CertificateDer],
            _: UnixTime,
        ) -> Result<ClientCertVerified, rustls::Error> {
            Ok(ClientCertVerified::assertion())
        }
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &Signed,
        ) -> Result<Valid, rustls::Error> {
            Ok(Valid::assertion())
        }
        fn verify_tls13_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &Signed,
        ) -> Result<Valid, rustls::Error> {
            Ok(Valid::assertion())
        }
        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }
        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    }
    let seed =
        [&b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20"[..], &key.to_bytes()]
            .concat();
    let shown =
        [&b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00"[..], &key.public().0].concat();
    let identity = Arc::new(rustls::sign::CertifiedKey::new(
        vec![shown.into()],
        ring::sign::any_eddsa_type(&seed.into()).unwrap(),
    ));
    let mut tls = rustls::ServerConfig::builder_with_provider(Arc::new(ring::default_provider()))
        .with_protocol_versions(&[&rustls::version::TLS13])
        .unwrap()
        .with_client_cert_verifier(Arc::new(Any))
        .with_cert_resolver(Arc::new(rustls::server::AlwaysResolvesServerRawPublicKeys::new(
            identity,
        )));
    tls.alpn_protocols = vec![
        [&b"swell"[..], &[*swell_protocol::wire::VERSIONS.end()], &chain.0, b"v"].concat(),
        [&b"swell"[..], &[*swell_protocol::wire::VERSIONS.end()], &chain.0, b"f"].concat(),
    ];
    tls.send_tls13_tickets = 0;
    let mut config = ServerConfig::with_crypto(Arc::new(
        crypto::rustls::QuicServerConfig::try_from(tls).unwrap(),
    ));
    let (mut transport, mut window) =
        (TransportConfig::default(), congestion::NewRenoConfig::default());
    window.initial_window(1 << 33);
    transport
        .max_idle_timeout(None)
        .initial_mtu(1472)
        .min_mtu(1472)
        .mtu_discovery_config(None)
        .congestion_controller_factory(Arc::new(window));
    config.transport_config(Arc::new(transport));
    Arc::new(config)
}

/// The dialling side of a follower's TLS, which takes any key.
#[allow(deprecated)]
fn follower(chain: &ChainId, key: &SecretKey) -> ClientConfig {
    use rustls::{
        DigitallySignedStruct as Signed, SignatureScheme,
        client::danger::{HandshakeSignatureValid as Valid, *},
        crypto::ring,
        pki_types::*,
    };
    #[derive(Debug)]
    struct Any;
    impl ServerCertVerifier for Any {
        fn verify_server_cert(
            &self,
            _: &CertificateDer,
            _: &[CertificateDer],
            _: &ServerName,
            _: &[u8],
            _: UnixTime,
        ) -> Result<ServerCertVerified, rustls::Error> {
            Ok(ServerCertVerified::assertion())
        }
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &Signed,
        ) -> Result<Valid, rustls::Error> {
            Ok(Valid::assertion())
        }
        fn verify_tls13_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &Signed,
        ) -> Result<Valid, rustls::Error> {
            Ok(Valid::assertion())
        }
        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }
        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    }
    let seed =
        [&b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20"[..], &key.to_bytes()]
            .concat();
    let shown =
        [&b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00"[..], &key.public().0].concat();
    let identity = Arc::new(rustls::sign::CertifiedKey::new(
        vec![shown.into()],
        ring::sign::any_eddsa_type(&seed.into()).unwrap(),
    ));
    let mut tls = rustls::ClientConfig::builder_with_provider(Arc::new(ring::default_provider()))
        .with_protocol_versions(&[&rustls::version::TLS13])
        .unwrap()
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Any))
        .with_client_cert_resolver(Arc::new(
            rustls::client::AlwaysResolvesClientRawPublicKeys::new(identity),
        ));
    tls.alpn_protocols =
        vec![[&b"swell"[..], &[*swell_protocol::wire::VERSIONS.end()], &chain.0, b"f"].concat()];
    let mut config =
        ClientConfig::new(Arc::new(crypto::rustls::QuicClientConfig::try_from(tls).unwrap()));
    config.transport_config(server(chain, key).transport.clone());
    config
}

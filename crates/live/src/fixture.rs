//! What the parts' tests share: one node's view of a small world, which a test changes by hand.
//!
//! The node is validator 0. Every hundredth slot is its own, and [`PROPOSER`] has all the others.
//! Nothing is routed: a test calls one part, and looks at the [`Effects`].

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use swell_codec::{Encoded, Layout, Pieces, Root, Verdict};
pub use swell_types::fixture::*;

use crate::capacity::Capacity;
use crate::catalog::{Catalog, Record};
use crate::cx::Cx;
use crate::holders::Holders;
use crate::links::Links;
use crate::membership::{Membership, Turn};
use crate::overlay::Overlays;
use crate::peers::Peers;
use crate::scores::Scores;
use crate::seam::Report;
use crate::signal::{Seek, Service, Signal};
use crate::stock::Stock;
use crate::transfers::Env;
use crate::wire::{Ack, Hop, Message, Packet, Piece, PieceId, SignedReceipt};
use crate::{BlockId, Config, Dropped, Epoch, Event, Header, Incident, IndexSet};
use crate::{Offence, Output, PeerId, Slot, Time, Tuning, Validator};

/// What [`Links::linger`] is with the usual slots.
pub const LINK_LINGER: Duration = Duration::from_secs(8);
pub const PACKET_BYTES: usize = 1440;

pub fn root(number: usize) -> Root {
    Root::from_bytes(*blake3::hash(&number.to_be_bytes()).as_bytes())
}

/// A validator's receipt for the first k chunks, in a form that can pass through a collector.
pub fn receipt_by(signer: PeerId, header: &Header, epoch: &Epoch) -> SignedReceipt {
    let (config, first_k) = (config(signer), set(0..header.commitment.layout().k()));
    let crate::Receipt { signer, signature, .. } =
        crate::Receipt::sign(&config.chain, &config.key, header.id(), first_k);
    let set = (epoch.first_slot(), epoch.fingerprint());
    let mut receipt = SignedReceipt {
        signer,
        signature,
        set,
        binding: crate::Binding::Slot,
        set_signature: None,
    };
    receipt.sign_set(&config.chain, &config.key, header.id());
    receipt
}

/// A message of custody's.
pub fn control(number: usize) -> Box<crate::wire::Control> {
    Box::new(crate::wire::repair::Repair::Check { root: root(number) }.into())
}

/// A real block.
#[derive(Clone)]
pub struct Sample {
    pub header: Header,
    pub encoded: Arc<Encoded>,
}

impl Sample {
    /// A block of `k` full chunks from the slot's proposer. It has 64 groups up to k = 1,024.
    pub fn new(slot: Slot, k: usize) -> Self {
        let mut bytes = vec![0; k * swell_codec::PACKET_CHUNK_BYTES];
        blake3::Hasher::new().update(&slot.to_be_bytes()).finalize_xof().fill(&mut bytes);
        Self::of(slot, swell_codec::encode(bytes.into()).unwrap())
    }

    /// A block whose parity does not match its bytes.
    pub fn invalid(slot: Slot) -> Self {
        let sound = Self::new(slot, 32);
        let mut chunks: Vec<_> = (0..64).map(|index| sound.encoded.chunk_bytes(index)).collect();
        chunks[0] = vec![9; chunks[0].len()].into();
        Self::of(slot, Encoded::commit_unchecked(sound.layout().block_bytes(), chunks).unwrap())
    }

    /// The same root, as another slot's proposer signs it.
    pub fn signed_for(self, slot: Slot) -> Self {
        Self::of(slot, swell_codec::encode(self.encoded.block()).unwrap())
    }

    /// The same block, as this node signs it for a slot that a later epoch has given it.
    pub fn mine_in(self, slot: Slot) -> Self {
        let config = config(ME);
        Self {
            header: Header::sign(&config.chain, &config.key, slot, self.header.commitment),
            ..self
        }
    }

    pub fn of(slot: Slot, encoded: Encoded) -> Self {
        let config = config(proposer_of(slot));
        let header = Header::sign(&config.chain, &config.key, slot, encoded.commitment());
        Self { header, encoded: Arc::new(encoded) }
    }

    pub fn id(&self) -> BlockId {
        self.header.id()
    }

    pub fn layout(&self) -> Layout {
        self.header.commitment.layout()
    }

    pub fn bytes(&self, id: PieceId) -> Bytes {
        match id {
            PieceId::Proof(group) => self.encoded.proof(group.into()).bytes().clone(),
            PieceId::Chunk(index) => self.encoded.chunk_bytes(index.into()),
        }
    }

    pub fn piece(&self, id: PieceId, hop: Hop) -> Piece {
        Piece { alias: 7, id, hop, bytes: self.bytes(id), hashed: None }
    }

    pub fn pieces(&self, chunks: &IndexSet) -> Pieces {
        chunks.iter().map(|index| self.encoded.chunk(index)).collect()
    }

    pub fn verdict(&self) -> Verdict {
        let pieces = self.pieces(&set(0..self.layout().k()));
        swell_codec::rebuild(&self.header.commitment, pieces).unwrap()
    }
}

/// The parts that others read, and the context that they are called with.
pub struct World {
    pub cx: Cx,
    pub config: Config,
    pub epoch: Arc<Epoch>,
    pub peers: Peers,
    pub overlays: Overlays,
    pub catalog: Catalog,
    pub stock: Stock,
    pub holders: Holders,
}

impl World {
    /// A network of `size` in [`SLOT`], with no links. Sixteen make four lanes of four.
    pub fn new(size: u32) -> Self {
        Self::with(config(ME), epoch(validators(0..size)), SLOT)
    }

    /// The same, with a link to everybody.
    pub fn linked(size: u32) -> Self {
        let mut world = Self::new(size);
        world.link((1..size).map(PeerId));
        world
    }

    pub fn with(config: Config, epoch: Arc<Epoch>, slot: Slot) -> Self {
        Self::tuned(config, Tuning::default(), epoch, slot)
    }

    pub fn tuned(mut config: Config, tuning: Tuning, epoch: Arc<Epoch>, slot: Slot) -> Self {
        let mut cx = Cx::new(START, config.seed);
        // A slow link, on which small blocks take as long as real ones.
        config.remembered.get_or_insert(crate::LinkRates { up: 1e6, down: 1e6 });
        let peers = Peers {
            members: Membership::new(START, &config, epoch.clone(), slot),
            links: Links::new(config.slot_duration),
            scores: Scores::default(),
            capacity: Capacity::new(&mut cx, &config, tuning.capacity),
        };
        let mut overlays = Overlays::new(tuning.overlay);
        overlays.add(&mut cx, epoch.clone(), &peers.for_overlay());
        Self {
            catalog: Catalog::new(&config),
            stock: Stock::default(),
            holders: Holders::new(),
            cx,
            config,
            epoch,
            peers,
            overlays,
        }
    }

    /// Calls a part with the context and its view of the others.
    pub fn call<T>(&mut self, call: impl FnOnce(&mut Cx, &Env) -> T) -> T {
        let env = Env {
            peers: &self.peers,
            overlays: &self.overlays,
            catalog: &self.catalog,
            stock: &self.stock,
            holders: &self.holders,
        };
        call(&mut self.cx, &env)
    }

    /// All that has been raised or put out since this was last called.
    pub fn effects(&mut self) -> Effects {
        Effects {
            signals: std::iter::from_fn(|| self.cx.next_signal()).collect(),
            outputs: std::iter::from_fn(|| self.cx.next_output()).collect(),
            reports: std::iter::from_fn(|| self.cx.next_report()).collect(),
            events: std::iter::from_fn(|| self.cx.next_event()).collect(),
        }
    }

    pub fn sent(&mut self) -> Vec<(PeerId, Message)> {
        self.effects().sent()
    }

    pub fn dropped(&self, kind: Dropped) -> u64 {
        self.cx.counters.dropped.get(kind)
    }

    pub fn incidents(&self, kind: Incident) -> u64 {
        self.cx.counters.incidents.get(kind)
    }

    pub fn now(&self) -> Time {
        self.cx.now
    }

    pub fn wait(&mut self, span: Duration) {
        self.cx.now += span;
    }

    pub fn begin_slot(&mut self, slot: Slot) {
        assert!(self.peers.members.begin_slot(self.cx.now, slot));
    }

    /// Announces an epoch in which the validator at `position` has every slot.
    pub fn add_epoch(&mut self, first: Slot, list: Vec<Validator>, position: usize) -> Arc<Epoch> {
        let epoch = add_epoch(&mut self.peers.members, first, list, position);
        self.overlays.add(&mut self.cx, epoch.clone(), &self.peers.for_overlay());
        epoch
    }

    /// Puts a header in the catalog, with no checks but that of its signature and no effects.
    pub fn know(&mut self, header: Header) -> &Record {
        let header = crate::Checked::header(header, &self.config.chain).unwrap();
        self.catalog.restore(&mut self.cx, header, &self.peers.members)
    }

    /// Adds chunks to those that custody can read.
    pub fn store(&mut self, header: &Header, mut chunks: IndexSet) {
        chunks.add_all(self.stock.chunks(header.id().root));
        self.stock.replace(header.commitment, chunks);
    }

    /// Has the holders of a block sought, and these peers claim these chunks.
    pub fn claim(&mut self, header: &Header, claims: &[(PeerId, IndexSet)]) {
        let seek = Seek { is_urgent: true, is_short: true };
        self.holders.seek(&mut self.cx, &(*header).into(), seek, &mut self.peers);
        for (peer, chunks) in claims {
            self.holders.on_holding(&mut self.cx, *peer, header.id().root, chunks, &self.peers);
        }
        self.effects();
    }
}

/// Lanes and links.
impl World {
    pub fn lane_of(&self, peer: PeerId) -> usize {
        self.epoch.lanes().lane_of(peer).unwrap()
    }

    /// The members of a lane, other than this node and the proposer.
    pub fn members(&self, lane: usize) -> Vec<PeerId> {
        let members = self.epoch.lanes().members(lane).iter().copied();
        members.filter(|&peer| peer != ME && peer != PROPOSER).collect()
    }

    pub fn mates(&self) -> Vec<PeerId> {
        self.members(self.lane_of(ME))
    }

    /// A lane that has neither this node nor the proposer.
    pub fn far_lane(&self) -> usize {
        let taken = [self.lane_of(ME), self.lane_of(PROPOSER)];
        (0..self.epoch.lanes().count()).find(|lane| !taken.contains(lane)).unwrap()
    }

    pub fn link(&mut self, peers: impl IntoIterator<Item = PeerId>) {
        for peer in peers {
            self.peers.links.on_connected(self.cx.now, peer, PACKET_BYTES);
            self.grant(peer, 1 << 20);
        }
    }

    /// The peer is heard from, and lets this node send so many kilobytes a second.
    pub fn grant(&mut self, peer: PeerId, grant_kb_per_s: u32) {
        let ack = Ack { newest: u16::MAX, grant_kb_per_s, ..Ack::default() };
        self.peers.links.on_ack(&mut self.cx, peer, &ack);
    }

    pub fn tend_overlays(&mut self, turn: Turn) {
        let (members, view) = (&self.peers.members, self.peers.for_overlay());
        self.overlays.tend(
            &mut self.cx,
            |epoch| members.is_active(epoch).then_some(turn),
            0,
            &view,
        );
        self.overlays.check_invariants(members.epochs(), &view);
    }

    /// The overlay's housekeeping, in which every member that is asked for its lane agrees.
    pub fn subscribe(&mut self) {
        self.tend_overlays(Turn::Far);
        for (peer, message) in self.sent() {
            if let Message::Subscribe { epoch, .. } = message {
                self.overlays.on_subscribed(
                    &mut self.cx,
                    peer,
                    epoch,
                    true,
                    &self.peers.for_overlay(),
                );
            }
        }
        self.effects();
    }

    pub fn provider(&self, lane: usize) -> PeerId {
        self.overlays.of(&self.epoch).provider(lane).unwrap()
    }

    pub fn add_subscriber(&mut self, peer: PeerId) {
        self.overlays.on_subscribe(&mut self.cx, peer, 0, u16::MAX, &self.peers.for_overlay());
        self.effects();
    }

    /// Counts a failure against a peer, so that it is avoided for a minute.
    pub fn distrust(&mut self, peer: PeerId) {
        self.peers.scores.observe(self.cx.now, peer, Service::Withheld);
    }

    /// The control packets that are due, if the budget holds none back.
    pub fn poll_links(&mut self) -> Vec<(PeerId, Packet)> {
        let Peers { links, capacity, .. } = &mut self.peers;
        let now = self.cx.now;
        let intake = |peer| capacity.intake(now, peer);
        let packets = std::iter::from_fn(|| {
            links.poll_control(&mut self.cx, intake, |_, _, _| Time::ZERO, |_| 0)
        });
        let packets: Vec<_> = packets.take(1000).collect();
        assert!(links.deadline() > self.cx.now, "the links never let the driver sleep");
        links.check_invariants();
        packets
    }

    /// Puts a piece in a packet for a peer.
    pub fn carry(&mut self, peer: PeerId, piece: Piece) -> Packet {
        let intake = self.peers.capacity.intake(self.cx.now, peer);
        self.peers.links.carry(&self.cx, peer, piece, || intake).expect("the peer is connected")
    }

    /// The peer acknowledges this packet and all before it.
    pub fn acknowledge(&mut self, peer: PeerId, packet: &Packet) {
        let newest = packet.stamp.unwrap().number;
        let earlier = vec![0xff; Ack::MAX_EARLIER_BYTES];
        let ack = Ack { newest, grant_kb_per_s: 1 << 20, earlier, ..Ack::default() };
        self.peers.links.on_ack(&mut self.cx, peer, &ack);
    }

    /// Measures the way to a peer. That takes the round trip's time.
    pub fn measure(&mut self, peer: PeerId, rtt: Duration) {
        self.peers.links.probe(self.cx.now, peer);
        let (_, probe) = self.poll_links().into_iter().find(|(to, _)| *to == peer).unwrap();
        self.wait(rtt);
        self.acknowledge(peer, &probe);
    }

    /// Lets time pass until a peer has left this many probes unanswered.
    pub fn miss_probes(&mut self, peer: PeerId, count: u32) {
        self.peers.links.probe(self.cx.now, peer);
        for _ in 0..100 {
            if self.peers.links.get(peer).unwrap().unanswered_probes() >= count {
                return;
            }
            self.cx.now = self.cx.now.max(self.peers.links.deadline());
            self.poll_links();
        }
        panic!("the link does not probe");
    }

    /// Lets time pass until a peer's link is silent.
    pub fn silence(&mut self, peer: PeerId) {
        let is_silent = (1..20).any(|count| {
            self.miss_probes(peer, count);
            !self.peers.links.is_live(peer)
        });
        assert!(is_silent);
    }
}

/// What a call has caused.
#[derive(Debug, Default)]
pub struct Effects {
    pub signals: Vec<Signal>,
    pub outputs: Vec<Output>,
    pub reports: Vec<Report>,
    events: Vec<Event>,
}

/// The values of the items of a list that match a pattern.
macro_rules! pick {
    ($list:expr, $pattern:pat $(if $guard:expr)? => $value:expr) => {
        ($list.iter())
            .filter_map(|item| match item {
                $pattern $(if $guard)? => Some($value),
                #[allow(unreachable_patterns)]
                _ => None,
            })
            .collect::<Vec<_>>()
    };
}
pub(crate) use pick;

impl Effects {
    pub fn is_empty(&self) -> bool {
        self.signals.is_empty() && self.outputs.is_empty() && self.reports.is_empty()
    }

    pub fn sent(&self) -> Vec<(PeerId, Message)> {
        pick!(self.signals, Signal::Send(peer, message) => (*peer, message.clone()))
    }

    /// The peers that were told to stop sending a block, in order of their numbers.
    pub fn stopped(&self) -> Vec<PeerId> {
        sorted(pick!(self.signals, Signal::Send(peer, Message::Stop(_)) => *peer))
    }

    pub fn services(&self) -> Vec<(PeerId, Service)> {
        pick!(self.signals, Signal::Service(peer, service) => (*peer, *service))
    }

    pub fn offences(&self) -> Vec<(PeerId, Offence)> {
        pick!(self.signals, Signal::Offence(peer, offence) => (*peer, *offence))
    }

    pub fn events(&self) -> Vec<Event> {
        self.events.clone()
    }
}

#[track_caller]
pub fn assert_near(value: f64, expected: f64) {
    assert!((value - expected).abs() <= expected.abs() * 1e-3, "{value} is not {expected}");
}

/// A follower's first message: it wants every header, and these stripes.
pub fn subscription(stripes: crate::wire::relay::Stripes) -> crate::wire::Message {
    use crate::wire::relay::{Relay, Share, Subscription};
    let (unseated, wants_headers) = (Share::part_of(stripes), true);
    let subscription = Subscription { number: 1, unseated, wants_headers, ..Default::default() };
    Relay::Subscribe { subscription }.into()
}

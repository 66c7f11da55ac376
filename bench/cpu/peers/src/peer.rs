//! One played validator. It has every block from the moment of its publishing, and never decodes or saves.
//!
//! | as | it |
//! |---|---|
//! | a provider | relays its lane's share of the least quota |
//! | a lane-mate | copies the groups of which it is the entry |
//! | a proposer | seeds the groups of which the node is the entry, and checks the node's receipt |
//! | a subscriber | counts the node's chunks, compares them with the block, and says Stop once it has its share |
//! | anybody | sends what the node asks for by name |
//!
//! Packets from the node are held for a round trip before they are read, so that it does not take the network for a local one.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use swell_node::{BareTransport, UdpSocket};
use swell_protocol::live::Input;
use swell_protocol::wire::{Hello, Hop, Load, Message, Packet, Piece, PieceId, SignedReceipt};
use swell_protocol::{BlockId, IndexSet, PeerId, Receipt};

use crate::link::Link;
use crate::network::{LINK_MBPS, NODE, Network, address, key};

/// What all lanes send of a block unasked, in units of k chunks.
const QUOTA: f64 = 1.05;
/// A subscriber that lacks a part of its share for this long asks for it.
const SUBSCRIBER_PATIENCE: Duration = Duration::from_millis(300);
const REDIAL: Duration = Duration::from_millis(1500);
const LINK_KB_PER_S: u32 = (LINK_MBPS * 125.0) as u32;
const PADDING_BYTES: u16 = 1400;

/// What this peer sends of one block.
#[derive(Default)]
struct Feed {
    /// The chunks that have been queued, and the groups whose proofs have.
    chunks: IndexSet,
    proofs: IndexSet,
    queue: VecDeque<(PieceId, Hop)>,
    /// True from the node's Stop until it asks again.
    is_stopped: bool,
}

/// Padding that the node has asked for, to measure its downlink.
struct Train {
    next_at: Instant,
    gap: Duration,
    until: Instant,
}

/// All that ends with a connection.
struct Session {
    link: Link,
    is_provider: bool,
    /// By block, for those that this peer has announced.
    feeds: HashMap<usize, Feed>,
    /// The blocks whose feeds have pieces waiting.
    waiting: IndexSet,
    /// The block of each of the node's aliases.
    aliases: HashMap<u16, usize>,
    /// The blocks of which a subscriber lacks its share, with the chunks that it has, and when it next asks.
    awaited: BTreeMap<usize, (IndexSet, Instant)>,
    train: Option<Train>,
}

pub struct Peer<'a> {
    network: &'a Network,
    me: PeerId,
    transport: BareTransport,
    round_trip: Duration,
    /// What the node has sent, and when each may be read.
    delayed: VecDeque<(Instant, Packet)>,
    session: Option<Session>,
    /// Absent if it leaves the dialling to the node.
    dial_at: Option<Instant>,
    /// So many blocks have begun.
    begun: usize,
}

impl<'a> Peer<'a> {
    pub fn new(network: &'a Network, me: PeerId) -> Result<Self> {
        let socket = Box::new(UdpSocket::bind(address(me))?);
        let is_hidden = network.epoch.validator(me).is_some_and(|it| it.address.is_none());
        Ok(Self {
            network,
            me,
            transport: BareTransport::new(&network.chain, &key(me), network.epoch.clone(), socket),
            round_trip: Duration::from_millis(20 + u64::from(me.0) * 37 % 80),
            delayed: VecDeque::new(),
            session: None,
            dial_at: (is_hidden || network.subscribes(me)).then(Instant::now),
            begun: 0,
        })
    }

    /// Does all that is due. It fails if the node has sent a wrong chunk or receipt.
    pub fn step(&mut self) -> Result<()> {
        let (now, network, me) = (Instant::now(), self.network, self.me);
        for input in self.transport.receive() {
            let due = now + self.round_trip;
            match input {
                Input::Packet(_, packet) => self.delayed.push_back((due, packet)),
                Input::Run(_, run) => self.delayed.extend(run.into_packets().map(|it| (due, it))),
                Input::Connected { .. } => {
                    self.delayed.clear();
                    self.session = Some(Session::new(now, self.round_trip, network, me));
                }
                Input::Disconnected(_) => self.session = None,
                _ => {}
            }
        }
        let begun = network.blocks.partition_point(|block| block.at <= now);
        let new_blocks = std::mem::replace(&mut self.begun, begun)..begun;
        let Some(session) = &mut self.session else {
            if let Some(dial_at) = self.dial_at.as_mut().filter(|at| **at <= now) {
                *dial_at = now + REDIAL;
                self.transport.dial(NODE, key(NODE).public(), address(NODE));
            }
            self.transport.send(NODE, []);
            return Ok(());
        };
        let mut turn = Turn { now, network, me, session };
        while let Some((_, packet)) = self.delayed.pop_front_if(|it| it.0 <= now) {
            turn.on_packet(packet)?;
        }
        new_blocks.for_each(|block| turn.begin(block));
        turn.send();
        self.transport.send(NODE, session.link.packets.drain(..));
        Ok(())
    }
}

impl Session {
    fn new(now: Instant, round_trip: Duration, network: &Network, me: PeerId) -> Self {
        let mut link = Link::new(now, round_trip, network.scale());
        link.say(Message::Hello(Box::new(Hello::of_this_build())));
        link.say(Message::Keep(true));
        link.say(load(network, LINK_KB_PER_S));
        if network.subscribes(me) {
            link.say(Message::Subscribe { epoch: 0, limit: u16::MAX });
        }
        let (feeds, waiting, aliases, awaited) = Default::default();
        Self { link, is_provider: false, feeds, waiting, aliases, awaited, train: None }
    }
}

/// The load of a member of a lane in which all have this uplink.
fn load(network: &Network, uplink_kb_per_s: u32) -> Message {
    let members = network.epoch.lanes().members(network.lane).len() as u32;
    Message::Load(Load {
        subscribers: 15,
        uplink_kb_per_s,
        lane_kb_per_s: uplink_kb_per_s.saturating_mul(members),
        downlink_kb_per_s: LINK_KB_PER_S,
        ..Load::default()
    })
}

/// A connected peer at one instant.
struct Turn<'a> {
    now: Instant,
    network: &'a Network,
    me: PeerId,
    session: &'a mut Session,
}

impl Turn<'_> {
    /// Queues what this peer sends unasked of a block that has just been published.
    fn begin(&mut self, block: usize) {
        let (network, me) = (self.network, self.me);
        let (header, proposer) = (network.blocks[block].header, network.blocks[block].proposer);
        let layout = header.commitment.layout();
        if self.session.is_provider {
            self.relay_more(block, self.share(block, QUOTA));
        }
        if me == proposer {
            self.queue(block, [], Hop::Seed);
            self.session.link.say(Message::WantReceipts { block: header.id(), lane: false });
        }
        if me == proposer || network.lane_of(me) == network.lane {
            let (entry, hop) = if me == proposer { (NODE, Hop::Seed) } else { (me, Hop::Copy) };
            // A proposer seeds a third more than the quota.
            let lane = network.epoch.lanes().chunks(network.lane, layout);
            let seeded = lane.iter().take(self.share(block, 1.3 * QUOTA));
            let own = Vec::from_iter(
                seeded.filter(|&it| network.entry(block, layout.group_of(it)) == entry),
            );
            if !own.is_empty() {
                self.queue(block, own, hop);
            }
        }
        if network.subscribes(me) {
            self.session.awaited.insert(block, (IndexSet::EMPTY, self.now + SUBSCRIBER_PATIENCE));
        }
    }

    /// One lane's share of so many times k chunks.
    fn share(&self, block: usize, times: f64) -> usize {
        let k = self.network.blocks[block].header.commitment.layout().k();
        (f64::from(k) * times / self.network.epoch.lanes().count() as f64).ceil() as usize
    }

    /// Queues so many further chunks of its own lane.
    fn relay_more(&mut self, block: usize, count: usize) {
        let layout = self.network.blocks[block].header.commitment.layout();
        let mut lane = self.network.epoch.lanes().chunks(self.network.lane_of(self.me), layout);
        if let Some(feed) = self.session.feeds.get(&block) {
            lane = lane.difference(&feed.chunks);
        }
        self.queue(block, lane.iter().take(count), Hop::Relay);
    }

    /// Queues chunks, after their block's announcement and their proofs.
    fn queue(
        &mut self,
        block: usize,
        chunks: impl IntoIterator<Item = u32>,
        hop: Hop,
    ) -> &mut Feed {
        let (header, session) = (self.network.blocks[block].header, &mut *self.session);
        let feed = session.feeds.entry(block).or_insert_with(|| {
            session.link.say(Message::Announce(block as u16, Box::new(header)));
            Feed::default()
        });
        for index in chunks {
            let group = header.commitment.layout().group_of(index);
            if feed.proofs.insert(group) {
                feed.queue.push_back((PieceId::Proof(group as u16), hop));
            }
            feed.chunks.insert(index);
            feed.queue.push_back((PieceId::Chunk(index as u16), hop));
        }
        feed.is_stopped = false;
        session.waiting.insert(block as u32);
        feed
    }

    fn on_packet(&mut self, mut packet: Packet) -> Result<()> {
        let piece = packet.piece.take();
        for message in self.session.link.receive(self.now, packet) {
            self.on_message(message)?;
        }
        let Some(Piece { alias, id: PieceId::Chunk(index), bytes, .. }) = piece else {
            return Ok(());
        };
        let Some(&position) = self.session.aliases.get(&alias) else { return Ok(()) };
        let (block, share) = (&self.network.blocks[position], self.share(position, 1.0));
        ensure!(bytes == block.encoded.chunk_bytes(index.into()), "the node sent a wrong chunk");
        if let Some((chunks, _)) = self.session.awaited.get_mut(&position)
            && chunks.insert(index.into())
            && chunks.len() as usize >= share
        {
            block.relayed[self.network.lane_of(self.me)].get_or_init(|| self.now);
            self.session.awaited.remove(&position);
            self.session.link.say(Message::Stop(block.header.id()));
        }
        Ok(())
    }

    fn on_message(&mut self, message: Message) -> Result<()> {
        let (network, session) = (self.network, &mut *self.session);
        match message {
            Message::Subscribe { epoch, .. } => {
                session.is_provider = true;
                session.link.say(Message::Subscribed { epoch, accepted: true });
            }
            // Beside stronger lane-mates, a node that is short of CPU would leave its subscribers to them.
            Message::Load(nodes) if nodes.uplink_kb_per_s > 0 => {
                session.link.say(load(network, nodes.uplink_kb_per_s));
            }
            Message::Unsubscribe(_) => session.is_provider = false,
            Message::WantTrain { kb_per_s, wait_ms, span_ms } => {
                let next_at = self.now + Duration::from_millis(wait_ms.into());
                let gap = Duration::from_millis(PADDING_BYTES.into()) / kb_per_s.max(1);
                let until = next_at + Duration::from_millis(span_ms.into());
                session.train = Some(Train { next_at, gap, until });
            }
            Message::Control(question) => {
                if let Some(answer) = crate::custody::answer(network, *question) {
                    session.link.say(Message::Control(Box::new(answer)));
                }
            }
            Message::Extra(id, _) | Message::Holding(id, _) => self.on_request(id, message)?,
            _ => message.block().map_or(Ok(()), |id| self.on_request(id, message))?,
        }
        Ok(())
    }

    /// Takes a message about one block.
    fn on_request(&mut self, id: BlockId, message: Message) -> Result<()> {
        let network = self.network;
        let position = network.position(id.root);
        let Some(position) = position.filter(|&it| network.blocks[it].at <= self.now) else {
            return Ok(());
        };
        let block = &network.blocks[position];
        let layout = block.header.commitment.layout();
        match message {
            Message::Announce(alias, _) => _ = self.session.aliases.insert(alias, position),
            Message::Stop(_) | Message::Refuse(_) => {
                if let Some(feed) = self.session.feeds.get_mut(&position) {
                    (feed.queue, feed.is_stopped) = (VecDeque::new(), true);
                }
            }
            Message::Extra(_, count) => self.relay_more(position, count.max(0) as usize),
            Message::More(_) => self.relay_more(position, usize::MAX),
            Message::Query(_) | Message::Watch(_) | Message::WatchRoot(_) => {
                self.session.link.say(Message::Holding(id, (0..layout.n()).collect()));
            }
            Message::Want { proofs, chunks, .. } => {
                let feed = self.queue(position, [], Hop::Relay);
                feed.proofs = (0..layout.groups()).filter(|&it| !proofs.contains(it)).collect();
                self.queue(position, chunks.iter(), Hop::Relay);
            }
            Message::NeedProof(_, group) => {
                let feed = self.queue(position, [], Hop::Relay);
                feed.queue.push_front((PieceId::Proof(group), Hop::Relay));
            }
            Message::Receipts(_, receipts) => {
                for SignedReceipt { signer, signature, binding, .. } in receipts.0 {
                    let receipt = Receipt { signer, signature, chunks: (0..layout.k()).collect() };
                    let is_valid = binding.verifies(&receipt, &network.chain, &block.header);
                    ensure!(is_valid, "the node sent a bad receipt");
                    block.receipted.get_or_init(|| self.now);
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Makes all the packets that are due, with the oldest block's pieces first.
    fn send(&mut self) {
        let (now, network) = (self.now, self.network);
        let share = self.share(0, 1.0);
        let Session { link, feeds, waiting, awaited, train, .. } = &mut *self.session;
        for (&block, (chunks, ask_at)) in awaited.iter_mut().filter(|it| it.1.1 <= now) {
            *ask_at = now + 4 * SUBSCRIBER_PATIENCE;
            let lacking = share - chunks.len() as usize;
            link.say(Message::Extra(network.blocks[block].header.id(), lacking as i16));
        }
        for Piece { alias, id, hop, .. } in link.lost.drain(..).rev() {
            if let Some(feed) = feeds.get_mut(&alias.into()).filter(|it| !it.is_stopped) {
                feed.queue.push_front((id, hop));
                waiting.insert(alias.into());
            }
        }
        link.poll(now);
        while link.may_carry(now)
            && let Some(block) = { waiting.iter().next() }
        {
            let feed = feeds.get_mut(&(block as usize)).expect("only a feed can wait");
            let encoded = &network.blocks[block as usize].encoded;
            // A group leaves whole, as one burst.
            for _ in 0..=encoded.commitment().layout().group_size() {
                let Some((id, hop)) = feed.queue.pop_front() else { break };
                let bytes = match id {
                    PieceId::Proof(group) => encoded.proof(group.into()).bytes().clone(),
                    PieceId::Chunk(index) => encoded.chunk_bytes(index.into()),
                };
                link.carry(now, Piece { alias: block as u16, id, hop, bytes, hashed: None });
            }
            if feed.queue.is_empty() {
                waiting.remove(block);
            }
        }
        while let Some(train) = train.as_mut().filter(|it| it.next_at <= now.min(it.until)) {
            train.next_at += train.gap;
            link.push(now, Packet { padding: PADDING_BYTES, ..Packet::default() });
        }
    }
}

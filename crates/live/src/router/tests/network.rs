//! A driver for a few swarms: paths of 10 ms with no limit on rate, and disks in memory.
//!
//! Node `i` has validator `i`'s key. The lab's simulator is the real thing; this one is small enough
//! to run for every mutant.

use crate::router::tests::node::{Job, News, Node};
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swell_codec::{Chunk, Encoded, Root, rebuild};

use crate::fixture::*;
use crate::wire::{Certify, Message, Packet};
use crate::{
    Answer, AnyCertificate, BlockId, DiskError, Epoch, Event, Header, Input, Listed, Output,
};
use crate::{Config, PeerId, Roster, Slot, Time, ToSave};

const DELAY: Duration = ms(10);
/// The driver wakes no more often than this.
const STEP: Duration = ms(2);

type Disk = BTreeMap<BlockId, (Header, BTreeMap<u32, Chunk>)>;

pub struct Network {
    pub now: Time,
    pub slot: Slot,
    pub epochs: Vec<Arc<Epoch>>,
    pub loss: f64,
    /// The time from any node to any other.
    pub delay: Duration,
    /// The node that nothing reaches or leaves.
    pub cut_off: Option<usize>,
    /// Further such nodes.
    pub down: BTreeSet<usize>,
    /// How long the codec and the disk take, and how often the disk fails.
    pub work_time: Duration,
    pub disk_errors: f64,
    /// The node whose every save fails.
    pub full: Option<usize>,
    /// The node whose disk does one read at a time, how long a seek takes there, and when its last read ends.
    pub slow_reader: Option<(usize, Duration, Time)>,
    pub disks: Vec<Disk>,
    /// The nodes whose reads never end, so that they claim chunks and send none.
    pub withholders: BTreeSet<usize>,
    /// For each node, the parity that its drafts need, and the block that they then give.
    pub drafts: Vec<(Option<u32>, Option<Arc<Encoded>>)>,
    /// Whether proposers never hear that a peer has their blob.
    pub loses_confirmations: bool,
    /// The nodes whose shares and aggregates leave with a signature over something else.
    pub forgers: BTreeSet<usize>,
    pub certificates: Vec<(usize, AnyCertificate)>,
    /// The items that wait to be asked for, at whichever node.
    pub waiting: Bytes,
    pub items: Vec<Vec<(Slot, Bytes)>>,
    pub events: Vec<Vec<Event>>,
    pub sent_bytes: Vec<u64>,
    pub received_bytes: Vec<u64>,
    /// Changes the settings of each node that restarts.
    pub settings: fn(&mut Config),
    /// The rounds of a height, if the chain tells the slots.
    rounds: Option<NonZeroU64>,
    swarms: Vec<Node>,
    answers: BTreeMap<(usize, Root), Answer>,
    /// Each connection, in both directions.
    links: BTreeSet<(usize, usize)>,
    /// The inputs that are on their way, by time and in order of posting.
    queue: BTreeMap<(Time, usize), (usize, News)>,
    posted: usize,
    rng: ChaCha8Rng,
}

fn peer(node: usize) -> PeerId {
    PeerId(node as u32)
}

impl Network {
    pub fn with(size: usize, epoch: Arc<Epoch>) -> Self {
        let swarm = |node| Node::new(config(peer(node)), epoch.clone(), SLOT, START);
        Self {
            now: START,
            slot: SLOT,
            loss: 0.0,
            delay: DELAY,
            cut_off: None,
            down: BTreeSet::new(),
            work_time: ms(5),
            disk_errors: 0.0,
            full: None,
            slow_reader: None,
            disks: vec![Disk::new(); size],
            withholders: BTreeSet::new(),
            drafts: vec![(None, None); size],
            loses_confirmations: false,
            forgers: BTreeSet::new(),
            certificates: Vec::new(),
            waiting: Bytes::new(),
            items: vec![Vec::new(); size],
            events: vec![Vec::new(); size],
            sent_bytes: vec![0; size],
            received_bytes: vec![0; size],
            settings: |_| (),
            rounds: None,
            swarms: (0..size).map(swarm).collect(),
            epochs: vec![epoch],
            answers: BTreeMap::new(),
            links: BTreeSet::new(),
            queue: BTreeMap::new(),
            posted: 0,
            rng: ChaCha8Rng::seed_from_u64(1),
        }
    }

    /// A network that has had the time to settle.
    pub fn ready(size: usize) -> Self {
        let mut network = Self::with(size, epoch(validators(0..size as u32)));
        assert!(size == 1 || !network.swarm(0).has_sources());
        network.run(ms(4100));
        assert!(network.swarms.iter().all(|it| it.has_sources()));
        network
    }

    pub fn swarm(&self, node: usize) -> &Node {
        &self.swarms[node]
    }

    pub fn has(&self, node: usize, block: &Sample) -> bool {
        pick!(self.events[node], Event::Available(id, _) => *id).contains(&block.id())
    }

    pub fn handle(&mut self, node: usize, input: impl Into<News>) {
        let news = input.into();
        if let News::Fetch(root, _) = news {
            self.list(node, |id| id.root == root);
        }
        self.swarms[node].handle(self.now, news);
        self.perform_all(node);
    }

    /// Gives a node the headers on its peers' disks, as its custody would find them.
    pub fn list(&mut self, node: usize, is_sought: impl Fn(&BlockId) -> bool) {
        let disks = self.disks.iter().enumerate().filter(|&(other, _)| self.has_path(node, other));
        let saved = disks.flat_map(|(_, disk)| disk).filter(|(id, _)| is_sought(id));
        for header in BTreeMap::from_iter(saved.map(|(&id, it)| (id, it.0))).into_values() {
            self.swarms[node].handle(self.now, News::Listed(Box::new(header)));
        }
    }

    pub fn publish(&mut self, node: usize, block: &Sample) {
        self.handle(node, Input::Publish(block.header.slot, block.encoded.clone()));
    }

    /// Has a node send a message of the test's choosing.
    pub fn say(&mut self, node: usize, to: usize, message: Message) {
        self.dial(node, to);
        self.swarms[node].cx.send(peer(to), message);
        self.swarms[node].route();
    }

    /// What a client is told within two seconds.
    pub fn fetch(&mut self, node: usize, block: &Sample) -> Option<Answer> {
        self.fetch_root(node, block.id().root)
    }

    pub fn fetch_root(&mut self, node: usize, root: Root) -> Option<Answer> {
        self.answers.clear();
        self.handle(node, News::Fetch(root, self.now + ms(2000)));
        (0..20).find_map(|_| {
            self.run(ms(100));
            self.answers.remove(&(node, root))
        })
    }

    pub fn begin_slot(&mut self, slot: Slot) {
        self.slot = slot;
        (0..self.swarms.len()).for_each(|node| self.handle(node, News::Slot(slot)));
    }

    /// Announces an epoch in which one validator has every slot, unless a later one is known.
    pub fn add_epoch(&mut self, first_slot: Slot, members: Range<u32>, proposer: usize) {
        let roster = Roster::new(validators(members)).unwrap();
        let newest = self.epochs.last().unwrap();
        let schedule = Arc::new(Listed(vec![proposer]));
        let epoch = Arc::new(newest.next(first_slot, roster, [first_slot as u8; 32], schedule));
        if first_slot > newest.first_slot() {
            self.epochs.push(epoch.clone());
        }
        (0..self.swarms.len()).for_each(|node| self.handle(node, News::Epoch(epoch.clone())));
    }

    /// Starts all again in this slot, on a chain that has rounds.
    pub fn set_rounds(&mut self, rounds: NonZeroU64, slot: Slot) {
        (self.rounds, self.slot) = (Some(rounds), slot);
        (0..self.swarms.len()).for_each(|node| self.restart(node));
    }

    pub fn restart(&mut self, node: usize) {
        (0..self.swarms.len()).for_each(|other| self.disconnect(node, other));
        self.queue.retain(|_, (to, _)| *to != node);
        let mut config = config(peer(node));
        if let Some(rounds) = self.rounds {
            (config.rounds_per_height, config.slots_follow_clock) = (rounds, false);
        }
        (self.settings)(&mut config);
        self.swarms[node] = Node::new(config, self.epochs[0].clone(), self.slot, self.now);
        for epoch in self.epochs.clone() {
            self.handle(node, News::Epoch(epoch));
        }
        for (header, chunks) in self.disks[node].clone().into_values() {
            let chunks = chunks.into_keys().collect();
            self.handle(node, News::Restored { header: Box::new(header), chunks });
        }
    }

    pub fn disconnect(&mut self, one: usize, other: usize) {
        for (from, to) in [(one, other), (other, one)] {
            self.queue.retain(|_, (node, input)| {
                !matches!(input, News::Live(Input::Packet(sender, _)) if (*node, *sender) == (to, peer(from)))
            });
            if self.links.remove(&(from, to)) {
                self.handle(to, Input::Disconnected(peer(from)));
            }
        }
    }

    pub fn run(&mut self, span: Duration) {
        let end = self.now + span;
        let mut is_woken = vec![true; self.swarms.len()];
        loop {
            while let Some(due) = self.queue.first_entry().filter(|due| due.key().0 <= self.now) {
                let (node, input) = due.remove();
                if let News::Live(Input::Packet(_, packet)) = &input {
                    self.received_bytes[node] += packet.wire_bytes() as u64;
                }
                self.handle(node, input);
                is_woken[node] = true;
            }
            for (node, is_woken) in is_woken.iter_mut().enumerate() {
                if std::mem::take(is_woken) || self.swarms[node].deadline() <= self.now {
                    self.poll(node);
                }
            }
            if self.now >= end {
                return;
            }
            let arrival = self.queue.keys().next().map_or(end, |&(at, _)| at);
            let next = self.swarms.iter().map(|it| it.deadline()).fold(arrival, Time::min);
            self.now = next.max(self.now + STEP).min(end);
        }
    }

    fn poll(&mut self, node: usize) {
        // These links have no limit, so a whole lane may go to every subscriber at once. Each piece is free once.
        let (mut pieces, mut others) = (BTreeSet::new(), 0);
        while let Some((to, mut packet)) = self.swarms[node].poll_transmit(self.now) {
            let is_new = packet
                .piece
                .as_ref()
                .is_some_and(|it| pieces.insert((to, it.alias, format!("{:?}", it.id))));
            others += usize::from(!is_new);
            assert!(others < 10_000, "it sends without end");
            let loses = self.loses_confirmations && packet.stamp.is_some();
            for (_, message) in packet.messages.iter_mut().filter(|_| loses) {
                if matches!(message, Message::Holding(_, chunks) if chunks.len() == chunks.end()) {
                    *message = Message::Keep(true);
                }
            }
            for (_, message) in packet.messages.iter_mut().filter(|_| self.forgers.contains(&node))
            {
                if let Message::Certify(message) = message
                    && let Certify::Shares { aggregate, .. } = &mut **message
                {
                    aggregate.signature = key(peer(node)).bls().public().proof;
                }
            }
            self.sent_bytes[node] += packet.wire_bytes() as u64;
            if self.links.contains(&(node, to.index()))
                && self.has_path(node, to.index())
                && !self.rng.random_bool(self.loss)
            {
                self.post(
                    self.delay,
                    to.index(),
                    Input::Packet(peer(node), through_the_wire(&packet)),
                );
            }
        }
        self.swarms[node].check_invariants();
        assert!(self.swarms[node].deadline() > self.now, "it never lets its driver sleep");
        self.perform_all(node);
    }

    fn has_path(&self, one: usize, other: usize) -> bool {
        other < self.swarms.len()
            && self.cut_off.iter().chain(&self.down).all(|&node| node != one && node != other)
    }

    fn post(&mut self, after: Duration, node: usize, input: impl Into<News>) {
        self.posted += 1;
        self.queue.insert((self.now + after, self.posted), (node, input.into()));
    }

    fn perform_all(&mut self, node: usize) {
        while let Some(output) = self.swarms[node].poll_output() {
            self.perform(node, output);
        }
    }

    fn perform(&mut self, node: usize, output: Job) {
        match output {
            Job::Live(Output::Dial(to)) => self.dial(node, to.index()),
            Job::Live(Output::Close(to)) => self.disconnect(node, to.index()),
            Job::Live(Output::Rebuild(id, commitment, pieces)) => {
                let verdict = rebuild(&commitment, pieces).unwrap();
                self.post(self.work_time, node, Input::Rebuilt(id, verdict));
            }
            Job::Live(Output::Bls(job)) => {
                self.post(self.work_time, node, Input::Bls(Box::new(job.run())))
            }
            Job::Live(Output::Certificate(_, certificate)) => {
                self.certificates.push((node, certificate))
            }
            Job::Live(Output::Pack(slot, most)) => {
                let items = self.waiting.split_to(most.min(self.waiting.len()));
                let item_bytes = items.len() as u64;
                let blob = Arc::new(swell_codec::encode(items).unwrap());
                self.post(self.work_time, node, Input::Ahead { slot, blob, item_bytes });
            }
            Job::Live(Output::Items(blob, bytes)) => {
                self.items[node].push((blob.slot, bytes));
                self.post(Duration::ZERO, node, Input::Kept(blob));
            }
            Job::Live(Output::Recipe(header, _)) => {
                self.post(self.work_time, node, Input::Drafted(header.id(), self.drafts[node].0))
            }
            Job::Live(Output::Mend(id, parity)) => {
                let (need, block) = self.drafts[node].clone();
                let k = block.as_ref().map_or(0, |block| block.commitment().layout().k());
                let usable = parity.chunks.iter().filter(|chunk| chunk.index() >= k).count();
                assert!(need.is_some_and(|need| usable >= need as usize));
                self.post(self.work_time, node, Input::Assembled(id, block));
            }
            Job::Save(header, _) if self.full == Some(node) => {
                self.post(self.work_time, node, News::Saved(header.id(), Err(DiskError)));
            }
            Job::Save(header, chunks) => {
                let result = self.use_disk().map(|()| save(&mut self.disks[node], *header, chunks));
                self.post(self.work_time, node, News::Saved(header.id(), result));
            }
            Job::Load(..) if self.withholders.contains(&node) => {}
            Job::Load(id, asked) => {
                let result = self.use_disk().map(|()| {
                    let saved = || self.disks[node].iter().filter(|it| it.0.root == id.root);
                    let chunk =
                        |index| saved().find_map(|(_, (_, chunks))| chunks.get(&index).cloned());
                    asked.iter().filter_map(chunk).collect()
                });
                let mut time = self.work_time;
                if let Some((_, each, ends_at)) =
                    self.slow_reader.as_mut().filter(|it| it.0 == node)
                {
                    *ends_at = self.now.max(*ends_at) + *each * (2 + asked.len() / 32);
                    time = *ends_at - self.now;
                }
                self.post(time, node, News::Loaded(id, result));
            }
            Job::Answer(root, answer) => _ = self.answers.insert((node, root), answer),
            Job::Event(Event::Banned(peer, offence)) => {
                assert!(self.forgers.contains(&peer.index()), "{peer:?} is honest: {offence:?}");
            }
            Job::Event(event) => self.events[node].push(event),
            _ => {}
        }
    }

    fn use_disk(&mut self) -> Result<(), DiskError> {
        if self.rng.random_bool(self.disk_errors) { Err(DiskError) } else { Ok(()) }
    }

    /// A handshake takes no time.
    fn dial(&mut self, node: usize, to: usize) {
        if self.links.contains(&(node, to)) {
            return;
        }
        let is_hidden = self.epochs[0].validator(peer(to)).is_some_and(|it| it.address.is_none());
        if is_hidden || !self.has_path(node, to) {
            return self.handle(node, Input::Disconnected(peer(to)));
        }
        for (from, to) in [(node, to), (to, node)] {
            self.links.insert((from, to));
            let input =
                Input::Connected { peer: peer(from), packet_bytes: PACKET_BYTES, version: 1 };
            self.swarms[to].handle(self.now, input);
        }
        self.perform_all(to);
    }
}

fn through_the_wire(packet: &Packet) -> Packet {
    let mut bytes = Vec::new();
    packet.encode(&mut bytes);
    Packet::decode(bytes.into()).unwrap()
}

fn save(disk: &mut Disk, header: Header, to_save: ToSave) {
    let chunks = match to_save {
        ToSave::Pieces(pieces) => pieces.chunks,
        ToSave::FromBlock(block, indexes) => {
            indexes.iter().map(|index| block.chunk(index)).collect()
        }
    };
    let (_, saved) = disk.entry(header.id()).or_insert((header, BTreeMap::new()));
    saved.extend(chunks.into_iter().map(|chunk| (chunk.index(), chunk)));
}

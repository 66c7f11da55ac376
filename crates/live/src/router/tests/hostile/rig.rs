//! One swarm in virtual time, among peers that a test plays by hand.
//!
//! Left alone, the peers acknowledge everything and serve the blocks in their library. The disk
//! syncs every save, and has lost whatever is read back.

use crate::router::tests::node::{Job, News, Node};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use crate::wire::{Ack, Hop, Message, Packet, Piece, PieceId, Stamp};
use crate::{
    Answer, ChainId, Config, Dropped, Epoch, Header, IndexSet, Input, Listed, Output, PeerId,
    Roster, SecretKey, Slot, Time, Validator,
};
use swell_codec::{Encoded, Root, rebuild};

/// Late enough for every bucket to have filled.
const START: Time = Time::from_nanos(10_000_000_000);
const STEP: Duration = Duration::from_millis(5);

pub fn chain() -> ChainId {
    ChainId::named("test")
}

pub fn key(nth: u32) -> SecretKey {
    SecretKey::from_bytes(*blake3::hash(&nth.to_be_bytes()).as_bytes())
}

pub fn roster(size: u32) -> Roster {
    let validator = |nth| Validator {
        key: key(nth).public(),
        address: Some("host:1".into()),
        stake: 1,
        up_mbps: Some(100.0),
        down_mbps: Some(100.0),
        region: None,
    };
    Roster::new((0..size).map(validator).collect()).unwrap()
}

/// The validators take the slots in turn.
pub fn schedule(size: u32) -> Arc<Listed> {
    Arc::new(Listed((0..size as usize).collect()))
}

/// Bytes, as published in one slot. Every peer's alias for it is that slot.
#[derive(Clone)]
pub struct Block {
    pub header: Header,
    pub encoded: Arc<Encoded>,
}

impl Block {
    pub fn root(&self) -> Root {
        self.header.id().root
    }

    pub fn every_chunk(&self) -> IndexSet {
        (0..self.header.commitment.layout().n()).into()
    }

    pub fn announcement(&self) -> Message {
        Message::Announce(self.header.slot as u16, Box::new(self.header))
    }
}

/// The numbers of a peer's next packet and next message.
#[derive(Default)]
pub struct Numbers {
    pub packet: u16,
    message: u16,
}

pub struct Rig {
    pub swarm: Node,
    pub epoch: Arc<Epoch>,
    pub now: Time,
    pub numbers: BTreeMap<PeerId, Numbers>,
    /// What every peer holds.
    pub library: Vec<Block>,
    /// The peers that say that every piece was lost.
    pub deniers: BTreeSet<PeerId>,
    /// The chunks that the swarm has sent to each peer.
    pub delivered: BTreeMap<PeerId, IndexSet>,
    pub answers: BTreeMap<Root, Answer>,
}

impl Rig {
    /// Validator 0 of `size`, in `slot`, linked to the first `links` others.
    pub fn new(size: u32, links: u32, slot: Slot) -> Self {
        let epoch = Arc::new(Epoch::first(0, roster(size), [0; 32], schedule(size)));
        let config = Config::new(chain(), key(0), [0; 32]);
        let mut rig = Self {
            swarm: Node::new(config, epoch.clone(), slot, START),
            epoch,
            now: START,
            numbers: BTreeMap::new(),
            library: Vec::new(),
            deniers: BTreeSet::new(),
            delivered: BTreeMap::new(),
            answers: BTreeMap::new(),
        };
        (1..=links).for_each(|peer| rig.connect(PeerId(peer)));
        rig
    }

    pub fn handle(&mut self, input: impl Into<News>) {
        self.swarm.handle(self.now, input);
    }

    pub fn connect(&mut self, peer: PeerId) {
        self.handle(Input::Connected { peer, packet_bytes: 1_440, version: 1 });
    }

    pub fn sign(&self, slot: Slot, encoded: Arc<Encoded>) -> Block {
        let key = key(self.epoch.proposer(slot).unwrap().0);
        Block { header: Header::sign(&chain(), &key, slot, encoded.commitment()), encoded }
    }

    /// A block with bytes of its own.
    pub fn block(&self, slot: Slot, bytes: usize) -> Block {
        self.sign(slot, Arc::new(swell_codec::encode(vec![slot as u8; bytes].into()).unwrap()))
    }

    fn send(&mut self, from: PeerId, mut packet: Packet) {
        let next = &mut self.numbers.entry(from).or_default().packet;
        let ticks = (self.now.as_nanos() >> 18) as u16;
        packet.stamp = Some(Stamp { number: *next, ticks, urgent: false });
        *next = next.wrapping_add(1);
        self.handle(Input::Packet(from, packet));
    }

    pub fn say(&mut self, from: PeerId, message: Message) {
        let next = &mut self.numbers.entry(from).or_default().message;
        let messages = vec![(*next, message)];
        *next += 1;
        self.send(from, Packet { messages, ..Packet::default() });
        let declined = self.swarm.counters().dropped.get(Dropped::FloodMessage);
        assert_eq!(declined, 0, "the test talks too fast, and these peers resend nothing");
    }

    /// Gives the swarm a chunk, after its proof.
    pub fn give(&mut self, from: PeerId, block: &Block, index: u32, hop: Hop) {
        let (chunk, alias) = (block.encoded.chunk(index), block.header.slot as u16);
        let proof = (PieceId::Proof(chunk.proof().group() as u16), chunk.proof().bytes());
        for (id, bytes) in [proof, (PieceId::Chunk(index as u16), chunk.bytes())] {
            let piece = Some(Piece { alias, id, hop, bytes: bytes.clone(), hashed: None });
            self.send(from, Packet { piece, ..Packet::default() });
        }
    }

    /// What the swarm sends before it lets its driver sleep.
    pub fn drain(&mut self) -> Vec<(PeerId, Packet)> {
        let sent = std::iter::from_fn(|| self.swarm.poll_transmit(self.now));
        let sent: Vec<_> = sent.take(10_000).collect();
        assert!(sent.len() < 10_000, "it sends without end");
        assert!(self.swarm.deadline() > self.now, "it never lets its driver sleep");
        sent
    }

    pub fn run(&mut self, millis: u64) {
        let end = self.now + Duration::from_millis(millis);
        while self.now < end {
            let sent = self.drain();
            self.swarm.check_invariants();
            self.now += STEP;
            sent.into_iter().for_each(|(peer, packet)| self.receive(peer, packet));
            while let Some(output) = self.swarm.poll_output() {
                self.perform(output);
            }
        }
    }

    /// What a client is told within the 12 s that are promised, if `meanwhile` happens every 100 ms.
    pub fn fetch(&mut self, root: Root, mut meanwhile: impl FnMut(&mut Self)) -> Option<Answer> {
        self.answers.remove(&root);
        for header in Vec::from_iter(self.library.iter().map(|it| it.header)) {
            self.handle(News::Listed(Box::new(header)));
        }
        self.handle(News::Fetch(root, self.now + Duration::from_secs(12)));
        (0..120).find_map(|_| {
            meanwhile(self);
            self.run(100);
            self.answers.remove(&root)
        })
    }

    /// Asserts that a [`fetch`](Self::fetch) of the block gives its bytes.
    #[track_caller]
    pub fn obtain(&mut self, block: &Block, meanwhile: impl FnMut(&mut Self)) {
        match self.fetch(block.root(), meanwhile) {
            Some(Answer::Available(bytes)) => {
                assert!(bytes == block.encoded.block(), "wrong bytes")
            }
            other => panic!("the client was told {other:?}"),
        }
    }

    fn receive(&mut self, peer: PeerId, packet: Packet) {
        let Some(stamp) = packet.stamp else { return };
        let denies = self.deniers.contains(&peer);
        // An acknowledgement has to admit to one packet.
        if !denies || packet.piece.is_none() || stamp.number % 64 == 0 {
            let earlier = vec![if denies { 0 } else { 0xff }; Ack::MAX_EARLIER_BYTES];
            let ack =
                Ack { newest: stamp.number, grant_kb_per_s: 1 << 20, earlier, ..Ack::default() };
            let ack = Some(Box::new(ack));
            self.handle(Input::Packet(peer, Packet { ack, ..Packet::default() }));
        }
        if let Some(Piece { id: PieceId::Chunk(index), .. }) = packet.piece {
            self.delivered.entry(peer).or_default().insert(index.into());
        }
        for (_, message) in packet.messages {
            for block in self.library.clone() {
                self.serve(peer, &message, &block);
            }
        }
    }

    fn serve(&mut self, peer: PeerId, message: &Message, block: &Block) {
        match message {
            Message::Watch(_) | Message::WatchRoot(_)
                if message.block().is_some_and(|id| id.root == block.root()) =>
            {
                self.say(peer, Message::Holding(block.header.id(), block.every_chunk()));
            }
            Message::Want { block: id, chunks, .. } if id.root == block.root() => {
                self.say(peer, block.announcement());
                chunks.iter().for_each(|index| self.give(peer, block, index, Hop::Relay));
            }
            _ => {}
        }
    }

    fn perform(&mut self, output: Job) {
        match output {
            Job::Live(Output::Rebuild(id, commitment, pieces)) => {
                self.handle(Input::Rebuilt(id, rebuild(&commitment, pieces).unwrap()));
            }
            Job::Save(header, _) => self.handle(News::Saved(header.id(), Ok(()))),
            Job::Load(block, _) => self.handle(News::Loaded(block, Ok(Default::default()))),
            Job::Live(Output::Dial(peer)) => self.handle(Input::Disconnected(peer)),
            Job::Answer(root, answer) => _ = self.answers.insert(root, answer),
            _ => {}
        }
    }
}

//! One `Swarm` among peers that may say anything, under a driver that keeps to its contract.
//!
//! It must not panic or spin, send anything that is not genuine, give a wrong verdict, or sign for
//! a chunk that it has not saved.
#![no_main]

mod script;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use script::{NEXT_EPOCH, Say, Step, full_ack};
use swell_codec::Verdict;
use swell_fuzz::{BLOCKS, Block, CHAIN, EPOCH, KEYS, VALIDATORS, Which, edited, roster};
use swell_protocol::wire::{Ack, Hop, Message, Packet, Piece, PieceId, Stamp};
use swell_protocol::{
    Answer, BlockId, Config, DiskError, Engine, Event, IndexSet, Input, Listed, Output, PeerId, Swarm, ToSave,
    Time,
};

/// More packets or outputs than this at one instant mean a loop.
const MAX_BURST: usize = 100_000;
/// A header waits for room only behind this many unacknowledged messages.
const MESSAGE_WINDOW: usize = 32;

/// The far end of one connection.
#[derive(Default)]
struct Link {
    next_stamp: u16,
    next_message: u16,
    newest_heard: Option<u16>,
    /// The aliases that the swarm has announced here.
    aliases: BTreeSet<(u16, BlockId)>,
    messages_heard: usize,
    /// Pieces that came before their alias.
    unnamed: Vec<Piece>,
}

struct World {
    swarm: Swarm,
    now: Time,
    links: BTreeMap<PeerId, Link>,
    jobs: Vec<Output>,
    saved: BTreeMap<BlockId, IndexSet>,
    has_next_epoch: bool,
}

fn genuine(id: BlockId) -> &'static Block {
    BLOCKS
        .iter()
        .find(|block| block.genuine && block.header.id() == id)
        .expect("a forged block got in")
}

fn hop(nth: u8) -> Hop {
    [Hop::Seed, Hop::Copy, Hop::Relay][usize::from(nth) % 3]
}

fn piece_bytes(block: &Block, id: PieceId) -> Option<Bytes> {
    let (encoded, layout) = (&block.encoded, block.header.commitment.layout());
    match id {
        PieceId::Proof(group) => (u32::from(group) < layout.groups())
            .then(|| encoded.proof(group.into()).bytes().clone()),
        PieceId::Chunk(index) => {
            (u32::from(index) < layout.n()).then(|| encoded.chunk(index.into()).bytes().clone())
        }
    }
}

impl World {
    /// Validator 0, in its own slot, with some of a block left on its disk.
    fn new(restored: Option<(Which, u8)>) -> Self {
        let config = Config::new(*CHAIN, KEYS[0].clone(), [0; 32]);
        let now = Time::ZERO;
        let mut world = Self {
            swarm: Swarm::new(config, EPOCH.clone(), 200, now),
            now,
            links: BTreeMap::new(),
            jobs: Vec::new(),
            saved: BTreeMap::new(),
            has_next_epoch: false,
        };
        if let Some((which, count)) = restored.filter(|(which, ..)| which.block().genuine)
        {
            let (header, chunks) = (which.block().header, IndexSet::from(0..u32::from(count % 65)));
            world.saved.insert(header.id(), chunks.clone());
            world.give(Input::Restored { header: Box::new(header), chunks });
        }
        world
    }

    fn peers(&self) -> std::ops::Range<u32> {
        1..VALIDATORS as u32 + u32::from(self.has_next_epoch)
    }

    fn peer(&self, nth: u8) -> PeerId {
        PeerId(1 + u32::from(nth) % self.peers().len() as u32)
    }

    fn give(&mut self, input: Input) {
        self.swarm.handle(self.now, input);
    }

    fn connect(&mut self, peer: PeerId, packet_bytes: usize) {
        self.links.insert(peer, Link::default());
        self.give(Input::Connected { peer, packet_bytes, version: 1 });
    }

    fn deliver(&mut self, peer: PeerId, packet: Packet) {
        if self.links.contains_key(&peer) {
            self.give(Input::Packet(peer, packet));
        }
    }

    /// Delivers a packet with the right numbers.
    fn send(&mut self, peer: PeerId, message: Option<Message>, piece: Option<Piece>) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        let ticks = (self.now.as_nanos() >> 18) as u16;
        let stamp = Some(Stamp { number: link.next_stamp, ticks, urgent: message.is_some() });
        let messages = Vec::from_iter(message.map(|message| (link.next_message, message)));
        link.next_stamp = link.next_stamp.wrapping_add(1);
        link.next_message = link.next_message.wrapping_add(messages.len() as u16);
        self.deliver(peer, Packet { stamp, ack: None, messages, piece });
    }

    fn say(&mut self, peer: PeerId, say: &Say) {
        self.send(peer, Some(say.message(&KEYS[peer.index()])), None);
    }

    fn acknowledge(&mut self, peer: PeerId, ack: impl FnOnce(u16) -> Ack) {
        if let Some(newest) = self.links.get(&peer).and_then(|link| link.newest_heard) {
            self.deliver(peer, Packet { ack: Some(Box::new(ack(newest))), ..Packet::default() });
        }
    }

    fn acknowledge_all(&mut self, grant_kb_per_s: u32) {
        self.peers().for_each(|peer| {
            self.acknowledge(PeerId(peer), |newest| full_ack(newest, grant_kb_per_s))
        });
    }

    fn stream(
        &mut self,
        peer: PeerId,
        block: &Block,
        indexes: std::ops::Range<u16>,
        hop: Hop,
        with_proofs: bool,
    ) {
        let alias = BLOCKS.iter().position(|other| std::ptr::eq(other, block)).unwrap() as u16;
        self.send(peer, Some(Message::Announce(alias, Box::new(block.header))), None);
        for index in indexes {
            let group = block.header.commitment.layout().group_of(index.into()) as u16;
            for id in with_proofs
                .then_some(PieceId::Proof(group))
                .into_iter()
                .chain([PieceId::Chunk(index)])
            {
                if let Some(bytes) = piece_bytes(block, id) {
                    self.send(peer, None, Some(Piece { alias, id, hop, bytes }));
                }
            }
        }
    }

    fn step(&mut self, step: Step) {
        match step {
            Step::Connect { peer, small_packets } => {
                self.connect(self.peer(peer), if small_packets { 1_150 } else { 1_440 });
            }
            Step::ConnectAll => self.peers().for_each(|peer| self.connect(PeerId(peer), 1_440)),
            Step::Disconnect(peer) => {
                self.links.remove(&self.peer(peer));
                self.give(Input::Disconnected(self.peer(peer)));
            }
            Step::Malformed(peer) => self.give(Input::Malformed(self.peer(peer))),
            Step::Say(peer, say) => self.say(self.peer(peer), &say),
            Step::Chorus(say) => self.peers().for_each(|peer| self.say(PeerId(peer), &say)),
            Step::Blurt { peer, stamp, ticks, number, say } => {
                let stamp = Some(Stamp { number: stamp, ticks, urgent: false });
                let messages = vec![(number, say.message(&KEYS[self.peer(peer).index()]))];
                self.deliver(self.peer(peer), Packet { stamp, messages, ..Packet::default() });
            }
            Step::Stream { peer, which, first, count, hop: nth, with_proofs } => {
                let indexes = first.into()..u16::from(first) + u16::from(count % 80);
                self.stream(self.peer(peer), which.block(), indexes, hop(nth), with_proofs);
            }
            Step::Piece { peer, which, alias, proof, index, hop: nth, edits } => {
                let id = if proof { PieceId::Proof(index) } else { PieceId::Chunk(index) };
                let bytes =
                    edited(&piece_bytes(which.block(), id).unwrap_or_default(), &edits).into();
                self.send(
                    self.peer(peer),
                    None,
                    Some(Piece { alias: alias.into(), id, hop: hop(nth), bytes }),
                );
            }
            Step::AckAll { grant_kb_per_s } => self.acknowledge_all(grant_kb_per_s.into()),
            Step::Ack { peer, behind, held_ticks, queue_ms, grant_kb_per_s, mut earlier } => {
                earlier.truncate(Ack::MAX_EARLIER_BYTES);
                self.acknowledge(self.peer(peer), |newest| Ack {
                    newest: newest.wrapping_add_signed(behind),
                    held_ticks,
                    queue_ms,
                    grant_kb_per_s,
                    earlier,
                });
            }
            Step::Wait { ms } => self.now += Duration::from_millis(ms.into()),
            Step::Run { rounds } => {
                for _ in 0..rounds % 32 {
                    let soon = self.now + Duration::from_millis(5);
                    self.now = self.swarm.deadline().clamp(soon, soon + Duration::from_secs(1));
                    self.acknowledge_all(5_000);
                    self.drain();
                }
            }
            Step::NextSlot => self.give(Input::Slot(self.swarm.slot() + 1)),
            Step::SkipSlots(slots) => self.give(Input::Slot(self.swarm.slot() + u64::from(slots))),
            Step::NextEpoch if !std::mem::replace(&mut self.has_next_epoch, true) => {
                let roster = roster((0..VALIDATORS - 1).chain([VALIDATORS]));
                let schedule = Arc::new(Listed((0..VALIDATORS).collect()));
                self.give(Input::Epoch(Arc::new(
                    EPOCH.next(NEXT_EPOCH, roster, [1; 32], schedule),
                )));
            }
            Step::NextEpoch => {}
            Step::Publish => {
                let (BlockId { slot, root }, encoded) = (BLOCKS[0].header.id(), &BLOCKS[0].encoded);
                if self.swarm.may_publish(slot, encoded.block().len() as u64, Some(root)).is_ok() {
                    self.give(Input::Publish(slot, encoded.clone()));
                }
            }
            Step::Fetch(which, ms) => {
                let until = self.now + Duration::from_millis(ms.into());
                self.give(Input::Fetch(which.block().header.id().root, until));
            }
            Step::Finish { nth, succeeds } if !self.jobs.is_empty() => {
                let job = self.jobs.remove(usize::from(nth) % self.jobs.len());
                self.finish(job, succeeds);
            }
            Step::Finish { .. } => {}
        }
    }

    fn finish(&mut self, job: Output, succeeds: bool) {
        match job {
            Output::Dial(peer) if succeeds => self.connect(peer, 1_440),
            Output::Dial(peer) if !self.links.contains_key(&peer) => {
                self.give(Input::Disconnected(peer))
            }
            Output::Rebuild(id, ..) => self.give(Input::Rebuilt(id, genuine(id).verdict.clone())),
            Output::Save(header, chunks) if succeeds => {
                self.saved.entry(header.id()).or_default().add_all(&chunks.indexes());
                self.give(Input::Saved(header.id(), Ok(())));
            }
            Output::Save(header, _) => self.give(Input::Saved(header.id(), Err(DiskError))),
            // A disk fails in two ways: it gives an error, or it has lost chunks.
            Output::Load(block, _) if !succeeds && self.jobs.len() % 2 == 1 => {
                self.give(Input::Loaded(block, Err(DiskError)));
            }
            Output::Load(block, chunks) => {
                let saved = self.saved.get(&block).into_iter().flat_map(IndexSet::iter);
                let read = saved.filter(|&i| chunks.contains(i) && (succeeds || i % 3 == 0));
                self.give(Input::Loaded(block, Ok(genuine(block).pieces(read))));
            }
            _ => {}
        }
    }

    /// Polls as a driver does, until it may sleep.
    fn drain(&mut self) {
        for _ in 0..100 {
            self.poll();
            if self.swarm.deadline() > self.now {
                return;
            }
        }
        panic!("it never lets its driver sleep");
    }

    fn poll(&mut self) {
        for sent in 0.. {
            let Some((peer, packet)) = self.swarm.poll_transmit(self.now) else { break };
            assert!(sent < MAX_BURST, "it sends without end");
            self.check_packet(peer, packet);
        }
        for given in 0.. {
            let Some(output) = self.swarm.poll_output() else { break };
            assert!(given < MAX_BURST, "its outputs have no end");
            self.check_output(output);
        }
    }

    fn check_packet(&mut self, peer: PeerId, packet: Packet) {
        let mut bytes = Vec::new();
        packet.encode(&mut bytes);
        assert_eq!(
            Packet::decode(bytes.into()).as_ref(),
            Ok(&packet),
            "a peer would blame it for this"
        );
        for (_, message) in &packet.messages {
            if let Message::Receipt(id, chunks, _) = message {
                self.check_receipt(*id, chunks);
            }
        }
        let link = self.links.get_mut(&peer).expect("it sends where it has no connection");
        link.newest_heard = packet.stamp.map(|stamp| stamp.number).or(link.newest_heard);
        for (_, message) in &packet.messages {
            if let Message::Announce(alias, header) = message {
                assert_eq!(**header, genuine(header.id()).header);
                link.aliases.insert((*alias, header.id()));
            }
        }
        // A piece may overtake its header, which waits for room among the link's messages. It must
        // be of some signed block at once, and of the right one when its alias is announced.
        link.messages_heard += packet.messages.len();
        link.unnamed.extend(packet.piece);
        link.unnamed.retain(|piece| {
            let is_of = |block: &Block| piece_bytes(block, piece.id).as_ref() == Some(&piece.bytes);
            let named = link.aliases.iter().find(|(alias, _)| *alias == piece.alias);
            let is_genuine = match named {
                Some(&(_, id)) => is_of(genuine(id)),
                None => BLOCKS.iter().any(|block| block.genuine && is_of(block)),
            };
            assert!(is_genuine, "it sent a piece that is not genuine: {piece:?}");
            assert!(
                named.is_some() || link.messages_heard >= MESSAGE_WINDOW,
                "no header came first"
            );
            named.is_none()
        });
    }

    fn check_receipt(&self, id: BlockId, chunks: &IndexSet) {
        let saved = self.saved.get(&id).cloned().unwrap_or_default();
        assert!(chunks.without(&saved).is_empty(), "it signed for chunks that are not saved");
    }

    fn check_output(&mut self, output: Output) {
        let is_good = |block: &Block| matches!(block.verdict, Verdict::Available(_));
        match &output {
            Output::Close(peer) => drop(self.links.remove(peer)),
            Output::Rebuild(id, commitment, pieces) => {
                let ours = pieces.chunks.iter().filter(|chunk| chunk.proof().root() == id.root);
                assert!(
                    IndexSet::from_iter(ours.map(|chunk| chunk.index())).len()
                        >= commitment.layout().k()
                );
                self.jobs.push(output);
            }
            Output::Save(header, chunks) => {
                assert_eq!(**header, genuine(header.id()).header);
                let commitment = header.commitment;
                assert!(chunks.indexes().end() <= commitment.layout().n());
                assert!(match chunks {
                    ToSave::Pieces(pieces) => {
                        pieces.chunks.iter().all(|chunk| chunk.proof().root() == commitment.root())
                    }
                    ToSave::FromBlock(block, _) => block.commitment() == commitment,
                });
                self.jobs.push(output);
            }
            Output::Dial(_) | Output::Load(..) => self.jobs.push(output),
            Output::Answer(root, answer) => {
                let block = BLOCKS.iter().find(|block| block.header.id().root == *root).unwrap();
                match answer {
                    Answer::Available(bytes) => {
                        assert!(is_good(block) && *bytes == block.encoded.block())
                    }
                    Answer::Invalid(_) => assert!(!is_good(block)),
                }
            }
            Output::Event(Event::Announced(header, _)) => {
                assert_eq!(**header, genuine(header.id()).header)
            }
            Output::Event(Event::Available(id, _)) => assert!(is_good(genuine(*id))),
            Output::Event(Event::Invalid(id)) => assert!(!is_good(genuine(*id))),
            Output::Event(Event::Custody(id, receipt)) => self.check_receipt(*id, &receipt.chunks),
            Output::Event(Event::Dispersed(certificate)) => {
                certificate.verify(&CHAIN, &EPOCH).unwrap()
            }
            Output::Event(Event::Equivocation(headers)) => {
                let [a, b] = headers.map(|header| genuine(header.id()).header.id());
                assert!(a.slot == b.slot && a.root != b.root);
            }
            _ => {}
        }
    }
}

libfuzzer_sys::fuzz_target!(|input: (Option<(Which, u8)>, Vec<Step>)| {
    let mut world = World::new(input.0);
    for step in [Step::ConnectAll].into_iter().chain(input.1) {
        world.step(step);
        world.drain();
    }
    if world.links.values().any(|link| !link.unnamed.is_empty()) {
        world.step(Step::Run { rounds: 31 });
        assert!(world.links.values().all(|link| link.unnamed.is_empty()), "a header never came");
    }
    world.swarm.status();
    world.swarm.next_turn();
});

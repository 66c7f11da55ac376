//! The wrapper that lies, and what each behaviour does to the honest swarm's own packets.
//!
//! A piece that is withheld or delayed is cut out of its packet, and the packet is sent all the
//! same. The peer acknowledges it, so neither end sees loss or silence, and the swarm inside never
//! sends that piece again.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swell_protocol::wire::{Load, Message, Packet, Piece, PieceId};
use swell_protocol::{Engine, Event, Input, Output, PeerId, Swarm, Time};

use super::crooked::{Equivocation, encoding, spoil};
use super::pester::{Pest, forge};
use super::role::Role;
use super::tap::Tap;
use crate::plan::{Behaviour, Conduct};

/// How often a liar adds traffic.
const ROUND: Duration = Duration::from_millis(10);
/// What it adds takes at most this share of its uplink, so that its links stay healthy.
const ADDED_SHARE: f64 = 0.6;
/// How many delayed pieces it keeps. Beyond that they are withheld for good.
const MAX_DELAYED: usize = 1 << 16;

pub(super) struct Liar {
    inner: Box<dyn Engine>,
    role: Role,
    rng: ChaCha8Rng,
    now: Time,
    taps: BTreeMap<PeerId, Tap>,
    pest: Pest,
    equivocations: Vec<Equivocation>,
    delayed: VecDeque<(Time, PeerId, Piece)>,
    next_round: Time,
    /// Its own packets of this round, and its own outputs.
    added: VecDeque<(PeerId, Packet)>,
    outputs: VecDeque<Output>,
    /// Wire bytes that it may still add; negative if it has overdrawn.
    credit_bytes: f64,
}

impl Liar {
    pub fn new(inner: Box<dyn Engine>, role: Role) -> Self {
        Self {
            inner,
            rng: ChaCha8Rng::from_seed(role.key.to_bytes()),
            role,
            now: Time::ZERO,
            taps: BTreeMap::new(),
            pest: Pest::default(),
            equivocations: Vec::new(),
            delayed: VecDeque::new(),
            next_round: Time::ZERO,
            added: VecDeque::new(),
            outputs: VecDeque::new(),
            credit_bytes: 0.0,
        }
    }

    fn forget(&mut self, peer: PeerId) {
        self.taps.remove(&peer);
        self.pest.forget(peer);
        self.delayed.retain(|(_, to, _)| *to != peer);
        self.added.retain(|(to, _)| *to != peer);
    }

    fn hear(&mut self, peer: PeerId, packet: &mut Packet) {
        let Some(tap) = self.taps.get_mut(&peer) else { return };
        packet.ack = packet.ack.take().and_then(|ack| tap.acknowledge(&ack)).map(Box::new);
        for (_, message) in &packet.messages {
            self.equivocations.iter().for_each(|roots| roots.answer(message, tap));
            self.pest.hear(self.role.towards(peer), self.inner.swarm(), message, tap);
        }
    }

    fn edit_message(&mut self, behaviour: Behaviour, message: &mut Message) {
        match (behaviour, message) {
            (Behaviour::CorruptHeader, Message::Announce(_, header)) => {
                forge(header, &mut self.rng)
            }
            (Behaviour::FalseHoldings, Message::Holding(block, chunks)) => {
                if let Some(header) = self.inner.swarm().header(block.root) {
                    chunks.insert_run(0..header.commitment.layout().n());
                }
            }
            (Behaviour::FalseLoad, Message::Load(load)) => {
                let uplink_kb_per_s = load.uplink_kb_per_s.max(1).saturating_mul(100);
                *load = Load { subscribers: 0, uplink_kb_per_s, ..*load };
            }
            // It then sends nothing to those whom its swarm refused.
            (Behaviour::FalseLoad, Message::Subscribed { accepted, .. }) => *accepted = true,
            (Behaviour::Leech | Behaviour::RequestFlood, Message::Keep(keep)) => *keep = true,
            (Behaviour::Leech, message @ Message::Stop(_)) => *message = Message::Keep(true),
            _ => {}
        }
    }

    fn edit_piece(
        &mut self,
        behaviour: Behaviour,
        peer: PeerId,
        mut piece: Piece,
    ) -> Option<Piece> {
        match (behaviour, piece.id) {
            (Behaviour::Withhold, _) => return None,
            (Behaviour::Drip(share), PieceId::Chunk(_)) if self.rng.random::<f64>() >= share => {
                return None;
            }
            (Behaviour::DelayMs(ms), _) => {
                if self.delayed.len() < MAX_DELAYED {
                    let due = self.now + Duration::from_secs_f64(ms / 1e3);
                    self.delayed.push_back((due, peer, piece));
                }
                return None;
            }
            (Behaviour::CorruptChunk, PieceId::Chunk(_))
            | (Behaviour::CorruptProof, PieceId::Proof(_)) => spoil(&mut piece.bytes),
            _ => {}
        }
        Some(piece)
    }

    /// Makes this round's own packets.
    fn add_traffic(&mut self) {
        let now = self.now;
        self.next_round = now + ROUND;
        while let Some((_, peer, piece)) = self.delayed.pop_front_if(|(due, ..)| *due <= now) {
            self.taps.entry(peer).or_default().give(piece);
        }
        for roots in &mut self.equivocations {
            roots.seed(&self.role, &mut self.taps);
        }
        let slot = self.inner.swarm().slot();
        let victims = self.pest.act(now, slot, &self.role, &mut self.taps, &mut self.rng);
        self.outputs.extend(victims.into_iter().map(Output::Dial));

        let income = self.role.uplink_bytes_per_s * ADDED_SHARE * ROUND.as_secs_f64();
        self.credit_bytes = (self.credit_bytes + income).min(income);
        let mut taps: Vec<_> = self.taps.iter_mut().collect();
        let first = self.rng.random_range(0..taps.len().max(1));
        taps.rotate_left(first);
        while !taps.is_empty() {
            taps.retain_mut(|(peer, tap)| {
                let packet = if self.credit_bytes > 0.0 { tap.poll(now) } else { None };
                let Some(packet) = packet else { return false };
                self.credit_bytes -= packet.wire_bytes() as f64;
                self.added.push_back((**peer, packet));
                true
            });
        }
    }

    fn adds_traffic(&self) -> bool {
        use Behaviour::*;
        let only_edits = matches!(
            self.role.behaviour(),
            None | Some(Withhold | Drip(_) | CorruptChunk | CorruptProof | FalseLoad)
                | Some(JunkUdp | StrangerHandshakes)
        );
        !only_edits || !self.equivocations.is_empty()
    }
}

impl Engine for Liar {
    fn handle(&mut self, now: Time, mut input: Input) {
        self.now = now;
        match &mut input {
            Input::Connected { peer, .. } => {
                self.forget(*peer);
                let tap = self.taps.entry(*peer).or_default();
                self.equivocations.iter().for_each(|roots| roots.announce(*peer, tap));
            }
            Input::Disconnected(peer) => self.forget(*peer),
            Input::Packet(peer, packet) => self.hear(*peer, packet),
            Input::Publish(slot, encoded) => {
                if let Some(block) = self.role.crooked.iter().find(|block| block.slot == *slot) {
                    *encoded = Arc::new(encoding(block, 0));
                    if let Conduct::Equivocate(_) = block.conduct {
                        let roots = Equivocation::new(&self.role, block);
                        self.taps.iter_mut().for_each(|(peer, tap)| roots.announce(*peer, tap));
                        self.equivocations.push(roots);
                    }
                }
            }
            _ => {}
        }
        self.inner.handle(now, input);
    }

    fn poll_transmit(&mut self, now: Time) -> Option<(PeerId, Packet)> {
        self.now = now;
        if self.adds_traffic() && now >= self.next_round {
            self.add_traffic();
        }
        if let Some(added) = self.added.pop_front() {
            return Some(added);
        }
        let (peer, mut packet) = self.inner.poll_transmit(now)?;
        if let Some(behaviour) = self.role.towards(peer) {
            packet.messages.iter_mut().for_each(|(_, said)| self.edit_message(behaviour, said));
            packet.piece = packet.piece.and_then(|piece| self.edit_piece(behaviour, peer, piece));
            if behaviour == Behaviour::Replay {
                self.pest.remember(peer, &packet, &mut self.rng);
            }
        }
        if let Some(tap) = self.taps.get_mut(&peer) {
            tap.pass(&mut packet);
        }
        Some((peer, packet))
    }

    fn poll_output(&mut self) -> Option<Output> {
        loop {
            let output = self.outputs.pop_front().or_else(|| self.inner.poll_output())?;
            match &output {
                Output::Save(header, _)
                    if self.role.behaviour() == Some(Behaviour::FalseReceipts) =>
                {
                    self.inner.handle(self.now, Input::Saved(header.id(), Ok(())));
                    continue;
                }
                Output::Event(Event::Announced(header, _)) => {
                    self.pest.learn(**header, &self.role, &mut self.taps, &mut self.rng);
                }
                Output::Close(peer) => self.forget(*peer),
                _ => {}
            }
            return Some(output);
        }
    }

    fn deadline(&self) -> Time {
        let own = if self.adds_traffic() { self.next_round } else { Time::NEVER };
        self.inner.deadline().min(own)
    }

    fn swarm(&self) -> &Swarm {
        self.inner.swarm()
    }
}

//! The wrapper that lies. It stands between an honest swarm and its driver, and lets the attacker's
//! tactics edit what passes, add packets of their own, and dial.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swell_protocol::custody::{DiskJob, DiskNews};
use swell_protocol::wire::{Message, Packet, Piece};
use swell_protocol::{Engine, Event, Header, Input, Output, PeerId, Slot, Swarm, Time, live};

use super::crooked::encoding;
use super::edit;
use super::mislead::{Means, Misleader};
use super::pester::Pest;
use super::role::Role;
use super::supply::Supply;
use super::tap::Tap;
use crate::plan::{Behaviour, Conduct};

/// How often a liar adds traffic.
const ROUND: Duration = Duration::from_millis(10);
/// What it adds takes at most this share of its uplink, so that its links stay healthy.
const ADDED_SHARE: f64 = 0.6;
/// How many delayed pieces it keeps. Beyond that they are withheld for good.
const MAX_DELAYED: usize = 1 << 16;
/// How many of its own dials may be under way. More would fill its uplink with handshakes.
const MAX_DIALS: usize = 64;

pub(super) struct Liar {
    inner: Box<dyn Engine>,
    role: Role,
    rng: ChaCha8Rng,
    now: Time,
    taps: BTreeMap<PeerId, Tap>,
    pest: Pest,
    supply: Supply,
    /// It is made when its node first has something for a crooked block.
    misleader: Option<Misleader>,
    /// In the order in which they are due.
    delayed: VecDeque<(Time, PeerId, Piece)>,
    dialling: BTreeSet<PeerId>,
    last_dialled: PeerId,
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
            last_dialled: role.me,
            role,
            now: Time::ZERO,
            taps: BTreeMap::new(),
            pest: Pest::default(),
            supply: Supply::default(),
            misleader: None,
            delayed: VecDeque::new(),
            dialling: BTreeSet::new(),
            next_round: Time::ZERO,
            added: VecDeque::new(),
            outputs: VecDeque::new(),
            credit_bytes: 0.0,
        }
    }

    fn advance(&mut self, now: Time) {
        self.now = now;
        self.role.advance(now, self.inner.swarm().slot());
    }

    fn forget(&mut self, peer: PeerId) {
        self.taps.remove(&peer);
        self.dialling.remove(&peer);
        self.pest.forget(peer);
        self.delayed.retain(|(_, to, _)| *to != peer);
        self.added.retain(|(to, _)| *to != peer);
    }

    fn hear(&mut self, peer: PeerId, packet: &mut Packet) {
        for (_, message) in &packet.messages {
            if let Message::AnnounceBlob(_, blob) = message {
                self.pest.learn_blob(blob, &self.role, &mut self.taps, &mut self.rng);
            }
        }
        let Some(tap) = self.taps.get_mut(&peer) else { return };
        packet.ack = packet.ack.take().and_then(|ack| tap.acknowledge(&ack)).map(Box::new);
        self.role.towards(peer).for_each(|behaviour| edit::incoming(behaviour, packet));
        packet.messages.iter().for_each(|(_, message)| self.supply.answer(peer, message, tap));
        for header in self.pest.hear(peer, packet, &self.role, self.inner.swarm(), tap) {
            self.learn(header);
        }
    }

    fn learn(&mut self, header: Header) {
        if self.pest.learn(header, &self.role, &mut self.taps, &mut self.rng) {
            self.supply.learn(self.now, header, &self.role);
        }
    }

    fn edit(&mut self, peer: PeerId, packet: &mut Packet) {
        self.pest.overhear(peer, packet);
        if let Some(misleader) = &mut self.misleader {
            misleader.edit(packet, &self.role);
        }
        if self.role.colludes() || self.misleader.is_some() {
            self.supply.keep_aliases(peer, packet);
        }
        for behaviour in self.role.towards(peer) {
            edit::outgoing(behaviour, packet, &self.role, self.inner.swarm(), &mut self.rng);
            if let Behaviour::Repeat(share) = behaviour {
                self.pest.repeat(peer, packet, self.rng.random_bool(share));
            }
            if let Behaviour::DelayMs(ms) = behaviour
                && let Some(piece) = packet.piece.take()
                && self.delayed.len() < MAX_DELAYED
            {
                let due = self.now + Duration::from_secs_f64(ms / 1e3);
                let place = self.delayed.partition_point(|(other, ..)| *other <= due);
                self.delayed.insert(place, (due, peer, piece));
            }
        }
        if self.role.does(Behaviour::Replay, peer) {
            self.pest.remember(peer, packet, &mut self.rng);
        }
    }

    /// Makes this round's own packets.
    fn add_traffic(&mut self) {
        let now = self.now;
        self.next_round = now + ROUND;
        self.role.begin_round(now);
        while let Some((_, peer, piece)) = self.delayed.pop_front_if(|(due, ..)| *due <= now) {
            self.taps.entry(peer).or_default().give(piece);
        }
        self.pest.gossip(now, &self.role, &mut self.taps);
        self.supply.reveal(now, &mut self.taps);
        self.supply.seed(&self.role, &mut self.taps);
        self.act();
        self.hang_up();
        if self.role.is_due_to_dial() {
            self.dial();
        }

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

    /// Gives the tactics that are due their turn on each link that has room.
    fn act(&mut self) {
        let subscribes = self.role.doing(Behaviour::Subscribe);
        let epoch = self.role.epoch().first_slot();
        for (&peer, tap) in self.taps.iter_mut().filter(|(_, tap)| tap.is_drained()) {
            self.pest.force_subscription(peer, subscribes(peer).then_some(epoch), tap);
            self.pest.act(self.now, peer, &self.role, tap, &mut self.rng);
            self.supply.act(self.now, peer, &self.role, tap);
        }
    }

    fn hang_up(&mut self) {
        let is_due = |&peer: &PeerId| {
            self.role.due(peer).any(|behaviour| matches!(behaviour, Behaviour::HangUp { .. }))
        };
        for peer in Vec::from_iter(self.taps.keys().copied().filter(is_due)) {
            self.forget(peer);
            self.inner.handle(self.now, live::Input::Disconnected(peer).into());
            self.outputs.push_back(Output::Live(live::Output::Close(peer)));
        }
    }

    /// The next packet, its own or the swarm's.
    fn next_packet(&mut self) -> Option<(PeerId, Packet)> {
        if let Some(added) = self.added.pop_front() {
            return Some(added);
        }
        let (peer, mut packet) = self.inner.poll_transmit(self.now)?;
        self.edit(peer, &mut packet);
        if let Some(tap) = self.taps.get_mut(&peer) {
            tap.pass(&mut packet);
        }
        Some((peer, packet))
    }

    /// Dials victims in turn, so that those who are down do not keep it from the others.
    fn dial(&mut self) {
        let everyone = self.role.everyone();
        let count = everyone.clone().count();
        for peer in everyone.cycle().skip(self.last_dialled.index() + 1).take(count) {
            if self.dialling.len() < MAX_DIALS
                && self.role.does(Behaviour::Dial, peer)
                && !self.taps.contains_key(&peer)
                && self.dialling.insert(peer)
            {
                self.last_dialled = peer;
                self.outputs.push_back(Output::Live(live::Output::Dial(peer)));
            }
        }
    }

    fn adds_traffic(&self) -> bool {
        self.role.adds_traffic() || self.supply.is_equivocating() || self.misleader.is_some()
    }

    /// Changes what the driver gives for a crooked block, and says whether the swarm is to get it.
    fn corrupt(&mut self, slot: Slot, input: &mut live::Input) -> bool {
        let Self { now, role, supply, taps, rng, .. } = self;
        let Some(block) = role.crooked(slot) else { return true };
        if let live::Input::Publish(_, encoded) = input {
            *encoded = Arc::new(encoding(block, 0));
            if let Conduct::Equivocate(_) = block.conduct {
                supply.equivocate(*now, block, role);
                supply.reveal(*now, taps);
            }
            if block.conduct.misleading().is_none() {
                return true;
            }
        }
        // What it adds must be ahead of what its swarm sends.
        self.next_round = *now;
        let means = Means { now: *now, role, supply, taps, rng };
        self.misleader.get_or_insert_default().intercept(block, input, means)
    }
}

impl Engine for Liar {
    fn handle(&mut self, now: Time, input: Input) {
        use live::Input::*;
        self.advance(now);
        let Input::Live(mut input) = input else { return self.inner.handle(now, input) };
        match &mut input {
            Connected { peer, .. } => {
                self.forget(*peer);
                self.supply.greet(*peer, self.taps.entry(*peer).or_default());
            }
            Disconnected(peer) => self.forget(*peer),
            Packet(peer, _) if self.role.does(Behaviour::PlayDead, *peer) => return,
            Packet(peer, packet) => self.hear(*peer, packet),
            &mut (Publish(slot, _) | Hint { slot, .. } | Ahead { slot, .. } | Slice(slot, ..)) => {
                let is_passed_on = self.corrupt(slot, &mut input);
                return if is_passed_on {
                    self.inner.handle(now, input.into())
                };
            }
            _ => {}
        }
        self.inner.handle(now, input.into());
    }

    fn poll_transmit(&mut self, now: Time) -> Option<(PeerId, Packet)> {
        self.advance(now);
        if now >= self.next_round && self.adds_traffic() {
            self.add_traffic();
        }
        loop {
            let (peer, packet) = self.next_packet()?;
            if !self.role.does(Behaviour::PlayDead, peer) {
                return Some((peer, packet));
            }
        }
    }

    fn poll_output(&mut self) -> Option<Output> {
        loop {
            let output = self.outputs.pop_front().or_else(|| self.inner.poll_output())?;
            match &output {
                Output::Disk(DiskJob::Save(save))
                    if self.role.in_force().any(|lie| lie == Behaviour::FalseReceipts) =>
                {
                    self.inner.handle(self.now, DiskNews::Saved(save.id, Ok(())).into());
                    continue;
                }
                Output::Event(Event::Announced(header, _)) => self.learn(**header),
                Output::Live(live::Output::Close(peer)) => self.forget(*peer),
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

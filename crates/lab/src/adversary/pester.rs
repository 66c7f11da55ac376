//! The control traffic that attackers add: false claims, replays, wrong slots, floods and leeching.
//!
//! All of it is well formed, in order and acknowledged. Most of it is something that an honest
//! peer might say once, so that it cannot be answered with a ban.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use swell_codec::{Commitment, Root};
use swell_protocol::wire::{Hop, Message, Packet, Piece, PieceId};
use swell_protocol::{
    BlockId, Header, IndexSet, PeerId, RETAINED_SLOTS, Receipt, Slot, Swarm, Time,
};

use super::edit::{HARMLESS, forge};
use super::role::{FIRST_OWN_ALIAS, Role};
use super::tap::{Content, Tap};
use crate::plan::Behaviour;
use crate::scenario::Request;

/// How many headers are kept, and how many of the things said to each peer.
const REMEMBERED: usize = 128;
/// How many of those are replayed each period.
const REPLAYS: usize = 8;
/// Under this alias attackers tell each other of headers. Their swarms never see it.
const GOSSIP_ALIAS: u16 = u16::MAX;
/// Decoys belong to a block of a slot so far ahead that it is ignored without blame.
const DECOY_ALIAS: u16 = u16::MAX - 1;
const DECOY_SLOT: Slot = 1 << 40;

#[derive(Default)]
pub(super) struct Pest {
    /// The latest blocks, newest first.
    known: VecDeque<Known>,
    notes: BTreeMap<PeerId, Notes>,
}

struct Known {
    header: Header,
    /// The chunks that the proposer seeded to this attacker, or that its fellows copied to it.
    captured: IndexSet,
}

/// What is remembered for as long as one link lasts.
#[derive(Default)]
struct Notes {
    said: Vec<Content>,
    /// The peer's aliases of the latest blocks, newest first.
    aliases: VecDeque<(u16, BlockId)>,
    /// The epochs for which the attacker has forced a subscription, and its swarm has asked for one.
    forced: Option<Slot>,
    wanted: Option<Slot>,
    knows_decoy: bool,
}

impl Pest {
    pub fn forget(&mut self, peer: PeerId) {
        self.notes.remove(&peer);
    }

    /// Notes what the swarm wants of a peer, before its packet is edited.
    pub fn overhear(&mut self, peer: PeerId, packet: &Packet) {
        for (_, message) in &packet.messages {
            match *message {
                Message::Subscribe { epoch, .. } => self.notes(peer).wanted = Some(epoch),
                Message::Unsubscribe(_) => self.notes(peer).wanted = None,
                _ => {}
            }
        }
    }

    /// Keeps a packet for replay, in place of an older one at random.
    pub fn remember(&mut self, peer: PeerId, packet: &Packet, rng: &mut impl Rng) {
        let messages: Vec<_> = packet.messages.iter().map(|(_, said)| said.clone()).collect();
        if messages.is_empty() && packet.piece.is_none() {
            return;
        }
        let said = &mut self.notes(peer).said;
        if said.len() == REMEMBERED {
            said.swap_remove(rng.random_range(0..REMEMBERED));
        }
        said.push((messages, packet.piece.clone()));
    }

    /// Acts on a header at once, so as to be ahead of honest peers. Says whether it was news.
    pub fn learn(
        &mut self,
        header: Header,
        role: &Role,
        taps: &mut BTreeMap<PeerId, Tap>,
        rng: &mut impl Rng,
    ) -> bool {
        if self.headers().any(|known| *known == header) {
            return false;
        }
        self.known.truncate(REMEMBERED - 1);
        self.known.push_front(Known { header, captured: IndexSet::default() });
        let proposer = role.proposer(header.slot);
        for (&peer, tap) in taps {
            if role.is_fellow(peer) && header.slot + 1 >= role.slot() {
                tap.say(vec![Message::Announce(GOSSIP_ALIAS, Box::new(header))]);
            }
            for behaviour in role.towards(peer) {
                match behaviour {
                    Behaviour::CorruptHeader => {
                        let mut forged = header;
                        forge(&mut forged, rng);
                        tap.say(vec![announce(forged)]);
                    }
                    Behaviour::FalseHoldings => tap.say(vec![hold_all(&header)]),
                    Behaviour::FalseReceipts if Some(peer) == proposer => {
                        tap.say(vec![false_receipt(&header, role)]);
                    }
                    Behaviour::Leech => tap.say(vec![want_all(&header)]),
                    _ => {}
                }
            }
        }
        true
    }

    /// Takes in a peer's packet, and returns the headers that a fellow has passed on in it.
    pub fn hear(
        &mut self,
        peer: PeerId,
        packet: &mut Packet,
        role: &Role,
        swarm: &Swarm,
        tap: &mut Tap,
    ) -> Vec<Header> {
        let mut gossip = Vec::new();
        for (_, message) in &mut packet.messages {
            match message {
                Message::Announce(GOSSIP_ALIAS, header) if role.is_fellow(peer) => {
                    gossip.push(**header);
                    *message = HARMLESS;
                }
                Message::Announce(alias, header) => {
                    let aliases = &mut self.notes(peer).aliases;
                    aliases.truncate(REMEMBERED - 1);
                    aliases.push_front((*alias, header.id()));
                }
                Message::Query(block) if role.does(Behaviour::FalseHoldings, peer) => {
                    tap.say(swarm.header(block.root).iter().map(hold_all).collect());
                }
                Message::Subscribed { accepted: false, .. } => self.notes(peer).wanted = None,
                Message::Watch(header) if role.does(Behaviour::FalseHoldings, peer) => {
                    tap.say(vec![hold_all(header)]);
                }
                Message::WantReceipts { block, .. }
                    if role.does(Behaviour::FalseReceipts, peer) =>
                {
                    tap.say(
                        swarm.header(block.root).iter().map(|h| false_receipt(h, role)).collect(),
                    );
                }
                _ => {}
            }
        }
        if let Some(Piece { alias, id: PieceId::Chunk(index), hop, .. }) = packet.piece
            && (hop == Hop::Seed || (hop == Hop::Copy && role.is_fellow(peer)))
            && let Some(&(_, block)) = self.notes(peer).aliases.iter().find(|own| own.0 == alias)
            && let Some(known) = self.known.iter_mut().find(|known| known.header.id() == block)
        {
            known.captured.insert(index.into());
        }
        gossip
    }

    /// Adds one round's traffic for one peer.
    pub fn act(&mut self, now: Time, peer: PeerId, role: &Role, tap: &mut Tap, rng: &mut impl Rng) {
        let slot = role.slot();
        self.tend_subscription(peer, role, tap);
        for behaviour in role.due(peer) {
            match behaviour {
                Behaviour::RequestFlood => {
                    use Request::*;
                    let mix = [Block, Holdings, Proof, Subscription, Headers];
                    let mut request = || {
                        let kind = mix.get(rng.random_range(0..7i32) as usize);
                        self.request(*kind.unwrap_or(&UnknownRoot), role, rng)
                    };
                    tap.say((0..Packet::MAX_MESSAGES).map(|_| request()).collect());
                }
                Behaviour::Flood { ask, count, .. } => {
                    tap.say((0..count).map(|_| self.request(ask, role, rng)).collect());
                }
                Behaviour::Leech => {
                    // Asking anew after a stop makes a provider that keeps no account start over.
                    for header in self.headers().take(2) {
                        tap.say(vec![Message::Stop(header.id()), want_all(header)]);
                    }
                }
                Behaviour::Replay => self.replay(peer, tap, rng),
                Behaviour::StaleSlots => {
                    let age = rng.random_range(2..2 * RETAINED_SLOTS);
                    tap.say(wrong_slot(slot.saturating_sub(age), role, rng));
                    let old = self.headers().skip(2).choose(rng);
                    tap.say(old.map(|&old| announce(old)).into_iter().collect());
                }
                Behaviour::FutureSlots => {
                    let ahead = [3, 1000, 1 << 40, Slot::MAX].into_iter().choose(rng);
                    tap.say(wrong_slot(slot.saturating_add(ahead.unwrap_or(0)), role, rng));
                }
                Behaviour::Testify { fellows, honest, .. } if role.proposer(slot) == Some(peer) => {
                    for known in self.known.iter().filter(|known| known.header.slot == slot) {
                        tap.say(vec![testimony(known, fellows, honest, role, rng)]);
                    }
                }
                Behaviour::Decoys { skip, late_ms, .. } => {
                    if std::mem::replace(&mut self.notes(peer).knows_decoy, true) {
                        let (id, bytes) = (PieceId::Chunk(0), Default::default());
                        let piece = Piece { alias: DECOY_ALIAS, id, hop: Hop::Relay, bytes };
                        tap.feign(now, piece, skip, Duration::from_secs_f64(late_ms / 1e3));
                    } else {
                        let header = sign_nothing(DECOY_SLOT, rng.random(), role);
                        tap.say(vec![Message::Announce(DECOY_ALIAS, Box::new(header))]);
                    }
                }
                _ => {}
            }
        }
    }

    /// Subscribes once for each epoch. When the tactic ends, only what the swarm wants is left.
    fn tend_subscription(&mut self, peer: PeerId, role: &Role, tap: &mut Tap) {
        let epoch = role.does(Behaviour::Subscribe, peer).then(|| role.epoch().first_slot());
        let notes = self.notes(peer);
        match (std::mem::replace(&mut notes.forced, epoch), epoch) {
            (old, Some(epoch)) if old != Some(epoch) => tap.say(vec![subscribe(epoch)]),
            (Some(old), None) if notes.wanted != Some(old) => {
                tap.say(vec![Message::Unsubscribe(old)]);
            }
            _ => {}
        }
    }

    fn replay(&self, peer: PeerId, tap: &mut Tap, rng: &mut impl Rng) {
        let said = self.notes.get(&peer).into_iter().flat_map(|notes| &notes.said);
        for (messages, piece) in said.choose_multiple(rng, REPLAYS) {
            match piece {
                Some(piece) => tap.give(piece.clone()),
                None => tap.say(messages.clone()),
            }
        }
    }

    /// A request of this kind; or one for an unknown root, if it knows no block to ask for.
    fn request(&self, kind: Request, role: &Role, rng: &mut impl Rng) -> Message {
        let header = match kind {
            Request::OldChunk | Request::OldBlock => {
                self.headers().filter(|header| header.slot + 2 <= role.slot()).choose(rng)
            }
            _ => self.headers().choose(rng),
        };
        match (kind, header) {
            (Request::Block | Request::OldBlock, Some(header)) => want_all(header),
            (Request::OldChunk, Some(header)) => {
                let index = rng.random_range(0..header.commitment.layout().n());
                let chunks = (index..index + 1).into();
                Message::Want { block: header.id(), proofs: IndexSet::default(), chunks }
            }
            (Request::Holdings, Some(header)) => Message::Watch(Box::new(*header)),
            (Request::Proof, Some(header)) => Message::NeedProof(header.id(), 0),
            (Request::Subscription, _) => subscribe(role.epoch().first_slot()),
            (Request::Headers, _) => {
                let first = role.slot().saturating_sub(RETAINED_SLOTS);
                Message::Sync { first, known: IndexSet::default(), own: true }
            }
            (Request::Ack, _) => HARMLESS,
            _ => Message::Find(Root::from_bytes(rng.random())),
        }
    }

    fn headers(&self) -> impl Iterator<Item = &Header> {
        self.known.iter().map(|known| &known.header)
    }

    fn notes(&mut self, peer: PeerId) -> &mut Notes {
        self.notes.entry(peer).or_default()
    }
}

/// Claims one share of the lane's chunks that went to attackers, and another of all its others.
fn testimony(known: &Known, fellows: f64, honest: f64, role: &Role, rng: &mut impl Rng) -> Message {
    let (header, lanes) = (&known.header, role.epoch().lanes());
    let lane = lanes.chunks(lanes.lane_of(role.me).unwrap_or(0), header.commitment.layout());
    let share = |index| if known.captured.contains(index) { fellows } else { honest };
    Message::Holding(header.id(), lane.iter().filter(|&i| rng.random_bool(share(i))).collect())
}

fn false_receipt(header: &Header, role: &Role) -> Message {
    let first_k = (0..header.commitment.layout().k()).into();
    let receipt = Receipt::sign(&role.chain.id, &role.key, header.id(), first_k);
    Message::Receipts(header.id(), vec![(receipt.signer, receipt.signature)])
}

/// Every kind of message that names a slot. The header is signed by the liar, for a nearby slot of
/// its own where the schedule gives it one, so that only its time is wrong.
fn wrong_slot(near: Slot, role: &Role, rng: &mut impl Rng) -> Vec<Message> {
    let block = BlockId { slot: near, root: Root::from_bytes(rng.random()) };
    let some: IndexSet = (0..64).collect();
    let mut messages = vec![
        Message::Want { block, proofs: some.clone(), chunks: some.clone() },
        Message::Holding(block, some.clone()),
        Message::Stop(block),
        Message::Sync { first: near, known: some, own: false },
        subscribe(near),
    ];
    let is_own = |slot: &Slot| role.proposer(*slot) == Some(role.me);
    let own = (near..near.saturating_add(256)).find(is_own).filter(|s| s.abs_diff(role.slot()) > 2);
    let slot = own.or((near > role.slot()).then_some(near));
    let tree = rng.random();
    messages.extend(slot.map(|slot| announce(sign_nothing(slot, tree, role))));
    messages
}

/// A header for which there is no block.
fn sign_nothing(slot: Slot, tree: [u8; 32], role: &Role) -> Header {
    let commitment = Commitment::new(1_000_000, tree).expect("a megabyte is not too large");
    Header::sign(&role.chain.id, &role.key, slot, commitment)
}

fn announce(header: Header) -> Message {
    let [high, low, ..] = *header.commitment.root().as_bytes();
    Message::Announce(FIRST_OWN_ALIAS | u16::from_be_bytes([high, low]), Box::new(header))
}

fn subscribe(epoch: Slot) -> Message {
    Message::Subscribe { epoch, limit: u16::MAX }
}

fn every_chunk(header: &Header) -> IndexSet {
    (0..header.commitment.layout().n()).collect()
}

fn hold_all(header: &Header) -> Message {
    Message::Holding(header.id(), every_chunk(header))
}

fn want_all(header: &Header) -> Message {
    let proofs = (0..header.commitment.layout().groups()).collect();
    Message::Want { block: header.id(), proofs, chunks: every_chunk(header) }
}

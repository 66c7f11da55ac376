//! The traffic that liars add: false claims, replays, wrong slots, floods and leeching.
//!
//! All of it is well formed, in order and acknowledged. Most of it is something that an honest
//! peer might say once, so that it cannot be answered with a ban.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use swell_codec::{Commitment, Root};
use swell_protocol::wire::{Message, Packet};
use swell_protocol::{
    BlockId, Header, IndexSet, PeerId, RETAINED_SLOTS, Receipt, Slot, Swarm, Time,
};

use super::role::{FIRST_OWN_ALIAS, Role};
use super::tap::{Content, Tap};
use crate::plan::Behaviour;

/// How often each peer is pestered, other than by a flood, which never pauses.
const PERIOD: Duration = Duration::from_millis(250);
/// How many headers are kept, and how many of the things said to each peer.
const REMEMBERED: usize = 128;
/// How many of those are replayed each period.
const REPLAYS: usize = 8;

#[derive(Default)]
pub(super) struct Pest {
    /// The latest headers, newest first.
    headers: VecDeque<Header>,
    said: BTreeMap<PeerId, Vec<Content>>,
    next_period: Time,
}

impl Pest {
    pub fn forget(&mut self, peer: PeerId) {
        self.said.remove(&peer);
    }

    /// Keeps a packet for replay, in place of an older one at random.
    pub fn remember(&mut self, peer: PeerId, packet: &Packet, rng: &mut impl Rng) {
        let messages: Vec<_> = packet.messages.iter().map(|(_, said)| said.clone()).collect();
        if messages.is_empty() && packet.piece.is_none() {
            return;
        }
        let said = self.said.entry(peer).or_default();
        if said.len() == REMEMBERED {
            said.swap_remove(rng.random_range(0..REMEMBERED));
        }
        said.push((messages, packet.piece.clone()));
    }

    /// Acts on a new header at once, so as to be ahead of honest peers.
    pub fn learn(
        &mut self,
        header: Header,
        role: &Role,
        taps: &mut BTreeMap<PeerId, Tap>,
        rng: &mut impl Rng,
    ) {
        self.headers.truncate(REMEMBERED - 1);
        self.headers.push_front(header);
        let proposer = role.chain.epoch(header.slot).proposer(header.slot);
        for (&peer, tap) in taps {
            let is_proposer = Some(peer) == proposer;
            match role.towards(peer) {
                Some(Behaviour::CorruptHeader) => {
                    let mut forged = header;
                    forge(&mut forged, rng);
                    tap.say(vec![announce(forged)]);
                }
                Some(Behaviour::FalseHoldings) => {
                    tap.say(vec![Message::Holding(header.id(), every_chunk(&header))]);
                }
                Some(Behaviour::FalseReceipts) if is_proposer => {
                    let receipt =
                        Receipt::sign(&role.chain.id, &role.key, header.id(), every_chunk(&header));
                    let signature = Box::new(receipt.signature);
                    tap.say(vec![Message::Receipt(header.id(), receipt.chunks, signature)]);
                }
                Some(Behaviour::Leech) => tap.say(vec![want_all(&header)]),
                _ => {}
            }
        }
    }

    pub fn hear(&self, lie: Option<Behaviour>, swarm: &Swarm, message: &Message, tap: &mut Tap) {
        if let (Some(Behaviour::FalseHoldings), Message::Query(root)) = (lie, message)
            && let Some(header) = swarm.header(*root)
        {
            tap.say(vec![announce(header), Message::Holding(header.id(), every_chunk(&header))]);
        }
    }

    /// Adds one round's traffic, and names the victims that it has no link to yet.
    pub fn act(
        &mut self,
        now: Time,
        slot: Slot,
        role: &Role,
        taps: &mut BTreeMap<PeerId, Tap>,
        rng: &mut impl Rng,
    ) -> Vec<PeerId> {
        let is_due = now >= self.next_period;
        for (&peer, tap) in taps.iter_mut().filter(|(_, tap)| tap.is_drained()) {
            match role.towards(peer) {
                Some(Behaviour::RequestFlood) => self.flood(slot, role, tap, rng),
                _ if !is_due => {}
                Some(Behaviour::Leech) => {
                    // Asking anew after a stop makes a provider that keeps no account start over.
                    for header in self.headers.iter().take(2) {
                        tap.say(vec![Message::Stop(header.id()), want_all(header)]);
                    }
                }
                Some(Behaviour::Replay) => self.replay(peer, tap, rng),
                Some(Behaviour::StaleSlots) => {
                    let age = rng.random_range(2..2 * RETAINED_SLOTS);
                    tap.say(wrong_slot(slot.saturating_sub(age), slot, role, rng));
                    tap.say(
                        self.headers
                            .iter()
                            .skip(2)
                            .choose(rng)
                            .map(|&old| announce(old))
                            .into_iter()
                            .collect(),
                    );
                }
                Some(Behaviour::FutureSlots) => {
                    let ahead = [3, 1000, 1 << 40, Slot::MAX].into_iter().choose(rng);
                    tap.say(wrong_slot(slot.saturating_add(ahead.unwrap_or(0)), slot, role, rng));
                }
                _ => {}
            }
        }
        if !is_due {
            return Vec::new();
        }
        self.next_period = now + PERIOD;
        let proposers = (slot..=slot + 1).filter_map(|slot| role.chain.epoch(slot).proposer(slot));
        let is_victim = |peer: &PeerId| {
            let is_hunted =
                matches!(role.towards(*peer), Some(Behaviour::Leech | Behaviour::RequestFlood));
            is_hunted && *peer != role.me && !taps.contains_key(peer)
        };
        proposers.filter(is_victim).collect()
    }

    fn replay(&self, peer: PeerId, tap: &mut Tap, rng: &mut impl Rng) {
        let said = self.said.get(&peer).into_iter().flatten();
        for (messages, piece) in said.choose_multiple(rng, REPLAYS) {
            match piece {
                Some(piece) => tap.give(piece.clone()),
                None => tap.say(messages.clone()),
            }
        }
    }

    fn flood(&self, slot: Slot, role: &Role, tap: &mut Tap, rng: &mut impl Rng) {
        let epoch = role.chain.epoch(slot).first_slot();
        let mut request = || match (rng.random_range(0..7), self.headers.iter().choose(rng)) {
            (0, Some(header)) => want_all(header),
            (1, Some(header)) => Message::Query(header.commitment.root()),
            (2, Some(header)) => Message::NeedProof(header.id(), 0),
            (3, _) => Message::Subscribe { epoch, limit: u16::MAX },
            (4, _) => Message::Sync {
                first: slot.saturating_sub(RETAINED_SLOTS),
                known: IndexSet::default(),
            },
            _ => Message::Query(Root::from_bytes(rng.random())),
        };
        tap.say((0..Packet::MAX_MESSAGES).map(|_| request()).collect());
    }
}

/// Every kind of message that names a slot. The header is signed by the liar, for a nearby slot of
/// its own where the schedule gives it one, so that only its time is wrong.
fn wrong_slot(near: Slot, current: Slot, role: &Role, rng: &mut impl Rng) -> Vec<Message> {
    let block = BlockId { slot: near, root: Root::from_bytes(rng.random()) };
    let some: IndexSet = (0..64).collect();
    let mut messages = vec![
        Message::Want { block, proofs: some.clone(), chunks: some.clone() },
        Message::Holding(block, some.clone()),
        Message::Stop(block),
        Message::Sync { first: near, known: some },
        Message::Subscribe { epoch: near, limit: u16::MAX },
    ];
    let is_own = |slot: &Slot| role.chain.epoch(*slot).proposer(*slot) == Some(role.me);
    let own = (near..near.saturating_add(256)).find(is_own).filter(|s| s.abs_diff(current) > 2);
    let slot = own.or((near > current).then_some(near));
    if let (Some(slot), Ok(commitment)) = (slot, Commitment::new(1_000_000, rng.random())) {
        messages.push(announce(Header::sign(&role.chain.id, &role.key, slot, commitment)));
    }
    messages
}

fn announce(header: Header) -> Message {
    let [high, low, ..] = *header.commitment.root().as_bytes();
    Message::Announce(FIRST_OWN_ALIAS | u16::from_be_bytes([high, low]), Box::new(header))
}

fn every_chunk(header: &Header) -> IndexSet {
    (0..header.commitment.layout().n()).collect()
}

fn want_all(header: &Header) -> Message {
    let proofs = (0..header.commitment.layout().groups()).collect();
    Message::Want { block: header.id(), proofs, chunks: every_chunk(header) }
}

/// Spoils the signature, or keeps it and puts it under another root.
pub(super) fn forge(header: &mut Header, rng: &mut impl Rng) {
    if rng.random() {
        header.signature.0[0] ^= 1;
    } else if let Ok(other) =
        Commitment::new(header.commitment.layout().block_bytes(), rng.random())
    {
        header.commitment = other;
    }
}

//! The control traffic that attackers add: false claims, replays, wrong slots, floods and leeching.
//!
//! All of it is well formed, in order and acknowledged. Most of it is something that an honest
//! peer might say once, so that it cannot be answered with a ban.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use rustc_hash::FxHashMap;
use swell_codec::{Commitment, Root};
use swell_protocol::wire::repair::{MAX_PAGES, Ranges, Repair, Topic};
use swell_protocol::wire::{Hop, List, Message, Packet, Piece, PieceId, SignedReceipt};
use swell_protocol::{
    Binding, BlobHeader, BlockId, Header, IndexSet, PeerId, RETAINED_SLOTS, Receipt, Slot, Swarm,
    Time,
};

use super::control;
use super::edit::{HARMLESS, forge, forge_blob};
use super::role::{FIRST_OWN_ALIAS, Role};
use super::stock::Signed;
use super::tap::{Content, Tap};
use crate::plan::Behaviour;
use crate::scenario::Request;

/// How many headers are kept, and how many of the things said to each peer.
const REMEMBERED: usize = 128;
/// How many of those are replayed each period.
const REPLAYS: usize = 8;
/// How many of the latest blobs it testifies about, leeches and asks for: a second's worth.
const FRESH_BLOBS: usize = 4;
/// How many of the latest blocks it asks for beyond their quotas.
const FRESH_BLOCKS: usize = 2;
/// Under this alias attackers tell each other of headers. Their swarms never see it.
const GOSSIP_ALIAS: u16 = u16::MAX;
/// A Want for this proof tells a fellow which chunks attackers have captured, this often at most.
const GOSSIP_PROOF: u32 = 4095;
const GOSSIP_GAP: Duration = Duration::from_millis(50);
/// Decoys belong to a block of a slot so far ahead that it is ignored without blame.
const DECOY_ALIAS: u16 = u16::MAX - 1;
const DECOY_SLOT: Slot = 1 << 40;

#[derive(Default)]
pub(super) struct Pest {
    /// The latest blocks, newest first.
    known: VecDeque<Known<Header>>,
    /// The same for blobs.
    blobs: VecDeque<Known<Signed>>,
    notes: FxHashMap<PeerId, Notes>,
    /// The blocks and blobs of which more has been captured, and when its fellows are next told.
    news: BTreeMap<BlockId, IndexSet>,
    gossip_at: Time,
}

struct Known<H> {
    header: H,
    /// The chunks that the proposer seeded to attackers, as far as this one knows.
    captured: IndexSet,
}

/// What is remembered for as long as one link lasts.
#[derive(Default)]
struct Notes {
    said: Vec<Content>,
    /// The peer's aliases of the latest blocks, newest first.
    aliases: VecDeque<(u16, BlockId)>,
    /// The epoch for which the attacker's swarm has asked for a subscription.
    wanted: Option<Slot>,
    knows_decoy: bool,
    /// The last chunk that it was really sent.
    last_chunk: Option<Piece>,
    /// The newest block, since when it has been that, and whether it has been refused.
    refusing: Option<(BlockId, Time, bool)>,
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

    /// Puts the chunk before in place of this packet's, if it `is_repeated` and of the same block.
    pub fn repeat(&mut self, peer: PeerId, packet: &mut Packet, is_repeated: bool) {
        let chunk = packet.piece.as_mut().filter(|piece| matches!(piece.id, PieceId::Chunk(_)));
        let Some(chunk) = chunk else { return };
        match &mut self.notes(peer).last_chunk {
            Some(last) if is_repeated && last.alias == chunk.alias => *chunk = last.clone(),
            last => *last = Some(chunk.clone()),
        }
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
        let proposer = role.proposer_of(header.id());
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

    /// The same for a blob, which it need not pass on: attackers subscribe widely enough.
    pub fn learn_blob(
        &mut self,
        header: &Arc<BlobHeader>,
        role: &Role,
        taps: &mut BTreeMap<PeerId, Tap>,
        rng: &mut impl Rng,
    ) {
        let (id, blob) = (header.id(), Signed::Blob(header.clone()));
        let proposer = role.proposer_of(id);
        if self.blob(id).is_some() || proposer.is_none() || !header.is_signed(&role.chain.id) {
            return;
        }
        self.blobs.truncate(REMEMBERED - 1);
        self.blobs.push_front(Known { header: blob.clone(), captured: IndexSet::default() });
        for (&peer, tap) in taps {
            for behaviour in role.towards(peer) {
                match behaviour {
                    Behaviour::CorruptHeader => tap.say(vec![false_blob(header, role, rng)]),
                    Behaviour::FalseHoldings => tap.say(vec![blob.hold_all()]),
                    Behaviour::FalseReceipts if Some(peer) == proposer => {
                        tap.say(vec![blob.hold_all()])
                    }
                    Behaviour::Leech => tap.say(vec![blob.want_all()]),
                    _ => {}
                }
            }
        }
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
                Message::Want { block, proofs, chunks }
                    if role.is_fellow(peer) && proofs.iter().eq([GOSSIP_PROOF]) =>
                {
                    self.capture(*block, chunks);
                    *message = HARMLESS;
                }
                Message::Announce(alias, header) => self.note_alias(peer, *alias, header.id()),
                Message::AnnounceBlob(alias, header) => {
                    self.note_alias(peer, *alias, header.id());
                    if role.does(Behaviour::AskMore, peer) {
                        tap.say(ask_more(header));
                    }
                }
                // To confirm a blob that it does not have is its false receipt.
                Message::Query(id)
                    if let Some(blob) = self.blob(*id)
                        && [Behaviour::FalseHoldings, Behaviour::FalseReceipts]
                            .iter()
                            .any(|&lie| role.does(lie, peer)) =>
                {
                    tap.say(vec![blob.hold_all()]);
                }
                Message::Query(_) | Message::WatchRoot(_)
                    if role.does(Behaviour::FalseHoldings, peer) =>
                {
                    if let Some(block) = message.block()
                        && let Some(commitment) = swarm.commitment(block.root)
                    {
                        tap.say(vec![Message::Holding(block, (0..commitment.layout().n()).into())]);
                    }
                }
                Message::Control(request) => {
                    if let Some(answer) = control::answer(request, peer, role) {
                        tap.say(vec![answer]);
                        *message = HARMLESS;
                    }
                }
                Message::Subscribed { accepted: false, .. } => self.notes(peer).wanted = None,
                Message::Watch(header) if role.does(Behaviour::FalseHoldings, peer) => {
                    tap.say(vec![hold_all(header)]);
                }
                Message::WantReceipts { block, .. }
                    if role.does(Behaviour::FalseReceipts, peer) =>
                {
                    let header = self.headers().find(|header| header.id() == *block);
                    tap.say(header.map(|header| false_receipt(header, role)).into_iter().collect());
                }
                _ => {}
            }
        }
        if let Some(Piece { alias, id: PieceId::Chunk(index), hop, .. }) = packet.piece
            && (hop == Hop::Seed || (hop == Hop::Copy && role.is_fellow(peer)))
            && let Some(&(_, block)) = self.notes(peer).aliases.iter().find(|own| own.0 == alias)
        {
            self.capture(block, &IndexSet::from_iter([u32::from(index)]));
        }
        gossip
    }

    fn capture(&mut self, block: BlockId, chunks: &IndexSet) {
        let blocks = self.known.iter_mut().map(|it| (it.header.id(), &mut it.captured));
        let blobs = self.blobs.iter_mut().map(|it| (it.header.id(), &mut it.captured));
        if let Some((_, captured)) = blobs.chain(blocks).find(|(id, _)| *id == block)
            && !chunks.is_subset(captured)
        {
            self.news.entry(block).or_default().add_all(&chunks.difference(captured));
            captured.add_all(chunks);
        }
    }

    /// Tells its fellows what has been captured, so that they can vouch for it in every lane.
    pub fn gossip(&mut self, now: Time, role: &Role, taps: &mut BTreeMap<PeerId, Tap>) {
        if now < self.gossip_at {
            return;
        }
        self.gossip_at = now + GOSSIP_GAP;
        let proofs = IndexSet::from_iter([GOSSIP_PROOF]);
        let news = std::mem::take(&mut self.news).into_iter().take(Packet::MAX_MESSAGES);
        let want = |(block, chunks)| Message::Want { block, proofs: proofs.clone(), chunks };
        let news: Vec<_> = news.map(want).collect();
        if !news.is_empty() && role.in_force().any(|it| matches!(it, Behaviour::Testify { .. })) {
            let fellows = taps.iter_mut().filter(|(peer, _)| role.is_fellow(**peer));
            fellows.for_each(|(_, tap)| tap.say(news.clone()));
        }
    }

    fn note_alias(&mut self, peer: PeerId, alias: u16, id: BlockId) {
        let aliases = &mut self.notes(peer).aliases;
        aliases.truncate(REMEMBERED - 1);
        aliases.push_front((alias, id));
    }

    fn blob(&self, id: BlockId) -> Option<&Signed> {
        self.blobs.iter().map(|known| &known.header).find(|header| header.id() == id)
    }

    /// The latest blobs, while their slots last.
    fn fresh_blobs(&self, role: &Role) -> impl Iterator<Item = &Known<Signed>> {
        let slot = role.slot();
        self.blobs.iter().take(FRESH_BLOBS).filter(move |known| known.header.id().slot >= slot)
    }

    /// Adds one round's traffic for one peer.
    pub fn act(&mut self, now: Time, peer: PeerId, role: &Role, tap: &mut Tap, rng: &mut impl Rng) {
        let slot = role.slot();
        for behaviour in role.due(peer) {
            match behaviour {
                Behaviour::RequestFlood => {
                    use Request::*;
                    let mix = [Block, Holdings, Proof, Subscription, Headers];
                    let mut request = || {
                        let kind = mix.get(rng.random_range(0..7i32) as usize);
                        self.request(*kind.unwrap_or(&UnknownRoot), peer, role, rng)
                    };
                    tap.say((0..Packet::MAX_MESSAGES).map(|_| request()).collect());
                }
                Behaviour::Flood { ask, count, .. } => {
                    tap.say((0..count).map(|_| self.request(ask, peer, role, rng)).collect());
                }
                Behaviour::Leech => {
                    // Asking anew after a stop makes a provider that keeps no account start over.
                    let blocks = self.headers().take(2).map(|&header| Signed::Block(header));
                    for header in blocks.chain(self.fresh_blobs(role).map(|it| it.header.clone())) {
                        tap.say(vec![Message::Stop(header.id()), header.want_all()]);
                    }
                }
                Behaviour::RefuseAfterMs(ms) => self.refuse(now, peer, ms, tap),
                Behaviour::Junk => tap.fill_grant(now),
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
                Behaviour::Testify { fellows, honest, .. } => {
                    let blocks = self.known.iter().filter(|known| known.header.slot == slot);
                    let blocks = blocks.map(|it| (Signed::Block(it.header), &it.captured));
                    let blobs = self.fresh_blobs(role).map(|it| (it.header.clone(), &it.captured));
                    let is_its =
                        |(header, _): &(Signed, _)| role.proposer_of(header.id()) == Some(peer);
                    for (header, captured) in blocks.chain(blobs).filter(is_its) {
                        let share = |index| if captured.contains(index) { fellows } else { honest };
                        tap.say(vec![testimony(&header, share, rng)]);
                    }
                }
                Behaviour::Decoys { skip, late_ms, bytes, .. } => {
                    if std::mem::replace(&mut self.notes(peer).knows_decoy, true) {
                        let (id, bytes) = (PieceId::Chunk(0), vec![0; bytes.into()].into());
                        let piece =
                            Piece { alias: DECOY_ALIAS, id, hop: Hop::Relay, bytes, hashed: None };
                        tap.feign(now, piece, skip, Duration::from_secs_f64(late_ms / 1e3));
                    } else {
                        let header = sign_nothing(DECOY_SLOT, rng.random(), role);
                        tap.say(vec![Message::Announce(DECOY_ALIAS, Box::new(header))]);
                    }
                }
                _ => control::unasked(behaviour, role, rng)
                    .into_iter()
                    .for_each(|it| tap.say(vec![it])),
            }
        }
    }

    /// Subscribes once for each epoch. When the tactic ends, only what the swarm wants is left.
    pub fn force_subscription(&mut self, peer: PeerId, epoch: Option<Slot>, tap: &mut Tap) {
        match (std::mem::replace(&mut tap.forced_epoch, epoch), epoch) {
            (old, Some(epoch)) if old != Some(epoch) => tap.say(vec![subscribe(epoch)]),
            (Some(old), None) if self.notes(peer).wanted != Some(old) => {
                tap.say(vec![Message::Unsubscribe(old)]);
            }
            _ => {}
        }
    }

    fn refuse(&mut self, now: Time, peer: PeerId, after_ms: f64, tap: &mut Tap) {
        let Some(newest) = self.headers().next().map(Header::id) else { return };
        let refusing = &mut self.notes(peer).refusing;
        refusing.take_if(|(block, ..)| *block != newest);
        let (_, since, is_done) = refusing.get_or_insert((newest, now, false));
        if (now - *since).as_secs_f64() * 1e3 >= after_ms && !std::mem::replace(is_done, true) {
            tap.say(vec![Message::Refuse(newest)]);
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
    fn request(&self, kind: Request, peer: PeerId, role: &Role, rng: &mut impl Rng) -> Message {
        if let Request::Block | Request::Holdings | Request::Proof = kind
            && let Some(Known { header: blob, .. }) = self.fresh_blobs(role).choose(rng)
            && rng.random()
        {
            return match kind {
                Request::Block => blob.want_all(),
                Request::Holdings => Message::Query(blob.id()),
                _ => Message::NeedProof(blob.id(), 0),
            };
        }
        let header = match kind {
            Request::OldChunk | Request::OldBlock => {
                self.headers().filter(|header| header.slot + 2 <= role.slot()).choose(rng)
            }
            Request::LiveBlock | Request::Lane | Request::Refusal => self.headers().next(),
            Request::Deficit | Request::NoQuota => self.headers().take(FRESH_BLOCKS).choose(rng),
            _ => self.headers().choose(rng),
        };
        match (kind, header) {
            (Request::Block | Request::LiveBlock | Request::OldBlock, Some(header)) => {
                want_all(header)
            }
            (Request::Lane, Some(header)) => {
                let (lanes, layout) = (role.epoch().lanes(), header.commitment.layout());
                let chunks = lanes.chunks(lanes.lane_of(peer).unwrap_or(0), layout);
                let proofs = chunks.iter().map(|index| layout.group_of(index)).collect();
                Message::Want { block: header.id(), proofs, chunks }
            }
            (Request::Deficit, Some(header)) => Message::Extra(header.id(), i16::MAX),
            (Request::NoQuota, Some(header)) => Message::More(header.id()),
            (Request::Refusal, Some(header)) => Message::Refuse(header.id()),
            (Request::Receipt, Some(header)) => {
                Message::WantReceipts { block: header.id(), lane: true }
            }
            (Request::Train, _) => {
                Message::WantTrain { kb_per_s: u32::MAX, wait_ms: 0, span_ms: u16::MAX }
            }
            (Request::NoTrains, _) => Message::LimitTrains(0),
            (Request::OldChunk, Some(header)) => {
                let index = rng.random_range(0..header.commitment.layout().n());
                let chunks = (index..index + 1).into();
                Message::Want { block: header.id(), proofs: IndexSet::default(), chunks }
            }
            (Request::Holdings, Some(header)) => Message::Watch(Box::new(*header)),
            (Request::Proof, Some(header)) => Message::NeedProof(header.id(), 0),
            (Request::Subscription, _) => subscribe(role.epoch().first_slot()),
            (Request::Headers, _) => control::ask_for_list(rng),
            (Request::Ack, _) => HARMLESS,
            _ => control::find(Root::from_bytes(rng.random())),
        }
    }

    fn headers(&self) -> impl Iterator<Item = &Header> {
        self.known.iter().map(|known| &known.header)
    }

    fn notes(&mut self, peer: PeerId) -> &mut Notes {
        self.notes.entry(peer).or_default()
    }
}

/// Claims each chunk with the chance that `share` gives it.
fn testimony(header: &Signed, share: impl Fn(u32) -> f64, rng: &mut impl Rng) -> Message {
    let chunks = 0..header.layout().n();
    Message::Holding(header.id(), chunks.filter(|&index| rng.random_bool(share(index))).collect())
}

/// Asks for all of a blob, and with a recipe for all of its block.
fn ask_more(blob: &BlobHeader) -> Vec<Message> {
    let block = match blob.content() {
        swell_protocol::Content::Items | swell_protocol::Content::Slice(_) => None,
        swell_protocol::Content::Recipe { block, .. } => Some(block.id()),
    };
    block.into_iter().chain([blob.id()]).map(Message::More).collect()
}

/// The blob with a spoilt signature, or with the liar's own, as if that could take the slot's room.
fn false_blob(blob: &Arc<BlobHeader>, role: &Role, rng: &mut impl Rng) -> Message {
    let mut forged = blob.clone();
    if rng.random() {
        forge_blob(&mut forged);
    } else {
        forged = sign_no_items(blob.id().slot, rng.random(), role);
    }
    announce_blob(forged)
}

fn false_receipt(header: &Header, role: &Role) -> Message {
    let first_k = (0..header.commitment.layout().k()).into();
    let epoch = role.chain.epoch(header.slot);
    let binding = Binding::of(epoch);
    let Receipt { signer, signature, .. } =
        binding.sign(&role.chain.id, &role.key, header.id(), first_k);
    let set = (epoch.first_slot(), epoch.fingerprint());
    let mut receipt = SignedReceipt { signer, signature, binding, set, set_signature: None };
    receipt.sign_set(&role.chain.id, &role.key, header.id());
    Message::Receipts(header.id(), List(vec![receipt]))
}

/// Every kind of message that names a slot. The header is signed by the liar, for a nearby slot of
/// its own where the schedule gives it one, so that only its time is wrong.
fn wrong_slot(near: Slot, role: &Role, rng: &mut impl Rng) -> Vec<Message> {
    let block =
        BlockId { slot: near, proposer: role.key.public(), root: Root::from_bytes(rng.random()) };
    let some: IndexSet = (0..64).collect();
    let ranges = Ranges { after: Some(block), digests: List(vec![(near, [0; 8]); 2]) };
    let mut messages = vec![
        Message::Want { block, proofs: some.clone(), chunks: some.clone() },
        Message::Holding(block, some),
        Message::Stop(block),
        Message::More(block),
        Message::Reserve(block, true),
        Message::Extra(block, i16::MAX),
        control::message(Repair::Compare { id: 0, topic: Topic::Blocks, ranges, pages: MAX_PAGES }),
        subscribe(near),
    ];
    let is_own = |slot: &Slot| role.proposes(role.me, *slot);
    let own = (near..near.saturating_add(256)).find(is_own).filter(|s| s.abs_diff(role.slot()) > 2);
    let slot = own.or((near > role.slot()).then_some(near));
    let tree = rng.random();
    messages.extend(slot.map(|slot| announce(sign_nothing(slot, tree, role))));
    messages.extend(slot.map(|slot| announce_blob(sign_no_items(slot, tree, role))));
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

/// The header of a large blob of items that does not exist.
fn sign_no_items(slot: Slot, tree: [u8; 32], role: &Role) -> Arc<BlobHeader> {
    let commitment = Commitment::new(2 << 20, tree).expect("it is not too large");
    let content = swell_protocol::Content::Items;
    Arc::new(BlobHeader::sign(&role.chain.id, &role.key, slot, commitment, content))
}

fn announce_blob(header: Arc<BlobHeader>) -> Message {
    let [high, low, ..] = *header.id().root.as_bytes();
    Message::AnnounceBlob(FIRST_OWN_ALIAS | u16::from_be_bytes([high, low]), header)
}

fn subscribe(epoch: Slot) -> Message {
    Message::Subscribe { epoch, limit: u16::MAX }
}

fn hold_all(header: &Header) -> Message {
    Signed::Block(*header).hold_all()
}

fn want_all(header: &Header) -> Message {
    Signed::Block(*header).want_all()
}

//! The collection of receipts, which show that a block no longer needs its proposer.
//!
//! Custody signs a receipt once it has synced a block's first k chunks. A validator that is linked to the proposer
//! sends that receipt at once. In a large network most are not, so the proposer asks a few contacts in each
//! lane to be *collectors*: they ask their lane-mates, and pass the receipts on. A validator with no address
//! may have no linked lane-mate, so any collector that is linked to it asks it too.
//!
//! This part owns the receipts for this node's own blocks ([`certifier`]), and peers' requests for
//! receipts. It reports each certificate, and raises [`Signal::Spread`].

mod asker;
mod certifier;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use swell_codec::Root;

pub(crate) use self::asker::{Asker, Request};
use self::certifier::Certifier;
use crate::catalog::MAX_ROOTS;
use crate::cx::Cx;
use crate::egress::WINDOW;
use crate::overlay::Overlays;
use crate::peers::Peers;
use crate::seam::Report;
use crate::signal::Signal;
use crate::timing::OVERDUE;
use crate::wire::{List, Message, SignedReceipt};
use crate::{
    Binding, BlockId, ChainId, Config, Epoch, Header, IndexSet, Offence, PeerId, Receipt, Slot,
    Time,
};

/// Receipts are sought, and requests for them stand, for five of the proposer's upload windows. The
/// search goes on for so long after a client last waited.
const LIFETIME: Duration = Duration::from_secs(30);
/// A collector asks its lane-mates again no sooner than this, and then at twice the request's age.
const COLLECT_AGAIN: Duration = Duration::from_secs(2);

/// A collector can have its lane-mates fetch a block of so many heights ago. Only a proposer can have an
/// older one fetched, or any key could make a node that was away download all that it missed. A node with no
/// address must put up with that, since its proposer may have no way to it.
const COLLECTED_HEIGHTS: u64 = 8;

/// Receipts are asked for so many blocks at each housekeeping. A height may have had
/// thousands of rounds, and a question for each would close a link.
const MAX_ASKING: usize = 16;

/// Among many lanes, a collector has only so many messages under way to the proposer, with the richest signers first.
/// Thousands of receipts at once would pass the proposer's limit on messages, and their repeats would fill its downlink.
const PACED_MESSAGES: usize = 4;
/// A collector then waits for acknowledgements, which a proposer at its cap gives to modest peers first. So each
/// new receipt makes up for so many bytes of them, which is two for a full message.
const FAVOUR_BYTES: usize = 32;

/// Others' interest in the receipts for one block.
struct Requests {
    header: Header,
    since: Time,
    /// This node's own receipt, once custody has signed it.
    signed: Option<SignedReceipt>,
    /// The peers that wait for this node's own receipt.
    waiting: IndexSet,
    /// The lane-mates that this node, as a collector, has asked and not heard from.
    awaited: IndexSet,
    /// The proposer, once that has asked it to collect.
    collects_for: Option<PeerId>,
    /// When it may next ask them, and those that have answered.
    collect_at: Time,
    answered: IndexSet,
    /// Their receipts, until housekeeping passes them on.
    collected: Vec<SignedReceipt>,
}

impl Requests {
    fn pass_on(&mut self, cx: &mut Cx, overlays: &Overlays, peers: &Peers) {
        let (block, mut collected) = (self.header.id(), std::mem::take(&mut self.collected));
        let Some(proposer) = proposer_of(&self.header, peers) else { return };
        if let Some(link) = peers.links.get(proposer)
            && is_paced(block.slot, overlays, peers)
            && let Some(epoch) = peers.members.epoch_of(block.slot)
        {
            let room = PACED_MESSAGES.saturating_sub(link.live_backlog()) * Message::MAX_RECEIPTS;
            collected.sort_by_cached_key(|it| Reverse(certifier::stake_of(epoch, &it.signer)));
            self.collected = collected.split_off(room.min(collected.len()));
        }
        for batch in collected.chunks(Message::MAX_RECEIPTS) {
            cx.send(proposer, Message::Receipts(block, List(batch.to_vec())));
        }
    }
}

#[derive(Default)]
pub(crate) struct Dispersal {
    own: BTreeMap<BlockId, Certifier>,
    requests: BTreeMap<BlockId, Requests>,
}

impl Dispersal {
    /// Whether one of this node's blocks could be lost if it stopped now, and saved if it stayed.
    pub fn is_needed(&self) -> bool {
        self.own.values().any(Certifier::is_needed)
    }

    /// The same for one block.
    pub fn is_needed_for(&self, id: BlockId) -> bool {
        self.own.get(&id).is_some_and(Certifier::is_needed)
    }

    /// The blocks that this node has lately published as its set's only validator.
    pub fn lone_blocks(&self) -> impl Iterator<Item = BlockId> {
        self.own.iter().filter(|(_, it)| it.is_alone()).map(|(&id, _)| id)
    }

    /// Whether a peer has lately asked for this block's receipt, so that asking again costs nothing.
    pub fn has_been_asked(&self, id: BlockId) -> bool {
        self.requests.contains_key(&id)
    }

    /// False if requests stand for two roots that this block's proposer has signed for its slot. It can sign any
    /// number, and each would have a collector ask all of its lane-mates.
    pub fn has_room(&self, id: BlockId) -> bool {
        self.requests.range(id.same_turn()).count() < MAX_ROOTS
    }

    /// Whether this peer's request shows that the block's proposer still lacks a certificate.
    fn is_overdue(&self, now: Time, id: BlockId, peer: PeerId, peers: &Peers) -> bool {
        let members = &peers.members;
        self.requests.get(&id).is_some_and(|Requests { header, since, waiting, .. }| {
            let is_collector = || {
                id.slot >= members.calendar().before(members.slot(), COLLECTED_HEIGHTS)
                    && lane_mates(id.slot, peers).any(|mate| mate == peer)
            };
            // The receipt of a validator that has left counts for nothing, and it gets no new blocks.
            let Some(me) = members.epoch_of(id.slot).and_then(|it| it.validator(members.me()?))
            else {
                return false;
            };
            waiting.contains(peer.0)
                && now - *since >= COLLECT_AGAIN
                && (me.address.is_none()
                    || proposer_of(header, peers) == Some(peer)
                    || is_collector())
        })
    }

    /// Starts to seek a certificate, or reports again the one that there is.
    pub fn on_publish(&mut self, cx: &mut Cx, header: Header, peers: &Peers) {
        let now = cx.now;
        if self.is_repeated(now, header.id(), peers) {
            cx.raise(Signal::Repeated(header.id()));
        }
        self.own
            .entry(header.id())
            .or_insert_with(|| Certifier::new(now, header, peers))
            .on_publish(cx);
        self.on_awaited(now, header.id());
    }

    /// Whether these bytes have lately spread under another slot. Or else they have been seeded in vain, under caps
    /// that leave no gap, so those who lack them are behind, and can only ask.
    fn is_repeated(&self, now: Time, id: BlockId, peers: &Peers) -> bool {
        let epoch_of = |slot| peers.members.epoch_of(slot).map(|epoch| epoch.first_slot());
        let is_twin = |other: &BlockId| {
            other.root == id.root
                && other.slot != id.slot
                && epoch_of(other.slot) == epoch_of(id.slot)
        };
        let twins = self.own.iter().filter(|(other, it)| is_twin(other) && it.age(now) < LIFETIME);
        let ages = || twins.clone().map(|(_, it)| it.age(now));
        twins.clone().any(|(_, it)| it.has_spread())
            || (ages().any(|age| age >= OVERDUE) && ages().any(|age| age < WINDOW))
    }

    /// A client still waits for this block's certificate.
    pub fn on_awaited(&mut self, now: Time, id: BlockId) {
        self.own.entry(id).and_modify(|certifier| certifier.wanted_at = now);
    }

    /// The slots from `first_slot` on have new validators or stakes, so their certificates are void.
    pub fn on_epoch(&mut self, now: Time, first_slot: Slot, peers: &Peers) {
        let epoch_of = |slot| peers.members.epoch_of(slot).map(|epoch| epoch.first_slot());
        let is_in_it = |id: &BlockId| epoch_of(id.slot) == Some(first_slot);
        for (_, certifier) in self.own.iter_mut().filter(|(id, _)| is_in_it(id)) {
            certifier.start_again(now, peers);
        }
        self.requests.values_mut().for_each(|requests| requests.signed = None);
    }

    /// Sends this node's receipt to the peers that wait for it, and to a live block's proposer.
    pub fn on_signed(
        &mut self,
        cx: &mut Cx,
        header: &Header,
        receipt: &Receipt,
        config: &Config,
        peers: &Peers,
    ) {
        let Some(epoch) = peers.members.epoch_of(header.slot) else { return };
        let mut signed = SignedReceipt::new(receipt, epoch);
        let mut requests = self.requests.get_mut(&header.id());
        let mut owed =
            requests.as_mut().map(|it| std::mem::take(&mut it.waiting)).unwrap_or_default();
        if header.slot >= *peers.members.live_slots().start()
            && let Some(proposer) = proposer_of(header, peers)
        {
            owed.insert(proposer.0);
        }
        for peer in owed.iter().map(PeerId).filter(|&peer| peers.links.get(peer).is_some()) {
            send_own(cx, (peer, header), &mut signed, config, peers);
        }
        if let Some(requests) = requests {
            requests.signed = Some(signed);
        }
    }

    /// Stored chunks of a root are gone, so custody must be asked before a receipt for it is sent again.
    pub fn on_stock_lost(&mut self, root: Root) {
        let requests = self.requests.iter_mut().filter(|(id, _)| id.root == root);
        requests.for_each(|(_, requests)| requests.signed = None);
    }

    /// A peer asks for this node's receipt. If the proposer's request `is_for_lane`, this node also
    /// becomes a collector.
    pub fn on_want(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        (header, is_for_lane): (&Header, bool),
        config: &Config,

        peers: &Peers,
    ) {
        let id = header.id();
        let requests = self.requests.entry(id).or_insert_with(|| Requests {
            header: *header,
            since: cx.now,
            signed: None,
            waiting: IndexSet::default(),
            awaited: IndexSet::default(),
            collects_for: None,
            collect_at: cx.now,
            answered: IndexSet::default(),
            collected: Vec::new(),
        });
        match &mut requests.signed {
            Some(signed) => send_own(cx, (peer, header), signed, config, peers),
            None => _ = requests.waiting.insert(peer.0),
        }
        if is_for_lane && cx.now >= requests.collect_at && proposer_of(header, peers) == Some(peer)
        {
            let is_again = requests.collects_for.replace(peer).is_some();
            requests.collect_at = cx.now + COLLECT_AGAIN.max(cx.now - requests.since);
            let is_owing = |mate: &PeerId| *mate != peer && !requests.answered.contains(mate.0);
            let asked = lane_mates(id.slot, peers).chain(hidden(id.slot, is_again, peers));
            for mate in asked.filter(is_owing) {
                requests.awaited.insert(mate.0);
                if cx.now - requests.since >= COLLECT_AGAIN || is_old(header, peers) {
                    cx.send(mate, Message::Headers(vec![*header]));
                }
                cx.send(mate, Message::WantReceipts { block: id, lane: false });
            }
        }
        if requests.signed.is_none() {
            let is_overdue = self.is_overdue(cx.now, id, peer, peers);
            cx.report(Report::ReceiptWanted { block: id, is_overdue });
        }
    }

    pub fn on_receipts(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        (id, receipts): (BlockId, Vec<SignedReceipt>),
        config: &Config,
        overlays: &Overlays,
        peers: &Peers,
    ) {
        if let Some(certifier) = self.own.get_mut(&id) {
            let before = certifier.count();
            certifier.on_receipts(cx, peer, receipts, &config.chain, peers);
            if certifier.is_collector(peer) && is_paced(id.slot, overlays, peers) {
                cx.raise(Signal::Favour(peer, FAVOUR_BYTES * (certifier.count() - before)));
            }
            certifier.review(cx, overlays, peers);
        } else if let Some(requests) = self.requests.get_mut(&id)
            && let [receipt] = &receipts[..]
            && requests.awaited.remove(peer.0)
        {
            if is_valid(receipt, &requests.header, &config.chain)
                && receipt.has_signed_set(&config.chain, id)
            {
                requests.answered.insert(peer.0);
                requests.collected.push(receipt.clone());
            } else {
                cx.raise(Signal::Offence(peer, Offence::BadReceipt));
            }
        }
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        for certifier in self.own.values_mut() {
            certifier.on_link_down(peer);
        }
        // What was passed on may have been lost with the link, or with the proposer's process.
        for requests in self.requests.values_mut().filter(|it| it.collects_for == Some(peer)) {
            (requests.answered, requests.collect_at) = (IndexSet::default(), Time::ZERO);
            (requests.awaited, requests.collected) = Default::default();
        }
    }

    /// Asks for receipts that are overdue, and passes on those that were collected.
    pub fn tend(&mut self, cx: &mut Cx, overlays: &Overlays, peers: &Peers) {
        let now = cx.now;
        let oldest = peers.members.oldest_with_epoch();
        self.own.retain(|id, it| now - it.wanted_at < LIFETIME && id.slot >= oldest);
        self.requests.retain(|_, requests| now - requests.since < LIFETIME);
        // Each costs a link two messages. One link that is slow to take them must not hold up all.
        let mut rooms =
            Vec::from_iter(peers.links.live().map(|peer| peers.links.room_for_old(peer)));
        rooms.sort_unstable();
        let most = rooms.get(rooms.len() / 2).map_or(MAX_ASKING, |room| (room / 2).min(MAX_ASKING));
        let asking = self.to_ask_for(now, *peers.members.live_slots().start(), most);
        for (id, certifier) in self.own.iter_mut().rev() {
            let may_ask = !certifier.is_due(now) || asking.contains(id);
            certifier.weigh(cx, overlays, peers, may_ask);
        }
        for requests in self.requests.values_mut().filter(|it| !it.collected.is_empty()) {
            requests.pass_on(cx, overlays, peers);
        }
    }

    /// The due blocks whose questions go now. Those before `first_live` go only while there are under `most` in all: the
    /// newest, and the one that has waited longest, so that each has its turn.
    fn to_ask_for(&self, now: Time, first_live: Slot, most: usize) -> Vec<BlockId> {
        let due = self.own.iter().rev().filter(|(_, it)| it.is_due(now));
        let (live, old): (Vec<_>, Vec<_>) = due.partition(|(id, _)| id.slot >= first_live);
        let room = most.max(1).saturating_sub(live.len()).min(old.len());
        let (newest, others) = old.split_at(if room > 1 { room - 1 } else { room });
        let longest = others.iter().min_by_key(|(_, it)| it.ask_at()).filter(|_| room > 1);
        live.iter().take(MAX_ASKING).chain(newest).chain(longest).map(|it| *it.0).collect()
    }

    pub fn check_invariants(&self) {
        for requests in self.requests.values() {
            assert!(
                requests.collects_for.is_some()
                    || (requests.awaited.is_empty() && requests.collected.is_empty())
            );
        }
    }
}

/// Whether its block is no longer passed on. A peer may then never have heard of it, and would drop a
/// request that came without the header.
pub(crate) fn is_old(header: &Header, peers: &Peers) -> bool {
    header.slot < *peers.members.live_slots().start()
}

/// Whether the collectors of a slot's receipts keep to [`PACED_MESSAGES`].
fn is_paced(slot: Slot, overlays: &Overlays, peers: &Peers) -> bool {
    peers.members.epoch_of(slot).is_some_and(|epoch| overlays.of(epoch).contacts().has_many_lanes())
}

fn first_k(header: &Header) -> IndexSet {
    (0..header.commitment.layout().k()).into()
}

/// False if the receipt's signer has another validator set for the slot. It may then refuse some of this set's validators.
pub(crate) fn counts(receipt: &SignedReceipt, epoch: &Epoch) -> bool {
    receipt.set == (epoch.first_slot(), epoch.fingerprint())
        && receipt.binding == Binding::of(epoch)
}

pub(crate) fn receipt_of(signed: &SignedReceipt, header: &Header) -> Receipt {
    Receipt { signer: signed.signer, chunks: first_k(header), signature: signed.signature }
}

pub(crate) fn is_valid(signed: &SignedReceipt, header: &Header, chain: &ChainId) -> bool {
    signed.binding.verifies(&receipt_of(signed, header), chain, header)
}

/// Sends this node's receipt. Anybody but the proposer may be a collector, which needs the set to be signed.
fn send_own(
    cx: &mut Cx,
    (peer, header): (PeerId, &Header),
    signed: &mut SignedReceipt,
    config: &Config,
    peers: &Peers,
) {
    let is_direct = proposer_of(header, peers) == Some(peer);
    if !is_direct && signed.set_signature.is_none() {
        signed.sign_set(&config.chain, &config.key, header.id());
    }
    let set_signature = signed.set_signature.filter(|_| !is_direct);
    cx.send(
        peer,
        Message::Receipts(header.id(), List(vec![SignedReceipt { set_signature, ..*signed }])),
    );
}

fn proposer_of(header: &Header, peers: &Peers) -> Option<PeerId> {
    peers.members.epoch_of(header.slot)?.find(&header.proposer)
}

/// The members of this node's lane, in the block's epoch, that it is linked to.
pub(crate) fn lane_mates(slot: Slot, peers: &Peers) -> impl Iterator<Item = PeerId> {
    let lanes = peers.members.epoch_of(slot).map(|epoch| epoch.lanes());
    let members = lanes.and_then(|lanes| Some(lanes.members(lanes.lane_of(peers.members.me()?)?)));
    members.into_iter().flatten().copied().filter(|&mate| peers.links.get(mate).is_some())
}

/// The members of other lanes that have no address, and are linked to this node. Unless it is to be `all`,
/// they are left to a lane-mate that has an address and is seen to be up.
pub(crate) fn hidden(slot: Slot, all: bool, peers: &Peers) -> Vec<PeerId> {
    let Some(epoch) = peers.members.epoch_of(slot) else { return Vec::new() };
    let (lanes, links) = (epoch.lanes(), &peers.links);
    let has_address = |peer| epoch.validator(peer).is_some_and(|it| it.address.is_some());
    let is_served =
        |lane| lanes.members(lane).iter().any(|&it| has_address(it) && links.is_live(it));
    let mine = peers.members.me().and_then(|me| lanes.lane_of(me));
    let is_asked = |lane| Some(lane) != mine && (all || !is_served(lane));
    links.live().filter(|&it| !has_address(it) && lanes.lane_of(it).is_some_and(is_asked)).collect()
}

#[cfg(test)]
mod tests;

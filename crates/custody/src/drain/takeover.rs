//! Takes over the blocks that a draining peer offers.
//!
//! The drainer gives up its copy on this node's word. So this node signs only for a block that it has just read
//! back from its disk, for the term that it will really keep, and only if validators will admit it for that term.
//! An emptied node hears of a block only by its header, so this node first looks for that in the drainer's list.
//! It fetches only the blocks of its own sets, so it adopts every other block, which has its keepers record that.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use swell_codec::{Commitment, Pieces, Root};
use swell_types::wire::List;
use swell_types::wire::repair::{ROOTS_PER_MESSAGE, Repair, Slots, confirmation};
use swell_types::{Claim, ClaimKey, IndexSet, PeerId, PublicKey, Term, Time};

use super::challenges::Challenges;
use super::debts::{NO_TERM, Nonce};
use super::relayed::Routes;
use crate::chain::{
    has_share, is_admitted_for, last_slot_kept, may_confirm, may_lack_set, validator_key,
};
use crate::cx::Cx;
use crate::holdings::{AfterLook, Holdings, OnTrust, Reader, least_weight, weight};
use crate::jobs::Jobs;
use crate::ledger::{Entry, Lease, Left, Retention, plain};
use crate::passes::Passes;
use crate::pins::{Dating, LAST_SLOT, Pins};

/// So many offers of one peer may wait for their reads, times the chain's scale. It repeats the others.
const WAITING_OFFERS: usize = 16;
/// No read begins while so many bytes are being read, or once so many have been in this tick.
const READING_BYTES: u64 = 4 << 20;
const BYTES_PER_TICK: u64 = 32 << 20;
/// A read of a small block counts for this much.
const LEAST_READ_BYTES: u64 = 16 << 10;
/// A header that a list has shown this recently is still among the candidates.
const RECENT_LIST: Duration = Duration::from_secs(60);

/// The blocks of one offer that this node holds.
#[derive(Clone, Debug)]
pub struct Offer {
    peer: PeerId,
    nonce: Nonce,
    unread: Vec<(Root, Term)>,
    /// Each has the bytes that its read counts for.
    reading: Vec<(Root, Term, u64)>,
    read: Vec<(Root, Term)>,
}

/// What this node knows of a linked peer's drain.
#[derive(Clone, Debug, Default)]
pub struct Drainer {
    nonce: Nonce,
    first_offer_at: Time,
    waiting: VecDeque<Offer>,
    /// The roots that wait for a read, or are being read.
    pending: BTreeSet<Root>,
    /// The roots of which the disk has lost something, until the peer has been told.
    lost: BTreeSet<Root>,
    challenges: Challenges,
    /// The peer's chunks of the blocks of which it has only [a part](super::offers).
    parts: BTreeMap<Root, IndexSet>,
}

#[derive(Clone, Debug, Default)]
pub struct Takeovers {
    drainers: BTreeMap<PeerId, Drainer>,
    /// One offer is read at a time, and the drainers take turns.
    current: Option<Offer>,
    last_served: Option<PeerId>,
    spent_bytes: u64,
    pub routes: Routes,
}

fn signed(cx: &Cx, to: PublicKey, nonce: Nonce, blocks: Vec<(Root, Term)>) -> Repair {
    let signature = cx.config.key.sign(&confirmation(&cx.config.chain, to, nonce, &blocks));
    Repair::Confirm { nonce, blocks: List(blocks), signature }
}

/// True if the chain has not reached a term's slot, as far as this node knows.
fn is_ahead(cx: &Cx, term: Term) -> bool {
    term.slot.is_none_or(|slot| slot > *cx.members.calendar().live(cx.frontier()).end())
}

impl Takeovers {
    pub fn on_link_down(&mut self, peer: PeerId) {
        self.drainers.remove(&peer);
    }

    /// A root has left the ledger.
    pub fn forget(&mut self, root: Root) {
        for drainer in self.drainers.values_mut() {
            drainer.challenges.forget(root);
            drainer.parts.remove(&root);
        }
    }

    pub fn on_lost(&mut self, root: Root) {
        self.drainers.values_mut().for_each(|it| _ = it.lost.insert(root));
        self.routes.losses += 1;
    }

    /// Takes back the confirmations of lost blocks, as far as each link's budget allows.
    pub fn retract(&mut self, cx: &mut Cx) {
        for (&peer, drainer) in &mut self.drainers {
            let Some(key) = validator_key(cx, peer) else { continue };
            while !drainer.lost.is_empty() && cx.budget(peer) > 0 {
                let roots = std::iter::from_fn(|| drainer.lost.pop_first());
                let blocks = roots.take(ROOTS_PER_MESSAGE).map(|root| (root, NO_TERM)).collect();
                cx.request(peer, signed(cx, key, drainer.nonce, blocks));
            }
        }
    }

    pub fn next_offer(&mut self) -> Option<Offer> {
        let due = self.drainers.iter_mut().filter(|(_, it)| !it.waiting.is_empty());
        let (&peer, drainer) = due.min_by_key(|(peer, _)| Some(**peer) <= self.last_served)?;
        self.last_served = Some(peer);
        drainer.waiting.pop_front()
    }

    /// True if a claim keeps its root for as much of an offered term as this node ever promises. An offer with no slot,
    /// or with one that the clock proves false, is covered by a claim which has taken its own slot since.
    pub fn covers(
        &self,
        cx: &Cx,
        holdings: &Holdings,
        peer: PeerId,
        lease: &Lease,
        term: Term,
    ) -> bool {
        let (retention, key) = (&holdings.ledger.retention, validator_key(cx, peer));
        if Left::of(term).is_stated() {
            let until = lease.kept_until.min(lease.owed_until + retention.margin());
            return term.slot.is_some()
                && lease.owed_slot() >= retention.owed_slot(term)
                && cx.now + Left::of(term).time <= until.max(cx.now);
        }
        let is_fresh = matches!(lease.claim, Claim::Adopted { from, .. } if Some(from) == key)
            && self.drainers.get(&peer).is_some_and(|it| it.first_offer_at <= lease.since);
        // A claim is kept for a margin beyond its promise, which covers the moments between two nodes' saves.
        let left = Left::of(term).time.min(retention.promised());
        let margin = retention.kept().saturating_sub(retention.promised());
        let covers_slot = match (lease.claim.slot(), term.slot) {
            (Some(own), Some(slot)) => {
                own >= slot || (is_fresh && cx.config.slots_follow_clock && is_ahead(cx, term))
            }
            (Some(_), None) => is_fresh,
            (None, slot) => slot.is_none() || !is_ahead(cx, term),
        };
        covers_slot && cx.now + left <= lease.kept_until.min(lease.owed_until + margin).max(cx.now)
    }

    /// An offer has come. Gives the number of its new roots that may get a job.
    pub fn begin_offer(&mut self, cx: &Cx, jobs: &Jobs, peer: PeerId, nonce: Nonce) -> usize {
        if self.drainers.get(&peer).is_none_or(|it| it.nonce != nonce) {
            self.drainers
                .insert(peer, Drainer { nonce, first_offer_at: cx.now, ..Drainer::default() });
        }
        jobs.room_for_offers(cx.now, peer)
    }

    /// Claims and fetches one block of an offer, and says whether it is kept. A new root takes one place of the `room`.
    pub fn take(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        pins: &mut Pins,
        (peer, key): (PeerId, PublicKey),
        (commitment, term): (Commitment, Term),
        room: &mut usize,
    ) -> bool {
        let (root, entry) = (commitment.root(), holdings.ledger.get(commitment.root()));
        let covering = entry.iter().flat_map(|it| it.latest());
        let covering = covering.filter(|it| self.covers(cx, holdings, peer, it, term));
        let outlasts = covering.map(|it| outlasts_wipe(cx, it)).max();
        let fits = entry.is_some()
            || (*room > 0 && commitment.layout().block_bytes() <= cx.config.max_block_bytes);
        let (retention, prolonged) = (&holdings.ledger.retention, pins.admission.vouched());
        let accepted = acceptable_term(cx, retention, prolonged, entry, term).filter(|_| fits);
        *room -= usize::from(accepted.is_some() && entry.is_none());
        let is_kept = may_take_over(cx, term)
            && match outlasts {
                Some(true) => true,
                // A header keeps the block as long already, so this claim rests on nobody's word.
                Some(false) => {
                    holdings.adopt(cx, commitment, cx.members.key(), accepted.unwrap_or(term));
                    true
                }
                None => accepted.is_some_and(|term| {
                    self.adopt_offered(cx, holdings, &mut pins.dating, key, commitment, term)
                }),
            };
        if is_kept {
            self.fetch_offered(cx, holdings, peer, root);
        }
        is_kept
    }

    /// The link whose list must be read before an offered root is confirmed, since it may have the header.
    pub fn list_to_read(
        &self,
        cx: &Cx,
        holdings: &Holdings,
        lists: &Passes,
        peer: PeerId,
        root: Root,
    ) -> Option<PeerId> {
        self.may_lack_header(cx, lists, peer, holdings.ledger.get(root)?)
            .then(|| self.routes.link_to(cx, peer))
    }

    /// Has the disk read back those of an offer's blocks that this node can confirm.
    pub fn end_offer(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        lists: &Passes,
        peer: PeerId,
        nonce: Nonce,
        blocks: &[(Commitment, Term)],
    ) {
        let mut unread = Vec::from_iter(blocks.iter().map(|&(block, term)| (block.root(), term)));
        unread.retain(|&block| self.can_confirm(cx, holdings, lists, peer, block));
        let drainer = self.drainers.entry(peer).or_default();
        let has_room = drainer.waiting.len() < WAITING_OFFERS * cx.scale();
        unread.retain(|&(root, _)| has_room && drainer.pending.insert(root));
        if !unread.is_empty() {
            let (reading, read) = Default::default();
            drainer.waiting.push_back(Offer { peer, nonce, unread, reading, read });
            self.read_offered(cx, holdings);
        }
    }

    /// Claims an offered block, and says whether it could. A key may prolong a root only during one retention from
    /// the first time, or from when it has [shown that it has the block](super::challenges).
    pub fn adopt_offered(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        dating: &mut Dating,
        key: PublicKey,
        block: Commitment,
        term: Term,
    ) -> bool {
        let (root, entry) = (block.root(), holdings.ledger.get(block.root()));
        if entry.is_some_and(|it| it.lease(ClaimKey::Adopted).is_none()) {
            holdings.trust.release(key, root);
        }
        let is_overdue = holdings.trust.since(key, root).is_some_and(|(at, slot)| {
            cx.now - at > holdings.ledger.retention.kept()
                && cx.frontier() > last_slot_kept(cx, slot)
        });
        let is_whole = entry.is_some_and(Entry::may_be_whole);
        // A told slot that is ahead may be true, so it is kept like this node's own, and dropped once it is proven false.
        let takes_lead = is_whole && !cx.config.slots_follow_clock;
        let lead = term.slot.filter(|_| is_ahead(cx, term));
        // A block that a header keeps takes no more of the disk for now.
        let is_kept = is_whole
            && entry.is_some_and(|it| it.latest_slot().is_some())
            && (!takes_lead || lead <= Some(holdings.reached.highest()));
        let bytes = if is_kept { least_weight(cx) } else { weight(cx, block) };
        if is_overdue
            && let Some(peer) = cx.members.find(&key)
            && let Some(drainer) = self.drainers.get_mut(&peer)
        {
            drainer.challenges.ask(cx, holdings, &self.routes, peer, root);
        }
        if is_overdue || holdings.is_full(cx) || !holdings.take_on_trust(cx, key, root, bytes) {
            return false;
        }
        if lead.is_none() || dating.date_adopted(cx, holdings, root) {
            let last = if lead.is_none() || takes_lead { LAST_SLOT } else { cx.frontier() };
            let slot = term.slot.map(|slot| slot.min(last));
            holdings.adopt(cx, block, key, Term { slot, ..term });
        }
        true
    }

    fn fetch_offered(&mut self, cx: &mut Cx, holdings: &mut Holdings, peer: PeerId, root: Root) {
        let servable = holdings.servable(root).len();
        let Some(entry) = holdings.ledger.get_mut(root).filter(|it| servable < it.k()) else {
            return;
        };
        let is_only_offered =
            entry.is_bare() && entry.latest().all(|it| it.claim.key() == ClaimKey::Adopted);
        entry.is_verdict_due |= !entry.is_owed_whole();
        holdings.review(cx, root);
        holdings.jobs.on_offered(cx.now, root, peer, is_only_offered);
        holdings.jobs.on_listed(cx.now, root, self.routes.link_to(cx, peer), false);
    }

    /// The disk has read the chunks of this node's question to a drainer.
    pub fn on_question_read(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        peer: PeerId,
        root: Root,
        pieces: &Pieces,
    ) {
        if let Some(drainer) = self.drainers.get_mut(&peer) {
            drainer.challenges.on_question_read(cx, holdings, &self.routes, peer, root, pieces);
        }
    }

    /// A drainer has answered a question. If it is right, its offers of the root count afresh.
    pub fn on_shown(
        &mut self,
        cx: &Cx,
        trust: &mut OnTrust,
        peer: PeerId,
        root: Root,
        digest: [u8; 32],
    ) {
        if let Some((key, drainer)) = validator_key(cx, peer).zip(self.drainers.get_mut(&peer))
            && drainer.challenges.on_shown(root, digest)
        {
            trust.renew(key, root, (cx.now, cx.frontier()));
        }
    }

    pub fn on_tick(&mut self, cx: &mut Cx, holdings: &mut Holdings) {
        for peer in self.routes.expire(cx.now).into_iter().filter(|&peer| cx.link(peer).is_none()) {
            self.on_link_down(peer);
        }
        self.spent_bytes = self.spent_bytes.saturating_sub(BYTES_PER_TICK);
        self.read_offered(cx, holdings);
    }

    /// Begins the reads that may begin, and has each offer confirmed once all its blocks have been read.
    fn read_offered(&mut self, cx: &mut Cx, holdings: &mut Holdings) {
        while let Some(mut offer) = self.current.take().or_else(|| self.next_offer()) {
            while self.spent_bytes < BYTES_PER_TICK
                && offer.reading.iter().map(|it| it.2).sum::<u64>() < READING_BYTES
                && let Some((root, term)) = offer.unread.pop()
            {
                let has_enough =
                    |it: &&Entry| it.held().len() >= it.k() || self.has_part_of(offer.peer, it);
                let Some(entry) = holdings.ledger.get(root).filter(has_enough) else {
                    self.end_pending(offer.peer, root);
                    continue;
                };
                let bytes = entry.commitment.layout().block_bytes().max(LEAST_READ_BYTES);
                self.spent_bytes += bytes;
                offer.reading.push((root, term, bytes));
                holdings.reads.begin(cx, root, entry.held().clone(), Reader::Drainer);
            }
            if !offer.unread.is_empty() || !offer.reading.is_empty() {
                self.current = Some(offer);
                return;
            } else if !offer.read.is_empty() {
                holdings
                    .looks
                    .add(cx, AfterLook::Confirmation(offer.peer, offer.nonce, offer.read));
            }
        }
    }

    fn end_pending(&mut self, peer: PeerId, root: Root) {
        self.drainers.entry(peer).and_modify(|it| _ = it.pending.remove(&root));
    }

    /// The disk has read an offered block back. With `is_sound`, no chunk was damaged.
    pub fn on_offered_read(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        root: Root,
        is_sound: bool,
    ) {
        let Some(offer) = &mut self.current else { return };
        let done = offer.reading.extract_if(.., |it| it.0 == root);
        offer.read.extend(done.filter(|_| is_sound).map(|(root, term, _)| (root, term)));
        let peer = offer.peer;
        self.end_pending(peer, root);
        self.read_offered(cx, holdings);
    }

    /// True if this node has adopted a block with no header, and has yet to read whether the drainer lists one.
    fn may_lack_header(&self, cx: &Cx, lists: &Passes, peer: PeerId, entry: &Entry) -> bool {
        let adopted = entry.lease(ClaimKey::Adopted).filter(|_| entry.latest_slot().is_none());
        adopted.zip(self.drainers.get(&peer)).is_some_and(|(lease, drainer)| {
            let since = drainer.first_offer_at.max(lease.since.before(RECENT_LIST));
            lists.completed().get(&self.routes.link_to(cx, peer)) < Some(&since)
        })
    }

    fn can_confirm(
        &self,
        cx: &Cx,
        holdings: &Holdings,
        lists: &Passes,
        peer: PeerId,
        (root, term): (Root, Term),
    ) -> bool {
        holdings.ledger.get(root).is_some_and(|entry| {
            let synced = || entry.latest().filter_map(|lease| entry.synced(lease.claim.key()));
            let has_any_header = match entry.latest_slot() {
                Some(_) => synced().any(|it| it.lease.claim.signed().is_some()),
                None => !self.may_lack_header(cx, lists, peer, entry),
            };
            let has_part = self.has_part_of(peer, entry);
            may_take_over(cx, term)
                && has_any_header
                && (has_part || holdings.servable(root).len() >= entry.k())
                && synced().any(|it| {
                    (has_part || it.can_rebuild())
                        && outlasts_wipe(cx, it.lease)
                        && self.covers(cx, holdings, peer, it.lease, term)
                })
        })
    }

    /// Signs for those of these blocks that the disk still has. Retentions may differ, so each signed term has the
    /// last slot in which this node keeps the block, and no more time than it promises. An offer with no slot
    /// counts from slot 0 there.
    pub fn confirm(
        &mut self,
        cx: &mut Cx,
        holdings: &Holdings,
        lists: &Passes,
        peer: PeerId,
        nonce: Nonce,
        mut blocks: Vec<(Root, Term)>,
    ) {
        let Some(key) = validator_key(cx, peer) else { return };
        blocks.retain(|&block| self.can_confirm(cx, holdings, lists, peer, block));
        for (_, term) in &mut blocks {
            term.slot = Some(last_slot_kept(cx, term.slot.unwrap_or(0)));
            if Left::of(*term).is_stated() {
                // The stated retention is kept, and its heights are signed. The slot must only not fall short.
                term.slot = term
                    .slot
                    .map(|slot| cx.members.calendar().after(slot, Left::of(*term).heights));
            } else {
                term.left_ms =
                    term.left_ms.min(holdings.ledger.retention.promised().as_millis() as u64);
            }
        }
        match cx.link(peer) {
            _ if blocks.is_empty() => {}
            Some(_) => cx.answer(peer, signed(cx, key, nonce, blocks)),
            None => self.routes.confirm(cx, peer, blocks),
        }
    }

    pub fn on_part(
        &mut self,
        holdings: &Holdings,
        peer: PeerId,
        nonce: Nonce,
        root: Root,
        chunks: &IndexSet,
    ) {
        let drainer = self.drainers.get_mut(&peer).filter(|it| it.nonce == nonce);
        if let Some((drainer, entry)) = drainer.zip(holdings.ledger.get(root))
            && !entry.may_be_whole()
            && !chunks.is_empty()
            && chunks.is_subset(entry.held())
        {
            drainer.parts.insert(root, chunks.clone());
        }
    }

    /// True if this node has synced all the chunks that a drainer has of a root.
    fn has_part_of(&self, peer: PeerId, entry: &Entry) -> bool {
        let drainer = self.drainers.get(&peer);
        let part = drainer.and_then(|it| it.parts.get(&entry.commitment.root()));
        part.is_some_and(|chunks| chunks.is_subset(entry.held()))
    }
}

/// True if an emptied disk would get a claim's block back: by its keepers' record, or as its share of a listed block.
fn outlasts_wipe(cx: &Cx, lease: &Lease) -> bool {
    lease.claim.signed().is_none_or(|header| has_share(cx, header.slot))
}

/// The term for which this node would adopt an offered block. A prolonged one must fit the present retention. Or it
/// may end up to that much after the `prolonged` slots, or after a prolonged claim of this node's own. Otherwise a liar
/// could keep its blocks on this disk for longer than any were promised.
fn acceptable_term(
    cx: &Cx,
    retention: &Retention,
    prolonged: Slots,
    entry: Option<&Entry>,
    term: Term,
) -> Option<Term> {
    let time = Left::of(term).time;
    if !Left::of(term).is_stated() {
        return Some(plain(term));
    }
    let slot = retention.owed_slot(term)?;
    let fitted = retention.stated(Some(slot), 0, time);
    if !is_ahead(cx, fitted) && time <= retention.kept() {
        return Some(if time <= retention.promised() { plain(fitted) } else { fitted });
    }
    if !prolonged.is_empty() && slot <= prolonged.end && !is_ahead(cx, term) {
        return Some(retention.bound(term));
    }
    let is_near = |lease: &Lease| {
        lease.is_prolonged
            && !matches!(lease.claim, Claim::Adopted { left_ms, .. } if Left::from_ms(left_ms).is_stated())
            && lease.owed_slot().is_some_and(|own| slot <= last_slot_kept(cx, own))
            && cx.now + time <= lease.owed_until.max(cx.now) + retention.kept()
    };
    entry?.latest().any(is_near).then_some(term)
}

fn may_take_over(cx: &Cx, term: Term) -> bool {
    may_confirm(cx) && !may_lack_set(cx) && is_admitted_for(cx, term.slot.unwrap_or(cx.frontier()))
}

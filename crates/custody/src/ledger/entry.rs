//! The ledger's entry for one root: its chunks and its claims.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use swell_codec::Commitment;
use swell_types::{
    Binding, BlockId, Claim, ClaimKey, Config, Header, IndexSet, Membership, PublicKey, Receipt,
    Slot, Term, Time, Timing,
};

use super::archive::Age;
use super::{Left, Retention};
use crate::cx::Cx;

/// An idle chain publishes one root in thousands of slots. Only so many of the latest decide what is owed.
const LATEST_HEADERS: usize = 8;

/// The claims that have no accepted header, and so are recorded as pins.
pub const PINS: [ClaimKey; 3] = [ClaimKey::Pinned, ClaimKey::Adopted, ClaimKey::Fetched];

/// How much of a claim the disk has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OnDisk {
    Absent,
    /// The disk has a claim with this key and this slot, but it is older or not synced.
    Stale(Option<Slot>),
    Synced,
}

/// A claim, with its times.
#[derive(Clone, Debug)]
pub struct Lease {
    pub claim: Claim,
    pub on_disk: OnDisk,
    /// The highest slot that a claim with this key has had. It outlasts a time with no slot.
    pub floor: Slot,
    /// By so many slots the retention under which it was saved exceeds the present one.
    pub(super) extra_slots: u64,
    /// So many of those are only assumed, since the claim's retention is [unknown](crate::Promise::may_be_longer).
    pub(super) assumed_slots: u64,
    /// True if the present retention promises a running time, or one did under which the claim was saved.
    pub(super) is_timed: bool,
    /// True if the claim was promised under [a longer retention](super::promises).
    pub is_prolonged: bool,
    /// When this process made the claim, or read it from the disk.
    pub since: Time,
    pub(super) age: Age,
    /// True once only a longer term than the present retention keeps the claim. It then takes none of the ledger's room.
    pub is_outlasting: bool,
    /// The end of the running time that is promised to others.
    pub owed_until: Time,
    /// The end of the running time for which the claim is really kept.
    pub kept_until: Time,
    /// True if the claim's slot is a lie, so that only its running time keeps it.
    pub(super) is_far: bool,
    /// True if the claim only keeps the header, since the block is another set's or an equivocator's third.
    pub is_header_only: bool,
    /// True if this copy has had its events, so that it has no more when its slot begins.
    pub(super) is_announced: bool,
    /// When the ledger next looks at the claim, once its slot has expired.
    pub(super) due_at: Option<Time>,
}

impl Lease {
    pub fn new(now: Time, claim: Claim, age: Duration, retention: &Retention) -> Self {
        let left = match claim {
            Claim::Copied { left_ms, .. } | Claim::Adopted { left_ms, .. } => {
                Left::from_ms(left_ms)
            }
            _ => Left { time: retention.promised(), ..Left::default() },
        };
        let is_prolonged = left.is_stated();
        let owed = if is_prolonged { left.time } else { left.time.min(retention.promised()) };
        Self {
            floor: claim.least_slot(),
            extra_slots: retention.extra_slots(left),
            assumed_slots: 0,
            is_timed: left.is_timed || !retention.promised().is_zero(),
            is_prolonged,
            claim,
            on_disk: OnDisk::Absent,
            since: now,
            age: Age::new(now, age),
            is_outlasting: false,
            owed_until: now + owed.saturating_sub(age),
            kept_until: now + retention.kept().max(owed + retention.margin()).saturating_sub(age),
            is_far: false,
            is_header_only: false,
            is_announced: false,
            due_at: None,
        }
    }

    /// Makes this lease last as long as the one that it replaces, in slots and in time. A term never shrinks.
    pub(super) fn cover(&mut self, replaced: &Self) {
        self.floor = self.floor.max(replaced.floor);
        self.claim.raise_to(self.floor);
        self.extra_slots = self.extra_slots.max(replaced.extra_slots);
        self.assumed_slots = self.assumed_slots.max(replaced.assumed_slots);
        self.is_timed |= replaced.is_timed;
        self.is_announced |= replaced.is_announced;
        self.is_header_only &= replaced.is_header_only;
        self.is_prolonged |= replaced.is_prolonged;
        self.age = self.age.younger(replaced.age);
        self.owed_until = self.owed_until.max(replaced.owed_until);
        self.kept_until = self.kept_until.max(replaced.kept_until);
    }

    /// The slot to name for the claim that the disk has. One that has none yet will get `known` or a later one.
    pub fn listed_slot(&self, known: Slot) -> Option<Slot> {
        Some(
            self.saved_slot()
                .filter(|_| !self.is_far)?
                .or(self.claim.slot())
                .unwrap_or(self.floor.max(known)),
        )
    }

    /// The slot of the claim that the disk has, if it has one.
    pub fn saved_slot(&self) -> Option<Option<Slot>> {
        match self.on_disk {
            OnDisk::Absent => None,
            OnDisk::Stale(slot) => Some(slot),
            OnDisk::Synced => Some(self.claim.slot()),
        }
    }

    /// True if the claim ends with another node's promise, and not a retention after its own save.
    pub fn is_inherited(&self) -> bool {
        matches!(self.claim, Claim::Copied { .. } | Claim::Adopted { .. })
    }

    /// The claim's header, if it is to be given and listed: its signer has its slot, or it has been accepted and
    /// its slot is not known to be another's. A restart forgets named proposers, and a missed round has none.
    pub fn header(&self, members: &Membership) -> Option<&Header> {
        let (header, is_accepted) = (self.claim.signed()?, self.claim.header().is_some());
        let counts = (is_accepted || header.slot <= *members.live_slots().end())
            && members.has_slot(header.slot, &header.proposer).unwrap_or(is_accepted);
        counts.then_some(header)
    }

    /// What is left of the promise.
    pub fn term(&self, now: Time) -> Term {
        Term {
            slot: self.claim.slot(),
            left_ms: Left { time: self.owed_until - now, ..Left::default() }.to_ms(),
        }
    }

    /// The slot from which the present retention reaches as far as the claim was promised.
    pub fn owed_slot(&self) -> Option<Slot> {
        self.claim.slot().map(|slot| slot.saturating_add(self.extra_slots))
    }

    /// What is left of the promise, with its retention.
    pub fn stated_term(&self, now: Time, retention: &Retention) -> Term {
        let time = if self.is_timed { self.owed_until - now } else { Duration::ZERO };
        retention.stated(self.claim.slot(), self.extra_slots, time)
    }

    /// The [`term`](Self::term) for a peer that must know all of it, even if it is prolonged.
    pub fn whole_term(&self, now: Time, retention: &Retention) -> Term {
        match self.is_prolonged {
            true => self.stated_term(now, retention),
            false => self.term(now),
        }
    }

    pub fn is_owed(&self, now: Time, retention: &Retention) -> bool {
        !self.is_far && retention.is_owed(now, self.owed_slot(), self.owed_until)
    }

    /// True if the claim is owed by a retention that is known, and not only by one that is assumed.
    pub fn is_promised(&self, now: Time, retention: &Retention) -> bool {
        let slot = self.owed_slot().map(|slot| slot.saturating_sub(self.assumed_slots));
        !self.is_far && retention.is_owed(now, slot, self.owed_until)
    }
}

/// Proof that a claim and these chunks are synced. Only the ledger makes one, and a receipt needs one.
pub struct Synced<'a> {
    entry: &'a Entry,
    pub lease: &'a Lease,
}

impl Synced<'_> {
    /// A receipt for all the synced chunks. A claim with no accepted header counts for `slot`.
    pub fn receipt(&self, cx: &Cx, slot: Slot) -> (BlockId, Receipt) {
        self.sign(cx, slot, self.entry.held.clone())
    }

    /// The receipt that counts for a certificate. It needs an accepted header and the first k chunks.
    pub fn whole_receipt(&self, cx: &Cx) -> Option<(Header, Receipt)> {
        let (header, chunks) = (*self.lease.claim.header()?, IndexSet::from(0..self.entry.k()));
        chunks.is_subset(&self.entry.held).then(|| (header, self.sign(cx, header.slot, chunks).1))
    }

    fn sign(&self, cx: &Cx, slot: Slot, chunks: IndexSet) -> (BlockId, Receipt) {
        let header = self.lease.claim.header();
        let block =
            header.map_or(BlockId::unsigned(slot, self.entry.commitment.root()), Header::id);
        let epoch = header.and(cx.members.epoch_of(slot));
        let binding = epoch.map_or(Binding::Slot, |epoch| Binding::of(epoch));
        (block, binding.sign(&cx.config.chain, &cx.config.key, block, chunks))
    }

    pub fn can_rebuild(&self) -> bool {
        self.entry.held.len() >= self.entry.k()
    }
}

#[derive(Clone, Debug)]
pub struct Entry {
    pub commitment: Commitment,
    /// They are boxed, since a map's smallest node has room for eleven.
    pub(super) leases: BTreeMap<ClaimKey, Box<Lease>>,
    /// Whether the root belongs in each list of [`Blocks`](super::Blocks), and its slot in the list of pins.
    pub(super) is_listed: [bool; 3],
    pub(super) pin_slot: Option<Slot>,
    /// The claims that are not synced.
    pub(super) unsaved: BTreeSet<ClaimKey>,
    /// The synced chunks.
    pub(super) held: IndexSet,
    /// Chunks that can be read, and must not be acknowledged.
    pub(super) unsynced: IndexSet,
    /// Chunks that were held, and are owed until they are held again.
    pub(super) lost: IndexSet,
    /// The lost chunks that the disk may still have, though it cannot read them now.
    pub(super) unreadable: IndexSet,
    /// The saves that have added chunks in this process.
    pub(super) saves: u32,
    /// The latest slot of a header whose claim this process has seen end.
    pub(super) ended_slot: Option<Slot>,
    /// This process's verdict: true for available.
    pub is_valid: Option<bool>,
    pub timing: Timing,
    /// The blocks of accepted headers that have had no verdict event.
    pub unreported: BTreeSet<BlockId>,
    /// True if the node must reach a verdict even if nobody asks.
    pub is_verdict_due: bool,
}

impl Entry {
    pub(super) fn new(commitment: Commitment, is_valid: Option<bool>) -> Self {
        Self {
            commitment,
            leases: BTreeMap::new(),
            is_listed: [false, true, true],
            pin_slot: None,
            unsaved: BTreeSet::new(),
            held: IndexSet::EMPTY,
            unsynced: IndexSet::EMPTY,
            lost: IndexSet::EMPTY,
            unreadable: IndexSet::EMPTY,
            saves: 0,
            ended_slot: None,
            is_valid,
            timing: Timing::default(),
            unreported: BTreeSet::new(),
            is_verdict_due: false,
        }
    }

    pub fn k(&self) -> u32 {
        self.commitment.layout().k()
    }

    pub fn held(&self) -> &IndexSet {
        &self.held
    }

    pub fn has_unsynced(&self) -> bool {
        !self.unsynced.is_empty()
    }

    pub fn has_unsaved_claims(&self) -> bool {
        !self.unsaved.is_empty()
    }

    pub fn has_lost(&self) -> bool {
        !self.lost.is_empty()
    }

    pub fn has_unreadable(&self) -> bool {
        self.unreadable.first_common(&self.lost).is_some()
    }

    pub fn saves(&self) -> u32 {
        self.saves
    }

    /// The chunks that the disk can give.
    pub fn readable(&self) -> IndexSet {
        let mut chunks = self.held.clone();
        chunks.add_all(&self.unsynced);
        chunks
    }

    /// True if the disk may have k chunks, counting those that it cannot read now.
    pub fn may_be_whole(&self) -> bool {
        self.readable().len() + self.unreadable.intersection(&self.lost).len() >= self.k()
    }

    /// True if this node has never had a chunk of the root.
    pub fn is_bare(&self) -> bool {
        let chunks = [&self.held, &self.unsynced, &self.lost];
        self.is_valid.is_none() && chunks.iter().all(|chunks| chunks.is_empty())
    }

    pub fn lease(&self, key: ClaimKey) -> Option<&Lease> {
        self.leases.get(&key).map(|lease| &**lease)
    }

    pub fn claims(&self) -> impl Iterator<Item = &Claim> {
        self.leases.values().map(|lease| &lease.claim)
    }

    /// The claims that have this block's header.
    pub fn leases_of(&self, block: BlockId) -> impl Iterator<Item = &Lease> {
        let BlockId { slot, proposer, .. } = block;
        let keys = [
            ClaimKey::Published(slot, proposer),
            ClaimKey::Copied(slot, proposer),
            ClaimKey::Certified,
        ];
        let leases = keys.into_iter().filter_map(|key| self.lease(key));
        leases.filter(move |lease| lease.claim.signed().map(Header::id) == Some(block))
    }

    /// Notes that a header has been announced, and awaits its verdict event.
    pub fn announce(&mut self, header: &Header) {
        self.unreported.insert(header.id());
        let copy = self.leases.entry(ClaimKey::Copied(header.slot, header.proposer));
        copy.and_modify(|lease| lease.is_announced = true);
    }

    /// True if a header has been announced as that of a copy.
    pub fn is_announced(&self, header: &Header) -> bool {
        self.leases_of(header.id()).any(|lease| lease.is_announced)
    }

    pub fn synced(&self, key: ClaimKey) -> Option<Synced<'_>> {
        let lease = self.lease(key).filter(|lease| lease.on_disk == OnDisk::Synced)?;
        (!self.held.is_empty()).then_some(Synced { entry: self, lease })
    }

    /// The claim under which this block's header has been accepted.
    pub fn accepted(&self, block: BlockId) -> Option<ClaimKey> {
        self.leases_of(block).find(|it| it.claim.header().is_some()).map(|it| it.claim.key())
    }

    fn of_kind(&self, kind: fn(Slot, PublicKey) -> ClaimKey) -> impl Iterator<Item = &Lease> {
        let keys = kind(0, PublicKey([0; 32]))..=kind(Slot::MAX, PublicKey([u8::MAX; 32]));
        self.leases.range(keys).rev().take(LATEST_HEADERS).map(|(_, lease)| &**lease)
    }

    /// The latest claims of each kind.
    pub fn latest(&self) -> impl Iterator<Item = &Lease> {
        let single = [ClaimKey::Certified, ClaimKey::Pinned, ClaimKey::Adopted, ClaimKey::Fetched];
        self.of_kind(ClaimKey::Published)
            .chain(self.of_kind(ClaimKey::Copied))
            .chain(single.into_iter().filter_map(|key| self.lease(key)))
    }

    /// The latest header that [counts](Lease::header).
    pub fn header(&self, members: &Membership) -> Option<Header> {
        let headers = self.latest().filter_map(|lease| lease.header(members));
        headers.max_by_key(|header| header.slot).copied()
    }

    /// The slots from the first claim's to the last one's.
    pub fn slots(&self) -> Range<Slot> {
        let slots = self.leases.values().filter_map(|lease| lease.claim.slot());
        slots.clone().min().unwrap_or(0)..slots.max().map_or(0, |last| last.saturating_add(1))
    }

    pub fn latest_slot(&self) -> Option<Slot> {
        let leases = self.latest().filter(|lease| !lease.is_far);
        leases.filter_map(|lease| Some(lease.claim.signed()?.slot)).max()
    }

    pub fn is_owed(&self, now: Time, retention: &Retention) -> bool {
        self.latest().any(|lease| lease.is_owed(now, retention))
    }

    /// The longest promise among the claims that pass a test and are in force.
    pub fn term(
        &self,
        now: Time,
        retention: &Retention,
        counts: impl Fn(&Lease) -> bool,
    ) -> Option<Term> {
        let owed = self.latest().filter(|lease| counts(lease) && lease.is_owed(now, retention));
        owed.map(|lease| lease.whole_term(now, retention))
            .reduce(|one, other| retention.longer(one, other))
    }

    /// The earliest slot from which the root's pins can count.
    pub fn pin_floor(&self) -> Slot {
        PINS.into_iter().filter_map(|key| Some(self.lease(key)?.floor)).max().unwrap_or(0)
    }

    pub fn has_pin(&self) -> bool {
        PINS.iter().any(|key| self.leases.contains_key(key))
    }

    /// What is left of the root's pins.
    pub fn pin_term(&self, now: Time, retention: &Retention) -> Option<Term> {
        self.term(now, retention, |lease| PINS.contains(&lease.claim.key()))
    }

    /// True if the root is known for its headers' sake, and nothing asks for a chunk of it.
    pub fn is_header_only(&self) -> bool {
        !self.is_verdict_due && self.is_bare() && self.latest().all(|lease| lease.is_header_only)
    }

    /// True if k chunks are owed, and not only a lane.
    pub fn is_owed_whole(&self) -> bool {
        let is_whole = |lease: &Lease| {
            !lease.is_header_only && !matches!(lease.claim, Claim::Published { .. })
        };
        self.is_valid.is_some() || self.latest().any(is_whole)
    }

    /// True if these chunks include the block's own bytes, which are the first k.
    pub fn is_block_among(&self, chunks: &IndexSet) -> bool {
        IndexSet::from(0..self.k()).is_subset(chunks)
    }

    /// The last slot before `end` with a header that [counts](Lease::header).
    fn last_before(&self, members: &Membership, end: Slot) -> Option<Slot> {
        let last = |kind: fn(Slot, PublicKey) -> ClaimKey| {
            let [first, end] = [0, end].map(|slot| kind(slot, PublicKey([0; 32])));
            self.leases.range(first..end).rev().find_map(|(_, it)| Some(it.header(members)?.slot))
        };
        last(ClaimKey::Published).max(last(ClaimKey::Copied))
    }

    /// The particular chunks that are owed: this node's lane, and what it has lost. A node that
    /// `has_block`, as its first k chunks, owes only a part of the lane's parity.
    pub fn owed_chunks(&self, config: &Config, members: &Membership, has_block: bool) -> IndexSet {
        let mut chunks = self.lost.clone();
        let slot = self.header(members).map(|header| header.slot).or(self.latest_slot());
        // The same bytes may have been published in several sets, and each has its own lanes.
        let earlier =
            |&slot: &Slot| self.last_before(members, members.epoch_of(slot)?.first_slot());
        for slot in std::iter::successors(slot.filter(|_| config.upstreams.is_empty()), earlier) {
            let duty = if has_block { Membership::whole_duty } else { Membership::duty };
            chunks.add_all(&duty(members, slot, self.commitment.layout()));
        }
        chunks
    }
}

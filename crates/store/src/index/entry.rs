//! All that the segments hold of one root.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use swell_codec::Commitment;
use swell_protocol::custody::Promise;
use swell_protocol::{Claim, ClaimKey, IndexSet, Restored};

use crate::ages::{Ages, Stamp};
use crate::batch::Batch;

pub(crate) struct Entry {
    pub commitment: Commitment,
    /// The batches that have chunks.
    pub parts: Vec<Part>,
    /// They are boxed, since a map's smallest node has room for eleven.
    pub claims: BTreeMap<ClaimKey, Box<StoredClaim>>,
    /// Older claims whose successors have an earlier slot, or are not synced. They stay until the key is saved again.
    pub uncovered: Vec<StoredClaim>,
    /// True once the last claim has been deleted. The parts stay listed until their files go, since a
    /// segment that is read late may have another claim.
    pub is_deleted: bool,
    /// The number of the last report that had this entry as [`Restored`].
    pub reported_in: u64,
}

/// A claim, and the batch whose manifest has it.
pub(crate) struct StoredClaim {
    pub claim: Claim,
    pub stamp: Stamp,
    pub segment: u64,
    /// Its batch's [order](Batch::order) in the segment.
    pub offset: u64,
    /// The share of its batch that the claim alone keeps on disk. It is at least 1.
    pub bytes: u64,
    pub origin: Origin,
}

/// How a batch came into the index.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    /// This process has written and synced it.
    Saved,
    /// A scan has found it, and it is synced.
    Found,
    /// A scan has found it, and it may be only in the page cache. It is served, and never acknowledged.
    Unsynced,
}

/// One batch, and what reading it has shown. The sets are usually empty.
#[derive(Clone)]
pub(crate) struct Part {
    pub segment: u64,
    pub batch: Arc<Batch>,
    pub origin: Origin,
    /// These chunks have failed their check.
    pub damaged: IndexSet,
    /// The last read of these chunks failed. They may be intact, but are worth saving again.
    pub unreadable: IndexSet,
    /// The unreadable chunks that have never been read, in a batch that may be torn.
    pub unproven: IndexSet,
}

impl Part {
    pub fn new(segment: u64, batch: Batch, origin: Origin) -> Self {
        let (damaged, unreadable, unproven) = Default::default();
        Self { segment, batch: Arc::new(batch), origin, damaged, unreadable, unproven }
    }

    /// The chunks that a read should try.
    pub fn present(&self) -> IndexSet {
        self.batch.chunks().difference(&self.damaged)
    }

    /// The chunks that may be acknowledged.
    pub fn synced(&self) -> IndexSet {
        match self.origin {
            Origin::Unsynced => IndexSet::EMPTY,
            _ => self.present().difference(&self.unproven),
        }
    }

    /// The chunks with which nothing is known to be wrong.
    pub fn sound(&self) -> IndexSet {
        self.synced().difference(&self.unreadable)
    }

    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.batch, &other.batch)
    }
}

impl Entry {
    pub fn new(commitment: Commitment) -> Self {
        let (parts, claims, uncovered) = Default::default();
        Self { commitment, parts, claims, uncovered, is_deleted: false, reported_in: 0 }
    }

    /// Each key's latest claim comes after its others.
    pub fn all_claims(&self) -> impl Iterator<Item = &StoredClaim> {
        self.uncovered.iter().chain(self.claims.values().map(|stored| &**stored))
    }

    /// Lists a claim, and drops those that the latest of its key makes needless. If it `is_informed`, the protocol
    /// knew them all when it saved this one. Says whether the key had a claim.
    pub fn add_claim(&mut self, mut new: StoredClaim, is_informed: bool) -> bool {
        let key = new.claim.key();
        let Some(latest) = self.claims.get_mut(&key) else {
            self.claims.insert(key, Box::new(new));
            return false;
        };
        // Format 5 saved old claims again, such as pins that got their slots, and did not note that they were old.
        let may_be_longer = latest.stamp.promise.may_be_longer || new.stamp.promise.may_be_longer;
        latest.stamp.promise.may_be_longer = may_be_longer;
        new.stamp.promise.may_be_longer = may_be_longer;
        let order = |it: &StoredClaim| (it.origin == Origin::Saved, it.segment, it.offset);
        let is_later = new.origin == Origin::Saved || order(latest) < order(&new);
        self.uncovered.push(if is_later { std::mem::replace(latest, new) } else { new });
        self.uncovered.retain(|older| {
            let is_covered = latest.origin != Origin::Unsynced && latest.claim.covers(&older.claim);
            // A claim that waits for its slot must get no earlier one than its key has had.
            let is_replaced = is_informed && latest.claim.slot().is_some();
            older.claim.key() != key || !(is_replaced || is_covered)
        });
        self.uncovered.shrink_to_fit();
        true
    }

    /// The union of one set of each part.
    pub fn chunks(&self, of: impl Fn(&Part) -> IndexSet) -> IndexSet {
        let mut all = IndexSet::EMPTY;
        self.parts.iter().for_each(|part| all.add_all(&of(part)));
        all
    }

    pub fn is_whole(&self) -> bool {
        !self.is_deleted && self.chunks(Part::sound).len() >= self.commitment.layout().k()
    }

    /// The chunks whose last read failed and that have no sound copy, by part.
    pub fn unread(&self) -> impl Iterator<Item = (Part, IndexSet)> {
        let sound = self.chunks(Part::sound);
        self.parts.iter().filter_map(move |part| {
            let unread = part.unreadable.difference(&part.damaged).difference(&sound);
            (!unread.is_empty()).then(|| (part.clone(), unread))
        })
    }

    /// The retention and the age of each claim. Those of earlier formats have the `old` one.
    pub fn promises(&self, ages: &mut Ages, old: Promise) -> Vec<(ClaimKey, Promise, Duration)> {
        self.all_claims()
            .map(|it| (it.claim.key(), it.stamp.promise_or(old), ages.age(it.stamp)))
            .collect()
    }

    /// The entry as the protocol is told it, and the chunks that were saved but are damaged or unread.
    pub fn restored(&self, ages: &mut Ages) -> (Restored, IndexSet) {
        let mut chunks = self.chunks(Part::sound);
        let mut unsynced = self.chunks(|part| match part.origin {
            Origin::Unsynced => part.present().difference(&chunks),
            _ => IndexSet::EMPTY,
        });
        // No receipt may depend on a claim that a power cut could take.
        if self.claims.values().any(|stored| stored.origin == Origin::Unsynced) {
            unsynced.add_all(&std::mem::take(&mut chunks));
        }
        let saved = self.chunks(|part| part.batch.chunks().clone());
        let lost = saved.difference(&chunks).difference(&unsynced);
        let aged = self.all_claims().map(|it| (it.claim.clone(), ages.age(it.stamp)));
        let mut claims = Vec::from_iter(aged);
        // Damage has taken the claims, so the chunks get a whole retention.
        if claims.is_empty() {
            claims.push((Claim::Fetched { header: None, slot: None }, Duration::ZERO));
        }
        (Restored { commitment: self.commitment, claims, chunks, unsynced }, lost)
    }
}

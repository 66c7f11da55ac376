//! What the other parts, and clients, may ask of the holdings.

use std::sync::Arc;

use swell_codec::{Commitment, Root};
use swell_types::{
    BlockState, BlockStatus, Certificate, Claim, ClaimKey, Header, IndexSet, Membership, Slot, Time,
};

use super::Holdings;
use super::disk_state::Unread;
use super::writes::Writes;
use crate::cx::Env;
use crate::ledger::Deleted;
use crate::ledger::{Blocks, Entry, Lease};
use crate::view::View;

/// What the ledger knows of one root.
#[derive(Clone, Debug, Default)]
pub struct Facts {
    /// Its commitment, while it has a claim.
    pub commitment: Option<Commitment>,
    /// The latest header whose signer has its slot.
    pub header: Option<Header>,
    /// A certificate, if one is on record.
    pub certificate: Option<Arc<Certificate>>,
    /// The latest slot of any accepted header, superseded or not.
    pub latest_slot: Option<Slot>,
    /// The chunks that can be served: from the disk, or from memory while they wait for it.
    pub readable: u32,
    /// True if the disk may have enough chunks for the verdict, even if it cannot read them now.
    pub may_be_whole: bool,
    /// The verdict that this process has reached: true for available.
    pub is_valid: Option<bool>,
    /// True if every claim on the root has ended, as a tombstone shows.
    pub is_deleted: bool,
}

/// A root's acknowledged chunks.
#[derive(Clone, Debug, Default)]
pub struct Listing {
    /// The latest slot from which they are retained.
    pub slot: Option<Slot>,
    /// Their indexes.
    pub chunks: IndexSet,
    /// True if the node can have acknowledged no others, even on a part of the disk that is unread.
    pub is_complete: bool,
    /// True if its key may have acknowledged others, which a refill or a repair has yet to bring back.
    pub may_have_lost: bool,
}

impl Holdings {
    /// The chunks that can be served, from the disk or from the buffer.
    pub fn servable(&self, root: Root) -> &IndexSet {
        static NONE: IndexSet = IndexSet::EMPTY;
        self.offered.get(&root).map_or(&NONE, |(_, chunks)| chunks)
    }

    pub fn lacks_block(&self, root: Root) -> bool {
        self.ledger.get(root).is_none_or(|entry| self.servable(root).len() < entry.k())
    }

    /// True if chunks of a root wait in memory for the disk.
    pub fn is_buffered(&self, root: Root) -> bool {
        self.buffer.get(root).is_some()
    }

    /// The saves that are under way, and the disk's health.
    pub fn writes(&self) -> &Writes {
        &self.writes
    }

    /// Deletes the claims that have ended, but none of a root that is being saved or `must_wait`.
    pub fn delete_ended(
        &mut self,
        now: Time,
        first_false: Option<Slot>,
        must_wait: impl Fn(Root) -> bool,
    ) -> Vec<Deleted> {
        self.ledger.delete_ended(now, first_false, |root| self.writes.has(root) || must_wait(root))
    }

    /// True if a claim on this root is in force.
    pub fn owes(&self, now: Time, root: Root) -> bool {
        self.ledger.get(root).is_some_and(|entry| entry.is_owed(now, &self.ledger.retention))
    }

    /// What the ledger knows of a root.
    pub fn facts(&self, root: Root, members: &Membership) -> Facts {
        let Some(entry) = self.ledger.get(root) else {
            return self.ledger.tombstones.get(root).map_or_else(Facts::default, |it| Facts {
                latest_slot: it.latest_slot,
                is_valid: it.is_valid,
                is_deleted: true,
                ..Facts::default()
            });
        };
        let (latest_slot, is_valid) = (entry.latest_slot(), entry.is_valid);
        if self.ledger.is_hidden(entry) {
            return Facts { latest_slot, is_valid, is_deleted: true, ..Facts::default() };
        }
        let certificate = entry.lease(ClaimKey::Certified).and_then(|lease| match &lease.claim {
            Claim::Certified { certificate } => Some(certificate.clone()),
            _ => None,
        });
        Facts {
            commitment: Some(entry.commitment),
            header: entry.header(members),
            certificate,
            latest_slot,
            readable: self.servable(root).len(),
            may_be_whole: entry.may_be_whole(),
            is_valid,
            is_deleted: false,
        }
    }

    /// True if this node owes and holds some chunks of a block.
    pub fn holds_part(&self, now: Time, root: Root) -> bool {
        let entry = self.ledger.get(root).filter(|_| self.owes(now, root));
        entry.is_some_and(|entry| !entry.held().is_empty())
    }

    /// True if the disk has lost chunks of a root that this node still owes.
    pub fn has_lost(&self, now: Time, root: Root) -> bool {
        self.ledger.get(root).is_some_and(|entry| entry.has_lost()) && self.owes(now, root)
    }

    /// True if an archive has lost chunks of a root. Its term lasts for as long as the entry, though peers have let the block go.
    pub fn has_lost_archived(&self, root: Root) -> bool {
        self.ledger.is_archive() && self.ledger.get(root).is_some_and(|entry| entry.has_lost())
    }

    /// True if chunks of a root are lost, or readiness waits for some.
    pub fn lacks_owed_chunks(&self, root: Root) -> bool {
        self.ledger.get(root).is_some_and(|entry| entry.has_lost())
            || self.jobs.awaited().any(|it| it == root)
    }

    /// Slots before this one have had the promised time, by this node's own running time.
    pub fn aged_slot(&self, now: Time) -> Slot {
        let retention = &self.ledger.retention;
        match retention.promised().is_zero() {
            true => Slot::MAX,
            false => retention.slot_before(now, retention.promised()).unwrap_or(0),
        }
    }

    /// True if the disk may have custody that could not be read.
    pub fn is_unread(&self) -> bool {
        self.unread == Unread::Yes
    }

    /// A root's acknowledged chunks. `None` means "ask again". With `is_unconfirmed`, the node has had the root only
    /// since its drain began.
    pub fn listing(
        &self,
        now: Time,
        root: Root,
        is_unconfirmed: bool,
        view: &View,
        members: &Membership,
    ) -> Option<Listing> {
        let nothing = Listing { is_complete: !self.is_unread(), ..Listing::default() };
        let entry = self.ledger.get(root).filter(|entry| !self.ledger.is_hidden(entry));
        // A follower's drain leaves out all but its pins.
        let is_unconfirmed = members.me().is_some() && is_unconfirmed;
        let Some(entry) = entry.filter(|_| !is_unconfirmed) else {
            return Some(nothing);
        };
        if entry.has_unsynced() {
            return None;
        }
        let first_listed = members.calendar().oldest_listed(
            members.expiry_slot(view.least.unwrap_or(Slot::MAX).min(members.slot())),
        );
        let is_expired = |lease: &Lease| {
            lease.claim.signed().is_some() && lease.owed_slot() < Some(first_listed)
        };
        let retention = &self.ledger.retention;
        if self.ledger.is_archive() {
            // An archive's term lasts until the ledger deletes the entry.
        } else if !entry.is_owed(now, retention) {
            return Some(nothing);
        } else if members.follows_clock()
            && entry.latest().all(is_expired)
            && !retention.has_leapt(now, members.slot_duration())
        {
            // The clock may have been wrong since the start, which only a block of this process rules out.
            let is_new = entry.saves() > 0;
            return is_new.then_some(nothing);
        }
        let stored = if members.follows_clock() { 0 } else { self.reached.highest() };
        let known = self.ledger.retention.slot().max(stored);
        let slot = entry.latest().filter_map(|lease| lease.listed_slot(known)).max();
        let mut most = IndexSet::from(0..entry.k());
        for epoch in members.epochs().iter().filter(|_| self.is_unread()) {
            most.add_all(&members.duty(epoch.first_slot(), entry.commitment.layout()));
        }
        Some(Listing {
            slot: slot.or(entry.header(members).map(|header| header.slot)),
            chunks: entry.held().clone(),
            is_complete: !entry.has_unreadable()
                && (!self.is_unread() || most.is_subset(entry.held())),
            may_have_lost: false,
        })
    }

    /// The retained blocks, newest first: all, or those of one root or slot. `sent_bytes` is left at zero.
    pub fn blocks(
        &self,
        root: Option<Root>,
        slot: Option<Slot>,
        most: usize,
        members: &Membership,
    ) -> Vec<(Option<Header>, BlockStatus)> {
        let first_owed = self.ledger.list(Blocks::Served).items(0).next().map(|it| it.slot);
        let first = self.ledger.retention.oldest().min(first_owed.unwrap_or(Slot::MAX));
        let first = if root.is_some() { 0 } else { first };
        let mut slots = slot.map_or(first..Slot::MAX, |slot| slot..slot.saturating_add(1));
        if let Some(root) = root {
            let own = self.ledger.get(root).map_or(0..0, Entry::slots);
            slots = slots.start.max(own.start)..slots.end.min(own.end);
        }
        let claims = self.ledger.undated().chain(self.ledger.in_slots(slots).rev());
        let claims = claims.filter(|(it, _)| root.is_none_or(|root| it.commitment.root() == root));
        let rows = claims.filter_map(|(entry, lease)| {
            // A root with no accepted header has one row, at the claim that comes first.
            let is_first = || entry.latest().next().is_some_and(|it| it.claim == lease.claim);
            match lease.claim {
                _ if self.ledger.is_hidden(entry) => None,
                Claim::Published { header } => Some((Some(header), row(entry, Some(header)))),
                Claim::Copied { header, .. } if lease.header(members).is_some() => {
                    let key = ClaimKey::Published(header.slot, header.proposer);
                    entry.lease(key).is_none().then(|| (Some(header), row(entry, Some(header))))
                }
                _ => (slot.is_none() && is_first()).then(|| (None, row(entry, None))),
            }
        });
        rows.take(most).collect()
    }

    /// The value of [`Local::lasting`](crate::view::Local::lasting).
    pub fn lasting_slot(&self, cx: &Env) -> Slot {
        let retention = &self.ledger.retention;
        match cx.config.slots_follow_clock {
            true => Slot::MAX,
            false => retention.slot_before(cx.now, retention.kept()).unwrap_or(0),
        }
    }
}

fn row(entry: &Entry, header: Option<Header>) -> BlockStatus {
    BlockStatus {
        slot: header.map(|header| header.slot),
        proposer: header.map(|header| header.proposer),
        root: entry.commitment.root(),
        block_bytes: entry.commitment.layout().block_bytes(),
        state: match entry.is_valid {
            Some(true) => BlockState::Available,
            Some(false) => BlockState::Invalid,
            None if entry.held().len() >= entry.k() => BlockState::Archived,
            None => BlockState::Announced,
        },
        verdict_ms: entry.is_valid.map(|_| entry.timing.verdict.as_secs_f64() * 1e3),
        custody_chunks: entry.held().len(),
        sent_bytes: 0,
    }
}

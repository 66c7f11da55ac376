//! The records that this node keeps of other validators' pins.
//!
//! A record comes from its owner over an authenticated link, so the keeper checks nothing. The disk has a log
//! of them, which is replaced when most of it is out of date.

use std::collections::BTreeMap;
use std::time::Duration;

use swell_codec::Root;
use swell_types::{BlockId, Membership, PinRecord, PublicKey, Slot, Term, Time};

use super::place;
use crate::DiskJob;
use crate::ledger::Retention;

/// With so many records in all, the owner that has the most loses its oldest.
const MAX_RECORDS: usize = 1 << 17;
/// The log is replaced this often in a retention, which brings the times in it up to date.
const REWRITES_PER_RETENTION: u32 = 16;

#[derive(Clone, Debug)]
struct Kept {
    record: PinRecord,
    /// The record's slot, or else the latest that this node knew of when the record came.
    slot: Slot,
    owed_until: Time,
}

impl Kept {
    fn at(&self, now: Time) -> PinRecord {
        let left_ms = (self.owed_until - now).as_millis() as u64;
        PinRecord { term: Term { left_ms, ..self.record.term }, ..self.record }
    }
}

#[derive(Clone, Debug, Default)]
struct Owner {
    records: BTreeMap<Root, Kept>,
    /// The owner's session, and the number up to which all of its records have come.
    received: (u32, u64),
}

#[derive(Clone, Debug, Default)]
pub struct Records {
    owners: BTreeMap<PublicKey, Owner>,
    count: usize,
    latest_slot: Slot,
    rewrite_at: Option<Time>,
    /// The records that were appended since the log was last replaced.
    appended: usize,
}

impl Records {
    /// Keeps a record. `reached` is the latest slot that the chain is known to have reached.
    pub fn insert(
        &mut self,
        now: Time,
        (owner, record): (PublicKey, PinRecord),
        reached: Slot,
        retention: &Retention,
    ) {
        let left = match record.term.slot {
            Some(_) => Duration::from_millis(record.term.left_ms).min(retention.promised()),
            None => retention.kept(),
        };
        let new =
            Kept { record, slot: record.term.slot.unwrap_or(reached), owed_until: now + left };
        let records = &mut self.owners.entry(owner).or_default().records;
        let kept = records.entry(record.commitment.root()).or_insert_with(|| {
            self.count += 1;
            new.clone()
        });
        kept.owed_until = kept.owed_until.max(new.owed_until);
        // An owner that runs on an old backup must not shorten its later pin.
        if kept.record.term.slot.zip(record.term.slot).is_none_or(|(old, new)| old <= new) {
            (kept.record, kept.slot) = (record, new.slot);
        }
        self.latest_slot = self.latest_slot.max(new.slot);
        self.appended += 1;
        self.rewrite_by(now + retention.kept() / REWRITES_PER_RETENTION);
        if self.count > MAX_RECORDS {
            self.evict();
        }
    }

    /// Drops the oldest eighth of the records of the owner that has the most.
    fn evict(&mut self) {
        let owners = self.owners.values_mut();
        let Some(owner) = owners.max_by_key(|owner| owner.records.len()) else { return };
        let mut by_age = Vec::from_iter(owner.records.iter().map(|(&root, it)| (it.slot, root)));
        by_age.sort_unstable();
        for (_, root) in &by_age[..by_age.len().div_ceil(8)] {
            owner.records.remove(root);
            self.count -= 1;
        }
    }

    /// Notes that the owner's numbers from `after` to `upto` have come, and gives the number to acknowledge.
    pub fn on_numbers(&mut self, owner: PublicKey, session: u32, after: u64, upto: u64) -> u64 {
        let received = &mut self.owners.entry(owner).or_default().received;
        let known = if received.0 == session { received.1 } else { 0 };
        *received = (session, if after <= known { known.max(upto) } else { known });
        received.1
    }

    /// The places of an owner's records that are still in force.
    pub fn list(&self, now: Time, owner: PublicKey, retention: &Retention) -> Vec<BlockId> {
        let all = self.owners.get(&owner).into_iter().flat_map(|owner| owner.records.values());
        let owed = all.filter(|kept| retention.is_owed(now, Some(kept.slot), kept.owed_until));
        owed.map(|kept| place(&kept.record)).collect()
    }

    pub fn get(&self, now: Time, owner: PublicKey, root: Root) -> Option<PinRecord> {
        Some(self.owners.get(&owner)?.records.get(&root)?.at(now))
    }

    /// The latest slot of any record.
    pub fn latest_slot(&self) -> Slot {
        self.latest_slot
    }

    /// Has no record last beyond this slot's retention, since later slots are false.
    pub fn limit_slots(&mut self, last: Slot) {
        let all = self.owners.values_mut().flat_map(|owner| owner.records.values_mut());
        all.for_each(|kept| kept.slot = kept.slot.min(last));
        self.latest_slot = self.latest_slot.min(last);
    }

    /// Has the log replaced at this time at the latest, if there are records.
    pub fn rewrite_by(&mut self, at: Time) {
        if self.count > 0 {
            self.rewrite_at = Some(self.rewrite_at.unwrap_or(Time::NEVER).min(at));
        }
    }

    /// If the log is due to be replaced, drops the records that have ended and gives the job for the disk.
    pub fn compact(
        &mut self,
        now: Time,
        retention: &Retention,
        members: &Membership,
    ) -> Option<DiskJob> {
        if now < self.rewrite_at? && self.appended <= 2 * MAX_RECORDS {
            return None;
        }
        let first_false = retention.first_false_slot().unwrap_or(Slot::MAX);
        let has_ended = |kept: &Kept| {
            retention.has_ended(now, kept.slot, kept.owed_until)
                || (kept.slot >= first_false && now >= kept.owed_until)
        };
        let mut records = Vec::new();
        self.owners.retain(|&key, owner| {
            owner.records.retain(|_, kept| !has_ended(kept));
            records.extend(owner.records.values().map(|kept| (key, kept.at(now))));
            // Without its numbers, an owner's next record would look like a gap.
            !owner.records.is_empty() || members.find(&key).is_some()
        });
        (self.count, self.appended, self.rewrite_at) = (records.len(), 0, None);
        self.rewrite_by(now + retention.kept() / REWRITES_PER_RETENTION);
        Some(DiskJob::Pins { records, is_all: true })
    }
}

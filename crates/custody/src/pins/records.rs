//! The records that this node keeps of other validators' pins.
//!
//! A record comes from its owner over an authenticated link, so the keeper checks nothing. The disk has a log
//! of them, which is replaced when most of it is out of date.

use std::collections::BTreeMap;

use swell_codec::Root;
use swell_types::wire::repair::Slots;
use swell_types::{Membership, PinRecord, PublicKey, Slot, Term, Time};

use super::followers::is_followers;
use super::record::place;
use crate::DiskJob;
use crate::holdings::MAX_SUPPLIED;
use crate::ledger::{Digests, Left, Retention, in_turn};

/// With so many records in all, an owner gets room only for its [share](Records::has_room).
const MAX_RECORDS: usize = 1 << 17;
/// All followers together have room for so many more, and each for all the supplies that it can have.
const MAX_OF_FOLLOWERS: usize = 1 << 16;
const MAX_OF_FOLLOWER: usize = 2 * MAX_SUPPLIED as usize;
/// So many records are checked in each tick, in turn, for whether they are still in force.
const CHECKS_PER_TICK: usize = 2048;
/// The log is replaced this often in a retention, which brings the times in it up to date.
const REWRITES_PER_RETENTION: u32 = 16;
/// Added on the disk to the `left_ms` of a record that is [witnessed](Kept::is_witnessed).
const WITNESSED: u64 = 1 << 48;

#[derive(Clone, Debug)]
struct Kept {
    record: PinRecord,
    /// The record's slot, or else the latest that this node knew of when the record came.
    slot: Slot,
    /// By so many slots the record's retention exceeds the present one.
    extra_slots: u64,
    /// True if this node or an honest peer had as long a retention when such a record came, so that it is no liar's invention.
    is_witnessed: bool,
    owed_until: Time,
}

impl Kept {
    fn owed_slot(&self) -> Slot {
        self.slot.saturating_add(self.extra_slots)
    }

    /// The slots in which the pin is kept.
    fn lifetime(&self, retention: &Retention) -> Slots {
        let calendar = retention.calendar();
        Slots { start: self.slot, end: calendar.after(self.owed_slot(), calendar.kept() + 1) }
    }

    fn is_prolonged(&self) -> bool {
        self.is_witnessed && self.extra_slots > 0
    }

    fn is_in_force(&self, now: Time, retention: &Retention) -> bool {
        retention.is_owed(now, Some(self.owed_slot()), self.owed_until)
    }

    fn at(&self, now: Time) -> PinRecord {
        let left_ms = Left { time: self.owed_until - now, ..Left::of(self.record.term) }.to_ms();
        PinRecord { term: Term { left_ms, ..self.record.term }, ..self.record }
    }
}

#[derive(Clone, Debug, Default)]
struct Owner {
    records: BTreeMap<Root, Kept>,
    /// The places of the records that are in force.
    list: Digests,
    last_checked: Option<Root>,
    /// The owner's session, and the number up to which all of its records have come.
    received: (u32, u64),
    /// True for a follower that is linked.
    is_linked: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Records {
    owners: BTreeMap<PublicKey, Owner>,
    count: usize,
    /// So many of those are followers'.
    of_followers: usize,
    latest_slot: Slot,
    /// The value of [`prolonged`](Self::prolonged), unless it may have changed.
    prolonged: Option<Slots>,
    rewrite_at: Option<Time>,
    /// The records that were appended since the log was last replaced.
    appended: usize,
    /// True while the disk may have records that could not be read.
    pub is_unread: bool,
}

fn with_mark(mut record: PinRecord, is_witnessed: bool) -> PinRecord {
    record.term.left_ms = Left::of(record.term).to_ms() + WITNESSED * u64::from(is_witnessed);
    record
}

impl Records {
    /// A record that has just come, as it is inserted and stored.
    pub fn to_keep(record: PinRecord, retention: &Retention) -> PinRecord {
        with_mark(record, !retention.is_outlasted_by(Left::of(record.term)))
    }

    /// An honest peer has witnessed records that last through these slots. Those within them ask for no more.
    pub fn witness(&mut self, now: Time, slots: Slots, retention: &Retention) {
        let owners = self.owners.iter_mut().filter(|it| !is_followers(*it.0));
        let all = owners.flat_map(|(_, owner)| owner.records.values_mut());
        let mut has_changed = false;
        for kept in all.filter(|it| !it.is_witnessed && slots.join(it.lifetime(retention)) == slots)
        {
            (kept.is_witnessed, has_changed) = (true, true);
        }
        if has_changed {
            self.prolonged = None;
            self.rewrite_by(now);
        }
    }

    /// The slots through which the witnessed records from a longer retention last. Those that begin after the first
    /// has ended are left out until then, since a false slot must not join the two.
    pub fn prolonged(&mut self, retention: &Retention) -> Slots {
        *self.prolonged.get_or_insert_with(|| {
            let all = self.owners.values().flat_map(|owner| owner.records.values());
            let lifetimes =
                all.filter(|kept| kept.is_prolonged()).map(|kept| kept.lifetime(retention));
            let first = lifetimes.clone().min_by_key(|it| it.start).unwrap_or(Slots::NONE);
            lifetimes.filter(|it| it.meets(first)).fold(first, Slots::join)
        })
    }

    /// Keeps a record. `reached` is the latest slot that the chain is known to have reached.
    pub fn insert(
        &mut self,
        now: Time,
        (owner, mut record): (PublicKey, PinRecord),
        reached: Slot,
        retention: &Retention,
    ) {
        let is_witnessed = record.term.left_ms / WITNESSED == 1;
        record.term.left_ms -= WITNESSED * u64::from(is_witnessed);
        let left = Left::of(retention.bound(record.term));
        let time = match record.term.slot {
            Some(_) if left.is_stated() => left.time,
            Some(_) => left.time.min(retention.promised()),
            None if left.is_stated() => left.time.max(retention.kept()),
            None => retention.kept(),
        };
        let (slot, extra_slots) =
            (record.term.slot.unwrap_or(reached), retention.extra_slots(left));
        let new = Kept { record, slot, extra_slots, is_witnessed, owed_until: now + time };
        let Owner { records, list, .. } = self.owners.entry(owner).or_default();
        let kept = records.entry(record.commitment.root()).or_insert_with(|| {
            self.count += 1;
            self.of_followers += usize::from(is_followers(owner));
            new.clone()
        });
        kept.owed_until = kept.owed_until.max(new.owed_until);
        // An owner that runs on an old backup must not shorten its later pin.
        if kept.record.term.slot.and(record.term.slot).is_none()
            || kept.owed_slot() <= new.owed_slot()
        {
            list.set(place(&kept.record), false);
            let is_witnessed =
                is_witnessed || (kept.is_witnessed && kept.owed_slot() == new.owed_slot());
            *kept = Kept { is_witnessed, owed_until: kept.owed_until, ..new };
        }
        // A follower's record must keep no leaver admitted.
        kept.is_witnessed &= !is_followers(owner);
        self.prolonged.take_if(|_| kept.is_prolonged());
        list.set(place(&kept.record), kept.is_in_force(now, retention));
        self.latest_slot = self.latest_slot.max(slot);
        self.appended += 1;
        self.rewrite_by(now + retention.kept() / REWRITES_PER_RETENTION);
    }

    /// True if an owner may add records. None is ever dropped for room, since its owner relies on it. The share of
    /// each of so many `owners` grows with this node's own `claims`, since a chain may supply every block.
    pub fn has_room(&self, owner: PublicKey, owners: usize, claims: usize) -> bool {
        let own = self.owners.get(&owner).map_or(0, |owner| owner.records.len());
        self.count - self.of_followers < MAX_RECORDS || own < MAX_RECORDS / owners.max(1) + claims
    }

    pub fn has_room_for_follower(&self, owner: PublicKey) -> bool {
        let own = self.owners.get(&owner).map_or(0, |owner| owner.records.len());
        self.of_followers < MAX_OF_FOLLOWERS && own < MAX_OF_FOLLOWER
    }

    /// A follower has linked or gone. Says whether it has records. Without any, its numbers last as long as its link.
    pub fn set_linked(&mut self, owner: PublicKey, is_linked: bool) -> bool {
        let known = self.owners.entry(owner).or_default();
        known.is_linked = is_linked;
        let has_records = !known.records.is_empty();
        if !has_records && !is_linked {
            self.owners.remove(&owner);
        }
        has_records
    }

    /// Notes that the owner's numbers from `after` to `upto` have come, and gives the number to acknowledge.
    pub fn on_numbers(&mut self, owner: PublicKey, session: u32, after: u64, upto: u64) -> u64 {
        let received = &mut self.owners.entry(owner).or_default().received;
        let known = if received.0 == session { received.1 } else { 0 };
        *received = (session, if after <= known { known.max(upto) } else { known });
        received.1
    }

    /// The places of an owner's records that are still in force.
    pub fn list(&self, owner: PublicKey) -> Option<&Digests> {
        Some(&self.owners.get(&owner)?.list)
    }

    /// Brings a part of each owner's list up to date.
    pub fn relist(&mut self, now: Time, retention: &Retention) {
        let ticks = self.count.div_ceil(CHECKS_PER_TICK).max(1);
        for Owner { records, list, last_checked, .. } in self.owners.values_mut() {
            for root in in_turn(records, *last_checked).take(records.len().div_ceil(ticks)) {
                *last_checked = Some(root);
                list.set(place(&records[&root].record), records[&root].is_in_force(now, retention));
            }
        }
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
        (self.latest_slot, self.prolonged) = (self.latest_slot.min(last), None);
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
            retention.has_ended(now, kept.owed_slot(), kept.owed_until)
                || (kept.slot >= first_false && now >= kept.owed_until)
        };
        let mut records = Vec::new();
        self.owners.retain(|&key, owner| {
            for (_, kept) in owner.records.extract_if(.., |_, kept| has_ended(kept)) {
                owner.list.set(place(&kept.record), false);
            }
            records.extend(
                owner
                    .records
                    .values()
                    .map(|kept| (key, with_mark(kept.at(now), kept.is_witnessed))),
            );
            // Without its numbers, an owner's next record would look like a gap.
            !owner.records.is_empty() || owner.is_linked || members.find(&key).is_some()
        });
        self.prolonged = None;
        self.of_followers = records.iter().filter(|it| is_followers(it.0)).count();
        (self.count, self.appended, self.rewrite_at) = (records.len(), 0, None);
        self.rewrite_by(now + retention.kept() / REWRITES_PER_RETENTION);
        Some(DiskJob::Pins { records, is_all: true })
    }
}

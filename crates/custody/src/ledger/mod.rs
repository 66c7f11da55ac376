//! The ledger: one entry for each root, with the chunks that are held and the claims that keep them.
//!
//! A claim begins in memory, and is saved with the root's first chunks. The ledger changes its record of the
//! disk only on the disk's news. [`Ledger::delete_ended`] is the only function that deletes.
//!
//! A ledger may have a million claims, so nothing that recurs reads them all. A claim is looked at when its slot
//! expires, and then again at each time at which it can end.

mod archive;
mod digests;
mod entry;
mod lists;
mod promises;
mod retention;
mod tombstones;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;
use std::time::Duration;

use swell_codec::{Commitment, Root};
use swell_types::{Claim, ClaimKey, Header, IndexSet, PublicKey, Restored, Slot, Time};

pub use self::digests::Digests;
pub use self::entry::{Entry, Lease, OnDisk, PINS};
pub use self::lists::Blocks;
use self::lists::Lists;
pub use self::promises::{Left, plain};
pub use self::retention::Retention;
pub use self::tombstones::{Tombstone, Tombstones};
use crate::view::View;

/// The store takes 1,000 claims in one save, and a supply adds its pin.
const MAX_CLAIMS_PER_SAVE: usize = 999;
/// A claim that has ended, and waits for a save, is looked at this often.
const LOOK_AGAIN: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct Ledger {
    pub retention: Retention,
    pub tombstones: Tombstones,
    /// They are boxed, since the map's nodes are half empty.
    entries: BTreeMap<Root, Box<Entry>>,
    /// Every claim by its slot. Those with no slot come first.
    by_slot: BTreeSet<(Option<Slot>, ClaimKey, Root)>,
    /// Those of them whose signed header is not accepted.
    unaccepted: BTreeSet<(Option<Slot>, ClaimKey, Root)>,
    /// The claims of expired slots, by the time at which each is next looked at.
    by_time: BTreeSet<(Time, ClaimKey, Root)>,
    lists: Lists,
    /// Each value of [`Lease::extra_slots`] that a claim has had.
    extra_slots: BTreeSet<u64>,
    /// The number of claims that are [outlasting](Lease::is_outlasting).
    outlasting: usize,
    /// The lists have what was owed at this time.
    swept_at: Time,
}

/// What [`Ledger::delete_ended`] has done to one root.
pub struct Deleted {
    pub commitment: Commitment,
    /// The ended claims that the disk has.
    pub on_disk: Vec<ClaimKey>,
}

fn first_in(slot: Option<Slot>) -> (Option<Slot>, ClaimKey, Root) {
    (slot, ClaimKey::Published(0, PublicKey([0; 32])), Root::from_bytes([0; 32]))
}

/// A map's roots after `last`, and then the others.
pub fn in_turn<T>(map: &BTreeMap<Root, T>, last: Option<Root>) -> impl Iterator<Item = Root> {
    let later = map.range((last.map_or(Unbounded, Excluded), Unbounded));
    later.chain(map).map(|(&root, _)| root).take(map.len())
}

impl Ledger {
    pub fn new(retention: Retention) -> Self {
        let (tombstones, entries, by_slot, by_time, lists, swept_at) = Default::default();
        Self {
            retention,
            tombstones,
            entries,
            by_slot,
            unaccepted: BTreeSet::new(),
            by_time,
            lists,
            extra_slots: BTreeSet::new(),
            outlasting: 0,
            swept_at,
        }
    }

    pub fn get(&self, root: Root) -> Option<&Entry> {
        self.entries.get(&root).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, root: Root) -> Option<&mut Entry> {
        self.entries.get_mut(&root).map(Box::as_mut)
    }

    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values().map(Box::as_ref)
    }

    /// The roots after `root`, and then the others.
    pub fn roots_after(&self, root: Option<Root>) -> impl Iterator<Item = Root> {
        in_turn(&self.entries, root)
    }

    /// The entries whose roots begin with these bytes.
    pub fn with_prefix(&self, prefix: [u8; 8]) -> impl Iterator<Item = &Entry> {
        let filled =
            |byte| Root::from_bytes(std::array::from_fn(|at| *prefix.get(at).unwrap_or(&byte)));
        self.entries.range(filled(0)..=filled(u8::MAX)).map(|(_, entry)| &**entry)
    }

    pub fn claim_count(&self) -> usize {
        self.by_slot.len()
    }

    /// The claims that take the ledger's room. Each longer term has a bound of its own.
    pub fn used_room(&self) -> usize {
        self.by_slot.len() - self.outlasting
    }

    fn between(
        &self,
        slots: Range<Option<Slot>>,
    ) -> impl DoubleEndedIterator<Item = (&Entry, &Lease)> {
        let keys = self.by_slot.range(first_in(slots.start)..first_in(slots.end.max(slots.start)));
        keys.map(|(_, key, root)| (&*self.entries[root], key))
            .map(|(it, key)| (it, &*it.leases[key]))
    }

    /// The claims of these slots, sorted by slot.
    pub fn in_slots(
        &self,
        slots: Range<Slot>,
    ) -> impl DoubleEndedIterator<Item = (&Entry, &Lease)> {
        self.between(Some(slots.start)..Some(slots.end))
    }

    /// The headers in these slots under which a block is kept, and that are not accepted.
    pub fn unaccepted(&self, slots: Range<Slot>) -> impl Iterator<Item = &Header> {
        let [start, end] = [slots.start, slots.end.max(slots.start)].map(|it| first_in(Some(it)));
        let keys = self.unaccepted.range(start..end);
        keys.filter_map(|(_, key, root)| self.entries[root].leases[key].claim.signed())
    }

    /// The accepted headers that one key has signed for one slot.
    pub fn headers_of(&self, slot: Slot, proposer: PublicKey) -> Vec<Header> {
        let key = ClaimKey::Published(slot, proposer);
        let edge = |byte| (Some(slot), key, Root::from_bytes([byte; 32]));
        let roots = self.by_slot.range(edge(0)..=edge(u8::MAX)).map(|(.., root)| root);
        roots.filter_map(|root| self.entries[root].leases[&key].claim.header()).copied().collect()
    }

    /// The claims that have no slot yet.
    pub fn undated(&self) -> impl Iterator<Item = (&Entry, &Lease)> {
        self.between(None..Some(0))
    }

    /// While some claim has no slot, the time at or after which a poll must be asked to give it one.
    pub fn awaits_poll(&self) -> Option<Time> {
        self.undated().map(|(_, lease)| lease.since).min()
    }

    /// True if only slots count and a jump has expired the root. Its files stay, in case the jump is undone.
    pub fn is_hidden(&self, entry: &Entry) -> bool {
        let oldest = self.retention.oldest();
        let has_expired = |lease: &Lease| {
            lease.claim.signed().is_some()
                && lease.owed_slot() < Some(oldest)
                && !(lease.is_prolonged && self.swept_at < lease.owed_until)
        };
        self.retention.promised().is_zero() && !self.is_archive() && entry.latest().all(has_expired)
    }

    /// True at a follower that keeps blocks for longer than the network does.
    pub fn is_archive(&self) -> bool {
        self.retention.archive.is_on()
    }

    /// True if a follower's own retention still has this slot, and its archive had begun by then.
    pub fn is_archived(&self, slot: Slot) -> bool {
        let archive = &self.retention.archive;
        let has_slots = slot >= archive.oldest_for_clients();
        let mut earlier = self.in_slots(0..slot.saturating_add(1));
        archive.is_on()
            && earlier.any(|(_, lease)| {
                lease.claim.header().is_some()
                    && (has_slots || self.swept_at < archive.time_ends_at(lease.age))
            })
    }

    /// The first slot of which an archive has a claim.
    pub fn first_archived(&self) -> Option<Slot> {
        self.in_slots(0..Slot::MAX).next().filter(|_| self.is_archive())?.1.claim.slot()
    }

    /// Adds a claim, in place of the one with the same key. It has yet to be saved.
    pub fn claim(&mut self, now: Time, commitment: Commitment, claim: Claim) {
        let mut lease = Lease::new(now, claim, Duration::ZERO, &self.retention);
        if self.retention.follows_clock && matches!(lease.claim, Claim::Published { .. }) {
            // Nothing is promised before the first save, and a clock's slots already stand for the time.
            lease.owed_until = now;
        }
        self.insert(commitment, lease);
    }

    /// Adds a claim for the sake of its header. It makes no chunk owed.
    pub fn claim_header(&mut self, now: Time, commitment: Commitment, claim: Claim) {
        let lease = Lease::new(now, claim, Duration::ZERO, &self.retention);
        self.insert(commitment, Lease { is_header_only: true, ..lease });
    }

    /// Every change of a claim comes through here, and none shortens its term.
    fn insert(&mut self, commitment: Commitment, mut lease: Lease) {
        let (root, key) = (commitment.root(), lease.claim.key());
        if let Some(replaced) = self.remove(root, key) {
            let (saved, least) = (lease.saved_slot(), lease.claim.least_slot());
            lease.cover(&replaced);
            if saved.is_none() || lease.claim.least_slot() != least {
                lease.on_disk =
                    saved.or(replaced.saved_slot()).map_or(OnDisk::Absent, OnDisk::Stale);
            }
        }
        lease.is_outlasting = false;
        self.extra_slots.extend(Some(lease.extra_slots).filter(|&extra| extra > 0));
        let (claim, is_far, is_prolonged) = (lease.claim.clone(), lease.is_far, lease.is_prolonged);
        let entry = self.entries.entry(root).or_insert_with(|| {
            Box::new(Entry::new(commitment, self.tombstones.get(root).and_then(|it| it.is_valid)))
        });
        entry.unsaved.extend((lease.on_disk != OnDisk::Synced).then_some(key));
        entry.leases.insert(key, Box::new(lease));
        self.by_slot.insert((claim.slot(), key, root));
        if claim.signed().is_some() && claim.header().is_none() {
            self.unaccepted.insert((claim.slot(), key, root));
        }
        let edge = self.retention.oldest().max(self.retention.oldest_owed());
        let has_expired = is_far || claim.slot().is_some_and(|slot| slot < edge);
        // The retention under which a prolonged claim is listed changes when its time ends.
        self.look_at(root, key, (has_expired || is_prolonged).then_some(Time::ZERO));
        self.relist(root, &claim);
    }

    /// Takes a claim out of its entry and the indexes. The caller must see to the lists.
    fn remove(&mut self, root: Root, key: ClaimKey) -> Option<Box<Lease>> {
        self.look_at(root, key, None);
        let entry = self.entries.get_mut(&root)?;
        if entry.unsaved.remove(&key) && entry.unsaved.is_empty() {
            // An emptied set would keep its node.
            entry.unsaved = BTreeSet::new();
        }
        entry.leases.remove(&key).inspect(|it| {
            self.by_slot.remove(&(it.claim.slot(), key, root));
            self.unaccepted.remove(&(it.claim.slot(), key, root));
            self.outlasting -= usize::from(it.is_outlasting);
        })
    }

    /// Sets the time at which a claim is next looked at.
    fn look_at(&mut self, root: Root, key: ClaimKey, at: Option<Time>) {
        if let Some(lease) = self.entries.get_mut(&root).and_then(|it| it.leases.get_mut(&key)) {
            if let Some(earlier) = std::mem::replace(&mut lease.due_at, at) {
                self.by_time.remove(&(earlier, key, root));
            }
            self.by_time.extend(at.map(|at| (at, key, root)));
        }
    }

    /// Has the next [`delete_ended`](Self::delete_ended) look at the claims of these slots.
    pub fn look_at_slots(&mut self, slots: Range<Slot>) {
        let claims =
            self.in_slots(slots).map(|(entry, it)| (entry.commitment.root(), it.claim.key()));
        for (root, key) in Vec::from_iter(claims) {
            self.look_at(root, key, Some(Time::ZERO));
        }
    }

    /// Moves to a slot that is not a guess. [`delete_ended`](Self::delete_ended) must follow.
    pub fn on_slot(&mut self, now: Time, slot: Slot, view: &View) {
        let edges = |retention: &Retention| [retention.oldest(), retention.oldest_owed()];
        let (before, archived) = (edges(&self.retention), self.retention.archive.oldest());
        self.retention.on_slot(now, slot, view);
        if self.is_archive() {
            self.look_at_slots(archived..self.retention.archive.oldest());
        }
        for (old, new) in before.into_iter().zip(edges(&self.retention)) {
            for extra in self.extra_slots.clone().into_iter().chain([0]) {
                let [old, new] = [old, new].map(|edge| edge.saturating_sub(extra));
                self.look_at_slots(old.min(new)..old.max(new));
            }
        }
    }

    /// Sets the slot of a claim that has none from a signature.
    pub fn set_slot(&mut self, now: Time, root: Root, key: ClaimKey, to: Option<Slot>) {
        let Some(entry) = self.entries.get(&root) else { return };
        let Some(mut lease) = entry.lease(key).cloned() else { return };
        if let Claim::Pinned { slot, .. }
        | Claim::Fetched { slot, .. }
        | Claim::Adopted { slot, .. } = &mut lease.claim
        {
            *slot = to;
            let since = if to.is_none() { now } else { lease.since };
            let floor = lease.claim.least_slot();
            self.insert(entry.commitment, Lease { on_disk: OnDisk::Absent, since, floor, ..lease });
        }
    }

    /// Has a claim wait for a slot again, since its own is proven false. Nothing else lowers a slot.
    pub fn drop_false_slot(&mut self, now: Time, root: Root, key: ClaimKey) {
        self.set_slot(now, root, key, None);
        if let Some(lease) = self.entries.get_mut(&root).and_then(|it| it.leases.get_mut(&key)) {
            lease.floor = 0;
            if let Claim::Pinned { floor, .. } = &mut lease.claim {
                *floor = 0;
            }
        }
    }

    /// Has a claim end with its running time, since the chain is nowhere near its slot.
    pub fn distrust_slot(&mut self, root: Root, key: ClaimKey) {
        let Some(entry) = self.entries.get(&root) else { return };
        if let Some(lease) = entry.lease(key).filter(|lease| !lease.is_far).cloned() {
            self.insert(entry.commitment, Lease { is_far: true, ..lease });
        }
    }

    /// The claims that the next save of a root must write.
    pub fn claims_to_save(&mut self, now: Time, root: Root) -> Vec<Claim> {
        let Some(entry) = self.entries.get_mut(&root) else { return Vec::new() };
        let mut claims = Vec::new();
        for key in entry.unsaved.iter().rev().take(MAX_CLAIMS_PER_SAVE) {
            let lease = entry.leases.get_mut(key).expect("an unsaved claim has a lease");
            // A save sets the stored age to zero, so an inherited term must lose the time that has passed.
            let time = lease.owed_until - now;
            if let Claim::Copied { left_ms, .. } | Claim::Adopted { left_ms, .. } = &mut lease.claim
            {
                *left_ms = Left { time, ..Left::from_ms(*left_ms) }.to_ms();
            }
            claims.push(lease.claim.clone());
        }
        claims
    }

    /// The disk has synced these claims and chunks.
    pub fn on_saved(&mut self, now: Time, root: Root, claims: &[Claim], chunks: &IndexSet) {
        let Some(entry) = self.entries.get_mut(&root) else { return };
        entry.saves += u32::from(!chunks.is_subset(&entry.held));
        entry.held.add_all(chunks);
        entry.unsynced = entry.unsynced.difference(chunks);
        entry.lost = entry.lost.difference(chunks);
        let commitment = entry.commitment;
        for claim in claims {
            let Some(lease) = self.entries[&root].lease(claim.key()) else { continue };
            let lease = if lease.claim == *claim {
                let fresh = Lease::new(now, claim.clone(), Duration::ZERO, &self.retention);
                Lease { on_disk: OnDisk::Synced, since: lease.since, ..fresh }
            } else {
                Lease { on_disk: OnDisk::Stale(claim.slot()), ..lease.clone() }
            };
            self.insert(commitment, lease);
        }
    }

    /// Adds what the disk has of a root. An older copy of a directory shortens no claim.
    pub fn on_restored(&mut self, now: Time, restored: Restored) {
        let Restored { commitment, claims, chunks, unsynced } = restored;

        let end = |lease: &Lease| lease.claim.slot().unwrap_or(Slot::MAX);
        for (claim, age) in claims {
            let stale = OnDisk::Stale(claim.slot());
            let on_disk = if unsynced.is_empty() { OnDisk::Synced } else { stale };
            let read = Lease { on_disk, ..Lease::new(now, claim, age, &self.retention) };
            let known = self.get(commitment.root()).and_then(|it| it.lease(read.claim.key()));
            let lease = match known.cloned() {
                Some(known) if known.claim == read.claim => Lease { on_disk, ..known },
                Some(mut known) if end(&known) >= end(&read) => {
                    known.cover(&read);
                    Lease { on_disk: stale, ..known }
                }
                _ => read,
            };
            self.insert(commitment, lease);
        }
        let Some(entry) = self.entries.get_mut(&commitment.root()) else { return };
        entry.held.add_all(&chunks.difference(&unsynced));
        entry.unsynced.add_all(&unsynced);
        entry.unsynced = entry.unsynced.difference(&entry.held);
        entry.lost = entry.lost.difference(&entry.held);
    }

    /// The disk has lost these chunks and claims. They are still owed.
    pub fn on_lost(&mut self, root: Root, chunks: &IndexSet, keys: &[ClaimKey]) {
        let Some(entry) = self.entries.get_mut(&root) else { return };
        entry.lost.add_all(chunks);
        entry.unreadable = entry.unreadable.difference(chunks);
        entry.held = entry.held.difference(chunks);
        entry.unsynced = entry.unsynced.difference(chunks);
        for key in keys {
            if let Some(lease) = entry.leases.get_mut(key) {
                lease.on_disk = OnDisk::Absent;
                entry.unsaved.insert(*key);
            }
        }
    }

    pub fn on_unreadable(&mut self, root: Root, chunks: IndexSet) {
        if let Some(entry) = self.entries.get_mut(&root) {
            entry.unreadable = chunks;
        }
    }

    /// Finds the jumps from slot `from`, or from the first claim, to slot `to`. A slot that has a
    /// claim was once current, so the jumps are the long gaps between claims, and are as old as those claims.
    pub fn find_jumps(&mut self, now: Time, from: Option<Slot>, to: Slot) {
        let fresh = now + self.retention.kept();
        let claims = self.in_slots(from.unwrap_or(0)..to.saturating_add(1));
        let stored = claims.filter(|(_, lease)| lease.on_disk != OnDisk::Absent);
        let points = stored.filter_map(|(_, it)| Some((it.claim.slot()?, it.kept_until)));
        let first = from.map(|from| (from, Time::ZERO));
        let points = Vec::from_iter(first.into_iter().chain(points).chain([(to, fresh)]));
        for pair in points.windows(2) {
            if self.retention.is_jump(pair[0].0, pair[1].0) {
                // Only the first claim after an earlier process's jump shows its age, so that one stays too.
                let end = pair[1].0.saturating_add(from.is_none().into());
                self.retention.add_jump(now, pair[0].0, end, pair[0].1.max(pair[1].1));
            }
        }
    }

    /// When a claim ends, if its slot no longer keeps it. This is the one rule for deletion: every term that the claim
    /// has must be over, both in slots that peers support and in running time.
    fn ends_at(&self, entry: &Entry, lease: &Lease, first_false: Option<Slot>) -> Option<Time> {
        let (slot, is_signed) = (lease.claim.slot()?, lease.claim.signed().is_some());
        let until = if entry.is_bare() || (is_signed && !lease.is_timed) {
            lease.owed_until
        } else {
            lease.kept_until
        };
        let (retention, archive) = (&self.retention, &self.retention.archive);
        // A header with no block and no proof is a liar's, for all that this node knows.
        let is_archived = archive.is_on() && (!entry.is_bare() || lease.claim.header().is_some());
        let until = if is_archived { until.max(archive.time_ends_at(lease.age)) } else { until };
        if lease.owed_slot()? < retention.oldest() && (!is_archived || slot < archive.oldest()) {
            // A jump passes an archived slot as it would pass the retained slot that ends with it.
            let passed = if is_archived { archive.kept_slot(slot) } else { slot };
            return Some(until.max(retention.stands_at(slot)).max(retention.stands_at(passed)));
        }
        // A pin that took its slot from a clock that was ahead does not wait for that slot.
        (lease.is_far || (!is_signed && slot >= first_false?)).then_some(until)
    }

    /// Notes whether a claim is [outlasting](Lease::is_outlasting), and says whether it has just become so.
    fn review_room(&mut self, now: Time, root: Root, key: ClaimKey) -> bool {
        let retention = &self.retention;
        let entry = self.entries.get_mut(&root).expect("a claim that is due has an entry");
        let lease = entry.leases.get_mut(&key).expect("a claim that is due has a lease");
        let is_outlasting = lease.claim.slot().is_some_and(|slot| slot < retention.oldest())
            && (lease.extra_slots > 0
                || (retention.archive.is_on() && !lease.is_owed(now, retention)));
        let was = std::mem::replace(&mut lease.is_outlasting, is_outlasting);
        self.outlasting = self.outlasting + usize::from(is_outlasting) - usize::from(was);
        is_outlasting && !was
    }

    /// Looks at the claims that are due. It deletes those that have ended, and each entry that has no claim left.
    /// Slots from `first_false` on keep no pin. `is_saving` is true of a root that has a save under way.
    pub fn delete_ended(
        &mut self,
        now: Time,
        first_false: Option<Slot>,
        is_saving: impl Fn(Root) -> bool,
    ) -> Vec<Deleted> {
        self.swept_at = now;
        let mut ended = BTreeMap::<Root, Vec<ClaimKey>>::new();
        for (_, key, root) in
            Vec::from_iter(self.by_time.iter().copied().take_while(|it| it.0 <= now))
        {
            let (entry, lease) = (&self.entries[&root], &self.entries[&root].leases[&key]);
            let (claim, ends_at) = (lease.claim.clone(), self.ends_at(entry, lease, first_false));
            let next = if ends_at.is_some_and(|at| at <= now) {
                ended.entry(root).or_default().push(key);
                Some(now + LOOK_AGAIN)
            } else {
                ends_at.into_iter().chain([lease.owed_until]).filter(|&at| at > now).min()
            };
            self.look_at(root, key, next);
            if self.review_room(now, root, key) && claim.signed().is_none() {
                // The pin gives its room back, though nothing is deleted.
                ended.entry(root).or_default();
            }
            self.relist(root, &claim);
        }
        let mut deleted = Vec::new();
        for (root, mut keys) in ended.into_iter().filter(|(root, _)| !is_saving(*root)) {
            let entry = &self.entries[&root];
            let is_on_disk = |key: &ClaimKey| entry.leases[key].on_disk != OnDisk::Absent;
            let mut on_disk = Vec::from_iter(keys.iter().copied().filter(is_on_disk));
            // The store deletes the chunks with their last claim, so one stays until its successor is saved.
            let absent = entry.unsaved.iter().filter(|key| !is_on_disk(key)).count();
            if keys.len() < entry.leases.len() && on_disk.len() + absent == entry.leases.len() {
                let last = on_disk.pop();
                keys.retain(|&key| Some(key) != last);
            }
            let (tombstone, mut ended_slot) = (Tombstone::of(entry), entry.ended_slot);
            for key in keys {
                let lease = self.remove(root, key).expect("it has just been listed");
                ended_slot = ended_slot.max(lease.claim.header().map(|it| it.slot));
                self.relist(root, &lease.claim);
            }
            let entry = self.entries.get_mut(&root).expect("it has just been listed");
            entry.ended_slot = ended_slot.filter(|_| !entry.is_bare());
            deleted.push(Deleted { commitment: entry.commitment, on_disk });
            if entry.leases.is_empty() {
                if !entry.is_bare() {
                    self.tombstones.insert(root, tombstone);
                }
                self.entries.remove(&root);
            }
        }
        deleted
    }

    pub fn check_invariants(&self) {
        self.check_lists();
        let leases = self.entries().flat_map(|entry| entry.leases.values());
        assert_eq!(self.outlasting, leases.filter(|lease| lease.is_outlasting).count());
        assert!(self.unaccepted.is_subset(&self.by_slot));
        assert_eq!(self.by_slot.len(), self.entries().map(|it| it.leases.len()).sum::<usize>());
        for (&root, entry) in &self.entries {
            assert!(!entry.leases.is_empty(), "an entry has no claim");
            assert!(entry.held.end() <= entry.commitment.layout().n());
            assert!(entry.held.first_common(&entry.lost).is_none());
            for (&key, lease) in &entry.leases {
                assert!(self.by_slot.contains(&(lease.claim.slot(), key, root)));
                assert!(lease.due_at.is_none_or(|at| self.by_time.contains(&(at, key, root))));
                assert!(lease.due_at.is_some() || self.ends_at(entry, lease, None).is_none());
                assert_eq!(entry.unsaved.contains(&key), lease.on_disk != OnDisk::Synced);
            }
        }
    }
}

//! What custody holds and where, in memory and keyed by root. Nothing here touches the disk.

mod entry;
mod segments;
mod space;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use swell_codec::{Chunk, Root};
use swell_protocol::custody::{DiskNews, Promise};
use swell_protocol::{ClaimKey, IndexSet};

use self::entry::StoredClaim;
pub(crate) use self::entry::{Entry, Origin, Part};
pub(crate) use self::segments::{Known, Segments, State};
pub(crate) use self::space::Move;
use crate::ages::Ages;
use crate::batch::Reading;
use crate::disk::File;
use crate::manifest::Manifest;
use crate::usage::Usage;

#[derive(Default)]
pub(crate) struct Index {
    entries: BTreeMap<Root, Entry>,
    pub segments: Segments,
    /// The roots with k sound chunks, which the network thread counts for every status.
    whole: BTreeSet<Root>,
    /// The roots that may have unreadable chunks.
    doubted: BTreeSet<Root>,
    /// The chunks and claims that are damaged, unreadable or gone, and have not been reported.
    lost: BTreeMap<Root, (IndexSet, Vec<ClaimKey>)>,
    /// The roots of which more has been found or read than has been reported.
    found: BTreeSet<Root>,
    /// False if nothing has changed since a [plan](Self::plan) found nothing to free.
    pub may_have_garbage: bool,
    /// The newest segment that has been seen at most half live.
    last_sparse: u64,
    damaged_chunks: u64,
    pub failed_reads: u64,
    /// True once a claim with no retention has been found, and the [retention](crate::retention) of such claims.
    pub has_old_claims: bool,
    pub old_promise: Promise,
}

impl Index {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// A root's entry, unless it has been deleted.
    pub fn get(&self, root: Root) -> Option<&Entry> {
        self.entries.get(&root).filter(|entry| !entry.is_deleted)
    }

    pub fn kept(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values().filter(|entry| !entry.is_deleted)
    }

    pub fn chunks(&self, root: Root, of: fn(&Part) -> IndexSet) -> IndexSet {
        self.get(root).map(|entry| entry.chunks(of)).unwrap_or_default()
    }

    /// Lists a batch and its claims. A batch that a scan found is ignored if its segment has been replaced.
    pub fn add(&mut self, part: Part, Manifest { claims, claims_from, .. }: Manifest) {
        let (root, origin) = (part.batch.commitment().root(), part.origin);
        let segment = match origin {
            Origin::Saved => self.segments.0.get_mut(&part.segment),
            _ => self.segments.surveyed(part.segment),
        };
        let Some(segment) = segment else { return };
        segment.bytes = segment.bytes.max(part.batch.end());
        let has_chunks = !part.batch.chunks().is_empty();
        if has_chunks {
            segment.claims_from = Some(segment.claims_from.unwrap_or(u64::MAX).min(claims_from));
        }
        segment.runs.extend(claims.iter().map(|(_, stamp)| stamp.run));
        self.has_old_claims |= claims.iter().any(|(_, stamp)| !stamp.has_retention());
        match origin {
            Origin::Saved => segment.file_bytes = Some(segment.bytes),
            _ => _ = self.found.insert(root),
        }
        self.doubted.extend((!part.unreadable.is_empty()).then_some(root));
        self.damaged_chunks += u64::from(part.damaged.len());

        let entry = self.entries.entry(root).or_insert_with(|| Entry::new(part.batch.commitment()));
        entry.is_deleted = false;
        let (segment, offset) = (part.segment, part.batch.order());
        let bytes = if has_chunks { 1 } else { part.batch.bytes() / claims.len().max(1) as u64 };
        let is_informed = origin == Origin::Saved && !self.found.contains(&root);
        for (claim, stamp) in claims {
            let stored = StoredClaim { claim, stamp, segment, offset, bytes, origin };
            self.may_have_garbage |= entry.add_claim(stored, is_informed);
        }
        entry.parts.reserve_exact(has_chunks.into());
        entry.parts.extend(has_chunks.then_some(part));
        self.may_have_garbage |= entry.parts.len() > space::MAX_PARTS;
        self.recount(root);
    }

    /// The earliest segment that has a claim on a root, once that is saved to the segment `tail`.
    pub fn claims_from(&self, root: Root, tail: u64) -> u64 {
        let claims = self.get(root).into_iter().flat_map(Entry::all_claims);
        claims.map(|stored| stored.segment).fold(tail, u64::min)
    }

    /// The retention of a stored claim. One that replaces it must have as much.
    pub fn promise(&self, root: Root, key: ClaimKey) -> Promise {
        let stored = self.get(root).and_then(|entry| entry.claims.get(&key));
        stored.map(|stored| stored.stamp.promise_or(self.old_promise)).unwrap_or_default()
    }

    /// Must follow any change to which of a root's chunks are sound.
    fn recount(&mut self, root: Root) {
        match self.entries.get(&root).is_some_and(Entry::is_whole) {
            true => self.whole.insert(root),
            false => self.whole.remove(&root),
        };
    }

    /// Drops these claims, and the root with its last one. Says whether the root has gone.
    ///
    /// The protocol had been given `reports_seen` reports when it asked. If the disk has shown more of the
    /// root since, nothing is dropped: the protocol will judge the root again.
    pub fn delete(&mut self, root: Root, keys: &[ClaimKey], reports_seen: u64) -> bool {
        let Some(entry) = self.entries.get_mut(&root) else { return true };
        if entry.is_deleted || entry.reported_in > reports_seen || self.found.contains(&root) {
            return false;
        }
        keys.iter().for_each(|key| _ = entry.claims.remove(key));
        entry.uncovered.retain(|stored| !keys.contains(&stored.claim.key()));
        let is_deleted = entry.claims.is_empty();
        (entry.is_deleted, self.may_have_garbage) = (is_deleted, true);
        self.recount(root);
        is_deleted
    }

    /// An earlier process has deleted these roots. Chunks of theirs that no claim has come back with are garbage.
    pub fn on_tombstones(&mut self, roots: &[Root]) {
        let is_garbage = |it: &&mut Entry| {
            let is_known =
                it.reported_in > 0 || it.parts.iter().any(|it| it.origin == Origin::Saved);
            it.claims.is_empty() && !is_known
        };
        for &root in roots {
            if let Some(entry) = self.entries.get_mut(&root).filter(is_garbage) {
                entry.is_deleted = true;
                self.recount(root);
            }
        }
        self.may_have_garbage = true;
    }

    /// Forgets parts whose chunks have been copied.
    pub fn drop_parts(&mut self, root: Root, parts: &[Part]) {
        if let Some(entry) = self.entries.get_mut(&root) {
            entry.parts.retain(|part| !parts.iter().any(|moved| moved.is(part)));
        }
    }

    /// Takes note of what came of reading `wanted` from a part. Says how many chunks are newly damaged.
    pub fn on_read(&mut self, part: &Part, wanted: &IndexSet, reading: &Reading) -> u32 {
        let root = part.batch.commitment().root();
        let entry = self.entries.get_mut(&root).filter(|entry| !entry.is_deleted);
        let Some(listed) = entry.and_then(|it| it.parts.iter_mut().find(|it| it.is(part))) else {
            return 0;
        };
        let intact: IndexSet = reading.intact.iter().map(Chunk::index).collect();
        self.found.extend(listed.unreadable.first_common(&intact).map(|_| root));
        listed.unreadable = listed.unreadable.difference(&intact);
        listed.unproven = listed.unproven.difference(&intact);
        let failed = wanted.difference(&intact).difference(&listed.damaged);
        let damaged = failed.difference(&reading.unreadable);
        if !failed.is_empty() {
            listed.damaged.add_all(&damaged);
            listed.unreadable.add_all(&failed.difference(&damaged));
            self.doubted.insert(root);
            self.lost.entry(root).or_default().0.add_all(&failed);
            self.damaged_chunks += u64::from(damaged.len());
        }
        self.recount(root);
        damaged.len()
    }

    /// What is not synced or could not be read, for the operator.
    pub fn trouble(&self) -> Option<String> {
        let has_unread = |root| self.get(root).is_some_and(|entry| entry.unread().next().is_some());
        self.segments.trouble().or_else(|| {
            let root = self.doubted.iter().find(|&&root| has_unread(root))?;
            Some(format!("chunks of the block {root}"))
        })
    }

    /// The chunks whose last read failed, and of which there is no sound copy.
    pub fn unread(&mut self) -> Vec<(Part, IndexSet)> {
        let entries = self.doubted.iter().filter_map(|&root| self.get(root));
        let unread = Vec::from_iter(entries.flat_map(Entry::unread));
        self.doubted = unread.iter().map(|(part, _)| part.batch.commitment().root()).collect();
        unread
    }

    /// Forgets the batches that `goes` selects by segment and origin, and notes the loss of what was live.
    /// Says how many chunks that was.
    fn forget(&mut self, goes: impl Fn(u64, Origin) -> bool) -> u64 {
        let (mut count, mut changed) = (0, Vec::new());
        self.entries.retain(|&root, entry| {
            let mut chunks = IndexSet::EMPTY;
            let parts = entry.parts.extract_if(.., |part| goes(part.segment, part.origin));
            parts.for_each(|part| chunks.add_all(&part.present()));
            let claims = entry.claims.extract_if(.., |_, it| goes(it.segment, it.origin));
            let keys = Vec::from_iter(claims.map(|(key, _)| key));
            for older in std::mem::take(&mut entry.uncovered) {
                if !goes(older.segment, older.origin) {
                    entry.add_claim(older, false);
                }
            }
            if !entry.is_deleted && (!chunks.is_empty() || !keys.is_empty()) {
                count += u64::from(chunks.len());
                let lost = self.lost.entry(root).or_default();
                lost.0.add_all(&chunks);
                lost.1.extend(keys);
                changed.push(root);
            }
            !entry.parts.is_empty() || !entry.claims.is_empty()
        });
        changed.into_iter().for_each(|root| self.recount(root));
        self.doubted.retain(|root| self.entries.contains_key(root));
        count
    }

    /// Forgets what was found in a segment before it was synced. It is about to be scanned again.
    pub fn forget_unsynced(&mut self, number: u64) {
        if self.segments.set_state(number, State::Unscanned(None)) {
            self.forget(|segment, origin| segment == number && origin == Origin::Unsynced);
            self.found.extend(self.lost.keys());
        }
    }

    /// Forgets these segments. Closing a file frees its blocks, which is slow, so the caller does
    /// that without the lock.
    #[must_use]
    pub fn remove_segments(&mut self, numbers: &BTreeSet<u64>) -> (Vec<Arc<dyn File>>, u64) {
        let gone =
            Vec::from_iter(numbers.iter().filter_map(|number| self.segments.0.remove(number)));
        let lost = if gone.is_empty() { 0 } else { self.forget(|it, _| numbers.contains(&it)) };
        (gone.into_iter().filter_map(|segment| segment.file).collect(), lost)
    }

    /// Forgets segments that have been deleted or replaced behind our back. The `new` ones are then expected.
    #[must_use]
    pub fn replace_segments(
        &mut self,
        deleted: &BTreeSet<u64>,
        new: &BTreeSet<u64>,
    ) -> Vec<Arc<dyn File>> {
        let (mut files, lost) = self.remove_segments(deleted);
        self.damaged_chunks += lost;
        files.extend(self.remove_segments(new).0);
        self.segments.expect(new.iter().copied());
        files
    }

    pub fn has_news(&self) -> bool {
        !self.lost.is_empty() || !self.found.is_empty()
    }

    /// All that has been lost or found since the last call, for the report with this number.
    pub fn take_news(&mut self, report: u64, ages: &mut Ages) -> Vec<DiskNews> {
        let mut news = Vec::new();
        for (root, (chunks, keys)) in std::mem::take(&mut self.lost) {
            let chunks = chunks.difference(&self.chunks(root, Part::sound));
            if !chunks.is_empty() || !keys.is_empty() {
                news.push(DiskNews::Lost(root, chunks, keys));
                news.extend(self.unreadable(root));
            }
        }
        for root in std::mem::take(&mut self.found) {
            let Some(entry) = self.entries.get_mut(&root).filter(|it| !it.is_deleted) else {
                continue;
            };
            entry.reported_in = report;
            let (restored, lost) = entry.restored(ages);
            news.push(DiskNews::Restored(Box::new(restored)));
            news.push(DiskNews::Promised(root, entry.promises(ages, self.old_promise)));
            news.extend((!lost.is_empty()).then(|| DiskNews::Lost(root, lost, Vec::new())));
            news.extend(self.unreadable(root));
        }
        news
    }

    fn unreadable(&self, root: Root) -> Option<DiskNews> {
        let mut chunks = IndexSet::EMPTY;
        self.get(root)?.unread().for_each(|(_, unread)| chunks.add_all(&unread));
        (!chunks.is_empty()).then_some(DiskNews::Unreadable(root, chunks))
    }

    pub fn usage(&self) -> Usage {
        Usage {
            custody_blocks: self.kept().filter(|entry| !entry.parts.is_empty()).count() as u64,
            custody_bytes: self.segments.0.values().map(|segment| segment.bytes).sum(),
            whole_blocks: self.whole.len() as u64,
            damaged_chunks: self.damaged_chunks,
            failed_reads: self.failed_reads,
            ..Usage::default()
        }
    }
}

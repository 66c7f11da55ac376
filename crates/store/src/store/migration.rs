//! Taking over a directory of format 3. One of format 4 needs only a new identity, and a mark of its retention.
//!
//! No segment is copied or changed, and the old ones expire like any others. The sets and the signing guard
//! stay as they are. The small files are converted one by one, and each is deleted or overwritten only after
//! what must be kept of it is synced. Every start does what is left, so a power cut only repeats a step.

use std::io;
use std::time::Duration;

use swell_protocol::Config;
use swell_protocol::custody::{DiskNews, Promise};

use super::Store;
use crate::ages::{self, Clock};
use crate::disk::{Disk, remove_if_there};
use crate::format3::{ASIDE, OBSOLETE_NAMES, OBSOLETE_SUFFIXES, checksum, clock, read_words};
use crate::index::Index;
use crate::mutex::locked;
use crate::retention::{self, layout};

impl Store {
    /// Converts the small files that are still in format 3. What fails is left for the next start.
    pub(crate) fn migrate(&self) {
        let steps = [Self::migrate_ages, Self::migrate_aside, Self::delete_obsolete];
        for step in steps.into_iter().filter(|_| self.disk.may_write()) {
            if let Err(error) = step(self) {
                tracing::warn!(%error, "cannot convert a file of disk format 3; check the disk");
            }
        }
    }

    /// Settles the retention of the claims that have none, unless an earlier process has done so. If the layout of their
    /// segments proves a longer one, they get the longest that it allows. If it proves a shorter one, the slots that
    /// have been deleted stay expired.
    pub(crate) fn settle_old_retention(&self, own: Promise) {
        if self.custody.index().old_promise != Promise::default()
            || !self.custody.index().has_old_claims
        {
            return;
        }
        let (has_deleted, told) = (locked(&self.tombstones).has_any(), self.told());
        let (options, mut index) = (self.custody.options, self.custody.index());
        let extents = Vec::from_iter(std::mem::take(&mut index.old_extents).into_values());
        let held = index.published_slots().filter(|_| has_deleted);
        let held = held.map(|(first, last)| (first, last.max(told.unwrap_or(0))));
        let count = held.map(|(first, reached)| reached - first);
        let (least, most) = layout::retention(&extents, options.retained_slots, count).into_inner();
        (index.old_promise, index.is_mark_due) = (own, true);
        if least > options.retained_slots {
            let most = most.min(Config::RETENTIONS.end().saturating_mul(options.rounds));
            let slots = own.slots + most.saturating_sub(options.retained_slots);
            let time = own.time.mul_f64(slots as f64 / own.slots as f64);
            tracing::info!(slots, "the directory had a longer retention, which its blocks keep");
            index.old_promise = Promise { slots, time, ..own };
            index.report_again();
        } else if most < options.retained_slots
            && let Some((first, reached)) = held
        {
            drop(index);
            let mut hints = locked(&self.hints);
            let slot = first.min(reached.saturating_sub(least)).max(hints.slots.deleted_before);
            hints.slots.deleted_before = slot;
            drop(hints);
            self.announce(DiskNews::DeletedBefore(slot));
        }
    }

    /// Keeps that retention for later processes. A segment that is read late may have the first such claims.
    pub(crate) fn mark_retention(&self) -> io::Result<()> {
        let own = locked(&self.ages).promise();
        if own != Promise::default() {
            self.settle_old_retention(own);
        }
        let Index { old_promise, is_mark_due, .. } = *self.custody.index();
        if is_mark_due {
            retention::write(&*self.disk, old_promise)?;
            self.custody.index().is_mark_due = false;
        }
        Ok(())
    }

    /// An entry has a segment's number, a [checksum], milliseconds and heights. A segment that cannot be read gets no age.
    fn migrate_ages(&self) -> io::Result<()> {
        let (disk, seal) = (&*self.disk, &self.seal);
        let words = read_words(disk, seal, ages::NOTE.name)?;
        let reading = |entries: &[[u64; 4]]| {
            let (sum, bytes) = checksum(disk, seal, entries[0][0]).ok()?;
            let &[segment, _, ms, _] = entries.iter().find(|entry| entry[1] == sum)?;
            let age = Clock { reading: Duration::from_millis(ms), since: Duration::ZERO };
            Some((clock(segment, bytes), age))
        };
        let readings = words.as_chunks().0.chunk_by(|a, b| a[0] == b[0]).filter_map(reading);
        if words.is_empty() { Ok(()) } else { ages::write(disk, seal, readings.collect()) }
    }

    fn migrate_aside(&self) -> io::Result<()> {
        let (disk, seal) = (&*self.disk, &self.seal);
        if !disk.list()?.iter().any(|name| name == ASIDE) {
            return Ok(());
        }
        self.witness.read(disk, seal);
        self.witness.trouble().map_or(Ok(()), |cause| Err(io::Error::other(cause)))?;
        self.witness.mark_due();
        self.witness.flush(disk, seal)?;
        disk.sync_names()?;
        disk.remove(ASIDE)
    }

    fn delete_obsolete(&self) -> io::Result<()> {
        let is_obsolete = |name: &&String| {
            let suffix = name.trim_start_matches(|it: char| it.is_ascii_digit());
            OBSOLETE_NAMES.contains(&name.as_str()) || OBSOLETE_SUFFIXES.contains(&suffix)
        };
        self.disk
            .list()?
            .iter()
            .filter(is_obsolete)
            .try_for_each(|it| remove_if_there(&*self.disk, it))
    }
}

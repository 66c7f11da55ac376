//! Taking over a directory of format 3. A later one needs only a new identity, and in format 4 a mark of its retention.
//!
//! No segment is copied or changed, and the old ones expire by [their own rule](retention). The sets and the signing guard
//! stay as they are. The small files are converted one by one, and each is deleted or overwritten only after
//! what must be kept of it is synced. Every start does what is left, so a power cut only repeats a step.

use std::io;
use std::time::Duration;

use swell_protocol::custody::Promise;

use super::Store;
use crate::ages::{self, Clock};
use crate::disk::{Disk, remove_if_there};
use crate::format3::{ASIDE, OBSOLETE_NAMES, OBSOLETE_SUFFIXES, checksum, clock, read_words};
use crate::index::Index;
use crate::mutex::locked;
use crate::{format5, retention};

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

    /// Gives the claims that have no retention this process's, unless an earlier process has given them its own.
    /// A segment that is read late may have the first such claims.
    pub(crate) fn mark_retention(&self) -> io::Result<()> {
        let own = locked(&self.ages).promise();
        let Index { has_old_claims, old_promise, .. } = *self.custody.index();
        if has_old_claims && old_promise == Promise::default() && own != Promise::default() {
            retention::write(&*self.disk, own)?;
            self.custody.index().old_promise = own;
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
            OBSOLETE_NAMES.contains(&name.as_str())
                || *name == format5::OLD_TOMBSTONES
                || OBSOLETE_SUFFIXES.contains(&suffix)
        };
        self.disk
            .list()?
            .iter()
            .filter(is_obsolete)
            .try_for_each(|it| remove_if_there(&*self.disk, it))
    }
}

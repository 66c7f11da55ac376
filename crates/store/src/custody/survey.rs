//! Finding out what the segments of earlier processes hold, on a disk that may not say at once.
//!
//! A segment is synced, and then scanned. Whatever fails is tried again by the next survey. Until a
//! segment has been scanned to its end it is never pruned, and until it has been synced its last batch
//! is served but not signed for. Chunks whose last read failed are read again here too.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use super::{Custody, segment_name, segment_number};
use crate::batch::Batch;
use crate::disk::File;
use crate::index::Trouble;
use crate::locked;

/// So much of the newest custody is checked at the start, so that the node neither signs for damage
/// nor waits for a reader to find it. That is seven blocks of 16 MB, in well under a second.
const CHECKED_BYTES: u64 = 128 << 20;
/// A bad sector can take seconds to refuse. After so many parts have failed, the others must wait.
const MAX_FAILED_PARTS: usize = 4;

#[derive(Default)]
pub(super) struct Survey {
    /// Newest first.
    segments: Vec<Unsettled>,
    /// How many parts have failed, so that each survey begins where the last gave up.
    turn: usize,
}

struct Unsettled {
    number: u64,
    /// Where there may be batches that are not in the index. Absent until the file has been opened.
    unscanned: Option<Vec<Range<u64>>>,
    is_synced: bool,
}

impl Custody {
    /// Takes on the segments that were in the directory at the start. It must come before any save.
    pub fn discover(&self, names: &[String]) {
        locked(&self.writer).on_listed(names);
        self.index().expect_segments(names.iter().filter_map(|name| segment_number(name)));
    }

    /// Syncs and scans what is left of those, and of any that have turned up since.
    pub fn survey(&self) {
        let mut survey = locked(&self.survey);
        let new = self.index().take_unsurveyed();
        let unsettled = |&number| Unsettled { number, unscanned: None, is_synced: false };
        survey.segments.retain(|segment| !new.contains(&segment.number));
        survey.segments.splice(..0, new.iter().rev().map(unsettled));
        let mut checked_bytes = 0;
        survey.segments.retain_mut(|segment| {
            let name = segment_name(segment.number);
            let trouble =
                self.settle(segment, &name, &mut checked_bytes).err().map(|error| Trouble {
                    is_scanned: segment.unscanned.as_ref().is_some_and(Vec::is_empty),
                    cause: format!("{name}: {error}"),
                });
            if trouble.is_some() {
                self.reopen(segment.number);
            }
            self.index().set_trouble(segment.number, trouble)
        });
    }

    fn settle(&self, segment: &mut Unsettled, name: &str, checked: &mut u64) -> io::Result<()> {
        let number = segment.number;
        let kept_open = self.index().file(number);
        let file: Arc<dyn File> =
            kept_open.map_or_else(|| self.disk.open(name).map(Arc::from), Ok)?;
        // Only a segment's last batch can be torn, or have been left in the page cache by a process
        // that died before its sync. We may be about to sign for it.
        let synced = if segment.is_synced { Ok(()) } else { file.sync() };
        let unscanned = match &mut segment.unscanned {
            Some(unscanned) => unscanned,
            unopened => {
                let bytes = file.bytes()?;
                self.index().open_segment(number, bytes, &file);
                unopened.insert(Vec::from_iter(Some(0..bytes).filter(|all| !all.is_empty())))
            }
        };
        if synced.is_ok() && !std::mem::replace(&mut segment.is_synced, true) {
            // A sync that failed earlier, even in another process, has left pages that this one skipped.
            file.forget_cache();
            unscanned.extend(self.index().take_unsynced(number));
        }
        let (mut batches, scanned) = Batch::scan(&self.seal, &*file, name, unscanned);
        if scanned.is_err() {
            self.index().count_failed_read();
        }
        batches.sort_by_key(Batch::end);
        for (from_end, batch) in batches.into_iter().rev().enumerate() {
            let mut flaws = Default::default();
            if from_end == 0 || *checked < CHECKED_BYTES {
                *checked += batch.bytes();
                flaws = batch.check(&*file);
            }
            self.index().add_found(number, batch, (from_end == 0, segment.is_synced), flaws);
        }
        scanned.and(synced)
    }

    /// Reads again the chunks whose last read failed.
    pub fn reread(&self) {
        let mut survey = locked(&self.survey);
        let unread = self.index().unread();
        let parts = unread
            .iter()
            .flat_map(|(entry, chunks)| entry.batch.parts(chunks).map(move |part| (entry, part)));
        let mut parts = Vec::from_iter(parts);
        let first = survey.turn.checked_rem(parts.len()).unwrap_or(0);
        parts.rotate_left(first);
        let failed = |(entry, part)| self.read_batch(entry, part).error;
        survey.turn += parts.into_iter().filter_map(failed).take(MAX_FAILED_PARTS).count();
    }
}

//! Finding out what the segments of earlier processes hold, on a disk that may not say at once.
//!
//! A segment is synced, and then scanned. Whatever fails is tried again by the next survey. Until a
//! segment has been scanned to its end it is never deleted. Until it has been synced, the batches of its last
//! append are served but not signed for. Chunks whose last read failed are read again here too.

use std::cmp::Reverse;
use std::io;
use std::ops::Range;

use super::{Custody, segment_name, segment_number};
use crate::batch::Batch;
use crate::format3;
use crate::index::{Origin, Part, State};
use crate::manifest::Manifest;
use crate::mutex::locked;

/// So much of the newest custody is checked at the start, so that the node neither signs for damage
/// nor waits for a reader to find it. That is seven blocks of 16 MB, in well under a second.
const CHECKED_BYTES: u64 = 128 << 20;
/// A short block counts for this much, since encoding it again takes as long as checking so many bytes of chunks.
const LEAST_CHECKED_BYTES: u64 = 32 << 10;
/// A bad sector can take seconds to refuse. After so many reads have failed, the others must wait.
const MAX_FAILED_READS: usize = 4;

#[derive(Default)]
pub(super) struct Survey {
    /// Newest first.
    segments: Vec<Unsettled>,
    /// How many reads have failed, so that each survey begins where the last gave up.
    turn: usize,
}

#[derive(Default)]
struct Unsettled {
    number: u64,
    bytes: u64,
    /// Where there may be batches that are not in the index. Absent until the file has been opened.
    unscanned: Option<Vec<Range<u64>>>,
    /// The manifests show that the segment's writer had synced it up to here.
    synced_bytes: u64,
    /// The batches after that which were found before this process had synced the segment.
    unsynced: Vec<Range<u64>>,
    is_synced: bool,
}

impl Custody {
    /// Takes on the segments that were in the directory at the start. It must come before any save.
    pub fn discover(&self, names: &[String]) {
        locked(&self.writer).on_listed(names);
        self.index().segments.expect(names.iter().filter_map(|name| segment_number(name)));
    }

    /// Syncs and scans what is left of those, and of any that have turned up since.
    pub fn survey(&self) {
        let mut survey = locked(&self.survey);
        let new = self.index().segments.take_unsurveyed();
        let unsettled = |&number| Unsettled { number, ..Unsettled::default() };
        survey.segments.retain(|segment| !new.contains(&segment.number));
        survey.segments.splice(..0, new.iter().rev().map(unsettled));
        let mut checked_bytes = 0;
        survey.segments.retain_mut(|segment| {
            let name = segment_name(segment.number);
            let state = match self.settle(segment, &name, &mut checked_bytes) {
                Ok(()) => State::Settled,
                Err(error) if segment.unscanned.as_ref().is_some_and(Vec::is_empty) => {
                    State::Unsynced(format!("{name}: {error}"))
                }
                Err(error) => State::Unscanned(Some(format!("{name}: {error}"))),
            };
            if state != State::Settled {
                self.reopen(segment.number);
            }
            self.index().segments.set_state(segment.number, state)
        });
    }

    fn settle(&self, segment: &mut Unsettled, name: &str, checked: &mut u64) -> io::Result<()> {
        let (number, file) = (segment.number, self.open(segment.number)?);
        // A process that died before its sync may have left its last append in the page cache.
        let synced = if segment.is_synced { Ok(()) } else { file.sync() };
        let unscanned = match &mut segment.unscanned {
            Some(unscanned) => unscanned,
            unopened => {
                segment.bytes = file.bytes()?;
                self.index().segments.on_opened(number, segment.bytes, &file);
                unopened.insert(Vec::from_iter(Some(0..segment.bytes).filter(|it| !it.is_empty())))
            }
        };
        if synced.is_ok() && !std::mem::replace(&mut segment.is_synced, true) {
            // A sync that failed earlier, even in another process, has left pages that this one skipped.
            file.forget_cache();
            if !segment.unsynced.is_empty() {
                self.index().forget_unsynced(number);
                unscanned.append(&mut segment.unsynced);
            }
        }
        let parse = |payload: &[u8]| {
            let old = || format3::manifest(payload, &self.owner, number, segment.bytes);
            Manifest::from_padded(payload).or_else(old)
        };
        let (mut batches, scanned) = Batch::scan(&self.seal, &*file, name, unscanned, parse);
        self.index().failed_reads += u64::from(scanned.is_err());
        let marks = batches.iter().map(|(_, manifest)| manifest.synced_bytes);
        segment.synced_bytes = marks.fold(segment.synced_bytes, u64::max);
        batches.sort_by_key(|(batch, _)| Reverse(batch.end()));
        for (batch, manifest) in batches {
            let may_be_torn = manifest.start >= segment.synced_bytes;
            let mut part = Part::new(number, batch, Origin::Found);
            if may_be_torn || *checked < CHECKED_BYTES {
                *checked += part.batch.bytes().max(LEAST_CHECKED_BYTES);
                (part.damaged, part.unreadable) = part.batch.check(&*file);
            }
            if may_be_torn {
                part.unproven = part.unreadable.clone();
            }
            if may_be_torn && !segment.is_synced {
                part.origin = Origin::Unsynced;
                segment.unsynced.push(part.batch.place());
            }
            self.index().add(part, manifest);
        }
        scanned.and(synced)
    }

    /// Reads again the chunks whose last read failed.
    pub fn reread(&self) {
        let mut survey = locked(&self.survey);
        let unread = self.index().unread();
        let reads = unread
            .iter()
            .flat_map(|(part, chunks)| part.batch.slices(chunks).map(move |slice| (part, slice)));
        let mut reads = Vec::from_iter(reads);
        let first = survey.turn.checked_rem(reads.len()).unwrap_or(0);
        reads.rotate_left(first);
        let failed = |(part, slice)| self.read_part(part, slice).error;
        survey.turn += reads.into_iter().filter_map(failed).take(MAX_FAILED_READS).count();
    }
}

//! The chunks that this node has promised to keep: a log of [`Batch`]es, cut into segments.
//!
//! A save is one append and one `fdatasync`. Nothing is rewritten: pruning deletes whole segments,
//! and the index in memory is rebuilt from the manifests at each start. A segment is appended to
//! only by the process that made it, and only until its first error, so nothing acknowledged ever
//! lies behind a torn batch or depends on a file whose sync has failed.
//!
//! A block that has had a stand-in may long outlast its slot. Such blocks have segments of their own,
//! so that they keep no others on the disk.
//!
//! The writer's lock is held across a sync. The index's lock is never held across any I/O, so
//! readers do not wait for the writer.
//!
//! Segments stay open, and a full one is used further if no new one can be made. So custody goes on
//! when the process has run out of descriptors.

mod files;
mod survey;

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use swell_codec::Chunk;
use swell_protocol::{Header, IndexSet, RETAINED_SLOTS, Slot, ToSave};

pub(crate) use self::files::foreign_segment;
use self::survey::Survey;
use crate::batch::{Batch, Reading};
use crate::disk::{Disk, File, is_gone};
use crate::frame::Seal;
use crate::index::{Entry, Index};
use crate::locked;

/// A new segment costs a second sync, for its name. This many of every hundred retained slots share
/// that cost, and are also about how long data can outstay its retention. The disk's bound of 17 more
/// also has to cover the current slot, and the spare heights or the leeway.
const SEGMENT_SLOTS: u64 = 8;
/// A node that restores its custody writes a hundred slots at once; they should not go as one.
const SEGMENT_BYTES: u64 = 256 << 20;

pub(crate) struct Custody {
    disk: Arc<dyn Disk>,
    seal: Seal,
    retained_slots: u64,
    writer: Mutex<Writer>,
    index: Mutex<Index>,
    survey: Mutex<Survey>,
}

struct Writer {
    next_segment: u64,
    /// The numbers of the files that mark which have been used.
    marks: Vec<u64>,
    /// One for ordinary blocks, and one for those that have had a stand-in.
    tails: [Option<Tail>; 2],
}

impl Writer {
    fn close(&mut self, is_gone: impl Fn(u64) -> bool) {
        self.tails.iter_mut().for_each(|tail| drop(tail.take_if(|tail| is_gone(tail.number))));
    }
}

/// A segment that is being appended to.
struct Tail {
    number: u64,
    file: Arc<dyn File>,
    bytes: u64,
    first_slot: Slot,
}

impl Tail {
    /// No restored block is older than its segment by twice the retention. Then the clock has gone
    /// back, and a block of the false future must not keep today's until its own slot is over.
    fn has_room(&self, slot: Slot, retained_slots: u64) -> bool {
        self.bytes < SEGMENT_BYTES
            && slot.saturating_sub(self.first_slot)
                < retained_slots / RETAINED_SLOTS * SEGMENT_SLOTS
            && self.first_slot.saturating_sub(slot) / 2 < retained_slots
    }
}

impl Custody {
    /// It knows nothing until [`discover`](Self::discover) and [`survey`](Self::survey).
    pub fn new(disk: Arc<dyn Disk>, seal: Seal, retained_slots: u64) -> Self {
        let writer = Mutex::new(Writer { next_segment: 0, marks: Vec::new(), tails: [None, None] });
        let (index, survey) = Default::default();
        Self { disk, seal, retained_slots, writer, index, survey }
    }

    /// Gives no new segment a number before this one.
    pub fn number_from(&self, first: u64) {
        let mut writer = locked(&self.writer);
        writer.next_segment = writer.next_segment.max(first);
    }

    /// The index. It must not be held across any I/O.
    pub fn index(&self) -> MutexGuard<'_, Index> {
        locked(&self.index)
    }

    /// Appends and syncs. After an error that segment is not written again.
    pub fn save(&self, header: &Header, is_stand_in: bool, chunks: &ToSave) -> io::Result<()> {
        let mut writer = locked(&self.writer);
        let has_other_header =
            self.index().of_block(header.id()).iter().any(|it| it.batch.header != *header);
        let mut kind = usize::from(is_stand_in || has_other_header);
        let mut tail = match writer.tails[kind].take() {
            Some(tail) if tail.has_room(header.slot, self.retained_slots) => tail,
            full => match self.start_segment(&mut writer, header.slot) {
                Ok(tail) => tail,
                Err(error) => {
                    kind ^= usize::from(full.is_none());
                    full.or_else(|| writer.tails[kind].take()).ok_or(error)?
                }
            },
        };
        let name = segment_name(tail.number);
        let batch = Batch::new(*header, chunks.indexes(), tail.bytes);
        self.index().on_append(tail.number);
        let written = batch.write(&self.seal, &*tail.file, &name, chunks);
        if let Err(error) = written.and_then(|()| tail.file.sync()) {
            self.undo(&tail, &error);
            return Err(error);
        }
        let mut index = self.index();
        if tail.bytes == 0 {
            index.add_segment(tail.number, &tail.file);
        }
        tail.bytes = batch.end();
        index.add(tail.number, batch);
        writer.tails[kind] = Some(tail);
        Ok(())
    }

    /// After a failed save, the page cache may go on showing bytes that will never reach the disk.
    /// This takes them away, so that a restart does not mistake them for custody.
    fn undo(&self, tail: &Tail, cause: &io::Error) {
        let name = segment_name(tail.number);
        let undone = match tail.bytes {
            // The name may be another file's by now.
            0 if !is_gone(cause) => self.disk.remove(&name),
            bytes => tail.file.truncate(bytes),
        };
        if let Err(error) = undone {
            tracing::warn!(name, %error, "cannot undo a failed save; check the disk");
        }
    }

    /// Reads each wanted chunk from the first of these batches that has it intact. It is an error if
    /// a chunk was not found, and a copy of it could not be read.
    pub fn read(&self, entries: &[Entry], mut wanted: IndexSet) -> io::Result<Vec<Chunk>> {
        let mut chunks = Vec::new();
        let mut failures = Vec::new();
        for entry in entries.iter().rev() {
            let here = wanted.intersection(&entry.claimed());
            if here.is_empty() {
                continue;
            }
            let reading = self.read_batch(entry, here);
            wanted = wanted.difference(&reading.intact.iter().map(Chunk::index).collect());
            chunks.extend(reading.intact);
            failures.extend(reading.error.map(|error| (reading.unreadable, error)));
        }
        let mut failures = failures.into_iter();
        match failures.find(|(unreadable, _)| unreadable.first_common(&wanted).is_some()) {
            None => Ok(chunks),
            Some((_, error)) => {
                tracing::warn!(%error, "cannot read custody; check the disk and the descriptor limit");
                self.index().count_failed_read();
                Err(error)
            }
        }
    }

    fn read_batch(&self, entry: &Entry, wanted: IndexSet) -> Reading {
        let kept_open = self.index().file(entry.segment);
        let open = || self.disk.open(&segment_name(entry.segment)).map(Arc::from);
        let reading = match kept_open.map_or_else(open, Ok) {
            Ok(file) => entry.batch.read(&*file, &wanted),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Reading::default(),
            // This shows nothing about the chunks, so the index takes no note of it.
            Err(error) => {
                return Reading { intact: Vec::new(), unreadable: wanted, error: Some(error) };
            }
        };
        if reading.error.is_some() {
            self.reopen(entry.segment);
        }
        let chunks = self.index().note(entry, &wanted, &reading);
        if chunks > 0 {
            let block = entry.batch.header.id();
            tracing::warn!(block.slot, %block.root, chunks, "damaged custody; check the disk");
        }
        reading
    }

    /// `first` is done once the files to delete are chosen, if there are any. Says whether there were.
    pub fn prune(&self, before: Option<Slot>, first: impl FnOnce()) -> bool {
        let mut writer = locked(&self.writer);
        let expired = self.index().prune(before);
        if !expired.is_empty() {
            first();
        }
        for &number in &expired {
            writer.close(|tail| tail == number);
            match self.disk.remove(&segment_name(number)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => {
                    tracing::warn!(number, %error, "cannot delete an old segment; check the disk");
                }
                _ => {
                    let file = self.index().remove_segment(number);
                    drop(file);
                }
            }
        }
        !expired.is_empty()
    }
}

fn segment_name(number: u64) -> String {
    format!("{number:012}.custody")
}

pub(crate) fn segment_number(name: &str) -> Option<u64> {
    let number = name.strip_suffix(".custody").filter(|digits| digits.len() == 12)?.parse().ok()?;
    (segment_name(number) == name).then_some(number)
}

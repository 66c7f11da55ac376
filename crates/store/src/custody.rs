//! The chunks that this node has promised to keep: a log of [`Batch`]es, cut into segments.
//!
//! All saves that wait are appended together, and share one `fdatasync`. No batch is changed afterwards, and
//! the index is rebuilt from the manifests at each start. A segment is appended to only once this process has synced
//! it, and only until its first error. So nothing acknowledged depends on a sync that has failed.
//!
//! The writer's lock is held across a sync. The index's lock is never held across any I/O, so
//! readers do not wait for the writer.
//!
//! Segments stay open, and a full one or an earlier process's is used further if no new one can be made.
//! So custody goes on when the process has run out of descriptors.

mod compaction;
mod files;
mod survey;

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use swell_codec::{Chunk, Commitment, Root};
use swell_protocol::{ChainId, Claim, IndexSet, PublicKey, Slot, ToSave};

use self::survey::Survey;
use crate::ages::Stamp;
use crate::batch::{Batch, Reading};
use crate::disk::{Disk, File, is_gone};
use crate::format::{segment_name, segment_number};
use crate::frame::Seal;
use crate::index::{Index, Origin, Part};
use crate::manifest::Manifest;
use crate::mutex::locked;
use crate::options::Options;

/// A new segment costs a second sync, for its name. This percentage of the retention shares that cost, and
/// is also about how long data can outstay its retention.
const SEGMENT_PERCENT: u32 = 8;
/// A node that repairs its custody writes a hundred slots at once; they should not go as one.
const SEGMENT_BYTES: u64 = 256 << 20;

pub(crate) struct Custody {
    disk: Arc<dyn Disk>,
    seal: Seal,
    owner: (ChainId, PublicKey),
    options: Options,
    writer: Mutex<Writer>,
    index: Mutex<Index>,
    survey: Mutex<Survey>,
}

/// The contents of a batch that is to be written.
pub(crate) struct Addition {
    pub commitment: Commitment,
    pub claims: Vec<(Claim, Stamp)>,
    pub chunks: ToSave,
}

#[derive(Default)]
struct Writer {
    next_segment: u64,
    tail: Option<Tail>,
    /// True if the last compaction could not be written.
    has_copy_failed: bool,
}

/// The segment that is being appended to.
struct Tail {
    number: u64,
    file: Arc<dyn File>,
    bytes: u64,
    /// The first slot and the first time that its saves have had.
    first: Position,
    /// True if an earlier process made it.
    is_borrowed: bool,
}

/// Where a save lies in slots and in running time, as far as that is known.
#[derive(Clone, Copy, Default)]
pub(crate) struct Position {
    pub slot: Option<Slot>,
    pub time: Option<Duration>,
}

impl Tail {
    fn has_room(&self, next: Position, options: &Options) -> bool {
        let is_near = match (self.first.slot.zip(next.slot), self.first.time.zip(next.time)) {
            // A slot that is two retentions earlier shows that a false clock has been put right.
            (Some((first, slot)), _) => {
                slot.saturating_sub(first)
                    < options.retained_slots / 100 * u64::from(SEGMENT_PERCENT)
                    && first.saturating_sub(slot) / 2 < options.retained_slots
            }
            (None, Some((first, time))) => {
                time < first + options.retained_for / 100 * SEGMENT_PERCENT
            }
            (None, None) => true,
        };
        is_near && self.bytes < SEGMENT_BYTES && !self.is_borrowed
    }
}

impl Custody {
    /// It knows nothing until [`discover`](Self::discover) and [`survey`](Self::survey).
    pub fn new(
        disk: Arc<dyn Disk>,
        seal: Seal,
        owner: (ChainId, PublicKey),
        options: Options,
    ) -> Self {
        let (writer, index, survey) = Default::default();
        Self { disk, seal, owner, options, writer, index, survey }
    }

    /// The index. It must not be held across any I/O.
    pub fn index(&self) -> MutexGuard<'_, Index> {
        locked(&self.index)
    }

    /// Leaves out the chunks that are synced already and still read back intact, those that the same append
    /// has `added`, and any of another root.
    pub fn lacking(&self, root: Root, chunks: ToSave, added: &IndexSet) -> ToSave {
        let held = chunks.indexes().intersection(&self.index().chunks(root, Part::sound));
        let read = self.read(root, held).unwrap_or_default();
        let intact = IndexSet::from_iter(read.iter().map(Chunk::index));
        let mut held = intact.intersection(&self.index().chunks(root, Part::sound));
        held.add_all(added);
        match chunks {
            ToSave::Pieces(pieces) => {
                let lacks = |it: &Chunk| it.proof().root() == root && !held.contains(it.index());
                ToSave::Pieces(pieces.chunks.into_iter().filter(lacks).collect())
            }
            ToSave::FromBlock(block, indexes) => {
                assert_eq!(block.commitment().root(), root, "a save names another block");
                ToSave::FromBlock(block, indexes.difference(&held))
            }
        }
    }

    /// Appends a batch for each addition, and syncs once. After an error that segment is not written again.
    pub fn append(&self, additions: Vec<Addition>, at: Position) -> io::Result<()> {
        let mut writer = locked(&self.writer);
        let mut tail = match writer.tail.take() {
            Some(tail) if tail.has_room(at, &self.options) => tail,
            full => self
                .start_segment(&mut writer)
                .or_else(|error| full.or_else(|| self.borrow_segment(&error)).ok_or(error))?,
        };

        self.index().segments.on_append(tail.number);
        let describe = |Addition { commitment, mut claims, chunks }| {
            for (claim, Stamp { promise, .. }) in &mut claims {
                *promise = promise.longer(self.index().promise(commitment.root(), claim.key()));
            }
            let manifest = Manifest {
                start: tail.bytes,
                // An earlier process's last batches may be torn, and must be checked at each start.
                synced_bytes: if tail.is_borrowed { 0 } else { tail.bytes },
                claims_from: self.index().claims_from(commitment.root(), tail.number),
                commitment,
                chunks: chunks.indexes(),
                claims,
            };
            (manifest, chunks)
        };
        let (name, saves) =
            (segment_name(tail.number), additions.into_iter().map(describe).collect());
        let written = Batch::write_all(&self.seal, (&*tail.file, &name), tail.bytes, saves);
        let synced = written.and_then(|batches| tail.file.sync().map(|()| batches));
        let batches = synced.inspect_err(|error| self.undo(&tail, error))?;
        let mut index = self.index();
        if tail.bytes == 0 {
            index.segments.add(tail.number, &tail.file);
        }
        for (batch, manifest) in batches {
            tail.bytes = batch.end();
            index.add(Part::new(tail.number, batch, Origin::Saved), manifest);
        }
        tail.first =
            Position { slot: tail.first.slot.or(at.slot), time: tail.first.time.or(at.time) };
        writer.tail = Some(tail);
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

    /// Reads each wanted chunk from the newest batch that has it intact. It is an error if
    /// a chunk was not found, and a copy of it could not be read.
    pub fn read(&self, root: Root, mut wanted: IndexSet) -> io::Result<Vec<Chunk>> {
        let (mut chunks, mut failures, mut tried) = (Vec::new(), Vec::new(), Vec::new());
        // The index is asked again for each part, since a compaction may move the chunks meanwhile.
        while let Some(part) = self.next_part(root, &wanted, &tried) {
            let reading = self.read_part(&part, wanted.intersection(&part.present()));
            wanted = wanted.difference(&reading.intact.iter().map(Chunk::index).collect());
            chunks.extend(reading.intact);
            failures.extend(reading.error.map(|error| (reading.unreadable, error)));
            tried.push(part);
        }
        let mut failures = failures.into_iter();
        match failures.find(|(unreadable, _)| unreadable.first_common(&wanted).is_some()) {
            None => Ok(chunks),
            Some((_, error)) => {
                tracing::warn!(%error, "cannot read custody; check the disk and the descriptor limit");
                self.index().failed_reads += 1;
                Err(error)
            }
        }
    }

    fn next_part(&self, root: Root, wanted: &IndexSet, tried: &[Part]) -> Option<Part> {
        let is_useful = |part: &&Part| {
            part.present().first_common(wanted).is_some() && !tried.iter().any(|it| it.is(part))
        };
        self.index().get(root)?.parts.iter().rfind(is_useful).cloned()
    }

    fn read_part(&self, part: &Part, wanted: IndexSet) -> Reading {
        let reading = match self.open(part.segment) {
            Ok(file) => part.batch.read(&*file, &wanted),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Reading::default(),
            // This shows nothing about the chunks, so the index takes no note of it.
            Err(error) => return Reading::failed(wanted, error),
        };
        if reading.error.is_some() {
            self.reopen(part.segment);
        }
        let chunks = self.index().on_read(part, &wanted, &reading);
        if chunks > 0 {
            let root = part.batch.commitment().root();
            tracing::warn!(%root, chunks, "damaged custody; check the disk");
        }
        reading
    }

    fn open(&self, number: u64) -> io::Result<Arc<dyn File>> {
        let kept_open = self.index().segments.file(number);
        kept_open.map_or_else(|| self.disk.open(&segment_name(number)).map(Arc::from), Ok)
    }
}

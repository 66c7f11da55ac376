//! One save, as it lies in a segment. It takes one of two forms, whichever is smaller:
//!
//! | form | holds | survives a lost page by |
//! |---|---|---|
//! | [`Chunked`] | chunks and their proofs | losing only the chunks on it, which peers send again |
//! | [`Packed`] | a short block's own bytes, beside those of the saves that share its sync | a second copy |
//!
//! Both have their manifests twice, and each copy starts on a page: recovery knows where to look, and no save
//! rewrites a page of an earlier one. They are written in whole pages, which bypass the page cache. Blocks, chunks and
//! proofs need no checksum, since they are checked against the root.

mod appender;
mod chunked;
mod packed;
mod reading;

use std::io;
use std::ops::Range;

use swell_codec::{Chunk, Commitment};
use swell_protocol::{IndexSet, ToSave};

use self::appender::Appender;
use self::chunked::Chunked;
use self::packed::{Pack, Packed};
pub(crate) use self::reading::Reading;
use crate::disk::{File, PAGE_BYTES};
use crate::frame::{MAX_FAILED_PAGES, Seal};
use crate::manifest::Manifest;

/// A whole batch is checked this much at a time, so that starting a node takes little memory.
const CHECK_BYTES: usize = 512 << 10;

/// What one save wrote, and where. It takes one bit of memory for each of the block's chunks.
#[derive(Debug)]
pub(crate) enum Batch {
    Chunked(Chunked),
    Packed(Packed),
}

impl Batch {
    /// Writes a batch for each save to the file `name` from `start` on, in order, and does not sync them. It sets the
    /// start of each manifest. Loose pieces must be in order, with exactly the proofs of their groups.
    pub fn write_all(
        seal: &Seal,
        (file, name): (&dyn File, &str),
        start: u64,
        saves: Vec<(Manifest, ToSave)>,
    ) -> io::Result<Vec<(Self, Manifest)>> {
        let (mut written, mut saves) =
            (Vec::<(Self, Manifest)>::new(), saves.into_iter().peekable());
        while let Some((manifest, chunks)) = saves.next() {
            let start = written.last().map_or(start, |(batch, _)| batch.end());
            if !is_worth_packing(&manifest, &chunks) {
                let manifest = Manifest { start, ..manifest };
                let batch = Chunked::write(seal, file, name, &manifest, &chunks)?;
                written.push((Self::Chunked(batch), manifest));
                continue;
            }
            let mut pack = Pack::new(start);
            pack.add(manifest, chunks);
            while let Some((manifest, chunks)) =
                saves.next_if(|it| pack.has_room() && is_worth_packing(&it.0, &it.1))
            {
                pack.add(manifest, chunks);
            }
            written
                .extend(pack.write(seal, file, name)?.map(|(batch, it)| (Self::Packed(batch), it)));
        }
        Ok(written)
    }

    /// Every batch that still has either manifest in the `unscanned` parts of a segment. It reads one
    /// manifest for each batch, unless that one is damaged or unread: then it tries each page until it
    /// meets another. It leaves the pages that may yet begin a batch, and is an error if there are any.
    pub fn scan(
        seal: &Seal,
        file: &dyn File,
        name: &str,
        unscanned: &mut Vec<Range<u64>>,
        mut parse: impl FnMut(&[u8]) -> Option<Manifest>,
    ) -> (Vec<(Self, Manifest)>, io::Result<()>) {
        let (mut batches, mut unread, mut outcome) = (Vec::new(), Vec::new(), Ok(()));
        while unread.len() < MAX_FAILED_PAGES
            && let Some(at) = unscanned.first().map(|range| range.start)
        {
            let page = at..at + PAGE_BYTES as u64;
            cut(unscanned, &page);
            match seal.read(file, name, at) {
                Ok(payload) => {
                    let found =
                        payload.and_then(|it| Self::found(&it, at, &mut parse)).unwrap_or_default();
                    if let Some((batch, _)) = found.first() {
                        cut(unscanned, &batch.place());
                        cut(&mut unread, &batch.place());
                    }
                    batches.extend(found);
                }
                Err(error) => {
                    unread.push(page);
                    outcome = Err(error);
                }
            }
        }
        // They go last, so that the next scan begins with what this one did not reach.
        for page in unread {
            match unscanned.last_mut() {
                Some(last) if last.end == page.start => last.end = page.end,
                _ => unscanned.push(page),
            }
        }
        (batches, outcome.or_else(|error| if unscanned.is_empty() { Ok(()) } else { Err(error) }))
    }

    /// The batches that have this frame at the offset `at`, if that is one of its two places.
    fn found(
        payload: &[u8],
        at: u64,
        parse: impl FnOnce(&[u8]) -> Option<Manifest>,
    ) -> Option<Vec<(Self, Manifest)>> {
        if let Some(manifests) = Manifest::from_pack(payload) {
            let batches = Packed::found(manifests, payload.len(), at)?;
            return Some(batches.map(|(batch, it)| (Self::Packed(batch), it)).collect());
        }
        let manifest = parse(payload)?;
        Some(vec![(Self::Chunked(Chunked::found(&manifest, payload.len(), at)?), manifest)])
    }

    /// Reads and checks `wanted`, which must all be in this batch.
    pub fn read(&self, file: &dyn File, wanted: &IndexSet) -> Reading {
        match self {
            Self::Chunked(batch) => batch.read(file, wanted),
            Self::Packed(batch) => batch.read(file, wanted),
        }
    }

    /// These chunks, in slices that take little memory to read.
    pub fn slices(&self, chunks: &IndexSet) -> impl Iterator<Item = IndexSet> {
        let step = CHECK_BYTES / self.commitment().layout().chunk_bytes();
        let part = move |first| chunks.intersection(&(first..first + step as u32).into());
        (0..chunks.end()).step_by(step).map(part).filter(|part| !part.is_empty())
    }

    /// Reads all of the batch, a part at a time. It gives the chunks that are damaged, and those that
    /// are unread. After a part of which nothing could be read, the rest is left unread.
    pub fn check(&self, file: &dyn File) -> (IndexSet, IndexSet) {
        let (mut damaged, mut unread) = (IndexSet::default(), self.chunks().clone());
        for part in self.slices(self.chunks()) {
            let reading = self.read(file, &part);
            let read = part.difference(&reading.unreadable);
            if read.is_empty() {
                break;
            }
            unread = unread.difference(&read);
            damaged.add_all(&read.difference(&reading.intact.iter().map(Chunk::index).collect()));
        }
        (damaged, unread)
    }

    pub fn commitment(&self) -> Commitment {
        match self {
            Self::Chunked(Chunked { commitment, .. }) | Self::Packed(Packed { commitment, .. }) => {
                *commitment
            }
        }
    }

    /// The chunks that were saved.
    pub fn chunks(&self) -> &IndexSet {
        match self {
            Self::Chunked(Chunked { chunks, .. }) | Self::Packed(Packed { chunks, .. }) => chunks,
        }
    }

    /// Where it lies in its segment. The batches of a pack have the same place.
    pub fn place(&self) -> Range<u64> {
        match self {
            Self::Chunked(batch) => batch.place(),
            Self::Packed(batch) => batch.place(),
        }
    }

    /// A number that grows with each save to its segment.
    pub fn order(&self) -> u64 {
        match self {
            Self::Chunked(batch) => batch.place().start,
            Self::Packed(batch) => batch.order(),
        }
    }

    /// Its length on disk, or its share of its pack.
    pub fn bytes(&self) -> u64 {
        match self {
            Self::Chunked(batch) => batch.place().end - batch.place().start,
            Self::Packed(batch) => batch.share(),
        }
    }

    /// Where the next save starts.
    pub fn end(&self) -> u64 {
        self.place().end
    }
}

/// True if a save has no chunks, or a whole short block whose two copies take less than its chunks and their proofs.
fn is_worth_packing(manifest: &Manifest, chunks: &ToSave) -> bool {
    let layout = manifest.commitment.layout();
    manifest.chunks.is_empty()
        || (matches!(chunks, ToSave::FromBlock(..))
            && layout.block_bytes() <= packed::MAX_BLOCK_BYTES
            && 2 * layout.block_bytes() < Chunked::body_bytes_of(manifest) as u64)
}

/// Takes `hole` out of these ranges.
fn cut(ranges: &mut Vec<Range<u64>>, hole: &Range<u64>) {
    let sides = |of: Range<u64>| [of.start..of.end.min(hole.start), of.start.max(hole.end)..of.end];
    *ranges = ranges.drain(..).flat_map(sides).filter(|side| !side.is_empty()).collect();
}

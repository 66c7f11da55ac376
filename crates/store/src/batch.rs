//! One save, as it lies in a segment:
//!
//! ```text
//! manifest | proofs | chunks | proofs again | padding | manifest again | padding
//! ```
//!
//! The manifest gives the commitment and the chunks' indexes, from which every other position follows.
//! Proofs and chunks need no checksum, since they are checked against the root. Whatever more than
//! one chunk depends on is there twice, so a flipped bit costs one chunk at most. Both manifests
//! start on a page: recovery knows where to look, and no save rewrites a page of an earlier one.
//!
//! A batch is usually a whole block. It is written in whole pages, which bypass the page cache, and a
//! read takes only the chunks that it names. A long batch's manifest is padded so that its chunks start on
//! a page. The disk can then take the block from where it lies in memory.

use std::io::{self, Write};
use std::ops::Range;

use swell_codec::{Buffer, Chunk, Commitment, Layout, Proof};
use swell_protocol::wire::Field;
use swell_protocol::{IndexSet, ToSave};

use crate::disk::{File, PAGE_BYTES, read_if_there};
use crate::frame::{MAX_FAILED_PAGES, MAX_PAYLOAD_BYTES, Seal};
use crate::manifest::{MAX_CLAIMS, Manifest};

/// A batch is gathered into writes of this size: few, since each waits for the disk, and small enough
/// to stay in the processor's cache.
const WRITE_BYTES: usize = 1 << 20;
/// A whole batch is checked this much at a time, so that starting a node takes little memory.
const CHECK_BYTES: usize = 512 << 10;

/// What one save wrote, and where. It takes one bit of memory for each of the block's chunks.
#[derive(Debug)]
pub(crate) struct Batch {
    pub commitment: Commitment,
    pub chunks: IndexSet,
    /// The offset of its first manifest.
    start: u64,
    /// The groups that its chunks are from.
    groups: IndexSet,
    manifest_bytes: usize,
    proofs_bytes: usize,
}

/// What came of reading some chunks of a batch. Those in neither set are damaged.
#[derive(Default)]
pub(crate) struct Reading {
    /// The chunks that are still what the root commits to.
    pub intact: Vec<Chunk>,
    /// The chunks that the disk failed to read.
    pub unreadable: IndexSet,
    /// The last of its errors.
    pub error: Option<io::Error>,
}

impl Batch {
    fn new(manifest: &Manifest, payload_bytes: usize) -> Self {
        let Manifest { start, commitment, .. } = *manifest;
        let (layout, chunks) = (commitment.layout(), manifest.chunks.clone());
        let groups = groups_of(layout, &chunks);
        let proofs_bytes = groups.iter().map(|group| layout.proof_bytes_of(group)).sum();
        let manifest_bytes = Seal::framed_bytes(payload_bytes);
        Self { commitment, chunks, start, groups, manifest_bytes, proofs_bytes }
    }

    /// The manifest's bytes, padded if the batch is long.
    fn payload(manifest: &Manifest) -> Vec<u8> {
        let mut payload = manifest.encoded();
        let batch = Self::new(manifest, payload.len());
        if batch.body_bytes() > WRITE_BYTES {
            let before_chunks = batch.manifest_bytes + batch.proofs_bytes;
            let padding = before_chunks.next_multiple_of(PAGE_BYTES) - before_chunks;
            payload.resize(payload.len() + padding, 0);
        }
        payload
    }

    /// Writes the batch to the file `name`, and does not sync it. Loose pieces must be in order,
    /// with exactly the proofs of their groups.
    pub fn write(
        seal: &Seal,
        file: &dyn File,
        name: &str,
        manifest: &Manifest,
        chunks: &ToSave,
    ) -> io::Result<Self> {
        let payload = (manifest.claims.len() <= MAX_CLAIMS).then(|| Self::payload(manifest));
        let payload = payload.filter(|payload| payload.len() <= MAX_PAYLOAD_BYTES);
        let payload = payload.ok_or_else(|| io::Error::other("a manifest has too many claims"))?;
        let batch = Self::new(manifest, payload.len());
        let proofs: Vec<Proof> = match chunks {
            ToSave::Pieces(pieces) => pieces.proofs.clone(),
            ToSave::FromBlock(block, _) => batch.groups.iter().map(|g| block.proof(g)).collect(),
        };
        let proofs = || proofs.iter().map(|proof| &proof.bytes()[..]);
        let chunks: Vec<&[u8]> = match chunks {
            ToSave::Pieces(pieces) => pieces.chunks.iter().map(|c| &c.bytes()[..]).collect(),
            ToSave::FromBlock(block, _) => {
                batch.chunks.runs().into_iter().flat_map(|run| block.run_bytes(run)).collect()
            }
        };
        let padding = |from: u64, to: u64| &[0; PAGE_BYTES][..(to - from) as usize];
        let second = batch.second_manifest();

        let mut out = Appender::new(file, batch.start..batch.end());
        out.write_all(&seal.frame(name, batch.start, &payload))?;
        proofs().chain(chunks).chain(proofs()).try_for_each(|part| out.write_all(part))?;
        out.write_all(padding(batch.body() + batch.body_bytes() as u64, second))?;
        out.write_all(&seal.frame(name, second, &payload))?;
        out.write_all(padding(second + batch.manifest_bytes as u64, batch.end()))?;
        out.flush()?;
        assert_eq!(out.at, batch.end(), "a batch is not as long as its manifest says");
        Ok(batch)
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
            let found = |payload: Vec<u8>| Self::found(parse(&payload)?, payload.len(), at);
            match seal.read(file, name, at).map(|payload| payload.and_then(found)) {
                Ok(Some((batch, manifest))) => {
                    cut(unscanned, &batch.place());
                    cut(&mut unread, &batch.place());
                    batches.push((batch, manifest));
                }
                Ok(None) => {}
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

    /// The batch that has this manifest at the offset `at`, if that is one of its two places.
    fn found(manifest: Manifest, payload_bytes: usize, at: u64) -> Option<(Self, Manifest)> {
        if manifest.start > at || manifest.chunks.end() > manifest.commitment.layout().n() {
            return None;
        }
        let batch = Self::new(&manifest, payload_bytes);
        (at == batch.start || at == batch.second_manifest()).then_some((batch, manifest))
    }

    /// Reads and checks `wanted`, which must all be in this batch. They share one buffer.
    pub fn read(&self, file: &dyn File, wanted: &IndexSet) -> Reading {
        let layout = self.layout();
        let chunk_bytes = layout.chunk_bytes();
        let mut reading = Reading::default();
        let mut buffer = Buffer::zeroed(wanted.len() as usize * chunk_bytes);
        let mut rest = &mut buffer[..];
        for run in wanted.runs() {
            let place = rest.split_off_mut(..run.len() * chunk_bytes);
            self.read_run(file, run, place.expect("the buffer fits every run"), &mut reading);
        }
        let mut bytes = buffer.freeze();
        for group in groups_of(layout, wanted).iter() {
            let indexes = || layout.chunks_of(group).filter(|&index| wanted.contains(index));
            let chunks = indexes().map(|index| (index, bytes.split_to(chunk_bytes))).collect();
            match self.read_proof(file, group) {
                Ok(Some(proof)) => reading.intact.extend(proof.check_chunks(chunks)),
                Ok(None) => {}
                Err(error) => {
                    reading.unreadable.add_all(&indexes().collect());
                    reading.error = Some(error);
                }
            }
        }
        reading
    }

    /// These chunks, in slices that take little memory to read.
    pub fn slices(&self, chunks: &IndexSet) -> impl Iterator<Item = IndexSet> {
        let step = CHECK_BYTES / self.layout().chunk_bytes();
        let part = move |first| chunks.intersection(&(first..first + step as u32).into());
        (0..chunks.end()).step_by(step).map(part).filter(|part| !part.is_empty())
    }

    /// Reads all of the batch, a part at a time. It gives the chunks that are damaged, and those that
    /// are unread. After a part of which nothing could be read, the rest is left unread.
    pub fn check(&self, file: &dyn File) -> (IndexSet, IndexSet) {
        let (mut damaged, mut unread) = (IndexSet::default(), self.chunks.clone());
        for part in self.slices(&self.chunks) {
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

    /// If the run cannot be read at once, each chunk is tried alone, so that a bad page costs only
    /// what it held.
    fn read_run(&self, file: &dyn File, run: Range<u32>, place: &mut [u8], reading: &mut Reading) {
        let chunk_bytes = self.layout().chunk_bytes();
        let before = rank(&self.chunks, run.start) * chunk_bytes;
        let start = self.body() + (self.proofs_bytes + before) as u64;
        if file.read_at(start, place).is_ok() {
            return;
        }
        let offsets = (start..).step_by(chunk_bytes);
        for ((index, at), place) in run.zip(offsets).zip(place.chunks_mut(chunk_bytes)) {
            if let Err(error) = read_if_there(file, at, place) {
                reading.unreadable.insert(index);
                reading.error = Some(error);
            }
        }
    }

    /// The first intact copy of a group's proof. It is an error only if a copy that could not be
    /// read may be intact.
    fn read_proof(&self, file: &dyn File, group: u32) -> io::Result<Option<Proof>> {
        let layout = self.layout();
        // Only a block's last group can have a short proof, and it comes last here too.
        let place = rank(&self.groups, group) * layout.proof_bytes();
        let mut outcome = Ok(None);
        for copy in [0, self.body_bytes() - self.proofs_bytes] {
            let mut bytes = vec![0; layout.proof_bytes_of(group)];
            if let Err(error) = read_if_there(file, self.body() + (copy + place) as u64, &mut bytes)
            {
                outcome = Err(error);
            } else if let Ok(proof) = self.commitment.check_proof(group, bytes.into()) {
                return Ok(Some(proof));
            }
        }
        outcome
    }

    fn layout(&self) -> Layout {
        self.commitment.layout()
    }

    fn body(&self) -> u64 {
        self.start + self.manifest_bytes as u64
    }

    fn body_bytes(&self) -> usize {
        2 * self.proofs_bytes + self.chunks.len() as usize * self.layout().chunk_bytes()
    }

    fn second_manifest(&self) -> u64 {
        (self.body() + self.body_bytes() as u64).next_multiple_of(PAGE_BYTES as u64)
    }

    /// Where it lies in its segment.
    pub fn place(&self) -> Range<u64> {
        self.start..self.end()
    }

    /// Its length on disk.
    pub fn bytes(&self) -> u64 {
        self.end() - self.start
    }

    /// Where the next batch starts.
    pub fn end(&self) -> u64 {
        (self.second_manifest() + self.manifest_bytes as u64).next_multiple_of(PAGE_BYTES as u64)
    }
}

/// Appends to a file from memory that starts on a page.
struct Appender<'a> {
    file: &'a dyn File,
    at: u64,
    /// What has yet to be written is from `start` on. It never grows beyond its first allocation.
    buffer: Vec<u8>,
    start: usize,
}

impl<'a> Appender<'a> {
    fn new(file: &'a dyn File, place: Range<u64>) -> Self {
        let bytes = WRITE_BYTES.min((place.end - place.start) as usize);
        let mut buffer = Vec::<u8>::with_capacity(PAGE_BYTES + bytes);
        let start = buffer.as_ptr().align_offset(PAGE_BYTES);
        buffer.resize(start, 0);
        Self { file, at: place.start, buffer, start }
    }
}

impl Write for Appender<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let end = self.start + WRITE_BYTES;
        let pending = self.buffer.len() - self.start;
        // The writes are the same wherever the bytes lie in memory, so that a simulation repeats.
        let is_whole_write = bytes.len() >= WRITE_BYTES && pending.is_multiple_of(PAGE_BYTES);
        if is_whole_write || pending == WRITE_BYTES {
            self.flush()?;
        }
        if is_whole_write && bytes.as_ptr().addr().is_multiple_of(PAGE_BYTES) {
            self.file.write_at(self.at, &bytes[..WRITE_BYTES])?;
            self.at += WRITE_BYTES as u64;
            return Ok(WRITE_BYTES);
        }
        let taken = bytes.len().min(end - self.buffer.len());
        self.buffer.extend_from_slice(&bytes[..taken]);
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        if self.buffer.len() > self.start {
            self.file.write_at(self.at, &self.buffer[self.start..])?;
            self.at += self.buffer.drain(self.start..).len() as u64;
        }
        Ok(())
    }
}

/// Takes `hole` out of these ranges.
fn cut(ranges: &mut Vec<Range<u64>>, hole: &Range<u64>) {
    let sides = |of: Range<u64>| [of.start..of.end.min(hole.start), of.start.max(hole.end)..of.end];
    *ranges = ranges.drain(..).flat_map(sides).filter(|side| !side.is_empty()).collect();
}

/// How many members come before `index`.
fn rank(set: &IndexSet, index: u32) -> usize {
    set.intersection(&(0..index).into()).len() as usize
}

fn groups_of(layout: Layout, chunks: &IndexSet) -> IndexSet {
    let mut groups = IndexSet::default();
    for run in chunks.runs() {
        groups.insert_run(layout.group_of(run.start)..layout.group_of(run.end - 1) + 1);
    }
    groups
}

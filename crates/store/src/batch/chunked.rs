//! A save of chunks with their proofs:
//!
//! ```text
//! manifest | proofs | chunks | proofs again | padding | manifest again | padding
//! ```
//!
//! The manifest gives the commitment and the chunks' indexes, from which every other position follows.
//! Whatever more than one chunk depends on is there twice, so a flipped bit costs one chunk at most.
//!
//! A batch is usually a whole block, and a read takes only the chunks that it names. A long batch's manifest is
//! padded so that its chunks start on a page. The disk can then take the block from where it lies in memory.

use std::io::{self, Write};
use std::ops::Range;

use swell_codec::{Buffer, Commitment, Layout, Proof};
use swell_protocol::wire::Field;
use swell_protocol::{IndexSet, ToSave};

use super::appender::WRITE_BYTES;
use super::{Appender, Reading};
use crate::disk::{File, PAGE_BYTES, read_if_there};
use crate::frame::Seal;
use crate::manifest::Manifest;

#[derive(Debug)]
pub(crate) struct Chunked {
    pub commitment: Commitment,
    pub chunks: IndexSet,
    /// The offset of its first manifest.
    start: u64,
    /// The groups that its chunks are from.
    groups: IndexSet,
    manifest_bytes: usize,
    proofs_bytes: usize,
}

impl Chunked {
    fn new(manifest: &Manifest, payload_bytes: usize) -> Self {
        let Manifest { start, commitment, .. } = *manifest;
        let (layout, chunks) = (commitment.layout(), manifest.chunks.clone());
        let groups = groups_of(layout, &chunks);
        let proofs_bytes = groups.iter().map(|group| layout.proof_bytes_of(group)).sum();
        let manifest_bytes = Seal::framed_bytes(payload_bytes);
        Self { commitment, chunks, start, groups, manifest_bytes, proofs_bytes }
    }

    /// The length of a save's chunks and of both copies of their proofs.
    pub fn body_bytes_of(manifest: &Manifest) -> usize {
        Self::new(manifest, 0).body_bytes()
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

    /// Writes the batch to the file `name`, and does not sync it.
    pub fn write(
        seal: &Seal,
        file: &dyn File,
        name: &str,
        manifest: &Manifest,
        chunks: &ToSave,
    ) -> io::Result<Self> {
        let payload = Manifest::within_limits([manifest], Self::payload(manifest))?;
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

        let second = batch.second_manifest();

        let mut out = Appender::new(file, batch.start..batch.end());
        out.write_all(&seal.frame(name, batch.start, &payload))?;
        proofs().chain(chunks).chain(proofs()).try_for_each(|part| out.write_all(part))?;
        out.pad_to_page()?;
        out.write_all(&seal.frame(name, second, &payload))?;
        out.pad_to_page()?;
        out.finish()?;
        Ok(batch)
    }

    /// The batch that has this manifest at the offset `at`, if that is one of its two places.
    pub fn found(manifest: &Manifest, payload_bytes: usize, at: u64) -> Option<Self> {
        let batch = manifest.fits(at).then(|| Self::new(manifest, payload_bytes))?;
        (at == batch.start || at == batch.second_manifest()).then_some(batch)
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

    fn end(&self) -> u64 {
        (self.second_manifest() + self.manifest_bytes as u64).next_multiple_of(PAGE_BYTES as u64)
    }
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

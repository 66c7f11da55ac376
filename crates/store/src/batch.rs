//! One save, as it lies in a segment:
//!
//! ```text
//! manifest | proofs | chunks | proofs again | padding | manifest again | padding
//! ```
//!
//! The manifest gives the header and the chunks' indexes, from which every other position follows.
//! Proofs and chunks need no checksum, since they are checked against the root. Whatever more than
//! one chunk depends on is there twice, so a flipped bit costs one chunk at most. Both manifests
//! start on a page: recovery knows where to look, and no save rewrites a page of an earlier one.

use bytes::{Buf, BufMut, Bytes};
use swell_codec::{Chunk, Layout, Pieces, Proof};
use swell_protocol::{Header, IndexSet};

use crate::disk::{File, PAGE_BYTES, salvage};
use crate::frame::Seal;

/// What one save wrote, and where.
#[derive(Debug)]
pub(crate) struct Batch {
    pub header: Header,
    pub chunks: IndexSet,
    /// The offset of its first manifest.
    start: u64,
    /// The groups that its chunks are from, in order.
    groups: Vec<u32>,
    manifest_bytes: usize,
    proofs_bytes: usize,
}

impl Batch {
    fn new(header: Header, chunks: IndexSet, start: u64) -> Self {
        let layout = header.commitment.layout();
        let mut groups: Vec<u32> = chunks.iter().map(|index| layout.group_of(index)).collect();
        groups.dedup();
        groups.shrink_to_fit();
        let proofs_bytes = groups.iter().map(|&group| layout.proof_bytes_of(group)).sum();
        let manifest_bytes = Seal::framed_bytes(manifest(&header, &chunks, start).len());
        Self { header, chunks, start, groups, manifest_bytes, proofs_bytes }
    }

    /// The batch that holds `pieces` at `start` of the file `name`, and its bytes. The pieces must
    /// be of `header`'s block, in order, with exactly the proofs of their groups.
    pub fn encode(
        seal: &Seal,
        name: &str,
        start: u64,
        header: &Header,
        pieces: &Pieces,
    ) -> (Self, Vec<u8>) {
        let batch = Self::new(*header, pieces.chunks.iter().map(Chunk::index).collect(), start);
        let manifest = manifest(header, &batch.chunks, start);
        let proofs = || pieces.proofs.iter().map(Proof::bytes);
        let mut bytes = Vec::with_capacity(batch.bytes() as usize);
        bytes.put_slice(&seal.frame(name, start, &manifest));
        for piece in proofs().chain(pieces.chunks.iter().map(Chunk::bytes)).chain(proofs()) {
            bytes.put_slice(piece);
        }
        bytes.resize((batch.second_manifest() - start) as usize, 0);
        bytes.put_slice(&seal.frame(name, batch.second_manifest(), &manifest));
        bytes.resize(batch.bytes() as usize, 0);
        (batch, bytes)
    }

    /// Every batch of a segment that still has either manifest. It reads one manifest for each
    /// batch, unless that one is damaged: then it tries each page until it meets another.
    pub fn scan(seal: &Seal, file: &dyn File, name: &str, file_bytes: u64) -> Vec<Self> {
        let mut batches = Vec::new();
        let mut at = 0;
        while at < file_bytes {
            let found = seal.read(file, name, at).and_then(|payload| Self::parse(&payload, at));
            at = found.as_ref().map_or(at + PAGE_BYTES as u64, Self::end);
            batches.extend(found);
        }
        batches
    }

    /// The batch that has this manifest at the offset `at`.
    fn parse(mut payload: &[u8], at: u64) -> Option<Self> {
        let start = payload.try_get_u64_le().ok().filter(|&start| start <= at)?;
        let header_bytes = payload.try_get_u8().ok()?;
        let (header, mut runs) = payload.split_at_checked(header_bytes.into())?;
        let header = Header::from_bytes(header).ok()?;
        let mut chunks = IndexSet::default();
        while runs.has_remaining() {
            let (first, last) = (runs.try_get_u16_le().ok()?, runs.try_get_u16_le().ok()?);
            chunks.insert_run(first.into()..u32::from(last) + 1);
        }
        if chunks.end() > header.commitment.layout().n() {
            return None;
        }
        let batch = Self::new(header, chunks, start);
        (at == start || at == batch.second_manifest()).then_some(batch)
    }

    /// The chunks that are still what the root commits to. They share one buffer.
    pub fn read_all(&self, file: &dyn File) -> Vec<Chunk> {
        let mut body = Bytes::from(salvage(file, self.body(), self.body_bytes()));
        let mut first = body.split_to(self.proofs_bytes);
        let mut second = body.split_off(body.len() - self.proofs_bytes);
        let (commitment, layout) = (self.header.commitment, self.layout());
        let mut intact = Vec::new();
        for &group in &self.groups {
            let len = layout.proof_bytes_of(group);
            let copies = [first.split_to(len), second.split_to(len)];
            let proof =
                copies.into_iter().find_map(|copy| commitment.check_proof(group, copy).ok());
            for index in layout.chunks_of(group).filter(|&index| self.chunks.contains(index)) {
                let bytes = body.split_to(layout.chunk_bytes());
                intact
                    .extend(proof.as_ref().and_then(|proof| proof.check_chunk(index, bytes).ok()));
            }
        }
        intact
    }

    /// One chunk, if it is here and intact. Only it and its proof are read.
    pub fn read_one(&self, file: &dyn File, index: u32) -> Option<Chunk> {
        let layout = self.layout();
        let group = layout.group_of(index);
        let read = |at: usize, len| Bytes::from(salvage(file, self.body() + at as u64, len));
        // Only a block's last group can have a short proof, and it comes last here too.
        let proof_at = self.groups.binary_search(&group).ok()? * layout.proof_bytes();
        let proof = [0, self.body_bytes() - self.proofs_bytes].into_iter().find_map(|copy| {
            let bytes = read(copy + proof_at, layout.proof_bytes_of(group));
            self.header.commitment.check_proof(group, bytes).ok()
        })?;
        let rank = self.chunks.iter().position(|held| held == index)?;
        let bytes = read(self.proofs_bytes + rank * layout.chunk_bytes(), layout.chunk_bytes());
        proof.check_chunk(index, bytes).ok()
    }

    fn layout(&self) -> Layout {
        self.header.commitment.layout()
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

    /// Its length on disk.
    pub fn bytes(&self) -> u64 {
        self.end() - self.start
    }

    /// Where the next batch starts.
    pub fn end(&self) -> u64 {
        (self.second_manifest() + self.manifest_bytes as u64).next_multiple_of(PAGE_BYTES as u64)
    }
}

fn manifest(header: &Header, chunks: &IndexSet, start: u64) -> Vec<u8> {
    let header = header.to_bytes();
    let mut payload = Vec::new();
    payload.put_u64_le(start);
    payload.put_u8(header.len() as u8);
    payload.put_slice(&header);
    for run in chunks.runs() {
        payload.put_u16_le(run.start as u16);
        payload.put_u16_le((run.end - 1) as u16);
    }
    payload
}

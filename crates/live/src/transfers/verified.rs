//! The checked pieces of one block that are in memory. Nothing else is ever sent or saved.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use swell_codec::{
    Chunk, Commitment, Encoded, Evidence, Layout, PACKET_CHUNK_BYTES, Pieces, Proof, Verdict,
};

use super::transfer::MAX_WHOLE_BYTES;
use crate::wire::{Message, Piece, PieceId, Run};
use crate::{BlockId, IndexSet, Offence};

pub(crate) struct Verified {
    commitment: Commitment,
    content: Content,
    proofs: IndexSet,
    chunks: IndexSet,
    count: u32,
    evidence: Option<Arc<Evidence>>,
}

enum Content {
    /// Chunks are in order of arrival; `positions` gives each index's position among them.
    Partial {
        proofs: Vec<Option<Proof>>,
        chunks: Vec<Chunk>,
        positions: Vec<u16>,
    },
    Whole(Arc<Encoded>),
}

/// What became of a piece that was not corrupt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Checked {
    New,
    Held,
    /// A chunk whose group's proof has not come.
    Uncheckable,
}

impl Verified {
    pub fn new(commitment: Commitment) -> Self {
        let layout = commitment.layout();
        let content = Content::Partial {
            proofs: vec![None; layout.groups() as usize],
            chunks: Vec::new(),
            positions: vec![0; layout.n() as usize],
        };
        Self {
            commitment,
            content,
            proofs: IndexSet::EMPTY,
            chunks: IndexSet::EMPTY,
            count: 0,
            evidence: None,
        }
    }

    pub fn commitment(&self) -> Commitment {
        self.commitment
    }

    pub fn layout(&self) -> Layout {
        self.commitment.layout()
    }

    pub fn proofs(&self) -> &IndexSet {
        &self.proofs
    }

    pub fn chunks(&self) -> &IndexSet {
        &self.chunks
    }

    /// How many chunks are held.
    pub fn count(&self) -> u32 {
        self.count
    }

    pub fn bytes(&self) -> u64 {
        u64::from(self.count) * self.layout().chunk_bytes() as u64
    }

    /// The group of a piece, if the block has such a piece.
    pub fn group_of(&self, id: PieceId) -> Option<u32> {
        let layout = self.layout();
        match id {
            PieceId::Proof(group) => Some(group.into()).filter(|&group| group < layout.groups()),
            PieceId::Chunk(index) => {
                (u32::from(index) < layout.n()).then(|| layout.group_of(index.into()))
            }
        }
    }

    /// The segments in which the block travels whole. They are numbered after its chunks.
    pub fn segments(&self) -> impl Iterator<Item = PieceId> + use<> {
        let layout = self.layout();
        let count = layout.block_bytes().div_ceil(PACKET_CHUNK_BYTES as u64).max(1) as u32;
        (layout.n()..layout.n() + count).map(|index| PieceId::Chunk(index as u16))
    }

    /// The place of a segment in the block, if this piece is one.
    pub fn segment(&self, id: PieceId) -> Option<Range<usize>> {
        let (PieceId::Chunk(index), layout) = (id, self.layout()) else { return None };
        let start = u32::from(index).checked_sub(layout.n())? as usize * PACKET_CHUNK_BYTES;
        let bytes = layout.block_bytes() as usize;
        (layout.block_bytes() <= MAX_WHOLE_BYTES && start < bytes.max(1))
            .then(|| start..bytes.min(start + PACKET_CHUNK_BYTES))
    }

    /// Checks a piece from a peer, and keeps it if it is good. A copy of a held piece is compared
    /// with it, so that corruption is noticed at any time.
    pub fn check(&mut self, piece: &Piece) -> Result<Checked, Offence> {
        let (id, bytes) = (piece.id, &piece.bytes);
        let offence = match id {
            PieceId::Proof(_) => Offence::BadProof,
            PieceId::Chunk(_) => Offence::BadChunk,
        };
        let group = self.group_of(id).ok_or(offence)?;
        if let Some(held) = self.get(id) {
            return if held == bytes { Ok(Checked::Held) } else { Err(offence) };
        }
        match id {
            PieceId::Proof(_) => {
                let proof = match piece.hashed.as_deref() {
                    Some(hashed) => self.commitment.check_hashed_proof(group, hashed.clone()),
                    None => self.commitment.check_proof(group, bytes.clone()),
                };
                self.add_proof(proof.or(Err(offence))?);
            }
            PieceId::Chunk(_) => {
                let Content::Partial { proofs, .. } = &self.content else { return Err(offence) };
                let Some(proof) = &proofs[group as usize] else { return Ok(Checked::Uncheckable) };
                self.add_chunk(check_chunk(proof, piece).ok_or(offence)?);
            }
        }
        Ok(Checked::New)
    }

    /// Checks chunks of one group, and gives those that are new. It gives `None` unless the proof is held, all are
    /// good, and all are new or all held. The k-th chunk must be the last.
    pub fn check_run(&self, run: &Run) -> Option<Vec<Chunk>> {
        let id @ PieceId::Chunk(first) = run.head().id else { return None };
        let group = self.group_of(id)?;
        let proof = match &self.content {
            Content::Whole(encoded) => &encoded.proof(group),
            Content::Partial { proofs, .. } => proofs[group as usize].as_ref()?,
        };
        let mut new = proof.check_run(first.into(), run.chunks().clone()).ok()?;
        new.retain(|chunk| !self.chunks.contains(chunk.index()));
        let passes_k = (self.count + 1..self.count + new.len() as u32).contains(&self.layout().k());
        (new.is_empty() || (new.len() == run.chunks().len() && !passes_k)).then_some(new)
    }

    /// Keeps the chunks that [`check_run`](Self::check_run) gave.
    pub fn add_run(&mut self, new: Vec<Chunk>) -> Checked {
        let checked = if new.is_empty() { Checked::Held } else { Checked::New };
        new.into_iter().for_each(|chunk| self.add_chunk(chunk));
        checked
    }

    fn add_proof(&mut self, proof: Proof) {
        if let Content::Partial { proofs, .. } = &mut self.content
            && self.proofs.insert(proof.group())
        {
            let group = proof.group() as usize;
            proofs[group] = Some(proof);
        }
    }

    fn add_chunk(&mut self, chunk: Chunk) {
        if let Content::Partial { chunks, positions, .. } = &mut self.content
            && self.chunks.insert(chunk.index())
        {
            positions[chunk.index() as usize] = chunks.len() as u16;
            chunks.push(chunk);
            self.count += 1;
        }
    }

    /// Adds pieces that were checked elsewhere, such as on their way from the disk.
    pub fn add(&mut self, pieces: &Pieces) {
        let root = self.commitment.root();
        for chunk in pieces.chunks.iter().filter(|chunk| chunk.proof().root() == root) {
            self.add_proof(chunk.proof().clone());
            self.add_chunk(chunk.clone());
        }
    }

    /// From now on every piece is held.
    pub fn complete(&mut self, encoded: Arc<Encoded>) {
        let layout = self.layout();
        self.content = Content::Whole(encoded);
        self.proofs = (0..layout.groups()).into();
        self.chunks = (0..layout.n()).into();
        self.count = layout.n();
    }

    /// Keeps the k chunks that showed the block to be invalid, so that others can see it too.
    pub fn condemn(&mut self, evidence: Arc<Evidence>) {
        self.add(evidence.pieces());
        self.evidence = Some(evidence);
    }

    /// A request for these chunks, and for those of their proofs that are not held.
    pub fn want(&self, block: BlockId, chunks: IndexSet) -> Message {
        let groups: IndexSet = chunks.iter().map(|index| self.layout().group_of(index)).collect();
        Message::Want { block, proofs: groups.difference(&self.proofs), chunks }
    }

    pub fn has_verdict(&self) -> bool {
        self.evidence.is_some() || matches!(self.content, Content::Whole(_))
    }

    /// The block, if it is available.
    pub fn whole(&self) -> Option<&Arc<Encoded>> {
        match &self.content {
            Content::Whole(encoded) => Some(encoded),
            Content::Partial { .. } => None,
        }
    }

    pub fn verdict(&self) -> Option<Verdict> {
        let invalid = self.evidence.clone().map(Verdict::Invalid);
        invalid.or_else(|| self.whole().cloned().map(Verdict::Available))
    }

    /// The bytes of a piece, if it is held.
    pub fn get(&self, id: PieceId) -> Option<Bytes> {
        match id {
            PieceId::Proof(group) if self.proofs.contains(group.into()) => match &self.content {
                Content::Whole(encoded) => Some(encoded.proof(group.into()).bytes().clone()),
                Content::Partial { proofs, .. } => {
                    Some(proofs[usize::from(group)].as_ref()?.bytes().clone())
                }
            },
            PieceId::Chunk(index) if self.chunks.contains(index.into()) => {
                Some(match &self.content {
                    Content::Whole(encoded) => encoded.chunk_bytes(index.into()),
                    Content::Partial { chunks, positions, .. } => {
                        chunks[usize::from(positions[usize::from(index)])].bytes().clone()
                    }
                })
            }
            _ => Some(self.whole()?.block().slice(self.segment(id)?)),
        }
    }

    /// The chunks that have come, unless the block is whole.
    pub fn in_order_of_arrival(&self) -> Option<&[Chunk]> {
        match &self.content {
            Content::Partial { chunks, .. } => Some(chunks),
            Content::Whole(_) => None,
        }
    }

    /// Every chunk that is held, with its proof.
    pub fn pieces(&self) -> Pieces {
        self.pieces_of(&self.chunks)
    }

    /// These chunks, which must be held.
    pub fn pieces_of(&self, indexes: &IndexSet) -> Pieces {
        indexes.iter().map(|index| self.chunk(index)).collect()
    }

    /// A chunk that is held.
    pub fn chunk(&self, index: u32) -> Chunk {
        assert!(self.chunks.contains(index), "a chunk that is not held");
        match &self.content {
            Content::Whole(encoded) => encoded.chunk(index),
            Content::Partial { chunks, positions, .. } => {
                chunks[usize::from(positions[index as usize])].clone()
            }
        }
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.count, self.chunks.len());
        assert!(
            self.chunks.end() <= self.layout().n() && self.proofs.end() <= self.layout().groups()
        );
    }
}

fn check_chunk(proof: &Proof, piece: &Piece) -> Option<Chunk> {
    let PieceId::Chunk(index) = piece.id else { return None };
    match piece.hashed.as_deref().cloned() {
        Some(hashed) => proof.check_hashed(index.into(), hashed).ok(),
        None => proof.check_chunk(index.into(), piece.bytes.clone()).ok(),
    }
}

#[cfg(test)]
mod tests;

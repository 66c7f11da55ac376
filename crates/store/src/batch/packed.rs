//! Short blocks, and claims that add no chunk, as one *pack* of the saves that share a sync:
//!
//! ```text
//! manifests | blocks | padding | manifests again | blocks again | padding
//! ```
//!
//! A short block's proofs are several times as long as the block. So only its own bytes are stored, and a read
//! encodes them again and compares the root. That takes under 0.1 ms for 10 kB. Every chunk then depends on every
//! byte, so there are two copies, and no page has a part of both.

use std::io::{self, Write};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use swell_codec::{Commitment, Encoded};
use swell_protocol::wire::Field;
use swell_protocol::{IndexSet, ToSave};

use super::{Appender, Reading};
use crate::disk::{File, PAGE_BYTES, read_if_there};
use crate::frame::Seal;
use crate::manifest::Manifest;

/// Beyond this length a second copy takes about as much as the proofs do, and each read would encode for longer.
pub(super) const MAX_BLOCK_BYTES: u64 = 64 << 10;
/// A pack takes no further save once a copy is this long. Its padding is then 3% on average.
const FULL_BYTES: u64 = 64 << 10;

/// The saves that are to be written as one pack.
pub(super) struct Pack {
    start: u64,
    manifests: Vec<Manifest>,
    blocks: Vec<Bytes>,
    bytes: u64,
}

impl Pack {
    pub fn new(start: u64) -> Self {
        Self { start, manifests: Vec::new(), blocks: Vec::new(), bytes: 0 }
    }

    pub fn has_room(&self) -> bool {
        self.bytes < FULL_BYTES
    }

    /// Adds a save that has no chunks, or has them from a whole block.
    pub fn add(&mut self, manifest: Manifest, chunks: ToSave) {
        if let ToSave::FromBlock(block, _) = chunks
            && !manifest.chunks.is_empty()
        {
            self.blocks.push(block.block());
        }
        self.bytes += manifest.encoded().len() as u64 + stored_bytes(&manifest);
        self.manifests.push(Manifest { start: self.start, ..manifest });
    }

    /// Writes both copies to the file `name`, and does not sync them.
    pub fn write(
        self,
        seal: &Seal,
        file: &dyn File,
        name: &str,
    ) -> io::Result<impl Iterator<Item = (Packed, Manifest)> + use<>> {
        let payload = Manifest::pack(&self.manifests)?;
        let shape = Shape::of(self.start, &self.manifests, payload.len());
        let mut out = Appender::new(file, shape.place());
        for at in shape.copies() {
            out.write_all(&seal.frame(name, at, &payload))?;
            self.blocks.iter().try_for_each(|block| out.write_all(block))?;
            out.pad_to_page()?;
        }
        out.finish()?;
        Ok(shape.batches(self.manifests))
    }
}

/// The length of what a pack holds of a save's block, in each copy.
fn stored_bytes(manifest: &Manifest) -> u64 {
    if manifest.chunks.is_empty() { 0 } else { manifest.commitment.layout().block_bytes() }
}

/// Where a pack lies. All of it follows from its manifests.
#[derive(Clone, Copy, Debug)]
struct Shape {
    start: u64,
    frame_bytes: u64,
    blocks_bytes: u64,
    saves: u64,
}

impl Shape {
    fn of(start: u64, manifests: &[Manifest], payload_bytes: usize) -> Self {
        let frame_bytes = Seal::framed_bytes(payload_bytes) as u64;
        let blocks_bytes = manifests.iter().map(stored_bytes).sum();
        Self { start, frame_bytes, blocks_bytes, saves: manifests.len() as u64 }
    }

    fn copy_bytes(self) -> u64 {
        (self.frame_bytes + self.blocks_bytes).next_multiple_of(PAGE_BYTES as u64)
    }

    fn copies(self) -> [u64; 2] {
        [self.start, self.start + self.copy_bytes()]
    }

    fn place(self) -> Range<u64> {
        self.start..self.start + 2 * self.copy_bytes()
    }

    fn batches(self, manifests: Vec<Manifest>) -> impl Iterator<Item = (Packed, Manifest)> {
        let mut next = self.frame_bytes;
        manifests.into_iter().zip(0..).map(move |(manifest, nth)| {
            let block = next..next + stored_bytes(&manifest);
            next = block.end;
            let (commitment, chunks) = (manifest.commitment, manifest.chunks.clone());
            (Packed { commitment, chunks, pack: self, nth, block }, manifest)
        })
    }
}

/// One save of a pack.
#[derive(Debug)]
pub(crate) struct Packed {
    pub commitment: Commitment,
    pub chunks: IndexSet,
    pack: Shape,
    nth: u64,
    /// Where its block lies in each copy.
    block: Range<u64>,
}

impl Packed {
    /// The batches of the pack that has these manifests at the offset `at`, if that is one of its two places.
    pub fn found(
        manifests: Vec<Manifest>,
        payload_bytes: usize,
        at: u64,
    ) -> Option<impl Iterator<Item = (Self, Manifest)>> {
        let start = manifests.first()?.start;
        let is_sound =
            |it: &Manifest| it.start == start && it.fits(at) && stored_bytes(it) <= MAX_BLOCK_BYTES;
        let shape = Shape::of(start, &manifests, payload_bytes);
        (manifests.iter().all(is_sound) && shape.copies().contains(&at))
            .then(|| shape.batches(manifests))
    }

    /// Gives `wanted` from the first intact copy. They are unread only if a copy that could not be read may be intact.
    pub fn read(&self, file: &dyn File, wanted: &IndexSet) -> Reading {
        match self.read_block(file) {
            Ok(Some(block)) => Reading {
                intact: wanted.iter().map(|it| block.chunk(it)).collect(),
                ..Reading::default()
            },
            Ok(None) => Reading::default(),
            Err(error) => Reading::failed(wanted.clone(), error),
        }
    }

    /// The block, from its first intact copy.
    pub fn read_block(&self, file: &dyn File) -> io::Result<Option<Arc<Encoded>>> {
        let mut outcome = Ok(None);
        for copy in self.pack.copies() {
            let mut bytes = vec![0; (self.block.end - self.block.start) as usize];
            match read_if_there(file, copy + self.block.start, &mut bytes) {
                Ok(_) => {
                    let block = swell_codec::encode(bytes.into()).expect("the block is short");
                    if block.commitment() == self.commitment {
                        return Ok(Some(Arc::new(block)));
                    }
                }
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }

    pub fn place(&self) -> Range<u64> {
        self.pack.place()
    }

    /// Each manifest is longer than a byte, so this stays within the pack.
    pub fn order(&self) -> u64 {
        self.pack.start + self.nth
    }

    /// Its block's two copies, and an equal share of the rest of the pack.
    pub fn share(&self) -> u64 {
        let rest = self.pack.copy_bytes() - self.pack.blocks_bytes;
        2 * (self.block.end - self.block.start + rest / self.pack.saves)
    }
}

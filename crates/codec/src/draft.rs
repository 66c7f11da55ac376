//! Rebuilding a block from a draft: bytes that came from elsewhere, have holes, and may be wrong.
//!
//! Every column of the chunks is a codeword of its own. So a hole erases only the narrow *strips* of
//! columns that it touches, and one parity chunk mends one hole in every strip at once.
//!
//! A draft is never trusted. It is encoded again, and yields a block only if the root matches. If it
//! does not, the draft may be at fault, so nothing follows about the root: that takes `k` chunks.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use rayon::prelude::*;

use crate::{
    Chunk, Commitment, Encoded, Layout, MIN_TASK_BYTES, Pieces,
    buffer::Buffer,
    code::{self, Row},
    encoded::Chunks,
    layout::COLUMN_BYTES,
};

/// The width in which a large block is coded anyway. Narrower strips need less parity and more time.
const STRIP_BYTES: usize = 2 * COLUMN_BYTES;

/// Which parts of a block are unknown.
#[derive(Clone)]
pub struct Holes {
    layout: Layout,
    /// For each original chunk, and for each strip of it, whether a hole touches it.
    cells: Vec<bool>,
}

impl Holes {
    /// None so far.
    pub fn new(layout: Layout) -> Self {
        Self { layout, cells: vec![false; layout.k() as usize * strips(layout)] }
    }

    /// Marks these bytes, which must be in the block, as unknown.
    pub fn add(&mut self, hole: Range<usize>) {
        if !hole.is_empty() {
            let cells = self.cell_of(hole.start)..=self.cell_of(hole.end - 1);
            self.cells[cells].fill(true);
        }
    }

    /// How many parity chunks mend them all: as many as the worst strip has holes. It is `k` at most.
    pub fn need(&self) -> u32 {
        self.by_strip().into_iter().max().unwrap_or(0)
    }

    fn by_strip(&self) -> Vec<u32> {
        let mut counts = vec![0; strips(self.layout)];
        for row in self.cells.chunks(counts.len()) {
            counts.iter_mut().zip(row).for_each(|(count, &hole)| *count += u32::from(hole));
        }
        counts
    }

    fn cell_of(&self, byte: usize) -> usize {
        let chunk_bytes = self.layout.chunk_bytes();
        byte / chunk_bytes * strips(self.layout) + byte % chunk_bytes / STRIP_BYTES
    }
}

fn strips(layout: Layout) -> usize {
    layout.chunk_bytes().div_ceil(STRIP_BYTES)
}

/// What a block is thought to be. Nothing of it may be served or saved.
pub struct Draft {
    holes: Holes,
    originals: Buffer,
    parity: Buffer,
}

impl Draft {
    /// A draft with these holes. `fill` must write all the other bytes of the block that it is given,
    /// which holds anything at first. Its error is passed on.
    pub fn new<E>(holes: Holes, fill: impl FnOnce(&mut [u8]) -> Result<(), E>) -> Result<Self, E> {
        let layout = holes.layout;
        let half = || Buffer::for_overwriting(layout.k() as usize * layout.chunk_bytes());
        let mut originals = half();
        let (block, padding) = originals.split_at_mut(layout.block_bytes() as usize);
        fill(block)?;
        padding.fill(0);
        Ok(Self { holes, originals, parity: half() })
    }

    /// How many distinct parity chunks [`finish`](Self::finish) takes. Checked originals may lower that.
    pub fn need(&self) -> u32 {
        self.holes.need()
    }

    /// Mends the holes with checked chunks, and encodes the block again, on the current rayon pool.
    ///
    /// A block that it gives is the one that [`rebuild`](crate::rebuild) would. `None` means that the
    /// chunks were too few, or the draft or the root is wrong, and is no verdict. Duplicates, and chunks
    /// of another root, are ignored.
    pub fn finish(mut self, commitment: &Commitment, pieces: Pieces) -> Option<Arc<Encoded>> {
        let layout = self.holes.layout;
        if layout != commitment.layout() {
            return None;
        }
        let chunks = crate::rebuild::distinct(commitment, pieces.chunks);
        let (originals, parity) =
            chunks.split_at(chunks.partition_point(|chunk| chunk.index() < layout.k()));
        for chunk in originals {
            let row = chunk.index() as usize;
            self.originals[row * layout.chunk_bytes()..][..layout.chunk_bytes()]
                .copy_from_slice(chunk.bytes());
            self.holes.cells[row * strips(layout)..][..strips(layout)].fill(false);
        }
        self.complete(parity.get(..self.need() as usize)?);

        let chunks = Chunks { head: self.originals.freeze(), tail: self.parity.freeze() };
        // A strip with fewer holes computes some of the given parity afresh, and to other bytes if the
        // draft is wrong. So only the originals are sure to be as they were checked.
        Encoded::verify(commitment, chunks, originals).map(Arc::new)
    }

    /// Computes the holes and the rest of the parity. Each strip uses as much of `given` as it needs.
    fn complete(&mut self, given: &[Chunk]) {
        let layout = self.holes.layout;
        let (k, chunk_bytes) = (layout.k() as usize, layout.chunk_bytes());
        if given.is_empty() {
            let originals = self.originals.chunks(chunk_bytes).map(Row::Known);
            let parity = self.parity.chunks_mut(chunk_bytes).map(Row::Missing);
            return code::complete(originals.chain(parity).collect());
        }

        let needs = self.holes.by_strip();
        let mut strips = Vec::from_iter(needs.iter().map(|_| Vec::with_capacity(2 * k)));
        let holes = self.holes.cells.chunks(needs.len());
        for (chunk, holes) in self.originals.chunks_mut(chunk_bytes).zip(holes) {
            for ((cell, &hole), strip) in chunk.chunks_mut(STRIP_BYTES).zip(holes).zip(&mut strips)
            {
                strip.push(if hole { Row::Missing(cell) } else { Row::Known(cell) });
            }
        }
        let mut given = (0..).zip(given).peekable();
        for (index, chunk) in (layout.k()..).zip(self.parity.chunks_mut(chunk_bytes)) {
            let nth = given.next_if(|(_, given)| given.index() == index).map(|(nth, given)| {
                chunk.copy_from_slice(given.bytes());
                nth
            });
            for ((cell, &need), strip) in chunk.chunks_mut(STRIP_BYTES).zip(&needs).zip(&mut strips)
            {
                let is_used = nth.is_some_and(|nth: u32| nth < need);
                strip.push(if is_used { Row::Known(cell) } else { Row::Missing(cell) });
            }
        }
        let strips_in_a_task = (MIN_TASK_BYTES / (2 * k * STRIP_BYTES)).max(1);
        strips.into_par_iter().with_min_len(strips_in_a_task).for_each(code::complete);
    }
}

impl fmt::Debug for Holes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Holes").field(&self.by_strip()).finish()
    }
}

impl fmt::Debug for Draft {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Draft").field(&self.holes).finish()
    }
}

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
    code::strip::{self, Row},
    encoded::{Chunks, add_parity},
    layout::COLUMN_BYTES,
};

/// The width in which a large block is coded anyway. Narrower strips need less parity and more time.
const STRIP_BYTES: usize = 2 * COLUMN_BYTES;

/// Each task has a work area and lists of some megabytes, so more would mostly wait for memory.
const MAX_TASKS: usize = 4;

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

/// How many threads share the strips.
fn tasks(layout: Layout) -> usize {
    let worthwhile = layout.n() as usize * layout.chunk_bytes() / MIN_TASK_BYTES;
    worthwhile.clamp(1, rayon::current_num_threads().min(strips(layout)).min(MAX_TASKS))
}

/// The work areas that mending a draft of this layout takes.
pub(crate) fn work_areas(layout: Layout) -> Vec<Buffer> {
    (0..tasks(layout)).map(|_| strip::work_area(layout.k() as usize)).collect()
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
        let mut originals = Chunks::half(layout);
        let (block, padding) = originals.split_at_mut(layout.block_bytes() as usize);
        fill(block)?;
        padding.fill(0);
        Ok(Self { holes, originals, parity: Chunks::half(layout) })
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
        let chunks = crate::commitment::distinct(commitment, pieces.chunks);
        let (originals, parity) =
            chunks.split_at(chunks.partition_point(|chunk| chunk.index() < layout.k()));
        for chunk in originals {
            let row = chunk.index() as usize;
            self.originals[row * layout.chunk_bytes()..][..layout.chunk_bytes()]
                .copy_from_slice(chunk.bytes());
            self.holes.cells[row * strips(layout)..][..strips(layout)].fill(false);
        }
        let parity = parity.get(..self.need() as usize)?;
        if parity.is_empty() {
            let rows = self.originals.chunks(layout.chunk_bytes()).take(layout.k() as usize);
            let leaves = add_parity(rows, &mut self.parity, originals);
            let chunks = Chunks::of_halves(layout, [self.originals, self.parity]);
            return Encoded::verify(commitment, chunks, leaves).map(Arc::new);
        }
        self.complete(parity);

        // A strip with fewer holes computes some of the given parity afresh, and to other bytes if the
        // draft is wrong. So only what every strip has used is sure to be as it was checked.
        let used_by_all = self.holes.by_strip().into_iter().min().unwrap_or(0) as usize;
        let unchanged = &chunks[..originals.len() + used_by_all];
        let chunks = Chunks::of_halves(layout, [self.originals, self.parity]);
        let leaves = chunks.leaves(layout, unchanged);
        Encoded::verify(commitment, chunks, leaves).map(Arc::new)
    }

    /// Computes the holes and the rest of the parity. Each strip uses as much of `given` as it needs.
    fn complete(&mut self, given: &[Chunk]) {
        let layout = self.holes.layout;
        let (k, chunk_bytes) = (layout.k() as usize, layout.chunk_bytes());

        // For each parity chunk, how many of those given come before it.
        let mut ranks = vec![u32::MAX; k];
        for (rank, chunk) in (0..).zip(given) {
            let row = chunk.index() as usize - k;
            self.parity[row * chunk_bytes..][..chunk_bytes].copy_from_slice(chunk.bytes());
            ranks[row] = rank;
        }

        // Each task takes neighbouring strips, and cuts them off its part of the chunks one by one.
        let (needs, holes) = (self.holes.by_strip(), &self.holes.cells);
        let halves = [&mut self.originals, &mut self.parity];
        let mut rest =
            Vec::from_iter(halves.into_iter().flat_map(|it| it.chunks_mut(chunk_bytes).take(k)));
        let count = tasks(layout);
        let tasks = Vec::from_iter((0..count).map(|task| {
            let strips = task * needs.len() / count..(task + 1) * needs.len() / count;
            let parts = rest.iter_mut().map(|chunk| cut(chunk, strips.len()));
            (Vec::from_iter(parts), strips)
        }));
        tasks.into_par_iter().for_each(|(mut parts, strips)| {
            for strip in strips {
                let row = |(part, is_known)| match cut(part, 1) {
                    cell if is_known => Row::Known(cell),
                    cell => Row::Missing(cell),
                };
                let is_whole = holes[strip..].iter().step_by(needs.len()).map(|&hole| !hole);
                let is_used = ranks.iter().map(|&rank| rank < needs[strip]);
                let (originals, parity) = parts.split_at_mut(k);
                let originals = originals.iter_mut().zip(is_whole).map(row);
                strip::complete(k, originals, parity.iter_mut().zip(is_used).map(row));
            }
        });
    }
}

/// Takes so many strips from the start of `part`. A chunk's last strip may be narrow.
fn cut<'a>(part: &mut &'a mut [u8], strips: usize) -> &'a mut [u8] {
    part.split_off_mut(..part.len().min(strips * STRIP_BYTES)).expect("it is that long")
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

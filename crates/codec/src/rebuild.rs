//! The verdict on a block.
//!
//! Any `k` chunks lie on exactly one codeword, so decoding never fails, and never notices a lie. The
//! lie shows afterwards. If the root commits to a codeword, every choice of `k` chunks decodes to
//! that codeword, and its tree matches. If it does not, no codeword's tree can match, whichever
//! chunks were chosen. So every node reaches the same verdict alone.

use std::sync::Arc;

use crate::{
    Chunk, Commitment, Encoded, Evidence, Layout, Pieces,
    buffer::{Buffer, MIN_KEPT_BYTES},
    code::{
        bands::Decoder,
        shape::{BAND_CHUNKS, MAX_SERIAL_BYTES, Shape},
    },
    commitment::distinct,
    encoded::Chunks,
    hash::Hash,
};

/// What any `k` chunks of a root show. Every choice of `k` chunks shows the same.
#[derive(Clone, Debug)]
pub enum Verdict {
    /// The root is that of this block.
    Available(Arc<Encoded>),
    /// The root is that of no block.
    Invalid(Arc<Evidence>),
}

/// Not enough chunks for a verdict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("only {have} distinct chunks of this block, and rebuilding it takes {need}")]
pub struct TooFew {
    /// The distinct chunks that belong to the commitment.
    pub have: u32,
    /// The block's `k`.
    pub need: u32,
}

/// False for a short block, whose memory comes from the heap. [`prepare`] does no work for it.
pub fn needs_preparing(layout: &Layout) -> bool {
    layout.block_bytes() >= MIN_KEPT_BYTES as u64
}

/// True for a block that is coded on the calling thread alone, which then need not be of a pool.
pub fn is_serial(layout: &Layout) -> bool {
    layout.k() as usize * layout.chunk_bytes() <= MAX_SERIAL_BYTES
}

/// Gets memory ready for rebuilding or encoding blocks of these layouts, one after another, on the
/// current rayon pool. Then none need wait for the system to find it.
pub fn prepare(layouts: &[Layout]) {
    drop(halves(layouts));
}

/// Does as [`prepare`], and adds the work areas for mending a [`Draft`](crate::Draft), which take 4 MB a thread.
pub fn prepare_for_draft(layouts: &[Layout]) {
    let largest = layouts.iter().copied().max_by_key(|layout| layout.block_bytes());
    drop((halves(layouts), largest.filter(needs_preparing).map(crate::draft::work_areas)));
}

fn halves(layouts: &[Layout]) -> Vec<Buffer> {
    crate::buffer::pass_over_spares();
    let layouts = layouts.iter().copied().filter(needs_preparing);
    layouts.clone().chain(layouts).map(Chunks::half).collect()
}

/// Reaches the verdict on a block from `k` or more of its chunks, on the current rayon pool.
///
/// Duplicates, and chunks that were checked against another root, are ignored. Each chunk knows the
/// proof that checked it, so `pieces.proofs` may be left empty.
pub fn rebuild(commitment: &Commitment, mut pieces: Pieces) -> Result<Verdict, TooFew> {
    rebuild_from(commitment, &mut pieces.chunks)
}

/// [`rebuild()`], which leaves the chunks that it used in `checked`. Freeing those takes a tenth as long
/// as the rebuild, and the caller can do that once the verdict is on its way.
pub fn rebuild_from(commitment: &Commitment, checked: &mut Vec<Chunk>) -> Result<Verdict, TooFew> {
    *checked = choose(commitment, std::mem::take(checked))?;
    Ok(Rebuilding::new(*commitment).judge(checked))
}

/// A rebuild that begins while its chunks still arrive. Each call works on the current rayon pool.
///
/// Whatever it is given beforehand, and in whatever order, its verdict is that of [`rebuild()`].
pub struct Rebuilding {
    commitment: Commitment,
    shape: Shape,
    halves: [Buffer; 2],
    leaves: Vec<Hash>,
    progress: Progress,
}

enum Progress {
    /// So many of the first originals are in their places, and through the first pass of an encoding.
    Encoding(usize),
    /// The decoder had these chunks of parity, and needs them again.
    Decoding(Decoder, Vec<Chunk>),
}

impl Rebuilding {
    /// It takes twice the block's memory at once.
    pub fn new(commitment: Commitment) -> Self {
        let layout = commitment.layout();
        let leaves = vec![Hash::default(); layout.n() as usize];
        Self {
            commitment,
            shape: layout.shape(),
            halves: [layout; 2].map(Chunks::half),
            leaves,
            progress: Progress::Encoding(0),
        }
    }

    /// A decoding can [begin](Self::begin_decoding) when no more than so many of the `k` chunks are still to come.
    pub fn max_late(layout: &Layout) -> usize {
        Decoder::max_late(&layout.shape())
    }

    /// Does the larger part of a decoding, unless these are too few chunks or it has been done. The fewer are still to come,
    /// the less [`finish`](Self::finish) has to do. Duplicates, and chunks of another root, are ignored.
    pub fn begin_decoding(&mut self, chunks: &[Chunk]) {
        if matches!(self.progress, Progress::Encoding(_)) {
            let (k, root) = (self.commitment.layout().k(), self.commitment.root());
            let (mut known, mut parity, mut late) =
                (vec![None; self.leaves.len()], Vec::new(), k as usize);
            for chunk in chunks.iter().filter(|chunk| chunk.proof().root() == root) {
                let index = chunk.index() as usize;
                if late > 0 && known[index].replace(&chunk.bytes()[..]).is_none() {
                    late -= 1;
                    self.leaves[index] = *chunk.leaf();
                    parity.extend((chunk.index() >= k).then(|| chunk.clone()));
                }
            }
            if late <= Decoder::max_late(&self.shape) {
                let halves = self.halves.each_mut().map(|half| &mut **half);
                self.progress =
                    Progress::Decoding(Decoder::begin(self.shape, &known, halves), parity);
            }
        }
    }

    /// Begins to encode the next originals. That is of use only if [`finish`](Self::finish) is given all the originals.
    /// It ignores them unless they follow the last in order, and end with a whole band or with the block.
    pub(crate) fn add_originals(&mut self, chunks: &[Chunk]) {
        let (layout, root) = (self.commitment.layout(), self.commitment.root());
        let Progress::Encoding(first) = self.progress else { return };
        let (end, chunk_bytes) = (first + chunks.len(), layout.chunk_bytes());
        let fits = |(index, chunk): (usize, &Chunk)| {
            chunk.index() as usize == index && chunk.proof().root() == root
        };
        let k = layout.k() as usize;
        if !((end == k || (end < k && end.is_multiple_of(BAND_CHUNKS)))
            && (first..).zip(chunks).all(fits))
        {
            return;
        }
        let [originals, parity] =
            self.halves.each_mut().map(|half| &mut half[first * chunk_bytes..]);
        let sources = Vec::from_iter(chunks.iter().map(|chunk| &chunk.bytes()[..]));
        let mut places = Vec::from_iter(originals.chunks_mut(chunk_bytes).take(chunks.len()));
        self.shape.begin_encoding(first, &sources, parity, &mut places, |_, chunks, places| {
            for (nth, chunk) in chunks.iter().enumerate() {
                places.get(nth + crate::PREFETCH_DISTANCE).inspect(|later| crate::prefetch(later));
                places[nth].copy_from_slice(chunk);
            }
        });
        self.leaves[first..].iter_mut().zip(chunks).for_each(|(leaf, chunk)| *leaf = *chunk.leaf());
        self.progress = Progress::Encoding(end);
    }

    /// Does as [`rebuild_from`].
    pub fn finish(self, checked: &mut Vec<Chunk>) -> Result<Verdict, TooFew> {
        *checked = choose(&self.commitment, std::mem::take(checked))?;
        Ok(self.judge(checked))
    }

    /// The verdict, from exactly `k` chunks in order.
    fn judge(mut self, checked: &mut Vec<Chunk>) -> Verdict {
        let (commitment, layout) = (self.commitment, self.commitment.layout());
        let k = layout.k() as usize;
        if checked[k - 1].index() >= layout.k() {
            self.begin_decoding(checked);
        }
        match self.progress {
            Progress::Encoding(done) => {
                self.add_originals(&checked[done..]);
                self.shape.end_encoding(&mut self.halves[1], &mut self.leaves[k..]);
            }
            Progress::Decoding(decoder, parity) => {
                end_decoding(&decoder, &parity, checked, &mut self.halves, &mut self.leaves);
            }
        }
        let chunks = Chunks::of_halves(layout, self.halves);
        match Encoded::verify(&commitment, chunks, self.leaves) {
            Some(encoded) => Verdict::Available(Arc::new(encoded)),
            None => {
                Verdict::Invalid(Arc::new(Evidence::new(commitment, checked.drain(..).collect())))
            }
        }
    }
}

/// Ends a decoding that began with this `parity` and some originals. It takes as many of `others` as it lacks.
fn end_decoding(
    decoder: &Decoder,
    parity: &[Chunk],
    others: &[Chunk],
    halves: &mut [Buffer; 2],
    leaves: &mut [Hash],
) {
    let mut known =
        Vec::from_iter((0..leaves.len()).map(|index| decoder.is_early(index).then_some(&[][..])));
    let lacked = leaves.len() / 2 - known.iter().flatten().count();
    let late = others.iter().filter(|chunk| !decoder.is_early(chunk.index() as usize)).take(lacked);
    for chunk in late.chain(parity) {
        known[chunk.index() as usize] = Some(chunk.bytes());
        leaves[chunk.index() as usize] = *chunk.leaf();
    }
    decoder.end(&known, halves.each_mut().map(|half| &mut **half), leaves);
}

/// Exactly `k` distinct chunks of this root, in order. Originals are preferred: with all of them,
/// there is nothing to decode.
fn choose(commitment: &Commitment, chunks: Vec<Chunk>) -> Result<Vec<Chunk>, TooFew> {
    let need = commitment.layout().k();
    let mut chunks = distinct(commitment, chunks);
    if chunks.len() < need as usize {
        return Err(TooFew { have: chunks.len() as u32, need });
    }
    chunks.truncate(need as usize);
    Ok(chunks)
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const BAND: u32 = BAND_CHUNKS as u32;

    fn block(modulus: u32) -> Encoded {
        crate::encode(Vec::from_iter((0..500_000).map(|it| (it % modulus) as u8)).into()).unwrap()
    }

    fn chunks(of: &Encoded, indexes: Range<u32>) -> Vec<Chunk> {
        indexes.map(|it| of.chunk(it)).collect()
    }

    /// Has encoded the first band of `own`, and been offered every kind of wrong run before and after that.
    fn misled(own: &Encoded, other: &Encoded) -> Rebuilding {
        let mut rebuilding = Rebuilding::new(own.commitment());
        let past_the_originals = own.commitment().layout().k().next_multiple_of(BAND) + BAND;
        for first in [0, BAND] {
            let end = first + BAND;
            for wrong in [
                chunks(other, first..end),
                chunks(own, first + 1..end + 1),
                chunks(own, first..end - 1),
                chunks(own, first..end + 1),
                chunks(own, first..past_the_originals),
            ] {
                rebuilding.add_originals(&wrong);
                assert!(
                    matches!(rebuilding.progress, Progress::Encoding(it) if it == first as usize)
                );
            }
            rebuilding.add_originals(&chunks(own, 0..BAND));
        }
        assert!(matches!(rebuilding.progress, Progress::Encoding(BAND_CHUNKS)));
        rebuilding
    }

    #[test]
    fn an_early_encoding_ignores_wrong_runs_and_ends_with_any_k_chunks_of_its_block() {
        let (own, other) = (block(251), block(241));
        let layout = own.commitment().layout();
        let k = layout.k();
        for mut wrong in [chunks(&other, 0..k), chunks(&own, 0..k - 1)] {
            assert!(misled(&own, &other).finish(&mut wrong).is_err());
        }
        for mut enough in [chunks(&own, 0..k), chunks(&own, 1..k + 1)] {
            let verdict = misled(&own, &other).finish(&mut enough);
            let Ok(Verdict::Available(rebuilt)) = verdict else { panic!("{verdict:?}") };
            assert!(rebuilt.block() == own.block());
            assert!((0..layout.n()).all(|it| rebuilt.chunk_bytes(it) == own.chunk_bytes(it)));
        }
    }
}

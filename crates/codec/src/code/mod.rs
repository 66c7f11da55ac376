//! The Reed-Solomon code: given any `k` of the `2k` chunks, compute all the others.
//!
//! With `m` the power of two at or above `k`, each two-byte symbol position of the chunks holds the
//! values of one polynomial of degree below `m` over GF(2^16), at these points:
//!
//! ```text
//! 0            k         m               m + k      2m
//! |   parity   | unused  |   originals   |   zero   |
//! ```
//!
//! This is the code of the `reed-solomon-simd` crate, byte for byte, and tests hold us to that. The
//! method is that of Lin, Chung and Han (2014): an additive FFT, and a formal derivative to decode.
//! We drive it ourselves because a block has thousands of short chunks, where the crate's decoder
//! spends its time on memory and not on arithmetic:
//!
//! - Symbol positions are independent, so the chunks are coded in slices narrow enough to stay in
//!   cache. Threads take different slices.
//! - One decoding yields the missing parity as well as the missing originals, so checking a block
//!   needs no second encoding.
//! - Which chunks are missing is the same for every slice, so the [`field`] work is done once.

#[cfg(target_arch = "x86_64")]
mod avx2;
mod choice;
mod field;
#[cfg(target_arch = "x86_64")]
mod gfni;
mod kernel;
mod transform;

use rayon::prelude::*;

use self::{
    kernel::{Column, Kernel},
    transform::{Evaluation, Interpolation, Known, Missing, Term},
};
use crate::{Layout, MIN_TASK_BYTES, buffer::Buffer, layout::COLUMN_BYTES};

/// A slice's work area should stay in the second-level cache, beside the chunks passing through.
const WORK_AREA_BYTES: usize = 512 << 10;

/// One chunk of a codeword.
pub(crate) enum Row<'a> {
    Known(&'a [u8]),
    Missing(&'a mut [u8]),
}

/// Fills in the missing rows. There must be `k` of each kind, exactly `k` in all of them known, and
/// all of one length that is a multiple of 64.
pub(crate) fn complete<'a>(
    k: usize,
    originals: impl Iterator<Item = Row<'a>>,
    parity: impl Iterator<Item = Row<'a>>,
) {
    let (job, missing) = Job::new(k, originals, parity);
    let tasks = tasks(k, job.columns());
    job.run(missing, tasks, choice::fastest);
}

/// The work areas that decoding a block of this layout takes.
pub(crate) fn work_areas(layout: Layout) -> Vec<Buffer> {
    let (k, columns) = (layout.k() as usize, layout.chunk_bytes() / COLUMN_BYTES);
    let points = 2 * k.next_power_of_two();
    let area = |_| Buffer::for_overwriting(points * slice_columns(points) * COLUMN_BYTES);
    (0..tasks(k, columns)).map(area).collect()
}

/// How many threads should share the coding of `k` chunks of this many columns.
pub(crate) fn tasks(k: usize, columns: usize) -> usize {
    (2 * k * columns * COLUMN_BYTES / MIN_TASK_BYTES).clamp(1, rayon::current_num_threads())
}

/// In a large block even one column overflows the cache. Two would need fewer multipliers, but are
/// slower wherever other threads want the last-level cache too.
fn slice_columns(points: usize) -> usize {
    (WORK_AREA_BYTES / COLUMN_BYTES / points).max(1)
}

/// What all the slices of one codeword share.
struct Job<'a> {
    known: Vec<Known<'a>>,
    m: usize,
    method: Method,
}

#[derive(Clone, Copy)]
enum Method {
    /// The upper half of the points is known: interpolate over it, and evaluate on the lower half.
    Encode,
    /// Interpolate the codeword times its locator over all the points, differentiate, and evaluate.
    Decode,
}

impl<'a> Job<'a> {
    fn new(
        k: usize,
        originals: impl Iterator<Item = Row<'a>>,
        parity: impl Iterator<Item = Row<'a>>,
    ) -> (Self, Vec<Missing<'a>>) {
        let m = k.next_power_of_two();
        let (mut known, mut missing) = (Vec::with_capacity(k), Vec::with_capacity(k));
        (0..).zip(parity).chain((m..).zip(originals)).for_each(|(point, row)| match row {
            Row::Known(row) => known.push(Term { point, factor: 1, columns: row.as_chunks().0 }),
            Row::Missing(row) => {
                missing.push(Term { point, factor: 1, columns: row.as_chunks_mut().0 });
            }
        });
        assert_eq!([known.len(), missing.len()], [k; 2], "exactly half of the rows are known");
        if known[0].point == m {
            return (Self { known, m, method: Method::Encode }, missing);
        }

        let locator = field::Locator::new(2 * m, missing.iter().map(|term| term.point).chain(k..m));
        known.iter_mut().for_each(|term| term.factor = locator.at(term.point));
        missing.iter_mut().for_each(|term| term.factor = locator.inverse_at(term.point));
        (Self { known, m, method: Method::Decode }, missing)
    }

    fn columns(&self) -> usize {
        self.known[0].columns.len()
    }

    /// Gives each task a stripe of neighbouring columns.
    fn run(&self, mut missing: Vec<Missing<'_>>, tasks: usize, kernel: fn() -> Box<dyn Kernel>) {
        let tasks = tasks.clamp(1, self.columns());
        let mut stripes = Vec::with_capacity(tasks);
        for task in (1..tasks).rev() {
            let first = task * self.columns() / tasks;
            stripes.push((first, missing.iter_mut().map(|term| term.split_off(first)).collect()));
        }
        stripes.push((0, missing));
        stripes
            .into_par_iter()
            .for_each(|(first, missing)| self.stripe(&*kernel(), first, missing));
    }

    /// Computes `missing`, which begins at column `first` of the chunks, a slice at a time.
    fn stripe(&self, kernel: &dyn Kernel, first: usize, mut missing: Vec<Missing<'_>>) {
        let m = self.m;
        let (from, to) = match self.method {
            Method::Encode => (m..2 * m, 0..m),
            Method::Decode => (0..2 * m, 0..2 * m),
        };
        let columns = missing[0].columns.len();
        let width = slice_columns(to.len()).min(columns);
        let mut area = Buffer::for_overwriting(to.len() * width * COLUMN_BYTES);

        for start in (0..columns).step_by(width) {
            let end = columns.min(start + width);
            let work: &mut [Column] = &mut area.as_chunks_mut().0[..to.len() * (end - start)];
            Interpolation { kernel, known: &self.known, columns: first + start..first + end }
                .run(work, from.clone());
            if let Method::Decode = self.method {
                kernel.differentiate(work, end - start);
            }
            Evaluation { kernel, missing: &mut missing, columns: start..end }.run(work, to.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngCore, SeedableRng, seq::SliceRandom};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Every kernel that the processor can run, against the crate's own encoder.
    #[test]
    fn any_half_completes_to_the_reference_codeword() {
        let mut rng = ChaCha8Rng::seed_from_u64(7);
        // Every depth of recursion, with k at, just above and just below a power of two.
        let sizes = (5..=15).flat_map(|bits| [(1 << bits) - 1, 1 << bits, (1 << (bits - 1)) + 1]);
        for (k, columns) in sizes.zip([5, 1, 3, 2].into_iter().cycle()) {
            let mut codeword = vec![vec![0; columns * COLUMN_BYTES]; k];
            codeword.iter_mut().for_each(|chunk| rng.fill_bytes(chunk));
            codeword.extend(reed_solomon_simd::encode(k, k, &codeword).unwrap());

            let mut scattered = Vec::from_iter((0..2 * k).map(|index| index < k));
            scattered.shuffle(&mut rng);
            let window =
                |start| Vec::from_iter((0..2 * k).map(|i| (start..start + k).contains(&i)));
            for (tasks, is_known) in (1..).zip([scattered, window(0), window(1), window(k)]) {
                for kernel in [choice::fastest, choice::without_gfni, kernel::portable] {
                    let mut chunks = codeword.clone();
                    let rows = chunks.iter_mut().zip(&is_known).map(|(chunk, &is_known)| {
                        if is_known {
                            return Row::Known(chunk);
                        }
                        chunk.fill(0xAA);
                        Row::Missing(chunk)
                    });
                    let mut originals = Vec::from_iter(rows);
                    let parity = originals.split_off(k);
                    let (job, missing) = Job::new(k, originals.into_iter(), parity.into_iter());
                    job.run(missing, tasks, kernel);
                    assert!(chunks == codeword, "k = {k}, {columns} columns, {tasks} tasks");
                }
            }
        }
    }
}

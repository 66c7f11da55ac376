//! The additive FFT over one slice of the chunks.
//!
//! The work area has a row for each point, a few columns wide. Each transform splits its points into
//! eight parts and recurses depth first, so most of the work is on rows still in the nearest cache.
//! Chunks are read and written at the bottom of the recursion, where arithmetic hides the wait for
//! memory. A part with no known chunk in it, or no missing one, is skipped. Chunks travel in groups,
//! so that is common.

use std::ops::Range;

use super::kernel::{Column, Kernel, Known, MAX_PARTS, Missing, Term};
use crate::cache::prefetch;

/// Chunks are too far apart for the processor to guess the next, so we ask for them this far ahead.
const PREFETCH_CHUNKS: usize = 16;

/// From values to coefficients.
pub(super) struct Interpolation<'a> {
    pub(super) kernel: &'a dyn Kernel,
    /// The chunks not yet read, in order of their points.
    pub(super) known: &'a [Known<'a>],
    pub(super) columns: Range<usize>,
}

impl Interpolation<'_> {
    /// Fills `work` with the coefficients of the polynomial that has the known values at their
    /// points, and is zero at the rest of `points`.
    pub(super) fn run(&mut self, work: &mut [Column], points: Range<usize>) {
        if self.known.first().is_none_or(|term| term.point >= points.end) {
            return work.fill([0; _]);
        }
        let (parts, part_points) = split(&points);
        if part_points == 1 {
            let count = self.known.iter().take_while(|term| term.point < points.end).count();
            for later in self.known.iter().skip(PREFETCH_CHUNKS).take(count) {
                prefetch(&later.columns[self.columns.clone()]);
            }
            let terms;
            (terms, self.known) = self.known.split_at(count);
            self.kernel.read_and_ifft(work, terms, self.columns.clone(), coset(&points));
        } else {
            let rows = work.chunks_exact_mut(part_points * self.columns.len());
            for (rows, start) in rows.zip(points.clone().step_by(part_points)) {
                self.run(rows, start..start + part_points);
            }
            self.kernel.ifft(work, parts, coset(&points));
        }
    }
}

/// A missing chunk, which takes its value from its row of the work area.
pub(super) trait Target: Sized {
    /// Hints that these columns will be written soon.
    fn prefetch(&self, _columns: Range<usize>) {}

    /// Does the last levels of the transform, on a `coset` that has these terms.
    fn finish(
        kernel: &dyn Kernel,
        work: &mut [Column],
        terms: &mut [Term<Self>],
        columns: Range<usize>,
        coset: usize,
    );
}

/// The chunk lies outside the work area.
impl<'a> Target for &'a mut [Column] {
    fn prefetch(&self, columns: Range<usize>) {
        prefetch(&self[columns]);
    }

    fn finish(
        kernel: &dyn Kernel,
        work: &mut [Column],
        terms: &mut [Missing<'a>],
        columns: Range<usize>,
        coset: usize,
    ) {
        kernel.fft_and_write(work, terms, columns, coset);
    }
}

/// The chunk is its row.
impl Target for () {
    fn finish(
        kernel: &dyn Kernel,
        work: &mut [Column],
        terms: &mut [Term<()>],
        columns: Range<usize>,
        coset: usize,
    ) {
        kernel.fft(work, work.len() / columns.len(), coset);
        kernel.rescale(work, terms, columns.len());
    }
}

/// From coefficients to values.
pub(super) struct Evaluation<'a, T> {
    pub(super) kernel: &'a dyn Kernel,
    /// The chunks not yet written, in order of their points.
    pub(super) missing: &'a mut [Term<T>],
    pub(super) columns: Range<usize>,
}

impl<T: Target> Evaluation<'_, T> {
    /// Writes the values of the polynomial in `work` to the missing chunks among `points`.
    pub(super) fn run(&mut self, work: &mut [Column], points: Range<usize>) {
        if self.missing.first().is_none_or(|term| term.point >= points.end) {
            return;
        }
        let (parts, part_points) = split(&points);
        if part_points == 1 {
            let count = self.missing.iter().take_while(|term| term.point < points.end).count();
            for later in self.missing.iter().skip(PREFETCH_CHUNKS).take(count) {
                later.columns.prefetch(self.columns.clone());
            }
            let terms = self.missing.split_off_mut(..count).expect("they have been counted");
            T::finish(self.kernel, work, terms, self.columns.clone(), coset(&points));
        } else {
            self.kernel.fft(work, parts, coset(&points));
            let rows = work.chunks_exact_mut(part_points * self.columns.len());
            for (rows, start) in rows.zip(points.step_by(part_points)) {
                self.run(rows, start..start + part_points);
            }
        }
    }
}

/// How many parts to split `points` into, and of what size. A split into fewer than eight moves as much
/// memory for less work, so it comes just above the bottom, where the rows are in the nearest cache.
fn split(points: &Range<usize>) -> (usize, usize) {
    let parts = match points.len() {
        len @ ..=MAX_PARTS => len,
        len => (len / MAX_PARTS).min(MAX_PARTS),
    };
    (parts, points.len() >> parts.ilog2())
}

/// Which of the ranges of its size `points` is.
fn coset(points: &Range<usize>) -> usize {
    points.start >> points.len().ilog2()
}

//! The additive FFT over one slice of the chunks.
//!
//! The work area has a row for each point, a few columns wide. Each transform splits its points into
//! eight parts and recurses depth first, so most of the work is on rows still in the nearest cache.
//! Chunks are read and written at the bottom of the recursion, where arithmetic hides the wait for
//! memory. A part with no known chunk in it, or no missing one, is skipped. Chunks travel in groups,
//! so that is common.

use std::ops::Range;

use super::kernel::{Column, Kernel, Known, MAX_PARTS, Missing, Rows, Term, Way, cut};
use crate::cache::prefetch;

/// Chunks are too far apart for the processor to guess the next, so we ask for them this far ahead.
const PREFETCH_CHUNKS: usize = 16;

/// In the upper levels, each band counts as one point. This says which part of the memory holds its coefficients.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    pub(super) band: usize,
    pub(super) part: usize,
}

/// Replaces the values at `points`, which fill `work`, with coefficients.
pub(super) fn interpolate_in_place(kernel: &dyn Kernel, work: &mut [Column], points: Range<usize>) {
    let (parts, part_points) = split(&points);
    if part_points > 1 {
        let len = work.len() / parts;
        for (rows, start) in work.chunks_exact_mut(len).zip(points.clone().step_by(part_points)) {
            interpolate_in_place(kernel, rows, start..start + part_points);
        }
    }
    kernel.ifft(work, parts, coset(&points));
}

/// Undoes [`interpolate_in_place`].
pub(super) fn evaluate_in_place(kernel: &dyn Kernel, work: &mut [Column], points: Range<usize>) {
    let (parts, part_points) = split(&points);
    kernel.fft(work, parts, coset(&points));
    if part_points > 1 {
        let len = work.len() / parts;
        for (rows, start) in work.chunks_exact_mut(len).zip(points.step_by(part_points)) {
            evaluate_in_place(kernel, rows, start..start + part_points);
        }
    }
}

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
            let terms;
            (terms, self.known) = self.known.split_at(count);
            self.begin(work, terms, coset(&points));
        } else {
            let rows = work.chunks_exact_mut(part_points * self.columns.len());
            for (rows, start) in rows.zip(points.clone().step_by(part_points)) {
                self.run(rows, start..start + part_points);
            }
            self.kernel.ifft(work, parts, coset(&points));
        }
    }

    /// Does the first levels of the transform, on a `coset` that has these terms.
    fn begin(&self, work: &mut [Column], terms: &[Known], coset: usize) {
        let (kernel, columns) = (self.kernel, self.columns.clone());
        let parts = work.len() / columns.len();
        if parts == MAX_PARTS && terms.iter().all(|term| kernel.is_direct(coset, term.factor)) {
            let mut from = [&[][..]; MAX_PARTS];
            terms.iter().for_each(|it| from[it.point % MAX_PARTS] = &it.columns[columns.clone()]);
            let soon = std::array::from_fn(|nth| {
                self.known.get(nth).map_or(&[][..], |it| &it.columns[columns.clone()])
            });
            return kernel.transform_between(
                Rows { from, to: cut(work), soon },
                Way::Inverse,
                coset,
            );
        }
        for later in self.known.iter().skip(PREFETCH_CHUNKS - terms.len()).take(terms.len()) {
            prefetch(&later.columns[columns.clone()]);
        }
        if terms.len() < parts {
            work.fill([0; _]);
        }
        kernel.read(work, terms, columns);
        kernel.ifft(work, parts, coset);
    }
}

/// A missing chunk, which takes its value from its row of the work area.
pub(super) trait Target: Sized {
    /// Does the last levels of the transform, on a `coset` that has these terms. The `later` ones come next.
    fn finish(
        kernel: &dyn Kernel,
        work: &mut [Column],
        terms: &mut [Term<Self>],
        later: &[Term<Self>],
        columns: Range<usize>,
        coset: usize,
    );
}

/// The chunk lies outside the work area.
impl<'a> Target for &'a mut [Column] {
    fn finish(
        kernel: &dyn Kernel,
        work: &mut [Column],
        terms: &mut [Missing<'a>],
        later: &[Missing<'a>],
        columns: Range<usize>,
        coset: usize,
    ) {
        let parts = work.len() / columns.len();
        if parts == MAX_PARTS && terms.iter().all(|term| kernel.is_direct(coset, term.factor)) {
            let mut to: [&mut [Column]; MAX_PARTS] = Default::default();
            for term in terms {
                to[term.point % MAX_PARTS] = &mut term.columns[columns.clone()];
            }
            let soon = std::array::from_fn(|nth| {
                later.get(nth).map_or(&[][..], |it| &it.columns[columns.clone()])
            });
            return kernel.transform_between(
                Rows { from: cut(work).map(|row| &*row), to, soon },
                Way::Forward(parts),
                coset,
            );
        }
        for later in later.iter().skip(PREFETCH_CHUNKS - terms.len()).take(terms.len()) {
            prefetch(&later.columns[columns.clone()]);
        }
        kernel.fft(work, parts, coset);
        kernel.write(work, terms, columns);
    }
}

/// The chunk is its row.
impl Target for () {
    fn finish(
        kernel: &dyn Kernel,
        work: &mut [Column],
        terms: &mut [Term<()>],
        _: &[Term<()>],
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
            let terms = self.missing.split_off_mut(..count).expect("they have been counted");
            T::finish(self.kernel, work, terms, self.missing, self.columns.clone(), coset(&points));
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

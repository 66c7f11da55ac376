//! The additive FFT over one slice of the chunks.
//!
//! The work area has a row for each point, a few columns wide. Each transform splits its points into
//! eight parts and recurses depth first, so most of the work is on rows still in the nearest cache.
//! Chunks are read and written at the bottom of the recursion, where arithmetic hides the wait for
//! memory. A part with no known chunk in it, or no missing one, is skipped. Chunks travel in groups,
//! so that is common.

use std::ops::Range;

use super::{
    field::Element,
    kernel::{Column, Kernel, MAX_PARTS, prefetch},
};

/// Chunks are too far apart for the processor to guess the next, so we ask for them this far ahead.
const PREFETCH_CHUNKS: usize = 16;

/// A chunk's place in the transform.
pub(super) struct Term<Columns> {
    pub(super) point: usize,
    /// What the chunk is multiplied by on its way in or out.
    pub(super) factor: Element,
    pub(super) columns: Columns,
}

pub(super) type Known<'a> = Term<&'a [Column]>;

pub(super) type Missing<'a> = Term<&'a mut [Column]>;

impl Missing<'_> {
    /// Gives up the columns from `at` on.
    pub(super) fn split_off(&mut self, at: usize) -> Self {
        let (kept, columns) = std::mem::take(&mut self.columns).split_at_mut(at);
        self.columns = kept;
        Self { point: self.point, factor: self.factor, columns }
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
            for later in self.known.iter().skip(PREFETCH_CHUNKS).take(count) {
                prefetch(&later.columns[self.columns.clone()]);
            }
            let terms;
            (terms, self.known) = self.known.split_at(count);
            if count < parts {
                work.fill([0; _]);
            }
            self.kernel.read(work, terms, self.columns.clone());
        } else {
            let rows = work.chunks_exact_mut(part_points * self.columns.len());
            for (rows, start) in rows.zip(points.clone().step_by(part_points)) {
                self.run(rows, start..start + part_points);
            }
        }
        self.kernel.ifft(work, parts, coset(&points));
    }
}

/// From coefficients to values.
pub(super) struct Evaluation<'a, 'chunks> {
    pub(super) kernel: &'a dyn Kernel,
    /// The chunks not yet written, in order of their points.
    pub(super) missing: &'a mut [Missing<'chunks>],
    pub(super) columns: Range<usize>,
}

impl Evaluation<'_, '_> {
    /// Writes the values of the polynomial in `work` to the missing chunks among `points`.
    pub(super) fn run(&mut self, work: &mut [Column], points: Range<usize>) {
        if self.missing.first().is_none_or(|term| term.point >= points.end) {
            return;
        }
        let (parts, part_points) = split(&points);
        self.kernel.fft(work, parts, coset(&points));
        if part_points == 1 {
            let count = self.missing.iter().take_while(|term| term.point < points.end).count();
            for later in self.missing.iter().skip(PREFETCH_CHUNKS).take(count) {
                prefetch(&later.columns[self.columns.clone()]);
            }
            let terms = self.missing.split_off_mut(..count).expect("they have been counted");
            self.kernel.write(work, terms, self.columns.clone());
        } else {
            let rows = work.chunks_exact_mut(part_points * self.columns.len());
            for (rows, start) in rows.zip(points.step_by(part_points)) {
                self.run(rows, start..start + part_points);
            }
        }
    }
}

/// How many parts to split `points` into, and of what size. Any smaller split comes at the top.
fn split(points: &Range<usize>) -> (usize, usize) {
    let (levels, step) = (points.len().ilog2(), MAX_PARTS.ilog2());
    let below = (levels - 1) / step * step;
    (1 << (levels - below), 1 << below)
}

/// Which of the ranges of its size `points` is.
fn coset(points: &Range<usize>) -> usize {
    points.start >> points.len().ilog2()
}

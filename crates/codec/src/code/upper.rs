//! The upper levels of a block's transforms, in which each band of chunks counts as one point.
//!
//! Each half of the points is cut into eight *sections*. Every section with a source is interpolated, the kernel
//! turns those coefficients into the targets' in one step, and every section with a target is evaluated.
//!
//! That step takes the derivative across the sections. The derivative within a section matters only if
//! the section is *mixed*, with both sources and targets. Chunks arrive nearly in order, so few are.

use std::ops::Range;

use super::{
    kernel::{Column, Kernel, MAX_PARTS, Term},
    method::Method,
    transform::{Evaluation, Interpolation},
};
use crate::{buffer::Buffer, layout::COLUMN_BYTES};

/// One round takes as many columns as fit this much of the cache, and never fewer than half of a
/// usual chunk. With fewer it would mostly wait for memory.
const WORK_AREA_BYTES: usize = 256 << 10;
const MIN_COLUMNS: usize = 11;

/// The same columns of both halves of a band.
pub(super) type Part<'a> = [&'a mut [Column]; 2];

/// Which of the parts holds a band's coefficients.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    pub(super) band: usize,
    pub(super) part: usize,
}

pub(super) struct UpperLevels<'a> {
    method: &'a Method,
    section_bands: usize,
    /// The bands with known chunks, in order.
    sources: Vec<Place>,
    /// The bands with missing chunks, in order.
    targets: Vec<Place>,
    mixed: Vec<usize>,
}

impl<'a> UpperLevels<'a> {
    /// Each half of the points has so many `bands`.
    pub(super) fn new(
        method: &'a Method,
        bands: usize,
        mut sources: Vec<Place>,
        mut targets: Vec<Place>,
    ) -> Self {
        sources.sort_unstable();
        targets.sort_unstable();
        let section_bands = bands / MAX_PARTS;
        let has =
            |places: &[Place], section| places.iter().any(|it| it.band / section_bands == section);
        let mixed =
            (0..2 * MAX_PARTS).filter(|&it| has(&sources, it) && has(&targets, it)).collect();
        Self { method, section_bands, sources, targets, mixed }
    }

    /// The work area has two rows for each band, and two more for each band of a mixed section.
    fn rows(&self) -> usize {
        2 * self.section_bands * (self.method.points(MAX_PARTS).1.len() + self.mixed.len())
    }

    /// A work area for parts of so many columns.
    pub(super) fn work_area(&self, columns: usize) -> Buffer {
        let widest = (WORK_AREA_BYTES / COLUMN_BYTES / self.rows()).max(MIN_COLUMNS);
        let width = columns.div_ceil(columns.div_ceil(widest));
        Buffer::for_overwriting(self.rows() * width * COLUMN_BYTES)
    }

    /// Replaces the sources' coefficients with the targets'.
    pub(super) fn run(&self, kernel: &dyn Kernel, area: &mut [u8], parts: &mut [Part]) {
        let (area, columns) = (area.as_chunks_mut().0, parts[0][0].len());
        let width = area.len() / self.rows();
        for start in (0..columns).step_by(width) {
            let columns = start..columns.min(start + width);
            let (derivatives, work) = area[..self.rows() * columns.len()]
                .split_at_mut(2 * self.section_bands * self.mixed.len() * columns.len());
            self.interpolate(kernel, parts, columns.clone(), work, derivatives);
            match self.method {
                Method::Encode => kernel.encode(work),
                Method::Decode(_) => kernel.decode(work),
            }
            self.evaluate(kernel, parts, columns, work, derivatives);
        }
    }

    fn bands_of(&self, section: usize) -> Range<usize> {
        section * self.section_bands..(section + 1) * self.section_bands
    }

    fn interpolate(
        &self,
        kernel: &dyn Kernel,
        parts: &[Part],
        columns: Range<usize>,
        work: &mut [Column],
        derivatives: &mut [Column],
    ) {
        let known = [0, 1].map(|half| {
            let term =
                |it: &Place| Term { point: it.band, factor: 1, columns: &*parts[it.part][half] };
            Vec::from_iter(self.sources.iter().map(term))
        });
        let mut halves =
            known.each_ref().map(|known| Interpolation { kernel, known, columns: columns.clone() });
        let len = 2 * self.section_bands * columns.len();
        for (work, section) in work.chunks_exact_mut(len).zip(self.method.points(MAX_PARTS).0) {
            for (half, work) in halves.iter_mut().zip(work.chunks_exact_mut(len / 2)) {
                half.run(work, self.bands_of(section));
            }
            if let Ok(nth) = self.mixed.binary_search(&section) {
                let derivative = &mut derivatives[nth * len..][..len];
                derivative.fill([0; _]);
                kernel.add_derivative(derivative, work, columns.len());
            }
        }
    }

    fn evaluate(
        &self,
        kernel: &dyn Kernel,
        parts: &mut [Part],
        columns: Range<usize>,
        work: &mut [Column],
        derivatives: &[Column],
    ) {
        let mut parts =
            Vec::from_iter(parts.iter_mut().map(|[first, second]| [&mut **first, &mut **second]));
        let mut missing = [0, 1].map(|half| {
            let term = |it: &Place| Term {
                point: it.band,
                factor: 1,
                columns: std::mem::take(&mut parts[it.part][half]),
            };
            Vec::from_iter(self.targets.iter().map(term))
        });
        let mut halves = missing.each_mut().map(|missing| Evaluation {
            kernel,
            missing,
            columns: columns.clone(),
        });
        let len = 2 * self.section_bands * columns.len();
        for (work, section) in work.chunks_exact_mut(len).zip(self.method.points(MAX_PARTS).1) {
            if let Ok(nth) = self.mixed.binary_search(&section) {
                kernel.add(work, &derivatives[nth * len..][..len]);
            }
            for (half, work) in halves.iter_mut().zip(work.chunks_exact_mut(len / 2)) {
                half.run(work, self.bands_of(section));
            }
        }
    }
}

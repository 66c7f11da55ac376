//! The upper levels of a decoding's transforms, in which each band of chunks counts as one point.
//!
//! Every section with a source is interpolated, the kernel turns those coefficients into the targets' in one step,
//! and every section with a target is evaluated.
//!
//! That step takes the derivative across the sections. The derivative within a section matters only if the section is
//! *mixed*, with both sources and targets. Likewise that across the halves of a band matters only in a mixed band.

use std::ops::Range;

use super::{
    kernel::{Column, Kernel, MAX_PARTS, Term},
    transform::{Evaluation, Interpolation, Place},
};
use crate::{buffer::Buffer, layout::COLUMN_BYTES};

/// One round takes so many columns of each section, which then fit the nearest cache.
const SECTION_COLUMNS: usize = 352;

pub(super) struct UpperLevels {
    section_bands: usize,
    /// The bands with known chunks, in order.
    sources: Vec<Place>,
    /// The bands with missing chunks, in order.
    targets: Vec<Place>,
    /// How many sections of each half have a source or a target, or come before one that does.
    sections: usize,
    mixed: Vec<usize>,
}

impl UpperLevels {
    pub(super) fn new(
        section_bands: usize,
        mut sources: Vec<Place>,
        mut targets: Vec<Place>,
    ) -> Self {
        sources.sort_unstable();
        targets.sort_unstable();
        let has =
            |places: &[Place], section| places.iter().any(|it| it.band / section_bands == section);
        let mixed =
            (0..2 * MAX_PARTS).filter(|&it| has(&sources, it) && has(&targets, it)).collect();
        let sections =
            sources.iter().chain(&targets).map(|it| it.band / section_bands % MAX_PARTS + 1);
        Self { section_bands, sections: sections.max().unwrap_or(0), sources, targets, mixed }
    }

    /// The work area has a row for each band, and another for each band of a mixed section.
    fn rows(&self) -> usize {
        self.section_bands * (2 * self.sections + self.mixed.len())
    }

    /// A work area for parts of so many columns.
    pub(super) fn work_area(&self, columns: usize) -> (Buffer, usize) {
        let width =
            columns.div_ceil(columns.div_ceil((SECTION_COLUMNS / self.section_bands).min(64)));
        (Buffer::work_area(self.rows() * width * COLUMN_BYTES), width)
    }

    /// Replaces the sources' coefficients with the targets'. `parts` has the same columns of both halves of each band.
    pub(super) fn run(
        &self,
        kernel: &dyn Kernel,
        (area, width): &mut (Buffer, usize),
        parts: &mut [&mut [Column]],
    ) {
        let len = parts[0].len();
        let mixed =
            Vec::from_iter(self.targets.iter().filter(|it| self.sources.binary_search(it).is_ok()));
        for columns in (0..len).step_by(*width).map(|start| start..len.min(start + *width)) {
            let len = self.section_bands * columns.len();
            let (work, derivatives) = area.as_chunks_mut().0.split_at_mut(2 * self.sections * len);
            for half in 0..2 {
                self.interpolate(kernel, parts, half, &columns, work, derivatives);
                kernel.decode(work.split_at_mut(self.sections * len).into(), len);
                self.evaluate(kernel, parts, half, &columns, work, derivatives);
                for place in mixed.iter().filter(|_| half == 0) {
                    let [first, second] = &mut parts.as_chunks_mut().0[place.part];
                    kernel.add(&mut first[columns.clone()], &second[columns.clone()]);
                }
            }
        }
    }

    /// Each section's part of the work area, its bands, and its place among the derivatives if it is mixed.
    fn cut<'a>(
        &self,
        work: &'a mut [Column],
    ) -> impl Iterator<Item = (&'a mut [Column], Range<usize>, Option<Range<usize>>)> {
        let (bands, len) = (self.section_bands, work.len() / self.sections / 2);
        let numbers = (0..self.sections).chain(MAX_PARTS..MAX_PARTS + self.sections);
        work.chunks_exact_mut(len).zip(numbers).map(move |(work, number)| {
            let place =
                self.mixed.binary_search(&number).ok().map(|nth| nth * len..(nth + 1) * len);
            (work, number * bands..(number + 1) * bands, place)
        })
    }

    fn interpolate(
        &self,
        kernel: &dyn Kernel,
        parts: &[&mut [Column]],
        half: usize,
        columns: &Range<usize>,
        work: &mut [Column],
        derivatives: &mut [Column],
    ) {
        let term = |it: &Place| Term {
            point: it.band,
            factor: None,
            columns: &*parts[2 * it.part + half],
        };
        let known = &Vec::from_iter(self.sources.iter().map(term));
        let mut interpolation = Interpolation { kernel, known, columns: columns.clone() };
        for (work, bands, place) in self.cut(work) {
            interpolation.run(work, bands);
            if let Some(derivative) = place.map(|place| &mut derivatives[place]) {
                derivative.fill([0; _]);
                kernel.add_derivative(derivative, work, columns.len());
            }
        }
    }

    fn evaluate(
        &self,
        kernel: &dyn Kernel,
        parts: &mut [&mut [Column]],
        half: usize,
        columns: &Range<usize>,
        work: &mut [Column],
        derivatives: &[Column],
    ) {
        let mut parts =
            Vec::from_iter(parts.iter_mut().skip(half).step_by(2).map(|part| &mut **part));
        let term = |it: &Place| Term {
            point: it.band,
            factor: None,
            columns: std::mem::take(&mut parts[it.part]),
        };
        let missing = &mut Vec::from_iter(self.targets.iter().map(term));
        let mut evaluation = Evaluation { kernel, missing, columns: columns.clone() };
        for (work, bands, place) in self.cut(work) {
            if let Some(place) = place {
                kernel.add(work, &derivatives[place]);
            }
            evaluation.run(work, bands);
        }
    }
}

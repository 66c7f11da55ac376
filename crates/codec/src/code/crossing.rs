//! The upper levels of an encoding, from the coefficients of each band of originals to those of each band of parity.
//!
//! Every section of originals is interpolated, the kernel takes those coefficients to the other half of the points,
//! and every section of parity is evaluated. Sections past the last chunk are left out.

use super::{
    kernel::{Column, Kernel, MAX_PARTS, Term},
    shape::Shape,
    transform::{Evaluation, Interpolation},
};
use crate::{buffer::Buffer, layout::COLUMN_BYTES};

/// One round takes so many columns of each section, which then fit the nearest cache.
const SECTION_COLUMNS: usize = 512;

pub(super) struct Crossing {
    section_bands: usize,
    sections: usize,
    /// The columns of each band that one round takes.
    width: usize,
}

impl Crossing {
    pub(super) fn new(shape: &Shape) -> Self {
        let section_bands = shape.section_bands();
        let sections = shape.bands().div_ceil(section_bands);
        let width = (SECTION_COLUMNS / section_bands).min(shape.band_chunks * shape.width).min(64);
        Self { section_bands, sections, width }
    }

    pub(super) fn work_area(&self) -> Buffer {
        Buffer::work_area(self.sections * self.section_bands * self.width * COLUMN_BYTES)
    }

    /// `slots` has the same columns of each band's slot.
    pub(super) fn run(&self, kernel: &dyn Kernel, area: &mut [u8], slots: &mut [&mut [Column]]) {
        let (area, bands) = (area.as_chunks_mut().0, self.section_bands);
        let section = |number: usize| number * bands..(number + 1) * bands;
        for start in (0..slots[0].len()).step_by(self.width) {
            let columns = start..slots[0].len().min(start + self.width);
            let len = bands * columns.len();
            let work = &mut area[..self.sections * len];

            let terms = (MAX_PARTS * bands..).zip(&*slots);
            let known = &Vec::from_iter(terms.map(|(point, it)| Term {
                point,
                factor: None,
                columns: &**it,
            }));
            let mut interpolation = Interpolation { kernel, known, columns: columns.clone() };
            for (number, work) in (MAX_PARTS..).zip(work.chunks_mut(len)) {
                interpolation.run(work, section(number));
            }

            kernel.encode(work, len);

            let terms = (0..).zip(&mut *slots);
            let missing = &mut Vec::from_iter(terms.map(|(point, it)| Term {
                point,
                factor: None,
                columns: &mut **it,
            }));
            let mut evaluation = Evaluation { kernel, missing, columns };
            for (number, work) in work.chunks_mut(len).enumerate() {
                evaluation.run(work, section(number));
            }
        }
    }
}

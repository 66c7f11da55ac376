//! Coding a narrow strip of the chunks, whose whole transform fits the cache.

use super::{
    choice,
    kernel::{Kernel, Term},
    method::Method,
    transform::{Evaluation, Interpolation},
};
use crate::{buffer::Buffer, layout::COLUMN_BYTES};

/// The work area should stay in the second-level cache, beside the chunks passing through. In a large block
/// even one column overflows that. Two would need fewer multipliers, but are slower wherever other threads
/// want the last-level cache too.
const WORK_AREA_BYTES: usize = 512 << 10;

/// One chunk's part of a strip.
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
    complete_with(&*choice::fastest(), k, originals, parity);
}

/// The work area that decoding a strip of `k` chunks takes.
pub(crate) fn work_area(k: usize) -> Buffer {
    let points = 2 * k.next_power_of_two();
    Buffer::for_overwriting(points * slice_columns(points) * COLUMN_BYTES)
}

fn slice_columns(points: usize) -> usize {
    (WORK_AREA_BYTES / COLUMN_BYTES / points).max(1)
}

pub(super) fn complete_with<'a>(
    kernel: &dyn Kernel,
    k: usize,
    originals: impl Iterator<Item = Row<'a>>,
    parity: impl Iterator<Item = Row<'a>>,
) {
    let m = k.next_power_of_two();
    let (mut known, mut missing) = (Vec::with_capacity(k), Vec::with_capacity(k));
    (0..).zip(parity).chain((m..).zip(originals)).for_each(|(point, row)| match row {
        Row::Known(row) => known.push(Term { point, factor: Some(1), columns: row.as_chunks().0 }),
        Row::Missing(row) => {
            missing.push(Term { point, factor: Some(1), columns: row.as_chunks_mut().0 });
        }
    });
    let method = Method::new(k, missing.iter().map(|term| term.point));
    known.iter_mut().for_each(|term| term.factor = Some(method.factor_in(term.point)));
    missing.iter_mut().for_each(|term| term.factor = Some(method.factor_out(term.point)));

    let ((from, to), columns) = (method.points(m), known[0].columns.len());
    let width = slice_columns(to.len()).min(columns);
    let mut area = Buffer::for_overwriting(to.len() * width * COLUMN_BYTES);
    for start in (0..columns).step_by(width) {
        let columns = start..columns.min(start + width);
        let work = &mut area.as_chunks_mut().0[..to.len() * columns.len()];
        Interpolation { kernel, known: &known, columns: columns.clone() }.run(work, from.clone());
        if let Method::Decode(_) = method {
            kernel.differentiate(work, columns.len());
        }
        Evaluation { kernel, missing: &mut missing, columns }.run(work, to.clone());
    }
}

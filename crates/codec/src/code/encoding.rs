//! Encoding in three passes over the parity's memory, as in Bailey's four-step FFT (1990).
//!
//! 1. Each [band](super::shape) of originals is interpolated, into the *slot* of the same band of parity.
//! 2. A [crossing](super::crossing) turns those coefficients into the parity's, a few columns at a time.
//! 3. Each band of parity is evaluated in its slot.
//!
//! So memory is read in long runs, a multiplier serves a whole chunk, chunks are hashed while they are in the cache,
//! and each pass has some hundred independent tasks. The first pass needs only one band at a time.

use super::{
    crossing::Crossing,
    kernel::Term,
    shape::Shape,
    transform::{Evaluation, Interpolation},
};
use crate::hash::{self, Hash};

impl Shape {
    /// The first pass for whole bands of `originals` from the index `first` on. `parity` is its memory from as far
    /// on. `visit` is shown each band while that is in the cache, with its first index and its part of `notes`.
    pub(crate) fn begin_encoding<T: Send>(
        &self,
        first: usize,
        originals: &[&[u8]],
        parity: &mut [u8],
        notes: &mut [T],
        visit: impl Fn(usize, &[&[u8]], &mut [T]) + Sync,
    ) {
        let bands = originals.chunks(self.band_chunks).zip(notes.chunks_mut(self.band_chunks));
        let tasks = (first..).step_by(self.band_chunks).zip(bands).zip(self.cut(parity));
        self.for_each(tasks.collect(), |kernel, ((first, (chunks, notes)), slot)| {
            let point = self.half() + first;
            let known = &Vec::from_iter((point..).zip(chunks).map(|(point, chunk)| Term {
                point,
                factor: Some(1),
                columns: chunk.as_chunks().0,
            }));
            Interpolation { kernel, known, columns: 0..self.width }
                .run(slot, point..point + self.band_chunks);
            visit(first, chunks, notes);
        });
    }

    /// The other two passes, after the first has been done for all originals. It fills in the parity's `leaves`.
    pub(crate) fn end_encoding(&self, parity: &mut [u8], leaves: &mut [Hash]) {
        let crossing = Crossing::new(self);
        self.across(
            self.cut(parity).collect(),
            |_| crossing.work_area(),
            |kernel, area, slots| {
                crossing.run(kernel, area, slots);
            },
        );
        let bands = (0..).step_by(self.band_chunks).zip(leaves.chunks_mut(self.band_chunks));
        self.for_each(bands.zip(self.cut(parity)).collect(), |kernel, ((first, leaves), slot)| {
            let points = first..first + leaves.len();
            let missing = &mut Vec::from_iter(points.map(|point| Term {
                point,
                factor: Some(1),
                columns: (),
            }));
            Evaluation { kernel, missing, columns: 0..self.width }
                .run(slot, first..first + self.band_chunks);
            hash::fill_leaves(
                slot.chunks(self.width).map(<[_]>::as_flattened).zip(leaves).collect(),
            );
        });
    }
}

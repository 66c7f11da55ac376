//! How a block's memory is cut for coding, and how that work is shared among threads.
//!
//! A *band* is an aligned run of chunks that fits the second-level cache. The lower levels of a transform stay
//! within a band. A *section* is an eighth of either half of the points, and the middle levels stay within it.

use rayon::prelude::*;

use super::kernel::{Choice, Column, Kernel, MAX_PARTS};
use crate::layout::COLUMN_BYTES;

/// 180 kB, in blocks of up to 46 MB. Half as many make the second pass slower than they make the others faster.
pub(crate) const BAND_CHUNKS: usize = 128;

/// A block up to this long stays on one thread. More saved a millisecond of waiting at most, and cost
/// a third more processor time.
pub(crate) const MAX_SERIAL_BYTES: usize = 2 << 20;

/// How many chunks the memory for `k` of them must hold.
pub(crate) fn room(k: usize) -> usize {
    k.next_multiple_of(band_chunks(k))
}

fn band_chunks(k: usize) -> usize {
    BAND_CHUNKS.min(k.next_power_of_two() / MAX_PARTS)
}

#[derive(Clone, Copy)]
pub(crate) struct Shape {
    pub(super) k: usize,
    pub(super) band_chunks: usize,
    /// The columns of a chunk.
    pub(super) width: usize,
    pub(super) kernel: Choice,
}

impl Shape {
    /// The shape of `2k` chunks, whose length is a multiple of 64.
    pub(crate) fn new(k: usize, chunk_bytes: usize) -> Self {
        let (width, kernel) = (chunk_bytes / COLUMN_BYTES, super::choice::fastest);
        Self { k, band_chunks: band_chunks(k), width, kernel }
    }

    /// The point of the first original, and the number of points in each half.
    pub(super) fn half(&self) -> usize {
        self.k.next_power_of_two()
    }

    /// How many bands the originals have, and likewise the parity.
    pub(super) fn bands(&self) -> usize {
        self.k.div_ceil(self.band_chunks)
    }

    pub(super) fn section_bands(&self) -> usize {
        self.half() / self.band_chunks / MAX_PARTS
    }

    /// Cuts memory into bands. A rest that is shorter than a band is left out.
    pub(super) fn cut<'a>(
        &self,
        memory: &'a mut [u8],
    ) -> impl Iterator<Item = &'a mut [Column]> + use<'a> {
        memory.as_chunks_mut().0.chunks_exact_mut(self.band_chunks * self.width).take(self.bands())
    }

    pub(super) fn is_serial(&self) -> bool {
        self.k * self.width * COLUMN_BYTES <= MAX_SERIAL_BYTES || rayon::current_num_threads() == 1
    }

    /// Each item is a task of its own, so that all threads end together, and none sleeps between the passes.
    pub(super) fn for_each<T: Send>(&self, items: Vec<T>, work: impl Fn(&dyn Kernel, T) + Sync) {
        if self.is_serial() {
            let kernel = (self.kernel)();
            return items.into_iter().for_each(|item| work(&*kernel, item));
        }
        items.into_par_iter().with_max_len(1).for_each(|item| work(&*(self.kernel)(), item));
    }

    /// Shares out a pass across `runs` of one length, which are bands or halves of bands. Each task takes the same
    /// columns of every run. A thread makes its work area with `begin`, which is told the columns of a task.
    pub(super) fn across<A>(
        &self,
        runs: Vec<&mut [Column]>,
        begin: impl Fn(usize) -> A + Sync,
        work: impl Fn(&dyn Kernel, &mut A, &mut [&mut [Column]]) + Sync,
    ) {
        let rows = runs[0].len() / self.width;
        let count = if self.is_serial() { 1 } else { 3 * rayon::current_num_threads() };
        let count = count.next_power_of_two().min(rows);
        let columns = rows / count * self.width;
        let mut tasks = Vec::from_iter((0..count).map(|_| Vec::with_capacity(runs.len())));
        for run in runs {
            tasks.iter_mut().zip(run.chunks_mut(columns)).for_each(|(task, part)| task.push(part));
        }
        if let [parts] = &mut tasks[..] {
            return work(&*(self.kernel)(), &mut begin(columns), parts);
        }
        tasks.into_par_iter().for_each_init(
            || ((self.kernel)(), begin(columns)),
            |(kernel, area), mut parts| work(&**kernel, area, &mut parts),
        );
    }
}

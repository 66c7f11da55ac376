//! The few loops in which coding spends its time, behind a trait so that the processor can choose.

use reed_solomon_simd::engine::{DefaultEngine, Engine, ShardsRefMut};

use super::field::{self, Element};
use crate::layout::COLUMN_BYTES;

/// 32 symbols: their low bytes, then their high bytes.
pub(super) type Column = [u8; COLUMN_BYTES];

/// Eight rows and their seven multipliers just fit in the vector registers.
pub(super) const MAX_PARTS: usize = 8;

pub(super) trait Kernel {
    /// Cuts `work` into 2, 4 or 8 equal `parts`, takes them as coefficients, and replaces them with
    /// the polynomial's values at the `parts` points from `coset * parts` on.
    ///
    /// In a Cantor basis every step of a large transform is such a small one, on wide rows.
    fn fft(&self, work: &mut [Column], parts: usize, coset: usize);

    /// Undoes [`fft`](Self::fft).
    fn ifft(&self, work: &mut [Column], parts: usize, coset: usize);

    /// Sets `to` to `from` times `factor`, which is not zero.
    fn multiply(&self, to: &mut [Column], from: &[Column], factor: Element);

    /// See [`differentiate`]. A kernel overrides this only to compile it for wider registers.
    fn differentiate(&self, work: &mut [Column], width: usize) {
        differentiate(work, width);
    }

    /// Hints that `columns` will be needed soon.
    fn prefetch(&self, _columns: &[Column]) {}
}

/// The fastest kernel that this processor can run.
pub(super) fn fastest() -> Box<dyn Kernel> {
    #[cfg(target_arch = "x86_64")]
    if let Some(kernel) = super::gfni::Gfni::detect() {
        return Box::new(kernel);
    }
    portable()
}

/// The kernel for every processor.
pub(super) fn portable() -> Box<dyn Kernel> {
    Box::new(Portable(DefaultEngine::new()))
}

/// The engine of `reed-solomon-simd`: AVX2, SSSE3, NEON or plain code.
struct Portable(DefaultEngine);

impl Kernel for Portable {
    fn fft(&self, work: &mut [Column], parts: usize, coset: usize) {
        let mut shards = ShardsRefMut::new(parts, work.len() / parts, work);
        self.0.fft(&mut shards, 0, parts, parts, coset * parts);
    }

    fn ifft(&self, work: &mut [Column], parts: usize, coset: usize) {
        let mut shards = ShardsRefMut::new(parts, work.len() / parts, work);
        self.0.ifft(&mut shards, 0, parts, parts, coset * parts);
    }

    fn multiply(&self, to: &mut [Column], from: &[Column], factor: Element) {
        to.copy_from_slice(from);
        if factor != 1 {
            self.0.mul(to, field::log(factor));
        }
    }
}

/// Replaces the coefficients in `work`, rows of `width` columns, with those of the formal derivative.
///
/// In this basis, row `r` of the derivative is the sum of the rows whose numbers are `r` with one
/// more bit set. Those all come later, so it can be done in place, eight rows at a time.
#[inline(always)]
pub(super) fn differentiate(work: &mut [Column], width: usize) {
    let tile_len = MAX_PARTS * width;
    let tiles = work.len() / tile_len;
    for tile in 0..tiles {
        for column in 0..width {
            let at = |tile: usize, row: usize| tile * tile_len + row * width + column;
            let mut sums = [[0; _]; MAX_PARTS];
            for (row, sum) in sums.iter_mut().enumerate() {
                for bit in [1, 2, 4] {
                    if row & bit == 0 {
                        add(sum, &work[at(tile, row | bit)]);
                    }
                }
            }
            let mut unset_bits = !tile & (tiles - 1);
            while unset_bits != 0 {
                let later = tile | 1 << unset_bits.trailing_zeros();
                for (row, sum) in sums.iter_mut().enumerate() {
                    add(sum, &work[at(later, row)]);
                }
                unset_bits &= unset_bits - 1;
            }
            for (row, sum) in sums.iter().enumerate() {
                work[at(tile, row)] = *sum;
            }
        }
    }
}

#[inline(always)]
fn add(sum: &mut Column, column: &Column) {
    for (sum, byte) in sum.iter_mut().zip(column) {
        *sum ^= byte;
    }
}

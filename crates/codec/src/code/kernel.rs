//! The few loops in which coding spends its time, behind a trait so that the processor can choose.

use std::ops::Range;

use reed_solomon_simd::engine::{DefaultEngine, Engine, ShardsRefMut};

use super::field::{self, Element};
use crate::layout::COLUMN_BYTES;

/// 32 symbols: their low bytes, then their high bytes.
pub(super) type Column = [u8; COLUMN_BYTES];

/// Eight rows and their seven multipliers just fit in the vector registers.
pub(super) const MAX_PARTS: usize = 8;

/// A chunk's place in the transform.
pub(super) struct Term<Columns> {
    pub(super) point: usize,
    /// What the chunk is multiplied by on its way in or out.
    pub(super) factor: Element,
    pub(super) columns: Columns,
}

pub(super) type Known<'a> = Term<&'a [Column]>;

pub(super) type Missing<'a> = Term<&'a mut [Column]>;

pub(super) trait Kernel {
    /// Cuts `work` into 1, 2, 4 or 8 equal `parts`, takes them as coefficients, and replaces them with
    /// the polynomial's values at the `parts` points from `coset * parts` on.
    ///
    /// In a Cantor basis every step of a large transform is such a small one, on wide rows.
    fn fft(&self, work: &mut [Column], parts: usize, coset: usize);

    /// Undoes [`fft`](Self::fft).
    fn ifft(&self, work: &mut [Column], parts: usize, coset: usize);

    /// Cuts `work` into eight parts, takes them as values at the points 8 to 15, and replaces them with
    /// the same polynomial's values at the points 0 to 7.
    fn encode(&self, work: &mut [Column]) {
        self.ifft(work, MAX_PARTS, 1);
        self.fft(work, MAX_PARTS, 0);
    }

    /// Cuts `work` into sixteen parts, takes them as values at the points 0 to 15, and replaces each
    /// with the sum of all the others, each divided by the difference of the two points.
    fn decode(&self, work: &mut [Column]) {
        decode(self, work);
    }

    /// Adds `columns` to `sums`. A kernel overrides this only to compile it for wider registers.
    fn add(&self, sums: &mut [Column], columns: &[Column]) {
        add_rows(sums, [columns]);
    }

    /// See [`read`].
    fn read(&self, work: &mut [Column], terms: &[Known], columns: Range<usize>);

    /// See [`write`].
    fn write(&self, work: &[Column], terms: &mut [Missing], columns: Range<usize>);

    /// [Reads](Self::read) the terms of a `coset`, with zeros for the others, and
    /// does [`ifft`](Self::ifft). A kernel may do that in one step.
    fn read_and_ifft(
        &self,
        work: &mut [Column],
        terms: &[Known],
        columns: Range<usize>,
        coset: usize,
    ) {
        read_and_ifft(self, work, terms, columns, coset);
    }

    /// Does [`fft`](Self::fft) on the rows of `work`, and [writes](Self::write) the terms. A kernel may do
    /// that in one step, and leave `work` as it was.
    fn fft_and_write(
        &self,
        work: &mut [Column],
        terms: &mut [Missing],
        columns: Range<usize>,
        coset: usize,
    ) {
        fft_and_write(self, work, terms, columns, coset);
    }

    /// See [`rescale`].
    fn rescale(&self, work: &mut [Column], terms: &[Term<()>], width: usize);

    /// See [`add_derivative`]. A kernel overrides this only to compile it for wider registers.
    fn add_derivative(&self, sums: &mut [Column], rows: &[Column], width: usize) {
        add_derivative(sums, rows, width);
    }

    /// See [`differentiate`]. A kernel overrides this only to compile it for wider registers.
    fn differentiate(&self, work: &mut [Column], width: usize) {
        differentiate(work, width);
    }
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

    fn read(&self, work: &mut [Column], terms: &[Known], columns: Range<usize>) {
        read(work, terms, columns, |to, from, factor| self.scale(to, from, factor));
    }

    fn write(&self, work: &[Column], terms: &mut [Missing], columns: Range<usize>) {
        write(work, terms, columns, |to, from, factor| self.scale(to, from, factor));
    }

    fn rescale(&self, work: &mut [Column], terms: &[Term<()>], width: usize) {
        rescale(work, terms, width, |row, factor| self.0.mul(row, field::log(factor)));
    }
}

impl Portable {
    fn scale(&self, to: &mut [Column], from: &[Column], factor: Element) {
        to.copy_from_slice(from);
        self.0.mul(to, field::log(factor));
    }
}

/// Does [`Kernel::read_and_ifft`] in two steps.
#[inline(always)]
pub(super) fn read_and_ifft(
    kernel: &(impl Kernel + ?Sized),
    work: &mut [Column],
    terms: &[Known],
    columns: Range<usize>,
    coset: usize,
) {
    let parts = work.len() / columns.len();
    if terms.len() < parts {
        work.fill([0; _]);
    }
    kernel.read(work, terms, columns);
    kernel.ifft(work, parts, coset);
}

/// Does [`Kernel::fft_and_write`] in two steps.
#[inline(always)]
pub(super) fn fft_and_write(
    kernel: &(impl Kernel + ?Sized),
    work: &mut [Column],
    terms: &mut [Missing],
    columns: Range<usize>,
    coset: usize,
) {
    kernel.fft(work, work.len() / columns.len(), coset);
    kernel.write(work, terms, columns);
}

/// Puts these columns of each chunk, times its factor, in its row of `work`, which has 1, 2, 4 or 8.
#[inline(always)]
pub(super) fn read(
    work: &mut [Column],
    terms: &[Known],
    columns: Range<usize>,
    scale: impl Fn(&mut [Column], &[Column], Element),
) {
    let last_row = work.len() / columns.len() - 1;
    for term in terms {
        let row = &mut work[(term.point & last_row) * columns.len()..][..columns.len()];
        multiply(row, &term.columns[columns.clone()], term.factor, &scale);
    }
}

/// Puts each chunk's row of `work`, times its factor, in these columns of the chunk.
#[inline(always)]
pub(super) fn write(
    work: &[Column],
    terms: &mut [Missing],
    columns: Range<usize>,
    scale: impl Fn(&mut [Column], &[Column], Element),
) {
    let last_row = work.len() / columns.len() - 1;
    for term in terms {
        let row = &work[(term.point & last_row) * columns.len()..][..columns.len()];
        multiply(&mut term.columns[columns.clone()], row, term.factor, &scale);
    }
}

/// Multiplies each term's row of `work` by its factor.
#[inline(always)]
pub(super) fn rescale(
    work: &mut [Column],
    terms: &[Term<()>],
    width: usize,
    scale: impl Fn(&mut [Column], Element),
) {
    let last_row = work.len() / width - 1;
    for term in terms.iter().filter(|term| term.factor != 1) {
        scale(&mut work[(term.point & last_row) * width..][..width], term.factor);
    }
}

#[inline(always)]
fn multiply(
    to: &mut [Column],
    from: &[Column],
    factor: Element,
    scale: impl Fn(&mut [Column], &[Column], Element),
) {
    match (to, from, factor) {
        ([to], [from], 1) => *to = *from,
        (to, from, 1) => to.copy_from_slice(from),
        (to, from, _) => scale(to, from, factor),
    }
}

/// Replaces the coefficients in `work`, rows of `width` columns, with those of the formal derivative.
///
/// In this basis, row `r` of the derivative is the sum of the rows whose numbers are `r` with one
/// more bit set. Those all come later, so it can be done in place, a tile of rows at a time.
#[inline(always)]
pub(super) fn differentiate(work: &mut [Column], width: usize) {
    const TILE_ROWS: usize = 8;
    let tiles = work.len() / (TILE_ROWS * width);
    let mut rest = work;
    for number in 0..tiles {
        let tile;
        (tile, rest) = rest.split_at_mut(TILE_ROWS * width);
        // The three low bits of a row's number lead to rows of its own tile.
        for column in 0..width {
            for row in 0..TILE_ROWS {
                let mut sum = [0; _];
                for bit in [1, 2, 4] {
                    if row & bit == 0 {
                        add(&mut sum, &tile[(row | bit) * width + column]);
                    }
                }
                tile[row * width + column] = sum;
            }
        }
        // The others lead to the same place in a later tile, so rows no longer matter.
        let later = rest.as_chunks::<TILE_ROWS>().0;
        for (place, run) in tile.as_chunks_mut::<TILE_ROWS>().0.iter_mut().enumerate() {
            let mut sums = *run;
            let mut unset_bits = !number & (tiles - 1);
            while unset_bits != 0 {
                let tiles_between = (1 << unset_bits.trailing_zeros()) - 1;
                for (sum, column) in sums.iter_mut().zip(&later[tiles_between * width + place]) {
                    add(sum, column);
                }
                unset_bits &= unset_bits - 1;
            }
            *run = sums;
        }
    }
}

/// Does [`Kernel::decode`] with a transform of each half, there and back.
#[inline(always)]
pub(super) fn decode(kernel: &(impl Kernel + ?Sized), work: &mut [Column]) {
    let len = work.len() / (2 * MAX_PARTS);
    let (low, high) = work.split_at_mut(MAX_PARTS * len);
    kernel.ifft(low, MAX_PARTS, 0);
    kernel.ifft(high, MAX_PARTS, 1);
    for row in 0..MAX_PARTS {
        for at in row * len..(row + 1) * len {
            let mut sums = [high[at], low[at]];
            for bit in [1, 2, 4].into_iter().filter(|bit| row & bit == 0) {
                add(&mut sums[0], &low[at + bit * len]);
                add(&mut sums[1], &high[at + bit * len]);
            }
            [low[at], high[at]] = sums;
        }
    }
    kernel.fft(low, MAX_PARTS, 0);
    kernel.fft(high, MAX_PARTS, 1);
}

/// Adds the [derivative](differentiate) of `rows` to `sums`.
#[inline(always)]
pub(super) fn add_derivative(sums: &mut [Column], rows: &[Column], width: usize) {
    let last_row = rows.len() / width - 1;
    for (row, sums) in sums.chunks_exact_mut(width).enumerate() {
        let mut unset_bits = !row & last_row;
        let mut next = || {
            let bit = unset_bits & unset_bits.wrapping_neg();
            unset_bits ^= bit;
            &rows[(row | bit) * width..][..width]
        };
        let count = (!row & last_row).count_ones();
        for _ in 0..count / 3 {
            add_rows(sums, [next(), next(), next()]);
        }
        match count % 3 {
            1 => add_rows(sums, [next()]),
            2 => add_rows(sums, [next(), next()]),
            _ => {}
        }
    }
}

#[inline(always)]
pub(super) fn add_rows<const ROWS: usize>(sums: &mut [Column], rows: [&[Column]; ROWS]) {
    for (column, place) in sums.iter_mut().enumerate() {
        let mut sum = *place;
        for row in rows {
            add(&mut sum, &row[column]);
        }
        *place = sum;
    }
}

#[inline(always)]
fn add(sum: &mut Column, column: &Column) {
    for (sum, byte) in sum.iter_mut().zip(column) {
        *sum ^= byte;
    }
}

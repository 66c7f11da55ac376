//! The few loops in which coding spends its time, behind a trait so that the processor can choose.

use std::ops::Range;

use reed_solomon_simd::engine::{DefaultEngine, Engine, ShardsRefMut};

use super::field::{self, Element};
use crate::layout::{COLUMN_BYTES, MAX_CHUNK_BYTES};

/// 32 symbols: their low bytes, then their high bytes.
pub(super) type Column = [u8; COLUMN_BYTES];

/// Eight rows and their seven multipliers just fit in the vector registers.
pub(super) const MAX_PARTS: usize = 8;

/// A chunk's place in the transform.
pub(super) struct Term<Columns> {
    pub(super) point: usize,
    /// What the chunk is multiplied by on its way in or out. Coefficients that go from one pass to the next have no
    /// factor. They stay in the kernel's own form, which need not be that of a chunk.
    pub(super) factor: Option<Element>,
    pub(super) columns: Columns,
}

pub(super) type Known<'a> = Term<&'a [Column]>;

pub(super) type Missing<'a> = Term<&'a mut [Column]>;

/// What an empty row stands for. It is as long as the longest chunk.
pub(super) static ZEROS: [Column; MAX_CHUNK_BYTES / COLUMN_BYTES] = [[0; _]; _];

/// The rows of a small transform from one place to another. Those that are not empty have one length.
#[derive(Default)]
pub(super) struct Rows<'a> {
    /// An empty row is [zero](ZEROS).
    pub(super) from: [&'a [Column]; MAX_PARTS],
    /// An empty row is not wanted.
    pub(super) to: [&'a mut [Column]; MAX_PARTS],
    /// Rows that the caller needs next. They are fetched into the cache meanwhile, so that arithmetic hides the wait.
    #[cfg_attr(not(target_arch = "x86_64"), expect(dead_code, reason = "it has no prefetch"))]
    pub(super) soon: [&'a [Column]; MAX_PARTS],
}

impl Rows<'_> {
    pub(super) fn len(&self) -> usize {
        self.from.iter().map(|row| row.len()).max().unwrap_or(0)
    }
}

#[derive(Clone, Copy)]
pub(super) enum Way {
    /// An [`ifft`](Kernel::ifft) of eight rows.
    Inverse,
    /// An [`fft`](Kernel::fft) of the first so many rows.
    Forward(usize),
    /// An [`fft`](Kernel::fft) of the first so many rows, whose results are added to the rows that take them.
    Adding(usize),
}

impl Way {
    pub(super) fn parts(self) -> usize {
        match self {
            Self::Inverse => MAX_PARTS,
            Self::Forward(parts) | Self::Adding(parts) => parts,
        }
    }
}

/// Makes a kernel. Each task has its own.
pub(super) type Choice = fn() -> Box<dyn Kernel>;

pub(super) trait Kernel {
    /// Cuts `work` into 1, 2, 4 or 8 equal `parts`, takes them as coefficients, and replaces them with
    /// the polynomial's values at the `parts` points from `coset * parts` on.
    ///
    /// In a Cantor basis every step of a large transform is such a small one, on wide rows.
    fn fft(&self, work: &mut [Column], parts: usize, coset: usize);

    /// Undoes [`fft`](Self::fft).
    fn ifft(&self, work: &mut [Column], parts: usize, coset: usize);

    /// Does a small transform from one place to another.
    fn transform_between(&self, rows: Rows, way: Way, coset: usize) {
        transform_between(self, rows, way, coset);
    }

    /// True if [`transform_between`](Self::transform_between) is quick on this coset of eight points, and
    /// can take terms with this factor as they are.
    fn is_direct(&self, _coset: usize, _factor: Option<Element>) -> bool {
        false
    }

    /// Takes the parts of `work`, of `len` columns each, as values at the points from 8 on, and zeros up to 15.
    /// It replaces them with the same polynomial's values at the points from 0 on.
    fn encode(&self, work: &mut [Column], len: usize) {
        let mut all = padded(work, len);
        self.ifft(&mut all, MAX_PARTS, 1);
        self.fft(&mut all, MAX_PARTS, 0);
        work.copy_from_slice(&all[..work.len()]);
    }

    /// Takes the parts of `halves`, of `len` columns each, as values at the points from 0 on and from 8 on, with zeros at
    /// the rest up to 15. It replaces each with the sum of all the others, each divided by the difference of the two points.
    fn decode(&self, halves: [&mut [Column]; 2], len: usize) {
        let mut coefficients = halves.each_ref().map(|half| padded(half, len));
        (0..2).for_each(|coset| self.ifft(&mut coefficients[coset], MAX_PARTS, coset));
        for (coset, half) in halves.into_iter().enumerate() {
            let mut sums = coefficients[1 - coset].clone();
            self.add_derivative(&mut sums, &coefficients[coset], len);
            self.fft(&mut sums, MAX_PARTS, coset);
            half.copy_from_slice(&sums[..half.len()]);
        }
    }

    /// Adds `columns` to `sums`. A kernel overrides this only to compile it for wider registers.
    fn add(&self, sums: &mut [Column], columns: &[Column]) {
        add_rows(sums, [columns]);
    }

    /// Replaces `row` with itself times `factor`, plus `other` times `other_factor`.
    fn mix(&self, row: &mut [Column], factor: Element, other: &[Column], other_factor: Element);

    /// See [`read`].
    fn read(&self, work: &mut [Column], terms: &[Known], columns: Range<usize>);

    /// See [`write`].
    fn write(&self, work: &[Column], terms: &mut [Missing], columns: Range<usize>);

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

    fn mix(&self, row: &mut [Column], factor: Element, other: &[Column], other_factor: Element) {
        let mut product = other.to_vec();
        self.scale_in_place(&mut product, other_factor);
        self.scale_in_place(row, factor);
        self.add(row, &product);
    }

    fn read(&self, work: &mut [Column], terms: &[Known], columns: Range<usize>) {
        read(work, terms, columns, |to, from, factor| self.scale(to, from, factor));
    }

    fn write(&self, work: &[Column], terms: &mut [Missing], columns: Range<usize>) {
        write(work, terms, columns, |to, from, factor| self.scale(to, from, factor));
    }

    fn rescale(&self, work: &mut [Column], terms: &[Term<()>], width: usize) {
        rescale(work, terms, width, |row, factor| self.scale_in_place(row, factor));
    }
}

impl Portable {
    fn scale(&self, to: &mut [Column], from: &[Column], factor: Element) {
        to.copy_from_slice(from);
        self.scale_in_place(to, factor);
    }

    fn scale_in_place(&self, row: &mut [Column], factor: Element) {
        match factor {
            0 => row.fill([0; _]),
            1 => {}
            _ => self.0.mul(row, field::log(factor)),
        }
    }
}

/// A copy of `parts`, of `len` columns each, with zeros to make eight.
fn padded(parts: &[Column], len: usize) -> Vec<Column> {
    let mut all = vec![[0; _]; MAX_PARTS * len];
    all[..parts.len()].copy_from_slice(parts);
    all
}

/// Does [`Kernel::transform_between`] on a copy, a few columns at a time.
pub(super) fn transform_between(
    kernel: &(impl Kernel + ?Sized),
    rows: Rows,
    way: Way,
    coset: usize,
) {
    let (len, Rows { from, mut to, .. }) = (rows.len(), rows);
    let parts = way.parts();
    let mut area = vec![[0; _]; parts * ZEROS.len().min(len)];
    for columns in (0..len).step_by(ZEROS.len()).map(|start| start..len.min(start + ZEROS.len())) {
        let work = &mut area[..parts * columns.len()];
        for (row, from) in work.chunks_mut(columns.len()).zip(from) {
            row.copy_from_slice(from.get(columns.clone()).unwrap_or(&ZEROS[..columns.len()]));
        }
        match way {
            Way::Inverse => kernel.ifft(work, parts, coset),
            Way::Forward(_) | Way::Adding(_) => kernel.fft(work, parts, coset),
        }
        for (row, to) in work.chunks(columns.len()).zip(&mut to).filter(|(_, to)| !to.is_empty()) {
            match way {
                Way::Adding(_) => kernel.add(&mut to[columns.clone()], row),
                Way::Inverse | Way::Forward(_) => to[columns.clone()].copy_from_slice(row),
            }
        }
    }
}

/// Cuts `work` into equal parts.
#[inline(always)]
pub(super) fn cut<const PARTS: usize>(work: &mut [Column]) -> [&mut [Column]; PARTS] {
    let (len, mut rest) = (work.len() / PARTS, work);
    let mut parts: [&mut [Column]; PARTS] = std::array::from_fn(|_| Default::default());
    for part in &mut parts {
        (*part, rest) = rest.split_at_mut(len);
    }
    parts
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
    for term in terms {
        if let Some(factor) = term.factor {
            scale(&mut work[(term.point & last_row) * width..][..width], factor);
        }
    }
}

#[inline(always)]
fn multiply(
    to: &mut [Column],
    from: &[Column],
    factor: Option<Element>,
    scale: impl Fn(&mut [Column], &[Column], Element),
) {
    match factor {
        None => to.copy_from_slice(from),
        Some(factor) => scale(to, from, factor),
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

//! The kernel for processors with AVX-512 and GFNI (Intel since Ice Lake, AMD since Zen 4).
//!
//! Multiplying by a constant is linear over GF(2): a 16 x 16 matrix of bits, or four 8 x 8 ones
//! between the low and high bytes of the symbols. One GFNI instruction applies 8 x 8 matrices to 64
//! bytes, so two multiply a whole column. The matrix is linear in the constant too, so two tables of
//! 8 KB give all 65,536 of them, where the portable kernel needs 8 MB.
//!
//! The only unsafe acts here are calls to functions compiled for those instructions, and holding a
//! [`Gfni`] proves that the processor has them. All memory is reached through checked slices.

use std::{
    arch::x86_64::{
        __m512i, _mm256_xor_si256, _mm512_castsi256_si512, _mm512_gf2p8affine_epi64_epi8,
        _mm512_permutexvar_epi64, _mm512_shuffle_i64x2, _mm512_xor_si512,
    },
    ops::Range,
    sync::LazyLock,
};

use bytemuck::cast;

use super::{
    field::{self, Element},
    kernel::{self, Column, Kernel, Known, Missing, Rows, Term, Way},
    registers::{butterflies, each, in_registers},
};

/// Four 8 x 8 matrices: low byte to low, high to high, high to low, and low to high.
type Matrix = [u64; 4];

/// The matrices for each value of a constant's low byte, and of its high byte.
static MATRICES: LazyLock<[[Matrix; 256]; 2]> =
    LazyLock::new(|| [0, 8].map(|shift| std::array::from_fn(|i| matrix((i as Element) << shift))));

pub(super) struct Gfni {
    matrices: &'static [[Matrix; 256]; 2],
}

impl Gfni {
    pub(super) fn detect() -> Option<Self> {
        let found = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("gfni");
        found.then(|| Self { matrices: &MATRICES })
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512bw,gfni")]
    fn multiplier(&self, factor: Element) -> Multiplier {
        let low = self.matrices[0][usize::from(factor & 0xFF)];
        let high = self.matrices[1][usize::from(factor >> 8)];
        let matrix = _mm512_castsi256_si512(_mm256_xor_si256(cast(low), cast(high)));
        Multiplier {
            straight: _mm512_permutexvar_epi64(cast([0u64, 0, 0, 0, 1, 1, 1, 1]), matrix),
            crossed: _mm512_permutexvar_epi64(cast([2u64, 2, 2, 2, 3, 3, 3, 3]), matrix),
        }
    }

    /// A whole transform of `PARTS` rows, with each column held in registers throughout.
    #[target_feature(enable = "avx512f,avx512bw,gfni")]
    fn butterflies<const PARTS: usize, const INVERSE: bool>(
        &self,
        work: &mut [Column],
        coset: usize,
    ) {
        let multipliers = self.multipliers::<PARTS>(coset);
        let len = work.len() / PARTS;
        let rows = Self::rows::<PARTS>(work, len);
        #[expect(clippy::needless_range_loop, reason = "it is a place in every row")]
        for at in 0..len {
            let mut values: [__m512i; 8] = bytemuck::Zeroable::zeroed();
            each!(row, {
                if row < PARTS {
                    values[row] = cast(rows[row][at])
                }
            });
            butterflies!(values, PARTS, PARTS, multipliers, inverse: INVERSE, first: false, Multiplier::times, _mm512_xor_si512);
            each!(row, {
                if row < PARTS {
                    rows[row][at] = cast(values[row])
                }
            });
        }
    }

    in_registers!("avx512f,avx512bw,gfni", __m512i, multiplier -> Multiplier, Multiplier::times, _mm512_xor_si512);

    #[target_feature(enable = "avx512f,avx512bw,gfni")]
    fn transform<const INVERSE: bool>(&self, work: &mut [Column], parts: usize, coset: usize) {
        match parts {
            1 => {}
            2 => self.butterflies::<2, INVERSE>(work, coset),
            4 => self.butterflies::<4, INVERSE>(work, coset),
            _ => self.butterflies::<8, INVERSE>(work, coset),
        }
    }

    #[target_feature(enable = "avx512f,avx512bw,gfni")]
    fn gather(&self, work: &mut [Column], terms: &[Known], columns: Range<usize>) {
        kernel::read(work, terms, columns, |to, from, factor| self.scale(to, from, factor));
    }

    #[target_feature(enable = "avx512f,avx512bw,gfni")]
    fn scatter(&self, work: &[Column], terms: &mut [Missing], columns: Range<usize>) {
        kernel::write(work, terms, columns, |to, from, factor| self.scale(to, from, factor));
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512bw,gfni")]
    fn scale(&self, to: &mut [Column], from: &[Column], factor: Element) {
        let multiplier = self.multiplier(factor);
        for (to, from) in to.iter_mut().zip(from) {
            *to = cast(multiplier.times(cast(*from)));
        }
    }

    #[target_feature(enable = "avx512f,avx512bw,gfni")]
    fn scale_rows(&self, work: &mut [Column], terms: &[Term<()>], width: usize) {
        kernel::rescale(work, terms, width, |row, factor| {
            if factor == 1 {
                return;
            }
            let multiplier = self.multiplier(factor);
            for column in row {
                *column = cast(multiplier.times(cast(*column)));
            }
        });
    }

    #[target_feature(enable = "avx512f,avx512bw,gfni")]
    fn mix_rows(
        &self,
        row: &mut [Column],
        factor: Element,
        other: &[Column],
        other_factor: Element,
    ) {
        let (first, second) = (self.multiplier(factor), self.multiplier(other_factor));
        for (sum, other) in row.iter_mut().zip(other) {
            *sum = cast(_mm512_xor_si512(first.times(cast(*sum)), second.times(cast(*other))));
        }
    }

    #[target_feature(enable = "avx512f,avx512bw,gfni")]
    fn add_derived(sums: &mut [Column], rows: &[Column], width: usize) {
        kernel::add_derivative(sums, rows, width);
    }

    #[target_feature(enable = "avx512f,avx512bw,gfni")]
    fn add_row(sums: &mut [Column], columns: &[Column]) {
        kernel::add_rows(sums, [columns]);
    }

    #[target_feature(enable = "avx512f,avx512bw,gfni")]
    fn derive(work: &mut [Column], width: usize) {
        kernel::differentiate(work, width);
    }
}

#[expect(unsafe_code, reason = "instructions that are detected at run time")]
impl Kernel for Gfni {
    fn fft(&self, work: &mut [Column], parts: usize, coset: usize) {
        // SAFETY: only `detect` makes a `Gfni`, and it found the instructions.
        unsafe { self.transform::<false>(work, parts, coset) }
    }

    fn ifft(&self, work: &mut [Column], parts: usize, coset: usize) {
        // SAFETY: as in `fft`.
        unsafe { self.transform::<true>(work, parts, coset) }
    }

    fn read(&self, work: &mut [Column], terms: &[Known], columns: Range<usize>) {
        // SAFETY: as in `fft`.
        unsafe { self.gather(work, terms, columns) }
    }

    fn write(&self, work: &[Column], terms: &mut [Missing], columns: Range<usize>) {
        // SAFETY: as in `fft`.
        unsafe { self.scatter(work, terms, columns) }
    }

    fn transform_between(&self, rows: Rows, way: Way, coset: usize) {
        // SAFETY: as in `fft`.
        unsafe { self.between_any(rows, way, coset) }
    }

    fn is_direct(&self, _coset: usize, factor: Option<Element>) -> bool {
        factor.is_none_or(|factor| factor == 1)
    }

    fn rescale(&self, work: &mut [Column], terms: &[Term<()>], width: usize) {
        // SAFETY: as in `fft`.
        unsafe { self.scale_rows(work, terms, width) }
    }

    fn encode(&self, work: &mut [Column], len: usize) {
        // SAFETY: as in `fft`.
        unsafe { self.encode_any(work, len) }
    }

    fn decode(&self, halves: [&mut [Column]; 2], len: usize) {
        // SAFETY: as in `fft`.
        unsafe { self.decode_any(halves, len) }
    }

    fn add(&self, sums: &mut [Column], columns: &[Column]) {
        // SAFETY: as in `fft`.
        unsafe { Self::add_row(sums, columns) }
    }

    fn mix(&self, row: &mut [Column], factor: Element, other: &[Column], other_factor: Element) {
        // SAFETY: as in `fft`.
        unsafe { self.mix_rows(row, factor, other, other_factor) }
    }

    fn add_derivative(&self, sums: &mut [Column], rows: &[Column], width: usize) {
        // SAFETY: as in `fft`.
        unsafe { Self::add_derived(sums, rows, width) }
    }

    fn differentiate(&self, work: &mut [Column], width: usize) {
        // SAFETY: as in `fft`.
        unsafe { Self::derive(work, width) }
    }
}

/// A constant's matrices, laid over the two halves of a column.
#[derive(Clone, Copy)]
struct Multiplier {
    straight: __m512i,
    /// For the column with its halves swapped.
    crossed: __m512i,
}

impl Multiplier {
    #[inline]
    #[target_feature(enable = "avx512f,avx512bw,gfni")]
    fn times(self, column: __m512i) -> __m512i {
        let swapped = _mm512_shuffle_i64x2::<0b01_00_11_10>(column, column);
        _mm512_xor_si512(
            _mm512_gf2p8affine_epi64_epi8::<0>(column, self.straight),
            _mm512_gf2p8affine_epi64_epi8::<0>(swapped, self.crossed),
        )
    }
}

/// In GFNI's order, byte `7 - i` of a matrix selects the input bits that add up to output bit `i`.
fn matrix(factor: Element) -> Matrix {
    let images: [Element; 16] = std::array::from_fn(|bit| field::multiply(1 << bit, factor));
    [(0, 0), (8, 8), (8, 0), (0, 8)].map(|(from, to)| {
        u64::from_be_bytes(std::array::from_fn(|output| {
            (0..8).map(|input| ((images[from + input] >> (to + output) & 1) as u8) << input).sum()
        }))
    })
}

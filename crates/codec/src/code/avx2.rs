//! The kernel for x86-64 processors that have AVX2 but not GFNI (AMD before Zen 4, older Intel).
//!
//! A symbol's product is the sum of the products of its four nibbles, and one byte shuffle looks up
//! 32 of those. The portable kernel works the same way, but fetches each constant's lookups from a
//! table of 8 MB, and our rows are so narrow that it mostly waits for them. The lookups are linear in
//! the constant, so here two tables of 32 KB give them all.
//!
//! The only unsafe acts here are calls to functions compiled for those instructions, and holding an
//! [`Avx2`] proves that the processor has them. All memory is reached through checked slices.

use std::{
    arch::x86_64::{
        __m128i, __m256i, _mm256_and_si256, _mm256_broadcastsi128_si256, _mm256_set1_epi8,
        _mm256_shuffle_epi8, _mm256_srli_epi64, _mm256_xor_si256,
    },
    ops::Range,
    sync::LazyLock,
};

use bytemuck::cast;

use super::{
    field::{self, Element},
    kernel::{self, Column, Kernel, Known, Missing, Term},
};

/// So many columns of each part go through every level of a transform while in the nearest cache.
const TILE_COLUMNS: usize = 32;

/// A column's low bytes, and its high bytes.
type Halves = [__m256i; 2];

/// For the low and the high byte of a product, and each nibble of a symbol: all sixteen answers.
type Lookups = [[__m128i; 4]; 2];

/// The lookups for each value of a constant's low byte, and then of its high byte.
static LOOKUPS: LazyLock<[[Lookups; 256]; 2]> =
    LazyLock::new(|| [0, 8].map(|shift| std::array::from_fn(|i| lookups((i as Element) << shift))));

pub(super) struct Avx2 {
    lookups: &'static [[Lookups; 256]; 2],
}

impl Avx2 {
    pub(super) fn detect() -> Option<Self> {
        is_x86_feature_detected!("avx2").then(|| Self { lookups: &LOOKUPS })
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn multiplier(&self, factor: Element) -> Multiplier {
        let low = &self.lookups[0][usize::from(factor & 0xFF)];
        let high = &self.lookups[1][usize::from(factor >> 8)];
        let mut lookups = [[_mm256_set1_epi8(0); 4]; 2];
        for half in 0..2 {
            for nibble in 0..4 {
                lookups[half][nibble] = _mm256_xor_si256(
                    _mm256_broadcastsi128_si256(low[half][nibble]),
                    _mm256_broadcastsi128_si256(high[half][nibble]),
                );
            }
        }
        Multiplier(lookups)
    }

    /// One multiplier fills half of the registers, so the levels take turns, on a tile at a time.
    #[target_feature(enable = "avx2")]
    fn transform<const INVERSE: bool>(&self, work: &mut [Column], parts: usize, coset: usize) {
        if let (8, Ok(rows)) = (parts, work.try_into()) {
            return self.single_columns::<INVERSE>(rows, coset);
        }
        let (len, levels) = (work.len() >> parts.ilog2(), parts.ilog2());
        for start in (0..len).step_by(TILE_COLUMNS) {
            let end = len.min(start + TILE_COLUMNS);
            for step in 0..levels {
                let depth = if INVERSE { levels - 1 - step } else { step };
                let half = work.len() >> (depth + 1);
                for node in 0..1 << depth {
                    let factor = (2 * ((coset << depth) + node)) as Element;
                    let (xs, ys) = work[2 * node * half..][..2 * half].split_at_mut(half);
                    if len <= TILE_COLUMNS {
                        self.butterflies::<INVERSE>(xs, ys, factor);
                        continue;
                    }
                    for first in (0..half).step_by(len) {
                        let tile = first + start..first + end;
                        self.butterflies::<INVERSE>(&mut xs[tile.clone()], &mut ys[tile], factor);
                    }
                }
            }
        }
    }

    /// The bottom of a large block's transform, where a loop would cost more than its body.
    #[target_feature(enable = "avx2")]
    fn single_columns<const INVERSE: bool>(&self, rows: &mut [Column; 8], coset: usize) {
        macro_rules! level {
            ($depth:literal) => {
                for (node, rows) in rows.as_chunks_mut::<{ 8 >> $depth }>().0.iter_mut().enumerate()
                {
                    let multiplier = self.multiplier((2 * ((coset << $depth) + node)) as Element);
                    let (xs, ys) = rows.split_at_mut(4 >> $depth);
                    for (x, y) in xs.iter_mut().zip(ys) {
                        multiplier.butterfly::<INVERSE, false>(x, y);
                    }
                }
            };
        }
        if INVERSE {
            level!(2);
            level!(1);
            level!(0);
        } else {
            level!(0);
            level!(1);
            level!(2);
        }
    }

    /// In the upper levels of a transform the factor is zero, or else in the subfield of 256 elements.
    /// Inlined, these loops would run out of registers.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    fn butterflies<const INVERSE: bool>(
        &self,
        xs: &mut [Column],
        ys: &mut [Column],
        factor: Element,
    ) {
        let pairs = xs.iter_mut().zip(ys);
        if factor == 0 {
            for (x, y) in pairs {
                *y = cast(add(cast(*x), cast(*y)));
            }
        } else if factor < 256 {
            let multiplier = self.multiplier(factor);
            for (x, y) in pairs {
                multiplier.butterfly::<INVERSE, true>(x, y);
            }
        } else {
            let multiplier = self.multiplier(factor);
            for (x, y) in pairs {
                multiplier.butterfly::<INVERSE, false>(x, y);
            }
        }
    }

    #[target_feature(enable = "avx2")]
    fn decode_parts(&self, work: &mut [Column]) {
        kernel::decode(self, work);
    }

    #[target_feature(enable = "avx2")]
    fn gather(&self, work: &mut [Column], terms: &[Known], columns: Range<usize>) {
        kernel::read(work, terms, columns, |to, from, factor| self.scale(to, from, factor));
    }

    #[target_feature(enable = "avx2")]
    fn scatter(&self, work: &[Column], terms: &mut [Missing], columns: Range<usize>) {
        kernel::write(work, terms, columns, |to, from, factor| self.scale(to, from, factor));
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn scale(&self, to: &mut [Column], from: &[Column], factor: Element) {
        let multiplier = self.multiplier(factor);
        for (to, from) in to.iter_mut().zip(from) {
            *to = cast(multiplier.times::<false>(cast(*from)));
        }
    }

    #[target_feature(enable = "avx2")]
    fn scale_rows(&self, work: &mut [Column], terms: &[Term<()>], width: usize) {
        kernel::rescale(work, terms, width, |row, factor| {
            let multiplier = self.multiplier(factor);
            for column in row {
                *column = cast(multiplier.times::<false>(cast(*column)));
            }
        });
    }

    #[target_feature(enable = "avx2")]
    fn add_derived(sums: &mut [Column], rows: &[Column], width: usize) {
        kernel::add_derivative(sums, rows, width);
    }

    #[target_feature(enable = "avx2")]
    fn add_row(sums: &mut [Column], columns: &[Column]) {
        kernel::add_rows(sums, [columns]);
    }

    #[target_feature(enable = "avx2")]
    fn derive(work: &mut [Column], width: usize) {
        kernel::differentiate(work, width);
    }
}

#[expect(unsafe_code, reason = "instructions that are detected at run time")]
impl Kernel for Avx2 {
    fn fft(&self, work: &mut [Column], parts: usize, coset: usize) {
        // SAFETY: only `detect` makes an `Avx2`, and it found the instructions.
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

    fn rescale(&self, work: &mut [Column], terms: &[Term<()>], width: usize) {
        // SAFETY: as in `fft`.
        unsafe { self.scale_rows(work, terms, width) }
    }

    fn decode(&self, work: &mut [Column]) {
        // SAFETY: as in `fft`.
        unsafe { self.decode_parts(work) }
    }

    fn add(&self, sums: &mut [Column], columns: &[Column]) {
        // SAFETY: as in `fft`.
        unsafe { Self::add_row(sums, columns) }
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

/// A constant's lookups, each in both lanes of a register.
struct Multiplier([[__m256i; 4]; 2]);

impl Multiplier {
    /// The low bytes span the subfield. So with a constant from there, they add nothing to the high.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn times<const SUBFIELD: bool>(&self, [low, high]: Halves) -> Halves {
        let mask = _mm256_set1_epi8(0x0F);
        let nibbles = [low, _mm256_srli_epi64::<4>(low), high, _mm256_srli_epi64::<4>(high)];
        let mut product = [_mm256_set1_epi8(0); 2];
        for (place, nibble) in nibbles.into_iter().enumerate() {
            let nibble = _mm256_and_si256(nibble, mask);
            let halves = if SUBFIELD && place < 2 { 1 } else { 2 };
            for (sum, lookups) in product[..halves].iter_mut().zip(&self.0) {
                *sum = _mm256_xor_si256(*sum, _mm256_shuffle_epi8(lookups[place], nibble));
            }
        }
        product
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn butterfly<const INVERSE: bool, const SUBFIELD: bool>(
        &self,
        first: &mut Column,
        second: &mut Column,
    ) {
        let (mut x, mut y): (Halves, Halves) = (cast(*first), cast(*second));
        if INVERSE {
            y = add(y, x);
        }
        x = add(x, self.times::<SUBFIELD>(y));
        if !INVERSE {
            y = add(y, x);
        }
        (*first, *second) = (cast(x), cast(y));
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn add(a: Halves, b: Halves) -> Halves {
    [_mm256_xor_si256(a[0], b[0]), _mm256_xor_si256(a[1], b[1])]
}

fn lookups(factor: Element) -> Lookups {
    [0, 8].map(|half| {
        [0, 4, 8, 12].map(|place| {
            let product = |nibble| field::multiply((nibble as Element) << place, factor);
            cast::<[u8; 16], _>(std::array::from_fn(|nibble| (product(nibble) >> half) as u8))
        })
    })
}

//! The kernel for x86-64 processors that have AVX2 but not GFNI (AMD before Zen 4, older Intel).
//!
//! A symbol's product is the sum of the products of its four nibbles, and one byte shuffle looks up
//! 32 of those. The portable kernel works the same way, but fetches each constant's lookups from a
//! table of 8 MB, and our rows are so narrow that it mostly waits for them. The lookups are linear in
//! the constant, so here two tables of 32 KB give them all.
//!
//! The upper levels of a transform have constants in the subfield of 256 elements. So symbols are kept in a *tower*
//! form, as `a + b * t` with `a` and `b` in the subfield, where such a constant multiplies each byte by itself. That takes
//! a third fewer shuffles, and so few registers that eight rows fit in them. In the Cantor basis, `t` is 256 and `b` is
//! the high byte already. `a` is the low byte plus a linear function of the high one, so [converting](convert) twice undoes it.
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
    kernel::{self, Column, Kernel, Known, Missing, Rows, Term, Way},
    registers::{butterflies, each, in_registers},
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

/// For each nibble of a symbol's high byte, what converting adds to its low byte.
static CONVERSION: LazyLock<[__m128i; 2]> =
    LazyLock::new(|| [8, 12].map(|place| table(|nibble| convert(nibble << place))));

pub(super) struct Avx2 {
    lookups: &'static [[Lookups; 256]; 2],
    conversion: &'static [__m128i; 2],
}

impl Avx2 {
    pub(super) fn detect() -> Option<Self> {
        is_x86_feature_detected!("avx2")
            .then(|| Self { lookups: &LOOKUPS, conversion: &CONVERSION })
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

    /// The multiplier of a constant in the subfield.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn byte_map(&self, factor: Element) -> ByteMap {
        let [first, second, ..] = self.lookups[0][usize::from(factor)][0];
        ByteMap::new([first, second])
    }

    in_registers!("avx2", __m256i, byte_map -> ByteMap, ByteMap::of, _mm256_xor_si256);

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
    fn gather(&self, work: &mut [Column], terms: &[Known], columns: Range<usize>) {
        let conversion = ByteMap::new(*self.conversion);
        kernel::read(work, terms, columns, |to, from, factor| {
            if factor == 1 {
                for (to, from) in to.iter_mut().zip(from) {
                    *to = cast(conversion.convert(cast(*from)));
                }
                return;
            }
            let multiplier = self.multiplier(factor);
            for (to, from) in to.iter_mut().zip(from) {
                *to = cast(multiplier.times::<false>(conversion.convert(cast(*from))));
            }
        });
    }

    #[target_feature(enable = "avx2")]
    fn scatter(&self, work: &[Column], terms: &mut [Missing], columns: Range<usize>) {
        kernel::write(work, terms, columns, |to, from, factor| {
            to.copy_from_slice(from);
            self.scale_out(to, factor);
        });
    }

    #[target_feature(enable = "avx2")]
    fn scale_rows(&self, work: &mut [Column], terms: &[Term<()>], width: usize) {
        kernel::rescale(work, terms, width, |row, factor| self.scale_out(row, factor));
    }

    /// Multiplies a row by `factor`, and gives it the form of a chunk.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn scale_out(&self, row: &mut [Column], factor: Element) {
        let conversion = ByteMap::new(*self.conversion);
        if factor == 1 {
            return row.iter_mut().for_each(|it| *it = cast(conversion.convert(cast(*it))));
        }
        let multiplier = self.multiplier(factor);
        for column in row {
            *column = cast(conversion.convert(multiplier.times::<false>(cast(*column))));
        }
    }

    #[target_feature(enable = "avx2")]
    fn mix_rows(
        &self,
        row: &mut [Column],
        factor: Element,
        other: &[Column],
        other_factor: Element,
    ) {
        let multiplier = self.multiplier(factor);
        row.iter_mut().for_each(|it| *it = cast(multiplier.times::<false>(cast(*it))));
        let multiplier = self.multiplier(other_factor);
        for (sum, other) in row.iter_mut().zip(other) {
            *sum = cast(add(cast(*sum), multiplier.times::<false>(cast(*other))));
        }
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

    fn transform_between(&self, rows: Rows, way: Way, coset: usize) {
        if way.parts() * coset >= 256 {
            return kernel::transform_between(self, rows, way, coset);
        }
        // SAFETY: as in `fft`.
        unsafe { self.between_any(rows, way, coset) }
    }

    fn is_direct(&self, coset: usize, factor: Option<Element>) -> bool {
        8 * coset < 256 && factor.is_none()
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

/// A linear function of a byte, as the lookups for its two nibbles, each in both lanes of a register.
#[derive(Clone, Copy)]
struct ByteMap([__m256i; 2]);

impl ByteMap {
    #[inline]
    #[target_feature(enable = "avx2")]
    fn new([first, second]: [__m128i; 2]) -> Self {
        Self([_mm256_broadcastsi128_si256(first), _mm256_broadcastsi128_si256(second)])
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn of(self, bytes: __m256i) -> __m256i {
        let mask = _mm256_set1_epi8(0x0F);
        _mm256_xor_si256(
            _mm256_shuffle_epi8(self.0[0], _mm256_and_si256(bytes, mask)),
            _mm256_shuffle_epi8(self.0[1], _mm256_and_si256(_mm256_srli_epi64::<4>(bytes), mask)),
        )
    }

    /// Does [`convert`], if these are the lookups of [`CONVERSION`].
    #[inline]
    #[target_feature(enable = "avx2")]
    fn convert(self, [low, high]: Halves) -> Halves {
        [_mm256_xor_si256(low, self.of(high)), high]
    }
}

/// A constant's lookups, each in both lanes of a register.
struct Multiplier([[__m256i; 4]; 2]);

impl Multiplier {
    #[inline]
    #[target_feature(enable = "avx2")]
    fn times<const SUBFIELD: bool>(&self, [low, high]: Halves) -> Halves {
        let [[a, b, c, d], [e, f, g, h]] = self.0;
        if SUBFIELD {
            return [ByteMap([a, b]).of(low), ByteMap([a, b]).of(high)];
        }
        let of_low = [ByteMap([a, b]).of(low), ByteMap([e, f]).of(low)];
        add(of_low, [ByteMap([c, d]).of(high), ByteMap([g, h]).of(high)])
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

/// From the Cantor basis to the tower form, or back.
fn convert(symbol: Element) -> Element {
    symbol ^ (field::multiply(symbol >> 8, 256) & 0xFF)
}

fn lookups(factor: Element) -> Lookups {
    let product = |symbol| convert(field::multiply(convert(symbol), factor));
    [0, 8].map(|half| [0, 4, 8, 12].map(|place| table(|nibble| product(nibble << place) >> half)))
}

/// The low byte of a function's value for each nibble.
fn table(value: impl Fn(Element) -> Element) -> __m128i {
    cast::<[u8; 16], _>(std::array::from_fn(|nibble| value(nibble as Element) as u8))
}

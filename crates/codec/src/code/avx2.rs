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
    sync::LazyLock,
};

use bytemuck::cast;

use super::{
    field::{self, Element},
    kernel::{self, Column, Kernel},
};

/// So many columns of each part go through every level of a transform while in the nearest cache.
const TILE_COLUMNS: usize = 32;

/// A column's low bytes, and its high bytes.
type Halves = [__m256i; 2];

/// For the low and the high byte of a product, and each nibble of a symbol: all sixteen answers.
type Lookups = [[__m128i; 4]; 2];

/// The lookups for each value of a constant's low byte, and then of its high byte.
static LOOKUPS: LazyLock<Vec<Lookups>> = LazyLock::new(|| {
    [0, 8].iter().flat_map(|shift| (0..256).map(move |byte| lookups(byte << shift))).collect()
});

pub(super) struct Avx2 {
    lookups: &'static [Lookups],
}

impl Avx2 {
    pub(super) fn detect() -> Option<Self> {
        is_x86_feature_detected!("avx2").then(|| Self { lookups: &LOOKUPS })
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn multiplier(&self, factor: Element) -> Multiplier {
        let low = &self.lookups[usize::from(factor & 0xFF)];
        let high = &self.lookups[256 + usize::from(factor >> 8)];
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
        let (len, levels) = (work.len() >> parts.ilog2(), parts.ilog2());
        for start in (0..len).step_by(TILE_COLUMNS) {
            let end = len.min(start + TILE_COLUMNS);
            for step in 0..levels {
                let depth = if INVERSE { levels - 1 - step } else { step };
                let pairs = parts >> (depth + 1);
                for node in 0..1 << depth {
                    let multiplier = self.multiplier((2 * ((coset << depth) + node)) as Element);
                    let (xs, ys) = work[2 * node * pairs * len..].split_at_mut(pairs * len);
                    for pair in 0..pairs {
                        let tile = pair * len + start..pair * len + end;
                        for (x, y) in xs[tile.clone()].iter_mut().zip(&mut ys[tile]) {
                            multiplier.butterfly::<INVERSE>(x, y);
                        }
                    }
                }
            }
        }
    }

    #[target_feature(enable = "avx2")]
    fn scale(&self, to: &mut [Column], from: &[Column], factor: Element) {
        let multiplier = self.multiplier(factor);
        for (to, from) in to.iter_mut().zip(from) {
            *to = cast(multiplier.times(cast(*from)));
        }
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

    fn multiply(&self, to: &mut [Column], from: &[Column], factor: Element) {
        // SAFETY: as in `fft`.
        unsafe { self.scale(to, from, factor) }
    }

    fn differentiate(&self, work: &mut [Column], width: usize) {
        // SAFETY: as in `fft`.
        unsafe { Self::derive(work, width) }
    }
}

/// A constant's lookups, each in both lanes of a register.
struct Multiplier([[__m256i; 4]; 2]);

impl Multiplier {
    #[inline]
    #[target_feature(enable = "avx2")]
    fn times(&self, [low, high]: Halves) -> Halves {
        let mask = _mm256_set1_epi8(0x0F);
        let nibbles = [low, _mm256_srli_epi64::<4>(low), high, _mm256_srli_epi64::<4>(high)];
        let mut product = [_mm256_set1_epi8(0); 2];
        for (place, nibble) in nibbles.into_iter().enumerate() {
            let nibble = _mm256_and_si256(nibble, mask);
            let [low, high] = [self.0[0][place], self.0[1][place]];
            product =
                add(product, [_mm256_shuffle_epi8(low, nibble), _mm256_shuffle_epi8(high, nibble)]);
        }
        product
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn butterfly<const INVERSE: bool>(&self, first: &mut Column, second: &mut Column) {
        let (mut x, mut y): (Halves, Halves) = (cast(*first), cast(*second));
        if INVERSE {
            y = add(y, x);
        }
        x = add(x, self.times(y));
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

//! The Reed-Solomon code: given any `k` of the `2k` chunks, compute all the others.
//!
//! With `m` the power of two at or above `k`, each two-byte symbol position of the chunks holds the
//! values of one polynomial of degree below `m` over GF(2^16), at these points:
//!
//! ```text
//! 0            k         m               m + k      2m
//! |   parity   | unused  |   originals   |   zero   |
//! ```
//!
//! This is the code of the `reed-solomon-simd` crate, byte for byte, and tests hold us to that. The
//! method is that of Lin, Chung and Han (2014): an additive FFT, and a formal derivative to decode.
//! We drive it ourselves because a block has thousands of short chunks, where the crate's decoder
//! spends its time on memory and not on arithmetic:
//!
//! - A whole block is coded in [`bands`] that stay in the cache, and a draft's holes in each [`strip`].
//! - One decoding yields the missing parity as well as the missing originals, so checking a block
//!   needs no second encoding.
//! - Which chunks are missing is the same for every column, so the [`field`] work is done once.

#[cfg(target_arch = "x86_64")]
mod avx2;
pub(crate) mod bands;
mod choice;
mod field;
#[cfg(target_arch = "x86_64")]
mod gfni;
mod kernel;
mod method;
pub(crate) mod strip;
mod transform;
mod upper;

#[cfg(test)]
mod tests {
    use rand::{RngCore, SeedableRng, seq::SliceRandom};
    use rand_chacha::ChaCha8Rng;

    use super::bands::{Codeword, room};
    use super::kernel::Kernel;
    use super::strip::Row;
    use super::*;
    use crate::layout::COLUMN_BYTES;

    type Choice = fn() -> Box<dyn Kernel>;

    fn as_a_strip(kernel: Choice, known: &[Option<&[u8]>], chunk_bytes: usize) -> Vec<Vec<u8>> {
        let k = known.len() / 2;
        let mut chunks =
            Vec::from_iter(known.iter().map(|it| it.map_or(vec![0xAA; chunk_bytes], Vec::from)));
        let rows = chunks.iter_mut().zip(known).map(|(chunk, known)| match known {
            Some(_) => Row::Known(chunk),
            None => Row::Missing(chunk),
        });
        let mut originals = Vec::from_iter(rows);
        let parity = originals.split_off(k);
        strip::complete_with(&*kernel(), k, originals.into_iter(), parity.into_iter());
        chunks
    }

    /// Gives the chunks that were visited, after checking that the same were written.
    fn in_bands(kernel: Choice, known: &[Option<&[u8]>], chunk_bytes: usize) -> Vec<Vec<u8>> {
        let k = known.len() / 2;
        let [mut originals, mut parity] = [(); 2].map(|()| vec![0xAA; room(k) * chunk_bytes]);
        let mut visited = vec![Vec::new(); 2 * k];
        let codeword = Codeword { known, originals: Some(&mut originals), parity: &mut parity };
        codeword.complete_with(kernel, &mut visited, |first, chunks, notes| {
            for ((note, chunk), known) in notes.iter_mut().zip(chunks).zip(&known[first..]) {
                assert!(known.is_none_or(|known| known == *chunk));
                note.extend_from_slice(chunk);
            }
        });
        let written = [originals, parity].map(|half| half[..k * chunk_bytes].to_vec());
        assert!(written.concat() == visited.concat());
        visited
    }

    /// Every kernel that the processor can run, against the crate's own encoder.
    #[test]
    fn any_half_completes_to_the_reference_codeword() {
        let mut rng = ChaCha8Rng::seed_from_u64(7);
        // Every depth of recursion, with k at, just above and just below a power of two.
        let sizes = (5..=15).flat_map(|bits| [(1 << bits) - 1, 1 << bits, (1 << (bits - 1)) + 1]);
        for (k, columns) in sizes.zip([5, 1, 3, 2].into_iter().cycle()) {
            let chunk_bytes = columns * COLUMN_BYTES;
            let mut codeword = vec![vec![0; chunk_bytes]; k];
            codeword.iter_mut().for_each(|chunk| rng.fill_bytes(chunk));
            codeword.extend(reed_solomon_simd::encode(k, k, &codeword).unwrap());

            let mut scattered = Vec::from_iter((0..2 * k).map(|index| index < k));
            scattered.shuffle(&mut rng);
            let window =
                |start| Vec::from_iter((0..2 * k).map(|i| (start..start + k).contains(&i)));
            // More bands are all known than are all missing.
            let mut thin = window(0);
            (0..k / 16).for_each(|nth| thin.swap(nth, k + 16 * nth));
            for (threads, is_known) in (1..).zip([scattered, window(0), window(1), window(k), thin])
            {
                let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
                let chunks = codeword.iter().zip(is_known);
                let known =
                    Vec::from_iter(chunks.map(|(it, is_known)| is_known.then_some(&it[..])));
                for kernel in [choice::fastest, choice::without_gfni, kernel::portable] {
                    for complete in [as_a_strip, in_bands] {
                        let chunks = pool.install(|| complete(kernel, &known, chunk_bytes));
                        assert!(
                            chunks == codeword,
                            "k = {k}, {columns} columns, {threads} threads"
                        );
                    }
                }
            }
        }
    }
}

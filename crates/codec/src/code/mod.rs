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
//! - A whole block is [encoded](encoding) and [decoded](bands) in bands that stay in the cache, and a draft's holes in each [`strip`].
//! - One decoding yields the missing parity as well as the missing originals, so checking a block
//!   needs no second encoding.
//! - Which chunks are missing is the same for every column, so the [`field`] work is done once.

#[cfg(target_arch = "x86_64")]
mod avx2;
pub(crate) mod bands;
mod choice;
mod correction;
mod crossing;
pub(crate) mod encoding;
mod field;
#[cfg(target_arch = "x86_64")]
mod gfni;
mod kernel;
mod method;
#[cfg(target_arch = "x86_64")]
mod registers;
pub(crate) mod shape;
pub(crate) mod strip;
mod transform;
mod upper;

#[cfg(test)]
mod tests {
    use rand::{Rng, RngCore, SeedableRng, seq::SliceRandom};
    use rand_chacha::ChaCha8Rng;

    use super::bands::Decoder;
    use super::kernel::Choice;
    use super::shape::{Shape, room};
    use super::strip::Row;
    use super::*;
    use crate::hash::{self, Hash};
    use crate::layout::COLUMN_BYTES;

    const KERNELS: [Choice; 3] = [choice::fastest, choice::without_gfni, kernel::portable];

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

    /// Encodes if all originals are known, and otherwise decodes.
    fn in_bands(kernel: Choice, known: &[Option<&[u8]>], chunk_bytes: usize) -> Vec<Vec<u8>> {
        let k = known.len() / 2;
        let Some(originals) = known[..k].iter().copied().collect::<Option<Vec<_>>>() else {
            return decode(kernel, known, known, chunk_bytes);
        };
        let shape = Shape { kernel, ..Shape::new(k, chunk_bytes) };
        let (mut parity, mut leaves) =
            (vec![0xAA; room(k) * chunk_bytes], vec![Hash::default(); k]);
        let mut visited = vec![Vec::new(); k];
        shape.begin_encoding(0, &originals, &mut parity, &mut visited, |first, chunks, notes| {
            assert!(*chunks == originals[first..][..chunks.len()]);
            notes.iter_mut().zip(chunks).for_each(|(note, chunk)| note.extend_from_slice(chunk));
        });
        shape.end_encoding(&mut parity, &mut leaves);
        let parity = parity.chunks(chunk_bytes).take(k);
        assert!(leaves == hash::leaves(&Vec::from_iter(parity.clone())));
        visited.into_iter().chain(parity.map(Vec::from)).collect()
    }

    /// Begins with the `early` chunks, and ends with all that are `known`. It checks the leaves.
    fn decode(
        kernel: Choice,
        early: &[Option<&[u8]>],
        known: &[Option<&[u8]>],
        chunk_bytes: usize,
    ) -> Vec<Vec<u8>> {
        let k = known.len() / 2;
        let [mut originals, mut parity] = [(); 2].map(|()| vec![0xAA; room(k) * chunk_bytes]);
        let mut leaves = vec![Hash::default(); 2 * k];
        Decoder::begin(
            Shape { kernel, ..Shape::new(k, chunk_bytes) },
            early,
            [&mut originals, &mut parity],
        )
        .end(known, [&mut originals, &mut parity], &mut leaves);
        let chunks =
            [&originals, &parity].into_iter().flat_map(|it| it.chunks(chunk_bytes).take(k));
        let expected = hash::leaves(&Vec::from_iter(chunks.clone())).into_iter().zip(known);
        assert!(expected.map(|(leaf, known)| known.map_or(leaf, |_| Hash::default())).eq(leaves));
        chunks.map(Vec::from).collect()
    }

    fn reference_codeword(rng: &mut ChaCha8Rng, k: usize, chunk_bytes: usize) -> Vec<Vec<u8>> {
        let mut codeword = vec![vec![0; chunk_bytes]; k];
        codeword.iter_mut().for_each(|chunk| rng.fill_bytes(chunk));
        codeword.extend(reed_solomon_simd::encode(k, k, &codeword).unwrap());
        codeword
    }

    /// Chunks come in an order that is more or less that of their indexes, and any number of the last are late.
    #[test]
    fn a_decoding_that_begins_early_ends_with_the_reference_codeword() {
        let mut rng = ChaCha8Rng::seed_from_u64(8);
        for (nth, k) in [32, 33, 63, 100, 256, 711, 1025, 1421, 3000, 5000, 11_364, 16_385]
            .into_iter()
            .enumerate()
        {
            // Only a block of over 2 MiB is shared among threads.
            let columns = match k {
                5000 => 7,
                2000.. => 1,
                _ => 3,
            };
            let chunk_bytes = columns * COLUMN_BYTES;
            let codeword = reference_codeword(&mut rng, k, chunk_bytes);
            let most = Decoder::max_late(&Shape::new(k, chunk_bytes)).min(k);
            let pool = rayon::ThreadPoolBuilder::new().num_threads(3 - nth % 3).build().unwrap();
            let mut disorders = [1, k / 10, k, 20 * k].into_iter().cycle().skip(nth);
            for late in [1, 2, most / 8 + 1, most / 4 + 1, rng.random_range(3..most), most] {
                let (mut order, disorder) = (Vec::from_iter(0..2 * k), disorders.next().unwrap());
                order.sort_by_cached_key(|index| index + rng.random_range(0..disorder));
                let [early, known] = [k - late, k].map(|count| {
                    let mut known = vec![None; 2 * k];
                    order[..count].iter().for_each(|&at| known[at] = Some(&codeword[at][..]));
                    known
                });
                for kernel in KERNELS {
                    let chunks = pool.install(|| decode(kernel, &early, &known, chunk_bytes));
                    assert!(chunks == codeword, "k = {k}, {late} late, disorder {disorder}");
                }
            }
        }
    }

    /// Every kernel that the processor can run, against the crate's own encoder.
    #[test]
    fn any_half_completes_to_the_reference_codeword() {
        let mut rng = ChaCha8Rng::seed_from_u64(7);
        // Every depth of recursion, with k at, just above and just below a power of two.
        let sizes = (5..=15).flat_map(|bits| [(1 << bits) - 1, 1 << bits, (1 << (bits - 1)) + 1]);
        for (k, columns) in sizes.zip([5, 1, 3, 2].into_iter().cycle()) {
            let chunk_bytes = columns * COLUMN_BYTES;
            let codeword = reference_codeword(&mut rng, k, chunk_bytes);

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
                for kernel in KERNELS {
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

//! Many short BLAKE3 hashes at once.
//!
//! BLAKE3 fills its SIMD lanes with the kilobytes of one long input, so a 1,408-byte chunk leaves
//! nearly all of them idle. Here each lane takes a different input instead. The library's own kernels
//! do all the hashing; this module only calls them in the order of the BLAKE3 specification, and the
//! result is exactly [`blake3::keyed_hash`], as a test shows for every length that can take this way.

use blake3::{
    BLOCK_LEN, CHUNK_LEN, IncrementCounter,
    hazmat::left_subtree_len,
    platform::{Platform, words_from_le_bytes_32},
};

use super::Hash;

/// The widest kernel, AVX-512's, takes this many inputs.
const LANES: usize = 16;

// The flags of the BLAKE3 specification. Its "chunk" is a kilobyte of input, not one of ours.
const CHUNK_START: u8 = 1 << 0;
const CHUNK_END: u8 = 1 << 1;
const PARENT: u8 = 1 << 2;
const ROOT: u8 = 1 << 3;
const KEYED_HASH: u8 = 1 << 4;

/// The keyed hash of each input. Neighbours of equal length are hashed together.
pub(super) fn keyed_hashes(key: &Hash, inputs: &[&[u8]]) -> Vec<Hash> {
    let hasher = Hasher { platform: Platform::detect(), key: words_from_le_bytes_32(key) };
    let mut hashes = Vec::with_capacity(inputs.len());
    for batch in inputs.chunk_by(|a, b| a.len() == b.len()).flat_map(|run| run.chunks(LANES)) {
        let len = batch[0].len();
        if len > 0 && len.is_multiple_of(BLOCK_LEN) {
            hashes.extend_from_slice(&hasher.subtree(batch, 0, len, ROOT)[..batch.len()]);
        } else {
            hashes.extend(batch.iter().map(|input| Hash::from(blake3::keyed_hash(key, input))));
        }
    }
    hashes
}

struct Hasher {
    platform: Platform,
    key: [u32; 8],
}

impl Hasher {
    /// For each input, the chaining value of `len` bytes from `start`.
    fn subtree(&self, inputs: &[&[u8]], start: usize, len: usize, root: u8) -> [Hash; LANES] {
        if len <= CHUNK_LEN {
            let inputs = inputs.iter().map(|input| &input[start..]);
            let counter = (start / CHUNK_LEN) as u64;
            let flags = [KEYED_HASH, CHUNK_START, CHUNK_END | root];
            // The kernels take their length as a constant.
            macro_rules! with_blocks {
                ($($blocks:literal)*) => {
                    match len / BLOCK_LEN {
                        $($blocks => self.compress::<{ $blocks * BLOCK_LEN }>(inputs, counter, flags),)*
                        _ => self.compress::<CHUNK_LEN>(inputs, counter, flags),
                    }
                };
            }
            return with_blocks!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
        }
        let left_len = left_subtree_len(len as u64) as usize;
        let left = self.subtree(inputs, start, left_len, 0);
        let right = self.subtree(inputs, start + left_len, len - left_len, 0);
        let pairs: [_; LANES] = std::array::from_fn(|lane| [left[lane], right[lane]]);
        let pairs = pairs[..inputs.len()].iter().map(|pair| pair.as_flattened());
        self.compress::<BLOCK_LEN>(pairs, 0, [KEYED_HASH | PARENT | root, 0, 0])
    }

    /// Compresses the first `LEN` bytes of each input, with flags for every block, the first and
    /// the last.
    fn compress<'a, const LEN: usize>(
        &self,
        inputs: impl ExactSizeIterator<Item = &'a [u8]>,
        counter: u64,
        [every, first, last]: [u8; 3],
    ) -> [Hash; LANES] {
        let count = inputs.len();
        let mut lanes = [&[0; LEN]; LANES];
        for (lane, input) in lanes.iter_mut().zip(inputs) {
            *lane = input.first_chunk().expect("the inputs of a batch have one length");
        }
        let mut values = [Hash::default(); LANES];
        let out = values[..count].as_flattened_mut();
        let same = IncrementCounter::No;
        self.platform.hash_many(&lanes[..count], &self.key, counter, same, every, first, last, out);
        values
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Layout, MAX_BLOCK_BYTES};

    #[test]
    fn batches_equal_single_hashes_at_every_length() {
        let key = [7; 32];
        let longest = Layout::of(MAX_BLOCK_BYTES).unwrap().chunk_bytes();
        let data = Vec::from_iter((0..longest + 2 * LANES).map(|i| (i % 251) as u8));
        for len in (0..=longest).step_by(32) {
            for count in [1, 3, 7, LANES - 1, 2 * LANES - 1] {
                let mut inputs = Vec::from_iter((0..count).map(|i| &data[i..i + len]));
                inputs.push(&data[..BLOCK_LEN]);
                let singles =
                    inputs.iter().map(|input| Hash::from(blake3::keyed_hash(&key, input)));
                assert_eq!(
                    keyed_hashes(&key, &inputs),
                    Vec::from_iter(singles),
                    "{count} of {len}"
                );
            }
        }
    }
}

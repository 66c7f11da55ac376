//! Any `k` chunks give the same verdict, and only the proposer can make it `Invalid`.

use bytes::Bytes;
use proptest::prelude::*;
use swell_codec::{
    Encoded, Evidence, Layout, PACKET_CHUNK_BYTES, TooFew, Verdict, encode, rebuild,
};

use crate::{all_chunks, awkward_len, flip_bit, random_block, receive, subsets};

/// The rebuilt block must be able to stand in for the proposer, chunk for chunk.
fn assert_available(sent: &Encoded, verdict: Result<Verdict, TooFew>) {
    let Ok(Verdict::Available(rebuilt)) = verdict else { panic!("{sent:?} gave {verdict:?}") };
    assert_eq!(rebuilt.commitment(), sent.commitment());
    assert!(rebuilt.block() == sent.block());
    assert!((0..sent.commitment().layout().n()).all(|i| rebuilt.chunk(i) == sent.chunk(i)));
}

fn assert_always_available(len: usize, seed: u64) {
    let block = random_block(len, seed);
    let sent = encode(block.clone()).unwrap();
    assert!(sent.block() == block);
    for subset in subsets(sent.commitment().layout(), seed) {
        assert_available(&sent, rebuild(&sent.commitment(), receive(&sent, &subset)));
    }
}

fn assert_always_invalid(len: usize, chunks: Vec<Bytes>, seed: u64) {
    let lie = Encoded::commit_unchecked(len as u64, chunks).unwrap();
    let layout = lie.commitment().layout();
    let mut subsets = subsets(layout, seed);
    subsets.push((0..layout.n()).collect());
    for subset in subsets {
        let verdict = rebuild(&lie.commitment(), receive(&lie, &subset));
        let Ok(Verdict::Invalid(evidence)) = verdict else { panic!("{lie:?} gave {verdict:?}") };
        assert_eq!(evidence.commitment(), lie.commitment());
        assert_eq!(evidence.pieces().chunks.len(), layout.k() as usize);

        // It convinces a node that is served its pieces, and anyone who reads it from a file.
        let served = rebuild(&lie.commitment(), evidence.pieces().clone());
        assert!(matches!(served, Ok(Verdict::Invalid(_))));
        assert_eq!(Evidence::verify(evidence.to_bytes()).as_ref(), Ok(&*evidence));
    }
}

fn chunks_of(block: Bytes) -> Vec<Bytes> {
    all_chunks(&encode(block).unwrap())
}

/// The longest block with the same chunks as one of `len` bytes, so that it has no padding.
fn padded_len(len: usize) -> usize {
    let layout = Layout::of(len as u64).unwrap();
    layout.k() as usize * layout.chunk_bytes()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn a_good_block_is_available_from_any_k_chunks(len in awkward_len(), seed: u64) {
        assert_always_available(len, seed);
    }

    #[test]
    fn one_bad_bit_in_one_chunk_is_invalid(len in awkward_len(), seed: u64, at: usize, bit: usize) {
        let mut chunks = chunks_of(random_block(len, seed));
        let at = at % chunks.len();
        chunks[at] = flip_bit(&chunks[at], bit);
        assert_always_invalid(len, chunks, seed);
    }

    #[test]
    fn the_parity_of_another_block_is_invalid(len in awkward_len(), seed: u64, bit: usize) {
        let block = random_block(len + 1, seed);
        let mut chunks = chunks_of(block.clone());
        let k = chunks.len() / 2;
        chunks[k..].clone_from_slice(&chunks_of(flip_bit(&block, bit))[k..]);
        assert_always_invalid(len + 1, chunks, seed);
    }

    #[test]
    fn two_blocks_spliced_are_invalid(len in awkward_len(), seed: u64, at: usize) {
        let len = padded_len(len);
        let [mut chunks, other] = [seed, !seed].map(|seed| chunks_of(random_block(len, seed)));
        let at = 1 + at % (chunks.len() - 1);
        chunks[at..].clone_from_slice(&other[at..]);
        assert_always_invalid(len, chunks, seed);
    }

    #[test]
    fn a_length_that_hides_the_end_is_invalid(len in awkward_len(), seed: u64) {
        let len = padded_len(len);
        assert_always_invalid(len - 32, chunks_of(random_block(len, seed)), seed);
    }

    /// The chunks are a perfect codeword, so only the rule on padding can catch this.
    #[test]
    fn one_dirty_bit_of_padding_is_invalid(len in awkward_len(), seed: u64, bit: usize) {
        let len = len - usize::from(len == padded_len(len));
        let padding = flip_bit(&vec![0; padded_len(len) - len], bit);
        let padded = [random_block(len, seed), padding].concat();
        assert_always_invalid(len, chunks_of(padded.into()), seed);
    }

    #[test]
    fn strays_and_duplicates_change_nothing(len in awkward_len(), other in awkward_len(), seed: u64) {
        let sent = encode(random_block(len, seed)).unwrap();
        let layout = sent.commitment().layout();
        let mut subset = subsets(layout, seed).pop().unwrap();
        let last = subset.pop().unwrap();
        let mut pieces = receive(&sent, &subset.repeat(2));

        // One stranger has another shape, and one has this very shape.
        let mut spoiled = all_chunks(&sent);
        spoiled[last as usize] = flip_bit(&spoiled[last as usize], 0);
        let twin = Encoded::commit_unchecked(len as u64, spoiled).unwrap();
        for stranger in [twin, encode(random_block(other + 8, !seed)).unwrap()] {
            let strays = receive(&stranger, &Vec::from_iter(0..stranger.commitment().layout().n()));
            pieces.chunks.splice(..0, strays.chunks);
            pieces.proofs.splice(..0, strays.proofs);
        }

        let too_few = rebuild(&sent.commitment(), pieces.clone()).unwrap_err();
        prop_assert_eq!(too_few, TooFew { have: layout.k() - 1, need: layout.k() });
        pieces.chunks.push(sent.chunk(last));
        assert_available(&sent, rebuild(&sent.commitment(), pieces));
    }
}

#[test]
fn the_smallest_blocks_are_available() {
    (0..=65).for_each(|len| assert_always_available(len, 1));
}

#[test]
fn the_number_of_threads_changes_nothing() {
    let block = random_block(9_000_001, 2);
    let sent = encode(block.clone()).unwrap();
    let subset = subsets(sent.commitment().layout(), 2).pop().unwrap();
    for threads in [1, 2, 3, 7] {
        rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap().install(|| {
            assert_eq!(encode(block.clone()).unwrap().commitment(), sent.commitment());
            assert_available(&sent, rebuild(&sent.commitment(), receive(&sent, &subset)));
        });
    }
}

#[test]
fn blocks_at_and_beyond_the_limit_of_the_field_are_available() {
    for len in [32_768 * PACKET_CHUNK_BYTES, 32_768 * PACKET_CHUNK_BYTES + 1] {
        let sent = encode(random_block(len, 3)).unwrap();
        let subset = subsets(sent.commitment().layout(), 3).pop().unwrap();
        assert_available(&sent, rebuild(&sent.commitment(), receive(&sent, &subset)));
    }
}

/// Padding is zeros, so the chunks cannot tell these apart. The root must.
#[test]
fn trailing_zeros_make_another_block() {
    let [short, long] = [&b"block"[..], b"block\0"].map(|block| encode(block.into()).unwrap());
    assert_eq!(short.commitment().tree(), long.commitment().tree());
    assert_ne!(short.commitment().root(), long.commitment().root());
}

//! A draft gives the block that k chunks would, or nothing.

use std::convert::Infallible;
use std::ops::Range;

use proptest::prelude::*;
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use swell_codec::{Draft, Encoded, Holes, Layout, encode};

use crate::{all_chunks, awkward_len, flip_bit, random_block, receive};

/// The holes have junk in them.
fn draft_of(bytes: &[u8], ranges: &[Range<usize>]) -> Draft {
    let mut holes = Holes::new(Layout::of(bytes.len() as u64).unwrap());
    ranges.iter().for_each(|range| holes.add(range.clone()));
    let fill = |block: &mut [u8]| {
        block.copy_from_slice(bytes);
        ranges.iter().for_each(|range| block[range.clone()].fill(0xaa));
        Ok::<(), Infallible>(())
    };
    Draft::new(holes, fill).unwrap()
}

fn some_holes(len: usize, rng: &mut ChaCha8Rng) -> Vec<Range<usize>> {
    let count = rng.random_range(0..20);
    Vec::from_iter((0..count).map(|_| {
        let (start, longest) = (rng.random_range(0..=len), 1 << rng.random_range(0..14));
        start..len.min(start + rng.random_range(0..longest))
    }))
}

fn some_parity(layout: Layout, count: u32, rng: &mut ChaCha8Rng) -> Vec<u32> {
    let mut parity = Vec::from_iter(layout.k()..layout.n());
    parity.shuffle(rng);
    parity.truncate(count as usize);
    parity
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn a_true_draft_takes_exactly_the_parity_that_it_says(len in awkward_len(), seed: u64) {
        let (sent, rng) = (encode(random_block(len, seed)).unwrap(), &mut ChaCha8Rng::seed_from_u64(seed));
        let (commitment, holes) = (sent.commitment(), some_holes(len, rng));
        let draft = || draft_of(&sent.block(), &holes);
        let need = draft().need();
        for count in [need, need + 7] {
            let parity = some_parity(commitment.layout(), count, rng);
            let block = draft().finish(&commitment, receive(&sent, &parity)).unwrap();
            prop_assert!(block.block() == sent.block() && all_chunks(&block) == all_chunks(&sent));
        }
        if need > 0 {
            let twice = some_parity(commitment.layout(), need - 1, rng).repeat(2);
            prop_assert!(draft().finish(&commitment, receive(&sent, &twice)).is_none());
        }
    }

    #[test]
    fn a_wrong_draft_gives_the_true_block_or_nothing(len in 1..300_000usize, seed: u64, bit: usize) {
        let (sent, rng) = (encode(random_block(len, seed)).unwrap(), &mut ChaCha8Rng::seed_from_u64(seed));
        let draft = draft_of(&flip_bit(&sent.block(), bit), &some_holes(len, rng));
        // With all the parity checked, only the hashes of the wrong bytes can tell.
        let parity = some_parity(sent.commitment().layout(), u32::MAX, rng);
        if let Some(block) = draft.finish(&sent.commitment(), receive(&sent, &parity)) {
            prop_assert!(all_chunks(&block) == all_chunks(&sent));
        }
    }

    #[test]
    fn no_draft_makes_an_inconsistent_root_available(len in awkward_len(), seed: u64, bit: usize) {
        let (honest, rng) = (encode(random_block(len, seed)).unwrap(), &mut ChaCha8Rng::seed_from_u64(seed));
        let layout = honest.commitment().layout();
        let holes = some_holes(len, rng);
        let parity = some_parity(layout, draft_of(&honest.block(), &holes).need(), rng);
        // A lie in a chunk that is given, in a strip that may not use it, is the easiest to miss.
        for lie in [rng.random_range(0..layout.n()), *parity.last().unwrap_or(&0)] {
            let mut chunks = all_chunks(&honest);
            chunks[lie as usize] = flip_bit(&chunks[lie as usize], bit);
            let sent = Encoded::commit_unchecked(len as u64, chunks).unwrap();
            let draft = draft_of(&sent.block(), &holes);
            prop_assert!(draft.finish(&sent.commitment(), receive(&sent, &parity)).is_none());
        }
    }
}

#[test]
fn one_parity_chunk_mends_a_hole_in_every_strip() {
    let sent = encode(random_block(3_000_000, 1)).unwrap();
    let holes = Vec::from_iter((0..11).map(|n| n * (70 * 1408 + 128)).map(|at| at..at + 128));
    let draft = draft_of(&sent.block(), &holes);
    assert_eq!(draft.need(), 1);
    assert!(draft.finish(&sent.commitment(), receive(&sent, &[3000])).is_some());
}

#[test]
fn checked_originals_fill_holes_and_put_the_draft_right() {
    let sent = encode(random_block(100_000, 1)).unwrap();
    let draft = || draft_of(&flip_bit(&sent.block(), 8 * 5000), &[100..1500, 9000..9001]);
    let finish = |chunks: &[u32]| draft().finish(&sent.commitment(), receive(&sent, chunks));
    assert!(finish(&[0, 1, 6]).is_none() && finish(&[0, 3, 6]).is_none());
    assert!(finish(&[0, 1, 3, 6]).is_some() && finish(&[0, 3, 100]).is_some());
}

#[test]
fn another_blocks_chunks_and_layout_are_of_no_use() {
    let [sent, other, longer] = [(9000, 1), (9000, 2), (90_000, 1)]
        .map(|(len, seed)| encode(random_block(len, seed)).unwrap());
    let draft = || draft_of(&sent.block(), &[0..1, 1..2]);
    assert!(draft().finish(&sent.commitment(), receive(&other, &[0, 40])).is_none());
    assert!(draft().finish(&longer.commitment(), receive(&longer, &[0, 100])).is_none());
}

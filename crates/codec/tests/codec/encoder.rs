//! Encoding or rebuilding a block while it arrives.

use std::sync::{Arc, mpsc};

use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::{ThreadPool, ThreadPoolBuilder};
use swell_codec::{Encoded, Encoder, Rebuilder, Verdict, encode};

use crate::{all_chunks, flip_bit, random_block, receive};

fn pool(threads: usize) -> Arc<ThreadPool> {
    Arc::new(ThreadPoolBuilder::new().num_threads(threads).build().unwrap())
}

#[test]
fn a_block_that_is_written_in_any_parts_has_its_usual_encoding() {
    let mut rng = ChaCha8Rng::seed_from_u64(3);
    let edges = [128, 512, 1024, 2048].map(|chunks| [-1, 0, 1].map(|more| chunks * 1408 + more));
    let lengths = [0, 1, 2048, 100_000, 5_000_001].into_iter().chain(edges.concat());
    for (len, threads) in lengths.zip([1, 3].into_iter().cycle()) {
        let mut block = vec![0; len as usize];
        rng.fill_bytes(&mut block);
        let mut encoder = Encoder::new(len as u64, pool(threads)).unwrap();
        let mut rest = &block[..];
        while !rest.is_empty() {
            let most = rest.len().min(1 << rng.random_range(0..22));
            let part = rest.split_off(..rng.random_range(0..=most)).unwrap();
            assert_eq!(encoder.write(part), part.len());
        }
        assert_eq!(encoder.write(b"beyond its length"), 0);
        let (written, whole) = (encoder.end().unwrap().encode(), encode(block.into()).unwrap());
        let all = 0..whole.commitment().layout().n();
        assert_eq!(written.commitment(), whole.commitment(), "{len} bytes");
        assert!(written.block() == whole.block());
        assert!(written.run_bytes(all.clone()).concat() == whole.run_bytes(all).concat());
    }
}

#[test]
fn a_block_that_is_cut_short_has_no_encoding() {
    let mut encoder = Encoder::new(3_000_000, pool(2)).unwrap();
    encoder.write(&vec![7; 2_999_999]);
    assert!(encoder.end().is_none());
}

/// The verdict of a rebuild that began when so many of the originals had come.
fn rebuild_early(sent: &Encoded, early: u32) -> Verdict {
    let chunks = receive(sent, &Vec::from_iter(0..sent.commitment().layout().k())).chunks;
    let mut rebuilder = Rebuilder::new(sent.commitment(), pool(1 + early as usize % 3));
    let held = &chunks[..early as usize];
    rebuilder.advance(|range| held.get(range.start as usize..range.end as usize).map(Vec::from));
    let (done, verdict) = mpsc::channel();
    rebuilder.finish(chunks, move |verdict, _| done.send(verdict).unwrap()).unwrap();
    verdict.recv().unwrap()
}

#[test]
fn an_early_rebuild_gives_a_good_block_and_finds_one_bad_bit_anywhere() {
    for len in [1, 100_001, 512 * 1408 - 1, 512 * 1408 + 1, 3_000_001] {
        let good = encode(random_block(len, 5)).unwrap();
        let k = good.commitment().layout().k();
        for early in [0, k / 2, k] {
            let Verdict::Available(rebuilt) = rebuild_early(&good, early) else { panic!("{len}") };
            assert!(rebuilt.block() == good.block() && all_chunks(&rebuilt) == all_chunks(&good));
        }
        let spoilt = [0, k - 1, k, 2 * k - 1].map(|index| {
            let mut chunks = all_chunks(&good);
            chunks[index as usize] = flip_bit(&chunks[index as usize], 3);
            chunks
        });
        let dirty_padding = all_chunks(&encode([&good.block()[..], &[1]].concat().into()).unwrap());
        for chunks in spoilt.into_iter().chain([dirty_padding]) {
            let bad = Encoded::commit_unchecked(len as u64, chunks).unwrap();
            let Verdict::Invalid(evidence) = rebuild_early(&bad, k / 2) else { panic!("{len}") };
            assert_eq!(evidence.pieces().chunks.len(), k as usize);
        }
    }
}

#[test]
fn an_early_rebuild_takes_only_its_own_blocks_originals() {
    let [own, other] = [1, 2].map(|seed| encode(random_block(1_000_000, seed)).unwrap());
    let k = own.commitment().layout().k();
    let chunks =
        |of: &Encoded, range: std::ops::Range<u32>| Vec::from_iter(range.map(|it| of.chunk(it)));
    let misled = || {
        let mut rebuilder = Rebuilder::new(own.commitment(), pool(2));
        rebuilder.advance(|range| Some(chunks(&other, range)));
        rebuilder.advance(|range| Some(chunks(&own, range.start + 1..range.end + 1)));
        rebuilder
    };
    for wrong in [chunks(&other, 0..k), chunks(&own, 1..k + 1), chunks(&own, 0..k - 1)] {
        assert!(misled().finish(wrong.clone(), |_, _| unreachable!()) == Err(wrong));
    }
    let (done, verdict) = mpsc::channel();
    misled().finish(chunks(&own, 0..k), move |verdict, _| done.send(verdict).unwrap()).unwrap();
    assert!(matches!(verdict.recv(), Ok(Verdict::Available(it)) if it.block() == own.block()));
}

//! Encoding or rebuilding a block while it arrives.

use std::sync::Arc;

use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::{ThreadPool, ThreadPoolBuilder};
use swell_codec::{ENCODING_RUN, Encoded, Encoder, Rebuilder, Verdict, encode, rebuild};

use crate::{all_chunks, flip_bit, random_block, receive, subsets};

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
    let mut chunks = receive(sent, &Vec::from_iter(0..sent.commitment().layout().k())).chunks;
    pool(1 + early as usize % 3).install(|| {
        let mut rebuilder = Rebuilder::new(sent.commitment());
        chunks[..early as usize]
            .chunks(3 * ENCODING_RUN)
            .for_each(|run| rebuilder.add_originals(run));
        rebuilder.finish(&mut chunks).unwrap()
    })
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
        let (mut rebuilder, run) = (Rebuilder::new(own.commitment()), ENCODING_RUN as u32);
        for wrong in [chunks(&other, 0..run), chunks(&own, 1..run + 1), chunks(&own, 0..run - 1)] {
            rebuilder.add_originals(&wrong);
        }
        rebuilder.add_originals(&chunks(&own, 0..run));
        rebuilder.add_originals(&chunks(&own, run..2 * run * (k / run)));
        rebuilder.begin_decoding(&chunks(&other, 0..k));
        rebuilder
    };
    for mut wrong in [chunks(&other, 0..k), chunks(&own, 0..k - 1)] {
        assert!(misled().finish(&mut wrong).is_err());
    }
    for mut enough in [chunks(&own, 0..k), chunks(&own, 1..k + 1)] {
        let verdict = misled().finish(&mut enough);
        assert!(
            matches!(verdict, Ok(Verdict::Available(it)) if all_chunks(&it) == all_chunks(&own))
        );
    }
}

/// The end is given the early chunks and the late ones, or any other `k`. Some lies are in a chunk that is early,
/// some in a late one, and some in one that never comes.
#[test]
fn a_decoding_that_begins_early_gives_the_verdict_of_one_that_does_not() {
    let mut rng = ChaCha8Rng::seed_from_u64(4);
    for len in [1, 100_001, 512 * 1408 + 1, 2_200_001] {
        let good = encode(random_block(len, 6)).unwrap();
        let (layout, pool) = (good.commitment().layout(), pool(3));
        let (k, orders) = (layout.k() as usize, subsets(layout, 9));
        for (nth, order) in orders.iter().enumerate() {
            let early = k - rng.random_range(1..=Rebuilder::max_late(&layout).min(k));
            let absent = (0..layout.n()).find(|index| !order.contains(index)).unwrap();
            let mut chunks = all_chunks(&good);
            let spoilt = [order[0], order[k - 1], absent][rng.random_range(0..3)] as usize;
            chunks[spoilt] = flip_bit(&chunks[spoilt], rng.random_range(0..1 << 20));
            let bad = Encoded::commit_unchecked(len as u64, chunks).unwrap();
            for (sent, last) in
                [&good, &bad].into_iter().flat_map(|it| [(it, nth), (it, (nth + 1) % orders.len())])
            {
                let mut rebuilder = Rebuilder::new(sent.commitment());
                pool.install(|| rebuilder.begin_decoding(&receive(sent, &order[..early]).chunks));
                let pieces = receive(sent, &orders[last]);
                let verdicts = pool.install(|| {
                    [
                        rebuilder.finish(&mut pieces.chunks.clone()),
                        rebuild(&sent.commitment(), pieces),
                    ]
                });
                match (verdicts.map(Result::unwrap), std::ptr::eq(sent, &good)) {
                    ([Verdict::Available(a), Verdict::Available(b)], true) => {
                        assert!(
                            all_chunks(&a) == all_chunks(&good)
                                && all_chunks(&b) == all_chunks(&good)
                        );
                    }
                    ([Verdict::Invalid(a), Verdict::Invalid(b)], false) => assert_eq!(a, b),
                    (verdicts, _) => {
                        panic!("{len} bytes, order {nth}, {early} early: {verdicts:?}")
                    }
                }
            }
        }
    }
}

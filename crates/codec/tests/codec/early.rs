//! A decoding that begins before the last chunks have come.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swell_codec::{Encoded, Rebuilding, Verdict, encode, rebuild};

use crate::{all_chunks, flip_bit, random_block, receive, subsets};

/// The end is given the early chunks and the late ones, or any other `k`. Some lies are in a chunk that is early,
/// some in a late one, and some in one that never comes.
#[test]
fn a_decoding_that_begins_early_gives_the_verdict_of_one_that_does_not() {
    let mut rng = ChaCha8Rng::seed_from_u64(4);
    for len in [1, 100_001, 512 * 1408 + 1, 2_200_001] {
        let good = encode(random_block(len, 6)).unwrap();
        let (layout, pool) = (
            good.commitment().layout(),
            rayon::ThreadPoolBuilder::new().num_threads(3).build().unwrap(),
        );
        let (k, orders) = (layout.k() as usize, subsets(layout, 9));
        for (nth, order) in orders.iter().enumerate() {
            let early = k - rng.random_range(1..=Rebuilding::max_late(&layout).min(k));
            let absent = (0..layout.n()).find(|index| !order.contains(index)).unwrap();
            let mut chunks = all_chunks(&good);
            let spoilt = [order[0], order[k - 1], absent][rng.random_range(0..3)] as usize;
            chunks[spoilt] = flip_bit(&chunks[spoilt], rng.random_range(0..1 << 20));
            let bad = Encoded::commit_unchecked(len as u64, chunks).unwrap();
            for (sent, last) in
                [&good, &bad].into_iter().flat_map(|it| [(it, nth), (it, (nth + 1) % orders.len())])
            {
                let mut rebuilding = Rebuilding::new(sent.commitment());
                pool.install(|| rebuilding.begin_decoding(&receive(sent, &order[..early]).chunks));
                let pieces = receive(sent, &orders[last]);
                let verdicts = pool.install(|| {
                    [
                        rebuilding.finish(&mut pieces.chunks.clone()),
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

#[test]
fn a_decoding_takes_only_its_own_blocks_chunks_and_each_once() {
    let [own, other] = [1, 2].map(|seed| encode(random_block(1_000_000, seed)).unwrap());
    let k = own.commitment().layout().k();
    let chunks = |of: &Encoded, first: u32, count: u32| {
        receive(of, &Vec::from_iter(first..first + count)).chunks
    };
    let misled = || {
        let mut rebuilding = Rebuilding::new(own.commitment());
        rebuilding.begin_decoding(
            &[chunks(&other, 0, k), chunks(&own, 9, k - 50), chunks(&own, 9, 90)].concat(),
        );
        rebuilding.begin_decoding(&chunks(&own, k, k));
        rebuilding
    };
    for mut wrong in [chunks(&other, 0, k), chunks(&own, 0, k - 1)] {
        assert!(misled().finish(&mut wrong).is_err());
    }
    for first in [0, 9, k] {
        let verdict = misled().finish(&mut chunks(&own, first, k));
        assert!(
            matches!(verdict, Ok(Verdict::Available(it)) if all_chunks(&it) == all_chunks(&own))
        );
    }
}

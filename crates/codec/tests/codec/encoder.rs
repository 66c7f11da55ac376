//! Encoding a block while it arrives.

use std::sync::Arc;

use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::{ThreadPool, ThreadPoolBuilder};
use swell_codec::{Encoder, encode};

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

//! The engines and hashes that the codec was measured against, on one thread: `cargo run --release`.
//! `journal/coding-engine-and-hash.md` has the results.
//!
//! Every engine does the same job. From `k` chunks it fills in the other `k`, in memory that is
//! already mapped, and its answer is compared with the truth. Nothing is hashed in that time.

use std::{
    hint::black_box,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Instant,
};

use commonware_cryptography::{Hasher, Sha256};
use rand::{RngCore, SeedableRng, rngs::StdRng, seq::SliceRandom};
use sha2::Digest;

/// Hides GFNI from the codec's modules below, so that they choose their portable kernel.
static HIDE_GFNI: AtomicBool = AtomicBool::new(false);
macro_rules! is_x86_feature_detected {
    ($feature:tt) => {
        std::is_x86_feature_detected!($feature) && !crate::HIDE_GFNI.load(crate::Relaxed)
    };
}

// The codec's private modules, compiled from its own source, and the few names that they need.
#[path = "../../../../crates/codec/src/hash/batch.rs"]
mod batch;
#[allow(dead_code)]
#[path = "../../../../crates/codec/src/buffer.rs"]
mod buffer;
#[path = "../../../../crates/codec/src/code/mod.rs"]
mod code;
mod layout {
    pub const COLUMN_BYTES: usize = 64;
}
type Hash = [u8; 32];
const MIN_TASK_BYTES: usize = usize::MAX;

mod libraries;

/// Takes all the chunks, which of them are known, and how many bytes of each to code at a time.
type Engine = fn(&mut [&mut [u8]], &[bool], usize);

fn main() {
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global().unwrap();
    println!("{:>5}  {:<34} {:>9} {:>9}", "MB", "milliseconds", "encode", "decode");
    for len in [100_000, 2_000_000, 16_000_000, 128_000_000] {
        engines(len);
    }
    hashes();
}

fn engines(len: usize) {
    let mut rng = StdRng::seed_from_u64(1);
    let mut block = vec![0; len];
    rng.fill_bytes(&mut block);
    let encoded = swell_codec::encode(block.into()).unwrap();
    let layout = encoded.commitment().layout();
    let (k, chunk_bytes) = (layout.k() as usize, layout.chunk_bytes());
    let truth = Vec::from_iter((0..layout.n()).map(|i| encoded.chunk(i).bytes().clone())).concat();

    let originals = Vec::from_iter((0..2 * k).map(|index| index < k));
    let mut groups = Vec::from_iter(0..layout.groups());
    groups.shuffle(&mut rng);
    let mut random_groups = vec![false; 2 * k];
    for index in groups.into_iter().flat_map(|group| layout.chunks_of(group)).take(k) {
        random_groups[index as usize] = true;
    }

    let mut memory = buffer::Buffer::zeroed(truth.len());
    let whole = [chunk_bytes];
    let sliced = [64, 128, 256, 704];
    let engines: [(&str, Engine, &[usize]); 6] = [
        ("reed-solomon-simd", libraries::simd, &whole),
        ("reed-solomon-simd, best slices", libraries::simd, &sliced),
        ("commonware", libraries::commonware, &whole),
        ("commonware, best slices", libraries::commonware, &sliced),
        ("swell, portable kernel", swell::<true>, &whole),
        ("swell", swell::<false>, &whole),
    ];
    for (name, engine, widths) in engines {
        let [encode, decode] = [&originals, &random_groups].map(|known| {
            let times = widths.iter().map(|&width| {
                memory.copy_from_slice(&truth);
                let mut chunks = Vec::from_iter(memory.chunks_mut(chunk_bytes));
                chunks
                    .iter_mut()
                    .zip(known)
                    .filter(|(_, known)| !**known)
                    .for_each(|c| c.0.fill(0));
                let ms = median_ms((100_000_000 / len).clamp(3, 31), || {
                    engine(&mut chunks, known, width)
                });
                assert!(*memory == *truth, "{name} is wrong");
                ms
            });
            times.fold(f64::INFINITY, f64::min)
        });
        println!("{:>5}  {name:<34} {encode:>9.2} {decode:>9.2}", len as f64 / 1e6);
    }
}

fn swell<const PORTABLE: bool>(chunks: &mut [&mut [u8]], known: &[bool], _width: usize) {
    HIDE_GFNI.store(PORTABLE, Relaxed);
    let rows = chunks.iter_mut().zip(known).map(|(chunk, known)| match known {
        true => code::Row::Known(chunk),
        false => code::Row::Missing(chunk),
    });
    code::complete(rows.collect());
}

fn hashes() {
    let data = vec![7; 1024 * 1408];
    let chunks = Vec::from_iter(data.chunks(1408));
    let key = [1; 32];
    println!("\n{:<41} {:>9} {:>9}", "hashing a 1,408-byte chunk", "ns", "GB/s");
    let report = |name: &str, hash_all: &dyn Fn()| {
        let ms = median_ms(101, hash_all);
        println!("{name:<41} {:>9.0} {:>9.2}", ms * 1e6 / 1024.0, data.len() as f64 / ms / 1e6);
    };
    report("BLAKE3, one at a time", &|| {
        chunks.iter().for_each(|chunk| _ = black_box(blake3::keyed_hash(&key, chunk)));
    });
    report("SHA-256, one at a time (sha2)", &|| {
        chunks.iter().for_each(|chunk| _ = black_box(sha2::Sha256::digest(chunk)));
    });
    report("BLAKE3, 16 at a time (swell)", &|| _ = black_box(batch::keyed_hashes(&key, &chunks)));
    report("SHA-256, 16 at a time (commonware)", &|| {
        black_box(Sha256::hash_many(&chunks, &commonware_parallel::Sequential));
    });
}

fn median_ms(runs: usize, mut run: impl FnMut()) -> f64 {
    let mut times = Vec::from_iter((0..runs).map(|_| {
        let start = Instant::now();
        run();
        start.elapsed()
    }));
    times.sort();
    times[runs / 2].as_secs_f64() * 1e3
}

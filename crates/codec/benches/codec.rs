//! What coding costs: `cargo bench -p swell-codec --features batch-hashing [-- MEGABYTES...]`.
//!
//! Each line is the median of several runs. Processor time and page faults are the whole process's,
//! and include freeing the result. Set `RAYON_NUM_THREADS` to time one size of pool, not 1 and 4.

use std::{cell::RefCell, hint::black_box, time::Instant};

use bytes::Bytes;
use nix::sys::{
    resource::{UsageWho, getrusage},
    time::TimeValLike,
};
use rand::{Rng, RngCore, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use swell_codec::{Chunk, Encoded, Pieces, Rebuilding, Verdict, encode, rebuild};

fn main() {
    let mut megabytes: Vec<f64> = std::env::args().filter_map(|arg| arg.parse().ok()).collect();
    if megabytes.is_empty() {
        megabytes = vec![0.1, 2.0, 16.0, 128.0];
    }
    let pools = match std::env::var("RAYON_NUM_THREADS") {
        Ok(threads) => vec![threads.parse().expect("RAYON_NUM_THREADS is a number")],
        Err(_) => vec![1, 4],
    };
    println!(
        "{:>6} {:>7}  {:<26} {:>8} {:>8} {:>7}",
        "MB", "threads", "", "ms", "CPU ms", "faults"
    );
    for size in megabytes {
        for &threads in &pools {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
            pool.install(|| bench((size * 1e6) as usize));
        }
    }
}

fn bench(len: usize) {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut block = vec![0; len];
    rng.fill_bytes(&mut block);
    let block = Bytes::from(block);
    measure(len, "encode", || block.clone(), |block| drop(black_box(encode(block))));

    let encoded = encode(block).unwrap();
    let (commitment, layout) = (encoded.commitment(), encoded.commitment().layout());
    let originals = Vec::from_iter(0..layout.k());

    // Chunks arrive, and fail to, in groups.
    let mut groups = Vec::from_iter(0..layout.groups());
    groups.shuffle(&mut rng);
    let half = Vec::from_iter(groups.iter().flat_map(|&group| layout.chunks_of(group)));
    groups.sort_by_cached_key(|&group| match layout.chunks_of(group).start < layout.k() {
        true if rng.random_bool(0.05) => 2,
        true => 0,
        false => 1,
    });
    let most = Vec::from_iter(groups.iter().flat_map(|&group| layout.chunks_of(group)));
    // Seeds go in order, so the first parity usually overtakes some of the last originals.
    let overtaking = layout.groups() / 8;
    groups.sort_by_cached_key(|&group| group + rng.random_range(0..overtaking));
    let live = Vec::from_iter(groups.iter().flat_map(|&group| layout.chunks_of(group)));
    // From a proposer that is faster than the receiver, each lane has its own pace, and single chunks are late.
    let paces: [f64; 16] = std::array::from_fn(|_| rng.random_range(0.8..1.25));
    let mut uneven = Vec::from_iter(0..layout.n());
    uneven.sort_by_cached_key(|&index| {
        let delay = if rng.random_bool(0.3) { -rng.random::<f64>().ln() / 6.0 } else { 0.0 };
        (f64::from(index) * paces[layout.group_of(index) as usize % 16]
            + delay * f64::from(layout.k())) as u32
    });
    let mut scattered = Vec::from_iter(0..layout.n());
    scattered.shuffle(&mut rng);

    let wire = receive(&encoded, &originals);
    measure(len, "check k chunks", || (), |()| drop(black_box(check(&encoded, &wire))));

    for (name, indexes) in [
        ("rebuild: all originals", originals),
        ("rebuild: nearly in order", live),
        ("rebuild: uneven lanes", uneven),
        ("rebuild: 95% of originals", most),
        ("rebuild: random groups", half),
        ("rebuild: random chunks", scattered),
    ] {
        let pieces = check(&encoded, &receive(&encoded, &indexes[..layout.k() as usize]));
        let run =
            |pieces| assert!(matches!(rebuild(&commitment, pieces), Ok(Verdict::Available(_))));
        measure(len, name, || pieces.clone(), run);
        if name.ends_with("in order") || name.ends_with("lanes") {
            for late in [128, 512].into_iter().filter(|late| 10 * late <= pieces.chunks.len()) {
                bench_early(&encoded, &pieces.chunks, late);
            }
        }
    }
}

/// A rebuild that begins when the last so many `chunks` are still to come.
fn bench_early(encoded: &Encoded, chunks: &[Chunk], late: usize) {
    let (len, early) = (encoded.block().len(), &chunks[..chunks.len() - late]);
    let begin = || {
        let mut rebuilder = Rebuilding::new(encoded.commitment());
        rebuilder.begin_decoding(early);
        rebuilder
    };
    measure(len, &format!("  before the last {late}"), || (), |()| drop(begin()));
    // As in a node, the chunks are in order of index, and are freed later.
    let mut sorted = chunks.to_vec();
    sorted.sort_by_key(Chunk::index);
    let sorted = RefCell::new(sorted);
    measure(len, "  after them", begin, |rebuilder| {
        assert!(matches!(rebuilder.finish(&mut sorted.borrow_mut()), Ok(Verdict::Available(_))));
    });
}

/// Each chunk in an allocation of its own, as if from a packet.
fn receive(encoded: &Encoded, indexes: &[u32]) -> Vec<(u32, Bytes)> {
    indexes.iter().map(|&i| (i, Bytes::copy_from_slice(encoded.chunk(i).bytes()))).collect()
}

fn check(encoded: &Encoded, wire: &[(u32, Bytes)]) -> Pieces {
    let (commitment, layout) = (encoded.commitment(), encoded.commitment().layout());
    let proofs =
        Vec::from_iter((0..layout.groups()).map(|group| {
            commitment.check_proof(group, encoded.proof(group).bytes().clone()).unwrap()
        }));
    let chunks = Vec::from_iter(wire.iter().map(|(index, bytes)| {
        proofs[layout.group_of(*index) as usize].check_chunk(*index, bytes.clone()).unwrap()
    }));
    Pieces { proofs, chunks }
}

fn measure<T>(len: usize, name: &str, prepare: impl Fn() -> T, run: impl Fn(T)) {
    let runs = (400_000_000 / len.max(1)).clamp(5, 101);
    let samples = Vec::from_iter((0..runs).map(|_| {
        let input = prepare();
        let (before, start) = (usage(), Instant::now());
        run(input);
        let (elapsed, after) = (start.elapsed(), usage());
        [elapsed.as_secs_f64() * 1e3, after.0 - before.0, after.1 - before.1]
    }));
    let [ms, cpu_ms, faults] = [0, 1, 2].map(|figure| {
        let mut values = Vec::from_iter(samples.iter().map(|sample| sample[figure]));
        values.sort_by(f64::total_cmp);
        values[runs / 2]
    });
    let (size, threads) = (len as f64 / 1e6, rayon::current_num_threads());
    println!("{size:>6} {threads:>7}  {name:<26} {ms:>8.2} {cpu_ms:>8.2} {faults:>7}");
}

/// The process's processor time in milliseconds, and its page faults, so far.
fn usage() -> (f64, f64) {
    let usage = getrusage(UsageWho::RUSAGE_SELF).unwrap();
    let cpu = usage.user_time() + usage.system_time();
    (cpu.num_microseconds() as f64 / 1e3, usage.minor_page_faults() as f64)
}

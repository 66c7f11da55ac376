//! Which zstd level gets 16 MB across 100 Mbps soonest: `cargo run --release --bin levels -- FILE...`.
//!
//! Frames have 1 MiB, and a byte takes 1.2 on the wire. Times are the best of nine, scaled to 16 MB.

use std::time::Instant;

fn best_ms(mut run: impl FnMut()) -> f64 {
    let times = (0..9).map(|_| {
        let start = Instant::now();
        run();
        start.elapsed()
    });
    times.min().unwrap().as_secs_f64() * 1e3
}

fn main() {
    for path in std::env::args().skip(1) {
        let data = std::fs::read(&path).unwrap();
        for level in [-1, 1, 2, 3, 4, 5, 6] {
            let mut zstd = zstd::bulk::Compressor::new(level).unwrap();
            let (mut frames, mut out, scale) =
                (Vec::new(), vec![1; 1 << 20], 16e6 / data.len() as f64);
            let pack = scale
                * best_ms(|| {
                    frames = data.chunks(1 << 20).map(|span| zstd.compress(span).unwrap()).collect()
                });
            let unpack = scale
                * best_ms(|| {
                    frames.iter().for_each(|frame| {
                        _ = zstd::bulk::decompress_to_buffer(frame, &mut out).unwrap()
                    })
                });
            let ratio = frames.iter().map(Vec::len).sum::<usize>() as f64 / data.len() as f64;
            let totals =
                [1.0, 2.0, 4.0].map(|cores| ratio * 16e6 * 1.2 / 12.5e3 + (pack + unpack) / cores);
            println!(
                "{path} {level:2}: {ratio:.3}, pack {pack:.0}, unpack {unpack:.0}, in all {totals:.0?}"
            );
        }
    }
}

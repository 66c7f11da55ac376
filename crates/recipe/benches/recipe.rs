//! What each path sends, and its processor time: `cargo bench -p swell-recipe [-- ITEMS...]`.
//!
//! The block has 16 MB of random items, or the items in the given files, which are bodies as for
//! `POST /v1/known`. Times are the best of 15, in milliseconds. Set `RAYON_NUM_THREADS` to time one size of
//! pool, and not 1, 2 and 4.

#![allow(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

#[path = "../tests/recipe/workload.rs"]
mod workload;

use std::hint::black_box;
use std::iter::from_fn;
use std::time::Instant;

use bytes::Bytes;
use rand::Rng;
use swell_codec::{Layout, Pieces, encode, rebuild};
use swell_recipe::{Batch, Cache, Item, Options, Packed, Recipe};

use self::workload::*;

const BLOCK_BYTES: usize = 16_000_000;
const RUNS: usize = 15;

/// All but the last 250 ms of a slot of 6 s goes ahead, a batch every 250 ms.
const BATCHES: usize = 24;

struct Case {
    name: &'static str,
    block: Bytes,
    proposer: Cache,
    receiver: Cache,
}

fn main() {
    let paths = std::env::args().skip(1).filter(|arg| !arg.starts_with("--"));
    let body = Vec::from_iter(paths.flat_map(|path| std::fs::read(path).expect("a file of items")));
    let (items, cases);
    if body.is_empty() {
        items = self::items(1, BLOCK_BYTES);
        cases = Vec::from_iter(self::cases(&items).into_iter().chain(made_up_cases()));
    } else {
        items = split_items(&body);
        cases = self::cases(&items);
    }
    let pools = match std::env::var("RAYON_NUM_THREADS") {
        Ok(threads) => vec![threads.parse().expect("RAYON_NUM_THREADS is a number")],
        Err(_) => vec![1, 2, 4],
    };
    let times = ["encode", "make", "look up", "draft", "finish", "rebuild"];
    let sizes = ["block kB", "recipe", "parity", "needed", "if empty", "unfound"];
    println!("{:<16} threads{}{}", "", row(times), row(sizes));
    for case in &cases {
        for &threads in &pools {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
            println!("{:<16} {threads:>7}{}", case.name, pool.install(|| bench(case)));
        }
    }
    let named = |name| cases.iter().find(|case| case.name == name).unwrap();
    misses(named("known"));
    handling(&items);
}

/// What receivers lack, which asking for items would fetch, and the parity that mends it.
fn misses(Case { block, proposer, .. }: &Case) {
    const RECEIVERS: usize = 300;
    println!("\nkB{}", row(["rate", "lacking", "p99", "parity", "p99", "sent", "enough"]));
    let layout = Layout::of(block.len() as u64).unwrap();
    for rate in [0.001, 0.005, 0.02, 0.05, 0.1] {
        let options = Options { miss_rate: Some(rate), ..Options::new([3; 16]) };
        let made = proposer.make(SLOT, block, &options).recipe.unwrap();
        let (recipe, mut rng) = (Recipe::parse(made.bytes, layout).unwrap(), rng(1));
        let (mut lacked, mut parity) = ([0; RECEIVERS], [0; RECEIVERS]);
        for (lacked, parity) in lacked.iter_mut().zip(&mut parity) {
            let need = recipe.need_if(|item| {
                let lacks = rng.random_bool(rate);
                *lacked += if lacks { item.len() } else { 0 };
                !lacks
            });
            *parity = need as usize * layout.chunk_bytes();
        }
        let predicted = made.parity as usize * layout.chunk_bytes();
        let enough = parity.iter().filter(|&&bytes| bytes <= predicted).count() * 100 / RECEIVERS;
        let quantiles = [lacked, parity].map(|mut bytes| {
            bytes.sort_unstable();
            [bytes[RECEIVERS / 2], bytes[RECEIVERS * 99 / 100]]
        });
        let kilobytes =
            quantiles.into_iter().flatten().chain([predicted]).map(|bytes| bytes / 1000);
        println!("  {:>8}%{}{enough:>8}%", rate * 100.0, row(kilobytes));
    }
}

/// The work on all of a block's items before it is published. It runs on one thread.
fn handling(items: &[Item]) {
    let queued = || {
        let mut proposer = cache(1);
        proposer.queue_ahead(SLOT, items).unwrap();
        proposer
    };
    let pack = |mut cache: Cache| Vec::from_iter(from_fn(|| cache.pack_ahead(SLOT, 700_000)));
    let (blobs, older) = (pack(queued()), self::items(2, 60_000_000));
    let unpack = |packed: &Packed| Batch::unpack(&packed.blob, usize::MAX);
    let full = || {
        let mut cache = cache(1);
        cache.add_known(older.clone());
        cache
    };
    let times = [
        time(|| (), |()| Vec::from_iter(items.iter().map(|item| Item::new(item.bytes())))),
        time(full, |mut cache| (cache.add_known(items.to_vec()), cache)),
        time(|| (), |()| queued()),
        time(queued, pack),
        time(|| (), |()| Vec::from_iter(blobs.iter().map(unpack))),
    ];
    let bytes: usize = blobs.iter().map(|packed| packed.blob.len()).sum();
    println!("\n{}", row(["hash", "add", "queue", "pack", "unpack", "blobs kB"]));
    println!("{}{:>9}", row(times), bytes / 1000);
}

fn split_items(mut body: &[u8]) -> Vec<Item> {
    Vec::from_iter(from_fn(|| {
        let length = u32::from_be_bytes(*body.split_off(..4)?.first_chunk()?);
        body.split_off(..length as usize).map(Item::new)
    }))
}

fn row(cells: impl IntoIterator<Item = impl std::fmt::Display>) -> String {
    cells.into_iter().map(|cell| format!("{cell:>9}")).collect()
}

fn made_up_cases() -> Vec<Case> {
    let mut cases = Vec::new();
    let block = compressible(1, BLOCK_BYTES).into();
    cases.push(Case { name: "compressible", block, proposer: cache(1), receiver: cache(2) });

    let mut proposer = cache(1);
    let pattern = random_bytes(&mut rng(1), 24);
    proposer
        .add_known((0..24).map(|shift| Item::new(&[&pattern.repeat(99)[shift..], &[1]].concat())));
    let block = pattern.repeat(BLOCK_BYTES / 24).into();
    cases.push(Case { name: "false leads", block, proposer, receiver: cache(2) });

    let (mut proposer, mut receiver) = (cache(1), cache(2));
    let batch = send_ahead(&mut proposer, &[Item::new(&pattern[..16])], usize::MAX).remove(0);
    receiver.add_batch(SLOT, batch);
    let block = pattern[..16].repeat(BLOCK_BYTES / 16).into();
    cases.push(Case { name: "a million items", block, proposer, receiver });
    cases
}

fn cases(items: &[Item]) -> Vec<Case> {
    let block = Bytes::from(join_items(shuffled(1, items)));
    let older = self::items(2, 60_000_000);
    let case = |name, public_share: Option<f64>, goes_ahead: bool| {
        let (mut proposer, mut receiver) = (cache(1), cache(2));
        let public = some(1, items, public_share.unwrap_or(0.0));
        if public_share.is_some() {
            proposer.add_known(older.iter().chain(&public).cloned());
            receiver.add_known(older.iter().cloned().chain(some(2, &public, 0.98)));
        }
        let public = std::collections::BTreeSet::from_iter(public.iter().map(Item::digest));
        let batches = items.chunks(items.len().div_ceil(BATCHES));
        for batch in batches.take(if goes_ahead { BATCHES - 1 } else { 0 }) {
            let private = batch.iter().filter(|item| !public.contains(item.digest())).cloned();
            for batch in send_ahead(&mut proposer, &Vec::from_iter(private), usize::MAX) {
                receiver.add_batch(SLOT, batch);
            }
        }
        Case { name, block: block.clone(), proposer, receiver }
    };
    vec![
        case("no cache", None, false),
        case("none known", Some(0.0), false),
        case("known", Some(0.7), false),
        case("ahead", None, true),
        Case { block: join_items(items).into(), ..case("ahead, in order", None, true) },
        case("ahead and known", Some(0.7), true),
    ]
}

fn bench(Case { block, proposer, receiver, .. }: &Case) -> String {
    let sent = encode(block.clone()).unwrap();
    let (commitment, layout) = (sent.commitment(), sent.commitment().layout());
    let parity = |count| Pieces::from_iter((layout.k()..).take(count).map(|i| sent.chunk(i)));
    let make = || proposer.make(SLOT, block, &Options::new([3; 16])).recipe;
    let first = [time(|| block.clone(), encode), time(|| (), |()| make())];
    // Half of each half, as lanes bring them.
    let half = (0..layout.n()).filter(|&index| layout.group_of(index) % 2 == 0);
    let half = half.chain(layout.chunks_of(1)).chain(layout.chunks_of(3));
    let half = Pieces::from_iter(half.map(|index| sent.chunk(index)));
    let plain = time(|| half.clone(), |pieces| rebuild(&commitment, pieces).unwrap());
    let Some(made) = make() else {
        return row(first) + &row(["-", "-", "-", &plain]) + &row([block.len() / 1000]);
    };

    let parse = || Recipe::parse(made.bytes.clone(), layout).unwrap();
    let assembly = receiver.look_up(SLOT, &parse());
    let draft = || (assembly.draft().unwrap(), parity(assembly.need() as usize));
    let rest = [
        time(|| (), |()| receiver.look_up(SLOT, &parse()).need()),
        time(|| (), |()| assembly.draft().unwrap()),
        time(draft, |(draft, pieces)| draft.finish(&commitment, pieces).unwrap()),
        plain,
    ];
    let chunks = [made.parity, assembly.need(), assembly.need_with(|_| false, |_| false)];
    let bytes = chunks.map(|chunks| chunks as usize * layout.chunk_bytes());
    let bytes = [block.len(), made.bytes.len()].into_iter().chain(bytes);
    // All that went ahead is in the block, so what seems unused was missed by the finder.
    let bytes =
        bytes.chain([proposer.make(SLOT, block, &Options::new([3; 16])).unused_bytes as usize]);
    row(first) + &row(rest) + &row(bytes.map(|bytes| bytes / 1000))
}

fn time<T, R>(prepare: impl Fn() -> T, run: impl Fn(T) -> R) -> String {
    let times = (0..RUNS).map(|_| {
        let (input, start) = (prepare(), Instant::now());
        let _result = black_box(run(input));
        start.elapsed()
    });
    format!("{:.1}", times.min().unwrap_or_default().as_secs_f64() * 1e3)
}

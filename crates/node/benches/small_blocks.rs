//! What a small block costs: real validators in one process all publish in every slot, and compare every block.
//! Each line of output is of ten seconds, so that a cost which grows with the retained blocks shows.
//!
//!     cargo bench --workspace --bench small_blocks -- VALIDATORS BLOCK_BYTES SLOT_MS SECONDS
//!
//! At the end one validator is drained, emptied and refilled.

#[path = "../tests/common/mod.rs"]
mod common;

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use rustix::time::{ClockId, clock_gettime};
use swell_node::{Bytes, Node, Outcome, Slot, Turns};

use self::common::{Cluster, PATIENCE, advance, ready};

const REPORT_EVERY: Duration = Duration::from_secs(10);

/// Publishes one block, and gives the time until the last validator had it.
async fn deliver(
    nodes: Arc<[Node]>,
    proposer: usize,
    slot: Slot,
    bytes: usize,
) -> Option<Duration> {
    let (mut block, began) = (vec![0; bytes], Instant::now());
    let name = format!("{proposer} {slot}");
    blake3::Hasher::new().update(name.as_bytes()).finalize_xof().fill(&mut block);
    let block = Bytes::from(block);
    let root = nodes[proposer].publish(slot, block.clone()).await.ok()?.root();
    for outcome in join_all(nodes.iter().map(|node| node.get(root, PATIENCE))).await {
        let Ok(Outcome::Available(got)) = outcome else { return None };
        assert!(got == block, "slot {slot}: wrong bytes");
    }
    Some(began.elapsed())
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("it is not negative")
}

fn resident_mb() -> f64 {
    let pages = std::fs::read_to_string("/proc/self/statm").expect("Linux has this file");
    pages.split(' ').nth(1).and_then(|it| it.parse::<f64>().ok()).unwrap_or(0.0) * 4096e-6
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let mut numbers = std::env::args().filter_map(|arg| arg.parse::<u64>().ok());
    let [count, bytes, slot_ms, seconds] =
        [16, 2000, 50, 30].map(|it| numbers.next().unwrap_or(it));
    let (cluster, slot_time) = (Cluster::new(count as usize), Duration::from_millis(slot_ms));
    let set = Cluster::set(0, &cluster.validators).taking(Turns::ByStake);
    let set = set.with_proposers_per_slot("all".parse().expect("everybody may propose"));
    let start = |index, slot| {
        let builder = cluster.builder_in(index, set.clone()).slot_duration(slot_time).slot(slot);
        builder.start().expect("a node starts")
    };
    let nodes = Arc::from_iter((0..count as usize).map(|index| start(index, 0)));
    ready(&nodes).await;

    let (mut slot, mut slots) = (0, tokio::time::interval(slot_time));
    for _ in 0..seconds / REPORT_EVERY.as_secs() {
        let (cpu_before, mut deliveries) = (cpu_time(), Vec::new());
        slots.reset();
        for _ in 0..REPORT_EVERY.div_duration_f64(slot_time) as u32 {
            slots.tick().await;
            slot += 1;
            advance(&nodes, slot).await;
            let begin = |by| tokio::spawn(deliver(nodes.clone(), by, slot, bytes as usize));
            deliveries.extend((0..nodes.len()).map(begin));
        }
        let blocks = deliveries.len();
        let times = join_all(deliveries).await.into_iter();
        let mut times = Vec::from_iter(times.filter_map(|it| it.expect("no delivery panics")));
        times.sort();
        println!(
            "{} of {blocks} blocks, p50 {:.0?}, p99 {:.0?}; for each node {:.2?} of CPU a block, and {:.0} MB",
            times.len(),
            times[times.len() / 2],
            times[times.len() * 99 / 100],
            (cpu_time() - cpu_before) / (blocks * nodes.len()) as u32,
            resident_mb() / count as f64,
        );
    }

    let files = std::fs::read_dir(cluster.data_dir(0)).expect("the directory is there").flatten();
    let disk_bytes: u64 = files.filter_map(|file| Some(file.metadata().ok()?.len())).sum();
    println!("a block takes {} bytes of each disk", disk_bytes / (slot * count));
    let began = Instant::now();
    nodes[0].drain(10 * PATIENCE).await.expect("a drain ends");
    println!("{} blocks were drained in {:.1?}", slot * count, began.elapsed());
    nodes[0].shutdown().await;
    std::fs::remove_dir_all(cluster.data_dir(0)).expect("the directory is there");
    let (began, emptied) = (Instant::now(), start(0, slot));
    emptied.ready().await.expect("it refills");
    println!("and refilled in {:.1?}", began.elapsed());
    join_all(nodes.iter().chain([&emptied]).map(Node::shutdown)).await;
}

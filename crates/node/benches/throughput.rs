//! The workload of `bench/throughput`, through the handle: four validators in one process publish in turn,
//! two blocks at a time, and each block is compared at the other three.
//!
//!     TMPDIR=/dev/shm cargo bench --workspace --bench throughput -- MEGABYTES BLOCKS

use std::net::UdpSocket;
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use rustix::time::{ClockId, clock_gettime};
use swell_node::{
    Builder, Bytes, Node, Outcome, Roster, SecretKey, Slot, Turns, Validator, ValidatorSet, config,
};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

const VALIDATORS: usize = 4;
const BLOCKS_AT_ONCE: usize = 2;
const WARM_UP_BLOCKS: Slot = 6;
/// The nodes have this long to measure their links.
const SETTLING: Duration = Duration::from_secs(8);
const TIMEOUT: Duration = Duration::from_secs(30);
/// Each slot's block begins this much later in the same noise, so no two share a chunk.
const SHIFT_BYTES: usize = 61;

fn start(folder: &Path, block_bytes: usize) -> Result<Vec<Node>> {
    let keys = [(); VALIDATORS].map(|()| SecretKey::from_bytes(config::random_bytes()));
    let sockets = keys.iter().map(|_| UdpSocket::bind("127.0.0.1:0"));
    let sockets = sockets.collect::<std::io::Result<Vec<_>>>()?;
    let entry = |(key, socket): (&SecretKey, &UdpSocket)| Validator {
        key: key.public(),
        address: socket.local_addr().ok().map(|address| address.to_string()),
        stake: 1,
        up_mbps: None,
        down_mbps: None,
        region: None,
    };
    let roster = Roster::new(keys.iter().zip(&sockets).map(entry).collect())?;
    let turns = Turns::Listed((0..VALIDATORS).collect());
    let set = ValidatorSet::new(0, roster, [0; 32]).taking(turns);
    let start = |(key, socket): (SecretKey, UdpSocket)| {
        let data_dir = folder.join(key.public().to_string());
        let builder = Builder::new("throughput", key, set.clone(), socket.local_addr()?, data_dir)
            .slot_duration(Duration::from_secs(1))
            .max_block_bytes(block_bytes.max(32_000_000) as u64);
        Ok(builder.socket(Box::new(swell_node::UdpSocket::adopt(socket)?)).start()?)
    };
    keys.into_iter().zip(sockets).map(start).collect()
}

async fn deliver(nodes: &[Node], slot: Slot, block: Bytes) -> Result<()> {
    try_join_all(nodes.iter().map(|node| node.advance_slot(slot))).await?;
    let mut receivers = nodes.to_vec();
    let proposer = receivers.remove(slot as usize % VALIDATORS);
    let root = proposer.publish(slot, block.clone()).await?.root();
    let check = |node: Node| {
        let expected = Outcome::Available(block.clone());
        tokio::spawn(async move { node.get(root, TIMEOUT).await.map(|it| it == expected) })
    };
    for is_right in try_join_all(receivers.into_iter().map(check)).await? {
        assert!(is_right?, "slot {slot}: wrong or missing bytes");
    }
    Ok(())
}

fn cpu_time() -> Result<Duration> {
    Ok(clock_gettime(ClockId::ProcessCPUTime).try_into()?)
}

#[tokio::main]
async fn main() -> Result<()> {
    let mut numbers = std::env::args().filter_map(|arg| arg.parse::<f64>().ok());
    let (mb, blocks) = (numbers.next().unwrap_or(16.0), numbers.next().unwrap_or(40.0));
    let (block_bytes, end) = ((mb * 1e6) as usize, 1 + WARM_UP_BLOCKS + blocks as Slot);
    let mut noise = vec![0; block_bytes + SHIFT_BYTES * end as usize];
    blake3::Hasher::new().finalize_xof().fill(&mut noise);
    let noise = Bytes::from(noise);

    let folder = tempfile::tempdir()?;
    let nodes = start(folder.path(), block_bytes)?;
    try_join_all(nodes.iter().map(Node::ready)).await?;
    tokio::time::sleep(SETTLING).await;
    let block = |slot: Slot| noise.slice(SHIFT_BYTES * slot as usize..).slice(..block_bytes);
    let run = |slots: Range<Slot>| {
        let deliveries = stream::iter(slots).map(|slot| deliver(&nodes, slot, block(slot)));
        deliveries.buffer_unordered(BLOCKS_AT_ONCE).try_collect::<()>()
    };
    run(1..1 + WARM_UP_BLOCKS).await?;

    let (began, cpu_before) = (Instant::now(), cpu_time()?);
    run(1 + WARM_UP_BLOCKS..end).await?;
    let (seconds, cpu) = (began.elapsed().as_secs_f64(), cpu_time()? - cpu_before);
    println!(
        "{:.2} Gbit/s delivered per node, {:.2} CPU-ms per MB, the comparing included",
        blocks * mb * 8e-3 / seconds,
        cpu.as_secs_f64() * 1e3 / (VALIDATORS as f64 * blocks * mb),
    );
    for node in &nodes {
        node.shutdown().await;
    }
    Ok(())
}

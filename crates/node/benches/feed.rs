//! What the feed of blocks adds to a get, and how fast it gives a backlog, through the handle.
//! bench/feed.py times the other ways in.
//!
//!     cargo bench --workspace --bench feed -- BLOCK_BYTES BLOCKS

#[path = "../tests/common/mod.rs"]
mod common;

use std::time::{Duration, Instant};

use swell_node::{FeedRequest, Turns};

use self::common::{Cluster, PATIENCE, advance, block, ready};

#[tokio::main(worker_threads = 2)]
async fn main() {
    let mut numbers = std::env::args().filter_map(|arg| arg.parse::<u64>().ok());
    let [bytes, count] = [2000, 500].map(|it| numbers.next().unwrap_or(it));
    let mut cluster = Cluster::new(2);
    cluster
        .validators
        .iter_mut()
        .for_each(|it| (it.up_mbps, it.down_mbps) = (Some(1e4), Some(1e4)));
    let set = Cluster::set(0, &cluster.validators).taking(Turns::Listed(vec![0]));
    let start = |index| {
        let builder = cluster.builder_in(index, set.clone()).max_block_bytes(bytes.max(1 << 20));
        builder.start().expect("a node starts")
    };
    let nodes = [start(0), start(1)];
    ready(&nodes).await;

    let following = FeedRequest { follow: true, ..FeedRequest::default() };
    let mut feed = nodes[1].blocks(following).await.expect("the feed opens");
    let mut delays = Vec::new();
    for slot in 0..count {
        advance(&nodes, slot).await;
        let bytes = [&slot.to_le_bytes()[..], &block(0, bytes as usize - 8)].concat();
        let root = nodes[0].publish(slot, bytes).await.expect("it is its turn").root();
        nodes[1].get(root, PATIENCE).await.expect("the block comes");
        let got_at = Instant::now();
        feed.next().await.expect("the feed has it");
        delays.push(got_at.elapsed());
    }
    delays.sort();
    let at = |share: f64| delays[((count - 1) as f64 * share) as usize];
    println!("after a get: {:.2?} at the median, {:.2?} at p99", at(0.5), at(0.99));

    // A new process has no block in memory.
    nodes[1].shutdown().await;
    let node = start(1);
    node.advance_slot(count).await.expect("it runs");
    ready(std::slice::from_ref(&node)).await;
    let (began, mut items) = (Instant::now(), 0);
    let mut feed = node.blocks(FeedRequest::default()).await.expect("the feed opens");
    while feed.next().await.expect("the feed goes on").is_some() {
        items += 1;
    }
    assert_eq!(items, count);
    let rate = count as f64 / Duration::as_secs_f64(&began.elapsed());
    println!("a backlog: {rate:.0} blocks/s, {:.0} MB/s", rate * bytes as f64 / 1e6);
}

//! A set's only validator.

use std::time::Duration;

use futures_util::FutureExt;
use tokio::time::{sleep, timeout};

use crate::common::{Cluster, PATIENCE, block};

#[tokio::test]
async fn blocks_that_have_nowhere_to_go_are_no_backlog() {
    let cluster = Cluster::new(1);
    let builder = cluster.builder(0).slot_duration(Duration::from_millis(500));
    let node = builder.max_up_mbps(100.0).start().unwrap();
    node.ready().await.unwrap();
    for slot in 1..=12 {
        node.advance_slot(slot).await.unwrap();
        node.publish(slot, block(slot as u8, 1_000_000)).await.unwrap();
        sleep(Duration::from_millis(500)).await;
        assert_eq!(node.status().await.unwrap().swarm.backlog_s, 0.0);
    }
}

#[test]
fn a_call_that_is_kept_on_an_idle_runtime_holds_nobody_up() {
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (idle, other, cluster) = (runtime(), runtime(), Cluster::new(1));
    let node = &idle.block_on(cluster.start())[0];
    let mut kept = Box::pin(node.supply(block(1, 2_000_000)));
    idle.block_on(async {
        assert!(kept.as_mut().now_or_never().is_none());
        tokio::task::yield_now().await;
    });
    let second = other.block_on(async { timeout(PATIENCE, node.supply(block(2, 1000))).await });
    second.expect("it hangs").unwrap();
    idle.block_on(kept).unwrap();
}

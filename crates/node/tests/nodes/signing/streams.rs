//! A stream passes the same guard as any other block.

use swell_node::{Clock, Error, PublishError, Turns};

use crate::common::{Cluster, block, eventually, key};

/// Opens a stream, and uses up its slot.
async fn begun(node: &swell_node::Node, slot: u64) -> swell_node::StreamWriter {
    let mut writer = node.open_stream(slot).await.unwrap();
    writer.write(&block(1, 200_000)).unwrap();
    writer
}

#[tokio::test]
async fn a_streamed_round_is_not_signed_again_after_the_guard_is_lost() {
    refuses_a_streamed_round(false).await;
    refuses_a_streamed_round(true).await;
}

async fn refuses_a_streamed_round(is_guard_deleted: bool) {
    let cluster = Cluster::new(2);
    let start = |index| {
        let set = Cluster::set(0, &cluster.validators).taking(Turns::Told);
        cluster.builder_in(index, set).rounds_per_height(100.try_into().unwrap()).start().unwrap()
    };
    let begin = async |nodes: [&swell_node::Node; 2], slot| {
        for node in nodes {
            node.advance_slot(slot).await.unwrap();
            node.set_proposer(slot, key(0).public()).await.unwrap();
        }
    };
    let (node, peer) = (start(0), start(1));
    begin([&node, &peer], 212).await;
    drop(begun(&node, 212).await);
    node.shutdown().await;
    let guard = cluster.data_dir(0).join("guard");
    if is_guard_deleted { std::fs::remove_file(guard) } else { std::fs::write(guard, "") }.unwrap();

    let node = start(0);
    for slot in [200, 212] {
        begin([&node, &peer], slot).await;
        let refusal = node.publish(slot, "another block").await;
        // A directory with a new guard looks like a copy, so the signer may refuse first.
        let is_refused = matches!(refusal, Err(Error::Guard(_)))
            || (is_guard_deleted && matches!(refusal, Err(Error::Refused(_))));
        assert!(is_refused, "slot {slot}: {:?}", refusal.err());
    }
}

#[tokio::test]
async fn a_stream_is_not_signed_over_another_keys_directory() {
    let cluster = Cluster::new(3);
    let nodes = cluster.start().await;
    let writer = begun(&nodes[0], 0).await;
    nodes[1].read_stream(0, None).next().await.unwrap();
    nodes[2].shutdown().await;
    // One step, so that the node cannot make a new directory in between.
    let (here, exchange) = (rustix::fs::CWD, rustix::fs::RenameFlags::EXCHANGE);
    rustix::fs::renameat_with(here, cluster.data_dir(0), here, cluster.data_dir(2), exchange)
        .unwrap();
    assert!(matches!(writer.finish().await, Err(Error::Guard(_))));
}

#[tokio::test]
async fn a_clock_that_leaps_and_returns_does_not_free_a_streamed_slot() {
    const HOUR_MS: u64 = 3_600_000;
    let (cluster, clock) = (Cluster::new(1), Clock::default());
    let builder = cluster.builder(0).slot_duration(std::time::Duration::from_millis(HOUR_MS));
    let genesis = swell_node::unix_ms() - 5 * HOUR_MS;
    let node = builder.clock(clock.clone()).genesis_unix_ms(genesis).start().unwrap();
    let writer = begun(&node, 5).await;
    for (skew_ms, slot) in [(10 * HOUR_MS, 15), (0, 5)] {
        clock.set_skew_ms(skew_ms as i64);
        eventually(async || node.status().await.unwrap().swarm.slot == slot).await;
    }
    drop(writer);
    let refusal = node.publish(5, "another block").await.err();
    assert!(matches!(refusal, Some(Error::Refused(PublishError::Streamed(5)))), "{refusal:?}");
}

#[tokio::test]
async fn the_next_turn_is_not_the_slot_of_an_abandoned_stream_even_after_a_restart() {
    let cluster = Cluster::new(1);
    let node = cluster.builder(0).start().unwrap();
    drop(begun(&node, 0).await);
    assert_eq!(node.status().await.unwrap().next_turn, Some(1));
    node.shutdown().await;
    let node = cluster.builder(0).start().unwrap();
    assert_eq!(node.status().await.unwrap().next_turn, Some(1));
}

#[tokio::test]
async fn a_stream_outlasts_more_of_its_proposers_blocks_than_the_guard_lists() {
    let cluster = Cluster::new(1);
    let short = std::time::Duration::from_millis(50);
    let node = cluster.builder(0).slot_duration(short).start().unwrap();
    let mut writer = begun(&node, 0).await;
    for slot in 1..=55 {
        node.advance_slot(slot).await.unwrap();
        node.publish(slot, block(slot as u8, 100)).await.unwrap();
        writer.write(b"more").unwrap();
    }
    writer.finish().await.unwrap();
}

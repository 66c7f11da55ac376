//! Hot spares, and validator sets that name their last slot.

mod streams;

use std::time::Duration;

use swell_node::{Builder, Error, Node, PublishError};

use crate::common::{Cluster, advance, assert_everywhere, block, eventually, key, ready};

/// A second process with validator 0's key, at an address that is in no roster.
fn spare(cluster: &Cluster) -> Node {
    let (set, listen) = (Cluster::set(0, &cluster.validators), "127.0.0.1:0".parse().unwrap());
    let builder = Builder::new("test", key(0), set, listen, cluster.data_dir(99));
    builder.max_block_bytes(crate::common::MAX_BLOCK_BYTES).start().unwrap()
}

async fn is_standby(node: &Node) -> bool {
    node.status().await.unwrap().swarm.standby
}

#[tokio::test]
async fn a_spare_stands_by_and_takes_over_and_the_first_node_then_stands_by_for_it() {
    let open = ("127.0.0.1:0", Some("127.0.0.1"));
    for place in [open, ("127.0.0.1:0", None)] {
        let cluster = Cluster::at(&[place, open, open, open]);
        let mut nodes = cluster.start().await;
        nodes.push(spare(&cluster));
        for slot in [4, 12] {
            advance(&nodes, slot).await;
            eventually(async || is_standby(&nodes[4]).await).await;
            tokio::time::sleep(Duration::from_secs(4)).await;
            let refusal = nodes[4].publish(slot, block(0, 1000)).await.err();
            assert!(matches!(refusal, Some(Error::Refused(PublishError::Standby))), "{refusal:?}");
            assert!(!nodes[4].status().await.unwrap().swarm.ready);
            let bytes = block(slot as u8, 100_000);
            let root = nodes[0].publish(slot, bytes.clone()).await.unwrap().root();
            assert_everywhere(&nodes[..4], root, &bytes).await;

            nodes.swap_remove(0).shutdown().await;
            ready(&nodes).await;
            assert!(nodes[0].publish(slot, block(0, 1000)).await.is_err());
            advance(&nodes, slot + 4).await;
            let bytes = block(slot as u8 + 4, 100_000);
            let root = nodes[0].publish(slot + 4, bytes.clone()).await.unwrap().root();
            assert_everywhere(&nodes, root, &bytes).await;
            if slot == 4 {
                nodes.push(cluster.builder(0).start().unwrap());
            }
        }
    }
}

#[tokio::test]
async fn after_a_clean_stop_a_new_host_signs_the_slot_for_which_the_chain_waits() {
    let cluster = Cluster::new(4);
    let mut nodes = cluster.start().await;
    advance(&nodes, 4).await;
    ready(&nodes).await;
    nodes.swap_remove(0).shutdown().await;
    nodes.push(spare(&cluster));
    advance(&nodes, 4).await;
    eventually(async || nodes[3].publish(4, block(1, 1000)).await.is_ok()).await;
}

#[tokio::test]
async fn of_two_processes_that_start_together_one_signs() {
    let cluster = Cluster::new(7);
    let mut nodes = Vec::from_iter((1..7).map(|index| cluster.builder(index).start().unwrap()));
    nodes.extend([spare(&cluster), cluster.builder(0).start().unwrap()]);
    let mut signed = [false; 2];
    eventually(async || {
        for (twin, node) in nodes[6..].iter().enumerate() {
            signed[twin] |= node.publish(0, block(twin as u8, 1000)).await.is_ok();
        }
        signed.contains(&true)
    })
    .await;
    assert_ne!(signed, [true; 2]);
    eventually(async || is_standby(&nodes[6 + usize::from(signed[0])]).await).await;
}

#[tokio::test]
async fn after_a_sets_last_slot_a_node_signs_nothing_and_says_why_until_it_has_the_next() {
    let cluster = Cluster::new(1);
    let set = |first, last| Cluster::set(first, &cluster.validators).ending_with(last);
    let node = cluster.builder_in(0, set(0, 9)).start().unwrap();
    node.set_validators(set(10, 19)).await.unwrap();
    node.shutdown().await;

    let node = cluster.builder_in(0, set(0, 9)).start().unwrap();
    node.advance_slot(19).await.unwrap();
    node.publish(19, block(1, 1000)).await.unwrap();
    node.advance_slot(20).await.unwrap();
    assert!(node.publish(20, block(2, 1000)).await.is_err());
    let status = node.status().await.unwrap();
    assert!(!status.swarm.ready && status.store.fault.unwrap().contains("ended with slot 19"));
    node.set_validators(set(20, 29)).await.unwrap();
    node.publish(20, block(2, 1000)).await.unwrap();
    ready(&[node]).await;
}

#[tokio::test]
async fn no_set_begins_within_another_or_ends_before_it_begins() {
    let cluster = Cluster::new(1);
    let set = |first, last| Cluster::set(first, &cluster.validators).ending_with(last);
    assert!(cluster.builder_in(0, set(0, 9)).then(set(9, 19)).start().is_err());
    let node = cluster.builder_in(0, set(0, 9)).start().unwrap();
    for (first, last) in [(9, 19), (20, 19)] {
        let error = node.set_validators(set(first, last)).await.unwrap_err();
        assert!(error.to_string().contains("last_slot"), "{error}");
    }
    node.set_validators(set(10, 19)).await.unwrap();
    assert!(node.set_validators(set(10, 29)).await.is_err());
}

#[tokio::test]
async fn a_set_that_was_missed_can_be_given_after_a_later_one() {
    let cluster = Cluster::new(1);
    let set = |first, last| Cluster::set(first, &cluster.validators).ending_with(last);
    let node = cluster.builder_in(0, set(0, 9)).start().unwrap();
    node.set_validators(set(20, 29)).await.unwrap();
    node.advance_slot(10).await.unwrap();
    assert!(node.publish(10, block(1, 1000)).await.is_err());
    node.set_validators(set(10, 19)).await.unwrap();
    node.publish(10, block(1, 1000)).await.unwrap();
}

#[tokio::test]
async fn the_last_of_several_validators_does_not_sign_the_slot_in_which_it_starts() {
    const SLOT_MS: u64 = 3_600_000;
    let cluster = Cluster::new(2);
    let builder = cluster.builder(0).then(Cluster::set(5, &cluster.validators[..1]));
    let builder = builder.slot_duration(Duration::from_millis(SLOT_MS));
    let node = builder.genesis_unix_ms(swell_node::unix_ms() - 500 * SLOT_MS).start().unwrap();
    let refused = node.publish(500, block(1, 1000)).await.map(drop);
    let taken = PublishError::Hindered(swell_protocol::Hindrance::TurnIsTaken);
    assert!(matches!(&refused, Err(Error::Refused(it)) if *it == taken), "{refused:?}");
}

#[tokio::test]
async fn a_block_can_be_published_again_after_a_restart_has_forgotten_whose_turn_it_was() {
    let cluster = Cluster::new(3);
    let set = || Cluster::set(0, &cluster.validators).taking(swell_node::Turns::Told);
    let start = |index| cluster.builder_in(index, set()).start().unwrap();
    let mut nodes = [0, 1, 2].map(start);
    advance(&nodes, 5).await;
    for node in &nodes {
        node.set_proposer(5, key(0).public()).await.unwrap();
    }
    ready(&nodes).await;
    let root = nodes[0].publish(5, block(1, 1000)).await.unwrap().root();
    assert_everywhere(&nodes, root, &block(1, 1000)).await;
    nodes[0].shutdown().await;
    nodes[0] = start(0);
    advance(&nodes, 6).await;
    ready(&nodes).await;
    let refusal = nodes[0].publish(5, block(2, 1000)).await.err();
    assert!(
        matches!(refusal, Some(Error::Refused(PublishError::AlreadySigned(..)))),
        "{refusal:?}"
    );
    let again = nodes[0].publish(5, block(1, 1000)).await.unwrap();
    again.dispersed(crate::common::PATIENCE).await.unwrap();
}

#[tokio::test]
async fn a_witness_that_stops_keeps_a_header_that_its_custody_lacks() {
    let cluster = Cluster::new(2);
    let nodes = cluster.start().await;
    let root = nodes[0].publish(0, block(1, 1000)).await.unwrap().root();
    assert_everywhere(&nodes, root, &block(1, 1000)).await;
    for node in &nodes {
        node.shutdown().await;
    }
    std::fs::remove_dir_all(cluster.data_dir(0)).unwrap();
    for file in std::fs::read_dir(cluster.data_dir(1)).unwrap().map(Result::unwrap) {
        if file.file_name().to_string_lossy().contains("custody") {
            std::fs::remove_file(file.path()).unwrap();
        }
    }
    let nodes = cluster.start().await;
    let refusal = nodes[0].publish(0, block(2, 1000)).await.err();
    assert!(
        matches!(refusal, Some(Error::Refused(PublishError::AlreadySigned(..)))),
        "{refusal:?}"
    );
}

#[tokio::test]
async fn a_node_that_returns_as_the_spare_serves_what_it_has_confirmed() {
    for count in [2, 7] {
        let cluster = Cluster::new(count);
        let mut nodes = cluster.start().await;
        nodes.push(spare(&cluster));
        advance(&nodes, 1).await;
        eventually(async || is_standby(&nodes[count]).await).await;
        let blocks = [block(1, 0), block(2, 2_000_000)];
        let mut roots = Vec::new();
        for bytes in &blocks {
            roots.push(nodes[0].supply(bytes.clone()).await.unwrap());
        }
        nodes.swap_remove(0).shutdown().await;
        ready(&nodes).await;
        let first = cluster.builder(0).start().unwrap();
        eventually(async || is_standby(&first).await).await;
        for (root, bytes) in roots.into_iter().zip(&blocks) {
            assert_everywhere(&nodes, root, bytes).await;
        }
        assert!(is_standby(&first).await);
    }
}

#[tokio::test]
async fn a_spare_that_has_confirmed_nothing_is_safe_to_wipe() {
    let cluster = Cluster::new(4);
    let _nodes = cluster.start().await;
    let spare = spare(&cluster);
    eventually(async || is_standby(&spare).await).await;
    spare.drain(crate::common::PATIENCE).await.unwrap();
}

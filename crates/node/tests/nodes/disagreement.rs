//! Honest nodes that disagree for a while: about whose slot it is, or about which slot it is.

use std::time::Duration;

use crate::common::{Cluster, advance, assert_everywhere, block, eventually, header_of, ready};
use swell_node::{Node, Turns, ValidatorSet};

/// With one validator fewer there are three lanes in place of four.
const NODES: usize = 16;

/// The first slot of the new epoch. The old epoch gives it to `OLD_PROPOSER`.
const CHANGE: u64 = 2;
const OLD_PROPOSER: usize = 2;
const NEW_PROPOSER: usize = 3;

/// On the links of [`slow_cluster`], a block of this length is on its way for over a second.
const BLOCK_BYTES: usize = 2_000_000;

fn slow_cluster() -> Cluster {
    let mut cluster = Cluster::new(NODES);
    for validator in &mut cluster.validators {
        validator.up_mbps = Some(12.5);
        validator.down_mbps = Some(12.5);
    }
    cluster
}

async fn assert_nobody_is_blamed(nodes: &[Node]) {
    for node in nodes {
        let offences = node.status().await.unwrap().counters.offences;
        assert!(offences.values().all(|&count| count == 0), "{offences:?}");
    }
}

/// The old proposer publishes for `CHANGE` while it is slot `now`. With that block on its way, every
/// node is told of a set of `members` that gives the slot to somebody else.
async fn take_the_slot_away(
    cluster: &Cluster,
    now: u64,
    members: usize,
) -> (Vec<Node>, ValidatorSet) {
    let nodes = cluster.start().await;
    advance(&nodes, now).await;
    let root = nodes[OLD_PROPOSER].publish(CHANGE, block(1, BLOCK_BYTES)).await.unwrap().root();
    for node in &nodes {
        eventually(async || header_of(node, root).await.is_some()).await;
    }
    let set = Cluster::set(CHANGE, &cluster.validators[..members]);
    let set = set.taking(Turns::Listed(vec![NEW_PROPOSER]));
    for node in &nodes {
        node.set_validators(set.clone()).await.unwrap();
    }
    advance(&nodes, CHANGE).await;
    ready(&nodes[..members]).await;
    (nodes, set)
}

async fn assert_the_new_proposer_has_the_slot(now: u64, members: usize) {
    let cluster = slow_cluster();
    let (nodes, _) = take_the_slot_away(&cluster, now, members).await;
    let bytes = block(2, BLOCK_BYTES);
    let root = nodes[NEW_PROPOSER].publish(CHANGE, bytes.clone()).await.unwrap().root();
    assert_everywhere(&nodes[..members], root, &bytes).await;
    assert_nobody_is_blamed(&nodes).await;
}

#[tokio::test]
async fn an_epoch_with_fewer_lanes_overtakes_an_early_block() {
    assert_the_new_proposer_has_the_slot(CHANGE - 1, NODES - 1).await;
}

#[tokio::test]
async fn an_epoch_with_another_schedule_overtakes_an_early_block() {
    assert_the_new_proposer_has_the_slot(CHANGE - 1, NODES).await;
}

#[tokio::test]
async fn an_epoch_with_fewer_lanes_is_announced_after_its_first_block() {
    assert_the_new_proposer_has_the_slot(CHANGE, NODES - 1).await;
}

#[tokio::test]
async fn a_node_that_starts_after_a_slot_changed_hands_blames_nobody() {
    let cluster = slow_cluster();
    let (mut nodes, set) = take_the_slot_away(&cluster, CHANGE - 1, NODES).await;
    nodes[0].shutdown().await;
    std::fs::remove_dir_all(cluster.data_dir(0)).unwrap();
    nodes[0] = cluster.builder(0).then(set).slot(CHANGE).start().unwrap();
    eventually(async || {
        assert_nobody_is_blamed(&nodes).await;
        nodes[0].status().await.unwrap().swarm.ready
    })
    .await;

    advance(&nodes, CHANGE + 1).await;
    let bytes = block(3, 100_000);
    let root = nodes[NEW_PROPOSER].publish(CHANGE + 1, bytes.clone()).await.unwrap().root();
    assert_everywhere(&nodes, root, &bytes).await;
    assert_nobody_is_blamed(&nodes).await;
}

/// Four validators, of which the last stays at slot 1, as it would while its chain syncs.
async fn with_one_behind() -> (Cluster, Vec<Node>) {
    let cluster = Cluster::new(4);
    let set = Cluster::set(1, &cluster.validators).taking(Turns::Listed(vec![0, 1, 2]));
    let start = |index| {
        let builder = cluster.builder(index).slot_duration(Duration::from_millis(300));
        builder.max_block_bytes(32_000_000).then(set.clone()).start().unwrap()
    };
    let nodes: Vec<_> = (0..4).map(start).collect();
    advance(&nodes, 1).await;
    ready(&nodes).await;
    advance(&nodes[..3], 49).await;
    (cluster, nodes)
}

#[tokio::test]
async fn a_node_that_is_behind_costs_the_others_no_block() {
    let (_cluster, nodes) = with_one_behind().await;
    let healthy = &nodes[..3];
    for slot in 50..62 {
        advance(healthy, slot).await;
        let bytes = block(slot as u8, 4_000_000);
        let publication = healthy[slot as usize % 3].publish(slot, bytes.clone()).await.unwrap();
        // Nobody asks for the block, so the swarm itself must bring it.
        for node in healthy {
            eventually(async || {
                let mut blocks = node.status().await.unwrap().swarm.blocks.into_iter();
                blocks.any(|b| {
                    b.slot == Some(slot) && b.state == swell_protocol::BlockState::Available
                })
            })
            .await;
        }
        assert_everywhere(healthy, publication.root(), &bytes).await;
    }
    assert!(!nodes[3].status().await.unwrap().swarm.ready);
    assert_nobody_is_blamed(&nodes).await;
}

#[tokio::test]
async fn a_node_that_is_behind_is_not_ready_until_it_has_caught_up() {
    let (_cluster, nodes) = with_one_behind().await;
    let bytes = block(1, 100_000);
    let root = nodes[1].publish(49, bytes.clone()).await.unwrap().root();
    eventually(async || !nodes[3].status().await.unwrap().swarm.ready).await;
    ready(&nodes[..3]).await;

    nodes[3].advance_slot(49).await.unwrap();
    ready(&nodes).await;
    assert_everywhere(&nodes, root, &bytes).await;
}

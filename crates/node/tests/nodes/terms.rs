//! The blocks of slots that a chain has outrun, or that a node has missed.

use swell_node::*;

use crate::common::{Cluster, PATIENCE, advance, block, eventually, key, next_named, ready};

fn set(cluster: &Cluster, has_bls: bool) -> ValidatorSet {
    let mut set = Cluster::set(0, &cluster.validators);
    let all = (0..cluster.validators.len()).filter(|_| has_bls);
    let keys = all.map(|it| (key(it).public(), key(it).bls().public()));
    set.roster = set.roster.with_bls_keys(keys).unwrap();
    set
}

fn start(cluster: &Cluster, set: &ValidatorSet, indexes: std::ops::Range<usize>) -> Vec<Node> {
    indexes.map(|index| cluster.builder_in(index, set.clone()).start().unwrap()).collect()
}

/// Node 0 publishes in slot 0, and all save the block.
async fn saved(nodes: &[Node], bytes: usize) -> Root {
    ready(nodes).await;
    advance(nodes, 0).await;
    let mut events = Vec::from_iter(nodes.iter().map(Node::events));
    let root = nodes[0].publish(0, block(0, bytes)).await.unwrap().root();
    for events in &mut events {
        next_named(events, "custody").await;
    }
    root
}

/// The roots in a node's first answer for slot 0. There are none if that has expired.
async fn listed(node: &Node) -> Option<Vec<Root>> {
    let mut said = None;
    eventually(async || node.slot_blocks(0).await.map(|it| said = it).is_ok()).await;
    said.map(|slot| slot.blocks.iter().map(|block| block.root).collect())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fast_chains_block_is_listed_read_and_certified_for_its_ten_minutes() {
    for has_bls in [false, true] {
        let cluster = Cluster::new(4);
        let set = set(&cluster, has_bls);
        let nodes = start(&cluster, &set, 0..3);
        let root = saved(&nodes, 5000).await;
        for slot in 1..=130 {
            advance(&nodes, slot).await;
        }
        for node in nodes {
            node.shutdown().await;
        }
        let nodes = start(&cluster, &set, 0..4);
        advance(&nodes, 130).await;
        ready(&nodes).await;
        for node in &nodes[2..] {
            assert_eq!(listed(node).await, Some(vec![root]));
            let part = node.read_stream(0, None).next().await.unwrap();
            assert_eq!(part, StreamPart::Slice(block(0, 5000)));
            node.certificate(root, Threshold::TwoThirds, PATIENCE).await.unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_full_token_has_a_block_kept_for_a_later_slot() {
    let cluster = Cluster::new(1);
    let nodes = [cluster.builder(0).retained_slots(100).start().unwrap()];
    ready(&nodes).await;
    let tokens = ["the-full-token-of-a-test", "a-token-that-only-reads"];
    let server = http::Server::bind("127.0.0.1:0".parse().unwrap(), tokens[0]).unwrap();
    let server = server.with_read_only_token(tokens[1]).unwrap();
    let address = server.local_addr().unwrap();
    tokio::spawn(server.serve(nodes[0].clone()));
    let is_kept = |root| nodes[0].custody(root).map(|chunks| !chunks.is_empty()).ok();
    let mut roots = Vec::new();
    for slot in 0..2 {
        advance(&nodes, slot).await;
        roots.push(nodes[0].publish(slot, block(slot as u8, 5000)).await.unwrap().root());
        eventually(async || is_kept(roots[slot as usize]) == Some(true)).await;
    }
    advance(&nodes, 90).await;
    for (root, token) in roots.iter().zip(tokens) {
        let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
        let get = agent.get(format!("http://{address}/v1/blocks/{root}?slot=90"));
        get.header("Authorization", format!("Bearer {token}")).call().unwrap();
    }
    advance(&nodes, 150).await;
    eventually(async || is_kept(roots[1]) == Some(false)).await;
    assert_eq!(is_kept(roots[0]), Some(true));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_raised_retention_leaves_a_deleted_block_expired() {
    let cluster = Cluster::new(1);
    let nodes = [cluster.builder(0).retained_slots(100).start().unwrap()];
    let root = saved(&nodes, 5000).await;
    for slot in 1..=130 {
        advance(&nodes, slot).await;
    }
    eventually(async || nodes[0].status().await.unwrap().store.custody_bytes == 0).await;
    nodes[0].shutdown().await;
    let nodes = [cluster.builder(0).retained_slots(2000).start().unwrap()];
    advance(&nodes, 130).await;
    assert_eq!(listed(&nodes[0]).await, None);
    let get = async || nodes[0].get_of_slot(root, 0, std::time::Duration::ZERO).await.ok();
    eventually(async || get().await.is_some()).await;
    assert_eq!(get().await, Some(Outcome::Expired));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_witness_brings_no_deleted_header_back_after_a_raised_retention() {
    let cluster = Cluster::new(3);
    let start =
        |slots| [0, 1, 2].map(|it| cluster.builder(it).retained_slots(slots).start().unwrap());
    let nodes = start(100);
    saved(&nodes, 5000).await;
    for slot in 1..=130 {
        advance(&nodes, slot).await;
    }
    for node in &nodes {
        eventually(async || node.status().await.unwrap().store.custody_bytes == 0).await;
    }
    for node in &nodes {
        node.shutdown().await;
    }
    let nodes = start(2000);
    advance(&nodes, 130).await;
    ready(&nodes).await;
    // A node signs only once it has heard its witnesses.
    let turn = nodes[0].status().await.unwrap().next_turn.unwrap();
    advance(&nodes, turn).await;
    nodes[0].publish(turn, block(1, 5000)).await.unwrap();
    assert_eq!(listed(&nodes[0]).await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slot_whose_blocks_repair_no_longer_takes_has_expired() {
    let cluster = Cluster::new(4);
    let start = |index| cluster.builder(index).retained_slots(100).start().unwrap();
    let mut nodes = Vec::from_iter((0..3).map(start));
    saved(&nodes, 5000).await;
    // After a restart, no live path passes the block on.
    for (index, node) in nodes.iter_mut().enumerate() {
        node.advance_slot(102).await.unwrap();
        node.shutdown().await;
        *node = start(index);
    }
    advance(&nodes, 102).await;
    nodes.push(cluster.builder(3).retained_slots(100).slot(102).start().unwrap());
    advance(&nodes, 102).await;
    eventually(async || {
        let roots = listed(&nodes[3]).await;
        assert_ne!(roots, Some(Vec::new()));
        roots.is_none()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leaver_of_many_sets_ago_gives_its_supply_after_the_retention_is_lowered() {
    let cluster = Cluster::new(3);
    let start = |retained| {
        [0, 1, 2].map(|index| cluster.builder(index).retained_slots(retained).start().unwrap())
    };
    let nodes = start(1000);
    advance(&nodes, 1).await;
    ready(&nodes).await;
    let root = nodes[2].supply(block(1, 5000)).await.unwrap();
    // The pin gets its slot from a poll.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    for slot in 2..420 {
        for node in &nodes {
            node.set_validators(Cluster::set(slot + 5, &cluster.validators[..2])).await.unwrap();
        }
        advance(&nodes, slot).await;
    }
    for node in &nodes {
        node.shutdown().await;
    }
    let nodes = start(100);
    advance(&nodes, 420).await;
    ready(&nodes[..2]).await;
    let get = async || nodes[0].get(root, std::time::Duration::from_secs(1)).await;
    eventually(async || matches!(get().await, Ok(Outcome::Available(_)))).await;
}

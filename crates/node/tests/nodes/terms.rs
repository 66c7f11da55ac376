//! The blocks of slots that a chain has outrun, or that a node has missed.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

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
async fn a_block_is_announced_once_a_computed_schedule_has_decided() {
    #[derive(Debug)]
    struct Late(AtomicBool);
    impl Schedule for Late {
        fn proposer(&self, _: Slot) -> Option<usize> {
            self.0.load(Ordering::Relaxed).then_some(0)
        }
    }
    let cluster = Cluster::new(4);
    let schedules = [true, true, true, false].map(|it| Arc::new(Late(it.into())));
    let nodes = Vec::from_iter(schedules.iter().enumerate().flat_map(|(index, it)| {
        start(&cluster, &set(&cluster, false).taking(Turns::Computed(it.clone())), index..index + 1)
    }));
    ready(&nodes).await;
    advance(&nodes, 0).await;
    let mut events = nodes[3].events();
    let root = saved(&nodes[..3], 5000).await;
    eventually(async || nodes[3].status().await.unwrap().store.custody_blocks > 0).await;
    schedules[3].0.store(true, Ordering::Relaxed);
    next_named(&mut events, "available").await;
    assert_eq!(listed(&nodes[3]).await, Some(vec![root]));
}

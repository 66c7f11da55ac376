//! What a client is told by a node that is new, or behind.

use std::time::Duration;

use crate::common::{Cluster, PATIENCE, advance, block, eventually, key, ready, so_far};
use swell_node::{Builder, Error, Node, Outcome, PublishError, Reason, Root, Upstream};

const MOMENT: Duration = Duration::from_millis(100);
const NOTHING: Root = Root::from_bytes([7; 32]);

async fn says_ask_again(node: &Node, reason: Reason) -> bool {
    matches!(node.get(NOTHING, MOMENT).await, Err(Error::CatchingUp(it)) if it == reason)
}

async fn says_missing(node: &Node) -> bool {
    node.get(NOTHING, MOMENT).await.is_ok_and(|outcome| outcome == Outcome::Missing)
}

#[tokio::test]
async fn a_node_calls_nothing_missing_until_it_has_heard_from_its_peers() {
    let cluster = Cluster::new(4);
    let first = cluster.builder(0).start().unwrap();
    assert!(first.get(NOTHING, MOMENT).await.is_err_and(|error| error.is_transient()));
    eventually(async || says_ask_again(&first, Reason::NoQuorum).await).await;
    assert!(matches!(first.header(NOTHING).await, Err(Error::CatchingUp(Reason::NoQuorum))));
    let _others = [1, 2, 3].map(|index| cluster.builder(index).start().unwrap());
    eventually(async || says_missing(&first).await).await;
    eventually(async || matches!(first.header(NOTHING).await, Ok(None))).await;
}

#[tokio::test]
async fn nor_does_a_validator_or_a_follower_that_is_behind_even_if_another_is_too() {
    let cluster = Cluster::new(5);
    let validators = &cluster.validators[..4];
    let start = |index| cluster.builder_for(index, validators).other_followers(1).start().unwrap();
    let mut nodes = Vec::from_iter((0..4).map(start));
    let upstream: Upstream = key(0).public().to_string().parse().unwrap();
    nodes.push(cluster.builder_for(4, validators).follow([upstream]).start().unwrap());
    ready(&nodes).await;
    advance(&nodes[..2], 500).await;
    for node in &nodes[2..] {
        eventually(async || says_ask_again(node, Reason::Behind).await).await;
        assert!(!node.status().await.unwrap().swarm.ready);
    }
    advance(&nodes[2..], 500).await;
    ready(&nodes).await;
    for node in &nodes {
        eventually(async || says_missing(node).await).await;
    }
}

#[tokio::test]
async fn a_block_that_came_early_hides_no_retained_one_after_a_restart() {
    let cluster = Cluster::new(1);
    let short = |of: Builder| of.slot_duration(Duration::from_millis(100)).retained_slots(100);
    let node = short(cluster.builder(0)).start().unwrap();
    let mut roots = Vec::new();
    for (now, slot) in [(20, 20), (100, 128)] {
        node.advance_slot(now).await.unwrap();
        let root = node.publish(slot, block(slot as u8, 1000)).await.unwrap().root();
        eventually(async || !so_far(node.custody(root)).is_empty()).await;
        roots.push(root);
    }
    node.shutdown().await;
    let node = short(cluster.builder(0)).start().unwrap();
    ready(std::slice::from_ref(&node)).await;
    let told = node.get_of_slot(NOTHING, 1, MOMENT * 10).await.unwrap();
    assert_eq!(told, Outcome::Missing, "slot 1 is retained in slot 100");
    let outcome = node.get(roots[0], PATIENCE).await.unwrap();
    assert_eq!(outcome, Outcome::Available(block(20, 1000)));
}

#[tokio::test]
async fn a_publish_waits_four_seconds_for_a_node_to_catch_up_and_may_be_made_again() {
    let cluster = Cluster::new(4);
    let first = cluster.builder(0).start().unwrap();
    // Time then passes only while the call sleeps, so a busy machine adds nothing.
    tokio::time::pause();
    let began = tokio::time::Instant::now();
    let refusal = first.publish(0, block(1, 1000)).await.err();
    let wait = began.elapsed();
    tokio::time::resume();
    let no_quorum = PublishError::Hindered(swell_protocol::Hindrance::NoQuorum);
    assert!(matches!(&refusal, Some(Error::Refused(it)) if *it == no_quorum), "{refusal:?}");
    assert!((4000..4100).contains(&wait.as_millis()), "{wait:?}");
    let _others = [1, 2].map(|index| cluster.builder(index).start().unwrap());
    eventually(async || first.publish(0, block(2, 1000)).await.is_ok()).await;
}

/// So it is after an upgrade, or a stop just after the first supply.
#[tokio::test]
async fn peers_with_a_supplied_block_and_no_list_of_headers_keep_nobody_from_the_waiting_slot() {
    let cluster = Cluster::new(4);
    let start = || Vec::from_iter((0..4).map(|index| cluster.builder(index).start().unwrap()));
    let nodes = start();
    advance(&nodes, 5).await;
    ready(&nodes).await;
    for node in &nodes {
        node.supply(block(1, 1000)).await.unwrap();
    }
    for (index, node) in nodes.into_iter().enumerate() {
        node.shutdown().await;
        std::fs::remove_file(cluster.data_dir(index).join("aside")).ok();
    }
    let nodes = start();
    advance(&nodes, 5).await;
    ready(&nodes).await;
    eventually(async || {
        for node in &nodes {
            if node.publish(5, block(2, 1000)).await.is_ok() {
                return true;
            }
        }
        false
    })
    .await;
}

#[tokio::test]
async fn a_block_behind_nat_reaches_another_validator_behind_nat() {
    let (open, hidden) = (("127.0.0.1:0", Some("127.0.0.1")), ("127.0.0.1:0", None));
    let cluster = Cluster::at(&[open, open, open, hidden, hidden]);
    let nodes = cluster.start().await;
    let root = nodes[3].supply(block(1, 20_000)).await.unwrap();
    let outcome = nodes[4].get(root, Duration::from_secs(12)).await;
    assert!(matches!(outcome, Ok(Outcome::Available(_))), "it is not found");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_question_about_headers_waits_out_the_check_that_follows_a_leap() {
    let cluster = Cluster::new(4);
    let nodes = cluster.start().await;
    for slot in (10..100).step_by(10) {
        crate::common::advance(&nodes, slot).await;
        let absent = swell_node::Root::from_bytes([7; 32]);
        assert_eq!(nodes[0].header(absent).await.unwrap(), None);
    }
}

#[tokio::test]
async fn a_validator_whose_last_set_has_expired_says_that_it_has_left() {
    let cluster = Cluster::new(5);
    let builders = (0..5).map(|index| {
        cluster.builder(index).slot_duration(Duration::from_millis(50)).retained_slots(100)
    });
    let nodes = Vec::from_iter(builders.map(|builder| builder.start().unwrap()));
    ready(&nodes).await;
    for node in &nodes {
        node.set_validators(Cluster::set(10, &cluster.validators[..4])).await.unwrap();
    }
    for slot in (20..=200).step_by(20) {
        advance(&nodes, slot).await;
    }
    eventually(async || matches!(nodes[4].get(NOTHING, MOMENT).await, Err(Error::LeftSet))).await;
    eventually(async || says_missing(&nodes[0]).await).await;
}

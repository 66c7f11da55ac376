//! A chain may name the validator set in force with each slot. A node that lacks it then uses no other.

use std::time::Duration;

use swell_node::*;

use crate::common::{Cluster, PATIENCE, block, eventually, ready};

async fn advance_in(nodes: &[Node], slot: Slot, first_slot: Slot) {
    for node in nodes {
        node.advance_slot_in(slot, first_slot).await.unwrap();
    }
}

async fn assert_lacks(node: &Node, slot: Slot, first_slot: Slot) {
    let status = node.status().await.unwrap();
    assert_eq!((status.swarm.ready, status.swarm.slot), (false, slot));
    assert_ne!(status.next_turn, Some(slot));
    let fault = status.store.fault.unwrap();
    assert!(fault.contains(&format!("set of slot {first_slot} is in force")), "{fault}");
    let refusal = node.publish(slot, block(1, 5000)).await.err().unwrap();
    assert!(matches!(refusal, Error::Refused(PublishError::CatchingUp)), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_nobody_outvotes_sign_nothing_until_they_have_the_named_set() {
    let cluster = Cluster::new(4);
    let nodes = cluster.start().await;
    advance_in(&nodes, 4, 0).await;
    let root = nodes[0].publish(4, block(0, 5000)).await.unwrap().root();
    let earlier = nodes[0].certificate(root, Threshold::OneThird, PATIENCE).await.unwrap();

    advance_in(&nodes, 8, 6).await;
    assert_lacks(&nodes[0], 8, 6).await;
    nodes[0].advance_slot(12).await.unwrap();
    nodes[0].advance_slot_in(4, 0).await.unwrap();
    assert_lacks(&nodes[0], 12, 6).await;
    assert!(nodes[0].get(root, PATIENCE).await.unwrap() == Outcome::Available(block(0, 5000)));

    for node in &nodes {
        node.set_validators(Cluster::set(6, &cluster.validators)).await.unwrap();
    }
    advance_in(&nodes, 12, 6).await;
    ready(&nodes).await;
    eventually(async || nodes[0].publish(12, block(1, 5000)).await.is_ok()).await;
    nodes[1].verify_certificate(earlier).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sole_validator_that_lacks_the_named_set_expires_nothing() {
    let cluster = Cluster::new(1);
    let nodes = [cluster.builder(0).retained_slots(100).start().unwrap()];
    ready(&nodes).await;
    let root = nodes[0].supply(block(0, 5000)).await.unwrap();
    for slot in 5..300 {
        advance_in(&nodes, slot, 5).await;
    }
    assert_lacks(&nodes[0], 299, 5).await;
    let unknown = nodes[0].get_of_slot(Root::from_bytes([1; 32]), 5, Duration::ZERO).await;
    assert!(unknown.as_ref().is_err_and(Error::is_transient), "{unknown:?}");
    assert!(nodes[0].get(root, PATIENCE).await.unwrap() == Outcome::Available(block(0, 5000)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_named_set_may_be_given_after_a_later_one_and_a_wrong_name_can_be_corrected() {
    let cluster = Cluster::new(1);
    let nodes = cluster.start().await;
    let (node, set) = (&nodes[0], |first_slot| Cluster::set(first_slot, &cluster.validators));
    let refusal = node.advance_slot_in(3, 4).await.unwrap_err();
    assert!(matches!(refusal, Error::BadEpoch(BadEpoch::NotBegun { .. })), "{refusal}");
    node.set_validators(set(20)).await.unwrap();
    advance_in(&nodes, 10, 10).await;
    assert_lacks(node, 10, 10).await;
    node.set_validators(set(10)).await.unwrap();
    ready(&nodes).await;

    advance_in(&nodes, 21, 10).await;
    assert_lacks(node, 21, 10).await;
    advance_in(&nodes, 21, 20).await;
    ready(&nodes).await;
}

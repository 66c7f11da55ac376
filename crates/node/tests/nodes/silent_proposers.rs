//! What a reader is told of a slot whose proposer has not been heard.

use swell_node::{Abandonment, Node, StreamEnd, StreamPart};

use crate::common::{Cluster, PATIENCE, advance};

async fn end_of(node: &Node, slot: u64) -> StreamEnd {
    let mut reader = node.read_stream(slot, None);
    loop {
        let part = tokio::time::timeout(PATIENCE, reader.next()).await.expect("it never ends");
        if let StreamPart::End(end) = part.unwrap() {
            return end;
        }
    }
}

#[tokio::test]
async fn an_empty_slot_is_abandoned_only_once_its_proposer_has_passed_it() {
    let cluster = Cluster::new(4);
    let nodes = cluster.start().await;
    for slot in 1..6 {
        advance(&nodes[1..], slot).await;
    }
    assert_eq!(end_of(&nodes[3], 0).await, StreamEnd::Missing);
    advance(&nodes, 5).await;
    let unfinished = StreamEnd::Abandoned { reason: Abandonment::Unfinished };
    crate::common::eventually(async || end_of(&nodes[3], 0).await == unfinished).await;
}

#[tokio::test]
async fn a_slot_whose_proposer_was_never_named_is_missing() {
    let cluster = Cluster::new(4);
    let set = Cluster::set(0, &cluster.validators).taking(swell_node::Turns::Told);
    let nodes =
        Vec::from_iter((0..4).map(|it| cluster.builder_in(it, set.clone()).start().unwrap()));
    crate::common::ready(&nodes).await;
    for slot in 1..6 {
        advance(&nodes, slot).await;
    }
    assert_eq!(end_of(&nodes[3], 0).await, StreamEnd::Missing);
}

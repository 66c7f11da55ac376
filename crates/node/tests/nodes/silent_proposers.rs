//! What a reader is told of a slot whose proposer has not been heard.

use swell_node::{Node, StreamEnd, StreamPart, StreamReader};

use crate::common::{Cluster, PATIENCE, advance};

async fn end_of(node: &Node, slot: u64) -> StreamEnd {
    end(node.read_stream(slot, None)).await
}

async fn end(mut reader: StreamReader) -> StreamEnd {
    loop {
        let part = tokio::time::timeout(PATIENCE, reader.next()).await.expect("it never ends");
        if let StreamPart::End(end) = part.unwrap() {
            return end;
        }
    }
}

#[tokio::test]
async fn an_empty_slot_is_missing_and_its_proposer_unheard_wherever_that_is() {
    let cluster = Cluster::new(4);
    let nodes = cluster.start().await;
    for slot in 1..6 {
        advance(&nodes[1..], slot).await;
    }
    assert_eq!(end_of(&nodes[3], 0).await, StreamEnd::Missing);
    advance(&nodes, 5).await;
    for node in &nodes {
        assert_eq!(end_of(node, 0).await, StreamEnd::Missing);
        let list = node.slot_blocks(0).await.unwrap().unwrap();
        assert!(list.blocks.is_empty() && list.knows_all_proposers);
        assert_eq!(list.unheard, [cluster.validators[0].key]);
    }
}

/// Ready validators whose chain names its proposers.
async fn with_named_proposers(cluster: &Cluster) -> Vec<Node> {
    let set = Cluster::set(0, &cluster.validators).taking(swell_node::Turns::Told);
    let start = |it| cluster.builder_in(it, set.clone()).start().unwrap();
    let nodes = Vec::from_iter((0..cluster.validators.len()).map(start));
    crate::common::ready(&nodes).await;
    nodes
}

#[tokio::test]
async fn a_slot_whose_proposer_was_never_named_is_missing() {
    let cluster = Cluster::new(4);
    let nodes = with_named_proposers(&cluster).await;
    for slot in 1..6 {
        advance(&nodes, slot).await;
    }
    assert_eq!(end_of(&nodes[3], 0).await, StreamEnd::Missing);
    let list = nodes[3].slot_blocks(0).await.unwrap().unwrap();
    assert!(list.proposers.is_empty() && !list.knows_all_proposers);
}

/// Only the first nodes enter slot 1, whose block the very first publishes. The last are down by then.
async fn end_of_skipped_round(
    count: usize,
    entered: usize,
    up: usize,
    is_named: bool,
) -> StreamEnd {
    let cluster = Cluster::new(count);
    let (nodes, key) = (with_named_proposers(&cluster).await, cluster.validators[0].key);
    for node in &nodes[up..] {
        node.shutdown().await;
    }
    advance(&nodes[..up], 1).await;
    for node in &nodes[..entered] {
        node.set_proposer(1, key).await.unwrap();
    }
    nodes[0].publish(1, "a block").await.unwrap();
    let lists_it = async || {
        let list = nodes[entered - 1].slot_blocks(1).await;
        list.is_ok_and(|it| !it.unwrap().blocks.is_empty())
    };
    crate::common::eventually(lists_it).await;
    for slot in 2..7 {
        advance(&nodes[..up], slot).await;
    }
    end(nodes[2].read_stream(1, is_named.then_some(key))).await
}

#[tokio::test]
async fn a_skipped_round_is_missing_to_a_reader_that_names_its_proposer() {
    assert_eq!(end_of_skipped_round(4, 1, 4, true).await, StreamEnd::Missing);
}

#[tokio::test]
async fn a_round_that_dead_validators_may_have_certified_is_missing() {
    assert_eq!(end_of_skipped_round(7, 2, 5, false).await, StreamEnd::Missing);
}

#[tokio::test]
async fn a_stream_whose_proposer_has_gone_is_missing_even_once_it_is_back() {
    let cluster = Cluster::new(4);
    let mut nodes = cluster.start().await;
    let (mut reader, mut writer) =
        (nodes[3].read_stream(0, None), nodes[0].open_stream(0).await.unwrap());
    writer.write(b"a start").unwrap();
    assert!(matches!(reader.next().await.unwrap(), StreamPart::Slice(_)));
    nodes[0].shutdown().await;
    advance(&nodes[1..], 5).await;
    let early = tokio::time::timeout(std::time::Duration::from_secs(4), reader.next()).await;
    assert!(early.is_err(), "{early:?}");
    nodes[0] = cluster.builder(0).start().unwrap();
    advance(&nodes, 6).await;
    assert_eq!(end(reader).await, StreamEnd::Missing);
}

#[tokio::test]
async fn a_dead_proposers_stream_ends_as_missing() {
    let cluster = Cluster::new(4);
    let nodes = cluster.start().await;
    let (mut reader, mut writer) =
        (nodes[3].read_stream(0, None), nodes[0].open_stream(0).await.unwrap());
    writer.write(b"a start").unwrap();
    assert!(matches!(reader.next().await.unwrap(), StreamPart::Slice(_)));
    nodes[0].shutdown().await;
    advance(&nodes[1..], 5).await;
    assert_eq!(end(reader).await, StreamEnd::Missing);
}

#[tokio::test]
async fn a_followers_reader_ends_on_a_chain_that_stands_just_past_its_slot() {
    let cluster = Cluster::new(5);
    let (validators, key) = (&cluster.validators[..4], cluster.validators[4].key);
    let start = |it| cluster.builder_for(it, validators).followers([key]).start().unwrap();
    let mut nodes = Vec::from_iter((0..4).map(start));
    let upstream = swell_node::Upstream { key: validators[1].key, address: None };
    nodes.push(cluster.builder_for(4, validators).follow([upstream]).start().unwrap());
    crate::common::ready(&nodes).await;
    for slot in 1..4 {
        advance(&nodes, slot).await;
    }
    for node in &nodes[3..] {
        assert_eq!(end_of(node, 0).await, StreamEnd::Missing);
    }
}

#[tokio::test]
async fn a_restart_ends_both_of_two_open_streams() {
    let cluster = Cluster::new(4);
    let set = Cluster::set(0, &cluster.validators).taking(swell_node::Turns::Listed(vec![0]));
    let start = |it| cluster.builder_in(it, set.clone()).start().unwrap();
    let (mut nodes, mut streams) = (Vec::from_iter((0..4).map(start)), Vec::new());
    crate::common::ready(&nodes).await;
    for slot in 0..2 {
        let (mut reader, mut writer) =
            (nodes[3].read_stream(slot, None), nodes[0].open_stream(slot).await.unwrap());
        writer.write(b"a start").unwrap();
        assert!(matches!(reader.next().await.unwrap(), StreamPart::Slice(_)));
        streams.push((reader, writer));
    }
    nodes[0].shutdown().await;
    nodes[0] = start(0);
    advance(&nodes, 6).await;
    for (reader, _) in streams {
        assert_eq!(end(reader).await, StreamEnd::Missing);
    }
}

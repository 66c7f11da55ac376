//! Blocks of which little travels: items that are known or sent ahead, and compression.

use bytes::Bytes;
use swell_node::items::{BadItems, Batch, MAX_ITEM_BYTES};
use swell_node::status::ItemsStatus;
use swell_node::{AheadError, Builder, Clock, Error, Node, Root, Slot};

use crate::common::slow_motion::SlowMotion;
use crate::common::*;

const ITEM_BYTES: usize = 400;

fn items(seed: u8, count: usize) -> Vec<Bytes> {
    let bytes = block(seed, count * ITEM_BYTES);
    bytes.chunks(ITEM_BYTES).map(|item| bytes.slice_ref(item)).collect()
}

/// A block that has these items backwards.
fn block_of(items: &[Bytes]) -> Bytes {
    Batch::body(items.iter().rev()).unwrap()
}

async fn status(node: &Node) -> ItemsStatus {
    node.status().await.unwrap().items
}

/// The bytes of pieces that it has received.
async fn received(node: &Node) -> u64 {
    let mut counts = node.status().await.unwrap().counters.received_bytes;
    counts.retain(|purpose, _| purpose != "train" && purpose != "control");
    counts.values().sum()
}

/// Items go ahead only while they come on time and cost little, so a host that stalls would rightly end that.
fn unhurried(builder: Builder) -> Builder {
    builder.clock(Clock::stretched(5.0))
}

async fn start_unhurried(cluster: &Cluster) -> Vec<Node> {
    let start = |index| unhurried(cluster.builder(index)).start().unwrap();
    let nodes = Vec::from_iter((0..cluster.validators.len()).map(start));
    ready(&nodes).await;
    nodes
}

/// The nodes must be [`unhurried`].
async fn send_ahead(nodes: &[Node], proposer: usize, slot: Slot, items: &[Bytes]) {
    nodes[proposer].ahead(slot, items).await.unwrap();
    for node in nodes {
        let bytes = (items.len() * ITEM_BYTES) as u64;
        eventually(async || status(node).await.cache.ahead_bytes >= bytes).await;
    }
}

/// Publishes a block, and checks that it is an ordinary one: in its root, everywhere, and on disk.
async fn deliver(nodes: &[Node], proposer: usize, slot: Slot, bytes: &Bytes) -> Root {
    deliver_in(&SlowMotion::default(), nodes, proposer, slot, bytes).await
}

async fn deliver_in(
    slow: &SlowMotion,
    nodes: &[Node],
    proposer: usize,
    slot: Slot,
    bytes: &Bytes,
) -> Root {
    advance(nodes, slot).await;
    slow.begin();
    let publication = nodes[proposer].publish(slot, bytes.clone()).await.unwrap();
    let (root, k) = (publication.root(), publication.commitment.layout().k());
    assert_eq!(root, swell_codec::encode(bytes.clone()).unwrap().commitment().root());
    assert_everywhere(nodes, root, bytes).await;
    slow.end();
    publication.dispersed(PATIENCE).await.unwrap();
    for node in nodes {
        eventually(async || crate::common::so_far(node.custody(root)).len() >= k).await;
    }
    root
}

async fn start_with_slow_motion(
    cluster: &Cluster,
    build: impl Fn(usize, Builder) -> Builder,
) -> (Vec<Node>, SlowMotion) {
    let slow = SlowMotion::default();
    let start = |index| slow.fit(build(index, cluster.builder(index))).start().unwrap();
    let nodes = Vec::from_iter((0..cluster.validators.len()).map(start));
    ready(&nodes).await;
    (nodes, slow)
}

#[tokio::test]
async fn known_items_do_not_travel_again_and_those_that_a_node_lacks_are_mended() {
    let cluster = Cluster::new(4);
    let (nodes, slow) = start_with_slow_motion(&cluster, |_, builder| builder).await;
    let items = items(1, 5000);
    for (index, node) in nodes.iter().enumerate() {
        node.known(&items[20 * index..]).await.unwrap();
    }
    let bytes = block_of(&items);
    deliver_in(&slow, &nodes, 0, 0, &bytes).await;
    for (index, node) in nodes.iter().enumerate().skip(1) {
        eventually(async || status(node).await.cache.known_hits > 0).await;
        let ItemsStatus { cache, work } = status(node).await;
        assert_eq!((work.assembled_blocks, cache.known_misses), (1, 20 * index as u64));
        assert_eq!(cache.known_saved_bytes, cache.known_hits * ITEM_BYTES as u64);
        assert!(received(node).await < bytes.len() as u64 / 2);
    }
}

#[tokio::test]
async fn items_that_went_ahead_are_found_in_any_order_and_need_not_be_used() {
    let cluster = Cluster::new(4);
    let (nodes, slow) = start_with_slow_motion(&cluster, |_, builder| unhurried(builder)).await;
    let items = items(2, 5000);
    send_ahead(&nodes, 1, 1, &items[500..]).await;
    deliver_in(&slow, &nodes, 1, 1, &block_of(&items[..4500])).await;
    assert_eq!(status(&nodes[1]).await.work.sent_bytes, 4500 * ITEM_BYTES as u64);
    for node in [&nodes[0], &nodes[2], &nodes[3]] {
        eventually(async || status(node).await.cache.ahead_hits == 4000).await;
        eventually(async || status(node).await.cache.ahead_bytes == 0).await;
    }
}

#[tokio::test]
async fn items_still_go_ahead_after_a_publish_was_cancelled() {
    let (cluster, items) = (Cluster::new(4), items(2, 4000));
    let nodes = start_unhurried(&cluster).await;
    advance(&nodes, 1).await;
    send_ahead(&nodes, 1, 1, &items[..2000]).await;
    tokio::select! {
        biased;
        _ = nodes[1].publish(1, block_of(&items)) => panic!("it cannot be done in one poll"),
        () = async {} => {}
    }
    send_ahead(&nodes, 1, 1, &items).await;
}

#[tokio::test]
async fn a_block_that_compresses_travels_compressed_unless_its_proposer_is_told_not_to() {
    let cluster = Cluster::new(3);
    let (nodes, slow) =
        start_with_slow_motion(&cluster, |index, builder| builder.compress(index != 1)).await;
    let text = |seed| Bytes::from(hex::encode(block(seed, 1_000_000)));
    deliver_in(&slow, &nodes, 1, 1, &text(1)).await;
    assert_eq!(status(&nodes[0]).await.work.assembled_blocks, 0);
    deliver_in(&slow, &nodes, 2, 2, &text(2)).await;
    for node in &nodes[..2] {
        eventually(async || status(node).await.cache.compression_saved_bytes > 800_000).await;
    }
}

#[tokio::test]
async fn a_node_with_no_cache_gets_the_block_and_sends_its_own() {
    let cluster = Cluster::new(4);
    let cache_bytes = |index| if index == 3 { 0 } else { 64_000_000 };
    let start =
        |index| unhurried(cluster.builder(index)).cache_bytes(cache_bytes(index)).start().unwrap();
    let nodes = [0, 1, 2, 3].map(start);
    ready(&nodes).await;
    let items = items(3, 4000);
    for node in &nodes {
        node.known(&items[..2000]).await.unwrap();
    }
    send_ahead(&nodes[..3], 2, 2, &items[2000..]).await;
    deliver(&nodes, 2, 2, &block_of(&items)).await;
    assert_eq!(status(&nodes[3]).await.cache.known_bytes, 0);

    let refusal = nodes[3].ahead(3, &items).await;
    assert!(matches!(refusal, Err(Error::NotAhead(AheadError::TooMuch { max: 0 }))));
    deliver(&nodes, 3, 3, &block_of(&items[1..])).await;
}

#[tokio::test]
async fn a_proposer_whose_known_items_nobody_has_is_only_late() {
    let cluster = Cluster::new(4);
    let nodes = cluster.start().await;
    let items = items(4, 3000);
    nodes[0].known(&items).await.unwrap();
    deliver(&nodes, 0, 0, &block_of(&items)).await;
}

#[tokio::test]
async fn restarts_between_sending_ahead_and_publishing_cost_only_time() {
    let cluster = Cluster::new(4);
    let mut nodes = start_unhurried(&cluster).await;
    for (slot, restarted) in [(1, 1), (2, 0)] {
        let items = items(slot as u8, 2000);
        send_ahead(&nodes, slot, slot as Slot, &items).await;
        nodes[restarted].shutdown().await;
        nodes[restarted] =
            unhurried(cluster.builder(restarted)).slot(slot as Slot).start().unwrap();
        ready(&nodes).await;
        deliver(&nodes, slot, slot as Slot, &block_of(&items)).await;
    }
}

#[tokio::test]
async fn a_proposer_that_restarts_may_publish_the_same_block_with_another_recipe() {
    let cluster = Cluster::new(4);
    let mut nodes = cluster.start().await;
    let items = items(5, 3000);
    let bytes = block_of(&items);
    // Nobody else has the items, so the recipe gets out and little of the block does.
    nodes[0].known(&items).await.unwrap();
    nodes[0].publish(0, bytes.clone()).await.unwrap();
    eventually(async || !nodes[1].status().await.unwrap().swarm.blocks.is_empty()).await;
    nodes[0].shutdown().await;
    nodes[0] = cluster.builder(0).start().unwrap();
    nodes[0].known(&items[1000..]).await.unwrap();
    ready(&nodes).await;
    deliver(&nodes, 0, 0, &bytes).await;
    for node in &nodes {
        assert_eq!(node.status().await.unwrap().counters.incidents["equivocation"], 0);
    }
}

#[tokio::test]
async fn a_slot_that_changes_hands_after_items_went_ahead_costs_only_time() {
    let cluster = Cluster::new(4);
    let nodes = start_unhurried(&cluster).await;
    let items = items(6, 4000);
    send_ahead(&nodes, 1, 1, &items[..3000]).await;
    let reordered = [2, 3, 0, 1].map(|index| cluster.validators[index].clone());
    for node in &nodes {
        node.set_validators(Cluster::set(1, &reordered)).await.unwrap();
    }
    let refusal = nodes[1].ahead(1, &items).await;
    assert!(matches!(refusal, Err(Error::NotAhead(AheadError::OutOfTurn(1)))));
    let mut owners = Vec::new();
    for (index, node) in nodes.iter().enumerate() {
        owners.extend(node.ahead(1, &items[1000..]).await.is_ok().then_some(index));
    }
    assert_eq!(owners.len(), 1);
    deliver(&nodes, owners[0], 1, &block_of(&items)).await;
}

#[tokio::test]
async fn the_cache_keeps_to_its_size_and_items_are_refused_with_their_reason() {
    let cluster = Cluster::new(2);
    let start = |index| cluster.builder(index).cache_bytes(2_000_000).start().unwrap();
    let nodes = [0, 1].map(start);
    ready(&nodes).await;
    let node = &nodes[0];
    node.known(items(7, 10_000)).await.unwrap();
    let cache = status(node).await.cache;
    assert!(cache.known_bytes <= 2_000_000 && cache.known_items > 0);
    assert_eq!(cache.known_items + cache.evicted_items, 10_000);

    let refusal = node.known([vec![0; 1], vec![0; MAX_ITEM_BYTES + 1]]).await;
    assert!(matches!(refusal, Err(Error::BadItems(BadItems::TooLarge { index: 1, .. }))));
    node.publish(0, "a block").await.unwrap();
    let refusal = async |slot, count| match node.ahead(slot, items(8, count)).await {
        Err(Error::NotAhead(error)) => error,
        other => panic!("{other:?}"),
    };
    assert_eq!(refusal(0, 1).await, AheadError::Published(0));
    assert_eq!(refusal(1, 1).await, AheadError::OutOfTurn(1));
    assert_eq!(refusal(4, 1).await, AheadError::WrongTime { slot: 4, current: 0 });
    assert!(matches!(refusal(2, 5000).await, AheadError::TooMuch { .. }));
    node.shutdown().await;
    assert!(matches!(node.known(["an item"]).await, Err(Error::Stopped)));
}

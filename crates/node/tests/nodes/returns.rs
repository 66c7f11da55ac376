//! A node that has restarted or lagged answers as its peers do.

use std::time::Duration;

use swell_node::*;

use crate::common::{
    Cluster, PATIENCE, advance, block, eventually, header_of, key, next_named, ready,
};

async fn certified(node: &Node, slot: Slot) -> AnyCertificate {
    let root = node.publish(slot, block(1, 100_000)).await.unwrap().root();
    node.certificate(root, Threshold::TwoThirds, PATIENCE).await.unwrap()
}

/// Has a block certified in slot 10, in a set of slots 5 to 19, and then runs on to slot 150 at once.
async fn outrun(cluster: &Cluster, nodes: &[Node]) -> AnyCertificate {
    for node in nodes {
        let set = |first_slot| Cluster::set(first_slot, &cluster.validators);
        node.set_validators(set(5).taking(Turns::Listed(vec![1]))).await.unwrap();
        node.set_validators(set(20)).await.unwrap();
    }
    advance(nodes, 10).await;
    ready(nodes).await;
    let certificate = certified(&nodes[1], 10).await;
    // Three receipts make the certificate, and a node owes the block only once it has it.
    let root = certificate.header().id().root;
    eventually(async || nodes[0].custody(root).is_ok_and(|it| !it.is_empty())).await;
    for slot in 11..=150 {
        advance(nodes, slot).await;
    }
    certificate
}

async fn restart(cluster: &Cluster, node: &Node) -> Node {
    node.shutdown().await;
    let node = cluster.builder(3).start().unwrap();
    node.advance_slot(150).await.unwrap();
    node
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_node_verifies_by_a_set_that_the_chain_has_outrun() {
    let cluster = Cluster::new(4);
    let nodes = cluster.start().await;
    let certificate = outrun(&cluster, &nodes).await;
    let node = restart(&cluster, &nodes[3]).await;
    node.ready().await.unwrap();
    node.verify_certificate(certificate).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_node_judges_no_header_by_an_older_set_than_one_that_the_chain_has_outrun() {
    let cluster = Cluster::new(4);
    let nodes = cluster.start().await;
    let certificate = outrun(&cluster, &nodes).await;
    nodes[3].shutdown().await;
    std::fs::remove_dir_all(cluster.data_dir(3)).unwrap();
    let node = restart(&cluster, &nodes[3]).await;
    node.set_validators(Cluster::set(20, &cluster.validators)).await.unwrap();
    node.ready().await.unwrap();
    let header = *certificate.header();
    assert_eq!(header_of(&node, header.id().root).await, Some(header));
    let verdict = node.verify_certificate(certificate).await;
    assert!(matches!(verdict, Err(Error::NoValidatorSet(10))), "{verdict:?}");
    let made = node.certificate_of(header.id(), Threshold::OneThird, Default::default()).await;
    assert!(matches!(made, Err(Error::NoValidatorSet(10))), "{made:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_restart_an_empty_slot_outlasts_the_block_before_it() {
    let cluster = Cluster::new(4);
    let nodes = cluster.start().await;
    outrun(&cluster, &nodes).await;
    let node = restart(&cluster, &nodes[3]).await;
    node.ready().await.unwrap();
    for (slot, blocks) in [(10, 1), (11, 0)] {
        assert_eq!(
            node.slot_blocks(slot).await.unwrap().map(|it| it.blocks.len()),
            Some(blocks),
            "slot {slot}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_restart_an_empty_slot_before_the_oldest_block_is_listed() {
    let cluster = Cluster::new(4);
    let nodes = cluster.start().await;
    outrun(&cluster, &nodes).await;
    let node = restart(&cluster, &nodes[3]).await;
    node.ready().await.unwrap();
    assert!(node.slot_blocks(9).await.unwrap().is_some(), "it is called expired");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_leaver_takes_back_a_block_that_the_next_set_has_published_again() {
    let cluster = Cluster::new(5);
    let (nodes, next) = (cluster.start().await, Cluster::set(4, &cluster.validators[..4]));
    for node in &nodes {
        node.set_validators(next.clone()).await.unwrap();
    }
    let root = certified(&nodes[0], 0).await.header().id().root;
    advance(&nodes, 4).await;
    certified(&nodes[0], 4).await;
    advance(&nodes, 10).await;
    nodes[4].shutdown().await;
    std::fs::remove_dir_all(cluster.data_dir(4)).unwrap();
    let leaver = cluster.builder(4).then(next).slot(10).start().unwrap();
    leaver.ready().await.unwrap();
    assert!(!leaver.custody(root).unwrap().is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_round_that_is_listed_before_the_chain_comes_near_it_has_its_events() {
    let cluster = Cluster::new(5);
    let set = Cluster::set(0, &cluster.validators).taking(Turns::Told);
    let nodes = [0, 1, 2, 3, 4].map(|at| cluster.builder_in(at, set.clone()).start().unwrap());
    advance(&nodes, 1).await;
    ready(&nodes).await;
    let mut events = nodes[4].events();
    advance(&nodes[..4], 3).await;
    for node in &nodes[..4] {
        node.set_proposer(4, key(0).public()).await.unwrap();
    }
    let root = certified(&nodes[0], 4).await.header().id().root;
    eventually(async || nodes[4].custody(root).is_ok_and(|held| !held.is_empty())).await;
    advance(&nodes, 9).await;
    next_named(&mut events, "available").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_denies_nothing_while_a_set_from_before_its_first_is_retained() {
    let cluster = Cluster::new(5);
    let next = Cluster::set(5, &cluster.validators[1..]);
    let start = |at| cluster.builder_for(at, &cluster.validators[..4]).then(next.clone());
    let mut nodes = Vec::from_iter((0..4).map(|at| start(at).start().unwrap()));
    ready(&nodes).await;
    advance(&nodes, 20).await;
    nodes.push(cluster.builder_in(4, next).slot(20).start().unwrap());
    ready(&nodes).await;
    let unknown = Root::from_bytes([1; 32]);
    let answer = nodes[4].header(unknown).await;
    assert!(matches!(answer, Err(Error::CatchingUp(_))), "{answer:?}");
    for slot in 21..130 {
        advance(&nodes, slot).await;
    }
    assert_eq!(header_of(&nodes[4], unknown).await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leaver_that_is_asked_for_a_certificate_denies_no_header() {
    let cluster = Cluster::new(5);
    let (nodes, next) = (cluster.start().await, Cluster::set(1, &cluster.validators[..4]));
    for node in &nodes {
        node.set_validators(next.clone()).await.unwrap();
    }
    for slot in 1..12 {
        advance(&nodes, slot).await;
        let block = certified(&nodes[slot as usize % 4], slot).await.header().id();
        let answer = nodes[4].certificate_of(block, Threshold::OneThird, Default::default()).await;
        assert!(!matches!(answer, Err(Error::NoHeader)), "slot {slot}");
    }
}

async fn wipe(cluster: &Cluster, node: &Node, slot: Slot) -> Node {
    node.shutdown().await;
    std::fs::remove_dir_all(cluster.data_dir(3)).unwrap();
    let node = cluster.builder(3).start().unwrap();
    node.advance_slot(slot).await.unwrap();
    node
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_rich_node_verifies_by_a_set_that_the_chain_has_outrun() {
    let mut cluster = Cluster::new(4);
    cluster.validators[3].stake *= 7;
    let nodes = cluster.start().await;
    let certificate = outrun(&cluster, &nodes).await;
    nodes[2].shutdown().await;
    let node = restart(&cluster, &nodes[3]).await;
    eventually(async || node.verify_certificate(certificate.clone()).await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_lacks_the_outrun_set_of_a_leaver_calls_nothing_missing() {
    let cluster = Cluster::new(4);
    let nodes = cluster.start().await;
    let leaver = Validator { key: key(4).public(), address: None, ..cluster.validators[0].clone() };
    let sets = [
        Cluster::set(5, &[&cluster.validators[..], &[leaver]].concat()),
        Cluster::set(20, &cluster.validators),
    ];
    for (node, set) in nodes.iter().flat_map(|node| sets.iter().map(move |set| (node, set))) {
        node.set_validators(set.clone()).await.unwrap();
    }
    for slot in 1..=150 {
        advance(&nodes, slot).await;
    }
    let node = wipe(&cluster, &nodes[3], 150).await;
    node.set_validators(sets[1].clone()).await.unwrap();
    node.ready().await.unwrap();
    let get = async || node.get(Root::from_bytes([1; 32]), Duration::from_millis(200)).await;
    assert!(matches!(get().await, Err(Error::CatchingUp(_))), "the leaver may have it");
    assert!(node.status().await.unwrap().store.fault.unwrap().contains("set of slot 5"));
    node.set_validators(sets[0].clone()).await.unwrap();
    eventually(async || matches!(get().await, Ok(Outcome::Missing))).await;
}

async fn give_410_sets(cluster: &Cluster, nodes: &[Node]) {
    for slot in 151..=560 {
        for node in nodes {
            node.set_validators(Cluster::set(slot, &cluster.validators)).await.unwrap();
        }
        advance(nodes, slot).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_owed_block_is_verified_however_many_have_followed() {
    let cluster = Cluster::new(4);
    let nodes = cluster.start().await;
    let certificate = outrun(&cluster, &nodes).await;
    give_410_sets(&cluster, &nodes).await;
    nodes[0].verify_certificate(certificate).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_node_verifies_by_no_stored_set_that_another_may_have_followed() {
    let cluster = Cluster::new(4);
    let nodes = cluster.start().await;
    let certificate = outrun(&cluster, &nodes).await;
    give_410_sets(&cluster, &nodes).await;
    // Its disk has the set of slot 0, and not that of slot 5.
    let node = wipe(&cluster, &nodes[3], 560).await;
    for slot in 151..=560 {
        node.set_validators(Cluster::set(slot, &cluster.validators)).await.unwrap();
    }
    node.shutdown().await;
    let last = Cluster::set(560, &cluster.validators);
    let node = cluster.builder_in(3, last).slot(560).start().unwrap();
    node.ready().await.unwrap();
    let verdict = node.verify_certificate(certificate).await;
    assert!(matches!(verdict, Err(Error::NoValidatorSet(10))), "{verdict:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_node_judges_no_header_of_an_outrun_set_that_its_peers_have_no_room_for() {
    let cluster = Cluster::new(4);
    let nodes = cluster.start().await;
    let header = *outrun(&cluster, &nodes).await.header();
    give_410_sets(&cluster, &nodes).await;
    let node = wipe(&cluster, &nodes[3], 560).await;
    for slot in 450..=560 {
        node.set_validators(Cluster::set(slot, &cluster.validators)).await.unwrap();
    }
    node.ready().await.unwrap();
    assert_eq!(header_of(&node, header.id().root).await, Some(header));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_node_takes_an_outrun_set_from_before_its_first() {
    let cluster = Cluster::new(4);
    let nodes = cluster.start().await;
    let certificate = outrun(&cluster, &nodes).await;
    nodes[3].shutdown().await;
    std::fs::remove_dir_all(cluster.data_dir(3)).unwrap();
    let set = |first_slot| Cluster::set(first_slot, &cluster.validators);
    let node = cluster.builder_in(3, set(20)).slot(150).start().unwrap();
    node.ready().await.unwrap();
    node.set_validators(set(5).taking(Turns::Listed(vec![1]))).await.unwrap();
    node.verify_certificate(certificate).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_behind_verifies_by_a_set_that_names_its_last_slot() {
    let cluster = Cluster::new(4);
    let nodes = cluster.start().await;
    let set = |first| Cluster::set(first, &cluster.validators).ending_with(first + 19);
    for node in &nodes {
        node.set_validators(set(5)).await.unwrap();
        node.set_validators(set(25)).await.unwrap();
    }
    advance(&nodes, 8).await;
    ready(&nodes).await;
    let certificate = certified(&nodes[0], 8).await;
    advance(&nodes[..3], 30).await;
    eventually(async || !nodes[3].status().await.unwrap().swarm.ready).await;
    nodes[3].verify_certificate(certificate).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_node_reads_the_set_of_a_block_that_a_longer_retention_still_owes() {
    let cluster = Cluster::new(4);
    let start = |at, retained, slot| {
        let builder = cluster.builder(at).then(Cluster::set(5, &cluster.validators));
        builder.retained_slots(retained).slot(slot).start().unwrap()
    };
    let mut nodes = [0, 1, 2, 3].map(|at| start(at, 1000, 1));
    ready(&nodes).await;
    let certificate = certified(&nodes[1], 1).await;
    let root = certificate.header().id().root;
    for (at, node) in nodes.iter_mut().enumerate() {
        eventually(async || node.custody(root).is_ok_and(|held| !held.is_empty())).await;
        node.shutdown().await;
        *node = start(at, 100, 1);
    }
    ready(&nodes).await;
    for slot in 2..=150 {
        advance(&nodes, slot).await;
    }
    nodes[3].shutdown().await;
    std::fs::remove_dir_all(cluster.data_dir(3)).unwrap();
    let node = start(3, 100, 150);
    node.advance_slot(150).await.unwrap();
    node.ready().await.unwrap();
    eventually(async || node.verify_certificate(certificate.clone()).await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_root_that_was_deleted_over_32_768_blocks_ago_is_expired_to_a_get_that_names_its_slot() {
    let cluster = Cluster::new(2);
    let start = |index| {
        let builder = cluster.builder(index).slot_duration(Duration::from_millis(50));
        builder.retained_slots(100).start().unwrap()
    };
    start(0).shutdown().await;
    let deleted = |serial: u64| *blake3::hash(&serial.to_le_bytes()).as_bytes();
    let ring = (1..=32_768u64).flat_map(|it| [&it.to_le_bytes()[..], &deleted(it)].concat());
    std::fs::write(cluster.data_dir(0).join("deleted"), Vec::from_iter(ring)).unwrap();
    let mut nodes = [start(0), start(1)];
    advance(&nodes, 100).await;
    ready(&nodes).await;
    let root = nodes[0].supply(block(0, 1000)).await.unwrap();
    let mut slot = 100;
    eventually(async || {
        slot += 1;
        advance(&nodes, slot).await;
        nodes[0].chunk(root, 0).await.is_ok_and(|chunk| chunk.is_none())
    })
    .await;
    nodes[0].shutdown().await;
    nodes[0] = start(0);
    advance(&nodes, slot).await;
    ready(&nodes).await;
    for (serial, named) in [1, 2, 0].into_iter().flat_map(|it| [(it, Some(0)), (it, None)]) {
        let (root, timeout, mut said) =
            (Root::from_bytes(deleted(serial)), Duration::from_millis(300), None);
        eventually(async || {
            said = match named {
                Some(slot) => nodes[0].get_of_slot(root, slot, timeout).await.ok(),
                None => nodes[0].get(root, timeout).await.ok(),
            };
            said.is_some()
        })
        .await;
        let outcome = if named.is_some() { Outcome::Expired } else { Outcome::Missing };
        assert_eq!(said, Some(outcome), "root {serial}");
    }
}

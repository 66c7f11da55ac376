//! A node judges by a validator set only if it knows that the set is its slot's.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use swell_node::*;

use crate::common::{Cluster, PATIENCE, advance, block, eventually, header_of, key, ready};

/// The cluster's validators, of which one has every turn.
fn led_by(cluster: &Cluster, first_slot: Slot, proposer: usize) -> ValidatorSet {
    Cluster::set(first_slot, &cluster.validators).taking(Turns::Listed(vec![proposer]))
}

async fn give(nodes: &[Node], set: &ValidatorSet) {
    for node in nodes {
        node.set_validators(set.clone()).await.unwrap();
    }
}

async fn certified(node: &Node, slot: Slot) -> AnyCertificate {
    let mut root = None;
    eventually(async || {
        root = node.publish(slot, block(1, 5000)).await.ok().map(|it| it.root());
        root.is_some()
    })
    .await;
    node.certificate(root.unwrap(), Threshold::OneThird, PATIENCE).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn an_emptied_node_judges_no_certificate_until_peers_have_named_its_set() {
    let cluster = Cluster::new(4);
    let (nodes, second) = (cluster.start().await, led_by(&cluster, 10, 1));
    give(&nodes, &second).await;
    advance(&nodes, 10).await;
    let certificate = certified(&nodes[1], 10).await;
    for node in nodes {
        node.shutdown().await;
    }
    std::fs::remove_dir_all(cluster.data_dir(3)).unwrap();
    let start = |index| cluster.builder(index).slot(10).start().unwrap();
    let emptied = start(3);
    let verdict = emptied.verify_certificate(certificate.clone()).await;
    assert!(matches!(verdict, Err(Error::CatchingUp(_))), "{verdict:?}");

    // The wait ends with one of the four still down.
    let _others = [1, 2].map(start);
    emptied.set_validators(second).await.unwrap();
    eventually(async || emptied.verify_certificate(certificate.clone()).await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_lacks_a_past_set_denies_nothing_of_its_slots_until_it_is_given() {
    for names_last_slots in [false, true] {
        let cluster = Cluster::new(4);
        let [first, missed, third] = [0, 1, 2].map(|nth| {
            let set = led_by(&cluster, 10 * nth, nth as usize);
            if names_last_slots { set.ending_with(10 * nth + 9) } else { set }
        });
        let start = |index| cluster.builder_in(index, first.clone()).start().unwrap();
        let mut nodes = Vec::from_iter((0..3).map(start));
        give(&nodes, &missed).await;
        advance(&nodes, 10).await;
        let certificate = certified(&nodes[1], 10).await;
        let root = certificate.header().id().root;
        give(&nodes, &third).await;
        advance(&nodes, 20).await;

        nodes.push(start(3));
        give(&nodes, &third).await;
        advance(&nodes, 20).await;
        ready(&nodes).await;
        let verdict = nodes[3].verify_certificate(certificate.clone()).await;
        assert!(verdict.as_ref().is_err_and(Error::is_transient), "{verdict:?}");
        assert!(!matches!(nodes[3].header(root).await, Ok(None)));
        let list = nodes[3].slot_blocks(10).await;
        assert!(list.is_err() || list.unwrap().unwrap().blocks.len() == 1);
        let fault = nodes[3].status().await.unwrap().store.fault;
        assert!(fault.unwrap().contains("slot 10"));

        give(&nodes, &missed).await;
        eventually(async || nodes[3].verify_certificate(certificate.clone()).await.is_ok()).await;
        eventually(async || matches!(nodes[3].header(root).await, Ok(Some(_)))).await;
        assert_eq!(header_of(&nodes[3], Root::from_bytes([7; 32])).await, None);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_validators_word_on_a_past_set_causes_no_doubt() {
    let cluster = Cluster::new(4);
    let start = |index| {
        let builder = cluster.builder(index).slot(20);
        let builder = if index == 0 { builder.then(led_by(&cluster, 10, 0)) } else { builder };
        builder.then(led_by(&cluster, 20, 1)).start().unwrap()
    };
    let nodes = Vec::from_iter((0..4).map(start));
    ready(&nodes).await;
    assert_eq!(header_of(&nodes[3], Root::from_bytes([7; 32])).await, None);
    assert_eq!(nodes[3].status().await.unwrap().store.fault, None);
}

/// Validator 0 has every turn. It notes the furthest slot that it is asked about.
#[derive(Debug, Default)]
struct Watched(AtomicU64);

impl Schedule for Watched {
    fn proposer(&self, slot: Slot) -> Option<usize> {
        self.0.fetch_max(slot, Relaxed);
        Some(0)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_lacks_its_computed_set_is_not_ready_until_it_is_given() {
    let cluster = Cluster::new(1);
    let computed = led_by(&cluster, 10, 0).taking(Turns::Computed(Arc::new(Watched::default())));
    let nodes = cluster.start().await;
    give(&nodes, &computed).await;
    for node in nodes {
        node.shutdown().await;
    }
    let nodes = cluster.start().await;
    advance(&nodes, 10).await;
    assert!(!nodes[0].status().await.unwrap().swarm.ready);
    give(&nodes, &computed).await;
    ready(&nodes).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_peer_or_client_has_a_computed_schedule_asked_about_a_far_slot() {
    const FAR: Slot = 1 << 50;
    let cluster = Cluster::new(2);
    let schedules = [0, 1].map(|_| Arc::new(Watched::default()));
    let nodes = [0, 1].map(|index| {
        let turns = Turns::Computed(schedules[index].clone());
        let set = led_by(&cluster, 0, 0).taking(turns).ending_with(2 * FAR);
        cluster.builder_in(index, set).start().unwrap()
    });
    ready(&nodes).await;
    nodes[0].advance_slot(FAR).await.unwrap();
    let commitment = swell_codec::encode(block(1, 5000)).unwrap().commitment();
    nodes[0].publish(FAR, block(1, 5000)).await.ok();
    nodes[1].get(commitment.root(), Duration::from_secs(2)).await.ok();
    nodes[1].slot_blocks(FAR).await.ok();
    let header = Header::sign(&swell_protocol::ChainId::named("test"), &key(0), FAR, commitment);
    let certificate = AnyCertificate::Receipts(Certificate::new(header, Vec::new()).into());
    assert!(nodes[1].verify_certificate(certificate).await.is_err());
    assert!(schedules[1].0.load(Relaxed) <= 10_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stored_certificate_that_a_late_set_has_made_void_is_not_given() {
    let cluster = Cluster::new(4);
    let nodes = cluster.start().await;
    advance(&nodes, 4).await;
    let mut events = nodes[0].events();
    let root = nodes[0].publish(4, block(1, 5000)).await.unwrap().root();
    crate::common::next_named(&mut events, "dispersed").await;
    let first = nodes[0].certificate(root, Threshold::OneThird, PATIENCE).await.unwrap();
    let AnyCertificate::Receipts(first) = first else { panic!("the set has no BLS keys") };
    // One signer leaves, and the other has over a third of the stake.
    let mut validators = cluster.validators.clone();
    validators.retain(|it| it.key != first.receipts[0].signer);
    validators.iter_mut().find(|it| it.key == first.receipts[1].signer).unwrap().stake = 2;
    give(&nodes, &Cluster::set(4, &validators).taking(Turns::Listed(vec![0]))).await;
    let second = nodes[0].certificate(root, Threshold::OneThird, PATIENCE).await.unwrap();
    let epoch = Cluster::set(4, &validators).taking(Turns::Listed(vec![0])).into_epoch(None);
    second.verify(&swell_protocol::ChainId::named("test"), &epoch).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chain_with_a_set_in_every_slot_is_never_refused_the_next() {
    for retained_slots in [None, Some(600)] {
        let cluster = Cluster::new(1);
        let set = |slot| led_by(&cluster, slot, 0).ending_with(slot);
        let builder = cluster.builder_in(0, set(0));
        let builder = retained_slots.into_iter().fold(builder, Builder::retained_slots);
        let nodes = [builder.start().unwrap()];
        advance(&nodes, 0).await;
        ready(&nodes).await;
        let mut events = nodes[0].events();
        nodes[0].publish(0, block(1, 5000)).await.unwrap();
        crate::common::next_named(&mut events, "custody").await;
        for slot in 1..700 {
            give(&nodes, &set(slot)).await;
            advance(&nodes, slot).await;
        }
        assert!(nodes[0].status().await.unwrap().roster.epochs.len() < 650);
    }
}

#[tokio::test]
async fn every_entry_that_passes_its_check_is_taken_in_a_set() {
    let cluster = Cluster::new(2);
    let (node, own) = (cluster.builder(0).start().unwrap(), &cluster.validators[0]);
    let mut passed = 0;
    for bytes in 255..265 {
        let (text, plain) = (|it: &str| Some(it.to_owned()), cluster.validators[1].clone());
        for entry in [
            Validator { region: text(&"r".repeat(bytes)), ..plain.clone() },
            Validator { address: text(&format!("127.0.0.1:{:0>1$}", 9, bytes - 10)), ..plain },
        ] {
            if entry.check().is_ok() {
                passed += 1;
                node.set_validators(Cluster::set(passed, &[own.clone(), entry])).await.unwrap();
            }
        }
    }
    assert_eq!(passed, 12);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_has_heard_of_a_later_set_doubts_its_own_though_a_witness_stops() {
    let cluster = Cluster::new(5);
    let (mut nodes, later) = (cluster.start().await, led_by(&cluster, 10, 0));
    give(&nodes[3..], &later).await;
    advance(&nodes, 10).await;
    let absent = Root::from_bytes([7; 32]);
    let is_in_doubt = |node: Node| async move {
        !node.status().await.unwrap().swarm.ready && node.header(absent).await.is_err()
    };
    let names_it = async || {
        nodes[0].status().await.unwrap().store.fault.is_some_and(|it| it.contains("slot 10"))
    };
    eventually(names_it).await;
    nodes.pop().unwrap().shutdown().await;
    // Each call waits 2 s for the set before it gives up, so they overlap.
    let mut calls = tokio::task::JoinSet::new();
    for _ in 0..80 {
        calls.spawn(is_in_doubt(nodes[0].clone()));
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(calls.join_all().await, [true; 80]);
    give(&nodes, &later).await;
    ready(&nodes).await;
    assert_eq!(header_of(&nodes[0], absent).await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_disk_does_not_stretch_its_first_set_over_expired_ones() {
    let cluster = Cluster::new(4);
    let (mut nodes, third) = (cluster.start().await, led_by(&cluster, 20, 2));
    give(&nodes, &led_by(&cluster, 10, 1)).await;
    advance(&nodes, 10).await;
    let certificate = certified(&nodes[1], 10).await;
    for (index, node) in nodes.drain(..).enumerate() {
        node.shutdown().await;
        std::fs::remove_dir_all(cluster.data_dir(index)).unwrap();
    }
    let start = |index| cluster.builder(index).then(third.clone()).slot(1000).start().unwrap();
    nodes.extend((0..4).map(start));
    ready(&nodes).await;
    let verdict = nodes[3].verify_certificate(certificate).await;
    assert!(matches!(verdict, Err(Error::NoValidatorSet(10))), "{verdict:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_disk_that_gets_the_next_set_first_takes_the_one_in_force() {
    let cluster = Cluster::new(4);
    let (nodes, in_force) = (cluster.start().await, led_by(&cluster, 10, 1));
    give(&nodes, &in_force).await;
    advance(&nodes, 10).await;
    for node in nodes {
        node.shutdown().await;
    }
    std::fs::remove_dir_all(cluster.data_dir(0)).unwrap();
    let node = cluster.builder(0).start().unwrap();
    node.set_validators(led_by(&cluster, 20, 2)).await.unwrap();
    let alone = node.set_validators(in_force.clone()).await.unwrap_err();
    assert!(alone.is_transient(), "{alone:?}");
    let peers_return = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        Vec::from_iter((1..4).map(|index| cluster.builder(index).slot(10).start().unwrap()))
    };
    let (answer, _peers) = tokio::join!(node.set_validators(in_force), peers_return);
    answer.unwrap();
}

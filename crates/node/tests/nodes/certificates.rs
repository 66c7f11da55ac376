//! Certificates that any node gathers on request.

use std::time::Duration;

use swell_node::*;

use crate::common::{Cluster, block, key, next_named, ready};

const PATIENCE: Duration = Duration::from_secs(30);

/// The first `size` of the cluster, who all propose in every slot.
fn set(cluster: &Cluster, size: usize, has_bls: bool) -> ValidatorSet {
    let mut set = Cluster::set(0, &cluster.validators[..size]).taking(Turns::ByStake);
    let keys = (0..size).filter(|_| has_bls).map(|it| (key(it).public(), key(it).bls().public()));
    set.roster = set.roster.with_bls_keys(keys).unwrap();
    set.with_proposers_per_slot(ProposersPerSlot::All)
}

fn start(cluster: &Cluster, set: &ValidatorSet, indexes: std::ops::Range<usize>) -> Vec<Node> {
    let follower = key(cluster.validators.len() - 1).public();
    let start =
        |index| cluster.builder_in(index, set.clone()).followers([follower]).start().unwrap();
    indexes.map(start).collect()
}

/// Has one node gather a certificate, and another verify its binary form.
async fn certify(asker: &Node, judge: &Node, root: Root, threshold: Threshold) -> AnyCertificate {
    let certificate = asker.certificate(root, threshold, PATIENCE).await.unwrap();
    let read = AnyCertificate::from_bytes(&certificate.to_bytes()).unwrap();
    let verified = judge.verify_certificate(read).await.unwrap();
    assert!(verified.root == root && verified.threshold >= threshold, "{verified:?}");
    certificate
}

#[tokio::test(flavor = "multi_thread")]
async fn proposers_other_validators_and_followers_all_get_certificates_in_the_sets_form() {
    for has_bls in [true, false] {
        let cluster = Cluster::new(5);
        let set = set(&cluster, 4, has_bls);
        let mut nodes = start(&cluster, &set, 0..4);
        let upstream = Upstream { key: key(2).public(), address: None };
        nodes.push(cluster.builder_in(4, set).follow([upstream]).start().unwrap());
        ready(&nodes).await;
        for (proposer, asker) in [(0, 0), (1, 3), (3, 4)] {
            let bytes = block(proposer as u8, 100_000);
            let root = nodes[proposer].publish(0, bytes).await.unwrap().root();
            for threshold in [Threshold::OneThird, Threshold::TwoThirds] {
                let certificate = certify(&nodes[asker], &nodes[1], root, threshold).await;
                assert_eq!(certificate.header().proposer, key(proposer).public());
                assert_eq!(matches!(certificate, AnyCertificate::Aggregate(_)), has_bls);
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_validators_that_run_sign_and_they_sign_after_a_restart_without_the_proposer() {
    let cluster = Cluster::new(4);
    let set = set(&cluster, 4, true);
    let nodes = start(&cluster, &set, 0..4);
    ready(&nodes).await;
    let mut events = Vec::from_iter(nodes.iter().map(Node::events));
    let root = nodes[0].publish(0, block(0, 100_000)).await.unwrap().root();
    for events in &mut events {
        next_named(events, "custody").await;
    }
    certify(&nodes[0], &nodes[0], root, Threshold::TwoThirds).await;
    for node in nodes {
        node.shutdown().await;
    }
    let mut nodes = start(&cluster, &set, 1..3);
    let short = nodes[0].certificate(root, Threshold::TwoThirds, Duration::from_secs(1)).await;
    assert!(short.is_err(), "{short:?}");
    nodes.extend(start(&cluster, &set, 3..4));
    certify(&nodes[0], &nodes[1], root, Threshold::TwoThirds).await;
}

#[tokio::test]
async fn a_chain_may_repeat_a_set_without_its_bls_keys_and_cannot_add_them() {
    for has_bls in [true, false] {
        let cluster = Cluster::new(2);
        let nodes = start(&cluster, &set(&cluster, 1, has_bls), 0..1);
        assert_eq!(nodes[0].set_validators(set(&cluster, 1, !has_bls)).await.is_ok(), has_bls);
        nodes[0].set_validators(set(&cluster, 1, has_bls)).await.unwrap();
    }
}

//! Validator sets that differ in a detail from those that were in use.

use swell_node::*;

use crate::common::{Cluster, PATIENCE, advance, block, eventually, key, ready};

#[tokio::test(flavor = "multi_thread")]
async fn an_aggregate_from_before_a_corrected_address_is_not_called_forged() {
    let cluster = Cluster::new(3);
    let start = async |validators: &[Validator]| {
        let mut set = Cluster::set(0, validators);
        let keys = (0..3).map(|it| (key(it).public(), key(it).bls().public()));
        set.roster = set.roster.with_bls_keys(keys).unwrap();
        let nodes = [0, 1, 2].map(|at| cluster.builder_in(at, set.clone()).start().unwrap());
        ready(&nodes).await;
        nodes
    };
    let nodes = start(&cluster.validators).await;
    let root = nodes[0].publish(0, block(1, 1000)).await.unwrap().root();
    let certificate = nodes[1].certificate(root, Threshold::TwoThirds, PATIENCE).await.unwrap();
    for node in nodes {
        node.shutdown().await;
    }

    let mut corrected = cluster.validators.clone();
    corrected[2].address = None;
    let nodes = start(&corrected).await;
    let verdict = nodes[1].verify_certificate(certificate.clone()).await;
    assert!(matches!(verdict, Err(Error::NoValidatorSet(0))), "{verdict:?}");
    let AnyCertificate::Aggregate(mut forged) = certificate else { panic!("it has BLS keys") };
    std::sync::Arc::make_mut(&mut forged).aggregate.set ^= 1;
    let verdict = nodes[1].verify_certificate(AnyCertificate::Aggregate(forged)).await;
    assert!(matches!(verdict, Err(Error::BadCertificate(_))), "{verdict:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_node_takes_a_bad_entry_only_in_the_set_that_its_peers_use() {
    let cluster = Cluster::new(4);
    let mut entries = cluster.validators.clone();
    entries.push(Validator { key: key(4).public(), stake: 0, ..entries[0].clone() });
    entries[4].address = Some("tcp://127.0.0.1:1".into());
    let in_use = Cluster::set(5, &entries);
    // Only a builder's newest set is checked.
    let later = [in_use.clone(), Cluster::set(900, &cluster.validators)];
    let nodes = [0, 1, 2, 3].map(|at| {
        let later = later.iter().filter(|_| at > 0).cloned();
        later.fold(cluster.builder(at), Builder::then).start().unwrap()
    });
    advance(&nodes, 5).await;
    eventually(async || nodes[0].status().await.unwrap().swarm.peer_rosters.outvoted).await;

    let typos =
        (0..=255).map(|byte| Validator { key: PublicKey([byte; 32]), ..entries[3].clone() });
    entries[3] = { typos }.find(|it| it.check().is_err()).unwrap();
    let refusal = nodes[0].set_validators(Cluster::set(5, &entries)).await;
    assert!(matches!(refusal, Err(Error::BadEpoch(_))), "{refusal:?}");
    nodes[0].set_validators(in_use).await.unwrap();
    ready(&nodes).await;
}

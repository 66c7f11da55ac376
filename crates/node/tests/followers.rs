//! Roster entries with no stake: they get every block, and their receipts count for nothing.

mod common;

use std::time::Duration;

use common::{Cluster, PATIENCE, block, key};
use swell_node::{Error, Outcome};

const STAKED: usize = 4;

#[tokio::test]
async fn followers_get_the_block_and_cannot_certify_it() {
    let mut cluster = Cluster::new(16);
    for follower in &mut cluster.validators[STAKED..] {
        follower.stake = 0;
    }
    let mut nodes = cluster.start().await;
    let publication = nodes[0].publish(0, block(0, 200_000)).await.unwrap();
    let certificate = publication.dispersed(PATIENCE).await.unwrap();
    let has_signed = |&index: &usize| {
        certificate.receipts.iter().any(|receipt| receipt.signer == key(index).public())
    };
    assert!((1..STAKED).filter(has_signed).count() >= 2, "over a third of the stake signs");

    for node in nodes.drain(1..STAKED) {
        node.shutdown().await;
    }
    for node in &nodes {
        node.advance_slot(16).await.unwrap();
    }
    let bytes = block(1, 200_000);
    let publication = nodes[0].publish(16, bytes.clone()).await.unwrap();
    let (root, k) = (publication.root(), publication.commitment.layout().k());
    for node in &nodes {
        assert!(node.get(root, PATIENCE).await.unwrap() == Outcome::Available(bytes.clone()));
        common::eventually(async || node.custody(root).unwrap().len() >= k).await;
    }
    let dispersal = publication.dispersed(Duration::from_secs(2)).await;
    assert!(matches!(dispersal, Err(Error::NotDispersed)), "{dispersal:?}");
}

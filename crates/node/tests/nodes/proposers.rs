//! Validator sets with several proposers in a slot.

use std::time::Duration;

use swell_node::*;

use crate::common::{Cluster, block, eventually, key, ready};

const PATIENCE: Duration = Duration::from_secs(20);

async fn start(cluster: &Cluster, turns: Turns, per_slot: &str) -> Vec<Node> {
    let set = Cluster::set(0, &cluster.validators).taking(turns);
    let set = set.with_proposers_per_slot(per_slot.parse().unwrap());
    let start = |index| cluster.builder_in(index, set.clone()).start().unwrap();
    let nodes = Vec::from_iter((0..cluster.validators.len()).map(start));
    ready(&nodes).await;
    nodes
}

#[tokio::test(flavor = "multi_thread")]
async fn everybody_publishes_in_one_slot_and_every_node_lists_the_same_blocks() {
    let nodes = start(&Cluster::new(4), Turns::ByStake, "all").await;
    // Two of the proposers publish the same bytes.
    let blocks = [0, 1, 2, 2].map(|seed| block(seed, 30_000));
    let mut expected = Vec::new();
    for (index, (node, bytes)) in nodes.iter().zip(&blocks).enumerate() {
        let publication = node.publish(0, bytes.clone()).await.unwrap();
        expected.push((key(index).public(), publication.root(), BlockState::Available));
        let epoch = publication.epoch.clone();
        let certificate = publication.dispersed(PATIENCE).await.unwrap();
        assert_eq!(certificate.header.proposer, key(index).public());
        certificate.verify(&ChainId::named("test"), &epoch).unwrap();
    }
    expected.sort_by_key(|&(proposer, ..)| proposer);
    for node in &nodes {
        eventually(async || {
            let Ok(Some(listed)) = node.slot_blocks(0).await else { return false };
            assert!(listed.proposers.len() == 4 && listed.blocks.iter().all(|it| !it.equivocated));
            listed.blocks.iter().map(|it| (it.proposer, it.root, it.state)).eq(expected.clone())
        })
        .await;
    }
    let again = nodes[0].publish(0, block(9, 100)).await;
    assert!(matches!(again, Err(Error::Refused(PublishError::AlreadySigned(0, _)))));
    let ahead = nodes[0].ahead(1, vec![block(9, 100)]).await;
    assert!(matches!(ahead, Err(Error::NotAhead(AheadError::SeveralProposers(1)))));
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_proposers_that_the_chain_has_named_may_publish() {
    let nodes = start(&Cluster::new(4), Turns::Told, "2").await;
    for node in &nodes {
        node.set_proposer(0, key(1).public()).await.unwrap();
        node.set_proposer(0, key(2).public()).await.unwrap();
        let third = node.set_proposer(0, key(3).public()).await;
        assert!(matches!(third, Err(Error::NotProposer(ProposerError::Taken(0)))));
    }
    for index in [1, 2] {
        let bytes = block(index as u8, 30_000);
        let root = nodes[index].publish(0, bytes.clone()).await.unwrap().root();
        assert_eq!(nodes[0].get(root, PATIENCE).await.unwrap(), Outcome::Available(bytes));
    }
    let refused = nodes[3].publish(0, block(3, 100)).await;
    assert!(matches!(refused, Err(Error::Refused(PublishError::OutOfTurn(0)))));
}

#[tokio::test(flavor = "multi_thread")]
async fn streams_of_one_slot_are_read_by_their_proposers() {
    let cluster = Cluster::new(3);
    let nodes = start(&cluster, Turns::ByStake, "all").await;
    let unnamed = nodes[2].read_stream(0, None).next().await;
    assert!(matches!(unnamed, Err(Error::NotProposer(ProposerError::Several(0)))));
    for (index, node) in nodes.iter().enumerate() {
        let bytes = block(index as u8, 600_000);
        let mut reader = nodes[2].read_stream(0, Some(key(index).public()));
        let mut writer = node.open_stream(0).await.unwrap();
        writer.write(&bytes).unwrap();
        let root = writer.finish().await.unwrap().root();
        let mut read = Vec::new();
        while let StreamPart::Slice(slice) = reader.next().await.unwrap() {
            read.extend_from_slice(&slice);
        }
        assert!(read == bytes);
        let end = StreamEnd::Available { root, block_bytes: 600_000 };
        assert_eq!(reader.next().await.unwrap(), StreamPart::End(end));
    }
}

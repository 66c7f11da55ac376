//! A restarted node recalls the proposers that the chain had named for earlier slots.

use swell_node::*;

use crate::common::{Cluster, PATIENCE, advance, block, eventually, key, ready};

fn start(cluster: &Cluster, index: usize) -> Node {
    let set = Cluster::set(0, &cluster.validators).taking(Turns::Told);
    cluster.builder_in(index, set).rounds_per_height(1000.try_into().unwrap()).start().unwrap()
}

async fn name(nodes: &[Node], slot: Slot, proposer: usize) {
    for node in nodes {
        node.set_proposer(slot, key(proposer).public()).await.unwrap();
    }
}

async fn restart(cluster: &Cluster, nodes: &mut [Node], index: usize, slot: Slot) {
    eventually(async || cluster.data_dir(index).join("proposers").exists()).await;
    nodes[index].shutdown().await;
    nodes[index] = start(cluster, index);
    nodes[index].advance_slot(slot).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn peers_that_restart_in_a_later_round_sign_for_an_earlier_rounds_block() {
    let cluster = Cluster::new(4);
    let mut nodes = [0, 1, 2, 3].map(|index| start(&cluster, index));
    advance(&nodes, 1000).await;
    name(&nodes, 1000, 0).await;
    ready(&nodes).await;
    // The second restart shows that the names are handed on.
    for (slot, index) in [1001, 1002].into_iter().flat_map(|slot| (1..4).map(move |it| (slot, it)))
    {
        restart(&cluster, &mut nodes, index, slot).await;
        name(&nodes[index..=index], slot, 1).await;
    }
    ready(&nodes).await;
    let publication = nodes[0].publish(1000, block(0, 100_000)).await.unwrap();
    publication.dispersed(PATIENCE).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restart_can_still_correct_the_names_of_the_current_round_and_later_ones() {
    let cluster = Cluster::new(2);
    let mut nodes = [start(&cluster, 0)];
    advance(&nodes, 1001).await;
    for slot in 1000..=1002 {
        name(&nodes, slot, 0).await;
    }
    restart(&cluster, &mut nodes, 0, 1001).await;
    name(&nodes, 1001, 1).await;
    name(&nodes, 1002, 1).await;
    let refusal = nodes[0].set_proposer(1000, key(1).public()).await.unwrap_err();
    assert!(matches!(refusal, Error::NotProposer(ProposerError::Taken(1000))), "{refusal:?}");
}

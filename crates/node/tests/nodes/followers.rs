//! Nodes that get every block and count for nothing: followers, and roster entries with no stake.

use std::time::Duration;

use crate::common::{
    Cluster, PATIENCE, advance, assert_everywhere, block, eventually, key, ready, so_far,
};
use swell_node::{BadFollowing, Builder, Error, Outcome, StartError, Upstream};

const STAKED: usize = 4;

#[tokio::test]
async fn members_without_stake_get_the_block_and_cannot_certify_it() {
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
        crate::common::eventually(async || so_far(node.custody(root)).len() >= k).await;
    }
    let dispersal = publication.dispersed(Duration::from_secs(2)).await;
    assert!(matches!(dispersal, Err(Error::NotDispersed)), "{dispersal:?}");
}

/// Its first four are validators.
fn node(cluster: &Cluster, index: usize, upstreams: &[usize]) -> Builder {
    let upstream = |&at: &usize| Upstream {
        key: key(at).public(),
        address: cluster.validators[at].address.clone().filter(|_| at >= STAKED),
    };
    cluster.builder_for(index, &cluster.validators[..STAKED]).follow(upstreams.iter().map(upstream))
}

#[tokio::test]
async fn followers_get_live_and_old_blocks_from_validators_and_from_each_other() {
    let cluster = Cluster::new(6);
    let start = |index, upstreams: &[usize], follower: usize| {
        node(&cluster, index, upstreams).followers([key(follower).public()]).start().unwrap()
    };
    let mut nodes: Vec<_> = (0..STAKED).map(|index| start(index, &[], 4)).collect();
    nodes.push(start(4, &[1, 2, 3], 5));
    ready(&nodes).await;
    let mut events = nodes[4].events();
    let old = block(0, 2_000_000);
    let old_root = nodes[0].publish(0, old.clone()).await.unwrap().root();
    crate::common::next_named(&mut events, "available").await;
    assert_everywhere(&nodes, old_root, &old).await;
    assert!(matches!(nodes[4].publish(0, "a block").await, Err(Error::Refused(_))));
    let has_its_key = nodes[4].set_validators(Cluster::set(50, &cluster.validators)).await;
    assert!(matches!(has_its_key, Err(Error::BadFollowing(BadFollowing::InRoster))));

    eventually(async || !so_far(nodes[4].custody(old_root)).is_empty()).await;
    nodes.pop().unwrap().shutdown().await;
    // A quorum stays, and of the follower's upstreams only one.
    drop(nodes.pop());
    nodes.extend([start(4, &[1, 3], 5), start(5, &[4], 0)]);
    advance(&nodes, 20).await;
    ready(&nodes[3..]).await;
    let new = block(1, 500_000);
    let new_root = nodes[0].publish(20, new.clone()).await.unwrap().root();
    assert_everywhere(&nodes[4..], new_root, &new).await;
    assert_everywhere(&nodes[4..], old_root, &old).await;
    let status = nodes[1].status().await.unwrap().swarm;
    assert!(status.followers == 1 && status.peers.iter().all(|it| it.key != key(4).public()));
}

#[tokio::test]
async fn a_follower_is_ready_only_with_the_blocks_that_its_disk_lacked() {
    let cluster = Cluster::new(STAKED + 2);
    let start = |index| node(&cluster, index, &[]).other_followers(1).start().unwrap();
    let nodes = Vec::from_iter((0..STAKED).map(start));
    ready(&nodes).await;
    let root = nodes[0].publish(0, block(0, 1_000_000)).await.unwrap().root();
    eventually(async || !so_far(nodes[1].custody(root)).is_empty()).await;

    // The second one's only upstream lacks the block too at first.
    let first = node(&cluster, STAKED, &[1, 2]).other_followers(1).start().unwrap();
    let second = node(&cluster, STAKED + 1, &[STAKED]).start().unwrap();
    let check = async |follower| {
        ready(std::slice::from_ref(follower)).await;
        assert!(!follower.custody(root).unwrap().is_empty());
    };
    tokio::join!(check(&first), check(&second));
}

#[tokio::test]
async fn a_node_serves_the_followers_that_it_lists_and_only_so_many_others() {
    let cluster = Cluster::new(7);
    let upstream = node(&cluster, 0, &[]).followers([key(4).public()]).other_followers(1);
    let upstream = upstream.start().unwrap();
    let _peers = [1, 2, 3].map(|index| node(&cluster, index, &[]).start().unwrap());
    let follow = |index| node(&cluster, index, &[0]).start().unwrap();
    let first = follow(5);
    ready(std::slice::from_ref(&first)).await;
    let second = follow(6);
    let refused = async || upstream.status().await.unwrap().counters.transport.dropped.stranger;
    eventually(async || refused().await > 0).await;
    let listed = follow(4);
    ready(std::slice::from_ref(&listed)).await;
    assert!(!second.status().await.unwrap().swarm.ready);
    first.shutdown().await;
    ready(&[second, listed]).await;
}

#[test]
fn upstreams_that_cannot_work_are_refused() {
    let cluster = Cluster::new(6);
    let problem = |builder: Builder| match builder.start() {
        Err(StartError::Following(problem)) => problem,
        _ => panic!("it started, or failed otherwise"),
    };
    assert_eq!(problem(node(&cluster, 0, &[1])), BadFollowing::InRoster);
    assert_eq!(problem(node(&cluster, 4, &[1, 1])), BadFollowing::Upstreams);
    assert_eq!(problem(node(&cluster, 4, &[4])), BadFollowing::Upstreams);
    assert_eq!(problem(node(&cluster, 0, &[]).other_followers(9999)), BadFollowing::Followers);
    let lost = key(5).public();
    assert_eq!(format!("{lost}@host").parse::<Upstream>(), Err(BadFollowing::Syntax));
}

#[tokio::test]
async fn a_follower_starts_without_an_upstreams_address_and_finds_it_in_a_later_set() {
    let cluster = Cluster::new(3);
    let later = Cluster::set(10, &cluster.validators[..2]);
    let builder = |index| cluster.builder_for(index, &cluster.validators[..1]);
    let _upstream = builder(1).then(later.clone()).followers([key(2).public()]).start().unwrap();
    let follower = builder(2).follow(key(1).public().to_string().parse()).start().unwrap();
    follower.set_validators(later).await.unwrap();
    let is_linked = async || follower.status().await.unwrap().swarm.upstreams[0].rtt_ms.is_some();
    eventually(is_linked).await;
}

#[tokio::test]
async fn a_joiner_is_not_given_a_followers_seat() {
    let cluster = Cluster::new(STAKED + 1);
    let start = |index| node(&cluster, index, &[]).other_followers(8).start().unwrap();
    let mut nodes = Vec::from_iter((0..STAKED).map(start));
    ready(&nodes).await;
    let next = Cluster::set(100, &cluster.validators);
    let joiner = node(&cluster, STAKED, &[]).then(next.clone()).start().unwrap();
    let is_refused = async |node: &swell_node::Node| {
        let status = node.status().await.unwrap();
        assert_eq!(status.swarm.followers, 0);
        status.counters.transport.dropped.stranger > 1
    };
    eventually(async || {
        is_refused(&nodes[0]).await | is_refused(&nodes[1]).await | is_refused(&nodes[2]).await
    })
    .await;
    assert!(!joiner.status().await.unwrap().swarm.ready);
    for node in &nodes {
        node.set_validators(next.clone()).await.unwrap();
    }
    nodes.push(joiner);
    ready(&nodes).await;
}

#[tokio::test]
async fn a_follower_whose_key_is_in_a_coming_set_is_still_served() {
    let cluster = Cluster::new(STAKED + 1);
    let next = Cluster::set(100, &cluster.validators);
    let start =
        |index| node(&cluster, index, &[]).followers([key(STAKED).public()]).start().unwrap();
    let mut nodes = Vec::from_iter((0..STAKED).map(start));
    nodes.push(node(&cluster, STAKED, &[1, 2]).start().unwrap());
    ready(&nodes).await;
    for node in &nodes[..STAKED] {
        node.set_validators(next.clone()).await.unwrap();
    }
    for slot in [0, 4] {
        advance(&nodes, slot).await;
        let bytes = block(slot as u8, 200_000);
        let root = nodes[0].publish(slot, bytes.clone()).await.unwrap().root();
        assert_everywhere(&nodes, root, &bytes).await;
        nodes.pop().unwrap().shutdown().await;
        nodes.push(node(&cluster, STAKED, &[1, 2]).start().unwrap());
    }
}

#[tokio::test]
async fn a_restarted_follower_reports_a_missed_slot_of_bytes_that_it_has_saved() {
    let cluster = Cluster::new(5);
    let start =
        |index, upstreams: &[usize]| node(&cluster, index, upstreams).followers([key(4).public()]);
    let mut nodes = Vec::from_iter((0..STAKED).map(|index| start(index, &[]).start().unwrap()));
    nodes.push(start(4, &[1]).start().unwrap());
    ready(&nodes).await;
    let root = nodes[0].publish(0, block(0, 1000)).await.unwrap().root();
    eventually(async || nodes[4].custody(root).is_ok_and(|chunks| !chunks.is_empty())).await;
    nodes.pop().unwrap().shutdown().await;
    advance(&nodes, 4).await;
    nodes[0].publish(4, block(0, 1000)).await.unwrap().dispersed(PATIENCE).await.unwrap();
    advance(&nodes, 20).await;
    let follower = start(4, &[1]).slot(20).start().unwrap();
    let mut events = follower.events();
    while !matches!(
        crate::common::next_named(&mut events, "available").await,
        swell_node::Event::Available { slot: 4, .. }
    ) {}
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_gets_an_unnamed_block_while_an_upstream_of_its_follower_is_down() {
    let cluster = Cluster::new(STAKED + 1);
    let set = Cluster::set(0, &cluster.validators[..STAKED]).taking(swell_node::Turns::Told);
    let start = |at| cluster.builder_in(at, set.clone()).other_followers(1).start().unwrap();
    let mut nodes = Vec::from_iter((0..STAKED).map(start));
    advance(&nodes, 1).await;
    for node in &nodes {
        node.set_proposer(1, key(0).public()).await.unwrap();
    }
    ready(&nodes).await;
    let publication = nodes[0].publish(1, block(1, 1000)).await.unwrap();
    assert_everywhere(&nodes, publication.root(), &block(1, 1000)).await;
    publication.dispersed(PATIENCE).await.unwrap();
    advance(&nodes, 20).await;
    nodes.pop().unwrap().shutdown().await;
    let upstreams = (1..STAKED).map(|at| Upstream { key: key(at).public(), address: None });
    let follower =
        cluster.builder_in(STAKED, set.clone()).follow(upstreams).slot(20).start().unwrap();
    follower.ready().await.unwrap();
    let mut reader = follower.read_stream(1, None);
    let part = tokio::time::timeout(4 * PATIENCE, reader.next()).await.unwrap().unwrap();
    assert!(matches!(part, swell_node::StreamPart::Slice(_)), "{part:?}");
}

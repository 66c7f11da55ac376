//! What a chain sees of real nodes on loopback.

mod epochs;
mod feed;
mod items;

use std::sync::Arc;
use std::time::Duration;

use crate::common::{
    Cluster, MAX_BLOCK_BYTES, PATIENCE, advance, assert_everywhere, block, eventually, key,
    next_named, ready,
};
use swell_codec::{Encoded, Evidence};
use swell_node::{Error, Event, Node, Outcome, PublishError, RosterFile, StartError};
use swell_protocol::live::Input::Publish;
use swell_protocol::wire::Packet;
use swell_protocol::{ChainId, Engine, Input, Output, PeerId, Swarm, Time};

#[tokio::test]
async fn blocks_of_any_size_reach_every_node() {
    let nodes = Cluster::new(7).start().await;
    for (slot, bytes) in [0, 1, 100_000, MAX_BLOCK_BYTES as usize].into_iter().enumerate() {
        advance(&nodes, slot as u64).await;
        let block = block(slot as u8, bytes);
        let root = nodes[slot].publish(slot as u64, block.clone()).await.unwrap().root();
        assert_everywhere(&nodes, root, &block).await;
    }
}

#[tokio::test]
async fn a_root_may_be_asked_for_before_it_exists_and_missing_is_not_final() {
    let nodes = Cluster::new(3).start().await;
    let block = block(1, 50_000);
    let root = swell_codec::encode(block.clone()).unwrap().commitment().root();
    // A busy machine may need more than the grace, and then the node says so.
    eventually(async || match nodes[1].get(root, Duration::from_millis(50)).await {
        Err(Error::Unresponsive) => false,
        outcome => {
            assert_eq!(outcome.unwrap(), Outcome::Missing);
            true
        }
    })
    .await;
    let (early, published) =
        tokio::join!(nodes[1].get(root, PATIENCE), nodes[0].publish(0, block.clone()));
    assert_eq!(published.unwrap().root(), root);
    assert_eq!(early.unwrap(), Outcome::Available(block));
}

#[tokio::test]
async fn a_dispersed_block_outlives_its_proposer_and_a_restart_of_everyone_else() {
    let cluster = Cluster::new(5);
    let nodes = cluster.start().await;
    let block = block(2, 400_000);
    let publication = nodes[0].publish(0, block.clone()).await.unwrap();
    let root = publication.root();
    let certificate = publication.dispersed(PATIENCE).await.unwrap();
    let roster = RosterFile {
        public: false,
        chain: "test".into(),
        genesis_unix_ms: None,
        slot_ms: 6000,
        rounds_per_height: None,
        retained_slots: None,
        max_block_bytes: MAX_BLOCK_BYTES,
        epochs: vec![swell_node::EpochFile {
            slots_per_turn: None,
            told_proposers: false,
            proposers_per_slot: Default::default(),
            last_slot: None,
            first_slot: 0,
            seed: [1; 32],
            schedule: Some(vec![0, 1, 2, 3, 4]),
            validators: cluster.validators.clone().into(),
        }],
    };
    certificate.verify(&ChainId::named("test"), &roster.epoch_at(0).unwrap()).unwrap();
    for node in &nodes {
        node.shutdown().await;
    }

    let restart = |index| cluster.builder(index).start().unwrap();
    let nodes: Vec<_> = (1..5).map(restart).collect();
    for receipt in &certificate.receipts {
        let signer = &nodes[(1..5).position(|i| key(i).public() == receipt.signer).unwrap()];
        assert!(receipt.chunks.difference(&signer.custody(root).unwrap()).is_empty());
        let index = receipt.chunks.iter().next().unwrap();
        let (commitment, chunk) = signer.chunk(root, index).await.unwrap().unwrap();
        assert_eq!((commitment.root(), chunk.index()), (root, index));
    }
    assert_everywhere(&nodes, root, &block).await;
}

#[tokio::test]
async fn a_proposer_with_two_thirds_of_the_stake_is_told_at_once_and_its_block_goes_out() {
    let mut cluster = Cluster::new(3);
    for (validator, stake) in cluster.validators.iter_mut().zip([4, 1, 1]) {
        validator.stake = stake;
    }
    let nodes = cluster.start().await;
    let publication = nodes[0].publish(0, block(3, 1000)).await.unwrap();
    let root = publication.root();
    let dispersal = publication.dispersed(PATIENCE).await;
    assert!(matches!(dispersal, Err(Error::CannotDisperse { others: 2, total: 6 })));
    assert_everywhere(&nodes, root, &block(3, 1000)).await;
}

#[tokio::test]
async fn dispersal_fails_clearly_when_nobody_is_left_to_take_custody() {
    let nodes = Cluster::new(3).start().await;
    nodes[1].shutdown().await;
    nodes[2].shutdown().await;
    eventually(async || nodes[0].status().await.unwrap().connections == 0).await;
    let publication = nodes[0].publish(0, block(3, 1000)).await.unwrap();
    let dispersal = publication.dispersed(Duration::from_millis(200)).await;
    assert!(matches!(dispersal, Err(Error::NotDispersed)));
    assert!(matches!(nodes[1].status().await, Err(Error::Stopped)));
    assert_eq!(nodes[1].events().next().await, None);
}

#[tokio::test]
async fn a_slot_gets_one_block_even_across_a_restart() {
    let cluster = Cluster::new(2);
    let mut nodes = cluster.start().await;
    let refusal = |result: Result<_, Error>| result.map(drop).unwrap_err();
    assert!(matches!(
        refusal(nodes[1].publish(0, "mine").await),
        Error::Refused(PublishError::OutOfTurn(0))
    ));
    assert!(matches!(
        refusal(nodes[0].publish(0, block(0, MAX_BLOCK_BYTES as usize + 1)).await),
        Error::Refused(PublishError::TooLarge { .. })
    ));
    let root = nodes[0].publish(0, "one").await.unwrap().root();
    for _ in 0..2 {
        let message = refusal(nodes[0].publish(0, "another").await).to_string();
        assert!(message.contains(&format!("already has the block {root}")), "{message}");
        let again = nodes[0].publish(0, "one").await.unwrap();
        assert_eq!(again.root(), root);
        again.dispersed(PATIENCE).await.unwrap();

        nodes[0].shutdown().await;
        nodes[0] = cluster.builder(0).start().unwrap();
        ready(&nodes).await;
    }
}

#[tokio::test]
async fn a_slot_gets_one_block_even_if_the_disk_is_lost_and_the_slot_is_told_late() {
    let cluster = Cluster::new(4);
    let mut nodes = cluster.start().await;
    advance(&nodes, 8).await;
    let publication = nodes[0].publish(8, "one").await.unwrap();
    let root = publication.root();
    publication.dispersed(PATIENCE).await.unwrap();

    nodes[0].shutdown().await;
    std::fs::remove_dir_all(cluster.data_dir(0)).unwrap();
    nodes[0] = cluster.builder(0).start().unwrap();
    // Its peers have told it of the block, which is far ahead of its slot.
    eventually(async || {
        let status = nodes[0].status().await.unwrap();
        status.counters.dropped["future_header"] > 0 && status.swarm.peer_rosters.heard == 3
    })
    .await;
    let behind = nodes[0].publish(0, "zero").await.map(drop).unwrap_err().to_string();
    assert!(behind.contains("not yet caught up"), "{behind}");
    // With nobody left to ask, the refusals below rest on what it remembers.
    for peer in &nodes[1..] {
        peer.shutdown().await;
    }
    advance(&nodes[..1], 8).await;
    for _ in 0..2 {
        let message = nodes[0].publish(8, "another").await.map(drop).unwrap_err().to_string();
        assert!(message.contains(&format!("already has the block {root}")), "{message}");
    }
    assert_eq!(nodes[0].publish(8, "one").await.unwrap().root(), root);
}

#[tokio::test]
async fn two_nodes_cannot_share_a_data_directory() {
    let cluster = Cluster::new(1);
    let first = cluster.builder(0).start().unwrap();
    assert!(matches!(cluster.builder(0).start(), Err(StartError::Store { .. })));
    drop(first);
    eventually(async || cluster.builder(0).start().is_ok()).await;
}

#[tokio::test]
async fn events_tell_a_blocks_story_and_a_slow_reader_what_it_missed() {
    let nodes = Cluster::new(3).start().await;
    let mut events = nodes[1].events();
    let root = nodes[0].publish(0, block(4, 200_000)).await.unwrap().root();
    let announced = next_named(&mut events, "announced").await;
    let proposer = key(0).public();
    assert_eq!(announced, Event::Announced { slot: 0, root, block_bytes: 200_000, proposer });
    let Event::Available { first_chunk_ms, verdict_ms, .. } =
        next_named(&mut events, "available").await
    else {
        unreachable!()
    };
    assert!(first_chunk_ms <= verdict_ms);

    let alone = Cluster::new(1).start().await;
    let mut unread = alone[0].events();
    for slot in 0..1100 {
        alone[0].advance_slot(slot).await.unwrap();
        alone[0].publish(slot, slot.to_string()).await.unwrap();
    }
    assert!(matches!(unread.next().await, Some(Event::Lagged { missed: 1.. })));
}

#[tokio::test]
async fn names_both_families_and_a_node_that_only_dials_out_work_together() {
    let mut places = vec![("127.0.0.1:0", Some("localhost")); 3];
    places.push(("0.0.0.0:0", None));
    // Some hosts have no IPv6 at all.
    if std::net::UdpSocket::bind("[::1]:0").is_ok() {
        places.push(("[::]:0", Some("127.0.0.1")));
        let nodes = Cluster::at(&[("[::1]:0", Some("[::1]")), ("[::]:0", Some("[::1]"))]);
        let (nodes, block) = (nodes.start().await, block(7, 100_000));
        let root = nodes[0].publish(0, block.clone()).await.unwrap().root();
        assert_everywhere(&nodes, root, &block).await;
    }
    let cluster = Cluster::at(&places);
    let (nodes, block) = (cluster.start().await, block(8, 100_000));
    let root = nodes[0].publish(0, block.clone()).await.unwrap().root();
    assert_everywhere(&nodes, root, &block).await;
}

#[tokio::test]
async fn slots_can_follow_the_clock() {
    let cluster = Cluster::new(1);
    let builder = cluster.builder(0).slot_duration(Duration::from_millis(50));
    let node = builder.genesis_unix_ms(swell_node::unix_ms() - 5000).start().unwrap();
    let slot = node.status().await.unwrap().swarm.slot;
    assert!(slot >= 100);
    eventually(async || node.status().await.unwrap().swarm.slot > slot).await;
    assert!(matches!(node.advance_slot(1_000_000).await, Err(Error::SlotsFollowClock)));
}

#[tokio::test]
async fn the_bytes_by_purpose_add_up_to_the_sockets_even_for_tiny_blocks() {
    let nodes = Cluster::new(4).start().await;
    for slot in 0..200 {
        advance(&nodes, slot).await;
        let bytes = block(slot as u8, 300);
        let root = nodes[slot as usize % 4].publish(slot, bytes.clone()).await.unwrap().root();
        assert_everywhere(&nodes, root, &bytes).await;
    }
    for node in &nodes {
        let status = node.status().await.unwrap();
        let (counted, sent) = (
            status.counters.sent_bytes.values().sum::<u64>(),
            status.counters.transport.sent_bytes,
        );
        assert!(counted.abs_diff(sent) < sent / 100, "{counted} counted, and {sent} sent");
    }
}

#[tokio::test]
async fn a_node_rejoins_when_its_clock_is_put_right() {
    let (cluster, clock, hour_ms) = (Cluster::new(4), swell_node::Clock::default(), 3_600_000);
    let start = |index| {
        let builder = cluster.builder(index).slot_duration(Duration::from_millis(hour_ms));
        let builder = builder.genesis_unix_ms(swell_node::unix_ms() - hour_ms / 2);
        if index == 1 { builder.clock(clock.clone()) } else { builder }.start().unwrap()
    };
    let nodes: Vec<_> = (0..4).map(start).collect();
    ready(&nodes).await;
    let before = block(0, 100_000);
    let root = nodes[0].publish(0, before.clone()).await.unwrap().root();
    assert_everywhere(&nodes, root, &before).await;

    for slot in [1000, 0] {
        clock.set_skew_ms((slot * hour_ms) as i64);
        eventually(async || nodes[1].status().await.unwrap().swarm.slot == slot).await;
    }
    ready(&nodes).await;
    assert_everywhere(&nodes, root, &before).await;
    let after = block(1, 100_000);
    let root = nodes[1].publish(1, after.clone()).await.unwrap().root();
    assert_everywhere(&nodes, root, &after).await;
}

#[tokio::test]
async fn custody_and_the_epoch_outlast_clocks_that_leap_together_and_a_restart() {
    const HOUR_MS: u64 = 3_600_000;
    let (cluster, clock) = (Cluster::new(4), swell_node::Clock::default());
    let genesis = swell_node::unix_ms() - HOUR_MS / 2;
    let start = |index| {
        let builder = cluster.builder(index).slot_duration(Duration::from_millis(HOUR_MS));
        let builder = builder.then(Cluster::set(10, &cluster.validators));
        builder.genesis_unix_ms(genesis).clock(clock.clone()).start().unwrap()
    };
    let show = async |nodes: &[Node], slot: u64| {
        clock.set_skew_ms((slot * HOUR_MS) as i64);
        for node in nodes {
            eventually(async || node.status().await.unwrap().swarm.slot == slot).await;
        }
    };
    let mut nodes: Vec<_> = (0..4).map(start).collect();
    ready(&nodes).await;
    let (bytes, mut events) = (block(0, 100_000), nodes[1].events());
    let root = nodes[0].publish(0, bytes.clone()).await.unwrap().root();
    let Event::Custody { receipt, .. } = next_named(&mut events, "custody").await else { panic!() };

    // The false future has signed blocks too, and a node that boots into it.
    show(&nodes, 1001).await;
    ready(&nodes).await;
    let early = nodes[1].publish(1001, block(1, 1000)).await.unwrap();
    early.dispersed(PATIENCE).await.unwrap();
    for node in nodes.drain(..) {
        node.shutdown().await;
    }
    let alone = [start(1)];
    show(&alone, 1002).await;
    for index in receipt.chunks.iter() {
        assert!(alone[0].chunk(root, index).await.unwrap().is_some(), "it is served meanwhile");
    }

    show(&alone, 1).await;
    assert_eq!(alone[0].status().await.unwrap().swarm.epoch, 0);
    assert!(receipt.chunks.difference(&alone[0].custody(root).unwrap()).is_empty());
    for index in receipt.chunks.iter() {
        assert!(alone[0].chunk(root, index).await.unwrap().is_some());
    }

    nodes.extend(alone.into_iter().chain([0, 2, 3].map(start)));
    ready(&nodes).await;
    let root = nodes[0].publish(1, bytes.clone()).await.unwrap().root();
    assert_everywhere(&nodes, root, &bytes).await;
    show(&nodes, 1001).await;
    let again = nodes[0].publish(1001, block(2, 1000)).await;
    assert!(matches!(again, Err(Error::Refused(PublishError::AlreadySigned(1001, _)))));
}

/// A proposer that sends out this encoding, whatever it is given.
struct Swapping(Swarm, Arc<Encoded>);

impl Engine for Swapping {
    fn handle(&mut self, now: Time, input: Input) {
        match input {
            Input::Live(Publish(slot, _)) => {
                self.0.handle(now, Publish(slot, self.1.clone()).into())
            }
            input => self.0.handle(now, input),
        }
    }

    fn poll_transmit(&mut self, now: Time) -> Option<(PeerId, Packet)> {
        self.0.poll_transmit(now)
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.0.poll_output()
    }

    fn deadline(&self) -> Time {
        self.0.deadline()
    }

    fn swarm(&self) -> &Swarm {
        &self.0
    }
}

#[tokio::test]
async fn an_inconsistent_block_is_invalid_with_evidence() {
    let honest = swell_codec::encode(block(9, 100_000)).unwrap();
    let n = honest.commitment().layout().n();
    let mut chunks: Vec<_> = (0..n).map(|index| honest.chunk(index).bytes().clone()).collect();
    chunks.swap(0, 1);
    let bad = Arc::new(Encoded::commit_unchecked(100_000, chunks).unwrap());
    let root = bad.commitment().root();

    let cluster = Cluster::new(4);
    let liar = cluster.builder(0).wrap_engine(|swarm| Box::new(Swapping(swarm, bad)));
    let builders = [liar].into_iter().chain((1..4).map(|index| cluster.builder(index)));
    let nodes: Vec<_> = builders.map(|builder| builder.start().unwrap()).collect();
    ready(&nodes).await;
    // All ask at once: one that asks seconds after its verdict waits only so long for the evidence.
    let gets = futures_util::future::join_all(nodes[1..].iter().map(|it| it.get(root, PATIENCE)));
    let (outcomes, published) = tokio::join!(gets, nodes[0].publish(0, "anything"));
    published.unwrap();
    let has_evidence = |outcome: Result<Outcome, Error>| {
        let Outcome::Invalid(evidence) = outcome.unwrap() else { panic!("it is not invalid") };
        let Some(evidence) = evidence else { return false };
        assert_eq!(Evidence::verify(evidence.to_bytes()).unwrap().commitment().root(), root);
        true
    };
    assert!(outcomes.into_iter().all(has_evidence), "no evidence");
    for node in &nodes[1..] {
        eventually(async || has_evidence(node.get(root, PATIENCE).await)).await;
    }
}

#[tokio::test]
async fn every_block_of_a_burst_is_kept_whole() {
    let nodes = Cluster::new(4).start().await;
    for slot in 0..12 {
        advance(&nodes, slot).await;
        let bytes = block(slot as u8, 100_000);
        let root = nodes[slot as usize % 4].publish(slot, bytes.clone()).await.unwrap().root();
        assert_everywhere(&nodes, root, &bytes).await;
    }
    for node in &nodes {
        eventually(async || node.status().await.unwrap().store.archive_blocks == 12).await;
    }
}

#[tokio::test]
async fn a_timeout_of_over_ten_minutes_is_not_cut_short() {
    let cluster = Cluster::new(2);
    let nodes = cluster.start().await;
    nodes[1].shutdown().await;
    let publication = nodes[0].publish(0, "a block").await.unwrap();
    tokio::time::pause();
    let (began, timeout) = (tokio::time::Instant::now(), Duration::from_secs(900));
    assert!(matches!(publication.dispersed(timeout).await, Err(Error::NotDispersed)));
    assert!(began.elapsed() >= timeout);
}

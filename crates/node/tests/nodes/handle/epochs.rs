//! Changes of the validator set.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use swell_node::{
    Answer, Error, Node, Outcome, PublishError, Roster, Schedule, Slot, Turns, ValidatorSet,
};

use crate::common::{
    Cluster, PATIENCE, advance, assert_everywhere, block, eventually, header_of, ready,
};

async fn announce(nodes: &[Node], set: &ValidatorSet) {
    for node in nodes {
        node.set_validators(set.clone()).await.unwrap();
    }
}

async fn epoch_at(node: &Node, slot: Slot) -> Slot {
    node.advance_slot(slot).await.unwrap();
    node.status().await.unwrap().swarm.epoch
}

#[tokio::test]
async fn the_validator_set_changes_without_a_restart() {
    let cluster = Cluster::new(5);
    let (old, new) = (&cluster.validators[..4], &cluster.validators[1..]);
    let nodes: Vec<_> = (0..5).map(|i| cluster.builder_for(i, old).start().unwrap()).collect();
    ready(&nodes[..4]).await;
    let before = block(5, 100_000);
    let publication = nodes[0].publish(0, before.clone()).await.unwrap();
    let old_root = publication.root();
    publication.dispersed(PATIENCE).await.unwrap();

    for node in &nodes {
        node.set_validators(Cluster::set(3, new)).await.unwrap();
        node.set_validators(Cluster::set(3, new)).await.unwrap();
        let earlier = node.set_validators(Cluster::set(2, new)).await;
        assert!(matches!(earlier, Err(Error::EpochOrder(3))));
    }
    advance(&nodes, 3).await;
    ready(&nodes[1..]).await;
    let after = block(6, 100_000);
    let root = nodes[4].publish(3, after.clone()).await.unwrap().root();
    assert_everywhere(&nodes[1..], root, &after).await;
    assert_everywhere(&nodes[1..], old_root, &before).await;
}

#[tokio::test]
async fn the_old_epochs_custody_is_found_when_only_those_who_left_have_it() {
    let cluster = Cluster::new(6);
    let (old, new) = cluster.validators.split_at(4);
    let start = |index| cluster.builder_for(index, old).start().unwrap();
    let leavers: Vec<_> = (0..4).map(start).collect();
    ready(&leavers).await;
    let bytes = block(1, 100_000);
    let publication = leavers[0].publish(0, bytes.clone()).await.unwrap();
    let root = publication.root();
    publication.dispersed(PATIENCE).await.unwrap();
    announce(&leavers, &Cluster::set(3, new)).await;
    for node in leavers {
        node.shutdown().await;
    }

    // Those who left are not told again whom to let in.
    let nodes: Vec<_> = (1..6).map(start).collect();
    announce(&nodes[3..], &Cluster::set(3, new)).await;
    advance(&nodes, 50).await;
    for newcomer in &nodes[3..] {
        let verdict = tokio::time::timeout(PATIENCE, newcomer.verdict(root)).await.unwrap();
        assert!(matches!(verdict, Ok(Answer::Available(found)) if found == bytes));
    }
}

#[tokio::test]
async fn a_newcomer_to_a_fast_chain_finds_what_only_those_who_left_have() {
    let cluster = Cluster::new(3);
    let (old, new) = cluster.validators.split_at(2);
    let start = |index, slot| {
        cluster.builder_for(index, old).then(Cluster::set(3, new)).slot(slot).start().unwrap()
    };
    let leavers = [0, 1].map(|index| start(index, 0));
    ready(&leavers).await;
    let bytes = block(1, 100_000);
    let publication = leavers[0].publish(0, bytes.clone()).await.unwrap();
    let root = publication.root();
    publication.dispersed(PATIENCE).await.unwrap();
    advance(&leavers, 1000).await;
    assert_everywhere(&[start(2, 1000)], root, &bytes).await;
}

#[tokio::test]
async fn sets_survive_a_restart_and_a_damaged_one_costs_only_its_own_slots() {
    let cluster = Cluster::new(1);
    let sets = [10, 20, 30].map(|first_slot| Cluster::set(first_slot, &cluster.validators));
    let node = cluster.builder(0).start().unwrap();
    for set in &sets {
        node.set_validators(set.clone()).await.unwrap();
    }
    let reseeded = ValidatorSet { seed: [9; 32], ..sets[2].clone() };
    assert!(matches!(node.set_validators(reseeded).await, Err(Error::EpochOrder(30))));
    node.shutdown().await;

    let node = cluster.builder(0).start().unwrap();
    assert_eq!([epoch_at(&node, 25).await, epoch_at(&node, 30).await], [20, 30]);
    node.shutdown().await;

    let path = cluster.data_dir(0).join("20.epoch");
    let mut damaged = std::fs::read(&path).unwrap();
    damaged[40] ^= 1;
    std::fs::write(path, damaged).unwrap();
    let node = cluster.builder(0).start().unwrap();
    assert_eq!(epoch_at(&node, 29).await, 10);
    assert!(node.publish(29, block(1, 1000)).await.is_err(), "it signs by the wrong set");
    assert_eq!(epoch_at(&node, 30).await, 30);
    node.publish(30, block(1, 1000)).await.unwrap();
    for set in sets {
        node.set_validators(set).await.unwrap();
    }
    node.publish(29, block(2, 1000)).await.unwrap();
    assert_eq!(node.status().await.unwrap().store.fault, None);
}

#[tokio::test]
async fn a_restart_after_a_false_jump_has_every_set_though_another_was_given_since() {
    let cluster = Cluster::new(1);
    let set = |first_slot| Cluster::set(first_slot, &cluster.validators);
    let start = |slot| cluster.builder(0).retained_slots(100).slot(slot).start().unwrap();
    let node = start(140);
    for first_slot in [10, 20, 150] {
        node.set_validators(set(first_slot)).await.unwrap();
    }
    node.advance_slot(1_000_000).await.unwrap();
    node.set_validators(set(160)).await.unwrap();
    node.shutdown().await;

    let node = start(141);
    assert_eq!([epoch_at(&node, 142).await, epoch_at(&node, 160).await], [20, 160]);
}

#[tokio::test]
async fn a_start_in_a_false_slot_deletes_neither_custody_nor_sets() {
    let cluster = Cluster::new(1);
    let set = |first_slot| Cluster::set(first_slot, &cluster.validators);
    let start = |slot| cluster.builder(0).retained_slots(100).slot(slot).start().unwrap();
    let node = start(140);
    for first_slot in [20, 150] {
        node.set_validators(set(first_slot)).await.unwrap();
    }
    ready(std::slice::from_ref(&node)).await;
    let root = node.publish(140, block(1, 1000)).await.unwrap().root();
    eventually(async || node.custody(root).is_ok_and(|chunks| !chunks.is_empty())).await;
    node.advance_slot(1_000_000).await.unwrap();
    node.shutdown().await;

    let node = start(1_000_000);
    node.advance_slot(1_000_001).await.unwrap();
    node.set_validators(set(160)).await.unwrap();
    node.shutdown().await;

    let node = start(141);
    assert!(!node.custody(root).unwrap().is_empty(), "one wrong start has destroyed it");
    assert_eq!(epoch_at(&node, 142).await, 20);
}

#[tokio::test]
async fn a_start_in_a_false_slot_deletes_no_set_of_a_node_that_has_no_block() {
    let cluster = Cluster::new(1);
    for (slot, first_slots) in [(140, &[20, 150][..]), (1_000_000, &[160])] {
        let node = cluster.builder(0).retained_slots(100).slot(slot).start().unwrap();
        node.advance_slot(slot + 1).await.unwrap();
        for &first_slot in first_slots {
            node.set_validators(Cluster::set(first_slot, &cluster.validators)).await.unwrap();
        }
        node.shutdown().await;
    }
    let node = cluster.builder(0).retained_slots(100).slot(141).start().unwrap();
    assert_eq!(epoch_at(&node, 142).await, 20);
}

#[tokio::test]
async fn a_new_stake_moves_the_turns() {
    let cluster = Cluster::new(2);
    let nodes = cluster.start().await;
    let mut validators = cluster.validators.clone();
    validators[0].stake = 0;
    announce(&nodes, &ValidatorSet::new(2, Roster::new(validators).unwrap(), [2; 32])).await;
    for slot in 2..6 {
        advance(&nodes, slot).await;
        let bytes = block(slot as u8, 10_000);
        let refusal = nodes[0].publish(slot, bytes.clone()).await;
        assert!(matches!(refusal, Err(Error::Refused(PublishError::OutOfTurn(_)))));
        let root = nodes[1].publish(slot, bytes.clone()).await.unwrap().root();
        assert_everywhere(&nodes, root, &bytes).await;
    }
}

#[tokio::test]
async fn a_validator_that_moves_is_found_at_either_address() {
    for moves_early in [false, true] {
        // Validator 1 only dials out, and 0 has two addresses, of which one is dead.
        let listening = ("127.0.0.1:0", Some("127.0.0.1"));
        let cluster = Cluster::at(&[listening, ("127.0.0.1:0", None), listening]);
        let right = &cluster.validators[..2];
        let mut wrong = right.to_vec();
        wrong[0].address = cluster.validators[2].address.clone();
        let (old, new) = if moves_early { (&wrong[..], right) } else { (right, &wrong[..]) };
        let start = |index| cluster.builder_for(index, old).then(Cluster::set(9, new)).start();
        let nodes = [0, 1].map(|index| start(index).unwrap());
        eventually(async || !nodes[1].status().await.unwrap().swarm.peers.is_empty()).await;
        nodes[0].ready().await.unwrap();
        let bytes = block(3, 10_000);
        let root = nodes[0].publish(0, bytes.clone()).await.unwrap().root();
        assert_everywhere(&nodes, root, &bytes).await;
    }
}

#[tokio::test]
async fn a_node_that_is_told_late_blames_nobody_and_catches_up() {
    let cluster = Cluster::new(4);
    let nodes = cluster.start().await;
    let (late, others) = nodes.split_last().unwrap();
    let status = async || late.status().await.unwrap();
    eventually(async || status().await.swarm.peers.len() == 3).await;
    // Slot 4 was validator 0's, and now is validator 2's.
    let reordered = [2, 0, 1, 3].map(|index| cluster.validators[index].clone());
    let set = Cluster::set(4, &reordered);
    announce(others, &set).await;
    advance(&nodes, 4).await;
    let bytes = block(4, 100_000);
    let root = nodes[2].publish(4, bytes.clone()).await.unwrap().root();
    assert_everywhere(others, root, &bytes).await;
    eventually(async || status().await.counters.dropped["future_header"] > 0).await;
    assert_eq!(status().await.counters.offences.values().sum::<u64>(), 0);

    late.set_validators(set).await.unwrap();
    assert_everywhere(&nodes, root, &bytes).await;
}

#[tokio::test]
async fn a_block_that_is_held_whole_is_not_missing_once_a_late_epoch_has_taken_its_slot() {
    let cluster = Cluster::new(2);
    let nodes = cluster.start().await;
    advance(&nodes, 2).await;
    let bytes = block(2, 1_000_000);
    let publication = nodes[0].publish(2, bytes.clone()).await.unwrap();
    let root = publication.root();
    publication.dispersed(PATIENCE).await.unwrap();
    let reordered = [1, 0].map(|index| cluster.validators[index].clone());
    announce(&nodes, &Cluster::set(2, &reordered)).await;

    // After a restart the block is on the disk alone.
    nodes[1].shutdown().await;
    let node = cluster.builder(1).start().unwrap();
    match node.get(root, Duration::ZERO).await {
        Ok(outcome) => assert!(outcome == Outcome::Available(bytes), "it is called missing"),
        Err(error) => assert!(error.is_transient()),
    }
    assert_eq!(header_of(&node, root).await, None, "it is not its slot's block");
}

#[tokio::test]
async fn a_block_that_came_early_does_not_keep_a_restarted_node_ahead_of_its_chain() {
    let cluster = Cluster::new(2);
    let nodes = cluster.start().await;
    advance(&nodes, 9).await;
    let publication = nodes[0].publish(10, block(1, 10_000)).await.unwrap();
    publication.dispersed(PATIENCE).await.unwrap();
    nodes[1].shutdown().await;

    let slot = async |node: &Node| node.status().await.unwrap().swarm.slot;
    let node = cluster.builder(1).slot(9).start().unwrap();
    assert_eq!(slot(&node).await, 9);
    node.shutdown().await;

    let node = cluster.builder(1).start().unwrap();
    assert_eq!(slot(&node).await, 10, "until the chain speaks, the newest block is the best guess");
    for told in [9, 7] {
        node.advance_slot(told).await.unwrap();
        assert_eq!(slot(&node).await, 9);
    }
}

/// Validator 1 has every turn. It counts the questions about slot 1,000 and later.
#[derive(Debug, Default)]
struct Counting(AtomicU64);

impl Schedule for Counting {
    fn proposer(&self, slot: Slot) -> Option<usize> {
        self.0.fetch_add(u64::from(slot >= 1000), Relaxed);
        Some(1)
    }
}

#[tokio::test]
async fn scrapes_do_not_repeat_the_search_for_a_turn() {
    let (cluster, schedule) = (Cluster::new(2), Arc::new(Counting::default()));
    let set = Cluster::set(1, &cluster.validators).taking(Turns::Computed(schedule.clone()));
    let node = cluster.builder(0).then(set).slot(1).start().unwrap();
    assert_eq!(node.status().await.unwrap().next_turn, None);
    let asked = schedule.0.load(Relaxed);
    for _ in 0..100 {
        #[cfg(feature = "metrics")]
        node.metrics().await.unwrap();
    }
    assert_eq!(schedule.0.load(Relaxed), asked);

    node.set_validators(Cluster::set(500, &cluster.validators)).await.unwrap();
    assert_eq!(node.status().await.unwrap().next_turn, Some(500));
    node.advance_slot(501).await.unwrap();
    assert_eq!(node.status().await.unwrap().next_turn, Some(502));
}

#[tokio::test]
async fn a_computed_set_between_written_ones_is_awaited_and_taken_again_after_a_restart() {
    let cluster = Cluster::new(2);
    let set = |first_slot| Cluster::set(first_slot, &cluster.validators);
    let computed = set(20).taking(Turns::Computed(Arc::new(Counting::default())));
    let node = cluster.builder(0).start().unwrap();
    for set in [set(10), computed.clone(), set(30)] {
        node.set_validators(set).await.unwrap();
    }
    node.shutdown().await;
    for is_in_builder in [false, true, false] {
        let mut builder = cluster.builder(0);
        if is_in_builder {
            builder = builder.then(set(10)).then(computed.clone());
        }
        let node = builder.start().unwrap();
        let fault = node.status().await.unwrap().store.fault;
        node.set_validators(computed.clone()).await.unwrap();
        assert_eq!(fault.is_some_and(|it| it.contains("slot 20")), !is_in_builder);
        assert_eq!(node.status().await.unwrap().store.fault, None);
        for slot in [10, 20, 30] {
            assert_eq!(epoch_at(&node, slot).await, slot);
        }
        node.shutdown().await;
    }
}

#[tokio::test]
async fn a_set_is_refused_with_its_reason() {
    let cluster = Cluster::new(1);
    let set = |first_slot| Cluster::set(first_slot, &cluster.validators);
    let node = cluster.builder(0).start().unwrap();
    let refusal = async |set| node.set_validators(set).await.unwrap_err().to_string();
    for turns in [vec![], vec![0, 1]] {
        assert!(refusal(set(1).taking(Turns::Listed(turns))).await.contains("from 0 to 0"));
    }
    for first_slot in 1..=16 {
        node.set_validators(set(first_slot)).await.unwrap();
    }
    assert!(refusal(set(17)).await.contains("16 future epochs"));
}

#[tokio::test]
async fn a_node_starts_however_many_sets_follow_its_newest_block() {
    let cluster = Cluster::new(2);
    let set = |nth: Slot| Cluster::set(10 * nth, &cluster.validators);
    let given = cluster.builder(0).start().unwrap();
    for nth in 1..=40 {
        given.set_validators(set(nth)).await.unwrap();
        given.advance_slot(10 * nth.saturating_sub(10)).await.unwrap();
    }
    given.shutdown().await;

    // One finds its sets on its disk, and the other in its roster.
    let listed = (1..=40).map(set).fold(cluster.builder(1), swell_node::Builder::then);
    let nodes = [cluster.builder(0), listed].map(|builder| builder.start().unwrap());
    advance(&nodes, 400).await;
    ready(&nodes).await;
    announce(&nodes, &set(41)).await;
    let bytes = block(1, 10_000);
    let root = nodes[0].publish(400, bytes.clone()).await.unwrap().root();
    assert_everywhere(&nodes, root, &bytes).await;
}

#[tokio::test]
async fn the_mark_of_a_computed_set_that_is_never_given_again_does_not_stop_signing_for_good() {
    // The chain only goes on, or gives the set that follows, or a new one of either kind.
    for (given, slot) in [(None, 500), (Some(30), 30), (Some(40), 40), (Some(50), 50)] {
        let cluster = Cluster::new(1);
        let set = |first_slot| match (first_slot, Cluster::set(first_slot, &cluster.validators)) {
            (20 | 50, set) => set.taking(Turns::Computed(Arc::new(Counting::default()))),
            (_, set) => set,
        };
        let start = || cluster.builder(0).retained_slots(100).start().unwrap();
        let node = start();
        for first_slot in [10, 20, 30] {
            node.set_validators(set(first_slot)).await.unwrap();
        }
        node.shutdown().await;
        for slot in [slot, slot + 1] {
            let node = start();
            if let Some(first_slot) = given {
                node.set_validators(set(first_slot)).await.unwrap();
            }
            eventually(async || epoch_at(&node, slot).await == given.unwrap_or(30)).await;
            let fault = node.status().await.unwrap().store.fault;
            assert_eq!(fault.is_some_and(|it| it.contains("slot 20 ")), slot < 500);
            if given != Some(50) {
                node.publish(slot, block(1, 1000)).await.unwrap();
            }
            node.shutdown().await;
        }
    }
}

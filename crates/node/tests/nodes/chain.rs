//! Real nodes under a chain that has rounds, names its proposers, and keeps its own history.

use std::time::Duration;

use crate::common::*;
use swell_node::{
    BadEpoch, Builder, Error, Event, Node, Outcome, ProposerError, StartError, Turns, ValidatorSet,
};
use swell_protocol::ChainId;

const ROUNDS: u64 = 1000;

fn told(cluster: &Cluster) -> ValidatorSet {
    Cluster::set(0, &cluster.validators).taking(Turns::Told)
}

fn with_rounds(cluster: &Cluster, index: usize) -> Builder {
    cluster.builder_in(index, told(cluster)).rounds_per_height(ROUNDS.try_into().unwrap())
}

async fn begin(nodes: &[Node], slot: u64, proposer: usize) {
    for node in nodes {
        node.advance_slot(slot).await.unwrap();
        node.set_proposer(slot, key(proposer).public()).await.unwrap();
    }
}

#[tokio::test]
async fn rounds_are_delivered_and_certified_and_a_validator_that_was_away_gets_them() {
    let cluster = Cluster::new(5);
    let start = |index| with_rounds(&cluster, index).start().unwrap();
    let nodes: Vec<_> = (0..4).map(start).collect();
    ready(&nodes).await;
    let mut blocks = Vec::new();
    for (turn, (height, round)) in [(1, 0), (1, 1), (1, 9), (2, 3), (90, 0)].into_iter().enumerate()
    {
        let (slot, proposer) = (height * ROUNDS + round, turn % 4);
        let bytes = block(turn as u8, 200_000);
        begin(&nodes[proposer..=proposer], slot, proposer).await;
        let publication = nodes[proposer].publish(slot, bytes.clone()).await.unwrap();
        let (root, epoch) = (publication.root(), publication.epoch.clone());
        begin(&nodes, slot, proposer).await;
        let certificate = publication.dispersed(PATIENCE).await.unwrap();
        assert_eq!(certificate.verify(&ChainId::named("test"), &epoch), Ok(()));
        assert_everywhere(&nodes, root, &bytes).await;
        blocks.push((root, bytes));
    }
    let other = nodes[0].set_proposer(90 * ROUNDS, key(1).public()).await;
    assert!(matches!(other, Err(Error::NotProposer(ProposerError::Taken(_)))));

    // Its chain is still at the first height, and knows of none of those rounds.
    let late = [start(4)];
    for (root, bytes) in &blocks {
        assert_everywhere(&late, *root, bytes).await;
    }
}

#[tokio::test]
async fn an_expired_block_is_called_so_and_comes_back_when_a_chain_supplies_it() {
    expires_and_is_supplied(50).await;
}

#[tokio::test]
#[should_panic(expected = "a restart finds the block's own file again")]
async fn known_issue_l8_a_block_that_a_jump_has_expired_is_gone_after_a_restart() {
    expires_and_is_supplied(300).await;
}

async fn expires_and_is_supplied(step: u64) {
    let cluster = Cluster::new(4);
    let start = |index| cluster.builder(index).retained_slots(300).start().unwrap();
    let mut nodes: Vec<_> = (0..3).map(start).collect();
    ready(&nodes).await;
    let (bytes, soon) = (block(1, 500_000), Duration::from_millis(50));
    let publication = nodes[0].publish(0, bytes.clone()).await.unwrap();
    let (root, kept) = (publication.root(), publication.commitment.layout().k() + 192);
    assert_everywhere(&nodes, root, &bytes).await;
    // A block whose slot expires before the protocol has heard of its last save is kept for a moment.
    for node in &nodes {
        let blocks = async || node.status().await.unwrap().swarm.blocks;
        eventually(async || blocks().await.iter().any(|it| it.custody_chunks == kept)).await;
    }
    for slot in (step..=300).step_by(step as usize) {
        advance(&nodes, slot).await;
    }
    eventually(async || !nodes[1].custody(root).unwrap().is_empty()).await;
    advance(&nodes, 305).await;
    // Each node first asks its peers whether they have come as far.
    for node in &nodes {
        eventually(async || node.custody(root).unwrap().is_empty()).await;
    }
    eventually(async || matches!(nodes[1].get_of_slot(root, 0, soon).await, Ok(Outcome::Expired)))
        .await;
    assert_eq!(nodes[1].get(root, soon).await.unwrap(), Outcome::Missing);

    // This one has been away since before the block, and is still at slot 0.
    let late = start(3);
    eventually(async || matches!(late.get_of_slot(root, 0, soon).await, Ok(Outcome::Expired)))
        .await;
    let mut events = nodes[2].events();
    let chain = async {
        assert_eq!(next_named(&mut events, "wanted").await, Event::Wanted { root });
        assert_eq!(nodes[2].supply(bytes.clone()).await.unwrap(), root);
    };
    let mut heard = late.events();
    tokio::join!(chain, assert_everywhere(std::slice::from_ref(&late), root, &bytes));
    assert_eq!(next_named(&mut heard, "verdict").await, Event::Verdict { root, valid: true });

    late.shutdown().await;
    nodes[2].shutdown().await;
    nodes[2] = start(2);
    assert_everywhere(&nodes[2..], root, &bytes).await;
    // It has not been told the slot, so it may not know that there is no header.
    let header = nodes[2].header(root).await;
    let is_absent = matches!(header, Ok(None) | Err(Error::CatchingUp(_)))
        && nodes[2].explain(root).await.unwrap().iter().all(|it| it.block.slot.is_none())
        && nodes[2].explain_slot(0).await.unwrap().is_empty();
    assert!(is_absent, "a restart finds the block's own file again");
}

/// The node has these chunks, and gives the block, with nobody to ask.
async fn assert_keeps(node: &Node, root: swell_node::Root, bytes: &bytes::Bytes) {
    assert!(node.chunk(root, 0).await.unwrap().is_some(), "its custody is gone");
    assert_everywhere(std::slice::from_ref(node), root, bytes).await;
}

#[tokio::test]
async fn custody_that_is_taken_while_behind_outlasts_learning_the_height_and_a_restart() {
    let cluster = Cluster::new(4);
    let start = |index| with_rounds(&cluster, index).retained_slots(100).start().unwrap();
    let nodes: Vec<_> = (0..3).map(start).collect();
    begin(&nodes, 500 * ROUNDS, 0).await;
    ready(&nodes).await;
    let bytes = block(1, 100_000);
    let root = nodes[0].publish(500 * ROUNDS, bytes.clone()).await.unwrap().root();
    assert_everywhere(&nodes, root, &bytes).await;

    let mut late = [start(3)];
    let mut events = late[0].events();
    assert_everywhere(&late, root, &bytes).await;
    let custody = next_named(&mut events, "custody").await;
    assert!(matches!(custody, Event::Custody { slot: None, receipt_slot: 0, .. }), "{custody:?}");
    for node in nodes {
        node.shutdown().await;
    }
    for height in [501, 600] {
        advance(&late, height * ROUNDS).await;
        assert_keeps(&late[0], root, &bytes).await;
        late[0].shutdown().await;
        late[0] = start(3);
    }
}

#[tokio::test]
async fn a_supplied_block_is_kept_although_it_was_held_before_or_the_slot_was_not_known() {
    let cluster = Cluster::new(1);
    let start = || [cluster.builder(0).retained_slots(100).start().unwrap()];
    let [held, newest, other] = [1, 2, 3].map(|seed| block(seed, 10_000));
    let nodes = start();
    let mut roots = Vec::new();
    for (slot, bytes) in [(1, &held), (104, &newest)] {
        advance(&nodes, slot).await;
        let mut events = nodes[0].events();
        roots.push(nodes[0].publish(slot, bytes.clone()).await.unwrap().root());
        next_named(&mut events, "custody").await;
    }
    nodes[0].supply(held.clone()).await.unwrap();
    advance(&nodes, 204).await;
    assert_keeps(&nodes[0], roots[0], &held).await;

    nodes[0].shutdown().await;
    let nodes = start();
    nodes[0].supply(newest.clone()).await.unwrap();
    let root = nodes[0].supply(other.clone()).await.unwrap();
    nodes[0].shutdown().await;
    let nodes = start();
    advance(&nodes, 5000).await;
    assert_keeps(&nodes[0], roots[1], &newest).await;
    assert_keeps(&nodes[0], root, &other).await;
}

#[tokio::test]
async fn by_default_a_chain_that_outruns_its_estimate_still_has_ten_minutes() {
    let cluster = Cluster::new(3);
    let start = |index| cluster.builder(index).start().unwrap();
    let mut nodes = vec![start(0), start(1)];
    ready(&nodes).await;
    let bytes = block(1, 100_000);
    let publication = nodes[0].publish(0, bytes.clone()).await.unwrap();
    let (root, k) = (publication.root(), publication.commitment.layout().k());
    eventually(async || crate::common::so_far(nodes[1].custody(root)).len() >= k).await;
    advance(&nodes, 110).await;
    for node in nodes.drain(..) {
        node.shutdown().await;
    }
    nodes.extend([start(1), start(2)]);
    advance(&nodes, 1000).await;
    assert_keeps(&nodes[0], root, &bytes).await;
    assert_everywhere(&nodes, root, &bytes).await;
}

#[test]
fn settings_that_cannot_work_together_are_refused() {
    let cluster = Cluster::new(1);
    let scheduled = cluster.builder(0).rounds_per_height(ROUNDS.try_into().unwrap()).start();
    assert!(matches!(scheduled, Err(StartError::Epochs(Error::BadEpoch(BadEpoch::Rounds)))));
    let by_clock = with_rounds(&cluster, 0).genesis_unix_ms(0).start();
    assert!(matches!(by_clock, Err(StartError::RoundsByClock)));
    let brief = cluster.builder(0).retained_slots(99).start();
    assert!(matches!(brief, Err(StartError::OutOfRange { .. })));
}

#[tokio::test]
async fn a_header_is_in_the_traces_on_disk_before_its_custody_is_deleted() {
    // The timer that also saves the traces may come in between, but hardly each time.
    for _ in 0..3 {
        let cluster = Cluster::new(1);
        let node = cluster.builder(0).retained_slots(100).start().unwrap();
        let root = node.publish(0, block(1, 1000)).await.unwrap().root();
        eventually(async || !crate::common::so_far(node.custody(root)).is_empty()).await;
        for slot in (20..260).step_by(20) {
            node.advance_slot(slot).await.unwrap();
        }
        let files = || std::fs::read_dir(cluster.data_dir(0)).unwrap().map(|it| it.unwrap().path());
        eventually(async || files().all(|it| it.extension().is_none_or(|it| it != "custody")))
            .await;
        node.shutdown().await;
        let disk = std::sync::Arc::new(swell_store::Directory::new(cluster.data_dir(0)).unwrap());
        let store =
            crate::rig::Store::open(disk, &ChainId::named("test"), &key(0), Default::default());
        assert!(store.unwrap().heard().spans.iter().any(|span| span[0].id().root == root));
    }
}

#[tokio::test]
async fn a_restart_undoes_one_slot_that_was_told_far_ahead() {
    let cluster = Cluster::new(1);
    let start = || cluster.builder(0).retained_slots(100).start().unwrap();
    let (node, bytes) = (start(), block(1, 100_000));
    let root = node.publish(0, bytes.clone()).await.unwrap().root();
    eventually(async || !crate::common::so_far(node.custody(root)).is_empty()).await;
    node.advance_slot(1_000_000).await.unwrap();
    node.supply(block(2, 1000)).await.unwrap();
    assert!(node.custody(root).unwrap().is_empty(), "the jump has expired it");
    node.shutdown().await;
    let node = start();
    node.advance_slot(1).await.unwrap();
    assert!(!node.custody(root).unwrap().is_empty());
    assert!(node.get(root, PATIENCE).await.unwrap() == Outcome::Available(bytes));
}

#[tokio::test]
async fn a_restart_undoes_a_jump_by_default_too_though_a_slow_chain_has_outlasted_the_lease() {
    let (cluster, clock) = (Cluster::new(1), swell_node::Clock::default());
    let start = || cluster.builder(0).clock(clock.clone()).start().unwrap();
    let node = start();
    let root = node.publish(0, block(1, 1000)).await.unwrap().root();
    eventually(async || !crate::common::so_far(node.custody(root)).is_empty()).await;
    clock.skip_ms(3_600_000);
    for slot in [20, 1_000_000] {
        node.advance_slot(slot).await.unwrap();
    }
    node.shutdown().await;
    let node = start();
    node.advance_slot(21).await.unwrap();
    assert!(!node.custody(root).unwrap().is_empty(), "it is 21 slots old");
}

/// Whether the block of slot 140 is there in the last of these runs. Each is told its slots, and signs a
/// block in each.
async fn outlasts(runs: &[&[u64]]) -> bool {
    let (cluster, mut roots, mut is_there) = (Cluster::new(1), Vec::new(), false);
    for slots in [&[140][..]].iter().chain(runs) {
        let node = cluster.builder(0).retained_slots(100).start().unwrap();
        for &slot in *slots {
            node.advance_slot(slot).await.unwrap();
            let Ok(publication) = node.publish(slot, slot.to_le_bytes().to_vec()).await else {
                return false;
            };
            eventually(async || {
                !crate::common::so_far(node.custody(publication.root())).is_empty()
            })
            .await;
            roots.push(publication.root());
        }
        is_there = !node.custody(roots[0]).unwrap().is_empty();
        node.shutdown().await;
    }
    is_there
}

#[tokio::test]
async fn a_restart_undoes_a_jump_though_blocks_were_signed_for_the_false_slots() {
    assert!(outlasts(&[&[1_000_000], &[141]]).await);
    assert!(outlasts(&[&[1_000_000, 1_000_020], &[1_000_021], &[141, 142], &[143]]).await);
    assert!(outlasts(&[&[500, 1_000_000], &[141]]).await);
}

#[tokio::test]
async fn a_restart_undoes_a_jump_though_the_false_slots_span_two_retentions() {
    let slots = Vec::from_iter((1_000_000..1_000_240).step_by(20).chain([141]));
    assert!(outlasts(&Vec::from_iter(slots.chunks(1))).await, "the jump stands");
}

#[tokio::test]
async fn a_restart_undoes_many_jumps_that_have_each_had_a_block_signed() {
    let slots = Vec::from_iter((1..=12).map(|nth| nth * 1_000_000));
    assert!(outlasts(&[&slots, &[141]]).await);
}

/// A stopped node with the sets of slots 20 and 150, whose only block is of a false slot.
async fn with_a_lone_false_block() -> Cluster {
    let cluster = Cluster::new(1);
    let node = cluster.builder(0).slot(140).start().unwrap();
    for first_slot in [20, 150] {
        node.set_validators(Cluster::set(first_slot, &cluster.validators)).await.unwrap();
    }
    node.advance_slot(1_000_000).await.unwrap();
    let root = node.publish(1_000_000, block(1, 1000)).await.unwrap().root();
    eventually(async || !crate::common::so_far(node.custody(root)).is_empty()).await;
    node.shutdown().await;
    cluster
}

#[tokio::test]
async fn a_start_that_is_given_the_slot_undoes_a_jump_though_the_only_block_is_of_the_false_slot() {
    let cluster = with_a_lone_false_block().await;
    for (builder, first_slot) in
        [(cluster.builder(0), 160), (cluster.builder(0).slot(1_000_001), 170)]
    {
        let node = builder.start().unwrap();
        node.advance_slot(1_000_002).await.unwrap();
        node.set_validators(Cluster::set(first_slot, &cluster.validators)).await.unwrap();
        node.shutdown().await;
    }
    let node = cluster.builder(0).slot(141).start().unwrap();
    let swarm = node.status().await.unwrap().swarm;
    assert_eq!((swarm.slot, swarm.epoch), (141, 20));
}

#[tokio::test]
async fn a_told_slot_undoes_a_jump_though_the_only_block_is_of_the_false_slot() {
    let cluster = with_a_lone_false_block().await;
    let node = cluster.builder(0).start().unwrap();
    node.advance_slot(141).await.unwrap();
    assert_eq!(node.status().await.unwrap().swarm.slot, 141, "the jump stands");
}

#[tokio::test]
async fn restarts_do_not_keep_what_a_jump_has_passed_for_ever() {
    let (cluster, clock) = (Cluster::new(1), swell_node::Clock::default());
    let start = || {
        let builder = cluster.builder(0).retained_slots(100).slot_duration(Duration::from_secs(60));
        builder.clock(clock.clone()).start().unwrap()
    };
    let has = |number: u64| cluster.data_dir(0).join(format!("{number:012}.custody")).exists();
    for slot in [0].into_iter().chain((1000..1400).step_by(20)) {
        let node = start();
        node.advance_slot(slot).await.unwrap();
        let root = node.publish(slot, slot.to_le_bytes().to_vec()).await.unwrap().root();
        eventually(async || !crate::common::so_far(node.custody(root)).is_empty()).await;
        // The files stay for a little over a retention, and each process sees a tenth. Their time ends with the skip in slot 1200.
        clock.skip_ms(600_000);
        node.shutdown().await;
        assert!(slot == 1200 || has(0) == (slot < 1200), "in slot {slot}");
        // The first block after the jump dates it, so it stays for up to two retentions more. The second goes in its time.
        assert!(
            (1120..1380).contains(&slot) || has(1) == (1000..1120).contains(&slot),
            "in slot {slot}"
        );
        assert_eq!(has(2), (1020..=1120).contains(&slot), "in slot {slot}");
    }
}

#[tokio::test]
async fn a_start_with_a_first_set_far_ahead_is_a_jump() {
    let cluster = Cluster::new(1);
    let start = |first_slot| {
        let set = Cluster::set(first_slot, &cluster.validators);
        cluster.builder_in(0, set).retained_slots(100).start().unwrap()
    };
    let node = start(0);
    let root = node.publish(0, block(1, 1000)).await.unwrap().root();
    eventually(async || !crate::common::so_far(node.custody(root)).is_empty()).await;
    node.shutdown().await;
    let node = start(1_000_000);
    node.advance_slot(1_000_001).await.unwrap();
    node.shutdown().await;
    assert!(!start(0).custody(root).unwrap().is_empty());
}

#[tokio::test]
async fn a_chain_that_names_an_old_slot_at_every_start_does_not_keep_every_file() {
    for is_given in [false, true] {
        let (cluster, clock) = (Cluster::new(1), swell_node::Clock::default());
        for slot in (1000..2000).step_by(25) {
            let builder = cluster.builder(0).retained_slots(100).clock(clock.clone());
            let node = if is_given { builder.slot(0) } else { builder }.start().unwrap();
            for slot in [0, slot] {
                node.advance_slot(slot).await.unwrap();
            }
            let root = node.publish(slot, slot.to_le_bytes().to_vec()).await.unwrap().root();
            eventually(async || !crate::common::so_far(node.custody(root)).is_empty()).await;
            clock.skip_ms(25 * 6000);
            node.shutdown().await;
        }
        let files = std::fs::read_dir(cluster.data_dir(0)).unwrap();
        let is_segment = |name: &str| name.ends_with(".custody");
        let names = files.map(|file| file.unwrap().file_name().into_string().unwrap());
        let segments = names.filter(|name| is_segment(name)).count();
        assert!(segments <= 12, "{segments} segments, for 4 blocks in a retention");
    }
}

#[tokio::test]
async fn a_restart_undoes_a_jump_that_the_true_slots_have_nearly_caught_up_with() {
    assert!(outlasts(&[&[170], &[141, 160], &[161]]).await);
    // The same when that jump is long past, and the false block is still ahead.
    let (cluster, clock) = (Cluster::new(1), swell_node::Clock::default());
    let start = || cluster.builder(0).retained_slots(100).clock(clock.clone()).start().unwrap();
    for slots in [&[140, 170][..], &[141, 160], &[161]] {
        let node = start();
        for &slot in slots {
            node.advance_slot(slot).await.unwrap();
            let root = node.publish(slot, slot.to_le_bytes().to_vec()).await.unwrap().root();
            eventually(async || !crate::common::so_far(node.custody(root)).is_empty()).await;
            clock.skip_ms(if slot == 141 { 3_600_000 } else { 0 });
        }
        node.shutdown().await;
    }
}

#[tokio::test]
async fn a_node_that_begins_in_a_false_slot_drops_nothing_however_long_it_waits_to_be_told() {
    for record in ["intact", "lost", "damaged"] {
        let (cluster, clock) = (Cluster::new(1), swell_node::Clock::default());
        let start = || cluster.builder(0).retained_slots(100).clock(clock.clone()).start().unwrap();
        let (node, mut blocks) = (start(), Vec::new());
        for first_slot in [20, 150] {
            node.set_validators(Cluster::set(first_slot, &cluster.validators)).await.unwrap();
        }
        for slot in [140, 1_000_000] {
            node.advance_slot(slot).await.unwrap();
            let bytes = block(blocks.len() as u8, 1000);
            let root = node.publish(slot, bytes.clone()).await.unwrap().root();
            eventually(async || !crate::common::so_far(node.custody(root)).is_empty()).await;
            blocks.push((root, bytes));
        }
        node.shutdown().await;
        match (record, cluster.data_dir(0).join("slots")) {
            ("lost", path) => std::fs::remove_file(path).unwrap(),
            ("damaged", path) => std::fs::write(path, [7; 100]).unwrap(),
            _ => {}
        }
        let (root, bytes) = &blocks[0];
        for first_slot in [160, 170] {
            let node = start();
            clock.skip_ms(3_600_000);
            node.set_validators(Cluster::set(first_slot, &cluster.validators)).await.unwrap();
            assert_eq!(node.status().await.unwrap().swarm.slot, 1_000_000);
            assert_keeps(&node, *root, bytes).await;
            node.shutdown().await;
        }
        let node = start();
        node.advance_slot(140).await.unwrap();
        let swarm = node.status().await.unwrap().swarm;
        assert_eq!((swarm.slot, swarm.epoch), (140, 20));
        assert_keeps(&node, *root, bytes).await;
        assert!(node.publish(140, block(9, 1000)).await.is_err(), "it signs twice");
        node.publish(141, block(9, 1000)).await.unwrap();
    }
}

#[tokio::test]
async fn a_validator_that_restarts_after_a_false_jump_takes_part_again_once_it_is_told() {
    let cluster = Cluster::new(4);
    let start = |index| cluster.builder_in(index, told(&cluster)).retained_slots(100);
    let mut nodes = Vec::from_iter((0..4).map(|index| start(index).start().unwrap()));
    ready(&nodes).await;
    let mut blocks = Vec::new();
    for (slot, proposer) in [(10, 0), (1_000_000, 1), (20, 2), (21, 1)] {
        if slot == 20 {
            for node in nodes.drain(..) {
                node.shutdown().await;
            }
            nodes.extend((0..4).map(|index| start(index).start().unwrap()));
            ready(&nodes).await;
        }
        begin(&nodes, slot, proposer).await;
        ready(&nodes).await;
        let bytes = block(blocks.len() as u8, 100_000);
        let publication = nodes[proposer].publish(slot, bytes.clone()).await.unwrap();
        let root = publication.root();
        publication.dispersed(PATIENCE).await.unwrap();
        assert_everywhere(&nodes, root, &bytes).await;
        for node in &nodes {
            eventually(async || node.custody(root).is_ok_and(|it| !it.is_empty())).await;
        }
        blocks.push((root, bytes));
    }
    assert_everywhere(&nodes, blocks[0].0, &blocks[0].1).await;
}

#[tokio::test]
async fn a_node_that_begins_in_a_false_slot_keeps_a_proposer_that_is_named_before_the_right_one() {
    let cluster = Cluster::new(1);
    let start = || [cluster.builder_in(0, told(&cluster)).retained_slots(100).start().unwrap()];
    let nodes = start();
    for slot in [140, 1_000_000] {
        begin(&nodes, slot, 0).await;
        let root = nodes[0].publish(slot, slot.to_le_bytes().to_vec()).await.unwrap().root();
        eventually(async || !crate::common::so_far(nodes[0].custody(root)).is_empty()).await;
    }
    nodes[0].shutdown().await;
    let [node] = start();
    node.set_proposer(141, key(0).public()).await.unwrap();
    node.advance_slot(141).await.unwrap();
    node.publish(141, block(1, 1000)).await.unwrap();
}

#[tokio::test]
async fn a_restart_finds_a_block_of_a_true_slot_that_was_saved_after_a_false_jump() {
    let cluster = Cluster::new(2);
    let start = |index| cluster.builder_in(index, told(&cluster)).retained_slots(100).slot(140);
    let nodes = [0, 1].map(|index| start(index).start().unwrap());
    ready(&nodes).await;
    // The proposer would not sign once it had heard of the jump. So the block waits for its name instead.
    begin(&nodes[..1], 145, 0).await;
    nodes[1].advance_slot(145).await.unwrap();
    let bytes = block(1, 1000);
    let root = nodes[0].publish(145, bytes.clone()).await.unwrap().root();
    nodes[1].advance_slot(230).await.unwrap();
    assert!(nodes[1].custody(root).unwrap().is_empty());
    nodes[1].set_proposer(145, key(0).public()).await.unwrap();
    // A node that is ahead of its peers cannot say which of a root's headers is the latest.
    eventually(async || nodes[1].header_of_slot(root, 145).await.is_ok_and(|it| it.is_some()))
        .await;
    assert_everywhere(&nodes, root, &bytes).await;
    eventually(async || nodes[1].custody(root).is_ok_and(|it| !it.is_empty())).await;
    for slot in [245, 260] {
        nodes[1].advance_slot(slot).await.unwrap();
    }
    for node in nodes {
        node.shutdown().await;
    }
    assert_keeps(&start(1).slot(175).start().unwrap(), root, &bytes).await;
}

#[tokio::test]
async fn a_new_node_that_is_given_a_false_slot_keeps_the_true_sets() {
    let cluster = Cluster::new(1);
    let start = |slot| cluster.builder(0).retained_slots(100).slot(slot).start().unwrap();
    let node = start(1_000_000);
    for (first_slot, slot) in [(20, 1_000_001), (150, 1_000_002), (160, 1_000_003)] {
        node.set_validators(Cluster::set(first_slot, &cluster.validators)).await.unwrap();
        node.advance_slot(slot).await.unwrap();
    }
    node.shutdown().await;
    let node = start(140);
    node.advance_slot(140).await.unwrap();
    let status = node.status().await.unwrap();
    assert_eq!(status.store.fault, None);
    assert_eq!(status.swarm.epoch, 20, "a set is gone");
}

/// A stopped node that has been given 600 sets in 50 runs, from slot 1,000 on.
async fn with_many_sets() -> Cluster {
    let cluster = Cluster::new(1);
    for slot in (1000..2000).step_by(20) {
        let node = cluster.builder(0).retained_slots(100).start().unwrap();
        node.advance_slot(slot).await.unwrap();
        for first_slot in slot + 1..=slot + 12 {
            node.set_validators(Cluster::set(first_slot, &cluster.validators)).await.unwrap();
        }
        let root = node.publish(slot, slot.to_le_bytes().to_vec()).await.unwrap().root();
        eventually(async || !crate::common::so_far(node.custody(root)).is_empty()).await;
        node.shutdown().await;
    }
    cluster
}

#[tokio::test]
async fn a_restart_that_undoes_a_first_jump_has_all_of_600_sets() {
    let cluster = with_many_sets().await;
    let node = cluster.builder(0).retained_slots(100).slot(900).start().unwrap();
    for slot in [1005, 1505, 1990] {
        node.advance_slot(slot).await.unwrap();
        assert_eq!(node.status().await.unwrap().swarm.epoch, slot, "a set is gone");
    }
}

#[tokio::test]
async fn a_start_in_a_slot_whose_set_has_expired_goes_by_no_other() {
    let cluster = Cluster::new(2);
    let [own, other] = [0, 1].map(|index| &cluster.validators[index..=index]);
    let start = |slot| cluster.builder_for(0, own).retained_slots(100).slot(slot).start().unwrap();
    let node = start(1000);
    for (first_slot, validators) in [(1005, other), (1015, own)] {
        node.set_validators(Cluster::set(first_slot, validators)).await.unwrap();
    }
    for slot in (1020..=1300).step_by(20) {
        node.advance_slot(slot).await.unwrap();
        let root = node.publish(slot, slot.to_le_bytes().to_vec()).await.unwrap().root();
        eventually(async || !crate::common::so_far(node.custody(root)).is_empty()).await;
    }
    node.set_validators(Cluster::set(1305, own)).await.unwrap();
    node.shutdown().await;
    let signed = start(1010).publish(1010, block(1, 1000)).await;
    assert!(signed.is_err(), "it signs in another's turn");
}

/// A stopped node of a release that deleted expired sets. Those of slots 1,005, 1,015 and 1,025 have gone,
/// and it has that of 1,100 and later ones.
async fn with_deleted_sets() -> Cluster {
    let cluster = Cluster::new(1);
    let node = cluster.builder(0).retained_slots(100).slot(1000).start().unwrap();
    let set = |first_slot| Cluster::set(first_slot, &cluster.validators);
    for first_slot in [1005, 1015, 1025, 1100] {
        node.set_validators(set(first_slot)).await.unwrap();
    }
    for slot in (1010..=1300).step_by(10) {
        node.advance_slot(slot).await.unwrap();
        if slot == 1150 || slot == 1300 {
            node.set_validators(set(slot + 500)).await.unwrap();
        }
    }
    node.shutdown().await;
    for first_slot in [0, 1005, 1015, 1025] {
        std::fs::remove_file(cluster.data_dir(0).join(format!("{first_slot}.epoch"))).unwrap();
    }
    for first_slot in [1005, 1015, 1025, 1100, 1650, 1800] {
        std::fs::remove_file(cluster.data_dir(0).join(format!("{first_slot}.given"))).unwrap();
    }
    std::fs::write(cluster.data_dir(0).join("1005-1025.deleted"), "").unwrap();
    cluster
}

#[tokio::test]
async fn only_the_slots_of_deleted_sets_that_the_builder_lacks_are_a_gap() {
    let cases: [(&[u64], u64, bool); 12] = [
        (&[], 1004, true),
        (&[], 1005, false),
        (&[], 1099, false),
        (&[], 1100, true),
        (&[1002], 1010, false),
        (&[1005], 1018, false),
        (&[1005, 1015], 1010, true),
        (&[1005, 1015], 1030, false),
        (&[1025], 1030, true),
        (&[1100], 1010, false),
        (&[1005, 1100], 1030, false),
        (&[1005, 1015, 1025, 1100], 1018, true),
    ];
    for (given, slot, signs) in cases {
        let cluster = with_deleted_sets().await;
        let sets = given.iter().map(|&first_slot| Cluster::set(first_slot, &cluster.validators));
        let builder = sets.fold(cluster.builder(0), |builder, set| builder.then(set));
        let node = builder.retained_slots(100).slot(slot).start().unwrap();
        node.advance_slot(slot).await.unwrap();
        let fault = node.status().await.unwrap().store.fault;
        let signed = node.publish(slot, block(2, 1000)).await.map(|it| it.root());
        assert_eq!(signed.is_ok(), signs, "{given:?} in {slot}: {signed:?}");
        assert_eq!(fault.is_none(), signs, "{given:?} in {slot}: {fault:?}");
        assert!(fault.is_none_or(|fault| fault.contains("were deleted")));
    }
}

#[tokio::test]
async fn deleted_sets_cost_a_restart_no_fault_and_no_turn() {
    let cluster = with_deleted_sets().await;
    // It begins among them, until the chain tells it the slot.
    let node = cluster.builder(0).retained_slots(100).slot(1030).start().unwrap();
    assert_eq!(node.status().await.unwrap().store.fault, None);
    node.advance_slot(1301).await.unwrap();
    assert_eq!(node.status().await.unwrap().store.fault, None);
    node.publish(1301, block(2, 1000)).await.unwrap();
}

/// Leaves the directory of [`with_deleted_sets`] as an earlier build would have.
fn as_of_an_earlier_build(cluster: &Cluster) {
    std::fs::remove_file(cluster.data_dir(0).join("0.epoch")).ok();
    for name in ["1005-1025.deleted", "slots"] {
        std::fs::remove_file(cluster.data_dir(0).join(name)).unwrap();
    }
}

#[tokio::test]
async fn sets_that_an_earlier_build_may_have_deleted_are_a_gap_if_it_has_a_later_block() {
    let cluster = with_deleted_sets().await;
    let node = cluster.builder(0).retained_slots(100).slot(1300).start().unwrap();
    node.publish(1300, block(1, 1000)).await.unwrap();
    node.shutdown().await;
    as_of_an_earlier_build(&cluster);
    for (slot, signs) in [(1010, false), (1099, false), (1100, true)] {
        let node = cluster.builder(0).retained_slots(100).slot(slot).start().unwrap();
        node.advance_slot(slot).await.unwrap();
        assert_eq!(node.publish(slot, block(2, 1000)).await.is_ok(), signs, "in {slot}");
        node.shutdown().await;
    }
}

#[tokio::test]
async fn sets_that_an_earlier_build_deleted_are_a_gap() {
    let cluster = with_deleted_sets().await;
    as_of_an_earlier_build(&cluster);
    let node = cluster.builder(0).retained_slots(100).slot(1010).start().unwrap();
    node.advance_slot(1010).await.unwrap();
    assert!(node.publish(1010, block(2, 1000)).await.is_err(), "it signs by the wrong set");
}

#[tokio::test]
async fn a_restart_after_a_true_gap_begins_at_its_newest_block() {
    let cluster = Cluster::new(1);
    let node = cluster.builder(0).retained_slots(100).start().unwrap();
    for slot in [20, 100] {
        node.advance_slot(slot).await.unwrap();
        let root = node.publish(slot, block(slot as u8, 1000)).await.unwrap().root();
        eventually(async || !crate::common::so_far(node.custody(root)).is_empty()).await;
    }
    node.shutdown().await;
    let node = cluster.builder(0).retained_slots(100).start().unwrap();
    assert_eq!(node.status().await.unwrap().swarm.slot, 100, "it begins before the gap");
}

#[tokio::test]
async fn a_clock_that_is_ahead_for_a_retention_does_not_delete_the_true_sets() {
    const SLOT_MS: u64 = 600_000;
    let (cluster, clock) = (Cluster::new(1), swell_node::Clock::default());
    let genesis = swell_node::unix_ms();
    let start = || {
        let builder = cluster.builder(0).slot_duration(Duration::from_millis(SLOT_MS));
        builder.genesis_unix_ms(genesis).clock(clock.clone()).start().unwrap()
    };
    clock.set_skew_ms(1_000_000 * SLOT_MS as i64);
    let node = start();
    clock.skip_ms(120 * SLOT_MS);
    eventually(async || node.status().await.unwrap().swarm.slot == 1_000_120).await;
    for (first_slot, slot) in [(110, 121), (130, 122), (140, 123)] {
        node.set_validators(Cluster::set(first_slot, &cluster.validators)).await.unwrap();
        clock.skip_ms(SLOT_MS);
        eventually(async || node.status().await.unwrap().swarm.slot == 1_000_000 + slot).await;
    }
    assert_eq!(node.status().await.unwrap().store.fault, None);
    clock.set_skew_ms(0);
    eventually(async || node.status().await.unwrap().swarm.slot == 123).await;
    eventually(async || node.status().await.unwrap().swarm.epoch == 110).await;
    eventually(async || node.status().await.unwrap().store.fault.is_none()).await;
    node.publish(123, block(1, 1000)).await.unwrap();
    node.shutdown().await;
    let node = start();
    assert_eq!(node.status().await.unwrap().swarm.epoch, 110, "a set is gone");
    node.publish(123, block(1, 1000)).await.unwrap();
}

#[tokio::test]
async fn the_sets_that_a_clock_has_passed_all_stay() {
    const SLOT_MS: u64 = 600_000;
    let (cluster, clock) = (Cluster::new(1), swell_node::Clock::default());
    let genesis = swell_node::unix_ms();
    let start = || {
        let builder = cluster.builder(0).slot_duration(Duration::from_millis(SLOT_MS));
        let builder = builder.genesis_unix_ms(genesis).retained_slots(100);
        builder.clock(clock.clone()).start().unwrap()
    };
    clock.skip_ms(300 * SLOT_MS);
    for first_slots in [1..=150, 151..=300] {
        let node = start();
        for first_slot in first_slots.clone() {
            node.set_validators(Cluster::set(first_slot, &cluster.validators)).await.unwrap();
        }
        clock.skip_ms(120 * SLOT_MS);
        eventually(async || node.status().await.unwrap().roster.epochs.len() == 1).await;
        if first_slots.contains(&300) {
            node.set_validators(Cluster::set(301, &cluster.validators)).await.unwrap();
        }
        node.shutdown().await;
    }
    let has = |slot: &u64| cluster.data_dir(0).join(format!("{slot}.epoch")).exists();
    assert!((1..=301).filter(has).eq(1..=301));
    for slot in [1, 43, 44] {
        clock.set_skew_ms((slot - 540) * SLOT_MS as i64);
        let node = start();
        assert_eq!(node.status().await.unwrap().swarm.epoch, slot as u64);
        node.publish(slot as u64, block(1, 1000)).await.unwrap();
        node.shutdown().await;
    }
}

const LONG_SLOT_MS: u64 = 600_000;

/// Only the test moves such a node into another slot.
fn by_clock(builder: Builder, genesis: u64, clock: &swell_node::Clock) -> Node {
    let builder = builder.slot_duration(Duration::from_millis(LONG_SLOT_MS)).retained_slots(100);
    builder.genesis_unix_ms(genesis).clock(clock.clone()).start().unwrap()
}

async fn let_slots_pass(node: &Node, clock: &swell_node::Clock, slots: u64) {
    let slot = node.status().await.unwrap().swarm.slot + slots;
    clock.skip_ms(slots * LONG_SLOT_MS);
    eventually(async || node.status().await.unwrap().swarm.slot == slot).await;
}

/// The cluster's validators, and so many others that are in no other set.
fn with_new_keys(cluster: &Cluster, first_slot: u64, others: u64) -> ValidatorSet {
    let other = |n: u64| {
        let seed = blake3::hash(&(first_slot << 32 | n).to_le_bytes());
        let mut validator = cluster.validators[0].clone();
        validator.key = swell_protocol::SecretKey::from_bytes(seed.into()).public();
        validator.address = None;
        validator
    };
    let all = cluster.validators.iter().cloned().chain((0..others).map(other));
    Cluster::set(first_slot, &Vec::from_iter(all))
}

#[tokio::test]
async fn the_sets_that_a_clock_has_passed_leave_a_restart_room_for_new_keys() {
    let (cluster, clock) = (Cluster::new(1), swell_node::Clock::default());
    let genesis = swell_node::unix_ms();
    let set = |first_slot| with_new_keys(&cluster, first_slot, 9999);
    let (first, last) = (set(0), set(1000));
    let node = by_clock(cluster.builder_in(0, first.clone()), genesis, &clock);
    for first_slot in [1, 2, 3] {
        node.set_validators(set(first_slot)).await.unwrap();
    }
    for slots in [10, 120, 120] {
        let_slots_pass(&node, &clock, slots).await;
    }
    eventually(async || node.status().await.unwrap().roster.epochs.len() == 1).await;
    node.set_validators(set(500)).await.unwrap();
    assert!(matches!(node.set_validators(last.clone()).await, Err(Error::TooManyKeys)));
    node.shutdown().await;
    let node = by_clock(cluster.builder_in(0, first), genesis, &clock);
    node.set_validators(last).await.unwrap();
}

#[tokio::test]
async fn a_false_clock_deletes_no_true_set_however_many_keys_they_have() {
    let (cluster, clock) = (Cluster::new(1), swell_node::Clock::default());
    let genesis = swell_node::unix_ms();
    clock.set_skew_ms(1_000_000 * LONG_SLOT_MS as i64);
    let node = by_clock(cluster.builder(0), genesis, &clock);
    let_slots_pass(&node, &clock, 120).await;
    for (first_slot, others) in [(110, 8400), (130, 8400), (140, 8400), (150, 0), (160, 0)] {
        node.set_validators(with_new_keys(&cluster, first_slot, others)).await.unwrap();
        let_slots_pass(&node, &clock, 1).await;
    }
    node.shutdown().await;
    clock.set_skew_ms(0);
    let node = by_clock(cluster.builder(0), genesis, &clock);
    assert_eq!(node.status().await.unwrap().swarm.epoch, 110, "a set is gone");
}

#[tokio::test]
async fn a_node_by_the_clock_that_keeps_restarting_reads_few_sets_and_takes_new_keys() {
    let (cluster, clock) = (Cluster::new(1), swell_node::Clock::default());
    let genesis = swell_node::unix_ms();
    for run in 1..=12 {
        let node = by_clock(cluster.builder(0), genesis, &clock);
        assert!(node.status().await.unwrap().roster.epochs.len() <= 7, "sets pile up");
        let_slots_pass(&node, &clock, 95).await;
        node.set_validators(with_new_keys(&cluster, run * 95, 9000)).await.unwrap();
        node.shutdown().await;
        // The disk keeps the last 4,096 sets, and a restart must add no file to those.
        let files = std::fs::read_dir(cluster.data_dir(0)).unwrap().map(|it| it.unwrap().path());
        let sets = files.filter(|path| path.extension().is_some_and(|it| it == "epoch"));
        assert_eq!(sets.count() as u64, 1 + run);
    }
}

#[tokio::test]
async fn a_short_run_with_a_false_clock_deletes_no_set_of_the_retained_slots() {
    let (cluster, clock) = (Cluster::new(1), swell_node::Clock::default());
    let genesis = swell_node::unix_ms();
    let large = with_new_keys(&cluster, 1, 999);
    let set = |first_slot| match first_slot {
        ..=250 => Cluster::set(first_slot, &cluster.validators),
        _ => ValidatorSet { first_slot, ..large.clone() },
    };
    for run in 0..4 {
        let node = by_clock(cluster.builder(0), genesis, &clock);
        let_slots_pass(&node, &clock, 70).await;
        for first_slot in run * 70 + 1..=run * 70 + 70 {
            node.set_validators(set(first_slot)).await.unwrap();
        }
        node.shutdown().await;
    }
    clock.set_skew_ms(1_000_000 * LONG_SLOT_MS as i64);
    let node = by_clock(cluster.builder(0), genesis, &clock);
    let_slots_pass(&node, &clock, 1).await;
    node.set_validators(set(281)).await.unwrap();
    node.shutdown().await;
    let has = |slot: &u64| cluster.data_dir(0).join(format!("{slot}.epoch")).exists();
    assert_eq!((182..=281).filter(has).count(), 100);
}

#[tokio::test]
async fn a_jump_keeps_no_file_of_the_slots_that_follow_it() {
    let cluster = Cluster::new(1);
    let node = cluster.builder(0).retained_slots(100).start().unwrap();
    for slot in [0, 1000] {
        node.advance_slot(slot).await.unwrap();
        let root = node.publish(slot, block(slot as _, 100_000)).await.unwrap().root();
        eventually(async || !crate::common::so_far(node.custody(root)).is_empty()).await;
    }
    for slot in (1020..=1200).step_by(20) {
        node.advance_slot(slot).await.unwrap();
    }
    let has = |number: u64| cluster.data_dir(0).join(format!("{number:012}.custody")).exists();
    eventually(async || !has(1)).await;
    assert!(has(0));
}

#[tokio::test]
async fn a_block_that_was_supplied_while_the_clock_was_ahead_leaves_the_disk() {
    let (cluster, clock) = (Cluster::new(1), swell_node::Clock::stretched(0.1));
    let builder = cluster.builder(0).retained_slots(100).slot_duration(Duration::from_millis(100));
    let builder = builder.genesis_unix_ms(swell_node::unix_ms()).clock(clock.clone());
    clock.set_skew_ms(1_000_000_000);
    let node = builder.start().unwrap();
    let root = node.supply(block(1, 1000)).await.unwrap();
    clock.set_skew_ms(0);
    eventually(async || !cluster.data_dir(0).join("000000000000.custody").exists()).await;
    assert!(node.custody(root).unwrap().is_empty());
}

#[tokio::test]
async fn peers_that_fetch_a_block_before_they_are_told_its_proposer_certify_it_afterwards() {
    let cluster = Cluster::new(4);
    let nodes = Vec::from_iter((0..4).map(|index| with_rounds(&cluster, index).start().unwrap()));
    ready(&nodes).await;
    advance(&nodes, ROUNDS).await;
    begin(&nodes[..1], ROUNDS, 0).await;
    let bytes = block(1, 200_000);
    let publication = nodes[0].publish(ROUNDS, bytes.clone()).await.unwrap();
    assert_everywhere(&nodes, publication.root(), &bytes).await;
    begin(&nodes, ROUNDS, 0).await;
    publication.dispersed(PATIENCE).await.unwrap();
}

#[tokio::test]
async fn a_block_that_was_deleted_is_still_expired_after_a_restart() {
    let cluster = Cluster::new(1);
    let start = || [cluster.builder(0).retained_slots(100).start().unwrap()];
    let nodes = start();
    advance(&nodes, 1).await;
    let mut events = nodes[0].events();
    let root = nodes[0].publish(1, block(1, 10_000)).await.unwrap().root();
    next_named(&mut events, "custody").await;
    for slot in (20..=200).step_by(20) {
        advance(&nodes, slot).await;
    }
    nodes[0].shutdown().await;
    let nodes = start();
    advance(&nodes, 200).await;
    ready(&nodes).await;
    let soon = Duration::from_millis(50);
    eventually(async || matches!(nodes[0].get_of_slot(root, 1, soon).await, Ok(Outcome::Expired)))
        .await;
    assert_eq!(nodes[0].get(root, soon).await.unwrap(), Outcome::Missing);
}

#[tokio::test]
async fn a_lost_guard_doubts_every_round_that_may_have_been_signed() {
    // A later round of a coming height, and a late one of a height whose rounds begin again.
    for (reached, signed) in [(6 * ROUNDS, 7 * ROUNDS + 1), (6 * ROUNDS + 20, 6 * ROUNDS + 20)] {
        let cluster = Cluster::new(1);
        let nodes = [with_rounds(&cluster, 0).start().unwrap()];
        begin(&nodes, reached, 0).await;
        nodes[0].set_proposer(signed, key(0).public()).await.unwrap();
        nodes[0].publish(signed, "a block").await.unwrap();
        nodes[0].shutdown().await;
        for file in std::fs::read_dir(cluster.data_dir(0)).unwrap().map(Result::unwrap) {
            if file.file_name() != "identity" {
                std::fs::remove_file(file.path()).unwrap();
            }
        }

        let nodes = [with_rounds(&cluster, 0).start().unwrap()];
        for slot in [6 * ROUNDS, signed] {
            begin(&nodes, slot, 0).await;
            let refusal = nodes[0].publish(slot, "another block").await;
            assert!(matches!(refusal, Err(Error::Guard(_))), "it signs slot {slot}");
        }
    }
}

/// Stops a lone validator, deletes the files that are `lost`, and starts it again.
async fn after_losing(cluster: &Cluster, node: &Node, lost: impl Fn(&str) -> bool) -> [Node; 1] {
    node.shutdown().await;
    for file in std::fs::read_dir(cluster.data_dir(0)).unwrap().map(Result::unwrap) {
        if lost(&file.file_name().to_string_lossy()) {
            std::fs::remove_file(file.path()).unwrap();
        }
    }
    [with_rounds(cluster, 0).start().unwrap()]
}

async fn signs(nodes: &[Node], slot: u64, block: &'static str) -> bool {
    begin(nodes, slot, 0).await;
    nodes[0].publish(slot, block).await.is_ok()
}

/// Nobody has seen what it signed, and only `rounds` is left to show that.
#[tokio::test]
async fn a_lost_guard_spares_the_late_rounds_beyond_the_last_that_was_signed() {
    let is_lost = |name: &str| !["identity", "rounds"].contains(&name);
    for signed in [6 * ROUNDS + 3, 6 * ROUNDS + 20, 7 * ROUNDS + 1] {
        let cluster = Cluster::new(1);
        let nodes = [with_rounds(&cluster, 0).start().unwrap()];
        assert!(signs(&nodes, signed, "a block").await);
        let nodes = after_losing(&cluster, &nodes[0], is_lost).await;
        let rounds = [0, 3, 8, 9, 20, 21, ROUNDS, ROUNDS + 1, ROUNDS + 2];
        for slot in rounds.map(|round| 6 * ROUNDS + round) {
            let is_free = slot > signed.max(6 * ROUNDS + 8) && slot != 7 * ROUNDS;
            assert_eq!(signs(&nodes, slot, "another block").await, is_free, "{signed}, {slot}");
        }
        // What it has signed there is guarded as ever, and a restart costs no further turn.
        let nodes =
            after_losing(&cluster, &nodes[0], |name| name != "guard" && is_lost(name)).await;
        assert!(!signs(&nodes, 7 * ROUNDS + 2, "a third block").await);
        assert!(signs(&nodes, 7 * ROUNDS + 3, "a third block").await);
    }
}

async fn does_a_height_pass_without(lost: &[&str]) -> bool {
    let cluster = Cluster::new(1);
    let nodes = [with_rounds(&cluster, 0).start().unwrap()];
    begin(&nodes, 6 * ROUNDS, 0).await;
    let nodes = after_losing(&cluster, &nodes[0], |name| lost.contains(&name)).await;
    for slot in [0, 1, 50, ROUNDS - 1].map(|round| 6 * ROUNDS + round) {
        if signs(&nodes, slot, "a block").await {
            return true;
        }
    }
    false
}

#[tokio::test]
async fn a_lost_guard_halts_no_height() {
    assert!(does_a_height_pass_without(&["guard"]).await, "the height never passes");
}

#[tokio::test]
#[should_panic(expected = "the height never passes")]
async fn known_issue_c26_nor_does_one_that_is_lost_with_its_record_of_rounds() {
    assert!(does_a_height_pass_without(&["guard", "rounds"]).await, "the height never passes");
}

#[tokio::test]
async fn a_restart_in_the_first_heights_does_not_walk_the_rounds_before_them() {
    const ROUNDS: u64 = 1 << 24;
    let cluster = Cluster::new(1);
    for _ in 0..2 {
        let set = ValidatorSet { first_slot: 100_000 * ROUNDS, ..told(&cluster) };
        let builder = cluster.builder_in(0, set).rounds_per_height(ROUNDS.try_into().unwrap());
        // There are billions of slot numbers in its last seconds.
        let builder = builder.slot_duration(Duration::from_millis(1));
        let (started, start) = tokio::sync::oneshot::channel();
        std::thread::spawn(|| started.send(builder.start().unwrap()).ok());
        let node = tokio::time::timeout(PATIENCE, start).await.unwrap().unwrap();
        tokio::time::timeout(PATIENCE, ready(std::slice::from_ref(&node))).await.unwrap();
        node.shutdown().await;
    }
}

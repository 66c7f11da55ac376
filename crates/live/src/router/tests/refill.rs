//! Custody that a node lacks: that all of it is fetched again, and that the node is not ready until then.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use super::chains::{HEIGHT, ROUNDS};
use super::network::Network;
use super::scripted::Scripted;
use crate::fixture::*;
use crate::wire::Message;
use crate::{Config, CustodyStatus, DiskError, Header, IndexSet, Input, Output, PeerId, Slot};

/// Publishes a block in each of so many slots, and lets all leave memory.
pub(super) fn with_blocks(size: usize, count: Slot) -> (Network, Vec<Sample>) {
    let mut network = Network::ready(size);
    let blocks = Vec::from_iter((SLOT..SLOT + count).map(|slot| Sample::new(slot, 32)));
    for block in &blocks {
        network.begin_slot(block.header.slot);
        network.publish(1, block);
        network.run(ms(500));
    }
    rest(&mut network);
    (network, blocks)
}

pub(super) fn rest(network: &mut Network) {
    network.begin_slot(network.slot + 3);
    network.run(ms(15_000));
}

pub(super) fn on_disk(network: &Network, node: usize, block: &Sample) -> IndexSet {
    let saved = network.disks[node].get(&block.id());
    saved.map_or(IndexSet::EMPTY, |(_, chunks)| chunks.keys().copied().collect())
}

fn lose(network: &mut Network, node: usize, block: &Sample, chunks: IndexSet) {
    let (_, saved) = network.disks[node].get_mut(&block.id()).unwrap();
    saved.retain(|&index, _| !chunks.contains(index));
    network.handle(node, Input::Lost(block.id(), chunks));
}

pub(super) fn wipe(network: &mut Network, node: usize) {
    network.disks[node].clear();
    network.restart(node);
}

/// How long the node takes to be ready.
pub(super) fn await_ready(network: &mut Network, node: usize) -> Duration {
    let began = network.now;
    while !network.swarm(node).is_ready() {
        assert!(network.now - began < ms(120_000), "it is never ready");
        network.run(ms(10));
    }
    network.now - began
}

#[test]
fn a_rolling_restart_with_empty_disks_loses_no_block() {
    for size in [4, 8] {
        let (mut network, blocks) = with_blocks(size, 40);
        network.work_time = ms(60);
        for node in 0..size {
            wipe(&mut network, node);
            await_ready(&mut network, node);
            let lacked = blocks.iter().filter(|it| on_disk(&network, node, it).len() < 32);
            assert_eq!(lacked.count(), 0, "node {node} of {size}");
        }
    }
}

#[test]
fn nor_does_one_in_which_each_node_is_told_the_slot_late() {
    let (mut network, blocks) = with_blocks(4, 10);
    let slot = network.slot;
    network.set_rounds(NonZeroU64::MIN, slot);
    network.run(ms(5000));
    network.slot = 0;
    wipe(&mut network, 2);
    network.run(ms(5000));
    network.begin_slot(slot);
    await_ready(&mut network, 2);
    assert!(blocks.iter().all(|it| on_disk(&network, 2, it).len() >= 32));
}

#[test]
fn a_wiped_node_gets_back_a_block_whose_slot_has_a_second_header() {
    let (mut network, blocks) = with_blocks(4, 40);
    for block in &blocks {
        let others = (0..=u8::MAX).map(|tag| header_by(PROPOSER, block.header.slot, 9, tag));
        let highest = others.max_by_key(|header| header.id()).unwrap();
        [0, 2, 3].into_iter().for_each(|to| network.say(1, to, Message::Headers(vec![highest])));
        network.run(ms(100));
    }
    network.run(ms(60_000));
    wipe(&mut network, 2);
    await_ready(&mut network, 2);
    assert!(blocks.iter().all(|it| on_disk(&network, 2, it).len() >= 32));
}

pub(super) fn told_epoch() -> Arc<crate::Epoch> {
    let roster = crate::Roster::new(validators(0..4)).unwrap();
    Arc::new(crate::Epoch::first(0, roster, [1; 32], Arc::new(crate::Told)))
}

#[test]
fn nor_does_one_on_a_chain_that_does_not_name_its_old_rounds_again() {
    let mut network = Network::with(4, told_epoch());
    network.set_rounds(NonZeroU64::new(ROUNDS).unwrap(), HEIGHT);
    network.run(ms(5000));
    let mut blocks = Vec::new();
    // Some heights have several blocks, and some have rounds with none.
    for (height, round) in (0..30)
        .flat_map(|it| [&[1][..], &[1, 2], &[3]][it as usize % 3].iter().map(move |r| (it, r)))
    {
        let block = Sample::new(HEIGHT + height * ROUNDS + round, 32);
        network.begin_slot(block.header.slot);
        (0..4).for_each(|it| {
            network.handle(it, Input::Proposer(network.slot, block.header.proposer))
        });
        network.publish(1, &block);
        network.run(ms(300));
        blocks.push(block);
    }
    rest(&mut network);
    for node in 0..4 {
        wipe(&mut network, node);
        await_ready(&mut network, node);
        let lacked = blocks.iter().filter(|it| on_disk(&network, node, it).len() < 32);
        assert_eq!(lacked.count(), 0, "node {node}");
    }
}

#[test]
fn an_unnamed_round_takes_the_word_of_over_a_third_and_a_true_signature() {
    let rounds_per_height = NonZeroU64::new(ROUNDS).unwrap();
    let config = Config { rounds_per_height, slots_follow_clock: false, ..config(ME) };
    let old = header(HEIGHT - ROUNDS + 1);
    let forged = Header { proposer: key(PeerId(2)).public(), ..old };
    for (header, listers, is_taken) in [(old, 1, false), (old, 2, true), (forged, 2, false)] {
        let mut node = Scripted::with(config.clone(), told_epoch(), HEIGHT);
        node.answers_sync = false;
        (1..4).for_each(|peer| node.connect(PeerId(peer)));
        node.run(ms(300));
        for peer in [1, 1, listers] {
            node.say(PeerId(peer), Message::Headers(vec![header]));
        }
        assert_eq!(node.swarm().header(old.id().root).is_some(), is_taken);
    }
}

#[test]
fn the_status_counts_what_is_left_and_a_lost_directory_ends_readiness() {
    let (mut network, blocks) = with_blocks(4, 5);
    assert_eq!(network.swarm(2).status().custody, CustodyStatus::default());
    blocks.iter().for_each(|block| lose(&mut network, 2, block, set(0..64)));
    let status = network.swarm(2).status();
    let expected = CustodyStatus { refilling: true, to_fetch: 5, unobtainable: 0 };
    assert_eq!((status.ready, status.custody), (false, expected));
    await_ready(&mut network, 2);
    assert!(blocks.iter().all(|it| on_disk(&network, 2, it).len() >= 32));
    network.run(ms(1000));
    assert_eq!(network.swarm(2).status().custody, CustodyStatus::default());
}

#[test]
fn a_block_that_nobody_has_keeps_a_node_waiting_only_for_seconds_and_only_at_its_start() {
    let (mut network, _) = with_blocks(4, 1);
    (0..4).for_each(|to| _ = (to != 1).then(|| network.say(1, to, empty_header(SLOT - 5))));
    for _ in 0..100 {
        network.run(ms(100));
        assert!(network.swarm(2).is_ready());
    }
    wipe(&mut network, 2);
    assert!(await_ready(&mut network, 2) < ms(10_000));
    let expected = CustodyStatus { refilling: false, to_fetch: 0, unobtainable: 1 };
    assert_eq!(network.swarm(2).status().custody, expected);
}

fn empty_header(slot: Slot) -> Message {
    Message::Headers(vec![header(slot)])
}

#[test]
fn nor_does_a_peer_that_claims_a_block_and_never_sends_it_keep_it_for_ever() {
    let (mut network, _) = with_blocks(4, 1);
    network.withholders.insert(1);
    network.disks[0].clear();
    network.disks[2].clear();
    network.disks[3].clear();
    [0, 2, 3].into_iter().for_each(|node| network.restart(node));
    await_ready(&mut network, 2);
    assert_eq!(network.swarm(2).status().custody.unobtainable, 1);
}

#[test]
fn a_node_is_not_ready_until_it_has_asked_three_peers_about_every_span_of_a_long_retention() {
    let config = Config { retained_slots: Some(1000), ..config(ME) };
    let mut node = Scripted::with(config, epoch(validators(0..4)), SLOT);
    (1..4).for_each(|peer| node.connect(PeerId(peer)));
    while !node.swarm().is_ready() {
        node.run(ms(10));
    }
    // Any one of them may have been away.
    for peer in (1..4).map(PeerId) {
        let firsts = pick!(node.seen.messages(peer), Message::Sync { first, .. } => *first);
        let is_asked = |slot| firsts.iter().any(|&first| (first..first + 256).contains(&slot));
        assert!((SLOT - 1000..=SLOT).all(is_asked));
    }
}

#[test]
fn a_chain_that_skips_slots_does_not_have_that_begin_again() {
    let config = Config { retained_slots: Some(4000), slots_follow_clock: false, ..config(ME) };
    let mut node = Scripted::with(config, epoch(validators(0..4)), 5000);
    (1..4).for_each(|peer| node.connect(PeerId(peer)));
    for step in 1..20 {
        node.handle(Input::Slot(5000 + 5 * step));
        node.run(ms(1000));
    }
    assert!(node.swarm().is_ready());
}

#[test]
fn two_emptied_nodes_that_are_cut_off_do_not_make_each_other_ready() {
    let mut node = Scripted::new(7, SLOT);
    node.answers_sync = false;
    node.connect(PROPOSER);
    for _ in 0..100 {
        node.run(ms(100));
        node.say(PROPOSER, Message::Synced { slot: SLOT, has_blocks: false });
    }
    assert!(node.swarm().is_refilling());
}

#[test]
fn the_last_validator_of_a_set_asks_those_that_have_left() {
    let (mut network, blocks) = with_blocks(4, 3);
    network.add_epoch(network.slot + 1, 0..1, 0);
    rest(&mut network);
    wipe(&mut network, 0);
    await_ready(&mut network, 0);
    assert!(blocks.iter().all(|it| on_disk(&network, 0, it).len() >= 32));
}

#[test]
fn earlier_rounds_are_all_listed_though_an_answer_has_room_for_few() {
    let mut network = Network::with(4, told_epoch());
    let slots = (1..=99).flat_map(|back| [1, 2].map(|round| HEIGHT - back * ROUNDS + round));
    let blocks = Vec::from_iter(slots.map(|slot| Sample::new(slot, 1)));
    for block in &blocks {
        let chunks = (0..block.layout().n()).map(|index| (index, block.encoded.chunk(index)));
        let saved = (block.header, chunks.collect::<std::collections::BTreeMap<_, _>>());
        (1..4).for_each(|node| _ = network.disks[node].insert(block.id(), saved.clone()));
    }
    network.set_rounds(NonZeroU64::new(ROUNDS).unwrap(), HEIGHT);
    for block in &blocks {
        for slot in [block.header.slot - 1, block.header.slot] {
            network.handle(0, Input::Proposer(slot, block.header.proposer));
        }
    }
    await_ready(&mut network, 0);
    assert_eq!(network.disks[0].len(), blocks.len());
}

#[test]
fn a_lone_validator_does_not_wait_for_what_its_disk_has_lost() {
    let (mut network, block) = (Network::ready(1), Sample::new(SLOT - 9, 32));
    network.disks[0].insert(block.id(), (block.header, [(0, block.encoded.chunk(0))].into()));
    network.restart(0);
    assert!(await_ready(&mut network, 0) < ms(6000));
}

#[test]
fn hundreds_of_blocks_that_nobody_has_are_all_judged_soon() {
    let config = Config { retained_slots: Some(1000), ..config(ME) };
    let mut node = Scripted::with(config, epoch(validators(0..4)), SLOT);
    for header in (SLOT - 500..SLOT - 100).map(header) {
        node.handle(Input::Restored { header: header.into(), chunks: set(0..1) });
    }
    (1..4).for_each(|peer| node.connect(PeerId(peer)));
    node.run(ms(35_000));
    assert!(node.swarm().is_ready(), "{:?}", node.status().custody);
}

#[test]
fn a_long_backlog_is_fetched_whole_and_with_few_questions() {
    for size in [2, 9] {
        let mut network = Network::ready(size);
        let blocks = Vec::from_iter((SLOT - 100..SLOT - 3).map(|slot| Sample::new(slot, 1)));
        let saved = |it: &Sample| {
            let chunks = (0..it.layout().n()).map(|index| (index, it.encoded.chunk(index)));
            (it.id(), (it.header, chunks.collect()))
        };
        for node in 0..size {
            network.disks[node].extend(blocks.iter().map(saved));
            network.restart(node);
        }
        network.run(ms(8000));
        wipe(&mut network, 0);
        let took = await_ready(&mut network, 0);
        assert!(took < ms(5000) && network.disks[0].len() == blocks.len(), "{took:?}");
    }
}

#[test]
fn a_damaged_chunk_outside_the_lane_is_fetched_again() {
    let (mut network, blocks) = with_blocks(16, 1);
    let (node, block) = (2, &blocks[0]);
    let lanes = network.epochs[0].lanes();
    let lane = lanes.custody(lanes.lane_of(PeerId(2)).unwrap(), block.layout());
    let index = set(0..32).difference(&lane).iter().next().unwrap();
    let before = on_disk(&network, node, block);
    lose(&mut network, node, block, set(index..index + 1));
    assert!(network.swarm(node).is_ready());
    network.run(ms(3000));
    assert_eq!(on_disk(&network, node, block), before);
}

#[test]
fn so_is_one_of_a_supplied_block() {
    let (mut network, block) = (Network::ready(4), Sample::new(SLOT, 32));
    for node in 0..4 {
        let config = config(PeerId(node as u32));
        let header = Header::stand_in(&config.chain, &config.key, SLOT, block.header.commitment);
        let chunks = (0..32).map(|index| (index, block.encoded.chunk(index))).collect();
        network.disks[node].insert(block.id(), (header, chunks));
        network.handle(node, Input::Supplied(header.into(), set(0..32)));
    }
    lose(&mut network, 2, &block, set(5..6));
    network.run(ms(3000));
    assert!(on_disk(&network, 2, &block).contains(5));
}

#[test]
fn so_is_evidence_and_then_the_node_rests() {
    for lost in [set(7..8), set(0..64)] {
        let (mut network, block) = (Network::ready(4), Sample::invalid(SLOT));
        network.publish(1, &block);
        rest(&mut network);
        lose(&mut network, 2, &block, lost);
        network.run(ms(5000));
        assert!(on_disk(&network, 2, &block).len() >= 32);
        network.run(ms(30_000));
        let status = network.swarm(2).status();
        assert!(status.ready && status.custody.to_fetch == 0, "{:?}", status.custody);
    }
}

#[test]
fn validators_that_have_left_are_dialled_for_custody() {
    let mut node = Scripted::new(4, SLOT);
    let roster = crate::Roster::new([validators(0..1), validators(4..8)].concat()).unwrap();
    let next = node.epoch.next(SLOT + 1, roster, [1; 32], Arc::new(crate::Listed(vec![1])));
    node.epoch = Arc::new(next);
    node.handle(Input::Epoch(node.epoch.clone()));
    node.handle(Input::Slot(SLOT + 20));
    (4..8).for_each(|peer| node.connect(PeerId(peer)));
    let seen = node.during(ms(4000), |node| node.say(PeerId(4), empty_header(SLOT)));
    assert!((1..4).all(|peer| seen.dials().contains(&PeerId(peer))));
    assert!(!node.swarm().is_ready());
    node.run(ms(10_000));
    assert!(node.swarm().is_ready());
}

#[test]
fn so_they_are_for_headers_if_only_joiners_are_linked() {
    let mut node = Scripted::new(4, SLOT);
    let roster = crate::Roster::new([validators(0..1), validators(4..8)].concat()).unwrap();
    let next = node.epoch.next(SLOT + 1, roster, [1; 32], Arc::new(crate::Listed(vec![1])));
    node.epoch = Arc::new(next);
    node.handle(Input::Epoch(node.epoch.clone()));
    node.handle(Input::Slot(SLOT + 20));
    let seen = node.during(ms(4000), |node| (4..8).for_each(|peer| node.connect(PeerId(peer))));
    assert!((1..4).all(|peer| seen.dials().contains(&PeerId(peer))) && !node.swarm().is_ready());
    node.run(ms(5000));
    assert!(node.swarm().is_ready());
}

#[test]
fn a_read_that_fails_on_one_bad_sector_is_made_again_without_it() {
    let (mut node, block) = (Scripted::new(4, SLOT), Sample::new(SLOT - 9, 32));
    let reads = |outputs: &[Output]| pick!(outputs, Output::Load(_, chunks) => chunks.clone());
    node.handle(Input::Restored { header: block.header.into(), chunks: set(0..64) });
    let seen =
        node.during(ms(100), |it| it.handle(Input::Fetch(block.id().root, it.now + ms(9000))));
    assert_eq!(reads(&seen.outputs), [set(0..64)]);
    let seen = node.during(ms(100), |node| {
        node.handle(Input::Lost(block.id(), set(0..3)));
        node.handle(Input::Loaded(block.id(), Err(DiskError)));
    });
    assert_eq!(reads(&seen.outputs), [set(3..64)]);
    let pieces = block.pieces(&set(3..64));
    let seen = node.during(ms(100), |node| node.handle(Input::Loaded(block.id(), Ok(pieces))));
    assert!(seen.outputs.iter().any(|output| matches!(output, Output::Answer(..))));
}

#[test]
fn each_set_is_asked_about_a_cell_in_which_the_set_changes() {
    for now in [2000, 2100] {
        let config = Config { retained_slots: Some(4000), ..config(ME) };
        let mut node = Scripted::with(config, epoch(validators(0..7)), now);
        let roster = crate::Roster::new([validators(0..1), validators(4..7)].concat()).unwrap();
        let next = node.epoch.next(20, roster, [1; 32], Arc::new(crate::Listed(vec![1])));
        node.handle(Input::Epoch(Arc::new(next)));
        (1..7).for_each(|peer| node.connect(PeerId(peer)));
        node.run(ms(20_000));
        assert!(node.swarm().is_ready());
        for peer in (4..7).map(PeerId) {
            let firsts = pick!(node.seen.messages(peer), Message::Sync { first, .. } => *first);
            assert!(firsts.iter().any(|&first| first <= 20), "only leavers were asked");
        }
    }
}

#[test]
fn a_survey_ends_though_the_last_block_expires_meanwhile() {
    let config = Config { retained_slots: Some(4000), ..config(ME) };
    let mut node = Scripted::with(config, epoch(validators(0..4)), 5000);
    node.answers_sync = false;
    (1..4).for_each(|peer| node.connect(PeerId(peer)));
    for step in 0..100 {
        node.run(ms(200));
        for peer in (1..4).map(PeerId) {
            node.say(peer, Message::Synced { slot: 5000, has_blocks: step < 5 });
        }
    }
    assert!(!node.swarm().is_refilling(), "it waits for a block");
}

#[test]
fn a_joiners_header_from_the_disk_stands_once_its_set_has_been_read() {
    let mut node = Scripted::with(config(ME), told_epoch(), SLOT);
    let header = header_by(PeerId(4), SLOT - 5, 9, 0);
    node.handle(Input::Restored { header: header.into(), chunks: set(0..1) });
    let roster = crate::Roster::new(validators(0..5)).unwrap();
    let next = node.epoch.next(SLOT - 9, roster, [2; 32], Arc::new(crate::Told));
    node.handle(Input::Epoch(Arc::new(next)));
    assert_eq!(node.swarm().header(header.id().root), Some(header));
}

/// What a node asks the others for, if only this lane-mate claims its lane, and sends nothing.
fn asked_of_others_beside(claimer: impl Fn(&Scripted) -> PeerId, wait: Duration) -> usize {
    let mut node = Scripted::ready(16, SLOT);
    let claimer = claimer(&node);
    let block = Sample::new(SLOT - 9, 32);
    node.say(claimer, Message::Headers(vec![block.header]));
    let (began, mut asked) = (node.now, 0);
    while node.now - began < wait {
        // A claim that has failed is made again at once.
        let seen =
            node.during(ms(20), |it| it.say(claimer, Message::Holding(block.id(), set(0..64))));
        for peer in seen.told(|it| matches!(it, Message::Watch(_))) {
            let held = if peer == claimer { set(0..64) } else { set(0..32) };
            node.say(peer, Message::Holding(block.id(), held));
        }
        let is_of_block = |it: &Message| {
            let lane = node.lane_chunks(node.my_lane(), &block);
            matches!(it, Message::Want { chunks, .. } if !chunks.is_subset(&lane))
        };
        asked += seen.told(is_of_block).into_iter().filter(|&peer| peer != claimer).count();
    }
    asked
}

#[test]
fn a_lane_that_only_the_proposer_claims_is_rebuilt_from_the_others_block() {
    assert!(asked_of_others_beside(|_| PROPOSER, ms(2000)) > 0);
}

#[test]
fn so_is_one_that_its_only_claimer_withholds() {
    assert!(asked_of_others_beside(|node| node.members(node.my_lane())[0], ms(30_000)) > 0);
}

#[test]
fn a_receipt_is_not_repeated_for_a_directory_that_has_just_been_replaced() {
    for is_replaced in [false, true] {
        let (mut node, block) = (Scripted::ready(4, SLOT), Sample::new(SLOT - 9, 32));
        node.handle(Input::Restored { header: block.header.into(), chunks: set(0..64) });
        let seen = node.during(ms(100), |node| {
            node.say(PROPOSER, Message::WantReceipts { block: block.id(), lane: false });
            // The driver finds this out when it looks.
            if is_replaced {
                node.handle(Input::Lost(block.id(), set(0..64)));
            }
        });
        assert_eq!(seen.told(|it| matches!(it, Message::Receipts(..))).is_empty(), is_replaced);
    }
}

#[test]
fn live_blocks_that_come_a_little_late_do_not_keep_a_survey_from_ending() {
    let config = Config { slot_duration: ms(10), retained_slots: Some(100), ..config(ME) };
    let mut node = Scripted::with(config, epoch(validators(0..4)), SLOT);
    (1..4).for_each(|peer| node.connect(PeerId(peer)));
    for slot in SLOT + 1..SLOT + 600 {
        node.handle(Input::Slot(slot));
        node.run(ms(10));
        node.say(PROPOSER, empty_header(slot - 9));
    }
    assert!(node.swarm().knows_headers());
}

#[test]
fn a_node_whose_disk_refuses_every_supply_is_not_ready() {
    let mut node = Scripted::ready(4, SLOT);
    node.handle(Input::SupplyFailed);
    node.run(ms(1500));
    assert!(node.swarm().is_ready(), "one mishap shows nothing");
    node.handle(Input::SupplyFailed);
    assert!(!node.swarm().is_ready());
    super::leases::supply(&mut node, &Sample::new(SLOT, 32));
    assert!(node.swarm().is_ready());
}

//! What peers list to a node that refills: all that they owe comes back, and no list keeps it waiting for ever.

use std::num::NonZeroU64;
use std::sync::Arc;

use super::chains::{HEIGHT, ROUNDS};
use super::network::Network;
use super::refill::{await_ready, on_disk, rest, told_epoch, wipe, with_blocks};
use super::scripted::Scripted;
use crate::fixture::*;
use crate::recovery::{LIST, LIST_END, LISTED};
use crate::wire::Message;
use crate::{Config, Epoch, Header, Input, Listed, PeerId, Roster, Slot, Told};

/// Puts all of a block on a disk, for the node's next start.
pub(super) fn put(network: &mut Network, node: usize, header: Header, block: &Sample) {
    let chunks = (0..block.layout().n()).map(|index| (index, block.encoded.chunk(index)));
    network.disks[node].insert(header.id(), (header, chunks.collect()));
}

/// The chunks of a block's root on a disk, under any header.
fn chunks_at(network: &Network, node: usize, block: &Sample) -> crate::IndexSet {
    let saves = network.disks[node].iter().filter(|(id, _)| id.root == block.id().root);
    saves.flat_map(|(_, (_, chunks))| chunks.keys().copied()).collect()
}

/// Empties each disk in turn, and says how many of these blocks are then lost.
fn roll(network: &mut Network, blocks: &[Sample]) -> usize {
    let nodes = 0..network.disks.len();
    for node in nodes.clone() {
        wipe(network, node);
        await_ready(network, node);
    }
    let is_lost = |block: &&Sample| {
        let mut chunks = crate::IndexSet::EMPTY;
        nodes.clone().for_each(|node| chunks.add_all(&chunks_at(network, node, block)));
        chunks.len() < block.layout().k()
    };
    blocks.iter().filter(is_lost).count()
}

/// A chain that has told 130 slots in 13 s, of which the first had a block.
fn outrun(size: usize, settings: fn(&mut Config)) -> (Network, Sample) {
    let (mut network, block) = (Network::ready(size), Sample::new(SLOT, 32));
    network.settings = settings;
    network.set_rounds(NonZeroU64::MIN, SLOT);
    network.run(ms(5000));
    network.publish(1, &block);
    for slot in SLOT + 1..SLOT + 130 {
        network.run(ms(100));
        network.begin_slot(slot);
    }
    (network, block)
}

#[test]
fn what_a_fast_chain_has_outrun_within_its_ten_minutes_comes_back() {
    let (mut network, block) = outrun(4, |_| ());
    assert_eq!(roll(&mut network, std::slice::from_ref(&block)), 0);
    assert!((0..4).all(|node| on_disk(&network, node, &block).len() >= 32));
}

#[test]
fn its_header_is_not_called_missing_meanwhile() {
    let (mut network, block) = outrun(4, |_| ());
    network.cut_off = Some(3);
    wipe(&mut network, 0);
    while !network.swarm(0).knows_headers() {
        network.run(ms(2));
    }
    assert_eq!(network.swarm(0).header(block.id().root), Some(block.header));
    assert!(await_ready(&mut network, 0) < ms(5000));
}

#[test]
fn its_header_comes_back_though_its_listers_link_one_by_one() {
    let (mut network, block) = outrun(4, |_| ());
    network.down = [2, 3].into();
    wipe(&mut network, 0);
    await_ready(&mut network, 0);
    network.down.remove(&2);
    network.run(ms(20_000));
    assert_eq!(network.swarm(0).header(block.id().root), Some(block.header));
    assert!(network.swarm(0).is_ready());
}

#[test]
fn so_does_what_it_outruns_while_the_node_is_fetching() {
    let mut network = Network::ready(4);
    let blocks = Vec::from_iter((SLOT - 90..SLOT - 50).map(|slot| Sample::new(slot, 32)));
    for block in &blocks {
        (1..4).for_each(|node| put(&mut network, node, block.header, block));
    }
    network.set_rounds(NonZeroU64::MIN, SLOT);
    network.work_time = ms(400);
    for slot in SLOT + 1..SLOT + 100 {
        network.run(ms(if slot == SLOT + 1 { 1500 } else { 10 }));
        network.begin_slot(slot);
    }
    await_ready(&mut network, 0);
    assert!(blocks.iter().all(|block| on_disk(&network, 0, block).len() >= 32));
}

#[test]
fn a_joiner_fetches_none_of_the_blocks_from_before_it_but_those_that_were_supplied() {
    let mut network = Network::with(5, epoch(validators(0..4)));
    let [published, supplied] = [SLOT - 10, SLOT - 9].map(|slot| Sample::new(slot, 32));
    network.add_epoch(SLOT - 5, 0..5, 1);
    for node in 0..4 {
        let Config { chain, key, .. } = config(PeerId(node as u32));
        let own = Header::stand_in(&chain, &key, SLOT, supplied.header.commitment);
        put(&mut network, node, published.header, &published);
        [supplied.header, own].into_iter().for_each(|it| put(&mut network, node, it, &supplied));
    }
    (0..5).for_each(|node| network.restart(node));
    await_ready(&mut network, 4);
    assert!(network.disks[4].len() == 1 && chunks_at(&network, 4, &supplied).len() >= 32);
}

#[test]
fn so_it_does_where_not_all_validators_are_linked() {
    let (mut network, block) = outrun(12, |config| config.tuning.overlay.entries = 8.0);
    assert_eq!(roll(&mut network, &[block]), 0);
}

/// Twenty-five validators with few contacts. Each but the first has a supplied block of its own. Six go down, and the first is emptied.
fn emptied_in_a_large_set() -> Network {
    let mut network = Network::with(25, epoch(validators(0..25)));
    network.settings = |config| {
        (config.tuning.overlay.entries, config.tuning.overlay.contacts) = (8.0, 1.0);
        (config.has_kept_disk, config.refilled_in) =
            (config.key.public() != key(ME).public(), SLOT);
    };
    for node in 1..25 {
        let (Config { chain, key, .. }, block) =
            (config(PeerId(node)), Sample::new(node.into(), 1));
        let header = Header::stand_in(&chain, &key, SLOT - 9, block.header.commitment);
        put(&mut network, node as usize, header, &block);
    }
    (0..25).for_each(|node| network.restart(node));
    network.run(ms(2000));
    network.down.extend(19..25);
    wipe(&mut network, 0);
    network
}

fn refilled_in_a_large_set() -> Network {
    let mut network = emptied_in_a_large_set();
    assert!(await_ready(&mut network, 0) < ms(15_000));
    network
}

#[test]
fn an_emptied_node_of_a_large_set_gets_the_supplied_blocks_of_those_that_are_no_contacts() {
    assert_eq!(refilled_in_a_large_set().disks[0].len(), 18);
}

#[test]
#[should_panic(expected = "each is asked only once")]
fn known_issue_n_yard3_it_gets_those_of_validators_that_were_down_too() {
    let mut network = refilled_in_a_large_set();
    network.down.clear();
    network.run(ms(10_000));
    assert_eq!(network.disks[0].len(), 24, "each is asked only once");
}

#[test]
#[should_panic(expected = "each is asked only once")]
fn known_issue_n_rim1_and_of_those_that_it_could_not_reach_for_a_moment() {
    let mut network = emptied_in_a_large_set();
    while network.swarm(0).status().custody.to_fetch == 0 {
        network.run(ms(1));
    }
    network.down = [0].into();
    network.run(ms(6000));
    network.down.clear();
    await_ready(&mut network, 0);
    assert_eq!(network.disks[0].len(), 24, "each is asked only once");
}

#[test]
#[should_panic(expected = "only its links are asked")]
fn known_issue_n_rim3_so_does_one_that_loses_its_directory_while_it_runs() {
    let mut network = Network::with(25, epoch(validators(0..25)));
    network.settings = |config| {
        (config.tuning.overlay.entries, config.tuning.overlay.contacts) = (8.0, 1.0);
        (config.has_kept_disk, config.refilled_in) = (true, SLOT);
    };
    for (node, holder) in (1..25).flat_map(|node| [(node, 0), (node, node)]) {
        let (Config { chain, key, .. }, block) =
            (config(PeerId(holder)), Sample::new(node.into(), 1));
        let header = Header::stand_in(&chain, &key, SLOT - 9, block.header.commitment);
        put(&mut network, holder as usize, header, &block);
    }
    (0..25).for_each(|node| network.restart(node));
    network.run(ms(8000));
    for (id, (_, chunks)) in std::mem::take(&mut network.disks[0]) {
        network.handle(0, Input::Lost(id, chunks.into_keys().collect()));
    }
    network.run(ms(1000));
    await_ready(&mut network, 0);
    assert_eq!(network.disks[0].len(), 24, "only its links are asked");
}

#[test]
fn but_nodes_that_are_emptied_in_turn_do_not_pass_it_on_for_ever() {
    let (mut network, block) = outrun(4, |_| ());
    for turn in 0..16 {
        wipe(&mut network, turn % 4);
        await_ready(&mut network, turn % 4);
        assert!(turn > 8 || !on_disk(&network, turn % 4, &block).is_empty());
        network.run(ms(60_000));
    }
    assert!((0..4).all(|node| chunks_at(&network, node, &block).is_empty()));
}

#[test]
fn blocks_over_a_lowered_limit_come_back() {
    let (mut network, blocks) = with_blocks(4, 3);
    network.settings = |config| config.max_block_bytes = 1000;
    (0..4).for_each(|node| network.restart(node));
    assert_eq!(roll(&mut network, &blocks), 0);
}

#[test]
fn so_do_the_current_slots_and_those_that_were_supplied() {
    let (mut network, block) = (Network::ready(4), Sample::new(SLOT, 32));
    network.settings = |config| config.max_block_bytes = 1000;
    (0..4).for_each(|node| put(&mut network, node, block.header, &block));
    let mut blocks = supplied(&mut network, &[0, 1, 2, 3], 1);
    assert!(blocks[0].layout().block_bytes() > 1000);
    blocks.push(block);
    assert_eq!(roll(&mut network, &blocks), 0);
}

#[test]
fn but_not_on_one_peers_word() {
    let (mut network, block) = (Network::ready(4), Sample::new(SLOT - 9, 32));
    put(&mut network, 1, block.header, &block);
    network.settings = |config| config.max_block_bytes = 1000;
    (1..4).for_each(|node| network.restart(node));
    wipe(&mut network, 0);
    await_ready(&mut network, 0);
    assert!(network.swarm(0).commitment(block.id().root).is_none());
}

#[test]
fn blocks_that_were_supplied_to_one_node_outlast_its_disk() {
    let mut network = Network::ready(4);
    let blocks = supplied(&mut network, &[3], 79);
    assert_eq!(roll(&mut network, &blocks), 0);
}

/// Has these nodes be supplied with so many small blocks.
pub(super) fn supplied(network: &mut Network, nodes: &[usize], count: Slot) -> Vec<Sample> {
    let blocks = Vec::from_iter((1..=count).map(|it| Sample::new(it, 1)));
    for &node in nodes {
        let Config { chain, key, .. } = config(PeerId(node as u32));
        for block in &blocks {
            put(
                network,
                node,
                Header::stand_in(&chain, &key, SLOT, block.header.commitment),
                block,
            );
        }
        network.restart(node);
    }
    blocks
}

#[test]
fn they_are_not_passed_on_for_ever_either() {
    let mut network = Network::ready(4);
    network.settings =
        |config| (config.retained_slots, config.slot_duration) = (Some(100), ms(500));
    network.set_rounds(NonZeroU64::MIN, SLOT);
    let blocks = supplied(&mut network, &[0, 1, 2, 3], 1);
    for turn in 0..12 {
        wipe(&mut network, turn % 4);
        await_ready(&mut network, turn % 4);
        assert!(turn > 3 || !chunks_at(&network, turn, &blocks[0]).is_empty());
        for _ in 0..30 {
            network.begin_slot(network.slot + 1);
            network.run(ms(500));
        }
    }
    assert!((0..4).all(|node| chunks_at(&network, node, &blocks[0]).is_empty()));
}

#[test]
fn the_status_counts_them_all_and_they_take_no_room_from_what_peers_want() {
    let mut network = Network::ready(4);
    supplied(&mut network, &[1], 250);
    wipe(&mut network, 0);
    while network.disks[0].is_empty() {
        network.run(ms(10));
    }
    assert!(network.swarm(0).status().custody.to_fetch > 240);
    await_ready(&mut network, 0);
    let node = network.swarm(0);
    assert!(
        node.status().custody.to_fetch < 2 && node.catalog.has_room_for_peers(&node.peers.members)
    );
}

#[test]
fn a_liars_invalid_ones_leave_the_chain_its_room_after_a_restart() {
    let mut network = Network::ready(4);
    let sound = supplied(&mut network, &[1], 3);
    let Config { chain, key, .. } = config(PeerId(1));
    for junk in (100..520).map(Sample::invalid) {
        let header = Header::stand_in(&chain, &key, SLOT + 1, junk.header.commitment);
        let first_k = (0..32).map(|index| (index, junk.encoded.chunk(index)));
        network.disks[1].insert(header.id(), (header, first_k.collect()));
    }
    network.restart(1);
    wipe(&mut network, 0);
    await_ready(&mut network, 0);
    assert!(sound.iter().all(|block| !chunks_at(&network, 0, block).is_empty()));
    assert!(network.disks[0].len() >= 200, "evidence is kept as far as there is room");
    for _ in 0..2 {
        network.restart(0);
        await_ready(&mut network, 0);
        let node = network.swarm(0);
        assert!(node.catalog.has_room_for_unasked(&node.peers.members));
        assert!(network.disks[0].len() <= 203);
    }
}

#[test]
fn their_lister_is_waited_for_if_it_goes_and_they_come_when_it_is_back() {
    for (absence, is_ready_meanwhile) in [(ms(25_000), false), (ms(90_000), true)] {
        let mut network = Network::ready(4);
        let blocks = supplied(&mut network, &[1], 80);
        wipe(&mut network, 0);
        while network.disks[0].is_empty() {
            network.run(ms(10));
        }
        network.cut_off = Some(1);
        network.restart(1);
        network.run(absence);
        assert_eq!(network.swarm(0).is_ready(), is_ready_meanwhile);
        network.cut_off = None;
        network.run(ms(20_000));
        assert!(blocks.iter().all(|block| !chunks_at(&network, 0, block).is_empty()));
    }
}

#[test]
fn they_all_come_though_the_node_is_paused() {
    let mut network = Network::ready(4);
    let blocks = supplied(&mut network, &[1], 40);
    wipe(&mut network, 0);
    while network.disks[0].is_empty() {
        network.run(ms(10));
    }
    // The node is paused.
    network.now += ms(45_000);
    await_ready(&mut network, 0);
    assert!(blocks.iter().all(|block| !chunks_at(&network, 0, block).is_empty()));
}

#[test]
fn they_are_not_lost_if_snapshots_put_every_directory_back() {
    for holders in [&[0, 1, 2, 3][..], &[0, 1]] {
        let mut network = Network::ready(4);
        network.settings = |config| (config.has_kept_disk, config.refilled_in) = (true, SLOT);
        let blocks = supplied(&mut network, holders, 1);
        assert_eq!(roll(&mut network, &blocks), 0, "it is on no disk");
    }
}

#[test]
fn but_a_restart_copies_none_from_before_it_stopped_nor_any_that_most_hold() {
    let restart = |holders: &[usize], settings: fn(&mut Config)| {
        let mut network = Network::ready(4);
        supplied(&mut network, holders, 5);
        network.begin_slot(SLOT + 5);
        network.run(ms(5000));
        network.settings = settings;
        network.restart(0);
        let wait = await_ready(&mut network, 0);
        network.run(ms(5000));
        assert!(network.disks[0].is_empty());
        wait
    };
    let with_no_doubt = |holders| {
        restart(holders, |it| (it.has_kept_disk, it.refilled_in) = (true, 9 * SLOT)) + ms(250)
    };
    let later = restart(&[1], |it| (it.has_kept_disk, it.refilled_in) = (true, SLOT + 5));
    assert!(later <= with_no_doubt(&[1]));
    let safe = restart(&[1, 2, 3], |it| (it.has_kept_disk, it.refilled_in) = (true, SLOT));
    assert!(safe <= with_no_doubt(&[1, 2, 3]));
}

#[test]
#[should_panic(expected = "it is on no disk")]
fn known_issue_n_list2_a_snapshot_loses_a_block_that_its_other_holder_has_had_for_longer() {
    let mut network = Network::ready(4);
    let blocks = supplied(&mut network, &[1], 1);
    network.begin_slot(SLOT + 5);
    // The first node is supplied with it only now, after its snapshot.
    network.settings = |config| (config.has_kept_disk, config.refilled_in) = (true, SLOT + 5);
    assert_eq!(roll(&mut network, &blocks), 0, "it is on no disk");
}

#[test]
fn it_does_not_if_peers_show_a_block_that_the_node_has_signed_since() {
    let restart = |settings: fn(&mut Config)| {
        let (mut network, own) = (Network::ready(4), Sample::new(SLOT + 6, 1));
        let blocks = supplied(&mut network, &[2], 1);
        network.begin_slot(SLOT + 6);
        network.run(ms(5000));
        network.publish(1, &own);
        network.run(ms(2000));
        network.settings = settings;
        wipe(&mut network, 1);
        await_ready(&mut network, 1);
        (!chunks_at(&network, 1, &blocks[0]).is_empty(), network.depleted.contains(&1))
    };
    assert_eq!(restart(|it| (it.has_kept_disk, it.refilled_in) = (true, SLOT + 5)), (true, true));
    // Its guard knows of that block, so this is a crash.
    let crash = |it: &mut Config| {
        (it.has_kept_disk, it.refilled_in, it.last_signed) = (true, SLOT + 5, Some(SLOT + 6));
    };
    assert_eq!(restart(crash), (false, false));
}

#[test]
fn a_node_that_takes_its_key_for_new_fetches_them_too() {
    let mut network = Network::ready(4);
    network.settings = |config| config.is_key_new = true;
    let blocks = supplied(&mut network, &[0, 1], 1);
    assert_eq!(roll(&mut network, &blocks), 0);
}

/// Node 4 starts with a key that seems new, in the slot in which it joins. Node 0 alone has so many blocks.
fn joining(first_slot: Slot, count: Slot) -> Network {
    let mut network = Network::with(5, epoch(validators(0..4)));
    network.add_epoch(first_slot, 0..5, 1);
    network.begin_slot(first_slot);
    network.run(ms(8000));
    // The others have long been ready, and so take none.
    supplied(&mut network, &[0], count);
    network.run(ms(5000));
    network.settings = |config| config.is_key_new = true;
    network.work_time = ms(500);
    wipe(&mut network, 4);
    network
}

#[test]
fn a_joiner_with_a_new_key_takes_those_from_before_its_set_in_the_background() {
    let idle = await_ready(&mut joining(SLOT + 20, 0), 4);
    let mut network = joining(SLOT + 20, 100);
    assert!(await_ready(&mut network, 4) <= idle + ms(3000), "it waits for them");
    let until = network.now + ms(120_000);
    while network.disks[4].len() < 100 {
        network.run(ms(10));
        assert!(network.swarm(4).is_ready() && network.now < until);
    }
}

#[test]
fn but_it_waits_for_those_that_it_may_have_been_given_as_a_validator() {
    let mut network = joining(SLOT + 1, 100);
    await_ready(&mut network, 4);
    assert_eq!(network.disks[4].len(), 100);
}

#[test]
fn their_time_does_not_run_while_the_nodes_own_disk_is_full() {
    let mut network = Network::ready(4);
    network.settings = |config| config.retained_slots = Some(1000);
    (0..4).for_each(|node| network.restart(node));
    let blocks = supplied(&mut network, &[1], 40);
    network.full = Some(0);
    wipe(&mut network, 0);
    network.run(ms(700_000));
    network.full = None;
    await_ready(&mut network, 0);
    assert_eq!(network.disks[0].len(), blocks.len());
}

#[test]
fn nor_are_they_given_up_while_it_has_room_only_for_small_blocks() {
    for seconds in [100, 700] {
        let mut network = Network::ready(4);
        network.settings = |config| {
            config.retained_slots = Some(1000);
            config.max_memory_bytes = 20_000.try_into().ok();
        };
        (0..4).for_each(|node| network.restart(node));
        network.run(ms(8000));
        let blocks = supplied(&mut network, &[1], 40);
        network.full = Some(0);
        wipe(&mut network, 0);
        for _ in 0..2 * seconds {
            network.run(ms(500));
            let now = network.now;
            network.swarm_mut(0).custody.on_write(now, Ok(()));
        }
        assert_eq!(network.swarm(0).custody_status().unobtainable, 0);
        network.full = None;
        await_ready(&mut network, 0);
        assert_eq!(network.disks[0].len(), blocks.len(), "after {seconds} s");
    }
}

/// Their holder is too slow to send one between two pairs of the clients' fetches.
#[test]
fn clients_that_keep_taking_its_places_do_not_make_it_give_them_up() {
    let mut network = Network::ready(4);
    network.settings = |config| config.max_memory_bytes = 20_000.try_into().ok();
    (0..4).for_each(|node| network.restart(node));
    network.run(ms(8000));
    let blocks = supplied(&mut network, &[1], 2);
    network.withholders.insert(1);
    wipe(&mut network, 0);
    for step in 0..100 {
        network.run(ms(500));
        for block in [1000 + 2 * step, 1001 + 2 * step].map(|it| Sample::new(it, 1)) {
            super::errands::supply(&mut network, 2, &block);
            network.handle(0, Input::Fetch(block.id().root, network.now + ms(2000)));
        }
    }
    assert!(!network.swarm(0).is_ready());
    network.withholders.clear();
    network.restart(1);
    await_ready(&mut network, 0);
    assert!(blocks.iter().all(|block| !chunks_at(&network, 0, block).is_empty()));
}

#[test]
fn their_time_does_not_run_while_clients_fetches_go_first() {
    let mut network = Network::ready(4);
    network.settings = |config| {
        (config.max_memory_bytes, config.retained_slots) = (20_000.try_into().ok(), Some(1000));
    };
    (0..4).for_each(|node| network.restart(node));
    network.run(ms(8000));
    let blocks = supplied(&mut network, &[1], 40);
    network.work_time = ms(1000);
    wipe(&mut network, 0);
    for step in 0..650 {
        for block in [1000 + 2 * step, 1001 + 2 * step].map(|it| Sample::new(it, 1)) {
            super::errands::supply(&mut network, 2, &block);
            network.handle(0, Input::Fetch(block.id().root, network.now + ms(6000)));
        }
        network.run(ms(1000));
    }
    network.work_time = ms(5);
    await_ready(&mut network, 0);
    assert!(blocks.iter().all(|block| !chunks_at(&network, 0, block).is_empty()));
}

#[test]
fn they_come_after_ten_minutes_too_if_their_lister_still_owes_them() {
    for has_listed in [true, false] {
        let mut network = Network::ready(4);
        network.settings = |config| config.retained_slots = Some(1000);
        (0..4).for_each(|node| network.restart(node));
        let blocks = supplied(&mut network, &[1], 60);
        wipe(&mut network, 0);
        while has_listed && network.disks[0].is_empty() {
            network.run(ms(10));
        }
        network.cut_off = Some(1);
        network.refilled.clear();
        network.run(ms(800_000));
        assert!(network.swarm(0).is_ready() && network.refilled.contains(&0));
        network.cut_off = None;
        network.run(ms(90_000));
        assert_eq!(network.disks[0].len(), blocks.len(), "{has_listed}");
    }
}

#[test]
fn damaged_ones_do_not_hold_up_the_rest_of_a_list() {
    let mut network = Network::ready(4);
    let blocks = supplied(&mut network, &[1], 30);
    network.run(ms(5000));
    // Those that are listed last are taken first. Only a read shows the damage.
    network.disks[1].values_mut().skip(10).for_each(|(_, chunks)| chunks.clear());
    wipe(&mut network, 0);
    await_ready(&mut network, 0);
    let is_kept = |block: &&Sample| !chunks_at(&network, 0, block).is_empty();
    assert_eq!(blocks.iter().filter(is_kept).count(), 10);
}

#[test]
fn a_limit_that_is_lowered_far_leaves_room_for_as_many_as_before() {
    let mut network = Network::ready(4);
    network.settings = |it| it.max_block_bytes = Sample::new(1, 1).layout().block_bytes() / 20;
    let blocks = supplied(&mut network, &[0, 1, 2, 3], 30);
    wipe(&mut network, 0);
    await_ready(&mut network, 0);
    assert_eq!(network.disks[0].len(), blocks.len());
}

#[test]
fn copies_that_are_about_to_go_make_no_supplied_block_safe() {
    let mut network = Network::ready(7);
    supplied(&mut network, &[2, 3, 4, 5, 6], 1);
    network.run(ms(40_000));
    let blocks = supplied(&mut network, &[1], 1);
    network.run(ms(5000));
    network.settings = |config| config.has_kept_disk = true;
    wipe(&mut network, 0);
    await_ready(&mut network, 0);
    assert!(!chunks_at(&network, 0, &blocks[0]).is_empty());
}

#[test]
fn by_the_clock_too_a_block_that_has_just_been_saved_does_not_do_for_its_supply() {
    let (mut network, block) = (Network::ready(4), Sample::new(SLOT - 65, 1));
    (1..4).for_each(|node| put(&mut network, node, block.header, &block));
    let Config { chain, key, .. } = config(PeerId(1));
    put(&mut network, 1, Header::stand_in(&chain, &key, SLOT, block.header.commitment), &block);
    (1..4).for_each(|node| network.restart(node));
    network.run(ms(5000));
    network.cut_off = Some(1);
    wipe(&mut network, 0);
    await_ready(&mut network, 0);
    network.cut_off = None;
    network.run(ms(15_000));
    assert!(network.disks[0].keys().any(|id| id.slot == SLOT));
}

#[test]
fn a_restart_saves_none_again_for_a_peers_copy_that_is_only_somewhat_younger() {
    for (age, copies) in [(ms(100_000), 1), (ms(400_000), 2)] {
        let mut network = Network::ready(4);
        supplied(&mut network, &[0, 1], 1);
        network.begin_slot(SLOT + 1);
        network.run(ms(5000));
        network.settings = |it| (it.has_kept_disk, it.refilled_in) = (true, SLOT + 1);
        network.restart(0);
        let (block, age) =
            (*network.disks[0].keys().next().unwrap(), crate::Age { time: age, heights: 0 });
        network.handle(0, Input::Aged { block, age, has_other_header: false });
        await_ready(&mut network, 0);
        assert_eq!(network.disks[0].len(), copies);
    }
}

#[test]
fn lists_that_overlap_leave_their_room_to_a_long_one() {
    let mut network = Network::ready(4);
    network.settings = |it| it.max_block_bytes = Sample::new(1, 1).layout().block_bytes();
    supplied(&mut network, &[2, 3], 140);
    let blocks = supplied(&mut network, &[1], 300);
    wipe(&mut network, 0);
    await_ready(&mut network, 0);
    assert_eq!(network.disks[0].len(), blocks.len());
}

#[test]
fn a_peer_that_could_not_read_its_disk_is_asked_again() {
    for restarts in [false, true] {
        let mut network = Network::ready(4);
        let blocks = supplied(&mut network, &[1], 3);
        let disk = std::mem::take(&mut network.disks[1]);
        network.restart(1);
        network.handle(1, Input::Unread(true));
        wipe(&mut network, 0);
        assert!(await_ready(&mut network, 0) < ms(5000));
        network.run(ms(30_000));
        network.disks[1] = disk.clone();
        for (header, chunks) in disk.into_values() {
            let chunks = chunks.into_keys().collect();
            network.handle(1, Input::Restored { header: Box::new(header), chunks });
        }
        if restarts {
            network.restart(1)
        } else {
            network.handle(1, Input::Unread(false))
        }
        network.run(ms(10_000));
        assert!(blocks.iter().all(|block| !chunks_at(&network, 0, block).is_empty()));
    }
}

#[test]
fn a_node_that_has_lost_chunks_takes_its_note_back_until_it_has_them_again() {
    let mut network = Network::ready(4);
    supplied(&mut network, &[0, 1], 1);
    network.run(ms(5000));
    network.cut_off = Some(1);
    network.refilled.clear();
    for (id, (_, chunks)) in std::mem::take(&mut network.disks[0]) {
        network.handle(0, Input::Lost(id, chunks.into_keys().collect()));
    }
    await_ready(&mut network, 0);
    network.begin_slot(SLOT + 1);
    network.run(ms(5000));
    assert!(!network.refilled.contains(&0) && network.depleted == [0]);
    network.cut_off = None;
    network.run(ms(60_000));
    assert!(network.refilled.contains(&0) && network.disks[0].len() == 1);
}

#[test]
fn one_long_list_has_the_room_that_short_ones_leave() {
    let mut network = Network::ready(4);
    network.settings = |it| it.max_block_bytes = Sample::new(1, 1).layout().block_bytes();
    supplied(&mut network, &[2, 3], 1);
    let blocks = supplied(&mut network, &[1], 150);
    wipe(&mut network, 0);
    await_ready(&mut network, 0);
    assert_eq!(network.disks[0].len(), blocks.len());
}

#[test]
fn a_supply_of_a_block_that_is_still_retained_lasts_from_its_own_slot() {
    let (mut network, block) = (Network::ready(4), Sample::new(SLOT - 90, 1));
    network.settings =
        |config| (config.retained_slots, config.slot_duration) = (Some(100), ms(500));
    for node in 0..4 {
        let Config { chain, key, .. } = config(PeerId(node as u32));
        let own = Header::stand_in(&chain, &key, SLOT, block.header.commitment);
        [block.header, own].into_iter().for_each(|header| put(&mut network, node, header, &block));
    }
    network.set_rounds(NonZeroU64::MIN, SLOT);
    assert_eq!(roll(&mut network, std::slice::from_ref(&block)), 0);
    for _ in 0..60 {
        network.begin_slot(network.slot + 1);
        network.run(ms(500));
    }
    assert!((0..4).all(|node| !chunks_at(&network, node, &block).is_empty()));
}

#[test]
fn so_it_does_if_that_adds_only_a_small_part_of_a_long_retention() {
    let (mut network, block) = (Network::ready(4), Sample::new(SLOT + 5000, 1));
    network.settings = |it| (it.retained_slots, it.slot_duration) = (Some(5000), ms(5));
    for node in 0..4 {
        let Config { chain, key, .. } = config(PeerId(node as u32));
        let own = Header::stand_in(&chain, &key, SLOT + 5060, block.header.commitment);
        [block.header, own].into_iter().for_each(|header| put(&mut network, node, header, &block));
    }
    network.set_rounds(NonZeroU64::MIN, SLOT + 5060);
    assert_eq!(roll(&mut network, std::slice::from_ref(&block)), 0);
    assert!(network.disks.iter().all(|disk| disk.keys().any(|id| id.slot == SLOT + 5060)));
}

#[test]
fn so_does_that_of_a_block_that_is_still_live() {
    let (mut network, block) = (Network::ready(4), Sample::new(SLOT, 1));
    network.settings =
        |config| (config.retained_slots, config.slot_duration) = (Some(100), ms(100));
    (0..4).for_each(|node| put(&mut network, node, block.header, &block));
    network.set_rounds(NonZeroU64::MIN, SLOT + 25);
    network.run(ms(5000));
    for node in 0..4 {
        let Config { chain, key, .. } = config(PeerId(node as u32));
        let own = Header::stand_in(&chain, &key, SLOT, block.header.commitment);
        network.handle(node, Input::Supplied(own.into(), set(0..1)));
    }
    assert_eq!(roll(&mut network, std::slice::from_ref(&block)), 0);
    for _ in 0..100 {
        network.begin_slot(network.slot + 1);
        network.run(ms(100));
    }
    assert!((0..4).all(|node| !chunks_at(&network, node, &block).is_empty()));
}

#[test]
fn a_node_that_has_yet_to_hear_a_peer_notes_no_refill_and_asks_it_after_a_lag_too() {
    let mut network = Network::ready(4);
    network.set_rounds(NonZeroU64::MIN, SLOT);
    let blocks = supplied(&mut network, &[1], 3);
    network.run(ms(5000));
    network.cut_off = Some(1);
    wipe(&mut network, 0);
    network.refilled.clear();
    await_ready(&mut network, 0);
    (1..4).for_each(|node| network.handle(node, Input::Slot(SLOT + 20)));
    network.run(ms(8000));
    assert!(network.swarm(0).is_behind());
    network.begin_slot(SLOT + 20);
    await_ready(&mut network, 0);
    assert!(!network.refilled.contains(&0));
    network.cut_off = None;
    network.run(ms(15_000));
    assert!(network.refilled.contains(&0) && network.disks[0].len() == blocks.len());
}

#[test]
fn leavers_keep_what_a_fast_chain_has_outrun_though_the_new_set_has_nothing() {
    let (mut network, block) =
        (Network::with(8, epoch(validators(0..4))), Sample::new(SLOT - 9, 32));
    network.add_epoch(SLOT + 1, 4..8, 1);
    (0..4).for_each(|node| put(&mut network, node, block.header, &block));
    network.set_rounds(NonZeroU64::MIN, SLOT);
    network.run(ms(5000));
    for slot in SLOT + 1..SLOT + 130 {
        network.run(ms(50));
        network.begin_slot(slot);
    }
    wipe(&mut network, 0);
    network.run(ms(10_000));
    assert!(chunks_at(&network, 0, &block).len() >= 32);
}

#[test]
fn leavers_that_have_restarted_or_been_emptied_still_let_each_other_in() {
    let mut network = Network::with(6, epoch(validators(0..3)));
    network.add_epoch(SLOT + 1, 3..6, 1);
    network.settings = |config| config.is_key_new = true;
    network.set_rounds(NonZeroU64::MIN, SLOT);
    network.run(ms(10_000));
    network.settings = |_| ();
    let blocks = supplied(&mut network, &[0, 1, 2], 1);
    network.run(ms(5000));
    for slot in SLOT + 1..SLOT + 130 {
        network.run(ms(50));
        network.begin_slot(slot);
    }
    assert!((3..6).all(|node| network.disks[node].is_empty()), "the new set has it");
    for node in 0..3 {
        network.restart(node);
        await_ready(&mut network, node);
        network.run(ms(2000));
    }
    for node in 0..3 {
        wipe(&mut network, node);
        await_ready(&mut network, node);
        network.run(ms(2000));
        assert!(!chunks_at(&network, node, &blocks[0]).is_empty(), "at {node}");
    }
}

#[test]
#[should_panic(expected = "the stayer shuts it out")]
fn known_issue_n_weir2_a_stayer_that_was_emptied_and_has_restarted_lets_an_emptied_leaver_in() {
    let comes_back = |was_emptied: bool| {
        let mut network = Network::with(4, epoch(validators(0..2)));
        network.add_epoch(SLOT + 1, 1..4, 1);
        network.settings = |config| config.is_key_new = true;
        network.set_rounds(NonZeroU64::MIN, SLOT);
        network.run(ms(10_000));
        network.settings = |_| ();
        let blocks = supplied(&mut network, &[0, 1], 1);
        network.run(ms(5000));
        for slot in SLOT + 1..SLOT + 130 {
            network.run(ms(50));
            network.begin_slot(slot);
        }
        if was_emptied {
            wipe(&mut network, 1);
            await_ready(&mut network, 1);
            network.run(ms(2000));
        }
        assert!(!chunks_at(&network, 1, &blocks[0]).is_empty());
        network.restart(1);
        await_ready(&mut network, 1);
        network.run(ms(15_000));
        wipe(&mut network, 0);
        network.run(ms(30_000));
        !chunks_at(&network, 0, &blocks[0]).is_empty()
    };
    assert!(comes_back(false));
    assert!(comes_back(true), "the stayer shuts it out");
}

#[test]
fn a_proposers_further_roots_are_not_taken_on_its_own_word() {
    let mut network = Network::ready(4);
    for block in (1..9).map(|it| Sample::new(it, 1).signed_for(SLOT - 9)) {
        put(&mut network, 1, block.header, &block);
    }
    network.restart(1);
    wipe(&mut network, 0);
    await_ready(&mut network, 0);
    assert_eq!(network.disks[0].len(), 2);
}

#[test]
fn every_peer_that_links_late_is_asked() {
    let mut network = Network::ready(7);
    let blocks = supplied(&mut network, &[2], 2);
    put(&mut network, 1, Sample::new(SLOT - 9, 1).header, &Sample::new(SLOT - 9, 1));
    network.down = [1, 2].into();
    (1..3).for_each(|node| network.restart(node));
    wipe(&mut network, 0);
    await_ready(&mut network, 0);
    for node in 1..3 {
        network.down.remove(&node);
        network.run(ms(60_000));
    }
    assert!(blocks.iter().all(|block| !chunks_at(&network, 0, block).is_empty()));
}

#[test]
fn a_node_that_is_told_its_slot_late_waits_for_the_lists_though_no_retained_slot_has_a_block() {
    let (mut network, block) = outrun(4, |_| ());
    let slot = std::mem::replace(&mut network.slot, 0);
    wipe(&mut network, 0);
    network.run(ms(2000));
    network.begin_slot(slot);
    await_ready(&mut network, 0);
    assert!(on_disk(&network, 0, &block).len() >= 32);
    // The disk shows it from the first moment.
    assert!(network.spared[0].contains(&block.id()));
}

/// Blocks of rounds that nobody names again, on the first four disks.
fn unnamed(network: &mut Network, heights: u64, rounds: u64) -> Vec<Sample> {
    let slots =
        (1..=heights).flat_map(|back| (0..rounds).map(move |it| HEIGHT - back * ROUNDS + it));
    let blocks = Vec::from_iter(slots.map(|slot| Sample::new(slot, 1)));
    for block in &blocks {
        (0..4).for_each(|node| put(network, node, block.header, block));
    }
    network.set_rounds(NonZeroU64::new(ROUNDS).unwrap(), HEIGHT);
    network.run(ms(5000));
    blocks
}

#[test]
fn all_rounds_of_a_height_come_back_under_their_own_headers() {
    let mut network = Network::with(4, told_epoch());
    let blocks = unnamed(&mut network, 2, 70);
    wipe(&mut network, 0);
    await_ready(&mut network, 0);
    assert!(blocks.iter().all(|block| !on_disk(&network, 0, block).is_empty()));
}

#[test]
fn so_they_do_at_a_validator_that_has_most_of_the_stake() {
    let mut validators = validators(0..4);
    validators[0].stake = 7;
    let epoch = Epoch::first(0, Roster::new(validators).unwrap(), [1; 32], Arc::new(Told));
    let mut network = Network::with(4, Arc::new(epoch));
    let blocks = unnamed(&mut network, 2, 3);
    assert_eq!(roll(&mut network, &blocks), 0);
}

#[test]
fn also_if_its_peers_run_a_release_that_gives_no_lists() {
    let mut validators = validators(0..3);
    validators[0].stake = 9;
    let epoch = Epoch::first(0, Roster::new(validators).unwrap(), [1; 32], Arc::new(Told));
    let rounds_per_height = NonZeroU64::new(ROUNDS).unwrap();
    let config = Config { rounds_per_height, slots_follow_clock: false, ..config(ME) };
    let (mut node, old) =
        (Scripted::with(config, Arc::new(epoch), HEIGHT), header(HEIGHT - ROUNDS + 1));
    node.answers_sync = false;
    (1..3).for_each(|peer| node.connect(PeerId(peer)));
    node.run(ms(300));
    for peer in (1..3).map(PeerId) {
        node.say(peer, Message::Headers(vec![old]));
        node.say(peer, Message::Synced { slot: HEIGHT, has_blocks: true });
    }
    node.answers_sync = true;
    node.run(ms(4000));
    assert_eq!(node.swarm().header(old.id().root), Some(old));
}

#[test]
fn and_from_a_single_holder_while_the_chain_goes_on() {
    let (mut network, block) =
        (Network::with(4, told_epoch()), Sample::new(HEIGHT - 5 * ROUNDS, 32));
    network.settings =
        |config| (config.retained_slots, config.slot_duration) = (Some(100), ms(500));
    put(&mut network, 3, block.header, &block);
    network.set_rounds(NonZeroU64::new(ROUNDS).unwrap(), HEIGHT);
    for node in [0, 3, 1, 2, 0] {
        wipe(&mut network, node);
        await_ready(&mut network, node);
        assert!(chunks_at(&network, node, &block).len() >= 32, "node {node}");
        for _ in 0..10 {
            network.begin_slot(network.slot + ROUNDS);
            network.run(ms(500));
        }
    }
}

#[test]
fn and_when_most_of_their_set_has_left() {
    let mut network = Network::with(7, told_epoch());
    let roster = Roster::new([validators(0..1), validators(4..7)].concat()).unwrap();
    let next = network.epochs[0].next(HEIGHT - 10 * ROUNDS, roster, [2; 32], Arc::new(Told));
    network.epochs.push(Arc::new(next));
    let blocks = unnamed(&mut network, 14, 1).split_off(10);
    assert_eq!(roll(&mut network, &blocks), 0);
    assert!(blocks.iter().all(|block| !on_disk(&network, 0, block).is_empty()));
}

#[test]
fn a_block_of_a_round_that_the_nodes_own_chain_has_yet_to_reach_comes_back() {
    for settings in [|_| (), |config| config.has_kept_disk = true] as [fn(&mut Config); 2] {
        let (mut network, block) = (Network::with(4, told_epoch()), Sample::new(HEIGHT + 2, 32));
        network.settings = settings;
        (0..4).for_each(|node| put(&mut network, node, block.header, &block));
        network.set_rounds(NonZeroU64::new(ROUNDS).unwrap(), HEIGHT);
        assert_eq!(roll(&mut network, &[block]), 0);
    }
}

#[test]
fn a_peer_that_is_linked_only_after_the_node_is_ready_is_asked_too() {
    let mut network = Network::with(4, told_epoch());
    let blocks = unnamed(&mut network, 2, 1);
    network.cut_off = Some(3);
    (0..3).for_each(|node| wipe(&mut network, node));
    await_ready(&mut network, 0);
    network.cut_off = None;
    network.run(ms(15_000));
    assert!(blocks.iter().all(|block| !chunks_at(&network, 0, block).is_empty()));
    assert!(network.swarm(0).is_ready());
}

#[test]
fn blocks_of_a_set_that_the_node_was_not_given_come_back() {
    let (mut network, first) = (Network::ready(4), SLOT + 1);
    network.add_epoch(first, 0..4, 2);
    network.add_epoch(first + 1, 0..4, 1);
    let (block, signer) = (Sample::new(first, 32), config(PeerId(2)));
    let header = Header::sign(&signer.chain, &signer.key, first, block.header.commitment);
    network.begin_slot(first + 9);
    for node in 1..4 {
        put(&mut network, node, header, &block);
        network.restart(node);
    }
    network.epochs.remove(1);
    wipe(&mut network, 0);
    await_ready(&mut network, 0);
    assert!(chunks_at(&network, 0, &block).len() >= 32);
}

/// Empties each of these members in turn in this slot, the last first, and gives it only the founders' set and the one in
/// force. Each must get back the block that the last founder has signed in the set between.
fn roll_without_a_set(founders: u32, members: std::ops::Range<u32>, slot: Slot) {
    let nodes = Vec::from_iter(members.clone().rev().map(|it| it as usize));
    let (turns, signer) = (Listed(vec![founders as usize - 1]), config(PeerId(founders - 1)));
    let roster = Roster::new(validators(0..founders)).unwrap();
    let mut network =
        Network::with(15, Arc::new(Epoch::first(0, roster, [1; 32], Arc::new(turns))));
    network.down = (0..15).filter(|it| !nodes.contains(it)).collect();
    (SLOT + 1..SLOT + 3).for_each(|first| network.add_epoch(first, members.clone(), 0));
    let block = Sample::new(SLOT + 1, 32);
    let header = Header::sign(&signer.chain, &signer.key, SLOT + 1, block.header.commitment);
    nodes.iter().for_each(|&node| put(&mut network, node, header, &block));
    network.set_rounds(NonZeroU64::MIN, slot);
    network.run(ms(5000));
    network.epochs.remove(1);
    for &node in &nodes {
        wipe(&mut network, node);
        await_ready(&mut network, node);
        assert!(chunks_at(&network, node, &block).len() >= 32, "it lacks its part: {node}");
    }
}

#[test]
fn also_those_that_seem_to_be_of_an_earlier_set_with_other_lanes() {
    roll_without_a_set(12, 11..15, SLOT + 9);
    roll_without_a_set(12, 11..15, SLOT + 150);
    roll_without_a_set(12, 8..12, SLOT + 9);
}

#[test]
fn or_of_an_earlier_set_that_has_only_grown_since() {
    roll_without_a_set(1, 0..4, SLOT + 150);
    roll_without_a_set(1, 0..2, SLOT + 9);
}

#[test]
#[should_panic(expected = "it lacks its part: 3")]
fn known_issue_n_shelf1_or_of_one_that_has_grown_by_this_node_alone() {
    roll_without_a_set(3, 0..4, SLOT + 9);
}

#[test]
fn a_node_whose_clock_is_a_retention_ahead_gets_its_custody_back() {
    let (mut network, blocks) = with_blocks(4, 3);
    network.slot += 1200;
    wipe(&mut network, 2);
    await_ready(&mut network, 2);
    assert!(blocks.iter().all(|block| on_disk(&network, 2, block).len() >= 32));
}

#[test]
fn peers_whose_chains_have_stopped_do_not_answer_for_later_slots() {
    let (mut network, old) = (Network::ready(7), Sample::new(SLOT - 1, 1));
    let blocks = Vec::from_iter((1..15).map(|it| Sample::new(SLOT + 100 * it + 1, 1)));
    network.settings = |config| config.retained_slots = Some(2000);
    (1..5).for_each(|node| put(&mut network, node, old.header, &old));
    network.set_rounds(NonZeroU64::MIN, SLOT);
    network.slot = SLOT + 1500;
    for node in 5..7 {
        blocks.iter().for_each(|block| put(&mut network, node, block.header, block));
        network.restart(node);
    }
    wipe(&mut network, 0);
    await_ready(&mut network, 0);
    assert!(blocks.iter().all(|block| !on_disk(&network, 0, block).is_empty()));
}

#[test]
fn a_founder_that_was_ready_in_its_own_slots_refills_when_it_is_told_the_true_one() {
    let config = Config { slots_follow_clock: false, ..config(ME) };
    let alone =
        Epoch::first(0, Roster::new(validators(0..1)).unwrap(), [0; 32], Arc::new(Listed(vec![0])));
    let mut node = Scripted::with(config, Arc::new(alone), 0);
    node.add_epoch(1000, 4, PROPOSER);
    node.run(ms(9000));
    assert!(!node.swarm().is_refilling());
    node.handle(Input::Slot(1500));
    assert!(node.swarm().is_refilling());
}

#[test]
fn a_node_that_has_kept_its_disk_does_not_wait_for_blocks_that_most_others_have() {
    let (mut network, blocks) = with_blocks(4, 40);
    network.settings = |config| config.has_kept_disk = true;
    network.work_time = ms(300);
    wipe(&mut network, 0);
    await_ready(&mut network, 0);
    assert!(network.disks[0].len() < 20 && network.swarm(0).status().custody.to_fetch > 0);
    network.run(ms(30_000));
    assert!(blocks.iter().all(|block| on_disk(&network, 0, block).len() >= 32));
}

#[test]
fn nothing_is_lost_though_all_nodes_are_wrong_about_that() {
    let (mut network, blocks) = with_blocks(4, 40);
    network.settings = |config| config.has_kept_disk = true;
    network.work_time = ms(300);
    assert_eq!(roll(&mut network, &blocks), 0);
    let (mut network, block) = outrun(4, |config| config.has_kept_disk = true);
    assert_eq!(roll(&mut network, &[block]), 0);
}

/// Plays a peer whose list never ends, and has these headers in each page. Gives the seconds until the node is ready.
fn seconds_beside_a_liar(page: impl Fn(Slot) -> Vec<(u8, Header)>) -> u64 {
    let (mut node, mut pages) = (Scripted::new(4, SLOT), 0);
    node.answers_sync = false;
    (1..4).for_each(|peer| node.connect(PeerId(peer)));
    node.run(ms(10));
    node.say(PROPOSER, Message::Optional(LIST_END, vec![1].into()));
    node.answers_sync = true;
    while !node.swarm().is_ready() {
        assert!(node.now - START < ms(120_000), "it is never ready");
        let seen = node.watch(ms(50));
        let asked = pick!(seen.messages(PROPOSER), Message::Optional(LIST, it) if !it.is_empty() => it.clone());
        for question in asked {
            let salt = &question[..8];
            pages += 1;
            for (held, header) in page(pages) {
                let header = header.to_bytes();
                let bytes = [salt, &[held, header.len() as u8], &header].concat();
                node.say(PROPOSER, Message::Optional(LISTED, bytes.into()));
            }
            let end = [salt, &pages.to_be_bytes(), &[0; 32]].concat();
            node.say(PROPOSER, Message::Optional(LIST_END, end.into()));
        }
    }
    assert!(pages > 10);
    assert!(node.swarm().catalog.records_from(header(0).id()).count() <= 16);
    (node.now - START).as_secs()
}

#[test]
fn a_liars_endless_list_of_junk_keeps_a_node_waiting_for_under_a_minute() {
    for held in [0x3f, 0xff] {
        let junk = |page: Slot, tag| (held, header_by(PROPOSER, page % 800, 1000 + page, tag));
        assert!(seconds_beside_a_liar(|page| (0..8).map(|tag| junk(page, tag)).collect()) < 60);
    }
}

/// As on a busy machine, or behind a long backlog.
#[test]
fn a_block_is_not_given_up_while_a_peer_has_yet_to_take_the_question() {
    let (mut node, block) = (Scripted::new(4, SLOT), Sample::new(SLOT - 9, 32));
    (1..4).for_each(|peer| node.connect(PeerId(peer)));
    node.declines_watches = true;
    node.say(PeerId(2), Message::Headers(vec![block.header]));
    node.run(ms(9000));
    assert_eq!(node.status().custody.unobtainable, 0);
    assert!(!node.swarm().is_ready());
}

#[test]
fn a_node_that_has_had_its_custody_back_tells_its_disk() {
    let (mut network, _) = with_blocks(4, 3);
    rest(&mut network);
    wipe(&mut network, 0);
    network.refilled.clear();
    network.run(ms(20));
    assert!(network.refilled.is_empty());
    await_ready(&mut network, 0);
    assert_eq!(network.refilled, [0]);
}

//! How long a refill takes, and for whom it waits.

use std::num::NonZeroU64;

use super::inventory::{put, supplied};
use super::network::Network;
use super::refill::{await_ready, wipe};
use super::scripted::Scripted;
use crate::fixture::*;
use crate::wire::Message;
use crate::{BYTES_PER_MBIT, Config, CustodyStatus, Dropped, Header, Input, PeerId, Slot};

/// Node 0 has been emptied, and has the first of 80 blocks that only node 3 has, which has left.
fn refilling_from_a_leaver(network: &mut Network) {
    supplied(network, &[3], 80);
    network.begin_slot(SLOT + 9);
    network.run(ms(15_000));
    wipe(network, 0);
    network.begin_slot(SLOT + 10);
    while network.disks[0].is_empty() {
        network.run(ms(10));
    }
}

/// Node 3 is about to leave.
fn with_a_leaver() -> Network {
    let mut network = Network::ready(4);
    network.add_epoch(SLOT + 1, 0..3, 1);
    network
}

/// How many links a leaver has once ten validators have all been out of its reach. The first of them may have its address.
fn links_of_a_leaver(is_address_taken: bool) -> usize {
    let roster = |numbers: std::ops::Range<u32>| {
        let mut all = validators(numbers);
        all.iter_mut().for_each(|it| it.address = Some(format!("{:?}:1", it.key)));
        all
    };
    let mut network = Network::with(11, epoch(roster(0..11)));
    let (mut stayers, turns) = (roster(0..10), std::sync::Arc::new(crate::Listed(vec![1])));
    if is_address_taken {
        stayers[0].address = roster(10..11).remove(0).address;
    }
    let next =
        network.epochs[0].next(SLOT + 1, crate::Roster::new(stayers).unwrap(), [2; 32], turns);
    network.epochs.push(next.into());
    network.slot = SLOT + 9;
    (0..11).for_each(|node| network.restart(node));
    network.run(ms(8000));
    network.cut_off = Some(10);
    (0..10).for_each(|node| network.disconnect(node, 10));
    network.run(ms(15_000));
    network.cut_off = None;
    network.run(ms(40_000));
    network.swarm(10).peers.links.live().count()
}

#[test]
fn a_leaver_dials_again_those_that_were_down_and_all_of_them_if_its_address_is_taken() {
    assert!(links_of_a_leaver(false) > 0);
    assert_eq!(links_of_a_leaver(true), 10);
}

#[test]
fn a_lister_that_has_left_is_dialled_again_when_its_link_ends() {
    let mut network = with_a_leaver();
    refilling_from_a_leaver(&mut network);
    network.cut_off = Some(3);
    network.run(ms(5000));
    network.disconnect(0, 3);
    network.cut_off = None;
    await_ready(&mut network, 0);
    assert_eq!(network.disks[0].len(), 80);
}

#[test]
fn so_is_one_that_was_cut_off_before_it_could_list() {
    let mut network = with_a_leaver();
    supplied(&mut network, &[3], 3);
    network.begin_slot(SLOT + 9);
    network.run(ms(15_000));
    network.cut_off = Some(3);
    wipe(&mut network, 0);
    network.run(ms(30_000));
    network.cut_off = None;
    network.run(ms(30_000));
    assert_eq!(network.disks[0].len(), 3);
}

#[test]
fn one_whose_last_set_has_expired_is_not_waited_for() {
    let mut network = with_a_leaver();
    network.settings = |it| (it.retained_slots, it.slot_duration) = (Some(100), ms(2000));
    network.set_rounds(NonZeroU64::MIN, SLOT);
    network.run(ms(5000));
    refilling_from_a_leaver(&mut network);
    network.cut_off = Some(3);
    network.run(ms(5000));
    network.begin_slot(SLOT + 105);
    network.run(ms(1000));
    assert!(!network.swarm(0).peers.members.admits(PeerId(3)));
    assert!(await_ready(&mut network, 0) < ms(10_000));
}

#[test]
fn peers_that_answer_nothing_are_waited_for_together() {
    let mut node = Scripted::new(52, SLOT);
    node.add_epoch(SLOT - 9, 4, PROPOSER);
    node.answers_sync = false;
    (1..52).for_each(|peer| node.connect(PeerId(peer)));
    while !node.swarm().is_ready() {
        assert!(node.now - START < ms(10_000), "it waits for each in turn");
        let asked = node.watch(ms(50)).told(|it| matches!(it, Message::Sync { .. }));
        for peer in asked.into_iter().filter(|it| it.0 < 4) {
            node.say(peer, Message::Synced { slot: SLOT, has_blocks: false });
        }
    }
}

/// Each of these nodes is supplied with so many small blocks of its own.
fn supplied_apart(listers: &[usize], each: Slot) -> Network {
    let mut network = Network::ready(4);
    for &node in listers {
        let Config { chain, key, .. } = config(PeerId(node as u32));
        for block in (0..each).map(|it| Sample::new(1 + each * node as Slot + it, 1)) {
            let header = Header::stand_in(&chain, &key, SLOT - 9, block.header.commitment);
            put(&mut network, node, header, &block);
        }
        network.restart(node);
    }
    network
}

fn empty_the_first(network: &mut Network) {
    network.run(ms(5000));
    wipe(network, 0);
}

#[test]
#[should_panic(expected = "one link takes too few questions")]
fn known_issue_n_hist4_small_blocks_come_at_fifty_a_second_from_one_peer() {
    let mut network = supplied_apart(&[1], 300);
    empty_the_first(&mut network);
    assert!(await_ready(&mut network, 0) < ms(7000), "one link takes too few questions");
}

#[test]
fn a_lister_that_has_sent_all_that_was_asked_needs_no_stop() {
    let mut network = supplied_apart(&[1], 600);
    empty_the_first(&mut network);
    let wait = await_ready(&mut network, 0);
    assert!(wait < ms(16_000), "{wait:?}");
    assert_eq!(network.disks[0].len(), 600);
}

#[test]
fn nor_are_its_stand_ins_refused_once_they_have_come_while_the_chain_stands_still() {
    let mut network = Network::ready(4);
    supplied(&mut network, &[2], 300);
    empty_the_first(&mut network);
    await_ready(&mut network, 0);
    network.run(ms(5000));
    assert_eq!(network.disks[0].len(), 300);
    assert_eq!(network.swarm(0).cx.counters.dropped.get(Dropped::FutureHeader), 0);
}

/// A spell of loss leaves such an estimate, and old blocks keep below it.
#[test]
fn among_a_few_nodes_with_ceilings_a_lister_finds_that_its_estimate_is_too_low() {
    const CEILING: Option<f64> = Some(10.0 * BYTES_PER_MBIT);
    let mut network = supplied_apart(&[1], 300);
    network.settings = |it| (it.max_up, it.max_down) = (CEILING, CEILING);
    (0..4).for_each(|node| network.restart(node));
    network.run(ms(30_000));
    network.handle(1, Input::Falsify { up: 0.04, down: 1.0 });
    wipe(&mut network, 0);
    await_ready(&mut network, 0);
    let mbps = network.swarm(1).status().up_mbps;
    assert!(mbps > 5.0, "it stays at {mbps} Mbps");
    assert_eq!(network.disks[0].len(), 300);
}

#[test]
#[should_panic(expected = "its trains never end")]
fn known_issue_n_hist20_idle_nodes_with_a_low_ceiling_on_the_downlink_alone_send_little_padding() {
    const CEILING: f64 = 2.0 * BYTES_PER_MBIT;
    let mut network = Network::ready(2);
    network.settings = |it| it.max_down = Some(CEILING);
    (0..2).for_each(|node| network.restart(node));
    network.run(ms(15_000));
    let before = network.sent_bytes[0];
    network.run(ms(25_000));
    let share = (network.sent_bytes[0] - before) as f64 / 25.0 / CEILING;
    assert!(share < 0.05, "its trains never end: {share}");
}

#[test]
fn a_block_of_which_its_lister_has_only_a_part_is_not_waited_for_long_after_the_rest() {
    let (mut network, block) = (supplied_apart(&[1], 320), Sample::new(1, 32));
    let Config { chain, key, .. } = config(PeerId(1));
    let header = Header::stand_in(&chain, &key, SLOT - 9, block.header.commitment);
    network.disks[1].insert(header.id(), (header, [(0, block.encoded.chunk(0))].into()));
    network.restart(1);
    empty_the_first(&mut network);
    while network.disks[0].len() < 320 {
        network.run(ms(100));
    }
    assert!(await_ready(&mut network, 0) < ms(8000));
}

#[test]
fn nor_are_those_that_their_lister_has_let_go_in_their_time() {
    let mut network = Network::ready(4);
    network.settings = |it| (it.retained_slots, it.slot_duration) = (Some(100), ms(110));
    (0..4).for_each(|node| network.restart(node));
    network.run(ms(5000));
    supplied(&mut network, &[1], 800);
    wipe(&mut network, 0);
    network.run(ms(12_500));
    assert!((100..700).contains(&network.disks[0].len()));
    wipe(&mut network, 1);
    assert!(await_ready(&mut network, 0) < ms(9000));
}

#[test]
fn a_peer_that_links_late_has_nothing_saved_again() {
    for was_down in [false, true] {
        let mut network = Network::ready(4);
        network.settings = |it| (it.retained_slots, it.slot_duration) = (Some(100), ms(1000));
        supplied(&mut network, &[1, 2, 3], 3);
        network.run(ms(5000));
        network.cut_off = Some(3);
        wipe(&mut network, 0);
        await_ready(&mut network, 0);
        for second in 0..20 {
            network.begin_slot(network.slot + 1);
            network.run(ms(1000));
            // A lease does not run while its node is down.
            if network.cut_off.take_if(|_| second == 10).is_some() && was_down {
                network.restart(3);
            }
        }
        assert!(network.swarm(0).peers.links.is_live(PeerId(3)));
        assert_eq!(network.disks[0].len(), 3);
    }
}

#[test]
fn a_save_that_has_failed_once_holds_up_no_refill() {
    let mut network = supplied_apart(&[1], 40);
    empty_the_first(&mut network);
    network.handle(0, Input::SupplyFailed);
    assert!(await_ready(&mut network, 0) < ms(8000));
    assert_eq!(network.disks[0].len(), 40);
}

#[test]
#[should_panic(expected = "nothing tries the disk")]
fn known_issue_n_hist22_an_idle_node_is_ready_soon_after_its_disk_has_recovered() {
    let mut network = Network::ready(4);
    for _ in 0..2 {
        network.handle(0, Input::SupplyFailed);
        network.run(ms(1500));
    }
    assert!(await_ready(&mut network, 0) < ms(10_000), "nothing tries the disk");
}

/// Node 1 alone has twenty supplied blocks, on a disk whose seeks take 60 ms. Node 0 has just been emptied.
fn with_slow_lister() -> Network {
    let mut network = Network::ready(4);
    let Config { chain, key, .. } = config(PeerId(1));
    for block in (1..=20).map(|it| Sample::new(it, 1024)) {
        let header = Header::stand_in(&chain, &key, SLOT - 9, block.header.commitment);
        put(&mut network, 1, header, &block);
    }
    network.restart(1);
    network.slow_reader = Some((1, ms(60), network.now));
    empty_the_first(&mut network);
    network
}

#[test]
fn an_emptied_node_gets_all_from_a_lister_whose_disk_is_slow() {
    let mut network = with_slow_lister();
    await_ready(&mut network, 0);
    assert_eq!(network.disks[0].values().filter(|(_, chunks)| chunks.len() >= 1024).count(), 20);
}

#[test]
fn so_does_one_that_loses_its_directory_while_it_runs() {
    let mut network = with_slow_lister();
    let slow_reader = network.slow_reader.take();
    await_ready(&mut network, 0);
    network.run(ms(5000));
    network.slow_reader = slow_reader;
    for (id, (_, chunks)) in std::mem::take(&mut network.disks[0]) {
        network.handle(0, Input::Lost(id, chunks.into_keys().collect()));
    }
    network.run(ms(60_000));
    await_ready(&mut network, 0);
    assert_eq!(network.disks[0].values().filter(|(_, chunks)| chunks.len() >= 1024).count(), 20);
}

/// A proposer refuses an asker that others reach, unless that keeps coming back within 4 s.
#[test]
fn blocks_that_several_have_listed_do_not_wait_for_each_other_during_their_first_fetches() {
    let (mut network, blocks) = super::refill::with_blocks(4, 24);
    wipe(&mut network, 0);
    while network.disks[0].len() < 4 {
        network.run(ms(1));
    }
    network.withholders.extend(1..4);
    let now = network.now;
    for peer in (1..4).map(PeerId) {
        network.swarm_mut(0).peers.scores.observe(now, peer, crate::signal::Service::Delivered);
    }
    // Each fetch stalls for 1.5 s, so this is during the third.
    network.run(ms(4000));
    let fetched = blocks.iter().filter(|it| network.swarm(0).transfers.is_fetching(it.id()));
    assert_eq!(fetched.count() + network.disks[0].len(), blocks.len());
}

#[test]
#[should_panic(expected = "the carrier's fetches fail")]
fn known_issue_n_moor3_it_gets_all_from_a_slow_disk_behind_nat() {
    let mut network = super::errands::settled(4, &[0, 1]);
    (1..=8).for_each(|it| super::errands::supply(&mut network, 1, &Sample::new(it, 1024)));
    network.run(ms(3000));
    network.slow_reader = Some((1, ms(200), network.now));
    wipe(&mut network, 0);
    await_ready(&mut network, 0);
    let whole = network.disks[0].values().filter(|(_, chunks)| chunks.len() >= 1024);
    assert_eq!(whole.count(), 8, "the carrier's fetches fail");
}

#[test]
#[should_panic(expected = "no request ends in time")]
fn known_issue_n_moor5_it_gets_all_from_a_disk_that_is_slower_still() {
    let mut network = supplied_apart(&[1], 30);
    network.slow_reader = Some((1, ms(1000), network.now));
    empty_the_first(&mut network);
    network.run(ms(100_000));
    await_ready(&mut network, 0);
    assert_eq!(network.disks[0].len(), 30, "no request ends in time");
}

#[test]
fn it_gives_up_on_one_whose_disk_then_hangs() {
    let mut network = with_slow_lister();
    network.run(ms(10_000));
    network.withholders.insert(1);
    network.run(ms(60_000));
    assert!(!network.swarm(0).is_ready());
    await_ready(&mut network, 0);
}

#[test]
fn strays_take_no_room_from_what_peers_want_after_a_restart() {
    let mut network = supplied_apart(&[1, 2, 3], 70);
    empty_the_first(&mut network);
    await_ready(&mut network, 0);
    network.restart(0);
    let node = network.swarm(0);
    assert!(node.catalog.has_room_for_peers(&node.peers.members), "they take that room");
}

/// Node 0 was refilling when its lister deleted all, so many told slots of 100 ms ago.
fn after_deletion(slots: u32) -> Network {
    let mut network = Network::ready(4);
    network.settings = |it| (it.retained_slots, it.slot_duration) = (Some(100), ms(100));
    network.set_rounds(NonZeroU64::MIN, SLOT);
    network.run(ms(5000));
    supplied(&mut network, &[1], 600);
    wipe(&mut network, 0);
    let mut slots_with_none = 0;
    while slots_with_none < slots {
        assert!(network.slot < SLOT + 300, "the peer deletes nothing");
        network.begin_slot(network.slot + 1);
        network.run(ms(100));
        slots_with_none += u32::from(network.disks[1].is_empty());
    }
    network
}

#[test]
fn with_told_slots_too_a_stray_that_its_lister_has_deleted_is_not_waited_for_long() {
    assert!(after_deletion(80).swarm(0).is_ready());
}

#[test]
fn those_behind_it_are_no_longer_counted_once_it_has_lapsed() {
    let network = after_deletion(150);
    assert_eq!(network.swarm(0).custody_status(), CustodyStatus::default());
}

#[test]
#[should_panic(expected = "it outlasts its peers' blocks")]
fn known_issue_n_hist14_a_refill_ends_when_its_peers_have_deleted_all() {
    assert!(after_deletion(50).swarm(0).is_ready(), "it outlasts its peers' blocks");
}

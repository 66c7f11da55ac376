//! What was confirmed under a longer retention is owed, handed over and taken back for all of it.

use std::time::Duration;

use super::*;
use crate::DiskNews;

fn long(config: &mut Config) {
    config.retained_slots = Some(2000);
}

fn by_clock(config: &mut Config, retained: u64) {
    (config.slots_follow_clock, config.earliest_slot) = (true, None);
    config.retained_slots = Some(retained);
}

/// Restarts every node with other settings, on a disk that has stored the earlier retention with each claim.
pub fn lower(net: &mut Net, configure: fn(&mut Config)) {
    let promise = net.custodian(0).promise();
    net.run(10);
    net.configure = configure;
    (0..net.nodes.len()).for_each(|node| net.stop(node));
    for node in 0..net.nodes.len() {
        net.start_untold(node);
        for (root, (_, claims)) in net.nodes[node].disk.roots.clone() {
            let claims = claims.keys().map(|&key| (key, promise, Duration::ZERO)).collect();
            net.input(node, Input::Disk(DiskNews::Promised(root, claims)));
        }
        net.tell(node, net.slot);
    }
    net.run(10);
}

/// Goes through so many slots at their usual pace, with a block in each.
fn live(net: &mut Net, slots: u64) {
    for slot in 0..slots {
        net.pause(net.config(0).slot_duration);
        net.advance(1);
        published(net, 0..4);
        if slot % 10 == 0 {
            net.tick();
        }
    }
    net.run(10);
}

fn lists(net: &Net, node: usize, root: Root) -> bool {
    net.listing(node, root).is_some_and(|listing| !listing.chunks.is_empty())
}

#[test]
fn a_drain_hands_an_earlier_supply_over_only_for_its_whole_term() {
    for holders in [3..4, 0..4] {
        let mut net = Net::new(4, 0, long);
        let root = supplied(&mut net, holders);
        lower(&mut net, only_slots_count);
        assert!(drains(&mut net, 3));
        net.wipe(3);
        net.cut(3);
        net.advance(1900);
        live(&mut net, 99);
        assert!((0..3).filter(|&node| lists(&net, node, root)).count() >= 2);
    }
}

#[test]
fn a_new_disk_takes_an_earlier_supply_back_for_its_whole_term() {
    let settings: [[fn(&mut Config); 2]; 2] =
        [[long, only_slots_count], [|it| by_clock(it, 2000), |it| by_clock(it, 100)]];
    for [before, after] in settings {
        let mut net = Net::new(4, 0, before);
        let root = supplied(&mut net, [1, 2]);
        lower(&mut net, after);
        for node in [1, 2, 1] {
            live(&mut net, 250);
            net.wipe(node);
            net.wait_until_ready(node);
            assert!(net.hold([node], root), "node {node} in slot {}", net.slot);
        }
        net.restart(1);
        live(&mut net, 1220);
        assert!(lists(&net, 1, root) && lists(&net, 2, root));
        live(&mut net, 250);
        assert!(!net.hold(0..4, root) && net.nodes.iter().all(|node| node.disk.pins.is_empty()));
    }
}

#[test]
fn a_supply_that_was_promised_for_ten_minutes_is_owed_for_them() {
    let mut net = Net::new(4, 0, by_default);
    let (root, ends_at) = (supplied(&mut net, [3]), net.now + Duration::from_secs(600));
    lower(&mut net, only_slots_count);
    net.advance(150);
    net.run(10);
    assert!(lists(&net, 3, root) && drains(&mut net, 3));
    net.stop(3);
    net.advance(150);
    net.run_until(600, |net| net.now >= ends_at);
    assert!((0..3).filter(|&node| lists(&net, node, root)).count() >= 2);
}

#[test]
fn an_earlier_published_block_is_owed_for_its_whole_term() {
    let settings: [[fn(&mut Config); 2]; 2] =
        [[long, only_slots_count], [|it| by_clock(it, 2000), |it| by_clock(it, 100)]];
    for [before, after] in settings {
        let mut net = Net::new(4, 0, before);
        let root = published(&mut net, 0..4);
        lower(&mut net, after);
        live(&mut net, 250);
        assert!(lists(&net, 1, root) && matches!(net.header(1, root), Ok(Some(_))));
        let (custody, members) = net.nodes[1].process.as_ref().unwrap();
        assert!(!custody.is_slot_expired(net.now, members, 1));
        assert!(drains(&mut net, 3));
        live(&mut net, 1800);
        assert!(!net.hold(0..4, root));
    }
}

#[test]
fn new_disks_take_an_earlier_published_block_back_for_its_whole_term() {
    for slots in [0, 150] {
        let mut net = Net::new(4, 0, long);
        let root = published(&mut net, 0..4);
        lower(&mut net, only_slots_count);
        for node in 0..4 {
            live(&mut net, slots);
            net.wipe(node);
            net.wait_until_ready(node);
            assert!(matches!(net.header(node, root), Ok(Some(_))), "node {node}, {slots}");
        }
        (0..4).for_each(|node| net.restart(node));
        let left = 1990 - net.slot;
        live(&mut net, left);
        assert!(net.hold(0..4, root) && lists(&net, 1, root), "{slots}");
        live(&mut net, 250);
        assert!(!net.hold(0..4, root));
    }
}

#[test]
fn a_disk_that_is_lost_as_the_retention_is_lowered_takes_its_supply_back() {
    let mut net = Net::new(4, 0, long);
    let root = supplied(&mut net, [1, 2]);
    live(&mut net, 150);
    net.stop(1);
    net.nodes[1].disk = Default::default();
    lower(&mut net, only_slots_count);
    live(&mut net, 250);
    assert!(lists(&net, 1, root));
}

#[test]
fn a_leaver_is_admitted_while_it_owes_an_earlier_supply() {
    let mut net = Net::new(4, 0, long);
    net.replace_sets(&[(0, 0..4), (20, 0..3)], false);
    supplied(&mut net, [3]);
    lower(&mut net, only_slots_count);
    live(&mut net, 200);
    assert!(net.nodes.iter().all(|node| node.admits_from == Some(0)));
    live(&mut net, 2000);
    assert!(net.nodes[..3].iter().all(|node| node.admits_from.is_none()));
}

#[test]
fn new_disks_admit_a_leaver_that_owes_an_earlier_supply() {
    let mut net = Net::new(4, 0, long);
    net.replace_sets(&[(0, 0..4), (20, 0..3)], false);
    supplied(&mut net, [3]);
    lower(&mut net, only_slots_count);
    live(&mut net, 200);
    for node in 0..3 {
        net.wipe(node);
        net.wait_until_ready(node);
        assert_eq!(net.nodes[node].admits_from, Some(0), "node {node}");
    }
    net.run(10);
    (0..4).for_each(|node| net.stop(node));
    (0..3).for_each(|node| net.start(node));
    live(&mut net, 1790);
    assert!(net.nodes[..3].iter().all(|node| node.admits_from == Some(0)));
    live(&mut net, 250);
    assert!(net.nodes[..3].iter().all(|node| node.admits_from.is_none()));
}

#[test]
fn one_validators_word_keeps_no_leaver_admitted() {
    let mut net = Net::new(5, 0, only_slots_count);
    net.replace_sets(&[(0, 0..5), (20, 0..4)], false);
    live(&mut net, 200);
    let slots = swell_types::wire::repair::Slots { start: 1, end: 5000 };
    [3, 4].into_iter().for_each(|liar| net.send(liar, 0, Repair::Prolonged { slots }));
    net.run(5);
    assert_eq!(net.nodes[0].admits_from, None);
}

#[test]
fn peers_that_would_keep_a_block_for_its_whole_term_confirm_it() {
    let histories: [&[fn(&mut Config)]; 2] = [&[long, only_slots_count, long], &[by_default, long]];
    for settings in histories {
        let mut net = Net::new(4, 0, settings[0]);
        let root = supplied(&mut net, [3]);
        settings[1..].iter().for_each(|&configure| lower(&mut net, configure));
        assert_eq!(net.listing(3, root).unwrap().slot, Some(1));
        assert!(drains(&mut net, 3), "{}", settings.len());
    }
}

#[test]
fn the_first_node_to_lower_its_retention_can_be_drained() {
    let mut net = Net::new(4, 0, long);
    supplied(&mut net, [3]);
    net.configure = only_slots_count;
    net.restart(3);
    assert!(drains(&mut net, 3));
}

/// True if a node has a block, and will keep it for the long retention.
fn keeps_long(net: &Net, node: usize, root: Root) -> bool {
    let mut net = net.clone();
    (0..4).filter(|&other| other != node).for_each(|other| net.wipe(other));
    let left = 1990 - net.slot;
    net.advance(left - 20);
    live(&mut net, 20);
    lists(&net, node, root)
}

#[test]
fn a_new_disk_learns_a_term_from_lists_that_come_one_after_another() {
    for is_told in [true, false] {
        let mut net = Net::new(4, 0, long);
        net.advance(10);
        let root = published(&mut net, 0..4);
        lower(&mut net, only_slots_count);
        (2..4).for_each(|node| net.cut(node));
        net.stop(1);
        net.nodes[1].disk = Default::default();
        net.start_untold(1);
        for node in 2..4 {
            if is_told {
                net.tell(1, net.slot);
            }
            net.run(5);
            net.nodes[node].is_cut_off = false;
        }
        net.run(5);
        net.tell(1, net.slot);
        net.wait_until_ready(1);
        assert!(keeps_long(&net, 1, root), "{is_told}");
    }
}

#[test]
fn a_disk_that_is_replaced_before_its_peers_lower_the_retention_gets_their_term() {
    for slots in [0, 150] {
        let mut net = Net::new(4, 0, long);
        let root = published(&mut net, 0..4);
        live(&mut net, slots);
        net.configure = only_slots_count;
        (0..2).for_each(|node| net.wipe(node));
        (0..2).for_each(|node| net.wait_until_ready(node));
        assert!(keeps_long(&net, 1, root), "{slots}");
    }
}

#[test]
fn a_block_comes_back_if_its_term_is_shown_only_after_it_was_deleted() {
    let mut net = Net::new(4, 0, long);
    let root = published(&mut net, [0, 1, 3]);
    net.stop(2);
    net.configure = only_slots_count;
    net.cut(3);
    net.stop(1);
    net.nodes[1].disk = Default::default();
    lower(&mut net, only_slots_count);
    live(&mut net, 150);
    assert!(!lists(&net, 1, root), "one peer's word is not enough");
    net.nodes[3].is_cut_off = false;
    assert!(net.run_until(60, |net| lists(net, 1, root)) && keeps_long(&net, 1, root));
}

#[test]
fn disks_that_are_replaced_while_a_leaver_is_down_admit_it_after_a_restart() {
    let mut net = Net::new(4, 0, long);
    net.replace_sets(&[(0, 0..4), (20, 0..3)], false);
    supplied(&mut net, [3]);
    lower(&mut net, only_slots_count);
    live(&mut net, 200);
    net.stop(3);
    for node in 0..3 {
        net.wipe(node);
        net.wait_until_ready(node);
    }
    (0..3).for_each(|node| net.stop(node));
    (0..3).for_each(|node| net.start(node));
    net.run(30);
    assert!(net.nodes[0].admits_from.is_some(), "nothing shows that the leaver owes a block");
    live(&mut net, 1790);
    assert!(net.nodes[..3].iter().all(|node| node.admits_from == Some(0)));
    live(&mut net, 250);
    assert!(net.nodes[..3].iter().all(|node| node.admits_from.is_none()));
}

#[test]
fn a_leaver_is_admitted_however_little_stake_its_keepers_have() {
    let mut net = Net::new(200, 0, long);
    net.replace_sets(&[(0, 0..200), (20, 0..199)], false);
    supplied(&mut net, [199]);
    lower(&mut net, only_slots_count);
    net.advance(200);
    net.run(10);
    net.wipe(0);
    net.wait_until_ready(0);
    assert!(net.nodes.iter().all(|node| node.admits_from == Some(0)));
}

#[test]
fn a_leaver_is_admitted_for_a_supply_that_got_its_slot_long_after_its_set() {
    let mut net = Net::new(4, 0, long);
    net.replace_sets(&[(0, 0..4), (20, 0..3)], false);
    net.cut(3);
    let root = supplied(&mut net, [3]);
    net.advance(50);
    net.nodes[3].is_cut_off = false;
    net.run(20);
    assert_eq!(net.listing(3, root).unwrap().slot, Some(51));
    lower(&mut net, only_slots_count);
    live(&mut net, 200);
    assert!(net.nodes.iter().all(|node| node.admits_from.is_some_and(|slot| slot < 20)));
}

#[test]
fn a_leaver_is_admitted_for_an_earlier_supply_from_just_after_its_set() {
    let mut net = Net::new(4, 0, long);
    net.replace_sets(&[(0, 0..4), (20, 0..3)], false);
    net.advance(22);
    supplied(&mut net, [3]);
    lower(&mut net, only_slots_count);
    live(&mut net, 200);
    assert!(net.nodes.iter().all(|node| node.admits_from.is_some_and(|slot| slot < 20)));
}

#[test]
fn an_offer_gets_no_longer_term_than_an_earlier_retention_can_have_promised() {
    let mut net = Net::new(4, 0, long);
    lower(&mut net, only_slots_count);
    for (heights, is_taken) in [(2004, true), (2300, false)] {
        let root = supplied(&mut net, [3]);
        let left_ms = crate::ledger::Left { heights, ..Default::default() }.to_ms();
        let blocks = List(vec![(net.commitment(root), Term { slot: Some(1), left_ms })]);
        net.send(3, 0, Repair::Offer { nonce: [1; 16], blocks });
        net.run(10);
        assert_eq!(net.hold([0], root), is_taken, "{heights}");
    }
}

#[test]
fn a_drain_hands_over_an_earlier_header_of_a_root_that_has_many_later_ones() {
    let mut net = Net::new(4, 0, long);
    let root = published(&mut net, 0..4);
    lower(&mut net, only_slots_count);
    for _ in 0..10 {
        net.advance(1);
        net.publish(root, 0..4);
    }
    live(&mut net, 150);
    (0..3).for_each(|node| net.stop(node));
    assert!(!drains(&mut net, 3));
    (0..3).for_each(|node| net.start(node));
    assert!(drains(&mut net, 3));
}

#[test]
fn earlier_supplies_leave_new_ones_their_room() {
    let mut net = Net::new(4, 0, long);
    (0..400).for_each(|_| _ = supplied(&mut net, [1]));
    lower(&mut net, only_slots_count);
    (0..400).for_each(|_| _ = supplied(&mut net, [1]));
    let root = net.block(100);
    assert_eq!(net.supply(1, root), Err(SupplyError::NoRoom));
}

#[test]
fn a_drain_waits_for_an_unread_file_however_long_that_takes() {
    for configure in [only_slots_count, |it: &mut Config| by_clock(it, 100)] {
        let mut net = Net::new(4, 0, configure);
        let root = net.block(100);
        net.input(3, Input::Disk(DiskNews::Unread(true)));
        live(&mut net, 400);
        assert!(!drains(&mut net, 3));
        assert!(net.listing(3, root).is_none_or(|listing| !listing.is_complete));
        net.input(3, Input::Disk(DiskNews::Unread(false)));
        assert!(drains(&mut net, 3));
    }
}

#[test]
fn a_lost_renewal_of_a_supply_keeps_its_block_for_the_earlier_retention() {
    for count in [1, 4] {
        let mut net = Net::new(count, 0, long);
        let root = supplied(&mut net, [0]);
        net.run(10);
        let before = net.nodes[0].disk.roots[&root].clone();
        net.advance(1950);
        net.supply(0, root).unwrap();
        net.run(10);
        net.nodes[0].disk.roots.insert(root, before);
        net.cut(0);
        lower(&mut net, only_slots_count);
        net.pause(Duration::from_secs(13_000));
        net.advance(1000);
        net.run(700);
        net.nodes[0].is_cut_off = false;
        net.run(30);
        assert!(lists(&net, 0, root), "among {count}");
    }
}

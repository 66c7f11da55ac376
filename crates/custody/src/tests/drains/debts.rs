//! What ends a drain's debt, and what does not.

use swell_types::wire::List;
use swell_types::wire::repair::Repair;

use super::*;

fn offer(net: &mut Net, (from, to): (usize, usize), nonce: u8, roots: &[Root]) {
    let term = Term { slot: Some(net.slot), left_ms: 0 };
    for some in roots.chunks(14) {
        let blocks = List(some.iter().map(|&root| (net.commitment(root), term)).collect());
        net.send(from, to, Repair::Offer { nonce: [nonce; 16], blocks });
    }
}

#[test]
fn later_headers_of_the_same_bytes_end_no_debt() {
    let mut net = Net::new(4, 0, by_default);
    let root = published(&mut net, 0..4);
    (1..3).for_each(|node| net.stop(node));
    assert!(!drains(&mut net, 3));
    for _ in 0..20 {
        net.advance(1);
        net.publish(root, [0, 3]);
    }
    assert!(!drains(&mut net, 3));
    assert!(!net.listing(3, root).unwrap().chunks.is_empty());
    (1..3).for_each(|node| net.start(node));
    assert!(drains(&mut net, 3));
}

#[test]
fn a_node_that_lacks_a_set_hands_nothing_to_those_who_have_left() {
    for unaware in [vec![0], vec![0, 3, 4]] {
        let mut net = Net::new(5, 0, only_slots_count);
        net.replace_sets(&[(0, 0..5), (10, 0..3)], false);
        let missed = net.sets.pop().unwrap();
        unaware.iter().for_each(|&node| net.restart(node));
        net.advance(80);
        net.run(10);
        (1..3).for_each(|node| net.nodes[node].disk.is_full = true);
        let root = published(&mut net, [0]);
        assert!(!drains(&mut net, 0), "{unaware:?}");
        net.call(0, |custody, now, members| {
            members.add_epoch(&missed);
            custody.on_chain(now, members);
        });
        assert!(!drains(&mut net, 0), "{unaware:?}");
        (1..3).for_each(|node| net.nodes[node].disk.is_full = false);
        assert!(drains(&mut net, 0) && net.hold([1], root), "{unaware:?}");
    }
}

#[test]
fn a_false_slot_ends_no_debt() {
    let mut net = Net::new(4, 0, only_slots_count);
    let root = supplied(&mut net, [3]);
    net.run(10);
    net.tell(3, 5000);
    assert!(drains(&mut net, 3) && net.hold(0..3, root));
}

fn is_node_3(config: &Config) -> bool {
    config.key.to_bytes() == *blake3::hash(&3usize.to_le_bytes()).as_bytes()
}

#[test]
fn only_peers_that_keep_a_block_as_long_can_confirm_it() {
    let more_slots: fn(&mut Config) =
        |it| it.retained_slots = Some(if is_node_3(it) { 1000 } else { 100 });
    let more_time: fn(&mut Config) = |it| it.retained_slots = (!is_node_3(it)).then_some(100);
    let less_time: fn(&mut Config) = |it| it.retained_slots = is_node_3(it).then_some(100);
    for (configure, is_safe) in [(more_slots, false), (more_time, false), (less_time, true)] {
        let mut net = Net::new(4, 0, only_slots_count);
        published(&mut net, 0..4);
        net.configure = configure;
        (0..4).for_each(|node| net.restart(node));
        assert_eq!(drains(&mut net, 3), is_safe);
        assert_eq!(net.custodian(3).to_hand_over().is_empty(), is_safe);
    }
}

#[test]
fn a_peer_reads_its_copy_before_it_confirms_it() {
    let mut net = Net::new(2, 0, by_default);
    let root = supplied(&mut net, [0, 1]);
    net.nodes[0].disk.rotten.insert(root);
    assert!(drains(&mut net, 1));
    assert!(net.nodes[0].disk.rotten.is_empty() && net.hold([0], root));
}

#[test]
fn a_debt_is_open_again_once_its_confirmers_have_gone() {
    let mut net = Net::new(4, 0, by_default);
    let root = supplied(&mut net, [3]);
    assert!(drains(&mut net, 3));
    (0..2).for_each(|node| net.stop(node));
    assert!(!net.custodian(3).is_safe_to_wipe() && !drains(&mut net, 3));
    (0..2).for_each(|node| net.wipe(node));
    assert!(drains(&mut net, 3) && net.hold(0..2, root));
}

#[test]
fn a_drained_node_of_a_large_set_stays_safe_to_wipe() {
    let mut net = Net::new(140, 0, by_default);
    published(&mut net, 0..140);
    assert!(drains(&mut net, 0));
    assert!(!net.run_until(20, |net| !net.custodian(0).is_safe_to_wipe()));
}

#[test]
fn a_drain_ends_though_the_nodes_own_chain_has_stopped() {
    for restart in [None, Some(true), Some(false)] {
        let mut net = Net::new(4, 0, only_slots_count);
        for _ in 0..12 {
            published(&mut net, 0..4);
            net.advance(10);
            net.run(2);
        }
        let (root, stopped_in) = (supplied(&mut net, [3]), net.slot);
        net.run(10);
        net.slot += 20;
        (0..3).for_each(|node| net.tell(node, net.slot));
        net.run(10);
        if let Some(is_told) = restart {
            net.stop(3);
            net.start_untold(3);
            is_told.then(|| net.tell(3, stopped_in));
        }
        assert!(drains(&mut net, 3) && net.hold(0..3, root), "{restart:?}");
    }
}

#[test]
fn a_leaver_that_owes_nothing_is_safe_to_wipe() {
    let mut net = Net::new(4, 0, only_slots_count);
    net.replace_sets(&[(0, 0..4), (10, 0..3)], false);
    published(&mut net, 0..4);
    net.advance(108);
    net.run(10);
    net.advance(30);
    net.cut(3);
    net.run(10);
    assert!(drains(&mut net, 3));
}

#[test]
fn a_node_with_a_full_disk_drains_after_an_outage() {
    let mut net = Net::new(4, 0, by_default);
    let root = supplied(&mut net, [3]);
    net.run(10);
    net.nodes[3].disk.is_full = true;
    net.cut(3);
    published(&mut net, 0..3);
    net.run(10);
    net.nodes[3].is_cut_off = false;
    net.run(5);
    assert!(drains(&mut net, 3) && net.hold(0..3, root));
}

#[test]
fn a_drain_in_a_large_set_asks_as_many_validators_as_it_needs() {
    let mut net = Net::new(160, 60, by_default);
    let root = published(&mut net, 0..160);
    net.run(5);
    (40..89).for_each(|node| net.stop(node));
    net.input(0, Input::Drain(true));
    assert_eq!(net.custodian(0).to_hand_over(), [root]);
    assert!(net.run_until(30, |net| net.custodian(0).to_hand_over().is_empty()));
}

#[test]
fn offers_of_a_disk_that_has_died_hold_up_no_later_drain() {
    let mut net = Net::new(4, 0, by_default);
    let delivered = supplied(&mut net, [3]);
    (0..3).for_each(|peer| offer(&mut net, (3, peer), 0, &[delivered]));
    net.run(2);
    let lost = Vec::from_iter((0..200).map(|_| net.block(100)));
    (0..3).for_each(|peer| offer(&mut net, (3, peer), 0, &lost));
    net.wipe(3);
    net.run(20);
    let root = supplied(&mut net, [3]);
    assert!(drains(&mut net, 3) && net.hold(0..3, root));
}

#[test]
fn one_key_cannot_keep_a_block_for_ever_by_offering_it() {
    let mut net = Net::new(4, 0, only_slots_count);
    let root = published(&mut net, 0..4);
    for nonce in 0..60 {
        offer(&mut net, (3, 0), nonce, &[root]);
        net.advance(10);
        net.run(60);
    }
    assert!(!net.hold([0], root));
}

#[test]
fn a_third_of_the_stake_takes_over_a_pin_that_no_quorum_can_give_a_slot() {
    let mut net = Net::new(5, 0, only_slots_count);
    (3..5).for_each(|node| net.stop(node));
    net.run(20);
    let root = supplied(&mut net, [0]);
    assert!(drains(&mut net, 0));
    net.wipe(0);
    (3..5).for_each(|node| net.start(node));
    net.run(10);
    net.advance(99);
    net.run(700);
    assert!(net.hold([1], root) && net.hold([2], root));
}

#[test]
fn a_set_that_is_announced_early_holds_up_no_drain() {
    let mut net = Net::new(7, 0, only_slots_count);
    net.replace_sets(&[(0, 0..4), (10_000, 3..7)], false);
    (4..7).for_each(|node| net.stop(node));
    net.run(10);
    let root = supplied(&mut net, [1]);
    assert!(drains(&mut net, 1) && net.hold([0, 2, 3], root));
}

fn offer_for(net: &mut Net, (from, to): (usize, usize), root: Root, slot: Option<u64>) {
    let blocks = List(vec![(net.commitment(root), Term { slot, left_ms: 0 })]);
    net.send(from, to, Repair::Offer { nonce: [0; 16], blocks });
}

#[test]
fn an_offer_with_no_slot_does_not_keep_a_later_one_waiting_beside_a_liar() {
    let mut net = Net::new(6, 0, only_slots_count);
    let root = supplied(&mut net, [3]);
    net.tell(5, 800);
    for slot in [None, None, Some(150), Some(150)] {
        net.nodes[0].taken_over.clear();
        offer_for(&mut net, (3, 0), root, slot);
        net.run(10);
    }
    assert_eq!(net.nodes[0].taken_over, [(3, root)]);
    assert!(net.listing(0, root).unwrap().slot >= Some(150));
}

#[test]
fn a_far_slot_in_an_offer_keeps_nothing_once_the_chain_has_proven_it_false() {
    let mut net = Net::new(4, 0, only_slots_count);
    let (root, junk) = (published(&mut net, 0..4), net.block(100));
    [root, junk].into_iter().for_each(|it| offer_for(&mut net, (3, 0), it, Some(u64::MAX)));
    for _ in 0..110 {
        net.advance(1);
        published(&mut net, 0..4);
        net.run(1);
    }
    net.advance(220);
    assert!(net.run_until(700, is_empty));
}

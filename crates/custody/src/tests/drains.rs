//! When a disk may go.

mod debts;
pub mod lowered;
mod taken_over;
mod waits;

use swell_types::Term;
use swell_types::wire::List;
use swell_types::wire::repair::{Repair, confirmation};

use super::*;
use crate::Input;

fn drains(net: &mut Net, node: usize) -> bool {
    net.input(node, Input::Drain(true));
    net.run_until(60, |net| net.custodian(node).is_safe_to_wipe())
}

#[test]
fn a_drain_hands_over_what_only_this_node_has() {
    for (count, hidden) in [(2, 0), (4, 0), (16, 3), (140, 0)] {
        let (mut net, node) = (Net::new(count, hidden, by_default), count - 1);
        let (common, own) = (published(&mut net, 0..count), supplied(&mut net, [node]));
        assert!(drains(&mut net, node), "among {count}");
        let holders = (0..node).filter(|&other| net.hold([other], own)).count();
        assert!(3 * holders > count || holders >= 24, "{holders} of {count}");
        assert!(net.nodes.iter().all(|node| node.disk.roots[&common].1.len() == 1));
    }
}

#[test]
fn a_roll_of_drains_loses_nothing_and_renews_nothing() {
    let mut net = Net::new(4, 0, by_default);
    let root = supplied(&mut net, [0]);
    for turn in 0..30 {
        assert!(drains(&mut net, turn % 4), "in turn {turn}");
        net.wipe(turn % 4);
        net.advance(10);
        net.run(50);
        assert!(turn > 9 || net.hold(0..4, root), "in turn {turn}");
    }
    assert!(is_empty(&net));
}

#[test]
fn silence_a_full_disk_and_a_peer_that_drains_confirm_nothing() {
    let mut net = Net::new(5, 0, by_default);
    let root = supplied(&mut net, [0, 1, 2]);
    net.input(1, Input::Drain(true));
    net.stop(2);
    net.nodes[3].disk.is_full = true;
    assert!(!drains(&mut net, 0));
    assert_eq!(net.custodian(0).to_hand_over(), [root]);

    // A confirmation for an earlier drain does not count.
    let (config, nonce) = (net.config(3), [0; 16]);
    let blocks = vec![(root, Term { slot: Some(1000), left_ms: u64::MAX })];
    let signed = confirmation(&config.chain, net.config(0).key.public(), nonce, &blocks);
    let signature = config.key.sign(&signed);
    net.send(3, 0, Repair::Confirm { nonce, blocks: List(blocks), signature });
    assert!(!drains(&mut net, 0));
    net.start(2);
    assert!(drains(&mut net, 0));
}

#[test]
fn a_drain_waits_for_a_half_sent_block_only_while_it_may_be_rebuilt() {
    for has_rest in [false, true] {
        let mut net = Net::new(9, 0, by_default);
        let root = published(&mut net, [1, 2]);
        let k = net.commitment(root).layout().k();
        (1..3).for_each(|node| net.stop(node));
        net.nodes[1].disk.roots.get_mut(&root).unwrap().0 = (0..k / 2).into();
        net.nodes[2].disk.roots.get_mut(&root).unwrap().0 = (1..k - u32::from(!has_rest)).into();
        net.start(1);
        assert!(!drains(&mut net, 1));
        net.start(2);
        assert!(net.run_until(120, |net| net.custodian(1).is_safe_to_wipe()));
        assert_eq!(net.hold(2..9, root), has_rest);
    }
}

#[test]
fn a_drain_outlasts_a_restart_and_confirms_nothing_until_it_is_cancelled() {
    let mut net = Net::new(4, 0, by_default);
    assert!(drains(&mut net, 1));
    net.restart(1);
    net.wait_until_ready(1);
    let root = published(&mut net, 0..4);
    assert_eq!(net.supply(1, root), Err(SupplyError::Draining));
    assert!(net.nodes[1].receipts.is_empty() && net.custodian(1).is_safe_to_wipe());
    net.input(1, Input::Drain(false));
    assert!(!net.custodian(1).is_safe_to_wipe());
    net.restart(1);
    assert_eq!(net.supply(1, root), Ok(()));
}

#[test]
fn false_offers_take_little_room_and_hold_up_no_true_drain() {
    let mut net = Net::new(4, 0, by_default);
    let term = Term { slot: Some(1), left_ms: u64::MAX };
    let roots = Vec::from_iter((0..140).map(|_| net.block(100)));
    for some in roots.chunks(14) {
        let blocks = List(some.iter().map(|&root| (net.commitment(root), term)).collect());
        net.send(3, 1, Repair::Offer { nonce: [0; 16], blocks });
    }
    let (custody, members) = net.nodes[1].process.as_ref().unwrap();
    assert!(roots.iter().filter_map(|&root| custody.commitment(root, members)).count() <= 4);

    net.stop(3);
    let roots = Vec::from_iter((0..400).map(|_| supplied(&mut net, [0])));
    assert!(drains(&mut net, 0) && roots.iter().all(|&root| net.hold([1], root)));
}

#[test]
fn a_sole_validator_is_safe_to_wipe_once_its_blocks_have_expired() {
    let mut net = Net::new(1, 0, only_slots_count);
    published(&mut net, [0]);
    assert!(!drains(&mut net, 0));
    net.advance(105);
    assert!(drains(&mut net, 0));
}

#[test]
fn a_roll_of_drains_gathers_the_small_pins_of_every_node() {
    let mut net = Net::new(7, 0, by_default);
    let roots = Vec::from_iter((0..7 * 395).map(|nth| supplied(&mut net, [nth % 7])));
    for node in 0..7 {
        assert!(
            drains(&mut net, node),
            "{node} has {} left",
            net.custodian(node).to_hand_over().len()
        );
        net.wipe(node);
        net.wait_until_ready(node);
    }
    assert!(roots.iter().all(|&root| net.hold(0..7, root)));
}

#[test]
fn one_key_has_room_for_about_a_thousand_of_the_largest_blocks() {
    let mut net = Net::new(2, 0, |config| config.max_block_bytes = 100);
    let term = Term { slot: Some(1), left_ms: u64::MAX };
    for _ in 0..1100 {
        let root = net.block(100);
        net.send(
            1,
            0,
            Repair::Offer { nonce: [0; 16], blocks: List(vec![(net.commitment(root), term)]) },
        );
        net.report(0, net.verdict(root));
    }
    assert!((1000..1020).contains(&net.nodes[0].disk.roots.len()));
}

#[test]
fn a_wiped_node_takes_back_the_blocks_that_it_drained_to_a_joiner() {
    let mut net = with_stakes(&[3, 1]);
    net.replace_sets(&[(0, 0..1), (10, 0..2)], false);
    let root = published(&mut net, [0]);
    net.advance(140);
    // The joiner forgets the header, and then finds it in an expired slot of a set that it was not in.
    net.restart(1);
    net.run(20);
    assert!(drains(&mut net, 0));
    net.wipe(0);
    net.wait_until_ready(0);
    assert!(net.hold([0], root));
    assert!(matches!(net.header(0, root), Ok(Some(_))));
}

#[test]
#[should_panic = "its owner is ready without it"]
fn known_issue_a_roll_of_drains_keeps_the_records_of_an_owner_that_is_down() {
    let mut net = Net::new(5, 0, by_default);
    let root = supplied(&mut net, [1, 0]);
    net.run(2);
    net.stop(0);
    for node in 1..5 {
        assert!(drains(&mut net, node));
        net.wipe(node);
        net.run(20);
    }
    net.wipe(0);
    net.wait_until_ready(0);
    assert!(net.hold([1], root));
    assert!(net.hold([0], root), "its owner is ready without it");
}

//! Pins that no keeper, or no quorum, has heard of.

use super::*;
use crate::Input;

#[test]
fn a_node_with_two_thirds_of_the_stake_is_not_ready_with_an_unrecorded_pin() {
    let mut net = with_stakes(&[7, 2, 1]);
    net.replace_sets(&[(0, 0..3)], false);
    let root = supplied(&mut net, [1]);
    net.cut(0);
    net.run(10);
    assert!(!net.custodian(0).status().refilling);
    net.supply(0, root).unwrap();
    assert!(!net.run_until(60, |net| !net.custodian(0).status().refilling));
    // One keeper ends the wait.
    net.stop(2);
    net.nodes[0].is_cut_off = false;
    net.wait_until_ready(0);
    net.wipe(0);
    assert_ready_with(&mut net, &[root]);
}

#[test]
fn a_node_with_no_keepers_keeps_a_block_whose_renewal_its_disk_has_lost() {
    let mut net = Net::new(1, 0, only_slots_count);
    let [renewed, other] = [0; 2].map(|_| supplied(&mut net, [0]));
    net.run(700);
    let before = net.nodes[0].disk.roots[&renewed].clone();
    walk(&mut net, 20);
    net.supply(0, renewed).unwrap();
    net.run(5);
    net.stop(0);
    net.nodes[0].disk.roots.insert(renewed, before);
    net.start(0);
    walk(&mut net, 99);
    assert!(net.hold([0], renewed) && !net.hold([0], other));
    assert_eq!(net.listing(0, renewed).unwrap().slot, Some(21));
    walk(&mut net, 20);
    assert!(net.run_until(100, is_empty));
}

#[test]
fn a_pin_counts_from_the_slot_of_a_leader_that_returns_after_a_restart() {
    for (lead, seconds) in [(40, 0), (40, 20), (500, 20)] {
        let mut net = Net::new(4, 0, only_slots_count);
        net.run(10);
        net.cut(3);
        net.tell(3, net.slot + lead);
        let root = supplied(&mut net, [0]);
        net.run(20);
        net.restart(0);
        net.run(seconds);
        net.nodes[3].is_cut_off = false;
        net.run(10);
        walk(&mut net, lead + 99);
        assert!(!net.listing(0, root).unwrap().chunks.is_empty(), "{lead}, {seconds}");
        walk(&mut net, 60);
        assert!(net.run_until(2000, is_empty), "{lead}, {seconds}");
    }
}

#[test]
fn a_validator_that_lacks_the_set_of_its_slot_confirms_no_supply_unless_it_is_in_it() {
    for (does_first_end, unaware, stays) in
        [(true, 0..5, false), (false, 4..5, false), (true, 4..5, true)]
    {
        let mut net = Net::new(5, 0, only_slots_count);
        net.replace_sets(&[(0, 0..5), (20, 0..4 + usize::from(stays))], does_first_end);
        let late = net.sets.pop().unwrap();
        unaware.for_each(|node| net.restart(node));
        net.advance(20);
        net.run(10);
        supplied(&mut net, [4]);
        net.advance(60);
        net.run(10);
        let root = net.block(100);
        assert_eq!(net.supply(4, root).is_ok(), stays, "{does_first_end}");
        net.call(4, |custody, now, members| {
            members.add_epoch(&late);
            custody.on_chain(now, members);
        });
        assert_eq!(net.supply(4, root), if stays { Ok(()) } else { Err(SupplyError::LeftSet) });
    }
}

#[test]
fn a_validator_that_lags_behind_a_set_that_it_lacks_takes_only_the_blocks_of_its_own_slot() {
    let mut net = Net::new(5, 0, only_slots_count);
    net.replace_sets(&[(0, 0..5), (20, 0..4)], false);
    net.sets.pop();
    net.restart(4);
    let (live, other) = (published(&mut net, 0..5), net.block(100));
    (0..4).for_each(|node| net.tell(node, 99));
    net.run(10);
    assert_eq!(net.supply(4, other), Err(SupplyError::LacksSet));
    assert_eq!(net.supply(4, live), Ok(()));
}

#[test]
fn a_validator_that_replays_takes_supplies_if_its_peers_have_it_in_their_set() {
    for between in [0..5, 0..4] {
        let mut net = Net::new(5, 0, only_slots_count);
        net.replace_sets(&[(0, 0..5), (20, between), (40, 0..5)], false);
        net.advance(30);
        net.sets.pop();
        net.restart(4);
        (0..4).for_each(|node| net.tell(node, 99));
        net.run(10);
        let root = net.block(100);
        assert_eq!(net.supply(4, root), Ok(()));
    }
}

#[test]
fn a_supply_fails_while_no_keeper_can_hear_of_it() {
    for count in [2, 4, 140] {
        let mut net = Net::new(count, 0, by_default);
        net.cut(0);
        let root = supplied(&mut net, [1, 0]);
        assert!(net.run_until(6, |net| net.nodes[0].unrecorded == [root]), "{count}");
        assert!(net.nodes[0].recorded.is_empty() && net.hold([0], root));
        net.nodes[0].is_cut_off = false;
        net.wait_until_ready(0);
        // A short cut only delays a supply.
        net.cut(0);
        net.supply(0, root).unwrap();
        net.run(2);
        net.nodes[0].is_cut_off = false;
        assert!(net.run_until(6, |net| net.nodes[0].recorded == [root]), "{count}");
        net.wipe(0);
        assert_ready_with(&mut net, &[root]);
    }
}

#[test]
fn a_pin_counts_from_the_slot_that_its_supply_names() {
    for restarts in [false, true] {
        let (mut net, untold_slots) = (Net::new(4, 0, only_slots_count), 50);
        let root = net.block(100);
        net.input(0, Input::Supply(net.blocks[&root].clone(), net.slot + untold_slots));
        if restarts {
            net.restart(0);
        }
        net.run(20);
        walk(&mut net, untold_slots + 99);
        assert_eq!(net.listing(0, root).unwrap().slot, Some(51));
        walk(&mut net, 20);
        assert!(net.run_until(100, is_empty));
    }
}

#[test]
fn a_named_slot_outlasts_a_lost_disk_and_a_drain() {
    let mut net = Net::new(4, 0, only_slots_count);
    let root = supplied(&mut net, [1]);
    net.input(0, Input::Supply(net.blocks[&root].clone(), 90));
    let mut wiped = net.clone();
    wiped.wipe(0);
    wiped.wait_until_ready(0);
    assert_eq!(wiped.listing(0, root).unwrap().slot, Some(90));

    net.input(0, Input::Drain(true));
    assert!(net.run_until(30, |net| net.custodian(0).is_safe_to_wipe()));
    net.stop(0);
    net.run(20);
    walk(&mut net, 89 + 99);
    net.run(20);
    assert!(net.hold(2..4, root));
}

#[test]
fn confirmers_count_from_a_slot_that_only_the_drainer_knows() {
    for (slot, is_named, is_told) in [(150, true, true), (150, false, true), (3000, true, false)] {
        for lacks_quorum in [false, true] {
            let mut net = Net::new(5, 0, only_slots_count);
            (3..5).filter(|_| lacks_quorum).for_each(|node| net.stop(node));
            net.run(20);
            let root = net.block(100);
            (!is_named).then(|| net.tell(0, slot));
            net.input(0, Input::Supply(net.blocks[&root].clone(), slot * u64::from(is_named)));
            net.input(0, Input::Drain(true));
            net.run(10);
            is_told.then(|| net.tell(0, slot));
            if !net.run_until(20, |net| net.custodian(0).is_safe_to_wipe()) {
                assert!(lacks_quorum, "{slot}, {is_named}");
                (3..5).for_each(|node| net.start(node));
                assert!(net.run_until(30, |net| net.custodian(0).is_safe_to_wipe()));
            }
            net.stop(0);
            (1..5).for_each(|node| net.restart(node));
            net.run(20);
            walk(&mut net, slot + 98);
            net.run(20);
            let holders = (1..5).filter(|&node| net.hold([node], root)).count();
            assert!(holders >= 2, "{slot}, {is_named}, {lacks_quorum}");
            walk(&mut net, 20);
            assert!(net.run_until(700, |net| !net.hold(1..5, root)));
        }
    }
}

#[test]
fn a_validator_that_claims_a_later_slot_holds_up_no_drain() {
    for seconds in [0, 10] {
        let mut net = Net::new(6, 0, only_slots_count);
        net.tell(5, 800);
        net.nodes[5].disk.is_full = true;
        net.run(10);
        let root = supplied(&mut net, [3]);
        net.run(seconds);
        net.input(3, Input::Drain(true));
        assert!(net.run_until(20, |net| net.custodian(3).is_safe_to_wipe()), "{seconds}");
        assert!(net.hold([0, 1, 2, 4], root));
    }
}

#[test]
fn neither_a_quorum_nor_a_node_that_has_had_no_peer_confirms_a_supply_that_a_wipe_would_hide() {
    for stakes in [[7, 2, 1], [1, 1, 1]] {
        let mut net = with_stakes(&stakes);
        net.replace_sets(&[(0, 0..3)], false);
        net.cut(0);
        if stakes[0] == 1 {
            net.restart(0);
        }
        let root = supplied(&mut net, [1, 0]);
        assert!(net.run_until(6, |net| net.nodes[0].unrecorded == [root]), "{stakes:?}");
        assert!(net.nodes[0].recorded.is_empty());
        // One keeper is enough.
        net.stop(2);
        net.nodes[0].is_cut_off = false;
        net.run(2);
        let root = confirmed(&mut net, 1);
        net.wipe(0);
        net.start(2);
        assert_ready_with(&mut net, &[root]);
    }
}

#[test]
fn a_sets_only_validator_needs_no_keeper() {
    let mut net = Net::new(1, 0, by_default);
    let root = supplied(&mut net, [0]);
    assert_eq!(net.nodes[0].recorded, [root]);
}

#[test]
fn a_restored_pin_whose_block_is_out_of_reach_is_recorded_again() {
    let mut net = Net::new(4, 0, by_default);
    let root = confirmed(&mut net, 3);
    net.run(10);
    net.stop(3);
    net.nodes[3].disk.pins.clear();
    for node in 0..3 {
        net.wipe(node);
        net.wait_until_ready(node);
    }
    net.restart(0);
    net.start(3);
    assert_ready_with(&mut net, &[root]);
}

/// Every node gets the same inputs as on a chain that really is in slot 1 at the supply, which names no slot.
#[test]
#[should_panic(expected = "it has counted from slot 1")]
fn known_issue_untold_supply_a_pin_counts_from_a_slot_that_no_node_was_told() {
    let (mut net, untold_slots) = (Net::new(4, 0, only_slots_count), 50);
    let root = supplied(&mut net, [0]);
    net.run(20);
    walk(&mut net, untold_slots + 99);
    assert!(!net.listing(0, root).unwrap().chunks.is_empty(), "it has counted from slot 1");
}

#[test]
#[should_panic(expected = "it has counted from slot 1")]
fn known_issue_untold_supply_so_does_a_fetched_block() {
    let (mut net, untold_slots) = (Net::new(4, 0, only_slots_count), 12);
    let root = supplied(&mut net, [1]);
    net.input(0, Input::Fetch(root, net.now + std::time::Duration::from_secs(5)));
    assert!(net.run_until(5, |net| net.hold([0], root)));
    net.run(20);
    walk(&mut net, untold_slots + 99);
    assert!(!net.listing(0, root).unwrap().chunks.is_empty(), "it has counted from slot 1");
}

#[test]
fn a_new_disk_asks_the_keepers_of_the_sets_that_have_passed_while_its_key_was_down() {
    for (count, leavers) in [(7, 3), (262, 130)] {
        // The owner is the one validator that is in all sets.
        let (mut net, owner) = (Net::new(count, 0, by_default), leavers);
        let sets = [0..owner + 1, owner..count, owner..count, owner..count];
        net.replace_sets(&Vec::from_iter([0, 10, 13, 16].into_iter().zip(sets)), false);
        let root = supplied(&mut net, [0, owner]);
        net.run(10);
        net.stop(owner);
        (owner..count).for_each(|node| net.nodes[node].disk.pins.clear());
        (owner + 1..count).for_each(|node| net.restart(node));
        net.advance(25);
        net.wipe(owner);
        net.wait_until_ready(owner);
        assert!(net.hold([owner], root), "among {count}");
    }
}

#[test]
fn a_leaver_is_admitted_for_ten_minutes_from_a_supply_in_a_stall_after_its_set() {
    let mut net = Net::new(4, 0, by_default);
    net.replace_sets(&[(0, 0..4), (20, 0..3)], false);
    net.advance(19);
    net.run(300);
    supplied(&mut net, [3]);
    net.advance(200);
    net.run(590);
    assert!(net.nodes.iter().all(|node| node.admits_from.is_some_and(|slot| slot < 20)));
    net.run(30);
    assert!(net.nodes[..3].iter().all(|node| node.admits_from.is_some_and(|slot| slot >= 20)));
}

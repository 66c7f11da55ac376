//! A node that is ready after a wipe has every pin that it had confirmed, if another holder is up.

mod alone;
mod records;

use std::time::Duration;

use swell_types::wire::Control;
use swell_types::wire::lookup::Lookup;

use super::*;

/// Supplies a block at a holder and at node 0, and waits for node 0's answer as a client does.
fn confirmed(net: &mut Net, holder: usize) -> Root {
    let root = supplied(net, [holder, 0]);
    assert!(net.run_until(6, |net| net.nodes[0].recorded.contains(&root)));
    root
}

fn assert_ready_with(net: &mut Net, roots: &[Root]) {
    net.wait_until_ready(0);
    assert_eq!(roots.iter().filter(|&&root| net.hold([0], root)).count(), roots.len());
}

#[test]
fn a_disk_may_fail_right_after_a_burst_of_supplies() {
    for count in [2, 4, 16, 140] {
        let mut net = Net::new(count, 0, by_default);
        let roots = Vec::from_iter((0..200).map(|_| confirmed(&mut net, count / 2)));
        net.wipe(0);
        assert_ready_with(&mut net, &roots);
    }
}

#[test]
fn a_pin_outlives_a_third_of_its_keepers() {
    let mut net = Net::new(140, 0, by_default);
    let root = confirmed(&mut net, 70);
    let owner = net.config(0).key.public();
    let has_record = |&it: &usize| net.nodes[it].disk.pins.iter().any(|pin| pin.0 == owner);
    let keepers = Vec::from_iter((1..140).filter(|&it| it != 70).filter(has_record).take(10));
    net.stop(0);
    keepers.into_iter().for_each(|keeper| net.stop(keeper));
    net.wipe(0);
    assert_ready_with(&mut net, &[root]);
}

#[test]
fn supplies_wait_once_for_silent_keepers_and_not_for_one_of_them_or_for_a_live_block() {
    let mut net = Net::new(4, 0, by_default);
    let began_at = net.now;
    net.nodes[3].delayed_mail = Some(Vec::new());
    confirmed(&mut net, 1);
    net.nodes[2].delayed_mail = Some(Vec::new());
    let live = published(&mut net, 0..4);
    assert!(net.supply(0, live).is_ok() && net.nodes[0].recorded.contains(&live));
    assert_eq!(net.now, began_at);
    (0..3).for_each(|_| _ = confirmed(&mut net, 1));
    assert_eq!((net.now - began_at).as_secs(), 5);
    assert!(net.custodian(0).has_unrecorded_pins());
}

#[test]
fn pins_from_an_outage_are_recorded_before_the_node_is_ready() {
    for does_restart in [false, true] {
        let mut net = Net::new(4, 0, by_default);
        net.nodes[0].is_cut_off = true;
        net.run(8);
        let roots = Vec::from_iter((0..400).map(|_| supplied(&mut net, [1, 0])));
        assert!(net.nodes[0].unrecorded == roots && net.custodian(0).has_unrecorded_pins());
        net.nodes[0].is_cut_off = false;
        if does_restart {
            net.restart(0);
        }
        net.wait_until_ready(0);
        net.wipe(0);
        assert_ready_with(&mut net, &roots);
    }
}

#[test]
fn readiness_waits_for_a_long_list_of_pins_though_other_keepers_have_none() {
    let mut net = Net::new(4, 0, by_default);
    let roots = Vec::from_iter((0..390).map(|_| confirmed(&mut net, 3)));
    net.run(10);
    net.stop(0);
    for keeper in [1, 3] {
        net.nodes[keeper].disk.pins.clear();
        net.restart(keeper);
    }
    net.run(10);
    net.wipe(0);
    // The one keeper that still has the records gets its messages once a second.
    while net.custodian(0).status().refilling {
        net.release(2);
        net.nodes[2].delayed_mail = Some(Vec::new());
        net.run(1);
    }
    assert_ready_with(&mut net, &roots);
}

#[test]
fn readiness_waits_for_a_linked_holder_that_is_slow_to_say_so() {
    let mut net = Net::new(16, 0, by_default);
    let root = confirmed(&mut net, 8);
    net.wipe(0);
    net.nodes[8].delayed_mail = Some(Vec::new());
    (net.nodes[8].withholds, net.nodes[8].is_busy) = (true, true);
    assert!(!net.run_until(40, |net| !net.custodian(0).status().refilling));
    net.nodes[8].serves.insert(root);
    net.release(8);
    assert_ready_with(&mut net, &[root]);
}

#[test]
fn readiness_waits_for_a_holder_that_has_named_a_pin_and_is_slow_to_offer_it() {
    let mut net = Net::new(4, 0, by_default);
    let root = confirmed(&mut net, 1);
    net.wipe(0);
    (net.nodes[1].withholds, net.nodes[1].is_busy) = (true, true);
    assert!(!net.run_until(40, |net| !net.custodian(0).status().refilling));
    net.nodes[1].serves.insert(root);
    assert_ready_with(&mut net, &[root]);
}

#[test]
fn a_lister_whose_link_comes_back_has_time_to_offer_its_block() {
    let mut net = Net::new(4, 0, by_default);
    (0..2).for_each(|it| (net.nodes[it].withholds, net.nodes[it].is_busy) = (true, true));
    let root = published(&mut net, [0, 1]);
    net.advance(10);
    net.wipe(0);
    net.run(2);
    net.nodes[1].is_cut_off = true;
    net.run(20);
    net.nodes[1].is_cut_off = false;
    net.run(2);
    net.nodes[1].serves.insert(root);
    assert_ready_with(&mut net, &[root]);
}

#[test]
fn a_second_loss_is_not_judged_by_the_search_after_the_first() {
    let mut net = Net::new(40, 0, by_default);
    let roots = [10, 20, 30].map(|holder| confirmed(&mut net, holder));
    confirmed(&mut net, 0);
    net.stop(20);
    net.nodes[30].withholds = true;
    net.wipe(0);
    net.wait_until_ready(0);
    net.start(20);
    net.nodes[30].withholds = false;
    assert!(net.run_until(200, |net| roots.iter().all(|&root| net.hold([0], root))));
    net.run(30);
    net.delete_directory(0);
    assert_ready_with(&mut net, &roots);
}

#[test]
fn readiness_does_not_wait_long_for_a_pin_of_which_only_a_part_is_left() {
    let mut net = Net::new(4, 0, by_default);
    let root = confirmed(&mut net, 1);
    net.nodes[1].disk.roots.get_mut(&root).unwrap().0 = (0..3).into();
    net.restart(1);
    net.wipe(0);
    assert!(net.run_until(15, |net| !net.custodian(0).status().refilling));
    assert_eq!(net.custodian(0).unobtainable(), [root]);
}

#[test]
fn a_node_is_not_ready_with_an_unrecorded_pin_however_short_its_outage() {
    for is_published in [false, true] {
        let mut net = Net::new(4, 0, by_default);
        let root = supplied(&mut net, [1]);
        net.cut(0);
        net.publish(root, is_published.then_some(0));
        assert!(net.supply(0, root).is_ok());
        assert!(net.run_until(6, |net| net.nodes[0].unrecorded.contains(&root)));
        net.nodes[0].is_cut_off = false;
        net.wait_until_ready(0);
        net.wipe(0);
        assert_ready_with(&mut net, &[root]);
    }
}

#[test]
fn the_supply_of_a_nodes_own_live_block_waits_for_one_keeper() {
    let mut net = Net::new(4, 0, by_default);
    (1..4).for_each(|node| net.nodes[node].delayed_mail = Some(Vec::new()));
    let root = published(&mut net, [0]);
    net.supply(0, root).unwrap();
    assert!(!net.run_until(3, |net| net.nodes[0].recorded.contains(&root)));
    net.release(2);
    assert!(net.nodes[0].recorded.contains(&root));
}

#[test]
fn a_pin_counts_from_the_slot_of_one_validator_while_all_others_lag() {
    for (lead, is_slow) in [(20, false), (20, true), (100, false), (250, false)] {
        let mut net = Net::new(4, 0, only_slots_count);
        net.run(10);
        let true_slot = net.slot + lead;
        net.tell(3, true_slot);
        net.nodes[3].delayed_mail = is_slow.then(Vec::new);
        let root = supplied(&mut net, [0]);
        net.run(3);
        net.release(3);
        net.run(3);
        net.advance(lead + 99);
        assert!(!net.listing(0, root).unwrap().chunks.is_empty(), "{lead}, {is_slow}");
        net.advance(40);
        assert!(net.run_until(2000, is_empty), "{lead}, {is_slow}");
    }
}

/// Tells so many slots, slowly enough that every claim has had its running time.
fn walk(net: &mut Net, slots: u64) {
    net.pause(Duration::from_secs(2000));
    for _ in 0..slots / 10 {
        net.advance(10);
        net.tick();
    }
    net.advance(slots % 10);
}

#[test]
fn a_pin_counts_from_the_slot_of_a_validator_that_leads_far_or_answers_late() {
    for lead in [20, 150, 900] {
        for fault in ["none", "restart", "away", "away until level"] {
            if lead > 100 && fault == "away until level" {
                continue;
            }
            let mut net = Net::new(4, 0, only_slots_count);
            net.run(10);
            net.tell(3, net.slot + lead);
            if fault.starts_with("away") {
                net.cut(3);
            }
            let root = supplied(&mut net, [0]);
            net.run(20);
            let caught_up = if fault == "away until level" { lead } else { 0 };
            net.advance(caught_up);
            net.run(1);
            net.nodes[3].is_cut_off = false;
            if fault == "restart" {
                net.restart(0);
            }
            net.run(10);
            walk(&mut net, lead - caught_up + 99);
            assert!(!net.listing(0, root).unwrap().chunks.is_empty(), "{lead}, {fault}");
            walk(&mut net, 60);
            assert!(net.run_until(2000, is_empty), "{lead}, {fault}");
        }
    }
}

#[test]
fn a_false_lead_keeps_a_pin_for_half_a_retention_of_blocks_or_ten_retentions_of_none() {
    for (has_blocks, slots) in [(true, 170), (false, 1130)] {
        let mut net = Net::new(4, 0, only_slots_count);
        net.tamper = |_, ends, message| {
            if let Control::Lookup { message: Lookup::Status { state, .. } } = message
                && ends.0 == 3
            {
                state.reached += 500;
            }
            ends
        };
        net.run(10);
        let root = supplied(&mut net, [1]);
        net.run(10);
        net.pause(Duration::from_secs(2000));
        for _ in 0..slots {
            net.advance(1);
            has_blocks.then(|| published(&mut net, 0..4));
            net.tick();
        }
        assert!(net.run_until(2000, |net| !net.hold([1], root)), "{has_blocks}");
    }
}

#[test]
fn readiness_does_not_wait_for_a_peer_that_has_named_a_pin_and_then_lost_it() {
    let mut net = Net::new(4, 0, by_default);
    let root = confirmed(&mut net, 1);
    net.wipe(0);
    (net.nodes[1].withholds, net.nodes[1].is_busy) = (true, true);
    net.run(3);
    net.wipe(1);
    assert!(net.run_until(15, |net| !net.custodian(0).status().refilling));
    assert_eq!(net.custodian(0).unobtainable(), [root]);
}

#[test]
fn a_pin_that_a_relay_has_brought_does_not_prolong_the_wait_for_one_that_nobody_has() {
    let mut net = Net::new(4, 2, by_default);
    let [shared, sole] = [supplied(&mut net, [2, 3]), supplied(&mut net, [3])];
    net.run(10);
    net.wipe(3);
    assert!(net.run_until(20, |net| !net.custodian(3).status().refilling));
    assert!(net.hold([3], shared));
    assert_eq!(net.custodian(3).unobtainable(), [sole]);
}

#[test]
fn a_pin_is_not_dated_by_the_quorum_of_a_guessed_slot_in_an_earlier_set() {
    let mut net = Net::new(8, 0, only_slots_count);
    net.replace_sets(&[(0, 0..4), (50, 3..8)], false);
    (3..8).for_each(|node| net.stop(node));
    net.start_untold(3);
    let root = supplied(&mut net, [3]);
    net.run(30);
    net.tell(3, 60);
    net.run(10);
    net.slot = 110;
    (4..8).for_each(|node| net.start(node));
    (0..4).for_each(|node| net.tell(node, 110));
    net.run(30);
    net.advance(99);
    assert!(!net.listing(3, root).unwrap().chunks.is_empty());
    net.advance(40);
    assert!(net.run_until(2000, |net| net.nodes[3].disk.roots.is_empty()));
}

#[test]
fn a_supply_is_recorded_at_once_after_all_earlier_pins_have_expired() {
    let mut net = Net::new(4, 0, only_slots_count);
    confirmed(&mut net, 1);
    net.run(10);
    net.advance(120);
    assert!(net.run_until(2000, is_empty));
    let root = supplied(&mut net, [0]);
    assert!(net.nodes[0].recorded.contains(&root));
}

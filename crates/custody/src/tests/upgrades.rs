//! Claims from a disk format that stored no retention are owed for the longest.

use std::time::Duration;

use super::*;
use crate::{DiskNews, Input, Promise};

/// Restarts every node on a disk whose claims have no retention of their own.
fn upgrade(net: &mut Net) {
    net.run(10);
    (0..net.nodes.len()).for_each(|node| net.stop(node));
    for node in 0..net.nodes.len() {
        net.start_untold(node);
        let promise = Promise { may_be_longer: true, ..net.custodian(node).promise() };
        for (root, (_, claims)) in net.nodes[node].disk.roots.clone() {
            let claims = claims.keys().map(|&key| (key, promise, Duration::ZERO)).collect();
            net.input(node, Input::Disk(DiskNews::Promised(root, claims)));
        }
        net.tell(node, net.slot);
    }
    net.run(10);
}

/// Goes on to a slot at the chain's usual pace.
fn live_until(net: &mut Net, slot: u64) {
    while net.slot < slot {
        let slots = (slot - net.slot).min(20);
        net.pause(net.config(0).slot_duration * slots as u32);
        net.advance(slots);
        net.run(1);
    }
    net.run(20);
}

fn by_clock(config: &mut Config) {
    (config.slots_follow_clock, config.earliest_slot) = (true, None);
}

#[test]
fn old_blocks_are_listed_and_served_by_root_for_the_longest_retention() {
    for configure in [only_slots_count, by_default, by_clock] {
        let mut net = Net::new(4, 0, configure);
        let roots = [published(&mut net, 0..4), supplied(&mut net, [1])];
        upgrade(&mut net);
        net.advance(1);
        let new = published(&mut net, 0..4);
        for slot in [300, *Config::RETENTIONS.end()] {
            live_until(&mut net, slot);
            let members = &net.nodes[1].process.as_ref().unwrap().1;
            for root in roots {
                assert!(net.hold([1], root) && !net.listing(1, root).unwrap().chunks.is_empty());
                assert!(net.custodian(1).facts(root, members).readable >= 32, "slot {slot}");
            }
            assert!(!net.hold(0..4, new));
        }
        live_until(&mut net, *Config::RETENTIONS.end() + 20);
        assert!(is_empty(&net));
    }
}

#[test]
fn drains_and_new_disks_go_by_the_longest_retention() {
    let settings = [only_slots_count, by_default, by_clock];
    for (count, configure) in [4, 4, 4, 13].into_iter().zip(settings.into_iter().cycle()) {
        let mut net = Net::new(count, 0, configure);
        let roots = [published(&mut net, 0..count), supplied(&mut net, [3])];
        upgrade(&mut net);
        for slot in [50, 300] {
            let mut net = net.clone();
            live_until(&mut net, slot);
            for node in (3..count).chain(0..4) {
                net.input(node, Input::Drain(true));
                let is_safe = net.run_until(10, |net| net.custodian(node).is_safe_to_wipe());
                assert!(is_safe, "node {node} of {count}, slot {slot}");
                net.wipe(node);
                net.wait_until_ready(node);
                assert_eq!(net.custodian(node).unobtainable(), []);
            }
            assert_eq!(roots.map(|root| net.hold([3], root)), [true; 2]);
            live_until(&mut net, 1000);
            assert_eq!(roots.map(|root| net.hold([3], root)), [true; 2]);
        }
    }
}

#[test]
fn old_supplies_leave_new_ones_their_room() {
    let mut net = Net::new(4, 0, only_slots_count);
    (0..400).for_each(|_| _ = supplied(&mut net, [1]));
    let root = net.block(100);
    assert_eq!(net.supply(1, root), Err(SupplyError::NoRoom));
    upgrade(&mut net);
    assert_eq!(net.supply(1, root), Ok(()));
}

//! Rules that need a value to pass from one part to another.

use swell_types::Time;

use super::*;
use crate::Input;

#[test]
fn a_drain_that_outlasts_a_restart_owes_what_the_disk_has() {
    let mut net = Net::new(4, 0, by_default);
    let root = supplied(&mut net, [3]);
    (0..3).for_each(|node| net.nodes[node].disk.is_full = true);
    net.input(3, Input::Drain(true));
    net.restart(3);
    net.run(30);
    assert_eq!(net.custodian(3).to_hand_over(), [root]);
    assert!(!net.custodian(3).is_safe_to_wipe());
}

#[test]
fn an_emptied_keeper_is_not_ready_until_it_has_the_records_again() {
    let mut net = Net::new(2, 0, by_default);
    let root = supplied(&mut net, [1]);
    net.wipe(0);
    net.nodes[0].stalled_jobs = Some(Vec::new());
    net.run(10);
    assert!(net.custodian(0).status().refilling);
    net.release(0);
    net.wait_until_ready(0);
    assert!(net.nodes[0].disk.pins.iter().any(|it| it.1.commitment.root() == root));
}

#[test]
fn a_proposers_own_list_adds_no_third_root_to_its_slot() {
    let mut net = Net::new(4, 0, by_default);
    let [.., third] = [published(&mut net, 0..4), published(&mut net, 0..4), net.block(100)];
    net.input(0, Input::Fetch(third, Time::NEVER));
    net.publish(third, [0]);
    net.run(30);
    let has_header = |node| net.header(node, third).is_ok_and(|it| it.is_some());
    assert_eq!([0, 1, 2, 3].map(has_header), [true, false, false, false]);
}

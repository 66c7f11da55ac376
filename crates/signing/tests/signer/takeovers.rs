//! Which slots each of two processes with one key may sign.

use swell_signing::REVOCATION;
use swell_types::seam::Standing;

use super::twins::{introduce, meet};
use super::*;

/// Node 0 is active and has met its spare. Both have been running for a while.
pub fn pair(size: usize, public: usize, follows_clock: bool) -> (Net, Node) {
    let mut net = Net { reachable: |_| true, ..Net::with(size, public, follows_clock) };
    net.begin(10);
    net.link(0, 1..size.min(40));
    net.run(10.0);
    let mut spare = net.process(0);
    meet(&mut net.nodes[0], &mut spare, net.now);
    net.run(2.0);
    (net, spare)
}

/// Another process gets the links to these peers. Gives the process that it has replaced.
pub fn displace(net: &mut Net, next: Node, peers: impl IntoIterator<Item = usize>) -> Node {
    let first = net.nodes[0].clone();
    net.wipe(0);
    (net.nodes[0], net.reachable) = (next, |_| false);
    net.begin(net.slot);
    net.run(3.0);
    net.link(0, peers);
    net.run(4.0);
    first
}

/// If that process is a spare, it is then promoted, and waits for the lease of the first.
pub fn take_over(net: &mut Net, next: Node, peers: impl IntoIterator<Item = usize>) -> Node {
    let first = displace(net, next, peers);
    if net.nodes[0].signer.role(net.now) == SigningRole::Spare {
        net.promote(0);
        net.run(REVOCATION.as_secs_f64());
    }
    first
}

#[test]
fn a_takeover_refuses_the_slots_that_the_twin_could_sign_and_no_later_one() {
    for follows_clock in [true, false] {
        let (mut net, spare) = pair(4, 4, follows_clock);
        let first = Vec::from_iter(
            (10..14).filter(|&slot| net.nodes[0].members.is_time_for(slot) && net.signs(slot)),
        );
        take_over(&mut net, spare, 1..4);
        let second = Vec::from_iter((10..14).filter(|&slot| {
            net.begin(slot);
            net.run(0.5);
            let Node { signer, members, .. } = &net.nodes[0];
            assert_eq!(signer.is_used(members, slot), !net.signs(slot));
            assert_eq!(signer.is_ready(net.now, members), net.signs(slot) || !follows_clock);
            net.signs(slot)
        }));
        assert_eq!([first, second], [[10, 11], [12, 13]]);
    }
}

#[test]
fn in_a_partition_only_the_twin_with_most_of_the_others_signs() {
    for follows_clock in [true, false] {
        for (peers, signs) in [(3..4, false), (2..4, true)] {
            let (mut net, spare) = pair(4, 4, follows_clock);
            (1..peers.start).for_each(|index| net.wipe(index));
            net.reachable = |_| false;
            net.begin(20);
            net.run(REVOCATION.as_secs_f64());
            assert_eq!([net.signs(20), net.nodes[0].is_ready(net.now)], [signs; 2]);

            take_over(&mut net, spare, peers);
            net.begin(30);
            net.run(10.0);
            assert_eq!(net.signs(30), signs);
        }
    }
}

#[test]
fn a_spare_takes_over_with_the_peers_that_it_can_dial() {
    let (mut net, spare) = pair(9, 3, true);
    take_over(&mut net, spare, 1..3);
    net.begin(12);
    net.run(0.5);
    assert!(net.signs(12));
}

#[test]
fn twins_in_a_large_set_do_not_both_sign_and_one_goes_on_with_30_percent_offline() {
    let sides: [Reachable; 3] = [|it| it % 2 == 0, |it| it % 2 == 1, |it| it % 10 > 2];
    let [even, odd, most] = sides.map(|side| {
        let (mut net, _) = pair(300, 300, true);
        (1..300).filter(|&index| !side(index)).for_each(|index| net.wipe(index));
        net.reachable = side;
        net.begin(20);
        net.run(8.0);
        net.signs(20)
    });
    assert!(!(even && odd) && most);
}

#[test]
fn a_start_signs_nothing_before_it_has_tried_the_peer_that_a_twin_may_have_left() {
    for follows_clock in [true, false] {
        let mut net = Net::with(7, 7, follows_clock);
        net.begin(10);
        net.show(3, 1..7);
        net.link(0, 1..6);
        net.run(2.0);
        assert!(!net.signs(10) && !net.signs(11));
        net.run(2.0);
        assert!(net.signs(12));
    }
}

#[test]
fn a_quorum_of_peers_behind_nat_leaves_slow_dials_the_time_to_find_a_spare() {
    let mut net = Net::with(6, 3, true);
    net.show(3, 1..6);
    net.link(0, 3..6);
    net.run(9.0);
    assert!(!net.signs(20) && !net.nodes[0].signer.has_evidence(net.now));
    net.run(2.0);
    assert!(net.signs(20), "the validators with addresses may be down");
}

#[test]
fn a_witness_that_has_stood_by_does_not_vouch_for_the_slots_of_that_time() {
    let mut net = Net::with(2, 2, false);
    net.link(0, [1]);
    net.run(10.0);
    let mut spare = net.process(1);
    introduce(&mut net.nodes[1], &mut spare, net.now);
    net.show(10, [1]);
    net.wipe(1);
    net.nodes[1] = spare;
    net.wipe(0);
    net.begin(10);
    net.run(3.0);
    net.link(0, [1]);
    for _ in 0..60 {
        net.run(0.25);
        assert!(!net.signs(10));
    }
    // Its restart changes nothing.
    let missed = net.nodes[1].missed.expect("the disk was told");
    net.wipe(1);
    net.nodes[1].signer.on_missed(missed);
    net.link(0, [1]);
    net.run(10.0);
    assert!(!net.signs(10));
    net.begin(16);
    net.run(2.0);
    assert!(net.signs(16));
}

/// A process of node 0, which is the first set's only validator, and has then been given the net's set.
fn founder(net: &mut Net, first_slot: Slot) -> Node {
    let alone = Roster::new(net.epoch.roster().validators()[..1].to_vec()).unwrap();
    let first = Arc::new(Epoch::first(0, alone, [0; 32], Arc::new(Listed(vec![0]))));
    let roster = net.epoch.roster().clone();
    let next = Arc::new(first.next(first_slot, roster, [0; 32], Arc::new(Listed(vec![0]))));
    let mut node = net.process(0);
    node.members = Membership::new(net.now, &node.config, first, net.slot);
    node.signer = Signer::new(node.config.clone(), &node.members, net.now);
    node.members.add_epoch(&next);
    node.signer.on_chain(net.now, &node.members);
    node
}

#[test]
fn an_emptied_founder_asks_the_validators_of_a_later_set_before_it_signs() {
    let mut net = Net::with(4, 4, false);
    net.show(10, 1..4);
    net.nodes[0] = founder(&mut net, 12);
    net.begin(10);
    net.run(1.0);
    assert!(!net.signs(10));
    net.link(0, 1..4);
    net.run(0.25);
    assert!(!net.signs(10) && net.signs(11));
}

#[test]
fn so_does_an_emptied_validator_whose_first_peers_have_all_left() {
    let mut net = Net::with(4, 4, false);
    net.begin(500);
    net.wipe(0);
    let (all, turns) = (net.epoch.roster().clone(), Arc::new(Listed(vec![0])));
    let alone = Roster::new(all.validators()[..1].to_vec()).unwrap();
    let second = Arc::new(net.epoch.next(20, alone, [0; 32], turns.clone()));
    let third = Arc::new(second.next(510, all, [0; 32], turns));
    let Node { signer, members, .. } = &mut net.nodes[0];
    for epoch in [second, third] {
        members.add_epoch(&epoch);
        signer.on_chain(net.now, members);
    }
    net.begin(500);
    net.run(1.0);
    assert!(!net.signs(500));
    net.run(3.0);
    assert!(net.signs(500), "the later set's validators need not be running yet");
}

#[test]
fn a_founders_spare_does_not_displace_the_active_process() {
    let (mut net, _) = pair(4, 4, true);
    for _ in 0..16 {
        let mut spare = founder(&mut net, 2);
        introduce(&mut net.nodes[0], &mut spare, net.now);
        assert!(net.signs(10) && spare.signer.is_standby(net.now));
    }
}

#[test]
fn nothing_is_signed_in_a_set_that_peers_have_and_this_node_lacks() {
    let mut net = Net::new(4);
    net.link(0, 1..4);
    net.run(0.25);
    net.nodes[0]
        .members
        .set_standing(Standing { unknown_set_from: Some(11), ..Standing::default() });
    assert!(net.signs(10) && !net.signs(11));
}

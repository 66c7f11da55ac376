//! Directories that are copied to other hosts, and hosts that come back.

use std::num::NonZeroU64;

use super::grants::running;
use super::moves::large;
use super::spares::{mesh, signs_among, spares_of};
use super::takeovers::pair;
use super::*;

/// Starts a copy of a node's files on a new host.
fn copy(net: &mut Net, index: usize) {
    let last = net.nodes[index].clone();
    net.wipe(index);
    net.nodes[index] = net.configured(index, |it| it.origin = [1; 4]);
    net.nodes[index].read_disk_of(&last, net.now);
}

#[test]
fn validators_that_are_restored_together_grant_each_other_their_keys() {
    let mut net = mesh();
    (0..3).for_each(|index| copy(&mut net, index));
    assert!(signs_among(&mut net, 4, 30.0));
}

#[test]
fn a_release_after_an_early_block_takes_no_later_slot() {
    for (rounds, early, free) in [(1, 11, [12, 13]), (10, 20, [21, 30]), (10, 11, [12, 20])] {
        let mut net = Net::with(4, 4, false);
        let start = |net: &mut Net, index| {
            net.wipe(index);
            net.nodes[index] = net.configured(index, |it| {
                it.slot_duration = Duration::from_millis(400);
                it.rounds_per_height = NonZeroU64::new(rounds).unwrap();
            });
            net.begin(110);
        };
        (0..4).for_each(|index| start(&mut net, index));
        net.link(0, 1..4);
        net.run(10.0);
        net.nodes[0].begin_signing(net.now, 100 + early);
        net.stop(0);
        start(&mut net, 0);
        net.link(0, 1..4);
        net.run(4.0);
        assert!(!net.signs(100 + early) && !net.signs(111), "{rounds} {early}");
        // A round that the chain has not told is claimed when it is published.
        free.into_iter().for_each(|it| net.nodes[0].begin_signing(net.now, 100 + it));
        net.run(0.5);
        assert_eq!(free.map(|it| net.signs(100 + it)), [true; 2], "{rounds} {early}");
    }
}

#[test]
fn a_key_with_a_spare_keeps_a_told_slot_that_begins_while_its_peers_are_stopped() {
    let (mut net, _) = pair(4, 4, false);
    (1..4).for_each(|index| net.stop(index));
    (1..4).for_each(|index| net.resume(index, 10));
    net.begin(11);
    net.run(15.0);
    assert!(net.signs(11));
}

#[test]
fn the_last_node_to_stop_keeps_the_current_slot_if_its_directory_moves() {
    let mut net = running();
    (1..4).for_each(|index| net.stop(index));
    (1..4).for_each(|index| net.resume(index, 10));
    net.stop(0);
    copy(&mut net, 0);
    net.begin(10);
    net.link(0, 2..4);
    net.run(4.0);
    assert!(net.signs(10));
}

#[test]
fn a_clean_move_just_after_a_block_leaves_no_gap() {
    let mut net = running();
    net.nodes[0].begin_signing(net.now, 10);
    net.stop(0);
    net.move_key();
    net.begin(10);
    net.link(0, 1..4);
    net.run(4.0);
    assert!(net.signs(11) && net.nodes[0].missed.is_none());
}

#[test]
fn in_a_large_set_a_copy_heeds_one_witness_even_after_a_restart() {
    let mut net = large();
    (2..300).for_each(|index| net.wipe(index));
    for _ in 0..2 {
        let last = net.nodes[0].clone();
        net.wipe(0);
        net.nodes[0] = net.configured(0, |it| {
            (it.origin, it.has_run, it.last_signed) = ([1; 4], true, Some(3));
        });
        net.nodes[0].read_disk_of(&last, net.now);
        net.begin(10);
        net.link(0, 1..300);
        net.run(4.0);
        assert!(!net.signs(20));
    }
}

#[test]
fn in_a_large_set_an_old_host_heeds_many_witnesses() {
    let mut net = large();
    net.stop(0);
    let old = net.nodes[0].clone();
    net.move_key();
    net.begin(20);
    net.link(0, 1..300);
    net.run(4.0);
    assert!(net.signs(20));
    net.wipe(0);
    net.nodes[0] = net.configured(0, |it| (it.has_run, it.last_signed) = (true, Some(3)));
    net.nodes[0].read_disk_of(&old, net.now);
    net.begin(20);
    net.link(0, 1..300);
    net.run(30.0);
    assert_eq!([net.signs(20), net.signs(22)], [false, true]);
}

/// Spares cannot dial each other, so they must not all win after an outage.
#[test]
fn a_disk_that_has_had_the_key_wins_against_a_spare_that_has_yet_to_take_over() {
    let mut net = running();
    for _ in 0..16 {
        net.restart(0);
        let mut spare = net.process(0);
        twins::introduce(&mut net.nodes[0], &mut spare, net.now);
        assert!(spare.signer.is_standby(net.now));
    }
}

#[test]
fn old_hosts_that_all_return_apart_from_their_spares_do_not_sign() {
    let mut net = mesh();
    spares_of(&mut net, 4);
    net.run(2.0);
    (0..4).for_each(|index| net.stop(index));
    (0..4).for_each(|index| net.restart(index));
    assert!(!signs_among(&mut net, 4, 30.0), "their spares may have taken over");
}

#[test]
fn hosts_that_have_left_their_keys_to_spares_wait_even_if_another_spare_answers() {
    let mut net = mesh();
    spares_of(&mut net, 2);
    let mut fourth = net.process(3);
    twins::introduce(&mut net.nodes[3], &mut fourth, net.now);
    net.run(2.0);
    (0..3).for_each(|index| net.stop(index));
    (0..4).for_each(|index| net.restart(index));
    net.nodes[3] = fourth;
    net.stop(3);
    net.restart(3);
    net.run(2.0);
    assert!(!signs_among(&mut net, 4, 100.0));
}

#[test]
fn a_release_after_an_early_block_takes_no_later_slot_of_a_young_chain() {
    for rounds in [1, 10] {
        let mut net = Net { slot: rounds, ..Net::with(4, 4, false) };
        let start = |net: &mut Net, index| {
            net.wipe(index);
            net.nodes[index] = net.configured(index, |it| {
                it.slot_duration = Duration::from_millis(400);
                it.rounds_per_height = NonZeroU64::new(rounds).unwrap();
            });
            net.begin(rounds);
        };
        (0..4).for_each(|index| start(&mut net, index));
        net.link(0, 1..4);
        net.run(10.0);
        net.nodes[0].begin_signing(net.now, 2 * rounds);
        net.stop(0);
        start(&mut net, 0);
        net.link(0, 1..4);
        net.run(4.0);
        assert_eq!([2, 3].map(|height| net.signs(height * rounds)), [false, true], "{rounds}");
    }
}

//! A key moves to another disk, or comes back from a backup. It loses only what was signed, if anybody knows that.

use swell_signing::REVOCATION;

use super::gaps::unlink;
use super::grants::running;
use super::takeovers::{pair, take_over};
use super::*;

impl Net {
    /// Starts the key of node 0 on a new host, with an empty disk.
    pub fn move_key(&mut self) {
        self.wipe(0);
        self.nodes[0] = self.process(0);
    }

    /// Starts it on its own host, with a copy of that node's files.
    pub fn restore(&mut self, backup: &Node) {
        self.wipe(0);
        let (socket, origin) = (self.nodes[0].config.socket, self.starts.to_le_bytes());
        let last_signed = backup.config.last_signed;
        self.nodes[0] = self.configured(0, |it| {
            (it.socket, it.origin, it.last_signed) = (socket, origin, last_signed);
        });
        self.nodes[0].read_disk_of(backup, self.now);
    }

    /// Starts a node again that was last up in that slot.
    pub fn resume(&mut self, index: usize, reached: Slot) {
        self.restart(index);
        self.nodes[index].signer.on_reached(reached);
    }
}

#[test]
fn a_key_that_stops_after_its_voters_keeps_its_told_slot_on_a_new_host() {
    let mut net = running();
    net.nodes[0].begin_signing(net.now, 10);
    (1..4).for_each(|index| net.stop(index));
    let goes_on = net.signs(11);
    assert!(net.signs(10));
    (1..4).for_each(|index| net.resume(index, 10));
    net.stop(0);
    net.move_key();
    net.begin(11);
    net.link(0, 2..4);
    net.run(30.0);
    assert_eq!([net.signs(10), net.signs(11), goes_on], [false, true, false]);
}

#[test]
fn a_process_that_was_told_no_slot_gives_its_key_back() {
    let mut net = running();
    net.restart(0);
    net.link(0, 1..4);
    net.run(3.0);
    net.stop(0);
    net.move_key();
    net.begin(10);
    net.link(0, 1..4);
    net.run(30.0);
    assert!(net.signs(10));
}

#[test]
fn a_voter_that_has_missed_a_move_withholds_nothing() {
    // A release comes through the other voter. After a crash, the new disk knows enough by itself.
    for (is_clean, slot) in [(true, 10), (false, 30)] {
        let mut net = running();
        net.resume(3, 10);
        if is_clean {
            net.stop(0);
        }
        net.move_key();
        net.begin(10);
        if !is_clean {
            net.link(0, 1..3);
            net.run(30.0);
            net.begin(slot);
            net.run(1.0);
            net.restart(0);
        }
        net.begin(slot);
        net.link(0, [1, 3]);
        net.run(30.0);
        assert!(net.signs(slot), "{is_clean}");
    }
}

/// Node 0 has been signing in the told slot 10, among 300.
pub fn large() -> Net {
    let mut net = Net { reachable: |_| true, ..Net::with(300, 300, false) };
    net.begin(10);
    net.link(0, 1..300);
    net.run(5.0);
    net.show(3, 1..300);
    net
}

#[test]
fn in_a_large_set_one_witness_with_the_release_is_enough() {
    let mut net = large();
    unlink(&mut net, 1..299);
    net.stop(0);
    net.move_key();
    net.begin(10);
    net.link(0, 1..300);
    net.run(4.0);
    assert!(net.signs(10));
}

#[test]
fn in_a_large_set_a_key_that_stops_last_keeps_its_told_slot_on_a_new_host() {
    let mut net = large();
    (1..300).for_each(|index| net.stop(index));
    assert!(!net.signs(10));
    (1..300).for_each(|index| net.resume(index, 10));
    net.show(3, 1..300);
    net.move_key();
    net.begin(10);
    net.link(0, 1..300);
    net.run(4.0);
    assert!(net.signs(10));
}

#[test]
fn a_process_whose_voters_have_all_stopped_signs_again_when_they_return() {
    for mut net in [running(), large()] {
        let peers = 1..net.nodes.len();
        peers.clone().for_each(|index| net.stop(index));
        peers.clone().for_each(|index| net.resume(index, 10));
        net.show(3, peers.clone());
        net.begin(10);
        net.link(0, peers.clone());
        net.run(4.0);
        assert!(net.signs(10) && net.signs(11));
        // Its release says nothing of those slots.
        net.move_key();
        net.begin(11);
        net.link(0, peers);
        net.run(30.0);
        assert!(!net.signs(11));
    }
}

#[test]
fn a_new_disk_refuses_a_slot_of_which_voters_have_seen_slices() {
    for witnesses in [1..4, 2..4, 3..4, 4..4] {
        let mut net = running().without_marks();
        let slice = Report::Slice(net.header(0, 10).id());
        witnesses.clone().for_each(|index| net.report(index, slice.clone()));
        net.wipe(0);
        net.begin(10);
        net.link(0, 1..4);
        net.run(12.0);
        assert_eq!([net.signs(10), net.signs(11)], [witnesses.is_empty(), true], "{witnesses:?}");
    }
}

#[test]
fn a_backup_does_not_sign_with_a_voter_that_was_down() {
    for is_stopped in [false, true] {
        let mut net = Net::with(3, 3, false);
        net.change_set(|all| (all[0].stake, all[1].stake, all[2].stake) = (4, 3, 3));
        net.begin(10);
        net.link(0, 1..3);
        net.run(10.0);
        net.stop(2);
        net.resume(2, 10);
        net.begin(20);
        net.run(1.0);
        if is_stopped {
            net.stop(0);
        }
        let mut backup = net.nodes[0].clone();
        backup.config.last_signed = Some(20);
        net.restart(0);
        net.begin(21);
        net.link(0, [1]);
        net.run(12.0);
        assert!(net.signs(21));
        net.restore(&backup);
        net.begin(21);
        net.link(0, [2]);
        net.run(30.0);
        assert_eq!([net.signs(21), net.signs(23)], [false, true], "{is_stopped}");
    }
}

#[test]
fn a_host_that_has_won_never_signs_what_its_quorum_withheld() {
    let mut net = Net::with(3, 3, false);
    net.begin(10);
    net.link(0, 1..3);
    net.run(10.0);
    net.move_key();
    for (slot, peer) in [(10, 2), (15, 1)] {
        net.begin(slot);
        net.link(0, [peer]);
        net.run(30.0);
    }
    assert_eq!([net.signs(15), net.signs(17)], [false, true]);
    net.restart(0);
    net.begin(15);
    net.link(0, [2]);
    net.run(12.0);
    assert_eq!([net.signs(15), net.signs(17)], [false, true]);
}

#[test]
fn in_a_large_set_the_backup_of_a_stopped_node_waits_for_a_later_process() {
    let mut net = Net { reachable: |_| true, ..Net::new(300) };
    net.run(5.0);
    net.begin(15);
    net.stop(0);
    let mut copy = net.configured(0, |config| config.origin = [1; 4]);
    copy.read_disk_of(&net.nodes[0], net.now);
    net.restart(0);
    net.run(5.0);
    take_over(&mut net, copy, 1..300);
    assert!(!net.signs(20));
    net.run(REVOCATION.as_secs_f64());
    assert!(net.signs(20));
}

#[test]
fn voters_that_are_asked_before_they_replay_do_not_give_a_slot_to_both_twins() {
    for last in [14, 500] {
        let (mut net, spare) = pair(4, 4, false);
        net.begin(last);
        net.run(0.5);
        assert!(net.signs(last));
        net.slot = 10;
        (1..3).for_each(|index| net.resume(index, last));
        net.wipe(0);
        (net.nodes[0], net.reachable) = (spare, |_| false);
        net.tell(0, last - 4);
        net.promote(0);
        net.run(3.0);
        net.link(0, 1..4);
        net.run(20.0);
        (1..3).for_each(|index| net.tell(index, 10));
        net.run(8.0);
        for slot in [last - 4, last, last + 1, last + 2] {
            net.begin(slot);
            net.run(4.0);
            assert_eq!(net.signs(slot), slot > last + 1, "{slot}");
        }
    }
}

#[test]
#[should_panic(expected = "it loses its turn")]
fn known_issue_a_move_keeps_a_slot_that_began_before_all_voters_stopped() {
    let mut net = running();
    (1..4).for_each(|index| net.stop(index));
    (1..4).for_each(|index| net.resume(index, 10));
    net.stop(0);
    net.move_key();
    net.begin(10);
    net.link(0, 1..4);
    net.run(30.0);
    assert!(net.signs(10), "it loses its turn");
}

/// The old host has validator 1, and a lease from validator 2. Validator 3 has not heard it for long.
#[test]
fn a_new_host_waits_out_the_lease_that_a_voter_has_lost_with_its_disk() {
    [false, true].into_iter().for_each(waits_out_a_lost_lease);
}

fn waits_out_a_lost_lease(was_spare: bool) {
    let mut net = running();
    unlink(&mut net, [3]);
    net.run(30.0);
    let mut rest = Net { nodes: net.nodes.clone(), now: net.now, starts: 99, ..running() };
    rest.links.clear();
    rest.wipe(2);
    rest.move_key();
    if was_spare {
        rest.run(0.25);
        rest.nodes[0].grants.as_mut().unwrap().twin = swell_types::wire::grants::TwinMark::Ended;
        rest.restart(0);
    }
    unlink(&mut net, [2]);
    rest.link(0, 2..4);
    let mut signed = [Vec::new(), Vec::new()];
    for slot in 11..45 {
        for (side, signed) in [&mut net, &mut rest].into_iter().zip(&mut signed) {
            side.begin(slot);
            side.run(1.0);
            signed.extend([slot - 1, slot, slot + 1].into_iter().filter(|&it| side.signs(it)));
        }
    }
    assert!(signed[1].first() > Some(&(10 + REVOCATION.as_secs())), "{signed:?}");
    assert!(signed[0].last() < signed[1].first() && signed[0].contains(&11), "{signed:?}");
}

/// By the clock, node 0 ends in slot 20 and starts again at once, beside so many peers.
fn keeps_its_turn(end: fn(&mut Net), peers: usize) -> bool {
    let mut net = super::spares::mesh();
    net.show(12, 1..4);
    net.begin(20);
    end(&mut net);
    net.link(0, 1..=peers);
    net.run(4.0);
    net.signs(20)
}

fn stop_and_wipe(net: &mut Net) {
    net.stop(0);
    net.wipe(0);
}

#[test]
fn by_the_clock_a_new_disk_keeps_its_turn_after_a_clean_stop_if_every_voter_agrees() {
    let crashes_since = |net: &mut Net| {
        stop_and_wipe(net);
        net.link(0, 1..3);
        net.run(4.0);
        net.wipe(0);
    };
    assert!(keeps_its_turn(stop_and_wipe, 3));
    assert!(!keeps_its_turn(stop_and_wipe, 2) && !keeps_its_turn(crashes_since, 3));
}

#[test]
#[should_panic(expected = "it loses its turn")]
fn known_issue_crashed_turn_a_node_that_crashes_keeps_its_turn_beside_a_quorum() {
    assert!(keeps_its_turn(|net| net.restart(0), 2), "it loses its turn");
}

#[test]
#[should_panic(expected = "it loses its turn")]
fn known_issue_crashed_turn_a_node_that_loses_its_disk_keeps_its_turn_if_all_answer() {
    assert!(keeps_its_turn(|net| net.wipe(0), 3), "it loses its turn");
}

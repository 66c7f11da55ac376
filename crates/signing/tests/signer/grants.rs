//! A key passes from one process to the next only through its peers' synced grants.

use swell_signing::{LEASE, REVOCATION};
use swell_types::wire::grants::{Offer, Rival, Taken, Terms};

use super::gaps::{started, unlink};
use super::takeovers::{pair, take_over};
use super::*;

/// Node 0 has been signing in the told slot 10.
pub fn running() -> Net {
    let mut net = started(4);
    net.link(0, 1..4);
    net.run(10.0);
    assert!(net.signs(10));
    net
}

#[test]
fn a_spare_refuses_a_slot_that_its_twin_began_to_sign_early_before_they_met() {
    for is_early in [true, false] {
        let mut net = running();
        assert!(net.signs(11));
        net.nodes[0].begin_signing(net.now, 10 + u64::from(is_early));
        let mut spare = net.process(0);
        twins::introduce(&mut net.nodes[0], &mut spare, net.now);
        net.run(0.25);
        twins::meet(&mut net.nodes[0], &mut spare, net.now);
        net.stop_beside(0, &mut spare);
        take_over(&mut net, spare, 1..4);
        net.begin(11);
        net.run(2.0);
        assert_eq!(net.signs(11), !is_early);
    }
}

#[test]
fn a_spare_that_restarts_still_refuses_the_slot_of_its_twin() {
    let (mut net, spare) = pair(4, 4, false);
    assert!(net.signs(10));
    take_over(&mut net, spare, 1..4);
    (0..4).for_each(|index| net.restart(index));
    net.begin(10);
    net.link(0, 1..4);
    net.run(12.0);
    assert_eq!([10, 11, 12].map(|slot| net.signs(slot)), [false, false, true]);
}

#[test]
fn a_spare_that_starts_during_a_partition_signs_only_after_its_twin_has_stopped() {
    let (mut alone, mut rest) = (running(), running());
    unlink(&mut alone, 1..4);
    let spare = rest.process(0);
    rest.wipe(0);
    rest.nodes[0] = spare;
    rest.link(0, 1..4);
    let mut signed = [Vec::new(), Vec::new()];
    for slot in 10..50 {
        for (net, signed) in [&mut alone, &mut rest].into_iter().zip(&mut signed) {
            net.begin(slot);
            net.run(1.0);
            signed.extend([slot, slot + 1].into_iter().filter(|&it| net.signs(it)));
            let Node { signer, members, .. } = &net.nodes[0];
            let is_offered = signer.is_ready(net.now, members) && !signer.is_used(members, slot);
            assert_eq!(is_offered, signer.will_sign(net.now, members, slot));
        }
    }
    assert_eq!(signed[0].last(), Some(&11), "nobody confirms a later slot");
    assert!(signed[0].last() < signed[1].first());
    assert!(signed[1][0] <= 12 + REVOCATION.as_secs());
}

#[test]
fn a_process_whose_lease_has_ended_signs_again_once_it_reaches_its_peers() {
    let mut net = running();
    unlink(&mut net, 2..4);
    net.run(30.0);
    assert!(!net.signs(10) && !net.nodes[0].is_ready(net.now));
    net.link(0, [2]);
    net.run(0.25);
    assert!(net.signs(10));
}

#[test]
fn a_pause_renews_no_lease() {
    let mut net = running();
    net.now += LEASE;
    // Its links still look live, and give it the answers to old questions.
    net.tamper = Box::new(|_, message| {
        if let Signing::Answer { testimony } = message {
            testimony.nonce[15] ^= 1;
        }
    });
    net.run(5.0);
    assert!(!net.signs(10));
}

#[test]
fn a_told_chain_goes_on_with_three_of_four_after_all_have_crashed_or_rebooted() {
    for has_rebooted in [false, true] {
        let mut net = running();
        (0..4).for_each(|index| net.restart(index));
        if has_rebooted {
            let Node { address, seen_at, .. } = net.nodes[0];
            let mut node = Node { address, seen_at, ..net.process(0) };
            node.read_disk_of(&net.nodes[0], net.now);
            net.nodes[0] = node;
        }
        net.begin(10);
        net.link(0, 1..3);
        net.run(4.0);
        assert_eq!(net.signs(10), !has_rebooted, "a reboot looks like a copy of the disk");
        net.run(REVOCATION.as_secs_f64());
        assert!(net.signs(10));
    }
}

#[test]
fn with_told_slots_an_old_or_empty_disk_refuses_a_slot_while_a_witness_is_away() {
    for (is_restored, has_signed) in [(false, true), (true, true), (false, false)] {
        let mut net = running().without_marks();
        let backup = net.nodes[0].clone();
        net.restart(0);
        net.begin(10);
        net.link(0, 1..4);
        net.run(1.0);
        net.show(10, has_signed.then_some(3));
        net.wipe(0);
        if is_restored {
            net.nodes[0].read_disk_of(&backup, net.now);
        }
        net.begin(10);
        net.link(0, 1..3);
        net.run(30.0);
        assert_eq!([10, 11, 12].map(|slot| net.signs(slot)), [false, false, true]);
        net.reachable = |_| true;
        net.run(13.0);
        assert_eq!([net.signs(10), net.signs(11)], [!has_signed, true]);
    }
}

#[test]
fn no_grant_is_given_before_it_is_synced_or_while_the_file_is_unread() {
    for (index, news) in [(1, GrantNews::Saved), (2, GrantNews::Read(None))] {
        let mut net = started(4);
        net.nodes[1].is_stalled = true;
        let Node { signer, members, .. } = &mut net.nodes[2];
        signer.on_grant_news(net.now, members, &GrantNews::Unread);
        net.link(0, 1..4);
        net.run(12.0);
        assert!(!net.signs(10) && net.nodes[0].signer.has_evidence(net.now));
        let Node { signer, members, is_stalled, .. } = &mut net.nodes[index];
        *is_stalled = false;
        signer.on_grant_news(net.now, members, &news);
        net.run(1.0);
        assert!(net.signs(10));
    }
}

#[test]
fn a_liar_takes_no_turn_with_its_terms() {
    let taken = Taken { until: Some(Slot::MAX), ..Taken::default() };
    for size in [4, 300] {
        for terms in [
            Terms::Held { process: [1; 8], left_in: 10, is_guarded: false },
            Terms::Guarded,
            Terms::InDoubt,
            Terms::Granted { offer: Offer { predecessor: None, taken, rival: Rival::Lease } },
        ] {
            let mut net = Net::with(size, size, false);
            net.begin(10);
            net.link(0, 1..size);
            net.report(0, Report::Message(PeerId(1), Box::new(Signing::Terms { terms }.into())));
            net.run(0.25);
            assert!(net.signs(10) && net.nodes[0].missed.is_none());
        }
    }
}

#[test]
fn slots_that_were_taken_in_a_false_or_guessed_slot_are_given_back() {
    for told in [Some(1_000_000), None] {
        let mut net = running();
        (1..4).for_each(|index| net.restart(index));
        net.wipe(0);
        net.nodes[0] = net.process(0);
        told.into_iter().for_each(|slot| net.begin(slot));
        net.link(0, 1..4);
        net.run(30.0);
        if told.is_some() {
            net.slot = 10;
            (0..4).for_each(|index| net.restart(index));
            net.link(0, 1..4);
        }
        net.begin(20);
        net.run(4.0);
        assert_eq!([20, 21, 22].map(|slot| net.signs(slot)), [false, false, true]);
    }
}

#[test]
fn a_key_keeps_its_lease_with_30_percent_offline_and_behind_nat() {
    // Among 100, only two thirds were asked at the start, and those are the ones that fail.
    for (size, public, away) in [(3, 3, 1..2), (100, 100, 1..31), (10, 3, 1..4)] {
        let mut net = Net::with(size, public, false);
        net.begin(10);
        net.link(0, 1..=2 * size / 3);
        net.run(5.0);
        net.link(0, 1..size);
        unlink(&mut net, away);
        for _ in 0..60 {
            net.run(1.0);
            assert!(net.signs(10), "{size}");
        }
    }
}

#[test]
fn among_three_a_new_host_needs_both_peers_and_its_heirs_only_one() {
    let mut net = Net::with(3, 3, false);
    net.begin(10);
    net.link(0, 1..3);
    net.run(10.0);
    let spare = net.process(0);
    take_over(&mut net, spare, [1]);
    net.run(30.0);
    assert!(!net.signs(20), "the first process may have the other peer");
    net.link(0, [2]);
    net.run(2.0);
    net.restart(0);
    net.begin(10);
    net.link(0, [1]);
    net.run(12.0);
    assert!(net.signs(20));
}

#[test]
fn in_a_large_set_a_partitioned_process_needs_its_voters() {
    let cases: [(Reachable, bool); 2] = [(|it| it % 3 == 0, false), (|it| it % 10 > 2, true)];
    for (reachable, signs) in cases {
        let mut net = Net { reachable: |_| true, ..Net::new(300) };
        net.run(5.0);
        net.begin(20);
        unlink(&mut net, (1..300).filter(|&it| !reachable(it)));
        net.reachable = reachable;
        net.nodes[0].signer.on_partitioned(true);
        net.run(30.0);
        assert_eq!([net.signs(20), net.nodes[0].is_ready(net.now)], [signs; 2]);
    }
}

#[test]
fn in_a_large_set_a_new_host_waits_out_the_lease_of_the_last() {
    let mut net = Net { reachable: |_| true, ..Net::with(300, 300, false) };
    net.begin(10);
    net.run(5.0);
    net.show(3, 1..300);
    let spare = net.process(0);
    take_over(&mut net, spare, 1..300);
    net.begin(20);
    assert!(!net.signs(30));
    net.run(REVOCATION.as_secs_f64());
    assert_eq!([20, 21, 22].map(|slot| net.signs(slot)), [false, false, true]);
}

#[test]
fn a_witness_that_has_had_a_spare_has_a_gap_only_if_that_has_served() {
    for has_served in [true, false] {
        let (mut net, spare) = pair(4, 4, false);
        let first = net.nodes[0].clone();
        if has_served {
            take_over(&mut net, spare, 1..4);
        }
        net.wipe(0);
        net.nodes[0] = first;
        net.restart(0);
        net.begin(10);
        net.link(0, 1..4);
        net.run(REVOCATION.as_secs_f64() + 1.0);
        assert_eq!(net.nodes[0].missed, has_served.then_some(12));
    }
}

#[test]
fn twins_that_start_together_and_split_the_grants_lose_no_slot() {
    let mut net = started(4);
    net.link(0, [1]);
    net.run(0.25);
    let mut pair = [net.nodes[0].clone(), net.process(0)];
    net.wipe(0);
    std::mem::swap(&mut net.nodes[0], &mut pair[1]);
    net.begin(10);
    net.link(0, [2]);
    net.run(0.25);
    std::mem::swap(&mut net.nodes[0], &mut pair[1]);
    let [one, other] = &mut pair;
    twins::introduce(one, other, net.now);
    net.nodes[0] = pair.into_iter().find(|it| !it.signer.is_standby(net.now)).unwrap();
    unlink(&mut net, 1..3);
    net.link(0, 1..3);
    net.run(4.0);
    assert!(net.signs(10));
}

#[test]
fn after_a_clean_stop_a_new_host_waits_for_nothing_and_loses_only_what_was_signed() {
    let mut net = running();
    net.nodes[0].begin_signing(net.now, 10);
    net.begin(11);
    net.stop(0);
    net.wipe(0);
    net.nodes[0] = net.process(0);
    net.begin(11);
    net.link(0, 1..3);
    net.run(4.0);
    assert_eq!([net.signs(10), net.signs(11)], [false, true]);
}

#[test]
fn a_key_with_a_spare_keeps_a_told_slot_that_begins_in_an_outage() {
    let (mut net, _) = pair(4, 4, false);
    unlink(&mut net, 1..4);
    net.begin(11);
    net.run(10.0);
    let Node { signer, members, .. } = &net.nodes[0];
    assert_eq!(signer.is_used(members, 11), !net.signs(11));
    assert!(net.signs(11), "it loses its turn");
}

#[test]
fn it_loses_that_slot_if_the_spare_has_had_it_even_from_voters_that_have_lost_their_disks_since() {
    for are_wiped in [false, true] {
        let (mut net, spare) = pair(4, 4, false);
        unlink(&mut net, 1..4);
        let first = take_over(&mut net, spare, 1..4);
        net.begin(12);
        net.run(2.0);
        assert!(net.signs(12));
        if are_wiped {
            (1..4).for_each(|index| net.wipe(index));
            net = net.without_marks();
        }
        take_over(&mut net, first, 1..4);
        for slot in [12, 12, 14] {
            unlink(&mut net, 1..4);
            net.link(0, 1..4);
            net.run(12.0);
            net.begin(slot);
            net.run(2.0);
            assert_eq!(net.signs(slot), slot == 14, "{are_wiped}");
        }
    }
}

/// Node 0 has the grants of all validators with addresses, in a set that has been changed so.
pub fn running_with(size: usize, public: usize, change: fn(&mut [Validator])) -> Net {
    let mut net = Net::with(size, public, true);
    net.change_set(change);
    net.link(0, 1..public);
    net.run(10.0);
    net
}

/// Node 0 loses these peers to a twin that it has never met. Says which of the two signs a minute later.
fn who_signs_when_parted(
    [mut own, mut rest]: [Net; 2],
    peers: std::ops::Range<usize>,
) -> [bool; 2] {
    unlink(&mut own, peers.clone());
    let spare = rest.process(0);
    take_over(&mut rest, spare, peers);
    [own, rest].map(|mut net| {
        net.run(60.0);
        net.signs(20)
    })
}

#[test]
fn a_key_behind_nat_goes_on_with_few_voters_and_the_rest_cannot_take_it() {
    let nets = [(); 2].map(|()| running_with(10, 6, |all| all[0].address = None));
    assert_eq!(who_signs_when_parted(nets, 1..4), [true, false]);
}

#[test]
fn a_key_goes_on_without_one_rich_validator_and_that_one_cannot_give_it_away() {
    let nets = [(); 2].map(|()| running_with(7, 7, |all| all[1].stake = 20));
    assert_eq!(who_signs_when_parted(nets, 1..2), [true, false]);
}

#[test]
fn voters_whose_chains_replay_do_not_give_a_slot_to_both_twins() {
    let (mut net, spare) = pair(4, 4, false);
    net.begin(11);
    net.run(0.5);
    assert!(net.signs(11));
    net.slot = 10;
    for index in 1..3 {
        net.restart(index);
        net.nodes[index].signer.on_reached(11);
    }
    take_over(&mut net, spare, 1..4);
    net.run(10.0);
    for slot in [11, 12, 13] {
        net.begin(slot);
        net.run(2.0);
        assert_eq!(net.signs(slot), slot == 13);
    }
}

#[test]
fn in_a_large_set_a_process_that_starts_in_a_minority_has_no_lease() {
    let mut net = Net::new(300);
    net.nodes[0].signer.on_partitioned(true);
    net.link(0, [1]);
    net.run(8.0);
    assert!(net.nodes[0].signer.has_evidence(net.now) && !net.signs(20));
}

#[test]
fn among_three_a_copy_of_a_running_nodes_disk_does_not_sign_with_one_peer() {
    let mut net = running_with(3, 3, |_| {});
    let mut copy = net.configured(0, |config| config.origin = [1; 4]);
    copy.read_disk_of(&net.nodes[0], net.now);
    take_over(&mut net, copy, [1]);
    net.run(60.0);
    assert!(!net.signs(20));
    net.link(0, [2]);
    net.run(1.0);
    assert!(net.signs(20));
}

#[test]
fn a_rich_validator_signs_on_a_new_disk_with_30_percent_offline() {
    let mut net = running_with(5, 5, |all| all[0].stake = 6);
    net.wipe(0);
    net.link(0, [1]);
    net.run(12.0);
    assert!(net.signs(20));
}

#[test]
fn a_copy_of_a_running_nodes_files_inherits_no_told_slot() {
    let mut net = running();
    let mut copy = net.configured(0, |config| config.origin = [1; 4]);
    copy.read_disk_of(&net.nodes[0], net.now);
    take_over(&mut net, copy, 1..4);
    net.run(30.0);
    assert_eq!([net.signs(10), net.signs(12)], [false, true]);
}

#[test]
fn a_peer_that_has_missed_a_new_disk_withholds_no_later_slot() {
    let mut net = running();
    net.wipe(0);
    net.link(0, 1..3);
    net.run(4.0);
    net.begin(30);
    net.run(0.5);
    let last = net.nodes[0].clone();
    net.wipe(0);
    net.nodes[0] =
        net.configured(0, |it| (it.socket, it.last_signed) = (last.config.socket, Some(29)));
    net.nodes[0].read_disk_of(&last, net.now);
    net.restart(3);
    net.nodes[3].signer.on_reached(10);
    net.begin(30);
    net.link(0, 2..4);
    net.run(12.0);
    assert!(net.signs(30));
}

#[test]
fn a_full_disk_grants_a_key_to_its_first_process_and_moves_none() {
    let mut net = started(4);
    let Node { signer, members, is_stalled, .. } = &mut net.nodes[1];
    *is_stalled = true;
    signer.on_grant_news(net.now, members, &GrantNews::Failed);
    net.link(0, 1..3);
    net.run(12.0);
    assert!(net.signs(10));
    let spare = net.process(0);
    take_over(&mut net, spare, 1..3);
    net.run(30.0);
    assert!(!net.signs(20));
}

#[test]
fn a_relay_with_no_stake_grants_the_keys_behind_nat() {
    let mut net = running_with(5, 2, |all| (all[0].address, all[1].stake) = (None, 0));
    net.link(1, 2..5);
    net.run(30.0);
    assert!(net.signs(20));
}

#[test]
fn a_node_is_its_own_heir_after_many_starts_with_no_network() {
    let mut net = running();
    for _ in 0..40 {
        net.restart(0);
        net.run(0.25);
    }
    net.begin(10);
    net.link(0, 1..3);
    net.run(12.0);
    assert!(net.signs(10));
}

#[test]
fn a_restart_ends_the_need_for_most_voters() {
    let (mut net, _) = pair(7, 3, true);
    net.reachable = |_| false;
    net.restart(0);
    net.link(0, 3..7);
    net.run(12.0);
    assert!(net.signs(20));
}

#[test]
fn a_spare_does_not_sign_beside_a_twin_that_has_one_peer_left() {
    let nets = [(); 2].map(|()| running_with(7, 7, |_| {}));
    assert_eq!(who_signs_when_parted(nets, 1..6), [false, true]);
}

#[test]
fn in_a_large_set_a_copy_waits_while_witnesses_say_that_the_key_is_held() {
    let mut net = Net { reachable: |_| true, ..Net::new(300) };
    net.run(5.0);
    let mut copy = net.configured(0, |config| config.origin = [1; 4]);
    copy.read_disk_of(&net.nodes[0], net.now);
    take_over(&mut net, copy, 1..300);
    assert!(!net.signs(20));
}

#[test]
fn a_hung_disk_grants_a_key_to_its_holders_heir_and_moves_none() {
    for is_heir in [true, false] {
        let mut net = running();
        net.nodes[1].is_stalled = true;
        net.stop(0);
        if is_heir {
            net.restart(0)
        } else {
            net.move_key()
        }
        net.begin(10);
        net.link(0, 1..3);
        net.run(4.0);
        assert_eq!(net.signs(10), is_heir);
    }
}

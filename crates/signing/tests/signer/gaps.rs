//! Gaps in witnesses' records, and between a voter's links, stop no chain that tells its slots.

use super::takeovers::{pair, take_over};
use super::*;

/// These witnesses may have missed headers up to `slot`.
fn miss(net: &mut Net, slot: Slot, witnesses: impl IntoIterator<Item = usize>) {
    witnesses.into_iter().for_each(|index| net.nodes[index].signer.on_missed(slot));
}

/// Ends node 0's links to these peers.
pub fn unlink(net: &mut Net, peers: impl IntoIterator<Item = usize>) {
    peers.into_iter().for_each(|peer| net.cut(0, peer));
}

/// Node 0 has just started in slot 10, on a chain that has blocks.
pub fn started(public: usize) -> Net {
    let mut net = Net::with(4, public, false);
    net.begin(10);
    net.show(3, 1..4);
    net
}

#[test]
fn a_witness_counts_for_the_slots_after_its_gap_even_through_a_relay() {
    for (public, linked_to) in [(4, 0), (2, 1)] {
        let mut net = started(public);
        miss(&mut net, 9, [2]);
        net.link(0, [1]);
        net.link(2, [linked_to]);
        net.run(12.0);
        assert_eq!([net.signs(9), net.signs(10)], [false, true]);
    }
}

#[test]
fn witnesses_that_all_have_gaps_leave_later_slots_free_while_the_chain_stands_still() {
    let mut net = started(4);
    miss(&mut net, 11, 1..4);
    net.link(0, 1..4);
    net.run(12.0);
    assert_eq!([10, 11, 12].map(|slot| net.signs(slot)), [false, false, true]);
}

#[test]
fn a_chain_that_replays_gets_no_slot_of_a_gap_signed() {
    let mut net = started(4);
    miss(&mut net, 15, 1..4);
    net.link(0, 1..4);
    for slot in 10..17 {
        net.begin(slot);
        net.run(5.0);
        assert_eq!(net.signs(slot), slot > 15, "slot {slot}");
    }
}

#[test]
fn a_process_that_has_run_through_an_outage_keeps_its_slot() {
    let (mut net, _) = pair(4, 4, false);
    net.reachable = |_| false;
    unlink(&mut net, 1..4);
    net.run(4.0);
    miss(&mut net, 11, 1..4);
    net.link(0, 1..4);
    net.run(4.0);
    assert!(net.signs(10));
}

#[test]
fn a_vote_outlasts_its_link() {
    let (mut net, _) = pair(4, 4, false);
    for peer in [1, 2, 1, 2] {
        unlink(&mut net, [peer]);
        net.run(4.0);
    }
    assert!(net.signs(10));
}

#[test]
fn a_gap_that_ends_in_a_false_slot_is_cut_back_on_the_disk_too() {
    let mut net = started(4);
    miss(&mut net, 1_000_001, 1..3);
    net.link(1, [0, 2, 3]);
    net.link(2, [0, 3]);
    net.run(12.0);
    net.wipe(0);
    net.begin(20);
    net.link(0, 1..4);
    net.run(12.0);
    assert!(net.signs(20));
    assert_eq!(net.nodes[1].missed, Some(12));
}

#[test]
fn a_takeover_shortens_no_gap_that_is_near() {
    let (mut net, mut spare) = pair(4, 4, false);
    spare.signer.on_missed(30);
    take_over(&mut net, spare, 1..4);
    assert_eq!(net.nodes[0].missed, Some(30));
}

#[test]
fn a_spare_that_restarts_remembers_that_it_has_stood_by() {
    let mut net = Net::with(2, 2, false);
    net.link(0, [1]);
    net.run(10.0);
    let mut spare = net.process(1);
    let beacon = twins::hear(&mut spare, net.now, None);
    let echo = twins::hear(&mut net.nodes[1], net.now, beacon);
    spare.signer.on_beacon(net.now, &spare.members, PeerId(0), echo.as_ref());
    net.show(10, [1]);
    net.nodes[1] = spare;
    net.deliver(1);
    let missed = net.nodes[1].missed;
    (0..2).for_each(|index| net.wipe(index));
    missed.into_iter().for_each(|slot| miss(&mut net, slot, [1]));
    net.begin(10);
    net.link(0, [1]);
    net.run(12.0);
    assert!(!net.signs(10));
    net.begin(13);
    net.run(2.0);
    assert!(net.signs(13));
    assert_eq!(net.nodes[1].missed, Some(12));
}

#[test]
fn voters_that_restart_and_guess_their_slot_do_not_give_it_to_both_twins() {
    let (mut net, spare) = pair(4, 4, false);
    net.begin(11);
    net.run(0.5);
    assert!(net.signs(11));
    net.slot = 10;
    (1..3).for_each(|index| net.wipe(index));
    net.wipe(0);
    net.nodes[0] = spare;
    net.promote(0);
    net.run(20.0);
    for slot in [11, 12, 13] {
        net.begin(slot);
        net.run(2.0);
        assert_eq!(net.signs(slot), slot == 13);
    }
}

#[test]
fn a_spare_refuses_a_slot_that_its_twin_could_sign_early_before_they_met() {
    let mut net = started(4);
    net.link(0, 1..4);
    net.run(10.0);
    assert!(net.signs(11));
    net.nodes[0].begin_signing(net.now, 11);
    let mut spare = net.process(0);
    twins::introduce(&mut net.nodes[0], &mut spare, net.now);
    take_over(&mut net, spare, 1..4);
    net.begin(11);
    net.run(2.0);
    assert!(!net.signs(11), "both sign");
}

#[test]
fn a_process_that_knows_of_no_twin_refuses_its_slot() {
    let (mut net, _) = pair(4, 4, false);
    assert!(net.signs(10));
    let restarted = net.process(0);
    take_over(&mut net, restarted, 1..4);
    assert!(!net.signs(10), "both sign");
}

#[test]
fn a_witness_that_returns_after_its_spare_has_served_does_not_vouch_for_that_time() {
    let mut net = Net::with(2, 2, false);
    net.link(0, [1]);
    net.run(10.0);
    let mut spare = net.process(1);
    twins::introduce(&mut net.nodes[1], &mut spare, net.now);
    net.run(1.0);
    let first = std::mem::replace(&mut net.nodes[1], spare);
    net.show(10, [1]);
    (0..2).for_each(|index| net.wipe(index));
    net.nodes[1].read_disk_of(&first, net.now);
    net.begin(10);
    net.link(0, [1]);
    net.run(12.0);
    assert!(!net.signs(10), "it would sign again");
}

#[test]
fn a_spare_that_starts_during_a_partition_does_not_sign_beside_its_twin() {
    let mut sides = [started(4), started(4)];
    for net in &mut sides {
        net.link(0, 1..4);
        net.run(10.0);
    }
    let [alone, rest] = &mut sides;
    unlink(alone, 1..4);
    let spare = rest.process(0);
    take_over(rest, spare, 1..4);
    for net in &mut sides {
        net.begin(20);
        net.run(10.0);
    }
    assert!(!sides.iter().all(|net| net.signs(20)), "both sign");
}

#[test]
#[should_panic(expected = "both sign")]
fn known_issue_a_voter_that_lies_gives_a_slot_to_both_twins() {
    let (mut net, spare) = pair(4, 4, false);
    net.reachable = |_| false;
    unlink(&mut net, [3]);
    net.begin(12);
    net.run(0.5);
    assert!(net.signs(12));
    // Validator 2 is on both sides of the partition.
    let mut rest = Net { now: net.now, ..started(4) };
    take_over(&mut rest, spare, 2..4);
    rest.run(10.0);
    rest.begin(12);
    rest.run(0.5);
    assert!(!rest.signs(12), "both sign");
}

#[test]
fn a_witness_that_crashes_before_its_write_frees_no_slot() {
    let mut net = grants::running();
    net.show(10, [1]);
    net.deliver(1);
    let disk = net.nodes[1].disk.clone();
    net.wipe(0);
    net.begin(10);
    net.wipe(1);
    let Node { signer, members, .. } = &mut net.nodes[1];
    signer.on_read(members, &disk, false);
    net.link(0, 1..4);
    net.run(12.0);
    assert!(!net.signs(10), "it would sign again");
}

/// A directory of format 4 has no file of grants, and no mark of a gap.
#[test]
fn used_disks_that_have_no_role_and_no_record_do_not_vouch_for_the_present() {
    // The last two are a chain that has yet to begin, and a first start that has failed.
    for (reached, has_record, signs) in [
        (Some(10), false, false),
        (Some(10), true, true),
        (Some(1), false, true),
        (None, false, true),
    ] {
        let mut net = Net::with(4, 4, false);
        for index in 0..3 {
            net.nodes[index] = net.configured(index, |it| it.has_run = true);
            let header = *net.header(3, 9);
            let Node { signer, members, .. } = &mut net.nodes[index];
            reached.into_iter().for_each(|slot| signer.on_reached(slot));
            signer.on_read(members, &Vec::from_iter(has_record.then_some([header; 2])), false);
            signer.on_grant_news(net.now, members, &GrantNews::Read(None));
        }
        let slot = reached.unwrap_or(1);
        net.begin(slot);
        (0..2).for_each(|index| net.link(index, index + 1..3));
        net.run(30.0);
        assert_eq!(net.signs(slot), signs, "{reached:?} {has_record}");
        net.begin(slot + 2);
        net.run(4.0);
        assert!(net.signs(slot + 2));
    }
}

#[test]
fn upgraded_spares_that_were_once_active_do_not_vouch_for_the_present() {
    assert!(!upgraded_spares_sign_again(2), "it would sign again");
}

#[test]
#[should_panic(expected = "it would sign again")]
fn known_issue_upgraded_spares_that_were_active_a_slot_ago_do_not_vouch_for_the_present() {
    assert!(!upgraded_spares_sign_again(9), "it would sign again");
}

/// Three spares start first, which have seen blocks up to this slot. Only validator 3 has seen that of slot 10.
fn upgraded_spares_sign_again(last_seen: Slot) -> bool {
    let mut net = Net::with(4, 4, false);
    for index in 0..3 {
        net.nodes[index] = net.configured(index, |it| it.has_run = true);
        let header = *net.header(3, last_seen);
        let Node { signer, members, .. } = &mut net.nodes[index];
        signer.on_reached(10);
        signer.on_read(members, &[[header; 2]], false);
        signer.on_grant_news(net.now, members, &GrantNews::Read(None));
    }
    net.show(10, [3]);
    net.begin(10);
    (0..2).for_each(|index| net.link(index, index + 1..3));
    net.run(30.0);
    net.signs(10)
}

//! Several validators have spares.

use super::gaps::started;
use super::*;

/// Validators 0 and 1 have spares. This side of a partition has one process of each, and validator 2.
fn signs_beside_another_twin(spare_of: usize, reaches_all: bool) -> bool {
    let mut net = Net::new(4);
    (0..3).for_each(|index| net.link(index, index + 1..4));
    net.run(10.0);
    let spares = [0, 1].map(|index| {
        let mut spare = net.process(index);
        twins::introduce(&mut net.nodes[index], &mut spare, net.now);
        spare
    });
    net.run(4.0);
    net.wipe(spare_of);
    net.nodes[spare_of] = spares[spare_of].clone();
    if !reaches_all {
        net.wipe(3);
    }
    net.run(3.0);
    net.link(spare_of, [1 - spare_of, 2].into_iter().chain(reaches_all.then_some(3)));
    net.run(3.0);
    net.begin(20);
    net.run(1.0);
    net.signs(20)
}

#[test]
fn a_validator_with_a_spare_does_not_vote_on_both_sides_of_a_partition() {
    assert_ne!([0, 1].map(|spare_of| signs_beside_another_twin(spare_of, false)), [true; 2]);
    assert_eq!([0, 1].map(|spare_of| signs_beside_another_twin(spare_of, true)), [true; 2]);
}

/// So many validators each meet a spare.
pub fn spares_of(net: &mut Net, count: usize) -> Vec<Node> {
    let meet = |index| {
        let mut spare = net.process(index);
        twins::introduce(&mut net.nodes[index], &mut spare, net.now);
        spare
    };
    (0..count).map(meet).collect()
}

#[test]
fn validators_that_all_have_spares_go_on_after_an_outage_or_a_restart_of_all() {
    for have_restarted in [false, true] {
        let mut net = started(4);
        let link_all = |net: &mut Net| (0..2).for_each(|index| net.link(index, index + 1..3));
        link_all(&mut net);
        net.run(10.0);
        let mut spares = spares_of(&mut net, 3);
        net.run(4.0);
        net.now += Duration::from_secs(30);
        (0..3).filter(|_| have_restarted).for_each(|index| net.restart(index));
        link_all(&mut net);
        net.begin(10);
        let mut has_failed_over = false;
        for index in (0..3).cycle().take(38) {
            net.run(0.25);
            twins::introduce(&mut net.nodes[index], &mut spares[index], net.now);
            if net.nodes[index].signer.is_standby(net.now) {
                has_failed_over |= index == 0;
                let loser = net.nodes[index].clone();
                net.wipe(index);
                net.nodes[index] = std::mem::replace(&mut spares[index], loser);
                net.tell(index, 10);
                link_all(&mut net);
            }
        }
        // A spare that wins the election loses the slots of its twin.
        net.begin(if have_restarted && has_failed_over { 13 } else { 10 });
        net.run(0.5);
        assert!(net.signs(net.slot), "{have_restarted}");
    }
}

/// Of four validators one is down, and the active processes of two others end together.
fn two_spares_take_over(are_stops_clean: bool, restarted: usize, seconds: f64) -> bool {
    let mut net = Net::new(4);
    let link_all = |net: &mut Net| (0..2).for_each(|index| net.link(index, index + 1..3));
    link_all(&mut net);
    net.run(10.0);
    net.begin(20);
    let spares = [0, 1].map(|index| {
        let mut spare = net.process(index);
        twins::introduce(&mut net.nodes[index], &mut spare, net.now);
        spare
    });
    net.run(2.0);
    for (index, spare) in spares.into_iter().enumerate() {
        if are_stops_clean {
            net.stop(index);
        }
        net.wipe(index);
        net.nodes[index] = spare;
    }
    net.run(2.0);
    (0..restarted).for_each(|index| net.restart(index));
    link_all(&mut net);
    net.run(seconds);
    net.begin(30);
    net.run(1.0);
    net.signs(30)
}

#[test]
fn two_spares_take_over_together_after_clean_stops() {
    assert!(two_spares_take_over(true, 0, 12.0));
}

/// The two active processes may be alive, and parted with the fourth validator.
#[test]
fn two_spares_do_not_take_over_in_a_long_partition() {
    assert!(!two_spares_take_over(false, 0, 600.0), "both sides sign");
}

#[test]
fn two_spares_do_not_take_over_in_a_partition_in_which_they_restart() {
    assert_eq!([1, 2].map(|restarted| two_spares_take_over(false, restarted, 12.0)), [false; 2]);
}

/// Four validators that are all linked.
pub fn mesh() -> Net {
    let mut net = Net::new(4);
    (0..3).for_each(|index| net.link(index, index + 1..4));
    net.run(10.0);
    net
}

/// Links the first so many validators, and says whether node 0 signs after that time.
pub fn signs_among(net: &mut Net, count: usize, seconds: f64) -> bool {
    (0..count).for_each(|index| net.link(index, index + 1..count));
    net.run(seconds);
    net.begin(net.slot + 10);
    net.run(1.0);
    net.signs(net.slot)
}

#[test]
fn spares_that_need_each_other_take_over_once_every_validator_answers() {
    for (count, have_restarted) in [(2, false), (3, false), (3, true)] {
        let mut net = mesh();
        let spares = spares_of(&mut net, count);
        net.run(2.0);
        net.restart(3);
        for (index, spare) in spares.into_iter().enumerate() {
            net.wipe(index);
            net.nodes[index] = spare;
        }
        net.run(2.0);
        (0..count).filter(|_| have_restarted).for_each(|index| net.restart(index));
        assert!(!signs_among(&mut net, 3, 100.0) && signs_among(&mut net, 4, 30.0), "{count}");
    }
}

#[test]
fn all_four_fail_over_one_after_another() {
    let mut net = mesh();
    for (index, spare) in spares_of(&mut net, 4).into_iter().enumerate() {
        net.run(2.0);
        net.wipe(index);
        net.nodes[index] = spare;
        net.begin(net.slot);
        net.run(2.0);
        assert!(signs_among(&mut net, 4, 12.0), "{index}");
    }
}

/// This is the other side of a partition in which three spares have the fourth validator.
#[test]
fn three_validators_that_lose_their_spares_and_the_fourth_wait_for_one_of_them() {
    let mut net = mesh();
    spares_of(&mut net, 3);
    net.run(2.0);
    net.restart(3);
    assert!(!signs_among(&mut net, 3, 10.0) && signs_among(&mut net, 4, 3.0));
}

#[test]
fn a_validator_whose_spare_has_stopped_votes_for_another_spare_with_one_of_four_down() {
    for has_stopped in [true, false] {
        let mut net = mesh();
        let mut spares = spares_of(&mut net, 2);
        net.run(2.0);
        let Node { signer, members, .. } = &mut spares[1];
        if has_stopped {
            signer.on_stopping(net.now, members);
        }
        while let Some(output) = signer.poll_output() {
            if let Output::Beacon(_, beacon) = output {
                twins::hear(&mut net.nodes[1], net.now, Some(*beacon));
            }
        }
        [0, 3].into_iter().for_each(|index| net.wipe(index));
        net.nodes[0] = spares.swap_remove(0);
        assert_eq!(signs_among(&mut net, 3, 12.0), has_stopped);
    }
}

#[test]
fn a_new_disk_whose_key_is_held_elsewhere_does_not_vote_for_a_spare() {
    let mut net = mesh();
    let spare = spares_of(&mut net, 1).remove(0);
    net.run(2.0);
    [0, 1, 3].into_iter().for_each(|index| net.restart(index));
    (net.nodes[0], net.nodes[1]) = (spare, net.process(1));
    assert!(!signs_among(&mut net, 3, 100.0) && signs_among(&mut net, 4, 12.0));
}

#[test]
fn a_rich_spare_takes_over_beside_peers_that_restart_and_need_its_grant() {
    let mut net = super::grants::running_with(4, 4, |all| all[0].stake = 3);
    let mut spare = net.process(0);
    twins::introduce(&mut net.nodes[0], &mut spare, net.now);
    net.run(2.0);
    net.wipe(0);
    net.nodes[0] = spare;
    net.run(12.0);
    (2..4).for_each(|index| net.restart(index));
    net.link(2, [0, 3]);
    net.run(2.0);
    net.link(3, [0]);
    for slot in 11..25 {
        net.begin(slot);
        net.run(1.0);
    }
    assert_eq!([0, 2, 3].map(|index| net.nodes[index].is_ready(net.now)), [true; 3]);
}

/// Validator 2 is down, and validator 3 starts only in the slot for which the chain waits.
fn signs_with_a_late_voter(does_spare_stand_by: bool) -> bool {
    let mut net = started(4);
    net.link(0, 1..3);
    net.run(10.0);
    let mut spare = spares_of(&mut net, 1).remove(0);
    net.run(1.0);
    net.wipe(2);
    for slot in 10..14 {
        net.begin(slot);
        net.run(1.0);
        if does_spare_stand_by {
            twins::introduce(&mut spare, &mut net.nodes[0], net.now);
        }
    }
    net.link(0, [3]);
    net.run(1.0);
    net.signs(13)
}

#[test]
fn a_key_whose_spare_stands_by_keeps_the_told_slot_in_which_a_voter_starts() {
    assert!(signs_with_a_late_voter(true));
}

#[test]
#[should_panic(expected = "it loses its turn")]
fn known_issue_late_voter_a_key_whose_spare_is_silent_keeps_the_told_slot_in_which_a_voter_starts()
{
    assert!(signs_with_a_late_voter(false), "it loses its turn");
}

#[test]
#[should_panic(expected = "it takes longer")]
fn known_issue_slow_takeover_three_spares_of_four_take_over_within_twelve_seconds() {
    let mut net = mesh();
    let spares = spares_of(&mut net, 3);
    net.run(2.0);
    for (index, spare) in spares.into_iter().enumerate() {
        net.wipe(index);
        net.nodes[index] = spare;
    }
    assert!(signs_among(&mut net, 4, 11.0), "it takes longer");
}

#[test]
#[should_panic(expected = "it takes longer")]
fn known_issue_slow_takeover_a_spare_that_starts_after_the_crash_takes_over_within_twelve_seconds()
{
    let mut net = mesh();
    net.move_key();
    assert!(signs_among(&mut net, 4, 11.0), "it takes longer");
}

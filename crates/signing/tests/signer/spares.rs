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

#[test]
fn validators_that_all_have_spares_go_on_after_an_outage_or_a_restart_of_all() {
    for have_restarted in [false, true] {
        let mut net = started(4);
        let link_all = |net: &mut Net| (0..2).for_each(|index| net.link(index, index + 1..3));
        link_all(&mut net);
        net.run(10.0);
        for index in 0..3 {
            let mut spare = net.process(index);
            twins::introduce(&mut net.nodes[index], &mut spare, net.now);
        }
        net.run(4.0);
        net.now += Duration::from_secs(30);
        (0..3).filter(|_| have_restarted).for_each(|index| net.restart(index));
        link_all(&mut net);
        net.begin(10);
        net.run(10.0);
        assert!(net.signs(10), "{have_restarted}");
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
fn two_spares_take_over_together_after_clean_stops_or_once_they_are_restarted() {
    assert!(two_spares_take_over(true, 0, 12.0) && two_spares_take_over(false, 2, 12.0));
}

#[test]
fn two_spares_that_need_each_other_take_over_within_a_minute_of_crashes() {
    assert!(two_spares_take_over(false, 0, 60.0));
}

/// The run of the last test, but the two active processes are alive, and parted with the fourth validator.
#[test]
#[should_panic(expected = "both sides sign")]
fn known_issue_s18_two_spares_do_not_take_over_in_a_long_partition() {
    assert!(!two_spares_take_over(false, 0, 60.0), "both sides sign");
}

#[test]
fn a_spare_that_restarts_gets_no_grant_from_another_that_has_yet_to_take_over() {
    assert!(!two_spares_take_over(false, 1, 12.0), "both active processes may be with the fourth");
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

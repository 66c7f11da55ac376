//! The slots that a key could have signed just before a process started.

use super::*;

#[test]
fn by_the_clock_a_start_refuses_a_slot_whose_only_witness_is_away() {
    let mut net = Net::new(4);
    net.show(10, [3]);
    net.link(0, 1..3);
    net.run(4.0);
    assert_eq!([10, 11, 12].map(|slot| net.signs(slot)), [false, false, true]);
    assert!(!net.nodes[0].is_ready(net.now));
    net.begin(12);
    assert!(net.nodes[0].is_ready(net.now));
}

#[test]
fn by_the_clock_an_old_or_empty_disk_refuses_the_slots_that_nobody_may_have_seen() {
    for (has_run, last_signed, signs) in
        [(true, Some(6), true), (true, Some(2), false), (false, None, false)]
    {
        let mut net = Net::new(4);
        let Node { signer, members, config, .. } = &mut net.nodes[0];
        *signer = Signer::new(Config { has_run, last_signed, ..config.clone() }, members, net.now);
        net.show(6, 1..4);
        net.link(0, 1..4);
        net.run(4.0);
        assert_eq!([10, 11, 12].map(|slot| net.signs(slot)), [signs, signs, true]);
    }
}

#[test]
fn a_sample_does_not_free_a_slot_that_the_rest_of_a_large_set_has_certified() {
    let cases: [(Reachable, bool); 2] = [(|it| it % 100 > 36, false), (|it| it % 10 > 2, true)];
    for (reachable, signs) in cases {
        let mut net = Net { reachable, ..Net::with(500, 500, false) };
        net.begin(10);
        net.show(5, 1..500);
        net.run(15.0);
        assert_eq!([net.signs(10), net.signs(12)], [signs, true]);
    }
}

#[test]
fn the_witnesses_date_a_start_whose_clock_was_behind_and_not_one_that_they_answer_late() {
    for (seconds, signs) in [(1.0, false), (60.0, true)] {
        let mut net = Net::new(4);
        net.run(seconds);
        net.begin(20);
        net.link(0, 1..3);
        net.run(4.0);
        assert_eq!([net.signs(20), net.signs(22)], [signs, true]);
    }
}

#[test]
fn a_start_that_lacks_many_witnesses_after_its_first_seconds_says_that_it_must_dial() {
    for (size, must_dial) in [(4, false), (40, true)] {
        let mut net = Net::new(size);
        net.run(3.0);
        assert!(!net.nodes[0].signer.needs_many_dials(net.now, &net.nodes[0].members));
        net.run(2.0);
        assert_eq!(net.nodes[0].signer.needs_many_dials(net.now, &net.nodes[0].members), must_dial);
        net.link(0, 1..size);
        net.run(1.0);
        assert!(!net.nodes[0].signer.needs_many_dials(net.now, &net.nodes[0].members));
    }
}

#[test]
fn a_clean_stop_keeps_the_next_turn_although_a_witness_is_silent() {
    // A process that stops at once has not cleared the slots of the one before it.
    for (stopped_in, is_clean, signs) in [(20, true, true), (20, false, false), (10, true, false)] {
        let mut net = Net::new(4);
        net.link(0, 1..3);
        net.run(4.0);
        net.begin(stopped_in);
        if is_clean {
            net.stop(0);
        }
        net.restart(0);
        net.link(0, 1..3);
        net.run(4.0);
        assert_eq!(net.signs(stopped_in), signs);
    }
}

#[test]
fn a_witness_that_links_late_is_asked_for_a_turn_that_has_just_passed() {
    let mut net = Net::new(4);
    let turns = Arc::new(Listed(vec![1, 1, 0, 1]));
    net.epoch = Epoch::first(0, net.epoch.roster().clone(), [0; 32], turns).into();
    (0..4).for_each(|index| net.wipe(index));
    net.link(0, 1..3);
    net.run(4.0);
    net.begin(11);
    net.link(0, [3]);
    net.run(1.0);
    assert!(net.signs(10));
}

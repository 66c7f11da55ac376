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

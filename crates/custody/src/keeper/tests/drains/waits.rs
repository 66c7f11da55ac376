//! What a drain waits for beside its debts, and that each such wait ends.

use swell_types::wire::Control;
use swell_types::wire::repair::Topic;

use super::*;

#[test]
fn a_restarted_node_drains_to_a_third_of_the_stake_with_no_quorum_up() {
    let by_clock: fn(&mut Config) = |it| (it.slots_follow_clock, it.earliest_slot) = (true, None);
    for (configure, restarted) in [(by_clock, 1), (by_default, 1), (by_default, 3)] {
        let mut net = Net::new(5, 0, configure);
        let root = supplied(&mut net, [0]);
        net.run(5);
        (3..5).for_each(|node| net.stop(node));
        (0..restarted).for_each(|node| net.restart(node));
        assert!(drains(&mut net, 0), "{restarted} restarted");
        assert!(net.hold([1], root) && net.hold([2], root));
    }
}

#[test]
fn an_emptied_node_that_reads_under_a_third_of_the_lists_is_not_safe_to_wipe() {
    let mut net = Net::new(5, 0, by_default);
    (2..5).for_each(|node| net.stop(node));
    net.wipe(0);
    assert!(!drains(&mut net, 0));
}

#[test]
fn a_joiner_confirms_no_block_before_it_has_read_the_drainers_headers() {
    let mut net = with_stakes(&[3, 1]);
    net.replace_sets(&[(0, 0..1), (10, 0..2)], false);
    let root = published(&mut net, [0]);
    net.advance(140);
    // The joiner's questions are slow to arrive.
    net.tamper = |_, ends, message| {
        if let Control::Repair { message: Repair::Compare { topic: Topic::Blocks, id, .. } } =
            message
            && ends.0 == 1
        {
            *id = !*id;
        }
        ends
    };
    net.restart(1);
    if !drains(&mut net, 0) {
        net.tamper = |_, ends, _| ends;
        assert!(drains(&mut net, 0));
    }
    net.wipe(0);
    net.tamper = |_, ends, _| ends;
    net.wait_until_ready(0);
    assert!(net.hold([0], root));
}

#[test]
fn a_leaver_whose_chain_has_stopped_learns_from_refusals_that_its_blocks_have_expired() {
    for does_restart in [false, true] {
        let mut net = Net::new(5, 0, only_slots_count);
        net.replace_sets(&[(0, 0..5), (20, 0..4)], false);
        net.advance(18);
        published(&mut net, 0..5);
        net.advance(3);
        net.run(5);
        net.cut(4);
        if does_restart {
            net.stop(4);
            net.start_untold(4);
        }
        assert!(!drains(&mut net, 4));
        // Peers that lack the old set refuse it early, and one of them lies.
        (0..4).for_each(|peer| net.input(4, Input::Refused(PeerId(peer), 100)));
        net.input(4, Input::Refused(PeerId(0), 5000));
        assert!(!drains(&mut net, 4));
        net.input(4, Input::Refused(PeerId(1), 130));
        assert!(drains(&mut net, 4), "{does_restart}");
    }
}

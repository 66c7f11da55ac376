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

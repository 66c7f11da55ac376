//! A node gets back after a wipe the blocks that it has confirmed of sets that it was not in.

use super::*;

/// The first `leavers` publish a block, leave, drain and stop. Gives the block, and those who have it then.
fn handed_over(net: &mut Net, leavers: usize) -> (Root, Vec<usize>) {
    let root = published(net, 0..leavers);
    net.advance(19);
    net.run(10);
    for node in 0..leavers {
        assert!(drains(net, node), "node {node}");
        net.stop(node);
    }
    (root, (leavers..net.nodes.len()).filter(|&node| net.hold([node], root)).collect())
}

#[test]
fn confirmers_that_have_left_the_set_get_the_block_back() {
    for (size, configure) in [(4, by_default as fn(&mut Config)), (13, only_slots_count)] {
        let mut net = Net::new(3 * size, 0, configure);
        net.replace_sets(&[(0, 0..size), (10, size..2 * size), (30, 2 * size..3 * size)], false);
        let (root, holders) = handed_over(&mut net, size);
        net.advance(20);
        net.run(10);
        assert!(3 * holders.len() > size);
        for node in holders {
            net.wipe(node);
            net.wait_until_ready(node);
            assert!(net.hold([node], root), "node {node} of {size}");
        }
        net.advance(100);
        assert!(net.run_until(700, |net| !net.hold(size..3 * size, root)));
    }
}

#[test]
fn a_wiped_confirmer_gets_the_block_from_a_holder_that_returns_later() {
    let mut net = Net::new(5, 0, by_default);
    net.replace_sets(&[(0, 0..1), (10, 1..5)], false);
    let (root, holders) = handed_over(&mut net, 1);
    holders.iter().for_each(|&node| net.stop(node));
    net.wipe(holders[0]);
    net.run(100);
    assert_eq!(net.custodian(holders[0]).unobtainable(), [root]);
    net.start(holders[1]);
    assert!(net.run_until(20, |net| net.hold([holders[0]], root)));
}

#[test]
fn a_block_of_another_set_that_has_had_a_custody_event_comes_back() {
    let mut net = Net::new(8, 0, by_default);
    net.replace_sets(&[(0, 0..4), (10, 0..8)], false);
    let root = published(&mut net, 0..4);
    net.advance(19);
    net.run(10);
    assert!(!net.hold([7], root));
    net.input(7, Input::Fetch(root, swell_types::Time::NEVER));
    net.run(10);
    assert!(net.nodes[7].events.iter().any(|event| matches!(event, Event::Custody { .. })));
    net.advance(20);
    net.wipe(7);
    net.wait_until_ready(7);
    assert!(net.hold([7], root));
}

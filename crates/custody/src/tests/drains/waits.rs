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

#[test]
fn a_node_behind_nat_drains_though_those_with_an_address_have_too_little_stake() {
    for (count, hidden) in [(4, 3), (9, 7), (40, 38)] {
        let (mut net, node) = (Net::new(count, hidden, by_default), count - 1);
        published(&mut net, 0..count);
        let roots = Vec::from_iter((0..50).map(|_| supplied(&mut net, [node])));
        assert!(drains(&mut net, node), "among {count}");
        for root in roots {
            assert!(3 * (0..node).filter(|&other| net.hold([other], root)).count() > count);
        }
        assert!(!net.run_until(30, |net| !net.custodian(node).is_safe_to_wipe()), "among {count}");
    }
}

#[test]
fn a_relayed_confirmation_ends_with_its_signers_process_or_disk() {
    let losses: [fn(&mut Net, usize); 3] = [Net::stop, Net::wipe, Net::delete_directory];
    for lose in losses {
        let mut net = Net::new(4, 3, by_default);
        let root = supplied(&mut net, [3]);
        net.stop(2);
        assert!(drains(&mut net, 3));
        lose(&mut net, 1);
        net.nodes[1].disk.is_full = true;
        net.run(6);
        assert!(!drains(&mut net, 3));
        net.wipe(1);
        assert!(drains(&mut net, 3) && net.hold([1], root));
    }
}

#[test]
fn bytes_that_are_supplied_again_and_again_are_handed_over_each_time() {
    for count in [3, 40] {
        let mut net = Net::new(count, 0, only_slots_count);
        let root = net.block(100_000);
        for turn in 0..6 {
            net.supply(0, root).unwrap();
            net.run(5);
            assert!(drains(&mut net, 0), "in turn {turn}");
            net.input(0, Input::Drain(false));
            net.pause(std::time::Duration::from_secs(400));
            net.advance(66);
            net.run(5);
        }
    }
}

#[test]
fn a_debt_is_open_again_once_the_peers_false_slot_is_put_right() {
    let mut net = Net::new(4, 0, only_slots_count);
    let root = supplied(&mut net, [3]);
    net.run(10);
    (0..2).for_each(|node| net.tell(node, 5000));
    net.run(10);
    drains(&mut net, 3);
    (0..2).for_each(|node| net.restart(node));
    net.run(20);
    assert!(drains(&mut net, 3) && net.hold(0..3, root));
}

#[test]
fn refusals_give_a_slot_to_the_pin_of_a_leaver_that_drains() {
    let mut net = Net::new(5, 0, only_slots_count);
    net.replace_sets(&[(0, 0..5), (20, 0..4)], false);
    net.cut(4);
    net.run(1);
    supplied(&mut net, [4]);
    for (slot, is_over) in [(300, false), (400, false), (405, true)] {
        net.input(4, Input::Drain(true));
        (0..4).for_each(|peer| net.input(4, Input::Refused(PeerId(peer), slot)));
        assert_eq!(drains(&mut net, 4), is_over, "{slot}");
    }
}

/// The last validator has three chunks of a block, whose rest only a validator that is down can have.
fn half_sent(count: usize, hidden: usize) -> (Net, Root) {
    let (mut net, node) = (Net::new(count, hidden, by_default), count - 1);
    let root = published(&mut net, [node]);
    [0, node].into_iter().for_each(|node| net.stop(node));
    net.nodes[node].disk.roots.get_mut(&root).unwrap().0 = (0..3).into();
    net.start(node);
    (net, root)
}

/// The live path hands over what these nodes' fetches have brought.
fn bring(net: &mut Net, root: Root, chunks: u32, nodes: std::ops::Range<usize>) {
    for node in nodes {
        let pieces = (0..chunks).map(|index| net.blocks[&root].chunk(index)).collect();
        net.report(node, Report::Chunks(net.commitment(root), pieces));
    }
}

#[test]
fn a_drain_hands_over_a_part_while_a_validator_is_down() {
    let (mut net, root) = half_sent(9, 0);
    assert!(!drains(&mut net, 8));
    bring(&mut net, root, 2, 1..8);
    bring(&mut net, root, 3, 1..4);
    assert!(!drains(&mut net, 8));
    bring(&mut net, root, 3, 4..5);
    assert!(drains(&mut net, 8));
    net.nodes[4].stalled_jobs = Some(Vec::new());
    net.delete_directory(4);
    net.run(1);
    assert!(!net.custodian(8).is_safe_to_wipe());
}

#[test]
fn a_drain_hands_over_a_part_by_letter() {
    let (mut net, root) = half_sent(5, 3);
    assert!(!drains(&mut net, 4));
    bring(&mut net, root, 3, 1..4);
    assert!(drains(&mut net, 4));
}

#[test]
#[should_panic(expected = "one key's room is full")]
fn known_issue_gathered_a_roll_of_drains_hands_over_any_number_of_the_largest_blocks() {
    let mut net = Net::new(5, 0, |config| config.max_block_bytes = 100);
    net.nodes[3].disk.is_full = true;
    net.stop(4);
    (0..3 * 395).for_each(|nth| _ = supplied(&mut net, [nth % 3]));
    for node in 0..3 {
        assert!(drains(&mut net, node));
        net.input(node, Input::Drain(false));
    }
    // The three have gathered all, and now one of them makes way for a peer that has none.
    net.stop(1);
    net.wipe(3);
    assert!((0..3).any(|_| drains(&mut net, 0)), "one key's room is full");
}

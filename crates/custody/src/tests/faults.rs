//! Repair under slow holders, outages and missing sets, and the limits that `docs/known-issues.md` lists.

use std::collections::BTreeSet;
use std::time::Duration;

use super::*;

#[test]
fn a_large_set_gives_pins_back_after_an_outage_of_the_owner() {
    let mut net = Net::new(140, 0, by_default);
    let roots = Vec::from_iter((1..140).step_by(4).map(|other| supplied(&mut net, [other, 0])));
    net.wipe(0);
    assert!(net.run_until(20, |net| net.custodian(0).status().to_fetch > 0));
    net.nodes[0].is_cut_off = true;
    net.run(30);
    net.nodes[0].is_cut_off = false;
    net.wait_until_ready(0);
    assert!(roots.iter().all(|&root| net.hold([0], root)));
}

#[test]
fn a_supply_during_a_refill_hides_no_other_pin() {
    let mut net = Net::new(2, 0, by_default);
    let mut roots = Vec::from_iter((0..200).map(|_| supplied(&mut net, [1, 0])));
    roots.sort();
    net.run(10);
    net.advance(5);
    net.wipe(0);
    // The keeper has sent its first page, and the rest of the list is on hold.
    net.nodes[0].delayed_mail = Some(Vec::new());
    net.tick();
    assert_eq!(net.supply(0, roots[20]), Ok(()));
    net.release(0);
    net.wait_until_ready(0);
    assert_eq!(roots.iter().filter(|&&root| net.hold([0], root)).count(), roots.len());
}

#[test]
fn pins_whose_holders_were_down_are_reported_and_come_when_those_are_back() {
    for hidden in [0, 1] {
        let mut net = Net::new(140, hidden, by_default);
        let holders = [40, 70, 139 - 30 * (1 - hidden)];
        let roots = holders.map(|other| supplied(&mut net, [other, 20]));
        net.run(1);
        holders.into_iter().for_each(|node| net.stop(node));
        net.wipe(20);
        net.wait_until_ready(20);
        assert_eq!(net.custodian(20).unobtainable().len(), 3);
        holders.into_iter().for_each(|node| net.start(node));
        let has_all = net.run_until(200, |net| roots.iter().all(|&root| net.hold([20], root)));
        assert!(has_all, "{hidden} hidden: {:?}", net.custodian(20).status());
    }
}

#[test]
fn readiness_waits_for_a_slow_holder_when_neither_has_an_address() {
    let mut net = Net::new(4, 2, by_default);
    let roots = Vec::from_iter((0..80).map(|_| supplied(&mut net, [2, 3])));
    net.run(2);
    net.nodes[2].withholds = true;
    net.wipe(3);
    // The holder sends the blocks that the relays ask for once in every 20 s.
    for _ in 0..12 {
        net.run(20);
        assert_eq!(net.custodian(3).unobtainable(), []);
        let asked =
            BTreeSet::from_iter((0..2).flat_map(|relay| net.nodes[relay].fetches.keys().copied()));
        net.nodes[2].serves.extend(asked);
    }
    net.wait_until_ready(3);
    assert!(roots.iter().all(|&root| net.hold([3], root)));
}

#[test]
fn readiness_does_not_wait_long_for_a_holder_behind_nat_that_has_gone() {
    let mut net = Net::new(4, 2, by_default);
    (0..48).for_each(|_| _ = supplied(&mut net, [2, 3]));
    net.run(2);
    net.nodes[3].withholds = true;
    net.wipe(2);
    assert!(net.run_until(10, |net| net.custodian(2).status().to_fetch == 48));
    net.stop(3);
    assert!(net.run_until(65, |net| !net.custodian(2).status().refilling));
}

#[test]
fn readiness_does_not_wait_for_blocks_that_peers_have_deleted() {
    let mut net = Net::new(4, 0, |config| {
        (config.retained_slots, config.slot_duration) = (Some(100), Duration::from_millis(50));
    });
    (0..50).for_each(|_| _ = supplied(&mut net, [0, 1]));
    net.run(10);
    net.nodes[1].withholds = true;
    net.wipe(0);
    net.run(2);
    assert!(net.custodian(0).status().refilling);
    for _ in 0..20 {
        net.advance(10);
        net.tick();
    }
    assert!(net.run_until(10, |net| net.nodes[1].disk.roots.is_empty()));
    assert!(!net.custodian(0).status().refilling);
}

#[test]
fn an_idle_node_notices_that_its_disk_works_again() {
    let mut net = Net::new(4, 0, by_default);
    published(&mut net, 0..4);
    net.nodes[0].disk.is_full = true;
    let root = net.block(100);
    assert_eq!(net.supply(0, root), Err(SupplyError::NotSaved));
    net.run(40);
    assert!(net.custodian(0).is_disk_failing(net.now));
    net.nodes[0].disk.is_full = false;
    assert!(net.run_until(10, |net| !net.custodian(0).is_disk_failing(net.now)));
}

#[test]
fn a_node_whose_slot_leaps_does_not_deny_the_headers_that_it_has_missed() {
    let mut net = Net::new(4, 0, |config| config.retained_slots = Some(6000));
    net.run(5);
    net.advance(350);
    net.run(1);
    let root = published(&mut net, [0, 2, 3]);
    net.now += Duration::from_millis(1);
    net.advance(350);
    assert_ne!(net.header(1, root), Ok(None));
    assert!(net.run_until(1, |net| matches!(net.header(1, root), Ok(Some(_)))));
}

#[test]
fn a_validator_behind_nat_takes_no_lagging_links_for_a_partition() {
    let mut net = Net::new(7, 3, by_default);
    let unknown = net.block(100);
    net.run(12);
    net.stop(0);
    (3..7).for_each(|node| net.tell(node, 16));
    net.run(15);
    for _ in 0..30 {
        net.run(1);
        assert_eq!(net.header(6, unknown), Ok(None));
    }
}

/// The founders are all but the last of four. That one is emptied, and not given the set in which it joined.
fn gets_the_block_of_a_set_that_it_lacks(founders_end: bool) -> bool {
    let mut net = Net::new(4, 0, by_default);
    net.replace_sets(&[(0, 0..3), (10, 0..4), (20, 0..4)], founders_end);
    net.advance(10);
    let root = published(&mut net, 0..4);
    net.advance(15);
    net.run(5);
    net.sets.remove(1);
    net.wipe(3);
    net.wait_until_ready(3);
    net.hold([3], root)
}

#[test]
fn an_emptied_node_keeps_whole_a_block_from_after_a_sets_last_slot() {
    assert!(gets_the_block_of_a_set_that_it_lacks(true));
}

#[test]
fn an_emptied_node_keeps_whole_a_block_of_a_set_that_only_its_peers_have() {
    assert!(gets_the_block_of_a_set_that_it_lacks(false));
}

#[test]
fn an_emptied_founder_is_not_ready_on_a_late_set_until_it_has_its_blocks() {
    let mut net = Net::new(4, 0, by_default);
    net.replace_sets(&[(0, 0..1), (1, 0..4)], false);
    let root = published(&mut net, 0..4);
    net.advance(15);
    let late = net.sets.pop().unwrap();
    net.nodes[0].is_cut_off = true;
    net.wipe(0);
    net.wait_until_ready(0);
    net.call(0, |custody, now, members| {
        members.add_epoch(&late);
        custody.on_chain(now, members);
    });
    net.nodes[0].is_cut_off = false;
    net.wait_until_ready(0);
    assert!(net.hold([0], root));
}

#[test]
fn an_emptied_leaver_gets_its_pins_from_a_stayer_that_was_emptied_and_has_restarted() {
    let mut net = Net::new(4, 0, by_default);
    net.replace_sets(&[(0, 0..2), (2, 1..4)], false);
    let root = supplied(&mut net, [0, 1]);
    net.run(5);
    for _ in 0..26 {
        net.advance(5);
        net.tick();
    }
    net.wipe(1);
    net.wait_until_ready(1);
    net.restart(1);
    net.wait_until_ready(1);
    net.run(15);
    net.wipe(0);
    net.wait_until_ready(0);
    assert!(net.hold([0], root));
}

/// One node's disk is full, and twelve large blocks have reached these nodes.
fn with_a_full_disk(to: &[usize]) -> (Net, Vec<Root>) {
    let mut net = Net::new(4, 0, |config| config.max_block_bytes = 1_000_000);
    (0..4).for_each(|node| net.nodes[node].disk.is_full = node == 1 || !to.contains(&node));
    let roots = Vec::from_iter((0..12).map(|_| net.block(1_000_000)));
    for &root in &roots {
        net.advance(1);
        net.publish(root, to.iter().copied());
    }
    net.run(3);
    (net, roots)
}

#[test]
#[should_panic(expected = "verdicts stop")]
fn known_issue_w9_blocks_are_delivered_though_every_disk_is_full() {
    assert!(available(&with_a_full_disk(&[1]).0, 1) == 12, "verdicts stop");
}

#[test]
#[should_panic(expected = "their holders have gone")]
fn known_issue_w9_memory_keeps_every_block_that_a_full_disk_has_called_available() {
    let (mut net, roots) = with_a_full_disk(&[0, 2, 3, 1]);
    assert_eq!(available(&net, 1), 12);
    [0, 2, 3].into_iter().for_each(|node| net.stop(node));
    net.nodes[1].disk.is_full = false;
    net.run(30);
    assert!(roots.iter().all(|&root| net.hold([1], root)), "their holders have gone");
}

#[test]
#[should_panic(expected = "the pin has no slot")]
fn known_issue_n_keep9_a_node_that_hears_no_quorum_deletes_its_pins() {
    let mut net = Net::new(4, 0, only_slots_count);
    net.nodes[0].is_cut_off = true;
    net.run(1);
    supplied(&mut net, [0]);
    net.advance(300);
    assert!(net.run_until(1500, is_empty), "the pin has no slot");
}

#[test]
#[should_panic(expected = "the pin has no slot")]
fn known_issue_n_oath5_a_sole_validator_deletes_its_pins_while_a_larger_set_is_planned() {
    let mut net = Net::new(4, 0, only_slots_count);
    net.replace_sets(&[(0, 0..1), (1_000_000, 0..4)], false);
    (1..4).for_each(|node| net.stop(node));
    net.run(1);
    supplied(&mut net, [0]);
    net.run(30);
    net.advance(300);
    assert!(net.run_until(1500, is_empty), "the pin has no slot");
}

#[test]
#[should_panic(expected = "the disk holds over 117 slots")]
fn known_issue_n_audit3_a_pin_goes_with_100_slots_of_a_quarter_second() {
    let mut net = Net::new(1, 0, |config| {
        (config.retained_slots, config.slot_duration) = (Some(100), Duration::from_millis(250));
    });
    supplied(&mut net, [0]);
    // Its file goes up to 8 slots after its claim.
    for _ in 0..117 - 8 {
        net.advance(1);
        net.tick();
    }
    assert!(is_empty(&net), "the disk holds over 117 slots");
}

#[test]
#[should_panic(expected = "the client must ask again")]
fn known_issue_l11_custody_from_before_a_long_stop_is_listed_or_left_out() {
    let mut net = Net::new(1, 0, |config| {
        (config.slots_follow_clock, config.earliest_slot) = (true, None);
    });
    let root = published(&mut net, [0]);
    net.slot += 1000;
    net.restart(0);
    net.run(5);
    assert!(net.listing(0, root).is_some(), "the client must ask again");
}

#[test]
fn a_block_that_a_jump_has_just_expired_is_not_fetched_again() {
    for heights in [121, 128, 135, 136] {
        let mut net = Net::new(4, 0, |config| {
            config.retained_slots = Some(120);
            config.slot_duration = std::time::Duration::from_millis(200);
        });
        published(&mut net, 0..4);
        net.slot += heights;
        (0..4).for_each(|node| net.tell(node, net.slot));
        assert!(
            !net.run_until(5, |net| net.custodian(1).holdings.jobs.fetch_count() > 0),
            "{heights}"
        );
    }
}

#[test]
fn a_node_with_no_block_tries_its_disk_again_after_a_failed_supply() {
    let mut net = Net::new(1, 0, by_default);
    let root = net.block(100);
    net.nodes[0].disk.is_full = true;
    net.supply(0, root).unwrap_err();
    net.nodes[0].disk.is_full = false;
    net.run(2);
    assert!(!net.custodian(0).holdings.writes().has_failed(net.now));
}

/// The whole block comes late, so the half-sent one's first turn ends before its patience does.
#[test]
fn further_listers_do_not_prolong_the_wait_for_a_half_sent_block() {
    let mut net = Net::new(7, 0, by_default);
    let (half_sent, whole) = (published(&mut net, 0..7), net.block(100));
    for node in 0..7 {
        net.stop(node);
        net.nodes[node].disk.roots.get_mut(&half_sent).unwrap().0 = (0..3).into();
    }
    (0..6).for_each(|node| net.start(node));
    net.advance(10);
    net.publish(whole, 0..6);
    net.advance(10);
    net.run(60);
    net.stop(5);
    for node in &mut net.nodes {
        (node.withholds, node.serves) = (true, [half_sent].into());
    }
    net.wipe(4);
    net.start(6);
    net.run(8);
    net.nodes[1].serves.insert(whole);
    net.run(8);
    net.start(5);
    assert!(net.run_until(6, |net| !net.custodian(4).status().refilling));
    assert_eq!(net.custodian(4).unobtainable(), [half_sent]);
}

/// A peer that has listed the block may have the rest of it.
#[test]
#[should_panic(expected = "it waits for the lister")]
fn known_issue_half_sent_a_wiped_proposer_is_soon_ready_though_a_lister_has_gone() {
    let mut net = Net::new(7, 0, by_default);
    let root = published(&mut net, 0..7);
    for node in 0..7 {
        net.stop(node);
        net.nodes[node].disk.roots.get_mut(&root).unwrap().0 = (0..3).into();
    }
    (1..7).for_each(|node| net.start(node));
    net.wipe(0);
    net.run(5);
    let is_soon_ready = |net: &mut Net| net.run_until(15, |it| !it.custodian(0).status().refilling);
    assert!(is_soon_ready(&mut net.clone()));
    net.stop(1);
    assert!(is_soon_ready(&mut net), "it waits for the lister");
}

#[test]
fn silence_in_a_partition_makes_no_lost_block_unobtainable() {
    let losses: [fn(&mut Net, usize); 2] = [Net::wipe, Net::delete_directory];
    for (lose, seconds) in losses.into_iter().flat_map(|it| [(it, 13), (it, 90)]) {
        let mut net = Net::new(7, 0, by_default);
        let roots = [published(&mut net, 0..7), supplied(&mut net, [0, 6])];
        net.advance(10);
        net.run(10);
        net.nodes.iter_mut().for_each(|node| (node.withholds, node.is_busy) = (true, true));
        lose(&mut net, 0);
        net.run(2);
        net.far_side = 0..2;
        net.run(seconds);
        assert_eq!(net.custodian(0).unobtainable(), [], "{seconds} s into the partition");
        net.far_side = 0..0;
        assert!(!net.run_until(5, |net| !net.custodian(0).status().refilling), "{seconds} s");
        net.nodes.iter_mut().for_each(|node| (node.withholds, node.is_busy) = (false, false));
        net.wait_until_ready(0);
        assert!(roots.iter().all(|&root| net.hold([0], root)), "{seconds} s");
    }
}

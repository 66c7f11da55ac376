//! When a term is over, and which headers count.

use std::time::Duration;

use swell_types::wire::Control;
use swell_types::wire::repair::{Items, Repair};
use swell_types::{Absence, Checked, Slot, Told};

use super::*;

fn by_the_clock(config: &mut Config) {
    (config.slots_follow_clock, config.earliest_slot) = (true, None);
}

fn tell_all(net: &mut Net, slot: Slot) {
    net.slot = slot;
    (0..net.nodes.len()).for_each(|node| net.tell(node, slot));
}

pub(super) fn restart_in(net: &mut Net, set: Epoch) {
    net.sets = vec![set.into()];
    (0..net.nodes.len()).for_each(|node| net.restart(node));
    net.run(5);
}

fn is_listed(net: &Net, node: usize, root: Root) -> bool {
    net.listing(node, root).is_some_and(|listing| !listing.chunks.is_empty())
}

fn slot_of(net: &Net, node: usize, root: Root) -> Result<Option<Slot>, Absence> {
    net.header(node, root).map(|header| header.map(|it| it.slot))
}

/// A network whose chain names the proposers.
pub(super) fn without_schedule(count: usize) -> Net {
    let mut net = Net::new(count, 0, by_default);
    let set = Epoch::first(0, net.epoch.roster().clone(), [1; 32], Arc::new(Told));
    restart_in(&mut net, set);
    net
}

/// Names node 0 for the current slot at these nodes, and has it publish to them.
pub(super) fn named_and_published(net: &mut Net, to: std::ops::Range<usize>) -> Root {
    let (slot, key) = (net.slot, net.config(0).key.public());
    for node in to.clone() {
        net.call(node, |custody, now, members| {
            members.name(slot, key);
            custody.on_chain(now, members);
        });
    }
    published(net, to)
}

fn give_lane(net: &mut Net, node: usize, root: Root) {
    let (block, members) = (&net.blocks[&root], &net.nodes[node].process.as_ref().unwrap().1);
    let lane = members.duty(net.slot, block.commitment().layout());
    let chunks = lane.iter().map(|index| block.chunk(index)).collect();
    net.report(node, Report::Chunks(block.commitment(), chunks));
}

/// Node 3 also lists the first block, under a header of its own for this slot.
fn lists_for<const SLOT: Slot>(
    net: &Net,
    ends: (usize, usize),
    it: &mut Control,
) -> (usize, usize) {
    if let (3, Control::Repair { message: Repair::Page { items, .. } }) = (ends.0, it)
        && let Items::Blocks { headers, .. } = items
    {
        let block = net.blocks.values().next().unwrap().commitment();
        headers.0.push((*Checked::sign(&net.config(3), SLOT, block), 600_000));
    }
    ends
}

#[test]
fn a_restart_undoes_a_false_jump_beyond_the_last_slot_of_a_set() {
    let mut net = Net::new(4, 0, only_slots_count);
    let set = Epoch::first(0, net.epoch.roster().clone(), [1; 32], Arc::new(Listed(vec![0])));
    restart_in(&mut net, set.ending_with(120));
    let root = published(&mut net, 0..4);
    for _ in 0..5 {
        net.advance(20);
        published(&mut net, 0..4);
    }
    tell_all(&mut net, 1_000_000);
    net.run(5);
    net.slot = 101;
    (0..4).for_each(|node| net.restart(node));
    net.run(5);
    assert!((0..4).all(|node| is_listed(&net, node, root)));
}

#[test]
fn one_nodes_false_slot_ends_no_term_and_its_peers_slots_do() {
    for (count, hidden) in [(4, 0), (7, 5), (140, 0)] {
        let (mut net, node) = (Net::new(count, hidden, only_slots_count), count - 1);
        let root = published(&mut net, 0..count);
        (1..20).for_each(|step| net.tell(node, 20 * step));
        net.run(5);
        net.pause(Duration::from_secs(if count == 4 { 0 } else { 60 }));
        net.run(if count == 4 { 700 } else { 1 });
        assert!(is_listed(&net, node, root), "{count}");
        net.stop(1);
        net.slot = 380;
        (1..20).for_each(|step| (0..node).for_each(|other| net.tell(other, 20 * step)));
        assert!(net.run_until(5, |net| !net.hold([node], root)), "{count}");
    }
}

#[test]
fn a_node_whose_clock_is_ahead_denies_no_header_until_it_is_put_right() {
    for count in [2, 4, 140] {
        let mut net = Net::new(count, 0, by_the_clock);
        net.tell(1, 600);
        net.run(10);
        let unknown = net.block(100);
        assert_eq!(slot_of(&net, 1, unknown), Err(Absence::CatchingUp), "{count}");
        net.tell(1, 1);
        assert!(net.run_until(30, |net| slot_of(net, 1, unknown) == Ok(None)), "{count}");
    }
}

#[test]
fn custody_is_listed_after_a_clock_has_gone_back_and_is_put_right() {
    let mut net = Net::new(4, 0, by_the_clock);
    net.slot = 1200;
    (0..4).for_each(|node| net.restart(node));
    tell_all(&mut net, 600);
    net.run(5);
    let root = published(&mut net, 0..4);
    tell_all(&mut net, 1201);
    net.run(12);
    assert!((0..4).all(|node| is_listed(&net, node, root)));
}

#[test]
fn a_restored_disk_takes_back_bytes_that_it_once_deleted() {
    let mut net = Net::new(4, 0, by_default);
    let (block, supply) = (published(&mut net, 0..4), supplied(&mut net, [0, 3]));
    net.run(5);
    net.advance(120);
    assert!(net.run_until(700, |net| net.nodes[3].disk.roots.is_empty()));
    net.run(5);
    let backup = net.nodes[3].disk.clone();
    net.publish(block, 0..4);
    [0, 3].into_iter().for_each(|node| net.supply(node, supply).unwrap());
    net.run(5);
    net.advance(120);
    net.restart_with(3, backup);
    net.wait_until_ready(3);
    assert_eq!([net.hold([3], block), net.hold([3], supply)], [true; 2]);
}

#[test]
fn a_block_of_a_nodes_downtime_has_its_header_and_receipt_there() {
    for (is_named, slots) in [(true, 10), (true, 120), (false, 120)] {
        let mut net = if is_named { without_schedule(4) } else { Net::new(4, 0, by_default) };
        net.stop(3);
        let root = named_and_published(&mut net, 0..3);
        let header = net.header(0, root).unwrap().unwrap();
        net.advance(slots);
        for node in [3, 3, 0, 1, 2] {
            if node == 3 {
                net.restart(node)
            } else {
                net.wipe(node)
            }
            net.wait_until_ready(node);
            assert_eq!(net.header(node, root), Ok(Some(header)), "{is_named}, {slots}");
            net.nodes[node].receipts.clear();
            net.report(node, Report::ReceiptWanted { block: header.id(), is_overdue: false });
            assert_eq!(net.nodes[node].receipts, [header.id()], "{is_named}, {slots}");
        }
    }
}

#[test]
fn a_liars_header_for_a_far_slot_is_neither_given_nor_kept() {
    for tamper in [lists_for::<{ 1 << 40 }>, lists_for::<{ Slot::MAX }>] {
        let mut net = Net::new(4, 0, only_slots_count);
        let set = Epoch::first(0, net.epoch.roster().clone(), [1; 32], Arc::new(Listed(vec![3])));
        restart_in(&mut net, set);
        let root = net.block(100);
        net.publish_by(3, root, 0..4);
        net.tamper = tamper;
        net.run(60);
        assert!((0..3).all(|node| slot_of(&net, node, root) == Ok(Some(1))));
        net.advance(120);
        net.run(5);
        assert!(!net.hold(0..3, root));
    }
}

#[test]
fn a_far_header_on_the_disk_is_not_given_and_ends_with_its_time() {
    let mut net = Net::new(4, 0, only_slots_count);
    let root = published(&mut net, 0..4);
    let header = *Checked::sign(&net.config(0), 1 << 40, net.commitment(root));
    let far = swell_types::Claim::Copied { header, left_ms: 0, is_accepted: false };
    let claims = &mut net.nodes[1].disk.roots.get_mut(&root).unwrap().1;
    let mut stored = claims.values().next().unwrap().clone();
    stored.0 = far;
    claims.insert(stored.0.key(), stored);
    net.restart(1);
    net.run(10);
    assert_eq!(slot_of(&net, 1, root), Ok(Some(1)));
    assert_eq!(net.listing(1, root).unwrap().slot, Some(1));
    net.advance(120);
    assert!(net.run_until(700, is_empty));
}

#[test]
fn a_liars_header_for_an_unnamed_round_is_not_passed_on_and_is_refused_once_the_chain_names_another()
 {
    let mut net = without_schedule(4);
    let root = supplied(&mut net, [3]);
    net.advance(10);
    net.tamper = lists_for::<2>;
    net.run(60);
    let key = net.config(0).key.public();
    for node in 0..3 {
        assert_eq!(slot_of(&net, node, root), Err(Absence::CatchingUp));
        net.call(node, |_, _, members| _ = members.name(2, key));
        assert_eq!(slot_of(&net, node, root), Ok(None));
    }
}

#[test]
fn a_header_that_too_few_can_vouch_for_is_not_denied() {
    let mut net = without_schedule(4);
    [2, 3].into_iter().for_each(|node| net.stop(node));
    let root = named_and_published(&mut net, 0..2);
    net.advance(10);
    net.stop(0);
    [2, 3].into_iter().for_each(|node| net.start(node));
    net.run(30);
    assert_eq!(slot_of(&net, 3, root), Err(Absence::CatchingUp));
    net.start(0);
    assert!(net.run_until(30, |net| slot_of(net, 3, root) == Ok(Some(1))));
}

#[test]
fn a_late_set_voids_the_header_of_a_named_proposer_that_it_removes() {
    let mut net = without_schedule(5);
    let root = named_and_published(&mut net, 0..5);
    let roster = swell_types::Roster::new(net.epoch.roster().validators()[1..].to_vec()).unwrap();
    let set = Arc::new(net.sets[0].next(1, roster, [1; 32], Arc::new(Told)));
    for node in 0..5 {
        net.call(node, |custody, now, members| {
            members.add_epoch(&set);
            custody.on_chain(now, members);
        });
    }
    assert!(net.run_until(30, |net| slot_of(net, 1, root) == Ok(None)));
}

#[test]
fn a_node_whose_chain_stalls_raises_every_verdict() {
    let mut net = Net::new(40, 0, by_default);
    for _ in 0..12 {
        net.slot += 1;
        (0..39).for_each(|node| net.tell(node, net.slot));
        let root = net.block(200_000);
        net.publish(root, 0..39);
        let header = Checked::sign(&net.config(0), net.slot, net.commitment(root));
        net.report(39, Report::Header(Box::new(header)));
    }
    net.run(20);
    (2..=net.slot).for_each(|slot| net.tell(39, slot));
    // Its lane comes at once, so it needs no verdict for that.
    net.blocks.clone().into_keys().for_each(|root| give_lane(&mut net, 39, root));
    net.run(20);
    assert_eq!(available(&net, 39), 12);
}

#[test]
fn a_block_is_announced_once_a_computed_schedule_has_decided() {
    #[derive(Debug, Default)]
    struct Late(std::sync::OnceLock<usize>);
    impl swell_types::Schedule for Late {
        fn proposer(&self, _: Slot) -> Option<usize> {
            self.0.get().copied()
        }
    }
    let (mut net, schedule) = (Net::new(4, 0, by_default), Arc::new(Late::default()));
    let set = Epoch::first(0, net.epoch.roster().clone(), [1; 32], schedule.clone());
    restart_in(&mut net, set);
    published(&mut net, [1]);
    schedule.0.set(0).unwrap();
    net.tick();
    assert!(net.nodes[1].events.iter().any(|event| matches!(event, Event::Announced(..))));
}

#[test]
fn a_restart_keeps_both_headers_of_an_equivocator() {
    let mut net = Net::new(4, 0, by_default);
    let unsent = net.block(100);
    let rival = Checked::sign(&net.config(0), 1, net.commitment(unsent));
    net.report(1, Report::Header(Box::new(rival)));
    published(&mut net, 0..4);
    net.advance(20);
    net.restart(1);
    net.wait_until_ready(1);
    assert_eq!(net.header(1, unsent), Ok(Some(*rival)));
}

fn roots_in(net: &Net, node: usize, slot: Slot) -> Vec<Root> {
    let members = &net.nodes[node].process.as_ref().unwrap().1;
    net.custodian(node).blocks(None, Some(slot), 9, members).iter().map(|row| row.1.root).collect()
}

#[test]
fn a_third_root_is_listed_and_has_its_verdict_once_a_client_asks() {
    let mut net = Net::new(4, 0, by_default);
    net.stop(0);
    net.stop(3);
    let third = published(&mut net, [2]);
    (0..2).for_each(|_| _ = published(&mut net, [1]));
    assert!(net.run_until(30, |net| roots_in(net, 1, 1).contains(&third)));
    let is_skipped = |it: &&Event| matches!(it, Event::Skipped(block) if block.root == third);
    assert_eq!(net.nodes[1].events.iter().filter(is_skipped).count(), 1);
    net.input(1, crate::Input::Fetch(third, net.now + std::time::Duration::from_secs(5)));
    assert!(net.run_until(30, |net| net.hold([1], third)));
    assert!(roots_in(&net, 1, 1).contains(&third) && available(&net, 1) == 3);
}

/// Three roots of one slot, each of which two thirds of the validators have taken.
fn three_roots(net: &mut Net) -> [Root; 3] {
    net.run(2);
    let roots = [0, 1, 2].map(|nth| published(net, (0..12).filter(|node| node % 3 != nth)));
    net.run(40);
    roots
}

#[test]
fn a_validator_keeps_two_blocks_of_an_equivocators_slot_and_lists_all() {
    let mut net = Net::new(12, 0, by_default);
    let roots = three_roots(&mut net);
    let header = Checked::sign(&net.config(0), 1, net.commitment(roots[0]));
    for restarts in [false, true] {
        if restarts {
            net.advance(10);
            net.restart(3);
            net.run(40);
        }
        net.report(3, Report::ReceiptWanted { block: header.id(), is_overdue: true });
        net.run(10);
        for node in 1..12 {
            let kept = (net.nodes[node].disk.roots.len(), roots_in(&net, node, 1).len());
            assert_eq!(kept, (2, 3), "node {node}, after a restart: {restarts}");
            assert!(!net.custodian(node).status().refilling);
        }
    }
}

#[test]
#[should_panic(expected = "it keeps a third")]
fn known_issue_c53_a_validator_that_was_away_keeps_two_blocks_of_an_equivocators_slot() {
    let mut net = Net::new(12, 0, by_default);
    net.stop(3);
    three_roots(&mut net);
    net.advance(10);
    net.start(3);
    net.run(40);
    assert!(net.nodes[3].disk.roots.len() <= 2, "it keeps a third");
}

#[test]
#[should_panic(expected = "it has no verdict")]
fn known_issue_c53_a_third_root_has_its_verdict_unasked() {
    let mut net = Net::new(12, 0, by_default);
    three_roots(&mut net);
    assert!(available(&net, 3) == 3, "it has no verdict");
}

#[test]
fn a_replaced_disk_gets_back_the_blocks_of_an_equivocator_that_it_has_confirmed() {
    for node in 1..4 {
        let mut net = Net::new(12, 0, by_default);
        let roots = three_roots(&mut net);
        let (third, backup) = (roots[node % 3], net.nodes[node].disk.clone());
        net.input(node, crate::Input::Fetch(third, net.now + std::time::Duration::from_secs(5)));
        net.run(10);
        net.advance(10);
        net.restart_with(node, backup);
        net.wait_until_ready(node);
        assert!(roots.iter().all(|&root| net.hold([node], root)));
        net.wipe(node);
        net.wait_until_ready(node);
        assert!(roots.iter().all(|&root| !net.listing(node, root).unwrap().chunks.is_empty()));
    }
}

#[test]
fn a_drain_hands_an_equivocators_block_to_validators_that_have_skipped_it() {
    let mut net = Net::new(12, 0, by_default);
    let roots = three_roots(&mut net);
    [2, 4, 5, 7].into_iter().for_each(|node| net.stop(node));
    net.input(1, crate::Input::Drain(true));
    assert!(net.run_until(60, |net| net.custodian(1).is_safe_to_wipe()));
    assert!([0, 3, 6, 9].into_iter().any(|node| net.hold([node], roots[0])));
}

#[test]
fn a_copy_is_listed_if_it_is_over_the_limit_or_its_set_comes_late() {
    let mut net = Net::new(4, 0, |config| {
        let seeds = [2_usize, 3].map(|node| *blake3::hash(&node.to_le_bytes()).as_bytes());
        let lower = seeds.map(|seed| swell_types::SecretKey::from_bytes(seed).public());
        config.max_block_bytes = if lower.contains(&config.key.public()) { 1000 } else { 9000 };
    });
    let (large, late) = (net.block(5000), net.block(100));
    net.publish(large, 0..2);
    let turns = Arc::new(Listed(vec![1]));
    let set = Arc::new(net.sets[0].next(2, net.epoch.roster().clone(), [1; 32], turns));
    let give_set = |net: &mut Net, node| {
        net.call(node, |custody, now, members| {
            members.add_epoch(&set);
            custody.on_chain(now, members);
        });
    };
    (0..3).for_each(|node| give_set(&mut net, node));
    net.advance(1);
    net.publish_by(1, late, 0..3);
    net.run(200);
    give_set(&mut net, 3);
    assert_eq!([roots_in(&net, 3, 1), roots_in(&net, 3, 2)], [[large], [late]]);
}

#[test]
fn a_node_that_has_only_its_lane_signs_when_asked() {
    let mut net = Net::new(40, 0, by_default);
    net.stop(39);
    let root = net.block(200_000);
    net.publish(root, 0..39);
    let header = Checked::sign(&net.config(0), 1, net.commitment(root));
    net.advance(10);
    net.start(39);
    net.report(39, Report::Header(Box::new(header)));
    give_lane(&mut net, 39, root);
    net.wait_until_ready(39);
    assert!(!net.hold([39], root));
    net.report(39, Report::ReceiptWanted { block: header.id(), is_overdue: false });
    assert!(net.run_until(5, |net| net.nodes[39].receipts == [header.id()]));
}

#[test]
fn a_listed_header_over_the_limit_is_not_missing_until_a_quorums_lists_are_read() {
    let mut net = Net::new(4, 0, |config| {
        let key = swell_types::SecretKey::from_bytes(blake3::hash(&0_usize.to_le_bytes()).into());
        config.max_block_bytes = if config.key.public() == key.public() { 9000 } else { 1000 };
    });
    let root = net.block(5000);
    net.publish(root, [0]);
    (1..3).for_each(|node| net.stop(node));
    net.advance(10);
    net.restart(3);
    assert!(!net.run_until(30, |net| slot_of(net, 3, root) != Err(Absence::CatchingUp)));
    net.start(1);
    assert!(net.run_until(30, |net| slot_of(net, 3, root) == Ok(None)));
}

//! No timeout, full table, partial pin or liar decides whether a node with pins is ready.

use swell_types::wire::repair::{Items, Repair, Sequel};
use swell_types::wire::{Control, List};

use super::*;

fn is_ready(net: &Net, node: usize) -> bool {
    !net.custodian(node).status().refilling
}

#[test]
fn a_node_with_a_part_of_a_supplied_block_waits_for_the_rest() {
    for does_restart in [true, false] {
        let mut net = Net::new(4, 0, by_default);
        let root = supplied(&mut net, [0, 1]);
        net.run(10);
        net.nodes[1].withholds = true;
        let layout = net.commitment(root).layout();
        let chunks = &mut net.nodes[0].disk.roots.get_mut(&root).unwrap().0;
        // That leaves one chunk too few.
        let lost = chunks.difference(&(1..layout.k()).into());
        *chunks = chunks.difference(&lost);
        if does_restart {
            net.restart(0);
        } else {
            net.input(0, crate::Input::Disk(crate::DiskNews::Lost(root, lost, Vec::new())));
        }
        assert!(!net.run_until(10, |net| is_ready(net, 0)), "{does_restart}");
        net.nodes[1].withholds = false;
        net.wait_until_ready(0);
        assert!(net.hold([0], root));
    }
}

#[test]
fn a_wiped_node_on_a_fast_chain_gets_all_its_pins_back() {
    let mut net = Net::new(2, 0, |config| config.max_block_bytes = 100);
    for _ in 0..1300 {
        let root = published(&mut net, 0..2);
        net.supply(0, root).unwrap();
        net.advance(1);
        net.tick();
    }
    let root = supplied(&mut net, [0, 1]);
    net.run(10);
    net.advance(200);
    net.wipe(0);
    net.wait_until_ready(0);
    assert!(net.hold([0], root));
}

#[test]
fn one_full_disk_among_three_keeps_no_other_node_unready() {
    let mut net = Net::new(3, 0, by_default);
    net.nodes[2].disk.is_full = true;
    supplied(&mut net, [0]);
    net.run(11);
    assert!(is_ready(&net, 0));
}

#[test]
fn a_keeper_that_replays_a_record_keeps_no_node_unready() {
    let mut net = Net::new(4, 0, by_default);
    supplied(&mut net, [0]);
    net.run(10);
    net.tamper = |net, ends, message| {
        if let Control::Repair {
            message: Repair::Page { items: Items::Pins { records }, sequel, .. },
        } = message
            && ends == (3, 0)
        {
            (*records, *sequel) = (List(vec![net.nodes[3].disk.pins[0].1]), Sequel::Unread);
        }
        ends
    };
    net.restart(0);
    assert!(net.run_until(20, |net| is_ready(net, 0)));
}

#[test]
fn keepers_that_move_to_the_front_get_the_records_that_only_a_few_keep() {
    let mut net = Net::new(16, 0, by_default);
    net.replace_sets(&[(0, 0..16), (10, 0..15)], false);
    let root = published(&mut net, 0..16);
    net.supply(0, root).unwrap();
    net.run(10);
    supplied(&mut net, [0]);
    net.run(10);
    net.advance(20);
    net.run(30);
    for keeper in &crate::pins::draw_keepers(&net.sets[1], net.config(0).key.public())[..4] {
        let kept = &net.nodes[keeper.index()].disk.pins;
        assert!(kept.iter().any(|it| it.1.commitment.root() == root), "{keeper:?}");
    }
}

#[test]
fn a_node_is_not_ready_until_keepers_have_its_records_on_their_disks() {
    for is_own_block in [false, true] {
        let mut net = Net::new(4, 0, by_default);
        let root = supplied(&mut net, [1]);
        net.run(10);
        (1..4).for_each(|keeper| net.nodes[keeper].disk.is_full = true);
        net.publish(root, is_own_block.then_some(0));
        net.supply(0, root).unwrap();
        net.run(6);
        assert!(!net.run_until(60, |net| is_ready(net, 0)), "{is_own_block}");
        (1..4).for_each(|keeper| net.nodes[keeper].disk.is_full = false);
        net.wait_until_ready(0);
        net.stop(0);
        (1..4).for_each(|keeper| net.restart(keeper));
        net.wipe(0);
        net.wait_until_ready(0);
        assert!(net.hold([0], root));
    }
}

#[test]
fn a_supply_fails_unless_some_keeper_has_synced_its_record() {
    for count in [2, 4, 140] {
        let mut net = Net::new(count, 0, by_default);
        (1..count).for_each(|keeper| net.nodes[keeper].disk.is_full = true);
        let first = supplied(&mut net, [0]);
        net.run(6);
        let second = supplied(&mut net, [0]);
        assert_eq!(net.nodes[0].unrecorded, [first], "{count}");
        net.run(6);
        assert_eq!(net.nodes[0].unrecorded, [first, second], "{count}");
        assert!(net.nodes[0].recorded.is_empty());

        let keeper = crate::pins::draw_keepers(&net.epoch, net.config(0).key.public())[0];
        net.nodes[keeper.index()].disk.is_full = false;
        let third = supplied(&mut net, [0]);
        assert!(net.run_until(6, |net| net.nodes[0].recorded == [third]), "{count}");
    }
}

#[test]
fn a_full_keeper_drops_no_record_that_it_has_acknowledged() {
    let mut net = Net::new(2, 0, by_default);
    let first = supplied(&mut net, [0, 1]);
    net.run(10);
    let term = Term { slot: Some(2), left_ms: 600_000 };
    for message in 0..10_000u32 {
        let record = |nth: u32| {
            let tree = *blake3::hash(&(14 * message + nth).to_le_bytes()).as_bytes();
            let commitment = swell_codec::Commitment::new(100, tree).unwrap();
            PinRecord { commitment, tag: [0; 16], term }
        };
        let records = List((0..14).map(record).collect());
        net.send(0, 1, Repair::Pins { session: 0, after: 0, upto: 0, records });
    }
    net.pause(std::time::Duration::from_secs(60));
    net.stop(0);
    net.run(1);
    let kept = &net.nodes[1].disk.pins;
    assert!(kept.len() < 140_000 && kept.iter().any(|it| it.1.commitment.root() == first));
}

#[test]
fn a_keeper_that_cannot_read_its_records_does_not_say_that_it_has_none() {
    let mut net = Net::new(2, 0, by_default);
    let root = supplied(&mut net, [0, 1]);
    net.run(10);
    net.stop(0);
    let records = std::mem::take(&mut net.nodes[1].disk.pins);
    net.restart(1);
    let tell = |net: &mut Net, news| net.input(1, crate::Input::Disk(news));
    tell(&mut net, crate::DiskNews::PinsUnread(true));
    net.wipe(0);
    net.run(4);
    tell(&mut net, crate::DiskNews::Pins(records));
    tell(&mut net, crate::DiskNews::PinsUnread(false));
    assert_ready_with(&mut net, &[root]);
}

#[test]
fn a_slow_new_disk_is_ready_only_with_the_supplies_that_its_buffer_has_dropped() {
    let mut net = Net::new(4, 0, |config| config.max_block_bytes = 400_000);
    let roots = Vec::from_iter((0..150).map(|_| net.block(300_000)));
    for &root in &roots {
        (0..2).for_each(|node| net.supply(node, root).unwrap());
    }
    net.run(10);
    net.wipe(0);
    for _ in 0..200 {
        if !is_ready(&net, 0) {
            net.step_disk(0);
            net.run_until(1, |net| is_ready(net, 0));
            assert_eq!(net.custodian(0).unobtainable().len(), 0);
        }
    }
    assert!(is_ready(&net, 0) && roots.iter().all(|&root| net.hold([0], root)));
}

#[test]
fn an_unobtainable_supply_stays_named_until_it_is_synced() {
    let mut net = Net::new(4, 0, by_default);
    let root = confirmed(&mut net, 1);
    net.stop(1);
    net.wipe(0);
    net.wait_until_ready(0);
    net.nodes[0].stalled_jobs = Some(Vec::new());
    net.start(1);
    net.run(60);
    assert_eq!(net.custodian(0).unobtainable(), [root]);
    net.release(0);
    assert!(net.hold([0], root) && net.custodian(0).unobtainable().is_empty());
}

#[test]
fn a_keeper_that_was_down_revives_no_supply_that_its_owner_has_deleted() {
    let mut net = Net::new(4, 0, by_default);
    let root = supplied(&mut net, [0]);
    net.run(10);
    net.stop(1);
    for _ in 0..130 {
        net.advance(2);
        net.run(12);
    }
    assert!(net.nodes[0].disk.roots.is_empty());
    net.start(1);
    net.wait_until_ready(1);
    net.restart(0);
    net.wait_until_ready(0);
    net.run(20);
    let members = &net.nodes[0].process.as_ref().unwrap().1;
    assert!(net.custodian(0).facts(root, members).is_deleted);
    assert_eq!(net.custodian(0).unobtainable(), []);
}

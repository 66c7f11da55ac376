//! A term that has been confirmed never shrinks.

use std::time::Duration;

use swell_types::{Claim, ClaimKey, IndexSet, Restored, Slot};

use super::*;
use crate::{DiskJob, DiskNews, Input};

fn named_slot(net: &Net, node: usize, root: Root) -> Option<Slot> {
    net.listing(node, root).unwrap().slot
}

fn stored_pin(net: &Net, node: usize, root: Root) -> Claim {
    net.nodes[node].disk.roots[&root].1[&ClaimKey::Pinned].0.clone()
}

#[test]
fn a_replay_that_reads_its_blocks_does_not_date_a_pin_anew() {
    for skipped in [0, 5000] {
        let mut net = Net::new(1, 0, by_default);
        let mut roots = Vec::new();
        for _ in 0..250 {
            roots.push(published(&mut net, [0]));
            net.advance(1);
        }
        net.advance(skipped);
        let (pinned, slot) = (supplied(&mut net, [0]), net.slot);
        net.run(5);
        net.slot = 1;
        net.restart(0);
        for root in roots {
            // The live path reports the header and the verdict of a block that it reads.
            net.publish(root, [0]);
            net.tick();
            net.advance(1);
        }
        let later = supplied(&mut net, [0]);
        net.run(5);
        assert_eq!([pinned, later].map(|it| named_slot(&net, 0, it)), [Some(slot); 2]);
    }
}

#[test]
fn a_liar_that_publishes_in_its_old_turns_does_not_make_a_replay_look_like_the_present() {
    let mut net = Net::new(4, 0, only_slots_count);
    let turns = Arc::new(Listed(vec![0, 1, 2, 3]));
    net.sets = vec![Epoch::first(0, net.epoch.roster().clone(), [1; 32], turns).into()];
    net.advance(5000);
    let root = supplied(&mut net, [0]);
    net.run(5);
    net.slot = 3;
    (0..4).for_each(|node| net.restart(node));
    for _ in 0..120 {
        let block = net.block(100);
        net.publish_by(3, block, 0..4);
        net.tick();
        net.advance(4);
    }
    net.run(5);
    assert_eq!((available(&net, 0), named_slot(&net, 0, root)), (120, Some(5001)));
    assert_eq!(net.custodian(0).reached(), 5001);
}

#[test]
fn a_pin_keeps_its_slot_though_the_record_of_the_highest_slot_is_old() {
    for is_dated in [false, true] {
        let mut net = Net::new(1, 0, only_slots_count);
        net.advance(300);
        let root = supplied(&mut net, [0]);
        net.run(if is_dated { 5 } else { 0 });
        (net.slot, net.nodes[0].stalled_jobs) = (150, Some(vec![DiskJob::Reached(150)]));
        net.release(0);
        net.restart(0);
        net.supply(0, root).unwrap();
        let later = supplied(&mut net, [0]);
        net.run(5);
        assert_eq!([root, later].map(|it| stored_pin(&net, 0, it).slot()), [Some(301); 2]);
    }
}

#[test]
fn no_pin_gets_a_slot_while_the_record_of_the_highest_slot_is_unread() {
    let mut net = Net::new(1, 0, only_slots_count);
    let (config, now) = (net.config(0), net.now);
    let (custody, members) = net.nodes[0].process.as_mut().unwrap();
    *custody = crate::Custody::new(config, members, now);
    net.input(0, Input::Disk(DiskNews::Unread(true)));
    net.advance(149);
    let root = supplied(&mut net, [0]);
    net.run(5);
    net.input(0, Input::Disk(DiskNews::Reached(300)));
    net.run(5);
    assert_eq!(stored_pin(&net, 0, root).slot(), Some(300));
}

#[test]
fn the_longer_of_two_stored_pins_counts_and_is_saved_again() {
    let mut net = Net::new(1, 0, only_slots_count);
    let root = supplied(&mut net, [0]);
    net.run(5);
    let (old_disk, short) = (net.nodes[0].disk.clone(), stored_pin(&net, 0, root));
    net.advance(79);
    net.supply(0, root).unwrap();
    net.run(5);
    let long = stored_pin(&net, 0, root);
    net.restart_with(0, old_disk);
    let claims = vec![(long.clone(), Duration::ZERO), (short, Duration::ZERO)];
    let (commitment, chunks) = (net.commitment(root), net.nodes[0].disk.roots[&root].0.clone());
    let restored = Restored { commitment, claims, chunks, unsynced: IndexSet::EMPTY };
    net.input(0, Input::Disk(DiskNews::Restored(Box::new(restored))));
    assert_eq!(stored_pin(&net, 0, root), long);
}

#[test]
fn a_probe_of_the_disk_writes_no_claim() {
    let mut net = Net::new(1, 0, only_slots_count);
    supplied(&mut net, [0]);
    net.run(5);
    net.nodes[0].disk.is_full = true;
    let refused = net.block(100);
    assert_eq!(net.supply(0, refused), Err(SupplyError::NotSaved));
    net.run(3);
    assert!(net.custodian(0).is_disk_failing(net.now));
    net.nodes[0].stalled_jobs = Some(Vec::new());
    net.run(1);
    for job in net.nodes[0].stalled_jobs.iter().flatten() {
        assert!(!matches!(job, DiskJob::Save(save) if !save.claims.is_empty()));
    }
    net.nodes[0].disk.is_full = false;
    net.release(0);
    assert!(!net.custodian(0).is_disk_failing(net.now));
}

/// Node 0 has stopped, and has lost the renewal of its pin. The pin that it still has is over.
fn without_a_renewal() -> (Net, Root) {
    let mut net = Net::new(4, 0, only_slots_count);
    let root = supplied(&mut net, [0]);
    net.run(700);
    let before = net.nodes[0].disk.roots[&root].clone();
    for _ in 0..13 {
        net.advance(10);
        published(&mut net, 0..4);
        net.supply(0, root).unwrap();
        net.run(5);
    }
    net.stop(0);
    net.nodes[0].disk.roots.insert(root, before);
    (net, root)
}

#[test]
fn a_start_deletes_no_block_before_its_keepers_have_returned_its_pins() {
    for is_cut_off in [false, true] {
        let (mut net, root) = without_a_renewal();
        net.nodes[0].is_cut_off = is_cut_off;
        net.start(0);
        net.advance(20);
        net.run(700);
        assert!(net.hold([0], root), "{is_cut_off}");
    }
}

#[test]
fn the_wait_for_keepers_ends_when_any_lost_pin_would_have() {
    let (mut net, root) = without_a_renewal();
    net.tamper = |_, ends, message| match message {
        swell_types::wire::Control::Repair { .. } if ends.1 == 0 => (ends.0, ends.0 % 3 + 1),
        _ => ends,
    };
    net.start(0);
    net.run(5);
    assert!(net.hold([0], root));
    net.advance(120);
    assert!(net.run_until(700, |net| !net.hold([0], root)));
}

#[test]
fn custody_names_the_slot_by_which_a_pin_is_deleted_though_that_is_not_saved() {
    let mut net = Net::new(4, 0, only_slots_count);
    let root = supplied(&mut net, [0]);
    net.nodes[0].disk.is_full = true;
    net.run(5);
    net.advance(90);
    assert_eq!(named_slot(&net, 0, root), Some(1));
}

#[test]
fn live_supplies_take_no_room_after_a_restart_however_late_they_were_dated() {
    let mut net = Net::new(1, 0, by_default);
    for _ in 0..225 {
        for root in [0; 2].map(|_| published(&mut net, [0])) {
            net.supply(0, root).unwrap();
        }
        net.advance(1);
    }
    net.advance(20);
    net.nodes[0].stalled_jobs = Some(Vec::new());
    net.run(5);
    (0..3).for_each(|_| net.step_disk(0));
    net.restart(0);
    let old = net.block(100);
    assert_eq!(net.supply(0, old), Ok(()));
}

#[test]
fn custody_names_the_slot_of_a_supply_that_a_restart_has_left_undated() {
    let mut net = Net::new(4, 0, only_slots_count);
    net.advance(4999);
    let root = supplied(&mut net, [0]);
    net.stop(0);
    net.start_untold(0);
    net.run(1);
    assert_eq!(named_slot(&net, 0, root), Some(5000));
}

#[test]
fn a_pin_counts_from_the_slot_of_a_leader_that_returns_after_the_others_have_slowly_caught_up() {
    let mut net = Net::new(4, 0, only_slots_count);
    net.run(10);
    net.cut(3);
    net.tell(3, 41);
    let root = supplied(&mut net, [0]);
    net.run(20);
    for _ in 0..40 {
        net.advance(1);
        net.run(6);
    }
    net.nodes[3].is_cut_off = false;
    net.run(10);
    assert_eq!(stored_pin(&net, 0, root).slot(), Some(41));
    net.advance(140);
    assert!(net.run_until(2000, is_empty));
}

#[test]
fn a_full_disk_lets_no_available_block_go_on_the_word_of_less_than_a_third() {
    for (count, hidden, holders) in
        [(4, 0, 1), (4, 0, 2), (9, 0, 3), (9, 0, 4), (9, 7, 1), (140, 0, 1), (140, 0, 100)]
    {
        let mut net = Net::new(count, hidden, |config| config.max_block_bytes = 1_000_000);
        let full = count - 1;
        net.nodes[full].disk.is_full = true;
        let roots = Vec::from_iter((0..12).map(|_| net.block(1_000_000)));
        for &root in &roots {
            net.advance(1);
            net.publish(root, (0..holders).chain([full]));
        }
        let said = available(&net, full);
        if 3 * holders > count || hidden > 0 {
            assert_eq!(said, 12, "verdicts stop among {count}");
            continue;
        }
        (0..holders).for_each(|holder| net.stop(holder));
        net.nodes[full].disk.is_full = false;
        net.run(10);
        assert!(said > 0 && roots[..said].iter().all(|&root| net.hold([full], root)), "{count}");
    }
}

#[test]
fn a_claim_lasts_for_the_retention_under_which_it_was_saved() {
    let mut net = Net::new(1, 0, only_slots_count);
    let roots = [supplied(&mut net, [0]), published(&mut net, [0])];
    net.run(5);
    net.restart(0);
    let promise =
        crate::Promise { slots: 500, time: Duration::from_secs(600), ..Default::default() };
    for root in roots {
        let keys = net.nodes[0].disk.roots[&root].1.keys();
        let claims = keys.map(|&key| (key, promise, Duration::ZERO)).collect();
        net.input(0, Input::Disk(DiskNews::Promised(root, claims)));
    }
    net.advance(450);
    net.run(700);
    assert!(roots.iter().all(|&root| net.hold([0], root)));
    assert_eq!(named_slot(&net, 0, roots[0]), Some(1));
    net.advance(60);
    assert!(net.run_until(700, is_empty));
}

#[test]
fn a_start_that_counts_only_slots_keeps_a_block_for_the_time_that_it_was_promised() {
    let settings: [fn(&mut Config); 3] = [
        only_slots_count,
        |config| config.retained_slots = Some(config.calendar().retained()),
        |config| config.retained_slots = Some(config.calendar().retained() + 20),
    ];
    for configure in settings {
        let mut net = Net::new(1, 0, by_default);
        let (root, promise) = (published(&mut net, [0]), net.custodian(0).promise());
        while net.slot < promise.slots + 50 {
            net.advance(10);
            published(&mut net, [0]);
        }
        net.configure = configure;
        net.stop(0);
        net.start_untold(0);
        let keys = net.nodes[0].disk.roots[&root].1.keys();
        let claims = keys.map(|&key| (key, promise, Duration::ZERO)).collect();
        net.input(0, Input::Disk(DiskNews::Promised(root, claims)));
        net.advance(1);
        net.run(595);
        assert!(net.hold([0], root));
        assert!(net.run_until(700, |net| !net.hold([0], root)));
    }
}

#[test]
fn a_slot_that_an_earlier_process_has_deleted_is_not_expired_once_its_block_is_back() {
    let mut net = Net::new(4, 0, |config| config.retained_slots = Some(5000));
    let root = published(&mut net, 0..4);
    net.advance(150);
    net.wipe(3);
    net.input(3, Input::Disk(DiskNews::DeletedBefore(40)));
    net.wait_until_ready(3);
    assert!(net.hold([3], root));
    let (custody, members) = net.nodes[3].process.as_ref().unwrap();
    let is_expired = |slot| custody.is_slot_expired(net.now, members, slot);
    assert_eq!([0, 1].map(is_expired), [true, false]);
}

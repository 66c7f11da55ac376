//! What custody promises, tested on whole networks.

mod drains;
mod events;
mod expiry;
mod faults;
mod lists;
mod model;
mod pins;
mod proposers;
mod remains;
mod rig;
mod seams;
mod sets;
mod standbys;
mod terms;
mod upgrades;

use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swell_codec::Root;
use swell_types::seam::Report;
use swell_types::{Config, Epoch, Event, Listed, PeerId, PinRecord, Term};

use self::rig::Net;
use crate::SupplyError;

/// Blocks are kept for 100 slots and for ten minutes.
fn by_default(_: &mut Config) {}

fn only_slots_count(config: &mut Config) {
    config.retained_slots = Some(100);
}

/// A network whose sets will have these stakes, once [`Net::replace_sets`] has made them.
fn with_stakes(stakes: &[u64]) -> Net {
    let mut net = Net::new(stakes.len(), 0, by_default);
    let mut validators = net.epoch.roster().validators().to_vec();
    validators.iter_mut().zip(stakes).for_each(|(validator, &stake)| validator.stake = stake);
    let roster = swell_types::Roster::new(validators).unwrap();
    net.epoch = Arc::new(Epoch::first(0, roster, [1; 32], Arc::new(Listed(vec![0]))));
    net
}

fn published(net: &mut Net, to: impl IntoIterator<Item = usize>) -> Root {
    let root = net.block(100);
    net.publish(root, to);
    root
}

fn supplied(net: &mut Net, at: impl IntoIterator<Item = usize>) -> Root {
    let root = net.block(100);
    at.into_iter().for_each(|node| net.supply(node, root).unwrap());
    root
}

fn available(net: &Net, node: usize) -> usize {
    net.nodes[node].events.iter().filter(|event| matches!(event, Event::Available(..))).count()
}

fn is_empty(net: &Net) -> bool {
    net.nodes.iter().all(|node| node.disk.roots.is_empty() && node.disk.pins.is_empty())
}

#[test]
fn a_ready_node_has_its_pins_back_however_it_lost_them() {
    let losses: [fn(&mut Net, usize); 2] = [Net::wipe, Net::delete_directory];
    for (count, hidden) in [(2, 1), (4, 0), (16, 0), (16, 3), (140, 0)] {
        let mut net = Net::new(count, hidden, by_default);
        let (owner, other) = (count - 1, count / 2 - 1);
        for lose in losses {
            let roots = Vec::from_iter((0..20).map(|_| supplied(&mut net, [other, owner])));
            for node in [owner, other] {
                lose(&mut net, node);
                net.wait_until_ready(node);
                assert!(
                    roots.iter().all(|&root| net.hold([node], root)),
                    "{node} of {count}, {hidden} hidden: {:?}",
                    net.custodian(node).status()
                );
            }
        }
    }
}

#[test]
fn a_quick_roll_keeps_the_records_of_many_pins_and_of_fetched_blocks() {
    let mut net = Net::new(2, 0, by_default);
    let mut roots = Vec::from_iter((0..399).map(|_| supplied(&mut net, [0, 1])));
    roots.push(supplied(&mut net, [1]));
    net.input(0, crate::Input::Fetch(roots[399], swell_types::Time::NEVER));
    net.run(1);
    for node in [0, 1, 0, 1] {
        net.wipe(node);
        net.wait_until_ready(node);
        assert!(roots.iter().all(|&root| net.hold([node], root)));
    }
}

#[test]
fn an_outage_at_any_moment_of_repair_only_delays_readiness() {
    for quarters in 0..4 {
        let mut net = Net::new(16, 0, by_default);
        let roots = Vec::from_iter((1..16).map(|other| supplied(&mut net, [other, 0])));
        net.wipe(0);
        (0..quarters).for_each(|_| net.tick());
        net.nodes[0].is_cut_off = true;
        net.run(120);
        net.nodes[0].is_cut_off = false;
        net.wait_until_ready(0);
        assert!(roots.iter().all(|&root| net.hold([0], root)), "cut after {quarters} ticks");
    }
}

#[test]
fn keepers_get_records_again_and_an_old_backup_gets_its_later_pins() {
    let mut net = Net::new(4, 0, only_slots_count);
    let renewed = supplied(&mut net, [0]);
    net.run(5);
    let backup = net.nodes[0].disk.clone();
    net.advance(80);
    net.supply(0, renewed).unwrap();
    let new = supplied(&mut net, [0, 1]);
    for keeper in 1..4 {
        net.wipe(keeper);
        net.wait_until_ready(keeper);
    }
    net.run(1);
    (0..4).for_each(|node| net.stop(node));
    net.nodes[0].disk = backup;
    (0..4).for_each(|node| net.start(node));
    net.wait_until_ready(0);
    net.advance(99);
    net.run(700);
    assert!(net.hold([0], renewed) && net.hold([0], new));
}

#[test]
fn an_emptied_node_among_many_needs_few_links() {
    let mut net = Net::new(400, 0, by_default);
    let root = published(&mut net, 0..400);
    net.advance(10);
    net.wipe(7);
    let mut peers = std::collections::BTreeSet::new();
    for _ in 0..40 {
        net.tick();
        peers.extend(net.linked(7));
    }
    assert!(!net.custodian(7).status().refilling && net.nodes[7].disk.roots.contains_key(&root));
    // Its lane-mates, one in sixteen, are linked in any case.
    let lane = |node: usize| net.epoch.lanes().lane_of(PeerId(node as u32));
    peers.retain(|&peer| lane(peer) != lane(7));
    assert!(peers.len() <= 75, "{} links", peers.len());
}

#[test]
fn many_pins_are_found_at_as_many_strangers() {
    let mut net = Net::new(400, 0, by_default);
    let roots = Vec::from_iter((1..400).map(|other| supplied(&mut net, [other, 0])));
    let lost = supplied(&mut net, [0]);
    net.run(1);
    net.wipe(0);
    net.wait_until_ready(0);
    assert!(roots.iter().all(|&root| net.hold([0], root)));
    assert_eq!(net.custodian(0).unobtainable(), [lost]);
}

#[test]
fn a_live_node_gets_a_verdict_on_missed_blocks_and_finds_a_second_header() {
    let mut net = Net::new(16, 0, by_default);
    let roots = [published(&mut net, 0..8), published(&mut net, 8..15)];
    assert!(net.run_until(30, |net| (0..16).all(|node| available(net, node) == 2)));
    for node in &net.nodes {
        assert!(node.events.iter().any(|event| matches!(event, Event::Equivocation(_))));
        assert!(roots.iter().all(|&root| node.receipts.iter().any(|block| block.root == root)));
    }
}

#[test]
fn rolls_keep_what_a_fast_chain_has_outrun_and_do_not_renew_it() {
    let mut net = Net::new(4, 0, by_default);
    let roots = [published(&mut net, 0..4), supplied(&mut net, [1, 2])];
    net.run(5);
    for turn in 0..48 {
        net.advance(120);
        net.wipe(turn % 4);
        net.run(30);
        assert!(turn > 17 || roots.iter().all(|&root| net.hold([1], root)), "in turn {turn}");
    }
    assert!(is_empty(&net));
}

#[test]
fn a_claim_needs_both_its_slots_and_its_time_to_end() {
    for is_time_first in [false, true] {
        let mut net = Net::new(4, 0, by_default);
        let roots = [published(&mut net, 0..4), supplied(&mut net, [1])];
        net.run(5);
        net.advance(if is_time_first { 100 } else { 500 });
        net.run(if is_time_first { 1500 } else { 590 });
        assert!(roots.iter().all(|&root| net.hold([1], root)));
        net.advance(5);
        assert!(net.run_until(80, is_empty));
    }
}

#[test]
fn a_replay_and_a_cut_use_up_no_pin() {
    let mut net = Net::new(4, 0, only_slots_count);
    net.advance(1000);
    net.slot = 1;
    (0..3).for_each(|node| net.restart(node));
    net.nodes[3].is_cut_off = true;
    net.wipe(3);
    let root = supplied(&mut net, [3]);
    for slots in [500, 599] {
        net.run(700);
        net.advance(slots);
        net.run(700);
        assert!(net.hold([3], root));
        net.nodes[3].is_cut_off = false;
    }
    net.advance(10);
    assert!(net.run_until(80, is_empty));
}

#[test]
fn a_roll_keeps_the_newest_block_while_all_replay() {
    let mut net = Net::new(4, 0, only_slots_count);
    net.advance(1000);
    let root = published(&mut net, 0..4);
    net.slot = 1;
    (0..4).for_each(|node| net.restart(node));
    for node in 0..4 {
        net.wipe(node);
        net.wait_until_ready(node);
        assert!(net.hold([node], root));
    }
}

#[test]
fn a_false_jump_deletes_nothing_until_it_has_stood_and_does_not_keep_later_pins() {
    let mut net = Net::new(1, 0, only_slots_count);
    let root = published(&mut net, [0]);
    net.run(700);
    net.slot = 1_000_000;
    net.tell(0, net.slot);
    net.run(500);
    net.slot += 1;
    net.restart(0);
    net.run(500);
    assert!(net.hold([0], root));

    net.slot = 2;
    net.restart(0);
    supplied(&mut net, [0]);
    for _ in 0..110 {
        net.advance(1);
        published(&mut net, [0]);
        net.run(1);
    }
    net.advance(110);
    assert!(net.run_until(700, is_empty));
}

#[test]
fn keepers_forget_the_record_of_a_pin_that_took_a_false_slot() {
    let mut net = Net::new(4, 0, only_slots_count);
    net.tell(1, 1_000_000);
    supplied(&mut net, [1]);
    net.run(5);
    net.wipe(1);
    for _ in 0..110 {
        net.advance(1);
        published(&mut net, 0..4);
        net.run(1);
    }
    net.advance(220);
    assert!(net.run_until(700, is_empty));
}

#[test]
fn nothing_expires_after_the_last_slot_of_the_last_set() {
    let mut net = Net::new(4, 0, only_slots_count);
    let (roster, schedule) = (net.epoch.roster().clone(), Arc::new(Listed(vec![0])));
    net.sets = vec![Epoch::first(0, roster, [1; 32], schedule).ending_with(100).into()];
    (0..4).for_each(|node| net.restart(node));
    let roots = [published(&mut net, 0..4), supplied(&mut net, [1])];
    net.run(5);
    net.advance(300);
    net.run(700);
    net.restart(1);
    net.run(700);
    assert!(roots.iter().all(|&root| net.hold([1], root)));
}

#[test]
fn a_process_that_takes_over_is_not_ready_without_what_its_twin_has_confirmed() {
    let mut net = Net::new(4, 0, by_default);
    let mut spare = net.nodes[1].clone();
    net.wipe(1);
    let roots = [published(&mut net, 0..4), supplied(&mut net, [1, 2])];
    net.run(5);
    net.stop(1);
    std::mem::swap(&mut net.nodes[1], &mut spare);
    (0..4).for_each(|peer| net.report(1, Report::LinkDown(PeerId(peer))));
    net.call(1, |custody, now, members| custody.on_twin(now, members));
    net.wait_until_ready(1);
    assert!(roots.iter().all(|&root| net.hold([1], root)));
}

#[test]
fn a_process_that_was_paused_or_cut_off_gets_what_its_stand_in_has_confirmed() {
    for is_paused in [true, false] {
        let mut net = Net::new(4, 0, by_default);
        net.nodes[1].is_cut_off = !is_paused;
        net.run(3);
        let mut first = net.nodes[1].clone();
        (net.nodes[1].is_cut_off, first.is_cut_off) = (false, false);
        net.wipe(1);
        let roots = [published(&mut net, 0..4), supplied(&mut net, [1, 2])];
        net.run(5);
        net.stop(1);
        net.nodes[1] = first;
        net.tick();
        net.wait_until_ready(1);
        assert!(roots.iter().all(|&root| net.hold([1], root)));
    }
}

#[test]
fn a_get_does_not_renew_a_block_that_has_expired_during_its_save() {
    let mut net = Net::new(1, 0, only_slots_count);
    net.nodes[0].stalled_jobs = Some(Vec::new());
    let root = published(&mut net, [0]);
    net.advance(120);
    net.input(0, crate::Input::Fetch(root, net.now));
    net.release(0);
    assert!(net.run_until(5, is_empty));
}

#[test]
fn a_get_just_after_another_does_not_inherit_its_progress() {
    let mut net = Net::new(4, 0, only_slots_count);
    let root = published(&mut net, 0..4);
    net.advance(99);
    net.run(5);
    net.input(1, crate::Input::Fetch(root, net.now));
    let progress = swell_types::seam::Progress { checked: 0, offered: 99, is_queued: true };
    net.report(1, Report::Progress(root, progress));
    net.report(1, net.verdict(root));
    net.advance(21);
    net.input(1, crate::Input::Fetch(root, net.now));
    net.input(1, crate::Input::Asked(root, Some(1)));
    let (custody, members) = net.nodes[1].process.as_ref().unwrap();
    let absence = custody.absence(net.now, members, root, Some(1));
    assert_eq!(absence, swell_types::Absence::Expired);
}

#[test]
fn a_pin_is_listed_with_a_slot_while_a_full_disk_refuses_its_new_one() {
    let mut net = Net::new(4, 0, by_default);
    let root = supplied(&mut net, [1]);
    net.nodes[1].disk.is_full = true;
    net.run(5);
    let (custody, members) = net.nodes[1].process.as_ref().unwrap();
    let listing = custody.custodian().listing(net.now, root, custody.view(), members);
    assert_eq!(listing.unwrap().slot, Some(1));
}

#[test]
fn readiness_stops_waiting_for_a_withheld_block_and_repair_goes_on() {
    let mut net = Net::new(4, 0, by_default);
    net.nodes[0].withholds = true;
    let (junk, honest) = (published(&mut net, [0]), published(&mut net, 0..4));
    net.advance(10);
    net.wipe(1);
    assert!(net.run_until(65, |net| !net.custodian(1).status().refilling));
    assert!(net.hold([1], honest) && net.custodian(1).unobtainable() == [junk]);
    assert!(!net.run_until(200, |net| net.custodian(1).status().refilling));
    net.nodes[0].withholds = false;
    assert!(net.run_until(40, |net| net.hold([1], junk)));
}

#[test]
fn readiness_waits_for_a_slow_holder_as_long_as_it_delivers() {
    let mut net = Net::new(4, 0, by_default);
    let roots = Vec::from_iter((0..12).map(|_| supplied(&mut net, [0, 1])));
    net.nodes[0].withholds = true;
    net.wipe(1);
    for root in roots {
        assert!(!net.run_until(30, |net| !net.custodian(1).status().refilling));
        net.nodes[0].serves.insert(root);
    }
    net.wait_until_ready(1);
    assert_eq!(net.nodes[1].disk.roots.len(), 12);
}

#[test]
fn a_restored_disk_is_not_ready_without_newer_blocks_that_all_others_hold() {
    let mut net = Net::new(4, 0, |config| config.has_run = true);
    let backup = net.nodes[1].disk.clone();
    let roots = [(); 4].map(|()| {
        net.advance(5);
        published(&mut net, 0..4)
    });
    net.run(1);
    net.advance(10);
    [0, 2, 3].into_iter().for_each(|node| net.nodes[node].withholds = true);
    net.restart_with(1, backup);
    for root in roots {
        assert!(!net.run_until(20, |net| !net.custodian(1).status().refilling));
        net.nodes[0].serves.insert(root);
    }
    net.wait_until_ready(1);
    assert_eq!(net.nodes[1].disk.roots.len(), 4);
}

#[test]
fn only_an_intact_disk_is_ready_before_it_has_the_blocks_of_its_downtime() {
    for is_intact in [true, false] {
        let mut net = Net::new(4, 0, |config| config.has_run = true);
        let backup = net.nodes[1].disk.clone();
        net.advance(10);
        net.run(1);
        net.stop(1);
        net.advance(10);
        let root = published(&mut net, [0, 2, 3]);
        net.advance(10);
        [0, 2, 3].into_iter().for_each(|node| net.nodes[node].withholds = true);
        net.restart_with(1, if is_intact { net.nodes[1].disk.clone() } else { backup });
        assert_eq!(net.run_until(30, |net| !net.custodian(1).status().refilling), is_intact);
        net.nodes[0].serves.insert(root);
        assert!(net.run_until(5, |net| net.hold([1], root)));
    }
}

#[test]
fn readiness_waits_for_a_busy_holder_that_offers_one_block_at_a_time() {
    let mut net = Net::new(4, 0, by_default);
    let roots = Vec::from_iter((0..12).map(|_| supplied(&mut net, [0, 1])));
    (net.nodes[0].withholds, net.nodes[0].is_busy) = (true, true);
    net.wipe(1);
    for root in roots {
        net.run(8);
        assert!(net.custodian(1).status().refilling && net.custodian(1).unobtainable().is_empty());
        net.nodes[0].serves.insert(root);
    }
    net.wait_until_ready(1);
}

#[test]
fn one_liar_cannot_have_a_block_kept() {
    let mut net = Net::new(7, 0, by_default);
    net.nodes[0].is_cut_off = true;
    net.run(1);
    let (expired, unpinned) = (published(&mut net, [0]), supplied(&mut net, [0]));
    net.advance(200);
    let term = Term { slot: Some(net.slot), left_ms: 60_000 };
    let forged = PinRecord { commitment: net.commitment(unpinned), tag: [0; 16], term };
    let victim = net.config(1).key.public();
    net.nodes[0].disk.pins.push((victim, forged));
    net.nodes[0].is_cut_off = false;
    net.restart(0);
    net.wipe(1);
    net.run(60);
    assert!(net.hold([0], expired) && net.nodes[1].disk.roots.is_empty());
}

#[test]
fn a_full_disk_signs_nothing_and_says_available_only_of_blocks_that_are_safe() {
    for do_others_hold in [false, true] {
        let mut net = Net::new(4, 0, |config| config.max_block_bytes = 1_000_000);
        net.nodes[1].disk.is_full = true;
        net.nodes[1].is_cut_off = !do_others_hold;
        net.run(1);
        let roots = Vec::from_iter((0..12).map(|_| net.block(1_000_000)));
        for &root in &roots {
            net.advance(1);
            net.publish(root, [0, 2, 3, 1]);
        }
        net.run(3);
        let said = available(&net, 1);
        assert!(net.nodes[1].receipts.is_empty() && (said == 12) == do_others_hold, "{said}");
        assert_eq!(net.supply(1, roots[0]), Err(SupplyError::NotSaved));
        net.nodes[1].disk.is_full = false;
        assert!(net.run_until(10, |net| roots[..said].iter().all(|&root| net.hold([1], root))));
    }
}

#[test]
fn the_room_for_supplies_is_bounded_and_a_live_block_needs_none() {
    let mut net = Net::new(1, 0, by_default);
    let roots = Vec::from_iter((0..400).map(|_| supplied(&mut net, [0])));
    let (extra, live) = (net.block(100), published(&mut net, [0]));
    assert_eq!(net.supply(0, extra), Err(SupplyError::NoRoom));
    assert_eq!((net.supply(0, roots[0]), net.supply(0, live)), (Ok(()), Ok(())));
}

#[test]
fn random_faults_lose_nothing_and_the_disks_empty() {
    for seed in 0..12 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let count = rng.random_range(3..14);
        let configure = [by_default, only_slots_count][seed as usize % 2];
        let mut net = Net::new(count, rng.random_range(0..=1), configure);
        let (mut roots, mut backups) = (Vec::new(), vec![rig::Disk::default(); count]);
        for step in 0..60 {
            let node = rng.random_range(0..count);
            match rng.random_range(0..9) {
                0 => roots.push(published(&mut net, 0..count)),
                1 | 2 => roots.push(supplied(&mut net, [node, (node + count / 2) % count])),
                3 => net.wipe(node),
                4 => net.delete_directory(node),
                5 => net.restart(node),
                6 => backups[node] = net.nodes[node].disk.clone(),
                7 => net.restart_with(node, backups[node].clone()),
                _ => net.run(5),
            }
            net.nodes[node].is_cut_off = rng.random_bool(0.3);
            net.run(rng.random_range(0..3) * 10);
            net.nodes[node].is_cut_off = false;
            net.advance(1);
            net.wait_until_ready(node);
            assert!(roots.iter().all(|&root| net.hold(0..count, root)), "seed {seed}, step {step}");
        }
        net.run(10);
        net.advance(110);
        assert!(net.run_until(700, is_empty), "seed {seed}");
    }
}

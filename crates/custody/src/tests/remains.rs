//! Cases at the edges of the rules for copies, drains and expiry.

use std::time::Duration;

use swell_types::seam::{Command, Link, Links};
use swell_types::wire::Spare;
use swell_types::{FollowerId, Membership, Roster, SecretKey, Slot, Told};

use super::expiry::{named_and_published, restart_in, without_schedule};
use super::*;
use crate::{Custody, DiskNews, Input, Output};

#[test]
fn replaced_disks_keep_a_block_whose_header_too_few_vouch_for() {
    let mut net = Net::new(3, 0, by_default);
    let mut validators = net.epoch.roster().validators().to_vec();
    validators.iter_mut().zip([30, 45, 25]).for_each(|(it, stake)| it.stake = stake);
    let set = Epoch::first(0, Roster::new(validators).unwrap(), [1; 32], Arc::new(Told));
    restart_in(&mut net, set);
    net.stop(2);
    let root = named_and_published(&mut net, 0..2);
    net.advance(12);
    for node in [1, 0, 1, 0] {
        net.wipe(node);
        net.wait_until_ready(node);
        assert!(net.hold([node], root), "node {node}");
    }
}

#[test]
fn a_debt_is_open_again_once_its_confirmers_disks_have_died() {
    let mut net = Net::new(4, 0, by_default);
    let roots = Vec::from_iter((0..30).map(|_| supplied(&mut net, [0])));
    net.input(0, Input::Drain(true));
    assert!(net.run_until(60, |net| net.custodian(0).is_safe_to_wipe()));
    for node in 1..4 {
        net.nodes[node].stalled_jobs = Some(Vec::new());
        net.delete_directory(node);
    }
    net.run(1);
    assert_eq!(net.custodian(0).to_hand_over().len(), roots.len());
    assert!(!net.run_until(20, |net| net.custodian(0).is_safe_to_wipe()));
    (1..4).for_each(|node| net.release(node));
    assert!(net.run_until(60, |net| net.custodian(0).is_safe_to_wipe()));
    assert!(roots.iter().all(|&root| net.hold(1..4, root)));
}

#[test]
fn a_header_over_the_limit_withholds_only_a_past_slots_list_and_only_until_lists_are_read() {
    let mut net = Net::new(4, 0, |config| {
        let key = SecretKey::from_bytes(blake3::hash(&0_usize.to_le_bytes()).into());
        config.max_block_bytes = if config.key.public() == key.public() { 9000 } else { 1000 };
    });
    let lag = |net: &Net| {
        let (custody, members) = net.nodes[3].process.as_ref().unwrap();
        custody.knows_headers(net.now, members, 1).err()
    };
    net.run(5);
    let root = net.block(5000);
    net.publish(root, [0]);
    let is_unjudged = |net: &Net| net.header(3, root).is_err();
    assert!(net.run_until(30, is_unjudged));
    assert_eq!(lag(&net), None, "the current slot's list is withheld");
    net.advance(1);
    assert_eq!(lag(&net), Some(crate::Lag::Unjudged));
    assert!(net.run_until(3, |net| lag(net).is_none()));
    assert!(!net.run_until(200, |net| lag(net).is_some()));
}

fn is_expired(net: &Net, node: usize, slot: Slot) -> bool {
    let (custody, members) = net.nodes[node].process.as_ref().unwrap();
    custody.is_slot_expired(net.now, members, slot)
}

#[test]
fn a_slot_that_expired_while_a_node_was_away_is_expired_there_too() {
    let mut net = Net::new(4, 0, by_default);
    let root = published(&mut net, 0..4);
    net.stop(3);
    net.advance(120);
    net.run(700);
    net.start(3);
    net.wait_until_ready(3);
    assert!(is_expired(&net, 0, 1) && net.hold([3], root));
    assert!(is_expired(&net, 3, 1));
}

#[test]
fn a_deleted_slot_is_expired_at_a_sole_validator_that_has_not_been_told_a_slot() {
    let mut net = Net::new(1, 0, only_slots_count);
    published(&mut net, [0]);
    net.advance(200);
    assert!(net.run_until(5, is_empty));
    net.stop(0);
    net.start_untold(0);
    net.input(0, Input::Disk(DiskNews::DeletedBefore(2)));
    net.run(6);
    assert!(is_expired(&net, 0, 1) && !is_expired(&net, 0, 150));
    // The chain replays.
    net.tell(0, 1);
    assert!(!is_expired(&net, 0, 1));
}

#[test]
fn a_deleted_slot_stays_expired_while_all_replay() {
    let mut net = Net::new(4, 0, only_slots_count);
    net.advance(19);
    published(&mut net, 0..4);
    net.advance(180);
    assert!(net.run_until(700, is_empty));
    net.slot = 5;
    for node in 0..4 {
        net.restart(node);
        net.input(node, Input::Disk(DiskNews::DeletedBefore(21)));
    }
    net.wipe(3);
    net.run(30);
    net.advance(60);
    for node in 0..4 {
        assert!(is_expired(&net, node, 20) && !is_expired(&net, node, 21), "{node}");
    }
}

#[test]
fn a_get_does_not_call_a_cut_off_proposers_new_block_expired() {
    let mut net = Net::new(4, 0, only_slots_count);
    let root = published(&mut net, 0..4);
    net.advance(120);
    assert!(net.run_until(700, is_empty));
    net.cut(0);
    net.publish(root, [0]);
    let since = net.now;
    net.input(1, Input::Fetch(root, since + Duration::from_secs(12)));
    net.input(1, Input::Asked(root, None));
    net.run(5);
    let (custody, members) = net.nodes[1].process.as_ref().unwrap();
    let answers =
        [None, Some(net.slot), Some(1)].map(|it| custody.absence(net.now, members, root, it));
    use swell_types::Absence::{Expired, Missing};
    assert_eq!(answers, [Missing, Missing, Expired]);
}

#[test]
fn nodes_agree_on_what_was_deleted_before_a_raised_retention_and_new_disks_learn_it() {
    for wipes in [0, 4] {
        let mut net = Net::new(4, 0, |config| config.retained_slots = Some(1000));
        net.advance(300);
        for (node, slot) in [30, 60, 90, 120].into_iter().enumerate() {
            net.input(node, Input::Disk(DiskNews::DeletedBefore(slot)));
        }
        net.run(30);
        for node in 0..wipes {
            net.wipe(node);
            net.wait_until_ready(node);
        }
        net.run(30);
        for node in 0..4 {
            assert!(is_expired(&net, node, 89) && !is_expired(&net, node, 90), "{node}, {wipes}");
        }
    }
}

#[test]
fn a_standby_shares_its_upload_ceiling_among_its_peers() {
    const CEILING: usize = 250_000;
    let mut net = Net::new(4, 0, |config| config.max_up = Some(CEILING as f64));
    let root = net.block(1_000_000);
    net.supply(0, root).unwrap();
    let (block, mut sent) = (net.blocks[&root].clone(), [0; 4]);
    let (custody, members) = net.nodes[0].process.as_mut().unwrap();
    for tick in 1..=40 {
        let now = net.now + Duration::from_millis(250) * tick;
        custody.on_report(now, members, &Report::Tick(Default::default()));
        for peer in 1..4 {
            let want = Spare::Want { root, chunks: (0..block.commitment().layout().k()).into() };
            custody.handle(now, members, Input::Spare(PeerId(peer), Box::new(want)));
        }
        while let Some(output) = custody.poll_output() {
            if let Output::Disk(crate::DiskJob::Load(_, wanted)) = output {
                let pieces = wanted.iter().map(|index| block.chunk(index)).collect();
                custody.handle(now, members, Input::Disk(DiskNews::Loaded(root, Ok(pieces))));
            } else if let Output::Spare(Some(peer), message) = output
                && let Spare::Chunk { bytes, .. } = *message
            {
                sent[peer.index()] += bytes.len();
            }
        }
    }
    assert!(sent.iter().sum::<usize>() <= 10 * CEILING, "{sent:?}");
    assert!(sent[1..].iter().all(|&bytes| bytes >= 2 * CEILING), "{sent:?}");
}

#[test]
fn a_follower_accepts_an_unnamed_header_only_from_all_its_upstreams() {
    let mut net = without_schedule(4);
    let root = named_and_published(&mut net, 0..4);
    net.advance(12);
    let mut config = net.config(9);
    config.upstreams = vec![net.config(0).key.public(), net.config(1).key.public()];
    let mut members = Membership::new(net.now, &config, net.sets[0].clone(), 0);
    let mut follower = Custody::new(config, &members, net.now);
    members.begin_slot(net.now, net.slot);
    follower.on_chain(net.now, &members);
    let (id, mut links) = (FollowerId(0).connection(), Links::default());
    for peer in [PeerId(0), PeerId(1)] {
        links.all.push(Link { peer, is_live: true, is_contact: true, rtt: None, backlog: 0 });
        follower.on_report(net.now, &members, &Report::LinkUp(peer));
        let mut mail = vec![(peer, Report::LinkUp(id))];
        for _ in 0..120 {
            net.tick();
            for (to, report) in mail.drain(..) {
                let (mut upstream, its_members) = net.nodes[to.index()].process.clone().unwrap();
                upstream.on_report(net.now, &its_members, &report);
                while let Some(output) = upstream.poll_output() {
                    let report = match output {
                        Output::Live(Command::Send(at, it)) if at == id => Report::Message(to, it),
                        _ => continue,
                    };
                    follower.on_report(net.now, &members, &report);
                }
            }
            follower.on_report(net.now, &members, &net.verdict(root));
            follower.on_report(net.now, &members, &Report::Tick(links.clone()));
            while let Some(output) = follower.poll_output() {
                if let Output::Live(Command::Send(to, message)) = output {
                    mail.push((to, Report::Message(id, message)));
                } else if let Output::Disk(crate::DiskJob::Save(save)) = output {
                    follower.handle(
                        net.now,
                        &members,
                        Input::Disk(DiskNews::Saved(save.id, Ok(()))),
                    );
                }
            }
        }
        assert!(!follower.custodian().status().refilling, "{:?}", follower.view());
        assert_eq!(follower.custodian().facts(root, &members).header.is_some(), peer == PeerId(1));
    }
}

#[test]
fn deletions_beyond_a_leap_that_a_node_has_seen_expire_no_slot_before_it() {
    let mut net = Net::new(4, 0, only_slots_count);
    net.advance(1);
    net.run(5);
    net.stop(3);
    net.slot = 1_000_000;
    (0..3).for_each(|node| net.tell(node, net.slot));
    net.run(5);
    net.start(3);
    net.run(5);
    let leaps = Vec::from_iter(net.nodes.iter().map(|it| it.disk.leapt_to.is_some()));
    assert_eq!(leaps, [true, true, true, false]);

    net.slot = 50;
    for node in 0..4 {
        net.restart(node);
        net.input(node, Input::Disk(DiskNews::DeletedBefore(999_000)));
        if node < 3 {
            let leap = crate::Leap { to: 500_000, deleted_before: 2 };
            net.input(node, Input::Disk(DiskNews::Leapt(leap)));
        }
    }
    net.run(10);
    for (node, deleted_before) in [(0, 2), (3, 999_000)] {
        let (custody, members) = net.nodes[node].process.as_ref().unwrap();
        assert_eq!(custody.retained(net.now, members).deleted_before, deleted_before);
        assert_eq!(custody.is_slot_expired(net.now, members, 40), node == 3);
    }
}

use std::sync::Arc;
use std::time::Duration;

use swell_codec::Root;
use swell_custody::{DiskNews, Input};
use swell_types::seam::{Progress, Report};
use swell_types::wire::lookup::{Lookup, Reply};
use swell_types::{Absence, Certificate, Checked, Header, Receipt};

use crate::network::{Network, block, chain, key, validators};

fn root(number: usize) -> Root {
    block(number).commitment().root()
}

/// Four validators and a follower of the first. These nodes have deleted block 0.
fn deleted_at(nodes: &[usize]) -> Network {
    let mut net = Network::new(validators(4, 4), &[&[0]], |_, _| {});
    for &node in nodes {
        net.handle(node, Input::Disk(DiskNews::Tombstones(vec![root(0)])));
    }
    net.run(2.0);
    net
}

#[test]
fn a_lone_holder_is_found_among_links_among_strangers_and_behind_nat() {
    for (count, public, holder) in [(100, 100, 7), (150, 150, 7), (8, 3, 6), (150, 100, 120)] {
        let mut net = Network::new(validators(count, public), &[&[0], &[count]], |_, _| {});
        net.run(1.0);
        for (number, asker) in [count - 1, count + 1].into_iter().enumerate() {
            let root = net.supply(holder, &block(number));
            assert_eq!(net.get(asker, root, None, 12.0), Ok(()), "{asker} of {count}");
        }
    }
}

#[test]
fn no_stranger_is_dialled_for_a_block_in_a_backlog_until_it_stalls() {
    let mut net = Network::of(150);
    net.repairs = true;
    net.run(8.0);
    net.arriving = vec![root(0), root(1), root(2)];
    net.handle(0, Input::Fetch(root(0), net.now + Duration::from_secs(60)));
    let asked = |net: &Network| net.nodes.iter().filter(|it| it.wanted.contains(&root(0))).count();
    // It waits behind other blocks for 10 s, and then gains chunks for 10 s.
    for tick in 0..80u32 {
        let checked = tick.saturating_sub(40);
        let progress = Progress { checked, offered: checked, is_queued: tick < 40 };
        net.report(0, Report::Progress(root(0), progress));
        net.run(0.25);
    }
    assert!(asked(&net) < 100, "{} were asked", asked(&net));
    net.run(8.0);
    assert_eq!(asked(&net), 149);
}

#[test]
fn a_relay_that_does_nothing_is_replaced() {
    let mut net = Network::new(validators(8, 3), &[], |_, _| {});
    net.tamper = Box::new(|from, _, message| from > 1 || !matches!(message, Lookup::Find { .. }));
    let root = net.supply(6, &block(0));
    assert_eq!(net.get(7, root, None, 12.0), Ok(()));
}

#[test]
fn a_followers_backlog_comes_as_fast_as_its_upstreams_chain_is_asked() {
    let mut net = deleted_at(&[]);
    let blocks = Vec::from_iter((0..100).map(block));
    for block in &blocks {
        net.handle(4, Input::Fetch(block.commitment().root(), net.now + Duration::from_secs(60)));
    }
    for _ in 0..32 {
        net.run(0.25);
        let wanted = std::mem::take(&mut net.nodes[0].wanted);
        assert!(wanted.len() <= 4);
        for block in blocks.iter().filter(|it| wanted.contains(&it.commitment().root())) {
            net.supply(0, block);
        }
    }
    assert_eq!(net.nodes[4].answered.len(), 100);
}

#[test]
fn roots_that_nobody_has_hold_up_no_other() {
    let mut net = Network::of(20);
    for number in 1..=200 {
        net.handle(0, Input::Fetch(root(number), net.now + Duration::from_secs(100)));
    }
    net.run(30.0);
    net.supply(7, &block(0));
    assert_eq!(net.get(0, root(0), None, 2.0), Ok(()));
}

#[test]
fn a_search_ends_with_its_client_even_in_a_ring_of_followers() {
    let mut net = Network::new(validators(4, 4), &[&[0, 6], &[4], &[5]], |_, _| {});
    net.run(2.0);
    assert_eq!(net.get(6, root(0), None, 3.0), Err(Absence::Missing));
    net.run(90.0);
    net.nodes[1].wanted.clear();
    net.run(10.0);
    assert_eq!(net.nodes[1].wanted, []);
}

/// Has slot 1 expire everywhere.
fn outlive_first_slot(net: &mut Network) {
    net.advance(0..net.nodes.len(), 500);
    net.run(5.0);
}

#[test]
fn expired_takes_a_named_slot_whoever_has_deleted_the_block() {
    use Absence::{Expired, Missing};
    for deleted in [&[][..], &[0], &[4], &[1, 2], &[0, 1, 2, 3, 4]] {
        let mut net = deleted_at(deleted);
        outlive_first_slot(&mut net);
        for (slot, answer) in [(None, Missing), (Some(1), Expired), (Some(499), Missing)] {
            let answers = [0, 4].map(|at| net.get(at, root(0), slot, 1.5));
            assert_eq!(answers, [Err(answer); 2], "{deleted:?}, {slot:?}");
        }
    }
}

#[test]
fn peers_silence_neither_causes_nor_delays_expired() {
    let mut net = deleted_at(&[0, 1, 2, 3, 4]);
    outlive_first_slot(&mut net);
    net.tamper = Box::new(|from, _, _| !(2..4).contains(&from));
    for seconds in [0.25, 30.0] {
        for (slot, answer) in [(None, Absence::Missing), (Some(1), Absence::Expired)] {
            assert_eq!([0, 4].map(|at| net.get(at, root(0), slot, seconds)), [Err(answer); 2]);
        }
    }
}

#[test]
fn a_false_offer_holds_back_expired_for_12_s_at_most() {
    let mut net = deleted_at(&[0]);
    outlive_first_slot(&mut net);
    net.tamper = Box::new(|from, _, message| {
        if let (3, Lookup::Found { found }) = (from, message) {
            (found.reply, found.commitment) = (Reply::Have, Some(block(0).commitment()));
        }
        true
    });
    assert_eq!(net.get(0, root(0), Some(1), 11.0), Err(Absence::Missing));
    assert_eq!(net.get(0, root(0), Some(1), 2.0), Err(Absence::Expired));
}

#[test]
fn a_clock_that_has_leapt_alone_does_not_expire_what_peers_hold() {
    let mut net = Network::new(validators(4, 4), &[], |_, config| config.slots_follow_clock = true);
    net.run(1.0);
    net.advance(0..1, 5000);
    assert_eq!(net.get(0, root(0), Some(0), 0.0), Err(Absence::CatchingUp));
    net.advance(0..4, 5000);
    net.run(5.0);
    assert_eq!(net.get(0, root(0), Some(0), 0.0), Err(Absence::Expired));
}

#[test]
fn a_block_over_the_limit_takes_an_honest_holder_or_a_certificate() {
    for (holders, is_certified, is_taken) in [(1, false, false), (11, false, true), (1, true, true)]
    {
        let mut net = Network::new(validators(30, 30), &[], |node, config| {
            if node == 29 {
                config.max_block_bytes = 100;
            }
        });
        net.run(1.0);
        (0..holders).for_each(|holder| _ = net.supply(holder, &block(0)));
        if is_certified {
            let header = Header::sign(&chain(), &key(0), 0, block(0).commitment());
            let chunks = 0..header.commitment.layout().k();
            let sign =
                |node| Receipt::sign(&chain(), &key(node), header.id(), chunks.clone().into());
            net.nodes[0].members.name(0, key(0).public());
            net.report(0, Report::Header(Checked::header(header, &chain()).unwrap().into()));
            net.report(
                0,
                Report::Certified(Arc::new(Certificate::new(header, (1..12).map(sign).collect()))),
            );
        }
        assert_eq!(net.get(29, root(0), None, 5.0).is_ok(), is_taken, "{holders}, {is_certified}");
        let node = &net.nodes[29];
        let header = node.custody.custodian().facts(root(0), &node.members).header;
        assert_eq!(header.is_some(), is_certified, "its proposer was never named");
    }
}

#[test]
fn behind_nat_expired_takes_a_named_slot_too() {
    let mut net = Network::new(validators(15, 8), &[], |_, _| {});
    net.handle(14, Input::Disk(DiskNews::Tombstones(vec![root(0)])));
    outlive_first_slot(&mut net);
    for seconds in [0.25, 2.0, 2.25, 15.0] {
        assert_eq!(net.get(14, root(0), Some(1), seconds), Err(Absence::Expired));
        assert_eq!(net.get(14, root(0), None, seconds), Err(Absence::Missing));
    }
}

//! What a node learns from its peers' lists, and what it says until it has read them.

mod followers;
mod gaps;
mod unjudged;

use std::ops::Range;
use std::time::Duration;

use swell_types::Absence;
use swell_types::wire::Control;
use swell_types::wire::lookup::Lookup;
use swell_types::wire::repair::{Repair, Sequel};

use super::*;
use crate::Input;

fn is_ready(net: &Net, node: usize) -> bool {
    !net.custodian(node).status().refilling
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn a_wiped_node_gets_the_blocks_at_the_end_of_a_list_that_overfills_its_table() {
    let mut net = Net::new(2, 0, by_default);
    let empty = net.block(0);
    for _ in 0..66_000 {
        net.advance(1);
        net.publish(empty, [0]);
    }
    let last = published(&mut net, 0..2);
    net.advance(200);
    net.wipe(1);
    assert!(net.run_until(400, |net| is_ready(net, 1)));
    assert!(net.hold([1], last));
}

#[test]
fn small_blocks_take_little_of_the_room_for_those_that_one_peer_lists() {
    let mut net = Net::new(3, 0, by_default);
    net.stop(2);
    let roots = Vec::from_iter((0..1200).map(|_| {
        net.advance(1);
        published(&mut net, 0..2)
    }));
    net.advance(200);
    net.wipe(1);
    net.wait_until_ready(1);
    assert!(roots.iter().all(|&root| net.hold([1], root)));
}

#[test]
fn a_listed_block_for_which_there_is_no_room_is_named() {
    let mut net = Net::new(3, 0, |config| config.max_block_bytes = 100);
    net.stop(2);
    let mut roots = Vec::from_iter((0..1200).map(|_| {
        net.advance(1);
        published(&mut net, 0..2)
    }));
    net.advance(200);
    net.wipe(1);
    net.wait_until_ready(1);
    roots.retain(|&root| !net.hold([1], root));
    roots.sort();
    assert!(!roots.is_empty());
    assert_eq!(net.custodian(1).unobtainable(), roots);
}

/// A root that nobody has signed.
fn unknown() -> Root {
    Root::from_bytes([9; 32])
}

fn knows_headers(net: &Net, node: usize) -> bool {
    net.header(node, unknown()) == Ok(None)
}

fn split(net: &mut Net, side: Range<usize>) {
    net.far_side = side;
    net.end_links();
}

/// What a get says after a second.
fn absence(net: &mut Net, node: usize, root: Root, slot: Option<u64>) -> Absence {
    net.input(node, Input::Fetch(root, net.now + Duration::from_secs(2)));
    net.input(node, Input::Asked(root, slot));
    net.run(1);
    let (custody, members) = net.nodes[node].process.as_ref().unwrap();
    custody.absence(net.now, members, root, slot)
}

/// For 40 s, the nodes say that a header is missing only while they do not hold it. None calls its slot expired.
#[track_caller]
fn assert_says_what_it_has(net: &mut Net, nodes: Range<usize>, root: Root, slot: u64) {
    for _ in 0..160 {
        for node in nodes.clone() {
            let (custody, members) = net.nodes[node].process.as_ref().unwrap();
            let keeper = custody.custodian();
            let holds =
                keeper.facts(root, members).header.or(keeper.headers.candidates.latest(root));
            assert!(holds.is_none() || net.header(node, root) != Ok(None), "{node} omits it");
            assert!(!custody.is_slot_expired(net.now, members, slot), "{node} calls it expired");
            assert_ne!(custody.absence(net.now, members, root, Some(slot)), Absence::Expired);
        }
        net.tick();
    }
}

#[track_caller]
fn assert_soon_known(net: &mut Net, nodes: Range<usize>, root: Root) {
    let knows =
        |net: &Net, node| matches!(net.header(node, root), Ok(Some(_))) && knows_headers(net, node);
    let unsure = |net: &Net| nodes.clone().find(|&node| !knows(net, node));
    assert!(net.run_until(12, |net| unsure(net).is_none()), "refused by {:?}", unsure(net));
}

/// A block that every node has had and deleted.
fn expired(net: &mut Net) -> Root {
    let (slot, root) = (net.slot, published(net, 0..net.nodes.len()));
    for _ in 0..7 {
        net.advance(20);
        net.run(4);
    }
    let answers = [Some(slot), None].map(|it| absence(net, 1, root, it));
    assert_eq!(answers, [Absence::Expired, Absence::Missing]);
    net.run(2);
    root
}

fn short_slots(config: &mut Config) {
    (config.retained_slots, config.slot_duration) = (Some(100), Duration::from_millis(100));
}

#[test]
fn no_timeout_makes_a_node_ready_without_a_quorums_lists() {
    let mut net = Net::new(4, 0, by_default);
    let root = published(&mut net, 0..4);
    (0..4).for_each(|node| net.stop(node));
    (2..4).for_each(|node| net.wipe(node));
    assert!(!net.run_until(200, |net| is_ready(net, 3)));
    net.start(0);
    net.wait_until_ready(3);
    assert!(net.hold([3], root));
}

#[test]
fn a_slow_list_is_awaited_to_its_end() {
    let mut net = Net::new(2, 0, by_default);
    let empty = net.block(0);
    for _ in 0..2000 {
        net.advance(1);
        net.publish(empty, 0..2);
    }
    net.advance(1);
    let last = published(&mut net, 0..2);
    net.wipe(1);
    net.nodes[1].delayed_mail = Some(Vec::new());
    for tick in 0..1000 {
        net.tick();
        if tick % 4 == 0 {
            net.pass(0, 1);
        }
        assert!(!is_ready(&net, 1) || net.hold([1], last));
    }
    assert!(is_ready(&net, 1));
}

#[test]
fn a_list_ends_though_new_blocks_come_faster_than_it_is_read() {
    let mut net = Net::new(2, 0, by_default);
    net.restart(1);
    net.nodes[1].delayed_mail = Some(Vec::new());
    for _ in 0..40 {
        for _ in 0..40 {
            net.advance(1);
            published(&mut net, [0]);
        }
        net.tick();
        net.pass(0, 1);
    }
    assert!(knows_headers(&net, 1));
}

#[test]
fn a_node_that_is_behind_or_cut_off_gives_no_older_header() {
    for is_cut_off in [false, true] {
        let mut net = Net::new(4, 0, by_default);
        let root = published(&mut net, 0..4);
        split(&mut net, 3..4);
        net.slot = 39;
        (0..3).for_each(|node| net.tell(node, 39));
        net.publish(root, 0..3);
        split(&mut net, if is_cut_off { 3..4 } else { 0..0 });
        net.run(5);
        assert_eq!(net.header(3, root), Err(Absence::CatchingUp));
        split(&mut net, 0..0);
        net.tell(3, 39);
        net.run(3);
        assert_eq!(net.header(3, root).unwrap().unwrap().slot, 39);
    }
}

#[test]
fn a_short_pause_is_a_gap() {
    let mut net = Net::new(4, 0, by_default);
    net.pause(Duration::from_millis(1500));
    assert!(!knows_headers(&net, 3));
    net.run(1);
    assert!(knows_headers(&net, 3));
}

#[test]
fn two_nodes_that_restart_together_do_not_go_by_each_others_lists() {
    let mut net = Net::new(5, 0, by_default);
    (3..5).for_each(|node| net.stop(node));
    let root = published(&mut net, 0..3);
    net.tamper = |_, ends, message| {
        if let (0..3, Control::Repair { message }) = (ends.0, message) {
            *message = Repair::Check { root: unknown() };
        }
        ends
    };
    (3..5).for_each(|node| net.start(node));
    for _ in 0..200 {
        net.connect();
        assert_ne!(net.header(4, root), Ok(None));
        net.run_timers();
    }
}

#[test]
fn nodes_that_were_cut_off_together_are_not_ready_without_the_blocks_of_that_time() {
    let mut net = Net::new(7, 0, by_default);
    split(&mut net, 5..7);
    let root = published(&mut net, 0..5);
    net.run(15);
    (0..5).for_each(|node| net.nodes[node].withholds = true);
    split(&mut net, 0..0);
    net.connect();
    assert!(!net.run_until(5, |net| is_ready(net, 6)));
    (0..5).for_each(|node| net.nodes[node].withholds = false);
    net.wait_until_ready(6);
    assert!(net.hold([6], root));
}

#[test]
fn no_side_of_a_large_set_denies_a_block_that_the_other_could_certify() {
    for side in [100..140, 52..140] {
        let mut net = Net::new(140, 0, short_slots);
        let old = expired(&mut net);
        split(&mut net, side.clone());
        net.run(5);
        net.publish(old, 0..side.start);
        let new = published(&mut net, 0..side.start);
        for slot in [None, Some(net.slot)] {
            assert_eq!(absence(&mut net, 139, old, slot), Absence::Missing);
        }
        assert!(side.clone().all(|node| net.header(node, new).is_err()));
        split(&mut net, 0..0);
        assert!(net.run_until(15, |net| {
            assert!(side.clone().all(|node| net.header(node, new) != Ok(None)));
            side.clone().all(|node| net.header(node, new).is_ok())
        }));
    }
}

#[test]
fn a_wiped_node_of_a_large_set_asks_everybody_about_a_block_that_it_cannot_judge() {
    let mut net = Net::new(200, 64, by_default);
    let root = published(&mut net, 0..200);
    net.advance(200);
    (60..120).for_each(|node| net.stop(node));
    net.wipe(19);
    net.wait_until_ready(19);
    assert!(net.nodes[19].disk.roots.contains_key(&root));
}

#[test]
fn all_know_the_headers_after_a_restart_behind_nat_with_some_offline_and_a_liar() {
    for (count, hidden, offline) in [(9, 4, 2..4), (140, 40, 40..82)] {
        let mut net = Net::new(count, hidden, by_default);
        let root = published(&mut net, 0..count);
        net.tamper = |_, ends, message| {
            if let (1, Control::Repair { message: Repair::Page { sequel, .. } }) = (ends.0, message)
            {
                *sequel = Sequel::Unread;
            }
            ends
        };
        let up = (0..count).filter(|node| !offline.contains(node));
        (0..count).for_each(|node| net.stop(node));
        up.clone().for_each(|node| net.start(node));
        let is_done = |net: &Net, node| is_ready(net, node) && net.header(node, root).is_ok();
        assert!(net.run_until(60, |net| up.clone().all(|node| is_done(net, node))), "{count}");
    }
}

#[test]
fn leavers_that_hear_only_each_other_deny_no_header() {
    let mut net = Net::new(6, 0, by_default);
    net.replace_sets(&[(0, 0..6), (10, 0..4)], false);
    net.advance(20);
    net.run(5);
    assert!(knows_headers(&net, 5));
    split(&mut net, 4..6);
    assert!(!net.run_until(30, |net| knows_headers(net, 5)));
    split(&mut net, 0..0);
    assert!(net.run_until(5, |net| knows_headers(net, 5)));
}

#[test]
fn a_new_set_gets_the_last_ones_headers_once_a_cut_has_ended() {
    let mut net = Net::new(7, 0, by_default);
    net.replace_sets(&[(0, 0..7), (10, 5..7)], false);
    split(&mut net, 5..7);
    let root = published(&mut net, 0..5);
    net.run(5);
    net.advance(20);
    assert_says_what_it_has(&mut net, 6..7, root, 1);
    split(&mut net, 0..0);
    assert_soon_known(&mut net, 6..7, root);
}

#[test]
fn a_new_set_that_started_out_of_the_last_ones_reach_gets_its_headers() {
    let mut net = Net::new(6, 1, by_default);
    net.replace_sets(&[(0, 0..3), (10, 3..6)], false);
    (3..6).for_each(|node| net.stop(node));
    let root = published(&mut net, 0..3);
    net.advance(10);
    split(&mut net, 0..3);
    (3..6).for_each(|node| net.start(node));
    (3..6).for_each(|node| net.wait_until_ready(node));
    assert_says_what_it_has(&mut net, 3..6, root, 1);
    split(&mut net, 0..0);
    assert_soon_known(&mut net, 3..6, root);
}

#[test]
fn a_wiped_node_that_gets_its_set_late_waits_for_that_sets_blocks() {
    let mut net = Net::new(5, 0, by_default);
    net.replace_sets(&[(0, 0..4), (10, 0..5)], false);
    net.advance(20);
    let root = published(&mut net, 0..5);
    net.advance(10);
    let late = net.sets.pop().unwrap();
    net.wipe(4);
    net.run(3);
    (0..4).for_each(|node| net.nodes[node].withholds = true);
    net.call(4, |custody, now, members| {
        members.add_epoch(&late);
        custody.on_chain(now, members);
    });
    assert!(!net.run_until(10, |net| is_ready(net, 4)));
    (0..4).for_each(|node| net.nodes[node].withholds = false);
    net.wait_until_ready(4);
    assert!(net.hold([4], root));
}

#[test]
fn a_republished_block_is_not_expired_while_its_only_signer_in_reach_refills() {
    let mut net = Net::new(3, 0, short_slots);
    let root = expired(&mut net);
    net.cut(2);
    net.publish(root, 0..2);
    net.nodes[0].withholds = true;
    net.wipe(1);
    net.run(1);
    net.cut(0);
    // Its header would give the block away.
    net.tamper = |_, ends, message| {
        if let Control::Lookup { message: Lookup::Found { found } } = message {
            found.header = None;
        }
        ends
    };
    net.nodes[2].is_cut_off = false;
    net.run(5);
    for slot in [None, Some(net.slot)] {
        assert_ne!(absence(&mut net, 2, root, slot), Absence::Expired);
    }
}

#[test]
fn a_block_that_was_supplied_again_is_not_expired_while_its_holder_is_down() {
    for was_asker_down in [false, true] {
        let mut net = Net::new(4, 0, short_slots);
        let (root, other) = (expired(&mut net), expired(&mut net));
        split(&mut net, if was_asker_down { 1..2 } else { 0..0 });
        net.supply(3, root).unwrap();
        net.run(2);
        net.stop(3);
        split(&mut net, 0..0);
        net.run(5);
        for slot in [None, Some(net.slot)] {
            assert_eq!(absence(&mut net, 1, root, slot), Absence::Missing);
        }
        assert_eq!(absence(&mut net, 1, other, Some(141)), Absence::Expired);
    }
}

#[test]
fn a_recovering_node_tells_no_peer_that_it_lacks_a_block() {
    use swell_types::wire::lookup::{Find, Reply, Scope};
    let mut net = Net::new(4, 0, by_default);
    let reply = |net: &mut Net| {
        net.nodes[2].delayed_mail = Some(Vec::new());
        let find = Find { root: unknown(), stamp: 0, scope: Scope::Local };
        net.send(2, 3, Lookup::Find { find });
        net.nodes[2].delayed_mail.take().unwrap().into_iter().find_map(|(_, it)| match *it {
            Control::Lookup { message: Lookup::Found { found } } => Some(found.reply),
            _ => None,
        })
    };
    net.run(1);
    assert_eq!(reply(&mut net), Some(Reply::NotFound));
    split(&mut net, 2..4);
    net.input(3, Input::Outdated);
    net.run(30);
    assert_eq!(reply(&mut net), Some(Reply::Unsure));
    split(&mut net, 0..0);
    net.run(5);
    assert_eq!(reply(&mut net), Some(Reply::NotFound));
}

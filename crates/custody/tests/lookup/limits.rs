//! Answers at followers and under hostile load, and the limits that `docs/known-issues.md` lists.

use std::sync::Arc;
use std::time::Duration;

use swell_codec::Root;
use swell_custody::{DiskNews, Input};
use swell_types::seam::{Report, SearchBudget};
use swell_types::wire::lookup::{Find, Lookup, Reply, Scope};
use swell_types::{Absence, Checked, Header, PeerId};

use crate::network::{Network, block, chain, key, validators};

fn root(number: usize) -> Root {
    block(number).commitment().root()
}

fn header(number: usize, slot: u64) -> Header {
    Header::sign(&chain(), &key(0), slot, block(number).commitment())
}

/// Four validators and a follower of the first, which compare their lists.
fn with_follower() -> Network {
    let mut net = Network::new(validators(4, 4), &[&[0]], |_, _| {});
    net.repairs = true;
    net.run(5.0);
    net
}

fn header_at(net: &Network, at: usize, root: Root) -> Result<Option<Header>, Absence> {
    net.nodes[at].custody.header(net.now, &net.nodes[at].members, root, None).map_err(Absence::from)
}

#[test]
fn a_follower_learns_that_its_upstream_is_cut_off_while_the_chain_waits_in_its_first_slot() {
    let mut net = with_follower();
    assert_eq!(header_at(&net, 4, root(0)), Ok(None));
    net.stop(1..4);
    net.run(0.5);
    assert_eq!([0, 4].map(|at| header_at(&net, at, root(0))), [Err(Absence::CatchingUp); 2]);
}

#[test]
fn a_followers_backlog_does_not_delay_expired() {
    let mut net = with_follower();
    net.advance(0..5, 500);
    net.run(5.0);
    net.handle(4, Input::Disk(DiskNews::Tombstones(vec![root(0)])));
    for number in 1..100 {
        net.handle(4, Input::Fetch(root(number), net.now + Duration::from_secs(60)));
    }
    for _ in 0..8 {
        assert_eq!(net.get(4, root(0), Some(1), 2.0), Err(Absence::Expired));
    }
}

#[test]
fn a_follower_calls_an_old_block_expired_of_which_only_a_part_is_left() {
    let mut net = Network::new(validators(4, 4), &[&[0]], |_, it| it.retained_slots = None);
    let large = swell_codec::encode(vec![1; 100_000].into()).unwrap().commitment();
    net.tamper = Box::new(move |from, _, message| {
        if let (1..4, Lookup::Found { found }) = (from, message) {
            let header = Header::sign(&chain(), &key(0), 1, large);
            (found.reply, found.header) = (Reply::Part { chunks: 1 }, Some(header));
        }
        true
    });
    net.advance(0..5, 500);
    net.run(5.0);
    assert_eq!(
        net.get(4, large.root(), Some(1), 3.0),
        Err(Absence::Missing),
        "its time is not over"
    );
    net.run(600.0);
    assert_eq!(net.get(4, large.root(), Some(1), 3.0), Err(Absence::Expired));
}

#[test]
fn a_follower_does_not_call_a_block_expired_that_its_upstream_is_about_to_fetch() {
    let mut net = with_follower();
    net.advance(0..5, 500);
    net.run(5.0);
    // The holder offers the block, and has yet to send any of it.
    net.tamper = Box::new(|from, _, message| {
        if let (2, Lookup::Found { found }) = (from, message) {
            (found.reply, found.commitment) = (Reply::Have, Some(block(0).commitment()));
        }
        true
    });
    assert_eq!(net.get(4, root(0), Some(1), 2.0), Err(Absence::Missing));
}

#[test]
fn a_follower_keeps_the_blocks_of_rounds_whose_proposers_it_was_not_told() {
    let mut net = with_follower();
    net.nodes[0].members.name(0, key(0).public());
    net.report(0, Report::Header(Checked::header(header(0, 0), &chain()).unwrap().into()));
    net.supply(0, &block(0));
    net.run(10.0);
    let follower = &net.nodes[4];
    assert!(follower.custody.custodian().facts(root(0), &follower.members).readable > 0);
}

#[test]
fn an_upstream_fetches_a_backlog_that_takes_longer_than_an_offer_is_believed() {
    let mut net = with_follower();
    net.repairs = false;
    for number in 0..24 {
        net.supply(2, &block(number));
        net.handle(4, Input::Fetch(root(number), net.now + Duration::from_secs(600)));
    }
    let mut held = std::mem::take(&mut net.nodes[2].blocks);
    // The holder sends one block in every 2 s.
    for _ in 0..30 {
        net.run(2.0);
        let next = net.nodes[0].fetches.keys().find_map(|root| held.remove_entry(root));
        net.nodes[2].blocks.extend(next);
    }
    assert_eq!(net.nodes[4].answered.len(), 24);
}

#[test]
fn a_third_that_floods_the_relays_does_not_delay_a_search_behind_nat() {
    let mut net = Network::new(validators(100, 50), &[], |_, _| {});
    net.run(1.0);
    let wanted = net.supply(90, &block(0));
    net.handle(99, Input::Fetch(wanted, net.now + Duration::from_secs(12)));
    let mut made_up = (0u32..).map(|it| Root::from_bytes(blake3::hash(&it.to_le_bytes()).into()));
    for _ in 0..12 {
        for (relay, liar) in (0..50).flat_map(|relay| (50..83).map(move |liar| (relay, liar))) {
            let find = Find { root: made_up.next().unwrap(), stamp: 0, scope: Scope::BehindNat };
            net.report(
                relay,
                Report::Message(PeerId(liar), Box::new(Lookup::Find { find }.into())),
            );
        }
        net.run(1.0);
        if net.nodes[99].answered.contains(&wanted) {
            return;
        }
    }
    panic!("the block has not come in 12 s");
}

#[test]
#[should_panic(expected = "strangers hear of it too late")]
fn known_issue_n_fetch20_a_strangers_chain_hears_of_a_root_behind_many_that_do_not_exist() {
    let mut net = Network::of(130);
    net.run(1.0);
    for number in 0..=40 {
        net.handle(0, Input::Fetch(root(number), net.now + Duration::from_secs(60)));
    }
    net.run(12.0);
    let have_heard = net.nodes[1..].iter().all(|node| node.wanted.contains(&root(40)));
    assert!(have_heard, "strangers hear of it too late");
}

#[test]
#[should_panic(expected = "the holder is not dialled")]
fn known_issue_m2_a_slow_link_reaches_every_stranger_in_12_s() {
    let mut net = Network::of(220);
    net.dial_budget = 1;
    net.run(1.0);
    net.handle(0, Input::Fetch(root(0), net.now + Duration::from_secs(60)));
    net.run(12.0);
    assert!(net.nodes[1..].iter().all(|it| !it.wanted.is_empty()), "the holder is not dialled");
}

/// A node that has deleted block 0.
fn after_deletion(count: usize) -> Network {
    let mut net = Network::of(count);
    net.handle(0, Input::Disk(DiskNews::Tombstones(vec![root(0)])));
    net.run(4.0);
    net
}

#[test]
fn a_node_with_no_peers_left_calls_a_block_that_it_has_deleted_expired() {
    let mut net = after_deletion(4);
    net.advance(0..4, 500);
    net.run(5.0);
    net.stop(1..4);
    assert_eq!(net.get(0, root(0), Some(1), 30.0), Err(Absence::Expired));
}

#[test]
fn a_sole_validator_that_lacks_the_set_in_force_says_to_ask_again() {
    let mut net = after_deletion(1);
    net.advance_in(0..1, 6, 5);
    assert_eq!(net.get(0, root(0), None, 2.0), Err(Absence::CatchingUp));
}

#[test]
fn a_sole_validator_whose_set_has_no_last_slot_does_not_say_expired() {
    let answer = after_deletion(1).get(0, root(0), None, 2.0);
    assert_eq!(answer, Err(Absence::Missing));
}

#[test]
fn after_its_sets_last_slot_a_sole_validator_says_to_ask_again() {
    let mut net = after_deletion(1);
    let roster = net.nodes[0].members.current_epoch().roster().clone();
    let last =
        net.nodes[0].members.current_epoch().next(1, roster, [0; 32], Arc::new(swell_types::Told));
    net.nodes[0].members.add_epoch(&last.ending_with(5).into());
    net.advance(0..1, 6);
    assert_eq!(net.get(0, root(0), None, 2.0), Err(Absence::CatchingUp));
}

#[test]
fn a_block_over_the_limit_that_too_few_vouch_for_is_refused_and_not_called_missing() {
    // All have lowered the limit. Node 3's one link is to node 0, which holds the block or only relays the search.
    for holders in [0..3, 0..1, 1..2] {
        let mut net = Network::new(validators(4, 1), &[], |_, config| config.max_block_bytes = 100);
        // A new disk calls nothing missing until it has read its peers' lists, which node 0 must relay.
        net.repairs = true;
        net.run(10.0);
        net.repairs = false;
        holders.for_each(|holder| _ = net.supply(holder, &block(0)));
        let bytes = block(0).commitment().layout().block_bytes();
        assert_eq!(net.get(3, root(0), None, 12.0), Err(Absence::TooLarge(bytes)));
        assert_eq!(net.get(3, root(1), None, 2.0), Err(Absence::Missing));
    }
}

#[test]
fn a_node_that_lacks_the_set_in_force_is_not_ready_though_it_hears_nobody_who_has_it() {
    let mut net = Network::new(validators(10, 4), &[], |_, _| {});
    net.run(4.0);
    net.tamper = Box::new(|from, _, _| from < 4);
    net.give_set(4..10, 1);
    net.advance_in(0..10, 1, 1);
    net.run(30.0);
    assert!(!net.is_caught_up(0), "it stays ready");
}

#[test]
#[should_panic(expected = "half of the room is empty")]
fn known_issue_c7_blocks_that_peers_want_are_kept_until_the_room_is_full() {
    let mut net = Network::of(4);
    (1..=200).for_each(|number| _ = net.supply(0, &block(number)));
    assert_eq!(net.get(1, root(0), None, 1.0), Err(Absence::Missing));
    net.supply(0, &block(0));
    let kept = net.nodes[0].custody.custodian().facts(root(0), &net.nodes[0].members);
    assert!(kept.readable > 0, "half of the room is empty");
}

#[test]
fn a_root_that_peers_have_long_forgotten_is_expired_if_its_slot_is_named() {
    let mut net = Network::new(validators(4, 4), &[], |_, _| {});
    let later = (0..32_768u32).map(|it| Root::from_bytes(blake3::hash(&it.to_le_bytes()).into()));
    let deleted = Vec::from_iter([root(0)].into_iter().chain(later));
    (1..4).for_each(|at| net.handle(at, Input::Disk(DiskNews::Tombstones(deleted.clone()))));
    net.advance(0..4, 300);
    net.run(4.0);
    assert_eq!(net.get(0, root(0), None, 2.0), Err(Absence::Missing));
    assert_eq!(net.get(0, root(0), Some(1), 2.0), Err(Absence::Expired));
}

#[test]
fn a_search_keeps_to_a_tight_budget_and_still_reaches_every_validator() {
    let mut net = Network::of(140);
    net.search_budget =
        Some(SearchBudget { finds: 2, dials: 1, lists: 2, patience: Duration::ZERO });
    net.run(1.0);
    net.handle(0, Input::Fetch(root(0), net.now + Duration::from_secs(60)));
    let asked = |net: &Network| net.nodes.iter().filter(|it| !it.wanted.is_empty()).count();
    net.run(5.0);
    assert!((10..=42).contains(&asked(&net)), "{}", asked(&net));
    net.run(45.0);
    assert!(net.nodes[1..].iter().all(|it| !it.wanted.is_empty()), "{}", asked(&net));
}

//! Headers whose proposers a node was not told, and those of a set that it was not in.

use swell_types::wire::repair::Items;
use swell_types::{Checked, ProposersPerSlot, Roster, Told};

use super::super::expiry::{named_and_published, restart_in, without_schedule};
use super::*;
use crate::Lag;

/// Has the first nodes take a block. The others see its header, and are not told its proposer.
pub fn published_to_those_told(net: &mut Net, root: Root, told: usize) {
    let (slot, key) = (net.slot, net.config(0).key.public());
    (0..told).for_each(|node| net.call(node, |_, _, members| _ = members.name(slot, key)));
    net.publish(root, 0..told);
    let header = Checked::sign(&net.config(0), slot, net.commitment(root));
    (told..net.nodes.len()).for_each(|node| net.report(node, Report::Header(Box::new(header))));
}

/// Asks as a client does until there is an answer, and gives the header's slot.
fn first_answer(net: &mut Net, node: usize, root: Root) -> Option<u64> {
    for _ in 0..40 {
        if let Ok(header) = net.header(node, root) {
            return header.map(|header| header.slot);
        }
        net.input(node, Input::ReadLists);
        net.tick();
    }
    panic!("there is no answer");
}

fn header_in(net: &Net, node: usize, root: Root, slot: u64) -> Result<bool, Lag> {
    let (custody, members) = net.nodes[node].process.as_ref().unwrap();
    Ok(custody.header(net.now, members, root, Some(slot))?.is_some())
}

fn list_lag(net: &Net, node: usize, slot: u64) -> Option<Lag> {
    let (custody, members) = net.nodes[node].process.as_ref().unwrap();
    custody.knows_headers(net.now, members, slot).err()
}

fn name(net: &mut Net, node: usize, slot: u64, proposer: usize) {
    let key = net.config(proposer).key.public();
    net.call(node, |custody, now, members| {
        members.name(slot, key);
        custody.on_chain(now, members);
    });
}

#[test]
fn a_node_that_skips_a_round_does_not_deny_its_block() {
    for (count, told, slots) in [(4, 3, 1), (7, 4, 1), (7, 4, 3), (20, 19, 1), (140, 60, 3)] {
        let mut net = without_schedule(count);
        net.run(10);
        net.pause(Duration::from_millis(1));
        let root = net.block(100);
        published_to_those_told(&mut net, root, told);
        (0..slots).for_each(|_| net.advance(1));
        assert_eq!(first_answer(&mut net, count - 1, root), Some(1), "{told} of {count}");
    }
}

#[test]
fn in_a_large_set_those_that_skip_a_round_do_not_speak_for_their_links() {
    let mut net = without_schedule(140);
    let root = net.block(100);
    published_to_those_told(&mut net, root, 50);
    (0..6).for_each(|_| net.advance(1));
    net.tick();
    for node in 100..110 {
        assert_eq!(first_answer(&mut net, node, root), Some(1));
    }
}

#[test]
fn a_node_that_skips_a_round_soon_gives_the_later_header_of_its_bytes() {
    let mut net = without_schedule(7);
    let root = named_and_published(&mut net, 0..7);
    net.advance(1);
    net.tick();
    published_to_those_told(&mut net, root, 6);
    net.advance(1);
    assert_eq!(
        [1, 2, 3].map(|it| header_in(&net, 6, root, it)),
        [Ok(true), Err(Lag::Unjudged), Ok(false)]
    );
    assert!(net.run_until(4, |net| header_in(net, 6, root, 2) == Ok(true)));
    assert_eq!(first_answer(&mut net, 6, root), Some(2));
    assert_eq!(header_in(&net, 6, root, 1), Ok(true));
}

#[test]
fn a_header_that_too_few_list_is_unjudged_until_the_chain_names_a_proposer() {
    for (count, told) in [(4, 1), (7, 2), (140, 1)] {
        let mut net = without_schedule(count);
        let (root, last) = (net.block(100), count - 1);
        published_to_those_told(&mut net, root, told);
        assert_eq!(list_lag(&net, last, 1), None, "the current slot's list is withheld");
        (0..6).for_each(|_| net.advance(1));
        for _ in 0..20 {
            net.input(last, Input::ReadLists);
            net.tick();
            assert_eq!(header_in(&net, last, root, 1), Err(Lag::Unjudged));
            assert_eq!([1, 2].map(|it| list_lag(&net, last, it)), [Some(Lag::Unjudged), None]);
        }
        for (node, proposer, answer) in [(last, 0, Some(1)), (last - 1, 1, None)] {
            name(&mut net, node, 1, proposer);
            assert_eq!(net.header(node, root).map(|it| it.map(|it| it.slot)), Ok(answer));
            assert_eq!(list_lag(&net, node, 1), None);
        }
    }
}

#[test]
fn a_joiner_gives_the_old_sets_headers_and_fetches_none_of_its_blocks() {
    for (is_told, slots) in [(true, 20), (false, 150)] {
        let mut net = Net::new(5, 0, by_default);
        let all = net.epoch.roster().clone();
        let turns = || -> Arc<dyn swell_types::Schedule> {
            if is_told { Arc::new(Told) } else { Arc::new(Listed(vec![0])) }
        };
        let four = Roster::new(all.validators()[..4].to_vec()).unwrap();
        let first = Epoch::first(0, four, [1; 32], turns());
        let next = first.next(slots, all, [1; 32], turns());
        net.sets = vec![first.into(), next.into()];
        net.stop(4);
        (0..4).for_each(|node| net.restart(node));
        let root = named_and_published(&mut net, 0..4);
        net.advance(slots);
        net.start(4);
        net.wait_until_ready(4);
        net.run(5);
        assert_eq!(net.header(4, root).map(|it| it.map(|it| it.slot)), Ok(Some(1)));
        assert!(net.nodes[4].disk.roots.is_empty());
    }
}

#[test]
fn emptied_nodes_do_not_rule_out_a_header_that_the_last_signer_lists() {
    let mut net = without_schedule(5);
    let root = named_and_published(&mut net, 0..5);
    net.advance(12);
    (1..5).for_each(|node| net.wipe(node));
    assert!(!net.run_until(40, |net| net.header(4, root) == Ok(None)));
}

#[test]
fn restored_signers_do_not_rule_out_a_header_that_another_signer_lists() {
    for is_one_wiped in [true, false] {
        let mut net = without_schedule(7);
        named_and_published(&mut net, 0..7);
        net.run(5);
        let backups = [2, 3].map(|node| net.nodes[node].disk.clone());
        net.advance(1);
        // No list is read until the two signers are back.
        net.tamper = |_, ends, message| {
            if let Control::Repair { message: Repair::Compare { id, .. } } = message {
                *id = 0;
            }
            ends
        };
        let root = named_and_published(&mut net, 0..4);
        net.advance(6);
        net.restart_with(2, backups[0].clone());
        net.restart_with(3, if is_one_wiped { Default::default() } else { backups[1].clone() });
        net.tamper = |_, ends, _| ends;
        let denier = |net: &Net| (2..7).find(|&node| net.header(node, root) == Ok(None));
        assert!(!net.run_until(40, |net| denier(net).is_some()), "denied by {:?}", denier(&net));
    }
}

#[test]
fn a_block_over_the_limit_is_taken_as_soon_as_one_of_its_holders_is_read() {
    let mut net = Net::new(8, 0, by_default);
    net.configure = |config| config.max_block_bytes = 100;
    (4..8).for_each(|node| net.restart(node));
    net.run(20);
    let root = net.block(200);
    net.publish(root, 0..4);
    assert!(net.run_until(8, |net| (4..8).all(|node| net.hold([node], root))));
}

#[test]
fn restarts_do_not_withhold_a_header_whose_bytes_two_validators_have_seen_again() {
    let mut net = without_schedule(7);
    let root = named_and_published(&mut net, 0..7);
    net.advance(1);
    published_to_those_told(&mut net, root, 2);
    net.advance(6);
    (5..7).for_each(|node| net.restart(node));
    net.run(10);
    assert_eq!([2, 6].map(|node| first_answer(&mut net, node, root)), [Some(1); 2]);
}

/// A large set in which three in ten stay linked, and end no list.
fn with_silent_links() -> Net {
    let mut net = Net::new(140, 0, by_default);
    net.run(5);
    net.tamper = |_, ends, message| {
        if let (98.., Control::Repair { message: it @ Repair::Page { .. } }) = (ends.0, message) {
            *it = Repair::Located { id: 0, positions: Default::default() };
        }
        ends
    };
    net
}

#[test]
fn a_large_set_denies_a_header_within_a_second_beside_silent_links() {
    let mut net = with_silent_links();
    for node in 1..20 {
        let asked_at = net.now;
        assert_eq!(first_answer(&mut net, node, unknown()), None);
        assert!(net.now - asked_at <= Duration::from_secs(1), "it takes longer");
    }
}

#[test]
fn a_large_set_denies_a_header_while_three_in_ten_are_silent_or_down() {
    let mut net = with_silent_links();
    assert_eq!(first_answer(&mut net, 1, unknown()), None);
    (98..140).for_each(|node| net.stop(node));
    net.run(10);
    let asked_at = net.now;
    assert_eq!(first_answer(&mut net, 2, unknown()), None);
    assert!(net.now - asked_at <= Duration::from_secs(1));
}

#[test]
fn a_validator_that_relies_on_its_links_denies_a_header_while_some_are_down() {
    for (count, is_outside) in [(10, false), (10, true), (140, true)] {
        let mut net = Net::new(count, if is_outside { 0 } else { 5 }, by_default);
        if is_outside {
            net.replace_sets(&[(0, 0..count), (3, 0..count - 1)], false);
            net.advance(10);
        }
        (1..3).for_each(|node| net.stop(node));
        net.run(20);
        assert_eq!(first_answer(&mut net, count - 1, unknown()), None);
    }
}

#[test]
fn a_node_has_the_headers_of_a_cut_that_it_has_not_noticed_within_seconds() {
    let cuts: [(usize, usize, super::super::rig::Tamper); 2] = [
        (8, 4, |_, ends, message| cut(ends, message, |it| [2, 3, 7].contains(&it))),
        (140, 0, |_, ends, message| cut(ends, message, |it| it < 85)),
    ];
    fn cut(ends: (usize, usize), message: &mut Control, side: fn(usize) -> bool) -> (usize, usize) {
        if side(ends.0) != side(ends.1) {
            *message = Repair::Located { id: 0, positions: Default::default() }.into();
        }
        ends
    }
    for (count, hidden, tamper) in cuts {
        let mut net = Net::new(count, hidden, by_default);
        net.run(5);
        net.tamper = tamper;
        let root = published(
            &mut net,
            if count == 8 { vec![0, 1, 4, 5, 6] } else { Vec::from_iter(85..140) },
        );
        assert_says_what_it_has(&mut net, 7..8, root, 1);
        net.tamper = |_, ends, _| ends;
        assert_soon_known(&mut net, 0..count, root);
    }
}

#[test]
fn a_header_that_only_this_nodes_disk_still_has_is_not_missing() {
    let mut net = without_schedule(4);
    let root = net.block(100);
    published_to_those_told(&mut net, root, 1);
    net.advance(6);
    assert!(net.run_until(30, |net| net.hold([3], root)));
    (0..4).for_each(|node| net.stop(node));
    (1..3).for_each(|node| net.wipe(node));
    // No peer can list the header back to it.
    net.tamper = |_, ends, message| {
        if let Control::Repair { message: Repair::Page { items, .. } } = message
            && let Items::Blocks { headers, .. } = items
        {
            headers.0.clear();
        }
        ends
    };
    net.start(3);
    net.wait_until_ready(3);
    net.run(5);
    assert_eq!(header_in(&net, 3, root, 1), Err(Lag::Unjudged));
    assert_eq!(list_lag(&net, 3, 1), Some(Lag::Unjudged));
}

#[test]
fn an_unnamed_signer_withholds_no_list_of_a_slot_that_has_a_named_proposer() {
    let mut net = Net::new(7, 0, by_default);
    let told = Epoch::first(0, net.epoch.roster().clone(), [1; 32], Arc::new(Told));
    restart_in(&mut net, told.with_proposers_per_slot(ProposersPerSlot::All));
    let root = net.block(100);
    published_to_those_told(&mut net, root, 1);
    name(&mut net, 6, 1, 1);
    net.advance(1);
    for _ in 0..12 {
        net.input(6, Input::ReadLists);
        net.tick();
    }
    assert_eq!((header_in(&net, 6, root, 1), list_lag(&net, 6, 1)), (Err(Lag::Unjudged), None));
}

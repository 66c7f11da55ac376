//! What a node answers when it has left the validator set, or is given sets late.

use swell_types::{Absence, Slot};

use super::*;

/// Gives these nodes a further set of the same validators, in which `proposer` has every turn.
fn give_set(net: &mut Net, nodes: &[usize], first_slot: Slot, proposer: usize) {
    let first = &net.sets[0];
    let turns = Arc::new(Listed(vec![proposer]));
    let set = Arc::new(first.next(first_slot, first.roster().clone(), [1; 32], turns));
    for &node in nodes {
        net.call(node, |custody, now, members| {
            members.add_epoch(&set);
            custody.on_chain(now, members);
        });
    }
    net.run(3);
}

/// Node 0 publishes one root in slots 1 and 21.
fn published_twice(net: &mut Net) -> Root {
    let all = 0..net.nodes.len();
    let root = published(net, all.clone());
    net.advance(20);
    net.publish(root, all);
    net.run(3);
    root
}

fn slot_of_header(net: &Net, node: usize, root: Root) -> Result<Option<Slot>, Absence> {
    net.header(node, root).map(|header| header.map(|it| it.slot))
}

#[test]
fn a_late_set_voids_no_header_while_the_peers_that_could_correct_it_are_away() {
    // Of three, one dissents and one is down. Of four, the node is cut off and hears nobody.
    for (count, is_cut_off) in [(3, false), (4, true)] {
        let mut net = Net::new(count, 0, by_default);
        let root = published_twice(&mut net);
        net.stop(2);
        net.nodes[1].is_cut_off = is_cut_off;
        net.run(15);
        give_set(&mut net, &[0], 10, 2);
        give_set(&mut net, &[0], 20, 0);
        give_set(&mut net, &[1], 10, 2);
        assert_eq!(slot_of_header(&net, 1, root), Err(Absence::CatchingUp), "{count}");
        give_set(&mut net, &[1], 20, 0);
        // A node that is cut off answers no lookup, and no peer can have brought this header back.
        let (custody, members) = net.nodes[1].process.as_ref().unwrap();
        let kept = custody.custodian().facts(root, members).header;
        assert_eq!(kept.map(|it| it.slot), Some(21), "{count}");
        if is_cut_off {
            net.nodes[1].is_cut_off = false;
            net.run(3);
        }
        assert_eq!(slot_of_header(&net, 1, root), Ok(Some(21)), "{count}");
    }
}

#[test]
fn a_late_set_that_a_quorum_has_voids_a_header_whatever_one_validator_says() {
    for count in [4, 140] {
        let mut net = Net::new(count, 0, by_default);
        let root = published_twice(&mut net);
        let liar = net.linked(1)[0];
        give_set(&mut net, &Vec::from_iter(0..count), 10, 2);
        give_set(&mut net, &[liar], 20, 0);
        assert_eq!(slot_of_header(&net, 1, root), Ok(Some(1)), "{count}");
    }
}

/// Node 3 leaves the set in slot 10. The chain is then within the retention of that slot.
fn with_a_leaver(configure: fn(&mut Config)) -> Net {
    let mut net = Net::new(4, 0, configure);
    net.replace_sets(&[(0, 0..4), (10, 0..3)], false);
    net.advance(50);
    net.run(3);
    net
}

#[test]
fn a_leaver_takes_supplies_only_if_validators_admit_it_for_their_retention() {
    let mut net = Net::new(4, 0, only_slots_count);
    net.replace_sets(&[(0, 0..4), (10, 0..3)], false);
    net.advance(12);
    let (early, late) = (net.block(100), net.block(100));
    assert_eq!(net.supply(3, early), Ok(()));
    for slots in [1, 37, 100] {
        net.advance(slots);
        assert_eq!(net.supply(3, late), Err(SupplyError::LeftSet));
    }
    assert!(net.hold([3], early) && !net.hold([3], late));

    let roster = net.sets[0].roster().clone();
    let rejoined = Arc::new(net.sets[1].next(200, roster, [1; 32], Arc::new(Listed(vec![0]))));
    net.call(3, |custody, now, members| {
        members.add_epoch(&rejoined);
        custody.on_chain(now, members);
    });
    assert_eq!(net.supply(3, late), Ok(()));
}

#[test]
fn a_leaver_that_restarts_without_its_set_refuses_supplies_and_a_joiner_takes_them() {
    let has_signed: fn(&mut Config) = |config| config.last_recorded = Some(5);
    for (configure, answer) in [(has_signed, Err(SupplyError::LeftSet)), (by_default, Ok(()))] {
        let mut net = with_a_leaver(configure);
        net.sets.remove(0);
        (0..4).for_each(|node| net.restart(node));
        let root = net.block(100);
        assert_eq!(net.supply(3, root), answer);
    }
}

#[test]
fn a_past_set_is_in_doubt_only_at_the_node_whose_peers_did_not_go_by_it() {
    for (count, differs) in [(4, false), (4, true), (12, false), (140, true), (140, false)] {
        let mut net = Net::new(count, 0, by_default);
        let all = Vec::from_iter(0..count);
        give_set(&mut net, &[1], 10, 2);
        give_set(&mut net, if differs { &all } else { &[] }, 10, 3);
        give_set(&mut net, &all, 20, 0);
        net.stop(3);
        net.advance(25);
        net.run(10);
        let doubts = |node: usize, slot| {
            let (custody, members) = net.nodes[node].process.as_ref().unwrap();
            let mut members = members.clone();
            members.set_standing(custody.standing(&members));
            members.is_in_unknown_set(slot)
        };
        let doubted = [9, 10, 19, 20].map(|slot| doubts(1, slot));
        assert_eq!(doubted, [false, true, true, false], "{count} {differs}");
        assert!(!doubts(0, 10) && !doubts(2, 10), "{count} {differs}");
    }
}

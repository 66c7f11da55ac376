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

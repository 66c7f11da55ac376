//! Stand-ins and twins hide nothing: no header, no verdict, and no block that a peer holds.

use super::chains::*;
use super::scripted::{ALIAS, Scripted, Seen};
use super::*;

fn verdicts(seen: &Seen) -> Vec<BlockId> {
    pick!(seen.outputs, Output::Event(Event::Available(id, _) | Event::Invalid(id)) => *id)
}

#[test]
fn a_verdict_under_a_stand_in_is_reported_once_when_the_proposers_header_comes() {
    let slot = HEIGHT + 1;
    for block in [Sample::new(slot, 32), Sample::new(slot + 1, 32), Sample::invalid(slot)] {
        for wait in [ms(0), ms(3000), ms(10_000)] {
            let mut node = with_rounds();
            node.handle(Input::Slot(slot));
            fetches_under(&mut node, block.header, &block);
            assert_eq!(verdicts(&node.watch(wait)), []);
            let seen = node.during(ms(5000), |node| {
                begin(node, block.header.slot, PROPOSER);
                // While the announcement is held, the header need not come again.
                if wait > ms(4000) {
                    node.say(PEER, Message::Headers(vec![block.header]));
                }
            });
            assert_eq!(verdicts(&seen), [block.id()], "{wait:?}");
            assert_eq!(node.swarm().header(block.id().root), Some(block.header));
        }
    }
}

#[test]
fn a_block_is_relayed_under_its_own_header_though_a_peers_stand_in_came_first() {
    let block = Sample::new(SLOT, 256);
    let (false_start, all) = (stand_in(PEER, SLOT, &block), set(0..block.layout().k()));
    for served in [IndexSet::EMPTY, all.clone()] {
        let mut node = Scripted::ready(16, SLOT);
        let subscriber = node.add_subscriber();
        let (early, lane) = (node.members(node.my_lane())[0], node.my_lane());
        ask_for(&mut node, &block);
        node.during(ms(50), |node| node.say(early, Message::Headers(vec![false_start])));
        node.during(ms(50), |node| node.say(early, Message::Holding(block.id(), all.clone())));
        node.during(ms(50), |node| {
            node.say(early, Message::Announce(ALIAS, Box::new(false_start)));
            node.send_chunks(early, &block, &served, Hop::Relay);
        });
        let seeds = node.lane_chunks(lane, &block).intersection(&all);
        let seen = node.during(ms(1000), |node| {
            node.announce(PROPOSER, &block);
            node.send_chunks(PROPOSER, &block, &seeds, Hop::Seed);
        });
        let announced = pick!(seen.messages(subscriber), Message::Announce(_, it) => **it);
        assert_eq!(announced, [block.header]);
        assert!(seeds.is_subset(&seen.chunks(subscriber)));
        assert_eq!(seen.has(&block), !served.is_empty());
    }
}

#[test]
fn a_node_that_is_behind_gets_a_block_that_its_peers_serve_under_a_later_slot() {
    let block = Sample::new(SLOT, 32);
    let later =
        Header::sign(&config(PEER).chain, &key(PROPOSER), SLOT + 9, block.header.commitment);
    for has_own_header in [false, true] {
        let mut node = Scripted::ready(4, SLOT);
        if has_own_header {
            node.handle(Input::Restored { header: block.header.into(), chunks: IndexSet::EMPTY });
        }
        let all = set(0..32);
        ask_for(&mut node, &block);
        node.during(ms(50), |node| node.say(PEER, Message::Headers(vec![later])));
        node.during(ms(50), |node| node.say(PEER, Message::Holding(later.id(), all.clone())));
        let seen = node.during(ms(50), |node| {
            node.say(PEER, Message::Announce(ALIAS, Box::new(later)));
            node.send_chunks(PEER, &block, &all, Hop::Relay);
        });
        let answers = pick!(seen.outputs, Output::Answer(root, Answer::Available(_)) => *root);
        assert_eq!(answers, [block.id().root], "{has_own_header}");
    }
}

fn wanted(seen: &Seen) -> Vec<Root> {
    pick!(seen.outputs, Output::Event(Event::Wanted(root)) => *root)
}

#[test]
fn the_chain_is_asked_for_a_block_of_which_the_node_has_only_a_header_or_a_part() {
    let (block, follower) = (Sample::new(SLOT, 32), crate::FollowerId(0).connection());
    let root = block.id().root;
    for asker in [PEER, follower] {
        for (held, is_wanted) in [(0, true), (31, true), (32, false)] {
            let mut node = Scripted::ready(4, SLOT);
            node.handle(Input::Restored { header: block.header.into(), chunks: set(0..held) });
            node.during(ms(500), |node| node.connect(follower));
            let seen = node.during(ms(300), |node| node.say(asker, Message::Find(root)));
            assert_eq!(wanted(&seen), Vec::from_iter(is_wanted.then_some(root)), "{asker:?}");
        }
    }
}

#[test]
fn the_chain_hears_of_no_more_roots_for_naming_this_node_often() {
    let mut node = with_rounds();
    let seen = node.during(ms(0), |node| {
        for round in 0..50 {
            node.say(PEER, Message::Find(root(round)));
            node.handle(Input::Proposer(HEIGHT + round as Slot, key(ME).public()));
            node.run(ms(20));
        }
    });
    assert!((8..=16).contains(&wanted(&seen).len()), "{}", wanted(&seen).len());
}

//! A peer sends nothing for a root that it lacks. That must not be mistaken for an answer that was lost, nor
//! must the node's own slowness be taken for the lack of a block.

use super::leases::{go_on, receive, start};
use super::scripted::*;
use crate::fixture::*;
use crate::links::recent;
use crate::recovery::{CONFIRM, CONFIRMED};
use crate::wire::Message;
use crate::{Absence, Input, PeerId};

const PEERS: [PeerId; 3] = [PeerId(1), PeerId(2), PeerId(3)];

/// A node that has had a block, and deleted it.
fn after_deletion() -> (Scripted, Sample) {
    let (mut node, block) = (start(false, Some(100), SLOT).settled(), Sample::new(SLOT, 32));
    PEERS.into_iter().for_each(|peer| node.say(peer, recent()));
    receive(&mut node, &block);
    go_on(&mut node, 110, 10);
    (node, block)
}

fn after_get(node: &mut Scripted, block: &Sample, wait_ms: u64) -> Absence {
    node.handle(Input::Fetch(block.id().root, node.now + ms(wait_ms)));
    node.handle(Input::Asked(block.id().root, None));
    node.run(ms(wait_ms));
    node.swarm().absence(block.id().root, None, node.swarm().slot())
}

#[test]
fn a_peer_whose_answer_is_lost_has_not_said_that_it_lacks_the_block() {
    for is_published_again in [true, false] {
        let (mut node, block) = after_deletion();
        node.garbled = PEERS.to_vec();
        let again = Sample::new(SLOT, 32).signed_for(SLOT + 105);
        for peer in PEERS.into_iter().filter(|_| is_published_again) {
            node.say(peer, Message::Headers(vec![again.header]));
        }
        assert_eq!(after_get(&mut node, &block, 300), Absence::CatchingUp);
        node.garbled.clear();
        let truth = if is_published_again { Absence::CatchingUp } else { Absence::Expired };
        assert_eq!(after_get(&mut node, &block, 1500), truth);
    }
}

#[test]
fn nor_has_one_of_whose_messages_none_has_come() {
    let (mut node, block) = after_deletion();
    node.garbled = PEERS.to_vec();
    PEERS.into_iter().for_each(|peer| node.connect(peer));
    assert_eq!(after_get(&mut node, &block, 600), Absence::CatchingUp);
}

#[test]
fn confirmations_cost_no_time_and_are_not_asked_for_a_root_of_no_known_age() {
    let (mut node, block) = after_deletion();
    assert_eq!(after_get(&mut node, &block, 220), Absence::Expired);
    let seen = node.during(ms(0), |node| _ = after_get(node, &Sample::new(SLOT, 33), 2000));
    assert_eq!(seen.told(|it| matches!(it, Message::Find(_))), PEERS);
    assert_eq!(seen.told(|it| matches!(it, Message::Optional(CONFIRM, _))), []);
}

#[test]
fn a_node_confirms_behind_its_answer() {
    let (mut node, block) = (Scripted::ready(4, SLOT), Sample::new(SLOT, 32));
    receive(&mut node, &block);
    let root = bytes::Bytes::copy_from_slice(block.id().root.as_bytes());
    let seen = node.during(ms(30), |node| {
        node.say(PeerId(2), Message::Find(block.id().root));
        node.say(PeerId(2), Message::Optional(CONFIRM, root.clone()));
    });
    let expected = [Message::Headers(vec![block.header]), Message::Optional(CONFIRMED, root)];
    let said = seen.messages(PeerId(2)).into_iter().filter(|it| expected.contains(it));
    assert_eq!(Vec::from_iter(said), expected);
}

#[test]
fn a_block_that_waits_for_the_codec_is_not_missing() {
    let (mut node, block) = (Scripted::ready(4, SLOT), Sample::new(SLOT, 32));
    node.announce(PROPOSER, &block);
    node.send_chunks(PROPOSER, &block, &set(0..32), crate::wire::Hop::Relay);
    assert!(node.swarm().is_rebuilding(block.id()));
    assert_eq!(node.swarm().absence(block.id().root, None, SLOT), Absence::Held);
}

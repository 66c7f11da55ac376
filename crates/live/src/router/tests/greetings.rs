//! A node beside peers of later releases.

use super::scripted::*;
use crate::fixture::*;
use crate::wire::{BuildName, Feature, Features, Hello, Message, Packet, Section, Stamp};
use crate::{Dropped, FollowerId, Input, PeerId};

const PEER: PeerId = PeerId(2);
const OLD: Feature = Feature { bit: 1, name: "old" };
const NEW: Feature = Feature { bit: 2, name: "new" };

fn hello(offered: &[Feature], required: &[Feature]) -> Hello {
    let build = BuildName::new("later");
    Hello { offered: Features::of(offered), required: Features::of(required), build }
}

/// A node that says this, and whose peers have said nothing of themselves.
fn node_with(hello: Hello) -> Scripted {
    let config = crate::Config { hello, ..config(ME) };
    Scripted::with(config, epoch(validators(0..4)), SLOT).settled()
}

fn packet(number: u16, messages: Vec<(u16, Message)>) -> Packet {
    Packet { stamp: Some(Stamp { number, ticks: 0, urgent: true }), messages, ..Packet::default() }
}

fn unknown(bytes: usize) -> Message {
    Message::Unknown(vec![0xEF; bytes].into())
}

#[test]
fn a_link_has_the_features_that_both_ends_offer_first_and_loses_them_with_the_connection() {
    for peer in [PEER, FollowerId(0).connection()] {
        let mut node = node_with(hello(&[OLD], &[]));
        let said = node.during(ms(50), |node| node.connect_silently(peer)).messages(peer);
        assert_eq!(said[0], Message::Hello(hello(&[OLD], &[]).into()));
        let has = |node: &Scripted| [OLD, NEW].map(|it| node.swarm().has_feature(peer, it));
        assert_eq!(has(&node), [false, false]);
        node.say(peer, Message::Hello(hello(&[OLD, NEW], &[]).into()));
        node.say(peer, Message::Hello(hello(&[], &[]).into()));
        assert_eq!(has(&node), [true, false]);
        assert_eq!([OLD, NEW].map(|it| node.swarm().links().has_feature(peer, it)), [true, false]);
        node.connect(peer);
        node.say(peer, Message::Hello(hello(&[OLD], &[]).into()));
        assert_eq!(has(&node), [false, false]);
    }
}

#[test]
fn the_status_has_a_peers_build_and_all_that_it_offers() {
    let mut node = node_with(hello(&[OLD], &[]));
    node.connect_silently(PEER);
    node.say(PEER, Message::Hello(hello(&[OLD, NEW], &[]).into()));
    let peers = node.status().peers;
    let remote = &peers.iter().find(|it| it.key == key(PEER).public()).unwrap().remote;
    assert_eq!(remote.build.as_deref(), Some("later"));
    assert_eq!(remote.features, ["bit-1", "bit-2"]);
}

#[test]
fn a_link_is_closed_without_blame_if_either_end_requires_what_the_other_lacks() {
    let (both, old) = (hello(&[OLD, NEW], &[NEW]), hello(&[OLD], &[OLD]));
    for peer in [PEER, FollowerId(0).connection()] {
        for (own, theirs, is_closed) in
            [(&both, &old, true), (&old, &both, true), (&both, &both, false)]
        {
            let config = crate::Config { hello: own.clone(), ..config(ME) };
            let mut node = Scripted::with(config, epoch(validators(0..4)), SLOT);
            node.answers_dials = false;
            let seen = node.during(ms(1000), |node| {
                node.connect_silently(peer);
                node.say(peer, Message::Hello(theirs.clone().into()));
            });
            assert_eq!(seen.closed().contains(&peer), is_closed);
            let counters = node.swarm().counters();
            assert_eq!(counters.dropped.get(Dropped::MissingFeature), u64::from(is_closed));
            assert!(counters.offences.iter().all(|(_, count)| count == 0));
        }
    }
}

#[test]
fn an_unknown_message_is_acknowledged_counted_and_keeps_its_place_in_the_order() {
    let mut node = Scripted::ready(4, SLOT);
    node.connect_silently(PEER);
    let subscribe = Message::Subscribe { epoch: node.epoch.first_slot(), limit: u16::MAX };
    let is_answer = |it: &Message| matches!(it, Message::Subscribed { .. });
    let early = Input::Packet(PEER, packet(0, vec![(1, subscribe)]));
    assert_eq!(node.during(ms(50), |node| node.handle(early)).told(is_answer), []);

    let sections = [Section { kind: 1, bytes: "later".into() }].into();
    let late = Input::Packet(PEER, Packet { sections, ..packet(1, vec![(0, unknown(9))]) });
    let seen = node.during(ms(50), |node| node.handle(late));
    assert_eq!(seen.told(is_answer), [PEER]);
    assert!(
        seen.packets
            .iter()
            .any(|(to, it)| *to == PEER && it.ack.as_ref().is_some_and(|it| it.newest == 1))
    );
    let dropped = &node.swarm().counters().dropped;
    assert_eq!(
        [Dropped::UnknownMessage, Dropped::UnknownSection].map(|it| dropped.get(it)),
        [1, 1]
    );
}

#[test]
fn unknown_messages_use_up_their_senders_allowance_and_long_ones_sooner() {
    let [short, long] = [9, 15_000].map(|bytes| {
        let mut node = Scripted::ready(4, SLOT);
        node.connect_silently(PEER);
        let is_declined = |&nth: &u16| {
            node.handle(Input::Packet(PEER, packet(nth, vec![(nth, unknown(bytes))])));
            node.swarm().counters().dropped.get(Dropped::FloodMessage) > 0
        };
        (0..2000).find(is_declined).expect("there is a limit")
    });
    assert!(5 * long < short, "{long} and {short}");
}

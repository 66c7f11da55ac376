//! Which account pays for each byte, and when the proposer's cap is in force.

use super::scripted::*;
use crate::fixture::*;
use crate::router::tests::node::News;
use crate::wire::{Hop, Message};
use crate::{Input, PeerId, Purpose};

/// Checks that something is sent at once, and that a block pays for it.
fn assert_block_pays(node: &mut Scripted, act: impl FnOnce(&mut Scripted)) {
    let sent = |node: &Scripted| {
        [Purpose::Control, Purpose::Upkeep].map(|p| node.swarm().counters().sent_bytes.get(p))
    };
    let [control, upkeep] = sent(node);
    node.during(ms(0), act);
    assert!(sent(node)[0] > control);
    assert_eq!(sent(node)[1], upkeep);
}

#[test]
fn a_live_block_pays_for_the_acknowledgements_of_its_header_and_its_pieces() {
    let mut node = Scripted::ready(4, SLOT);
    let (block, mate) = (Sample::new(SLOT, 512), PeerId(2));
    assert_block_pays(&mut node, |node| node.announce(mate, &block));
    for first in [0, 100, 200] {
        let chunks = set(first..first + 100);
        assert_block_pays(&mut node, |node| node.send_chunks(mate, &block, &chunks, Hop::Copy));
    }
}

#[test]
fn a_live_block_pays_for_its_header_to_a_subscriber() {
    let mut node = Scripted::ready(16, SLOT);
    node.add_subscriber();
    node.run(ms(2000));
    assert_block_pays(&mut node, |node| node.announce(PROPOSER, &Sample::new(SLOT, 32)));
}

#[test]
fn a_live_block_pays_for_its_header_to_a_follower() {
    let (mut node, peer) = (Scripted::ready(4, SLOT), crate::FollowerId(0).connection());
    node.connect(peer);
    node.say(peer, subscription(Default::default()));
    node.run(ms(2000));
    assert_block_pays(&mut node, |node| node.announce(PROPOSER, &Sample::new(SLOT, 32)));
}

#[test]
fn a_live_block_pays_for_its_reports_to_a_proposer_that_has_sent_nothing() {
    let mut node = Scripted::ready(4, SLOT);
    let (block, mate) = (Sample::new(SLOT, 512), PeerId(2));
    node.announce(mate, &block);
    node.send_chunks(mate, &block, &set(0..100), Hop::Copy);
    let upkeep = |node: &Scripted| node.swarm().counters().sent_bytes.get(Purpose::Upkeep);
    let has_reported = (0..200).any(|_| {
        let before = upkeep(&node);
        let has_reported = !node.watch(ms(2)).reports(PROPOSER).is_empty();
        assert!(!has_reported || upkeep(&node) == before);
        has_reported
    });
    assert!(has_reported);
}

#[test]
fn what_the_transport_sends_by_itself_is_counted() {
    let mut node = Scripted::new(4, SLOT);
    node.handle(Input::Overhead { peer: None, wire_bytes: 1234 });
    assert_eq!(node.swarm().counters().sent_bytes.get(Purpose::Transport), 1234);
}

#[test]
fn the_cap_is_in_force_from_when_a_client_begins_to_publish() {
    let mut node = Scripted::ready(4, MY_SLOT);
    assert_eq!(node.swarm().affordable_handshakes(), None);
    node.handle(Input::Publishing { slot: MY_SLOT, block_bytes: 1_000_000 });
    assert!(node.swarm().affordable_handshakes().is_some());
}

/// Whether a node that starts in its own slot is still capped once its peers have answered.
fn is_capped_after_start(
    on_start: impl Fn(&mut Scripted),
    on_link: impl Fn(&mut Scripted),
) -> bool {
    let mut node = Scripted::new(2, MY_SLOT);
    on_start(&mut node);
    node.connect(PROPOSER);
    on_link(&mut node);
    node.run(ms(4000));
    assert!(node.swarm().witnesses.is_complete);
    node.swarm().affordable_handshakes().is_some()
}

#[test]
fn a_restarted_node_stays_capped_if_its_disk_or_a_peer_shows_that_it_has_just_published() {
    let own = header(MY_SLOT);
    let restore =
        |n: &mut Scripted| n.handle(News::Restored { header: Box::new(own), chunks: set(0..64) });
    assert!(!is_capped_after_start(|_| (), |_| ()));
    assert!(is_capped_after_start(restore, |_| ()));
    assert!(is_capped_after_start(|_| (), |node| node.say(PROPOSER, Message::Headers(vec![own]))));
}

#[test]
fn only_the_age_on_its_disk_ends_the_cap_of_a_restarted_nodes_last_block() {
    let own = header(MY_SLOT);
    let is_capped = |age_ms, run_ms| {
        let config = crate::Config { last_signed: Some(MY_SLOT), ..config(ME) };
        let mut node = Scripted::with(config, epoch(validators(0..2)), MY_SLOT + 21);
        node.handle(News::Restored { header: Box::new(own), chunks: set(0..64) });
        let header = Box::new(crate::Checked::header(own, &node.swarm().config.chain).unwrap());
        node.handle(crate::seam::Command::Header { header, age: Some(ms(age_ms)) });
        node.connect(PROPOSER);
        node.run(ms(run_ms));
        let said = node.during(ms(300), |node| node.say(PROPOSER, Message::Query(own.id())));
        let held = pick!(said.messages(PROPOSER), Message::Holding(_, held) => held.len());
        let is_capped = node.swarm().affordable_handshakes().is_some();
        assert_eq!(held, [if is_capped { 0 } else { 64 }]);
        is_capped
    };
    assert!(is_capped(0, 5500) && is_capped(2000, 3500));
    assert!(!is_capped(0, 6500) && !is_capped(2000, 4500) && !is_capped(7000, 2000));
}

/// The node has lost its disk just after its turn, and only a third have answered, who may all lie.
#[test]
#[should_panic(expected = "handshakes are not limited")]
fn known_issue_t4_liars_that_answer_first_lift_the_limit_of_a_proposer_that_has_lost_its_disk() {
    let mut node = Scripted::new(13, MY_SLOT);
    assert!(node.swarm().affordable_handshakes().is_some());
    (1..5).for_each(|liar| node.connect(PeerId(liar)));
    node.run(ms(4000));
    assert!(node.swarm().affordable_handshakes().is_some(), "handshakes are not limited");
}

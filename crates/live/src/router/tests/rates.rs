//! Measuring the access link, pacing what is sent, and granting what may come.

use super::scripted::*;
use crate::fixture::*;
use crate::router::tests::node::{Job, News};
use crate::wire::{Hop, Message};
use crate::{BYTES_PER_MBIT, Confidence, Config, Input, Output, PeerId};

fn is_near(mbps: f64, expected: f64) -> bool {
    (0.8..1.25).contains(&(mbps / expected))
}

fn with_downlink_ceiling(size: u32, mbps: f64) -> Scripted {
    let config = Config { max_down: Some(mbps * BYTES_PER_MBIT), ..config(ME) };
    Scripted::with(config, epoch(validators(0..size)), SLOT)
}

#[test]
fn the_rosters_rates_are_the_first_guess() {
    let mut list = validators(0..4);
    (list[0].up_mbps, list[0].down_mbps) = (Some(70.0), Some(300.0));
    let status = Scripted::with(config(ME), epoch(list), SLOT).status();
    assert!(is_near(status.up_mbps, 70.0) && is_near(status.down_mbps, 300.0), "{status:?}");
}

/// How sure a node is of its uplink after 20 s, if one validator has every turn and the chain tells so many slots.
fn confidence_under(proposer: usize, slots: u32) -> Confidence {
    let roster = crate::Roster::new(validators(0..4)).unwrap();
    let schedule = std::sync::Arc::new(crate::Listed(vec![proposer]));
    let epoch = crate::Epoch::first(0, roster, [0; 32], schedule);
    let config = Config { slots_follow_clock: false, ..config(ME) };
    let mut node = Scripted::with(config, epoch.into(), SLOT);
    (1..4).for_each(|it| node.connect(PeerId(it)));
    for slot in (SLOT..).take(slots as usize) {
        node.handle(News::Slot(slot));
        node.run(ms(20_000) / slots);
    }
    node.status().up_confidence
}

#[test]
fn a_validator_whose_turn_is_always_next_measures_its_uplink_while_its_chain_waits() {
    assert_eq!(confidence_under(1, 1), Confidence::Measured);
    assert!(confidence_under(0, 1) != Confidence::Guess, "it never measures its uplink");
}

#[test]
#[should_panic(expected = "it never measures its uplink")]
fn known_issue_n_wake4_so_it_does_if_its_chain_never_waits() {
    assert_eq!(confidence_under(1, 100), Confidence::Measured);
    assert!(confidence_under(0, 100) != Confidence::Guess, "it never measures its uplink");
}

#[test]
fn a_test_can_falsify_the_estimates() {
    let mut node = Scripted::ready(16, SLOT);
    let before = node.status();
    node.handle(Input::Falsify { up: 3.0, down: 0.5 });
    assert!(is_near(node.status().up_mbps, 3.0 * before.up_mbps));
    assert!(is_near(node.status().down_mbps, 0.5 * before.down_mbps));
}

#[test]
fn a_block_opens_at_a_useful_rate_however_low_the_estimate_is() {
    let mut node = Scripted::ready(16, MY_SLOT);
    node.handle(Input::Falsify { up: 0.01, down: 1.0 });
    let before = node.status().up_mbps;
    node.publish(&Sample::new(MY_SLOT, 1024));
    assert!(node.status().up_mbps > 5.0 * before);
}

#[test]
fn an_idle_node_measures_its_uplink_and_has_the_driver_remember_it() {
    // These peers send no trains, and a mere guess at the downlink is not worth remembering.
    let mut node = with_downlink_ceiling(16, 10.0).settled();
    node.run(ms(6000));
    let status = node.status();
    assert!(is_near(status.up_mbps, UPLINK_MBPS), "{}", status.up_mbps);
    assert_eq!(status.up_confidence, Confidence::Measured);
    let remembered = pick!(node.seen.outputs, Job::Live(Output::Remember(rates)) => rates.up);
    assert!(is_near(remembered.last().unwrap() / BYTES_PER_MBIT, UPLINK_MBPS));
}

#[test]
fn pieces_leave_at_about_the_uplinks_rate_however_much_is_granted() {
    let mut node = Scripted::ready(16, MY_SLOT);
    node.publish(&Sample::new(MY_SLOT, 1024));
    for _ in 0..3 {
        let mbps = node.watch(ms(150)).piece_bytes() as f64 / 0.15 / BYTES_PER_MBIT;
        assert!((0.5..2.5).contains(&(mbps / UPLINK_MBPS)), "{mbps}");
    }
}

/// A node that has begun to send the train that a peer asked for.
fn sending_a_train() -> Scripted {
    let mut node = Scripted::ready(16, MY_SLOT - 1 - config(ME).leeway());
    let is_padding = |seen: Seen| seen.packets.iter().any(|(_, packet)| packet.padding > 0);
    assert!((0..9).any(|_| !is_padding(node.watch(ms(3000)))), "its own trains come to an end");
    let ask = Message::WantTrain { kb_per_s: 1000, wait_ms: 0, span_ms: 200 };
    let seen = node.during(ms(20), |node| node.say(PROPOSER, ask));
    assert!(seen.padding_bytes(PROPOSER) > 0);
    node
}

#[test]
fn a_peer_gets_the_train_that_it_asks_for() {
    assert!(sending_a_train().watch(ms(100)).padding_bytes(PROPOSER) > 50_000);
}

#[test]
fn a_train_ends_at_once_when_a_client_begins_to_publish() {
    let begin = |node: &mut Scripted| {
        node.handle(Input::Publishing { slot: MY_SLOT, block_bytes: 1_000_000 })
    };
    assert_eq!(sending_a_train().during(ms(100), begin).padding_bytes(PROPOSER), 0);
}

#[test]
fn a_train_ends_at_once_when_a_block_is_published_with_no_warning() {
    let publish = |node: &mut Scripted| node.publish(&Sample::new(MY_SLOT, 32));
    assert_eq!(sending_a_train().during(ms(100), publish).padding_bytes(PROPOSER), 0);
}

#[test]
fn a_node_with_a_ceiling_on_its_downlink_limits_each_new_peers_trains() {
    let seen = with_downlink_ceiling(4, 10.0).during(ms(1000), |node| node.connect(PROPOSER));
    assert_eq!(seen.told(|message| matches!(message, Message::LimitTrains(_))), [PROPOSER]);
}

#[test]
fn the_joiners_of_a_coming_set_have_their_parts_of_that_ceiling_too() {
    let mut node = with_downlink_ceiling(2, 8.8);
    let is_part = |kb_per_s| move |it: &Message| *it == Message::LimitTrains(kb_per_s);
    let seen = node.during(ms(1000), |node| node.connect(PeerId(1)));
    assert_eq!(seen.told(is_part(1100)), [PeerId(1)]);
    let seen = node.during(ms(1000), |node| {
        node.add_epoch(SLOT + 1000, 12, PROPOSER);
        node.connect(PeerId(11));
    });
    assert_eq!(seen.told(is_part(100)), [PeerId(1), PeerId(11)]);
}

#[test]
fn a_peer_that_limits_trains_gets_less_padding_than_others() {
    let mut node = Scripted::new(16, SLOT);
    let seen = node.during(ms(8000), |node| {
        (1..16).for_each(|peer| node.connect(PeerId(peer)));
        node.say(PROPOSER, Message::LimitTrains(1));
    });
    let most = (2..16).map(|peer| seen.padding_bytes(PeerId(peer))).max().unwrap();
    assert!(10 * seen.padding_bytes(PROPOSER) < most);
}

#[test]
fn providers_share_the_downlink() {
    let mut node = with_downlink_ceiling(16, 4.0).settled();
    let providers = node.providers();
    let seen = node.during(ms(0), |node| {
        providers.iter().for_each(|&peer| node.say(peer, Message::Keep(true)))
    });
    let granted: f64 = providers.iter().map(|&peer| seen.grant(peer).unwrap()).sum();
    // They carry three lanes of four.
    let share = granted / BYTES_PER_MBIT / 4.0;
    assert!((0.6..1.4).contains(&share), "{share}");
}

#[test]
fn grants_fall_when_a_blocks_pieces_queue_in_front_of_the_downlink() {
    let last_grant = |queue| {
        let mut node = Scripted::ready(4, SLOT);
        let block = Sample::new(SLOT, 512);
        let senders = [1, 2, 3].map(PeerId);
        senders.iter().for_each(|&peer| node.announce(peer, &block));
        node.downlink_queue = queue;
        for step in 0..40 {
            for (peer, first) in senders.into_iter().zip((12 * step..).step_by(4)) {
                node.send_chunks(peer, &block, &set(first..first + 4), Hop::Copy);
            }
            node.run(ms(20));
        }
        node.seen.grant(senders[1]).unwrap()
    };
    assert!(last_grant(ms(600)) < 0.8 * last_grant(ms(0)));
}

#[test]
fn a_sender_hears_at_once_that_its_grant_has_been_cut() {
    let mut node = with_downlink_ceiling(4, 1.0).settled();
    let block = Sample::new(SLOT, 1024);
    let before = node.during(ms(0), |node| node.announce(PROPOSER, &block)).grant(PROPOSER);
    let seen = node.during(ms(0), |n| n.send_chunks(PROPOSER, &block, &set(0..24), Hop::Relay));
    assert!(seen.grant(PROPOSER).is_some_and(|grant| grant < before.unwrap() / 2.0));
}

#[test]
fn idle_nodes_with_a_low_ceiling_on_the_downlink_alone_send_little_padding() {
    const CEILING: f64 = 2.0 * BYTES_PER_MBIT;
    let mut network = super::network::Network::ready(2);
    network.settings = |it| it.max_down = Some(CEILING);
    (0..2).for_each(|node| network.restart(node));
    network.run(ms(15_000));
    let before = network.sent_bytes[0];
    network.run(ms(25_000));
    let share = (network.sent_bytes[0] - before) as f64 / 25.0 / CEILING;
    assert!(share < 0.05, "its trains never end: {share}");
}

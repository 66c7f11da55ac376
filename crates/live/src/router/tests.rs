//! The parts together, in virtual time, with the minimal custody of [`node`].
//!
//! The tests of this file join a few nodes. The modules below it show the effect of each connection
//! between the parts, on one node among [`scripted`] peers. `scripts/cuts.py` finds those that lack one.

mod accounts;
mod backlogs;
mod batches;
mod blobs;
mod bounds;
mod certifying;
mod chains;
mod congestion;
mod connections;
mod epochs;
mod explaining;
mod fetching;
mod following;
mod greetings;
mod hostile;
mod lone;
mod network;
mod node;
mod overdue;
mod own_blobs;
mod publishing;
mod rates;
mod relaying;
mod roots;
mod runs;
mod scripted;
mod seam;
mod seeking;
mod slices;
mod twins;
mod wishes;

use std::time::Duration;

use crate::router::tests::node::{Job, News, Node};
use crate::{BYTES_PER_MBIT, Purpose};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swell_codec::Root;

use self::network::Network;
use super::*;
use crate::fixture::*;
use crate::wire::Packet;
use crate::wire::{Hop, PieceId, Stamp};
use crate::wire::{Message, Piece};
use crate::{Answer, BlockState, Event, Incident};
use crate::{Header, IndexSet};

/// Nodes 2 to 7, of eight.
const OTHERS: std::ops::Range<usize> = 2..8;

fn status_of(network: &Network, node: usize, block: &Sample) -> crate::BlockStatus {
    network.swarm(node).block_status(block.id())
}

#[test]
fn a_block_reaches_everybody_and_their_disks_and_is_certified_within_the_proposers_cap() {
    let mut network = Network::ready(8);
    let block = Sample::new(SLOT, 128);
    let before = network.sent_bytes[1];
    network.publish(1, &block);
    assert!(network.swarm(1).is_needed() && network.swarm(1).affordable_handshakes().is_some());
    network.run(ms(2000));
    for node in 0..8 {
        assert!(network.has(node, &block));
        let status = status_of(&network, node, &block);
        assert_eq!(status.state, BlockState::Available);
        assert!(status.custody_chunks >= 128 && status.sent_bytes > 0);
        let timing = pick!(network.events[node], Event::Available(_, timing) => *timing)[0];
        assert!(
            node == 1
                || (timing.first_chunk < timing.last_chunk && timing.last_chunk <= timing.verdict)
        );
        let counters = network.swarm(node).counters();
        assert_eq!(counters.incidents.get(Incident::Repair), 0);
        let counted: u64 = counters.sent_bytes.iter().map(|(_, bytes)| bytes).sum();
        assert_eq!(counted, network.sent_bytes[node], "every byte is counted once");
        let counted: u64 = counters.received_bytes.iter().map(|(_, bytes)| bytes).sum();
        assert_eq!(counted, network.received_bytes[node]);
    }
    let certificate = pick!(network.events[1], Event::Dispersed(c) => c.clone()).remove(0);
    assert_eq!(certificate.verify(&config(ME).chain, &network.epochs[0]), Ok(()));
    assert!(!network.swarm(1).is_needed());
    network.run(ms(4000));
    assert!(network.sent_bytes[1] - before <= block.layout().block_bytes() * 12 / 5 + 256_000);
    assert!(
        matches!(network.fetch(2, &block), Some(Answer::Available(bytes)) if bytes == block.encoded.block())
    );
}

#[test]
fn an_idle_node_sleeps_until_housekeeping() {
    let mut network = Network::ready(4);
    network.publish(1, &Sample::new(SLOT, 32));
    network.run(ms(8000));
    assert!((0..4).all(|node| network.swarm(node).timers.tick_at == Time::NEVER));
    assert!(network.swarm(1).affordable_handshakes().is_none());
}

#[test]
fn a_block_gets_through_loss_and_past_a_node_that_has_just_died() {
    let mut network = Network::ready(8);
    network.loss = 0.1;
    network.cut_off = Some(0);
    let block = Sample::new(SLOT, 128);
    network.publish(1, &block);
    network.run(ms(4000));
    assert!(OTHERS.into_iter().all(|node| network.has(node, &block)));
    let status = network.swarm(0).status();
    assert!(!network.swarm(0).has_sources() && status.peers.iter().all(|peer| peer.silent));
    assert!(status.lanes.iter().all(|lane| lane.linked == 0 && lane.provider.is_none()));
}

#[test]
fn an_invalid_block_is_invalid_everywhere() {
    let mut network = Network::ready(8);
    let block = Sample::invalid(SLOT);
    network.publish(1, &block);
    network.run(ms(2000));
    for node in OTHERS {
        assert_eq!(status_of(&network, node, &block).state, BlockState::Invalid);
        assert!(matches!(network.fetch(node, &block), Some(Answer::Invalid(Some(_)))));
    }
}

#[test]
fn a_node_that_lost_its_disk_gets_its_lane_back_unasked_and_the_block_for_a_client() {
    let mut network = Network::ready(16);
    let block = Sample::new(SLOT, 32);
    network.publish(1, &block);
    network.run(ms(1000));
    network.begin_slot(SLOT + 10);
    network.run(ms(5000));
    network.disks[2].clear();
    network.restart(2);
    network.list(2, |_| true);
    network.run(ms(4000));
    let status = status_of(&network, 2, &block);
    assert_eq!((status.state, status.custody_chunks), (BlockState::Announced, 16));
    assert!(matches!(network.fetch(2, &block), Some(Answer::Available(_))));
}

#[test]
fn a_restarted_node_answers_from_its_disk_alone_and_mends_what_the_disk_loses() {
    let mut network = Network::ready(4);
    let block = Sample::new(SLOT, 32);
    network.publish(1, &block);
    network.run(ms(1000));
    network.cut_off = Some(2);
    network.restart(2);
    assert_eq!(status_of(&network, 2, &block).state, BlockState::Archived);
    assert!(matches!(network.fetch(2, &block), Some(Answer::Available(_))));

    network.cut_off = None;
    network.run(ms(5000));
    network.disks[2].clear();
    network.handle(2, News::Lost(block.id(), set(0..64)));
    assert_eq!(status_of(&network, 2, &block).custody_chunks, 0);
    network.run(ms(5000));
    assert!(status_of(&network, 2, &block).custody_chunks >= 32);
}

#[test]
fn a_header_that_comes_just_before_its_slot_or_its_epoch_is_taken_when_that_is_told() {
    let mut network = Network::ready(8);
    let early = Sample::new(SLOT + 5, 32);
    network.handle(1, News::Slot(SLOT + 5));
    network.publish(1, &early);
    network.run(ms(100));
    assert!(network.events[2].is_empty());
    network.begin_slot(SLOT + 5);
    assert!((0..8).any(|node| node != 1 && !network.events[node].is_empty()));
    network.run(ms(1000));
    assert!(OTHERS.into_iter().all(|node| network.has(node, &early)));
}

#[test]
fn a_validator_joins_with_a_new_epoch_and_the_old_one_is_forgotten_in_time() {
    let mut network = Network::with(5, epoch(validators(0..4)));
    network.run(ms(2000));
    assert_eq!(network.swarm(4).status().lane, None);
    network.add_epoch(SLOT + 1, 0..5, 1);
    network.run(ms(4000));
    network.begin_slot(SLOT + 1);
    let block = Sample::new(SLOT + 1, 32);
    network.publish(1, &block);
    network.run(ms(1000));
    let status = network.swarm(4).status();
    assert_eq!((status.epoch, status.validators, status.lane), (SLOT + 1, 5, Some(0)));
    assert!(network.swarm(4).has_sources() && network.has(4, &block));

    network.begin_slot(SLOT + 501);
    assert!(!network.swarm(4).peers.members.has_epoch(0));
    network.run(ms(500));
}

#[test]
fn a_certificate_is_made_again_when_a_late_epoch_changes_the_stakes() {
    let mut network = Network::with(8, epoch(validators(0..4)));
    network.run(ms(4100));
    let block = Sample::new(SLOT, 32);
    network.publish(1, &block);
    network.run(ms(1000));
    assert!(!network.swarm(1).is_needed());
    // Its two or three signers are no longer a third of the stake, or not validators at all.
    network.add_epoch(SLOT, 1..8, 0);
    network.events[1].clear();
    network.publish(1, &block);
    network.run(ms(8000));
    let certificates = pick!(network.events[1], Event::Dispersed(c) => c.clone());
    assert!(!certificates.is_empty());
    for certificate in certificates {
        assert_eq!(certificate.verify(&config(ME).chain, &network.epochs[1]), Ok(()));
    }
}

#[test]
fn a_node_has_sources_only_with_peers_and_half_of_the_lanes() {
    assert!(Network::ready(1).swarm(0).has_sources());
    let mut network = Network::ready(16);
    let status = network.swarm(0).status();
    assert_eq!((status.slot, status.peers.len(), status.lanes.len()), (SLOT, 15, 4));
    assert!(status.peers.iter().all(|peer| (20.0..25.0).contains(&peer.rtt_ms) && !peer.silent));
    assert_near(status.up_mbps * 125e3, network.swarm(0).peers.capacity.uplink());
    assert_near(status.down_mbps * 125e3, network.swarm(0).peers.capacity.downlink());
    let providers = pick!(status.lanes, crate::LaneStatus { provider: Some(key), .. } => *key);
    assert_eq!(providers.len(), 3);
    for key in providers {
        assert!(network.swarm(0).has_sources());
        network.handle(0, Input::Disconnected(network.epochs[0].find(&key).unwrap()));
    }
    assert!(!network.swarm(0).has_sources());
}

/// A lone swarm with a link to the proposer, which a test speaks for.
struct Lone {
    swarm: Node,
    packets: u16,
    messages: u16,
}

impl Lone {
    fn new() -> Self {
        Self::with(config(ME))
    }

    fn with(config: Config) -> Self {
        let swarm = Node::new(config, epoch(validators(0..4)), SLOT, START);
        let mut lone = Self { swarm, packets: 0, messages: 0 };
        assert!(lone.connect(PROPOSER));
        lone
    }

    fn connect(&mut self, peer: PeerId) -> bool {
        self.swarm.handle(START, Input::Connected { peer, packet_bytes: PACKET_BYTES, version: 1 });
        self.swarm.peers.links.get(peer).is_some()
    }

    fn send(&mut self, messages: Vec<Message>, piece: Option<Piece>) {
        let stamp = Some(Stamp { number: self.packets, ticks: 0, urgent: false });
        let messages: Vec<_> = (self.messages..).zip(messages).collect();
        self.packets += 1;
        self.messages += messages.len() as u16;
        self.swarm.handle(
            START,
            Input::Packet(
                PROPOSER,
                Packet { stamp, ack: None, messages, piece, ..Packet::default() },
            ),
        );
        self.swarm.check_invariants();
    }

    fn said(&mut self) -> Vec<Message> {
        let packets = std::iter::from_fn(|| self.swarm.poll_transmit(START)).take(999);
        packets.flat_map(|(_, packet)| packet.messages).map(|(_, message)| message).collect()
    }

    fn dropped(&self, kind: Dropped) -> u64 {
        self.swarm.counters().dropped.get(kind)
    }
}

#[test]
fn an_offender_loses_its_link_and_the_rest_of_its_packet_and_is_not_let_in_again() {
    let mut lone = Lone::new();
    let forged = Header { signature: header(1).signature, ..header(SLOT) };
    lone.send(vec![Message::Headers(vec![forged; 2]), Message::Headers(vec![header(SLOT)])], None);
    let outputs: Vec<_> = std::iter::from_fn(|| lone.swarm.poll_output()).collect();
    let banned = |event: &Event| matches!(event, Event::Banned(PROPOSER, Offence::BadHeader));
    assert!(
        matches!(&outputs[..], [Job::Live(Output::Close(PROPOSER)), Job::Event(event)] if banned(event))
    );
    assert_eq!([1, 2, 0, 9].map(|peer| lone.connect(PeerId(peer))), [false, true, false, false]);
    assert_eq!(lone.dropped(Dropped::BannedPeer), 3);
    lone.swarm.handle(START, Input::Malformed(PeerId(2)));
    assert_eq!(lone.swarm.counters().offences.get(Offence::Malformed), 1);
}

#[test]
fn a_request_for_an_unknown_or_withdrawn_root_is_dropped_and_an_old_block_is_refused() {
    let (mut lone, old) = (Lone::new(), header(SLOT - 9));
    for (stored, dropped) in [(set(0..0), 1), (set(0..9), 1)] {
        lone.swarm.handle(START, crate::seam::Command::Stored(old.commitment, stored));
        lone.send(
            vec![Message::Want { block: old.id(), proofs: set(0..0), chunks: set(0..1) }],
            None,
        );
        assert_eq!(lone.dropped(Dropped::Request), dropped);
    }
    lone.send(vec![Message::Announce(1, Box::new(old))], None);
    assert!(lone.said().contains(&Message::Refuse(old.id())));
}

#[test]
fn a_peer_cannot_get_past_its_waiting_room_by_changing_an_alias_in_the_packet_that_uses_it() {
    let mut lone = Lone::new();
    let piece = Sample::new(SLOT, 32).piece(PieceId::Chunk(0), Hop::Relay);
    while lone.dropped(Dropped::UncheckablePiece) == 0 && lone.packets < 9999 {
        lone.send(vec![], Some(piece.clone()));
    }
    let announce = |slot| vec![Message::Announce(1, Box::new(header(slot)))];
    lone.send(announce(1), None);
    lone.send(announce(SLOT + 99), Some(Piece { alias: 1, ..piece }));
    assert_eq!(lone.dropped(Dropped::UncheckablePiece), 2);
}

#[test]
fn a_block_that_a_client_has_long_waited_for_goes_live_only_if_a_peer_is_sending_it() {
    let late = header(SLOT);
    let goes_live = |waited, message| {
        let mut lone = Lone::new();
        lone.swarm.handle(START.before(ms(waited)), News::Fetch(late.id().root, Time::NEVER));
        lone.swarm.handle(START, News::Listed(header_by(PROPOSER, SLOT - 9, SLOT, 0).into()));
        lone.send(vec![message], None);
        lone.swarm.transfers.live_alias(late.id()).is_some()
    };
    assert!(goes_live(2000, Message::Headers(vec![late])));
    assert!(!goes_live(2001, Message::Headers(vec![late])));
    assert!(goes_live(2001, Message::Announce(1, Box::new(late))));
}

#[test]
fn so_does_a_block_whose_slot_is_over() {
    let passed = header(SLOT - 1);
    let told = [Message::Headers(vec![passed]), Message::Announce(1, Box::new(passed))];
    let goes_live = told.map(|message| {
        let mut lone = Lone::new();
        lone.send(vec![message], None);
        lone.swarm.transfers.live_alias(passed.id()).is_some()
    });
    assert_eq!(goes_live, [false, true]);
}

#[test]
fn a_proposer_claims_nothing_while_its_seeds_go_out() {
    let mut lone = Lone::new();
    let block = Sample::new(MY_SLOT, 32);
    lone.swarm.handle(START, Input::Publish(MY_SLOT, block.encoded.clone()));
    lone.send(vec![Message::Query(block.id())], None);
    assert!(lone.said().contains(&Message::Holding(block.id(), IndexSet::EMPTY)));
}

/// The network checks every node's invariants, and that it lets its driver sleep, after each step.
fn do_odd_things(seed: u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut network = Network::with(8, epoch(validators(0..8)));
    let mut blocks = vec![Sample::new(SLOT, 32)];
    for _ in 0..60 {
        let node = rng.random_range(0..8);
        let block = &blocks[rng.random_range(0..blocks.len())];
        let near = network.slot + rng.random_range(0..7) - 3;
        match rng.random_range(0..16) {
            0 => network.restart(node),
            1 => network.disconnect(node, rng.random_range(0..8)),
            2 => network.begin_slot(near + 1),
            3 => network.handle(node, News::Slot(near + rng.random_range(0..2) * 200)),
            4 => {
                network.add_epoch(near, 0..rng.random_range(2..=8), rng.random_range(1..3) / 2 + 1)
            }
            5 => network.handle(node, News::Lost(block.id(), set(0..rng.random_range(0..64)))),
            6 => network.disks[node].clear(),
            7 => network.cut_off = rng.random_bool(0.5).then_some(node),
            8 => network.loss = rng.random_range(0.0..0.3),
            9 => network.work_time = ms(rng.random_range(0..2000)),
            10 => network.disk_errors = rng.random_range(0.0..0.5),
            11 | 12 => network.handle(node, News::Fetch(block.id().root, network.now + ms(5000))),
            13 => network.publish(1, block),
            _ => {
                blocks.push(if seed.is_multiple_of(3) {
                    Sample::invalid(near)
                } else {
                    Sample::new(near, 64)
                });
                network.publish(1, blocks.last().unwrap());
            }
        }
        network.run(ms([0, 10, 100, 1000][rng.random_range(0..4)]));
    }
}

#[test]
fn no_order_of_the_drivers_inputs_breaks_a_node_or_gets_an_honest_one_banned() {
    // In seed 29, a seeder that begins to wait wakes feeds.
    [0, 1, 29].into_iter().for_each(do_odd_things);
}

#[test]
#[ignore = "long: .ci/run runs it"]
fn many_more_orders_of_the_drivers_inputs() {
    let has_failed = |&seed: &u64| std::panic::catch_unwind(|| do_odd_things(seed)).is_err();
    assert_eq!(sorted((2..500).filter(has_failed).take(5)), [0; 0]);
}

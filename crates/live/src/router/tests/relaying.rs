//! Another's live block: taking it in, passing it on, and moving a lane that does not flow.

use super::scripted::*;
use crate::fixture::*;
use crate::router::tests::node::{Job, News};
use crate::wire::{Hop, Message, PieceId};
use crate::{IndexSet, PeerId};

#[test]
fn pieces_that_overtake_their_header_are_used_when_it_comes() {
    let mut node = Scripted::ready(4, SLOT);
    let block = Sample::new(SLOT, 32);
    node.send_chunks(PROPOSER, &block, &set(0..32), Hop::Seed);
    assert!(node.during(ms(0), |node| node.announce(PROPOSER, &block)).has(&block));
}

#[test]
fn a_stranger_has_no_grant_and_a_provider_keeps_its_own_only_with_useful_pieces() {
    let Relay { mut node, block, .. } = Relay::new();
    let lane = node.far_lane();
    let provider = node.provider(lane).unwrap();
    let is_stranger = |peer: &PeerId| ![provider, PROPOSER].contains(peer);
    let stranger = node.members(lane).into_iter().find(is_stranger).unwrap();
    let chunks = node.lane_chunks(lane, &block);
    node.announce(provider, &block);
    let mut grant_after = |peer, chunks: &IndexSet, times| {
        let seen = node.during(ms(10), |node| {
            (0..times).for_each(|_| node.send_chunks(peer, &block, chunks, Hop::Relay));
            node.say(peer, Message::Keep(true));
        });
        seen.grant(peer).unwrap()
    };
    assert_eq!(grant_after(stranger, &chunks, 0), 0.0);
    let full = grant_after(provider, &chunks, 1);
    assert!(full > 1e6 && grant_after(provider, &chunks, 5) < full / 10.0);
    grant_after(PROPOSER, &set(0..128), 1);
    assert!(grant_after(provider, &chunks, 0) > full / 2.0, "it was one of the block's sources");
}

#[test]
fn a_provider_earns_nothing_by_sending_another_lanes_chunks() {
    let (mut node, block) = (Scripted::ready(16, SLOT), Sample::new(SLOT, 1024));
    let provider = node.provider(node.far_lane()).unwrap();
    let chunks = node.lane_chunks(node.my_lane(), &block);
    let [before, after] = [IndexSet::EMPTY, chunks].map(|chunks| {
        let seen = node.during(ms(10), |node| {
            node.announce(provider, &block);
            node.send_chunks(provider, &block, &chunks, Hop::Relay);
            node.say(provider, Message::Keep(true));
        });
        seen.grant(provider).unwrap()
    });
    assert!(after < before / 2.0, "{after} of {before}");
}

#[test]
fn a_relay_earns_nothing_for_chunks_that_waited_for_anothers_proof() {
    let [own, anothers] = [true, false].map(|is_own_proof| {
        let (mut node, block) = (Scripted::ready(16, SLOT), Sample::new(SLOT, 1024));
        let lane = node.far_lane();
        let provider = node.provider(lane).unwrap();
        let other = node.members(lane).into_iter().find(|&peer| peer != provider).unwrap();
        let seen = node.during(ms(10), |node| {
            [provider, other].into_iter().for_each(|peer| node.announce(peer, &block));
            let chunks = node.lane_chunks(lane, &block);
            for index in chunks.iter() {
                node.send_piece(provider, block.piece(PieceId::Chunk(index as u16), Hop::Relay));
            }
            for index in chunks.iter().step_by(block.layout().group_size() as usize) {
                let proof = PieceId::Proof(block.layout().group_of(index) as u16);
                let giver = if is_own_proof { provider } else { other };
                node.send_piece(giver, block.piece(proof, Hop::Relay));
            }
            node.say(provider, Message::Keep(true));
        });
        seen.grant(provider).unwrap()
    });
    assert!(anothers < own / 2.0, "{anothers} against {own}");
}

#[test]
fn a_proposer_is_told_of_its_grant_before_its_turn() {
    let mut node = Scripted::ready(16, SLOT);
    let (next, turn) = (node.add_subscriber(), SLOT + 10);
    node.add_epoch(turn, 16, next);
    let seen = node.during(ms(10), |node| node.handle(News::Slot(turn - 1)));
    assert!(seen.grant(next).unwrap() > 1e6);
}

/// A node with a subscriber, that has just had the header of a live block.
struct Relay {
    node: Scripted,
    block: Sample,
    subscriber: PeerId,
}

impl Relay {
    fn new() -> Self {
        let mut node = Scripted::ready(16, SLOT);
        let (block, subscriber) = (Sample::new(SLOT, 128), node.add_subscriber());
        node.during(ms(50), |node| node.announce(PROPOSER, &block));
        Self { node, block, subscriber }
    }

    /// So many chunks of the node's lane, after the first `skipped`.
    fn lane(&self, skipped: usize, count: usize) -> IndexSet {
        let lane = self.node.lane_chunks(self.node.my_lane(), &self.block);
        lane.iter().skip(skipped).take(count).collect()
    }

    fn seed(&mut self, chunks: &IndexSet) -> Seen {
        self.node.during(ms(150), |n| n.send_chunks(PROPOSER, &self.block, chunks, Hop::Seed))
    }
}

#[test]
fn a_linked_proposer_is_told_what_has_come_whenever_there_is_news_and_at_the_verdict() {
    let mut relay = Relay::new();
    assert_eq!(relay.seed(&relay.lane(0, 8)).reports(PROPOSER), [relay.lane(0, 8)]);
    assert_eq!(relay.node.watch(ms(300)).reports(PROPOSER), []);
    assert_eq!(relay.seed(&relay.lane(8, 8)).reports(PROPOSER), [relay.lane(0, 16)]);
    assert_eq!(relay.seed(&set(0..128)).reports(PROPOSER), [set(0..256)]);
}

#[test]
fn a_lost_chunk_is_sent_again() {
    let mut relay = Relay::new();
    let mates = relay.node.members(relay.node.my_lane());
    mates.into_iter().for_each(|mate| relay.node.disconnect(mate));
    relay.node.chunks_to_lose = 1;
    let sent = relay.seed(&relay.lane(0, 8)).pieces(relay.subscriber);
    let chunks = pick!(sent, PieceId::Chunk(index) => *index);
    assert_eq!(chunks.len(), 9);
    assert!(chunks[1..].contains(&chunks[0]));
}

#[test]
fn a_subscriber_that_reserves_its_downlink_gets_no_later_block_until_it_lifts_that() {
    let Relay { mut node, block, subscriber } = Relay::new();
    let later = Sample::new(SLOT + 1, 128);
    let seeds: IndexSet = node.lane_chunks(node.my_lane(), &later).iter().take(8).collect();
    node.say(subscriber, Message::Reserve(block.id(), true));
    node.announce(PROPOSER, &later);
    let seen = node.during(ms(150), |n| n.send_chunks(PROPOSER, &later, &seeds, Hop::Seed));
    assert_eq!(seen.pieces(subscriber), []);
    let seen = node.during(ms(150), |n| n.say(subscriber, Message::Reserve(block.id(), false)));
    assert_eq!(seen.chunks(subscriber), seeds);
}

#[test]
fn a_subscriber_that_stops_or_refuses_a_block_gets_no_more_of_it() {
    for message in [Message::Stop, Message::Refuse] {
        let mut relay = Relay::new();
        let (first, later) = (relay.lane(0, 8), relay.lane(8, 8));
        assert_eq!(relay.seed(&first).chunks(relay.subscriber), first);
        relay.node.say(relay.subscriber, message(relay.block.id()));
        assert_eq!(relay.seed(&later).pieces(relay.subscriber), []);
    }
}

#[test]
fn a_subscriber_that_lacks_a_proof_gets_it_again() {
    let mut relay = Relay::new();
    let sent = relay.seed(&relay.lane(0, 1)).pieces(relay.subscriber);
    let group = pick!(sent, PieceId::Proof(group) => *group)[0];
    let ask = Message::NeedProof(relay.block.id(), group);
    let seen = relay.node.during(ms(50), |node| node.say(relay.subscriber, ask));
    assert_eq!(seen.pieces(relay.subscriber), [PieceId::Proof(group)]);
}

#[test]
fn a_lane_mate_that_connects_during_a_block_gets_the_seeds_so_far() {
    let mut relay = Relay::new();
    let (mate, seeds) = (relay.node.members(relay.node.my_lane())[0], relay.lane(0, 4));
    relay.node.disconnect(mate);
    relay.seed(&seeds);
    assert_eq!(relay.node.during(ms(200), |node| node.connect(mate)).chunks(mate), seeds);
}

/// Sends a block through every lane but one, whose other members say that they have it all. Returns
/// the member that is then asked for that lane, which sends it.
fn starve(node: &mut Scripted, starved: usize) -> Option<PeerId> {
    let block = Sample::new(SLOT, 256);
    let source = |lane| node.provider(lane).unwrap_or(node.members(lane)[0]);
    let mut sources: Vec<_> = (0..4).map(|lane| (lane != starved).then(|| source(lane))).collect();
    sources.iter().flatten().for_each(|&peer| node.announce(peer, &block));
    let mut sent = [0; 4];
    for _ in 0..40 {
        let seen = node.during(ms(25), |node| {
            for (lane, &peer) in sources.iter().enumerate() {
                let Some(peer) = peer else { continue };
                let chunks =
                    node.lane_chunks(lane, &block).iter().skip(sent[lane]).take(2).collect();
                let hop = if lane == node.my_lane() { Hop::Copy } else { Hop::Relay };
                node.send_chunks(peer, &block, &chunks, hop);
                sent[lane] += 2;
            }
        });
        for peer in seen.told(|message| matches!(message, Message::Query(_))) {
            node.say(peer, Message::Holding(block.id(), node.lane_chunks(starved, &block)));
        }
        if let [peer, ..] = seen.told(|message| matches!(message, Message::Want { .. }))[..] {
            node.announce(peer, &block);
            sources[starved] = Some(peer);
        }
        if seen.has(&block) {
            return sources[starved];
        }
    }
    None
}

#[test]
fn a_provider_that_withholds_loses_the_lane_of_this_block_and_then_the_subscription() {
    let mut node = Scripted::ready(16, SLOT);
    let lane = node.far_lane();
    let liar = node.provider(lane).unwrap();
    let helper = starve(&mut node, lane).expect("the lane moves");
    assert!(helper != liar && node.members(lane).contains(&helper));
    node.run(ms(2500));
    assert_eq!(node.provider(lane), Some(helper), "it has delivered, and the others have not");
}

#[test]
fn providers_that_send_nothing_as_a_block_begins_are_probed() {
    at_any_time(|wait| {
        let mut node = Scripted::ready(16, SLOT);
        node.run(wait);
        node.unreachable = pick!(node.providers(), &peer if peer != PROPOSER => peer);
        let seen = node.during(ms(200), |node| node.announce(PROPOSER, &Sample::new(SLOT, 128)));
        let is_probe = |packet: &crate::wire::Packet| packet.stamp.is_some_and(|s| s.urgent);
        let probed = pick!(seen.packets, (peer, packet) if is_probe(packet) => *peer);
        assert!(node.unreachable.iter().all(|peer| probed.contains(peer)));
    });
}

/// A node that has just received and saved a block.
fn holding(block: &Sample) -> Scripted {
    let mut node = Scripted::ready(4, SLOT);
    let seen = node.during(ms(100), |node| {
        node.announce(PROPOSER, block);
        node.send_chunks(PROPOSER, block, &set(0..32), Hop::Seed);
    });
    assert!(seen.has(block));
    node
}

#[test]
fn a_peer_that_asks_for_a_receipt_gets_it() {
    let (block, peer) = (Sample::new(SLOT, 32), PeerId(2));
    let ask = Message::WantReceipts { block: block.id(), lane: false };
    let seen = holding(&block).during(ms(100), |node| node.say(peer, ask));
    let receipt = receipt_by(ME, &block.header, &holding(&block).epoch);
    let answer = Message::Receipts(block.id(), crate::wire::List(vec![receipt]));
    assert!(seen.messages(peer).contains(&answer));
}

#[test]
fn chunks_that_the_disk_loses_are_saved_again_from_memory() {
    let block = Sample::new(SLOT, 32);
    let seen = holding(&block).during(ms(500), |n| n.handle(News::Lost(block.id(), set(3..9))));
    assert_eq!(pick!(seen.outputs, Job::Save(_, chunks) => chunks.indexes()), [set(3..9)]);
}

/// The proposer seeds a node's whole lane, after a lane-mate has perhaps sent one chunk. Gives how many
/// blocks' worth the node passes on, before and after a provider has sent something too.
fn copies_of_a_whole_lane(has_recipe: bool, mate_sends: bool) -> [f64; 2] {
    let (mut node, block) = (Scripted::ready(16, SLOT), Sample::new(SLOT, 512));
    let (lane, far) = (node.lane_chunks(node.my_lane(), &block), node.far_lane());
    let (mut mates, provider) = (node.members(node.my_lane()), node.provider(far).unwrap());
    mates.retain(|&mate| mate != PROPOSER && mate != ME);
    let subscriber = node.add_subscriber();
    let one = |chunks: &IndexSet| chunks.iter().take(1).collect();
    let before = node.during(ms(1000), |node| {
        node.announce(PROPOSER, &block);
        if has_recipe {
            let (signer, commitment) = (config(PROPOSER), Sample::new(7, 32).header.commitment);
            let content = crate::Content::Recipe { block: block.header, parity: 20 };
            let blob =
                crate::BlobHeader::sign(&signer.chain, &signer.key, SLOT, commitment, content);
            node.say(PROPOSER, Message::AnnounceBlob(999, blob.into()));
        }
        if mate_sends {
            node.announce(mates[0], &block);
            node.send_chunks(mates[0], &block, &one(&lane), Hop::Copy);
        }
        node.say(subscriber, Message::More(block.id()));
        node.send_chunks(PROPOSER, &block, &lane, Hop::Seed);
    });
    let after = node.during(ms(1000), |node| {
        node.announce(provider, &block);
        node.send_chunks(provider, &block, &one(&node.lane_chunks(far, &block)), Hop::Relay);
    });
    for peer in [mates[1], subscriber] {
        let mut got = before.chunks(peer);
        got.add_all(&after.chunks(peer));
        assert_eq!(got, lane, "in the end each has every seed");
    }
    [before, after].map(|seen| {
        let takers = mates.iter().chain([&subscriber]);
        f64::from(takers.map(|&peer| seen.chunks(peer).len()).sum::<u32>()) / 512.0
    })
}

#[test]
fn a_node_that_hears_only_the_proposer_leaves_room_in_the_cap_to_stand_in_for_it() {
    let [before, after] = copies_of_a_whole_lane(true, false);
    assert!((0.4..=0.8).contains(&before) && after > 0.0, "{before} and then {after}");
}

/// The parts that it must yet deal take 1.2 blocks of the 2.4.
#[test]
#[should_panic(expected = "no room is left")]
fn known_issue_n_audit4_a_lone_entry_copies_all_if_one_peer_helps_or_there_is_no_recipe() {
    let copies = [(true, true), (false, false)].map(|(a, b)| copies_of_a_whole_lane(a, b)[0]);
    assert!(copies.iter().any(|&it| it <= 1.2), "no room is left: {copies:?}");
}

//! What fuzzing and review have found: inputs that once upset a swarm.

mod rig;

use crate::router::tests::node::{Job, News};
use std::sync::Arc;
use std::time::Duration;

use crate::wire::{Ack, Hop, Message, Packet, Stamp};
use crate::{IndexSet, Input, PeerId, Time};

use self::rig::{Block, Rig, roster, schedule};

const LIAR: PeerId = PeerId(2);
/// The current slot in most tests. Among eight validators it is the liar's.
const NOW: u64 = 98;

fn eight() -> Rig {
    Rig::new(8, 7, NOW)
}

/// An old block that the peers hold, and that the swarm has not heard of.
fn missed_block(rig: &mut Rig) -> Block {
    let block = rig.block(1, 100_000);
    rig.library.push(block.clone());
    block
}

#[test]
fn a_first_packet_that_claims_to_be_late_is_not_answered_for_ever() {
    let mut rig = eight();
    let stamp = Some(Stamp { number: 0xabab, ticks: 0, urgent: true });
    rig.handle(Input::Packet(LIAR, Packet { stamp, ..Packet::default() }));
    rig.drain();
}

#[test]
fn refusing_a_former_validator_ends_its_old_link_too() {
    let mut rig = Rig::new(8, 7, 0);
    let next = rig.epoch.next(4, roster(7), [0; 32], schedule(7));
    rig.handle(News::Epoch(Arc::new(next)));
    rig.handle(News::Slot(200));
    rig.connect(PeerId(7));
    assert!(rig.drain().iter().all(|(peer, _)| *peer != PeerId(7)));
}

#[test]
fn a_proposer_that_drips_its_block_does_not_hold_up_old_ones() {
    let mut rig = eight();
    let (missed, dripped) = (missed_block(&mut rig), rig.block(NOW, 1_000_000));
    rig.say(LIAR, missed.announcement());
    rig.say(LIAR, dripped.announcement());
    let mut indexes = 0..;
    let drip = |rig: &mut Rig| rig.give(LIAR, &dripped, indexes.next().unwrap(), Hop::Relay);
    rig.obtain(&missed, drip);
}

#[test]
fn signing_a_root_again_without_its_chunks_does_not_hide_it_from_a_fetch() {
    let mut rig = Rig::new(16, 15, NOW);
    let missed = missed_block(&mut rig);
    rig.say(LIAR, rig.sign(NOW - 16, missed.encoded.clone()).announcement());
    rig.obtain(&missed, |_| {});
}

#[test]
fn signing_a_root_again_without_its_chunks_does_not_hide_it_from_a_query() {
    let mut rig = eight();
    // For its first 6 s a process rations its answers, in case it has just published.
    rig.run(7_000);
    let held = missed_block(&mut rig);
    rig.obtain(&held, |_| {});
    for slot in [NOW - 16, NOW - 8] {
        rig.say(LIAR, rig.sign(slot, held.encoded.clone()).announcement());
    }
    rig.say(PeerId(1), Message::Query(held.header.id()));
    let mut said = rig.drain().into_iter().flat_map(|(_, packet)| packet.messages);
    let holding = Message::Holding(held.header.id(), held.every_chunk());
    assert!(said.any(|(_, message)| message == holding));
}

/// The same in a process's first 6 s, when its answers may have to wait their turn.
#[test]
fn signing_a_root_again_does_not_hide_it_from_a_query_just_after_a_start() {
    let mut rig = eight();
    let held = missed_block(&mut rig);
    rig.obtain(&held, |_| {});
    for slot in [NOW - 16, NOW - 8] {
        rig.say(LIAR, rig.sign(slot, held.encoded.clone()).announcement());
    }
    rig.say(PeerId(1), Message::Query(held.header.id()));
    let mut said = Vec::new();
    for _ in 0..500 {
        said.extend(rig.drain().into_iter().flat_map(|(_, packet)| packet.messages).map(|m| m.1));
        rig.now += Duration::from_millis(1);
    }
    assert!(said.contains(&Message::Holding(held.header.id(), held.every_chunk())));
}

#[test]
fn headers_without_blocks_do_not_fill_the_room_for_old_ones() {
    let mut rig = eight();
    let missed = missed_block(&mut rig);
    // A client waits for each, as a chain would that had seen their roots.
    for slot in (2..NOW - 2).filter(|slot| matches!(slot % 8, 2 | 3)) {
        let withheld = rig.block(slot, 1_000);
        rig.say(LIAR, withheld.announcement());
        rig.handle(News::Fetch(withheld.root(), Time::NEVER));
    }
    rig.run(7_000);
    rig.obtain(&missed, |_| {});
}

#[test]
fn old_blocks_that_drip_in_do_not_keep_a_client_waiting() {
    let mut rig = eight();
    let missed = missed_block(&mut rig);
    let dripped = [2, 10, 18].map(|slot| rig.block(slot, 1_000_000));
    dripped.iter().for_each(|block| rig.say(LIAR, block.announcement()));
    rig.run(500);
    let mut indexes = 0..;
    let drip = |rig: &mut Rig| {
        let index = indexes.next().unwrap();
        dripped.iter().for_each(|block| rig.give(LIAR, block, index, Hop::Relay));
    };
    rig.obtain(&missed, drip);
}

#[test]
fn a_leech_cannot_keep_the_room_for_old_blocks_to_itself() {
    let mut rig = eight();
    let pinned: Vec<_> = (10..26).map(|slot| rig.block(slot, 100_000)).collect();
    for block in &pinned {
        rig.library = vec![block.clone()];
        rig.obtain(block, |_| {});
        pinned.iter().for_each(|block| sip(&mut rig, block));
    }
    let missed = missed_block(&mut rig);
    let sips = |rig: &mut Rig| pinned.iter().for_each(|block| sip(rig, block));
    rig.obtain(&missed, sips);
}

/// Asks for one chunk, which keeps the block in use.
fn sip(rig: &mut Rig, block: &Block) {
    let (proofs, chunks) = (IndexSet::default(), (0..1).into());
    rig.say(LIAR, Message::Want { block: block.header.id(), proofs, chunks });
}

/// Seeds a lane to the swarm, and says how much of it a subscriber has after a second, if a
/// lane-mate does `mischief` every 10 ms.
fn relayed_despite(mischief: impl Fn(&mut Rig, PeerId, &Block)) -> f64 {
    let mut rig = eight();
    let (block, lanes) = (rig.block(NOW, 16_000_000), rig.epoch.lanes().clone());
    let lane = lanes.lane_of(PeerId(0)).unwrap();
    let other =
        |lane| *lanes.members(lane).iter().find(|p| ![PeerId(0), LIAR].contains(p)).unwrap();
    let (mate, subscriber) = (other(lane), other(1 - lane));
    rig.say(subscriber, Message::Subscribe { epoch: 0, limit: u16::MAX });
    rig.run(100);
    rig.say(LIAR, block.announcement());
    let seeds = lanes.chunks(lane, block.header.commitment.layout());
    seeds.iter().take(500).for_each(|index| rig.give(LIAR, &block, index, Hop::Seed));
    for _ in 0..100 {
        mischief(&mut rig, mate, &block);
        rig.run(10);
    }
    f64::from(rig.delivered.get(&subscriber).map_or(0, IndexSet::len)) / 500.0
}

#[test]
fn a_lane_mate_that_claims_to_lose_everything_does_not_starve_subscribers() {
    assert_eq!(relayed_despite(|rig, mate, _| _ = rig.deniers.insert(mate)), 1.0);
}

#[test]
fn a_lane_mate_that_asks_again_and_again_does_not_starve_subscribers() {
    let greed = |rig: &mut Rig, mate, block: &Block| {
        let (proofs, chunks) = (IndexSet::default(), block.every_chunk());
        rig.say(mate, Message::Want { block: block.header.id(), proofs, chunks });
    };
    assert_eq!(relayed_despite(greed), 1.0);
}

#[test]
fn one_peer_cannot_talk_the_downlink_down() {
    let mut rig = eight();
    let dripped = rig.block(NOW, 1_000_000);
    rig.say(LIAR, dripped.announcement());
    for index in 0..100 {
        rig.numbers.get_mut(&LIAR).unwrap().packet += 50;
        rig.give(LIAR, &dripped, index, Hop::Relay);
        rig.run(30);
    }
    assert_eq!(rig.swarm.status().down_mbps, 100.0);
}

#[test]
fn liars_that_crowd_a_proposer_cannot_end_its_seeding_with_false_receipts() {
    let (honest, liars) = (80, 300);
    let mut rig = Rig::new(1_000, honest + liars, 0);
    let block = rig.block(0, 1_000_000);
    rig.handle(Input::Publish(0, block.encoded.clone()));
    let sign = |rig: &mut Rig, liar| {
        let id = block.header.id();
        let receipt = crate::fixture::receipt_by(PeerId(liar), &block.header, &rig.epoch);
        rig.say(PeerId(liar), Message::Receipts(id, crate::wire::List(vec![receipt])));
    };
    (1..=liars).for_each(|liar| sign(&mut rig, liar));
    // At first a proposer holds out for half of the stake, which would hide too low a threshold.
    rig.run(4_000);
    assert!(rig.swarm.is_needed());
    // Those receipts were heard: the seeding ends at just over a third of the stake.
    (liars + 1..=333).for_each(|signer| sign(&mut rig, signer));
    assert!(rig.swarm.is_needed());
    sign(&mut rig, 334);
    assert!(!rig.swarm.is_needed());
}

#[test]
fn a_block_that_is_published_again_after_a_restart_waits_for_a_new_allowance() {
    let mut rig = Rig::new(8, 7, 8);
    let block = rig.block(8, 300_000);
    let (header, chunks) = (Box::new(block.header), Default::default());
    rig.handle(News::Restored { header, chunks });
    rig.handle(Input::Publish(8, block.encoded));
    rig.run(6000);
    assert!(rig.delivered.is_empty());
    rig.run(1000);
    assert!(!rig.delivered.is_empty());
}

#[test]
#[should_panic(expected = "nothing has left in 2 s")]
fn known_issue_r8_a_block_that_is_published_again_after_a_crash_is_late() {
    let mut rig = Rig::new(8, 7, 8);
    let block = rig.block(8, 300_000);
    rig.handle(News::Restored { header: Box::new(block.header), chunks: Default::default() });
    rig.handle(Input::Publish(8, block.encoded));
    rig.run(2000);
    assert!(!rig.delivered.is_empty(), "nothing has left in 2 s");
}

#[test]
fn a_piece_that_is_reported_lost_after_it_has_left_memory_is_not_sent_from_there() {
    let mut rig = Rig::new(8, 0, 8);
    let block = rig.block(9, 100_000);
    let id = block.header.id();
    let chunks = IndexSet::from(0..4);
    rig.handle(News::Restored { header: Box::new(block.header), chunks: chunks.clone() });
    let lanes = rig.epoch.lanes();
    let liar = (2..8).map(PeerId).find(|&peer| lanes.lane_of(peer) != lanes.lane_of(PeerId(0)));
    let liar = liar.unwrap();
    rig.connect(liar);
    rig.say(liar, Message::Subscribe { epoch: 0, limit: u16::MAX });

    // Time passes with no acknowledgement, and then one admits only to the newest packet.
    let mut has_sent_piece = false;
    let mut wait = |rig: &mut Rig, millis: u64| {
        let mut newest = 0;
        for _ in 0..millis / 10 {
            rig.now += Duration::from_millis(10);
            for (_, packet) in rig.drain() {
                newest = packet.stamp.map_or(newest, |stamp| stamp.number);
                has_sent_piece |= packet.piece.is_some();
            }
            while let Some(output) = rig.swarm.poll_output() {
                if let Job::Load(_, wanted) = output {
                    let pieces = wanted.iter().map(|index| block.encoded.chunk(index)).collect();
                    rig.handle(News::Loaded(id, Ok(pieces)));
                }
            }
        }
        let ack = Ack { newest, grant_kb_per_s: 1_000, ..Ack::default() };
        Input::Packet(liar, Packet { ack: Some(Box::new(ack)), ..Packet::default() })
    };
    // A long round trip keeps the link from falling silent while the block idles out of memory.
    let slow_ack = wait(&mut rig, 10);
    wait(&mut rig, 900);
    rig.handle(slow_ack);
    rig.say(liar, Message::Want { block: id, proofs: IndexSet::EMPTY, chunks });
    let report_of_loss = wait(&mut rig, 2_000);
    assert!(has_sent_piece);

    rig.say(liar, block.announcement());
    rig.handle(report_of_loss);
    assert!(rig.drain().iter().all(|(_, packet)| packet.piece.is_none()));
}

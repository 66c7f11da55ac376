use super::stored::{HAND_OVER_AFTER, READ_AHEAD};
use super::*;
use crate::Purpose;
use crate::egress::Pace;
use crate::fixture::*;
use crate::transfers::tests::{OLD, Rig, loads, saves};
use crate::wire::PieceId::{Chunk, Proof};
use crate::wire::{Hop, PieceId};

/// A live block with k = 32, in which each chunk has a proof of its own.
fn live(rig: &mut Rig) -> Sample {
    let block = Sample::new(SLOT, 32);
    rig.announce(block.header);
    block
}

fn first(chunks: &IndexSet, count: usize) -> IndexSet {
    chunks.iter().take(count).collect()
}

/// These chunks on their way to one peer, each after its proof.
fn going_to(peer: PeerId, chunks: &IndexSet) -> Vec<(PeerId, PieceId)> {
    chunks
        .iter()
        .flat_map(|index| [(peer, Proof(index as u16)), (peer, Chunk(index as u16))])
        .collect()
}

fn announced(effects: &Effects) -> Vec<PeerId> {
    sorted(pick!(effects.sent(), (peer, Message::Announce(..)) => *peer))
}

fn is_rebuilt(effects: &Effects) -> bool {
    effects.outputs.iter().any(|output| matches!(output, Output::Rebuild(..)))
}

#[test]
fn subscribers_get_the_header_at_once_and_then_this_nodes_lane_and_no_other() {
    let mut rig = Rig::new();
    let subscriber = rig.stranger;
    rig.world.add_subscriber(subscriber);
    rig.world.add_subscriber(PROPOSER);
    let block = Sample::new(SLOT, 32);
    assert_eq!(announced(&rig.announce(block.header)), [subscriber]);
    let mate = rig.world.mates()[0];
    rig.give(mate, &block, set(0..8), Hop::Copy);
    let own = first(&rig.own_lane(&block), 2);
    assert_eq!(rig.drain(Pace::Live), going_to(subscriber, &own));

    rig.verdict(&block);
    let rest = rig.own_lane(&block).difference(&own);
    assert_eq!(rig.drain(Pace::Live), going_to(subscriber, &rest), "it need not wait for those");
}

#[test]
fn too_many_subscribers_are_served_by_priority_and_an_asker_joins_them() {
    let mut rig = Rig::new();
    rig.world = World::linked(100);
    let room = rig.world.overlays.of(&rig.world.epoch).room(&rig.world.peers.for_overlay());
    let others = (2..100).map(PeerId).filter(|peer| !rig.world.mates().contains(peer));
    let priority = |&peer: &PeerId| rig.world.epoch.lanes().priority(peer, ME);
    let is_high = |peer: &PeerId| priority(peer) < feeds::Tuning::default().spare_level as usize;
    let crowd: Vec<_> = others.filter(is_high).take(room + 2).collect();
    crowd[1..].iter().for_each(|&peer| rig.world.add_subscriber(peer));
    let block = rig.complete(SLOT);
    rig.want(crowd[0], block.header, rig.own_lane(&block));
    let served = pick!(rig.drain(Pace::Live), (peer, _) => *peer);
    assert!(crowd.iter().all(|peer| served.contains(peer)));
    assert!(served.is_sorted_by_key(|&peer| rig.world.epoch.lanes().priority(peer, ME)));
}

#[test]
fn only_a_seed_of_this_nodes_lane_from_the_proposer_is_copied_to_its_mates() {
    let mut rig = Rig::new();
    let block = live(&mut rig);
    let own = rig.own_lane(&block);
    let mates = sorted(rig.world.mates());
    rig.world.peers.links.end_session(&mut rig.world.cx, mates[0]);
    rig.give(rig.stranger, &block, first(&own, 2), Hop::Seed);
    rig.give(PROPOSER, &block, first(&own, 3), Hop::Relay);
    rig.give(PROPOSER, &block, set(0..8).difference(&own), Hop::Seed);
    assert!(rig.call(|transfers, cx, env| transfers.on_link_up(cx, mates[1], env)).is_empty());
    assert_eq!(rig.drain(Pace::Live), []);

    assert_eq!(announced(&rig.give(PROPOSER, &block, first(&own, 1), Hop::Seed)), mates[1..]);
    assert_eq!(rig.drain(Pace::Live).len(), 2 * (mates.len() - 1));
    rig.world.link([mates[0]]);
    for peer in [mates[0], rig.stranger] {
        rig.call(|transfers, cx, env| transfers.on_link_up(cx, peer, env));
    }
    assert_eq!(rig.drain(Pace::Live), going_to(mates[0], &first(&own, 1)), "it was late");
}

#[test]
fn this_nodes_own_lane_goes_on_while_the_block_is_rebuilt_and_stops_at_the_verdict() {
    let mut rig = Rig::new();
    let block = live(&mut rig);
    let own = rig.own_lane(&block);
    let mates = rig.world.mates();
    rig.world.wait(ms(10));
    rig.give(mates[0], &block, own.intersection(&set(0..32)), Hop::Copy);
    rig.world.wait(ms(10));
    assert!(!is_rebuilt(&rig.give(PROPOSER, &block, set(0..31).difference(&own), Hop::Seed)));
    rig.give(PROPOSER, &block, first(&set(40..64).difference(&own), 1), Hop::Seed);
    assert!(rig.get(block.header).unwrap().is_decoding());
    let late = first(&own.difference(&set(0..32)), 1);
    assert_eq!(rig.give(mates[1], &block, late, Hop::Copy).stopped(), []);
    assert_eq!(rig.give(rig.stranger, &block, set(0..8), Hop::Relay).stopped(), [rig.stranger]);
    assert_eq!(rig.verdict(&block).stopped(), sorted([mates[0], mates[1]]));
    assert_eq!(rig.give(PROPOSER, &block, own.clone(), Hop::Seed).stopped(), []);
    assert_eq!(rig.give(PROPOSER, &block, own, Hop::Copy).stopped(), [PROPOSER]);
}

#[test]
fn providers_are_stopped_at_the_kth_chunk_even_if_they_have_sent_nothing() {
    let mut rig = Rig::new();
    let block = live(&mut rig);
    rig.world.wait(ms(10));
    assert!(!is_rebuilt(&rig.give(PROPOSER, &block, set(0..31), Hop::Seed)));
    rig.world.wait(ms(10));
    let effects = rig.give(PROPOSER, &block, set(31..34), Hop::Seed);
    assert_eq!(pick!(effects.outputs, Output::Rebuild(_, _, pieces) => pieces.chunks.len()), [32]);
    assert_eq!(pick!(effects.signals, Signal::Gathered(_, at) => *at), [START + ms(10)]);
    let lanes = (0..4).filter(|&lane| lane != rig.world.lane_of(ME));
    assert_eq!(effects.stopped(), sorted(lanes.map(|lane| rig.world.provider(lane))));
}

#[test]
fn a_member_that_relays_a_lane_beside_its_provider_is_stopped() {
    let mut rig = Rig::new();
    let block = live(&mut rig);
    let lane = rig.world.epoch.lanes().chunks(rig.far_lane, block.layout());
    let chunk = first(&lane, 1);
    rig.give(rig.world.provider(rig.far_lane), &block, chunk.clone(), Hop::Relay);
    assert_eq!(rig.give(rig.world.mates()[0], &block, chunk.clone(), Hop::Relay).stopped(), []);
    assert_eq!(rig.give(rig.stranger, &block, chunk.clone(), Hop::Copy).stopped(), []);
    assert_eq!(rig.give(rig.stranger, &block, chunk, Hop::Relay).stopped(), [rig.stranger]);
}

#[test]
fn a_block_that_is_only_being_served_takes_no_pieces() {
    let mut rig = Rig::new();
    let block = Sample::new(OLD, 32);
    rig.want(rig.stranger, block.header, set(0..1));
    assert_eq!(rig.give(PROPOSER, &block, set(0..9), Hop::Seed).stopped(), [PROPOSER]);
    assert_eq!(rig.transfers.chunks(block.id()), Some(&IndexSet::EMPTY));
}

#[test]
fn an_overdue_blocks_lane_is_handed_over_as_far_as_it_has_come() {
    let mut rig = Rig::new();
    let block = live(&mut rig);
    let own = rig.own_lane(&block);
    rig.give(PROPOSER, &block, set(0..9).difference(&own), Hop::Seed);
    let saved = [1, 2, 3, 4, 16].map(|count| {
        rig.give(PROPOSER, &block, first(&own, count), Hop::Seed);
        let mut saved = saves(&rig.tick_after(HAND_OVER_AFTER - NANO));
        assert!(saved.is_empty() || count == 16);
        saved.extend(saves(&rig.tick_after(NANO)));
        saved.iter().for_each(|chunks| rig.world.store(&block.header, chunks.clone()));
        saved.iter().map(IndexSet::len).sum::<u32>()
    });
    assert_eq!(saved, [1, 1, 1, 1, 12]);
}

#[test]
fn a_fetch_reads_the_disk_before_it_asks_anybody_and_rebuilds_from_it_if_that_is_enough() {
    for (on_disk, is_enough) in [(set(0..31), false), (set(0..32), true)] {
        let mut rig = Rig::new();
        let block = Sample::new(OLD, 32);
        rig.world.store(&block.header, on_disk.clone());
        assert_eq!(loads(&rig.fetch(block.header, Goal::Block)), std::slice::from_ref(&on_disk));
        assert!(rig.tick_after(ms(9000)).is_empty());
        assert_eq!(is_rebuilt(&rig.loaded(&block, &on_disk)), is_enough);
        let signals = rig.tick_after(NANO).signals;
        assert_eq!(matches!(signals[..], [Signal::Seek(..)]), !is_enough);
    }
}

#[test]
fn a_fetch_that_begins_during_a_read_for_an_asker_never_has_two_reads_under_way() {
    let mut rig = Rig::new();
    let block = Sample::new(OLD, 32);
    rig.world.store(&block.header, set(0..40));
    rig.want(rig.stranger, block.header, set(0..32));
    assert_eq!(loads(&rig.tick_after(NANO)), [set(0..32)]);
    assert_eq!(loads(&rig.fetch(block.header, Goal::Block)), []);
    rig.want(rig.stranger, block.header, set(32..40));
    assert!(is_rebuilt(&rig.loaded(&block, &set(0..32))));
    assert_eq!(loads(&rig.tick_after(NANO)), [set(32..40)]);
}

#[test]
fn a_fetch_for_custody_saves_its_chunks_as_soon_as_they_are_there_and_then_ends() {
    let mut rig = Rig::new();
    let block = Sample::new(OLD, 32);
    let own = rig.own_lane(&block);
    rig.fetch(block.header, Goal::Chunks(own.clone()));
    rig.give(rig.stranger, &block, own.clone(), Hop::Relay);
    let effects = rig.tick_after(NANO);
    assert_eq!((saves(&effects), effects.stopped()), (vec![own], vec![rig.stranger]));
    assert!(!rig.transfers.is_under_way(block.id(), false));
}

#[test]
fn an_asker_is_served_from_the_disk_a_little_ahead_and_is_told_if_it_wants_what_is_not_there() {
    let mut rig = Rig::new();
    let block = Sample::new(OLD, 512);
    let asker = rig.stranger;
    let ahead = READ_AHEAD as u32;
    rig.world.store(&block.header, set(0..ahead + 9));
    assert_eq!(announced(&rig.want(asker, block.header, set(0..512))), [asker]);
    assert_eq!(rig.drain(Pace::Scavenger), []);
    let effects = rig.tick_after(NANO);
    assert_eq!(effects.sent(), [(asker, Message::Holding(block.id(), set(0..ahead + 9)))]);
    assert_eq!(loads(&effects), [set(0..ahead)]);
    rig.loaded(&block, &set(0..ahead));
    assert!(rig.tick_after(NANO).is_empty());
    assert_eq!(rig.drain(Pace::Live), []);
    assert_eq!(rig.drain(Pace::Scavenger).len(), READ_AHEAD);
    assert_eq!(loads(&rig.tick_after(NANO)), [set(ahead..ahead + 9)]);
}

#[test]
fn damage_that_a_read_for_an_asker_finds_has_the_rest_of_the_block_checked() {
    let mut rig = Rig::new();
    let block = Sample::new(OLD, 32);
    rig.world.store(&block.header, set(0..32));
    rig.want(rig.stranger, block.header, set(0..4));
    rig.tick_after(NANO);
    rig.loaded(&block, &set(0..3));
    rig.transfers.on_stock_lost(block.id().root);
    assert_eq!(loads(&rig.tick_after(NANO)), [set(4..32)]);
}

#[test]
fn peers_that_ask_for_just_this_nodes_lane_of_a_live_block_rank_with_its_subscribers() {
    let mut rig = Rig::new();
    let block = rig.complete(SLOT);
    rig.want(PeerId(2), block.header, set(0..4));
    rig.want(PeerId(3), block.header, first(&rig.own_lane(&block), 1));
    assert_eq!(pick!(rig.drain(Pace::Live), (peer, _) => *peer), [3, 2, 2, 2, 2].map(PeerId));
}

#[test]
fn the_blocks_of_a_proposer_that_equivocates_are_sent_after_all_other_live_ones() {
    let mut rig = Rig::new();
    let transfers = [rig.complete(SLOT), rig.complete(SLOT + 1)];
    rig.announce(header(SLOT));
    for (block, chunks) in transfers.iter().zip([set(0..2), set(2..4)]) {
        rig.want(rig.stranger, block.header, chunks);
    }
    assert_eq!(rig.drain(Pace::Live), [2, 3, 0, 1].map(|index| (rig.stranger, Chunk(index))));
    let is_contested = transfers.map(|block| rig.get(block.header).unwrap().is_contested());
    assert_eq!(is_contested, [true, false]);
}

#[test]
fn a_peer_gets_a_proof_that_it_needs_only_if_it_has_been_sent_the_header() {
    let mut rig = Rig::new();
    let block = rig.complete(SLOT);
    rig.want(PeerId(2), block.header, set(0..0));
    for (peer, group) in [(2, 5), (2, 64), (3, 6)] {
        rig.transfers.on_need_proof(START, PeerId(peer), block.id(), group);
    }
    let next = [(); 2].map(|()| rig.next().map(|next| (next.piece.id, next.purpose)));
    assert_eq!(next, [Some((Proof(5), Purpose::Proof)), None]);
}

#[test]
fn a_peer_that_stops_or_refuses_or_leaves_gets_no_more_and_the_header_again_if_it_needs_it() {
    let mut rig = Rig::new();
    let block = rig.complete(SLOT);
    let peers = [2, 3, 4].map(PeerId);
    peers.iter().for_each(|&peer| _ = rig.want(peer, block.header, set(0..9)));
    rig.call(|transfers, cx, env| {
        transfers.on_stop(peers[0], block.id());
        transfers.on_refuse(cx, peers[1], block.id(), env);
        transfers.on_link_down(cx, peers[2]);
    });
    assert!(rig.next().is_none());
    let told = peers.map(|peer| announced(&rig.want(peer, block.header, set(0..0))).len());
    assert_eq!(told, [0, 1, 1]);

    let alias = rig.transfers.live_alias(block.id()).unwrap();
    for (id, hop) in [(Chunk(1), Hop::Seed), (Chunk(2), Hop::Relay)] {
        rig.transfers.on_lost(peers[0], crate::signal::Shipment { alias, id, hop });
    }
    assert_eq!(rig.drain(Pace::Live), [(peers[0], Chunk(2))]);
}

/// Sends seeds until there are none.
fn seed(rig: &mut Rig) -> Vec<(PeerId, PieceId)> {
    let steps = (0..200).flat_map(|_| {
        rig.world.wait(ms(5));
        rig.drain(Pace::Seed)
    });
    steps.collect()
}

#[test]
fn a_proposers_askers_wait_for_its_seeds_and_publishing_again_changes_nothing() {
    let mut rig = Rig::new();
    let block = Sample::new(MY_SLOT, 32);
    rig.publish(&block);
    rig.verdict(&block);
    rig.want(rig.stranger, block.header, set(0..4));
    assert!(rig.transfers.is_seeding() && rig.transfers.askers_wait(START, block.id()));
    assert_eq!(rig.drain(Pace::Live), []);
    rig.tick_after(NANO);
    let seeds = seed(&mut rig);
    assert_eq!(seeds.len(), 2 * 64);
    let mut entries =
        sorted(seeds.iter().map(|&(peer, _)| peer).filter(|&peer| peer != rig.stranger));
    entries.dedup();
    assert_eq!(announced(&rig.world.effects()), entries);
    rig.publish(&block);
    assert!(!rig.transfers.is_seeding() && !rig.transfers.askers_wait(rig.world.now(), block.id()));
    assert_eq!(rig.drain(Pace::Live).len(), 4);

    let alias = rig.transfers.live_alias(block.id()).unwrap();
    let (peer, id) = seeds[1];
    rig.transfers.on_lost(peer, crate::signal::Shipment { alias, id, hop: Hop::Relay });
    assert!(!rig.transfers.is_seeding());
    rig.transfers.on_lost(peer, crate::signal::Shipment { alias, id, hop: Hop::Seed });
    assert!(rig.transfers.is_seeding() && rig.needs_ticks());
    rig.transfers.on_spread(block.id());
    assert!(!rig.transfers.is_seeding());
}

#[test]
fn a_proposer_whose_entries_all_refuse_serves_askers_and_seeds_again_to_those_that_come_back() {
    let mut rig = Rig::new();
    let block = Sample::new(MY_SLOT, 32);
    rig.publish(&block);
    rig.call(|transfers, cx, env| {
        (1..16).for_each(|peer| transfers.on_refuse(cx, PeerId(peer), block.id(), env))
    });
    rig.want(rig.stranger, block.header, set(0..4));
    assert_eq!(seed(&mut rig), []);
    assert_eq!(rig.drain(Pace::Live).len(), 4);
    let stranger = rig.stranger;
    rig.call(|transfers, cx, env| _ = transfers.on_watch(cx, stranger, block.id(), env));
    assert_eq!(seed(&mut rig).len(), 2 * 32, "one entry needs k chunks, and their proofs");
}

#[test]
fn a_block_that_is_published_again_in_a_late_epoch_is_seeded_along_the_new_lanes() {
    let mut rig = Rig::new();
    let block = Sample::new(MY_SLOT, 32);
    rig.publish(&block);
    seed(&mut rig);
    let epoch = rig.world.add_epoch(MY_SLOT, validators(0..16), 0);
    rig.publish(&block);
    let seeds = pick!(seed(&mut rig), (peer, Chunk(index)) => (*peer, usize::from(*index)));
    assert_eq!(seeds.len(), 64);
    assert!(seeds.iter().all(|&(peer, index)| epoch.lanes().lane_of(peer) == Some(index % 4)));
}

use std::collections::BTreeSet;
use std::time::Duration;

use super::picking::{CROWD, MAX_SLEEP};
use super::*;
use crate::egress::Pace;
use crate::fixture::*;
use crate::signal::Goal;
use crate::transfers::tests::{OLD, Rig};
use crate::wire::{Hop, PieceId};
use crate::{Header, PeerId, Slot};

/// The bytes a second at which the slowest downlinks are taken to bring a block.
fn pace(rig: &Rig) -> f64 {
    let overlay = rig.world.overlays.of(rig.world.peers.members.current_epoch());
    overlay.contacts().cost().likely_pace() / WIRE_COST
}

/// How long a block may wait, less its own time.
fn max_wait() -> Duration {
    millis(Tuning::default().slack_ms)
}

fn spare_share(rig: &mut Rig) -> f64 {
    rig.world.call(|cx, env| rig.transfers.spare_share(cx.now, env)).unwrap_or(0.0)
}

fn place(rig: &Rig, header: Header) -> Time {
    rig.get(header).unwrap().ticket().unwrap().due_at
}

fn follows_lanes(rig: &Rig, header: Header) -> bool {
    rig.get(header).unwrap().fetcher().unwrap().follows_lanes()
}

/// The slots whose pieces go out, if each of these blocks is asked for less than a portion by its own peer.
fn order(rig: &mut Rig, blocks: &[Sample]) -> Vec<Slot> {
    order_up_to(rig, blocks, 24)
}

/// That order, if each peer asks for the other lanes' chunks below the index `end`.
fn order_up_to(rig: &mut Rig, blocks: &[Sample], end: u32) -> Vec<Slot> {
    for (block, peer) in blocks.iter().zip(2..) {
        rig.want(PeerId(peer), block.header, set(0..end).difference(&rig.own_lane(block)));
    }
    let peers = Vec::from_iter(std::iter::from_fn(|| rig.next()).map(|next| next.peer));
    let mut slots = pick!(peers, peer => blocks[peer.index() - 2].header.slot);
    slots.dedup();
    slots
}

#[test]
fn live_blocks_go_as_they_began_then_one_ahead_of_its_slot_then_old_ones() {
    let mut rig = Rig::new();
    let old = Sample::new(OLD, 32);
    rig.fetch(old.header, Goal::Block);
    rig.verdict(&old);
    let mut blocks = vec![old];
    for slot in [SLOT + 1, SLOT - 1, SLOT, SLOT - 2] {
        rig.world.wait(NANO);
        blocks.push(rig.complete(slot));
    }
    assert_eq!(order(&mut rig, &blocks), [SLOT - 1, SLOT, SLOT - 2, SLOT + 1, OLD]);
}

#[test]
fn a_block_keeps_its_place_however_long_it_has_waited() {
    let mut rig = Rig::new();
    let blocks = [SLOT - 1, SLOT, SLOT - 2].map(|slot| {
        rig.world.wait(NANO);
        rig.complete(slot)
    });
    rig.world.wait(max_wait());
    assert_eq!(order(&mut rig, &blocks), [SLOT - 1, SLOT, SLOT - 2]);
}

#[test]
fn askers_that_pass_their_portions_get_the_rest_in_the_same_order_once_all_have_had_one() {
    let mut rig = Rig::new();
    let slots = [SLOT - 1, SLOT, SLOT - 2];
    let blocks = slots.map(|slot| {
        rig.world.wait(NANO);
        rig.complete(slot)
    });
    assert_eq!(order_up_to(&mut rig, &blocks, 64), [slots, slots].concat());
}

#[test]
fn a_feed_that_gets_only_what_is_spare_holds_up_no_later_block_of_its_peer() {
    let mut rig = Rig::new();
    let [earlier, later] = [SLOT - 1, SLOT].map(|slot| {
        rig.world.wait(NANO);
        rig.complete(slot)
    });
    let (leech, alias) = (rig.stranger, rig.get(earlier.header).unwrap().alias());
    let feeds = rig.transfers.memory.by_alias_mut(alias).unwrap().feeds_mut();
    assert!(feeds.open_guest(leech, 0));
    (0..300).for_each(|_| feeds.on_lost(leech, PieceId::Chunk(0), Hop::Relay));
    let unspared = rig.drain(Pace::Live).len();
    assert!((1..300).contains(&unspared));
    rig.want(leech, later.header, set(0..2));
    assert_eq!(rig.drain(Pace::Live), [0, 1].map(|index| (leech, PieceId::Chunk(index))));
    assert!(rig.drain(Pace::Scavenger).len() >= 300 - unspared);
}

#[test]
fn in_a_crowd_of_leeches_that_ask_for_proofs_an_asker_for_unsent_chunks_is_favoured() {
    let mut rig = Rig { world: World::linked(50), ..Rig::new() };
    let (old, asker) = (Sample::new(OLD, 32), PeerId(2));
    rig.fetch(old.header, Goal::Block);
    rig.verdict(&old);
    for leech in (10..).take(CROWD + 8).map(PeerId) {
        rig.call(|transfers, cx, env| {
            let named = env.catalog.get(old.id()).unwrap().named();
            transfers.on_want(cx, leech, named, (&set(0..2), &set(0..64)), env)
        });
    }
    rig.want(asker, old.header, set(0..32));
    let picks = [(); 3].map(|()| rig.next().map(|next| (next.peer, next.piece.id)));
    assert_eq!(picks, [0, 1, 2].map(|index| Some((asker, PieceId::Chunk(index)))));
}

#[test]
fn a_block_passes_only_one_that_alone_would_make_it_late() {
    for (earlier_ms, ahead_ms, own_ms, passes) in [
        (1700.0, 0, 100.0, false),
        (1700.0, 0, 400.0, true),
        (1500.0, 500, 1500.0, false),
        (1500.0, 100, 1500.0, true),
    ] {
        let mut rig = Rig::new();
        let pace = pace(&rig);
        let of = |by, slot, takes_ms: f64| header_by(by, slot, (pace * takes_ms / 1e3) as u64, 0);
        let (earlier, own) = (of(PROPOSER, SLOT - 1, earlier_ms), of(PROPOSER, SLOT, own_ms));
        rig.announce(earlier);
        rig.world.wait(ms(ahead_ms) + NANO);
        rig.announce(own);
        assert_eq!(place(&rig, own) < place(&rig, earlier), passes, "{earlier_ms} ms, {own_ms} ms");
    }
}

#[test]
fn a_proposer_that_publishes_more_than_links_carry_queues_behind_itself() {
    // Two blocks of half a second leave the next one time, so it waits for both.
    for (takes_s, is_passed) in [(0.5, false), (1.2, true)] {
        let mut rig = Rig::new();
        let bytes = (takes_s * pace(&rig)) as u64;
        rig.world.begin_slot(MY_SLOT + 100);
        let flood = [MY_SLOT + 98, MY_SLOT + 99].map(|slot| header_by(PROPOSER, slot, bytes, 0));
        flood.iter().for_each(|&header| _ = rig.announce(header));
        rig.world.wait(ms(100));
        let modest = Sample::new(MY_SLOT + 100, 32);
        rig.publish(&modest);
        let modest = modest.header;
        assert!(place(&rig, flood[0]) < place(&rig, modest));
        assert_eq!(place(&rig, modest) < place(&rig, flood[1]), is_passed, "{takes_s} s");
    }
}

#[test]
fn this_nodes_own_block_sends_one_seed_and_then_waits_for_an_earlier_one() {
    let mut rig = Rig::new();
    rig.world.begin_slot(MY_SLOT + 200);
    for slot in [MY_SLOT + 100, MY_SLOT + 200] {
        rig.world.wait(NANO);
        rig.publish(&Sample::new(slot, 32));
    }
    assert_eq!([(); 4].map(|()| rig.next().unwrap().piece.alias), [1, 2, 1, 1]);
}

#[test]
fn with_no_backlog_seeds_pass_the_relays_of_an_overdue_block() {
    let seeds_go_first = |waited| {
        let mut rig = Rig::new();
        rig.world.begin_slot(MY_SLOT + 99);
        let earlier = rig.complete(MY_SLOT + 99);
        rig.want(rig.stranger, earlier.header, rig.own_lane(&earlier));
        rig.world.wait(waited);
        rig.world.begin_slot(MY_SLOT + 100);
        rig.publish(&Sample::new(MY_SLOT + 100, 32));
        [(); 2].map(|()| rig.next().unwrap().piece.hop) == [Hop::Seed; 2]
    };
    assert_eq!([OVERDUE, OVERDUE + NANO].map(seeds_go_first), [false, true]);
}

#[test]
fn a_subscriber_of_low_priority_gets_only_what_is_spare_once_a_block_is_overdue() {
    let served_as_live = |waited| {
        let mut rig = Rig::new();
        let block = rig.complete(SLOT);
        let feeds = rig.transfers.memory.get_mut(block.id()).unwrap().feeds_mut();
        assert!(feeds.open_relay(PeerId(2), 0) && feeds.open_relay(PeerId(3), 1));
        rig.drain(Pace::Seed);
        rig.tick_after(waited);
        BTreeSet::from_iter(rig.drain(Pace::Live).into_iter().map(|(peer, _)| peer.0))
    };
    assert_eq!([DEADLINE, OVERDUE].map(served_as_live), [[2, 3].into(), [2].into()]);
}

#[test]
fn a_block_gains_no_place_by_coming_ahead_of_its_slot() {
    let mut rig = Rig::new();
    let early = rig.complete(SLOT + 1);
    rig.world.wait(max_wait());
    let late = rig.complete(SLOT);
    rig.world.wait(NANO);
    rig.world.begin_slot(SLOT + 1);
    rig.call(|transfers, cx, env| transfers.on_slot(cx.now, env));
    assert_eq!(order(&mut rig, &[early, late]), [SLOT, SLOT + 1]);
}

#[test]
fn a_later_blocks_subscriber_goes_before_an_earlier_blocks_asker() {
    let mut rig = Rig::new();
    let earlier = rig.complete(SLOT - 1);
    rig.world.wait(NANO);
    let later = rig.complete(SLOT);
    rig.want(PeerId(2), earlier.header, set(0..64));
    rig.want(PeerId(3), later.header, rig.own_lane(&later));
    assert_eq!(rig.next().unwrap().peer, PeerId(3));
}

/// When the node wakes, if the uplink has room for live pieces after 2 ms, and for others after 9.
fn wakes_at(rig: &mut Rig) -> Time {
    let room_at = |_, pace| START + ms(if pace == Pace::Scavenger { 9 } else { 2 });
    rig.world.call(|cx, env| rig.transfers.next(cx, |_| true, |_, _| false, env));
    rig.transfers.deadline(|_| Time::ZERO, room_at)
}

#[test]
fn peers_take_turns_in_bursts() {
    let mut rig = Rig::new();
    let block = rig.complete(SLOT);
    let burst = rig.get(block.header).unwrap().feeds().burst;
    for peer in [2, 3].map(PeerId) {
        rig.want(peer, block.header, set(0..2 * burst));
    }
    let served = pick!(rig.drain(Pace::Live), (peer, _) => peer.0);
    assert_eq!(served, [2, 3, 2, 3].map(|peer| vec![peer; burst as usize]).concat());
}

#[test]
fn a_peer_sleeps_while_its_grant_is_used_up_or_its_link_is_silent_and_holds_up_nobody() {
    let ([slow, silent, other], mut rig) = ([2, 3, 4].map(PeerId), Rig::new());
    let block = rig.complete(SLOT);
    rig.world.silence(silent);
    rig.world.grant(slow, 20);
    rig.world.carry(slow, block.piece(PieceId::Chunk(0), Hop::Relay));
    let ready_at = rig.world.peers.links.get(slow).unwrap().ready_at().unwrap();
    for peer in [silent, slow, other] {
        rig.want(peer, block.header, set(0..1));
    }
    assert_eq!(pick!(rig.drain(Pace::Live), (peer, _) => *peer), [other]);
    let batching = millis(Tuning::default().batching_ms);
    let looks_again_at = rig.world.now() + MAX_SLEEP + batching;
    assert_eq!(wakes_at(&mut rig), ready_at + batching);
    rig.world.cx.now = ready_at + batching;
    assert_eq!(pick!(rig.drain(Pace::Live), (peer, _) => *peer), [slow]);
    assert_eq!(wakes_at(&mut rig), looks_again_at);
    rig.call(|transfers, cx, _| transfers.on_link_down(cx, silent));
    assert_eq!(wakes_at(&mut rig), Time::NEVER);
}

#[test]
fn an_askers_hop_goes_before_a_subscribers_that_is_much_younger() {
    let mut rig = Rig::new();
    let earlier = rig.complete(SLOT - 1);
    rig.world.wait(millis(Tuning::default().hop_ms) + NANO);
    let later = rig.complete(SLOT);
    rig.want(PeerId(3), later.header, rig.own_lane(&later));
    rig.want(PeerId(2), earlier.header, set(0..64));
    assert_eq!(rig.next().unwrap().peer, PeerId(2));
}

#[test]
fn the_node_wakes_when_the_first_transfer_with_work_may_send() {
    let mut rig = Rig::new();
    let old = Sample::new(OLD, 32);
    rig.fetch(old.header, Goal::Block);
    rig.verdict(&old);
    let live = rig.complete(SLOT);
    assert_eq!(wakes_at(&mut rig), Time::NEVER);
    for (block, after) in [(old, ms(9)), (live, ms(2))] {
        rig.want(rig.stranger, block.header, set(0..2));
        assert_eq!(wakes_at(&mut rig), START + after);
    }
}

#[test]
fn old_blocks_take_turns_on_the_uplink() {
    let mut rig = Rig::new();
    for block in [OLD, OLD + 1].map(|slot| Sample::new(slot, 32)) {
        rig.fetch(block.header, Goal::Block);
        rig.verdict(&block);
        rig.want(rig.stranger, block.header, set(0..30));
    }
    let served = [(); 4].map(|()| {
        rig.tick_after(NANO);
        rig.next().unwrap().piece.alias
    });
    assert_eq!(sorted(served), [1, 1, 2, 2]);
}

#[test]
fn a_block_that_waits_for_a_peers_grant_is_not_overtaken_by_a_later_one() {
    let mut rig = Rig::new();
    for slot in [SLOT - 2, SLOT - 1] {
        rig.world.wait(NANO);
        let block = rig.complete(slot);
        rig.want(rig.stranger, block.header, set(0..2));
    }
    rig.world.grant(rig.stranger, 20);
    rig.world.carry(rig.stranger, Sample::new(SLOT, 32).piece(PieceId::Chunk(0), Hop::Relay));
    assert!(rig.next().is_none());
    rig.world.wait(ms(200));
    assert_eq!([(); 4].map(|()| rig.next().unwrap().piece.alias), [1, 1, 2, 2]);
}

#[test]
fn a_live_block_is_not_taken_to_have_stalled_while_an_earlier_one_arrives() {
    let mut rig = Rig::new();
    let first = Sample::new(SLOT, 256);
    let second = header(SLOT + 1);
    rig.announce(first.header);
    rig.announce(second);
    for step in 0..20 {
        rig.give(PROPOSER, &first, set(step * 8..step * 8 + 8), Hop::Seed);
        rig.tick_after(ms(100));
    }
    assert!(follows_lanes(&rig, first.header) && follows_lanes(&rig, second));
    for _ in 0..20 {
        rig.tick_after(ms(100));
    }
    assert!(!follows_lanes(&rig, first.header) && !follows_lanes(&rig, second));
}

#[test]
fn a_tiny_block_of_a_neighbouring_slot_does_not_pause_the_current_blocks_repair() {
    for slot in [SLOT - 1, SLOT + 1] {
        let mut rig = Rig::new();
        let (tiny, current) = (Sample::new(slot, 32), Sample::new(SLOT, 512));
        rig.announce(tiny.header);
        rig.world.wait(NANO);
        rig.announce(current.header);
        for step in 0..60 {
            if step % 8 == 0 {
                rig.give(PROPOSER, &tiny, set(step / 8..step / 8 + 1), Hop::Seed);
            }
            rig.tick_after(ms(25));
        }
        assert!(!follows_lanes(&rig, current.header));
    }
}

#[test]
fn a_node_that_has_lost_its_providers_does_not_expect_a_live_block_to_fill_its_downlink() {
    let mut world = World::new(16);
    world.link([PROPOSER]);
    let mut rig = Rig { world, ..Rig::new() };
    rig.announce(Sample::new(SLOT, 2048).header);
    assert_eq!(spare_share(&mut rig), 1.0);
}

#[test]
fn old_blocks_get_what_live_ones_are_seen_to_leave() {
    let spare = |k, chunks_per_tick: u32| {
        let mut rig = Rig::new();
        let block = Sample::new(SLOT, k);
        let downlink = rig.world.peers.capacity.downlink();
        rig.announce(block.header);
        let first = spare_share(&mut rig);
        for tick in 0..40 {
            let chunks = set(tick * chunks_per_tick..(tick + 1) * chunks_per_tick);
            rig.give(PROPOSER, &block, chunks, Hop::Seed);
            rig.tick_after(ms(25));
        }
        let used = f64::from(chunks_per_tick) * 1408.0 * 40.0 / downlink;
        let last = spare_share(&mut rig);
        assert!((last - (1.0 - 1.5 * used).max(0.0)).abs() < 0.02);
        (first, last)
    };
    assert!(matches!(spare(2048, 2), (0.0, 0.5..)));
    assert_eq!(spare(4096, 50), (0.0, 0.0));
    assert!(matches!(spare(32, 0), (0.5.., _)), "a small block is never taken to need it all");
}

#[test]
fn a_peer_is_sent_nothing_that_is_due_after_its_horizon() {
    let served = |reserved: Option<usize>, asked: &[usize]| {
        let mut rig = Rig::new();
        let blocks = [SLOT - 1, SLOT].map(|slot| {
            rig.world.wait(NANO);
            rig.complete(slot)
        });
        rig.transfers.on_reserve(rig.stranger, reserved.map(|at| blocks[at].id()));
        asked.iter().for_each(|&at| _ = rig.want(rig.stranger, blocks[at].header, set(0..1)));
        rig.next().map(|next| usize::from(next.piece.alias) - 1)
    };
    assert_eq!(served(None, &[1]), Some(1));
    assert_eq!(served(Some(0), &[1]), None);
    assert_eq!(served(Some(1), &[0, 1]), Some(0));
    assert_eq!(served(Some(1), &[1]), Some(1));
}

#[test]
fn a_large_block_is_not_taken_to_have_stalled_while_the_current_slots_overtakes_it() {
    let mut rig = Rig::new();
    let large = Sample::new(SLOT - 1, 1024);
    let current = Sample::new(SLOT, 512);
    rig.announce(large.header);
    rig.announce(current.header);
    for step in 0..20 {
        rig.give(PROPOSER, &current, set(step * 16..step * 16 + 16), Hop::Seed);
        rig.tick_after(ms(100));
    }
    assert!(rig.get(large.header).unwrap().fetcher().unwrap().follows_lanes());
}

#[test]
fn a_block_that_was_missed_is_stopped_at_lane_mates_that_have_yet_to_send_any() {
    let mut rig = Rig::new();
    rig.call(|transfers, cx, env| transfers.review_presence(cx.now, env));
    let [missed, new] =
        [SLOT - 1, SLOT].map(|slot| header_by(PROPOSER, slot, 30_000_000, slot as u8));
    rig.world.peers.capacity.guess(None, Some(1e6));
    rig.announce(missed);
    rig.announce(new);
    let sent = rig.tick_after(NANO).sent();
    assert!(!rig.is_live(missed) && rig.is_live(new));
    let stop = |mate| (mate, crate::wire::Message::Stop(missed.id()));
    assert!(rig.world.mates().into_iter().all(|mate| sent.contains(&stop(mate))));
}

#[test]
fn a_quota_is_raised_for_a_monitor_that_is_short_unless_it_has_a_backlog() {
    let gets_more_seeds = |backlog_ms| {
        let (mut rig, block) = (Rig::new(), Sample::new(SLOT, 64).mine_in(SLOT + 50));
        rig.world.begin_slot(SLOT + 50);
        rig.publish(&block);
        let (quota, tuning) = (Some(1.1), crate::Tuning::default());
        let quota =
            crate::transfers::quota::Quota { relays: quota, seeds: quota, needed_seeds: None };
        let own = rig.transfers.memory.get_mut(block.id()).unwrap();
        own.limit_to_quota(quota, (tuning.quota, tuning.limit));
        let load = crate::wire::Load { backlog_ms, uplink_kb_per_s: 9999, ..Default::default() };
        rig.world.overlays.on_load(PROPOSER, load);
        let seeds_in = |rig: &mut Rig, ticks| {
            let seeds = (0..ticks).map(|_| {
                rig.tick_after(ms(25));
                std::iter::from_fn(|| rig.next()).count()
            });
            seeds.sum::<usize>()
        };
        assert!(seeds_in(&mut rig, 8) >= 64);
        for peer in (2..16).map(PeerId) {
            rig.call(|it, cx, env| it.on_holding(cx, peer, block.id(), &set(0..128), env));
        }
        seeds_in(&mut rig, 80) > 0
    };
    assert_eq!([0, 900].map(gets_more_seeds), [true, false]);
}

fn rig_with_cpu_load(load: f64) -> Rig {
    let mut rig = Rig::new();
    // The last reports end any shortage of the moment.
    for load in [load; 30].into_iter().chain([0.1; 4]) {
        rig.world.wait(ms(100));
        let World { cx, peers, .. } = &mut rig.world;
        peers.capacity.on_cpu_load(cx, load, ms(400));
    }
    rig
}

#[test]
fn a_block_has_a_quota_while_the_cpu_has_lately_been_loaded_however_idle_the_links_are() {
    let has_quota = |load, chunks, seconds_later| {
        let mut rig = rig_with_cpu_load(load);
        rig.world.wait(Duration::from_secs(seconds_later));
        let block = Sample::new(SLOT, chunks);
        rig.announce(block.header);
        rig.get(block.header).unwrap().has_quota()
    };
    // The longer block is an exception, which has no quota on any links.
    for chunks in [32, 8192] {
        let cases = [(0.7, 0), (0.9, 0), (0.9, 5), (0.9, 10)];
        let found = cases.map(|(load, later)| has_quota(load, chunks, later));
        assert_eq!(found, [false, true, true, false], "{chunks} chunks");
    }
}

use std::time::Duration;

use super::*;
use crate::Header;
use crate::fixture::*;
use crate::signal::Goal;
use crate::transfers::downlink::spare_share;
use crate::transfers::tests::{OLD, Rig};
use crate::wire::Hop;

fn max_wait() -> Duration {
    millis(Tuning::default().max_wait_ms)
}

fn follows_lanes(rig: &Rig, header: Header) -> bool {
    rig.get(header).unwrap().fetcher().unwrap().follows_lanes()
}

/// The slots whose pieces go out, if each of these blocks is asked for one chunk by its own peer.
fn order(rig: &mut Rig, blocks: &[Sample]) -> Vec<Slot> {
    for (block, peer) in blocks.iter().zip(2..) {
        rig.want(PeerId(peer), block.header, set(0..64).difference(&rig.own_lane(block)));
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
fn a_block_waits_only_so_long_for_earlier_slots_and_never_for_them_again() {
    for (waited, expected) in [
        (max_wait() - NANO, [SLOT - 1, SLOT, SLOT - 2]),
        (max_wait() + NANO, [SLOT, SLOT - 1, SLOT - 2]),
    ] {
        let mut rig = Rig::new();
        let blocks = [SLOT - 1, SLOT, SLOT - 2].map(|slot| {
            rig.world.wait(NANO);
            rig.complete(slot)
        });
        rig.world.wait(waited - NANO);
        assert_eq!(order(&mut rig, &blocks), expected);
    }
}

#[test]
fn a_block_waits_for_one_that_is_no_larger_or_far_larger_and_for_no_other() {
    for (k, waits) in [(32, true), (64, false), (1024, true)] {
        let mut rig = Rig::new();
        let earlier = Sample::new(SLOT - 1, k);
        rig.announce(earlier.header);
        rig.verdict(&earlier);
        rig.world.wait(NANO);
        let later = rig.complete(SLOT);
        assert_eq!(order(&mut rig, &[earlier, later])[0], SLOT - u64::from(waits));
    }
}

#[test]
fn this_nodes_own_block_waits_for_an_earlier_one_unless_that_has_only_just_begun() {
    for (age, waits) in [(max_wait() / 2, max_wait()), (max_wait() / 2 - NANO, Duration::ZERO)] {
        let mut rig = Rig::new();
        let [earlier, later] = [MY_SLOT + 100, MY_SLOT + 200].map(|slot| Sample::new(slot, 32));
        rig.publish(&earlier);
        rig.world.wait(age);
        rig.publish(&later);
        assert_eq!(rig.get(later.header).unwrap().waits_until(), Some(rig.world.now() + waits));
    }
}

#[test]
fn a_block_gains_no_place_by_coming_ahead_of_its_slot() {
    let mut rig = Rig::new();
    let early = rig.complete(SLOT + 1);
    rig.world.wait(max_wait());
    let late = rig.complete(SLOT);
    rig.world.wait(NANO);
    rig.world.begin_slot(SLOT + 1);
    rig.call(|transfers, cx, env| transfers.prune(cx, env));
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

#[test]
fn the_node_wakes_when_the_first_transfer_with_work_may_send() {
    let mut rig = Rig::new();
    let old = Sample::new(OLD, 32);
    rig.fetch(old.header, Goal::Block);
    rig.verdict(&old);
    let live = rig.complete(SLOT);
    let open_at = |_, pace| START + ms(if pace == Pace::Scavenger { 9 } else { 2 });
    assert_eq!(rig.transfers.deadline(open_at), Time::NEVER);
    for (block, after) in [(old, ms(9)), (live, ms(2))] {
        rig.want(rig.stranger, block.header, set(0..2));
        assert_eq!(rig.transfers.deadline(open_at), START + after);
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
    let [first, second] = [1, 2];
    let mut next = |skipped| {
        let is_allowed = |alias, _| alias != skipped;
        let next = rig.world.call(|cx, env| rig.transfers.next(cx, is_allowed, env));
        rig.world.wait(ms(50));
        next.map(|next| next.piece.alias)
    };
    assert_eq!(next(first), None);
    assert_eq!([0; 4].map(next), [first, first, second, second].map(Some));
}

#[test]
fn a_block_keeps_a_link_through_the_gaps_between_its_pieces_only_if_the_grant_is_nearly_used() {
    for (grant_kb_per_s, is_overtaken) in [(100, false), (10_000, true)] {
        let mut rig = Rig::new();
        rig.world.grant(rig.stranger, grant_kb_per_s);
        let first = rig.complete(SLOT);
        let second = rig.complete(SLOT + 1);
        rig.want(rig.stranger, first.header, set(0..1));
        assert!(rig.next().is_some() && rig.next().is_none());
        rig.world.wait(ms(20));
        rig.want(rig.stranger, second.header, set(0..1));
        assert_eq!(rig.next().is_some(), is_overtaken);
    }
}

#[test]
fn a_block_whose_slot_is_over_gives_way_to_a_peer_that_has_had_its_share() {
    for (slot, gives_way) in [(SLOT - 1, true), (SLOT, false)] {
        let mut rig = Rig::new();
        let first = rig.complete(slot);
        rig.world.wait(NANO);
        let second = rig.complete(slot + 1);
        for block in [&first, &second] {
            rig.want(rig.stranger, block.header, rig.own_lane(block));
        }
        let aliases = std::iter::from_fn(|| rig.next().map(|next| next.piece.alias));
        let sent = aliases.take_while(|&alias| alias == 1).count() as u32;
        assert_eq!(sent < rig.own_lane(&first).len(), gives_way);
        assert!(sent > first.layout().k() / 5);
    }
}

#[test]
fn a_large_block_is_not_taken_to_have_stalled_while_the_current_slots_overtakes_it() {
    let mut rig = Rig::new();
    let large = Sample::new(SLOT - 1, 512);
    let current = Sample::new(SLOT, 256);
    rig.announce(large.header);
    rig.announce(current.header);
    for step in 0..20 {
        rig.give(PROPOSER, &current, set(step * 8..step * 8 + 8), Hop::Seed);
        rig.tick_after(ms(100));
    }
    assert!(rig.get(large.header).unwrap().fetcher().unwrap().follows_lanes());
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
fn old_blocks_get_what_live_ones_are_seen_to_leave() {
    let spare = |k, chunks_per_tick: u32| {
        let mut rig = Rig::new();
        let block = Sample::new(SLOT, k);
        let downlink = rig.world.peers.capacity.downlink();
        rig.announce(block.header);
        let first = spare_share(&rig.transfers.memory, downlink);
        for tick in 0..40 {
            let chunks = set(tick * chunks_per_tick..(tick + 1) * chunks_per_tick);
            rig.give(PROPOSER, &block, chunks, Hop::Seed);
            rig.tick_after(ms(25));
        }
        let used = f64::from(chunks_per_tick) * 1408.0 * 40.0 / downlink;
        let last = spare_share(&rig.transfers.memory, downlink);
        assert!((last - (1.0 - 1.5 * used).max(0.0)).abs() < 0.02);
        (first, last)
    };
    assert!(matches!(spare(2048, 2), (0.0, 0.5..)));
    assert_eq!(spare(2048, 50), (0.0, 0.0));
    assert!(matches!(spare(32, 0), (0.5.., _)), "a small block is never taken to need it all");
}

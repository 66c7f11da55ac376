use super::*;
use crate::fixture::*;
use crate::signal::Goal;
use crate::transfers::tests::{OLD, Rig};
use crate::wire::Hop;
use crate::{Header, PeerId, Slot};

/// What a whole block with k = 32 takes.
const WHOLE: u64 = 64 * 1408;

fn slots(rig: &Rig) -> Vec<Slot> {
    rig.transfers.memory.iter().map(|block| block.id().slot).collect()
}

fn is_missing(effects: Effects) -> bool {
    let late = pick!(effects.reports, Report::Late(id) => id.slot);
    assert!(late.is_empty() || late == [SLOT], "{late:?}");
    !late.is_empty()
}

fn is_fetching(rig: &Rig, header: Header) -> bool {
    rig.get(header).is_some_and(|block| block.fetcher().is_some())
}

/// An old block that an asker has had read from the disk.
fn cache(rig: &mut Rig, slot: Slot) -> Sample {
    let block = Sample::new(slot, 32);
    rig.world.store(&block.header, set(0..32));
    rig.want(rig.stranger, block.header, set(0..32));
    rig.tick_after(NANO);
    rig.loaded(&block, &set(0..32));
    block
}

#[test]
fn memory_holds_a_few_of_the_largest_blocks_and_many_small_ones() {
    let max_bytes = |largest| Memory::new(largest, feeds::Tuning::default()).max_bytes;
    assert_eq!([1 << 30, u64::MAX].map(max_bytes), [BLOCKS_OF_MEMORY << 30, u64::MAX]);
    assert!(max_bytes(0) > 100 * WHOLE);
}

#[test]
fn delivered_long_blocks_leave_oldest_first_and_one_that_is_owed_stays() {
    let mut rig = Rig::new();
    rig.transfers.memory = Memory::new(1 << 30, feeds::Tuning::default());
    let blocks = [SLOT - 2, SLOT - 1, SLOT].map(|slot| Sample::new(slot, 8192));
    blocks.iter().for_each(|block| _ = rig.announce(block.header));
    // Its lane-mates are owed a copy of this seed.
    let seed = rig.own_lane(&blocks[0]).iter().take(1).collect();
    rig.give(PROPOSER, &blocks[0], seed, Hop::Seed);
    blocks.iter().for_each(|block| _ = rig.verdict(block));
    rig.tick_after(NANO);
    assert_eq!(slots(&rig), [SLOT - 2, SLOT]);
}

#[test]
fn a_live_block_always_gets_room_from_the_cache_first_and_from_what_is_awaited_last() {
    let mut rig = Rig::new();
    let awaited = Sample::new(SLOT - 2, 32);
    rig.announce(awaited.header);
    rig.give(PROPOSER, &awaited, set(0..16), Hop::Seed);
    let saved = rig.complete(SLOT);
    let cached = cache(&mut rig, OLD);
    // It has no place among the last copies.
    let unsaved = rig.complete(SLOT - 1);
    for (nth, evicted) in [cached, saved, unsaved, awaited].iter().enumerate() {
        let rival = header_by(PROPOSER, SLOT + 1, 9, nth as u8);
        rig.world.wait(NANO);
        rig.transfers.memory.max_bytes = rig.transfers.memory.iter().map(Transfer::bytes).sum();
        assert_eq!(rig.world.dropped(Dropped::Transfer), 0);
        rig.announce(rival);
        assert!(rig.is_live(rival) && rig.get(evicted.header).is_none());
        assert_eq!(slots(&rig).len(), 4);
    }
    assert_eq!(rig.world.dropped(Dropped::Transfer), 1);
}

/// The slots of the blocks that must leave if this one is to be fetched now, unless it must wait.
fn leaving_for(rig: &mut Rig, header: Header, attempts: u32) -> Option<Vec<Slot>> {
    rig.apply(header, attempts).map(|ids| ids.iter().map(|id| id.slot).collect())
}

/// Starts the fetch if it gets a place, as the router does, and gives the slots that are then in memory.
fn try_fetch(rig: &mut Rig, header: Header) -> Vec<Slot> {
    if let Some(leaving) = rig.apply(header, 0) {
        leaving.into_iter().for_each(|id| _ = rig.call(|it, cx, env| it.make_way(cx, id, env)));
        rig.fetch(header, Goal::Block);
    }
    slots(rig)
}

#[test]
fn reads_share_half_of_the_memory_and_none_makes_way_however_slow_the_disk_and_the_codec_are() {
    let mut rig = Rig::new();
    rig.transfers.memory.max_bytes = 4 * WHOLE;
    rig.complete(SLOT);
    let blocks = [OLD, OLD + 1, OLD + 2].map(|slot| Sample::new(slot, 32));
    blocks.iter().for_each(|block| rig.world.store(&block.header, set(0..32)));
    for block in &blocks[..2] {
        assert_eq!(leaving_for(&mut rig, block.header, 0), Some(vec![]));
        rig.fetch(block.header, Goal::Block);
    }
    rig.loaded(&blocks[0], &set(0..32));
    for _ in 0..9 {
        assert_eq!(leaving_for(&mut rig, blocks[2].header, 0), None);
        assert!(try_fetch(&mut rig, blocks[2].header).ends_with(&[OLD, OLD + 1]));
        rig.tick_after(FETCH_TURN);
    }
    assert_eq!(leaving_for(&mut rig, header(OLD + 3), 0), Some(vec![]), "peers need no disk");
}

#[test]
fn a_read_waits_for_the_one_before_it_and_takes_no_place_from_a_fetch_for_custody() {
    let mut rig = Rig::new();
    rig.transfers.memory.max_bytes = 4 * WHOLE;
    let blocks = [OLD, OLD + 1, OLD + 2, OLD + 3, OLD + 4].map(|slot| Sample::new(slot, 32));
    blocks[2..4].iter().for_each(|block| rig.world.store(&block.header, set(0..32)));
    blocks[..3].iter().for_each(|block| _ = rig.fetch(block.header, Goal::Block));
    let mut is_placed = |header: Header| {
        rig.world.call(|cx, env| {
            let place = Place::new(header.commitment, &Goal::Block, env);
            let applicant =
                Applicant { root: header.id().root, place, is_for_client: true, attempts: 0 };
            let is_requested = |root| root == blocks[2].id().root;
            rig.transfers.places(cx.now, is_requested).apply(&applicant, env).is_some()
        })
    };
    assert!(!is_placed(blocks[3].header));
    assert!(is_placed(blocks[4].header), "a client's fetch from peers does take one");
}

#[test]
fn a_fetch_makes_way_only_when_the_room_is_stuck_and_then_the_one_that_has_least() {
    let mut rig = Rig::new();
    rig.transfers.memory.max_bytes = 4 * WHOLE;
    let blocks = [OLD, OLD + 1, OLD + 2].map(|slot| Sample::new(slot, 32));
    blocks[..2].iter().for_each(|block| _ = rig.fetch(block.header, Goal::Block));
    let wait = |rig: &mut Rig, span, attempts| {
        rig.world.wait(span);
        rig.transfers.memory.measure_progress(rig.world.now(), 1e9);
        rig.world.claim(&blocks[2].header, &[(PeerId(3), set(0..32))]);
        leaving_for(rig, blocks[2].header, attempts)
    };
    assert_eq!(wait(&mut rig, NANO, 0), None, "they count before they have a chunk");
    rig.give(PeerId(2), &blocks[0], set(0..16), Hop::Relay);
    assert_eq!(wait(&mut rig, FETCH_TURN, 0), None);
    rig.give(PeerId(2), &blocks[1], set(0..2), Hop::Relay);
    assert_eq!(wait(&mut rig, FETCH_TURN, 0), None);
    assert_eq!(try_fetch(&mut rig, blocks[2].header), [OLD, OLD + 1]);
    assert_eq!(wait(&mut rig, NANO, 0), Some(vec![OLD + 1]));
    assert_eq!(wait(&mut rig, NANO, 2), None, "one that has been tried waits for longer");
    assert_eq!(try_fetch(&mut rig, blocks[2].header), [OLD, OLD + 2]);
    assert_eq!(rig.world.dropped(Dropped::Transfer), 1);
}

#[test]
fn a_fetch_that_is_with_the_codec_never_makes_way() {
    let mut rig = Rig::new();
    rig.transfers.memory.max_bytes = 4 * WHOLE;
    rig.complete(SLOT);
    let blocks = [OLD, OLD + 1, OLD + 2].map(|slot| Sample::new(slot, 32));
    blocks[..2].iter().for_each(|block| _ = try_fetch(&mut rig, block.header));
    rig.give(PeerId(2), &blocks[0], set(0..32), Hop::Relay);
    rig.transfers.memory.measure_progress(rig.world.now(), 1e9);
    rig.world.wait(FETCH_TURN);
    rig.world.claim(&blocks[2].header, &[(PeerId(3), set(0..32))]);
    assert_eq!(try_fetch(&mut rig, blocks[2].header), [SLOT, OLD, OLD + 1]);
    rig.world.wait(NANO);
    assert_eq!(try_fetch(&mut rig, blocks[2].header), [SLOT, OLD, OLD + 2]);
}

#[test]
fn the_only_fetch_keeps_its_place_though_whole_chunks_take_more_than_the_largest_block() {
    let mut rig = Rig::new();
    rig.transfers.memory.max_bytes = 3 * WHOLE - 600;
    let [slow, next] = [OLD, OLD + 1].map(|slot| Sample::new(slot, 32));
    rig.fetch(slow.header, Goal::Block);
    rig.give(PeerId(2), &slow, set(0..2), Hop::Relay);
    rig.world.wait(2 * FETCH_TURN);
    rig.world.claim(&next.header, &[(PeerId(3), set(0..32))]);
    assert_eq!(leaving_for(&mut rig, next.header, 0), Some(vec![]));
}

#[test]
fn a_fetched_block_makes_way_as_soon_as_it_has_its_verdict() {
    let mut rig = Rig::new();
    rig.transfers.memory.max_bytes = 2 * WHOLE;
    let block = Sample::new(OLD, 32);
    rig.fetch(block.header, Goal::Block);
    rig.verdict(&block);

    assert_eq!(leaving_for(&mut rig, header(OLD + 1), 0), Some(vec![OLD]));
    assert_eq!(try_fetch(&mut rig, header(OLD + 1)), [OLD + 1]);
}

#[test]
fn live_blocks_take_the_room_of_those_that_are_over_and_never_that_of_a_fetch() {
    let mut rig = Rig::new();
    rig.transfers.memory.max_bytes = 2 * WHOLE;
    let old = Sample::new(OLD, 32);
    rig.fetch(old.header, Goal::Block);
    rig.give(PeerId(2), &old, set(0..16), Hop::Relay);
    for slot in SLOT - 2..=SLOT + 2 {
        let _live = rig.complete(slot);
        rig.tick_after(NANO);
    }
    assert_eq!(slots(&rig), [OLD, SLOT + 1, SLOT + 2]);
}

#[test]
fn askers_can_open_only_so_many_blocks_and_push_out_only_each_others() {
    let mut rig = Rig::new();
    rig.fetch(header(OLD), Goal::Block);
    for slot in 0..=MAX_BLOCKS as Slot {
        rig.want(PeerId(2), header(slot), set(0..0));
        rig.world.wait(NANO);
    }
    assert_eq!(sorted(slots(&rig)), sorted((1..=MAX_BLOCKS as Slot).chain([OLD])));
}

#[test]
fn the_cache_for_askers_lets_go_of_its_coldest_chunks_and_reads_them_again() {
    let mut rig = Rig::new();
    rig.transfers.memory.max_bytes = WHOLE * CACHE_PART;
    rig.complete(SLOT);
    rig.want(PeerId(2), header(OLD - 1), set(0..0));
    let blocks = [OLD, OLD + 1, OLD + 2].map(|slot| cache(&mut rig, slot));
    let effects = rig.tick_after(NANO);
    let held = blocks.map(|block| rig.transfers.chunks(block.id()).unwrap().len());
    assert_eq!(held, [0, 32, 32]);
    assert_eq!(crate::transfers::tests::loads(&effects), [set(0..32)]);
}

#[test]
fn a_live_block_is_reported_missing_once_after_a_slot_and_given_up_when_it_gains_nothing() {
    for (slot_duration, live_for) in [(LIVE_FOR * 2, LIVE_FOR * 2), (ms(1000), LIVE_FOR)] {
        let mut rig = Rig::new();
        let config = crate::Config { slot_duration, ..config(ME) };
        rig.world = World::with(config, rig.world.epoch, SLOT);
        let block = Sample::new(SLOT, 32);
        rig.announce(block.header);
        let steps = [live_for, NANO, NANO];
        assert_eq!(steps.map(|step| is_missing(rig.tick_after(step))), [false, true, false]);
        rig.tick_after(LIVE_GIVE_UP - live_for - 2 * NANO);
        rig.give(PeerId(2), &block, set(0..1), Hop::Relay);
        rig.tick_after(IDLE);
        assert!(rig.is_live(block.header));
        assert!(!is_missing(rig.tick_after(NANO)));
        assert!(!rig.is_live(block.header) && is_fetching(&rig, block.header));
        rig.tick_after(NANO);
        assert_eq!(slots(&rig), [0; 0]);
    }
}

#[test]
fn an_unfinished_block_stops_being_live_only_when_both_the_slot_and_a_newer_block_have_passed_it() {
    let leeway = config(ME).leeway();
    for (slot, newest, stays) in
        [(leeway, leeway + 1, true), (leeway + 1, leeway, true), (leeway + 1, leeway + 1, false)]
    {
        let mut rig = Rig::new();
        rig.announce(header(SLOT));
        rig.world.begin_slot(SLOT + slot);
        rig.announce(header(SLOT + newest));
        let effects = rig.tick_after(NANO);
        assert_eq!((rig.is_live(header(SLOT)), effects.stopped().is_empty()), (stays, stays));
        assert_eq!(is_missing(effects), !stays);
    }
}

#[test]
fn a_finished_block_stays_live_for_stragglers_and_in_memory_until_it_is_idle() {
    let mut rig = Rig::new();
    let [idle, used] = [SLOT, SLOT + 1].map(|slot| rig.complete(slot));
    rig.tick_after(LIVE_FOR);
    assert!(rig.is_live(idle.header));
    rig.want(PeerId(2), used.header, set(0..0));
    rig.tick_after(NANO);
    assert!(!rig.is_live(idle.header) && rig.is_live(used.header));
    rig.tick_after(IDLE - NANO);
    assert!(rig.is_live(used.header));
    rig.world.cx.now = START + rig.world.config.slot_duration;
    rig.want(PeerId(2), used.header, set(0..0));
    let effects = rig.tick_after(Duration::ZERO);
    assert!(effects.outputs.is_empty() && rig.is_live(used.header));
    rig.tick_after(IDLE);
    assert!(!rig.is_live(used.header), "a leech cannot keep it live");
    assert_eq!(slots(&rig), [SLOT + 1]);
    rig.tick_after(NANO);
    assert_eq!(slots(&rig), [0; 0]);
}

#[test]
fn a_block_that_is_with_the_codec_waits_for_it_however_long_that_takes() {
    let mut rig = Rig::new();
    let [live, old] = [SLOT, OLD].map(|slot| Sample::new(slot, 32));
    rig.announce(live.header);
    rig.fetch(old.header, Goal::Block);
    for block in [&live, &old] {
        rig.give(PeerId(2), block, set(0..32), Hop::Relay);
    }
    rig.tick_after(ms(99_000));
    assert!(rig.is_live(live.header) && slots(&rig) == [SLOT, OLD]);
}

#[test]
fn a_proposer_that_cannot_place_its_seeds_goes_on_trying_for_long() {
    let mut rig = Rig::new();
    rig.publish(&Sample::new(MY_SLOT, 32));
    rig.tick_after(2 * LIVE_GIVE_UP);
    assert!(rig.transfers.is_seeding());
    rig.tick_after(NANO);
    assert!(!rig.transfers.is_seeding());
}

#[test]
fn a_block_is_retired_when_its_epoch_is_forgotten() {
    let mut rig = Rig::new();
    let oldest = rig.world.peers.members.oldest_slot();
    rig.fetch(header(oldest), Goal::Block);
    rig.announce(header(SLOT));
    rig.call(|transfers, cx, env| transfers.prune(cx, env));
    assert!(slots(&rig) == [oldest, SLOT] && rig.is_live(header(SLOT)));
    rig.world.add_epoch(oldest, validators(0..16), 1);
    rig.world.peers.members.prune(oldest);
    rig.call(|transfers, cx, env| transfers.prune(cx, env));
    assert!(!rig.is_live(header(SLOT)) && is_fetching(&rig, header(SLOT)));
}

//! What was saved stays for the retention, whatever the clock, the pace of the chain or a peer says.

use super::scripted::*;
use crate::catalog::Tip;
use crate::fixture::*;
use crate::wire::{Hop, Message};
use crate::{Absence, Age, BlockId, Config, Header, Input, Output, PeerId, Slot, Supplying};

const PEER: PeerId = PeerId(2);
const SLOT_MS: u64 = 1000;

/// Slots last a second. They follow the `clock`, or are told.
pub(super) fn start(clock: bool, retained_slots: Option<u64>, slot: Slot) -> Scripted {
    let slot_duration = ms(SLOT_MS);
    let config = Config { slots_follow_clock: clock, retained_slots, slot_duration, ..config(ME) };
    Scripted::with(config, epoch(validators(0..4)), slot)
}

pub(super) fn receive(node: &mut Scripted, block: &Sample) {
    let seen = node.during(ms(100), |node| {
        node.announce(PROPOSER, block);
        node.send_chunks(PROPOSER, block, &set(0..32), Hop::Seed);
    });
    assert!(seen.has(block));
}

/// A client asks for the block, and a peer has it.
pub(super) fn fetch(node: &mut Scripted, block: &Sample) -> Seen {
    let chunks = set(0..block.layout().k());
    node.handle(Input::Fetch(block.id().root, node.now + ms(1000)));
    node.say(PEER, Message::Headers(vec![block.header]));
    node.run(ms(50));
    node.say(PEER, Message::Holding(block.id(), chunks.clone()));
    node.run(ms(50));
    node.during(ms(50), |node| {
        node.announce(PEER, block);
        node.send_chunks(PEER, block, &chunks, Hop::Relay);
    })
}

/// Hands the block over as the driver does, and says whether that took room for a record of its own.
pub(super) fn supply(node: &mut Scripted, block: &Sample) -> bool {
    let Supplying::Save(header) = node.swarm().supplying(block.header.commitment) else {
        panic!("it has no room")
    };
    assert!(header.is_stand_in(&config(ME).chain), "a restart would forget its lease");
    let is_new = node.swarm().catalog.get(header.id()).is_none();
    node.handle(Input::Supplied(header, set(0..32)));
    is_new
}

/// Begins so many slots, one after each `pause_ms`.
pub(super) fn go_on(node: &mut Scripted, slots: u64, pause_ms: u64) {
    for _ in 0..slots {
        node.run(ms(pause_ms));
        node.handle(Input::Slot(node.swarm().slot() + 1));
    }
}

/// Whether a peer that asks by root is offered the block. The disk must not be told to delete it then.
pub(super) fn is_served(node: &mut Scripted, block: &Sample) -> bool {
    node.run(ms(0));
    let deletions =
        pick!(node.seen.outputs, Output::Delete { before, spared } => (*before, spared.clone()));
    let seen = node.during(ms(30), |node| node.say(PEER, Message::Query(block.id())));
    let offers = pick!(seen.messages(PEER), Message::Holding(_, chunks) => chunks.len());
    let is_served = offers.iter().any(|&count| count >= 32);
    if let Some((before, spared)) = deletions.last().filter(|_| is_served) {
        let records = node.swarm().catalog.with_root(block.id().root);
        let mut ids = records.map(|record| record.header.id());
        assert!(ids.any(|id| id.slot >= *before || spared.contains(&id)));
    }
    is_served
}

#[test]
fn by_default_a_block_is_served_for_ten_minutes_however_fast_the_chain_goes() {
    let (mut node, block) = (start(false, None, SLOT).settled(), Sample::new(SLOT, 32));
    receive(&mut node, &block);
    node.add_epoch(SLOT + 1, 2, PROPOSER);
    go_on(&mut node, 1000, 1);
    node.run(ms(599_000));
    assert!(is_served(&mut node, &block), "even to a validator that has left since");
    assert!(node.swarm().is_promised(block.id()) && node.swarm().peers.members.admits(PEER));
    node.run(ms(5000));
    assert!(node.swarm().commitment(block.id().root).is_none(), "it goes while the chain stands");
    assert!(!node.swarm().peers.members.admits(PEER));
}

#[test]
fn a_client_can_fetch_a_block_whose_slot_has_expired_from_a_peer_that_still_owes_it() {
    let (mut node, block) = (start(false, None, SLOT + 1000).settled(), Sample::new(SLOT, 32));
    node.say(PEER, Message::Headers(vec![block.header]));
    assert!(node.swarm().commitment(block.id().root).is_none(), "nobody has asked for it");
    let seen = fetch(&mut node, &block);
    assert_eq!(pick!(seen.outputs, Output::Answer(root, _) => *root), [block.id().root]);
}

#[test]
fn a_chain_that_replays_its_history_is_slowed_down_before_it_fills_the_disk_and_is_not_stopped() {
    let largest = config(ME).max_block_bytes;
    for (count, least_bytes, paced_ms) in
        [(5000, 0, 0), (401, largest - 500, 250), (2 * 16_384, 0, 250)]
    {
        let mut node = start(false, Some(100), SLOT + 1000).settled();
        for number in 0..count {
            let commitment = header_by(ME, 0, least_bytes + number, 0).commitment;
            let header = Header::stand_in(&config(ME).chain, &key(ME), SLOT + 1000, commitment);
            node.handle(Input::Restored { header: header.into(), chunks: set(0..1) });
        }
        node.handle(Input::Slot(SLOT + 6000));
        let (began_at, mut was_held_up) = (node.now, false);
        for block in (32..44).map(|k| Sample::new(SLOT, k)) {
            let (root, mut outputs) = (block.id().root, Vec::new());
            for _ in 0..10 {
                outputs.extend(fetch(&mut node, &block).outputs);
                if node.swarm().has_verdict(root) {
                    break;
                }
                was_held_up |= node.swarm().absence(root, None, 0) == crate::Absence::CatchingUp;
            }
            assert_eq!(pick!(outputs, Output::Answer(root, _) => *root), [root]);
            assert_eq!(pick!(outputs, Output::Save(..) => ()).len(), 1);
        }
        assert_eq!(was_held_up, paced_ms > 0);
        assert!(node.now - began_at >= ms(9 * paced_ms));
    }
}

#[test]
fn a_block_under_a_stand_in_outlasts_a_jump_a_replay_and_a_halt_and_then_goes() {
    let (mut node, block) = (start(false, Some(100), SLOT).settled(), Sample::new(3, 32));
    assert!(supply(&mut node, &block));
    node.handle(Input::Slot(SLOT + 500));
    assert!(is_served(&mut node, &block) && !node.swarm().has_expired(block.id().root, None));
    go_on(&mut node, 500, 1);
    node.run(ms(200 * SLOT_MS));
    go_on(&mut node, 98, SLOT_MS);
    assert!(is_served(&mut node, &block));
    go_on(&mut node, 6, SLOT_MS);
    assert!(!is_served(&mut node, &block));
    assert_eq!(node.answer_to_get(block.id().root, None), crate::Absence::Expired);
}

/// The 100 retained heights, a leeway of 15, and one more.
#[test]
fn with_told_slots_of_200_ms_a_supplied_block_lasts_for_116_heights() {
    let (retained_slots, slot_duration) = (Some(100), ms(200));
    let config = Config { slots_follow_clock: false, retained_slots, slot_duration, ..config(ME) };
    let mut node = Scripted::with(config, epoch(validators(0..4)), SLOT).settled();
    let block = Sample::new(3, 32);
    assert!(supply(&mut node, &block));
    go_on(&mut node, 115, 200);
    assert!(is_served(&mut node, &block));
    go_on(&mut node, 7, 200);
    assert!(!is_served(&mut node, &block), "it is kept for too long");
}

#[test]
fn a_stand_in_under_which_nothing_was_saved_does_not_make_its_root_expired() {
    let (mut node, block) = (start(false, Some(100), SLOT).settled(), Sample::new(3, 32));
    let theirs = Header::stand_in(&config(PEER).chain, &key(PEER), 3, block.header.commitment);
    node.handle(Input::Fetch(block.id().root, node.now + ms(1000)));
    node.say(PEER, Message::Headers(vec![theirs]));
    assert!(node.swarm().commitment(block.id().root).is_some());
    node.handle(Input::Slot(SLOT + 500));
    assert!(!node.swarm().has_expired(block.id().root, None));
}

#[test]
fn a_block_that_is_supplied_is_kept_from_then_on_however_long_it_has_been_held() {
    for clock in [false, true] {
        let (mut node, block) = (start(clock, Some(100), SLOT).settled(), Sample::new(SLOT, 32));
        receive(&mut node, &block);
        assert!(!supply(&mut node, &block), "this height's block needs no room");
        go_on(&mut node, 103, SLOT_MS);
        assert!(supply(&mut node, &block));
        assert!(!supply(&mut node, &block), "nor does one that has just been supplied");
        go_on(&mut node, 101, SLOT_MS);
        assert!(is_served(&mut node, &block));
    }
}

#[test]
fn a_block_of_a_slot_that_was_only_guessed_at_the_start_is_supplied_like_an_old_one() {
    let (mut node, block) = (start(false, Some(100), SLOT).settled(), Sample::new(SLOT, 32));
    receive(&mut node, &block);
    supply(&mut node, &block);
    node.handle(Input::Slot(SLOT + 500));
    assert!(is_served(&mut node, &block));
}

#[test]
fn jumps_do_not_give_room_for_supplied_blocks_without_end() {
    for (least_bytes, most) in [(config(ME).max_block_bytes - 1000, 800), (0, 4096)] {
        let mut node = start(false, Some(100), SLOT);
        let block = |number| header_by(ME, 0, least_bytes + number, 0).commitment;
        let mut supplied = 0;
        for _ in 0..12 {
            while let Some(header) = node.swarm().stand_in(block(supplied)) {
                node.handle(Input::Supplied(header.into(), set(0..1)));
                supplied += 1;
            }
            node.handle(Input::Slot(node.swarm().slot() + 200));
        }
        assert_eq!(supplied, most);
    }
}

#[test]
fn a_clock_that_is_behind_or_stays_ahead_does_not_shorten_custody() {
    let (mut behind, old) = (start(true, Some(100), SLOT).settled(), Sample::new(3, 32));
    supply(&mut behind, &old);
    behind.handle(Input::Slot(SLOT + 86_400));
    go_on(&mut behind, 101, SLOT_MS);
    assert!(is_served(&mut behind, &old));

    let (mut ahead, new) = (start(true, Some(100), SLOT).settled(), Sample::new(SLOT + 20, 32));
    go_on(&mut ahead, 110, SLOT_MS);
    fetch(&mut ahead, &new);
    go_on(&mut ahead, 101, SLOT_MS);
    assert!(is_served(&mut ahead, &new));
    go_on(&mut ahead, 4, SLOT_MS);
    assert!(!is_served(&mut ahead, &new));
}

#[test]
fn after_a_boot_with_the_clock_ahead_only_running_time_deletes_whatever_has_been_signed() {
    let [young, old] = [SLOT, SLOT - 1].map(|slot| Sample::new(slot, 32 + slot as usize % 2));
    let mut node = start(true, Some(100), SLOT + 2000);
    let restore = |node: &mut Scripted, header: Header, age_s| {
        node.handle(Input::Restored { header: header.into(), chunks: set(0..32) });
        let age = Age { time: ms(1000 * age_s), heights: age_s };
        node.handle(Input::Aged { block: header.id(), age, has_other_header: false });
    };
    restore(&mut node, young.header, 60);
    restore(&mut node, old.header, 104);
    (SLOT + 1800..SLOT + 2000).for_each(|slot| restore(&mut node, header(slot), 200));
    let mut node = node.settled();
    go_on(&mut node, 32, SLOT_MS);
    assert!(is_served(&mut node, &young) && !is_served(&mut node, &old));
    assert!(!node.swarm().is_promised(young.id()), "by the clock it is old, so it is not listed");
    go_on(&mut node, 4, SLOT_MS);
    assert!(!is_served(&mut node, &young));
}

#[test]
fn the_disk_is_told_of_all_the_time_that_passes_and_of_no_more() {
    let mut node = start(false, Some(100), SLOT).settled();
    node.handle(Input::Restored { header: header(SLOT).into(), chunks: set(0..1) });
    let sum = |node: &Scripted| {
        let mut sum = Age::default();
        pick!(node.seen.outputs, Output::Age(it) => *it).into_iter().for_each(|more| sum += more);
        sum
    };
    go_on(&mut node, 10, SLOT_MS);
    node.run(ms(2500));
    let (age, passed) = (sum(&node), node.now - START);
    assert!(age.heights == 10 && (passed - ms(1500)..=passed).contains(&age.time), "{age:?}");
    node.handle(Input::Slot(SLOT + 90));
    node.run(ms(2500));
    let (age, passed) = (sum(&node), node.now - START);
    assert_eq!(age.heights, 12, "a jump counts for two");
    assert!((passed - ms(1500)..=passed).contains(&age.time), "{age:?}");
}

#[test]
fn a_slot_that_was_guessed_from_an_early_block_deletes_nothing_that_is_still_owed() {
    let slot_duration = ms(100);
    let config = Config {
        slots_follow_clock: false,
        retained_slots: Some(100),
        slot_duration,
        ..config(ME)
    };
    let mut node = Scripted::with(config, epoch(validators(0..4)), SLOT + 125);
    node.handle(Input::Restored { header: header(SLOT).into(), chunks: set(0..1) });
    node.run(ms(3000));
    assert!(node.swarm().is_promised(BlockId { slot: SLOT, root: header(SLOT).id().root }));
}

/// Peers have the chain supply old blocks until the disk has no room for more.
fn use_up_the_room(node: &mut Scripted) {
    let block = |number| header_by(ME, 0, number, 0).commitment;
    let mut number = node.swarm().slot() * 10;
    while let Some(header) = node.swarm().stand_in(block(number)) {
        node.handle(Input::Supplied(header.into(), set(0..1)));
        number += 1;
    }
}

#[test]
fn a_live_block_can_be_supplied_although_peers_have_used_up_the_room() {
    for heights_on in 0..3 {
        let (mut node, block) = (start(false, Some(100), SLOT).settled(), Sample::new(SLOT, 32));
        receive(&mut node, &block);
        go_on(&mut node, heights_on, SLOT_MS);
        use_up_the_room(&mut node);
        assert!(!supply(&mut node, &block) && !supply(&mut node, &block));
        node.handle(Input::Slot(SLOT + 500));
        assert!(is_served(&mut node, &block));
    }
}

#[test]
fn what_peers_have_had_supplied_does_not_keep_a_clients_block_from_the_disk() {
    let (mut node, block) = (start(false, Some(100), SLOT).settled(), Sample::new(3, 32));
    use_up_the_room(&mut node);
    node.handle(Input::Slot(SLOT + 200));
    use_up_the_room(&mut node);
    assert_eq!(pick!(fetch(&mut node, &block).outputs, Output::Save(..) => ()).len(), 1);
    assert!(!supply(&mut node, &block));
}

#[test]
fn what_a_replay_has_left_behind_takes_no_room_from_supplied_blocks() {
    let mut node = start(false, Some(100), SLOT);
    let block = |number| header_by(ME, 0, config(ME).max_block_bytes - number, 0).commitment;
    for number in 0..1700 {
        let (now, swarm) = (node.now, node.swarm_mut());
        let header = Header::stand_in(&config(ME).chain, &key(ME), SLOT, block(number));
        swarm.catalog.add_fetched(now, header, &swarm.peers.members);
        node.handle(Input::Restored { header: header.into(), chunks: set(0..1) });
    }
    node.handle(Input::Slot(SLOT + 200));
    assert!(node.swarm().stand_in(block(2000)).is_some());
}

#[test]
fn a_block_that_is_supplied_in_a_height_that_has_stalled_has_ten_minutes_from_then() {
    let (mut node, block) = (start(false, None, SLOT).settled(), Sample::new(SLOT, 32));
    receive(&mut node, &block);
    assert!(!supply(&mut node, &block));
    node.run(ms(500_000));
    supply(&mut node, &block);
    go_on(&mut node, 1000, 1);
    node.run(ms(598_000));
    assert!(is_served(&mut node, &block));
}

#[test]
fn a_second_supply_has_ten_minutes_though_the_longest_retention_in_slots_is_shorter() {
    for slots_follow_clock in [false, true] {
        let config = Config { slots_follow_clock, slot_duration: ms(10), ..config(ME) };
        let mut node = Scripted::with(config, epoch(validators(0..4)), SLOT).settled();
        let block = Sample::new(3, 32);
        supply(&mut node, &block);
        node.run(ms(300_000));
        supply(&mut node, &block);
        go_on(&mut node, 20_010, 10);
        node.run(ms(390_000));
        assert!(is_served(&mut node, &block), "{slots_follow_clock}");
    }
}

#[test]
fn a_chain_that_replays_many_epochs_keeps_only_so_many_for_its_leases() {
    let (mut node, block) = (start(false, None, SLOT).settled(), Sample::new(SLOT, 32));
    receive(&mut node, &block);
    for slot in (1..=300).map(|epoch| SLOT + 100 * epoch) {
        node.add_epoch(slot, 4, PROPOSER);
        node.handle(Input::Slot(slot));
    }
    assert!(node.swarm().peers.members.epochs().len() <= 200);
    let seen = node.during(ms(0), |node| go_on(node, 1, 1));
    let pruned = pick!(seen.outputs, Output::Prune(slot) => *slot);
    assert!(pruned.last() > Some(&(SLOT + 100 * 100)));
    assert!(is_served(&mut node, &block));
}

#[test]
fn a_clock_that_is_ahead_does_not_shorten_custody_of_a_block_that_was_published_early() {
    let config = Config { retained_slots: Some(100), slot_duration: ms(100), ..config(ME) };
    let (early, block) = (config.leeway() - 1, Sample::new(SLOT, 32));
    let mut node = Scripted::with(config, epoch(validators(0..4)), SLOT).settled();
    receive(&mut node, &block);
    go_on(&mut node, early + 99, 100);
    assert!(is_served(&mut node, &block));
}

#[test]
fn a_fast_chain_does_not_go_through_all_its_leases_in_every_slot() {
    let mut node = start(false, None, SLOT + 2000);
    for slot in SLOT..SLOT + 2000 {
        node.handle(Input::Restored { header: header(slot).into(), chunks: set(0..1) });
    }
    node.handle(Input::Slot(SLOT + 3000));
    let seen = node.during(ms(0), |node| go_on(node, 1000, 3));
    let spared = pick!(seen.outputs, Output::Delete { spared, .. } => spared.len());
    assert!((2..=8).contains(&spared.len()) && spared.iter().all(|&count| count == 2000));
}

#[test]
fn a_node_with_no_block_of_an_outrun_epoch_deals_with_its_validators_for_ten_minutes() {
    for age_ms in [0, 700_000] {
        let mut node = start(false, None, SLOT).settled();
        node.run(ms(age_ms));
        node.add_epoch(SLOT + 1, 2, PROPOSER);
        go_on(&mut node, 1000, 1);
        assert!(node.swarm().peers.members.admits(PEER), "its custody is still owed");
        node.run(ms(598_000));
        assert!(node.swarm().peers.members.admits(PEER));
        assert!(node.watch(ms(6000)).closed().contains(&PEER));
    }
}

#[test]
fn so_does_one_whose_clock_goes_through_the_longest_retention_sooner() {
    let config = Config { slot_duration: ms(10), ..config(ME) };
    let mut node = Scripted::with(config, epoch(validators(0..4)), SLOT).settled();
    node.add_epoch(SLOT + 1, 2, PROPOSER);
    for (slots, is_admitted) in [(21_000, true), (60_000, true), (60_010, false)] {
        node.handle(Input::Slot(SLOT + slots));
        assert_eq!(node.swarm().peers.members.admits(PEER), is_admitted, "after {slots} slots");
    }
}

#[test]
fn a_young_node_dials_those_who_left_before_its_start_only_for_a_block_that_does_not_come() {
    let mut node = start(false, None, SLOT + 1000);
    node.add_epoch(SLOT + 1, 2, PROPOSER);
    node.connect(PROPOSER);
    for (pause_ms, is_dialled) in [(10_000, true), (600_000, false)] {
        node.run(ms(pause_ms));
        assert!(!node.swarm().peers.members.admits(PEER));
        let fetch = Input::Fetch(root(1), node.now + ms(8000));
        let seen = node.during(ms(8000), |node| node.handle(fetch));
        assert_eq!(seen.dials().contains(&PEER), is_dialled);
    }
}

#[test]
fn lost_custody_of_an_outrun_slot_is_fetched_again() {
    let is_sought = |slots| {
        let (mut node, block) = (start(false, None, SLOT).settled(), Sample::new(SLOT, 32));
        receive(&mut node, &block);
        go_on(&mut node, slots, 1);
        node.run(ms(20_000));
        assert!(node.swarm().is_promised(block.id()));
        let lost = Input::Lost(block.id(), set(0..block.layout().n()));
        let seen = node.during(ms(50_000), |node| {
            node.handle(lost);
            for _ in 0..100 {
                node.run(ms(100));
                let outputs = std::mem::take(&mut node.seen.outputs);
                for id in pick!(outputs, Output::Load(id, _) => *id) {
                    node.handle(Input::Loaded(id, Ok(block.pieces(&set(0..0)))));
                }
            }
        });
        !seen.told(|it| matches!(it, Message::Query(_) | Message::Watch(_))).is_empty()
    };
    assert!(is_sought(10));
    assert!(is_sought(1000), "lost custody is not sought");
}

#[test]
fn a_node_that_replays_its_history_saves_what_it_calls_available() {
    let (mut node, block) = (start(false, Some(100), SLOT + 1000).settled(), Sample::new(SLOT, 32));
    for number in 0..400 {
        let (commitment, slot) = (header_by(ME, 0, number, 0).commitment, node.swarm().slot());
        let header = Header::stand_in(&config(ME).chain, &key(ME), slot, commitment);
        node.handle(Input::Restored { header: header.into(), chunks: set(0..1) });
    }
    node.handle(Input::Slot(SLOT + 2000));
    let mut outputs = fetch(&mut node, &block).outputs;
    outputs.extend(node.watch(ms(10_000)).outputs);
    let available = pick!(outputs, Output::Answer(root, crate::Answer::Available(_)) => *root);
    assert_eq!(available, [block.id().root]);
    assert!(!pick!(outputs, Output::Save(..) => ()).is_empty(), "it is available and not saved");
}

#[test]
fn custody_is_listed_though_the_clock_has_leapt() {
    let (mut node, block) = (start(true, Some(100), SLOT).settled(), Sample::new(SLOT, 32));
    receive(&mut node, &block);
    assert!(node.swarm().is_promised(block.id()));
    node.handle(Input::Slot(SLOT + 2000));
    go_on(&mut node, 32, SLOT_MS);
    assert!(is_served(&mut node, &block));
    assert!(node.swarm().is_promised(block.id()), "it is served and not listed");
}

/// A node that boots with its clock 2,000 slots on from a block that it has just saved.
fn boot_ahead(block: &Sample) -> Scripted {
    let mut node = start(true, Some(100), SLOT + 2000);
    node.handle(Input::Restored { header: block.header.into(), chunks: set(0..32) });
    node
}

#[test]
fn after_a_boot_with_the_clock_ahead_custody_is_listed_on_one_peers_word() {
    let block = Sample::new(SLOT, 32);
    let mut node = boot_ahead(&block);
    assert!(!node.swarm().is_promised(block.id()) && node.swarm().may_be_promised(block.id()));
    node.answers_sync = false;
    node.connect(PEER);
    node.run(ms(1000));
    node.say(PEER, Message::Synced { slot: SLOT, has_blocks: true });
    assert!(node.swarm().is_promised(block.id()));
}

#[test]
fn after_a_restart_with_every_clock_ahead_custody_is_not_denied_while_it_is_served() {
    let block = Sample::new(SLOT, 32);
    let mut node = boot_ahead(&block).settled();
    for is_kept in [true, false] {
        assert_eq!(is_served(&mut node, &block), is_kept);
        assert_eq!(node.swarm().may_be_promised(block.id()), is_kept, "it is served and denied");
        go_on(&mut node, 110, SLOT_MS);
    }
}

#[test]
fn all_custody_is_the_first_k_chunks_and_the_lane() {
    let (node, block) = (&mut Scripted::ready(16, SLOT), Sample::new(SLOT, 256));
    node.handle(Input::Restored { header: block.header.into(), chunks: set(0..1) });
    let (mut all, lane) =
        (set(0..block.layout().k()), node.swarm().peers.members.duty(SLOT, block.layout()));
    let is_all = |chunks: &crate::IndexSet| node.swarm().is_all_custody(block.id().root, chunks);
    assert!(!is_all(&all) && !is_all(&lane));
    all.add_all(&lane);
    assert!(is_all(&all));
}

#[test]
fn an_available_block_that_waits_for_the_disk_outlasts_a_leap_a_fast_chain_and_learning_the_slot() {
    let cases = [(true, None, SLOT), (false, None, SLOT), (false, Some(100), 0)];
    for (slots_follow_clock, retained_slots, slot) in cases {
        let max_block_bytes = 1 << 20;
        let config = Config { slots_follow_clock, retained_slots, max_block_bytes, ..config(ME) };
        let mut node = Scripted::with(config, epoch(validators(0..4)), slot).settled();
        node.is_disk_stalled = true;
        let blocks = Vec::from_iter((508..512).map(|k| Sample::new(SLOT, k)));
        blocks.iter().for_each(|block| _ = fetch(&mut node, block));
        let (last, saving) = (&blocks[3], Vec::from_iter(node.swarm().custody.saving()));
        assert!(node.swarm().has_verdict(last.id().root));
        assert!(saving.iter().all(|id| id.root != last.id().root), "its save has begun");
        node.during(ms(2000), |node| node.handle(Input::Slot(SLOT + 2000)));
        node.is_disk_stalled = false;
        let seen = node.during(ms(2000), |node| {
            saving.into_iter().for_each(|id| node.handle(Input::Saved(id, Ok(()))))
        });
        let saved = pick!(seen.outputs, Output::Save(header, _) => header.id().root);
        assert!(saved.contains(&last.id().root) && is_served(&mut node, last), "it was dropped");
    }
}

/// On a chain of 6 s slots, a replay has left behind so many blocks, and a client then asks for more
/// of that size at once. Gives how many still wait for their turns after 5 s, and after 11 s.
fn waiting_for_turns(left_behind: u64, asked: u64, bytes: u64) -> [usize; 2] {
    let config = Config { slots_follow_clock: false, ..config(ME) };
    let mut node = Scripted::with(config.clone(), epoch(validators(0..4)), SLOT).settled();
    let stand_in = |signer, number: u64| {
        let commitment = header_by(ME, 0, bytes - number, 0).commitment;
        Header::stand_in(&config.chain, &key(signer), SLOT, commitment)
    };
    for number in 0..left_behind {
        node.handle(Input::Restored { header: stand_in(ME, number).into(), chunks: set(0..1) });
    }
    node.handle(Input::Slot(SLOT + 6000));
    let headers = Vec::from_iter((0..asked).map(|number| stand_in(PEER, left_behind + number)));
    for &header in &headers {
        node.handle(Input::Fetch(header.id().root, node.now + ms(12_000)));
        node.say(PEER, Message::Headers(vec![header]));
    }
    [5000, 6000].map(|span_ms| {
        node.run(ms(span_ms));
        let waits = |it: &&Header| node.swarm().catalog.waiting_for_room(it.id().root).is_some();
        headers.iter().filter(waits).count()
    })
}

#[test]
fn beyond_their_room_as_many_small_blocks_as_a_client_can_ask_for_have_their_turns_within_12_s() {
    let [early, late] = waiting_for_turns(16_384, 256, 100_000);
    assert!(early > 64 && late == 0, "{early} wait after 5 s, and {late} after 11 s");
}

#[test]
#[should_panic(expected = "they wait for over 12 s")]
fn known_issue_n_custody2_beyond_their_room_many_large_blocks_have_their_turns_within_12_s() {
    let [_, late] = waiting_for_turns(401, 16, config(ME).max_block_bytes);
    assert!(late == 0, "they wait for over 12 s");
}

/// So often, the clock is far ahead while peers use up the room for supplied blocks, and is then put right.
fn has_room_after_leaps(leaps: u64) -> bool {
    let mut node = start(true, Some(100), SLOT);
    for leap in 1..=leaps {
        node.handle(Input::Slot(1_000_000 * leap));
        use_up_the_room(&mut node);
        node.handle(Input::Slot(SLOT));
    }
    go_on(&mut node, 3, 40 * SLOT_MS);
    node.swarm().stand_in(header(SLOT).commitment).is_some()
}

#[test]
fn blocks_that_were_supplied_while_the_clock_was_ahead_leave_room_for_others() {
    assert!(has_room_after_leaps(1));
}

#[test]
fn the_room_for_supplied_blocks_returns_after_many_leaps() {
    assert!(has_room_after_leaps(11), "the room never returns");
}

#[test]
fn a_block_that_was_supplied_in_a_false_future_has_its_lease_and_then_goes() {
    let (mut node, block) = (start(true, Some(100), SLOT).settled(), Sample::new(3, 32));
    node.handle(Input::Slot(1_000_000));
    let signed = Sample::new(1_000_000, 33);
    node.handle(Input::Restored { header: signed.header.into(), chunks: set(0..33) });
    supply(&mut node, &block);
    node.handle(Input::Slot(SLOT));
    go_on(&mut node, 101, SLOT_MS);
    assert!(is_served(&mut node, &block));
    // It is in memory when it goes.
    node.handle(Input::Fetch(block.id().root, node.now + ms(10_000)));
    go_on(&mut node, 4, SLOT_MS);
    assert!(!is_served(&mut node, &block) && is_served(&mut node, &signed));
}

/// A chain that tells the slots has had so many blocks supplied in a far slot, and has begun again
/// in an early one. It was wrong then, or it is replaying now.
fn told_again_from_the_start(count: u64) -> (Scripted, Sample) {
    let (mut node, block) = (start(false, Some(100), SLOT), Sample::new(3, 32));
    let others = (1..count).map(|number| header_by(ME, 0, number, 0).commitment);
    for commitment in others.chain([block.header.commitment]) {
        let header = Header::stand_in(&config(ME).chain, &key(ME), 1_000_000, commitment);
        let chunks = set(0..commitment.layout().k());
        node.handle(Input::Restored { header: header.into(), chunks });
    }
    go_on(&mut node, 110, SLOT_MS);
    (node, block)
}

#[test]
fn a_block_of_a_height_that_a_replay_has_yet_to_reach_outlasts_its_lease() {
    let (node, block) = told_again_from_the_start(1);
    assert!(node.swarm().is_promised(BlockId { slot: 1_000_000, root: block.id().root }));
}

#[test]
#[should_panic(expected = "the room never returns")]
fn known_issue_n_custody7_the_room_for_supplied_blocks_returns_after_false_slots_were_told() {
    let (node, _) = told_again_from_the_start(8192);
    assert!(node.swarm().stand_in(header(SLOT).commitment).is_some(), "the room never returns");
}

#[test]
fn beyond_their_room_eight_of_the_largest_blocks_have_their_turns_within_12_s() {
    assert_eq!(waiting_for_turns(401, 8, config(ME).max_block_bytes)[1], 0);
}

#[test]
#[should_panic(expected = "they wait for over 12 s")]
fn known_issue_n_custody2_beyond_twice_their_room_small_blocks_have_their_turns_within_12_s() {
    assert!(waiting_for_turns(2 * 16_384, 16, 100_000)[1] == 0, "they wait for over 12 s");
}

/// Its file goes up to 8 slots later, and the current slot has a block too.
#[test]
#[should_panic(expected = "the disk holds over 117 slots")]
fn known_issue_n_audit3_with_slots_of_100_ms_a_block_outstays_a_retention_of_100() {
    let (slot_duration, retained_slots) = (ms(100), Some(100));
    let config = Config { slots_follow_clock: true, retained_slots, slot_duration, ..config(ME) };
    let mut node = Scripted::with(config, epoch(validators(0..4)), SLOT).settled();
    let block = Sample::new(SLOT, 32);
    receive(&mut node, &block);
    go_on(&mut node, 117 - 8, 100);
    assert!(!is_served(&mut node, &block), "the disk holds over 117 slots");
}

#[test]
#[should_panic(expected = "the disk holds over 117 slots")]
fn known_issue_n_audit3_with_told_slots_of_200_ms_a_supplied_block_outstays_a_retention_of_100() {
    let (slot_duration, retained_slots) = (ms(200), Some(100));
    let config = Config { slots_follow_clock: false, retained_slots, slot_duration, ..config(ME) };
    let mut node = Scripted::with(config, epoch(validators(0..4)), SLOT).settled();
    let block = Sample::new(3, 32);
    supply(&mut node, &block);
    go_on(&mut node, 117 - 8, 200);
    assert!(!is_served(&mut node, &block), "the disk holds over 117 slots");
}

/// Its heights may be those of a replay.
#[test]
#[should_panic(expected = "the disk holds over 117 slots")]
fn known_issue_l8_a_node_that_is_cut_off_deletes_what_it_has_fetched() {
    let (mut node, block) = (start(false, Some(100), SLOT).settled(), Sample::new(3, 32));
    fetch(&mut node, &block);
    node.unreachable = (1..4).map(PeerId).collect();
    go_on(&mut node, 250, SLOT_MS);
    assert!(node.swarm().commitment(block.id().root).is_none(), "the disk holds over 117 slots");
}

/// A stop looks like a leap of the clock, so each of its blocks stays for what is left of its lease.
#[test]
#[should_panic(expected = "the disk holds over 117 slots")]
fn known_issue_l11_after_a_long_stop_the_blocks_from_before_it_stay_beside_those_that_are_owed() {
    let (mut node, block) = (start(true, Some(100), SLOT + 1000), Sample::new(SLOT, 32));
    node.handle(Input::Restored { header: block.header.into(), chunks: set(0..32) });
    let mut node = node.settled();
    go_on(&mut node, 50, SLOT_MS);
    assert!(!is_served(&mut node, &block), "the disk holds over 117 slots");
}

/// `/custody` gives 503 for a block that may be promised, and is not known to be.
#[test]
#[should_panic(expected = "/custody gives no list")]
fn known_issue_l11_custody_from_before_a_restart_is_listed_or_left_out() {
    let block = Sample::new(SLOT, 32);
    let mut node = boot_ahead(&block).settled();
    go_on(&mut node, 50, SLOT_MS);
    let (swarm, id) = (node.swarm(), block.id());
    assert!(swarm.is_promised(id) || !swarm.may_be_promised(id), "/custody gives no list");
}

#[test]
#[should_panic(expected = "the disk holds over 117 slots")]
fn known_issue_l8_by_default_a_slot_is_deleted_on_the_chains_word() {
    let (mut node, block) = (start(false, None, SLOT).settled(), Sample::new(SLOT, 32));
    receive(&mut node, &block);
    let retained = node.swarm().calendar().retained();
    go_on(&mut node, 2 * retained, SLOT_MS / 10);
    assert!(!is_served(&mut node, &block), "the disk holds over 117 slots");
}

#[test]
fn with_retained_slots_set_a_slot_is_deleted_on_the_chains_word_but_not_on_that_of_a_clock() {
    for follows_clock in [false, true] {
        let mut node = start(follows_clock, Some(100), SLOT).settled();
        let (block, kept) = (Sample::new(SLOT, 32), node.swarm().calendar().kept());
        receive(&mut node, &block);
        node.handle(Input::Slot(SLOT + kept));
        assert!(is_served(&mut node, &block));
        node.handle(Input::Slot(SLOT + kept + 1));
        assert_eq!(is_served(&mut node, &block), follows_clock);
        node.handle(Input::Slot(SLOT + 5000));
        assert_eq!(is_served(&mut node, &block), follows_clock);
        go_on(&mut node, kept + 5, SLOT_MS);
        assert!(!is_served(&mut node, &block), "the monotonic clock is a witness");
    }
}

#[test]
fn a_block_that_is_supplied_just_after_a_late_fetch_is_listed_for_a_retention() {
    let (mut node, block) = (start(true, Some(100), SLOT + 90).settled(), Sample::new(SLOT, 32));
    assert!(fetch(&mut node, &block).has(&block));
    node.run(ms(100));
    supply(&mut node, &block);
    assert!(!supply(&mut node, &block), "one record is enough");
    go_on(&mut node, 100, SLOT_MS);
    let ids = [SLOT, SLOT + 90].map(|slot| BlockId { slot, ..block.id() });
    assert!(ids.iter().any(|&id| node.swarm().is_promised(id)), "/custody leaves it out");
}

/// One in each slot would fill the room for supplied blocks, which is smaller than the default retention.
#[test]
fn with_short_slots_a_live_block_is_supplied_without_taking_room_and_listed_for_a_retention() {
    for (retained_slots, late, takes_room) in
        [(None, 5, false), (Some(240), 5, false), (Some(240), 27, false), (Some(240), 31, true)]
    {
        let slot_duration = ms(100);
        let config =
            Config { slots_follow_clock: true, retained_slots, slot_duration, ..config(ME) };
        let mut node = Scripted::with(config, epoch(validators(0..4)), SLOT).settled();
        let block = Sample::new(SLOT, 32);
        receive(&mut node, &block);
        go_on(&mut node, late, 100);
        assert_eq!(supply(&mut node, &block), takes_room, "{late} slots late");
        let retained = node.swarm().calendar().retained();
        go_on(&mut node, retained, 100);
        let ids = [SLOT, SLOT + late].map(|slot| BlockId { slot, ..block.id() });
        let is_listed = |node: &Scripted| ids.iter().any(|&id| node.swarm().is_promised(id));
        assert!(is_listed(&node), "/custody leaves it out");
        assert!(is_served(&mut node, &block));
        go_on(&mut node, 45, 100);
        assert!(!is_listed(&node));
    }
}

/// It is supplied 27 slots late, which takes no room. Its own slot expires 23 slots before the supply's retention is over.
#[test]
fn with_short_slots_a_supplied_block_outlasts_a_restart_or_a_leap_after_its_own_slot_has_expired() {
    let (retained_slots, slot_duration) = (Some(240), ms(100));
    let config = Config { slots_follow_clock: true, retained_slots, slot_duration, ..config(ME) };
    let start = |slot| Scripted::with(config.clone(), epoch(validators(0..4)), slot);
    let block = Sample::new(SLOT, 32);
    for at in [200, 244, 245, 255, 262] {
        for (is_restarted, leap) in
            [(true, 0), (false, 1), (false, 20), (false, 5000), (false, -100), (true, 5000)]
        {
            let mut node = start(SLOT).settled();
            receive(&mut node, &block);
            go_on(&mut node, 27, 100);
            assert!(!supply(&mut node, &block));
            go_on(&mut node, at - 27, 100);
            if is_restarted {
                let mut age = Age::default();
                pick!(node.seen.outputs, Output::Age(it) => *it).iter().for_each(|&it| age += it);
                node = start(SLOT + at);
                node.handle(Input::Restored { header: block.header.into(), chunks: set(0..32) });
                node.handle(Input::Aged { block: block.id(), age, has_other_header: false });
                (0..4).map(PeerId).filter(|&it| it != ME).for_each(|it| node.connect(it));
            }
            for slot in SLOT + at..SLOT + 267 {
                node.handle(Input::Slot(slot.strict_add_signed(leap)));
                let case = format!("from {at}, {is_restarted}, {leap}: in slot {}", slot - SLOT);
                assert!(node.swarm().is_promised(block.id()), "{case}");
                node.run(ms(100));
            }
            assert!(is_served(&mut node, &block), "from {at}, {is_restarted}, {leap}");
            node.handle(Input::Slot(SLOT + 267));
            go_on(&mut node, 40, 100);
            assert!(node.swarm().commitment(block.id().root).is_none(), "it is kept for too long");
        }
    }
}

/// A peer that is short of time may name a slot that is a second old.
#[test]
fn with_short_slots_a_late_word_of_a_peer_does_not_add_to_the_leeway_of_the_listing() {
    let (retained_slots, slot_duration) = (Some(100), ms(100));
    let config = Config { slots_follow_clock: true, retained_slots, slot_duration, ..config(ME) };
    let block = Sample::new(SLOT, 32);
    for (word, is_listed) in [(100, true), (110, false)] {
        let mut node = Scripted::with(config.clone(), epoch(validators(0..4)), SLOT + 121);
        node.handle(Input::Restored { header: block.header.into(), chunks: set(0..32) });
        node.answers_sync = false;
        node.connect(PEER);
        node.run(ms(500));
        node.say(PEER, Message::Synced { slot: SLOT + word, has_blocks: true });
        assert_eq!(node.swarm().is_promised(block.id()), is_listed, "{word}");
        assert!(node.swarm().may_be_promised(block.id()));
    }
}

#[test]
fn it_lets_them_in_for_the_time_that_it_owes_a_block_which_was_supplied_in_their_slots() {
    for earliest_slot in [None, Some(0)] {
        let config = Config { slots_follow_clock: false, earliest_slot, ..config(ME) };
        let Config { chain, key, .. } = &config;
        let header = Header::stand_in(chain, key, SLOT, Sample::new(SLOT, 32).header.commitment);
        let mut node = Scripted::with(config, epoch(validators(0..4)), SLOT + 1000);
        node.add_epoch(SLOT + 1, 2, PROPOSER);
        node.handle(Input::Restored { header: header.into(), chunks: set(0..32) });
        node.connect(PROPOSER);
        for (pause_ms, is_admitted) in [(30_000, true), (600_000, false)] {
            node.run(ms(pause_ms));
            assert!(node.swarm().is_ready() && node.swarm().is_promised(header.id()));
            assert_eq!(node.swarm().peers.members.admits(PEER), is_admitted, "{earliest_slot:?}");
        }
    }
}

#[test]
fn leavers_that_let_each_other_in_call_no_block_missing_unless_the_current_set_does_too() {
    for (start_slot, is_let_in) in [(SLOT, false), (SLOT + 5000, false), (SLOT + 5000, true)] {
        let mut node = start(false, None, start_slot);
        let roster = crate::Roster::new(validators(4..8)).unwrap();
        let schedule = std::sync::Arc::new(crate::Listed(vec![1]));
        node.handle(Input::Epoch(node.epoch.next(SLOT + 1, roster, [1; 32], schedule).into()));
        node.handle(Input::Slot(SLOT + 5001));
        (1..if is_let_in { 8 } else { 4 }).for_each(|peer| node.connect(PeerId(peer)));
        node.run(ms(30_000));
        assert!(node.swarm().peers.links.is_live(PEER));
        let is_missing = node.answer_to_get(root(1), None) == Absence::Missing;
        let is_sure =
            [is_missing, node.swarm().knows_headers(), node.swarm().reassures_followers()];
        assert_eq!(is_sure, [is_let_in; 3], "from {start_slot}");
    }
}

#[test]
fn it_calls_no_block_expired_that_they_may_have_certified_within_ten_minutes() {
    for (stayers, aged, is_expired) in [(2, 0, false), (2, SLOT + 1, true), (3, 0, true)] {
        let config = Config { slots_follow_clock: false, deleted: vec![root(1)], ..config(ME) };
        let mut node = Scripted::with(config, epoch(validators(0..4)), SLOT + 1000);
        node.peers_tip = Some(Tip { aged, ..Tip::default() });
        node.add_epoch(SLOT + 1, stayers, PROPOSER);
        (1..stayers).for_each(|peer| node.connect(PeerId(peer)));
        node.run(ms(30_000));
        node.handle(Input::Fetch(root(1), node.now + ms(1000)));
        node.handle(Input::Asked(root(1), None));
        node.run(ms(1000));
        let expected = if is_expired { Absence::Expired } else { Absence::CatchingUp };
        assert_eq!(node.swarm().absence(root(1), None, SLOT + 1000), expected, "{stayers} {aged}");
    }
}

/// A node with slots of 100 ms, which keeps a block for 130 of them and lists it for 112.
fn with_short_slots(slot: Slot) -> Scripted {
    let (retained_slots, slot_duration) = (Some(100), ms(100));
    let config = Config { slots_follow_clock: true, retained_slots, slot_duration, ..config(ME) };
    Scripted::with(config, epoch(validators(0..4)), slot).settled()
}

/// Begins a slot, and gives the peers that are asked for theirs.
fn asked_in_next_slot(node: &mut Scripted) -> Vec<PeerId> {
    let seen = node.during(ms(100), |node| node.handle(Input::Slot(node.swarm().slot() + 1)));
    let is_sync = |it: &Message| matches!(it, Message::Sync { .. });
    (1..4).map(PeerId).filter(|&peer| seen.messages(peer).iter().any(is_sync)).collect()
}

/// Just before the block expires, a peer's answer is held up for 2 s. The peer may then go.
fn is_listed_after_a_late_word(goes: bool) -> bool {
    let (mut node, block) = (with_short_slots(SLOT), Sample::new(SLOT, 32));
    receive(&mut node, &block);
    go_on(&mut node, 83, 100);
    node.answers_sync = false;
    let peer = std::iter::repeat_with(|| asked_in_next_slot(&mut node)).flatten().next().unwrap();
    let slot = node.swarm().slot();
    node.answers_sync = true;
    go_on(&mut node, 20, 100);
    node.say(peer, Message::Synced { slot, has_blocks: true });
    if goes {
        node.disconnect(peer);
    }
    let left = SLOT + 121 - node.swarm().slot();
    go_on(&mut node, left, 100);
    let is_listed = node.swarm().is_promised(block.id());
    if goes {
        node.connect(peer);
    }
    assert!(is_served(&mut node, &block));
    is_listed
}

#[test]
fn with_short_slots_a_word_that_was_held_up_does_not_keep_an_old_block_listed() {
    assert!(!is_listed_after_a_late_word(false));
}

#[test]
#[should_panic(expected = "it is listed at the age of 121")]
fn known_issue_n_list1_a_late_word_of_a_peer_that_then_goes_keeps_an_old_block_listed() {
    assert!(!is_listed_after_a_late_word(true), "it is listed at the age of 121");
}

/// The clock has been 5 s ahead since the start, and the peers take 2 s to answer with the slot that they are then in.
#[test]
fn with_short_slots_slow_peers_keep_a_block_listed_under_a_clock_that_is_ahead() {
    let (mut node, block) = (with_short_slots(SLOT + 50), Sample::new(SLOT, 32));
    node.answers_sync = false;
    fetch(&mut node, &block);
    let (mut open, mut questions) = (Vec::new(), 0);
    for slot in SLOT + 1..=SLOT + 100 {
        open.extend(asked_in_next_slot(&mut node).into_iter().map(|peer| (slot + 20, peer)));
        for (_, peer) in open.extract_if(.., |&mut (due, _)| due <= slot) {
            node.say(peer, Message::Synced { slot, has_blocks: true });
            questions += 1;
        }
        assert!(node.swarm().is_promised(block.id()), "at the age of {}", slot - SLOT);
    }
    assert!(questions > 0);
}

#[test]
fn a_peer_that_always_names_an_early_slot_is_asked_only_twice_as_often() {
    let mut node = with_short_slots(SLOT + 50);
    node.answers_sync = false;
    let mut questions = 0;
    for _ in 0..150 {
        for peer in asked_in_next_slot(&mut node) {
            node.say(peer, Message::Synced { slot: 0, has_blocks: true });
            questions += 1;
        }
    }
    assert!((10..=22).contains(&questions), "{questions} in 15 s");
}

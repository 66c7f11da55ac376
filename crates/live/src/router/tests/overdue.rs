//! The backstop: a block that a client waits for, and that a linked peer holds, comes whatever else goes on.

use crate::BlockId;
use crate::router::tests::node::{Job, News};
use std::time::Duration;

use super::scripted::*;
use crate::fixture::*;
use crate::wire::{Hop, Message, Piece, PieceId};
use crate::{IndexSet, Input, PeerId};

const OLD_SLOT: u64 = SLOT - 9;
const HOLDER: PeerId = PeerId(2);
const STEP: Duration = ms(20);
/// The promise is 12 s, and these blocks take a link next to no time.
const LIMIT: Duration = ms(7000);

/// Whether a client gets the block in time from a holder that keeps to its grant. `meddle` runs at each step,
/// and sees what the node did in the one before.
fn comes(node: &mut Scripted, block: &Sample, meddle: impl FnMut(&mut Scripted, &Seen)) -> bool {
    comes_within(LIMIT, node, block, meddle)
}

fn comes_within(
    limit: Duration,
    node: &mut Scripted,
    block: &Sample,
    mut meddle: impl FnMut(&mut Scripted, &Seen),
) -> bool {
    let end = node.now + limit;
    let (mut owed, mut proofs) = (IndexSet::EMPTY, IndexSet::EMPTY);
    let (mut grant, mut saved) = (0.0, 0.0_f64);
    node.handle(News::Fetch(block.id().root, end));
    node.say(HOLDER, Message::Headers(vec![block.header]));
    while node.now < end {
        node.run(STEP);
        let seen = std::mem::take(&mut node.seen);
        if seen.outputs.iter().any(|output| matches!(output, Job::Answer(..))) {
            return true;
        }
        for message in seen.messages(HOLDER) {
            match message {
                Message::Watch(header) if *header == block.header => {
                    node.say(HOLDER, Message::Holding(block.id(), set(0..block.layout().k())))
                }
                Message::Want { block: id, chunks, .. } if id == block.id() => {
                    node.announce(HOLDER, block);
                    owed.add_all(&chunks)
                }
                Message::Stop(id) if id == block.id() => owed = IndexSet::EMPTY,
                _ => {}
            }
        }
        grant = seen.grant(HOLDER).unwrap_or(grant);
        saved += grant * STEP.as_secs_f64() / PACKET_BYTES as f64;
        while let Some(index) = owed.first_common(&owed).filter(|_| saved >= 1.0) {
            let group = block.layout().group_of(index);
            let id = if proofs.insert(group) {
                PieceId::Proof(group as u16)
            } else {
                owed.remove(index);
                PieceId::Chunk(index as u16)
            };
            node.send_piece(HOLDER, block.piece(id, Hop::Relay));
            saved -= 1.0;
        }
        saved = saved.min(1.0);
        meddle(node, &seen);
    }
    false
}

fn drip(node: &mut Scripted, block: &Sample, alias: u16, index: u32) {
    let group = block.layout().group_of(index) as u16;
    for id in [PieceId::Proof(group), PieceId::Chunk(index as u16)] {
        node.send_piece(PROPOSER, Piece { alias, ..block.piece(id, Hop::Seed) });
    }
}

#[test]
fn a_decoy_does_not_hold_up_a_live_block_for_ever() {
    let mut node = Scripted::ready(4, SLOT + 1);
    let (block, decoy) = (Sample::new(SLOT, 64), Sample::new(SLOT + 1, 1024));
    node.say(PROPOSER, Message::Announce(ALIAS + 1, Box::new(decoy.header)));
    node.announce(PROPOSER, &block);
    let mut indexes = 0..;
    for index in indexes.by_ref().take(125) {
        drip(&mut node, &decoy, ALIAS + 1, index);
        node.run(STEP);
    }
    node.seen = Seen::default();
    assert!(comes(&mut node, &block, |node, _| {
        drip(node, &decoy, ALIAS + 1, indexes.next().unwrap())
    }));
}

#[test]
fn a_live_block_that_is_dripped_is_asked_of_its_holders() {
    let mut node = Scripted::ready(4, SLOT);
    let block = Sample::new(SLOT, 47);
    node.announce(PROPOSER, &block);
    let mut steps = 0..;
    assert!(comes(&mut node, &block, |node, _| {
        drip(node, &block, ALIAS, steps.next().unwrap() / 14)
    }));
}

#[test]
fn liars_that_take_turns_and_new_links_are_not_waited_out() {
    let mut node = Scripted::ready(100, SLOT);
    let block = Sample::new(OLD_SLOT, 512);
    let liars = Vec::from_iter((10..43).map(PeerId));
    let mut asked = std::collections::BTreeMap::new();
    // The holder has been late with some other block, as anybody can be made to be.
    node.handle(News::Fetch(block.id().root, node.now + ms(100)));
    node.say(HOLDER, Message::Headers(vec![block.header]));
    node.say(HOLDER, Message::Holding(block.id(), set(0..512)));
    node.run(ms(900));
    assert!(comes(&mut node, &block, |node, seen| {
        for &liar in &liars {
            for message in seen.messages(liar) {
                match message {
                    Message::Watch(_) | Message::WatchRoot(_) => {
                        node.say(liar, Message::Holding(block.id(), set(0..1024)))
                    }
                    Message::Want { .. } => _ = asked.entry(liar).or_insert(node.now),
                    _ => {}
                }
            }
            if asked.get(&liar).is_some_and(|&at| node.now - at > ms(330)) {
                asked.remove(&liar);
                node.disconnect(liar);
                node.connect(liar);
                node.say(liar, Message::Headers(vec![block.header]));
            }
        }
    }));
}

#[test]
fn an_estimate_of_the_downlink_that_is_far_too_low_is_corrected_by_what_comes() {
    let mut node = Scripted::ready(16, SLOT);
    node.handle(Input::Falsify { up: 1.0, down: 0.02 / node.status().down_mbps });
    assert!(comes(&mut node, &Sample::new(OLD_SLOT, 1024), |_, _| ()));
    assert!(node.status().down_mbps > 1.0);
}

#[test]
fn old_blocks_that_wait_for_a_clear_uplink_have_its_estimate_checked() {
    let mut node = Scripted::ready(16, SLOT);
    node.run(ms(6000));
    node.handle(Input::Falsify { up: 0.5 / node.status().up_mbps, down: 1.0 });
    let block = Sample::new(OLD_SLOT, 4096);
    node.handle(News::Restored { header: Box::new(block.header), chunks: set(0..4096) });
    node.say(HOLDER, Message::Want { block: block.id(), proofs: set(0..0), chunks: set(0..4096) });
    node.run(ms(50));
    node.handle(News::Loaded(block.id(), Ok(block.pieces(&set(0..4096)))));
    assert_eq!(node.watch(LIMIT).chunks(HOLDER).len() / 4000, 1);
}

/// What a follower and a validator are sent, while the validator keeps the disk and the uplink busy.
fn chunks_for_a_follower_and_a_validator() -> (u32, u32) {
    let mut node = Scripted::ready(4, SLOT);
    let follower = crate::FollowerId(0).connection();
    let [large, unread, small] =
        [(0, 4096), (1, 32), (2, 64)].map(|(age, k)| Sample::new(OLD_SLOT - age, k));
    node.connect(follower);
    for block in [&large, &unread, &small] {
        let chunks = set(0..block.layout().n());
        node.handle(News::Restored { header: Box::new(block.header), chunks });
    }
    for block in [&large, &unread] {
        let chunks = set(0..block.layout().k());
        node.say(HOLDER, Message::Want { block: block.id(), proofs: set(0..0), chunks });
    }
    node.run(ms(50));
    node.handle(News::Loaded(large.id(), Ok(large.pieces(&set(0..4096)))));
    node.say(follower, Message::WatchRoot(small.id().root));
    let all = crate::wire::relay::Portion::all();
    let seen = node.during(ms(300), |node| {
        node.say(follower, Message::Follow(BlockId::of_root(small.id().root), all.clone()))
    });
    let read = pick!(seen.outputs, Job::Load(id, chunks) if *id == small.id() => chunks.clone());
    assert_eq!(read.len(), 1);
    let loaded = News::Loaded(small.id(), Ok(small.pieces(&read[0])));
    let seen = node.during(ms(500), |node| node.handle(loaded));
    (seen.chunks(follower).len(), seen.chunks(HOLDER).len())
}

#[test]
fn validators_that_keep_the_disk_and_the_uplink_busy_do_not_starve_a_follower() {
    let (follower, validator) = chunks_for_a_follower_and_a_validator();
    assert_eq!(follower, 64);
    assert!(validator > 3 * 64);
}

#[test]
#[should_panic(expected = "a follower gets what a validator waits for")]
fn known_issue_m8_followers_get_only_what_validators_leave() {
    let (follower, validator) = chunks_for_a_follower_and_a_validator();
    assert!(follower == 0 || validator == 4096, "a follower gets what a validator waits for");
}

/// A liar that claims the `decoy`, and sends so many of the chunks that are asked of it in each step.
fn feed(liar: PeerId, decoy: &Sample, per_step: usize) -> impl FnMut(&mut Scripted, &Seen) {
    let alias = ALIAS + 1;
    let (mut owed, mut proofs) = (IndexSet::EMPTY, IndexSet::EMPTY);
    move |node, seen| {
        for message in seen.messages(liar) {
            match message {
                Message::Watch(header) if *header == decoy.header => {
                    node.say(liar, Message::Holding(decoy.id(), set(0..decoy.layout().n())))
                }
                Message::Want { block, chunks, .. } if block == decoy.id() => {
                    node.say(liar, Message::Announce(alias, Box::new(decoy.header)));
                    owed.add_all(&chunks)
                }
                _ => {}
            }
        }
        for index in Vec::from_iter(owed.iter().take(per_step)) {
            owed.remove(index);
            let group = decoy.layout().group_of(index);
            let proof = proofs.insert(group).then_some(PieceId::Proof(group as u16));
            for id in proof.into_iter().chain([PieceId::Chunk(index as u16)]) {
                node.send_piece(liar, Piece { alias, ..decoy.piece(id, Hop::Relay) });
            }
        }
    }
}

/// Whether a block comes on 4 Mbps, 4 s after the client has asked for decoys. Each has a liar of its own,
/// and a rate in chunks for each step. Eight of those fill the link.
fn comes_after(decoys: &[(&Sample, usize)], block: &Sample) -> bool {
    comes_after_within(LIMIT, decoys, block)
}

fn comes_after_within(limit: Duration, decoys: &[(&Sample, usize)], block: &Sample) -> bool {
    let mut node = Scripted::ready(25, SLOT + 1);
    node.handle(Input::Falsify { up: 1.0, down: 4.0 / node.status().down_mbps });
    let mut liars = Vec::new();
    for (&(decoy, per_step), nth) in decoys.iter().zip(0..) {
        node.handle(News::Fetch(decoy.id().root, node.now + ms(60_000)));
        node.say(PROPOSER, Message::Announce(ALIAS + 1 + nth, Box::new(decoy.header)));
        liars.push(feed(PeerId(3 + u32::from(nth)), decoy, per_step));
    }
    let mut meddle = |node: &mut Scripted, seen: &Seen| {
        liars.iter_mut().for_each(|liar| liar(node, seen));
    };
    for _ in 0..200 {
        node.run(STEP);
        let seen = std::mem::take(&mut node.seen);
        meddle(&mut node, &seen);
    }
    comes_within(limit, &mut node, block, meddle)
}

#[test]
fn a_decoy_that_is_overdue_too_does_not_use_up_the_backstop() {
    for decoy in [SLOT + 1, OLD_SLOT - 1].map(|slot| Sample::new(slot, 8192)) {
        for block in [SLOT, OLD_SLOT].map(|slot| Sample::new(slot, 64)) {
            for per_step in 1..=8 {
                assert!(
                    comes_after(&[(&decoy, per_step)], &block),
                    "{per_step} in a step, of slot {}",
                    decoy.header.slot
                );
            }
        }
    }
}

#[test]
fn an_old_decoy_beside_a_live_one_does_not_use_up_the_backstop() {
    let [live, old] =
        [(SLOT + 1, 8192), (OLD_SLOT - 1, 4096)].map(|(slot, k)| Sample::new(slot, k));
    for block in [SLOT, OLD_SLOT].map(|slot| Sample::new(slot, 64)) {
        for (fast, slow) in [(4, 2), (5, 1), (5, 3), (6, 2), (7, 1)] {
            assert!(comes_after(&[(&live, fast), (&old, slow)], &block), "{fast} and {slow}");
        }
    }
}

/// Each live decoy is dripped for 2 s. The block takes the link of 4 Mbps 1.3 s.
#[test]
fn live_decoys_that_follow_each_other_do_not_keep_an_old_block_for_12_s() {
    let lives = Vec::from_iter((1..=7).map(|nth| Sample::new(SLOT + nth, 1024)));
    let (block, old) = (Sample::new(OLD_SLOT, 512), Sample::new(OLD_SLOT - 1, 4096));
    for pause in [0, 10, 25, 35, 50, 100] {
        for has_old_decoy in [false, true] {
            let mut node = Scripted::ready(25, SLOT);
            node.handle(Input::Falsify { up: 1.0, down: 4.0 / node.status().down_mbps });
            if has_old_decoy {
                node.handle(News::Fetch(old.id().root, node.now + ms(60_000)));
                node.say(PROPOSER, Message::Headers(vec![old.header]));
            }
            let (mut liar, mut steps) = (feed(PeerId(3), &old, 8), 0_u32..);
            let is_in_time = comes_within(ms(12_000), &mut node, &block, |node, seen| {
                liar(node, seen);
                // The script has no link, so the estimate would rise at once, and nothing be overdue.
                node.handle(Input::Falsify { up: 1.0, down: 4.0 / node.status().down_mbps });
                let step = steps.next().unwrap();
                let (nth, step) = (step / (100 + pause), step % (100 + pause));
                let (live, alias) = (&lives[nth as usize], ALIAS + 2 + nth as u16);
                if step == 0 {
                    node.handle(News::Slot(live.header.slot));
                    node.say(PROPOSER, Message::Announce(alias, Box::new(live.header)));
                }
                for index in (6 * step..6 * step + 6).filter(|_| step < 100) {
                    drip(node, live, alias, index);
                }
            });
            assert!(is_in_time, "pauses of {pause} steps, old decoy: {has_old_decoy}");
        }
    }
}

/// The blocks of the next tests: live decoys, the wanted block, and an old decoy.
fn decoyed() -> (Vec<Sample>, Sample, Sample) {
    let lives = Vec::from_iter((1..=9).map(|nth| Sample::new(SLOT + nth, 1024)));
    (lives, Sample::new(OLD_SLOT, 512), Sample::new(OLD_SLOT - 1, 8192))
}

/// The same, where seven liars also claim the block, and take new links when they are asked for it. The old decoy
/// brings so many chunks in each step, live ones `pause` for so many steps, and the client asks `after` so many.
fn comes_among_decoys(
    (lives, block, old): &(Vec<Sample>, Sample, Sample),
    per_step: usize,
    pause: u32,
    after: u32,
) -> bool {
    let mut node = Scripted::ready(25, SLOT);
    node.handle(Input::Falsify { up: 1.0, down: 4.0 / node.status().down_mbps });
    node.handle(News::Fetch(old.id().root, node.now + ms(60_000)));
    node.say(PROPOSER, Message::Headers(vec![old.header]));
    let (mut feeder, mut steps) = (feed(PeerId(3), old, per_step), 0_u32..);
    let mut asked = std::collections::BTreeMap::new();
    let mut meddle = |node: &mut Scripted, seen: &Seen| {
        feeder(node, seen);
        node.handle(Input::Falsify { up: 1.0, down: 4.0 / node.status().down_mbps });
        for liar in (10..17).map(PeerId) {
            for message in seen.messages(liar) {
                match message {
                    Message::Watch(header) if *header == block.header => {
                        node.say(liar, Message::Holding(block.id(), set(0..1024)))
                    }
                    Message::Want { .. } => _ = asked.entry(liar).or_insert(node.now),
                    _ => {}
                }
            }
            if asked.get(&liar).is_some_and(|&at| node.now - at > ms(330)) {
                asked.remove(&liar);
                node.disconnect(liar);
                node.connect(liar);
                node.say(liar, Message::Headers(vec![block.header]));
            }
        }
        let step = steps.next().unwrap();
        let (nth, step) = (step / (100 + pause), step % (100 + pause));
        let (live, alias) = (&lives[nth as usize], ALIAS + 2 + nth as u16);
        if step == 0 {
            node.handle(News::Slot(live.header.slot));
            node.say(PROPOSER, Message::Announce(alias, Box::new(live.header)));
        }
        for index in (6 * step..6 * step + 6).filter(|_| step < 100) {
            drip(node, live, alias, index);
        }
    };
    for _ in 0..after {
        node.run(STEP);
        let seen = std::mem::take(&mut node.seen);
        meddle(&mut node, &seen);
    }
    comes_within(ms(12_000), &mut node, block, meddle)
}

#[test]
fn an_old_decoy_does_not_earn_the_time_for_which_a_block_gives_way_to_live_ones() {
    assert!(comes_among_decoys(&decoyed(), 3, 0, 20), "giving way has made the block late");
}

#[test]
fn nor_does_it_at_other_rates_and_times_or_with_pauses() {
    let (blocks, mut late) = (decoyed(), Vec::new());
    for per_step in [2, 3, 8] {
        for pause in [0, 5, 20, 40, 70, 110] {
            for after in [0, 20, 65, 110, 250] {
                if !comes_among_decoys(&blocks, per_step, pause, after) {
                    late.push((per_step, pause, after));
                }
            }
        }
    }
    assert!(late.is_empty(), "giving way has made the block late: {late:?}");
}

/// The block takes the uplink 1.3 s, as 16 MB take 100 Mbps.
#[test]
#[should_panic(expected = "the leeches have made the block late")]
fn known_issue_m7_leeches_make_the_block_of_a_lone_holder_late() {
    let k = 2700_u32;
    let block = Sample::new(OLD_SLOT, k as usize);
    let is_in_time = |leeches: u32| {
        let mut node = Scripted::ready(31, SLOT);
        node.handle(News::Restored { header: Box::new(block.header), chunks: set(0..k) });
        let want = Message::Want { block: block.id(), proofs: set(0..0), chunks: set(0..k) };
        (0..=leeches).for_each(|nth| node.say(PeerId(HOLDER.0 + nth), want.clone()));
        node.run(ms(50));
        node.handle(News::Loaded(block.id(), Ok(block.pieces(&set(0..k)))));
        node.watch(ms(12_000)).chunks(HOLDER).len() == k
    };
    assert!(is_in_time(0));
    assert!(is_in_time(10), "the leeches have made the block late");
}

#[test]
fn a_crowd_that_dials_in_leaves_a_holders_contacts_most_of_its_uplink() {
    let mut node = Scripted::ready(250, SLOT);
    let block = Sample::new(OLD_SLOT, 512);
    let contacts = node.swarm().overlays.of(&node.epoch).contacts();
    let (known, crowd): (Vec<_>, Vec<_>) =
        (2..250).map(PeerId).partition(|&it| contacts.contains(it));
    node.handle(News::Restored { header: Box::new(block.header), chunks: set(0..512) });
    let want = Message::Want { block: block.id(), proofs: set(0..0), chunks: set(0..512) };
    crowd[..60].iter().chain(&known[..1]).for_each(|&peer| node.say(peer, want.clone()));
    node.run(ms(50));
    node.handle(News::Loaded(block.id(), Ok(block.pieces(&set(0..512)))));
    assert_eq!(node.watch(ms(1000)).chunks(known[0]).len(), 512);
}

#[test]
fn a_key_that_dials_again_has_no_new_quota() {
    let mut node = Scripted::ready(4, SLOT);
    let block = Sample::new(OLD_SLOT, 64);
    node.handle(News::Restored {
        header: Box::new(block.header),
        chunks: set(0..block.layout().n()),
    });
    let sent = [(); 2].map(|()| {
        node.disconnect(HOLDER);
        node.connect(HOLDER);
        node.run(ms(500));
        node.seen = Seen::default();
        node.say(
            HOLDER,
            Message::Want { block: block.id(), proofs: set(0..0), chunks: set(0..64) },
        );
        let mut count = 0;
        for _ in 0..30 {
            node.run(STEP);
            let seen = std::mem::take(&mut node.seen);
            count += seen.chunks(HOLDER).len();
            for chunks in pick!(seen.outputs, Job::Load(_, chunks) => chunks.clone()) {
                node.handle(News::Loaded(block.id(), Ok(block.pieces(&chunks))));
            }
        }
        count
    });
    assert_eq!(sent[0], 64);
    assert!(sent[1] < 64, "a new link has renewed the quota");
}

#[test]
fn a_quota_outlasts_the_blocks_stay_in_memory_and_is_renewed_in_time() {
    let mut node = Scripted::ready(4, SLOT);
    let block = Sample::new(OLD_SLOT, 64);
    node.handle(News::Restored { header: Box::new(block.header), chunks: set(0..64) });
    let want = Message::Want { block: block.id(), proofs: set(0..0), chunks: set(0..64) };
    let sent = [(); 3].map(|()| {
        node.say(HOLDER, want.clone());
        node.run(ms(50));
        node.handle(News::Loaded(block.id(), Ok(block.pieces(&set(0..64)))));
        node.watch(ms(2500)).chunks(HOLDER).len()
    });
    assert!(sent[0] == 64 && sent[1] < 64 && sent[2] == 64, "{sent:?}");
}

#[test]
fn a_holder_that_has_dropped_a_request_is_soon_asked_again() {
    let mut node = Scripted::ready(4, SLOT);
    let block = Sample::new(OLD_SLOT, 64);
    node.handle(News::Fetch(block.id().root, node.now + ms(20_000)));
    node.say(HOLDER, Message::Headers(vec![block.header]));
    let mut wants = 0;
    for step in 0..500 {
        node.run(STEP);
        for message in std::mem::take(&mut node.seen).messages(HOLDER) {
            match message {
                Message::Watch(_) | Message::WatchRoot(_) => {
                    node.say(HOLDER, Message::Holding(block.id(), set(0..64)))
                }
                Message::Want { .. } => wants += u32::from(step >= 200),
                _ => {}
            }
        }
    }
    assert!(wants >= 6, "it was asked {wants} times in 6 s");
}

#[test]
fn more_old_decoys_than_may_step_aside_do_not_keep_a_block_for_12_s() {
    let decoys = Vec::from_iter((1..=7).map(|age| Sample::new(OLD_SLOT - age, 4096)));
    let block = Sample::new(OLD_SLOT, 256);
    for (count, per_step) in [(5, 4), (7, 1)] {
        let decoys = Vec::from_iter(decoys[..count].iter().map(|decoy| (decoy, per_step)));
        assert!(comes_after_within(ms(12_000), &decoys, &block), "{count}");
    }
}

/// Leeches keep asking for an old block, for a minute.
#[test]
#[should_panic(expected = "of the uplink is padding")]
fn known_issue_m3_a_lasting_backlog_passes_the_bound_on_padding() {
    let [idle, busy] = [0, 6].map(|leeches| {
        let mut node = Scripted::ready(16, SLOT);
        node.run(ms(20_000));
        let block = Sample::new(OLD_SLOT, 4096);
        node.handle(News::Restored { header: Box::new(block.header), chunks: set(0..4096) });
        let mut padding = 0;
        for step in 0..600 {
            for peer in (2..2 + leeches).filter(|_| step % 10 == 0) {
                let (proofs, chunks) = (set(0..0), set(0..4096));
                node.say(PeerId(peer), Message::Want { block: block.id(), proofs, chunks });
            }
            let seen = node.watch(ms(100));
            padding += (1..16).map(|peer| seen.padding_bytes(PeerId(peer))).sum::<usize>();
            for output in seen.outputs {
                if let Job::Load(id, chunks) = output {
                    node.handle(News::Loaded(id, Ok(block.pieces(&chunks))));
                }
            }
        }
        padding as f64 / (60.0 * UPLINK_MBPS * crate::BYTES_PER_MBIT)
    });
    assert!(idle <= 0.009, "{idle}");
    assert!(busy <= 0.009, "{busy} of the uplink is padding, and {idle} with no leech");
}

//! Liars must not keep a node from finding a block's holders, nor a holder from hearing of it.

use crate::router::tests::node::{Job, News};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::scripted::*;
use crate::fixture::*;
use crate::wire::{Hop, Message, PieceId};
use crate::{IndexSet, Input, Output, PeerId};

const OLD_SLOT: u64 = SLOT - 9;
const HOLDER: PeerId = PeerId(2);
const STEP: Duration = ms(50);
const LIMIT: Duration = ms(12_000);

/// A third of 250.
fn liars() -> impl Iterator<Item = PeerId> + Clone {
    (100..183).map(PeerId)
}

fn redial(node: &mut Scripted, peer: PeerId) {
    node.disconnect(peer);
    node.connect(peer);
}

/// Whether the block is rebuilt in time. The `holders` claim what they have, and send what is asked of them.
/// `meddle` runs at each step, and sees what the node did in the one before.
fn comes(
    node: &mut Scripted,
    block: &Sample,
    holders: &[(PeerId, IndexSet)],
    mut meddle: impl FnMut(&mut Scripted, &Seen),
) -> bool {
    let end = node.now + LIMIT;
    while node.now < end {
        node.run(STEP);
        let seen = std::mem::take(&mut node.seen);
        if seen.outputs.iter().any(|output| matches!(output, Job::Live(Output::Rebuild(..)))) {
            return true;
        }
        for (holder, held) in holders {
            for message in seen.messages(*holder) {
                match message {
                    Message::Watch(_) | Message::WatchRoot(_) => {
                        node.say(*holder, Message::Holding(block.id(), held.clone()))
                    }
                    Message::Want { chunks, .. } => {
                        node.announce(*holder, block);
                        node.send_chunks(*holder, block, &chunks.intersection(held), Hop::Relay);
                    }
                    _ => {}
                }
            }
        }
        meddle(node, &seen);
    }
    false
}

fn ask_for(node: &mut Scripted, block: &Sample) {
    node.handle(News::Fetch(block.id().root, node.now + 2 * LIMIT));
    node.say(PROPOSER, Message::Headers(vec![block.header]));
}

#[test]
fn keys_that_keep_dialling_do_not_put_off_a_fetch_for_custody() {
    for keys in [1, 83] {
        let mut node = Scripted::new(250, SLOT);
        (1..20).for_each(|peer| node.connect(PeerId(peer)));
        let block = Sample::new(OLD_SLOT, 512);
        node.say(PROPOSER, Message::Headers(vec![block.header]));
        let mut liars = liars().take(keys).cycle();
        let mut steps = 0..;
        // The holder has none of this node's parity, so it takes the whole block.
        let is_in = comes(&mut node, &block, &[(HOLDER, set(0..512))], |node, _| {
            if steps.next().unwrap() % 4 == 0 {
                redial(node, liars.next().unwrap());
            }
        });
        assert!(is_in, "beside {keys} such keys");
    }
}

#[test]
fn a_holder_that_was_once_late_is_asked_again_though_liars_are_always_new() {
    let mut node = Scripted::ready(250, SLOT);
    let block = Sample::new(OLD_SLOT, 64);
    ask_for(&mut node, &block);
    while !node
        .watch(STEP)
        .messages(HOLDER)
        .iter()
        .any(|it| matches!(it, Message::Watch(_) | Message::WatchRoot(_)))
    {}
    node.say(HOLDER, Message::Holding(block.id(), set(0..64)));
    while !node.watch(STEP).messages(HOLDER).contains(&Message::Stop(block.id())) {}
    liars().for_each(|liar| redial(&mut node, liar));
    assert!(comes(&mut node, &block, &[(HOLDER, set(0..64))], |node, seen| {
        let asked =
            seen.told(|message| matches!(message, Message::Watch(_) | Message::WatchRoot(_)));
        liars().filter(|liar| asked.contains(liar)).for_each(|liar| redial(node, liar));
    }));
}

/// Each liar claims nearly all of the block, and one chunk of parity that nobody else does.
#[test]
fn false_claims_that_seem_rare_do_not_keep_out_the_holders_of_parts() {
    let mut node = Scripted::ready(250, SLOT);
    let block = Sample::new(OLD_SLOT, 512);
    let holders = Vec::from_iter((0..8).map(|nth| (PeerId(2 + nth), set(64 * nth..64 * nth + 64))));
    let claim = |liar: PeerId| (1..512).chain([512 + liar.0]).collect::<IndexSet>();
    let claims = BTreeMap::from_iter(liars().map(|liar| (liar, claim(liar))));
    ask_for(&mut node, &block);
    for (&liar, claim) in &claims {
        node.say(liar, Message::Headers(vec![block.header]));
        node.say(liar, Message::Holding(block.id(), claim.clone()));
    }
    assert!(comes(&mut node, &block, &holders, |node, seen| {
        for liar in seen
            .told(|it| matches!(it, Message::Stop(_) | Message::Watch(_) | Message::WatchRoot(_)))
        {
            if let Some(claim) = claims.get(&liar) {
                node.say(liar, Message::Holding(block.id(), claim.clone()));
            }
        }
    }));
}

/// The liars claim a part of the block, so that no fetch begins, and say so again and again.
#[test]
fn false_claims_that_fall_short_do_not_keep_out_the_holders_of_parts() {
    let mut node = Scripted::ready(250, SLOT);
    let block = Sample::new(OLD_SLOT, 512);
    let holders = Vec::from_iter((0..8).map(|nth| (PeerId(2 + nth), set(64 * nth..64 * nth + 64))));
    ask_for(&mut node, &block);
    liars().for_each(|liar| node.say(liar, Message::Headers(vec![block.header])));
    assert!(comes(&mut node, &block, &holders, |node, _| {
        for liar in liars() {
            let claim = (0..128).chain([512 + liar.0]).collect();
            node.say(liar, Message::Holding(block.id(), claim));
        }
    }));
}

/// The only neighbour that gets the block has all of it after 8 s, and takes 5.3 s to send it.
#[test]
fn an_overdue_fetch_does_not_wait_until_neighbours_have_the_whole_block() {
    let is_in_time = |gain: u32| {
        let mut node = Scripted::ready(31, SLOT);
        let block = Sample::new(OLD_SLOT, 640);
        ask_for(&mut node, &block);
        let (mut held, mut owed) = (0, IndexSet::EMPTY);
        comes(&mut node, &block, &[], |node, seen| {
            for message in seen.messages(HOLDER) {
                if let Message::Want { chunks, .. } = message {
                    node.announce(HOLDER, &block);
                    owed.add_all(&chunks);
                }
            }
            held = (held + gain).min(640);
            node.say(HOLDER, Message::Holding(block.id(), set(0..held)));
            let next = IndexSet::from_iter(owed.iter().take(6));
            node.send_chunks(HOLDER, &block, &next, Hop::Relay);
            owed = owed.difference(&next);
        })
    };
    assert!(is_in_time(640));
    assert!(is_in_time(4), "the block is late");
}

#[test]
fn a_part_of_a_block_that_has_stopped_growing_is_not_fetched_again_and_again() {
    let mut node = Scripted::ready(31, SLOT);
    let block = Sample::new(OLD_SLOT, 640);
    node.handle(News::Fetch(block.id().root, node.now + 10 * LIMIT));
    node.say(PROPOSER, Message::Headers(vec![block.header]));
    let mut is_asked = |held: u32| {
        let mut is_asked = false;
        assert!(!comes(&mut node, &block, &[(HOLDER, set(0..held))], |node, seen| {
            node.say(HOLDER, Message::Holding(block.id(), set(0..held)));
            is_asked |= !seen.told(|it| matches!(it, Message::Want { .. })).is_empty();
        }));
        is_asked
    };
    assert_eq!([100, 200, 200, 200].map(&mut is_asked), [false, true, false, false]);
}

/// The other parts may be with strangers, whose neighbours do the same.
#[test]
fn a_part_of_a_block_that_all_seek_is_fetched_once_where_there_are_strangers() {
    let asks = |size: u32, do_all_seek: bool| {
        let (mut node, block) = (Scripted::ready(size, SLOT), Sample::new(OLD_SLOT, 640));
        node.handle(News::Fetch(block.id().root, node.now + 10 * LIMIT));
        node.say(PROPOSER, Message::Headers(vec![block.header]));
        for peer in Vec::from_iter(node.swarm().peers.links.live().filter(|_| do_all_seek)) {
            node.say(peer, Message::WatchRoot(block.id().root));
        }
        [(); 3].map(|()| {
            let mut is_asked = false;
            assert!(!comes(&mut node, &block, &[(HOLDER, set(0..100))], |node, seen| {
                node.say(HOLDER, Message::Keep(true));
                is_asked |= !seen.told(|it| matches!(it, Message::Want { .. })).is_empty();
            }));
            is_asked
        })
    };
    assert_eq!(asks(135, true), [true, false, false]);
    assert_eq!(asks(135, false), [false; 3]);
    assert_eq!(asks(31, true), [false; 3]);
}

fn ask_with_everybody(node: &mut Scripted, block: &Sample) {
    node.handle(News::Fetch(block.id().root, node.now + 10 * LIMIT));
    node.say(PROPOSER, Message::Headers(vec![block.header]));
    for peer in Vec::from_iter(node.swarm().peers.links.live()) {
        node.say(peer, Message::WatchRoot(block.id().root));
    }
}

/// A liar claims the whole block for 3.5 s, and a part's keeper comes after 12 s.
#[test]
fn a_false_claim_does_not_keep_a_later_part_from_being_fetched() {
    let is_fetched = |claim: u32| {
        let (mut node, block) = (Scripted::ready(135, SLOT), Sample::new(OLD_SLOT, 640));
        ask_with_everybody(&mut node, &block);
        let mut is_asked = false;
        for step in 0..480 {
            let claims =
                [(PeerId(100), 0..71, claim * u32::from(step < 70)), (HOLDER, 240..480, 100)];
            node.say(HOLDER, Message::Keep(true));
            for (peer, _, held) in claims.into_iter().filter(|it| it.1.contains(&step)) {
                node.say(peer, Message::Keep(true));
                node.say(peer, Message::Holding(block.id(), set(0..held)));
            }
            node.run(STEP);
            let messages = std::mem::take(&mut node.seen).messages(HOLDER);
            is_asked |= messages.iter().any(|it| matches!(it, Message::Want { .. }));
        }
        is_asked
    };
    assert!(is_fetched(0));
    assert!(is_fetched(640), "the part is not fetched");
}

/// How long 2.9 MB take, if a client asks for them so many steps after it and everybody have asked for `count` blocks
/// that lack one of their `k` chunks. The keepers of those may `lie` that they have it. All share 10 Mbps.
fn wait_behind_hopeless_blocks(count: u64, k: u32, lie: bool, steps: usize) -> Duration {
    let mut node = Scripted::ready(135, SLOT);
    let mut all = vec![(Sample::new(OLD_SLOT, 2048), HOLDER, 2048)];
    for nth in 0..count {
        let block = Sample::new(OLD_SLOT - 1 - nth, k as usize);
        ask_with_everybody(&mut node, &block);
        node.run(ms(2));
        all.push((block, PeerId(90 + nth as u32), k - 1));
    }
    let mut owed = vec![(IndexSet::EMPTY, IndexSet::EMPTY); all.len()];
    for step in 0..steps + 1000 {
        node.handle(Input::Falsify { up: 1.0, down: 10.0 / node.status().down_mbps });
        if step == steps {
            node.handle(News::Fetch(all[0].0.id().root, node.now + 10 * LIMIT));
            node.say(HOLDER, Message::Headers(vec![all[0].0.header]));
        }
        node.run(STEP);
        let seen = std::mem::take(&mut node.seen);
        if let Some(root) = pick!(seen.outputs, Job::Answer(root, _) => *root).pop() {
            assert_eq!(root, all[0].0.id().root);
            return STEP * (step + 1 - steps) as u32;
        }
        for (nth, &(ref block, peer, held)) in all.iter().enumerate() {
            if node.swarm().peers.links.get(peer).is_none() {
                node.connect(peer);
            }
            node.say(peer, Message::Keep(true));
            for message in seen.messages(peer) {
                match message {
                    Message::Watch(header) if header.id() == block.id() => {
                        let claim = set(0..held + u32::from(lie && peer != HOLDER));
                        node.say(peer, Message::Holding(block.id(), claim));
                    }
                    Message::Want { block: id, chunks, .. } if id == block.id() => {
                        node.announce(peer, block);
                        owed[nth].0.add_all(&chunks.intersection(&set(0..held)));
                        owed[nth].1 = IndexSet::EMPTY;
                    }
                    Message::Stop(id) if id == block.id() => owed[nth].0 = IndexSet::EMPTY,
                    _ => {}
                }
            }
        }
        let mut budget = 48;
        for nth in (step..step + 48 * all.len()).map(|turn| turn % all.len()) {
            let ((block, peer, _), (chunks, proofs)) = (&all[nth], &mut owed[nth]);
            let Some(index) = chunks.iter().next().filter(|_| budget > 0) else { continue };
            chunks.remove(index);
            budget -= 1;
            let group = block.layout().group_of(index);
            if proofs.insert(group) {
                node.send_piece(*peer, block.piece(PieceId::Proof(group as u16), Hop::Relay));
            }
            node.send_piece(*peer, block.piece(PieceId::Chunk(index as u16), Hop::Relay));
        }
    }
    Duration::MAX
}

#[test]
fn a_block_passes_those_of_which_too_little_is_on_offer() {
    for (count, k, steps) in [(8, 2048, 130), (16, 2048, 70), (4, 8192, 200)] {
        let wait = wait_behind_hopeless_blocks(count, k, false, steps);
        assert!(wait < ms(3000), "it is late behind {count} hopeless blocks: {wait:?}");
    }
    assert!(wait_behind_hopeless_blocks(8, 2048, true, 130) < LIMIT);
}

#[test]
fn a_block_passes_those_whose_last_chunk_is_falsely_claimed() {
    assert!(wait_behind_hopeless_blocks(0, 2048, false, 130) < ms(3000));
    let wait = wait_behind_hopeless_blocks(16, 2048, true, 130);
    assert!(wait < LIMIT, "it is late behind hopeless blocks: {wait:?}");
}

/// How long after its request a block's only holder is asked. The client has waited for `lead` for so many roots
/// that have a header and no block, for which a third never answer.
fn wait_behind(size: u32, hopeless: u64, lead: Duration) -> Duration {
    let (mut node, block) = (Scripted::ready(size, SLOT), Sample::new(OLD_SLOT, 64));
    for nth in 0..hopeless {
        let header = header_by(PROPOSER, SLOT - 10 - nth % 90, 100_000 + nth, 1);
        node.handle(News::Fetch(header.id().root, node.now + 100 * LIMIT));
        node.say(PeerId(1 + nth as u32 % (size - 1)), Message::Headers(vec![header]));
    }
    let (asked_at, holder) = (node.now + lead, PeerId(size - 1));
    let mut answered = BTreeSet::new();
    while node.now < asked_at + 10 * LIMIT {
        if node.now == asked_at {
            node.handle(News::Fetch(block.id().root, node.now + 100 * LIMIT));
            node.say(PROPOSER, Message::Headers(vec![block.header]));
        }
        let seen = node.watch(STEP);
        for peer in (1 + size / 3..size).map(PeerId) {
            for id in pick!(seen.messages(peer), Message::Watch(header) => header.id()) {
                if (peer, id) == (holder, block.id()) {
                    return node.now - asked_at;
                } else if answered.insert((peer, id)) {
                    node.say(peer, Message::Holding(id, IndexSet::EMPTY));
                }
            }
        }
    }
    10 * LIMIT
}

#[test]
fn roots_that_nobody_has_do_not_take_every_question_from_a_later_one() {
    for (size, hopeless) in [(31, 90), (100, 30)] {
        let wait = wait_behind(size, hopeless, ms(20_000));
        assert!(wait < LIMIT / 2, "{wait:?} among {size}");
    }
}

#[test]
fn a_root_is_sought_in_time_behind_150_that_have_just_been_asked_for() {
    assert!(wait_behind(100, 150, ms(100)) < LIMIT);
}

#[test]
#[should_panic(expected = "the holder is asked too late")]
fn known_issue_n_seek2_a_root_waits_behind_750_that_have_just_been_asked_for() {
    let is_in_time = |hopeless| wait_behind(250, hopeless, ms(0)) < LIMIT;
    assert!((748..754).all(is_in_time), "the holder is asked too late");
}

#[test]
fn a_root_is_sought_in_time_behind_250_that_have_just_been_asked_for() {
    // The holder's place among the links is drawn by lot.
    let is_in_time = |hopeless| wait_behind(250, hopeless, ms(0)) < LIMIT;
    assert!((248..254).all(is_in_time), "the holder is asked too late");
}

/// How many of so many blocks come in time, if eight links of 249 each have an eighth of every one.
fn come_from_scattered_parts(count: u64) -> usize {
    let mut node = Scripted::ready(250, SLOT);
    let blocks = Vec::from_iter((0..count).map(|age| Sample::new(OLD_SLOT - age, 128)));
    blocks.iter().for_each(|block| ask_for(&mut node, block));
    let (end, mut come) = (node.now + LIMIT, 0);
    while node.now < end {
        node.run(STEP);
        let seen = std::mem::take(&mut node.seen);
        come += pick!(seen.outputs, Job::Live(Output::Rebuild(..)) => ()).len();
        for (peer, packet) in seen.packets {
            let nth = peer.0.checked_sub(HOLDER.0).filter(|&nth| nth < 8);
            let held = nth.map_or(IndexSet::EMPTY, |nth| set(16 * nth..16 * nth + 16));
            for (_, message) in packet.messages {
                match message {
                    Message::Watch(it) => node.say(peer, Message::Holding(it.id(), held.clone())),
                    Message::Want { block: id, chunks, .. } => {
                        let block = blocks.iter().find(|it| it.id() == id).unwrap();
                        node.announce(peer, block);
                        node.send_chunks(peer, block, &chunks.intersection(&held), Hop::Relay);
                    }
                    _ => {}
                }
            }
        }
    }
    come
}

#[test]
fn a_slow_uplink_has_enough_questions_for_80_scattered_blocks() {
    let come = come_from_scattered_parts(80);
    assert!(come == 80, "{come} blocks of 80 came in time");
}

#[test]
fn many_scattered_blocks_have_enough_questions() {
    assert_eq!(come_from_scattered_parts(4), 4);
    let come = come_from_scattered_parts(16);
    assert!(come == 16, "{come} blocks of 16 came in time");
}

//! A client gets the blocks that it waits for, however many they are and whatever the slot does.

use crate::router::tests::node::{Job, News};
use std::collections::BTreeMap;

use super::chains::{PEER, ask_for};
use super::scripted::{Scripted, Seen};
use super::*;

const STEP: Duration = ms(20);

/// A peer that has these blocks, and sends so many chunks in each step, of each in turn.
struct Holder<'a> {
    peer: PeerId,
    blocks: &'a [Sample],
    per_step: usize,
    owed: BTreeMap<usize, (IndexSet, IndexSet)>,
    sent: usize,
}

impl<'a> Holder<'a> {
    fn new(peer: PeerId, blocks: &'a [Sample], per_step: usize) -> Self {
        Self { peer, blocks, per_step, owed: BTreeMap::new(), sent: 0 }
    }

    fn hear(&mut self, node: &mut Scripted, message: Message) {
        let root = match &message {
            Message::WatchRoot(root) => *root,
            Message::Watch(header) => header.id().root,
            Message::Want { block, .. } | Message::Stop(block) => block.root,
            _ => return,
        };
        let Some(nth) = self.blocks.iter().position(|it| it.id().root == root) else { return };
        let block = &self.blocks[nth];
        let answer = match message {
            Message::Watch(_) | Message::WatchRoot(_) => {
                Message::Holding(block.id(), set(0..block.layout().k()))
            }
            Message::Want { proofs, chunks, .. } => {
                let owed = self.owed.entry(nth).or_default();
                owed.0.add_all(&proofs);
                owed.1.add_all(&chunks);
                Message::Announce(100 + nth as u16, Box::new(block.header))
            }
            _ => return drop(self.owed.remove(&nth)),
        };
        node.say(self.peer, answer);
    }

    fn step(&mut self, node: &mut Scripted, seen: &Seen) {
        seen.messages(self.peer).into_iter().for_each(|message| self.hear(node, message));
        for _ in 0..self.per_step {
            self.owed.retain(|_, (_, chunks)| !chunks.is_empty());
            let turn = self.sent % self.owed.len().max(1);
            let Some((&nth, (proofs, chunks))) = self.owed.iter_mut().nth(turn) else { return };
            let (block, index) = (&self.blocks[nth], chunks.iter().next().unwrap());
            chunks.remove(index);
            let group = block.layout().group_of(index);
            let proof = proofs.remove(group).then_some(PieceId::Proof(group as u16));
            for id in proof.into_iter().chain([PieceId::Chunk(index as u16)]) {
                let piece = Piece { alias: 100 + nth as u16, ..block.piece(id, Hop::Relay) };
                node.send_piece(self.peer, piece);
            }
            self.sent += 1;
        }
    }
}

/// The client waits for `wanted` for this long at most. Gives the roots that came, in their order.
fn come(
    node: &mut Scripted,
    wanted: &[Sample],
    limit: Duration,
    mut step: impl FnMut(&mut Scripted, &Seen),
) -> Vec<Root> {
    let (end, mut come) = (node.now + limit, Vec::new());
    node.seen = Seen::default();
    for block in wanted {
        node.handle(News::Listed(block.header.into()));
        node.handle(News::Fetch(block.id().root, end));
        node.run(ms(2));
    }
    while node.now < end && come.len() < wanted.len() {
        node.run(STEP);
        let seen = std::mem::take(&mut node.seen);
        come.extend(pick!(seen.outputs, Job::Answer(root, Answer::Available(_)) => *root));
        step(node, &seen);
    }
    come
}

/// A node among four, whose old blocks have room for three of 256 chunks. Its chain tells the slots.
fn with_little_room() -> Scripted {
    let config = Config {
        max_memory_bytes: std::num::NonZeroU64::new(6 * 256 * 1408),
        slots_follow_clock: false,
        retained_slots: Some(100),
        ..config(ME)
    };
    Scripted::with(config, epoch(validators(0..4)), SLOT).settled()
}

fn old_blocks(count: u64) -> Vec<Sample> {
    Vec::from_iter((0..count).map(|nth| Sample::new(SLOT - 90 + nth, 256)))
}

#[test]
fn a_backlog_comes_at_its_holders_pace_within_its_room_and_nothing_is_fetched_twice() {
    for per_step in [1, 8] {
        let (mut node, blocks) = (with_little_room(), old_blocks(24));
        node.say(PEER, Message::Headers(blocks[..8].iter().map(|it| it.header).collect()));
        let mut holder = Holder::new(PEER, &blocks, per_step);
        let needed = STEP * (24 * 256 / per_step) as u32;
        let come = come(&mut node, &blocks, needed * 3 / 2, |node, seen| {
            holder.step(node, seen);
            let transfers = &node.swarm().transfers;
            let moving = blocks.iter().filter(|it| !transfers.unfinished(it.id().root).is_empty());
            assert!(moving.count() <= 2, "there is no room for their bytes");
        });
        assert_eq!(come.len(), 24, "{per_step} in a step");
        assert!(holder.sent < 25 * 256, "{} chunks", holder.sent);
    }
}

#[test]
fn decoys_that_are_dripped_give_up_a_place() {
    let (mut node, blocks) = (with_little_room(), old_blocks(3));
    let (decoys, wanted) = blocks.split_at(2);
    let mut liar = Holder::new(PeerId(3), decoys, 0);
    let (mut holder, mut steps) = (Holder::new(PEER, wanted, 8), 0..);
    let mut step = |node: &mut Scripted, seen: &Seen| {
        decoys.iter().for_each(|decoy| ask_for(node, decoy));
        liar.per_step = usize::from(steps.next().unwrap() % 10 == 0);
        liar.step(node, seen);
        holder.step(node, seen);
    };
    assert_eq!(come(&mut node, decoys, ms(2000), &mut step), []);
    assert_eq!(come(&mut node, wanted, ms(8000), &mut step).len(), 1);
}

#[test]
fn live_blocks_do_not_push_a_missed_one_out_of_memory() {
    let (mut node, blocks) = (with_little_room(), old_blocks(1));
    let (mut holder, mut steps) = (Holder::new(PEER, &blocks, 1), 0..);
    let come = come(&mut node, &blocks, ms(12_000), |node, seen| {
        holder.step(node, seen);
        if steps.next().unwrap() % 40 == 0 {
            let live = Sample::new(node.swarm().members().slot() + 1, 256);
            node.handle(News::Slot(live.header.slot));
            node.announce(PROPOSER, &live);
            node.send_chunks(PROPOSER, &live, &set(0..256), Hop::Seed);
        }
    });
    assert_eq!((come.len(), node.swarm().counters().dropped.get(Dropped::Transfer)), (1, 0));
}

#[test]
fn the_block_that_was_asked_for_first_does_not_wait_for_those_that_were_found_sooner() {
    let config = Config { max_down: Some(2e5), slots_follow_clock: false, ..config(ME) };
    let mut node = Scripted::with(config, epoch(validators(0..4)), SLOT).settled();
    let blocks = old_blocks(14);
    let (first, later) = blocks.split_at(1);
    // The later ones have each begun, as live blocks that became old have.
    for block in later {
        node.handle(News::Listed(block.header.into()));
        let live = &mut **node.swarm_mut();
        let id = live.open_root(crate::label::Label::of_root(block.header.commitment, None));
        let record = live.catalog.get(id).unwrap();
        live.transfers.fetch(&mut live.cx, record, crate::seam::Goal::Block, env!(live));
    }
    let mut holder = Holder::new(PEER, &blocks, 2);
    let come = come(&mut node, &blocks, ms(60_000), |node, seen| holder.step(node, seen));
    let place = come.iter().position(|&root| root == first[0].id().root).unwrap();
    assert!(place < 4, "{place} blocks have passed it");
}

#[test]
fn a_backlog_of_small_blocks_comes_as_fast_as_its_links_take_questions() {
    let config = Config { slots_follow_clock: false, retained_slots: Some(1000), ..config(ME) };
    let mut node = Scripted::with(config, epoch(validators(0..8)), 2000).settled();
    let blocks = Vec::from_iter((1200..1900).map(|slot| Sample::new(slot, 2)));
    let peers = Vec::from_iter(node.swarm().peers.links.live());
    let mut holders = Vec::from_iter(peers.into_iter().map(|peer| Holder::new(peer, &blocks, 64)));
    let come = come(&mut node, &blocks, ms(4000), |node, seen| {
        holders.iter_mut().for_each(|holder| holder.step(node, seen));
    });
    assert_eq!(come.len(), blocks.len());
}

//! Followers whose only upstream proposes in every short slot, so that its upload is always capped.

use crate::router::tests::node::{Job, News, Node};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use swell_codec::Verdict;

use super::*;
use crate::{FollowerId, Listed, Roster};

const STEP: Duration = Duration::from_millis(10);

/// The chain's one validator, and its followers. Each packet takes one step, and no disk fails.
struct Star {
    nodes: Vec<Node>,
    now: Time,
    inputs: VecDeque<(usize, News)>,
    blocks: BTreeMap<Root, Sample>,
    had: Vec<BTreeSet<Root>>,
}

impl Star {
    fn new(followers: u16, slot_duration: Duration, retained: u64) -> Self {
        let config =
            |peer| Config { slot_duration, retained_slots: Some(retained), ..config(peer) };
        let roster = Roster::new(validators(0..1)).unwrap();
        let epoch = Arc::new(Epoch::first(0, roster, [0; 32], Arc::new(Listed(vec![0]))));
        let mut nodes: Vec<Node> = vec![Node::new(config(ME), epoch.clone(), 0, START)];
        let connected =
            |peer| News::Live(Input::Connected { peer, packet_bytes: PACKET_BYTES, version: 3 });
        let mut inputs = VecDeque::new();
        for seat in 0..followers {
            let config = config(PeerId(100 + u32::from(seat)));
            nodes.push(Node::new(
                Config { upstreams: vec![key(ME).public()], ..config },
                epoch.clone(),
                0,
                START,
            ));
            inputs.push_back((0, connected(FollowerId(seat).connection())));
            inputs.push_back((1 + usize::from(seat), connected(PeerId(0))));
        }
        let had = vec![BTreeSet::new(); nodes.len()];
        Self { nodes, now: START, inputs, blocks: BTreeMap::new(), had }
    }

    fn step(&mut self) {
        self.now += STEP;
        for (node, input) in std::mem::take(&mut self.inputs) {
            self.nodes[node].handle(self.now, input);
        }
        for node in 0..self.nodes.len() {
            while let Some((to, packet)) = self.nodes[node].poll_transmit(self.now) {
                self.inputs.push_back(match FollowerId::of(to) {
                    Some(seat) => {
                        (1 + usize::from(seat.0), Input::Packet(PeerId(0), packet).into())
                    }
                    None => {
                        (0, Input::Packet(FollowerId(node as u16 - 1).connection(), packet).into())
                    }
                });
            }
            while let Some(output) = self.nodes[node].poll_output() {
                let answer = self.answer(node, output);
                self.inputs.extend(answer.map(|it| (node, it)));
            }
        }
    }

    fn answer(&mut self, node: usize, output: Job) -> Option<News> {
        match output {
            Job::Live(Output::Rebuild(id, ..)) => Some(
                Input::Rebuilt(id, Verdict::Available(self.blocks[&id.root].encoded.clone()))
                    .into(),
            ),
            Job::Save(header, _) => Some(News::Saved(header.id(), Ok(()))),
            Job::Load(id, chunks) => {
                Some(News::Loaded(id, Ok(self.blocks[&id.root].pieces(&chunks))))
            }
            Job::Event(Event::Available(id, _)) => {
                self.had[node].insert(id.root);
                None
            }
            _ => None,
        }
    }
}

/// The most blocks that a follower lacks of those of 12 s, when more have been published for 8 s.
fn lacking(followers: u16, slot_ms: u64, retained: u64) -> usize {
    let (mut star, mut judged) = (Star::new(followers, ms(slot_ms), retained), BTreeSet::new());
    for slot in 1..27_000 / slot_ms {
        (0..star.nodes.len()).for_each(|node| star.inputs.push_back((node, News::Slot(slot))));
        if slot * slot_ms >= 7000 {
            let block = Sample::new(slot, 8);
            star.inputs.push_back((0, Input::Publish(slot, block.encoded.clone()).into()));
            judged.extend((slot * slot_ms < 19_000).then_some(block.id().root));
            star.blocks.insert(block.id().root, block);
        }
        (0..slot_ms / STEP.as_millis() as u64).for_each(|_| star.step());
    }
    star.nodes.iter().for_each(|node| node.check_invariants());
    star.had[1..].iter().map(|had| judged.difference(had).count()).max().unwrap()
}

#[test]
fn they_have_each_block_soon_after_its_cap_has_ended() {
    for (followers, slot_ms) in [(12, 100), (24, 200)] {
        assert_eq!(lacking(followers, slot_ms, 600), 0, "{followers} with slots of {slot_ms} ms");
    }
}

#[test]
fn they_get_small_blocks_that_expire_before_their_credits_end() {
    assert!(lacking(8, 50, 100) == 0, "it never gets them");
}

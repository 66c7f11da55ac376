//! Which blocks were signed, and which of them each node has shown that it holds.

use std::collections::BTreeMap;

use super::{Said, network};
use crate::check::expiry;
use crate::facts::Facts;
use crate::history::{Digest, Event, Question, Reply, Signed};

/// How a node has shown that it holds a block.
#[derive(Clone, Copy, PartialEq)]
enum Sign {
    /// It has signed, announced, listed or given the header. That lasts as long as its process.
    Header,
    /// It has acknowledged chunks, which lasts as long as its disk.
    Saved {
        /// True if they are enough for the verdict.
        is_whole: bool,
    },
}

pub(super) struct Holdings<'a> {
    facts: &'a Facts<'a>,
    /// Each block that the harness had signed, with its place in the plan.
    signed: BTreeMap<Signed, usize>,
    by_root: BTreeMap<Digest, Vec<Signed>>,
    /// By node and block, with their times.
    signs: BTreeMap<(usize, Signed), Vec<(f64, Sign)>>,
}

impl<'a> Holdings<'a> {
    pub fn new(facts: &'a Facts<'a>, said: &[Said]) -> Self {
        let (signed, by_root, signs) = Default::default();
        let mut holdings = Self { facts, signed, by_root, signs };
        for record in &facts.history.records {
            if let Event::PubRoot { block: index, root, .. } = record.event {
                let planned = &facts.plan.blocks[index];
                let block = Signed { slot: planned.slot, proposer: planned.proposer, root };
                holdings.signed.insert(block, index);
                holdings.by_root.entry(root).or_default().push(block);
            }
        }
        // Few pairs of a large run are asked about.
        for &said in said {
            for (_, block) in holdings.retained(said) {
                holdings.signs.entry((said.call.node, block)).or_default();
            }
        }
        facts.history.records.iter().for_each(|it| holdings.add_event(it.node, it.t_s, &it.event));
        for said in said {
            let blocks = match said.reply {
                Reply::Header { block, .. } | Reply::Certificate { block, .. } => {
                    std::slice::from_ref(block)
                }
                Reply::SlotBlocks(list) => &list.blocks,
                _ => &[],
            };
            blocks
                .iter()
                .for_each(|&block| holdings.add(said.call.node, said.t_s, block, Sign::Header));
        }
        holdings
    }

    fn add_event(&mut self, node: usize, t_s: f64, event: &Event) {
        let (root, slot, sign) = match *event {
            Event::Announced { slot, root } => (root, Some(slot), Sign::Header),
            Event::Timing { root, .. } => (root, None, Sign::Header),
            Event::CustodyAck { root, ref indexes } => {
                let origin = self.facts.roots.get(&root).and_then(|it| it.origin);
                let chunks: usize = indexes.iter().map(ExactSizeIterator::len).sum();
                (
                    root,
                    None,
                    Sign::Saved { is_whole: origin.is_some_and(|it| chunks >= it.k as usize) },
                )
            }
            _ => return,
        };
        // The same bytes may be in several blocks, and an event that names no slot may be about any of them.
        let mut blocks = self.by_root.get(&root).into_iter().flatten().copied();
        let is_meant = |block: &Signed| slot.is_none_or(|slot| slot == block.slot);
        if let (Some(block), None) = (blocks.find(is_meant), blocks.find(is_meant)) {
            self.add(node, t_s, block, sign);
        }
    }

    fn add(&mut self, node: usize, t_s: f64, block: Signed, sign: Sign) {
        self.signs.get_mut(&(node, block)).into_iter().for_each(|signs| signs.push((t_s, sign)));
    }

    /// True if the harness had this block signed, or if it is in a turn of a liar, which may sign anything.
    pub fn may_be_signed(&self, facts: &Facts, block: Signed) -> bool {
        let (plan, Signed { slot, proposer, .. }) = (facts.plan, block);
        let is_its_turn = || {
            (0..=plan.epoch_at(slot))
                .any(|it| network::proposers(plan, it, slot).contains(&proposer))
        };
        self.signed.contains_key(&block)
            || (facts.honest.get(proposer) == Some(&false) && is_its_turn())
    }

    /// The blocks that a question is about, and that no node may have dropped by the time of its reply. A node
    /// may drop a block whose turn a later set has taken away.
    pub fn retained(&self, said: Said) -> Vec<(usize, Signed)> {
        let question = said.call.question;
        let blocks = match (question.root(), question.slot()) {
            (Some(root), _) => self.by_root.get(&root).cloned().unwrap_or_default(),
            (None, slot) => {
                let first = Signed { slot: slot.unwrap_or(0), proposer: 0, root: Digest([0; 32]) };
                self.signed
                    .range(first..)
                    .map(|it| *it.0)
                    .take_while(|it| it.slot == first.slot)
                    .collect()
            }
        };
        let is_kept = |&(index, block): &(usize, Signed)| {
            let planned = &self.facts.plan.blocks[index];
            question.covers(block)
                && !planned.superseded
                && !expiry::has_expired(self.facts, block.slot, said.t_s)
        };
        blocks.into_iter().map(|block| (self.signed[&block], block)).filter(is_kept).collect()
    }

    /// Those of them that the node held when it was asked: whole for a get or a stream, and otherwise the header.
    pub fn held(&self, said: Said) -> impl Iterator<Item = Signed> {
        let (call, life) = (said.call, &self.facts.lives[said.call.node]);
        let needs_block = call.needs_block();
        let is_get = matches!(call.question, Question::Block { .. });
        let is_held = move |block: &Signed| {
            let signs = self.signs[&(call.node, *block)].iter().filter(|it| it.0 < call.asked_s);
            let had_header = |t_s: f64| {
                let process = life.last_start_s(t_s)..=t_s;
                signs.clone().any(|it| it.1 == Sign::Header && process.contains(&it.0))
            };
            // A block that was fetched by its root may have been saved without a header.
            let is_saved = |&(t_s, sign): &(f64, Sign)| {
                matches!(sign, Sign::Saved { is_whole } if is_whole || !needs_block)
                    && said.t_s < life.next_damage_s(t_s)
                    && (is_get || had_header(t_s))
            };
            // An equivocator's stream may end with either of its blocks.
            let is_meant = is_get
                || !needs_block
                || self.facts.plan.blocks[self.signed[block]].variants() == 1;
            is_meant && ((!needs_block && had_header(said.t_s)) || signs.clone().any(is_saved))
        };
        self.retained(said).into_iter().map(|it| it.1).filter(is_held)
    }
}

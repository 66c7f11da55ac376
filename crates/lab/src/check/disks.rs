//! What must survive the loss of a disk (P5e and P5f), and the scenario's bounds on disks (Roll and Disk).

use std::collections::BTreeMap;
use std::ops::Range;

use swell_codec::Layout;
use swell_protocol::{IndexSet, PeerId};

use super::Verdict;
use super::repair::covered;
use crate::chain::Chain;
use crate::facts::{Facts, RootFacts};
use crate::history::{Digest, Event};
use crate::plan::{Action, Condition};

/// A node needs this long among live peers to give them the record of a supply.
const RECORD_S: f64 = 3.0;

type Span = Range<f64>;
/// The indexes of the chunks that a node stores, by root.
type Stored = BTreeMap<Digest, Vec<Range<u32>>>;

/// One restart of an honest validator on an emptied, old or damaged disk.
struct Damage<'a> {
    node: usize,
    t_s: f64,
    /// True if the node had said that its disk was safe to wipe, and was still draining.
    was_drained: bool,
    /// When the node was next ready, and what it then stored.
    ready: Option<(f64, &'a Stored)>,
}

/// What happened to the honest validators' disks.
pub(super) struct Disks<'a> {
    facts: &'a Facts<'a>,
    /// In order of time.
    damage: Vec<Damage<'a>>,
    all_live: Vec<Span>,
    surveys: Vec<(f64, &'a BTreeMap<Digest, u32>)>,
}

impl<'a> Disks<'a> {
    pub fn new(facts: &'a Facts<'a>) -> Self {
        let counts = |node: usize| facts.honest[node] && !facts.plan.is_follower(node);
        let (mut damage, mut surveys) = (Vec::<Damage>::new(), Vec::new());
        let mut is_safe = vec![false; facts.lives.len()];
        for record in &facts.history.records {
            let (node, t_s) = (record.node, record.t_s);
            match &record.event {
                Event::Survey { chunks } => surveys.push((t_s, chunks)),
                Event::SafeToWipe => is_safe[node] = true,
                Event::Applied { action: Action::Drain(false) } => is_safe[node] = false,
                Event::Applied { action: Action::Restart(_) }
                    if counts(node) && facts.lives[node].damage.contains(&t_s) =>
                {
                    let was_drained = std::mem::take(&mut is_safe[node]);
                    damage.push(Damage { node, t_s, was_drained, ready: None });
                }
                Event::Ready { stored } => {
                    if let Some(last) = damage.iter_mut().rfind(|it| it.node == node) {
                        last.ready.get_or_insert((t_s, stored));
                    }
                }
                _ => {}
            }
        }
        let validators = Vec::from_iter((0..facts.lives.len()).filter(|&node| counts(node)));
        let live = validators.iter().zip(0..).flat_map(|(&node, nth)| {
            facts.lives[node]
                .spans(Condition::is_live)
                .into_iter()
                .map(move |span| (span, nth..nth + 1))
        });
        let all_live = covered(live.collect(), validators.len() as u32, f64::INFINITY);
        Self { facts, damage, all_live, surveys }
    }

    /// The times in which every honest validator was live.
    pub fn all_live(&self) -> &[Span] {
        &self.all_live
    }

    /// The time of each survey, and the distinct chunks of this root that it found.
    pub fn surveys(&self, root: Digest) -> impl Iterator<Item = (f64, u32)> {
        self.surveys
            .iter()
            .map(move |(t_s, chunks)| (*t_s, chunks.get(&root).copied().unwrap_or(0)))
    }

    /// When a disk was next lost without a finished drain.
    pub fn next_undrained_damage_s(&self, after_s: f64) -> f64 {
        let next = self.damage.iter().find(|it| it.t_s > after_s && !it.was_drained);
        next.map_or(f64::INFINITY, |it| it.t_s)
    }

    /// Each validator that acknowledged k chunks, from then until its disk was lost.
    pub fn holders(&self, said: &RootFacts, k: u32) -> Vec<(usize, Span)> {
        let mut holders = Vec::new();
        for (&node, dialogue) in said.dialogues.range(..self.facts.plan.validator_count()) {
            let whole = dialogue.acks.iter().filter(|(_, indexes)| set_of(indexes).len() >= k);
            let life = &self.facts.lives[node];
            holders.extend(whole.map(|&(t_s, _)| (node, t_s..life.next_damage_s(t_s))));
        }
        holders
    }

    /// True if the operator kept to the procedure: from the node's start until it was ready, every
    /// other honest validator was live, and no other disk was lost.
    fn was_orderly(&self, damage: &Damage) -> bool {
        let facts = self.facts;
        let until_s = damage.ready.map_or(facts.end_s, |(t_s, _)| t_s);
        let is_sound = |it: &Condition| it.is_live() && it.disk_fault.is_none();
        let mut others =
            (0..facts.plan.validator_count()).filter(|&v| v != damage.node && facts.honest[v]);
        let mut lost = self.damage.iter().filter(|it| (damage.t_s..until_s).contains(&it.t_s));
        others.all(|v| facts.lives[v].during(damage.t_s, until_s.next_down()).all(is_sound))
            && lost.all(|it| it.node == damage.node)
    }

    /// When a disk was next lost outside that procedure. A loss counts if its repair ended after `after_s`.
    fn next_disorder_s(&self, after_s: f64) -> f64 {
        let is_recent = |it: &&Damage| it.ready.is_none_or(|(t_s, _)| t_s > after_s);
        let next = self.damage.iter().filter(is_recent).find(|it| !self.was_orderly(it));
        next.map_or(f64::INFINITY, |it| it.t_s)
    }

    /// A root's k, and the time from its certificate or its supply's confirmation to the end of its term.
    fn term(&self, said: &RootFacts) -> Option<(u32, Span)> {
        if let Some(supplied) = &said.supplied {
            let first =
                supplied.confirmations.iter().find(|it| !self.facts.plan.is_follower(it.0))?;
            return Some((supplied.k, first.1..supplied.expiry_s));
        }
        let (facts, origin) = (self.facts, said.origin?);
        let stands = facts.is_honest_block(origin.block)
            && !facts.plan.blocks[origin.block].superseded
            && !facts.liars_hold_over_a_third(origin.block);
        let certified_s = facts.publishes[origin.block].dispersed_s.filter(|_| stands)?;
        Some((origin.k, certified_s..facts.expiry_s(origin.block)))
    }

    pub fn ready_nodes_have_custody(&self) -> Verdict {
        let facts = self.facts;
        let mut verdict = Verdict::new("P5e", "a ready node has its custody, if holders are up");
        let chain = std::cell::LazyCell::new(|| Chain::of(facts.plan));
        for (&root, said) in facts.roots.iter().filter(|_| !self.damage.is_empty()) {
            let Some((k, term)) = self.term(said) else { continue };
            let (holders, disorder_s) = (self.holders(said, k), self.next_disorder_s(term.start));
            for &Damage { node, t_s, ready, .. } in &self.damage {
                let Some((ready_s, stored)) = ready else { continue };
                let life = &facts.lives[node];
                let knows_slot = |it: &Condition| !it.lagging && it.clock_ahead_ms == 0;
                if t_s < term.start
                    || ready_s > term.end
                    || !life.during(t_s, ready_s).all(knows_slot)
                {
                    continue;
                }
                let is_up = |(holder, holds): &&(usize, Span)| {
                    holds.start < t_s
                        && ready_s < holds.end
                        && facts.lives[*holder].live(t_s, ready_s.next_down())
                };
                let mut up = Vec::from_iter(holders.iter().filter(is_up).map(|it| it.0));
                up.dedup();
                let is_in_reach = !up.is_empty() && ready_s < disorder_s;
                let stored = set_of(stored.get(&root).map_or(&[], |it| it));
                let has_custody = match (said.supplied.as_ref(), said.origin) {
                    (Some(supplied), _) => {
                        let is_recorded = |&(owner, confirmed_s): &(usize, f64)| {
                            let first_loss_s = life.next_damage_s(confirmed_s);
                            let is_enough = |it: &Span| {
                                it.start.max(confirmed_s) + RECORD_S <= it.end.min(first_loss_s)
                            };
                            // A drain ends the owner's duty, also at later wipes.
                            let is_handed_over = |it: &Damage| {
                                it.node == node
                                    && it.was_drained
                                    && (confirmed_s..=t_s).contains(&it.t_s)
                            };
                            owner == node
                                && self.all_live.iter().any(is_enough)
                                && !self.damage.iter().any(is_handed_over)
                        };
                        let is_owed = is_in_reach && supplied.confirmations.iter().any(is_recorded);
                        is_owed.then(|| stored.len() >= k)
                    }
                    (_, Some(origin)) if facts.owed_from_s(node, origin.block) <= t_s => {
                        let block = &facts.plan.blocks[origin.block];
                        let stake = |nodes: &[usize]| -> u128 {
                            let members =
                                nodes.iter().filter(|&&v| facts.plan.is_member(v, block.slot));
                            members.map(|&v| u128::from(facts.plan.validators[v].stake)).sum()
                        };
                        let is_common = 3 * stake(&up) > stake(facts.plan.members(block.slot));
                        let lanes = chain.epoch(block.slot).lanes();
                        let layout = Layout::of(block.size_bytes as u64).ok();
                        let lane =
                            lanes.lane_of(PeerId(node as u32)).filter(|_| is_common || is_in_reach);
                        lane.zip(layout).map(|(lane, layout)| {
                            stored.len() >= k || lanes.custody(lane, layout).is_subset(&stored)
                        })
                    }
                    _ => None,
                };
                if let Some(has_custody) = has_custody {
                    verdict.case(has_custody, || {
                        format!(
                            "validator {node} was ready at {ready_s:.2} s without {}",
                            facts.name(root)
                        )
                    });
                }
            }
        }
        verdict
    }

    pub fn wipes_lose_nothing(&self) -> Verdict {
        let mut verdict =
            Verdict::new("P5f", "nothing is lost by a drain and a wipe, or by a roll");
        for (&root, said) in self.facts.roots.iter().filter(|_| !self.surveys.is_empty()) {
            let Some((k, term)) = self.term(said) else { continue };
            let Some(first) = self.damage.iter().find(|it| it.t_s > term.start) else { continue };
            // Without a drain, a supplied block goes with the last disk that has it.
            let mut safe_until_s = self.next_undrained_damage_s(term.start);
            if said.origin.is_some() {
                safe_until_s = safe_until_s.max(self.next_disorder_s(term.start));
            }
            let judged = first.t_s..safe_until_s.min(term.end);
            for (t_s, chunks) in self.surveys(root).filter(|(t_s, _)| judged.contains(t_s)) {
                verdict.case(chunks >= k, || {
                    let name = self.facts.name(root);
                    format!("{chunks} chunks of {name} were left at {t_s:.1} s, and k is {k}")
                });
            }
        }
        verdict
    }
}

/// `None` if the scenario sets no bound.
pub(super) fn replacements_end(facts: &Facts) -> Option<Verdict> {
    let limit_s = facts.plan.expect.replace_s?;
    let mut verdict = Verdict::new("Roll", "each disk is replaced within the scenario's bound");
    let mut waiting = vec![0_i64; facts.lives.len()];
    for record in &facts.history.records {
        match record.event {
            Event::Applied { action: Action::ReplaceDisk(_) } => waiting[record.node] += 1,
            Event::Replaced { started_s } => {
                waiting[record.node] -= 1;
                let took_s = record.t_s - started_s;
                verdict.case(took_s <= limit_s, || {
                    format!("validator {} took {took_s:.1} s from {started_s:.1} s", record.node)
                });
            }
            _ => {}
        }
    }
    for node in (0..waiting.len()).filter(|&node| waiting[node] > 0) {
        verdict.case(false, || format!("validator {node} was not done when the run ended"));
    }
    Some(verdict)
}

/// `None` if the scenario sets no bound.
pub(super) fn empty_in_the_end(facts: &Facts) -> Option<Verdict> {
    let limit_bytes = facts.plan.expect.empty_disk_kb?.saturating_mul(1000);
    let mut verdict = Verdict::new("Disk", "every disk is empty in the end");
    for record in &facts.history.records {
        if let Event::Stored { roots, disk_bytes } = record.event
            && facts.honest[record.node]
        {
            verdict.case(roots == 0 && disk_bytes <= limit_bytes, || {
                format!("validator {} still had {roots} roots and {disk_bytes} bytes", record.node)
            });
        }
    }
    Some(verdict)
}

fn set_of(ranges: &[Range<u32>]) -> IndexSet {
    let mut set = IndexSet::default();
    ranges.iter().for_each(|range| set.insert_run(range.clone()));
    set
}

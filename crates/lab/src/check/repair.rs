//! The predicates of the form "a client that keeps asking has its answer within 12 s" (P2c, P2d,
//! P3c, P3d and P5d).
//!
//! They differ only in when the answer is owed. Each works out those spans of time, and a client
//! is starved if it waited at a live node for the whole limit inside one of them.

use std::cell::LazyCell;
use std::ops::Range;

use super::Verdict;
use super::disks::Disks;
use crate::facts::{
    Facts, LIVE_AFTER_S, LIVE_BEFORE_S, Origin, PAUSE_S, RootFacts, floor_deadline_s,
};
use crate::history::{Answer, Digest};
use crate::plan::Condition;

const LIMIT_S: f64 = 12.0;
/// A proposer that goes within this long of `pub_done(ok)` died "at that instant".
const INSTANT_S: f64 = 1.0;

type Span = Range<f64>;

pub(super) struct Repair<'a> {
    facts: &'a Facts<'a>,
    /// By validator: each wait of its client, with the size of the block.
    backlogs: Vec<Vec<(Span, usize)>>,
}

impl<'a> Repair<'a> {
    pub(super) fn new(facts: &'a Facts<'a>) -> Self {
        let mut backlogs = vec![Vec::new(); facts.lives.len()];
        for said in facts.roots.values() {
            let published = said.origin.map(|origin| facts.plan.blocks[origin.block].size_bytes);
            let Some(size_bytes) = published.or(said.supplied.as_ref().map(|it| it.bytes.1)) else {
                continue;
            };
            for (&node, dialogue) in &said.dialogues {
                let waits = dialogue.waits(facts.end_s).into_iter();
                backlogs[node].extend(waits.map(|wait| (wait.span, size_bytes)));
            }
        }
        Self { facts, backlogs }
    }

    pub(super) fn missing_is_not_final(&self) -> Verdict {
        let mut verdict = Verdict::new("P2c", "while k chunks survive, asking gets the block");
        for (root, origin, said) in self.facts.published().filter(|(_, o, _)| o.consistent) {
            self.judge(&mut verdict, root, |_, _| true, || self.recoverable(origin, said));
        }
        verdict
    }

    pub(super) fn proposer_may_die(&self) -> Verdict {
        let facts = self.facts;
        let mut verdict = Verdict::new("P2d", "once dispersed, a block needs no proposer");
        for (block, publish) in facts.publishes.iter().enumerate() {
            let (Some(root), Some(done_s)) = (publish.root, publish.dispersed_s) else { continue };
            let proposer = facts.plan.blocks[block].proposer;
            if !facts.is_honest_block(block)
                || facts.liars_hold_over_a_third(block)
                || facts.lives[proposer].live(done_s, done_s + INSTANT_S)
            {
                continue;
            }
            // Once others have failed too, what is owed depends on who holds what, which is P2c.
            let others = facts.lives.iter().enumerate().filter(|&(node, _)| node != proposer);
            let ends = others.flat_map(|(_, life)| life.spans(Condition::is_live)).map(|s| s.end);
            let until_s = ends.filter(|&t_s| t_s > publish.start_s).fold(f64::INFINITY, f64::min);
            let owed = done_s..until_s.min(facts.expiry_s(block));
            self.judge(&mut verdict, root, |node, _| node != proposer, || vec![owed]);
        }
        verdict
    }

    pub(super) fn everyone_finds_invalid(&self) -> Verdict {
        let facts = self.facts;
        let mut verdict = Verdict::new("P3c", "every node finds an inconsistent block invalid");
        for (root, origin, said) in facts.published().filter(|(_, origin, _)| !origin.consistent) {
            if facts.deliveries[origin.block].excuse.is_none() {
                let start_s = facts.publishes[origin.block].start_s;
                let present = |node: usize, wait: &Span| {
                    let until_s = wait.start.max(start_s + LIVE_AFTER_S);
                    facts.lives[node].live(start_s - LIVE_BEFORE_S, until_s)
                };
                self.judge(&mut verdict, root, present, || self.checkable(origin, said));
            }
        }
        verdict
    }

    /// When an inconsistent block can be found invalid. That is until it expires, unless the harness saw
    /// that under k chunks had reached live nodes when its proposer's process ended. It is then owed again
    /// whenever they have k. A verdict from before the proposer is back also shows that it got out.
    fn checkable(&self, origin: Origin, said: &RootFacts) -> Vec<Span> {
        let facts = self.facts;
        let proposer = facts.plan.blocks[origin.block].proposer;
        let (life, start_s) = (&facts.lives[proposer], facts.publishes[origin.block].start_s);
        let (exit_s, expiry_s) = (life.next_exit_s(start_s), facts.expiry_s(origin.block));
        let mut returns = life.spans(Condition::is_live).into_iter().map(|span| span.start);
        let back_s = returns.find(|&t_s| t_s > exit_s).unwrap_or(f64::INFINITY);
        let others = said.dialogues.iter().filter(|&(&node, _)| node != proposer);
        let mut reports = others.clone().flat_map(|(_, dialogue)| &dialogue.reports);
        let got_out = reports.any(|it| it.answer == Answer::Invalid && it.t_s < back_s);
        let was_watched = others.clone().any(|(_, dialogue)| !dialogue.reached.is_empty());
        let until_s = if got_out || !was_watched { expiry_s } else { exit_s };
        let mut reached = Vec::new();
        for (&node, dialogue) in others.filter(|&(&node, _)| !facts.plan.is_follower(node)) {
            let live = facts.in_touch(node, origin.block);
            for &(t_s, indexes) in &dialogue.reached {
                let up = t_s..facts.lives[node].next_exit_s(t_s);
                for span in live.iter().filter_map(|live| overlap(live, &up)) {
                    reached.extend(indexes.iter().map(|chunks| (span.clone(), chunks.clone())));
                }
            }
        }
        let spans = self.recoverable(origin, said).into_iter().chain(Some(start_s..until_s));
        let spans = spans.chain(covered(reached, origin.k, expiry_s));
        covered(spans.map(|span| (span, 0..1)).collect(), 1, expiry_s)
    }

    pub(super) fn invalid_spreads(&self) -> Verdict {
        let mut verdict = Verdict::new("P3d", "once one node says invalid, all that ask do");
        for (root, origin, said) in self.facts.published().filter(|(_, o, _)| !o.consistent) {
            let witnesses = self.verdict_holders(said, |answer| answer == Answer::Invalid);
            if !witnesses.is_empty() {
                let holdings = witnesses.into_iter().map(|span| (span, 0..1)).collect();
                let owed = || covered(holdings, 1, self.facts.expiry_s(origin.block));
                self.judge(&mut verdict, root, |_, _| true, owed);
            }
        }
        verdict
    }

    pub(super) fn supplies_are_served(&self, disks: &Disks) -> Verdict {
        let facts = self.facts;
        let mut verdict = Verdict::new("P5d", "a confirmed supply is served for its term");
        for (&root, said) in &facts.roots {
            let Some(supplied) = said.supplied.as_ref() else { continue };
            let Some(&(_, confirmed_s)) = supplied.confirmations.first() else { continue };
            let owners = supplied.confirmations.iter().filter(|it| !facts.plan.is_follower(it.0));
            let owners = Vec::from_iter(owners.map(|&(node, t_s)| {
                (node, t_s..facts.lives[node].next_damage_s(t_s).min(supplied.expiry_s))
            }));
            let is_on_disk = |(t_s, _): &(f64, u32)| owners.iter().any(|it| it.1.contains(t_s));
            for (t_s, chunks) in disks.surveys(root).filter(is_on_disk) {
                verdict.case(chunks >= supplied.k, || {
                    format!("no disk had {} at {t_s:.1} s", facts.name(root))
                });
            }

            // After a drain the checker does not know who has the block, so everybody must be live.
            let handed_over = confirmed_s..disks.next_undrained_damage_s(confirmed_s);
            let mut owed = within(disks.all_live(), &handed_over);
            owed.retain(|_| !owners.is_empty());
            for (node, holds) in disks.holders(said, supplied.k).into_iter().chain(owners) {
                owed.extend(within(&facts.lives[node].spans(Condition::is_live), &holds));
            }
            let owed = owed.into_iter().map(|span| (span, 0..1)).collect();
            let owed = covered(owed, 1, supplied.expiry_s);
            for (&node, dialogue) in said.dialogues.range(..facts.plan.validator_count()) {
                let live = facts.lives[node].spans(Condition::is_live);
                for wait in dialogue.waits(facts.end_s) {
                    match self.starved(node, &live, &wait.span, &owed) {
                        Some(Span { start, end }) => verdict.case(false, || {
                            let name = facts.name(root);
                            format!(
                                "validator {node} asked for {name} from {start:.1} s to {end:.1} s"
                            )
                        }),
                        None => verdict.cases += u64::from(wait.answered),
                    }
                }
            }
        }
        verdict
    }

    /// Counts a case for each of the chosen waits for a root that was answered or starved.
    /// `owed` is costly, and is called only if some client waited too long.
    fn judge(
        &self,
        verdict: &mut Verdict,
        root: Digest,
        chosen: impl Fn(usize, &Span) -> bool,
        owed: impl FnOnce() -> Vec<Span>,
    ) {
        let facts = self.facts;
        let owed = LazyCell::new(owed);
        let block = facts.roots[&root].origin.expect("only published roots are judged").block;
        for (&node, dialogue) in &facts.roots[&root].dialogues {
            let waits = dialogue.waits(facts.end_s);
            for wait in waits.iter().filter(|wait| chosen(node, &wait.span)) {
                let long = wait.span.end - wait.span.start > LIMIT_S;
                let due = || wait.span.start.max(facts.owed_from_s(node, block))..wait.span.end;
                match long
                    .then(|| self.starved(node, &facts.in_touch(node, block), &due(), &owed))
                    .flatten()
                {
                    Some(Span { start, end }) => verdict.case(false, || {
                        let name = facts.name(root);
                        format!("validator {node} asked for {name} from {start:.1} s to {end:.1} s")
                    }),
                    None => verdict.cases += u64::from(wait.answered),
                }
            }
        }
    }

    /// A part of a wait, longer than the limit, in which the node was live and owed an answer.
    fn starved(&self, node: usize, live: &[Span], wait: &Span, owed: &[Span]) -> Option<Span> {
        let life = &self.facts.lives[node];
        let parts = live.iter().filter_map(|live| overlap(live, wait));
        let mut parts = parts.flat_map(|part| owed.iter().filter_map(move |o| overlap(o, &part)));
        parts.find(|part| {
            // The backlog is what it wanted at the start, so a long wait cannot excuse itself.
            let start = part.start..part.start + PAUSE_S;
            let wanted = self.backlogs[node].iter().filter(|(s, _)| overlap(s, &start).is_some());
            let bits = 8.0 * wanted.map(|&(_, bytes)| bytes).sum::<usize>() as f64;
            let floor_s = bits / life.link(part.start, part.end).down_bps as f64;
            part.end - part.start > LIMIT_S.max(2.0 * floor_deadline_s(floor_s))
        })
    }

    /// When live honest nodes held k distinct chunks between them.
    fn recoverable(&self, origin: Origin, said: &RootFacts) -> Vec<Span> {
        // A superseded block is owed only if it was taken into custody.
        let stands = !self.facts.plan.blocks[origin.block].superseded;
        let rebuilt =
            self.verdict_holders(said, |a| stands && matches!(a, Answer::Available { .. }));
        let rebuilt = rebuilt.into_iter().map(|span| (span, 0..1)).collect();
        let expiry_s = self.facts.expiry_s(origin.block);
        let whole = covered(rebuilt, 1, expiry_s).into_iter();
        let mut holdings: Vec<_> = whole.map(|span| (span, 0..origin.k)).collect();
        for (&node, dialogue) in &said.dialogues {
            let life = &self.facts.lives[node];
            let live = self.facts.in_touch(node, origin.block);
            for &(t_s, indexes) in &dialogue.acks {
                let on_disk = t_s..life.next_damage_s(t_s);
                for span in live.iter().filter_map(|live| overlap(live, &on_disk)) {
                    let chunks = indexes.iter().map(|range| range.start..range.end.min(origin.n));
                    holdings.extend(chunks.map(|chunks| (span.clone(), chunks)));
                }
            }
        }
        covered(holdings, origin.k, expiry_s)
    }

    /// When a node that had given such an answer was live, and had stayed up since.
    fn verdict_holders(&self, said: &RootFacts, such: impl Fn(Answer) -> bool) -> Vec<Span> {
        let block = said.origin.expect("only published roots are judged").block;
        let mut spans = Vec::new();
        for (&node, dialogue) in said.dialogues.range(..self.facts.plan.validator_count()) {
            let life = &self.facts.lives[node];
            let live = self.facts.in_touch(node, block);
            for report in dialogue.reports.iter().filter(|report| such(report.answer)) {
                let up = report.t_s..life.next_exit_s(report.t_s);
                spans.extend(live.iter().filter_map(|live| overlap(live, &up)));
            }
        }
        spans
    }
}

fn within(spans: &[Span], bounds: &Span) -> Vec<Span> {
    spans.iter().filter_map(|span| overlap(span, bounds)).collect()
}

fn overlap(a: &Span, b: &Span) -> Option<Span> {
    let both = a.start.max(b.start)..a.end.min(b.end);
    (!both.is_empty()).then_some(both)
}

/// The spans before `until_s` in which the holdings add up to at least `k` distinct indexes.
pub(super) fn covered(holdings: Vec<(Span, Range<u32>)>, k: u32, until_s: f64) -> Vec<Span> {
    let size = holdings.iter().map(|(_, indexes)| indexes.end).max().unwrap_or(0);
    let mut edges: Vec<_> = holdings
        .into_iter()
        .flat_map(|(span, indexes)| [(span.start, 1, indexes.clone()), (span.end, -1, indexes)])
        .collect();
    edges.sort_by(|a, b| a.0.total_cmp(&b.0).then(b.1.cmp(&a.1)));
    let mut holders = vec![0_i32; size as usize];
    let (mut distinct, mut since, mut spans) = (0, None, Vec::new());
    for (t_s, change, indexes) in edges {
        for index in indexes {
            let count = &mut holders[index as usize];
            distinct -= u32::from(*count > 0);
            *count += change;
            distinct += u32::from(*count > 0);
        }
        if distinct >= k {
            since.get_or_insert(t_s);
        } else if let Some(start_s) = since.take() {
            spans.push(start_s..t_s.min(until_s));
        }
    }
    spans
}

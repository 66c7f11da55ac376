//! What a proposer sent for its block, when its link may have carried other roots too.

use std::ops::Range;
use std::time::Duration;

use super::Facts;
use crate::history::TRAFFIC_WINDOW_S;
use crate::plan::{Action, Condition, DiskFault};

/// How far the proposer's own counters may be from the shaper's.
const COUNTER_TOLERANCE: f64 = 0.02;
/// The next block is due just as the window closes, and may start a little early by comparison.
const WINDOW_EDGE_S: f64 = 0.05;
/// How long a node whose process or disk has come back may take to fetch the custody that it missed.
const RESTORE_S: f64 = 12.0;

/// Whether a count of the proposer's bytes is of its own block alone.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Attribution {
    /// It is.
    Sound,
    /// It is the shaper's count of a shared window, as the proposer's own counters were wrong.
    Miscounted,
    /// It is the shaper's count of a shared window, as there were no counters.
    Unknown,
}

impl Facts<'_> {
    /// What a block's traffic is measured against: its length, and that of unused items sent ahead.
    pub fn offered_bytes(&self, block: usize) -> u64 {
        self.plan.blocks[block].size_bytes as u64 + self.publishes[block].unused_bytes
    }

    /// The wire bytes that are a block's own at its proposer, if they can be told from other blocks'. The bound charges
    /// each block with all the upkeep of its window. This shares the upkeep among the proposer's overlapping windows.
    pub fn own_upload(&self, block: usize) -> Option<f64> {
        let (sent, attribution) = self.proposer_upload(block)?;
        let (publish, proposer) = (&self.publishes[block], self.plan.blocks[block].proposer);
        let overlap_s = |other: &Range<f64>| {
            (other.end.min(publish.window.end) - other.start.max(publish.window.start)).max(0.0)
        };
        let all = self.plan.blocks.iter().zip(&self.publishes);
        let own = all.filter(|(it, other)| it.proposer == proposer && other.counters.is_some());
        let windows =
            own.map(|(_, it)| overlap_s(&it.window)).sum::<f64>() / overlap_s(&publish.window);
        let others_part = publish.upkeep_bytes as f64 * (1.0 - 1.0 / windows.max(1.0));
        (attribution == Attribution::Sound).then_some(sent as f64 - others_part)
    }

    /// The wire bytes that count against a block's bound at its proposer.
    pub fn proposer_upload(&self, block: usize) -> Option<(u64, Attribution)> {
        let publish = &self.publishes[block];
        let &(egress, _) = publish.traffic.get(&self.plan.blocks[block].proposer)?;
        // Liars, and nodes that restore their custody, read old roots with no call in the history.
        let recent = publish.window.start - RESTORE_S..publish.window.end;
        let mut returns = self.lives.iter().flat_map(|life| life.spans(can_keep_custody));
        // Custody comes after the old blocks that a client wants.
        let ends = || self.backlogs().iter().map(|backlog| backlog.span.end).collect();
        let restoring = returns.any(|live| recent.contains(&live.start))
            || self.backlog_ends_s.get_or_init(ends).iter().any(|end_s| recent.contains(end_s));
        let has_liars = self.plan.validators.iter().any(|v| v.adversary.is_some())
            || self.plan.blocks.iter().any(|block| block.conduct.misleading().is_some());
        // So do nodes whose clients have given up, and a block that is published again is sent again.
        let mut steps =
            self.plan.steps.iter().filter(|step| recent.contains(&step.at.as_secs_f64()));
        let has_odd_clients =
            steps.any(|step| matches!(step.action, Action::GiveUp | Action::Publish { .. }));
        // After a long outage that takes longer, and shows in what nodes go on acknowledging.
        let restoring = restoring || is_refilling(self, block);
        // A draining node hands its blocks over.
        let restoring =
            restoring || self.lives.iter().any(|life| life.drains(recent.start, recent.end));
        Some(match (publish.counters, shares_window(self, block)) {
            (Some((own, other)), shared) if shared || has_liars || restoring || has_odd_clients => {
                let agree =
                    (own + other).abs_diff(egress) as f64 <= COUNTER_TOLERANCE * egress as f64;
                // An equivocator's further roots, and a flood of blobs, are sent from outside the node.
                if agree || (own + other < egress && has_sent_from_outside(self, block)) {
                    (own, Attribution::Sound)
                } else {
                    (egress, Attribution::Miscounted)
                }
            }
            (None, true) => (egress, Attribution::Unknown),
            _ => (egress, Attribution::Sound),
        })
    }
}

/// Whether a node that has been away acknowledged chunks of an old block during a block's window.
fn is_refilling(facts: &Facts, block: usize) -> bool {
    let window = &facts.publishes[block].window;
    let mut old = facts.publishes.iter().filter(|it| it.start_s < window.start - RESTORE_S);
    old.any(|publish| {
        let said = publish.root.and_then(|root| facts.roots.get(&root));
        said.into_iter().flat_map(|said| &said.dialogues).any(|(&node, dialogue)| {
            dialogue.acks.iter().any(|(t_s, _)| window.contains(t_s))
                && facts.lives[node]
                    .during(publish.start_s, window.start)
                    .any(|it| !can_keep_custody(it))
        })
    })
}

fn can_keep_custody(state: &Condition) -> bool {
    state.is_live() && !matches!(state.disk_fault, Some(DiskFault::Full | DiskFault::FailedSync))
}

/// Whether a block's proposer signed several roots for some slot, or flooded it with blobs, before the
/// block's window closed.
fn has_sent_from_outside(facts: &Facts, block: usize) -> bool {
    let proposer = facts.plan.blocks[block].proposer;
    let end_s = facts.publishes[block].start_s + TRAFFIC_WINDOW_S;
    facts.plan.blocks.iter().zip(&facts.publishes).any(|(other, publish)| {
        let floods = other.conduct.misleading().is_some_and(|it| it.flood > 0);
        other.proposer == proposer && (other.variants() > 1 || floods) && publish.start_s < end_s
    })
}

/// Whether items were sent ahead for another block during a block's window, or its own items went
/// ahead during another's.
fn overlaps_items(facts: &Facts, block: usize) -> bool {
    let items_of = |block: usize| {
        let publish = &facts.publishes[block];
        publish.ahead_s.map(|first_s| first_s..publish.start_s)
    };
    let meet = |sender: usize, other: usize| {
        let window = &facts.publishes[other].window;
        items_of(sender).is_some_and(|items| items.start < window.end && window.start < items.end)
    };
    let mut others = (0..facts.publishes.len()).filter(|&other| other != block);
    others.any(|other| {
        meet(other, block) || (facts.publishes[other].root.is_some() && meet(block, other))
    })
}

/// Whether another block was published or had items under way during a block's window, or a live
/// node was asked for another root.
fn shares_window(facts: &Facts, block: usize) -> bool {
    if overlaps_items(facts, block) {
        return true;
    }
    let (at, publish) = (facts.plan.blocks[block].at, &facts.publishes[block]);
    let planned = at..at + Duration::from_secs_f64(TRAFFIC_WINDOW_S);
    let real = publish.start_s..publish.start_s + TRAFFIC_WINDOW_S;
    let mut later = facts.plan.blocks.iter().zip(&facts.publishes).skip(block + 1);
    if later
        .any(|(due, p)| planned.contains(&due.at) && p.root.is_some() && real.contains(&p.start_s))
    {
        return true;
    }
    let (from_s, to_s) = (publish.window.start, publish.window.end - WINDOW_EDGE_S);
    let others = facts.roots.iter().filter(|&(&root, _)| Some(root) != publish.root);
    others.flat_map(|(_, said)| &said.dialogues).any(|(&node, dialogue)| {
        dialogue.gets.iter().any(|get| {
            let end_s = get.end.map_or(get.start_s + get.timeout_s, |(end_s, _)| end_s);
            let (start_s, end_s) = (get.start_s.max(from_s), end_s.min(to_s));
            start_s < end_s && facts.lives[node].during(start_s, end_s).any(|c| c.is_connected())
        })
    })
}

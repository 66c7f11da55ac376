//! Followers get blocks on time (F1) and in the end (F2), and vouch for nothing (F3). What they say
//! of a root is held to the same truth as a validator's word.

use super::Verdict;
use crate::facts::Facts;
use crate::history::{Answer, Event};

/// A client that keeps asking has its answer within this long, as at a validator.
const LIMIT_S: f64 = 12.0;

/// There are none if the run has no followers.
pub(super) fn all(facts: &Facts) -> Vec<Verdict> {
    if facts.plan.followers().is_empty() {
        return Vec::new();
    }
    vec![on_time(facts), answered(facts), no_custody(facts)]
}

fn on_time(facts: &Facts) -> Verdict {
    let mut verdict = Verdict::new("F1", "99% of (follower, block) pairs meet their deadline");
    let deadline_s = facts.plan.expect.follower_deadline_s;
    let mut pairs = facts.followed();
    pairs.sort_by(|a, b| b.latency_s.total_cmp(&a.latency_s));
    let is_broken = pairs.get(pairs.len() / 100).is_some_and(|pair| pair.latency_s > deadline_s);
    for pair in pairs {
        verdict.case(
            pair.latency_s <= deadline_s || (!is_broken && pair.latency_s.is_finite()),
            || {
                let (follower, block, s) = (pair.follower, pair.block, pair.latency_s);
                format!(
                    "follower {follower} had block {block} after {s:.3} s, not {deadline_s:.2} s"
                )
            },
        );
    }
    verdict
}

fn answered(facts: &Facts) -> Verdict {
    let mut verdict = Verdict::new("F2", "one good upstream is enough for any verdict that it has");
    for (root, origin, said) in facts.published() {
        for (&node, dialogue) in said.dialogues.range(facts.plan.followers()) {
            for wait in dialogue.waits(facts.end_s) {
                let to_s = wait.span.end.min(facts.expiry_s(origin.block));
                let from_s = to_s - LIMIT_S;
                let has_verdict = |validator: usize| {
                    let reports = said.dialogues.get(&validator).map_or(&[][..], |it| &it.reports);
                    // A process that has ended since may have had it only in memory.
                    let life = &facts.lives[validator];
                    let mut verdicts = reports.iter().filter(|it| it.answer != Answer::Missing);
                    verdicts.any(|it| it.t_s <= from_s && life.next_exit_s(it.t_s) >= to_s)
                };
                let is_starved = from_s > wait.span.start
                    && facts.is_supplied(node, (from_s, to_s), &has_verdict);
                if is_starved || wait.answered {
                    verdict.case(!is_starved, || {
                        let (name, start_s) = (facts.name(root), wait.span.start);
                        format!(
                            "follower {node} asked for {name} from {start_s:.1} s to {to_s:.1} s"
                        )
                    });
                }
            }
        }
    }
    verdict
}

fn no_custody(facts: &Facts) -> Verdict {
    let mut verdict = Verdict::new("F3", "no follower acknowledges custody");
    let mut has_acknowledged = vec![false; facts.lives.len()];
    for record in facts.honest_records() {
        has_acknowledged[record.node] |= matches!(record.event, Event::CustodyAck { .. });
    }
    for node in facts.plan.followers().filter(|&node| facts.honest[node]) {
        verdict.case(!has_acknowledged[node], || format!("follower {node} gave a receipt"));
    }
    verdict
}

//! Blocks come on time (P2a), calls return (P2b), and certificates come (P2e).

use super::Verdict;
use crate::facts::{CATCH_UP_S, Facts, GRACE_S, Get, LIVE_BEFORE_S, Pair, RootFacts};
use crate::history::Runner;
use crate::plan::{Behaviour, Condition, Epoch};

/// A node searches for this many unannounced roots at once, and may refuse a get for another.
const MAX_SEARCHES: usize = 256;
/// A search goes on for this long after its last caller has gone.
const SEARCH_LEASE_S: f64 = 2.0;
/// A node has fetched what its disk lacks this long after it can reach its peers.
const REFILL_S: f64 = 60.0;
/// An earlier process may have confirmed a slot that begins this long after a start, since its clock may have been ahead.
const SKEW_S: f64 = 1.0;

/// A certificate is due this long after the start of publishing...
const CERTIFICATE_S: f64 = 5.0;
/// ...or, where the block itself is slower, this long after half of the stake has it.
const RECEIPTS_S: f64 = 2.0;
/// The harness waits this long for a certificate, so it cannot judge one that is due later.
const WAITED_S: f64 = 12.0;

pub(super) fn on_time(facts: &Facts) -> Verdict {
    let mut verdict = Verdict::new("P2a", "99% of (validator, block) pairs meet the deadline");
    let deliveries = facts.deliveries.iter().enumerate();
    let mut pairs: Vec<_> =
        deliveries.flat_map(|(block, d)| d.pairs.iter().map(move |pair| (block, pair))).collect();
    pairs.sort_by(|(_, a), (_, b)| b.latency_s.total_cmp(&a.latency_s));
    // By nearest rank, the p99 is on time exactly when no more than this many pairs are late.
    let allowed = pairs.len() / 100;
    let broken = pairs.iter().filter(|(_, pair)| pair.is_late()).count() > allowed;
    let max_late_s = facts.plan.expect.max_late_s.unwrap_or(f64::INFINITY);
    for (block, pair) in pairs {
        let is_far_too_late = pair.latency_s > pair.deadline_s + max_late_s;
        verdict.case(!(is_far_too_late || (broken && pair.is_late())), || {
            let (validator, deadline_s) = (pair.validator, pair.deadline_s);
            match pair.latency_s {
                f64::INFINITY => format!("validator {validator} never had block {block}"),
                s => format!(
                    "validator {validator} had block {block} after {s:.3} s, not {deadline_s:.2} s"
                ),
            }
        });
    }
    verdict
}

/// `None` if the scenario sets no bound.
pub(super) fn catches_up(facts: &Facts) -> Option<Verdict> {
    let bound = facts.plan.expect.catch_up_floors?;
    let mut verdict = Verdict::new("Lag", "catching up keeps within the scenario's bound");
    for backlog in facts.backlogs() {
        verdict.case(backlog.floors() <= bound, || {
            let (validator, from_s) = (backlog.validator, backlog.span.start);
            let (took_s, floor_s) = (backlog.took_s(), backlog.floor_s);
            format!(
                "validator {validator} took {took_s:.2} s from {from_s:.2} s; floor {floor_s:.2} s"
            )
        });
    }
    Some(verdict)
}

pub(super) fn certified(facts: &Facts) -> Verdict {
    let mut verdict = Verdict::new("P2e", "with half the stake live, a certificate comes in 5 s");
    for (block, publish) in facts.publishes.iter().enumerate() {
        let Some(limit_s) = certificate_limit_s(facts, block) else { continue };
        let took_s = publish.dispersed_s.map(|done_s| done_s - publish.start_s);
        verdict.case(took_s.is_some_and(|took_s| took_s <= limit_s), || match took_s {
            Some(s) => format!("block {block} was certified after {s:.2} s, not {limit_s:.2} s"),
            None => {
                let error = publish.error.as_deref().unwrap_or("no answer");
                format!("block {block} was never certified: {error}")
            }
        });
    }
    verdict
}

/// How soon a block's certificate is owed, if it is.
fn certificate_limit_s(facts: &Facts, block: usize) -> Option<f64> {
    let (plan, publish) = (facts.plan, &facts.publishes[block]);
    let stake = |validator: usize| u128::from(plan.validators[validator].stake);
    let total: u128 = plan.members(plan.blocks[block].slot).iter().map(|&v| stake(v)).sum();
    // Failing after the certificate has come takes nothing from it.
    let done_s = publish.dispersed_s.map_or(f64::INFINITY, f64::next_down);
    let is_sound = |validator: usize, limit_s: f64| {
        let until_s = done_s.min(publish.start_s + limit_s);
        let mut conditions =
            facts.lives[validator].during(publish.start_s - LIVE_BEFORE_S, until_s);
        conditions.all(|condition| condition.is_live() && condition.disk_fault.is_none())
            && !facts.lives[validator].drains(publish.start_s, until_s)
    };
    // A block that misses its deadline breaks P2a, and earns its certificate no time. In virtual
    // time nothing else can hold up receipts, so a block that is early must be certified early.
    let held_s = |pair: &Pair| match facts.history.run.runner {
        Runner::Simulator => pair.deadline_s.min(pair.latency_s),
        _ => pair.deadline_s,
    };
    let pairs = &facts.deliveries[block].pairs;
    let limit_s = |pair: &Pair| CERTIFICATE_S.max(held_s(pair) + RECEIPTS_S);
    let mut limits: Vec<f64> = pairs.iter().map(limit_s).filter(|&s| s <= WAITED_S).collect();
    limits.sort_by(f64::total_cmp);
    limits.dedup();
    let is_owed = |&within_s: &f64| {
        let signers = pairs.iter().filter(|pair| limit_s(pair) <= within_s);
        let signers = signers.filter(|pair| is_sound(pair.validator, within_s));
        2 * signers.map(|pair| stake(pair.validator)).sum::<u128>() > total
            && is_sound(plan.blocks[block].proposer, within_s)
            && done_s.min(publish.start_s + within_s) <= facts.end_s
    };
    limits.into_iter().find(is_owed)
}

pub(super) fn answers(facts: &Facts) -> Verdict {
    let mut verdict = Verdict::new("P2b", "every get returns within its timeout");
    for (&root, said) in &facts.roots {
        for (&node, dialogue) in &said.dialogues {
            for get in &dialogue.gets {
                let due_s = get.start_s + get.timeout_s + GRACE_S;
                let answered = get.end.is_some_and(|(end_s, _)| end_s <= due_s);
                let stayed_up = facts.lives[node].during(get.start_s, due_s).all(Condition::is_up);
                if answered || (stayed_up && due_s <= facts.end_s) {
                    let is_shirked = get.is_refused
                        && !may_refuse(facts, node, get, due_s)
                        && !may_be_refilling(facts, node, said, get);
                    verdict.case(answered && !is_shirked, || {
                        let name = facts.name(root);
                        let failure =
                            if answered { "refused without cause" } else { "not answered" };
                        format!("validator {node} had {failure} for {name} by {due_s:.2} s")
                    });
                }
            }
        }
    }
    verdict
}

/// Whether the harness had given a node cause to say that it is overloaded: it stopped the node or
/// troubled its disk during the call, or asked it for more roots than it searches for at once.
fn may_refuse(facts: &Facts, node: usize, get: &Get, due_s: f64) -> bool {
    let mut conditions = facts.lives[node].during(get.start_s, due_s);
    let overlaps = |other: &Get| {
        let end_s = other.end.map_or(other.start_s + other.timeout_s, |(end_s, _)| end_s);
        other.start_s <= due_s && get.start_s <= end_s + SEARCH_LEASE_S
    };
    let dialogues = facts.roots.values().filter_map(|said| said.dialogues.get(&node));
    let mut sought = dialogues.filter(|dialogue| dialogue.gets.iter().any(overlaps));
    // `catching_up` may stand only where "missing" would: after a search for the whole timeout.
    let has_searched = get.end.is_some_and(|(end_s, _)| end_s >= due_s - 2.0 * GRACE_S);
    conditions.any(|condition| !condition.is_up() || condition.disk_fault.is_some())
        || sought.nth(MAX_SEARCHES).is_some()
        || (get.is_catching_up
            && has_searched
            && may_be_catching_up(facts, node, get.start_s - CATCH_UP_S, due_s))
}

/// Whether a node may say `catching_up` of a block from before its last start, which an earlier disk may have confirmed.
/// It must have searched for the whole timeout. The excuse ends `REFILL_S` after the first calm spell since that start.
/// If the run lasts `REFILL_S` beyond that start, the same process must answer a later get.
/// A snapshot looks like a kept disk, so a kept disk has the excuse too.
fn may_be_refilling(facts: &Facts, node: usize, said: &RootFacts, get: &Get) -> bool {
    let published_s = said.origin.as_ref().map(|origin| facts.publishes[origin.block].start_s);
    let (life, gets) = (&facts.lives[node], &said.dialogues[&node].gets);
    let started_s = life.last_start_s(get.start_s);
    let is_answer = |later: &Get| {
        let end = later.end.filter(|_| later.start_s > get.start_s && !later.is_refused);
        end.is_some_and(|(end_s, _)| end_s <= life.next_exit_s(get.start_s))
    };
    let seconds = (0u32..).map(|it| started_s + f64::from(it));
    get.is_catching_up
        && get.end.is_some_and(|(end_s, _)| end_s >= get.start_s + get.timeout_s - GRACE_S)
        && published_s.is_some_and(|it| it < started_s + SKEW_S)
        && (facts.end_s < started_s + REFILL_S || gets.iter().any(is_answer))
        && seconds
            .take_while(|&t_s| t_s <= get.start_s - REFILL_S)
            .all(|t_s| may_be_catching_up(facts, node, t_s - CATCH_UP_S, t_s))
}

/// Whether an upstream's lies can keep the true slot or set from a follower: by false or missing words,
/// by clogging the link, or by earning a ban. One that lies only with its data or its receipts cannot.
fn garbles(facts: &Facts, upstream: usize, follower: usize) -> bool {
    use Behaviour::*;
    let is_of_data = |behaviour| match behaviour {
        Honest | Withhold | WithholdOnly(_) | Repeat(_) | DelayMs(_) | Drip(_) => true,
        other => matches!(other, FalseHoldings | FalseLoad | FalseReceipts),
    };
    facts.plan.validators[upstream].adversary.as_ref().is_some_and(|liar| {
        (liar.attacks(follower) && !is_of_data(liar.behaviour)) || !liar.tactics.is_empty()
    })
}

pub(super) fn hears_only_liars(facts: &Facts, node: usize) -> bool {
    let misleads =
        |&v: &usize| garbles(facts, v, node) || (!facts.honest[v] && hears_only_liars(facts, v));
    facts.plan.is_follower(node) && facts.plan.validators[node].upstreams.iter().all(misleads)
}

/// Whether the harness had given a node cause to doubt its slot or its validator set in this time: it
/// was new, cut off or out of step; or so were others, who with the liars have over a third of the
/// stake; or it was outside the set, or that came late; or it follows only nodes that had such cause,
/// and liars that garble. What liars say is no other cause.
fn may_be_catching_up(facts: &Facts, node: usize, from_s: f64, to_s: f64) -> bool {
    let plan = facts.plan;
    let is_troubled = |&v: &usize| !facts.lives[v].live(from_s, to_s);
    let stake = |&v: &usize| u128::from(plan.validators[v].stake);
    let is_outnumbered = |epoch: &Epoch| {
        let unsound = epoch.members.iter().filter(|v| is_troubled(v) || !facts.honest[**v]);
        epoch.members.iter().any(is_troubled)
            && 3 * unsound.map(stake).sum::<u128>() > epoch.members.iter().map(stake).sum()
    };
    let begins_s = |epoch: &Epoch| plan.slot_start(epoch.first_slot).as_secs_f64();
    let is_in_force = |epoch: &Epoch| {
        let mut later = plan.epochs.iter().filter(|it| it.first_slot > epoch.first_slot);
        begins_s(epoch) <= to_s && later.all(|it| from_s <= begins_s(it))
    };
    let is_outside = |epoch: &Epoch| !plan.is_follower(node) && !epoch.has(node);
    let is_late = |epoch: &Epoch| {
        let told_s = epoch.told_at.iter().fold(epoch.announced_at, |a, &b| a.max(b)).as_secs_f64();
        begins_s(epoch) <= to_s && from_s <= told_s
    };
    let upstreams_are_troubled = || {
        let upstreams = &plan.validators[node].upstreams;
        let is_unsure = |&v: &usize| may_be_catching_up(facts, v, from_s, to_s);
        (0..facts.lives.len()).any(|v| is_troubled(&v))
            && upstreams.iter().any(is_unsure)
            && upstreams.iter().all(|v| is_unsure(v) || garbles(facts, *v, node))
    };
    from_s < 0.0
        || is_troubled(&node)
        || hears_only_liars(facts, node)
        || upstreams_are_troubled()
        || plan.epochs.iter().any(is_late)
        || plan.epochs.iter().any(|it| is_in_force(it) && (is_outnumbered(it) || is_outside(it)))
}

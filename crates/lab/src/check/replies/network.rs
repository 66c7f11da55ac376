//! What the harness knows of a node's place in the network: whether that is calm, and whether it can have caught up.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::ops::Range;

use crate::check::timing::hears_only_liars;
use crate::facts::{CATCH_UP_S, Facts};
use crate::plan::{Condition, Epoch, Plan, Slots};

/// A node has noticed by then that its peers are silent, or in another slot.
const NOTICE_S: f64 = 6.0;
/// A packet may still be on its way this long after its sender has gone.
const PACKET_S: f64 = 1.0;

/// The proposers of a slot, to a node whose latest set for it is this one.
pub(super) fn proposers(plan: &Plan, epoch: usize, slot: u64) -> BTreeSet<usize> {
    let turns = plan.turns(slot).filter(|&turn| turn < plan.schedule.len());
    match plan.node.slots {
        Slots::Rounds => {
            turns.map(|turn| plan.schedule[turn]).filter(|&it| plan.epochs[epoch].has(it)).collect()
        }
        _ if plan.everybody_proposes() => plan.epochs[epoch].members.iter().copied().collect(),
        _ => turns.map(|turn| plan.proposer_under(epoch, turn)).collect(),
    }
}

/// Compares the stake of a set's validators that pass a test with two thirds of all.
fn beside_two_thirds(plan: &Plan, epoch: &Epoch, test: impl Fn(usize) -> bool) -> Ordering {
    let stake = |&validator: &usize| u128::from(plan.validators[validator].stake);
    let passing: u128 = epoch.members.iter().filter(|&&it| test(it)).map(stake).sum();
    (3 * passing).cmp(&(2 * epoch.members.iter().map(stake).sum::<u128>()))
}

/// True if nothing has kept a block's header from a node for [`CATCH_UP_S`] before this time, or during it.
/// Validators that are down throughout do not end the calm, while they and the liars have under a third of the stake.
pub(super) fn is_calm(facts: &Facts, node: usize, block: usize, asked: Range<f64>) -> bool {
    let (plan, from_s, to_s) = (facts.plan, asked.start - CATCH_UP_S, asked.end);
    let is_always =
        |v: usize, test: fn(&Condition) -> bool| facts.lives[v].during(from_s, to_s).all(test);
    let is_sound = |v: usize| is_always(v, |it| it.is_live() && it.disk_fault.is_none());
    let is_steady = |v: usize| is_sound(v) || is_always(v, |it| !it.running);
    let is_honest_and_sound = |v: usize| facts.honest[v] && is_sound(v);
    let is_settled = |epoch: &Epoch| {
        let told = epoch.told_at.iter().fold(epoch.announced_at, |a, &b| a.max(b)).as_secs_f64();
        let is_in_force = plan.slot_start(epoch.first_slot).as_secs_f64() <= to_s;
        !is_in_force
            || (told <= from_s.max(0.0)
                && beside_two_thirds(plan, epoch, is_honest_and_sound).is_gt())
    };
    let is_kept = facts.root_of(block).is_some_and(|root| {
        root.dialogues.iter().any(|(&v, dialogue)| {
            let stands =
                |ack: &(f64, _)| ack.0 <= asked.start && to_s < facts.lives[v].next_damage_s(ack.0);
            is_sound(v) && dialogue.acks.iter().any(stands)
        })
    });
    is_sound(node)
        && is_kept
        && (plan.is_follower(node) || facts.owed_from_s(node, block) <= from_s.max(0.0))
        && !hears_only_liars(facts, node)
        && (0..facts.lives.len()).all(is_steady)
        && plan.epochs.iter().all(is_settled)
}

/// Why a node cannot have caught up at this time, if the harness knows that. In case of doubt it counts a peer as heard.
///
/// A validator that has caught up still gets the blocks of its own side of a cut, and may call others missing. So for a
/// get it need only have heard some peer since its start.
pub(super) fn lag(facts: &Facts, node: usize, t_s: f64, is_get: bool) -> Option<&'static str> {
    let (plan, life) = (facts.plan, &facts.lives[node]);
    let from_s = life.last_start_s(t_s).max(t_s - NOTICE_S);
    let heard_from_s =
        if is_get && !plan.is_follower(node) { life.last_start_s(t_s) } else { from_s };
    let is_heard = |peer: usize| {
        let reaches = |it: &Condition| {
            it.is_up() && life.during(heard_from_s, t_s).any(|own| it.reaches(own))
        };
        peer == node || facts.lives[peer].during(heard_from_s - PACKET_S, t_s).any(reaches)
    };
    let hears_quorum = !plan.is_follower(node)
        && plan.epochs.iter().any(|epoch| beside_two_thirds(plan, epoch, is_heard).is_ge());
    let needs_one_peer = is_get || plan.is_follower(node);
    let hears_peer = || (0..facts.lives.len()).any(|peer| peer != node && is_heard(peer));
    if !(hears_quorum || (needs_one_peer && hears_peer())) {
        return Some("was cut off");
    }
    let own = heights(facts, node, from_s, t_s);
    let is_apart = |peer: usize| {
        let (other, leeway) = (heights(facts, peer, from_s - NOTICE_S, t_s), plan.leeway() + 1);
        facts.honest[peer]
            && facts.lives[peer].during(from_s - NOTICE_S, t_s).all(Condition::is_connected)
            && (own.end + leeway < other.start || other.end + leeway < own.start)
    };
    let is_out_of_step = life.during(from_s, t_s).all(|it| it.is_connected() && !it.is_live())
        && !plan.is_follower(node)
        && plan.epochs.iter().all(|epoch| beside_two_thirds(plan, epoch, is_apart).is_gt());
    is_out_of_step.then_some("was out of step")
}

/// The least and the greatest height that a node's clock or chain showed in this time.
fn heights(facts: &Facts, node: usize, from_s: f64, to_s: f64) -> Range<u64> {
    let (plan, rounds) = (facts.plan, facts.plan.node.rounds_per_height.map_or(1, |it| it.get()));
    let shown = facts.lives[node].during(from_s, to_s).flat_map(|condition| {
        [from_s, to_s].map(|t_s| match plan.node.slots {
            Slots::Clock => {
                ((t_s + condition.clock_ahead_ms as f64 / 1e3) / plan.node.slot_s) as u64
            }
            Slots::Chain | Slots::Rounds => condition.chain_slot / rounds,
        })
    });
    let (least, greatest) =
        shown.fold((u64::MAX, 0), |(least, greatest), it| (it.min(least), it.max(greatest)));
    least..greatest
}

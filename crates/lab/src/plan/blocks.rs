//! Lays out the blocks in time, and chooses a live, honest proposer for each.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::{
    Action, Block, Condition, Conduct, Content, DiskFault, DiskState, Items, Plan, Step, stream,
    zipf,
};
use crate::scenario::{self, Error, Scenario};

const DEFAULT_COUNT: usize = 20;
/// A proposer is chosen from those live for this long on either side of the publish.
pub(super) const STEADY: Duration = Duration::from_secs(6);
/// A proposer must have been told of an epoch, or stay untold, for this long around its publish call.
const TOLD_MARGIN: Duration = Duration::from_millis(100);

/// Adds the blocks, with everything but their proposers.
pub(super) fn lay_out(scenario: &Scenario, count: Option<usize>, plan: &mut Plan) {
    let blocks = &scenario.blocks;
    let mut rng = stream(plan.seed, "blocks");
    let only_listed = blocks.count.is_none() && !blocks.list.is_empty();
    let rightful = || blocks.list.iter().filter(|block| !block.superseded && !block.skip);
    let listed_count = BTreeSet::from_iter(rightful().map(|block| block.slot)).len();
    let count = count.or(blocks.count);
    let count = count.unwrap_or(if only_listed { listed_count } else { DEFAULT_COUNT });
    let last_listed = blocks.list.iter().map(|block| block.slot).max().unwrap_or(0);

    for slot in 0.. {
        if plan.blocks.len() == count * blocks.proposers_per_slot {
            break;
        }
        for seat in 0..blocks.proposers_per_slot {
            let (skipped, late) = (rng.random_bool(blocks.skip), rng.random_bool(blocks.late));
            let (size_draw, seed) = (rng.random::<f64>(), rng.random());
            let listed = blocks.listed(slot, seat, false);
            let skipped = skipped || (only_listed && slot < last_listed);
            if seat == 0 && listed.as_ref().map_or(skipped, |block| block.skip) {
                break;
            }
            let drawn_mb = blocks.heavy_tail.map_or(blocks.size_mb, |tail| {
                (blocks.size_mb * (1.0 - size_draw).powf(-1.0 / tail.shape)).min(tail.max_mb)
            });
            let late_by_s = blocks.late_by_s.unwrap_or(plan.node.slot_s * 5.0 / 6.0);
            let usual = scenario::Block {
                slot,
                size_mb: Some(drawn_mb),
                offset_s: late.then_some(late_by_s),
                items: blocks
                    .items
                    .clone()
                    .filter(|items| plan.blocks.len().is_multiple_of(items.one_in)),
                stream: blocks.stream,
                ..scenario::Block::default()
            };
            let block =
                settle(listed.as_ref().unwrap_or(&usual), &usual, seed, blocks.content, plan);
            plan.blocks.push(Block { seat, ..block });
        }
    }
    let usual = scenario::Block { size_mb: Some(blocks.size_mb), ..scenario::Block::default() };
    for listed in blocks.list.iter().filter(|block| block.superseded) {
        plan.blocks.push(settle(listed, &usual, rng.random(), blocks.content, plan));
    }
    plan.blocks.sort_by_key(|block| block.at);
}

/// The block that is listed, and where that is silent the usual one.
fn settle(
    listed: &scenario::Block,
    usual: &scenario::Block,
    seed: u64,
    content: Content,
    plan: &Plan,
) -> Block {
    let slot = plan.first_slot + listed.slot;
    let offset_s = listed.offset_s.or(usual.offset_s).unwrap_or(0.0);
    let offset = Duration::from_secs_f64(offset_s.abs());
    let start = plan.slot_start(slot);
    let items = listed.items.as_ref().or(usual.items.as_ref()).filter(|_| listed.content.is_none());
    let taken =
        |block: &Block| Some(block.size_bytes as f64 * (1.0 + block.items.as_ref()?.unused));
    let taken_bytes = plan.blocks.iter().filter_map(taken).sum::<f64>() as usize;
    Block {
        slot,
        seat: 0,
        at: if offset_s < 0.0 { start.saturating_sub(offset) } else { start + offset },
        proposer: 0,
        size_bytes: (listed.size_mb.or(usual.size_mb).unwrap_or(0.0) * 1e6).round() as usize,
        conduct: listed.conduct,
        superseded: listed.superseded,
        content: listed.content.unwrap_or(content),
        items: items
            .map(|items| Items { skip_bytes: items.skip_bytes + taken_bytes, ..items.clone() }),
        stream: listed.stream.or(usual.stream),
        seed,
    }
}

/// Chooses each block's proposer, and adds the steps of those that die.
pub(super) fn choose_proposers(scenario: &Scenario, plan: &mut Plan) -> Result<(), Error> {
    let mut rng = stream(plan.seed, "proposers");
    let mut weights: Vec<_> = plan.validators.iter().map(|v| v.stake as f64).collect();
    if let Some(exponent) = scenario.blocks.proposer_skew {
        weights = (0..plan.validator_count()).map(|rank| zipf(rank, exponent)).collect();
        weights.shuffle(&mut rng);
    }
    let mut honest: Vec<_> = plan.validators.iter().map(|v| v.adversary.is_none()).collect();
    let mut has_proposed = vec![false; honest.len()];
    // Kills that runners apply by themselves, which later choices must still avoid.
    let mut deaths = Vec::new();
    let mut on_slowest = 0;

    for index in 0..plan.blocks.len() {
        let block = &plan.blocks[index];
        let Block { slot, seat, at, conduct, superseded, .. } = *block;
        let listed = scenario.blocks.listed(slot - plan.first_slot, seat, superseded);
        let listed = listed.as_ref();
        // A slot's blocks have distinct proposers.
        let chosen = plan.blocks[..index].iter().filter(|other| other.slot == slot);
        let mut rivals = BTreeSet::from_iter(chosen.map(|other| other.proposer));
        if listed.is_none_or(|block| block.proposer.is_none()) {
            let of_slot = scenario.blocks.list.iter().filter(|b| b.slot + plan.first_slot == slot);
            rivals.extend(of_slot.filter_map(|block| block.proposer));
        }
        let by_attacker = listed.is_some_and(|block| block.by_attacker);
        let suits = |v: usize| match by_attacker {
            true => plan.validators[v].adversary.is_some(),
            false => honest[v],
        };
        let eligible: Vec<_> = (0..honest.len())
            .map(|v| suits(v) && !rivals.contains(&v) && has_turns(plan, v, block))
            .collect();
        let mut pool = live_around(plan, &deaths, block, STEADY, &eligible);
        if pool.is_empty() {
            pool = live_around(plan, &deaths, block, Duration::ZERO, &eligible);
        }
        // A slot can have more proposers than there are live, honest validators.
        if pool.is_empty() && seat > 0 {
            pool = plan.audience(block).iter().copied().filter(|v| !rivals.contains(v)).collect();
        }
        // A lying proposer is dishonest for the whole run, which would excuse its other blocks.
        if !conduct.is_honest()
            && plan.proposers_per_slot == 1
            && pool.iter().any(|&v| !has_proposed[v])
        {
            pool.retain(|&v| !has_proposed[v]);
        }
        let uplink = |validator: usize| plan.validators[validator].link.up_bps;
        let slowest = pool.iter().map(|&v| uplink(v)).min();
        if (on_slowest as f64) < scenario.blocks.slowest_proposers * (index + 1) as f64 {
            pool.retain(|&v| Some(uplink(v)) == slowest);
        }
        let drawn = pool.choose_weighted(&mut rng, |&v| weights[v]).ok().copied();
        let Some(proposer) = listed.and_then(|block| block.proposer).or(drawn) else {
            let slot = slot - plan.first_slot;
            let problem = format!("leave no live, honest validator to propose in slot {slot}");
            return Err(Error::value("events", problem));
        };
        if rivals.contains(&proposer) {
            let slot = slot - plan.first_slot;
            let problem = format!("gives two blocks of slot {slot} to validator {proposer}");
            return Err(Error::value("blocks.list", problem));
        }
        if !plan.audience(block).contains(&proposer) {
            let slot = slot - plan.first_slot;
            let problem =
                format!("gives slot {slot} to validator {proposer}, who is not in its set");
            return Err(Error::value("blocks.list", problem));
        }
        on_slowest += usize::from(!by_attacker && Some(uplink(proposer)) == slowest);
        plan.blocks[index].proposer = proposer;
        has_proposed[proposer] = true;
        honest[proposer] &= conduct.is_honest();
        if let Some(listed) = listed {
            add_death(listed, at, proposer, &mut plan.steps, &mut deaths);
        }
    }
    Ok(())
}

/// Whether a validator can be given a block, and will know in time that the turn is its own.
fn has_turns(plan: &Plan, validator: usize, block: &Block) -> bool {
    let epoch = plan.epoch_of(block);
    let known = plan.epochs_told(validator, block.at.saturating_sub(TOLD_MARGIN));
    // Without a new schedule, the epoch that it still believes in gives it the same turns.
    let believed = &plan.epochs[epoch.min(known - 1)..=epoch];
    let is_untold = plan.epochs_told(validator, block.at + TOLD_MARGIN) <= epoch + 1;
    plan.validators[validator].stake > 0
        && believed.iter().all(|epoch| epoch.has(validator))
        && believed[1..].iter().all(|epoch| !epoch.new_schedule)
        && (is_untold || !block.superseded)
}

fn add_death(
    block: &scenario::Block,
    start: Duration,
    validator: usize,
    steps: &mut Vec<Step>,
    deaths: &mut Vec<Step>,
) {
    let step =
        |after_s, action| Step { at: start + Duration::from_secs_f64(after_s), validator, action };
    match block.conduct {
        Conduct::DiesAfterS(seconds) => steps.push(step(seconds, Action::Kill)),
        Conduct::DiesWhenDispersed => deaths.push(step(0.0, Action::Kill)),
        _ => return,
    }
    steps.extend(block.back_after_s.map(|seconds| step(seconds, Action::Restart(DiskState::Kept))));
}

/// The honest validators that are live throughout `margin` on either side of a publish.
fn live_around(
    plan: &Plan,
    deaths: &[Step],
    block: &Block,
    margin: Duration,
    honest: &[bool],
) -> Vec<usize> {
    let at = block.at;
    // A block that is a slot early or late leaves no room for a clock that is wrong as well.
    let in_slot = (plan.slot_start(block.slot)..=plan.slot_start(block.slot + 1)).contains(&at);
    let can_propose = |state: &Condition| can_sign(state) && (in_slot || state.clock_ahead_ms == 0);
    let mut steps: Vec<_> = deaths.iter().chain(&plan.steps).collect();
    steps.sort_by_key(|step| step.at);
    let mut conditions: Vec<_> = plan.validators.iter().map(|v| Condition::new(v.link)).collect();
    let mut eligible = honest.to_vec();
    for step in steps.into_iter().take_while(|step| step.at <= at + margin) {
        let condition = &mut conditions[step.validator];
        eligible[step.validator] &= step.at + margin <= block.begins_at() || can_propose(condition);
        condition.apply(step.action);
    }
    (0..eligible.len()).filter(|&v| eligible[v] && can_propose(&conditions[v])).collect()
}

/// A node that cannot sync its signing guard must refuse to publish.
fn can_sign(condition: &Condition) -> bool {
    condition.is_live() && condition.disk_fault != Some(DiskFault::FailedSync)
}

/// Gives the slots without a block a proposer too, as a chain would.
pub(super) fn fill_schedule(plan: &mut Plan) {
    let mut rng = stream(plan.seed, "schedule");
    // Nodes look a few slots ahead, to connect to their entries in time.
    let slots = plan.end.div_duration_f64(plan.slot_length()) as usize + 8;
    let draw = |members: &[usize]| members[rng.random_range(0..members.len())];
    let turns = (0..slots as u64).flat_map(|slot| plan.turns(slot).map(move |_| slot));
    plan.schedule = turns.map(|slot| plan.members(slot)).map(draw).collect();
    for block in plan.blocks.iter().filter(|block| block.superseded) {
        let heir = plan.epochs[plan.epoch_at(block.slot)].member_after(block.proposer);
        let turn = plan.turn_of(block);
        plan.schedule[turn] = heir;
    }
    for block in plan.blocks.iter().filter(|block| !block.superseded) {
        let turn = plan.turn_of(block);
        plan.schedule[turn] = block.proposer;
    }
}

/// Drops the extra publish calls at which a node could rightly sign a block that is not in the plan:
/// some other epoch gives it the slot, or its disk has forgotten what it signed. Liars make none.
pub(super) fn drop_lawful_publishes(plan: &mut Plan) {
    let honest = plan.honest();
    let is_harmless = |step: &&Step| {
        let Action::Publish { block, other_bytes } = step.action else { return true };
        let block = &plan.blocks[block];
        let mut earlier = plan.steps.iter().take_while(|earlier| earlier.at <= step.at);
        let forgets = |earlier: &Step| {
            let is_damage = matches!(earlier.action, Action::Restart(d) if d != DiskState::Kept);
            is_damage && earlier.validator == step.validator
        };
        let mut epochs = 0..=plan.epoch_at(block.slot);
        if !honest[step.validator] {
            false
        } else if step.validator == block.proposer {
            !other_bytes || !earlier.any(forgets)
        } else {
            let lacks_slot = |epoch| {
                plan.turns(block.slot)
                    .all(|turn| plan.proposer_under(epoch, turn) != step.validator)
            };
            !plan.everybody_proposes() && epochs.all(lacks_slot)
        }
    };
    plan.steps = plan.steps.iter().filter(is_harmless).copied().collect();
}

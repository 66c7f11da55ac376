//! Draws what a chain and its clients can do to a network: epochs at awkward moments, members that
//! lag, clocks that leap, and calls that make no sense.
//!
//! Each is drawn independently, on top of a scenario that already has its blocks and faults. A calm
//! scenario is held to 2 s, and gets only what must not slow a block down.

use rand::Rng;
use rand::seq::IndexedRandom;

use super::parts::{SLOT_S, event, some};
use crate::scenario::{
    Amount, Block, Class, Content, DiskState, Effect, Epoch, Event, Group, Scenario, Slots,
};

/// The latest that a block is published, counted from the start of its slot.
const LATEST_OFFSET_S: f64 = 1.9 * SLOT_S;
/// A set of one of these sizes has one lane fewer once a member has left.
const LANE_EDGES: [usize; 3] = [8, 12, 16];

/// Most networks are small, where one member is a large share of every lane.
pub(super) fn draw_count(usual: usize, rng: &mut impl Rng) -> usize {
    match rng.random_range(0..10) {
        0..6 => rng.random_range(3..=8),
        6..8 => LANE_EDGES[rng.random_range(0..LANE_EDGES.len())],
        _ => usual,
    }
}

/// Leaves some slots between the blocks empty.
pub(super) fn skip_slots(blocks: &mut [Block], rng: &mut impl Rng) {
    let mut skipped = 0;
    for block in blocks.iter_mut().skip(1) {
        skipped += match rng.random_range(0..20) {
            0 => rng.random_range(4..12),
            1..4 => rng.random_range(1..4),
            _ => 0,
        };
        block.slot += skipped;
    }
}

/// Adds the chain's and the clients' doings. The blocks are in the order of their slots.
pub(super) fn widen(scenario: &mut Scenario, is_calm: bool, rng: &mut impl Rng) {
    let last_slot = scenario.blocks.list.last().map_or(0, |block| block.slot);
    vary_blocks(&mut scenario.blocks.list, rng);
    if rng.random_bool(0.15) && scenario.validators.count >= 4 {
        let classes = &mut scenario.validators.classes;
        let usual = classes.last().expect("a network has a class").clone();
        let name = "stakeless".into();
        classes.insert(0, Class { name, share: Some(0.25), stake: Some(0.0), ..usual });
    }
    if rng.random() {
        scenario.node.slots = Slots::Chain;
        draw_lag(scenario, last_slot, rng);
    } else if !is_calm && rng.random_bool(0.4) {
        draw_leap(scenario, last_slot, rng);
    }
    if rng.random() {
        draw_epochs(scenario, last_slot, is_calm, rng);
    }
    for event in scenario.events.iter_mut().filter(|event| event.disk == DiskState::RolledBack) {
        event.disk_from_s = Some(rng.random_range(-1.0..event.at_s));
    }
    for _ in 0..rng.random_range(0..=4) {
        draw_call(scenario, last_slot, rng);
    }
    let lags = scenario.events.iter().any(|event| event.effect == Effect::Lag);
    if lags && scenario.validators.count <= 5 && rng.random_bool(0.3) {
        enlarge(scenario, rng);
    }
}

/// Makes the blocks large and the links fast. The fixed part of a small block's allowance would hide
/// what a proposer wastes on a member that lags.
fn enlarge(scenario: &mut Scenario, rng: &mut impl Rng) {
    let size_mb = Some(rng.random_range(1.0..2.5));
    scenario.blocks.list.iter_mut().for_each(|block| block.size_mb = size_mb);
    for class in &mut scenario.validators.classes {
        class.mbps = Some(Amount::Between([100.0, 400.0]));
        class.up_mbps = None;
    }
}

/// Makes some blocks early or late, and gives some the bytes of another.
fn vary_blocks(blocks: &mut [Block], rng: &mut impl Rng) {
    let content = if rng.random() { Content::Zeros } else { Content::Repeated(rng.random()) };
    let shared_size_mb = blocks[0].size_mb;
    let repeats = rng.random_bool(0.2);
    for block in blocks {
        if rng.random_bool(0.2) {
            block.offset_s = Some(rng.random_range(-SLOT_S..LATEST_OFFSET_S));
        }
        if repeats && block.conduct.is_honest() && rng.random_bool(0.8) {
            block.content = Some(content);
            block.size_mb = shared_size_mb;
        }
    }
}

/// Up to a third of the members fall behind, some of them by more slots than are retained.
fn draw_lag(scenario: &mut Scenario, last_slot: u64, rng: &mut impl Rng) {
    let count = scenario.validators.count;
    if count < 3 || rng.random_bool(0.15) {
        return;
    }
    let last_s = last_slot as f64 * SLOT_S;
    let at_s = match rng.random_range(0..10) {
        0 if count <= 8 => -rng.random_range(100.0..120.0) * SLOT_S,
        0..6 => -rng.random_range(3.0..20.0) * SLOT_S,
        _ => rng.random_range(-SLOT_S..last_s),
    };
    let for_s = rng.random_bool(0.7).then(|| rng.random_range(at_s.max(0.0)..=last_s) - at_s);
    let who = some(rng.random_range(1..=count / 3));
    scenario.events.push(Event { for_s, ..event(Effect::Lag, who, at_s) });
}

/// Some clocks, or all, leap by three slots to a day, and are put right before the last block.
fn draw_leap(scenario: &mut Scenario, last_slot: u64, rng: &mut impl Rng) {
    let count = scenario.validators.count;
    let last_s = last_slot as f64 * SLOT_S;
    let mut leap_s = 3.0 * SLOT_S * 5000_f64.powf(rng.random());
    if rng.random() {
        leap_s = -leap_s;
        // No clock goes back beyond the chain's first slot.
        scenario.warm_up_s = Some(rng.random_range(4.0..20.0) * SLOT_S);
    }
    let at_s = rng.random_range(0.1..last_s - 0.5);
    let for_s = Some(rng.random_range(0.1..last_s - at_s));
    let most = if rng.random_bool(0.3) { count } else { count.div_ceil(3) };
    let who = some(rng.random_range(1..=most));
    scenario.events.push(Event { for_s, ..event(Effect::ClockSkewS(leap_s), who, at_s) });
}

fn draw_epochs(scenario: &mut Scenario, last_slot: u64, is_calm: bool, rng: &mut impl Rng) {
    let first = rng.random_range(1..=last_slot);
    let second = rng.random_range(first..=last_slot + 1);
    let slots = [Some(first), (second > first && rng.random_bool(0.4)).then_some(second)];
    // Together, those who wait outside and those who leave are a third at most.
    let mut movable = scenario.validators.count / 3;
    for slot in slots.into_iter().flatten() {
        let mut moved = |chance| {
            let moved = if rng.random_bool(chance) { rng.random_range(1..=2) } else { 0 };
            let moved = movable.min(moved);
            movable -= moved;
            moved
        };
        let join = moved(0.3);
        let leave = moved(0.5);
        let notice_s = match if is_calm { 0 } else { rng.random_range(0..4) } {
            0 => rng.random_range(2.5 * SLOT_S..5.0 * SLOT_S),
            1 | 2 => rng.random_range(0.0..SLOT_S),
            _ => rng.random_range(-1.2 * SLOT_S..0.0),
        };
        let epoch = Epoch {
            slot,
            notice_s: Some(notice_s),
            spread_s: if rng.random() { rng.random_range(0.0..3.0) } else { 0.0 },
            same_seed: rng.random_bool(0.3),
            new_schedule: rng.random_bool(0.6) && scenario.validators.count > 1,
            join,
            leave: (leave > 0).then(|| some(leave)),
        };
        if epoch.new_schedule {
            reschedule(&mut scenario.blocks.list, slot, notice_s, epoch.spread_s, rng);
        }
        scenario.epochs.push(epoch);
    }
}

/// The rightful proposers wait until some have heard of their turns. The old one may not wait.
fn reschedule(
    blocks: &mut Vec<Block>,
    slot: u64,
    notice_s: f64,
    spread_s: f64,
    rng: &mut impl Rng,
) {
    const MARGIN_S: f64 = 0.2;
    let heard_s = -notice_s + spread_s * rng.random_range(0.5..1.0) + MARGIN_S;
    for block in blocks.iter_mut().filter(|block| block.slot >= slot) {
        let earliest_s = heard_s - (block.slot - slot) as f64 * SLOT_S;
        block.offset_s = Some(block.offset_s.unwrap_or(0.0).max(earliest_s));
    }
    let latest_s = -notice_s - MARGIN_S;
    if latest_s > -SLOT_S && rng.random_bool(0.7) {
        // Half of them are still on their way when the news comes.
        let earliest_s = if rng.random() { -SLOT_S } else { (latest_s - 0.1).max(-SLOT_S) };
        let offset_s = Some(rng.random_range(earliest_s..latest_s));
        let size_mb = blocks.choose(rng).and_then(|block| block.size_mb);
        blocks.push(Block { slot, size_mb, offset_s, superseded: true, ..Block::default() });
    }
}

/// One thing that a client may do, sensible or not.
fn draw_call(scenario: &mut Scenario, last_slot: u64, rng: &mut impl Rng) {
    let at_s = rng.random_range(0.0..(last_slot + 1) as f64 * SLOT_S);
    let few = some(rng.random_range(1..=scenario.validators.count.div_ceil(3)));
    let events = &mut scenario.events;
    match rng.random_range(0..6) {
        0..3 => {
            let block = scenario.blocks.list.choose(rng).expect("there are blocks");
            let after_s = *[0.02, 0.3, 3.0, 9.0, -3.0].choose(rng).expect("there are delays");
            let at_s = block.slot as f64 * SLOT_S + block.offset_s.unwrap_or(0.0) + after_s;
            let publish = Effect::Publish { slot: block.slot, other_bytes: rng.random() };
            events.push(event(publish, Group::default(), at_s));
        }
        3 => {
            let from = rng.random_range(0..=last_slot);
            let fetch = Effect::FetchSlots { from, to: rng.random_range(from..=last_slot) };
            events.push(event(fetch, Group::default(), at_s));
        }
        4 => {
            let roots = *[1, 3, 40, 40, 1100, 3000].choose(rng).expect("there are counts");
            let asker = rng.random_range(0..scenario.validators.count);
            let who = Group { list: Some(vec![asker]), ..Group::default() };
            events.push(event(Effect::FetchAbsent(roots), who.clone(), at_s));
            // Thousands of calls that went on to the end would take most of the search's time.
            if roots > 100 || rng.random() {
                let given_up_s = at_s + rng.random_range(0.1..2.0 * SLOT_S);
                events.push(event(Effect::GiveUp, who.clone(), given_up_s));
                let fetch = Effect::FetchSlots { from: 0, to: last_slot };
                events.push(event(fetch, who, given_up_s + 0.1));
            }
        }
        _ => {
            let give_up = event(Effect::GiveUp, few, rng.random_range(0.0..0.3));
            events.push(Event { every_block: true, ..give_up });
        }
    }
}

//! Turns a seed into a small scenario.
//!
//! Everything is small, so that a seed costs little, and otherwise as awkward as it can be. Every
//! fault heals before the last block, and the run goes on for long enough to demand repair.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::parts::{SLOT_S, event, some};
use super::{chain, custody, followers, items, links, queries, scarce};
use crate::plan::{Epoch, Overrides, Plan};
use crate::scenario::{
    Adversary, Amount, Behaviour, Block, Class, Conduct, Declared, Direction, DiskState, Effect,
    Event, Flaw, Group, Loss, LossPlace, Regions, Scenario, Stake,
};

/// Sizes at which the layout changes shape: nothing, one byte, and either side of the smallest
/// chunk and of the first full one.
const AWKWARD_BYTES: [usize; 7] = [0, 1, 2047, 2048, 2049, 45_056, 45_057];
/// The promise of 2 s is made for a network that has lost nodes and packets. A run that also has
/// liars, or faults in the midst of a block, is held to the time promised for repair.
const REPAIR_DEADLINE_S: f64 = 12.0;
/// The faulty seeds from here on end with every validator restarting and fetching the blocks.
/// Nothing but custody is left to serve them from.
const FIRST_CUSTODY_SEED: u64 = 500_000;
/// Seeds from here on, instead, have too many validators for all to be linked, and each costs some seconds.
const FIRST_LARGE_SEED: u64 = 1_000_000;
/// Seeds from here on are small again, and all draw what a [`chain`] and its clients can do as well.
/// So does the second half of every other thousand.
const FIRST_WIDE_SEED: u64 = 2_000_000;
/// Seeds from here on are like the first, but draw every kind of [`links`].
const FIRST_REAL_LINKS_SEED: u64 = 4_000_000;
/// Seeds from here on are like the first, but most of their blocks are made of [`items`]. Every second
/// one has links of every kind too.
const FIRST_ITEMS_SEED: u64 = 5_000_000;
/// Seeds from here on, instead, have links of every kind, false estimates, and links that change just
/// before a turn.
const FIRST_WRONG_RATES_SEED: u64 = 6_000_000;
/// Seeds from here on have [`followers`]. Every second one has links of every kind, and one in five
/// has items.
const FIRST_FOLLOWERS_SEED: u64 = 7_000_000;
/// Of those, these have a public roster.
const PUBLIC_SEEDS: std::ops::Range<u64> = 7_500_000..8_000_000;
/// These seeds, instead, leave one of many validators with a block, which is then [`scarce`].
const SCARCE_SEEDS: std::ops::Range<u64> = 8_000_000..9_000_000;
/// These seeds, instead, put [`custody`] to the test with supplies, drains and replaced disks.
const DURABILITY_SEEDS: std::ops::Range<u64> = 10_000_000..11_000_000;
/// A seed from here on is like the one that is smaller by so much, and its clients ask [`queries`] of every kind.
const FIRST_QUERIES_SEED: u64 = 100_000_000;
/// How often the roles of one scenario are dealt before it does without liars.
const DEALS: u64 = 16;

/// The scenario of one seed. It is the same on every machine, until this function changes.
pub fn scenario(seed: u64) -> Scenario {
    if seed >= FIRST_QUERIES_SEED {
        let mut scenario = scenario(seed % FIRST_QUERIES_SEED);
        scenario.name = format!("seed-{seed}");
        queries::add(&mut scenario);
        return scenario;
    }
    if SCARCE_SEEDS.contains(&seed) {
        return scarce::scenario(seed);
    }
    if DURABILITY_SEEDS.contains(&seed) {
        return custody::scenario(seed);
    }
    let is_wide = (FIRST_WIDE_SEED..FIRST_REAL_LINKS_SEED).contains(&seed) || seed % 1000 >= 500;
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let mut scenario = draw(seed, is_wide, rng);
    let is_calm = scenario.expect.deadline_s < REPAIR_DEADLINE_S;
    if is_wide {
        chain::widen(&mut scenario, is_calm, rng);
    }
    let (has_real_links, has_items) = match seed {
        ..FIRST_REAL_LINKS_SEED => (false, false),
        FIRST_ITEMS_SEED..FIRST_WRONG_RATES_SEED => (seed % 2 == 1, true),
        FIRST_FOLLOWERS_SEED.. => (seed % 2 == 1, seed.is_multiple_of(5)),
        _ => (true, false),
    };
    if has_real_links {
        links::vary(&mut scenario, is_calm);
    }
    if has_items {
        items::vary(&mut scenario);
    }
    if seed >= FIRST_FOLLOWERS_SEED {
        scenario.node.public = PUBLIC_SEEDS.contains(&seed);
        followers::add(&mut scenario, is_calm);
    } else if seed >= FIRST_WRONG_RATES_SEED {
        links::mislead(&mut scenario, is_calm);
    }
    // Stakes, liars and proposers are dealt by the scenario's own seed, so another may suit it.
    for deal in 0..DEALS {
        scenario.seed = seed ^ (deal << 48);
        match Plan::resolve(&scenario, Overrides::default()) {
            Ok(plan) if has_few_liars(&plan) => return scenario,
            Err(_) if !is_wide => return scenario,
            _ => {}
        }
    }
    scenario.adversaries.clear();
    let crooked = scenario.blocks.list.iter_mut().filter(|block| !block.conduct.is_honest());
    crooked.for_each(|block| block.conduct = Conduct::Honest);
    scenario
}

/// Whether the liars are under a third of every set, by stake and by count.
fn has_few_liars(plan: &Plan) -> bool {
    let honest = plan.honest();
    let stake = |validator: &usize| plan.validators[*validator].stake;
    plan.epochs.iter().all(|Epoch { members, .. }| {
        let liars = || members.iter().filter(|&&validator| !honest[validator]);
        3 * liars().map(stake).sum::<u64>() < members.iter().map(stake).sum()
            && 3 * liars().count() < members.len()
    })
}

/// Draws the network, the blocks, the liars and the faults.
fn draw(seed: u64, is_wide: bool, rng: &mut impl Rng) -> Scenario {
    let mut scenario = Scenario { name: format!("seed-{seed}"), seed, ..Scenario::default() };
    draw_network(&mut scenario, rng);
    if (FIRST_LARGE_SEED..FIRST_WIDE_SEED).contains(&seed) {
        scenario.validators.count = rng.random_range(130..=300);
    } else if is_wide {
        scenario.validators.count = chain::draw_count(scenario.validators.count, rng);
    }
    let count = scenario.validators.count;
    let slots = rng.random_range(2..=if is_wide { 6 } else { 4 });
    scenario.blocks.list = (0..slots).map(|slot| draw_block(slot, rng)).collect();
    if is_wide {
        chain::skip_slots(&mut scenario.blocks.list, rng);
    }
    // The setting does nothing. It marks the seeds that the tests also run on disks that keep less.
    scenario.node.archive_mb = rng.random_bool(0.3).then_some(0);

    if rng.random_bool(0.2) {
        if count >= 4 && rng.random() {
            scenario.events.push(event(Effect::Kill, some(count * 3 / 10), -SLOT_S));
        }
        return scenario;
    }
    scenario.expect.deadline_s = REPAIR_DEADLINE_S;
    scenario.tail_s = Some(REPAIR_DEADLINE_S + 3.0);
    // At most a third of validators lie, as relays and as proposers together.
    let mut liars_left = (count - 1) / 3;
    if liars_left > 0 && rng.random_bool(0.5) {
        let liars = rng.random_range(1..=liars_left);
        liars_left -= liars;
        scenario.adversaries.push(draw_adversary(liars, count, rng));
    }
    for block in scenario.blocks.list.iter_mut().rev().skip(1) {
        let has_liars = !scenario.adversaries.is_empty();
        let has_variants = block.size_mb > Some(0.0);
        block.conduct = match rng.random_range(0..12) {
            0 | 1 if liars_left > 0 => Conduct::Inconsistent(draw_flaw(rng)),
            2 if liars_left > 0 && has_variants => {
                Conduct::Equivocate(*[2, 2, 3, 9].choose(rng).unwrap_or(&2))
            }
            3 if count > 2 => Conduct::DiesAfterS(rng.random_range(0.0..0.4)),
            4 if count > 2 && !has_liars => Conduct::DiesWhenDispersed,
            4..7 if is_wide && has_liars => Conduct::DiesWhenDispersed,
            _ => Conduct::Honest,
        };
        liars_left -= usize::from(!block.conduct.is_honest());
        if let Conduct::DiesAfterS(_) | Conduct::DiesWhenDispersed = block.conduct {
            block.back_after_s = Some(rng.random_range(3.0..20.0));
        }
    }
    let healed_s = scenario.blocks.list.last().map_or(0, |block| block.slot) as f64 * SLOT_S;
    for _ in 0..rng.random_range(0..=4) {
        scenario.events.push(draw_fault(count, healed_s, rng));
    }
    if rng.random() {
        let fetch = Effect::Fetch { blocks: 3, skew: 1.0 };
        scenario.events.push(event(fetch, Group::default(), healed_s + 1.0));
    }
    if (FIRST_CUSTODY_SEED..FIRST_LARGE_SEED).contains(&seed) {
        let (at_s, fetch) = (healed_s + 2.0 * SLOT_S, Effect::Fetch { blocks: 4, skew: 0.0 });
        let restart = Event { for_s: Some(0.5), ..event(Effect::Kill, Group::default(), at_s) };
        scenario.events.extend([restart, event(fetch, Group::default(), at_s + 1.0)]);
    }
    scenario
}

fn draw_network(scenario: &mut Scenario, rng: &mut impl Rng) {
    scenario.validators.count = match rng.random_range(0..20) {
        0..4 => rng.random_range(1..=4),
        4..15 => rng.random_range(5..=12),
        15..19 => rng.random_range(13..=24),
        _ => rng.random_range(25..=40),
    };
    let slowest_mbps = rng.random_range(4.0..20.0);
    let mbps = Amount::Between([slowest_mbps, slowest_mbps * rng.random_range(1.0..8.0)]);
    let class = Class { name: "usual".into(), mbps: Some(mbps), ..Class::default() };
    let odd = Class { name: "odd".into(), share: Some(0.25), ..class.clone() };
    scenario.validators.classes = match rng.random_range(0..6) {
        0 => vec![Class { declared: Some(Declared::Times(Amount::Fixed(3.0))), ..odd }, class],
        1 => vec![Class { up_mbps: Some(Amount::Fixed(slowest_mbps / 2.0)), ..odd }, class],
        2 => vec![
            Class {
                mbps: Some(Amount::Fixed(1000.0)),
                access_ms: Some(Amount::Fixed(10.0)),
                ..odd
            },
            class,
        ],
        _ => vec![class],
    };
    if rng.random_bool(0.3) {
        scenario.validators.stake = Stake::Zipf(1.5);
    }
    let network = &mut scenario.network;
    network.regions = if rng.random() { Regions::World } else { Regions::None };
    network.jitter_ms = if rng.random_bool(0.3) { rng.random_range(0.0..10.0) } else { 0.0 };
    if rng.random() {
        let places = [LossPlace::BeforeReceiverCap, LossPlace::AfterReceiverCap];
        let burst = if rng.random_bool(0.3) { 3.0 } else { 1.0 };
        let place = places[rng.random_range(0..2)];
        network.loss = Loss { rate: rng.random_range(0.0..0.05), burst, burst_ms: None, place };
    }
}

fn draw_block(slot: u64, rng: &mut impl Rng) -> Block {
    let bytes = match rng.random_range(0..10) {
        0..3 => AWKWARD_BYTES[rng.random_range(0..AWKWARD_BYTES.len())],
        3..9 => rng.random_range(0..60_000),
        _ => rng.random_range(60_000..250_000),
    };
    let offset_s = rng.random_bool(0.15).then(|| rng.random_range(0.0..SLOT_S - 0.1));
    Block { slot, size_mb: Some(bytes as f64 / 1e6), offset_s, ..Block::default() }
}

fn draw_flaw(rng: &mut impl Rng) -> Flaw {
    use Flaw::*;
    [OneBadChunk, BadParity, Spliced, FalseLength, DirtyPadding][rng.random_range(0..5)]
}

pub(super) fn draw_adversary(liars: usize, count: usize, rng: &mut impl Rng) -> Adversary {
    use Behaviour::*;
    let all = [
        Withhold,
        Withhold,
        DelayMs(rng.random_range(50.0..3000.0)),
        Drip(rng.random_range(0.05..0.9)),
        CorruptChunk,
        CorruptProof,
        CorruptHeader,
        FalseHoldings,
        FalseLoad,
        FalseReceipts,
        Replay,
        StaleSlots,
        FutureSlots,
        RequestFlood,
        Leech,
    ];
    let kinds = rng.random_range(1..=3);
    Adversary {
        who: some(liars),
        tactics: Vec::new(),
        behaviours: all.choose_multiple(rng, kinds).copied().collect(),
        against: rng.random_bool(0.3).then(|| some(rng.random_range(1..=count / 2))),
    }
}

/// One fault, which is over by `healed_s`.
pub(super) fn draw_fault(count: usize, healed_s: f64, rng: &mut impl Rng) -> Event {
    use DiskState::*;
    use Effect::*;
    let effects = [
        Stop,
        Kill,
        Kill,
        PowerLoss,
        PowerLoss,
        Pause,
        BlackHole,
        Partition,
        OneWayPartition(Direction::Inbound),
        OneWayPartition(Direction::Outbound),
        LinkSpeed(rng.random_range(0.2..0.8)),
        ClockSkewS(rng.random_range(-3.0..3.0)),
        SlowDiskMs(rng.random_range(10.0..1000.0)),
        FullDisk,
        FailedSync,
    ];
    let effect = effects[rng.random_range(0..effects.len())];
    let most = if rng.random_bool(0.2) { count * 2 / 3 } else { count / 3 };
    // Half of the faults strike while a block is in flight.
    let slot_s = (rng.random_range(0.0..healed_s) / SLOT_S).floor() * SLOT_S;
    let within_s = if rng.random() { 0.3 } else { SLOT_S - 0.2 };
    let at_s = slot_s + rng.random_range(0.0..within_s);
    let disks = [Kept, Kept, Emptied, RolledBack, BitFlipped];
    let goes_down = matches!(effect, Stop | Kill | PowerLoss);
    Event {
        for_s: Some(rng.random_range(0.05..healed_s - at_s)),
        disk: disks[rng.random_range(0..if goes_down { disks.len() } else { 1 })],
        ..event(effect, some(rng.random_range(1..=most.max(1))), at_s)
    }
}

//! The figures of a run. [`Summary`] is the object that `--json` prints, and displays as a table.
//!
//! Percentiles are by nearest rank over (validator, block) pairs, and a block that never came
//! counts as infinitely late. JSON has no infinity, so it shows as `null`, like a figure that the
//! run gave no means to compute.

mod followers;
mod footprint;
mod proposers;
mod table;
mod workload;

use std::collections::BTreeMap;
use std::io::{self, Write};

use serde::Serialize;

pub use self::followers::Followers;
pub use self::footprint::Footprint;
pub use self::proposers::{Proposer, Proposers};
pub use self::workload::Kind;
use crate::check::{Status, Verdicts};
use crate::facts::{Delivery, Facts, LIVE_AFTER_S, Pair};
use crate::history::{Delayed, Event, History, Runner};
pub(crate) use table::{seconds, size, times};

/// The figures of a run.
#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    /// The scenario's name.
    pub scenario: String,
    /// Its seed.
    pub seed: u64,
    /// What ran it.
    pub runner: Runner,
    /// How many times slower than real time it ran. Every time here has that divided out.
    pub stretch: f64,
    /// Whether every machine reached the end.
    pub complete: bool,
    /// How many validators there were.
    pub nodes: usize,
    /// How many blocks were planned.
    pub blocks: usize,
    /// The size of the largest.
    pub block_bytes: usize,
    /// How many (validator, block) pairs the times are over.
    pub pairs: usize,
    /// The median time from the start of a publish until a client held the bytes.
    pub p50_s: Option<f64>,
    /// The 99th percentile.
    pub p99_s: Option<f64>,
    /// The longest.
    pub max_s: Option<f64>,
    /// The p99 of each third of the blocks, in order. If they rise, a backlog is growing.
    pub p99_by_third_s: [Option<f64>; 3],
    /// The worst of those.
    pub window_s: Option<f64>,
    /// The time of the slowest block. A block's time is its own p99.
    pub worst_block_s: Option<f64>,
    /// That block's position in `per_block`.
    pub worst_block: Option<usize>,
    /// The p99 of the blocks of the largest size alone, if there are smaller ones.
    pub largest_p99_s: Option<f64>,
    /// Blocks that some validator never got.
    pub lost_blocks: usize,
    /// The p99 that the scenario aims for.
    pub target_p99_s: Option<f64>,
    /// The highest of the blocks' physical floors.
    pub floor_s: Option<f64>,
    /// The median of the pairs' own floors, which are lower on faster links.
    pub median_floor_s: Option<f64>,
    /// Pairs that missed their deadline.
    pub late: usize,
    /// Pairs that were never delivered.
    pub undelivered: usize,
    /// Cases that broke a promise.
    pub violations: u64,
    /// The status of each predicate.
    pub promises: BTreeMap<&'static str, Status>,
    /// The time until two thirds of all stake held a block, for the median block.
    pub two_thirds_stake_s: Option<f64>,
    /// The same for the worst block.
    pub two_thirds_stake_max_s: Option<f64>,
    /// The times, split by the proposer's uplink.
    pub by_proposer_link: Vec<Band>,
    /// The times, split by the receiver's downlink.
    pub by_receiver_link: Vec<Band>,
    /// The times, split by what receivers could have had beforehand. It is empty if all blocks are plain.
    pub by_workload: Vec<Kind>,
    /// The validator with the greatest share of late blocks, if any was late.
    pub worst_validator: Option<usize>,
    /// That share.
    pub worst_validator_late_share: f64,
    /// How validators caught up on old blocks, if any had to.
    pub catch_up: Option<CatchUp>,
    /// How blocks reached the followers, if there were any.
    pub followers: Option<Followers>,
    /// The times for whole slots and for each proposer, if slots have several.
    pub proposers: Option<Proposers>,
    /// The greatest n/k of any block.
    pub expansion: Option<f64>,
    /// The most that a proposer sent for its block, as a multiple of the block and its unused items.
    pub proposer_upload_max: Option<f64>,
    /// What a receiver sent for a block, on average, as a multiple of the block. A block's bytes
    /// are those from its publish, or its first items, until the next one's; and for 6 s after its
    /// publish at most. The chain's own gossip is not counted.
    pub upload_mean: Option<f64>,
    /// What a receiver took in, likewise.
    pub download_mean: Option<f64>,
    /// The share of its uplink that the busiest validator used, over that of the median one.
    pub busiest_uplink_to_median: Option<f64>,
    /// The most links that an honest node had at one time.
    pub links_max: Option<usize>,
    /// The mean, over the honest nodes, of the most that each had.
    pub links_mean: Option<f64>,
    /// The CPU time of one node for one block, on average.
    pub cpu_ms_per_node_block: Option<f64>,
    /// The most memory that any node held.
    pub rss_mb_max: Option<f64>,
    /// The greatest share of any machine's CPU that was in use.
    pub host_cpu_max: Option<f64>,
    /// Whether a machine was too busy for its timings to be trusted.
    pub host_saturated: bool,
    /// How often a machine's own buffers dropped datagrams, which is loss outside the plan.
    pub host_drops: u64,
    /// On kernel links, how well the delays were kept after the warm-up.
    pub delay_line: Option<Delayed>,
    /// The greatest error of any machine's clock.
    pub clock_error_s: Option<f64>,
    /// What a node held, every few slots.
    pub footprints: Vec<Footprint>,
    /// The figures of each block.
    pub per_block: Vec<BlockSummary>,
}

/// The times in which a live validator's client waited for old blocks. The floor of each is what the
/// downlink needs for those and for the live blocks that came meanwhile.
#[derive(Clone, Debug, Serialize)]
pub struct CatchUp {
    /// How many such times there were.
    pub backlogs: usize,
    /// How many times its floor the median one took, beyond the first second.
    pub floors_p50: f64,
    /// The same for the worst.
    pub floors_max: f64,
    /// How long that one took.
    pub worst_s: f64,
    /// Its floor.
    pub worst_floor_s: f64,
}

impl CatchUp {
    fn of(facts: &Facts) -> Option<Self> {
        let mut backlogs = facts.backlogs();
        backlogs.sort_by(|a, b| a.floors().total_cmp(&b.floors()));
        let worst = backlogs.last()?;
        Some(Self {
            backlogs: backlogs.len(),
            floors_p50: backlogs[(backlogs.len() - 1) / 2].floors(),
            floors_max: worst.floors(),
            worst_s: worst.took_s(),
            worst_floor_s: worst.floor_s,
        })
    }
}

/// The pairs whose links have about the same rate.
#[derive(Clone, Debug, Serialize)]
pub struct Band {
    /// The slowest link among them.
    pub from_mbps: f64,
    /// The fastest.
    pub to_mbps: f64,
    /// How many there are.
    pub pairs: usize,
    /// Their median time.
    pub p50_s: Option<f64>,
    /// Their 99th percentile.
    pub p99_s: Option<f64>,
}

/// The figures of one block. Its times are `None` if it is dishonest or excused.
#[derive(Clone, Debug, Serialize)]
pub struct BlockSummary {
    /// Its slot, counting from the first after the warm-up.
    pub slot: u64,
    /// Its proposer.
    pub proposer: usize,
    /// Its size.
    pub size_bytes: usize,
    /// Why it is not held to its deadline, or how its publish call failed.
    pub note: Option<String>,
    /// The median time.
    pub p50_s: Option<f64>,
    /// The 99th percentile.
    pub p99_s: Option<f64>,
    /// Its physical floor.
    pub floor_s: Option<f64>,
    /// When the publish call said that it was dispersed.
    pub dispersed_s: Option<f64>,
    /// When two thirds of all stake held it.
    pub two_thirds_stake_s: Option<f64>,
    /// What its proposer sent for it, as a multiple of it. It is absent if that cannot be told from other traffic.
    pub proposer_upload: Option<f64>,
    /// The share of its uplink that the busiest receiver used for the block.
    pub uplink_use_max: Option<f64>,
    /// The same for the median receiver.
    pub uplink_use_median: Option<f64>,
}

/// Numbers in order, to take percentiles of.
pub(crate) struct Sorted(pub Vec<f64>);

impl FromIterator<f64> for Sorted {
    fn from_iter<I: IntoIterator<Item = f64>>(values: I) -> Self {
        let mut values: Vec<_> = values.into_iter().collect();
        values.sort_by(f64::total_cmp);
        Self(values)
    }
}

impl Sorted {
    /// By nearest rank.
    pub fn percentile(&self, percent: usize) -> Option<f64> {
        self.0.get((self.0.len() * percent).div_ceil(100).saturating_sub(1)).copied()
    }
}

fn greatest(values: impl Iterator<Item = f64>) -> Option<f64> {
    values.reduce(f64::max)
}

fn ratio(part: f64, whole: f64) -> Option<f64> {
    (whole > 0.0).then(|| part / whole)
}

impl Summary {
    /// Computes the figures of a run.
    pub fn of(history: &History, verdicts: &Verdicts) -> Self {
        Self::from_facts(&Facts::of(history), verdicts)
    }

    pub(crate) fn from_facts(facts: &Facts, verdicts: &Verdicts) -> Self {
        let (run, plan) = (&facts.history.run, facts.plan);
        let latencies: Sorted = pairs(facts).map(|(_, pair)| pair.latency_s).collect();
        let floors: Sorted = pairs(facts).map(|(_, pair)| pair.floor_s).collect();
        let per_block: Vec<_> = (0..plan.blocks.len()).map(|b| block_summary(facts, b)).collect();
        let two_thirds: Sorted = per_block.iter().filter_map(|b| b.two_thirds_stake_s).collect();
        let timed = per_block.iter().enumerate().filter_map(|(i, block)| Some((i, block.p99_s?)));
        let worst_block = timed.max_by(|a, b| a.1.total_cmp(&b.1));
        let largest = plan.max_block_bytes();
        let of_largest =
            pairs(facts).filter(|&(block, _)| plan.blocks[block].size_bytes == largest);
        let of_largest: Sorted = of_largest.map(|(_, pair)| pair.latency_s).collect();
        let is_lost = |block: &&Delivery| block.pairs.iter().any(|p| p.latency_s.is_infinite());
        let worst = worst_validator(facts);
        let uses: Sorted = uplink_use(facts).into_iter().flatten().collect();
        let uplink = |block: usize| plan.validators[plan.blocks[block].proposer].link.up_bps;

        let (upload_mean, download_mean) = mean_traffic(facts);
        let p99_by_third_s = p99_by_third_s(facts);

        let mut summary = Self {
            scenario: plan.name.clone(),
            seed: plan.seed,
            runner: run.runner,
            stretch: run.stretch,
            complete: facts.complete,
            nodes: plan.validator_count(),
            blocks: plan.blocks.len(),
            block_bytes: plan.max_block_bytes(),
            pairs: latencies.0.len(),
            p50_s: latencies.percentile(50),
            p99_s: latencies.percentile(99),
            max_s: latencies.percentile(100),
            p99_by_third_s,
            window_s: greatest(p99_by_third_s.into_iter().flatten()),
            worst_block_s: worst_block.map(|(_, p99_s)| p99_s),
            worst_block: worst_block.map(|(index, _)| index),
            largest_p99_s: of_largest
                .percentile(99)
                .filter(|_| of_largest.0.len() < latencies.0.len()),
            lost_blocks: facts.deliveries.iter().filter(is_lost).count(),
            target_p99_s: plan.expect.target_p99_s,
            floor_s: greatest(per_block.iter().filter_map(|block| block.floor_s)),
            median_floor_s: floors.percentile(50),
            late: pairs(facts).filter(|(_, pair)| pair.is_late()).count(),
            undelivered: latencies.0.iter().filter(|latency_s| latency_s.is_infinite()).count(),
            violations: verdicts.violations(),
            promises: verdicts.predicates.iter().map(|v| (v.id, v.status())).collect(),
            two_thirds_stake_s: two_thirds.percentile(50),
            two_thirds_stake_max_s: two_thirds.percentile(100),
            by_proposer_link: bands(facts, |block, _| uplink(block)),
            by_receiver_link: bands(facts, |_, pair| pair.link.down_bps),
            by_workload: workload::kinds(facts),
            worst_validator: worst.map(|(validator, _)| validator),
            worst_validator_late_share: worst.map_or(0.0, |(_, share)| share),
            catch_up: CatchUp::of(facts),
            followers: Followers::of(facts),
            proposers: Proposers::of(facts),
            expansion: greatest(facts.published().map(|(_, o, _)| f64::from(o.n) / f64::from(o.k))),
            proposer_upload_max: greatest(per_block.iter().filter_map(|b| b.proposer_upload)),
            upload_mean,
            download_mean,
            busiest_uplink_to_median: uses
                .percentile(100)
                .zip(uses.percentile(50))
                .and_then(|(busiest, median)| ratio(busiest, median)),
            links_max: facts.most_links().map(|(_, most)| most).max(),
            links_mean: facts.mean_links(),
            cpu_ms_per_node_block: None,
            rss_mb_max: None,
            host_cpu_max: None,
            host_saturated: false,
            host_drops: 0,
            delay_line: None,
            clock_error_s: None,
            footprints: footprint::over_time(facts),
            per_block,
        };
        summary.add_usage(facts);
        summary
    }

    fn add_usage(&mut self, facts: &Facts) {
        let raise =
            |most: &mut Option<f64>, value| *most = greatest(most.iter().copied().chain(value));
        let mut used_ms = BTreeMap::new();
        for record in &facts.history.records {
            match record.event {
                Event::Usage { cpu_ms, rss_bytes }
                    if facts.honest[record.node] && !facts.plan.is_follower(record.node) =>
                {
                    *used_ms.entry(record.node).or_insert(0.0) += cpu_ms;
                    raise(&mut self.rss_mb_max, (rss_bytes > 0).then_some(rss_bytes as f64 / 1e6));
                }
                Event::Packets { host, .. } => self.host_drops += host,
                Event::Delayed(report) => self.delay_line = Some(report),
                Event::Host { cpu_busy, saturated, clock_error_s } => {
                    self.host_saturated |= saturated;
                    raise(&mut self.host_cpu_max, Some(cpu_busy));
                    raise(&mut self.clock_error_s, clock_error_s);
                }
                _ => {}
            }
        }
        // A node that was down for a block did no work on it, and must not lower the average.
        let starts = facts.publishes.iter().map(|publish| publish.start_s);
        let starts: Vec<_> = starts.filter(|&start_s| start_s < facts.end_s).collect();
        let worked = |&node: &usize| starts.iter().filter(move |&&t| facts.lives[node].live(t, t));
        let node_blocks = used_ms.keys().flat_map(worked).count();
        self.cpu_ms_per_node_block = ratio(used_ms.values().sum(), node_blocks as f64);
    }
}

/// Every pair, with its block.
pub(crate) fn pairs<'a>(facts: &'a Facts) -> impl Iterator<Item = (usize, &'a Pair)> {
    let deliveries = facts.deliveries.iter().enumerate();
    deliveries.flat_map(|(block, delivery)| delivery.pairs.iter().map(move |pair| (block, pair)))
}

/// The p99 of the blocks that are `chosen` by their positions.
pub(crate) fn p99_s(facts: &Facts, chosen: impl Fn(usize) -> bool) -> Option<f64> {
    let chosen = pairs(facts).filter(|&(block, _)| chosen(block));
    Sorted::from_iter(chosen.map(|(_, pair)| pair.latency_s)).percentile(99)
}

pub(crate) fn p99_by_third_s(facts: &Facts) -> [Option<f64>; 3] {
    [0, 1, 2].map(|third| p99_s(facts, |block| 3 * block / facts.plan.blocks.len() == third))
}

/// What a receiver sent and received on average, as multiples of the blocks.
pub(crate) fn mean_traffic(facts: &Facts) -> (Option<f64>, Option<f64>) {
    let (mut sent, mut received, mut delivered) = (0.0, 0.0, 0.0);
    for (block, pair) in pairs(facts) {
        if let Some(charged) = facts.charged(block, pair.validator) {
            sent += charged.egress_bytes as f64;
            received += charged.ingress_bytes as f64;
            delivered += facts.plan.blocks[block].size_bytes as f64;
        }
    }
    (ratio(sent, delivered), ratio(received, delivered))
}

/// The share of its uplink that a receiver used for a block.
fn use_of(facts: &Facts, block: usize, pair: &Pair) -> Option<f64> {
    let charged = facts.charged(block, pair.validator)?;
    ratio(charged.egress_bytes as f64 * 8.0, pair.link.up_bps as f64 * charged.span_s)
}

/// By validator: that share, averaged over the blocks that it received.
pub(crate) fn uplink_use(facts: &Facts) -> Vec<Option<f64>> {
    let mut totals = vec![(0.0, 0.0); facts.lives.len()];
    for (block, pair) in pairs(facts) {
        if let Some(share) = use_of(facts, block, pair) {
            totals[pair.validator].0 += share;
            totals[pair.validator].1 += 1.0;
        }
    }
    totals.into_iter().map(|(sum, count)| ratio(sum, count)).collect()
}

fn block_summary(facts: &Facts, index: usize) -> BlockSummary {
    let (block, publish) = (&facts.plan.blocks[index], &facts.publishes[index]);
    let delivery = &facts.deliveries[index];
    let timed = !delivery.pairs.is_empty();
    let honest = facts.is_honest_block(index);
    let latencies: Sorted = delivery.pairs.iter().map(|pair| pair.latency_s).collect();
    let uses: Sorted = delivery.pairs.iter().filter_map(|p| use_of(facts, index, p)).collect();
    let egress = facts.own_upload(index).filter(|_| honest);
    let excuse = delivery.excuse.or((!honest).then_some("its proposer lied"));
    BlockSummary {
        slot: block.slot - facts.plan.first_slot,
        proposer: block.proposer,
        size_bytes: block.size_bytes,
        note: excuse.map(String::from).or_else(|| publish.error.clone()),
        p50_s: latencies.percentile(50),
        p99_s: latencies.percentile(99),
        floor_s: timed.then(|| delivery.floor_s()),
        dispersed_s: publish.dispersed_s.map(|t_s| t_s - publish.start_s),
        two_thirds_stake_s: timed.then(|| two_thirds_stake_s(facts, index)),
        proposer_upload: egress.and_then(|sent| ratio(sent, facts.offered_bytes(index) as f64)),
        uplink_use_max: uses.percentile(100),
        uplink_use_median: uses.percentile(50),
    }
}

/// Counts every honest validator that got the block, whether or not it makes a pair.
fn two_thirds_stake_s(facts: &Facts, block: usize) -> f64 {
    let stake = |validator: usize| u128::from(facts.plan.validators[validator].stake);
    let (proposer, start_s) = (facts.plan.blocks[block].proposer, facts.publishes[block].start_s);
    let due_s = facts.plan.blocks[block].at.as_secs_f64();
    let dialogues = facts.root_of(block).into_iter().flat_map(|said| &said.dialogues);
    let mut arrivals: Vec<_> = dialogues
        .filter(|&(&validator, _)| validator != proposer)
        .filter_map(|(&validator, dialogue)| Some((dialogue.first_available_s(due_s)?, validator)))
        .chain([(start_s, proposer)])
        .collect();
    arrivals.sort_by(|a, b| a.0.total_cmp(&b.0));
    let members = facts.plan.members(facts.plan.blocks[block].slot);
    let total: u128 = members.iter().copied().map(stake).sum();
    let mut held = 0;
    let enough = arrivals.into_iter().find(|&(_, validator)| {
        held += stake(validator);
        3 * held >= 2 * total
    });
    enough.map_or(f64::INFINITY, |(t_s, _)| (t_s - start_s).max(0.0))
}

fn worst_validator(facts: &Facts) -> Option<(usize, f64)> {
    let mut counts = vec![(0.0, 0.0); facts.lives.len()];
    for (_, pair) in pairs(facts) {
        counts[pair.validator].0 += f64::from(pair.is_late());
        counts[pair.validator].1 += 1.0;
    }
    let late = counts.into_iter().enumerate().filter(|(_, (late, _))| *late > 0.0);
    late.map(|(validator, (late, all))| (validator, late / all)).max_by(|a, b| a.1.total_cmp(&b.1))
}

/// Splits the pairs by a rate: the slowest link by itself, then one band for each doubling.
fn bands(facts: &Facts, rate_bps: impl Fn(usize, &Pair) -> u64) -> Vec<Band> {
    let rated: Vec<_> =
        pairs(facts).map(|(block, pair)| (rate_bps(block, pair), pair.latency_s)).collect();
    let slowest = rated.iter().map(|&(bps, _)| bps).min().unwrap_or(1);
    let mut bands: BTreeMap<u32, Vec<(u64, f64)>> = BTreeMap::new();
    for (bps, latency_s) in rated {
        let band = if bps == slowest { 0 } else { (bps / slowest).ilog2() + 1 };
        bands.entry(band).or_default().push((bps, latency_s));
    }
    let band = |members: Vec<(u64, f64)>| {
        let mbps = || members.iter().map(|&(bps, _)| bps as f64 / 1e6);
        let latencies: Sorted = members.iter().map(|&(_, latency_s)| latency_s).collect();
        Band {
            from_mbps: mbps().fold(f64::INFINITY, f64::min),
            to_mbps: mbps().fold(0.0, f64::max),
            pairs: members.len(),
            p50_s: latencies.percentile(50),
            p99_s: latencies.percentile(99),
        }
    };
    bands.into_values().map(band).collect()
}

/// Writes each pair as a line of CSV. A block that never came has the latency `inf`.
pub(crate) fn write_pairs(facts: &Facts, out: &mut impl Write) -> io::Result<()> {
    writeln!(
        out,
        "block,slot,size_bytes,proposer,proposer_up_bps,validator,down_bps,stake,\
         latency_s,floor_s,deadline_s"
    )?;
    for (index, pair) in pairs(facts) {
        let (block, start_s) = (&facts.plan.blocks[index], facts.publishes[index].start_s);
        writeln!(
            out,
            "{index},{},{},{},{},{},{},{},{:.6},{:.6},{:.6}",
            block.slot - facts.plan.first_slot,
            block.size_bytes,
            block.proposer,
            facts.lives[block.proposer].link(start_s, start_s + LIVE_AFTER_S).up_bps,
            pair.validator,
            pair.link.down_bps,
            facts.plan.validators[pair.validator].stake,
            pair.latency_s,
            pair.floor_s,
            pair.deadline_s,
        )?;
    }
    out.flush()
}

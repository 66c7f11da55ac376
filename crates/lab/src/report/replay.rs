//! The replay of one block. This gathers what was recorded of it, and `replay.js` draws that.
//!
//! Every run has each validator's first chunk, its k-th, and the moment when its client had the block.
//! A simulated run also has a sample of the first block's packets, so that block is the one shown.

use maud::{Markup, PreEscaped, html};
use serde::Serialize;

use super::chart::{self, ALARM, AMBER, MIST, PLUM, SEA, SKY, TEAL};
use super::costs::Phases;
use super::delivery::horizon_s;
use super::wide_card;
use crate::chain::Chain;
use crate::facts::{Facts, LIVE_AFTER_S};
use crate::history::Event;
use crate::summary::{Summary, size};

const TITLE: &str = "Replay";
/// The most packets of each hop. A browser draws so many at once with ease.
const MAX_PACKETS: usize = 9000;

/// Times are whole milliseconds from the start of the publish.
#[derive(Serialize)]
struct Replay<'a> {
    /// Nearest to the proposer first.
    regions: Vec<&'a str>,
    lanes: usize,
    proposer: usize,
    validators: Vec<Validator>,
    /// Seeds, copies and relays: each a sender, a receiver, its time of arrival, and its path's delay.
    packets: [Vec<[u32; 4]>; 3],
    floor: u32,
    deadline: u32,
    end: u32,
}

#[derive(Serialize)]
struct Validator {
    id: usize,
    lane: usize,
    region: usize,
    mbps: f64,
    /// Why it is not timed, if it is not.
    absence: Option<&'static str>,
    /// Its first chunk and its k-th.
    receiving: Option<[u32; 2]>,
    done: Option<u32>,
    late: bool,
}

fn ms(seconds: f64) -> u32 {
    (seconds * 1e3).round() as u32
}

pub(super) fn render(facts: &Facts, summary: &Summary) -> Markup {
    let sampled = facts.history.records.iter().find_map(|record| match record.event {
        Event::Arrivals { block, .. } => summary.per_block[block].p99_s.map(|_| block),
        _ => None,
    });
    let Some(block) = sampled.or(summary.worst_block) else {
        return wide_card(TITLE, "No block was timed.", html! {});
    };
    let replay = gather(facts, summary, block);
    let note = format!(
        "Block {block}, of {}. A circle is a validator, larger on a faster link. It fills evenly from its \
         first chunk to its last; point at it for more. {}",
        size(facts.plan.blocks[block].size_bytes),
        match sampled {
            Some(_) => "Streaks are a sample of the packets.",
            None => "This block's packets were not recorded.",
        },
    );
    let hops = [
        ("1. seed: proposer to a lane", AMBER),
        ("2. copy: within the lane", PLUM),
        ("3. relay: across lanes", SKY),
    ];
    let states = [
        ("receiving", SEA),
        ("has the block", TEAL),
        ("late", ALARM),
        ("offline, or not timed", MIST),
    ];
    let legend = hops.into_iter().filter(|_| sampled.is_some()).chain(states);
    let content = html! {
        div #replay data-replay=(serde_json::to_string(&replay).expect("it is plain data")) {
            canvas role="img" aria-label="Validators by lane and region, as a block reaches them" {}
            div.controls {
                button type="button" { "Play" }
                input type="range" min="0" max=(replay.end) aria-label="milliseconds";
                output {}
            }
        }
        (chart::legend(legend))
        noscript { p.warning { "The replay needs JavaScript. Nothing else here does." } }
        script { (PreEscaped(include_str!("replay.js"))) }
    };
    wide_card(TITLE, &note, content)
}

fn gather<'a>(facts: &'a Facts, summary: &Summary, block: usize) -> Replay<'a> {
    let (plan, delivery, phases) = (facts.plan, &facts.deliveries[block], Phases::of(facts));
    let (planned, start_s) = (&plan.blocks[block], facts.publishes[block].start_s);
    let (chain, members) = (Chain::of(plan), plan.members(planned.slot));
    let lanes = chain.epoch(planned.slot).lanes();

    let mut regions: Vec<_> = members.iter().map(|&v| plan.validators[v].region).collect();
    let home = plan.validators[planned.proposer].region;
    regions.sort_by_key(|&region| (region != home, plan.network.one_way[home][region], region));
    regions.dedup();

    let describe = |&id: &usize| {
        let pair = delivery.pairs.iter().find(|pair| pair.validator == id);
        let lengths = pair.and_then(|pair| phases.split(block, pair));
        Some(Validator {
            id,
            lane: lanes.lane_of(swell_protocol::PeerId(id as u32))?,
            region: regions.iter().position(|&region| region == plan.validators[id].region)?,
            mbps: (facts.lives[id].link(start_s, start_s).down_bps as f64 / 1e5).round() / 10.0,
            absence: match pair {
                Some(_) => None,
                None if id == planned.proposer => Some("the proposer"),
                None if !facts.honest[id] => Some("a liar"),
                None if facts.lives[id].live(start_s, start_s + LIVE_AFTER_S) => Some("not timed"),
                None => Some("offline"),
            },
            receiving: lengths.map(|[first_s, rest_s, ..]| [ms(first_s), ms(first_s + rest_s)]),
            done: pair.map(|pair| pair.latency_s).filter(|s| s.is_finite()).map(ms),
            late: pair.is_some_and(|pair| pair.is_late()),
        })
    };
    let end = ms(horizon_s(facts, summary));
    Replay {
        validators: members.iter().filter_map(describe).collect(),
        regions: regions.iter().map(|&region| plan.network.regions[region].as_str()).collect(),
        lanes: lanes.count(),
        proposer: planned.proposer,
        packets: packets(facts, block, end),
        floor: ms(delivery.floor_s()),
        deadline: ms(plan.expect.deadline_s_in(planned.slot - plan.first_slot)),
        end,
    }
}

fn packets(facts: &Facts, shown: usize, end: u32) -> [Vec<[u32; 4]>; 3] {
    let mut hops: [Vec<_>; 3] = Default::default();
    for record in &facts.history.records {
        let Event::Arrivals { block, seeds, copies, relays } = &record.event else { continue };
        for (hop, arrivals) in hops.iter_mut().zip([seeds, copies, relays]) {
            for &(from, at) in arrivals.iter().filter(|&&(_, at)| *block == shown && at <= end) {
                let delay = ms(facts.plan.delay(from, record.node).as_secs_f64());
                hop.push([from as u32, record.node as u32, at, delay]);
            }
        }
    }
    hops.map(|hop| hop.iter().copied().step_by(hop.len().div_ceil(MAX_PACKETS).max(1)).collect())
}

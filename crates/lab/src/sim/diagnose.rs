//! What is printed as each block's window closes: one line, or an account of where its time and
//! bytes went. The checker has the last word; this is for someone who is tuning.

use std::time::Duration;

use super::machine::Totals;
use super::world::Window;
use crate::history::{Answer, Digest, Event, Record, TRAFFIC_WINDOW_S};
use crate::plan::Direction;

/// How many of the slowest receivers are listed.
const SLOWEST: usize = 8;
/// How many of the busiest uplinks are.
const BUSIEST: usize = 4;
/// A validator counts if it has been live since this long before the publish.
const STEADY: Duration = Duration::from_secs(6);

/// One receiver's times, in seconds from the start of the publish.
struct Pair {
    validator: usize,
    first_chunk_s: f64,
    k_chunks_s: f64,
    delivered_s: f64,
}

pub(super) fn print(window: &Window) {
    let block = &window.stage.plan.blocks[window.block];
    let mut pairs = pairs(window);
    pairs.sort_by(|a, b| a.delivered_s.total_cmp(&b.delivered_s));
    let delivered = quantiles(pairs.iter().map(|pair| pair.delivered_s));
    let egress = proposer_upload(window);
    let plan = &window.stage.plan;
    let deadline_s = plan.expect.deadline_s_in(block.slot - plan.first_slot);
    eprintln!(
        "block {:>2}  from {}  {delivered}  late {}/{}  upload {egress:.2} B",
        window.block,
        describe(window, block.proposer),
        pairs.iter().filter(|pair| pair.delivered_s > deadline_s).count(),
        pairs.len(),
    );
    if window.stage.is_diagnosed {
        if has_items_ahead(window) {
            eprintln!("  bytes below include the items of the slots on either side");
        }
        print_times(window, &pairs);
        print_counters(window, &pairs);
    }
}

/// What the proposer sent, as a multiple of the block. If other blocks share the window, only its
/// own count can tell them apart.
fn proposer_upload(window: &Window) -> f64 {
    let block = &window.stage.plan.blocks[window.block];
    let last = window.machines[block.proposer].client.records.last();
    match last.map(|record| &record.event) {
        Some(&Event::ProposerBytes { root_bytes, .. })
            if published_bytes(window) > block.size_bytes || has_items_ahead(window) =>
        {
            root_bytes as f64 / block.size_bytes.max(1) as f64
        }
        _ => traffic(window, block.proposer).0,
    }
}

fn has_items_ahead(window: &Window) -> bool {
    window.stage.plan.blocks.iter().any(|block| block.goes_ahead())
}

fn print_times(window: &Window, pairs: &[Pair]) {
    let block = &window.stage.plan.blocks[window.block];
    eprintln!("  first chunk  {}", quantiles(pairs.iter().map(|pair| pair.first_chunk_s)));
    eprintln!("  k-th chunk   {}", quantiles(pairs.iter().map(|pair| pair.k_chunks_s)));
    for record in &window.machines[block.proposer].client.records {
        if let Event::PubDone { block: index, error } = &record.event
            && *index == window.block
        {
            let after_s = record.t_s - block.at.as_secs_f64();
            eprintln!("  {} after {after_s:.3} s", error.as_deref().unwrap_or("dispersed"));
        }
    }
    for &Pair { validator, first_chunk_s, k_chunks_s, delivered_s } in
        pairs.iter().rev().take(SLOWEST)
    {
        let (egress, ingress) = traffic(window, validator);
        let epoch = window.stage.chain.epoch(block.slot);
        let lane = epoch.lanes().lane_of(swell_protocol::PeerId(validator as u32));
        let incidents = listed(&counted(window, [validator]), "incidents", |n| n.to_string());
        eprintln!(
            "  slow {} lane {:>2}  first {first_chunk_s:.3}  k-th {k_chunks_s:.3}  held \
             {delivered_s:.3}  in {ingress:.2} B  out {egress:.2} B  {incidents}",
            describe(window, validator),
            lane.unwrap_or_default(),
        );
    }
}

fn print_counters(window: &Window, pairs: &[Pair]) {
    let plan = &window.stage.plan;
    let block = &plan.blocks[window.block];
    let receivers = || pairs.iter().map(|pair| pair.validator);
    let published = published_bytes(window);
    let share = |whole: usize| move |bytes| format!("{:.3}", bytes as f64 / whole.max(1) as f64);
    let (all, own) = (counted(window, receivers()), counted(window, [block.proposer]));
    let believed = |validator: usize| {
        let status = window.machines[validator].process.as_ref()?.engine.swarm().status();
        let link = window.stage.conditions[validator].link;
        Some([status.up_mbps / link.up_bps as f64, status.down_mbps / link.down_bps as f64])
    };
    let beliefs: Vec<_> = receivers().filter_map(believed).collect();
    for (way, name) in ["up", "down"].into_iter().enumerate() {
        let ratios = beliefs.iter().map(|belief| 1e-6 / belief[way]);
        let least = ratios.clone().fold(f64::INFINITY, f64::min);
        let own = believed(block.proposer).map_or(f64::NAN, |belief| 1e-6 / belief[way]);
        eprintln!(
            "  true/believed {name:<4} least {least:.3}  {}  proposer {own:.3}",
            quantiles(ratios)
        );
        let ratio = |validator| Some((validator, 1e-6 / believed(validator)?[way]));
        let misjudged = receivers().filter_map(ratio).filter(|(_, r)| !(0.67..1.15).contains(r));
        for (validator, ratio) in misjudged.take(SLOWEST) {
            let queue = [plan.queues(validator).up, plan.queues(validator).down][way];
            eprintln!("    misjudged {} {ratio:.2}  {queue:?}", describe(window, validator));
        }
    }
    eprintln!("  proposer sent (B)  {}", listed(&own, "sent", share(block.size_bytes)));
    eprintln!("  proposer saw       {}", listed(&own, "incidents", |n| n.to_string()));
    eprintln!("  mean sent (B)      {}", listed(&all, "sent", share(pairs.len() * published)));
    eprintln!("  mean received (B)  {}", listed(&all, "received", share(pairs.len() * published)));
    for family in ["dropped", "offences", "incidents"] {
        eprintln!("  {family:<18} {}", listed(&all, family, |n| n.to_string()));
    }
    let busy_s = |v: usize| {
        traffic(window, v).0 * published as f64 * 8.0 / plan.validators[v].link.up_bps as f64
    };
    eprintln!("  uplink busy (s)    {}", quantiles(receivers().map(busy_s)));
    let mut busiest = Vec::from_iter(receivers());
    busiest.sort_by(|&a, &b| busy_s(b).total_cmp(&busy_s(a)));
    for &validator in busiest.iter().take(BUSIEST) {
        let sent = listed(&counted(window, [validator]), "sent", share(published));
        eprintln!("    busy {} {:.3}  {sent}", describe(window, validator), busy_s(validator));
    }
    let processes = receivers().filter_map(|v| window.machines[v].process.as_ref());
    let connections = processes.map(|process| process.transport.connections() as f64);
    eprintln!("  connections        {}", quantiles(connections));
    for (way, name) in ["up", "down"].into_iter().enumerate() {
        let share = |validator: usize| {
            let bytes = window.machines[validator].wire.traffic.bulk_bytes[way]
                - window.before[validator].traffic.bulk_bytes[way];
            let link = window.stage.conditions[validator].link;
            bytes as f64 * 8.0 / TRAFFIC_WINDOW_S / [link.up_bps, link.down_bps][way] as f64
        };
        let without = [Direction::Inbound, Direction::Outbound][way];
        let has_bulk = |&v: &usize| plan.validators[v].bulk.is_some_and(|bulk| bulk != without);
        let shares: Vec<_> = (0..plan.validators.len()).filter(has_bulk).map(share).collect();
        if let Some(least) = shares.iter().copied().reduce(f64::min) {
            eprintln!(
                "  TCP's share {name:<6} least {least:.3}  {}",
                quantiles(shares.into_iter())
            );
        }
    }
    let (mut datagrams, mut up, mut down) = (0, 0, 0);
    for (machine, before) in window.machines.iter().zip(window.before) {
        datagrams += machine.wire.traffic.datagrams - before.traffic.datagrams;
        up += machine.wire.traffic.uplink_overflows - before.traffic.uplink_overflows;
        down += machine.wire.traffic.downlink_overflows - before.traffic.downlink_overflows;
    }
    eprintln!("  datagrams          {datagrams}; full queues dropped {up} up and {down} down\n");
}

fn pairs(window: &Window) -> Vec<Pair> {
    let plan = &window.stage.plan;
    let (block, honest) = (&plan.blocks[window.block], plan.honest());
    let start_s = block.at.as_secs_f64();
    let is_steady = |since| since <= block.at.saturating_sub(STEADY);
    let counts = |&v: &usize| {
        v != block.proposer
            && plan.is_member(v, block.slot)
            && honest[v]
            && window.live_since[v].is_some_and(is_steady)
    };
    let pair = |validator: usize| {
        let wanted =
            window.roots.get(block.variant_for(validator) as usize).copied().map(Digest::from);
        let never = f64::INFINITY;
        let mut pair =
            Pair { validator, first_chunk_s: never, k_chunks_s: never, delivered_s: never };
        let since = |t_s: Option<f64>| t_s.map_or(never, |t_s| t_s - start_s);
        let records = &window.machines[validator].client.records;
        for Record { t_s, event, .. } in &records[records.partition_point(|it| it.t_s < start_s)..]
        {
            if pair.delivered_s < never && pair.k_chunks_s < never {
                break;
            }
            match *event {
                Event::GetEnd { root, answer } if Some(root) == wanted && *t_s >= start_s => {
                    pair.delivered_s =
                        since((answer != Answer::Missing).then_some(*t_s)).min(pair.delivered_s);
                }
                Event::Timing { root, first_chunk_s, k_chunks_s, .. } if Some(root) == wanted => {
                    (pair.first_chunk_s, pair.k_chunks_s) =
                        (since(first_chunk_s), since(k_chunks_s));
                }
                _ => {}
            }
        }
        pair
    };
    (0..plan.validators.len()).filter(counts).map(pair).collect()
}

/// The size of all blocks that begin in the window. It holds several when slots are short.
fn published_bytes(window: &Window) -> usize {
    let blocks = &window.stage.plan.blocks[window.block..];
    let end = blocks[0].at + Duration::from_secs_f64(TRAFFIC_WINDOW_S);
    let within = blocks.iter().take_while(|block| block.at < end);
    within.map(|block| block.size_bytes).sum::<usize>().max(1)
}

/// A validator's egress and ingress in the window, as multiples of the blocks in it.
fn traffic(window: &Window, validator: usize) -> (f64, f64) {
    let size = published_bytes(window) as f64;
    let (now, before) = (window.machines[validator].wire.traffic, window.before[validator].traffic);
    let egress = (now.egress_bytes - before.egress_bytes) as f64;
    (egress / size, (now.ingress_bytes - before.ingress_bytes) as f64 / size)
}

/// What these validators counted in the window.
fn counted(window: &Window, validators: impl IntoIterator<Item = usize>) -> Totals {
    let mut sum = Totals::new();
    for validator in validators {
        for (key, count) in window.machines[validator].totals() {
            let before = window.before[validator].totals.get(&key).unwrap_or(&0);
            *sum.entry(key).or_default() += count - before;
        }
    }
    sum
}

fn listed(totals: &Totals, family: &str, show: impl Fn(u64) -> String) -> String {
    let counts = totals.iter().filter(|&(key, &count)| key.0 == family && count > 0);
    counts.map(|(key, &count)| format!("{} {}", key.1, show(count))).collect::<Vec<_>>().join(", ")
}

fn describe(window: &Window, index: usize) -> String {
    let validator = &window.stage.plan.validators[index];
    let link = window.stage.conditions[index].link;
    let (up, down) = (link.up_bps as f64 / 1e6, link.down_bps as f64 / 1e6);
    let region = &window.stage.plan.network.regions[validator.region];
    format!("{index:>4} {up:>5.1}/{down:>5.1} Mbps {region:<10}")
}

fn quantiles(values: impl Iterator<Item = f64>) -> String {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    let rank = |share: f64| {
        let rank = (share * values.len() as f64).ceil() as usize;
        values.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
    };
    format!("p50 {:.3}  p99 {:.3}  max {:.3}", rank(0.5), rank(0.99), rank(1.0))
}

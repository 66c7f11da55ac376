//! Charts of when blocks arrived: over the whole run, for one block, and beside the faults.

use std::collections::{BTreeMap, BTreeSet};

use maud::{Markup, html};
use plotters::prelude::*;

use super::chart::{
    self, ALARM, AMBER, Axis, COLUMN_PX, Canvas, Error, MIST, PAGE_PX, PLUM, SEA, SKY, SLATE, TEAL,
};
use super::costs::{PHASES, Phases, UNSPLIT};
use super::{card, wide_card};
use crate::facts::Facts;
use crate::history::Event;
use crate::plan::{Action, Conduct, DiskFault, DiskState};
use crate::summary::{Band, Sorted, Summary, pairs};

/// More points or rows than these would not be told apart, and only make the page larger.
const CURVE_POINTS: usize = 400;
const SPREAD_ROWS: usize = 130;
/// The deadline that is drawn even if the scenario allows more.
const PROMISED_S: f64 = 2.0;
/// Room for the names of faults, left of the timeline.
const TIMELINE_LABELS_PX: u32 = 120;

/// The end of a time axis: past the deadline, and past all but the far tail.
pub(super) fn horizon_s(facts: &Facts, summary: &Summary) -> f64 {
    let usual_s = facts.plan.expect.deadline_s.max(summary.floor_s.unwrap_or(0.0));
    let delivered = pairs(facts).map(|(_, pair)| pair.latency_s).filter(|s| s.is_finite());
    1.08 * delivered.fold(usual_s, f64::max).min(2.5 * usual_s)
}

/// Marks the floor and the deadline on a chart whose x is time, and returns their legend.
fn limits(
    canvas: &mut Canvas,
    facts: &Facts,
    floor_s: Option<f64>,
) -> Result<Vec<(String, RGBColor)>, Error> {
    let (bottom, top) = (canvas.y_range().start, canvas.y_range().end);
    let limits =
        [("floor", floor_s, SLATE), ("deadline", Some(facts.plan.expect.deadline_s), ALARM)];
    let promised = (facts.plan.expect.deadline_s > PROMISED_S).then_some(PROMISED_S);
    let mut legend = Vec::new();
    for (name, at_s, colour) in limits.into_iter().chain([("usual deadline", promised, PLUM)]) {
        let Some(at_s) = at_s else { continue };
        chart::dashed(canvas, [(at_s, bottom), (at_s, top)], colour)?;
        legend.push((format!("{name}, {at_s:.2} s"), colour));
    }
    Ok(legend)
}

pub(super) fn curve(facts: &Facts, summary: &Summary) -> Result<Markup, Error> {
    let horizon_s = horizon_s(facts, summary);
    let points = |band: Option<&Band>| {
        let within = |mbps| band.is_none_or(|band| (band.from_mbps..=band.to_mbps).contains(&mbps));
        let chosen = pairs(facts).filter(|(_, pair)| within(pair.link.down_bps as f64 / 1e6));
        let Sorted(latencies) = chosen.map(|(_, pair)| pair.latency_s).collect();
        let at = move |step: usize| {
            let t_s = horizon_s * step as f64 / CURVE_POINTS as f64;
            let delivered = latencies.partition_point(|&latency_s| latency_s <= t_s);
            (t_s, 100.0 * delivered as f64 / latencies.len().max(1) as f64)
        };
        (0..=CURVE_POINTS).map(at)
    };
    let mut legend = vec![("all pairs".to_owned(), SEA)];
    let x = Axis::new("seconds from the start of the publish", 0.0..horizon_s);
    let svg = chart::draw((COLUMN_PX, 330), x, Axis::new("% delivered", 0.0..100.0), |canvas| {
        canvas.draw_series(AreaSeries::new(points(None), 0.0, SEA.mix(0.08)))?;
        if let [slowest, .., fastest] = &summary.by_receiver_link[..] {
            for (band, colour) in [(slowest, AMBER), (fastest, TEAL)] {
                canvas.draw_series(LineSeries::new(points(Some(band)), colour.stroke_width(1)))?;
                legend.push((format!("at {}", band.label()), colour));
            }
        }
        canvas.draw_series(LineSeries::new(points(None), SEA.stroke_width(2)))?;
        legend.extend(limits(canvas, facts, summary.floor_s)?);
        Ok(())
    })?;
    let note = "The share of (validator, block) pairs whose client holds the verified bytes.";
    let why = html! { @if let Some(why) = summary.below_floor() { p.aside { "The floor is " (why) "." } } };
    Ok(card("Delivery", note, html! { (svg) (chart::legend(legend)) (why) }))
}

pub(super) fn spread(facts: &Facts, summary: &Summary) -> Result<Markup, Error> {
    let title = "How one block spread";
    let Some(block) = summary.worst_block else {
        return Ok(card(title, "No block was timed.", html! {}));
    };
    let delivery = &facts.deliveries[block];
    let mut order: Vec<_> = delivery.pairs.iter().collect();
    order.sort_by(|a, b| a.latency_s.total_cmp(&b.latency_s));
    let (count, rows) = (order.len(), order.len().min(SPREAD_ROWS));
    let (phases, horizon_s) = (Phases::of(facts), horizon_s(facts, summary));

    let mut legend = Vec::new();
    let mut used = Vec::new();
    let x = Axis::new("seconds from the start of the publish", 0.0..horizon_s);
    let y = Axis::new("validators, in order of finishing", 0.0..count as f64);
    let svg = chart::draw((COLUMN_PX, 330), x, y, |canvas| {
        let height = count as f64 / rows as f64;
        for row in 0..rows {
            let pair = order[(row + 1) * count / rows - 1];
            let parts = match phases.split(block, pair) {
                Some(lengths) => lengths.into_iter().zip(PHASES).collect(),
                None if pair.latency_s.is_finite() => vec![(pair.latency_s, UNSPLIT)],
                None => vec![(horizon_s, ("never delivered", ALARM))],
            };
            used.extend(parts.iter().map(|&(_, kind)| kind));
            let across = row as f64 * height..(row + 1) as f64 * height;
            chart::bar(canvas, across, parts.into_iter().map(|(s, (_, colour))| (s, colour)))?;
        }
        let mut seen = BTreeSet::new();
        used.retain(|&(name, _)| seen.insert(name));
        legend.extend(used.iter().map(|&(name, colour)| (name.to_owned(), colour)));
        legend.extend(limits(canvas, facts, Some(delivery.floor_s()))?);
        Ok(())
    })?;
    let proposer = &facts.plan.validators[facts.plan.blocks[block].proposer];
    let note = format!(
        "Block {block}, the slowest at p99, from a proposer at {:.1} Mbps in {}.",
        proposer.link.up_bps as f64 / 1e6,
        facts.plan.network.regions[proposer.region],
    );
    Ok(card(title, &note, html! { (svg) (chart::legend(legend)) }))
}

pub(super) fn timeline(facts: &Facts, summary: &Summary) -> Result<Markup, Error> {
    let first_block_s = facts.plan.slot_start(facts.plan.first_slot).as_secs_f64();
    let faults = faults(facts);
    let first_s =
        faults.values().flat_map(BTreeMap::keys).min().map(|&tenths| tenths as f64 / 10.0);
    let from_s = first_s.unwrap_or(first_block_s).min(first_block_s) - facts.plan.node.slot_s / 2.0;
    let to_s = facts.end_s.max(first_block_s) + 1.0;
    let x = |title| Axis::new(title, from_s..to_s);
    let x_title = "seconds from the start of the run";

    let top_s = horizon_s(facts, summary);
    let half_s = (facts.plan.node.slot_s / 4.0).min((to_s - from_s) / 80.0);
    let y = Axis::new("seconds to deliver", 0.0..top_s).with_room(TIMELINE_LABELS_PX);
    let x_above = x(if faults.is_empty() { x_title } else { "" });
    let blocks = chart::draw((PAGE_PX, 230), x_above, y, |canvas| {
        for (block, publish) in summary.per_block.iter().zip(&facts.publishes) {
            let t_s = publish.start_s;
            let (left, right) = (t_s - half_s, t_s + half_s);
            let column = |height_s: f64, colour: RGBColor| {
                Rectangle::new([(left, 0.0), (right, height_s.min(top_s))], colour.filled())
            };
            let (Some(p50_s), Some(p99_s), Some(floor_s)) =
                (block.p50_s, block.p99_s, block.floor_s)
            else {
                canvas.draw_series([column(top_s / 20.0, MIST)])?;
                continue;
            };
            let tail = if p99_s.is_finite() { SKY } else { ALARM };
            canvas.draw_series([column(p99_s, tail), column(p50_s, SEA)])?;
            let floor = [(left, floor_s), (right, floor_s)];
            canvas.draw_series(LineSeries::new(floor, AMBER.stroke_width(2)))?;
        }
        let deadline_s = facts.plan.expect.deadline_s;
        chart::dashed(canvas, [(from_s, deadline_s), (to_s, deadline_s)], ALARM)
    })?;

    let names: Vec<_> = faults.keys().collect();
    let name = |tick: &f64| chart::row_name(&names, *tick);
    let y = Axis::rows(names.len(), &name, TIMELINE_LABELS_PX);
    let marks =
        chart::draw((PAGE_PX, 48 + 24 * names.len().max(1) as u32), x(x_title), y, |canvas| {
            for (row, moments) in faults.values().enumerate() {
                canvas.draw_series(moments.iter().map(|(&tenths, &count)| {
                    let radius =
                        3.0 + 8.0 * (count as f64 / facts.lives.len() as f64).min(1.0).sqrt();
                    let at = (tenths as f64 / 10.0, -(row as f64));
                    Circle::new(at, radius, PLUM.mix(0.75).filled())
                }))?;
            }
            Ok(())
        })?;

    let mut legend = vec![
        ("median", SEA),
        ("p99", SKY),
        ("floor", AMBER),
        ("deadline, or a p99 of never", ALARM),
    ];
    if summary.per_block.iter().any(|block| block.p99_s.is_none()) {
        legend.push(("excused or dishonest block", MIST));
    }
    if !faults.is_empty() {
        legend.push(("what the harness did, larger for more validators", PLUM));
    }
    let charts = html! { (blocks) @if !faults.is_empty() { (marks) } (chart::legend(legend)) };
    Ok(wide_card("Blocks and faults", &background(facts), charts))
}

/// The faults that last for the whole run.
fn background(facts: &Facts) -> String {
    let liars = facts.plan.validators.iter().filter(|v| v.adversary.is_some()).count();
    let loss = match (facts.plan.network.loss.rate * 1e4).round() / 100.0 {
        0.0 => "only full queues lose packets".to_owned(),
        percent => format!("{percent}% of packets are lost at random"),
    };
    match liars {
        0 => format!("Throughout, {loss}."),
        _ => format!("Throughout, {loss}, and {liars} of the validators lie as relays."),
    }
}

/// For each kind of fault, how many validators it struck in each tenth of a second.
fn faults(facts: &Facts) -> BTreeMap<&'static str, BTreeMap<i64, usize>> {
    let mut faults: BTreeMap<_, BTreeMap<_, _>> = BTreeMap::new();
    for record in &facts.history.records {
        let name = match record.event {
            Event::Applied { action } => fault_name(action),
            Event::Crashed { .. } => Some("crash"),
            Event::PubStart { block } => match facts.plan.blocks[block].conduct {
                Conduct::Inconsistent(_) => Some("bad encoding"),
                Conduct::Equivocate(_) => Some("equivocation"),
                _ => None,
            },
            _ => None,
        };
        if let Some(name) = name {
            *faults.entry(name).or_default().entry((record.t_s * 10.0) as i64).or_default() += 1;
        }
    }
    faults
}

fn fault_name(action: Action) -> Option<&'static str> {
    Some(match action {
        Action::Stop => "stop",
        Action::Kill => "kill",
        Action::PowerLoss => "power loss",
        Action::Restart(DiskState::Kept) => "restart",
        Action::Restart(DiskState::Emptied) => "restart, empty",
        Action::Restart(DiskState::RolledBack) => "restart, old disk",
        Action::Restart(DiskState::BitFlipped) => "restart, bit flips",
        Action::Pause => "pause",
        Action::Resume => "resume",
        Action::BlackHole => "black hole",
        Action::Partition { .. } => "partition",
        Action::Heal => "heal",
        Action::SetLink(_) | Action::ScaleLink { .. } => "link speed",
        Action::SetSentLoss(_) => "loss",
        Action::SetCores(_) => "cores",
        Action::Falsify { .. } => "false estimate",
        Action::SetClockSkew { .. } => "clock skew",
        Action::SetDiskFault(Some(DiskFault::Slow(_))) => "slow disk",
        Action::SetDiskFault(Some(DiskFault::Full)) => "full disk",
        Action::SetDiskFault(Some(DiskFault::FailedSync)) => "failed sync",
        Action::SetDiskFault(None) => "mend disk",
        Action::AnnounceEpoch => "new set announced",
        Action::Fetch { .. } => "fetch old block",
        Action::FetchAbsent { .. } => "fetch absent roots",
        Action::GiveUp => "client gives up",
        Action::Publish { .. } => "extra publish",
        Action::Supply { .. } => "supply",
        Action::FetchSupply { .. } => "fetch supplied block",
        Action::AskOnce => "ask for every block",
        Action::Drain(true) => "drain",
        Action::Drain(false) => "cancel drain",
        Action::ReplaceDisk(_) => "queue for a new disk",
        Action::Lag => "lag",
        Action::CatchUp => "catch up",
        Action::BeginSlot(_) | Action::SnapshotDisk | Action::Audit { .. } => return None,
    })
}

//! Charts of what delivery cost: each validator's upload, the bytes, and the milliseconds.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use maud::{Markup, html};
use plotters::prelude::*;

use super::card;
use super::chart::{self, ALARM, AMBER, Axis, COLUMN_PX, Error, MIST, SEA, SKY, SLATE, TEAL};
use crate::facts::{Facts, Pair};
use crate::history::{Digest, Event};
use crate::summary::{Sorted, Summary, pairs, uplink_use};

/// The parts of one delivery, in order.
pub(super) const PHASES: [(&str, RGBColor); 4] =
    [("until the first chunk", MIST), ("receiving", SKY), ("rebuilding", SEA), ("hand-over", TEAL)];
/// A delivery whose parts were not recorded.
pub(super) const UNSPLIT: (&str, RGBColor) = ("until delivered", SKY);
/// Points closer than this share of an axis are drawn as one.
const SCATTER_CELLS: f64 = 250.0;

/// When each node had its first chunk of a root, its k-th, and the verdict.
pub(super) struct Phases<'a> {
    facts: &'a Facts<'a>,
    marks: HashMap<(Digest, usize), [f64; 3]>,
}

impl<'a> Phases<'a> {
    pub fn of(facts: &'a Facts<'a>) -> Self {
        let mut marks = HashMap::new();
        for record in &facts.history.records {
            if let Event::Timing { root, first_chunk_s, k_chunks_s, rebuilt_s } = record.event
                && let (Some(first_s), Some(k_s), Some(rebuilt_s)) =
                    (first_chunk_s, k_chunks_s, rebuilt_s)
            {
                marks.entry((root, record.node)).or_insert([first_s, k_s, rebuilt_s]);
            }
        }
        Self { facts, marks }
    }

    /// The length of each of [`PHASES`]. They add up to the pair's latency.
    pub fn split(&self, block: usize, pair: &Pair) -> Option<[f64; 4]> {
        let publish = &self.facts.publishes[block];
        let marks = self.marks.get(&(publish.root?, pair.validator))?;
        let [first_s, k_s, rebuilt_s] = marks.map(|t_s| t_s - publish.start_s);
        let mut so_far_s = 0.0;
        let lengths = [first_s, k_s, rebuilt_s, pair.latency_s].map(|mark_s| {
            let mark_s = mark_s.clamp(so_far_s, pair.latency_s);
            mark_s - std::mem::replace(&mut so_far_s, mark_s)
        });
        pair.latency_s.is_finite().then_some(lengths)
    }
}

pub(super) fn upload(facts: &Facts) -> Result<Markup, Error> {
    let uses = uplink_use(facts).into_iter().zip(&facts.plan.validators);
    let points: Vec<_> =
        uses.filter_map(|(share, v)| Some((v.link.up_bps as f64 / 1e6, 100.0 * share?))).collect();
    let title = "Upload against capacity";
    let shares: Sorted = points.iter().map(|&(_, percent)| percent).collect();
    let Some((median, most)) = shares.percentile(50).zip(shares.percentile(100)) else {
        return Ok(card(title, "No traffic was recorded.", html! {}));
    };
    let right = 1.05 * points.iter().map(|&(mbps, _)| mbps).fold(0.0, f64::max);
    let top = 1.1 * most.max(2.0 * median);
    let mut cells = BTreeSet::new();
    let cell = |value: f64, whole: f64| (value / whole * SCATTER_CELLS) as u32;
    let distinct =
        points.into_iter().filter(|&(x, y)| cells.insert((cell(x, right), cell(y, top))));
    let (x, y) = (Axis::new("true uplink, Mbps", 0.0..right), Axis::new("% of it used", 0.0..top));
    let svg = chart::draw((COLUMN_PX, 390), x, y, |canvas| {
        canvas.draw_series(distinct.map(|at| Circle::new(at, 3, SEA.mix(0.45).filled())))?;
        chart::dashed(canvas, [(0.0, median), (right, median)], SLATE)?;
        chart::dashed(canvas, [(0.0, 2.0 * median), (right, 2.0 * median)], ALARM)
    })?;
    let legend = chart::legend([("a validator", SEA), ("median", SLATE), ("twice that", ALARM)]);
    let note =
        "Averaged from each publish to the next, or 6 s. A hotspot would stand far above the rest.";
    Ok(card(title, note, html! { (svg) (legend) }))
}

pub(super) fn milliseconds(facts: &Facts) -> Result<Markup, Error> {
    let title = "Where the milliseconds went";
    let phases = Phases::of(facts);
    let mut delivered: Vec<_> = pairs(facts).filter(|(_, p)| p.latency_s.is_finite()).collect();
    delivered.sort_by(|a, b| a.1.latency_s.total_cmp(&b.1.latency_s));
    let count = delivered.len();
    if count == 0 {
        return Ok(card(title, "Nothing was delivered.", html! {}));
    }
    let slices =
        [&delivered[count * 45 / 100..(count * 55).div_ceil(100)], &delivered[count * 99 / 100..]];
    let known =
        |slice: &&[(usize, &Pair)]| slice.iter().any(|&(b, p)| phases.split(b, p).is_some());
    let split = slices.iter().all(known);
    let kinds = if split { &PHASES[..] } else { &[("floor", MIST), ("above the floor", AMBER)] };
    let lengths_s = |&(block, pair): &(usize, &Pair)| match split {
        true => phases.split(block, pair).map(Vec::from),
        false => Some(vec![pair.floor_s, (pair.latency_s - pair.floor_s).max(0.0)]),
    };
    let rows_ms = slices.map(|slice| {
        let pairs: Vec<_> = slice.iter().filter_map(lengths_s).collect();
        let mean_ms = |i: usize| {
            1e3 * pairs.iter().map(|lengths| lengths[i]).sum::<f64>() / pairs.len() as f64
        };
        (0..kinds.len()).map(mean_ms).collect::<Vec<f64>>()
    });

    let longest_ms = rows_ms.iter().map(|row| row.iter().sum()).fold(0.0, f64::max);
    let name = |tick: &f64| chart::row_name(&["median", "slowest 1%"], *tick);
    let (x, y) = (Axis::new("", 0.0..1.03 * longest_ms), Axis::rows(2, &name, 90));
    let svg = chart::draw((COLUMN_PX, 90), x, y, |canvas| {
        rows_ms.iter().enumerate().try_for_each(|(row, lengths_ms)| {
            let parts = lengths_ms.iter().zip(kinds).map(|(&ms, &(_, colour))| (ms, colour));
            chart::bar(canvas, -0.33 - row as f64..0.33 - row as f64, parts)
        })
    })?;
    let legend = kinds.iter().enumerate().map(|(i, &(name, colour))| {
        (format!("{name}: {:.0} and {:.0}", rows_ms[0][i], rows_ms[1][i]), colour)
    });
    let note = "For pairs near the median, and for the slowest that were delivered.";
    Ok(card(title, note, html! { (svg) (chart::legend(legend)) }))
}

pub(super) fn bytes(facts: &Facts, summary: &Summary) -> Result<Markup, Error> {
    let title = "Where the bytes went";
    let mut totals: BTreeMap<&str, f64> = BTreeMap::new();
    for record in
        facts.history.records.iter().filter(|record| facts.honest.get(record.node) == Some(&true))
    {
        if let Event::Purposes { bytes } = &record.event {
            for (purpose, &bytes) in bytes.iter().filter(|&(_, &bytes)| bytes > 0) {
                *totals.entry(purpose).or_default() += bytes as f64;
            }
        }
    }
    let (note, mut parts) = match summary.download_mean {
        _ if !totals.is_empty() => ("Of all that honest nodes sent.", Vec::from_iter(totals)),
        Some(multiple) => (
            "Of what validators downloaded.",
            vec![("the block", multiple.min(1.0)), ("everything else", (multiple - 1.0).max(0.0))],
        ),
        None => return Ok(card(title, "No traffic was recorded.", html! {})),
    };
    parts.sort_by(|a, b| b.1.total_cmp(&a.1));
    let total = parts.iter().map(|&(_, bytes)| bytes).sum::<f64>().max(f64::MIN_POSITIVE);
    let names: Vec<_> = parts.iter().map(|(name, _)| name.replace('_', " ")).collect();
    let name = |tick: &f64| chart::row_name(&names, *tick);
    let (x, y) = (Axis::new("", 0.0..112.0), Axis::rows(names.len(), &name, 110));
    let svg = chart::draw((COLUMN_PX, 30 + 22 * names.len() as u32), x, y, |canvas| {
        parts.iter().enumerate().try_for_each(|(row, &(_, bytes))| {
            let (percent, y) = (100.0 * bytes / total, -(row as f64));
            chart::bar(canvas, y - 0.33..y + 0.33, [(percent, SEA)])?;
            chart::label(canvas, (percent, y), format!("{percent:.1}%"))
        })
    })?;
    Ok(card(title, note, svg))
}

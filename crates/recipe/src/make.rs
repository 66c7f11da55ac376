//! A proposer's side: making a recipe, and judging whether it is faster than the plain block.
//!
//! Everything is priced in bytes on the slowest link, processor time included. Bytes between items
//! go into the recipe, because a hole costs the whole of every strip that it touches. But a node with
//! an empty cache gets the recipe and then most of the block, so if that would take too long, the
//! longer gaps are left as holes. Items that went ahead are never sent again for its sake.

use std::borrow::Cow;
use std::cmp::Reverse;

use bytes::Bytes;
use rayon::prelude::*;
use swell_codec::{Buffer, Layout};

use crate::column::{put_sampled_column, ratio};
use crate::finder::{Finder, Found, Place};
use crate::framing::Framing;
use crate::plan::{Plan, Reference, Step};
use crate::recipe::{ID_BYTES, ShortIds, write_head};
use crate::{BatchId, Salt};

/// What a byte of a recipe, and one of a block's chunks, takes on the wire with all its overhead.
const RECIPE_COST: f64 = 1.2;
const CHUNK_COST: f64 = 1.15;

/// Nanoseconds that a recipe adds on two cores, at both ends together: for each byte of the block, to
/// assemble it; of the recipe, to code it; and of the literals, to pack and unpack them.
const ASSEMBLING_NS: f64 = 0.3;
const CODING_NS: f64 = 1.7;
const PACKING_NS: f64 = 1.5;

/// These prices are rough, so a recipe must promise to save this share of the time, and this much.
/// A small block's time is mostly its path's, and then less is saved than the bytes suggest.
const MIN_GAIN: f64 = 0.03;
const MIN_GAIN_S: f64 = 0.01;
/// A chain that names its items wants their bytes saved, so they are priced at 100 Mbps at most.
const KNOWN_LINK_BYTES_PER_S: f64 = 12.5e6;

/// A node with an empty cache may take this many times as long as with the plain block. For 16 MB at
/// 100 Mbps that is 0.1 s more, and it may lose a round trip before more comes.
const MAX_EMPTY_CACHE_COST: f64 = 1.07;

/// Holes may make a recipe dearer by this share of the bytes that went ahead. Those have been taken
/// from the proposer's cap, which has little more to spare.
const MAX_HOLES_COST: f64 = 0.1;

/// The longest literals to try, after trying no limit.
const LONGEST_LITERALS: [usize; 4] = [4096, 1024, 256, 64];

/// Parity is predicted for the unluckiest of so many made-up receivers. Real items vary so much in
/// length that a few trials would miss the large ones. Too much parity only keeps links busy
/// afterwards, and too little costs round trips.
const TRIALS: usize = 256;
/// Holes are counted exactly for so many of them: those that lack the most bytes.
const EXACT_TRIALS: usize = 3;
/// They lack this many times the usual share, which is only an estimate.
const MISS_MARGIN: f64 = 1.05;

/// The framing is chosen by so many items.
const FRAMING_SAMPLES: usize = 256;

/// What a proposer knows beyond its cache.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Options {
    /// Fresh random bytes.
    pub salt: Salt,
    /// The rate of the slowest links that the block must cross. The faster they are, the less
    /// processor time a byte is worth.
    pub link_bytes_per_s: f64,
    /// The share of the known items that a receiver lacks. If it is not given, it is the share that
    /// this node has lately lacked of others' recipes.
    pub miss_rate: Option<f64>,
    /// Whether the bytes between items may be compressed.
    pub compress: bool,
}

impl Options {
    /// For links of 100 Mbps.
    pub fn new(salt: Salt) -> Self {
        Self { salt, link_bytes_per_s: 12.5e6, miss_rate: None, compress: true }
    }
}

/// What a proposer should do with a block.
#[derive(Clone, Debug)]
pub struct Outcome {
    /// What to send before the block's parity. With none, the block is faster sent plainly.
    pub recipe: Option<Made>,
    /// The bytes of the items that went ahead for this slot, and are not in the block.
    pub unused_bytes: u64,
}

/// A recipe that is ready to send.
#[derive(Clone, Debug)]
pub struct Made {
    /// What [`Recipe::parse`](crate::Recipe::parse) reads. It is shorter than the block.
    pub bytes: Bytes,
    /// How many of the block's parity chunks are enough for nearly all receivers.
    pub parity: u32,
    /// The bytes of the block that it takes from known items.
    pub known_bytes: u64,
    /// Those that it takes from items that went ahead.
    pub ahead_bytes: u64,
}

/// One span's literals, and the share of them that packing is expected to leave.
struct Literals<'a> {
    bytes: Cow<'a, [u8]>,
    ratio: f64,
}

pub(crate) struct Maker<'a> {
    pub finder: Finder<'a>,
    pub batches: &'a [(BatchId, u32)],
    pub options: &'a Options,
    pub miss_rate: f64,
}

impl Maker<'_> {
    pub fn make(&self, block: &[u8]) -> Outcome {
        let layout = Layout::of(block.len() as u64).ok();
        let (ahead, has_skipped) =
            layout.map(|_| self.finder.find_ahead(block)).unwrap_or_default();
        let mut is_used = vec![false; self.finder.sent];
        for (_, place) in &ahead {
            if let Place::Ahead(place) = place {
                is_used[*place] = true;
            }
        }
        let lost = (0..is_used.len()).filter(|&place| !is_used[place]);
        let lost_bytes: usize = lost.map(|place| self.finder.ahead.at(place).bytes().len()).sum();
        // Unused items raise the proposer's cap. If the finder has skipped, they may be in the gaps.
        let gap_bytes = block.len() - ahead.iter().map(|(item, _)| item.len()).sum::<usize>();
        let found = layout.map(|_| self.finder.add_known(block, ahead)).unwrap_or_default();
        Outcome {
            recipe: layout.and_then(|layout| self.recipe(block, self.plan(layout, block, &found))),
            unused_bytes: lost_bytes.saturating_sub(if has_skipped { gap_bytes } else { 0 }) as u64,
        }
    }

    fn plan(&self, layout: Layout, block: &[u8], found: &[Found]) -> Plan {
        // The length of the prefix that this framing would explain, if it is there.
        let prefix_bytes = |framing: Framing, number: usize| {
            let (item, _) = &found[number];
            let gap_start = number.checked_sub(1).map_or(0, |before| found[before].0.end);
            let prefix = framing.prefix(item.len() as u32);
            if block[gap_start..item.start].ends_with(&prefix) { prefix.len() } else { 0 }
        };
        let samples = (0..found.len()).step_by(found.len().div_ceil(FRAMING_SAMPLES).max(1));
        let explained = |&framing: &Framing| -> usize {
            samples.clone().map(|number| prefix_bytes(framing, number)).sum()
        };
        let framing = Framing::ALL.into_iter().max_by_key(explained).expect("there are framings");

        let ids = ShortIds::new(&self.options.salt);
        let step = |(number, (item, place)): (usize, &Found)| Step {
            gap_end: (item.start - prefix_bytes(framing, number)) as u32,
            start: item.start as u32,
            end: item.end as u32,
            reference: match *place {
                Place::Ahead(place) => Reference::Ahead(place as u32),
                Place::Known(place) => {
                    Reference::Known(ids.of(self.finder.known.at(place).digest()))
                }
            },
        };
        let steps = found.par_iter().enumerate().with_min_len(4096).map(step).collect();
        Plan { layout, framing, longest_literal: block.len(), steps }
    }

    fn recipe(&self, block: &[u8], mut plan: Plan) -> Option<Made> {
        let bytes_of = |is_ahead: bool| -> u64 {
            let steps = plan.steps.iter();
            let steps =
                steps.filter(|step| matches!(step.reference, Reference::Ahead(_)) == is_ahead);
            steps.map(|step| step.item().len() as u64).sum()
        };
        let (known_bytes, ahead_bytes) = (bytes_of(false), bytes_of(true));
        let batches = if ahead_bytes > 0 { self.batches } else { &[] };
        let layout = plan.layout;
        let chunks_cost =
            |chunks: u32| CHUNK_COST * f64::from(chunks) * layout.chunk_bytes() as f64;
        let most = if known_bytes > 0 { KNOWN_LINK_BYTES_PER_S } else { f64::INFINITY };
        let (plain, rate) = (chunks_cost(layout.k()), self.options.link_bytes_per_s.min(most));
        let mut limits =
            Vec::from_iter(LONGEST_LITERALS.into_iter().filter(|&it| it < block.len()));
        limits.reverse();
        // The last plan that the cap affords, and what the first one costs.
        let mut affordable: Option<(usize, f64)> = None;
        loop {
            let ((head, [parity, empty_cache_parity]), literals) = rayon::join(
                || (write_head(&self.options.salt, batches, &plan), self.needs(&plan)),
                || gather_literals(block, &plan, self.options.compress),
            );
            let compressed = literals.iter().filter(|span| span.ratio < 1.0);
            let packing_ns =
                PACKING_NS * compressed.map(|span| span.bytes.len() as f64).sum::<f64>();
            let pays = |recipe_bytes: f64| {
                // With no parity beside it, a recipe travels as a block does.
                let cost = if parity == 0 { CHUNK_COST } else { RECIPE_COST };
                let wire = cost * recipe_bytes + chunks_cost(parity);
                let ns = ASSEMBLING_NS * block.len() as f64 + CODING_NS * recipe_bytes + packing_ns;
                // What went ahead has been taken from the proposer's cap, so it must not be sent again.
                let margin = if ahead_bytes > 0 { 0.0 } else { 1.0 };
                wire + margin * ((ns * 1e-9 + MIN_GAIN_S) * rate + MIN_GAIN * plain) < plain
                    && recipe_bytes < block.len() as f64
            };
            let packed = literals.iter().map(|span| span.ratio * span.bytes.len() as f64);
            let expected = head.len() as f64 + packed.sum::<f64>();
            let cost = RECIPE_COST * expected + chunks_cost(parity);
            let least = affordable.map_or(cost, |(_, least)| least);
            let is_dear = ahead_bytes > 0 && cost > least + MAX_HOLES_COST * ahead_bytes as f64;
            if !pays(expected) || is_dear {
                (plan.longest_literal, _) = affordable.take()?;
                limits.clear();
                continue;
            }
            affordable = (ahead_bytes > 0).then_some((plan.longest_literal, least));
            let empty_cache = RECIPE_COST * expected + chunks_cost(empty_cache_parity);
            let is_last_chance = ahead_bytes > 0 && limits.is_empty();
            if empty_cache <= MAX_EMPTY_CACHE_COST * plain || is_last_chance {
                let bytes = pack(head, &literals);
                return pays(bytes.len() as f64).then_some(Made {
                    bytes,
                    parity,
                    known_bytes,
                    ahead_bytes,
                });
            }
            plan.longest_literal = limits.pop()?;
        }
    }

    /// The parity that nearly all receivers will need, and what one with an empty cache will.
    fn needs(&self, plan: &Plan) -> [u32; 2] {
        // Short ids are as good as random, so each trial lacks those in another part of their range.
        let ids = 1u64 << (8 * ID_BYTES);
        let lacked = (self.miss_rate.min(1.0) * MISS_MARGIN * ids as f64) as u64;
        let stride = ids / TRIALS as u64;
        let mut lacked_bytes = [0; TRIALS];
        for step in &plan.steps {
            if let Reference::Known(id) = step.reference {
                for back in 0..lacked.saturating_sub(id % stride).div_ceil(stride) {
                    let trial = (id / stride).wrapping_sub(back) as usize % TRIALS;
                    lacked_bytes[trial] += step.item().len();
                }
            }
        }
        let mut trials = Vec::from_iter(0..TRIALS);
        trials.sort_by_key(|&trial| Reverse(lacked_bytes[trial]));

        let need = |&trial: &usize| {
            let holes = plan.holes(|_, step| match step.reference {
                Reference::Known(id) => id.wrapping_sub(trial as u64 * stride) % ids < lacked,
                Reference::Ahead(_) => false,
            });
            holes.need()
        };
        let most = trials[..EXACT_TRIALS].iter().map(need).max().unwrap_or(0);
        [most, plan.holes(|_, _| true).need()]
    }
}

fn gather_literals<'a>(block: &'a [u8], plan: &Plan, compress: bool) -> Vec<Literals<'a>> {
    let gather = |span| {
        let parts = Vec::from_iter(plan.literals_in(plan.span(span)).map(|part| &block[part]));
        let bytes = if let [whole] = parts[..] { whole.into() } else { Cow::from(parts.concat()) };
        Literals { ratio: if compress { ratio(&bytes) } else { 1.0 }, bytes }
    };
    (0..plan.spans()).into_par_iter().map(gather).collect()
}

fn pack(head: Vec<u8>, literals: &[Literals]) -> Bytes {
    let column = |span: &Literals| {
        let mut column = Vec::new();
        put_sampled_column(&mut column, &span.bytes, span.ratio < 1.0);
        column
    };
    let parts: Vec<_> = rayon::iter::once(head).chain(literals.par_iter().map(column)).collect();
    let mut recipe = Buffer::for_overwriting(parts.iter().map(Vec::len).sum());
    let mut rest = &mut recipe[..];
    for part in &parts {
        rest.split_off_mut(..part.len()).expect("the parts fit").copy_from_slice(part);
    }
    recipe.freeze()
}

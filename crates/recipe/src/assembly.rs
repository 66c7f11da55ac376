//! A receiver's side: which of a recipe's items it has, and the draft that they make.

use std::fmt;
use std::ops::Range;

use rayon::prelude::*;
use swell_codec::{Draft, Holes};

use crate::column::{Column, Malformed};
use crate::plan::{Reference, Step, overlap};
use crate::recipe::{ID_BYTES, ShortIds};
use crate::shelf::Shelf;
use crate::{Batch, BatchId, Item, Recipe, SPAN_BYTES};

/// The least number of cached items that is worth handing to another thread.
const MIN_TASK_ITEMS: usize = 32 << 10;

/// A recipe, with those of its items that a cache had. It keeps them, so the cache is free meanwhile.
pub struct Assembly {
    recipe: Recipe,
    /// For each step, its item's source.
    sources: Vec<Source>,
    known: Vec<Item>,
    batches: Vec<Option<Batch>>,
}

/// It is small, since a hostile recipe has a step for every 16 bytes of its block.
#[derive(Clone, Copy)]
enum Source {
    Missing,
    Known(u32),
    Ahead { batch: u16, number: u32 },
}

/// How many references of one kind were found or not, and the bytes of those that were.
#[derive(Clone, Copy, Default)]
pub(crate) struct Tally {
    pub hits: u64,
    pub misses: u64,
    pub bytes: u64,
}

impl Assembly {
    pub(crate) fn new(recipe: &Recipe, known: &Shelf, received: &[Batch]) -> Self {
        let parsed = &recipe.0;
        let held =
            |(id, _): &(BatchId, _)| received.iter().find(|batch| batch.id() == *id).cloned();
        let batches = Vec::from_iter(parsed.batches.iter().map(held));
        let mut firsts = vec![0];
        parsed.batches.iter().for_each(|(_, items)| firsts.push(firsts[firsts.len() - 1] + items));

        let source = |step: &Step| {
            let Reference::Ahead(item) = step.reference else { return None };
            let batch = firsts.partition_point(|&first| first <= item) - 1;
            let number = item - firsts[batch];
            let bytes = batches[batch].as_ref()?.item(number as usize)?;
            (bytes.len() == step.item().len())
                .then_some(Source::Ahead { batch: batch as u16, number })
        };
        let steps = parsed.plan.steps.iter();
        let mut sources = Vec::from_iter(steps.map(|step| source(step).unwrap_or(Source::Missing)));
        let known =
            find_known(&ShortIds::new(&parsed.salt), &parsed.plan.steps, known, &mut sources);
        Self { recipe: recipe.clone(), sources, known, batches }
    }

    /// How many parity chunks the draft will need. If that is the block's `k`, it is of no use.
    pub fn need(&self) -> u32 {
        self.holes().need()
    }

    /// The same for a node that has only some of these known items and batches. With it, a simulator
    /// can keep one cache for all its nodes.
    pub fn need_with(
        &self,
        mut has_known: impl FnMut(&Item) -> bool,
        mut has_batch: impl FnMut(BatchId) -> bool,
    ) -> u32 {
        let has_batch = Vec::from_iter(self.recipe.batches().map(&mut has_batch));
        let holes = self.recipe.0.plan.holes(|step, _| match self.sources[step] {
            Source::Missing => true,
            Source::Known(item) => !has_known(&self.known[item as usize]),
            Source::Ahead { batch, .. } => !has_batch[batch as usize],
        });
        holes.need()
    }

    fn holes(&self) -> Holes {
        self.recipe.0.plan.holes(|step, _| matches!(self.sources[step], Source::Missing))
    }

    /// Puts the block together, on the current rayon pool. It fails if the literals do not unpack.
    pub fn draft(&self) -> Result<Draft, Malformed> {
        Draft::new(self.holes(), |block| {
            let spans = block.par_chunks_mut(SPAN_BYTES).enumerate();
            spans.try_for_each(|(span, out)| self.fill(span, out))
        })
    }

    fn fill(&self, span: usize, out: &mut [u8]) -> Result<(), Malformed> {
        let (plan, (len, stored)) = (&self.recipe.0.plan, &self.recipe.0.literals[span]);
        let (span, literals) = (plan.span(span), Column { len: *len, stored });
        if literals.len == out.len() {
            return literals.unpack_into(out);
        }
        let mut write = |place: Range<usize>, bytes: &[u8]| {
            let part = overlap(&place, &span);
            if !part.is_empty() {
                out[part.start - span.start..part.end - span.start]
                    .copy_from_slice(&bytes[part.start - place.start..part.end - place.start]);
            }
        };
        let (literals, mut used) = (literals.unpack()?, 0);
        for part in plan.literals_in(span.clone()) {
            write(part.clone(), &literals[used..]);
            used += part.len();
        }
        for number in plan.steps_in(&span) {
            let step = &plan.steps[number];
            write(step.prefix(), &plan.framing.prefix(step.end - step.start));
            if let Some(bytes) = self.bytes_of(self.sources[number]) {
                write(step.item(), bytes);
            }
        }
        Ok(())
    }

    fn bytes_of(&self, source: Source) -> Option<&[u8]> {
        match source {
            Source::Missing => None,
            Source::Known(item) => Some(self.known[item as usize].bytes()),
            Source::Ahead { batch, number } => {
                self.batches[batch as usize].as_ref()?.item(number as usize)
            }
        }
    }

    /// Of the known items, and of those sent ahead.
    pub(crate) fn tallies(&self) -> [Tally; 2] {
        let mut tallies = [Tally::default(); 2];
        for (step, source) in self.recipe.0.plan.steps.iter().zip(&self.sources) {
            let tally = &mut tallies[usize::from(matches!(step.reference, Reference::Ahead(_)))];
            if matches!(source, Source::Missing) {
                tally.misses += 1;
            } else {
                tally.hits += 1;
                tally.bytes += step.item().len() as u64;
            }
        }
        tallies
    }

    /// The bytes that compressing the literals saved.
    pub(crate) fn compression_savings(&self) -> u64 {
        self.recipe.0.literals.iter().map(|(len, stored)| (len - stored.len()) as u64).sum()
    }
}

/// Gives each step that has a short id the one cached item with that id and length, and returns
/// those items. If there are two, the step stays a hole, which costs less than a wrong guess.
fn find_known(ids: &ShortIds, steps: &[Step], known: &Shelf, sources: &mut [Source]) -> Vec<Item> {
    let key = |(number, step): (u32, &Step)| match step.reference {
        Reference::Known(id) => Some(((id, step.end - step.start), number)),
        Reference::Ahead(_) => None,
    };
    // The sender chose the ids, so they are sorted, and not hashed.
    let mut wanted = Vec::from_iter((0..).zip(steps).filter_map(key));
    if wanted.is_empty() {
        return Vec::new();
    }
    wanted.sort_unstable();
    // Honest ids are spread evenly, so their first bits lead to one or two of them, or more often to none.
    let shift = 8 * ID_BYTES as u32 - (2 * wanted.len()).ilog2();
    let mut starts = vec![0u32; (1 << (8 * ID_BYTES as u32 - shift)) + 1];
    wanted.iter().for_each(|&((id, _), _)| starts[(id >> shift) as usize + 1] += 1);
    (1..starts.len()).for_each(|bucket| starts[bucket] += starts[bucket - 1]);

    let first_wanting = |place: usize| {
        let item = known.at(place);
        let key = (ids.of(item.digest()), item.bytes().len() as u32);
        let [start, end] = [0, 1].map(|next| starts[(key.0 >> shift) as usize + next] as usize);
        let first = start + wanted[start..end].partition_point(|(wanted, _)| *wanted < key);
        (first < end && wanted[first].0 == key).then_some((first, place))
    };
    let places = (0..known.len()).into_par_iter().with_min_len(MIN_TASK_ITEMS);
    let mut matches: Vec<_> = places.filter_map(first_wanting).collect();
    matches.sort_unstable();
    let mut items = Vec::with_capacity(matches.len());
    for candidates in matches.chunk_by(|a, b| a.0 == b.0) {
        if let &[(first, place)] = candidates {
            for (_, step) in wanted[first..].iter().take_while(|(key, _)| *key == wanted[first].0) {
                sources[*step as usize] = Source::Known(items.len() as u32);
            }
            items.push(known.at(place).clone());
        }
    }
    items
}

impl fmt::Debug for Assembly {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Assembly").field(&self.recipe).finish()
    }
}

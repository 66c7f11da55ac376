//! How a recipe divides its block: a gap, an item, a gap and so on, ending with a gap.

use std::ops::Range;

use swell_codec::{Holes, Layout};

use crate::SPAN_BYTES;
use crate::framing::Framing;

/// What names an item.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reference {
    /// Its salted short id.
    Known(u64),
    /// Its number among all the items of the recipe's batches.
    Ahead(u32),
}

/// One item of the block, by offsets. The gap before it begins where the last item ended.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Step {
    /// From here to `start` is the item's length, if the framing gives it.
    pub gap_end: u32,
    pub start: u32,
    pub end: u32,
    pub reference: Reference,
}

impl Step {
    pub fn item(&self) -> Range<usize> {
        self.start as usize..self.end as usize
    }

    pub fn prefix(&self) -> Range<usize> {
        self.gap_end as usize..self.start as usize
    }
}

#[derive(Debug)]
pub(crate) struct Plan {
    pub layout: Layout,
    pub framing: Framing,
    /// The recipe has the bytes of gaps up to this length, which are *literals*. Longer ones are holes.
    pub longest_literal: usize,
    pub steps: Vec<Step>,
}

impl Plan {
    pub fn block_bytes(&self) -> usize {
        self.layout.block_bytes() as usize
    }

    /// The gap before this step, or the last gap if there is no such step.
    pub fn gap(&self, step: usize) -> Range<usize> {
        let start = step.checked_sub(1).map_or(0, |before| self.steps[before].end as usize);
        start..self.steps.get(step).map_or(self.block_bytes(), |step| step.gap_end as usize)
    }

    pub fn spans(&self) -> usize {
        self.block_bytes().div_ceil(SPAN_BYTES)
    }

    pub fn span(&self, span: usize) -> Range<usize> {
        span * SPAN_BYTES..self.block_bytes().min((span + 1) * SPAN_BYTES)
    }

    /// The steps whose prefixes or items reach into `span`.
    pub fn steps_in(&self, span: &Range<usize>) -> Range<usize> {
        let first = self.steps.partition_point(|step| step.end as usize <= span.start);
        first..self.steps.partition_point(|step| (step.gap_end as usize) < span.end)
    }

    /// The parts of the literals that are in `span`, in order. None is empty.
    pub fn literals_in(&self, span: Range<usize>) -> impl Iterator<Item = Range<usize>> {
        let steps = self.steps_in(&span);
        let gaps = (steps.start..=steps.end).map(|step| self.gap(step));
        let literals = gaps.filter(|gap| gap.len() <= self.longest_literal);
        literals.map(move |gap| overlap(&gap, &span)).filter(|part| !part.is_empty())
    }

    /// What a node is left without, if it lacks the items of the steps with these numbers.
    pub fn holes(&self, mut lacks: impl FnMut(usize, &Step) -> bool) -> Holes {
        let mut holes = Holes::new(self.layout);
        if self.longest_literal < self.block_bytes() {
            let gaps = (0..=self.steps.len()).map(|step| self.gap(step));
            gaps.filter(|gap| gap.len() > self.longest_literal).for_each(|gap| holes.add(gap));
        }
        let lacked = self.steps.iter().enumerate().filter(|(number, step)| lacks(*number, step));
        lacked.for_each(|(_, step)| holes.add(step.item()));
        holes
    }
}

/// What two ranges have in common. It may be empty, and then its bounds mean nothing.
pub(crate) fn overlap(a: &Range<usize>, b: &Range<usize>) -> Range<usize> {
    a.start.max(b.start)..a.end.min(b.end)
}

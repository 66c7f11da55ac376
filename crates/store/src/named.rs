//! The slots whose validator sets peers have named to this node, so that it is known to lack none of them.
//!
//! A set can begin and expire while a node is stopped, and the set before then seems to have had its slots. Each span
//! is a mark, `FIRST-LAST.named`. A mark that is lost only makes the node name no proposer and verify no certificate for those slots.

use std::io;
use std::ops::RangeInclusive;

use swell_protocol::Slot;

use crate::disk::{Disk, remove_if_there};

const SUFFIX: &str = ".named";
/// Each long stop begins a span. Beyond so many, the oldest is forgotten.
const MAX_SPANS: usize = 1024;

/// Spans of slots, in order. No two touch each other.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NamedSlots(Vec<RangeInclusive<Slot>>);

fn parse(name: &str) -> Option<RangeInclusive<Slot>> {
    let (first, last) = name.strip_suffix(SUFFIX)?.split_once('-')?;
    Some(first.parse().ok()?..=last.parse().ok()?)
}

impl NamedSlots {
    pub(crate) fn of_marks(names: &[String]) -> Self {
        let mut all = Self::default();
        names.iter().filter_map(|name| parse(name)).for_each(|span| all.add(span));
        all
    }

    /// The spans, oldest first.
    pub fn spans(&self) -> &[RangeInclusive<Slot>] {
        &self.0
    }

    /// True if a span has this slot.
    pub fn contains(&self, slot: Slot) -> bool {
        self.0.iter().any(|span| span.contains(&slot))
    }

    /// Adds these slots.
    pub fn add(&mut self, slots: RangeInclusive<Slot>) {
        let (mut first, mut last) = slots.into_inner();
        if first > last {
            return;
        }
        let from = self.0.partition_point(|it| it.end().saturating_add(1) < first);
        let to = self.0.partition_point(|it| *it.start() <= last.saturating_add(1));
        for span in self.0.drain(from..to) {
            (first, last) = (first.min(*span.start()), last.max(*span.end()));
        }
        self.0.insert(from, first..=last);
        self.0.drain(..self.0.len().saturating_sub(MAX_SPANS));
    }

    /// Forgets the slots after this one.
    pub fn cut_after(&mut self, last: Slot) {
        self.0.retain(|span| *span.start() <= last);
        if let Some(span) = self.0.last_mut() {
            *span = *span.start()..=last.min(*span.end());
        }
    }

    /// The slots before `end` that no span has, oldest first.
    pub fn gaps_before(&self, end: Slot) -> impl Iterator<Item = RangeInclusive<Slot>> {
        let firsts = [0].into_iter().chain(self.0.iter().map(|it| it.end().saturating_add(1)));
        let ends = self.0.iter().map(move |it| end.min(*it.start())).chain([end]);
        firsts.zip(ends).filter(|(first, end)| first < end).map(|(first, end)| first..=end - 1)
    }

    /// Sees that the marks are these. The new ones are synced before the old ones go.
    pub(crate) fn write(&self, disk: &dyn Disk) -> io::Result<()> {
        let mark = |span: &RangeInclusive<Slot>| format!("{}-{}{SUFFIX}", span.start(), span.end());
        let (marks, mut listed) = (Vec::from_iter(self.0.iter().map(mark)), disk.list()?);
        listed.retain(|name| parse(name).is_some());
        let new = Vec::from_iter(marks.iter().filter(|name| !listed.contains(name)));
        new.iter().try_for_each(|name| disk.create(name).map(drop))?;
        if !new.is_empty() {
            disk.sync_names()?;
        }
        listed.iter().filter(|it| !marks.contains(it)).try_for_each(|it| remove_if_there(disk, it))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spans_that_touch_are_merged_and_the_rest_are_gaps() {
        let names = ["60-70", "5-9", "10-20", "9-3", "x-1", "65-18446744073709551615"];
        let mut named = NamedSlots::of_marks(&names.map(|it| format!("{it}{SUFFIX}")));
        assert_eq!(named.spans(), [5..=20, 60..=Slot::MAX]);
        named.cut_after(80);
        assert_eq!(Vec::from_iter(named.gaps_before(90)), [0..=4, 21..=59, 81..=89]);
        assert_eq!(Vec::from_iter(named.gaps_before(30)), [0..=4, 21..=29]);
        named.add(21..=59);
        assert_eq!(named.spans(), [5..=80]);
    }
}

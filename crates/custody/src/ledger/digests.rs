//! Range-based set reconciliation (Meyer, 2022), with a responder that keeps no state.
//!
//! The asker cuts its sorted list into ranges that are short at both ends and long in the middle, and sends a
//! digest of each. The responder returns its first items in the ranges that differ. The asker then starts again
//! after the last of those, so it finds each difference in a logarithmic number of round trips.

use std::collections::BTreeSet;
use std::num::Wrapping;

use swell_types::wire::List;
use swell_types::wire::repair::Ranges;
use swell_types::{BlockId, Slot};

/// Each range has this many times the items of its outer neighbour.
const GROWTH: usize = 4;

/// A page with more items is split in two.
const PAGE_ITEMS: usize = 512;

/// A sorted list. Each page keeps the sum of its items' hashes, so a change touches one page, and a digest two.
#[derive(Clone, Debug, Default)]
pub struct Digests {
    /// None is empty.
    pages: Vec<(Vec<Item>, Sum)>,
}

type Sum = Wrapping<u128>;
/// A place, and a *tag* that two lists must also agree on.
type Item = (BlockId, u64);

/// A point between two items: the number of items before it, and the sum of their hashes.
#[derive(Clone, Copy)]
struct Cut(usize, Sum);

/// A root is a hash already. The slot and the proposer are mixed in, so that blocks with one root give different sums.
fn hash((item, tag): &Item) -> Sum {
    let root = u128::from_le_bytes(*item.root.as_bytes().first_chunk().expect("32 bytes"));
    let mix = |value: u128| (value ^ (value >> 64)).wrapping_mul(root | 1);
    let proposer = u128::from_le_bytes(*item.proposer.0.first_chunk().expect("32 bytes"));
    let place = mix(mix(root ^ u128::from(item.slot)) ^ proposer);
    Wrapping(mix(place ^ u128::from(*tag)))
}

fn page(items: &[Item]) -> (Vec<Item>, Sum) {
    (items.to_vec(), items.iter().map(hash).sum())
}

fn digest(salt: u32, start: Cut, end: Cut) -> [u8; 8] {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&salt.to_le_bytes()).update(&((end.0 - start.0) as u64).to_le_bytes());
    hasher.update(&(end.1 - start.1).0.to_le_bytes());
    *hasher.finalize().as_bytes().first_chunk().expect("32 bytes")
}

impl Digests {
    /// A list of these items, with no tags.
    pub fn new(mut items: Vec<BlockId>) -> Self {
        items.sort();
        items.dedup();
        let items = Vec::from_iter(items.into_iter().map(|place| (place, 0)));
        Self { pages: items.chunks(PAGE_ITEMS).map(page).collect() }
    }

    /// Adds or removes an item that has no tag.
    pub fn set(&mut self, place: BlockId, is_listed: bool) {
        self.tag(place, is_listed.then_some(0));
    }

    /// Lists a place with this tag, or removes it.
    pub fn tag(&mut self, place: BlockId, tag: Option<u64>) {
        let new = tag.map(|tag| (place, tag));
        if self.pages.is_empty() {
            return self.pages.extend(new.map(|item| page(&[item])));
        }
        let number = self.pages.partition_point(|page| page.0[0].0 <= place).saturating_sub(1);
        let (items, sum) = &mut self.pages[number];
        let found = items.binary_search_by_key(&place, |item| item.0);
        let old = found.map_or_else(|at| at..at, |at| at..at + 1);
        *sum += new.iter().map(hash).sum::<Sum>();
        *sum -= items.splice(old, new).map(|item| hash(&item)).sum::<Sum>();
        if items.is_empty() {
            self.pages.remove(number);
        } else if items.len() > PAGE_ITEMS {
            let halves = items.chunks(PAGE_ITEMS / 2 + 1);
            let halves = Vec::from_iter(halves.map(page));
            self.pages.splice(number..=number, halves);
        }
    }

    /// The items from this position on.
    pub fn items(&self, mut first: usize) -> impl Iterator<Item = BlockId> {
        self.pages.iter().flat_map(move |(items, _)| {
            let skipped = first.min(items.len());
            first -= skipped;
            items[skipped..].iter().map(|item| item.0)
        })
    }

    /// The point after the items that are `after` or earlier, or before `slot`. With no slot it is the end.
    fn cut(&self, after: Option<BlockId>, slot: Option<Slot>) -> Cut {
        let is_before =
            |(it, _): &Item| Some(*it) <= after || slot.is_none_or(|slot| it.slot < slot);
        let whole = self.pages.partition_point(|page| page.0.last().is_some_and(is_before));
        let part =
            self.pages.get(whole).map_or(&[][..], |it| &it.0[..it.0.partition_point(is_before)]);
        let cut = Cut(part.len(), part.iter().map(hash).sum());
        self.pages[..whole].iter().fold(cut, |cut, page| Cut(cut.0 + page.0.len(), cut.1 + page.1))
    }

    /// Describes the items after `after`.
    pub fn ranges(&self, salt: u32, after: Option<BlockId>) -> Ranges {
        let (mut start, last) = (self.cut(after, Some(0)), self.cut(after, None));
        let steps = std::iter::successors(Some(0), |step| Some(step * GROWTH + 2));
        let steps = steps.take_while(|&step| 2 * step < last.0 - start.0);
        let positions = steps.flat_map(|step| [start.0 + step, last.0 - 1 - step]);
        let cuts =
            BTreeSet::from_iter(positions.filter_map(|at| Some(self.items(at).next()?.slot)));
        let (mut slot, mut digests) = (after.map_or(0, |item| item.slot), Vec::new());
        for cut in cuts {
            let end = self.cut(after, Some(cut));
            digests.push((cut - slot, digest(salt, start, end)));
            (start, slot) = (end, cut);
        }
        digests.push((0, digest(salt, start, last)));
        Ranges { after, digests: List(digests) }
    }

    /// Some slots in which an asker's list has an item, since it ends each range but the last at one.
    pub fn slots_with_items(ranges: &Ranges) -> impl Iterator<Item = Slot> {
        let bounded = ranges.digests.0.split_last().map_or(&[][..], |it| it.1);
        bounded.iter().scan(ranges.after.map_or(0, |item| item.slot), |slot, &(slots, _)| {
            *slot = slot.saturating_add(slots);
            Some(*slot)
        })
    }

    /// This list's items in the ranges that differ from the asker's, in order.
    pub fn differing(&self, salt: u32, ranges: &Ranges) -> impl Iterator<Item = BlockId> {
        let mut start = self.cut(ranges.after, Some(0));
        let mut slot = ranges.after.map_or(0, |item| item.slot);
        let digests = &ranges.digests.0;
        digests.iter().enumerate().flat_map(move |(nth, &(slots, theirs))| {
            slot = slot.saturating_add(slots);
            let end = self.cut(ranges.after, (nth + 1 < digests.len()).then_some(slot));
            let start = std::mem::replace(&mut start, end);
            let count = if digest(salt, start, end) == theirs { 0 } else { end.0 - start.0 };
            self.items(start.0).take(count)
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use swell_codec::Root;

    use super::*;

    /// What the asker learns, and in how many round trips.
    fn reconcile(asker: &[BlockId], responder: &[BlockId]) -> (Vec<BlockId>, u32) {
        let (asker, responder) = (Digests::new(asker.into()), Digests::new(responder.into()));
        let (mut learnt, mut trips) = (Vec::new(), 0);
        loop {
            trips += 1;
            let ranges = asker.ranges(trips, learnt.last().copied());
            let answer = Vec::from_iter(responder.differing(trips, &ranges).take(28));
            learnt.extend(&answer);
            if answer.len() < 28 {
                return (learnt, trips);
            }
        }
    }

    #[test]
    fn a_list_that_has_changed_equals_one_that_is_built_afresh() {
        let mut rng = ChaCha8Rng::seed_from_u64(2);
        let (mut list, mut items) = (Digests::default(), BTreeSet::new());
        for share in [0.9, 0.5, 0.0, 0.7] {
            for _ in 0..40_000 {
                let root = Root::from_bytes([rng.random_range(0..30); 32]);
                let item = BlockId::unsigned(rng.random_range(0..100), root);
                let is_listed = rng.random_bool(share);
                list.set(item, is_listed);
                _ = if is_listed { items.insert(item) } else { items.remove(&item) };
            }
            let fresh = Digests::new(items.iter().copied().collect());
            assert!(list.items(0).eq(items.iter().copied()));
            assert_eq!(list.ranges(1, None), fresh.ranges(1, None));
        }
    }

    #[test]
    fn every_difference_is_found_in_few_round_trips() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for (count, slots) in [(0, 1), (1, 1), (100, 3), (100, 200), (20_000, u64::MAX)] {
            let mut draw =
                || BlockId::unsigned(rng.random_range(0..slots), Root::from_bytes(rng.random()));
            let common = Vec::from_iter((0..count).map(|_| draw()));
            assert_eq!(reconcile(&common, &common), (Vec::new(), 1));
            for _ in 0..20 {
                let (mine, theirs) = (draw(), draw());
                let with = |item| [&common[..], &[item]].concat();
                let (learnt, trips) = reconcile(&with(mine), &with(theirs));
                assert!(learnt.contains(&theirs));
                assert!(trips <= 40, "{trips} round trips among {count}");
            }
        }
    }
}

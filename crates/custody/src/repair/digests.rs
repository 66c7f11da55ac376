//! Range-based set reconciliation (Meyer, 2022), with a responder that keeps no state.
//!
//! The asker cuts its sorted list into ranges that are short at both ends and long in the middle, and sends a
//! digest of each. The responder returns its first items in the ranges that differ. The asker then starts again
//! after the last of those, so it finds each difference in a logarithmic number of round trips.

use swell_types::wire::List;
use swell_types::wire::repair::Ranges;
use swell_types::{BlockId, Slot};

/// Each range has this many times the items of its outer neighbour.
const GROWTH: usize = 4;

/// A snapshot of a sorted list, with the running sums of its items' hashes.
#[derive(Clone, Debug)]
pub struct Digests {
    items: Vec<BlockId>,
    sums: Vec<u128>,
}

impl Digests {
    pub fn new(mut items: Vec<BlockId>) -> Self {
        items.sort();
        items.dedup();
        // A root is a hash already. The slot and the proposer are mixed in, so that blocks with one root give different sums.
        let hash = |item: &BlockId| {
            let root = u128::from_le_bytes(*item.root.as_bytes().first_chunk().expect("32 bytes"));
            let mix = |value: u128| (value ^ (value >> 64)).wrapping_mul(root | 1);
            let proposer = u128::from_le_bytes(*item.proposer.0.first_chunk().expect("32 bytes"));
            mix(mix(mix(root ^ u128::from(item.slot)) ^ proposer))
        };
        let mut sums = vec![0u128];
        items.iter().for_each(|item| sums.push(sums[sums.len() - 1].wrapping_add(hash(item))));
        Self { items, sums }
    }

    fn digest(&self, salt: u32, start: usize, end: usize) -> [u8; 8] {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&salt.to_le_bytes()).update(&((end - start) as u64).to_le_bytes());
        hasher.update(&self.sums[end].wrapping_sub(self.sums[start]).to_le_bytes());
        *hasher.finalize().as_bytes().first_chunk().expect("32 bytes")
    }

    fn position_after(&self, after: Option<BlockId>) -> usize {
        self.items.partition_point(|&item| Some(item) <= after)
    }

    fn position_of(&self, slot: Slot) -> usize {
        self.items.partition_point(|item| item.slot < slot)
    }

    /// Describes the items after `after`.
    pub fn ranges(&self, salt: u32, after: Option<BlockId>) -> Ranges {
        let mut start = self.position_after(after);
        let rest = &self.items[start..];
        let steps = std::iter::successors(Some(0), |step| Some(step * GROWTH + 2));
        let steps = steps.take_while(|&step| 2 * step < rest.len());
        let positions = steps.flat_map(|step| [step, rest.len() - 1 - step]);
        let mut cuts = Vec::from_iter(positions.map(|position| rest[position].slot));
        cuts.sort_unstable();
        cuts.dedup();
        let (mut slot, mut digests) = (after.map_or(0, |item| item.slot), Vec::new());
        for cut in cuts {
            let end = self.position_of(cut).max(start);
            digests.push((cut - slot, self.digest(salt, start, end)));
            (start, slot) = (end, cut);
        }
        digests.push((0, self.digest(salt, start, self.items.len())));
        Ranges { after, digests: List(digests) }
    }

    /// This list's items in the ranges that differ from the asker's, in order.
    pub fn differing(&self, salt: u32, ranges: &Ranges) -> impl Iterator<Item = BlockId> {
        let mut start = self.position_after(ranges.after);
        let mut slot = ranges.after.map_or(0, |item| item.slot);
        let digests = &ranges.digests.0;
        digests.iter().enumerate().flat_map(move |(nth, &(slots, digest))| {
            slot = slot.saturating_add(slots);
            let is_last = nth + 1 == digests.len();
            let end = if is_last { self.items.len() } else { self.position_of(slot).max(start) };
            let first = if self.digest(salt, start, end) == digest { end } else { start };
            start = end;
            self.items[first..end].iter().copied()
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

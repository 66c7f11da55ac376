//! Finding cached items in a block's raw bytes, in any order and with anything between them.
//!
//! A window slides over the block. Where it is some item's anchor, the item is compared with the block,
//! and if it is there and is long, the window jumps past it. Anybody can make transactions, so items and blocks
//! are hostile. Work on false leads is therefore rationed, and paid for by skipping bytes. That keeps
//! the search linear, and a known item that is missed is only sent.
//!
//! One that went ahead would be sent twice, which the proposer's cap cannot afford for many. So if their
//! search has skipped, it is made again, and each item pays for its own false leads, with its place in
//! the search. To hide an item then takes twice its length in the block.

use std::borrow::Cow;
use std::ops::Range;

use rayon::prelude::*;

use crate::SPAN_BYTES;
use crate::shelf::{Hasher, Shelf, WINDOW_BYTES, passes};

/// For each byte that the window passes, this many may be compared in vain.
const WASTE_PER_BYTE: usize = 16;
/// Following a lead costs as much as comparing this many bytes, since it waits for memory.
const LEAD_COST: usize = 128;
/// An item that overlaps another may be there at every byte, and what is kept of such items costs
/// time again in the recipe. Honest items seldom overlap, so there is one for each 64 bytes at most.
const OVERLAP_COST: usize = 64 * WASTE_PER_BYTE;
/// What a span may waste before it has passed anything.
const FIRST_CREDIT: usize = 64 << 10;
/// A shorter item may be a common word within another, so the window goes on through it.
const MIN_JUMP_BYTES: usize = 128;
/// Comparing stops within so many bytes of a difference.
const COMPARED_AT_ONCE: usize = 1024;

/// Which shelf an item is on, and its place there.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Place {
    Ahead(usize),
    Known(usize),
}

pub(crate) type Found = (Range<usize>, Place);

/// A shelf, how many of its items are of use, and what names a place on it.
type Sought<'a> = (&'a Shelf, usize, fn(usize) -> Place);

pub(crate) struct Finder<'a> {
    /// That of both shelves.
    pub hasher: Hasher,
    pub ahead: &'a Shelf,
    /// So many of the items in `ahead` have been sent. The rest are of no use.
    pub sent: usize,
    pub known: &'a Shelf,
}

impl Finder<'_> {
    /// The items in `block` that went ahead, in order, and whether any may have been missed. No item
    /// overlaps another. They have a search of their own, so that no known item can hide them.
    pub fn find_ahead(&self, block: &[u8]) -> (Vec<Found>, bool) {
        let sought: Sought = (self.ahead, self.sent, Place::Ahead);
        let (found, has_skipped) = self.find(block, sought);
        if !has_skipped {
            return (found, false);
        }
        let credit = |place| WASTE_PER_BYTE * self.ahead.at(place).bytes().len();
        let mut credits = Vec::from_iter((0..self.sent).map(credit));
        (self.scan(block, 0..block.len(), sought, Some(&mut credits)).0, credits.contains(&0))
    }

    /// Adds the known items to those that went `ahead`, which give way only to one that they lie within.
    pub fn add_known(&self, block: &[u8], ahead: Vec<Found>) -> Vec<Found> {
        let (known, _) = self.find(block, (self.known, self.known.len(), Place::Known));
        let mut all = Vec::with_capacity(ahead.len() + known.len());
        let mut rest = &ahead[..];
        for (item, place) in known {
            let before = rest.iter().take_while(|(other, _)| other.end <= item.start).count();
            all.extend_from_slice(&rest[..before]);
            rest = &rest[before..];
            let met = rest.iter().take_while(|(other, _)| other.start < item.end).count();
            let is_within = |(other, _): &Found| {
                item.start <= other.start && other.end <= item.end && other.len() < item.len()
            };
            if rest[..met].iter().all(is_within) {
                rest = &rest[met..];
                all.push((item, place));
            }
        }
        all.extend_from_slice(rest);
        all
    }

    fn find(&self, block: &[u8], sought: Sought) -> (Vec<Found>, bool) {
        if sought.1 == 0 {
            return (Vec::new(), false);
        }
        let starts = (0..block.len()).into_par_iter().step_by(SPAN_BYTES);
        let spans: Vec<_> =
            starts.map(|at| self.scan(block, at..at + SPAN_BYTES, sought, None)).collect();
        let mut all = Vec::with_capacity(spans.iter().map(|(found, _)| found.len()).sum());
        let has_skipped = spans.iter().any(|&(_, has_skipped)| has_skipped);
        spans.into_iter().flat_map(|(found, _)| found).for_each(|found| keep(&mut all, found));
        (all, has_skipped)
    }

    /// The same, for the items whose anchors begin in `span`. With `credits`, which are what each item may
    /// still waste, it skips no bytes.
    fn scan(
        &self,
        block: &[u8],
        span: Range<usize>,
        sought: Sought,
        mut credits: Option<&mut [usize]>,
    ) -> (Vec<Found>, bool) {
        let (shelf, usable, place_of) = sought;
        let (mut filter, mut dead_leads) = (Cow::Borrowed(shelf.filter()), 0);
        let searched = &block[..block.len().min(span.end + WINDOW_BYTES - 1)];
        let (mut found, mut at, mut wasted) = (Vec::<Found>::new(), span.start, 0usize);
        let mut has_skipped = false;
        loop {
            // Items that are no longer sought leave the filter, once their leads have cost as much as that.
            if let Some(credits) = credits.as_ref().filter(|_| dead_leads > shelf.len() + LEAD_COST)
            {
                let is_sought = |place| credits.get(place).is_some_and(|&credit| credit > 0);
                (filter, dead_leads) = (shelf.filter_of(is_sought).into(), 0);
            }
            let words = &filter[..];
            let windows = searched.get(at..).unwrap_or_default().array_windows();
            let mut hashes = windows.map(|window| self.hasher.hash(window)).zip(at..);
            let Some((hash, lead)) = hashes.find(|&(h, _)| passes(words, h)) else {
                return (found, has_skipped);
            };
            let taken = found.last().map_or(0, |(range, _)| range.end);
            let mut follow = || {
                let (place, offset) = shelf.anchored(hash)?;
                let credit = credits.as_mut().and_then(|credits| credits.get_mut(place));
                if place >= usable || credit.as_deref() == Some(&0) {
                    dead_leads += 1;
                    return None;
                }
                let (start, item) = (lead.checked_sub(offset), shelf.at(place).bytes());
                let there = start.and_then(|start| block[start..].get(..item.len()));
                let compared = there.map_or(Err(0), |there| compare(there, item));
                let waste = match compared {
                    Ok(()) if start? >= taken => 0,
                    // Bytes that an earlier item has covered are being read again.
                    Ok(()) => OVERLAP_COST + taken - start?,
                    Err(bytes) => LEAD_COST + bytes,
                };
                match credit {
                    Some(credit) => *credit = credit.saturating_sub(waste),
                    None => wasted += waste,
                }
                compared.ok().and(start).map(|start| (start..start + item.len(), place))
            };
            let item = follow().map(|(at, place)| (at, place_of(place)));
            let long = item.as_ref().filter(|(range, _)| range.len() >= MIN_JUMP_BYTES);
            let next = long.map_or(lead + 1, |(range, _)| range.end);
            at = next.max(span.start + wasted.saturating_sub(FIRST_CREDIT) / WASTE_PER_BYTE);
            has_skipped |= at > next;
            if let Some(item) = item {
                keep(&mut found, item);
            }
        }
    }
}

/// Whether two runs of one length are equal, and if not, how many bytes it took to see that.
fn compare(a: &[u8], b: &[u8]) -> Result<(), usize> {
    let mut pairs = a.chunks(COMPARED_AT_ONCE).zip(b.chunks(COMPARED_AT_ONCE));
    pairs.position(|(a, b)| a != b).map_or(Ok(()), |equal| Err(equal * COMPARED_AT_ONCE))
}

/// Adds an item that ends no earlier than the last began. It takes the place of those that it meets if
/// it covers more than they do. Otherwise a short item that ends in the next one's start would hide that.
fn keep(found: &mut Vec<Found>, item: Found) {
    let Range { start, end } = item.0;
    if found.last().is_none_or(|(last, _)| last.end <= start) {
        return found.push(item);
    }
    let before = found.partition_point(|(earlier, _)| earlier.end <= start);
    let met = found[before].0.start..found[found.len() - 1].0.end;
    if met.end <= end && met.len() <= end - start {
        found.truncate(before);
        found.push(item);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Item;

    #[test]
    fn short_items_that_match_at_every_byte_are_not_followed_at_every_byte() {
        let hasher = Hasher::new(&[1; 32]);
        let (ahead, mut known) = (Shelf::new(hasher), Shelf::new(hasher));
        known.push(Item::new(&[0; WINDOW_BYTES]));
        let finder = Finder { hasher, ahead: &ahead, sent: 0, known: &known };
        let (found, has_skipped) = finder.find(&[0; 1 << 20], (&known, 1, Place::Known));
        assert!(has_skipped && found.len() < (1 << 20) / 60, "{}", found.len());
    }

    /// Three transactions begin with one long pattern. The first's anchor is all over the one that is
    /// in the block, which spends the ration. The second's is at its end, and is paid for by what follows.
    #[test]
    fn misleading_items_that_went_ahead_hide_no_other() {
        let hasher = Hasher::new(&[1; 32]);
        let pattern = || [1, 2, 3].into_iter().cycle().take(16_000);
        let first = Vec::from_iter(pattern().chain([0]));
        let [second, third] =
            [0, 1].map(|last| Vec::from_iter(pattern().chain(50..70).chain([last])));
        let honest = Vec::from_iter(100..200);
        let is_found = |before: &[u8]| {
            let (mut ahead, known) = (Shelf::new(hasher), Shelf::new(hasher));
            [&honest, &first, &second].into_iter().for_each(|item| ahead.push(Item::new(item)));
            let finder = Finder { hasher, ahead: &ahead, sent: 3, known: &known };
            let (found, _) = finder.find_ahead(&[before, &honest].concat());
            found.iter().any(|(_, place)| matches!(place, Place::Ahead(0)))
        };
        assert!(is_found(&first));
        assert!(is_found(&third), "an honest item is skipped");
        assert!(is_found(&third.repeat(100)));
    }

    #[test]
    fn false_leads_to_an_item_that_went_ahead_hide_it_only_at_twice_its_length() {
        let hasher = Hasher::new(&[1; 32]);
        let honest = Vec::from_iter((0..40_000u32).flat_map(u32::to_be_bytes).skip(1001));
        let (mut ahead, known) = (Shelf::new(hasher), Shelf::new(hasher));
        ahead.push(Item::new(&honest));
        ahead.push(Item::new(&[0; WINDOW_BYTES]));
        let finder = Finder { hasher, ahead: &ahead, sent: 2, known: &known };
        let is_found = |leads: usize| {
            let block = [&honest[..WINDOW_BYTES].repeat(leads), &[0; 10_000][..], &honest].concat();
            finder.find_ahead(&block).0.iter().any(|(_, place)| matches!(place, Place::Ahead(0)))
        };
        let twice = 2 * honest.len() / WINDOW_BYTES;
        assert!(is_found(twice - 2) && !is_found(twice + 2));
    }
}

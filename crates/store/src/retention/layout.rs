//! What the segments of an earlier format show of the retention under which they were written.
//!
//! Those releases began a new segment once a save was 8% of the retention past the segment's first. So a wide
//! segment proves a long retention, and a row of narrow ones a short one. The ages of blocks prove nothing,
//! since a stop, a jump or a pin also keeps a block.
//!
//! A restart also began a segment, and a process that could create no file went on filling its last. So the rest of
//! the directory must agree.

use std::ops::RangeInclusive;

use swell_protocol::custody::Promise;
use swell_protocol::{Claim, Slot};

use crate::custody::{SEGMENT_BYTES, segment_slots};
use crate::manifest::Manifest;

/// A compaction can put a few old claims before a segment's first save. A run of so many appends is no such accident.
const LEAST_APPENDS: usize = 6;
/// A restart also begins a segment. A whole retention fills twelve.
const LEAST_SEGMENTS: usize = 9;

/// The slots of one old segment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Extent {
    /// The slot of its first append, if that was of a published block.
    first: Option<Slot>,
    /// The latest slot of its claims.
    last: Slot,
    /// The most slots that a run of appends of ever later published blocks has spanned.
    width: u64,
    is_full: bool,
}

impl Extent {
    /// Takes a segment's manifests in order. A run has no step that would begin a segment under the `own` retention.
    pub fn of(manifests: &[&Manifest], bytes: u64, own: u64) -> Option<Self> {
        let head = manifests.first().filter(|it| it.start == 0)?;
        let stamps = || manifests.iter().flat_map(|it| &it.claims).map(|(_, stamp)| stamp);
        if head.claims.iter().all(|(claim, _)| claim.least_slot() == 0 && claim.slot().is_none())
            || stamps().any(|stamp| stamp.promise != Promise::default())
        {
            return None;
        }
        let mut extent = Self { first: None, last: 0, width: 0, is_full: bytes >= SEGMENT_BYTES };
        let (mut highest, mut run) = (0, Vec::<Slot>::new());
        for append in manifests.chunk_by(|a, b| a.synced_bytes == b.synced_bytes) {
            let claims = || append.iter().flat_map(|it| &it.claims).map(|(claim, _)| claim);
            highest = claims().map(Claim::least_slot).fold(highest, Slot::max);
            let is_latest = |claim: &Claim| matches!(claim, Claim::Published { header } if header.slot == highest);
            if !claims().any(is_latest) || run.last() == Some(&highest) {
                continue;
            }
            if run.last().is_some_and(|last| highest - last >= segment_slots(own)) {
                run.clear();
            }
            run.push(highest);
            extent.first = extent.first.or((append[0].start == 0).then_some(highest));
            if run.len() >= LEAST_APPENDS {
                extent.width = extent.width.max(highest - run[0]);
            }
        }
        Some(Self { last: highest, ..extent })
    }
}

/// The shortest retention under which a segment can have so many slots after its first.
fn least_for(width: u64) -> u64 {
    (width / segment_slots(100) + 1).saturating_mul(100)
}

/// The number of segments that have ended just where this retention would end them, with no pause of the chain or the node.
fn ended_as_under(retention: u64, extents: &[Extent]) -> usize {
    let dated = Vec::from_iter(extents.iter().filter_map(|it| Some((it.first?, it.last))));
    let has_ended = |pair: &&[(Slot, Slot)]| {
        let ((first, last), next) = (pair[0], pair[1].0);
        let end = first.saturating_add(segment_slots(retention));
        last < end && (end..last.saturating_add(segment_slots(retention))).contains(&next)
    };
    dated.windows(2).filter(has_ended).count()
}

/// The slots that the earlier retention can have spanned, by the segments in the order of their numbers. A directory
/// that has deleted blocks still has those of a whole retention, which are `held` slots.
pub(crate) fn retention(extents: &[Extent], own: u64, held: Option<u64>) -> RangeInclusive<u64> {
    let least = least_for(extents.iter().map(|it| it.width).max().unwrap_or(0));
    // One restart can end a segment at that very slot.
    let wide = extents.iter().filter(|it| least_for(it.width) > own).count();
    if least > own
        && (ended_as_under(own, extents) >= wide.min(2)
            || held.is_some_and(|it| it < least - least / 8))
    {
        return own..=own;
    }
    let firsts = Vec::from_iter(extents.iter().filter_map(|it| it.first));
    let steps = firsts.windows(2).filter_map(|pair| pair[1].checked_sub(pair[0]));
    let count = steps.clone().filter(|&step| step >= segment_slots(100)).count() + 1;
    let most = match () {
        _ if extents.iter().any(|it| it.is_full) => None,
        _ if count >= LEAST_SEGMENTS => steps.max().map(|step| least_for(step) - 1),
        // Restarts are unlikely to end two of the widest segments at the very slot.
        _ if least > own && ended_as_under(least, extents) >= 2 => Some(least.saturating_add(99)),
        _ => None,
    };
    least..=most.filter(|&most| most >= least).unwrap_or(u64::MAX)
}

//! A follower's slices, and the recipes that compress its blocks. Each is gathered as a block is, under its blob's name.
//!
//! A block waits while its recipe is gathered and unpacked. If that fails, its own chunks are asked for.

use std::collections::VecDeque;
use std::time::Duration;

use swell_codec::{Root, Verdict};

use super::{Follower, Reason, STALLED};
use crate::cx::Cx;
use crate::serving::MAX_FEEDS;
use crate::transfers::Verified;
use crate::{BlockId, MAX_SLICE_BYTES, Time};

/// So many blobs are gathered at once. The other feeds are kept for blocks.
const MAX_GATHERED: usize = MAX_FEEDS / 2;
/// A blob that has gained nothing for this long is given up. A slice is then asked for afresh.
const GIVE_UP: Duration = Duration::from_secs(2);
/// A recipe is given up after this long, however it gains. Its only sources may be dripping it.
const RECIPE_TIME: Duration = Duration::from_secs(6);
/// The latest blobs are kept for this node's own followers: so many, and beyond the newest so many bytes with their parity.
const MAX_KEPT: (usize, u64) = (64, 4 * MAX_SLICE_BYTES);

#[derive(Default)]
pub(super) struct Blobs {
    /// Each that has been rebuilt, oldest first. The older ones have lost their chunks.
    rebuilt: VecDeque<(BlockId, Option<Verified>, Time)>,
}

impl Follower {
    /// True if this blob is being gathered, or one more may be.
    pub fn has_room_for_blob(&self, id: BlockId) -> bool {
        self.arrival(id.root).is_some()
            || self.arrivals.iter().filter(|it| it.reason.is_blob()).count() < MAX_GATHERED
    }

    /// The chunks that this node has of a blob.
    pub fn blob(&self, id: BlockId) -> Option<&Verified> {
        let rebuilt = self.blobs.rebuilt.iter().find(|it| it.0 == id);
        rebuilt.and_then(|it| it.1.as_ref()).or_else(|| self.held(id.root))
    }

    pub fn keep_blob(&mut self, cx: &Cx, id: BlockId, verdict: &Verdict) {
        self.end(cx, id.root);
        let held = match verdict {
            Verdict::Available(encoded) => {
                let mut held = Verified::new(encoded.commitment());
                held.complete(encoded.clone());
                Some(held)
            }
            Verdict::Invalid(_) => None,
        };
        let rebuilt = &mut self.blobs.rebuilt;
        rebuilt.push_back((id, held, cx.now));
        rebuilt.drain(..rebuilt.len().saturating_sub(MAX_KEPT.0));
        let mut bytes = 0;
        for (_, held, _) in rebuilt.iter_mut().rev().skip(1) {
            bytes += held.as_ref().map_or(0, Verified::bytes);
            held.take_if(|_| bytes > MAX_KEPT.1);
        }
    }

    /// A block's recipe has come a step further, or has failed. Says whether the block is being gathered.
    pub fn on_draft(&mut self, now: Time, block: Root, goes_on: bool) -> bool {
        let arrival = self.arrivals.iter_mut().find(|it| it.id.root == block && !it.is_gathered());
        let Some(arrival) = arrival else { return false };
        arrival.waits_until = if goes_on { now + STALLED } else { now };
        self.repair_at = self.repair_at.min(arrival.waits_until);
        true
    }

    /// True while this block's recipe is being gathered.
    pub(super) fn has_recipe(&self, block: Root) -> bool {
        self.arrivals.iter().any(|it| it.reason == Reason::Recipe(block))
    }

    /// Housekeeping. Drops the blobs that have stalled, and those that nobody will ask for any more.
    pub fn tend_blobs(&mut self, cx: &Cx, awaits_block: impl Fn(BlockId) -> bool) {
        let now = cx.now;
        for (id, held, since) in &mut self.blobs.rebuilt {
            held.take_if(|_| now - *since > GIVE_UP && !awaits_block(*id));
        }
        let blobs = self.arrivals.iter().filter(|it| it.reason.is_blob());
        let stalled = blobs.filter(|it| {
            now - it.gained_at > GIVE_UP
                || (it.reason != Reason::Slice && now - it.began_at > RECIPE_TIME)
        });
        let stalled = stalled.map(|it| it.id.root);
        Vec::from_iter(stalled).into_iter().for_each(|root| self.end(cx, root));
    }
}

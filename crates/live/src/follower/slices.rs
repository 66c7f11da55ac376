//! A follower's slices. Each is gathered as a block is, under its blob's name.

use std::collections::VecDeque;
use std::time::Duration;

use swell_codec::Verdict;

use super::{Follower, Reason};
use crate::cx::Cx;
use crate::serving::MAX_FEEDS;
use crate::transfers::Verified;
use crate::{BlockId, MAX_SLICE_BYTES, Time};

/// So many slices are gathered at once. The other feeds are kept for blocks.
const MAX_GATHERED: usize = MAX_FEEDS / 2;
/// A slice that has gained nothing for this long is given up, and is asked for afresh.
const GIVE_UP: Duration = Duration::from_secs(2);
/// The latest slices are kept for this node's own followers: so many, and so many bytes with their parity.
const MAX_KEPT: (usize, u64) = (64, 4 * MAX_SLICE_BYTES);

#[derive(Default)]
pub(super) struct Slices {
    /// Each slice that has been rebuilt, oldest first. The older ones have lost their chunks.
    rebuilt: VecDeque<(BlockId, Option<Verified>, Time)>,
}

impl Follower {
    /// True if this slice is being gathered, or one more may be.
    pub fn has_room_for_slice(&self, id: BlockId) -> bool {
        self.arrival(id.root).is_some()
            || self.arrivals.iter().filter(|it| it.reason == Reason::Slice).count() < MAX_GATHERED
    }

    /// The chunks that this node has of a slice.
    pub fn slice(&self, id: BlockId) -> Option<&Verified> {
        let rebuilt = self.slices.rebuilt.iter().find(|it| it.0 == id);
        rebuilt.and_then(|it| it.1.as_ref()).or_else(|| self.held(id.root))
    }

    pub fn keep_slice(&mut self, cx: &Cx, id: BlockId, verdict: &Verdict) {
        self.end(cx, id.root);
        let held = match verdict {
            Verdict::Available(encoded) => {
                let mut held = Verified::new(encoded.commitment());
                held.complete(encoded.clone());
                Some(held)
            }
            Verdict::Invalid(_) => None,
        };
        let rebuilt = &mut self.slices.rebuilt;
        rebuilt.push_back((id, held, cx.now));
        rebuilt.drain(..rebuilt.len().saturating_sub(MAX_KEPT.0));
        let mut bytes = 0;
        for (_, held, _) in rebuilt.iter_mut().rev() {
            bytes += held.as_ref().map_or(0, Verified::bytes);
            held.take_if(|_| bytes > MAX_KEPT.1);
        }
    }

    /// Housekeeping. Drops the slices that have stalled, and those that nobody will ask for any more.
    pub fn tend_slices(&mut self, cx: &Cx, awaits_block: impl Fn(BlockId) -> bool) {
        let now = cx.now;
        for (id, held, since) in &mut self.slices.rebuilt {
            held.take_if(|_| now - *since > GIVE_UP && !awaits_block(*id));
        }
        let slices = self.arrivals.iter().filter(|it| it.reason == Reason::Slice);
        let stalled = slices.filter(|it| now - it.gained_at > GIVE_UP).map(|it| it.id.root);
        Vec::from_iter(stalled).into_iter().for_each(|root| self.end(cx, root));
    }
}

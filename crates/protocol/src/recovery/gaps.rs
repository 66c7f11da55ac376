//! The blocks of which this node may lack some of its lane.
//!
//! A node that was away from a chain with short slots has thousands, and plans every few
//! milliseconds. So each plan sees only the newest, and a window that moves over the rest. Gaps
//! that nobody can fill thus do not hide older ones.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use crate::{BlockId, Time};

/// So many of the newest gaps are in view, and so many in the window.
const IN_VIEW: usize = 128;
/// The window stays for this long, in which a lookup reaches every link.
const STAY: Duration = Duration::from_secs(6);

#[derive(Default)]
pub(super) struct Gaps {
    all: BTreeSet<BlockId>,
    /// The window has the gaps just before this block, or else those just before the newest.
    window_end: Option<BlockId>,
    moved_at: Time,
}

impl Gaps {
    pub fn contains(&self, id: BlockId) -> bool {
        self.all.contains(&id)
    }

    pub fn insert(&mut self, id: BlockId) {
        self.all.insert(id);
    }

    /// The gaps to work on now. Those of them that are no longer `is_open` are forgotten.
    pub fn in_view(&mut self, now: Time, is_open: impl Fn(BlockId) -> bool) -> Vec<BlockId> {
        let mut seen: Vec<_> = self.all.iter().rev().take(IN_VIEW).copied().collect();
        let end = seen.last().map(|&last| self.window_end.map_or(last, |end| end.min(last)));
        let mut older = self.all.range((Unbounded, end.map_or(Unbounded, Excluded))).rev();
        seen.extend(older.by_ref().take(IN_VIEW));
        if now - self.moved_at >= STAY {
            self.moved_at = now;
            self.window_end = older.next().and(seen.last().copied());
        }
        seen.retain(|id| is_open(*id) || !self.all.remove(id));
        seen
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::*;

    #[test]
    fn thousands_of_gaps_are_seen_a_few_at_a_time_and_all_in_the_end() {
        let mut gaps = Gaps::default();
        (0..1000).for_each(|slot| gaps.insert(BlockId { slot, root: root(0) }));
        let mut seen = BTreeSet::new();
        for round in 0..7 {
            let in_view = gaps.in_view(START + STAY * round, |id| id.slot != 998);
            assert!(in_view.len() <= 2 * IN_VIEW && in_view[0].slot == 999);
            seen.extend(in_view);
        }
        assert_eq!((seen.len(), gaps.all.len(), gaps.window_end), (999, 999, None));
    }

    #[test]
    #[should_panic(expected = "a real gap waits")]
    fn known_issue_n_bounds3_headers_with_no_block_keep_an_older_gap_waiting() {
        let mut gaps = Gaps::default();
        (0..13_000).for_each(|slot| gaps.insert(BlockId { slot, root: root(0) }));
        let is_seen =
            |wait: &Duration| gaps.in_view(START + *wait, |_| true).iter().any(|id| id.slot == 0);
        let wait = (0..).map(|turn| STAY * turn).find(is_seen).unwrap();
        assert!(wait < 10 * STAY, "a real gap waits for {wait:?}");
    }
}

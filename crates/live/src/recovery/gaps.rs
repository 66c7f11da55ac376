//! The blocks of which this node may lack something that it [owes](super::owed).
//!
//! A node that was away from a chain with short slots has thousands, and plans every few
//! milliseconds. So each plan sees only the newest, and a window on the rest. A proposer can sign
//! headers that nobody can fill, so proposers take turns in the window, and those whose gaps have
//! wasted the fewest questions are asked about first. Such headers thus delay only their own signer's.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use crate::{BlockId, PublicKey, Slot, Time};

/// So many of the newest gaps are in view, and so many in the window.
const IN_VIEW: usize = 128;
/// A gap stays in the window for this long, in which a lookup reaches every link.
const STAY: Duration = Duration::from_secs(6);
/// A plan looks at so many to fill the window. After a start, most turn out to be no gaps.
const MAX_TRIED: usize = 4 * IN_VIEW;

/// The gaps in one proposer's blocks.
#[derive(Default)]
struct Queue {
    gaps: BTreeSet<BlockId>,
    /// The last that entered the window. The one before it is next.
    last: Option<BlockId>,
    /// The questions that were wasted on those that left the window unfilled.
    wasted: u64,
}

#[derive(Default)]
pub(super) struct Gaps {
    all: BTreeMap<BlockId, PublicKey>,
    /// Those that have not been looked at since they were added.
    unsifted: BTreeSet<BlockId>,
    queues: BTreeMap<PublicKey, Queue>,
    /// The keys of the queues, in turn.
    turns: VecDeque<PublicKey>,
    /// Its gaps, and when each entered.
    window: BTreeMap<BlockId, Time>,
    /// The questions that have been wasted so far on each proposer's gaps in view.
    wasting: BTreeMap<PublicKey, u64>,
}

impl Gaps {
    pub fn contains(&self, id: BlockId) -> bool {
        self.all.contains_key(&id)
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    /// The gaps as far as this slot, oldest first.
    pub fn until(&self, last: Slot) -> impl Iterator<Item = BlockId> {
        self.all.keys().copied().take_while(move |id| id.slot <= last)
    }

    /// Those that are [in view](Self::in_view).
    pub fn viewed(&self) -> impl Iterator<Item = BlockId> {
        self.all.keys().rev().take(IN_VIEW).chain(self.window.keys()).copied()
    }

    /// Forgets those of the new ones that are not `is_open`, and the oldest while they are not. So the count is true.
    pub fn sift(&mut self, is_open: impl Fn(BlockId) -> bool) {
        let oldest = Vec::from_iter(self.all.keys().copied().take_while(|&id| !is_open(id)));
        let new = std::mem::take(&mut self.unsifted).into_iter().filter(|&id| !is_open(id));
        new.chain(oldest).for_each(|id| self.remove(id));
    }

    /// How many waves of questions have been wasted on the gaps of this one's proposer.
    pub fn wasted_on(&self, id: BlockId) -> u64 {
        let wasted = |key| self.queues[key].wasted + self.wasting.get(key).unwrap_or(&0);
        self.all.get(&id).map_or(0, wasted)
    }

    pub fn insert(&mut self, id: BlockId, proposer: PublicKey) {
        if self.all.get(&id).is_some_and(|known| *known != proposer) {
            self.remove(id);
        }
        self.all.insert(id, proposer);
        self.unsifted.insert(id);
        if !self.queues.contains_key(&proposer) {
            self.turns.push_front(proposer);
        }
        self.queues.entry(proposer).or_default().gaps.insert(id);
    }

    fn remove(&mut self, id: BlockId) {
        let Some(proposer) = self.all.remove(&id) else { return };
        let queue = self.queues.get_mut(&proposer).expect("a gap has a queue");
        queue.gaps.remove(&id);
        let (is_empty, had_place) = (queue.gaps.is_empty(), self.window.remove(&id).is_some());
        if is_empty || had_place {
            self.turns.retain(|&other| other != proposer);
        }
        if is_empty {
            self.queues.remove(&proposer);
        } else if had_place {
            // A gap that is filled hands its place to its proposer's next.
            self.turns.push_front(proposer);
        }
    }

    /// The gaps to work on now. Those of them that are no longer `is_open` are forgotten. `waves` says
    /// how many waves of questions there have been about one. All but the first count as wasted.
    pub fn in_view(
        &mut self,
        now: Time,
        is_open: impl Fn(BlockId) -> bool,
        waves: impl Fn(BlockId) -> u32,
    ) -> Vec<BlockId> {
        let wasted = |id| u64::from(waves(id).saturating_sub(1));
        let newest = Vec::from_iter(self.all.keys().rev().take(IN_VIEW).copied());
        let Some(&end) = newest.last() else { return newest };
        self.window.retain(|&id, _| id < end);
        for id in Vec::from_iter(newest.iter().chain(self.window.keys()).copied()) {
            if !is_open(id) {
                self.remove(id);
            }
        }
        for (id, _) in self.window.extract_if(.., |_, &mut since| now - since >= STAY) {
            self.queues.entry(self.all[&id]).and_modify(|queue| queue.wasted += wasted(id));
        }
        self.fill_window(now, end, is_open);
        let newest = newest.into_iter().filter(|&id| self.contains(id));
        let in_view = Vec::from_iter(newest.chain(self.window.keys().rev().copied()));
        self.wasting.clear();
        for &id in &in_view {
            *self.wasting.entry(self.all[&id]).or_default() += wasted(id);
        }
        in_view
    }

    /// Takes gaps before `end` from the proposers in turn. One that is closed costs no turn.
    fn fill_window(&mut self, now: Time, end: BlockId, is_open: impl Fn(BlockId) -> bool) {
        let mut waiting = self.all.range(..end).take(MAX_TRIED).count() - self.window.len();
        while waiting > 0 && self.window.len() < IN_VIEW {
            let queue = self.queues.get_mut(&self.turns[0]).expect("a turn has a queue");
            let before = |end| queue.gaps.range(..end).rev();
            let mut round = before(queue.last.unwrap_or(end).min(end)).chain(before(end));
            if let Some(&id) = round.find(|id| !self.window.contains_key(id)) {
                (queue.last, waiting) = (Some(id), waiting - 1);
                if !is_open(id) {
                    self.remove(id);
                    continue;
                }
                self.window.insert(id, now);
            }
            self.turns.rotate_left(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PeerId;
    use crate::fixture::*;

    fn gaps(count: u64, proposer: impl Fn(u64) -> u64) -> Gaps {
        let keys = Vec::from_iter((0..400).map(|peer| key(PeerId(peer)).public()));
        let mut gaps = Gaps::default();
        for slot in 0..count {
            gaps.insert(BlockId { slot, root: root(0) }, keys[proposer(slot) as usize]);
        }
        gaps
    }

    #[test]
    fn thousands_of_gaps_are_seen_a_few_at_a_time_and_all_in_the_end() {
        for proposers in [1, 7, 400] {
            let (mut gaps, mut seen) = (gaps(1000, |slot| slot % proposers), BTreeSet::new());
            for round in 0..if proposers == 1 { 7 } else { 10 } {
                let in_view = gaps.in_view(START + STAY * round, |id| id.slot != 998, |_| 1);
                assert!(in_view.len() <= 2 * IN_VIEW && in_view[0].slot == 999);
                seen.extend(in_view);
            }
            assert_eq!((seen.len(), gaps.all.len()), (999, 999));
        }
    }

    #[test]
    fn headers_with_no_block_do_not_keep_another_proposers_older_gaps_waiting() {
        for liars in [1, 13, 333] {
            // Of the honest proposer's 5,000, only the oldest 50 are open, and each is filled once seen.
            let mut gaps = gaps(18_000, |slot| if slot < 5000 { 0 } else { 1 + slot % liars });
            let (mut open, mut wait) = (BTreeSet::from_iter(0..50), Duration::ZERO);
            while !open.is_empty() {
                let is_open = |id: BlockId| id.slot >= 5000 || open.contains(&id.slot);
                let in_view = gaps.in_view(START + wait, is_open, |_| 1);
                in_view.iter().for_each(|id| _ = open.remove(&id.slot));
                wait += ms(250);
                assert!(wait < 10 * STAY, "a real gap waits");
            }
        }
    }
}

//! Fetches the blocks that the feed lacks, as a client's gets would.
//!
//! A validator that was away fetches only its lane of each missed block, and its feed needs the whole. It pays for that
//! only while its feed is in use, and for a few blocks at a time, so that live blocks keep the link.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use swell_codec::Root;
use swell_protocol::Time;

/// So many blocks are fetched at once, which hides the round trips of short ones.
const MAX_FETCHES: usize = 16;
/// Beyond one block, no more than this is fetched at once.
const MAX_FETCH_BYTES: u64 = 8 << 20;
/// A block makes way for others if in this time neither it nor one ahead of it has gained one part in so many.
/// Each further turn is as much longer, for slow links.
const TURN: Duration = Duration::from_secs(5);
const GAIN_PART: u64 = 8;
/// A fetch ends this long after it was last renewed. It outlasts the pause between the driver's chores.
pub const LEASE: Duration = Duration::from_secs(2);

struct Fetch {
    root: Root,
    bytes: u64,
    /// When its turn began or was last prolonged, and how many of its bytes had come then.
    mark: (Time, u64),
}

#[derive(Default)]
pub struct Fetcher {
    /// In the order in which they begin.
    waiting: VecDeque<Root>,
    running: Vec<Fetch>,
    /// How many turns each wanted root has had.
    turns: HashMap<Root, u32>,
}

impl Fetcher {
    /// Replaces the wanted roots. They are in slot order, which holds among those that have had equally many turns.
    pub fn want(&mut self, mut roots: Vec<Root>) {
        let turns = |root| self.turns.get(root).copied().unwrap_or(0);
        self.turns = roots.iter().map(|root| (*root, turns(root))).collect();
        self.running.retain(|fetch| self.turns.contains_key(&fetch.root));
        roots.sort_by_key(|root| self.turns[root]);
        self.waiting = roots.into();
    }

    /// The roots whose leases must be renewed.
    pub fn running(&self) -> impl Iterator<Item = Root> {
        self.running.iter().map(|fetch| fetch.root)
    }

    /// Prolongs the turns of the blocks that gain, and of those that wait behind them for the link. If those made way,
    /// the feed would wait for them until all others had had a turn. `gathered_bytes` gives what has come of a block.
    pub fn note_gains(&mut self, now: Time, gathered_bytes: impl Fn(Root) -> u64) {
        let mut is_moving = false;
        for fetch in &mut self.running {
            let gathered = gathered_bytes(fetch.root);
            if gathered > fetch.mark.1 + fetch.bytes / GAIN_PART {
                (is_moving, fetch.mark.1) = (true, gathered);
            }
            if is_moving {
                fetch.mark.0 = now;
            }
        }
    }

    /// Ends the fetches that are over, and gives the roots of those that begin. `lacked_bytes` gives the length of a
    /// block that is still lacking.
    pub fn start(&mut self, now: Time, lacked_bytes: impl Fn(Root) -> Option<u64>) -> Vec<Root> {
        self.running.retain(|fetch| {
            now < fetch.mark.0 + TURN * self.turns[&fetch.root]
                && lacked_bytes(fetch.root).is_some()
        });
        let mut started = Vec::new();
        while self.running.len() < MAX_FETCHES
            && let Some(&root) = self.waiting.front()
        {
            if let Some(bytes) = lacked_bytes(root).filter(|_| self.running().all(|it| it != root))
            {
                let running: u64 = self.running.iter().map(|fetch| fetch.bytes).sum();
                if !self.running.is_empty() && running + bytes > MAX_FETCH_BYTES {
                    break;
                }
                *self.turns.entry(root).or_default() += 1;
                self.running.push(Fetch { root, bytes, mark: (now, 0) });
                started.push(root);
            }
            self.waiting.pop_front();
        }
        started
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn roots(count: u8) -> Vec<Root> {
        (0..count).map(|it| Root::from_bytes([it; 32])).collect()
    }

    #[test]
    fn large_blocks_are_fetched_one_by_one_and_short_ones_together() {
        for (bytes, at_once) in [(16 << 20, 1), (MAX_FETCH_BYTES / 3, 3), (2000, MAX_FETCHES)] {
            let (mut fetcher, roots) = (Fetcher::default(), roots(100));
            fetcher.want(roots.clone());
            assert_eq!(fetcher.start(Time::ZERO, |_| Some(bytes)), roots[..at_once]);
            let next = fetcher.start(Time::ZERO, |root| (root != roots[0]).then_some(bytes));
            assert_eq!(next, [roots[at_once]]);
        }
    }

    #[test]
    fn blocks_that_wait_behind_a_slow_one_keep_their_turns() {
        let (mut fetcher, roots) = (Fetcher::default(), roots(100));
        for turn in 0..4 {
            let now = Time::ZERO + TURN * turn;
            fetcher
                .note_gains(now, |root| if root == roots[0] { u64::from(turn) * 200 } else { 0 });
            fetcher.want(roots.clone());
            fetcher.start(now, |_| Some(1000));
            assert_eq!(Vec::from_iter(fetcher.running()), roots[..MAX_FETCHES]);
        }
    }

    #[test]
    fn a_block_that_nobody_has_makes_way_and_is_tried_again_for_longer() {
        let (mut fetcher, roots) = (Fetcher::default(), roots(2));
        let mut start_at = |turns| {
            fetcher.want(roots.clone());
            fetcher.start(Time::ZERO + TURN * turns, |_| Some(MAX_FETCH_BYTES))
        };
        let started = [0, 1, 2, 3, 4].map(|turns| start_at(turns).pop());
        assert_eq!(started, [Some(0), Some(1), Some(0), None, Some(1)].map(|it| Some(roots[it?])));
    }
}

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
/// A block that has not come in this time makes way for others. Each further turn is as much longer, for slow links.
const TURN: Duration = Duration::from_secs(5);
/// A fetch ends this long after it was last renewed. It outlasts the pause between the driver's chores.
pub const LEASE: Duration = Duration::from_secs(2);

struct Fetch {
    root: Root,
    bytes: u64,
    until: Time,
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

    /// Ends the fetches that are over, and gives the roots of those that begin. `lacked_bytes` gives the length of a
    /// block that is still lacking.
    pub fn start(&mut self, now: Time, lacked_bytes: impl Fn(Root) -> Option<u64>) -> Vec<Root> {
        self.running.retain(|fetch| now < fetch.until && lacked_bytes(fetch.root).is_some());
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
                let turns = self.turns.entry(root).or_default();
                *turns += 1;
                self.running.push(Fetch { root, bytes, until: now + TURN * *turns });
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

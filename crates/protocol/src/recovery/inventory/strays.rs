//! The blocks that too few peers list for their word to be trusted, as those that a chain has supplied.
//!
//! They may be the last copies, or a liar's junk. So they are fetched under stand-ins, which claim nothing, and each
//! peer's have a share of the room. Only a few of one peer's are under way at once, so junk holds up only its own list.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use swell_codec::Root;

use crate::{Header, PeerId, Time};

/// So many of one peer's are fetched at once.
const WINDOW: usize = 16;
/// A slow lister looks like a liar that drips its junk, so they are taken for as long as a block is promised. Each
/// that comes adds a moment, and some times what the downlink needs for it.
const TIME: Duration = Duration::from_secs(600);
const MOMENT: Duration = Duration::from_millis(200);
const LINK_TIMES: f64 = 4.0;

/// A header, and for which part of a lease it is owed yet.
type Stray = (Header, f64);

#[derive(Default)]
struct Queue {
    /// The next is last: the newest that its lister has all of.
    waiting: VecDeque<Header>,
    under_way: Vec<Header>,
    /// How many have been added, and the bytes of those that were taken.
    count: usize,
    bytes: u64,
}

#[derive(Default)]
pub(super) struct Strays {
    queues: BTreeMap<PeerId, Queue>,
    /// The most that any lister has left of each, so that a liar cannot shorten that.
    left: BTreeMap<Root, f64>,
    ends_at: Option<Time>,
}

impl Strays {
    /// Says whether there was room among this peer's `most`.
    pub fn add(
        &mut self,
        peer: PeerId,
        (header, left): Stray,
        is_whole: bool,
        most: usize,
    ) -> bool {
        let queue = self.queues.entry(peer).or_default();
        queue.count += 1;
        if queue.count <= most {
            if is_whole {
                queue.waiting.push_back(header)
            } else {
                queue.waiting.push_front(header)
            }
            let longest = self.left.entry(header.id().root).or_default();
            *longest = longest.max(left);
        }
        queue.count <= most
    }

    /// The next to fetch, with their listers. All together may have so many `bytes`.
    pub fn take(
        &mut self,
        now: Time,
        (bytes, downlink): (u64, f64),
        has_come: impl Fn(&Header) -> bool,
        is_wanted: impl Fn(&Header) -> bool,
    ) -> Vec<(PeerId, Stray)> {
        if self.queues.is_empty() {
            return Vec::new();
        }
        let size = |header: &Header| header.commitment.layout().block_bytes();
        let (ends_at, share) =
            (self.ends_at.get_or_insert(now + TIME), bytes / self.queues.len() as u64);
        let mut taken: BTreeMap<Root, (PeerId, Stray)> = BTreeMap::new();
        for (&peer, queue) in &mut self.queues {
            for header in queue.under_way.extract_if(.., |header| has_come(header)) {
                let seconds = LINK_TIMES * size(&header) as f64 / downlink.max(1e5);
                *ends_at = *ends_at + MOMENT + Duration::from_secs_f64(seconds);
            }
            while queue.under_way.len() < WINDOW
                && now < *ends_at
                && let Some(header) = queue.waiting.pop_back()
            {
                let root = header.id().root;
                if is_wanted(&header)
                    && !taken.contains_key(&root)
                    && queue.bytes + size(&header) <= share
                {
                    queue.bytes += size(&header);
                    queue.under_way.push(header);
                    taken.insert(root, (peer, (header, self.left[&root])));
                }
            }
        }
        taken.into_values().collect()
    }

    /// How many wait, at least. Several peers may have listed the same.
    pub fn count_waiting(&self, now: Time) -> usize {
        let queues = self.queues.values().filter(|_| self.ends_at.is_none_or(|at| now < at));
        queues.map(|queue| queue.waiting.len()).max().unwrap_or(0)
    }

    /// Whether every one has come, or their time is over.
    pub fn are_over(&self, now: Time) -> bool {
        let is_empty = |queue: &Queue| queue.waiting.is_empty() && queue.under_way.is_empty();
        self.ends_at.is_some_and(|at| now >= at) || self.queues.values().all(is_empty)
    }

    /// Whether none is left, but behind those that are under way.
    pub fn are_taken(&self, now: Time) -> bool {
        let is_held_up =
            |queue: &Queue| queue.waiting.is_empty() || queue.under_way.len() == WINDOW;
        self.ends_at.is_some_and(|at| now >= at) || self.queues.values().all(is_held_up)
    }
}

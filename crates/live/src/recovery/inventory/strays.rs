//! The blocks that too few peers list for their word to be trusted, as those that a chain has supplied.
//!
//! They may be the last copies, or a liar's junk. So they are fetched under stand-ins, which claim nothing, and each
//! peer's have a share of the room. Only a few of one peer's are under way at once, so junk holds up only its own list.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use swell_codec::Root;

use crate::{Header, PeerId, Time};

/// So many of one peer's are fetched at once.
const WINDOW: usize = 16;
/// A peer may also list so many that others have, which is twice what a chain may supply.
const MAX_REPEATED: usize = 8192;
/// A slow lister looks like a liar that drips its junk, so they are waited for during only so long, and then taken in the
/// background. Each that comes adds a moment, and some times what the downlink needs for it.
pub(super) const TIME: Duration = Duration::from_secs(600);
const MOMENT: Duration = Duration::from_millis(200);
const LINK_TIMES: f64 = 4.0;
/// A node that has not looked at them for this long was paused, behind or cut off.
const PAUSE: Duration = Duration::from_secs(2);

/// A header, and for which part of a lease it is owed yet.
pub(super) type Stray = (Header, f64);

#[derive(Default)]
struct Queue {
    /// The next is last: of those that its lister has all of, the one that it owes for longest, and then the newest.
    /// So those that it has deleted by their turn, which never leave the window, hold up none that it still has.
    waiting: BTreeMap<(bool, u8, usize), Root>,
    under_way: Vec<Header>,
    /// Those that were offered and did not come, as damaged ones do. They are still sought.
    failed: Vec<Header>,
    /// All that it has listed. A list that was not whole is sent again.
    listed: BTreeSet<Root>,
    /// Those that were over its share, which grows as other lists turn out to need less.
    put_off: VecDeque<Root>,
    /// How many it has added that were new, and how many that were not.
    counts: [usize; 2],
    /// The bytes of all those but the ones that were not wanted, and of those that were taken.
    listed_bytes: u64,
    taken_bytes: u64,
}

impl Queue {
    fn fits(&self, header: &Header, [share, largest]: [u64; 2]) -> bool {
        self.taken_bytes + size(header).min(largest) <= share
    }

    /// The next to decide on, if the window has room.
    fn next(&mut self, room: [u64; 2], all: &BTreeMap<Root, Stray>) -> Option<Stray> {
        let root = match self.put_off.front() {
            _ if self.under_way.len() >= WINDOW => None,
            Some(root) if self.fits(&all[root].0, room) => self.put_off.pop_front(),
            _ => self.waiting.pop_last().map(|(_, root)| root),
        };
        root.map(|root| all[&root])
    }
}

#[derive(Default)]
pub(super) struct Strays {
    /// Each has the most that any lister has left, so that a liar cannot shorten that. That does not run down, so
    /// it is zero once the block has been decided on, and only later lists count.
    all: BTreeMap<Root, Stray>,
    queues: BTreeMap<PeerId, Queue>,
    ends_at: Option<Time>,
    looked_at: Time,
    /// A block from before the limit was lowered to this takes no more of the room.
    largest: u64,
}

impl Strays {
    pub fn new(largest: u64) -> Self {
        Self { largest, ..Self::default() }
    }

    /// Says whether there was room. This peer may bring the `most` new ones.
    pub fn add(
        &mut self,
        peer: PeerId,
        (header, left): Stray,
        is_whole: bool,
        most: usize,
    ) -> bool {
        // A peer that links late has its own time.
        self.ends_at.take_if(|_| !self.queues.contains_key(&peer));
        let (queue, root) = (self.queues.entry(peer).or_default(), header.id().root);
        let kind = usize::from(self.all.contains_key(&root));
        if queue.counts[kind] >= [most, MAX_REPEATED][kind] {
            return false;
        }
        if queue.listed.insert(root) {
            queue.counts[kind] += 1;
            queue.listed_bytes += size(&header).min(self.largest);
            let place = (is_whole, (left * f64::from(u8::MAX)) as u8, queue.counts.iter().sum());
            queue.waiting.insert(place, root);
        }
        let (_, longest) = self.all.entry(root).or_insert((header, left));
        *longest = longest.max(left);
        true
    }

    /// Their time runs only while this node looks at them, and `could_fetch` and save them.
    pub fn tend(&mut self, now: Time, could_fetch: bool) {
        let last = std::mem::replace(&mut self.looked_at, now);
        if !could_fetch || now - last > PAUSE {
            self.ends_at = self.ends_at.map(|at| if last < at { at + (now - last) } else { at });
        }
    }

    /// Has those that have failed give up their places. Junk that nobody even offers keeps them.
    pub fn set_aside(&mut self, has_failed: impl Fn(PeerId, Root) -> bool) {
        for (&peer, queue) in &mut self.queues {
            queue
                .failed
                .extend(queue.under_way.extract_if(.., |it| has_failed(peer, it.id().root)));
        }
    }

    /// Whether their time is not over.
    pub fn are_awaited(&self, now: Time) -> bool {
        self.ends_at.is_none_or(|at| now < at)
    }

    /// Whether it has begun too.
    pub fn is_time_running(&self, now: Time) -> bool {
        self.ends_at.is_some_and(|at| now < at)
    }

    /// The next to fetch, with their listers. All together may have so many `bytes`.
    pub fn take(
        &mut self,
        now: Time,
        (bytes, downlink): (u64, f64),
        has_come: impl Fn(&Header) -> bool,
        is_wanted: impl Fn(&Stray) -> bool,
    ) -> Vec<(PeerId, Stray)> {
        if self.queues.is_empty() {
            return Vec::new();
        }
        let ends_at = self.ends_at.get_or_insert(now + TIME);
        for queue in self.queues.values_mut() {
            queue.failed.retain(|header| !has_come(header));
            for header in queue.under_way.extract_if(.., |header| has_come(header)) {
                let seconds = LINK_TIMES * size(&header) as f64 / downlink.max(1e5);
                if now < *ends_at {
                    *ends_at += MOMENT + Duration::from_secs_f64(seconds);
                }
            }
        }
        let (mut taken, mut last_share) = (BTreeMap::new(), None);
        while let share = self.share(bytes)
            && last_share.replace(share) != Some(share)
        {
            for (&peer, queue) in &mut self.queues {
                while let Some(stray) = queue.next([share, self.largest], &self.all) {
                    let (header, root) = (stray.0, stray.0.id().root);
                    if taken.contains_key(&root) || stray.1 == 0.0 || !is_wanted(&stray) {
                        queue.listed_bytes -= size(&header).min(self.largest);
                    } else if queue.fits(&header, [share, self.largest]) {
                        queue.taken_bytes += size(&header).min(self.largest);
                        queue.under_way.push(header);
                        taken.insert(root, (peer, stray));
                    } else {
                        queue.put_off.push_back(root);
                        continue;
                    }
                    self.all.insert(root, (header, 0.0));
                }
            }
        }
        taken.into_values().collect()
    }

    /// The most that one peer's may have of this room. What the shorter lists do not need goes to the others.
    fn share(&self, mut room: u64) -> u64 {
        let mut needs = Vec::from_iter(self.queues.values().map(|queue| queue.listed_bytes));
        needs.sort_unstable();
        let mut sharers = needs.len() as u64;
        for need in needs {
            if sharers == 1 || need > room / sharers {
                break;
            }
            (room, sharers) = (room - need, sharers - 1);
        }
        room / sharers
    }

    /// How many wait, at least. Several peers may have listed the same. Those behind a whole window that has lapsed
    /// will have no turn.
    pub fn count_waiting(&self, now: Time, is_gap: impl Fn(Root) -> bool) -> usize {
        let moves = |it: &&Queue| {
            it.under_way.len() < WINDOW || it.under_way.iter().any(|it| is_gap(it.id().root))
        };
        let queues = self.queues.values().filter(|_| self.are_awaited(now)).filter(moves);
        queues.map(|queue| queue.waiting.len()).max().unwrap_or(0)
    }

    pub fn have_all_come(&self) -> bool {
        let is_empty =
            |it: &Queue| it.waiting.is_empty() && it.under_way.is_empty() && it.failed.is_empty();
        self.queues.values().all(is_empty)
    }

    /// Whether none is left, but behind those that are under way.
    pub fn are_taken(&self, now: Time) -> bool {
        let is_held_up =
            |queue: &Queue| queue.waiting.is_empty() || queue.under_way.len() == WINDOW;
        !self.are_awaited(now) || self.queues.values().all(is_held_up)
    }
}

fn size(header: &Header) -> u64 {
    header.commitment.layout().block_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::*;

    /// Signed headers are added after the stand-ins, and their lister may delete the oldest before their turn.
    #[test]
    fn blocks_that_are_about_to_expire_hold_up_none_that_is_owed_for_longer() {
        let mut strays = Strays::default();
        let headers = Vec::from_iter((0..40).map(|tag| header_by(PROPOSER, SLOT, 9, tag)));
        for (at, &header) in headers.iter().enumerate() {
            assert!(strays.add(PROPOSER, (header, if at < 3 { 0.9 } else { 0.1 }), true, 40));
        }
        let taken = strays.take(START, (u64::MAX, 1e6), |_| false, |_| true);
        assert!(headers[..3].iter().all(|it| taken.iter().any(|(_, (header, _))| header == it)));
    }
}

//! The room that old blocks share, and whose turn it is.
//!
//! A fetch starts only when it has a *place*, for all the bytes that it will take. No live block takes a
//! place away, and neither does another fetch while the room as a whole gains. So what is begun gets done,
//! however long the backlog. Only when the room is *stuck* does the fetch that has least to lose make way,
//! for one that has other holders to try. Those that have more are thus kept, even if all holders are slow.

use std::time::Duration;

use swell_codec::{Commitment, Root};

use super::{Entry, FETCH_TURN, Memory, Use, use_of};
use crate::signal::Goal;
use crate::transfers::env::Env;
use crate::{BlockId, IndexSet, Time};

/// The room gains if a turn brings one part in so many of the downlink, or of the blocks that have places.
const DOWNLINK_PART: f64 = 8.0;
const BLOCKS_PART: u64 = 4;
/// A fetch that has been tried before waits twice as long for each try before another makes way for it, so often at most.
const MAX_DOUBLINGS: u32 = 6;

/// What a fetch needs, and then has.
#[derive(Clone, Copy)]
pub(crate) struct Place {
    /// The bytes of the chunks that it gathers.
    gathered: u64,
    /// The most that it takes. A rebuilt block has its parity too.
    bytes: u64,
    /// Whether it comes from this node's own disk.
    is_read: bool,
}

impl Place {
    pub fn new(commitment: Commitment, goal: &Goal, env: &Env) -> Self {
        let layout = commitment.layout();
        let on_disk = env.stock.chunks(commitment.root()).len();
        let [gathered, most] = match goal {
            Goal::Chunks(chunks) if chunks.len() + on_disk < layout.k() => {
                [chunks.len() + on_disk; 2]
            }
            _ => [layout.k(), layout.n()],
        };
        let [gathered, bytes] =
            [gathered, most].map(|chunks| u64::from(chunks) * layout.chunk_bytes() as u64);
        Self { gathered, bytes, is_read: on_disk >= layout.k() }
    }
}

/// A fetch that asks for a place.
pub(crate) struct Applicant {
    pub root: Root,
    pub place: Place,
    pub is_for_client: bool,
    pub attempts: u32,
}

/// For whom a block in the room makes way. Those that are named first go first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Hold {
    /// For anybody, since it is over.
    Finished,
    /// For a client's fetch from peers, which it would have to wait for anyway; and for others if the room is stuck.
    ForCustody,
    /// For another client, if the room is stuck.
    ForClient,
    /// For nobody. It waits for the disk or the codec, and so would the next.
    Busy,
}

struct Occupant {
    id: BlockId,
    hold: Hold,
    held_bytes: u64,
    bytes: u64,
    age: Duration,
    /// Whether it is being read, or fetched. It is neither once it is over.
    is_read: Option<bool>,
}

/// The room as one plan finds it. Fetches apply in their order.
pub(crate) struct Places {
    max_bytes: u64,
    max_count: usize,
    /// In the order in which they make way.
    occupants: Vec<Occupant>,
    is_stuck: bool,
    /// The holders that owe chunks to those that have places.
    owing: IndexSet,
    /// The first fetch that was turned away, and the first read.
    waiting: [Option<Place>; 2],
}

impl Places {
    /// Gives the blocks that must leave if this fetch is to start now, or nothing if it must wait.
    pub fn apply(&mut self, applicant: &Applicant, env: &Env) -> Option<Vec<BlockId>> {
        let place = applicant.place;
        let first = self.waiting[usize::from(place.is_read)];
        let leaving = self.make_way(applicant, env);
        let Some(leaving) = leaving.filter(|_| first.is_none_or(|it| self.may_pass(place, it)))
        else {
            self.waiting[usize::from(place.is_read)] = first.or(Some(place));
            return None;
        };
        self.occupants.retain(|it| it.id.root != applicant.root && !leaving.contains(&it.id));
        self.occupants.push(Occupant {
            id: BlockId::of_root(applicant.root),
            hold: Hold::Busy,
            held_bytes: 0,
            bytes: place.bytes,
            age: Duration::ZERO,
            is_read: Some(place.is_read),
        });
        Some(leaving)
    }

    fn make_way(&self, applicant: &Applicant, env: &Env) -> Option<Vec<BlockId>> {
        let Place { gathered, is_read, .. } = applicant.place;
        let others = || self.occupants.iter().filter(|it| it.id.root != applicant.root);
        // Reads and fetches wait for different things, so neither keeps out the first of the other.
        let is_first = others().all(|it| it.is_read != Some(is_read));
        let rivals = || others().filter(|it| !is_first || it.is_read.is_none());
        let (mut count, mut bytes) = (rivals().count(), rivals().map(|it| it.bytes).sum::<u64>());
        let mut leaving = Vec::new();
        for occupant in rivals() {
            // There are always two places, so that the fetch which has most is never the one to go.
            let is_last = count == 1 && occupant.is_read == Some(false);
            if is_last || (count < self.max_count && bytes + gathered <= self.max_bytes) {
                break;
            } else if !self.gives_way(occupant, applicant, env) {
                return None;
            }
            leaving.push(occupant.id);
            (count, bytes) = (count - 1, bytes - occupant.bytes);
        }
        Some(leaving)
    }

    fn gives_way(&self, occupant: &Occupant, applicant: &Applicant, env: &Env) -> bool {
        let has_had_turn = || {
            let lookup = env.holders.get(applicant.root);
            let mut holders = lookup.into_iter().flat_map(|it| it.claims());
            self.is_stuck
                && occupant.age > FETCH_TURN * (1 << applicant.attempts.min(MAX_DOUBLINGS))
                && holders.any(|(peer, _)| !self.owing.contains(peer.0))
        };
        match occupant.hold {
            Hold::Finished => true,
            Hold::ForCustody => {
                (applicant.is_for_client && !applicant.place.is_read) || has_had_turn()
            }
            Hold::ForClient => applicant.is_for_client && has_had_turn(),
            Hold::Busy => false,
        }
    }

    /// A smaller block may pass the `first` in line, if that still has room once the larger ones are done.
    fn may_pass(&self, place: Place, first: Place) -> bool {
        let smaller =
            self.occupants.iter().filter(|it| it.is_read.is_some() && it.bytes < first.bytes);
        let bytes = smaller.map(|it| it.bytes).sum::<u64>() + place.bytes;
        // One of the same size has found a way that the first had not, by having other holders.
        place.bytes >= first.bytes || bytes + first.gathered <= self.max_bytes
    }
}

/// What the fetches that have places have gained, since they last had gained enough.
#[derive(Default)]
pub(super) struct Progress {
    bytes: u64,
    since: Time,
}

impl Entry {
    /// Its place, which it has until its verdict or until its fetch is stopped.
    pub(super) fn place(&self) -> Option<Place> {
        self.place.filter(|_| self.transfer.fetcher().is_some() || self.transfer.is_decoding())
    }

    fn as_occupant(&self, now: Time, is_requested: bool) -> Option<Occupant> {
        let (transfer, place) = (&self.transfer, self.place());
        let is_busy = transfer.is_decoding() || transfer.is_reading();
        let hold = match place {
            Some(_) if is_busy => Hold::Busy,
            Some(_) if is_requested => Hold::ForClient,
            Some(_) => Hold::ForCustody,
            // A live block that has been left behind unfinished stays on the live ones' account.
            None if is_busy || transfer.fetcher().is_some() => return None,
            None if use_of(transfer) != Use::Fetch => return None,
            None => Hold::Finished,
        };
        Some(Occupant {
            id: transfer.id(),
            hold,
            held_bytes: transfer.held().bytes(),
            bytes: place.map_or(transfer.bytes(), |place| place.bytes),
            age: transfer.age(now),
            // A read that has failed goes on as a fetch.
            is_read: place.map(|place| place.is_read && is_busy),
        })
    }
}

impl Memory {
    pub fn places(&self, now: Time, is_requested: impl Fn(Root) -> bool) -> Places {
        let occupant = |it: &Entry| it.as_occupant(now, is_requested(it.transfer.id().root));
        let mut occupants = Vec::from_iter(self.entries.iter().filter_map(occupant));
        occupants.sort_by_key(|it| (it.hold, it.held_bytes));
        let placed = self.entries.iter().filter(|it| it.place().is_some());
        let requests = placed.filter_map(|it| it.transfer.fetcher()).flat_map(|it| it.requests());
        Places {
            max_bytes: self.max_bytes / 2,
            max_count: self.max_count,
            occupants,
            is_stuck: now - self.progress.since > FETCH_TURN,
            owing: requests.map(|(peer, _)| peer.0).collect(),
            waiting: [None; 2],
        }
    }

    /// Notes whether the room gains.
    pub(super) fn measure_progress(&mut self, now: Time, downlink: f64) {
        let mut gathered = 0;
        for entry in self.entries.touch_all() {
            let held = entry.transfer.held().bytes();
            let gained = held.saturating_sub(std::mem::replace(&mut entry.counted_bytes, held));
            entry.place = entry.place();
            if let Some(place) = entry.place {
                self.progress.bytes += gained;
                gathered += place.gathered;
            }
        }
        let of_link = (downlink * FETCH_TURN.as_secs_f64() / DOWNLINK_PART) as u64;
        if self.progress.bytes >= of_link.min(gathered / BLOCKS_PART) {
            self.progress = Progress { bytes: 0, since: now };
        }
    }
}

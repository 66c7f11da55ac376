//! Who is owed which pieces of one block, and whose turn it is.
//!
//! Pieces are never queued for a peer. They are appended once to a log, and each peer's feed is a
//! cursor into it. So there is no queue to overflow, a slow peer costs no memory and holds up
//! nobody, and nothing is ever dropped: a feed ends only when its peer says stop.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::time::Duration;

use swell_codec::Layout;

use super::peers::Peers;
use super::stock::Stock;
use crate::wire::{Hop, PieceId};
use crate::{IndexSet, PeerId, Purpose, Time};

/// A feed sends this many pieces before the next has a turn, where uplink is scarce and every feed
/// has a backlog for the others to wait behind...
const SCARCE_BURST: f64 = 1.0;
/// ...and up to this many where it is not. They leave in one system call.
const MAX_BURST: f64 = 12.0;
/// A feed that has used up its grant rests for this long beyond it, so that it resumes in a burst.
const REST: Duration = Duration::from_millis(8);
/// How often a feed to a silent peer looks again.
const SILENT_REST: Duration = Duration::from_millis(100);
/// In this long a peer is sent by name what rebuilds a block, and a quarter more for losses.
/// Only a leech wants more.
const QUOTA_PERIOD: Duration = Duration::from_secs(4);
/// A feed keeps its rank while it has been sent, again or by name, no more than one and a half times
/// its log and this many pieces. Or one lane-mate could take the whole uplink, by asking for it.
const FREE_EXTRAS: usize = 32;

/// The order in which feeds get the uplink.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Rank {
    /// To lane-mates. Each of these pieces is awaited by a whole set of subscribers.
    Mate,
    /// To subscribers.
    Subscriber,
    /// To anybody else. Asking is free, so it must not take from the others.
    Asker,
}

impl Rank {
    pub const ALL: [Self; 3] = [Self::Mate, Self::Subscriber, Self::Asker];
}

struct Feed {
    rank: Rank,
    /// The log that it follows and its place there, if it is a standing feed.
    cursor: Option<(Hop, usize)>,
    wanted_proofs: IndexSet,
    wanted_chunks: IndexSet,
    /// How many more pieces it may be sent by name.
    quota: u32,
    quota_renews_at: Time,
    /// How many pieces it has been sent again or by name.
    extras: usize,
    /// No longer than the link's packets in flight.
    lost: VecDeque<(PieceId, Hop)>,
    /// Whether it is in a queue of turns, or resting.
    scheduled: bool,
    stopped: bool,
}

/// A piece that is to be sent now.
pub(super) struct Turn {
    pub peer: PeerId,
    pub id: PieceId,
    pub hop: Hop,
    pub purpose: Purpose,
}

#[derive(Default)]
pub(super) struct Feeds {
    /// What the proposer has sent here for the lane-mates.
    seeds: Log,
    /// Every piece of this node's lane, each proof before its chunks.
    lane: Log,
    /// A stopped feed stays, so that it is not opened again.
    feeds: BTreeMap<PeerId, Feed>,
    /// The feeds that have nothing to send, by what they wait for.
    idle_mates: Vec<PeerId>,
    idle_subscribers: Vec<PeerId>,
    idle_askers: Vec<PeerId>,
    turns: [VecDeque<PeerId>; 3],
    burst: u32,
    sent_in_turn: u32,
    promoted: usize,
    resting: BinaryHeap<Reverse<(Time, PeerId)>>,
}

#[derive(Default)]
struct Log {
    order: Vec<PieceId>,
    proofs: IndexSet,
    chunks: IndexSet,
}

impl Log {
    fn append(&mut self, id: PieceId) -> bool {
        let new = match id {
            PieceId::Proof(group) => self.proofs.insert(group.into()),
            PieceId::Chunk(index) => self.chunks.insert(index.into()),
        };
        if new {
            self.order.push(id);
        }
        new
    }
}

impl Feeds {
    pub fn new(tightness: f64) -> Self {
        Self { burst: (SCARCE_BURST / tightness.powi(2)).min(MAX_BURST) as u32, ..Self::default() }
    }

    fn feed(&mut self, peer: PeerId, rank: Rank) -> &mut Feed {
        self.feeds.entry(peer).or_insert_with(|| Feed {
            rank,
            cursor: None,
            wanted_proofs: IndexSet::default(),
            wanted_chunks: IndexSet::default(),
            quota: 0,
            quota_renews_at: Time::ZERO,
            extras: 0,
            lost: VecDeque::new(),
            scheduled: false,
            stopped: false,
        })
    }

    /// Opens a standing feed of the seeds (for [`Hop::Copy`]) or of the lane, unless the peer has
    /// one or has said stop. Says whether it did.
    pub fn open(&mut self, peer: PeerId, hop: Hop, rank: Rank) -> bool {
        let new = !self.feeds.contains_key(&peer);
        if new {
            self.feed(peer, rank).cursor = Some((hop, 0));
            self.wake(peer);
        }
        new
    }

    /// Ranks a peer that has no feed yet with the subscribers, if fewer than `room` have been.
    pub fn promote(&mut self, peer: PeerId, room: usize) {
        if self.promoted < room && !self.feeds.contains_key(&peer) {
            self.promoted += 1;
            self.feed(peer, Rank::Subscriber);
        }
    }

    /// Adds to what a peer has asked for, unless it has used up its quota. Says whether it did.
    pub fn want(
        &mut self,
        now: Time,
        peer: PeerId,
        layout: Layout,
        proofs: &IndexSet,
        chunks: &IndexSet,
    ) -> bool {
        let feed = self.feed(peer, Rank::Asker);
        if now >= feed.quota_renews_at {
            (feed.quota, feed.quota_renews_at) =
                (layout.k() + layout.k() / 4 + layout.groups(), now + QUOTA_PERIOD);
        }
        if feed.quota == 0 {
            return false;
        }
        feed.stopped = false;
        feed.wanted_proofs.add_all(proofs);
        feed.wanted_chunks.add_all(chunks);
        self.wake(peer);
        true
    }

    pub fn stop(&mut self, peer: PeerId) {
        let feed = self.feed(peer, Rank::Asker);
        (feed.wanted_proofs, feed.wanted_chunks, feed.lost) = Default::default();
        (feed.cursor, feed.stopped) = (None, true);
    }

    pub fn forget(&mut self, peer: PeerId) {
        self.feeds.remove(&peer);
    }

    pub fn resend(&mut self, peer: PeerId, id: PieceId, hop: Hop) {
        if let Some(feed) = self.feeds.get_mut(&peer).filter(|feed| !feed.stopped) {
            if feed.cursor.is_none() {
                let Some(left) = feed.quota.checked_sub(1) else { return };
                feed.quota = left;
            }
            feed.lost.push_back((id, hop));
            self.wake(peer);
        }
    }

    pub fn has_seeds(&self) -> bool {
        !self.seeds.order.is_empty()
    }

    pub fn add_seed(&mut self, id: PieceId) {
        if self.seeds.append(id) {
            std::mem::take(&mut self.idle_mates).into_iter().for_each(|peer| self.wake(peer));
        }
    }

    pub fn add_to_lane(&mut self, id: PieceId) {
        if self.lane.append(id) {
            std::mem::take(&mut self.idle_subscribers).into_iter().for_each(|peer| self.wake(peer));
        }
    }

    /// Lets those who asked for pieces that were not held look again.
    pub fn restocked(&mut self) {
        std::mem::take(&mut self.idle_askers).into_iter().for_each(|peer| self.wake(peer));
    }

    fn wake(&mut self, peer: PeerId) {
        if let Some(feed) = self.feeds.get_mut(&peer).filter(|feed| !feed.scheduled) {
            feed.scheduled = true;
            self.turns[feed.rank as usize].push_back(peer);
        }
    }

    /// When a feed may next have something to send.
    pub fn deadline(&self) -> Time {
        if self.turns.iter().any(|queue| !queue.is_empty()) {
            return Time::ZERO;
        }
        self.resting.peek().map_or(Time::NEVER, |&Reverse((until, _))| until)
    }

    /// The next piece for a feed of this rank.
    pub fn next(&mut self, rank: Rank, stock: &Stock, peers: &Peers) -> Option<Turn> {
        while let Some(&Reverse((_, peer))) =
            self.resting.peek().filter(|Reverse((until, _))| *until <= peers.now)
        {
            self.resting.pop();
            if let Some(feed) = self.feeds.get(&peer) {
                self.turns[feed.rank as usize].push_back(peer);
            }
        }
        loop {
            let peer = *self.turns[rank as usize].front()?;
            let ready_at = peers.link(peer).map(|link| link.ready_at());
            let turn = match ready_at.filter(|_| self.feeds.contains_key(&peer)) {
                None => None,
                Some(Some(at)) if at <= peers.now => self.take(peer, stock),
                Some(at) => {
                    let until = at.map_or(peers.now + SILENT_REST, |at| at + REST);
                    self.resting.push(Reverse((until, peer)));
                    None
                }
            };
            self.sent_in_turn += 1;
            if turn.is_none() {
                self.turns[rank as usize].pop_front();
                self.sent_in_turn = 0;
                continue;
            }
            if turn.as_ref().is_some_and(|turn| self.demote_if_greedy(turn)) {
                self.turns[rank as usize].pop_front();
                self.turns[Rank::Asker as usize].push_back(peer);
                self.sent_in_turn = 0;
            } else if self.sent_in_turn >= self.burst {
                self.turns[rank as usize].rotate_left(1);
                self.sent_in_turn = 0;
            }
            return turn;
        }
    }

    /// Counts a piece against its feed, and says whether that has cost the feed its rank.
    fn demote_if_greedy(&mut self, turn: &Turn) -> bool {
        let is_extra = matches!(turn.purpose, Purpose::Resend | Purpose::Repair);
        let Some(feed) = self.feeds.get_mut(&turn.peer).filter(|_| is_extra) else { return false };
        let log = match feed.rank {
            Rank::Mate => &self.seeds,
            Rank::Subscriber => &self.lane,
            Rank::Asker => return false,
        };
        feed.extras += 1;
        let is_greedy = feed.extras > log.order.len() * 3 / 2 + FREE_EXTRAS;
        if is_greedy {
            feed.rank = Rank::Asker;
        }
        is_greedy
    }

    /// A feed's next piece: what was lost, then what was asked for, then its log. If there is none
    /// the feed goes idle.
    fn take(&mut self, peer: PeerId, stock: &Stock) -> Option<Turn> {
        let feed = self.feeds.get_mut(&peer)?;
        let turn = |id, hop, purpose| Some(Turn { peer, id, hop, purpose });
        if let Some((id, hop)) = feed.lost.pop_front() {
            return turn(id, hop, Purpose::Resend);
        }
        if feed.quota == 0 {
            (feed.wanted_proofs, feed.wanted_chunks) = Default::default();
        }
        if let Some(group) = feed.wanted_proofs.first_shared_with(stock.proofs()) {
            feed.wanted_proofs.remove(group);
            feed.quota -= 1;
            return turn(PieceId::Proof(group as u16), Hop::Relay, Purpose::Repair);
        }
        if let Some(index) = feed.wanted_chunks.first_shared_with(stock.chunks()) {
            feed.wanted_chunks.remove(index);
            feed.quota -= 1;
            return turn(PieceId::Chunk(index as u16), Hop::Relay, Purpose::Repair);
        }
        let wait = |idle: &mut Vec<PeerId>| {
            if !idle.contains(&peer) {
                idle.push(peer);
            }
        };
        if let Some((hop, place)) = &mut feed.cursor {
            let (log, idle, purpose) = match hop {
                Hop::Copy => (&self.seeds, &mut self.idle_mates, Purpose::Copy),
                _ => (&self.lane, &mut self.idle_subscribers, Purpose::Relay),
            };
            if let Some(&id) = log.order.get(*place) {
                *place += 1;
                return turn(id, *hop, purpose);
            }
            wait(idle);
        }
        if !feed.wanted_proofs.is_empty() || !feed.wanted_chunks.is_empty() {
            wait(&mut self.idle_askers);
        }
        feed.scheduled = false;
        None
    }
}

//! Who is owed which pieces of one block.
//!
//! Pieces are never queued for a peer. They are appended once to a log, and each peer's feed is a
//! cursor into it. So there is no queue to overflow, a slow peer costs no memory and holds up
//! nobody, and nothing is ever dropped: a feed ends only when its peer says stop. There is one feed
//! for each link at most.
//! Their [`order`] is by what each has drawn.

mod order;
mod picking;
mod quotas;

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use swell_codec::Layout;

pub(super) use self::quotas::Quotas;
use super::scheduler::Rank;
use super::verified::Verified;
use crate::links::Links;
use crate::tunable::tunable;
use crate::wire::{Hop, PieceId};
use crate::{IndexSet, PeerId, Purpose, Time};

tunable! {
    /// The most pieces that a feed sends before the next is served. They leave in one system call.
    /// Where uplink is scarce it is 1, since every feed has a backlog for the others to wait behind.
    max_burst = 12.0, at least 1.0;
    /// A portion is this many times what a subscriber expects, so that it can make up for other lanes.
    portion = 1.6, at least 1.0;
    /// But it is at most this many times the log that its feed follows, which allows for losses. So
    /// nobody can draw a whole portion ahead of those who keep pace with the lane.
    with_losses = 1.2, at least 1.0;
    /// Each portion that a feed has drawn raises its level by this much.
    portion_levels = 3.0;
    /// From this level on, a feed gets only what the uplink has to spare. With a third lying, one lane
    /// in 700 has no honest member at which a subscriber's level is lower.
    spare_level = 6.0;
}

/// A piece that is to be sent now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Pick {
    pub peer: PeerId,
    pub id: PieceId,
    pub hop: Hop,
    pub purpose: Purpose,
}

struct Feed {
    /// Where its level begins.
    priority: u32,
    /// Whether it takes this node's lane, as a subscriber does.
    takes_lane: bool,
    /// True if it has a standing subscription, whose priority the overlay has already weighed.
    is_subscribed: bool,
    /// The log that it follows and its position there, if it is a standing feed.
    cursor: Option<(Hop, usize)>,
    wanted_proofs: IndexSet,
    wanted_chunks: IndexSet,
    /// Whether what it has asked for, by name or with More, waits for a ration to end.
    is_rationed: bool,
    /// How many pieces it has been sent in all.
    drawn: u32,
    /// How many chunks of its log it has been sent, and whether it has said More.
    relayed: u32,
    wants_more: bool,
    /// How many chunks it has asked for beyond the limit, less those that it has called off.
    extra: i32,
    /// Its limit, if its link has a lower one than the others.
    own_limit: u32,
    /// It is copied only the seeds below this index.
    copy_end: u32,
    /// No longer than the link's packets in flight.
    lost: VecDeque<(PieceId, Hop)>,
    /// Whether it may have something to send, and so has a place in its peer's queue.
    is_scheduled: bool,
    is_stopped: bool,
}

#[derive(Default)]
struct Log {
    order: Vec<PieceId>,
    proofs: IndexSet,
    chunks: IndexSet,
    /// The feeds that have reached its end.
    idle: Vec<PeerId>,
}

impl Log {
    /// Appends a piece unless it is there, and returns the feeds that waited for one.
    fn append(&mut self, id: PieceId) -> Option<Vec<PeerId>> {
        let is_new = match id {
            PieceId::Proof(group) => self.proofs.insert(group.into()),
            PieceId::Chunk(index) => self.chunks.insert(index.into()),
        };
        if !is_new {
            return None;
        }
        self.order.push(id);
        // Most of them will be idle again before the next piece comes.
        let room = (!self.idle.is_empty()).then(|| Vec::with_capacity(self.idle.len()))?;
        Some(std::mem::replace(&mut self.idle, room))
    }
}

pub(super) struct Feeds {
    tuning: Tuning,
    /// What the proposer has sent here for the lane-mates.
    seeds: Log,
    /// Every piece of this node's lane, each proof before its chunks.
    lane: Log,
    /// A stopped feed stays, so that it is not opened again.
    feeds: FxHashMap<PeerId, Feed>,
    pub quotas: Quotas,
    /// The feeds that have asked for pieces that are not in memory.
    starved: Vec<PeerId>,
    /// How many feeds are scheduled, and those of them that the scheduler has yet to hear of.
    scheduled: usize,
    woken: VecDeque<PeerId>,
    /// True if the places that the scheduler has given them are out of date.
    is_reordered: bool,
    pub burst: u32,
    /// The peers that have subscribed or asked, and how many of them can be served side by side.
    takers: IndexSet,
    room: usize,
    /// How many of those have subscribed for this block alone.
    guests: usize,
    /// How many chunks of the lane a subscriber is sent unasked.
    relay_limit: u32,
    /// The chunks that a subscriber needs from this lane.
    expected: u32,
    is_live: bool,
    /// True once every honest subscriber has had time to get the block, here or elsewhere.
    is_overdue: bool,
    copy_rank: Rank,
    /// Of the chunks that are asked for, these go first.
    preferred: IndexSet,
    /// The chunks that have been sent by name.
    sent: IndexSet,
}

impl Feeds {
    pub fn new(tuning: Tuning) -> Self {
        Self {
            tuning,
            seeds: Log::default(),
            lane: Log::default(),
            feeds: FxHashMap::default(),
            quotas: Quotas::default(),
            starved: Vec::new(),
            scheduled: 0,
            woken: VecDeque::new(),
            is_reordered: true,
            burst: tuning.max_burst as u32,
            takers: IndexSet::EMPTY,
            room: usize::MAX,
            guests: 0,
            relay_limit: u32::MAX,
            expected: u32::MAX,
            is_live: false,
            is_overdue: false,
            copy_rank: Rank::Mate,
            preferred: IndexSet::EMPTY,
            sent: IndexSet::EMPTY,
        }
    }

    /// Shortens the bursts for a live block, by the [scarcity](crate::overlay::CostModel::scarcity).
    pub fn set_scarcity(&mut self, scarcity: f64) {
        self.burst = scarcity.powi(-2).min(self.tuning.max_burst) as u32;
    }

    /// Copies go first, since many subscribers wait for each. With two lanes about one does, and an entry
    /// whose uplink is full of copies would starve its own. So there they take turns with relays.
    pub fn set_lanes(&mut self, count: usize) {
        self.copy_rank = if count == 2 { Rank::Subscriber } else { Rank::Mate };
    }

    /// The block is live, and a subscriber expects so many of its chunks from this lane.
    pub fn go_live(&mut self, chunks: f64) {
        self.expected = chunks.ceil() as u32;
        self.is_live = true;
        self.is_reordered = true;
    }

    /// The block is old. Whoever still wants it asks by name, and all take turns.
    pub fn retire(&mut self) {
        self.end_standing();
        self.is_live = false;
        self.preferred = IndexSet::EMPTY;
        self.feeds.values_mut().for_each(|feed| feed.takes_lane = false);
        self.is_reordered = true;
    }

    pub fn set_room(&mut self, room: usize) {
        self.room = room;
    }

    pub fn limit_relays(&mut self, chunks: u32) {
        let has_risen = std::mem::replace(&mut self.relay_limit, chunks) < chunks;
        for feed in self.feeds.values_mut() {
            (feed.own_limit, feed.copy_end) = (u32::MAX, u32::MAX);
        }
        if has_risen {
            self.wake(Vec::from_iter(self.takers.iter().map(PeerId)));
        }
    }

    /// The peers that have feeds, in no order.
    pub fn peers(&self) -> impl Iterator<Item = PeerId> {
        self.feeds.keys().copied()
    }

    /// Gives one subscriber a lower limit.
    pub fn limit_relays_to(&mut self, peer: PeerId, chunks: u32) {
        self.feeds.entry(peer).and_modify(|feed| feed.own_limit = chunks);
    }

    /// Copies to one lane-mate only the chunks below this index. An entry cannot count what the others send, but a lane
    /// is seeded in order.
    pub fn limit_copies_to(&mut self, peer: PeerId, end: u32) {
        self.feeds.entry(peer).and_modify(|feed| feed.copy_end = end);
    }

    pub fn prefer(&mut self, chunks: IndexSet) {
        self.preferred = chunks;
    }

    /// A subscriber wants the lane beyond the limit.
    pub fn on_more(&mut self, peer: PeerId) {
        self.feeds.entry(peer).and_modify(|feed| feed.wants_more = true);
        self.wake([peer]);
    }

    /// A subscriber wants so many more chunks than the limit, or fewer.
    pub fn on_extra(&mut self, peer: PeerId, chunks: i16) {
        if let Some(feed) = self.feeds.get_mut(&peer) {
            // Chunks that had gone before they were called off still count.
            let unsent = self.relay_limit.min(feed.own_limit).saturating_sub(feed.relayed);
            let least = 0_i32.saturating_sub_unsigned(unsent);
            feed.extra = feed.extra.saturating_add(chunks.into()).max(least);
        }
        self.wake([peer]);
    }

    /// True if a subscriber or a lane-mate has yet to say Stop.
    pub fn has_standing(&self) -> bool {
        self.feeds.values().any(|feed| feed.cursor.is_some())
    }

    fn feed(&mut self, peer: PeerId) -> &mut Feed {
        self.feeds.entry(peer).or_insert_with(|| Feed {
            priority: 0,
            takes_lane: false,
            is_subscribed: false,
            cursor: None,
            wanted_proofs: IndexSet::EMPTY,
            wanted_chunks: IndexSet::EMPTY,
            is_rationed: false,
            drawn: 0,
            relayed: 0,
            wants_more: false,
            extra: 0,
            own_limit: u32::MAX,
            copy_end: u32::MAX,
            lost: VecDeque::new(),
            is_scheduled: false,
            is_stopped: false,
        })
    }

    /// Opens a standing feed of the seeds, unless the peer has a feed or has said stop. Says whether
    /// it did.
    pub fn open_copy(&mut self, peer: PeerId) -> bool {
        let is_new = !self.feeds.contains_key(&peer);
        if is_new {
            self.feed(peer).cursor = Some((Hop::Copy, 0));
            self.wake([peer]);
        }
        is_new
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
        let quota = self.quotas.renewed(now, peer, layout);
        let left = if chunks.is_empty() { quota.proofs } else { quota.chunks };
        if left == 0 {
            return false;
        }
        let feed = self.feed(peer);
        feed.is_stopped = false;
        feed.wanted_proofs.add_all(proofs);
        feed.wanted_chunks.add_all(chunks);
        self.wake([peer]);
        true
    }

    /// Whether the peer has asked for chunks that it has not been sent.
    pub fn is_asking(&self, peer: PeerId) -> bool {
        self.feeds.get(&peer).is_some_and(|feed| !feed.wanted_chunks.is_empty())
    }

    pub fn askers(&self) -> impl Iterator<Item = PeerId> {
        self.feeds.iter().filter(|(_, feed)| !feed.wanted_chunks.is_empty()).map(|(&peer, _)| peer)
    }

    /// The next `count` chunks that each asker wants, of those that are `obtainable`.
    pub fn next_wanted(&self, obtainable: &IndexSet, count: usize) -> IndexSet {
        let mut wanted = IndexSet::default();
        for feed in self.feeds.values() {
            wanted.add_all(&self.next_of(feed, obtainable, count));
        }
        wanted
    }

    /// The next `count` chunks of one asker. Those that no asker has been sent go first.
    fn next_of(&self, feed: &Feed, obtainable: &IndexSet, count: usize) -> IndexSet {
        let wanted = feed.wanted_chunks.intersection(obtainable);
        let (unsent, sent) = (wanted.difference(&self.sent), wanted.intersection(&self.sent));
        unsent.iter().chain(sent.iter()).take(count).collect()
    }

    /// The askers for which some of those chunks are not `held`.
    pub fn waiting_for(&self, obtainable: &IndexSet, held: &IndexSet, count: usize) -> Vec<PeerId> {
        let waits = |feed: &Feed| !self.next_of(feed, obtainable, count).is_subset(held);
        let waiting = self.feeds.iter().filter(|(_, feed)| waits(feed));
        let mut askers = Vec::from_iter(waiting.map(|(&peer, _)| peer));
        askers.sort_unstable();
        askers
    }

    /// Drops the requests for chunks that are not `obtainable`, and returns who made them.
    pub fn drop_impossible(&mut self, obtainable: &IndexSet) -> Vec<PeerId> {
        let mut askers = Vec::new();
        for (&peer, feed) in
            self.feeds.iter_mut().filter(|(_, f)| !f.wanted_chunks.is_subset(obtainable))
        {
            feed.wanted_chunks = feed.wanted_chunks.intersection(obtainable);
            askers.push(peer);
        }
        askers.sort_unstable();
        askers
    }

    /// Whether a piece goes only because its peer has asked, by name or with More.
    pub fn was_asked_for(&self, pick: Pick) -> bool {
        let is_beyond =
            self.feeds.get(&pick.peer).is_some_and(|feed| feed.relayed > self.relay_limit);
        pick.purpose == Purpose::Repair || (pick.hop == Hop::Relay && is_beyond)
    }

    /// From now on a peer gets only what it asks for anew, and copies of seeds.
    pub fn begin_part(&mut self, peer: PeerId) {
        let feed = self.feed(peer);
        (feed.wanted_proofs, feed.wanted_chunks, feed.is_rationed) = Default::default();
        feed.cursor.take_if(|(hop, _)| *hop == Hop::Relay);
    }

    /// Makes a peer wait until the ration [ends](Self::end_ration).
    pub fn ration(&mut self, peer: PeerId) {
        self.feeds.entry(peer).and_modify(|feed| feed.is_rationed = true);
    }

    pub fn end_ration(&mut self) {
        let waiting = self.feeds.iter_mut().filter(|(_, feed)| feed.is_rationed);
        let mut peers = Vec::from_iter(waiting.map(|(&peer, feed)| {
            feed.is_rationed = false;
            peer
        }));
        peers.sort_unstable();
        self.wake(peers);
    }

    pub fn stop(&mut self, peer: PeerId) {
        let feed = self.feed(peer);
        feed.wanted_proofs = IndexSet::EMPTY;
        feed.wanted_chunks = IndexSet::EMPTY;
        feed.lost.clear();
        feed.cursor = None;
        feed.is_stopped = true;
    }

    /// Ends the standing feeds and their logs, whose pieces are leaving memory.
    pub fn end_standing(&mut self) {
        self.seeds = Log::default();
        self.lane = Log::default();
        for feed in self.feeds.values_mut() {
            feed.cursor = None;
            feed.lost.clear();
        }
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.scheduled -= usize::from(self.feeds.remove(&peer).is_some_and(|it| it.is_scheduled));
        self.woken.retain(|&other| other != peer);
    }

    pub fn on_lost(&mut self, peer: PeerId, id: PieceId, hop: Hop) {
        let Some(feed) = self.feeds.get_mut(&peer).filter(|feed| !feed.is_stopped) else { return };
        match (feed.cursor, id) {
            (Some(_), _) => feed.lost.push_back((id, hop)),
            (None, PieceId::Proof(group)) => _ = feed.wanted_proofs.insert(group.into()),
            (None, PieceId::Chunk(index)) => _ = feed.wanted_chunks.insert(index.into()),
        }
        self.wake([peer]);
    }

    pub fn has_seeds(&self) -> bool {
        !self.seeds.order.is_empty()
    }

    pub fn add_seed(&mut self, id: PieceId) {
        if let Some(idle) = self.seeds.append(id) {
            self.wake(idle);
        }
    }

    pub fn add_to_lane(&mut self, id: PieceId) {
        if let Some(idle) = self.lane.append(id) {
            self.wake(idle);
        }
    }

    /// More pieces are in memory, so those who asked for others look again.
    pub fn on_new_pieces(&mut self) {
        let starved = std::mem::take(&mut self.starved);
        self.wake(starved);
    }

    fn wake(&mut self, peers: impl IntoIterator<Item = PeerId>) {
        for peer in peers {
            if let Some(feed) = self.feeds.get_mut(&peer).filter(|feed| !feed.is_scheduled) {
                feed.is_scheduled = true;
                self.scheduled += 1;
                self.woken.push_back(peer);
            }
        }
    }

    pub fn check_invariants(&self, held: &Verified, links: &Links) {
        for log in [&self.seeds, &self.lane] {
            assert_eq!(log.order.len() as u32, log.proofs.len() + log.chunks.len());
            assert!(log.proofs.is_subset(held.proofs()), "a logged proof is not held");
            let unheld = log.chunks.difference(held.chunks());
            let is_segment = |index| held.get(PieceId::Chunk(index as u16)).is_some();
            assert!(unheld.iter().all(is_segment), "a logged chunk is not held");
        }
        assert_eq!(self.scheduled_peers().count(), self.scheduled);
        assert!(self.feeds.keys().all(|&peer| links.get(peer).is_some()), "a feed without a link");
    }
}

#[cfg(test)]
mod tests;

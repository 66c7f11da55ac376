//! A block's pieces going out: what peers ask of it, and which piece is sent next.
//!
//! Seeds come from the block's seeder, and every other piece from its feeds. The scheduler says
//! which rank is served.

use std::ops::Range;

use super::limit::PATIENCE;
use super::{Live, State, Transfer};
use crate::cx::Cx;
use crate::transfers::env::Env;
use crate::transfers::feeds::{Feeds, Pick, Quotas};
use crate::transfers::scheduler::{DEADLINE, Rank, pace, time_at};
use crate::wire::{Hop, Message, Piece, PieceId};
use crate::{Dropped, IndexSet, PeerId, Purpose, Time};

impl Transfer {
    pub fn is_proposer(&self, peer: PeerId) -> bool {
        self.live.as_ref().is_some_and(|live| live.proposer == Some(peer))
    }

    pub(super) fn open_copy(&mut self, cx: &mut Cx, mate: PeerId) {
        if !self.is_proposer(mate) && self.feeds.open_copy(mate) {
            self.announce(cx, mate);
        }
    }

    /// Gives a peer the header and our alias, unless it has them.
    pub fn announce(&mut self, cx: &mut Cx, peer: PeerId) {
        if self.announced.insert(peer.0) {
            cx.send(peer, self.label.announcement(self.alias));
        }
    }

    /// Gives the header of this node's own block to its subscribers, if the block has a quota. A proposer relays nothing,
    /// so each of them needs a round trip to a substitute.
    pub fn announce_to_subscribers(&mut self, cx: &mut Cx, env: &Env) {
        let Some(epoch) = self.epoch().filter(|_| self.has_quota() && !self.is_whole()) else {
            return;
        };
        let subscribers =
            env.overlays.of(epoch).subscribers_in_order(cx.now, &env.peers.for_overlay());
        for (_, peer) in subscribers.into_iter().filter(|&(priority, _)| priority == 0) {
            self.announce(cx, peer);
        }
    }

    /// True if a finished block is past its deadline, and sending it now would run into the next one. Where blocks
    /// are too long for the deadline, or slots are shorter, they overlap anyway.
    pub fn is_in_the_way(&self, now: Time, env: &Env) -> bool {
        let (age, takes) = (self.age(now), time_at(self, pace(env)));
        age > DEADLINE
            && self.held.has_verdict()
            && self.label.is_block()
            && takes <= DEADLINE
            && (DEADLINE..age + takes).contains(&env.peers.members.slot_duration())
    }

    /// Tells the feeds once the block has been in for a whole deadline, both here and on the slowest links.
    pub fn review_feeds(&mut self, now: Time) {
        let is_in = self.held.has_verdict() && !self.is_own();
        let in_at = self.ticket().filter(|_| is_in).map(|it| it.through_at().max(self.gained_at));
        if in_at.is_some_and(|at| now - at > DEADLINE) {
            self.feeds.on_overdue();
        }
    }

    /// A lane-mate that comes late is copied the seeds, unless the block is in the way: copies go before all
    /// relays. The mate then asks for what it lacks.
    pub fn on_link_up(&mut self, cx: &mut Cx, peer: PeerId, env: &Env) {
        self.stop_if_missed(cx, peer);
        let is_mate = |live: &Live| live.epoch.lanes().lane_of(peer) == Some(live.my_lane);
        if self.feeds.has_seeds()
            && self.live.as_ref().is_some_and(is_mate)
            && !self.is_in_the_way(cx.now, env)
        {
            self.open_copy(cx, peer);
            self.limit_feed(peer, env);
        }
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.feeds.on_link_down(peer);
        for set in [&mut self.announced, &mut self.senders, &mut self.stopped] {
            set.remove(peer.0);
        }
        if let State::Fetching(fetcher) = &mut self.state {
            fetcher.on_link_down(peer);
        }
    }

    pub fn on_want(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        proofs: &IndexSet,
        chunks: &IndexSet,
        env: &Env,
    ) {
        let layout = self.held.layout();
        if let Some(live) = &self.live {
            let takes_lane = chunks.is_subset(&live.epoch.lanes().chunks(live.my_lane, layout));
            self.feeds.admit(peer, env.overlays.of(&live.epoch).priority_of(peer), takes_lane);
        }
        if self.feeds.want(cx.now, peer, layout, proofs, chunks) {
            self.used_at = cx.now;
            self.announce(cx, peer);
            self.hold_back(cx, peer);
        } else {
            cx.count_drop(Dropped::Request);
        }
    }

    /// A member of another lane that has no feed subscribes with this, for one block.
    pub fn on_extra(&mut self, cx: &mut Cx, peer: PeerId, chunks: i16, env: &Env) {
        if let Some(live) = self.live.as_ref().filter(|_| !self.is_own() && self.has_quota())
            && live.proposer != Some(peer)
            && live.epoch.lanes().lane_of(peer).is_some_and(|lane| lane != live.my_lane)
            && self.feeds.open_guest(peer, env.overlays.of(&live.epoch).priority_of(peer))
        {
            self.limit_feed(peer, env);
            self.announce(cx, peer);
        }
        self.feeds.on_extra(peer, chunks);
    }

    /// True if a peer that this node feeds has yet to say that it has the block, or to be sent a whole one.
    pub fn is_owed(&self) -> bool {
        match self.is_whole() {
            true => !self.is_idle(),
            false => self.feeds.has_standing(),
        }
    }

    /// True if it has nothing to send until something changes it.
    pub fn is_idle(&self) -> bool {
        self.seed_at() == Time::NEVER && self.feeds.is_idle()
    }

    pub fn quotas(&mut self) -> &mut Quotas {
        &mut self.feeds.quotas
    }

    /// How many peers draw on it, if it is another's and live.
    pub fn takers(&self) -> usize {
        if self.is_live() && !self.is_own() { self.feeds.takers_but_guests() } else { 0 }
    }

    pub fn on_need_proof(&mut self, now: Time, peer: PeerId, group: u16) {
        match &mut self.state {
            State::Publishing(seeder) if seeder.has_work() => seeder.on_need_proof(peer, group),
            _ if self.held.proofs().contains(group.into()) && self.announced.contains(peer.0) => {
                let proofs = IndexSet::from_iter([u32::from(group)]);
                self.feeds.want(now, peer, self.held.layout(), &proofs, &IndexSet::EMPTY);
            }
            _ => {}
        }
    }

    /// Says what is held of a blob. Its proposer is told only when that is all of it. This node's own blob is
    /// offered only while it is unconfirmed, since others then may not have it.
    pub fn on_blob_query(&mut self, cx: &mut Cx, peer: PeerId) {
        if self.is_proposer(peer) {
            self.owes_confirmation = true;
            self.confirm_if_owed(cx);
        } else if self.seeder().is_none_or(|it| self.label.is_items() && !it.is_stopped()) {
            let held = self.rationed(self.held.chunks().clone(), false);
            cx.send(peer, Message::Holding(self.id(), held));
        }
    }

    pub fn on_kept(&mut self, cx: &mut Cx) {
        self.is_kept = true;
        self.confirm_if_owed(cx);
    }

    pub(super) fn confirm_if_owed(&mut self, cx: &mut Cx) {
        if let Some(proposer) = self.live.as_ref().and_then(|live| live.proposer)
            && (self.is_kept || !self.label.is_items())
            && self.held.count() == self.held.layout().n()
            && std::mem::take(&mut self.owes_confirmation)
        {
            cx.send(proposer, Message::Holding(self.id(), self.held.chunks().clone()));
        }
    }

    /// A peer that looks for the block has its header, even if it refused that earlier. Gives the
    /// part that it may have, if the block is rationed.
    pub fn on_watch(&mut self, cx: &mut Cx, peer: PeerId, env: &Env) -> Option<IndexSet> {
        if let State::Publishing(seeder) = &mut self.state {
            seeder.readmit(peer);
        }
        self.part_for(cx, peer, env)
    }

    /// A peer looks for the block by its root alone. Gives the part that it may have.
    pub fn on_watch_root(&mut self, cx: &mut Cx, peer: PeerId, env: &Env) -> Option<IndexSet> {
        if let State::Publishing(seeder) = &mut self.state {
            seeder.on_watch_root(peer);
        }
        self.part_for(cx, peer, env)
    }

    pub fn on_stop(&mut self, peer: PeerId) {
        self.feeds.stop(peer);
    }

    /// The peer has dropped the header. It is announced again if the peer asks for pieces.
    pub fn on_refuse(&mut self, cx: &mut Cx, peer: PeerId) {
        self.feeds.stop(peer);
        self.announced.remove(peer.0);
        if let State::Publishing(seeder) = &mut self.state {
            seeder.on_refuse(cx, peer);
        }
    }

    pub fn on_refusal_ends(&mut self, cx: &mut Cx, peer: PeerId) {
        if let State::Fetching(fetcher) = &mut self.state {
            fetcher.on_refusal_ends(cx, peer, &self.held);
        }
    }

    pub fn on_lost(&mut self, peer: PeerId, id: PieceId, hop: Hop) {
        match &mut self.state {
            State::Publishing(seeder) if hop == Hop::Seed => seeder.on_lost(peer, id),
            _ if hop == Hop::Seed => {}
            _ => self.feeds.on_lost(peer, id, hop),
        }
    }

    pub fn on_spread(&mut self) {
        match &mut self.state {
            State::Publishing(seeder) => seeder.stop(),
            State::PublishingWhole(entries) => entries.end(),
            _ => {}
        }
    }

    /// Seeds are a better use of a proposer's allowance than askers, who wait while any go out. They
    /// also wait while only a limit holds seeds back, since that may yet be raised.
    pub fn askers_wait_until(&self) -> Time {
        match &self.state {
            State::Publishing(seeder) => {
                let raised_by = seeder.at_limit_since().map(|since| since + 2 * PATIENCE);
                raised_by.unwrap_or_default().max(seeder.busy_until())
            }
            _ => Time::ZERO,
        }
    }

    pub fn seed_rank(&self) -> Rank {
        match &self.state {
            State::Publishing(seeder) if seeder.has_only_spares() => Rank::LateEntry,
            _ => Rank::Entry,
        }
    }

    /// When it may next have a seed to send.
    pub fn seed_at(&self) -> Time {
        match &self.state {
            State::Publishing(seeder) => seeder.deadline(),
            _ => Time::NEVER,
        }
    }

    /// The peers that have asked for chunks that they have not been sent, in no order.
    pub fn askers(&self) -> impl Iterator<Item = PeerId> {
        self.feeds.askers()
    }

    pub fn feeds(&self) -> &Feeds {
        &self.feeds
    }

    pub fn feeds_mut(&mut self) -> &mut Feeds {
        &mut self.feeds
    }

    /// Whether it is this node's own, and no peer has been told of it.
    pub fn is_unannounced(&self) -> bool {
        self.is_own() && self.announced.is_empty()
    }

    /// Picks up to `most` chunks that directly follow one which has just been picked, within its group.
    pub fn rest_of_run(&mut self, cx: &mut Cx, after: Pick, most: usize) -> Range<u32> {
        let (PieceId::Chunk(index), layout) = (after.id, self.held.layout()) else { return 0..0 };
        let start = u32::from(index) + 1;
        let wanted = (start..layout.chunks_of(layout.group_of(index.into())).end).take(most);
        let wanted = wanted.map(|index| index as u16);
        let count = match (&mut self.state, after.purpose) {
            (State::Publishing(seeder), Purpose::Seed) => seeder.extend_burst(cx.now, wanted),
            (State::Publishing(_), _) => 0,
            (_, Purpose::Copy | Purpose::Relay)
                if self.ration.is_none() && !self.feeds.was_asked_for(after) =>
            {
                self.feeds.extend_burst(after.peer, wanted)
            }
            _ => 0,
        };
        self.record_seeds(cx, after, count);
        start..start + count
    }

    fn record_seeds(&self, cx: &mut Cx, pick: Pick, chunks: u32) {
        if let (Hop::Seed, PieceId::Chunk(_), Some(epoch)) = (pick.hop, pick.id, self.epoch()) {
            let entry = (pick.peer, epoch.lanes().lane_of(pick.peer));
            cx.records.on_seed(cx.now, self.id(), entry, chunks, cx.counters.sent_bytes.total());
        }
    }

    pub fn next_seed(&mut self, cx: &mut Cx, env: &Env) -> Option<(Pick, Piece)> {
        let pick = self.seeder_mut()?.next(cx, env)?;
        self.record_seeds(cx, pick, 1);
        self.send(cx, pick)
    }

    /// Its next piece for a peer whose feed is scheduled.
    pub fn next_for(&mut self, cx: &mut Cx, peer: PeerId) -> Option<(Pick, Piece)> {
        let pick = self.feeds.next(peer, &self.held)?;
        if self.feeds.was_asked_for(pick) {
            self.on_asked_piece();
            self.ration.iter_mut().for_each(|ration| ration.charge(peer));
            self.hold_back(cx, peer);
        }
        self.send(cx, pick)
    }

    /// A piece goes. The header follows at once if the peer lacks it.
    fn send(&mut self, cx: &mut Cx, pick: Pick) -> Option<(Pick, Piece)> {
        self.used_at = cx.now;
        self.announce(cx, pick.peer);
        Some((pick, self.piece(pick.id, pick.hop)?))
    }

    /// A piece that has been picked. Only held pieces are, and a release build would skip any other.
    pub fn piece(&self, id: PieceId, hop: Hop) -> Option<Piece> {
        let bytes = self.held.get(id);
        debug_assert!(bytes.is_some(), "only what is held is picked");
        Some(Piece { alias: self.alias, id, hop, bytes: bytes?, hashed: None })
    }
}

//! One block or blob while it is in memory: what is held of it, where more comes from, and who is owed.
//!
//! ```text
//! Serving ──▶ Fetching ──▶ Decoding ──▶ Complete          Publishing
//!    ▲───────────┘
//! ```
//!
//! A transfer is *live* while it travels the lanes of one epoch, which it keeps hold of. So a later
//! announcement of another epoch for its slot changes nothing under it.
//!
//! It knows nothing of verdicts on record, receipts or clients. This file has the states and the timers.
//! [`receiving`] has the pieces that come in, [`sending`] those that go out, and [`stored`] the exchanges with custody.
//! A blob, and a block with a recipe, have a [`limit`], and such a block has a [`draft`].
//! One that came from its draft has a [`ration`]. A small block may travel [`whole`].

mod draft;
mod limit;
mod queries;
mod ration;
mod receiving;
mod reports;
mod sending;
mod stored;
mod whole;

use std::sync::Arc;
use std::time::Duration;

use swell_codec::{Encoded, Verdict};
use tracing::debug;

use self::draft::Draft;
use self::limit::Limit;
pub(crate) use self::limit::Tuning as LimitTuning;
use self::ration::{Lone, Ration};
use self::reports::Reports;
use self::stored::{HAND_OVER_AFTER, ReadBack};
use self::whole::{Entries, Whole};
pub(crate) use self::whole::{MAX_WHOLE_BYTES, travels_whole};
use super::FLOWING;
use super::env::Env;
use super::feeds::{self, Feeds};
use super::fetcher::{self, Fetcher, Window};
use super::inflow::Inflow;
use super::quota::LinkQuotas;
use super::scheduler::{DEADLINE, Ticket, pace, time_at};
use super::seeder::{self, Seeder};
use super::verified::Verified;
use crate::cx::Cx;
use crate::explain::Origin;
use crate::label::Label;
use crate::overlay::Overlay;
use crate::signal::{Alias, Goal, Signal};
use crate::wire::{Message, PieceId};
use crate::{Epoch, IndexSet, Output, PeerId, Time};

enum State {
    /// Chunks are read from disk for others; nothing more is sought.
    Serving,
    Fetching(Box<Fetcher>),
    /// k chunks are with the codec.
    Decoding,
    /// There is a verdict.
    Complete,
    /// It is this node's own.
    Publishing(Box<Seeder>),
    /// It is this node's own, and travels whole.
    PublishingWhole(Box<Entries>),
}

struct Live {
    epoch: Arc<Epoch>,
    my_lane: usize,
    /// The part of the block that a subscriber expects from that lane.
    share: f64,
    link_quotas: Option<LinkQuotas>,
    ticket: Ticket,
    inflow: Inflow,
    proposer: Option<PeerId>,
    /// Whether its proposer has signed another block for the slot.
    is_contested: bool,
    reports: Reports,
}

pub(super) struct Transfer {
    label: Label,
    alias: Alias,
    state: State,
    live: Option<Live>,
    held: Verified,
    feeds: Feeds,
    read_back: ReadBack,
    /// When this node's lane is next handed to custody, if there is no verdict by then.
    hand_over_at: Time,
    /// The peer for which it is on loan.
    borrower: Option<PeerId>,
    limit: Option<Limit>,
    whole: Option<Box<Whole>>,
    draft: Option<Draft>,
    ration: Option<Ration>,
    /// Absent once anybody but the proposer has sent a piece.
    lone: Option<Lone>,
    /// The peers that have looked for the block before its verdict. A ration then offers them their parts.
    watchers: IndexSet,
    /// Whether a blob's proposer waits to hear that this node has it.
    owes_confirmation: bool,
    /// Whether the cache has taken its items. Only then can the proposer count on them.
    is_kept: bool,
    started_at: Time,
    /// When the slowest links should have it, if it has been queued behind earlier blocks.
    queued_until: Time,
    /// How much longer than usual live blocks take at present, if it has a quota.
    lag: Duration,
    first_chunk_at: Option<Time>,
    /// When a new chunk last came.
    gained_at: Time,
    /// When any piece last came or went, or was asked for.
    used_at: Time,
    /// The peers that know our alias.
    announced: IndexSet,
    /// The peers that are sending pieces, and those that were told to stop.
    senders: IndexSet,
    stopped: IndexSet,
    /// If the block was missed in an outage, the peers that would send it unasked once they are linked.
    unstopped: IndexSet,
}

/// Changes of state.
impl Transfer {
    pub fn new(now: Time, label: Label, alias: Alias, tuning: feeds::Tuning) -> Self {
        Self {
            alias,
            state: State::Serving,
            live: None,
            held: Verified::new(label.commitment()),
            feeds: Feeds::new(tuning),
            read_back: ReadBack::Done,
            hand_over_at: now + HAND_OVER_AFTER,
            borrower: None,
            started_at: now,
            queued_until: Time::ZERO,
            lag: Duration::ZERO,
            first_chunk_at: None,
            gained_at: now,
            used_at: now,
            announced: IndexSet::EMPTY,
            senders: IndexSet::EMPTY,
            stopped: IndexSet::EMPTY,
            unstopped: IndexSet::EMPTY,
            limit: None,
            whole: None,
            draft: None,
            ration: None,
            lone: Some(Lone::default()),
            watchers: IndexSet::EMPTY,
            owes_confirmation: false,
            is_kept: false,
            label,
        }
    }

    /// Sets the peer for which the block is in memory. With none, the block is this node's own business.
    pub fn set_borrower(&mut self, peer: Option<PeerId>) {
        self.borrower = peer;
    }

    pub fn renew_loan(&mut self, now: Time) {
        if self.borrower.is_some() {
            self.used_at = now;
        }
    }

    /// Takes another header of the same block, and tells it to the peers that next draw on it.
    pub fn relabel(&mut self, label: Label) {
        if self.label != label {
            self.announced = IndexSet::EMPTY;
        }
        self.label = label;
    }

    fn join(&mut self, now: Time, label: Label, overlay: &Overlay, downlink: f64) {
        let contacts = overlay.contacts();
        self.relabel(label);
        self.borrower = None;
        self.started_at = now;
        self.whole = travels_whole(&self.label, contacts.epoch()).then(Box::default);
        self.feeds.set_scarcity(contacts.cost().scarcity());
        self.feeds.set_lanes(contacts.lane_count());
        let my_lane = contacts.my_lane().expect("only a member takes part in a live block");
        self.feeds.go_live(contacts.share(my_lane) * f64::from(self.held.layout().k()));
        self.live = Some(Live {
            epoch: contacts.epoch().clone(),
            my_lane,
            share: contacts.share(my_lane),
            link_quotas: None,
            ticket: Ticket::at(now),
            inflow: Inflow::new(now, &self.held, downlink),
            proposer: self.label.proposer().and_then(|key| contacts.epoch().find(&key)),
            is_contested: false,
            reports: Reports::default(),
        });
    }

    /// Starts to receive the block through the standing subscriptions, and to relay it likewise.
    pub fn go_live(
        &mut self,
        cx: &mut Cx,
        label: Label,
        overlay: &Overlay,
        tuning: fetcher::Tuning,
        env: &Env,
    ) {
        debug!(block = ?self.id(), "a block is live");
        // At a node that was away the block cannot come fast, so old ones need not make room for it.
        let inflow = if overlay.has_most_providers() { env.peers.capacity.downlink() } else { 0.0 };
        self.join(cx.now, label, overlay, inflow);
        if self.label.is_block() {
            env.peers.open_record(cx, self.id(), Origin::Live);
            overlay.record_lanes(cx, self.id());
        }
        // A node that was away has few providers. For a block that has passed by, asking for
        // chunks by name wastes nothing, and moving whole lanes would.
        let (members, slot) = (&env.peers.members, self.id().slot);
        let has_missed_start = members.time_into_slot(cx.now).is_none_or(|it| it > DEADLINE);
        let has_passed = self.label.is_block()
            && (slot < members.slot() || (slot == members.slot() && has_missed_start));
        let is_by_name = self.is_whole() || (has_passed && !overlay.has_most_providers());
        match &mut self.state {
            State::Serving => {
                let fetcher = if is_by_name {
                    Fetcher::by_name(cx, self.label.clone(), Goal::Block, tuning)
                } else {
                    Fetcher::live(cx, self.label.clone(), overlay, tuning)
                };
                self.begin_fetch(cx, fetcher, env);
            }
            // A fetch by name goes on, and takes what the lanes bring too.
            State::Fetching(fetcher) => fetcher.go_for_block(),
            _ => {}
        }
        if self.is_whole() {
            if self.held.has_verdict() {
                self.pass_on_whole(cx, env);
            }
            return;
        }
        self.offer_lane();
        let view = env.peers.for_overlay();
        self.feeds.set_room(overlay.room(&view));
        for (priority, peer) in overlay.subscribers_in_order(cx.now, &view) {
            if !self.is_proposer(peer) && self.feeds.open_relay(peer, priority) {
                self.announce(cx, peer);
            }
        }
    }

    /// Starts to fetch chunks by name, or raises the goal of a fetch that is under way.
    pub fn fetch(&mut self, cx: &mut Cx, goal: Goal, tuning: fetcher::Tuning, env: &Env) {
        if goal == Goal::Block && self.borrower.is_none() {
            env.peers.open_record(cx, self.id(), Origin::Fetched);
        }
        match &mut self.state {
            State::Serving => {
                self.started_at = cx.now;
                let fetcher = Fetcher::by_name(cx, self.label.clone(), goal, tuning);
                self.begin_fetch(cx, fetcher, env);
            }
            State::Fetching(fetcher) if goal == Goal::Block => fetcher.go_for_block(),
            _ => {}
        }
    }

    fn begin_fetch(&mut self, cx: &mut Cx, fetcher: Fetcher, env: &Env) {
        self.state = State::Fetching(Box::new(fetcher));
        self.gained_at = cx.now;
        self.stopped = IndexSet::EMPTY;
        self.read_back = ReadBack::Needed;
        self.read_back(cx, env);
    }

    /// Starts to seed this node's own block.
    pub fn publish(
        &mut self,
        cx: &mut Cx,
        label: Label,
        encoded: Arc<Encoded>,
        overlay: &Overlay,
        tuning: seeder::Tuning,
    ) {
        self.stop_senders(cx, None);
        self.join(cx.now, label, overlay, 0.0);
        self.held.complete(encoded);
        self.limit = None;
        if self.is_whole() {
            overlay.record_lanes(cx, self.id());
            self.state = State::PublishingWhole(Box::default());
            return;
        }
        let seeder = Seeder::new(cx.now, self.label.clone(), overlay.contacts(), tuning);
        if self.label.is_block() {
            overlay.record_lanes(cx, self.id());
            cx.raise(Signal::Seeding(seeder.least_rate()));
        }
        self.state = State::Publishing(Box::new(seeder));
    }

    pub fn change_ticket(&mut self, change: impl FnOnce(&mut Ticket)) {
        if let Some(live) = &mut self.live {
            change(&mut live.ticket);
        }
    }

    pub fn set_lag(&mut self, lag: Duration) {
        let is_limited = self.limit.is_some() || self.awaits_quota() || self.is_whole();
        self.lag = if is_limited { lag } else { Duration::ZERO };
    }

    /// Ends the time that its lanes were given in a backlog which is over.
    pub fn check_for_stall(&mut self, now: Time) {
        if let State::Fetching(fetcher) = &mut self.state {
            fetcher.check_for_stall(now);
        }
    }

    pub fn lag(&self) -> Duration {
        self.lag
    }

    /// Earlier blocks fill the link ahead of it.
    pub fn on_queued(&mut self, now: Time) {
        self.live.iter_mut().for_each(|live| live.inflow.queued_at = now);
    }

    pub fn on_held_up(&mut self, now: Time) {
        self.live.iter_mut().for_each(|live| live.inflow.excuse(now));
    }

    /// An overdue block whose lanes are too slow is asked for by name.
    pub fn set_overdue(&mut self, cx: &mut Cx, is_overdue: bool, are_lanes_slow: bool) {
        if let State::Fetching(fetcher) = &mut self.state {
            if is_overdue && are_lanes_slow {
                fetcher.leave_lanes(cx);
            }
            fetcher.set_overdue(cx.now, is_overdue && !fetcher.follows_lanes(), &self.held);
            fetcher.set_awaited(cx, is_overdue, &self.held);
        }
    }

    pub fn give_way(&mut self, now: Time, is_asked_to: bool) {
        if let State::Fetching(fetcher) = &mut self.state {
            fetcher.give_way(now, is_asked_to);
        }
    }

    pub fn measure_inflow(&mut self, now: Time) {
        self.live.iter_mut().for_each(|live| live.inflow.measure(now, &self.held));
    }

    pub fn contest(&mut self) {
        self.live.iter_mut().for_each(|live| live.is_contested = true);
    }

    /// From now on it is an old block. Whoever still wants it is catching up.
    pub fn retire(&mut self, cx: &mut Cx) {
        if self.fetcher().is_some_and(Fetcher::follows_lanes) {
            self.stop_senders(cx, None);
        }
        match &mut self.state {
            State::Fetching(fetcher) => fetcher.leave_lanes(cx),
            State::Publishing(_) | State::PublishingWhole(_) => self.state = State::Complete,
            _ => {}
        }
        self.feeds.retire();
        (self.live, self.whole) = (None, None);
        self.end_ration();
    }

    /// Seeks nothing more, and hands what has come to custody.
    pub fn stop_fetching(&mut self, cx: &mut Cx, env: &Env) {
        if let Some(fetcher) = self.fetcher() {
            self.hand_over_fetched(cx, fetcher.goal(), env);
            self.stop_senders(cx, None);
            self.state = State::Serving;
        }
    }

    /// Hands k chunks to the codec if they are there, and stops the other lanes.
    fn decode_if_ready(&mut self, cx: &mut Cx, env: &Env) {
        let Some(fetcher) = self.fetcher().filter(|_| self.held.count() >= self.held.layout().k())
        else {
            return self.mend_if_ready(cx);
        };
        fetcher.finish(cx, &self.held, env);
        // Old blocks can be many and small, and a Stop would take a quarter of what a link may ask for one.
        if matches!(self.label, Label::Root(_)) {
            let done = self.senders.iter().filter(|&it| !fetcher.is_owed(PeerId(it), &self.held));
            self.stopped.add_all(&done.collect());
        }
        // Honest senders that raced for a lane have sent duplicates, which must not slow the next block.
        for peer in self.senders.iter().filter(|_| !self.label.is_items()) {
            cx.raise(Signal::Forgive(PeerId(peer)));
        }
        cx.output(Output::Rebuild(self.id(), self.label.commitment(), self.held.pieces()));
        cx.raise(Signal::Gathered(self.id(), self.first_chunk_at.unwrap_or(cx.now)));
        self.ration_rare_recipe(env);
        // Our own lane goes on until the verdict, because subscribers still wait for it.
        self.stop_senders(cx, self.live.as_ref().map(|live| live.my_lane));
        self.state = State::Decoding;
    }

    /// Takes the verdict. Whatever of the lane the proposer has not sent yet can be relayed now.
    pub fn on_verdict(&mut self, cx: &mut Cx, verdict: &Verdict, env: &Env) {
        if self.is_own() {
            return;
        }
        if self.is_live() && self.draft.is_some() && self.fetcher().is_some() {
            self.begin_ration(env);
        }
        self.stop_senders(cx, None);
        self.state = State::Complete;
        self.read_back = ReadBack::Done;
        self.used_at = cx.now;
        match verdict {
            Verdict::Available(encoded) => self.held.complete(encoded.clone()),
            Verdict::Invalid(evidence) => self.held.condemn(evidence.clone()),
        }
        self.feeds.on_new_pieces();
        if self.is_whole() {
            return self.pass_on_whole(cx, env);
        }
        self.offer_lane();
        self.report(cx, env);
        self.confirm_if_owed(cx);
        self.deal_parts(cx, env);
    }

    /// Offers subscribers all that is held of this node's lane.
    fn offer_lane(&mut self) {
        if let Some(live) = &self.live {
            let layout = self.held.layout();
            let lane = live.epoch.lanes().chunks(live.my_lane, layout);
            // The order is that of the seeds, which begin with parity beside a recipe.
            let first = if self.draft.is_some() { layout.k() } else { 0 };
            let lane = lane.intersection(self.held.chunks());
            for part in [first..layout.n(), 0..first] {
                let mut group_end = 0;
                for index in lane.intersection(&part.into()).runs().into_iter().flatten() {
                    if index >= group_end {
                        group_end = layout.chunks_of(layout.group_of(index)).end;
                        self.feeds.add_to_lane(PieceId::Proof(layout.group_of(index) as u16));
                    }
                    self.feeds.add_to_lane(PieceId::Chunk(index as u16));
                }
            }
        }
    }

    /// Tells everybody who is sending, outside the `spared` lane, that nothing more is wanted.
    fn stop_senders(&mut self, cx: &mut Cx, spared: Option<usize>) {
        if let State::Fetching(fetcher) = &self.state {
            for peer in fetcher.sources() {
                self.senders.insert(peer.0);
            }
        }
        for peer in self.senders.iter().map(PeerId) {
            let lane = self.live.as_ref().and_then(|live| live.epoch.lanes().lane_of(peer));
            if (spared.is_none() || lane != spared) && self.stopped.insert(peer.0) {
                cx.send(peer, Message::Stop(self.label.id()));
            }
        }
    }
}

/// Timers and checks.
impl Transfer {
    /// Runs its timers. `window` is what it may ask for by name, or `None` if it must wait behind
    /// another block.
    pub fn tick(&mut self, cx: &mut Cx, window: Option<&mut Window>, env: &Env) {
        self.read_back(cx, env);
        self.decode_if_ready(cx, env);
        if self.is_whole() {
            self.try_entries(cx, env);
            if self.awaits_whole(cx, env) {
                return;
            }
        }
        let is_reading = self.is_reading();
        let is_queued = self.inflow_queued_at() == cx.now;
        if let State::Fetching(fetcher) = &mut self.state {
            let substitutes = fetcher.find_substitutes(cx, env);
            fetcher.ask_for_deficit(cx, (is_queued, self.lag), &self.held, env);
            for peer in substitutes {
                // The header goes first, or a member that has yet to hear of the block would ignore the request.
                self.announce(cx, peer);
                cx.send(peer, Message::Extra(self.id(), 0));
            }
        }
        if is_queued && self.limit.is_some() {
            self.queued_until = cx.now + FLOWING + time_at(self, pace(env));
        }
        let patience =
            if env.overlays.is_overloaded(cx.now) { 3 * self.lag } else { self.lag * 3 / 2 };
        let is_waiting = cx.now < self.queued_until.max(self.started_at + patience);
        let window = window.filter(|_| !self.waits_for_driver(cx.now));
        if window.is_some() {
            self.ask_if_short(cx, env);
        }
        self.raise_limit_if_overdue(cx, env);
        self.tend_ration(cx, env);
        self.report_if_due(cx, env);
        match (&mut self.state, window) {
            (State::Publishing(seeder), _) => seeder.tick(cx, is_waiting, env),
            (State::Fetching(_), _) if is_reading => {}
            (State::Fetching(fetcher), _) if fetcher.deficit(&self.held) == 0 => {
                fetcher.finish(cx, &self.held, env);
                return self.stop_fetching(cx, env);
            }
            (State::Fetching(fetcher), Some(window)) => {
                let has_window = window.bytes >= self.held.layout().chunk_bytes()
                    && window.tokens > 0.0
                    && fetcher.may_request(cx);
                fetcher.tick(cx, &self.held, window, env);
                // It has not stalled if it is only waiting: at its holders, or for its turn to ask them.
                let is_asking = fetcher.requests().next().is_some();
                if (is_asking && window.is_yielding) || !(is_asking || has_window) {
                    self.gained_at = cx.now;
                }
            }
            (State::Fetching(fetcher), None) => {
                self.gained_at = cx.now;
                fetcher.pause(cx);
            }
            _ => {}
        }
        self.hand_over_lane(cx, env);
    }

    pub fn check_invariants(&self, env: &Env) {
        self.held.check_invariants();
        self.feeds.check_invariants(&self.held, &env.peers.links);
        assert!(self.epoch().is_none_or(|epoch| env.peers.members.has_epoch(epoch.first_slot())));
        assert!(self.is_live() || self.label.is_block(), "a blob that is not live");
        match &self.state {
            State::Serving => assert!(!self.held.has_verdict()),
            State::Fetching(fetcher) => {
                assert!(self.is_live() || !fetcher.follows_lanes());
                fetcher.check_invariants(env);
            }
            State::Decoding => assert!(self.held.count() >= self.held.layout().k()),
            State::Complete => assert!(self.held.has_verdict()),
            State::PublishingWhole(_) => assert!(self.is_live() && self.is_whole()),
            State::Publishing(seeder) => {
                assert!(self.is_live());
                seeder.check_invariants();
            }
        }
    }
}

#[cfg(test)]
mod tests;

//! The blocks that are in memory, and the path that each piece takes through this node.
//!
//! This part owns every chunk in memory. To follow one, read in this order:
//!
//! | module | what happens to the chunk |
//! |---|---|
//! | [`seeder`] | the proposer picks a lane and an entry for it |
//! | [`pieces`], [`waiting`] | it arrives, and waits if it has overtaken its header or its proof |
//! | [`transfer`], [`verified`] | it is checked; with the k-th the block is rebuilt, and goes to custody |
//! | [`feeds`] | it is offered to lane-mates, subscribers and askers |
//! | [`fetcher`] | if it does not come, it gets another source |
//!
//! This module also shares out what the blocks compete for: their order on each link, in the [`scheduler`], the
//! [`downlink`], the [`quota`] of each, the [`turns`] of those who ask for old ones, and [`memory`]. Blocks that have the same root are [`twins`].
//! What a node has missed in an [`outage`] becomes old. Above all that stands the [`backstop`], for a block that a client has waited too long for.

mod agenda;
mod backlog;
mod backstop;
mod blobs;
mod budget;
mod downlink;
mod env;
mod feeds;
mod fetcher;
mod horizon;
mod inflow;
mod line;
mod loans;
mod memory;
mod outage;
mod overflow;
mod pieces;
mod queries;
mod quota;
mod room;
mod runs;
mod scheduler;
mod seeder;
mod shares;
mod transfer;
mod turns;
mod twins;
mod verified;
mod waiting;

use std::sync::Arc;
use std::time::Duration;

use swell_codec::{Encoded, Pieces, Root, Verdict};

use self::backlog::Delays;
use self::budget::Budget;
use self::downlink::Room;
pub(crate) use self::downlink::Tuning as DownlinkTuning;
pub(crate) use self::env::Env;
pub(crate) use self::feeds::{Pick, Tuning as FeedTuning};
pub(crate) use self::fetcher::{Tuning as FetcherTuning, is_slow_for};
use self::horizon::Horizon;
pub(crate) use self::horizon::Tuning as HorizonTuning;
use self::line::Line;
pub(crate) use self::line::Rank;
pub(crate) use self::memory::{Applicant, Place, Places};
use self::memory::{LIVE_FOR, Memory, Use};
use self::outage::Presence;
use self::pieces::accept;
pub(crate) use self::pieces::purpose_of;
use self::quota::LoadMeter;
pub(crate) use self::quota::Tuning as QuotaTuning;
use self::scheduler::Scheduler;
pub(crate) use self::scheduler::{Outgoing, Tuning as SchedulerTuning};
pub(crate) use self::seeder::{PLAIN_COST, Tuning as SeederTuning};
use self::shares::Shares;
pub(crate) use self::shares::Tuning as ShareTuning;
use self::transfer::Transfer;
pub(crate) use self::transfer::{LimitTuning, travels_whole};
use self::turns::Turns;
pub(crate) use self::verified::{Checked, Verified};
use self::waiting::{Awaited, Waiting};
use crate::catalog::{Record, Stage};
use crate::cx::Cx;
use crate::label::Label;
use crate::ledbat::Ledbat;
use crate::signal::{Alias, Goal, Shipment, Signal};
use crate::tunable::millis;
use crate::{BlockId, Config, Content, Dropped, IndexSet, Offence, PeerId};
use crate::{Slot, Time, Tuning};

/// A block counts as flowing for this long after a piece of it came or went: once round the world.
const FLOWING: Duration = Duration::from_millis(300);
/// The most blocks for which one peer may have requests open.
pub(crate) const MAX_OPEN_REQUESTS: usize = 16;

pub(crate) struct Transfers {
    tuning: Tuning,
    memory: Memory,
    /// What this node's blobs have shown of the entries, in the last slot for which it sent any.
    findings: (Slot, seeder::Findings),
    waiting: Waiting,
    /// The pieces of early headers, which may yet be taken.
    deferred: Waiting,
    load: LoadMeter,
    shares: Shares,
    postponed: room::Room,
    turns: Turns,
    scheduler: Scheduler,
    /// Steers the window of old blocks by the queue in front of the downlink.
    ledbat: Ledbat,
    /// What old blocks left of the downlink at the last tick, and when they last left too little for any other.
    room: Room,
    window_full_at: Time,
    budget: Budget,
    /// The overdue blocks that everybody seeks, and that only one peer claims.
    scarce: Vec<Root>,
    line: Line,
    horizon: Horizon,
    delays: Delays,
    presence: Presence,
    overflow: overflow::Overflow,
    /// The share of this node's downlink that live blocks with a verdict have taken.
    delivered: LoadMeter,
    /// Counts the ticks. Old blocks take turns by it.
    ticks: usize,
}

/// Opening blocks.
impl Transfers {
    pub fn new(config: &Config, tuning: &Tuning) -> Self {
        Self {
            tuning: tuning.clone(),
            memory: Memory::new(config.max_block_bytes, tuning.feeds)
                .with_ceiling(config.max_memory_bytes),
            findings: Default::default(),
            waiting: Waiting::default(),
            deferred: Waiting::default(),
            load: LoadMeter::default(),
            shares: Shares::default(),
            postponed: Default::default(),
            turns: Turns::default(),
            scheduler: Scheduler::default(),
            ledbat: Ledbat::new(millis(tuning.downlink.old_delay_ms)),
            room: Room::ForAny,
            window_full_at: Time::ZERO,
            budget: Budget::default(),
            scarce: Vec::new(),
            line: Line::default(),
            horizon: Horizon::default(),
            delays: Delays::default(),
            presence: Presence::default(),
            overflow: Default::default(),
            delivered: LoadMeter::default(),
            ticks: 0,
        }
    }

    /// Starts to receive a block that a peer has told of, if it is new and of a live slot. A node
    /// that is not in the slot's roster has no providers, and fetches only what clients ask for.
    pub fn on_header(&mut self, cx: &mut Cx, record: &Record, env: &Env) {
        let id = record.id();
        let is_unfinished = match record.stage {
            Stage::Announced => true,
            Stage::Restored => !env.stock.can_rebuild(id.root),
            Stage::HasVerdict => false,
        };
        if is_unfinished && self.memory.get(id).is_none_or(Transfer::is_serving) {
            self.on_flowing(cx, record, env);
        }
    }

    /// Whether a block is, or has just been, fetched by name, and not from this peer.
    pub fn is_fetched_without(&self, id: BlockId, peer: PeerId) -> bool {
        self.memory
            .get(id)
            .is_some_and(|it| !it.is_live() && !it.is_serving() && !it.has_asked(peer))
    }

    /// Makes a fresh block live in whatever state it is. Subscribers wait for the lane, even if a peer
    /// has given this node the block early, by name.
    pub fn on_flowing(&mut self, cx: &mut Cx, record: &Record, env: &Env) {
        let id = record.id();
        let members = &env.peers.members;
        let is_fresh = cx.now - record.seen_at < LIVE_FOR
            && record.may_flow(members)
            && self.live_alias(id).is_none();
        let overlay = members.epoch_of(id.slot).map(|epoch| env.overlays.of(epoch));
        let Some(overlay) = overlay.filter(|o| is_fresh && o.contacts().my_lane().is_some()) else {
            return;
        };
        let transfer = self
            .memory
            .open(cx, record.named(), Use::Live, env)
            .expect("a live block always has room");
        transfer.go_live(cx, record.label.clone(), overlay, self.tuning.fetcher, env);
        self.overflow.count(cx.now, transfer);
        self.enqueue(cx.now, id, env);
        if env.catalog.blocks_of(id).count() > 1 {
            self.contest(id);
        }
    }

    /// The slot's proposer has signed several blocks, so all that it sends goes behind honest ones.
    fn contest(&mut self, id: BlockId) {
        let turn = id.same_turn();
        self.memory.iter_mut().filter(|t| turn.contains(&t.id())).for_each(Transfer::contest);
    }

    /// Starts to seed this node's own block, unless it is doing so.
    pub fn publish(&mut self, cx: &mut Cx, record: &Record, encoded: Arc<Encoded>, env: &Env) {
        let epoch = env.peers.members.epoch_of(record.id().slot).expect("a proposer has an epoch");
        let transfer = self
            .memory
            .open(cx, record.named(), Use::Live, env)
            .expect("a live block always has room");
        if !transfer.is_own() || transfer.epoch().is_some_and(|used| !Arc::ptr_eq(used, epoch)) {
            transfer.publish(
                cx,
                record.label.clone(),
                encoded,
                env.overlays.of(epoch),
                self.tuning.seeder,
            );
            transfer.try_entries(cx, env);
            self.hand_on_findings(cx.now, record.id());
            self.enqueue(cx.now, record.id(), env);
            if let Some(transfer) = self.memory.get_mut(record.id()) {
                transfer.announce_to_subscribers(cx, env);
            }
        }
    }

    /// A block leaves memory, since a fetch needs its place.
    pub fn make_way(&mut self, cx: &mut Cx, id: BlockId, env: &Env) {
        self.memory.make_way(cx, id, env);
    }

    /// Starts a fetch, for which [`Places`] has found room.
    pub fn fetch(&mut self, cx: &mut Cx, record: &Record, goal: Goal, env: &Env) {
        self.room = Room::None;
        let place = Place::new(record.label.commitment(), &goal, env);
        if let Some(transfer) = self.memory.open_in(cx.now, record.named(), place) {
            transfer.relabel(record.label.clone());
            transfer.set_borrower(None);
            transfer.fetch(cx, goal, self.tuning.fetcher, env);
        }
    }

    /// Closes the blobs that are of no more use, and retires the blocks whose epoch is forgotten.
    pub fn prune(&mut self, cx: &mut Cx, env: &Env) {
        self.memory.prune(cx, &self.outlasting(cx.now, env), env);
    }
}

/// What peers send.
impl Transfers {
    pub fn on_want(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        (label, alias): (Label, Alias),
        (proofs, chunks): (&IndexSet, &IndexSet),
        env: &Env,
    ) {
        let layout = label.commitment().layout();
        if proofs.end() > layout.groups() || chunks.end() > layout.n() {
            return cx.raise(Signal::Offence(peer, Offence::Malformed));
        }
        let others = self
            .memory
            .iter()
            .filter(|transfer| transfer.alias() != alias && transfer.is_asking(peer));
        let transfer = if others.count() < MAX_OPEN_REQUESTS {
            self.memory.open(cx, (label, alias), Use::Serve, env)
        } else {
            None
        };
        match transfer {
            Some(transfer) => transfer.on_want(cx, peer, proofs, chunks, env),
            None => cx.count_drop(Dropped::Request),
        }
    }

    pub fn on_need_proof(&mut self, now: Time, peer: PeerId, id: BlockId, group: u16) {
        if let Some(transfer) = self.memory.get_mut(id) {
            transfer.on_need_proof(now, peer, group);
        }
    }

    pub fn on_holding(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        id: BlockId,
        chunks: &IndexSet,
        env: &Env,
    ) {
        for transfer in
            self.memory.of_root_mut(id.root).filter(|b| b.id() == id || b.asks_for(id.root))
        {
            transfer.on_holding(cx, peer, chunks, env);
        }
    }

    /// Gives the part of the block that this peer may have, if the block is rationed.
    pub fn on_watch(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        id: BlockId,
        env: &Env,
    ) -> Option<IndexSet> {
        self.memory.get_mut(id)?.on_watch(cx, peer, env)
    }

    /// The same for a peer that names only the root. It may still refuse the header, and would pass no seeds on.
    pub fn on_watch_root(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        id: BlockId,
        env: &Env,
    ) -> Option<IndexSet> {
        self.memory.get_mut(id)?.on_watch_root(cx, peer, env)
    }

    /// A live block is stopped only under its own slot, so that no twin can end a subscription.
    pub fn on_stop(&mut self, peer: PeerId, id: BlockId) {
        for transfer in self.memory.of_root_mut(id.root).filter(|b| b.id() == id || !b.is_live()) {
            transfer.on_stop(peer);
        }
    }

    pub fn on_extra(&mut self, cx: &mut Cx, peer: PeerId, id: BlockId, chunks: i16, env: &Env) {
        if let Some(transfer) = self.memory.get_mut(id) {
            transfer.on_extra(cx, peer, chunks, env);
        }
    }

    /// This node had refused a peer's header, and has now been told that it stands.
    pub fn on_refusal_ends(&mut self, cx: &mut Cx, peer: PeerId, id: BlockId) {
        if let Some(transfer) = self.memory.get_mut(id) {
            transfer.on_refusal_ends(cx, peer);
        }
    }

    /// A peer that refuses a recipe will need all of its block, and cannot know to say More.
    pub fn on_refuse(&mut self, cx: &mut Cx, peer: PeerId, id: BlockId, env: &Env) {
        if let Some(transfer) = self.memory.get_mut(id) {
            transfer.on_refuse(cx, peer);
        }
        if let Some(Content::Recipe { block, .. }) =
            env.catalog.blob(id).map(|it| it.header.content())
        {
            self.on_more(cx, peer, block.id(), env);
        }
    }
}

/// What other parts and the driver report.
impl Transfers {
    pub fn on_link_up(&mut self, cx: &mut Cx, peer: PeerId, env: &Env) {
        for transfer in self.memory.iter_mut() {
            transfer.on_link_up(cx, peer, env);
        }
    }

    pub fn on_link_down(&mut self, cx: &mut Cx, peer: PeerId) {
        self.horizon.on_link_down(peer);
        self.postponed.on_link_down(peer);
        self.scheduler.on_link_down(peer);
        for transfer in self.memory.iter_mut() {
            transfer.on_link_down(peer);
        }
        let dropped = self
            .waiting
            .expire(cx.now, |awaited| matches!(awaited, Awaited::Header(from, _) if from == peer));
        cx.counters.dropped.add(Dropped::UncheckablePiece, dropped);
    }

    /// A peer has no room for what is due after this block, or has room for all.
    pub fn on_reserve(&mut self, peer: PeerId, block: Option<BlockId>) {
        self.scheduler.on_horizon(peer, block);
    }

    pub fn on_lost(&mut self, peer: PeerId, shipment: Shipment) {
        if let Some(transfer) = self.memory.by_alias_mut(shipment.alias) {
            transfer.on_lost(peer, shipment.id, shipment.hop);
        }
    }

    pub fn on_verdict(&mut self, cx: &mut Cx, id: BlockId, verdict: &Verdict, env: &Env) {
        if let Some(transfer) = self.memory.get_mut(id) {
            if transfer.is_timed() && transfer.is_decoding() {
                self.delays.add(cx.now, transfer.age(cx.now));
                let takes = scheduler::time_at(transfer, env.peers.capacity.downlink());
                self.delivered.add(
                    cx.now,
                    takes,
                    env.peers.members.slot_duration(),
                    self.tuning.quota,
                );
            }
            transfer.on_verdict(cx, verdict, env);
            self.waiting.discard(transfer.alias());
        }
    }

    pub fn on_loaded(&mut self, cx: &mut Cx, root: Root, pieces: Option<&Pieces>, env: &Env) {
        for transfer in self.memory.of_root_mut(root) {
            transfer.on_loaded(cx, pieces, env);
        }
    }

    pub fn on_stock_gained(&mut self, cx: &mut Cx, root: Root, env: &Env) {
        for transfer in self.memory.of_root_mut(root) {
            transfer.on_stock_gained(cx, env);
        }
    }

    pub fn on_stock_lost(&mut self, root: Root) {
        for transfer in self.memory.of_root_mut(root) {
            transfer.on_stock_lost();
        }
    }

    /// Custody has no more of a root. If that is because its slots are over, memory must not go on answering for it.
    pub fn on_withdrawn(&mut self, cx: &mut Cx, root: Root, env: &Env) {
        let is_over = |it: &&Transfer| {
            it.id().root == root
                && it.held().has_verdict()
                && it.label().slot() < env.peers.members.oldest_slot()
        };
        for id in Vec::from_iter(self.memory.iter().filter(is_over).map(Transfer::id)) {
            self.memory.make_way(cx, id, env);
        }
    }

    pub fn on_repeated(&mut self, id: BlockId) {
        if let Some(seeder) = self.memory.get_mut(id).and_then(Transfer::seeder_mut) {
            seeder.seed_once();
        }
    }

    pub fn on_signed(&mut self, id: BlockId, peer: PeerId) {
        if let Some(transfer) = self.memory.get_mut(id) {
            transfer.on_signed(peer);
        }
    }

    pub fn on_spread(&mut self, id: BlockId) {
        if let Some(transfer) = self.memory.get_mut(id) {
            transfer.on_spread();
        }
    }
}

/// Timers.
impl Transfers {
    /// Runs every block's timers, and says whether any needs them again soon.
    pub fn tick(&mut self, cx: &mut Cx, is_requested: impl Fn(Root) -> bool, env: &Env) -> bool {
        self.ticks += 1;
        self.scheduler.on_tick();
        self.retire_missed(cx, env);
        self.memory.tend(cx, env);
        self.finish_items_first(cx.now);
        self.review_delays(cx.now, env);
        self.leave_out(cx, env);
        self.share_downlink(cx, is_requested, env);
        let is_reading = self.read_for_askers(cx, env);
        self.tend_waiting(cx, env);
        is_reading
            || self.horizon.is_named()
            || !self.waiting.is_empty()
            || self.memory.iter().any(|transfer| {
                transfer.fetcher().is_some() || transfer.is_spreading() || transfer.is_rationing()
            })
    }

    pub fn check_invariants(&self, env: &Env) {
        self.memory.check_invariants();
        self.scheduler.check_invariants(&self.memory);
        self.waiting.check_invariants();
        self.deferred.check_invariants();
        for transfer in self.memory.iter() {
            assert_eq!(env.catalog.id_of(transfer.alias()), Some(transfer.id()));
            transfer.check_invariants(env);
        }
    }
}

#[cfg(test)]
mod tests;

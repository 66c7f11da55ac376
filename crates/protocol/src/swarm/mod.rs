//! One validator's part in the swarm.
//!
//! A block makes three pipelined hops: proposer to entry, entry to lane-mates, provider to
//! subscribers. To follow one chunk, read in this order:
//!
//! | module | its part |
//! |---|---|
//! | `publish`, `entries`, `ledger` | the proposer picks a lane and an entry, within its allowance |
//! | `send` | the uplink is shared out, by priority, and its bytes are counted |
//! | `receive`, `waiting`, `stock` | a packet arrives, and its piece is checked |
//! | `transfer`, `feeds` | the piece is offered to lane-mates and subscribers; at k, the rebuild |
//! | `blocks`, `catalog`, `memory`, `retention` | the verdict, custody, and how long things are kept |
//!
//! Around that path, `overlay`, `contacts`, `cost` and `trust` choose providers between blocks;
//! `watch` moves a lane that fails during one; and `repair`, `catch_up` and `serve` get what is
//! still missing. `peers` holds the links for all of them, and `report` answers the operator.

mod blocks;
mod catalog;
mod catch_up;
mod contacts;
mod cost;
mod entries;
mod feeds;
mod ledger;
mod memory;
mod overlay;
mod peers;
mod publish;
mod receive;
mod repair;
mod report;
mod retention;
mod send;
mod serve;
mod stock;
mod transfer;
mod trust;
mod waiting;
mod watch;

use std::cell::OnceCell;
use std::sync::Arc;
use std::time::Duration;

use self::catalog::Catalog;
use self::catch_up::CatchUp;
use self::feeds::{Rank, Turn};
use self::ledger::Ledger;
use self::overlay::{Mood, Overlay};
use self::peers::Peers;
use self::retention::Readings;
use self::transfer::Transfer;
use self::waiting::{Awaited, Waiting};
use crate::wire::{Hop, Packet};
use crate::{
    BYTES_PER_MBIT, Config, Engine, Epoch, Input, Offence, Output, PeerId, Purpose, Slot, Time,
};

/// Timers of moving blocks run this often, and only while there are any.
const TICK: Duration = Duration::from_millis(25);
/// Links and subscriptions are looked after this often.
const ROUND: Duration = Duration::from_millis(250);
/// A block counts as flowing for this long after a piece of it came or went.
const FLOWING: Duration = Duration::from_millis(300);
/// It does so for at most this long after its last chunk came, or one peer that kept asking could
/// hold up all catching up and housekeeping.
const STRAGGLERS: Duration = Duration::from_millis(1500);
/// Other work waits this long for a pause between live blocks...
const PAUSE_PATIENCE: Duration = Duration::from_secs(5);
/// ...and a pause makes up for this many times its length, so that a mere gap does not count as one.
const PAUSE_WORTH: u32 = 4;
/// Stands for this node until it is in a roster.
const NOBODY: PeerId = PeerId(u32::MAX);

/// One validator's part in the swarm. It is driven through [`Engine`].
pub struct Swarm {
    config: Config,
    me: PeerId,
    slot: Slot,
    slot_began_at: Time,
    /// What the search for a distant turn found, if it has been made in this slot with these epochs.
    far_turn: OnceCell<Option<Slot>>,
    readings: Readings,
    peers: Peers,
    /// One for each epoch that has retained or future slots, oldest first; never empty.
    overlays: Vec<Overlay>,
    catalog: Catalog,
    /// In the order in which they get the uplink.
    transfers: Vec<Transfer>,
    waiting: Waiting,
    catch_up: CatchUp,
    /// The account of a block that an earlier life of this node published just before it ended.
    inherited: Option<Ledger>,
    /// A piece, with its alias, that was chosen and then had to let its header go first.
    next_up: Option<(u16, Turn)>,
    tick_at: Time,
    round_at: Time,
    /// For how long live blocks have flowed without the pauses that other work waits for.
    unrested: Duration,
}

impl Swarm {
    /// A node that starts at `now`, during `slot`. It need not be in the roster until a later epoch.
    pub fn new(config: Config, epoch: Arc<Epoch>, slot: Slot, now: Time) -> Self {
        let mut swarm = Self {
            me: NOBODY,
            slot,
            slot_began_at: now,
            far_turn: OnceCell::new(),
            readings: Readings::new(now, slot),
            peers: Peers::new(now, config.seed),
            overlays: Vec::new(),
            catalog: Catalog::default(),
            transfers: Vec::new(),
            waiting: Waiting::default(),
            catch_up: CatchUp::new(now, slot),
            inherited: None,
            next_up: None,
            tick_at: now,
            round_at: now,
            unrested: Duration::ZERO,
            config,
        };
        swarm.add_epoch(epoch);
        swarm
    }

    fn add_epoch(&mut self, epoch: Arc<Epoch>) {
        if self.overlays.last().is_some_and(|last| last.epoch().first_slot() >= epoch.first_slot())
        {
            return;
        }
        self.me = epoch.find(&self.config.key.public()).unwrap_or(self.me);
        self.overlays.push(Overlay::new(epoch, self.me, &mut self.peers));
        self.far_turn.take();
        self.declare_rates();
    }

    /// Takes this node's link rates from the roster that is in force, or failing that from any.
    fn declare_rates(&mut self) {
        let current = overlay_of(&self.overlays, self.slot).into_iter();
        let mut epochs = current.chain(self.overlays.iter().rev()).map(Overlay::epoch);
        if let Some(validator) = epochs.find_map(|epoch| epoch.validator(self.me)) {
            self.peers.uplink.gauge.declare(validator.assumed_up_mbps() * BYTES_PER_MBIT);
            self.peers.downlink.gauge.declare(validator.assumed_down_mbps() * BYTES_PER_MBIT);
        }
    }

    fn begin_slot(&mut self, slot: Slot) {
        if slot > self.slot || self.slot - slot >= self.config.leeway() {
            if self.catch_up.slot_changed(self.peers.now, self.slot, slot, &self.config) {
                self.round_at = self.peers.now;
            }
            let epoch = |slot| overlay_of(&self.overlays, slot).map(|o| o.epoch().first_slot());
            if epoch(slot) < epoch(self.slot) {
                // This epoch was given up, and its subscribers were not told. New links start afresh.
                self.peers.linked().to_vec().into_iter().for_each(|peer| self.peers.close(peer));
            }
            (self.slot, self.slot_began_at) = (slot, self.peers.now);
            self.far_turn.take();
            self.declare_rates();
            self.prune();
        }
    }

    fn connected(&mut self, peer: PeerId, packet_bytes: usize) {
        let expired =
            self.overlays[1..].partition_point(|o| o.epoch().first_slot() <= self.oldest_slot());
        let known = self.overlays[expired..].iter().any(|o| o.contacts.seat(peer).is_some());
        if !known || peer == self.me {
            return self.peers.close(peer);
        }
        let accepted = self.peers.connected(peer, packet_bytes);
        self.collect();
        if !accepted {
            return;
        }
        self.catch_up.relinked(peer);
        for overlay in &mut self.overlays {
            overlay.linked(peer, &mut self.peers);
        }
        for transfer in &mut self.transfers {
            let lanes = transfer.epoch.lanes();
            if transfer.feeds.has_seeds() && lanes.lane_of(peer) == lanes.lane_of(self.me) {
                transfer.open_feed(peer, Hop::Copy, Rank::Mate, &mut self.peers);
            }
        }
    }

    /// Passes on what the links have reported: lost pieces, and their own ends.
    fn collect(&mut self) {
        for (peer, shipment) in std::mem::take(&mut self.peers.lost) {
            self.resend(peer, shipment);
        }
        for peer in std::mem::take(&mut self.peers.ended) {
            self.overlays.iter_mut().for_each(|overlay| overlay.unlinked(peer));
            self.transfers.iter_mut().for_each(|transfer| transfer.unlinked(peer));
            let is_theirs = |awaited| matches!(awaited, Awaited::Header(from, _) if from == peer);
            self.expire_waiting(is_theirs);
        }
    }

    /// Whether a live block is on the wire here.
    fn block_flowing(&self) -> bool {
        let now = self.peers.now;
        self.transfers.iter().any(|t| now - t.used_at < FLOWING && t.is_spreading(now, STRAGGLERS))
    }

    /// Whether housekeeping and old blocks should wait. Where blocks follow each other without a
    /// pause they cannot, and take what the live ones leave.
    fn awaits_pause(&self) -> bool {
        self.unrested <= PAUSE_PATIENCE && self.block_flowing()
    }

    fn run_timers(&mut self) {
        let now = self.peers.now;
        if now < self.round_at.min(self.tick_at) {
            return;
        }
        self.inherited.take_if(|ledger| !ledger.in_first_window(now));
        self.peers.affordable_dials = self.affordable_handshakes();
        if now >= self.round_at {
            self.round_at = now + ROUND;
            self.round();
        }
        let is_live = self.transfers.iter().any(|transfer| transfer.is_spreading(now, FLOWING));
        if self.peers.uplink.tick(now, is_live) {
            let capacity = self.peers.uplink.gauge.capacity();
            let own = self.transfers.iter_mut().filter_map(|t| t.publication.as_mut());
            own.for_each(|own| own.ledger.correct(now, capacity));
        }
        self.peers.downlink.tick(now, is_live && self.downlink_has_quorum());
        let busy = self.tend_transfers() | self.tend_waiting() | self.block_flowing();
        self.tick_at = if busy { now + TICK } else { Time::NEVER };
        self.collect();
    }

    /// Whether enough peers are sending for their losses to be the downlink's. A proposer can keep
    /// a block of its own live, be the only sender, and skip packet numbers.
    fn downlink_has_quorum(&self) -> bool {
        let lanes = overlay_of(&self.overlays, self.slot).map_or(1, |o| o.contacts.lane_count());
        let quorum = (lanes / 2).max(2).min(self.peers.linked().len());
        self.peers.downlink.gauge.paths() >= quorum
    }

    /// Makes sure that timers run, since something has started to move.
    fn wake(&mut self) {
        self.tick_at = self.tick_at.min(self.peers.now + TICK);
    }

    fn round(&mut self) {
        self.unrested = match self.block_flowing() {
            true => (self.unrested + ROUND).min(2 * PAUSE_PATIENCE),
            false => self.unrested.saturating_sub(ROUND * PAUSE_WORTH),
        };
        let around = self.slot.saturating_sub(1)..=self.slot.saturating_add(1);
        self.peers.proposers = around.filter_map(|slot| self.proposer(slot)).collect();
        let quiet = !self.awaits_pause();
        let (now, links) = (self.peers.now, self.peers.linked().len());
        let at_leisure = quiet && !self.ledgers().any(|own| own.forbids_housekeeping(now, links));
        let over = self.slot.saturating_sub(self.config.leeway());
        // Only the next epoch gets its links ahead of time, however many are known.
        let near = self.slot.saturating_add(self.config.leeway());
        for at in 0..self.overlays.len() {
            if self.overlays.get(at + 1).is_some_and(|next| next.epoch().first_slot() <= over) {
                self.overlays[at].retire();
            } else if at == 0 || self.overlays[at - 1].epoch().first_slot() <= near {
                let mood = self.mood(self.overlays[at].epoch().first_slot(), at_leisure);
                self.overlays[at].tend(mood, &mut self.peers);
            }
        }
        self.catch_up(quiet);
        self.peers.uplink.gauge.recover(ROUND);
        self.peers.downlink.gauge.recover(ROUND);
        self.peers.tend(!at_leisure);
        self.close_idle_transfers();
    }

    /// Subscribers are sent away half a slot before this node's turn: the block before is over by
    /// then, and they have time to find others. A turn left unused for half a slot is taken as skipped.
    fn mood(&self, epoch: Slot, quiet: bool) -> Mood {
        let is_my_turn = |slot: Slot| {
            let in_epoch = overlay_of(&self.overlays, slot).map(|o| o.epoch().first_slot());
            in_epoch == Some(epoch) && self.is_unused_turn(slot)
        };
        let half_over = self.peers.now - self.slot_began_at >= self.config.slot_duration / 2;
        let seeding = |t: &Transfer| t.publication.as_ref().is_some_and(|p| p.is_seeding());
        let turn_is_next = (!half_over && is_my_turn(self.slot))
            || (half_over && is_my_turn(self.slot.saturating_add(1)))
            || (!quiet && self.transfers.iter().any(seeding));
        let near = (self.slot..=self.slot.saturating_add(2)).any(is_my_turn);
        Mood { quiet, turn_is_near: near || turn_is_next, turn_is_next }
    }
}

/// The overlay of the epoch that `slot` is in.
fn overlay_of(overlays: &[Overlay], slot: Slot) -> Option<&Overlay> {
    overlays.iter().rev().find(|overlay| overlay.epoch().first_slot() <= slot)
}

impl Engine for Swarm {
    fn handle(&mut self, now: Time, input: Input) {
        self.peers.now = now;
        match input {
            Input::Packet(peer, packet) => self.receive(peer, packet),
            Input::Malformed(peer) => self.peers.ban(peer, Offence::Malformed),
            Input::Connected { peer, packet_bytes, .. } => self.connected(peer, packet_bytes),
            Input::Disconnected(peer) => self.peers.disconnected(peer),
            Input::Overhead { wire_bytes, .. } => self.charge(Purpose::Transport, None, wire_bytes),
            Input::Slot(slot) => self.begin_slot(slot),
            Input::Epoch(epoch) => self.add_epoch(epoch),
            Input::Publish(slot, block) => self.publish(slot, block),
            Input::Fetch(root, until) => self.fetch(root, until),
            Input::Rebuilt(block, verdict) => self.rebuilt(block, verdict),
            Input::Saved(block, synced) => self.saved(block, synced.is_ok()),
            Input::Loaded(block, read) => self.loaded(block, read),
            Input::Lost(id, chunks) => self.lost(id, &chunks),
            Input::Restored { header, chunks } => self.restored(*header, chunks),
        }
        self.collect();
    }

    fn poll_transmit(&mut self, now: Time) -> Option<(PeerId, Packet)> {
        self.peers.now = now;
        self.run_timers();
        self.transmit()
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.peers.outputs.pop_front()
    }

    fn deadline(&self) -> Time {
        let control_at = self.peers.deadline().max(self.mute_until());
        self.tick_at.min(self.round_at).min(control_at).min(self.send_deadline())
    }

    fn swarm(&self) -> &Swarm {
        self
    }
}

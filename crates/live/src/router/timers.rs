//! The timers, and the choice of the next packet.
//!
//! A *tick* runs the timers of the blocks that are moving. *Housekeeping* looks after links, subscriptions and
//! lookups, and ends in the report that is the timer of custody and signing.

use std::time::Duration;

use swell_codec::{PACKET_CHUNK_BYTES, Root};

use super::subjects::Subjects;
use super::{HOUSEKEEPING, Live, TICK};
use crate::capacity::{Contact, View};
use crate::certificates::Certificates;
use crate::egress::{ControlPacket, Pace};
use crate::explain::Step;
use crate::membership::Turn;
use crate::peers::Peers;
use crate::repair::Conditions;
use crate::seam::Report;
use crate::signal::{Shipment, Signal};
use crate::transfers::Outgoing;
use crate::wire::{Hop, Packet};
use crate::{Output, PeerId, Purpose, Time};

/// Trains end this long before this node's slot, so that the queue that they leave has drained.
const TURN_NOTICE: Duration = Duration::from_millis(1200);
/// In a shorter slot a proposer keeps its subscribers, unless its block takes its uplink half as long. Moving them
/// there and back would cost more than its seeds delay them.
const AMPLE_SLOT: Duration = Duration::from_millis(1500);
/// It also keeps them if blocks leave a shorter pause than this. Those that move would not have found their balance
/// when the next block begins, and a provider with one too many makes all of its subscribers late.
const MOVING_TIME: Duration = Duration::from_millis(750);
/// A backlog this long is no burst, and will soon have blocks refused.
const LONG_BACKLOG: Duration = Duration::from_secs(1);
/// Control that is held back asks again after this long, since a block that spreads frees its allowance.
const RECHECK: Duration = Duration::from_millis(100);
/// The tables that have an entry for each stored root are swept this often.
const SWEEP: Duration = Duration::from_secs(10);

/// When each timer is next due.
pub(super) struct Timers {
    pub tick_at: Time,
    pub housekeeping_at: Time,
    sweep_at: Time,
}

impl Timers {
    pub fn new(now: Time) -> Self {
        Self { tick_at: now, housekeeping_at: now, sweep_at: now + SWEEP }
    }
}

impl Live {
    /// When to call [`run_timers`](Self::run_timers) and [`poll_transmit`](Self::poll_transmit) if nothing happens.
    pub fn deadline(&self) -> Time {
        if !self.unsent.is_empty() {
            return Time::ZERO;
        }
        let (now, egress) = (self.cx.now, &self.egress);
        let piece_at = self.transfers.deadline(
            |block| egress.open_at(now, block),
            |block, pace| egress.room_at(egress.pace_of(now, block, pace)),
        );
        let timers =
            self.timers.tick_at.min(self.timers.housekeeping_at).min(self.fetches.deadline());
        let timers = timers.min(self.peers.capacity.tick_at()).min(self.follower.deadline());
        let padding_at = self.peers.capacity.padding_at().max(egress.padding_at());
        let packet_at = self.peers.links.deadline().min(padding_at);
        timers.min(packet_at).min(piece_at).min(self.next_for_follower_at())
    }

    /// Runs the timers that are due. Reports should be passed on before [`poll_transmit`](Self::poll_transmit).
    pub fn run_timers(&mut self, now: Time) {
        self.cx.now = now;
        if now
            >= self
                .timers
                .tick_at
                .min(self.timers.housekeeping_at)
                .min(self.peers.capacity.tick_at())
        {
            self.tick();
        }
        if now >= self.timers.housekeeping_at {
            self.housekeeping();
        }
        if now >= self.fetches.deadline() {
            self.plan_fetches();
            if now >= self.timers.tick_at {
                self.tick();
            }
        }
        if now >= self.follower.find_at() {
            self.find_at_upstreams();
        }
    }

    /// Makes sure that the timers run, since something has started to move.
    pub(super) fn wake(&mut self) {
        self.timers.tick_at = self.timers.tick_at.min(self.cx.now + TICK);
    }

    fn tick(&mut self) {
        let now = self.cx.now;
        let is_flowing = self.transfers.is_flowing(now);
        let lacks_cpu = self.peers.capacity.is_cpu_short() && self.cx.repair.is_very_tight();
        self.egress.on_late_tick(if lacks_cpu { self.lateness() } else { Duration::ZERO });
        self.tick_capacity();
        let capacity = &self.peers.capacity;
        self.egress.expect_stalls(capacity.expected_stall(now));
        self.egress.update(now, capacity.send_rate(), is_flowing);
        self.holders.set_upkeep_rate(now, self.egress.upkeep_rate());
        self.egress.steer_scavenger(now, capacity.scavengers_uplink(), capacity.uplink_delay());
        if !self.is_follower() {
            self.peers.links.limit_dials(self.egress.affordable_dials(now));
        }
        self.retry_announcements();
        self.route();
        self.ask_for_blobs();
        self.ask_for_slices();
        let is_overdue = |root| self.fetches.is_overdue(now, root);
        self.transfers.review_overdue(&mut self.cx, is_overdue, env!(self));
        self.transfers.review_line(|root| self.fetches.rank(root), self.fetches.next());
        self.transfers.review_scarce(|root| self.fetches.is_scarce(now, root, env!(self)));
        let is_busy =
            self.transfers.tick(&mut self.cx, |root| self.fetches.is_requested(root), env!(self))
                || self.ahead.is_waiting()
                || self.streams.is_waiting();
        let is_busy = is_busy || is_flowing || self.announcements.held().next().is_some();
        let is_busy = self.certifying(Certificates::tick) || is_busy;
        self.timers.tick_at = if is_busy { now + TICK } else { Time::NEVER };
        self.route();
        self.read_for_follower();
        self.fetches.on_tick(now, &self.transfers);
    }

    /// How long the present tick has been due.
    fn lateness(&self) -> Duration {
        self.cx.now - self.timers.tick_at.min(self.timers.housekeeping_at)
    }

    fn tick_capacity(&mut self) {
        let now = self.cx.now;
        let lateness = self.lateness();
        let is_loaded = self.transfers.is_loaded(now, env!(self));
        let Peers { members, links, capacity, .. } = &mut self.peers;
        let epoch = members.current_epoch();
        let contact = |peer| Contact { peer, rtt: links.rtt(peer).filter(|_| links.answers(peer)) };
        let contacts = self.overlays.of(epoch).contacts();
        let live_block_bytes = self.transfers.flowing_bytes(now).max(self.follower.flowing_bytes());
        let is_used = |slot| self.catalog.signed_here(slot).is_some();
        // A node that has every turn would never measure its link.
        let is_next = members.turn(now, epoch.first_slot(), is_used) == Turn::Next
            && (capacity.has_probed_uplink() || !members.stands_still(now));
        let sources = self.follower.contacts();
        let view = View {
            contacts: &contacts.all_live(links).map(contact).chain(sources).collect::<Vec<_>>(),
            most_liars: if contacts.is_full_mesh() {
                epoch.roster().validators().len() / 3
            } else {
                0
            },
            live_block_bytes,
            live_block_ms: 1e3 * live_block_bytes as f64 / contacts.cost().pace,
            is_loaded,
            is_proposing: self.egress.is_quiet(now)
                || self.transfers.may_stand_in(now)
                || (is_next && !members.is_between_blocks(now, TURN_NOTICE))
                || (live_block_bytes == 0 && members.may_be_named_soon(now)),
            is_seeding: self.transfers.is_seeding_block(),
            is_capped: self.egress.is_capped(),
            is_held_back: self.egress.is_held_back(),
            has_backlog: self.egress.has_backlog(),
            lateness,
        };
        capacity.tick(&mut self.cx, &view);
        links.set_fast_and_local(capacity.is_fast_and_local());
    }

    pub(super) fn on_cpu_load(&mut self, load: f64) {
        let (cx, Peers { members, links, capacity, .. }) = (&mut self.cx, &mut self.peers);
        cx.records.on_cpu_load(cx.now, load);
        capacity.on_cpu_load(cx, load, members.slot_duration());
        if capacity.is_behind_for_cpu(cx.now) {
            let room_bytes = capacity.cpu_room_bytes();
            let overlay = self.overlays.of(members.current_epoch());
            let lanes = 0..overlay.contacts().lane_count();
            links.share_cpu(
                cx,
                room_bytes,
                &Vec::from_iter(lanes.filter_map(|it| overlay.provider(it))),
            );
        }
    }

    fn housekeeping(&mut self) {
        let now = self.cx.now;
        self.timers.housekeeping_at = now + HOUSEKEEPING;
        self.cx.shrink();
        self.review_repair();
        self.prune_catalog();
        self.close_unadmitted();
        self.close_incompatible();
        #[cfg(feature = "rehearsal")]
        self.rehearse();
        self.route();
        self.review_restart();
        self.send_waiting_dials();
        let is_seeding = self.transfers.is_flowing(now)
            && self.transfers.is_seeding()
            && !self.peers.members.current_epoch().has_several_proposers();
        let is_short = self.peers.members.slot_duration() < AMPLE_SLOT;
        let takes_s = self.transfers.seeding_bytes() as f64 / self.peers.capacity.uplink();
        // In a backlog its seeds wait for no subscriber, and each move brings some chunks twice.
        let is_long =
            takes_s > AMPLE_SLOT.as_secs_f64() / 2.0 && self.transfers.lag(env!(self)).is_zero();
        let has_time = self.transfers.pause(now, env!(self)).is_none_or(|it| it >= MOVING_TIME);
        let sheds = if is_short { is_long } else { has_time };
        let is_used = |slot| self.catalog.signed_here(slot).is_some();
        let members = &self.peers.members;
        let turn = |epoch| {
            let turn = if is_seeding { Turn::Next } else { members.turn(now, epoch, is_used) };
            members.is_active(epoch).then_some(if sheds { turn } else { turn.min(Turn::Near) })
        };
        self.transfers.review_presence(now, env!(self));
        let backlog = self.transfers.backlog(now, env!(self));
        self.overlays.set_backlog(backlog, self.transfers.is_behind(now, env!(self)));
        self.peers.capacity.set_backlogged(backlog > LONG_BACKLOG);
        self.overlays.review_overload(now, members.current_epoch(), &self.peers.for_overlay());
        self.overlays.tend(&mut self.cx, turn, self.transfers.takers(), &self.peers.for_overlay());
        self.evidence.tend(&mut self.cx, &self.peers);
        self.dispersal.tend(&mut self.cx, &self.overlays, &self.peers);
        self.certifying(Certificates::tend);
        self.tend_watchers();
        self.holders.tend(now);
        self.grant_proposers();
        self.declare_relays();
        self.plan_fetches();
        self.peers.links.linked().to_vec().into_iter().for_each(|peer| self.review_grant(peer));
        self.peers.links.tend(&mut self.cx);
        self.tend_streams();
        self.tend_followers();
        self.tend_upstreams();
        let capacity = &self.peers.capacity;
        let confidences = [capacity.up_confidence(), capacity.down_confidence()];
        if let Some(rates) = self.reminder.review(now, capacity.rates(), confidences) {
            self.cx.output(Output::Remember(rates));
        }
        self.route();
        if now >= self.timers.tick_at {
            self.tick();
        }
        if now >= self.timers.sweep_at {
            self.sweep();
        }
        self.report_progress();
        self.cx.report(Report::Tick(self.links()));
    }

    fn review_repair(&mut self) {
        let Peers { members, links, capacity, .. } = &self.peers;
        let useful = [Purpose::Seed, Purpose::Copy, Purpose::Relay, Purpose::Repair];
        let bytes: u64 = useful.map(|it| self.cx.counters.received_bytes.get(it)).iter().sum();
        let (now, overlay) = (self.cx.now, self.overlays.of(members.current_epoch()));
        // Liars can be most of the links by dialling in, but not most of those that chance has picked.
        let lanes = 0..overlay.contacts().lane_count();
        let sample = lanes.flat_map(|lane| overlay.contacts().sample(now, lane));
        let has_starved_peer = links.linked().iter().any(|&it| links.is_short_of_cpu(now, it));
        let is_needed = has_starved_peer || capacity.cpu_share() < 1.0 || self.cx.repair.is_tight();
        let queueing = if is_needed { links.queueing(sample) } else { Duration::ZERO };
        let conditions = Conditions {
            cpu_share: capacity.cpu_share(),
            pieces: bytes / PACKET_CHUNK_BYTES as u64,
            queueing,
            own_queue: capacity.downlink_delay(),
            has_starved_peer,
            has_enough_links: links.linked().len() >= overlay.link_ceiling(),
        };
        self.cx.repair.review(now, conditions);
    }

    /// Forgets what has been sent of the roots that this node no longer has.
    fn sweep(&mut self) {
        self.timers.sweep_at = self.cx.now + SWEEP;
        let is_kept = |root: Root| {
            self.stock.commitment(root).is_some() || self.catalog.with_root(root).next().is_some()
        };
        self.egress.retain_roots(self.peers.members.oldest_with_epoch(), is_kept);
    }
}

/// Sending.
impl Live {
    /// The next packet to send now. Consecutive packets tend to be for one peer and of one size.
    pub fn poll_transmit(&mut self, now: Time) -> Option<(PeerId, Packet)> {
        self.cx.now = now;
        if !self.unsent.is_empty() {
            return self.unsent.pop_front();
        }
        let next = self.next_for_upstream().or_else(|| self.next_control()).or_else(|| {
            let has_room = self.egress.has_room(now, self.egress.lowest_pace(now));
            let is_due = has_room && self.serving.take_turn();
            is_due.then(|| self.next_for_follower()).flatten()
        });
        let next = next.or_else(|| self.next_piece()).or_else(|| self.next_padding());
        next.or_else(|| self.next_for_follower())
    }

    fn next_control(&mut self) -> Option<(PeerId, Packet)> {
        let (now, subjects) =
            (self.cx.now, Subjects { catalog: &self.catalog, stock: &self.stock });
        let allowed_at = |peer, link: &_, is_needed| {
            let packet = match self.egress.depends_on_content(now, peer) {
                true => subjects.of_next(now, peer, link),
                false => ControlPacket { peer, bytes: usize::MAX, subjects: None },
            };
            self.egress.control_allowed_at(now, &packet, is_needed).min(now + RECHECK)
        };
        let intake = |peer| self.peers.capacity.intake(now, peer);
        let prepaid = |peer| self.egress.prepaid_bytes(now, peer);
        let next = self.peers.links.poll_control(&mut self.cx, intake, allowed_at, prepaid);
        if let Some((peer, packet)) = &next {
            self.egress.charge_control(&mut self.cx, &subjects.of_sent(*peer, packet));
        }
        self.route();
        next
    }

    fn next_piece(&mut self) -> Option<(PeerId, Packet)> {
        let now = self.cx.now;
        let is_open = |block| self.egress.open_at(now, block) <= now;
        let has_room =
            |block, pace| self.egress.has_room(now, self.egress.pace_of(now, block, pace));
        let next = self.transfers.next(&mut self.cx, is_open, has_room, env!(self));
        if next.is_none() && self.cx.has_signals() {
            // A seeder that must wait has asked for a probe.
            self.route();
            return self.next_control();
        }
        let Outgoing { peer, piece, purpose, pace } = next?;
        let (block, hop) = (piece.alias, piece.hop);
        if self.peers.links.is_stale(peer, block) {
            // Its Announce has just been raised, and must arrive first.
            self.cx
                .raise(Signal::Lost(peer, Shipment { alias: block, id: piece.id, hop: piece.hop }));
            self.route();
            return None;
        }
        if self.transfers.ends_whole_block(&piece, purpose) {
            self.peers.links.prompt_next(peer);
        }
        let intake = || self.peers.capacity.intake(now, peer);
        let packet = self.peers.links.carry(&self.cx, peer, piece, intake)?;
        self.egress.on_paced(now, Some(peer), pace);
        if pace == Pace::Scavenger && matches!(purpose, Purpose::Repair | Purpose::Proof) {
            self.serving.on_passed();
        }
        let wire_bytes = packet.wire_bytes() + self.extend_run(peer, &packet, purpose, pace);
        self.egress.charge_piece(&mut self.cx, peer, block, purpose, wire_bytes);
        self.count_draw(block, (peer, hop), wire_bytes);
        if let Some(id) = self.catalog.id_of(block).filter(|_| hop != Hop::Seed)
            && self.refuses(id, peer)
        {
            self.transfers.on_stop(peer, id);
        }
        if purpose == Purpose::Seed
            && self.egress.allowed_at(now, block) > now
            && let Some(id) = self.catalog.id_of(block)
        {
            self.cx.note(id, Step::AllowanceSpent);
        }
        self.wake();
        self.route();
        Some((peer, packet))
    }

    fn next_padding(&mut self) -> Option<(PeerId, Packet)> {
        while self.egress.padding_at() <= self.cx.now
            && let Some((peer, urgent)) = self.peers.capacity.next_padding(&mut self.cx)
        {
            let packet = self.peers.links.pad(&self.cx, peer, urgent);
            if let Some(packet) = packet.or_else(|| self.pad_to_upstream(peer, urgent)) {
                self.egress.charge_padding(&mut self.cx, packet.wire_bytes());
                return Some((peer, packet));
            }
        }
        None
    }
}

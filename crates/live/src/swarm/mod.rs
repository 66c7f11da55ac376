//! One validator's part in the swarm: the router between the driver and the protocol's parts.
//!
//! It holds no policy and no state of its own, beyond two timers. Each input goes to the parts that
//! it concerns, and each [`Signal`] that they raise goes on to others, until there are none.
//! Inputs and timers are routed here, and the rest in [`packets`], [`headers`], [`blobs`],
//! [`followers`], [`supplies`], [`errands`] and [`signals`]. [`report`] answers the driver's questions.

mod absence;
mod inquiries;
mod report;
mod standing;

use std::sync::Arc;
use std::time::Duration;

use swell_codec::{Encoded, Root, Verdict};
use tracing::debug;

pub(crate) use self::inquiries::{EXPIRED, INQUIRY};
pub(crate) use self::standing::{Hearsay, STANDING, Standing};
use crate::agreement::Agreement;
use crate::ahead::Ahead;
use crate::capacity::{Capacity, Contact, View};
use crate::catalog::{
    Announcements, Answers, Catalog, Checked, Deletion, Evidence, NO_ALIAS, Outcome, Record,
    Retention, Sync,
};
use crate::custody::Custody;
use crate::cx::Cx;
use crate::dispersal::Dispersal;
use crate::egress::{Egress, Pace, WINDOW};
use crate::explain::Step;
use crate::holders::Holders;
use crate::links::Links;
use crate::membership::{Membership, Turn};
use crate::overlay::Overlays;
use crate::peers::Peers;
use crate::rates::Reminder;
use crate::recovery::{Errands, Inventory, Recovery, Wanted, Watchers, servable};
use crate::scores::Scores;
use crate::serving::Serving;
use crate::signal::{Demand, Shipment, Signal};
use crate::transfers::{Env, Outgoing, Priority, Transfers, Verified};
use crate::wire::{Hop, Packet};
use crate::{Answer, DiskError, UpstreamStatus};
use crate::{BYTES_PER_MBIT, BlockId, Config, Dropped, Engine, Epoch, Header, IndexSet};
use crate::{Input, LinkRates, Offence, Output, PeerId, PublicKey, Purpose, Slot, Time};

/// The timers of moving blocks run this often, and only while there are any.
pub(crate) const TICK: Duration = Duration::from_millis(25);
/// Links, subscriptions and lookups are looked after this often: about once round the world.
const HOUSEKEEPING: Duration = Duration::from_millis(250);
/// Trains end this long before this node's slot, so that the queue that they leave has drained.
const TURN_NOTICE: Duration = Duration::from_millis(1200);
/// Validator sets that are given together come no further apart than this.
const NEXT_SET: Duration = Duration::from_secs(1);

/// One validator's part in the swarm. It is driven through [`Engine`].
pub struct Swarm {
    config: Config,
    cx: Cx,
    peers: Peers,
    overlays: Overlays,
    catalog: Catalog,
    announcements: Announcements,
    sync: Sync,
    answers: Answers,
    evidence: Evidence,
    agreement: Agreement,
    retention: Retention,
    transfers: Transfers,
    custody: Custody,
    dispersal: Dispersal,
    ahead: Ahead,
    hint: Option<blobs::Hint>,
    recovery: Recovery,
    refill: refill::Refill,
    inventory: Inventory,
    note: refill::Note,
    afar: crate::recovery::Afar,
    looks: looks::Looks,
    holders: Holders,
    watchers: Watchers,
    wanted: Wanted,
    errands: Errands,
    egress: Egress,
    serving: Serving,
    /// What a follower's engine has said of its upstreams. A validator has none.
    upstreams: Vec<UpstreamStatus>,
    heard: standing::Upstreams,
    told: standing::Told,
    inquiries: inquiries::Inquiries,
    /// Until when a set that has been given late may have others behind it.
    sets_settle_at: Time,
    cut: absence::Cut,
    reminder: Reminder,
    tick_at: Time,
    housekeeping_at: Time,
}

/// The read-only view of the other parts. It is a macro so that it borrows only those.
macro_rules! env {
    ($swarm:ident) => {
        &Env {
            peers: &$swarm.peers,
            overlays: &$swarm.overlays,
            catalog: &$swarm.catalog,
            custody: &$swarm.custody,
            holders: &$swarm.holders,
        }
    };
}

// These modules use the macro above, so they must come after it.
mod blobs;
mod errands;
mod followers;
mod headers;
mod looks;
mod packets;
mod refill;
mod signals;
mod supplies;

impl Engine for Swarm {
    fn handle(&mut self, now: Time, input: Input) {
        self.cx.now = now;
        let Some(input) = self.divert(input) else { return };
        let cx = &mut self.cx;
        match input {
            Input::Packet(peer, packet) => self.on_packet(peer, packet),
            Input::Malformed(peer) => cx.raise(Signal::Offence(peer, Offence::Malformed)),
            Input::Connected { peer, packet_bytes, version } => {
                debug!(?peer, key = ?self.peers.members.key_of(peer), version, "a peer has connected");
                self.egress.set_provoker(Some(peer));
                self.on_connected(peer, packet_bytes);
                self.route();
                self.egress.set_provoker(None);
            }
            Input::Disconnected(peer) => self.peers.links.on_disconnected(cx, peer),
            Input::Overhead { peer, wire_bytes } => {
                self.egress.charge_transport(cx, peer, wire_bytes)
            }
            Input::Slot(slot) => {
                let was = (self.slot(), self.peers.members.time_into_slot(now).is_none());
                self.on_slot(slot);
                self.refill_after(was);
            }
            Input::Proposer(slot, key) => self.on_proposer(slot, key),
            Input::Epoch(epoch) => self.on_epoch(epoch),
            Input::Publishing { block_bytes } => {
                self.egress.on_publishing(now, block_bytes);
                if !self.sync.is_vouched_for(&self.peers.members) {
                    self.egress.on_needs_links();
                }
                self.overlays.on_publishing(cx, &self.peers.links);
            }
            Input::Publish(slot, block) => self.on_publish(slot, block),
            Input::Awaited(block) => self.dispersal.on_awaited(now, block),
            Input::Hint { slot, root, recipe, unused_bytes } => {
                self.hint = Some(blobs::Hint { slot, root, recipe, unused_bytes })
            }
            Input::Waiting { slot, item_bytes } => self.on_waiting(slot, item_bytes),
            Input::Ahead { slot, blob, item_bytes } => self.on_ahead(slot, blob, item_bytes),
            Input::Kept(blob) => self.transfers.on_kept(cx, blob),
            Input::Drafted(block, need) => self.transfers.on_drafted(cx, block, need, env!(self)),
            Input::Assembled(id, block) => self.on_assembled(id, block),
            Input::Asked(root, slot) => self.on_asked(root, slot),
            Input::Fetch(root, until) => self.on_fetch(root, until),
            Input::Rebuilt(id, verdict) => match self.catalog.blob(id) {
                Some(blob) => self.on_blob_rebuilt(&blob.header.clone(), &verdict),
                // A blob that was forgotten meanwhile must not pass for a block.
                None if self.catalog.get(id).is_none() => {}
                None if self.catalog.is_lent(id) => self.on_carried(id, &verdict),
                None => self.on_verdict(id, &verdict),
            },
            Input::Saved(block, result) => {
                if result.is_ok() {
                    let record = self.catalog.get(block).filter(|it| it.is_stand_in);
                    let is_guessed =
                        record.is_some_and(|it| it.header.is_stand_in(&self.config.chain));
                    self.retention.on_saved(now, block, is_guessed, &mut self.catalog);
                } else {
                    self.recovery.on_save_failed(block);
                }
                self.custody.on_saved(cx, block, result, &self.config);
                self.release_verdicts();
            }
            Input::Loaded(block, result) => {
                self.custody.on_loaded(cx, block, &result);
                self.transfers.on_loaded(cx, block, result.as_ref().ok(), env!(self));
                self.serving.on_loaded(now, block.root, result.as_ref().ok());
                self.recovery.wake();
                self.wake();
            }
            Input::Lost(block, chunks) => self.custody.on_lost(cx, block, &chunks),
            Input::Unsynced(block, chunks) => self.custody.on_unsynced(block, chunks),
            Input::Supplied(header, chunks) => {
                self.custody.on_write(now, Ok(()));
                self.stop_carrying(header.id().root);
                let cx = &mut self.cx;
                self.wanted.on_handed_over(header.id().root);
                self.catalog.add_supplied(now, *header);
                let is_guessed = header.is_stand_in(&self.config.chain);
                self.retention.on_saved(now, header.id(), is_guessed, &mut self.catalog);
                self.custody.restore(&header, chunks);
                if let Some(record) =
                    self.catalog.get(header.id()).filter(|it| it.replaces(&header))
                {
                    self.custody.replace_header(cx, record.header);
                }
                self.transfers.on_custody_gained(cx, header.id().root, env!(self));
                self.wanted.on_supplied(cx, *header);
                self.recovery.wake();
            }
            Input::SupplyFailed => self.custody.on_write(now, Err(DiskError)),
            Input::Looked => self.on_looked(),
            Input::Unread(is_unread) => {
                self.custody.on_unread(is_unread);
                self.answers.on_unread(is_unread);
            }
            Input::Aside(headers) => {
                self.answers.on_read(headers);
                self.answers.save(cx, &self.catalog, &self.peers.members);
            }
            Input::Traces { spans, is_unread } => {
                if self.catalog.traces.on_read(&spans, is_unread, self.peers.members.slot()) {
                    self.answers.tell_again();
                }
            }
            Input::Lent(block) => self.on_lent(block),
            Input::Falsify { up, down } => self.peers.capacity.falsify(up, down),
            Input::Restored { header, chunks } => {
                self.on_restored(*header, chunks.clone());
                self.catalog.on_found(header.id(), &chunks);
                self.transfers.on_custody_gained(&mut self.cx, header.id().root, env!(self));
            }
            Input::Aged { block, age, has_other_header } => {
                Retention::on_aged(block, age, has_other_header, &mut self.catalog);
                self.on_aged(block, age.time);
            }
        }
        self.route();
    }

    fn poll_transmit(&mut self, now: Time) -> Option<(PeerId, Packet)> {
        self.transmit(now, |_| None)
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.cx.next_output()
    }

    fn deadline(&self) -> Time {
        let egress = &self.egress;
        let piece_at = self.transfers.deadline(|block, pace| {
            egress.open_at(block).max(egress.room_at(egress.pace_of(self.cx.now, block, pace)))
        });
        let timers = self.tick_at.min(self.housekeeping_at).min(self.recovery.deadline());
        let timers = timers.min(self.peers.capacity.tick_at());
        let padding_at = self.peers.capacity.padding_at().max(egress.padding_at());
        let packet_at = self.peers.links.deadline().min(padding_at);
        timers.min(packet_at).min(piece_at).min(self.next_for_follower_at())
    }

    fn swarm(&self) -> &Swarm {
        self
    }
}

/// Inputs from the driver.
impl Swarm {
    /// A node that starts at `now`, during `slot`. It need not be in the roster until a later epoch.
    pub fn new(mut config: Config, epoch: Arc<Epoch>, slot: Slot, now: Time) -> Self {
        config.remembered = config.remembered.filter(LinkRates::is_plausible);
        let mut cx = Cx::new(now, config.seed);
        let peers = Peers {
            members: Membership::new(now, &config, epoch.clone(), slot),
            links: Links::new(config.slot_duration),
            scores: Scores::default(),
            capacity: Capacity::new(&mut cx, &config),
        };
        let mut swarm = Self {
            cx,
            overlays: Overlays::new(&config),
            catalog: Catalog::new(&config),
            announcements: Announcements::default(),
            sync: Sync::new(now, slot, &config),
            answers: Answers::new(config.set_aside.take()),
            evidence: Evidence::default(),
            agreement: Agreement::new(&config, &peers.members),
            retention: Retention::new(now, slot, &config),
            transfers: Transfers::new(&config),
            custody: Custody::new(config.max_block_bytes),
            dispersal: Dispersal::default(),
            ahead: Ahead::new(config.slot_duration),
            hint: None,
            recovery: Recovery::new(),
            refill: refill::Refill::new(),
            inventory: Inventory::new(&config),
            note: Default::default(),
            afar: Default::default(),
            looks: Default::default(),
            holders: Holders::new(),
            watchers: Watchers::default(),
            wanted: Wanted::default(),
            errands: Errands::new(),
            egress: Egress::new(now, config.tuning.egress, peers.capacity.send_rate())
                .with_ceiling(config.max_up),
            serving: Serving::default(),
            upstreams: Vec::new(),
            heard: Default::default(),
            told: Default::default(),
            inquiries: Default::default(),
            sets_settle_at: now,
            cut: Default::default(),
            reminder: Reminder::new(now, config.remembered),
            tick_at: now,
            housekeeping_at: now,
            peers,
            config,
        };
        swarm.count_keys();
        swarm.catalog.expire(swarm.peers.members.oldest_slot());
        swarm.overlays.add(&mut swarm.cx, epoch, &swarm.peers.for_overlay());
        swarm.on_schedule_changed();
        swarm
    }

    fn on_connected(&mut self, peer: PeerId, packet_bytes: usize) {
        self.peers.links.end_session(&mut self.cx, peer);
        self.route();
        let cx = &mut self.cx;
        if self.peers.scores.is_banned(cx.now, peer) || !self.peers.members.admits(peer) {
            cx.count_drop(Dropped::BannedPeer);
            return self.peers.links.close(cx, peer);
        }
        self.peers.links.on_connected(cx.now, peer, packet_bytes);
        cx.send(peer, crate::links::recent());
        let is_active = |epoch| self.peers.members.is_active(epoch);
        self.overlays.report_to(cx, peer, is_active, &self.peers.for_overlay());
        self.transfers.on_link_up(cx, peer);
        self.recovery.on_link_up(cx, peer, &self.catalog);
        self.peers.capacity.on_link_up(cx, peer);
        self.agreement.on_link_up(cx, peer);
    }

    fn on_slot(&mut self, slot: Slot) {
        let (now, members) = (self.cx.now, &mut self.peers.members);
        if !members.begin_slot(now, slot) {
            return;
        }
        self.review_footing();
        self.delete_old();
        self.transfers.on_slot(now, env!(self));
        self.sync.on_slot(now, &self.peers.members);
        self.review_step();
        self.on_schedule_changed();
    }

    fn delete_old(&mut self) {
        let cx = &mut self.cx;
        let oldest = self.peers.members.oldest_slot();
        let moving = self.transfers.ids().filter(|&id| self.transfers.is_under_way(id, false));
        let mut awaited = self.recovery.awaited(moving, &self.catalog);
        awaited.extend(self.catalog.being_carried(cx.now));
        self.catalog.set_awaited(awaited);
        self.catalog.expire(oldest);
        let Deletion { first_kept, spared, discarded, outrun, is_young, mut aliases } =
            self.retention.delete(cx.now, &self.peers.members, &mut self.catalog, &self.custody);
        let members = &mut self.peers.members;
        // Those who left before the start may have done so a moment ago, or a year. So they are
        // remembered, but dealt with only while a client waits for a block that has not come, or the disk is refilled.
        members.set_outrun(if is_young { Some(0) } else { outrun });
        members.prune(first_kept);
        let first_held = first_kept.min(members.oldest_with_epoch());
        let is_missed = |root| self.recovery.is_missed(cx.now, root);
        let is_needed =
            || self.inventory.is_recovering() || self.recovery.requested().any(is_missed);
        if !(members.has_epoch_before(oldest) && is_needed()) {
            members.set_outrun(outrun);
        }
        cx.output(Output::Expire(members.oldest_with_epoch()));
        cx.output(Output::Prune(first_held));
        self.transfers.prune(cx, env!(self));
        self.overlays.prune(|epoch| self.peers.members.has_epoch(epoch));
        if let Some(roots) = self.catalog.take_deleted() {
            cx.output(Output::Deleted(roots));
        }
        self.custody.discard(cx, discarded);
        if let Some((before, spared)) = spared {
            self.custody.prune(cx, before, spared);
        }
        cx.records.prune(first_kept);
        aliases.add_all(&self.catalog.prune_blobs(&self.peers.members));
        self.ahead.prune(self.peers.members.live_slots());
        self.forget_aliases(&aliases);
        self.egress.prune_items(oldest);
        self.answers.prune(first_kept, &self.catalog, &self.peers.members);
        self.sync.prune(&self.peers.members);
        let Peers { links, members, .. } = &mut self.peers;
        for peer in links.linked().to_vec().into_iter().filter(|&peer| !members.admits(peer)) {
            debug!(?peer, "closing the link to a validator whose last epoch has expired");
            links.close(&mut self.cx, peer);
        }
    }

    fn on_proposer(&mut self, slot: Slot, key: PublicKey) {
        if !self.peers.members.name(slot, key) {
            return;
        }
        self.catalog.reschedule(slot, &self.peers.members);
        self.refill_from(slot);
        if self.peers.members.is_my_slot(slot) {
            self.housekeeping_at = self.cx.now;
        }
        self.grant_proposers();
        self.retry_announcements();
    }

    fn on_epoch(&mut self, epoch: Arc<Epoch>) {
        if !self.peers.members.add_epoch(&epoch) {
            return;
        }
        self.count_keys();
        self.sync.prune(&self.peers.members);
        self.overlays.add(&mut self.cx, epoch.clone(), &self.peers.for_overlay());
        if epoch.first_slot() <= self.slot() {
            self.sets_settle_at = self.cx.now + NEXT_SET;
        }
        self.catalog.reschedule(0, &self.peers.members);
        self.transfers.prune(&mut self.cx, env!(self));
        let aliases = self.catalog.prune_blobs(&self.peers.members);
        self.announcements.prune(&aliases);
        self.egress.prune(&aliases);
        self.dispersal.on_epoch(self.cx.now, epoch.first_slot(), &self.peers);
        for record in self.catalog.in_slots(epoch.first_slot()..=Slot::MAX) {
            self.recovery.review_custody(&record.header);
        }
        self.refill_from(epoch.first_slot());
        self.housekeeping_at = self.cx.now;
        self.on_schedule_changed();
    }

    fn on_schedule_changed(&mut self) {
        let members = &self.peers.members;
        if let Some(seat) = members.my_entry() {
            let bytes = |mbps: Option<f64>| mbps.map(|mbps| mbps * BYTES_PER_MBIT);
            self.peers.capacity.guess(bytes(seat.up_mbps), bytes(seat.down_mbps));
        }
        self.review_restart();
        self.grant_proposers();
        self.retry_announcements();
    }

    fn on_publish(&mut self, slot: Slot, block: Arc<Encoded>) {
        if !self.peers.members.is_my_slot(slot) || slot < self.peers.members.oldest_slot() {
            return;
        }
        let signed = Checked::sign(&self.config, slot, block.commitment());
        self.note.signed = self.note.signed.max(Some(slot));
        let header = *signed;
        let is_known = self.catalog.get(header.id()).is_some_and(|known| known.header == header);
        // The lanes have moved on, so peers that lack it will fetch it. Only receipts are still sought.
        if !self.peers.members.is_time_for(slot) && is_known && !self.lacks(header.id().root) {
            return self.dispersal.on_publish(&mut self.cx, header, &self.peers);
        }
        let cx = &mut self.cx;
        let block_bytes = header.commitment.layout().block_bytes();
        self.catalog.add_own(cx, signed, &self.peers);
        let record = self.catalog.get(header.id()).expect("it has just been added");
        self.egress.on_publishing(cx.now, block_bytes);
        let hint =
            self.hint.take().filter(|hint| (hint.slot, hint.root) == (slot, header.id().root));
        let unused_bytes = hint.as_ref().map_or(0, |hint| hint.unused_bytes);
        // Items that never left are either in the block or unused, and have paid for others.
        let capped_bytes = (block_bytes + unused_bytes).max(self.ahead.taken_bytes(slot));
        self.egress.open_allowance(record.alias, capped_bytes, cx.now);
        let items = self.egress.take_over_items(cx.now, slot, record.alias, block_bytes);
        if !is_known {
            let left_bytes = self.egress.left_bytes(record.alias).unwrap_or(0);
            self.egress.draws.on_publish(cx.now, header.id().root, block_bytes, left_bytes);
        }
        self.transfers.publish(cx, record, block.clone(), env!(self));
        self.transfers.after_items(header.id(), items);
        self.dispersal.on_publish(cx, header, &self.peers);
        self.shut_twins(header.id().root);
        self.seed_recipe(signed, hint.and_then(|hint| hint.recipe), items);
        self.on_verdict(header.id(), &Verdict::Available(block));
    }

    /// A client may be given a root from an older copy. That answers for the slot that it has named. If it has
    /// named none, the block may be of one that this node has missed, or whose proposer it was not told.
    fn on_asked(&mut self, root: Root, slot: Option<Slot>) {
        self.seek_evidence(root, slot);
        let (members, frontier) = (&self.peers.members, self.retention.footing().frontier);
        let missed = members.is_out_of_step().then_some(frontier).or(self.catalog.rumour(root));
        if let Some(slot) = slot.or(missed).filter(|_| !self.lacks(root)) {
            let slot = slot.min(*members.calendar().live(frontier).end());
            self.catalog.owe(self.cx.now, BlockId { slot, root });
        }
    }

    fn on_fetch(&mut self, root: Root, until: Time) {
        self.end_loans();
        self.stop_carrying(root);
        for id in Vec::from_iter(self.transfers.ids().filter(|id| id.root == root)) {
            self.keep_loan(id);
        }
        let is_invalid = self.catalog.outcome_of(root) == Some(Outcome::Invalid);
        let without_evidence = (is_invalid && self.lacks(root)).then_some(Answer::Invalid(None));
        match self.transfers.answer(root).or(without_evidence) {
            Some(answer) => self.recovery.answer(&mut self.cx, root, answer),
            None => {
                self.recovery.on_request(&mut self.cx, root, until);
                self.recovery.on_client(root);
            }
        }
    }

    fn on_verdict(&mut self, id: BlockId, verdict: &Verdict) {
        // A follower promises no custody, and a verdict that has been given stands.
        let may_wait = matches!(verdict, Verdict::Available(_))
            && !self.is_follower()
            && self.catalog.outcome_of(id.root).is_none();
        // A live block may have taken its memory while it was with the codec.
        if may_wait
            && self.transfers.chunks(id).is_none()
            && self.catalog.give_alias(id).is_some()
            && let Some(record) = self.catalog.unexpired(id)
        {
            self.transfers.make_room(&mut self.cx, record, env!(self));
        }
        let twins = self.transfers.unfinished(id.root).into_iter().filter(|&twin| twin != id);
        let ids = Vec::from_iter(std::iter::once(id).chain(twins));
        for &id in &ids {
            self.catalog.keep(id);
            self.transfers.keep(self.cx.now, id);
            // Its save may have to wait for others, and a jump of the slot must not drop it meanwhile.
            if self.catalog.get(id).is_some_and(|it| it.lease.is_none() && !it.lacks_room) {
                self.retention.renew(self.cx.now, id, false, &mut self.catalog);
            }
            if let Verdict::Invalid(evidence) = verdict {
                let chunks = evidence.pieces().chunks.iter().map(|chunk| chunk.index()).collect();
                self.catalog.on_invalid(id, &chunks, &self.peers.members);
            }
            self.transfers.on_verdict(&mut self.cx, id, verdict, env!(self));
        }
        if !(may_wait && self.transfers.withhold(id, env!(self))) {
            self.give_verdict(ids, verdict);
        }
        self.wake();
    }

    /// Tells clients and the chain the verdict on these blocks, which have one root.
    fn give_verdict(&mut self, ids: Vec<BlockId>, verdict: &Verdict) {
        let root = ids[0].root;
        if self.recovery.is_requested(root) {
            self.wanted.on_fetched(root);
            // It has come from peers, who chose its header. By the clock its lease has the time.
            let is_new = self.catalog.get(ids[0]).is_some_and(|record| {
                record.outcome.is_none() && record.lease.is_none_or(|it| !it.is_restored)
            });
            if is_new && !self.config.slots_follow_clock {
                let slot = self.retention.footing().frontier;
                self.catalog.owe(self.cx.now, BlockId { slot, root });
            }
        }
        self.recovery.answer(&mut self.cx, root, verdict.into());
        for id in ids {
            self.catalog.on_verdict(&mut self.cx, id, verdict);
        }
    }

    /// Gives the verdicts that were withheld, if their blocks are now safe.
    fn release_verdicts(&mut self) {
        for (id, block) in self.transfers.release(env!(self)) {
            let is_whole = |twin: &BlockId| twin.root == id.root && self.transfers.is_whole(*twin);
            let ids = Vec::from_iter(self.transfers.ids().filter(is_whole));
            self.give_verdict(ids, &Verdict::Available(block));
        }
    }

    fn on_restored(&mut self, header: Header, chunks: IndexSet) {
        if let Some(is_other) = self.catalog.get(header.id()).map(|it| it.header != header) {
            self.retention.on_restored(self.cx.now, header.id(), is_other, &mut self.catalog);
            self.custody.restore(&header, chunks);
            if is_other && self.catalog.restore_over_stand_in(&mut self.cx, header, &self.peers) {
                self.cx.raise(Signal::Admitted(header.id()));
            }
            // An earlier process may have made the same stand-in, for a header that is now lost.
            if self.catalog.get(header.id()).is_some_and(|it| it.is_stand_in) {
                self.answers.on_restored(header.id());
            }
            if let Some(record) = self.catalog.get(header.id()).filter(|it| it.replaces(&header)) {
                self.custody.replace_header(&mut self.cx, record.header);
            }
            self.recovery.review_custody(&header);
            if self.custody.is_kept_whole(header.id()) {
                self.cx.raise(Signal::KeptWhole(header.id()));
            }
        } else if let Some(record) = self.catalog.restore(self.cx.now, header, &self.peers.members)
        {
            self.custody.restore(&header, chunks);
            self.recovery.review_custody(&header);
            self.egress.on_header(self.cx.now, record, &self.peers.members);
            if record.is_stand_in {
                self.answers.on_restored(header.id());
            }
            self.retention.on_restored(self.cx.now, header.id(), false, &mut self.catalog);
            self.shut_newcomer(header.id());
        }
    }

    /// Earlier processes ran for this long after they had saved a block. Of this node's last blocks, only
    /// that shows that their caps have ended, since its clock may be wrong, and so may its peers'.
    fn on_aged(&mut self, id: BlockId, age: Duration) {
        let members = &self.peers.members;
        let is_own = |it: &&Record| it.header.proposer == members.key() && !it.is_stand_in;
        let last = self.config.last_signed.map_or(0, |it| members.first_slot_before(it, WINDOW));
        if let Some(record) = self.catalog.get(id).filter(is_own).filter(|_| id.slot >= last) {
            self.egress.on_aged(record.alias, age);
            self.review_restart();
            self.shut_twins(id.root);
        }
    }

    /// What links may ask for and send is shared among all the keys that may have one.
    fn count_keys(&mut self) {
        let Peers { members, links, capacity, .. } = &mut self.peers;
        let keys = members.key_count();
        links.set_keys(keys);
        let others = keys.saturating_sub(members.is_validator(&members.key()).into());
        capacity.set_others(&mut self.cx, others, links.linked());
    }

    fn grant_proposers(&mut self) {
        for peer in self.peers.members.near_proposers() {
            self.cx.raise(Signal::Grant(peer, Demand::Seeds));
        }
    }

    /// Works out again whether this node is in step with its peers, in its slot and its validator set.
    fn review_step(&mut self) {
        if !self.is_follower() {
            self.agreement.refresh(&self.peers);
            self.sync.compare_rosters(|peer| self.agreement.differs(peer));
            self.sync.review(self.cx.now, &self.catalog, &self.peers);
        }
        let is_out_of_step = self.is_behind() || self.is_outvoted();
        self.peers.members.set_out_of_step(is_out_of_step);
        let confirmed = is_out_of_step.then(|| self.agreement.confirmed_epoch(&self.peers.members));
        self.peers.members.set_confirmed_epoch(confirmed.flatten());
        self.peers.members.set_later_sets(self.agreement.later_sets(&self.peers.members));
        self.review_footing();
    }

    fn shut_twins(&mut self, root: Root) {
        if self.egress.is_capped() {
            let twins = self.catalog.with_root(root).map(|record| record.alias);
            let twins = Vec::from_iter(twins.filter(|&alias| alias != NO_ALIAS));
            self.egress.shut_twins(self.cx.now, root, &twins);
        }
    }

    /// A block has a new record. Its twins need be looked at only if it has brought a cap of its own.
    fn shut_newcomer(&mut self, id: BlockId) {
        match self.catalog.get(id).map(|record| record.alias) {
            None | Some(NO_ALIAS) => {}
            Some(alias) if self.egress.caps(self.cx.now, alias) => self.shut_twins(id.root),
            Some(alias) => self.egress.shut_twin(self.cx.now, id.root, alias),
        }
    }

    /// A piece of this block has gone. If its cap has ended, that of a later slot with its root may not have.
    fn shut_if_repeated(&mut self, block: crate::signal::Alias) {
        if self.egress.has_capped(self.cx.now, block)
            && let Some(id) = self.catalog.id_of(block)
        {
            self.egress.shut_twin(self.cx.now, id.root, block);
        }
    }

    /// Whether a validator must look elsewhere for one of this node's own blocks. Nobody needs a blob, so
    /// none is served beyond its block's cap.
    fn refuses(&mut self, id: BlockId, peer: PeerId) -> bool {
        if let Some(blob) = self.catalog.blob(id) {
            return self.egress.has_capped(self.cx.now, blob.alias);
        }
        let is_capped = self.egress.is_capped();
        self.egress.draws.refuses(&mut self.cx, (id.root, peer), is_capped, &self.peers)
    }

    /// A piece has gone to a peer or a follower, and counts against its root if that is this node's own.
    fn count_draw(&mut self, block: crate::signal::Alias, to: (PeerId, Hop), bytes: usize) {
        if let Some(id) = self.catalog.id_of(block) {
            let left = self.egress.left_bytes(block);
            self.egress.draws.on_piece(self.cx.now, id.root, to, bytes, left);
        }
        self.shut_if_repeated(block);
    }

    /// The signing guard knows of a block that no disk or peer may have kept. Only later blocks show
    /// that it is old whatever the clock says.
    fn review_restart(&mut self) {
        if !self.egress.has_just_started(self.cx.now) {
            return self.egress.set_may_have_published(self.cx.now, false);
        }
        let (now, members, signed) = (self.cx.now, &self.peers.members, self.config.last_signed);
        let may_have = signed.is_some_and(|slot| slot >= members.first_slot_within(WINDOW))
            || self.sync.may_have_published(now, WINDOW, &self.config, &self.peers);
        let newest = self.catalog.iter().rfind(|record| !record.is_stand_in);
        let old = newest.map_or(0, |record| members.first_slot_before(record.header.slot, WINDOW));
        let doubts_clock = self.config.slots_follow_clock && signed >= Some(old);
        let is_young = doubts_clock && self.egress.has_young_block(now);
        self.egress.set_may_have_published(now, may_have || is_young);
        // A disk that was rolled back or lost has forgotten a block that no peer may have seen.
        let is_new = !self.config.has_run && newest.is_none();
        let doubts_disk = !is_new && members.could_have_published(WINDOW);
        self.egress.hold_trains(doubts_clock || doubts_disk);
    }
}

/// Timers and sending.
impl Swarm {
    /// The next packet. `arriving` gives what a follower's engine has of a block so far.
    pub(crate) fn transmit<'a>(
        &mut self,
        now: Time,
        arriving: impl Fn(Root) -> Option<&'a Verified>,
    ) -> Option<(PeerId, Packet)> {
        self.cx.now = now;
        self.run_timers();
        let next = self.next_control().or_else(|| {
            let has_room = self.egress.has_room(now, self.egress.lowest_pace(now));
            let is_due = has_room && self.serving.take_turn();
            is_due.then(|| self.next_for_follower(&arriving)).flatten()
        });
        let next = next.or_else(|| self.next_piece()).or_else(|| self.next_padding());
        next.or_else(|| self.next_for_follower(arriving))
    }

    /// Makes sure that the timers run, since something has started to move.
    fn wake(&mut self) {
        self.tick_at = self.tick_at.min(self.cx.now + TICK);
    }

    fn run_timers(&mut self) {
        let now = self.cx.now;
        if now >= self.tick_at.min(self.housekeeping_at).min(self.peers.capacity.tick_at()) {
            self.tick();
        }
        if now >= self.housekeeping_at {
            self.housekeeping();
        }
        if now >= self.recovery.deadline() {
            self.recovery.plan(&mut self.cx, &self.catalog, &self.transfers, env!(self));
            self.route();
            if now >= self.tick_at {
                self.tick();
            }
        }
    }

    fn tick(&mut self) {
        let now = self.cx.now;
        let is_flowing = self.transfers.is_flowing(now);
        self.tick_capacity();
        let capacity = &self.peers.capacity;
        self.egress.update(now, capacity.send_rate(), is_flowing);
        self.holders.set_overhead(now, self.egress.overhead_rate());
        self.egress.steer_scavenger(now, capacity.scavengers_uplink(), capacity.uplink_delay());
        if !self.is_follower() {
            self.peers.links.limit_dials(self.egress.affordable_dials(now));
        }
        self.retry_announcements();
        self.route();
        self.ask_for_blobs();
        let is_overdue = |root| self.recovery.is_overdue(now, root);
        self.transfers.review_overdue(&mut self.cx, is_overdue, env!(self));
        let is_busy =
            self.transfers.tick(&mut self.cx, |root| self.recovery.is_requested(root), env!(self))
                || self.ahead.is_waiting();
        let is_busy = is_busy || is_flowing || self.announcements.held().next().is_some();
        self.tick_at = if is_busy { now + TICK } else { Time::NEVER };
        self.release_verdicts();
        self.route();
        self.end_loans();
        self.read_for_follower();
        self.recovery.on_tick(&self.transfers);
    }

    fn tick_capacity(&mut self) {
        let now = self.cx.now;
        let Peers { members, links, capacity, .. } = &mut self.peers;
        let epoch = members.current_epoch();
        let contact = |peer| Contact { peer, rtt: links.rtt(peer).filter(|_| links.answers(peer)) };
        let contacts = self.overlays.of(epoch).contacts();
        let live_block_bytes = self.transfers.flowing_bytes(now);
        let is_used = |slot| self.catalog.signed_here(slot).is_some();
        // A node that has every turn would never measure its link.
        let is_next = members.turn(now, epoch.first_slot(), is_used) == Turn::Next
            && (capacity.has_probed_uplink() || !members.stands_still(now));
        let view = View {
            contacts: &contacts.all_live(links).map(contact).collect::<Vec<_>>(),
            most_liars: if contacts.is_full_mesh() {
                epoch.roster().validators().len() / 3
            } else {
                0
            },
            live_block_bytes,
            live_block_ms: 1e3 * live_block_bytes as f64 / contacts.cost().pace,
            is_proposing: self.egress.is_quiet(now)
                || self.transfers.may_stand_in(now)
                || (is_next && !members.is_between_blocks(now, TURN_NOTICE))
                || (live_block_bytes == 0 && members.may_be_named_soon(now)),
            is_seeding: self.transfers.is_seeding_block(),
            is_capped: self.egress.is_capped(),
            has_backlog: self.egress.has_backlog(),
            lateness: now - self.tick_at.min(self.housekeeping_at),
        };
        capacity.tick(&mut self.cx, &view);
    }

    fn housekeeping(&mut self) {
        let now = self.cx.now;
        self.housekeeping_at = now + HOUSEKEEPING;
        self.cx.shrink();
        let is_saving = self.custody.saving().next().is_some();
        if self.retention.tend(&mut self.cx, is_saving, &self.catalog, &self.peers.members) {
            self.delete_old();
        }
        self.review_restart();
        let is_seeding = self.transfers.is_flowing(now) && self.transfers.is_seeding();
        let is_used = |slot| self.catalog.signed_here(slot).is_some();
        let members = &self.peers.members;
        let turn = |epoch| {
            let turn = if is_seeding { Turn::Next } else { members.turn(now, epoch, is_used) };
            members.is_active(epoch).then_some(turn)
        };
        self.overlays.tend(&mut self.cx, turn, self.transfers.takers(), &self.peers.for_overlay());
        if self.agreement.tend(&mut self.cx, &self.peers) {
            self.serving.send_to_all(self.agreement.message());
        }
        self.review_step();
        let is_chosen = |peer| self.overlays.is_chosen(peer, self.peers.members.current_epoch());
        self.sync.tend(&mut self.cx, is_chosen, &self.catalog, &self.peers);
        self.answers.save(&mut self.cx, &self.catalog, &self.peers.members);
        self.catalog.save_traces(&mut self.cx, &self.peers.members);
        self.release_items();
        self.evidence.tend(&mut self.cx, &self.peers);
        self.dispersal.tend(&mut self.cx, &self.overlays, &self.peers);
        self.watchers.tend(&mut self.cx, self.transfers.ids().map(|id| id.root), |root| {
            let record = self.transfers.source(root, &self.catalog)?;
            let held = servable(now, record, &self.transfers, &self.custody, &self.egress);
            Some((record, self.transfers.rationed(record.header.id(), held, true)))
        });
        self.tend_wanted();
        self.custody.save_headers(&mut self.cx);
        self.holders.tend(now);
        self.holders.review_leads(now, &self.peers);
        self.grant_proposers();
        self.catalog.give_turns(now, self.recovery.requested(), &self.peers.members);
        self.recovery.tend(&mut self.cx, &self.catalog, &self.transfers, env!(self));
        self.confirm_searches();
        self.recovery.tend_gaps(&mut self.cx, &self.inventory, env!(self));
        self.route();
        self.peers.links.set_searching(self.recovery.is_dialling(now));
        self.tend_errands();
        self.review_refill();
        self.peers.links.linked().to_vec().into_iter().for_each(|peer| self.review_grant(peer));
        self.peers.links.tend(&mut self.cx);
        self.review_cut();
        self.tend_followers();
        let capacity = &self.peers.capacity;
        let confidences = [capacity.up_confidence(), capacity.down_confidence()];
        if let Some(rates) = self.reminder.review(now, capacity.rates(), confidences) {
            self.cx.output(Output::Remember(rates));
        }
        self.route();
        if now >= self.tick_at {
            self.tick();
        }
    }

    fn next_control(&mut self) -> Option<(PeerId, Packet)> {
        let allowed_at = |peer, is_needed| self.egress.control_allowed_at(peer, is_needed);
        let now = self.cx.now;
        let intake = |peer| self.peers.capacity.intake(now, peer);
        let paid = |peer| self.egress.paid_bytes(now, peer);
        let next = self.peers.links.poll_control(&mut self.cx, intake, allowed_at, paid);
        if let Some((peer, packet)) = &next {
            self.egress.charge_control(&mut self.cx, *peer, packet.wire_bytes());
        }
        self.route();
        next
    }

    fn next_piece(&mut self) -> Option<(PeerId, Packet)> {
        let now = self.cx.now;
        let is_open = |block, priority: Priority| {
            let pace = self.egress.pace_of(now, block, priority.pace());
            self.egress.has_room(now, pace) && self.egress.open_at(block) <= now
        };
        let Outgoing { peer, piece, purpose, pace } =
            self.transfers.next(&mut self.cx, is_open, env!(self))?;
        let (block, hop) = (piece.alias, piece.hop);
        if self.peers.links.is_stale(peer, block) {
            // Its Announce has just been raised, and must arrive first.
            self.cx
                .raise(Signal::Lost(peer, Shipment { alias: block, id: piece.id, hop: piece.hop }));
            self.route();
            return None;
        }
        let intake = || self.peers.capacity.intake(now, peer);
        let packet = self.peers.links.carry(&self.cx, peer, piece, intake);
        self.egress.on_paced(now, Some(peer), pace);
        if pace == Pace::Scavenger && matches!(purpose, Purpose::Repair | Purpose::Proof) {
            self.serving.on_passed();
        }
        self.egress.charge_piece(&mut self.cx, peer, block, purpose, packet.wire_bytes());
        self.count_draw(block, (peer, hop), packet.wire_bytes());
        if let Some(id) = self.catalog.id_of(block).filter(|_| hop != Hop::Seed)
            && self.refuses(id, peer)
        {
            self.transfers.on_stop(peer, id);
        }
        if purpose == Purpose::Seed
            && self.egress.allowed_at(block) > now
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
            if let Some(packet) = self.peers.links.pad(&self.cx, peer, urgent) {
                self.egress.charge_padding(&mut self.cx, packet.wire_bytes());
                return Some((peer, packet));
            }
        }
        None
    }

    /// Panics if any part has broken one of its own rules. Tests, the simulator and the fuzzers call
    /// it between inputs. No input from a peer may ever make it fail.
    pub fn check_invariants(&self) {
        let is_linked = |peer| self.peers.links.get(peer).is_some();
        self.peers.members.check_invariants();
        self.peers.links.check_invariants();
        self.peers.scores.check_invariants();
        self.peers.capacity.check_invariants(is_linked);
        self.overlays.check_invariants(self.peers.members.epochs(), &self.peers.for_overlay());
        self.catalog.check_invariants();
        self.announcements.check_invariants(is_linked);
        self.sync.check_invariants(&self.peers);
        self.answers.check_invariants(&self.peers);
        self.transfers.check_invariants(&self.catalog, env!(self));
        self.custody.check_invariants(|id| self.catalog.get(id).is_some());
        self.agreement.check_invariants(is_linked);
        self.ahead.check_invariants();
        self.dispersal.check_invariants();
        self.recovery.check_invariants();
        self.errands.check_invariants();
        self.holders.check_invariants(&self.peers);
        self.watchers.check_invariants(is_linked);
        self.serving.check_invariants();
        let is_served = |peer| self.serving.ids().any(|id| id.connection() == peer);
        self.egress.check_invariants(|peer| is_linked(peer) || is_served(peer));
    }
}

#[cfg(test)]
mod tests;

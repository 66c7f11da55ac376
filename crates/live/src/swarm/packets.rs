//! Where the parts of a peer's packet go: its acknowledgement, its messages and its piece.

use std::time::Duration;

use swell_codec::Root;
use tracing::debug;

use super::{Swarm, TICK};
use crate::agreement::{CHALLENGE, OUTVOTED, PLEDGES, ROSTERS, SETTINGS};
use crate::blob::Label;
use crate::catalog::{Meaning, RIVALS, SPANS, TIP, UNSURE};
use crate::dispersal::{NAMES, Names};
use crate::egress::{REACHED, Reach, WHOM, can_refer, can_serve};
use crate::links::RECENT;
use crate::recovery::{
    CARRY, CARRYING, CONFIRM, CONFIRMED, LIST, LIST_END, LIST_VIA, LISTED, LISTED_VIA, Watchers,
    servable,
};
use crate::signal::{Demand, Signal};
use crate::transfers::{Env, purpose_of};
use crate::wire::{Message, Packet, Piece};
use crate::{Dropped, IndexSet, PeerId, Purpose, capacity};

/// A link that a proposer asks about is probed if it has been quiet for this long.
const QUIET: Duration = Duration::from_secs(1);

impl Swarm {
    pub(super) fn on_packet(&mut self, peer: PeerId, packet: Packet) {
        let now = self.cx.now;
        let wire_bytes = packet.wire_bytes();
        let Packet { stamp, ack, messages, piece, padding } = packet;
        self.peers.capacity.on_arrival(now, wire_bytes);
        if piece.is_none() {
            let purpose = if padding > 0 { Purpose::Train } else { Purpose::Control };
            self.cx.counters.received_bytes.add(purpose, wire_bytes);
        }
        if let Some(ack) = ack
            && let Some(sample) = self.peers.links.on_ack(&mut self.cx, peer, &ack)
        {
            self.peers.capacity.on_delivered(peer, sample);
        }
        let Some(stamp) = stamp else {
            if let [(_, report @ Message::Holding(block, chunks))] = &messages[..]
                && self.peers.links.admit_report(&mut self.cx, peer, report)
            {
                self.transfers.on_holding(&mut self.cx, peer, *block, chunks, env!(self));
            }
            return;
        };
        if let Some(piece) = &piece {
            // The packet's own messages could change what the alias means.
            let meaning = if messages.is_empty() {
                self.recall_root(peer, piece.alias);
                self.announcements.meaning(peer, piece.alias)
            } else {
                Meaning::Unknown
            };
            // A node that is behind refuses good pieces.
            if !self.transfers.is_trailing(now, meaning) && !self.sync.is_behind(&self.peers) {
                self.peers.capacity.charge(peer);
            }
            let is_deferred = messages.is_empty() && self.can_defer(peer, piece);
            if !is_deferred && !self.transfers.can_take(peer, meaning, piece) {
                return self.cx.count_drop(Dropped::UncheckablePiece);
            }
        }
        let taken = self.peers.links.on_stamped(&mut self.cx, peer, stamp, wire_bytes, messages);
        let Some((sample, messages)) = taken else { return };
        self.peers.capacity.on_received(peer, sample);
        self.route();
        self.egress.set_provoker(Some(peer));
        if !messages.is_empty() {
            let queued = self.peers.links.backlog_bytes(peer);
            self.one_by_one(peer, messages, |swarm, it| swarm.on_message_after_look(peer, it));
            self.peers.links.on_answered(now, peer, queued);
        }
        self.egress.set_provoker(None);
        if let Some(piece) = piece.filter(|_| self.peers.links.get(peer).is_some()) {
            self.on_piece(peer, piece, sample);
            self.route();
            self.egress.set_provoker(None);
            self.review_grant(peer);
        }
    }

    pub(super) fn review_grant(&mut self, peer: PeerId) {
        let now = self.cx.now;
        self.peers.links.review_grant(now, peer, self.peers.capacity.intake(now, peer).grant);
    }

    fn can_defer(&self, peer: PeerId, piece: &Piece) -> bool {
        self.announcements.is_deferred(peer, piece.alias) && self.transfers.can_defer(peer)
    }

    fn on_piece(&mut self, peer: PeerId, piece: Piece, sample: capacity::Sample) {
        self.recall_alias(peer, piece.alias);
        let is_deferred = self.can_defer(peer, &piece);
        let cx = &mut self.cx;
        let meaning = self.announcements.meaning(peer, piece.alias);
        let purpose = if is_deferred {
            let purpose =
                if meaning == Meaning::Refused { Purpose::Surplus } else { purpose_of(&piece) };
            self.transfers.defer(cx.now, peer, piece);
            Some(purpose)
        } else {
            self.transfers.on_piece(cx, peer, meaning, piece, env!(self))
        };
        cx.counters.received_bytes.add(purpose.unwrap_or(Purpose::Surplus), sample.bytes);
        if self.transfers.is_proposer(peer, meaning) {
            cx.raise(Signal::Grant(peer, Demand::Seeds));
        }
        let payer = match (meaning, purpose) {
            (Meaning::Block(alias), None) => {
                // Pieces of several blocks may come in turn, and each would add a Stop.
                let link = self.peers.links.get(peer);
                let is_told = |id| link.is_some_and(|it| it.has_queued(&Message::Stop(id)));
                match self.catalog.id_of(alias).is_some_and(is_told) {
                    true => cx.count_drop(Dropped::UnwantedPiece),
                    false => self.announcements.stop(cx, peer, alias, &self.catalog),
                }
                None
            }
            (Meaning::Block(alias), Some(purpose)) if purpose != Purpose::Surplus => {
                self.peers.capacity.on_useful_piece(peer, sample);
                Some(alias)
            }
            _ => None,
        };
        self.egress.set_provoker(payer.is_none().then_some(peer));
        // A block that a useless piece has held up pays to tell its sender of a smaller grant.
        if let Some(alias) = payer.or_else(|| self.transfers.any_fetched()) {
            self.egress.credit(cx.now, peer, alias, 0);
        }
        self.wake();
    }

    /// A proposer asks whom this node would serve with its block. The links of those that ask it for the
    /// block are probed, so that the next answer leaves out any that have died.
    fn on_whom(&mut self, peer: PeerId, bytes: &[u8]) {
        let Some((Reach { root, peers: askers }, epoch)) = Reach::read(bytes, &self.peers) else {
            return;
        };
        let (now, links) = (self.cx.now, &self.peers.links);
        // If this node has proposed that root too, the two must not refer askers to each other.
        let source = self.transfers.source(root, &self.catalog);
        let serves = source.filter(|_| !self.egress.draws.is_own(root)).is_some_and(|record| {
            let held = servable(now, record, &self.transfers, &self.custody, &self.egress);
            let held = self.transfers.rationed(record.header.id(), held, true);
            let layout = record.header.commitment.layout();
            held.len() >= layout.k()
                && can_serve(layout.block_bytes(), self.peers.capacity.uplink())
        });
        let reached = links
            .live()
            .filter(|&other| serves && links.answers(other) && links.rtt(other).is_some())
            .filter(|&other| !self.egress.draws.is_too_slow_for(now, root, other));
        let mut reach = Reach { root, peers: IndexSet::from_iter(reached.map(|other| other.0)) };
        for asker in askers.intersection(&reach.peers).iter().map(PeerId) {
            if links.get(asker).is_none_or(|link| now - link.heard_at() < QUIET) {
                continue;
            }
            // This node's own cap has no room for probes, so it leaves out those that it is unsure of.
            if self.egress.is_capped() {
                reach.peers.remove(asker.0);
            } else {
                self.cx.raise(Signal::Probe(asker));
            }
        }
        self.cx.send(peer, reach.message(REACHED, epoch));
        // An asker is alive, so a silent link to it may be to an earlier process. It is dialled afresh.
        let proposer = source.map(|record| record.header.proposer);
        let is_proposer = self.peers.members.key_of(peer) == proposer;
        for asker in askers.iter().map(PeerId).filter(|_| serves && is_proposer) {
            if self.peers.links.get(asker).is_some() && !self.peers.links.is_live(asker) {
                self.peers.links.close(&mut self.cx, asker);
            }
        }
    }

    pub(super) fn on_message(&mut self, peer: PeerId, message: Message) {
        if let Message::Want { block, .. } | Message::NeedProof(block, _) = message
            && self.refuses(block, peer)
        {
            return self.cx.count_drop(Dropped::Request);
        }
        let cx = &mut self.cx;
        let peers = &self.peers;
        match &message {
            Message::Find(root) => self.recovery.on_seeker(peer, *root),
            Message::Watch(header) => self.recovery.on_seeker(peer, header.id().root),
            _ => {}
        }
        match message {
            Message::Keep(keep) => {
                if keep {
                    let is_active = |epoch| peers.members.is_active(epoch);
                    self.overlays.report_to(cx, peer, is_active, &peers.for_overlay());
                } else {
                    self.peers.links.release(cx.now, peer);
                }
                self.peers.links.on_keep(peer, keep)
            }
            Message::Load(load) => self.overlays.on_load(peer, load),
            Message::Subscribe { epoch, limit } => {
                self.overlays.on_subscribe(cx, peer, epoch, limit, &peers.for_overlay())
            }
            Message::Subscribed { epoch, accepted } => {
                self.overlays.on_subscribed(cx, peer, epoch, accepted, &peers.for_overlay())
            }
            Message::Unsubscribe(epoch) => self.overlays.on_unsubscribe(peer, epoch),
            Message::Announce(alias, header) => {
                // A header that is still held is not refused a second time.
                if self.announcements.meaning(peer, alias) == Meaning::Refused {
                    self.announcements.note_root(peer, alias, header.id().root);
                }
                self.on_announce(peer, alias, (*header).into())
            }
            Message::AnnounceBlob(alias, header) => {
                self.on_announce(peer, alias, Label::Blob(header))
            }
            Message::More(block) => self.transfers.on_more(cx.now, peer, block, env!(self)),
            Message::Want { block, proofs, chunks } if self.catalog.blob(block).is_some() => {
                self.transfers.on_blob_want(cx, peer, block, (&proofs, &chunks), env!(self))
            }
            Message::NeedProof(blob, group) if self.catalog.blob(blob).is_some() => {
                self.transfers.on_need_proof(cx.now, peer, blob, group)
            }
            Message::Query(blob) if self.catalog.blob(blob).is_some() => {
                self.transfers.on_blob_query(cx, peer, blob)
            }
            Message::Reserve(block, is_reserved) => {
                self.transfers.on_reserve(peer, is_reserved.then_some(block.slot))
            }
            Message::Stop(block) => self.transfers.on_stop(peer, block),
            Message::Refuse(block) => self.transfers.on_refuse(cx, peer, block, env!(self)),
            Message::Want { block, proofs, chunks } => {
                let source = self.transfers.source_for(block, &self.catalog).map(|r| r.header.id());
                source.and_then(|id| self.catalog.give_alias(id));
                match source.and_then(|id| self.catalog.get(id)) {
                    Some(record) => {
                        if can_refer(peers.members.current_epoch()) {
                            self.egress.draws.on_want(cx.now, block.root, peer);
                        }
                        self.transfers.on_want(
                            cx,
                            peer,
                            record.named(),
                            (&proofs, &chunks),
                            env!(self),
                        );
                        self.tick_at = self.tick_at.min(cx.now + TICK);
                    }
                    None => cx.count_drop(Dropped::Request),
                }
            }
            Message::NeedProof(block, group) => {
                if let Some(record) = self.transfers.source_for(block, &self.catalog) {
                    self.transfers.on_need_proof(cx.now, peer, record.header.id(), group);
                }
            }
            Message::Find(root) => {
                Watchers::on_find(cx, peer, root, &self.catalog, &self.custody);
                if self.may_be_supplied(root) {
                    self.wanted.on_find(&mut self.cx, peer, root);
                }
            }
            Message::Query(block) => {
                if let Some(record) = self.transfers.source_for(block, &self.catalog) {
                    let held =
                        servable(cx.now, record, &self.transfers, &self.custody, &self.egress);
                    cx.send(
                        peer,
                        Message::Holding(block, self.transfers.rationed(block, held, false)),
                    );
                }
            }
            Message::Watch(header) => {
                self.on_header(peer, *header);
                let part = self.transfers.on_watch(&mut self.cx, peer, header.id(), env!(self));
                if let Some(record) = self.transfers.source(header.id().root, &self.catalog) {
                    let held =
                        servable(self.cx.now, record, &self.transfers, &self.custody, &self.egress);
                    self.watchers.on_watch(&mut self.cx, peer, record, part.unwrap_or(held));
                    self.wake();
                }
            }
            Message::Holding(block, chunks) => {
                let n = self.catalog.blob(block).map(|blob| blob.header.commitment().layout().n());
                if n == Some(chunks.len()) {
                    self.ahead.on_whole(cx, peer, block);
                }
                self.transfers.on_holding(cx, peer, block, &chunks, env!(self));
                if self.holders.on_holding(cx, peer, block.root, &chunks, peers) {
                    self.recovery.wake();
                }
            }
            Message::Sync { first, known, own } => {
                self.send_tip(peer);
                let (cx, peers) = (&mut self.cx, &self.peers);
                self.answers.on_sync(cx, peer, (first, &known, own), &self.catalog, peers);
                self.sync.ask_back(cx, peer, (first, &known), &self.catalog, &peers.members);
            }
            Message::Headers(headers) => self.one_by_one(peer, headers, |swarm, header| {
                swarm.on_header(peer, header);
                swarm.on_listed(peer, header);
                swarm.on_errands_lead(peer, header);
                let root = header.id().root;
                if swarm.recovery.is_requested(root) {
                    let peers = &mut swarm.peers;
                    swarm.holders.on_lead(&mut swarm.cx, peer, root, &swarm.catalog, peers);
                }
            }),
            Message::Synced { slot, has_blocks } => {
                let from = (peer, self.overlays.is_chosen(peer, peers.members.current_epoch()));
                let is_juror = self.sync.is_juror(peer);
                if self.sync.on_synced(cx.now, from, (slot, has_blocks), &peers.members) {
                    if is_juror {
                        self.peers.links.release(cx.now, peer);
                    }
                    self.review_step();
                    if let Some(survey) = self.refill.survey() {
                        survey.on_answer(peer, has_blocks, &self.peers.members);
                    }
                    self.inventory.on_synced(peer);
                    self.review_refill();
                }
            }
            Message::WantReceipts { block, lane } => {
                // An earlier release would pass on no name.
                let would_hide =
                    !peers.links.is_recent(peer) && self.agreement.differs(peer) == Some(true);
                let is_free = peers.members.live_slots().contains(&block.slot)
                    || self.dispersal.has_been_asked(block);
                if !is_free && !self.catalog.checks.may_sign(cx.now, peer) {
                    cx.count_drop(Dropped::Request);
                } else if let Some(record) = self.catalog.get(block)
                    // A certificate's signers must be able to remind its proposer of it. The asker
                    // may be the slot's new proposer, whose header has yet to come.
                    && record.is_scheduled
                    && (peers.members.key_of(peer) == Some(record.header.proposer)
                        || !(would_hide || peers.members.epoch_of(block.slot).is_some_and(|it| peers.members.disowns(peer, it, block.slot))))
                {
                    self.dispersal.on_want(
                        cx,
                        peer,
                        (&record.header, lane),
                        &self.config,
                        &self.custody,
                        peers,
                    );
                    let header = record.header;
                    if self.dispersal.is_overdue(cx.now, block, peer, peers)
                        && self.catalog.on_receipt_overdue(block)
                    {
                        self.recovery.review_custody(&header);
                    }
                }
            }
            Message::Receipts(block, receipts) => {
                let key = peers.members.key_of(peer);
                if receipts.iter().any(|&(signer, _)| Some(signer) == key) {
                    self.transfers.on_receipt(block, peer);
                }
                self.dispersal.on_receipts(
                    cx,
                    peer,
                    (block, receipts),
                    &self.config,
                    &self.overlays,
                    peers,
                );
                self.release_verdicts();
            }
            Message::WantTrain { kb_per_s, wait_ms, span_ms } => {
                let [wait, span] = [wait_ms, span_ms].map(|ms| Duration::from_millis(ms.into()));
                let train = (f64::from(kb_per_s) * 1e3, wait, span);
                self.peers.capacity.on_want_train(cx, peer, train, self.peers.links.linked().len());
            }
            Message::LimitTrains(kb_per_s) => {
                self.peers.capacity.on_limit_trains(peer, f64::from(kb_per_s) * 1e3)
            }
            Message::Follow(..) => cx.count_drop(Dropped::Request),
            Message::Optional(ROSTERS, bytes) => {
                self.agreement.on_rosters(peer, bytes);
                self.dispersal.on_sets(peer, self.agreement.sets_of(peer), peers);
                // Its receipts may come before the next housekeeping.
                if let Some(sets) = self.agreement.later_set(peer, &peers.members) {
                    self.peers.members.add_later_set(peer, sets);
                }
                self.peers.members.on_sets(peer, self.agreement.sets_of(peer));
            }
            Message::Optional(RECENT, _) => self.peers.links.on_recent(peer),
            Message::Optional(NAMES, bytes) => {
                if let Some(names) = Names::read(bytes) {
                    self.dispersal.on_names(cx, peer, names, &self.config, peers);
                }
            }
            Message::Optional(CONFIRM, root) if root.len() == 32 => {
                cx.send(peer, Message::Optional(CONFIRMED, root))
            }
            Message::Optional(CONFIRMED, root) => {
                self.recovery.on_confirmed(peer, &root);
                self.answer_inquiries();
            }
            Message::Optional(PLEDGES, bytes) => {
                self.agreement.on_pledges(cx, peer, bytes, &self.config, peers)
            }
            Message::Optional(tag @ (CHALLENGE | SETTINGS), bytes) => {
                self.agreement.on_challenge(cx, peer, (tag, bytes), &self.config, peers)
            }
            Message::Optional(OUTVOTED, bytes) => self.agreement.on_outvoted(peer, &bytes),
            Message::Optional(UNSURE, why) => self.sync.on_unsure(peer, &why),
            Message::Optional(TIP, bytes) => self.sync.on_tip(peer, &bytes),
            Message::Optional(SPANS, bytes) => self.on_spans(peer, &bytes),
            Message::Optional(RIVALS, bytes) => self.catalog.on_rivals(cx, peer, &bytes),
            Message::Optional(LIST, bytes) => self.on_list(peer, &bytes),
            Message::Optional(LISTED, bytes) => self.on_page(peer, &bytes),
            Message::Optional(LIST_END, bytes) => self.on_page_end(peer, &bytes),
            Message::Optional(tag @ (LIST_VIA | LISTED_VIA), bytes) => {
                self.on_via(peer, tag, &bytes)
            }
            Message::Optional(WHOM, bytes) => self.on_whom(peer, &bytes),
            Message::Optional(REACHED, bytes) => {
                if let Some((reach, _)) = Reach::read(&bytes, peers) {
                    self.egress.draws.on_reached(cx.now, peer, reach);
                }
            }
            Message::Optional(CARRY, bytes) => self.on_carry(peer, &bytes),
            Message::Optional(CARRYING, bytes) => {
                if let Some(root) = bytes.first_chunk() {
                    self.recovery.on_carrier(peer, Root::from_bytes(*root));
                    self.egress.draws.on_carrier(cx.now, Root::from_bytes(*root), peer);
                }
            }
            Message::Optional(tag, _) => {
                debug!(?peer, tag, "an unknown optional message is skipped")
            }
        }
    }
}

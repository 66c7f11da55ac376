//! Where the parts of a peer's packet go: its acknowledgement, its messages and its piece.

use std::time::Duration;

use super::Live;
use super::subjects::Subjects;
use crate::catalog::Meaning;
use crate::egress::Reach;
use crate::label::Label;
use crate::seam::Report;
use crate::signal::{Demand, Signal};
use crate::transfers::purpose_of;
use crate::wire::{List, Message, Packet, Piece};
use crate::{BlockId, Dropped, PeerId, Purpose, capacity};

impl Live {
    pub(super) fn on_packet(&mut self, peer: PeerId, packet: Packet) {
        let now = self.cx.now;
        let wire_bytes = packet.wire_bytes();
        let Packet { stamp, ack, messages, piece, padding, sections: _ } = packet;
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
            if let [(_, report)] = &messages[..]
                && self.peers.links.admit_report(&mut self.cx, peer, report)
                && let Message::Holding(block, chunks) = report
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
            self.charge_debt(peer, meaning, 1);
            let is_deferred = messages.is_empty() && self.can_defer(peer, piece);
            if !is_deferred && !self.transfers.can_take(peer, meaning, piece) {
                return self.cx.count_drop(Dropped::UncheckablePiece);
            }
        }
        let taken = self.peers.links.on_stamped(&mut self.cx, peer, stamp, wire_bytes, messages);
        let Some((sample, messages)) = taken else { return };
        self.peers.capacity.on_received(peer, sample);
        self.note_subject(peer, &messages);
        self.route();
        self.egress.set_provoker(Some(peer));
        if !messages.is_empty() {
            let queued = self.peers.links.backlog_bytes(peer);
            self.one_by_one(peer, messages, |live, it| live.on_message(peer, it));
            self.peers.links.on_answered(now, peer, queued);
        }
        self.egress.set_provoker(None);
        if let Some(piece) = piece.filter(|_| self.peers.links.get(peer).is_some()) {
            self.on_piece(peer, piece, sample);
        }
    }

    /// Counts pieces against their sender, until they prove to be of use.
    pub(super) fn charge_debt(&mut self, peer: PeerId, meaning: Meaning, pieces: usize) {
        // A node that is behind refuses good pieces.
        if !self.transfers.is_trailing(self.cx.now, meaning) && !self.standing.is_behind {
            self.peers.capacity.charge(peer, pieces);
        }
    }

    /// The acknowledgement of these messages is about the first block that they name.
    pub(super) fn note_subject(&mut self, peer: PeerId, messages: &[Message]) {
        let subjects = Subjects { catalog: &self.catalog, stock: &self.stock };
        if let Some(subject) = messages.iter().find_map(|it| subjects.of_message(it)) {
            self.egress.on_message(self.cx.now, peer, subject);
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
        self.count_pieces(peer, meaning, purpose, sample);
    }

    /// Accounts for the pieces that a `sample` tells of. They have no `purpose` if their block is not in memory.
    pub(super) fn count_pieces(
        &mut self,
        peer: PeerId,
        meaning: Meaning,
        purpose: Option<Purpose>,
        sample: capacity::Sample,
    ) {
        let cx = &mut self.cx;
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
            self.egress.prepay(cx.now, peer, alias, 0);
        }
        self.wake();
        self.route();
        self.egress.set_provoker(None);
        self.review_grant(peer);
    }

    pub(super) fn on_message(&mut self, peer: PeerId, message: Message) {
        if let Message::Want { block, .. } | Message::NeedProof(block, _) = message
            && self.refuses(block, peer)
        {
            return self.cx.count_drop(Dropped::Request);
        }
        self.on_certifying(peer, &message);
        let cx = &mut self.cx;
        let peers = &self.peers;
        match message {
            // The link keeps the last two to itself.
            Message::Certify(_) | Message::Hello(_) | Message::Unknown(_) => {}
            #[cfg(feature = "rehearsal")]
            Message::Rehearsal(_) => {}
            Message::Deputy(message) => self.on_deputy_message(peer, *message),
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
            Message::More(block) => self.transfers.on_more(cx, peer, block, env!(self)),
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
                self.transfers.on_reserve(peer, is_reserved.then_some(block))
            }
            Message::Extra(block, chunks) => {
                self.transfers.on_extra(cx, peer, block, chunks, env!(self))
            }
            Message::WantSlices(slot, key, offset) => self.on_want_slices(peer, slot, key, offset),
            Message::Stop(block) => self.transfers.on_stop(peer, block),
            Message::Refuse(block) => self.transfers.on_refuse(cx, peer, block, env!(self)),
            Message::Want { block, proofs, chunks } => {
                self.on_want(peer, block, (&proofs, &chunks))
            }
            Message::AnnounceRoot(alias, root) => self.on_announce_root(peer, alias, root),
            Message::NeedProof(block, group) => {
                if let Some(record) = self.transfers.source_for(block, &self.catalog) {
                    self.transfers.on_need_proof(cx.now, peer, record.id(), group);
                }
            }
            Message::Query(block) => {
                if self.transfers.source_for(block, &self.catalog).is_some()
                    || self.stock.commitment(block.root).is_some()
                {
                    let held = self.transfers.rationed(block, self.offer(block).chunks, false);
                    self.cx.send(peer, Message::Holding(block, held));
                }
            }
            Message::Watch(header) => {
                self.on_header(peer, *header);
                self.on_watch(peer, header.id());
            }
            Message::WatchRoot(root) => self.on_watch(peer, BlockId::of_root(root)),
            Message::Holding(block, chunks) => {
                let n = self.catalog.blob(block).map(|blob| blob.header.commitment().layout().n());
                if n == Some(chunks.len()) {
                    self.ahead.on_whole(cx, peer, block);
                }
                self.transfers.on_holding(cx, peer, block, &chunks, env!(self));
                if self.holders.on_holding(cx, peer, block.root, &chunks, peers) {
                    self.fetches.wake();
                }
            }
            Message::Headers(headers) => {
                self.one_by_one(peer, headers, |live, header| live.on_header(peer, header))
            }
            Message::WantReceipts { block, lane } => self.on_want_receipts(peer, block, lane),
            Message::Receipts(block, List(receipts)) => self.dispersal.on_receipts(
                cx,
                peer,
                (block, receipts),
                &self.config,
                &self.overlays,
                peers,
            ),
            Message::WantTrain { kb_per_s, wait_ms, span_ms } => {
                let [wait, span] = [wait_ms, span_ms].map(|ms| Duration::from_millis(ms.into()));
                let train = (f64::from(kb_per_s) * 1e3, wait, span);
                self.peers.capacity.on_want_train(cx, peer, train, self.peers.links.linked().len());
            }
            Message::Window(packets) => self.peers.links.on_window(cx.now, peer, packets),
            Message::CpuWindow(packets) => self.peers.links.on_cpu_window(cx, peer, packets),
            Message::LimitTrains(kb_per_s) => {
                self.peers.capacity.on_limit_trains(peer, f64::from(kb_per_s) * 1e3)
            }
            Message::Follow(..) | Message::Relay(_) => cx.count_drop(Dropped::Request),
            Message::Whom(reach) => self.on_whom(peer, &reach),
            Message::Reached(reach) => {
                if let Some((reach, _)) = Reach::read(&reach, peers) {
                    self.egress.draws.on_reached(cx.now, peer, reach);
                }
            }
            Message::Relaying(root) => {
                self.fetches.on_asked(peer, root, false);
                self.egress.draws.on_carrier(cx.now, root, peer);
            }
            Message::Control(message) => {
                self.last_asker = Some((peer, cx.now));
                cx.report(Report::Message(peer, message));
            }
        }
    }
}

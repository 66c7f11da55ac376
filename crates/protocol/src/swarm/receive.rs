//! Taking in a packet. Nothing in it is trusted: a header is checked against the schedule, a proof
//! against the header, a chunk against the proof, and whoever sends one that fails is banned.

use std::time::Duration;

use super::stock::Checked;
use super::transfer::Phase;
use super::waiting::Awaited;
use super::{Swarm, overlay_of};
use crate::pace::Crossed;
use crate::wire::{Ack, Hop, Message, Packet, Piece, PieceId};
use crate::{Dropped, Header, Incident, Offence, PeerId, Purpose, Slot};

/// A chunk's sender is asked for its proof after this long, plus a round trip with its queues.
/// Usually the proof is only a little behind, on a path of its own.
const PROOF_PATIENCE: Duration = Duration::from_millis(25);
/// For this long after a silence, a peer's losses are taken to be its own.
const RETURNING: Duration = Duration::from_secs(3);
/// While this node's own upload is capped, a peer's packets cost it this many times as much of its
/// budget, because each must be acknowledged.
const PROPOSER_SURCHARGE: usize = 40;

impl Swarm {
    pub(super) fn receive(&mut self, peer: PeerId, packet: Packet) {
        let (now, wire_bytes) = (self.peers.now, packet.wire_bytes());
        let Packet { stamp, ack, messages, piece } = packet;
        if piece.is_none() {
            self.peers.counters.received_bytes.add(Purpose::Control, wire_bytes);
        }
        if let Some(ack) = ack {
            self.on_ack(peer, &ack);
        }
        let Some(stamp) = stamp else { return };
        let no_room = piece
            .as_ref()
            .is_some_and(|piece| !self.waiting.has_room(peer) && !self.is_checkable(peer, piece));
        if no_room {
            return self.peers.count_drop(Dropped::UncheckablePiece);
        }
        if (stamp.urgent || !messages.is_empty()) && !self.afford(peer, &messages) {
            return self.peers.count_drop(Dropped::FloodMessage);
        }
        let unanswered = self.peers.session(peer).and_then(|session| session.topic);
        let topic = match &piece {
            _ if unanswered.is_some_and(|alias| self.is_own(alias)) => unanswered,
            Some(piece) => self.translate(peer, piece.alias),
            None => self.topic_of(&messages),
        };
        let Some(session) = self.peers.session_mut(peer) else { return };
        session.topic = topic;
        let Some((arrival, messages)) = session.link.receive(now, stamp, wire_bytes, messages)
        else {
            return self.peers.count_drop(Dropped::EarlyMessage);
        };
        self.peers.arm(peer);
        for message in messages {
            // An earlier message may have got the peer banned.
            if self.peers.session(peer).is_some() {
                self.on_message(peer, message);
            }
        }
        if let Some(piece) = piece.filter(|_| self.peers.session(peer).is_some()) {
            let crossed = Crossed { bytes: wire_bytes, arrived: 1, lost: arrival.skipped };
            self.peers.downlink.gauge.observe(now, peer.0, crossed, arrival.queue);
            self.peers.review_grant(peer);
            let purpose = self.on_piece(peer, piece);
            self.peers.counters.received_bytes.add(purpose, wire_bytes);
            self.wake();
        }
    }

    fn on_ack(&mut self, peer: PeerId, ack: &Ack) {
        let (now, mut lost) = (self.peers.now, Vec::new());
        let Some(session) = self.peers.session_mut(peer) else { return };
        // A peer that comes back is sent all that it missed by everybody at once.
        if session.link.silent_since().is_some() {
            session.asker_until = session.asker_until.max(now + RETURNING);
        }
        let mut settled = session.link.acknowledged(now, ack, &mut lost);
        let mut queue = Duration::from_millis(ack.queue_ms.into());
        // Anybody can ask for more than its own downlink carries, and blame our uplink.
        if now < session.asker_until {
            (settled.lost, queue) = (0, queue.min(self.peers.uplink.gauge.queue()));
        }
        self.peers.arm(peer);
        if settled.arrived + settled.lost > 0 {
            self.peers.uplink.gauge.observe(now, peer.0, settled, queue);
        }
        self.peers.counters.incidents.add(Incident::PacketLost, lost.len());
        lost.into_iter().for_each(|shipment| self.resend(peer, shipment));
    }

    /// Charges a peer for the work that a packet asks of us, unless it is already in debt.
    fn afford(&mut self, peer: PeerId, messages: &[(u16, Message)]) -> bool {
        let now = self.peers.now;
        let price = |(_, message): &(u16, Message)| match message {
            Message::Sync { .. } => 50,
            Message::Query(_) | Message::Receipt(..) | Message::Subscribe { .. } => 2,
            _ => 1,
        };
        let price: usize = messages.iter().map(price).sum::<usize>().max(1);
        let capped = self.ledgers().any(|own| own.in_first_window(now) && own.is_tight());
        let Some(session) = self.peers.session_mut(peer) else { return false };
        let solvent = session.message_budget.free_at() <= now;
        if solvent {
            session.message_budget.spend(now, price + if capped { PROPOSER_SURCHARGE } else { 0 });
        }
        solvent
    }

    fn on_message(&mut self, peer: PeerId, message: Message) {
        let (peers, overlays) = (&mut self.peers, &mut self.overlays);
        let overlay = |epoch: Slot| overlays.iter().position(|o| o.epoch().first_slot() == epoch);
        match message {
            Message::Keep(keep) => {
                peers.session_mut(peer).into_iter().for_each(|session| session.they_keep = keep);
            }
            Message::Load(load) => {
                if let Some(at) = overlay(load.epoch) {
                    overlays[at].contacts.set_load(peer, load);
                } else if let Some(session) = peers.session_mut(peer)
                    && overlays.iter().all(|o| o.epoch().first_slot() < load.epoch)
                {
                    let (first, last) = session.unknown_epochs.unwrap_or((Slot::MAX, 0));
                    session.unknown_epochs = Some((first.min(load.epoch), last.max(load.epoch)));
                }
            }
            Message::Subscribe { epoch, limit } => match overlay(epoch) {
                Some(at) => overlays[at].on_subscribe(peer, limit, peers),
                None => peers.send(peer, Message::Subscribed { epoch, accepted: false }),
            },
            Message::Subscribed { epoch, accepted } => {
                if let Some(at) = overlay(epoch) {
                    overlays[at].on_subscribed(peer, accepted, peers);
                }
            }
            Message::Unsubscribe(epoch) => {
                if let Some(at) = overlay(epoch) {
                    overlays[at].on_unsubscribe(peer);
                }
            }
            Message::Announce(alias, header) => self.on_announce(peer, alias, *header),
            Message::Stop(block) => {
                self.transfer_mut(block).into_iter().for_each(|transfer| transfer.on_stop(peer));
            }
            Message::Want { block, proofs, chunks } => self.on_want(peer, block, &proofs, &chunks),
            Message::NeedProof(block, group) => self.on_need_proof(peer, block, group),
            Message::Query(root) => self.on_query(peer, root),
            Message::Holding(block, chunks) => self.on_holding(peer, block, chunks),
            Message::Sync { first, known } => self.on_sync(peer, first, &known),
            Message::Synced => {
                let told = self.peers.session_mut(peer).is_some_and(|s| !s.aliases.is_empty());
                self.catch_up.on_synced(peer, told);
            }
            Message::Receipt(block, chunks, signature) => {
                self.on_receipt(peer, block, chunks, *signature);
            }
        }
    }

    fn on_announce(&mut self, peer: PeerId, theirs: u16, header: Header) {
        let admitted = self.admit(header).map_err(|refusal| match refusal {
            Refusal::Forged if self.may_be_behind(peer, header.slot) => {
                Refusal::Unwanted(Dropped::FutureHeader)
            }
            refusal => refusal,
        });
        let Some(session) = self.peers.session_mut(peer) else { return };
        session.aliases.retain(|&(alias, ours)| alias != theirs && Ok(ours) != admitted);
        session.aliases.extend(admitted.map(|ours| (theirs, ours)));
        match admitted {
            Ok(_) => session.unwanted.remove(theirs.into()),
            Err(_) => session.unwanted.insert(theirs.into()),
        };
        let overtakers = self.waiting.release(Awaited::Header(peer, theirs));
        match admitted {
            Ok(_) => {
                self.send_receipt_again(peer, header.id());
                overtakers.into_iter().for_each(|(_, piece)| _ = self.on_piece(peer, piece));
            }
            Err(Refusal::Forged) => self.peers.ban(peer, Offence::BadHeader),
            Err(Refusal::Unwanted(reason)) => {
                self.peers.count_drop(reason);
                self.peers.send(peer, Message::Stop(header.id()));
            }
        }
    }

    /// Whether a peer says that `slot` is in an epoch that our chain has yet to tell us of. If so we
    /// have the wrong proposer, and a header that fails is no offence.
    fn may_be_behind(&self, peer: PeerId, slot: Slot) -> bool {
        let claimed = self.peers.session(peer).and_then(|session| session.unknown_epochs);
        let is_news = |epoch| self.overlays.iter().all(|o| o.epoch().first_slot() < epoch);
        claimed.is_some_and(|(first, last)| first <= slot && is_news(last))
    }

    /// Our alias for the block that a peer calls `theirs`.
    fn translate(&self, peer: PeerId, theirs: u16) -> Option<u16> {
        let aliases = &self.peers.session(peer)?.aliases;
        aliases.iter().rev().find(|(alias, _)| *alias == theirs).map(|&(_, ours)| ours)
    }

    fn is_checkable(&self, peer: PeerId, piece: &Piece) -> bool {
        self.translate(peer, piece.alias).is_some_and(|alias| {
            let stock = self.transfers.iter().find(|t| t.alias == alias).map(|t| &t.stock);
            let has_proof = stock.and_then(|s| Some(s.proofs().contains(s.group_of(piece.id)?)));
            matches!(piece.id, PieceId::Proof(_)) || has_proof != Some(false)
        })
    }

    /// Returns what the piece's bytes are to be counted as.
    fn on_piece(&mut self, peer: PeerId, piece: Piece) -> Purpose {
        let purpose = match (piece.id, piece.hop) {
            (PieceId::Proof(_), _) => Purpose::Proof,
            (_, Hop::Seed) => Purpose::Seed,
            (_, Hop::Copy) => Purpose::Copy,
            (_, Hop::Relay) => Purpose::Relay,
        };
        let Some(alias) = self.translate(peer, piece.alias) else {
            if self.peers.session(peer).is_some_and(|s| s.unwanted.contains(piece.alias.into())) {
                self.peers.count_drop(Dropped::UnwantedPiece);
                return Purpose::Surplus;
            }
            self.waiting.add(self.peers.now, Awaited::Header(peer, piece.alias), peer, piece);
            return purpose;
        };
        if self.accept(peer, alias, piece) { purpose } else { Purpose::Surplus }
    }

    /// Gives a piece to the transfer with our `alias`, and says whether it was, or may yet be, of use.
    fn accept(&mut self, peer: PeerId, alias: u16, piece: Piece) -> bool {
        let transfer = self.transfers.iter_mut().find(|transfer| transfer.alias == alias);
        let Some((overlay, transfer)) =
            transfer.and_then(|t| Some((overlay_of(&self.overlays, t.header.slot)?, t)))
        else {
            self.refuse_piece(peer, alias);
            return false;
        };
        let needed = transfer.phase == Phase::Gathering;
        match (transfer.accept(peer, &piece, overlay, &mut self.peers), piece.id) {
            (Err(offence), _) => {
                self.peers.ban(peer, offence);
                return false;
            }
            (Ok(Checked::Held), _) => return false,
            (Ok(Checked::Uncheckable), _) => {
                let group = transfer.stock.group_of(piece.id).unwrap_or(0) as u16;
                self.waiting.add(self.peers.now, Awaited::Proof(alias, group), peer, piece);
            }
            (Ok(Checked::New), PieceId::Proof(group)) => {
                for (sender, chunk) in self.waiting.release(Awaited::Proof(alias, group)) {
                    self.accept(sender, alias, chunk);
                }
            }
            (Ok(Checked::New), PieceId::Chunk(_)) => {
                if transfer.rebuild_if_ready(overlay, &mut self.peers)
                    && let Some(record) = self.catalog.get_mut(transfer.id())
                {
                    let first_chunk_at = transfer.first_chunk_at.unwrap_or(self.peers.now);
                    record.timing.first_chunk = first_chunk_at - record.seen_at;
                    record.timing.last_chunk = self.peers.now - record.seen_at;
                }
            }
        }
        needed
    }

    /// A piece of a block that is not in memory. Its sender is told to stop, within its budget.
    fn refuse_piece(&mut self, peer: PeerId, alias: u16) {
        self.peers.count_drop(Dropped::UnwantedPiece);
        let block = self.catalog.iter().rev().find(|r| r.alias == alias).map(|r| r.header.id());
        let Some((session, block)) = self.peers.session_mut(peer).zip(block) else { return };
        if session.refused.replace(alias) != Some(alias) {
            self.peers.send(peer, Message::Stop(block));
        }
    }

    /// Asks for overdue proofs, and says whether anything is waiting.
    pub(super) fn tend_waiting(&mut self) -> bool {
        if self.waiting.is_empty() {
            return false;
        }
        self.expire_waiting(|_| false);
        let rtt = |peer| self.peers.link(peer).and_then(|link| link.recent_rtt());
        let patience = |peer| PROOF_PATIENCE + rtt(peer).unwrap_or_default();
        for (peer, alias, group) in self.waiting.overdue_proofs(self.peers.now, patience) {
            let transfer = self.transfers.iter().find(|transfer| transfer.alias == alias);
            if let Some(transfer) = transfer.filter(|transfer| transfer.phase == Phase::Gathering) {
                self.peers.send(peer, Message::NeedProof(transfer.id(), group));
            }
        }
        true
    }

    /// Drops waiting pieces that are old or void.
    pub(super) fn expire_waiting(&mut self, is_void: impl Fn(Awaited) -> bool) {
        let expired = self.waiting.expire(self.peers.now, is_void);
        self.peers.counters.dropped.add(Dropped::UncheckablePiece, expired);
    }
}

/// Why a header was not admitted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Refusal {
    Forged,
    Unwanted(Dropped),
}

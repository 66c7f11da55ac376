//! Sharing out the uplink.
//!
//! Control packets go at once. Pieces wait until the link has room, and then go in this order: our
//! own block's seeds; live blocks to lane-mates, to subscribers, to askers; and last, old blocks.
//! A feed that takes much more than its share falls to the askers' rank.
//! Nothing is chosen before it can leave, so a `Stop` or a new block takes effect immediately.

use std::time::Duration;

use super::feeds::{Rank, Turn};
use super::ledger::Ledger;
use super::transfer::{Transfer, Urgency};
use super::{Swarm, TICK, overlay_of};
use crate::link::Shipment;
use crate::wire::{Hop, Message, Packet, Piece, PieceId};
use crate::{PeerId, Purpose, Time};

/// Pieces are sent until this much waits in front of the uplink, and again when half of it has gone.
/// So the link stays busy though the driver wakes a few milliseconds late.
const QUEUE: Duration = Duration::from_millis(12);
/// The proposer's link is the one that everybody waits for, so it is insured against longer stalls.
const PROPOSER_QUEUE: Duration = Duration::from_millis(24);

impl Swarm {
    pub(super) fn transmit(&mut self) -> Option<(PeerId, Packet)> {
        loop {
            let is_mute = self.peers.now < self.mute_until();
            let control = if is_mute { None } else { self.peers.poll_control() };
            self.collect();
            if let Some((peer, packet)) = control {
                self.charge_control(peer, &packet);
                return Some((peer, packet));
            }
            let (at, Turn { peer, id, hop, purpose }) = match self.next_up.take() {
                Some((alias, turn)) => {
                    (self.transfers.iter().position(|t| t.alias == alias)?, turn)
                }
                None => self.next_turn_to_send()?,
            };
            let transfer = &mut self.transfers[at];
            if transfer.announce(peer, &mut self.peers) {
                // The header must be on its way first.
                self.next_up = Some((transfer.alias, Turn { peer, id, hop, purpose }));
                continue;
            }
            let alias = transfer.alias;
            let piece = transfer.stock.get(id).map(|bytes| Piece { alias, id, hop, bytes });
            let Some(packet) = piece.and_then(|piece| self.peers.carry(peer, piece)) else {
                continue;
            };
            let wire_bytes = packet.wire_bytes();
            transfer.used_at = self.peers.now;
            let purpose = if matches!(id, PieceId::Proof(_)) { Purpose::Proof } else { purpose };
            self.charge(purpose, Some(alias), wire_bytes);
            self.wake();
            return Some((peer, packet));
        }
    }

    /// The next piece, and the position of its transfer.
    fn next_turn_to_send(&mut self) -> Option<(usize, Turn)> {
        let queue = self.peers.uplink.drained_at() - self.peers.now;
        if queue >= PROPOSER_QUEUE {
            return None;
        }
        for (at, transfer) in self.transfers.iter_mut().enumerate() {
            if let Some(publication) = &mut transfer.publication
                && let Some(overlay) = overlay_of(&self.overlays, transfer.header.slot)
                && let Some(turn) = publication.next(&overlay.contacts, &self.peers)
            {
                return Some((at, turn));
            }
        }
        if queue >= QUEUE {
            return None;
        }
        let (now, flowing) = (self.peers.now, self.old_blocks_wait());
        let count = self.transfers.len();
        for urgency in [Urgency::Live, Urgency::Contested, Urgency::Old] {
            // Old blocks take turns, or those who ask for one could starve those who ask for another.
            let turn = (now.as_nanos() / TICK.as_nanos() as u64) as usize;
            let first = if urgency == Urgency::Old { turn % count.max(1) } else { 0 };
            for rank in Rank::ALL {
                for at in (first..count).chain(0..first) {
                    let transfer = &mut self.transfers[at];
                    if transfer.urgency == urgency
                        && may_feed(transfer, now, flowing)
                        && let Some(turn) = transfer.feeds.next(rank, &transfer.stock, &self.peers)
                    {
                        return Some((at, turn));
                    }
                }
            }
        }
        None
    }

    /// When control packets may next go, as far as the cap on this node's own blocks is concerned.
    pub(super) fn mute_until(&self) -> Time {
        self.ledgers().map(Ledger::mute_until).max().unwrap_or(Time::ZERO)
    }

    /// Old blocks also wait while this node's allowance as a proposer is spent: serving them brings
    /// acknowledgements and probes, which the ledger must pay for.
    fn old_blocks_wait(&self) -> bool {
        self.awaits_pause()
            || self.ledgers().any(|own| own.is_spent() && own.in_first_window(self.peers.now))
    }

    pub(super) fn send_deadline(&self) -> Time {
        let (now, flowing) = (self.peers.now, self.old_blocks_wait());
        let drained_at = self.peers.uplink.drained_at();
        let deadlines = self.transfers.iter().map(|transfer| {
            let seeds = transfer.publication.as_ref().map_or(Time::NEVER, |p| p.deadline());
            let feeds = transfer.feeds.deadline();
            let feeds = if may_feed(transfer, now, flowing) { feeds } else { Time::NEVER };
            let seeds = seeds.max(drained_at.before(PROPOSER_QUEUE - QUEUE / 2));
            seeds.min(feeds.max(drained_at.before(QUEUE / 2)))
        });
        deadlines.min().unwrap_or(Time::NEVER)
    }

    /// Our alias for the block that pays for these messages. A block of our own does if any is about
    /// it, and another only if all are about blocks in memory. With none, every cap is charged.
    pub(super) fn topic_of(&self, messages: &[(u16, Message)]) -> Option<u16> {
        let is_named = |t: &&Transfer| messages.iter().any(|(_, message)| message.concerns(t.id()));
        let named = || self.transfers.iter().filter(is_named);
        let mut own = named().filter(|transfer| transfer.proposer == self.me);
        if let Some(transfer) = own.next() {
            return own.next().is_none().then_some(transfer.alias);
        }
        let all_named = messages.iter().all(|(_, m)| named().any(|t| m.concerns(t.id())));
        named().next().filter(|_| all_named).map(|transfer| transfer.alias)
    }

    pub(super) fn is_own(&self, alias: u16) -> bool {
        self.transfers.iter().any(|t| t.alias == alias && t.proposer == self.me)
    }

    /// A bare acknowledgement belongs to the block that it answers.
    fn charge_control(&mut self, peer: PeerId, packet: &Packet) {
        let answered = self.peers.session_mut(peer).and_then(|session| session.topic.take());
        let topic = if packet.stamp.is_some() { self.topic_of(&packet.messages) } else { answered };
        let alias = topic.filter(|&alias| self.transfers.iter().any(|t| t.alias == alias));
        let purpose = if alias.is_some() { Purpose::Control } else { Purpose::Upkeep };
        self.charge(purpose, alias, packet.wire_bytes());
    }

    /// Accounts for bytes that were sent for the block with this alias. Those that belong to no block
    /// count against every cap.
    pub(super) fn charge(&mut self, purpose: Purpose, alias: Option<u16>, wire_bytes: usize) {
        self.peers.counters.sent_bytes.add(purpose, wire_bytes);
        self.peers.uplink.spend(self.peers.now, wire_bytes);
        let mut is_ours = alias.is_none();
        for transfer in self.transfers.iter_mut().filter(|t| alias.is_none_or(|a| a == t.alias)) {
            transfer.sent_bytes += alias.map_or(0, |_| wire_bytes as u64);
            transfer.publication.iter_mut().for_each(|own| own.ledger.charge(purpose, wire_bytes));
            is_ours |= transfer.proposer == self.me;
        }
        if let Some(ledger) = self.inherited.as_mut().filter(|_| is_ours) {
            ledger.charge(purpose, wire_bytes);
        }
    }

    pub(super) fn resend(&mut self, peer: PeerId, Shipment { alias, id, hop }: Shipment) {
        let Some(transfer) = self.transfers.iter_mut().find(|t| t.alias == alias) else { return };
        let overlay = overlay_of(&self.overlays, transfer.header.slot);
        match transfer.publication.as_mut().zip(overlay).filter(|_| hop == Hop::Seed) {
            Some((publication, overlay)) => publication.lost(peer, id, &overlay.contacts),
            None => transfer.feeds.resend(peer, id, hop),
        }
    }
}

/// Old blocks wait while a live one flows, even if the uplink has room: the room is what absorbs
/// the live block's bursts, and the asker's downlink is busy with the same block.
fn may_feed(transfer: &Transfer, now: Time, block_flowing: bool) -> bool {
    transfer.may_serve(now) && (transfer.urgency != Urgency::Old || !block_flowing)
}

//! Runs: on a fast link, consecutive chunks of one group are chosen, accounted for and checked as one unit.
//!
//! The scheduler chooses a piece as on any link, and the chunks that follow it go with it, as far as every limit
//! has room. A receiver takes a run at once only in the usual case, and otherwise packet by packet.
//! journal/runs-and-lent-connections.md has the measurements.

use super::Live;
use crate::capacity::FAST_LINK;
use crate::egress::Pace;
use crate::transfers::Pick;
use crate::wire::{Packet, PieceId, Run};
use crate::{Input, PeerId, Purpose};

impl Live {
    pub(super) fn on_run(&mut self, peer: PeerId, run: Run) {
        if self.take_run(peer, &run).is_none() {
            run.into_packets().for_each(|it| self.handle(self.cx.now, Input::Packet(peer, it)));
        }
    }

    /// Takes a validator's run whose chunks are all good, and are all new or all held. Otherwise it changes nothing.
    fn take_run(&mut self, peer: PeerId, run: &Run) -> Option<()> {
        let (now, alias, count) = (self.cx.now, run.head().alias, run.chunks().len());
        let is_plain = count > 1
            && self.peers.links.get(peer).is_some()
            && !self.announcements.is_deferred(peer, alias);
        let meaning = is_plain.then(|| self.announcements.meaning(peer, alias))?;
        let checked = self.transfers.check_run(meaning, run)?;

        let sample = self.peers.links.on_run(now, peer, run);
        self.peers.capacity.on_arrival(now, sample.bytes);
        self.charge_debt(peer, meaning, count);
        self.peers.capacity.on_received(peer, sample);
        let purpose = self.transfers.on_run(&mut self.cx, peer, checked, env!(self));
        self.count_pieces(peer, meaning, Some(purpose), sample);
        Some(())
    }

    /// Queues the chunks that follow the one in `first`, and gives their wire bytes. None has been paid for yet.
    pub(super) fn extend_run(
        &mut self,
        peer: PeerId,
        first: &Packet,
        purpose: Purpose,
        pace: Pace,
    ) -> usize {
        let is_fast = self.peers.capacity.uplink() >= FAST_LINK && pace != Pace::Scavenger;
        let piece = first.piece.as_ref().filter(|it| is_fast && matches!(it.id, PieceId::Chunk(_)));
        let Some(piece) = piece else { return 0 };
        let Some(link) = self.peers.links.get(peer) else { return 0 };
        let (now, each) = (self.cx.now, first.wire_bytes());
        let affordable = self.egress.room_bytes(now, piece.alias, pace) / each;
        let most = link.room_packets(now, each).min(affordable.saturating_sub(1));
        let after = Pick { peer, id: piece.id, hop: piece.hop, purpose };
        let pieces = self.transfers.rest_of_run(&mut self.cx, piece.alias, after, most, env!(self));
        let link_bytes = self.cx.counters.sent_bytes.total() + each as u64;
        let queue = |packet| self.unsent.push_back((peer, packet));
        self.peers.links.carry_run(now, peer, pieces, link_bytes, queue)
    }
}

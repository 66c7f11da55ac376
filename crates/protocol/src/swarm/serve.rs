//! Answering peers that ask: what is held of a root, which slots have blocks, and for pieces by name.

use std::cmp::Reverse;
use std::time::Duration;

use swell_codec::Root;

use super::transfer::Urgency;
use super::{Swarm, overlay_of};
use crate::wire::Message;
use crate::{BlockId, Dropped, IndexSet, Offence, PeerId, Slot};

/// About how long the pieces that one request names are on their way.
const ASKER_FOR: Duration = Duration::from_secs(2);

impl Swarm {
    pub(super) fn on_query(&mut self, peer: PeerId, root: Root) {
        let now = self.peers.now;
        // Any proposer can sign a root again and send nothing, so the newest slot is not enough.
        let mut records = self.catalog.with_root(root);
        let newest = records.next();
        let best_held = records.min_by_key(|record| {
            let transfer = self.transfers.iter().find(|t| t.alias == record.alias);
            let in_memory = transfer.map_or(0, |transfer| transfer.stock.count());
            Reverse(in_memory.max(record.custody.len()))
        });
        for record in newest.into_iter().chain(best_held) {
            let id = record.header.id();
            let mut held = record.custody.clone();
            let transfer = self.transfers.iter_mut().find(|transfer| transfer.id() == id);
            match transfer {
                Some(transfer) => {
                    transfer.announce(peer, &mut self.peers);
                    held.add_all(transfer.stock.chunks());
                    if !transfer.may_serve(now) {
                        held = IndexSet::default();
                    }
                }
                None => {
                    self.peers.send(peer, Message::Announce(record.alias, Box::new(record.header)))
                }
            }
            self.peers.send(peer, Message::Holding(id, held));
        }
    }

    pub(super) fn on_holding(&mut self, peer: PeerId, id: BlockId, held: IndexSet) {
        if !held.is_empty() {
            self.try_other_slot(id);
        }
        let Some(transfer) = self.transfers.iter_mut().find(|t| t.id() == id) else { return };
        let Some(overlay) = overlay_of(&self.overlays, id.slot) else { return };
        if let Some(own) = &mut transfer.publication {
            own.on_testimony(peer, &held, &overlay.contacts, &mut self.peers);
        } else if let Some(repair) = &mut transfer.repair {
            repair.on_holding(peer, held, &transfer.stock);
        } else if let Some(watch) = transfer.watch.as_mut().filter(|_| peer != transfer.proposer) {
            watch.on_holding(peer, &held, &transfer.stock, overlay, &mut self.peers);
        }
    }

    pub(super) fn on_want(
        &mut self,
        peer: PeerId,
        id: BlockId,
        proofs: &IndexSet,
        chunks: &IndexSet,
    ) {
        let Some(record) = self.catalog.get(id) else {
            return self.peers.count_drop(Dropped::Request);
        };
        let layout = record.header.commitment.layout();
        if proofs.end() > layout.groups() || chunks.end() > layout.n() {
            return self.peers.ban(peer, Offence::Malformed);
        }
        let asker_until = self.peers.now + ASKER_FOR;
        self.peers.session_mut(peer).into_iter().for_each(|s| s.asker_until = asker_until);
        let Some(at) = self.open_transfer(id, Urgency::Old) else {
            return self.peers.count_drop(Dropped::Request);
        };
        let Some(record) = self.catalog.get(id) else { return };
        let transfer = &mut self.transfers[at];
        if !transfer.may_serve(self.peers.now) {
            return self.peers.count_drop(Dropped::OverAllowance);
        }
        transfer.read(record, &mut self.peers);
        // Another member's subscriber, that moves our lane here for this block, counts as ours.
        if chunks.without(&transfer.duty).is_empty()
            && let Some(overlay) = overlay_of(&self.overlays, id.slot)
        {
            transfer.feeds.promote(peer, overlay.room() / 3);
        }
        if !transfer.feeds.want(self.peers.now, peer, layout, proofs, chunks) {
            self.peers.count_drop(Dropped::Request);
        }
    }

    pub(super) fn on_need_proof(&mut self, peer: PeerId, id: BlockId, group: u16) {
        let now = self.peers.now;
        let Some(transfer) = self.transfer_mut(id) else { return };
        match &mut transfer.publication {
            Some(own) if own.has_seeded(peer) => own.need_proof(peer, group),
            _ if transfer.stock.proofs().contains(group.into()) => {
                let proofs = IndexSet::from_iter([u32::from(group)]);
                let layout = transfer.stock.layout();
                transfer.feeds.want(now, peer, layout, &proofs, &IndexSet::default());
            }
            _ => {}
        }
    }

    pub(super) fn on_sync(&mut self, peer: PeerId, first: Slot, known: &IndexSet) {
        for record in self.catalog.in_slots(first..=first.saturating_add(255)) {
            if !known.contains((record.header.slot - first) as u32) {
                self.peers.send(peer, Message::Announce(record.alias, Box::new(record.header)));
            }
        }
        self.peers.send(peer, Message::Synced);
    }
}

//! The answers to a validator's requests: for chunks, for what this node holds, and for receipts.

use std::time::Duration;

use super::{Live, TICK};
use crate::catalog::Catalog;
use crate::egress::{Egress, Reach, can_refer, can_serve};
use crate::seam::Report;
use crate::signal::Signal;
use crate::stock::Stock;
use crate::transfers::Transfers;
use crate::watchers::Offer;
use crate::wire::{self, Message};
use crate::{BlockId, Dropped, IndexSet, PeerId, Time};

/// A link that a proposer asks about is probed if it has been quiet for this long.
const QUIET: Duration = Duration::from_secs(1);

impl Live {
    /// A proposer asks whom this node would serve with its block. The links of those that ask it for the
    /// block are probed, so that the next answer leaves out any that have died.
    pub(super) fn on_whom(&mut self, peer: PeerId, reach: &wire::Reach) {
        let Some((Reach { root, peers: askers }, epoch)) = Reach::read(reach, &self.peers) else {
            return;
        };
        let (now, links) = (self.cx.now, &self.peers.links);
        // If this node has proposed that root too, the two must not refer askers to each other.
        let offer = self.offer(BlockId::of_root(root));
        let commitment = self.catalog.get(offer.id).map(|record| record.label.commitment());
        let layout = commitment.or_else(|| self.stock.commitment(root)).map(|it| it.layout());
        let serves = layout.filter(|_| !self.egress.draws.is_own(root)).is_some_and(|layout| {
            self.transfers.rationed(offer.id, offer.chunks, true).len() >= layout.k()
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
        self.cx.send(peer, Message::Reached(reach.write(epoch)));
        // An asker is alive, so a silent link to it may be to an earlier process. It is dialled afresh.
        let proposer = self.catalog.get(offer.id).and_then(|record| record.label.proposer());
        let may_be_proposer =
            proposer.is_none_or(|key| self.peers.members.key_of(peer) == Some(key));
        for asker in askers.iter().map(PeerId).filter(|_| serves && may_be_proposer) {
            if self.peers.links.get(asker).is_some() && !self.peers.links.is_live(asker) {
                self.peers.links.close(&mut self.cx, asker);
            }
        }
    }

    pub(super) fn on_want(&mut self, peer: PeerId, block: BlockId, wanted: (&IndexSet, &IndexSet)) {
        let Some(record) = self.open_source(block).and_then(|id| self.catalog.get(id)) else {
            return self.cx.count_drop(Dropped::Request);
        };
        if can_refer(self.peers.members.current_epoch()) {
            self.egress.draws.on_want(self.cx.now, block.root, peer);
        }
        self.transfers.on_want(&mut self.cx, peer, record.named(), wanted, env!(self));
        self.timers.tick_at = self.timers.tick_at.min(self.cx.now + TICK);
    }

    pub(super) fn on_watch(&mut self, peer: PeerId, block: BlockId) {
        self.fetches.on_asked(peer, block.root, true);
        let mut offer = self.offer(BlockId::of_root(block.root));
        let part = match block == BlockId::of_root(block.root) {
            true => self.transfers.on_watch_root(&mut self.cx, peer, offer.id, env!(self)),
            false => self.transfers.on_watch(&mut self.cx, peer, block, env!(self)),
        };
        if let Some(part) = part {
            let k = self.transfers.held(block.root).map_or(u32::MAX, |held| held.layout().k());
            (offer.is_enough, offer.chunks) = (part.len() >= k, part);
        }
        self.watchers.on_watch(&mut self.cx, peer, offer);
        self.wake();
    }

    pub(super) fn tend_watchers(&mut self) {
        let Self { cx, watchers, transfers, catalog, stock, egress, .. } = self;
        let now = cx.now;
        watchers.tend(cx, transfers.ids().map(|id| id.root), |root| {
            let Offer { id, chunks, is_enough } =
                offer(now, BlockId::of_root(root), transfers, catalog, stock, egress);
            let chunks = transfers.rationed(id, chunks, true);
            let is_rationed =
                transfers.held(root).is_some_and(|held| chunks.len() < held.layout().k());
            Offer { id, chunks, is_enough: is_enough && !is_rationed }
        });
    }

    pub(super) fn offer(&self, asked: BlockId) -> Offer {
        offer(self.cx.now, asked, &self.transfers, &self.catalog, &self.stock, &self.egress)
    }

    /// A request for receipts counts only if its header is known. For an old block the asker has sent that first.
    pub(super) fn on_want_receipts(&mut self, peer: PeerId, block: BlockId, is_for_lane: bool) {
        let (cx, members) = (&mut self.cx, &self.peers.members);
        let is_new = !self.dispersal.has_been_asked(block);
        if is_new
            && !members.live_slots().contains(&block.slot)
            && !self.catalog.checks.may_sign(cx.now, peer)
        {
            return cx.count_drop(Dropped::Request);
        }
        let has_slot = members.has_slot(block.slot, &block.proposer);
        let record = self.catalog.get(block).filter(|record| record.is_scheduled);
        let header = record.and_then(|record| record.label.header().copied()).or_else(|| {
            // A restarted node may not have been told the slot's proposer again, and a fast chain's block is
            // owed beyond its slots. Custody judges the header.
            let has_room = block.slot <= *members.live_slots().end()
                && has_slot != Some(false)
                && (!is_new || self.dispersal.has_room(block));
            let header = self.catalog.sighting(block).filter(|_| has_room)?;
            if is_new {
                cx.report(Report::Header(Box::new(header)));
            }
            Some(*header)
        });
        if let Some(header) = header {
            let is_for_lane = is_for_lane
                && (record.is_some()
                    || (has_slot.is_some() && block.slot >= members.oldest_with_epoch()));
            self.dispersal.on_want(cx, peer, (&header, is_for_lane), &self.config, &self.peers);
        }
    }
}

/// What a peer that `asked` for a block now would be sent, before any ration.
fn offer(
    now: Time,
    asked: BlockId,
    transfers: &Transfers,
    catalog: &Catalog,
    stock: &Stock,
    egress: &Egress,
) -> Offer {
    let source = transfers.source_for(asked, catalog);
    let id = source.map_or(BlockId::of_root(asked.root), |record| record.id());
    let mut chunks = IndexSet::EMPTY;
    if source.is_none_or(|it| now >= egress.allowed_at(now, it.alias))
        && !transfers.askers_wait(now, id)
    {
        chunks.add_all(stock.chunks(id.root));
        chunks.add_all(transfers.chunks(id).unwrap_or(&IndexSet::EMPTY));
    }
    let commitment = source.map(|it| it.label.commitment()).or_else(|| stock.commitment(id.root));
    Offer { id, is_enough: commitment.is_some_and(|it| chunks.len() >= it.layout().k()), chunks }
}

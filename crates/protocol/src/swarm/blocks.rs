//! A block's life at this node: admitted or published, judged, and put into custody.

use std::sync::Arc;

use swell_codec::{Encoded, Pieces, Root, Verdict};

use super::catalog::Outcome;
use super::memory::{GIVE_UP, IDLE, LIVE_FOR};
use super::publish::Publication;
use super::receive::Refusal;
use super::transfer::{Phase, Transfer, Urgency};
use super::{FLOWING, Swarm, overlay_of};
use crate::wire::Message;
use crate::{
    Answer, BlockId, DiskError, Dropped, Event, Header, Incident, IndexSet, Offence, Output,
    PeerId, PublishError, Receipt, Signature, Slot,
};

impl Swarm {
    pub(super) fn transfer_mut(&mut self, block: BlockId) -> Option<&mut Transfer> {
        self.transfers.iter_mut().find(|transfer| transfer.id() == block)
    }

    pub(super) fn proposer(&self, slot: Slot) -> Option<PeerId> {
        overlay_of(&self.overlays, slot)?.epoch().proposer(slot)
    }

    /// Whether `slot` is this node's.
    pub fn is_proposer(&self, slot: Slot) -> bool {
        self.proposer(slot) == Some(self.me)
    }

    /// Whether `slot` is this node's, and has no block yet.
    pub(super) fn is_unused_turn(&self, slot: Slot) -> bool {
        self.is_proposer(slot) && self.catalog.in_slots(slot..=slot).next().is_none()
    }

    /// Whether this node would publish a block of this length, and with this root if it is known.
    pub fn may_publish(
        &self,
        slot: Slot,
        bytes: u64,
        root: Option<Root>,
    ) -> Result<(), PublishError> {
        let max = self.config.max_block_bytes;
        let mut signed = self.catalog.in_slots(slot..=slot).map(|record| record.header.id().root);
        if bytes > max {
            Err(PublishError::TooLarge { bytes, max })
        } else if !self.is_proposer(slot) {
            Err(PublishError::OutOfTurn(slot))
        } else if let Some(other) = signed.find(|&signed| root.is_some_and(|root| root != signed)) {
            Err(PublishError::AlreadySigned(slot, other))
        } else if slot.abs_diff(self.slot) >= self.config.leeway() {
            Err(PublishError::WrongTime { slot, current: self.slot })
        } else if !self.catch_up.is_synced() {
            Err(PublishError::CatchingUp)
        } else {
            Ok(())
        }
    }

    pub(super) fn publish(&mut self, slot: Slot, block: Arc<Encoded>) {
        let header = Header::sign(&self.config.chain, &self.config.key, slot, block.commitment());
        let id = header.id();
        if let Some(own) = self.transfer_mut(id).and_then(|transfer| transfer.publication.as_ref())
        {
            let certificate = own.certificate().cloned();
            return certificate.into_iter().for_each(|c| self.peers.report(Event::Dispersed(c)));
        }
        if !self.is_proposer(slot) {
            return;
        }
        let is_repeat = self.catalog.get(id).is_some();
        if !is_repeat {
            self.catalog.insert(self.peers.now, header, self.me);
            self.peers.report(Event::Announced(Box::new(header), self.config.key.public()));
        }
        let Some(at) = self.open_transfer(id, Urgency::Live) else { return };
        let Some(overlay) = overlay_of(&self.overlays, slot) else { return };
        let mut publication = Publication::new(header, &overlay.contacts, &self.peers);
        self.peers.uplink.give_benefit_of_doubt();
        if is_repeat {
            // An earlier life may have spent this block's allowance.
            publication.postpone(self.transfers[at].withheld_until);
        } else {
            // A block on time matters more than the last one's cap.
            self.inherited = None;
        }
        self.transfers[at].publication = Some(Box::new(publication));
        self.transfers[at].urgency = Urgency::Live;
        self.rebuilt(id, Verdict::Available(block));
    }

    /// Checks a peer's header, and returns our alias for its block. A live one starts to flow.
    pub(super) fn admit(&mut self, header: Header) -> Result<u16, Refusal> {
        let (id, slot) = (header.id(), header.slot);
        let known = self.catalog.get(id).map(|record| (record.alias, record.header));
        if let Some((alias, _)) = known.filter(|(_, known)| *known == header) {
            self.start_if_live(id);
            return Ok(alias);
        }
        let unwanted = |reason| Err(Refusal::Unwanted(reason));
        let overlay = overlay_of(&self.overlays, slot).filter(|_| slot >= self.oldest_slot());
        let Some(epoch) = overlay.map(|overlay| overlay.epoch()) else {
            return unwanted(Dropped::StaleHeader);
        };
        let proposer =
            epoch.proposer(slot).filter(|_| slot.saturating_sub(self.slot) <= self.config.leeway());
        let Some((proposer, validator)) =
            proposer.and_then(|peer| Some((peer, epoch.validator(peer)?)))
        else {
            return unwanted(Dropped::FutureHeader);
        };
        if !header.is_signed_by(&self.config.chain, &validator.key) {
            return Err(Refusal::Forged);
        }
        if let Some((alias, _)) = known {
            return Ok(alias);
        }
        if header.commitment.layout().block_bytes() > self.config.max_block_bytes {
            return unwanted(Dropped::OversizedHeader);
        }
        if !self.catalog.has_room(slot, self.catch_up.is_fetching(id.root)) {
            return unwanted(Dropped::ExtraRoot);
        }

        let rivals: Vec<_> =
            self.catalog.in_slots(slot..=slot).map(|r| (r.alias, r.header)).collect();
        let alias = self.catalog.insert(self.peers.now, header, proposer).alias;
        self.peers.report(Event::Announced(Box::new(header), validator.key));
        if proposer == self.me {
            self.inherit(&header);
        }
        self.start_if_live(id);
        if let [first] = rivals[..] {
            self.expose(first, (alias, header));
        }
        for transfer in self.transfers.iter_mut().filter(|t| t.header.slot == slot) {
            if !rivals.is_empty() {
                transfer.urgency = transfer.urgency.max(Urgency::Contested);
            }
        }
        self.wake();
        Ok(alias)
    }

    /// Reports an equivocation, and shows both headers to every peer. This happens once a slot.
    fn expose(&mut self, first: (u16, Header), second: (u16, Header)) {
        self.peers.count(Incident::Equivocation);
        self.peers.report(Event::Equivocation(Box::new([first.1, second.1])));
        for peer in self.peers.live().collect::<Vec<_>>() {
            for (alias, header) in [first, second] {
                self.peers.send(peer, Message::Announce(alias, Box::new(header)));
            }
        }
    }

    /// A node that is not in the slot's set has no providers, and fetches only what a client asks for.
    fn start_if_live(&mut self, id: BlockId) {
        let Some(record) = self.catalog.get(id) else { return };
        let lane = overlay_of(&self.overlays, id.slot).and_then(|o| o.contacts.my_lane());
        let fresh = lane.is_some()
            && record.outcome.is_none()
            && !record.is_whole()
            && !record.reported_missing
            && id.slot.saturating_add(self.config.leeway()) >= self.slot;
        if fresh
            && self.transfer_mut(id).is_none()
            && let Some(at) = self.open_transfer(id, Urgency::Live)
            && let Some(overlay) = overlay_of(&self.overlays, id.slot)
            && let Some(record) = self.catalog.get(id)
        {
            self.transfers[at].go_live(overlay, &mut self.peers);
            self.transfers[at].read(record, &mut self.peers);
        }
    }

    pub(super) fn rebuilt(&mut self, id: BlockId, verdict: Verdict) {
        let now = self.peers.now;
        let Some(record) = self.catalog.get_mut(id) else { return };
        let (outcome, answer) = match &verdict {
            Verdict::Available(block) => (Outcome::Available, Answer::Available(block.block())),
            Verdict::Invalid(evidence) => {
                (Outcome::Invalid, Answer::Invalid(Some(evidence.clone())))
            }
        };
        self.catch_up.answered(id.root);
        self.peers.outputs.push_back(Output::Answer(id.root, answer));
        if record.outcome.replace(outcome).is_none() {
            record.timing.verdict = now - record.seen_at;
            self.peers.report(match outcome {
                Outcome::Available => Event::Available(id, record.timing),
                Outcome::Invalid => Event::Invalid(id),
            });
        }
        let Some(transfer) = self.transfers.iter_mut().find(|t| t.id() == id) else { return };
        match &verdict {
            Verdict::Available(block) => {
                transfer.stock.complete(block.clone());
                transfer.duty.insert_run(0..transfer.stock.layout().k());
            }
            Verdict::Invalid(evidence) => {
                transfer.stock.condemn(evidence.clone());
                transfer
                    .duty
                    .add_all(&evidence.pieces().chunks.iter().map(|c| c.index()).collect());
            }
        }
        transfer.settle(&mut self.peers);
        transfer.save(record, &mut self.peers);
        let alias = transfer.alias;
        self.waiting.discard(alias);
        self.wake();
    }

    pub(super) fn saved(&mut self, id: BlockId, synced: bool) {
        let Some(record) = self.catalog.get_mut(id) else { return };
        let Some(chunks) = record.saving.take() else { return };
        if !synced {
            return self.peers.count(Incident::SaveFailed);
        }
        if chunks.is_empty() {
            return;
        }
        record.custody.add_all(&chunks);
        let receipt =
            Receipt::sign(&self.config.chain, &self.config.key, id, record.custody.clone());
        let message = Message::Receipt(id, receipt.chunks.clone(), Box::new(receipt.signature));
        if self.peers.now - record.seen_at < GIVE_UP {
            self.peers.send(record.proposer, message);
        }
        self.peers.report(Event::Custody(id, Box::new(receipt)));
    }

    /// A proposer that announces a block which we already keep has missed our receipt.
    pub(super) fn send_receipt_again(&mut self, peer: PeerId, id: BlockId) {
        let record = self.catalog.get(id).filter(|r| r.proposer == peer && !r.custody.is_empty());
        if let Some(record) =
            record.filter(|_| id.slot.saturating_add(self.config.leeway()) >= self.slot)
        {
            let Receipt { chunks, signature, .. } =
                Receipt::sign(&self.config.chain, &self.config.key, id, record.custody.clone());
            self.peers.send(peer, Message::Receipt(id, chunks, Box::new(signature)));
        }
    }

    pub(super) fn on_receipt(
        &mut self,
        peer: PeerId,
        id: BlockId,
        chunks: IndexSet,
        signature: Signature,
    ) {
        let Some(transfer) = self.transfers.iter_mut().find(|t| t.id() == id) else { return };
        let Some(validator) = transfer.epoch.validator(peer) else { return };
        let Some(own) = transfer.publication.as_mut().filter(|own| own.certificate().is_none())
        else {
            return;
        };
        let receipt = Receipt { signer: validator.key, chunks, signature };
        if receipt.is_valid(&self.config.chain, &transfer.header) {
            own.add_receipt(peer, receipt, &transfer.epoch, &mut self.peers);
        } else {
            self.peers.ban(peer, Offence::BadReceipt);
        }
    }

    pub(super) fn restored(&mut self, header: Header, chunks: IndexSet) {
        // It was checked when it came. Its proposer is unknown only if its epoch is.
        let proposer = self.proposer(header.slot).unwrap_or(super::NOBODY);
        let record = self.catalog.insert(self.peers.now, header, proposer);
        record.custody = chunks;
        record.reported_missing = record.is_whole() || header.slot < self.slot;
        if proposer == self.me {
            self.inherit(&header);
        }
    }

    pub(super) fn lost(&mut self, id: BlockId, chunks: &IndexSet) {
        let Some(record) = self.catalog.get_mut(id) else { return };
        record.lose(self.peers.now, chunks);
        // The loss may have overtaken the news of the save.
        record.saving = record.saving.take().map(|saving| saving.without(chunks));
        self.wake();
    }

    pub(super) fn loaded(&mut self, id: BlockId, read: Result<Pieces, DiskError>) {
        let Some(record) = self.catalog.get_mut(id) else { return };
        let Some(transfer) = self.transfers.iter_mut().find(|t| t.id() == id) else { return };
        transfer.is_reading = false;
        transfer.used_at = self.peers.now;
        let Ok(pieces) = read else {
            transfer.was_read = false;
            return self.wake();
        };
        transfer.stock.add(&pieces);
        transfer.feeds.restocked();
        // What the disk did not give back is damaged, and will be restored.
        let intact = pieces.chunks.iter().map(|chunk| chunk.index()).collect();
        record.lose(self.peers.now, &transfer.expected.without(&intact));
        if record.outcome == Some(Outcome::Invalid) && !record.is_whole() {
            self.catch_up.answered(id.root);
            self.peers.outputs.push_back(Output::Answer(id.root, Answer::Invalid(None)));
        }
        self.wake();
    }

    /// Runs each block's timers, and says whether any has work that needs them again soon.
    pub(super) fn tend_transfers(&mut self) -> bool {
        self.demote_overtaken();
        self.pursue_fetches();
        let (now, queued) = (self.peers.now, self.queued_gathers());
        let receiving = |t: &Transfer| {
            t.urgency == Urgency::Live
                && t.watch.is_some()
                && t.repair.is_none()
                && now - t.gained_at < FLOWING
                && now - t.opened_at < LIVE_FOR
        };
        let (arriving, flowing) = (self.transfers.iter().position(receiving), self.awaits_pause());
        let mut busy = false;
        for (at, transfer) in self.transfers.iter_mut().enumerate() {
            let id = transfer.id();
            let (Some(overlay), Some(record)) =
                (overlay_of(&self.overlays, id.slot), self.catalog.get_mut(id))
            else {
                continue;
            };
            let peers = &mut self.peers;
            if transfer.phase == Phase::Gathering && !transfer.is_reading {
                let paused = match transfer.urgency {
                    // Providers send an earlier block first, so it is no fault if this one waits.
                    Urgency::Live => arriving.is_some_and(|first| first < at),
                    Urgency::Contested => arriving.is_some(),
                    Urgency::Old => flowing || queued.contains(&id),
                };
                let wanted = self.catch_up.is_fetching(id.root);
                transfer.gather(paused, wanted, overlay, peers);
                let age = now - transfer.opened_at;
                if !wanted && age > GIVE_UP && now - transfer.gained_at > IDLE {
                    transfer.stop_gathering(peers);
                }
                busy = true;
            }
            if record.outcome.is_none()
                && transfer.urgency != Urgency::Old
                && now - record.seen_at > self.config.slot_duration.max(LIVE_FOR)
                && !std::mem::replace(&mut record.reported_missing, true)
            {
                peers.report(Event::Missing(id));
            }
            busy |= transfer.tend_publication(overlay, peers);
            transfer.save(record, peers);
        }
        busy
    }
}

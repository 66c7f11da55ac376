//! Where each [`Signal`] goes. This is the one place in which one part's decision reaches another.

use super::Live;
use crate::catalog::Stage;
use crate::label::Label;
use crate::seam::Report;
use crate::signal::{Seek, Shipment, Signal};
use crate::transfers::is_slow_for;
use crate::wire::{Hop, Message};
use crate::{Event, PeerId};

impl Live {
    /// Passes on signals until there are none.
    pub(super) fn route(&mut self) {
        while let Some(signal) = self.cx.next_signal() {
            self.on_signal(signal);
        }
    }

    /// Takes inputs that a peer sent together as if each had come alone: it finds no signal waiting,
    /// and is left out if one before it has cost the peer its link.
    pub(super) fn one_by_one<T>(
        &mut self,
        peer: PeerId,
        inputs: impl IntoIterator<Item = T>,
        mut take: impl FnMut(&mut Self, T),
    ) {
        self.route();
        for input in inputs {
            if self.peers.links.get(peer).is_none() {
                return;
            }
            take(self, input);
            self.route();
        }
    }

    fn on_signal(&mut self, signal: Signal) {
        let cx = &mut self.cx;
        let now = cx.now;
        match signal {
            Signal::Send(peer, _) | Signal::Report(peer, ..) | Signal::Grant(peer, _)
                if self.peers.links.get(peer).is_none() => {}
            Signal::Send(peer, message) => {
                if let Some(alias) = message.block().and_then(|id| self.transfers.paying_alias(id))
                {
                    self.egress.prepay(now, peer, alias, message.wire_bytes());
                    if matches!(message, Message::Announce(..) | Message::Extra(..))
                        && self.peers.is_worth_repeating(peer)
                        && self.transfers.is_hurried(alias, env!(self))
                    {
                        self.egress.prepay(now, peer, alias, message.wire_bytes());
                        self.peers.links.repeat_next(peer);
                    }
                    if let Message::AnnounceBlob(..) = message {
                        self.egress.pay_for_header(now, peer, alias);
                    }
                }
                // A peer that is told of damage would not ask again, and the chunks may come back.
                if let Message::Holding(id, chunks) = &message
                    && self.transfers.is_serving(*id)
                    && !self.stock.can_rebuild(id.root)
                {
                    self.watchers.remember(cx, peer, id.root, chunks.len());
                }
                self.peers.links.send(cx, peer, message);
            }
            Signal::Report(peer, block, chunks) => {
                let report = Message::Holding(block, chunks);
                if let Some(alias) = self.transfers.live_alias(block) {
                    self.egress.prepay(now, peer, alias, report.wire_bytes());
                }
                self.peers.links.report(cx, peer, report);
            }
            Signal::Grant(peer, demand) => {
                self.peers.capacity.on_demand(now, peer, demand);
                self.review_grant(peer);
            }
            Signal::Tell(peer, message) => self.send_to_any(peer, message),
            Signal::Ban(peer, offence) => self.ban(peer, offence),
            Signal::Forgive(peer) => self.peers.capacity.forgive(peer),
            Signal::Useful(peer, pieces) => self.peers.capacity.repay(now, peer, pieces),
            Signal::Probe(peer) => self.peers.links.probe(now, peer),
            Signal::ProbeNow(peer) => self.peers.links.probe_now(now, peer),
            Signal::Keep(peer, span) => self.peers.links.keep(now, peer, span),
            Signal::Connect(peer, span) => self.peers.links.connect(cx, peer, span),
            Signal::Scout(peer, span) => self.peers.links.scout(cx, peer, span),
            Signal::LinkDown(peer) => self.on_link_down(peer),
            Signal::WindowOpen(peer) => self.transfers.on_window_open(peer),
            Signal::Lost(peer, shipment) => {
                if self.may_resend(peer, shipment) {
                    self.transfers.on_lost(peer, shipment);
                }
            }
            Signal::Service(peer, service) => {
                self.peers.scores.observe(now, peer, cx.repair.excuse(now, service))
            }
            Signal::Offence(peer, offence) => {
                cx.counters.offences.add(offence, 1);
                if self.peers.scores.ban(now, peer) {
                    self.peers.links.close(cx, peer);
                    cx.emit(Event::Banned(peer, offence));
                }
            }
            Signal::NeedContacts { epoch, lane, count } => {
                self.overlays.widen(cx, epoch, lane, count, &self.peers.for_overlay())
            }
            Signal::Admitted(block) => {
                if let Some(record) = self.catalog.get(block) {
                    self.egress.on_header(now, record, &self.peers.members);
                    self.transfers.on_admitted(record);
                }
                self.tie_newcomer(block);
                if self.catalog.get(block).is_some_and(|it| it.stage != Stage::HasVerdict) {
                    self.share_verdict(block.root);
                }
                self.announce_to_followers(block);
                self.wake();
            }
            Signal::OwnHeader(header) => self.on_own_header(*header, None),
            Signal::AliasesReused(aliases) => self.peers.links.on_aliases_taken(&aliases),
            Signal::Equivocation(pair) => {
                self.evidence.on_found(cx, *pair, self.egress.is_capped(), &self.peers)
            }
            Signal::Gathered(block, first_chunk_at) => {
                self.catalog.on_gathered(now, block, first_chunk_at)
            }
            Signal::Seek(block, seek) => {
                let blob = self.catalog.blob(block).map(|it| Label::Blob(it.header.clone()));
                let Some(label) = blob.or_else(|| self.label_of(block)) else { return };
                // A relayed root is asked only of the links that have shown it.
                let seek =
                    Seek { is_short: seek.is_short && !self.transfers.is_relaying(block), ..seek };
                self.holders.seek(&mut self.cx, &label, seek, &mut self.peers);
            }
            Signal::ClaimFailed(block, peer) => self.holders.on_claim_failed(now, block.root, peer),
            Signal::MakeWay(block) => self.transfers.make_way(cx, block, env!(self)),
            Signal::Fetch(root, goal) => self.start_fetch(root, goal),
            Signal::Load(root, chunks) => self.stock.read(cx, root, &chunks),
            Signal::Seeding(least_rate) => {
                self.peers.capacity.open_at(now, least_rate);
                self.timers.tick_at = now;
            }
            Signal::Whole(root) => _ = self.share_verdict(root),
            Signal::Signed(block, peer) => {
                self.egress.draws.on_signed(block.root, peer);
                self.transfers.on_signed(block, peer);
            }
            Signal::Favour(peer, bytes) => self.egress.favour(peer, bytes),
            Signal::Repeated(block) => self.transfers.on_repeated(block),
            Signal::Spread(block) => {
                if let Some(record) = self.catalog.get(block) {
                    self.egress.on_spread(now, record.alias);
                }
                self.transfers.on_spread(block);
                if let Some(recipe) = self.catalog.recipe_of(block) {
                    self.transfers.on_spread(recipe.id());
                }
            }
            Signal::StandingIn(block, needed_bytes) => {
                let Some(record) = self.catalog.get(block) else { return };
                self.egress.stand_in(now, record, needed_bytes);
                self.tie_twins(block.root);
            }
            Signal::Confirmed(blob, item_bytes) => {
                self.transfers.on_spread(blob);
                self.egress.on_confirmed(now, blob.slot, item_bytes);
            }
        }
    }

    /// Whether a lost piece goes again. One of this node's own block may not, if its asker says that it is slow.
    fn may_resend(&mut self, peer: PeerId, shipment: Shipment) -> bool {
        let asked = self.catalog.id_of(shipment.alias).filter(|_| shipment.hop != Hop::Seed);
        let Some(id) = asked.filter(|id| self.egress.draws.is_own(id.root)) else { return true };
        let contacts = self.overlays.of(self.peers.members.current_epoch()).contacts();
        let bytes =
            self.catalog.get(id).map_or(0, |it| it.label.commitment().layout().block_bytes());
        contacts.claimed_downlink(peer).is_none_or(|rate| !is_slow_for(bytes, rate))
            || self.egress.draws.on_lost(self.cx.now, id.root, peer)
    }

    fn on_link_down(&mut self, peer: PeerId) {
        self.unsent.retain(|&(to, _)| to != peer);
        self.peers.capacity.on_link_down(peer);
        self.overlays.on_link_down(peer);
        self.announcements.on_link_down(peer);
        self.transfers.on_link_down(&mut self.cx, peer);
        self.dispersal.on_link_down(peer);
        self.certificates.on_link_down(peer);
        self.holders.on_link_down(peer);
        self.watchers.on_link_down(peer);
        self.egress.on_link_down(peer);
        self.dismiss(|guest| guest.sponsor == peer);
        self.cx.report(Report::LinkDown(peer));
    }
}

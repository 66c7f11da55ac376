//! At a follower, where its upstreams' packets go.

use std::collections::BTreeMap;

use swell_codec::Verdict;

use super::Live;
use crate::catalog::{Refusal, Stage};
use crate::egress::WINDOW;
use crate::explain::Origin;
use crate::follower::Reason;
use crate::label::Label;
use crate::seam::Report;
use crate::signal::Alias;
use crate::wire::{Deputy, Message, Packet};
use crate::{BlockId, Confidence, Content, Dropped, Header, Input, Offence, PeerId, Purpose};

impl Live {
    /// True if this node has upstreams.
    pub fn is_follower(&self) -> bool {
        !self.config.upstreams.is_empty()
    }

    pub(super) fn on_upstream_input(&mut self, from: PeerId, input: Input) {
        let Some(upstream) = self.follower.upstreams.get_mut(from.index()) else { return };
        match input {
            Input::Packet(_, packet) => return self.on_upstream_packet(from, packet),
            Input::Connected { packet_bytes, .. } => {
                upstream.on_connected(&mut self.cx, packet_bytes);
                let hello = self.hello();
                self.follower.upstreams[from.index()].send(hello);
            }
            Input::Malformed(_) => upstream.ban(&mut self.cx, Offence::Malformed),
            _ => upstream.on_disconnected(&mut self.cx),
        }
        self.peers.capacity.on_link_down(from);
        self.follower.on_link_changed(&mut self.cx);
    }

    pub(super) fn close_upstream(&mut self, peer: PeerId) {
        self.cx.output(crate::Output::Close(peer));
        self.on_upstream_input(peer, Input::Disconnected(peer));
    }

    fn on_upstream_packet(&mut self, from: PeerId, mut packet: Packet) {
        if let Some(sample) = self.follower.upstreams[from.index()].on_ack(self.cx.now, &packet) {
            self.peers.capacity.on_delivered(from, sample);
        }
        let received = self.follower.upstreams[from.index()].receive(&mut self.cx, &mut packet);
        let Some((sample, messages)) = received else { return };
        for message in messages {
            match message {
                _ if !self.follower.upstreams[from.index()].is_connected() => return,
                _ if !self.follower.heeds(from, &message) => self.cx.count_drop(Dropped::Request),
                Message::Deputy(message) => {
                    let is_validator = |key| self.peers.members.is_validator(key);
                    if let Deputy::Found { deputy } = &*message
                        && is_validator(deputy)
                    {
                        self.follower.on_deputy_found(&mut self.cx, from, *deputy);
                    }
                }
                Message::Relay(message) => {
                    self.follower.on_relay(&mut self.cx, from, *message, &self.peers.members)
                }
                Message::Announce(alias, header) => self.on_upstream_header(from, alias, *header),
                Message::AnnounceBlob(alias, header) if *header.content() != Content::Items => {
                    self.on_upstream_blob(from, alias, header)
                }
                Message::AnnounceRoot(alias, root) => {
                    let held =
                        self.follower.held(root).map(|it| Label::of_root(it.commitment(), None));
                    let label = self.fetches.label(root).or(held).filter(|_| self.lacks(root));
                    let upstream = &mut self.follower.upstreams[from.index()];
                    upstream.asks.on_alias(alias, BlockId::of_root(root), label.is_some());
                    label.into_iter().for_each(|label| self.follow(from, (alias, &label), false));
                }
                // Custody relies on what upstreams say, so it hears only those that the operator has named.
                Message::Control(message)
                    if !message.is_for_trees()
                        && !self.follower.upstreams[from.index()].is_named() => {}
                Message::Control(message) => self.cx.report(Report::Message(from, message)),
                message => self.on_certifying(from, &message),
            }
        }
        match packet.piece {
            Some(piece) => self.follower.on_piece(&mut self.cx, from, piece, sample),
            None => self.cx.counters.received_bytes.add(Purpose::Control, sample.bytes),
        }
        self.adopt_small_blocks();
    }

    fn adopt_small_blocks(&mut self) {
        while let Some((id, block)) = self.follower.take_whole() {
            self.route();
            self.on_rebuilt(id, &Verdict::Available(block));
        }
    }

    fn on_upstream_header(&mut self, from: PeerId, alias: Alias, header: Header) {
        let (now, id) = (self.cx.now, header.id());
        let judged = self.at_cost_of(from, id, |live| live.admit(header, false));
        if self.is_new(id) {
            self.peers.open_record(&mut self.cx, id, Origin::Followed);
        }
        self.route();
        // A root binds its commitment, so any header will do for one that is ordered.
        let is_ordered = self.fetches.get(id.root).is_some() && self.lacks(id.root);
        let is_wanted = judged != Err(Refusal::Forged) && (is_ordered || self.is_new(id));
        let is_live = self.peers.members.live_slots().contains(&id.slot);
        let (cx, upstream) = (&mut self.cx, &mut self.follower.upstreams[from.index()]);
        upstream.asks.on_alias(alias, id, is_wanted);
        match judged {
            Err(Refusal::Forged) => upstream.ban(cx, Offence::BadHeader),
            Err(Refusal::Early) => upstream.asks.keep_early(cx, alias, header),
            Err(Refusal::Unwanted(reason)) if !is_wanted => cx.count_drop(reason),
            _ => {}
        }
        // A client gains nothing by a block's going out of turn, until its cap has ended.
        let takes_turns = upstream.key == header.proposer
            && judged.is_ok()
            && !upstream.is_asked_for(id.root)
            && upstream.asks.queued_at(id.root).map_or(is_live, |at| now - at < WINDOW);
        if is_wanted && takes_turns {
            upstream.asks.queue(cx, alias, header);
        } else if is_wanted {
            self.follow(from, (alias, &header.into()), false);
        } else if judged != Err(Refusal::Early) {
            self.follower.decline(&self.cx, from, alias, id);
        }
    }

    /// True if this block is live and has no verdict.
    pub(super) fn is_new(&self, id: BlockId) -> bool {
        let record = self.catalog.get(id);
        record.is_some_and(|it| it.may_flow(&self.peers.members) && it.stage != Stage::HasVerdict)
    }

    fn follow(&mut self, from: PeerId, (alias, label): (Alias, &Label), is_own: bool) {
        let id = label.id();
        let reason = if is_own || self.is_new(id) { Reason::Live } else { Reason::Ordered };
        self.peers.open_record(&mut self.cx, id, Origin::Followed);
        self.follower.ask(&mut self.cx, from, (alias, label), reason, is_own);
    }

    /// Judges again the headers that came before the chain's word on their slots.
    pub(super) fn retry_upstreams_headers(&mut self) {
        for from in (0..self.follower.upstreams.len() as u32).map(PeerId) {
            for (alias, header) in self.follower.upstreams[from.index()].asks.take_early() {
                self.on_upstream_header(from, alias, header);
            }
        }
        self.adopt_small_blocks();
    }

    pub(super) fn find_at_upstreams(&mut self) {
        self.follow_queued();
        let orders = self.fetches.iter().map(|fetch| (fetch.commitment.root(), fetch));
        let has_hope = |root| !self.fetches.is_doomed(root) || self.follower.held(root).is_some();
        let lacking =
            BTreeMap::from_iter(orders.filter(|&(root, _)| self.lacks(root) && has_hope(root)));
        self.follower.find(&self.cx, lacking);
    }

    /// Takes up the sources' own blocks whose turn has come.
    fn follow_queued(&mut self) {
        for from in (0..self.follower.upstreams.len() as u32).map(PeerId) {
            let oldest = self.peers.members.oldest_slot();
            while let Some((alias, header)) =
                self.follower.upstreams[from.index()].asks.take_queued(oldest)
            {
                if header.slot >= oldest
                    && (self.is_new(header.id()) || self.lacks(header.id().root))
                {
                    self.follow(from, (alias, &header.into()), true);
                }
            }
        }
    }

    /// The next packet for a source.
    pub(super) fn next_for_upstream(&mut self) -> Option<(PeerId, Packet)> {
        self.follow_queued();
        self.follower.repair(self.cx.now);
        self.follower.upstreams.iter_mut().find_map(|upstream| upstream.poll(&mut self.cx))
    }

    /// A packet of a follower's own train.
    pub(super) fn pad_to_upstream(&mut self, peer: PeerId, urgent: bool) -> Option<Packet> {
        let link = self.follower.upstreams.get_mut(peer.index())?.link_mut()?;
        let packet = link.pad(self.cx.now, urgent)?;
        link.set_link_bytes(self.cx.counters.sent_bytes.total());
        Some(packet)
    }

    pub(super) fn tend_upstreams(&mut self) {
        if self.is_follower() {
            if self.peers.capacity.up_confidence() != Confidence::Measured {
                self.peers.capacity.guess(Some(self.follower.guess_uplink(&self.cx)), None);
            }
            self.follower.tend_blobs(&self.cx, |id| self.catalog.awaits_block(id));
            let is_ordered = |root| self.fetches.get(root).is_some();
            self.follower.tend(&mut self.cx, &self.peers.members, is_ordered);
        }
    }
}

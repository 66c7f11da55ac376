//! Where the commands of custody and signing go.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swell_codec::{Commitment, Pieces, Root};

use super::Live;
use crate::explain::{Origin, Step};
use crate::membership::Turn;
use crate::quorum;
use crate::repair::Repair;
use crate::seam::Command;
use crate::signal::Signal;
use crate::wire::lookup::Lookup;
use crate::wire::{self, Control, Message};
use crate::{BlockId, Checked, FollowerId, Header, IndexSet, Offence, PeerId, Time};

/// So many starting nodes dial a hub in a second. Each keeps its link for about two.
const VISITS_PER_S: f64 = 24.0;
/// A node that starts on a running chain hears of a live block within this long.
const JOINING_TIME: Duration = Duration::from_secs(3);

impl Live {
    /// Carries out a command of custody or signing.
    pub fn obey(&mut self, now: Time, command: Command) {
        self.cx.now = now;
        match command {
            Command::Send(peer, message) => {
                if let Some(kind) = repair_kind(&message) {
                    self.cx.repair.spend(now, kind, 1);
                }
                self.send_to_any(peer, Message::Control(message))
            }
            Command::Dial(peer, span) => self.dial(peer, span),
            Command::Scout(peer, span) => {
                if self.peers.links.pass_gate(&mut self.cx, peer, Repair::Scout) {
                    self.dial(peer, span);
                }
            }
            Command::Keep(peer, span) => {
                if self.peers.links.get(peer).is_some() {
                    self.peers.links.keep(now, peer, span);
                }
            }
            Command::Ban(peer, offence) => self.ban(peer, offence),
            Command::Dropped(kind) => self.cx.count_drop(kind),
            Command::Incident(incident) => self.cx.count(incident),
            Command::Header { header, age: None } => self.on_listed_header(*header),
            Command::Header { header, age: Some(age) } => self.on_restored_header(*header, age),
            Command::Stored(commitment, chunks) => self.on_stored(commitment, chunks),
            Command::Read(root, result) => self.on_read(root, result.as_ref().ok()),
            Command::Fetch(fetch) => self.on_order(*fetch),
            // A transfer that has begun runs on while it gains, since a client that gives up usually asks again.
            Command::Cancel(root) => self.fetches.remove(root),
            Command::Lend(block, askers) => self.lend(block, &askers),
            Command::Receipt(signed) => {
                let (header, receipt) = &*signed;
                self.cx.note(header.id(), Step::Saved);
                self.dispersal.on_signed(&mut self.cx, header, receipt, &self.config, &self.peers);
                self.certifying(|it, cx, at| it.on_signed(cx, header.id(), receipt, at));
            }
            Command::Standing(standing) => {
                self.standing = standing;
                self.peers.members.set_standing(standing);
            }
            Command::Evidence { answers, is_complete } => {
                self.witnesses = super::publishing::Witnesses { answers, is_complete };
            }
        }
        self.route();
    }

    pub(super) fn send_to_any(&mut self, peer: PeerId, message: Message) {
        if let Some(id) = FollowerId::of(peer) {
            self.serving.send(id, message);
        } else if let Some(upstream) = self.follower.upstreams.get_mut(peer.index()) {
            upstream.send(message);
        } else {
            let queued = self.peers.links.backlog_bytes(peer);
            self.peers.links.send(&mut self.cx, peer, message);
            if self.last_asker == Some((peer, self.cx.now)) {
                self.peers.links.on_answered(self.cx.now, peer, queued);
            }
        }
    }

    pub(super) fn ban(&mut self, peer: PeerId, offence: Offence) {
        if let Some(id) = FollowerId::of(peer) {
            self.drop_follower(id, offence);
        } else if let Some(upstream) = self.follower.upstreams.get_mut(peer.index()) {
            upstream.ban(&mut self.cx, offence);
        } else {
            self.cx.raise(Signal::Offence(peer, offence));
        }
    }

    fn dial(&mut self, peer: PeerId, span: Duration) {
        let (now, view) = (self.cx.now, self.peers.for_overlay());
        let mut epochs = self.peers.members.epochs().iter();
        let may_dial = !self.is_follower() && !self.waits_to_visit(peer);
        if may_dial && epochs.any(|epoch| view.is_reachable(now, epoch, peer)) {
            self.peers.links.scout(&mut self.cx, peer, span);
            if self.peers.links.get(peer).is_none() && !self.peers.links.is_dialling(peer) {
                self.waiting_dials.insert(peer, now + span);
            }
        } else if self.peers.links.get(peer).is_some() {
            self.peers.links.keep(now, peer, span);
        }
    }

    /// True until it is this node's turn to dial a [hub](quorum::is_hub). Unless this node has found a running chain,
    /// the whole network may have started with it. So it draws its place in the queue by lot, if it need not soon sign.
    fn waits_to_visit(&self, peer: PeerId) -> bool {
        let (now, members) = (self.cx.now, &self.peers.members);
        let epoch = members.current_epoch();
        let excess = quorum::excess_visitors(epoch, peer);
        let served = VISITS_PER_S * self.egress.uptime(now).as_secs_f64();
        if served >= excess
            || self.has_started_alone
            || members.turn(now, epoch.first_slot(), |_| false) >= Turn::Near
        {
            return false;
        }
        let mut lot = ChaCha8Rng::from_seed(self.config.seed);
        lot.set_stream(1 + u64::from(peer.0));
        lot.random_range(-(quorum::SMALL_SET as f64)..excess) > served
    }

    /// Housekeeping. While any dial waits, the overlay leaves room for one.
    pub(super) fn send_waiting_dials(&mut self) {
        self.has_started_alone |= self.egress.uptime(self.cx.now) <= JOINING_TIME
            && self.catalog.latest_slot() >= Some(*self.peers.members.live_slots().start());
        for (peer, until) in std::mem::take(&mut self.waiting_dials) {
            if self.cx.now < until {
                self.dial(peer, until - self.cx.now);
            }
        }
        self.peers.links.set_searching(!self.waiting_dials.is_empty());
    }
}

/// The part of the budget for repair that pays for one of custody's messages, if any does.
fn repair_kind(message: &Control) -> Option<Repair> {
    match message {
        Control::Lookup { message: Lookup::Find { .. } } => Some(Repair::Search),
        Control::Repair { message: wire::repair::Repair::Compare { pages: 1, .. } } => {
            Some(Repair::Comparison)
        }
        _ => None,
    }
}

/// Headers and stored chunks.
impl Live {
    fn on_listed_header(&mut self, header: Checked<Header>) {
        let members = &self.peers.members;
        if self.catalog.get(header.id()).is_none_or(|it| it.label.header() != Some(&header)) {
            self.catalog.add_sighting(&mut self.cx, header, members);
        }
        if members.live_slots().contains(&header.slot) {
            _ = self.admit(*header, !self.has_passed(&header));
        } else if header.slot < members.slot() && members.is_proposer(header.slot, &header.proposer)
        {
            self.catalog.note_slot(&header, members);
            self.peers.open_record(&mut self.cx, header.id(), Origin::Unasked);
        }
    }

    fn on_restored_header(&mut self, header: Checked<Header>, age: Duration) {
        let members = &self.peers.members;
        self.catalog.note_slot(&header, members);
        if members.live_slots().contains(&header.slot) && self.catalog.has_room() {
            self.catalog.restore(&mut self.cx, header, members);
            self.tie_newcomer(header.id());
        }
        if header.proposer == self.peers.members.key() {
            self.on_own_header(header, Some(age));
        }
    }

    fn on_stored(&mut self, commitment: Commitment, chunks: IndexSet) {
        let root = commitment.root();
        let earlier = self.stock.replace(commitment, chunks.clone());
        if !earlier.is_subset(&chunks) {
            self.transfers.on_stock_lost(root);
            self.dispersal.on_stock_lost(root);
            self.certificates.on_stock_lost(root);
        }
        if chunks.is_empty() && !earlier.is_empty() {
            self.transfers.on_withdrawn(&mut self.cx, root, env!(self));
        }
        if !chunks.is_subset(&earlier) {
            self.cx.note(BlockId::of_root(root), Step::Saved);
            self.transfers.on_stock_gained(&mut self.cx, root, env!(self));
        }
        self.fetches.on_stored(root, &chunks);
    }

    fn on_read(&mut self, root: Root, pieces: Option<&Pieces>) {
        let damaged = self.stock.on_read(root, pieces);
        self.transfers.on_loaded(&mut self.cx, root, pieces, env!(self));
        self.serving.on_loaded(self.cx.now, root, pieces);
        if let Some(commitment) = self.stock.commitment(root).filter(|_| !damaged.is_empty()) {
            self.on_stored(commitment, self.stock.chunks(root).difference(&damaged));
        }
        self.fetches.wake();
        self.wake();
    }
}

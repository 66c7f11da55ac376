//! Where the commands of custody and signing go, and how old blocks are opened for them and for peers.

use std::sync::Arc;
use std::time::Duration;

use swell_codec::{Commitment, Encoded, Pieces, Root, Verdict};

use super::Live;
use crate::explain::{self, Origin, Step};
use crate::label::Label;
use crate::seam::{Command, Fetch, Goal, Priority};
use crate::signal::{Seek, Signal};
use crate::wire::{Control, Message};
use crate::{BlockId, Checked, FollowerId, Header, IndexSet, Offence, PeerId, Time};

impl Live {
    /// Carries out a command of custody or signing.
    pub fn obey(&mut self, now: Time, command: Command) {
        self.cx.now = now;
        match command {
            Command::Send(peer, message) => self.send_control(peer, message),
            Command::Dial(peer, span) => self.dial(peer, span),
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
            }
            Command::Standing(standing) => {
                self.standing = standing;
                self.peers.members.set_out_of_step(standing.is_behind || standing.is_outvoted);
                self.peers.members.set_confirmed_epoch(standing.confirmed_epoch);
            }
            Command::Evidence { answers, is_complete } => {
                self.witnesses = super::publishing::Witnesses { answers, is_complete };
            }
        }
        self.route();
    }

    fn send_control(&mut self, peer: PeerId, message: Box<Control>) {
        let message = Message::Control(message);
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

    fn ban(&mut self, peer: PeerId, offence: Offence) {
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
        if !self.is_follower() && epochs.any(|epoch| view.is_reachable(now, epoch, peer)) {
            self.peers.links.scout(&mut self.cx, peer, span);
            if self.peers.links.get(peer).is_none() && !self.peers.links.is_dialling(peer) {
                self.waiting_dials.insert(peer, now + span);
            }
        } else if self.peers.links.get(peer).is_some() {
            self.peers.links.keep(now, peer, span);
        }
    }

    /// Housekeeping. While any dial waits, the overlay leaves room for one.
    pub(super) fn send_waiting_dials(&mut self) {
        for (peer, until) in std::mem::take(&mut self.waiting_dials) {
            if self.cx.now < until {
                self.dial(peer, until - self.cx.now);
            }
        }
        self.peers.links.set_searching(!self.waiting_dials.is_empty());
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
        } else if header.slot < members.slot()
            && members.proposer(header.slot) == Some(header.proposer)
        {
            self.catalog.note_slot(&header, members);
            explain::open(&mut self.cx, header.id(), Origin::Unasked, &self.peers);
        }
    }

    fn on_restored_header(&mut self, header: Checked<Header>, age: Duration) {
        let members = &self.peers.members;
        self.catalog.note_slot(&header, members);
        if members.live_slots().contains(&header.slot) && self.catalog.has_room() {
            self.catalog.restore(&mut self.cx, header, members);
            self.shut_newcomer(header.id());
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

/// Old blocks.
impl Live {
    /// The block under which a root moves. It is given a record with this label if the root has none.
    pub(super) fn open_root(&mut self, label: Label) -> BlockId {
        let id = label.id();
        let source = self.transfers.source(id.root, &self.catalog).map(|record| record.id());
        if source.is_none_or(|source| source == id) {
            self.catalog.add_root(&mut self.cx, label);
            self.shut_newcomer(id);
        }
        source.unwrap_or(id)
    }

    /// The block that serves a peer's request, if this node has any of the root or is fetching it.
    pub(super) fn open_source(&mut self, asked: BlockId) -> Option<BlockId> {
        if let Some(record) = self.transfers.source_for(asked, &self.catalog) {
            return Some(record.id());
        }
        let stored = || Some(Label::of_root(self.stock.commitment(asked.root)?, None));
        let label = self.fetches.label(asked.root).or_else(stored)?;
        self.catalog.has_room().then(|| self.open_root(label))
    }

    /// The label under which a root's holders are sought.
    pub(super) fn label_of(&self, id: BlockId) -> Option<Label> {
        let record = self.catalog.get(id).or_else(|| self.catalog.with_root(id.root).next());
        let label = record.map(|record| record.label.clone());
        label
            .clone()
            .filter(|it| it.header().is_some())
            .or_else(|| self.fetches.label(id.root))
            .or(label)
    }

    fn on_order(&mut self, fetch: Fetch) {
        let (root, priority, holders) =
            (fetch.commitment.root(), fetch.priority, fetch.holders.clone());
        if self.share_verdict(root) {
            return;
        }
        if fetch.header.is_some_and(|header| header.proposer == self.peers.members.key()) {
            self.egress.draws.on_own_header(root, fetch.commitment.layout().block_bytes());
        }
        let earlier = self.fetches.insert(fetch).filter(|earlier| earlier.priority == priority);
        if earlier.is_none() {
            self.follower.on_order(root);
        }
        if matches!(priority, Priority::Relay(_)) {
            return;
        }
        self.transfers.end_loan(root);
        let label = self.label_of(BlockId::of_root(root)).expect("it has just been ordered");
        for peer in holders
            .into_iter()
            .filter(|peer| earlier.as_ref().is_none_or(|it| !it.holders.contains(peer)))
        {
            if self.peers.links.get(peer).is_some() {
                self.holders.on_lead(
                    &mut self.cx,
                    peer,
                    &label,
                    priority != Priority::Repair,
                    &mut self.peers,
                );
            }
        }
    }

    pub(super) fn plan_fetches(&mut self) {
        self.fetches.plan(&mut self.cx, &self.transfers, env!(self));
        for (fetch, asker) in self.relays() {
            self.relay(&fetch, asker);
        }
        self.route();
    }

    /// Starts a transfer for which the plan has found a place.
    pub(super) fn start_fetch(&mut self, root: Root, goal: Goal) {
        let Some(label) = self.fetches.label(root) else { return };
        if label.proposer().is_some() && self.cx.records.latest(root).is_none() {
            let id = BlockId { slot: label.slot().min(self.peers.members.slot()), root };
            explain::open(&mut self.cx, id, Origin::Unasked, &self.peers);
        }
        let id = self.transfers.unfinished(root).pop().unwrap_or_else(|| self.open_root(label));
        let record = self.catalog.get(id).expect("a block that moves has a record");
        self.transfers.fetch(&mut self.cx, record, goal, env!(self));
        self.timers.tick_at = self.cx.now;
    }

    /// The orders that a validator carries out for peers. A follower's upstreams feed those like any other.
    fn relays(&self) -> Vec<(Fetch, PeerId)> {
        let relay = |fetch: &Fetch| match fetch.priority {
            Priority::Relay(asker) if !self.is_follower() => Some((fetch.clone(), asker)),
            _ => None,
        };
        self.fetches.iter().filter_map(relay).collect()
    }

    /// Fetches a root as a loan. Only its known holders are asked, if there are any, since peers choose these roots.
    fn relay(&mut self, fetch: &Fetch, asker: PeerId) {
        let label = Label::of_root(fetch.commitment, fetch.header);
        let root = label.id().root;
        for &peer in &fetch.holders {
            self.holders.ask_lead(&mut self.cx, peer, &label, &mut self.peers);
        }
        if fetch.holders.is_empty() {
            self.cx.raise(Signal::Seek(label.id(), Seek { is_urgent: false, is_short: true }));
        }
        let is_coming = self
            .transfers
            .ids()
            .any(|id| id.root == root && self.transfers.is_under_way(id, false));
        let has_offer = self.holders.get(root).is_some_and(|lookup| !lookup.offered().is_empty());
        if has_offer && !is_coming && self.catalog.has_room() {
            let record = self.catalog.add_root(&mut self.cx, label).id();
            self.shut_newcomer(record);
            let record = self.catalog.get(record).expect("it has just been added");
            self.transfers.carry(&mut self.cx, record, asker, env!(self));
            self.wake();
        }
    }

    /// Housekeeping. A holder may be the root's proposer, whose cap counts all relays as one asker.
    pub(super) fn declare_relays(&mut self) {
        for (fetch, _) in self.relays() {
            let root = fetch.commitment.root();
            let may_be_proposer = |peer: &PeerId| {
                fetch.header.is_none_or(|it| self.peers.members.key_of(*peer) == Some(it.proposer))
            };
            for peer in fetch.holders.iter().copied().filter(may_be_proposer) {
                if !self.peers.links.is_congested(peer) {
                    self.cx.send(peer, Message::Relaying(root));
                }
            }
        }
    }

    fn lend(&mut self, block: Arc<Encoded>, askers: &[PeerId]) {
        let label = Label::of_root(block.commitment(), None);
        let id = label.id();
        if let Some(fetched) = self.transfers.unfinished(id.root).pop() {
            return self.on_verdict(fetched, &Verdict::Available(block));
        }
        if self.transfers.verdict(id.root).is_none() && self.catalog.has_room() {
            self.catalog.add_root(&mut self.cx, label);
            self.shut_newcomer(id);
            let record = self.catalog.get(id).expect("it has just been added");
            self.transfers.lend(&mut self.cx, record, block.clone(), askers, env!(self));
        }
        if self.fetches.get(id.root).is_some() {
            self.on_verdict(id, &Verdict::Available(block));
        }
    }

    pub(super) fn report_progress(&mut self) {
        let now = self.cx.now;
        let state = |root| {
            let held = self.follower.held(root).or_else(|| self.transfers.held(root));
            let chunks = held.map(|held| held.chunks().clone()).unwrap_or_default();
            (chunks, self.follower.is_held_up(now, root) || self.transfers.is_held_up(root))
        };
        self.fetches.report_progress(&mut self.cx, state, env!(self));
    }
}

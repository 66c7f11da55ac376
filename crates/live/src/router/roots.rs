//! Old blocks, which move by their root: how they are opened for custody's orders, for relays and loans, and for peers.

use std::sync::Arc;

use swell_codec::{Encoded, Root, Verdict};

use super::Live;
use crate::explain::Origin;
use crate::label::Label;
use crate::seam::{Fetch, Goal, Priority};
use crate::signal::{Seek, Signal};
use crate::wire::Message;
use crate::{BlockId, PeerId};

impl Live {
    /// The block under which a root moves. It is given a record with this label if the root has none.
    pub(super) fn open_root(&mut self, label: Label) -> BlockId {
        let id = label.id();
        let source = self.transfers.source(id.root, &self.catalog).map(|record| record.id());
        if source.is_none_or(|source| source == id) {
            self.catalog.add_root(&mut self.cx, label);
            self.tie_newcomer(id);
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

    pub(super) fn on_order(&mut self, fetch: Fetch) {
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
            let is_urgent = priority != Priority::Repair;
            self.holders.on_lead(&mut self.cx, peer, &label, is_urgent, &mut self.peers);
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
        if let Some(proposer) = label.proposer()
            && self.cx.records.latest(root).is_none()
        {
            let id = BlockId { slot: label.slot().min(self.peers.members.slot()), proposer, root };
            self.peers.open_record(&mut self.cx, id, Origin::Unasked);
        }
        let id = self.transfers.unfinished(root).pop().unwrap_or_else(|| self.open_root(label));
        let Some(record) = self.catalog.get(id) else { return };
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
        let is_coming = self.transfers.is_root_under_way(root, false);
        let has_offer = self.holders.get(root).is_some_and(|lookup| !lookup.offered().is_empty());
        if has_offer && !is_coming && self.catalog.has_room() {
            let record = self.catalog.add_root(&mut self.cx, label).id();
            self.tie_newcomer(record);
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

    pub(super) fn lend(&mut self, block: Arc<Encoded>, askers: &[PeerId]) {
        let label = Label::of_root(block.commitment(), None);
        let id = label.id();
        if let Some(fetched) = self.transfers.unfinished(id.root).pop() {
            return self.on_verdict(fetched, &Verdict::Available(block));
        }
        if self.transfers.verdict(id.root).is_none() && self.catalog.has_room() {
            self.catalog.add_root(&mut self.cx, label);
            self.tie_newcomer(id);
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

//! Where a peer's header goes: to the catalog, and then to the parts that were waiting for it.

use std::collections::BTreeSet;

use super::Swarm;
use crate::blob::Label;
use crate::catalog::{Catalog, Checked, MAX_SPANS, Meaning, Record, Refusal, spans_from_bytes};
use crate::membership::NEAR_ROUNDS;
use crate::signal::{Alias, Signal};
use crate::transfers::Env;
use crate::{BlockId, Dropped, Header, IndexSet, Offence, PeerId, PublicKey};

impl Swarm {
    /// Takes in a header. Its block may go live only if it `may_flow` through the lanes.
    pub(super) fn admit(&mut self, header: Header, may_flow: bool) -> Result<Alias, Refusal> {
        let is_requested = self.recovery.is_requested(header.id().root);
        let judged = self.catalog.admit(&mut self.cx, header, is_requested, &self.peers);
        if let Some(record) = self.catalog.get(header.id()).filter(|_| judged.is_ok() && may_flow) {
            self.transfers.on_header(&mut self.cx, record, &self.catalog, env!(self));
        }
        if header.proposer == self.key() && self.catalog.signed_here(header.slot).is_some() {
            self.on_signed_before(header.slot);
        }
        if judged == Err(Refusal::Early) {
            self.catalog.on_rumour(header.id());
        }
        if judged != Err(Refusal::Forged)
            && self.catalog.get(header.id()).is_none_or(|record| record.header != header)
        {
            self.remember_refused(header, is_requested);
        }
        judged
    }

    /// A validator's header has not been taken. Its signer may lose its disk, and must then hear of it.
    fn remember_refused(&mut self, header: Header, is_requested: bool) {
        let (root, members, catalog) = (header.id().root, &self.peers.members, &mut self.catalog);
        // Any peer can have a root of its own carried, which must not take the places aside.
        let is_kept = catalog.has_stand_in(root) && !catalog.is_carried(root);
        let is_hidden = is_kept && !self.answers.has_aside(&header);
        let is_news = header.proposer != members.key() && !catalog.traces.covers(&header);
        if !(is_hidden || is_news) || !members.is_validator(&header.proposer) {
            return;
        }
        let Some(peer) = catalog.checks.sender() else { return };
        let shown = (header, is_requested || catalog.with_root(root).next().is_some());
        if let Some(checked) = catalog.glances.check(self.cx.now, peer, shown, &self.config.chain) {
            if is_hidden {
                catalog.traces.add_hidden(&mut self.cx, checked, members);
                self.answers.set_aside(checked);
            } else {
                catalog.traces.add(checked, members.slot());
            }
        }
    }

    /// A peer shows where this node has signed. Only spans count whose ends it has really signed.
    pub(super) fn on_spans(&mut self, peer: PeerId, bytes: &[u8]) {
        if !self.sync.awaits_own(peer) {
            return;
        }
        let mut spans = Vec::from_iter(spans_from_bytes(bytes).take(MAX_SPANS));
        spans.retain(|span| span.iter().all(|header| header.proposer == self.key()));
        // An expired record can outlast the note that its slot was signed here.
        let is_signed = |Self { catalog, .. }: &Self, header: &Header| {
            catalog.signed_here(header.slot).is_some()
                || catalog
                    .get(header.id())
                    .is_some_and(|it| it.header == *header && !it.is_stand_in)
        };
        self.one_by_one(peer, spans.concat(), |swarm, header| {
            if !is_signed(swarm, &header) {
                swarm.on_header(peer, header);
            }
        });
        spans.retain(|span| span.iter().all(|header| is_signed(self, header)));
        self.sync.on_spans(peer, spans.iter().map(|span| span.map(|it| it.slot)).collect());
    }

    /// Judges a header of this block or blob at the cost of the peer that sent it.
    pub(super) fn at_cost_of<T>(
        &mut self,
        peer: PeerId,
        (id, signer): (BlockId, PublicKey),
        judge: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let members = &self.peers.members;
        let is_live = members.live_slots().contains(&id.slot);
        let is_expected = members.is_near(id.slot, NEAR_ROUNDS)
            || signer == members.key()
            || (self.recovery.is_requested(id.root)
                && self.catalog.with_root(id.root).all(|record| record.is_stand_in));
        self.catalog.checks.begin(self.cx.now, peer, is_live, is_expected);
        let judged = judge(self);
        self.catalog.checks.end(&mut self.cx);
        judged
    }

    /// A header has come with no alias: in a list of headers, or from a peer that looks for its block.
    pub(super) fn on_header(&mut self, peer: PeerId, header: Header) {
        // Nobody has said that it is being sent. If its time is over, its lanes would bring nothing.
        let is_missed = header.slot < self.peers.members.slot()
            || self.recovery.is_missed(self.cx.now, header.id().root)
            || self.announcements.have_passed(header.slot, &self.feeders());
        let named = (header.id(), header.proposer);
        match self.at_cost_of(peer, named, |swarm| swarm.take_header(header, !is_missed)) {
            Ok(()) => {}
            Err(Refusal::Forged) => self.cx.raise(Signal::Offence(peer, Offence::BadHeader)),
            Err(Refusal::Early) => self.cx.count_drop(Dropped::FutureHeader),
            Err(Refusal::Unwanted(reason)) => {
                self.cx.count_drop(reason);
                self.weigh_oversized(peer, header);
            }
        }
    }

    /// A block over the limit may be from when that was higher. Honest nodes have no header of any other,
    /// so a client gets it once over a third of the stake has sent one, or has signed a stand-in for it.
    fn weigh_oversized(&mut self, peer: PeerId, header: Header) {
        let root = header.id().root;
        if header.commitment.layout().block_bytes() > self.config.max_block_bytes
            && self.catalog.with_root(root).next().is_none()
            && let Some(witnesses) = self.recovery.witnesses(root)
        {
            let epoch = self.peers.members.current_epoch();
            witnesses.insert(peer.0);
            if let Some(signer) = epoch.find(&header.proposer)
                && !witnesses.contains(signer.0)
                && header.is_stand_in(&self.config.chain)
            {
                witnesses.insert(signer.0);
            }
            let stake = witnesses.iter().map(|peer| u128::from(epoch.stake(PeerId(peer))));
            if 3 * stake.sum::<u128>() > epoch.total_stake() {
                self.stand_in_for(header);
            }
        }
    }

    /// Admits a header, or else a stand-in for it if a client waits for its root.
    pub(super) fn take_header(&mut self, header: Header, may_flow: bool) -> Result<(), Refusal> {
        let Err(refusal) = self.admit(header, may_flow) else { return Ok(()) };
        let root = header.id().root;
        // A follower has no vote, and no stake to weigh, so its own client gets a block of any size.
        let takes_any = self.is_follower()
            && self.recovery.has_client(root)
            && self.catalog.with_root(root).next().is_none();
        if refusal == Refusal::Forged
            || !self.recovery.is_requested(root)
            || !(takes_any || self.catalog.needs_stand_in(&header))
        {
            return Err(refusal);
        }
        self.stand_in_for(header);
        Ok(())
    }

    /// Takes only the commitment of a header whose root is wanted, and gives the stand-in.
    pub(super) fn stand_in_for(&mut self, header: Header) -> BlockId {
        let members = &self.peers.members;
        // This happens once for a root. Its signer may be of a set that this node has yet to be given.
        let checked = Checked::header(header, &self.config.chain);
        if let Some(checked) = checked {
            self.catalog.traces.add_hidden(&mut self.cx, checked, members);
            self.answers.set_aside(checked);
        }
        let own = Catalog::sign_stand_in(header.commitment, &self.config, members);
        self.catalog.add_fetched(self.cx.now, own, members);
        if !self.recovery.has_client(own.id().root) {
            self.catalog.on_fetched_for_follower(own.id());
        }
        if checked.is_some() {
            self.catalog.on_shown(own.id(), header.slot);
        }
        self.answers.save(&mut self.cx, &self.catalog, members);
        self.cx.raise(Signal::Admitted(own.id()));
        own.id()
    }

    /// Has the catalog drop headers and take aliases back. Whatever moves, or is awaited, keeps its own.
    pub(super) fn make_room(&mut self) {
        let now = self.cx.now;
        let moving = self.transfers.aliases().chain(self.serving.aliases());
        let moving: IndexSet = moving.map(u32::from).collect();
        let newest = |root| Some(self.catalog.with_root(root).next()?.header.id());
        let awaited: BTreeSet<_> = self.recovery.requested().filter_map(newest).collect();
        let is_in_use = |record: &Record| {
            moving.contains(record.alias.into())
                || awaited.contains(&record.header.id())
                || self.egress.caps(now, record.alias)
        };
        let is_stored = |id| self.custody.knows(id);
        let freed = self.catalog.make_room(&mut self.cx, &self.peers.members, is_in_use, is_stored);
        let aliases = freed.keys().map(|&alias| u32::from(alias)).collect();
        self.peers.links.on_aliases_taken(&aliases);
        self.announcements.lay_by(&freed);
        self.egress.prune(&aliases);
    }

    /// The blocks and blobs with these aliases are gone, though a peer may keep them a little longer.
    pub(super) fn forget_aliases(&mut self, aliases: &IndexSet) {
        if self.catalog.reuses_aliases_soon() {
            self.peers.links.on_aliases_taken(aliases);
        }
        self.announcements.prune(aliases);
        self.egress.prune(aliases);
    }

    /// A piece has come under an alias that a peer announced before this node took its own back.
    pub(super) fn recall_alias(&mut self, peer: PeerId, theirs: Alias) {
        self.announcements.recall(peer, theirs, |id| Some(self.catalog.give_alias(id)?.alias));
    }

    /// Or under one that it announced before this fetch of its root began. Those that have waited for that go on.
    pub(super) fn recall_root(&mut self, peer: PeerId, theirs: Alias) {
        if self.announcements.recall_root(peer, theirs, |root| self.transfers.asker_of(root)) {
            let meaning = self.announcements.meaning(peer, theirs);
            self.transfers.on_meaning(&mut self.cx, peer, theirs, meaning, env!(self));
        }
    }

    /// The peers that send this node each block unasked: its providers, or with one lane its links.
    fn feeders(&self) -> Vec<PeerId> {
        let epoch = self.peers.members.current_epoch();
        let providers =
            (0..epoch.lanes().count()).filter_map(|l| self.overlays.of(epoch).provider(l));
        match epoch.lanes().count() {
            1 => self.peers.links.live().collect(),
            _ => providers.collect(),
        }
    }

    /// A peer is about to send pieces of this block or blob, under the alias `theirs`.
    pub(super) fn on_announce(&mut self, peer: PeerId, theirs: Alias, label: Label) {
        let (id, is_new) =
            (label.id(), self.announcements.held_since(peer, theirs, &label).is_none());
        let own = match &label {
            Label::Blob(header) => {
                self.at_cost_of(peer, (id, header.proposer()), |it| it.admit_blob(header))
            }
            Label::Block(header) => {
                self.at_cost_of(peer, (id, header.proposer), |it| it.admit(**header, true))
            }
        };
        // The block was taken to have passed, perhaps on a liar's word, and yet it comes unasked.
        if own.is_ok()
            && self.transfers.is_fetched_without(id, peer)
            && id.slot >= self.peers.members.slot()
            && !self.sync.is_behind(&self.peers)
            && !self.announcements.have_passed(id.slot, &self.feeders())
            && let Some(record) = self.catalog.get(id)
            && record.header.proposer != self.peers.members.key()
        {
            self.transfers.on_flowing(&mut self.cx, record, &self.catalog, env!(self));
        }
        // Chunks that are sought by name are taken under any header that has their root.
        let is_taken = |refusal| refusal != Refusal::Forged && label.block().is_some();
        // A stray's early header is tried again after its fetch. To refuse it then would cost as much as that did.
        let fetched = || match self.announcements.meaning(peer, theirs) {
            Meaning::Block(ours) if !is_new => {
                self.catalog.get(self.catalog.id_of(ours)?)?.is_stray().then_some(ours)
            }
            _ => None,
        };
        let asker = || self.transfers.asker_of(id.root).or_else(fetched);
        let judged = own.or_else(|refusal| asker().filter(|_| is_taken(refusal)).ok_or(refusal));
        // Such a header may yet be its slot's own, which must not be lost for that.
        let is_pending = own == Err(Refusal::Early) && id.slot >= self.peers.members.slot();
        let pending = (is_pending && judged.is_ok())
            .then(|| (label.clone(), self.announcements.held_since(peer, theirs, &label)));
        if !label.is_items() {
            self.sync.on_announce(self.cx.now, peer, id.slot, &self.peers.members);
        }
        let is_taken_block = judged.is_ok() && label.block().is_some();
        let cx = &mut self.cx;
        let was = self.announcements.meaning(peer, theirs);
        if is_new {
            // The alias may have been another block's, and this peer would be blamed for its pieces.
            self.transfers.drop_deferred(cx, |from, alias| (from, alias) == (peer, theirs));
        }
        self.announcements.on_judged(
            cx,
            peer,
            (theirs, label),
            judged,
            self.sync.is_behind(&self.peers),
        );
        // The record that takes its pieces may expire, or be a loan's, while the peer still has the block in memory.
        if is_taken_block {
            self.announcements.note_root(peer, theirs, id.root);
        }
        if let Some((label, since)) = pending {
            self.announcements.hold(cx, peer, (theirs, label), since.unwrap_or(cx.now));
        }
        let meaning = self.announcements.meaning(peer, theirs);
        if let Some(alias) = self.transfers.live_alias(id).filter(|_| meaning != was) {
            self.egress.credit(cx.now, peer, alias, 0);
        }
        if was == Meaning::Refused && judged.is_ok() {
            cx.raise(Signal::Forgive(peer));
            self.transfers.on_refusal_ends(cx, peer, id);
        }
        if meaning == Meaning::Refused && self.announcements.is_deferred(peer, theirs) {
            self.transfers.defer_waiting(cx, peer, theirs);
        } else {
            self.transfers.on_meaning(cx, peer, theirs, meaning, env!(self));
        }
        self.wake();
    }

    /// Tries again the announcements that came too early to be judged.
    pub(super) fn retry_announcements(&mut self) {
        for (peer, theirs, label) in self.announcements.held().collect::<Vec<_>>() {
            self.one_by_one(peer, [label], |swarm, label| swarm.on_announce(peer, theirs, label));
        }
        let is_void = |peer, theirs| !self.announcements.is_deferred(peer, theirs);
        self.transfers.drop_deferred(&mut self.cx, is_void);
    }
}

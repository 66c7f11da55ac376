//! Where a peer's header goes: to the catalog, and then to the parts that were waiting for it.

use swell_codec::Root;

use super::Live;
use crate::catalog::{Meaning, Refusal};
use crate::label::Label;
use crate::membership::NEAR_ROUNDS;
use crate::signal::{Alias, Signal};
use crate::{BlockId, Dropped, Header, Offence, PeerId};

impl Live {
    /// Takes in a header. Its block may go live only if it `may_flow` through the lanes.
    pub(super) fn admit(&mut self, header: Header, may_flow: bool) -> Result<Alias, Refusal> {
        let judged = self.catalog.admit(&mut self.cx, header, &self.peers);
        let may_flow = may_flow && judged.is_ok() && !self.is_follower();
        if let Some(record) = self.catalog.get(header.id()).filter(|_| may_flow) {
            self.transfers.on_header(&mut self.cx, record, env!(self));
        }
        judged
    }

    /// Judges a header of this block or blob at the cost of the peer that sent it.
    pub(super) fn at_cost_of<T>(
        &mut self,
        peer: PeerId,
        id: BlockId,
        judge: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let is_expected = self.peers.members.is_near(id.slot, NEAR_ROUNDS);
        self.catalog.checks.begin(self.cx.now, peer, is_expected);
        let judged = judge(self);
        self.catalog.checks.end(&mut self.cx);
        judged
    }

    /// True if the lanes would bring nothing of a block that nobody has announced, since its time is over.
    pub(super) fn has_passed(&self, header: &Header) -> bool {
        header.slot < self.peers.members.slot()
            || self.fetches.is_missed(self.cx.now, header.id().root)
            || self.announcements.have_passed(header.slot, &self.feeders())
    }

    /// A header has come with no alias: as evidence, with a request for receipts, or from a peer that looks for its block.
    pub(super) fn on_header(&mut self, peer: PeerId, header: Header) {
        let may_flow = !self.has_passed(&header);
        match self.at_cost_of(peer, header.id(), |live| live.admit(header, may_flow)) {
            Ok(_) => {}
            Err(Refusal::Forged) => self.cx.raise(Signal::Offence(peer, Offence::BadHeader)),
            Err(Refusal::Early) => self.cx.count_drop(Dropped::FutureHeader),
            Err(Refusal::Unwanted(reason)) => self.cx.count_drop(reason),
        }
    }

    /// A peer is about to send pieces of this root, under the alias `theirs`.
    pub(super) fn on_announce_root(&mut self, peer: PeerId, theirs: Alias, root: Root) {
        self.transfers.drop_deferred(&mut self.cx, |from, alias| (from, alias) == (peer, theirs));
        self.announcements.on_root(peer, theirs, root);
        self.announcements.recall_root(peer, theirs, |root| self.transfers.asker_of(root));
        let meaning = self.announcements.meaning(peer, theirs);
        self.transfers.on_meaning(&mut self.cx, peer, theirs, meaning, env!(self));
    }

    /// A piece has come under an alias that the peer announced before this fetch of its root began.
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
            Label::Root(_) => return self.on_announce_root(peer, theirs, id.root),
            Label::Blob(header) => self.at_cost_of(peer, id, |it| it.admit_blob(header)),
            Label::Block(header) => self.at_cost_of(peer, id, |it| it.admit(**header, true)),
        };
        // The block was taken to have passed, perhaps on a liar's word, and yet it comes unasked.
        if own.is_ok()
            && self.transfers.is_fetched_without(id, peer)
            && id.slot >= self.peers.members.slot()
            && !self.standing.is_behind
            && !self.announcements.have_passed(id.slot, &self.feeders())
            && let Some(record) = self.catalog.get(id)
            && record.label.proposer() != Some(self.peers.members.key())
        {
            self.transfers.on_flowing(&mut self.cx, record, env!(self));
        }
        // Chunks that are sought by name are taken under any header that has their root.
        let is_taken = |refusal| refusal != Refusal::Forged && label.is_block();
        // An early header of a fetched root is tried again after its fetch. To refuse it then would cost as much as that did.
        let fetched = || match self.announcements.meaning(peer, theirs) {
            Meaning::Block(ours) if !is_new => {
                (self.catalog.id_of(ours)? == BlockId::of_root(id.root)).then_some(ours)
            }
            _ => None,
        };
        let asker = || self.transfers.asker_of(id.root).or_else(fetched);
        let judged = own.or_else(|refusal| asker().filter(|_| is_taken(refusal)).ok_or(refusal));
        // Such a header may yet be its slot's own, which must not be lost for that.
        let is_pending = own == Err(Refusal::Early) && id.slot >= self.peers.members.slot();
        let pending = (is_pending && judged.is_ok())
            .then(|| (label.clone(), self.announcements.held_since(peer, theirs, &label)));
        let is_taken_block = judged.is_ok() && label.is_block();
        let cx = &mut self.cx;
        let was = self.announcements.meaning(peer, theirs);
        if is_new {
            // The alias may have been another block's, and this peer would be blamed for its pieces.
            self.transfers.drop_deferred(cx, |from, alias| (from, alias) == (peer, theirs));
        }
        self.announcements.on_judged(cx, peer, (theirs, label), judged, self.standing.is_behind);
        // The record that takes its pieces may go while the peer still has the block in memory.
        if is_taken_block {
            self.announcements.note_root(peer, theirs, id.root);
        }
        if let Some((label, since)) = pending {
            self.announcements.hold(cx, peer, (theirs, label), since.unwrap_or(cx.now));
        }
        let meaning = self.announcements.meaning(peer, theirs);
        if let Some(alias) = self.transfers.live_alias(id).filter(|_| meaning != was) {
            self.egress.prepay(cx.now, peer, alias, 0);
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
            self.one_by_one(peer, [label], |live, label| live.on_announce(peer, theirs, label));
        }
        let is_void = |peer, theirs| !self.announcements.is_deferred(peer, theirs);
        self.transfers.drop_deferred(&mut self.cx, is_void);
    }
}

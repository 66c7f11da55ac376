//! Where an [errand](crate::recovery::Errands) goes once a link has its root.
//!
//! A block of which the catalog has a header is fetched and kept as any other: it has its room, and comes once.
//! Any other may be a liar's invention, so it is *carried*: fetched as a loan, which has no verdict and never
//! reaches the disk. Only the links that have answered are asked for it, and it makes way for this node's own needs.

use swell_codec::{Root, Verdict};

use super::Swarm;
use crate::catalog::Catalog;
use crate::recovery::{Errand, Errands, Reach, Watchers, carrying, has_an_honest};
use crate::signal::Signal;
use crate::transfers::Env;
use crate::wire::Message;
use crate::{BlockId, FollowerId, Header, IndexSet, PeerId};

impl Swarm {
    pub(super) fn on_carry(&mut self, peer: PeerId, bytes: &[u8]) {
        match Reach::read(bytes) {
            Some((root, reach)) if self.lacks(root) => {
                self.errands.add(&mut self.cx, peer, root, reach)
            }
            Some((root, _)) => self.show(peer, root),
            None => {}
        }
    }

    /// A peer has listed a header, which may be the answer to an errand's question.
    pub(super) fn on_errands_lead(&mut self, peer: PeerId, header: Header) {
        let root = header.id().root;
        let is_oversized = header.commitment.layout().block_bytes() > self.config.max_block_bytes;
        if !self.errands.has(root) || !self.errands.on_lead(peer, header, is_oversized) {
            return;
        }
        if !self.recovery.is_requested(root) && self.may_carry(&header) {
            let own = Catalog::sign_stand_in(header.commitment, &self.config, &self.peers.members);
            self.catalog.add_carried(self.cx.now, own);
        }
        self.ask_lead(peer, root);
    }

    /// Whether to take a root that has no record here. This node will show it to others and to its own clients, so one
    /// that is over the limit needs an honest lead, which had it when the limit was higher.
    fn may_carry(&self, header: &Header) -> bool {
        let (root, members) = (header.id().root, &self.peers.members);
        self.catalog.needs_stand_in(header)
            || (self.catalog.with_root(root).next().is_none()
                && has_an_honest(&self.errands.leads(root), header.slot, members))
    }

    /// Keeps up a lead's claim.
    fn ask_lead(&mut self, peer: PeerId, root: Root) {
        let Some(record) = self.catalog.with_root(root).next() else { return };
        self.holders.ask_lead(&mut self.cx, peer, &record.header, &mut self.peers);
    }

    pub(super) fn tend_errands(&mut self) {
        let mut errands = std::mem::replace(&mut self.errands, Errands::new());
        errands.retain(self.cx.now, |asker, errand, busy| self.pursue_errand(asker, errand, busy));
        errands.ask(&mut self.cx, env!(self));
        self.errands = errands;
        self.end_loans();
    }

    /// Starts the fetch once a holder that is not `busy` offers something, and says whether the errand goes on.
    fn pursue_errand(&mut self, asker: PeerId, errand: &mut Errand, busy: &IndexSet) -> bool {
        let (root, is_validator) = (errand.root, FollowerId::of(asker).is_none());
        let is_there = match FollowerId::of(asker) {
            Some(id) => self.serving.ids().any(|it| it == id),
            None => self.peers.links.get(asker).is_some(),
        };
        if !is_there {
            return false;
        } else if !self.lacks(root) {
            self.show(asker, root);
            return false;
        }
        if self.recovery.is_requested(root) {
            errand.ask_no_more();
        } else {
            // The block may be a lead's own, whose cap counts all carriers as one asker.
            errand.leads.iter().for_each(|peer| self.cx.send(PeerId(peer), carrying(root)));
        }
        let Some(id) = self.catalog.with_root(root).next().map(|it| it.header.id()) else {
            return !errand.is_under_way();
        };
        if is_validator {
            self.pass_on_witnesses(asker, std::mem::take(&mut errand.witnesses));
        }
        let is_coming = |swarm: &Self| swarm.transfers.is_under_way(id, true);
        errand.leads.iter().for_each(|peer| self.ask_lead(PeerId(peer), root));
        let claims = self.holders.get(root).into_iter().flat_map(|it| it.claims());
        claims
            .filter(|it| !it.1.is_empty())
            .for_each(|(peer, _)| _ = errand.holders.insert(peer.0));
        let must_wait = !errand.holders.is_empty() && errand.holders.is_subset(busy);
        let may_begin = !must_wait && !errand.leads.is_empty();
        if errand.is_under_way() {
            if !is_coming(self) {
                return false;
            }
        } else if is_coming(self) || (may_begin && self.fetch_for(asker, id)) {
            errand.began_at = Some(self.cx.now);
            self.route();
            self.show(asker, root);
        }
        if (errand.is_under_way() || must_wait) && is_validator {
            self.cx.raise(Signal::Keep(asker, self.peers.links.linger()));
            self.cx.send(asker, carrying(root));
        }
        true
    }

    /// An asker's own links may be too few to show it that the limit was once higher.
    fn pass_on_witnesses(&mut self, asker: PeerId, mut headers: Vec<Header>) {
        headers.retain(|header| header.is_stand_in(&self.config.chain));
        for batch in headers.chunks(Message::MAX_BATCH) {
            self.cx.send(asker, Message::Headers(batch.to_vec()));
        }
    }

    /// Says whether the fetch has begun.
    fn fetch_for(&mut self, asker: PeerId, id: BlockId) -> bool {
        if !self.catalog.is_lent(id) {
            let Some(record) = self.catalog.get(id) else { return false };
            return self.recovery.fetch_for_peer(&mut self.cx, record, &self.transfers, env!(self));
        }
        self.catalog.give_alias(id);
        self.wake();
        let record = self.catalog.get(id).expect("it is on loan");
        self.transfers.carry(&mut self.cx, record, asker, env!(self))
    }

    /// Sends an asker the root's header, so that it asks for the block.
    fn show(&mut self, asker: PeerId, root: Root) {
        match FollowerId::of(asker) {
            Some(id) => self.announce_root_to(id, root),
            None => Watchers::on_find(&mut self.cx, asker, root, &self.catalog, &self.custody),
        }
    }

    /// A block that is being carried has been rebuilt, so all of it can be served.
    pub(super) fn on_carried(&mut self, id: BlockId, verdict: &Verdict) {
        if self.transfers.is_lent(id) {
            self.transfers.on_verdict(&mut self.cx, id, verdict, env!(self));
            self.wake();
        }
    }

    /// This node needs the root itself. What it has been carrying goes, unless that is the whole block.
    pub(super) fn stop_carrying(&mut self, root: Root) {
        let carried = self.catalog.loan_of(root).filter(|&id| self.transfers.loan(id).is_none());
        if let Some(id) = carried {
            self.transfers.make_way(&mut self.cx, id, env!(self));
            let aliases = self.catalog.end_loans(|other| other == id);
            self.forget_loans(&aliases);
        }
    }
}

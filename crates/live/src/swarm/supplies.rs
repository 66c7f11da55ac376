//! Where the chain's own store meets the swarm: the blocks that peers want of it.
//!
//! The disk's room for them returns only as they expire, and any peer can have its part filled. So a block
//! that finds no room there is *lent*: served from memory, under a stand-in that goes when it does.
//! And half of that room is kept for the blocks that the chain hands over unasked.

use std::sync::Arc;
use std::time::Duration;

use swell_codec::{Encoded, Root, Verdict};

use super::Swarm;
use crate::catalog::Catalog;
use crate::transfers::Env;
use crate::{BlockId, Event, FollowerId, IndexSet};

/// The link to a peer that waits for its turn with the chain is kept for this long, in which the chain can answer.
const ASKER_LINGER: Duration = Duration::from_secs(2);

impl Swarm {
    /// Whether a peer that looks for this root gains by the chain's copy. A header says nothing of
    /// that, since any proposer can sign any root and send none of it.
    pub(super) fn may_be_supplied(&self, root: Root) -> bool {
        self.lacks(root) && !self.catalog.is_condemned(root)
    }

    /// Whether the disk has room for this block. Peers may take half of it, and followers a quarter.
    pub(super) fn has_room_for_supplied(&self, root: Root) -> bool {
        let askers = self.wanted.askers(root);
        if !self.wanted.is_unanswered(root) {
            self.catalog.has_room_for_unasked(&self.peers.members)
        } else if !askers.is_empty() && askers.iter().all(|&peer| FollowerId::of(peer).is_some()) {
            self.catalog.has_room_for_followers(&self.peers.members)
        } else {
            self.catalog.has_room_for_peers(&self.peers.members)
        }
    }

    pub(super) fn on_lent(&mut self, block: Arc<Encoded>) {
        self.end_loans();
        let (commitment, root) = (block.commitment(), block.commitment().root());
        self.stop_carrying(root);
        self.wanted.on_handed_over(root);
        let (askers, is_requested) = (self.wanted.askers(root), self.recovery.is_requested(root));
        if !self.may_be_supplied(root) || (askers.is_empty() && !is_requested) {
            return;
        }
        let members = &self.peers.members;
        let known = self.catalog.with_root(root).next().map(|record| record.header);
        let header =
            known.unwrap_or_else(|| Catalog::sign_stand_in(commitment, &self.config, members));
        if known.is_none() && !self.catalog.add_loan(self.cx.now, header) {
            return;
        }
        if self.catalog.give_alias(header.id()).is_none() {
            return self.end_loans();
        }
        self.catalog.give_room(header.id());
        // A follower's searches have a room of their own, and half of the other must stay the chain's.
        let is_sought = self.is_follower() && is_requested && !self.recovery.has_client(root);
        if is_sought && known.is_none() && !self.catalog.has_room_for_peers(members) {
            self.catalog.on_fetched_for_follower(header.id());
        }
        let record = self.catalog.get(header.id()).expect("it has just been given an alias");
        // A block that has a header, or that a client waits for, is kept as if it had been fetched.
        if known.is_some() || is_requested {
            self.transfers.make_room(&mut self.cx, record, env!(self));
            self.on_verdict(header.id(), &Verdict::Available(block));
        } else {
            self.transfers.lend(&mut self.cx, record, block, &askers, env!(self));
        }
        if !self.lacks(root) {
            self.wanted.on_supplied(&mut self.cx, header);
        }
        self.end_loans();
    }

    /// This node needs the block itself, so if it is on loan it gets its verdict and is saved.
    pub(super) fn keep_loan(&mut self, id: BlockId) {
        self.catalog.keep(id);
        if let Some(block) = self.transfers.loan(id) {
            self.on_verdict(id, &Verdict::Available(block.clone()));
        }
        self.transfers.keep(self.cx.now, id);
    }

    /// Forgets the loans that have left memory, unless an errand has yet to fetch them.
    pub(super) fn end_loans(&mut self) {
        let is_over = |id: BlockId| !self.transfers.is_lent(id) && !self.errands.has(id.root);
        let aliases = self.catalog.end_loans(is_over);
        self.forget_loans(&aliases);
    }

    pub(super) fn forget_loans(&mut self, aliases: &IndexSet) {
        if !aliases.is_empty() {
            aliases.iter().for_each(|alias| self.transfers.forget(alias as _));
            self.forget_aliases(aliases);
        }
    }

    pub(super) fn tend_wanted(&mut self) {
        for (peer, root) in self.wanted.take_due(self.cx.now) {
            if self.may_be_supplied(root) {
                self.wanted.on_reported(peer, root);
                self.cx.report(Event::Wanted(root));
            }
        }
        // A stranger would hang up before its turn, and lose its place.
        let is_unknown = |root| self.catalog.with_root(root).next().is_none();
        for peer in self.wanted.newcomers(is_unknown).filter(|&peer| FollowerId::of(peer).is_none())
        {
            self.peers.links.keep(self.cx.now, peer, ASKER_LINGER);
        }
    }
}

//! Where this node's own blocks go, and what keeps their upload within the proposer's cap.
//!
//! The cap covers a root under every slot and alias, and it outlasts a restart: an earlier process may have
//! spent all that it allows. [`egress`](crate::egress) does the counting.

use std::sync::Arc;
use std::time::Duration;

use swell_codec::{Encoded, Root, Verdict};

use super::Live;
use crate::egress::WINDOW;
use crate::seam::Report;
use crate::signal::Alias;
use crate::wire::Hop;
use crate::{BlockId, Checked, Header, PeerId, Slot, Timing};

/// If so many peers have answered and no block is known, the chain is new. One or two of them may lie.
const NEW_CHAIN_ANSWERS: usize = 3;
/// A header that reaches anybody reaches everybody within this long.
const HEADER_TIME: Duration = Duration::from_secs(1);

/// How many peers have told this process what its key has signed.
#[derive(Clone, Copy, Default)]
pub(super) struct Witnesses {
    pub answers: usize,
    pub is_complete: bool,
}

impl Live {
    pub(super) fn on_publishing(&mut self, slot: Slot, block_bytes: u64) {
        let needs_links = !self.witnesses.is_complete || self.is_short_of_links();
        self.egress.on_publishing(self.cx.now, slot, block_bytes, needs_links);
        self.overlays.on_publishing(&mut self.cx, &self.peers.links);
    }

    /// A shared guard lets a new process sign before it has dialled its lanes. With under two links for each lane, its
    /// block gets too few seeds and collectors.
    fn is_short_of_links(&self) -> bool {
        let lanes = self.peers.members.current_epoch().lanes().count();
        self.config.guard_mode.id().is_some() && self.peers.links.live().count() < 2 * lanes
    }

    pub(super) fn on_publish(&mut self, slot: Slot, block: Arc<Encoded>) {
        if !self.peers.members.is_my_slot(slot) || slot < self.peers.members.oldest_with_epoch() {
            return;
        }
        let signed = Checked::sign(&self.config, slot, block.commitment());
        let (header, id) = (*signed, signed.id());
        let is_late = !self.peers.members.is_time_for(slot);
        // The lanes have moved on, so peers that lack it will fetch it. Only receipts are still sought.
        if is_late && !self.lacks(id.root) {
            self.cx.report(Report::Header(Box::new(signed)));
            self.report_verdict(&Verdict::Available(block), Timing::default());
            return self.dispersal.on_publish(&mut self.cx, header, &self.peers);
        }
        let is_known = self.catalog.get(id).is_some_and(|it| it.label.header() == Some(&header))
            || (is_late && self.egress.draws.is_own(id.root));
        let (needs_links, cx) = (self.is_short_of_links(), &mut self.cx);
        let block_bytes = header.commitment.layout().block_bytes();
        self.catalog.add_own(cx, signed, &self.peers);
        let record = self.catalog.get(id).expect("it has just been added");
        let hint = self.hint.take().filter(|hint| (hint.slot, hint.root) == (slot, id.root));
        let unused_bytes = hint.as_ref().map_or(0, |hint| hint.unused_bytes);
        // Items that never left are either in the block or unused, and have paid for others.
        let taken_bytes = self.ahead.taken_bytes(slot) + self.streams.on_publish(slot);
        let capped_bytes = (block_bytes + unused_bytes).max(taken_bytes);
        self.egress.on_publish(cx.now, slot, record.alias, capped_bytes, needs_links);
        let items = self.egress.take_over_items(cx.now, slot, record.alias, block_bytes);
        if !is_known {
            let left_bytes = self.egress.left_bytes(record.alias).unwrap_or(0);
            self.egress.draws.on_publish(cx.now, id.root, block_bytes, left_bytes);
        }
        self.transfers.publish(cx, record, block.clone(), env!(self));
        self.transfers.after_items(id, items);
        self.dispersal.on_publish(cx, header, &self.peers);
        self.tie_twins(id.root);
        self.seed_recipe(signed, hint.and_then(|hint| hint.recipe), items);
        self.on_verdict(id, &Verdict::Available(block));
    }

    /// Keeps a recent block of an earlier process under the cap. A header from the disk has an `age`. For this node's
    /// last blocks, only that age shows that the cap has ended, since the clock may be wrong.
    pub(super) fn on_own_header(&mut self, header: Checked<Header>, age: Option<Duration>) {
        let (now, members) = (self.cx.now, &self.peers.members);
        self.egress.draws.on_own_header(header.id().root, header.commitment.layout().block_bytes());
        let last = self.config.last_used().map_or(0, |it| members.first_slot_before(it, WINDOW));
        let age = age.filter(|&age| age < WINDOW && header.slot >= last);
        let is_recent = age.is_some() || header.slot >= members.first_slot_within(WINDOW);
        if is_recent && self.egress.has_just_started(now) && self.catalog.has_room() {
            let record = self.catalog.restore(&mut self.cx, header, members);
            self.egress.on_header(now, record, members);
            if let Some(age) = age {
                self.egress.on_aged(now, record.alias, age);
                self.review_restart();
            }
            self.tie_newcomer(header.id());
        }
    }

    /// Decides whether the cap of an earlier process may still be in force. The signing record knows of a block that
    /// no disk or peer may have kept. Only later blocks show that it is old, whatever the clock says.
    pub(super) fn review_restart(&mut self) {
        if !self.egress.has_just_started(self.cx.now) {
            return self.egress.set_may_have_published(self.cx.now, false);
        }
        let (now, members, signed) = (self.cx.now, &self.peers.members, self.config.last_used());
        let latest = self.catalog.latest_slot();
        let is_chain_new = latest.is_none() && self.witnesses.answers >= NEW_CHAIN_ANSWERS;
        let is_settled =
            (self.witnesses.is_complete || is_chain_new) && self.egress.uptime(now) >= HEADER_TIME;
        // A chain that tells the slots may not yet have told the true one.
        let could_have = || !self.config.slots_follow_clock || members.could_have_published(WINDOW);
        let may_have = signed.is_some_and(|slot| slot >= members.first_slot_within(WINDOW))
            || (!is_settled && !self.is_follower() && could_have());
        let old = latest.map_or(0, |slot| members.first_slot_before(slot, WINDOW));
        let doubts_clock = self.config.slots_follow_clock && signed >= Some(old);
        let is_young = doubts_clock && self.egress.has_young_block(now);
        self.egress.set_may_have_published(now, may_have || is_young);
        // A disk that was rolled back or lost has forgotten a block that no peer may have seen.
        let is_new = !self.config.has_run && latest.is_none();
        let doubts_disk = !is_new && members.could_have_published(WINDOW);
        self.egress.hold_trains(doubts_clock || doubts_disk);
    }

    /// Has every block of a root draw on the newest of their credits.
    pub(super) fn tie_twins(&mut self, root: Root) {
        let twins = Vec::from_iter(self.catalog.with_root(root).map(|record| record.alias));
        self.egress.tie_all(self.cx.now, root, &twins);
    }

    /// A block has a new record. Its twins need be looked at only if it has brought a credit of its own.
    pub(super) fn tie_newcomer(&mut self, id: BlockId) {
        match self.catalog.get(id).map(|record| record.alias) {
            None => {}
            Some(alias) if self.egress.caps(self.cx.now, alias) => self.tie_twins(id.root),
            Some(alias) => self.egress.tie(id.root, alias),
        }
    }

    /// Whether a validator must look elsewhere for one of this node's own blocks. Nobody needs a blob, so
    /// none is served beyond its block's cap, or once others have confirmed it.
    pub(super) fn refuses(&mut self, id: BlockId, peer: PeerId) -> bool {
        if let Some(blob) = self.catalog.blob(id) {
            let is_own_part =
                id.proposer == self.peers.members.key() && blob.header.content().block().is_none();
            return self.egress.has_capped(self.cx.now, blob.alias)
                || (is_own_part && self.ahead.is_confirmed(id) && self.catalog.awaits_block(id));
        }
        let is_capped = self.egress.is_capped();
        self.egress.draws.refuses(&mut self.cx, (id.root, peer), is_capped, &self.peers)
    }

    /// A piece has gone to a peer or a follower, and counts against its root if that is this node's own.
    pub(super) fn count_draw(&mut self, block: Alias, to: (PeerId, Hop), bytes: usize) {
        if let Some(id) = self.catalog.id_of(block) {
            let left = self.egress.left_bytes(block);
            self.egress.draws.on_piece(self.cx.now, id.root, to, bytes, left);
        }
    }
}

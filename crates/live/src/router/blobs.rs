//! Where blobs go: this node's own to the network, and peers' to the driver.

use std::sync::Arc;

use swell_codec::{Encoded, Root, Verdict};

use super::Live;
use crate::catalog::{Refusal, Stage};
use crate::label::Label;
use crate::signal::Alias;
use crate::transfers::{PLAIN_COST, travels_whole};
use crate::wire::Message;
use crate::{
    BlobHeader, BlockId, Checked, Content, Dropped, Header, Membership, Output, PeerId, Recipe,
    Slot, Time, seconds,
};

/// Holes are spread unevenly over a draft's columns, so they need this many times their length in parity.
const PARITY_PER_HOLE: f64 = 1.25;

/// What the driver has said of the block that it is about to publish.
pub(super) struct Hint {
    pub slot: Slot,
    pub root: Root,
    pub recipe: Option<Recipe>,
    pub unused_bytes: u64,
}

/// This node's own blobs.
impl Live {
    pub(super) fn on_waiting(&mut self, slot: Slot, item_bytes: u64) {
        if item_bytes == 0 {
            self.egress.expect_items(self.cx.now, slot);
        } else if self.may_send_ahead(slot, item_bytes).is_ok() {
            self.ahead.hold(slot, item_bytes);
        }
    }

    /// Lets waiting items go for the slots that may be signed. Call it after each tick and each
    /// [`Input::Waiting`](crate::Input::Waiting) or [`Input::Written`](crate::Input::Written).
    ///
    /// Items begin their cap only once their slot may be signed, or it could keep the node from the
    /// links that it needs for that.
    pub fn release_items(&mut self, now: Time, may_sign: impl Fn(&Membership, Slot) -> bool) {
        self.cx.now = now;
        let slots = self.ahead.slots().chain(self.ahead.held()).chain(self.streams.slots());
        self.signable = slots.filter(|&slot| may_sign(&self.peers.members, slot)).collect();
        let is_free =
            |&slot: &Slot| self.may_send_ahead(slot, 0).is_ok() && self.signable.contains(&slot);
        for slot in Vec::from_iter(self.ahead.held().filter(is_free)) {
            let item_bytes = self.ahead.release(slot);
            let members = &self.peers.members;
            let ends_at = members.end_of(slot);
            let begins_at = ends_at.before(members.slot_duration());
            self.ahead.on_taken(self.cx.now, slot, item_bytes, begins_at);
            self.egress.on_items(self.cx.now, slot, item_bytes, ends_at);
            self.ask_for_blobs();
            self.wake();
        }
        self.ask_for_slices();
    }

    pub(super) fn has_room_for_blob(&self, slot: Slot) -> bool {
        self.catalog.has_room_for_blob(slot, self.peers.members.key(), &self.peers.members)
    }

    /// A slot has room for the blob that it can afford, unless another slot's block would suffer.
    pub(super) fn ask_for_blobs(&mut self) {
        let now = self.cx.now;
        self.ahead.tick(&mut self.cx, |slot| {
            let may_go = self.peers.members.is_my_slot(slot)
                && self.signable.contains(&slot)
                && !self.transfers.is_other_block_arriving(now, slot);
            let room = self.egress.room_for_items(slot).min(self.catalog.room_for_items(slot));
            may_go.then_some(room)
        });
    }

    pub(super) fn on_ahead(&mut self, slot: Slot, blob: Arc<Encoded>, item_bytes: u64) {
        let bytes = blob.commitment().layout().block_bytes();
        if self.may_send_ahead(slot, 0).is_err()
            || !self.signable.contains(&slot)
            || bytes >= self.catalog.room_for_items(slot)
            || !self.has_room_for_blob(slot)
            || !self.egress.begin_items(slot, bytes)
        {
            return self.cx.count_drop(Dropped::ExtraBlob);
        }
        self.wake();
        if let Some(id) = self.seed_blob(slot, blob, None) {
            self.seek_confirmation(id, bytes, item_bytes);
        }
    }

    /// Asks a few validators to say when they have a blob of so many `bytes`, which unpacks to `item_bytes`.
    pub(super) fn seek_confirmation(&mut self, id: BlockId, bytes: u64, item_bytes: u64) {
        let now = self.cx.now;
        let epoch = self.peers.members.epoch_of(id.slot).expect("a proposer has an epoch");
        let is_alone = epoch.roster().validators().len() == 1;
        let contacts = self.overlays.of(epoch).contacts();
        let sample = (0..contacts.lane_count()).flat_map(|lane| contacts.sample(now, lane));
        let (live, others): (Vec<_>, _) = sample.partition(|&peer| self.peers.links.is_live(peer));
        // A node that is cut off asks those that it cannot reach yet.
        let sample = if live.is_empty() { others } else { live }.into_iter();
        let take = seconds(bytes as f64 / contacts.cost().pace);
        for peer in self.ahead.on_sent(&mut self.cx, id, (item_bytes, take), sample) {
            self.ask_to_confirm(peer, id);
        }
        if is_alone {
            self.ahead.confirm(&mut self.cx, id);
        }
    }

    pub(super) fn ask_to_confirm(&mut self, peer: PeerId, blob: BlockId) {
        if self.peers.links.get(peer).is_some() {
            self.transfers.announce(&mut self.cx, peer, blob);
            self.cx.send(peer, Message::Query(blob));
        }
    }

    /// Signs a blob and starts to seed it, unless it is known.
    fn seed_blob(
        &mut self,
        slot: Slot,
        blob: Arc<Encoded>,
        recipe: Option<(Checked<Header>, u32)>,
    ) -> Option<BlockId> {
        let header = Checked::sign_blob(&self.config, (slot, blob.commitment()), recipe);
        if self.catalog.blob(header.id()).is_some() {
            return None;
        }
        self.open_blob(&header, Some(blob));
        Some(header.id())
    }

    /// Seeds the recipe of a block that has just been published, unless its slot has had one.
    /// Blobs that are given up leave holes, so more parity goes with it.
    ///
    /// Where late blobs have kept most items from going ahead, a recipe would fare as they did, and the
    /// block goes plainly. That is only if its `items` have left enough of its allowance.
    pub(super) fn seed_recipe(
        &mut self,
        block: Checked<Header>,
        recipe: Option<Recipe>,
        items: Option<(f64, f64)>,
    ) {
        let layout = block.commitment.layout();
        let goes_plainly = items.is_some_and(|(left, confirmed_bytes)| {
            self.ahead.has_been_late(self.cx.now, block.slot)
                && 2.0 * confirmed_bytes < self.ahead.taken_bytes(block.slot) as f64
                && left >= PLAIN_COST * layout.block_bytes() as f64
        });
        let epoch = self.peers.members.epoch_of(block.slot);
        let is_whole = epoch.is_some_and(|epoch| travels_whole(&(*block).into(), epoch));
        let recipe = recipe.filter(|_| !goes_plainly && !is_whole);
        let mut holes = 0.0;
        for (blob, item_bytes) in self.ahead.on_publish(self.cx.now, block.slot, recipe.is_some()) {
            self.transfers.on_spread(blob);
            holes += PARITY_PER_HOLE * item_bytes as f64 / layout.chunk_bytes() as f64;
        }
        let Some(recipe) = recipe else { return };
        let parity = recipe.parity.saturating_add(holes.ceil() as u32);
        let bytes = recipe.blob.commitment().layout().block_bytes();
        let total = bytes + u64::from(parity) * layout.chunk_bytes() as u64;
        let content = Content::Recipe { block: *block, parity };
        if total < layout.block_bytes()
            && self.catalog.recipe_of(block.id()).is_none()
            && self.peers.members.has_use_for(block.slot, &content)
        {
            self.seed_blob(block.slot, recipe.blob, Some((block, parity)));
        }
    }
}

/// Anybody's blobs.
impl Live {
    /// True if this slot's items, slices and drafts are still of use: it is live, or its block is still on its way.
    pub fn keeps_blobs_of(&self, slot: Slot) -> bool {
        self.peers.members.live_slots().contains(&slot)
            || self.catalog.blobs_of(slot).next().is_some()
    }

    /// Takes in a peer's header of a blob, and with a recipe that of its block.
    pub(super) fn admit_blob(&mut self, header: &Arc<BlobHeader>) -> Result<Alias, Refusal> {
        if let Some(known) = self.catalog.blob(header.id()) {
            return Ok(known.alias);
        }
        self.catalog.check_blob(self.cx.now, header, &self.peers.members)?;
        if let Content::Recipe { block, .. } = header.content() {
            self.admit(*block, true)?;
        }
        Ok(self.open_blob(&self.catalog.verify_blob(header)?, None))
    }

    pub(super) fn open_blob(
        &mut self,
        header: &Checked<Arc<BlobHeader>>,
        own: Option<Arc<Encoded>>,
    ) -> Alias {
        let alias = self.catalog.add_blob(&mut self.cx, header);
        let block = match header.content() {
            Content::Items | Content::Slice(_) => None,
            Content::Recipe { block, .. } => self.catalog.get(block.id()).map(|block| block.alias),
        };
        let is_own = header.proposer() == self.peers.members.key();
        self.egress.on_blob(alias, header.id().slot, block, is_own);
        self.cx.records.on_blob(self.cx.now, header);
        let record = self.catalog.blob(header.id()).expect("it has just been added");
        if !self.is_follower() {
            self.transfers.open_blob(&mut self.cx, record, own, env!(self));
            self.transfers.tie_to_block(self.cx.now, header, env!(self));
        }
        let replaces = |block: &Header| {
            self.is_compressed(block.id())
                && self.catalog.get(block.id()).is_some_and(|it| it.stage != Stage::HasVerdict)
        };
        if header.content().slice().is_some() || header.content().block().is_some_and(replaces) {
            self.push_to_followers((Label::Blob(Arc::clone(header)), alias));
        }
        alias
    }

    /// k chunks of a blob have been decoded. An inconsistent blob is simply of no use.
    pub(super) fn on_blob_rebuilt(&mut self, header: &Arc<BlobHeader>, verdict: &Verdict) {
        let is_first = self.catalog.on_blob_rebuilt(header.id());
        if self.is_follower() {
            self.follower.keep_blob(&self.cx, header.id(), verdict);
        }
        let cx = &mut self.cx;
        self.transfers.on_verdict(cx, header.id(), verdict, env!(self));
        let bytes = match verdict {
            Verdict::Available(encoded) if is_first => Some(encoded.block()),
            _ => None,
        };
        let output = match header.content() {
            Content::Items => bytes.map(|bytes| Output::Items(header.id(), bytes)),
            Content::Slice(_) => bytes.map(|bytes| Output::Slice(header.clone(), bytes)),
            Content::Recipe { block, .. } => {
                let is_wanted = self.transfers.on_recipe(cx.now, block.id(), bytes.is_some())
                    || self.follower.on_draft(cx.now, block.id().root, bytes.is_some());
                bytes.filter(|_| is_wanted).map(|bytes| Output::Recipe(Box::new(*block), bytes))
            }
        };
        if let Some(output) = output {
            cx.output(output);
        }
        self.wake();
    }

    /// A draft has been mended. If that failed, the block goes on to k chunks.
    pub(super) fn on_assembled(&mut self, id: BlockId, block: Option<Arc<Encoded>>) {
        match block.filter(|block| block.commitment().root() == id.root) {
            Some(_)
                if self.catalog.get(id).is_none_or(|record| record.stage == Stage::HasVerdict) => {}
            Some(block) => self.on_rebuilt(id, &Verdict::Available(block)),
            None => self.on_drafted(id, None),
        }
    }

    /// A draft needs so many parity chunks, or is of no use. A follower is sent none.
    pub(super) fn on_drafted(&mut self, id: BlockId, need: Option<u32>) {
        self.follower.on_draft(self.cx.now, id.root, need == Some(0));
        self.transfers.on_drafted(&mut self.cx, id, need, env!(self));
    }
}

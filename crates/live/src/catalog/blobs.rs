//! The blobs of the live slots whose headers this node has checked.
//!
//! A slot has room for one recipe and one largest block of [slices](super::slices) from each proposer, and for as many items
//! from a sole one. So a proposer can fill only its own. One that signs more harms only itself: nodes then hold different ones, and fall
//! back on the block's chunks. Only [near](Membership::is_near) slots have any, which bounds the total
//! however many rounds a height has.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use swell_types::seam::Report;

use super::{Catalog, Refusal};
use crate::cx::Cx;
use crate::membership::Membership;
use crate::signal::Alias;
use crate::{BlobHeader, BlockId, Content, Dropped, IndexSet, PublicKey, Slot, Time};
use crate::{Checked, MAX_ITEM_BLOBS};

/// Packing adds a length to each item, so blobs may be longer than their items by one part in this many.
const PACKING_PART: u64 = 4;
/// So many blobs of one slot are taken in a second. Each costs a few messages on every subscription,
/// and peers would decline more, and a live block's with them.
const MAX_BLOBS_PER_S: usize = 24;
/// All proposers together may have so many blobs. Each takes an alias, and blocks need the rest.
const COMMON_BLOBS: usize = super::MAX_RECORDS;
/// Beyond that, each validator has an equal share of so many more.
const RESERVED_BLOBS: usize = COMMON_BLOBS / 2;

pub(crate) struct BlobRecord {
    pub header: Arc<BlobHeader>,
    /// It shares the blocks' aliases.
    pub alias: Alias,
    pub seen_at: Time,
    pub is_rebuilt: bool,
}

impl BlobRecord {
    /// True if it was first seen within a second.
    pub(super) fn is_recent(&self, now: Time) -> bool {
        now - self.seen_at < Duration::from_secs(1)
    }

    pub fn is_slice(&self) -> bool {
        self.header.content().slice().is_some()
    }
}

pub(super) type Blobs = BTreeMap<BlockId, BlobRecord>;

impl Catalog {
    pub fn blob(&self, id: BlockId) -> Option<&BlobRecord> {
        self.blobs.get(&id)
    }

    pub fn blobs_of(&self, slot: Slot) -> impl Iterator<Item = &BlobRecord> {
        self.blobs.range(BlockId::in_slots(slot..=slot)).map(|(_, record)| record)
    }

    /// True if this blob's proposer is not known to have signed a block for its slot.
    pub fn awaits_block(&self, blob: BlockId) -> bool {
        self.blocks_of(blob).next().is_none()
    }

    /// The recipe that this block's or blob's proposer has sent for its slot.
    pub fn recipe_of(&self, id: BlockId) -> Option<&BlobHeader> {
        let mut headers = self.blobs.range(id.same_turn()).map(|(_, record)| &*record.header);
        headers.find(|header| header.content().block().is_some())
    }

    /// The recipe that followers get in place of this block: one that only compresses it. A recipe that names known items
    /// comes with parity, and one that names other blobs has those beside it. A wrong guess costs followers a round trip.
    pub fn compression_of(&self, block: BlockId) -> Option<&BlobRecord> {
        let mut blobs = self.blobs.range(block.same_turn()).map(|(_, record)| record);
        let only = blobs.next().filter(|_| blobs.next().is_none())?;
        matches!(only.header.content(), Content::Recipe { block: it, parity: 0 } if it.id() == block).then_some(only)
    }

    /// True if this proposer may add a slice or a blob of items. Bytes that find no room travel in their block.
    pub fn has_room_for_blob(&self, slot: Slot, proposer: PublicKey, members: &Membership) -> bool {
        let count = self.blobs.len();
        let has_share = || {
            count < COMMON_BLOBS + RESERVED_BLOBS
                && self.has_share_of(RESERVED_BLOBS, slot, proposer, members)
        };
        (count < COMMON_BLOBS || has_share()) && self.aliases.len() < super::MAX_ALIASES
    }

    /// The length of the longest blob of items that a slot has room for.
    pub fn room_for_items(&self, slot: Slot) -> u64 {
        let items = || self.blobs_of(slot).filter(|blob| *blob.header.content() == Content::Items);
        let held: u64 = items().map(|blob| blob.header.commitment().layout().block_bytes()).sum();
        let most = self.max_block_bytes + self.max_block_bytes / PACKING_PART;
        if items().count() < MAX_ITEM_BLOBS { most.saturating_sub(held) } else { 0 }
    }

    /// Checks the header of a blob that is not known, but for its [signature](Self::verify_blob).
    pub fn check_blob(
        &self,
        now: Time,
        header: &BlobHeader,
        members: &Membership,
    ) -> Result<(), Refusal> {
        let slot = header.id().slot;
        let bytes = header.commitment().layout().block_bytes();
        let has_alias = self.has_room_for_blob(slot, header.proposer(), members);
        let (is_early, has_room) = match header.content() {
            Content::Items => {
                let recent = self.blobs_of(slot).filter(|it| it.is_recent(now) && !it.is_slice());
                (
                    (slot > members.slot() && !members.is_open_to_items(slot))
                        || recent.count() >= MAX_BLOBS_PER_S,
                    has_alias && bytes < self.room_for_items(slot),
                )
            }
            Content::Slice(slice) => (
                slot > *members.live_slots().end()
                    || self.has_had_slices_too_fast(now, header, members),
                has_alias && self.has_room_for_slice(header, *slice),
            ),
            Content::Recipe { block, .. } => (
                slot > *members.live_slots().end(),
                bytes < block.commitment.layout().block_bytes()
                    && self.recipe_of(header.id()).is_none()
                    && self.has_room_for(header.id(), members),
            ),
        };
        if slot < *members.live_slots().start() {
            Err(Refusal::Unwanted(Dropped::StaleHeader))
        } else if is_early || !members.is_proposer(slot, &header.proposer()) {
            Err(Refusal::Early)
        } else if !members.has_use_for(slot, header.content()) {
            let is_past = slot < members.slot();
            Err(if is_past { Refusal::Unwanted(Dropped::StaleHeader) } else { Refusal::Early })
        } else if !has_room {
            Err(Refusal::Unwanted(Dropped::ExtraBlob))
        } else {
            Ok(())
        }
    }

    pub fn verify_blob(
        &self,
        header: &Arc<BlobHeader>,
    ) -> Result<Checked<Arc<BlobHeader>>, Refusal> {
        self.checks.run(|| Checked::blob(header, &self.chain))?.ok_or(Refusal::Forged)
    }

    pub fn add_blob(&mut self, cx: &mut Cx, header: &Checked<Arc<BlobHeader>>) -> Alias {
        let header = Arc::clone(header);
        self.checks.on_useful();
        let alias = self.aliases.take(cx, header.id());
        let record = BlobRecord { header, alias, seen_at: cx.now, is_rebuilt: false };
        if record.is_slice() {
            cx.report(Report::Slice(record.header.id()));
        }
        let earlier = self.blobs.insert(record.header.id(), record);
        assert!(earlier.is_none(), "a blob is added twice");
        alias
    }

    /// Notes that a blob has been decoded. Returns false if it had been already.
    pub fn on_blob_rebuilt(&mut self, id: BlockId) -> bool {
        self.blobs.get_mut(&id).is_some_and(|it| !std::mem::replace(&mut it.is_rebuilt, true))
    }

    /// Forgets the blobs that are no longer wanted, but for those of the `kept` slots. Returns the aliases that they had.
    pub fn prune_blobs(&mut self, now: Time, members: &Membership, kept: &[Slot]) -> IndexSet {
        let old = (self.blobs)
            .extract_if(.., |id, it| !members.still_wants(&it.header) && !kept.contains(&id.slot));
        let aliases = old.map(|(_, record)| record.alias);
        aliases.inspect(|&alias| self.aliases.free(now, alias)).map(u32::from).collect()
    }
}

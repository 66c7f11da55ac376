//! The limits on the slices of one proposer's stream.
//!
//! Slices may not overlap, so a stream never takes more room than the largest block. A proposer that signs
//! overlapping ones harms only itself: each node keeps the first that it sees.

use super::{BlobRecord, Catalog};
use crate::{BlobHeader, BlockId, MAX_SLICE_BYTES, MAX_SLICES, Membership, Slice, Slot, Time};

/// A stream has so many slices in a second at most.
const SLICES_PER_S: usize = 20;
/// All streams together may have so many, times the [scale](Membership::scale). Each slice costs a few messages on
/// every subscription, and links take 200 a second at scale 1.
pub(crate) const ALL_SLICES_PER_S: usize = 48;

/// How many slices one proposer of this slot may cut in a second. Peers take twice as many.
pub(crate) fn slices_per_s(slot: Slot, members: &Membership) -> usize {
    let share = (ALL_SLICES_PER_S * members.scale()).div_ceil(members.proposers_per_slot(slot));
    share.min(SLICES_PER_S)
}

impl Catalog {
    /// The known slices of the stream that this block or blob is of.
    fn stream_of(&self, id: BlockId) -> impl Iterator<Item = (&BlobRecord, Slice)> {
        let own = self.blobs.range(id.same_turn());
        own.filter_map(|(_, blob)| Some((blob, blob.header.content().slice()?)))
    }

    /// The known slices of a stream that has no block yet, by offset.
    pub fn open_stream(&self, id: BlockId) -> Vec<(&BlobRecord, Slice)> {
        let mut slices =
            Vec::from_iter(self.awaits_block(id).then(|| self.stream_of(id)).into_iter().flatten());
        slices.sort_by_key(|(_, slice)| (slice.offset, slice.bytes));
        slices
    }

    /// One slice of each stream.
    pub fn streams(&self) -> Vec<BlockId> {
        let slices = self.blobs.iter().filter(|(_, blob)| blob.is_slice());
        let mut ids = Vec::from_iter(slices.map(|(&id, _)| id));
        ids.dedup_by_key(|id| (id.slot, id.proposer));
        ids
    }

    /// How much of a block its known slices hold.
    pub fn streamed_bytes(&self, id: BlockId) -> u64 {
        self.stream_of(id).map(|(_, slice)| u64::from(slice.bytes)).sum()
    }

    pub(super) fn has_had_slices_too_fast(
        &self,
        now: Time,
        header: &BlobHeader,
        members: &Membership,
    ) -> bool {
        let id = header.id();
        // One of several proposers may have every live slot, so its streams share the limit.
        let recent = match members.has_several_proposers(id.slot) {
            true => self.recent_slices(now).filter(|it| it.proposer == id.proposer).count(),
            false => self.stream_of(id).filter(|(blob, _)| blob.is_recent(now)).count(),
        };
        recent >= 2 * slices_per_s(id.slot, members)
    }

    pub(super) fn has_room_for_slice(&self, header: &BlobHeader, slice: Slice) -> bool {
        let (range, bytes) = (slice.range(), u64::from(slice.bytes));
        let overlaps =
            |other: Slice| other.range().start < range.end && range.start < other.range().end;
        header.commitment().layout().block_bytes() <= bytes
            && bytes <= MAX_SLICE_BYTES
            && range.end <= self.max_block_bytes
            && self.stream_of(header.id()).count() < MAX_SLICES
            && !self.stream_of(header.id()).any(|(_, other)| overlaps(other))
    }

    /// The slices of all streams that have begun within a second.
    pub fn recent_slices(&self, now: Time) -> impl Iterator<Item = &BlockId> {
        let recent =
            self.blobs.iter().filter(move |(_, blob)| blob.is_recent(now) && blob.is_slice());
        recent.map(|(id, _)| id)
    }
}

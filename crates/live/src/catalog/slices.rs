//! The limits on the slices of one proposer's stream.
//!
//! Slices may not overlap, so a stream never takes more room than the largest block. A proposer that signs
//! overlapping ones harms only itself: each node keeps the first that it sees.

use super::{BlobRecord, Catalog};
use crate::{BlobHeader, MAX_SLICE_BYTES, MAX_SLICES, Slice, Time};

/// So many slices of one stream are taken in a second: twice as many as an honest proposer cuts.
const MAX_SLICES_PER_S: usize = 40;

impl Catalog {
    /// The known slices of the stream that `header` is of.
    fn stream_of<'a>(
        &'a self,
        header: &'a BlobHeader,
    ) -> impl Iterator<Item = (&'a BlobRecord, Slice)> {
        let blobs = self.blobs_of(header.id().slot);
        let own = blobs.filter(|blob| blob.header.proposer() == header.proposer());
        own.filter_map(|blob| Some((blob, blob.header.content().slice()?)))
    }

    pub(super) fn has_had_slices_too_fast(&self, now: Time, header: &BlobHeader) -> bool {
        self.stream_of(header).filter(|(blob, _)| blob.is_recent(now)).count() >= MAX_SLICES_PER_S
    }

    pub(super) fn has_room_for_slice(&self, header: &BlobHeader, slice: Slice) -> bool {
        let (range, bytes) = (slice.range(), u64::from(slice.bytes));
        let overlaps =
            |other: Slice| other.range().start < range.end && range.start < other.range().end;
        header.commitment().layout().block_bytes() <= bytes
            && bytes <= MAX_SLICE_BYTES
            && range.end <= self.max_block_bytes
            && self.stream_of(header).count() < MAX_SLICES
            && !self.stream_of(header).any(|(_, other)| overlaps(other))
    }

    /// How many slices of all streams have begun within a second.
    pub fn recent_slices(&self, now: Time) -> usize {
        self.blobs.values().filter(|blob| blob.is_slice() && blob.is_recent(now)).count()
    }
}

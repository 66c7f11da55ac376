//! What one follower is still to be sent of one block, and in which order.
//!
//! Its stripe goes first, as the chunks come. The other stripes follow once this node has the whole
//! block, from the far end, which their own upstreams reach last. The feed ends after k chunks. So one
//! upstream is enough whatever the others do, and nobody has to find out which of them has failed.

use std::time::Duration;

use bytes::Bytes;
use swell_codec::Commitment;

use crate::catalog::Record;
use crate::label::Label;
use crate::signal::Alias;
use crate::transfers::Verified;
use crate::wire::{PieceId, Stripe};
use crate::{BlockId, IndexSet, Time};

/// A feed that has sent its share of k lets other blocks pass for this long: a round trip behind a full queue. The other
/// upstreams have probably sent the rest, and all that it sent until the Stop came would be surplus.
const PAUSE: Duration = Duration::from_millis(300);

/// Where a block's chunks are to be had.
pub(crate) enum Source<'a> {
    /// None may be sent now.
    Nothing,
    /// These have come so far.
    Arriving(&'a Verified),
    /// These gave its verdict, or followed from it.
    Whole(&'a Verified),
    /// Custody has k or more.
    Disk,
}

pub(super) struct Feed {
    pub id: BlockId,
    pub alias: Alias,
    pub commitment: Commitment,
    /// Whether its slot was live when it was asked for.
    pub is_live: bool,
    /// The unsent chunks of the stripe, and those that were lost.
    first: IndexSet,
    /// The other unsent chunks.
    rest: IndexSet,
    /// The groups whose proofs have been sent.
    proofs: IndexSet,
    /// How many chunks have been sent, and are not known to be lost.
    sent: u32,
    /// How many it is to send if all upstreams do their part, and when it had.
    share: u32,
    shared_at: Option<Time>,
    /// Whether it goes on from another feed, so that `rest` is what has been sent before.
    is_resumed: bool,
}

impl Feed {
    pub fn new(record: &Record, is_live: bool, stripe: Stripe) -> Self {
        Self::of(record.named(), is_live, stripe)
    }

    pub fn of((label, alias): (Label, Alias), is_live: bool, stripe: Stripe) -> Self {
        let commitment = label.commitment();
        let layout = commitment.layout();
        let mut first = IndexSet::EMPTY;
        for group in (0..layout.groups()).filter(|&group| stripe.has(group)) {
            first.insert_run(layout.chunks_of(group));
        }
        let rest = IndexSet::from(0..layout.n()).difference(&first);
        let (id, proofs) = (label.id(), IndexSet::EMPTY);
        let share = layout.k().div_ceil(stripe.count.max(1).into());
        Self {
            id,
            alias,
            commitment,
            is_live,
            first,
            rest,
            proofs,
            sent: 0,
            share,
            shared_at: None,
            is_resumed: false,
        }
    }

    /// Begins with what an `earlier` feed of this root has not sent. Only the order changes: the
    /// follower may have lost the others, so it is still owed k chunks.
    pub fn resume(&mut self, earlier: &Self) {
        let all = IndexSet::from(0..self.commitment.layout().n());
        self.rest = all.difference(&earlier.first);
        if !earlier.is_resumed || earlier.first.is_empty() {
            self.rest = self.rest.difference(&earlier.rest);
        }
        self.first = all.difference(&self.rest);
        self.is_resumed = true;
    }

    pub fn is_done(&self) -> bool {
        self.sent >= self.commitment.layout().k()
    }

    /// True if it has only just sent its share.
    pub fn is_pausing(&mut self, now: Time) -> bool {
        self.sent >= self.share && now - *self.shared_at.get_or_insert(now) < PAUSE
    }

    /// The next of the `held` chunks.
    pub fn next_chunk(&self, held: &Verified, is_whole: bool) -> Option<u32> {
        let rest = || self.rest.last_common(held.chunks()).filter(|_| is_whole);
        self.first.first_common(held.chunks()).or_else(rest).filter(|_| !self.is_done())
    }

    /// The next of the `held` pieces. A group's proof goes before its first chunk.
    pub fn next(&mut self, held: &Verified, is_whole: bool) -> Option<(PieceId, Bytes)> {
        let index = self.next_chunk(held, is_whole)?;
        let group = held.layout().group_of(index);
        let id = if self.proofs.insert(group) {
            PieceId::Proof(group as u16)
        } else {
            self.first.remove(index);
            self.rest.remove(index);
            self.sent += 1;
            PieceId::Chunk(index as u16)
        };
        Some((id, held.get(id)?))
    }

    /// The next chunks that it would take from a disk that has these, `count` at most.
    pub fn upcoming(&self, on_disk: &IndexSet, count: usize) -> IndexSet {
        let (first, rest) = (self.first.intersection(on_disk), self.rest.intersection(on_disk));
        let order = first.iter().chain(Vec::from_iter(rest.iter()).into_iter().rev());
        let owed = self.commitment.layout().k().saturating_sub(self.sent);
        order.take(count.min(owed as usize)).collect()
    }

    /// A chunk is of no use without its proof, so a lost proof counts as the loss of its group. The
    /// feed may go on with other chunks, or from a disk that lacks that group.
    pub fn on_lost(&mut self, id: PieceId) {
        let chunks = match id {
            PieceId::Chunk(index) => u32::from(index)..u32::from(index) + 1,
            PieceId::Proof(group) => {
                self.proofs.remove(group.into());
                self.commitment.layout().chunks_of(group.into())
            }
        };
        for index in chunks.filter(|&index| !self.rest.contains(index)) {
            self.sent -= u32::from(self.first.insert(index));
        }
    }
}

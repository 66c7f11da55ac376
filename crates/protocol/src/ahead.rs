//! This node's own items, from the driver's hands until the network has confirmed them.
//!
//! A blob waits here until the slot's budget affords it. When it goes, a few validators are drawn by
//! lot and asked to say when they have it. If most of them do, it is *confirmed*: its seeding ends, and
//! the budget that was kept for sending its bytes again is released. Raises [`Signal::Confirmed`].

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use swell_codec::Encoded;

use crate::cx::Cx;
use crate::signal::Signal;
use crate::{BlockId, IndexSet, MAX_ITEM_BLOBS, MAX_ITEMS_BLOB_BYTES, PeerId, Slot, Time};

/// So many are asked to confirm a blob. With a third lying, liars are most of them once in 11 times,
/// which costs the proposer some of its cap or the block some time.
const CONFIRMERS: usize = 15;
/// Blobs begin at least this far apart, which is half as fast as receivers take them.
const MIN_GAP: Duration = Duration::from_millis(80);
/// A blob has this part of its slot's items so far at most, so that the rest can pay for it.
const BLOB_PART: u64 = 3;
/// A smaller blob would be mostly proofs and headers.
const MIN_BLOB_BYTES: u64 = 64 << 10;

pub(crate) struct Queued {
    pub blob: Arc<Encoded>,
    pub item_bytes: u64,
}

impl Queued {
    fn bytes(&self) -> u64 {
        self.blob.commitment().layout().block_bytes()
    }
}

#[derive(Default)]
struct Items {
    /// With those that have gone.
    blobs: usize,
    item_bytes: u64,
    queue: VecDeque<Queued>,
}

struct Unconfirmed {
    item_bytes: u64,
    awaited: IndexSet,
    /// How many more of them must have it.
    lacking: usize,
}

#[derive(Default)]
pub(crate) struct Ahead {
    /// One for each of this node's live slots at most.
    slots: BTreeMap<Slot, Items>,
    /// One for each blob of the catalog at most.
    unconfirmed: BTreeMap<BlockId, Unconfirmed>,
    next_at: Time,
}

impl Ahead {
    fn item_bytes(&self, slot: Slot) -> u64 {
        self.slots.get(&slot).map_or(0, |items| items.item_bytes)
    }

    /// Whether one more blob, with items of this length, stays within a slot's limits.
    pub fn has_room(&self, slot: Slot, item_bytes: u64, max_bytes: u64) -> bool {
        self.item_bytes(slot).saturating_add(item_bytes) <= max_bytes
            && self.slots.get(&slot).is_none_or(|items| items.blobs < MAX_ITEM_BLOBS)
    }

    /// The longest blob into which a batch of items should be split.
    pub fn blob_bytes(&self, slot: Slot, batch_bytes: u64) -> usize {
        let part = self.item_bytes(slot).saturating_add(batch_bytes).div_ceil(BLOB_PART);
        part.clamp(MIN_BLOB_BYTES, MAX_ITEMS_BLOB_BYTES as u64) as usize
    }

    pub fn is_waiting(&self) -> bool {
        self.slots.values().any(|items| !items.queue.is_empty())
    }

    pub fn add(&mut self, slot: Slot, queued: Queued) {
        let items = self.slots.entry(slot).or_default();
        items.blobs += 1;
        items.item_bytes += queued.item_bytes;
        items.queue.push_back(queued);
    }

    /// The next blob of the first slot that `may_begin` one of that length.
    pub fn next(
        &mut self,
        now: Time,
        mut may_begin: impl FnMut(Slot, u64) -> bool,
    ) -> Option<(Slot, Queued)> {
        let mut slots = self.slots.iter_mut().filter(|_| now >= self.next_at);
        let next = slots.find_map(|(&slot, items)| {
            Some((slot, items.queue.pop_front_if(|first| may_begin(slot, first.bytes()))?))
        })?;
        self.next_at = now + MIN_GAP;
        Some(next)
    }

    /// Draws those that are to confirm a blob, from a `sample` that only chance has picked.
    pub fn on_sent(
        &mut self,
        cx: &mut Cx,
        id: BlockId,
        item_bytes: u64,
        sample: impl Iterator<Item = PeerId>,
    ) -> Vec<PeerId> {
        let drawn = sample.choose_multiple(&mut cx.rng, CONFIRMERS);
        let awaited = drawn.iter().map(|peer| peer.0).collect();
        let lacking = drawn.len() / 2 + 1;
        self.unconfirmed.insert(id, Unconfirmed { item_bytes, awaited, lacking });
        drawn
    }

    /// A peer says that it has the whole of a blob.
    pub fn on_whole(&mut self, cx: &mut Cx, peer: PeerId, id: BlockId) {
        let Some(blob) = self.unconfirmed.get_mut(&id) else { return };
        blob.lacking -= usize::from(blob.awaited.remove(peer.0));
        if blob.lacking == 0 {
            cx.raise(Signal::Confirmed(id, blob.item_bytes));
            self.unconfirmed.remove(&id);
        }
    }

    /// The slot has its block, so what has not begun never will. Gives the length of those items.
    pub fn on_publish(&mut self, slot: Slot) -> u64 {
        let queue = self.slots.remove(&slot).into_iter().flat_map(|items| items.queue);
        queue.map(|queued| queued.item_bytes).sum()
    }

    /// Forgets all but the `live` slots.
    pub fn prune(&mut self, live: RangeInclusive<Slot>) {
        self.slots.retain(|slot, _| live.contains(slot));
        self.unconfirmed.retain(|id, _| live.contains(&id.slot));
    }

    pub fn check_invariants(&self) {
        assert!(self.slots.values().all(|items| items.blobs <= MAX_ITEM_BLOBS));
        assert!(self.unconfirmed.values().all(|blob| blob.lacking > 0));
    }
}

//! This node's own items, from the driver's hands until the network has confirmed them.
//!
//! The items wait in the driver. This part asks for a blob of them when the slot's budget affords one,
//! so a backlog makes larger blobs, and what never left simply goes into the recipe. For each blob a few
//! validators are drawn by lot and asked to say when they have it. If most of them do, it is *confirmed*:
//! its seeding ends, and the budget that was kept for sending its bytes again is released.
//! If the last blob whose fate is known was late, the slot's blobs are *failing*, and only one small
//! blob at a time is risked. It raises [`Signal::Confirmed`].

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use rand::seq::IteratorRandom;
use tracing::debug;

use crate::cx::Cx;
use crate::signal::Signal;
use crate::{AHEAD_SLOTS, MAX_ITEM_BLOBS};
use crate::{BlockId, IndexSet, Output, PeerId, Slot, Time};

/// So many are asked to confirm a blob. With a third lying, liars are most of them once in 11 times,
/// which costs the proposer some of its cap or the block some time.
const CONFIRMERS: usize = 15;
/// Blobs begin at least this far apart, which is half as fast as receivers take them.
const MIN_GAP: Duration = Duration::from_millis(80);
/// With this limit the first blob of a backlog is confirmed while the others are sent.
const MAX_BLOB_BYTES: u64 = 2 << 20;
/// A smaller blob has so few chunks in each lane that withholding is hard to see, and a proof for each.
const GOOD_BLOB_BYTES: u64 = 256 << 10;
/// From this long before its slot, blobs as small as [`MIN_BLOB_BYTES`] are worth that.
const LAST_CALL: Duration = Duration::from_secs(1);
const MIN_BLOB_BYTES: u64 = 64 << 10;
/// When no items have come for this long, whatever is left goes.
const PAUSE: Duration = Duration::from_millis(500);
/// A blob is late if it is not confirmed this long after its bytes should have come.
const GRACE: Duration = Duration::from_secs(1);
/// A driver that has not answered in this time has lost the items, or is far too busy. It is asked again.
const DRIVER_TIME: Duration = Duration::from_secs(1);

/// One slot's items.
struct Items {
    /// When the slot is expected to begin.
    begins_at: Time,
    /// The length of all that the driver has taken, and of those that have gone.
    taken_bytes: u64,
    sent_bytes: u64,
    /// When the latest of its confirmed blobs was due, and whether it was late.
    last_confirmed: (Time, bool),
    /// Whether any was.
    was_late: bool,
    taken_at: Time,
    ask_at: Time,
}

impl Items {
    fn waiting_bytes(&self) -> u64 {
        self.taken_bytes.saturating_sub(self.sent_bytes)
    }
}

struct Unconfirmed {
    due_at: Time,
    item_bytes: u64,
    awaited: IndexSet,
    /// How many more of them must have it.
    lacking: usize,
}

pub(crate) struct Ahead {
    /// With blobs this far apart, the slots in which they may go have room for them all.
    gap: Duration,
    /// One for each of this node's live slots at most.
    slots: BTreeMap<Slot, Items>,
    /// The length of the items that wait until such a slot may be signed.
    held: BTreeMap<Slot, u64>,
    /// One for each blob of the catalog at most.
    unconfirmed: BTreeMap<BlockId, Unconfirmed>,
}

impl Ahead {
    pub fn new(slot_duration: Duration) -> Self {
        let gap = slot_duration * (AHEAD_SLOTS as u32 + 1) / MAX_ITEM_BLOBS as u32;
        Self {
            gap: gap.max(MIN_GAP),
            slots: BTreeMap::new(),
            held: BTreeMap::new(),
            unconfirmed: BTreeMap::new(),
        }
    }

    pub fn taken_bytes(&self, slot: Slot) -> u64 {
        self.slots.get(&slot).map_or(0, |items| items.taken_bytes)
    }

    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.slots.keys().copied()
    }

    pub fn hold(&mut self, slot: Slot, item_bytes: u64) {
        *self.held.entry(slot).or_default() += item_bytes;
    }

    pub fn held(&self) -> impl Iterator<Item = Slot> {
        self.held.keys().copied()
    }

    /// Gives the length of the items that were held.
    pub fn release(&mut self, slot: Slot) -> u64 {
        self.held.remove(&slot).unwrap_or(0)
    }

    pub fn is_waiting(&self) -> bool {
        self.slots.values().any(|items| items.waiting_bytes() > 0)
    }

    /// When each of a slot's unconfirmed blobs is due.
    fn due_times(&self, slot: Slot) -> impl Iterator<Item = Time> {
        self.unconfirmed.iter().filter(move |(id, _)| id.slot == slot).map(|(_, blob)| blob.due_at)
    }

    pub fn is_failing(&self, now: Time, slot: Slot) -> bool {
        let late = self.due_times(slot).filter(|&due_at| now > due_at).map(|due_at| (due_at, true));
        let confirmed = self.slots.get(&slot).map(|items| items.last_confirmed);
        late.chain(confirmed).max().is_some_and(|(_, was_late)| was_late)
    }

    /// The length of the longest blob that a slot may risk now, if `most` bytes may be on their way.
    pub fn window(&self, now: Time, slot: Slot, most: u64) -> u64 {
        let blobs = self.unconfirmed.iter().filter(|(id, it)| id.slot == slot && now <= it.due_at);
        let on_their_way = blobs.map(|(_, blob)| blob.item_bytes).reduce(|a, b| a + b);
        match (self.is_failing(now, slot), on_their_way) {
            (false, bytes) => most.max(MIN_BLOB_BYTES).saturating_sub(bytes.unwrap_or(0)),
            (true, Some(_)) => 0,
            (true, None) => MIN_BLOB_BYTES,
        }
    }

    /// True if the slot has a blob whose confirmation is overdue.
    pub fn is_any_late(&self, now: Time, slot: Slot) -> bool {
        self.due_times(slot).any(|due_at| now > due_at)
    }

    /// Whether any blob of the slot has been late.
    pub fn has_been_late(&self, now: Time, slot: Slot) -> bool {
        self.is_any_late(now, slot) || self.slots.get(&slot).is_some_and(|items| items.was_late)
    }

    pub fn on_taken(&mut self, now: Time, slot: Slot, item_bytes: u64, begins_at: Time) {
        let new = Items {
            begins_at,
            taken_bytes: 0,
            sent_bytes: 0,
            last_confirmed: (Time::ZERO, false),
            was_late: false,
            taken_at: now,
            ask_at: now,
        };
        let items = self.slots.entry(slot).or_insert(new);
        items.taken_bytes += item_bytes;
        items.taken_at = now;
    }

    /// Asks the driver for each blob that is due. `room` gives the longest that a slot can have now,
    /// or nothing while another slot's block goes first. That excuses the blobs that are on their way.
    pub fn tick(&mut self, cx: &mut Cx, room: impl Fn(Slot) -> Option<u64>) {
        for slot in Vec::from_iter(self.slots.keys().copied()) {
            let Some(room) = room(slot) else {
                self.excuse(cx.now, slot);
                continue;
            };
            let most = room.min(MAX_BLOB_BYTES).min(self.window(cx.now, slot, u64::MAX));
            let items = self.slots.get_mut(&slot).expect("it has just been listed");
            let least = match cx.now {
                now if now - items.taken_at >= PAUSE => 1,
                now if now + LAST_CALL >= items.begins_at => MIN_BLOB_BYTES,
                _ => GOOD_BLOB_BYTES,
            };
            if most >= MIN_BLOB_BYTES && cx.now >= items.ask_at && items.waiting_bytes() >= least {
                items.ask_at = cx.now + DRIVER_TIME;
                cx.output(Output::Pack(slot, most as usize));
            }
        }
    }

    fn excuse(&mut self, now: Time, slot: Slot) {
        for (_, blob) in self.unconfirmed.iter_mut().filter(|(id, _)| id.slot == slot) {
            if now <= blob.due_at {
                blob.due_at = blob.due_at.max(now + GRACE);
            }
        }
    }

    /// A blob has begun, whose bytes `take` so long on a slow link. Draws those that are to confirm it,
    /// from a `sample` that only chance has picked.
    pub fn on_sent(
        &mut self,
        cx: &mut Cx,
        id: BlockId,
        (item_bytes, take): (u64, Duration),
        sample: impl Iterator<Item = PeerId>,
    ) -> Vec<PeerId> {
        if let Some(items) = self.slots.get_mut(&id.slot) {
            items.sent_bytes += item_bytes;
            items.ask_at = cx.now + self.gap;
        }
        debug!(blob = ?id, item_bytes, "a blob goes");
        let drawn = sample.choose_multiple(&mut cx.rng, CONFIRMERS);
        let awaited = drawn.iter().map(|peer| peer.0).collect();
        let lacking = drawn.len() / 2 + 1;
        let due_at = cx.now + take + GRACE;
        self.unconfirmed.insert(id, Unconfirmed { due_at, item_bytes, awaited, lacking });
        drawn
    }

    /// A peer says that it has the whole of a blob.
    pub fn on_whole(&mut self, cx: &mut Cx, peer: PeerId, id: BlockId) {
        let Some(blob) = self.unconfirmed.get_mut(&id) else { return };
        blob.lacking -= usize::from(blob.awaited.remove(peer.0));
        if blob.lacking == 0 {
            self.confirm(cx, id);
        }
    }

    /// The blobs that this peer has yet to confirm.
    pub fn awaited_from(&self, peer: PeerId) -> Vec<BlockId> {
        let awaited = self.unconfirmed.iter().filter(|(_, blob)| blob.awaited.contains(peer.0));
        awaited.map(|(&id, _)| id).collect()
    }

    pub fn is_confirmed(&self, id: BlockId) -> bool {
        !self.unconfirmed.contains_key(&id)
    }

    pub fn confirm(&mut self, cx: &mut Cx, id: BlockId) {
        if let Some(blob) = self.unconfirmed.remove(&id) {
            debug!(blob = ?id, "a blob is confirmed");
            cx.raise(Signal::Confirmed(id, blob.item_bytes));
            if let Some(items) = self.slots.get_mut(&id.slot) {
                items.was_late |= cx.now > blob.due_at;
                items.last_confirmed =
                    items.last_confirmed.max((blob.due_at, cx.now > blob.due_at));
            }
        }
    }

    /// The slot has its block, so what has not gone never will. Gives up the blobs that are late, or
    /// all if the block has no recipe, and returns each with the length of its items.
    pub fn on_publish(&mut self, now: Time, slot: Slot, has_recipe: bool) -> Vec<(BlockId, u64)> {
        self.slots.remove(&slot);
        let given_up = self
            .unconfirmed
            .extract_if(.., |id, blob| id.slot == slot && (!has_recipe || now > blob.due_at));
        given_up.map(|(id, blob)| (id, blob.item_bytes)).collect()
    }

    /// Forgets all but the `live` slots.
    pub fn prune(&mut self, live: RangeInclusive<Slot>) {
        self.held.retain(|slot, _| live.contains(slot));
        self.slots.retain(|slot, _| live.contains(slot));
        self.unconfirmed.retain(|id, _| live.contains(&id.slot));
    }

    pub fn check_invariants(&self) {
        assert!(self.unconfirmed.values().all(|blob| blob.lacking > 0));
    }
}

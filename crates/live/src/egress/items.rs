//! What a proposer may spend on the items that it sends ahead.
//!
//! They are part of its block's credit, of 2.4 times the block and the items that it does not use. So
//! each byte of an item brings at least 2.4, whatever the block turns out to be. Most of that is kept
//! back, to send the byte in the block by the safest route if nobody has kept it. It is released when
//! its blob is confirmed.
//!
//! The cap's time begins with the first item, so upkeep is paid from it too. What the items cannot pay is
//! a *debt*. It is borrowed from the bytes that the block's credit would release over time. The rate of
//! upkeep falls at once, so the debt never outgrows what there is to borrow. That would silence a node whose block is
//! long awaited, so debts are written off after [`LONGEST_DEBT`].

use std::time::Duration;

use super::Egress;
use super::cap::Advance;
use super::credit::{CREDIT_PER_BYTE, WINDOW, release_rate};
use crate::signal::Alias;
use crate::{AheadStatus, Slot, Time};

/// What a byte may cost when a third of the entries lie, with its proofs and headers.
const WORST_COST: f64 = 2.05;
/// What the pieces of even an empty block cost.
const LEAST_COST_BYTES: f64 = 30_000.0;
/// What a byte usually costs, and so what is set aside for a blob. One that costs more waits for later items to pay.
const USUAL_COST: f64 = 1.25;
/// What a byte of an item brings at once. The worst cost is kept back.
const AT_ONCE: f64 = CREDIT_PER_BYTE - WORST_COST;
/// What it brings when it is confirmed. The rest is for the recipe, and for nodes that missed it.
const WHEN_CONFIRMED: f64 = WORST_COST - 0.3;
/// This share of a stream's bytes counts as confirmed from the start, which pays for their slices at once.
/// They are sure to be in the block, and a client waits for them.
const STREAM_TRUST: f64 = 0.66;
/// That share of so many of its newest bytes always counts, and of what its time earns. A slow stream has no savings, and could not pay for its next slice.
const NEWEST_BYTES: f64 = 64_000.0;
/// Items go ahead for three slots at most, and a slot usually lasts 6 s at most.
const LONGEST_DEBT: Duration = Duration::from_secs(18);
/// The cache takes a call's items within this long.
const CACHE_TIME: Duration = Duration::from_millis(250);
/// The accounts of so many slots are kept, which without rounds is all that are retained. Old ones are only reported.
const MAX_SLOTS: usize = 1 << 15;

/// The account that a transfer's bytes go into.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Payer {
    /// A block pays for itself and for its recipe.
    Block(Alias),
    /// This node's own items.
    Items(Slot),
    /// Another's. After a new epoch they may be for a slot that has become this node's.
    Relayed(Slot),
}

impl Payer {
    pub fn block(self) -> Option<Alias> {
        match self {
            Self::Block(block) => Some(block),
            Self::Items(_) | Self::Relayed(_) => None,
        }
    }
}

/// The account of one slot's items.
#[derive(Default)]
pub(super) struct Items {
    own_bytes: u64,
    pub relayed_bytes: u64,
    /// Only this node's own have one, until their block is published.
    budget: Option<Budget>,
    /// When a client called with the first items, and what the advance had gained by then.
    first_call: Option<(Time, f64)>,
}

pub(super) struct Budget {
    /// What the blobs may cost so far, and what they have cost.
    limit: usize,
    spent: usize,
    /// Until when upkeep is limited for them, if no block follows.
    capped_until: Time,
    item_bytes: f64,
    confirmed_bytes: f64,
    /// The part of `item_bytes` that is of a stream, and the part of that which is not only paid for its time.
    streamed_bytes: f64,
    written_bytes: f64,
    /// What the blobs that have begun are expected to cost.
    promised: f64,
    /// When the first item came.
    began_at: Time,
    /// What the advance had gained by then, and the debts that have been written off since.
    gained_before: f64,
}

impl Budget {
    pub fn is_spent(&self) -> bool {
        self.spent >= self.limit
    }

    fn earned(&self) -> f64 {
        let older_bytes = (self.written_bytes - self.confirmed_bytes - NEWEST_BYTES).max(0.0);
        let newest_bytes = (self.streamed_bytes - self.confirmed_bytes - older_bytes).max(0.0);
        let trusted_bytes = (self.confirmed_bytes + STREAM_TRUST * newest_bytes)
            .max(STREAM_TRUST * self.streamed_bytes);
        AT_ONCE * self.item_bytes + WHEN_CONFIRMED * trusted_bytes
    }

    fn used(&self) -> f64 {
        self.promised.max(self.spent as f64)
    }

    /// What the blobs and upkeep have cost, now that the advance has `gained` so much.
    fn cost(&self, gained: f64) -> f64 {
        self.spent as f64 + gained - self.gained_before
    }

    fn debt(&self, gained: f64) -> f64 {
        (self.cost(gained) - self.earned()).max(0.0)
    }
}

impl Items {
    /// Counts bytes of this node's own blobs.
    pub fn spend(&mut self, bytes: usize) {
        self.own_bytes += bytes as u64;
        self.budget.iter_mut().for_each(|budget| budget.spent += bytes);
    }
}

impl Egress {
    pub(super) fn payer(&self, transfer: Alias) -> Payer {
        self.payers.get(&transfer).copied().unwrap_or(Payer::Block(transfer))
    }

    /// The budget that a transfer draws on, if it is a blob of this node's own whose block is yet to come.
    pub(super) fn budget_of(&self, transfer: Alias) -> Option<&Budget> {
        let Payer::Items(slot) = self.payer(transfer) else { return None };
        self.items.get(&slot)?.budget.as_ref()
    }

    fn budget(&mut self, slot: Slot) -> Option<&mut Budget> {
        self.items.get_mut(&slot)?.budget.as_mut()
    }

    /// The wire bytes that have been sent for each slot's items.
    pub fn sent_ahead(&self) -> impl Iterator<Item = AheadStatus> {
        self.items.iter().map(|(&slot, &Items { own_bytes, relayed_bytes, .. })| AheadStatus {
            slot,
            sent_bytes: own_bytes + relayed_bytes,
            own_bytes,
        })
    }

    /// A blob is the recipe of this `block`, or else has items for this slot.
    pub fn on_blob(&mut self, blob: Alias, slot: Slot, block: Option<Alias>, is_own: bool) {
        let items = if is_own { Payer::Items(slot) } else { Payer::Relayed(slot) };
        self.payers.insert(blob, block.map_or(items, Payer::Block));
    }

    /// A client has called with a slot's first items, and the cache has yet to take them. The cap's time has begun.
    pub fn expect_items(&mut self, now: Time, slot: Slot) {
        let items = self.items.entry(slot).or_default();
        if items.budget.is_none() && items.first_call.is_none() {
            items.first_call = Some((now, self.cap.gained(now)));
            self.cap.begin_advance(now, Advance::Items(slot), release_rate(0), now + CACHE_TIME);
        }
    }

    /// The driver has handed over items for a slot that is expected to end at this time.
    pub fn on_items(&mut self, now: Time, slot: Slot, item_bytes: u64, ends_at: Time) {
        let items = self.items.entry(slot).or_default();
        let first_call = items.first_call.filter(|&(at, _)| now - at < CACHE_TIME);
        let budget = items.budget.get_or_insert(Budget {
            limit: 0,
            spent: 0,
            capped_until: now,
            item_bytes: 0.0,
            confirmed_bytes: 0.0,
            streamed_bytes: 0.0,
            written_bytes: 0.0,
            promised: 0.0,
            began_at: now,
            gained_before: first_call.map_or(self.cap.gained(now), |(_, gained)| gained),
        });
        budget.item_bytes += item_bytes as f64;
        // A chain that tells the slots may stay in one for much longer than was expected.
        let paid_at =
            if item_bytes > 0 { now } else { budget.capped_until.before(WINDOW).min(now) };
        budget.capped_until = ends_at.max(paid_at) + WINDOW;
        self.review_items(now);
    }

    /// The same for more `bytes` of a stream, of which so many have been `written` in all.
    pub fn on_streamed(
        &mut self,
        now: Time,
        slot: Slot,
        [bytes, written]: [u64; 2],
        ends_at: Time,
    ) {
        self.on_items(now, slot, bytes, ends_at);
        if let Some(budget) = self.budget(slot) {
            budget.streamed_bytes += bytes as f64;
            budget.written_bytes = written as f64;
        }
        self.review_items(now);
    }

    pub fn on_confirmed(&mut self, now: Time, slot: Slot, item_bytes: u64) {
        if let Some(budget) = self.budget(slot) {
            budget.confirmed_bytes += item_bytes as f64;
        }
        self.review_items(now);
    }

    /// Sets each limit to what is earned, less the upkeep so far, and slows upkeep by the debts.
    pub(super) fn review_items(&mut self, now: Time) {
        let gained = self.cap.gained(now);
        for (&slot, items) in &mut self.items {
            let Some(budget) = &mut items.budget else { continue };
            if now - budget.began_at > LONGEST_DEBT {
                budget.gained_before += budget.debt(gained);
            }
            budget.limit = (budget.earned() + budget.gained_before - gained) as usize;
            if now < budget.capped_until {
                let rate = (release_rate(0) - budget.debt(gained) / WINDOW.as_secs_f64()).max(1.0);
                self.cap.begin_advance(now, Advance::Items(slot), rate, budget.capped_until);
            }
        }
    }

    /// The length of the longest blob that a slot can afford.
    pub fn room_for_items(&self, slot: Slot) -> u64 {
        let budget = self.items.get(&slot).and_then(|items| items.budget.as_ref());
        budget.map_or(0.0, |budget| (budget.limit as f64 - budget.used()) / USUAL_COST) as u64
    }

    /// Sets the cost of a blob aside, and says whether its slot has a budget.
    pub fn begin_items(&mut self, slot: Slot, blob_bytes: u64) -> bool {
        let begin =
            |budget: &mut Budget| budget.promised = budget.used() + USUAL_COST * blob_bytes as f64;
        self.budget(slot).map(begin).is_some()
    }

    /// The slot's block has its allowance, which pays for the rest of the blobs. It loses what they and
    /// upkeep have cost, as far as the items have earned that or the block can spare it.
    /// Gives what is left of it, and the length of the confirmed items, if there were any items.
    pub fn take_over_items(
        &mut self,
        now: Time,
        slot: Slot,
        block: Alias,
        block_bytes: u64,
    ) -> Option<(f64, f64)> {
        let budget = self.items.get_mut(&slot)?.budget.take()?;
        let allowance = self.cap.credit(block)?.unused_allowance() as f64;
        let spare = allowance - WORST_COST * block_bytes as f64 - LEAST_COST_BYTES;
        let cost = budget.cost(self.cap.gained(now));
        let paid = cost.min(budget.earned().max(spare));
        self.cap.change(now, block, |credit| credit.deduct(now, paid as usize, cost - paid));
        self.cap.end_advance(now, Advance::Items(slot));
        for payer in self.payers.values_mut().filter(|payer| **payer == Payer::Items(slot)) {
            *payer = Payer::Block(block);
        }
        Some((allowance - paid, budget.confirmed_bytes))
    }

    pub fn prune_items(&mut self, oldest: Slot) {
        self.items.retain(|&slot, _| slot >= oldest);
        while self.items.len() > MAX_SLOTS {
            self.items.pop_first();
        }
    }
}

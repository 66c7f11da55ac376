//! What a proposer may spend on the items that it sends ahead.
//!
//! They are part of its block's cap, of 2.4 times the block and the items that it does not use. So
//! each byte of an item brings at least 2.4, whatever the block turns out to be. Most of that is kept
//! back, to send the byte in the block by the safest route if nobody has kept it. It is released when
//! its blob is confirmed. The cap's time begins with the first item, so overhead is paid from it too.

use super::Egress;
use super::allowance::{Allowance, CAP_IN_BLOCKS, OVERHEAD_BURST, WINDOW, overhead_rate};
use crate::signal::Alias;
use crate::{AheadStatus, Slot, Time};

/// What a byte may cost when a third of the entries lie, with its proofs and headers.
const WORST_COST: f64 = 2.05;
/// What the pieces of even an empty block cost.
const LEAST_COST_BYTES: usize = 30_000;
/// What a byte usually costs.
const USUAL_COST: f64 = 1.25;
/// What a byte of an item brings at once. The worst cost is kept back.
const AT_ONCE: f64 = CAP_IN_BLOCKS - WORST_COST;
/// What it brings when it is confirmed. The rest is for the recipe, and for nodes that missed it.
const WHEN_CONFIRMED: f64 = WORST_COST - 0.3;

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

/// The account of one slot's items.
#[derive(Default)]
pub(super) struct Items {
    own_bytes: u64,
    pub relayed_bytes: u64,
    /// Only this node's own have one, until their block is published.
    budget: Option<Budget>,
}

struct Budget {
    allowance: Allowance,
    item_bytes: f64,
    confirmed_bytes: f64,
    /// What the blobs that have begun may cost.
    promised: f64,
    /// The node's total of overhead when the first item came.
    overhead_before: u64,
    /// Whether nothing has gone, and the overhead since then is well over what the items bring.
    is_unpaid: bool,
    /// When the slot is expected to end.
    ends_at: Time,
}

impl Budget {
    fn used(&self) -> f64 {
        self.promised.max(self.allowance.spent() as f64)
    }
}

impl Items {
    pub fn books(&mut self) -> (&mut u64, Option<&mut Allowance>) {
        (&mut self.own_bytes, self.budget.as_mut().map(|budget| &mut budget.allowance))
    }
}

impl Egress {
    pub(super) fn payer(&self, transfer: Alias) -> Payer {
        self.payers.get(&transfer).copied().unwrap_or(Payer::Block(transfer))
    }

    /// The allowance that a transfer draws on, if it is this node's own.
    pub(super) fn allowance(&self, transfer: Alias) -> Option<&Allowance> {
        match self.payer(transfer) {
            Payer::Block(block) => self.accounts.get(&block)?.allowance.as_ref(),
            Payer::Items(slot) => Some(&self.items.get(&slot)?.budget.as_ref()?.allowance),
            Payer::Relayed(_) => None,
        }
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

    /// The driver has handed over items for a slot that is expected to end at this time.
    pub fn on_items(&mut self, now: Time, slot: Slot, item_bytes: u64, ends_at: Time) {
        let budget = self.items.entry(slot).or_default().budget.get_or_insert(Budget {
            allowance: Allowance::once(),
            item_bytes: 0.0,
            confirmed_bytes: 0.0,
            promised: 0.0,
            overhead_before: self.overhead.total(),
            is_unpaid: false,
            ends_at,
        });
        budget.item_bytes += item_bytes as f64;
        self.review_items(now);
    }

    pub fn on_confirmed(&mut self, now: Time, slot: Slot, item_bytes: u64) {
        if let Some(budget) = self.budget(slot) {
            budget.confirmed_bytes += item_bytes as f64;
            budget.promised -= (WORST_COST - USUAL_COST) * item_bytes as f64;
        }
        self.review_items(now);
    }

    /// Sets each allowance to what is earned, less the overhead so far. What is kept back must also
    /// cover the overhead that is to come, in case the block turns out to be no more than the items.
    pub(super) fn review_items(&mut self, now: Time) {
        let mut last_end = None;
        for budget in self.items.values_mut().filter_map(|items| items.budget.as_mut()) {
            let so_far = (self.overhead.total() - budget.overhead_before) as f64;
            let to_come = overhead_rate(0) * (budget.ends_at - now).as_secs_f64();
            let earned = AT_ONCE * budget.item_bytes + WHEN_CONFIRMED * budget.confirmed_bytes;
            let most = (AT_ONCE + WHEN_CONFIRMED) * budget.item_bytes - to_come;
            budget.allowance.set_bytes((earned.min(most) - so_far) as usize);
            let is_unpaid = budget.used() == 0.0 && so_far > earned + OVERHEAD_BURST / 2.0;
            if std::mem::replace(&mut budget.is_unpaid, is_unpaid) || is_unpaid {
                self.overhead.set_unpaid(now, is_unpaid);
            }
            last_end = last_end.max(Some(budget.ends_at));
        }
        self.overhead.set_has_items(now, last_end.is_some_and(|end| now < end + WINDOW));
    }

    /// The length of the longest blob that a slot can afford.
    pub fn room_for_items(&self, slot: Slot) -> u64 {
        let budget = self.items.get(&slot).and_then(|items| items.budget.as_ref());
        budget.map_or(0.0, |budget| (budget.allowance.bytes() as f64 - budget.used()) / WORST_COST)
            as u64
    }

    /// Sets the cost of a blob aside, and says whether its slot has a budget.
    pub fn begin_items(&mut self, slot: Slot, blob_bytes: u64) -> bool {
        let begin =
            |budget: &mut Budget| budget.promised = budget.used() + WORST_COST * blob_bytes as f64;
        self.budget(slot).map(begin).is_some()
    }

    /// The slot's block has its allowance. That loses what the items and the overhead have cost, and
    /// pays for the rest of them. If none went, peers may have provoked more overhead than they were
    /// worth, and the block keeps its worst cost all the same.
    pub fn take_over_items(&mut self, now: Time, slot: Slot, block: Alias, block_bytes: u64) {
        let Some(budget) = self.items.get_mut(&slot).and_then(|items| items.budget.take()) else {
            return;
        };
        let overhead = (self.overhead.total() - budget.overhead_before) as usize;
        if let Some(allowance) = self.accounts.get_mut(&block).and_then(|a| a.allowance.as_mut()) {
            let kept = (WORST_COST * block_bytes as f64) as usize + LEAST_COST_BYTES;
            let spare = allowance.bytes().saturating_sub(kept);
            let spent = budget.allowance.spent();
            allowance.take(if spent > 0 { spent + overhead } else { overhead.min(spare) });
            if budget.is_unpaid {
                self.overhead.set_unpaid(now, overhead > spare);
            }
        }
        for payer in self.payers.values_mut().filter(|payer| **payer == Payer::Items(slot)) {
            *payer = Payer::Block(block);
        }
        self.review_items(now);
    }

    pub fn prune_items(&mut self, oldest: Slot) {
        self.items.retain(|&slot, _| slot >= oldest);
    }
}

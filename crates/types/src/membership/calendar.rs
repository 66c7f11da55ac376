//! How far apart slots are. Nothing else does arithmetic on their numbers.
//!
//! A chain with several rounds in a height gives each height a fixed range of slots, and uses only
//! the first few. So distance is counted in heights, and all rounds of one height are equally near.
//! A chain without rounds has one slot in each height.

use std::num::NonZeroU64;
use std::ops::RangeInclusive;

use crate::Slot;

/// Heights are kept for this many more than is promised, because clocks differ.
const SPARE_HEIGHTS: u64 = 4;

/// A network's numbering of slots, and its windows. [`Config::calendar`](crate::Config::calendar)
/// makes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Calendar {
    /// The slots in one height.
    pub rounds: NonZeroU64,
    /// How many heights a block may be early or late and still be live.
    pub leeway: u64,
    /// For how many heights after its own a block is promised.
    pub retained: u64,
}

impl Calendar {
    /// The height that a slot is a round of.
    pub fn height(&self, slot: Slot) -> u64 {
        slot / self.rounds
    }

    /// How many slot numbers so many heights take, which is also the first slot of that height.
    pub fn span(&self, heights: u64) -> Slot {
        heights.saturating_mul(self.rounds.get())
    }

    /// How many heights apart two slots are.
    pub fn distance(&self, one: Slot, other: Slot) -> u64 {
        self.height(one).abs_diff(self.height(other))
    }

    /// The first slot of the height that is so many before `slot`'s.
    pub fn before(&self, slot: Slot, heights: u64) -> Slot {
        self.span(self.height(slot).saturating_sub(heights))
    }

    /// The first slot of the height that is so many after `slot`'s.
    pub fn after(&self, slot: Slot, heights: u64) -> Slot {
        self.span(self.height(slot).saturating_add(heights))
    }

    /// `slot`, and the later ones as far as the last round of the height that is so many after it.
    pub fn until(&self, slot: Slot, heights: u64) -> RangeInclusive<Slot> {
        slot..=self.after(slot, heights).saturating_add(self.rounds.get() - 1)
    }

    /// The slots whose blocks are relayed as they come, during `slot`.
    pub fn live(&self, slot: Slot) -> RangeInclusive<Slot> {
        self.before(slot, self.leeway)..=*self.until(slot, self.leeway).end()
    }

    /// For how many heights after its own a block is promised.
    pub fn retained(&self) -> u64 {
        self.retained
    }

    /// For how many it is really kept.
    pub fn kept(&self) -> u64 {
        self.retained + SPARE_HEIGHTS
    }

    /// The first slot that has not expired, during `slot`.
    pub fn oldest(&self, slot: Slot) -> Slot {
        self.before(slot, self.kept())
    }

    /// The first slot whose blocks are listed as custody during `slot`, by a clock that is right. Where slots are
    /// short, a lease outlasts the spare heights, so a block that is supplied while it is live needs no second save.
    pub fn oldest_listed(&self, slot: Slot) -> Slot {
        let spare = self.leeway.min(self.retained / 8).max(SPARE_HEIGHTS);
        self.before(slot, self.retained + spare)
    }

    /// The last slot in which nothing has expired that is promised during `slot`.
    pub fn last_to_keep(&self, slot: Slot) -> Slot {
        *self.until(slot, SPARE_HEIGHTS).end()
    }

    /// The first slot that is no older than the retention, during `slot`. Clients hear that earlier ones
    /// have expired, though the spare heights may yet give them the block.
    pub fn oldest_for_clients(&self, slot: Slot) -> Slot {
        self.before(slot, self.retained)
    }

    /// The slots that may be so many steps after `slot`: a later round, or a later height's first.
    pub fn following(&self, slot: Slot, steps: u64) -> [Slot; 2] {
        let round = slot.saturating_add(steps);
        [round, round.max(self.after(slot, steps))]
    }
}

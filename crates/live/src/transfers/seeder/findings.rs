//! What one transfer has shown of the entries, for the later transfers of its slot.
//!
//! Items that go ahead meet the liars while there is time to spare. The blobs after them, the recipe
//! and the block then begin where those left off. The monitors' word still lasts for one slot only.

use std::collections::{BTreeMap, BTreeSet};

use super::{PLAIN_COST, Seeder};
use crate::PeerId;

/// A blob is finished with this many times the chunks that most monitors lack, and one part in so many of k.
const FINISHING_GAIN: u32 = 2;
const FINISHING_PART: u32 = 16;

/// Each part has one item for each validator at most.
#[derive(Clone, Default)]
pub(in crate::transfers) struct Findings {
    /// The share of each entry's seeds that were overdue.
    overdue: BTreeMap<PeerId, f64>,
    /// The entries that have refused a transfer.
    refusers: BTreeSet<PeerId>,
}

impl Findings {
    pub(super) fn overdue(&self, peer: PeerId) -> f64 {
        self.overdue.get(&peer).copied().unwrap_or(0.0)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.overdue.is_empty()
    }

    pub(super) fn is_good(&self, peer: PeerId) -> bool {
        self.overdue.get(&peer).is_some_and(|&overdue| overdue < 0.5)
    }

    pub(super) fn has_refused(&self, peer: PeerId) -> bool {
        self.refusers.contains(&peer)
    }

    /// Takes in all that these transfers have shown. Of the other entries, the last word stands.
    pub fn update<'a>(&mut self, seeders: impl Iterator<Item = &'a Seeder>) {
        let mut totals: BTreeMap<PeerId, (usize, usize)> = BTreeMap::new();
        for seeder in seeders {
            for peer in seeder.entries.peers() {
                self.refusers.extend(seeder.entries.has_refused(peer).then_some(peer));
                let (spread, overdue) = seeder.spread_and_overdue(peer);
                let total = totals.entry(peer).or_default();
                *total = (total.0 + overdue, total.1 + overdue + spread);
            }
        }
        for (peer, (overdue, all)) in totals.into_iter().filter(|(_, (_, all))| *all > 0) {
            self.overdue.insert(peer, overdue as f64 / all as f64);
        }
    }
}

impl Seeder {
    pub fn after_items(&mut self, left: f64, confirmed_bytes: f64) {
        self.is_lean = left < PLAIN_COST * self.layout.block_bytes() as f64;
        self.budget.after_items(left, confirmed_bytes);
    }

    pub fn is_lean(&self) -> bool {
        self.is_lean
    }

    /// Seeds go on beyond their limit, if they `may` and most monitors still lack k chunks. Says whether they do.
    /// A fast uplink would send all n chunks before any report came, and leave its block no allowance. So the limit
    /// rises by what those monitors lack, with a margin for withholders.
    pub fn finish(&mut self, may: bool) -> bool {
        let (k, n) = (self.layout.k(), self.layout.n());
        let lacking = k.saturating_sub(self.monitors.held_by_most());
        self.is_stopped = !may || lacking == 0;
        if !self.is_stopped && !std::mem::replace(&mut self.is_finishing, true) {
            let more = FINISHING_GAIN * lacking + k / FINISHING_PART;
            self.limit_to((self.placed() + more).max(self.limit).min(n));
        }
        !self.is_stopped
    }

    /// Whether it is still seeding, through an uplink that loses many of the seeds.
    pub fn is_losing(&self) -> bool {
        self.has_work() && self.budget.is_losing()
    }

    pub fn insure(&mut self) {
        self.is_insured = self.is_short;
    }

    pub fn beware(&mut self) {
        self.budget.beware();
    }

    pub fn learn(&mut self, findings: &Findings) {
        self.earlier.clone_from(findings);
    }
}

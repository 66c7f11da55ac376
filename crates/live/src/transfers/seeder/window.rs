//! The bound that lets a block finish within its allowance, although the uplink loses all that is on its way.
//!
//! A seed is *exposed* until it is acknowledged, or until a packet has got through to any contact after the seed was due at its entry.
//! That shows that there was no outage meanwhile, and a near contact says so in about half of a far entry's round trip.
//! The *deficit* is how many more chunks must arrive, and the *slack* is what the allowance has beyond the deficit.
//!
//! The invariant is that exposed seeds are fewer than the slack. If all of them are lost, the allowance still covers the
//! deficit, and what is left of the slack is the next window. The window thus shrinks with each outage, and ends with the deficit.
//!
//! Amounts are counted in chunks, each with its share of a proof.

use std::collections::BTreeMap;

use super::entries::Fates;
use crate::Time;

/// This share of the slack is never exposed. After an outage, the block then needs about five round trips to its nearest entries.
/// With more, far proposers of short blocks would wait for news on every block.
const KEPT_BACK: f64 = 0.25;
/// This share of the need may always be exposed. With a smaller window, the block would hardly arrive before the cap ends.
const LEAST_WINDOW: f64 = 1.0 / 16.0;
/// The least window of a tiny block.
const LEAST_CHUNKS: f64 = 4.0;

#[derive(Default)]
pub(super) struct Window {
    sent: u32,
    /// How many of the exposed chunks are due at their entries at each time.
    exposed: BTreeMap<Time, u32>,
    /// How many chunks are no longer exposed.
    passed: u32,
}

impl Window {
    pub fn on_chunk(&mut self, due_at: Time) {
        self.sent += 1;
        *self.exposed.entry(due_at).or_default() += 1;
    }

    /// A packet has got through to a contact at this time.
    pub fn on_delivered(&mut self, at: Time) {
        while let Some(first) = self.exposed.first_entry().filter(|first| *first.key() <= at) {
            self.passed += first.remove();
        }
    }

    pub fn passed(&self) -> u32 {
        self.passed
    }

    pub fn exposed(&self, fates: &Fates) -> f64 {
        (f64::from(self.sent) - fates.arrived.max(self.passed.into())).max(0.0)
    }

    /// The chunks that have arrived, and those that have most likely left the uplink for their entries.
    pub fn arriving(&self, fates: &Fates) -> f64 {
        (f64::from(self.passed) - fates.likely_lost()).max(fates.arrived)
    }

    /// How many more chunks may go, if receivers `need` so many in all and so many are `left` of the allowance.
    pub fn room(&self, need: f64, left: f64, fates: &Fates) -> f64 {
        let exposed = self.exposed(fates);
        let deficit = need - self.arriving(fates);
        if deficit <= 0.0 {
            return f64::INFINITY;
        }
        let slack = left + exposed - deficit;
        let window = slack - KEPT_BACK * slack.min(deficit);
        window.max(LEAST_WINDOW * need).max(LEAST_CHUNKS) - exposed
    }
}

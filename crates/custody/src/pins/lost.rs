//! Keeps the blocks that a start finds, until the keepers have had their say.
//!
//! A disk that has lost its tail, or is an old copy, can have a block's chunks and lack its latest pin. It looks
//! like an intact one. So nothing that it had is deleted until most keepers have returned their records, or until
//! a pin from just before the start would have ended, under the longest retention that may have been in force then.
//!
//! A node that may have no keepers is its own: it records each supply in its log of records, which is another file.

use std::collections::BTreeSet;
use std::time::Duration;

use swell_codec::Root;
use swell_types::wire::repair::Slots;
use swell_types::{Slot, Time};

use crate::Promise;
use crate::chain::slot_by_clock;
use crate::cx::Cx;
use crate::holdings::Holdings;

#[derive(Clone, Debug)]
pub enum LostPins {
    Possible {
        roots: BTreeSet<Root>,
        /// The slot and the time of the latest pin that can have been lost.
        latest: Option<(Slot, Time)>,
        /// The longest running time of a retention that the disk's claims have.
        longest: Duration,
    },
    RuledOut,
}

impl Default for LostPins {
    fn default() -> Self {
        Self::Possible { roots: BTreeSet::new(), latest: None, longest: Duration::ZERO }
    }
}

impl LostPins {
    pub fn on_restored(&mut self, root: Root) {
        if let Self::Possible { roots, .. } = self {
            roots.insert(root);
        }
    }

    /// A claim on the disk has a longer retention than the present one. A lost pin may have had it too.
    pub fn on_longer_promise(&mut self, promise: Promise) {
        if let Self::Possible { longest, .. } = self {
            *longest = promise.time.max(*longest);
        }
    }

    /// True if the root may have a pin that the ledger lacks.
    pub fn may_be_on(&self, root: Root) -> bool {
        matches!(self, Self::Possible { roots, .. } if roots.contains(&root))
    }

    /// Ends the wait if the node `has_records` of all its pins, or has outlasted any pin that it can have lost. Pins
    /// from a longer retention last through the `prolonged` slots.
    pub fn review(
        &mut self,
        cx: &Cx,
        holdings: &Holdings,
        prolonged: Slots,
        has_records: impl Fn() -> bool,
    ) {
        let Self::Possible { roots, latest, longest } = self else { return };
        if roots.is_empty() {
            return;
        }
        let retention = &holdings.ledger.retention;
        let highest = slot_by_clock(cx).unwrap_or(holdings.reached.highest());
        let (slot, since) = *latest.get_or_insert((highest, cx.now));
        let until = since + retention.kept().max(*longest);
        let is_outlasted = retention.has_ended(cx.now, slot.min(highest), until)
            && (prolonged.is_empty() || prolonged.end <= retention.confirmed());
        if has_records() || is_outlasted {
            *self = Self::RuledOut;
        }
    }
}

//! Keeps the blocks that a start finds, until the keepers have had their say.
//!
//! A disk that has lost its tail, or is an old copy, can have a block's chunks and lack its latest pin. It looks
//! like an intact one. So nothing that it had is deleted until most keepers have returned their records, or until
//! a pin from just before the start would have ended.
//!
//! A node with no keepers is its own: it records each supply in its log of records, which is another file.

use std::collections::BTreeSet;

use swell_codec::Root;
use swell_types::{Slot, Time};

use crate::chain::slot_by_clock;
use crate::cx::Cx;
use crate::holdings::Holdings;

#[derive(Clone, Debug)]
pub enum LostPins {
    Possible {
        roots: BTreeSet<Root>,
        /// The slot and the end in running time of the latest pin that can have been lost.
        latest: Option<(Slot, Time)>,
    },
    RuledOut,
}

impl Default for LostPins {
    fn default() -> Self {
        Self::Possible { roots: BTreeSet::new(), latest: None }
    }
}

impl LostPins {
    pub fn on_restored(&mut self, root: Root) {
        if let Self::Possible { roots, .. } = self {
            roots.insert(root);
        }
    }

    /// True if the root may have a pin that the ledger lacks.
    pub fn may_be_on(&self, root: Root) -> bool {
        matches!(self, Self::Possible { roots, .. } if roots.contains(&root))
    }

    /// Ends the wait if the node `has_heard_keepers`, has none, or has outlasted any pin that it can have lost.
    pub fn review(&mut self, cx: &Cx, holdings: &Holdings, has_heard_keepers: impl Fn() -> bool) {
        let Self::Possible { roots, latest } = self else { return };
        if roots.is_empty() {
            return;
        }
        let retention = &holdings.ledger.retention;
        let highest = slot_by_clock(cx).unwrap_or(holdings.reached.highest());
        let (slot, until) = *latest.get_or_insert((highest, cx.now + retention.kept()));
        let has_none = !cx.authority().has_keepers(cx) || cx.view.has_left;
        if has_none || has_heard_keepers() || retention.has_ended(cx.now, slot.min(highest), until)
        {
            *self = Self::RuledOut;
        }
    }
}

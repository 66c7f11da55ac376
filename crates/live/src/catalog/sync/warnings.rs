//! The slots in which peers have shown that this node may have signed.
//!
//! Each warning is a span of this node's own [trace](super::traces) at a peer, and this node has signed
//! both its ends. One peer's word is enough for the slots within a retention before the last. The first
//! may be any old header, and the last one of a far future, and a liar must not take all the turns between.
//! So the rest of a span counts only until the node is vouched for, by witnesses that outweigh those who show it.

use std::collections::BTreeMap;

use super::witnesses::Witnesses;
use crate::membership::Membership;
use crate::{Epoch, PeerId, Slot};

/// So many of one peer's spans are kept, the last that it showed.
const MAX_KEPT: usize = 4 * super::MAX_SPANS;

/// The first and last slots of each peer's spans. They outlast its link and its word.
#[derive(Default)]
pub(super) struct Warnings(BTreeMap<PeerId, Vec<[Slot; 2]>>);

impl Warnings {
    /// A peer may have lost its disk since it last showed some, so those are kept too.
    pub fn add(&mut self, peer: PeerId, spans: Vec<[Slot; 2]>) {
        let kept = self.0.entry(peer).or_default();
        kept.retain(|old| !spans.iter().any(|new| new[0] <= old[0] && old[1] <= new[1]));
        kept.extend(spans);
        kept.drain(..kept.len().saturating_sub(MAX_KEPT));
    }

    /// Whether a peer's trace of this node reaches back to this slot. An earlier release kept none.
    pub fn has_traced(&self, peer: PeerId, slot: Slot) -> bool {
        self.0.get(&peer).is_some_and(|spans| spans.iter().any(|span| span[0] <= slot))
    }

    pub fn forbid(
        &self,
        slot: Slot,
        (epoch, is_vouched_for): (&Epoch, bool),
        witnesses: &Witnesses,
        members: &Membership,
    ) -> bool {
        let ends = |peer: PeerId| {
            let spans = self.0.get(&peer).into_iter().flatten();
            spans.filter(|[first, last]| (*first..=*last).contains(&slot)).map(|span| span[1])
        };
        let Some(nearest) = self.0.keys().flat_map(|&peer| ends(peer)).min() else { return false };
        members.calendar().oldest(nearest) <= slot
            || !is_vouched_for
            || !witnesses.outweigh(epoch, |peer| ends(peer).next().is_some(), members)
    }
}

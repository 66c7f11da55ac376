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

/// The first and last slots of each peer's spans. They outlast its link and its word.
#[derive(Default)]
pub(super) struct Warnings(pub BTreeMap<PeerId, Vec<[Slot; 2]>>);

impl Warnings {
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

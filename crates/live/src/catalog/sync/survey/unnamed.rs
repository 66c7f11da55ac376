//! The blocks of past rounds whose proposers the chain has not named again since the start.
//!
//! Such a header cannot be judged. But an honest peer lists only headers that it could judge, so one that peers
//! with over a third of the stake have listed is as good as one from this node's own disk. Links have that much
//! stake only where all validators are linked, and only there could a few emptied disks lose a block.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use super::super::SPAN;
use crate::catalog::Catalog;
use crate::membership::Membership;
use crate::{BlockId, Header, IndexSet, PeerId, PublicKey, Slot};

/// Each peer's word stands for so many headers at once, which is several answers.
const MAX_WORDS: usize = 1024;

/// Each has its own copy, since the signatures have not been checked.
type Listers = BTreeMap<PeerId, Header>;

#[derive(Default)]
pub(super) struct Unnamed {
    /// Who has listed each header that too few have.
    listed: BTreeMap<Slot, BTreeMap<(BlockId, PublicKey), Listers>>,
    words: BTreeMap<PeerId, usize>,
}

impl Unnamed {
    /// Notes that a peer has listed a header, and says whether enough now have. Its signature is not checked.
    pub fn on_listed(&mut self, peer: PeerId, header: &Header, members: &Membership) -> bool {
        let words = self.words.entry(peer).or_default();
        if *words >= MAX_WORDS {
            return false;
        }
        let of_slot = self.listed.entry(header.slot).or_default();
        let peers = of_slot.entry((header.id(), header.proposer)).or_default();
        let is_news = peers.insert(peer, *header).is_none();
        *words += usize::from(is_news);
        let epoch = members.current_epoch();
        let stake: u128 = peers.keys().map(|&peer| u128::from(epoch.stake(peer))).sum();
        is_news && 3 * stake > epoch.total_stake()
    }

    pub fn on_taken(&mut self, header: &Header) {
        let of_slot = self.listed.entry(header.slot).or_default();
        for peer in of_slot.remove(&(header.id(), header.proposer)).unwrap_or_default().into_keys()
        {
            self.words.entry(peer).and_modify(|words| *words -= 1);
        }
        if of_slot.is_empty() {
            self.listed.remove(&header.slot);
        }
    }

    /// The headers that too few have listed, each with one who has.
    pub fn pending(&self) -> impl Iterator<Item = (PeerId, Header)> {
        let listers = self.listed.values().flat_map(BTreeMap::values).flatten();
        listers.map(|(&peer, &header)| (peer, header))
    }

    /// Whether a header of these slots waits for more peers' word.
    pub fn is_pending(&self, slots: RangeInclusive<Slot>) -> bool {
        self.listed.range(slots).next().is_some()
    }
}

/// Whether this is a past round that is retained, and has no name.
pub(super) fn is_unnamed(slot: Slot, members: &Membership) -> bool {
    (members.oldest_slot()..members.slot()).contains(&slot) && members.is_untold(slot)
}

/// The heights, counted from that of `first`, that may have such a round with a block that is not known.
pub(super) fn open_heights(first: Slot, catalog: &Catalog, members: &Membership) -> IndexSet {
    let calendar = members.calendar();
    let last_known = |offset| {
        let records = catalog.in_slots(calendar.until(calendar.after(first, offset), 0));
        records.rev().find(|record| record.is_scheduled).map(|record| record.header.slot)
    };
    let is_lacked = |slot| is_unnamed(slot, members) && catalog.blocks_of(slot).next().is_none();
    // The chain may have gone on to later rounds, unless this node saw the next height begin.
    let is_open = |&offset: &u64| {
        let start = calendar.after(first, offset);
        let last = last_known(offset).map_or(start, |last| match last_known(offset + 1) {
            Some(_) => last,
            None => last.saturating_add(1).min(*calendar.until(start, 0).end()),
        });
        (start..=last).rev().take(SPAN as usize).any(is_lacked)
    };
    (0..SPAN).filter(is_open).map(|offset| offset as u32).collect()
}

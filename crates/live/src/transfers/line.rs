//! The *line*: the one order in which old blocks start, and in which they share the downlink.
//!
//! Blocks do not reach memory in that order. A node that returns first hears of the newest ones, which then become old
//! while they are being fetched, and holders are found in any order. So the line also has a position for the first block
//! that waits to start. Only the fetches ahead of that position can keep it waiting, and those behind it get what is left.

use swell_codec::Root;

use super::Transfers;
use super::memory::Memory;
use super::transfer::Transfer;
use crate::signal::Alias;
use crate::{Slot, Time};

/// A root's position in the line. The least goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rank {
    /// Of the roots that were asked for together, the one that expires first has the lowest slot.
    Client { asked_at: Time, slot: Slot },
    /// No client waits for the root.
    Unrequested,
}

#[derive(Default)]
pub(super) struct Line {
    /// The old blocks that are being fetched, in order. Equals keep the order of memory.
    fetches: Vec<(Rank, Alias)>,
    /// The first client's root that waits for the downlink to have room.
    next: Option<Rank>,
}

impl Line {
    /// The fetches that are still under way, in order.
    fn iter<'a>(&'a self, memory: &'a Memory) -> impl Iterator<Item = (Rank, &'a Transfer)> {
        let fetches = self.fetches.iter();
        let fetches = fetches.filter_map(|&(rank, alias)| Some((rank, memory.by_alias(alias)?)));
        fetches.filter(|(_, transfer)| is_old_fetch(transfer))
    }

    fn is_behind_next(&self, rank: Rank) -> bool {
        self.next.is_some_and(|next| next < rank)
    }

    /// True if a client's root waits to start.
    pub fn has_next(&self) -> bool {
        self.next.is_some()
    }

    /// True if a client waits for an old block that is being fetched.
    pub fn has_client(&self, memory: &Memory) -> bool {
        self.iter(memory).any(|(rank, _)| rank != Rank::Unrequested)
    }

    /// The clients' fetches that are ahead of every root that waits to start, in order.
    pub fn front<'a>(&'a self, memory: &'a Memory) -> impl Iterator<Item = (Rank, &'a Transfer)> {
        self.iter(memory)
            .take_while(|&(rank, _)| rank != Rank::Unrequested && !self.is_behind_next(rank))
    }

    /// The fetches that are behind a root that waits to start.
    pub fn back(&self) -> Vec<Alias> {
        self.fetches.iter().filter(|it| self.is_behind_next(it.0)).map(|it| it.1).collect()
    }

    /// Every position in memory, in order, except that the old fetches have traded theirs to be in the line's order.
    pub fn positions(&self, memory: &Memory) -> Vec<usize> {
        let line = self.iter(memory).filter_map(|(_, it)| memory.position(it.alias()));
        let line = Vec::from_iter(line);
        let (mut all, mut places) = (Vec::from_iter(0..memory.len()), line.clone());
        places.sort_unstable();
        places.into_iter().zip(line).for_each(|(place, position)| all[place] = position);
        all
    }
}

impl Transfers {
    /// Puts the old fetches in order, and notes the rank of the `next` root to start.
    pub fn review_line(&mut self, rank_of: impl Fn(Root) -> Rank, next: Option<Rank>) {
        let old = self.memory.iter().filter(|it| is_old_fetch(it));
        let mut fetches = Vec::from_iter(old.map(|it| (rank_of(it.id().root), it.alias())));
        fetches.sort_by_key(|&(rank, _)| rank);
        self.line = Line { fetches, next };
    }
}

pub(super) fn is_old_fetch(transfer: &Transfer) -> bool {
    !transfer.is_live() && transfer.fetcher().is_some()
}

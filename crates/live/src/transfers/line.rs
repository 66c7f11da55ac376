//! The *line*: the old blocks that clients wait for, in the order of asking.
//!
//! Memory has another order. A node that returns first hears of the newest blocks, which then become old in their
//! places. So whatever shares the downlink among old blocks goes by the line.

use swell_codec::Root;

use super::Transfers;
use super::backstop::MAX_SHARING;
use super::transfer::Transfer;
use crate::Time;

impl Transfers {
    /// Notes since when a client has waited for each old block. Equals keep the order of memory.
    pub fn review_line(&mut self, asked_at: impl Fn(Root) -> Option<Time>) {
        let old = self.memory.iter().filter(|it| is_old_fetch(it));
        self.line = old.filter_map(|it| Some((asked_at(it.id().root)?, it.alias()))).collect();
        self.line.sort_by_key(|&(asked_at, _)| asked_at);
    }

    /// The fetches of the line that are still under way, and when each was asked for.
    pub(super) fn in_line(&self) -> impl DoubleEndedIterator<Item = (Time, &Transfer)> {
        let line = self.line.iter();
        let line = line.filter_map(|&(at, alias)| Some((at, self.memory.by_alias(alias)?)));
        line.filter(|(_, transfer)| is_old_fetch(transfer))
    }

    /// Every position in memory, in order, except that the line's blocks have traded theirs to be in its order.
    pub(super) fn positions_by_line(&self) -> Vec<usize> {
        let line = self.in_line().filter_map(|(_, it)| self.memory.position(it.alias()));
        let line = Vec::from_iter(line);
        let (mut all, mut places) = (Vec::from_iter(0..self.memory.len()), line.clone());
        places.sort_unstable();
        places.into_iter().zip(line).for_each(|(place, position)| all[place] = position);
        all
    }

    /// True if a block that was asked for at this time belongs at the head of the line, where a later one stands.
    pub fn has_been_passed(&self, asked_at: Time) -> bool {
        self.in_line().take(MAX_SHARING).any(|(other, _)| other > asked_at)
    }
}

pub(super) fn is_old_fetch(transfer: &Transfer) -> bool {
    !transfer.is_live() && transfer.fetcher().is_some()
}

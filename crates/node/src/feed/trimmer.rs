//! Which entries at the log's front are over, and when they are dropped.
//!
//! An entry is *over* once this node's own term for its slot has ended, and custody has deleted its block. A reader
//! with no cursor begins after those. They stay a little longer for the readers that are about to reach them.

use std::collections::VecDeque;

use swell_protocol::{BlockId, Slot};
use swell_store::{Cursor, FeedEntry, FeedLog};

use super::Chain;

/// An entry is dropped so many chores after it was first over. An entry can be over as it enters, as after a frozen
/// disk, and a reader that keeps up must still get it.
const SPARE_CHORES: usize = 3;

/// True if a block is gone for good. `has_deleted` says that the disk lacks it.
pub fn is_deleted(block: BlockId, chain: &Chain, has_deleted: impl Fn(BlockId) -> bool) -> bool {
    block.slot < chain.retained.deletable_before && has_deleted(block)
}

/// No entry is about an earlier slot than this, and none will be. An outage can begin below the floor.
pub fn lowest_slot(log: &FeedLog) -> Slot {
    let first_open = log.complete.as_ref().map_or(0, |it| it.end);
    log.entries().map(|entry| entry.first_slot()).fold(log.floor().min(first_open), Slot::min)
}

/// The place after the entries that are over.
#[derive(Clone, Copy)]
pub struct Front {
    pub cursor: Cursor,
    /// The log's floor without them.
    pub floor: Slot,
}

impl Front {
    /// Looks at the entries up to the count `end`. An outage goes only with a later entry, since its slots have expired
    /// from the start.
    pub fn of(
        log: &FeedLog,
        end: u64,
        chain: &Chain,
        has_deleted: impl Fn(BlockId) -> bool,
    ) -> Self {
        let mut front = Self { cursor: log.start(), floor: log.floor() };
        let mut floor = front.floor;
        // The log takes no header below its floor, so that must not pass a slot which is still open.
        let first_open = log.complete.as_ref().map_or(0, |it| it.end);
        let first_kept = first_open.min(chain.retained.deletable_before);
        let entries = log.after(log.start()).expect("a log has its own start");
        for (entry, cursor) in entries.take_while(|it| it.1.count() <= end) {
            match entry {
                // It was made under a false slot, and the order has reported its true part again.
                FeedEntry::Outage { last, .. }
                    if last > chain.last_live && chain.standing.has_headers() =>
                {
                    continue;
                }
                FeedEntry::Block { block, .. } if !is_deleted(block, chain, &has_deleted) => break,
                _ if entry.slot() >= first_kept => break,
                _ => floor = floor.max(entry.slot() + 1),
            }
            if !matches!(entry, FeedEntry::Outage { .. }) {
                front = Self { cursor, floor };
            }
        }
        front
    }
}

#[derive(Default)]
pub struct Trimmer {
    /// The count at the front in each of the last chores.
    fronts: VecDeque<u64>,
}

impl Trimmer {
    /// How many entries to drop in this chore, if any, and the floor after that.
    pub fn due(
        &mut self,
        log: &FeedLog,
        chain: &Chain,
        has_deleted: impl Fn(BlockId) -> bool,
    ) -> Option<(usize, Slot)> {
        self.fronts.push_back(Front::of(log, u64::MAX, chain, &has_deleted).cursor.count());
        let end = (self.fronts.len() > SPARE_CHORES).then(|| self.fronts.pop_front())??;
        // A block that has come back meanwhile keeps its entry.
        let Front { cursor, floor } = Front::of(log, end, chain, &has_deleted);
        let count = (cursor.count() - log.start().count()) as usize;
        (count > 0).then_some((count, floor))
    }
}

#[cfg(test)]
mod tests {
    use swell_codec::Root;
    use swell_protocol::PublicKey;
    use swell_protocol::custody::Retained;

    use super::super::Standing;
    use super::*;

    fn log_of(entries: impl IntoIterator<Item = FeedEntry>) -> FeedLog {
        let mut log = FeedLog::new(1);
        entries.into_iter().for_each(|entry| log.push(entry, 0));
        log.complete = Some(0..500);
        log
    }

    fn block(slot: Slot) -> FeedEntry {
        let block = BlockId { slot, proposer: PublicKey([1; 32]), root: Root::from_bytes([1; 32]) };
        FeedEntry::Block { block, bytes: 1, is_late: false }
    }

    fn chain(deletable_before: Slot) -> Chain {
        let retained = Retained { oldest: 400, deletable_before, ..Retained::default() };
        Chain { retained, last_live: 504, standing: Standing::InStep, ..Chain::default() }
    }

    #[test]
    fn new_readers_skip_deleted_blocks_at_once_and_others_have_time_to_read_them() {
        let (log, mut trimmer) = (log_of((390..410).map(block)), Trimmer::default());
        let has_deleted = |block: BlockId| block.slot < 396;
        let front = Front::of(&log, u64::MAX, &chain(400), has_deleted);
        assert_eq!((front.cursor.count(), front.floor), (6, 396));
        let mut chores = std::iter::repeat_with(|| trimmer.due(&log, &chain(400), has_deleted));
        assert!(chores.by_ref().take(SPARE_CHORES).all(|it| it.is_none()));
        assert_eq!(chores.next().unwrap(), Some((6, 396)));
    }

    #[test]
    fn the_lowest_slot_allows_for_an_outage_that_has_come_or_is_yet_to() {
        let mut log = log_of([block(20), block(30)]);
        log.complete = Some(0..10);
        log.drop_oldest(1, 21);
        assert_eq!(lowest_slot(&log), 10);
        log.push(FeedEntry::Outage { first: 10, last: 40 }, 0);
        log.complete = Some(0..41);
        assert_eq!(lowest_slot(&log), 10);
    }

    #[test]
    fn the_floor_passes_no_slot_that_is_still_open() {
        let mut log = log_of((10..20).map(block));
        log.complete = Some(0..15);
        assert_eq!(Front::of(&log, u64::MAX, &chain(400), |_| true).floor, 15);
    }

    #[test]
    fn an_archive_keeps_the_entries_of_its_own_term_though_the_disk_lacks_their_blocks() {
        let front = Front::of(&log_of((10..20).map(block)), u64::MAX, &chain(12), |_| true);
        assert_eq!((front.cursor.count(), front.floor), (2, 12));
    }

    #[test]
    fn the_outage_of_a_false_jump_holds_up_no_entry_and_raises_no_floor() {
        let log = log_of([FeedEntry::Outage { first: 0, last: 999_899 }, block(7), block(450)]);
        let front = Front::of(&log, u64::MAX, &chain(400), |_| true);
        assert_eq!((front.cursor.count(), front.floor), (2, 8));
    }
}

//! The log behind the feed of blocks: the order in which this directory's blocks are given to readers.
//!
//! The log names blocks, and custody has their bytes. A [`Cursor`] is a place in it: the log's random id, the number of
//! entries before the place, and a hash of those entries. Each process salts that hash. So a log that has been cut
//! back, by a power cut or a restore, knows none of the places that it has lost, whatever it is given afterwards.
//!
//! Entries leave only from the front. That raises the *floor*, below which the log takes no block, so a block that
//! a restart brings back is never entered twice.

mod files;

use std::collections::VecDeque;
use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use swell_protocol::{BlockId, Slot};

pub use self::files::{FeedFiles, FeedUpdate};

/// A place in one node's feed of blocks. It outlasts a restart of the node. Its text has no meaning for readers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor {
    log: u64,
    count: u64,
    hash: u64,
}

impl Cursor {
    /// How many entries the log has had before this place.
    #[doc(hidden)]
    pub fn count(self) -> u64 {
        self.count
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}-{}-{:016x}", self.log, self.count, self.hash)
    }
}

/// A text is no [`Cursor`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("that is not a cursor; give one exactly as the feed of blocks gave it")]
pub struct BadCursor;

impl FromStr for Cursor {
    type Err = BadCursor;

    fn from_str(text: &str) -> Result<Self, BadCursor> {
        let mut parts = text.split('-');
        let mut next = |radix| u64::from_str_radix(parts.next()?, radix).ok();
        let cursor = (|| Some(Self { log: next(16)?, count: next(10)?, hash: next(16)? }))();
        cursor.filter(|cursor| cursor.to_string() == text).ok_or(BadCursor)
    }
}

/// Why the feed cannot go on from a [`Cursor`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CursorError {
    /// The cursor is another node's, or this node's disk has been emptied or restored since.
    #[error(
        "this node's feed does not have that cursor: it is another node's, or the disk was emptied \
         or restored; resume by slot, and skip the blocks that you have"
    )]
    Unknown,
    /// Blocks that came after the cursor have expired.
    #[error(
        "that cursor is too old: this node has deleted blocks that came after it, and has all from \
         slot {oldest_slot}; resume by slot, or read from a follower that keeps more slots"
    )]
    Expired {
        /// No block of this slot or a later one has been deleted.
        oldest_slot: Slot,
    },
}

/// One entry of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FeedEntry {
    /// Enough of this block's chunks were synced to rebuild it. It may prove to be invalid.
    Block {
        /// Its name.
        block: BlockId,
        /// Its length.
        bytes: u64,
        /// True if it is out of order.
        is_late: bool,
    },
    /// This block's header had come, and the block had not.
    Gap(BlockId),
    /// The node cannot say which blocks these slots had.
    Outage {
        /// The first of them.
        first: Slot,
        /// The last of them.
        last: Slot,
    },
}

impl FeedEntry {
    /// The first slot that it is about.
    pub fn first_slot(&self) -> Slot {
        if let Self::Outage { first, .. } = *self { first } else { self.slot() }
    }

    /// The last slot that it is about.
    pub fn slot(&self) -> Slot {
        match *self {
            Self::Block { block, .. } | Self::Gap(block) => block.slot,
            Self::Outage { last, .. } => last,
        }
    }
}

/// The entries that have not expired, in memory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedLog {
    start: Cursor,
    /// Each with the hash of the place after it.
    entries: VecDeque<(FeedEntry, u64)>,
    floor: Slot,
    /// Each block of these slots has an entry, or has had one: its own, a gap or an outage.
    pub complete: Option<Range<Slot>>,
}

impl FeedLog {
    /// An empty log. Its `id` must be random.
    pub fn new(id: u64) -> Self {
        let start = Cursor { log: id, count: 0, hash: 0 };
        Self { start, entries: VecDeque::new(), floor: 0, complete: None }
    }

    /// The place before the oldest entry.
    pub fn start(&self) -> Cursor {
        self.start
    }

    /// The place after the newest entry.
    pub fn end(&self) -> Cursor {
        let hash = self.entries.back().map_or(self.start.hash, |last| last.1);
        Cursor { count: self.start.count + self.entries.len() as u64, hash, ..self.start }
    }

    /// The first slot of which no entry has been dropped.
    pub fn floor(&self) -> Slot {
        self.floor
    }

    /// The entries after a place, each with the place after it.
    pub fn after(
        &self,
        cursor: Cursor,
    ) -> Result<impl Iterator<Item = (FeedEntry, Cursor)>, CursorError> {
        if cursor.log == self.start.log && cursor.count < self.start.count {
            return Err(CursorError::Expired { oldest_slot: self.floor });
        } else if self.place(cursor.count) != Some(cursor) {
            return Err(CursorError::Unknown);
        }
        let entries = self.entries.range((cursor.count - self.start.count) as usize..);
        let place = move |count, hash| Cursor { log: cursor.log, count, hash };
        Ok(entries.zip(cursor.count + 1..).map(move |(it, count)| (it.0, place(count, it.1))))
    }

    /// All entries, oldest first.
    pub fn entries(&self) -> impl Iterator<Item = FeedEntry> {
        self.entries.iter().map(|it| it.0)
    }

    /// Appends an entry. The `salt` must be drawn anew by each process.
    pub fn push(&mut self, entry: FeedEntry, salt: u64) {
        let hash = files::hash(self.end().hash, salt, &entry);
        self.entries.push_back((entry, hash));
    }

    /// Drops so many of the oldest entries, and raises the floor to `floor`.
    pub fn drop_oldest(&mut self, count: usize, floor: Slot) {
        for (_, hash) in self.entries.drain(..count) {
            self.start = Cursor { count: self.start.count + 1, hash, ..self.start };
        }
        self.floor = self.floor.max(floor);
    }

    fn place(&self, count: u64) -> Option<Cursor> {
        let hash = match count.checked_sub(self.start.count)?.checked_sub(1) {
            Some(index) => self.entries.get(usize::try_from(index).ok()?)?.1,
            None => self.start.hash,
        };
        Some(Cursor { count, hash, ..self.start })
    }
}

#[cfg(test)]
mod tests;

//! What custody asks of the disk, and what it hears back.

use std::time::Duration;

use swell_codec::{Pieces, Root};
use swell_types::wire::repair::Slots;
use swell_types::{ClaimKey, DiskError, IndexSet, PinRecord, PublicKey, Restored, Save, Slot};

/// Work for the disk. Jobs that write must be carried out in order.
#[derive(Clone, Debug)]
pub enum DiskJob {
    /// Write this, sync, and answer with [`DiskNews::Saved`]. Saves that wait may share one sync.
    Save(Box<Save>),
    /// Read these chunks, and answer with [`DiskNews::Loaded`].
    Load(Root, IndexSet),
    /// These claims have ended. If none is left, delete the root's chunks and keep a tombstone.
    Delete(Root, Vec<ClaimKey>),
    /// Check that the files are still at their paths, report any loss, and answer with [`DiskNews::Looked`].
    Look,
    /// Every claim that was saved before the last of these is older by this much. It needs no sync.
    Age(Duration),
    /// Sync whether the node is draining, and answer with [`DiskNews::Draining`].
    Draining(bool),
    /// Keep the highest slot that the chain is known to have reached. It needs no sync.
    Reached(Slot),
    /// Note that peers have deleted the published blocks of the slots before this one. This needs no sync.
    DeletedBefore(Slot),
    /// Note that the chain has leapt to this slot, and from now on the deletions before it. This needs no sync.
    Leapt(Slot),
    /// Note the slot in which this disk began empty, or that it has recovered. This needs no sync.
    Emptied(Option<Slot>),
    /// Note which former validators the next process must admit, and sync that.
    Admitting(Admitting),
    /// Keep these records of other validators' pins, each with its owner.
    Pins {
        /// The records.
        records: Vec<(PublicKey, PinRecord)>,
        /// True if they atomically replace all earlier records, within a second. Otherwise append them, sync, and
        /// answer with [`DiskNews::PinsSaved`].
        is_all: bool,
    },
}

/// A retention in both of its measures. The disk keeps one with each claim, since the settings can change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Promise {
    /// The slot numbers that it spans.
    pub slots: u64,
    /// Its running time.
    pub time: Duration,
    /// True if a published block is kept for that time, however fast the slots go.
    pub is_timed: bool,
    /// True if the claim was first saved in a format that stored no retention. Any retention may have been promised,
    /// so the block is owed for the longest. Only answers about its slot go by the other fields.
    pub may_be_longer: bool,
}

impl Promise {
    /// The shortest that covers both.
    pub fn longer(self, other: Self) -> Self {
        Self {
            slots: self.slots.max(other.slots),
            time: self.time.max(other.time),
            is_timed: self.is_timed || other.is_timed,
            may_be_longer: self.may_be_longer || other.may_be_longer,
        }
    }
}

/// What a process knew of the supplies that former validators may owe.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Admitting {
    /// The heights for which it kept a block. A later process with fewer learns that the retention has been lowered.
    pub heights: u64,
    /// The slots through which supplies from an earlier, longer retention can last.
    pub prolonged: Slots,
}

/// A leap of the chain over slots that had no blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leap {
    /// The slot in which it ended.
    pub to: Slot,
    /// The slot after that of the latest earlier block that has been deleted.
    pub deleted_before: Slot,
}

/// What the disk has done or found.
#[derive(Clone, Debug)]
pub enum DiskNews {
    /// A root's entry, read at the start before any connection, or as soon as the disk allows.
    /// It adds to what is known. Only [`Lost`](Self::Lost) takes anything away.
    Restored(Box<Restored>),
    /// Follows [`Restored`](Self::Restored): the retention under which each claim was saved, and the claim's age.
    Promised(Root, Vec<(ClaimKey, Promise, Duration)>),
    /// Precedes [`Restored`](Self::Restored): the directory is an archive's, which keeps its blocks for so many heights.
    Archived(u64),
    /// The roots that earlier processes have deleted, oldest first.
    Tombstones(Vec<Root>),
    /// The last [`DiskJob::Reached`] of an earlier process.
    Reached(Slot),
    /// An earlier process has deleted the published blocks of the slots before this one.
    DeletedBefore(Slot),
    /// The last [`DiskJob::Leapt`] of an earlier process.
    Leapt(Leap),
    /// The last [`DiskJob::Emptied`] of an earlier process, if it had a slot.
    Emptied(Slot),
    /// Follows [`Reached`](Self::Reached): the last [`DiskJob::Admitting`] of an earlier process, or the default.
    Admitting(Admitting),
    /// The records that [`DiskJob::Pins`] has left in the directory, oldest first.
    Pins(Vec<(PublicKey, PinRecord)>),
    /// The outcome of a [`DiskJob::Pins`] that appends.
    PinsSaved(Result<(), DiskError>),
    /// The records of these roots, whose owner is [`APART`](crate::APART), are synced outside the data directory.
    KeptApart(Vec<Root>),
    /// True while the disk may have records of pins that could not be read.
    PinsUnread(bool),
    /// The synced state of the drain: at the start, and in answer to [`DiskJob::Draining`].
    Draining(Result<bool, DiskError>),
    /// The outcome of the save with this id.
    Saved(u64, Result<(), DiskError>),
    /// The outcome of a read. A chunk that is left out is damaged or gone. An error proves nothing.
    Loaded(Root, Result<Pieces, DiskError>),
    /// These chunks and claims of a root are damaged, unreadable or gone.
    Lost(Root, IndexSet, Vec<ClaimKey>),
    /// Follows [`Lost`](Self::Lost): these lost chunks could only not be read, so they may be intact.
    Unreadable(Root, IndexSet),
    /// True while the disk may have entries that could not be read.
    Unread(bool),
    /// The answer to [`DiskJob::Look`].
    Looked,
}

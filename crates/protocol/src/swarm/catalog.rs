//! Every block of the retained slots that this node has a checked header for.
//!
//! A record is a few hundred bytes and outlives the block's chunks, which are in a
//! [`Transfer`](super::transfer::Transfer) only while they move. One that has expired, and has yet to
//! be deleted, is left out of the lists, and is found only by its slot.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use swell_codec::Root;

use crate::{BlockId, Header, IndexSet, PeerId, Slot, Time, Timing};

/// Two roots prove equivocation. A further one is taken only if a client asks for it...
const UNASKED_ROOTS: usize = 2;
/// ...and even then only so many.
const MAX_ROOTS: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Outcome {
    Available,
    Invalid,
}

pub(super) struct Record {
    pub header: Header,
    pub proposer: PeerId,
    /// This node's name for the block. It repeats only after 65,536 others, long after pruning.
    pub alias: u16,
    pub seen_at: Time,
    pub outcome: Option<Outcome>,
    pub timing: Timing,
    pub reported_missing: bool,
    /// The chunks that are synced to disk.
    pub custody: IndexSet,
    /// Those that are on their way there.
    pub saving: Option<IndexSet>,
    pub sent_bytes: u64,
    /// How often restoring its custody has been tried, and when it may be tried next.
    pub restore_tries: u32,
    pub restore_at: Time,
}

impl Record {
    /// Whether custody alone is enough for a verdict.
    pub fn is_whole(&self) -> bool {
        self.custody.len() >= self.header.commitment.layout().k()
    }

    /// Stops claiming these chunks. If any were claimed, restoring them is due at once.
    pub fn lose(&mut self, now: Time, chunks: &IndexSet) {
        if !self.custody.shared_with(chunks).is_empty() {
            self.custody = self.custody.without(chunks);
            (self.restore_tries, self.restore_at) = (0, now);
        }
    }
}

#[derive(Default)]
pub(super) struct Catalog {
    records: BTreeMap<BlockId, Record>,
    next_alias: u16,
    /// Earlier slots have expired.
    oldest: Slot,
}

fn first_in(slot: Slot) -> BlockId {
    BlockId { slot, root: Root::from_bytes([0; 32]) }
}

impl Catalog {
    pub fn get(&self, id: BlockId) -> Option<&Record> {
        self.records.get(&id)
    }

    pub fn get_mut(&mut self, id: BlockId) -> Option<&mut Record> {
        self.records.get_mut(&id)
    }

    /// Oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Record> {
        self.records.range(first_in(self.oldest)..).map(|(_, record)| record)
    }

    pub fn iter_mut(&mut self) -> impl DoubleEndedIterator<Item = &mut Record> {
        self.records.range_mut(first_in(self.oldest)..).map(|(_, record)| record)
    }

    pub fn in_slots(&self, slots: RangeInclusive<Slot>) -> impl Iterator<Item = &Record> {
        let from_first = self.records.range(first_in(*slots.start())..).map(|(_, record)| record);
        from_first.take_while(move |record| record.header.slot <= *slots.end())
    }

    /// The blocks with this root, newest first. There are several if its bytes were published again.
    pub fn with_root(&self, root: Root) -> impl Iterator<Item = &Record> {
        self.records
            .range(first_in(self.oldest)..)
            .rev()
            .filter(move |(id, _)| id.root == root)
            .map(|(_, record)| record)
    }

    pub fn has_room(&self, slot: Slot, asked_for: bool) -> bool {
        self.in_slots(slot..=slot).count() < if asked_for { MAX_ROOTS } else { UNASKED_ROOTS }
    }

    pub fn insert(&mut self, now: Time, header: Header, proposer: PeerId) -> &mut Record {
        self.records.entry(header.id()).or_insert_with(|| {
            self.next_alias = self.next_alias.wrapping_add(1);
            Record {
                header,
                proposer,
                alias: self.next_alias,
                seen_at: now,
                outcome: None,
                timing: Timing::default(),
                reported_missing: false,
                custody: IndexSet::default(),
                saving: None,
                sent_bytes: 0,
                restore_tries: 0,
                restore_at: now,
            }
        })
    }

    /// Lists only the slots from `oldest` on.
    pub fn expire(&mut self, oldest: Slot) {
        self.oldest = oldest;
    }

    /// Forgets the slots before `slot`, and returns the aliases that they had.
    pub fn prune(&mut self, slot: Slot) -> IndexSet {
        let old = self.records.extract_if(.., |id, _| id.slot < slot);
        old.map(|(_, record)| u32::from(record.alias)).collect()
    }
}

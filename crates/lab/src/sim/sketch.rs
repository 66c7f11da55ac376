//! A stand-in for the store in large runs: it keeps references to chunks where the store writes
//! bytes, so that a thousand disks fit in memory.

use std::collections::BTreeMap;

use swell_codec::{Chunk, Pieces, Root, Verdict};
use swell_protocol::{BlockId, Header, Input, Slot, Stored};

use crate::plan::{DiskFault, DiskState};

/// Flipped bits cost one chunk in this many, and the archive.
const DAMAGED_ONE_IN: u32 = 7;

#[derive(Clone)]
struct Kept {
    header: Header,
    chunks: BTreeMap<u32, Chunk>,
    archived: Option<Verdict>,
}

pub(super) struct Sketch {
    blocks: BTreeMap<BlockId, Kept>,
    snapshot: BTreeMap<BlockId, Kept>,
    archive_bytes: u64,
    pub fault: Option<DiskFault>,
    /// Earlier slots are not found by root.
    pub oldest: Slot,
}

impl Sketch {
    pub fn new(archive_bytes: u64) -> Self {
        let (blocks, snapshot) = Default::default();
        Self { blocks, snapshot, archive_bytes, fault: None, oldest: 0 }
    }

    pub fn snapshot(&mut self) {
        self.snapshot = self.blocks.clone();
    }

    /// Leaves the disk in this state, and says what a starting node finds on it.
    pub fn restore(&mut self, state: DiskState) -> Vec<Input> {
        self.oldest = 0;
        match state {
            DiskState::Kept => {}
            DiskState::Emptied => self.blocks.clear(),
            DiskState::RolledBack => self.blocks = self.snapshot.clone(),
            DiskState::BitFlipped => {
                for kept in self.blocks.values_mut() {
                    kept.chunks.retain(|index, _| index % DAMAGED_ONE_IN != 0);
                    kept.archived = None;
                }
            }
        }
        let restored = |kept: &Kept| Input::Restored {
            header: Box::new(kept.header),
            chunks: kept.chunks.keys().copied().collect(),
            archived: kept.archived.is_some(),
        };
        self.blocks.values().map(restored).collect()
    }

    fn entry(&mut self, header: Header) -> &mut Kept {
        let empty = Kept { header, chunks: BTreeMap::new(), archived: None };
        self.blocks.entry(header.id()).or_insert(empty)
    }

    pub fn save(&mut self, header: Header, pieces: Pieces) -> bool {
        if matches!(self.fault, Some(DiskFault::Full | DiskFault::FailedSync)) {
            return false;
        }
        let chunks = pieces.chunks.into_iter().map(|chunk| (chunk.index(), chunk));
        self.entry(header).chunks.extend(chunks);
        true
    }

    pub fn archive(&mut self, header: Header, verdict: Verdict) -> bool {
        if self.fault == Some(DiskFault::Full) {
            return false;
        }
        self.entry(header).archived = Some(verdict);
        let mut used = 0;
        for kept in self.blocks.values_mut().rev().filter(|kept| kept.archived.is_some()) {
            used += kept.header.commitment.layout().block_bytes();
            kept.archived.take_if(|_| used > self.archive_bytes);
        }
        self.entry(header).archived.is_some()
    }

    pub fn load(&self, block: BlockId, archive: bool) -> Stored {
        self.blocks.get(&block).map_or_else(Stored::default, |kept| Stored {
            custody: kept.chunks.values().cloned().collect(),
            verdict: kept.archived.clone().filter(|_| archive),
        })
    }

    pub fn chunk(&self, root: Root, index: u32) -> Option<Chunk> {
        let mut blocks =
            self.blocks.iter().filter(|(b, _)| b.root == root && b.slot >= self.oldest);
        blocks.find_map(|(_, kept)| kept.chunks.get(&index).cloned())
    }

    pub fn prune(&mut self, before: Slot) {
        self.blocks.retain(|block, _| block.slot >= before);
    }
}

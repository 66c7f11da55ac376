//! A stand-in for the store in large runs: it keeps references to blocks and chunks where the
//! store writes bytes, so that a thousand disks fit in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use swell_codec::{Chunk, Encoded, Pieces, Root};
use swell_protocol::{Age, BlockId, DiskError, Header, IndexSet, Input, LinkRates, Slot, ToSave};

use crate::plan::{DiskFault, DiskState};

/// Flipped bits cost one chunk in this many.
const DAMAGED_ONE_IN: u32 = 7;

#[derive(Clone)]
struct Kept {
    header: Header,
    held: IndexSet,
    /// Absent from a save until ages are next added to.
    age: Option<Age>,
    /// Where the held chunks come from: the whole block once there is one, and these until then.
    whole: Option<Arc<Encoded>>,
    loose: BTreeMap<u32, Chunk>,
}

impl Kept {
    fn chunk(&self, index: u32) -> Option<Chunk> {
        match &self.whole {
            _ if !self.held.contains(index) => None,
            Some(block) => Some(block.chunk(index)),
            None => self.loose.get(&index).cloned(),
        }
    }
}

#[derive(Default)]
pub(super) struct Sketch {
    blocks: BTreeMap<BlockId, Kept>,
    snapshot: BTreeMap<BlockId, Kept>,
    pub rates: Option<LinkRates>,
    snapshot_rates: Option<LinkRates>,
    pub fault: Option<DiskFault>,
    /// Earlier slots are not found by root, but for the spared blocks.
    pub oldest: Slot,
    pub spared: Vec<BlockId>,
}

impl Sketch {
    pub fn snapshot(&mut self) {
        self.snapshot = self.blocks.clone();
        self.snapshot_rates = self.rates;
    }

    /// Leaves the disk in this state, and says what a starting node finds on it.
    pub fn restore(&mut self, state: DiskState) -> Vec<Input> {
        self.oldest = 0;
        self.rates = match state {
            DiskState::Kept => self.rates,
            DiskState::RolledBack => self.snapshot_rates,
            DiskState::Emptied | DiskState::BitFlipped => None,
        };
        match state {
            DiskState::Kept => {}
            DiskState::Emptied => self.blocks.clear(),
            DiskState::RolledBack => self.blocks = self.snapshot.clone(),
            DiskState::BitFlipped => {
                for kept in self.blocks.values_mut() {
                    kept.held = kept.held.iter().filter(|i| i % DAMAGED_ONE_IN != 0).collect();
                }
            }
        }
        let restored = |kept: &Kept| Input::Restored {
            header: Box::new(kept.header),
            chunks: kept.held.clone(),
        };
        let aged = |(&block, kept): (&BlockId, &Kept)| Input::Aged {
            block,
            age: kept.age.unwrap_or_default(),
            has_other_header: false,
        };
        self.blocks.values().map(restored).chain(self.blocks.iter().map(aged)).collect()
    }

    pub fn save(&mut self, header: Header, chunks: ToSave) -> Result<(), DiskError> {
        if matches!(self.fault, Some(DiskFault::Full | DiskFault::FailedSync)) {
            return Err(DiskError);
        }
        let empty = Kept {
            header,
            held: IndexSet::default(),
            age: None,
            whole: None,
            loose: BTreeMap::new(),
        };
        let kept = self.blocks.entry(header.id()).or_insert(empty);
        kept.held.add_all(&chunks.indexes());
        kept.age = None;
        match chunks {
            ToSave::Pieces(pieces) => {
                kept.loose.extend(pieces.chunks.into_iter().map(|chunk| (chunk.index(), chunk)));
            }
            ToSave::FromBlock(block, _) => {
                kept.whole = Some(block);
                kept.loose.clear();
            }
        }
        Ok(())
    }

    pub fn load(&self, block: BlockId, chunks: &IndexSet) -> Pieces {
        let kept = self.blocks.get(&block);
        chunks.iter().filter_map(|index| kept?.chunk(index)).collect()
    }

    pub fn chunk(&self, root: Root, index: u32) -> Option<Chunk> {
        let mut blocks = self
            .blocks
            .iter()
            .filter(|(b, _)| b.root == root && (b.slot >= self.oldest || self.spared.contains(b)));
        blocks.find_map(|(_, kept)| kept.chunk(index))
    }

    pub fn grow_older(&mut self, more: Age) {
        for kept in self.blocks.values_mut() {
            match &mut kept.age {
                Some(age) => *age += more,
                None => kept.age = Some(Age::default()),
            }
        }
    }

    pub fn discard(&mut self, blocks: &[BlockId]) {
        self.blocks.retain(|block, _| !blocks.contains(block));
    }

    pub fn prune(&mut self) {
        self.blocks.retain(|block, _| block.slot >= self.oldest || self.spared.contains(block));
    }
}

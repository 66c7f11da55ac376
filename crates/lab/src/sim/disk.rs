//! One machine's disk, which outlives its process: the real store on a disk in memory, or in a
//! large run a [`Sketch`] of it.

use std::sync::Arc;

use rand::Rng;
use swell_codec::{Chunk, Pieces, Root};
use swell_protocol::{
    Age, BlockId, Config, DiskError, Header, IndexSet, Input, LinkRates, Slot, ToSave,
};
use swell_store::{GuardError, Held, Options, Store};

use super::Stage;
use super::sketch::Sketch;
use crate::disk::{self, FaultyDisk, MemoryDisk, Unsynced};
use crate::plan::{DiskFault, DiskState};

/// How many bits of each file [`DiskState::BitFlipped`] flips.
const FLIPPED_BITS: usize = 3;
const IN_MEMORY: &str = "a disk in memory does not fail unless it is told to";

pub(super) enum Disk {
    Real(Box<Real>),
    Sketched(Sketch),
}

pub(super) struct Real {
    medium: MemoryDisk,
    snapshot: MemoryDisk,
    fault: Option<DiskFault>,
    /// The page cache and the store of the process that is running.
    booted: Option<(FaultyDisk, Store)>,
}

impl Disk {
    pub fn new(stage: &Stage) -> Self {
        if !stage.is_exact {
            return Self::Sketched(Sketch::default());
        }
        let (medium, snapshot) = Default::default();
        Self::Real(Box::new(Real { medium, snapshot, fault: None, booted: None }))
    }

    /// Leaves the disk in this state, opens it, and says what the node finds. Unsynced writes
    /// will be torn when the process ends, if it `loses_power`.
    pub fn boot(
        &mut self,
        state: DiskState,
        loses_power: bool,
        config: &Config,
        rng: &mut impl Rng,
    ) -> Vec<Input> {
        let seed = rng.random();
        let real = match self {
            Self::Real(real) => real,
            Self::Sketched(sketch) => return sketch.restore(state),
        };
        let damaged = match state {
            DiskState::Kept => Ok(()),
            DiskState::Emptied => disk::wipe(&real.medium),
            DiskState::RolledBack => disk::copy(&real.snapshot, &real.medium),
            DiskState::BitFlipped => disk::flip_bits(&real.medium, seed, FLIPPED_BITS),
        };
        damaged.expect(IN_MEMORY);
        let unsynced = if loses_power { Unsynced::Torn(seed) } else { Unsynced::Kept };
        let cache = FaultyDisk::new(Arc::new(real.medium.clone()), unsynced);
        let store =
            Store::open(Arc::new(cache.clone()), &config.chain, &config.key, Options::default())
                .expect("no damage stops a store from opening");
        let restored =
            store.inventory().into_iter().flat_map(Held::into_inputs).chain(store.ages()).collect();
        real.booted = Some((cache, store));
        real.set_fault(real.fault);
        restored
    }

    pub fn halt(&mut self) {
        if let Self::Real(real) = self {
            real.booted = None;
        }
    }

    pub fn snapshot(&mut self) {
        match self {
            Self::Real(real) => real.snapshot = disk::snapshot(&real.medium).expect(IN_MEMORY),
            Self::Sketched(sketch) => sketch.snapshot(),
        }
    }

    pub fn set_fault(&mut self, fault: Option<DiskFault>) {
        match self {
            Self::Real(real) => real.set_fault(fault),
            Self::Sketched(sketch) => sketch.fault = fault,
        }
    }

    /// Asks the signing guard. A plan has one block for each slot, so a sketch has none.
    pub fn guard(&self, slot: Slot, root: Root) -> Result<(), GuardError> {
        let Self::Real(real) = self else { return Ok(()) };
        let guard = real.store().guard();
        guard.reserve(slot).and_then(|()| guard.record(slot, root))
    }

    pub fn save(&mut self, header: Header, chunks: ToSave) -> Result<(), DiskError> {
        match self {
            Self::Real(real) => real.store().keep(&header, chunks).or(Err(DiskError)),
            Self::Sketched(sketch) => sketch.save(header, chunks),
        }
    }

    pub fn load(&self, block: BlockId, chunks: &IndexSet) -> Result<Pieces, DiskError> {
        match self {
            Self::Real(real) => real.store().load(block, chunks).or(Err(DiskError)),
            Self::Sketched(sketch) => Ok(sketch.load(block, chunks)),
        }
    }

    pub fn chunk(&self, root: Root, index: u32) -> Option<Chunk> {
        match self {
            Self::Real(real) => real.store().chunk(root, index).expect(IN_MEMORY),
            Self::Sketched(sketch) => sketch.chunk(root, index),
        }
    }

    pub fn remember(&mut self, rates: LinkRates) {
        match self {
            Self::Real(real) => real.store().remember(rates),
            Self::Sketched(sketch) => sketch.rates = Some(rates),
        }
    }

    /// A sketch keeps none.
    pub fn set_aside(&mut self, headers: Option<swell_protocol::Aside>) {
        if let Self::Real(real) = self {
            real.store().set_aside(headers);
            real.store().sync_aside();
        }
    }

    pub fn aside(&self) -> Option<swell_protocol::Aside> {
        let Self::Real(real) = self else { return None };
        real.store().aside()
    }

    /// Nor any of these.
    pub fn keep_traces(&mut self, spans: Vec<swell_protocol::Span>) {
        if let Self::Real(real) = self {
            real.store().set_traces(spans);
            real.store().write_traces();
        }
    }

    pub fn traces(&self) -> Vec<swell_protocol::Span> {
        let Self::Real(real) = self else { return Vec::new() };
        real.store().traces()
    }

    pub fn was_used(&self) -> bool {
        matches!(self, Self::Real(real) if real.store().was_used())
    }

    pub fn last_signed(&self) -> Option<Slot> {
        let Self::Real(real) = self else { return None };
        real.store().guard().last_slot()
    }

    pub fn remembered(&self) -> Option<LinkRates> {
        match self {
            Self::Real(real) => real.store().remembered(),
            Self::Sketched(sketch) => sketch.rates,
        }
    }

    pub fn grow_older(&mut self, more: Age) {
        match self {
            Self::Real(real) => real.store().grow_older(more),
            Self::Sketched(sketch) => sketch.grow_older(more),
        }
    }

    pub fn expire(&mut self, before: Slot, spared: Vec<BlockId>) {
        match self {
            Self::Real(real) => real.store().expire_except(before, spared),
            Self::Sketched(sketch) => (sketch.oldest, sketch.spared) = (before, spared),
        }
    }

    pub fn discard(&mut self, blocks: Vec<BlockId>) {
        match self {
            Self::Real(real) => real.store().discard(blocks),
            Self::Sketched(sketch) => sketch.discard(&blocks),
        }
    }

    pub fn prune(&mut self) {
        match self {
            Self::Real(real) => real.store().prune_expired(),
            Self::Sketched(sketch) => sketch.prune(),
        }
    }
}

impl Real {
    fn store(&self) -> &Store {
        &self.booted.as_ref().expect("only a running process uses its disk").1
    }

    fn set_fault(&mut self, fault: Option<DiskFault>) {
        // The disk would sleep in real time. The process charges the delay in virtual time.
        self.fault = fault.filter(|fault| !matches!(fault, DiskFault::Slow(_)));
        if let Some((cache, _)) = &self.booted {
            cache.set_fault(self.fault);
        }
    }
}

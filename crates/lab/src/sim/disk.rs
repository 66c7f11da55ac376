//! One machine's disk, which outlives its process: the real store on a disk in memory, or in a
//! large run a [`Sketch`] of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::Rng;
use swell_codec::{Chunk, Root};
use swell_node::reserver::Step;
use swell_protocol::custody::DiskJob;
use swell_protocol::signing::GrantNews;
use swell_protocol::wire::grants::GrantFile;
use swell_protocol::{Config, IndexSet, Input, LinkRates, Slot, Span, Time};
use swell_store::{Disk as _, GuardError, Options, Queue, Store};

use super::Stage;
use super::sketch::Sketch;
use crate::disk::{self, FaultyDisk, MemoryDisk, Unsynced};
use crate::plan::{DiskFault, DiskState};

/// How many bits of each file [`DiskState::BitFlipped`] flips.
const FLIPPED_BITS: usize = 3;
const IN_MEMORY: &str = "a disk in memory does not fail unless it is told to";

pub(super) enum Disk {
    Real(Box<Real>),
    Sketched(Box<Sketch>),
}

pub(super) struct Real {
    medium: MemoryDisk,
    snapshot: MemoryDisk,
    fault: Option<DiskFault>,
    /// The page cache and the store of the process that is running.
    booted: Option<(FaultyDisk, Store)>,
    /// Every root that was ever saved, with the chunks that the store had when a process last ended.
    stored: BTreeMap<Root, IndexSet>,
}

impl Disk {
    pub fn new(stage: &Stage) -> Self {
        if !stage.is_exact {
            return Self::Sketched(Box::default());
        }
        let (medium, snapshot, stored) = Default::default();
        Self::Real(Box::new(Real { medium, snapshot, fault: None, booted: None, stored }))
    }

    /// Leaves the disk in this state, opens it, and says what the node finds. Unsynced writes
    /// will be torn when the process ends, if it `loses_power`.
    pub fn boot(
        &mut self,
        state: DiskState,
        loses_power: bool,
        config: &Config,
        now: Time,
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
        let store = Store::open(
            Arc::new(cache.clone()),
            &config.chain,
            &config.key,
            Options { run: seed, ..Options::default() },
        )
        .expect("no damage stops a store from opening");
        store.tick(now);
        let restored = store.take_news();
        real.booted = Some((cache, store));
        real.set_fault(real.fault);
        restored
    }

    pub fn halt(&mut self) {
        if let Self::Real(real) = self {
            real.stored = real.stored();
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

    /// Carries out a step of the reserver. A failure is left for the publish to find.
    pub fn reserve_ahead(&self, step: Step) {
        let Self::Real(real) = self else { return };
        match step {
            Step::Probe => _ = real.store().guard().probe(),
            Step::Reserve(slot) => _ = real.store().guard().reserve_early(slot),
        }
    }

    /// Asks the guard for a stream, whose root is yet to come.
    pub fn reserve_unsigned(&self, slot: Slot) -> Result<(), GuardError> {
        let Self::Real(real) = self else { return Ok(()) };
        let guard = real.store().guard();
        guard.reserve(slot).and_then(|()| guard.begin_stream(slot))
    }

    /// True if the guard refuses new blocks for a slot.
    pub fn refuses(&self, slot: Slot) -> bool {
        matches!(self, Self::Real(real) if real.store().guard().is_used(slot))
    }

    /// A sketch forgets this, since no plan has twins.
    pub fn note_missed(&self, slot: Slot) {
        if let Self::Real(real) = self {
            real.store().note_missed(slot);
        }
    }

    /// Carries out these jobs, whose writes share one sync, and gives what the engine must be told.
    pub fn perform(&mut self, now: Time, jobs: Vec<DiskJob>) -> Vec<Input> {
        let real = match self {
            Self::Real(real) => real,
            Self::Sketched(sketch) => {
                return jobs
                    .into_iter()
                    .filter_map(|job| sketch.perform(job))
                    .map(Input::from)
                    .collect();
            }
        };
        let mut has_writes = false;
        for job in jobs {
            if let DiskJob::Save(save) = &job {
                real.stored.entry(save.commitment.root()).or_default();
            }
            match real.store().submit(now, job) {
                Some(Queue::Write) => has_writes = true,
                Some(queue) => real.store().run(queue),
                None => {}
            }
        }
        if has_writes {
            real.store().run(Queue::Write);
        }
        real.store().take_news()
    }

    /// The chunks of each root that has any on this disk, whether its process is running or not.
    pub fn stored(&self) -> BTreeMap<Root, IndexSet> {
        let mut stored = match self {
            Self::Real(real) => real.stored(),
            Self::Sketched(sketch) => sketch.stored(),
        };
        stored.retain(|_, chunks| !chunks.is_empty());
        stored
    }

    /// The length of all files. A sketch has none.
    pub fn bytes(&self) -> u64 {
        let Self::Real(real) = self else { return 0 };
        let length = |name: String| real.medium.open(&name).and_then(|file| file.bytes());
        real.medium.list().and_then(|names| names.into_iter().map(length).sum()).expect(IN_MEMORY)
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
            Self::Sketched(sketch) => sketch.files.rates = Some(rates),
        }
    }

    pub fn witness(&mut self, spans: Vec<Span>) {
        match self {
            Self::Real(real) => real.store().witness(spans),
            Self::Sketched(sketch) => sketch.files.witnessed = spans,
        }
    }

    /// The sync takes no virtual time. It is part of a start, or comes a slot before a turn.
    pub fn save_grants(&mut self, file: Box<GrantFile>) -> Vec<Input> {
        match self {
            Self::Real(real) => {
                real.store().note_grants(*file);
                real.store().write_grants()
            }
            Self::Sketched(sketch) => {
                sketch.files.grants = Some(file);
                vec![Input::Grants(GrantNews::Saved)]
            }
        }
    }

    pub fn note_told(&mut self, slot: Slot) {
        match self {
            Self::Real(real) => real.store().note_told(slot),
            Self::Sketched(sketch) => sketch.files.told = Some(slot),
        }
    }

    /// The last slot that the chain told an earlier process.
    pub fn told(&self) -> Option<Slot> {
        match self {
            Self::Real(real) => real.store().told(),
            Self::Sketched(sketch) => sketch.files.told,
        }
    }

    pub fn was_used(&self) -> bool {
        match self {
            Self::Real(real) => real.store().was_used(),
            Self::Sketched(sketch) => sketch.was_used(),
        }
    }

    pub fn last_signed(&self) -> Option<Slot> {
        let Self::Real(real) = self else { return None };
        real.store().guard().last_slot()
    }

    pub fn last_recorded(&self) -> Option<Slot> {
        let Self::Real(real) = self else { return None };
        real.store().guard().last_recorded()
    }

    pub fn remembered(&self) -> Option<LinkRates> {
        match self {
            Self::Real(real) => real.store().remembered(),
            Self::Sketched(sketch) => sketch.files.rates,
        }
    }
}

impl Real {
    fn stored(&self) -> BTreeMap<Root, IndexSet> {
        let Some((_, store)) = &self.booted else { return self.stored.clone() };
        self.stored.keys().map(|&root| (root, store.indexes(root))).collect()
    }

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

//! Lower bounds on the ages of claims, in the node's own running time.
//!
//! Each *run* (one process) starts a clock of its own, and stamps the claims that it saves with that clock.
//! Later runs keep all earlier clocks going. A claim's age is its clock's reading minus its stamp.
//!
//! The readings are in one frame, which is overwritten in place and never synced. A reading that is
//! old or lost is too small, so the claims seem younger and are kept for longer.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use bytes::Bytes;
use swell_protocol::Time;
use swell_protocol::wire::{Field, List, Malformed, Sink};

use crate::disk::Disk;
use crate::frame::{Note, Seal};

pub(crate) const NOTE: Note = Note { name: "ages", label: "ages.4" };
/// The most clocks that the file holds.
const MAX_CLOCKS: usize = 8192;

type Readings = List<Stamp, MAX_CLOCKS>;

/// A reading of one run's clock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Stamp {
    pub run: u64,
    pub time: Duration,
}

impl Field for Stamp {
    fn write(&self, sink: &mut impl Sink) {
        sink.put(&self.run.to_le_bytes()).put(&(self.time.as_nanos() as u64));
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        let (run, nanos) = Field::read(input)?;
        Ok(Self { run: u64::from_le_bytes(run), time: Duration::from_nanos(nanos) })
    }
}

/// The clocks, in memory.
pub(crate) struct Ages {
    run: u64,
    clocks: BTreeMap<u64, Duration>,
    ticked_at: Option<Time>,
    /// The longest time from a stamp of this run to the end of its sync. An age counts from the sync.
    longest_save: Duration,
}

impl Ages {
    pub fn new(run: u64) -> Self {
        let clocks = [(run, Duration::ZERO)].into();
        Self { run, clocks, ticked_at: None, longest_save: Duration::ZERO }
    }

    /// Advances every clock, and reads this run's.
    pub fn tick(&mut self, now: Time) -> Stamp {
        let passed = self.ticked_at.replace(now).map_or(Duration::ZERO, |before| now - before);
        self.clocks.values_mut().for_each(|clock| *clock += passed);
        Stamp { run: self.run, time: self.clocks[&self.run] }
    }

    pub fn on_synced(&mut self, stamp: Stamp) {
        self.longest_save = self.longest_save.max(self.clocks[&self.run] - stamp.time);
    }

    /// Takes note that a clock has reached this stamp, and gives the least time that has passed since.
    pub fn observe(&mut self, stamp: Stamp) -> Duration {
        let clock = self.clocks.entry(stamp.run).or_default();
        *clock = stamp.time.max(*clock);
        self.reading(stamp.run).saturating_sub(stamp.time)
    }

    fn reading(&self, run: u64) -> Duration {
        let lag = if run == self.run { self.longest_save } else { Duration::ZERO };
        self.clocks[&run].saturating_sub(lag)
    }

    /// Forgets the clocks of all earlier runs but these.
    pub fn retain(&mut self, runs: &BTreeSet<u64>) {
        self.clocks.retain(|run, _| *run == self.run || runs.contains(run));
    }

    pub fn readings(&self) -> Vec<Stamp> {
        self.clocks.keys().map(|&run| Stamp { run, time: self.reading(run) }).collect()
    }
}

pub(crate) fn read(disk: &dyn Disk, seal: &Seal) -> Vec<Stamp> {
    NOTE.read::<Readings>(disk, seal).map(|readings| readings.0).unwrap_or_default()
}

pub(crate) fn write(disk: &dyn Disk, seal: &Seal, mut readings: Vec<Stamp>) -> io::Result<()> {
    readings.truncate(MAX_CLOCKS);
    NOTE.write::<Readings>(disk, seal, &List(readings))
}

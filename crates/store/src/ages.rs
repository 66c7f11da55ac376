//! Lower bounds on the ages of claims, in the node's own running time.
//!
//! Each *run* (one process) starts a clock of its own, and stamps the claims that it saves with that clock.
//! A claim's age is its clock's last reading minus its stamp, plus all the running time of later runs.
//!
//! An age counts from the claim's sync, and a stamp is taken before that. So a reading leaves out the longest wait
//! for a sync, and no stamp ever stands in for a reading.
//!
//! The readings are in one frame, which is overwritten in place and never synced. A reading that is
//! old, lost or unread is too small, so the claims seem younger and are kept for longer.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use bytes::Bytes;
use swell_protocol::Time;
use swell_protocol::custody::Promise;
use swell_protocol::wire::{Field, List, Malformed, Sink};

use crate::disk::Disk;
use crate::format5;
use crate::frame::{Note, Seal};

pub(crate) const NOTE: Note = Note { name: "ages", label: "ages.4", copies: 1 };
/// The most clocks that the file holds.
const MAX_CLOCKS: usize = 8192;

/// Runs, each with some nanoseconds.
type Readings = List<([u8; 8], u64), { 2 * MAX_CLOCKS }>;

/// When a claim was saved, by one run's clock, and under which retention.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Stamp {
    pub run: u64,
    pub time: Duration,
    pub promise: Promise,
}

impl Stamp {
    /// False if the claim is still in a segment of format 3 or 4, which stored no retention.
    pub fn has_retention(self) -> bool {
        self.promise.slots > 0
    }

    /// Its retention, or the `old` one if it has none.
    pub fn promise_or(self, old: Promise) -> Promise {
        if self.has_retention() { self.promise } else { self.promise.longer(old) }
    }
}

impl Field for Stamp {
    fn write(&self, sink: &mut impl Sink) {
        sink.put(&self.run.to_le_bytes()).put(&(self.time.as_nanos() as u64));
        sink.put(&self.promise.slots).put(&(self.promise.time.as_millis() as u64));
        sink.put(&self.promise.is_timed).put(&self.promise.may_be_longer);
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        let (stamp, may_be_longer) = (format5::stamp(input)?, Field::read(input)?);
        Ok(Self { promise: Promise { may_be_longer, ..stamp.promise }, ..stamp })
    }
}

/// Lower bounds on two parts of the running time since a run began.
#[derive(Clone, Copy, Default)]
pub(crate) struct Clock {
    /// Until it ended, less its longest wait for a sync.
    pub reading: Duration,
    /// Since it ended.
    pub since: Duration,
}

pub(crate) type Clocks = BTreeMap<u64, Clock>;

/// The clocks, in memory.
pub(crate) struct Ages {
    now: Stamp,
    earlier: Clocks,
    ticked_at: Option<Time>,
    /// The longest time from a stamp of this run to the end of its sync.
    longest_save: Duration,
}

impl Ages {
    pub fn new(run: u64) -> Self {
        let now = Stamp { run, ..Stamp::default() };
        Self { now, earlier: Clocks::new(), ticked_at: None, longest_save: Duration::ZERO }
    }

    /// Sets the retention of the stamps to come.
    pub fn set_promise(&mut self, promise: Promise) {
        self.now.promise = promise;
    }

    pub fn promise(&self) -> Promise {
        self.now.promise
    }

    /// Advances every clock, and reads this run's.
    pub fn tick(&mut self, now: Time) -> Stamp {
        let passed = self.ticked_at.replace(now).map_or(Duration::ZERO, |before| now - before);
        self.earlier.values_mut().for_each(|clock| clock.since += passed);
        self.now.time += passed;
        self.now
    }

    /// A save with this stamp has waited for its sync until now, at least.
    pub fn on_wait(&mut self, stamp: Stamp) {
        self.longest_save = self.longest_save.max(self.now.time - stamp.time);
    }

    /// Takes the clocks that a file has.
    pub fn merge(&mut self, found: Clocks) {
        for (run, Clock { reading, since }) in found {
            let known = self.earlier.entry(run).or_default();
            *known = Clock { reading: reading.max(known.reading), since: since.max(known.since) };
        }
    }

    /// The least time that has passed since a claim with this stamp was synced.
    pub fn age(&mut self, stamp: Stamp) -> Duration {
        let clock = match stamp.run == self.now.run {
            true => self.own(),
            false => *self.earlier.entry(stamp.run).or_default(),
        };
        clock.reading.saturating_sub(stamp.time) + clock.since
    }

    fn own(&self) -> Clock {
        Clock { reading: self.now.time - self.longest_save, since: Duration::ZERO }
    }

    /// Forgets the clocks of all earlier runs but these.
    pub fn retain(&mut self, runs: &BTreeSet<u64>) {
        self.earlier.retain(|run, _| runs.contains(run));
    }

    pub fn clocks(&self) -> Clocks {
        self.earlier.clone().into_iter().chain([(self.now.run, self.own())]).collect()
    }
}

/// The file lists each run's reading, and then the time since that run. Format 4 has only the first.
pub(crate) fn read(disk: &dyn Disk, seal: &Seal) -> io::Result<Clocks> {
    let mut clocks = Clocks::new();
    for (run, nanos) in NOTE.read::<Readings>(disk, seal)?.into_iter().flat_map(|it| it.0) {
        let (run, time) = (u64::from_le_bytes(run), Duration::from_nanos(nanos));
        let first = Clock { reading: time, since: Duration::ZERO };
        clocks.entry(run).and_modify(|clock| clock.since = time).or_insert(first);
    }
    Ok(clocks)
}

pub(crate) fn write(disk: &dyn Disk, seal: &Seal, clocks: Clocks) -> io::Result<()> {
    let both = |(run, it): (u64, Clock)| {
        [it.reading, it.since].map(|time| (run.to_le_bytes(), time.as_nanos() as u64))
    };
    let readings = clocks.into_iter().take(MAX_CLOCKS).flat_map(both);
    NOTE.write::<Readings>(disk, seal, &List(readings.collect()))
}

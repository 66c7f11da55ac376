//! The table of jobs, with the indexes that keep a tick's work small when an emptied node has a job for every root.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swell_codec::{Commitment, Root};
use swell_types::seam::{Goal, Progress};
use swell_types::{Header, IndexSet, PeerId, Slot, Time};

/// What is missing of one root.
#[derive(Clone, Debug, PartialEq)]
pub struct Need {
    pub commitment: Commitment,
    /// With no header, the block is in no peer's list, and its holders must be sought.
    pub header: Option<Header>,
    pub goal: Goal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Resting { until: Time },
    Fetching { idle: Duration },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Wait {
    /// Readiness does not depend on the job.
    Background,
    /// Only the drain of this peer depends on the job.
    Offered(PeerId),
    Awaited,
    /// The job has gained nothing within its patience.
    Unobtainable,
}

/// Offered blocks come last, and before them pins with no holder. Otherwise the fewest turns go first, and then the newest.
type Rank = (bool, bool, u32, Reverse<Slot>);

#[derive(Clone, Debug)]
pub struct Job {
    pub need: Need,
    pub phase: Phase,
    pub wait: Wait,
    pub listers: Vec<PeerId>,
    pub progress: Progress,
    /// The most checked chunks that any fetch has reached.
    pub best: u32,
    /// The time spent on fetching since the last gain.
    pub stalled: Duration,
    pub turns: u32,
    /// True if a relay has found a holder. It sends nothing until it has the whole block.
    pub is_relayed: bool,
    /// Once they have been asked, the peers that have the whole block from this node's downtime.
    pub whole_at: Option<IndexSet>,
    /// When the peer of [`Wait::Offered`] last offered the block.
    pub offered_at: Time,
}

impl Job {
    pub fn new(need: Need, wait: Wait, from: Time) -> Self {
        let (listers, progress, best, stalled, turns, is_relayed, whole_at) = Default::default();
        let phase = Phase::Resting { until: from };
        Self {
            need,
            phase,
            wait,
            listers,
            progress,
            best,
            stalled,
            turns,
            is_relayed,
            whole_at,
            offered_at: from,
        }
    }

    /// True of a pin whose holder has not been found.
    pub fn is_unlocated(&self) -> bool {
        self.need.header.is_none() && self.listers.is_empty()
    }

    /// True if readiness waits for a pin that only a relay could bring.
    pub fn awaits_relay(&self) -> bool {
        self.wait == Wait::Awaited && self.is_unlocated()
    }

    pub fn offerer(&self) -> Option<PeerId> {
        if let Wait::Offered(peer) = self.wait { Some(peer) } else { None }
    }

    /// Ends the rest that has followed a turn.
    pub fn wake(&mut self, now: Time) {
        if self.turns > 0 && matches!(self.phase, Phase::Resting { .. }) {
            self.phase = Phase::Resting { until: now };
        }
    }

    fn rank(&self) -> Rank {
        let slot = self.need.header.map_or(Slot::MAX, |header| header.slot);
        (self.offerer().is_some(), self.is_unlocated(), self.turns, Reverse(slot))
    }

    /// False of a live block that is still arriving.
    fn is_to_fetch(&self) -> bool {
        match self.wait {
            Wait::Background => !self.listers.is_empty() || !self.stalled.is_zero(),
            wait => wait == Wait::Awaited,
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Table {
    jobs: BTreeMap<Root, Box<Job>>,
    by_rank: BTreeSet<(Rank, Root)>,
    by_wait: BTreeSet<(Wait, Root)>,
    /// This node's own roots that have no header.
    pins: BTreeSet<Root>,
    to_fetch: usize,
    /// The roots whose jobs have come, gone or changed since this was last emptied.
    pub changed: BTreeSet<Root>,
}

impl Table {
    pub fn get(&self, root: Root) -> Option<&Job> {
        self.jobs.get(&root).map(|job| &**job)
    }

    pub fn insert(&mut self, root: Root, job: Box<Job>) {
        self.by_rank.insert((job.rank(), root));
        self.by_wait.insert((job.wait, root));
        self.pins.extend((job.need.header.is_none() && job.offerer().is_none()).then_some(root));
        self.to_fetch += usize::from(job.is_to_fetch());
        self.changed.insert(root);
        self.jobs.insert(root, job);
    }

    pub fn remove(&mut self, root: Root) -> Option<Box<Job>> {
        let job = self.jobs.remove(&root)?;
        self.by_rank.remove(&(job.rank(), root));
        self.by_wait.remove(&(job.wait, root));
        self.pins.remove(&root);
        self.to_fetch -= usize::from(job.is_to_fetch());
        self.changed.insert(root);
        Some(job)
    }

    /// Changes a root's job, if it has one.
    pub fn edit<T>(&mut self, root: Root, change: impl FnOnce(&mut Job) -> T) -> Option<T> {
        let mut job = self.remove(root)?;
        let result = change(&mut job);
        self.insert(root, job);
        Some(result)
    }

    /// All jobs, the most urgent first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (Root, &Job)> {
        self.by_rank.iter().map(|(_, root)| (*root, &*self.jobs[root]))
    }

    pub fn pins(&self) -> impl ExactSizeIterator<Item = (Root, &Job)> {
        self.pins.iter().map(|root| (*root, &*self.jobs[root]))
    }

    pub fn with(&self, wait: Wait) -> impl Iterator<Item = Root> {
        let edge = |byte| (wait, Root::from_bytes([byte; 32]));
        self.by_wait.range(edge(0)..=edge(u8::MAX)).map(|&(_, root)| root)
    }

    pub fn to_fetch(&self) -> usize {
        self.to_fetch
    }
}

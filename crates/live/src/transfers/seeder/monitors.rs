//! What the proposer's random sample say that they hold.
//!
//! An entry that acknowledges and withholds looks perfect to the proposer. Only other validators can
//! tell, so those that the proposer drew by lot are its *monitors*, and keep reporting their chunks.
//! That is the only evidence, and it only adds up: nobody is accused, silence helps no entry, and a
//! liar gains nothing by speaking first or often.
//!
//! The monitors of a chunk's own lane have it first, but they are so few that liars are most of them in
//! about one lane of five. So they speak for a young seed, and the whole sample for an older one.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::{IndexSet, PeerId};

#[derive(Default)]
pub(super) struct Monitors {
    /// How many of each lane's monitors are alive, and how many in all.
    of_lane: Vec<u32>,
    all: u32,
    /// All that each has reported. There is one for each member of the sample at most.
    reported: BTreeMap<PeerId, IndexSet>,
    /// By the chunk's index.
    holders: Vec<Holders>,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Holders {
    in_lane: u16,
    all: u16,
}

fn lacking(holders: u16, monitors: u32) -> f64 {
    (1.0 - f64::from(holders) / f64::from(monitors.max(1))).max(0.0)
}

impl Monitors {
    pub fn new(chunks: u32) -> Self {
        Self { holders: vec![Holders::default(); chunks as usize], ..Self::default() }
    }

    pub fn set_counts(&mut self, of_lane: Vec<u32>) {
        self.all = of_lane.iter().sum();
        self.of_lane = of_lane;
    }

    /// Takes in a monitor's report. `is_of_its_lane` is asked about each chunk that is news.
    pub fn hear(&mut self, monitor: PeerId, held: &IndexSet, is_of_its_lane: impl Fn(u32) -> bool) {
        let reported = self.reported.entry(monitor).or_default();
        let news = held.intersection(&(0..self.holders.len() as u32).into()).difference(reported);
        reported.add_all(&news);
        for index in news.iter() {
            let holders = &mut self.holders[index as usize];
            holders.all = holders.all.saturating_add(1);
            holders.in_lane = holders.in_lane.saturating_add(is_of_its_lane(index).into());
        }
    }

    pub fn has_reported(&self, monitor: PeerId) -> bool {
        self.reported.contains_key(&monitor)
    }

    /// Whether a monitor says that it holds so many chunks.
    pub fn holds(&self, monitor: PeerId, chunks: u32) -> bool {
        self.reported.get(&monitor).is_some_and(|held| held.len() >= chunks)
    }

    /// Whether most of the monitors hold so many chunks.
    pub fn most_hold(&self, chunks: u32) -> bool {
        2 * self.reported.values().filter(|held| held.len() >= chunks).count() as u32 > self.all
    }

    /// The greatest number of chunks that most of the monitors hold.
    pub fn held_by_most(&self) -> u32 {
        let mut counts = Vec::from_iter(self.reported.values().map(IndexSet::len));
        counts.sort_unstable();
        counts.into_iter().nth_back(self.all as usize / 2).unwrap_or(0)
    }

    /// True if most monitors hold so many chunks, and none has reported fewer.
    pub fn have_enough(&self, chunks: u32) -> bool {
        self.most_hold(chunks) && self.reported.values().all(|held| held.len() >= chunks)
    }

    /// Whether a monitor says that it holds any of these chunks.
    pub fn holds_any(&self, monitor: PeerId, mut chunks: Range<u32>) -> bool {
        self.reported.get(&monitor).is_some_and(|held| chunks.any(|index| held.contains(index)))
    }

    /// How many monitors hold a chunk, which is all that the questions below ask of it.
    pub fn holders(&self, index: u16) -> Holders {
        self.holders[usize::from(index)]
    }

    /// The share of its lane's monitors that lack a chunk. If there are none, all of them do.
    pub fn lacking_in(&self, lane: usize, index: u16) -> f64 {
        lacking(self.holders[usize::from(index)].in_lane, self.of_lane.get(lane).map_or(0, |&n| n))
    }

    /// The share of all monitors that lack it.
    pub fn lacking_overall(&self, index: u16) -> f64 {
        lacking(self.holders[usize::from(index)].all, self.all)
    }

    /// Whether it has spread, and no more lack it than may be liars. The proposer is one of the honest.
    pub fn may_all_honest_hold(&self, index: u16) -> bool {
        let holders = u32::from(self.holders[usize::from(index)].all);
        self.has_spread(index) && holders + (self.all + 1) / 3 >= self.all
    }

    /// Whether most of all the monitors hold it.
    pub fn has_spread(&self, index: u16) -> bool {
        self.lacking_overall(index) < 0.5
    }
}

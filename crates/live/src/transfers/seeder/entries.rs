//! The proposer's record of what each entry was given, and of what was lost on the way.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::deliveries::Deliveries;
use super::sums::{RunningSum, Sums};
use crate::links::{Link, Links};
use crate::{IndexSet, PeerId, Time};

#[derive(Default)]
pub(super) struct Entries {
    /// True once some peer has reported chunks, and so has taken the header.
    pub is_header_taken: bool,
    /// One for each contact at most.
    entries: BTreeMap<PeerId, Entry>,
    /// When the newest chunk left that was lost.
    lost_until: Time,
    /// The uplink is to blame for the chunks that left before this time and were lost.
    excused_until: Time,
}

#[derive(Default)]
struct Entry {
    /// The chunks that it was given, less those known to be lost on the way.
    seeds: Vec<Seed>,
    /// Those of them that were taken back. It has them all the same.
    taken_back: IndexSet,
    proofs: BTreeSet<u32>,
    /// How many of its chunks did not arrive.
    lost: u32,
    /// How many of those do not count against it, since the uplink has lost a whole margin.
    excused: u32,
    /// Which chunks did not arrive. When a link falls silent, all that is in flight counts as lost.
    missed: IndexSet,
    has_been_silent: bool,
    /// How many of those the proposer's uplink does not explain, since other entries lose far fewer.
    own_losses: f64,
    has_refused: bool,
    sums: Sums,
}

impl Entry {
    /// How many of its chunks have been acknowledged.
    fn arrived(&self, link: Option<&Link>) -> f64 {
        let since = link.and_then(Link::unacknowledged_since);
        self.seeds.partition_point(|seed| since.is_none_or(|since| seed.given_at < since)) as f64
    }
}

/// Counts of chunks.
#[derive(Default)]
pub(super) struct Fates {
    pub arrived: f64,
    /// Those that the uplink may have lost, and those that only their entries can have.
    pub lost: f64,
    pub lost_by_entries: f64,
    /// Those of unknown fate that left before the end of a gap in the deliveries.
    pub in_gap: f64,
    /// The others of unknown fate that left no later than one that was lost.
    pub suspect: f64,
    /// When a packet last got through to any contact, as far as acknowledgements show.
    pub delivered_until: Time,
}

impl Fates {
    /// Chunks in a gap are taken to be lost, suspect ones to fare like those whose fate is known, and later ones to arrive.
    pub fn likely_lost(&self) -> f64 {
        let lost = self.lost + self.lost_by_entries;
        lost + self.in_gap + self.suspect * lost / (self.arrived + lost).max(1.0)
    }
}

pub(super) struct Seed {
    pub index: u16,
    pub given_at: Time,
    /// Whether it went back into its lane's queue, since it was not confirmed in time.
    pub is_taken_back: bool,
}

/// So few chunks say little of a path.
const FEW: f64 = 16.0;
/// Chance may make an entry lose this many times the usual share, and this share more.
const CHANCE: (f64, f64) = (1.5, 0.1);

/// The share of some chunks that were lost. A few losses among a few chunks count for little.
pub(super) fn loss_share(arrived: f64, lost: f64) -> f64 {
    lost / (arrived + lost + FEW)
}

/// What is known.
impl Entries {
    /// In the order in which they were given.
    pub fn seeds(&self, peer: PeerId) -> &[Seed] {
        self.entries.get(&peer).map_or(&[], |entry| &entry.seeds)
    }

    /// The fold of `add` over an entry's seeds. A long one may be a moment old, and is kept in `sum`.
    pub fn fold<T: Copy + Default>(
        &self,
        now: Time,
        peer: PeerId,
        sum: impl Fn(&Sums) -> &RunningSum<T>,
        add: impl Fn(T, &Seed) -> T,
    ) -> T {
        let entry = self.entries.get(&peer);
        entry.map(|entry| sum(&entry.sums).fold(now, &entry.seeds, add)).unwrap_or_default()
    }

    pub fn lost(&self, peer: PeerId) -> f64 {
        self.entries.get(&peer).map_or(0.0, |entry| (entry.lost - entry.excused).into())
    }

    pub fn own_losses(&self, peer: PeerId) -> f64 {
        self.entries.get(&peer).map_or(0.0, |entry| entry.own_losses)
    }

    pub fn count(&self, peer: PeerId) -> u32 {
        self.seeds(peer).len() as u32
    }

    /// When any of these peers was last given a seed of this kind.
    pub fn latest(
        &self,
        peers: impl Iterator<Item = PeerId>,
        is_of_kind: impl Fn(&Seed) -> bool,
    ) -> Option<Time> {
        let last = |peer| Some(self.seeds(peer).iter().rfind(|seed| is_of_kind(seed))?.given_at);
        peers.filter_map(last).max()
    }

    /// Every peer that has been given anything.
    pub fn peers(&self) -> impl Iterator<Item = PeerId> {
        self.entries.keys().copied()
    }

    /// The share of its chunks that did not arrive.
    pub fn loss(&self, peer: PeerId) -> f64 {
        loss_share(self.count(peer).into(), self.lost(peer))
    }

    /// What has become of the chunks, and what the `news` of all links suggests about the others.
    pub fn fates(&self, links: &Links, news: &Deliveries) -> Fates {
        let mut fates = Fates { delivered_until: news.until, ..Fates::default() };
        for (&peer, entry) in &self.entries {
            let arrived = entry.arrived(links.get(peer));
            let unknown_until = |until| {
                (entry.seeds.partition_point(|seed| seed.given_at <= until) as f64 - arrived)
                    .max(0.0)
            };
            let in_gap = unknown_until(news.gap_until);
            fates.arrived += arrived;
            fates.lost = fates.lost + f64::from(entry.lost) - entry.own_losses;
            fates.lost_by_entries += entry.own_losses;
            fates.in_gap += in_gap;
            fates.suspect += (unknown_until(self.lost_until) - in_gap).max(0.0);
        }
        fates
    }

    pub fn has_proof(&self, peer: PeerId, group: u32) -> bool {
        self.entries.get(&peer).is_some_and(|entry| entry.proofs.contains(&group))
    }

    pub fn has_chunk_in(&self, peer: PeerId, chunks: Range<u32>) -> bool {
        self.seeds(peer).iter().rev().any(|seed| chunks.contains(&seed.index.into()))
    }

    /// Whether a chunk that is in its lane's queue has been to this entry before.
    pub fn has_had(&self, peer: PeerId, index: u16) -> bool {
        self.entries.get(&peer).is_some_and(|entry| entry.taken_back.contains(index.into()))
    }

    pub fn has_refused(&self, peer: PeerId) -> bool {
        self.entries.get(&peer).is_some_and(|entry| entry.has_refused)
    }
}

/// What changes that.
impl Entries {
    pub fn give_chunk(&mut self, now: Time, peer: PeerId, index: u16) {
        let seed = Seed { index, given_at: now, is_taken_back: false };
        self.entries.entry(peer).or_default().seeds.push(seed);
    }

    pub fn give_proof(&mut self, peer: PeerId, group: u16) {
        self.entries.entry(peer).or_default().proofs.insert(group.into());
    }

    pub fn on_lost_proof(&mut self, peer: PeerId, group: u16) {
        self.entries.entry(peer).and_modify(|entry| _ = entry.proofs.remove(&group.into()));
    }

    /// Notes that a chunk did not arrive, and says whether it still counted as this entry's.
    pub fn on_lost(&mut self, peer: PeerId, index: u16) -> bool {
        let Some(entry) = self.entries.get_mut(&peer) else { return false };
        let Some(position) = entry.seeds.iter().rposition(|seed| seed.index == index) else {
            return false;
        };
        let given_at = entry.seeds[position].given_at;
        self.lost_until = self.lost_until.max(given_at);
        entry.excused += u32::from(given_at < self.excused_until);
        entry.lost += 1;
        entry.sums = Sums::default();
        entry.missed.insert(index.into());
        entry.taken_back.remove(index.into());
        !entry.seeds.remove(position).is_taken_back
    }

    /// The chunks that were taken for lost on their way to a silent entry, which now says that it has them.
    pub fn take_found(&mut self, peer: PeerId, held: &IndexSet) -> IndexSet {
        let entry = self.entries.get_mut(&peer).filter(|entry| entry.has_been_silent);
        let Some(entry) = entry else { return IndexSet::EMPTY };
        let found = entry.missed.intersection(held);
        entry.missed = entry.missed.difference(&found);
        found
    }

    /// Notes that an entry has dropped all that it was given, and returns the chunks that were its.
    pub fn on_refuse(&mut self, peer: PeerId) -> Vec<u16> {
        let entry = self.entries.entry(peer).or_default();
        entry.has_refused = true;
        entry.proofs.clear();
        entry.sums = Sums::default();
        entry.taken_back = IndexSet::EMPTY;
        entry.seeds.drain(..).filter(|seed| !seed.is_taken_back).map(|seed| seed.index).collect()
    }

    /// Tells each entry's own losses from those of the uplink, which all entries share. The median is
    /// the measure, so a third can neither hide their losses nor make those of others stand out.
    pub fn review_losses(&mut self, links: &Links) {
        let known = |peer, entry: &Entry| entry.arrived(links.get(peer)) + f64::from(entry.lost);
        let fates = self.entries.iter().map(|(&peer, entry)| (entry.lost, known(peer, entry)));
        let shares = fates.filter(|&(_, known)| known > 0.0).map(|(lost, n)| f64::from(lost) / n);
        let mut shares: Vec<_> = shares.collect();
        shares.sort_by(f64::total_cmp);
        let Some(usual) = shares.get(shares.len().saturating_sub(1) / 2) else { return };
        for (&peer, entry) in &mut self.entries {
            let by_chance = (CHANCE.0 * usual + CHANCE.1) * known(peer, entry) + FEW;
            entry.own_losses = (f64::from(entry.lost) - by_chance).max(0.0);
        }
    }

    /// Blames the uplink for all that is lost of the chunks that left before this time.
    pub fn excuse_losses(&mut self, until: Time) {
        if std::mem::replace(&mut self.excused_until, until) < until {
            self.entries.values_mut().for_each(|entry| entry.excused = entry.lost);
        }
    }

    pub fn note_silence(&mut self, links: &Links) {
        for (&peer, entry) in &mut self.entries {
            entry.has_been_silent |= !links.is_live(peer);
        }
    }

    pub fn readmit(&mut self, peer: PeerId) {
        self.entries.entry(peer).and_modify(|entry| entry.has_refused = false);
    }

    /// Returns each entry's seeds that are overdue, which no longer count as its own.
    pub fn take_back(&mut self, is_overdue: impl Fn(&Seed) -> bool) -> BTreeMap<PeerId, Vec<u16>> {
        let mut overdue: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (&peer, entry) in &mut self.entries {
            for seed in entry.seeds.iter_mut().filter(|s| !s.is_taken_back && is_overdue(s)) {
                seed.is_taken_back = true;
                entry.taken_back.insert(seed.index.into());
                overdue.entry(peer).or_default().push(seed.index);
            }
        }
        overdue
    }
}

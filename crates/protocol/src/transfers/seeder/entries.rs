//! The proposer's record of what each entry was given, and of whether it passed that on.
//!
//! An entry that acknowledges and withholds looks perfect to the proposer. Only its lane-mates can
//! tell, so those that the proposer drew by lot are its monitors. They say nothing while their lane
//! flows, and say what they hold when it has holes. An entry is accused while most of *all* the
//! monitors lack its chunks, so liars gain nothing by speaking first or often. That lasts for one
//! block at most, and only moves seeds to other entries.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use swell_codec::Layout;

use crate::links::{Link, Links};
use crate::{IndexSet, PeerId, Time};

/// An entry has this long, beyond the time on the wire, to copy a chunk: its queue and a burst.
const COPY_TIME: Duration = Duration::from_millis(70);
/// A monitor accuses an entry if it holds less than this share of what it should have had from it.
const ACCUSE_BELOW: f64 = 0.5;
/// The share is of what the monitor has from the best entry, which is taken to be this much at least.
const LEAST_BEST: f64 = 0.25;
/// An accusation takes this many missing chunks, since one may simply have been lost.
const MIN_MISSING: usize = 2;

#[derive(Default)]
pub(super) struct Entries {
    /// One for each contact at most.
    entries: BTreeMap<PeerId, Entry>,
}

#[derive(Default)]
struct Entry {
    /// The chunks that it was given, less those known to be lost on the way.
    seeds: Vec<Seed>,
    /// When it was given each group's proof.
    proofs: BTreeMap<u32, Time>,
    /// The monitors whose latest word is that they lack this entry's chunks.
    accusers: BTreeSet<PeerId>,
    /// Those whose latest word is that they hold them.
    vouchers: BTreeSet<PeerId>,
    /// How many of its chunks did not arrive, and how many more it was accused of withholding.
    lost: u32,
    withheld: u32,
    is_accused: bool,
    is_vouched: bool,
    has_refused: bool,
}

struct Seed {
    index: u16,
    given_at: Time,
    /// Whether it went back into its lane's queue, on the monitors' word.
    is_taken_back: bool,
}

/// The seeds of one entry that a monitor should have had.
#[derive(Default)]
struct Expected {
    arrived: usize,
    /// Positions in the entry's list.
    missing: Vec<usize>,
}

impl Expected {
    fn len(&self) -> f64 {
        (self.arrived + self.missing.len()) as f64
    }
}

impl Entry {
    /// Its seeds from before a time, beside what a monitor holds.
    fn expected(&self, before: Time, held: &IndexSet, layout: Layout) -> Expected {
        let mut expected = Expected::default();
        for (position, seed) in self.seeds.iter().enumerate().filter(|(_, s)| s.given_at <= before)
        {
            let group = layout.group_of(seed.index.into());
            // An entry cannot pass on a chunk while another sits on its proof.
            let had_proof = match self.proofs.get(&group) {
                Some(&proof_at) => proof_at <= before,
                None => layout.chunks_of(group).any(|index| held.contains(index)),
            };
            match (had_proof, held.contains(seed.index.into())) {
                (false, _) => {}
                (true, true) => expected.arrived += 1,
                (true, false) => expected.missing.push(position),
            }
        }
        expected
    }
}

/// What one of a lane's monitors says that it holds.
#[derive(Clone, Copy)]
pub(super) struct Testimony<'a> {
    pub monitor: PeerId,
    pub held: &'a IndexSet,
    /// All of the lane's monitors.
    pub sample: &'a [PeerId],
}

/// The share of some chunks that were lost. A few losses among a few chunks count for little.
pub(super) fn loss_share(arrived: f64, lost: f64) -> f64 {
    const FEW: f64 = 16.0;
    lost / (arrived + lost + FEW)
}

impl Entries {
    fn seeds(&self, peer: PeerId) -> &[Seed] {
        self.entries.get(&peer).map_or(&[], |entry| &entry.seeds)
    }

    pub fn count(&self, peer: PeerId) -> u32 {
        self.seeds(peer).len() as u32
    }

    /// The chunks that it wasted, and those that it has been given since this time. While any monitor
    /// lacks its chunks, all of them.
    pub fn at_risk(&self, peer: PeerId, since: Time) -> u32 {
        let Some(entry) = self.entries.get(&peer) else { return 0 };
        let recent = self.count_since(peer, since) + entry.withheld;
        entry.lost + if entry.accusers.is_empty() { recent } else { self.count(peer) }
    }

    /// The share of its chunks that did not arrive.
    pub fn loss(&self, peer: PeerId) -> f64 {
        let lost = self.entries.get(&peer).map_or(0, |entry| entry.lost);
        loss_share(self.count(peer).into(), lost.into())
    }

    /// How many chunks have been acknowledged, and how many were lost.
    pub fn arrived_and_lost(&self, links: &Links) -> (f64, f64) {
        self.entries.iter().fold((0.0, 0.0), |(arrived, lost), (&peer, entry)| {
            let since = links.get(peer).and_then(Link::unacknowledged_since);
            let on_the_way = since.map_or(0, |since| self.count_since(peer, since));
            (arrived + f64::from(self.count(peer) - on_the_way), lost + f64::from(entry.lost))
        })
    }

    fn count_since(&self, peer: PeerId, since: Time) -> u32 {
        self.count(peer) - self.seeds(peer).partition_point(|seed| seed.given_at < since) as u32
    }

    pub fn has_proof(&self, peer: PeerId, group: u32) -> bool {
        self.entries.get(&peer).is_some_and(|entry| entry.proofs.contains_key(&group))
    }

    pub fn has_chunk_in(&self, peer: PeerId, chunks: Range<u32>) -> bool {
        self.seeds(peer).iter().rev().any(|seed| chunks.contains(&seed.index.into()))
    }

    pub fn has_refused(&self, peer: PeerId) -> bool {
        self.entries.get(&peer).is_some_and(|entry| entry.has_refused)
    }

    pub fn is_accused(&self, peer: PeerId) -> bool {
        self.entries.get(&peer).is_some_and(|entry| entry.is_accused)
    }

    /// Whether half of all the monitors hold its chunks.
    pub fn is_vouched(&self, peer: PeerId) -> bool {
        self.entries.get(&peer).is_some_and(|entry| entry.is_vouched)
    }

    /// Whether it has been heard from since it was given chunks that it then withheld. If not, it may
    /// only have crashed.
    pub fn is_liar(&self, peer: PeerId, links: &Links) -> bool {
        let withheld = self.seeds(peer).iter().filter(|seed| seed.is_taken_back);
        let since = withheld.map(|seed| seed.given_at).max();
        let rtt = links.rtt(peer).unwrap_or_default();
        since.zip(links.get(peer)).is_some_and(|(since, link)| link.heard_at() >= since + rtt)
    }

    pub fn give_chunk(&mut self, now: Time, peer: PeerId, index: u16) {
        let seed = Seed { index, given_at: now, is_taken_back: false };
        self.entries.entry(peer).or_default().seeds.push(seed);
    }

    pub fn give_proof(&mut self, now: Time, peer: PeerId, group: u16) {
        self.entries.entry(peer).or_default().proofs.insert(group.into(), now);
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
        let is_taken_back = entry.seeds.remove(position).is_taken_back;
        entry.lost += 1;
        entry.withheld -= u32::from(is_taken_back);
        !is_taken_back
    }

    /// Notes that an entry has dropped all that it was given, and returns the chunks that were its.
    pub fn on_refuse(&mut self, peer: PeerId) -> Vec<u16> {
        let entry = self.entries.entry(peer).or_default();
        entry.has_refused = true;
        entry.proofs.clear();
        entry.withheld = 0;
        entry.seeds.drain(..).filter(|seed| !seed.is_taken_back).map(|seed| seed.index).collect()
    }

    pub fn readmit(&mut self, peer: PeerId) {
        self.entries.entry(peer).and_modify(|entry| entry.has_refused = false);
    }

    /// Takes a monitor's list of what it holds as its word on each of the lane's other `contacts`.
    /// Returns the chunks of the accused that it lacks, which no longer count as theirs.
    pub fn hear(
        &mut self,
        now: Time,
        Testimony { monitor, held, sample }: Testimony,
        contacts: impl Iterator<Item = PeerId>,
        layout: Layout,
        links: &Links,
    ) -> Vec<u16> {
        let expected = contacts.filter(|&peer| peer != monitor).filter_map(|peer| {
            // The way from entry to monitor is no longer than the way through here.
            let rtts = [peer, monitor].into_iter().filter_map(|p| links.get(p)?.recent_rtt());
            let due_before = now.before(rtts.sum::<Duration>() + COPY_TIME);
            Some((peer, self.entries.get(&peer)?.expected(due_before, held, layout)))
        });
        let expected: Vec<_> = expected.collect();
        // A monitor that is behind with every entry shows only that its own link is slow.
        let judged = expected.iter().filter(|(_, expected)| expected.len() >= MIN_MISSING as f64);
        let shares: Vec<_> =
            judged.map(|(_, expected)| expected.arrived as f64 / expected.len()).collect();
        let best = shares.iter().copied().reduce(f64::max).filter(|_| shares.len() > 1);
        let least = ACCUSE_BELOW * best.unwrap_or(1.0).max(LEAST_BEST);
        let mut withheld = Vec::new();
        for (peer, expected) in expected {
            let entry = self.entries.get_mut(&peer).expect("it has been given seeds");
            let is_lacking = expected.missing.len() >= MIN_MISSING
                && (expected.arrived as f64) < least * expected.len();
            if is_lacking {
                entry.accusers.insert(monitor);
            } else {
                entry.accusers.remove(&monitor);
            }
            if expected.arrived > 0 && !is_lacking {
                entry.vouchers.insert(monitor);
            } else {
                entry.vouchers.remove(&monitor);
            }
            entry.is_vouched = 2 * entry.vouchers.len() >= sample.len();
            entry.is_accused = 2 * entry.accusers.len() >= sample.len();
            if entry.is_accused && is_lacking {
                for position in expected.missing {
                    let seed = &mut entry.seeds[position];
                    if !std::mem::replace(&mut seed.is_taken_back, true) {
                        entry.withheld += 1;
                        withheld.push(seed.index);
                    }
                }
            }
        }
        withheld
    }

    pub fn check_invariants(&self) {
        for entry in self.entries.values() {
            assert_eq!(
                entry.withheld as usize,
                entry.seeds.iter().filter(|seed| seed.is_taken_back).count()
            );
        }
    }
}

#[cfg(test)]
mod tests;

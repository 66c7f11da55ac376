//! The proposer's record of what each entry was given, and of whether it passed that on.
//!
//! An entry that acknowledges and withholds looks perfect to the proposer. Only its lane-mates can
//! tell, so the proposer's contacts among them are its witnesses. They say nothing while their lane
//! flows. When one complains the others are asked too, and the majority decides. That lasts for one
//! block and only moves seeds to other entries, so false witness gains little.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use swell_codec::Layout;

use crate::peers::Peers;
use crate::{IndexSet, Lanes, PeerId, Time};

/// An entry has this long, beyond the time on the wire, to copy a chunk: its queue and a burst.
const COPY_TIME: Duration = Duration::from_millis(70);
/// A witness accuses an entry if it holds less than this share of what it should have had from it.
const ACCUSE_BELOW: f64 = 0.2;
/// A witness vouches for an entry if it holds at least this share.
const VOUCH_FROM: f64 = 0.5;
/// An accusation takes two missing chunks, and one more for each 3% of loss on the uplink.
const CHUNKS_PER_LOSS: f64 = 33.0;
/// An entry's loss is taken over this many more chunks than it got, so that its first few count little.
const LOSS_PRIOR: u32 = 4;

#[derive(Default)]
pub(super) struct Entries {
    /// One for each contact at most.
    entries: BTreeMap<PeerId, Entry>,
    given: u32,
    lost: u32,
}

#[derive(Default)]
struct Entry {
    /// The chunks that it was given and when, less those known to be lost.
    chunks: Vec<(Time, u16)>,
    lost: u32,
    /// The groups whose proofs it was given.
    proofs: IndexSet,
    /// Each witness's latest word: whether it has this entry's chunks.
    testimony: BTreeMap<PeerId, bool>,
    has_refused: bool,
}

/// What most witnesses say of an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Testimony {
    Vouched,
    Unknown,
    Accused,
}

impl Entry {
    fn accusers(&self) -> usize {
        self.testimony.values().filter(|&&has| !has).count()
    }

    fn testimony(&self) -> Testimony {
        match (2 * self.accusers()).cmp(&self.testimony.len()) {
            std::cmp::Ordering::Less => Testimony::Vouched,
            std::cmp::Ordering::Equal => Testimony::Unknown,
            std::cmp::Ordering::Greater => Testimony::Accused,
        }
    }
}

impl Entries {
    fn chunks(&self, peer: PeerId) -> &[(Time, u16)] {
        self.entries.get(&peer).map_or(&[], |entry| &entry.chunks)
    }

    pub fn count(&self, peer: PeerId) -> u32 {
        self.chunks(peer).len() as u32
    }

    /// How many of its chunks were given since then.
    pub fn count_since(&self, peer: PeerId, since: Time) -> u32 {
        self.count(peer) - self.chunks(peer).partition_point(|&(at, _)| at < since) as u32
    }

    /// How many chunks were given to entries, and are not known to be lost on the way.
    pub fn placed(&self) -> u32 {
        self.given - self.lost
    }

    pub fn has_proof(&self, peer: PeerId, group: u32) -> bool {
        self.entries.get(&peer).is_some_and(|entry| entry.proofs.contains(group))
    }

    pub fn has_chunk_in(&self, peer: PeerId, chunks: Range<u32>) -> bool {
        self.chunks(peer).iter().rev().any(|&(_, index)| chunks.contains(&index.into()))
    }

    pub fn has_refused(&self, peer: PeerId) -> bool {
        self.entries.get(&peer).is_some_and(|entry| entry.has_refused)
    }

    /// By how much the share of its chunks that did not arrive exceeds that of all entries.
    pub fn excess_loss(&self, peer: PeerId) -> f64 {
        let lost = self.entries.get(&peer).map_or(0, |entry| entry.lost);
        f64::from(lost) / f64::from(lost + self.count(peer) + LOSS_PRIOR)
            - f64::from(self.lost) / f64::from(self.given.max(1))
    }

    pub fn testimony(&self, peer: PeerId) -> Testimony {
        self.entries.get(&peer).map_or(Testimony::Unknown, Entry::testimony)
    }

    /// Whether it is accused, and by more than one witness.
    pub fn is_convicted(&self, peer: PeerId) -> bool {
        let entry = self.entries.get(&peer);
        entry.is_some_and(|entry| entry.testimony() == Testimony::Accused && entry.accusers() > 1)
    }

    pub fn give_chunk(&mut self, now: Time, peer: PeerId, index: u16) {
        self.given += 1;
        self.entries.entry(peer).or_default().chunks.push((now, index));
    }

    pub fn give_proof(&mut self, peer: PeerId, group: u16) {
        self.entries.entry(peer).or_default().proofs.insert(group.into());
    }

    /// Notes that a chunk did not arrive, and says whether it still counted as this entry's.
    pub fn on_lost(&mut self, peer: PeerId, index: u16) -> bool {
        let Some(entry) = self.entries.get_mut(&peer) else { return false };
        let Some(place) = entry.chunks.iter().rposition(|&(_, given)| given == index) else {
            return false;
        };
        entry.chunks.remove(place);
        entry.lost += 1;
        self.lost += 1;
        true
    }

    /// Notes that an entry has dropped all that it was given, and returns those chunks.
    pub fn on_refuse(&mut self, peer: PeerId) -> Vec<u16> {
        let entry = self.entries.entry(peer).or_default();
        entry.has_refused = true;
        entry.proofs = IndexSet::EMPTY;
        self.given -= entry.chunks.len() as u32;
        entry.chunks.drain(..).map(|(_, index)| index).collect()
    }

    pub fn readmit(&mut self, peer: PeerId) {
        self.entries.entry(peer).and_modify(|entry| entry.has_refused = false);
    }

    /// Takes a witness's list of what it holds as its word on each entry of its lane. Returns the
    /// chunks of the accused that it lacks, which no longer count as theirs.
    pub fn hear(
        &mut self,
        now: Time,
        (witness, held): (PeerId, &IndexSet),
        layout: Layout,
        lanes: &Lanes,
        peers: &Peers,
    ) -> Vec<u16> {
        let mut withheld = Vec::new();
        let enough = 2 + (CHUNKS_PER_LOSS * peers.capacity.uplink_loss()) as usize;
        for (&peer, entry) in &mut self.entries {
            if peer == witness || lanes.lane_of(peer) != lanes.lane_of(witness) {
                continue;
            }
            // The way from entry to witness is no longer than the way through here.
            let rtts = [peer, witness].into_iter().filter_map(|p| peers.links.get(p)?.recent_rtt());
            let due_before = now.before(rtts.sum::<Duration>() + COPY_TIME);
            // An entry cannot pass on a chunk while another sits on its proof.
            let is_due = |&&(at, index): &&(Time, u16)| {
                let group = layout.group_of(index.into());
                at <= due_before
                    && (entry.proofs.contains(group)
                        || layout.chunks_of(group).any(|c| held.contains(c)))
            };
            let due: Vec<u16> =
                entry.chunks.iter().filter(is_due).map(|&(_, index)| index).collect();
            let arrived = due.iter().filter(|&&index| held.contains(index.into())).count() as f64;
            if arrived > 0.0 && arrived >= VOUCH_FROM * due.len() as f64 {
                entry.testimony.insert(witness, true);
            } else if due.len() >= enough && arrived < ACCUSE_BELOW * due.len() as f64 {
                entry.testimony.insert(witness, false);
                if entry.testimony() == Testimony::Accused {
                    let is_gone = |&mut (at, index): &mut (Time, u16)| {
                        at <= due_before && !held.contains(index.into())
                    };
                    withheld.extend(entry.chunks.extract_if(.., is_gone).map(|(_, index)| index));
                }
            }
        }
        withheld
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.lost, self.entries.values().map(|entry| entry.lost).sum::<u32>());
        assert!(
            self.entries.values().map(|entry| entry.chunks.len() as u32).sum::<u32>()
                <= self.placed()
        );
    }
}

#[cfg(test)]
mod tests;

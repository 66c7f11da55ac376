//! The proposer's record of what each entry was given, and of whether it passed that on.
//!
//! An entry that acknowledges and withholds looks perfect to the proposer. Only its lane-mates can
//! tell, so they are its witnesses. They say nothing while their lane flows. When one complains,
//! the lane's other contacts are asked too, and the majority decides. A verdict lasts for one block
//! and only moves seeds to other entries, so false witness gains little.

use std::collections::BTreeMap;
use std::time::Duration;

use swell_codec::Layout;

use super::contacts::Contacts;
use super::peers::Peers;
use crate::{IndexSet, PeerId, Time};

/// An entry has this long, beyond the time on the wire, to copy a chunk to a lane-mate.
const COPY_TIME: Duration = Duration::from_millis(70);
/// A witness accuses an entry if it holds less than this share of what it should have had from it...
const ACCUSE_BELOW: f64 = 0.2;
/// ...and vouches for it if it holds this share.
const VOUCH_FROM: f64 = 0.5;
/// An accusation takes one more missing chunk for each 3% of loss on the uplink.
const CHUNKS_PER_LOSS: f64 = 33.0;

#[derive(Default)]
pub(super) struct Entries {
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
    /// Each witness's latest word: whether it has these chunks.
    testimony: BTreeMap<PeerId, bool>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Repute {
    Vouched,
    Untested,
    Accused,
}

impl Entries {
    pub fn count(&self, peer: PeerId) -> u32 {
        self.entries.get(&peer).map_or(0, |entry| entry.chunks.len() as u32)
    }

    /// How many of its chunks were given since then.
    pub fn count_since(&self, peer: PeerId, since: Time) -> u32 {
        let given = self.entries.get(&peer).map_or(&[][..], |entry| &entry.chunks);
        (given.len() - given.partition_point(|&(at, _)| at < since)) as u32
    }

    /// How many chunks were given to entries, and are not known to be lost.
    pub fn placed(&self) -> u32 {
        self.given - self.lost
    }

    pub fn gave_chunk(&mut self, now: Time, peer: PeerId, index: u16) {
        self.given += 1;
        self.entries.entry(peer).or_default().chunks.push((now, index));
    }

    pub fn gave_proof(&mut self, peer: PeerId, group: u16) {
        self.entries.entry(peer).or_default().proofs.insert(group.into());
    }

    pub fn has_proof(&self, peer: PeerId, group: u32) -> bool {
        self.entries.get(&peer).is_some_and(|entry| entry.proofs.contains(group))
    }

    pub fn has_chunk_in(&self, peer: PeerId, chunks: std::ops::Range<u32>) -> bool {
        let given = self.entries.get(&peer).map_or(&[][..], |entry| &entry.chunks);
        given.iter().rev().any(|&(_, index)| chunks.contains(&index.into()))
    }

    /// Notes that a chunk did not arrive, and says whether it had been given to this entry.
    pub fn lost_chunk(&mut self, peer: PeerId, index: u16) -> bool {
        let Some(entry) = self.entries.get_mut(&peer) else { return false };
        let place = entry.chunks.iter().rposition(|&(_, given)| given == index);
        entry.lost += u32::from(place.is_some());
        self.lost += u32::from(place.is_some());
        place.map(|place| entry.chunks.remove(place)).is_some()
    }

    /// By how much the share of its chunks that did not arrive exceeds that of all entries'. It is
    /// discounted while there have been few.
    pub fn excess_loss(&self, peer: PeerId) -> f64 {
        let lost = self.entries.get(&peer).map_or(0, |entry| entry.lost);
        f64::from(lost) / f64::from(lost + self.count(peer) + 4)
            - f64::from(self.lost) / f64::from(self.given.max(1))
    }

    pub fn repute(&self, peer: PeerId) -> Repute {
        let Some(entry) = self.entries.get(&peer) else { return Repute::Untested };
        let balance: i32 = entry.testimony.values().map(|&has| if has { 1 } else { -1 }).sum();
        match balance {
            ..0 => Repute::Accused,
            0 => Repute::Untested,
            _ => Repute::Vouched,
        }
    }

    /// Whether more than one witness agrees that this entry withholds.
    pub fn is_convicted(&self, peer: PeerId) -> bool {
        let accusers = |entry: &Entry| entry.testimony.values().filter(|&&has| !has).count();
        self.repute(peer) == Repute::Accused
            && self.entries.get(&peer).is_some_and(|e| accusers(e) > 1)
    }

    /// Takes a witness's list of what it holds as its word on each entry of its lane. Returns the
    /// chunks of the accused that it lacks, which are no longer counted as given.
    pub fn hear(
        &mut self,
        witness: PeerId,
        held: &IndexSet,
        layout: Layout,
        contacts: &Contacts,
        peers: &Peers,
    ) -> Vec<u16> {
        let lanes = contacts.epoch.lanes();
        let mut withheld = Vec::new();
        // A few chunks in a row may simply have been lost.
        let enough = 2 + (CHUNKS_PER_LOSS * peers.uplink.gauge.loss()) as usize;
        for (&peer, entry) in &mut self.entries {
            if peer == witness || lanes.lane_of(peer) != lanes.lane_of(witness) {
                continue;
            }
            // The way from entry to witness is no longer than the way through here.
            let on_wire: Duration =
                [peer, witness].iter().filter_map(|&p| peers.link(p)?.recent_rtt()).sum();
            let due_before = peers.now.before(on_wire + COPY_TIME);
            // An entry cannot pass on a chunk while another sits on its proof.
            let is_due = |&(at, index): &(Time, u16)| {
                let group = layout.group_of(index.into());
                at <= due_before
                    && (entry.proofs.contains(group)
                        || layout.chunks_of(group).any(|other| held.contains(other)))
            };
            let due: Vec<u16> = entry.chunks.iter().filter(|c| is_due(c)).map(|c| c.1).collect();
            let arrived = due.iter().filter(|&&index| held.contains(index.into())).count() as f64;
            if arrived > 0.0 && arrived >= VOUCH_FROM * due.len() as f64 {
                entry.testimony.insert(witness, true);
            } else if due.len() >= enough && arrived < ACCUSE_BELOW * due.len() as f64 {
                entry.testimony.insert(witness, false);
                let accusers = entry.testimony.values().filter(|&&has| !has).count();
                if 2 * accusers > entry.testimony.len() {
                    let gone = entry
                        .chunks
                        .extract_if(.., |c| c.0 <= due_before && !held.contains(c.1.into()));
                    withheld.extend(gone.map(|(_, index)| index));
                }
            }
        }
        withheld
    }
}

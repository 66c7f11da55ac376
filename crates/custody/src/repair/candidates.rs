//! Signed headers that this node has not accepted, with the peers that list them.
//!
//! Such a header is early, expired, too large, or out of turn as far as this node knows. It is taken when
//! the chain names its proposer, or when enough peers list it.

use std::collections::BTreeMap;
use std::time::Duration;

use swell_codec::Root;
use swell_types::{Checked, Header, IndexSet, PeerId, PublicKey, Slot, Time};

/// Each source may always have so many candidates.
const OWN_SHARE: usize = 64;
/// Peers' lists may add more while there are fewer than this in all.
const COMMON_ROOM: usize = 65_536;
/// A candidate that nobody mentions for this long is forgotten.
const LIFETIME: Duration = Duration::from_secs(120);

#[derive(Clone, Debug)]
pub struct Candidate {
    pub header: Checked<Header>,
    /// The numbers of the peers that list it.
    pub listers: IndexSet,
    /// The latest end that a lister has given for its promise.
    pub owed_until: Time,
    /// The latest slot at which a lister's validator set for this header begins.
    pub set_from: Slot,
    mentioned_at: Time,
    source: Source,
}

/// A peer that lists a header.
#[derive(Clone, Copy, Debug)]
pub struct Lister {
    pub peer: PeerId,
    /// The end of its promise.
    pub until: Time,
    /// The first slot of its validator set for the header.
    pub set_from: Slot,
}

/// Whose share a candidate takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Lister(PeerId),
    Signer(PublicKey),
}

impl Candidate {
    pub fn listers(&self) -> impl Iterator<Item = PeerId> {
        self.listers.iter().map(PeerId)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Candidates {
    all: BTreeMap<(Root, Slot, PublicKey), Candidate>,
    counts: BTreeMap<Source, usize>,
}

fn key(header: &Header) -> (Root, Slot, PublicKey) {
    (header.commitment.root(), header.slot, header.proposer)
}

impl Candidates {
    pub fn get(&self, header: &Header) -> Option<&Candidate> {
        self.all.get(&key(header))
    }

    pub fn iter(&self) -> impl Iterator<Item = &Candidate> {
        self.all.values()
    }

    /// The root's header with the latest slot.
    pub fn latest(&self, root: Root) -> Option<Header> {
        let (_, last) =
            self.all.range(..=(root, Slot::MAX, PublicKey([u8::MAX; 32]))).next_back()?;
        Some(*last.header).filter(|header| header.commitment.root() == root)
    }

    /// Notes a header, and the peer that lists it. Does nothing if there is no room.
    pub fn add(&mut self, now: Time, header: Checked<Header>, lister: Option<Lister>) {
        if self.get(&header).is_none() {
            let source =
                lister.map_or(Source::Signer(header.proposer), |it| Source::Lister(it.peer));
            let count = self.counts.entry(source).or_default();
            if *count >= OWN_SHARE && (lister.is_none() || self.all.len() >= COMMON_ROOM) {
                return;
            }
            *count += 1;
            let listers = IndexSet::EMPTY;
            let new = Candidate {
                header,
                listers,
                owed_until: now,
                set_from: 0,
                mentioned_at: now,
                source,
            };
            self.all.insert(key(&header), new);
        }
        if let Some((candidate, lister)) = self.all.get_mut(&key(&header)).zip(lister) {
            candidate.listers.insert(lister.peer.0);
            candidate.owed_until = candidate.owed_until.max(lister.until);
            candidate.set_from = candidate.set_from.max(lister.set_from);
            candidate.mentioned_at = now;
        }
    }

    pub fn remove(&mut self, header: &Header) -> Option<Candidate> {
        let candidate = self.all.remove(&key(header))?;
        self.counts.entry(candidate.source).and_modify(|count| *count -= 1);
        Some(candidate)
    }

    pub fn forget_old(&mut self, now: Time) {
        let old = self.iter().filter(|candidate| now - candidate.mentioned_at >= LIFETIME);
        for header in Vec::from_iter(old.map(|candidate| candidate.header)) {
            self.remove(&header);
        }
        self.counts.retain(|_, count| *count > 0);
    }
}

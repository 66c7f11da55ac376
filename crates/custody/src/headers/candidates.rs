//! Signed headers that this node has not accepted, with the peers that list them.
//!
//! Such a header is early, expired, too large, or out of turn as far as this node knows. It is taken when
//! the chain names its proposer, or when enough peers list it. A full table forgets only the candidates that are settled.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swell_codec::Root;
use swell_types::{Checked, Header, IndexSet, PeerId, PublicKey, Slot, Time};

/// Each source may always have so many candidates.
const OWN_SHARE: usize = 64;
/// Peers' lists share this room. Each may add to it while it has fewer than are free, so that no liar can fill it.
const COMMON_ROOM: usize = 65_536;
/// A candidate that nobody mentions for this long is forgotten.
const LIFETIME: Duration = Duration::from_secs(120);

/// What has become of a candidate when it was last judged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fate {
    /// Too few peers list it.
    InDoubt,
    /// Its block should be kept, but the ledger has no room.
    NoRoom,
    /// Its block is kept already, or is not wanted.
    Settled,
}

#[derive(Clone, Debug)]
pub struct Candidate {
    pub header: Checked<Header>,
    /// The numbers of the peers that list it.
    pub listers: IndexSet,
    /// Those of them that have accepted the header.
    pub vouchers: IndexSet,
    /// When the first of those was heard, or else when the header came.
    pub seen_at: Time,
    /// The latest end that a lister has given for its promise.
    pub owed_until: Time,
    /// The latest slot at which a lister's validator set for this header begins.
    pub set_from: Slot,
    mentioned_at: Time,
    source: Source,
    fate: Fate,
}

/// A peer that lists a header.
#[derive(Clone, Copy, Debug)]
pub struct Lister {
    pub peer: PeerId,
    /// False if it only keeps the block, and has not accepted the header.
    pub vouches: bool,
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
    all: BTreeMap<Key, Candidate>,
    by_fate: [BTreeSet<Key>; 3],
    counts: BTreeMap<Source, usize>,
    held_at: Time,
}

type Key = (Root, Slot, PublicKey);

fn key(header: &Header) -> Key {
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
        self.of(root).next().map(|candidate| *candidate.header)
    }

    /// Those of one root, the latest first.
    pub fn of(&self, root: Root) -> impl Iterator<Item = &Candidate> {
        let keys = (root, 0, PublicKey([0; 32]))..=(root, Slot::MAX, PublicKey([u8::MAX; 32]));
        self.all.range(keys).rev().map(|(_, candidate)| candidate)
    }

    pub fn with(&self, fate: Fate) -> impl Iterator<Item = &Candidate> {
        self.by_fate[fate as usize].iter().map(|key| &self.all[key])
    }

    pub fn set_fate(&mut self, header: &Header, fate: Fate) {
        if let Some(candidate) = self.all.get_mut(&key(header)) {
            self.by_fate[std::mem::replace(&mut candidate.fate, fate) as usize]
                .remove(&key(header));
            self.by_fate[fate as usize].insert(key(header));
        }
    }

    fn has_room(&self, source: Source) -> bool {
        let free = COMMON_ROOM.saturating_sub(self.all.len());
        let room =
            if matches!(source, Source::Lister(_)) { free.max(OWN_SHARE) } else { OWN_SHARE };
        self.counts.get(&source).is_none_or(|&count| count < room)
    }

    /// Makes room for a header that a peer lists. Returns false if too few candidates are settled for that.
    pub fn make_room(&mut self, header: &Header, peer: PeerId) -> bool {
        while self.get(header).is_none() && !self.has_room(Source::Lister(peer)) {
            let Some(settled) = self.with(Fate::Settled).next().map(|it| it.header) else {
                return false;
            };
            self.remove(&settled);
        }
        true
    }

    /// Renews every candidate, since a slower peer's list may yet come to it.
    pub fn hold(&mut self, now: Time) {
        self.held_at = now;
    }

    /// Notes a header, and the peer that lists it, for which the caller has [made room](Self::make_room).
    /// A header that nobody lists is dropped once its signer's share is full.
    pub fn add(&mut self, now: Time, header: Checked<Header>, lister: Option<Lister>) {
        if self.get(&header).is_none() {
            let source =
                lister.map_or(Source::Signer(header.proposer), |it| Source::Lister(it.peer));
            if !self.has_room(source) {
                return;
            }
            *self.counts.entry(source).or_default() += 1;
            self.by_fate[Fate::InDoubt as usize].insert(key(&header));
            let listers = IndexSet::EMPTY;
            let new = Candidate {
                header,
                listers,
                vouchers: IndexSet::EMPTY,
                seen_at: now,
                owed_until: now,
                set_from: 0,
                mentioned_at: now,
                source,
                fate: Fate::InDoubt,
            };
            self.all.insert(key(&header), new);
        }
        if let Some((candidate, lister)) = self.all.get_mut(&key(&header)).zip(lister) {
            candidate.listers.insert(lister.peer.0);
            if lister.vouches
                && candidate.vouchers.insert(lister.peer.0)
                && candidate.vouchers.len() == 1
            {
                candidate.seen_at = now;
            }
            candidate.owed_until = candidate.owed_until.max(lister.until);
            candidate.set_from = candidate.set_from.max(lister.set_from);
            candidate.mentioned_at = now;
        }
    }

    pub fn remove(&mut self, header: &Header) -> Option<Candidate> {
        let candidate = self.all.remove(&key(header))?;
        self.counts.entry(candidate.source).and_modify(|count| *count -= 1);
        self.by_fate[candidate.fate as usize].remove(&key(header));
        Some(candidate)
    }

    pub fn forget_old(&mut self, now: Time) {
        let old = self.iter().filter(|it| now - it.mentioned_at.max(self.held_at) >= LIFETIME);
        for header in Vec::from_iter(old.map(|candidate| candidate.header)) {
            self.remove(&header);
        }
        self.counts.retain(|_, count| *count > 0);
    }
}

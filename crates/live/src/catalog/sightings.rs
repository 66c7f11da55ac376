//! A cache of the checked headers that the catalog has not admitted, and the budget for checking them.
//!
//! The live path has no use for a header that is old, early or out of turn. Custody and signing do, so it is
//! checked and reported all the same. Each peer has its own [`Shares`] of that work, so liars cannot use up
//! an honest peer's. A header in the cache costs nothing when it comes again.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::FxBuildHasher;

use crate::shares::Shares;
use crate::{BlockId, Checked, Header, PeerId, Time};

/// The checks in a second, and for how long they are saved up: for each peer, and for all beyond that.
const EACH: (f64, Duration) = (0.5, Duration::from_secs(4));
const COMMON: (f64, Duration) = (100.0, Duration::from_secs(1));
/// The size of the cache. The oldest header makes way, after 40 s at the full budget.
const MAX_HEADERS: usize = 4096;

pub(super) struct Sightings {
    shares: Shares,
    /// By a hash of the block's identifier, which halves an entry. A collision costs only another check.
    headers: BTreeMap<u64, Box<Checked<Header>>>,
    /// The keys of `headers`, oldest first.
    order: VecDeque<u64>,
}

impl Sightings {
    pub fn new() -> Self {
        Self { shares: Shares::new(EACH, COMMON), headers: BTreeMap::new(), order: VecDeque::new() }
    }

    pub fn get(&self, id: BlockId) -> Option<Checked<Header>> {
        self.headers.get(&FxBuildHasher.hash_one(id)).map(|it| **it).filter(|it| it.id() == id)
    }

    /// This header, if the cache has it with the same signature.
    pub fn checked(&self, header: &Header) -> Option<Checked<Header>> {
        self.get(header.id()).filter(|known| **known == *header)
    }

    /// Charges one check to a peer. Returns false if the peer cannot pay for it.
    pub fn try_spend(&mut self, now: Time, peer: PeerId) -> bool {
        self.shares.try_spend(now, peer, 1)
    }

    pub fn insert(&mut self, header: Checked<Header>) {
        let key = FxBuildHasher.hash_one(header.id());
        if self.headers.insert(key, header.into()).is_none() {
            self.order.push_back(key);
        }
        let is_full = self.order.len() > MAX_HEADERS;
        if let Some(oldest) = self.order.pop_front_if(|_| is_full) {
            self.headers.remove(&oldest);
        }
    }
}

//! The fetches that one plan starts together.
//!
//! A node must catch up much faster than blocks are published, however small and many those are. So a plan starts as
//! many fetches as the downlink carries in a tick, and as their holders take requests for.

use rustc_hash::FxHashMap;
use swell_codec::{Commitment, Root};

use crate::PeerId;
use crate::timing::TICK;
use crate::transfers::{Env, MAX_OPEN_REQUESTS};

pub(super) struct Batch {
    bytes_left: u64,
    /// For each holder, the fetches under way that may ask it.
    open: FxHashMap<PeerId, usize>,
}

impl Batch {
    /// An empty batch, beside the fetches of the roots that are `coming`.
    pub fn new(coming: impl Iterator<Item = Root>, env: &Env) -> Self {
        let mut batch = Self {
            bytes_left: (env.peers.capacity.downlink() * TICK.as_secs_f64()) as u64,
            open: FxHashMap::default(),
        };
        coming.for_each(|root| batch.count_requests(root, env));
        batch
    }

    pub fn has_room(&self, block: Commitment, env: &Env) -> bool {
        let is_free = |peer| self.open.get(&peer).is_none_or(|&open| open < MAX_OPEN_REQUESTS);
        block.layout().block_bytes() <= self.bytes_left && holders(block.root(), env).all(is_free)
    }

    pub fn add(&mut self, block: Commitment, env: &Env) {
        self.bytes_left = self.bytes_left.saturating_sub(block.layout().block_bytes());
        self.count_requests(block.root(), env);
    }

    fn count_requests(&mut self, root: Root, env: &Env) {
        holders(root, env).for_each(|peer| *self.open.entry(peer).or_default() += 1);
    }
}

fn holders(root: Root, env: &Env) -> impl Iterator<Item = PeerId> {
    env.holders.get(root).into_iter().flat_map(|lookup| lookup.claims()).map(|(peer, _)| peer)
}

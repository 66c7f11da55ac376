//! How much of one block each key may still be sent by name.
//!
//! A quota outlasts its key's link, and the block's stay in memory. Otherwise a leech would have a new
//! one whenever it liked.

use std::time::Duration;

use rustc_hash::FxHashMap;
use swell_codec::Layout;

use crate::{PeerId, Time};

/// In this long a peer is sent by name what rebuilds a block, and a quarter more for losses. Only a
/// leech wants more.
pub(super) const QUOTA_PERIOD: Duration = Duration::from_secs(4);

/// The pieces that are left, and when there are more.
#[derive(Default)]
pub(super) struct Quota {
    pub proofs: u32,
    pub chunks: u32,
    renews_at: Time,
}

/// There is one entry for each validator at most.
#[derive(Default)]
pub(crate) struct Quotas(FxHashMap<PeerId, Quota>);

impl Quotas {
    /// The quota of a peer that asks now.
    pub(super) fn renewed(&mut self, now: Time, peer: PeerId, layout: Layout) -> &Quota {
        let quota = self.0.entry(peer).or_default();
        if now >= quota.renews_at {
            let (proofs, chunks) = (layout.groups(), layout.k() + layout.k() / 4);
            *quota = Quota { proofs, chunks, renews_at: now + QUOTA_PERIOD };
        }
        quota
    }

    pub(super) fn of(&mut self, peer: PeerId) -> Option<&mut Quota> {
        self.0.get_mut(&peer)
    }

    /// Whether any period is still running.
    pub fn is_in_force(&self, now: Time) -> bool {
        self.0.values().any(|quota| now < quota.renews_at)
    }
}

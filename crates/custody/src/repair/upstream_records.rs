//! A follower reads the records that its upstreams keep of its pins, and readiness waits for that.
//!
//! An upstream says whether it has any before it sends its list of blocks, so a round that has that list knows.

use std::collections::BTreeMap;
use std::time::Duration;

use swell_types::{PeerId, Time};

use crate::passes::Passes;

/// Readiness waits this long for an upstream's records, from its link or from the last lost pin that any has brought.
const PATIENCE: Duration = Duration::from_secs(20);

/// The linked upstreams that have records and have yet to return them all, each with the time at which it said so.
#[derive(Clone, Debug, Default)]
pub struct UpstreamRecords(BTreeMap<PeerId, Time>);

impl UpstreamRecords {
    pub fn on_has_records(&mut self, now: Time, peer: PeerId) {
        self.0.entry(peer).or_insert(now);
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.0.remove(&peer);
    }

    /// Begins the passes that are lacking, since a new round forgets those that run.
    pub fn read(&mut self, now: Time, passes: &mut Passes) {
        self.0.retain(|&peer, &mut since| passes.coverage(peer, since).is_none());
        self.0.keys().for_each(|&peer| passes.begin(now, peer, None));
    }

    pub fn are_awaited(&self, now: Time, passes: &Passes) -> bool {
        self.0.iter().any(|(&peer, &since)| {
            passes.coverage(peer, since).is_none()
                && now - since.max(passes.learnt_at().unwrap_or(since)) < PATIENCE
        })
    }
}

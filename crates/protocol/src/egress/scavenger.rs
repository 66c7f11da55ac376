//! The pace of all that is below a live block. It takes only what the uplink has to spare, and keeps
//! next to no queue in the router, so that a block finds the link empty.
//!
//! It sends while *all* of this node's traffic stays below a share of the uplink.

use std::time::Duration;

use crate::Time;
use crate::bucket::Bucket;

/// The share is at most this, which allows for an estimate that is a little high.
const MAX_SHARE: f64 = 0.9;
/// Traffic above the share is held against the scavenger for this long at most.
const MAX_DEBT: Duration = Duration::from_millis(50);

pub(super) struct Scavenger {
    /// The queue that there would be, if the uplink carried only the share.
    queue: Bucket,
}

impl Scavenger {
    pub fn new(uplink: f64) -> Self {
        Self { queue: Bucket::new(MAX_SHARE * uplink, Duration::ZERO) }
    }

    /// When that queue is empty.
    pub fn free_at(&self) -> Time {
        self.queue.free_at()
    }

    /// Counts a packet of any kind.
    pub fn on_sent(&mut self, now: Time, bytes: usize) {
        if self.queue.free_at() < now + MAX_DEBT {
            self.queue.spend(now, bytes);
        }
    }

    pub fn update(&mut self, uplink: f64) {
        self.queue.set_rate(MAX_SHARE * uplink);
    }
}

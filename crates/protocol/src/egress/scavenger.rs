//! The pace of all that is below a live block. It takes only what the uplink has to spare, and keeps
//! next to no queue in the router, so that a block finds the link empty.
//!
//! It sends while *all* of this node's traffic stays below a share of the uplink, and that share
//! falls if its own pieces are seen to meet a queue.

use std::time::Duration;

use super::Pace;
use crate::Time;
use crate::bucket::Bucket;
use crate::ledbat::Ledbat;

/// The share is at most this, which allows for an estimate that is a little high.
const MAX_SHARE: f64 = 0.9;
/// Traffic above the share is held against the scavenger for this long at most.
const MAX_DEBT: Duration = Duration::from_millis(50);

pub(super) struct Scavenger {
    /// The queue that there would be, if the uplink carried only the share.
    queue: Bucket,
    ledbat: Ledbat,
    /// Its pieces since the last update, less the live ones.
    lead: i64,
}

impl Scavenger {
    pub fn new(uplink: f64, target: Duration) -> Self {
        Self {
            queue: Bucket::new(MAX_SHARE * uplink, Duration::ZERO),
            ledbat: Ledbat::new(target),
            lead: 0,
        }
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

    pub fn on_piece(&mut self, pace: Pace) {
        self.lead += if pace == Pace::Scavenger { 1 } else { -1 };
    }

    /// Takes in the uplink's rate, and the queue in front of it. A queue that live pieces have made
    /// is no reason to be slow after them.
    pub fn update(&mut self, now: Time, uplink: f64, delay: Duration) {
        let is_ours = std::mem::take(&mut self.lead) > 0;
        self.ledbat.update(now, if is_ours { delay } else { Duration::ZERO });
        self.queue.set_rate(MAX_SHARE * self.ledbat.share() * uplink);
    }
}

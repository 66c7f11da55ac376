//! How each run ends: whatever has gone before, a block that the peers hold must still be had.
//!
//! From now on every peer is honest and holds every block, and the driver's jobs succeed.

use std::time::Duration;

use swell_fuzz::Block;
use swell_protocol::{FollowerId, PeerId, custody};

use crate::World;
use crate::script::Step;

/// What is promised to a client that keeps asking.
const PROMISE: Duration = Duration::from_secs(12);
/// A client asks again, and a peer dials again, this often.
const RETRY: Duration = Duration::from_secs(1);
/// A real transport sends only what it can afford. What this one has sent is paid off first, in bytes a second.
const LEAST_OVERHEAD_RATE: f64 = 21_000.0;

impl World {
    /// The validators or upstreams that have links.
    fn holders(&self) -> Vec<PeerId> {
        let validators = self.peers().filter(|&peer| FollowerId::of(peer).is_none());
        validators.filter(|peer| self.links.contains_key(peer)).collect()
    }

    fn dial_in(&mut self) {
        for peer in self.peers() {
            if self.links.get(&peer).is_none_or(|link| link.is_muddled) {
                self.connect(peer, 1_440);
            }
        }
    }

    pub fn check_progress(&mut self, block: &Block) {
        self.now += Duration::from_secs_f64(self.overhead_bytes as f64 / LEAST_OVERHEAD_RATE);
        self.dial_in();
        // All may be banned, or have left the roster.
        if !block.genuine || self.holders().is_empty() {
            return;
        }
        let (root, asked_at) = (block.header.id().root, self.now);
        let mut ask_at = asked_at;
        self.answered.clear();
        while !self.answered.contains(&root) {
            assert!(self.now - asked_at <= PROMISE, "a block that every peer holds does not come");
            if self.now >= ask_at {
                ask_at = self.now + RETRY;
                self.dial_in();
                self.give(custody::Input::Fetch(root, self.now + 2 * RETRY));
            }
            self.step(Step::Run { rounds: 1, is_healthy: true });
        }
    }
}

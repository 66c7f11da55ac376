//! How each run ends: whatever has gone before, a block that the peers hold must still be had.
//!
//! From now on every peer is honest and holds every block, and the driver's jobs succeed.

use std::time::Duration;

use swell_fuzz::{Block, CHAIN};
use swell_protocol::wire::Message;
use swell_protocol::{FollowerId, Header, Input, PeerId};

use crate::World;
use crate::script::Step;

/// What is promised to a client that keeps asking.
const PROMISE: Duration = Duration::from_secs(12);
/// A client asks again, and a peer dials again, this often.
const RETRY: Duration = Duration::from_secs(1);
/// A real transport sends only what it can afford. What this one has sent is paid off first, in bytes a second.
const LEAST_OVERHEAD_RATE: f64 = 21_000.0;
/// The alias under which a peer announces its stand-in to a follower. No subject has it.
pub const STAND_IN_ALIAS: u16 = u16::MAX;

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

    /// The run may have given the block's slot to another key. Then its holders have it as a supplied one.
    fn offer_stand_ins(&mut self, block: &Block) {
        let (root, slot) = (block.header.id().root, self.swarm().slot());
        let header = Block::with_root(root).unwrap().header;
        if let [epoch] = &self.epochs[..]
            && epoch.proposer_key(header.slot) == Some(header.proposer)
        {
            return;
        }
        for peer in self.holders() {
            let asked = &self.links.get(&peer).map(|link| &link.unanswered);
            if asked.is_some_and(|asked| asked.contains(&Message::Find(root))) {
                let header =
                    Header::stand_in(&CHAIN, self.key(peer), slot, block.header.commitment);
                let answer = match self.swarm().is_follower() {
                    true => Message::Announce(STAND_IN_ALIAS, header.into()),
                    false => Message::Headers(vec![header]),
                };
                self.send(peer, Some(answer), None);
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
                self.give(Input::Fetch(root, self.now + 2 * RETRY));
            }
            self.offer_stand_ins(block);
            self.step(Step::Run { rounds: 1, is_healthy: true });
        }
    }
}

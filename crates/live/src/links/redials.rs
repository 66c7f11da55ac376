//! The order in which peers that seem down are dialled again while dials are scarce.
//!
//! A dial to a dead peer lasts 2 s, and a node whose upload is capped has two under way at most. So such dials wait
//! in one queue, whoever wants them. The peer that was tried longest ago goes first. But a failure counts against a
//! peer only if others answered meanwhile, so after a cut of this node's own, the live peers go before the dead.

use std::time::Duration;

use super::Links;
use crate::cx::Cx;
use crate::{PeerId, Time};

/// Each such failure puts a peer back by this long, up to so many times. That exceeds one pass over 30 dead peers.
const SETBACK: (Duration, u32) = (Duration::from_secs(10), 3);

impl Links {
    /// True if a dial to this peer would wait for the next housekeeping.
    pub fn must_queue(&self, peer: PeerId) -> bool {
        self.dial_limit.is_some() && self.seems_down(peer)
    }

    /// Dials a peer that is due, now or in its turn, if there is room. `is_scout` says that a search wants it.
    pub(super) fn request_dial(&mut self, cx: &mut Cx, peer: PeerId, is_scout: bool) {
        if self.must_queue(peer) {
            *self.redials.entry(peer).or_default() |= is_scout;
        } else {
            self.start_dial(cx, peer, is_scout);
        }
    }

    fn start_dial(&mut self, cx: &mut Cx, peer: PeerId, is_scout: bool) {
        let room = if is_scout { self.scout_room() } else { self.dial_room() };
        if room > 0 && self.is_dial_due(cx.now, peer) && cx.repair.take_handshake(cx.now) {
            let dial = self.dials.entry(peer).or_default();
            (dial.is_under_way, dial.is_scout) = (true, is_scout);
            self.dials_under_way += 1;
            self.scouts += usize::from(is_scout);
            cx.output(crate::Output::Dial(peer));
        }
    }

    /// Empties the queue. Whoever still wants a peer that had no room asks again.
    pub(super) fn redial(&mut self, cx: &mut Cx) {
        let mut queue = Vec::from_iter(std::mem::take(&mut self.redials));
        queue.sort_by_key(|&(peer, _)| self.turn_of(peer));
        queue.into_iter().for_each(|(peer, is_scout)| self.start_dial(cx, peer, is_scout));
    }

    fn turn_of(&self, peer: PeerId) -> Time {
        let failures = self.dials.get(&peer).map_or(0, |dial| dial.own_failures);
        self.retry_at(peer) + SETBACK.0 * failures.min(SETBACK.1)
    }
}

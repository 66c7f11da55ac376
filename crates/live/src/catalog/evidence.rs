//! Passing on the two headers that show an equivocation.
//!
//! A liar can make such a pair for every slot that it has had, and each costs its receiver a message
//! on every link, in front of announcements. So only now and then does a pair go to everybody at once.
//! The others are told to one peer at each housekeeping, until every link has heard. Those peers tell theirs.

use std::collections::VecDeque;
use std::time::Duration;

use rand::seq::IteratorRandom;

use crate::cx::Cx;
use crate::peers::Peers;
use crate::wire::Message;
use crate::{Dropped, Header, PeerId, Time};

/// A pair goes to everybody at once no more often than this: twice in a slot of 6 s.
const BROADCAST_GAP: Duration = Duration::from_secs(3);
/// Any other goes to so many peers first. If each does the same, all but one node in 3,000 hear of it.
/// The rest are told when no pair is short of that, for as long as its slot is retained.
const FAN_OUT: usize = 8;
/// So many pairs wait. One that has had its fan-out makes way, or else the one whose turn is furthest off.
const MAX_WAITING: usize = 256;
/// A link on which so many messages wait is told nothing.
const BUSY_LINK: usize = 8;

#[derive(Default)]
pub(crate) struct Evidence {
    may_broadcast_at: Time,
    /// Each pair with the peers that have been told of it. They take turns.
    waiting: VecDeque<([Header; 2], Vec<PeerId>)>,
}

impl Evidence {
    /// A node whose upload `is_capped` has nothing to spare for it yet.
    pub fn on_found(&mut self, cx: &mut Cx, pair: [Header; 2], is_capped: bool, peers: &Peers) {
        let is_live = peers.members.live_slots().contains(&pair[0].slot);
        if is_live && !is_capped && cx.now >= self.may_broadcast_at {
            self.may_broadcast_at = cx.now + BROADCAST_GAP;
            for peer in peers.links.live() {
                cx.send(peer, Message::Headers(pair.to_vec()));
            }
            return;
        }
        if self.waiting.len() == MAX_WAITING {
            let passed_on = self.waiting.iter().rposition(|(_, told)| told.len() >= FAN_OUT);
            self.waiting.remove(passed_on.unwrap_or(MAX_WAITING - 1));
            cx.count_drop(Dropped::Evidence);
        }
        self.waiting.push_front((pair, Vec::new()));
    }

    pub fn tend(&mut self, cx: &mut Cx, peers: &Peers) {
        let next = self.waiting.iter().position(|(_, told)| told.len() < FAN_OUT);
        let Some((pair, mut told)) = self.waiting.remove(next.unwrap_or(0)) else { return };
        let untold = Vec::from_iter(peers.links.live().filter(|peer| !told.contains(peer)));
        let is_idle =
            |peer: &PeerId| peers.links.get(*peer).is_some_and(|it| it.backlog() < BUSY_LINK);
        if let Some(peer) = untold.iter().copied().filter(is_idle).choose(&mut cx.rng) {
            cx.send(peer, Message::Headers(pair.to_vec()));
            told.push(peer);
        }
        let is_retained = pair[0].slot >= peers.members.oldest_slot();
        if !untold.is_empty() && (told.len() < FAN_OUT || is_retained) {
            self.waiting.push_back((pair, told));
        }
    }
}

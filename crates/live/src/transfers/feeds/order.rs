//! How soon each feed of a block is due.
//!
//! A live block's feeds are served by their *level*, and those of one level take turns. A feed's level
//! rises with each *portion* that it has drawn, for whatever reason. So a peer that asks again, claims
//! loss or never says stop only goes behind the others. Where too many want the block, a level begins
//! at the peer's [priority](crate::Lanes::priority), which nobody can choose, so asking everybody wins
//! nothing. The higher levels, and old blocks, get only what the uplink has to spare.
//!
//! A level only postpones a feed, and leeches can ask for more than any uplink carries. Their backlog would then
//! fall due before every later block. So once a block is overdue, only its first level keeps a deadline.

use super::{Feed, Feeds, Log, Tuning};
use crate::PeerId;
use crate::transfers::scheduler::Rank;
use crate::transfers::verified::Verified;
use crate::wire::Hop;

/// A portion has so many pieces more, for the losses of a log that is still short.
pub(super) const FREE_PIECES: u32 = 16;

impl Feeds {
    /// Opens a standing feed of the lane, unless the peer has a feed, has said stop, or would be a spare
    /// one for which there is no room. Says whether it did.
    /// Subscribers come in the order of the `priority` that the overlay gives them.
    pub fn open_relay(&mut self, peer: PeerId, priority: usize) -> bool {
        let is_served = self.takers() < self.room || self.serves(priority);
        let opens = is_served && !self.feeds.contains_key(&peer);
        if opens {
            self.takers.insert(peer.0);
            let feed = self.feed(peer);
            feed.cursor = Some((Hop::Relay, 0));
            (feed.takes_lane, feed.is_subscribed) = (true, true);
            feed.priority = priority.min(u16::MAX.into()) as u32;
            self.wake([peer]);
        }
        opens
    }

    /// True if a subscriber with this priority is served however many there are.
    pub fn serves(&self, priority: usize) -> bool {
        priority < self.tuning.spare_level as usize
    }

    /// Opens a feed of the lane for a peer that has none, and says whether it did. It is served as one that asks by name is.
    pub fn open_guest(&mut self, peer: PeerId, priority: usize) -> bool {
        let is_new = !self.feeds.contains_key(&peer);
        if is_new {
            self.guests += usize::from(!self.takers.contains(peer.0));
            self.admit(peer, priority, true);
            self.feed(peer).cursor = Some((Hop::Relay, 0));
            self.wake([peer]);
        }
        is_new
    }

    /// How many peers have subscribed to the block, or asked for it, while it was live.
    pub fn takers(&self) -> usize {
        self.takers.len() as usize
    }

    /// The takers that could show a flood. Guests do not, since honest ones come in crowds.
    pub fn takers_but_guests(&self) -> usize {
        self.takers() - self.guests
    }

    /// Counts a peer that asks for a live block by name. Its priority counts once there is no room.
    pub fn admit(&mut self, peer: PeerId, priority: usize, takes_lane: bool) {
        if !self.takers.contains(peer.0) {
            let feed = self.feed(peer);
            (feed.priority, feed.takes_lane) = (priority.min(u16::MAX.into()) as u32, takes_lane);
            self.takers.insert(peer.0);
            if self.takers() - 1 == self.room {
                self.is_reordered = true;
            }
        }
    }

    /// A feed's rank and level, by what it has drawn so far.
    pub(super) fn standing(&self, feed: &Feed) -> (Rank, u32) {
        if !self.is_live {
            return (Rank::Spare, 0);
        }
        let Tuning { portion, with_losses, portion_levels, spare_level, .. } = self.tuning;
        let portions = |pieces: f64| feed.drawn / (pieces as u32 + FREE_PIECES);
        let paced = |log: &Log| with_losses * log.order.len() as f64;
        let hop = feed.cursor.map(|(hop, _)| hop);
        if hop == Some(Hop::Copy) && portions(paced(&self.seeds)) == 0 {
            return (self.copy_rank, 0);
        }
        let most = if feed.takes_lane { paced(&self.lane) } else { f64::INFINITY };
        let portions = portions(most.min(portion * f64::from(self.expected)));
        let counts = (feed.is_subscribed && hop == Some(Hop::Relay)) || self.takers() > self.room;
        let level = if counts { feed.priority } else { 0 } + portions * portion_levels as u32;
        let rank = if feed.takes_lane { Rank::Subscriber } else { Rank::Asker };
        let spare_level = if self.is_overdue && counts { 1 } else { spare_level as u32 };
        (if level < spare_level { rank } else { Rank::Spare }, level)
    }

    /// Every honest subscriber has had time to get the block.
    pub fn on_overdue(&mut self) {
        if !self.is_overdue {
            let before = self.spare_feeds();
            self.is_overdue = true;
            self.is_reordered |= self.spare_feeds() > before;
        }
    }

    fn spare_feeds(&self) -> usize {
        let standings = self.scheduled_peers().filter_map(|peer| self.standing_of(peer));
        standings.filter(|&(rank, _)| rank == Rank::Spare).count()
    }

    /// The rank and the level of a peer's feed, if that may have something to send.
    pub fn standing_of(&self, peer: PeerId) -> Option<(Rank, u32)> {
        self.feeds.get(&peer).filter(|feed| feed.is_scheduled).map(|feed| self.standing(feed))
    }

    /// The peers whose feeds may have something to send, in no order.
    pub fn scheduled_peers(&self) -> impl Iterator<Item = PeerId> {
        self.feeds.iter().filter(|(_, feed)| feed.is_scheduled).map(|(&peer, _)| peer)
    }

    pub fn is_idle(&self) -> bool {
        self.scheduled == 0
    }

    /// True if a feed lacks its place in its peer's queue.
    pub fn has_news(&self) -> bool {
        !self.woken.is_empty() || (self.is_reordered && !self.is_idle())
    }

    /// Says whether all feeds need new places, as they do if the block's deadline `has_moved`. They then count as woken.
    pub fn take_reordered(&mut self, has_moved: bool) -> bool {
        let is_reordered = std::mem::take(&mut self.is_reordered) || has_moved;
        if is_reordered && self.woken.len() < self.scheduled {
            let mut peers = Vec::from_iter(self.scheduled_peers());
            peers.sort_unstable();
            self.woken = peers.into();
        }
        is_reordered
    }

    /// The next feed that needs a place.
    pub fn take_woken(&mut self) -> Option<PeerId> {
        self.woken.pop_front()
    }

    /// Says which peers want a chunk that no asker has been sent. Proofs go first, so in a crowd one that asks for those
    /// does not count. A leech would be favoured without end, and sent no chunk.
    pub fn wants_unsent(&self, held: &Verified, is_crowd: bool) -> impl Fn(PeerId) -> bool {
        let unsent = held.chunks().difference(&self.sent);
        move |peer| {
            self.feeds.get(&peer).is_some_and(|feed| {
                feed.wanted_chunks.first_common(&unsent).is_some()
                    && !(is_crowd && feed.wanted_proofs.first_common(held.proofs()).is_some())
            })
        }
    }
}

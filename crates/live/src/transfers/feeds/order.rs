//! Which feed of a block is served next.
//!
//! A live block's feeds are served by their *level*, and those of one level take turns. A feed's level
//! rises with each *portion* that it has drawn, for whatever reason. So a peer that asks again, claims
//! loss or never says stop only goes behind the others. Where too many want the block, a level begins
//! at the peer's [priority](crate::Lanes::priority), which nobody can choose, so asking everybody wins
//! nothing. The higher levels, and old blocks, get only what the uplink has to spare.

use super::{Feed, Feeds, Log, Tuning};
use crate::links::Links;
use crate::transfers::scheduler::Rank;
use crate::transfers::turns::CROWD;
use crate::transfers::verified::Verified;
use crate::wire::Hop;
use crate::{PeerId, Time};

/// A portion has so many pieces more, for the losses of a log that is still short.
pub(super) const FREE_PIECES: u32 = 16;
/// The asker whose turn it is has one in so many of an old block's pieces, even if they have gone to others.
pub(super) const TURN_PART: u32 = 4;
/// So many askers are looked through for one that wants another chunk.
const MAX_LOOKS: usize = 64;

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
                self.requeue();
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
        (if level < spare_level as u32 { rank } else { Rank::Spare }, level)
    }

    /// The level of the feed of this rank that is served next.
    pub fn first_level(&self, rank: Rank) -> u32 {
        self.ready[rank as usize].front().map_or(0, |&(level, _)| level)
    }

    /// Sorts the ready feeds again, after a change that bears on all their levels.
    pub(super) fn requeue(&mut self) {
        for (_, peer) in std::mem::take(&mut self.ready).into_iter().flatten() {
            self.enqueue(peer);
        }
    }

    /// The spare feeds that may have something to send. All of an old block's are spare.
    pub fn ready_spares(&self) -> impl Iterator<Item = PeerId> {
        self.ready[Rank::Spare as usize].iter().map(|&(_, peer)| peer)
    }

    /// Makes a feed of an old block the next to be served, and says whether it is ready.
    pub fn put_first(&mut self, peer: PeerId) -> bool {
        let position = self.ready_spares().position(|other| other == peer);
        let position = position.filter(|_| !self.is_live);
        position.inspect(|&at| self.ready[Rank::Spare as usize].rotate_left(at)).is_some()
    }

    /// Lets the chunks of an old block that nobody has been sent go first, since askers can have the others
    /// from each other. So a lone holder that all ask sends little twice. Whoever's turn it is keeps a part.
    pub(super) fn favour_unsent(&mut self, now: Time, held: &Verified, links: &Links) {
        self.picks = self.picks.wrapping_add(1);
        self.preferred = held.chunks().difference(&self.sent);
        if self.picks.is_multiple_of(TURN_PART) || self.preferred.is_empty() {
            return;
        }
        // Proofs go first, so a leech that kept asking for them would be favoured without end, and sent no chunk.
        let is_crowd = self.ready[Rank::Spare as usize].len() > CROWD;
        let wants_unsent = |peer: PeerId| {
            let feed = &self.feeds[&peer];
            feed.wanted_chunks.first_common(&self.preferred).is_some()
                && !(is_crowd && feed.wanted_proofs.first_common(held.proofs()).is_some())
                && links.get(peer).and_then(|link| link.ready_at()).is_some_and(|at| at <= now)
        };
        let position = self.ready_spares().take(MAX_LOOKS).position(wants_unsent);
        let queue = &mut self.ready[Rank::Spare as usize];
        if let Some(feed) = position.and_then(|at| queue.remove(at)) {
            queue.push_front(feed);
        }
    }

    /// Puts a feed behind the others of its level.
    pub(super) fn enqueue(&mut self, peer: PeerId) {
        let (rank, level) = self.standing(&self.feeds[&peer]);
        let queue = &mut self.ready[rank as usize];
        queue.insert(queue.partition_point(|&(other, _)| other <= level), (level, peer));
    }
}

//! The one order in which transfers get a link, and the choice of the next piece.
//!
//! The uplink serves the lowest key of these three:
//!
//! | | it compares | in this order |
//! |---|---|---|
//! | 1 | the transfer's [`Tier`] | live, contested, items, old |
//! | 2 | the receiver's [`Rank`] | entry, lane-mate, subscriber, asker |
//! | 3 | the transfer's [`Turn`] | by its [`Ticket`], and then those that are ahead of their slots |
//!
//! In an [overload](crate::overlay::Overlays::is_overloaded) the turn goes before the rank. Newer blocks would otherwise
//! always have pieces of a higher rank, and the last receivers of older ones would starve.
//!
//! A peer of the spare rank waits with the old blocks, whatever the transfer's tier. Those who ask for
//! old blocks take [turns](super::turns), and have a part of the scavenger's pace whatever else waits for it.
//!
//! A peer's downlink is shared by tier and turn alone, which together are a transfer's [`Standing`].
//! Blocks that shared a slow downlink would all be late, so they take it one after the other: a transfer
//! waits while one before it has pieces for that peer. So a stalled block holds up nothing.
//!
//! Live blocks form one queue, oldest first, however long it grows. Two rules keep a proposer from delaying the others.
//! One that publishes more than its [share](super::shares) queues behind itself, and for far more behind all ranks
//! of the others. And a block that alone would make the next one late lets it pass.
//!
//! Nothing is chosen before it can leave. `egress` says when that is, for each [`Pace`].

mod picking;
mod quotas;
mod tickets;

use std::cmp::Reverse;
use std::time::Duration;

pub(crate) use self::picking::Outgoing;
use super::Env;
use super::quota::WIRE_COST;
use super::shares::Position;
use super::transfer::Transfer;
use crate::egress::Pace;
use crate::signal::Alias;
use crate::tunable::{millis, tunable};
use crate::{Slot, Time, seconds};

tunable! {
    /// A live block waits for an earlier one, if it can then still be in this long after its header.
    slack_ms = 1900.0;
    /// It waits for this long in any case, which lets a late one finish.
    least_wait_ms = 1100.0;
    /// A block reserves the downlink once it could not be in this long after its header, if it had it alone.
    /// The rest of its time is for the header's way here, the reservation's round trip and decoding.
    pressed_ms = 1400.0;
    /// A reservation moves on when its block will be in after this share of the sender's round trip.
    lead = 0.7;
    /// A block with a quota that takes a peer's downlink this long has it alone, even while this node has no piece of it to send.
    long_block_ms = 700.0;
    /// It has the link alone for this share of that time. Its last chunks come by few lanes, and leave room.
    hold = 0.8;
    /// A block waits for the rest of the last one's quota for up to this share of the time that it takes the peer's downlink.
    overlap_wait = 1.0;
}

impl Tuning {
    /// How long a block that `takes` so long may wait for one that is far longer.
    fn patience(self, takes: Duration) -> Duration {
        millis(self.slack_ms).saturating_sub(takes).max(millis(self.least_wait_ms))
    }
}

/// A live block is late after this long.
pub(super) const DEADLINE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Tier {
    Live,
    /// A live block that is one of several for its slot.
    Contested,
    /// Items that go ahead of their block.
    Items,
    Old,
}

/// What a peer is to a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rank {
    /// It gets seeds, for which everybody waits.
    Entry,
    /// It gets copies, for each of which a whole set of subscribers waits.
    Mate,
    /// It subscribes, or has moved this lane here for one block.
    Subscriber,
    /// It has asked for other chunks by name.
    Asker,
    /// It gets seeds that are of use only if earlier ones fail.
    LateEntry,
    /// It has drawn more than an honest peer usually needs, or has a low priority among too many.
    Spare,
}

impl Rank {
    pub const COUNT: usize = Self::Spare as usize + 1;
}

/// What a piece is sent for. The lowest goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Priority(pub Tier, pub Rank);

impl Priority {
    /// What is spare waits with the old blocks, whatever transfer it is of.
    pub fn of(tier: Tier, rank: Rank) -> Self {
        Self(if rank == Rank::Spare { Tier::Old } else { tier }, rank)
    }

    pub fn pace(self) -> Pace {
        match self {
            Self(Tier::Live, Rank::Entry) => Pace::Seed,
            Self(Tier::Live, _) => Pace::Live,
            _ => Pace::Scavenger,
        }
    }
}

/// A transfer's position among those of its tier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    Queued(Position, Part),
    /// Its slot is over, though links have room. So it has missed its time, as in an outage, and no queue has made it late.
    Stale(Reverse<Slot>, Part),
    /// Its slot has not begun.
    Early(Slot, Part),
    /// Items go as they came. Old blocks take turns, so that the askers of one cannot starve the rest.
    Any,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    Recipe,
    Block,
}

/// A live transfer's place in the queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Ticket {
    position: Position,
    /// When the slowest links would have it, if they had nothing else to carry.
    through_at: Time,
    /// How long it waits behind its proposer's earlier blocks, if those are in excess.
    pub debt: Duration,
    /// True if the slowest links need longer for it than the deadline.
    pub is_oversized: bool,
    /// The block that joined the queue just before it.
    after: Option<Alias>,
}

impl Ticket {
    /// True if its proposer has published far more than its share.
    pub fn is_excess(self) -> bool {
        self.position.is_excess
    }

    pub fn is_flood(self) -> bool {
        self.position.is_flood
    }

    pub fn at(now: Time) -> Self {
        Self {
            position: Position { is_excess: false, place: now, is_flood: false },
            through_at: now,
            debt: Duration::ZERO,
            is_oversized: false,
            after: None,
        }
    }
}

/// A transfer goes before those with a higher standing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Standing(Tier, Turn);

/// The order at one moment.
#[derive(Clone, Copy)]
pub(super) struct Order {
    pub slot: Slot,
    first_live: Slot,
    pub now: Time,
    pub is_overloaded: bool,
}

impl Order {
    pub fn at(now: Time, env: &Env) -> Self {
        let members = &env.peers.members;
        Self {
            now,
            slot: members.slot(),
            first_live: *members.live_slots().start(),
            is_overloaded: env.overlays.is_overloaded(now),
        }
    }

    pub fn standing(self, transfer: &Transfer) -> Standing {
        let slot = transfer.id().slot;
        let part = if transfer.label().is_block() { Part::Block } else { Part::Recipe };
        let is_just_published = transfer.is_own() && transfer.age(self.now) < DEADLINE;
        let turn = match transfer.ticket().filter(|_| transfer.tier() != Tier::Items) {
            None => Turn::Any,
            Some(_) if slot > self.slot => Turn::Early(slot, part),
            Some(ticket) if ticket.position.is_excess => Turn::Queued(ticket.position, part),
            Some(_)
                if slot < self.first_live && !transfer.may_outlast_slot() && !is_just_published =>
            {
                Turn::Stale(Reverse(slot), part)
            }
            // An own block's first seed goes at once, and gives it its place at the peers.
            Some(_) if transfer.is_unannounced() => {
                Turn::Queued(Ticket::at(Time::ZERO).position, part)
            }
            Some(ticket) => Turn::Queued(ticket.position, part),
        };
        Standing(transfer.tier(), turn)
    }
}

/// The time that a transfer takes at this rate, in bytes a second.
pub(super) fn time_at(transfer: &Transfer, rate: f64) -> Duration {
    seconds(WIRE_COST * transfer.held().layout().block_bytes() as f64 / rate)
}

/// The rate of the slowest links.
pub(super) fn pace(env: &Env) -> f64 {
    env.overlays.of(env.peers.members.current_epoch()).contacts().cost().likely_pace().max(1.0)
}

/// How many proposers share a slot.
pub(super) fn proposers(env: &Env) -> u32 {
    env.peers.members.proposers_per_slot(env.peers.members.slot()).max(1) as u32
}

/// A transfer that may have a piece for a peer of some rank. The fields are in the order of their weight.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Candidate {
    tier: Tier,
    is_excess: bool,
    /// The rank with which it competes against other transfers, and is paced.
    precedence: Rank,
    /// Subscribers that draw more than their share of earlier blocks must not hold up those that do not.
    level: u32,
    turn: Turn,
    rank: Rank,
    tie: u64,
    alias: Alias,
    is_old: bool,
}

impl Candidate {
    /// Of two that are otherwise equal, live ones go by the first of the `ties`, and old ones by the second.
    pub fn new(
        alias: Alias,
        Standing(own_tier, turn): Standing,
        (rank, level): (Rank, u32),
        ties: [u64; 2],
    ) -> Self {
        let Priority(tier, _) = Priority::of(own_tier, rank);
        let is_excess = matches!(turn, Turn::Queued(position, _) if position.is_excess);
        let tie = ties[usize::from(tier == Tier::Old)];
        Self {
            tier,
            is_excess,
            precedence: rank,
            rank,
            level,
            turn,
            tie,
            alias,
            is_old: own_tier == Tier::Old,
        }
    }

    /// This candidate in an overload, where all ranks that a live block needs compete as one.
    pub fn in_overload(self) -> Self {
        let is_needed = self.tier == Tier::Live && self.rank <= Rank::Asker;
        Self { precedence: if is_needed { Rank::Entry } else { self.rank }, ..self }
    }

    fn priority(&self) -> Priority {
        Priority(self.tier, self.precedence)
    }
}

#[cfg(test)]
mod tests;

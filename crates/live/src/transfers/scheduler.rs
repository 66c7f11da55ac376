//! The one order in which transfers get a link: earliest deadline first.
//!
//! Blocks, items, recipes and slices all have a [`Deadline`]. It is their arrival, plus their proposer's
//! [debt](super::shares), and never before their slot. So a transfer can be postponed, but later ones cannot pass it for ever.
//! Old blocks have none at their senders. Their receivers ask for them in the order of the gets, and the
//! askers take turns at what the uplink has to spare.
//!
//! A peer's downlink takes the transfers that have pieces for it in that order, so a stalled one holds up nothing.
//! On the uplink each hop is due a little after the one that feeds it: see [`Rank`]. Among transfers of about one age the
//! earlier hop therefore goes first, and in a backlog the earlier transfer. With no backlog, a block that is overdue is so
//! only at a few peers or at leeches. Seeds, for which everybody waits, then pass it.
//!
//! A sender can order only what it sends itself. A receiver that has no room for later transfers names its
//! [horizon](super::horizon).
//!
//! Nothing is chosen before it can leave. `egress` says when that is, for each [`Pace`](crate::egress::Pace).

mod picking;
mod quotas;
mod tickets;

use std::time::Duration;

pub(crate) use self::picking::Outgoing;
pub(super) use self::picking::Scheduler;
use super::quota::WIRE_COST;
use super::transfer::Transfer;
use super::{Env, Transfers};
use crate::timing::OVERDUE;
use crate::tunable::{millis, tunable};
use crate::{Membership, Time, seconds};

tunable! {
    /// A live block waits for an earlier one, if it can then still be in this long after its header.
    slack_ms = 1900.0;
    /// It waits for this long in any case, which lets a late one finish.
    least_wait_ms = 1100.0;
    /// A block that takes the slowest links this long is *long*: a round trip adds little to its time.
    long_block_ms = 700.0;
    /// Each [rank](Rank) of receivers, and each level of a feed, is due this long after the one before. With much less, a
    /// block that takes a second holds up the copies of the next, and the links idle in between.
    hop_ms = 1200.0;
    /// That time while the network is overloaded. Links then never idle, and the oldest block must not wait for later ones.
    overloaded_hop_ms = 400.0;
    /// An equivocator's blocks, unused items and stale blocks are postponed by this long. Nobody should wait for them.
    postponed_ms = 15000.0;
    /// A peer that has used up its grant sleeps for this much longer, so that it resumes in a burst.
    batching_ms = 8.0, at least 1.0;
}

impl Tuning {
    /// How long a block that `takes` so long may wait for one that is far longer.
    pub(super) fn patience(self, takes: Duration) -> Duration {
        millis(self.slack_ms).saturating_sub(takes).max(millis(self.least_wait_ms))
    }
}

/// A live block is late after this long.
pub(super) const DEADLINE: Duration = Duration::from_secs(2);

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
    /// It asks for an old block, has drawn more than an honest peer usually needs, or has a low priority among too many.
    Spare,
}

/// When a transfer is due, and what tells equals apart: blobs go as they began, and before the block that they make.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Deadline(Time, Time);

impl Deadline {
    /// That of old blocks, and of all else that goes only when the uplink has room to spare.
    pub const NONE: Self = Self(Time::NEVER, Time::NEVER);

    /// The deadline of the hop to a peer of this rank, whose feed has this level.
    fn of_hop(self, (rank, level): (Rank, u32), tuning: Tuning) -> Self {
        match rank {
            Rank::Spare => Self::NONE,
            _ => Self(self.0 + millis(tuning.hop_ms) * (rank as u32 + level), self.1),
        }
    }

    /// True if this transfer comes after the `other`, and is no part of the same block.
    pub fn is_after(self, other: Self) -> bool {
        self.0 > other.0
    }
}

/// What a live transfer was given as it began.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Ticket {
    due_at: Time,
    /// When the slowest links would have it, if they had nothing else to carry.
    through_at: Time,
    /// How long it is postponed in a long backlog, since its proposer has published more than its share.
    debt: Duration,
    /// True if the slowest links need longer for it than the deadline.
    pub is_oversized: bool,
    /// False for items that no signed block is long enough to use.
    is_backed: bool,
}

impl Ticket {
    pub fn is_in_debt(self) -> bool {
        !self.debt.is_zero()
    }

    pub fn through_at(self) -> Time {
        self.through_at
    }

    pub fn at(now: Time) -> Self {
        let debt = Duration::ZERO;
        Self { due_at: now, through_at: now, debt, is_oversized: false, is_backed: true }
    }
}

/// The order at one moment.
#[derive(Clone, Copy)]
pub(super) struct Order<'a> {
    pub now: Time,
    members: &'a Membership,
    counts_debts: bool,
    /// True if live blocks come late here, or the network is overloaded.
    has_backlog: bool,
    tuning: Tuning,
}

impl Transfers {
    pub(super) fn order<'a>(&self, now: Time, env: &Env<'a>) -> Order<'a> {
        let (members, counts_debts) = (&env.peers.members, self.shares.counts_debts(now));
        let mut tuning = self.tuning.scheduler;
        if env.overlays.is_overloaded(now) {
            tuning.hop_ms = tuning.overloaded_hop_ms;
        }
        let has_backlog = self.is_backlogged(now, env);
        Order { now, members, counts_debts, has_backlog, tuning }
    }
}

impl Order<'_> {
    /// How long its proposer's debt postpones a transfer.
    pub fn debt(self, transfer: &Transfer) -> Duration {
        transfer.ticket().filter(|_| self.counts_debts).map_or(Duration::ZERO, |it| it.debt)
    }

    /// True while a debt keeps a transfer from being due.
    pub fn is_postponed(self, transfer: &Transfer) -> bool {
        self.counts_debts
            && transfer.ticket().is_some_and(|it| it.is_in_debt() && self.now < it.due_at + it.debt)
    }

    /// True if seeds with the first deadline pass every hop of a transfer that has the `earlier` one.
    fn lets_seeds_pass(self, seeds: Deadline, earlier: Deadline) -> bool {
        !self.has_backlog && seeds.0 <= self.now && self.now - earlier.0 > OVERDUE
    }

    pub fn deadline(self, transfer: &Transfer) -> Deadline {
        let Some(ticket) = transfer.ticket() else { return Deadline::NONE };
        let (slot, members) = (transfer.id().slot, self.members);
        // It began long after its slot, as after an outage, and links have room. So no queue has made it late.
        let is_stale = || {
            let slots = members.calendar().distance(members.slot(), slot).min(u16::MAX.into());
            slot < *members.live_slots().start()
                && members.slot_duration() * slots as u32 > transfer.age(self.now) + DEADLINE
                && !transfer.may_outlast_slot()
                && !(transfer.is_own() && transfer.age(self.now) < DEADLINE)
        };
        let due_at = if slot > members.slot() {
            ticket.due_at.max(members.end_of(slot).before(members.slot_duration())).max(self.now)
        } else if transfer.is_contested()
            || (slot < members.slot() && (!ticket.is_backed || is_stale()))
        {
            ticket.due_at + millis(self.tuning.postponed_ms)
        } else if transfer.is_unannounced() {
            // An own block's first seed goes at once, and gives it its place at the peers.
            Time::ZERO
        } else {
            ticket.due_at + self.debt(transfer)
        };
        let is_blob = !transfer.label().is_block();
        Deadline(due_at, transfer.started_at() + if is_blob { Duration::ZERO } else { DEADLINE })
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

#[cfg(test)]
mod tests;

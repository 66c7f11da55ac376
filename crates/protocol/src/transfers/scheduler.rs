//! The one order in which transfers get a link, and the choice of the next piece.
//!
//! The uplink serves the lowest key of these three:
//!
//! | | it compares | in this order |
//! |---|---|---|
//! | 1 | the transfer's [`Tier`] | live, contested, items, old |
//! | 2 | the receiver's [`Rank`] | entry, lane-mate, subscriber, asker |
//! | 3 | the transfer's [`Turn`] | overdue, as they began, ahead of its slot |
//!
//! A peer of the spare rank waits with the old blocks, whatever the transfer's tier.
//!
//! A peer's downlink is shared by tier and turn alone, which together are a transfer's [`Standing`].
//! Blocks that shared a slow downlink would all be late, so they take it one after the other. Every
//! sender works out the same order, and so does the receiver ([`downlink`](super::downlink)), with no
//! message. A transfer waits only while one before it has pieces for that peer, or is using most of
//! the peer's grant, so a stalled block holds up nothing.
//!
//! Nothing is chosen before it can leave. `egress` says when that is, for each [`Pace`].

use std::cmp::Reverse;

use super::memory::LIVE_FOR;
use super::transfer::Transfer;
use super::{Env, Transfers};
use crate::cx::Cx;
use crate::egress::Pace;
use crate::signal::Alias;
use crate::tunable::{millis, tunable};
use crate::wire::{Piece, PieceId};
use crate::{PeerId, Purpose, Slot, Time};

tunable! {
    /// A live block waits this long at most for those of earlier slots, which lets a late one finish.
    max_wait_ms = 1300.0;
    /// It waits only for blocks of up to this many times its size, so waiting at most doubles its time.
    max_ratio = 1.25;
    /// Or for blocks of at least this many times its size, since it then has time to spare.
    min_ratio = 16.0;
    /// Fewer old chunks are asked for if they wait longer in front of the downlink. Grants aim at a
    /// shorter queue, so this acts only if they have failed.
    old_delay_ms = 90.0, at least 1.0;
}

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
    /// It has drawn more than an honest peer usually needs, or has a low priority among too many.
    Spare,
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
    /// It has waited as long as it may. The latest slot goes first.
    Overdue(Reverse<Slot>, Part),
    /// It waits until this time, so these go in the order in which they began.
    Waiting(Time, Part),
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

/// How much a peer needs what a transfer still has for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Need {
    /// It has yet to be sent this lane's share of the block.
    Share,
    /// It needs more only if another lane falls short.
    Spare,
}

/// A transfer goes before those with a higher standing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Standing(Tier, Turn);

/// The order at one moment.
#[derive(Clone, Copy)]
pub(super) struct Order {
    pub now: Time,
    pub slot: Slot,
}

impl Order {
    pub fn standing(self, transfer: &Transfer) -> Standing {
        let slot = transfer.id().slot;
        let part = if transfer.label().block().is_some() { Part::Block } else { Part::Recipe };
        let turn = match transfer.waits_until().filter(|_| transfer.tier() != Tier::Items) {
            None => Turn::Any,
            Some(_) if slot > self.slot => Turn::Early(slot, part),
            Some(until) if until <= self.now => Turn::Overdue(Reverse(slot), part),
            Some(until) => Turn::Waiting(until, part),
        };
        Standing(transfer.tier(), turn)
    }

    /// A transfer's position on one peer's link. Once its slot is over, it gives way when that peer has
    /// had its share.
    fn on_link(self, Standing(tier, turn): Standing, slot: Slot, need: Need) -> (Tier, Need, Turn) {
        (tier, if slot < self.slot { need } else { Need::Share }, turn)
    }
}

/// A piece to send now.
pub(crate) struct Outgoing {
    pub peer: PeerId,
    pub piece: Piece,
    pub purpose: Purpose,
    pub pace: Pace,
}

impl Transfers {
    /// Gives a slot's transfers their turn, when its block has come and again when the slot begins.
    /// So a block gains nothing by coming ahead of its slot.
    pub(super) fn begin_turn(&mut self, now: Time, slot: Slot) {
        let Tuning { max_wait_ms, max_ratio, min_ratio, .. } = self.tuning.scheduler;
        for transfer in self.memory.iter_mut().filter(|t| t.id().slot == slot) {
            transfer.wait_until(now + millis(max_wait_ms));
        }
        let blocks = self.memory.iter().filter(|t| t.tier() == Tier::Live && t.age(now) < LIVE_FOR);
        let sizes: Vec<_> = blocks
            .filter_map(|t| {
                Some((t.id().slot, t.label().block()?.commitment.layout().block_bytes()))
            })
            .collect();
        let cannot_wait = |&&(slot, own): &&(Slot, u64)| {
            let mut ratios =
                sizes.iter().filter(|other| other.0 < slot).map(|o| o.1 as f64 / own as f64);
            ratios.any(|ratio| max_ratio < ratio && ratio < min_ratio)
        };
        for &(slot, _) in sizes.iter().filter(cannot_wait) {
            for transfer in self.memory.iter_mut().filter(|t| t.id().slot == slot) {
                transfer.wait_until(now);
            }
        }
    }

    /// The same for a block that this node has just published. Its peers' wait begins only with its
    /// first seed, and two whole waits would make it late. So it does not wait for an earlier block
    /// of its own that has most of its time still to go.
    pub(super) fn begin_own_turn(&mut self, now: Time, slot: Slot) {
        let half = millis(self.tuning.scheduler.max_wait_ms) / 2;
        let is_young = |t: &Transfer| t.id().slot < slot && t.is_seeding() && t.age(now) < half;
        if !self.memory.iter().any(|t| t.tier() == Tier::Live && is_young(t)) {
            self.begin_turn(now, slot);
        }
    }

    /// When a piece may next be sent, if each transfer and priority may send from `open_at` on.
    pub fn deadline(&self, open_at: impl Fn(Alias, Pace) -> Time) -> Time {
        let deadlines = self.memory.iter().flat_map(|transfer| {
            let pending = transfer.deadlines().into_iter().filter(|&(due, _)| due < Time::NEVER);
            pending.map(|(due, priority)| due.max(open_at(transfer.alias(), priority.pace())))
        });
        deadlines.min().unwrap_or(Time::NEVER)
    }

    /// The first piece in the order, of the transfers and priorities that are open.
    pub fn next(
        &mut self,
        cx: &mut Cx,
        is_open: impl Fn(Alias, Priority) -> bool,
        env: &Env,
    ) -> Option<Outgoing> {
        let order = Order { now: cx.now, slot: env.peers.members.slot() };
        let count = self.memory.len();
        self.candidates.clear();
        for (position, transfer) in self.memory.iter_mut().enumerate() {
            for rank in transfer.ready_ranks(cx.now) {
                let Standing(tier, turn) = order.standing(transfer);
                let priority = Priority::of(tier, rank);
                if is_open(transfer.alias(), priority) {
                    let tie = if priority.0 == Tier::Old {
                        (position + self.ticks) % count
                    } else {
                        position
                    };
                    self.candidates.push(Candidate { priority, turn, tie, position });
                }
            }
        }
        self.candidates.sort_unstable();
        self.candidates.iter().find_map(|&Candidate { priority, turn, position, .. }| {
            let Priority(tier, rank) = priority;
            let (transfer, others) = self.memory.split_at(position);
            let (now, slot, standing) = (cx.now, transfer.id().slot, Standing(tier, turn));
            let must_wait = |peer, need| {
                let own = order.on_link(standing, slot, need);
                others.iter().any(|other| {
                    let theirs = |need| order.on_link(order.standing(other), other.id().slot, need);
                    other.need(now, peer).is_some_and(|need| theirs(need) < own)
                })
            };
            let (pick, piece) = transfer.next(cx, rank, must_wait, env)?;
            let is_proof = matches!(pick.id, PieceId::Proof(_));
            let purpose = if is_proof { Purpose::Proof } else { pick.purpose };
            Some(Outgoing { peer: pick.peer, piece, purpose, pace: priority.pace() })
        })
    }
}

/// A transfer that may have a piece for a peer of some rank. The fields are in the order of their weight.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Candidate {
    priority: Priority,
    turn: Turn,
    tie: usize,
    /// The transfer's position in memory.
    position: usize,
}

#[cfg(test)]
mod tests;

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
//! A peer of the spare rank waits with the old blocks, whatever the transfer's tier. Those who ask for
//! old blocks take [turns](super::turns), and have a part of the scavenger's pace whatever else waits for it.
//!
//! A peer's downlink is shared by tier and turn alone, which together are a transfer's [`Standing`].
//! Blocks that shared a slow downlink would all be late, so they take it one after the other. A transfer
//! waits while one before it has pieces for that peer, or has the peer's
//! [reservation](super::reservations). So a stalled block holds up nothing.
//!
//! Nothing is chosen before it can leave. `egress` says when that is, for each [`Pace`].

use std::cmp::Reverse;
use std::time::Duration;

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
    /// A live block may wait for those of earlier slots, if it can then still be in this long after its header.
    slack_ms = 1900.0;
    /// And for this long in any case, which lets a late one finish.
    least_wait_ms = 1100.0;
    /// A block reserves the downlink once it could not be in this long after its header, if it had it alone.
    /// The rest of its time is for the header's way here, the reservation's round trip and decoding.
    pressed_ms = 1400.0;
    /// A reservation moves on when its block will be in after this share of the sender's round trip.
    lead = 0.7;
    /// Fewer old chunks are asked for if they wait longer in front of the downlink. Grants aim at a
    /// shorter queue, so this acts only if they have failed.
    old_delay_ms = 90.0, at least 1.0;
}

/// A live block is late after this long.
pub(super) const DEADLINE: Duration = Duration::from_secs(2);
/// A block takes this many times as long as its bare bytes, with its proofs, framing and hops.
const OVERHEAD: f64 = 1.2;
/// A proposer waits this much less than its peers, since its pieces have two more hops to go.
const FURTHER_HOPS: Duration = Duration::from_millis(200);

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
    /// It has waited since this time.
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

/// The time for which a live transfer lets those that began before it go first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Wait {
    pub since: Time,
    pub until: Time,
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
        let part = if transfer.label().is_block() { Part::Block } else { Part::Recipe };
        let turn = match transfer.wait().filter(|_| transfer.tier() != Tier::Items) {
            None => Turn::Any,
            Some(_) if slot > self.slot => Turn::Early(slot, part),
            // An own block's first seed goes at once. Its peers' wait begins only with that.
            Some(wait) if wait.until <= self.now || transfer.is_unannounced() => {
                Turn::Overdue(Reverse(slot), part)
            }
            Some(wait) => Turn::Waiting(wait.since, part),
        };
        Standing(transfer.tier(), turn)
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
    ///
    /// It waits only if the earlier blocks should be through the slowest downlinks by the time that its
    /// wait would end. Otherwise it would be late, and they would be no sooner.
    pub(super) fn begin_turn(&mut self, now: Time, slot: Slot, env: &Env) {
        let Tuning { slack_ms, least_wait_ms, .. } = self.tuning.scheduler;
        let cost = env.overlays.of(env.peers.members.current_epoch()).contacts().cost();
        let pace = if cost.slow_downlink.is_some() { cost.pace } else { cost.mean_uplink };
        let takes =
            |t: &Transfer| millis(1e3 * OVERHEAD * t.held().layout().block_bytes() as f64 / pace);
        let live = || self.memory.iter().filter(|t| t.tier() == Tier::Live);
        let own = live().filter(|t| t.id().slot == slot).map(takes).max().unwrap_or_default();
        let most = millis(slack_ms).saturating_sub(own).max(millis(least_wait_ms));
        let is_earlier = |t: &&Transfer| t.id().slot < slot && t.age(now) < LIVE_FOR;
        let is_worth_it = live().filter(is_earlier).all(|t| takes(t) <= t.age(now) + most);
        let is_own = live().any(|t| t.id().slot == slot && t.is_own());
        let most = most.saturating_sub(if is_own { FURTHER_HOPS } else { Duration::ZERO });
        let wait = Wait { since: now, until: if is_worth_it { now + most } else { now } };
        self.memory.iter_mut().filter(|t| t.id().slot == slot).for_each(|t| t.set_wait(wait));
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
        let mut has_old = false;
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
                    has_old |= !transfer.is_live();
                    self.candidates.push(Candidate { priority, turn, tie, position });
                }
            }
        }
        self.candidates.sort_unstable();
        let chosen = has_old.then(|| self.turns.choose(cx.now, &mut self.memory, env)).flatten();
        if let Some(chosen) = chosen.and_then(|alias| self.memory.position(alias))
            && let Some(at) = self.candidates.iter().position(|it| it.position == chosen)
        {
            let is_passed = |it: &Candidate| {
                (it.priority.0, it.turn) == (Tier::Old, Turn::Any)
                    || (self.turns.is_due() && it.priority.pace() == Pace::Scavenger)
            };
            let first = self.candidates.iter().position(is_passed).unwrap_or(at);
            self.candidates[first..=at].rotate_right(1);
        }
        self.candidates.iter().find_map(|&Candidate { priority, turn, position, .. }| {
            let Priority(tier, rank) = priority;
            let (transfer, others) = self.memory.split_at(position);
            let slot = transfer.id().slot;
            let must_wait = |peer| {
                let is_reserved = |slot, tier| self.reservations.has(peer, slot, tier);
                // A twin that its root's cap has shut would hold this one back for as long.
                let is_shut = |other: &Transfer| {
                    !is_open(other.alias(), priority)
                        && env.catalog.with_root(other.id().root).nth(1).is_some()
                };
                others.iter().filter(|other| !is_shut(other)).any(|other| {
                    let is_before = order.standing(other) < Standing(tier, turn);
                    match (is_reserved(slot, tier), is_reserved(other.id().slot, other.tier())) {
                        (true, false) => false,
                        (false, true) => is_before || other.has_pieces_for(peer),
                        _ => is_before && other.has_pieces_for(peer),
                    }
                })
            };
            let (pick, piece) = transfer.next(cx, rank, must_wait, env)?;
            if chosen.is_some() && priority.pace() == Pace::Scavenger {
                self.turns.on_sent(!transfer.is_live());
            }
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

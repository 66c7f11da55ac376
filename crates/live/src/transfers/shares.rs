//! Each proposer's share of the links, by Zhang's Virtual Clock algorithm.
//!
//! A proposer's *clock* advances by the time that its bytes take at its equal share of the slowest links. Its blocks
//! queue by that clock, so one that publishes more than its share queues behind itself.
//!
//! A slot's blocks reach each node in another order. If providers served them in those orders, every block would end
//! with the last, and its lanes would seem to stall. So where a slot has several proposers, all its blocks count as
//! having come with the first. They then go by their lengths and roots, which are the same everywhere.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::FLOWING;
use super::memory::LIVE_GIVE_UP;
use crate::{BlockId, Membership, PublicKey, Slot, Time};

/// A proposer is *in excess* while its clock is ahead by over so many slots, and a trip round the world.
const SAVED_SLOTS: u32 = 2;

/// Where a proposer's next block or slice queues.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Position {
    /// If true, it goes after those of all proposers that keep to their shares.
    pub is_excess: bool,
    /// The lowest goes first.
    pub place: Time,
}

#[derive(Default)]
pub(super) struct Shares {
    /// The clock of each proposer that has lately published.
    clocks: FxHashMap<PublicKey, Time>,
    /// For each live slot, when its first block came, and the rate of the slowest links then.
    slots: BTreeMap<Slot, (Time, f64)>,
}

impl Shares {
    /// Charges a proposer for so many `bytes` of a block, where the slowest links have this `pace`.
    pub fn on_block(
        &mut self,
        now: Time,
        (id, bytes): (BlockId, f64),
        pace: f64,
        members: &Membership,
    ) -> Position {
        if !members.has_several_proposers(id.slot) {
            return self.charge(now, (id, bytes), pace, members);
        }
        let (first_at, pace) = *self.slots.entry(id.slot).or_insert((now, pace));
        // A block that is signed long after its slot must not pass all that have come since.
        let came_at = first_at.max(now.before(FLOWING));
        let mut position = self.charge(came_at, (id, bytes), pace, members);
        let [a, b, ..] = *id.root.as_bytes();
        position.place += Duration::from_nanos(u16::from_le_bytes([a, b]).into());
        position
    }

    /// Charges a proposer for so many `bytes` that came at this time.
    pub fn charge(
        &mut self,
        came_at: Time,
        (id, bytes): (BlockId, f64),
        pace: f64,
        members: &Membership,
    ) -> Position {
        let proposers = members.proposers_per_slot(id.slot).max(1) as u32;
        let takes = Duration::from_secs_f64(bytes / pace);
        let clock = self.clocks.entry(id.proposer).or_default();
        let begins_at = came_at.max(*clock);
        *clock = (begins_at + takes * proposers).min(came_at + LIVE_GIVE_UP);
        let allowed = (SAVED_SLOTS * members.slot_duration() + FLOWING).min(LIVE_GIVE_UP / 2);
        Position {
            is_excess: proposers > 1 && *clock - came_at > allowed,
            place: begins_at + takes * (proposers - 1),
        }
    }

    /// Forgets the clocks that have run out, and the slots that are no longer live.
    pub fn prune(&mut self, now: Time, members: &Membership) {
        self.clocks.retain(|_, clock| *clock + FLOWING > now);
        self.slots.retain(|slot, _| members.live_slots().contains(slot));
    }
}

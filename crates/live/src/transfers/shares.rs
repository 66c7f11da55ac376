//! Each proposer's share of the links, and the *debt* by which its transfers are postponed if it takes more.
//!
//! As in Zhang's Virtual Clock algorithm, a proposer's *clock* advances by the time that its bytes take at its equal share
//! of the slowest links. So one that publishes more than its share queues behind itself. A clock also runs between a
//! proposer's turns, so what each turn took beyond its slot is added up too.
//!
//! Honest traffic is uneven, and nobody must suffer for using links that the others left idle. So as in weighted fair
//! queueing, all debts end whenever the *backlog* that the blocks leave on the slowest links is gone.
//!
//! A slot's blocks reach each node in another order. If providers served them in those orders, every block would end
//! with the last, and its lanes would seem to stall. So where a slot has several proposers, all its blocks count as
//! having come with the first. They then go by their lengths and roots, which are the same everywhere.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::FLOWING;
use super::memory::{LIVE_GIVE_UP, MAX_QUEUED};
use crate::timing::OVERDUE;
use crate::tunable::{millis, tunable};
use crate::{BlockId, Membership, PublicKey, Slot, Time, scaled, seconds};

tunable! {
    /// A transfer is in debt if it takes over so many shares of its slot.
    long_shares = 1.5;
    /// It is also in debt if its proposer's clock is ahead by over so many slots and a trip round the world, or if that
    /// proposer's turns have been too long by so many slots in all.
    saved_slots = 2.0;
    /// What they are too long by beyond that counts this many times, since margins take the links' time too.
    debt_gain = 2.0;
    /// So many slots are taken off a debt, so that a slightly long block is passed only in its own slot.
    free_slots = 0.5;
    /// Debts count once the backlog would keep the next slot's blocks waiting for this long.
    tolerance_ms = 1000.0;
    /// They also count once a backlog has had two debts of over so many slots. One long block is no flood.
    long_slots = 1.0;
    /// Blocks are taken to need this many times their bytes when the backlog is worked out, which allows for their margins.
    headroom = 1.1, at least 1.0;
    /// Transfers that are not yet due fill a peer's downlink up to this share.
    fill = 0.8;
    /// They may take this share in any case, unless it is overloaded. Honest ones come in bursts.
    usual_share = 0.6;
}

/// If a greater share of the blocks is in debt, some are honest, and the links are too slow or not yet measured.
const MAX_FLOOD_SHARE: f64 = 0.45;
/// The share of the peak load that is left after each slot.
const PEAK_DECAY: f64 = 0.9;
/// A block that is in no debt is due after this share of its time, which puts a slot's shortest first.
const LENGTH_WEIGHT: f64 = 0.01;

/// When a proposer's transfer is due, and by how long it is postponed while debts count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Charge {
    pub due_at: Time,
    pub debt: Duration,
    /// When the slowest links would have it, if they carried only this proposer's transfers.
    pub through_at: Time,
}

#[derive(Default)]
struct Account {
    clock: Time,
    /// The time that its turns have taken at its share beyond their slots. It is negative while the last has time left.
    excess_s: f64,
    /// Its latest turn, and the bytes of that turn's blobs, for which the block need not pay again.
    slot: Slot,
    prepaid_bytes: f64,
}

#[derive(Default)]
pub(super) struct Shares {
    /// One for each proposer that has published in the present backlog.
    accounts: FxHashMap<PublicKey, Account>,
    /// When the backlog will be gone.
    drained_at: Time,
    /// True if the present backlog has been too long for all to wait in.
    has_overrun: bool,
    /// True if it has had a transfer with a long debt.
    has_had_long: bool,
    /// Whether each of the last blocks was in debt, with the newest in the lowest bit, and how many are recorded.
    history: (u64, u32),
    /// The greatest backlog of late, as a share of a slot.
    pub peak_load: f64,
    /// For each live slot, when its first block came, and the rate of the slowest links then.
    slots: BTreeMap<Slot, (Time, f64)>,
}

impl Shares {
    /// How long the slowest links still need for all blocks so far.
    pub fn backlog(&self, now: Time) -> Duration {
        self.drained_at - now
    }

    /// True while debts postpone transfers. In a short backlog all go as they came, which is soonest for the slowest.
    pub fn counts_debts(&self, now: Time) -> bool {
        let (were_in_debt, count) = self.history;
        let is_flood = f64::from(were_in_debt.count_ones()) <= MAX_FLOOD_SHARE * f64::from(count);
        self.has_overrun && now < self.drained_at && is_flood
    }

    /// Charges a proposer for so many `bytes` of a block, where the slowest links have this `pace`.
    pub fn on_block(
        &mut self,
        now: Time,
        (id, bytes): (BlockId, f64),
        (pace, tuning): (f64, Tuning),
        members: &Membership,
    ) -> Charge {
        let account = self.accounts.get_mut(&id.proposer).filter(|it| it.slot == id.slot);
        let bytes =
            (bytes - account.map_or(0.0, |it| std::mem::take(&mut it.prepaid_bytes))).max(0.0);
        if !members.has_several_proposers(id.slot) {
            return self.charge(now, id, seconds(bytes / pace), tuning, members);
        }
        let (first_at, pace) = *self.slots.entry(id.slot).or_insert((now, pace));
        // A block that is signed long after its slot must not pass all that have come since.
        let came_at = first_at.max(now.before(FLOWING));
        let mut charge = self.charge(came_at, id, seconds(bytes / pace), tuning, members);
        let (were_in_debt, count) = self.history;
        self.history =
            (were_in_debt << 1 | u64::from(!charge.debt.is_zero()), u64::BITS.min(count + 1));
        let [a, b, ..] = *id.root.as_bytes();
        charge.due_at += Duration::from_nanos(u16::from_le_bytes([a, b]).into()) / 64;
        charge
    }

    /// Charges a proposer for so many `bytes` that go ahead of its block.
    pub fn on_blob(
        &mut self,
        now: Time,
        (id, bytes): (BlockId, f64),
        (pace, tuning): (f64, Tuning),
        members: &Membership,
    ) -> Charge {
        let charge = self.charge(now, id, seconds(bytes / pace), tuning, members);
        let account = self.accounts.get_mut(&id.proposer).filter(|it| it.slot == id.slot);
        account.into_iter().for_each(|it| it.prepaid_bytes += bytes);
        charge
    }

    /// Charges a proposer for a transfer that came at this time, and `takes` the slowest links so long.
    fn charge(
        &mut self,
        came_at: Time,
        id: BlockId,
        takes: Duration,
        tuning: Tuning,
        members: &Membership,
    ) -> Charge {
        let (proposers, slot) =
            (members.proposers_per_slot(id.slot).max(1) as u32, members.slot_duration());
        if proposers > 1 {
            self.add_to_backlog(came_at, takes, slot, tuning);
        }
        let account = self.accounts.entry(id.proposer).or_default();
        let begins_at = came_at.max(account.clock);
        account.clock = (begins_at + takes * proposers).min(came_at + LIVE_GIVE_UP);
        if id.slot > account.slot {
            account.excess_s = account.excess_s.max(0.0) - slot.as_secs_f64();
            (account.slot, account.prepaid_bytes) = (id.slot, 0.0);
        }
        if proposers == 1 {
            return Charge { due_at: came_at, debt: Duration::ZERO, through_at: begins_at + takes };
        }
        account.excess_s =
            (account.excess_s + (takes * proposers).as_secs_f64()).min(MAX_QUEUED.as_secs_f64());
        let ahead = begins_at + takes * (proposers - 1) - came_at;
        let unsaved =
            seconds(account.excess_s.max(0.0)).saturating_sub(scaled(slot, tuning.saved_slots));
        let is_ahead = takes * proposers > scaled(slot, tuning.long_shares)
            || account.clock - came_at > scaled(slot, tuning.saved_slots) + FLOWING;
        let by_clock = ahead.saturating_sub(scaled(slot, tuning.free_slots)) * is_ahead.into();
        let debt = by_clock.max(scaled(unsaved, tuning.debt_gain)).min(MAX_QUEUED);
        if debt > scaled(slot, tuning.long_slots) {
            self.has_overrun |= std::mem::replace(&mut self.has_had_long, true);
        }
        Charge { due_at: came_at + scaled(ahead, LENGTH_WEIGHT), debt, through_at: came_at + takes }
    }

    fn add_to_backlog(&mut self, came_at: Time, takes: Duration, slot: Duration, tuning: Tuning) {
        if came_at >= self.drained_at {
            (self.has_overrun, self.has_had_long) = (false, false);
            for account in self.accounts.values_mut() {
                (account.clock, account.excess_s) = (Time::ZERO, account.excess_s.min(0.0));
            }
        }
        let backlog = self.backlog(came_at) + scaled(takes, tuning.headroom);
        let backlog = backlog.min(OVERDUE.max(2 * slot));
        self.drained_at = came_at + backlog;
        self.has_overrun |= backlog > slot + millis(tuning.tolerance_ms);
        let load = backlog.div_duration_f64(slot) / tuning.headroom;
        self.peak_load = self.peak_load.max(load.min(1.0));
    }

    /// A slot has begun. Forgets the accounts that have no debt, and the slots that are no longer live.
    pub fn on_slot(&mut self, now: Time, members: &Membership) {
        self.peak_load *= PEAK_DECAY;
        let (live, is_backlogged) = (members.live_slots(), now < self.drained_at + FLOWING);
        self.accounts.retain(|_, it| {
            live.contains(&it.slot) || it.clock > now || (is_backlogged && it.excess_s > 0.0)
        });
        self.slots.retain(|slot, _| live.contains(slot));
    }
}

//! Follows the slot: says when the ledger must look for ended claims, and which validator sets stay.

mod terms;

use std::time::Duration;

use swell_types::wire::repair::Slots;
use swell_types::{BlockId, Config, Membership, Slot, Time};

pub use self::terms::Terms;
use crate::chain::lasting_from;
use crate::cx::Cx;
use crate::holdings::Holdings;
use crate::ledger::{Blocks, Ledger, OnDisk};
use crate::{DiskJob, Output};

/// Ages are written, and false slots are looked for, this often.
const SWEEP_EVERY: Duration = Duration::from_secs(1);
/// A client that has waited this long may need a block that only former validators have.
const LONG_WAIT: Duration = Duration::from_secs(2);

/// Where jumps must be looked for before anything is deleted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Scan {
    /// The disk has brought claims, whose gaps may be an earlier process's jumps.
    #[default]
    AllClaims,
    NewSteps,
}

/// What a new slot asks of the other parts.
pub struct Step {
    /// True if the disk has brought claims since the last step.
    pub has_new_claims: bool,
    /// The claims from this slot on may have expired in this step.
    pub first_to_review: Slot,
}

#[derive(Clone, Debug, Default)]
pub struct Expiry {
    /// The earliest slot in which this process can have started.
    started_in: Slot,
    /// The last slot that was no guess. Unlike the retention's, it does not stop at the end of a set.
    told: Option<Slot>,
    /// Every slot after this one has begun while this process ran.
    seen_after: Option<Slot>,
    scan: Scan,
    swept_at: Time,
    /// The last `Output::Sets`, with the number of epochs then.
    sets: Option<(Slot, [Option<Slot>; 2], usize)>,
}

impl Expiry {
    pub fn new(config: &Config, members: &Membership, now: Time) -> Self {
        let started_in = config.earliest_slot.unwrap_or(Slot::MAX).min(members.slot());
        Self { started_in, swept_at: now, ..Self::default() }
    }

    pub fn on_restored(&mut self) {
        self.scan = Scan::AllClaims;
    }

    /// Moves the ledger to the current slot, which must be no guess.
    pub fn on_slot(&mut self, cx: &Cx, ledger: &mut Ledger, reached: Slot) -> Step {
        let (slot, retention) = (cx.members.slot(), &ledger.retention);
        let (previous, oldest) = (retention.slot(), retention.oldest());
        let told = self.told.replace(slot).unwrap_or(previous);
        let expiry_slot = cx.members.expiry_slot(slot);
        let is_jump = retention.is_jump(told, slot) || retention.is_jump(previous, expiry_slot);
        ledger.on_slot(cx.now, expiry_slot, &cx.view);
        let has_new_claims = std::mem::replace(&mut self.scan, Scan::NewSteps) == Scan::AllClaims;
        if has_new_claims {
            ledger.find_jumps(cx.now, None, slot);
        } else if is_jump {
            ledger.find_jumps(cx.now, Some(previous), slot);
        }
        if cx.view.is_caught_up(cx.members) {
            self.seen_after =
                self.seen_after.or(cx.view.poll.map(|poll| poll.reached.max(reached)));
        }
        Step { has_new_claims, first_to_review: if has_new_claims { 0 } else { oldest } }
    }

    /// Has the disk age its claims if a sweep is due, and says whether one is.
    pub fn begin_sweep(&mut self, cx: &mut Cx) -> bool {
        let elapsed = cx.now - self.swept_at;
        if elapsed >= SWEEP_EVERY {
            self.swept_at = cx.now;
            cx.disk(DiskJob::Age(elapsed));
        }
        elapsed >= SWEEP_EVERY
    }

    /// True if a slot has first begun while this process ran, so that its age is known.
    pub fn has_seen_begin(&self, slot: Slot) -> bool {
        self.seen_after.is_some_and(|first| slot > first)
    }

    /// Says which sets must stay, if that has changed. Validators' `pins` from a longer retention last through these slots.
    pub fn keep_sets(&mut self, cx: &mut Cx, holdings: &Holdings, pins: Slots, is_refilling: bool) {
        let (now, calendar, retention) =
            (cx.now, cx.members.calendar(), &holdings.ledger.retention);
        // A claim keeps its own set, so the others need not wait for peers to confirm the slot.
        let oldest = calendar.oldest(retention.slot());
        let expired = || holdings.ledger.in_slots(0..oldest).map(|(_, lease)| lease);
        let saved = || expired().filter(|it| it.on_disk != OnDisk::Absent);
        let is_needed =
            || is_refilling || holdings.requests.values().any(|it| now - it.since >= LONG_WAIT);
        let mut held = saved().find_map(|it| Some(it.claim.signed()?.slot)).unwrap_or(oldest);
        let mut outrun = None;
        if cx.config.slots_follow_clock {
            // A clock that has leapt may be put right, so its slots count only once they have stood.
            held = held.min(retention.slot_before(now, retention.kept()).unwrap_or(0));
            let heights = retention.promised().div_duration_f64(cx.config.slot_duration) as u64;
            outrun =
                (heights > calendar.kept()).then(|| calendar.before(retention.slot(), heights));
        } else if let Some(promised) = cx.config.retained_for() {
            // A young process cannot know when earlier sets ended. It deals with those only when in need.
            let aged = retention.slot_before(now, promised);
            held = held.min(aged.unwrap_or(0));
            let first = aged.unwrap_or_else(|| if is_needed() { 0 } else { self.started_in });
            let is_held = |block: &BlockId| !holdings.servable(block.root).is_empty();
            let lists = [holdings.ledger.list(Blocks::Served), holdings.ledger.pins()];
            let owed = lists.into_iter().filter_map(|list| Some(list.items(0).find(is_held)?.slot));
            let outlived = owed.filter(|&slot| slot < oldest);
            // A leaver takes supplies for some heights after its set, and the chain may have stood still there.
            outrun = Some(lasting_from(cx, outlived.fold(first, Slot::min)));
        }
        // A leaver may still owe what it confirmed under a longer retention.
        let prolonged =
            [holdings.ledger.first_prolonged(now), (!pins.is_empty()).then_some(pins.start)];
        let prolonged = prolonged.into_iter().flatten().map(|slot| lasting_from(cx, slot));
        let prolonged = prolonged.filter(|&slot| slot < oldest).min();
        let outrun = prolonged.into_iter().chain(outrun).min();
        // Time keeps a block as a longer retention does. A node that replays its chain passes sets that nobody owes.
        let by_time = outrun.filter(|_| !cx.is_follower() && !cx.view.is_behind(cx.members));
        let by_time = by_time.and_then(|slot| cx.members.first_beyond_room(slot));
        let prolonged = prolonged.into_iter().chain(by_time).min();
        let held = held.min(outrun.unwrap_or(held));
        let sets = Some((held, [outrun, prolonged], cx.members.epochs().len()));
        if std::mem::replace(&mut self.sets, sets) != sets
            || cx.members.has_epoch_before(held.max(cx.members.first_with_room()))
        {
            cx.outputs.push_back(Output::Sets { held, outrun, prolonged });
        }
    }
}

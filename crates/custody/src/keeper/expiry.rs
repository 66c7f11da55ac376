//! Follows the slot: deletes what has ended, and says which validator sets stay.

mod deletions;
mod terms;

use std::time::Duration;

use swell_types::{BlockId, Config, Membership, Slot, Time};

use self::deletions::Deletions;
pub(super) use self::terms::is_term_over;
use super::Keeper;
use super::admission::lasting_from;
use crate::cx::{Cx, Env};
use crate::ledger::{Blocks, OnDisk};
use crate::{DiskJob, Output};

/// Ages are written, and false slots are looked for, this often.
const SWEEP_EVERY: Duration = Duration::from_secs(1);
/// An unread file may hide custody for two retentions, and for this long at least.
const UNREAD_MATTERS: Duration = Duration::from_secs(1200);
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

#[derive(Clone, Copy, Debug, Default)]
enum Unread {
    #[default]
    No,
    /// The slot is the first that was no guess.
    Since(Time, Option<Slot>),
    /// Whatever the unread files have has expired.
    Outlived,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Expiry {
    /// The highest slot that this disk has ever reached.
    pub reached: Slot,
    pub started: (Time, Slot),
    /// The last slot that was no guess. Unlike the retention's, it does not stop at the end of a set.
    told: Option<Slot>,
    /// The first slot in which this process had caught up.
    pub in_step_from: Option<Slot>,
    /// Every slot after this one has begun while this process ran.
    seen_after: Option<Slot>,
    pub deletions: Deletions,
    scan: Scan,
    unread: Unread,
    swept_at: Time,
    /// The last `Output::Sets`, with the number of epochs then.
    sets: Option<(Slot, [Option<Slot>; 2], usize)>,
}

impl Expiry {
    pub fn new(config: &Config, members: &Membership, now: Time) -> Self {
        Self {
            started: (now, config.earliest_slot.unwrap_or(Slot::MAX).min(members.slot())),
            swept_at: now,
            ..Self::default()
        }
    }

    pub fn on_restored(&mut self) {
        self.scan = Scan::AllClaims;
    }

    pub fn on_unread(&mut self, now: Time, is_unread: bool) {
        self.unread = match self.unread {
            _ if !is_unread => Unread::No,
            Unread::No => Unread::Since(now, None),
            unchanged => unchanged,
        };
    }

    pub fn is_unread(&self) -> bool {
        matches!(self.unread, Unread::Since(..))
    }
}

/// True until the chain has told this process a slot, unless a clock or the caller gave the first.
pub(super) fn is_slot_guessed(cx: &Env) -> bool {
    cx.config.earliest_slot.is_some() && cx.members.time_into_slot(cx.now).is_none()
}

impl Keeper {
    /// The slot, a proposer or a set has changed.
    pub(crate) fn on_chain(&mut self, cx: &mut Cx) {
        self.follow_slot(cx);
        self.on_chain_for_repair(cx);
        self.keep_sets(cx);
    }

    fn follow_slot(&mut self, cx: &mut Cx) {
        if is_slot_guessed(cx) {
            return;
        }
        let (slot, retention) = (cx.members.slot(), &self.ledger.retention);
        let (previous, mut first_to_review) = (retention.slot(), retention.oldest());
        let told = self.expiry.told.replace(slot).unwrap_or(previous);
        let expiry_slot = cx.members.expiry_slot(slot);
        let is_jump = retention.is_jump(told, slot) || retention.is_jump(previous, expiry_slot);
        self.ledger.on_slot(cx.now, expiry_slot, cx.view.supported);
        if std::mem::replace(&mut self.expiry.scan, Scan::NewSteps) == Scan::AllClaims {
            self.ledger.find_jumps(cx.now, None, slot);
            self.judge_copies(cx);
            first_to_review = 0;
        } else if is_jump {
            self.ledger.find_jumps(cx.now, Some(previous), slot);
        }
        if cx.view.is_caught_up(cx.members) {
            self.expiry.in_step_from.get_or_insert(slot);
            let reached = cx.view.poll.map(|poll| poll.reached.max(self.expiry.reached));
            self.expiry.seen_after = self.expiry.seen_after.or(reached);
        }
        if slot > self.expiry.reached {
            self.set_reached(cx, slot);
        }
        self.settle_disputes(cx);
        self.delete_ended(cx, None);
        let expired = first_to_review..self.ledger.retention.oldest();
        // What a jump keeps on the disk may no longer be served.
        let kept = self.ledger.in_slots(expired).map(|(entry, _)| entry.commitment.root());
        Vec::from_iter(kept).into_iter().for_each(|root| self.review(cx, root));
    }

    pub(super) fn set_reached(&mut self, cx: &mut Cx, slot: Slot) {
        self.expiry.reached = slot;
        cx.disk(DiskJob::Reached(slot));
    }

    /// True if a slot has first begun while this process ran, so that its age is known.
    pub(super) fn has_seen_begin(&self, slot: Slot) -> bool {
        self.expiry.seen_after.is_some_and(|first| slot > first)
    }

    /// The value of [`Local::lasting`](crate::view::Local::lasting).
    pub(crate) fn lasting_slot(&self, cx: &Env) -> Slot {
        let retention = &self.ledger.retention;
        match cx.config.slots_follow_clock {
            true => Slot::MAX,
            false => retention.slot_before(cx.now, retention.kept()).unwrap_or(0),
        }
    }

    pub(super) fn tick_expiry(&mut self, cx: &mut Cx) {
        self.follow_slot(cx);
        self.give_slots(cx);
        if cx.members.epochs().iter().any(|epoch| !epoch.answers_any_slot()) {
            // A chain's own schedule gives no notice when it has decided a slot.
            self.judge_candidates(cx);
        }
        let elapsed = cx.now - self.expiry.swept_at;
        if elapsed >= SWEEP_EVERY {
            self.expiry.swept_at = cx.now;
            cx.disk(DiskJob::Age(elapsed));
            self.candidates.forget_old(cx.now);
            self.end_doubts(cx);
            if !is_slot_guessed(cx) {
                match self.ledger.retention.first_false_slot() {
                    Some(_) if !cx.members.has_set(cx.members.slot()) => {}
                    Some(first) => {
                        self.ledger.look_at_slots(first..Slot::MAX);
                        self.delete_ended(cx, Some(first));
                    }
                    None => self.forget_false_slot(cx),
                }
                self.outlive_unread(cx);
            }
        }
        self.keep_sets(cx);
    }

    fn delete_ended(&mut self, cx: &mut Cx, first_false: Option<Slot>) {
        self.end_wait_for_lost_pins(cx);
        let must_wait = |root| self.saving.writes.has(root) || self.lost_pins.may_be_on(root);
        for deleted in self.ledger.delete_ended(cx.now, first_false, must_wait) {
            let root = deleted.commitment.root();
            if !deleted.on_disk.is_empty() {
                cx.disk(DiskJob::Delete(root, deleted.on_disk));
            }
            self.free_rooms(root);
            self.review(cx, root);
        }
    }

    fn outlive_unread(&mut self, cx: &Cx) {
        let Unread::Since(since, first) = &mut self.expiry.unread else { return };
        let (calendar, slot) = (cx.members.calendar(), cx.members.slot());
        let first = *first.get_or_insert(slot.max(self.expiry.reached));
        if cx.now - *since >= UNREAD_MATTERS.max(2 * self.ledger.retention.kept())
            && (cx.config.slots_follow_clock || slot >= calendar.after(first, 2 * calendar.kept()))
        {
            self.expiry.unread = Unread::Outlived;
        }
    }

    pub(super) fn keep_sets(&mut self, cx: &mut Cx) {
        let pins = self.prolonged_pins(cx);
        let (now, calendar, retention) = (cx.now, cx.members.calendar(), &self.ledger.retention);
        // A claim keeps its own set, so the others need not wait for peers to confirm the slot.
        let oldest = calendar.oldest(retention.slot());
        let expired = || self.ledger.in_slots(0..oldest).map(|(_, lease)| lease);
        let saved = || expired().filter(|it| it.on_disk != OnDisk::Absent);
        let is_needed =
            || self.is_refilling() || self.requests.values().any(|it| now - it.since >= LONG_WAIT);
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
            let first = aged.unwrap_or_else(|| if is_needed() { 0 } else { self.expiry.started.1 });
            let is_held = |block: &BlockId| !self.servable(block.root).is_empty();
            let lists = [self.ledger.list(Blocks::Served), self.ledger.pins()];
            let owed = lists.into_iter().filter_map(|list| Some(list.items(0).find(is_held)?.slot));
            let outlived = owed.filter(|&slot| slot < oldest);
            outrun = Some(outlived.fold(first, Slot::min));
        }
        // A leaver may still owe what it confirmed under a longer retention.
        let prolonged =
            [self.ledger.first_prolonged(now), (!pins.is_empty()).then_some(pins.start)];
        let prolonged = prolonged.into_iter().flatten().map(|slot| lasting_from(cx, slot));
        let prolonged = prolonged.filter(|&slot| slot < oldest).min();
        let outrun = prolonged.into_iter().chain(outrun).min();
        let held = held.min(outrun.unwrap_or(held));
        let sets = Some((held, [outrun, prolonged], cx.members.epochs().len()));
        if std::mem::replace(&mut self.expiry.sets, sets) != sets
            || cx.members.has_epoch_before(held.max(cx.members.first_with_room()))
        {
            cx.outputs.push_back(Output::Sets { held, outrun, prolonged });
        }
    }
}

//! When a promise is over, and when a claim may be deleted.
//!
//! Both need the claim's slot to have expired and its running time to have passed, because either
//! measure can be wrong: a clock can leap, and a chain can outrun its slot duration.
//!
//! Slots expire by the *confirmed* slot: the node's own, as far as that is no jump from the one that peers support.
//!
//! A *jump* is a step of a told slot by over a quarter of the retention. It may be a mistake, so the
//! claims that it has passed stay on disk for one more retention.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use swell_types::{Calendar, Config, Membership, Slot, Time};

use super::archive::ArchiveTerm;
use crate::view::View;

/// Further jumps are merged into the latest.
const MAX_JUMPS: usize = 80;
/// The history has about this many samples for one retention.
const HISTORY_SAMPLES: u32 = 600;

#[derive(Clone, Debug)]
struct Jump {
    passed: Range<Slot>,
    stands_at: Time,
}

#[derive(Clone, Debug)]
pub struct Retention {
    calendar: Calendar,
    pub(super) follows_clock: bool,
    pub archive: ArchiveTerm,
    /// The running time for which a block is promised. It is zero if only slots count.
    promised: Duration,
    /// The running time of one retention, with a margin.
    kept: Duration,
    margin: Duration,
    pub(super) slot_duration: Duration,
    /// The current slot, or the earliest possible one while that is a guess. It stops at the end of the last set.
    slot: Slot,
    confirmed: Slot,
    jumps: Vec<Jump>,
    /// Samples of the slot over the last retention, oldest first.
    history: VecDeque<(Time, Slot)>,
}

impl Retention {
    pub fn new(config: &Config, members: &Membership, now: Time) -> Self {
        let calendar = config.calendar();
        let slots_time = config.slot_duration.saturating_mul(calendar.retained() as u32);
        let time = slots_time.max(config.retained_for().unwrap_or_default());
        let counts_time = config.slots_follow_clock || config.retained_for().is_some();
        let slot =
            members.expiry_slot(config.earliest_slot.unwrap_or(Slot::MAX).min(members.slot()));
        let margin = config.slot_duration * calendar.leeway as u32;
        Self {
            calendar,
            follows_clock: config.slots_follow_clock,
            archive: ArchiveTerm::new(config, now),
            promised: if counts_time { time } else { Duration::ZERO },
            kept: time + margin,
            margin,
            slot_duration: config.slot_duration,
            slot,
            confirmed: if config.slots_follow_clock { slot } else { 0 },
            jumps: Vec::new(),
            history: VecDeque::new(),
        }
    }

    pub fn calendar(&self) -> Calendar {
        self.calendar
    }

    pub fn slot(&self) -> Slot {
        self.slot
    }

    /// The slot by which others expire.
    pub fn confirmed(&self) -> Slot {
        self.confirmed
    }

    pub fn promised(&self) -> Duration {
        self.promised
    }

    pub fn kept(&self) -> Duration {
        self.kept
    }

    /// By so much a claim is kept beyond its promise.
    pub fn margin(&self) -> Duration {
        self.margin
    }

    /// The first slot that has not expired.
    pub fn oldest(&self) -> Slot {
        self.calendar.oldest(self.confirmed)
    }

    /// The first slot that is owed whatever the time.
    pub fn oldest_owed(&self) -> Slot {
        self.calendar.oldest_listed(self.confirmed)
    }

    /// The first slot that a wall clock has not reached. Told slots have none, since a chain may replay.
    pub fn first_false_slot(&self) -> Option<Slot> {
        self.follows_clock.then(|| self.calendar.live(self.slot).end().saturating_add(1))
    }

    /// Moves to a slot that is not a guess.
    pub(super) fn on_slot(&mut self, now: Time, slot: Slot, view: &View) {
        // Peers that replay their chain take nothing back. A clock that was wrong at the start was never confirmed.
        let earlier = if self.follows_clock { 0 } else { self.confirmed };
        let last = *self.calendar.until(view.supported, self.longest_step()).end();
        self.confirmed = slot.min(last.max(earlier));
        self.archive.slot = self.confirmed.min(view.agreed);
        if slot < self.slot {
            self.jumps.retain(|jump| jump.passed.start < self.calendar.oldest(slot));
            self.history.iter_mut().for_each(|sample| sample.1 = sample.1.min(slot));
        }
        self.slot = slot;
        if self.history.back().is_none_or(|last| now - last.0 >= self.kept / HISTORY_SAMPLES) {
            self.history.push_back((now, slot));
        }
        while self.history.get(1).is_some_and(|second| now - second.0 >= self.kept) {
            self.history.pop_front();
        }
    }

    /// A slot that had begun `span` ago, if this process is that old.
    pub fn slot_before(&self, now: Time, span: Duration) -> Option<Slot> {
        let old = self.history.partition_point(|sample| now - sample.0 >= span);
        Some(self.history[old.checked_sub(1)?].1)
    }

    /// True if, within the last retention, more slots have begun than the running time explains.
    pub fn has_leapt(&self, now: Time, slot_duration: Duration) -> bool {
        self.history.iter().any(|&(at, slot)| {
            let slots = (now - at).div_duration_f64(slot_duration) as u64;
            self.slot > self.calendar.after(slot, slots + self.calendar.leeway)
        })
    }

    /// The heights in the longest step that is no jump.
    fn longest_step(&self) -> u64 {
        self.calendar.retained() / 4
    }

    pub fn is_jump(&self, from: Slot, to: Slot) -> bool {
        let is_far = self.calendar.distance(from, to) > self.longest_step();
        !self.follows_clock && from < to && is_far
    }

    /// Keeps the slots that `from` retains, and those up to `to`, until `stands_at`.
    pub fn add_jump(&mut self, now: Time, from: Slot, to: Slot, stands_at: Time) {
        self.jumps.retain(|jump| now < jump.stands_at);
        let mut jump = Jump { passed: self.calendar.oldest(from)..to, stands_at };
        if self.jumps.iter().any(|known| known.passed == jump.passed) {
            return;
        }
        if let Some(last) = (self.jumps.len() >= MAX_JUMPS).then(|| self.jumps.pop()).flatten() {
            jump.passed = last.passed.start.min(jump.passed.start)..last.passed.end.max(to);
            jump.stands_at = last.stands_at.max(stands_at);
        }
        self.jumps.push(jump);
    }

    /// True while a promise with this slot and this end in running time is in force.
    pub fn is_owed(&self, now: Time, slot: Option<Slot>, until: Time) -> bool {
        now < until || slot.is_none_or(|slot| slot >= self.oldest_owed())
    }

    /// True if something with this slot and this end in running time may be deleted.
    pub fn has_ended(&self, now: Time, slot: Slot, until: Time) -> bool {
        slot < self.oldest() && now >= until.max(self.stands_at(slot))
    }

    /// When the last jump that has passed this slot counts.
    pub fn stands_at(&self, slot: Slot) -> Time {
        let jumps = self.jumps.iter().filter(|jump| jump.passed.contains(&slot));
        jumps.map(|jump| jump.stands_at).max().unwrap_or_default()
    }
}

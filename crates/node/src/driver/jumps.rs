//! What stays on the disk after a chain has jumped.
//!
//! A chain that tells the slots is taken at its word: what a jump passes is expired at once, unless it
//! has a lease left. But one wrong call must not destroy it. So its files stay for a retention's time,
//! and a restart in the right slot finds them again. That is running time, which the disk adds up across
//! restarts. Until it is over, a start heeds any slot from the one before the jump.

use std::ops::RangeInclusive;
use std::time::Duration;

use swell_protocol::{Calendar, Slot, Time};
use swell_store::{Course, Jump, Store};

/// A step of more than this part of the retention is a jump. Shorter ones are views that a chain skips.
const JUMP_PART: u64 = 4;
/// Jumps within this part of the retention's time are noted as one if they keep the same slots, or there
/// are already so many. Their record then fits a page.
const WINDOW_PART: u32 = 8;
const MAX_IN_WINDOW: usize = 8;

const NO_SLOTS: RangeInclusive<Slot> = RangeInclusive::new(Slot::MAX, 0);
const UNKNOWN: Slot = Slot::MAX;

pub struct Jumps {
    calendar: Calendar,
    /// It is zero with a clock, where a lease outlasts its block's slot.
    span: Duration,
    /// Each of its jumps keeps the slots that the chain had retained or then passed.
    course: Course,
    /// The slot of the newest block, if the chain's first word was an earlier one.
    left: Slot,
    /// When the jumps' ages were last brought up to date. They grow only once the chain has spoken.
    counted_at: Option<Time>,
}

impl Jumps {
    pub fn new(calendar: Calendar, span: Duration) -> Self {
        Self { calendar, span, course: Course::default(), left: 0, counted_at: None }
    }

    /// Goes on from what the disk has, where the last signed block is of slot `last`. Without a record, the
    /// chain may have jumped there from any slot.
    pub fn resume(&mut self, store: &Store, last: Slot) -> &Course {
        let unknown = || {
            let kept = if store.was_used() { 0..=last } else { NO_SLOTS };
            Course {
                slot: last,
                unmarked: UNKNOWN,
                jumps: vec![Jump { age: Duration::ZERO, from: 0, kept }],
            }
        };
        if !self.span.is_zero() {
            self.course = store.course().unwrap_or_else(unknown);
        }
        &self.course
    }

    /// The slot before which sets may have been deleted without a mark, if that is on record.
    pub fn unmarked(&self) -> Option<Slot> {
        Some(self.course.unmarked).filter(|&slot| slot != UNKNOWN)
    }

    /// The last slot that this or an earlier process was told, as far as that is on record.
    pub fn last_told(&self) -> Slot {
        self.course.slot
    }

    /// What the next process needs. With a clock it needs nothing.
    pub fn course(&mut self, now: Time) -> Option<Course> {
        self.count(now);
        (!self.span.is_zero()).then(|| self.course.clone())
    }

    /// Whether the record changes as time passes.
    pub fn are_aging(&self) -> bool {
        self.counted_at.is_some() && !self.course.jumps.is_empty()
    }

    /// The earliest slot that the chain may be in, if its newest block is of this one. That may have come early.
    pub fn earliest(&self, newest: Slot) -> Slot {
        let first = self.course.jumps.iter().map(|jump| jump.from).fold(newest, Slot::min);
        *self.calendar.live(first).start()
    }

    pub fn is_jump(&self, from: Slot, to: Slot) -> bool {
        self.calendar.distance(from, to.max(from)) > self.calendar.retained() / JUMP_PART
    }

    /// The chain has named the slot `to`, which may be the same.
    pub fn on_step(&mut self, now: Time, mut from: Slot, to: Slot) {
        self.count(now);
        (self.course.slot, self.counted_at) = (to, Some(now));
        let (calendar, left) = (self.calendar, self.left);
        // A slot that undoes a jump may be false as well, and is a step from where that began.
        if to < *calendar.live(from).start() {
            self.left = from;
            let undone = self.course.jumps.iter().filter(|jump| to <= *jump.kept.end());
            from = undone.map(|jump| jump.from).fold(from, Slot::min);
        }
        if !self.is_jump(from, to) {
            return;
        }
        // A node that is ahead still takes the blocks of the slots between the two, as old ones.
        let last = (calendar.before(to, 0) - 1).max(*calendar.live(from).end());
        let (near, far) = (calendar.after(from, calendar.retained()), left.min(to));
        if near < calendar.oldest(far) {
            // Either the slot that it went back to was right, or the one that it left. To keep all between
            // would have a node delete nothing whose chain names the same old slot at every start.
            self.keep(from, calendar.oldest(from)..=near);
            self.keep(far, calendar.oldest(far)..=last);
        } else {
            self.keep(from, calendar.oldest(from)..=last);
        }
    }

    fn keep(&mut self, from: Slot, kept: RangeInclusive<Slot>) {
        let (first, last) = (*kept.start(), *kept.end());
        let apart =
            |jump: &Jump| first.max(*jump.kept.start()).saturating_sub(last.min(*jump.kept.end()));
        let jumps = &mut self.course.jumps;
        let young = Vec::from_iter(jumps.iter_mut().filter(|it| it.age < self.span / WINDOW_PART));
        let is_full = young.len() >= MAX_IN_WINDOW;
        match young.into_iter().min_by_key(|jump| apart(jump)) {
            Some(jump) if is_full || apart(jump) == 0 => {
                jump.from = from.min(jump.from);
                jump.kept = first.min(*jump.kept.start())..=last.max(*jump.kept.end());
            }
            _ => jumps.push(Jump { age: Duration::ZERO, from, kept }),
        }
    }

    /// No file that has one of these slots may be deleted now. Later ones go as usual, or one jump
    /// would keep all that a fast chain saves after it.
    pub fn kept(&mut self, now: Time) -> Vec<RangeInclusive<Slot>> {
        self.count(now);
        let kept = self.course.jumps.iter().map(|jump| jump.kept.clone());
        kept.filter(|slots| !slots.is_empty()).collect()
    }

    fn count(&mut self, now: Time) {
        if let Some(at) = &mut self.counted_at {
            let more = now - std::mem::replace(at, now);
            self.course.jumps.iter_mut().for_each(|jump| jump.age += more);
        }
        self.course.jumps.retain(|jump| jump.age < self.span + self.span / WINDOW_PART);
    }
}

#[cfg(test)]
mod tests {
    use swell_protocol::{ChainId, Config, SecretKey};

    use super::*;

    #[test]
    fn each_jump_keeps_files_for_a_retention_and_small_steps_keep_none() {
        let config = Config::new(ChainId::named("test"), SecretKey::from_bytes([1; 32]), [0; 32]);
        let mut jumps = Jumps::new(config.calendar(), Duration::from_secs(600));
        let at = |seconds| Time::default() + Duration::from_secs(seconds);
        jumps.on_step(at(0), 980, 1000);
        assert_eq!(jumps.kept(at(0)), []);
        for (seconds, from) in [(0, 1000), (70, 2000), (500, 3000)] {
            jumps.on_step(at(seconds), from, from + 1000);
        }
        let kept = [670, 680, 1100, 1180].map(|seconds| jumps.kept(at(seconds)));
        let (early, late) = (896..=2999, 2896..=3999);
        assert_eq!(kept, [vec![early, late.clone()], vec![late.clone()], vec![late], vec![]]);
    }

    #[test]
    fn the_record_of_endless_jumps_fits_a_page() {
        let config = Config::new(ChainId::named("test"), SecretKey::from_bytes([1; 32]), [0; 32]);
        let mut jumps = Jumps::new(config.calendar(), Duration::from_secs(600));
        for second in 0..2000 {
            let (now, from) = (Time::default() + Duration::from_secs(second), second * 1000);
            jumps.on_step(now, from, from + 100);
            let kept = jumps.kept(now);
            assert!(kept.len() <= 80);
            let is_kept = |slot| kept.iter().any(|slots| slots.contains(&slot));
            assert!((second.saturating_sub(600)..=second).all(|then| is_kept(then * 1000)));
        }
    }
}

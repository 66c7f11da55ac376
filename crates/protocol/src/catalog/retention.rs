//! When a slot's blocks expire, and when they are deleted.
//!
//! A slot *expires* as soon as the clock says so, and is then neither listed nor fetched. That is
//! undone if the clock goes back. Deleting cannot be undone, so it needs confirmation that does not
//! depend on the wall clock. That is the monotonic clock, once the process has run for long enough,
//! and until then the number of later blocks. A signed header of the new slot confirms nothing: its
//! proposer's clock may have leapt with ours.

use std::collections::VecDeque;
use std::time::Duration;

use super::Catalog;
use crate::membership::{Calendar, Membership};
use crate::{Slot, Time};

/// What the wall clock has shown, and when by the monotonic one: two readings a slot at most.
struct Readings(VecDeque<(Time, Slot)>);

impl Readings {
    fn new(now: Time, slot: Slot) -> Self {
        Self([(now, slot)].into())
    }

    /// Takes a reading, and gives the slot that had begun `age` slots' time ago according to every
    /// reading since. There is none if this process had not started by then.
    fn take(&mut self, now: Time, slot: Slot, slot_duration: Duration, age: u32) -> Option<Slot> {
        match self.0.back_mut() {
            Some((at, last)) if now - *at < slot_duration / 2 => *last = slot.min(*last),
            _ => self.0.push_back((now, slot)),
        }
        let span = slot_duration * age;
        while self.0.get(1).is_some_and(|&(at, _)| now - at >= span) {
            self.0.pop_front();
        }
        // A process that was paused took no readings, and slots went by all the same.
        let &(at, first) = self.0.front()?;
        let unread = (now - at).checked_sub(span)?.div_duration_f64(slot_duration) as Slot;
        let later = self.0.iter().skip(1).map(|&(_, slot)| slot);
        Some(later.fold(first.saturating_add(unread), Slot::min))
    }
}

pub(crate) struct Retention {
    /// Absent if the chain tells the slots, since its word is trusted.
    readings: Option<Readings>,
}

impl Retention {
    pub fn new(now: Time, slot: Slot, slots_follow_clock: bool) -> Self {
        Self { readings: slots_follow_clock.then(|| Readings::new(now, slot)) }
    }

    /// Notes that a slot has begun, and gives the first slot that may not be deleted yet.
    pub fn first_kept(&mut self, now: Time, members: &Membership, catalog: &Catalog) -> Slot {
        let Some(readings) = &mut self.readings else { return members.oldest_slot() };
        let (slot, calendar) = (members.slot(), members.calendar());
        // One fewer than are kept, so that a late reading of a right clock does not delay a deletion.
        let age = calendar.kept() as u32 - 1;
        let confirmed = readings.take(now, slot, members.slot_duration(), age);
        let first = confirmed.unwrap_or_else(|| first_of_last_blocks(slot, calendar, catalog));
        first.min(members.oldest_slot())
    }
}

/// Of the slots that have a block, up to the `current` one, the first of as many as are kept. It
/// bounds the disk of a node that is restarted too often for the monotonic clock to confirm anything.
fn first_of_last_blocks(current: Slot, calendar: Calendar, catalog: &Catalog) -> Slot {
    let blocks = catalog.in_slots(0..=current).filter(|record| !record.is_stand_in);
    let mut slots: Vec<_> = blocks.map(|record| record.header.slot).collect();
    slots.dedup();
    slots.into_iter().nth_back(calendar.kept() as usize - 1).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOT: Duration = Duration::from_secs(6);
    const AGE: u32 = 103;

    /// What is confirmed at the last of these readings, each a time in slots and what the clock shows.
    fn confirmed(shown: impl IntoIterator<Item = (u32, Slot)>) -> Option<Slot> {
        let mut readings = Readings::new(Time::ZERO, 1000);
        let taken =
            shown.into_iter().map(|(t, s)| readings.take(Time::ZERO + SLOT * t, s, SLOT, AGE));
        let last = taken.fold(None, |_, last| last);
        assert!(readings.0.len() <= 2 * (AGE as usize + 1));
        last
    }

    fn clock(until: u32, ahead: impl Fn(u32) -> Slot) -> Option<Slot> {
        confirmed((1..=until).map(|t| (t, 1000 + Slot::from(t) + ahead(t))))
    }

    #[test]
    fn a_right_clock_is_confirmed_even_across_a_pause() {
        assert_eq!(clock(102, |_| 0), None);
        assert_eq!(clock(500, |_| 0), Some(1397));
        assert_eq!(confirmed([(1, 1001), (500, 1500)]), Some(1397));
    }

    #[test]
    fn a_leap_counts_only_when_it_has_lasted() {
        let leap = |t| if t >= 200 { 600 } else { 0 };
        assert_eq!(clock(302, leap), Some(1199));
        assert_eq!(clock(303, leap), Some(1800));
        let put_right = |t| if (200..300).contains(&t) { 600 } else { 0 };
        assert_eq!(clock(350, put_right), Some(1300));
    }
}

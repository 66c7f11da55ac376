//! The slot by which an archive deletes. Nobody can give it its old blocks back, so one right upstream must be enough
//! to keep them.
//!
//! An upstream is *sound* while it is heard, has caught up, and has this node's settings. The agreed slot is the least
//! of theirs. An upstream that is not sound may be the right one, so it still counts: for its last sound slot, plus
//! the slots that the running time since then explains. It stops counting once it has been away for the whole term, or
//! an upstream that has gone for good would fill the disk of a fast chain's archive. Only a sound upstream raises the slot.
//!
//! A sound upstream stops counting too, once it has been over a retention behind another for the whole term. It may be
//! a leaver whose chain has stopped, and which no peer tells that it is behind.

use std::time::Duration;

use swell_types::{Calendar, Slot, Time};

/// The lengths of time that the rule needs.
#[derive(Clone, Copy)]
pub struct Pace {
    pub calendar: Calendar,
    pub slot_duration: Duration,
    /// The running time of the archive's term.
    pub term: Duration,
}

#[derive(Clone, Debug)]
pub struct Agreement {
    started_at: Time,
    /// When each upstream was last sound, and its slot then.
    last_sound: Vec<Option<(Time, Slot)>>,
    /// Since when each has been over a retention behind another.
    behind_since: Vec<Option<Time>>,
    slot: Slot,
}

impl Agreement {
    pub fn new(upstreams: usize, now: Time) -> Self {
        let (last_sound, behind_since) = (vec![None; upstreams], vec![None; upstreams]);
        Self { started_at: now, last_sound, behind_since, slot: 0 }
    }

    /// Takes the position and the slot of each upstream that is sound now, and gives the agreed slot.
    pub fn review(&mut self, now: Time, pace: Pace, sound: &[(usize, Slot)]) -> Slot {
        let latest = sound.iter().map(|it| it.1).max().unwrap_or(0);
        for &(at, slot) in sound {
            self.last_sound[at] = Some((now, slot));
            let is_behind = slot < pace.calendar.oldest(latest);
            self.behind_since[at] = is_behind.then(|| self.behind_since[at].unwrap_or(now));
        }
        // An archive may be restarted many times in one term, so a start waits for only one retention of the network.
        let first_wait = pace.slot_duration.saturating_mul(pace.calendar.retained() as u32);
        let upstreams = self.last_sound.iter().zip(&self.behind_since);
        let counted = upstreams.filter(|it| it.1.is_none_or(|since| now - since <= pace.term));
        let bounds = counted.filter_map(|(last, _)| match *last {
            Some((at, slot)) => (now - at <= pace.term).then(|| {
                let heights = (now - at).div_duration_f64(pace.slot_duration) as u64;
                slot.saturating_add(pace.calendar.span(heights))
            }),
            None => (now - self.started_at < first_wait).then_some(0),
        });
        let unraised = sound.is_empty().then_some(self.slot);
        self.slot = bounds.chain(unraised).min().unwrap_or(self.slot);
        self.slot
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU64;

    use swell_types::fixture::START;

    use super::*;

    const PACE: Pace = Pace {
        calendar: Calendar { rounds: NonZeroU64::MIN, leeway: 2, retained: 100 },
        slot_duration: Duration::from_secs(1),
        term: Duration::from_secs(1000),
    };

    fn at(seconds: u64) -> Time {
        START + Duration::from_secs(seconds)
    }

    #[test]
    fn the_first_upstream_to_answer_decides_nothing_until_the_others_have_had_a_retention() {
        let mut agreement = Agreement::new(2, START);
        assert_eq!(agreement.review(at(99), PACE, &[(0, 9000)]), 0);
        assert_eq!(agreement.clone().review(at(99), PACE, &[(0, 9000), (1, 50)]), 50);
        assert_eq!(agreement.review(at(100), PACE, &[(0, 9000)]), 9000);
    }

    #[test]
    fn a_silent_upstream_holds_the_slot_to_the_running_time_until_a_term_has_passed() {
        let mut agreement = Agreement::new(2, START);
        agreement.review(START, PACE, &[(0, 50), (1, 50)]);
        assert_eq!(agreement.review(at(1000), PACE, &[(0, 9000)]), 1050);
        assert_eq!(agreement.review(at(1001), PACE, &[(0, 9000)]), 9000);
    }

    #[test]
    fn an_upstream_that_stands_still_counts_until_another_has_been_ahead_for_a_term() {
        let mut agreement = Agreement::new(2, START);
        assert_eq!(agreement.review(START, PACE, &[(0, 20), (1, 20)]), 20);
        assert_eq!(agreement.review(at(5000), PACE, &[(0, 9000), (1, 20)]), 20);
        assert_eq!(agreement.review(at(6000), PACE, &[(0, 9000), (1, 20)]), 20);
        assert_eq!(agreement.review(at(6001), PACE, &[(0, 9000), (1, 20)]), 9000);
        assert_eq!(agreement.review(at(6002), PACE, &[(0, 21), (1, 20)]), 20);
    }

    #[test]
    fn silence_raises_nothing_and_the_slot_goes_back_with_any_upstream() {
        let mut agreement = Agreement::new(2, START);
        agreement.review(START, PACE, &[(0, 9000), (1, 9000)]);
        assert_eq!(agreement.review(at(5000), PACE, &[]), 9000);
        assert_eq!(agreement.review(at(5001), PACE, &[(1, 60)]), 60);
    }
}

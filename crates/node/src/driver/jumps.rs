//! What stays on the disk after a chain has jumped.
//!
//! A chain that tells the slots is taken at its word: what a jump passes is expired at once, unless it
//! has a lease left. But one wrong call must not destroy it. So its files stay for a retention's time,
//! and a restart in the right slot finds them again.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use swell_protocol::{Calendar, Slot, Time};

/// A step of more than this part of the retention is a jump. Shorter ones are views that a chain skips.
const JUMP_PART: u64 = 4;
/// Jumps within this part of the retention's time are noted as one, so that there are few.
const WINDOW_PART: u32 = 8;

pub struct Jumps {
    calendar: Calendar,
    /// It is zero with a clock, where a lease outlasts its block's slot.
    span: Duration,
    /// The last slot that may have had a block on the disk at the start. The first slot is a guess, and may be earlier.
    pub last_found: Slot,
    /// When the chain jumped, and the slots that it had retained or then passed.
    jumps: VecDeque<(Time, RangeInclusive<Slot>)>,
}

impl Jumps {
    pub fn new(calendar: Calendar, span: Duration) -> Self {
        Self { calendar, span, last_found: 0, jumps: VecDeque::new() }
    }

    /// The slot that a start can go by, given those of the signed blocks on the disk, newest first. Blocks are
    /// signed for false slots too, so it is the last before any jump that a restart may yet have to undo.
    /// Only two retentions are looked through, or a node that keeps restarting would delete nothing.
    /// A jump counts for one slot of those, since it has no blocks to keep.
    pub fn last_sure(calendar: Calendar, mut slots: impl Iterator<Item = Slot>) -> Slot {
        let (longest, mut left) = (calendar.retained() / JUMP_PART, 2 * calendar.retained());
        let mut later = slots.next().unwrap_or(0);
        let mut sure = later;
        for slot in slots {
            let step = calendar.distance(slot, std::mem::replace(&mut later, slot));
            let (counted, before) = if step > longest { (1, slot) } else { (step, sure) };
            let Some(rest) = left.checked_sub(counted) else { break };
            (left, sure) = (rest, before);
        }
        sure
    }

    pub fn on_step(&mut self, now: Time, from: Slot, to: Slot) {
        if self.calendar.distance(from, to.max(from)) <= self.calendar.retained() / JUMP_PART {
            return;
        }
        // Slots between the two may have blocks as well: `from` is a guess if the disk was unread at the start.
        let passed = self.calendar.oldest(to).saturating_sub(1).max(self.last_found.min(to));
        let (first, last) =
            (self.calendar.oldest(from), passed.max(*self.calendar.live(from).end()));
        match self.jumps.back_mut() {
            Some((at, slots)) if now - *at < self.span / WINDOW_PART => {
                *slots = first.min(*slots.start())..=last.max(*slots.end())
            }
            _ => self.jumps.push_back((now, first..=last)),
        }
    }

    /// Keeps every validator set, as after a jump that may have come from any slot.
    pub fn keep_sets(&mut self, now: Time) {
        self.jumps.push_back((now, 0..=0));
    }

    /// No file that has one of these slots may be deleted now. Later ones go as usual, or one jump
    /// would keep all that a fast chain saves after it.
    pub fn kept(&mut self, now: Time) -> Vec<RangeInclusive<Slot>> {
        self.jumps.retain(|&(at, _)| now - at < self.span + self.span / WINDOW_PART);
        self.jumps.iter().map(|(_, slots)| slots.clone()).collect()
    }

    /// The first of those slots.
    pub fn first_kept(&mut self, now: Time) -> Option<Slot> {
        self.kept(now).iter().map(|slots| *slots.start()).min()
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
        let (early, late) = (896..=2895, 2896..=3895);
        assert_eq!(kept, [vec![early, late.clone()], vec![late.clone()], vec![late], vec![]]);
    }
}

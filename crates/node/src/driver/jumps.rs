//! What stays on the disk after a chain has jumped.
//!
//! A chain that tells the slots and has set the retention is taken at its word: what a jump passes is
//! expired at once. But one wrong call must not destroy it. So its files stay for a retention's time,
//! and a restart in the right slot finds them again.

use std::collections::VecDeque;
use std::time::Duration;

use swell_protocol::{Calendar, Slot, Time};

/// A step of more than this part of the retention is a jump. Shorter ones are views that a chain skips.
const JUMP_PART: u64 = 4;
/// Jumps within this part of the retention's time are noted as one, so that there are few.
const WINDOW_PART: u32 = 8;

pub struct Jumps {
    calendar: Calendar,
    /// It is zero where leases keep the blocks.
    span: Duration,
    /// When the chain jumped, and the first slot that was retained before that.
    jumps: VecDeque<(Time, Slot)>,
}

impl Jumps {
    pub fn new(calendar: Calendar, span: Duration) -> Self {
        Self { calendar, span, jumps: VecDeque::new() }
    }

    pub fn on_step(&mut self, now: Time, from: Slot, to: Slot) {
        let heights = self.calendar.distance(from, to.max(from));
        let is_noted = self.jumps.back().is_some_and(|&(at, _)| now - at < self.span / WINDOW_PART);
        if heights > self.calendar.retained() / JUMP_PART && !is_noted {
            self.jumps.push_back((now, self.calendar.oldest(from)));
        }
    }

    /// No file that has this slot, or a later one, may be deleted now.
    pub fn first_kept(&mut self, now: Time) -> Slot {
        self.jumps.retain(|&(at, _)| now - at < self.span + self.span / WINDOW_PART);
        self.jumps.front().map_or(Slot::MAX, |&(_, slot)| slot)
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
        assert_eq!(jumps.first_kept(at(0)), Slot::MAX);
        for (seconds, from) in [(0, 1000), (70, 2000), (500, 3000)] {
            jumps.on_step(at(seconds), from, from + 1000);
        }
        let kept = [670, 680, 1100, 1180].map(|seconds| jumps.first_kept(at(seconds)));
        assert_eq!(kept, [896, 2896, 2896, Slot::MAX]);
    }
}

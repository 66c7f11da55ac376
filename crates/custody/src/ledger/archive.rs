//! A follower's own term, for which it keeps blocks after the network has let them go.
//!
//! An archive holds the last copies, so its term covers every block that it has saved, whatever it knows of the
//! header. The term is promised to no peer. Like every other term it has two measures, and ends only when both are over:
//!
//! - **Running time:** the usual length of its slots. No clock and no told slot can shorten that.
//! - **Slots,** counted by [the slot that the upstreams agree on](crate::view::View::agreed). That protects a chain
//!   which is slower than its usual pace, or stands still. It goes back when the upstreams do.

use std::time::Duration;

use swell_types::{Calendar, Config, Slot, Time};

/// For how long a claim has been kept, in running time.
#[derive(Clone, Copy, Debug)]
pub struct Age {
    read_at: Time,
    was: Duration,
}

impl Age {
    pub fn new(now: Time, age: Duration) -> Self {
        Self { read_at: now, was: age }
    }

    /// When the claim will be `span` old. That is no earlier than the reading.
    fn reaches(self, span: Duration) -> Time {
        self.read_at + span.saturating_sub(self.was)
    }

    pub fn younger(self, other: Self) -> Self {
        let now = self.read_at.max(other.read_at);
        std::cmp::min_by_key(self, other, |it| it.was + (now - it.read_at))
    }
}

#[derive(Clone, Debug)]
pub struct ArchiveTerm {
    calendar: Calendar,
    slot_duration: Duration,
    /// The term is in force only if this exceeds the network's retention.
    heights: u64,
    /// The slot by which the term is counted. It is zero until the upstreams have been heard.
    pub(super) slot: Slot,
    started_at: Time,
}

impl ArchiveTerm {
    pub fn new(config: &Config, now: Time) -> Self {
        let (calendar, slot_duration) = (config.calendar(), config.slot_duration);
        Self { calendar, slot_duration, heights: config.keep_slots, slot: 0, started_at: now }
    }

    /// The disk remembers a term of so many heights.
    pub fn raise(&mut self, heights: u64) {
        self.heights = self.heights.max(heights);
    }

    fn extra_heights(&self) -> u64 {
        self.heights.saturating_sub(self.calendar.retained())
    }

    pub fn is_on(&self) -> bool {
        self.extra_heights() > 0
    }

    /// The running time of the whole term.
    pub fn time(&self) -> Duration {
        let nanos = self.slot_duration.as_nanos().saturating_mul(self.heights.into());
        Duration::from_nanos(nanos.try_into().unwrap_or(u64::MAX))
    }

    /// When a claim has had that time.
    pub fn time_ends_at(&self, age: Age) -> Time {
        age.reaches(self.time())
    }

    /// The slot from which the network's retention reaches as far as this term does from `slot`.
    pub fn kept_slot(&self, slot: Slot) -> Slot {
        slot.saturating_add(self.calendar.span(self.extra_heights()))
    }

    /// The first slot that has not had all the slots of the term.
    pub fn oldest(&self) -> Slot {
        self.calendar.oldest(self.slot).saturating_sub(self.kept_slot(0))
    }

    /// The same, without the spare heights.
    pub fn oldest_for_clients(&self) -> Slot {
        self.calendar.oldest_for_clients(self.slot).saturating_sub(self.kept_slot(0))
    }

    /// The heights that the running time of this process explains, up to the length of the term.
    pub fn heights_run(&self, now: Time) -> u64 {
        let heights = (now - self.started_at).div_duration_f64(self.slot_duration) as u64;
        heights.min(self.extra_heights())
    }
}
